//! The restart rule: a node cannot tell a current disk from an old or empty one, so it trusts none.
//!
//! 1. It answers only probes until it has saved the highest vote that its peers know.
//! 2. It then follows a leader, and supports only candidates whose log meets a requirement.
//! 3. It is admitted, and may campaign, once its own durable log meets that requirement.
//!
//! `rule` says which reports are enough, and `vote_token` covers campaigns that are in progress.
//! `clean_shutdown` is the one proof that a disk is current.

mod clean_shutdown;
mod duplicate;
mod forced;
mod replay;
mod rule;
#[cfg(test)]
mod rule_tests;
mod vote_token;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use openraft::raft::VoteRequest;
use openraft::storage::{RaftLogStorage, RaftLogStorageExt};
use openraft::{BasicNode, EntryPayload};
use parking_lot::Mutex;
use pennon_core::{Result, ensure, error};
use tokio::time::Instant;

use self::clean_shutdown::read_shutdown_record;
pub use self::clean_shutdown::write_shutdown_record;
use self::duplicate::check_own_addresses;
pub use self::forced::get_recovery_epoch;
use self::forced::{Override, RecoveryEpoch, ReportHistory};
use self::replay::wait_for_replay;
use self::rule::{Decision, Evidence, Requirement};
pub use self::vote_token::{IssuedToken, PeerRestarts, ReceivedTokens, VoteToken};
use crate::Admission;
use crate::FileSystem;
use crate::addresses::locate_peers;
use crate::applier::Applier;
use crate::cluster_marker::write_cluster_marker;
use crate::damage::{clear_damage_marker, mark_damaged};
use crate::file_system::run_io;
use crate::messages::{Probe, RestartedProcess};
use crate::node::NodeState;
use crate::peers::PeerClientFactory;
use crate::types::{Entry, LogId, Membership, Raft, Vote};

pub struct AdmissionState {
    status: Mutex<Admission>,
    requirement: Mutex<Requirement>,
    last_override: Mutex<Option<Override>>,
    /// Why an override would have had no effect after the last probe.
    override_refusal: Mutex<Option<String>>,
    is_ready: AtomicBool,
    is_damaged: AtomicBool,
    /// The id and address of the sender of the latest heartbeat. It is probed like any other peer,
    /// since every other voter that this node knows may have been removed.
    last_leader: Mutex<Option<(u64, String)>>,
}

impl AdmissionState {
    pub fn new(is_damaged: bool) -> Self {
        metrics::gauge!("pennon_raft_damaged").set(u8::from(is_damaged));
        Self {
            status: Mutex::new(Admission::Waiting("it has not probed its peers yet".into())),
            requirement: Mutex::new(Requirement::Unknown),
            last_override: Mutex::default(),
            override_refusal: Mutex::default(),
            is_ready: AtomicBool::new(false),
            is_damaged: AtomicBool::new(is_damaged),
            last_leader: Mutex::default(),
        }
    }

    pub fn get_status(&self) -> Admission {
        self.status.lock().clone()
    }

    pub fn is_admitted(&self) -> bool {
        *self.status.lock() == Admission::Admitted
    }

    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Ordering::Acquire)
    }

    pub fn is_ready(&self) -> bool {
        self.is_ready.load(Ordering::Relaxed)
    }

    pub fn force(&self, trusts_disks: bool) -> Result<()> {
        if let Some(reason) = self.override_refusal.lock().as_ref() {
            return Err(error!(
                InvalidInput,
                "this node has no log to follow: {reason}. Start a voter that has the log. If none \
                 has it, create the cluster again on empty disks and run `pennon restore`"
            ));
        }
        *self.last_override.lock() = Some(Override { forced_at: Instant::now(), trusts_disks });
        Ok(())
    }

    pub fn record_leader(&self, node_id: u64, address: String) {
        *self.last_leader.lock() = Some((node_id, address));
    }

    pub fn check_candidate(&self, last_log_id: Option<LogId>) -> Result<()> {
        let is_allowed = self.meets_requirement(last_log_id);
        ensure!(
            is_allowed,
            Unavailable,
            "this node has restarted, and the candidate may be behind"
        );
        Ok(())
    }

    fn meets_requirement(&self, last_log_id: Option<LogId>) -> bool {
        Requirement::LogId(last_log_id) >= *self.requirement.lock()
    }

    fn set_requirement(&self, requirement: Requirement) {
        *self.requirement.lock() = requirement;
    }

    fn set_status(&self, status: Admission) {
        metrics::gauge!("pennon_raft_admitted").set(u8::from(status == Admission::Admitted));
        if std::mem::replace(&mut *self.status.lock(), status.clone()) != status {
            tracing::info!(?status, "the admission of this node has changed");
        }
    }
}

