//! One step from the current placement toward a balanced one. It is a pure function.
//!
//! A copy is added by warming it, and a surplus replica is dropped from the costliest node once
//! the new copy serves. A move is those two steps, so a shard never has fewer copies during it.

mod copy_choice;
mod removal;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use pennon_core::{KeySlice, NodeId, RowId, TableId, TablePlacement};

use super::{
    coverage::{CopyId, CopyInput, CopyInputs, Coverage},
    splitting::{RowSamples, ShardLimits, ShardRange, TableSplitter},
    working_set::estimate_working_sets,
};
use crate::state::get_primary_rank;

/// Further copies are added up to this share of the capacity, and kept up to the second share. The
/// capacity is net of all overheads, so the margins only prevent oscillation.
const ADD_UTILIZATION: f64 = 0.94;
const KEEP_UTILIZATION: f64 = 0.98;
/// A node takes a copy up to this share of its own capacity, which leaves it room to grow.
const ROOM_UTILIZATION: f64 = 0.95;
/// A node above this share drops second copies.
const MAX_UTILIZATION: f64 = 0.99;
/// A node becomes a shard's primary only while its first copies stay under this share of its
/// capacity, or under the mean share plus two margins. One margin above that, it transfers some.
const FIRST_COPY_UTILIZATION: f64 = 0.8;
const FIRST_COPY_MARGIN: f64 = 0.05;
/// A transfer of less than this share of a node's capacity is not worth its placement change.
const MIN_TRANSFER_SHARE: f64 = 1e-5;
/// If first copies overfill the cluster, their working sets are estimated to fill this share of it.
const WORKING_SET_UTILIZATION: f64 = 0.92;
/// Working sets count at this weight, so that transfers start at a node's whole capacity.
const WORKING_SET_WEIGHT: f64 = FIRST_COPY_UTILIZATION + FIRST_COPY_MARGIN;
/// The copies that hot shards need may take this share of the capacity even if first copies fill it.
const HOT_CAPACITY_SHARE: f64 = 0.05;
/// A shard above this share of a node's capacity rarely finds room on a nearly full one, so it
/// displaces smaller second copies, which find room elsewhere.
const LARGE_SHARD_SHARE: f64 = 0.02;
/// A replica of a hot shard should carry at most this share of a node's mean load. The shard keeps
/// its copies until its load has halved.
const HOT_LOAD_SHARE: f64 = 0.5;
/// With a disk tier, clients read a shard with two copies from its primary alone. One that would
/// carry more than this share of a node's mean load gets a third copy, and is then read from all.
const PRIMARY_LOAD_SHARE: f64 = 0.25;
/// Load below this, for one node or one replica, justifies no copy or move.
const MIN_FETCHES_PER_S: f64 = 2000.0;
/// Shards move once a node is this far from the mean, in load or in bytes.
const LOAD_TOLERANCE: f64 = 0.08;
const BYTES_TOLERANCE: f64 = 0.25;
/// A node that restarts gives way only to a replica that lacks no more, since its disk may be warm.
const MAX_INTACT_MISSING_SHARE: f64 = 0.5;
/// What a shard costs a node besides its rows. It also spreads empty tables.
pub(super) const SHARD_OVERHEAD_BYTES: f64 = 1024.0;
const MAX_WARMING_SHARDS_PER_NODE: usize = 256;
const MAX_MOVES_PER_STEP: usize = 64;
/// A move costs its bytes plus this share of the node's, which favors few moves over tiny ones.
const MOVE_OVERHEAD_SHARE: f64 = 0.01;
/// No shard moves for balance while more than this share of all bytes waits for its second copy.
const MAX_REPAIR_SHARE: f64 = 0.005;
/// No move for balance starts while copies of this share of the capacity are warming.
const MAX_WARMING_SHARE: f64 = 0.02;
const MIN_MOVE_GAIN: f64 = 1e-5;
/// After a move, the source must exceed the target's earlier usage by this share of the shard's
/// bytes. Reported sizes and capacities fluctuate, so equal usages never compare as equal.
const ROLE_SWAP_MARGIN: f64 = 0.25;

/// In the order in which replicas are listed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum NodeState {
    Serving,
    Draining,
    /// Expected to return, so it still counts as a copy.
    Unreachable,
    /// It gives its copies up as a draining node does, but none of them for an emptier one.
    UnreachableAndDraining,
    /// Its copies are replaced, but each stays listed until that has happened.
    Lost,
}

#[derive(Clone, Debug)]
pub(super) struct NodeInput {
    pub id: NodeId,
    pub state: NodeState,
    /// The table bytes that the node can hold, or 0 if it has not reported.
    pub capacity_bytes: u64,
    /// What its cache can take without an eviction.
    pub free_bytes: u64,
    pub has_disk_tier: bool,
    /// Also set for a node that returns after a long absence. Either may lack rows of its shards.
    pub has_restarted: bool,
    /// Nodes with equal numbers are in one zone.
    pub zone_number: usize,
    /// Each by its first row id.
    pub warmed_shards: BTreeSet<(TableId, RowId)>,
    pub unplanned_tables: UnplannedTables,
}

/// What the tables that are not among the inputs of a step ask of one node.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct UnplannedTables {
    pub bytes: f64,
    pub first_copy_bytes: f64,
    pub load: f64,
}

