//! Follows the catalog's placement: subscribes to this node's tables, warms them, releases the
//! others and reports the load.
//!
//! Placement affects only speed. A node that is not a warm replica forwards a fetch to one that
//! is, and answers it itself if there is none.

mod copying;
mod extents;
mod heat;
mod membership;
mod placed_table;
mod repair;
mod store_link;
#[cfg(test)]
mod tests;
mod warmer;
mod warming;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use pennon_core::{ClusterMetadata, NodeId, RowId, TableId, TablePlacement};
use pennon_proto::catalog::{LoadReport, TableLoad};
use tokio::{
    sync::watch,
    time::{MissedTickBehavior, interval, sleep, sleep_until},
};

use self::{
    extents::{list_retained_pages, remap_shards, remove_other_shards},
    placed_table::PlacedTable,
    warmer::{Warmer, WarmingEvent},
};
pub use self::{
    membership::{drain_tables, join_cluster, wait_until_warm},
    store_link::{MAX_STORE_LATENCY, PROBE_TIMEOUT, probe_store, watch_store_link},
};
use crate::{cluster::ClusterView, pages::PageStore, runtime::NodeRuntime, tables::TableRegistry};

const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the CPU time of following a burst of metadata changes.
const MIN_UPDATE_INTERVAL: Duration = Duration::from_millis(50);
/// Each report of warmed shards causes a placement change, after which clients refresh their routing.
const MIN_WARMED_REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// The planner assigns a missing second copy to a node within this time.
const ASSIGNMENT_DELAY: Duration = Duration::from_millis(2500);
/// A table that is not placed here is unsubscribed after this long without use.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

type ShardIndexes = BTreeSet<u32>;
/// Some shards of a map, which may have been replaced since.
type ShardSet = (Arc<TablePlacement>, ShardIndexes);

pub struct Placer {
    pub cluster: Arc<ClusterView>,
    pub runtime: Arc<NodeRuntime>,
    pub pages: Arc<PageStore>,
    pub tables: Arc<TableRegistry>,
    /// Set once, when the node first holds all that its disk and its peers can give it.
    pub is_warm: watch::Sender<bool>,
    /// Whether this node is cut off from a store that its peers reach.
    pub is_cut_off_from_store: Mutex<bool>,
}

impl Placer {
    /// The capacity and the live bytes of the node's larger cache tier.
    fn measure_cache(&self) -> (u64, u64) {
        self.pages.cache.get_statistics().get_larger_tier_bytes()
    }

    fn has_room(&self, max_utilization: f64) -> bool {
        self.pages.cache.get_statistics().get_utilization() < max_utilization
    }
}

/// The shards that `node_id` serves or warms.
fn list_placed_shards(placement: &TablePlacement, node_id: NodeId) -> ShardIndexes {
    let shards = (0..).zip(&placement.shards).take(1 + placement.split_row_ids.len());
    let served = shards.filter(|shard| shard.1.contains(&node_id)).map(|shard| shard.0);
    let warming = placement.warming_nodes.iter().filter(|entry| entry.1 == node_id);
    served.chain(warming.map(|entry| entry.0)).collect()
}

fn list_placed_tables(
    metadata: &ClusterMetadata,
    node_id: NodeId,
) -> BTreeMap<TableId, ShardIndexes> {
    let placed_tables = metadata.placements.iter().filter_map(|(&table_id, placement)| {
        let shards = list_placed_shards(placement, node_id);
        (!shards.is_empty()).then_some((table_id, shards))
    });
    placed_tables.collect()
}

/// What the previous report saw of an open table.
struct TableUsage {
    fetch_count: u64,
    used_at: Instant,
}

struct PlacementFollower {
    placer: Arc<Placer>,
    placed_tables: BTreeMap<TableId, PlacedTable>,
    warmer: Warmer,
    usages: BTreeMap<TableId, TableUsage>,
    table_loads: Vec<TableLoad>,
    fetch_samples: Vec<(TableId, Vec<RowId>)>,
    measured_at: Instant,
    reported_at: Instant,
    has_unreported_shards: bool,
    /// `None` while some placed table may be neither warm nor warming.
    followed_epoch: Option<u64>,
    /// The tables that were placed on this node when it started.
    initial_table_ids: BTreeSet<TableId>,
    /// The tables that were placed on any node then.
    awaited_table_ids: BTreeSet<TableId>,
    /// When the node was last seen to be not yet warm.
    pending_at: Instant,
}

pub async fn run(placer: Arc<Placer>) {
    tokio::join!(run_follower(placer.clone()), repair::run_repairs(&placer));
}

