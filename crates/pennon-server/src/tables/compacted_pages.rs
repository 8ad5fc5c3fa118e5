//! Follows a compaction in the cache, with no miss and no lasting second copy.
//!
//! Each replica builds the new fragment's extents from the rows that it has cached, and its key
//! runs from those, and then switches the locator to them. It prunes the sources' extents to the
//! rows that older versions still read.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use pennon_cache::Admission;
use pennon_core::{Delta, Fragment, FragmentId, FragmentState, Result, Version};
use pennon_index::RowIndex;
use pennon_lance::WHOLE_FILE_BYTES;
use pennon_store::Priority;

use super::{SharedRowIndex, Table, TableRegistry};
use crate::{
    pages::{
        ExtentShards, FragmentPages, LoadOptions, MIN_CACHED_RUN_ROW_COUNT, RowSource,
        UNCOMMITTED_ROW,
    },
    runtime::MemoryClass,
};

/// A fetch that located a row just before the switch reads the old page within this time.
const REMOVAL_DELAY: Duration = Duration::from_millis(500);
/// The sources that are retired under one acquisition of the index's lock.
const RETIREMENT_BATCH_SIZE: usize = 64;

/// The size of a file of wide rows that takes as long to merge, or to follow in the cache.
pub(crate) fn estimate_merge_work_bytes(size_bytes: u64, row_count: u64) -> u64 {
    const MIN_BYTES_PER_ROW: u64 = 64;
    size_bytes.max(row_count * MIN_BYTES_PER_ROW)
}

impl TableRegistry {
    /// Returns once `index` has no pending compaction.
    pub(super) async fn process_compactions(
        self: Arc<Self>,
        table: Arc<Table>,
        index: Arc<SharedRowIndex>,
    ) {
        let _compaction_guard = index.compaction_lock.lock().await;
        let Ok(source) = index.get_row_source(table.get_id()) else {
            return index.write(RowIndex::skip_pending_compactions).await;
        };
        let mover = PageMover { registry: self.clone(), table, index: index.clone(), source };
        while let Some(delta) = index.read(|index| index.get_pending_compaction().cloned()).await {
            mover.process_compaction(&delta).await;
        }
    }

    /// Returns once the pages of the compactions that the table's index has applied are built.
    pub(crate) async fn wait_for_compacted_pages(self: &Arc<Self>, table: &Arc<Table>) {
        if let Some(index) = table.head_index.load_full()
            && index.read(|index| index.get_pending_compaction().is_some()).await
        {
            // The task continues if the caller is cancelled.
            let task = self.clone().process_compactions(table.clone(), index);
            self.runtime.background.run(futures::FutureExt::map(task, Ok)).await.ok();
        }
    }
}

/// Rewrites the cached pages of one index's fragments.
#[derive(Clone)]
pub(super) struct PageMover {
    pub registry: Arc<TableRegistry>,
    pub table: Arc<Table>,
    pub index: Arc<SharedRowIndex>,
    pub source: RowSource,
}

impl PageMover {
    async fn process_compaction(&self, delta: &Delta) {
        for state in &delta.change.added_fragments {
            let pages = self.source.get_pages(&state.fragment);
            for extent_index in 0..pages.count_extents() {
                if extent_index > 0 {
                    tokio::task::yield_now().await;
                }
                self.build_extent(state, &pages, extent_index, delta.version).await;
            }
            if let Err(error) = self.build_key_runs(&state.fragment, MIN_CACHED_RUN_ROW_COUNT).await
            {
                tracing::debug!(%error, "cannot build the key runs of a compacted fragment");
            }
            for extent_index in 0..pages.count_extents() {
                if extent_index > 0 {
                    tokio::task::yield_now().await;
                }
                let offsets = pages.get_extent_offsets(extent_index);
                self.index.write(|index| index.move_rows(&state.fragment, offsets)).await;
            }
        }
        self.index.write(RowIndex::finish_compaction).await;
        let (unread_sources, read_sources) =
            self.retire_fragments(&delta.change.removed_fragment_ids).await;
        let cache = &self.registry.pages.cache;
        let obsolete_keys: Vec<_> =
            unread_sources.iter().flat_map(|pages| self.iter_extent_keys(pages)).collect();
        obsolete_keys.iter().for_each(|&key| cache.demote(key));
        let mover = self.clone();
        tokio::spawn(async move {
            tokio::time::sleep(REMOVAL_DELAY).await;
            obsolete_keys.into_iter().for_each(|key| mover.registry.pages.cache.remove(key));
            for pages in read_sources {
                mover.prune_source(&pages).await;
            }
        });
    }

