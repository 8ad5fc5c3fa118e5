//! Each test plants one violation in an otherwise correct record.

use std::sync::Arc;

use pennon_core::{TransactionId, Version};
use pennon_proto::catalog::{OperationKind, VersionInfo};
use pennon_rows::RowCodec;

use super::*;
use crate::{
    generator::{CommitPlan, Generation, Generator},
    workload::{Columns, Operation, WorkloadSource},
};

fn build_plan(index: u64, operation: Operation, id: u64) -> CommitPlan {
    CommitPlan { index, table: 0, operation, ids: [id].into_iter().collect() }
}

/// One table, loaded at version 1. Commit 0 upserts id 5 as version 2 at 10 s, and commit 1
/// deletes id 6 as version 4 at 20 s.
struct Fixture {
    generator: Arc<Generator>,
    models: Vec<TableModel>,
}

impl Fixture {
    fn new() -> Self {
        let source = WorkloadSource("[data]\ntables = 1\nrows = 64".into());
        let generator = Arc::new(Generator::new(source.parse_workload().unwrap()));
        let models = TableModel::build_models(&generator, &[Version(1)]);
        let mut fixture = Self { generator, models };
        fixture.apply_commit(build_plan(0, Operation::Upsert, 5), Some(2), 10.0);
        fixture.apply_commit(build_plan(1, Operation::Delete, 6), Some(4), 20.0);
        fixture
    }

    fn apply_commit(&mut self, plan: CommitPlan, version: Option<u64>, finished_s: f64) {
        let version = version.map(Version);
        self.models[0].apply_outcome(&CommitOutcome { plan, version, finished_s }, finished_s);
    }

    fn encode_row(&self, id: u64, generation: Generation) -> Option<Vec<u8>> {
        let codec = RowCodec::new(self.generator.schema.clone()).unwrap();
        let batch = self.generator.build_batch(0, &[id], generation);
        Some(codec.encode_batch(&batch).unwrap().data.to_vec())
    }

    fn check_fetch(
        &self,
        fetch: AnsweredFetch,
        id: u64,
        row: Option<Vec<u8>>,
    ) -> (Vec<Rule>, Freshness) {
        let mut checker = FetchChecker::new(self.generator.clone());
        checker.push_answer(fetch, &[id], [row.as_deref()].into_iter(), ());
        assert!(checker.check_next(&self.models, fetch.max_received_s).is_none());
        let (_, freshness, ()) = checker.check_next(&self.models, f64::INFINITY).unwrap();
        (list_rules(checker.violations), freshness)
    }

    fn check_decision(&self, id: u64, base_version: u64, verdict: Verdict) -> Vec<Rule> {
        let (mut checker, mut violations) = (CommitChecker::default(), Violations::default());
        let (plan, base_version) = (build_plan(9, Operation::Upsert, id), Version(base_version));
        checker.push_decision(Decision { plan, base_version, verdict, received_s: 30.0 });
        checker.check_decisions(&self.models, f64::INFINITY, &mut violations);
        list_rules(violations)
    }
}

fn list_rules(violations: Violations) -> Vec<Rule> {
    violations.0.into_keys().collect()
}

fn build_latest_fetch(version: u64, sent_s: f64) -> AnsweredFetch {
    AnsweredFetch {
        table: 0,
        columns: Columns::All,
        is_fully_checked: false,
        pin: None,
        version: Version(version),
        seen_version: Version(1),
        min_sent_s: sent_s,
        max_received_s: sent_s + 0.01,
    }
}

fn build_pinned_fetch(version: u64) -> AnsweredFetch {
    AnsweredFetch { pin: Some(Version(version)), ..build_latest_fetch(version, 30.0) }
}

