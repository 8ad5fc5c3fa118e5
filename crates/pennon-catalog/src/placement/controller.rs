//! Turns the cache nodes' reports into changes of their reachability and of the placement. It reads
//! no clock and does no I/O.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use pennon_core::{CacheNodeInfo, NodeId, PageRatios, RowId, TableId};
use pennon_proto::catalog::{LoadReport, MetadataChange};
use tokio::time::Instant;

use super::{
    capacity::compute_table_capacity,
    coverage::{Coverage, CoverageTracker},
    monitor::{NodeMonitor, NodeReport},
    planner::{Departures, NodeInput, NodeState, TableInput, plan_placements},
    residency::Residencies,
    selection::{MAJOR_SHARE, TableSelector},
    splitting::RowSamples,
    table_loads::{TableLoads, TableSize},
};
use crate::{
    CatalogConfig,
    state::{CatalogState, Record},
};

const PLAN_INTERVAL: Duration = Duration::from_secs(1);
/// The extra time that nodes get to find a new leader.
const ELECTION_GRACE: Duration = Duration::from_secs(1);
/// After `ELECTION_GRACE`, a new leader collects load reports for this long before it rebalances.
/// The first ones cover the election, during which linearizable fetches waited.
const LOAD_COLLECTION_DURATION: Duration = Duration::from_secs(2);
/// After all nodes were silent, the first to return waits this long for the others, whose disks may
/// be warm, before it gets their shards.
const FULL_RESTART_GRACE: Duration = Duration::from_secs(3);
/// A node that was unreachable for longer lacks so many new rows, which are the most read, that it
/// warms its shards again before it serves them.
const MAX_WARM_ABSENCE: Duration = Duration::from_secs(5);
/// A fetch rate that is this many times below the smoothed one is no fluctuation.
const MAX_LOAD_DROP_FACTOR: f64 = 4.0;
/// The load of a table's shards is estimated from this many of its last sampled fetches.
const MAX_FETCH_SAMPLE_COUNT: usize = 16_384;
/// The weight for a node's capacity, which dips with each burst of requests or merges.
const CAPACITY_SMOOTHING_WEIGHT: f64 = 0.2;

pub(super) struct Controller {
    node_timeout: Duration,
    replication_delay: Duration,
    nodes: Arc<NodeMonitor>,
    started_at: Instant,
    /// Silence before this time does not count against a node.
    pub listening_since: Instant,
    planned_at: Instant,
    /// When no node had sent a heartbeat for half of `node_timeout_ms`.
    all_silent_at: Option<Instant>,
    selector: TableSelector,
    table_loads: TableLoads,
    /// See [`TableInput::fetch_samples`]. The oldest come first.
    fetch_samples: BTreeMap<TableId, Vec<(RowId, f32)>>,
    /// Smoothed table bytes.
    node_capacities: BTreeMap<NodeId, f64>,
    departures: Departures,
    coverage: CoverageTracker,
    residencies: Residencies,
    /// The cache nodes in the metadata at the last check.
    known_node_ids: BTreeSet<NodeId>,
    /// When this leader first saw each node as unreachable.
    unreachable_since: BTreeMap<NodeId, Instant>,
}

impl Controller {
    pub fn new(nodes: Arc<NodeMonitor>, config: &CatalogConfig, started_at: Instant) -> Self {
        Self {
            node_timeout: Duration::from_millis(config.node_timeout_ms),
            replication_delay: Duration::from_secs(config.replication_delay_s),
            nodes,
            started_at,
            listening_since: started_at + ELECTION_GRACE,
            planned_at: started_at,
            all_silent_at: None,
            selector: TableSelector::default(),
            table_loads: TableLoads::default(),
            fetch_samples: BTreeMap::new(),
            node_capacities: BTreeMap::new(),
            departures: Departures::new(),
            coverage: CoverageTracker::default(),
            residencies: Residencies::default(),
            known_node_ids: BTreeSet::new(),
            unreachable_since: BTreeMap::new(),
        }
    }

