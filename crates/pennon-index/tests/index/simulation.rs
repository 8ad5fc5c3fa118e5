//! Drives an index as a cache node does, with every step of every task interleaved at random.

use std::sync::{Arc, Mutex};

use futures::executor::block_on;
use pennon_core::*;
use pennon_index::*;
use rand::{RngExt, SeedableRng, rngs::SmallRng, seq::IteratorRandom};

use crate::{
    cache::{CacheReader, ModelCache, list_runs},
    model::{KEY_COUNT, ModelPageKeys, ModelTable, encode_keys},
};

/// The state of the one task that loads or sweeps keys.
enum Maintenance {
    Idle,
    Loading(Vec<KeyLoad>, Vec<(usize, Vec<(KeyDigest, u32)>)>, Option<pennon_index::StagedKeys>),
    Sweeping(usize),
}

/// A row's id, key and value.
type FoundRow = Option<(RowId, (i64, Version))>;

pub struct Simulation {
    random: SmallRng,
    pub table: ModelTable,
    pub index: RowIndex,
    pub cache: Mutex<ModelCache>,
    maintenance: Maintenance,
    /// The lookups that probed runs more than once.
    pub repeated_probe_count: usize,
    pub excluded_key_count: usize,
    /// A version that is a multiple of this truncates the index. 0 matches none.
    pub truncation_interval: u64,
}

impl Simulation {
    pub fn new(seed: u64, has_stable_row_ids: bool) -> Self {
        let table = ModelTable::new(seed, has_stable_row_ids);
        Self {
            random: SmallRng::seed_from_u64(!seed),
            index: RowIndex::new(table.history.get_head(), Arc::new(ModelPageKeys)),
            table,
            cache: Mutex::default(),
            maintenance: Maintenance::Idle,
            repeated_probe_count: 0,
            excluded_key_count: 0,
            truncation_interval: 0,
        }
    }

