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
use pennon_core::{Delta, KeySlice, KeySlices, Result, TablePlacement, Version};
use pennon_index::{DirectoryBuilder, KeyDigest, KeyLoad, KeyRun, PagedFragment, RowIndex};

use super::{SharedRowIndex, Table, TableRegistry, key_directories::KeyDirectories};
use crate::pages::{LoadOptions, MIN_CACHED_RUN_ROW_COUNT, MIN_SLICED_ROW_COUNT, RowSource};

/// The most that a resident key takes: a 128-bit digest and a row id, at the lowest load factor.
const RESIDENT_KEY_BYTES: usize = 36;
/// Resident keys take at most these shares of the node's memory, as divisors.
const NODE_MEMORY_DIVISOR: usize = 4;
const TABLE_MEMORY_DIVISOR: usize = 16;
/// A table with several shards may take this many times as much. A node has the keys of few such
/// tables, and the lookup is a hop of its own, whose disk reads would precede those of the rows.
const SHARDED_TABLE_FACTOR: usize = 3;
/// Bounds the time that one table's keys take to load, to about a second.
const MAX_RESIDENT_ROW_COUNT: usize = 1 << 22;
/// In a table whose keys are paged, this many of small fragments stay resident after a sweep.
const MAX_RECENT_KEY_COUNT: usize = 1 << 16;
/// A directory that is being built takes at most this share of the node's memory, as a divisor.
const DIRECTORY_MEMORY_DIVISOR: usize = 24;
/// A table with no fetch and no commit for this long gives up its resident keys to one in use.
const IDLE_TIME: Duration = Duration::from_secs(120);
/// After a failure, no maintenance of that table is scheduled for this long.
const RETRY_DELAY: Duration = Duration::from_secs(5);
const LOAD_STEP_KEY_COUNT: usize = 256;
const RUN_LOAD_CONCURRENCY: usize = 32;

/// The node's limits on resident keys.
pub(super) struct KeyBudget {
    max_bytes: usize,
    max_table_row_count: usize,
    max_directory_row_count: u32,
    /// As last measured, plus the tables that were admitted since.
    used_bytes: AtomicUsize,
    /// Whether a table in use was refused since the last measurement.
    has_refused: AtomicBool,
    directory_build_lock: tokio::sync::Mutex<()>,
}

impl KeyBudget {
    pub fn new(memory_bytes: usize) -> Self {
        let table_row_count = memory_bytes / TABLE_MEMORY_DIVISOR / RESIDENT_KEY_BYTES;
        let directory_row_count =
            memory_bytes / DIRECTORY_MEMORY_DIVISOR / DirectoryBuilder::BYTES_PER_ROW;
        Self {
            max_bytes: memory_bytes / NODE_MEMORY_DIVISOR,
            max_table_row_count: table_row_count,
            max_directory_row_count: directory_row_count.try_into().unwrap_or(u32::MAX),
            used_bytes: AtomicUsize::new(0),
            has_refused: AtomicBool::new(false),
            directory_build_lock: Default::default(),
        }
    }

    /// The keys of a table with more rows are paged, however much room the node has.
    fn get_max_row_count(&self, shard_map: Option<&TablePlacement>) -> usize {
        let row_count = match shard_map {
            None => self.max_table_row_count,
            Some(placement) if placement.has_key_shards() => 0,
            Some(_) => SHARDED_TABLE_FACTOR * self.max_table_row_count,
        };
        row_count.min(MAX_RESIDENT_ROW_COUNT)
    }

    /// Whether all keys of `index` may be resident. A table that is paged must fit with a margin,
    /// so that one near a limit does not alternate.
    fn admit_table(&self, index: &RowIndex, max_row_count: usize) -> bool {
        let apply_margin =
            |limit: usize| if index.is_paging_keys() { limit / 4 * 3 } else { limit };
        let row_count = index.get_locator().get_live_row_count() as usize;
        if row_count > apply_margin(max_row_count) {
            return false;
        }
        let added_bytes =
            (row_count * RESIDENT_KEY_BYTES).saturating_sub(index.get_resident_key_bytes());
        let add_bytes = |used_bytes: usize| {
            Some(used_bytes + added_bytes).filter(|bytes| *bytes <= apply_margin(self.max_bytes))
        };
        let is_admitted = (index.has_all_keys_resident() && !index.is_paging_keys())
            || self.used_bytes.fetch_update(Relaxed, Relaxed, add_bytes).is_ok();
        self.has_refused.fetch_or(!is_admitted, Relaxed);
        is_admitted
    }
}

/// What outlives the table's row indexes.
pub(super) struct TableKeys {
    pub directories: KeyDirectories,
    /// Until the table's keys are used, nothing is read for them.
    pub is_used: AtomicBool,
    /// Whether a lookup has probed runs since the last maintenance.
    pub was_probed: AtomicBool,
    /// Asks the next maintenance to page the keys.
    is_evicted: AtomicBool,
    is_scheduled: AtomicBool,
    maintenance_lock: tokio::sync::Mutex<()>,
    /// The paging revision that the directories cover.
    maintained_revision: AtomicU64,
    /// The slices that the key pages are of, or `None` for whole runs.
    maintained_slices: Mutex<Option<KeySlices>>,
    /// The table's fetch count and version, and since when they are unchanged.
    last_activity: Mutex<((u64, Version), Instant)>,
}