/// Admits this node, and then watches for moved peers and for another process with its id.
pub async fn run_admission(node: Arc<NodeState>, applier: Applier) -> Result<Infallible> {
    wait_for_admission(&node, applier).await?;
    let become_ready = async {
        wait_for_replay(&node, node.get_raft()?).await;
        node.admission.is_ready.store(true, Ordering::Relaxed);
        Ok(())
    };
    futures::future::try_join(become_ready, watch_addresses(&node)).await.map(|((), never)| never)
}

async fn watch_addresses(node: &Arc<NodeState>) -> Result<Infallible> {
    loop {
        tokio::time::sleep(node.config.get_election_timeout()).await;
        let probe = Probe::default();
        let reports = locate_peers(node, node.get_addresses(), &probe).await;
        check_own_addresses(node, &reports).await?;
    }
}

/// Probes the peers until this node is admitted, and starts openraft on the way.
async fn wait_for_admission(node: &Arc<NodeState>, applier: Applier) -> Result<()> {
    let (node_id, process_id, own_address) =
        (node.get_id(), node.process_id, node.get_own_address());
    let probe = Probe {
        restarted_process: Some(RestartedProcess { node_id, process_id, own_address }),
        successor_sync_latency: None,
    };
    let shutdown_record = read_shutdown_record(node).await;
    let mut membership = node.get_membership();
    let (mut unstarted_applier, mut recovery_epoch) = (Some(applier), RecoveryEpoch::default());
    let (mut history, mut safe_requirement) = (ReportHistory::default(), Requirement::Unknown);
    loop {
        let configured = node.config.peers.iter().map(|(id, address)| (id.0, address.clone()));
        let last_leader = node.admission.last_leader.lock().clone();
        let addresses = node.resolve_addresses(&membership);
        let targets: BTreeMap<_, _> =
            last_leader.into_iter().chain(configured).chain(addresses).collect();
        node.unauthenticated_peer_ids.lock().retain(|id| targets.contains_key(id));
        node.incompatible_peer_ids.lock().retain(|id| targets.contains_key(id));
        let mut reports = locate_peers(node, targets, &probe).await;
        check_own_addresses(node, &reports).await?;
        let foreign_ids =
            BTreeSet::from_iter(reports.extract_if(.., |_, it| node.is_foreign(it)).map(|it| it.0));
        reports.insert(node_id, node.build_report());
        tracing::debug!(?reports, "probed the peers");
        history.record_reports(&reports);
        let last_override = *node.admission.last_override.lock();
        let trusts_disks = last_override.is_some_and(|it| it.trusts_disks);
        let surviving_reports =
            last_override.map(|it| history.list_surviving_reports(it.forced_at));
        let mut evidence = Evidence {
            node_id,
            reports: &reports,
            foreign_ids: &foreign_ids,
            is_forced: false,
            is_disk_current: (shutdown_record.as_ref())
                .is_some_and(|record| record.is_confirmed(node_id, &reports)),
        };
        *node.admission.override_refusal.lock() = history.find_override_refusal(&evidence);
        if let Some(reports) = &surviving_reports
            && !evidence.is_sufficient()
        {
            evidence = Evidence { reports, is_forced: true, ..evidence };
        }
        let refusing_ids = node.unauthenticated_peer_ids.lock().clone();
        let incompatible_ids = node.incompatible_peer_ids.lock().clone();
        membership = Arc::new(evidence.get_best_report().membership.clone());
        let reason = match evidence.decide() {
            Decision::Wait(_) if !foreign_ids.is_empty() => {
                format!("nodes {foreign_ids:?} belong to another cluster than its disk does")
            }
            Decision::Wait(reason) if !refusing_ids.is_empty() => {
                format!(
                    "nodes {refusing_ids:?} have another cluster_secret; correct that first. Without them: {reason}"
                )
            }
            Decision::Wait(reason) if !incompatible_ids.is_empty() => {
                format!(
                    "nodes {incompatible_ids:?} use another protocol; first run the same release and TLS settings on all nodes. Without them: {reason}"
                )
            }
            Decision::Wait(reason) => reason,
            Decision::CreateCluster => {
                write_first_entry(node).await?;
                continue;
            }
            Decision::Follow { cluster_id, highest_vote, requirement } => {
                if let Some(applier) = unstarted_applier.take() {
                    if evidence.has_lost_own_disk() {
                        set_damage_marker(node, true).await?;
                    }
                    start_raft(node, applier, cluster_id, highest_vote).await?;
                }
                if evidence.is_forced {
                    raise_vote(node, recovery_epoch.build_vote(&evidence, trusts_disks)).await?;
                } else {
                    // Each is sufficient, and an earlier one can name an entry that no log has now.
                    safe_requirement = requirement.min(safe_requirement);
                }
                node.admission.set_requirement(requirement.min(safe_requirement));
                let silent_ids = evidence.reports.keys().filter(|id| !reports.contains_key(id));
                match (requirement, BTreeSet::from_iter(silent_ids)) {
                    (Requirement::Unknown, _) => "no leader answers, and not all voters do".into(),
                    (_, silent_ids) if silent_ids.is_empty() => "its log is behind".into(),
                    (_, silent_ids) => format!(
                        "voters {silent_ids:?} have stopped answering, and its log is behind; \
                         start them or force admission again"
                    ),
                }
            }
        };
        let last_log_id = node.log.lock_state().get_last_log_id();
        if node.admission.meets_requirement(last_log_id) {
            return admit(node).await;
        }
        node.admission.set_status(Admission::Waiting(reason));
        tokio::time::sleep(node.config.get_heartbeat_interval() / 2).await;
    }
}

