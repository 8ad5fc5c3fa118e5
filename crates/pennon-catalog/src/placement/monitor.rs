//! The leader's view of the cache nodes, from their heartbeats. It commits what has changed.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use pennon_core::{CacheNodeInfo, NodeId, PageRatios, Result, RowId, TableId, ensure, error};
use pennon_proto::catalog::{CacheNodeUsage, Heartbeat, LoadReport, MetadataChange, Release};
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use super::{
    capacity::compute_table_capacity,
    planner::{Departures, NodeInput, NodeState, TableInput, plan_placements},
    selection::{MAJOR_SHARE, TableSelector},
    splitting::RowSamples,
    table_loads::{TableLoads, TableSize},
};
use crate::{
    context::Context,
    leader_handle::LeaderHandle,
    state::{CatalogState, Record},
};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const PLAN_INTERVAL: Duration = Duration::from_secs(1);
/// A longer gap between two checks means that the leader itself was stalled.
const MAX_CHECK_GAP: Duration = Duration::from_millis(400);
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
/// A process keeps its node id against another one until its connection closes, or until it has
/// been silent for this long.
const ID_RELEASE_DELAY: Duration = Duration::from_millis(1000);
/// The same if both advertise one address, which is usually a restart.
const RESTART_RELEASE_DELAY: Duration = Duration::from_millis(500);
/// A process that has stopped has fewer heartbeats than this in flight.
const LIVE_HEARTBEAT_COUNT: u64 = 3;
const JOIN_RETRY_DELAY: Duration = Duration::from_millis(20);
/// A join waits this long for the commit of its node's restart. It sends no heartbeat meanwhile.
const RESTART_COMMIT_TIMEOUT: Duration = Duration::from_millis(500);
const RESTART_POLL_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Clone)]
struct NodeReport {
    info: CacheNodeInfo,
    incarnation: u64,
    heartbeat_count: u64,
    /// Lives as long as the connection on which the process joined, if that is known.
    connection: Option<Weak<()>>,
    received_at: Instant,
    load: Arc<LoadReport>,
    release: Release,
}

#[derive(Default)]
pub(crate) struct NodeMonitor {
    reports: Mutex<BTreeMap<NodeId, NodeReport>>,
    has_new_node: Notify,
}

impl NodeMonitor {
    /// Waits until the node id is free, and records `heartbeat`. Fails with `AlreadyExists` if the
    /// process that has the id goes on sending heartbeats.
    pub async fn register_node(&self, heartbeat: Heartbeat, connection: &Arc<()>) -> Result<()> {
        let node_id = heartbeat.node.id;
        let mut first_report = None;
        while self.record_heartbeat(heartbeat.clone()).is_err() {
            if let Some(holder) = self.reports.lock().get(&node_id) {
                let first_count = *first_report.get_or_insert(holder.heartbeat_count);
                let address = &holder.info.rpc_address;
                if holder.heartbeat_count >= first_count + LIVE_HEARTBEAT_COUNT {
                    tracing::warn!(%node_id, address, "refused a second cache node with this node_id");
                    return Err(error!(
                        AlreadyExists,
                        "another cache node with node_id {node_id} is running at {address}; give each node its own node_id"
                    ));
                }
            }
            sleep(JOIN_RETRY_DELAY).await;
        }
        if let Some(report) = self.reports.lock().get_mut(&node_id) {
            report.connection = Some(Arc::downgrade(connection));
        }
        Ok(())
    }

    /// Waits until the placement reflects the restart of `node_id` as `incarnation`, if it is one.
    /// Until then the node is listed as a warm replica of its shards, although its cache may be empty.
    pub async fn wait_for_restart_commit(context: &Context, node_id: NodeId, incarnation: u64) {
        let is_pending = || {
            let state = context.replica.state.lock();
            state.incarnations.get(&node_id).is_some_and(|known| *known != incarnation)
        };
        let deadline = Instant::now() + RESTART_COMMIT_TIMEOUT;
        while is_pending() && Instant::now() < deadline {
            sleep(RESTART_POLL_INTERVAL).await;
        }
    }

