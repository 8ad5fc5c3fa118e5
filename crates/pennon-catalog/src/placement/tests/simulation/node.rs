//! A cache node of the model. It holds a share of each table, and a copy with less is a subset.

use std::collections::{BTreeMap, BTreeSet};

use pennon_core::{CacheNodeInfo, NodeId, RowId, TableId};
use pennon_proto::catalog::{CoverageReport, Heartbeat, LoadReport, TableLoad};
use rand::RngExt;
use tokio::time::Instant;

use super::{CAPACITY_BYTES, Cluster, TICKS_PER_S};

/// A refill of a whole node takes 20 s.
const COPIED_BYTES_PER_TICK: f64 = CAPACITY_BYTES / (20 * TICKS_PER_S) as f64;
/// What misses load of a table that has at least a fetch a second.
const LOADED_SHARE_PER_TICK: f64 = 0.002;
const MAX_REPAIR_UTILIZATION: f64 = 0.97;
/// From a node's start to the warming of its first table.
const STARTUP_TICK_COUNT: u64 = 8;

pub struct Node {
    pub info: CacheNodeInfo,
    incarnation: u64,
    pub stopped_until: u64,
    warms_from: u64,
    pub has_session: bool,
    /// The disk.
    pub shares: BTreeMap<TableId, f64>,
    /// Pages that outrank second copies, and belong to no placed table.
    pub overhead_bytes: f64,
    pub copied_bytes: f64,
    /// The placed tables, each with whether the node is listed as warming it.
    placed_tables: BTreeMap<TableId, bool>,
    warmed_ids: BTreeSet<TableId>,
    /// Whether it has warmed the tables that it started with.
    is_warm: bool,
    /// With the fetches of the last second.
    report: Option<LoadReport>,
}

impl Node {
    pub fn new(id: NodeId) -> Self {
        let (rpc_address, url, is_draining) = Default::default();
        let (shares, placed_tables, warmed_ids) = Default::default();
        Self {
            info: CacheNodeInfo {
                id,
                rpc_address,
                url,
                is_draining,
                zone: Some((id.0 % 3).to_string()),
            },
            incarnation: 0,
            stopped_until: 0,
            warms_from: 0,
            has_session: false,
            shares,
            overhead_bytes: 0.0,
            copied_bytes: 0.0,
            placed_tables,
            warmed_ids,
            is_warm: false,
            report: None,
        }
    }

    /// It starts again at `start_tick`, with its disk.
    pub fn crash(&mut self, start_tick: u64) {
        *self = Self {
            incarnation: self.incarnation + 1,
            stopped_until: start_tick,
            warms_from: start_tick + STARTUP_TICK_COUNT,
            shares: std::mem::take(&mut self.shares),
            copied_bytes: self.copied_bytes,
            ..Self::new(self.info.id)
        };
    }

    pub fn get_share(&self, table_id: TableId) -> f64 {
        self.shares.get(&table_id).copied().unwrap_or_default()
    }
}

impl Cluster {
    pub(super) fn is_running(&self, node_id: NodeId) -> bool {
        self.tick >= self.get_node(node_id).stopped_until
    }

    pub(super) fn run_node(&mut self, index: usize, now: Instant) {
        if self.tick < self.nodes[index].stopped_until {
            return;
        }
        let mut has_warmed = false;
        if self.nodes[index].has_session {
            self.follow_placement(index);
            has_warmed = self.tick >= self.nodes[index].warms_from && self.fill_copies(index);
            self.evict_pages(index);
        }
        let is_due = (self.tick + index as u64).is_multiple_of(TICKS_PER_S);
        let has_new_report = self.nodes[index].has_session && (is_due || has_warmed);
        if has_new_report {
            self.nodes[index].report = Some(self.build_report(index, is_due));
        }
        let (node, Some((monitor, _))) = (&mut self.nodes[index], &self.leader) else { return };
        // The nodes find a new leader at different times, and a join has no report.
        if node.has_session || self.rng.random_bool(0.5) {
            let heartbeat = Heartbeat {
                node: node.info.clone(),
                incarnation: node.incarnation,
                timestamp_ms: 0,
                report: node.report.clone().filter(|_| node.has_session),
                release: Default::default(),
            };
            node.has_session = monitor.record_heartbeat_at(heartbeat, now).is_ok();
        }
    }

    fn follow_placement(&mut self, index: usize) {
        let (node, placements) = (&mut self.nodes[index], &self.state.metadata.placements);
        let node_id = node.info.id;
        let earlier_tables = std::mem::take(&mut node.placed_tables);
        for (table_id, placement) in placements.iter().filter(|it| it.1.is_holder(0, node_id)) {
            let is_warming = placement.warming_nodes.contains(&(0, node_id));
            node.placed_tables.insert(*table_id, is_warming);
            if is_warming && earlier_tables.get(table_id) == Some(&false) {
                node.warmed_ids.remove(table_id);
            }
        }
        node.shares.retain(|table_id, _| node.placed_tables.contains_key(table_id));
        node.warmed_ids.retain(|table_id| node.placed_tables.contains_key(table_id));
    }

    fn measure_live_bytes(&self, index: usize) -> f64 {
        let node = &self.nodes[index];
        let sizes = node.shares.iter().map(|(id, share)| share * self.get_table(*id).size_bytes);
        node.overhead_bytes + sizes.sum::<f64>()
    }