#[test]
fn rule_1_requires_the_row_of_the_named_version() {
    let fixture = Fixture::new();
    let check = |version, id, row| fixture.check_fetch(build_pinned_fetch(version), id, row).0;
    assert_eq!(check(1, 5, fixture.encode_row(5, 0)), []);
    assert_eq!(check(3, 5, fixture.encode_row(5, 1)), []);
    assert_eq!(check(4, 6, None), []);
    assert_eq!(check(2, 5, fixture.encode_row(5, 0)), [Rule::WrongAnswer], "stale row");
    assert_eq!(check(1, 5, fixture.encode_row(5, 1)), [Rule::WrongAnswer], "future row");
    assert_eq!(check(1, 5, fixture.encode_row(7, 0)), [Rule::WrongAnswer], "another row");
    assert_eq!(check(3, 6, None), [Rule::WrongAnswer], "missing row");
    assert_eq!(check(4, 6, fixture.encode_row(6, 0)), [Rule::WrongAnswer], "deleted row");
}

#[test]
fn rule_1_requires_the_pinned_version() {
    let fixture = Fixture::new();
    let fetch = AnsweredFetch { version: Version(4), ..build_pinned_fetch(2) };
    assert_eq!(fixture.check_fetch(fetch, 1, fixture.encode_row(1, 0)).0, [Rule::WrongAnswer]);
}

#[test]
fn rule_1_checks_edges_always_and_every_byte_of_a_sample() {
    let fixture = Fixture::new();
    let check = |is_fully_checked, corrupted_offset: Option<usize>| {
        let mut row = fixture.encode_row(1, 0).unwrap();
        if let Some(offset) = corrupted_offset {
            *row.iter_mut().nth_back(offset).unwrap() ^= 1;
        }
        fixture
            .check_fetch(AnsweredFetch { is_fully_checked, ..build_pinned_fetch(1) }, 1, Some(row))
            .0
    };
    assert_eq!(check(true, None), []);
    assert_eq!(check(false, Some(7)), [Rule::WrongAnswer]);
    assert_eq!(check(true, Some(64)), [Rule::WrongAnswer]);
}

#[test]
fn rule_2_forbids_a_latest_answer_older_than_one_received() {
    let fixture = Fixture::new();
    let fetch = AnsweredFetch { seen_version: Version(3), ..build_latest_fetch(2, 15.0) };
    let (rules, _) = fixture.check_fetch(fetch, 1, fixture.encode_row(1, 0));
    assert_eq!(rules, [Rule::VersionRegression]);
    let pinned_fetch = AnsweredFetch { pin: Some(Version(2)), ..fetch };
    assert_eq!(fixture.check_fetch(pinned_fetch, 1, fixture.encode_row(1, 0)).0, []);
}

#[test]
fn rule_3_grades_a_latest_answer_by_the_age_of_the_missing_commit() {
    let fixture = Fixture::new();
    let check =
        |sent_s| fixture.check_fetch(build_latest_fetch(2, sent_s), 1, fixture.encode_row(1, 0));
    assert_eq!(check(19.999), (vec![], Freshness::Linearizable));
    assert_eq!(check(20.001), (vec![], Freshness::Recent));
    assert_eq!(check(20.2), (vec![], Freshness::Stale));
    assert_eq!(check(21.1), (vec![Rule::StaleLatest], Freshness::Stale));
}

#[test]
fn answer_is_checked_exactly_however_long_a_commit_holds_the_watermark() {
    let check_after_commit = |watermark_s, version| {
        let mut fixture = Fixture::new();
        let (plan, finished_s) = (build_plan(2, Operation::Upsert, 9), 200.0);
        let outcome = CommitOutcome { plan, version: Some(Version(5)), finished_s };
        fixture.models[0].apply_outcome(&outcome, watermark_s);
        fixture.check_fetch(build_latest_fetch(version, 15.0), 1, fixture.encode_row(1, 0)).0
    };
    assert_eq!(check_after_commit(14.0, 2), []);
    assert_eq!(check_after_commit(14.0, 1), [Rule::StaleLatest]);
    assert_eq!(check_after_commit(200.0, 2), [Rule::StaleLatest], "its history is truncated");
}

