//! The rules of copies, checked against what the model's disks hold and not against the reports.

use std::collections::{BTreeMap, BTreeSet};

use pennon_core::{NodeId, TableId, TablePlacement};

use super::{CAPACITY_BYTES, Cluster, TICKS_PER_S};

/// A delay of 6 s, and an election or a pause in the middle of it.
const MAX_GAP_TICK_COUNT: u64 = 15 * TICKS_PER_S;
/// Above this rate a replica with gaps stays listed, because the others need its help.
const BUSY_FETCHES_PER_S: f64 = 1500.0;

#[derive(Default)]
pub struct Checkers {
    /// The first of each checker.
    pub violations: BTreeMap<&'static str, String>,
    /// The tick since which each replica has had a gap beside a complete one.
    gap_ticks: BTreeMap<(TableId, NodeId), u64>,
    /// The tick at which each warming copy was listed.
    warming_ticks: BTreeMap<(TableId, NodeId), u64>,
    /// The warming copies that a shard with two replicas on serving nodes does not need.
    optional_copies: BTreeSet<(TableId, NodeId)>,
    /// The tick until which each shard must not move again.
    settling_ticks: BTreeMap<TableId, u64>,
}

impl Checkers {
    fn check(
        &mut self,
        cluster: &Cluster,
        checker: &'static str,
        is_met: bool,
        describe: impl FnOnce() -> String,
    ) {
        if !is_met {
            let Cluster { tick, last_fault, elected_tick, .. } = cluster;
            let describe = || {
                format!(
                    "tick {tick}, {last_fault:?}, leader of tick {elected_tick}: {}",
                    describe()
                )
            };
            self.violations.entry(checker).or_insert_with(describe);
        }
    }

    /// `cluster` has the whole record of this change applied, and its nodes have not seen it.
    pub fn check_change(
        &mut self,
        cluster: &Cluster,
        table_id: TableId,
        earlier_placement: &TablePlacement,
        placement: &TablePlacement,
    ) {
        let get_share = |node_id| cluster.get_node(node_id).get_share(table_id);
        let describe = || {
            let list_copies = |it: &TablePlacement| {
                let copies = it.iter_holders(0).map(|id| (id.0, (get_share(id) * 100.0) as u8));
                format!("{:?} ({} warming)", Vec::from_iter(copies), it.warming_nodes.len())
            };
            format!(
                "table {table_id}, {} to {}",
                list_copies(earlier_placement),
                list_copies(placement)
            )
        };
        let [earlier_share, share] = [earlier_placement, placement]
            .map(|it| it.iter_holders(0).map(get_share).fold(0.0, f64::max));
        self.check(cluster, "the best copy leaves last", share > earlier_share - 0.3, describe);

        let list_zones = |placement: &TablePlacement| {
            let node_ids = placement.iter_holders(0).filter(|id| get_share(*id) > 0.9);
            BTreeSet::from_iter(node_ids.map(|id| &cluster.get_node(id).info.zone))
        };
        let has_empty_replica = placement.get_replicas(0).iter().any(|id| get_share(*id) < 0.5);
        let keeps_zones = list_zones(placement).len() >= list_zones(earlier_placement).len().min(2);
        self.check(cluster, "a second zone is kept", keeps_zones || !has_empty_replica, describe);

        let is_demoted = |id: &&NodeId| placement.warming_nodes.contains(&(0, **id));
        let has_demotion = earlier_placement.get_replicas(0).iter().any(|id| is_demoted(&id));
        let has_running_replica =
            placement.get_replicas(0).iter().any(|id| cluster.is_running(*id));
        self.check(
            cluster,
            "no replica gives way to a stopped one",
            !has_demotion || has_running_replica,
            describe,
        );

        let is_serving = |id: &NodeId| cluster.is_running(*id) && !cluster.is_draining(*id);
        let is_optional = placement.get_replicas(0).iter().filter(|id| is_serving(id)).count() > 1
            && list_zones(placement).len() > 1
            && cluster.get_table(table_id).fetches_per_s < BUSY_FETCHES_PER_S / 2.0
            && placement.get_replicas(0).iter().all(is_serving);
        for &(_, node_id) in &placement.warming_nodes {
            if earlier_placement.is_holder(0, node_id) {
                continue;
            }
            self.warming_ticks.insert((table_id, node_id), cluster.tick);
            if is_optional {
                self.optional_copies.insert((table_id, node_id));
                let is_settled = self.settling_ticks.get(&table_id) <= Some(&cluster.tick);
                self.check(cluster, "a copy outlasts its making tenfold", is_settled, describe);
                self.check_room(cluster, node_id);
            }
        }
        for &(_, node_id) in earlier_placement
            .warming_nodes
            .iter()
            .filter(|it| !placement.warming_nodes.contains(it))
        {
            self.optional_copies.remove(&(table_id, node_id));
            if let Some(start_tick) = self.warming_ticks.remove(&(table_id, node_id))
                && placement.is_holder(0, node_id)
            {
                self.settling_ticks
                    .insert(table_id, cluster.tick + 10 * (cluster.tick - start_tick));
            }
        }
    }

