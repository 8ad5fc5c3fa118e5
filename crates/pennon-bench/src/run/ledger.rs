//! The coordinator's record of commits: it feeds the models, the checks and the workers.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use pennon_core::{Error, ErrorKind, TransactionId, Version};
use pennon_proto::catalog::VersionInfo;

use crate::{
    check::{CommitChecker, CommitOutcome, Decision, Rule, TableModel, Verdict, VersionChecker},
    clock::RunClock,
    generator::{CommitPlan, CommitPlanner, Generator},
    protocol::LoadedTable,
    statistics::{CommitStatistics, RequestResult, Timeline, Timing},
    workload::{Action, Operation},
};

/// The audit reads the ids of this many last commits, and of those this close to an event.
const AUDITED_COMMIT_COUNT: usize = 10_000;
const AUDITED_EVENT_DISTANCE_S: f64 = 15.0;
/// A table with no commit for this long is pinned at its last maintenance version instead, before
/// retention removes the acknowledged one.
const MAX_PIN_IDLE_S: f64 = 50.0;

/// One attempt of a commit.
pub struct Attempt<'a> {
    pub plan: &'a CommitPlan,
    pub transaction_id: TransactionId,
    pub base_version: Version,
    pub scheduled_s: f64,
    pub writer: usize,
}

pub struct Ledger {
    generator: Arc<Generator>,
    pub clock: RunClock,
    planner: CommitPlanner,
    pub models: Vec<TableModel>,
    /// The highest version of each table that an acknowledgement or a rejection has named.
    pub base_versions: Vec<Version>,
    pub version_checkers: Vec<VersionChecker>,
    commit_checker: CommitChecker,
    next_index: u64,
    /// The start time of each commit in flight, by index.
    start_times: BTreeMap<u64, f64>,
    last_acknowledgement_s: f64,
    unsent_outcomes: Vec<CommitOutcome>,
    /// The decisions before this time have been checked.
    checked_watermark_s: f64,
    last_commits: VecDeque<CommitPlan>,
    commits_near_events: Vec<CommitPlan>,
    pub statistics: CommitStatistics,
}

impl Ledger {
    /// `head_versions` may be above the loaded versions, by maintenance.
    pub fn new(
        generator: Arc<Generator>,
        clock: RunClock,
        tables: &[LoadedTable],
        head_versions: &[Version],
    ) -> Self {
        let loaded_versions: Vec<_> = tables.iter().map(|table| table.version).collect();
        let version_checkers = head_versions.iter().enumerate();
        Self {
            clock,
            planner: CommitPlanner::new(generator.clone()),
            models: TableModel::build_models(&generator, &loaded_versions),
            base_versions: loaded_versions,
            version_checkers: version_checkers
                .map(|(table, &version)| VersionChecker::new(format!("table {table}"), version))
                .collect(),
            commit_checker: CommitChecker::default(),
            next_index: 0,
            start_times: BTreeMap::new(),
            last_acknowledgement_s: 0.0,
            unsent_outcomes: Vec::new(),
            checked_watermark_s: f64::NEG_INFINITY,
            last_commits: VecDeque::new(),
            commits_near_events: Vec::new(),
            statistics: CommitStatistics {
                timeline: Timeline::new(&generator.workload),
                writer_totals: vec![(0.0, 0); generator.workload.write.writers as usize],
                ..CommitStatistics::default()
            },
            generator,
        }
    }

    pub fn begin_commit(&mut self, scheduled_s: f64) -> CommitPlan {
        let plan = self.planner.plan_commit(self.next_index, scheduled_s);
        self.start_times.insert(self.next_index, self.clock.get_time_s());
        self.next_index += 1;
        plan
    }

    /// Every commit that started before this time has its outcome.
    pub fn get_watermark_s(&self) -> f64 {
        self.start_times
            .first_key_value()
            .map_or_else(|| self.clock.get_time_s(), |(_, start_s)| *start_s)
    }

    fn record_decision(&mut self, attempt: &Attempt, verdict: Verdict) {
        let (plan, base_version) = (attempt.plan.clone(), attempt.base_version);
        if let Verdict::Accepted(version) | Verdict::Conflict(Some(version)) = verdict {
            let highest_version = &mut self.base_versions[plan.table as usize];
            *highest_version = version.max(*highest_version);
        }
        let received_s = self.clock.get_time_s();
        self.commit_checker.push_decision(Decision { plan, base_version, verdict, received_s });
    }

    pub fn record_error(&mut self, attempt: &Attempt, error: &Error) {
        let measured_s = self.clock.get_time_s() - self.generator.workload.warmup_s;
        if error.kind == ErrorKind::Conflict {
            self.statistics.conflict_count += u64::from(measured_s >= 0.0);
            let winner = error.conflict.as_ref().map(|conflict| conflict.winning_version);
            return self.record_decision(attempt, Verdict::Conflict(winner));
        }
        self.statistics.timeline.record_error(error, measured_s);
        let rule = match error.kind {
            // Only this commit appends these ids.
            ErrorKind::DuplicateKey => Rule::NotExactlyOnce,
            kind if kind.is_retryable() => return,
            _ => Rule::UnexpectedError,
        };
        self.statistics
            .violations
            .record_violation(rule, || format!("{:?}: {error}", attempt.plan));
    }