#[test]
fn rule_6_requires_exactly_the_real_conflicts() {
    let fixture = Fixture::new();
    let (accepted, wrong) = (Verdict::Accepted(Version(5)), [Rule::WrongConflictDecision]);
    assert_eq!(fixture.check_decision(5, 2, accepted), []);
    assert_eq!(fixture.check_decision(6, 3, Verdict::Conflict(Some(Version(4)))), []);
    assert_eq!(fixture.check_decision(5, 1, accepted), wrong, "missed conflict");
    assert_eq!(fixture.check_decision(5, 2, Verdict::Conflict(None)), wrong, "no conflict");
    assert_eq!(
        fixture.check_decision(6, 1, Verdict::Conflict(Some(Version(2)))),
        wrong,
        "wrong winner"
    );
    assert_eq!(fixture.check_decision(1, 5, accepted), [Rule::GapOrFork]);
}

#[test]
fn a_commit_with_an_unknown_outcome_excuses_only_its_ids() {
    let mut fixture = Fixture::new();
    fixture.apply_commit(build_plan(2, Operation::Delete, 7), None, 25.0);
    assert_eq!(fixture.check_fetch(build_pinned_fetch(5), 7, None).0, []);
    assert_eq!(fixture.check_fetch(build_pinned_fetch(5), 8, None).0, [Rule::WrongAnswer]);
}

#[test]
fn model_orders_late_acknowledgements_and_bounds_its_history() {
    let mut fixture = Fixture::new();
    fixture.apply_commit(build_plan(2, Operation::Upsert, 6), Some(3), 21.0);
    let model = &fixture.models[0];
    assert_eq!([3, 4].map(|version| model.get_generation(6, Version(version))), [Some(3), None]);
    assert_eq!([0, 1].map(model.select_recent_ids(Version(4))), [Some(6), Some(5)]);
    assert_eq!(model.select_recent_ids(Version(1))(0), None);
    for index in 5..1000 {
        fixture.apply_commit(
            build_plan(index, Operation::Upsert, 5),
            Some(index),
            20.0 + index as f64,
        );
    }
    let model = &fixture.models[0];
    assert!(model.get_writes(5).len() < 50);
    assert_eq!(model.get_generation(5, Version(990)), Some(991));
    assert_eq!(model.count_live_rows(Version(999)), 63);
}

fn check_versions(
    acknowledged: &[(u64, u64)],
    listed: &[(u64, u64)],
    is_leader_cut_off: bool,
) -> Vec<Rule> {
    check_versions_at_horizon(acknowledged, listed, is_leader_cut_off, 0).0
}

/// Both lists hold a version and a transaction id. Transaction 0 is a compaction, and a version's
/// timestamp is its number. Returns the violated rules and the number of expired versions.
fn check_versions_at_horizon(
    acknowledged: &[(u64, u64)],
    listed: &[(u64, u64)],
    is_leader_cut_off: bool,
    horizon_ms: u64,
) -> (Vec<Rule>, u64) {
    let (mut checker, mut violations) =
        (VersionChecker::new("t".into(), Version(1)), Violations::default());
    for &(version, id) in acknowledged {
        let transaction_id = TransactionId::new(id, 0);
        checker.record_acknowledgement(
            Version(version),
            transaction_id,
            is_leader_cut_off,
            &mut violations,
        );
    }
    checker.record_unknown_outcome(TransactionId::new(99, 0));
    let versions = listed.iter().map(|&(version, id)| VersionInfo {
        version: Version(version),
        transaction_id: TransactionId::new(id, 0),
        timestamp_ms: version,
        operation: if id == 0 { OperationKind::Compaction } else { OperationKind::Upsert },
    });
    checker.check_version_list(
        &versions.collect::<Vec<_>>(),
        Version(u64::MAX),
        horizon_ms,
        &mut violations,
    );
    (list_rules(violations), checker.expired_version_count)
}

