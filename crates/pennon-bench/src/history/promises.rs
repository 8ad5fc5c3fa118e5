//! Checks a table's record against each promise.
//!
//! Versions order all commits, so `latest` is linearizable exactly if each answer holds the rows of
//! its version, no answer is older than one that finished before it started, and none includes a
//! write that started after it finished. No search over orders is needed.

use std::{
    collections::{BTreeMap, HashMap},
    ops::Range,
};

use pennon_core::{Error, ErrorKind, Version};
use pennon_proto::{catalog::OperationKind, service::VersionSelector};

use super::{
    record::{Purpose, Read, Row, TableRecord, Write, is_rejection},
    replay::{Observations, Replay},
};
use crate::{
    check::{Rule, Violations},
    workload::Operation,
};

/// The promises of `docs/guarantees.md` that a client can observe.
pub const PROMISES: [(Rule, &str); 11] = [
    (Rule::LostCommit, "an acknowledged commit survives, also the loss of a minority's disks"),
    (Rule::WrongAnswer, "a read returns exactly the rows of the one version that it names"),
    (Rule::GapOrFork, "versions advance without gaps or forks"),
    (Rule::VersionRegression, "after an answer with version N, no latest or session read is older"),
    (Rule::NonLinearizableLatest, "latest holds every earlier commit and no later one"),
    (Rule::WrongConflictDecision, "of conflicting writes one wins, and no other write is rejected"),
    (Rule::MinorityCommit, "nothing commits without a majority of the catalog"),
    (Rule::NotExactlyOnce, "a transaction id lands at most once, and never after a rejection"),
    (Rule::KeyNotUnique, "a key has one live row, whose row id lasts until it is deleted"),
    (Rule::RetainedVersionUnreadable, "a retained, tagged or leased version stays readable"),
    (Rule::UnexpectedError, "a valid request gets an answer or a retryable error"),
];

/// The service's clocks, which measure retention, may be this far from ours.
const CLOCK_SLACK_S: f64 = 1.0;

#[derive(Default)]
pub struct Findings {
    pub check_counts: BTreeMap<Rule, u64>,
    pub violations: Violations,
}

struct TableChecker<'a> {
    record: &'a TableRecord,
    replay: &'a Replay<'a>,
    acknowledgements: Observations,
    answers: Observations,
    findings: &'a mut Findings,
}

/// `quorum_losses` are times during which no majority of the catalog could run.
pub fn check_table(
    record: &TableRecord,
    replay: &Replay,
    quorum_losses: &[Range<f64>],
    findings: &mut Findings,
) {
    let acknowledgements = record.writes.iter().filter_map(Write::find_acknowledgement);
    let answers = record
        .reads
        .iter()
        .filter_map(|read| Some((read.finished_s, read.answer.as_ref().ok()?.0)));
    let mut checker = TableChecker {
        record,
        replay,
        acknowledgements: Observations::new(
            acknowledgements.map(|(time_s, result)| (time_s, result.version)).collect(),
        ),
        answers: Observations::new(answers.collect()),
        findings,
    };
    checker.check_version_list();
    checker.check_final_state();
    for write in &record.writes {
        checker.check_replies(write);
        checker.check_acknowledgement(write, quorum_losses);
    }
    for (&version, write) in &replay.landed_writes {
        checker.check_landed_write(write, version);
    }
    record.reads.iter().for_each(|read| checker.check_read(read));
}

