//! Fetches through a node whose peers are overloaded.

use std::time::Duration;

use pennon_core::{ErrorKind, RowId};
use pennon_proto::service::{RowSelector, VersionSelector::Pinned, WriteOperation};
use pennon_server::runtime::MemoryClass;
use pennon_transport::encode_message;
use tokio_util::task::AbortOnDropHandle;

use crate::cluster::*;

const FETCH_FROM_REPLICA: u8 = 68;
const TIMEOUT: Duration = Duration::from_secs(60);

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_does_not_load_the_rows_that_their_replicas_refused() {
    let mut cluster = Cluster::start().await;
    let table_id = cluster.create_table_with_key(None).await;
    let rows = generate_rows(0..10, 100);
    let version = cluster.commit(table_id, WriteOperation::Append(encode_rows(&rows))).await;
    cluster.restart_nodes(&NODE_IDS).await;
    wait_until(|| cluster.list_replicas(table_id).len() == 2).await;
    let replicas = cluster.list_replicas(table_id);
    let select_row = || RowSelector::RowIds(vec![RowId(3)]);
    let node = cluster.iter_nodes().find(|node| !replicas.contains(&node.cluster.info.id)).unwrap();
    let empty_request = build_request(table_id, Pinned(version), RowSelector::RowIds(Vec::new()));
    for &node_id in &replicas {
        let call_replica = || {
            let body = encode_message(&empty_request).unwrap();
            node.cluster.peers.call(node_id, FETCH_FROM_REPLICA, body, TIMEOUT)
        };
        let wait_until_warm = async {
            while call_replica().await.is_err() {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(TIMEOUT, wait_until_warm).await.unwrap();
    }

    // A node refuses misses once a load has waited 500 ms for memory.
    let (mut reservations, mut waiters) = (Vec::new(), Vec::new());
    for node in replicas.iter().map(|node_id| cluster.get_node(*node_id)) {
        let memory = node.runtime.memory.clone();
        let max_bytes = memory.get_max_bytes(MemoryClass::Load);
        reservations.push(memory.reserve(MemoryClass::Load, max_bytes).await.unwrap());
        let wait_for_memory = async move { memory.reserve(MemoryClass::Load, 1).await };
        waiters.push(AbortOnDropHandle::new(tokio::spawn(wait_for_memory)));
    }
    for node in replicas.iter().map(|node_id| cluster.get_node(*node_id)) {
        let get_delay = || node.runtime.memory.get_queueing_delay(MemoryClass::Load);
        wait_until(|| get_delay() > Duration::from_millis(500)).await;
    }

    let error = fetch_rows(node, table_id, Pinned(version), select_row()).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::Overloaded);
    assert_eq!(error.message, "too many loads are waiting for the object store");
    assert_eq!(node.pages.cache.get_statistics().load_count, 0);

    drop((reservations, waiters));
    let fetched_rows = fetch_rows(node, table_id, Pinned(version), select_row()).await.unwrap();
    assert_eq!(fetched_rows[&3], rows[&3]);
}
