//! The requests and replies between Raft nodes.
//!
//! A request body is the id of the intended node, the sender's cluster id, then the message. They
//! keep a node that has taken over another's address, or that has the disk of an earlier cluster,
//! from answering in its name.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use openraft::raft::{AppendEntriesRequest, AppendError, ConflictHint, VoteRequest};
use serde::{Deserialize, Serialize};

use crate::Admission;
use crate::admission::{PeerRestarts, VoteToken};
use crate::types::{LogId, SnapshotMeta, StoredMembership, Types, Vote};

/// The transport methods between Raft nodes.
pub mod method {
    /// `Probe`, answered by `Report`.
    pub const PROBE: u8 = 96;
    /// `Append`, answered by `Result<Option<LogId>, AppendRejection>`.
    pub const APPEND: u8 = 97;
    /// `VoteRequest`, answered by `(VoteResponse, VoteToken)`.
    pub const PRE_VOTE: u8 = 98;
    /// `Ballot`, answered by `VoteResponse`.
    pub const VOTE: u8 = 99;
    /// `SnapshotChunk`, answered by `Option<SnapshotResponse>`.
    pub const SNAPSHOT_CHUNK: u8 = 100;
    /// `TransferLeaderRequest`, answered by `TransferLeaderResponse`.
    pub const TRANSFER_LEADER: u8 = 101;
    /// `Vote`, answered by `()` if the node has no higher one.
    pub const CONFIRM_LEADER: u8 = 102;
    /// `()`, answered by `Report` if a quorum answers the node's own probes.
    pub const PROBE_SUCCESSOR: u8 = 103;
    /// `()`, answered by the node's peak lateness as an `f64`.
    pub const PING: u8 = 104;
}

/// A larger request is encoded and decoded on a blocking thread, so that it delays no heartbeat.
pub const MAX_INLINE_REQUEST_BYTES: u64 = 4 << 20;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Probe {
    /// Set if the sender is not yet admitted.
    pub restarted_process: Option<RestartedProcess>,
    /// Set if the sender is about to campaign in a transfer of the leadership.
    #[serde(with = "pennon_core::encoding::packed")]
    pub successor_sync_latency: Option<Duration>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct RestartedProcess {
    pub node_id: u64,
    pub process_id: u64,
    /// As in [`Report`].
    pub own_address: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub cluster_id: Option<u64>,
    /// Random, and different after each start.
    pub process_id: u64,
    /// Whether the node has lost durable records or its whole disk, and has not caught up since.
    pub is_damaged: bool,
    pub admission: Admission,
    /// Whether `vote` is at least as high as every vote that this node has helped to elect.
    pub is_vote_restored: bool,
    pub vote: Option<Vote>,
    pub last_log_id: Option<LogId>,
    pub membership: StoredMembership,
    pub configured_node_ids: BTreeSet<u64>,
    pub create_cluster: bool,
    pub applied_index: Option<u64>,
    pub vote_token: VoteToken,
    /// Whether the node is admitted, and has applied the log that it started with or copied.
    pub is_ready: bool,
    /// The node's entry in its own `peers`.
    pub own_address: Option<String>,
    /// Where the node sends the requests for each member.
    pub addresses: BTreeMap<u64, String>,
    /// The `own_address` of each peer that has answered the node there.
    pub confirmed_addresses: BTreeMap<u64, String>,
    pub zone: Option<String>,
    /// By node id.
    pub peer_restarts: BTreeMap<u64, PeerRestarts>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum AppendKind {
    /// The leader takes the reply as a sign of life, and not as a promise of durability.
    Heartbeat,
    First,
    /// The request continues one that the leader sent earlier, and that may arrive later.
    Continuation,
    /// The sender is a follower: see `log_forwarding`.
    Forwarded,
}

#[derive(Serialize, Deserialize)]
pub struct Append {
    pub kind: AppendKind,
    pub request: AppendEntriesRequest<Types>,
    /// Set in heartbeats, for a restarted node whose log and `peers` predate this leader.
    pub leader_address: Option<String>,
}

/// `AppendError`, which has no encoding of its own.
#[derive(Serialize, Deserialize)]
pub enum AppendRejection {
    Conflict(LogId, Option<Vec<LogId>>),
    HigherVote(Vote),
}

impl From<AppendError<Types>> for AppendRejection {
    fn from(error: AppendError<Types>) -> Self {
        match error {
            AppendError::Conflict { log_id, hint } => {
                Self::Conflict(log_id, hint.map(|it| it.log_ids))
            }
            AppendError::HigherVote(vote) => Self::HigherVote(vote),
        }
    }
}

impl From<AppendRejection> for AppendError<Types> {
    fn from(rejection: AppendRejection) -> Self {
        match rejection {
            AppendRejection::Conflict(log_id, hint) => {
                Self::Conflict { log_id, hint: hint.map(ConflictHint::new) }
            }
            AppendRejection::HigherVote(vote) => Self::HigherVote(vote),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Ballot {
    pub request: VoteRequest<Types>,
    pub vote_token: VoteToken,
}

#[derive(Serialize, Deserialize)]
pub struct SnapshotChunk {
    pub vote: Vote,
    pub meta: SnapshotMeta,
    pub transfer_id: u64,
    pub offset: u64,
    /// Empty in the last chunk.
    pub data: Bytes,
}
