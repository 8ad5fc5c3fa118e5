//! What a node reports about itself and its cluster.

use pennon_core::NodeId;
use serde::{Deserialize, Serialize};

/// One period in which a leader accepts proposals, named by the index of the entry that starts
/// it. A later period is greater, on any node. One Raft term can hold several periods.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Term(pub u64);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Leadership {
    /// The id and RPC address of the leader that this node knows, which may be out of date.
    pub leader: Option<(NodeId, String)>,
    /// Set while this node leads and hears from a quorum, once it has applied every entry of
    /// earlier periods.
    pub ready_term: Option<Term>,
}

/// How far a node has come since it started.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Admission {
    /// The node does not vote or campaign, for the given reason.
    Waiting(String),
    Admitted,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberStatus {
    pub node_id: NodeId,
    pub address: String,
    pub is_voter: bool,
    /// `None` if the member did not answer.
    pub admission: Option<Admission>,
    pub applied_index: Option<u64>,
    pub zone: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RaftStatus {
    pub node_id: NodeId,
    /// The Raft term, which grows with each election.
    pub term: u64,
    pub leader: Option<NodeId>,
    pub members: Vec<MemberStatus>,
}
