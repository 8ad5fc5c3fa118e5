//! The connections to one peer, and whether it answers.
//!
//! The catalog cannot report a silent peer to a node that is itself cut off, and does not know of a
//! fault between two cache nodes. So a slow call starts a probe, which all calls to the peer share.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use parking_lot::Mutex;
use pennon_core::{ClusterMetadata, NodeId, Result, ensure, error};
use pennon_proto::service::method::{CANCEL_WRITE, PING};
use pennon_transport::{Body, Channel, Health, HealthMonitor};
use tokio::{runtime::Handle, sync::watch, time::sleep};

use super::peers::{is_fetch, method::*};

/// One task drives a connection, which limits it to about one core.
const CONNECTION_COUNT: usize = 4;
/// A lookup in the peer's cache, or a ping, is late after this long.
const MAX_PROMPT_LATENCY: Duration = Duration::from_millis(5);
/// A waiting call probes the peer this often.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
const PING_RETRY_DELAY: Duration = Duration::from_millis(50);
/// A write waits this long for a silent peer that the catalog reaches. Its fallback bypasses the
/// peer's key locks, and may conflict.
const MAX_WRITE_SILENCE: Duration = Duration::from_millis(1500);
const CONNECTION_PING_INTERVAL: Duration = Duration::from_secs(2);
const CONNECTION_PING_TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_MEASURED_ROUND_TRIP: Duration = Duration::from_millis(100);
/// The shortest round trip is measured again after this long, since the route may have changed.
const MIN_ROUND_TRIP_LIFETIME: Duration = Duration::from_secs(600);

pub(super) struct PeerLink {
    node_id: NodeId,
    channels: [Channel; CONNECTION_COUNT],
    /// The peer serves these on its RPC threads, where a fetch waits behind no fill.
    fetch_channels: [Channel; CONNECTION_COUNT],
    /// It has its own connection, so that a ping does not queue behind large requests.
    pub monitor: Arc<HealthMonitor>,
    /// The connection of `monitor`.
    ping_channel: Channel,
    min_round_trip: Mutex<Option<(Duration, Instant)>>,
    call_count: AtomicUsize,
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
        let ping_channel = create_channel();
        let [channels, fetch_channels] =
            [(); 2].map(|()| std::array::from_fn(|_| create_channel()));
        let call_channels = channels.iter().chain(&fetch_channels).cloned().collect();
        Arc::new(Self {
            node_id,
            channels,
            fetch_channels,
            monitor: HealthMonitor::new(
                ping_channel.clone(),
                call_channels,
                PING,
                PING_RETRY_DELAY,
            ),
            ping_channel,
            min_round_trip: Mutex::default(),
            call_count: AtomicUsize::new(0),
            metadata,
            runtime,
        })
    }

    pub fn get_address(&self) -> &str {
        self.channels[0].get_address()
    }

    pub async fn call(&self, method: u8, body: Body, timeout: Duration) -> Result<Bytes> {
        let node_id = self.node_id;
        ensure!(!self.is_silent(method), Unavailable, "node {node_id} does not answer");
        let result = tokio::select! {
            biased;
            result = self.send_request(method, body, timeout) => result,
            () = self.wait_for_silence(method) => {
                Err(error!(OutcomeUnknown, "node {node_id} has stopped answering"))
            }
        };
        if result.is_ok() {
            self.monitor.record_answer();
        }
        result
    }

    /// By how much one ping exceeds the shortest. `None` if the peer is down.
    pub async fn measure_queueing_delay(&self) -> Option<Duration> {
        if self.monitor.get_health() == Health::Down {
            return None;
        }
        if self.ping_channel.get_open_connection().is_none() {
            let connection = self.ping_channel.get_connection();
            tokio::time::timeout(MAX_MEASURED_ROUND_TRIP, connection).await.ok()?.ok()?;
        }
        let started_at = Instant::now();
        let ping = self.ping_channel.call(PING, Body::default(), CONNECTION_PING_TIMEOUT);
        tokio::time::timeout(MAX_MEASURED_ROUND_TRIP, ping).await.ok().transpose().ok()?;
        let (round_trip, mut minimum) = (started_at.elapsed(), self.min_round_trip.lock());
        minimum.take_if(|it| round_trip < it.0 || it.1.elapsed() > MIN_ROUND_TRIP_LIFETIME);
        Some(round_trip - minimum.get_or_insert((round_trip, started_at)).0)
    }

    fn is_silent(&self, method: u8) -> bool {
        self.monitor.check_health() == Health::Down
            && (!matches!(method, FORWARD_WRITE | CLAIM_KEYS | LANCE_COMMIT | CANCEL_WRITE)
                || self.monitor.measure_silence() >= MAX_WRITE_SILENCE
                || self.metadata.borrow().unreachable_nodes.contains(&self.node_id))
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
                let _ =
                    Box::pin(channel.call(PING, Body::default(), CONNECTION_PING_TIMEOUT)).await;
            }
        };
        tokio::select! {
            biased;
            reply = channel.call(method, body, timeout) => reply,
            never = ping_connection, if matches!(method, FORWARD_WRITE | CLAIM_KEYS) => never,
        }
    }

    async fn wait_for_silence(&self, method: u8) {
        let is_prompt = is_fetch(method)
            || matches!(
                method,
                GET_EXTENTS | GET_RECORDS | GET_AWAITED_RECORDS | LOOK_UP_KEYS | INSERT_EXTENTS
            );
        sleep(if is_prompt { MAX_PROMPT_LATENCY } else { PROBE_INTERVAL }).await;
        while !self.is_silent(method) {
            self.start_probe();
            let was_down = self.monitor.get_health() == Health::Down;
            let failure = self.monitor.wait_until(|health| health == Health::Down && !was_down);
            let _ = tokio::time::timeout(PROBE_INTERVAL, failure).await;
        }
    }

    fn start_probe(&self) {
        let _context = self.runtime.enter();
        self.monitor.start_probe(MAX_PROMPT_LATENCY);
    }
}