#[derive(Clone, Debug)]
pub(super) struct TableInput {
    pub id: TableId,
    pub placement: Arc<TablePlacement>,
    /// Of one cached copy.
    pub size_bytes: u64,
    /// The share of `size_bytes` that is key pages.
    pub key_share: f64,
    /// The multiple of its bytes that a further copy is charged. It exceeds 1 for a table that
    /// stands for unplanned ones, which will get as many copies.
    pub weight: f64,
    pub fetches_per_s: f64,
    /// As `fetches_per_s`, but it falls at once when the fetches stop.
    pub ongoing_fetches_per_s: f64,
    /// Of the last second alone, also during a surge.
    pub current_fetches_per_s: f64,
    /// Whether `fetches_per_s` may be far too low, as during a surge or for a new leader.
    pub has_uncertain_load: bool,
    /// The first row ids of the shards whose last copy has not yet repaid its making, ascending.
    pub recent_shards: Vec<RowId>,
    pub copies: CopyInputs,
    /// Row ids of recent fetches, each with the number of fetches that it stands for.
    pub fetch_samples: Vec<(RowId, f32)>,
}

/// The replicas that leave a shard once its warming copies serve, with its first row id. Without
/// it, the planner would take a move in progress for a further copy.
pub(super) type Departures = BTreeSet<CopyId>;

/// Nodes are indexes into the planner's lists.
#[derive(Clone, Default)]
struct Shard {
    table_id: TableId,
    first_row_id: RowId,
    /// Whether its table has other shards.
    has_siblings: bool,
    is_new_tail: bool,
    /// Set only if `has_siblings`. The primary of any other shard is chosen by a hash.
    preferred_primary: Option<usize>,
    bytes: f64,
    load: f64,
    ongoing_load: f64,
    /// The higher of `load` and that of the last second.
    peak_load: f64,
    /// Whether it does not move for balance, and its copies outrank new second copies.
    keeps_copies: bool,
    /// Those that are not complete.
    copies: Vec<(usize, CopyInput)>,
    /// The first of the replicas before this step.
    listed_primary: Option<usize>,
    weight: f64,
    replicas: Vec<usize>,
    /// A replica on a lost node. Without its listing, a node that returns would delete the shard's
    /// only other copy.
    lost_replica: Option<usize>,
    warming: Vec<usize>,
    /// The replicas that finished warming in this step.
    promoted: Vec<usize>,
    /// The nodes that will hold the shard once warming has finished.
    planned: Vec<usize>,
    desired_count: usize,
    /// The copies that the shard gets for its load, whether or not their nodes have room.
    min_count: usize,
}

impl Shard {
    fn is_on_node(&self, node: usize) -> bool {
        self.replicas.contains(&node) || self.warming.contains(&node)
    }

    /// Whether its replicas hold the keys of other shards too, and take their writes.
    fn is_home(&self) -> bool {
        self.has_siblings && self.first_row_id == RowId(0)
    }

    fn has_key_slices(&self) -> bool {
        self.first_row_id >= KeySlice::FIRST.get_row_id()
    }

    fn is_moving(&self) -> bool {
        !self.warming.is_empty() || !self.promoted.is_empty()
    }

    fn get_hash_seed(&self) -> TableId {
        TableId(self.table_id.0 ^ self.first_row_id.0.rotate_left(24))
    }
}

/// What the planned copies ask of one node.
#[derive(Clone, Copy, Default)]
struct Account {
    capacity: f64,
    bytes: f64,
    /// The bytes of its replicas that are not planned, which take room until they have left.
    departing_bytes: f64,
    /// What the gaps in its copies may take.
    free_bytes: f64,
    /// The part of `bytes` for which it is the primary, and which it cannot drop to make room.
    first_copy_bytes: f64,
    load: f64,
    warming_count: usize,
    /// The bytes of its second copies of shards that are not large.
    displaceable_bytes: f64,
}

struct Planner<'a> {
    nodes: &'a [NodeInput],
    accounts: Vec<Account>,
    /// The nodes that should hold copies: the serving and the unreachable ones.
    members: Vec<usize>,
    has_disk_tier: bool,
    /// A lost copy may return, so no other copy is dropped to make room for its replacement.
    has_lost_copy: bool,
    /// Of all nodes.
    unplanned_bytes: f64,
    unplanned_load: f64,
    mean_load: f64,
    mean_utilization: f64,
    max_first_copy_utilization: f64,
}

