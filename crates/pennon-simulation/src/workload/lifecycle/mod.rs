//! One client that takes tables through their whole life, and compares the bucket with the
//! reachability model after every operation.

mod commits;
mod exports;
mod files;
mod recoveries;
mod tables;

use std::fmt;
use std::sync::Arc;

use anyhow::{Result, ensure};
use bytes::Bytes;
use pennon_core::{TransactionId, error};
use pennon_proto::catalog::{Command, CommandResult};
use pennon_store::Priority;
use rand::random_range;
use rand::seq::IteratorRandom;

pub use self::commits::Upload;
pub use self::recoveries::{Recovery, force_admission};
use super::CacheNode;
use crate::checkers::reachability::Model;
use crate::environment::store::DELETE_ERROR_RATE;
use crate::environment::system::{convert_to_elapsed_ms, get_elapsed_ms};
use crate::environment::{HostId, sleep_ms};
use crate::history::count_event;
use crate::settings::{ORPHAN_AGE_S, TRANSACTION_LIFETIME_S};

const RETENTIONS_S: [u64; 3] = [0, 3, 20];
/// By then everything has expired, and the orphan sweep has visited every table many times.
const SETTLE_DURATION_MS: u64 = (20 + 12 * TRANSACTION_LIFETIME_S + 8 * ORPHAN_AGE_S) * 1000;

/// A fault has outlasted a transaction id, so the model cannot know the catalog's state.
#[derive(Debug)]
pub struct UnknownOutcome;

impl fmt::Display for UnknownOutcome {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("the outcome of an operation is unknown")
    }
}

impl std::error::Error for UnknownOutcome {}

/// Keeps the thread's generator, which is not `Send`, out of the caller's future.
trait ChooseItem: Iterator + Sized {
    fn choose_item(self) -> Option<Self::Item> {
        self.choose(&mut rand::rng())
    }
}

impl<T: Iterator> ChooseItem for T {}

/// What outlives a catalog cluster.
#[derive(Default)]
pub struct LifecycleState {
    model: Model,
    /// Files that await a late commit.
    uploads: Vec<Upload>,
}

struct Client<'a> {
    node: Arc<CacheNode>,
    model: &'a mut Model,
    uploads: &'a mut Vec<Upload>,
}

/// Plays the operations of one cluster. Unless it is the last, it ends ready to be lost.
pub async fn run_lifecycle(
    host_id: HostId,
    catalog_ids: Vec<HostId>,
    state: &mut LifecycleState,
    recovery: Option<Recovery>,
    is_last_cluster: bool,
) -> Result<()> {
    let node = CacheNode::start(host_id, &catalog_ids, false);
    let mut client = Client { node, model: &mut state.model, uploads: &mut state.uploads };
    if let Some(recovery) = recovery {
        client.recover_catalog(recovery).await?;
    }
    for _ in 0..random_range(40..160) {
        client.run_operation().await?;
        client.model.check_nothing_is_lost()?;
    }
    if !is_last_cluster {
        return client.prepare_for_loss().await;
    }
    *DELETE_ERROR_RATE.lock() = 0.0;
    for table_index in client.list_live_tables() {
        while !client.export_table(table_index).await? {}
    }
    client.check_settled_bucket().await?;
    for table_index in client.list_live_tables() {
        client.drop_table(table_index).await?;
    }
    client.check_settled_bucket().await?;
    let archive_keys = client.list_keys("_pennon/archive/").await;
    let is_earlier = |key: &&String| {
        let object_id = key.rsplit('/').next().and_then(|id| id.parse().ok());
        object_id.is_some_and(|id| convert_to_elapsed_ms(id) < client.model.restored_at_ms)
    };
    let earlier_key = archive_keys.iter().find(is_earlier);
    ensure!(earlier_key.is_none(), "leak: nothing needs the earlier cluster's {earlier_key:?}");
    count_event("lifecycle.finished_histories");
    Ok(())
}

