//! The set of subscribed tables, and the receiver of their change feed.

use std::sync::{Arc, atomic::Ordering};

use arc_swap::{ArcSwap, ArcSwapOption};
use foldhash::HashMap;
use futures::FutureExt;
use pennon_catalog_client::FeedSink;
use pennon_core::{Delta, Error, Result, TableHistory, TableId, TableState, error};
use tokio::{sync::Semaphore, time::Instant};

use super::{
    Table,
    address_hints::AddressHints,
    closed_tables::{ClosedTables, UnpackedTable},
    history_budget::TableMemory,
    key_budget::KeyBudget,
};
use crate::{
    cluster::{ClusterView, build_not_found_error},
    pages::{FragmentPages, PageStore, RowSource, SchemaCache},
    runtime::{NodeRuntime, catch_panic},
};

/// A change copies one shard.
const SHARD_COUNT: usize = 256;
/// A subscription is repeated if the table was closed at the same time.
const MAX_SUBSCRIBE_ATTEMPT_COUNT: usize = 4;
const BARRIER_RETRY_DELAY: std::time::Duration = std::time::Duration::from_millis(100);
/// A node keeps one unpacked table waiting for its subscription for each this much of its memory.
const MEMORY_BYTES_PER_PENDING_TABLE: u64 = 1 << 20;

/// Called on the change feed's thread after each commit to an open table. It must not block.
pub type CommitListener = Box<dyn Fn(&Arc<Table>, &Arc<Delta>) + Send + Sync>;

pub struct TableRegistry {
    /// A copy-on-write map, so that a lookup writes no shared memory.
    shards: [ArcSwap<HashMap<TableId, Arc<Table>>>; SHARD_COUNT],
    address_hints: AddressHints,
    pub(crate) cluster: Arc<ClusterView>,
    pub(crate) runtime: Arc<NodeRuntime>,
    pub(crate) pages: Arc<PageStore>,
    pub(crate) closed_tables: ClosedTables,
    /// Bounds the unpacked tables that no fetch holds.
    pub(super) pending_subscriptions: Arc<Semaphore>,
    pub(super) key_budget: KeyBudget,
    pub(super) table_memory: TableMemory,
    pub(super) schema_cache: Arc<SchemaCache>,
    commit_listener: CommitListener,
    /// From the start of the node until it has erased what it missed: the last purge that it has followed.
    pub(crate) unconfirmed_purge_ms: parking_lot::Mutex<Option<u64>>,
    /// When a purge last closed a table while the node was cut off from the catalog.
    isolated_purge_at: parking_lot::Mutex<Option<Instant>>,
}

impl TableRegistry {
    pub fn new(
        cluster: Arc<ClusterView>,
        runtime: Arc<NodeRuntime>,
        pages: Arc<PageStore>,
        commit_listener: CommitListener,
    ) -> Arc<Self> {
        let shards = std::array::from_fn(|_| ArcSwap::default());
        let key_budget = KeyBudget::new(runtime.memory.get_table_budget_bytes());
        let closed_tables = ClosedTables::new(runtime.memory.get_table_budget_bytes());
        let pending_count = runtime.memory.get_total_bytes() / MEMORY_BYTES_PER_PENDING_TABLE;
        let pending_subscriptions = Arc::new(Semaphore::new(pending_count as usize));
        let (table_memory, schema_cache) = (TableMemory::new(&runtime.memory), Arc::default());
        Arc::new(Self {
            shards,
            address_hints: AddressHints::new(),
            cluster,
            runtime,
            pages,
            closed_tables,
            pending_subscriptions,
            key_budget,
            table_memory,
            schema_cache,
            commit_listener,
            unconfirmed_purge_ms: Default::default(),
            isolated_purge_at: Default::default(),
        })
    }

    #[inline]
    pub fn read_table<T>(
        &self,
        table_id: TableId,
        read: impl FnOnce(&Arc<Table>) -> T,
    ) -> Option<T> {
        self.get_shard(table_id).load().get(&table_id).map(read)
    }