/// Returns the placements that change. Shards are split, and copies added, dropped and moved for
/// balance, only if `is_rebalancing`; failover and the promotion of warmed copies always happen.
/// `sample_rows` is called only for a table that has several shards, or needs them.
pub(super) fn plan_placements(
    nodes: &[NodeInput],
    tables: &[TableInput],
    sample_rows: impl Fn(&TableInput) -> RowSamples,
    departures: &mut Departures,
    is_rebalancing: bool,
) -> Vec<(TableId, TablePlacement)> {
    if !nodes.iter().any(|node| node.state == NodeState::Serving) {
        return Vec::new();
    }
    let mut planner = Planner::new(nodes);
    let node_indexes: BTreeMap<NodeId, usize> = nodes.iter().map(|node| node.id).zip(0..).collect();
    let (mut shards, mut shard_counts) = (Vec::new(), Vec::new());
    let limits = planner.compute_shard_limits(tables).filter(|_| is_rebalancing);
    for table in tables {
        let (size_bytes, load) = (table.size_bytes as f64, table.fetches_per_s);
        let ranges = if table.placement.is_sharded()
            || limits.is_some_and(|limits| limits.needs_first_split(size_bytes, load))
        {
            let (placement, fetch_samples) = (&*table.placement, &table.fetch_samples);
            let (rows, key_share) = (&sample_rows(table), table.key_share);
            TableSplitter { placement, size_bytes, key_share, load, rows, fetch_samples }
                .plan_ranges(limits)
        } else {
            vec![ShardRange { bytes: size_bytes, load_share: 1.0, ..ShardRange::default() }]
        };
        shard_counts.push(ranges.len());
        for range in &ranges {
            let has_siblings = ranges.len() > 1;
            shards.push(planner.read_shard(table, range, has_siblings, &node_indexes, departures));
        }
    }
    planner.has_lost_copy = shards.iter().any(|shard| shard.lost_replica.is_some());
    planner.choose_copy_counts(&mut shards, is_rebalancing);
    planner.plan_existing_copies(&mut shards);
    if !planner.has_lost_copy {
        planner.measure_displaceable_bytes(&shards);
    }
    for shard in &mut shards {
        planner.add_copies(shard, is_rebalancing);
        planner.replace_deficient_copies(shard, is_rebalancing);
    }
    planner.drop_excess_copies(&mut shards);
    if is_rebalancing {
        shards.iter_mut().for_each(|shard| planner.improve_copies(shard));
    }
    if is_rebalancing && planner.members.iter().all(|&node| nodes[node].state == NodeState::Serving)
    {
        planner.spread_key_shards(&mut shards);
        planner.balance_primaries(&mut shards);
        planner.transfer_first_copies(&mut shards, |shard| shard.bytes);
        if !is_repairing(&shards) {
            planner.move_shards(&mut shards);
        }
        planner.transfer_working_sets(&mut shards);
    }

    departures.clear();
    let mut shards = shards.into_iter();
    let placements = tables.iter().zip(shard_counts).map(|(table, shard_count)| {
        (table, planner.build_placement(table.id, shards.by_ref().take(shard_count), departures))
    });
    placements
        .filter(|(table, placement)| *placement != *table.placement)
        .map(|(table, placement)| (table.id, placement))
        .collect()
}

/// Whether shards that have one copy are warming a second, as after a loss, a return or a restart. Moves
/// would take the bandwidth of those copies, and the nodes' usage has not settled.
fn is_repairing(shards: &[Shard]) -> bool {
    let lacks_copy =
        |it: &&Shard| it.replicas.len() == 1 && it.planned.len() > 1 && !it.warming.is_empty();
    let repaired_bytes: f64 = shards.iter().filter(lacks_copy).map(|shard| shard.bytes).sum();
    repaired_bytes > MAX_REPAIR_SHARE * shards.iter().map(|shard| shard.bytes).sum::<f64>()
}

impl<'a> Planner<'a> {
    fn new(nodes: &'a [NodeInput]) -> Self {
        // A node that has not reported is assumed to be like the largest that has.
        let max_capacity =
            nodes.iter().map(|node| node.capacity_bytes).max().filter(|bytes| *bytes > 0);
        let build_account = |node: &NodeInput| {
            let capacity = Some(node.capacity_bytes).filter(|bytes| *bytes > 0).or(max_capacity);
            let UnplannedTables { bytes, first_copy_bytes, load } = node.unplanned_tables;
            let capacity = capacity.unwrap_or(u64::MAX) as f64;
            let free_bytes =
                (node.free_bytes as f64 - (1.0 - KEEP_UTILIZATION) * capacity).max(0.0);
            Account { capacity, bytes, free_bytes, first_copy_bytes, load, ..Account::default() }
        };
        let is_member = |node: &usize| {
            matches!(nodes[*node].state, NodeState::Serving | NodeState::Unreachable)
        };
        Self {
            nodes,
            accounts: nodes.iter().map(build_account).collect(),
            members: (0..nodes.len()).filter(is_member).collect(),
            has_disk_tier: nodes.iter().any(|node| node.has_disk_tier),
            has_lost_copy: false,
            unplanned_bytes: nodes.iter().map(|it| it.unplanned_tables.first_copy_bytes).sum(),
            unplanned_load: nodes.iter().map(|it| it.unplanned_tables.load).sum(),
            mean_load: MIN_FETCHES_PER_S,
            mean_utilization: 1.0,
            max_first_copy_utilization: FIRST_COPY_UTILIZATION,
        }
    }

    fn is_reachable(&self, node: usize) -> bool {
        self.nodes[node].state <= NodeState::Draining
    }

    fn is_draining(&self, node: usize) -> bool {
        matches!(self.nodes[node].state, NodeState::Draining | NodeState::UnreachableAndDraining)
    }

    fn is_serving(&self, node: usize) -> bool {
        self.nodes[node].state == NodeState::Serving
    }

    /// `None` if a split would gain nothing, because all shards would be on one node.
    fn compute_shard_limits(&self, tables: &[TableInput]) -> Option<ShardLimits> {
        let mut capacities: Vec<_> =
            self.members.iter().map(|node| self.accounts[*node].capacity).collect();
        capacities.sort_by(f64::total_cmp);
        let total_load: f64 = tables.iter().map(|table| table.fetches_per_s).sum();
        let total_bytes: f64 = tables.iter().map(|table| table.size_bytes as f64).sum();
        let (total_load, total_bytes) =
            (total_load + self.unplanned_load, total_bytes + self.unplanned_bytes);
        let node_load = (total_load / self.members.len() as f64).max(MIN_FETCHES_PER_S);
        let capacity: f64 = capacities.iter().sum();
        (self.members.len() > 1).then(|| ShardLimits {
            capacity_bytes: capacities[(capacities.len() - 1) / 2],
            node_load,
            max_shard_load: (PRIMARY_LOAD_SHARE * node_load).max(MIN_FETCHES_PER_S),
            spare_bytes: (ADD_UTILIZATION * capacity - total_bytes)
                .max(HOT_CAPACITY_SHARE * capacity),
        })
    }

