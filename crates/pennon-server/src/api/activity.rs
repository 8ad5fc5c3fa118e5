//! Measures the use of this node's tables, disk and store for `pennon top`.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use foldhash::HashMap;
use pennon_core::{Result, TableId};
use pennon_proto::admin::{ActivityRates, NodeActivity, TableActivity};

use super::Services;

const MEASUREMENT_DURATION: Duration = Duration::from_secs(1);

/// The fetches, the misses and the head version of each open table.
fn read_counts(services: &Services) -> HashMap<TableId, [u64; 3]> {
    let tables = services.tables.list_open_tables().into_iter();
    HashMap::from_iter(tables.map(|table| {
        let (fetch_count, miss_count) = (&table.fetch_count, &table.miss_count);
        (
            table.get_id(),
            [fetch_count.load(Relaxed), miss_count.load(Relaxed), table.get_version().0],
        )
    }))
}

/// It visits every open table, so run it on the background threads.
pub(super) async fn measure_activity(services: Arc<Services>) -> Result<NodeActivity> {
    let (started_at, first_counts) = (Instant::now(), read_counts(&services));
    let first_delays = services.pages.cache.get_read_delays();
    tokio::time::sleep(MEASUREMENT_DURATION).await;
    let delays = services.pages.cache.get_read_delays();
    let (elapsed_s, metadata) =
        (started_at.elapsed().as_secs_f64(), services.cluster.catalog.get_metadata());
    let mut rates = Vec::from_iter(read_counts(&services).into_iter().map(|(table_id, counts)| {
        // A table that was opened meanwhile has had no known version.
        let first_counts = first_counts.get(&table_id).copied().filter(|it| it[2] > 0);
        let first_counts = first_counts.unwrap_or([0, 0, counts[2]]);
        let [fetches_per_s, misses_per_s, commits_per_s] = std::array::from_fn(|index| {
            (counts[index].saturating_sub(first_counts[index]) as f64 / elapsed_s).round() as u64
        });
        (table_id, ActivityRates { fetches_per_s, misses_per_s, commits_per_s })
    }));
    rates.retain(|(_, rates)| rates.estimate_cost() > 0);
    rates.sort_unstable_by_key(|(_, rates)| std::cmp::Reverse(rates.estimate_cost()));
    let describe_table = |&(id, rates): &(TableId, ActivityRates)| {
        Some(TableActivity { id, name: metadata.tables.get(&id)?.name.to_string(), rates })
    };
    let statistics = services.pages.cache.get_statistics();
    let (cached_bytes, capacity_bytes) = match statistics.disk_capacity_bytes {
        0 => (statistics.memory_live_bytes, statistics.memory_capacity_bytes),
        capacity_bytes => (statistics.disk_live_bytes, capacity_bytes),
    };
    let name_prefix = |prefix: String| {
        let table = metadata.tables.values().find(|table| table.location == prefix);
        table.map_or(prefix, |table| table.name.to_string())
    };
    let throttled_prefixes = services.store.list_throttled_prefixes();
    Ok(NodeActivity {
        uptime_s: services.started_at.elapsed().as_secs(),
        copied_bytes: services.pages.get_copied_bytes(),
        slow_disk_percent: 100 * (delays.slow_count - first_delays.slow_count)
            / (delays.total_count - first_delays.total_count).max(1),
        throttled_prefixes: throttled_prefixes.into_iter().map(name_prefix).collect(),
        fetches_per_s: rates.iter().map(|(_, rates)| rates.fetches_per_s).sum(),
        misses_per_s: rates.iter().map(|(_, rates)| rates.misses_per_s).sum(),
        cached_bytes,
        capacity_bytes,
        tables: rates
            .iter()
            .filter_map(describe_table)
            .take(NodeActivity::MAX_TABLE_COUNT)
            .collect(),
    })
}
