//! The report as text. Its last line is the summary.

use std::fmt::{Display, Formatter, Result};

use super::{Report, RequestReport, Topology};
use crate::statistics::ErrorGroup;

impl Display for Topology {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        let Self { catalog_node_count, cache_node_count, worker_count, .. } = self;
        write!(
            formatter,
            "{catalog_node_count} catalog nodes, {cache_node_count} cache nodes, {worker_count} workers"
        )
    }
}

impl Display for RequestReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        writeln!(formatter, "  latency     {}", self.latency)?;
        if self.recovery_latency.count > 0 {
            writeln!(formatter, "  in recovery {}", self.recovery_latency)?;
        }
        for error in self.describe_errors() {
            writeln!(formatter, "  error       {error}")?;
        }
        Ok(())
    }
}

impl RequestReport {
    /// One line for each cause, the most frequent first.
    pub(super) fn describe_errors(&self) -> impl Iterator<Item = String> {
        let mut groups = Vec::from_iter(&self.errors);
        groups.sort_by_key(|(_, group)| std::cmp::Reverse(group.count));
        groups.into_iter().map(|(cause, ErrorGroup { count, first_s, last_s })| {
            format!("{count} at {first_s:.1}-{last_s:.1} s, {cause}")
        })
    }
}

pub(super) fn format_megabytes(byte_count: impl Into<Option<u64>>) -> String {
    let format_count = |count| format!("{:.0} MB", count as f64 / 1e6);
    byte_count.into().map_or("not checked".to_owned(), format_count)
}

pub(super) fn format_optional(value: Option<impl Display>) -> String {
    value.map_or("-".to_owned(), |value| value.to_string())
}

impl Report {
    pub fn format_summary(&self) -> String {
        let failures: Vec<_> =
            self.failures.iter().filter_map(|failure| failure.lines().next()).collect();
        format!(
            "{} {}: {:.0} fetches/s, p99 {:.2} ms, {} degraded s; {:.0} commits/s, p99 {:.0} ms; {:.0} fetches/CPU-s; \
             {} violations{}{}{}{}",
            match (self.passed, self.is_inconclusive) {
                (true, _) => "PASS",
                (_, true) => "DISTURBED",
                _ => "FAIL",
            },
            self.workload,
            self.fetches_per_s,
            self.fetch_p99_ms,
            self.degraded_s,
            self.commits_per_s,
            self.commit_p99_ms,
            self.fetches_per_cpu_s,
            self.violation_count,
            if self.passed { "" } else { "; missed: " },
            failures.join(", "),
            if self.not_checked.is_empty() { "" } else { "; not checked: " },
            self.not_checked.join(", ")
        )
    }

    fn write_fetches(&self, formatter: &mut Formatter<'_>) -> Result {
        let fetches = &self.fetches;
        writeln!(
            formatter,
            "fetches       {:.0}/s of {:.0}/s offered, {:.0} rows/s, {:.1} MB/s, {:.2}% absent rows, {} failed, {} connections",
            self.fetches_per_s,
            fetches.requests.offered_per_s,
            fetches.rows_per_s,
            fetches.bytes_per_s / 1e6,
            fetches.absent_row_share * 100.0,
            fetches.requests.failure_count,
            fetches.connection_count
        )?;
        fetches.requests.fmt(formatter)?;
        writeln!(
            formatter,
            "  p99         {:.2} ms latest, {:.2} ms pinned",
            self.latest_p99_ms, self.pinned_p99_ms
        )?;
        writeln!(formatter, "  all pinned  {}", fetches.pinned_latency)?;
        writeln!(formatter, "  all hits    {}", fetches.hit_latency)?;
        writeln!(formatter, "  all misses  {}", fetches.miss_latency)?;
        writeln!(formatter, "  start delay {}", fetches.start_delay)?;
        writeln!(
            formatter,
            "  latest      {} of {} answers not linearizable (clocks within {:.2} ms)",
            fetches.non_linearizable_count, fetches.latest_count, fetches.clock_uncertainty_ms
        )
    }

    fn write_commits(&self, formatter: &mut Formatter<'_>) -> Result {
        let commits = &self.commits;
        writeln!(
            formatter,
            "commits       {:.0}/s of {:.0}/s offered, {:.0} rows/s, {} conflicts, {} given up, {} clients",
            self.commits_per_s,
            commits.requests.offered_per_s,
            commits.rows_per_s,
            commits.conflict_count,
            commits.given_up_count,
            self.topology.writer_client_count
        )?;
        commits.requests.fmt(formatter)?;
        writeln!(
            formatter,
            "  writers     mean latency {:.1} ms for the median one, {:.1} ms for the slowest; longest stall {:.0} ms",
            commits.median_writer_mean_ms, commits.slowest_writer_mean_ms, commits.max_stall_ms
        )?;
        writeln!(
            formatter,
            "  catalog     {} elections, {} maintenance versions, fragments {} to {}, {} rows audited",
            format_optional(commits.election_count),
            commits.maintenance_version_count,
            format_optional(self.resources.fragment_counts[0]),
            format_optional(self.resources.fragment_counts[1]),
            commits.audited_row_count
        )
    }

    fn write_resources(&self, formatter: &mut Formatter<'_>) -> Result {
        let resources = &self.resources;
        writeln!(
            formatter,
            "peak          RAM {} of {}, cache disk {} of {}, catalog disk {}",
            format_megabytes(resources.peak_ram_bytes),
            format_megabytes(resources.ram_budget_bytes),
            format_megabytes(resources.peak_cache_disk_bytes),
            format_megabytes(resources.disk_budget_bytes),
            format_megabytes(resources.peak_catalog_disk_bytes)
        )?;
        let format_node = |(label, cores): (&String, &f64)| {
            let ram_bytes = resources.node_ram_bytes.get(label).copied().unwrap_or(0);
            format!("{label} {cores:.2} cores {}", format_megabytes(ram_bytes))
        };
        let nodes: Vec<_> = resources.node_cores.iter().map(format_node).collect();
        for line in nodes.chunks(4) {
            writeln!(formatter, "  nodes       {}", line.join(", "))?;
        }
        let Some(store) = &self.store else { return Ok(()) };
        writeln!(
            formatter,
            "store         {:.1} reads/s ({}), {:.1} writes/s ({}), {} throttled; {:.3} writes a commit, \
             write amplification {:.2}; holds {}\n  unstored    \
             no acknowledged bytes by design (not measured): a commit follows its upload",
            self.store_reads_per_s,
            format_megabytes(store.read_bytes),
            self.store_writes_per_s,
            format_megabytes(store.written_bytes),
            store.throttled_count,
            store.writes_per_commit,
            store.write_amplification,
            format_megabytes(store.stored_bytes)
        )
    }
}

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        writeln!(formatter, "machine       {}; {}", self.hardware, self.topology)?;
        writeln!(
            formatter,
            "phases        load {:.1} s, preload {:.1} s",
            self.load_s, self.preload_s
        )?;
        self.write_fetches(formatter)?;
        self.write_commits(formatter)?;
        self.write_resources(formatter)?;
        self.violations.fmt(formatter)?;
        for failure in self.failures.iter().filter(|failure| failure.contains('\n')) {
            writeln!(formatter, "{failure}")?;
        }
        self.write_overview(formatter)?;
        self.write_degradation(formatter)?;
        formatter.write_str(&self.format_summary())
    }
}
