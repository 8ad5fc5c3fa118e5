//! What a catalog may do without the store, and after a restore that it has not noticed.

use std::{fs, sync::Arc, time::Duration};

use futures::FutureExt;
use pennon_catalog_client::{CatalogClient, CatalogClientConfig};
use pennon_core::{
    ApiKeyInfo, FileLocation, Grant, NamespacePath, NodeId, Permission, TableInfo, Version,
};
use pennon_proto::catalog::{ClusterIdentity, Command, LeaseKind};
use pennon_store::{OWNER_KEY, Priority, Store, StoreConfig};
use pennon_store_sim::{Behavior, StoreSim};
use tempfile::TempDir;

use crate::{
    cleanup::find_objects,
    cluster::{Cluster, wait_until},
    writer::{Writer, parse_name},
};

const OUTAGE: Behavior = Behavior { error_rate: 1.0, ..Behavior::IDEAL };

async fn start_store(behavior: Behavior) -> (TempDir, StoreSim, Arc<Store>) {
    let directory = TempDir::new().unwrap();
    let simulator = StoreSim::start_for_test(directory.path(), behavior).await.unwrap();
    let store = Store::new(StoreConfig {
        endpoint: simulator.get_endpoint(),
        access_key_id: simulator.get_config().access_key_id.clone(),
        secret_access_key: simulator.get_config().secret_access_key.clone(),
        ..Default::default()
    });
    (directory, simulator, Arc::new(store.unwrap()))
}

#[tokio::test]
async fn changes_need_the_lease_and_revocation_placement_and_readers_do_not() {
    let (_directory, simulator, store) = start_store(Behavior::IDEAL).await;
    let cluster = Cluster::start_with(1, store, 0, |_| {}).await;
    let writer = Writer::connect(&cluster).await;
    let table = writer.create_table("t", None).await;
    let grant = Grant { namespace: NamespacePath::default(), permission: Permission::Admin };
    let info = ApiKeyInfo { name: "key".into(), grant };
    writer.execute(Command::CreateApiKey { hash: [1; 32], info }).await.unwrap();
    let request_timeout = Duration::from_secs(3);
    let config = CatalogClientConfig { request_timeout, ..cluster.build_client_config() };
    let client = CatalogClient::start(config, Arc::new(())).unwrap();

    wait_until("a read barrier", async || client.pass_read_barrier().await.is_ok()).await;
    simulator.set_behavior(OUTAGE).unwrap();
    let (table_id, version) = (table.id, Version(1));
    wait_until("the expiry of the lease", async || {
        client.commit(writer.build_key_append(&table, 1, rand::random())).await.is_err()
    })
    .await;
    let changes = [
        Command::CreateTag { table_id, tag: "tag".into(), version },
        Command::RenameTable { table_id, new_name: parse_name("u") },
        Command::DeclareTable { name: parse_name("v"), retention_s: None, properties: [].into() },
        Command::CreateNamespace { path: parse_name("n$t").namespace, properties: [].into() },
        Command::DropTable { table_id },
    ];
    for result in futures::future::join_all(changes.map(|change| client.execute(change))).await {
        let error = result.unwrap_err();
        assert!(error.kind.is_transient(), "{error}");
    }
    let node_id = NodeId(11);
    let cache_node = cluster.connect_client(Some(node_id), Arc::new(())).await;
    for command in [
        Command::RevokeApiKey { name: "key".into() },
        Command::SetDraining { node_id, is_draining: true },
        Command::AcquireLease { table_id, kind: LeaseKind::Reader(version), duration_s: 60 },
    ] {
        cache_node.execute(command).await.unwrap();
    }

    assert_eq!(cache_node.get_metadata().tables[&table_id].name, table.name);

    simulator.set_behavior(Behavior::IDEAL).unwrap();
    writer.create_table("w", None).await;
}

#[tokio::test]
async fn leader_that_restarted_without_the_store_commits_and_admits_cache_nodes() {
    let mut cluster = Cluster::start(3).await;
    let writer = Writer::connect(&cluster).await;
    let table = writer.create_table("t", None).await;
    // The second version of a new table may need an archive, which this leader cannot write.
    writer.execute(Command::Archive).await.unwrap();
    let owner_marker = cluster.store.get(OWNER_KEY, Priority::Demand).await.unwrap();
    let (_directory, _simulator, failing_store) = start_store(OUTAGE).await;
    let healthy_store = cluster.store.clone();

    // Only voter 3 keeps the store, and it restarts until another voter leads.
    for node_id in [1, 2].into_iter().chain(std::iter::repeat(3)).map(NodeId) {
        let has_store = node_id == NodeId(3);
        let mut leader_id = None;
        wait_until("the admission of every voter", async || {
            let Ok(status) = writer.client.get_status().await else { return false };
            leader_id = status.leader_id;
            leader_id.is_some() && status.members.iter().all(|member| member.is_admitted)
        })
        .await;
        if has_store && leader_id != Some(node_id) {
            break;
        }
        cluster.store = if has_store { healthy_store.clone() } else { failing_store.clone() };
        cluster.kill_node(node_id);
        cluster.start_node(node_id).await;
    }

    writer.client.commit(writer.build_key_append(&table, 1, 1)).await.unwrap();
    let verify_cluster = move |cluster: ClusterIdentity| {
        assert_eq!(cluster.bucket.unwrap().owner_marker.as_ref(), Some(&owner_marker));
        async { Ok(()) }.boxed()
    };
    let verify_cluster = Some(Arc::new(verify_cluster) as _);
    let config = CatalogClientConfig { verify_cluster, ..cluster.build_client_config() };
    let client = CatalogClient::start(config, Arc::new(())).unwrap();
    wait_until("a read barrier", async || client.pass_read_barrier().await.is_ok()).await;
}

