//! Decides which tables have all their keys in RAM, and maintains the key pages of the others.
//!
//! Lookups are correct whatever this module has or has not done: it only makes them faster. One
//! task at a time works on a table, and holds the index's lock for one short step at a time.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use pennon_core::{Delta, KeySlice, KeySlices, Result, TablePlacement};
use pennon_index::{DirectoryBuilder, KeyDigest, KeyLoad, KeyRun, PagedFragment, RowIndex};

use super::{
    SharedRowIndex, Table, TableRegistry,
    key_budget::{KeyDemand, RESIDENT_KEY_BYTES},
    key_directories::KeyDirectories,
};
use crate::pages::{LoadOptions, MIN_CACHED_RUN_ROW_COUNT, MIN_SLICED_ROW_COUNT, RowSource};

/// In a table whose keys are paged, this many of small fragments stay resident after a sweep.
const MAX_RECENT_KEY_COUNT: usize = 1 << 16;
/// The weight of one second in a table's mean rate of requests.
const RATE_WEIGHT: f64 = 0.05;
/// A table with no fetch and no commit for this long gives up its resident keys to one in use.
const IDLE_TIME: Duration = Duration::from_secs(120);
/// After a failure, no maintenance of that table is scheduled for this long.
const RETRY_DELAY: Duration = Duration::from_secs(5);
const MAX_WIDE_PROBE_COUNT: usize = 4;
const LOAD_STEP_KEY_COUNT: usize = 256;
const RUN_LOAD_CONCURRENCY: usize = 32;

/// What outlives the table's row indexes.
pub(super) struct TableKeys {
    pub directories: KeyDirectories,
    /// Until the table's keys are used, nothing is read for them.
    pub is_used: AtomicBool,
    /// Whether a lookup has probed runs since the last check.
    pub was_probed: AtomicBool,
    /// For the fetches that probe many runs.
    pub wide_probe_permits: tokio::sync::Semaphore,
    /// Asks the next maintenance to page the keys. It is set until they are freed.
    is_evicted: AtomicBool,
    /// The size that the budget has granted to the keys, until they are loaded.
    reserved_bytes: AtomicUsize,
    is_scheduled: AtomicBool,
    maintenance_lock: tokio::sync::Mutex<()>,
    /// The paging revision that the directories cover.
    maintained_revision: AtomicU64,
    /// The slices that the key pages are of, or `None` for whole runs.
    maintained_slices: Mutex<Option<KeySlices>>,
    activity: Mutex<Activity>,
}

struct Activity {
    /// The table's fetches and versions, unless they have not been counted yet.
    request_count: Option<u64>,
    changed_at: Instant,
    requests_per_s: f64,
}

impl Activity {
    /// Call it about once a second. Returns the mean rate, or 0 if the table is idle.
    fn update_rate(&mut self, request_count: u64) -> f64 {
        let new_count = request_count.abs_diff(self.request_count.unwrap_or(request_count));
        if self.request_count.replace(request_count) != Some(request_count) {
            self.changed_at = Instant::now();
        }
        self.requests_per_s += RATE_WEIGHT * (new_count as f64 - self.requests_per_s);
        let is_idle = self.changed_at.elapsed() >= IDLE_TIME;
        if is_idle { 0.0 } else { self.requests_per_s.max(f64::EPSILON) }
    }
}

impl Default for TableKeys {
    fn default() -> Self {
        Self {
            directories: KeyDirectories::default(),
            is_used: false.into(),
            was_probed: false.into(),
            wide_probe_permits: tokio::sync::Semaphore::new(MAX_WIDE_PROBE_COUNT),
            is_evicted: false.into(),
            reserved_bytes: 0.into(),
            is_scheduled: false.into(),
            maintenance_lock: Default::default(),
            maintained_revision: 0.into(),
            maintained_slices: Mutex::default(),
            activity: Mutex::new(Activity {
                request_count: None,
                changed_at: Instant::now(),
                requests_per_s: 0.0,
            }),
        }
    }
}

impl TableKeys {
    pub fn get_maintained_slices(&self) -> Option<KeySlices> {
        *self.maintained_slices.lock()
    }
}

impl Table {
    /// Whether this node looks up the table's keys, or has followed the table from its start.
    pub(crate) fn has_used_keys(&self) -> bool {
        self.keys.is_used.load(Relaxed)
    }
}

impl TableRegistry {
    /// Loads the head's keys or builds their pages, so that no fetch has to wait for that.
    pub(crate) async fn prepare_keys(self: &Arc<Self>, table: &Arc<Table>) -> Result<()> {
        table.keys.is_used.store(true, Relaxed);
        table.keys.was_probed.store(true, Relaxed);
        let (registry, table) = (self.clone(), table.clone());
        self.runtime.background.run(async move { registry.maintain_keys(&table).await }).await
    }

