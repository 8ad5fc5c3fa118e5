//! One subscribed table.

use std::{
    collections::VecDeque,
    pin::pin,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use arc_swap::{ArcSwap, ArcSwapOption, Guard};
use parking_lot::Mutex;
use pennon_core::{
    Error, FragmentState, Result, TableDefinition, TableHistory, TableId, TableState, Version,
};
use pennon_index::{FRAGMENT_BYTES, FragmentPages, have_same_rows};
use tokio::sync::Notify;

use super::{
    SharedRowIndex,
    history_budget::{HistoryLimits, MemoryUsage},
    key_residency::TableKeys,
    page_ratios::MeasuredRatios,
    snapshots::SnapshotCache,
    versions::StateQueries,
};
use crate::pages::{RowSource, SchemaCache, SchemaSlot, Schemas};

/// How long after a read by a Lance client a table's new files are cached as byte pages.
const GATEWAY_READER_LIFETIME: Duration = Duration::from_secs(600);
/// How long after a fetch a table's partly cached extents are worth a load.
const FETCH_ACTIVITY_LIFETIME: Duration = Duration::from_secs(30);
const MAX_SCHEMA_COUNT: usize = 4;
const MAX_OLD_INDEX_COUNT: usize = 16;
/// Bounds how long the change feed and the fetches wait for a lock during a truncation.
const MAX_STEP_VERSION_COUNT: u64 = 128;
/// The nodes of the lists and maps of a table's states, however few entries they have.
const STATE_BYTES: usize = 4096;

pub(super) struct HistoryState {
    pub history: TableHistory,
    /// While a background task brings the index up to date, no other task advances it.
    pub is_index_updating: bool,
}

const FETCH_SAMPLE_COUNT: usize = 256;

/// The fields that a fetch reads come first, in two cache lines.
#[repr(C)]
pub struct Table {
    id: TableId,
    /// The head's version. It is stored after a small delta has been applied to the index.
    version: AtomicU64,
    /// The index of the newest versions. It may lag behind `version`.
    pub(crate) head_index: ArcSwapOption<SharedRowIndex>,
    /// Why the head has no index.
    pub(super) index_error: ArcSwapOption<Error>,
    /// Fetches that this node answered from its own cache.
    pub(crate) fetch_count: AtomicU64,
    /// A ring with a row id of each of the last fetches, once the table has several shards.
    fetch_samples: OnceLock<Box<[AtomicU64; FETCH_SAMPLE_COUNT]>>,
    /// Fetches refused for lack of CPU time since the last load report.
    pub(crate) refused_fetch_count: AtomicU64,
    /// The fetches with a row in neither tier.
    pub(crate) miss_count: AtomicU64,
    /// Whether a read on this node has pinned a version below the head.
    pub(super) was_pinned: AtomicBool,
    /// The lowest version that a read has pinned since [`Self::take_pin_age`], below the head.
    pub(super) lowest_pin: AtomicU64,
    /// A purge has given up the earlier versions. Only a read below the head loads it.
    first_version: AtomicU64,
    /// Whether this node is a replica, and has copied what its peers had cached.
    pub(crate) is_warm: AtomicBool,
    /// Set before the subscription ends: the error for requests that still hold this table.
    closing_error: OnceLock<Error>,
    pub(super) state: Mutex<HistoryState>,
    /// It is stored under the lock of `state`, before the index applies the version that has it.
    head_definition: ArcSwap<TableDefinition>,
    /// Former head indexes, the most recently replaced first.
    old_indexes: Mutex<VecDeque<Arc<SharedRowIndex>>>,
    pub(super) snapshots: SnapshotCache,
    pub(super) state_queries: StateQueries,
    pub(super) keys: TableKeys,
    schemas: Mutex<VecDeque<Arc<SchemaSlot>>>,
    schema_cache: Arc<SchemaCache>,
    /// Signals a change to `version`, `head_index` or `closing_error`.
    pub(super) changed: Notify,
    /// When a Lance client last read the table's files, through any node.
    pub(crate) gateway_read_at: Mutex<Option<Instant>>,
    /// When this node last told the replicas of such a read.
    pub(crate) gateway_reported_at: Mutex<Option<Instant>>,
    /// `fetch_count`, and when it was last seen to change.
    last_fetch: Mutex<(u64, Instant)>,
    /// Whether the table was opened since the flag was last cleared.
    pub(crate) was_opened: AtomicBool,
    /// The size of the head's files times the share of their row pages that this node holds.
    pub(crate) cached_bytes: AtomicU64,
    pub(super) page_ratios: Mutex<MeasuredRatios>,
}

impl Table {
    pub(super) fn new(history: TableHistory, schema_cache: Arc<SchemaCache>) -> Self {
        Self {
            id: history.get_head().table_id,
            version: AtomicU64::new(history.get_head().version.0),
            head_index: ArcSwapOption::empty(),
            index_error: ArcSwapOption::empty(),
            fetch_count: AtomicU64::new(0),
            fetch_samples: OnceLock::new(),
            refused_fetch_count: AtomicU64::new(0),
            miss_count: AtomicU64::new(0),
            was_pinned: false.into(),
            lowest_pin: AtomicU64::new(u64::MAX),
            first_version: AtomicU64::new(0),
            is_warm: AtomicBool::new(false),
            closing_error: OnceLock::new(),
            head_definition: history.get_head().definition.clone().into(),
            state: Mutex::new(HistoryState { history, is_index_updating: false }),
            old_indexes: Mutex::default(),
            snapshots: SnapshotCache::default(),
            state_queries: StateQueries::default(),
            keys: TableKeys::default(),
            schemas: Mutex::default(),
            schema_cache,
            changed: Notify::new(),
            gateway_read_at: Mutex::default(),
            gateway_reported_at: Mutex::default(),
            last_fetch: Mutex::new((0, Instant::now())),
            was_opened: AtomicBool::new(true),
            cached_bytes: AtomicU64::new(0),
            page_ratios: Mutex::default(),
        }
    }

    pub fn get_id(&self) -> TableId {
        self.id
    }

    /// The newest version that this node holds. It is 0 for a table that is only declared.
    pub fn get_version(&self) -> Version {
        Version(self.version.load(Ordering::Acquire))
    }

    /// Refuses the versions that a purge in `metadata` has given up.
    pub(crate) fn follow_purges(&self, metadata: &pennon_core::ClusterMetadata) {
        if let Some(purge) = metadata.tables.get(&self.id).and_then(|info| info.purge.as_ref()) {
            self.first_version.fetch_max(purge.first_version.0, Ordering::Relaxed);
        }
    }

    pub(super) fn get_first_version(&self) -> Version {
        Version(self.first_version.load(Ordering::Relaxed))
    }

    #[inline]
    pub(crate) fn check_not_purged(&self, version: Version) -> Result<()> {
        let first_version = self.get_first_version();
        pennon_core::ensure!(
            version >= first_version,
            VersionNotFound,
            "a purge has given up version {version} of the table with id {}; the oldest retained is {first_version}",
            self.id
        );
        Ok(())
    }

    /// Whether the index may still name the pages of a version that a purge has given up.
    pub(crate) async fn has_purged_versions(&self) -> bool {
        let Some(index) = self.head_index.load_full() else { return false };
        index.read(|index| index.get_locator().get_oldest_version()).await
            < self.get_first_version()
    }

    /// Counts a fetch that this node answers. `select_row_id` gets a counter, by which it should vary
    /// its choice among the rows of the fetch.
    #[inline]
    pub(crate) fn record_fetch(
        &self,
        select_row_id: impl FnOnce(usize) -> Option<pennon_core::RowId>,
    ) {
        let fetch_count = self.fetch_count.fetch_add(1, Ordering::Relaxed) as usize;
        if let Some(samples) = self.fetch_samples.get() {
            let row_id = select_row_id(fetch_count).unwrap_or_default();
            samples[fetch_count % FETCH_SAMPLE_COUNT].store(row_id.0, Ordering::Relaxed);
        }
    }

    /// A row id of each of the last of `fetch_numbers`. The first call starts the sampling.
    pub(crate) fn list_fetch_samples(
        &self,
        fetch_numbers: std::ops::Range<u64>,
    ) -> Vec<pennon_core::RowId> {
        let Some(samples) = self.fetch_samples.get() else {
            self.fetch_samples.get_or_init(|| Box::new(std::array::from_fn(|_| 0.into())));
            return Vec::new();
        };
        let get_sample =
            |number| samples[number as usize % FETCH_SAMPLE_COUNT].load(Ordering::Relaxed);
        fetch_numbers
            .rev()
            .take(FETCH_SAMPLE_COUNT)
            .map(get_sample)
            .map(pennon_core::RowId)
            .collect()
    }

    pub fn has_gateway_readers(&self) -> bool {
        self.gateway_read_at
            .lock()
            .is_some_and(|read_at| read_at.elapsed() < GATEWAY_READER_LIFETIME)
    }

    /// It dates a fetch by the first call after it, so call it about once a second.
    pub(super) fn is_recently_fetched(&self) -> bool {
        let (fetch_count, mut last_fetch) =
            (self.fetch_count.load(Ordering::Relaxed), self.last_fetch.lock());
        if last_fetch.0 != fetch_count {
            *last_fetch = (fetch_count, Instant::now());
        }
        fetch_count > 0 && last_fetch.1.elapsed() < FETCH_ACTIVITY_LIFETIME
    }

    /// For how long the oldest version that was pinned since the last call has been replaced by a
    /// write. It is `Duration::MAX` if that version has left the history.
    pub(super) fn take_pin_age(&self, now_ms: u64) -> Duration {
        if self.lowest_pin.load(Ordering::Relaxed) == u64::MAX {
            return Duration::ZERO;
        }
        self.was_pinned.store(true, Ordering::Relaxed);
        let version = Version(self.lowest_pin.swap(u64::MAX, Ordering::Relaxed));
        self.read_history(|history| {
            if version < history.get_oldest_version() {
                return Duration::MAX;
            }
            let write = history.iter_deltas_after(version).find(|delta| !delta.is_relocation());
            Duration::from_millis(
                write.map_or(0, |delta| now_ms.saturating_sub(delta.timestamp_ms)),
            )
        })
    }

    pub fn get_history(&self) -> TableHistory {
        self.read_history(TableHistory::clone)
    }

    /// Cheaper than [`Self::get_history`] if `read` is short. The change feed waits for it.
    pub fn read_history<T>(&self, read: impl FnOnce(&TableHistory) -> T) -> T {
        read(&self.state.lock().history)
    }

    /// It takes no lock.
    pub fn get_head_definition(&self) -> Guard<Arc<TableDefinition>> {
        self.head_definition.load()
    }

    pub(super) fn publish_definition(&self, history: &TableHistory) {
        let definition = &history.get_head().definition;
        if !Arc::ptr_eq(&self.head_definition.load(), definition) {
            self.head_definition.store(definition.clone());
        }
    }

    pub fn get_head(&self) -> TableState {
        self.read_history(|history| history.get_head().clone())
    }

    /// Waits, with no timeout, until this node holds `version`. Fails if the subscription ends.
    pub async fn wait_for_version(&self, version: Version) -> Result<()> {
        self.wait_until(|| (self.get_version() >= version).then_some(())).await
    }

    pub fn get_schema(&self, definition: &TableDefinition) -> Result<Arc<Schemas>> {
        Ok(self.get_schema_slot(definition)?.get_schemas().clone())
    }

    pub(super) fn get_schema_slot(&self, definition: &TableDefinition) -> Result<Arc<SchemaSlot>> {
        let mut slots = self.schemas.lock();
        let is_match =
            |slot: &&Arc<SchemaSlot>| have_same_rows(&slot.get_schemas().definition, definition);
        if let Some(slot) = slots.iter().find(is_match) {
            return Ok(slot.clone());
        }
        let slot = SchemaSlot::new(self.schema_cache.create_schemas(definition)?);
        slots.push_front(slot.clone());
        slots.truncate(MAX_SCHEMA_COUNT);
        Ok(slot)
    }

    /// The schemas whose parsed forms take at least `min_bytes`, each with that size.
    pub(super) fn list_large_schemas(&self, min_bytes: usize) -> Vec<(Arc<SchemaSlot>, usize)> {
        let slots = self.schemas.lock();
        let sizes = slots.iter().map(|slot| (slot, slot.get_schemas().estimate_parsed_bytes()));
        sizes.filter(|it| it.1 >= min_bytes).map(|(slot, size)| (slot.clone(), size)).collect()
    }

    pub fn get_row_source(&self, definition: &TableDefinition) -> Result<RowSource> {
        Ok(RowSource { table_id: self.id, schemas: self.get_schema(definition)? })
    }

    /// The pages that the rows of `state` are read from.
    pub fn list_pages(&self, state: &TableState) -> Vec<FragmentPages> {
        let Ok(source) = self.get_row_source(&state.definition) else { return Vec::new() };
        state.fragments.values().flat_map(|state| source.iter_pages(&state.fragment)).collect()
    }

    /// Fails once the table is dropped or no longer followed. A read of the latest version must
    /// call it after the read barrier.
    pub fn check_open(&self) -> Result<()> {
        self.closing_error.get().map_or(Ok(()), |error| Err(error.clone()))
    }

    pub(super) fn close(&self, error: Error) {
        self.closing_error.get_or_init(|| error);
        self.changed.notify_waiters();
    }

    pub(super) fn publish_version(&self, version: Version) {
        self.version.store(version.0, Ordering::Release);
        self.changed.notify_waiters();
    }

    pub(super) async fn wait_until<T>(&self, mut poll: impl FnMut() -> Option<T>) -> Result<T> {
        loop {
            let changed = pin!(self.changed.notified());
            if let Some(value) = poll() {
                return Ok(value);
            }
            self.check_open()?;
            changed.await;
        }
    }

    pub(super) fn list_old_indexes(&self) -> Vec<Arc<SharedRowIndex>> {
        self.old_indexes.lock().iter().cloned().collect()
    }

    pub(super) fn is_head_index(&self, index: &Arc<SharedRowIndex>) -> bool {
        self.head_index.load().as_ref().is_some_and(|head_index| Arc::ptr_eq(head_index, index))
    }

    pub(super) fn add_old_index(&self, index: Arc<SharedRowIndex>) {
        *index.last_used_at.lock() = Instant::now();
        let mut old_indexes = self.old_indexes.lock();
        old_indexes.push_front(index);
        old_indexes.truncate(MAX_OLD_INDEX_COUNT);
    }

    pub(super) fn clear_old_indexes(&self) {
        // They are freed outside the lock.
        let _old_indexes = std::mem::take(&mut *self.old_indexes.lock());
    }

    /// Forgets the past versions that exceed `limits` at `now_ms`.
    pub(super) async fn truncate_history(
        &self,
        now_ms: u64,
        limits: HistoryLimits,
    ) -> Vec<FragmentPages> {
        let HistoryLimits { retention, pin_retention, max_large_delta_bytes } = limits;
        self.old_indexes.lock().retain(|index| index.last_used_at.lock().elapsed() < retention);
        self.snapshots.remove_expired(retention);
        let Some(index) = self.head_index.load_full() else { return Vec::new() };
        let (Version(mut oldest_version), index_version) = index
            .read(|index| (index.get_locator().get_oldest_version(), index.get_version()))
            .await;
        let find_expired_version = |history: &TableHistory, age: Duration| {
            history.find_version_before(now_ms.saturating_sub(age.as_millis() as u64))
        };
        let Version(end_version) = self.read_history(|history| {
            oldest_version = oldest_version.min(history.get_oldest_version().0);
            let size_limit_version = history.find_size_limit_version(max_large_delta_bytes);
            let mut version = find_expired_version(history, retention);
            if pin_retention < retention {
                let Version(unpinned_version) = find_expired_version(history, pin_retention);
                let is_write = |&version: &Version| {
                    history.get_delta(version).is_some_and(|delta| !delta.is_relocation())
                };
                let mut versions = (version.0 + 1..=unpinned_version).rev().map(Version);
                version = versions.find(is_write).unwrap_or(version);
            }
            // The index needs the deltas that it has not applied.
            version.max(size_limit_version).max(self.get_first_version()).min(index_version)
        });
        let mut released_fragments = Vec::new();
        while oldest_version < end_version {
            oldest_version = end_version.min(oldest_version + MAX_STEP_VERSION_COUNT);
            let version = Version(oldest_version);
            self.truncate_deltas(version);
            released_fragments.extend(index.write(|index| index.truncate_before(version)).await);
        }
        released_fragments
    }

    /// Forgets the deltas up to `end_version`, which the index must have applied. Returns their size.
    pub(super) fn truncate_deltas(&self, end_version: Version) -> usize {
        let (mut state, mut freed_bytes) = (self.state.lock(), 0);
        while state.history.get_oldest_version() < end_version.min(state.history.get_head().version)
        {
            let history = &mut state.history;
            let step_version = Version(history.get_oldest_version().0 + MAX_STEP_VERSION_COUNT);
            let previous_bytes = history.get_size_bytes();
            history.truncate_before(end_version.min(step_version));
            freed_bytes += previous_bytes - history.get_size_bytes();
            parking_lot::MutexGuard::bump(&mut state);
        }
        freed_bytes
    }

    /// An estimate.
    pub(super) async fn measure_memory(&self) -> MemoryUsage {
        let (delta_bytes, head) =
            self.read_history(|history| (history.get_size_bytes(), history.get_head().clone()));
        let measure_fragment = |it: &FragmentState| FRAGMENT_BYTES + it.measure_sequence_bytes();
        let fragment_bytes = head.fragments.values().map(measure_fragment).sum();
        let mut history_bytes = delta_bytes + self.snapshots.get_size_bytes();
        for index in self.list_old_indexes() {
            history_bytes += index.measure_memory().await.total_bytes;
        }
        let schema_bytes: usize =
            self.schemas.lock().iter().map(|slot| slot.get_schemas().estimate_size_bytes()).sum();
        let head_bytes = size_of::<Self>()
            + STATE_BYTES
            + schema_bytes
            + fragment_bytes
            + self.keys.directories.get_size_bytes();
        let mut usage =
            MemoryUsage { total_bytes: head_bytes + history_bytes, history_bytes, fragment_bytes };
        if let Some(index) = self.head_index.load_full() {
            usage += index.measure_memory().await;
        }
        usage
    }
}
