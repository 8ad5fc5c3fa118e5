//! Checks the index against a model of every version of random histories.

mod cache;
mod model;
mod simulation;

use pennon_core::{DataFile, FileId, FileLocation, FragmentId, Version};
use pennon_index::{IndexGap, MAX_RUN_ROW_COUNT, RowIndex};

use crate::{model::encode_keys, simulation::Simulation};

/// Set it to run more seeds than CI does.
const SEED_COUNT_VARIABLE: &str = "PENNON_INDEX_SEED_COUNT";

#[test]
fn index_gives_the_rows_of_every_version_under_eviction_and_restarts() {
    let seed_count = std::env::var(SEED_COUNT_VARIABLE).map_or(24, |count| count.parse().unwrap());
    let (mut repeated_probe_count, mut incomplete_directory_count) = (0, 0);
    let mut excluded_key_count = 0;
    for seed in 0..seed_count {
        println!("seed {seed}");
        let mut simulation = Simulation::new(seed, seed % 4 != 0);
        (0..300).for_each(|_| simulation.run_step());
        excluded_key_count += simulation.excluded_key_count;
        repeated_probe_count += simulation.repeated_probe_count;
        incomplete_directory_count += simulation.cache.lock().unwrap().incomplete_directory_count;
    }
    assert!(repeated_probe_count > 0 && incomplete_directory_count > 0 && excluded_key_count > 0);
}

#[test]
fn index_gives_the_rows_of_every_version_after_deltas_without_undo_entries() {
    for seed in 0..12 {
        println!("seed {seed}");
        let mut simulation = Simulation::new(seed, seed % 4 != 0);
        simulation.truncation_interval = 1 + seed % 5;
        (0..300).for_each(|_| simulation.run_step());
    }
}

#[test]
fn index_gives_the_rows_of_every_version_with_sliced_runs_and_mixed_residency() {
    for seed in 0..12 {
        println!("seed {seed}");
        let mut simulation = Simulation::new(seed, seed % 4 != 0);
        for step in 0..300 {
            // As when the keys are partitioned while the table is in use.
            simulation.cache.lock().unwrap().is_sliced = step >= 50 * (seed % 6);
            if step % 5 == 0 {
                simulation.mix_residency();
            }
            simulation.run_step();
        }
    }
}

#[test]
fn index_gives_the_rows_of_every_version_with_sequences_of_keys() {
    let mut sequential_key_count = 0;
    for seed in 0..24 {
        println!("seed {seed}");
        let mut simulation = Simulation::new(seed, seed % 4 != 0);
        simulation.table.has_sequences = true;
        simulation.cache.lock().unwrap().is_sliced = seed % 3 == 0;
        for step in 0..300 {
            if step % 20 == seed {
                simulation.mix_residency();
            }
            simulation.run_step();
            let row_count = simulation.index.get_locator().get_live_row_count() as usize;
            sequential_key_count += row_count - simulation.index.count_listed_keys();
        }
    }
    assert!(sequential_key_count > 24 * 300 * 100, "{sequential_key_count}");
}

#[test]
fn lookup_in_slices_reads_one_directory_for_each_of_ascending_keys() {
    let mut simulation = Simulation::new(1, true);
    simulation.cache.lock().unwrap().is_sliced = true;
    simulation.index.start_paging_keys();
    // The offsets of the first fragment take more than 16 bits.
    for keys in std::iter::once(0..70_000).chain((35..50).map(|it| 2000 * it..2000 * (it + 1))) {
        let delta = simulation.table.write_rows(&Vec::from_iter(keys), &[], true);
        simulation.apply_delta(&delta);
        simulation.get_reader().merge_directories(1 << 20);
    }
    // Even keys are integers.
    let keys = [4, 69_002, 80_002, 100_000];
    let rows = simulation.look_up_keys(&keys, None, |_| {}).unwrap();
    assert_eq!(rows, simulation.list_expected_rows(&keys, simulation.index.get_version()));
    let cache = simulation.cache.lock().unwrap();
    assert_eq!((cache.record_read_count, cache.run_build_count), (3 + 3, 0));
}

#[test]
fn truncation_releases_exactly_the_fragments_that_left_the_head() {
    let mut simulation = Simulation::new(1, true);
    (0..300).for_each(|_| simulation.run_step());
    simulation.index.skip_pending_compactions();
    let head = simulation.table.history.get_head();
    simulation.index.truncate_before(head.version);
    let locator = simulation.index.get_locator();
    for fragment_id in (0..head.next_fragment_id.0).map(FragmentId) {
        let is_in_head = head.fragments.contains_key(&fragment_id);
        assert_eq!(locator.find_fragment(fragment_id).is_some(), is_in_head, "{fragment_id}");
        assert!(is_in_head || !simulation.index.is_paged(fragment_id), "{fragment_id}");
    }
    assert_eq!(locator.get_live_row_count(), head.count_live_rows());
}