    /// Fails while another process has the node id.
    pub fn record_heartbeat(&self, heartbeat: Heartbeat) -> Result<()> {
        let Heartbeat { node: info, incarnation, report, release, .. } = heartbeat;
        let mut reports = self.reports.lock();
        if let Some(holder) = reports.get(&info.id).filter(|it| it.incarnation != incarnation) {
            let is_restart = holder.info.rpc_address == info.rpc_address;
            let delay = if is_restart { RESTART_RELEASE_DELAY } else { ID_RELEASE_DELAY };
            let is_closed = holder.connection.as_ref().is_some_and(|it| it.strong_count() == 0);
            ensure!(
                is_closed || holder.received_at.elapsed() >= delay,
                Unavailable,
                "another process has node_id {}",
                info.id
            );
        }
        let previous = reports.get(&info.id).filter(|previous| previous.incarnation == incarnation);
        if previous.is_none() {
            self.has_new_node.notify_one();
        }
        let load =
            report.map(Arc::new).or_else(|| Some(previous?.load.clone())).unwrap_or_default();
        let heartbeat_count = previous.map_or(0, |previous| previous.heartbeat_count + 1);
        let connection = previous.and_then(|previous| previous.connection.clone());
        let received_at = Instant::now();
        reports.insert(
            info.id,
            NodeReport {
                info,
                incarnation,
                heartbeat_count,
                connection,
                received_at,
                load,
                release,
            },
        );
        Ok(())
    }

    pub fn is_cut_off_from_store(&self, node_id: NodeId) -> bool {
        self.reports.lock().get(&node_id).is_some_and(|it| it.load.is_cut_off_from_store)
    }

    pub fn find_release(&self, node_id: NodeId) -> Option<Release> {
        self.reports.lock().get(&node_id).map(|report| report.release.clone())
    }

    pub fn list_usage(&self, lags: &BTreeMap<NodeId, u64>) -> Vec<CacheNodeUsage> {
        let build_usage = |report: &NodeReport| CacheNodeUsage {
            release: report.release.clone(),
            lag_event_count: lags.get(&report.info.id).copied(),
            id: report.info.id,
            capacity_bytes: report.load.capacity_bytes,
            cached_bytes: report.load.unlisted_bytes
                + report.load.tables.iter().map(|table| table.cached_bytes).sum::<u64>(),
            fetches_per_s: report.load.tables.iter().map(|table| table.fetches_per_s).sum::<f32>()
                as u64,
        };
        let reports = self.reports.lock().clone();
        reports.values().map(build_usage).collect()
    }

    pub async fn run(self: Arc<Self>, leader: Arc<LeaderHandle>) {
        let started_at = Instant::now();
        let mut controller = Controller {
            context: leader.context.clone(),
            nodes: self.clone(),
            started_at,
            listening_since: started_at + ELECTION_GRACE,
            planned_at: started_at,
            all_silent_at: None,
            selector: TableSelector::default(),
            table_loads: TableLoads::default(),
            fetch_samples: BTreeMap::new(),
            node_capacities: BTreeMap::new(),
            departures: Departures::new(),
            known_node_ids: BTreeSet::new(),
            unreachable_since: BTreeMap::new(),
        };
        loop {
            let slept_at = Instant::now();
            // A timeout is the usual case.
            let _ = timeout(CHECK_INTERVAL, self.has_new_node.notified()).await;
            if slept_at.elapsed() > MAX_CHECK_GAP {
                controller.listening_since = Instant::now();
            }
            let step = leader.context.run_blocking(move || (controller.build_record(), controller));
            let record;
            (record, controller) = match step.await {
                Ok(result) => result,
                Err(error) => panic!("cannot plan the placement: {error}"),
            };
            if let Some(record) = record
                && let Err(error) = leader.sequencer.submit_record(record).await
            {
                tracing::debug!(%error, "cannot commit a placement change");
            }
        }
    }
}

struct Controller {
    context: Arc<Context>,
    nodes: Arc<NodeMonitor>,
    started_at: Instant,
    /// Silence before this time does not count against a node.
    listening_since: Instant,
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
    /// The cache nodes in the metadata at the last check.
    known_node_ids: BTreeSet<NodeId>,
    /// When this leader first saw each node as unreachable.
    unreachable_since: BTreeMap<NodeId, Instant>,
}

