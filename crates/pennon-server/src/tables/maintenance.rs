//! Truncates histories, and measures and bounds the memory of histories and indexes.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use metrics::{counter, gauge};
use pennon_cache::CacheStatistics;

use super::{
    Table, TableRegistry,
    history_budget::{HistoryBudget, MemoryUsage},
    schema_budget::SchemaBudget,
};
use crate::pages::FragmentPages;

const INTERVAL: Duration = Duration::from_secs(1);
/// A table's cached bytes are measured in one of this many rounds.
const MEASUREMENT_ROUND_COUNT: u64 = 8;
/// Consecutive fragments of up to this size in all count as cached if the first of them is.
const MAX_SAMPLE_BYTES: u64 = 256 << 10;
/// Expired rows stay cached, for reads of old versions, while the cache is below this utilization.
const MIN_PRUNING_UTILIZATION: f64 = 0.7;
/// From this utilization on, replaced rows that no pin reads make room for live ones.
const FULL_UTILIZATION: f64 = 0.92;

impl TableRegistry {
    /// It is a job of its own, because it waits for the disk.
    pub async fn run_pruning(self: Arc<Self>) {
        loop {
            tokio::time::sleep(INTERVAL).await;
            if measure_utilization(&self.pages.cache.get_statistics()) >= MIN_PRUNING_UTILIZATION {
                for table in self.list_open_tables() {
                    self.prune_expired_rows(&table).await;
                    tokio::task::coop::consume_budget().await;
                }
            }
        }
    }

    /// `retention` is how long a replaced version stays in memory, if there is room.
    pub async fn run_maintenance(self: Arc<Self>, retention: Duration) {
        let mut budget =
            HistoryBudget::new(self.runtime.memory.get_table_budget_bytes(), retention);
        let mut schema_budget = SchemaBudget::new(self.runtime.memory.get_total_bytes() as usize);
        for round in 0u64.. {
            let now_ms = self.cluster.catalog.get_time_ms();
            let tables = self.list_open_tables();
            let (mut usage, mut key_demands) = (MemoryUsage::default(), Vec::new());
            let pin_age = tables.iter().map(|table| table.take_pin_age(now_ms)).max();
            let statistics = self.pages.cache.get_statistics();
            let is_cache_full = measure_utilization(&statistics) >= FULL_UTILIZATION;
            budget.update_demand(pin_age.unwrap_or_default(), is_cache_full);
            let limits = budget.get_limits();
            schema_budget.release_idle_schemas(&tables);
            for table in &tables {
                let maintain_table = async {
                    let fragments = table.truncate_history(now_ms, limits).await;
                    self.remove_released_pages(table, fragments);
                    table.is_recently_fetched();
                    key_demands.push((table, self.check_keys(table).await));
                    usage += table.measure_memory().await;
                    if round.wrapping_add(table.get_id().0).is_multiple_of(MEASUREMENT_ROUND_COUNT)
                    {
                        table
                            .cached_bytes
                            .store(measure_cached_bytes(&self, table), Ordering::Relaxed);
                    }
                    Ok(())
                };
                self.runtime
                    .failures
                    .run_table_job("history", table.get_id(), maintain_table)
                    .await
                    .ok();
                tokio::task::coop::consume_budget().await;
            }
            self.enforce_key_budget(key_demands);
            budget.update_limits(usage.history_bytes);
            let (packed_count, packed_bytes) = self.closed_tables.measure_histories();
            usage.total_bytes += packed_bytes;
            self.table_memory.set_measured_usage(usage);
            gauge!("pennon_packed_tables").set(packed_count as f64);
            gauge!("pennon_packed_table_bytes").set(packed_bytes as f64);
            gauge!("pennon_open_tables").set(tables.len() as f64);
            gauge!("pennon_index_bytes").set(usage.total_bytes as f64);
            gauge!("pennon_fragment_bytes").set(usage.fragment_bytes as f64);
            gauge!("pennon_history_bytes").set(usage.history_bytes as f64);
            gauge!("pennon_history_retention_seconds").set(limits.pin_retention.as_secs_f64());
            record_cache_metrics(&statistics);
            drop(tables);
            tokio::time::sleep(INTERVAL).await;
        }
    }
}

/// The share of the largest tier's capacity that is in use.
fn measure_utilization(statistics: &CacheStatistics) -> f64 {
    let (capacity_bytes, live_bytes) = (statistics.disk_capacity_bytes, statistics.disk_live_bytes)
        .max((statistics.memory_capacity_bytes, statistics.memory_live_bytes));
    live_bytes as f64 / capacity_bytes.max(1) as f64
}

fn record_cache_metrics(statistics: &CacheStatistics) {
    for (name, value) in [
        ("pennon_cache_memory_used_bytes", statistics.memory_used_bytes),
        ("pennon_cache_memory_live_bytes", statistics.memory_live_bytes),
        ("pennon_cache_memory_capacity_bytes", statistics.memory_capacity_bytes),
        ("pennon_cache_disk_live_bytes", statistics.disk_live_bytes),
        ("pennon_cache_disk_capacity_bytes", statistics.disk_capacity_bytes),
        ("pennon_cache_disk_index_bytes", statistics.disk_index_bytes),
    ] {
        gauge!(name).set(value as f64);
    }
    for (name, value) in [
        ("pennon_cache_memory_evictions_total", statistics.memory_eviction_count),
        ("pennon_cache_disk_evictions_total", statistics.disk_eviction_count),
        ("pennon_cache_disk_records_total", statistics.disk_record_count),
        ("pennon_cache_disk_reads_total", statistics.disk_read_count),
        ("pennon_cache_disk_written_bytes_total", statistics.disk_written_bytes),
        ("pennon_cache_disk_copied_bytes_total", statistics.disk_copied_bytes),
        ("pennon_cache_memory_copied_bytes_total", statistics.memory_copied_bytes),
        ("pennon_cache_disk_errors_total", statistics.disk_error_count),
        ("pennon_cache_disk_skipped_writes_total", statistics.disk_skipped_write_count),
    ] {
        counter!(name).absolute(value);
    }
}

/// Estimates from one extent of each fragment, so that the cost does not grow with the bytes. One
/// lookup stands for several consecutive small commits.
fn measure_cached_bytes(registry: &TableRegistry, table: &Table) -> u64 {
    let (mut is_cached, mut sample_bytes) = (false, MAX_SAMPLE_BYTES);
    let measure_fragment = |pages: FragmentPages| {
        let size_bytes = pages.fragment.get_size_bytes();
        sample_bytes += size_bytes;
        if sample_bytes >= MAX_SAMPLE_BYTES {
            let extent_index = rand::random_range(0..pages.count_extents().max(1));
            is_cached = registry.pages.cache.contains(pages.layout.get_extent_key(extent_index));
            sample_bytes = size_bytes;
        }
        if is_cached { size_bytes } else { 0 }
    };
    table.list_pages(&table.get_head()).into_iter().map(measure_fragment).sum()
}
