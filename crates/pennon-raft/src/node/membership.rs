//! Inspecting and changing the members of the cluster, and handing leadership to one of them.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::errors::{ClientWriteError, RaftError};
use openraft::{BasicNode, EntryPayload, LogIdOptionExt, Precondition};
use pennon_core::{Error, NodeId, Result, ensure, error};
use tokio::time::{Instant, sleep, timeout};

use super::NodeState;
use crate::messages::{Probe, Report, method};
use crate::peers::{PeerClient, probe_peers};
use crate::types::{Membership, Raft, Types};
use crate::{Admission, MemberStatus, RaftStatus};

/// The time for a new node to copy the log and the snapshot. Repeating the request waits again.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(600);

async fn collect_reports(
    node: &Arc<NodeState>,
    addresses: BTreeMap<u64, String>,
) -> BTreeMap<u64, Report> {
    let mut reports = probe_peers(node, addresses, &Probe::default()).await;
    reports.insert(node.get_id(), node.build_report());
    reports
}

fn is_admitted(reports: &BTreeMap<u64, Report>, node_id: u64) -> bool {
    reports.get(&node_id).is_some_and(|report| report.admission == Admission::Admitted)
}

pub async fn collect_status(node: &Arc<NodeState>) -> RaftStatus {
    let membership = node.get_membership();
    let addresses = node.resolve_addresses(&membership);
    let reports = collect_reports(node, addresses.clone()).await;
    let members = addresses.into_iter().map(|(node_id, address)| MemberStatus {
        node_id: NodeId(node_id),
        address,
        is_voter: membership.voter_ids().any(|voter_id| voter_id == node_id),
        admission: reports.get(&node_id).map(|report| report.admission.clone()),
        applied_index: reports.get(&node_id).and_then(|report| report.applied_index),
        zone: reports.get(&node_id).and_then(|report| report.zone.clone()),
    });
    RaftStatus {
        node_id: node.config.node_id,
        term: reports[&node.get_id()].vote.map_or(0, |vote| vote.leader_id.term),
        leader: node.proposer.leadership.borrow().leader.as_ref().map(|(node_id, _)| *node_id),
        members: members.collect(),
    }
}

fn get_leading_raft(node: &NodeState) -> Result<&Raft> {
    node.proposer.get_ready_vote()?;
    node.get_raft()
}

fn convert_error(cause: RaftError<Types, ClientWriteError<Types>>) -> Error {
    error!(OutcomeUnknown, "the membership change did not finish; repeat it: {cause}")
}

/// The voters once a change that is in progress has finished.
fn get_target_voters(node: &NodeState) -> BTreeSet<u64> {
    node.get_membership().get_joint_config().last().cloned().unwrap_or_default()
}

pub async fn add_voter(node: &Arc<NodeState>, node_id: u64, address: String) -> Result<()> {
    let raft = get_leading_raft(node)?;
    if let Some(current) = node.get_addresses().get(&node_id) {
        ensure!(*current == address, AlreadyExists, "node {node_id} is a member at {current}");
    }
    let addresses = BTreeMap::from([(node_id, address.clone())]);
    let deadline = Instant::now() + CATCH_UP_TIMEOUT;
    let mut is_member = node.get_membership().get_node(&node_id).is_some();
    loop {
        let reports = collect_reports(node, addresses.clone()).await;
        let report = reports.get(&node_id);
        let report = report
            .ok_or_else(|| error!(NotFound, "no node with id {node_id} answers at {address}"))?;
        ensure!(
            !node.is_foreign(report),
            InvalidInput,
            "node {node_id} belongs to another cluster"
        );
        if !is_member {
            raft.add_learner(node_id, BasicNode::new(&address), false)
                .await
                .map_err(convert_error)?;
            is_member = true;
        } else if is_admitted(&reports, node_id) {
            break;
        }
        ensure!(Instant::now() < deadline, Unavailable, "node {node_id} is still copying the log");
        sleep(node.config.get_heartbeat_interval()).await;
        get_leading_raft(node)?;
    }
    let _guard = node.membership_lock.lock().await;
    change_member(node, raft, node_id, true).await
}

