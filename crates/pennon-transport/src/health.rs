//! Whether a remote node answers promptly, as one caller sees it.
//!
//! A late call does not show why it is late, so it starts a probe, which all calls to the node
//! share. The result orders the nodes, ends waits early and closes the connections on which a node
//! has fallen silent. See `journal/silent-nodes.md`.

use std::{
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU8, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use pennon_core::ErrorKind;
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use super::{Body, Channel};

/// A node that answers neither a ping nor anything else for this long is down.
const PING_TIMEOUT: Duration = Duration::from_millis(300);
/// The mean time between two pings of a node that is not down.
const PING_INTERVAL: Duration = Duration::from_millis(10);
/// While every ping of a slow node is late, the interval is this multiple of their round trip. So the
/// pings on a full link fall as its queue grows. It is below `PENALTY_FACTOR`, which keeps the node slow.
const LATE_INTERVAL_FACTOR: u32 = 4;
const MAX_PING_INTERVAL: Duration = Duration::from_millis(400);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
/// The time for which pings were late, times this, is added to a penalty that expires in real time.
/// It therefore grows while a node is late for over a tenth of the time.
const PENALTY_FACTOR: u32 = 10;
const MAX_PENALTY: Duration = Duration::from_secs(2);
/// A node becomes slow above this penalty, so one short stall does not move its traffic.
const SLOW_PENALTY: Duration = Duration::from_millis(600);

/// From best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    Responsive,
    /// It answers now, but was often or long late.
    Slow,
    /// It has answered nothing since a ping that is late.
    Stalled,
    /// A connection has failed, or a stall has lasted for `PING_TIMEOUT`.
    Down,
}

pub struct HealthMonitor {
    /// An index into the variants of [`Health`].
    health: AtomicU8,
    /// Whether a request has been answered since the last ping was sent.
    has_answered: AtomicBool,
    /// Whether a request has avoided the node since the last ping was sent.
    has_demand: AtomicBool,
    is_probing: AtomicBool,
    /// A ping is late after this long.
    max_latency_us: AtomicU64,
    changed: Notify,
    /// The start of the ping that found the node stalled, or the time of a failed connection.
    silent_since: Mutex<Option<Instant>>,
    penalty_end: Mutex<Instant>,
    last_ping_reply: Mutex<Option<(Instant, Bytes)>>,
    channel: Channel,
    call_channels: Vec<Channel>,
    ping_method: u8,
    max_retry_delay: Duration,
}

impl HealthMonitor {
    /// It pings on `channel`, and closes those of `call_channels` that wait for a node that stays down.
    /// The pauses between the pings of such a node grow up to `max_retry_delay`.
    pub fn new(
        channel: Channel,
        call_channels: Vec<Channel>,
        ping_method: u8,
        max_retry_delay: Duration,
    ) -> Arc<Self> {
        Arc::new(Self {
            health: (Health::Responsive as u8).into(),
            has_answered: false.into(),
            has_demand: false.into(),
            is_probing: false.into(),
            max_latency_us: u64::MAX.into(),
            changed: Notify::new(),
            silent_since: Mutex::default(),
            penalty_end: Mutex::new(Instant::now()),
            last_ping_reply: Mutex::default(),
            channel,
            call_channels,
            ping_method,
            max_retry_delay,
        })
    }

    #[inline]
    pub fn get_health(&self) -> Health {
        use Health::*;
        [Responsive, Slow, Stalled, Down][usize::from(self.health.load(Relaxed) & 3)]
    }

    /// As [`Self::get_health`], for a request that will avoid a slow node. Such a node is pinged only
    /// in place of requests, so that many idle clients do not add to its load.
    #[inline]
    pub fn check_health(&self) -> Health {
        let health = self.get_health();
        if health == Health::Slow {
            self.has_demand.store(true, Relaxed);
        }
        health
    }

    /// Zero unless the node is stalled or down.
    pub fn measure_silence(&self) -> Duration {
        self.silent_since.lock().map_or(Duration::ZERO, |time| time.elapsed())
    }