    /// Frees the resident keys of a table whose lookups go to other nodes, and stops building its key
    /// pages, until the next lookup on this node. Follows the slices of a table with key shards.
    fn follow_key_placement(self: &Arc<Self>, table: &Arc<Table>, placement: &TablePlacement) {
        let (keys, own_id) = (&table.keys, self.cluster.info.id);
        let slices = placement.list_key_slices(own_id);
        if slices.is_empty() && keys.is_used.swap(false, Relaxed) {
            keys.is_evicted.store(true, Relaxed);
            self.schedule_key_maintenance(table);
        }
        if placement.has_key_shards() && keys.get_maintained_slices() != Some(slices) {
            keys.is_used.fetch_or(!slices.is_empty(), Relaxed);
            self.schedule_key_maintenance(table);
        }
    }

    pub(super) fn schedule_key_maintenance(self: &Arc<Self>, table: &Arc<Table>) {
        if table.keys.is_scheduled.swap(true, Relaxed) {
            return;
        }
        let (registry, table) = (self.clone(), table.clone());
        self.runtime.background.spawn(async move {
            let (failures, job) = (&registry.runtime.failures, registry.maintain_keys(&table));
            if failures.run_table_job("key index", table.get_id(), job).await.is_err() {
                table.keys.is_scheduled.store(true, Relaxed);
                tokio::time::sleep(RETRY_DELAY).await;
                table.keys.is_scheduled.store(false, Relaxed);
            }
        });
    }

    /// Call it about once a second for each table.
    pub(super) async fn check_keys(self: &Arc<Self>, table: &Arc<Table>) -> KeyDemand {
        let keys = &table.keys;
        let Some(index) = table.head_index.load_full() else { return KeyDemand::default() };
        let shard_map = self.cluster.find_shard_map(table.get_id());
        shard_map.iter().for_each(|placement| self.follow_key_placement(table, placement));
        let max_key_count =
            self.key_budget.get_max_key_count(shard_map.as_deref(), self.cluster.info.id);
        self.measure_page_ratios(table, &index).await;
        let request_count = table.fetch_count.load(Relaxed) + table.get_version().0;
        let requests_per_s = keys.activity.lock().update_rate(request_count);
        if requests_per_s > 0.0 {
            keys.directories.protect_pages(&self.pages.cache);
        }
        let was_probed = keys.was_probed.swap(false, Relaxed);
        let inspect = |index: &RowIndex| {
            let (key_count, is_paging) = (index.count_listed_keys(), index.is_paging_keys());
            let is_small = key_count <= max_key_count;
            let has_work = match is_paging {
                true => {
                    keys.maintained_revision.load(Relaxed) != index.get_paging_revision()
                        || keys.directories.is_rebuild_due()
                        || index.get_resident_key_count() > MAX_RECENT_KEY_COUNT
                }
                false => !(is_small && index.has_all_keys_resident()),
            };
            let is_due = index.needs_key_sweep()
                || (has_work && (table.has_used_keys() || !(is_small || is_paging)));
            // A table near the limit must not alternate.
            let is_candidate = is_paging && was_probed && key_count < max_key_count / 4 * 3;
            let requested_bytes = usize::from(is_candidate) * (1 + key_count) * RESIDENT_KEY_BYTES;
            (is_due, requested_bytes, index.get_resident_key_bytes())
        };
        let (is_due, requested_bytes, held_bytes) = index.read(inspect).await;
        // It may have arrived during a maintenance that failed.
        let has_request = keys.is_evicted.load(Relaxed) || keys.reserved_bytes.load(Relaxed) > 0;
        let has_key = index
            .schemas
            .as_ref()
            .is_ok_and(|it| it.get_schemas().definition.primary_key.is_some());
        if (is_due || has_request && keys.maintenance_lock.try_lock().is_ok()) && has_key {
            self.schedule_key_maintenance(table);
        }
        keys.directories.load_cached_list(&self.pages.cache, table.get_id());
        KeyDemand { held_bytes, is_loading: false, requested_bytes, requests_per_s }
    }

