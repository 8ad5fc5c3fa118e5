//! Measures the share of a table's shards that this node has cached.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use pennon_core::{FragmentId, TablePlacement};

use super::{
    ShardIndexes,
    extents::{ShardExtent, list_head_pages},
};
use crate::{
    pages::{ExtentShards, PageStore},
    tables::Table,
};

/// A table with more extents than about this many for each shard is sampled.
const SAMPLES_PER_SHARD: u64 = 64;

/// The pages of a commit or a merge get this long to arrive, which allows for one repair.
const ARRIVAL_DELAY: Duration = Duration::from_secs(5);

/// Tells the fragments whose pages should have arrived from newer ones.
pub struct FragmentWatermark {
    end_id: FragmentId,
    next_end_id: FragmentId,
    advanced_at: Instant,
}

impl FragmentWatermark {
    /// All fragments of the current head count.
    pub fn new(table: &Table) -> Self {
        let end_id = table.get_head().next_fragment_id;
        Self { end_id, next_end_id: end_id, advanced_at: Instant::now() }
    }

    /// Returns the first id that does not count yet.
    pub fn advance_end_id(&mut self, table: &Table) -> FragmentId {
        if self.advanced_at.elapsed() >= ARRIVAL_DELAY {
            *self = Self { end_id: self.next_end_id, ..Self::new(table) };
        }
        self.end_id
    }
}

/// Rounds down, so that only a copy with no gap has 100.
pub fn compute_percent(cached_bytes: u64, total_bytes: u64) -> u8 {
    (100 * cached_bytes).checked_div(total_bytes).unwrap_or(100) as u8
}

/// The percentage that is cached of each of `shards` that has a gap. It samples the head's fragments
/// below `end_id` at equal intervals of their bytes, so all replicas look at the same extents.
pub fn measure_gaps(
    page_store: &PageStore,
    table: &Table,
    placement: &TablePlacement,
    shards: &ShardIndexes,
    end_id: FragmentId,
) -> BTreeMap<u32, u8> {
    let mut fragments = list_head_pages(table);
    fragments.retain(|pages| pages.fragment.id < end_id);
    let total_bytes: u64 = fragments.iter().map(|pages| pages.fragment.get_size_bytes()).sum();
    let sample_count = SAMPLES_PER_SHARD * (1 + placement.split_row_ids.len() as u64);
    let step_bytes = (total_bytes / sample_count).max(1);
    let (mut sample_counts, mut start_bytes) = (BTreeMap::<u32, (u64, u64)>::new(), 0);
    for pages in &fragments {
        let (size_bytes, extent_count) = (pages.fragment.get_size_bytes(), pages.count_extents());
        let end_bytes = start_bytes + size_bytes;
        let positions =
            (start_bytes.next_multiple_of(step_bytes)..end_bytes).step_by(step_bytes as usize);
        let find_extent = |position: u64| {
            (u128::from(position - start_bytes) * u128::from(extent_count) / u128::from(size_bytes))
                as u32
        };
        let extent_indexes =
            Vec::from_iter(positions.map(find_extent).filter(|_| extent_count > 0));
        for samples in extent_indexes.chunk_by(u32::eq) {
            let extent = ExtentShards::from_index(placement, pages, samples[0]);
            let mut shard_indexes = extent.list_shards();
            shard_indexes.retain(|shard_index| shards.contains(shard_index));
            if shard_indexes.is_empty() {
                continue;
            }
            let is_cached = match extent.has_several_shards() {
                true => !page_store.is_incomplete(extent.extent.get_key()),
                false => {
                    ShardExtent::new(pages, extent).list_missing_parts(&page_store.cache).is_empty()
                }
            };
            for shard_index in shard_indexes {
                let (cached_count, count) = sample_counts.entry(shard_index).or_default();
                *cached_count += if is_cached { samples.len() as u64 } else { 0 };
                *count += samples.len() as u64;
            }
        }
        start_bytes = end_bytes;
    }
    let counts = sample_counts.into_iter().filter(|(_, counts)| counts.0 < counts.1);
    counts.map(|(shard_index, counts)| (shard_index, compute_percent(counts.0, counts.1))).collect()
}
