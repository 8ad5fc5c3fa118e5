//! Continuous compaction of the tables and shards whose primary this node is.
//!
//! Nothing here is needed for safety: the leader checks each compaction, and carries the deletes
//! that landed meanwhile over to its output.

mod chunks;
mod cold_queue;
mod forced_merges;
mod output_copy;
mod planner;
#[cfg(test)]
mod range_tests;
mod rewrite;
mod row_ranges;
mod stalled_reads;
mod store_rows;

use std::{
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
    time::Duration,
};

use foldhash::{HashMap, HashSet};
use futures::{FutureExt, future};
use pennon_core::{
    Error, ErrorKind, Fragment, FragmentId, FragmentState, Result, TableId, TableState, Version,
};
use pennon_store::Store;
use tokio::{task::JoinSet, time::Instant};

use self::{
    cold_queue::{ColdQueue, Urgency, get_urgency},
    planner::{
        CompactionPlan, MAX_SOURCE_COUNT, MIN_SOURCE_COUNT, PlanLimits, Planner, create_planner,
        find_merging_shard,
    },
    row_ranges::RowRanges,
};
pub use self::{forced_merges::rewrite_files, planner::find_next_merge_time_ms};
use crate::{
    cluster::ClusterView,
    lance_commit::{IndexQueue, RunningBuild},
    pages::{ExtentShards, FragmentPages, PageStore},
    runtime::{MemoryClass, NodeRuntime, UploadingTask, catch_panic},
    tables::Table,
    tables::TableRegistry,
    write::Writer,
};

const PLANNING_INTERVAL: Duration = Duration::from_millis(200);
/// A table without new commits is planned this often, for the rules that depend on age.
const IDLE_PLANNING_INTERVAL: Duration = Duration::from_secs(10);
/// A table with fewer new commits than this is planned again only after `SLOW_PLANNING_INTERVAL`,
/// which grows with the number of sources that a merge waits for.
const MIN_PLANNED_COMMIT_COUNT: u64 = 16;
const SLOW_PLANNING_INTERVAL: Duration = Duration::from_secs(2);
/// Above this rate of merges on the node, each waits for proportionally more sources, because most
/// of a small merge's CPU time is fixed. See journal/compaction.md.
const MAX_UNBATCHED_MERGES_PER_S: f64 = 5.0;
/// The lineage of more commits would leave the manifest, which needs Lance's slower writer.
const MAX_AWAITED_SOURCE_COUNT: usize = 96;
/// The weight of one round of planning in the mean rate of merges.
const RATE_WEIGHT: f64 = 0.02;
const RETRY_DELAY: Duration = Duration::from_secs(2);
/// The delay doubles up to this after each failure that a retry is not expected to cure.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(128);
/// Large merges have their own limit, so that they do not hold up the merges of small commits.
const LARGE_MERGE_BYTES: u64 = 8 << 20;
const MAX_LARGE_MERGE_COUNT: usize = 2;
const MAX_MERGE_COUNT: usize = 48;
/// A table whose merges stall leaves the rest to the others.
const MAX_TABLE_MERGE_COUNT: usize = 8;
/// While Lance clients write to a table, a merge waits for this many sources.
const MIN_DELAYED_SOURCE_COUNT: usize = 128;
/// After a merge has outlasted the conflict window, the next ones have this share of its sources.
const EXPIRED_SOURCE_DIVISOR: usize = 4;
/// A source counts as cached if this many evenly spaced extents are.
const SAMPLED_EXTENT_COUNT: u32 = 8;

pub struct Compactor {
    pub cluster: Arc<ClusterView>,
    pub runtime: Arc<NodeRuntime>,
    pub store: Arc<Store>,
    pub pages: Arc<PageStore>,
    pub tables: Arc<TableRegistry>,
    pub writer: Arc<Writer>,
    pub index_queue: Arc<IndexQueue>,
    /// The size of the node's larger cache tier.
    pub cache_bytes: u64,
}

