//! One cache node as a client sees it: its connections and whether it answers.

use std::{
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use pennon_core::{ErrorKind, NodeId, Result};
use pennon_proto::service::{CacheNodeStatus, method};
use pennon_transport::{Channel, Connection, Connector, Credential};

use crate::{ClientOptions, index_pool::IndexPool, upload::Upload, write_window::WriteWindow};

/// A node that answers neither a ping nor anything else for this long is avoided.
const PING_TIMEOUT: Duration = Duration::from_millis(300);
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(50);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Low enough that opening thousands of connections does not delay the node's requests.
const CONNECT_CONCURRENCY: usize = 8;
/// Between two connections to a node that has returned. All clients see its return at once.
const RECONNECT_INTERVAL: Duration = Duration::from_millis(1);
/// The most reads that share one write.
pub const MAX_READ_BATCH_SIZE: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Traffic {
    Read,
    Write,
}

#[derive(Clone)]
pub(crate) enum Payload {
    Message { method: u8, body: Bytes },
    Upload(Arc<Upload>),
}

pub(crate) struct Node {
    pub id: NodeId,
    pub url: String,
    read_channels: Vec<Channel>,
    /// The read channels that carry no request. `None` if reads are pipelined.
    idle_channels: Option<IndexPool>,
    /// Reads use this many of `read_channels`. It is lower only while they are being reopened.
    usable_channel_count: AtomicUsize,
    write_channel: Channel,
    pub write_window: WriteWindow,
    channel_index: AtomicUsize,
    in_flight_count: AtomicUsize,
    pub fetch_count: AtomicU64,
    /// The catalog's opinion. It changes the order of nodes, and never excludes one.
    is_reachable: AtomicBool,
    is_down: AtomicBool,
    is_probing: AtomicBool,
    /// Whether a request has been answered since the last ping was sent.
    has_answered: AtomicBool,
    keeps_connections_open: AtomicBool,
}

impl Node {
    pub fn new(
        status: &CacheNodeStatus,
        options: &ClientOptions,
        connector: &Arc<dyn Connector>,
        credential: &Credential,
    ) -> Self {
        let connection_count = options.connections_per_node;
        let build_channel =
            || Channel::new(&status.rpc_address, connector.clone(), credential.clone());
        Self {
            id: status.id,
            url: status.url.clone(),
            read_channels: std::iter::repeat_with(build_channel).take(connection_count).collect(),
            idle_channels: (!options.pipelines_reads).then(|| IndexPool::new(connection_count)),
            usable_channel_count: connection_count.into(),
            write_channel: build_channel(),
            write_window: WriteWindow::default(),
            channel_index: 0.into(),
            in_flight_count: 0.into(),
            fetch_count: 0.into(),
            is_reachable: status.is_reachable.into(),
            is_down: false.into(),
            is_probing: false.into(),
            has_answered: false.into(),
            keeps_connections_open: false.into(),
        }
    }

    pub fn get_address(&self) -> &str {
        self.write_channel.get_address()
    }

    pub fn get_in_flight_count(&self) -> usize {
        self.in_flight_count.load(Relaxed)
    }

    pub fn set_reachable(&self, is_reachable: bool) {
        self.is_reachable.store(is_reachable, Relaxed);
    }

    pub fn is_healthy(&self) -> bool {
        self.is_reachable.load(Relaxed) && !self.is_down.load(Relaxed)
    }

    /// Opens every read connection, now and whenever the node returns after a failure.
    pub async fn open_connections(&self) -> Result<()> {
        self.keeps_connections_open.store(true, Relaxed);
        stream::iter(0..self.read_channels.len())
            .map(|index| self.read_channels[index].get_connection())
            .buffer_unordered(CONNECT_CONCURRENCY)
            .try_for_each(|_| async { Ok(()) })
            .await
    }

    /// Opens the read connections one at a time. Meanwhile reads use only those that are open.
    async fn reopen_connections(self: Arc<Self>) {
        let mut withheld_indexes = Vec::new();
        if let Some(pool) = &self.idle_channels {
            withheld_indexes.extend(std::iter::from_fn(|| pool.try_acquire_index()));
        }
        for (index, channel) in self.read_channels.iter().enumerate() {
            // The rest are opened by the first request that uses them.
            if channel.get_connection().await.is_err() {
                break;
            }
            self.usable_channel_count.store(index + 1, Relaxed);
            withheld_indexes.retain(|guard| guard.index != index);
            tokio::time::sleep(RECONNECT_INTERVAL).await;
        }
        self.usable_channel_count.store(self.read_channels.len(), Relaxed);
    }

    /// Makes one attempt, with no timeout.
    pub async fn call(self: &Arc<Self>, traffic: Traffic, payload: Payload) -> Result<Bytes> {
        let exclusive_index = match &self.idle_channels {
            Some(pool) if traffic == Traffic::Read => Some(Box::pin(pool.acquire_index()).await),
            _ => None,
        };
        // With no other request in flight, none is likely to join a batch.
        let is_batched =
            traffic == Traffic::Read && exclusive_index.is_none() && self.get_in_flight_count() > 0;
        let channel = match (traffic, &exclusive_index) {
            (Traffic::Write, _) => &self.write_channel,
            (Traffic::Read, Some(guard)) => &self.read_channels[guard.index],
            (Traffic::Read, None) => self.select_read_channel(),
        };
        let _in_flight = InFlightGuard::new(&self.in_flight_count);
        let connection = channel.get_connection().await;
        let reply = match &connection {
            Ok(connection) => match payload {
                Payload::Message { method, body } if is_batched => {
                    async { connection.send_batched(method, body)?.await }.await
                }
                Payload::Message { method, body } => connection.call(method, body).await,
                Payload::Upload(upload) => Box::pin(upload.send(connection)).await,
            },
            Err(error) => Err(error.clone()),
        };
        if reply.as_ref().is_err_and(|error| error.kind.is_transient())
            && connection.as_ref().ok().is_none_or(Connection::is_closed)
        {
            self.is_down.store(true, Relaxed);
            self.start_probe();
        } else if !self.has_answered.load(Relaxed) {
            self.has_answered.store(true, Relaxed);
        }
        reply
    }

    /// Takes the channels in turn, one for each batch. The requests of a batch share their system
    /// calls and packets at both ends. See journal/transport.md.
    fn select_read_channel(&self) -> &Channel {
        if !self.has_open_batch() {
            self.channel_index.fetch_add(1, Relaxed);
        }
        self.get_current_channel()
    }

    fn get_current_channel(&self) -> &Channel {
        let usable_count = self.usable_channel_count.load(Relaxed);
        &self.read_channels[self.channel_index.load(Relaxed) % usable_count]
    }

    fn has_open_batch(&self) -> bool {
        let connection = self.get_current_channel().get_open_connection();
        connection.is_some_and(|it| (1..MAX_READ_BATCH_SIZE).contains(&it.count_batched_requests()))
    }

    /// Ranks the replicas of a read, lowest first. A read that joins a batch costs about half.
    pub fn estimate_read_cost(&self) -> usize {
        let in_flight_count = self.get_in_flight_count();
        if in_flight_count > 0 && self.has_open_batch() {
            in_flight_count / 2
        } else {
            in_flight_count
        }
    }

    /// Pings the node until it answers, unless that is under way.
    pub fn start_probe(self: &Arc<Self>) {
        if !self.is_probing.load(Relaxed) && !self.is_probing.swap(true, Relaxed) {
            tokio::spawn(run_probe(Arc::downgrade(self)));
        }
    }

    async fn ping(self: &Arc<Self>, timeout: Duration) -> Result<()> {
        self.has_answered.store(false, Relaxed);
        match self.read_channels[0].call(method::PING, Bytes::new(), timeout).await {
            // The ping is queued behind other requests. Failing over would add to the overload.
            Err(error)
                if error.kind == ErrorKind::OutcomeUnknown && self.has_answered.load(Relaxed) =>
            {
                return Ok(());
            }
            result => drop(result?),
        }
        if self.is_down.load(Relaxed) && self.keeps_connections_open.load(Relaxed) {
            tokio::spawn(self.clone().reopen_connections());
        }
        Ok(())
    }
}

async fn run_probe(node: Weak<Node>) {
    let mut interval = MIN_PROBE_INTERVAL;
    while let Some(node) = node.upgrade() {
        let result = node.ping(PING_TIMEOUT.max(interval)).await;
        // A refusal, such as that of a revoked key, is an answer.
        let is_down = result.is_err_and(|error| error.kind.is_transient());
        node.is_down.store(is_down, Relaxed);
        tokio::time::sleep(interval).await;
        if !node.is_down.load(Relaxed) {
            node.is_probing.store(false, Relaxed);
            // A call may have failed just before that store, and found the probe still running.
            if !node.is_down.load(Relaxed) || node.is_probing.swap(true, Relaxed) {
                return;
            }
        }
        interval = MAX_PROBE_INTERVAL.min(interval * 2);
    }
}

struct InFlightGuard<'a>(&'a AtomicUsize);

impl<'a> InFlightGuard<'a> {
    fn new(count: &'a AtomicUsize) -> Self {
        count.fetch_add(1, Relaxed);
        Self(count)
    }
}

impl Drop for InFlightGuard<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}