    /// Applies losses, restarts and finished warming.
    fn read_shard(
        &self,
        table: &TableInput,
        range: &ShardRange,
        has_siblings: bool,
        node_indexes: &BTreeMap<NodeId, usize>,
        departures: &Departures,
    ) -> Shard {
        let (placement, source_index) = (&table.placement, range.source_index);
        let source_row_id = placement.get_first_row_id(source_index).unwrap_or_default();
        let find_node = |id: &NodeId| {
            node_indexes.get(id).copied().filter(|node| self.nodes[*node].state != NodeState::Lost)
        };
        let replicas: Vec<_> =
            placement.get_replicas(source_index).iter().filter_map(find_node).collect();
        let listed_nodes = placement.get_replicas(source_index).iter();
        let lost_replica = (listed_nodes.filter_map(|id| node_indexes.get(id).copied()))
            .find(|node| self.nodes[*node].state == NodeState::Lost);
        let copies = table.copies.range((source_index, NodeId(0))..(source_index + 1, NodeId(0)));
        let mut shard = Shard {
            lost_replica,
            copies: copies.filter_map(|(key, copy)| Some((find_node(&key.1)?, *copy))).collect(),
            keeps_copies: table.has_uncertain_load
                || table.recent_shards.binary_search(&source_row_id).is_ok(),
            listed_primary: replicas.first().copied(),
            peak_load: table.fetches_per_s.max(table.current_fetches_per_s) * range.load_share,
            table_id: table.id,
            first_row_id: range.first_row_id,
            has_siblings,
            is_new_tail: range.is_new_tail,
            preferred_primary: replicas.first().copied().filter(|_| has_siblings),
            bytes: range.bytes + SHARD_OVERHEAD_BYTES,
            load: table.fetches_per_s * range.load_share,
            ongoing_load: table.ongoing_fetches_per_s * range.load_share,
            weight: table.weight,
            replicas,
            ..Shard::default()
        };
        let warming_ids = placement.warming_nodes.iter().filter(|entry| entry.0 == source_index);
        for node in
            warming_ids.filter_map(|(_, id)| find_node(id)).filter(|it| !self.is_draining(*it))
        {
            let is_warmed = self.nodes[node].warmed_shards.contains(&(table.id, source_row_id));
            // The node's repairs get time to complete a copy that its warming left behind.
            if is_warmed
                && self.is_serving(node)
                && shard.get_copy(node).coverage != Coverage::Behind
            {
                shard.promoted.push(node)
            } else {
                shard.warming.push(node)
            }
        }
        shard.replicas.extend(&shard.promoted);
        let is_intact = |&node: &usize| {
            self.is_best_copy(&shard, node)
                && shard.get_copy(node).missing_share <= MAX_INTACT_MISSING_SHARE
                && !self.nodes[node].has_restarted
        };
        if shard.replicas.iter().any(is_intact) {
            let warms_again =
                |it: &mut usize| self.nodes[*it].has_restarted && !self.is_draining(*it);
            let restarted = shard.replicas.extract_if(.., warms_again);
            shard.warming.extend(restarted);
        }
        let is_staying = |node: &usize| {
            let id = self.nodes[*node].id;
            !(self.is_draining(*node)
                || shard.is_moving() && departures.contains(&(table.id, source_row_id, id)))
        };
        shard.planned =
            shard.replicas.iter().chain(&shard.warming).copied().filter(is_staying).collect();
        shard
    }

    /// Every shard gets one copy. The remaining capacity goes to further copies, hottest first.
    fn choose_copy_counts(&mut self, shards: &mut [Shard], is_rebalancing: bool) {
        let member_count = self.members.len();
        let capacity: f64 = self.members.iter().map(|node| self.accounts[*node].capacity).sum();
        let total_load = self.unplanned_load + shards.iter().map(|it| it.load).sum::<f64>();
        self.mean_load = (total_load / member_count as f64).max(MIN_FETCHES_PER_S);
        let max_replica_load = (HOT_LOAD_SHARE * self.mean_load).max(MIN_FETCHES_PER_S);
        let max_primary_load = (PRIMARY_LOAD_SHARE * self.mean_load).max(MIN_FETCHES_PER_S);
        let mut used_bytes = self.unplanned_bytes + shards.iter().map(|it| it.bytes).sum::<f64>();
        self.max_first_copy_utilization = (used_bytes / capacity + 2.0 * FIRST_COPY_MARGIN)
            .clamp(FIRST_COPY_UTILIZATION, ROOM_UTILIZATION);

        // An existing copy ranks higher and has a higher limit, so that choices do not oscillate.
        let mut candidates = Vec::new();
        for (index, shard) in shards.iter_mut().enumerate() {
            (shard.desired_count, shard.min_count) = (1, 1);
            let listed_count =
                shard.planned.len().max(shard.replicas.len().saturating_sub(shard.promoted.len()));
            let stand_in_count = shard.copies.iter().filter(|copy| copy.1.is_stand_in).count();
            let existing_count = listed_count.saturating_sub(stand_in_count);
            for copy_count in 2..=member_count {
                let exists = copy_count <= existing_count;
                let shard_load = shard.load * if exists { 2.0 } else { 1.0 };
                let load = shard_load / (copy_count - 1) as f64;
                let is_needed_for_load = load > max_replica_load
                    || (self.has_disk_tier && copy_count <= 3 && shard_load > max_primary_load);
                if copy_count > 2 && !is_needed_for_load && (is_rebalancing || !exists) {
                    break;
                }
                // The noise of a low rate must not exchange one second copy for another.
                let certain_load = if exists { load } else { (load - load.sqrt()).max(0.0) };
                candidates.push((is_needed_for_load, certain_load / shard.bytes, index, exists));
            }
        }
        let is_kept = |&(_, _, index, exists): &(bool, f64, usize, bool)| {
            exists && (self.has_lost_copy || shards[index].keeps_copies)
        };
        // Among tables with no fetches, as during a bulk load, a small one is easier to add again.
        candidates.sort_by(|left, right| {
            let get_density = |index: usize| shards[index].load / shards[index].bytes;
            let compare_loads = || get_density(right.2).total_cmp(&get_density(left.2));
            let compare_bytes = || shards[right.2].bytes.total_cmp(&shards[left.2].bytes);
            let order = (right.0, is_kept(right)).cmp(&(left.0, is_kept(left)));
            let order = order.then(right.1.total_cmp(&left.1));
            order.then(right.3.cmp(&left.3)).then_with(compare_loads).then_with(compare_bytes)
        });
        let mut hot_bytes = 0.0;
        for (is_needed_for_load, _, index, exists) in candidates {
            let shard = &mut shards[index];
            let limit = capacity * if exists { KEEP_UTILIZATION } else { ADD_UTILIZATION };
            if is_needed_for_load && hot_bytes + shard.bytes <= limit * HOT_CAPACITY_SHARE {
                hot_bytes += shard.bytes;
                shard.min_count += 1;
            } else if used_bytes + shard.weight * shard.bytes > limit {
                continue;
            }
            used_bytes += shard.weight * shard.bytes;
            shard.desired_count += 1;
        }
        self.mean_utilization = (used_bytes / capacity).max(f64::MIN_POSITIVE);
    }

