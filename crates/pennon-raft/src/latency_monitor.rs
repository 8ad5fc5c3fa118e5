//! Measures how often this node's round trips to a quorum are late, so that a slow leader gives way.
//!
//! Each voter pings each other one. A round trip counts from when its ping was due, so it includes a
//! stall of either process as well as the network's delay and loss. A node's *lateness* is that of the
//! worst link in its best quorum, so one slow follower makes no other node late.
//!
//! A leader compares its lateness with the recent peak of each follower's. A stall or a load that
//! affects all nodes raises those peaks too, and a node that has been slow keeps a high one. So each
//! further transfer needs a leader that is much slower than the last.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use crate::messages::method;
use crate::node::NodeState;
use crate::peers::PeerClient;
use crate::types::{StoredMembership, has_quorum};

const PING_INTERVAL: Duration = Duration::from_millis(20);
/// Used for `SHORT_INTERVAL_DURATION` after a round trip of the highest weight. A stall recurs with time
/// and packet loss with the number of packets, so only more pings show that loss soon.
const SHORT_PING_INTERVAL: Duration = Duration::from_millis(2);
const SHORT_INTERVAL_DURATION: Duration = Duration::from_millis(500);
const MAX_TIMELY_LATENCY: Duration = Duration::from_millis(10);
/// A late round trip adds its latency in this unit to the lateness, within `1..=MAX_WEIGHT`.
const WEIGHT_UNIT: Duration = Duration::from_millis(15);
const MAX_WEIGHT: f64 = 3.0;
/// Late round trips that are closer together count as one.
const MIN_COUNTING_INTERVAL: Duration = Duration::from_millis(70);
/// The time in which a value decays by a factor of e.
const LATENESS_DECAY_TIME: Duration = Duration::from_secs(2);
const PEAK_DECAY_TIME: Duration = Duration::from_secs(20);
/// Above `2 * MAX_WEIGHT`, so that two stalls of any length cause no transfer.
const MIN_SLOW_LATENESS: f64 = 7.0;
const PEAK_FACTOR: f64 = 2.0;

#[derive(Clone, Copy, Default)]
struct DecayingValue {
    value: f64,
    set_at: Option<Instant>,
}

impl DecayingValue {
    fn new(value: f64) -> Self {
        Self { value, set_at: Some(Instant::now()) }
    }

    fn get_value(self, decay_time: Duration) -> f64 {
        let age = self.set_at.map_or(Duration::ZERO, |time| time.elapsed());
        self.value * (-age.div_duration_f64(decay_time)).exp()
    }
}

#[derive(Default)]
struct Link {
    lateness: DecayingValue,
    reply_count: u64,
    /// From the reply to the last ping. `None` if it had none.
    peer_peak: Option<f64>,
}

impl Link {
    fn record_latency(&mut self, latency: Duration) {
        let is_counted =
            self.lateness.set_at.is_none_or(|it| it.elapsed() >= MIN_COUNTING_INTERVAL);
        if latency > MAX_TIMELY_LATENCY && is_counted {
            let weight = latency.div_duration_f64(WEIGHT_UNIT).clamp(1.0, MAX_WEIGHT);
            self.lateness = DecayingValue::new(self.get_lateness() + weight);
        }
    }

    fn get_lateness(&self) -> f64 {
        self.lateness.get_value(LATENESS_DECAY_TIME)
    }
}

#[derive(Default)]
struct State {
    links: BTreeMap<u64, Link>,
    /// 0 while no quorum answers.
    lateness: f64,
    peak: DecayingValue,
    short_interval_until: Option<Instant>,
}

impl State {
    fn record_ping(&mut self, peer_id: u64, latency: Duration, peer_peak: Option<f64>) {
        let link = self.links.entry(peer_id).or_default();
        link.record_latency(latency);
        link.reply_count += u64::from(peer_peak.is_some());
        link.peer_peak = peer_peak;
        if latency >= WEIGHT_UNIT.mul_f64(MAX_WEIGHT) {
            self.short_interval_until = Some(Instant::now() + SHORT_INTERVAL_DURATION);
        }
    }

    fn get_ping_interval(&self) -> Duration {
        let is_short = self.short_interval_until > Some(Instant::now());
        if is_short { SHORT_PING_INTERVAL } else { PING_INTERVAL }
    }

    fn update_lateness(&mut self, own_id: u64, membership: &StoredMembership) {
        let answering_links = self.links.iter().filter(|(_, link)| link.peer_peak.is_some());
        let mut values: BTreeMap<_, _> =
            answering_links.map(|(id, link)| (*id, link.get_lateness())).collect();
        values.insert(own_id, 0.0);
        let is_sufficient = |limit: &f64| {
            has_quorum(membership, |id| values.get(&id).is_some_and(|value| value <= limit))
        };
        self.lateness =
            values.values().copied().filter(is_sufficient).reduce(f64::min).unwrap_or(0.0);
        metrics::gauge!("pennon_raft_lateness").set(self.lateness);
        if self.lateness > self.peak.get_value(PEAK_DECAY_TIME) {
            self.peak = DecayingValue::new(self.lateness);
        }
    }
}

