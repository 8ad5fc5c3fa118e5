//! Decides when a follower suspects its leader, and starts the campaign.
//!
//! A leader is suspected once its connection is closed and another is refused, or after it has sent
//! no request or answered no ping for the election timeout. Only the time during which this process ran counts.
//! A follower that does not suspect its leader neither requests nor grants a pre-vote, whatever
//! openraft's timers say. A false suspicion can cost an election, but no read or commit relies on it.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use openraft::errors::Fatal;
use openraft::raft::TransferLeaderRequest;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::node::NodeState;
use crate::types::{Raft, Types, Vote};

const TICK_INTERVAL: Duration = Duration::from_millis(15);
/// A longer tick means that this process was descheduled, and the excess is not counted.
const MAX_TICK_DURATION: Duration = Duration::from_millis(50);
/// The delay between the campaigns of consecutive followers.
const STAGGER_INTERVAL: Duration = Duration::from_millis(30);
/// The time that a campaign gets before the candidate, or a node that supported it, starts another.
const CAMPAIGN_INTERVAL: Duration = Duration::from_millis(150);
/// Later campaigns against the same leader are left to openraft's election timer.
const MAX_CAMPAIGN_COUNT: u32 = 4;

#[derive(Default)]
pub struct FailureDetector {
    /// Whether the leader has sent a request since the last tick.
    has_contact: AtomicBool,
    is_leader_alive: watch::Sender<bool>,
    pre_vote_granted_at: Mutex<Option<Instant>>,
}

impl FailureDetector {
    pub fn record_contact(&self) {
        self.has_contact.store(true, Ordering::Relaxed);
    }

    pub fn record_pre_vote_grant(&self) {
        *self.pre_vote_granted_at.lock() = Some(Instant::now());
    }

    pub fn is_leader_alive(&self) -> bool {
        *self.is_leader_alive.borrow()
    }

    /// A candidate may detect the failure one tick before this node, which then need not refuse it.
    pub async fn wait_for_suspicion(&self) {
        let mut receiver = self.is_leader_alive.subscribe();
        let _ = timeout(MAX_TICK_DURATION, receiver.wait_for(|is_alive| !is_alive)).await;
    }

    fn set_leader_alive(&self, is_alive: bool) {
        self.is_leader_alive.send_if_modified(|it| std::mem::replace(it, is_alive) != is_alive);
    }

    fn is_supporting_campaign(&self) -> bool {
        self.pre_vote_granted_at.lock().is_some_and(|time| time.elapsed() < CAMPAIGN_INTERVAL)
    }
}

/// Returns only after openraft has stopped.
pub async fn run_failure_detector(node: &NodeState, raft: &Raft) -> Result<(), Fatal<Types>> {
    loop {
        match get_followed_vote(node) {
            Some(vote) => monitor_leader(node, raft, vote).await?,
            None => sleep(TICK_INTERVAL).await,
        }
        node.failure_detector.set_leader_alive(false);
    }
}

fn get_followed_vote(node: &NodeState) -> Option<Vote> {
    let vote = node.log.lock_state().checkpoint.vote;
    vote.filter(|vote| vote.committed && vote.leader_id.node_id != node.get_id())
}

/// Returns once this node's vote differs from `vote`.
async fn monitor_leader(node: &NodeState, raft: &Raft, vote: Vote) -> Result<(), Fatal<Types>> {
    let (detector, leader_id) = (&node.failure_detector, vote.leader_id.node_id);
    let election_timeout = node.config.get_election_timeout();
    // These times are values of `running_time`.
    let (mut contact_at, mut connected_at, mut next_campaign_at) = (None, None, None);
    let (mut running_time, mut campaign_count) = (Duration::ZERO, 0);
    let (mut is_refused, mut is_lease_expired) = (false, false);
    let (mut reply_count, mut replied_at) = (None, Duration::ZERO);
    loop {
        let tick_started_at = Instant::now();
        sleep(TICK_INTERVAL).await;
        let connection_result = connect_to_leader(node, leader_id).await;
        running_time += tick_started_at.elapsed().min(MAX_TICK_DURATION);
        if get_followed_vote(node) != Some(vote) {
            return Ok(());
        }
        if detector.has_contact.swap(false, Ordering::Relaxed) {
            contact_at = Some(running_time);
        }
        if let Some(is_connected) = connection_result {
            is_refused = !is_connected;
            connected_at = is_connected.then_some(running_time).or(connected_at);
        }
        let new_reply_count = node.latency_monitor.get_reply_count(leader_id);
        if std::mem::replace(&mut reply_count, new_reply_count) != new_reply_count
            || new_reply_count.is_none()
        {
            replied_at = running_time;
        }
        let has_exited =
            is_refused && connected_at.is_some_and(|time| running_time - time < election_timeout);
        let is_silent = running_time - contact_at.unwrap_or_default() >= election_timeout;
        // The requests of a leader that receives nothing would renew openraft's lease.
        let is_unreachable = has_exited || running_time - replied_at >= election_timeout;
        if is_unreachable && !std::mem::replace(&mut is_lease_expired, true) {
            tracing::info!(leader_id, has_exited, "the leader is unreachable");
            // A transfer to another node only expires this node's lease, and skips no pre-vote.
            let request = TransferLeaderRequest::new(vote, leader_id, None);
            let _ = raft.handle_transfer_leader(request).await?;
        }
        let is_suspected = is_unreachable || is_silent;
        detector.set_leader_alive(contact_at.is_some() && !is_suspected);
        if !is_suspected {
            (next_campaign_at, campaign_count) = (None, 0);
            continue;
        }
        let campaign_at = next_campaign_at
            .get_or_insert_with(|| running_time + compute_campaign_delay(node, leader_id));
        if running_time >= *campaign_at && campaign_count < MAX_CAMPAIGN_COUNT {
            *campaign_at = running_time + CAMPAIGN_INTERVAL;
            if raft.runtime_config().is_elect_enabled() && !detector.is_supporting_campaign() {
                campaign_count += 1;
                raft.trigger().elect(true).await?;
            }
        }
    }
}

/// Whether the leader accepts a connection, or `None` if that is not known within one tick.
async fn connect_to_leader(node: &NodeState, leader_id: u64) -> Option<bool> {
    let address = node.resolve_address(leader_id, node.get_membership().get_node(&leader_id)?);
    let result = timeout(TICK_INTERVAL, node.network.connect(&address)).await.ok()?;
    Some(result.is_ok())
}

/// The highest id campaigns first, because it also wins among the candidates of one term.
fn compute_campaign_delay(node: &NodeState, leader_id: u64) -> Duration {
    let membership = node.get_membership();
    let earlier_ids = membership.voter_ids().filter(|&id| id != leader_id && id > node.get_id());
    STAGGER_INTERVAL * earlier_ids.count() as u32
}
