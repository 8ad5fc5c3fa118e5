//! The end of the text report: the figures that explain a miss. With the summary it fits in the
//! last 2,000 characters, which is all that some job runners show.

use std::fmt::{Formatter, Result};

use super::{
    DegradedSecond, Point, Report, WINDOW_S,
    text::{format_megabytes, format_optional},
};

/// A longer series is shown as the maximums of groups.
const MAX_LONG_SERIES_LENGTH: usize = 60;
const MAX_SHORT_SERIES_LENGTH: usize = 12;
const MAX_THREAD_CLASS_COUNT: usize = 12;
const MAX_LISTED_SECOND_COUNT: usize = 8;
const MAX_LISTED_CAUSE_COUNT: usize = 2;
const MAX_CAUSE_LENGTH: usize = 150;

/// Writes one line for `values`, which are `step_s` apart. NaN is a value that was not measured.
fn write_series(
    formatter: &mut Formatter<'_>,
    name: &str,
    (values, step_s): (Vec<f64>, usize),
    (max_length, decimal_count): (usize, usize),
) -> Result {
    let group_length = values.len().div_ceil(max_length).max(1);
    write!(formatter, "  {name} by {} s:", group_length * step_s)?;
    for group in values.chunks(group_length) {
        let value = Some(group.iter().copied().fold(f64::NAN, f64::max)).filter(|it| !it.is_nan());
        write!(formatter, " {}", format_optional(value.map(|it| format!("{it:.decimal_count$}"))))?;
    }
    writeln!(formatter)
}

/// The count, and for the first seconds the percentage of late fetches and of late misses.
fn format_seconds(seconds: &[DegradedSecond]) -> String {
    let format_second = |second: &DegradedSecond| {
        let [late, miss] =
            [second.late_share, second.late_miss_share].map(|it| (it * 100.0).round());
        let misses = if miss > 0.0 { format!("m{miss}") } else { String::new() };
        format!("{}:{late}{misses}", second.time_s)
    };
    let items = Vec::from_iter(seconds.iter().take(MAX_LISTED_SECOND_COUNT).map(format_second));
    match seconds.len() {
        0 => "0".to_owned(),
        count => format!("{count} [{}]", items.join(" ")),
    }
}

impl Report {
    pub(super) fn write_degradation(&self, formatter: &mut Formatter<'_>) -> Result {
        let noise = format_seconds(&self.noise_seconds);
        writeln!(formatter, "degraded s    [second:% late, m% late misses] noise {noise}")?;
        for event in &self.events {
            if event.max_degraded_s.or(event.max_pinned_degraded_s).is_some() {
                let [all, pinned] =
                    [&event.seconds, &event.pinned_seconds].map(|it| format_seconds(it));
                let (action, start_s) = (event.action, event.start_s);
                writeln!(formatter, "  {action:?} at {start_s} s: {all}, pinned {pinned}")?;
            }
        }
        for (name, requests) in
            [("fetch", &self.fetches.requests), ("commit", &self.commits.requests)]
        {
            for error in requests.describe_errors().take(MAX_LISTED_CAUSE_COUNT) {
                writeln!(formatter, "  {name} errors: {error:.MAX_CAUSE_LENGTH$}")?;
            }
        }
        Ok(())
    }

    pub(super) fn write_overview(&self, formatter: &mut Formatter<'_>) -> Result {
        let Self { fetches, commits, resources, .. } = self;
        let (hits, misses) = (fetches.hit_latency, fetches.miss_latency);
        writeln!(
            formatter,
            "overview      fetch p50 {:.2} ms; p99 {:.2} pinned, {:.2} hits, {:.0} misses, {:.2} start \
             delay; {:.3}% misses, {} hedges, {} retries, {} failed",
            fetches.requests.latency.p50_ms,
            fetches.pinned_latency.p99_ms,
            hits.p99_ms,
            misses.p99_ms,
            fetches.start_delay.p99_ms,
            100.0 * misses.count as f64 / (hits.count + misses.count).max(1) as f64,
            fetches.hedge_count,
            fetches.retry_count,
            fetches.requests.failure_count,
        )?;
        writeln!(
            formatter,
            "  commit p50 {:.0} ms, max {:.0}; {} fragments; {:.0} store reads/s; RAM {} of {}",
            commits.requests.latency.p50_ms,
            commits.max_latency_ms,
            format_optional(resources.fragment_counts[1]),
            self.store_reads_per_s,
            format_megabytes(resources.peak_ram_bytes),
            format_megabytes(resources.ram_budget_bytes),
        )?;
        let windows = fetches.window_p99_ms.iter().map(|p99_ms| p99_ms.unwrap_or(f64::NAN));
        let list_values =
            |get_value: fn(&Point) -> f64| (self.series.iter().map(get_value).collect(), 1);
        let (long, short) = (MAX_LONG_SERIES_LENGTH, MAX_SHORT_SERIES_LENGTH);
        for (name, series, format) in [
            ("counted p99", (windows.collect(), WINDOW_S), (short, 1)),
            ("fetch p99", list_values(|point| point.fetch_p99_ms), (long, 0)),
            ("commit p99", list_values(|point| point.commit_p99_ms), (short, 0)),
            ("store reads/s", list_values(|point| point.store_reads_per_s), (short, 0)),
            ("busy cores", list_values(|point| point.machine_cores), (short, 0)),
        ] {
            write_series(formatter, name, series, format)?;
        }
        // The mean of a run hides a few seconds in which the host took many cores.
        if self.series.iter().any(|point| point.stolen_cores >= 1.0) {
            let series = list_values(|point| point.stolen_cores);
            write_series(formatter, "stolen cores", series, (short, 0))?;
        }
        writeln!(
            formatter,
            "CPU           {:.2} cores busy, {:.2} stolen; service {:.2}, workers {:.2} \
             ({:.1} us a fetch); leader {}",
            resources.machine_cores,
            resources.stolen_cores,
            resources.service_cores,
            resources.worker_cores,
            resources.client_cpu_us_per_fetch,
            format_optional(resources.leader_id)
        )?;
        write!(formatter, "  threads (running, waiting for a core, wake-ups/ms):")?;
        for class in resources.threads.iter().take(MAX_THREAD_CLASS_COUNT) {
            let (cores, waiting_count) = (class.cores, class.waiting_count);
            let wakes_per_ms = class.wakes_per_s / 1e3;
            write!(formatter, " {} {cores:.2} {waiting_count:.2} {wakes_per_ms:.1};", class.class)?;
        }
        writeln!(formatter)
    }
}