async fn run_follower(placer: Arc<Placer>) {
    let (warmer, mut warming_events) = Warmer::start(placer.clone());
    let mut metadata = placer.cluster.catalog.watch_metadata();
    let initial_tables = list_placed_tables(&metadata.borrow(), placer.cluster.info.id);
    let awaited_table_ids = metadata.borrow().placements.keys().copied().collect();
    let mut follower = PlacementFollower {
        placer,
        placed_tables: BTreeMap::new(),
        warmer,
        usages: BTreeMap::new(),
        table_loads: Vec::new(),
        fetch_samples: Vec::new(),
        measured_at: Instant::now(),
        reported_at: Instant::now(),
        has_unreported_shards: false,
        followed_epoch: None,
        initial_table_ids: initial_tables.into_keys().collect(),
        awaited_table_ids,
        pending_at: Instant::now(),
    };
    let mut report_timer = interval(REPORT_INTERVAL);
    report_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let warmed_report_at = follower.reported_at + MIN_WARMED_REPORT_INTERVAL;
        let mut is_report_due = false;
        tokio::select! {
            biased;
            _ = report_timer.tick() => {
                follower.measure_tables();
                is_report_due = true;
            }
            () = sleep_until(warmed_report_at.into()), if follower.has_unreported_shards => {
                is_report_due = true;
            }
            Ok(()) = metadata.changed() => {}
            Some(event) = warming_events.recv() => follower.record_warming(event),
        }
        while let Ok(event) = warming_events.try_recv() {
            follower.record_warming(event);
        }
        let current_metadata = metadata.borrow_and_update().clone();
        if follower.followed_epoch.replace(current_metadata.placement_epoch)
            != Some(current_metadata.placement_epoch)
        {
            follower.follow_placement(&current_metadata).await;
        }
        if is_report_due {
            follower.report_load(&current_metadata);
        }
        follower.check_warmth(&current_metadata);
        sleep(MIN_UPDATE_INTERVAL).await;
    }
}

