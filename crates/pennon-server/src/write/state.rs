//! What the writes of one node share.

use std::{
    fmt::Display,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use foldhash::HashMap;
use futures::Stream;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use pennon_core::{CommitRequest, CommitResult, Result, TableId, Version};
use pennon_store::{SharedUploader, Store};
use tokio::sync::{OwnedRwLockWriteGuard, RwLock};

use super::{
    Transaction,
    admission::WriteAdmission,
    edit_queue::{EditQueue, SubmissionThread},
    input::{Input, SegmentLimits, SpoolDirectory},
    key_lock_manager::KeyLockManager,
    memory::WorkingMemory,
    remote_claims::RemoteClaims,
    waiting_messages::WaitingMessages,
};
use crate::{
    CacheConfig,
    cluster::ClusterView,
    fetch::Fetcher,
    pages::PageStore,
    runtime::{InStage, MemoryClass, NodeRuntime, PolledThreads, Stage, count_usable_cores},
    search::Searcher,
    tables::{Table, TableRegistry},
};

/// The rows of one file take this share of the largest reservation, as a divisor.
const FILE_MEMORY_DIVISOR: usize = 16;
const MAX_FILE_BYTES: usize = 32 << 20;
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);
/// How long a commit's reply waits for this node's change feed to deliver the commit.
const FEED_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct TableWriteState {
    pub lock_manager: Arc<KeyLockManager>,
    pub edits: Arc<EditQueue>,
    /// A commit holds it shared, and a [`CommitPause`] exclusively. It is first in, first out.
    pub commit_gate: Arc<RwLock<()>>,
    compaction_delayed_until: Mutex<Option<Instant>>,
}

/// While it lives, this node sends no native commit or compaction of the table to the catalog.
pub struct CommitPause {
    _guard: OwnedRwLockWriteGuard<()>,
    _state: Arc<TableWriteState>,
}

/// Called after the commit of a table's first version, before its reply.
pub type FenceNewTable = Box<dyn Fn(TableId) -> BoxFuture<'static, ()> + Send + Sync>;

pub struct Writer {
    pub(crate) fence_new_table: FenceNewTable,
    pub(super) cluster: Arc<ClusterView>,
    pub(super) runtime: Arc<NodeRuntime>,
    pub(crate) store: Arc<Store>,
    pub(super) pages: Arc<PageStore>,
    pub(super) tables: Arc<TableRegistry>,
    pub(super) fetcher: Arc<Fetcher>,
    pub(super) searcher: Arc<Searcher>,
    pub(super) admission: WriteAdmission,
    pub(super) waiting_messages: WaitingMessages,
    pub(super) threads: PolledThreads,
    pub(super) submission_thread: SubmissionThread,
    pub(crate) shared_uploader: SharedUploader,
    pub(super) spools: Arc<SpoolDirectory>,
    /// A large write is split into files of at most this many bytes of rows.
    pub(super) max_file_bytes: usize,
    pub(super) store_outage_started_at: Mutex<Option<tokio::time::Instant>>,
    /// The time and the result of the last [`Self::is_only_node_without_uploads`].
    pub(super) upload_comparison: tokio::sync::Mutex<Option<(Instant, bool)>>,
    pub(super) remote_claims: RemoteClaims,
    table_states: Mutex<HashMap<TableId, Arc<TableWriteState>>>,
    /// When a purge last waited for this node's uploads. The metadata has a purge only from its commit.
    purge_time_ms: AtomicU64,
}

impl Writer {
    pub(crate) fn record_purge_time(&self) {
        self.purge_time_ms.fetch_max(self.cluster.catalog.get_time_ms(), Ordering::SeqCst);
    }

    /// Whether a write of the table that began at `time_ms` may have rows that a purge erases.
    pub(super) fn may_precede_purge(&self, table_id: TableId, time_ms: u64) -> bool {
        time_ms < self.purge_time_ms.load(Ordering::SeqCst)
            || self.cluster.catalog.read_metadata(|metadata| {
                let purge = metadata.tables.get(&table_id).and_then(|info| info.purge.as_ref());
                purge.is_some_and(|purge| time_ms < purge.upload_floor_ms)
            })
    }