/// Saves `vote` unless the node has a higher one, even if it follows a leader.
pub async fn raise_vote(node: &NodeState, vote: Vote) -> Result<()> {
    loop {
        let saved_vote = node.log.lock_state().checkpoint.vote;
        if saved_vote >= Some(vote) {
            return Ok(());
        }
        let last_log_id = Some(LogId::new(vote.leader_id, 0));
        let request = VoteRequest { vote, last_log_id, leadership_transfer_from: saved_vote };
        node.get_raft()?.vote(request).await.map_err(|cause| node.fail("save a vote", cause))?;
    }
}

async fn set_damage_marker(node: &NodeState, is_damaged: bool) -> Result<()> {
    if node.admission.is_damaged() != is_damaged {
        let update = if is_damaged { mark_damaged } else { clear_damage_marker };
        let result = run_io(&node.snapshots.file_system, update).await;
        result.map_err(|cause| node.fail("update the damage marker", cause))?;
        node.admission.is_damaged.store(is_damaged, Ordering::Release);
        metrics::gauge!("pennon_raft_damaged").set(u8::from(is_damaged));
    }
    Ok(())
}

/// As `Raft::initialize`, which would also campaign.
async fn write_first_entry(node: &NodeState) -> Result<()> {
    tracing::info!(peers = ?node.config.peers, "creating a cluster");
    let members = node.config.peers.iter().map(|(id, address)| (id.0, BasicNode::new(address)));
    let entry = Entry {
        log_id: LogId::new(Vote::new(0, node.get_id()).leader_id, 0),
        payload: EntryPayload::Membership(Membership::from(members.collect::<BTreeMap<_, _>>())),
    };
    node.log
        .set_cluster_id(Some(rand::random()))
        .map_err(|cause| node.fail("write the log", cause))?;
    let result = node.log.clone().blocking_append([entry]).await;
    result.map_err(|cause| node.fail("write the log", cause))
}

async fn start_raft(
    node: &Arc<NodeState>,
    applier: Applier,
    cluster_id: Option<u64>,
    vote: Option<Vote>,
) -> Result<()> {
    let mut log = node.log.clone();
    log.set_cluster_id(cluster_id).map_err(|cause| node.fail("write the log", cause))?;
    if let Some(cluster_id) = cluster_id {
        log.flush().await.map_err(|cause| node.fail("write the log", cause))?;
        let write_marker = move |it: &dyn FileSystem| write_cluster_marker(it, cluster_id);
        let result = run_io(&node.snapshots.file_system, write_marker).await;
        result.map_err(|cause| node.fail("write the cluster marker", cause))?;
    }
    // An uncommitted vote rejects earlier leaders without claiming that its owner still leads.
    let vote = vote.map(|vote| Vote { committed: false, ..vote });
    let saved_vote = log.lock_state().checkpoint.vote;
    if let Some(vote) = vote.filter(|&vote| Some(vote) > saved_vote) {
        log.save_vote(&vote).await.map_err(|cause| node.fail("save a vote", cause))?;
    }
    let config = Arc::new(node.config.build_openraft_config()?);
    let raft =
        Raft::new(node.get_id(), config, PeerClientFactory(node.clone()), log, applier).await;
    node.set_raft(raft.map_err(|cause| node.fail("start Raft", cause))?);
    Ok(())
}

async fn admit(node: &NodeState) -> Result<()> {
    node.log.flush().await.map_err(|cause| node.fail("write the log", cause))?;
    set_damage_marker(node, false).await?;
    node.admission.set_requirement(Requirement::LogId(None));
    *node.admission.override_refusal.lock() = None;
    node.admission.set_status(Admission::Admitted);
    let raft = node.get_raft()?;
    raft.runtime_config().elect(true);
    // A pre-vote disturbs no leader, and saves a new cluster one election timeout.
    raft.trigger().elect(true).await.map_err(|cause| node.fail("campaign", cause))
}