    /// Takes the result of [`Self::check_keys`] for each of `tables`.
    pub(super) fn enforce_key_budget(self: &Arc<Self>, tables: Vec<(&Arc<Table>, KeyDemand)>) {
        let resident_bytes: usize = tables.iter().map(|table| table.1.held_bytes).sum();
        metrics::gauge!("pennon_resident_key_bytes").set(resident_bytes as f64);
        let count_pending_work = |&(table, demand): &(&Arc<Table>, KeyDemand)| match table
            .keys
            .reserved_bytes
            .load(Relaxed)
        {
            _ if table.keys.is_evicted.load(Relaxed) => KeyDemand::default(),
            0 => demand,
            size_bytes => {
                let held_bytes = demand.held_bytes.max(size_bytes);
                KeyDemand { held_bytes, is_loading: true, requested_bytes: 0, ..demand }
            }
        };
        let demands: Vec<_> = tables.iter().map(count_pending_work).collect();
        let allocation = self.key_budget.allocate_memory(&demands);
        for index in allocation.evicted_indexes {
            tables[index].0.keys.is_evicted.store(true, Relaxed);
            self.schedule_key_maintenance(tables[index].0);
        }
        for index in allocation.admitted_indexes {
            tables[index].0.keys.reserved_bytes.store(demands[index].requested_bytes, Relaxed);
            self.schedule_key_maintenance(tables[index].0);
        }
    }

    /// Caches the runs of the paged fragments that an applied `delta` added, from its keys.
    pub(super) async fn cache_written_keys(&self, index: &SharedRowIndex, delta: &Delta) {
        let Ok(source) = index.get_row_source(delta.table_id) else { return };
        let shard_map = self.cluster.find_shard_map(delta.table_id);
        if shard_map.is_some_and(|it| it.list_key_slices(self.cluster.info.id).is_empty()) {
            return;
        }
        let slices = self.cluster.find_key_slices(delta.table_id);
        let (mut keys, mut skipped_count) =
            (KeyDigest::iter_written(&delta.change.written_keys), 0);
        for state in index.read(|index| index.list_keyed_fragments(delta)).await {
            let slices =
                slices.filter(|_| state.fragment.physical_row_count >= MIN_SLICED_ROW_COUNT);
            let runs = source.list_slice_runs(&state.fragment, slices.map(|_| KeySlice::FIRST));
            if runs.is_empty() {
                skipped_count += state.get_live_row_count() as usize;
            }
            for run in runs {
                keys.by_ref().take(std::mem::take(&mut skipped_count)).for_each(drop);
                let offsets = run.offsets.clone().filter(|&offset| !state.is_deleted(offset));
                let mut entries = offsets.zip(&mut keys);
                let digests = entries.by_ref().map(|(offset, key)| (key, offset));
                match slices {
                    Some(slices) => self.pages.insert_sliced_runs(&run, slices, digests).await,
                    None => self.pages.insert_key_run(&run, digests).await,
                }
                // A run that is cached already has not consumed its keys.
                entries.for_each(drop);
                tokio::task::yield_now().await;
            }
        }
    }

    async fn maintain_keys(&self, table: &Table) -> Result<()> {
        let keys = &table.keys;
        let _maintenance_guard = keys.maintenance_lock.lock().await;
        keys.is_scheduled.store(false, Relaxed);
        let Some(index) = table.head_index.load_full() else { return Ok(()) };
        let source = index.get_row_source(table.get_id())?;
        let (is_evicted, is_admitted) =
            (keys.is_evicted.load(Relaxed), keys.reserved_bytes.load(Relaxed) > 0);
        let _eviction_guard =
            is_evicted.then(|| scopeguard::guard((), |()| keys.is_evicted.store(false, Relaxed)));
        let (budget, slices) = (&self.key_budget, self.cluster.find_key_slices(table.get_id()));
        let max_key_count = budget.get_max_key_count(
            self.cluster.find_shard_map(table.get_id()).as_deref(),
            self.cluster.info.id,
        );
        // The merges of small commits then build no run, and change no plan of a lookup.
        let keeps_small_fragments = !is_evicted && budget.has_room() && table.has_used_keys();
        let choose_paging = |index: &mut RowIndex| {
            let key_count = index.count_listed_keys();
            let try_reserve = || {
                let size_bytes = key_count * RESIDENT_KEY_BYTES;
                let added_bytes = size_bytes.saturating_sub(index.get_resident_key_bytes());
                budget.try_reserve(added_bytes) && {
                    keys.reserved_bytes.store(size_bytes.max(1), Relaxed);
                    true
                }
            };
            let is_resident = !(is_evicted || slices.is_some() || key_count > max_key_count)
                && (is_admitted
                    || !index.is_paging_keys() && (index.has_all_keys_resident() || try_reserve()));
            let is_reserved = is_admitted || is_resident && !index.has_all_keys_resident();
            if is_resident {
                index.stop_paging_keys();
            } else if !index.is_paging_keys() {
                index.start_paging_keys();
            }
            index.set_min_paged_row_count(u32::from(keeps_small_fragments) * MIN_SLICED_ROW_COUNT);
            (index.is_paging_keys(), index.needs_key_sweep(), is_reserved)
        };
        let (is_paging, needs_sweep, is_reserved) = index.write(choose_paging).await;
        let _reservation_guard =
            is_reserved.then(|| scopeguard::guard((), |()| keys.reserved_bytes.store(0, Relaxed)));
        if is_paging && keeps_small_fragments {
            self.load_small_fragments(&index, &source).await?;
        }
        if needs_sweep {
            sweep_keys(&index).await;
        }
        let max_key_count = if is_evicted { 0 } else { MAX_RECENT_KEY_COUNT };
        if is_paging && index.read(RowIndex::get_resident_key_count).await > max_key_count {
            self.page_largest_fragments(table, &index, &source, max_key_count / 2).await?;
        }
        if is_paging {
            self.maintain_key_pages(table, &index, &source, slices).await?;
        } else if table.has_used_keys() {
            self.load_keys(&index, &source, index.read(RowIndex::list_key_loads).await).await?;
            keys.directories.clear(&self.pages.cache, table.get_id());
        }
        Ok(())
    }

