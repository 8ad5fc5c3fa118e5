//! What a node does once the operator has overridden the restart rule.
//!
//! It still waits for the log of a peer that was running at that time, even if the peer misses a
//! probe. It also raises the term to the next multiple of `TERMS_PER_RECOVERY_EPOCH`. Raft makes the
//! term durable and passes it on, so every later leader knows that its log may lack commits.
//! It skips one multiple, which makes the leader assume a loss, unless a majority of the logs is intact
//! and the operator asserts that none was rolled back. No report can show a rollback.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use super::rule::{Decision, Evidence};
use crate::messages::Report;
use crate::types::Vote;

const TERMS_PER_RECOVERY_EPOCH: u64 = 1_000_000;
/// A peer that has been silent for this long at the time of the override counts as lost.
const PEER_TIMEOUT: Duration = Duration::from_secs(10);

pub fn get_recovery_epoch(term: u64) -> u64 {
    term / TERMS_PER_RECOVERY_EPOCH
}

#[derive(Clone, Copy)]
pub struct Override {
    pub forced_at: Instant,
    /// Whether the operator asserts that no voter's disk was rolled back.
    pub trusts_disks: bool,
}

/// The epoch that this process has started, or 0.
#[derive(Default)]
pub struct RecoveryEpoch(u64);

impl RecoveryEpoch {
    /// The first vote of an epoch after that of the best log. A leader of the epoch that this
    /// process has started is not deposed.
    pub fn build_vote(&mut self, evidence: &Evidence, trusts_disks: bool) -> Vote {
        let last_log_id = evidence.get_best_report().last_log_id;
        let log_epoch = get_recovery_epoch(last_log_id.map_or(0, |log_id| log_id.leader_id.term));
        if self.0 == 0 || self.0 != log_epoch {
            let is_lossless = trusts_disks && evidence.has_intact_majority();
            self.0 = self.0.max(log_epoch + if is_lossless { 1 } else { 2 });
        }
        Vote::new(self.0 * TERMS_PER_RECOVERY_EPOCH, evidence.node_id)
    }
}

/// The last report of each node.
#[derive(Default)]
pub struct ReportHistory(BTreeMap<u64, (Instant, Report)>);

impl ReportHistory {
    pub fn record_reports(&mut self, reports: &BTreeMap<u64, Report>) {
        self.0.extend(reports.iter().map(|(id, report)| (*id, (Instant::now(), report.clone()))));
    }

    /// The reason for which the node would still wait if it were forced now.
    pub fn find_override_refusal(&self, evidence: &Evidence) -> Option<String> {
        let reports = &self.list_surviving_reports(Instant::now());
        // A pause of the process can outdate the node's own report, which `decide` requires.
        reports.get(&evidence.node_id)?;
        match (Evidence { reports, is_forced: true, ..*evidence }).decide() {
            Decision::Wait(reason) => Some(reason),
            Decision::CreateCluster | Decision::Follow { .. } => None,
        }
    }

    /// The reports of the nodes that were running at `forced_at`, or have run since.
    pub fn list_surviving_reports(&self, forced_at: Instant) -> BTreeMap<u64, Report> {
        let entries = self.0.iter().filter(|(_, (seen_at, _))| *seen_at + PEER_TIMEOUT > forced_at);
        entries.map(|(id, (_, report))| (*id, report.clone())).collect()
    }
}
