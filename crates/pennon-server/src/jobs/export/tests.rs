//! The export's schedule, and its files in a store in memory.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use foldhash::HashSet;
use pennon_core::{
    layout::{FileNamer, get_shared_object_key},
    *,
};
use pennon_lance::{build_definition, generate_next_fence};
use pennon_store::{Priority::Demand, Store};
use tokio::time::advance;

use super::{
    Directory,
    schedule::Schedule,
    writer::{CopyIds, ExportWriter, ManifestRole},
};
use crate::runtime::MemoryBudget;

const LOCATION: &str = "t.lance";
const OBJECT_ID: SharedObjectId = SharedObjectId(uuid::Uuid::from_u128(1));
const FILE_ID: FileId = FileId(uuid::Uuid::from_u128(2));

/// One fragment with a deleted row, in the range 2..6 of a shared object.
fn build_state(version: u64) -> TableState {
    let field = arrow::datatypes::Field::new("id", arrow::datatypes::DataType::Int64, false);
    let definition = build_definition(&arrow::datatypes::Schema::new(vec![field]), None).unwrap();
    let location = FileLocation::Shared { object_id: OBJECT_ID, offset: 2 };
    let file = DataFile { id: FILE_ID, location, size_bytes: 4, lance_metadata: Bytes::new() };
    let (id, mut row_ids, lineage, lance_metadata): (_, RowIdSequence, _, _) = Default::default();
    row_ids.push_range(0..2);
    let files = vec![file];
    let fragment = Fragment { id, physical_row_count: 2, files, row_ids, lineage, lance_metadata };
    let offsets = [1].into_iter().collect();
    let deletions = Deletions { offsets, version: Version(1), lance_metadata: Bytes::new() };
    let fragment = FragmentState { fragment: fragment.into(), deletions: Some(deletions.into()) };
    TableState {
        version: Version(version),
        definition: definition.into(),
        fragments: [(id, fragment)].into_iter().collect(),
        ..TableState::new_uncommitted(TableId(1))
    }
}

async fn open_store() -> Arc<Store> {
    let store = Store::new_in_memory();
    store.put(&get_shared_object_key(OBJECT_ID), "..file..".into(), Demand).await.unwrap();
    Arc::new(store)
}

async fn open_writer(store: &Arc<Store>, reusable_ids: CopyIds) -> ExportWriter {
    let directory =
        Directory::list(store, &MemoryBudget::open_for_test(192 << 20).await, LOCATION, Demand)
            .await;
    ExportWriter::new(directory.unwrap(), FileNamer::new("secret", TableId(1)), reusable_ids)
}

async fn export_version(store: &Arc<Store>, version: u64, is_read_only: bool) -> ExportWriter {
    let mut writer = open_writer(store, CopyIds::default()).await;
    writer.write_version(version, is_read_only).await.unwrap();
    writer
}

async fn list_keys(store: &Store) -> HashSet<String> {
    store.list(LOCATION, Demand).await.unwrap().into_iter().map(|object| object.key).collect()
}

impl ExportWriter {
    /// Returns the keys to protect.
    async fn write_version(&mut self, version: u64, is_read_only: bool) -> Result<HashSet<String>> {
        let (state, keys) = self.write_objects(build_state(version)).await?;
        let role = if is_read_only { ManifestRole::Export } else { ManifestRole::Writable };
        self.write_manifest(&state, None, role).await?;
        Ok(keys.into_iter().collect())
    }
}

#[tokio::test]
async fn export_records_exactly_what_it_wrote() {
    let store = open_store().await;
    let mut writer = open_writer(&store, CopyIds::default()).await;
    let keys = writer.write_version(1, true).await.unwrap();
    assert_eq!(list_keys(&store).await, keys);
    assert_eq!(keys.len(), 3);
    let data_key = keys.iter().find(|key| key.contains("/data/")).unwrap();
    assert_eq!(store.get(data_key, Demand).await.unwrap(), "file");

    let mut next_writer = open_writer(&store, writer.copy_ids).await;
    let write_count = store.get_statistics().write_count;
    let next_keys = next_writer.write_version(2, true).await.unwrap();
    assert_eq!(store.get_statistics().write_count, write_count + 1);
    assert_eq!(next_keys.intersection(&keys).count(), 2);
}

#[tokio::test]
async fn file_that_is_written_again_gets_a_new_key() {
    let store = open_store().await;
    export_version(&store, 1, true).await;
    let first_keys = list_keys(&store).await;
    let mut writer = open_writer(&store, CopyIds::default()).await;
    assert!(writer.write_version(2, true).await.unwrap().is_disjoint(&first_keys));
}

#[tokio::test]
async fn repeated_export_records_the_objects_of_the_first_manifest() {
    let store = open_store().await;
    export_version(&store, 1, true).await;
    let mut writer = open_writer(&store, CopyIds::default()).await;
    let keys = writer.find_exported_keys(&build_state(1)).await.unwrap().unwrap();
    assert_eq!(HashSet::from_iter(keys), list_keys(&store).await);
    assert_eq!(writer.find_exported_keys(&build_state(2)).await, Ok(None));
}