    pub fn get_reader(&self) -> CacheReader<'_> {
        CacheReader { cache: &self.cache, table: &self.table }
    }

    /// Caches the runs of a bulk write from its keys, as a node does.
    pub fn apply_delta(&mut self, delta: &Arc<Delta>) {
        assert!(RowIndex::can_apply(self.index.get_definition(), delta));
        match delta.version.0.is_multiple_of(self.truncation_interval) {
            true => drop(self.index.apply_delta_and_truncate(delta)),
            false => self.index.apply_delta(delta),
        }
        let mut keys = KeyDigest::iter_written(&delta.change.written_keys);
        let slice = self.get_reader().get_plan_slice();
        for state in self.index.list_keyed_fragments(delta) {
            let runs = list_runs(&state.fragment, slice);
            for run in runs.iter().filter(|_| self.index.is_paged(state.fragment.id)) {
                let entries = run.offsets.clone().zip(&mut keys).map(|(offset, key)| (key, offset));
                let extents = &mut self.cache.lock().unwrap().extents;
                if slice.is_some() {
                    let runs = run.encode_slices(KeySlice::iter_all().collect(), entries);
                    extents.extend(runs.map(|(run, records)| (run.extent_key, records)));
                } else {
                    extents.insert(run.extent_key, run.encode_keys(entries));
                }
            }
        }
    }

    /// One change, and then a check of a recent version and sometimes of any version.
    pub fn run_step(&mut self) {
        if self.random.random_bool(0.01) {
            self.restart_node();
        } else if self.random.random_bool(0.01) {
            self.replace_index();
        }
        self.change_state();
        let version = self.choose_recent_version();
        let is_head = self.random.random_bool(0.3);
        self.check_keys(Some(version).filter(|_| !is_head));
        self.check_row_ids();
        self.check_excluded_keys();
        if self.random.random_bool(0.1) {
            let version = Version(self.random.random_range(1..=self.index.get_version().0));
            self.check_snapshot(version, &Vec::from_iter(0..KEY_COUNT));
        }
    }

    /// Loses everything but the cache, and replays some of the history.
    fn restart_node(&mut self) {
        let first_version = self.choose_recent_version();
        self.index = RowIndex::new(
            &self.table.history.get_state(first_version).unwrap(),
            Arc::new(ModelPageKeys),
        );
        self.maintenance = Maintenance::Idle;
        for delta in self.table.history.iter_deltas_after(first_version) {
            self.index.apply_delta(&delta);
            self.index.skip_pending_compactions();
        }
    }

    /// As after a change of other columns than the key.
    fn replace_index(&mut self) {
        let mut index = RowIndex::new(self.table.history.get_head(), Arc::new(ModelPageKeys));
        index.inherit_keys(&self.index);
        (self.index, self.maintenance) = (index, Maintenance::Idle);
    }

    fn choose_recent_version(&mut self) -> Version {
        let oldest_version = self.index.get_locator().get_oldest_version();
        Version(self.random.random_range(oldest_version.0..=self.index.get_version().0))
    }

    fn change_state(&mut self) {
        let has_stable_row_ids = self.index.get_definition().has_stable_row_ids;
        let mut delta = None;
        match self.random.random_range(0..100) {
            0..36 => delta = Some(self.table.write_random_rows()),
            36..38 => delta = self.table.update_random_row(),
            38..52 if has_stable_row_ids => delta = self.table.advance_compaction(),
            52..66 => self.move_rows(),
            66..88 => self.advance_maintenance(),
            88..92 => self.get_reader().merge_directories(4000),
            92..96 => {
                let mut cache = self.cache.lock().unwrap();
                let evicted_share = self.random.random_range(0..8);
                cache.extents.retain(|key, _| (key.0 >> 64) % 8 >= evicted_share);
            }
            96.. => {
                let version = self.choose_recent_version();
                self.index.truncate_before(version);
            }
            _ => {}
        }
        delta.iter().for_each(|delta| self.apply_delta(delta));
    }

    /// Moves some or all rows of the oldest pending compaction.
    fn move_rows(&mut self) {
        let Some(delta) = self.index.get_pending_compaction().cloned() else { return };
        let is_finished = self.random.random_bool(0.5);
        for fragment in delta.change.added_fragments.iter().map(|state| &state.fragment) {
            let row_count = fragment.physical_row_count / if is_finished { 1 } else { 2 };
            self.index.move_rows(fragment, 0..row_count);
        }
        if is_finished {
            self.index.finish_compaction();
            for &fragment_id in &delta.change.removed_fragment_ids {
                self.index.retire_fragment(fragment_id);
            }
        }
    }

    pub fn start_key_loads(&mut self) {
        self.index.stop_paging_keys();
        self.start_selected_loads(|_| true);
    }

    fn start_selected_loads(&mut self, is_selected: fn(u32) -> bool) {
        let (mut loads, mut steps) = (self.index.list_key_loads(), Vec::new());
        loads.retain(|load| is_selected(load.fragment.physical_row_count));
        for (load_index, load) in loads.iter().enumerate() {
            for run in list_runs(&load.fragment, None) {
                let entries: Vec<_> =
                    run.decode_keys(&self.get_reader().get_run(&run).data).collect();
                steps.extend(entries.chunks(500).map(|chunk| (load_index, chunk.to_vec())));
            }
        }
        self.maintenance = Maintenance::Loading(
            loads,
            steps,
            self.index.start_staging_keys().filter(|_| self.random.random()),
        );
    }

    /// As a node does with a large table: small fragments are resident, and any other is paged.
    pub fn mix_residency(&mut self) {
        if !matches!(self.maintenance, Maintenance::Idle) {
            return;
        }
        if self.random.random_bool(0.3) {
            self.start_key_loads();
            self.finish_maintenance();
            self.index.start_paging_keys();
            self.start_selected_loads(|row_count| row_count < 100);
            return;
        }
        self.index.set_min_paged_row_count(self.random.random_range(0..2000));
        let fragments = self.index.get_locator().iter_pages().map(|pages| pages.fragment);
        for fragment in fragments.sample(&mut self.random, 2) {
            self.index.page_fragment(&fragment);
        }
        self.maintenance = Maintenance::Sweeping(0);
    }

    pub fn finish_maintenance(&mut self) {
        while !matches!(self.maintenance, Maintenance::Idle) {
            self.advance_maintenance();
        }
    }

    fn advance_maintenance(&mut self) {
        match &mut self.maintenance {
            Maintenance::Idle => match self.random.random_range(0..5) {
                0 => self.index.start_paging_keys(),
                1..3 => self.maintenance = Maintenance::Sweeping(0),
                _ => self.start_key_loads(),
            },
            Maintenance::Loading(loads, steps, staged_keys) if steps.is_empty() => {
                if let Some(keys) = staged_keys.take() {
                    self.index.load_staged_keys(loads, keys);
                }
                self.index.finish_key_loads(loads);
                self.maintenance = Maintenance::Idle;
            }
            Maintenance::Loading(loads, steps, staged_keys) => {
                for (load_index, entries) in
                    steps.split_off(self.random.random_range(0..steps.len()) / 2)
                {
                    match staged_keys {
                        Some(keys) => {
                            keys.add_keys(&self.index.select_keys(&loads[load_index], &entries))
                        }
                        None => self.index.load_keys(&loads[load_index], &entries),
                    }
                }
            }
            Maintenance::Sweeping(shard_index) => match self.index.sweep_keys(*shard_index) {
                true => *shard_index += 1,
                false => self.maintenance = Maintenance::Idle,
            },
        }
    }

    /// Looks up `keys` at `version` or at the head, and calls `between_rounds` after each probe.
    /// Returns `None` if the index does not cover the version.
    pub fn look_up_keys(
        &mut self,
        keys: &[i64],
        version: Option<Version>,
        between_rounds: impl Fn(&mut Self),
    ) -> Option<Vec<FoundRow>> {
        let mut lookup = KeyLookup::new(encode_keys(keys.iter().copied()).iter());
        for probe_count in 0.. {
            let version = version.unwrap_or(self.index.get_version());
            match self.index.continue_lookup(&mut lookup, version) {
                Ok(rows) => {
                    self.repeated_probe_count += usize::from(probe_count > 1);
                    return Some(self.read_rows(&rows));
                }
                Err(IndexGap::KeysNotResident) => {}
                Err(_) => break,
            }
            let directories = self.cache.lock().unwrap().directories.clone();
            let slice = self.get_reader().get_plan_slice();
            let list_runs = |fragment: &_| list_runs(fragment, slice);
            let runs = PagedRuns::new(self.index.list_paged_fragments(), list_runs, &directories);
            block_on(lookup.probe_runs(&runs, version, &self.get_reader())).unwrap();
            between_rounds(self);
        }
        None
    }

    fn read_rows(&self, rows: &LocatedRows) -> Vec<FoundRow> {
        let read_row = |(row_id, location): (RowId, Location)| {
            let fragment_id = self.index.get_locator().get_fragment(location).id;
            (row_id, self.table.stored_rows[&fragment_id][location.offset as usize])
        };
        rows.iter().map(|row| row.map(read_row)).collect()
    }

    pub fn list_expected_rows(&self, keys: &[i64], version: Version) -> Vec<FoundRow> {
        let rows = &self.table.rows_by_version[&version];
        keys.iter().map(|key| rows.get(key).map(|&(id, value)| (id, (*key, value)))).collect()
    }

    fn check_keys(&mut self, version: Option<Version>) {
        let key_count = if self.random.random_bool(0.7) { KEY_COUNT as usize } else { 10 };
        let keys = (0..KEY_COUNT).sample(&mut self.random, key_count);
        let change_state = |simulation: &mut Self| {
            (0..simulation.random.random_range(0..4)).for_each(|_| simulation.change_state())
        };
        let rows = self.look_up_keys(&keys, version, change_state);
        let Some(rows) = rows else {
            assert!(!self.index.is_covering(version.expect("the head is covered"), true));
            return;
        };
        let version = version.unwrap_or(self.index.get_version());
        let expected_rows = self.list_expected_rows(&keys, version);
        for ((key, row), expected_row) in keys.iter().zip(rows).zip(&expected_rows) {
            assert_eq!(row, *expected_row, "key {key} at version {version}");
        }
        if let Ok(rows) = self.index.locate_keys(&encode_keys(keys), version) {
            assert!(self.read_rows(&rows) == expected_rows, "resident keys at version {version}");
        }
    }

    fn check_excluded_keys(&mut self) {
        let rows = &self.table.rows_by_version[&self.index.get_version()];
        for key in 0..KEY_COUNT {
            if encode_keys([key]).find_bounds().is_some_and(|it| self.index.excludes_keys(it)) {
                assert!(!rows.contains_key(&key), "key {key} is present");
                self.excluded_key_count += 1;
            }
        }
    }

    /// The ids of all rows that were ever written, and some that were not.
    fn list_row_ids(&self) -> Vec<RowId> {
        let deltas = self.table.history.iter_deltas_after(Version(0));
        let fragments = deltas.flat_map(|delta| delta.change.added_fragments.clone());
        let row_ids = fragments
            .flat_map(|state| state.fragment.row_ids.iter().step_by(7).collect::<Vec<_>>());
        row_ids.chain([RowId(1 << 50), RowId(u64::MAX)]).collect()
    }

    fn list_expected_rows_by_id(&self, row_ids: &[RowId], version: Version) -> Vec<FoundRow> {
        let rows = self.table.rows_by_version[&version].iter();
        let rows: std::collections::HashMap<_, _> =
            rows.map(|(&key, &(row_id, value))| (row_id, (key, value))).collect();
        row_ids.iter().map(|row_id| Some((*row_id, *rows.get(row_id)?))).collect()
    }

    fn check_row_ids(&mut self) {
        let (version, row_ids) = (self.choose_recent_version(), self.list_row_ids());
        let rows = self.read_rows(&self.index.locate_row_ids(&row_ids, version).unwrap());
        assert!(rows == self.list_expected_rows_by_id(&row_ids, version), "version {version}");
        let head = self.table.history.get_head();
        for (&fragment_id, state) in &head.fragments {
            for (offset, row_id) in state.iter_live_rows() {
                let address = self.index.get_locator().get_head_address(row_id);
                assert_eq!(address, Some(RowAddress { fragment_id, offset }));
            }
        }
    }

    pub fn check_snapshot(&self, version: Version, keys: &[i64]) {
        let state = self.table.history.get_state(version).unwrap();
        let read_rows = |rows: SnapshotRows| -> Vec<FoundRow> {
            let read_row = |(row_id, (fragment, offset)): (RowId, (&Arc<Fragment>, u32))| {
                (row_id, self.table.stored_rows[&fragment.id][offset as usize])
            };
            rows.into_iter().map(|row| row.map(read_row)).collect()
        };
        let slice = self.get_reader().get_plan_slice();
        let runs = state.fragments.values().flat_map(|it| list_runs(&it.fragment, slice)).collect();
        let plan = ProbePlan::new(runs, &self.cache.lock().unwrap().directories.clone());
        let mut sequences = KeySequences::default();
        for fragment in state.fragments.values().map(|state| &state.fragment) {
            if let Some(first_key) = ModelPageKeys.find_first_sequential_key(fragment) {
                sequences.insert_fragment(fragment, first_key);
            }
        }
        let encoded_keys = encode_keys(keys.iter().copied());
        let rows = block_on(locate_snapshot_keys(
            &state,
            (&sequences, &plan),
            &encoded_keys,
            &self.get_reader(),
        ));
        assert!(read_rows(rows.unwrap()) == self.list_expected_rows(keys, version), "{version}");
        // Few ids are searched for in the fragments, and the fragments' runs among many ids.
        let row_ids = self.list_row_ids();
        for row_ids in [&row_ids[..], &row_ids[row_ids.len() / 2..][..1]] {
            let rows = read_rows(locate_snapshot_row_ids(&state, row_ids));
            assert!(rows == self.list_expected_rows_by_id(row_ids, version), "version {version}");
        }
    }
}
