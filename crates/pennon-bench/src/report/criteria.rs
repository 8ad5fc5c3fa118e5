//! The pass criteria of `workloads/README.md`.

use super::Report;
use crate::workload::Pass;

const MAX_FAILED_FETCH_SHARE: f64 = 1e-4;
/// The generator's p99 start delay may be at most this share of `fetch_p99_ms`.
const MAX_START_DELAY_SHARE: f64 = 0.2;
/// The blocks of the files that a cache node keeps without a disk tier, such as a lock.
const DISK_SLACK_BYTES: u64 = 1 << 20;

pub(super) fn list_missed_criteria(report: &Report, pass: &Pass) -> Vec<String> {
    let Report { fetches, commits, resources, .. } = report;
    let mut failures = Vec::new();
    let mut check_limit = |name: &str, value: f64, limit: f64, is_limit_allowed: bool| {
        if value > limit || (value == limit && !is_limit_allowed) {
            failures.push(format!(
                "{name} {} (limit {})",
                format_number(value),
                format_number(limit)
            ));
        }
    };
    let worst_window_p99_ms = fetches.window_p99_ms.iter().flatten().copied().fold(0.0, f64::max);
    let max_failure_count =
        (MAX_FAILED_FETCH_SHARE * fetches.requests.latency.count as f64).floor();
    let max_start_delay_ms = MAX_START_DELAY_SHARE * pass.fetch_p99_ms;
    let disk_limit_bytes = resources.disk_budget_bytes.max(DISK_SLACK_BYTES);
    check_limit("violations", report.violation_count as f64, 0.0, true);
    check_limit("fetch p99 ms", report.fetch_p99_ms, pass.fetch_p99_ms, false);
    check_limit("worst 10 s fetch p99 ms", worst_window_p99_ms, pass.fetch_p99_ms, false);
    check_limit("failed fetches", fetches.requests.failure_count as f64, max_failure_count, true);
    check_limit("failed scan fetches", fetches.scan_failure_count as f64, 0.0, true);
    check_limit("commit p99 ms", report.commit_p99_ms, pass.commit_p99_ms, false);
    check_limit("commit max ms", commits.max_latency_ms, pass.commit_max_ms, true);
    check_limit("unacknowledged commits", commits.given_up_count as f64, 0.0, true);
    check_limit("store reads/s", report.store_reads_per_s, pass.store_gets_per_s, true);
    check_limit(
        "RAM MB",
        resources.peak_ram_bytes as f64 / 1e6,
        resources.ram_budget_bytes as f64 / 1e6,
        true,
    );
    check_limit(
        "cache disk MB",
        resources.peak_cache_disk_bytes as f64 / 1e6,
        disk_limit_bytes as f64 / 1e6,
        true,
    );
    check_limit(
        "invalid run: generator's p99 start delay ms",
        fetches.start_delay.p99_ms,
        max_start_delay_ms,
        true,
    );
    failures
}

/// With at most two decimals.
pub(super) fn format_number(value: f64) -> String {
    ((value * 100.0).round() / 100.0).to_string()
}