#[tokio::test]
async fn failed_export_writes_no_manifest() {
    let store = open_store().await;
    store.put(&get_shared_object_key(OBJECT_ID), "..fi".into(), Demand).await.unwrap();
    let mut writer = open_writer(&store, CopyIds::default()).await;
    let error = writer.write_version(1, true).await.unwrap_err();
    assert!(error.message.contains("truncated"), "{error}");
    let directory = open_writer(&store, CopyIds::default()).await.directory;
    assert!(directory.manifests.is_empty());
}

#[tokio::test]
async fn background_export_neither_replaces_nor_claims_a_writable_manifest() {
    let store = open_store().await;
    let mut delayed_writer = open_writer(&store, CopyIds::default()).await;
    export_version(&store, 1, false).await;
    let error = delayed_writer.write_version(1, true).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::AlreadyExists);
    let mut writer = open_writer(&store, CopyIds::default()).await;
    assert_eq!(writer.find_exported_keys(&build_state(1)).await, Ok(Some(Vec::new())));
    assert!(writer.directory.is_writable(Version(1)).await.unwrap());
}

#[tokio::test]
async fn version_is_complete_only_with_a_writable_manifest_and_each_of_its_files() {
    let is_complete = async |store: &Arc<Store>| {
        let mut directory = open_writer(store, CopyIds::default()).await.directory;
        let stored_keys = directory.list_file_keys().await.unwrap();
        directory.is_complete(Version(1), &stored_keys).await.unwrap()
    };
    let store = open_store().await;
    export_version(&store, 1, true).await;
    assert!(!is_complete(&store).await);
    for directory in ["/data/", "/_deletions/", "/_versions/"] {
        export_version(&store, 1, false).await;
        assert!(is_complete(&store).await);
        let keys = list_keys(&store).await.into_iter().filter(|key| key.contains(directory));
        store.delete_many(&Vec::from_iter(keys), Demand).await.unwrap();
        assert!(!is_complete(&store).await, "{directory}");
    }
}

#[tokio::test]
async fn foreign_manifest_is_found_below_later_exports() {
    let store = open_store().await;
    let mut directory = export_version(&store, 3, true).await.directory;
    assert_eq!(directory.find_foreign_version().await, Ok(None));
    store.put(&directory.format_manifest_key(Version(2)), "foreign".into(), Demand).await.unwrap();
    let mut directory = open_writer(&store, CopyIds::default()).await.directory;
    assert_eq!(directory.find_foreign_version().await, Ok(Some(Version(2))));
}

#[tokio::test]
async fn final_export_deletes_fences_and_exports_but_no_older_manifest() {
    let store = open_store().await;
    let directory = export_version(&store, 1, false).await.directory;
    let head_file = store.get(&directory.format_manifest_key(Version(1)), Demand).await.unwrap();
    let fence =
        generate_next_fence(&head_file, TransactionId::new(1, 1), Default::default()).unwrap();
    store.put(&directory.format_manifest_key(Version(2)), fence, Demand).await.unwrap();
    export_version(&store, 3, true).await;
    // An earlier attempt has left this one.
    export_version(&store, 4, false).await;
    export_version(&store, 5, false)
        .await
        .directory
        .delete_read_only_manifests(Version(5))
        .await
        .unwrap();
    let directory = open_writer(&store, CopyIds::default()).await.directory;
    assert_eq!(directory.list_versions_descending(), [5, 4, 1].map(Version));
}

/// The seconds until `schedule` is due, with the version that `get_version` gives for each second.
async fn count_seconds_until_due(schedule: &mut Schedule, get_version: fn(u64) -> u64) -> u64 {
    let mut seconds = 0;
    let mut is_due = |seconds| {
        schedule.observe_version(Version(get_version(seconds)));
        schedule.is_due(Duration::from_secs(300))
    };
    while !is_due(seconds) {
        advance(Duration::from_secs(1)).await;
        seconds += 1;
    }
    seconds
}

#[tokio::test(start_paused = true)]
async fn table_is_due_when_quiet_or_after_the_interval_and_later_after_each_failure() {
    let mut schedule = Schedule::new(Version(1));
    for expected_s in [10, 20, 40] {
        assert_eq!(count_seconds_until_due(&mut schedule, |_| 1).await, expected_s);
        schedule.record_attempt(None);
    }
    schedule.record_attempt(Some(Version(1)));
    assert_eq!(count_seconds_until_due(&mut schedule, |_| 1).await, 300);
    schedule.record_attempt(Some(Version(1)));
    assert_eq!(count_seconds_until_due(&mut schedule, |second| 2 + second).await, 300);
    schedule.record_attempt(Some(Version(302)));
    assert_eq!(count_seconds_until_due(&mut schedule, |_| 303).await, 10);
}
