//! The read barrier of a feed session.

use std::collections::BTreeSet;

use bytes::Bytes;
use pennon_core::{NodeId, TableId};
use serde::{Deserialize, Serialize};

use super::SessionId;

/// The leader's term, and the log index of its membership.
pub type QuorumId = (u64, u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BarrierRequest {
    pub session_id: SessionId,
    /// The quorum that the client holds.
    pub quorum_id: Option<QuorumId>,
    /// Whether the client asks the followers of that quorum to confirm the leader.
    pub asks_voters: bool,
    /// The events of the session that the client has applied.
    #[serde(default)]
    pub applied_event_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BarrierReply {
    /// Once the leader is confirmed, these events hold everything committed before the request was
    /// sent.
    pub event_count: u64,
    /// Whether the leader has confirmed with a quorum itself. It has, unless the client asks the
    /// voters of the current quorum.
    pub is_confirmed: bool,
    /// The current quorum, if the client does not hold it.
    pub new_quorum: Option<Box<ReadQuorum>>,
    /// The time that the node should leave between two barrier requests.
    pub min_interval_us: u32,
    /// The tables that the events from the request's `applied_event_count` to `event_count` concern.
    /// `None` if the events may concern any.
    #[serde(default)]
    pub pending_table_ids: Option<Vec<TableId>>,
}

/// What a client needs to confirm a leader with the other voters.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadQuorum {
    pub id: QuorumId,
    pub leader_id: NodeId,
    /// There are two sets while the membership changes.
    pub voter_sets: Vec<BTreeSet<NodeId>>,
    /// The transport method of the followers' requests.
    pub method: u8,
    pub followers: Vec<QuorumFollower>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuorumFollower {
    pub node_id: NodeId,
    pub address: String,
    /// Succeeds only on this node of this cluster, and only if it has helped to elect no later
    /// leader.
    pub request: Bytes,
}

impl ReadQuorum {
    pub fn is_quorum(&self, node_ids: &BTreeSet<NodeId>) -> bool {
        let has_majority = |voter_ids: &BTreeSet<_>| {
            voter_ids.intersection(node_ids).count() > voter_ids.len() / 2
        };
        self.voter_sets.iter().all(has_majority)
    }
}
