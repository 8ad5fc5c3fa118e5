//! Plays random edits and every planned merge on one table of narrow rows, through the leader's rules.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use pennon_core::*;
use pennon_index::RowIndex;
use rand::{RngExt, SeedableRng, rngs::SmallRng, seq::index::sample};

use super::{
    cold_queue::{Urgency, get_urgency},
    planner::{
        MAX_OUTPUT_ROW_COUNT, MAX_SOURCE_COUNT, MIN_SOURCE_COUNT, PlanLimits, create_planner,
        find_merging_shard,
    },
    rewrite::{cut_outputs, list_source_rows},
    row_ranges::{RangeClass, RowRanges},
};

const ROW_BYTES: u64 = 16;
const APPEND_ROW_COUNT: u32 = 100_000;

struct Model {
    random: SmallRng,
    history: TableHistory,
    index: RowIndex,
    placement: TablePlacement,
    /// For each row id, the version of its last write, or `None` once it is deleted.
    versions: Vec<Option<Version>>,
    /// Some earlier values of `versions`.
    pins: BTreeMap<Version, Vec<Option<Version>>>,
    merged_row_count: u64,
}

fn build_files(row_count: u32) -> Vec<DataFile> {
    let (location, size_bytes) = (FileLocation::Standalone, ROW_BYTES * u64::from(row_count));
    vec![DataFile { id: FileId::default(), location, size_bytes, lance_metadata: Bytes::new() }]
}

impl Model {
    fn new(seed: u64) -> Self {
        let mut state = TableState::new_uncommitted(TableId(1));
        Arc::make_mut(&mut state.definition).has_stable_row_ids = true;
        state.version = Version::FIRST;
        Self {
            random: SmallRng::seed_from_u64(seed),
            index: RowIndex::new(&state, Arc::new(0_u64)),
            history: TableHistory::new(state),
            placement: TablePlacement::default(),
            versions: Vec::new(),
            pins: BTreeMap::new(),
            merged_row_count: 0,
        }
    }

    fn commit(&mut self, intent: Intent) {
        let transaction_id = TransactionId::new(1, self.random.random());
        let request = CommitRequest { transaction_id, table_id: TableId(1), intent };
        let delta = Arc::new(resolve_commit(&self.history, &request, 0).unwrap());
        self.history.apply_delta(delta.clone()).unwrap();
        self.index.apply_delta(&delta);
    }

    /// Replaces or deletes the live ones of `edit_count` random rows, and appends `append_count`.
    fn write_rows(&mut self, edit_count: usize, is_delete: bool, append_count: u32) {
        let version = self.history.get_head().version;
        let row_ids = sample(&mut self.random, self.versions.len(), edit_count).into_iter();
        let resolve_row = |row_id: usize| {
            let row_id = RowId(row_id as u64);
            Some(DeletedRow { row_id, address: self.index.get_locator().get_head_address(row_id)? })
        };
        let rows: Vec<_> = row_ids.filter_map(resolve_row).collect();
        for row in &rows {
            self.versions[row.row_id.0 as usize] = (!is_delete).then_some(version.get_next());
        }
        self.versions.extend((0..append_count).map(|_| Some(version.get_next())));
        let mut write =
            WriteIntent { base_version: version, resolved_version: version, ..Default::default() };
        match is_delete {
            true => write.deleted_rows = rows,
            false => write.replaced_rows = (0..).zip(rows).collect(),
        }
        let row_count = write.replaced_rows.len() as u32 + append_count;
        let fragment = NewFragment { files: build_files(row_count), row_count };
        write.fragments.extend((row_count > 0).then_some(fragment));
        self.commit(Intent::Write(write));
    }

    /// Returns false if no merge is due. With `is_racing`, an upsert lands during the merge.
    fn merge_fragments(&mut self, is_racing: bool) -> bool {
        let state = self.history.get_head().clone();
        let ranges = RowRanges::new(&state);
        let find_shard =
            |it: &Fragment| find_merging_shard(&self.placement, ranges.find_base(it).unwrap_or(it));
        let limits = PlanLimits {
            min_source_count: MIN_SOURCE_COUNT,
            max_source_count: MAX_SOURCE_COUNT,
            max_output_bytes: 8 << 20,
            max_row_count: MAX_OUTPUT_ROW_COUNT,
        };
        let plan =
            create_planner(&state, &ranges, |_| false, find_shard, 0, false).take_plan(limits);
        let Some(plan) = plan else { return false };
        let is_base =
            |it: &FragmentState| ranges.classify_fragment(&it.fragment) == RangeClass::Base;
        if is_base(&plan.sources[0]) && !plan.sources.iter().all(is_base) {
            assert_ne!(get_urgency(&plan, Duration::ZERO), Urgency::Deferred);
        }
        let rows = list_source_rows(&plan.sources);
        self.merged_row_count += rows.len() as u64;
        let outputs = cut_outputs(&state, &plan, &rows, Some(&self.placement)).into_iter();
        let fragments = outputs.map(|rows| Fragment {
            id: FragmentId::default(),
            physical_row_count: rows.len() as u32,
            files: build_files(rows.len() as u32),
            row_ids: rows.iter().map(|row| row.row_id).collect(),
            lineage: Lineage {
                created_at: rows.iter().map(|row| row.created_at).collect(),
                last_updated_at: rows.iter().map(|row| row.last_updated_at).collect(),
            },
            lance_metadata: Bytes::new(),
        });
        let intent = Intent::Compaction(CompactionIntent {
            read_version: state.version,
            source_fragment_ids: plan.sources.iter().map(|source| source.fragment.id).collect(),
            fragments: fragments.collect(),
        });
        if is_racing {
            self.write_rows(500, false, 0);
        }
        self.commit(intent);
        if is_racing {
            self.write_rows(500, false, 0);
        }
        while let Some(delta) = self.index.get_pending_compaction().cloned() {
            for FragmentState { fragment, .. } in &delta.change.added_fragments {
                for start in (0..fragment.physical_row_count).step_by(4096) {
                    self.index.move_rows(fragment, start..start + 4096);
                }
            }
            self.index.finish_compaction();
        }
        true
    }

