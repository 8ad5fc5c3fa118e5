//! What cleanup deletes, and what it must keep.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::try_join_all;
use pennon_core::{
    Change, ErrorKind, FileLocation, Fragment, FragmentId, FragmentState, Index, TableInfo, Version,
};
use pennon_proto::catalog::{Command, LeaseKind};
use pennon_store::{Priority, Store};

use crate::{
    cluster::{Cluster, wait_until},
    exports::freeze_table,
    writer::{Writer, get_file_key},
};

/// Longer than the cleanup delay plus the retention of these tests.
const CLEANUP_AGE_S: u64 = 400;

/// Advances the clock, and returns once cleanup has run entirely at the new time.
pub async fn run_cleanup(cluster: &Cluster, writer: &Writer) {
    // A pin or a removed table takes one period to be noticed, and one to be released.
    for _ in 0..3 {
        let table = writer.create_table("marker", Some(0)).await;
        let key = writer.append_file(cluster, &table, writer.new_shared_location()).await;
        writer.execute(Command::DropTable { table_id: table.id }).await.unwrap();
        cluster.advance_clock(CLEANUP_AGE_S);
        cluster.wait_for_deletion(&key).await;
    }
}

async fn start_orphan_cluster() -> Cluster {
    Cluster::start_with(1, Store::new_in_memory().into(), 0, |config| config.orphan_age_s = 3).await
}

/// Returns once a sweep of `table` has covered every object that exists at the call.
async fn run_orphan_sweep(cluster: &Cluster, table: &TableInfo) {
    // The modification time must differ from those of the existing objects.
    tokio::time::sleep(Duration::from_millis(2)).await;
    let key = format!("{}/data/marker.lance", table.location);
    cluster.put_object(&key).await;
    cluster.wait_for_deletion(&key).await;
}

pub async fn find_objects<const COUNT: usize>(
    cluster: &Cluster,
    keys: [&String; COUNT],
) -> [bool; COUNT] {
    let all_keys = cluster.list_keys("").await;
    keys.map(|key| all_keys.contains(key))
}

async fn record_export(cluster: &Cluster, writer: &Writer, table: &TableInfo) -> String {
    writer.execute(Command::Archive).await.unwrap();
    let version = writer.get_head(table).await.version;
    let key = format!("{}/_versions/{version}.manifest", table.location);
    cluster.put_object(&key).await;
    writer
        .execute(Command::RecordExport {
            table_id: table.id,
            version,
            object_keys: vec![key.clone()],
        })
        .await
        .unwrap();
    key
}

#[tokio::test]
async fn files_stay_while_a_tag_lease_or_export_names_their_version() {
    let cluster = Cluster::start(1).await;
    let writer = Writer::connect(&cluster).await;
    let table = writer.create_table("t", Some(60)).await;
    let table_id = table.id;
    let replace_rows = async || {
        writer.delete_all_rows(&table).await;
        writer.append_file(&cluster, &table, FileLocation::Standalone).await
    };
    let tagged = replace_rows().await;
    writer.create_tag(&table, "v", 3).await.unwrap();
    let leased = replace_rows().await;
    let lease = Command::AcquireLease {
        table_id,
        kind: LeaseKind::Reader(Version(5)),
        duration_s: 100_000,
    };
    let lease_id = writer.execute(lease).await.unwrap().into_lease().unwrap();
    let exported = replace_rows().await;
    let manifest = record_export(&cluster, &writer, &table).await;
    let unnamed = replace_rows().await;
    let live = replace_rows().await;
    let keys = [&tagged, &leased, &exported, &manifest, &unnamed, &live];

    run_cleanup(&cluster, &writer).await;
    assert_eq!(find_objects(&cluster, keys).await, [true, true, true, true, false, true]);
    assert_eq!(writer.list_versions(&table, None, 9, false).await, [3, 5, 7, 11]);

    writer.execute(Command::ReleaseLease { table_id, lease_id }).await.unwrap();
    let new_manifest = record_export(&cluster, &writer, &table).await;
    run_cleanup(&cluster, &writer).await;
    assert_eq!(find_objects(&cluster, keys).await, [true, false, false, false, false, true]);

    writer.execute(Command::DeleteTag { table_id, tag: "v".into() }).await.unwrap();
    run_cleanup(&cluster, &writer).await;
    assert_eq!(find_objects(&cluster, [&tagged, &live, &new_manifest]).await, [false, true, true]);
    assert_eq!(writer.client.get_table_status(table_id).await.unwrap().garbage_file_count, 0);
}

