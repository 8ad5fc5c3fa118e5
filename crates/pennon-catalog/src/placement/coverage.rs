//! Compares the copies of each shard by the share of its rows that their nodes report.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use pennon_core::{ClusterMetadata, NodeId, RowId, TableId, TablePlacement};
use pennon_proto::catalog::{
    COVERAGE_TOLERANCE_PERCENT, CoveredPercent, NodeCoverage, is_complete_copy,
};
use tokio::time::Instant;

use super::monitor::NodeReport;

/// Longer than the intervals at which nodes measure and repair their copies. So neither a gap that a
/// repair closes, nor one that all copies have and report at different times, changes a placement.
const DEFICIENCY_DELAY: Duration = Duration::from_secs(6);
/// Bounds the small tables that a step plans out of turn.
const MAX_SUSPECT_TABLE_COUNT: usize = 1024;

/// With the first row id of the shard.
pub(super) type CopyId = (TableId, RowId, NodeId);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Coverage {
    #[default]
    Complete,
    /// It lacks rows, but no reachable replica has many more.
    Partial,
    /// Its node is unreachable, or has not reported it to this leader since its start.
    Unknown,
    /// A reachable replica has many more rows.
    Behind,
    /// Behind for `DEFICIENCY_DELAY`, or behind the node that it stood in for.
    Deficient,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct CopyInput {
    pub coverage: Coverage,
    /// Of the shard's bytes. It is 0 if `coverage` is unknown.
    pub missing_share: f64,
    /// Whether it became a replica without warming, because no other was reachable.
    pub is_stand_in: bool,
    /// How often it has gone from replica to warming since it was first deficient. A complete copy has 0.
    pub rewarm_count: u8,
}

/// By shard index. It omits complete copies.
pub(super) type CopyInputs = BTreeMap<(u32, NodeId), CopyInput>;

#[derive(Default)]
pub(super) struct CoverageTracker {
    /// The placement epoch at the leader's start.
    first_epoch: Option<u64>,
    /// The reachable nodes that have reported. `None` for one whose copies count for being listed.
    nodes: BTreeMap<NodeId, Option<Arc<NodeCoverage>>>,
    /// The nodes that have restarted under this leader, and not reported since.
    starting_ids: BTreeSet<NodeId>,
    /// Each with a placement epoch that lists it. An earlier report omits it, as if it were complete.
    stand_ins: BTreeMap<CopyId, u64>,
    uncommitted_stand_ins: Vec<CopyId>,
    /// Since when each copy is behind, and whether it was warming at the last step.
    lags: BTreeMap<CopyId, (Instant, bool)>,
    /// Each `CopyInput::rewarm_count`, and whether the copy was warming at the last step.
    rewarm_counts: BTreeMap<CopyId, (u8, bool)>,
}

/// The margin is widest at half, where the copies of a table that is being loaded differ most.
fn is_behind(percent: u8, best_percent: u8) -> bool {
    let margin =
        (best_percent.min(100u8.saturating_sub(best_percent)) / 2).max(COVERAGE_TOLERANCE_PERCENT);
    percent.saturating_add(margin) < best_percent
}

/// Removes and returns the entries of `table_id`.
pub(super) fn take_entries<V>(
    map: &mut BTreeMap<CopyId, V>,
    table_id: TableId,
) -> BTreeMap<CopyId, V> {
    let range = (table_id, RowId(0), NodeId(0))..=(table_id, RowId(u64::MAX), NodeId(u64::MAX));
    map.extract_if(range, |_, _| true).collect()
}

impl CoverageTracker {
    pub fn record_restart(&mut self, node_id: NodeId) {
        self.starting_ids.insert(node_id);
    }

    /// Call it at the start of a step, with the committed `placement_epoch`.
    pub fn update_nodes<'r>(
        &mut self,
        reachable_reports: impl Iterator<Item = &'r NodeReport>,
        placement_epoch: u64,
    ) {
        let first_epoch = *self.first_epoch.get_or_insert(placement_epoch);
        self.stand_ins.extend(self.uncommitted_stand_ins.drain(..).map(|id| (id, placement_epoch)));
        self.nodes.clear();
        let mut has_earlier_release = false;
        for NodeReport { info, load, coverage, heartbeat_count, .. } in reachable_reports {
            let is_warm = load.live_bytes > 0 || !load.warmed_shards.is_empty();
            let has_reported = match coverage {
                Some(coverage) => coverage.placement_epoch >= first_epoch,
                None => *heartbeat_count > 0 && (is_warm || !self.starting_ids.contains(&info.id)),
            };
            has_earlier_release |= coverage.is_none() && load.capacity_bytes > 0;
            if has_reported {
                self.starting_ids.remove(&info.id);
                self.nodes.insert(info.id, coverage.clone());
            }
        }
        // A measured copy of a table that is partly cached would seem behind an unmeasured one.
        if has_earlier_release {
            self.nodes.values_mut().for_each(|coverage| *coverage = None);
        }
    }

    /// The tables with a copy that may be deficient. It also forgets dropped tables.
    pub fn list_suspect_tables(&mut self, metadata: &ClusterMetadata) -> BTreeSet<TableId> {
        self.stand_ins.retain(|id, _| metadata.placements.contains_key(&id.0));
        self.lags.retain(|id, _| metadata.placements.contains_key(&id.0));
        self.rewarm_counts.retain(|id, _| metadata.placements.contains_key(&id.0));
        let has_returned = |id: &&CopyId| {
            let placement = &metadata.placements[&id.0];
            let replicas = placement.get_replicas(placement.get_shard_index(id.1));
            replicas.iter().all(|node_id| self.nodes.contains_key(node_id))
        };
        let ids = self.stand_ins.keys().filter(has_returned).chain(self.lags.keys());
        ids.map(|id| id.0).take(MAX_SUSPECT_TABLE_COUNT).collect()
    }

    pub fn describe_copies(
        &mut self,
        table_id: TableId,
        placement: &TablePlacement,
        now: Instant,
    ) -> CopyInputs {
        let stand_ins = take_entries(&mut self.stand_ins, table_id);
        let lags = take_entries(&mut self.lags, table_id);
        let rewarm_counts = take_entries(&mut self.rewarm_counts, table_id);
        let mut copies = CopyInputs::new();
        for shard_index in 0..=placement.split_row_ids.len() as u32 {
            let first_row_id = placement.get_first_row_id(shard_index).unwrap_or_default();
            let replicas = placement.get_replicas(shard_index);
            let find_stand_in_epoch = |node_id: NodeId| {
                let epoch = stand_ins.get(&(table_id, first_row_id, node_id));
                epoch.copied().filter(|_| replicas.contains(&node_id))
            };
            let get_percent = |node_id: NodeId| -> CoveredPercent {
                let coverage = self.nodes.get(&node_id)?.as_ref();
                match find_stand_in_epoch(node_id) {
                    None => coverage.map_or(Some(100), |it| it.get_percent(table_id, first_row_id)),
                    Some(epoch) => (coverage.filter(|it| it.placement_epoch >= epoch))
                        .and_then(|it| it.get_percent(table_id, first_row_id))
                        .or(Some(0)),
                }
            };
            let best_percent = replicas.iter().filter_map(|id| get_percent(*id)).max().unwrap_or(0);
            let has_unknown_replica = replicas.iter().any(|id| get_percent(*id).is_none());
            for node_id in placement.iter_holders(shard_index) {
                let (id, percent) = ((table_id, first_row_id, node_id), get_percent(node_id));
                let stand_in_epoch = find_stand_in_epoch(node_id);
                let is_warming = !replicas.contains(&node_id);
                let coverage = match percent {
                    None => Coverage::Unknown,
                    Some(percent) if is_complete_copy(percent) => continue,
                    Some(percent) if !is_behind(percent, best_percent) => Coverage::Partial,
                    Some(_) => {
                        // A copy that starts warming again gets the whole delay.
                        let lag = lags.get(&id).filter(|lag| lag.1 || !is_warming);
                        let since = lag.map_or(now, |lag| lag.0);
                        self.lags.insert(id, (since, is_warming));
                        match stand_in_epoch.is_some() || now - since >= DEFICIENCY_DELAY {
                            true => Coverage::Deficient,
                            false => Coverage::Behind,
                        }
                    }
                };
                let stand_in_epoch =
                    stand_in_epoch.filter(|_| has_unknown_replica || coverage != Coverage::Partial);
                self.stand_ins.extend(stand_in_epoch.map(|epoch| (id, epoch)));
                let rewarm_count = match rewarm_counts.get(&id) {
                    Some((count, false)) if is_warming => Some(count.saturating_add(1)),
                    Some((count, _)) => Some(*count),
                    None => (coverage == Coverage::Deficient).then_some(0),
                };
                self.rewarm_counts.extend(rewarm_count.map(|count| (id, (count, is_warming))));
                let rewarm_count = rewarm_count.unwrap_or(0);
                let missing_share = 1.0 - f64::from(percent.unwrap_or(100)) / 100.0;
                let is_stand_in = stand_in_epoch.is_some();
                copies.insert(
                    (shard_index, node_id),
                    CopyInput { coverage, missing_share, is_stand_in, rewarm_count },
                );
            }
        }
        copies
    }

    /// Call it for each placement that a step changes.
    pub fn record_placement(
        &mut self,
        metadata: &ClusterMetadata,
        table_id: TableId,
        old_placement: &TablePlacement,
        placement: &TablePlacement,
    ) {
        for (shard_index, replicas) in (0..).zip(&placement.shards) {
            let first_row_id = placement.get_first_row_id(shard_index).unwrap_or_default();
            let old_ids = old_placement.get_replicas(old_placement.find_source_shard(first_row_id));
            if old_ids.iter().all(|id| metadata.unreachable_nodes.contains(id)) {
                let new_ids = replicas.iter().filter(|id| !old_ids.contains(id));
                self.uncommitted_stand_ins.extend(new_ids.map(|id| (table_id, first_row_id, *id)));
            }
        }
    }
}
