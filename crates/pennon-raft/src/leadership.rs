//! Accepts proposals while this node leads, in order and with no gap.
//!
//! openraft refuses a write when it has not heard from a quorum lately, and may accept the next. A
//! proposer that builds each command on the previous ones cannot use that, so the first refusal
//! ends the period. The next period starts once a new entry is applied, when the outcome of every
//! earlier proposal is known.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use openraft::async_runtime::WatchReceiver;
use openraft::errors::ClientWriteError;
use openraft::raft::ClientWriteResult;
use openraft::{Instant, ServerState};
use parking_lot::Mutex;
use pennon_core::{Error, NodeId, Result, error};
use tokio::sync::{mpsc, oneshot, watch};

use crate::node::NodeState;
use crate::types::{Command, LogId, Output, Raft, Reply, Types, Vote};
use crate::{Leadership, Term};

const MAX_BATCH_ENTRIES: usize = 4096;
const RETRY_DELAY: Duration = Duration::from_millis(10);

type ResultSender = oneshot::Sender<ClientWriteResult<Types>>;
type QueuedProposal = (Bytes, ResultSender);

#[derive(Default)]
pub struct Proposer {
    pub leadership: watch::Sender<Leadership>,
    period: Mutex<Option<Period>>,
    /// Held during a transfer of the leadership. openraft would refuse a proposal then, which would end
    /// the period, and with it the reads, before the successor has campaigned.
    pub transfer_lock: tokio::sync::Mutex<()>,
}

struct Period {
    term: Term,
    vote: Vote,
    queue: mpsc::UnboundedSender<QueuedProposal>,
}

impl Proposer {
    pub fn propose(
        &self,
        term: Term,
        command: Bytes,
    ) -> impl Future<Output = Result<Output>> + use<> {
        let (sender, receiver) = oneshot::channel();
        match &*self.period.lock() {
            Some(period) if period.term == term => drop(period.queue.send((command, sender))),
            _ => refuse_proposal(sender),
        }
        async move {
            match receiver.await {
                Ok(Ok(response)) => Ok(response.data),
                Ok(Err(ClientWriteError::ForwardToLeader(_))) => Err(create_not_leader_error()),
                Ok(Err(cause)) => Err(error!(OutcomeUnknown, "the leader has changed: {cause}")),
                Err(_) => Err(error!(OutcomeUnknown, "the node has stopped")),
            }
        }
    }

    /// The vote under which this node leads, while a period is open.
    pub fn get_ready_vote(&self) -> Result<Vote> {
        self.period.lock().as_ref().map(|period| period.vote).ok_or_else(create_not_leader_error)
    }

    pub fn end_period(&self) {
        *self.period.lock() = None;
        self.leadership.send_if_modified(|leadership| leadership.ready_term.take().is_some());
    }
}

fn create_not_leader_error() -> Error {
    error!(Unavailable, "this node is not a leader with a quorum")
}

fn refuse_proposal(sender: ResultSender) {
    let _ = sender.send(Err(openraft::errors::ForwardToLeader::empty().into()));
}

/// The time since the leader sent the last request that a quorum answered, if one has.
pub fn get_quorum_silence(raft: &Raft) -> Option<Duration> {
    let metrics = raft.metrics();
    let metrics = metrics.borrow_watched();
    if metrics.membership_config.voter_ids().eq([metrics.id]) {
        return Some(Duration::ZERO);
    }
    metrics.last_quorum_acked.map(|sent_at| Instant::elapsed(&*sent_at))
}

/// Publishes the leader that this node knows. Returns when openraft stops.
pub async fn publish_leader(node: &NodeState, raft: &Raft) {
    let mut metrics = raft.server_metrics();
    loop {
        let leader = {
            let metrics = metrics.borrow_and_update();
            metrics::gauge!("pennon_raft_term").set(metrics.vote.leader_id.term as f64);
            metrics.current_leader.and_then(|leader_id| {
                let member = metrics.membership_config.get_node(&leader_id)?;
                Some((NodeId(leader_id), node.resolve_address(leader_id, member)))
            })
        };
        node.proposer.leadership.send_if_modified(|leadership| {
            std::mem::replace(&mut leadership.leader, leader.clone()) != leader
        });
        if metrics.changed().await.is_err() {
            return;
        }
    }
}

