//! Measures the use of the open tables, closes the idle ones, and reports the load to the catalog.

use std::{
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};

use foldhash::HashMap;
use pennon_core::{ClusterMetadata, NodeId, RowId, TableId, TablePlacement, Version};
use pennon_proto::catalog::{CoverageReport, LoadReport, TableLoad};

use super::{
    coverage::measure_gaps, extents::list_retained_pages, follower::NodeTables,
    placed_table::PlacedTable,
};
use crate::{pages::FragmentPages, tables::Table};

/// A table that need not stay open is unsubscribed after this long without use.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// A node keeps no more than one idle small table open for each this much of its memory.
const MEMORY_BYTES_PER_IDLE_TABLE: u64 = 128 << 10;
/// The coverage of a complete table is measured in one of this many rounds, and that of any other in each.
const COVERAGE_ROUND_COUNT: u64 = 4;

/// What the previous measurement saw of an open table.
struct TableUsage {
    fetch_count: u64,
    version: Option<Version>,
    is_small: bool,
    used_at: Instant,
}

pub(super) struct UsageMeter {
    usages: HashMap<TableId, TableUsage>,
    table_loads: Vec<TableLoad>,
    /// The part of the small tables' cached bytes that `table_loads` has.
    listed_small_bytes: u64,
    fetch_samples: Vec<(TableId, Vec<RowId>)>,
    measured_at: Instant,
    round_number: u64,
}

impl UsageMeter {
    pub fn new() -> Self {
        let (usages, table_loads, fetch_samples) = Default::default();
        let measured_at = Instant::now();
        Self {
            usages,
            table_loads,
            listed_small_bytes: 0,
            fetch_samples,
            measured_at,
            round_number: 0,
        }
    }

    /// Computes each table's load, and closes the tables that need not stay open.
    pub async fn measure_tables(&mut self, tables: &mut NodeTables) {
        let (placer, now) = (tables.placer.clone(), Instant::now());
        let elapsed_s =
            (now - std::mem::replace(&mut self.measured_at, now)).as_secs_f32().max(0.001);
        let mut previous_usages = std::mem::take(&mut self.usages);
        self.table_loads.clear();
        self.fetch_samples.clear();
        self.listed_small_bytes = 0;
        self.round_number += 1;
        let fetch_counter = metrics::counter!("pennon_fetches_total");
        let mut idle_small_tables = Vec::new();
        for table in placer.tables.list_open_tables() {
            let table_id = table.get_id();
            let new_usage =
                TableUsage { fetch_count: 0, version: None, is_small: false, used_at: now };
            let mut usage = previous_usages.remove(&table_id).unwrap_or(new_usage);
            let total_count = table.fetch_count.load(Ordering::Relaxed);
            let fetch_count =
                total_count.saturating_sub(std::mem::replace(&mut usage.fetch_count, total_count));
            fetch_counter.increment(fetch_count);
            // The planner needs the offered load: an overloaded table must get more copies.
            let offered_count = fetch_count + table.refused_fetch_count.swap(0, Ordering::Relaxed);
            let version = Some(table.get_version());
            let is_changed = std::mem::replace(&mut usage.version, version) != version;
            if is_changed {
                usage.is_small = table.read_history(|history| history.get_head().is_small());
            }
            if !usage.is_small && tables.small_tables.contains(table_id) {
                tables.keep_table_open(table_id);
            }
            self.measure_coverage(tables, &table);
            let placed_table = tables.placed_tables.get(&table_id);
            if placed_table.is_some_and(|it| it.placement.is_sharded()) {
                let row_ids = table.list_fetch_samples(total_count - fetch_count..total_count);
                self.fetch_samples.extend((!row_ids.is_empty()).then_some((table_id, row_ids)));
            }
            if placed_table.is_some() && !table.is_warm.load(Ordering::Relaxed) {
                tables.stale_ids.insert(table_id);
            }
            let small_bytes = tables.small_tables.get_cached_bytes(table_id);
            let is_placed = placed_table.is_some() || small_bytes.is_some();
            let is_closable = small_bytes.is_some()
                || usage.is_small
                    && tables.has_many_tables(0)
                    && placed_table.is_none_or(PlacedTable::is_whole_and_warm);
            // A round of maintenance holds every table, so a holder only postpones the closing.
            let (was_opened, is_held) = (take_opened_mark(&table), is_held(&table));
            if was_opened
                || is_held && is_closable
                || is_placed && (offered_count > 0 || is_changed)
            {
                usage.used_at = now;
            } else if is_closable {
                idle_small_tables.push((usage.used_at, table.clone()));
            } else if placed_table.is_none() && !is_held && now - usage.used_at > IDLE_TIMEOUT {
                placer.tables.close_table(&table);
                continue;
            }
            self.usages.insert(table_id, usage);
            if offered_count > 0 || placed_table.is_some() || !is_closable {
                self.listed_small_bytes += small_bytes.unwrap_or(0);
                self.table_loads.push(TableLoad {
                    page_ratios: table.get_page_ratios(),
                    table_id,
                    fetches_per_s: offered_count as f32 / elapsed_s,
                    cached_bytes: small_bytes.unwrap_or(table.cached_bytes.load(Ordering::Relaxed)),
                    placed_share: 0.0,
                });
            }
        }
        // A subscription that failed has closed its table.
        let closed_ids = tables.placed_tables.keys().filter(|id| !self.usages.contains_key(id));
        tables.stale_ids.extend(closed_ids);
        self.close_small_tables(tables, idle_small_tables).await;
    }

