//! Each test plants violations of one promise in an otherwise correct record.

use pennon_core::{
    CommitResult, Conflict, Error, RowId, RowIdSequence, TransactionId, Version, error,
};
use pennon_proto::{
    catalog::{OperationKind, VersionInfo},
    service::VersionSelector::{self, Latest, Pinned, Session},
};

use super::{
    promises::{Findings, check_table},
    record::{Purpose, Read, Row, TableRecord, Write},
    replay::Replay,
};
use crate::{check::Rule, workload::Operation};

const KEY: u64 = 7;

fn acknowledge(version: u64, row_id: u64) -> pennon_core::Result<CommitResult> {
    Ok(CommitResult {
        version: Version(version),
        row_ids: RowIdSequence::from_range(row_id..row_id + 1),
    })
}

fn reject(winning_version: u64) -> pennon_core::Result<CommitResult> {
    let conflict = Conflict { winning_version: Version(winning_version), key: None, row_id: None };
    Err(Error::from_conflict(conflict, "conflict"))
}

/// It starts at `10 * value` s, and is answered 1 s later.
fn build_write(
    value: u64,
    operation: Operation,
    base_version: u64,
    reply: pennon_core::Result<CommitResult>,
) -> Write {
    let (transaction_id, started_s) = (TransactionId::new(value, 0), 10.0 * value as f64);
    let (base_version, replies) = (Some(Version(base_version)), vec![(started_s + 1.0, reply)]);
    Write { value, transaction_id, operation, keys: vec![KEY], base_version, started_s, replies }
}

/// `row` is a value and a row id.
fn build_read(
    selector: VersionSelector,
    started_s: f64,
    version: u64,
    row: Option<(u64, u64)>,
) -> Read {
    let row =
        row.map(|(value, row_id)| Row { row_id: RowId(row_id), key: KEY, value, is_intact: true });
    let (purpose, finished_s, answer) =
        (Purpose::Traffic, started_s + 0.1, Ok((Version(version), vec![row])));
    Read {
        purpose,
        selector,
        keys: vec![KEY],
        row_ids: None,
        node_id: None,
        started_s,
        finished_s,
        answer,
    }
}

fn build_entry(version: u64, value: u64) -> VersionInfo {
    let operation = if value == 0 { OperationKind::Compaction } else { OperationKind::Upsert };
    VersionInfo {
        version: Version(version),
        transaction_id: TransactionId::new(value, 0),
        timestamp_ms: 0,
        operation,
    }
}

/// The key is appended as version 2, upserted as 3, compacted as 4, deleted as 5 and appended as 6.
fn build_record() -> TableRecord {
    let mut record = TableRecord {
        retention_s: 1000,
        final_state: Some((Version(6), 1)),
        ..TableRecord::default()
    };
    record.writes = vec![
        build_write(1, Operation::Append, 1, acknowledge(2, 0)),
        build_write(2, Operation::Upsert, 2, acknowledge(3, 0)),
        build_write(3, Operation::Upsert, 2, reject(3)),
        build_write(4, Operation::Append, 3, Err(error!(DuplicateKey, "duplicate"))),
        build_write(5, Operation::Delete, 3, acknowledge(5, 0)),
        build_write(6, Operation::Append, 5, acknowledge(6, 1)),
    ];
    record.reads = vec![
        build_read(Latest, 20.5, 3, Some((2, 0))),
        build_read(Pinned(Version(2)), 70.0, 2, Some((1, 0))),
        Read { row_ids: Some(vec![RowId(0)]), ..build_read(Latest, 71.0, 6, None) },
    ];
    record.record_version_list(
        &[(2, 1), (3, 2), (4, 0), (5, 5), (6, 6)]
            .map(|(version, value)| build_entry(version, value)),
    );
    record
}

#[track_caller]
fn assert_violates(rule: Rule, plant_violation: impl FnOnce(&mut TableRecord)) {
    let mut record = build_record();
    plant_violation(&mut record);
    let rules = list_violated_rules(&record, 0.0..0.0);
    assert!(rules.contains(&rule), "expected {rule:?} in {rules:?}");
}

fn list_violated_rules(record: &TableRecord, quorum_loss: std::ops::Range<f64>) -> Vec<Rule> {
    let mut findings = Findings::default();
    check_table(record, &Replay::new(record), &[quorum_loss], &mut findings);
    findings.violations.0.into_keys().collect()
}

#[test]
fn correct_record_passes_also_with_a_lost_reply() {
    let mut record = build_record();
    assert_eq!(list_violated_rules(&record, 19.0..20.5), []);
    record.writes[1].replies.clear();
    assert_eq!(list_violated_rules(&record, 0.0..0.0), []);
}