    /// Chooses which of the existing copies stay, and drops the others unless warming needs them.
    fn plan_existing_copies(&mut self, shards: &mut [Shard]) {
        for shard in shards.iter_mut() {
            self.charge_copies(shard, 1.0);
            shard.warming.iter().for_each(|node| self.accounts[*node].warming_count += 1);
        }
        for shard in shards {
            // A node that is unreachable or has not reported may have the best copy.
            let is_known = |node: &usize| match shard.warming.contains(node) {
                true => self.is_reachable(*node),
                false => !self.is_unknown(shard, *node),
            };
            let is_comparable = shard.planned.iter().all(is_known);
            let has_complete_copy =
                shard.replicas.iter().any(|it| self.is_complete_copy(shard, *it));
            while is_comparable && shard.planned.len() > shard.desired_count {
                let rank = |node: usize| {
                    let is_old = !shard.warming.contains(&node) && !shard.promoted.contains(&node);
                    // A lost node has returned before its replacement was warm. Without a complete
                    // replica, a node that warms after its restart may have the best copy.
                    let is_unfinished = has_complete_copy
                        && shard.warming.contains(&node)
                        && !self.nodes[node].has_restarted;
                    // After a bulk load that overfilled the caches, only the primary's copy is whole.
                    let is_second = shard.replicas.first() != Some(&node);
                    (
                        shard.is_behind(node).then(|| shard.get_copy(node).missing_share),
                        self.count_zone_peers(&shard.planned, node),
                        is_unfinished,
                        is_old,
                        is_second,
                        self.get_cost(node),
                    )
                };
                let compare = |left: &usize, right: &usize| {
                    rank(*left).partial_cmp(&rank(*right)).unwrap_or(std::cmp::Ordering::Equal)
                };
                let Some(node) = shard.planned.iter().copied().max_by(compare) else { break };
                self.unplan_copy(shard, node);
            }
            shard.warming.retain(|node| shard.planned.contains(node));
            let is_complete =
                shard.planned.len() == shard.desired_count && shard.warming.is_empty();
            if is_complete {
                self.remove_replicas(shard, |_| true);
            } else if !shard.promoted.is_empty() && shard.warming.is_empty() {
                // The source of a transfer leaves although the shard then lacks a second copy.
                let nodes = self.nodes;
                self.remove_replicas(shard, |node| nodes[node].state == NodeState::Serving);
            }
        }
    }

    fn add_copies(&mut self, shard: &mut Shard, is_rebalancing: bool) {
        // With no source to warm from, a node takes the traffic at once and loads from the store.
        if !shard.replicas.iter().any(|node| self.is_reachable(*node)) {
            let position = shard.warming.iter().position(|node| self.is_serving(*node));
            let stand_in = position.map(|it| shard.warming.remove(it)).or_else(|| {
                self.choose_node(shard, |_, _| true).inspect(|node| self.plan_copy(shard, *node))
            });
            if let Some(node) = stand_in {
                let copy = CopyInput {
                    coverage: Coverage::Partial,
                    missing_share: 1.0,
                    is_stand_in: true,
                    rewarm_count: 0,
                };
                shard.replicas.push(node);
                shard.copies.retain(|copy| copy.0 != node);
                shard.copies.push((node, copy));
            }
        }
        while is_rebalancing && shard.planned.len() < shard.desired_count {
            let node = match shard.planned.len() < shard.min_count {
                true => self.choose_required_node(shard),
                false => self.choose_warming_node(shard, &shard.planned, |node, account| {
                    let nodes = shard.planned.iter().copied().chain([node]);
                    account.can_make_room_for(shard) && self.has_primary_room(shard, nodes)
                }),
            };
            let Some(node) = node else { break };
            self.start_warming(shard, node);
        }
        // A draining node that cannot be replaced still lets go of a shard that has another copy.
        if is_rebalancing
            && shard.warming.is_empty()
            && shard.replicas.iter().any(|node| !shard.planned.contains(node))
            && self
                .choose_node(shard, |node, account| {
                    let nodes = shard.planned.iter().copied().chain([node]);
                    account.has_room_for(shard)
                        && (shard.planned.len() < shard.min_count
                            || self.has_primary_room(shard, nodes))
                })
                .is_none()
        {
            self.remove_replicas(shard, |_| true);
        }
    }

