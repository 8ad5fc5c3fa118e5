//! The handle of a running Raft node.

mod membership;
mod state;

use std::marker::PhantomData;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use pennon_core::{Error, NodeId, Result, error};
use pennon_proto::catalog::{QuorumId, ReadQuorum};
use pennon_transport::{Body, supervise_task};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::JoinSet;

pub use self::state::NodeState;
use crate::admission::{
    AdmissionState, IssuedToken, get_recovery_epoch, run_admission, write_shutdown_record,
};
use crate::applier::{Applier, SharedStateMachine, share_state_machine};
use crate::damage::is_marked_damaged;
use crate::failure_detector::run_failure_detector;
use crate::file_system::run_io;
use crate::latency_monitor::run_latency_monitor;
use crate::log::{Log, RecoveryOptions};
use crate::snapshot::SnapshotStore;
use crate::snapshot::transfer::SnapshotReceiver;
use crate::types::Raft;
use crate::{
    FileSystem, Leadership, Network, RaftConfig, RaftStatus, StateMachine, Term, handler,
    leadership, log_forwarding, maintenance, read_index,
};

const SHUTDOWN_RECORD_TIMEOUT: Duration = Duration::from_secs(2);

/// Resolves once the command is applied on this node. `Unavailable` means that the command is in
/// no log, and `OutcomeUnknown` that it may still commit. On a leader that is cut off, it stays
/// pending until the leader is reconnected.
pub type Proposal<Output> = BoxFuture<'static, Result<Output>>;

#[derive(Default)]
struct Tasks {
    /// It outlasts the others at a shutdown.
    log_writer: JoinSet<()>,
    others: JoinSet<()>,
}

/// Dropping the handle stops the node.
pub struct RaftNode<S: StateMachine> {
    state: Arc<NodeState>,
    tasks: Mutex<Tasks>,
    state_machine: PhantomData<fn() -> S>,
}

impl<S: StateMachine> RaftNode<S> {
    /// Reads the disk and returns without waiting for a peer. The caller must then pass
    /// `RAFT_METHODS` to `handle_request`. Entries are applied on `apply_runtime`, and everything else
    /// runs on the current one.
    pub async fn start(
        config: RaftConfig,
        state_machine: S,
        apply_runtime: Handle,
        file_system: Arc<dyn FileSystem>,
        network: Arc<dyn Network>,
    ) -> Result<Arc<Self>> {
        config.build_openraft_config()?;
        let state_machine = share_state_machine(state_machine);
        let start = start_node(
            config,
            state_machine,
            S::check_command,
            apply_runtime,
            file_system,
            network,
        );
        let (state, tasks) =
            start.await.map_err(|cause| error!(Internal, "cannot open the Raft log: {cause}"))?;
        Ok(Arc::new(Self { state, tasks: Mutex::new(tasks), state_machine: PhantomData }))
    }

    /// Queues `command` at the time of the call. Commands of one term enter the log in call order
    /// and with no gap: once one fails, this node accepts no other in that term. Dropping the
    /// future does not cancel the command. The caller bounds the number of commands in flight.
    pub fn propose(&self, term: Term, command: Bytes) -> Proposal<S::Output> {
        let proposal = self.state.proposer.propose(term, command);
        Box::pin(async move {
            let output =
                proposal.await?.value.into_inner().and_then(|output| output.downcast().ok());
            Ok(*output.expect("a command returns the output of its state machine"))
        })
    }

    /// Confirms with a quorum that this node leads, and returns an index that it has published and
    /// that covers everything which any leader published before the call. Uses no clock. Fails with
    /// `Unavailable` on a follower or without a quorum.
    pub async fn read_index(&self) -> Result<u64> {
        read_index::read_index(&self.state).await
    }

    /// What another node needs to confirm this leader with the voters itself.
    pub fn describe_read_quorum(&self) -> Result<ReadQuorum> {
        read_index::describe_quorum(&self.state)
    }

    /// This leader's part of such a confirmation. If the followers of the returned quorum give
    /// theirs, what is published now covers all that any leader published before the first part.
    pub fn get_read_quorum_id(&self) -> Result<QuorumId> {
        read_index::get_quorum_id(&self.state)
    }

    /// Returns once `StateMachine::publish` has been called for `index` or a later one.
    pub async fn wait_until_applied(&self, index: u64) -> Result<()> {
        let mut published_index = self.state.published_index.clone();
        let result = published_index.wait_for(|published| *published >= Some(index)).await;
        result.map(drop).map_err(|_| error!(Unavailable, "the node has stopped"))
    }

    /// Starts removing the entries below `end_index`, and every snapshot from before them, from the disk.
    /// Returns whether that has finished. It advances only while entries are appended.
    pub fn erase_log_before(&self, end_index: u64) -> bool {
        use std::sync::atomic::Ordering::Relaxed;
        let (erasure, snapshot) = (&self.state.log.erasure, self.state.snapshots.get_current());
        erasure.requested_end_index.fetch_max(end_index, Relaxed);
        let snapshot_log_id = snapshot.and_then(|it| it.meta.last_log_id);
        erasure.erased_end_index.load(Relaxed) >= end_index
            && snapshot_log_id.map_or(0, |id| id.index + 1) >= end_index
    }

