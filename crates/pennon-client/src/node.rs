//! One cache node as a client sees it: its connections and whether it answers.

use std::{
    pin::Pin,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use futures::{
    FutureExt, StreamExt, TryStreamExt,
    future::{BoxFuture, OptionFuture},
    stream,
};
use pennon_core::{NodeId, Result, TransactionId};
use pennon_proto::service::{CacheNodeStatus, method};
use pennon_transport::{
    Channel, Connector, Credential, Health, HealthMonitor, PendingReply, decode_message,
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    ClientOptions,
    index_pool::{IndexGuard, IndexPool},
    upload::{CHUNK_BYTES, Upload},
    write_channel::{PendingWrite, WriteChannel},
    write_window::WriteWindow,
};

const MAX_PING_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Longer than the interval of a node's heartbeats.
const MIN_CATALOG_OUTAGE: Duration = Duration::from_millis(200);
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
    pub zone: Option<String>,
    /// Whether the client has a zone, and the node is in it.
    pub is_in_client_zone: bool,
    read_channels: Vec<Channel>,
    /// The read channels that carry no request. `None` if reads are pipelined.
    idle_channels: Option<Arc<IndexPool>>,
    /// Reads use this many of `read_channels`. It is lower only while they are being reopened.
    usable_channel_count: AtomicUsize,
    write_channel: Arc<WriteChannel>,
    pub write_window: WriteWindow,
    channel_index: AtomicUsize,
    in_flight_count: AtomicUsize,
    pub fetch_count: AtomicU64,
    /// The catalog's opinion. It changes the order of nodes, and never excludes one.
    is_reachable: AtomicBool,
    pub monitor: Arc<HealthMonitor>,
    /// Reopens the connections when the node returns.
    reconnection_task: OnceLock<AbortOnDropHandle<()>>,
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
        let read_channels =
            Vec::from_iter(std::iter::repeat_with(build_channel).take(connection_count));
        let monitor = HealthMonitor::new(
            read_channels[0].clone(),
            read_channels.clone(),
            method::PING,
            MAX_PING_RETRY_DELAY,
        );
        Self {
            id: status.id,
            url: status.url.clone(),
            zone: status.zone.clone(),
            is_in_client_zone: options.zone.is_some() && status.zone == options.zone,
            read_channels,
            idle_channels: (!options.pipelines_reads).then(|| IndexPool::new(connection_count)),
            usable_channel_count: connection_count.into(),
            write_channel: WriteChannel::new(build_channel()),
            write_window: WriteWindow::default(),
            channel_index: 0.into(),
            in_flight_count: 0.into(),
            fetch_count: 0.into(),
            is_reachable: status.is_reachable.into(),
            monitor,
            reconnection_task: OnceLock::new(),
        }
    }

    pub fn get_address(&self) -> &str {
        self.write_channel.channel.get_address()
    }

    pub fn get_in_flight_count(&self) -> usize {
        self.in_flight_count.load(Relaxed)
    }

    pub fn set_reachable(&self, is_reachable: bool) {
        self.is_reachable.store(is_reachable, Relaxed);
    }

    pub fn get_health(&self) -> Health {
        if self.is_reachable.load(Relaxed) { self.monitor.check_health() } else { Health::Down }
    }

    pub fn is_healthy(&self) -> bool {
        self.get_health() < Health::Down
    }

    /// Whether this node has lost the catalog's leader and `other` has not, by pings of up to `max_age`.
    /// In an election, all nodes lose it within `MIN_CATALOG_OUTAGE` of each other.
    pub fn is_isolated(&self, other: &Self, max_age: Duration, max_ping_latency: Duration) -> bool {
        let get_reply =
            |node: &Self| node.monitor.get_last_ping_reply().filter(|it| it.0.elapsed() <= max_age);
        let Some((answered_at, body)) = get_reply(self).filter(|it| !it.1.is_empty()) else {
            return false;
        };
        other.monitor.start_probe(max_ping_latency);
        let outage = Duration::from_millis(decode_message(&body).unwrap_or_default());
        get_reply(other).is_some_and(|(other_answered_at, body)| {
            body.is_empty() && outage >= MIN_CATALOG_OUTAGE + (answered_at - other_answered_at)
        })
    }

    pub fn is_responsive(&self) -> bool {
        self.get_health() == Health::Responsive
    }

    /// Opens every read connection, now and whenever the node returns after a failure.
    pub async fn open_connections(self: &Arc<Self>) -> Result<()> {
        self.reconnection_task.get_or_init(|| {
            let task = reconnect_after_failures(Arc::downgrade(self), self.monitor.clone());
            AbortOnDropHandle::new(tokio::spawn(task))
        });
        stream::iter(0..self.read_channels.len())
            .map(|index| self.read_channels[index].get_connection())
            .buffer_unordered(CONNECT_CONCURRENCY)
            .try_for_each(|_| async { Ok(()) })
            .await
    }

    /// Opens the read connections one at a time. Meanwhile reads use only those that are open.
    async fn reopen_connections(&self) {
        let mut withheld_indexes = Vec::new();
        if let Some(pool) = &self.idle_channels {
            withheld_indexes.extend(std::iter::from_fn(|| pool.try_acquire_index()));
        }
        for (index, channel) in self.read_channels.iter().enumerate() {
            let was_open = channel.get_open_connection().is_some();
            // The rest are opened by the first request that uses them.
            if channel.get_connection().await.is_err() {
                break;
            }
            self.usable_channel_count.store(index + 1, Relaxed);
            withheld_indexes.retain(|guard| guard.index != index);
            if !was_open {
                tokio::time::sleep(RECONNECT_INTERVAL).await;
            }
        }
        self.usable_channel_count.store(self.read_channels.len(), Relaxed);
    }

    /// Makes one attempt, with no timeout.
    pub fn call(
        self: Arc<Self>,
        traffic: Traffic,
        payload: Payload,
        transaction_id: Option<TransactionId>,
    ) -> Call {
        let write = (traffic == Traffic::Write).then(|| {
            let size_bytes = match &payload {
                Payload::Message { body, .. } => body.len(),
                Payload::Upload(_) => CHUNK_BYTES,
            };
            Box::new(self.write_channel.register_write(size_bytes, transaction_id))
        });
        // With no other request in flight, none is likely to join a batch.
        let has_other_requests = self.in_flight_count.fetch_add(1, Relaxed) > 0;
        let pool = self.idle_channels.as_ref().filter(|_| traffic == Traffic::Read);
        let is_batched = has_other_requests && traffic == Traffic::Read && pool.is_none();
        let exclusive_index = pool.and_then(IndexPool::try_acquire_index);
        // `None` selects the write channel, or waits for an idle one.
        let index = match (traffic, pool) {
            (Traffic::Read, None) => Some(self.select_read_channel()),
            _ => exclusive_index.as_ref().map(|guard| guard.index),
        };
        let must_wait = pool.is_some() && index.is_none();
        if !must_wait
            && let Payload::Message { method, body } = &payload
            && let Some(connection) = self.get_channel(index).get_open_connection()
            && let Ok(reply) = match is_batched {
                true => connection.send_batched(*method, body.clone()),
                false => connection.send(*method, body.clone()),
            }
        {
            return Call { node: self, state: CallState::Sent(reply), exclusive_index, write };
        }
        let (node, pool) = (self.clone(), pool.filter(|_| must_wait).cloned());
        let reply = async move {
            let guard = OptionFuture::from(pool.as_ref().map(IndexPool::acquire_index)).await;
            let channel = node.get_channel(guard.as_ref().map(|guard| guard.index).or(index));
            let connection = match channel.get_connection().await {
                Ok(connection) => connection,
                Err(error) => return (Err(error), true),
            };
            let reply = match payload {
                Payload::Message { method, body } => connection.call(method, body).await,
                Payload::Upload(upload) => upload.send(&connection).await,
            };
            (reply, connection.is_closed())
        };
        Call { node: self, state: CallState::Deferred(reply.boxed()), exclusive_index, write }
    }

    fn get_channel(&self, read_index: Option<usize>) -> &Channel {
        read_index.map_or(&self.write_channel.channel, |index| &self.read_channels[index])
    }

    fn record_reply(&self, reply: &Result<Bytes>, is_disconnected: bool) {
        match is_disconnected && reply.as_ref().is_err_and(|error| error.kind.is_transient()) {
            true => self.monitor.record_disconnection(),
            false => self.monitor.record_answer(),
        }
    }

    /// Takes the channels in turn, one for each batch. The requests of a batch share their system
    /// calls and packets at both ends. See journal/transport.md.
    fn select_read_channel(&self) -> usize {
        if !self.has_open_batch() {
            self.channel_index.fetch_add(1, Relaxed);
        }
        self.get_current_index()
    }

    fn get_current_index(&self) -> usize {
        self.channel_index.load(Relaxed) % self.usable_channel_count.load(Relaxed)
    }

    fn has_open_batch(&self) -> bool {
        let get_size = || self.read_channels[self.get_current_index()].count_batched_requests();
        self.idle_channels.is_none() && (1..MAX_READ_BATCH_SIZE).contains(&get_size())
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
}

