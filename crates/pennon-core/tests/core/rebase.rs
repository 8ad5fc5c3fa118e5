//! Stale writes and compactions are resolved against a history and compared with a model.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use pennon_core::*;
use proptest::{
    collection::{btree_set, vec},
    prelude::*,
};

/// The row id and value of each key.
type Rows = BTreeMap<u8, (RowId, u64)>;

struct Harness {
    history: TableHistory,
    /// The key and value of each row of each file, by the file's timestamp.
    files: Vec<Vec<(u8, u64)>>,
    /// The keys that each version wrote, by version.
    written_keys: Vec<Vec<u8>>,
    expected_rows: Rows,
}

/// The most fragments that a compaction of the sources in `fragment_mask` writes.
fn count_outputs(fragment_mask: u8) -> usize {
    1 + usize::from(fragment_mask) % 3
}

impl Harness {
    fn new() -> Self {
        let mut harness = Self {
            history: TableHistory::new(TableState::new_uncommitted(TableId(1))),
            files: Vec::new(),
            written_keys: vec![Vec::new()],
            expected_rows: Rows::new(),
        };
        let definition = Arc::new(TableDefinition {
            lance_manifest: Bytes::new(),
            schema_hash: 0,
            primary_key: Some("id".into()),
            has_stable_row_ids: true,
            dropped_fields: Default::default(),
            former_field_names: Vec::new(),
            reused_row_id_end: 0,
        });
        harness.commit(Intent::Create { definition, write: WriteIntent::default() }, &[]).unwrap();
        harness
    }

    fn commit(&mut self, intent: Intent, keys: &[u8]) -> Result<CommitResult> {
        let transaction_id = TransactionId::new(self.written_keys.len() as u64, 0);
        let request = CommitRequest { transaction_id, table_id: TableId(1), intent };
        let delta = Arc::new(resolve_commit(&self.history, &request, 0)?);
        self.history.apply_delta(delta.clone()).unwrap();
        self.written_keys.push(keys.to_vec());
        Ok(delta.get_commit_result())
    }

    /// Skips to the last fragment ids, as a Lance client's reservation can.
    fn exhaust_fragment_ids(&mut self) {
        let head = self.history.get_head();
        let next_fragment_id = head.next_fragment_id.max(FragmentId(u32::MAX - 4));
        let change =
            Change { next_fragment_id, next_row_id: head.next_row_id, ..Change::default() };
        let (parent_version, transaction) = (head.version, Bytes::new());
        self.commit(Intent::Lance { parent_version, change, transaction, is_row_level: true }, &[])
            .unwrap();
    }

    /// Adds an index of row ids and one of row addresses, which cover every fragment.
    fn build_indices(&mut self) {
        let head = self.history.get_head();
        let indices = [false, true].map(|stores_row_addresses| Index {
            uuid: Default::default(),
            name: stores_row_addresses.to_string(),
            fragment_ids: Some(head.fragments.keys().map(|id| id.0).collect()),
            stores_row_addresses,
            lance_metadata: Bytes::new(),
        });
        let change = Change {
            indices: Some(Arc::new(indices.into())),
            next_fragment_id: head.next_fragment_id,
            next_row_id: head.next_row_id,
            ..Change::default()
        };
        let (parent_version, transaction) = (head.version, Bytes::new());
        self.commit(Intent::Lance { parent_version, change, transaction, is_row_level: true }, &[])
            .unwrap();
    }

    fn add_file(&mut self, rows: Vec<(u8, u64)>) -> Vec<DataFile> {
        let id = FileId::new(self.files.len() as u64, 0);
        self.files.push(rows);
        let location = FileLocation::Standalone;
        vec![DataFile { id, location, size_bytes: 1, lance_metadata: Bytes::new() }]
    }

    fn get_state(&self, lag: u64) -> TableState {
        let version = self.history.get_head().version.0.saturating_sub(lag).max(1);
        self.history.get_state(Version(version)).unwrap()
    }