    /// Returns the sources that no version reads, and the others.
    async fn retire_fragments(
        &self,
        fragment_ids: &[FragmentId],
    ) -> (Vec<FragmentPages>, Vec<FragmentPages>) {
        let (mut unread_sources, mut read_sources) = (Vec::new(), Vec::new());
        for fragment_ids in fragment_ids.chunks(RETIREMENT_BATCH_SIZE) {
            let retire_fragments = |index: &mut RowIndex| {
                fragment_ids.iter().filter_map(|&id| index.retire_fragment(id)).collect::<Vec<_>>()
            };
            for retired in self.index.write(retire_fragments).await {
                if retired.is_released {
                    self.demote_key_runs(&retired.pages.fragment, retired.was_paged);
                    unread_sources.push(retired.pages);
                } else {
                    read_sources.push(retired.pages);
                }
            }
        }
        (unread_sources, read_sources)
    }

    /// Older versions can use the runs for as long as the cache has room for them. A small fragment
    /// whose keys were resident rarely has any, unless its table has several shards.
    pub fn demote_key_runs(&self, fragment: &Arc<Fragment>, was_paged: bool) {
        if was_paged
            || fragment.physical_row_count >= MIN_CACHED_RUN_ROW_COUNT
            || self.registry.cluster.find_shard_map(self.source.table_id).is_some()
        {
            let mut runs = self.source.list_key_runs(fragment);
            if was_paged && let slices @ Some(_) = self.table.keys.get_maintained_slices() {
                runs.extend(self.source.list_held_runs(fragment, slices));
            }
            runs.iter().for_each(|run| self.registry.pages.cache.demote(run.extent_key));
        }
    }