#[test]
fn lost_commit_is_found() {
    assert_violates(Rule::LostCommit, |record| record.final_state = Some((Version(5), 0)));
    assert_violates(Rule::LostCommit, |record| {
        drop(record.listed_versions.insert(Version(3), vec![build_entry(3, 0)]))
    });
    assert_violates(Rule::LostCommit, |record| {
        record.reads.push(Read { purpose: Purpose::Audit, ..build_read(Latest, 80.0, 6, None) })
    });
}

#[test]
fn wrong_snapshot_is_found() {
    assert_violates(Rule::WrongAnswer, |record| {
        record.reads.push(build_read(Pinned(Version(4)), 80.0, 4, Some((1, 0))))
    });
    assert_violates(Rule::WrongAnswer, |record| {
        record.reads.push(build_read(Pinned(Version(5)), 80.0, 5, Some((2, 0))))
    });
    assert_violates(Rule::WrongAnswer, |record| {
        record.reads.push(build_read(Pinned(Version(3)), 80.0, 4, Some((2, 0))))
    });
    assert_violates(Rule::WrongAnswer, |record| {
        record.reads[2].answer = build_read(Latest, 0.0, 6, Some((6, 1))).answer
    });
}

#[test]
fn gap_or_fork_is_found() {
    assert_violates(Rule::GapOrFork, |record| {
        record.record_version_list(&[build_entry(2, 1), build_entry(4, 0)])
    });
    assert_violates(Rule::GapOrFork, |record| record.record_version_list(&[build_entry(3, 0)]));
    assert_violates(Rule::GapOrFork, |record| record.writes[2].replies[0].1 = acknowledge(3, 0));
}

#[test]
fn version_regression_is_found() {
    assert_violates(Rule::VersionRegression, |record| {
        record.reads.push(build_read(Latest, 20.8, 2, Some((1, 0))))
    });
    assert_violates(Rule::VersionRegression, |record| {
        record.reads.push(build_read(Session { min_version: Version(4) }, 80.0, 3, Some((2, 0))))
    });
}

#[test]
fn stale_or_future_latest_is_found() {
    assert_violates(Rule::NonLinearizableLatest, |record| {
        record.reads.push(build_read(Latest, 51.001, 4, Some((2, 0))))
    });
    assert_violates(Rule::NonLinearizableLatest, |record| {
        record.reads.push(build_read(Latest, 49.0, 5, None))
    });
}

#[test]
fn wrong_conflict_decision_is_found() {
    assert_violates(Rule::WrongConflictDecision, |record| {
        record.writes[4].base_version = Some(Version(2))
    });
    assert_violates(Rule::WrongConflictDecision, |record| {
        record.writes[2].base_version = Some(Version(3))
    });
    // Version 4 is a compaction.
    assert_violates(Rule::WrongConflictDecision, |record| {
        record.writes[2].replies[0].1 = reject(4)
    });
}

#[test]
fn commit_without_a_majority_is_found() {
    assert_eq!(list_violated_rules(&build_record(), 19.0..22.0), [Rule::MinorityCommit]);
}

#[test]
fn second_application_is_found() {
    assert_violates(Rule::NotExactlyOnce, |record| {
        record.record_version_list(&[build_entry(7, 2)])
    });
    assert_violates(Rule::NotExactlyOnce, |record| {
        record.record_version_list(&[build_entry(7, 3)])
    });
    assert_violates(Rule::NotExactlyOnce, |record| {
        record.writes[1].replies.push((90.0, reject(3)))
    });
}

#[test]
fn repeated_key_or_wrong_row_id_is_found() {
    assert_violates(Rule::KeyNotUnique, |record| record.writes[1].operation = Operation::Append);
    assert_violates(Rule::KeyNotUnique, |record| record.writes[1].replies[0].1 = acknowledge(3, 9));
    assert_violates(Rule::KeyNotUnique, |record| record.writes[5].replies[0].1 = acknowledge(6, 0));
    assert_violates(Rule::KeyNotUnique, |record| record.writes[3].keys = vec![KEY + 1]);
    assert_violates(Rule::KeyNotUnique, |record| record.final_state = Some((Version(6), 2)));
}

#[test]
fn unreadable_version_is_a_violation_only_while_it_is_retained() {
    let mut record = build_record();
    record.reads[1].answer = Err(error!(VersionNotFound, "expired"));
    assert_eq!(list_violated_rules(&record, 0.0..0.0), [Rule::RetainedVersionUnreadable]);
    record.retention_s = 3;
    assert_eq!(list_violated_rules(&record, 0.0..0.0), []);
    record.reads[1].purpose = Purpose::Retained;
    assert_eq!(list_violated_rules(&record, 0.0..0.0), [Rule::RetainedVersionUnreadable]);
}

#[test]
fn error_that_is_not_retryable_is_found() {
    assert_violates(Rule::UnexpectedError, |record| {
        record.reads[0].answer = Err(error!(Internal, "bug"))
    });
    assert_violates(Rule::UnexpectedError, |record| {
        record.writes[2].replies[0].1 = Err(error!(Internal, "bug"))
    });
}