struct TableSchedule {
    /// The sources of the merges in flight.
    busy_ids: HashSet<FragmentId>,
    /// The fragments that cannot share a file with others, with their live row counts at the time.
    full_fragments: HashMap<FragmentId, u32>,
    /// Of the schema under which `full_fragments` were found.
    schema_hash: u64,
    /// The newest version that had nothing to merge, and when that was found.
    planned_at: Option<(Version, Instant)>,
    /// Since when the table has had a merge to do whose sources are not cached.
    cold_since: Option<Instant>,
    is_queued: bool,
    merge_count: usize,
    /// Lowered by a merge that expires, until the table has nothing left to merge.
    max_source_count: usize,
    retry_at: Instant,
    retry_delay: Duration,
    stall_timeout: stalled_reads::StallTimeout,
    /// The fragments that a build holds merge only with each other.
    index_builds: Vec<Weak<RunningBuild>>,
}

impl TableSchedule {
    fn new(now: Instant) -> Self {
        Self {
            busy_ids: HashSet::default(),
            full_fragments: HashMap::default(),
            schema_hash: 0,
            planned_at: None,
            cold_since: None,
            is_queued: false,
            merge_count: 0,
            max_source_count: MAX_SOURCE_COUNT,
            retry_at: now,
            retry_delay: RETRY_DELAY,
            stall_timeout: Default::default(),
            index_builds: Vec::new(),
        }
    }

    /// Plans among the fragments of `state` that this node merges, and that are neither busy nor full.
    fn create_planner<'a>(
        &mut self,
        cluster: &ClusterView,
        table: &Table,
        state: &'a TableState,
        is_cache_full: bool,
    ) -> Planner<'a> {
        let schema_hash = state.definition.schema_hash;
        if std::mem::replace(&mut self.schema_hash, schema_hash) != schema_hash {
            self.full_fragments.clear();
        }
        self.full_fragments.retain(|id, live_row_count| {
            state.fragments.get(id).is_some_and(|it| it.get_live_row_count() == *live_row_count)
        });
        let placement =
            cluster.catalog.read_metadata(|it| it.placements.get(&state.table_id).cloned());
        let placement = placement.unwrap_or_default();
        let ranges = RowRanges::new(state);
        // One node merges a base and its overlays, whichever shards they are in.
        let find_shard = |fragment: &Fragment| {
            find_merging_shard(&placement, ranges.find_base(fragment).unwrap_or(fragment))
        };
        let is_excluded = |FragmentState { fragment, .. }: &FragmentState| {
            let replicas = placement.get_replicas(find_shard(fragment).unwrap_or(0));
            self.busy_ids.contains(&fragment.id)
                || self.full_fragments.contains_key(&fragment.id)
                || !cluster.runs_jobs_of(replicas)
        };
        // The merge reports a schema that cannot be parsed.
        let schemas = table.get_schema(&state.definition).ok();
        let schemas = schemas.filter(|schemas| schemas.summary.has_omittable_fields);
        let builds = self.index_builds.iter().filter_map(Weak::upgrade);
        let holds: Vec<_> = builds.map(|build| build.create_hold_predicate()).collect();
        let get_group = |fragment: &Fragment| {
            let omitted_field_ids =
                schemas.as_ref().map(|it| it.lance.list_omitted_field_ids(fragment));
            let hold_count = holds.iter().filter(|is_held| is_held(fragment.id.0)).count();
            (find_shard(fragment), omitted_field_ids, hold_count)
        };
        create_planner(
            state,
            &ranges,
            is_excluded,
            get_group,
            cluster.catalog.get_time_ms(),
            is_cache_full,
        )
    }

    fn record_failure(&mut self, error: &Error) {
        metrics::counter!("pennon_failed_compactions_total").increment(1);
        self.retry_at = Instant::now() + self.retry_delay;
        if !error.kind.is_retryable() {
            self.retry_delay = MAX_RETRY_DELAY.min(2 * self.retry_delay);
        }
    }
}

struct FinishedMerge {
    table_id: TableId,
    source_ids: Vec<FragmentId>,
    estimated_bytes: u64,
    is_large: bool,
    /// `None` unless the merge is cold.
    urgency: Option<Urgency>,
    /// The sources that cannot be merged.
    result: Result<Vec<FragmentState>>,
}

struct Scheduler {
    compactor: Arc<Compactor>,
    schedules: HashMap<TableId, TableSchedule>,
    merges: JoinSet<FinishedMerge>,
    large_merge_count: usize,
    cold_queue: ColdQueue,
    merges_per_s: f64,
    is_cache_full: bool,
}