    /// As after the loss of a node, which replays the history from its oldest pin.
    fn rebuild_index(&mut self) {
        let version = self.index.get_locator().get_oldest_version();
        self.index = RowIndex::new(&self.history.get_state(version).unwrap(), Arc::new(0_u64));
        for delta in self.history.iter_deltas_after(version) {
            self.index.apply_delta(&delta);
            self.index.skip_pending_compactions();
        }
    }

    /// Pins the head, checks every row at each pin, and forgets the oldest pin of three.
    fn check_pins(&mut self) {
        self.pins.insert(self.history.get_head().version, self.versions.clone());
        let locator = self.index.get_locator();
        let fragments = locator.iter_pages().map(|pages| pages.fragment);
        let stored_rows: BTreeMap<_, Vec<_>> = fragments
            .map(|it| (it.id, it.row_ids.iter().zip(it.lineage.last_updated_at.iter()).collect()))
            .collect();
        for (&pin, versions) in &self.pins {
            for (row_id, version) in (0..).map(RowId).zip(versions.iter().chain([&None])) {
                let row = (locator.locate_row(row_id, pin))
                    .map(|it| stored_rows[&locator.get_fragment(it).id][it.offset as usize]);
                assert_eq!(row, version.map(|version| (row_id, version)), "at version {pin}");
            }
        }
        if self.pins.len() == 3 {
            self.pins.pop_first();
            let oldest_version = *self.pins.keys().next().unwrap();
            self.index.truncate_before(oldest_version);
            self.history.truncate_before(oldest_version);
        }
    }

    /// The bytes of the row ids, the deletions and the locator's head, for each row id.
    fn measure_bytes_per_row(&self) -> f64 {
        let measure_fragment = |state: &FragmentState| {
            let deletion_bytes = state.deletions.as_ref().map(|it| it.offsets.serialized_size());
            state.fragment.row_ids.get_heap_bytes() + deletion_bytes.unwrap_or(0)
        };
        let locator = self.index.get_locator();
        let size_bytes =
            self.history.get_head().fragments.values().map(measure_fragment).sum::<usize>()
                + (locator.get_size_bytes() - locator.get_history_bytes());
        size_bytes as f64 / self.versions.len() as f64
    }
}

#[test]
fn every_pin_reads_its_rows_through_range_merges_splits_and_rebuilds() {
    for seed in 0..4 {
        println!("seed {seed}");
        let mut model = Model::new(seed);
        (0..4).for_each(|_| model.write_rows(0, false, APPEND_ROW_COUNT));
        for step in 1..=240 {
            match model.random.random_range(0..100) {
                0..2 => model.write_rows(90_000, false, 0),
                2..4 => model.write_rows(0, false, 40_000),
                4..7 => {
                    let row_id = RowId(model.random.random_range(1..model.versions.len() as u64));
                    let split_row_ids = &mut model.placement.split_row_ids;
                    split_row_ids.insert(split_row_ids.partition_point(|it| *it < row_id), row_id);
                }
                7..9 => model.rebuild_index(),
                9..20 => model.write_rows(6000 * seed as usize, true, 0),
                _ => model.write_rows(3000, false, 500 * (seed as u32 % 2)),
            }
            // Without new writes, the merges must come to an end.
            assert!((0..100).any(|index| !model.merge_fragments(index == 0)), "step {step}");
            if step % 40 == 0 {
                model.check_pins();
            }
        }
    }
}

#[test]
fn metadata_stays_small_however_many_rows_are_upserted() {
    let mut model = Model::new(0);
    (0..20).for_each(|_| model.write_rows(0, false, APPEND_ROW_COUNT));
    let (step_count, edit_count, mut max_bytes_per_row) = (1000, 3000, 0.0_f64);
    for _ in 0..step_count {
        model.write_rows(edit_count, false, 0);
        while model.merge_fragments(false) {}
        model.index.truncate_before(model.history.get_head().version);
        model.history.truncate_before(model.history.get_head().version);
        max_bytes_per_row = max_bytes_per_row.max(model.measure_bytes_per_row());
    }
    let amplification = model.merged_row_count as f64 / (step_count * edit_count) as f64;
    let (bytes_per_row, fragment_count) =
        (model.measure_bytes_per_row(), model.history.get_head().fragments.len());
    println!("{max_bytes_per_row} {bytes_per_row} {amplification} {fragment_count}");
    assert!(max_bytes_per_row < 4.5 && amplification < 8.0 && fragment_count < 150);
    model.rebuild_index();
    assert!(model.measure_bytes_per_row() < 1.2 * bytes_per_row);
    model.check_pins();
}
