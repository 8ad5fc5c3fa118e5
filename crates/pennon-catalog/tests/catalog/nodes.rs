//! Cache nodes that join, fail, restart and drain.

use std::sync::Arc;

use pennon_catalog_client::CatalogClient;
use pennon_core::{NodeId, TablePlacement};
use pennon_proto::catalog::{Command, LeaseKind, LoadReport};

use crate::{
    cluster::{Cluster, wait_until},
    writer::Writer,
};

#[tokio::test]
async fn restarted_node_is_warmed_before_it_serves_and_a_drained_node_is_replaced() {
    let cluster = Cluster::start(1).await;
    let writer = Writer::connect(&cluster).await;
    let start_node = async |id| cluster.connect_client(Some(id), Arc::new(())).await;
    let mut nodes = vec![start_node(NodeId(11)).await, start_node(NodeId(12)).await];
    wait_until("two nodes", async || writer.client.get_metadata().cache_nodes.len() == 2).await;
    let table = writer.create_table("t", None).await;
    let get_placement =
        || TablePlacement::clone(&writer.client.get_metadata().placements[&table.id]);
    let wait_for_placement = async |replicas: &[NodeId], warming_node: Option<NodeId>| {
        let expected = TablePlacement {
            shards: vec![replicas.to_vec()],
            split_row_ids: Vec::new(),
            warming_nodes: warming_node.map(|id| (0, id)).into_iter().collect(),
        };
        wait_until(&format!("{expected:?}"), async || get_placement() == expected).await;
    };
    let report_warmed = |node: &CatalogClient| {
        node.report_load(LoadReport {
            warmed_shards: vec![(table.id, pennon_core::RowId(0))],
            ..LoadReport::default()
        })
    };
    let [primary, secondary] = get_placement().shards[0][..] else {
        panic!("{:?}", get_placement())
    };

    nodes.remove(primary.0 as usize - 11);
    wait_for_placement(&[secondary, primary], None).await;
    assert!(writer.client.get_metadata().unreachable_nodes.contains(&primary));

    let restarted_node = start_node(primary).await;
    wait_for_placement(&[secondary], Some(primary)).await;
    report_warmed(&restarted_node);
    wait_for_placement(&[primary, secondary], None).await;

    let new_node = start_node(NodeId(13)).await;
    wait_until("three nodes", async || writer.client.get_metadata().cache_nodes.len() == 3).await;
    writer.execute(Command::SetDraining { node_id: primary, is_draining: true }).await.unwrap();
    wait_for_placement(&[secondary, primary], Some(NodeId(13))).await;
    report_warmed(&new_node);
    wait_until("the drain", async || !get_placement().shards[0].contains(&primary)).await;
    assert_eq!(get_placement().shards[0].len(), 2);
}

#[tokio::test]
async fn leader_clock_that_jumps_ahead_of_the_cache_nodes_expires_nothing() {
    let cluster = Cluster::start(1).await;
    let node = cluster
        .connect_client_with_clock(
            Some(NodeId(11)),
            Arc::new(()),
            pennon_proto::catalog::build_system_clock(),
        )
        .await;
    wait_until("the node", async || node.get_metadata().cache_nodes.len() == 1).await;
    let writer = Writer::connect(&cluster).await;
    let table = writer.create_table("t", Some(3600)).await;
    let request = writer.build_key_append(&table, 1, 1);

    cluster.advance_clock(1_000_000);
    // Each entry after an idle period starts with a tick.
    let get_applied_index = async || node.get_status().await.unwrap().members[0].applied_index;
    let applied_index = get_applied_index().await.map(|index| index + 4);
    wait_until("some ticks", async || get_applied_index().await > applied_index).await;

    assert_eq!(node.commit(request).await.unwrap().version.0, 2);
    assert_eq!(writer.list_versions(&table, None, 9, false).await, [1, 2]);
}

#[tokio::test]
async fn time_goes_on_after_every_clock_was_ahead() {
    let mut cluster = Cluster::start(1).await;
    let writer = Writer::connect(&cluster).await;
    cluster.advance_clock(1_000_000);
    let advanced_time_ms = cluster.build_clock()();
    let table_id = writer.create_table("t", None).await.id;
    // The client dates its ids by the last heartbeat, which may precede the jump.
    wait_until("a heartbeat", async || writer.client.get_time_ms() >= advanced_time_ms).await;
    cluster.reset_clock();
    cluster.restart_all_nodes().await;

    let command = Command::AcquireLease { table_id, kind: LeaseKind::Compaction, duration_s: 1 };
    writer.client.execute(command).await.unwrap();
    let is_paused = || writer.client.get_metadata().tables[&table_id].is_compaction_paused;
    wait_until("the expiry of the lease", async || !is_paused()).await;
}

#[tokio::test]
async fn repeated_removal_of_a_voter_gets_its_first_outcome() {
    let cluster = Cluster::start(3).await;
    let client = cluster.connect_client(None, Arc::new(())).await;
    let command = Command::RemoveVoter { node_id: NodeId(3) };
    let mut transaction_id = client.new_transaction_id();
    // It is refused until the other voters are admitted.
    wait_until("the removal", async || {
        transaction_id = client.new_transaction_id();
        client.execute_once(transaction_id, command.clone()).await.is_ok()
    })
    .await;

    client.execute_once(transaction_id, command.clone()).await.unwrap();

    assert_eq!(client.execute(command).await.unwrap_err().kind, pennon_core::ErrorKind::NotFound);
}
