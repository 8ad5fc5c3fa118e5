//! Applies each change of the placement to this node. Its work follows the changed tables and the
//! open ones, and not the number of placed tables.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};

use pennon_core::{ClusterMetadata, TableId};
use tokio::time::{MissedTickBehavior, interval, sleep_until};

use super::{
    Placer,
    extents::{list_retained_pages, remap_shards, remove_other_shards},
    is_placed, list_placed_shards,
    placed_table::PlacedTable,
    small_tables::SmallTables,
    usage::UsageMeter,
    warmer::{Warmer, WarmingEvent},
};

const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the CPU time of following a burst of metadata changes.
const MIN_UPDATE_INTERVAL: Duration = Duration::from_millis(50);
/// Each report of warmed shards causes a placement change, after which clients refresh their routing.
const MIN_WARMED_REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// The planner assigns a missing second copy to a node within this time.
const ASSIGNMENT_DELAY: Duration = Duration::from_millis(2500);

/// The tables that are placed on this node.
pub(super) struct NodeTables {
    pub placer: Arc<Placer>,
    /// Those that stay open.
    pub placed_tables: BTreeMap<TableId, PlacedTable>,
    /// All others.
    pub small_tables: SmallTables,
    /// They are followed again, although their placement has not changed.
    pub stale_ids: BTreeSet<TableId>,
    warmer: Warmer,
    followed_epoch: Option<u64>,
}

/// What the node waits for before it is first warm.
struct InitialWarming {
    /// The tables that were placed on this node when it started.
    initial_table_ids: BTreeSet<TableId>,
    /// Every table that existed then has a lower id.
    end_table_id: TableId,
    /// When the node was last seen to be not yet warm.
    pending_at: Instant,
}

pub(super) async fn run_follower(placer: Arc<Placer>) {
    let (warmer, mut warming_events) = Warmer::start(placer.clone());
    let mut metadata_changes = placer.cluster.catalog.watch_metadata();
    let mut tables = NodeTables {
        placed_tables: BTreeMap::new(),
        small_tables: SmallTables::new(placer.clone()),
        stale_ids: BTreeSet::new(),
        warmer,
        followed_epoch: None,
        placer: placer.clone(),
    };
    let metadata = metadata_changes.borrow_and_update().clone();
    tables.follow_placement(&metadata).await;
    let mut initial_warming = Some(InitialWarming {
        initial_table_ids: tables.iter_table_ids().collect(),
        end_table_id: TableId(metadata.placements.get_max().map_or(0, |entry| entry.0.0 + 1)),
        pending_at: Instant::now(),
    });
    drop(metadata);
    let (mut meter, mut report_timer) = (UsageMeter::new(), interval(REPORT_INTERVAL));
    report_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut reported_at, mut has_unreported_shards) = (Instant::now(), false);
    loop {
        let (mut is_report_due, mut event) = (false, None);
        tokio::select! {
            biased;
            _ = report_timer.tick() => {
                meter.measure_tables(&mut tables).await;
                tables.small_tables.run_periodic_work();
                is_report_due = true;
            }
            () = sleep_until((reported_at + MIN_WARMED_REPORT_INTERVAL).into()), if has_unreported_shards => {
                is_report_due = true;
            }
            Ok(()) = metadata_changes.changed() => {}
            next_event = warming_events.recv() => event = next_event,
            Some(large_ids) = tables.small_tables.finish_next_check() => {
                has_unreported_shards |= tables.record_check(large_ids);
            }
        }
        for event in event.into_iter().chain(std::iter::from_fn(|| warming_events.try_recv().ok()))
        {
            has_unreported_shards |= tables.record_warming(event);
        }
        let metadata = metadata_changes.borrow_and_update().clone();
        tables.follow_placement(&metadata).await;
        if is_report_due {
            meter.report_load(&mut tables, &metadata);
            (reported_at, has_unreported_shards) = (Instant::now(), false);
        }
        if initial_warming.take_if(|it| it.check_warmth(&tables, &metadata)).is_some() {
            placer.is_warm.send_replace(true);
            // Shards may have left, and fragments been merged, while the node was down.
            let cache = placer.pages.cache.clone();
            placer.runtime.background.spawn(async move {
                if let extent_count @ 1.. = cache.demote_orphans() {
                    tracing::info!(extent_count, "no placed table uses some extents of the disk");
                }
            });
        }
        drop(metadata);
        let update_at = Instant::now() + MIN_UPDATE_INTERVAL;
        loop {
            tables.small_tables.start_checks();
            tokio::select! {
                biased;
                () = sleep_until(update_at.into()) => break,
                Some(large_ids) = tables.small_tables.finish_next_check() => {
                    has_unreported_shards |= tables.record_check(large_ids);
                }
            }
        }
    }
}

impl NodeTables {
    fn iter_table_ids(&self) -> impl Iterator<Item = TableId> {
        self.placed_tables.keys().copied().chain(self.small_tables.iter_table_ids())
    }

    /// Whether the node keeps its small tables open only while they are used.
    pub fn has_many_tables(&self, added_count: usize) -> bool {
        self.placed_tables.len() + self.small_tables.count_tables() + added_count
            > self.placer.max_idle_table_count
    }

