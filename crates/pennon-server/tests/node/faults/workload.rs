//! Clients that call the write and fetch services of any node, cut off or not.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use pennon_core::{ErrorKind, Result, TableId, Version, error};
use pennon_proto::service::{VersionSelector, WriteOperation, WriteRequest};
use pennon_server::{
    Services,
    write::{self, Destination},
};
use rand::{
    RngExt,
    rngs::SmallRng,
    seq::{IndexedRandom, IteratorRandom},
};
use tokio::time::{sleep, timeout};

use super::{
    history::{Changes, History, Read},
    hosts::ReadyNodes,
};
use crate::cluster::{Rows, build_request, decode_rows, encode_rows, select_keys};

pub const KEY_COUNT: i64 = 300;
/// A client gives up on one node after this long. The request goes on, as a delayed copy.
const ATTEMPT_TIMEOUT: Duration = Duration::from_millis(1500);

pub struct Client {
    pub ready_nodes: ReadyNodes,
    pub table_id: TableId,
    pub history: Arc<Mutex<History>>,
    pub random: SmallRng,
}

impl Client {
    /// Repeats `request` on random nodes until its error is not transient.
    pub async fn send_request<T, F>(&mut self, request: impl Fn(Arc<Services>) -> F) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        loop {
            let node = self.ready_nodes.lock().values().choose(&mut self.random).cloned();
            let attempt = async {
                let (services, runtime) = node?;
                match timeout(ATTEMPT_TIMEOUT, runtime.spawn(request(services))).await.ok()? {
                    Err(cause) if cause.is_panic() => Some(Err(error!(Internal, "{cause}"))),
                    result => result.ok(),
                }
            };
            match attempt.await {
                Some(Err(error)) if error.kind.is_transient() => {}
                Some(result) => return result,
                None => {}
            }
            sleep(Duration::from_millis(20)).await;
        }
    }

    pub async fn write_rows(&mut self) {
        let keys = self.choose_keys(4);
        let (tag, is_delete): (u64, _) = (self.random.random(), self.random.random_bool(0.2));
        let build_text = |key| format!("{tag} {key} ").repeat(1 + tag as usize % 4);
        let rows: Rows = keys.iter().map(|&key| (key, build_text(key))).collect();
        let operation = match is_delete {
            true => WriteOperation::Delete(select_keys(keys)),
            false => WriteOperation::Upsert(encode_rows(&rows)),
        };
        let changes: Changes =
            rows.into_iter().map(|(key, text)| (key, Some(text).filter(|_| !is_delete))).collect();
        let base_version = self.random.random_bool(0.5).then(|| self.choose_version(20));
        let destination =
            *[Destination::ThisNode, Destination::Primary].choose(&mut self.random).unwrap();
        let create_id =
            |node: Arc<Services>| async move { Ok(node.cluster.catalog.new_transaction_id()) };
        let transaction_id = self.send_request(create_id).await.unwrap();
        let request = WriteRequest {
            table_id: self.table_id,
            transaction_id,
            writer_id: tag,
            base_version,
            operation,
        };
        let write = |node: Arc<Services>| {
            let request = request.clone();
            async move {
                write::write_rows(&node.writer, request, 0, destination, write::Caller::default())
                    .await
            }
        };
        match (self.send_request(write).await, base_version) {
            (Ok(result), _) => {
                self.history.lock().record_commit(result.version, changes, base_version)
            }
            (Err(error), Some(base)) if error.kind == ErrorKind::Conflict => {
                self.history.lock().conflicts.push((changes, base))
            }
            // The check of the reads shows that it never lands.
            (Err(error), _) => assert!(error.kind.is_retryable(), "{error:?}"),
        }
    }

    pub async fn read_random_rows(&mut self) {
        let max_age = *[5, 100, u64::MAX].choose(&mut self.random).unwrap();
        let pin = self.random.random_bool(0.5).then(|| self.choose_version(max_age));
        let keys = self.choose_keys(10);
        self.read_rows(pin, keys).await;
    }

    pub async fn read_rows(&mut self, pin: Option<Version>, keys: Vec<i64>) {
        let min_version = pin.unwrap_or(self.history.lock().newest_version);
        let selector = pin.map_or(VersionSelector::Latest, VersionSelector::Pinned);
        let request = build_request(self.table_id, selector, select_keys(keys.iter().copied()));
        let fetch = |node: Arc<Services>| {
            let request = request.clone();
            async move {
                let fetched = node.fetcher.fetch(&request).await?;
                Ok((fetched.get_version(), decode_rows(&fetched.to_record_batch()?)))
            }
        };
        let (version, rows) = self.send_request(fetch).await.unwrap();
        self.history.lock().record_read(Read {
            min_version,
            is_pinned: pin.is_some(),
            version,
            keys,
            rows,
        });
    }

    fn choose_keys(&mut self, max_count: usize) -> Vec<i64> {
        let key_count = self.random.random_range(1..=max_count);
        (0..KEY_COUNT).sample(&mut self.random, key_count)
    }

    pub fn choose_version(&mut self, max_age: u64) -> Version {
        let newest = self.history.lock().newest_version.0.max(1);
        Version(self.random.random_range(newest.saturating_sub(max_age).max(1)..=newest))
    }
}