/// Makes a member a voter, or removes it, always through a joint membership.
///
/// openraft would change one voter in a single entry. A restarted node that found such an entry
/// uncommitted would ask too few of the previous voters, who may have elected another leader.
///
/// A leader never removes itself. It would commit entries as a non-voter, whose log a restarted
/// node does not require. It transfers leadership instead, and the caller repeats the request.
async fn change_member(
    node: &Arc<NodeState>,
    raft: &Raft,
    node_id: u64,
    is_voter: bool,
) -> Result<()> {
    let current = node.get_membership();
    let old_voters = current.get_joint_config().last().cloned().unwrap_or_default();
    let mut new_voters = old_voters.clone();
    let mut members: BTreeMap<_, _> = current.nodes().map(|(id, it)| (*id, it.clone())).collect();
    let mut steps = Vec::new();
    let is_changed =
        if is_voter { new_voters.insert(node_id) } else { new_voters.remove(&node_id) };
    if !new_voters.contains(&node.get_id()) {
        transfer_leadership(node).await;
        let leader_id = node.get_id();
        return Err(error!(
            Unavailable,
            "node {leader_id} cannot commit its own removal; repeat the request on the next leader"
        ));
    }
    if is_changed {
        steps.push(Membership::new(vec![old_voters, new_voters.clone()], members.clone()));
    }
    // Other learners stay. The voters that an unfinished change was removing do not.
    let is_other_learner = |id: u64| id != node_id && current.voter_ids().all(|it| it != id);
    members.retain(|id, _| new_voters.contains(id) || is_other_learner(*id));
    steps.push(Membership::new(vec![new_voters], members));

    let mut last_membership_log_id = *current.log_id();
    for step in steps {
        let membership =
            step.map_err(|cause| error!(Unavailable, "the members changed: {cause}"))?;
        let precondition = Precondition::LastMembershipLogId { last_membership_log_id };
        let response =
            raft.append_membership(membership, EntryPayload::Blank, [precondition]).await;
        last_membership_log_id = Some(response.map_err(convert_error)?.log_id);
    }
    Ok(())
}

pub async fn remove_voter(node: &Arc<NodeState>, node_id: u64) -> Result<()> {
    let _guard = node.membership_lock.lock().await;
    let raft = get_leading_raft(node)?;
    let membership = node.get_membership();
    if membership.get_node(&node_id).is_none() {
        // The operator may now stop the node, so its removal must have committed.
        raft.write_blank().await.map_err(convert_error)?;
        let is_unchanged = node.get_membership() == membership;
        ensure!(is_unchanged, Unavailable, "the members changed");
        return Err(error!(NotFound, "node {node_id} is not a member"));
    }
    if membership.voter_ids().any(|voter_id| voter_id == node_id) {
        let mut voters = get_target_voters(node);
        voters.remove(&node_id);
        let reports = collect_reports(node, node.get_addresses()).await;
        let admitted_count = voters.iter().filter(|&&id| is_admitted(&reports, id)).count();
        ensure!(
            admitted_count > voters.len() / 2,
            InvalidInput,
            "removing node {node_id} would leave no quorum: {admitted_count} of voters {voters:?} \
             are running and admitted"
        );
    }
    change_member(node, raft, node_id, false).await
}

/// Does nothing unless this node leads and another voter can. Gives up after a timeout.
pub async fn transfer_leadership(node: &Arc<NodeState>) {
    if get_leading_raft(node).is_ok()
        && let Some(successor) = find_successor(node, |_| ready(true)).await
    {
        transfer_leadership_to(node, successor.node_id).await;
    }
}

pub struct Successor {
    pub node_id: u64,
    /// Whether it lacks an entry that this leader had applied before the search.
    pub is_lagging: bool,
}

/// Another voter that is eligible, is admitted and reaches a quorum. The first that is also ready
/// and has every entry applied here ends the search, so that a silent voter does not delay it.
/// A follower only learns whether one exists, so any such voter ends its search.
pub async fn find_successor<F: Future<Output = bool>>(
    node: &Arc<NodeState>,
    check_eligibility: impl Fn(NodeId) -> F,
) -> Option<Successor> {
    let (voter_ids, applied_index) = (get_target_voters(node), *node.published_index.borrow());
    let mut addresses = node.get_addresses();
    addresses.retain(|node_id, _| *node_id != node.get_id() && voter_ids.contains(node_id));
    let probe_voter = |(node_id, address)| {
        let is_eligible = check_eligibility(NodeId(node_id));
        async move {
            let peer = is_eligible.await.then(|| PeerClient::new(node, node_id, address))?;
            let call = peer.call(method::PROBE_SUCCESSOR, &(), node.config.get_election_timeout());
            let report: Report = call.await.ok()?;
            let rank = (report.is_ready, report.last_log_id, node_id);
            (report.admission == Admission::Admitted).then_some(rank)
        }
    };
    let mut ranks = FuturesUnordered::from_iter(addresses.into_iter().map(probe_voter));
    let mut best_rank = None;
    while let Some(rank) = ranks.next().await {
        best_rank = best_rank.max(rank);
        let Some((is_ready, last_log_id, _)) = rank else { continue };
        if is_ready && last_log_id.index() >= applied_index || get_leading_raft(node).is_err() {
            break;
        }
    }
    let (_, last_log_id, node_id) = best_rank?;
    let is_lagging = last_log_id.index() < applied_index && get_leading_raft(node).is_ok();
    Some(Successor { node_id, is_lagging })
}

pub async fn transfer_leadership_to(node: &NodeState, successor: u64) {
    let _guard = node.proposer.transfer_lock.lock().await;
    let Ok(raft) = get_leading_raft(node) else { return };
    if raft.trigger().transfer_leader(successor).await.is_ok() {
        let mut leadership = node.proposer.leadership.subscribe();
        let wait = leadership.wait_for(|leadership| {
            leadership.leader.as_ref().is_some_and(|(leader_id, _)| leader_id.0 != node.get_id())
        });
        let is_transferred = timeout(node.config.get_election_timeout() * 2, wait).await.is_ok();
        tracing::info!(successor, is_transferred, "ended a leadership transfer");
    }
}