    /// The nodes whose copy of `shard` can be dropped at once, with no store read as a result.
    fn list_spare_nodes(&self, shard: &Shard) -> impl Iterator<Item = usize> {
        let has_spare_copy = shard.planned.len() > shard.min_count
            && shard.planned == shard.replicas
            && shard.replicas.iter().all(|node| self.is_serving(*node));
        // The copies that stay must not be left in one zone.
        let is_spare = move |node: &usize| {
            has_spare_copy
                && self.can_remove_replica(shard, *node)
                && (shard.planned.len() <= 2
                    || self.count_zone_peers(&shard.planned, *node) > 0
                    || shard
                        .planned
                        .iter()
                        .all(|it| self.count_zone_peers(&shard.planned, *it) == 0))
        };
        shard.replicas.iter().copied().skip(1).filter(is_spare)
    }

    fn measure_displaceable_bytes(&mut self, shards: &[Shard]) {
        for shard in shards {
            for node in self.list_spare_nodes(shard).collect::<Vec<_>>() {
                if !self.accounts[node].is_large(shard) {
                    self.accounts[node].displaceable_bytes += shard.bytes;
                }
            }
        }
    }

    /// Drops second copies from each node that is over its capacity, such as one that stands in for
    /// an unreachable node: those that lack rows first, then small shards, and of those the coldest.
    fn drop_excess_copies(&mut self, shards: &mut [Shard]) {
        let (mut candidates, unloaded_bytes) = (Vec::new(), self.measure_unloaded_bytes(shards));
        for (index, shard) in shards.iter().enumerate() {
            for node in self.list_spare_nodes(shard) {
                let account = &self.accounts[node];
                if account.bytes - unloaded_bytes[node] > account.capacity * MAX_UTILIZATION {
                    candidates.push((
                        (!shard.is_behind(node), account.is_large(shard), shard.keeps_copies),
                        shard.load / shard.bytes,
                        index,
                        node,
                    ));
                }
            }
        }
        candidates.sort_by(|left, right| left.0.cmp(&right.0).then(left.1.total_cmp(&right.1)));
        for (_, _, index, node) in candidates {
            let (account, shard) = (&self.accounts[node], &mut shards[index]);
            if account.bytes - unloaded_bytes[node] > account.capacity * KEEP_UTILIZATION
                && shard.planned.len() > shard.min_count
            {
                self.unplan_copy(shard, node);
                self.remove_replicas(shard, |other| other == node);
            }
        }
    }

    /// Transfers first copies from nodes that they nearly fill. The target drops second copies for
    /// them. One that is a replica already warms again, because it may have evicted part of its copy.
    fn transfer_first_copies(&mut self, shards: &mut [Shard], get_benefit: fn(&Shard) -> f64) {
        for _ in 0..MAX_MOVES_PER_STEP {
            let get_utilization = |node: &usize| {
                self.accounts[*node].first_copy_bytes / self.accounts[*node].capacity
            };
            let compare = |left: &usize, right: &usize| {
                get_utilization(left).total_cmp(&get_utilization(right))
            };
            let nodes = self.members.iter().copied();
            let (Some(source), Some(target)) =
                (nodes.clone().max_by(compare), nodes.min_by(compare))
            else {
                return;
            };
            if get_utilization(&source) <= self.max_first_copy_utilization + FIRST_COPY_MARGIN
                || self.accounts[target].warming_count >= MAX_WARMING_SHARDS_PER_NODE
            {
                return;
            }
            let candidates = shards.iter_mut().filter(|shard| {
                shard.min_count == 1
                    && shard.bytes > self.accounts[source].capacity * MIN_TRANSFER_SHARE
                    && shard.promoted.is_empty()
                    && shard.warming.is_empty()
                    && shard.planned == shard.replicas
                    && (shard.replicas == [source] || shard.replicas == [source, target])
                    && source != target
                    && self.is_best_copy(shard, source)
                    && self.has_primary_room(shard, [target].into_iter())
            });
            let get_rank = |shard: &&mut Shard| (shard.replicas.len(), get_benefit(shard) as u64);
            let Some(shard) = candidates.max_by_key(get_rank) else { return };
            shard.planned.clone().into_iter().for_each(|node| self.unplan_copy(shard, node));
            if shard.replicas.pop_if(|node| *node == target).is_some() {
                self.accounts[target].departing_bytes -= shard.bytes;
            }
            self.start_warming(shard, target);
        }
    }

    /// If first copies overfill the cluster, no node has room for a whole shard. This transfers shards
    /// from nodes that their working sets overfill. It replaces the shards' bytes, so it comes last.
    fn transfer_working_sets(&mut self, shards: &mut [Shard]) {
        let capacity: f64 = self.members.iter().map(|node| self.accounts[*node].capacity).sum();
        let total_bytes = self.unplanned_bytes + shards.iter().map(|it| it.bytes).sum::<f64>();
        if total_bytes <= capacity * ROOM_UTILIZATION {
            return;
        }
        // Unplanned tables are rarely read, and a hash spreads them evenly.
        for (account, node) in self.accounts.iter_mut().zip(self.nodes) {
            account.first_copy_bytes -= node.unplanned_tables.first_copy_bytes;
        }
        let usages: Vec<_> = shards.iter().map(|shard| (shard.bytes, shard.ongoing_load)).collect();
        let working_sets = estimate_working_sets(&usages, capacity * WORKING_SET_UTILIZATION);
        for (shard, bytes) in shards.iter_mut().zip(working_sets) {
            self.charge_copies(shard, -1.0);
            shard.bytes = WORKING_SET_WEIGHT * bytes;
            self.charge_copies(shard, 1.0);
        }
        self.max_first_copy_utilization = FIRST_COPY_UTILIZATION;
        // A hot shard may still be loading, and its move would delay the most fetches.
        self.transfer_first_copies(shards, |shard| {
            shard.bytes / shard.ongoing_load.max(1.0).powf(0.25)
        });
    }

