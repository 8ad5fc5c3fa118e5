//! Copies in different zones.

use std::collections::BTreeSet;

use super::*;

impl Model {
    fn assign_zones(&mut self, zone_count: usize) {
        (0..).zip(&mut self.nodes).for_each(|(index, node)| node.zone_number = index % zone_count);
    }

    /// The shards whose copies could be in more of `zone_count` zones.
    fn count_violations(&self, zone_count: usize) -> usize {
        let is_violation = |replicas: &&Vec<NodeId>| {
            let zones = replicas.iter().map(|id| self.nodes[id.0 as usize].zone_number);
            zones.collect::<BTreeSet<_>>().len() < replicas.len().min(zone_count)
        };
        self.tables.iter().flat_map(|table| &table.placement.shards).filter(is_violation).count()
    }

    /// Converges, and checks after each step that no shard has lost a copy or a zone.
    fn converge_in_zones(&mut self, zone_count: usize) {
        let mut violation_count = self.count_violations(zone_count);
        for _ in 0..200 {
            if self.run_step().is_none() {
                return assert_eq!(violation_count, 0);
            }
            assert!(self.count_copies().iter().all(|count| *count >= 2));
            assert!(self.count_violations(2) <= violation_count);
            violation_count = self.count_violations(zone_count);
        }
        panic!("the placement does not converge");
    }
}

#[test]
fn copy_in_the_zone_of_another_serves_until_its_replacement_is_warm() {
    for (zone_count, table_count) in [(2, 2400), (3, 2400), (3, 2)] {
        let mut model = Model::new(6, 3.0, table_count, 60_000.0);
        model.assign_zones(zone_count);
        assert!(model.count_violations(zone_count) > 0);
        model.converge_in_zones(zone_count);
        model.assert_within_capacity();
    }
}

#[test]
fn copies_are_added_and_moved_only_into_different_zones() {
    for (node_count, zone_count, table_count) in [(6, 2, 2400), (12, 3, 2400), (6, 3, 2)] {
        let mut model = Model::new(node_count, 4.0, table_count, 20_000.0 * node_count as f64);
        model.assign_zones(zone_count);
        model.tables.iter_mut().for_each(|table| table.placement = Arc::default());
        while model.run_step().is_some() {
            assert_eq!(model.count_violations(2), 0);
        }
        let max_load = model.measure_nodes().iter().map(|(_, load)| *load).fold(0.0, f64::max);
        assert!(max_load <= 1.1 * 20_000.0, "{node_count} nodes: {max_load}");

        model.nodes.push(NodeInput { id: NodeId(node_count), ..model.nodes[0].clone() });
        model.converge_in_zones(zone_count);
        assert!(model.measure_nodes()[node_count as usize].1 > 10_000.0);
        model.nodes[1].state = NodeState::Draining;
        model.converge_in_zones(zone_count);
        assert_eq!(model.measure_nodes()[1], (0.0, 0.0));
    }
}

#[test]
fn lost_zone_leaves_two_copies_in_the_last_zone_until_it_returns() {
    let mut model = Model::new(4, 5.0, 2400, 1000.0);
    model.assign_zones(2);
    model.converge();
    let set_state = |model: &mut Model, state| {
        model.nodes.iter_mut().filter(|it| it.zone_number == 0).for_each(|it| it.state = state)
    };
    set_state(&mut model, NodeState::Lost);
    model.converge();
    assert!(model.count_copies().iter().all(|count| *count == 2));
    assert_eq!(model.measure_nodes()[0], (0.0, 0.0));
    set_state(&mut model, NodeState::Serving);
    model.converge_in_zones(2);
}

#[test]
fn lost_zone_that_returns_keeps_the_copies_that_were_not_replaced() {
    let mut model = Model::new(15, 2.8, 2400, 20_000.0);
    model.assign_zones(3);
    model.converge();
    let set_state = |model: &mut Model, state| {
        model.nodes.iter_mut().filter(|it| it.zone_number == 0).for_each(|it| it.state = state)
    };
    set_state(&mut model, NodeState::Lost);
    model.run_step();
    assert!(model.tables.iter().any(|table| !table.placement.warming_nodes.is_empty()));
    model.nodes.iter_mut().for_each(|node| node.warmed_shards.clear());
    let lost_usage = model.measure_nodes()[0].0;
    assert!(lost_usage > 0.5, "{lost_usage}");

    set_state(&mut model, NodeState::Serving);
    model.run_step();
    // The copies that hot shards need for their load may have displaced a few.
    let single_count = model.count_copies().iter().filter(|count| **count < 2).count();
    assert!(single_count < 2400 / 20, "{single_count}");
    assert!(model.measure_nodes()[0].0 >= lost_usage * 0.9);
    model.converge();
    assert_eq!((model.count_violations(3), model.count_copies().into_iter().min()), (0, Some(2)));
}

#[test]
fn no_shard_moves_for_balance_until_a_restarted_node_is_warm() {
    let mut model = Model::new(6, 4.0, 2400, 120_000.0);
    model.nodes.push(NodeInput { id: NodeId(6), zone_number: 6, ..model.nodes[0].clone() });
    model.nodes[0].has_restarted = true;
    let count_moves = |model: &Model| {
        // A hot table gets further copies as the mean load falls.
        let entries = model.tables[100..].iter().flat_map(|table| &table.placement.warming_nodes);
        entries.filter(|entry| entry.1 != NodeId(0)).count()
    };
    for _ in 0..3 {
        model.run_step();
        assert_eq!(count_moves(&model), 0);
        model.nodes[0].has_restarted = false;
        model.nodes[0].warmed_shards.clear();
    }
    for table in &model.tables {
        if table.placement.warming_nodes.contains(&(0, NodeId(0))) {
            model.nodes[0].warmed_shards.insert((table.id, RowId(0)));
        }
    }
    model.converge();
    assert!(model.measure_nodes()[6].1 > 10_000.0);
}