#[tokio::test]
async fn shared_object_stays_until_its_last_table_lets_go() {
    let cluster = Cluster::start(1).await;
    let writer = Writer::connect(&cluster).await;
    let (short, long) = (
        writer.create_table("short", Some(0)).await,
        writer.create_table("long", Some(100_000)).await,
    );
    let location = writer.new_shared_location();
    let key = writer.append_file(&cluster, &short, location.clone()).await;
    writer.append_file(&cluster, &long, location).await;
    // Enough garbage that the archive holds the entry of the shared object.
    let files: Vec<_> = (0..2500).map(|_| writer.new_file(FileLocation::Standalone)).collect();
    for file in &files {
        cluster.put_object(&get_file_key(&long, file)).await;
    }
    let commits = files
        .into_iter()
        .zip(0..)
        .map(|(file, key)| writer.client.commit(writer.build_append(&long, Version(2), key, file)));
    try_join_all(commits).await.unwrap();
    writer.delete_all_rows(&short).await;
    writer.delete_all_rows(&long).await;

    run_cleanup(&cluster, &writer).await;
    assert!(cluster.has_object(&key).await);
    assert_eq!(cluster.list_keys(&long.location).await.len(), 2500);

    writer.execute(Command::SetRetention { table_id: long.id, retention_s: 0 }).await.unwrap();
    run_cleanup(&cluster, &writer).await;
    assert!(!cluster.has_object(&key).await);
    assert_eq!(cluster.list_keys(&long.location).await, [""; 0]);
}

#[tokio::test]
async fn dropped_table_loses_its_files_and_deregistered_table_keeps_them() {
    let cluster = Cluster::start(1).await;
    let writer = Writer::connect(&cluster).await;
    let (dropped, deregistered) =
        (writer.create_table("a", Some(60)).await, writer.create_table("b", None).await);
    let dropped_key = writer.append_file(&cluster, &dropped, FileLocation::Standalone).await;
    let kept_key = writer.append_file(&cluster, &deregistered, FileLocation::Standalone).await;
    let manifest_key = record_export(&cluster, &writer, &deregistered).await;

    writer.execute(Command::DropTable { table_id: dropped.id }).await.unwrap();
    let lease_id = freeze_table(&writer, &deregistered, 60).await;
    writer.execute(Command::DeregisterTable { table_id: deregistered.id, lease_id }).await.unwrap();
    run_cleanup(&cluster, &writer).await;

    assert_eq!(
        find_objects(&cluster, [&dropped_key, &kept_key, &manifest_key]).await,
        [false, true, true]
    );
}

#[tokio::test]
async fn file_that_a_lance_restore_brings_back_is_kept_and_a_replaced_index_is_deleted() {
    let cluster = Cluster::start(1).await;
    let writer = Writer::connect(&cluster).await;
    let table = writer.create_table("t", Some(60)).await;
    let data_key = writer.append_file(&cluster, &table, FileLocation::Standalone).await;
    let added_fragments = writer.get_head(&table).await.fragments.values().cloned().collect();
    let uuid = writer.new_transaction_id().0;
    let index = Index {
        uuid,
        name: "i".into(),
        fragment_ids: None,
        stores_row_addresses: false,
        lance_metadata: Bytes::new(),
    };
    let index_key = format!("{}/_indices/{uuid}/index.idx", table.location);
    cluster.put_object(&index_key).await;
    writer
        .commit_lance_change(
            &table,
            Change { indices: Some(Arc::new(vec![index])), ..Change::default() },
        )
        .await
        .unwrap();
    writer.delete_all_rows(&table).await;

    let restore = Change { added_fragments, indices: Some(Arc::default()), ..Change::default() };
    writer.commit_lance_change(&table, restore).await.unwrap();
    run_cleanup(&cluster, &writer).await;
    assert_eq!(find_objects(&cluster, [&data_key, &index_key]).await, [true, false]);

    writer.delete_all_rows(&table).await;
    run_cleanup(&cluster, &writer).await;
    assert!(!cluster.has_object(&data_key).await);
}

#[tokio::test]
async fn old_orphans_are_deleted_and_cannot_be_committed_afterwards() {
    let cluster = start_orphan_cluster().await;
    let writer = Writer::connect(&cluster).await;
    let table = writer.create_table("t", None).await;
    let removed_key = writer.append_file(&cluster, &table, FileLocation::Standalone).await;
    let template = writer.get_head(&table).await.fragments[&FragmentId(0)].fragment.clone();
    writer.delete_all_rows(&table).await;
    let live_key = writer.append_file(&cluster, &table, FileLocation::Standalone).await;
    let foreign_key = format!("{}/notes.txt", table.location);
    cluster.put_object(&foreign_key).await;
    let external_file = writer.new_file(FileLocation::External { path: "late.lance".into() });
    let orphan_keys = [
        get_file_key(&table, &writer.new_file(FileLocation::Standalone)),
        format!("{}/_deletions/0-1-2.arrow", table.location),
        format!("{}/_indices/abc/index.idx", table.location),
        get_file_key(&table, &external_file),
    ];
    for key in &orphan_keys {
        cluster.put_object(key).await;
    }

    wait_until("the sweep", async || {
        find_objects(&cluster, orphan_keys.each_ref()).await == [false; 4]
    })
    .await;

    let fragment = Arc::new(Fragment {
        id: FragmentId(2),
        files: vec![external_file],
        ..Fragment::clone(&template)
    });
    let change = Change {
        added_fragments: vec![FragmentState { fragment, deletions: None }],
        next_fragment_id: FragmentId(3),
        ..Change::default()
    };
    assert_eq!(
        writer.commit_lance_change(&table, change).await.unwrap_err().kind,
        ErrorKind::Expired
    );
    assert_eq!(find_objects(&cluster, [&removed_key, &live_key, &foreign_key]).await, [true; 3]);
}

