//! Nodes that answer nothing, and close no connection.

use std::time::Duration;

use pennon_client::NodeId;

use crate::{
    fake_cluster::{FakeCluster, Fault},
    fetch_rows, wait_until_node_answers,
};

#[tokio::test]
async fn silent_node_is_left_although_the_hedge_budget_is_spent() {
    let cluster = FakeCluster::start(&[&[1, 2]]);
    cluster.state.lock().has_disk_tier = true;
    let table = cluster.open_table(|options| options.read_timeout = Duration::from_secs(2)).await;
    (1..=2).for_each(|id| cluster.set_fault(id, Fault::Slow));
    futures::future::join_all((0..200).map(|_| fetch_rows(&table, &[1]))).await;
    cluster.state.lock().faults.clear();
    wait_until_node_answers(&table, 1).await;

    // Node 2 refuses every hedge, so only a failover can succeed.
    cluster.set_fault(1, Fault::Paused);
    cluster.set_fault(2, Fault::Cold);
    assert_eq!(fetch_rows(&table, &[1]).await.unwrap().node_id, NodeId(2));

    cluster.state.lock().fetches.clear();
    for _ in 0..30 {
        fetch_rows(&table, &[1]).await.unwrap();
    }
    assert!(cluster.state.lock().fetches.iter().all(|(node_id, _)| *node_id == 2));
}

#[tokio::test]
async fn hedge_leaves_the_zone_of_a_silent_node_that_the_client_has_never_met() {
    let cluster = FakeCluster::start(&[&[1, 2, 3]]);
    cluster.state.lock().map.cache_nodes[1].zone = Some("zone-1".into());
    (1..=2).for_each(|id| cluster.set_fault(id, Fault::Paused));
    for _ in 0..10 {
        let table = cluster.open_table(|options| options.zone = Some("zone-1".into())).await;
        assert_eq!(fetch_rows(&table, &[1]).await.unwrap().node_id, NodeId(3));
        assert!(table.get_client().count_extra_attempts().hedge_count <= 1);
    }
}