    fn scan(&self, state: &TableState) -> Vec<(u8, u64, DeletedRow)> {
        let mut rows = Vec::new();
        for (&fragment_id, state) in &state.fragments {
            let file = &self.files[state.fragment.files[0].id.get_timestamp_ms() as usize];
            rows.extend(state.iter_live_rows().map(|(offset, row_id)| {
                let (key, value) = file[offset as usize];
                (key, value, DeletedRow { row_id, address: RowAddress { fragment_id, offset } })
            }));
        }
        rows
    }

    fn write(&mut self, keys: &[u8], is_delete: bool, lag: u64) -> Result<CommitResult> {
        let state = self.get_state(lag);
        let live_rows = self.scan(&state);
        let value = self.written_keys.len() as u64;
        let mut write = WriteIntent {
            base_version: state.version,
            resolved_version: state.version,
            ..WriteIntent::default()
        };
        for (index, &key) in (0..).zip(keys) {
            write.written_keys.push_integer(key);
            match live_rows.iter().find(|row| row.0 == key) {
                Some(row) if is_delete => write.deleted_rows.push(row.2),
                Some(row) => write.replaced_rows.push((index, row.2)),
                None => {}
            }
        }
        if !is_delete {
            let files = self.add_file(keys.iter().map(|&key| (key, value)).collect());
            write.fragments.push(NewFragment { files, row_count: keys.len() as u32 });
        }
        let result = self.commit(Intent::Write(write), keys)?;
        if is_delete {
            self.expected_rows.retain(|key, _| !keys.contains(key));
        }
        for (&key, row_id) in keys.iter().zip(result.row_ids.iter()) {
            let old_row = self.expected_rows.insert(key, (row_id, value));
            assert!(old_row.is_none_or(|row| row.0 == row_id), "an upsert changed a row id");
        }
        Ok(result)
    }

    fn compact(&mut self, fragment_mask: u8, lag: u64) -> Result<CommitResult> {
        let state = self.get_state(lag);
        let source_fragment_ids: Vec<FragmentId> = state
            .fragments
            .keys()
            .copied()
            .filter(|id| fragment_mask >> (id.0 % 8) & 1 == 1)
            .collect();
        let mut rows = self.scan(&state);
        rows.retain(|row| source_fragment_ids.contains(&row.2.address.fragment_id));
        rows.sort_by_key(|row| row.2.row_id);
        let output_row_count = rows.len().div_ceil(count_outputs(fragment_mask)).max(1);
        let fragments = rows.chunks(output_row_count).map(|rows| Fragment {
            id: FragmentId(0),
            physical_row_count: rows.len() as u32,
            files: self.add_file(rows.iter().map(|row| (row.0, row.1)).collect()),
            row_ids: rows.iter().map(|row| row.2.row_id).collect(),
            lineage: Lineage::default(),
            lance_metadata: Bytes::new(),
        });
        let fragments = fragments.collect();
        let intent =
            CompactionIntent { read_version: state.version, source_fragment_ids, fragments };
        self.commit(Intent::Compaction(intent), &[])
    }
}

fn is_covered(state: &TableState, index_position: usize, row: DeletedRow) -> bool {
    let fragment_ids =
        state.indices.get(index_position).and_then(|index| index.fragment_ids.as_ref());
    fragment_ids.is_some_and(|ids| ids.contains(row.address.fragment_id.0))
}

