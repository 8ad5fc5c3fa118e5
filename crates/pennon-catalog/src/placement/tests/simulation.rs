//! A seeded model of a cluster around the leader's real controller. Copies take time, disks fill and
//! evict, nodes pause, restart, join and drain, and leaders change. See journal/copies.md.

mod checkers;
mod node;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use pennon_core::{NodeId, TableId, TablePlacement, TableState};
use pennon_proto::catalog::MetadataChange;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::time::Instant;

use self::{checkers::Checkers, node::Node};
use crate::{
    CatalogConfig,
    placement::{NodeMonitor, controller::Controller},
    state::{CatalogState, Record, Retention, TableRecord},
};

const TICKS_PER_S: u64 = 10;
const CAPACITY_BYTES: f64 = 1e11;
const TABLES_PER_NODE: u64 = 25;
const FAULT_COUNT: usize = 6;
const DEFAULT_SEED_COUNT: u64 = 48;

struct Table {
    size_bytes: f64,
    fetches_per_s: f64,
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Pause,
    Restart,
    DiskLoss,
    Drain,
    PausedDrain,
    PowerLoss,
    LeaderChange,
    CachePressure,
    NewNode,
    LoadShift,
}

/// The indexes of `nodes` and `tables` are their ids.
struct Cluster {
    rng: StdRng,
    tick: u64,
    started_at: Instant,
    state: CatalogState,
    /// `None` during an election.
    leader: Option<(Arc<NodeMonitor>, Controller)>,
    elected_tick: u64,
    nodes: Vec<Node>,
    tables: Vec<Table>,
    last_fault: Option<Fault>,
}

impl Cluster {
    fn new(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let node_count = [6, 9][rng.random_range(0..2)];
        let first_copy_share = [0.3, 0.42, 0.55, 0.72][rng.random_range(0..4)];
        let fetches_per_s = [10.0, 500.0, 10_000.0][rng.random_range(0..3)] * node_count as f64;
        let ranks = 1..=TABLES_PER_NODE * node_count;
        let weights = Vec::from_iter(ranks.map(|it| (rng.random_range(0.2..1.0), 1.0 / it as f64)));
        let sums = weights.iter().fold((0.0, 0.0), |sums, it| (sums.0 + it.0, sums.1 + it.1));
        let tables = Vec::from_iter(weights.iter().map(|weight| Table {
            size_bytes: weight.0 / sums.0 * first_copy_share * CAPACITY_BYTES * node_count as f64,
            fetches_per_s: weight.1 / sums.1 * fetches_per_s,
        }));
        let mut state = CatalogState::default();
        let mut nodes = Vec::from_iter((0..node_count).map(|id| Node::new(NodeId(id))));
        state
            .metadata
            .cache_nodes
            .extend(nodes.iter().map(|node| (node.info.id, node.info.clone())));
        for (table_id, table) in (0..).map(TableId).zip(&tables) {
            let head = TableState::new_uncommitted(table_id);
            let mut record = TableRecord::new(head, Retention::new(0, 0), 0);
            record.size_bytes = table.size_bytes as u64;
            state.tables.insert(table_id, Arc::new(record));
            let node = &mut nodes[(table_id.0 % node_count) as usize];
            node.shares.insert(table_id, 1.0);
            let placement = Arc::new(TablePlacement::from_replicas(vec![node.info.id]));
            MetadataChange::Placement(table_id, Some(placement)).apply_to(&mut state.metadata);
        }
        let (tick, started_at, leader, elected_tick, last_fault) =
            (0, Instant::now(), None, 1, None);
        Self { rng, tick, started_at, state, leader, elected_tick, nodes, tables, last_fault }
    }

    fn get_table(&self, table_id: TableId) -> &Table {
        &self.tables[table_id.0 as usize]
    }

    fn get_node(&self, node_id: NodeId) -> &Node {
        &self.nodes[node_id.0 as usize]
    }

    fn is_draining(&self, node_id: NodeId) -> bool {
        self.state.metadata.cache_nodes.get(&node_id).is_some_and(|info| info.is_draining)
    }

    fn run_ticks(&mut self, tick_count: u64, checkers: &mut Checkers) {
        for _ in 0..tick_count {
            self.tick += 1;
            let now = self.started_at + Duration::from_millis(self.tick * 1000 / TICKS_PER_S);
            if self.tick == self.elected_tick {
                let monitor = Arc::new(NodeMonitor::default());
                let controller = Controller::new(monitor.clone(), &CatalogConfig::default(), now);
                self.leader = Some((monitor, controller));
                self.nodes.iter_mut().for_each(|node| node.has_session = false);
            }
            for index in 0..self.nodes.len() {
                self.run_node(index, now);
            }
            if let Some((_, controller)) = &mut self.leader
                && let Some(record) = controller.build_record(&self.state, |_| true, now)
            {
                let earlier_metadata = self.state.metadata.clone();
                self.state.apply_record(&record).unwrap();
                self.state.take_events();
                let Record::Placement { changes, .. } = record else { unreachable!() };
                for change in changes {
                    if let MetadataChange::Placement(table_id, Some(placement)) = change {
                        let earlier_placement = &earlier_metadata.placements[&table_id];
                        checkers.check_change(self, table_id, earlier_placement, &placement);
                    }
                }
            }
            checkers.check_tick(self);
        }
    }

