//! Nodes on the wrong bucket or with a repeated id, and a restore beside a running cluster.

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use pennon_catalog_client::{CatalogClient, CatalogClientConfig, FeedSink};
use pennon_core::{CacheNodeInfo, Delta, Error, FileLocation, NodeId, TableHistory, TableId};
use pennon_proto::catalog::{Command, CommandResult};
use pennon_store::{OWNER_KEY, Priority, Store};

use crate::{
    cluster::{Cluster, wait_until},
    writer::Writer,
};

async fn wait_for_client_failure(client: &CatalogClient) -> Error {
    let has_failed = async || client.wait_for_failure().now_or_never().is_some();
    wait_until("the failure of the client", has_failed).await;
    client.wait_for_failure().await
}

#[tokio::test]
async fn restore_holds_every_commit_that_the_replaced_cluster_acknowledged() {
    let replaced = Cluster::start_with(3, Store::new_in_memory().into(), 0, |config| {
        (config.archive_interval_ms, config.ownership_lease_ms) = (1 << 30, 4000);
    })
    .await;
    let old_writer = Writer::connect(&replaced).await;
    let table = old_writer.create_table("t", Some(0)).await;
    let file_key = old_writer.append_file(&replaced, &table, FileLocation::Standalone).await;
    old_writer.execute(Command::Archive).await.unwrap();
    let owner = Cluster::start_with(1, replaced.store.clone(), 0, |_| {}).await;
    let writer = Writer::connect(&owner).await;

    let commit_until_refused = async {
        let mut acknowledged_version = None;
        for key in 1.. {
            let base_version = acknowledged_version.unwrap_or(2);
            let request = old_writer.build_key_append(&table, base_version, key);
            let Ok(result) = old_writer.client.commit(request).await else { break };
            acknowledged_version = Some(result.version.0);
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        acknowledged_version.unwrap()
    };
    let (acknowledged_version, result) =
        tokio::join!(commit_until_refused, writer.execute(Command::Restore));
    let CommandResult::Restored(tables) = result.clone().unwrap() else { panic!("{result:?}") };
    assert!(tables[0].1.0 >= acknowledged_version, "{tables:?} lacks {acknowledged_version}");
    assert_eq!(writer.execute(Command::Restore).await, result);

    for node_id in [1, 2, 3].map(NodeId) {
        let error = replaced.wait_for_failure(node_id).await;
        assert!(error.message.contains("names another cluster"), "{error}");
    }
    replaced.advance_clock(1_000_000);
    assert!(old_writer.client.pass_read_barrier().await.is_err());
    assert!(owner.has_object(&file_key).await);
}

#[tokio::test]
async fn voter_on_an_empty_bucket_stops_and_does_not_claim_it() {
    let mut cluster = Cluster::start(1).await;
    Writer::connect(&cluster).await.create_table("t", None).await;
    cluster.store = Store::new_in_memory().into();
    cluster.restart_all_nodes().await;
    let error = cluster.wait_for_failure(NodeId(1)).await;
    assert!(error.message.contains("does not hold this cluster's tables"), "{error}");
    assert_eq!(cluster.list_keys("").await, [pennon_store::IDENTITY_KEY]);
}

#[tokio::test]
async fn deleted_marker_is_written_again_beside_the_archive() {
    let cluster = Cluster::start(1).await;
    let writer = Writer::connect(&cluster).await;
    let table = writer.create_table("t", None).await;
    writer.execute(Command::Archive).await.unwrap();
    cluster.store.delete_many(&[OWNER_KEY.into()], Priority::Demand).await.unwrap();
    wait_until("the marker", async || cluster.has_object(OWNER_KEY).await).await;
    writer.client.commit(writer.build_key_append(&table, 1, 1)).await.unwrap();
}

#[tokio::test]
async fn commits_under_a_lease_read_nothing_from_the_store() {
    let cluster = Cluster::start_with(1, Store::new_in_memory().into(), 0, |config| {
        (config.archive_interval_ms, config.cleanup_interval_ms) = (1 << 30, 1 << 30);
        config.ownership_lease_ms = 1 << 30;
    })
    .await;
    let writer = Writer::connect(&cluster).await;
    let table = writer.create_table("t", None).await;
    let read_count = cluster.store.get_statistics().read_count;
    for key in 1..=50 {
        writer.client.commit(writer.build_key_append(&table, 1, key)).await.unwrap();
    }
    // The first renewal follows the first table.
    assert!(cluster.store.get_statistics().read_count <= read_count + 1);
}

#[tokio::test]
async fn second_node_with_an_id_stops_and_the_first_keeps_it() {
    let cluster = Cluster::start(1).await;
    let first = cluster.connect_client(Some(NodeId(11)), Arc::new(())).await;
    for (id, address) in [(11, "other:1"), (11, "cache-11:1"), (1, "other:1")] {
        let (id, rpc_address, url) = (NodeId(id), address.into(), "duplicate".into());
        let node = Some(CacheNodeInfo { id, rpc_address, url, is_draining: false, zone: None });
        let config = CatalogClientConfig { node, ..cluster.build_client_config() };
        let duplicate = CatalogClient::start(config, Arc::new(())).unwrap();
        let error = wait_for_client_failure(&duplicate).await;
        assert!(error.message.contains(&format!("node_id {id}")), "{error}");
    }
    first.pass_read_barrier().await.unwrap();
    let metadata = first.get_metadata();
    assert_eq!(Vec::from_iter(metadata.cache_nodes.values().map(|node| &node.url)), [""]);
}

#[tokio::test]
async fn client_does_not_follow_a_cluster_that_was_created_again() {
    let mut cluster = Cluster::start(1).await;
    let client = CatalogClient::start(cluster.build_client_config(), Arc::new(())).unwrap();
    wait_until("a read barrier", async || client.pass_read_barrier().await.is_ok()).await;
    cluster.kill_node(NodeId(1));
    std::fs::remove_dir_all(cluster.directory.path().join("1")).unwrap();
    cluster.start_node(NodeId(1)).await;
    wait_until("the refusal", async || {
        client.pass_read_barrier().await.unwrap_err().message.contains("another cluster")
    })
    .await;
}

struct PanickingSink;

impl FeedSink for PanickingSink {
    fn install_table(&self, _: TableHistory) {
        panic!("the sink is broken");
    }
    fn apply_delta(&self, _: Arc<Delta>) {}
    fn drop_table(&self, _: TableId) {}
}

#[tokio::test]
async fn panic_in_the_change_feed_stops_the_client() {
    let cluster = Cluster::start(1).await;
    let table = Writer::connect(&cluster).await.create_table("t", None).await;
    let client = cluster.connect_client(None, Arc::new(PanickingSink)).await;
    let error = tokio::select! {
        biased;
        error = wait_for_client_failure(&client) => error,
        _ = async { (client.subscribe(table.id).await, std::future::pending::<()>().await) } => {
            unreachable!()
        }
    };
    assert!(error.message.contains("the sink is broken"), "{error}");
}
