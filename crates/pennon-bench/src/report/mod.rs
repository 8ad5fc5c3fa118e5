//! The report of one run, and its pass criteria.

mod chart;
mod criteria;
mod degradation;
mod overview;
mod series;
mod text;

use std::collections::BTreeMap;

pub use criteria::MAX_START_DELAY_SHARE;
use degradation::{Degradation, DegradedSecond, EventReport, list_seconds_of};
use serde::Serialize;
pub use series::Point;

use crate::{
    check::{Rule, Violations},
    deployment::{NodeRole, Sample, describe_hardware},
    latency::{Latencies, LatencySummary},
    protocol::ReadOptions,
    statistics::{CommitStatistics, ErrorGroup, FetchStatistics, Timeline},
    workload::Workload,
};

/// The length of the periods in each of which the fetch p99 must pass, and their fewest fetches.
const WINDOW_S: usize = 10;
const MIN_WINDOW_FETCH_COUNT: u64 = 1000;

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Topology {
    pub catalog_node_count: usize,
    pub cache_node_count: usize,
    pub worker_count: usize,
    pub writer_client_count: usize,
}

/// Everything that a run has recorded.
#[derive(Default)]
pub struct Measurements {
    pub topology: Topology,
    pub load_s: f64,
    pub preload_s: f64,
    pub fetches: FetchStatistics,
    pub commits: CommitStatistics,
    /// From the start of loading until the last request has finished.
    pub samples: Vec<Sample>,
    /// At the start and at the end of the measured period.
    pub period_samples: [Sample; 2],
    pub coordinator_cpu_s: f64,
    pub audited_row_count: u64,
    /// Crashes, and an audit that is incomplete.
    pub service_errors: Vec<String>,
    /// Planned work that has missed its limit.
    pub event_failures: Vec<String>,
}

/// Rates and counts cover the measured period. An infinite or unknown figure is `null` in JSON.
#[derive(Serialize)]
pub struct Report {
    pub workload: String,
    pub passed: bool,
    /// Whether there was no violation and no crash, and the audit checked every version.
    pub is_correct: bool,
    /// The criteria that the run has missed.
    pub failures: Vec<String>,
    /// The criteria whose figures could not be measured.
    pub not_checked: Vec<String>,
    /// Whether the hypervisor took more than half a core on average.
    pub is_disturbed: bool,
    /// A disturbed run that missed only latency limits counts neither as a pass nor as a miss.
    pub is_inconclusive: bool,
    pub fetches_per_s: f64,
    /// The three p99s leave out recovery windows and the degraded seconds of events.
    pub fetch_p99_ms: f64,
    pub latest_p99_ms: f64,
    pub pinned_p99_ms: f64,
    /// All degraded seconds, and those that belong to no event.
    pub degraded_s: usize,
    pub noise_degraded_s: usize,
    pub noise_seconds: Vec<DegradedSecond>,
    pub commits_per_s: f64,
    pub commit_p99_ms: f64,
    pub fetches_per_cpu_s: f64,
    pub store_reads_per_s: f64,
    pub store_writes_per_s: f64,
    pub violation_count: u64,
    pub violations: Violations,
    pub hardware: String,
    #[serde(flatten)]
    pub topology: Topology,
    pub load_s: f64,
    pub preload_s: f64,
    pub fetches: FetchReport,
    pub commits: CommitReport,
    pub resources: ResourceReport,
    /// `None` unless the bench runs the store simulator.
    pub store: Option<StoreReport>,
    pub events: Vec<EventReport>,
    pub series: Vec<Point>,
}

#[derive(Serialize)]
pub struct RequestReport {
    pub offered_per_s: f64,
    pub latency: LatencySummary,
    pub recovery_latency: LatencySummary,
    /// The requests outside recovery windows, and the failures among them.
    pub counted_request_count: u64,
    pub failure_count: u64,
    /// By cause, in all phases.
    pub errors: BTreeMap<String, ErrorGroup>,
}