    /// A copy takes room until its node is no longer listed for it.
    fn check_room(&mut self, cluster: &Cluster, node_id: NodeId) {
        let placements = cluster.state.metadata.placements.iter();
        let table_ids = placements.filter(|it| it.1.is_holder(0, node_id)).map(|it| *it.0);
        let listed_bytes: f64 = table_ids.map(|id| cluster.get_table(id).size_bytes).sum();
        let describe =
            || format!("node {node_id} has {:.2} of its capacity", listed_bytes / CAPACITY_BYTES);
        self.check(cluster, "an optional copy has room", listed_bytes <= CAPACITY_BYTES, describe);
    }

    pub fn check_tick(&mut self, cluster: &Cluster) {
        // A new leader does not know how long the copies took.
        if cluster.leader.is_none() {
            self.settling_ticks.clear();
            self.warming_ticks.clear();
        }
        let sizes = self.optional_copies.iter().map(|it| cluster.get_table(it.0).size_bytes);
        let share = sizes.sum::<f64>() / CAPACITY_BYTES / cluster.nodes.len() as f64;
        self.check(cluster, "optional copies share a budget", share <= 0.04, || {
            format!("{share:.3} in flight")
        });

        let earlier_ticks = std::mem::take(&mut self.gap_ticks);
        for (&table_id, placement) in &cluster.state.metadata.placements {
            let replicas = placement.get_replicas(0).iter().filter(|id| cluster.is_running(**id));
            let shares = replicas.map(|id| (*id, cluster.get_node(*id).get_share(table_id)));
            if cluster.get_table(table_id).fetches_per_s < BUSY_FETCHES_PER_S
                && shares.clone().any(|it| it.1 > 0.99)
            {
                for (node_id, share) in shares.filter(|it| it.1 < 0.9) {
                    let start_tick =
                        earlier_ticks.get(&(table_id, node_id)).copied().unwrap_or(cluster.tick);
                    self.gap_ticks.insert((table_id, node_id), start_tick);
                    let is_recent = cluster.tick - start_tick < MAX_GAP_TICK_COUNT;
                    let describe =
                        || format!("node {node_id} is listed with {share:.2} of table {table_id}");
                    self.check(cluster, "a copy counts for what it holds", is_recent, describe);
                }
            }
        }
    }

    pub fn check_drain(&mut self, cluster: &Cluster, node_id: NodeId) {
        let placements = cluster.state.metadata.placements.iter();
        let remaining = placements.clone().find(|it| it.1.is_holder(0, node_id));
        self.check(cluster, "a drain ends", remaining.is_none(), || {
            format!("node {node_id} has {remaining:?}")
        });
    }

    /// For an election in a settled cluster, whose nodes had copied `earlier_bytes` by then.
    pub fn check_new_leader(&mut self, cluster: &Cluster, earlier_bytes: f64) {
        let copied_bytes =
            cluster.nodes.iter().map(|node| node.copied_bytes).sum::<f64>() - earlier_bytes;
        let share = copied_bytes / CAPACITY_BYTES / cluster.nodes.len() as f64;
        let describe = || format!("it copied {share:.3} of the capacity");
        self.check(cluster, "a new leader keeps the placement", share < 0.02, describe);
    }
}