    /// A closed table is measured by its checks.
    fn measure_coverage(&self, tables: &mut NodeTables, table: &Table) {
        let (placer, table_id) = (&tables.placer, table.get_id());
        if let Some(placed_table) = tables.placed_tables.get_mut(&table_id) {
            let round_number = self.round_number.wrapping_add(table_id.0);
            if placed_table.has_gaps() || round_number.is_multiple_of(COVERAGE_ROUND_COUNT) {
                placed_table.measure_coverage(placer, table_id);
            }
        } else if tables.small_tables.gaps.contains_key(&table_id) {
            let (placement, end_id) =
                (TablePlacement::default(), table.get_head().next_fragment_id);
            let gaps = measure_gaps(&placer.pages, table, &placement, &[0].into(), end_id);
            tables.small_tables.record_coverage(table_id, gaps.get(&0).copied().unwrap_or(100));
        }
    }

    /// Closes those that have reached the timeout, and the least recently used beyond the limit.
    async fn close_small_tables(
        &mut self,
        tables: &mut NodeTables,
        mut idle_tables: Vec<(Instant, Arc<Table>)>,
    ) {
        let placer = tables.placer.clone();
        let memory_count = placer.runtime.memory.get_total_bytes() / MEMORY_BYTES_PER_IDLE_TABLE;
        let max_count = placer.max_idle_table_count.min(memory_count as usize);
        idle_tables.sort_unstable_by_key(|(used_at, _)| *used_at);
        let expired_count = idle_tables.partition_point(|it| it.0.elapsed() > IDLE_TIMEOUT);
        idle_tables.truncate(expired_count.max(idle_tables.len().saturating_sub(max_count)));
        for (_, table) in idle_tables {
            if tables.placed_tables.remove(&table.get_id()).is_some()
                || tables.small_tables.get_cached_bytes(table.get_id()).is_some()
            {
                let fragments = list_retained_pages(&table).await;
                let keys = fragments.iter().flat_map(FragmentPages::iter_extent_keys).collect();
                tables.small_tables.record_open_table(&table, keys);
            }
            if !(take_opened_mark(&table) || is_held(&table)) {
                placer.tables.close_table(&table);
                self.usages.remove(&table.get_id());
                metrics::counter!("pennon_closed_small_tables_total").increment(1);
            }
            tokio::task::coop::consume_budget().await;
        }
    }

    pub fn report_load(&mut self, tables: &mut NodeTables, metadata: &ClusterMetadata) {
        let (placer, small_tables) = (&tables.placer, &mut tables.small_tables);
        let own_id = placer.cluster.info.id;
        let mut coverage = Vec::from_iter(small_tables.iter_coverage());
        for (&table_id, placed_table) in &mut tables.placed_tables {
            let shards = placed_table.list_coverage(placer, table_id).into_iter();
            coverage
                .extend(shards.map(|(first_row_id, percent)| (table_id, first_row_id, percent)));
        }
        for load in &mut self.table_loads {
            load.placed_share = match tables.placed_tables.get(&load.table_id) {
                Some(placed_table) => placed_table.estimate_share(placer, load.table_id),
                None => f32::from(small_tables.contains(load.table_id)),
            };
        }
        small_tables.warmed_ids.retain(|table_id| {
            let placement = metadata.placements.get(table_id);
            placement.is_some_and(|it| it.warming_nodes.contains(&(0, own_id)))
        });
        let mut warmed_shards =
            Vec::from_iter(small_tables.warmed_ids.iter().map(|table_id| (*table_id, RowId(0))));
        for (&table_id, placed_table) in &tables.placed_tables {
            let placement = &placed_table.placement;
            let is_warmed = |entry: &&(u32, NodeId)| {
                entry.1 == own_id && placed_table.warmed_shards.contains(&entry.0)
            };
            let entries = placement.warming_nodes.iter().filter(is_warmed);
            let first_row_ids = entries.filter_map(|entry| placement.get_first_row_id(entry.0));
            warmed_shards.extend(first_row_ids.map(|row_id| (table_id, row_id)));
        }
        let failures = &placer.runtime.failures;
        if placer.pages.cache.is_disk_stalled() {
            let error = pennon_core::error!(Internal, "the disk completes no read or no write");
            failures.record_failure("cache disk", None, error);
        }
        failures.remove_stale_failures(|table_id| metadata.tables.contains_key(&table_id));
        metrics::gauge!("pennon_failing_jobs").set(failures.list_failures().len() as f64);
        let (capacity_bytes, live_bytes) = placer.measure_cache();
        placer.cluster.catalog.report_load(LoadReport {
            capacity_bytes,
            // A starting node has not listed its tables yet. The planner would take their pages on its
            // disk for an overhead, and drop second copies to make room. So 0 means "not measured".
            live_bytes: if *placer.is_warm.borrow() { live_bytes.max(1) } else { 0 },
            has_disk_tier: placer.pages.cache.get_statistics().disk_capacity_bytes > 0,
            tables: self.table_loads.clone(),
            warmed_shards,
            fetch_samples: self.fetch_samples.clone(),
            is_cut_off_from_store: *placer.is_cut_off_from_store.lock(),
            unlisted_bytes: small_tables.cached_bytes.saturating_sub(self.listed_small_bytes),
            coverage: Some(CoverageReport::new(metadata.placement_epoch, coverage)),
        });
    }
}

/// Whether the table was opened since the last call.
fn take_opened_mark(table: &Table) -> bool {
    table.was_opened.swap(false, Ordering::Relaxed)
}

/// Whether others than the registry and the caller hold the table.
fn is_held(table: &Arc<Table>) -> bool {
    Arc::strong_count(table) > 2
}
