//! Restores that are interrupted or meet other changes, and the one after a forced admission.

use std::time::Duration;

use pennon_core::{
    ApiKeyInfo, ErrorKind, Grant, NodeId, Permission, TransactionId, VERSION_STEP, Version,
};
use pennon_proto::catalog::{Command, CommandResult};
use pennon_store::{OWNER_KEY, Priority};

use crate::{
    cluster::{Cluster, wait_until},
    writer::{Writer, parse_name},
};

const BLOCK_HEADER_BYTES: usize = 13;

/// Archives and stops `cluster`, and starts a new one on its bucket.
async fn replace_cluster(cluster: Cluster, clock_offset_ms: u64) -> (Cluster, Writer) {
    Writer::connect(&cluster).await.execute(Command::Archive).await.unwrap();
    let store = cluster.store.clone();
    drop(cluster);
    let cluster = Cluster::start_with(1, store, clock_offset_ms, |_| {}).await;
    let writer = Writer::connect(&cluster).await;
    (cluster, writer)
}

async fn assert_table_is_restored(writer: &Writer) {
    let expected = CommandResult::Restored(vec![(parse_name("t"), Version(1))]);
    assert_eq!(writer.execute(Command::Restore).await.unwrap(), expected);
}

#[tokio::test]
async fn interrupted_restore_refuses_changes_until_it_is_repeated() {
    let store = pennon_store::Store::new_in_memory().into();
    let earlier = Cluster::start_with(1, store, 0, |config| config.ownership_lease_ms = 4000).await;
    Writer::connect(&earlier).await.create_table("t", None).await;
    let (mut cluster, writer) = replace_cluster(earlier, 0).await;
    let read_marker = async || cluster.store.get(OWNER_KEY, Priority::Demand).await.unwrap();
    let (marker, archive_keys) = (read_marker().await, cluster.list_keys("_pennon/archive/").await);

    tokio::select! {
        biased;
        () = wait_until("the takeover", async || read_marker().await != marker) => {}
        result = writer.execute(Command::Restore) => panic!("{result:?}"),
    }
    cluster.restart_all_nodes().await;

    let error = Writer::connect(&cluster).await.declare_table("t", None).await.unwrap_err();
    assert!(error.kind.is_transient(), "{error}");
    assert_eq!(cluster.list_keys("_pennon/archive/").await, archive_keys);
    assert_table_is_restored(&writer).await;
    writer.create_table("u", None).await;
}

#[tokio::test]
async fn restore_writes_an_owner_marker_that_every_release_reads() {
    let earlier = Cluster::start(1).await;
    Writer::connect(&earlier).await.create_table("t", None).await;
    let (cluster, writer) = replace_cluster(earlier, 0).await;

    assert_table_is_restored(&writer).await;

    let marker = cluster.store.get(OWNER_KEY, Priority::Demand).await.unwrap();
    assert_eq!(marker[..5], *b"PNAR\x01");
    let (_, remaining_bytes) =
        postcard::take_from_bytes::<[u64; 3]>(&marker[BLOCK_HEADER_BYTES..]).unwrap();
    assert!(remaining_bytes.is_empty());
}

#[tokio::test]
async fn restore_of_format_version_3_that_a_new_table_has_blocked_finishes_after_a_drop() {
    let earlier = Cluster::start(1).await;
    Writer::connect(&earlier).await.create_table("t", None).await;
    let (cluster, writer) = replace_cluster(earlier, 10_000).await;
    let archive_key = cluster.list_keys("_pennon/archive/").await.pop().unwrap();
    let object_id: u64 = archive_key.rsplit('/').next().unwrap().parse().unwrap();
    cluster.store.delete_many(&[OWNER_KEY.into()], Priority::Demand).await.unwrap();
    let table = writer.create_table("t", None).await;
    writer.execute(Command::Archive).await.unwrap();
    let marker = cluster.store.get(OWNER_KEY, Priority::Demand).await.unwrap();
    let cluster_id: u64 = postcard::from_bytes(&marker[BLOCK_HEADER_BYTES..]).unwrap();
    let payload = postcard::to_stdvec(&object_id).unwrap();
    let checksum = xxhash_rust::xxh3::xxh3_64(&payload).to_le_bytes();
    let record = [&b"PNAR\x03"[..], &checksum, &payload].concat().into();
    let record_key = format!("_pennon/restores/{cluster_id}");
    cluster.store.put(&record_key, record, Priority::Demand).await.unwrap();

    let error = writer.execute(Command::Restore).await.unwrap_err();

    assert!(error.message.contains("Rename or drop it"), "{error}");
    writer.client.commit(writer.build_key_append(&table, 1, 1)).await.unwrap();
    writer.execute(Command::DropTable { table_id: table.id }).await.unwrap();
    assert_table_is_restored(&writer).await;
}

#[tokio::test]
async fn id_that_is_ahead_of_the_clock_does_not_land_again_after_a_restore() {
    for clock_offset_ms in [0, 3_600_000] {
        check_repeat_after_restore(clock_offset_ms).await;
    }
}

