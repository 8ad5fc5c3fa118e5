//! The row pages of a table's shards.

use std::ops::Range;

use foldhash::HashSet;
use pennon_cache::{Admission, ExtentKey, PageCache};
use pennon_core::TablePlacement;

use super::ShardIndexes;
use crate::{
    pages::{FragmentPages, RowExtent},
    tables::Table,
};

pub struct ShardExtent {
    pub key: ExtentKey,
    pub shard_index: u32,
    pub estimated_bytes: u64,
    offsets: Range<u32>,
}

impl ShardExtent {
    /// The extent if it is not cached, or else the missing parts of a split one.
    pub fn list_missing_parts(self, cache: &PageCache) -> Vec<Self> {
        match cache.get_record_count(self.key) {
            None => vec![self],
            Some(0) => (RowExtent::new(self.key, self.offsets).iter_parts())
                .flat_map(|it| {
                    Self { key: it.get_key(), offsets: it.offsets, ..self }
                        .list_missing_parts(cache)
                })
                .collect(),
            Some(_) => Vec::new(),
        }
    }
}

pub fn list_head_pages(table: &Table) -> Vec<FragmentPages> {
    table.list_pages(&table.get_head())
}

/// The fragments of the head, then those that only older versions read.
pub async fn list_retained_pages(table: &Table) -> Vec<FragmentPages> {
    let mut fragments = list_head_pages(table);
    if let Some(index) = table.head_index.load_full()
        && let Ok(source) = index.get_row_source(table.get_id())
    {
        let head_ids: HashSet<_> = fragments.iter().map(|pages| pages.fragment.id).collect();
        let indexed: Vec<_> = index.read(|index| index.get_locator().iter_pages().collect()).await;
        let older = indexed.iter().filter(|it| !head_ids.contains(&it.fragment.id));
        fragments.extend(older.flat_map(|it| source.iter_pages(&it.fragment)));
    }
    fragments
}

/// The extents of `fragments` whose first or last row is in one of `shards`.
pub fn iter_shard_extents(
    fragments: &[FragmentPages],
    placement: &TablePlacement,
    shards: &ShardIndexes,
) -> impl Iterator<Item = ShardExtent> {
    fragments.iter().flat_map(move |pages| {
        let fragment = &pages.fragment;
        let estimated_bytes = fragment.get_size_bytes() / u64::from(pages.count_extents().max(1));
        (0..).zip(pages.iter_extent_keys()).filter_map(move |(extent_index, key)| {
            let offsets = pages.get_extent_offsets(extent_index);
            let shard_index = [offsets.start, offsets.end - 1]
                .into_iter()
                .filter_map(|offset| fragment.row_ids.get_row_id(offset))
                .map(|row_id| placement.get_shard_index(row_id) as u32)
                .find(|shard_index| shards.contains(shard_index))?;
            Some(ShardExtent { key, shard_index, estimated_bytes, offsets })
        })
    })
}

/// Frees the row pages of `fragments` that are in none of `kept_shards`.
pub fn remove_other_shards(
    cache: &PageCache,
    fragments: &[FragmentPages],
    placement: &TablePlacement,
    kept_shards: &ShardIndexes,
) {
    let kept_keys: HashSet<_> =
        iter_shard_extents(fragments, placement, kept_shards).map(|extent| extent.key).collect();
    let keys = fragments.iter().flat_map(FragmentPages::iter_extent_keys);
    keys.filter(|key| !kept_keys.contains(key)).for_each(|key| cache.remove(key));
}

pub fn select_admission(is_second_copy: bool) -> Admission {
    if is_second_copy { Admission::SecondCopy } else { Admission::Normal }
}
