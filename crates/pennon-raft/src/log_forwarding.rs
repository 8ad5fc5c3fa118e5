//! Forwards a stalled log to the voters that lack its end, so that one of them can be elected.
//!
//! In a partial partition, the only voter that reaches a quorum may need the vote of one with a longer
//! log. Neither can win, and without a leader the logs would never change.
//!
//! A log is a prefix of the log that the leader of its last entry had. A request with that leader's
//! vote is therefore one that this leader could have sent, and that the network has delayed. It commits
//! nothing, and its reply counts toward no quorum.
//!
//! A voter with a later vote may take it too, if its log has no entry of a later leader and it agrees
//! with the entries that the voter knows to be committed: it has promised only not to acknowledge it.
//! openraft appends only under a committed vote that is at least
//! its own, so the voter uses one of [`PLACEHOLDER_NODE_ID`], with which no node can lead.

use std::cmp::Ordering;
use std::sync::Arc;

use futures::future::join_all;
use openraft::LogIdOptionExt;
use openraft::raft::AppendEntriesRequest;
use pennon_core::{Result, ensure};
use tokio::sync::MutexGuard;

use crate::Admission;
use crate::admission::raise_vote;
use crate::log::LogState;
use crate::messages::{AppendKind, Probe, Report};
use crate::node::NodeState;
use crate::peers::{PeerClient, probe_peers};
use crate::types::{LogId, Raft, Types, Vote};

/// An append restarts its receiver's election timer, so ordinary elections must have ended.
const STALLED_TIMEOUT_COUNT: u32 = 6;

/// No node has this id. Its vote is above that of every node in the same term.
pub const PLACEHOLDER_NODE_ID: u64 = u64::MAX;

/// Never returns.
pub async fn forward_stalled_log(node: &Arc<NodeState>, raft: &Raft) {
    loop {
        let last_log_id = node.log.lock_state().get_last_log_id();
        tokio::time::sleep(node.config.get_election_timeout() * STALLED_TIMEOUT_COUNT).await;
        let is_stalled = node.log.lock_state().get_last_log_id() == last_log_id;
        let Some(last_log_id) = last_log_id else { continue };
        if !is_stalled || raft.is_leader() || !node.admission.is_admitted() {
            continue;
        }
        let (addresses, probe) = (node.get_addresses(), Probe::default());
        let mut reports = probe_peers(node, addresses.clone(), &probe).await;
        reports.retain(|&node_id, report| {
            report.admission == Admission::Admitted
                && is_recipient(node_id, report.last_log_id, last_log_id)
        });
        let transfers = reports.into_iter().map(|(node_id, report)| {
            let peer = PeerClient::new(node, node_id, addresses[&node_id].clone());
            forward_entries(node, peer, report, last_log_id)
        });
        join_all(transfers).await;
    }
}

/// The former leader is never a recipient, even if a restart has cost it entries: its own committed
/// vote would make it lead again without an election.
fn is_recipient(peer_id: u64, peer_log_id: Option<LogId>, last_log_id: LogId) -> bool {
    peer_id != last_log_id.leader_id.node_id && peer_log_id < Some(last_log_id)
}

/// Returns `None` if the peer refuses a request, or if it needs an entry that is purged here.
async fn forward_entries(
    node: &NodeState,
    peer: PeerClient,
    report: Report,
    last_log_id: LogId,
) -> Option<()> {
    let is_prefix = node.log.lock_state().contains(report.last_log_id);
    let mut matched_index =
        if is_prefix { report.last_log_id.index() } else { report.applied_index }?;
    while matched_index < last_log_id.index {
        let request = build_request(node, matched_index, last_log_id)?;
        matched_index = request.entries.last()?.log_id.index;
        peer.send_append(request, AppendKind::Forwarded).await.ok()?.ok()?;
        tracing::info!(matched_index, "forwarded entries of a stalled log to a lagging voter");
    }
    Some(())
}

/// Returns `None` if the log no longer ends with `last_log_id`.
fn build_request(
    node: &NodeState,
    matched_index: u64,
    last_log_id: LogId,
) -> Option<AppendEntriesRequest<Types>> {
    let log = node.log.lock_state();
    let matched_entry = log.iter_entries(matched_index..=matched_index).next()?;
    (log.get_last_log_id() == Some(last_log_id)).then(|| AppendEntriesRequest {
        vote: Vote { leader_id: last_log_id.leader_id, committed: true },
        prev_log_id: Some(matched_entry.log_id),
        entries: log.read_batch(matched_index + 1..u64::MAX),
        leader_commit: None,
    })
}

