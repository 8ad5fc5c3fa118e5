//! The planner, stepped until it changes nothing, with nodes that warm at once.

use std::sync::Arc;

use pennon_core::{NodeId, RowId, TableId, TablePlacement};

use super::{
    planner::{Departures, NodeInput, NodeState, TableInput, plan_placements},
    splitting::RowSamples,
};

mod shards;
mod simulation;
mod zones;

const GIB: u64 = 1 << 30;
const ROW_BYTES: u64 = 4096;

/// The row ids of a table of the model are dense.
fn sample_rows(table: &TableInput) -> RowSamples {
    let row_count = table.size_bytes / ROW_BYTES;
    let row_ids = (0..16_384).map(|index| RowId((2 * index + 1) * row_count / 32_768)).collect();
    RowSamples { row_ids, next_row_id: RowId(row_count) }
}

/// The share of the table's bytes that is in a shard.
fn get_shard_share(table: &TableInput, placement: &TablePlacement, shard_index: u32) -> f64 {
    let row_count = (table.size_bytes / ROW_BYTES).max(1);
    let get_start =
        |index| placement.get_first_row_id(index).map_or(row_count, |id| id.0.min(row_count));
    (get_start(shard_index + 1) - get_start(shard_index)) as f64 / row_count as f64
}

/// The share of the table's bytes in each shard, with its replicas.
fn iter_shards(table: &TableInput) -> impl Iterator<Item = (f64, &Vec<NodeId>)> {
    let shards = (0..).zip(&table.placement.shards);
    shards.map(|(index, replicas)| (get_shard_share(table, &table.placement, index), replicas))
}

struct Model {
    nodes: Vec<NodeInput>,
    tables: Vec<TableInput>,
    departures: Departures,
}

impl Model {
    /// Sizes and loads follow power laws, as in the sample workloads.
    fn new(node_count: u64, capacity_ratio: f64, table_count: u64, fetches_per_s: f64) -> Self {
        let weigh = |exponent: f64, total: f64| {
            let weights: Vec<f64> =
                (1..=table_count).map(|rank| (rank as f64).powf(-exponent)).collect();
            let sum: f64 = weights.iter().sum();
            weights.into_iter().map(move |weight| weight / sum * total)
        };
        let total_bytes = (1000 * GIB) as f64;
        let tables = (1..).zip(weigh(0.8, total_bytes).zip(weigh(1.0, fetches_per_s)));
        let tables = tables.map(|(id, (bytes, fetches_per_s))| TableInput {
            id: TableId(id),
            placement: Arc::default(),
            size_bytes: bytes as u64,
            key_share: 0.0,
            fetch_samples: Vec::new(),
            weight: 1.0,
            fetches_per_s,
            ongoing_fetches_per_s: fetches_per_s,
            current_fetches_per_s: 0.0,
            has_uncertain_load: false,
            recent_shards: Vec::new(),
            copies: Default::default(),
        });
        let capacity_bytes = (total_bytes * capacity_ratio) as u64 / node_count;
        let build_node = |id| NodeInput {
            id: NodeId(id),
            state: NodeState::Serving,
            capacity_bytes,
            free_bytes: 0,
            has_disk_tier: false,
            has_restarted: false,
            zone_number: id as usize,
            warmed_shards: Default::default(),
            unplanned_tables: Default::default(),
        };
        let mut model = Self {
            nodes: (0..node_count).map(build_node).collect(),
            tables: tables.collect(),
            departures: Departures::new(),
        };
        model.converge();
        model
    }

    /// Returns the bytes that were copied.
    fn converge(&mut self) -> u64 {
        let mut copied_bytes = 0;
        for _ in 0..200 {
            let Some(step_bytes) = self.run_step() else { return copied_bytes };
            copied_bytes += step_bytes;
        }
        panic!("the placement does not converge");
    }

    /// Returns the bytes that were copied, or `None` if nothing changed.
    fn run_step(&mut self) -> Option<u64> {
        let changes =
            plan_placements(&self.nodes, &self.tables, sample_rows, &mut self.departures, true);
        let mut copied_bytes = (!changes.is_empty()).then_some(0)?;
        self.nodes.iter_mut().for_each(|node| node.warmed_shards.clear());
        for (table_id, placement) in changes {
            let table = &mut self.tables[table_id.0 as usize - 1];
            assert!(placement.shards.iter().all(|replicas| {
                self.nodes[replicas[0].0 as usize].state <= NodeState::Draining
            }));
            assert_eq!(placement.shards.len(), 1 + placement.split_row_ids.len());
            assert!(placement.split_row_ids.is_sorted_by(|left, right| left < right));
            for &(shard_index, node_id) in &placement.warming_nodes {
                let first_row_id = placement.get_first_row_id(shard_index).unwrap();
                self.nodes[node_id.0 as usize].warmed_shards.insert((table_id, first_row_id));
                let share = get_shard_share(table, &placement, shard_index);
                copied_bytes += (table.size_bytes as f64 * share) as u64;
            }
            table.placement = Arc::new(placement);
        }
        Some(copied_bytes)
    }

