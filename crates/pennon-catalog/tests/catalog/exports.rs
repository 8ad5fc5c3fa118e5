//! The protection of exported objects, and the freeze of a table that is being deregistered.

use pennon_core::{ErrorKind, FileLocation, LeaseId, Result, TableInfo, Version};
use pennon_proto::catalog::{Command, LeaseKind};
use pennon_store::Priority;

use crate::{
    cleanup::{find_objects, run_cleanup},
    cluster::{Cluster, wait_until},
    writer::Writer,
};

const LONG_DURATION_S: u64 = 100_000;

pub async fn freeze_table(writer: &Writer, table: &TableInfo, duration_s: u64) -> LeaseId {
    let kind = LeaseKind::Deregistration;
    let acquire = Command::AcquireLease { table_id: table.id, kind, duration_s };
    writer.execute(acquire).await.unwrap().into_lease().unwrap()
}

async fn put_file(cluster: &Cluster, table: &TableInfo, path: &str) -> String {
    let key = format!("{}/{path}", table.location);
    cluster.put_object(&key).await;
    key
}

async fn protect_object(
    writer: &Writer,
    table: &TableInfo,
    version: u64,
    key: &str,
    deregistration_lease_id: Option<LeaseId>,
) -> Result<()> {
    let command = Command::ProtectExportedObjects {
        table_id: table.id,
        version: Version(version),
        object_keys: vec![key.into()],
        deregistration_lease_id,
    };
    writer.execute(command).await.map(drop)
}

async fn record_export(writer: &Writer, table: &TableInfo, version: u64, key: &str) -> Result<()> {
    writer.execute(Command::Archive).await?;
    let (table_id, version, object_keys) = (table.id, Version(version), vec![key.into()]);
    writer.execute(Command::RecordExport { table_id, version, object_keys }).await.map(drop)
}

#[tokio::test]
async fn protection_lasts_until_a_later_version_is_exported() {
    let cluster = Cluster::start(1).await;
    let writer = Writer::connect(&cluster).await;
    let table = writer.create_table("t", Some(60)).await;
    let data_key = writer.append_file(&cluster, &table, FileLocation::Standalone).await;
    writer.delete_all_rows(&table).await;
    let protected_key = put_file(&cluster, &table, "data/protected.lance").await;
    let other_key = put_file(&cluster, &table, "data/other.lance").await;
    let keys = [&data_key, &protected_key];
    record_export(&writer, &table, 1, &other_key).await.unwrap();
    protect_object(&writer, &table, 2, &protected_key, None).await.unwrap();

    // Other exporters record an earlier version, and the same one twice.
    for version in [1, 2, 2] {
        record_export(&writer, &table, version, &other_key).await.unwrap();
        run_cleanup(&cluster, &writer).await;
        assert_eq!(find_objects(&cluster, keys).await, [true, true], "version {version}");
    }

    record_export(&writer, &table, 3, &other_key).await.unwrap();
    let error = protect_object(&writer, &table, 2, &other_key, None).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::Conflict);
    run_cleanup(&cluster, &writer).await;
    assert_eq!(find_objects(&cluster, keys).await, [false, false]);
}

#[tokio::test]
async fn manifest_stays_while_its_version_is_tagged_and_no_deleted_key_is_reused() {
    let cluster = Cluster::start(1).await;
    let writer = Writer::connect(&cluster).await;
    let table = writer.create_table("t", Some(0)).await;
    let manifest_key = put_file(&cluster, &table, "_versions/1.manifest").await;
    let file_key = put_file(&cluster, &table, "_deletions/0-1-2.bin").await;
    protect_object(&writer, &table, 1, &file_key, None).await.unwrap();
    record_export(&writer, &table, 1, &manifest_key).await.unwrap();
    writer.create_tag(&table, "v", 1).await.unwrap();
    writer.append_file(&cluster, &table, FileLocation::Standalone).await;
    let next_key = put_file(&cluster, &table, "_versions/2.manifest").await;
    record_export(&writer, &table, 2, &next_key).await.unwrap();
    cluster.advance_clock(400);
    cluster.wait_for_deletion(&file_key).await;

    let error = protect_object(&writer, &table, 2, &file_key, None).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::Expired);
    run_cleanup(&cluster, &writer).await;
    assert!(cluster.has_object(&manifest_key).await);
    writer.execute(Command::DeleteTag { table_id: table.id, tag: "v".into() }).await.unwrap();
    run_cleanup(&cluster, &writer).await;
    assert!(!cluster.has_object(&manifest_key).await);
}