    #[expect(clippy::too_many_arguments, reason = "one for each service that it uses")]
    pub fn new(
        config: &CacheConfig,
        cluster: Arc<ClusterView>,
        runtime: Arc<NodeRuntime>,
        store: Arc<Store>,
        pages: Arc<PageStore>,
        tables: Arc<TableRegistry>,
        fetcher: Arc<Fetcher>,
        searcher: Arc<Searcher>,
        fence_new_table: FenceNewTable,
    ) -> Result<Arc<Self>> {
        let max_request_bytes = runtime.memory.get_max_bytes(MemoryClass::Request);
        let spool_path = match config.data_dir.as_os_str().is_empty() {
            true => std::env::temp_dir(),
            false => config.data_dir.clone(),
        };
        let threads =
            PolledThreads::start("commit", count_usable_cores(config.memory_bytes), || {})?;
        let shared_uploader = {
            let _context = threads.get_first_handle().enter();
            SharedUploader::with_clock(store.clone(), cluster.catalog.build_clock())
        };
        Ok(Arc::new(Self {
            fence_new_table,
            admission: WriteAdmission::default(),
            waiting_messages: WaitingMessages::new(runtime.memory.get_total_bytes()),
            submission_thread: SubmissionThread::start(threads.get_first_handle()),
            threads,
            shared_uploader,
            spools: SpoolDirectory::new(
                spool_path,
                config.upload_spool_bytes,
                runtime.memory.clone(),
                runtime.failures.clone(),
            ),
            max_file_bytes: MAX_FILE_BYTES.min(max_request_bytes / FILE_MEMORY_DIVISOR),
            store_outage_started_at: Mutex::default(),
            upload_comparison: Default::default(),
            remote_claims: RemoteClaims::default(),
            table_states: Mutex::default(),
            purge_time_ms: AtomicU64::new(0),
            cluster,
            runtime,
            store,
            pages,
            tables,
            fetcher,
            searcher,
        }))
    }

    /// Gives this node its share of the cluster's uploads, and forgets the tables that were closed.
    pub async fn run_maintenance(self: Arc<Self>) {
        loop {
            let node_count =
                self.cluster.catalog.read_metadata(|metadata| metadata.cache_nodes.len());
            self.shared_uploader.set_node_count(node_count);
            self.table_states.lock().retain(|&table_id, state| {
                self.tables.get_table(table_id).is_some()
                    || Arc::strong_count(state) > 1
                    || state.is_compaction_delayed()
            });
            tokio::time::sleep(MAINTENANCE_INTERVAL).await;
        }
    }

    /// Waits for the commits in flight. Later writes upload their files and then wait.
    pub async fn pause_commits(&self, table_id: TableId) -> CommitPause {
        let state = self.get_table_state(table_id);
        CommitPause { _guard: state.commit_gate.clone().write_owned().await, _state: state }
    }

    /// For `duration`, the table is compacted only if small fragments pile up.
    pub fn delay_compaction(&self, table_id: TableId, duration: Duration) {
        let state = self.get_table_state(table_id);
        let mut delayed_until = state.compaction_delayed_until.lock();
        *delayed_until = (*delayed_until).max(Some(Instant::now() + duration));
    }

    pub(crate) fn is_compaction_delayed(&self, table_id: TableId) -> bool {
        self.table_states.lock().get(&table_id).is_some_and(|state| state.is_compaction_delayed())
    }

    pub(super) fn get_table_state(&self, table_id: TableId) -> Arc<TableWriteState> {
        self.table_states.lock().entry(table_id).or_default().clone()
    }

    pub(super) fn create_memory(&self, estimated_bytes: usize) -> WorkingMemory {
        WorkingMemory::new(&self.runtime.memory, estimated_bytes)
    }

    /// Returns once the schema of the Arrow IPC stream `chunks` has arrived.
    pub(super) async fn open_input<E: Display>(
        &self,
        chunks: impl Stream<Item = Result<Bytes, E>> + Send + 'static,
    ) -> Result<Input> {
        let max_bytes = self.runtime.memory.get_max_bytes(MemoryClass::Request);
        // Rows can take a little more than their messages, and should still fit one file.
        let target_bytes = self.max_file_bytes - self.max_file_bytes / 16;
        Input::from_stream(chunks, &self.spools, SegmentLimits { target_bytes, max_bytes }).await
    }
}

impl TableWriteState {
    fn is_compaction_delayed(&self) -> bool {
        self.compaction_delayed_until.lock().is_some_and(|expiry| expiry > Instant::now())
    }
}

impl Writer {
    /// Commits outside any [`CommitPause`]. Afterwards `table` normally holds the new version.
    /// A commit that a client asked for has a `transaction`.
    pub(crate) async fn submit_commit(
        &self,
        table: &Table,
        request: CommitRequest,
        transaction: Option<&Transaction>,
    ) -> Result<CommitResult> {
        let state = self.get_table_state(request.table_id);
        let _gate_guard = state.commit_gate.read().await;
        self.submit_admitted_commit(table, request, transaction).await
    }

    /// As [`Self::submit_commit`], for a caller that holds the table's `commit_gate`.
    pub(super) async fn submit_admitted_commit(
        &self,
        table: &Table,
        request: CommitRequest,
        transaction: Option<&Transaction>,
    ) -> Result<CommitResult> {
        let result = match transaction {
            Some(transaction) => transaction.submit(request).in_stage(Stage::Catalog).await?,
            None => self.cluster.catalog.commit(request).await?,
        };
        wait_for_feed(table, result.version).await;
        Ok(result)
    }
}

/// `version` has landed whether or not the feed delivers it in time.
pub(super) async fn wait_for_feed(table: &Table, version: Version) {
    let _ = tokio::time::timeout(FEED_TIMEOUT, table.wait_for_version(version))
        .in_stage(Stage::Feed)
        .await;
}
