//! A table under random commits, with the rows that each version must have.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use pennon_core::*;
use pennon_index::PageKeys;
use rand::{RngExt, SeedableRng, rngs::SmallRng, seq::IteratorRandom};

pub const KEY_COUNT: i64 = 1500;
const SEQUENTIAL_KEYS: Range<i64> = 200..KEY_COUNT;
const SEQUENCE_METADATA: &str = "sequence";

/// The row id and the value of each key. A value names the version that wrote it.
pub type Rows = BTreeMap<i64, (RowId, Version)>;

pub struct ModelTable {
    random: SmallRng,
    pub history: TableHistory,
    pub rows_by_version: BTreeMap<Version, Rows>,
    /// What the store holds: the key and value of each row of each fragment.
    pub stored_rows: BTreeMap<FragmentId, Vec<(i64, Version)>>,
    /// The data files that each fragment of `write_rows` names.
    pub written_files: Vec<DataFile>,
    /// Whether some writes have consecutive keys, and fragments that are sequences say so.
    pub has_sequences: bool,
    /// A compaction that has read its sources, with its rows.
    started_compaction: Option<(CompactionIntent, ValuesByRowId)>,
}

type ValuesByRowId = BTreeMap<RowId, (i64, Version)>;

/// Takes the first key of a sequence from the size of the fragment's file.
pub struct ModelPageKeys;

impl PageKeys for ModelPageKeys {
    fn get_layout_hash(&self) -> u64 {
        1
    }

    fn is_assembled(&self, _: &Fragment) -> bool {
        false
    }

    fn find_first_sequential_key(&self, fragment: &Fragment) -> Option<i64> {
        let file = fragment.files.iter().find(|file| file.lance_metadata == SEQUENCE_METADATA)?;
        Some(file.size_bytes as i64)
    }
}

/// The files of a fragment with `rows`, which are keys and their row ids.
fn build_sequence_files(rows: impl Iterator<Item = (i64, RowId)>) -> Vec<DataFile> {
    let rows = Vec::from_iter(rows);
    let is_sequential = |&(key, RowId(id)): &(i64, RowId)| {
        SEQUENTIAL_KEYS.contains(&key) && key - rows[0].0 == id as i64 - rows[0].1.0 as i64
    };
    let is_sequence = rows.is_sorted() && rows.iter().all(is_sequential);
    let build_file = |&(key, _): &(i64, RowId)| DataFile {
        id: FileId::default(),
        location: FileLocation::Standalone,
        size_bytes: key as u64,
        lance_metadata: SEQUENCE_METADATA.into(),
    };
    Vec::from_iter(rows.first().filter(|_| is_sequence).map(build_file))
}

/// Even keys and [`SEQUENTIAL_KEYS`] are integers, and the others strings.
pub fn encode_keys(keys: impl IntoIterator<Item = i64>) -> KeyList {
    let mut list = KeyList::default();
    for key in keys {
        match key % 2 == 0 || SEQUENTIAL_KEYS.contains(&key) {
            true => list.push_integer(key),
            false => list.push_bytes(key.to_string().as_bytes()),
        }
    }
    list
}

impl ModelTable {
    pub fn new(seed: u64, has_stable_row_ids: bool) -> Self {
        let definition = TableDefinition {
            lance_manifest: Default::default(),
            schema_hash: 1,
            primary_key: Some("id".into()),
            has_stable_row_ids,
            dropped_fields: Default::default(),
            former_field_names: Vec::new(),
            reused_row_id_end: 0,
        };
        let state = TableState {
            version: Version::FIRST,
            definition: Arc::new(definition),
            ..TableState::new_uncommitted(TableId(1))
        };
        Self {
            random: SmallRng::seed_from_u64(seed),
            history: TableHistory::new(state),
            rows_by_version: BTreeMap::from([(Version::FIRST, Rows::new())]),
            stored_rows: BTreeMap::new(),
            written_files: Vec::new(),
            has_sequences: false,
            started_compaction: None,
        }
    }