    /// As [`Self::read_table`], with the cache misses of the lookup overlapped. With `needs_index`,
    /// that includes those of the head index.
    #[inline]
    pub(crate) fn read_fetched_table<T>(
        &self,
        table_id: TableId,
        needs_index: bool,
        read: impl FnOnce(&Arc<Table>) -> T,
    ) -> Option<T> {
        let hint = self.address_hints.prefetch_table(table_id, needs_index);
        let tables = self.get_shard(table_id).load();
        let table = tables.get(&table_id)?;
        let entry_address = std::ptr::from_ref(table).addr();
        hint.record_table(Arc::as_ptr(&tables).addr(), entry_address, Arc::as_ptr(table).addr());
        if needs_index && let Some(index) = &*table.head_index.load() {
            hint.record_index(index);
        }
        Some(read(table))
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

    /// Subscribes to the table if necessary. The subscription lasts while the result is held.
    pub async fn open_table(&self, table_id: TableId) -> Result<Arc<Table>> {
        for attempt_index in 0..MAX_SUBSCRIBE_ATTEMPT_COUNT {
            if let Some(table) = self.get_table(table_id) {
                table.was_opened.store(true, Ordering::Relaxed);
                return Ok(table);
            }
            self.cluster.get_table_info(table_id).await?;
            let last_purge_ms = self.cluster.catalog.read_metadata(|it| it.last_purge_ms);
            pennon_core::ensure!(
                self.unconfirmed_purge_ms.lock().is_none_or(|time_ms| time_ms == last_purge_ms),
                Unavailable,
                "the node is erasing the rows that were purged while it was down"
            );
            pennon_core::ensure!(
                !self.is_isolated_since_purge(),
                Unavailable,
                "the node has not reached the catalog since a purge, and opens no table until it does"
            );
            match (attempt_index == 0).then(|| self.unpack_table(table_id)).flatten() {
                Some(unpacked) => self.resume_subscription(&unpacked).await?,
                None => self.cluster.catalog.subscribe(table_id).await?,
            }
        }
        Err(error!(Unavailable, "the subscription to table {table_id} is being restarted"))
    }

    /// From now on the table is warm whenever it is open.
    pub(crate) fn set_closed_table_warm(&self, table_id: TableId) {
        self.closed_tables.set_warm(table_id);
        self.read_table(table_id, |table| table.is_warm.store(true, Ordering::Relaxed));
    }

    /// For a warm small table. `history` was read in `recovery_epoch` or later.
    pub(crate) fn pack_closed_table(&self, history: TableHistory, recovery_epoch: u64) {
        if self.get_table(history.get_head().table_id).is_none() {
            let now_ms = self.cluster.catalog.get_time_ms();
            self.closed_tables.pack_history(history, recovery_epoch, now_ms);
        }
    }

    /// `None` unless the table is closed and has a packed history. It builds no index.
    pub(super) fn unpack_table(&self, table_id: TableId) -> Option<UnpackedTable> {
        let create_table = |history| {
            let table = Table::new(history, self.schema_cache.clone());
            self.cluster.catalog.read_metadata(|metadata| table.follow_purges(metadata));
            Arc::new(table)
        };
        let recovery_epoch = self.cluster.catalog.get_recovery_epoch();
        self.closed_tables.unpack_table(table_id, recovery_epoch, create_table)
    }

    /// The feed installs the history in that table, which thus keeps its index and its keys.
    pub(super) async fn resume_subscription(&self, unpacked: &UnpackedTable) -> Result<()> {
        let history = unpacked.table.get_history();
        self.cluster.catalog.resume_subscription(history, unpacked.recovery_epoch).await
    }

    /// For tables that need not be open. `None` if the schema cannot be parsed.
    pub(crate) fn create_row_sources(&self, heads: &[TableState]) -> Vec<Option<RowSource>> {
        let mut sources: Vec<Option<RowSource>> = Vec::new();
        for TableState { table_id, definition, .. } in heads {
            let previous_schemas = sources.last().and_then(|it| Some(it.as_ref()?.schemas.clone()));
            let schemas = (previous_schemas.filter(|it| it.definition == **definition))
                .or_else(|| self.schema_cache.create_schemas(definition).ok());
            sources.push(schemas.map(|schemas| RowSource { table_id: *table_id, schemas }));
        }
        sources
    }

    /// A table that the caller holds counts as used, and is not closed.
    pub fn list_open_tables(&self) -> Vec<Arc<Table>> {
        let mut tables = Vec::new();
        self.shards.iter().for_each(|shard| tables.extend(shard.load().values().cloned()));
        tables
    }

    /// Ends the subscription. A request that still holds the table gets a retryable error.
    pub(crate) fn close_table(&self, table: &Arc<Table>) {
        let table_id = table.get_id();
        // The feed replaces a closed table when it installs a history. That one needs the subscription.
        self.cluster.catalog.unsubscribe_if(table_id, || {
            let is_current = self.read_table(table_id, |it| Arc::ptr_eq(it, table)) == Some(true);
            // A table that has failed is read from the catalog again.
            let is_intact = table.check_open().is_ok();
            table.close(error!(Unavailable, "this node no longer follows table {table_id}"));
            self.remove_table(table);
            if is_current && is_intact && self.closed_tables.is_warm(table_id) {
                let recovery_epoch = self.cluster.catalog.get_recovery_epoch();
                self.pack_closed_table(table.get_history(), recovery_epoch);
            }
            is_current
        });
    }

    /// Forgets every version of a table whose purge this node cannot follow through the catalog.
    pub(crate) fn close_purged_table(self: &Arc<Self>, table_id: TableId) {
        let (was_isolated, registry) = (self.is_isolated_since_purge(), self.clone());
        *self.isolated_purge_at.lock() = Some(Instant::now());
        if !was_isolated {
            // An idle node passes a barrier only every few seconds.
            self.runtime.background.spawn(async move {
                while registry.is_isolated_since_purge() {
                    let _ = registry.cluster.catalog.pass_read_barrier().await;
                    tokio::time::sleep(BARRIER_RETRY_DELAY).await;
                }
            });
        }
        self.closed_tables.remove_table(table_id);
        self.get_table(table_id).inspect(|table| self.close_table(table));
    }

    fn is_isolated_since_purge(&self) -> bool {
        *self.isolated_purge_at.lock() > self.cluster.catalog.get_last_barrier_sent_at()
    }

    /// Removes the table's key directories, whose bounds may be purged keys. The next check builds new ones.
    pub(crate) async fn erase_key_directories(&self, table: &Table) {
        // A running build may have read the runs of purged fragments.
        let _build_guard = self.key_budget.directory_build_lock.lock().await;
        table.keys.directories.invalidate(&self.pages.cache, table.get_id());
    }

    /// Runs a task that the table's readers wait for. If it panics, the table is subscribed again.
    pub(super) fn spawn_table_task(
        self: &Arc<Self>,
        job: &'static str,
        table: &Arc<Table>,
        handle: &tokio::runtime::Handle,
        task: impl Future<Output = ()> + Send + 'static,
    ) {
        let (registry, table) = (self.clone(), table.clone());
        handle.spawn(async move {
            if let Err(error) = catch_panic(task.map(Ok)).await {
                registry.restart_subscription(job, table, error);
            }
        });
    }

    fn restart_subscription(self: Arc<Self>, job: &'static str, table: Arc<Table>, error: Error) {
        table.close(error!(Unavailable, "the change feed is being restarted: {error}"));
        self.runtime.failures.record_failure(job, Some(table.get_id()), error);
        self.clone().runtime.background.spawn(async move { self.close_table(&table) });
    }
}

/// Passes the change feed to a registry. The registry holds the catalog client, which holds this,
/// so it is attached after both exist and before any subscription.
#[derive(Default)]
pub struct FeedReceiver(ArcSwapOption<TableRegistry>);

/// Dropping it detaches the registry, which ends the reference cycle.
pub struct FeedAttachment(Arc<FeedReceiver>);

impl FeedReceiver {
    pub fn attach_registry(self: Arc<Self>, registry: Arc<TableRegistry>) -> FeedAttachment {
        self.0.store(Some(registry));
        FeedAttachment(self)
    }
}

impl Drop for FeedAttachment {
    fn drop(&mut self) {
        self.0.0.store(None);
    }
}

impl FeedSink for FeedReceiver {
    fn install_table(&self, history: TableHistory) {
        let Some(registry) = self.0.load_full() else { return };
        let table_id = history.get_head().table_id;
        let table = registry.get_table(table_id).unwrap_or_else(|| {
            let recovery_epoch = registry.cluster.catalog.get_recovery_epoch();
            // Only a table at this head may be published before it gets `history`.
            let table = (registry.closed_tables.take_table(table_id, recovery_epoch))
                .filter(|it| {
                    it.get_version() == history.get_head().version && it.check_open().is_ok()
                })
                .unwrap_or_else(|| {
                    Arc::new(Table::new(history.clone(), registry.schema_cache.clone()))
                });
            registry.update_shard(table_id, |tables| drop(tables.insert(table_id, table.clone())));
            table.is_warm.fetch_or(registry.closed_tables.is_warm(table_id), Ordering::Relaxed);
            table
        });
        registry.cluster.catalog.read_metadata(|metadata| table.follow_purges(metadata));
        table.install_history(&registry, history);
    }

