//! The receiving side of the requests between Raft nodes.

use std::fmt::Display;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use openraft::raft::{AppendResult, TransferLeaderRequest, TransferLeaderResponse, VoteRequest};
use pennon_core::encoding::take_value;
use pennon_core::{Error, Result, ensure, error};
use pennon_transport::{Body, decode_message, encode_message};
use tokio::time::sleep;

use crate::election_delay::{ANNOUNCEMENT_INTERVAL, ANNOUNCEMENT_LIFETIME, compute_deadline};
use crate::log_forwarding::prepare_forwarded_append;
use crate::messages::{Append, AppendKind, AppendRejection, Ballot, Probe, method};
use crate::node::NodeState;
use crate::peers::probe_quorum;
use crate::read_index::confirm_vote;
use crate::types::Types;

fn convert_error(cause: impl Display) -> Error {
    error!(Unavailable, "{cause}")
}

pub async fn handle_request(node: &Arc<NodeState>, method: u8, body: &Bytes) -> Result<Body> {
    let ((target, cluster_id), message) = take_value::<(u64, Option<u64>)>(body)
        .map_err(|cause| error!(InvalidInput, "malformed Raft request: {cause}"))?;
    let node_id = node.get_id();
    ensure!(target == node_id, Unavailable, "this is node {node_id}, not node {target}");
    node.check_running()?;
    ensure!(
        method == method::PROBE || cluster_id == node.log.get_cluster_id(),
        Unavailable,
        "node {node_id} has not joined this cluster"
    );
    match method {
        method::PROBE => {
            let probe: Probe = decode_message(message)?;
            // The token changes before the vote is read: see `vote_token`.
            if let Some(peer) = probe.restarted_process {
                node.issued_token.record_restart(peer.node_id, peer.process_id);
                node.peer_addresses.record_announcement(peer.node_id, peer.own_address);
            }
            if let Some(sync_latency) = probe.successor_sync_latency
                && cluster_id == node.log.get_cluster_id()
            {
                node.log.election_delay.record_transfer(sync_latency);
            }
            encode_message(&node.build_report())
        }
        method::APPEND => {
            let _guard = node.append_lock.read().await;
            let message = body.slice_ref(message);
            let append = node.run_codec(body.len() as u64, move || decode_message(&message));
            let result = handle_append(node, append.await?).await?;
            encode_message(&result.map_err(AppendRejection::from))
        }
        method::CONFIRM_LEADER => encode_message(&confirm_vote(node, decode_message(message)?)?),
        method::PING => encode_message(&node.latency_monitor.get_peak_lateness()),
        method::PRE_VOTE => {
            let request: VoteRequest<Types> = decode_message(message)?;
            node.admission.check_candidate(request.last_log_id)?;
            let detector = &node.failure_detector;
            detector.wait_for_suspicion().await;
            let mut response = node.get_raft()?.pre_vote(request).await.map_err(convert_error)?;
            // The request may have waited for the sync of a vote.
            node.log.election_delay.check_elapsed()?;
            response.vote_granted &= !detector.is_leader_alive();
            if response.vote_granted {
                detector.record_pre_vote_grant();
            }
            encode_message(&(response, node.issued_token.get()))
        }
        method::VOTE => {
            let Ballot { request, vote_token } = decode_message(message)?;
            node.admission.check_candidate(request.last_log_id)?;
            node.issued_token.check(vote_token)?;
            let response = node.get_raft()?.vote(request).await.map_err(convert_error)?;
            node.issued_token.check(vote_token)?;
            encode_message(&response)
        }
        method::SNAPSHOT_CHUNK => {
            let (node, chunk) = (node.clone(), decode_message(message)?);
            let task =
                tokio::spawn(
                    async move { node.snapshot_receiver.receive_chunk(&node, chunk).await },
                );
            encode_message(&task.await.map_err(convert_error)??)
        }
        method::PROBE_SUCCESSOR => {
            // The first voter to answer is chosen, which should have a fast disk and not be slow.
            let max_delay = node.config.get_heartbeat_interval() * 2;
            let sync_latency = node.log.get_sync_timing().estimate_latency();
            let is_slow = node.latency_monitor.is_slow();
            let delay = sleep(if is_slow { max_delay } else { max_delay.min(sync_latency / 2) });
            probe_quorum(node, Probe::default()).await?;
            delay.await;
            encode_message(&node.build_report())
        }
        method::TRANSFER_LEADER => {
            encode_message(&handle_transfer_leader(node, decode_message(message)?).await?)
        }
        _ => Err(error!(Unsupported, "unknown Raft method {method}")),
    }
}

