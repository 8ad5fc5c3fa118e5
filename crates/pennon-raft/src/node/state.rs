//! What the tasks of one node share.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use openraft::async_runtime::WatchReceiver;
use openraft::{BasicNode, LogIdOptionExt};
use pennon_core::{Error, NodeId, Result, error};
use tokio::sync::{SetOnce, watch};

use crate::addresses::PeerAddresses;
use crate::admission::{AdmissionState, IssuedToken, ReceivedTokens};
use crate::failure_detector::FailureDetector;
use crate::file_system::run_io;
use crate::latency_monitor::LatencyMonitor;
use crate::leadership::Proposer;
use crate::log::Log;
use crate::messages::{MAX_INLINE_REQUEST_BYTES, Report};
use crate::snapshot::SnapshotStore;
use crate::snapshot::transfer::SnapshotReceiver;
use crate::types::{Raft, StoredMembership};
use crate::{Network, RaftConfig};

pub struct NodeState {
    pub config: RaftConfig,
    pub process_id: u64,
    pub network: Arc<dyn Network>,
    pub log: Log,
    pub snapshots: Arc<SnapshotStore>,
    pub snapshot_receiver: Arc<SnapshotReceiver>,
    pub published_index: watch::Receiver<Option<u64>>,
    pub proposer: Proposer,
    pub admission: AdmissionState,
    pub failure_detector: FailureDetector,
    pub latency_monitor: LatencyMonitor,
    pub issued_token: IssuedToken,
    pub received_tokens: ReceivedTokens,
    pub peer_addresses: PeerAddresses,
    /// The peers whose last probe failed because they have another `cluster_secret`.
    pub unauthenticated_peer_ids: parking_lot::Mutex<BTreeSet<u64>>,
    /// The peers whose last probe failed with `Unsupported`, as it does for another release.
    pub incompatible_peer_ids: parking_lot::Mutex<BTreeSet<u64>>,
    /// Held from the check of a membership change until it has committed.
    pub membership_lock: tokio::sync::Mutex<()>,
    /// Shared by the appends in progress, for which a shutdown waits.
    pub append_lock: tokio::sync::RwLock<()>,
    /// Held while a forwarded request is checked and appended.
    pub forwarding_lock: tokio::sync::Mutex<()>,
    /// Set while a leader without a quorum sends nothing, so that its followers campaign.
    pub is_leader_silent: AtomicBool,
    /// Set once the restart rule has restored the vote.
    pub raft: SetOnce<Raft>,
    pub failure: SetOnce<Error>,
    /// The membership on the disk, which is searched for once.
    pub initial_membership: OnceLock<Arc<StoredMembership>>,
}

impl NodeState {
    pub fn get_id(&self) -> u64 {
        self.config.node_id.0
    }

    pub fn set_raft(&self, raft: Raft) {
        assert!(self.raft.set(raft).is_ok(), "openraft is started once");
    }

    pub fn get_raft(&self) -> Result<&Raft> {
        self.raft.get().ok_or_else(|| {
            error!(Unavailable, "node {} has restarted and is waiting for its peers", self.get_id())
        })
    }

    /// Stops the node from answering, and returns the first failure.
    pub fn fail(&self, action: &str, cause: impl Display) -> Error {
        self.stop_with_error(error!(Internal, "node {} cannot {action}: {cause}", self.get_id()))
    }

    /// As [`Self::fail`].
    pub fn stop_with_error(&self, error: Error) -> Error {
        let _ = self.failure.set(error.clone());
        self.proposer.end_period();
        self.failure.get().cloned().unwrap_or(error)
    }

    pub fn check_running(&self) -> Result<()> {
        self.failure.get().map_or(Ok(()), |failure| Err(error!(Unavailable, "{failure}")))
    }

    pub fn get_membership(&self) -> Arc<StoredMembership> {
        if let Some(raft) = self.raft.get() {
            let membership = raft.server_metrics().borrow_watched().membership_config.clone();
            // The metrics are empty until openraft has run for the first time.
            if membership.log_id().is_some() {
                return membership;
            }
        }
        if self.log.lock_state().get_last_log_id().is_none() {
            return Arc::default();
        }
        let find_membership = || {
            let snapshot = self.snapshots.get_current().map(|it| it.meta).unwrap_or_default();
            let first_index = snapshot.last_log_id.next_index();
            Arc::new(self.log.find_membership(first_index).unwrap_or(snapshot.last_membership))
        };
        self.initial_membership.get_or_init(find_membership).clone()
    }

    pub fn resolve_address(&self, node_id: u64, member: &BasicNode) -> String {
        let confirmed = self.peer_addresses.confirmed.lock();
        let address = confirmed.get(&node_id).or(self.config.peers.get(&NodeId(node_id)));
        address.unwrap_or(&member.addr).clone()
    }

    pub fn get_own_address(&self) -> Option<String> {
        self.config.peers.get(&self.config.node_id).cloned()
    }

    /// Runs `codec`, which encodes or decodes a request of `size_bytes`.
    pub async fn run_codec<T: Send + 'static>(
        &self,
        size_bytes: u64,
        codec: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        if size_bytes <= MAX_INLINE_REQUEST_BYTES {
            return codec();
        }
        let result = run_io(&self.snapshots.file_system, |_| Ok(codec())).await;
        result.map_err(|cause| error!(Unavailable, "{cause}"))?
    }

    pub fn resolve_addresses(&self, membership: &StoredMembership) -> BTreeMap<u64, String> {
        if membership.log_id().is_none() {
            let peers = self.config.peers.iter().map(|(id, it)| (id.0, BasicNode::new(it)));
            return peers.map(|(id, peer)| (id, self.resolve_address(id, &peer))).collect();
        }
        membership.nodes().map(|(&id, member)| (id, self.resolve_address(id, member))).collect()
    }

    pub fn get_addresses(&self) -> BTreeMap<u64, String> {
        self.resolve_addresses(&self.get_membership())
    }

    /// Whether `report` is from a node of another cluster.
    pub fn is_foreign(&self, report: &Report) -> bool {
        self.log.get_cluster_id().zip(report.cluster_id).is_some_and(|(own, other)| own != other)
    }

    pub fn build_report(&self) -> Report {
        // These three are read first so that they hold for the vote and the log.
        let (admission, is_vote_restored) = (self.admission.get_status(), self.raft.initialized());
        let is_damaged = self.admission.is_damaged();
        let (vote, last_log_id) = {
            let log = self.log.lock_state();
            (log.checkpoint.vote, log.get_last_log_id())
        };
        Report {
            cluster_id: self.log.get_cluster_id(),
            create_cluster: self.config.create_cluster,
            process_id: self.process_id,
            // An empty node marks itself before it saves a vote.
            is_damaged: is_damaged || self.admission.is_damaged(),
            admission,
            is_vote_restored,
            vote,
            last_log_id,
            membership: Arc::unwrap_or_clone(self.get_membership()),
            configured_node_ids: self.config.peers.keys().map(|node_id| node_id.0).collect(),
            applied_index: *self.published_index.borrow(),
            vote_token: self.issued_token.get(),
            is_ready: self.admission.is_ready(),
            zone: self.config.zone.clone(),
            peer_restarts: self.issued_token.get_peer_restarts(),
            own_address: self.get_own_address(),
            addresses: self.get_addresses(),
            confirmed_addresses: self.peer_addresses.confirmed.lock().clone(),
        }
    }
}
