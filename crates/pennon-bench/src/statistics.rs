//! What the workers and the writers count. Requests belong to the second in which they were
//! scheduled, counted from the start of the measured period.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{check::Violations, deployment::ThreadTimes, latency::Latencies, workload::Workload};

/// Further errors are counted by their kind alone.
const MAX_ERROR_CAUSE_COUNT: usize = 16;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Second {
    pub counted: Latencies,
    /// Requests that touch a recovery window.
    pub recovery: Latencies,
    /// Correct answers, or acknowledged commits.
    pub success_count: u64,
    /// Failures outside recovery windows.
    pub failure_count: u64,
    /// Requests that failed or took over `pass.fetch_p99_ms`, recovery windows included.
    pub late_count: u64,
    /// The late fetches that were answered after a wait for a peer or the store.
    pub late_miss_count: u64,
}

impl Second {
    /// Whether over 1% of the fetches are late.
    pub fn is_degraded(&self) -> bool {
        100 * self.late_count > self.count_requests()
    }

    pub fn count_requests(&self) -> u64 {
        self.counted.get_count() + self.recovery.get_count()
    }

    pub fn merge_latencies(&self) -> Latencies {
        Latencies::merge_all([&self.counted, &self.recovery])
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Timing {
    pub scheduled_s: f64,
    pub finished_s: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestResult {
    Success,
    /// Not a failure, but infinitely slow.
    Stale,
    Failure,
}

/// The errors that have one cause. Times are counted from the start of the measured period.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ErrorGroup {
    pub count: u64,
    pub first_s: f64,
    pub last_s: f64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timeline {
    pub seconds: Vec<Second>,
    /// The errors of all phases, by their kind and their message with `#` for each number.
    pub errors: BTreeMap<String, ErrorGroup>,
}

impl Timeline {
    pub fn new(workload: &Workload) -> Self {
        let seconds = vec![Second::default(); workload.duration_s.ceil() as usize];
        Self { seconds, errors: BTreeMap::new() }
    }

    /// Returns whether the request belongs to the measured period.
    pub fn record_request(
        &mut self,
        workload: &Workload,
        timing: Timing,
        result: RequestResult,
    ) -> bool {
        let Some(second) = self.find_second(workload, timing) else { return false };
        let latency_s = match result {
            RequestResult::Success => timing.finished_s - timing.scheduled_s,
            RequestResult::Stale | RequestResult::Failure => f64::INFINITY,
        };
        second.success_count += u64::from(result != RequestResult::Failure);
        second.late_count += u64::from(latency_s * 1e3 > workload.pass.fetch_p99_ms);
        if workload.touches_recovery_window(timing.scheduled_s, timing.finished_s) {
            second.recovery.record_latency(latency_s);
        } else {
            second.counted.record_latency(latency_s);
            second.failure_count += u64::from(result == RequestResult::Failure);
        }
        true
    }

    fn find_second(&mut self, workload: &Workload, timing: Timing) -> Option<&mut Second> {
        let offset_s = timing.scheduled_s - workload.warmup_s;
        self.seconds.get_mut(offset_s as usize).filter(|_| offset_s >= 0.0)
    }

    pub fn record_miss(&mut self, workload: &Workload, timing: Timing) {
        let is_late = (timing.finished_s - timing.scheduled_s) * 1e3 > workload.pass.fetch_p99_ms;
        if let Some(second) = self.find_second(workload, timing) {
            second.late_miss_count += u64::from(is_late);
        }
    }

    pub fn record_error(&mut self, error: &pennon_core::Error, time_s: f64) {
        let mut message: Vec<_> = error
            .to_string()
            .chars()
            .map(|it| if it.is_ascii_digit() { '#' } else { it })
            .collect();
        message.dedup_by(|first, second| (*first, *second) == ('#', '#'));
        let cause = format!("{:?}: {}", error.kind, String::from_iter(message));
        self.add_errors(cause, ErrorGroup { count: 1, first_s: time_s, last_s: time_s });
    }

    fn add_errors(&mut self, mut cause: String, errors: ErrorGroup) {
        if self.errors.len() >= MAX_ERROR_CAUSE_COUNT && !self.errors.contains_key(&cause) {
            cause.truncate(cause.find(':').unwrap_or(cause.len()));
        }
        let group = self.errors.entry(cause).or_insert(ErrorGroup { count: 0, ..errors });
        group.count += errors.count;
        group.first_s = group.first_s.min(errors.first_s);
        group.last_s = group.last_s.max(errors.last_s);
    }

    pub fn merge_from(&mut self, other: Self) {
        self.seconds.resize(other.seconds.len(), Second::default());
        for (second, other_second) in self.seconds.iter_mut().zip(other.seconds) {
            second.counted.merge_from(&other_second.counted);
            second.recovery.merge_from(&other_second.recovery);
            second.success_count += other_second.success_count;
            second.failure_count += other_second.failure_count;
            second.late_count += other_second.late_count;
            second.late_miss_count += other_second.late_miss_count;
        }
        other.errors.into_iter().for_each(|(cause, errors)| self.add_errors(cause, errors));
    }

    pub fn sum_seconds(&self, get_count: impl Fn(&Second) -> u64) -> u64 {
        self.seconds.iter().map(get_count).sum()
    }
}

/// Counts cover the measured period unless they say otherwise.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FetchStatistics {
    pub latest_timeline: Timeline,
    pub pinned_timeline: Timeline,
    /// From the scheduled time to the start of the fetch.
    pub start_delays: Latencies,
    /// Of answered fetches, recovery windows included. A miss waited for a peer or the store.
    pub hit_latencies: Latencies,
    pub miss_latencies: Latencies,
    pub row_count: u64,
    pub absent_row_count: u64,
    pub byte_count: u64,
    /// In all phases.
    pub latest_count: u64,
    /// Latest answers without a commit acknowledged before they were sent, in all phases.
    pub non_linearizable_count: u64,
    pub scan_failure_count: u64,
    pub connection_count: u64,
    pub hedge_count: u64,
    pub retry_count: u64,
    pub thread_times: ThreadTimes,
    /// The width of the bounds on the coordinator's clock at the end.
    pub clock_uncertainty_s: f64,
    pub violations: Violations,
}

impl FetchStatistics {
    pub fn new(workload: &Workload) -> Self {
        let timeline = Timeline::new(workload);
        Self { latest_timeline: timeline.clone(), pinned_timeline: timeline, ..Self::default() }
    }

    pub fn select_timeline(&mut self, is_pinned: bool) -> &mut Timeline {
        if is_pinned { &mut self.pinned_timeline } else { &mut self.latest_timeline }
    }

    /// The timeline of all fetches.
    pub fn merge_timelines(&self) -> Timeline {
        let mut timeline = self.latest_timeline.clone();
        timeline.merge_from(self.pinned_timeline.clone());
        timeline
    }

    pub fn merge_from(&mut self, other: Self) {
        self.latest_timeline.merge_from(other.latest_timeline);
        self.pinned_timeline.merge_from(other.pinned_timeline);
        self.start_delays.merge_from(&other.start_delays);
        self.hit_latencies.merge_from(&other.hit_latencies);
        self.miss_latencies.merge_from(&other.miss_latencies);
        self.row_count += other.row_count;
        self.absent_row_count += other.absent_row_count;
        self.byte_count += other.byte_count;
        self.latest_count += other.latest_count;
        self.non_linearizable_count += other.non_linearizable_count;
        self.scan_failure_count += other.scan_failure_count;
        self.connection_count += other.connection_count;
        self.hedge_count += other.hedge_count;
        self.retry_count += other.retry_count;
        self.thread_times += other.thread_times;
        self.clock_uncertainty_s = self.clock_uncertainty_s.max(other.clock_uncertainty_s);
        self.violations.merge_from(other.violations);
    }
}

#[derive(Clone, Debug, Default)]
pub struct CommitStatistics {
    pub timeline: Timeline,
    pub conflict_count: u64,
    pub row_count: u64,
    /// The sum of the latencies and the number of commits of each writer.
    pub writer_totals: Vec<(f64, u64)>,
    /// In all phases.
    pub max_latency_s: f64,
    /// Commits that were given up, in all phases.
    pub failed_count: u64,
    /// The longest time without an acknowledgement while a commit was in flight.
    pub max_stall_s: f64,
    /// Appended and upserted rows.
    pub written_row_count: u64,
    pub maintenance_version_count: u64,
    pub violations: Violations,
}