/// Runs until it is dropped.
pub async fn run(compactor: Arc<Compactor>) {
    let pool_bytes = compactor.runtime.memory.get_max_bytes(MemoryClass::Merge);
    let mut scheduler = Scheduler {
        compactor,
        schedules: HashMap::default(),
        merges: JoinSet::new(),
        large_merge_count: 0,
        merges_per_s: 0.0,
        is_cache_full: false,
        cold_queue: ColdQueue::new(Instant::now(), pool_bytes as u64),
    };
    loop {
        tokio::time::sleep(PLANNING_INTERVAL).await;
        scheduler.plan_tables().await;
    }
}

impl Compactor {
    fn is_responsible(&self, table_id: TableId) -> bool {
        self.cluster.catalog.read_metadata(|metadata| {
            let shards = metadata.placements.get(&table_id).map_or(&[][..], |it| &it.shards);
            shards.iter().any(|replicas| self.cluster.runs_jobs_of(replicas))
                && metadata.tables.get(&table_id).is_some_and(|info| !info.is_compaction_paused)
        })
    }

    /// Whether a merge can read `source` without the store. The pages of a fragment that was just
    /// compacted count before they are built, and those of other nodes' shards always do.
    fn is_cached(&self, table: &Table, state: &TableState, source: &FragmentState) -> bool {
        let shard_map = self.cluster.find_shard_map(state.table_id);
        let is_foreign = |pages: &FragmentPages, extent_index| {
            shard_map.as_ref().is_some_and(|placement| {
                let runs = ExtentShards::from_index(placement, pages, extent_index).runs;
                !runs.iter().any(|run| placement.is_holder(run.0, self.cluster.info.id))
            })
        };
        let is_group_cached = |pages: FragmentPages| {
            let step = pages.count_extents().div_ceil(SAMPLED_EXTENT_COUNT).max(1);
            // Pruning removes an extent that has no live row.
            let is_readable = |extent_index| {
                self.pages.cache.contains(pages.layout.get_extent_key(extent_index))
                    || pages
                        .get_extent_offsets(extent_index)
                        .all(|offset| source.is_deleted(offset))
                    || is_foreign(&pages, extent_index)
            };
            (0..pages.count_extents()).step_by(step as usize).all(is_readable)
        };
        let rows = table.get_row_source(&state.definition);
        rows.is_ok_and(|rows| rows.iter_pages(&source.fragment).all(is_group_cached))
            || (table.head_index.load().as_ref())
                .and_then(|index| Some(index.try_read()?.is_pending(source.fragment.id)))
                == Some(true)
    }
}

impl Scheduler {
    /// Visits every table once, so that a backlog on some tables does not starve the others.
    async fn plan_tables(&mut self) {
        let registry = self.compactor.tables.clone();
        self.is_cache_full = self.compactor.pages.cache.is_full();
        self.merges_per_s *= 1.0 - RATE_WEIGHT;
        while let Some(merge) = self.merges.try_join_next() {
            self.finish_merge(merge.expect("a merge does not panic"));
        }
        while let Some(table_id) = self.cold_queue.pop_table(Instant::now()) {
            if let Some(schedule) = self.schedules.get_mut(&table_id) {
                (schedule.is_queued, schedule.planned_at) = (false, None);
            }
            if let Some(table) = registry.get_table(table_id) {
                self.plan_table(&table, true, Instant::now()).await;
            }
        }
        let (tables, now) = (registry.list_open_tables(), Instant::now());
        if self.schedules.len() > tables.len() {
            self.schedules.retain(|id, schedule| {
                registry.get_table(*id).is_some() || schedule.merge_count > 0
            });
        }
        for table in &tables {
            self.plan_table(table, false, now).await;
        }
        metrics::gauge!("pennon_compactions_in_flight").set(self.merges.len() as f64);
        metrics::gauge!("pennon_cold_compactions_queued")
            .set(self.cold_queue.count_tables() as f64);
    }

