//! Removes from cached extents the rows that no version in memory reads.
//!
//! A pruned extent keeps its key and its record indexes, and such a row becomes an empty record. No
//! index changes, and peers and a restarted node can still use the extent. A read of an empty record
//! is a miss. See journal/compaction.md.

use std::{
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use pennon_cache::{Admission, Extent, ExtentKey};
use pennon_index::RowIndex;

use super::{SharedRowIndex, Table, TableRegistry, compacted_pages::PageMover};
use crate::pages::FragmentPages;

/// The offsets that are checked under one acquisition of the index's lock.
const SCAN_ROW_COUNT: u32 = 256;
/// An extent is rewritten only if that frees this share of its bytes, as a divisor. A rewrite
/// on the disk costs more.
const MIN_FREED_DIVISOR: usize = 16;
const MIN_DISK_FREED_DIVISOR: usize = 4;

impl TableRegistry {
    /// Drops the pages of fragments that no version in memory has.
    pub(super) fn remove_released_pages(
        self: &Arc<Self>,
        table: &Arc<Table>,
        fragments: Vec<FragmentPages>,
    ) {
        let mover = (!fragments.is_empty()).then(|| self.open_mover(table));
        let Some(Some(mover)) = mover else { return };
        for pages in fragments {
            mover.iter_extent_keys(&pages).for_each(|key| self.pages.cache.remove(key));
            mover.demote_key_runs(&pages.fragment, true);
        }
    }

    /// Prunes the table's fragments in which many rows have expired since they were last pruned.
    pub(super) async fn prune_expired_rows(self: &Arc<Self>, table: &Arc<Table>) {
        let has_work = |index: &Arc<SharedRowIndex>| {
            index.try_read().is_some_and(|index| index.get_locator().has_prunable_fragment())
        };
        while table.head_index.load().as_ref().is_some_and(has_work)
            && let Some(mover) = self.open_mover(table)
            && let Some(pages) = mover.index.write(RowIndex::take_prunable_fragment).await
        {
            // The runs also serve older versions, so they cannot be built from pruned extents.
            if let Err(error) = mover.build_key_runs(&pages.fragment, 0).await {
                tracing::debug!(%error, "cannot build the key runs of a fragment before pruning it");
            }
            mover.prune_fragment(&pages, true).await;
        }
    }

    fn open_mover(self: &Arc<Self>, table: &Arc<Table>) -> Option<PageMover> {
        let index = table.head_index.load_full()?;
        let source = index.get_row_source(table.get_id()).ok()?;
        Some(PageMover { registry: self.clone(), table: table.clone(), index, source })
    }
}

impl PageMover {
    /// Keeps the replaced rows of a compacted source. Until a pin reads them, they are evicted before
    /// the live rows, and before second copies if no read has pinned an old version of the table.
    pub async fn prune_source(&self, pages: &FragmentPages) {
        self.prune_fragment(pages, false).await;
    }

    /// The extents of all groups of the columns of a fragment of the index.
    pub fn iter_extent_keys(
        &self,
        pages: &FragmentPages,
    ) -> impl Iterator<Item = ExtentKey> + use<> {
        self.source.iter_pages(&pages.fragment).flat_map(|pages| pages.iter_extent_keys())
    }

    async fn prune_fragment(&self, pages: &FragmentPages, is_live: bool) {
        for pages in self.source.iter_pages(&pages.fragment) {
            self.prune_group(&pages, is_live).await;
        }
    }

    async fn prune_group(&self, pages: &FragmentPages, is_live: bool) {
        let cache = &self.registry.pages.cache;
        let has_disk = cache.get_statistics().disk_capacity_bytes > 0;
        let divisor = if has_disk { MIN_DISK_FREED_DIVISOR } else { MIN_FREED_DIVISOR };
        for extent_index in 0..pages.count_extents() {
            tokio::task::coop::consume_budget().await;
            let key = pages.layout.get_extent_key(extent_index);
            if !cache.contains(key) {
                continue;
            }
            let offsets = pages.get_extent_offsets(extent_index);
            let read_offsets = self.list_read_offsets(pages, offsets.clone()).await;
            if read_offsets.is_empty() {
                cache.remove(key);
                continue;
            }
            let admission = match is_live || self.table.was_pinned.load(Relaxed) {
                true => self.select_admission(pages, extent_index, is_live),
                false => Admission::Optional,
            };
            let unread_count = offsets.len() - read_offsets.len();
            let prune = |it: Option<_>| prune_extent(it?, offsets.clone(), &read_offsets, divisor);
            if unread_count * divisor >= offsets.len()
                && cache.edit_extent(key, admission, false, prune).await
            {
                metrics::counter!("pennon_pruned_extents_total").increment(1);
            } else if !is_live {
                cache.set_admission(key, admission);
            }
        }
    }

    async fn list_read_offsets(&self, pages: &FragmentPages, offsets: Range<u32>) -> Vec<u32> {
        let mut read_offsets = Vec::new();
        for start in offsets.clone().step_by(SCAN_ROW_COUNT as usize) {
            let offsets = start..offsets.end.min(start.saturating_add(SCAN_ROW_COUNT));
            let list_offsets =
                |index: &RowIndex| index.get_locator().list_read_offsets(&pages.fragment, offsets);
            read_offsets.extend(self.index.read(list_offsets).await);
        }
        read_offsets
    }
}

/// Copies the records at `read_offsets`, which is sorted. `None` if that frees less than
/// the `divisor`th part, or if
/// `extent` is split.
fn prune_extent(
    extent: Extent,
    offsets: Range<u32>,
    read_offsets: &[u32],
    divisor: usize,
) -> Option<Extent> {
    let mut read_offsets = read_offsets.iter().peekable();
    let records: Vec<&[u8]> = (extent.iter_records().zip(offsets))
        .map(|(record, offset)| read_offsets.next_if_eq(&&offset).map_or(&[][..], |_| record))
        .collect();
    let size_bytes = extent.get_data().len();
    let freed_bytes = size_bytes - records.iter().map(|record| record.len()).sum::<usize>();
    (freed_bytes > 0 && freed_bytes * divisor >= size_bytes).then(|| Extent::from_records(&records))
}