    async fn follow_placement(&mut self, metadata: &ClusterMetadata) {
        let (placer, epoch) = (self.placer.clone(), metadata.placement_epoch);
        let mut table_ids = Vec::from_iter(std::mem::take(&mut self.stale_ids));
        let known_epoch = self.followed_epoch.replace(epoch);
        if known_epoch != Some(epoch) {
            let moved_ids = known_epoch.and_then(|it| placer.cluster.catalog.list_moved_tables(it));
            table_ids.extend(moved_ids.unwrap_or_else(|| {
                self.iter_table_ids().chain(metadata.placements.keys().copied()).collect()
            }));
        }
        table_ids.sort_unstable();
        table_ids.dedup();
        let own_id = placer.cluster.info.id;
        let find_placement =
            |id: &TableId| metadata.placements.get(id).filter(|it| is_placed(it, own_id));
        let is_known =
            |id: &TableId| self.placed_tables.contains_key(id) || self.small_tables.contains(*id);
        let new_ids = table_ids.iter().filter(|id| !is_known(id) && find_placement(id).is_some());
        let has_many_tables = self.has_many_tables(new_ids.count());
        for table_id in table_ids {
            let Some(placement) = find_placement(&table_id) else {
                self.release_table(table_id).await;
                continue;
            };
            if !(self.placed_tables.contains_key(&table_id) || placement.is_sharded())
                && (has_many_tables || self.small_tables.contains(table_id))
            {
                self.small_tables.add_table(table_id);
                continue;
            }
            self.small_tables.remove_table(table_id, false);
            let placed_table = self.placed_tables.entry(table_id).or_default();
            let shards = list_placed_shards(placement, own_id);
            placed_table.update_role(&placer, table_id, placement, shards).await;
            let is_warm =
                placer.tables.read_table(table_id, |table| table.is_warm.load(Ordering::Relaxed));
            // The table may have been subscribed again.
            if is_warm != Some(true) && placed_table.warmed_shards == placed_table.shards {
                placed_table.warmed_shards.clear();
            }
            let cold_shards = &placed_table.shards - &placed_table.warmed_shards;
            self.warmer.request_shards(table_id, placed_table.placement.clone(), cold_shards);
        }
    }

    async fn release_table(&mut self, table_id: TableId) {
        if self.placed_tables.remove(&table_id).is_none() && !self.small_tables.contains(table_id) {
            return;
        }
        self.warmer.cancel_table(table_id);
        self.small_tables.remove_table(table_id, true);
        if let Some(table) = self.placer.tables.get_table(table_id) {
            table.is_warm.store(false, Ordering::Relaxed);
            let (placement, shards) = Default::default();
            let fragments = list_retained_pages(&table).await;
            remove_other_shards(&self.placer.pages, &fragments, &placement, &shards);
        }
    }

    /// For a table of `small_tables` that is not small.
    pub fn keep_table_open(&mut self, table_id: TableId) {
        self.small_tables.remove_table(table_id, false);
        self.placed_tables.entry(table_id).or_default();
        self.stale_ids.insert(table_id);
    }

    /// Returns whether a shard is warmed that the catalog lists as warming.
    fn record_check(&mut self, large_ids: Vec<TableId>) -> bool {
        large_ids.into_iter().for_each(|table_id| self.keep_table_open(table_id));
        !self.small_tables.warmed_ids.is_empty()
    }

    /// Returns whether a shard is warmed.
    fn record_warming(&mut self, event: WarmingEvent) -> bool {
        let (WarmingEvent::Warmed(table_id, _) | WarmingEvent::NeedsStore(table_id)) = event;
        let Some(table) = self.placed_tables.get_mut(&table_id) else { return false };
        let WarmingEvent::Warmed(_, (placement, shards)) = event else {
            table.needs_store = true;
            return false;
        };
        table.warmed_shards.extend(remap_shards(&placement, &shards, &table.placement));
        self.stale_ids.insert(table_id);
        true
    }
}

impl InitialWarming {
    /// Whether the node serves the tables that it started with, and those that it has been given to
    /// warm since. Newer tables do not count, as they may be created without end.
    fn check_warmth(&mut self, tables: &NodeTables, metadata: &ClusterMetadata) -> bool {
        let node_id = tables.placer.cluster.info.id;
        let is_pending = |(table_id, table): (&TableId, &PlacedTable)| {
            let is_warming = table.placement.warming_nodes.iter().any(|entry| entry.1 == node_id);
            let is_cold =
                self.initial_table_ids.contains(table_id) && table.warmed_shards != table.shards;
            (is_warming || is_cold) && !table.needs_store
        };
        if tables.small_tables.has_cold_table_below(self.end_table_id)
            || tables.placed_tables.range(..self.end_table_id).any(is_pending)
        {
            self.pending_at = Instant::now();
            return false;
        }
        let placements = metadata.placements.range(..self.end_table_id);
        let mut shards = placements.flat_map(|(_, placement)| &placement.shards);
        self.pending_at.elapsed() >= ASSIGNMENT_DELAY
            || !shards.any(|replicas| matches!(replicas[..], [id] if id != node_id))
    }
}