    /// With `is_dequeued`, one paced merge may start.
    async fn plan_table(&mut self, table: &Arc<Table>, is_dequeued: bool, now: Instant) {
        let table_id = table.get_id();
        let slow_interval =
            SLOW_PLANNING_INTERVAL * (self.get_min_source_count() / MIN_SOURCE_COUNT) as u32;
        let schedule = self.schedules.entry(table_id).or_insert_with(|| TableSchedule::new(now));
        let is_unchanged = schedule.planned_at.is_some_and(|(version, planned_at)| {
            match table.get_version().0.saturating_sub(version.0) {
                0 => now < planned_at + IDLE_PLANNING_INTERVAL,
                1..MIN_PLANNED_COMMIT_COUNT => now < planned_at + slow_interval,
                _ => false,
            }
        });
        if is_unchanged || now < schedule.retry_at || schedule.merge_count >= MAX_TABLE_MERGE_COUNT
        {
            return;
        }
        if !self.compactor.is_responsible(table_id) {
            // The placement is checked again after the next commit, or after the idle interval.
            schedule.planned_at = Some((table.get_version(), now));
            return;
        }
        while let Some(merge) = match self.merges.len() {
            MAX_MERGE_COUNT.. => self.merges.join_next().await,
            _ => self.merges.try_join_next(),
        } {
            self.finish_merge(merge.expect("a merge does not panic"));
        }
        let start_merges = future::lazy(|_| self.start_merges(table, is_dequeued, now));
        if let Err(error) = catch_panic(start_merges.map(Ok)).await {
            self.get_schedule(table_id).record_failure(&error);
            self.compactor.runtime.failures.record_failure("compaction", Some(table_id), error);
        }
        tokio::task::coop::consume_budget().await;
    }

    fn get_schedule(&mut self, table_id: TableId) -> &mut TableSchedule {
        self.schedules.get_mut(&table_id).expect("a table that is planned has a schedule")
    }

    /// Starts as many merges as the limits allow, so that a table that has fallen behind catches up.
    fn start_merges(&mut self, table: &Arc<Table>, mut is_dequeued: bool, now: Instant) {
        let (compactor, table_id, state) =
            (self.compactor.clone(), table.get_id(), table.get_head());
        let cluster = &compactor.cluster;
        let is_cache_full = self.is_cache_full;
        let builds = compactor.index_queue.list_builds(table_id);
        self.get_schedule(table_id).index_builds = builds.iter().map(Arc::downgrade).collect();
        let mut planner =
            self.get_schedule(table_id).create_planner(cluster, table, &state, is_cache_full);
        let is_cached = |source: &FragmentState| compactor.is_cached(table, &state, source);
        let mut has_cold_merge = false;
        while self.merges.len() < MAX_MERGE_COUNT
            && self.get_schedule(table_id).merge_count < MAX_TABLE_MERGE_COUNT
        {
            let Some(plan) = self.take_admissible_plan(&mut planner, table, &state) else {
                let schedule = self.get_schedule(table_id);
                schedule.planned_at = Some((state.version, now));
                schedule.cold_since = schedule.cold_since.filter(|_| has_cold_merge);
                if !has_cold_merge && schedule.merge_count == 0 {
                    schedule.max_source_count = MAX_SOURCE_COUNT;
                }
                return;
            };
            if has_cold_merge || plan.sources.iter().all(is_cached) {
                self.spawn_merge(table, &state, plan, None);
                continue;
            }
            let schedule = self.schedules.get_mut(&table_id).expect("it was used above");
            let urgency = match table.is_warm.load(Relaxed) {
                true => get_urgency(&plan, now - *schedule.cold_since.get_or_insert(now)),
                // The sources are being copied from a peer.
                false => Urgency::Deferred,
            };
            match urgency {
                Urgency::Immediate if self.cold_queue.try_start_urgent_merge(&plan) => {
                    self.spawn_merge(table, &state, plan, Some(urgency));
                }
                Urgency::Immediate | Urgency::Paced
                    if std::mem::take(&mut is_dequeued) || self.cold_queue.is_idle(now) =>
                {
                    self.cold_queue.record_start(&plan, now);
                    self.spawn_merge(table, &state, plan, Some(Urgency::Paced));
                }
                _ => {
                    if urgency != Urgency::Deferred
                        && !std::mem::replace(&mut schedule.is_queued, true)
                    {
                        self.cold_queue.push_table(table_id);
                    }
                    // The cached fragments merge without the others.
                    has_cold_merge = true;
                    planner = schedule.create_planner(cluster, table, &state, is_cache_full);
                    planner.retain_fragments(is_cached);
                }
            }
        }
    }

    fn get_min_source_count(&self) -> usize {
        let source_count = MIN_SOURCE_COUNT as f64 * self.merges_per_s / MAX_UNBATCHED_MERGES_PER_S;
        (source_count as usize).clamp(MIN_SOURCE_COUNT, MAX_AWAITED_SOURCE_COUNT)
    }

