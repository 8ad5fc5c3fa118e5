//! Tables with several shards.

use pennon_core::{
    DataFile, FileLocation, Fragment, FragmentId, FragmentState, KeySlice, RowIdSequence,
    TableState,
};

use super::*;

fn assert_even(values: impl Iterator<Item = f64>, tolerance: f64) {
    let values: Vec<_> = values.collect();
    let mean = values.iter().sum::<f64>() / values.len() as f64;
    assert!(values.iter().all(|value| (value / mean - 1.0).abs() <= tolerance), "{values:?}");
}

#[test]
fn table_of_under_half_a_node_keeps_one_shard() {
    let model = Model::new(4, 8.2, 1, 1000.0);
    assert_eq!(model.tables[0].placement.shards.len(), 1);
}

#[test]
fn large_table_has_small_shards_and_uses_every_node_evenly() {
    for (node_count, fetches_per_s) in [(6, 1000.0), (6, 60_000.0), (16, 1000.0), (16, 160_000.0)] {
        let mut model = Model::new(node_count, 2.5, 1, fetches_per_s);
        model.nodes.iter_mut().for_each(|node| node.has_disk_tier = true);
        model.converge();
        let (table, capacity_bytes) = (&model.tables[0], model.nodes[0].capacity_bytes as f64);
        assert!(
            iter_shards(table).all(|it| it.0 * (table.size_bytes as f64) < capacity_bytes / 16.0)
        );
        assert_eq!(model.count_copies(), [2]);
        assert_even(model.measure_nodes().into_iter().map(|usage| usage.0), 0.25);
        assert_even(model.measure_nodes().into_iter().map(|usage| usage.1), 0.25);
    }
}

#[test]
fn split_changes_the_nodes_of_no_row_before_a_copy_is_warm() {
    let mut model = Model::new(6, 13.0, 1, 1000.0);
    let replicas = model.tables[0].placement.shards[0].clone();
    model.tables[0].size_bytes *= 2;
    model.run_step();
    let shards = &model.tables[0].placement.shards;
    assert!(shards.len() > 16);
    assert!(shards.iter().all(|ids| replicas.iter().all(|id| ids.contains(id))), "{shards:?}");
}

#[test]
fn bulk_load_fills_new_tails_on_all_nodes_and_copies_little() {
    let mut model = Model::new(6, 2.5, 1, 0.0);
    let table = &mut model.tables[0];
    (table.size_bytes, table.placement) = (0, Arc::default());
    let mut copied_bytes = 0;
    for _ in 0..250 {
        model.tables[0].size_bytes += 4 * GIB;
        copied_bytes += model.run_step().unwrap_or(0);
        model.assert_within_capacity();
    }
    // Of 2,000 GiB in two copies, 420 are on two nodes at the first split.
    assert!(copied_bytes < 450 * GIB, "{} GiB", copied_bytes / GIB);
    assert_even(model.measure_nodes().into_iter().map(|usage| usage.0), 0.25);
}

#[test]
fn hot_range_is_split_off_and_copied_without_the_rest_of_its_shard() {
    let mut model = Model::new(6, 2.5, 1, 1000.0);
    let table = &mut model.tables[0];
    let hot_row_id = RowId(table.size_bytes / ROW_BYTES - 1);
    (table.fetches_per_s, table.fetch_samples) = (60_000.0, vec![(hot_row_id, 1.0)]);
    let old_share = iter_shards(table).nth(table.placement.get_shard_index(hot_row_id) as usize);
    let old_share = old_share.unwrap().0;
    model.converge();
    let table = &model.tables[0];
    let shard_index = table.placement.get_shard_index(hot_row_id);
    let (share, replicas) = iter_shards(table).nth(shard_index as usize).unwrap();
    assert!(share < old_share / 3.0, "{share} of {old_share}");
    assert_eq!(replicas.len(), 6);
}

#[test]
fn hot_table_is_split_only_if_its_copies_do_not_fit() {
    for (other_gib, expected) in [(0, false), (2900, true)] {
        let mut model = Model::new(8, 4.0, 40, 0.0);
        model.tables.iter_mut().for_each(|table| {
            (table.size_bytes, table.placement) = (other_gib * GIB / 39, Arc::default());
        });
        (model.tables[0].size_bytes, model.tables[0].fetches_per_s) = (200 * GIB, 80_000.0);
        model.converge();
        assert_eq!(model.tables[0].placement.is_sharded(), expected);
        let max_load = model.measure_nodes().iter().map(|(_, load)| *load).fold(0.0, f64::max);
        assert!(max_load <= 1.25 * 10_000.0, "{max_load}");
    }
}

#[test]
fn node_whose_capacity_dips_splits_no_shard() {
    let mut model = Model::new(6, 4.0, 1, 1000.0);
    let split_row_ids = model.tables[0].placement.split_row_ids.clone();
    model.nodes[2].capacity_bytes /= 4;
    model.run_step();
    assert_eq!(model.tables[0].placement.split_row_ids, split_row_ids);
}