    /// The arrival time and the body of the last reply to a ping.
    pub fn get_last_ping_reply(&self) -> Option<(Instant, Bytes)> {
        self.last_ping_reply.lock().clone()
    }

    pub async fn wait_until(&self, condition: impl Fn(Health) -> bool) {
        loop {
            let changed = self.changed.notified();
            if condition(self.get_health()) {
                return;
            }
            changed.await;
        }
    }

    #[inline]
    pub fn record_answer(&self) {
        if !self.has_answered.load(Relaxed) {
            self.has_answered.store(true, Relaxed);
        }
    }

    pub fn record_disconnection(self: &Arc<Self>) {
        self.set_health(Health::Down, Instant::now());
        self.spawn_probe();
    }

    /// Pings the node until it is responsive, unless that is under way. A ping is late after
    /// `max_latency`.
    pub fn start_probe(self: &Arc<Self>, max_latency: Duration) {
        self.max_latency_us.store(max_latency.as_micros() as u64, Relaxed);
        self.spawn_probe();
    }

    fn spawn_probe(self: &Arc<Self>) {
        if !self.is_probing.load(Relaxed) && !self.is_probing.swap(true, Relaxed) {
            tokio::spawn(run_probe(Arc::downgrade(self)));
        }
    }

    fn set_health(&self, health: Health, observed_at: Instant) {
        let mut silent_since = self.silent_since.lock();
        *silent_since = (health >= Health::Stalled).then(|| silent_since.unwrap_or(observed_at));
        if self.health.swap(health as u8, Relaxed) != health as u8 {
            tracing::debug!(address = self.channel.get_address(), ?health, "health changed");
            self.changed.notify_waiters();
        }
    }

    /// TCP doubles its retransmission timeout during an outage. A connection with an unanswered call
    /// would stay silent for up to the outage's length after its end, while pings are answered.
    fn report_unanswered_calls(&self) {
        let connections = self.call_channels.iter().filter_map(Channel::get_open_connection);
        connections.filter(|it| it.count_pending_calls() > 0).for_each(|it| it.report_timeout());
    }

    /// Returns the remaining penalty.
    fn add_penalty(&self, late_duration: Duration) -> Duration {
        let (now, mut end) = (Instant::now(), self.penalty_end.lock());
        let penalty = (*end - now + PENALTY_FACTOR * late_duration).min(MAX_PENALTY);
        *end = now + penalty;
        penalty
    }

    /// Returns for how long the node was late, or `None` if it is down.
    async fn send_ping(&self, ping_timeout: Duration) -> Option<Duration> {
        let max_latency = Duration::from_micros(self.max_latency_us.load(Relaxed));
        self.has_answered.store(false, Relaxed);
        let sent_at = Instant::now();
        let call = self.channel.call(self.ping_method, Body::default(), ping_timeout);
        let mut call = std::pin::pin!(call);
        // A reply that is ready wins over the timer, so a stall of this process does not count.
        let (reply, late_duration) = match timeout(max_latency, &mut call).await {
            Ok(reply) => (reply, Duration::ZERO),
            Err(_) => {
                if !self.has_answered.load(Relaxed) {
                    self.set_health(self.get_health().max(Health::Stalled), sent_at);
                }
                (call.await, sent_at.elapsed())
            }
        };
        if let Ok(body) = &reply {
            // It may be a slice of a much larger read buffer.
            *self.last_ping_reply.lock() = Some((Instant::now(), Bytes::copy_from_slice(body)));
        }
        let is_alive = reply.err().is_none_or(|error| match error.kind {
            // The ping is queued behind other requests. Failing over would add to the overload.
            ErrorKind::OutcomeUnknown => self.has_answered.load(Relaxed),
            // A refusal, such as that of a revoked key, is an answer.
            kind => !kind.is_transient(),
        });
        if !is_alive {
            self.set_health(Health::Down, sent_at);
        }
        is_alive.then(|| late_duration.max(self.measure_silence()))
    }
}

