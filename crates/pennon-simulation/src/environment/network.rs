//! The links between hosts. Raft requests are datagrams, which may be lost, repeated, delayed and
//! reordered. Client connections are ordered byte streams, which stall in a partition.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use pennon_core::{Result, error};
use pennon_transport::BoxStream;
use rand::{random_bool, random_range};
use tokio::sync::mpsc;

use super::HostId;
use super::system::get_elapsed_ms;

pub static NETWORK: LazyLock<Mutex<NetworkState>> = LazyLock::new(Mutex::default);

/// A source and a destination.
pub type Link = (HostId, HostId);
pub type Reply = Box<dyn FnOnce(Result<Bytes>) + Send>;
type Delivery = Box<dyn FnOnce() + Send>;

/// What a listening host receives.
pub enum Incoming {
    Connection(BoxStream),
    Request { method: u8, body: Bytes, reply: Reply },
}

struct Datagram {
    link: Link,
    method: u8,
    deliver: Delivery,
}

/// Probabilities for each datagram, commit request or stream write.
#[derive(Clone, Copy, Debug, Default)]
pub struct MessageFaults {
    pub loss: f64,
    pub repeat: f64,
    pub long_delay: f64,
    pub connection_reset: f64,
}

#[derive(Default)]
pub struct NetworkState {
    pub max_latency_ms: u64,
    /// Added to each message from or to the host.
    pub extra_delays_ms: BTreeMap<HostId, u64>,
    pub faults: MessageFaults,
    pub blocked_links: BTreeSet<Link>,
    /// Requests and replies of these methods wait on their link until the entry is removed.
    pub held_methods: BTreeSet<(Link, u8)>,
    pub listeners: BTreeMap<HostId, mpsc::UnboundedSender<Incoming>>,
    /// By the time of delivery, then by a number that keeps the key unique.
    datagrams: BTreeMap<(u64, u64), Datagram>,
    datagram_count: u64,
    stream_writes: BTreeMap<Link, VecDeque<(u64, Delivery)>>,
}

impl NetworkState {
    fn draw_delivery_time_ms(&self, link: Link) -> u64 {
        let extra_delay_ms: u64 =
            [link.0, link.1].iter().flat_map(|id| self.extra_delays_ms.get(id)).sum();
        get_elapsed_ms() + extra_delay_ms + random_range(0..=self.max_latency_ms)
    }

    fn send_datagram(&mut self, datagram: Datagram, is_late: bool) {
        if !random_bool(self.faults.loss) {
            let is_late = is_late || random_bool(self.faults.long_delay);
            let delay_ms = if is_late { random_range(0..4000) >> random_range(0..4) } else { 0 };
            self.datagram_count += 1;
            let key = (self.draw_delivery_time_ms(datagram.link) + delay_ms, self.datagram_count);
            self.datagrams.insert(key, datagram);
        }
    }

    pub fn send_request(&mut self, link: Link, method: u8, body: Bytes, reply: Option<Reply>) {
        let is_late = reply.is_none();
        let reply = reply.unwrap_or_else(|| Box::new(drop));
        let deliver =
            move || deliver_to_listener(link.1, Incoming::Request { method, body, reply });
        self.send_datagram(Datagram { link, method, deliver: Box::new(deliver) }, is_late);
    }

    pub fn send_in_order(&mut self, link: Link, deliver: impl FnOnce() + Send + 'static) {
        let time_ms = self.draw_delivery_time_ms(link);
        self.stream_writes.entry(link).or_default().push_back((time_ms, Box::new(deliver)));
    }

    /// Blocks the links from each of `sources` to each of `destinations`.
    pub fn block_links(&mut self, sources: &[HostId], destinations: &[HostId]) {
        let links = sources.iter().flat_map(|&from| destinations.iter().map(move |&to| (from, to)));
        self.blocked_links.extend(links);
    }

    pub fn partition(&mut self, left: &[HostId], right: &[HostId]) {
        self.block_links(left, right);
        self.block_links(right, left);
    }

    pub fn find_held_sender(&self) -> Option<HostId> {
        let mut datagrams = self.datagrams.values();
        datagrams.find(|it| self.held_methods.contains(&(it.link, it.method))).map(|it| it.link.0)
    }

    fn take_due_deliveries(&mut self) -> Vec<Delivery> {
        let now_ms = get_elapsed_ms();
        let mut deliveries = Vec::new();
        let due_datagrams = self.datagrams.extract_if(..(now_ms + 1, 0), |_, datagram| {
            !self.held_methods.contains(&(datagram.link, datagram.method))
        });
        for (_, Datagram { link, deliver, .. }) in due_datagrams {
            if !self.blocked_links.contains(&link) {
                deliveries.push(deliver);
            }
        }
        for (link, writes) in &mut self.stream_writes {
            while let Some((_, deliver)) = writes.pop_front_if(|(time_ms, _)| {
                *time_ms <= now_ms && !self.blocked_links.contains(link)
            }) {
                deliveries.push(deliver);
            }
        }
        deliveries
    }
}

pub fn deliver_due_messages() {
    let deliveries = NETWORK.lock().take_due_deliveries();
    deliveries.into_iter().for_each(|deliver| deliver());
}

pub fn deliver_to_listener(host_id: HostId, incoming: Incoming) {
    let listener = NETWORK.lock().listeners.get(&host_id).cloned();
    if let Some(listener) = listener {
        let _ = listener.send(incoming);
    }
}

pub fn parse_address(address: &str) -> HostId {
    address.parse().expect("an address is a host id")
}

/// The network as one host sees it.
pub struct Interface(pub HostId);

impl Interface {
    pub fn new(host_id: HostId) -> Arc<Self> {
        Arc::new(Self(host_id))
    }
}

impl pennon_raft::Network for Interface {
    /// A connection reset counts as a refusal, so that running leaders are suspected too.
    fn connect(&self, address: &str) -> BoxFuture<'static, Result<()>> {
        let (source, destination) = (self.0, parse_address(address));
        let network = NETWORK.lock();
        let links = [(source, destination), (destination, source)];
        if links.iter().any(|link| network.blocked_links.contains(link)) {
            return Box::pin(std::future::pending());
        }
        let is_accepted = network.listeners.contains_key(&destination)
            && !random_bool(network.faults.connection_reset);
        let refusal = || error!(Unavailable, "host {destination} refused the connection");
        Box::pin(std::future::ready(is_accepted.then_some(()).ok_or_else(refusal)))
    }

    fn call(
        &self,
        address: &str,
        method: u8,
        body: Bytes,
        timeout: Duration,
    ) -> BoxFuture<'static, Result<Bytes>> {
        let (source, destination) = (self.0, parse_address(address));
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let reply_sender = sender.clone();
        let reply: Reply = Box::new(move |result| {
            let deliver = Box::new(move || drop(reply_sender.send(result)));
            let datagram = Datagram { link: (destination, source), method, deliver };
            NETWORK.lock().send_datagram(datagram, false);
        });
        let mut network = NETWORK.lock();
        if random_bool(network.faults.repeat) {
            network.send_request((source, destination), method, body.clone(), None);
        }
        network.send_request((source, destination), method, body, Some(reply));
        Box::pin(async move {
            // An open channel makes a lost message a timeout, not an immediate error.
            let _sender = sender;
            let result = tokio::time::timeout(timeout, receiver.recv()).await.ok().flatten();
            result
                .unwrap_or_else(|| Err(error!(OutcomeUnknown, "host {destination} did not answer")))
        })
    }
}