    /// Warms, repairs and loads. Returns whether a table is warmed.
    fn fill_copies(&mut self, index: usize) -> bool {
        let (mut budget_bytes, mut has_warmed) = (COPIED_BYTES_PER_TICK, false);
        let (node_id, metadata) = (self.nodes[index].info.id, &self.state.metadata);
        let repairs = self.measure_live_bytes(index) < MAX_REPAIR_UTILIZATION * CAPACITY_BYTES;
        for table_id in Vec::from_iter(self.nodes[index].placed_tables.keys().copied()) {
            let (placement, table) =
                (&metadata.placements[&table_id], &self.tables[table_id.0 as usize]);
            let source_ids = (placement.get_replicas(0).iter().copied())
                .filter(|id| *id != node_id && !metadata.unreachable_nodes.contains(id));
            let has_silent_source = source_ids.clone().any(|id| !self.is_running(id));
            let sources = source_ids.filter(|id| self.is_running(*id)).map(|id| self.get_node(id));
            let source_share = sources.map(|it| it.get_share(table_id)).fold(0.0, f64::max);
            let node = &mut self.nodes[index];
            let share = node.shares.entry(table_id).or_default();
            if repairs || !node.warmed_ids.contains(&table_id) {
                let copied_bytes =
                    ((source_share - *share) * table.size_bytes).clamp(0.0, budget_bytes);
                *share += copied_bytes / table.size_bytes;
                budget_bytes -= copied_bytes;
                node.copied_bytes += copied_bytes;
            }
            if *share > source_share - 1e-9 && (*share > 1.0 - 1e-9 || !has_silent_source) {
                has_warmed |= node.warmed_ids.insert(table_id);
            }
            if placement.get_primary() == Some(node_id) {
                *share = (*share + LOADED_SHARE_PER_TICK * table.fetches_per_s.min(1.0)).min(1.0);
            }
        }
        let node = &mut self.nodes[index];
        node.is_warm |= node.warmed_ids.len() == node.placed_tables.len();
        has_warmed
    }

    /// Takes equal shares of all second copies, and then of all others.
    fn evict_pages(&mut self, index: usize) {
        for evicts_first_copies in [false, true] {
            let excess_bytes = self.measure_live_bytes(index) - CAPACITY_BYTES;
            let (node, placements) = (&mut self.nodes[index], &self.state.metadata.placements);
            let is_victim = |id: &TableId| {
                evicts_first_copies || placements[id].is_second_copy(0, node.info.id)
            };
            let victims = Vec::from_iter(node.shares.iter_mut().filter(|it| is_victim(it.0)));
            let sizes =
                victims.iter().map(|(id, share)| **share * self.tables[id.0 as usize].size_bytes);
            let evicted_share = (excess_bytes / sizes.sum::<f64>().max(1.0)).clamp(0.0, 1.0);
            victims.into_iter().for_each(|(_, share)| *share *= 1.0 - evicted_share);
        }
    }

    fn build_report(&mut self, index: usize, has_new_loads: bool) -> LoadReport {
        let live_bytes = (self.measure_live_bytes(index) as u64).max(1);
        let (node, metadata) = (&self.nodes[index], &self.state.metadata);
        let (mut tables, mut warmed_shards, mut coverage) = (Vec::new(), Vec::new(), Vec::new());
        for (&table_id, &is_warming) in &node.placed_tables {
            let (placement, table) =
                (&metadata.placements[&table_id], &self.tables[table_id.0 as usize]);
            let (share, is_warmed) =
                (node.get_share(table_id), node.warmed_ids.contains(&table_id));
            let is_second_copy = placement.is_second_copy(0, node.info.id);
            let replica_count = placement.get_replicas(0).len();
            let reader_count = if replica_count > 2 { replica_count } else { 1 };
            let mean = match is_warming || is_second_copy {
                true => 0.0,
                false => table.fetches_per_s / reader_count as f64,
            };
            // About the deviation of a Poisson count.
            let count = (mean
                + mean.sqrt().min(mean) * self.rng.random_range(-1.0..1.0)
                + self.rng.random::<f64>())
            .floor();
            tables.push(TableLoad {
                table_id,
                fetches_per_s: count as f32,
                cached_bytes: (share * table.size_bytes) as u64,
                placed_share: if is_second_copy && is_warmed { share as f32 } else { 1.0 },
                page_ratios: Default::default(),
            });
            warmed_shards.extend((is_warming && is_warmed).then_some((table_id, RowId(0))));
            let is_open = self.tick >= node.warms_from;
            let percent = Some((share * 100.0 + 1e-6) as u8)
                .filter(|percent| is_warmed || is_open && !is_warming && *percent < 100);
            coverage.extend((percent != Some(100)).then_some((table_id, RowId(0), percent)));
        }
        LoadReport {
            capacity_bytes: CAPACITY_BYTES as u64,
            live_bytes: if node.is_warm { live_bytes } else { 0 },
            has_disk_tier: true,
            tables: node
                .report
                .as_ref()
                .filter(|_| !has_new_loads)
                .map_or(tables, |it| it.tables.clone()),
            warmed_shards,
            coverage: Some(CoverageReport::new(metadata.placement_epoch, coverage)),
            ..LoadReport::default()
        }
    }
}
