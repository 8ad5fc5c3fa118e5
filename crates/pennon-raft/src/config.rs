//! The settings of one Raft node.

use std::collections::BTreeMap;
use std::time::Duration;

use openraft::SnapshotPolicy;
use pennon_core::{NodeId, Result, ensure, error};

use crate::log_forwarding::PLACEHOLDER_NODE_ID;

#[derive(Clone, Debug)]
pub struct RaftConfig {
    pub node_id: NodeId,
    /// The RPC address of each voter, this node included. The log decides who the voters are, but
    /// an address given here overrides the one in the log.
    pub peers: BTreeMap<NodeId, String>,
    /// Allows this node to create a cluster of `peers`, which it does only if its disk and those
    /// of all `peers` are empty. If several nodes set it, the one with the lowest id acts.
    pub create_cluster: bool,
    /// Reported to the other voters.
    pub zone: Option<String>,
    pub heartbeat_interval_ms: u64,
    /// A follower campaigns this long after it last heard its leader, and a leader
    /// refuses proposals this long after it last heard a quorum.
    pub election_timeout_ms: u64,
    /// A snapshot is built once the log has grown by this many bytes, and by the size of the
    /// previous snapshot.
    pub snapshot_interval_bytes: u64,
    pub snapshot_chunk_bytes: usize,
    pub segment_bytes: u64,
    /// The amount of log kept below the newest snapshot, for followers that lag.
    pub retained_log_bytes: u64,
}

impl RaftConfig {
    /// The production settings.
    pub fn new(node_id: NodeId, peers: BTreeMap<NodeId, String>) -> Self {
        Self {
            node_id,
            peers,
            create_cluster: false,
            zone: None,
            heartbeat_interval_ms: 100,
            election_timeout_ms: 690,
            snapshot_interval_bytes: 32 << 20,
            snapshot_chunk_bytes: 1 << 20,
            segment_bytes: 8 << 20,
            retained_log_bytes: 8 << 20,
        }
    }

    pub(crate) fn get_heartbeat_interval(&self) -> Duration {
        Duration::from_millis(self.heartbeat_interval_ms)
    }

    pub(crate) fn get_election_timeout(&self) -> Duration {
        Duration::from_millis(self.election_timeout_ms)
    }

    pub(crate) fn build_openraft_config(&self) -> Result<openraft::Config> {
        let is_reserved = self.node_id.0 == PLACEHOLDER_NODE_ID;
        ensure!(!is_reserved, InvalidInput, "node_id must be below {PLACEHOLDER_NODE_ID}");
        let config = openraft::Config {
            heartbeat_interval: self.heartbeat_interval_ms,
            election_timeout_min: self.election_timeout_ms * 2 / 3,
            election_timeout_max: self.election_timeout_ms,
            enable_pre_vote: Some(true),
            max_payload_entries: 4096,
            backoff: Some("20ms 40ms 80ms ...200ms".into()),
            // `maintenance` builds snapshots and purges by bytes, where openraft counts entries.
            snapshot_policy: SnapshotPolicy::Never,
            max_in_snapshot_log_to_keep: u64::MAX,
            // `admission` makes a reverted log safe, and decides when this node may campaign.
            allow_log_reversion: Some(true),
            enable_elect: false,
            enable_leader_restore: Some(false),
            ..Default::default()
        };
        config.validate().map_err(|cause| error!(InvalidInput, "invalid Raft settings: {cause}"))
    }
}