#[derive(Serialize)]
pub struct FetchReport {
    #[serde(flatten)]
    pub requests: RequestReport,
    /// For each 10 s. `None` with fewer than 1,000 counted fetches.
    pub window_p99_ms: Vec<Option<f64>>,
    pub rows_per_s: f64,
    pub bytes_per_s: f64,
    pub absent_row_share: f64,
    pub connection_count: u64,
    /// Recovery windows included.
    pub pinned_latency: LatencySummary,
    /// Of answered fetches, recovery windows included.
    pub hit_latency: LatencySummary,
    pub miss_latency: LatencySummary,
    pub start_delay: LatencySummary,
    pub hedge_count: u64,
    /// Attempts after `Overloaded`.
    pub retry_count: u64,
    pub scan_failure_count: u64,
    /// In all phases.
    pub latest_count: u64,
    pub non_linearizable_count: u64,
    pub clock_uncertainty_ms: f64,
}

#[derive(Serialize)]
pub struct CommitReport {
    #[serde(flatten)]
    pub requests: RequestReport,
    pub rows_per_s: f64,
    pub conflict_count: u64,
    /// In all phases.
    pub max_latency_ms: f64,
    pub max_stall_ms: f64,
    pub given_up_count: u64,
    pub median_writer_mean_ms: f64,
    pub slowest_writer_mean_ms: f64,
    pub maintenance_version_count: u64,
    pub audited_row_count: u64,
    pub election_count: Option<u64>,
}

#[derive(Serialize)]
pub struct ResourceReport {
    pub service_cores: f64,
    /// The mean number of busy cores of each node.
    pub node_cores: BTreeMap<String, f64>,
    pub leader_id: Option<u64>,
    pub client_cpu_us_per_fetch: f64,
    pub worker_cores: f64,
    pub coordinator_cores: f64,
    /// The mean number of workers that were ready to run but had no core.
    pub waiting_worker_count: f64,
    /// All processes of the coordinator's machine, and the time that its hypervisor took.
    pub machine_cores: f64,
    pub stolen_cores: f64,
    /// The classes of local threads, the busiest first.
    pub threads: Vec<ThreadReport>,
    pub peak_ram_bytes: Option<u64>,
    /// Each node's share at the time of the peak.
    pub node_ram_bytes: BTreeMap<String, u64>,
    pub ram_budget_bytes: u64,
    pub peak_cache_disk_bytes: Option<u64>,
    pub disk_budget_bytes: u64,
    pub peak_catalog_disk_bytes: Option<u64>,
    /// At the start and at the end of the measured period.
    pub fragment_counts: [Option<u64>; 2],
}

#[derive(Serialize)]
pub struct ThreadReport {
    pub class: String,
    pub cores: f64,
    /// The mean number of threads that were ready to run but had no core.
    pub waiting_count: f64,
    pub wakes_per_s: f64,
}

#[derive(Serialize)]
pub struct StoreReport {
    pub read_count: u64,
    pub write_count: u64,
    pub throttled_count: u64,
    pub read_bytes: u64,
    pub written_bytes: u64,
    pub writes_per_commit: f64,
    /// Bytes sent to the store over the bytes of appended and upserted rows.
    pub write_amplification: f64,
    pub stored_bytes: u64,
}

impl RequestReport {
    fn new<'a>(
        timeline: &Timeline,
        counted_latencies: impl IntoIterator<Item = &'a Latencies>,
        duration_s: f64,
    ) -> Self {
        let latency = Latencies::merge_all(counted_latencies).summarize_latencies();
        let counted_request_count = timeline.sum_seconds(|second| second.counted.get_count());
        let recovery_latency =
            Latencies::merge_all(timeline.seconds.iter().map(|second| &second.recovery))
                .summarize_latencies();
        Self {
            offered_per_s: (counted_request_count + recovery_latency.count) as f64 / duration_s,
            counted_request_count,
            latency,
            recovery_latency,
            failure_count: timeline.sum_seconds(|second| second.failure_count),
            errors: timeline.errors.clone(),
        }
    }
}

