//! The figures of each second of the measured period.

use pennon_proto::catalog::Backlog;
use serde::Serialize;

use super::Measurements;
use crate::{
    deployment::{NodeRole, Sample},
    statistics::Timeline,
};

/// Requests belong to the second in which they were scheduled. Other figures are from the last
/// sample before its end.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Point {
    pub time_s: usize,
    pub fetch_count: u64,
    pub failed_fetch_count: u64,
    /// Fetches that failed or took over `pass.fetch_p99_ms`, and the pinned ones among them.
    pub late_fetch_count: u64,
    pub late_pinned_fetch_count: u64,
    pub is_degraded: bool,
    pub fetch_p50_ms: f64,
    pub fetch_p99_ms: f64,
    pub commit_count: u64,
    pub commit_p50_ms: f64,
    pub commit_p99_ms: f64,
    pub service_cores: f64,
    pub machine_cores: f64,
    pub stolen_cores: f64,
    pub ram_bytes: u64,
    pub catalog_ram_bytes: u64,
    pub catalog_disk_bytes: u64,
    pub store_reads_per_s: f64,
    pub store_read_bytes_per_s: f64,
    pub store_writes_per_s: f64,
    pub stored_bytes: Option<u64>,
    pub backlog: Option<Backlog>,
    pub leader_id: Option<u64>,
}

pub(super) fn build_series(measurements: &Measurements, fetch_timeline: &Timeline) -> Vec<Point> {
    let (samples, start_s) = (&measurements.samples, measurements.period_samples[0].monotonic_s);
    let seconds = fetch_timeline.seconds.iter().zip(&measurements.commits.timeline.seconds);
    let points = seconds.enumerate().map(|(time_s, (fetches, commits))| {
        let (fetch_latencies, commit_latencies) =
            (fetches.merge_latencies(), commits.merge_latencies());
        let mut point = Point {
            time_s,
            fetch_count: fetches.success_count,
            failed_fetch_count: fetch_latencies.get_count() - fetches.success_count,
            late_fetch_count: fetches.late_count,
            late_pinned_fetch_count: measurements.fetches.pinned_timeline.seconds[time_s]
                .late_count,
            is_degraded: fetches.is_degraded(),
            fetch_p50_ms: fetch_latencies.get_quantile_ms(0.5),
            fetch_p99_ms: fetch_latencies.get_quantile_ms(0.99),
            commit_count: commits.success_count,
            commit_p50_ms: commit_latencies.get_quantile_ms(0.5),
            commit_p99_ms: commit_latencies.get_quantile_ms(0.99),
            ..Point::default()
        };
        let sample_count =
            samples.partition_point(|sample| sample.monotonic_s <= start_s + time_s as f64 + 1.0);
        if let Some([previous, current]) = samples[..sample_count].last_chunk() {
            add_sample(&mut point, previous, current);
        }
        point
    });
    points.collect()
}

fn add_sample(point: &mut Point, previous: &Sample, current: &Sample) {
    let interval_s = current.monotonic_s - previous.monotonic_s;
    point.service_cores = (current.sum_service_cpu_s() - previous.sum_service_cpu_s()) / interval_s;
    point.machine_cores = (current.machine.busy_s - previous.machine.busy_s) / interval_s;
    point.stolen_cores = (current.machine.stolen_s - previous.machine.stolen_s) / interval_s;
    point.ram_bytes = current.sum_ram_bytes();
    let catalog_nodes = current.nodes.values().filter(|node| node.role == NodeRole::Catalog);
    point.catalog_ram_bytes = catalog_nodes.map(|node| node.ram_bytes).sum();
    point.catalog_disk_bytes = current.sum_disk_bytes(NodeRole::Catalog);
    point.backlog = current.backlog;
    point.leader_id = current.leader.map(|(leader_id, _)| leader_id.0);
    if let (Some(previous), Some(current)) = (previous.store, current.store) {
        point.store_reads_per_s = (current.read_count - previous.read_count) as f64 / interval_s;
        point.store_read_bytes_per_s =
            (current.read_bytes - previous.read_bytes) as f64 / interval_s;
        point.store_writes_per_s = (current.write_count - previous.write_count) as f64 / interval_s;
        point.stored_bytes = Some(current.stored_bytes);
    }
}