    /// `is_node_current` is whether a node has applied the commits that it has missed.
    pub fn build_record(
        &mut self,
        state: &CatalogState,
        is_node_current: impl Fn(NodeId) -> bool,
        now: Instant,
    ) -> Option<Record> {
        let node_timeout = self.node_timeout;
        let (mut metadata, known_incarnations) = (state.metadata.clone(), &state.incarnations);
        let reports = {
            let mut reports = self.nodes.reports.lock();
            // The last heartbeat of a node that has just been removed must not add it again.
            let is_joining = |id: &NodeId, report: &NodeReport| {
                !self.known_node_ids.contains(id) && now - report.received_at < node_timeout
            };
            reports.retain(|id, report| {
                metadata.cache_nodes.contains_key(id) || is_joining(id, report)
            });
            self.known_node_ids = metadata.cache_nodes.keys().copied().collect();
            reports.clone()
        };
        let fresh_reports =
            || reports.values().filter(|report| now - report.received_at < node_timeout);

        let (mut changes, mut incarnations) = (Vec::new(), Vec::new());
        let mut restarted_nodes = BTreeSet::new();
        self.unreachable_since.retain(|node_id, _| metadata.unreachable_nodes.contains(node_id));
        for &node_id in metadata.unreachable_nodes.iter() {
            self.unreachable_since.entry(node_id).or_insert(now);
        }
        for NodeReport { info, incarnation, .. } in fresh_reports() {
            let known_info = metadata.cache_nodes.get(&info.id);
            let is_draining = known_info.is_some_and(|known_info| known_info.is_draining);
            let info = CacheNodeInfo { is_draining, ..info.clone() };
            let known_incarnation = known_incarnations.get(&info.id);
            if known_incarnation != Some(incarnation) {
                incarnations.push((info.id, *incarnation));
                if known_incarnation.is_some() {
                    restarted_nodes.insert(info.id);
                    self.coverage.record_restart(info.id);
                }
            }
            // A returning process would make its fetches wait for the commits that it has missed.
            if metadata.unreachable_nodes.contains(&info.id)
                && (known_incarnation != Some(incarnation) || is_node_current(info.id))
            {
                changes.push(MetadataChange::Reachability { node_id: info.id, is_reachable: true });
                if now - self.unreachable_since[&info.id] > MAX_WARM_ABSENCE {
                    restarted_nodes.insert(info.id);
                }
            }
            if known_info != Some(&info) {
                changes.push(MetadataChange::CacheNode(info.id, Some(info)));
            }
        }
        let (mut shortest_silence, mut longest_silence) = (Duration::MAX, Duration::ZERO);
        for &node_id in metadata.cache_nodes.keys() {
            let heard_at = reports.get(&node_id).map_or(self.listening_since, |report| {
                report.received_at.max(self.listening_since)
            });
            shortest_silence = shortest_silence.min(now - heard_at);
            longest_silence = longest_silence.max(now - heard_at);
            if now - heard_at >= node_timeout && !metadata.unreachable_nodes.contains(&node_id) {
                tracing::warn!(%node_id, "a cache node has stopped reporting");
                changes.push(MetadataChange::Reachability { node_id, is_reachable: false });
            }
        }
        if (node_timeout / 2..=longest_silence).contains(&shortest_silence) {
            self.all_silent_at = Some(now);
        }
        let awaits_nodes = longest_silence >= node_timeout
            && self.all_silent_at.is_some_and(|time| now - time < FULL_RESTART_GRACE);

        let is_periodic = now - self.planned_at >= PLAN_INTERVAL;
        let is_warmed = |report: &NodeReport| {
            report.load.warmed_shards.iter().any(|(table_id, first_row_id)| {
                let placement = metadata.placements.get(table_id);
                placement.is_some_and(|placement| {
                    let shard_index = placement.get_shard_index(*first_row_id);
                    placement.warming_nodes.contains(&(shard_index, report.info.id))
                })
            })
        };
        if !awaits_nodes
            && (is_periodic
                || !changes.is_empty()
                || !incarnations.is_empty()
                || fresh_reports().any(is_warmed))
        {
            changes.iter().for_each(|change| change.clone().apply_to(&mut metadata));
            let is_reachable = |it: &&NodeReport| !metadata.unreachable_nodes.contains(&it.info.id);
            let epoch = state.metadata.placement_epoch;
            self.coverage.update_nodes(reports.values().filter(is_reachable), epoch);
            self.residencies.remove_expired(&metadata, now);
            if is_periodic {
                self.fetch_samples.retain(|table_id, _| state.tables.contains_key(table_id));
                fresh_reports().for_each(|report| self.record_fetch_samples(&report.load));
            }
            let tables = self.describe_tables(state, fresh_reports(), is_periodic, now);
            let copies = tables.iter().flat_map(|table| table.copies.values());
            let copy_count = copies.filter(|copy| copy.coverage == Coverage::Deficient).count();
            if is_periodic && copy_count > 0 {
                tracing::info!(copy_count, "some copies lack rows that another replica has");
            }
            self.update_capacities(state, &reports, &tables, is_periodic);
            let build_node = |info: &CacheNodeInfo| {
                let report = reports.get(&info.id);
                let silence = now - report.map_or(self.started_at, |report| report.received_at);
                let state = match metadata.unreachable_nodes.contains(&info.id) {
                    true if silence >= self.replication_delay => NodeState::Lost,
                    true if info.is_draining => NodeState::UnreachableAndDraining,
                    true => NodeState::Unreachable,
                    false if info.is_draining => NodeState::Draining,
                    false => NodeState::Serving,
                };
                // A node with no zone is in one of its own.
                let is_in_zone =
                    |node: &&CacheNodeInfo| node.zone.is_some() && node.zone == info.zone;
                let first_node = metadata.cache_nodes.values().find(is_in_zone);
                let report_loads = report.filter(|_| state <= NodeState::Draining).into_iter();
                let unplanned_loads = (report_loads.flat_map(|report| &report.load.tables))
                    .filter(|table| !self.selector.is_planned(table.table_id));
                let unplanned_load = unplanned_loads.map(|it| f64::from(it.fetches_per_s)).sum();
                NodeInput {
                    unplanned_tables: self.selector.get_unplanned_tables(info.id, unplanned_load),
                    id: info.id,
                    state,
                    capacity_bytes: self.node_capacities.get(&info.id).map_or(0, |it| *it as u64),
                    free_bytes: report
                        .map_or(0, |it| it.load.capacity_bytes.saturating_sub(it.load.live_bytes)),
                    has_disk_tier: report.is_some_and(|report| report.load.has_disk_tier),
                    zone_number: first_node.map_or(info.id, |node| node.id).0 as usize,
                    has_restarted: restarted_nodes.contains(&info.id),
                    warmed_shards: report
                        .iter()
                        .flat_map(|report| &report.load.warmed_shards)
                        .copied()
                        .collect(),
                }
            };
            // The planner takes every shard off a node that it does not know.
            let is_planned = |(info, node): &(&CacheNodeInfo, NodeInput)| {
                !(info.is_draining && node.state == NodeState::Lost)
            };
            let nodes = metadata.cache_nodes.values().map(|info| (info, build_node(info)));
            let nodes: Vec<_> = nodes.filter(is_planned).map(|(_, node)| node).collect();
            let is_rebalancing = is_periodic && !self.is_collecting_load(now);
            let sample_rows = |table: &TableInput| {
                let head = state.tables[&table.id].history.get_head();
                RowSamples::new(head, &table.placement)
            };
            let placements =
                plan_placements(&nodes, &tables, sample_rows, &mut self.departures, is_rebalancing)
                    .into_iter();
            self.selector.is_idle = placements.len() == 0;
            for (table_id, placement) in placements {
                let old_placement = &metadata.placements[&table_id];
                self.coverage.record_placement(&metadata, table_id, old_placement, &placement);
                self.residencies.record_placement(table_id, old_placement, &placement, now);
                changes.push(MetadataChange::Placement(table_id, Some(Arc::new(placement))));
            }
        }
        if is_periodic {
            self.planned_at = now;
        }
        (!changes.is_empty() || !incarnations.is_empty())
            .then_some(Record::Placement { changes, incarnations })
    }