proptest! {
    #[test]
    fn only_overlapping_writes_conflict_and_compaction_changes_no_row(
        steps in vec((0u8..4, btree_set(0u8..24, 1..4), 0u64..6, any::<u8>()), 1..80),
    ) {
        let mut harness = Harness::new();
        for (operation, keys, lag, fragment_mask) in steps {
            let keys: Vec<u8> = keys.into_iter().collect();
            let base_version = harness.get_state(lag).version;
            if operation == 0 {
                let is_uncontended = harness
                    .history
                    .iter_deltas_after(base_version)
                    .all(|delta| delta.operation != Operation::Compaction);
                let result = harness.compact(fragment_mask, lag);
                prop_assert!(result.is_ok() || !is_uncontended, "{result:?}");
            } else {
                let expected_winner = (base_version.0 as usize + 1..harness.written_keys.len())
                    .rfind(|&version| harness.written_keys[version].iter().any(|key| keys.contains(key)));
                let winner = harness.write(&keys, operation == 1, lag).err();
                let winner = winner.map(|error| error.conflict.unwrap().winning_version.0 as usize);
                prop_assert_eq!(winner, expected_winner);
            }
            let rows = harness.scan(harness.history.get_head());
            prop_assert_eq!(rows.len(), harness.expected_rows.len());
            let rows: Rows = rows.iter().map(|row| (row.0, (row.2.row_id, row.1))).collect();
            prop_assert_eq!(&rows, &harness.expected_rows);
        }
    }

    #[test]
    fn renumbering_changes_no_row_causes_no_conflict_and_keeps_indexes_right(
        steps in vec((0u8..7, btree_set(0u8..24, 1..4), 0u64..6, any::<u8>()), 1..120),
    ) {
        let mut harness = Harness::new();
        let (mut indexed_rows, mut states) = (Vec::new(), Vec::new());
        for (operation, keys, lag, fragment_mask) in steps {
            let keys: Vec<u8> = keys.into_iter().collect();
            let parent = harness.get_state(0);
            let is_exhausted = parent.next_fragment_id == FragmentId(u32::MAX);
            if is_exhausted || operation == 0 && parent.next_fragment_id >= RENUMBERING_FRAGMENT_ID {
                harness.commit(Intent::Renumbering, &[]).unwrap();
                let head = harness.history.get_head();
                prop_assert_eq!(head.next_fragment_id, FIRST_RECYCLED_FRAGMENT_ID);
                let list_covered_rows = |state: &TableState| {
                    let rows = harness.scan(state).into_iter().filter(|row| is_covered(state, 0, row.2));
                    rows.map(|row| row.0).collect::<BTreeSet<_>>()
                };
                prop_assert_eq!(list_covered_rows(head), list_covered_rows(&parent));
                prop_assert!(head.indices.iter().all(|index| !index.stores_row_addresses));
            } else if operation == 0 {
                harness.exhaust_fragment_ids();
            } else if operation == 1 {
                harness.build_indices();
                indexed_rows = harness.scan(&parent);
            } else if operation == 2 {
                let lacks_ids = u32::MAX - parent.next_fragment_id.0 < count_outputs(fragment_mask) as u32;
                if let Err(error) = harness.compact(fragment_mask, lag)
                    && !(lacks_ids && error.kind == ErrorKind::Unavailable)
                {
                    prop_assert_eq!(error.kind, ErrorKind::Conflict);
                }
            } else {
                let base_version = harness.get_state(lag).version.0 as usize;
                let has_winner = harness.written_keys[base_version + 1..].iter().flatten().any(|key| keys.contains(key));
                let kind = harness.write(&keys, operation == 3, lag).err().map(|error| error.kind);
                prop_assert_eq!(kind, has_winner.then_some(ErrorKind::Conflict));
            }

            let head = harness.history.get_head();
            let rows = harness.scan(head);
            prop_assert_eq!(rows.len(), harness.expected_rows.len());
            for &(key, value, row) in &rows {
                prop_assert_eq!(harness.expected_rows[&key], (row.row_id, value));
                prop_assert!(row.address.fragment_id < head.next_fragment_id);
                let has_value = indexed_rows.iter().any(|old| (old.0, old.1) == (key, value));
                prop_assert!(has_value || !is_covered(head, 0, row));
                prop_assert!(indexed_rows.contains(&(key, value, row)) || !is_covered(head, 1, row));
            }
            states.push(head.clone());
        }
        for state in states {
            prop_assert_eq!(harness.history.get_state(state.version), Some(state));
        }
    }
}

