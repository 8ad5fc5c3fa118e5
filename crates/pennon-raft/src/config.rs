//! The settings of one Raft node.

use std::collections::BTreeMap;

use pennon_core::NodeId;

#[derive(Clone, Debug)]
pub struct RaftConfig {
    pub node_id: NodeId,
    /// The RPC address of each voter, this node included. A node uses it until its log or a peer
    /// gives it the membership.
    pub peers: BTreeMap<NodeId, String>,
    /// Allows this node to create a cluster of `peers`, which it does only if its disk and those
    /// of all `peers` are empty.
    pub create_cluster: bool,
    pub heartbeat_interval_ms: u64,
    /// A follower campaigns between 1 and 1.5 times this long after it last heard its leader.
    pub election_timeout_ms: u64,
    /// A snapshot is built once the log has grown by this many bytes, and by the size of the
    /// previous snapshot.
    pub snapshot_interval_bytes: u64,
    pub snapshot_chunk_bytes: usize,
    pub segment_bytes: u64,
    /// The number of entries kept below the newest snapshot, for followers that lag.
    pub retained_entry_count: u64,
}

impl RaftConfig {
    /// The production settings.
    pub fn new(node_id: NodeId, peers: BTreeMap<NodeId, String>) -> Self {
        Self {
            node_id,
            peers,
            create_cluster: false,
            heartbeat_interval_ms: 100,
            election_timeout_ms: 1000,
            snapshot_interval_bytes: 32 << 20,
            snapshot_chunk_bytes: 1 << 20,
            segment_bytes: 8 << 20,
            retained_entry_count: 5000,
        }
    }
}
