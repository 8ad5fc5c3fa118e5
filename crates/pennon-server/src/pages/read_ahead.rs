//! Loads that nobody waits for. They are skipped when too many are in flight.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use pennon_cache::Admission;
use pennon_core::{Result, TableState};

use super::{
    FragmentPages, LoadOptions, PageStore, RowSource, estimate_row_bytes,
    row_load::compute_load_cost,
};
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

    /// After a miss, loads the extents of the small table `head` whose primary this node is. Its next
    /// fetches would otherwise each find another extent missing. Returns whether such a load runs.
    ///
    /// A load that `is_charged` costs credit. It has the priority of the misses that earned that.
    pub(super) fn warm_small_table(
        self: &Arc<Self>,
        source: &RowSource,
        head: TableState,
        may_start: bool,
        is_charged: bool,
    ) -> bool {
        if source.schemas.definition.schema_hash != head.definition.schema_hash {
            return false;
        }
        let mut table_ids = self.loading_table_ids.lock();
        if !may_start
            || table_ids.len() >= MAX_LOADING_TABLE_COUNT
            || !table_ids.insert(head.table_id)
        {
            return table_ids.contains(&head.table_id);
        }
        drop(table_ids);
        let page_store = scopeguard::guard(self.clone(), move |page_store| {
            page_store.loading_table_ids.lock().remove(&head.table_id);
        });
        let source = source.clone();
        self.spawn_prefetch(async move {
            page_store.load_small_table(&source, &head, is_charged).await
        });
        true
    }

    async fn load_small_table(
        self: &Arc<Self>,
        source: &RowSource,
        head: &TableState,
        is_charged: bool,
    ) -> Result<()> {
        let mut extents = Vec::new();
        for group in head.fragments.values().flat_map(|state| source.list_groups(&state.fragment)) {
            let indexes = self.list_uncached_extents(&group.0, &group.1);
            extents.extend(indexes.map(|index| (group.clone(), index)));
        }
        metrics::counter!("pennon_table_loads_total").increment((!extents.is_empty()).into());
        let options = if is_charged { LoadOptions::DEMAND } else { LoadOptions::PREFETCH };
        if is_charged {
            let compute_cost = |((_, pages), index): &((RowSource, FragmentPages), u32)| {
                compute_load_cost(
                    pages.get_extent_offsets(*index).len() * estimate_row_bytes(&pages.fragment),
                )
            };
            let cost_bytes: isize = extents.iter().map(compute_cost).sum();
            self.table_credit.lock().change_balance(-cost_bytes);
        }
        let load_extent = |((source, pages), index): ((RowSource, FragmentPages), u32)| async move {
            self.load_row_extent(&source, &pages, index, options).await?;
            // Also if it joined the load of a fetch. The table's next fetch may be seconds away.
            if is_charged {
                self.cache.set_admission(pages.layout.get_extent_key(index), Admission::Protected);
            }
            Ok(())
        };
        stream::iter(extents)
            .map(Ok)
            .try_for_each_concurrent(TABLE_LOAD_CONCURRENCY, load_extent)
            .await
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