#[test]
fn delete_of_an_absent_row_id_conflicts_with_the_commit_that_makes_it_live() {
    for has_stable_row_ids in [true, false] {
        let mut harness = Harness::new();
        let mut definition = (*harness.history.get_head().definition).clone();
        definition.has_stable_row_ids = has_stable_row_ids;
        let rewrite_table = |harness: &mut Harness| {
            let head = harness.history.get_head();
            let change = Change {
                definition: Some(Arc::new(definition.clone())),
                next_fragment_id: head.next_fragment_id,
                next_row_id: head.next_row_id,
                ..Change::default()
            };
            let (parent_version, transaction) = (head.version, Bytes::new());
            let intent = Intent::Lance { parent_version, change, transaction, is_row_level: false };
            harness.commit(intent, &[]).unwrap().version
        };
        rewrite_table(&mut harness);
        let base = harness.get_state(0);
        let delete_row = |harness: &mut Harness, row_id| {
            let write = WriteIntent {
                base_version: base.version,
                resolved_version: base.version,
                absent_row_ids: vec![row_id],
                resolved_next_row_id: base.next_row_id,
                ..WriteIntent::default()
            };
            let result = harness.commit(Intent::Write(write), &[]);
            result.err().map(|error| error.conflict.unwrap().winning_version)
        };
        let append = harness.write(&[1], false, 0).unwrap();
        harness.write(&[2], false, 0).unwrap();
        let (inserted_id, unused_id) = (append.row_ids.iter().next().unwrap(), RowId(99));

        assert_eq!(delete_row(&mut harness, inserted_id), Some(append.version));
        assert_eq!(delete_row(&mut harness, unused_id), None);
        let rewrite_version = rewrite_table(&mut harness);
        assert_eq!(delete_row(&mut harness, unused_id), Some(rewrite_version));
    }
}

#[test]
fn indexes_that_a_renumbering_of_format_version_2_kept_are_dropped_once() {
    let mut harness = Harness::new();
    harness.exhaust_fragment_ids();
    harness.write(&[1], false, 0).unwrap();
    harness.build_indices();
    assert!(!harness.history.get_head().has_unknown_numbering());
    let (table_id, transaction_id) = (harness.history.get_head().table_id, Default::default());
    let request = CommitRequest { transaction_id, table_id, intent: Intent::Renumbering };
    let mut delta = resolve_commit(&harness.history, &request, 0).unwrap();
    let Operation::Renumbering(renumbering) = &mut delta.operation else { panic!("{delta:?}") };
    (renumbering.dropped_index_names, delta.change.indices) = (None, None);
    harness.history.apply_delta(Arc::new(delta)).unwrap();
    harness.written_keys.push(Vec::new());
    harness.write(&[2], false, 0).unwrap();
    let parent = harness.get_state(0);
    assert!(parent.has_unknown_numbering());

    harness.commit(Intent::Renumbering, &[]).unwrap();

    let head = harness.get_state(0);
    assert_eq!(head.indices[..], parent.indices[..1]);
    assert_eq!(head.numbering.dropped_index_names, [parent.indices[1].name.clone()]);
    assert_eq!(
        (head.fragments, head.next_fragment_id),
        (parent.fragments, parent.next_fragment_id)
    );
    assert_eq!(harness.commit(Intent::Renumbering, &[]).unwrap_err().kind, ErrorKind::InvalidInput);
}

#[test]
fn truncated_history_reconstructs_versions_and_expires_older_bases() {
    let mut harness = Harness::new();
    let mut states = Vec::new();
    for index in 0..1500 {
        harness.write(&[(index % 50) as u8], false, 0).unwrap();
        states.push(harness.history.get_head().clone());
    }
    harness.history.truncate_before(Version(600));
    let history: TableHistory =
        postcard::from_bytes(&postcard::to_stdvec(&harness.history).unwrap()).unwrap();
    for state in states.iter().step_by(7) {
        let expected = (state.version >= Version(600)).then_some(state);
        assert_eq!(history.get_state(state.version).as_ref(), expected);
        assert_eq!(harness.history.get_state(state.version).as_ref(), expected);
    }
    let mut keys = KeyList::default();
    keys.push_integer(99);
    assert_eq!(history.check_conflicts(Version(600), &keys, &[]), Ok(()));
    assert_eq!(
        history.check_conflicts(Version(599), &keys, &[]).unwrap_err().kind,
        ErrorKind::Expired
    );
    assert_eq!(history.iter_deltas_after(Version(2000)).count(), 0);
}