#[test]
fn large_keys_leave_shard_0_for_shards_on_all_nodes() {
    let mut model = Model::new(6, 6.0, 1, 1000.0);
    (0..).zip(&mut model.nodes).for_each(|(index, node)| node.zone_number = index % 3);
    model.converge();
    assert!(!model.tables[0].placement.has_key_shards());
    let home_ids = model.tables[0].placement.get_replicas(0).to_vec();
    model.tables[0].key_share = 0.4;
    model.run_step();
    let placement = &model.tables[0].placement;
    for shard_index in KeySlice::iter_all().map(|slice| placement.get_key_shard_index(slice)) {
        assert_eq!(placement.get_replicas(shard_index).len(), 2);
        assert!(home_ids.iter().all(|id| placement.is_holder(shard_index, *id)));
    }
    model.converge();
    let placement = &model.tables[0].placement;
    let measure_share = |node: &NodeInput| {
        let shares = iter_shards(&model.tables[0]).filter(|it| it.1.contains(&node.id));
        let slices = placement.list_key_slices(node.id);
        0.6 * shares.map(|it| it.0).sum::<f64>() + 0.4 * slices.iter().count() as f64 / 64.0
    };
    assert_even(model.nodes.iter().map(measure_share), 0.25);
    let count_slices = |node: &NodeInput| placement.list_key_slices(node.id).iter().count() as f64;
    assert_even(model.nodes.iter().map(count_slices), 0.3);
}

#[test]
fn shards_whose_rows_are_gone_are_joined() {
    let mut model = Model::new(6, 2.5, 1, 1000.0);
    let shard_count = model.tables[0].placement.shards.len();
    model.tables[0].size_bytes /= 4;
    model.converge();
    assert!(model.tables[0].placement.shards.len() <= shard_count / 4 + 3);
}

#[test]
fn stored_placement_by_blocks_of_row_ids_is_replaced() {
    let mut model = Model::new(4, 3.0, 1, 1000.0);
    let shards = vec![vec![NodeId(0), NodeId(1)], vec![NodeId(2), NodeId(3)]];
    let warming_nodes = vec![(1, NodeId(0))];
    model.tables[0].placement =
        Arc::new(TablePlacement { shards, warming_nodes, ..Default::default() });
    model.converge();
    assert!(model.tables[0].placement.is_sharded());
    model.assert_within_capacity();
}

#[test]
fn sparse_row_ids_give_shards_of_equal_bytes() {
    let mut head = TableState::new_uncommitted(TableId(1));
    let first_row_ids = [0, 7 << 32, 8 << 32, 3 << 40];
    for (id, first_row_id) in (0..).map(FragmentId).zip(first_row_ids) {
        let (file_id, lance_metadata, lineage) = Default::default();
        let (location, size_bytes) = (FileLocation::Standalone, 250 * GIB);
        let fragment = Fragment {
            id,
            physical_row_count: 1 << 20,
            files: vec![DataFile { id: file_id, location, size_bytes, lance_metadata }],
            row_ids: RowIdSequence::from_range(first_row_id..first_row_id + (1 << 20)),
            lineage,
            lance_metadata: Default::default(),
        };
        head.fragments.insert(id, FragmentState { fragment: fragment.into(), deletions: None });
    }
    let Model { nodes, mut tables, mut departures } = Model::new(6, 2.5, 1, 1000.0);
    tables[0].placement = Arc::default();
    let sample_rows = |_: &_| RowSamples::new(&head, &TablePlacement::default());
    let (_, placement) = &plan_placements(&nodes, &tables, sample_rows, &mut departures, true)[0];
    let mut row_counts = vec![0.0; placement.shards.len()];
    for row_id in first_row_ids.into_iter().flat_map(|id| (id..id + (1 << 20)).step_by(64)) {
        row_counts[placement.get_shard_index(RowId(row_id)) as usize] += 1.0;
    }
    assert!(row_counts.len() > 64);
    assert_even(row_counts.into_iter(), 0.05);
}

#[test]
fn tables_of_a_quarter_node_get_second_copies_beside_the_shards_of_a_large_one() {
    for (capacity_ratio, zone_count) in [(2.2, 6), (2.2, 3), (2.25, 3), (2.3, 3), (2.4, 3)] {
        let mut model = Model::new(6, capacity_ratio, 20, 0.0);
        for (index, node) in (0..).zip(&mut model.nodes) {
            (node.zone_number, node.has_disk_tier) = (index % zone_count, true);
        }
        model.tables.iter_mut().for_each(|table| table.placement = Arc::default());
        // The tables are loaded together, so the small ones are complete first.
        for loaded_gib in (0..=840).step_by(20) {
            for table in &mut model.tables {
                let size_bytes = 833 * GIB / table.id.0.pow(3);
                table.size_bytes = size_bytes.min(loaded_gib * GIB);
            }
            model.run_step();
        }
        model.converge();
        assert_eq!(model.count_copies(), [2; 20], "{capacity_ratio}: {:?}", model.measure_nodes());
        // A copy that was lost returns too.
        let primary_id = model.tables[1].placement.get_primary().unwrap();
        model.tables[1].placement = Arc::new(TablePlacement::from_replicas(vec![primary_id]));
        let size_bytes = std::mem::take(&mut model.tables[1].size_bytes);
        model.converge();
        model.tables[1].placement = Arc::new(TablePlacement::from_replicas(vec![primary_id]));
        model.tables[1].size_bytes = size_bytes;
        model.converge();
        assert_eq!(model.count_copies(), [2; 20], "{capacity_ratio}: {:?}", model.measure_nodes());
        model.assert_within_capacity();
    }
}
