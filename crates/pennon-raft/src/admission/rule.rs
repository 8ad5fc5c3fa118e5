//! Decides, from the reports of its peers, what a restarted node may do.
//!
//! The node may have forgotten two kinds of promise: votes and acknowledged entries. Every quorum
//! that counted one also contains other nodes, so the node can recover both from either
//!
//! - **all other voters**, in any state. A minority at most has lost its disk, so each quorum has a
//!   member that remembers. A majority of such reports is not enough; or
//! - **admitted peers that intersect every quorum**, this node not counted. They know the highest
//!   elected vote and every committed membership. They may lack an entry that a leader will still
//!   commit with this node's forgotten acknowledgement, so entries are recovered only from the
//!   owner of that vote, whose log holds every entry that is committed or can be.
//!
//! Those voter sets come from the logs, so the rule first checks that the log is of the cluster that
//! `peers` describes.

use std::collections::{BTreeMap, BTreeSet};

use crate::Admission;
use crate::log_forwarding::PLACEHOLDER_NODE_ID;
use crate::messages::Report;
use crate::types::{LogId, Vote, has_quorum};

#[derive(Debug, PartialEq, Eq)]
pub enum Decision {
    /// Answer no Raft request, for this reason.
    Wait(String),
    CreateCluster,
    /// Save `cluster_id` and `highest_vote`, and follow a leader.
    Follow {
        cluster_id: Option<u64>,
        highest_vote: Option<Vote>,
        requirement: Requirement,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Requirement {
    /// Support no candidate whose log ends before this id, and campaign only with such a log.
    LogId(Option<LogId>),
    /// Support no candidate. This orders after every log id.
    Unknown,
}

pub struct Evidence<'a> {
    pub node_id: u64,
    /// The reports of this node and of the peers that answered, all made since this node started.
    /// None is from another cluster than this node's, if it has one.
    pub reports: &'a BTreeMap<u64, Report>,
    /// The peers that answered from another cluster.
    pub foreign_ids: &'a BTreeSet<u64>,
    pub is_forced: bool,
    /// Whether the reports prove that this node has forgotten nothing.
    pub is_disk_current: bool,
}

impl Evidence<'_> {
    /// The report with the best log. Voters change only through a joint membership, so this one's
    /// voter sets cover every quorum that can still matter, even if it is uncommitted.
    pub fn get_best_report(&self) -> &Report {
        let own_report = &self.reports[&self.node_id];
        self.reports.values().max_by_key(|report| report.last_log_id).unwrap_or(own_report)
    }

    pub fn decide(&self) -> Decision {
        let cluster_ids: BTreeSet<_> =
            self.reports.values().filter_map(|it| it.cluster_id).collect();
        if cluster_ids.len() > 1 {
            return Decision::Wait("the peers belong to different clusters".into());
        }
        let best_report = self.get_best_report();
        if best_report.last_log_id.is_none() {
            return self.decide_creation();
        }
        let votes = self.reports.values().filter_map(|report| report.vote);
        let highest_vote = votes.reduce(|left, right| if right > left { right } else { left });
        let cluster_id = cluster_ids.first().copied();
        let follow = |requirement| Decision::Follow { cluster_id, highest_vote, requirement };
        // A learner can hold entries that no voter has. They are uncommitted, and it cannot campaign.
        let is_voter = |id, report: &Report| report.membership.voter_ids().any(|it| it == id);
        let voter_reports = self.reports.iter();
        let voter_reports = voter_reports
            .filter(|&(&id, report)| is_voter(id, report) && is_voter(id, best_report));
        let best_log_id = voter_reports.map(|(_, report)| report.last_log_id).max();
        let best_log = Requirement::LogId(best_log_id.unwrap_or(best_report.last_log_id));
        if self.is_forced {
            return follow(best_log);
        }

        if let Some(reason) = self.find_membership_mismatch() {
            return Decision::Wait(reason);
        }
        let voter_sets = best_report.membership.get_joint_config();
        let has_majority = |predicate: &dyn Fn(u64) -> bool| {
            voter_sets.iter().any(|voters| {
                voters.iter().filter(|&&node_id| predicate(node_id)).count() > voters.len() / 2
            })
        };
        let has_empty_disk = |node_id| self.reports.get(&node_id).is_some_and(is_empty);
        if has_majority(&has_empty_disk) && self.may_have_commits() {
            return Decision::Wait(
                "a majority of the voters have corrupt or empty disks, so commits may be lost; \
                 restore a disk or force admission"
                    .into(),
            );
        }
        // The owner of a newer vote may lead under a joint membership that only its own log holds.
        let last_leader_id = best_report.last_log_id.map(|log_id| log_id.leader_id);
        // A leader commits an entry of its term before it appends a membership. Another candidate of
        // that term lacked the entry, so it cannot have won, and it may have been removed since.
        let membership_term = best_report.membership.log_id().map(|log_id| log_id.leader_id.term);
        let candidate_ids = (self.reports.values().filter_map(|report| report.vote))
            .filter(|vote| Some(vote.leader_id) > last_leader_id)
            .filter(|vote| Some(vote.leader_id.term) > membership_term)
            .map(|vote| vote.leader_id.node_id)
            .filter(|&node_id| node_id != PLACEHOLDER_NODE_ID);
        let missing_ids =
            self.find_missing(best_report.membership.voter_ids().chain(candidate_ids));
        if missing_ids.is_empty() {
            return follow(best_log);
        }
        if self.is_disk_current {
            return follow(Requirement::LogId(None));
        }
        let is_untrusted = |node_id| {
            node_id == self.node_id
                || !self.reports.get(&node_id).is_some_and(|it| it.admission == Admission::Admitted)
        };
        if has_majority(&is_untrusted) {
            return Decision::Wait(format!(
                "voters {missing_ids:?} do not answer, and too few others have stayed up; \
                 start them or force admission"
            ));
        }
        let leader_report = highest_vote.filter(|vote| vote.committed).and_then(|vote| {
            let report = self.reports.get(&vote.leader_id.node_id)?;
            (report.vote == Some(vote) && report.admission == Admission::Admitted).then_some(report)
        });
        follow(leader_report.map_or(Requirement::Unknown, |it| Requirement::LogId(it.last_log_id)))
    }