/// Stops all voters. Voter 3 lacks the last commit, so it cannot be the next leader.
async fn stop_with_lagging_third_voter(cluster: &mut Cluster, writer: &Writer, table: &TableInfo) {
    wait_until("the admission of every voter", async || {
        let status = writer.client.get_status().await;
        status.is_ok_and(|status| status.members.iter().all(|member| member.is_admitted))
    })
    .await;
    cluster.kill_node(NodeId(3));
    writer.client.commit(writer.build_key_append(table, 1, rand::random())).await.unwrap();
    writer.execute(Command::Archive).await.unwrap();
    cluster.kill_node(NodeId(1));
    cluster.kill_node(NodeId(2));
}

async fn start_voters(cluster: &mut Cluster, stores: [&Arc<Store>; 3]) {
    for (node_id, store) in (1..).map(NodeId).zip(stores) {
        cluster.store = store.clone();
        cluster.start_node(node_id).await;
    }
}

#[tokio::test]
async fn first_leader_without_the_store_commits_after_a_restart_of_all_voters() {
    let mut cluster = Cluster::start(3).await;
    let writer = Writer::connect(&cluster).await;
    let table = writer.create_table("t", None).await;
    let (_directory, _simulator, failing_store) = start_store(OUTAGE).await;
    let healthy_store = cluster.store.clone();
    stop_with_lagging_third_voter(&mut cluster, &writer, &table).await;

    start_voters(&mut cluster, [&failing_store, &failing_store, &healthy_store]).await;
    writer.client.commit(writer.build_key_append(&table, 1, 1)).await.unwrap();
    assert_ne!(writer.client.get_status().await.unwrap().leader_id, Some(NodeId(3)));
}

#[tokio::test]
async fn first_leader_without_the_store_finds_the_rollback_of_all_voters() {
    let mut cluster = Cluster::start(3).await;
    let writer = Writer::connect(&cluster).await;
    let table = writer.create_table("t", None).await;
    let (_directory, _simulator, failing_store) = start_store(OUTAGE).await;
    let healthy_store = cluster.store.clone();
    stop_with_lagging_third_voter(&mut cluster, &writer, &table).await;
    let old_directory = TempDir::new().unwrap();
    for name in ["1", "2", "3"] {
        let target = old_directory.path().join(name);
        fs::create_dir(&target).unwrap();
        for entry in fs::read_dir(cluster.directory.path().join(name)).unwrap().flatten() {
            fs::copy(entry.path(), target.join(entry.file_name())).unwrap();
        }
    }
    start_voters(&mut cluster, [&healthy_store; 3]).await;
    stop_with_lagging_third_voter(&mut cluster, &writer, &table).await;

    cluster.directory = old_directory;
    start_voters(&mut cluster, [&failing_store, &failing_store, &healthy_store]).await;
    let failure = tokio::select! {
        failure = cluster.wait_for_failure(NodeId(1)) => failure,
        failure = cluster.wait_for_failure(NodeId(2)) => failure,
        Ok(result) = writer.client.commit(writer.build_key_append(&table, 1, 1)) => {
            panic!("the old log has committed {result:?}")
        }
    };
    assert!(failure.message.contains("lacks changes that archive object"), "{failure}");
}

#[tokio::test]
async fn cluster_that_a_restore_has_replaced_deletes_nothing() {
    // It renews its lease once in 3 days, so only the check before a deletion can stop its cleanup.
    let mut replaced = Cluster::start_with(1, Store::new_in_memory().into(), 0, |config| {
        config.ownership_lease_ms = 1 << 30;
    })
    .await;
    let table = Writer::connect(&replaced).await.create_table("t", Some(0)).await;
    // After a restart, the first acknowledged commit follows the first renewal.
    replaced.restart_all_nodes().await;
    let old_writer = Writer::connect(&replaced).await;
    let restored_key = old_writer.append_file(&replaced, &table, FileLocation::Standalone).await;
    old_writer.execute(Command::Archive).await.unwrap();
    // Without the marker, the restore does not wait for that lease.
    replaced.store.delete_many(&[OWNER_KEY.into()], Priority::Demand).await.unwrap();
    let owner = Cluster::start_with(1, replaced.store.clone(), 10_000, |_| {}).await;
    let writer = Writer::connect(&owner).await;
    writer.execute(Command::Restore).await.unwrap();
    let new_table = writer.create_table("u", None).await;
    let shared_key = writer.append_file(&owner, &new_table, writer.new_shared_location()).await;

    // The second release follows a whole round at the advanced time.
    for _ in 0..2 {
        old_writer.append_file(&replaced, &table, FileLocation::Standalone).await;
        old_writer.delete_all_rows(&table).await;
        replaced.advance_clock(400);
        wait_until("the release of the garbage", async || {
            old_writer.client.get_table_status(table.id).await.unwrap().garbage_file_count == 0
        })
        .await;
    }
    assert_eq!(find_objects(&owner, [&restored_key, &shared_key]).await, [true; 2]);
}
