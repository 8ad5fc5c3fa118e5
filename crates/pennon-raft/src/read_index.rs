//! Confirms leadership for a linearizable read, with one round trip and no clock.
//!
//! A later leader needs the vote of a member of every quorum, and a node's log shows a vote before
//! the node grants it. If a quorum shows no higher vote after the read has begun, no later leader
//! had been elected by then. openraft's own ReadIndex proves the same through its core task and its
//! heartbeat workers, at several times the cost.
//!
//! It does not matter who asks the voters, or in which order they answer. So a cache node can ask
//! them while it asks the leader, as long as the quorum is the one that the leader has when it answers.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt};
use pennon_core::{NodeId, Result, ensure, error};
use pennon_proto::catalog::{QuorumFollower, QuorumId, ReadQuorum};

use crate::messages::method;
use crate::node::NodeState;
use crate::peers::encode_request;
use crate::types::{StoredMembership, Vote};

/// Fails if this node may have helped to elect a later leader than the owner of `vote`.
pub fn confirm_vote(node: &NodeState, vote: Vote) -> Result<()> {
    // A restarted node starts openraft once it has restored its vote.
    node.get_raft()?;
    let is_highest = node.log.lock_state().checkpoint.vote <= Some(vote);
    ensure!(is_highest, Unavailable, "node {} knows a later leader", node.get_id());
    Ok(())
}

/// The leader's own confirmation.
fn confirm_own_vote(node: &NodeState) -> Result<(QuorumId, Vote, Arc<StoredMembership>)> {
    node.check_running()?;
    // A period starts after this node has applied all that earlier leaders committed.
    let vote = node.proposer.get_ready_vote()?;
    confirm_vote(node, vote)?;
    let membership = node.get_membership();
    let membership_index = membership.log_id().as_ref().map_or(0, |log_id| log_id.index);
    Ok(((vote.leader_id.term, membership_index), vote, membership))
}

pub fn get_quorum_id(node: &NodeState) -> Result<QuorumId> {
    confirm_own_vote(node).map(|(id, ..)| id)
}

pub fn describe_quorum(node: &NodeState) -> Result<ReadQuorum> {
    let (id, vote, membership) = confirm_own_vote(node)?;
    let convert_ids = |ids: &BTreeSet<u64>| ids.iter().copied().map(NodeId).collect();
    let voter_sets: Vec<BTreeSet<_>> =
        membership.get_joint_config().iter().map(convert_ids).collect();
    let mut followers = Vec::new();
    for (&node_id, member) in membership.nodes().filter(|(node_id, _)| **node_id != node.get_id()) {
        if voter_sets.iter().any(|voter_ids| voter_ids.contains(&NodeId(node_id))) {
            followers.push(QuorumFollower {
                node_id: NodeId(node_id),
                address: node.resolve_address(node_id, member),
                request: encode_request(node, node_id, &vote)?,
            });
        }
    }
    let leader_id = node.config.node_id;
    Ok(ReadQuorum { id, leader_id, voter_sets, method: method::CONFIRM_LEADER, followers })
}

pub async fn read_index(node: &NodeState) -> Result<u64> {
    let (quorum, timeout) = (describe_quorum(node)?, node.config.get_election_timeout());
    let ask_follower = |QuorumFollower { node_id, address, request }: &QuorumFollower| {
        let node_id = *node_id;
        node.network.call(address, quorum.method, request.clone(), timeout).map_ok(move |_| node_id)
    };
    let mut replies: FuturesUnordered<_> = quorum.followers.iter().map(ask_follower).collect();
    let mut confirmed_ids = BTreeSet::from([quorum.leader_id]);
    while !quorum.is_quorum(&confirmed_ids) {
        let reply = replies.next().await;
        confirmed_ids
            .extend(reply.ok_or_else(|| error!(Unavailable, "no quorum confirms this leader"))?);
    }
    Ok(node.published_index.borrow().unwrap_or_default())
}