    /// Moves shards from the nodes of highest cost to those of lowest, by their gain for each byte moved.
    fn move_shards(&mut self, shards: &mut [Shard]) {
        let capacity: f64 = self.members.iter().map(|node| self.accounts[*node].capacity).sum();
        let mut warming_bytes: f64 =
            shards.iter().map(|it| it.warming.len() as f64 * it.bytes).sum();
        let mut movable_shards = vec![Vec::new(); self.nodes.len()];
        for (index, shard) in shards.iter().enumerate().filter(|(_, shard)| {
            !(shard.is_moving() || shard.keeps_copies || shard.is_home() || shard.has_key_slices())
        }) {
            shard.planned.iter().for_each(|node| movable_shards[*node].push(index));
        }
        let (mut sources, mut targets) = (self.members.clone(), self.members.clone());
        for _ in 0..MAX_MOVES_PER_STEP {
            let compare = |left: &usize, right: &usize| {
                self.get_cost(*left).total_cmp(&self.get_cost(*right))
            };
            let Some(target) = targets.iter().copied().min_by(compare) else { return };
            let Some(source) = sources.iter().copied().max_by(compare) else {
                // The zones of the other copies may rule out this target's zone, and no other.
                let zone_number = self.nodes[target].zone_number;
                targets.retain(|node| {
                    self.nodes[*node].zone_number != zone_number
                        && self.count_zone_peers(&self.members, *node) > 0
                });
                sources.clone_from(&self.members);
                continue;
            };
            if self.members.iter().all(|node| self.is_balanced(*node))
                || warming_bytes >= MAX_WARMING_SHARE * capacity
                || self.accounts[target].warming_count >= MAX_WARMING_SHARDS_PER_NODE
            {
                return;
            }
            let candidates = movable_shards[source].iter().copied().filter(|index| {
                let shard = &shards[*index];
                let nodes = shard.planned.iter().copied().filter(|node| *node != source);
                shard.warming.is_empty()
                    && shard.planned.len() <= shard.desired_count
                    && !shard.is_on_node(target)
                    && self.compare_zones(shard, source, target).is_le()
                    && self.has_primary_room(shard, nodes.chain([target]))
                    && self.accounts[target].has_room_for(shard)
                    && !self.is_role_swap(shard, source, target)
            });
            let gains =
                candidates.map(|index| (index, self.compute_gain(&shards[index], source, target)));
            let move_overhead_bytes = self.accounts[source].bytes * MOVE_OVERHEAD_SHARE;
            let gains = gains.filter(|(_, gain)| *gain > MIN_MOVE_GAIN);
            let yields = gains
                .map(|(index, gain)| (index, gain / (shards[index].bytes + move_overhead_bytes)));
            match yields.max_by(|left, right| left.1.total_cmp(&right.1)) {
                Some((index, _)) => {
                    self.unplan_copy(&mut shards[index], source);
                    self.start_warming(&mut shards[index], target);
                    warming_bytes += shards[index].bytes;
                }
                None => sources.retain(|node| *node != source),
            }
        }
    }

    fn build_placement(
        &self,
        table_id: TableId,
        shards: impl Iterator<Item = Shard>,
        departures: &mut Departures,
    ) -> TablePlacement {
        let mut placement = TablePlacement::default();
        for (shard_index, mut shard) in (0..).zip(shards) {
            let (preferred_primary, seed) = (shard.preferred_primary, shard.get_hash_seed());
            let rank_primary = |node| self.get_primary_rank(preferred_primary, seed, node);
            let mut replicas = shard.replicas.clone();
            replicas.sort_by_key(|&node| {
                // A primary keeps its role until it is known to be deficient.
                let is_inferior = match shard.listed_primary == Some(node) {
                    true => shard.get_copy(node).coverage == Coverage::Deficient,
                    false => !self.is_best_copy(&shard, node),
                };
                let is_reachable = self.is_reachable(node);
                (
                    !is_reachable,
                    is_reachable && is_inferior,
                    self.nodes[node].state,
                    rank_primary(node),
                )
            });
            shard.replicas = replicas;
            let departing_nodes =
                shard.replicas.iter().filter(|node| !shard.planned.contains(node));
            departures.extend(
                departing_nodes.map(|node| (table_id, shard.first_row_id, self.nodes[*node].id)),
            );
            shard.replicas.extend(shard.lost_replica.filter(|_| shard.replicas.len() < 2));
            placement.split_row_ids.extend((shard_index > 0).then_some(shard.first_row_id));
            placement.shards.push(shard.replicas.iter().map(|node| self.nodes[*node].id).collect());
            placement
                .warming_nodes
                .extend(shard.warming.iter().map(|node| (shard_index, self.nodes[*node].id)));
        }
        placement
    }

    fn start_warming(&mut self, shard: &mut Shard, node: usize) {
        shard.warming.push(node);
        self.accounts[node].warming_count += 1;
        self.plan_copy(shard, node);
    }

    fn plan_copy(&mut self, shard: &mut Shard, node: usize) {
        self.charge_copies(shard, -1.0);
        shard.planned.push(node);
        self.charge_copies(shard, 1.0);
    }

    fn unplan_copy(&mut self, shard: &mut Shard, node: usize) {
        self.charge_copies(shard, -1.0);
        shard.planned.retain(|other| *other != node);
        self.charge_copies(shard, 1.0);
    }