#[test]
fn fragment_is_prunable_once_a_twelfth_of_its_rows_have_expired() {
    let mut simulation = Simulation::new(1, true);
    simulation.table.written_files.push(DataFile {
        id: FileId(Default::default()),
        location: FileLocation::External { path: "rows.lance".into() },
        size_bytes: 1 << 20,
        lance_metadata: Default::default(),
    });
    for (keys, is_prunable) in [(0..120, false), (0..9, false), (9..10, true)] {
        let delta = simulation.table.write_rows(&Vec::from_iter(keys), &[], true);
        simulation.apply_delta(&delta);
        simulation.index.truncate_before(delta.version);
        assert_eq!(simulation.index.get_locator().has_prunable_fragment(), is_prunable);
    }
}

#[test]
fn compacted_source_that_no_version_reads_is_released_at_once() {
    let mut simulation = Simulation::new(1, true);
    for keys in [&[1, 2][..], &[3], &[1]] {
        let delta = simulation.table.write_rows(keys, &[], true);
        simulation.apply_delta(&delta);
    }
    simulation.table.advance_compaction();
    let delta = simulation.table.advance_compaction().unwrap();
    simulation.apply_delta(&delta);
    simulation.index.skip_pending_compactions();
    let is_held = |id| simulation.index.get_locator().find_fragment(FragmentId(id)).is_some();
    assert_eq!([0, 1, 2, 3].map(is_held), [true, false, false, true]);
}

/// A table of `commit_count` bulk appends of `row_count` consecutive keys, with its directories.
fn load_large_table(commit_count: i64, row_count: i64) -> Simulation {
    let mut simulation = Simulation::new(1, true);
    simulation.index.start_paging_keys();
    for first_key in (0..commit_count).map(|index| index * row_count) {
        let keys = Vec::from_iter(first_key..first_key + row_count);
        let delta = simulation.table.write_rows(&keys, &[], true);
        simulation.apply_delta(&delta);
        simulation.get_reader().merge_directories(1 << 20);
    }
    simulation
}

#[test]
fn lookup_reads_few_records_however_many_runs_the_table_has() {
    let mut simulation = load_large_table(60, 1100);
    let keys = [5, 20_001, 40_002, 65_999, 66_001];
    let rows = simulation.look_up_keys(&keys, None, |_| {}).unwrap();
    assert_eq!(rows, simulation.list_expected_rows(&keys, simulation.index.get_version()));
    // One bucket of one directory for each key, and one of a run for each key that is present.
    assert_eq!(simulation.cache.lock().unwrap().record_read_count, 5 + 4);
    assert!(simulation.index.get_resident_key_bytes() < 1024);
}

#[test]
fn keys_that_were_written_together_are_found_without_the_directories() {
    let mut simulation = load_large_table(60, 1100);
    let keys = Vec::from_iter((2100..2150).chain([60_000, 99_999]).chain(2150..2300));
    let rows = simulation.look_up_keys(&keys, None, |_| {}).unwrap();
    assert_eq!(rows, simulation.list_expected_rows(&keys, simulation.index.get_version()));
    // Three samples, the 23 buckets of each of two runs, and the two other keys.
    assert!(simulation.cache.lock().unwrap().record_read_count <= 6 + 2 * 23 + 3);
}

#[test]
fn restart_and_old_versions_build_no_run() {
    let row_count = 4 * i64::from(MAX_RUN_ROW_COUNT) + 5;
    let mut simulation = load_large_table(2, row_count);
    let keys = Vec::from_iter((0..2 * row_count + 1000).step_by(331));
    simulation.index =
        RowIndex::new(simulation.table.history.get_head(), std::sync::Arc::new(1_u64));
    let rows = simulation.look_up_keys(&keys, None, |_| {}).unwrap();
    assert!(rows == simulation.list_expected_rows(&keys, Version(3)));
    simulation.check_snapshot(Version(2), &keys);
    assert_eq!(simulation.cache.lock().unwrap().run_build_count, 0);
}

#[test]
fn loaded_keys_are_found_without_pages_until_they_are_paged_and_swept() {
    let mut simulation = load_large_table(3, 5000);
    let (keys, version) = (encode_keys([7, 14_999, 15_000]), simulation.index.get_version());
    assert_eq!(simulation.index.locate_keys(&keys, version), Err(IndexGap::KeysNotResident));
    simulation.start_key_loads();
    simulation.finish_maintenance();
    let rows = simulation.index.locate_keys(&keys, version).unwrap();
    assert_eq!(Vec::from_iter(rows.iter().map(Option::is_some)), [true, true, false]);
    assert!(!simulation.index.needs_key_sweep());

    simulation.index.start_paging_keys();
    assert!(simulation.index.needs_key_sweep());
    (0..).find(|&shard_index| !simulation.index.sweep_keys(shard_index));
    assert!(simulation.index.get_resident_key_bytes() < 1024);
    assert!(!simulation.index.needs_key_sweep());
}
