//! A peer that stops answering while the catalog takes it for reachable, as behind a partition.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use pennon_catalog_client::{CatalogClient, CatalogClientConfig};
use pennon_core::{CacheNodeInfo, ErrorKind, NodeId, Result};
use pennon_proto::service::method::PING;
use pennon_transport::{Body, Handler, RemoteIdentity, ServerOptions, bind_listener, serve};
use tokio_util::sync::CancellationToken;

use crate::cluster::{Cluster, NODE_IDS, wait_until};

#[derive(Default)]
struct SilentHandler {
    is_answering: AtomicBool,
}

impl Handler for SilentHandler {
    type ConnectionState = ();

    async fn authenticate(&self, _: RemoteIdentity) -> Result<()> {
        Ok(())
    }

    async fn handle(&self, (): &(), _: u8, _: Bytes) -> Result<Body> {
        if !self.is_answering.load(Ordering::Relaxed) {
            std::future::pending::<()>().await;
        }
        Ok(Body::default())
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn call_to_a_silent_peer_does_not_wait_for_its_timeout() {
    let cluster = Cluster::start().await;
    let node = cluster.get_node(NODE_IDS[0]).clone();
    let secret = node.config.cluster_secret.clone();
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let (id, rpc_address) = (NodeId(9), listener.local_addr().unwrap().to_string());
    let options = ServerOptions::new(&secret, None).unwrap();
    let handler = Arc::new(SilentHandler::default());
    tokio::spawn(serve(listener, handler.clone(), options, CancellationToken::new()));
    let config = CatalogClientConfig {
        node: Some(CacheNodeInfo {
            id,
            rpc_address,
            url: String::new(),
            is_draining: false,
            zone: None,
        }),
        ..CatalogClientConfig::new(node.config.catalog_addresses.clone(), secret)
    };
    let _heartbeats = CatalogClient::start(config, Arc::new(())).unwrap();
    wait_until(|| node.cluster.catalog.get_metadata().cache_nodes.contains_key(&id)).await;

    let call_peer = async || {
        let node = node.clone();
        let call = tokio::spawn(async move {
            node.cluster.peers.call(id, 66, Body::default(), Duration::from_secs(3600)).await
        });
        wait_until(|| call.is_finished()).await;
        call.await.unwrap().map_err(|error| error.kind)
    };
    assert_eq!(call_peer().await, Err(ErrorKind::OutcomeUnknown));
    assert_eq!(call_peer().await, Err(ErrorKind::Unavailable));
    handler.is_answering.store(true, Ordering::Relaxed);
    let recovery = async { while call_peer().await.is_err() {} };
    tokio::time::timeout(Duration::from_secs(60), recovery).await.unwrap();

    // A silent peer delays the call to the next one only until it counts as stalled.
    let peers = &node.cluster.peers;
    wait_until(|| peers.is_responsive(id)).await;
    handler.is_answering.store(false, Ordering::Relaxed);
    let ping_node = |node_id| async move {
        if peers.call(node_id, PING, Body::default(), Duration::from_secs(3600)).await.is_err() {
            std::future::pending::<()>().await;
        }
        Some(node_id)
    };
    assert_eq!(peers.call_any(&[id, NODE_IDS[1]], ping_node).await, Some(NODE_IDS[1]));
}