#[derive(Default)]
pub struct LatencyMonitor(Mutex<State>);

impl LatencyMonitor {
    /// The reply to a ping.
    pub fn get_peak_lateness(&self) -> f64 {
        self.0.lock().peak.get_value(PEAK_DECAY_TIME)
    }

    pub fn is_slow(&self) -> bool {
        self.0.lock().lateness >= MIN_SLOW_LATENESS
    }

    /// `None` if this node does not ping `peer_id`.
    pub fn get_reply_count(&self, peer_id: u64) -> Option<u64> {
        self.0.lock().links.get(&peer_id).map(|link| link.reply_count)
    }

    /// The voters that would serve much better as the leader than this node.
    pub fn list_faster_voters(&self) -> Vec<u64> {
        let state = self.0.lock();
        let is_faster = |peak| state.lateness >= MIN_SLOW_LATENESS + PEAK_FACTOR * peak;
        let links = state.links.iter().filter(|(_, link)| link.peer_peak.is_some_and(is_faster));
        links.map(|(id, _)| *id).collect()
    }
}

/// Never returns.
pub async fn run_latency_monitor(node: &Arc<NodeState>) {
    let (mut pinged_ids, mut ping_loops) = (BTreeSet::new(), FuturesUnordered::new());
    loop {
        let membership = node.get_membership();
        let new_ids =
            membership.voter_ids().filter(|&id| id != node.get_id() && pinged_ids.insert(id));
        ping_loops.extend(new_ids.map(|peer_id| ping_voter(node, peer_id)));
        tokio::select! {
            biased;
            Some(peer_id) = ping_loops.next() => drop(pinged_ids.remove(&peer_id)),
            () = sleep(node.config.get_heartbeat_interval()) => {}
        }
    }
}

/// Returns `peer_id` once it is no voter.
async fn ping_voter(node: &Arc<NodeState>, peer_id: u64) -> u64 {
    let (monitor, timeout) = (&node.latency_monitor, node.config.get_election_timeout() / 2);
    let mut due_at = Instant::now();
    loop {
        let membership = node.get_membership();
        let is_voter = membership.voter_ids().any(|id| id == peer_id);
        let Some(member) = membership.get_node(&peer_id).filter(|_| is_voter) else {
            monitor.0.lock().links.remove(&peer_id);
            return peer_id;
        };
        let peer = PeerClient::new(node, peer_id, node.resolve_address(peer_id, member));
        let sent_at = Instant::now();
        let peer_peak = peer.call(method::PING, &(), timeout).await.ok();
        // A peer that is down is left out of the quorum, and returns with no history.
        let latency = if peer_peak.is_some() { Instant::now() } else { sent_at } - due_at;
        let interval = {
            let mut state = monitor.0.lock();
            state.record_ping(peer_id, latency, peer_peak);
            state.update_lateness(node.get_id(), &membership);
            state.get_ping_interval()
        };
        due_at = Instant::now().max(sent_at + interval);
        sleep_until(due_at).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::Membership;

    /// Node 1 of three, with the latencies of its pings to nodes 2 and 3, whose peaks are `peer_peak`.
    async fn list_faster_voters(rounds_ms: &[[u64; 2]], peer_peak: f64) -> Vec<u64> {
        let membership = Membership::new_with_defaults(vec![BTreeSet::from([1, 2, 3])], []);
        let (membership, monitor) =
            (StoredMembership::new(None, membership), LatencyMonitor::default());
        for latencies_ms in rounds_ms {
            sleep(Duration::from_millis(100)).await;
            let mut state = monitor.0.lock();
            for (peer_id, &latency_ms) in (2..).zip(latencies_ms) {
                state.record_ping(peer_id, Duration::from_millis(latency_ms), Some(peer_peak));
            }
            state.update_lateness(1, &membership);
        }
        monitor.list_faster_voters()
    }

    #[tokio::test(start_paused = true)]
    async fn only_repeated_lateness_of_every_quorum_makes_others_faster() {
        assert_eq!(list_faster_voters(&[[20, 20]; 8], 0.0).await, [2, 3]);
        assert!(list_faster_voters(&[[600, 600]; 2], 0.0).await.is_empty(), "two stalls");
        assert!(list_faster_voters(&[[600, 1]; 50], 0.0).await.is_empty(), "a slow follower");
        assert!(list_faster_voters(&[[20, 20]; 50], 10.0).await.is_empty(), "late peers");
    }
}