#[test]
fn version_is_equivalent_to_the_compactions_that_follow_it_until_a_later_write_is_truncated() {
    let mut harness = Harness::new();
    // Versions 2, 3 and 6 are writes.
    for (key, is_write) in (0..).zip([true, true, false, false, true, false]) {
        match is_write {
            true => harness.write(&[key], false, 0).unwrap(),
            false => harness.compact(u8::MAX, 0).unwrap(),
        };
    }
    for oldest_version in 1..=7 {
        harness.history.truncate_before(Version(oldest_version));
        let history: TableHistory =
            postcard::from_bytes(&postcard::to_stdvec(&harness.history).unwrap()).unwrap();
        let expected =
            if oldest_version < 6 { [1, 2, 5, 5, 5, 7, 7] } else { [1, 2, 3, 4, 5, 7, 7] };
        let versions = (1..=7).map(|version| history.find_equivalent_version(Version(version)).0);
        assert_eq!(Vec::from_iter(versions), expected, "oldest version {oldest_version}");
    }
}

#[test]
fn write_that_omits_columns_conflicts_with_a_later_backfill_that_was_truncated() {
    let mut harness = Harness::new();
    let change = Change { is_backfill: true, ..Change::default() };
    let (parent_version, transaction) = (Version::FIRST, Bytes::new());
    let resolve_intent = |history: &TableHistory, intent, sent_at_ms| {
        let transaction_id = TransactionId::new(sent_at_ms, 0);
        resolve_commit(history, &CommitRequest { transaction_id, table_id: TableId(1), intent }, 50)
    };
    let backfill = Intent::Lance { parent_version, change, transaction, is_row_level: false };
    let backfill = resolve_intent(&harness.history, backfill, 0).unwrap();
    harness.history.apply_delta(Arc::new(backfill)).unwrap();
    assert!(harness.history.check_backfills(u64::MAX).is_err());
    harness.history.date_backfill(Version(2), 60);
    harness.write(&[1], false, 0).unwrap();
    harness.history.truncate_before(Version(3));
    let history: TableHistory =
        postcard::from_bytes(&postcard::to_stdvec(&harness.history).unwrap()).unwrap();

    for (may_omit_columns, sent_at_ms, expected) in [
        (true, 49, Some(Version(2))),
        (true, 59, Some(Version(2))),
        (true, 61, None),
        (false, 49, None),
    ] {
        let omits_columns_since_ms = may_omit_columns.then_some(sent_at_ms);
        let write = WriteIntent { omits_columns_since_ms, ..WriteIntent::default() };
        let error = resolve_intent(&history, Intent::Write(write), sent_at_ms).err();
        assert_eq!(error.map(|error| error.conflict.unwrap().winning_version), expected);
    }
}

#[test]
fn conflict_check_finds_the_newest_winner_in_a_long_history() {
    let mut harness = Harness::new();
    // Key 255 is rare, so most blocks of deltas are skipped for it.
    for index in 0..700 {
        let key = if index % 193 == 0 { 255 } else { (index % 250) as u8 };
        harness.write(&[key], false, 0).unwrap();
    }
    harness.history.truncate_before(Version(37));
    check_newest_winners(&harness, 37..=701);
}

#[test]
fn conflict_check_finds_the_newest_winner_across_spans_of_blocks() {
    let mut harness = Harness::new();
    // Each key from 1 is written once, and some at the first or last version of a block or span.
    let boundaries = [64, 65, 4032, 4033, 4096, 4097, 8192, 8193, 12_288, 12_289];
    let rare_versions: Vec<_> = boundaries.into_iter().chain((100..12_400).step_by(307)).collect();
    for version in 2..12_400 {
        let position = rare_versions.iter().position(|rare_version| *rare_version == version);
        harness.write(&[position.map_or(0, |position| position as u8 + 1)], false, 0).unwrap();
    }
    for oldest_version in [1, 4000, 4096, 8200] {
        harness.history.truncate_before(Version(oldest_version as u64));
        let base_versions = boundaries.into_iter().flat_map(|version| [version - 1, version]);
        let base_versions = base_versions.filter(|version| *version > oldest_version);
        check_newest_winners(&harness, base_versions.chain([oldest_version, 12_399]));
    }
}