    /// Whether the reports tell which log this node needs.
    pub fn is_sufficient(&self) -> bool {
        matches!(self.decide(), Decision::Follow { requirement: Requirement::LogId(_), .. })
    }

    /// An empty disk has lost nothing while the cluster is being created.
    pub fn has_lost_own_disk(&self) -> bool {
        is_empty(&self.reports[&self.node_id]) && self.may_have_commits()
    }

    /// Whether the reports hold every committed entry, unless a disk was rolled back.
    pub fn has_intact_majority(&self) -> bool {
        let is_intact = |node_id| self.reports.get(&node_id).is_some_and(|it| !is_empty(it));
        has_quorum(&self.get_best_report().membership, is_intact)
    }

    fn may_have_commits(&self) -> bool {
        self.get_best_report().last_log_id.is_some_and(|id| id.index > 0)
            || self.reports.values().any(|report| report.is_damaged)
    }

    /// The log of a smaller cluster can have a quorum without the configured peers, which then run
    /// a cluster of their own. An admitted peer has passed this check, and vouches for the log.
    fn find_membership_mismatch(&self) -> Option<String> {
        let membership = &self.get_best_report().membership;
        let configured_ids = &self.reports[&self.node_id].configured_node_ids;
        let unknown_ids = self.find_missing(
            configured_ids.iter().copied().filter(|id| membership.get_node(id).is_none()),
        );
        let is_suspect = unknown_ids.len() * 2 >= configured_ids.len()
            || !unknown_ids.is_disjoint(self.foreign_ids);
        let is_confirmed = self.reports.values().any(|it| it.admission == Admission::Admitted);
        (is_suspect && !is_confirmed).then(|| {
            format!(
                "peers {unknown_ids:?} are not members of the cluster in data_dir, and do not \
                 answer for it; check data_dir and peers"
            )
        })
    }

    fn decide_creation(&self) -> Decision {
        let node_ids = &self.reports[&self.node_id].configured_node_ids;
        let missing_ids = self.find_missing(node_ids.iter().copied());
        let reports = || self.reports.values();
        // This node has an id and no log if it crashed while it was creating the cluster.
        let has_joined = |(&id, report): (&u64, &Report)| {
            report.is_vote_restored
                || report.is_damaged
                || !is_empty(report)
                || (id != self.node_id && report.cluster_id.is_some())
        };
        let creator_id = self.reports.iter().find(|(_, it)| it.create_cluster).map(|(id, _)| *id);
        Decision::Wait(if creator_id.is_none() {
            "no node that answers has a log, or has create_cluster set".into()
        } else if !node_ids.contains(&self.node_id) {
            format!("node {} is not among its peers {node_ids:?}", self.node_id)
        } else if !missing_ids.is_empty() {
            format!("creating a cluster needs all peers, and {missing_ids:?} do not answer")
        } else if reports().any(|report| report.configured_node_ids != *node_ids) {
            "the nodes are configured with different peers".into()
        } else if self.reports.iter().any(has_joined) {
            "no node has a log, but some have joined an earlier cluster".into()
        } else if creator_id != Some(self.node_id) {
            "another node is creating the cluster".into()
        } else {
            return Decision::CreateCluster;
        })
    }

    fn find_missing(&self, node_ids: impl Iterator<Item = u64>) -> BTreeSet<u64> {
        node_ids.filter(|node_id| !self.reports.contains_key(node_id)).collect()
    }
}

/// A corrupt log counts, since nothing says how much of it is lost.
fn is_empty(report: &Report) -> bool {
    report.is_damaged || report.vote.is_none() && report.last_log_id.is_none()
}