    fn depose_leader(&mut self, tick_count: u64) {
        (self.leader, self.elected_tick) = (None, self.tick + tick_count);
    }

    fn set_draining(&mut self, node_id: NodeId, is_draining: bool) {
        self.state.metadata.cache_nodes[&node_id].is_draining = is_draining;
    }

    fn inject_fault(&mut self, checkers: &mut Checkers) {
        use Fault::*;
        let faults = [
            Pause,
            Restart,
            DiskLoss,
            Drain,
            PausedDrain,
            PowerLoss,
            LeaderChange,
            CachePressure,
            NewNode,
            LoadShift,
        ];
        let fault = faults[self.rng.random_range(0..faults.len())];
        let index = self.rng.random_range(0..self.nodes.len());
        let (node_id, tick_count) = (NodeId(index as u64), self.rng.random_range(12..80));
        let delay_tick_count = self.rng.random_range(2..60);
        self.last_fault = Some(fault);
        match fault {
            Pause => self.nodes[index].stopped_until = self.tick + tick_count,
            Restart => self.nodes[index].crash(self.tick + tick_count),
            DiskLoss => {
                self.nodes[index].crash(self.tick + tick_count);
                self.nodes[index].shares.clear();
            }
            Drain | PausedDrain => {
                self.set_draining(node_id, true);
                self.run_ticks(delay_tick_count / 2, checkers);
                if matches!(fault, PausedDrain) {
                    self.nodes[index].stopped_until = self.tick + tick_count;
                }
                self.run_ticks(90 * TICKS_PER_S, checkers);
                checkers.check_drain(self, node_id);
                self.set_draining(node_id, false);
            }
            PowerLoss => {
                self.depose_leader(30);
                for node in &mut self.nodes {
                    node.crash(self.tick + self.rng.random_range(28..45));
                }
            }
            LeaderChange => self.depose_leader(10),
            CachePressure => {
                self.nodes[index].overhead_bytes =
                    self.rng.random_range(0.1..0.25) * CAPACITY_BYTES;
                self.run_ticks(5 * tick_count, checkers);
                self.nodes[index].overhead_bytes = 0.0;
            }
            NewNode => self.nodes.push(Node::new(NodeId(self.nodes.len() as u64))),
            LoadShift => {
                let mut loads = Vec::from_iter(self.tables.iter().map(|it| it.fetches_per_s));
                loads.rotate_right(tick_count as usize);
                self.tables.iter_mut().zip(loads).for_each(|(it, load)| it.fetches_per_s = load);
            }
        }
        // An election may also interrupt the answer to the fault.
        if !matches!(fault, PowerLoss | LeaderChange) && self.rng.random_bool(0.25) {
            self.run_ticks(delay_tick_count, checkers);
            self.depose_leader(10);
        }
    }
}

/// The first violation of each checker.
fn run_seed(seed: u64) -> BTreeMap<&'static str, String> {
    let (mut cluster, mut checkers) = (Cluster::new(seed), Checkers::default());
    for _ in 0..FAULT_COUNT {
        cluster.run_ticks(60 * TICKS_PER_S, &mut checkers);
        cluster.inject_fault(&mut checkers);
    }
    cluster.run_ticks(120 * TICKS_PER_S, &mut checkers);
    let copied_bytes = cluster.nodes.iter().map(|node| node.copied_bytes).sum();
    cluster.last_fault = Some(Fault::LeaderChange);
    cluster.depose_leader(10);
    cluster.run_ticks(30 * TICKS_PER_S, &mut checkers);
    checkers.check_new_leader(&cluster, copied_bytes);
    checkers.violations
}

#[test]
fn placement_keeps_the_rules_of_copies_under_seeded_faults() {
    use rayon::prelude::*;
    let seed_count = std::env::var("PENNON_PLACEMENT_SEED_COUNT");
    let seeds = 0..seed_count.map_or(DEFAULT_SEED_COUNT, |count| count.parse().unwrap());
    let results: Vec<_> = seeds.into_par_iter().map(|seed| (seed, run_seed(seed))).collect();
    let mut failures = BTreeMap::<_, Vec<_>>::new();
    for (seed, violations) in results {
        for (checker, message) in violations {
            failures.entry(checker).or_default().push(format!("seed {seed}, {message}"));
        }
    }
    let describe_checker = |(checker, messages): (_, &Vec<String>)| {
        let examples = messages[..messages.len().min(4)].join("\n  ");
        format!("{checker} fails {} seeds:\n  {examples}\n", messages.len())
    };
    assert!(failures.is_empty(), "{}", String::from_iter(failures.iter().map(describe_checker)));
}
