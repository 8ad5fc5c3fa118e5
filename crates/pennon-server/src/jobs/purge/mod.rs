//! A purge: removing a table's deleted and overwritten rows from every file, object and disk.
//!
//! The table's primary drives it ([`procedure`]), and keeps no state that a repeat needs. The catalog
//! decides which versions are given up, and erases the store. Each node erases its own cache.

mod cache_erasure;
mod indexes;
mod nodes;
mod procedure;

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use parking_lot::Mutex;
use pennon_core::{ApiKeyHash, NodeId, Result, TableId, ensure};
use pennon_proto::admin::PurgeReport;
use pennon_transport::{Body, decode_message, encode_message};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{
    sync::{Semaphore, SetOnce},
    time::{sleep, timeout},
};

pub use self::cache_erasure::CacheEraser;
use super::{compaction::Compactor, export::Exporter};
use crate::{
    cluster::{ClusterView, audit, peers::method},
    lance_commit::LanceCommitter,
    runtime::catch_panic,
};

/// A poll returns after this long.
const POLL_DURATION: Duration = Duration::from_millis(500);
/// A purge that has not been polled for this long is stopped and forgotten.
const MAX_IDLE_TIME: Duration = Duration::from_secs(60);
const MAX_PURGE_COUNT: usize = 1024;
/// Further purges of this node wait before they rewrite anything.
const MAX_REWRITING_COUNT: usize = 4;

#[derive(Clone, Serialize, Deserialize)]
enum PurgeMessage {
    /// To `Option<PurgeReport>`.
    Poll { table_id: TableId, purge_id: u64, key_hash: Option<ApiKeyHash> },
    /// To the node's catalog time, once the uploads that were running have ended.
    WaitForUploads { table_id: TableId, cancels_index_builds: bool },
    /// To `()`.
    EraseCache(TableId),
    /// As `WaitForUploads`, for a node that is cut off from the catalog. From cluster version 7 on.
    CloseAndWaitForUploads(TableId),
    /// As `EraseCache`, for such a node.
    CloseAndEraseCache(TableId),
    /// To `()`, once no unanswered PUT can take effect. From cluster version 7 on.
    WaitForLatePuts(TableId),
}

struct RunningPurge {
    result: SetOnce<Result<PurgeReport>>,
    polled_at: Mutex<Instant>,
}

pub struct Purger {
    cluster: Arc<ClusterView>,
    compactor: Arc<Compactor>,
    exporter: Arc<Exporter>,
    committer: Arc<LanceCommitter>,
    pub cache_eraser: Arc<CacheEraser>,
    purges: Mutex<HashMap<(TableId, u64), Arc<RunningPurge>>>,
    rewrite_permits: Semaphore,
}

impl Purger {
    pub fn new(
        compactor: Arc<Compactor>,
        exporter: Arc<Exporter>,
        committer: Arc<LanceCommitter>,
        cache_eraser: Arc<CacheEraser>,
    ) -> Arc<Self> {
        Arc::new(Self {
            cluster: compactor.cluster.clone(),
            compactor,
            exporter,
            committer,
            cache_eraser,
            purges: Mutex::default(),
            rewrite_permits: Semaphore::new(MAX_REWRITING_COUNT),
        })
    }

    /// Starts the purge unless it runs. `None` if it has not finished. The caller has checked the permission.
    pub async fn poll_purge(
        self: &Arc<Self>,
        table_id: TableId,
        purge_id: u64,
        key_hash: Option<ApiKeyHash>,
    ) -> Result<Option<PurgeReport>> {
        // A purge stays on its node when the table gets another primary.
        let node_id = match self.purges.lock().contains_key(&(table_id, purge_id)) {
            true => self.cluster.info.id,
            false => self.cluster.find_primary(table_id),
        };
        let request = PurgeMessage::Poll { table_id, purge_id, key_hash };
        self.send_request(node_id, request, 20 * POLL_DURATION).await
    }

    async fn send_request<T: DeserializeOwned>(
        self: &Arc<Self>,
        node_id: NodeId,
        request: PurgeMessage,
        timeout: Duration,
    ) -> Result<T> {
        let body = encode_message(&request)?.into_bytes();
        let reply: Bytes = match node_id == self.cluster.info.id {
            true => self.serve_peer_request(&body).await?.into_bytes(),
            false => self.cluster.peers.call(node_id, method::PURGE, body, timeout).await?,
        };
        decode_message(&reply)
    }