impl FetchReport {
    /// `timeline` has all fetches.
    fn new(
        statistics: &FetchStatistics,
        timeline: &Timeline,
        degradation: &Degradation,
        duration_s: f64,
    ) -> Self {
        let counted_latencies = degradation.list_counted_latencies(timeline);
        let pinned_seconds = statistics.pinned_timeline.seconds.iter();
        let pinned_latencies =
            Latencies::merge_all(pinned_seconds.flat_map(|it| [&it.counted, &it.recovery]));
        let windows = counted_latencies.chunks(WINDOW_S).map(|seconds| {
            let latencies = Latencies::merge_all(seconds.iter().copied().flatten());
            (latencies.get_count() >= MIN_WINDOW_FETCH_COUNT)
                .then(|| latencies.get_quantile_ms(0.99))
        });
        Self {
            requests: RequestReport::new(
                timeline,
                counted_latencies.iter().copied().flatten(),
                duration_s,
            ),
            window_p99_ms: windows.collect(),
            rows_per_s: statistics.row_count as f64 / duration_s,
            bytes_per_s: statistics.byte_count as f64 / duration_s,
            absent_row_share: statistics.absent_row_count as f64
                / statistics.row_count.max(1) as f64,
            connection_count: statistics.connection_count,
            pinned_latency: pinned_latencies.summarize_latencies(),
            hit_latency: statistics.hit_latencies.summarize_latencies(),
            miss_latency: statistics.miss_latencies.summarize_latencies(),
            start_delay: statistics.start_delays.summarize_latencies(),
            hedge_count: statistics.hedge_count,
            retry_count: statistics.retry_count,
            scan_failure_count: statistics.scan_failure_count,
            latest_count: statistics.latest_count,
            non_linearizable_count: statistics.non_linearizable_count,
            clock_uncertainty_ms: statistics.clock_uncertainty_s * 1e3,
        }
    }
}

impl CommitReport {
    fn new(measurements: &Measurements, duration_s: f64) -> Self {
        let statistics = &measurements.commits;
        let writer_totals = statistics.writer_totals.iter().filter(|(_, count)| *count > 0);
        let mut means_ms: Vec<f64> =
            writer_totals.map(|(total_s, count)| total_s * 1e3 / *count as f64).collect();
        means_ms.sort_by(f64::total_cmp);
        let counted_latencies = statistics.timeline.seconds.iter().map(|second| &second.counted);
        let mut terms = measurements.samples.iter().filter_map(|sample| Some(sample.leader?.1));
        Self {
            requests: RequestReport::new(&statistics.timeline, counted_latencies, duration_s),
            rows_per_s: statistics.row_count as f64 / duration_s,
            conflict_count: statistics.conflict_count,
            max_latency_ms: statistics.max_latency_s * 1e3,
            max_stall_ms: statistics.max_stall_s * 1e3,
            given_up_count: statistics.failed_count,
            median_writer_mean_ms: means_ms.get(means_ms.len() / 2).copied().unwrap_or(0.0),
            slowest_writer_mean_ms: means_ms.last().copied().unwrap_or(0.0),
            maintenance_version_count: statistics.maintenance_version_count,
            audited_row_count: measurements.audited_row_count,
            election_count: terms
                .next()
                .map(|first_term| terms.max().unwrap_or(0).saturating_sub(first_term)),
        }
    }
}

impl ThreadReport {
    fn list_classes(measurements: &Measurements, duration_s: f64) -> Vec<Self> {
        let [start, end] = &measurements.period_samples;
        let classes = end.threads.iter().map(|(class, end_times)| {
            (class.as_str(), *end_times - start.threads.get(class).copied().unwrap_or_default())
        });
        let classes = classes.chain([("workers", measurements.fetches.thread_times)]);
        let mut reports = Vec::from_iter(classes.map(|(class, times)| Self {
            class: class.to_owned(),
            cores: times.cpu_s / duration_s,
            waiting_count: times.run_queue_s / duration_s,
            wakes_per_s: times.wake_count / duration_s,
        }));
        reports.sort_by(|first, second| second.cores.total_cmp(&first.cores));
        reports
    }
}