#[tokio::test]
async fn copy_is_deleted_once_the_manifest_of_its_tag_is_rewritten() {
    let cluster = Cluster::start(1).await;
    let writer = Writer::connect(&cluster).await;
    let table = writer.create_table("t", Some(0)).await;
    let copy_key = put_file(&cluster, &table, "data/a.lance").await;
    let manifest_key = format!("{}/_versions/1.manifest", table.location);
    // The length of the message, one fragment with that file, and a footer with offset 0.
    let manifest = [&b"\x0d\0\0\0\x12\x0b\x12\x09\x0a\x07a.lance"[..], &[0; 16]].concat();
    cluster.store.put(&manifest_key, manifest.into(), Priority::Demand).await.unwrap();
    protect_object(&writer, &table, 1, &copy_key, None).await.unwrap();
    record_export(&writer, &table, 1, &manifest_key).await.unwrap();
    writer.create_tag(&table, "v", 1).await.unwrap();
    writer.append_file(&cluster, &table, FileLocation::Standalone).await;
    let next_key = put_file(&cluster, &table, "_versions/2.manifest").await;
    record_export(&writer, &table, 2, &next_key).await.unwrap();
    run_cleanup(&cluster, &writer).await;
    assert!(cluster.has_object(&copy_key).await);

    protect_object(&writer, &table, 2, &manifest_key, None).await.unwrap();
    cluster.put_object(&manifest_key).await;
    record_export(&writer, &table, 2, &next_key).await.unwrap();
    run_cleanup(&cluster, &writer).await;

    assert_eq!(find_objects(&cluster, [&copy_key, &manifest_key]).await, [false, true]);
}

#[tokio::test]
async fn frozen_table_takes_no_commit_tag_export_or_deletion() {
    let cluster = Cluster::start(1).await;
    let writer = Writer::connect(&cluster).await;
    let table = writer.create_table("t", Some(60)).await;
    let table_id = table.id;
    let replaced_key = writer.append_file(&cluster, &table, FileLocation::Standalone).await;
    writer.delete_all_rows(&table).await;
    writer.create_tag(&table, "old", 1).await.unwrap();
    let lease_id = freeze_table(&writer, &table, LONG_DURATION_S).await;

    let (tag, key) = (String::from("old"), format!("{}/_versions/3.manifest", table.location));
    let results = [
        writer.commit_lance_change(&table, Default::default()).await.map(drop),
        writer.create_tag(&table, "new", 3).await.map(drop),
        writer
            .execute(Command::UpdateTag { table_id, tag: tag.clone(), version: Version(3) })
            .await
            .map(drop),
        writer.execute(Command::DeleteTag { table_id, tag }).await.map(drop),
        protect_object(&writer, &table, 3, &key, None).await,
        record_export(&writer, &table, 3, &key).await,
    ];
    assert_eq!(results.map(|result| result.unwrap_err().kind), [ErrorKind::Conflict; 6]);
    run_cleanup(&cluster, &writer).await;
    assert!(cluster.has_object(&replaced_key).await);

    writer.execute(Command::ReleaseLease { table_id, lease_id }).await.unwrap();
    writer.append_file(&cluster, &table, FileLocation::Standalone).await;
    run_cleanup(&cluster, &writer).await;
    assert!(!cluster.has_object(&replaced_key).await);
}

#[tokio::test]
async fn deregistration_needs_the_lease_that_freezes_the_table() {
    let cluster = Cluster::start(1).await;
    let writer = Writer::connect(&cluster).await;
    let table = writer.create_table("t", None).await;
    let (table_id, key) = (table.id, format!("{}/_versions/1.manifest", table.location));
    let expired_id = freeze_table(&writer, &table, 20).await;
    cluster.advance_clock(30);
    wait_until("the table thaws", async || writer.create_tag(&table, "v", 1).await.is_ok()).await;
    // The late requests of that attempt could remove the new tag.
    let kind = LeaseKind::Deregistration;
    let freeze = || writer.execute(Command::AcquireLease { table_id, kind, duration_s: 20 });
    assert_eq!(freeze().await.unwrap_err().kind, ErrorKind::Conflict);
    cluster.advance_clock(40);
    wait_until("the late requests expire", async || freeze().await.is_ok()).await;
    let replaced_id = freeze_table(&writer, &table, LONG_DURATION_S).await;
    let lease_id = freeze_table(&writer, &table, LONG_DURATION_S).await;

    for lease_id in [expired_id, replaced_id] {
        let error = protect_object(&writer, &table, 1, &key, Some(lease_id)).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Conflict);
        let result = writer.execute(Command::DeregisterTable { table_id, lease_id }).await;
        assert_eq!(result.unwrap_err().kind, ErrorKind::Conflict);
    }
    protect_object(&writer, &table, 1, &key, Some(lease_id)).await.unwrap();
    writer.execute(Command::DeregisterTable { table_id, lease_id }).await.unwrap();
}

#[tokio::test]
async fn tag_file_of_a_failed_deregistration_is_no_fork() {
    let cluster = Cluster::start(1).await;
    let writer = Writer::connect(&cluster).await;
    let table = writer.create_table("t", None).await;
    writer.create_tag(&table, "v", 1).await.unwrap();
    let (table_id, lease_id) = (table.id, freeze_table(&writer, &table, LONG_DURATION_S).await);
    let key = format!("{}/_refs/tags/v.json", table.location);
    cluster.store.put(&key, r#"{"version":1}"#.into(), Priority::Demand).await.unwrap();
    writer.execute(Command::ReleaseLease { table_id, lease_id }).await.unwrap();
    writer.execute(Command::DeleteTag { table_id, tag: "v".into() }).await.unwrap();
    assert_eq!(writer.client.find_foreign_ref(table_id).await, Ok(None));
}
