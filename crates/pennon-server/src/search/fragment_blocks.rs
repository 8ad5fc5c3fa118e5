//! Caches values that are derived from blocks of a fragment's rows, for all versions of the fragment.

use std::{any::Any, ops::Range};

use pennon_core::{FragmentState, Result};
use roaring::RoaringBitmap;

use super::{
    cache::{BlockId, CacheKey, Cached},
    pinned_table::PinnedTable,
};
use crate::pages::estimate_row_bytes;

const MAX_BLOCK_ROW_COUNT: usize = 8192;
/// The rows of a block have about this size, so that one load takes milliseconds.
const MAX_BLOCK_BYTES: usize = 32 << 20;

#[derive(Clone)]
pub struct FragmentBlock {
    pub id: BlockId,
    pub offsets: Range<u32>,
    pub state: FragmentState,
}

/// A deleted row may be unreadable, so `value` lacks the rows that its version had deleted.
pub struct BlockValue<T> {
    pub value: T,
    deleted_offsets: RoaringBitmap,
}

pub fn list_live_offsets(state: &FragmentState, offsets: Range<u32>) -> RoaringBitmap {
    let mut live_offsets = RoaringBitmap::new();
    live_offsets.insert_range(offsets);
    state.deletions.iter().for_each(|deletions| live_offsets -= &deletions.offsets);
    live_offsets
}

impl FragmentBlock {
    fn is_covered_by<T>(&self, cached: &BlockValue<T>) -> bool {
        cached.deleted_offsets.is_empty()
            || (self.state.deletions.as_ref())
                .is_some_and(|it| cached.deleted_offsets.is_subset(&it.offsets))
    }
}

impl PinnedTable {
    pub fn iter_blocks<'a>(
        &self,
        state: &'a FragmentState,
    ) -> impl Iterator<Item = FragmentBlock> + use<'a> {
        let fragment = &state.fragment;
        let max_bytes = MAX_BLOCK_BYTES.min(self.searcher.cache.max_entry_bytes / 4);
        let block_row_count =
            (max_bytes / estimate_row_bytes(fragment).max(1)).clamp(1, MAX_BLOCK_ROW_COUNT);
        let contents = self.source.get_pages(fragment).layout.get_extent_key(0);
        (0..fragment.physical_row_count).step_by(block_row_count).map(move |first_offset| {
            FragmentBlock {
                id: BlockId { fragment_id: fragment.id, contents, first_offset },
                offsets: first_offset
                    ..fragment
                        .physical_row_count
                        .min(first_offset.saturating_add(block_row_count as u32)),
                state: state.clone(),
            }
        })
    }

    /// `None` unless the cached value has every live row of `block`.
    pub fn find_block_value<T: Any>(
        &self,
        block: &FragmentBlock,
        key: CacheKey,
    ) -> Option<Cached<BlockValue<T>>> {
        self.searcher.cache.get(key).filter(|cached| block.is_covered_by(cached))
    }

    /// `compute_value` gets the live offsets of `block`, and returns the value and its size.
    pub async fn load_block_value<T: Any + Send + Sync, F: Future<Output = Result<(T, usize)>>>(
        &self,
        block: &FragmentBlock,
        key: CacheKey,
        compute_value: impl Fn(RoaringBitmap) -> F,
    ) -> Result<Cached<BlockValue<T>>> {
        loop {
            let load = async {
                let live_offsets = list_live_offsets(&block.state, block.offsets.clone());
                let deleted_offsets =
                    RoaringBitmap::from_iter(block.offsets.clone()) - &live_offsets;
                let (value, size_bytes) = compute_value(live_offsets).await?;
                let size_bytes = size_bytes + deleted_offsets.serialized_size();
                Ok((BlockValue { value, deleted_offsets }, size_bytes))
            };
            let cached = self.searcher.cache.get_or_load(key, load).await?;
            if block.is_covered_by(&cached) {
                return Ok(cached);
            }
            // It is that of a later version, which this one's will also serve.
            self.searcher.cache.remove(key);
        }
    }
}