impl ResourceReport {
    fn new(workload: &Workload, measurements: &Measurements, fetch_count: u64) -> Self {
        let ([start, end], duration_s) = (&measurements.period_samples, workload.duration_s);
        let samples = || measurements.samples.iter().chain([start, end]);
        let find_peak_disk_bytes = |role| {
            let is_measured =
                |sample: &&Sample| sample.nodes.values().any(|node| node.role == role);
            samples().filter(is_measured).map(|sample| sample.sum_disk_bytes(role)).max()
        };
        let ram_peak = samples().max_by_key(|sample| sample.sum_ram_bytes()).unwrap_or(end);
        let worker_times = measurements.fetches.thread_times;
        let node_cores = end.nodes.iter().map(|(label, node)| {
            let start_cpu_s = start.nodes.get(label).map_or(0.0, |node| node.cpu_s);
            (label.clone(), (node.cpu_s - start_cpu_s) / duration_s)
        });
        let node_count = measurements.topology.cache_node_count.max(1) as u64;
        let raise_budget = |size_bytes: u64| {
            size_bytes + size_bytes / node_count * workload.count_added_cache_nodes() as u64
        };
        Self {
            service_cores: (end.sum_service_cpu_s() - start.sum_service_cpu_s()) / duration_s,
            node_cores: node_cores.collect(),
            leader_id: end.leader.map(|(leader_id, _)| leader_id.0),
            client_cpu_us_per_fetch: worker_times.cpu_s * 1e6 / fetch_count as f64,
            worker_cores: worker_times.cpu_s / duration_s,
            coordinator_cores: measurements.coordinator_cpu_s / duration_s,
            waiting_worker_count: worker_times.run_queue_s / duration_s,
            machine_cores: (end.machine.busy_s - start.machine.busy_s) / duration_s,
            stolen_cores: (end.machine.stolen_s - start.machine.stolen_s) / duration_s,
            threads: ThreadReport::list_classes(measurements, duration_s),
            peak_ram_bytes: Some(ram_peak.sum_ram_bytes()).filter(|size_bytes| *size_bytes > 0),
            node_ram_bytes: ram_peak
                .nodes
                .iter()
                .map(|(label, node)| (label.clone(), node.ram_bytes))
                .collect(),
            ram_budget_bytes: raise_budget(workload.get_ram_budget_bytes()),
            peak_cache_disk_bytes: find_peak_disk_bytes(NodeRole::Cache),
            disk_budget_bytes: raise_budget(workload.get_disk_budget_bytes()),
            peak_catalog_disk_bytes: find_peak_disk_bytes(NodeRole::Catalog),
            fragment_counts: [start, end].map(|sample| Some(sample.backlog?.fragment_count)),
        }
    }
}

impl StoreReport {
    fn new(workload: &Workload, measurements: &Measurements, commit_count: u64) -> Option<Self> {
        let (start, end) =
            (measurements.period_samples[0].store?, measurements.period_samples[1].store?);
        let (write_count, written_bytes) =
            (end.write_count - start.write_count, end.written_bytes - start.written_bytes);
        let row_bytes =
            measurements.commits.written_row_count as f64 * workload.get_mean_row_bytes();
        Some(Self {
            read_count: end.read_count - start.read_count,
            write_count,
            throttled_count: end.throttled_read_count + end.throttled_write_count
                - (start.throttled_read_count + start.throttled_write_count),
            read_bytes: end.read_bytes - start.read_bytes,
            written_bytes,
            writes_per_commit: write_count as f64 / commit_count as f64,
            write_amplification: written_bytes as f64 / row_bytes,
            stored_bytes: end.stored_bytes,
        })
    }
}

