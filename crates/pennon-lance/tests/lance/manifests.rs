//! Generated manifests, and their translation when a client stages them.

use std::{collections::HashMap, ops::Range, sync::Arc};

use async_trait::async_trait;
use bytes::{BufMut, Bytes};
use lance_table::format::pb;
use pennon_core::{layout::FileNamer, *};
use pennon_lance::*;
use pennon_rows::encode_keys;
use prost::Message;

use crate::fixture::build_rows;

/// A table whose commits the catalog's rules resolve, with files named as a Lance client's are.
#[derive(Clone)]
struct TestTable {
    history: TableHistory,
    objects: HashMap<String, Bytes>,
    namer: FileNamer,
}

#[async_trait]
impl FileSource for TestTable {
    fn get_table_id(&self) -> TableId {
        self.history.get_head().table_id
    }

    async fn read_range(&self, file: &DataFile, range: Range<u64>) -> Result<Bytes> {
        let contents =
            self.read_object(&format!("data/{}", self.namer.format_file_name(file))).await?;
        Ok(contents.slice(range.start as usize..range.end as usize))
    }
}

#[async_trait]
impl TableSource for TestTable {
    fn get_file_namer(&self) -> &FileNamer {
        &self.namer
    }

    async fn read_object(&self, path: &str) -> Result<Bytes> {
        self.objects.get(path).cloned().ok_or_else(|| error!(NotFound, "{path} does not exist"))
    }

    async fn get_object_size(&self, path: &str) -> Result<u64> {
        Ok(self.read_object(path).await?.len() as u64)
    }

    async fn retain_table_state(&self, version: Version) -> Result<TableState> {
        Ok(self.history.get_state(version).unwrap())
    }

    async fn reserve_memory(&self, _: u64) -> Result<()> {
        Ok(())
    }
}

impl TestTable {
    /// Creates keys 0 to 9, appends 10 to 14, deletes 1, and upserts 2 and 3.
    async fn build() -> Self {
        let table_id = TableId(2);
        let history = TableHistory::new(TableState::new_uncommitted(table_id));
        let mut table =
            Self { history, objects: HashMap::new(), namer: FileNamer::new("secret", table_id) };
        let definition =
            Arc::new(build_definition(&build_rows(0..1).schema(), Some("id")).unwrap());
        let write = table.write_rows(&definition, 0..10).await;
        table.commit(Intent::Create { definition: definition.clone(), write });
        let write = table.write_rows(&definition, 10..15).await;
        table.commit(Intent::Write(write));
        let get_row = |offset| DeletedRow {
            row_id: RowId(u64::from(offset)),
            address: RowAddress { fragment_id: FragmentId(0), offset },
        };
        let write = table.write_rows(&definition, 1..2).await;
        table.commit(Intent::Write(WriteIntent {
            fragments: vec![],
            deleted_rows: vec![get_row(1)],
            ..write
        }));
        let write = table.write_rows(&definition, 2..4).await;
        table.commit(Intent::Write(WriteIntent {
            replaced_rows: vec![(0, get_row(2)), (1, get_row(3))],
            ..write
        }));
        table
    }

    async fn write_rows(&mut self, definition: &TableDefinition, keys: Range<i64>) -> WriteIntent {
        let (schema, rows) = (TableSchema::new(definition).unwrap(), build_rows(keys));
        let (contents, lance_metadata) =
            encode_file(&schema, std::slice::from_ref(&rows)).await.unwrap();
        let name = format!("{}.lance", uuid::Uuid::new_v4());
        let (id, location, _) = self.namer.parse_file_name(&name).unwrap();
        let files =
            vec![DataFile { id, location, size_bytes: contents.len() as u64, lance_metadata }];
        self.objects.insert(format!("data/{name}"), contents);
        let version = self.history.get_head().version;
        WriteIntent {
            base_version: version,
            resolved_version: version,
            schema_hash: definition.schema_hash,
            fragments: vec![NewFragment { files, row_count: rows.num_rows() as u32 }],
            written_keys: encode_keys(rows.column(0)).unwrap(),
            ..Default::default()
        }
    }

    fn commit(&mut self, intent: Intent) {
        let transaction_id = TransactionId::new(1, self.history.get_head().version.0.into());
        let request = CommitRequest { transaction_id, table_id: self.get_table_id(), intent };
        self.history
            .apply_delta(Arc::new(resolve_commit(&self.history, &request, 1).unwrap()))
            .unwrap();
        for (id, state) in &self.history.get_head().fragments {
            if let Some(deletions) = &state.deletions {
                let path = format!(
                    "_deletions/{}",
                    format_deletion_file_name(self.get_table_id(), *id, deletions.version)
                );
                self.objects.insert(path, generate_deletion_file(deletions));
            }
        }
    }

