//! The row pages of a table's shards.

use std::ops::Range;

use foldhash::HashSet;
use pennon_cache::{ExtentKey, PageCache};
use pennon_core::TablePlacement;

use super::ShardIndexes;
use crate::{
    pages::{ExtentShards, FragmentPages, PageStore, RowExtent},
    tables::Table,
};

/// An extent whose rows are all in one shard.
pub struct ShardExtent {
    pub key: ExtentKey,
    pub shard_index: u32,
    pub estimated_bytes: u64,
    offsets: Range<u32>,
}

impl ShardExtent {
    pub fn new(pages: &FragmentPages, ExtentShards { extent, runs }: ExtentShards) -> Self {
        let estimated_bytes = pages.fragment.get_size_bytes() / u64::from(pages.count_extents());
        let (key, shard_index) = (extent.get_key(), runs[0].0);
        Self { key, shard_index, estimated_bytes, offsets: extent.offsets }
    }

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

/// Each extent of `fragments` that has a row in one of `shards`, with its fragment.
pub fn iter_shard_extents<'a>(
    fragments: &'a [FragmentPages],
    placement: &'a TablePlacement,
    shards: &'a ShardIndexes,
) -> impl Iterator<Item = (&'a FragmentPages, ExtentShards)> {
    let is_selected = |pages: &&FragmentPages| {
        placement.find_only_shard(&pages.fragment.row_ids).is_none_or(|it| shards.contains(&it))
    };
    fragments.iter().filter(is_selected).flat_map(move |pages| {
        let extents = (0..pages.count_extents())
            .map(|index| ExtentShards::from_index(placement, pages, index));
        let extents = extents.filter(|it| it.runs.iter().any(|run| shards.contains(&run.0)));
        extents.map(move |extent| (pages, extent))
    })
}

/// Frees the row pages of `fragments` that have no row in `kept_shards`, unless they are staged.
pub fn remove_other_shards(
    page_store: &PageStore,
    fragments: &[FragmentPages],
    placement: &TablePlacement,
    kept_shards: &ShardIndexes,
) {
    let kept_extents = iter_shard_extents(fragments, placement, kept_shards);
    let kept_keys: HashSet<_> = kept_extents.map(|(_, it)| it.extent.get_key()).collect();
    let fragments = fragments.iter().filter(|pages| !page_store.is_staged(pages));
    let keys = fragments.flat_map(FragmentPages::iter_extent_keys);
    keys.filter(|key| !kept_keys.contains(key)).for_each(|key| page_store.cache.remove(key));
}

/// The shards of `new_placement` that start in one of `shards` of `placement`.
pub fn remap_shards(
    placement: &TablePlacement,
    shards: &ShardIndexes,
    new_placement: &TablePlacement,
) -> ShardIndexes {
    let starts_in_shards = |shard_index: &u32| {
        let first_row_id = new_placement.get_first_row_id(*shard_index);
        first_row_id.is_some_and(|row_id| shards.contains(&placement.find_source_shard(row_id)))
    };
    (0..new_placement.shards.len() as u32).filter(starts_in_shards).collect()
}