    fn record_fetch_samples(&mut self, report: &LoadReport) {
        for (table_id, row_ids) in &report.fetch_samples {
            let load = report.tables.iter().find(|table| table.table_id == *table_id);
            let weight = load.map_or(0.0, |load| load.fetches_per_s) / row_ids.len() as f32;
            let samples = self.fetch_samples.entry(*table_id).or_default();
            samples.extend(row_ids.iter().map(|row_id| (*row_id, weight)));
            samples.drain(..samples.len().saturating_sub(MAX_FETCH_SAMPLE_COUNT));
        }
    }

    fn is_collecting_load(&self, now: Instant) -> bool {
        now - self.started_at < ELECTION_GRACE + LOAD_COLLECTION_DURATION
    }

    /// `tables` is sorted by id.
    fn update_capacities(
        &mut self,
        state: &CatalogState,
        reports: &BTreeMap<NodeId, NodeReport>,
        tables: &[TableInput],
        is_periodic: bool,
    ) {
        let get_table_bytes = |id| match tables.binary_search_by_key(&id, |table| table.id) {
            Ok(index) => tables[index].size_bytes,
            Err(_) => state.tables.get(&id).map_or(0, |table| table.size_bytes),
        };
        self.node_capacities.retain(|node_id, _| reports.contains_key(node_id));
        for (&node_id, report) in reports {
            // A starting node reports no live bytes, so it would seem to have more room than the others.
            let is_measured = is_periodic && report.load.live_bytes > 0;
            if report.load.capacity_bytes > 0
                && (is_measured || !self.node_capacities.contains_key(&node_id))
            {
                let current_bytes = compute_table_capacity(&report.load, get_table_bytes);
                let capacity_bytes = self.node_capacities.entry(node_id).or_insert(current_bytes);
                *capacity_bytes += CAPACITY_SMOOTHING_WEIGHT * (current_bytes - *capacity_bytes);
            }
        }
    }