    fn generate_manifest(&self, version: u64) -> Bytes {
        let delta = self.history.get_delta(Version(version)).unwrap();
        generate_manifest(
            &self.history.get_state(Version(version)).unwrap(),
            Some(&delta),
            &self.namer,
        )
        .unwrap()
    }

    async fn translate(&self, version: u64, file: Bytes) -> Result<TranslatedCommit> {
        let parent = self.history.get_state(Version(version - 1)).unwrap();
        translate_manifest(&parent, file, false, Arc::new(self.clone())).await
    }
}

type Edit = fn(&mut pb::Manifest, &mut pb::Transaction);

/// `file` must have no index section.
fn edit_manifest(file: &[u8], edit: Edit) -> Bytes {
    let manifest_offset = 4 + u32::from_le_bytes(*file.first_chunk().unwrap()) as usize;
    let mut transaction = pb::Transaction::decode(&file[4..manifest_offset]).unwrap();
    let mut manifest = pb::Manifest::decode(&file[manifest_offset + 4..file.len() - 16]).unwrap();
    edit(&mut manifest, &mut transaction);
    let mut edited = Vec::new();
    for section in [transaction.encode_to_vec(), manifest.encode_to_vec()] {
        edited.put_u32_le(section.len() as u32);
        edited.extend(section);
    }
    edited.put_u64_le(4 + transaction.encoded_len() as u64);
    edited.extend(&file[file.len() - 8..]);
    edited.into()
}

#[tokio::test]
async fn generated_manifest_translates_back_to_its_delta() {
    let table = TestTable::build().await;
    for version in 1..=4 {
        let commit = table.translate(version, table.generate_manifest(version)).await.unwrap();
        let Intent::Lance { change, is_row_level, .. } = commit.intent else { panic!() };
        let delta = table.history.get_delta(Version(version)).unwrap();
        assert_eq!(is_row_level, version > 1);
        if is_row_level {
            assert_eq!(
                (&change.deleted_rows, &change.written_keys),
                (&delta.change.deleted_rows, &delta.change.written_keys)
            );
        }
        let mut state = table.history.get_state(Version(version - 1)).unwrap();
        state.apply_delta(&Delta { change, ..Delta::clone(&delta) }).unwrap();
        assert_eq!(state, table.history.get_state(Version(version)).unwrap());
    }
}

#[tokio::test]
async fn existing_key_is_a_duplicate_unless_its_row_is_replaced() {
    let table = TestTable::build().await;
    let commit = table.translate(4, table.generate_manifest(4)).await.unwrap();
    let replaced_row = table.history.get_delta(Version(4)).unwrap().change.deleted_rows[0];
    assert_eq!(commit.check_existing_rows(&commit.new_keys, &[Some(replaced_row), None]), Ok(()));
    let other_row =
        DeletedRow { row_id: RowId(5), address: RowAddress { offset: 5, ..replaced_row.address } };
    let error = commit.check_existing_rows(&commit.new_keys, &[None, Some(other_row)]).unwrap_err();
    assert_eq!(
        (error.kind, error.message.as_str()),
        (ErrorKind::DuplicateKey, "a row with primary key 3 exists")
    );
}

#[tokio::test]
async fn manifest_that_exceeds_its_transaction_is_refused() {
    let table = TestTable::build().await;
    let cases: [(u64, &str, Edit); 15] = [
        (2, "feature flag 1<<40", |manifest, _| manifest.writer_feature_flags |= 1 << 40),
        (2, "base paths", |manifest, _| manifest.reader_feature_flags |= 1 << 4),
        (2, "operation is unknown", |_, transaction| transaction.operation = None),
        (2, "is of version 3", |manifest, _| manifest.version = 3),
        (2, "removes fragment 0", |manifest, _| drop(manifest.fragments.remove(0))),
        (2, "changes the schema", |manifest, _| manifest.fields[2].name = "other".into()),
        (2, "changes the configuration", |manifest, _| {
            drop(manifest.config.insert("a".into(), "b".into()))
        }),
        (2, "adds data file", |manifest, _| {
            manifest.fragments[0].files[0].path = "other.lance".into()
        }),
        (2, "outside the table", |manifest, _| manifest.fragments[1].files[0].base_id = Some(1)),
        (2, "changes a data file", |manifest, _| {
            manifest.fragments[0].files[0].column_indices.swap(2, 3)
        }),
        (2, "neither newly assigned", |manifest, _| manifest.next_row_id -= 1),
        (2, "not unique and ascending", |manifest, _| manifest.fragments.reverse()),
        (3, "deletes rows of fragment 0", |_, transaction| {
            transaction.operation = Some(pb::transaction::Operation::Append(Default::default()));
        }),
        (4, "undeletes a row", |manifest, _| manifest.fragments[0].deletion_file = None),
        (4, "neither newly assigned", |manifest, _| {
            manifest.fragments[0].deletion_file.as_mut().unwrap().read_version = 3;
        }),
    ];
    for (version, cause, edit) in cases {
        let file = edit_manifest(&table.generate_manifest(version), edit);
        let error = table.translate(version, file).await.err().expect(cause);
        let is_refusal = matches!(error.kind, ErrorKind::InvalidInput | ErrorKind::Unsupported);
        assert!(is_refusal && error.message.contains(cause), "expected {cause:?}, got {error:?}");
    }
}

