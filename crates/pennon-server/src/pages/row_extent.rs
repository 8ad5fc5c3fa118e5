//! Names the rows of one extent, and splits an extent that is too large.
//!
//! An extent's rows are chosen by their size in the file. If they decode to far more, the extent is
//! cached as a marker with no record, and its rows are in smaller extents with derived keys. A row
//! that was pruned from its extent is loaded with such a part too.

use std::{ops::Range, sync::Arc};

use pennon_cache::{Extent, ExtentKey};
use pennon_core::Fragment;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::FragmentPages;

/// A larger extent of several rows is split.
const MAX_EXTENT_BYTES: usize = 4 * Extent::TARGET_BYTES;
const PART_COUNT: usize = 16;
/// The record of a row that was deleted before its fragment was committed, which no version reads.
/// It is not a valid row, and differs from the empty record of a pruned row.
pub const UNCOMMITTED_ROW: &[u8] = &[0xFF];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RowExtent {
    #[serde(with = "pennon_core::encoding::packed")]
    key: u128,
    #[serde(with = "pennon_core::encoding::packed")]
    pub offsets: Range<u32>,
}

impl RowExtent {
    pub fn new(key: ExtentKey, offsets: Range<u32>) -> Self {
        Self { key: key.0, offsets }
    }

    pub fn from_index(pages: &FragmentPages, extent_index: u32) -> Self {
        Self::new(pages.layout.get_extent_key(extent_index), pages.get_extent_offsets(extent_index))
    }

    pub fn get_key(&self) -> ExtentKey {
        ExtentKey(self.key)
    }

    /// The size above which the extent is split.
    pub fn get_max_bytes(&self) -> usize {
        if self.offsets.len() > 1 { MAX_EXTENT_BYTES } else { u32::MAX as usize }
    }

    /// The part that holds `offset` if this extent is split.
    pub fn get_part(&self, offset: u32) -> Self {
        let row_count = self.offsets.len().div_ceil(PART_COUNT) as u32;
        let start = offset - (offset - self.offsets.start) % row_count;
        let hash = xxh3_128_with_seed(&self.key.to_le_bytes(), start.into());
        let ExtentKey(key) = ExtentKey::new(self.get_key().get_owner(), hash);
        Self { key, offsets: start..self.offsets.end.min(start.saturating_add(row_count)) }
    }

    /// The parts of this extent if it is split.
    pub fn iter_parts(&self) -> impl Iterator<Item = Self> {
        let get_part = |offset| (offset < self.offsets.end).then(|| self.get_part(offset));
        std::iter::successors(get_part(self.offsets.start), move |part| get_part(part.offsets.end))
    }

    /// The extents to cache for these rows, each with the offsets of its records. A marker has
    /// none. `measure_bytes` gives the size of a range of rows.
    pub fn list_parts(&self, measure_bytes: &impl Fn(&Range<u32>) -> usize) -> Vec<Self> {
        if measure_bytes(&self.offsets) <= self.get_max_bytes() {
            return vec![self.clone()];
        }
        let marker = Self { key: self.key, offsets: self.offsets.start..self.offsets.start };
        let parts = self.iter_parts().flat_map(|part| part.list_parts(measure_bytes));
        std::iter::once(marker).chain(parts).collect()
    }
}

pub fn build_split_marker() -> Extent {
    Extent::from_records::<&[u8]>(&[])
}

/// The mean size of a row in the fragment's files.
pub fn estimate_row_bytes(fragment: &Arc<Fragment>) -> usize {
    fragment.get_size_bytes().div_ceil(fragment.physical_row_count.max(1).into()) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn descent_through_markers_finds_the_listed_part_of_every_row() {
        let extent = RowExtent::new(ExtentKey(7), 4096..5096);
        let get_row_bytes = |offset: u32| if offset.is_multiple_of(97) { 5 << 20 } else { 30_000 };
        let measure_bytes = |offsets: &Range<u32>| offsets.clone().map(get_row_bytes).sum();
        let parts = extent.list_parts(&measure_bytes);
        let find_part = |key| parts.iter().find(|part| part.get_key() == key).unwrap();
        for offset in extent.offsets.clone() {
            let mut part = extent.clone();
            while find_part(part.get_key()).offsets.is_empty() {
                part = part.get_part(offset);
            }
            assert_eq!(find_part(part.get_key()).offsets, part.offsets);
            assert!(part.offsets.contains(&offset));
            assert!(part.offsets.len() == 1 || measure_bytes(&part.offsets) <= MAX_EXTENT_BYTES);
        }
    }
}