    pub async fn serve_peer_request(self: &Arc<Self>, body: &[u8]) -> Result<Body> {
        match decode_message(body)? {
            PurgeMessage::Poll { table_id, purge_id, key_hash } => {
                let purge = self.start_purge(table_id, purge_id, key_hash)?;
                *purge.polled_at.lock() = Instant::now();
                let result = timeout(POLL_DURATION, purge.result.wait()).await.ok().cloned();
                encode_message(&result.transpose()?)
            }
            PurgeMessage::WaitForUploads { table_id, cancels_index_builds } => {
                encode_message(&self.wait_for_uploads(table_id, cancels_index_builds).await?)
            }
            PurgeMessage::WaitForLatePuts(table_id) => {
                encode_message(&self.wait_for_late_puts(table_id).await?)
            }
            PurgeMessage::EraseCache(table_id) => {
                let eraser = self.cache_eraser.clone();
                let erase = async move { eraser.erase_pages(Some(table_id)).await };
                encode_message(&self.compactor.runtime.background.run(erase).await?)
            }
            PurgeMessage::CloseAndWaitForUploads(table_id) => {
                encode_message(&self.close_and_wait_for_uploads(table_id).await?)
            }
            PurgeMessage::CloseAndEraseCache(table_id) => {
                self.close_table(table_id)?;
                let eraser = self.cache_eraser.clone();
                let erase = async move { eraser.erase_closed_table(table_id).await };
                encode_message(&self.compactor.runtime.background.run(erase).await?)
            }
        }
    }

    fn start_purge(
        self: &Arc<Self>,
        table_id: TableId,
        purge_id: u64,
        key_hash: Option<ApiKeyHash>,
    ) -> Result<Arc<RunningPurge>> {
        let mut purges = self.purges.lock();
        if let Some(purge) = purges.get(&(table_id, purge_id)) {
            return Ok(purge.clone());
        }
        ensure!(
            purges.len() < MAX_PURGE_COUNT,
            Overloaded,
            "the node has {MAX_PURGE_COUNT} recent purges"
        );
        let purge =
            Arc::new(RunningPurge { result: SetOnce::new(), polled_at: Instant::now().into() });
        purges.insert((table_id, purge_id), purge.clone());
        let task = self.clone().run_while_polled(table_id, key_hash, purge.clone());
        let (purger, own_purge) = (self.clone(), purge.clone());
        self.compactor.runtime.background.spawn(async move {
            task.await;
            purger.purges.lock().retain(|_, other| !Arc::ptr_eq(other, &own_purge));
        });
        Ok(purge)
    }

    /// Returns once the purge is no longer polled. The type ends the cycle with the peer requests.
    fn run_while_polled(
        self: Arc<Self>,
        table_id: TableId,
        key_hash: Option<ApiKeyHash>,
        purge: Arc<RunningPurge>,
    ) -> futures::future::BoxFuture<'static, ()> {
        Box::pin(async move {
            let metadata = self.cluster.catalog.get_metadata();
            let name = metadata
                .tables
                .get(&table_id)
                .map(|info| info.name.to_string())
                .unwrap_or_default();
            drop(metadata);
            let log_step = |action, result: Result<()>| {
                audit::log_change(
                    &self.cluster.catalog.get_metadata(),
                    key_hash,
                    action,
                    &name,
                    &result,
                )
            };
            log_step("start_purge", Ok(()));
            let run_purge = async {
                let result = catch_panic(self.purge_table(table_id, &purge)).await;
                log_step("purge_table", result.as_ref().map(drop).map_err(Clone::clone));
                let _ = purge.result.set(result);
                std::future::pending().await
            };
            let wait_until_idle = async {
                while purge.polled_at.lock().elapsed() < MAX_IDLE_TIME {
                    sleep(POLL_DURATION).await;
                }
            };
            tokio::select! {
                () = run_purge => {}
                () = wait_until_idle => {}
            }
        })
    }
}