impl Client<'_> {
    async fn run_operation(&mut self) -> Result<()> {
        let live_tables = self.list_live_tables();
        let Some(&index) = live_tables.iter().choose_item() else {
            return self.add_table().await;
        };
        match random_range(0..100) {
            0..4 if live_tables.len() < 3 => self.add_table().await,
            0..16 => self.append_rows(&live_tables).await,
            16..24 => self.delete_rows(index).await,
            24..42 => self.commit_lance_change(index).await,
            42..52 => self.restore_version(index).await,
            52..56 => self.upload_without_commit(index).await,
            56..60 => self.commit_upload().await,
            60..68 => self.change_tag(index).await,
            68..71 => self.acquire_lease(index).await,
            71..75 | 86..89 => self.export_table(index).await.map(drop),
            75..77 => self.set_retention(index).await,
            77..79 => self.drop_table(index).await,
            79..83 => self.undrop_table().await,
            83..84 => self.put_foreign_object(index).await,
            84..86 => {
                *DELETE_ERROR_RATE.lock() = [0.0, 0.0, 0.5, 1.0][random_range(0..4)];
                Ok(())
            }
            89..91 => self.deregister_table(index).await,
            _ => self.wait_and_check(random_range(0..8000)).await,
        }
    }

    fn list_live_tables(&self) -> Vec<usize> {
        let tables = self.model.tables.iter().enumerate();
        tables.filter(|(_, table)| table.dropped_at_ms.is_none()).map(|(index, _)| index).collect()
    }

    async fn wait_and_check(&self, duration_ms: u64) -> Result<()> {
        let end_ms = get_elapsed_ms() + duration_ms;
        while get_elapsed_ms() < end_ms {
            sleep_ms((end_ms - get_elapsed_ms()).min(1000)).await;
            self.model.check_nothing_is_lost()?;
        }
        Ok(())
    }

    /// Waits until the bucket holds only what the model needs.
    async fn check_settled_bucket(&self) -> Result<()> {
        self.wait_and_check(SETTLE_DURATION_MS / 2).await?;
        let end_ms = get_elapsed_ms() + SETTLE_DURATION_MS / 2;
        loop {
            let mut keys = self.list_keys("").await;
            keys.retain(|key| !key.starts_with("_pennon/") || key.starts_with("_pennon/shared/"));
            let result = self.model.check_nothing_has_leaked(&keys);
            if result.is_ok() || get_elapsed_ms() > end_ms {
                return result;
            }
            self.wait_and_check(2000).await?;
        }
    }

    async fn list_keys(&self, prefix: &str) -> Vec<String> {
        loop {
            if let Ok(objects) = self.node.store.list(prefix, Priority::Demand).await {
                return objects.into_iter().map(|object| object.key).collect();
            }
        }
    }

    async fn put_object(&self, key: &str, contents: Bytes) {
        while self.node.store.put(key, contents.clone(), Priority::Demand).await.is_err() {}
    }

    /// Repeats a request under one transaction id until it is decided.
    async fn decide_request<T, Request: Future<Output = pennon_core::Result<T>>>(
        &self,
        send_request: impl Fn(TransactionId) -> Request,
    ) -> Result<pennon_core::Result<T>> {
        while self.node.catalog.pass_read_barrier().await.is_err() {
            sleep_ms(50).await;
        }
        let transaction_id = self.node.catalog.new_transaction_id();
        for _ in 0..100 {
            match send_request(transaction_id).await {
                Err(error) if error.kind.is_transient() => {
                    tracing::info!(%error, "repeating a request");
                    sleep_ms(100).await;
                }
                result => return Ok(result),
            }
        }
        Err(UnknownOutcome.into())
    }

    async fn try_execute(&self, command: Command) -> Result<pennon_core::Result<CommandResult>> {
        tracing::info!("sending {:.200}", format!("{command:?}"));
        let catalog = &self.node.catalog;
        self.decide_request(|transaction_id| catalog.execute_once(transaction_id, command.clone()))
            .await
    }

    async fn execute(&self, command: Command) -> Result<CommandResult> {
        let result = self.try_execute(command.clone()).await?;
        Ok(result.map_err(|cause| error!(Internal, "{command:?} is refused: {cause}"))?)
    }
}