impl Controller {
    fn build_record(&mut self) -> Option<Record> {
        let context = self.context.clone();
        let node_timeout = Duration::from_millis(context.config.node_timeout_ms);
        let (mut metadata, known_incarnations) = {
            let state = context.replica.state.lock();
            (state.metadata.clone(), state.incarnations.clone())
        };
        let reports = {
            let mut reports = self.nodes.reports.lock();
            // The last heartbeat of a node that has just been removed must not add it again.
            let is_joining = |id: &NodeId, report: &NodeReport| {
                !self.known_node_ids.contains(id) && report.received_at.elapsed() < node_timeout
            };
            reports.retain(|id, report| {
                metadata.cache_nodes.contains_key(id) || is_joining(id, report)
            });
            self.known_node_ids = metadata.cache_nodes.keys().copied().collect();
            reports.clone()
        };
        let fresh_reports =
            || reports.values().filter(|report| report.received_at.elapsed() < node_timeout);

        let (mut changes, mut incarnations) = (Vec::new(), Vec::new());
        let mut restarted_nodes = BTreeSet::new();
        self.unreachable_since.retain(|node_id, _| metadata.unreachable_nodes.contains(node_id));
        for &node_id in metadata.unreachable_nodes.iter() {
            self.unreachable_since.entry(node_id).or_insert_with(Instant::now);
        }
        for NodeReport { info, incarnation, .. } in fresh_reports() {
            let known_info = metadata.cache_nodes.get(&info.id);
            let is_draining = known_info.is_some_and(|known_info| known_info.is_draining);
            let info = CacheNodeInfo { is_draining, ..info.clone() };
            let known_incarnation = known_incarnations.get(&info.id);
            if known_incarnation != Some(incarnation) {
                incarnations.push((info.id, *incarnation));
                restarted_nodes.extend(known_incarnation.map(|_| info.id));
            }
            // A returning process would make its fetches wait for the commits that it has missed.
            if metadata.unreachable_nodes.contains(&info.id)
                && (known_incarnation != Some(incarnation)
                    || context.replica.feed.is_node_current(info.id))
            {
                changes.push(MetadataChange::Reachability { node_id: info.id, is_reachable: true });
                if self.unreachable_since[&info.id].elapsed() > MAX_WARM_ABSENCE {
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
            shortest_silence = shortest_silence.min(heard_at.elapsed());
            longest_silence = longest_silence.max(heard_at.elapsed());
            if heard_at.elapsed() >= node_timeout && !metadata.unreachable_nodes.contains(&node_id)
            {
                tracing::warn!(%node_id, "a cache node has stopped reporting");
                changes.push(MetadataChange::Reachability { node_id, is_reachable: false });
            }
        }
        if (node_timeout / 2..=longest_silence).contains(&shortest_silence) {
            self.all_silent_at = Some(Instant::now());
        }
        let awaits_nodes = longest_silence >= node_timeout
            && self.all_silent_at.is_some_and(|time| time.elapsed() < FULL_RESTART_GRACE);

        let is_periodic = self.planned_at.elapsed() >= PLAN_INTERVAL;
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
            let state = context.replica.clone_state();
            if is_periodic {
                self.fetch_samples.retain(|table_id, _| state.tables.contains_key(table_id));
                fresh_reports().for_each(|report| self.record_fetch_samples(&report.load));
            }
            let tables = self.describe_tables(&state, fresh_reports(), is_periodic);
            self.update_capacities(&state, &reports, &tables, is_periodic);
            let build_node = |info: &CacheNodeInfo| {
                let report = reports.get(&info.id);
                let silence = report.map_or(self.started_at, |report| report.received_at).elapsed();
                let state = match metadata.unreachable_nodes.contains(&info.id) {
                    true if silence.as_secs() >= context.config.replication_delay_s => {
                        NodeState::Lost
                    }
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
            let is_planned = |info: &&CacheNodeInfo| {
                !(info.is_draining && metadata.unreachable_nodes.contains(&info.id))
            };
            let nodes: Vec<_> =
                metadata.cache_nodes.values().filter(is_planned).map(build_node).collect();
            let is_rebalancing = is_periodic && !self.is_collecting_load();
            let sample_rows = |table: &TableInput| {
                let head = state.tables[&table.id].history.get_head();
                RowSamples::new(head, &table.placement)
            };
            let placements =
                plan_placements(&nodes, &tables, sample_rows, &mut self.departures, is_rebalancing)
                    .into_iter();
            self.selector.is_idle = placements.len() == 0;
            changes.extend(
                placements.map(|(id, placement)| {
                    MetadataChange::Placement(id, Some(Arc::new(placement)))
                }),
            );
        }
        if is_periodic {
            self.planned_at = Instant::now();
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

    fn is_collecting_load(&self) -> bool {
        self.started_at.elapsed() < ELECTION_GRACE + LOAD_COLLECTION_DURATION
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
        if self.is_collecting_load() {
            self.table_loads.raise_loads(current_loads);
        }

        let min_major_load =
            MAJOR_SHARE * self.table_loads.iter_loads().map(|it| it.1).sum::<f64>();
        let hot_tables = self.table_loads.iter_loads().filter(|it| it.1 > min_major_load);
        let large_tables = usage
            .iter()
            .filter(|it| self.selector.is_large((it.1.1 as f64 * it.1.2.get_total()) as u64));
        let major_ids = hot_tables.map(|it| it.0).chain(large_tables.map(|it| *it.0)).collect();
        let selected_tables = self.selector.select_tables(state, &major_ids, is_periodic);
        let describe_table = |(id, weight)| {
            let (current_load, _, ratios) = usage.get(&id).copied().unwrap_or_default();
            let smoothed_load = self.table_loads.get_load(id);
            Some(TableInput {
                id,
                placement: state.metadata.placements.get(&id)?.clone(),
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