impl PlacementFollower {
    async fn follow_placement(&mut self, metadata: &ClusterMetadata) {
        let placer = &self.placer;
        let expected_tables = list_placed_tables(metadata, placer.cluster.info.id);
        let is_removed = |table_id: &TableId, _: &mut _| !expected_tables.contains_key(table_id);
        for (table_id, _) in self.placed_tables.extract_if(.., is_removed).collect::<Vec<_>>() {
            self.warmer.cancel_table(table_id);
            if let Some(table) = placer.tables.get_table(table_id) {
                table.is_warm.store(false, Ordering::Relaxed);
                let (placement, shards) = Default::default();
                let fragments = list_retained_pages(&table).await;
                remove_other_shards(&placer.pages, &fragments, &placement, &shards);
            }
        }
        for (table_id, shards) in expected_tables {
            let placed_table = self.placed_tables.entry(table_id).or_default();
            placed_table
                .update_role(placer, table_id, &metadata.placements[&table_id], shards)
                .await;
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

    fn record_warming(&mut self, event: WarmingEvent) {
        let (WarmingEvent::Warmed(table_id, _) | WarmingEvent::NeedsStore(table_id)) = event;
        let Some(table) = self.placed_tables.get_mut(&table_id) else { return };
        let WarmingEvent::Warmed(_, (placement, shards)) = event else {
            table.needs_store = true;
            return;
        };
        table.warmed_shards.extend(remap_shards(&placement, &shards, &table.placement));
        (self.followed_epoch, self.has_unreported_shards) = (None, true);
    }

    /// Sets [`Placer::is_warm`] once the node serves the tables that it started with, and those that
    /// it has been given to warm since. Newer tables do not count, as they may be created without end.
    fn check_warmth(&mut self, metadata: &ClusterMetadata) {
        if *self.placer.is_warm.borrow() {
            return;
        }
        let node_id = self.placer.cluster.info.id;
        let get_awaited_placement =
            |table_id: &TableId| metadata.placements.get(self.awaited_table_ids.get(table_id)?);
        let is_pending = |(table_id, table): (&TableId, &PlacedTable)| {
            let is_warming = get_awaited_placement(table_id).is_some_and(|placement| {
                placement.warming_nodes.iter().any(|entry| entry.1 == node_id)
            });
            let is_cold =
                self.initial_table_ids.contains(table_id) && table.warmed_shards != table.shards;
            (is_warming || is_cold) && !table.needs_store
        };
        if self.placed_tables.iter().any(is_pending) {
            self.pending_at = Instant::now();
            return;
        }
        let placements = self.awaited_table_ids.iter().filter_map(get_awaited_placement);
        let mut shards = placements.flat_map(|placement| &placement.shards);
        let may_get_copy = shards.any(|replicas| matches!(replicas[..], [id] if id != node_id));
        if !may_get_copy || self.pending_at.elapsed() >= ASSIGNMENT_DELAY {
            self.placer.is_warm.send_replace(true);
        }
    }

    /// Computes each table's load, and closes the tables that are neither placed nor used.
    fn measure_tables(&mut self) {
        let now = Instant::now();
        let elapsed_s =
            (now - std::mem::replace(&mut self.measured_at, now)).as_secs_f32().max(0.001);
        let mut previous_usages = std::mem::take(&mut self.usages);
        self.table_loads.clear();
        self.fetch_samples.clear();
        let fetch_counter = metrics::counter!("pennon_fetches_total");
        for table in self.placer.tables.list_open_tables() {
            let table_id = table.get_id();
            let mut usage = previous_usages
                .remove(&table_id)
                .unwrap_or(TableUsage { fetch_count: 0, used_at: now });
            let total_count = table.fetch_count.load(Ordering::Relaxed);
            let fetch_count =
                total_count.saturating_sub(std::mem::replace(&mut usage.fetch_count, total_count));
            fetch_counter.increment(fetch_count);
            // The registry and this loop hold two references.
            let is_used =
                table.was_opened.swap(false, Ordering::Relaxed) || Arc::strong_count(&table) > 2;
            let placed_table = self.placed_tables.get(&table_id);
            if let Some(placed_table) = placed_table.filter(|it| it.placement.is_sharded()) {
                let row_ids = table.list_fetch_samples(total_count - fetch_count..total_count);
                self.fetch_samples.extend((!row_ids.is_empty()).then_some((table_id, row_ids)));
                if !placed_table.shards.contains(&0) {
                    self.placer.tables.release_keys(&table);
                }
            }
            let is_placed = placed_table.is_some();
            if is_placed && !table.is_warm.load(Ordering::Relaxed) {
                self.followed_epoch = None;
            }
            if is_used || is_placed {
                usage.used_at = now;
            }
            if now - usage.used_at > IDLE_TIMEOUT {
                self.placer.tables.close_table(&table);
                continue;
            }
            self.usages.insert(table_id, usage);
            // The planner needs the offered load: an overloaded table must get more copies.
            let refused_count = table.refused_fetch_count.swap(0, Ordering::Relaxed);
            self.table_loads.push(TableLoad {
                table_id,
                fetches_per_s: (fetch_count + refused_count) as f32 / elapsed_s,
                cached_bytes: table.cached_bytes.load(Ordering::Relaxed),
                placed_share: 0.0,
            });
        }
        // A subscription that failed has closed its table.
        if self.placed_tables.keys().any(|table_id| !self.usages.contains_key(table_id)) {
            self.followed_epoch = None;
        }
    }

    fn report_load(&mut self, metadata: &ClusterMetadata) {
        (self.reported_at, self.has_unreported_shards) = (Instant::now(), false);
        for load in &mut self.table_loads {
            let placed_table = self.placed_tables.get(&load.table_id);
            load.placed_share =
                placed_table.map_or(0.0, |it| it.estimate_share(&self.placer, load.table_id));
        }
        let placer = &self.placer;
        let mut warmed_shards = Vec::new();
        for (&table_id, placed_table) in &self.placed_tables {
            let placement = &placed_table.placement;
            let is_warmed = |entry: &&(u32, NodeId)| {
                entry.1 == placer.cluster.info.id && placed_table.warmed_shards.contains(&entry.0)
            };
            let entries = placement.warming_nodes.iter().filter(is_warmed);
            let first_row_ids = entries.filter_map(|entry| placement.get_first_row_id(entry.0));
            warmed_shards.extend(first_row_ids.map(|row_id| (table_id, row_id)));
        }
        let failures = &placer.runtime.failures;
        if placer.pages.cache.is_disk_stalled() {
            let error = pennon_core::error!(Internal, "the disk completes no read or no write");
            failures.record_failure("cache disk", None, error);
        }
        failures.remove_stale_failures(|table_id| metadata.tables.contains_key(&table_id));
        metrics::gauge!("pennon_failing_jobs").set(failures.list_failures().len() as f64);
        let (capacity_bytes, live_bytes) = placer.measure_cache();
        placer.cluster.catalog.report_load(LoadReport {
            capacity_bytes,
            live_bytes,
            has_disk_tier: placer.pages.cache.get_statistics().disk_capacity_bytes > 0,
            tables: self.table_loads.clone(),
            warmed_shards,
            fetch_samples: self.fetch_samples.clone(),
            is_cut_off_from_store: *placer.is_cut_off_from_store.lock(),
        });
    }
}
