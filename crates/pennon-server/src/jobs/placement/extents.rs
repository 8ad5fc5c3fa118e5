//! The row pages of a table's shards.

use foldhash::HashSet;
use pennon_cache::{Admission, ExtentKey, PageCache};
use pennon_core::{TablePlacement, TableState};

use super::ShardIndexes;
use crate::pages::FragmentPages;

pub struct ShardExtent {
    pub key: ExtentKey,
    pub shard_index: u32,
    pub estimated_bytes: u64,
}

/// The extents of `state` whose first or last row is in one of `shards`.
pub fn iter_shard_extents(
    state: &TableState,
    placement: &TablePlacement,
    shards: &ShardIndexes,
) -> impl Iterator<Item = ShardExtent> {
    state.fragments.values().flat_map(move |fragment_state| {
        let fragment = &fragment_state.fragment;
        let pages =
            FragmentPages::new(state.table_id, state.definition.schema_hash, fragment.clone());
        let estimated_bytes = fragment.get_size_bytes() / u64::from(pages.count_extents().max(1));
        (0..).zip(pages.iter_extent_keys()).filter_map(move |(extent_index, key)| {
            let offsets = pages.get_extent_offsets(extent_index);
            let shard_index = [offsets.start, offsets.end - 1]
                .into_iter()
                .filter_map(|offset| fragment.row_ids.get_row_id(offset))
                .map(|row_id| placement.get_shard_index(row_id) as u32)
                .find(|shard_index| shards.contains(shard_index))?;
            Some(ShardExtent { key, shard_index, estimated_bytes })
        })
    })
}

/// Frees the row pages of `state` that are in none of `kept_shards`.
pub fn remove_other_shards(
    cache: &PageCache,
    state: &TableState,
    placement: &TablePlacement,
    kept_shards: &ShardIndexes,
) {
    let kept_keys: HashSet<_> =
        iter_shard_extents(state, placement, kept_shards).map(|extent| extent.key).collect();
    let keys = crate::pages::iter_extent_keys(state);
    keys.filter(|key| !kept_keys.contains(key)).for_each(|key| cache.remove(key));
}

pub fn select_admission(is_second_copy: bool) -> Admission {
    if is_second_copy { Admission::SecondCopy } else { Admission::Normal }
}