    pub fn get_applied_index(&self) -> Option<u64> {
        *self.state.published_index.borrow()
    }

    pub fn watch_leadership(&self) -> watch::Receiver<Leadership> {
        self.state.proposer.leadership.subscribe()
    }

    /// The id and RPC address of each member, as this node knows them.
    pub fn get_members(&self) -> Vec<(NodeId, String)> {
        self.state.get_addresses().into_iter().map(|(id, address)| (NodeId(id), address)).collect()
    }

    /// As [`Self::get_members`], without the learners. Empty while the node has no log.
    pub fn get_voters(&self) -> Vec<(NodeId, String)> {
        let (membership, mut members) = (self.state.get_membership(), self.get_members());
        members.retain(|(node_id, _)| membership.voter_ids().any(|voter_id| voter_id == node_id.0));
        members
    }

    /// Whether the restart rule lets this node campaign, and vote without restriction.
    pub fn is_admitted(&self) -> bool {
        self.state.admission.is_admitted()
    }

    /// Whether this node is admitted, and has applied the log that it started with or copied.
    pub fn is_ready(&self) -> bool {
        self.state.admission.is_ready()
    }

    /// Grows before a forced admission takes effect. The log of a leader may lack committed entries
    /// of lower epochs.
    pub fn get_recovery_epoch(&self) -> u64 {
        let vote = self.state.log.lock_state().checkpoint.vote;
        vote.map_or(0, |vote| get_recovery_epoch(vote.leader_id.term))
    }

    /// The random number that the cluster got at its creation. A leader always has it.
    pub fn get_cluster_id(&self) -> Option<u64> {
        self.state.log.get_cluster_id()
    }

    /// Answers one of `RAFT_METHODS` from an authenticated node.
    pub async fn handle_request(&self, method: u8, body: Bytes) -> Result<Bytes> {
        handler::handle_request(&self.state, method, &body).await.map(Body::into_bytes)
    }

    /// Asks each member for its status, with a short timeout.
    pub async fn get_status(&self) -> RaftStatus {
        membership::collect_status(&self.state).await
    }

    /// On the leader: copies the log to a running node, then makes it a voter.
    pub async fn add_voter(&self, node_id: NodeId, address: String) -> Result<()> {
        membership::add_voter(&self.state, node_id.0, address).await
    }

    /// On the leader: removes a member. If `node_id` is the leader's, it transfers leadership and
    /// fails with `Unavailable`, and the caller repeats the request on the next leader.
    pub async fn remove_voter(&self, node_id: NodeId) -> Result<()> {
        membership::remove_voter(&self.state, node_id.0).await
    }

    /// The operator's override: this node trusts its disk and the peers that answer. It can lose
    /// acknowledged commits if its disk is older than it was when the node stopped.
    /// `trusts_disks` asserts that no voter's disk was rolled back. Fails if the node would still
    /// have no log to follow.
    pub fn force_admission(&self, trusts_disks: bool) -> Result<()> {
        self.state.admission.force(trusts_disks)?;
        tracing::warn!(trusts_disks, "an operator has overridden the restart rule");
        Ok(())
    }

    /// Returns the error that stopped the node, such as a failed fsync. The process must exit.
    pub async fn wait_for_failure(&self) -> Error {
        self.state.failure.wait().await.clone()
    }

    /// Another voter that passes `check_eligibility` and can win an election. Any node may ask.
    pub async fn find_successor<F: Future<Output = bool>>(
        &self,
        check_eligibility: impl Fn(NodeId) -> F,
    ) -> Option<NodeId> {
        let successor = membership::find_successor(&self.state, check_eligibility).await?;
        (!successor.is_lagging).then_some(NodeId(successor.node_id))
    }

    /// The voters whose round trips to a quorum are late much less often than this node's.
    pub fn list_faster_voters(&self) -> Vec<NodeId> {
        self.state.latency_monitor.list_faster_voters().into_iter().map(NodeId).collect()
    }

    /// Does nothing unless this node leads. Gives up after a timeout.
    pub async fn transfer_leadership(&self, successor_id: NodeId) {
        membership::transfer_leadership_to(&self.state, successor_id.0).await
    }

    /// Transfers leadership if this node leads, then stops. Keep serving `handle_request` until
    /// it returns.
    pub async fn shutdown(&self) {
        if let Some(raft) = self.state.raft.get() {
            raft.runtime_config().elect(false);
        }
        membership::transfer_leadership(&self.state).await;
        let mut tasks = std::mem::take(&mut *self.tasks.lock());
        tasks.others.shutdown().await;
        let is_clean = self.is_admitted() && self.state.check_running().is_ok();
        self.state.stop_with_error(error!(
            Unavailable,
            "node {} has shut down",
            self.state.get_id()
        ));
        // The successor's first entry may need this node's acknowledgement.
        let timeout = self.state.config.get_heartbeat_interval();
        let _ = tokio::time::timeout(timeout, self.state.append_lock.write()).await;
        if let Some(raft) = self.state.raft.get() {
            let _ = raft.shutdown().await;
        }
        if is_clean {
            let write = write_shutdown_record(&self.state);
            let result = tokio::time::timeout(SHUTDOWN_RECORD_TIMEOUT, write).await;
            if let Err(error) = result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                tracing::warn!(%error, "cannot record the clean shutdown");
            }
        }
        tasks.log_writer.shutdown().await;
    }
}

