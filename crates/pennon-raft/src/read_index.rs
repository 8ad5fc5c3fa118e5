//! Confirms leadership for a linearizable read, with one round trip and no clock.
//!
//! A later leader needs the vote of a member of every quorum, and a node's log shows a vote before
//! the node grants it. If a quorum shows no higher vote after the read has begun, no later leader
//! had been elected by then. openraft's own ReadIndex proves the same through its core task and its
//! heartbeat workers, at several times the cost.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use pennon_core::{Result, ensure, error};

use crate::messages::method;
use crate::node::NodeState;
use crate::peers::PeerClient;
use crate::types::Vote;

/// Fails if this node may have helped to elect a later leader than the owner of `vote`.
pub fn confirm_vote(node: &NodeState, vote: Vote) -> Result<()> {
    // A restarted node starts openraft once it has restored its vote.
    node.get_raft()?;
    let is_highest = node.log.lock_state().checkpoint.vote <= Some(vote);
    ensure!(is_highest, Unavailable, "node {} knows a later leader", node.get_id());
    Ok(())
}

pub async fn read_index(node: &Arc<NodeState>) -> Result<u64> {
    // A period starts after this node has applied all that earlier leaders committed.
    let vote = node.proposer.get_ready_vote()?;
    confirm_vote(node, vote)?;
    let membership = node.get_membership();
    let timeout = node.config.get_election_timeout();
    let peers = membership.nodes().filter(|(node_id, _)| **node_id != node.get_id());
    let mut replies: FuturesUnordered<_> = peers
        .map(|(&node_id, member)| async move {
            let peer = PeerClient::new(node, node_id, node.resolve_address(node_id, member));
            peer.call(method::CONFIRM_LEADER, &vote, timeout).await.map(|()| node_id)
        })
        .collect();
    let mut confirmed_ids = BTreeSet::from([node.get_id()]);
    while !membership
        .get_joint_config()
        .iter()
        .all(|voter_ids| voter_ids.intersection(&confirmed_ids).count() > voter_ids.len() / 2)
    {
        let reply = replies.next().await;
        confirmed_ids
            .extend(reply.ok_or_else(|| error!(Unavailable, "no quorum confirms this leader"))?);
    }
    Ok(node.published_index.borrow().unwrap_or_default())
}
