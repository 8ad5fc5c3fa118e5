//! Forwards a stalled log to the voters that lack its end, so that one of them can be elected.
//!
//! In a partial partition, the only voter that reaches a quorum may need the vote of one with a longer
//! log. Neither can win, and without a leader the logs would never change.
//!
//! A log is a prefix of the log that the leader of its last entry had. A request with that leader's
//! vote is therefore one that this leader could have sent, and that the network has delayed. It commits
//! nothing, its reply counts toward no quorum, and a voter with a higher vote refuses it as usual.

use std::sync::Arc;

use futures::future::join_all;
use openraft::LogIdOptionExt;
use openraft::raft::AppendEntriesRequest;

use crate::Admission;
use crate::messages::{Probe, Report};
use crate::node::NodeState;
use crate::peers::{PeerClient, probe_peers};
use crate::types::{LogId, Raft, Types, Vote};

/// An append restarts its receiver's election timer, so ordinary elections must have ended.
const STALLED_TIMEOUT_COUNT: u32 = 6;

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
        peer.send_append(request, 0).await.ok()?.ok()?;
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

#[cfg(test)]
mod tests {
    use super::*;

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
}