#[tokio::test]
async fn damaged_manifest_never_panics_or_is_blamed_on_the_server() {
    let table = TestTable::build().await;
    let file = table.generate_manifest(4);
    for position in 0..file.len() {
        for mask in [0x01, 0x80] {
            let mut damaged = file.to_vec();
            damaged[position] ^= mask;
            let error = table.translate(4, damaged.into()).await.err();
            assert!(
                error.as_ref().is_none_or(|error| error.kind != ErrorKind::Internal),
                "{error:?}"
            );
        }
    }
}

#[tokio::test]
async fn registered_history_replays_to_the_same_fragments() {
    let table = TestTable::build().await;
    let mut translator = HistoryTranslator::new(Arc::new(table.clone()));
    let mut state = translator.get_state().clone();
    for version in 1..=4 {
        let delta =
            translator.translate_next(Version(version), &table.generate_manifest(version)).await;
        state.apply_delta(&delta.unwrap()).unwrap();
        assert_eq!(&state, translator.get_state());
        assert_eq!(state.fragments, table.history.get_state(Version(version)).unwrap().fragments);
    }
}

#[tokio::test]
async fn fence_is_a_read_only_version_that_changes_nothing() {
    let table = TestTable::build().await;
    let head_file = table.generate_manifest(4);
    let fence = generate_next_fence(&head_file, TransactionId::new(1 << 42, 7), Default::default())
        .unwrap();
    assert!(is_read_only_manifest(&fence) && !is_read_only_manifest(&head_file));
    let mut translator = HistoryTranslator::new(Arc::new(table));
    translator.translate_next(Version(4), &head_file).await.unwrap();
    let TableState { next_fragment_id, next_row_id, .. } = *translator.get_state();
    let delta = translator.translate_next(Version(5), &fence).await.unwrap();
    assert_eq!(delta.change, Change { next_fragment_id, next_row_id, ..Change::default() });
}

#[test]
fn names_parse_back_and_other_names_do_not() {
    assert_eq!(format_manifest_name(Version(1)), "18446744073709551614.manifest");
    assert_eq!(parse_manifest_name("18446744073709551614.manifest"), Some(Version(1)));
    assert_eq!(parse_manifest_name("7.manifest"), Some(Version(7)));
    assert_eq!(parse_manifest_name("d9223372036854775809.manifest"), None);
    let name = format_deletion_file_name(TableId(1), FragmentId(3), Version(9));
    assert_eq!(parse_deletion_file_name(TableId(1), &name), Some((FragmentId(3), Version(9))));
    assert_eq!(parse_deletion_file_name(TableId(1), "3-9-12345.bin"), None);
    assert_eq!(parse_deletion_file_name(TableId(2), &name), None);
}

#[tokio::test]
async fn data_replacement_after_truncated_listing_is_refused_only_if_its_fragment_lost_rows() {
    let head = TestTable::build().await.history.get_head().clone();
    // Fragment 0 last lost rows in version 4, fragment 1 never has, and fragment 9 does not exist.
    for (fragment_id, read_version, end_version, is_refused) in [
        (0, 3, 5, true),
        (0, 4, 5, false),
        (0, 3, 3, false),
        (0, 3, 0, false),
        (1, 2, 5, false),
        (9, 2, 5, true),
    ] {
        let group = pb::transaction::DataReplacementGroup { fragment_id, ..Default::default() };
        let replacement =
            pb::transaction::DataReplacement { replacements: vec![group], ..Default::default() };
        let operation = Some(pb::transaction::Operation::DataReplacement(replacement));
        let transaction = pb::Transaction { read_version, operation, ..Default::default() };
        let intent = Intent::Lance {
            parent_version: head.version,
            change: Change::default(),
            transaction: transaction.encode_to_vec().into(),
            is_row_level: false,
        };
        let parent = async { Ok(head.clone()) };
        let result = check_data_replacement(&intent, Version(end_version), parent).await;
        assert_eq!(
            result.err().map(|error| error.kind),
            is_refused.then_some(ErrorKind::InvalidInput),
            "fragment {fragment_id}, read at {read_version}, truncated below {end_version}"
        );
    }
}