impl<S: StateMachine> Drop for RaftNode<S> {
    fn drop(&mut self) {
        // openraft's tasks hold the state, which holds openraft's handle, so they need a signal.
        if let (Some(raft), Ok(runtime)) = (self.state.raft.get().cloned(), Handle::try_current()) {
            runtime.spawn(async move { raft.shutdown().await });
        }
    }
}

async fn start_node(
    config: RaftConfig,
    state_machine: SharedStateMachine,
    check_command: fn(&[u8]) -> std::io::Result<()>,
    apply_runtime: Handle,
    file_system: Arc<dyn FileSystem>,
    network: Arc<dyn Network>,
) -> std::io::Result<(Arc<NodeState>, Tasks)> {
    let can_discard_damage = config.peers.len() > 1;
    let (store_file_system, chunk_bytes) = (file_system.clone(), config.snapshot_chunk_bytes);
    let snapshots = run_io(&file_system, move |_| {
        SnapshotStore::open(store_file_system, chunk_bytes, can_discard_damage).map(Arc::new)
    })
    .await?;
    let options = RecoveryOptions {
        node_id: config.node_id.0,
        segment_bytes: config.segment_bytes,
        snapshot_log_id: snapshots.get_current().and_then(|current| current.meta.last_log_id),
        can_discard_damage,
        check_command,
    };
    let (log, log_writer) = Log::open(file_system.clone(), options).await?;
    let is_damaged = run_io(&file_system, is_marked_damaged).await?;
    let applier = Applier::open(state_machine, apply_runtime, snapshots.clone()).await?;
    let state = Arc::new(NodeState {
        config,
        process_id: rand::random(),
        network,
        log,
        snapshot_receiver: SnapshotReceiver::new(snapshots.clone()),
        snapshots,
        published_index: applier.watch_published_index(),
        proposer: Default::default(),
        admission: AdmissionState::new(is_damaged),
        failure_detector: Default::default(),
        latency_monitor: Default::default(),
        issued_token: IssuedToken::new(),
        received_tokens: Default::default(),
        peer_addresses: Default::default(),
        unauthenticated_peer_ids: Default::default(),
        incompatible_peer_ids: Default::default(),
        membership_lock: Default::default(),
        append_lock: Default::default(),
        forwarding_lock: Default::default(),
        is_leader_silent: Default::default(),
        raft: Default::default(),
        failure: Default::default(),
        initial_membership: Default::default(),
    });

    let mut tasks = Tasks::default();
    let node = state.clone();
    let write_log =
        async move { log_writer.await.map_err(|cause| node.fail("write the log", cause)) };
    tasks.log_writer.spawn(stop_node_after(state.clone(), "raft_log_writer", write_log));
    let admission = run_admission(state.clone(), applier);
    tasks.others.spawn(stop_node_after(state.clone(), "raft_admission", admission));
    let node = state.clone();
    tasks.others.spawn(async move {
        let raft = node.raft.wait().await;
        tokio::select! {
            biased;
            _ = node.failure.wait() => {}
            () = stop_node_after(node.clone(), "raft_core", follow_raft(&node, raft)) => {}
        }
        let _ = raft.shutdown().await;
    });
    Ok((state, tasks))
}

async fn stop_node_after<T>(
    node: Arc<NodeState>,
    task_name: &'static str,
    task: impl Future<Output = Result<T>>,
) {
    node.stop_with_error(supervise_task(task_name, task).await);
}

/// Returns once openraft has stopped.
async fn follow_raft(node: &Arc<NodeState>, raft: &Raft) -> Result<()> {
    let mut published_index = node.published_index.clone();
    tokio::select! {
        biased;
        // openraft would notice that its state machine's task has ended only at the next entry.
        _ = published_index.wait_for(|_| false) => {}
        () = leadership::publish_leader(node, raft) => {}
        () = leadership::run_periods(node, raft) => {}
        () = log_forwarding::forward_stalled_log(node, raft) => {}
        () = run_latency_monitor(node) => {}
        _ = run_failure_detector(node, raft) => {}
        _ = maintenance::run_maintenance(node, raft) => {}
    }
    // The cause comes from the metrics, since a request that races with the core's end may get no answer.
    let wait = raft.wait(Some(node.config.get_heartbeat_interval()));
    let metrics = wait.metrics(|metrics| metrics.running_state.is_err(), "the core's end").await;
    let running_state = metrics.map_err(|cause| node.fail("continue", cause))?.running_state;
    running_state.map_err(|cause| node.fail("continue", cause))
}