#[tokio::test]
async fn files_of_a_fork_stay_until_its_manifest_is_deleted() {
    let cluster = start_orphan_cluster().await;
    let writer = Writer::connect(&cluster).await;
    let table = writer.create_table("t", None).await;
    let keys = ["data/fork.lance", "_deletions/0-1-2.arrow", "_versions/2.manifest"]
        .map(|path| format!("{}/{path}", table.location));
    for key in &keys {
        cluster.put_object(key).await;
    }
    run_orphan_sweep(&cluster, &table).await;
    assert_eq!(find_objects(&cluster, keys.each_ref()).await, [true; 3]);

    cluster.store.delete_many(&keys[2..], Priority::Demand).await.unwrap();
    let exported_key = record_export(&cluster, &writer, &table).await;
    cluster.wait_for_deletion(&keys[0]).await;
    assert!(cluster.has_object(&exported_key).await);
}

#[tokio::test]
async fn sweep_keeps_rebased_files_and_files_with_spilled_lineage() {
    let cluster = start_orphan_cluster().await;
    let writer = Writer::connect(&cluster).await;
    let table = writer.create_table("t", None).await;
    let build_location = |path: &str| FileLocation::External { path: path.into() };
    let removed_key = writer.append_file(&cluster, &table, build_location("removed.lance")).await;
    let template = writer.get_head(&table).await.fragments[&FragmentId(0)].fragment.clone();
    writer.delete_all_rows(&table).await;
    let live_key = writer.append_file(&cluster, &table, build_location("live.lance")).await;
    let files = ["rows.lance", "lineage.lance"].map(|path| writer.new_file(build_location(path)));
    let [rows_key, lineage_key] = files.each_ref().map(|file| get_file_key(&table, file));
    cluster.put_object(&rows_key).await;
    cluster.put_object(&lineage_key).await;
    let fragment = Arc::new(Fragment {
        id: FragmentId(2),
        files: files.into(),
        lance_metadata: "spilled".into(),
        ..Fragment::clone(&template)
    });
    let change = Change {
        added_fragments: vec![FragmentState { fragment, deletions: None }],
        next_fragment_id: FragmentId(3),
        ..Change::default()
    };
    writer.commit_lance_change(&table, change).await.unwrap();

    run_orphan_sweep(&cluster, &table).await;
    let keys = [&removed_key, &live_key, &rows_key, &lineage_key];
    assert_eq!(find_objects(&cluster, keys).await, [true; 4]);
}

#[tokio::test]
async fn rebased_file_is_committed_once_and_stays_while_a_tag_names_it() {
    let cluster = Cluster::start(1).await;
    let writer = Writer::connect(&cluster).await;
    let table = writer.create_table("t", Some(0)).await;
    let location = FileLocation::External { path: "rebased.lance".into() };
    let key = writer.append_file(&cluster, &table, location.clone()).await;
    let copy = writer.build_append(&table, Version(1), 0, writer.new_file(location));
    assert_eq!(writer.client.commit(copy).await.unwrap_err().kind, ErrorKind::InvalidInput);

    writer.create_tag(&table, "v", 2).await.unwrap();
    writer.delete_all_rows(&table).await;
    run_cleanup(&cluster, &writer).await;
    assert!(cluster.has_object(&key).await);
    writer.execute(Command::DeleteTag { table_id: table.id, tag: "v".into() }).await.unwrap();
    run_cleanup(&cluster, &writer).await;
    assert!(!cluster.has_object(&key).await);
}

#[tokio::test]
async fn second_cluster_adds_no_table_and_deletes_nothing() {
    let owner = Cluster::start(1).await;
    let second = Cluster::start_with(1, owner.store.clone(), 0, |_| {}).await;
    let (writer, second_writer) = (Writer::connect(&owner).await, Writer::connect(&second).await);
    // The first log entry sets the creation time, which must precede the owner's objects.
    second_writer.execute(Command::Archive).await.unwrap();
    let table = writer.create_table("t", Some(0)).await;
    let key = writer.append_file(&owner, &table, writer.new_shared_location()).await;

    let error = second_writer.declare_table("u", None).await.unwrap_err();
    assert!(error.message.contains("belongs to another cluster"), "{error}");
    second.advance_clock(3 * CLEANUP_AGE_S);
    run_cleanup(&owner, &writer).await;
    assert!(owner.has_object(&key).await);
    let error = second_writer.execute(Command::Restore).await.unwrap_err();
    assert!(error.message.contains("another cluster has written"), "{error}");
}