impl Default for TableKeys {
    fn default() -> Self {
        Self {
            directories: KeyDirectories::default(),
            is_used: false.into(),
            was_probed: false.into(),
            is_evicted: false.into(),
            is_scheduled: false.into(),
            maintenance_lock: Default::default(),
            maintained_revision: 0.into(),
            maintained_slices: Mutex::default(),
            last_activity: Mutex::new((Default::default(), Instant::now())),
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

    /// Call it about once a second for each table. Returns the size of its resident keys.
    pub(super) async fn check_keys(self: &Arc<Self>, table: &Arc<Table>) -> usize {
        let (keys, Some(index)) = (&table.keys, table.head_index.load_full()) else { return 0 };
        let shard_map = self.cluster.find_shard_map(table.get_id());
        shard_map.iter().for_each(|placement| self.follow_key_placement(table, placement));
        let max_row_count = self.key_budget.get_max_row_count(shard_map.as_deref());
        self.measure_page_ratios(table, &index).await;
        let activity = (table.fetch_count.load(Relaxed), table.get_version());
        if keys.last_activity.lock().0 != activity {
            *keys.last_activity.lock() = (activity, Instant::now());
        }
        if keys.last_activity.lock().1.elapsed() < IDLE_TIME {
            keys.directories.protect_pages(&self.pages.cache);
        }
        let inspect = |index: &RowIndex| {
            let is_small = index.get_locator().get_live_row_count() as usize <= max_row_count;
            let has_work = match index.is_paging_keys() {
                true => {
                    keys.maintained_revision.load(Relaxed) != index.get_paging_revision()
                        || keys.directories.is_rebuild_due()
                        || (is_small && keys.was_probed.load(Relaxed))
                }
                false => !(is_small && index.has_all_keys_resident()),
            };
            let is_due = index.needs_key_sweep()
                || (has_work && (table.has_used_keys() || !(is_small || index.is_paging_keys())));
            (is_due, index.get_resident_key_bytes())
        };
        let (is_due, resident_bytes) = index.read(inspect).await;
        let has_key = index
            .schemas
            .as_ref()
            .is_ok_and(|it| it.get_schemas().definition.primary_key.is_some());
        if is_due && has_key {
            self.schedule_key_maintenance(table);
        }
        keys.directories.restore_cached_list(&self.pages.cache, table.get_id());
        resident_bytes
    }

    /// Takes each table with the size of its resident keys. Pages the keys of the least recently
    /// active ones while the node is over its limit, and of idle ones if another table waits.
    pub(super) fn enforce_key_budget(self: &Arc<Self>, mut tables: Vec<(&Arc<Table>, usize)>) {
        let budget = &self.key_budget;
        let mut used_bytes: usize = tables.iter().map(|table| table.1).sum();
        budget.used_bytes.store(used_bytes, Relaxed);
        metrics::gauge!("pennon_resident_key_bytes").set(used_bytes as f64);
        let has_refused = budget.has_refused.swap(false, Relaxed);
        if used_bytes <= budget.max_bytes && !has_refused {
            return;
        }
        tables.sort_by_cached_key(|(table, _)| table.keys.last_activity.lock().1);
        for (table, size_bytes) in tables {
            let is_idle = table.keys.last_activity.lock().1.elapsed() >= IDLE_TIME;
            if used_bytes <= if is_idle { budget.max_bytes / 2 } else { budget.max_bytes } {
                return;
            }
            // A small table frees too little to be worth the pages of its runs.
            if size_bytes > MIN_CACHED_RUN_ROW_COUNT as usize * RESIDENT_KEY_BYTES {
                used_bytes -= size_bytes;
                table.keys.is_evicted.store(true, Relaxed);
                self.schedule_key_maintenance(table);
            }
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
        let mut keys = KeyDigest::iter_written(&delta.change.written_keys);
        for state in index.read(|index| index.list_keyed_fragments(delta)).await {
            let slices =
                slices.filter(|_| state.fragment.physical_row_count >= MIN_SLICED_ROW_COUNT);
            for run in source.list_slice_runs(&state.fragment, slices.map(|_| KeySlice::FIRST)) {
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
        let (is_evicted, was_probed) =
            (keys.is_evicted.swap(false, Relaxed), keys.was_probed.swap(false, Relaxed));
        let (budget, slices) = (&self.key_budget, self.cluster.find_key_slices(table.get_id()));
        let max_row_count =
            budget.get_max_row_count(self.cluster.find_shard_map(table.get_id()).as_deref());
        let has_room = !is_evicted && budget.used_bytes.load(Relaxed) <= budget.max_bytes / 4 * 3;
        let choose_paging = |index: &mut RowIndex| {
            let stays_paged = index.is_paging_keys() && !was_probed || slices.is_some();
            if !(is_evicted || stays_paged) && budget.admit_table(index, max_row_count) {
                index.stop_paging_keys();
            } else if !index.is_paging_keys() {
                index.start_paging_keys();
            }
            // The merges of small commits then build no run, and change no plan of a lookup.
            let is_large = index.get_locator().get_live_row_count() as usize > max_row_count;
            let keeps_small_fragments = is_large && has_room && table.has_used_keys();
            index.set_min_paged_row_count(u32::from(keeps_small_fragments) * MIN_SLICED_ROW_COUNT);
            (index.is_paging_keys(), index.needs_key_sweep(), keeps_small_fragments)
        };
        let (is_paging, needs_sweep, keeps_small_fragments) = index.write(choose_paging).await;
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
