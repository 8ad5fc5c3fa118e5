//! The result of a history check.

use std::{collections::BTreeMap, fmt};

use pennon_core::ErrorKind;
use serde::Serialize;

use super::{
    faults::{Fault, FaultKind},
    promises::{Findings, PROMISES, check_table},
    record::TableRecord,
    replay::{Replay, count_compactions},
};
use crate::check::{Rule, Violations};

#[derive(Serialize)]
pub struct PromiseReport {
    pub rule: Rule,
    pub statement: &'static str,
    pub check_count: u64,
    pub violation_count: u64,
}

#[derive(Default, Serialize)]
pub struct HistoryReport {
    pub passed: bool,
    pub violation_count: u64,
    pub promises: Vec<PromiseReport>,
    pub violations: Violations,
    /// Crashes, and failures to recover after the faults.
    pub service_errors: Vec<String>,
    pub acknowledged_count: u64,
    pub rejected_count: u64,
    /// Writes that got no final answer and that are in no version list.
    pub unknown_count: u64,
    /// Keys that those writes exclude from the checks.
    pub unchecked_key_count: u64,
    pub read_count: u64,
    /// Reads of versions that retention had removed.
    pub expired_read_count: u64,
    pub compaction_count: u64,
    /// By cleanup, on a local cluster.
    pub deleted_object_count: Option<u64>,
    pub transient_error_counts: BTreeMap<String, u64>,
    /// The longest time between two acknowledgements.
    pub max_stall_s: f64,
    /// The longest time from a fault to the acknowledgement of a commit that started after it,
    /// among the faults that overlap no other.
    pub max_resumption_s: BTreeMap<FaultKind, f64>,
    pub faults: Vec<Fault>,
}

impl HistoryReport {
    pub(super) fn new(
        records: &[TableRecord],
        faults: Vec<Fault>,
        service_errors: Vec<String>,
    ) -> Self {
        let mut report = Self { service_errors, faults, ..Self::default() };
        let quorum_losses = report.faults.iter().filter(|fault| fault.is_quorum_loss());
        let quorum_losses: Vec<_> = quorum_losses.map(|fault| fault.interval_s.clone()).collect();
        let mut findings = Findings::default();
        for record in records {
            let replay = Replay::new(record);
            check_table(record, &replay, &quorum_losses, &mut findings);
            report.rejected_count +=
                record.writes.iter().filter_map(|write| write.find_rejection()).count() as u64;
            report.unknown_count += replay.unknown_write_count;
            report.unchecked_key_count += replay.count_uncertain_keys();
            report.read_count += record.reads.len() as u64;
            let errors = record.reads.iter().filter_map(|read| read.answer.as_ref().err());
            report.expired_read_count +=
                errors.filter(|error| error.kind == ErrorKind::VersionNotFound).count() as u64;
            report.compaction_count += count_compactions(record);
        }
        report.measure_availability(records);
        report.promises.extend(PROMISES.map(|(rule, statement)| PromiseReport {
            rule,
            statement,
            check_count: findings.check_counts.get(&rule).copied().unwrap_or(0),
            violation_count:
                findings.violations.0.get(&rule).map_or(0, |violations| violations.count),
        }));
        report.violation_count = findings.violations.count_violations();
        report.violations = findings.violations;
        report.passed = report.violation_count == 0 && report.service_errors.is_empty();
        report
    }

    fn measure_availability(&mut self, records: &[TableRecord]) {
        let writes = records.iter().flat_map(|record| &record.writes);
        let mut commits: Vec<(f64, f64)> = writes
            .filter_map(|write| Some((write.started_s, write.find_acknowledgement()?.0)))
            .collect();
        commits.sort_by(|first, second| first.1.total_cmp(&second.1));
        self.acknowledged_count = commits.len() as u64;
        self.max_stall_s = commits.windows(2).map(|pair| pair[1].1 - pair[0].1).fold(0.0, f64::max);
        for fault in self.faults.iter().filter(|fault| !fault.is_quorum_loss()) {
            let start_s = fault.interval_s.start;
            let Some(&(_, resumed_s)) = commits.iter().find(|(started_s, _)| *started_s > start_s)
            else {
                continue;
            };
            let is_overlapping = |other: &&Fault| {
                other.interval_s.start <= resumed_s && start_s <= other.interval_s.end
            };
            if self.faults.iter().filter(is_overlapping).count() == 1 {
                let max_s = self.max_resumption_s.entry(fault.kind).or_default();
                *max_s = max_s.max(resumed_s - start_s);
            }
        }
    }
}

impl fmt::Display for HistoryReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{:>10} {:>10}  promise", "checks", "violations")?;
        for PromiseReport { statement, check_count, violation_count, .. } in &self.promises {
            writeln!(formatter, "{check_count:>10} {violation_count:>10}  {statement}")?;
        }
        writeln!(
            formatter,
            "writes: {} acknowledged, {} rejected, {} unknown ({} keys unchecked); {} compactions",
            self.acknowledged_count,
            self.rejected_count,
            self.unknown_count,
            self.unchecked_key_count,
            self.compaction_count
        )?;
        writeln!(
            formatter,
            "reads: {} answered, {} of them for expired versions",
            self.read_count, self.expired_read_count
        )?;
        if let Some(count) = self.deleted_object_count {
            writeln!(formatter, "cleanup deleted {count} objects")?;
        }
        writeln!(formatter, "retryable errors: {:?}", self.transient_error_counts)?;
        writeln!(
            formatter,
            "longest stall {:.2} s; seconds until commits resumed: {:.2?}",
            self.max_stall_s, self.max_resumption_s
        )?;
        self.violations.fmt(formatter)?;
        for error in &self.service_errors {
            writeln!(formatter, "ERROR {error}")?;
        }
        write!(
            formatter,
            "{} history: {} commits, {} reads, {} injected faults, {} violations, {} errors",
            if self.passed { "PASS" } else { "FAIL" },
            self.acknowledged_count,
            self.read_count,
            self.faults.len(),
            self.violation_count,
            self.service_errors.len()
        )
    }
}