    /// `version` is `None` if the writer has given up.
    pub fn finish_commit(&mut self, attempt: &Attempt, version: Option<Version>) {
        let (generator, finished_s) = (self.generator.clone(), self.clock.get_time_s());
        let (workload, plan) = (&generator.workload, attempt.plan);
        let waiting_since_s = self.get_watermark_s().max(self.last_acknowledgement_s);
        self.start_times.remove(&plan.index);
        let (statistics, checker) =
            (&mut self.statistics, &mut self.version_checkers[plan.table as usize]);
        let timing = Timing { scheduled_s: attempt.scheduled_s, finished_s };
        let latency_s = finished_s - attempt.scheduled_s;
        statistics.max_latency_s = latency_s.max(statistics.max_latency_s);
        statistics.max_stall_s = statistics.max_stall_s.max(finished_s - waiting_since_s);
        if let Some(version) = version {
            self.last_acknowledgement_s = finished_s;
            if statistics.timeline.record_request(workload, timing, RequestResult::Success) {
                statistics.row_count += plan.ids.len() as u64;
                let (total_latency_s, commit_count) = &mut statistics.writer_totals[attempt.writer];
                (*total_latency_s, *commit_count) =
                    (*total_latency_s + latency_s, *commit_count + 1);
                if plan.operation != Operation::Delete {
                    statistics.written_row_count += plan.ids.len() as u64;
                }
            }
            let is_leader_cut_off = [Action::PauseLeader, Action::IsolateLeader]
                .into_iter()
                .any(|action| workload.find_active_event(action, finished_s).is_some());
            checker.record_acknowledgement(
                version,
                attempt.transaction_id,
                is_leader_cut_off,
                &mut statistics.violations,
            );
            self.record_decision(attempt, Verdict::Accepted(version));
            self.retain_for_audit(plan, finished_s);
        } else {
            statistics.failed_count += 1;
            statistics.timeline.record_request(workload, timing, RequestResult::Failure);
            checker.record_unknown_outcome(attempt.transaction_id);
        }
        self.publish_outcome(CommitOutcome { plan: plan.clone(), version, finished_s });
    }

    fn publish_outcome(&mut self, outcome: CommitOutcome) {
        self.models[outcome.plan.table as usize].apply_outcome(&outcome, self.checked_watermark_s);
        self.unsent_outcomes.push(outcome);
    }

    fn retain_for_audit(&mut self, plan: &CommitPlan, finished_s: f64) {
        let workload = &self.generator.workload;
        let mut start_times =
            workload.events.iter().map(|event| workload.get_event_interval(event).start);
        if start_times.any(|start_s| (finished_s - start_s).abs() <= AUDITED_EVENT_DISTANCE_S) {
            self.commits_near_events.push(plan.clone());
        }
        if self.last_commits.len() == AUDITED_COMMIT_COUNT {
            self.last_commits.pop_front();
        }
        self.last_commits.push_back(plan.clone());
    }

    /// The ids that the audit reads, by table.
    pub fn list_audited_ids(&self) -> Vec<Vec<u64>> {
        let mut table_ids = vec![Vec::new(); self.models.len()];
        for plan in self.last_commits.iter().chain(&self.commits_near_events) {
            table_ids[plan.table as usize].extend(&plan.ids);
        }
        for ids in &mut table_ids {
            ids.sort_unstable();
            ids.dedup();
        }
        table_ids
    }

    /// Runs the checks that are due, and returns the new outcomes with the watermark.
    pub fn take_outcomes(&mut self) -> (Vec<CommitOutcome>, f64) {
        let watermark_s = self.get_watermark_s();
        self.commit_checker.check_decisions(
            &self.models,
            watermark_s,
            &mut self.statistics.violations,
        );
        self.checked_watermark_s = watermark_s;
        (std::mem::take(&mut self.unsent_outcomes), watermark_s)
    }

    /// The watermark must have passed the time at which `versions` arrived. With `is_final`, no
    /// commit was acknowledged after the list was requested.
    pub fn check_version_list(
        &mut self,
        table: u32,
        versions: &[VersionInfo],
        horizon_ms: u64,
        is_final: bool,
    ) {
        let checker = &mut self.version_checkers[table as usize];
        let head_version =
            versions.last().map_or(checker.get_checked_version(), |last| last.version);
        let violations = &mut self.statistics.violations;
        match is_final {
            true => checker.check_final_list(versions, horizon_ms, violations),
            false => checker.check_version_list(versions, head_version, horizon_ms, violations),
        }

        let (model, finished_s) = (&self.models[table as usize], self.clock.get_time_s());
        let idle_version = model.get_highest_version_at(finished_s - MAX_PIN_IDLE_S);
        if finished_s >= MAX_PIN_IDLE_S
            && idle_version == model.get_highest_version()
            && idle_version < head_version
        {
            let plan = CommitPlan {
                index: 0,
                table,
                operation: Operation::Append,
                ids: Default::default(),
            };
            self.publish_outcome(CommitOutcome { plan, version: Some(head_version), finished_s });
        }
    }
}