async fn check_repeat_after_restore(earlier_clock_offset_ms: u64) {
    let store = pennon_store::Store::new_in_memory().into();
    let earlier = Cluster::start_with(1, store, earlier_clock_offset_ms, |_| {}).await;
    let old_writer = Writer::connect(&earlier).await;
    let table = old_writer.create_table("t", None).await;
    let mut request = old_writer.build_key_append(&table, 1, 1);
    request.transaction_id = TransactionId::new(earlier.build_clock()() + 5000, 1);
    old_writer.client.commit(request.clone()).await.unwrap();
    let (_cluster, writer) = replace_cluster(earlier, 0).await;

    writer.execute(Command::Restore).await.unwrap();

    let table = writer.client.get_metadata().tables.values().next().unwrap().clone();
    request.table_id = table.id;
    assert_eq!(writer.client.commit(request).await.unwrap_err().kind, ErrorKind::OutcomeUnknown);
    // With no offset, an id from the wall clock must be valid as soon as the restore returns.
    let writer = match earlier_clock_offset_ms {
        0 => writer,
        _ => Writer { clock: writer.client.build_clock(), ..writer },
    };
    writer.client.commit(writer.build_key_append(&table, 2, 2)).await.unwrap();
}

#[tokio::test]
async fn forced_admission_keeps_archived_commits_and_revocations() {
    let mut cluster = Cluster::start(3).await;
    let writer = Writer::connect(&cluster).await;
    let table = writer.create_table("t", None).await;
    let grant = Grant { namespace: Vec::new(), permission: Permission::Admin };
    let info = ApiKeyInfo { name: "key".into(), grant };
    writer.execute(Command::CreateApiKey { hash: [1; 32], info }).await.unwrap();
    let list_applied_indexes = async || {
        let members = writer.client.get_status().await.unwrap().members.into_iter();
        members.map(|member| member.applied_index.filter(|_| member.is_admitted))
    };
    let key_index = list_applied_indexes().await.max();
    wait_until("the key on every voter", async || list_applied_indexes().await.min() >= key_index)
        .await;
    cluster.kill_node(NodeId(3));
    writer.client.commit(writer.build_key_append(&table, 1, 1)).await.unwrap();
    writer.execute(Command::RevokeApiKey { name: "key".into() }).await.unwrap();
    writer.execute(Command::Archive).await.unwrap();

    for node_id in [1, 2].map(NodeId) {
        cluster.kill_node(node_id);
        std::fs::remove_dir_all(cluster.directory.path().join(node_id.to_string())).unwrap();
    }
    cluster.restart_all_nodes().await;
    for address in cluster.build_client_config().addresses {
        wait_until("the override", async || {
            writer.client.force_admission(&address, true).await.is_ok()
        })
        .await;
    }

    let writer = Writer::connect(&cluster).await;
    let metadata = writer.client.get_metadata();
    let recovered = metadata.tables.values().next().unwrap();
    let head = writer.get_head(recovered).await;
    assert_eq!(head.version_gaps[0].previous_version, Version(2));
    assert!(head.version.0 > VERSION_STEP && head.count_live_rows() == 1);
    assert!(recovered.id > table.id && metadata.api_keys.is_empty());
    writer.client.commit(writer.build_key_append(recovered, 2, 2)).await.unwrap();
}

#[tokio::test]
async fn expired_dropped_table_with_deleted_blocks_does_not_stop_the_archive() {
    let earlier = Cluster::start(1).await;
    let old_writer = Writer::connect(&earlier).await;
    let table = old_writer.create_table("dropped", Some(60)).await;
    // Enough objects to close the first span, and for a later directory.
    for key in 1..=140 {
        old_writer.execute(Command::Archive).await.unwrap();
        old_writer.client.commit(old_writer.build_key_append(&table, key, key)).await.unwrap();
    }
    old_writer.create_tag(&table, "tag", 5).await.unwrap();
    old_writer.execute(Command::DropTable { table_id: table.id }).await.unwrap();
    old_writer.execute(Command::Archive).await.unwrap();
    let store = earlier.store.clone();
    drop(earlier);
    let cluster =
        Cluster::start_with(1, store, 3_600_000, |config| config.cleanup_interval_ms = 600_000)
            .await;
    let writer = Writer::connect(&cluster).await;
    let archive_keys = cluster.list_keys("_pennon/archive/").await;
    cluster.store.delete_many(&archive_keys[..2], Priority::Demand).await.unwrap();

    writer.execute(Command::Restore).await.unwrap();

    for identifier in ["a", "b", "c"] {
        writer.create_table(identifier, None).await;
        // The timeout ends before the final deletion of the table, which would also end a stall.
        let archive =
            tokio::time::timeout(Duration::from_secs(60), writer.execute(Command::Archive));
        archive.await.expect("the archive is stalled").unwrap();
    }
}

#[tokio::test]
async fn catalog_time_does_not_go_back_across_a_restore() {
    let earlier = Cluster::start(1).await;
    let old_writer = Writer::connect(&earlier).await;
    let table = old_writer.create_table("t", None).await;
    // No transaction id has the later time.
    let request = old_writer.build_key_append(&table, 1, 1);
    earlier.advance_clock(20);
    let archived_at_ms = earlier.build_clock()();
    wait_until("the step", async || old_writer.client.get_time_ms() >= archived_at_ms).await;
    old_writer.client.commit(request).await.unwrap();
    let (_cluster, writer) = replace_cluster(earlier, 0).await;

    writer.execute(Command::Restore).await.unwrap();

    let table = writer.create_table("u", None).await;
    assert!(writer.get_head(&table).await.timestamp_ms >= archived_at_ms);
}