    /// Upserts `keys` and deletes `deleted_keys`, by key if `lists_deleted_keys` or else by row id.
    pub fn write_rows(
        &mut self,
        keys: &[i64],
        deleted_keys: &[i64],
        lists_deleted_keys: bool,
    ) -> Arc<Delta> {
        let (version, mut rows) = (self.history.get_head().version, self.get_head_rows());
        let head_addresses: BTreeMap<_, _> = (self.history.get_head().fragments.iter())
            .flat_map(|(&fragment_id, state)| {
                state
                    .iter_live_rows()
                    .map(move |(offset, id)| (id, RowAddress { fragment_id, offset }))
            })
            .collect();
        let resolve_key = |key: &i64| {
            let row_id = rows.get(key)?.0;
            Some(DeletedRow { row_id, address: head_addresses[&row_id] })
        };
        let listed_keys = deleted_keys.iter().filter(|_| lists_deleted_keys);
        let fragment =
            NewFragment { files: self.written_files.clone(), row_count: keys.len() as u32 };
        let mut delta = self.resolve_intent(Intent::Write(WriteIntent {
            base_version: version,
            resolved_version: version,
            schema_hash: 1,
            fragments: Vec::from_iter((!keys.is_empty()).then_some(fragment)),
            replaced_rows: (0..)
                .zip(keys)
                .filter_map(|(index, key)| Some((index, resolve_key(key)?)))
                .collect(),
            deleted_rows: deleted_keys.iter().filter_map(resolve_key).collect(),
            written_keys: encode_keys(keys.iter().chain(listed_keys).copied()),
            ..WriteIntent::default()
        }));
        rows.retain(|key, _| !deleted_keys.contains(key));
        let row_ids = delta.get_commit_result().row_ids;
        for state in delta.change.added_fragments.iter_mut().filter(|_| self.has_sequences) {
            let files = build_sequence_files(keys.iter().copied().zip(row_ids.iter()));
            Arc::make_mut(&mut state.fragment).files = files;
        }
        rows.extend(keys.iter().copied().zip(row_ids.iter().map(|row_id| (row_id, delta.version))));
        let values = keys.iter().map(|&key| (key, delta.version)).collect();
        self.apply_delta(delta, values, rows)
    }

    pub fn write_random_rows(&mut self) -> Arc<Delta> {
        if self.has_sequences && (self.stored_rows.is_empty() || self.random.random_bool(0.2)) {
            let key_count = [50, 1100][usize::from(self.random.random_bool(0.5))];
            let first_key = self.random.random_range(SEQUENTIAL_KEYS.start..KEY_COUNT - key_count);
            let (keys, rows) =
                (Vec::from_iter(first_key..first_key + key_count), self.get_head_rows());
            // Keys that are written again after their deletion get consecutive row ids.
            return match keys.iter().any(|key| rows.contains_key(key)) && self.random.random() {
                true => self.write_rows(&[], &Vec::from_iter(SEQUENTIAL_KEYS), true),
                false => self.write_rows(&keys, &[], true),
            };
        }
        let is_bulk = self.random.random_bool(0.04);
        let key_count = if is_bulk { 1400 } else { self.random.random_range(1..12) };
        let mut keys = (0..KEY_COUNT).sample(&mut self.random, key_count);
        let deleted_keys = keys.split_off(self.random.random_range(key_count / 2..=key_count));
        let lists_deleted_keys = self.random.random_bool(0.5);
        self.write_rows(&keys, &deleted_keys, lists_deleted_keys)
    }