async fn reconnect_after_failures(node: Weak<Node>, monitor: Arc<HealthMonitor>) {
    loop {
        monitor.wait_until(|health| health == Health::Down).await;
        monitor.wait_until(|health| health < Health::Down).await;
        let Some(node) = node.upgrade() else { return };
        node.reopen_connections().await;
    }
}

/// The reply to one attempt.
pub(crate) struct Call {
    pub node: Arc<Node>,
    state: CallState,
    exclusive_index: Option<IndexGuard>,
    write: Option<Box<PendingWrite>>,
}

impl Call {
    /// Checks in the background that the node answers, also on the connection of a write.
    pub fn start_probe(&self, max_latency: Duration) {
        self.node.monitor.start_probe(max_latency);
        self.write.iter().for_each(|write| write.channel.start_probe());
    }
}

enum CallState {
    Sent(PendingReply),
    /// An upload, or a message that waits for a connection. The flag is set if that has failed.
    Deferred(BoxFuture<'static, (Result<Bytes>, bool)>),
}

impl Future for Call {
    type Output = Result<Bytes>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let (reply, is_disconnected) = match &mut self.state {
            CallState::Sent(reply) => {
                (ready!(reply.poll_unpin(context)), reply.get_connection().is_closed())
            }
            CallState::Deferred(reply) => ready!(reply.poll_unpin(context)),
        };
        self.exclusive_index = None;
        // An upload can fail while the node still waits for its next chunk.
        if (reply.is_ok() || matches!(self.state, CallState::Sent(_)))
            && let Some(write) = &mut self.write
        {
            write.transaction_id = None;
        }
        self.node.record_reply(&reply, is_disconnected);
        Poll::Ready(reply)
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        self.node.in_flight_count.fetch_sub(1, Relaxed);
    }
}