/// Runs one period after another while this node leads. Returns when openraft stops.
pub async fn run_periods(node: &NodeState, raft: &Raft) {
    let (mut metrics, mut previous_vote) = (raft.server_metrics(), None);
    while metrics.wait_until(|metrics| is_leading(metrics.state, metrics.vote)).await.is_ok() {
        let vote = metrics.borrow_and_update().vote;
        let (queue, mut proposals) = mpsc::unbounded_channel();
        let mut batch = Vec::new();
        let is_new_vote = previous_vote.replace(vote) != Some(vote);
        let period = async {
            if let Some(term) = apply_first_entry(raft, vote, is_new_vote).await {
                let period = Period { term, vote, queue };
                run_period(node, raft, period, &mut proposals, &mut batch).await;
            }
        };
        tokio::select! {
            biased;
            _ = metrics.wait_until(|it| it.vote != vote || !is_leading(it.state, it.vote)) => {}
            () = period => {}
        }
        node.proposer.end_period();
        metrics::gauge!("pennon_raft_is_leader").set(0);
        batch.extend(std::iter::from_fn(|| proposals.try_recv().ok()));
        batch.into_iter().for_each(|(_, sender)| refuse_proposal(sender));
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

fn is_leading(state: ServerState, vote: Vote) -> bool {
    state == ServerState::Leader && vote.committed
}

/// Returns once an entry of `vote` is applied that follows every earlier proposal. openraft writes one
/// for a new vote, and a second would cost the failover another sync.
async fn apply_first_entry(raft: &Raft, vote: Vote, is_new_vote: bool) -> Option<Term> {
    let log_id = if is_new_vote {
        let mut metrics = raft.metrics();
        let is_applied = |log_id: LogId| log_id.leader_id >= vote.leader_id;
        metrics.wait_until(|it| it.last_applied.is_some_and(is_applied)).await.ok()?.last_applied?
    } else {
        raft.write_blank().await.ok()?.log_id
    };
    (log_id.leader_id == vote.leader_id).then_some(Term(log_id.index))
}

async fn run_period(
    node: &NodeState,
    raft: &Raft,
    period: Period,
    proposals: &mut mpsc::UnboundedReceiver<QueuedProposal>,
    batch: &mut Vec<QueuedProposal>,
) {
    let (term, vote) = (period.term, period.vote);
    *node.proposer.period.lock() = Some(period);
    node.proposer.leadership.send_modify(|leadership| leadership.ready_term = Some(term));
    metrics::gauge!("pennon_raft_is_leader").set(1);
    tracing::info!(%vote, index = term.0, "accepting proposals");

    let failure_flag = Arc::new(AtomicBool::new(false));
    let mut ticker = tokio::time::interval(node.config.get_heartbeat_interval());
    while !failure_flag.load(Ordering::Acquire) {
        tokio::select! {
            biased;
            _ = ticker.tick() => {
                let timeout = node.config.get_election_timeout();
                if get_quorum_silence(raft).is_some_and(|silence| silence > timeout) {
                    tracing::warn!(?timeout, "refusing proposals: no quorum has answered");
                    return;
                }
            }
            count = proposals.recv_many(batch, MAX_BATCH_ENTRIES) => {
                let _guard = node.proposer.transfer_lock.lock().await;
                let writes = batch.drain(..).map(|(command, sender)| {
                    let failure_flag = Some(failure_flag.clone());
                    (Command(command), Some(Reply { sender, failure_flag }))
                });
                let is_sent = raft.write_many(writes).with_leader(vote.leader_id).await.is_ok();
                // openraft handles messages in order, so a refusal sets the flag before this ends.
                if count == 0 || !is_sent || raft.with_raft_state(|_| ()).await.is_err() {
                    return;
                }
            }
        }
    }
}