fn check_newest_winners(harness: &Harness, base_versions: impl Iterator<Item = usize>) {
    for (base_version, key) in
        base_versions.flat_map(|base| (0..=u8::MAX).map(move |key| (base, key)))
    {
        let winner = harness.written_keys.iter().rposition(|keys| keys.contains(&key));
        let expected = winner.filter(|&version| version > base_version);
        let mut keys = KeyList::default();
        keys.push_integer(key);
        let result = harness.history.check_conflicts(Version(base_version as u64), &keys, &[]);
        let actual = result.err().map(|error| error.conflict.unwrap().winning_version.0 as usize);
        assert_eq!(actual, expected, "base version {base_version}, key {key}");
    }
}

#[test]
fn conflict_check_of_a_large_write_finds_the_newest_winner() {
    let mut harness = Harness::new();
    for key in [1, 2, 3, 1] {
        harness.write(&[key], false, 0).unwrap();
    }
    let find_winner = |first_key: u32, first_row_id: u64| {
        let mut keys = KeyList::default();
        (first_key..50_000).for_each(|key| keys.push_integer(key));
        let row_ids: Vec<_> = (first_row_id..50_000).map(RowId).collect();
        let error = harness.history.check_conflicts(Version::FIRST, &keys, &row_ids).err();
        error.map(|error| error.conflict.unwrap().winning_version)
    };
    assert_eq!(find_winner(4, 1), None);
    assert_eq!(find_winner(2, 1), Some(Version(4)));
    assert_eq!(find_winner(4, 0), Some(Version(5)));
    // Version 5 wrote row 0 under key 1, which the write does not name.
    assert_eq!(find_winner(2, 0), Some(Version(4)));
}

/// Replaces the row of key 1, which it has read from the last write of `harness`.
fn build_successor(harness: &mut Harness, read_version: Version) -> WriteIntent {
    let head = harness.history.get_head();
    let delta = harness.history.get_delta(head.version).unwrap();
    let predecessor = Predecessor {
        transaction_id: delta.transaction_id,
        file_id: delta.change.added_fragments.first().map(|state| state.fragment.files[0].id),
        read_version,
        key_indexes: vec![0],
    };
    let mut write = WriteIntent {
        base_version: read_version,
        resolved_version: read_version,
        fragments: vec![NewFragment { files: harness.add_file(vec![(1, 99)]), row_count: 1 }],
        predecessors: vec![predecessor],
        ..WriteIntent::default()
    };
    write.written_keys.push_integer(1);
    write
}

#[test]
fn write_lands_only_directly_after_the_attempt_that_it_builds_on() {
    let mut harness = Harness::new();
    let read_version = harness.write(&[1], false, 0).unwrap().version;
    harness.write(&[2, 1], false, 0).unwrap();
    let write = build_successor(&mut harness, read_version);
    let head_version = harness.history.get_head().version;
    let changes: [&dyn Fn(&mut Predecessor); 4] = [
        &|it| it.file_id = Some(FileId::new(77, 0)),
        &|it| it.file_id = None,
        &|it| it.transaction_id = TransactionId::new(77, 0),
        &|it| it.read_version = head_version,
    ];
    for change_predecessor in changes {
        let mut write = write.clone();
        change_predecessor(&mut write.predecessors[0]);
        let error = harness.commit(Intent::Write(write), &[1]).unwrap_err();
        assert_eq!(error.kind, ErrorKind::Conflict);
    }
    harness.write(&[2], false, 0).unwrap();
    harness.exhaust_fragment_ids();
    harness.commit(Intent::Renumbering, &[]).unwrap();
    let result = harness.commit(Intent::Write(write.clone()), &[1]).unwrap();
    assert_eq!(result.row_ids.get_row_id(0), Some(RowId(0)));
    let rows = harness.scan(harness.history.get_head());
    assert_eq!(Vec::from_iter(rows.iter().filter(|row| row.0 == 1).map(|row| row.1)), [99]);
    assert_eq!(harness.commit(Intent::Write(write), &[1]).unwrap_err().kind, ErrorKind::Conflict);
}

#[test]
fn successor_of_a_write_without_the_row_inserts_it() {
    let mut harness = Harness::new();
    let read_version = harness.write(&[2], false, 0).unwrap().version;
    harness.write(&[1], true, 0).unwrap();
    let write = build_successor(&mut harness, read_version);
    let result = harness.commit(Intent::Write(write), &[1]).unwrap();
    assert_eq!(result.row_ids.get_row_id(0), Some(RowId(1)));
}