    /// A Lance client's update of one row, which keeps its row id and may give it an unused key.
    pub fn update_random_row(&mut self) -> Option<Arc<Delta>> {
        let (mut rows, head) = (self.get_head_rows(), self.history.get_head());
        let state = head.fragments.values().choose(&mut self.random)?;
        let (offset, row_id) = state.iter_live_rows().choose(&mut self.random)?;
        let address = RowAddress { fragment_id: state.fragment.id, offset };
        let old_key = self.stored_rows[&address.fragment_id][offset as usize].0;
        rows.remove(&old_key);
        let unused_keys = (0..KEY_COUNT).filter(|key| !rows.contains_key(key));
        let key =
            if self.random.random() { old_key } else { unused_keys.choose(&mut self.random)? };
        let mut delta = self.resolve_intent(Intent::Write(WriteIntent {
            base_version: self.history.get_head().version,
            resolved_version: self.history.get_head().version,
            schema_hash: 1,
            fragments: vec![NewFragment { files: Vec::new(), row_count: 1 }],
            replaced_rows: vec![(0, DeletedRow { row_id, address })],
            deleted_rows: Vec::new(),
            written_keys: encode_keys([key]),
            ..WriteIntent::default()
        }));
        let row = (delta.get_commit_result().row_ids.get_row_id(0)?, delta.version);
        delta.operation = Operation::Lance { transaction: Default::default(), is_row_level: true };
        rows.insert(key, row);
        Some(self.apply_delta(delta, vec![(key, row.1)], rows))
    }

    /// Starts a compaction, or commits the started one, so that writes land in between.
    pub fn advance_compaction(&mut self) -> Option<Arc<Delta>> {
        let head = self.history.get_head();
        if let Some((intent, values)) = self.started_compaction.take() {
            intent.source_fragment_ids.iter().find(|id| head.fragments.contains_key(*id))?;
            let delta = self.resolve_intent(Intent::Compaction(intent));
            let delta = self.apply_delta(delta, Vec::new(), self.get_head_rows());
            for fragment in delta.change.added_fragments.iter().map(|state| &state.fragment) {
                let values = fragment.row_ids.iter().map(|row_id| values[&row_id]);
                self.stored_rows.insert(fragment.id, values.collect());
            }
            return Some(delta);
        }
        let sources = head.fragments.values().sample(&mut self.random, 4);
        let mut rows = BTreeMap::new();
        for state in &sources {
            let values = &self.stored_rows[&state.fragment.id];
            rows.extend(state.iter_live_rows().map(|(offset, id)| (id, values[offset as usize])));
        }
        let row_ids: Vec<_> = rows.keys().copied().collect();
        let build_fragment = |row_ids: &[_]| Fragment {
            id: FragmentId(0),
            physical_row_count: row_ids.len() as u32,
            files: build_sequence_files(
                row_ids.iter().filter(|_| self.has_sequences).map(|id| (rows[id].0, *id)),
            ),
            row_ids: row_ids.iter().copied().collect(),
            lineage: Lineage::default(),
            lance_metadata: Default::default(),
        };
        let output_row_count = row_ids.len().div_ceil(self.random.random_range(1..=3)).max(1);
        let fragments = row_ids.chunks(output_row_count).map(build_fragment).collect();
        let source_fragment_ids = sources.iter().map(|state| state.fragment.id).collect();
        let intent =
            CompactionIntent { read_version: head.version, source_fragment_ids, fragments };
        self.started_compaction = Some((intent, rows));
        None
    }

    fn get_head_rows(&self) -> Rows {
        self.rows_by_version.values().last().unwrap().clone()
    }

    fn resolve_intent(&mut self, intent: Intent) -> Delta {
        let transaction_id = TransactionId::new(1, self.random.random());
        let request = CommitRequest { transaction_id, table_id: TableId(1), intent };
        resolve_commit(&self.history, &request, 1).unwrap()
    }

    fn apply_delta(&mut self, delta: Delta, values: Vec<(i64, Version)>, rows: Rows) -> Arc<Delta> {
        if let Some(state) = delta.change.added_fragments.first() {
            self.stored_rows.insert(state.fragment.id, values);
        }
        self.rows_by_version.insert(delta.version, rows);
        let delta = Arc::new(delta);
        self.history.apply_delta(delta.clone()).unwrap();
        delta
    }
}
