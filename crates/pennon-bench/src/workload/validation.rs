//! Checks of a workload's values.

use anyhow::{Result, ensure};

use super::{Action, Workload};

pub(super) fn validate_workload(workload: &Workload) -> Result<()> {
    let Workload { cluster, data, read, write, cache, store, pass, .. } = workload;
    for (key, value) in [
        ("read.hot_table_share", read.hot_table_share),
        ("read.recent_share", read.recent_share),
        ("write.hot_table_share", write.hot_table_share),
        ("write.key_overlap", write.key_overlap),
        ("store.error_rate", store.error_rate),
    ] {
        ensure!((0.0..=1.0).contains(&value), "{key} is {value}, expected a share from 0 to 1");
    }
    for (key, value) in [
        ("warmup_s", workload.warmup_s),
        ("data.size_skew", data.size_skew),
        ("read.rate", read.rate),
        ("read.burst_ms", read.burst_ms),
        ("read.table_skew", read.table_skew),
        ("read.row_skew", read.row_skew),
        ("read.drift_rate", read.drift_rate),
        ("write.rate", write.rate),
        ("write.burst_ms", write.burst_ms),
        ("write.table_skew", write.table_skew),
        ("cache.ram_ratio", cache.ram_ratio),
        ("cache.disk_ratio", cache.disk_ratio),
        ("store.latency_ms", store.latency_ms[0]),
        ("the width of store.latency_ms", store.latency_ms[1] - store.latency_ms[0]),
        ("pass.recovery_s", pass.recovery_s),
    ] {
        ensure!(value.is_finite() && value >= 0.0, "{key} is {value}, expected at least 0");
    }
    let min_k = read.k.iter_entries().map(|range| range.low).min();
    let min_rows_per_commit = write.rows_per_commit.iter_entries().map(|range| range.low).min();
    for (key, value) in [
        ("duration_s", workload.duration_s),
        ("cluster.cache_nodes", cluster.cache_nodes.unwrap_or(1) as f64),
        ("cluster.catalog_nodes", cluster.catalog_nodes.unwrap_or(1) as f64),
        ("cluster.zones", cluster.zones as f64),
        ("data.tables", data.tables.into()),
        ("data.vector_dims", data.vector_dims.into()),
        ("data.rows_per_fragment", data.rows_per_fragment as f64),
        ("read.connections", read.connections as f64),
        ("read.k", min_k.unwrap_or(0) as f64),
        ("write.writers", write.writers as f64),
        ("write.rows_per_commit", min_rows_per_commit.unwrap_or(0) as f64),
        ("store.rate_limit", store.rate_limit[0].min(store.rate_limit[1])),
    ] {
        ensure!(value.is_finite() && value > 0.0, "{key} is {value}, expected more than 0");
    }
    ensure!(
        data.rows >= 64 * u64::from(data.tables),
        "data.rows is {}, expected at least 64 rows for each of {} tables",
        data.rows,
        data.tables
    );
    validate_events(workload)
}

fn validate_events(workload: &Workload) -> Result<()> {
    for (index, event) in workload.events.iter().enumerate() {
        for (key, value) in [
            ("at_s", event.at_s),
            ("duration_s", event.duration_s.unwrap_or(0.0)),
            ("value", event.value),
        ] {
            ensure!(
                value.is_finite() && value >= 0.0,
                "{key} of event {index} is {value}, expected at least 0"
            );
        }
        let value = event.value;
        let (is_valid, expectation) = match event.action {
            Action::StoreErrors => (value <= 1.0, "a share from 0 to 1"),
            Action::KillZone => (value == 0.0 || value == 1.0, "0 or 1"),
            Action::SlowLeader | Action::SlowCache => (value <= 100.0, "from 0 to 100 ms"),
            Action::AddCache => (value.fract() == 0.0 && value <= 255.0, "a node count up to 255"),
            _ => (true, ""),
        };
        ensure!(is_valid, "value of event {index} is {value}, expected {expectation}");
        // A permanent action has no duration, so it cannot overlap another.
        let interval = workload.get_event_interval(event);
        for (other_index, other) in workload.events[..index].iter().enumerate() {
            let other_interval = workload.get_event_interval(other);
            ensure!(
                other.action != event.action
                    || event.action.is_permanent()
                    || interval.end <= other_interval.start
                    || other_interval.end <= interval.start,
                "events {other_index} and {index} have the same action and overlap"
            );
        }
    }
    Ok(())
}