    fn take_admissible_plan(
        &self,
        planner: &mut Planner,
        table: &Table,
        state: &TableState,
    ) -> Option<CompactionPlan> {
        let admits_large_merge = self.large_merge_count < MAX_LARGE_MERGE_COUNT;
        let max_output_bytes = match admits_large_merge {
            true => planner.compute_max_output_bytes(self.compactor.cache_bytes),
            false => LARGE_MERGE_BYTES,
        };
        let limits = PlanLimits {
            min_source_count: self.get_min_source_count(),
            max_source_count: self.schedules[&state.table_id].max_source_count,
            max_output_bytes,
            max_row_count: chunks::count_fitting_rows(&self.compactor.runtime.memory),
        };
        // A large source that must wait does not hold up the small ones behind it.
        std::iter::from_fn(|| planner.take_plan(limits))
            .find(|plan| admits_large_merge || plan.estimate_work_bytes() <= LARGE_MERGE_BYTES)
            .filter(|plan| {
                plan.sources.len() >= MIN_DELAYED_SOURCE_COUNT
                    || !self.compactor.writer.is_compaction_delayed(state.table_id)
            })
            .filter(|_| {
                let schemas = table.get_schema(&state.definition);
                !schemas.is_ok_and(|schemas| schemas.summary.has_legacy_format)
            })
    }

    fn spawn_merge(
        &mut self,
        table: &Arc<Table>,
        state: &TableState,
        plan: CompactionPlan,
        urgency: Option<Urgency>,
    ) {
        let table_id = table.get_id();
        let source_ids: Vec<FragmentId> =
            plan.sources.iter().map(|source| source.fragment.id).collect();
        let schedule = self.get_schedule(table_id);
        schedule.busy_ids.extend(&source_ids);
        schedule.merge_count += 1;
        let timeout = schedule.stall_timeout.clone();
        let waiting_tables = self.cold_queue.waiting_tables.clone();
        let stall_policy = stalled_reads::StallPolicy { table_id, timeout, waiting_tables };
        self.merges_per_s += RATE_WEIGHT / PLANNING_INTERVAL.as_secs_f64();
        let (estimated_bytes, work_bytes) = (plan.estimated_bytes, plan.estimate_work_bytes());
        let is_large = work_bytes > LARGE_MERGE_BYTES;
        self.large_merge_count += usize::from(is_large);
        let (compactor, table, state) = (self.compactor.clone(), table.clone(), state.clone());
        let handle = compactor.runtime.background.select_merge_handle(work_bytes).clone();
        let guard = compactor.runtime.uploading_tasks.start_task((table_id, UploadingTask::Job));
        let merge = async move {
            let _guard = guard;
            let merge =
                stall_policy.run_merge(rewrite::merge_fragments(&compactor, &table, &state, plan));
            let result =
                compactor.runtime.failures.run_table_job("compaction", table_id, merge).await;
            FinishedMerge { table_id, source_ids, estimated_bytes, is_large, urgency, result }
        };
        self.merges.spawn_on(merge, &handle);
    }

    fn finish_merge(
        &mut self,
        FinishedMerge { table_id, source_ids, estimated_bytes, is_large, urgency, result }: FinishedMerge,
    ) {
        self.large_merge_count -= usize::from(is_large);
        if let Some(urgency) = urgency {
            self.cold_queue.record_end(urgency, estimated_bytes);
        }
        let Some(schedule) = self.schedules.get_mut(&table_id) else { return };
        for fragment_id in &source_ids {
            schedule.busy_ids.remove(fragment_id);
        }
        if schedule.busy_ids.is_empty() {
            schedule.busy_ids.shrink_to_fit();
        }
        schedule.planned_at = None;
        schedule.merge_count -= 1;
        match result {
            Ok(full_sources) => {
                schedule.retry_delay = RETRY_DELAY;
                // Merges of few sources cannot catch up with a busy table.
                let raised_count = (2 * schedule.max_source_count).min(MIN_DELAYED_SOURCE_COUNT);
                schedule.max_source_count = schedule.max_source_count.max(raised_count);
                for source in full_sources {
                    schedule.full_fragments.insert(source.fragment.id, source.get_live_row_count());
                }
            }
            Err(error) => {
                if error.kind == ErrorKind::Expired {
                    // A small fragment would otherwise be rewritten alone without end.
                    schedule.max_source_count = (source_ids.len() / EXPIRED_SOURCE_DIVISOR).max(2);
                }
                schedule.record_failure(&error);
            }
        }
    }
}