impl Report {
    pub fn new(
        name: String,
        read_options: ReadOptions,
        workload: &Workload,
        measurements: Measurements,
    ) -> Self {
        let duration_s = workload.duration_s;
        let FetchStatistics { latest_timeline, pinned_timeline, .. } = &measurements.fetches;
        let fetch_timeline = measurements.fetches.merge_timelines();
        let degradation = Degradation::new(workload, &fetch_timeline, pinned_timeline);
        let [latest_p99_ms, pinned_p99_ms] = [latest_timeline, pinned_timeline].map(|timeline| {
            let latencies = degradation.list_counted_latencies(timeline);
            Latencies::merge_all(latencies.into_iter().flatten()).get_quantile_ms(0.99)
        });
        let [fetch_count, commit_count] = [&fetch_timeline, &measurements.commits.timeline]
            .map(|timeline| timeline.sum_seconds(|second| second.success_count));
        let (fetches, commits) = (
            FetchReport::new(&measurements.fetches, &fetch_timeline, &degradation, duration_s),
            CommitReport::new(&measurements, duration_s),
        );
        let resources = ResourceReport::new(workload, &measurements, fetch_count);
        let store = StoreReport::new(workload, &measurements, commit_count);
        let get_store_rate = |get_count: fn(&StoreReport) -> u64| {
            store.as_ref().map_or(f64::NAN, |store| get_count(store) as f64 / duration_s)
        };
        let mut violations = measurements.fetches.violations.clone();
        violations.merge_from(measurements.commits.violations.clone());
        if !read_options.session && fetches.non_linearizable_count > 0 {
            violations.0.entry(Rule::NonLinearizableLatest).or_default().count +=
                fetches.non_linearizable_count;
        }
        let noise_seconds = list_seconds_of(&degradation.seconds, None);
        let mut report = Self {
            workload: name,
            passed: false,
            is_correct: violations.count_violations() == 0
                && measurements.service_errors.is_empty(),
            failures: [&measurements.service_errors[..], &measurements.event_failures].concat(),
            not_checked: Vec::new(),
            is_disturbed: resources.stolen_cores > criteria::MAX_STOLEN_CORES,
            is_inconclusive: false,
            fetches_per_s: fetch_count as f64 / duration_s,
            fetch_p99_ms: fetches.requests.latency.p99_ms,
            latest_p99_ms,
            pinned_p99_ms,
            degraded_s: degradation.seconds.len(),
            noise_degraded_s: noise_seconds.len(),
            noise_seconds,
            commits_per_s: commit_count as f64 / duration_s,
            commit_p99_ms: commits.requests.latency.p99_ms,
            fetches_per_cpu_s: fetch_count as f64 / (resources.service_cores * duration_s),
            store_reads_per_s: get_store_rate(|store| store.read_count),
            store_writes_per_s: get_store_rate(|store| store.write_count),
            violation_count: violations.count_violations(),
            violations,
            hardware: describe_hardware(),
            topology: measurements.topology,
            load_s: measurements.load_s,
            preload_s: measurements.preload_s,
            fetches,
            commits,
            resources,
            store,
            events: degradation.report_events(workload),
            series: series::build_series(&measurements, &fetch_timeline),
        };
        let assessment = criteria::assess_report(&report, &workload.pass);
        report.failures.extend(assessment.failures);
        report.not_checked = assessment.not_checked;
        report.passed = report.failures.is_empty();
        report.is_inconclusive = report.is_disturbed
            && !report.passed
            && report.failures.len() == assessment.latency_failure_count;
        report
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A run of 60 s on a cluster whose resources are unknown.
    fn summarize_run(stolen_s: f64, max_commit_latency_s: f64, given_up_count: u64) -> String {
        let mut measurements = Measurements::default();
        measurements.period_samples[1].machine.stolen_s = stolen_s;
        measurements.commits.max_latency_s = max_commit_latency_s;
        measurements.commits.failed_count = given_up_count;
        let report =
            Report::new("w".into(), ReadOptions::default(), &Workload::default(), measurements);
        report.format_summary()
    }

    #[test]
    fn disturbed_run_that_misses_only_latencies_is_neither_a_pass_nor_a_miss() {
        assert!(summarize_run(31.0, 6.0, 0).starts_with("DISTURBED"));
        assert!(summarize_run(29.0, 6.0, 0).starts_with("FAIL"));
        assert!(summarize_run(31.0, 6.0, 1).starts_with("FAIL"));
        assert!(summarize_run(31.0, 1.0, 0).starts_with("PASS"));
    }

    #[test]
    fn overview_of_a_long_run_that_misses_every_latency_fits_the_last_2000_characters() {
        let workload = Workload { duration_s: 1800.0, ..Workload::default() };
        let mut measurements = Measurements::default();
        measurements.commits.timeline = Timeline::new(&workload);
        measurements.fetches = FetchStatistics::new(&workload);
        for second in &mut measurements.fetches.latest_timeline.seconds {
            (0..100).for_each(|_| second.counted.record_latency(0.9));
        }
        for index in 0..50 {
            let times =
                crate::deployment::ThreadTimes { cpu_s: 2e4, run_queue_s: 2e4, wake_count: 1e8 };
            measurements.period_samples[1]
                .threads
                .insert(format!("cache/background{index}"), times);
        }
        let text =
            Report::new("w".into(), ReadOptions::default(), &workload, measurements).to_string();
        let overview = &text[text.find("overview").unwrap()..];
        assert!(overview.len() < 1700, "{overview}");
    }

    #[test]
    fn unmeasured_figures_are_reported_as_not_checked() {
        assert!(summarize_run(0.0, 1.0, 0).ends_with("; not checked: RAM MB, cache disk MB"));
    }
}
