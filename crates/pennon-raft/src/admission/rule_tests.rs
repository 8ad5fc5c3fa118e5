use std::collections::{BTreeMap, BTreeSet};

use super::rule::{Decision, Evidence, Requirement};
use crate::Admission;
use crate::messages::Report;
use crate::types::{LogId, Membership, StoredMembership, Vote};

const LEADER_ID: u64 = 2;

fn get_vote() -> Vote {
    Vote::new_committed(7, LEADER_ID)
}

fn get_log_id(index: u64) -> Option<LogId> {
    Some(LogId::new(get_vote().leader_id, index))
}

fn create_empty_report(voter_count: u64) -> Report {
    Report {
        zone: None,
        peer_restarts: BTreeMap::new(),
        cluster_id: None,
        process_id: 0,
        is_damaged: false,
        create_cluster: false,
        admission: Admission::Waiting(String::new()),
        is_vote_restored: false,
        vote: None,
        last_log_id: None,
        membership: StoredMembership::default(),
        configured_node_ids: (1..=voter_count).collect(),
        applied_index: None,
        vote_token: Default::default(),
        is_ready: false,
        own_address: None,
        addresses: BTreeMap::new(),
        confirmed_addresses: BTreeMap::new(),
    }
}

fn create_membership(voter_sets: Vec<BTreeSet<u64>>) -> StoredMembership {
    StoredMembership::new(get_log_id(0), Membership::new_with_defaults(voter_sets, []))
}

fn create_restarted_report(voter_count: u64, last_index: u64) -> Report {
    Report {
        cluster_id: Some(1),
        vote: Some(get_vote()),
        last_log_id: get_log_id(last_index),
        membership: create_membership(vec![(1..=voter_count).collect()]),
        ..create_empty_report(voter_count)
    }
}

fn create_running_report(voter_count: u64, last_index: u64) -> Report {
    let restarted = create_restarted_report(voter_count, last_index);
    Report { admission: Admission::Admitted, is_vote_restored: true, ..restarted }
}

/// Decides for node 1, whose disk is empty.
fn decide(peers: &[(u64, Report)], create_cluster: bool, is_forced: bool) -> Decision {
    let voter_count = peers[0].1.configured_node_ids.len() as u64;
    let mut reports = BTreeMap::from_iter(peers.to_vec());
    reports.insert(1, Report { create_cluster, ..create_empty_report(voter_count) });
    let foreign_ids = &BTreeSet::new();
    Evidence { node_id: 1, reports: &reports, foreign_ids, is_forced, is_disk_current: false }
        .decide()
}

fn create_follow_decision(requirement: Requirement) -> Decision {
    Decision::Follow { cluster_id: Some(1), highest_vote: Some(get_vote()), requirement }
}

#[track_caller]
fn assert_waits(decision: Decision, expected_reason: &str) {
    assert!(
        matches!(&decision, Decision::Wait(it) if it.contains(expected_reason)),
        "{decision:?}"
    );
}

#[test]
fn one_lagging_peer_of_two_is_not_enough_unless_forced() {
    let peers = [(3, create_running_report(3, 5))];
    assert_waits(decide(&peers, true, false), "voters {2} do not answer");
    let expected = create_follow_decision(Requirement::LogId(get_log_id(5)));
    assert_eq!(decide(&peers, false, true), expected);
}

#[test]
fn reports_of_all_restarted_voters_require_the_best_log() {
    let peers = [(2, create_restarted_report(3, 5)), (3, create_restarted_report(3, 9))];
    let expected = create_follow_decision(Requirement::LogId(get_log_id(9)));
    assert_eq!(decide(&peers, false, false), expected);
}

#[test]
fn log_of_a_learner_is_not_required() {
    let peers =
        [(2, 5), (3, 9), (4, 12)].map(|(id, index)| (id, create_restarted_report(3, index)));
    let expected = create_follow_decision(Requirement::LogId(get_log_id(9)));
    assert_eq!(decide(&peers, false, false), expected);
}

#[test]
fn three_running_peers_of_five_restore_the_vote_but_only_the_leader_sets_the_log() {
    let decide_with = |node_ids: [u64; 3]| {
        decide(&node_ids.map(|id| (id, create_running_report(5, 20 - id))), false, false)
    };
    assert_eq!(decide_with([3, 4, 5]), create_follow_decision(Requirement::Unknown));
    let leader_log = Requirement::LogId(get_log_id(20 - LEADER_ID));
    assert_eq!(decide_with([2, 4, 5]), create_follow_decision(leader_log));
}

#[test]
fn restarted_peer_does_not_count_toward_a_quorum() {
    let running = create_running_report(5, 9);
    let peers = [(2, running.clone()), (3, running), (4, create_restarted_report(5, 9))];
    assert_waits(decide(&peers, false, false), "voters {5} do not answer");
}