    /// The utilization and the load of each node.
    fn measure_nodes(&self) -> Vec<(f64, f64)> {
        let mut usage = vec![(0.0, 0.0); self.nodes.len()];
        for table in &self.tables {
            for (shard_share, replicas) in iter_shards(table) {
                for index in replicas.iter().map(|id| id.0 as usize) {
                    usage[index].0 += table.size_bytes as f64 * shard_share
                        / self.nodes[index].capacity_bytes as f64;
                    let share = match replicas[..] {
                        [primary, _] if self.nodes[index].has_disk_tier => {
                            f64::from(primary == self.nodes[index].id)
                        }
                        _ => 1.0 / replicas.len() as f64,
                    };
                    usage[index].1 += table.fetches_per_s * shard_share * share;
                }
            }
        }
        usage
    }

    fn count_copies(&self) -> Vec<usize> {
        self.tables
            .iter()
            .map(|table| table.placement.shards.iter().map(Vec::len).min().unwrap())
            .collect()
    }

    fn assert_within_capacity(&self) {
        let usage = self.measure_nodes();
        assert!(usage.iter().all(|(utilization, _)| *utilization <= 1.0), "{usage:?}");
    }
}

#[test]
fn uneven_load_is_balanced_within_a_tenth_at_every_cluster_size() {
    for node_count in [3, 4, 16, 64, 100] {
        let fetches_per_s = 20_000.0 * node_count as f64;
        let model = Model::new(node_count, 4.0, 2400, fetches_per_s);
        let max_load = model.measure_nodes().iter().map(|(_, load)| *load).fold(0.0, f64::max);
        assert!(max_load <= 1.1 * 20_000.0, "{node_count} nodes: {max_load}");
        assert!(model.count_copies().iter().all(|count| *count >= 2));
        model.assert_within_capacity();
    }
}

#[test]
fn only_hot_table_is_on_every_node_if_the_budget_allows() {
    assert_eq!(Model::new(3, 8.0, 1, 50_000.0).count_copies(), [3]);
    assert_eq!(Model::new(3, 8.0, 1, 100.0).count_copies(), [2]);
}

#[test]
fn similar_tables_do_not_move_between_nodes_that_differ_by_one_copy() {
    let mut model = Model::new(3, 8.0, 2, 0.0);
    for (index, table) in (0..).zip(&mut model.tables) {
        table.placement = Arc::new(TablePlacement::from_replicas(vec![NodeId(index), NodeId(2)]));
        table.size_bytes = (100 + index) * GIB;
    }
    model.nodes[2].capacity_bytes -= 100 * GIB;
    assert_eq!(model.converge(), 0);
}

#[test]
fn only_table_does_not_move_to_an_empty_node_because_of_its_own_overhead() {
    let mut model = Model::new(3, 8.0, 1, 100.0);
    for node_id in &model.tables[0].placement.shards[0] {
        model.nodes[node_id.0 as usize].capacity_bytes -= 500 * GIB;
    }
    assert_eq!(model.converge(), 0);
}

#[test]
fn copies_of_a_hot_table_are_dropped_only_while_rebalancing() {
    let mut model = Model::new(8, 16.0, 1, 50_000.0);
    assert_eq!(model.count_copies(), [8]);
    model.tables[0].fetches_per_s = 0.0;
    assert_eq!(
        plan_placements(&model.nodes, &model.tables, sample_rows, &mut Departures::new(), false),
        []
    );
    model.converge();
    assert_eq!(model.count_copies(), [2]);
}

#[test]
fn small_budget_gives_second_copies_to_the_hottest_bytes() {
    let model = Model::new(3, 1.3, 2400, 6000.0);
    let copy_counts = model.count_copies();
    assert_eq!((copy_counts[0], copy_counts[2399]), (2, 1));
    model.assert_within_capacity();
}

#[test]
fn full_cluster_adds_only_the_copies_that_hot_tables_need() {
    let mut model = Model::new(4, 0.7, 2400, 100.0);
    assert!(model.count_copies().iter().all(|count| *count == 1));
    model.tables[1000].fetches_per_s = 50_000.0;
    model.converge();
    let copy_counts = model.count_copies();
    assert_eq!((copy_counts[1000], copy_counts.iter().sum()), (4, 2403));
}