async fn handle_append(node: &NodeState, append: Append) -> Result<AppendResult<Types>> {
    let Append { kind, mut request, leader_address } = append;
    // With its own committed vote, a node would lead without an election.
    let is_own_vote = request.vote.leader_id.node_id == node.get_id();
    ensure!(!is_own_vote, Unavailable, "this node takes no append with its own vote");
    if let Some(address) = leader_address {
        node.admission.record_leader(request.vote.leader_id.node_id, address);
    }
    let raft = node.get_raft()?;
    if kind == AppendKind::Forwarded {
        let _guard = prepare_forwarded_append(node, &mut request).await?;
        return raft.append_entries(request).await.map_err(convert_error);
    }
    let previous_log_id = request.prev_log_id;
    let (is_same_vote, has_previous_entry) = {
        let log = node.log.lock_state();
        (log.checkpoint.vote == Some(request.vote), log.contains(previous_log_id))
    };
    if is_same_vote {
        node.failure_detector.record_contact();
    }
    if kind == AppendKind::Heartbeat && is_same_vote && has_previous_entry {
        node.log.election_delay.finish_election();
        // openraft replies in order, so it would hold this reply behind the fsync of earlier
        // entries, and a slow disk would look like a lost quorum. One poll queues the request.
        let _ = tokio::task::unconstrained(raft.append_entries(request)).now_or_never();
        return Ok(Ok(previous_log_id));
    }
    if kind == AppendKind::Continuation && !has_previous_entry {
        let wait = node.log.wait_until_contains(previous_log_id);
        let _ = tokio::time::timeout(node.config.get_heartbeat_interval(), wait).await;
    }
    raft.append_entries(request).await.map_err(convert_error)
}

async fn announce_transfer(node: &Arc<NodeState>, sync_latency: Duration) -> Result<()> {
    let probe = Probe { restarted_process: None, successor_sync_latency: Some(sync_latency) };
    probe_quorum(node, probe).await
}

/// Extends the other voters' delay until this node has had the time to save its vote.
async fn repeat_announcement(node: Weak<NodeState>, sync_latency: Duration) -> Option<()> {
    let deadline = compute_deadline(sync_latency);
    while tokio::time::Instant::now() + ANNOUNCEMENT_LIFETIME < deadline {
        sleep(ANNOUNCEMENT_INTERVAL).await;
        announce_transfer(&node.upgrade()?, sync_latency).await.ok()?;
    }
    Some(())
}

async fn handle_transfer_leader(
    node: &Arc<NodeState>,
    mut request: TransferLeaderRequest<Types>,
) -> Result<TransferLeaderResponse<Types>> {
    if *request.to_node_id() == node.get_id() {
        ensure!(node.admission.is_admitted(), Unavailable, "this node may not campaign yet");
        // A sync in progress does not count, so that a hung disk delays no other candidate.
        let sync_latency = node.log.get_sync_timing().last_duration;
        // This campaign has no pre-vote to collect vote tokens.
        announce_transfer(node, sync_latency).await?;
        tokio::spawn(repeat_announcement(Arc::downgrade(node), sync_latency));
        let wait = node.log.wait_until_contains(request.last_log_id().copied());
        let timeout = node.config.get_election_timeout();
        tokio::time::timeout(timeout, wait).await.map_err(convert_error)?;
        // openraft would also wait for the sync of that entry, and time out on a slow disk. The sync of
        // the vote covers it before any request of the campaign is sent.
        request = TransferLeaderRequest::new(*request.from_leader(), node.get_id(), None);
    }
    node.get_raft()?.handle_transfer_leader(request).await.map_err(convert_error)
}
