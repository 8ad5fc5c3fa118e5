//! The archive: time travel, retention and restore.

use pennon_core::{ErrorKind, FileLocation, TableInfo, TableState, Version};
use pennon_proto::catalog::{Command, CommandResult, VersionRange};

use crate::{
    cluster::{Cluster, wait_until},
    writer::{Writer, parse_name},
};

/// Adds versions in many segments and several spans, and returns them.
async fn write_history(
    cluster: &Cluster,
    writer: &Writer,
    table: &TableInfo,
    version_count: usize,
) -> Vec<TableState> {
    let mut states = Vec::new();
    for index in 0..version_count {
        if index % 7 == 6 {
            writer.delete_all_rows(table).await;
        } else {
            writer.append_file(cluster, table, FileLocation::Standalone).await;
        }
        states.push(writer.get_head(table).await);
        if index % 3 != 0 {
            writer.execute(Command::Archive).await.unwrap();
        }
    }
    states
}

async fn wait_for_truncation(writer: &Writer) {
    let is_truncated =
        async || writer.client.get_status().await.unwrap().backlog.recent_version_count <= 1;
    wait_until("the truncation of the history", is_truncated).await;
}

async fn assert_readable(writer: &Writer, table: &TableInfo, expected: &TableState) {
    let state = writer.client.get_table_state(table.id, expected.version).await.unwrap();
    assert_eq!(state, TableState { table_id: table.id, ..expected.clone() });
    let delta = writer.client.get_delta(table.id, expected.version).await.unwrap();
    assert_eq!((delta.table_id, delta.transaction_id), (table.id, expected.transaction_id));
}

#[tokio::test]
async fn every_retained_version_is_readable_after_it_has_left_memory() {
    let mut cluster = Cluster::start(1).await;
    let writer = Writer::connect(&cluster).await;
    let table = writer.create_table("t", None).await;
    let states = write_history(&cluster, &writer, &table, 400).await;

    cluster.advance_clock(200);
    wait_for_truncation(&writer).await;
    cluster.restart_all_nodes().await;

    for state in &states {
        assert_readable(&writer, &table, state).await;
    }
    assert_eq!(writer.list_versions(&table, None, 1000, false).await, Vec::from_iter(1..=401));
    assert_eq!(writer.list_versions(&table, Some(100), 3, false).await, [101, 102, 103]);
    assert_eq!(writer.list_versions(&table, Some(100), 3, true).await, [99, 98, 97]);
    assert_eq!(writer.list_versions(&table, None, 1, true).await, [401]);
}

#[tokio::test]
async fn expired_versions_are_gone_unless_tagged_and_their_archive_objects_are_deleted() {
    let cluster = Cluster::start(1).await;
    let writer = Writer::connect(&cluster).await;
    let table = writer.create_table("t", Some(1000)).await;
    let old_states = write_history(&cluster, &writer, &table, 300).await;
    writer.create_tag(&table, "old", 11).await.unwrap();
    let old_keys = cluster.list_keys("_pennon/archive/").await;

    cluster.advance_clock(5000);
    wait_for_truncation(&writer).await;
    // Closes the open span, which would otherwise be retained for the new versions.
    writer.execute(Command::Archive).await.unwrap();
    let new_states = write_history(&cluster, &writer, &table, 200).await;
    writer
        .execute(Command::SetRetention { table_id: table.id, retention_s: 1 << 40 })
        .await
        .unwrap();
    for key in &old_keys {
        cluster.wait_for_deletion(key).await;
    }

    for state in [&old_states[9], &old_states[299]].into_iter().chain(&new_states) {
        assert_readable(&writer, &table, state).await;
    }
    let error = writer.client.get_table_state(table.id, Version(300)).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::VersionNotFound);
    assert_eq!(
        writer.create_tag(&table, "late", 12).await.unwrap_err().kind,
        ErrorKind::VersionNotFound
    );
    assert_eq!(writer.list_versions(&table, None, 3, false).await, [11, 301, 302]);
    assert_eq!(writer.list_versions(&table, Some(303), 9, true).await, [302, 301, 11]);
}

#[tokio::test]
async fn restore_recovers_the_archived_versions_under_new_ids_and_keeps_lost_files_for_the_retention()
 {
    let cluster =
        Cluster::start_with(1, pennon_store::Store::new_in_memory().into(), 0, |config| {
            config.archive_interval_ms = 1 << 30
        })
        .await;
    let writer = Writer::connect(&cluster).await;
    writer
        .execute(Command::CreateNamespace {
            path: vec!["n".into()],
            properties: Default::default(),
        })
        .await
        .unwrap();
    let (table, dropped) =
        (writer.create_table("n$t", None).await, writer.create_table("dropped", None).await);
    let states = write_history(&cluster, &writer, &table, 150).await;
    writer.create_tag(&table, "old", 3).await.unwrap();
    writer.execute(Command::DropTable { table_id: dropped.id }).await.unwrap();
    writer.execute(Command::Archive).await.unwrap();
    let mut lost_keys = vec![writer.append_file(&cluster, &table, FileLocation::Standalone).await];
    lost_keys.push(writer.append_file(&cluster, &table, writer.new_shared_location()).await);
    let mut store = cluster.store.clone();
    drop((writer, cluster));

    // The second cluster is lost too, and the third restores from its archive.
    let mut last_version = Version(151);
    for generation in 1..=2 {
        let cluster = Cluster::start_with(1, store, generation * 1_000_000_000, |config| {
            config.orphan_age_s = 1
        })
        .await;
        let writer = Writer::connect(&cluster).await;
        let expected_result = CommandResult::Restored(vec![(parse_name("n$t"), last_version)]);
        assert_eq!(writer.execute(Command::Restore).await.unwrap(), expected_result);
        assert_eq!(writer.execute(Command::Restore).await.unwrap(), expected_result);
        let restored = writer.client.get_metadata().tables.values().next().unwrap().clone();
        assert!(restored.id != table.id && restored.location == table.location);
        assert_readable(&writer, &restored, &states[1]).await;
        let head = writer.get_head(&restored).await;
        assert!(head.version.0 >= last_version.0 + pennon_core::VERSION_STEP);
        assert!(head.next_fragment_id.0 >= states[149].next_fragment_id.0 + (1 << 22));
        assert_eq!(head.fragments, states[149].fragments);
        let error = writer.client.get_table_state(restored.id, Version(152)).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::VersionNotFound);
        assert_eq!(
            writer.client.get_table_state(restored.id, last_version).await.unwrap().fragments,
            head.fragments
        );
        let range = VersionRange { after: None, limit: 2, is_descending: true };
        let infos = writer.client.list_versions(restored.id, range).await.unwrap();
        assert_eq!([infos[1].version, infos[0].version], [last_version, head.version]);
        last_version = head.version;

        let marker_table = writer.create_table("marker", Some(0)).await;
        let marker_key =
            writer.append_file(&cluster, &marker_table, writer.new_shared_location()).await;
        writer.delete_all_rows(&marker_table).await;
        cluster.advance_clock(1000);
        cluster.wait_for_deletion(&marker_key).await;
        for key in &lost_keys {
            assert!(cluster.has_object(key).await, "{key}");
        }
        writer.execute(Command::DropTable { table_id: marker_table.id }).await.unwrap();
        writer.execute(Command::Archive).await.unwrap();
        store = cluster.store.clone();
        if generation == 2 {
            cluster.advance_clock(700_000);
            for key in &lost_keys {
                cluster.wait_for_deletion(key).await;
            }
        }
    }
}