/// Replaces the vote of a forwarded `request` that this node's vote would refuse. The caller holds the
/// result until the request is appended, so that only a later leader can change the log meanwhile.
pub async fn prepare_forwarded_append<'a>(
    node: &'a NodeState,
    request: &mut AppendEntriesRequest<Types>,
) -> Result<MutexGuard<'a, ()>> {
    let guard = node.forwarding_lock.lock().await;
    let saved_vote = node.log.lock_state().checkpoint.vote;
    let Some(saved_vote) = saved_vote.filter(|vote| *vote > request.vote) else { return Ok(guard) };
    let leader_id = request.vote.leader_id;
    let check_log = || {
        let last_log_id = node.log.lock_state().get_last_log_id();
        let is_earlier = last_log_id.is_none_or(|log_id| log_id.leader_id <= leader_id);
        ensure!(is_earlier, Unavailable, "this node has entries of a later leader");
        Ok(())
    };
    ensure!(node.admission.is_admitted(), Unavailable, "this node has restarted");
    check_log()?;
    let vote = Vote::new(saved_vote.leader_id.term, PLACEHOLDER_NODE_ID);
    raise_vote(node, vote).await?;
    // A leader of that term may have appended entries before the vote was raised.
    check_log()?;
    // A heartbeat of a later leader can commit an entry without adding one of that leader.
    let committed_id = node.get_raft()?.with_raft_state(|state| state.local_committed().copied());
    let committed_id = committed_id.await.map_err(|cause| node.fail("read its state", cause))?;
    let log_ids = request.prev_log_id.into_iter().chain(request.entries.iter().map(|it| it.log_id));
    ensure!(
        has_committed_prefix(&node.log.lock_state(), committed_id, log_ids),
        Unavailable,
        "the forwarded log lacks an entry that this node has committed"
    );
    request.vote = Vote { committed: true, ..vote };
    Ok(guard)
}

/// Whether `log` has each of `log_ids` up to the index of `committed_id`. openraft assumes that, and
/// would append the later ones after a different entry.
fn has_committed_prefix(
    log: &LogState,
    committed_id: Option<LogId>,
    mut log_ids: impl Iterator<Item = LogId>,
) -> bool {
    log_ids.all(|log_id| match log_id.index.cmp(&committed_id.index().unwrap_or(0)) {
        Ordering::Less => log.contains(Some(log_id)),
        Ordering::Equal => committed_id.is_none_or(|it| it == log_id),
        Ordering::Greater => true,
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{log::Record, types::Entry};

    #[test]
    fn entries_are_forwarded_to_a_lagging_voter_unless_it_wrote_them() {
        let build_log_id = |index| LogId::new(Vote::new(7, 1).leader_id, index);
        for (peer_id, index, expected) in [(2, 9, true), (2, 10, false), (1, 9, false)] {
            assert_eq!(
                is_recipient(peer_id, Some(build_log_id(index)), build_log_id(10)),
                expected
            );
        }
    }

    #[test]
    fn forwarded_log_must_agree_with_the_committed_entries() {
        let build_log_id = |(term, index)| LogId::new(Vote::new(term, 1).leader_id, index);
        let mut log = LogState::new(2);
        for log_id in [(1, 3), (2, 4), (2, 5), (2, 6)].map(build_log_id) {
            let payload = openraft::EntryPayload::Blank;
            log.apply_record(Record::Entry(Entry { log_id, payload }));
        }
        for (log_ids, expected) in [
            (&[(2, 4), (2, 5), (3, 6)][..], true),
            (&[(2, 4), (3, 5), (3, 6)], false),
            (&[(3, 5), (3, 6)], false),
            (&[(1, 3), (3, 4)], false),
        ] {
            let (committed_id, ids) = (build_log_id((2, 5)), log_ids.iter().copied());
            let result = has_committed_prefix(&log, Some(committed_id), ids.map(build_log_id));
            assert_eq!(result, expected, "{log_ids:?}");
        }
    }
}
