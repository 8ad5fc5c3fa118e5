//! The set of subscribed tables, and the receiver of their change feed.

use std::sync::{
    Arc, OnceLock, Weak,
    atomic::{AtomicU64, Ordering},
};

use arc_swap::ArcSwap;
use foldhash::HashMap;
use pennon_catalog_client::FeedSink;
use pennon_core::{Delta, Error, Result, TableHistory, TableId, TableInfo, TableName, error};

use super::Table;
use crate::{Node, pages, prefetch};

/// A change copies one shard.
const SHARD_COUNT: usize = 16;
/// A subscription is repeated if the table was closed at the same time.
const MAX_SUBSCRIBE_ATTEMPT_COUNT: usize = 3;

/// A copy-on-write map, so that a lookup writes no shared memory.
pub struct TableRegistry {
    shards: [ArcSwap<HashMap<TableId, Arc<Table>>>; SHARD_COUNT],
    /// A recent estimate of the memory of all histories and indexes.
    pub memory_bytes: AtomicU64,
}

impl Default for TableRegistry {
    fn default() -> Self {
        Self {
            shards: std::array::from_fn(|_| ArcSwap::default()),
            memory_bytes: AtomicU64::new(0),
        }
    }
}

impl TableRegistry {
    #[inline]
    pub fn read_table<T>(
        &self,
        table_id: TableId,
        read: impl FnOnce(&Arc<Table>) -> T,
    ) -> Option<T> {
        self.get_shard(table_id).load().get(&table_id).map(read)
    }

    /// The table, unless it is not subscribed or is closing.
    pub fn get_table(&self, table_id: TableId) -> Option<Arc<Table>> {
        self.read_table(table_id, Arc::clone).filter(|table| table.check_open().is_ok())
    }

    fn get_shard(&self, table_id: TableId) -> &ArcSwap<HashMap<TableId, Arc<Table>>> {
        &self.shards[table_id.0 as usize % SHARD_COUNT]
    }

    fn update_shard(&self, table_id: TableId, update: impl Fn(&mut HashMap<TableId, Arc<Table>>)) {
        self.get_shard(table_id).rcu(|tables| {
            let mut tables = HashMap::clone(tables);
            update(&mut tables);
            tables
        });
    }

    fn remove_table(&self, table: &Arc<Table>) {
        self.update_shard(table.get_id(), |tables| {
            tables.retain(|_, other| !Arc::ptr_eq(other, table))
        });
    }
}

impl Node {
    /// Linearizable: it passes a read barrier.
    pub async fn resolve_table(&self, name: &TableName) -> Result<Arc<TableInfo>> {
        self.catalog.pass_read_barrier().await?;
        self.catalog
            .read_metadata(|metadata| metadata.tables.get(metadata.table_ids.get(name)?).cloned())
            .ok_or_else(|| error!(TableNotFound, "table {name} does not exist"))
    }

    /// Passes a read barrier only if the table is not in the node's metadata.
    pub async fn get_table_info(&self, table_id: TableId) -> Result<Arc<TableInfo>> {
        let find_info =
            || self.catalog.read_metadata(|metadata| metadata.tables.get(&table_id).cloned());
        if let Some(info) = find_info() {
            return Ok(info);
        }
        self.catalog.pass_read_barrier().await?;
        find_info().ok_or_else(|| build_not_found_error(table_id))
    }

    /// Subscribes to the table if necessary. The subscription lasts while the result is held.
    pub async fn open_table(&self, table_id: TableId) -> Result<Arc<Table>> {
        for _ in 0..MAX_SUBSCRIBE_ATTEMPT_COUNT {
            if let Some(table) = self.tables.get_table(table_id) {
                table.was_opened.store(true, Ordering::Relaxed);
                return Ok(table);
            }
            self.get_table_info(table_id).await?;
            self.catalog.subscribe(table_id).await?;
        }
        Err(error!(Unavailable, "the subscription to table {table_id} is being restarted"))
    }

    pub fn list_open_tables(&self) -> Vec<Arc<Table>> {
        let mut tables = Vec::new();
        self.tables.shards.iter().for_each(|shard| tables.extend(shard.load().values().cloned()));
        tables
    }

    /// Ends the subscription. A request that still holds the table gets a retryable error.
    pub(crate) fn close_table(&self, table: &Arc<Table>) {
        let table_id = table.get_id();
        table.close(error!(Unavailable, "this node no longer follows table {table_id}"));
        self.catalog.unsubscribe(table_id);
        self.tables.remove_table(table);
    }
}

fn build_not_found_error(table_id: TableId) -> Error {
    error!(TableNotFound, "the table with id {table_id} does not exist")
}

/// The node is attached after the catalog client has started, and before any subscription.
#[derive(Default)]
pub struct FeedReceiver(OnceLock<Weak<Node>>);

impl FeedReceiver {
    pub fn attach_node(&self, node: &Arc<Node>) {
        self.0.get_or_init(|| Arc::downgrade(node));
    }

    fn get_node(&self) -> Option<Arc<Node>> {
        self.0.get()?.upgrade()
    }
}

impl FeedSink for FeedReceiver {
    fn install_table(&self, history: TableHistory) {
        let Some(node) = self.get_node() else { return };
        let table_id = history.get_head().table_id;
        let table = node.tables.get_table(table_id).unwrap_or_else(|| {
            let table = Arc::new(Table::new(history.clone()));
            node.tables
                .update_shard(table_id, |tables| drop(tables.insert(table_id, table.clone())));
            table
        });
        table.install_history(&node, history);
    }

    fn apply_delta(&self, delta: Arc<Delta>) {
        let Some(node) = self.get_node() else { return };
        let Some(table) = node.tables.get_table(delta.table_id) else { return };
        match table.apply_delta(&node, &delta) {
            Ok(()) => prefetch::warm_commit(&node, &table, &delta),
            Err(error) => {
                tracing::error!(%error, table_id = %delta.table_id, "restarting a subscription");
                table.close(error!(Unavailable, "the change feed is being restarted: {error}"));
                node.clone().background.spawn(async move { node.close_table(&table) });
            }
        }
    }

    fn drop_table(&self, table_id: TableId) {
        let Some(node) = self.get_node() else { return };
        let Some(table) = node.tables.get_table(table_id) else { return };
        table.close(build_not_found_error(table_id));
        node.tables.remove_table(&table);
        let cache = node.cache.clone();
        node.background.spawn(async move {
            pages::iter_extent_keys(&table.get_head()).for_each(|key| cache.remove(key));
        });
    }
}