#[test]
fn every_table_has_two_copies_with_a_tenth_of_the_capacity_to_spare() {
    for node_count in [3, 4, 16] {
        let model = Model::new(node_count, 2.2, 2400, 1000.0 * node_count as f64);
        assert!(model.count_copies().iter().all(|count| *count == 2), "{node_count} nodes");
        model.assert_within_capacity();
    }
}

#[test]
fn disk_tier_gives_a_third_copy_to_a_table_that_would_overload_its_primary() {
    let mut model = Model::new(16, 4.0, 2400, 320_000.0);
    let is_busy = |table: &TableInput| (5500.0..15_000.0).contains(&table.fetches_per_s);
    let index = model.tables.iter().position(is_busy).unwrap() + 1;
    assert_eq!(model.count_copies()[index], 2);
    model.nodes.iter_mut().for_each(|node| node.has_disk_tier = true);
    model.converge();
    assert_eq!((model.count_copies()[index], model.count_copies()[100]), (3, 2));
}

#[test]
fn large_table_that_becomes_hot_displaces_smaller_second_copies() {
    let mut model = Model::new(4, 1.8, 2400, 1000.0);
    let fetches_per_s = std::mem::take(&mut model.tables[0].fetches_per_s);
    model.tables.iter_mut().for_each(|table| table.placement = Arc::default());
    model.converge();
    assert_eq!(model.count_copies()[0], 1);
    model.tables[0].fetches_per_s = fetches_per_s;
    model.converge();
    assert_eq!(model.count_copies()[0], 2);
    model.assert_within_capacity();
}

#[test]
fn nodes_that_stand_in_for_an_unreachable_one_drop_second_copies_to_fit() {
    let mut model = Model::new(4, 1.7, 2400, 1000.0);
    model.nodes[0].state = NodeState::Unreachable;
    assert_eq!(model.converge(), 0);
    model.assert_within_capacity();
}

#[test]
fn small_node_is_not_overfilled_with_second_copies() {
    let mut model = Model::new(2, 4.0, 2400, 1000.0);
    model.nodes[1].capacity_bytes /= 4;
    model.converge();
    model.assert_within_capacity();
}

#[test]
fn tables_of_one_node_have_their_other_copies_on_every_other_node() {
    let model = Model::new(4, 3.0, 2400, 1000.0);
    let shards = model.tables.iter().map(|table| &table.placement.shards[0]);
    let node_ids: Vec<_> = shards.filter(|ids| ids.contains(&NodeId(0))).flatten().collect();
    for node_id in (1..4).map(NodeId) {
        let table_count = node_ids.iter().filter(|id| ***id == node_id).count();
        assert!((300..500).contains(&table_count), "node {node_id} shares {table_count} tables");
    }
}

#[test]
fn load_is_balanced_within_a_tenth_when_primaries_answer_alone() {
    for node_count in [3, 4, 16, 64] {
        let mut model = Model::new(node_count, 4.0, 2400, 20_000.0 * node_count as f64);
        model.nodes.iter_mut().for_each(|node| node.has_disk_tier = true);
        model.converge();
        let max_load = model.measure_nodes().iter().map(|(_, load)| *load).fold(0.0, f64::max);
        assert!(max_load <= 1.1 * 20_000.0, "{node_count} nodes: {max_load}");
    }
}

#[test]
fn first_copies_leave_a_node_that_they_overfill_although_second_copies_fill_the_others() {
    for table_count in [25, 2400] {
        let mut model = Model::new(3, 2.1, table_count, 1000.0);
        let measure_first_copies = |model: &Model, node: &NodeInput| {
            let measure_table = |table: &TableInput| {
                let shards = iter_shards(table).filter(|(_, ids)| ids[0] == node.id);
                (table.size_bytes as f64 * shards.map(|shard| shard.0).sum::<f64>()) as u64
            };
            model.tables.iter().map(measure_table).sum::<u64>()
        };
        model.nodes.iter_mut().for_each(|node| node.capacity_bytes = 550 * GIB);
        model.nodes[0].capacity_bytes = measure_first_copies(&model, &model.nodes[0]) / 10 * 9;
        model.converge();
        for node in &model.nodes {
            let utilization =
                measure_first_copies(&model, node) as f64 / node.capacity_bytes as f64;
            assert!(utilization <= 0.9, "{table_count} tables, node {}: {utilization}", node.id);
        }
        model.assert_within_capacity();
    }
}