    /// No lookup then waits for a run. Those of a resident fragment are not worth a store read, and
    /// are built only from `min_resident_row_count` rows on.
    pub async fn build_key_runs(
        &self,
        fragment: &Arc<Fragment>,
        min_resident_row_count: u32,
    ) -> Result<()> {
        let page_store = &self.registry.pages;
        let is_paged = self.index.read(|index| index.is_paged(fragment.id)).await;
        let is_large = fragment.physical_row_count >= min_resident_row_count;
        if !(self.table.has_used_keys() && (is_paged || is_large)) {
            return Ok(());
        }
        let slices = self.registry.cluster.find_key_slices(self.source.table_id);
        for run in self.source.list_held_runs(fragment, slices.filter(|_| is_paged)) {
            if page_store.cache.contains(run.extent_key) {
                continue;
            } else if is_paged {
                page_store.load_key_run(&self.source, &run, LoadOptions::PREFETCH).await?;
            } else if let Some(keys) = page_store.read_keys_in_memory(&self.source, &run)? {
                page_store.insert_key_run(&run, keys.into_iter()).await;
            }
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// The eviction class of an extent that this node writes. `is_read` says whether fetches are
    /// expected to read it.
    pub fn select_admission(
        &self,
        pages: &FragmentPages,
        extent_index: u32,
        is_read: bool,
    ) -> Admission {
        let cluster = &self.registry.cluster;
        let is_second_copy = match cluster.find_shard_map(self.source.table_id) {
            Some(placement) => ExtentShards::from_index(&placement, pages, extent_index)
                .is_second_copy(&placement, cluster.info.id),
            None => cluster.is_second_copy(self.source.table_id, None, cluster.info.id),
        };
        match is_second_copy {
            true => Admission::SecondCopy,
            false if is_read => Admission::Protected,
            false => Admission::Bulk,
        }
    }

    /// Caches one extent of the new fragment if all its rows are cached. If only some are, it loads
    /// the extent for a table that is being fetched, unless the fragment is large and misses queue.
    /// Of a table with several shards, only the rows of this node's shards count.
    async fn build_extent(
        &self,
        state: &FragmentState,
        pages: &FragmentPages,
        extent_index: u32,
        version: Version,
    ) {
        let page_store = &self.registry.pages;
        let own_id = self.registry.cluster.info.id;
        let shard_map = self.registry.cluster.find_shard_map(self.source.table_id);
        let shards =
            shard_map.as_ref().map(|it| (it, ExtentShards::from_index(it, pages, extent_index)));
        let partial_extent =
            shards.as_ref().filter(|it| it.1.has_several_shards()).map(|it| &it.1.extent);
        let offsets: Vec<u32> = match &shards {
            Some((placement, shards)) => {
                shards.iter_offsets(|it| placement.is_holder(it, own_id)).collect()
            }
            None => pages.get_extent_offsets(extent_index).collect(),
        };
        let key = pages.layout.get_extent_key(extent_index);
        if offsets.is_empty() || partial_extent.is_none() && page_store.cache.contains(key) {
            return;
        }
        let live_offsets = offsets.iter().copied().filter(|&offset| !state.is_deleted(offset));
        let row_ids: Vec<_> =
            live_offsets.map(|offset| state.fragment.row_ids.get_row_id(offset)).collect();
        let locate_rows = |index: &RowIndex| {
            let locator = index.get_locator();
            let locate_row = |row_id: &Option<_>| {
                Some(
                    self.source
                        .reference_location(locator, locator.locate_row((*row_id)?, version)?),
                )
            };
            index.is_covering(version, false).then(|| row_ids.iter().map(locate_row).collect())?
        };
        let Some(references): Option<Vec<_>> = self.index.read(locate_rows).await else { return };
        let mut rows = page_store.read_cached_rows(&references, Admission::Scan).await;
        // A cold fragment would cost requests for each of its extents.
        if let Some(placement) = shard_map.as_ref().filter(|_| rows.iter().any(Option::is_some)) {
            page_store
                .read_rows_from_peers(placement, &references, &mut rows, Priority::Maintenance)
                .await;
        }
        let row_count = rows.iter().flatten().count();
        let is_fetched = self.table.fetch_count.load(Relaxed) > 0;
        let admission = self.select_admission(pages, extent_index, is_fetched);
        if row_count == references.len() || partial_extent.is_some() && row_count > 0 {
            let mut rows = rows.into_iter();
            let get_record = |&offset| match state.is_deleted(offset) {
                true => Bytes::from_static(UNCOMMITTED_ROW),
                false => rows.next().flatten().unwrap_or_default(),
            };
            let records: Vec<_> = offsets.iter().map(get_record).collect();
            match partial_extent {
                Some(extent) => {
                    let rows = offsets.into_iter().zip(records).collect();
                    page_store.add_records(extent, rows, admission, Priority::Maintenance).await;
                    if row_count < references.len() {
                        page_store.record_incomplete_extent(key);
                    }
                }
                None => page_store.insert_row_extent(pages, extent_index, records, admission).await,
            }
            metrics::counter!("pennon_rebuilt_extents_total").increment(1);
        } else if row_count > 0
            && self.table.is_warm.load(Relaxed)
            && self.table.is_recently_fetched()
        {
            drop(rows);
            // The table's later merges wait for this load, and a prefetch yields to every miss.
            let priority = match self.registry.runtime.memory.count_waiters(MemoryClass::Load) {
                _ if pages.fragment.get_size_bytes() <= WHOLE_FILE_BYTES => Priority::Demand,
                0 => Priority::Prefetch,
                _ => return,
            };
            let options = LoadOptions { priority, admission };
            if let Err(error) =
                page_store.load_row_extent(&self.source, pages, extent_index, options).await
            {
                tracing::debug!(%error, "cannot load an extent of a compacted fragment");
            }
        }
    }
}