impl TableChecker<'_> {
    fn check_promise(&mut self, rule: Rule, is_kept: bool, describe: impl FnOnce() -> String) {
        *self.findings.check_counts.entry(rule).or_default() += 1;
        if !is_kept {
            self.findings
                .violations
                .record_violation(rule, || format!("{}: {}", self.record.name, describe()));
        }
    }

    /// The highest version that an acknowledgement or an answer had named before `time_s`.
    fn get_known_version(&self, time_s: f64) -> Version {
        self.acknowledgements
            .get_highest_version_before(time_s)
            .max(self.answers.get_highest_version_before(time_s))
    }

    fn check_version_list(&mut self) {
        let record = self.record;
        // A tag or a lease keeps single versions beyond the retention.
        for gap in &record.list_gaps {
            let is_kept =
                gap.start < gap.end && !self.is_retained(gap.start.get_next(), f64::INFINITY);
            self.check_promise(Rule::GapOrFork, is_kept, || {
                format!("the version list skips {gap:?}")
            });
        }
        let writes: HashMap<_, _> =
            record.writes.iter().map(|write| (write.transaction_id, write)).collect();
        let mut listed_ids = HashMap::new();
        for entries in record.listed_versions.values() {
            self.check_promise(Rule::GapOrFork, entries.len() == 1, || {
                format!("lists disagree: {entries:?}")
            });
            let info = entries[0];
            if matches!(info.operation, OperationKind::Create | OperationKind::Compaction) {
                continue;
            }
            let (write, earlier_version) = (
                writes.get(&info.transaction_id),
                listed_ids.insert(info.transaction_id, info.version),
            );
            let is_kept = earlier_version.is_none()
                && write.is_some_and(|write| write.find_rejection().is_none());
            self.check_promise(Rule::NotExactlyOnce, is_kept, || {
                format!("{info:?} is {write:?}; its id is also at version {earlier_version:?}")
            });
        }
    }

    fn check_final_state(&mut self) {
        let Some((version, row_count)) = self.record.final_state else { return };
        let known_version = self.acknowledgements.get_highest_version_before(f64::INFINITY);
        self.check_promise(Rule::LostCommit, version >= known_version, || {
            format!("the head is version {version}, but version {known_version} was acknowledged")
        });
        let expected_count = self.replay.count_live_rows(version);
        let is_kept = expected_count.abs_diff(row_count) <= self.replay.count_uncertain_keys();
        self.check_promise(Rule::KeyNotUnique, is_kept, || {
            format!("{row_count} rows at the end, expected {expected_count}")
        });
    }

    fn check_replies(&mut self, write: &Write) {
        for (_, reply) in &write.replies {
            let is_expected = reply.as_ref().map_or_else(is_rejection, |_| true);
            self.check_promise(Rule::UnexpectedError, is_expected, || format!("{write:?}"));
            if let (true, Some((_, result))) = (is_expected, write.find_acknowledgement()) {
                self.check_promise(Rule::NotExactlyOnce, reply.as_ref() == Ok(result), || {
                    format!("replies differ: {write:?}")
                });
            }
        }
        if let Some((rejected_s, error)) = write.find_rejection()
            && !write.keys.iter().any(|&key| self.replay.is_uncertain(key))
        {
            self.check_rejection(write, rejected_s, error);
        }
    }

    fn check_rejection(&mut self, write: &Write, rejected_s: f64, error: &Error) {
        let (replay, start_version) = (self.replay, self.get_known_version(write.started_s));
        // The writes of its keys that are concurrent with it or newer than its base.
        let base_version = write.base_version.unwrap_or(start_version).min(start_version);
        let mut rivals =
            (write.keys.iter().flat_map(|&key| replay.get_later_writes(key, base_version)))
                .filter(|rival| replay.landed_writes[&rival.version].started_s <= rejected_s);
        match error.kind {
            ErrorKind::Conflict => {
                let winner = error.conflict.as_ref().map(|conflict| conflict.winning_version);
                let is_kept = rivals.any(|rival| {
                    winner.is_none_or(|winner| winner == rival.version)
                        && Some(rival.version) > write.base_version
                });
                self.check_promise(Rule::WrongConflictDecision, is_kept, || {
                    format!("no such conflict: {write:?}")
                });
            }
            ErrorKind::DuplicateKey => {
                let was_live =
                    write.keys.iter().any(|&key| replay.find_row(key, start_version).is_some());
                let is_kept = write.operation == Operation::Append
                    && (was_live
                        || rivals
                            .any(|rival| rival.value.is_some() && rival.version > start_version));
                self.check_promise(Rule::KeyNotUnique, is_kept, || {
                    format!("no key was live from version {start_version} on: {write:?}")
                });
            }
            _ => {}
        }
    }

    fn check_acknowledgement(&mut self, write: &Write, quorum_losses: &[Range<f64>]) {
        let Some((acknowledged_s, result)) = write.find_acknowledgement() else { return };
        let (version, landed_write) = (result.version, self.replay.landed_writes[&result.version]);
        self.check_promise(Rule::GapOrFork, landed_write.value == write.value, || {
            format!("version {version} is both {write:?} and {landed_write:?}")
        });
        let known_version = self.get_known_version(write.started_s);
        self.check_promise(Rule::GapOrFork, version > known_version, || {
            format!("version {known_version} was known before {write:?}")
        });
        match self.record.listed_versions.get(&version) {
            Some(entries) => {
                let is_kept =
                    entries.iter().all(|info| info.transaction_id == write.transaction_id);
                self.check_promise(Rule::LostCommit, is_kept, || {
                    format!("{write:?} is listed as {entries:?}")
                });
            }
            None if self.record.final_state.is_some()
                && self.is_retained(version, f64::INFINITY) =>
            {
                self.check_promise(Rule::LostCommit, false, || {
                    format!("{write:?} is in no version list")
                });
            }
            None => {}
        }
        for loss in quorum_losses.iter().filter(|loss| loss.contains(&write.started_s)) {
            self.check_promise(Rule::MinorityCommit, !loss.contains(&acknowledged_s), || {
                format!("no majority ran during {loss:?}: {write:?}")
            });
        }
    }

    fn check_landed_write(&mut self, write: &Write, version: Version) {
        let replay = self.replay;
        for &key in write.keys.iter().filter(|&&key| !replay.is_uncertain(key)) {
            if let Some(base_version) = write.base_version {
                let next_version =
                    replay.get_later_writes(key, base_version).first().map(|next| next.version);
                self.check_promise(
                    Rule::WrongConflictDecision,
                    next_version == Some(version),
                    || {
                        format!(
                            "version {next_version:?} wrote key {key} after the base of {write:?}"
                        )
                    },
                );
            }
            let (old_row, new_row) =
                (replay.find_row(key, Version(version.0 - 1)), replay.find_row(key, version));
            let Some(new_row) = new_row else { continue };
            let is_kept = match old_row {
                Some(_) if write.operation == Operation::Append => false,
                Some(old_row) => old_row
                    .row_id
                    .zip(new_row.row_id)
                    .is_none_or(|(old_id, new_id)| old_id == new_id),
                // Row ids only grow, so the key's last row has its highest one.
                None => {
                    let mut earlier_writes = replay
                        .get_key_writes(key)
                        .iter()
                        .rev()
                        .skip(replay.get_later_writes(key, version).len() + 1);
                    earlier_writes
                        .find_map(|earlier| earlier.row_id)
                        .zip(new_row.row_id)
                        .is_none_or(|(old_id, new_id)| old_id < new_id)
                }
            };
            self.check_promise(Rule::KeyNotUnique, is_kept, || {
                format!("key {key} was {old_row:?} before {write:?}")
            });
        }
    }

    /// Whether retention must keep `version` until `time_s`, or until the last recorded read.
    fn is_retained(&self, version: Version, time_s: f64) -> bool {
        // The version was replaced after the start of any write at or before it.
        let last_write = self.replay.landed_writes.range(..=version).next_back();
        let min_replaced_s = last_write.map_or(0.0, |(_, write)| write.started_s);
        let end_s = self.record.reads.last().map_or(0.0, |read| read.finished_s);
        time_s.min(end_s) < min_replaced_s + self.record.retention_s as f64 - CLOCK_SLACK_S
    }

    fn check_read(&mut self, read: &Read) {
        let error_kind = read.answer.as_ref().err().map(|error| error.kind);
        let rule = match read.selector {
            VersionSelector::Pinned(version)
                if read.purpose == Purpose::Retained
                    || self.is_retained(version, read.finished_s) =>
            {
                Rule::RetainedVersionUnreadable
            }
            VersionSelector::Pinned(_) if error_kind == Some(ErrorKind::VersionNotFound) => return,
            _ => Rule::UnexpectedError,
        };
        self.check_promise(rule, error_kind.is_none(), || format!("{read:?}"));
        self.check_answer(read);
    }

    fn check_answer(&mut self, read: &Read) {
        let Ok((version, rows)) = &read.answer else { return };
        let rule =
            if read.purpose == Purpose::Audit { Rule::LostCommit } else { Rule::WrongAnswer };
        let is_pin_kept = !matches!(read.selector, VersionSelector::Pinned(pin) if pin != *version);
        self.check_promise(rule, is_pin_kept && rows.len() == read.keys.len(), || {
            format!("{read:?}")
        });
        for (index, (&key, row)) in read.keys.iter().zip(rows).enumerate() {
            let is_kept = self.is_row_correct(read, index, *version, *row);
            let replay = self.replay;
            self.check_promise(rule, is_kept, || {
                format!(
                    "key {key} (take of {:?}) at version {version} is {row:?}, expected {:?}; {:?} on node {:?} at {:.3} s",
                    read.row_ids.as_ref().map(|row_ids| row_ids[index]),
                    replay.find_row(key, *version),
                    read.selector,
                    read.node_id,
                    read.started_s
                )
            });
        }
        self.check_recency(read, *version);
    }

    fn is_row_correct(
        &self,
        read: &Read,
        index: usize,
        version: Version,
        row: Option<Row>,
    ) -> bool {
        let key = read.keys[index];
        let mut expected = self.replay.find_row(key, version);
        if let (Some(row_ids), Some(live_row)) = (&read.row_ids, expected) {
            match live_row.row_id {
                // The key has another row id at this version.
                Some(row_id) if row_id != row_ids[index] => expected = None,
                None if row.is_none() => return true,
                _ => {}
            }
        }
        match (expected, row) {
            (_, Some(row)) if !row.is_intact || row.key != key => false,
            _ if self.replay.is_uncertain(key) => true,
            (Some(expected), Some(row)) => {
                expected.value == Some(row.value)
                    && expected.row_id.is_none_or(|row_id| row_id == row.row_id)
            }
            (expected, row) => expected.is_none() && row.is_none(),
        }
    }

    fn check_recency(&mut self, read: &Read, version: Version) {
        let describe = |bound| {
            let Read { selector, node_id, started_s, finished_s, .. } = read;
            format!(
                "{selector:?} on node {node_id:?} from {started_s:.4} to {finished_s:.4} s gave version {version}; {bound}"
            )
        };
        let seen_version = match read.selector {
            VersionSelector::Pinned(_) => return,
            VersionSelector::Session { min_version } => min_version,
            VersionSelector::Latest => {
                let acknowledged_version =
                    self.acknowledgements.get_highest_version_before(read.started_s);
                let last_write = self.replay.landed_writes.range(..=version).next_back();
                let is_not_future =
                    last_write.is_none_or(|(_, write)| write.started_s <= read.finished_s);
                self.check_promise(
                    Rule::NonLinearizableLatest,
                    version >= acknowledged_version && is_not_future,
                    || describe(format!("version {acknowledged_version} was acknowledged before")),
                );
                self.answers.get_highest_version_before(read.started_s)
            }
        };
        self.check_promise(Rule::VersionRegression, version >= seen_version, || {
            describe(format!("version {seen_version} was seen before"))
        });
    }
}