#[test]
fn audit_finds_the_loss_of_a_version_that_was_listed_before_the_last_fault() {
    let build_list = |versions: &[(u64, u64)]| {
        let build_info = |&(version, id)| VersionInfo {
            version: Version(version),
            transaction_id: TransactionId::new(id, 0),
            timestamp_ms: version * 100_000,
            operation: OperationKind::Compaction,
        };
        versions.iter().map(build_info).collect::<Vec<_>>()
    };
    let audit_list = |listed: &[(u64, u64)], horizon_ms| {
        let (mut checker, mut violations) =
            (VersionChecker::new("t".into(), Version(1)), Violations::default());
        let first_list = build_list(&[(2, 1), (3, 2), (4, 3)]);
        checker.check_version_list(&first_list, Version(4), 0, &mut violations);
        assert_eq!(checker.get_audit_start_version(), Version(1));
        checker.check_final_list(&build_list(listed), horizon_ms, &mut violations);
        list_rules(violations)
    };
    assert_eq!(audit_list(&[(2, 1), (3, 2), (4, 3), (5, 4)], 0), []);
    assert_eq!(audit_list(&[(3, 2), (4, 3)], 300_001), [], "version 2 has expired");
    assert_eq!(audit_list(&[(3, 2), (4, 3)], 200_000), [Rule::LostCommit]);
    assert_eq!(audit_list(&[(2, 1), (3, 2)], 900_000), [Rule::LostCommit], "the head is lost");
    assert_eq!(audit_list(&[(2, 1), (3, 2), (4, 9)], 0), [Rule::LostCommit], "the head is forked");
}

#[test]
fn only_a_version_replaced_before_the_horizon_counts_as_expired_and_not_as_lost() {
    let check_at = |listed, horizon_ms| {
        check_versions_at_horizon(&[(2, 1), (3, 2), (4, 3), (5, 4)], listed, false, horizon_ms)
    };
    let violated = vec![Rule::GapOrFork, Rule::LostCommit];
    assert_eq!(check_at(&[(4, 3), (5, 4)], 5), (vec![], 2));
    assert_eq!(check_at(&[(4, 3), (5, 4)], 4), (violated.clone(), 0), "retained at the horizon");
    assert_eq!(check_at(&[(3, 2), (5, 4)], 4), (violated, 1), "a gap after the horizon");
    assert_eq!(check_at(&[(4, 3)], 100), (vec![Rule::LostCommit], 2), "the head never expires");
}

#[test]
fn rule_4_allows_only_maintenance_versions_between_commits() {
    let acknowledged = [(2, 1), (4, 2)];
    assert_eq!(check_versions(&acknowledged, &[(2, 1), (3, 0), (4, 2)], false), []);
    assert_eq!(check_versions(&acknowledged, &[(2, 1), (4, 2)], false), [Rule::GapOrFork]);
    assert_eq!(check_versions(&[(2, 1), (2, 2)], &[(2, 2)], false), [Rule::GapOrFork]);
}

#[test]
fn rule_5_forbids_a_repeated_or_rejected_commit_in_the_version_list() {
    let violated = [Rule::NotExactlyOnce];
    assert_eq!(check_versions(&[(3, 1)], &[(2, 1), (3, 1)], false), violated, "applied twice");
    assert_eq!(check_versions(&[(3, 1)], &[(2, 7), (3, 1)], false), violated, "rejected");
    assert_eq!(check_versions(&[], &[(2, 99)], false), [], "unknown outcome");
    assert_eq!(check_versions(&[], &[(2, 99), (3, 99)], false), violated, "unknown, twice");
}

#[test]
fn rule_7_requires_the_majority_to_hold_what_a_cut_off_leader_acknowledged() {
    assert_eq!(check_versions(&[(2, 1)], &[(2, 1)], true), []);
    assert_eq!(check_versions(&[(2, 1)], &[(2, 0)], true), [Rule::MinorityCommit]);
}

#[test]
fn rule_8_requires_every_acknowledged_commit() {
    assert_eq!(check_versions(&[(2, 1), (3, 2)], &[(2, 1)], false), [Rule::LostCommit]);
}
