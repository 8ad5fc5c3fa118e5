//! The connections to one peer, and whether it answers.
//!
//! The catalog cannot report a silent peer to a node that is itself cut off, and does not know of a
//! fault between two cache nodes. So a slow call starts a probe, which all calls to the peer share.

use std::{
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use pennon_core::{ClusterMetadata, Error, ErrorKind, NodeId, Result, ensure, error};
use pennon_proto::service::method::PING;
use pennon_transport::{Body, Channel};
use tokio::{runtime::Handle, sync::watch, time::sleep};

use super::peers::{
    is_fetch,
    method::{CLAIM_KEYS, FORWARD_WRITE},
};

/// One task drives a connection, which limits it to about one core.
const CONNECTION_COUNT: usize = 4;
/// A waiting call probes the peer this often.
pub(super) const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const PING_TIMEOUT: Duration = Duration::from_millis(1500);
const CONNECTION_PING_INTERVAL: Duration = Duration::from_secs(2);
const PING_RETRY_DELAY: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Health {
    Answering,
    Probing,
    /// Calls fail at once, until a ping is answered.
    Silent,
}

pub(super) struct PeerLink {
    node_id: NodeId,
    channels: [Channel; CONNECTION_COUNT],
    /// The peer serves these on its RPC threads, where a fetch waits behind no fill.
    fetch_channels: [Channel; CONNECTION_COUNT],
    /// A ping does not queue behind large requests.
    probe_channel: Channel,
    call_count: AtomicUsize,
    health: watch::Sender<Health>,
    metadata: watch::Receiver<Arc<ClusterMetadata>>,
    /// Drives the connections, whichever thread opens them.
    runtime: Handle,
}

impl PeerLink {
    pub fn new(
        node_id: NodeId,
        create_channel: impl Fn() -> Channel,
        metadata: watch::Receiver<Arc<ClusterMetadata>>,
        runtime: Handle,
    ) -> Arc<Self> {
        Arc::new(Self {
            node_id,
            channels: std::array::from_fn(|_| create_channel()),
            fetch_channels: std::array::from_fn(|_| create_channel()),
            probe_channel: create_channel(),
            call_count: AtomicUsize::new(0),
            health: watch::Sender::new(Health::Answering),
            metadata,
            runtime,
        })
    }

    pub fn get_address(&self) -> &str {
        self.probe_channel.get_address()
    }

    pub async fn call(
        self: &Arc<Self>,
        method: u8,
        body: Body,
        timeout: Duration,
    ) -> Result<Bytes> {
        let node_id = self.node_id;
        ensure!(
            *self.health.borrow() != Health::Silent,
            Unavailable,
            "node {node_id} does not answer"
        );
        let started_at = tokio::time::Instant::now();
        let result = tokio::select! {
            biased;
            result = self.send_request(method, body, timeout) => result,
            error = self.wait_for_silence() => Err(error),
        };
        if result.is_err() && started_at.elapsed() >= timeout {
            self.start_probe();
        }
        result
    }

    async fn send_request(&self, method: u8, body: Body, timeout: Duration) -> Result<Bytes> {
        let channels = if is_fetch(method) { &self.fetch_channels } else { &self.channels };
        let channel = &channels[self.call_count.fetch_add(1, Ordering::Relaxed) % CONNECTION_COUNT];
        if channel.get_open_connection().is_none() {
            let channel = channel.clone();
            let connect = self.runtime.spawn(async move { channel.get_connection().await });
            let Ok(Ok(connection)) = tokio::time::timeout(timeout, connect).await else {
                let node_id = self.node_id;
                return Err(error!(
                    Unavailable,
                    "cannot connect to node {node_id} within {timeout:?}"
                ));
            };
            connection?;
        }
        // The peer may answer probes while this connection is dead. Pings that time out close it.
        let ping_connection = async {
            loop {
                sleep(CONNECTION_PING_INTERVAL).await;
                let _ = Box::pin(channel.call(PING, Body::default(), PING_TIMEOUT)).await;
            }
        };
        tokio::select! {
            biased;
            reply = channel.call(method, body, timeout) => reply,
            never = ping_connection, if matches!(method, FORWARD_WRITE | CLAIM_KEYS) => never,
        }
    }

    async fn wait_for_silence(self: &Arc<Self>) -> Error {
        // A call that starts during a probe takes its verdict.
        let mut has_probe = *self.health.borrow() != Health::Answering;
        loop {
            if !std::mem::take(&mut has_probe) {
                sleep(PROBE_INTERVAL).await;
                self.start_probe();
            }
            let mut health = self.health.subscribe();
            let verdict = health.wait_for(|health| *health != Health::Probing).await;
            if verdict.is_ok_and(|health| *health == Health::Silent) {
                return error!(OutcomeUnknown, "node {} has stopped answering", self.node_id);
            }
        }
    }

    pub fn start_probe(self: &Arc<Self>) {
        let start = |health: &mut Health| {
            let is_idle = *health == Health::Answering;
            *health = if is_idle { Health::Probing } else { *health };
            is_idle
        };
        if self.health.send_if_modified(start) {
            self.runtime.spawn(probe_peer(Arc::downgrade(self)));
        }
    }
}

/// Pings until the peer answers, or has left the cluster.
async fn probe_peer(link: Weak<PeerLink>) {
    while let Some(link) = link.upgrade() {
        let reply = link.probe_channel.call(PING, Body::default(), PING_TIMEOUT).await;
        let is_member = link.metadata.borrow().cache_nodes.contains_key(&link.node_id);
        if !is_member || !reply.is_err_and(|error| error.kind != ErrorKind::Overloaded) {
            link.health.send_replace(Health::Answering);
            return;
        }
        link.health.send_replace(Health::Silent);
        sleep(PING_RETRY_DELAY).await;
    }
}
