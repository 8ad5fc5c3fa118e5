//! Caches values that are derived from blocks of a fragment's rows, for all versions of the fragment.

use std::{any::Any, hash::Hash, ops::Range};

use pennon_core::{FragmentState, Result};
use roaring::RoaringBitmap;
use xxhash_rust::xxh3::Xxh3Default;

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

impl<T> BlockValue<T> {
    fn has_live_rows(&self, state: &FragmentState) -> bool {
        self.deleted_offsets.is_empty()
            || (state.deletions.as_ref())
                .is_some_and(|it| self.deleted_offsets.is_subset(&it.offsets))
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
        let mut hasher = Xxh3Default::new();
        (self.source.schemas.summary.layout_hash, fragment.physical_row_count).hash(&mut hasher);
        for file in &fragment.files {
            (file.get_identity(), file.size_bytes, &file.lance_metadata).hash(&mut hasher);
        }
        let contents_hash = hasher.digest128();
        (0..fragment.physical_row_count).step_by(block_row_count).map(move |first_offset| {
            FragmentBlock {
                id: BlockId { fragment_id: fragment.id, contents_hash, first_offset },
                offsets: first_offset
                    ..fragment
                        .physical_row_count
                        .min(first_offset.saturating_add(block_row_count as u32)),
            }
        })
    }

    /// `None` unless the cached value has every row of its block that is live in `state`.
    pub fn find_block_value<T: Any>(
        &self,
        state: &FragmentState,
        key: CacheKey,
    ) -> Option<Cached<BlockValue<T>>> {
        self.searcher.cache.get::<BlockValue<T>>(key).filter(|cached| cached.has_live_rows(state))
    }

    /// `compute_value` gets the live offsets of `block`, and returns the value and its size.
    pub async fn load_block_value<T: Any + Send + Sync, F: Future<Output = Result<(T, usize)>>>(
        &self,
        state: &FragmentState,
        block: &FragmentBlock,
        key: CacheKey,
        compute_value: impl Fn(RoaringBitmap) -> F,
    ) -> Result<Cached<BlockValue<T>>> {
        loop {
            let load = async {
                let live_offsets = list_live_offsets(state, block.offsets.clone());
                let deleted_offsets =
                    RoaringBitmap::from_iter(block.offsets.clone()) - &live_offsets;
                let (value, size_bytes) = compute_value(live_offsets).await?;
                let size_bytes = size_bytes + deleted_offsets.serialized_size();
                Ok((BlockValue { value, deleted_offsets }, size_bytes))
            };
            let cached = self.searcher.cache.get_or_load(key, load).await?;
            if cached.has_live_rows(state) {
                return Ok(cached);
            }
            // It is that of a later version, which this one's will also serve.
            self.searcher.cache.remove(key);
        }
    }
}