#[test]
fn joint_membership_needs_reports_from_both_voter_sets() {
    let membership = create_membership(vec![[1, 2, 3].into(), [1, 2, 4].into()]);
    let report = Report { membership, ..create_running_report(3, 9) };
    assert_waits(decide(&[(2, report.clone()), (3, report)], false, false), "voters {4}");
}

#[test]
fn all_known_voters_are_not_enough_while_one_has_voted_for_a_new_voter() {
    let vote = Some(Vote::new(8, 4));
    let peers =
        [(2, create_running_report(3, 9)), (3, Report { vote, ..create_running_report(3, 9) })];
    let requirement = Requirement::Unknown;
    let expected = Decision::Follow { cluster_id: Some(1), highest_vote: vote, requirement };
    assert_eq!(decide(&peers, false, false), expected);
}

#[test]
fn removed_candidate_must_answer_only_if_its_term_is_after_that_of_the_membership() {
    let term = get_vote().leader_id.term;
    let decide_with = |vote_term, membership_term| {
        let log_id = LogId::new(Vote::new(membership_term, LEADER_ID).leader_id, 0);
        let mut report = create_restarted_report(3, 9);
        report.membership =
            StoredMembership::new(Some(log_id), report.membership.membership().clone());
        let vote = Some(Vote::new(vote_term, 4));
        decide(&[(2, report.clone()), (3, Report { vote, ..report })], false, false)
    };
    let (highest_vote, requirement) = (Some(Vote::new(term, 4)), Requirement::LogId(get_log_id(9)));
    let expected = Decision::Follow { cluster_id: Some(1), highest_vote, requirement };
    assert_eq!(decide_with(term, term), expected);
    assert_waits(decide_with(term + 1, term), "voters {4} do not answer");
    assert_waits(decide_with(term, term - 1), "voters {4} do not answer");
}

#[test]
fn empty_node_does_not_choose_between_two_clusters() {
    let foreign = Report { cluster_id: Some(2), ..create_restarted_report(3, 99) };
    let peers = [(2, create_running_report(3, 9)), (3, foreign)];
    assert_waits(decide(&peers, true, true), "different clusters");
}

#[test]
fn majority_of_empty_disks_needs_the_operator() {
    let peers = [(2, create_empty_report(3)), (3, create_running_report(3, 9))];
    assert_waits(decide(&peers, true, false), "empty disks");
}

#[test]
fn cluster_is_created_only_on_request_and_when_all_peers_are_empty() {
    let peers = [(2, create_empty_report(3)), (3, create_empty_report(3))];
    assert_eq!(decide(&peers, true, false), Decision::CreateCluster);
    assert_waits(decide(&peers, false, true), "has create_cluster set");
    assert_waits(decide(&peers[..1], true, true), "{3} do not answer");
    let mismatched = [peers[0].clone(), (3, create_empty_report(5))];
    assert_waits(decide(&mismatched, true, false), "different peers");
}

#[test]
fn corrupt_disk_counts_as_empty() {
    for last_index in [0, 5] {
        let damaged = Report { is_damaged: true, ..create_restarted_report(3, last_index) };
        let peers = [(2, damaged), (3, create_restarted_report(3, last_index))];
        assert_waits(decide(&peers, true, false), "corrupt or empty disks");
        let expected = create_follow_decision(Requirement::LogId(get_log_id(last_index)));
        assert_eq!(decide(&peers, false, true), expected);
    }
    let damaged = Report { is_damaged: true, ..create_empty_report(3) };
    let peers = [(2, damaged), (3, create_empty_report(3))];
    assert_waits(decide(&peers, true, false), "an earlier cluster");
}

#[test]
fn log_of_a_smaller_cluster_needs_the_configured_peers() {
    let decide_with = |logged_count, peers: &[(u64, Report)], foreign_ids: &[u64]| {
        let mut reports = BTreeMap::from_iter(peers.to_vec());
        let own_report = create_restarted_report(logged_count, 9);
        reports.insert(1, Report { configured_node_ids: [1, 2, 3].into(), ..own_report });
        let foreign_ids = &foreign_ids.iter().copied().collect();
        Evidence {
            node_id: 1,
            reports: &reports,
            foreign_ids,
            is_forced: false,
            is_disk_current: false,
        }
        .decide()
    };
    let follow = create_follow_decision(Requirement::LogId(get_log_id(9)));
    assert_waits(decide_with(1, &[], &[]), "peers {2, 3} are not members");
    assert_waits(decide_with(1, &[], &[2, 3]), "peers {2, 3} are not members");
    // The operator is about to add nodes 2 and 3.
    assert_eq!(decide_with(1, &[(2, create_empty_report(3))], &[]), follow);
    let second_voter = [(2, create_restarted_report(2, 9))];
    assert_eq!(decide_with(2, &second_voter, &[]), follow);
    assert_waits(decide_with(2, &second_voter, &[3]), "peers {3} are not members");
}