    /// Pages the largest resident fragments, until the others have at most `max_key_count` rows.
    async fn page_largest_fragments(
        &self,
        table: &Table,
        index: &SharedRowIndex,
        source: &RowSource,
        max_key_count: usize,
    ) -> Result<()> {
        let mut fragments = index.read(RowIndex::list_resident_fragments).await;
        fragments.sort_by_key(|fragment| fragment.physical_row_count);
        let (mut key_count, slices) = (0, self.cluster.find_key_slices(source.table_id));
        for fragment in fragments {
            key_count += fragment.physical_row_count as usize;
            if key_count <= max_key_count {
                continue;
            }
            // No lookup then waits for a run.
            if table.has_used_keys() && max_key_count > 0 {
                self.cache_runs(source, source.list_held_runs(&fragment, slices)).await?;
            }
            index.write(|index| index.page_fragment(&fragment)).await;
        }
        sweep_keys(index).await;
        Ok(())
    }

    /// Makes the smallest paged fragments resident, as after a restart. Their merges would otherwise
    /// be paged too.
    async fn load_small_fragments(&self, index: &SharedRowIndex, source: &RowSource) -> Result<()> {
        let (mut loads, mut key_count) =
            index.read(|index| (index.list_key_loads(), index.get_resident_key_count())).await;
        loads.sort_by_key(|load| load.fragment.physical_row_count);
        loads.retain(|KeyLoad { fragment, .. }| {
            key_count += fragment.physical_row_count as usize;
            fragment.physical_row_count < MIN_SLICED_ROW_COUNT
                && key_count <= MAX_RECENT_KEY_COUNT / 4
        });
        if loads.is_empty() { Ok(()) } else { self.load_keys(index, source, loads).await }
    }

    /// Makes the keys of paged fragments resident.
    async fn load_keys(
        &self,
        index: &SharedRowIndex,
        source: &RowSource,
        loads: Vec<KeyLoad>,
    ) -> Result<()> {
        let mut staged_keys = index.read(RowIndex::start_staging_keys).await;
        let runs: Vec<(&KeyLoad, KeyRun)> = (loads.iter())
            .flat_map(|load| {
                source.list_key_runs(&load.fragment).into_iter().map(move |run| (load, run))
            })
            .collect();
        let read_keys = |position: usize| {
            let run = &runs[position].1;
            async move {
                if run.fragment.physical_row_count < MIN_CACHED_RUN_ROW_COUNT
                    && let Some(keys) = self.pages.read_cached_keys(source, run).await?
                {
                    return Ok((position, keys));
                }
                let extent = self.pages.load_key_run(source, run, LoadOptions::DEMAND).await?;
                Result::Ok((position, run.decode_keys(extent.get_data()).collect::<Vec<_>>()))
            }
        };
        let mut reads =
            stream::iter(0..runs.len()).map(read_keys).buffer_unordered(RUN_LOAD_CONCURRENCY);
        while let Some((position, entries)) = reads.try_next().await? {
            self.table_memory.add_bytes(entries.len() * RESIDENT_KEY_BYTES);
            for chunk in entries.chunks(LOAD_STEP_KEY_COUNT) {
                let load = runs[position].0;
                match &mut staged_keys {
                    Some(keys) => {
                        keys.add_keys(&index.read(|it| it.select_keys(load, chunk)).await)
                    }
                    None => index.write(|index| index.load_keys(load, chunk)).await,
                }
                tokio::task::yield_now().await;
            }
            metrics::counter!("pennon_loaded_keys_total").increment(entries.len() as u64);
        }
        if let Some(keys) = staged_keys.filter(|_| !loads.is_empty()) {
            index.write(|index| index.load_staged_keys(&loads, keys)).await;
        }
        index.write(|index| index.finish_key_loads(&loads)).await;
        Ok(())
    }