    fn charge_copies(&mut self, shard: &Shard, sign: f64) {
        if let Some(primary) = self.find_primary(shard, shard.planned.iter().copied()) {
            self.accounts[primary].first_copy_bytes += sign * shard.bytes;
        }
        for &node in shard.replicas.iter().filter(|node| !shard.planned.contains(node)) {
            self.accounts[node].departing_bytes += sign * shard.bytes;
        }
        for &node in &shard.planned {
            let load = self.get_copy_load(shard, &shard.planned, node);
            self.accounts[node] = self.accounts[node].add_usage(sign * shard.bytes, sign * load);
        }
    }

    /// The fetches a second that `node` gets if `nodes` hold the shard.
    fn get_copy_load(&self, shard: &Shard, nodes: &[usize], node: usize) -> f64 {
        if !self.has_disk_tier || shard.desired_count > 2 || shard.is_home() {
            return shard.load / shard.desired_count as f64;
        }
        if self.find_primary(shard, nodes.iter().copied()) == Some(node) { shard.load } else { 0.0 }
    }

    fn find_primary(&self, shard: &Shard, nodes: impl Iterator<Item = usize>) -> Option<usize> {
        let seed = shard.get_hash_seed();
        nodes.min_by_key(|node| self.get_primary_rank(shard.preferred_primary, seed, *node))
    }

    fn get_primary_rank(
        &self,
        preferred: Option<usize>,
        seed: TableId,
        node: usize,
    ) -> (bool, u64) {
        (preferred != Some(node), get_primary_rank(seed, self.nodes[node].id))
    }

    /// Whether the primary among `nodes` is the shard's planned one, or has room for its first copy.
    fn has_primary_room(&self, shard: &Shard, nodes: impl Iterator<Item = usize>) -> bool {
        self.find_primary(shard, nodes).is_none_or(|primary| {
            let Account { first_copy_bytes, capacity, .. } = self.accounts[primary];
            self.find_primary(shard, shard.planned.iter().copied()) == Some(primary)
                || first_copy_bytes + shard.bytes <= capacity * self.max_first_copy_utilization
        })
    }

    /// A node's load and utilization, each relative to the mean.
    fn get_shares(&self, account: &Account) -> (f64, f64) {
        (account.load / self.mean_load, account.bytes / account.capacity / self.mean_utilization)
    }

    /// The sum over the nodes is lowest when all have equal shares.
    fn compute_cost(&self, account: &Account) -> f64 {
        let (load_share, bytes_share) = self.get_shares(account);
        // Otherwise a scan of one table after another would move each of them.
        let is_lightly_loaded = self.mean_load <= MIN_FETCHES_PER_S;
        let load_share = if is_lightly_loaded { (load_share - 1.0).max(0.0) } else { load_share };
        // Bytes matter more as the nodes fill.
        load_share.powi(2) + bytes_share.powi(2) * self.mean_utilization.powi(3).clamp(0.05, 1.0)
    }

    fn get_cost(&self, node: usize) -> f64 {
        self.compute_cost(&self.accounts[node])
    }

    fn compute_gain(&self, shard: &Shard, source: usize, target: usize) -> f64 {
        let nodes: Vec<usize> =
            shard.planned.iter().map(|&node| if node == source { target } else { node }).collect();
        let get_usage = |nodes: &[usize], node: usize| match nodes.contains(&node) {
            true => (shard.bytes, self.get_copy_load(shard, nodes, node)),
            false => (0.0, 0.0),
        };
        // The move can also change which of the other nodes is the primary.
        let compute_change = |&node: &usize| {
            let (before, after) = (get_usage(&shard.planned, node), get_usage(&nodes, node));
            let account = self.accounts[node].add_usage(after.0 - before.0, after.1 - before.1);
            self.get_cost(node) - self.compute_cost(&account)
        };
        nodes.iter().chain([&source]).map(compute_change).sum()
    }

    /// Whether a move would only give `target` the usage that `source` has. That shows a gain,
    /// because a shard's replaced rows lower the reported capacity of whichever node holds it.
    fn is_role_swap(&self, shard: &Shard, source: usize, target: usize) -> bool {
        let (account, load) =
            (&self.accounts[source], self.get_copy_load(shard, &shard.planned, source));
        let bytes = (shard.bytes * (1.0 + ROLE_SWAP_MARGIN)).min(account.bytes);
        let remaining_cost = self.compute_cost(&account.add_usage(-bytes, -load));
        account.bytes <= account.capacity && remaining_cost < self.get_cost(target) + MIN_MOVE_GAIN
    }

    fn is_balanced(&self, node: usize) -> bool {
        let account = &self.accounts[node];
        let (load_share, bytes_share) = self.get_shares(account);
        load_share <= 1.0 + LOAD_TOLERANCE
            && (bytes_share - 1.0).abs() <= BYTES_TOLERANCE
            && account.bytes <= account.capacity
    }
}

impl Account {
    fn add_usage(self, bytes: f64, load: f64) -> Self {
        Self { bytes: self.bytes + bytes, load: self.load + load, ..self }
    }

    fn is_large(&self, shard: &Shard) -> bool {
        shard.bytes > self.capacity * LARGE_SHARD_SHARE
    }

    fn can_make_room_for(&self, shard: &Shard) -> bool {
        let displaced_bytes = if self.is_large(shard) { self.displaceable_bytes } else { 0.0 };
        Self { bytes: self.bytes - displaced_bytes, ..*self }.has_room_for(shard)
    }

    fn has_room_for(&self, shard: &Shard) -> bool {
        self.bytes + self.departing_bytes + shard.bytes <= self.capacity * ROOM_UTILIZATION
    }
}