    fn describe_tables<'r>(
        &mut self,
        state: &CatalogState,
        reports: impl Iterator<Item = &'r NodeReport>,
        is_periodic: bool,
        now: Instant,
    ) -> Vec<TableInput> {
        let mut usage: BTreeMap<TableId, (f64, u64, PageRatios)> = BTreeMap::new();
        for table in reports.flat_map(|report| &report.load.tables) {
            let (fetches_per_s, cached_bytes, ratios) = usage.entry(table.table_id).or_default();
            *fetches_per_s += f64::from(table.fetches_per_s.max(0.0));
            *cached_bytes = table.cached_bytes.max(*cached_bytes);
            *ratios = ratios.merge_maximum(table.page_ratios);
        }
        let compute_size_bytes = |id: TableId| {
            let (_, cached_bytes, ratios) = usage.get(&id).copied().unwrap_or_default();
            let file_bytes = state.tables.get(&id)?.size_bytes.max(cached_bytes);
            Some((file_bytes as f64 * ratios.get_total()) as u64)
        };
        let current_loads = usage.iter().map(|(table_id, usage)| (*table_id, usage.0));
        if is_periodic {
            self.table_loads.record_second(current_loads.clone().collect(), |id| {
                let row_count = state.tables.get(&id)?.history.get_head().count_live_rows();
                Some(TableSize { size_bytes: compute_size_bytes(id)?, row_count })
            });
        }
        // A new leader has no smoothed rates, and must not take hot tables for cold ones.
        if self.is_collecting_load(now) {
            self.table_loads.raise_loads(current_loads);
        }

        let min_major_load =
            MAJOR_SHARE * self.table_loads.iter_loads().map(|it| it.1).sum::<f64>();
        let hot_tables = self.table_loads.iter_loads().filter(|it| it.1 > min_major_load);
        let large_tables = usage
            .iter()
            .filter(|it| self.selector.is_large((it.1.1 as f64 * it.1.2.get_total()) as u64));
        let mut major_ids = self.coverage.list_suspect_tables(&state.metadata);
        major_ids.extend(hot_tables.map(|it| it.0).chain(large_tables.map(|it| *it.0)));
        let selected_tables = self.selector.select_tables(state, &major_ids, is_periodic);
        let describe_table = |(id, weight)| {
            let (current_load, _, ratios) = usage.get(&id).copied().unwrap_or_default();
            let smoothed_load = self.table_loads.get_load(id);
            let placement = state.metadata.placements.get(&id)?.clone();
            Some(TableInput {
                id,
                copies: self.coverage.describe_copies(id, &placement, now),
                placement,
                current_fetches_per_s: current_load,
                has_uncertain_load: self.table_loads.has_surge(id)
                    || self.residencies.is_inherited(id, now),
                recent_shards: self.residencies.list_recent_shards(id),
                size_bytes: compute_size_bytes(id)?,
                key_share: ratios.get_key_share(),
                weight,
                fetch_samples: self.fetch_samples.get(&id).cloned().unwrap_or_default(),
                fetches_per_s: smoothed_load,
                ongoing_fetches_per_s: smoothed_load.min(MAX_LOAD_DROP_FACTOR * current_load + 1.0),
            })
        };
        selected_tables.into_iter().filter_map(describe_table).collect()
    }
}