async fn run_probe(monitor: Weak<HealthMonitor>) {
    // It differs between callers, so that they return to a node one after another.
    let recovery_penalty = SLOW_PENALTY.mul_f64(rand::random_range(0.1..1.0));
    let (mut retry_delay, mut is_slow) = (MIN_RETRY_DELAY, false);
    let mut last_late_duration = Duration::ZERO;
    while let Some(monitor) = monitor.upgrade() {
        let has_demand = monitor.has_demand.swap(false, Relaxed);
        let is_skipped = monitor.get_health() == Health::Slow && !has_demand;
        let late_duration = match is_skipped {
            true => Some(Duration::ZERO),
            false => monitor.send_ping(PING_TIMEOUT.max(retry_delay)).await,
        };
        let Some(late_duration) = late_duration else {
            monitor.report_unanswered_calls();
            sleep(retry_delay).await;
            retry_delay = monitor.max_retry_delay.min(retry_delay * 2);
            continue;
        };
        let max_penalty = if is_slow { recovery_penalty } else { SLOW_PENALTY };
        is_slow = monitor.add_penalty(late_duration) > max_penalty;
        let health = if is_slow { Health::Slow } else { Health::Responsive };
        monitor.set_health(health, Instant::now());
        retry_delay = MIN_RETRY_DELAY;
        let mut interval = PING_INTERVAL;
        if !is_skipped {
            let earlier_duration = std::mem::replace(&mut last_late_duration, late_duration);
            let late_interval = LATE_INTERVAL_FACTOR * late_duration.min(earlier_duration);
            if is_slow {
                interval = late_interval.clamp(PING_INTERVAL, MAX_PING_INTERVAL);
            }
        }
        sleep(interval.mul_f64(rand::random_range(0.5..1.5))).await;
        if monitor.get_health() == Health::Responsive {
            monitor.is_probing.store(false, Relaxed);
            // A call may have failed just before that store, and found the probe still running.
            if monitor.get_health() == Health::Responsive || monitor.is_probing.swap(true, Relaxed)
            {
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::BoxFuture};
    use pennon_core::Result;
    use tokio_util::sync::CancellationToken;

    use super::*;
    use crate::{
        BoxStream, Connector, Credential, Handler, RemoteIdentity, ServerOptions, serve_connection,
    };

    const MAX_LATENCY: Duration = Duration::from_millis(5);

    /// A node that answers nothing before `resumed_at`, not even a handshake.
    #[derive(Clone)]
    struct PausedNode {
        resumed_at: Arc<Mutex<Instant>>,
        /// Of each answer after the handshake.
        delay: Arc<Mutex<Duration>>,
        ping_count: Arc<Mutex<usize>>,
    }

    impl PausedNode {
        fn start() -> (Self, Arc<HealthMonitor>) {
            let resumed_at = Arc::new(Mutex::new(Instant::now()));
            let node = Self { resumed_at, delay: Arc::default(), ping_count: Arc::default() };
            let credential = Credential::ApiKey("key".into());
            let [channel, call_channels @ ..] =
                [(); 3].map(|()| Channel::new("node", Arc::new(node.clone()), credential.clone()));
            (node, HealthMonitor::new(channel, call_channels.into(), 0, Duration::from_secs(1)))
        }

        fn pause_for_ms(&self, duration_ms: u64) {
            *self.resumed_at.lock() = Instant::now() + Duration::from_millis(duration_ms);
        }

        async fn wait_until_resumed(&self) {
            let resumed_at = *self.resumed_at.lock();
            tokio::time::sleep_until(resumed_at).await;
        }
    }

    impl Handler for PausedNode {
        type ConnectionState = ();

        async fn authenticate(&self, _: RemoteIdentity) -> Result<()> {
            self.wait_until_resumed().map(Ok).await
        }

        async fn handle(&self, (): &(), _: u8, _: Bytes) -> Result<Body> {
            *self.ping_count.lock() += 1;
            let delay = *self.delay.lock();
            if !delay.is_zero() {
                sleep(delay).await;
            }
            self.wait_until_resumed().map(|()| Ok(Body::default())).await
        }
    }

    impl Connector for PausedNode {
        fn connect<'a>(&'a self, _: &'a str) -> BoxFuture<'a, std::io::Result<BoxStream>> {
            let ((client, server), node) = (tokio::io::duplex(4096), self.clone());
            tokio::spawn(async move {
                let options = ServerOptions::new("secret", None).unwrap();
                serve_connection(server, &node, &options, &CancellationToken::new()).await
            });
            std::future::ready(Ok(Box::new(client) as BoxStream)).boxed()
        }
    }

    async fn check_health_after_ms(monitor: &HealthMonitor, duration_ms: u64) -> Health {
        sleep(Duration::from_millis(duration_ms)).await;
        monitor.check_health()
    }

    #[tokio::test(start_paused = true)]
    async fn node_that_was_never_met_is_stalled_then_down_and_returns_after_its_penalty() {
        let (node, monitor) = PausedNode::start();
        node.pause_for_ms(1000);
        monitor.start_probe(MAX_LATENCY);
        assert_eq!(check_health_after_ms(&monitor, 6).await, Health::Stalled);
        assert_eq!(check_health_after_ms(&monitor, 300).await, Health::Down);
        monitor.wait_until(|health| health == Health::Slow).await;
        assert_eq!(check_health_after_ms(&monitor, 1300).await, Health::Slow);
        assert_eq!(check_health_after_ms(&monitor, 700).await, Health::Responsive);
    }

    #[tokio::test(start_paused = true)]
    async fn one_short_stall_is_forgiven_and_repeated_ones_are_not() {
        let (node, monitor) = PausedNode::start();
        for period in 0..50 {
            node.pause_for_ms(40);
            monitor.start_probe(MAX_LATENCY);
            let mut best_health = Health::Down;
            for _ in 0..100 {
                best_health = best_health.min(check_health_after_ms(&monitor, 1).await);
            }
            match period {
                0 => assert_eq!(monitor.get_health(), Health::Responsive),
                1 => {}
                _ => assert_eq!(best_health, Health::Slow),
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn slow_node_gets_no_ping_from_an_idle_caller() {
        let (node, monitor) = PausedNode::start();
        node.pause_for_ms(200);
        monitor.start_probe(MAX_LATENCY);
        monitor.wait_until(|health| health == Health::Slow).await;
        monitor.wait_until(|health| health == Health::Responsive).await;
        assert_eq!(*node.ping_count.lock(), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn node_behind_a_full_link_stays_slow_with_few_pings() {
        let (node, monitor) = PausedNode::start();
        *node.delay.lock() = Duration::from_millis(40);
        for time_ms in 0..10_000 {
            monitor.start_probe(MAX_LATENCY);
            let health = check_health_after_ms(&monitor, 1).await;
            assert!(time_ms < 200 || health >= Health::Slow, "{health:?} at {time_ms} ms");
        }
        assert!(*node.ping_count.lock() < 70, "{} pings", node.ping_count.lock());
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_long_silence_closes_a_connection_and_only_one_with_an_unanswered_call() {
        for (pause_ms, is_closed) in [(1500, false), (10_000, true)] {
            let (node, monitor) = PausedNode::start();
            let busy_connection = monitor.call_channels[0].get_connection().await.unwrap();
            let idle_connection = monitor.call_channels[1].get_connection().await.unwrap();
            node.pause_for_ms(pause_ms);
            drop(busy_connection.send(0, Body::default()).unwrap());
            monitor.start_probe(MAX_LATENCY);
            sleep(Duration::from_secs(5)).await;
            assert_eq!(
                [busy_connection.is_closed(), idle_connection.is_closed()],
                [is_closed, false]
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn node_that_answers_other_requests_is_never_stalled() {
        let (node, monitor) = PausedNode::start();
        monitor.channel.get_connection().await.unwrap();
        node.pause_for_ms(1000);
        monitor.start_probe(MAX_LATENCY);
        for _ in 0..1000 {
            assert!(check_health_after_ms(&monitor, 1).await <= Health::Slow);
            monitor.record_answer();
        }
    }
}