    fn apply_delta(&self, delta: Arc<Delta>) {
        let Some(registry) = self.0.load_full() else { return };
        let Some(table) = registry.get_table(delta.table_id) else { return };
        let apply_delta = async { table.apply_delta(&registry, &delta) };
        match catch_panic(apply_delta).now_or_never().expect("the future never waits") {
            Ok(()) => (registry.commit_listener)(&table, &delta),
            Err(error) => registry.restart_subscription("change feed", table, error),
        }
    }

    fn record_change(&self, table_id: TableId, delta: Option<&Delta>) {
        if let Some(registry) = &*self.0.load() {
            registry.closed_tables.record_change(table_id, delta);
        }
    }

    fn drop_table(&self, table_id: TableId) {
        let Some(registry) = self.0.load_full() else { return };
        let Some(table) = registry.get_table(table_id) else { return };
        table.close(Error { is_from_feed: true, ..build_not_found_error(table_id) });
        registry.remove_table(&table);
        let cache = registry.pages.cache.clone();
        registry.runtime.background.spawn(async move {
            let head = table.get_head();
            let pages = table.list_pages(&head);
            pages
                .iter()
                .flat_map(FragmentPages::iter_extent_keys)
                .for_each(|key| cache.remove(key));
            table.keys.directories.clear(&cache, table_id);
            let Ok(source) = table.get_row_source(&head.definition) else { return };
            for slices in [None, table.keys.get_maintained_slices()] {
                let runs = head
                    .fragments
                    .values()
                    .flat_map(|it| source.list_held_runs(&it.fragment, slices));
                runs.for_each(|run| cache.remove(run.extent_key));
            }
        });
    }
}
