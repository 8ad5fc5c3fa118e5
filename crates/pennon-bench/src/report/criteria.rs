//! The pass criteria of `workloads/README.md`.

use super::Report;
use crate::workload::Pass;

const MAX_FAILED_FETCH_SHARE: f64 = 1e-4;
/// The generator's p99 start delay may be at most this share of `fetch_p99_ms`.
pub const MAX_START_DELAY_SHARE: f64 = 0.2;
/// The blocks of the files that a cache node keeps without a disk tier, such as a lock.
const DISK_SLACK_BYTES: u64 = 1 << 20;
/// A run is disturbed if the hypervisor takes more cores than this on average.
pub(super) const MAX_STOLEN_CORES: f64 = 0.5;

/// The comparison of a run's figures with their limits.
#[derive(Default)]
pub(super) struct Assessment {
    pub failures: Vec<String>,
    /// How many of `failures` are latencies.
    pub latency_failure_count: usize,
    /// The figures that have a limit and could not be measured.
    pub not_checked: Vec<String>,
}

impl Assessment {
    /// `value` is NaN if it could not be measured.
    fn check_limit(&mut self, name: &str, value: f64, limit: f64, is_limit_allowed: bool) {
        if value.is_nan() && limit.is_finite() {
            self.not_checked.push(name.to_owned());
        } else if value > limit || (value == limit && !is_limit_allowed) {
            let (value, limit) = (format_number(value), format_number(limit));
            self.failures.push(format!("{name} {value} (limit {limit})"));
        }
    }
}

pub(super) fn assess_report(report: &Report, pass: &Pass) -> Assessment {
    let Report { fetches, commits, resources, .. } = report;
    let mut assessment = Assessment::default();
    let worst_window_p99_ms = fetches.window_p99_ms.iter().flatten().copied().fold(0.0, f64::max);
    let max_start_delay_ms = MAX_START_DELAY_SHARE * pass.fetch_p99_ms;
    for (name, value, limit, is_limit_allowed) in [
        ("fetch p99 ms", report.fetch_p99_ms, pass.fetch_p99_ms, false),
        ("worst 10 s fetch p99 ms", worst_window_p99_ms, pass.fetch_p99_ms, false),
        ("commit p99 ms", report.commit_p99_ms, pass.commit_p99_ms, false),
        ("commit max ms", commits.max_latency_ms, pass.commit_max_ms, true),
        (
            "invalid run: generator's p99 start delay ms",
            fetches.start_delay.p99_ms,
            max_start_delay_ms,
            true,
        ),
    ] {
        assessment.check_limit(name, value, limit, is_limit_allowed);
    }
    for event in &report.events {
        for (name, second_count, limit) in [
            ("degraded s", event.degraded_s, event.max_degraded_s),
            ("pinned degraded s", event.pinned_degraded_s, event.max_pinned_degraded_s),
        ] {
            let name = format!("{name} of {:?} at {} s:", event.action, event.start_s);
            let limit = limit.map_or(f64::INFINITY, |limit| limit as f64);
            assessment.check_limit(&name, second_count as f64, limit, true);
        }
    }
    assessment.latency_failure_count = assessment.failures.len();

    let max_failure_count =
        (MAX_FAILED_FETCH_SHARE * fetches.requests.counted_request_count as f64).floor();
    let convert_to_mb =
        |size_bytes: Option<u64>| size_bytes.map_or(f64::NAN, |size| size as f64 / 1e6);
    let disk_limit_bytes = resources.disk_budget_bytes.max(DISK_SLACK_BYTES);
    for (name, value, limit) in [
        ("violations", report.violation_count as f64, 0.0),
        ("failed fetches", fetches.requests.failure_count as f64, max_failure_count),
        ("failed scan fetches", fetches.scan_failure_count as f64, 0.0),
        ("unacknowledged commits", commits.given_up_count as f64, 0.0),
        ("store reads/s", report.store_reads_per_s, pass.store_gets_per_s),
        (
            "RAM MB",
            convert_to_mb(resources.peak_ram_bytes),
            resources.ram_budget_bytes as f64 / 1e6,
        ),
        (
            "cache disk MB",
            convert_to_mb(resources.peak_cache_disk_bytes),
            disk_limit_bytes as f64 / 1e6,
        ),
    ] {
        assessment.check_limit(name, value, limit, true);
    }
    assessment
}

/// With at most two decimals.
pub(super) fn format_number(value: f64) -> String {
    ((value * 100.0).round() / 100.0).to_string()
}