#[test]
fn tables_in_use_are_spread_over_a_cluster_that_is_smaller_than_the_data() {
    let mut model = Model::new(3, 0.55, 16, 0.0);
    for (tables, node_id) in model.tables.chunks_mut(2).zip([0, 0, 0, 1, 1, 1, 2, 2]) {
        for table in tables {
            table.placement = Arc::new(TablePlacement::from_replicas(vec![NodeId(node_id)]));
            table.size_bytes = 125 * GIB / 2;
        }
    }
    assert_eq!(model.converge(), 0);
    for indexes in [[6, 7, 8, 9], [0, 1, 2, 3], [12, 13, 14, 15]] {
        model.tables.iter_mut().for_each(|table| table.ongoing_fetches_per_s = 0.5);
        for (index, fetches_per_s) in indexes.into_iter().zip([5e3, 5e3, 250e3, 250e3]) {
            model.tables[index].ongoing_fetches_per_s = fetches_per_s;
        }
        let list_hottest =
            |model: &Model| [2, 3].map(|it| model.tables[indexes[it]].placement.clone());
        let hottest_placements = list_hottest(&model);
        assert!(model.converge() <= 125 * GIB);
        assert_eq!(list_hottest(&model), hottest_placements);
        let shards = indexes.iter().flat_map(|&index| &model.tables[index].placement.shards);
        let mut shard_counts = [0; 3];
        shards.flatten().for_each(|node_id| shard_counts[node_id.0 as usize] += 1);
        assert!(shard_counts.iter().all(|count| *count <= 2), "{shard_counts:?}");
    }
}

#[test]
fn bytes_are_balanced_in_a_cluster_that_nearly_holds_the_tables_in_use() {
    let mut model = Model::new(3, 0.95, 25, 400_000.0);
    let node_ids = [0, 1, 1, 0].into_iter().chain(std::iter::repeat(2));
    for (table, node_id) in model.tables.iter_mut().zip(node_ids) {
        let shards = vec![vec![NodeId(node_id)]];
        table.placement = Arc::new(TablePlacement { shards, ..Default::default() });
        table.fetches_per_s = 100.0;
    }
    assert!(model.measure_nodes()[2].0 > 1.5);
    model.converge();
    let usage = model.measure_nodes();
    assert!(usage.iter().all(|(utilization, _)| *utilization < 1.25), "{usage:?}");
}

#[test]
fn light_load_on_one_large_table_after_another_moves_none() {
    let mut model = Model::new(3, 2.6, 4, 0.0);
    model.nodes.iter_mut().for_each(|node| node.has_disk_tier = true);
    for table in &mut model.tables {
        table.placement = Arc::new(TablePlacement {
            shards: vec![vec![NodeId(table.id.0 % 3), NodeId((table.id.0 + 1) % 3)]],
            ..Default::default()
        });
    }
    model.converge();
    for index in (0..4).rev() {
        model.tables[index].fetches_per_s = 1500.0;
        assert_eq!(model.converge(), 0, "table {index}");
        model.tables[index].fetches_per_s /= 2.0;
        model.tables.iter_mut().skip(index + 1).for_each(|table| table.fetches_per_s = 0.0);
    }
}

#[test]
fn table_that_is_too_large_for_a_node_is_split() {
    let model = Model::new(16, 3.0, 2, 1000.0);
    assert!(model.tables[0].placement.shards.len() >= 8);
    assert_eq!(model.count_copies(), [2, 2]);
    model.assert_within_capacity();
}

#[test]
fn unreachable_node_is_replaced_only_once_it_is_lost_and_only_within_the_budget() {
    let mut model = Model::new(3, 2.4, 2400, 200_000.0);
    model.nodes[0].state = NodeState::Unreachable;
    assert_eq!(model.converge(), 0);

    model.nodes[0].state = NodeState::Lost;
    assert!(model.converge() > 0);
    model.assert_within_capacity();
    // It stays listed only as the second copy of the shards that found no room.
    for replicas in model.tables.iter().flat_map(|table| &table.placement.shards) {
        assert!(!replicas.contains(&NodeId(0)) || matches!(replicas[..], [_, NodeId(0)]));
    }
    let usage = model.measure_nodes();
    assert!(usage[1..].iter().all(|(utilization, _)| *utilization > 0.9), "{usage:?}");
}

#[test]
fn joining_or_draining_node_moves_about_its_own_share() {
    let mut model = Model::new(16, 4.0, 2400, 320_000.0);
    let share_bytes = 2 * 1000 * GIB / 16;
    model.nodes.push(NodeInput { id: NodeId(16), zone_number: 16, ..model.nodes[0].clone() });
    let copied_bytes = model.converge();
    assert!(copied_bytes < 2 * share_bytes, "{copied_bytes} of {share_bytes}");
    assert!(model.measure_nodes()[16].1 > 10_000.0);

    model.nodes[3].state = NodeState::Draining;
    let copied_bytes = model.converge();
    assert!(copied_bytes < 2 * share_bytes, "{copied_bytes} of {share_bytes}");
    assert_eq!(model.measure_nodes()[3], (0.0, 0.0));
    assert!(model.count_copies().iter().all(|count| *count >= 2));
}