    /// Builds the directories of the whole runs or of `slices`, and frees the pages of other slices.
    async fn maintain_key_pages(
        &self,
        table: &Table,
        index: &SharedRowIndex,
        source: &RowSource,
        slices: Option<KeySlices>,
    ) -> Result<()> {
        let (revision, fragments) = index.read(RowIndex::list_paged_fragments).await;
        let (keys, cache) = (&table.keys, &self.pages.cache);
        let old_slices = keys.get_maintained_slices();
        if old_slices != slices {
            keys.directories.retain_slices(cache, table.get_id(), slices).await;
        }
        if table.has_used_keys() {
            let live_fragments = fragments.iter().filter(|paged| paged.is_live());
            let list_runs = |paged: &PagedFragment| {
                source.list_slice_runs(&paged.fragment, slices.map(|_| KeySlice::FIRST))
            };
            let runs: Vec<_> = live_fragments.flat_map(list_runs).collect();
            match slices {
                None => self.merge_directories(table, source, None, runs).await?,
                Some(slices) => {
                    for slice in slices.iter() {
                        let runs = runs.iter().map(|run| run.select_slice(slice)).collect();
                        self.merge_directories(table, source, Some(slice), runs).await?;
                    }
                }
            }
            keys.maintained_revision.store(revision, Relaxed);
        }
        if old_slices != slices {
            let is_lost = |slice: &KeySlice| !slices.unwrap_or_default().contains(*slice);
            let lost_slices = old_slices.map(|it| it.iter().filter(is_lost).collect());
            // Other nodes cut their slices of a small fragment from its whole run.
            let is_replaced = |paged: &&PagedFragment| {
                old_slices.is_some() || paged.fragment.physical_row_count >= MIN_SLICED_ROW_COUNT
            };
            for paged in fragments.iter().filter(is_replaced) {
                let runs = source.list_held_runs(&paged.fragment, lost_slices);
                runs.iter().for_each(|run| cache.remove(run.extent_key));
                tokio::task::coop::consume_budget().await;
            }
            *keys.maintained_slices.lock() = slices;
        }
        Ok(())
    }

    /// `runs` are the live ones of `slice`, or the whole ones.
    async fn merge_directories(
        &self,
        table: &Table,
        source: &RowSource,
        slice: Option<KeySlice>,
        mut runs: Vec<KeyRun>,
    ) -> Result<()> {
        let (directories, budget) = (&table.keys.directories, &self.key_budget);
        let (cache, max_row_count) = (&self.pages.cache, budget.max_directory_row_count);
        while let Some(merge) =
            directories.plan_merge(cache, table.get_id(), slice, &runs, max_row_count).await
        {
            table.check_open()?;
            let _build_guard = budget.directory_build_lock.lock().await;
            let key_count: usize = merge.runs.iter().map(|run| run.get_key_count() as usize).sum();
            let _memory = self.runtime.memory.track(key_count * DirectoryBuilder::BYTES_PER_ROW);
            directories.apply_merge(&self.pages, source, merge).await?;
        }
        // A slice that has just been placed here has none of the runs that every lookup reads.
        let old_slices = table.keys.get_maintained_slices().unwrap_or_default();
        if slice.is_some_and(|slice| !old_slices.contains(slice)) {
            let covered_keys = directories.list_covered_runs();
            runs.retain(|run| !covered_keys.contains(&run.extent_key));
            self.cache_runs(source, runs).await?;
        }
        Ok(())
    }

    async fn cache_runs(&self, source: &RowSource, mut runs: Vec<KeyRun>) -> Result<()> {
        runs.retain(|run| !self.pages.cache.contains(run.extent_key));
        let load_run = |run: KeyRun| async move {
            self.pages.load_key_run(source, &run, LoadOptions::DEMAND).await.map(drop)
        };
        stream::iter(runs).map(Ok).try_for_each_concurrent(RUN_LOAD_CONCURRENCY, load_run).await
    }
}

async fn sweep_keys(index: &SharedRowIndex) {
    let mut shard_index = 0;
    while index.write(|index| index.sweep_keys(shard_index)).await {
        shard_index += 1;
        tokio::task::yield_now().await;
    }
}
