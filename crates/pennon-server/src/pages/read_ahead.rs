//! Loads that nobody waits for. They are skipped when too many are in flight.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use foldhash::{HashMap, HashSet};
use futures::{StreamExt, TryStreamExt, stream};
use pennon_core::{Result, TableId, TableState};

use super::{FragmentPages, LoadOptions, PageStore, RowSource};
use crate::runtime::MemoryClass;

/// Unrequested loads in flight.
pub(super) const MAX_TASK_COUNT: usize = 256;
/// A miss loads the other extents of its aligned group of this many.
const NEIGHBOUR_GROUP_EXTENT_COUNT: u32 = 8;
/// A miss loads all of a table whose files have at most this size.
const MAX_SMALL_TABLE_BYTES: u64 = 16 << 20;
/// The small tables that are loaded at a time, and the extents of each.
const MAX_LOADING_TABLE_COUNT: usize = 64;
const TABLE_LOAD_CONCURRENCY: usize = 32;
/// A table that misses again within this interval after a whole load does not stay cached. Another
/// such load would only evict rows that are read.
const MIN_TABLE_LOAD_INTERVAL: Duration = Duration::from_secs(60);

/// Admits the loads of whole tables.
#[derive(Default)]
pub(super) struct TableLoads {
    running_ids: HashSet<TableId>,
    finish_times: HashMap<TableId, Instant>,
}

impl TableLoads {
    fn try_start_load(&mut self, table_id: TableId, now: Instant) -> bool {
        self.running_ids.len() < MAX_LOADING_TABLE_COUNT
            && self
                .finish_times
                .get(&table_id)
                .is_none_or(|it| now >= *it + MIN_TABLE_LOAD_INTERVAL)
            && self.running_ids.insert(table_id)
    }

    fn record_success(&mut self, table_id: TableId, now: Instant) {
        if self.finish_times.len() == self.finish_times.capacity() {
            self.finish_times.retain(|_, time| now < *time + MIN_TABLE_LOAD_INTERVAL);
        }
        self.finish_times.insert(table_id, now);
    }
}

pub(super) fn is_small_table(head: &TableState) -> bool {
    let mut sizes = head.fragments.values().map(|state| state.fragment.get_size_bytes());
    sizes.try_fold(MAX_SMALL_TABLE_BYTES, u64::checked_sub).is_some()
}

impl PageStore {
    pub fn spawn_prefetch(&self, prefetch: impl Future<Output = Result<()>> + Send + 'static) {
        let Ok(permit) = self.prefetch_tasks.clone().try_acquire_owned() else {
            return metrics::counter!("pennon_skipped_prefetches_total").increment(1);
        };
        self.runtime.background.spawn(async move {
            if let Err(error) = prefetch.await {
                tracing::debug!(%error, "a prefetch failed");
            }
            drop(permit);
        });
    }

    /// After a miss, loads the extents of `head` whose primary this node is, if the table is small.
    /// Its next fetches would otherwise each find another extent missing.
    pub fn warm_small_table(self: &Arc<Self>, source: &RowSource, head: TableState) {
        if source.schemas.definition.schema_hash != head.definition.schema_hash
            || !is_small_table(&head)
        {
            return;
        }
        if !self.table_loads.lock().try_start_load(source.table_id, Instant::now()) {
            return;
        }
        let page_store = scopeguard::guard(self.clone(), move |page_store| {
            page_store.table_loads.lock().running_ids.remove(&head.table_id);
        });
        let source = source.clone();
        self.spawn_prefetch(async move { page_store.load_small_table(&source, &head).await });
    }

    async fn load_small_table(
        self: &Arc<Self>,
        source: &RowSource,
        head: &TableState,
    ) -> Result<()> {
        let mut extents = Vec::new();
        for pages in head.fragments.values().map(|state| source.get_pages(&state.fragment)) {
            extents.extend(
                self.list_uncached_extents(source, &pages).map(|index| (pages.clone(), index)),
            );
        }
        if extents.is_empty() {
            return Ok(());
        }
        metrics::counter!("pennon_table_loads_total").increment(1);
        let load_extent = |(pages, index): (FragmentPages, u32)| async move {
            self.load_row_extent(source, &pages, index, LoadOptions::PREFETCH).await.map(drop)
        };
        stream::iter(extents)
            .map(Ok)
            .try_for_each_concurrent(TABLE_LOAD_CONCURRENCY, load_extent)
            .await?;
        self.table_loads.lock().record_success(source.table_id, Instant::now());
        Ok(())
    }

    /// The indexes of the extents that this node lacks, and that it would read from the store.
    pub(super) fn list_uncached_extents(
        &self,
        source: &RowSource,
        pages: &FragmentPages,
    ) -> impl Iterator<Item = u32> {
        (0..pages.count_extents()).filter(move |&index| {
            !self.cache.contains(pages.layout.get_extent_key(index))
                && self.is_primary(&self.list_extent_replicas(source.table_id, pages, index))
        })
    }

    /// After a miss, loads the extents around it, unless that would evict others or delay other misses.
    pub(super) fn warm_neighbours(
        self: &Arc<Self>,
        source: &RowSource,
        pages: &FragmentPages,
        extent_index: u32,
    ) {
        if self.runtime.memory.get_free_share(MemoryClass::Load) < 0.5 {
            return;
        }
        let statistics = self.cache.get_statistics();
        let has_free_space = statistics.memory_live_bytes
            < statistics.memory_capacity_bytes / 4 * 3
            || statistics.disk_live_bytes < statistics.disk_capacity_bytes / 4 * 3;
        let start = extent_index - extent_index % NEIGHBOUR_GROUP_EXTENT_COUNT;
        for neighbour_index in
            start..pages.count_extents().min(start + NEIGHBOUR_GROUP_EXTENT_COUNT)
        {
            let key = pages.layout.get_extent_key(neighbour_index);
            if has_free_space && neighbour_index != extent_index && !self.cache.contains(key) {
                let (page_store, source, pages) = (self.clone(), source.clone(), pages.clone());
                self.spawn_prefetch(async move {
                    page_store
                        .load_row_extent(&source, &pages, neighbour_index, LoadOptions::PREFETCH)
                        .await
                        .map(drop)
                });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_is_loaded_again_after_a_failure_or_after_the_interval() {
        let (mut loads, table_id, now) = (TableLoads::default(), TableId(1), Instant::now());
        assert!(loads.try_start_load(table_id, now) && !loads.try_start_load(table_id, now));
        loads.running_ids.remove(&table_id);
        assert!(loads.try_start_load(table_id, now));
        loads.record_success(table_id, now);
        loads.running_ids.remove(&table_id);
        assert!(!loads.try_start_load(table_id, now + MIN_TABLE_LOAD_INTERVAL / 2));
        assert!(loads.try_start_load(TableId(2), now));
        assert!(loads.try_start_load(table_id, now + MIN_TABLE_LOAD_INTERVAL));
    }
}
