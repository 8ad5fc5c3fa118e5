//! The restart rule: a node cannot tell a current disk from an old or empty one, so it trusts none.
//!
//! 1. It answers only probes until it has saved the highest vote that its peers know.
//! 2. It then follows a leader, and supports only candidates whose log meets a requirement.
//! 3. It is admitted, and may campaign, once its own durable log meets that requirement.
//!
//! `rule` says which reports are enough, and `vote_token` covers campaigns that are in progress.

mod duplicate;
mod rule;
#[cfg(test)]
mod rule_tests;
mod vote_token;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use openraft::storage::{RaftLogStorage, RaftLogStorageExt};
use openraft::{BasicNode, EntryPayload};
use parking_lot::Mutex;
use pennon_core::{Result, ensure};

use self::duplicate::check_own_addresses;
use self::rule::{Decision, Evidence, Requirement};
pub use self::vote_token::{IssuedToken, ReceivedTokens, VoteToken};
use crate::Admission;
use crate::FileSystem;
use crate::applier::Applier;
use crate::cluster_marker::write_cluster_marker;
use crate::damage::clear_damage_marker;
use crate::file_system::run_io;
use crate::messages::Probe;
use crate::node::NodeState;
use crate::peers::{PeerClientFactory, probe_peers};
use crate::types::{Entry, LogId, Membership, Raft, Vote};

pub struct AdmissionState {
    status: Mutex<Admission>,
    requirement: Mutex<Requirement>,
    is_forced: AtomicBool,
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
            is_forced: AtomicBool::new(false),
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

    pub fn force(&self) {
        self.is_forced.store(true, Ordering::Relaxed);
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

    /// Each requirement is sufficient, and an earlier one can name an entry that no log has now.
    fn lower_requirement(&self, requirement: Requirement) {
        let mut current = self.requirement.lock();
        *current = requirement.min(*current);
    }

    fn set_status(&self, status: Admission) {
        metrics::gauge!("pennon_raft_admitted").set(u8::from(status == Admission::Admitted));
        if std::mem::replace(&mut *self.status.lock(), status.clone()) != status {
            tracing::info!(?status, "the admission of this node has changed");
        }
    }
}

/// Admits this node, and then watches for another process with its id.
pub async fn run_admission(node: Arc<NodeState>, applier: Applier) -> Result<Infallible> {
    wait_for_admission(&node, applier).await?;
    loop {
        tokio::time::sleep(node.config.get_election_timeout()).await;
        check_own_addresses(&node, &node.get_membership()).await?;
    }
}

/// Probes the peers until this node is admitted, and starts openraft on the way.
async fn wait_for_admission(node: &Arc<NodeState>, applier: Applier) -> Result<()> {
    let probe = Probe { restarted_process: Some((node.get_id(), node.process_id)) };
    let mut membership = node.get_membership();
    let mut unstarted_applier = Some(applier);
    loop {
        let configured = node.config.peers.iter().map(|(id, address)| (id.0, address.clone()));
        let last_leader = node.admission.last_leader.lock().clone();
        let addresses = node.resolve_addresses(&membership);
        let targets = last_leader.into_iter().chain(addresses).chain(configured).collect();
        let (mut reports, address_check) =
            tokio::join!(probe_peers(node, targets, probe), check_own_addresses(node, &membership));
        address_check?;
        let foreign_ids =
            BTreeSet::from_iter(reports.extract_if(.., |_, it| node.is_foreign(it)).map(|it| it.0));
        reports.insert(node.get_id(), node.build_report());
        tracing::debug!(?reports, "probed the peers");
        let evidence = Evidence {
            node_id: node.get_id(),
            reports: &reports,
            foreign_ids: &foreign_ids,
            is_forced: node.admission.is_forced.load(Ordering::Relaxed),
        };
        membership = Arc::new(evidence.get_best_report().membership.clone());
        let reason = match evidence.decide() {
            Decision::Wait(_) if !foreign_ids.is_empty() => {
                format!("nodes {foreign_ids:?} belong to another cluster than its disk does")
            }
            Decision::Wait(reason) => reason,

            Decision::CreateCluster => {
                write_first_entry(node).await?;
                continue;
            }
            Decision::Follow { cluster_id, highest_vote, requirement } => {
                if let Some(applier) = unstarted_applier.take() {
                    start_raft(node, applier, cluster_id, highest_vote).await?;
                }
                node.admission.lower_requirement(requirement);
                match requirement {
                    Requirement::Unknown => "no leader answers, and not all voters do".into(),
                    Requirement::LogId(_) => "its log is behind".into(),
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

/// As `Raft::initialize`, which would also campaign.
async fn write_first_entry(node: &NodeState) -> Result<()> {
    tracing::info!(peers = ?node.config.peers, "creating a cluster");
    let members = node.config.peers.iter().map(|(id, address)| (id.0, BasicNode::new(address)));
    let entry = Entry {
        log_id: LogId::new(Vote::new(0, node.get_id()).leader_id, 0),
        payload: EntryPayload::Membership(Membership::from(
            members.collect::<std::collections::BTreeMap<_, _>>(),
        )),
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
    if node.admission.is_damaged() {
        let result = run_io(&node.snapshots.file_system, clear_damage_marker).await;
        result.map_err(|cause| node.fail("remove the damage marker", cause))?;
        node.admission.is_damaged.store(false, Ordering::Release);
        metrics::gauge!("pennon_raft_damaged").set(0);
    }
    node.admission.lower_requirement(Requirement::LogId(None));
    node.admission.set_status(Admission::Admitted);
    let raft = node.get_raft()?;
    raft.runtime_config().elect(true);
    // A pre-vote disturbs no leader, and saves a new cluster one election timeout.
    raft.trigger().elect(true).await.map_err(|cause| node.fail("campaign", cause))
}
