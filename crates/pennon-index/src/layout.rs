//! The cache keys of row pages. Every node derives the same keys from a fragment's metadata.
//!
//! A key covers everything that its rows are decoded from: the files, and the ids and types of the
//! fields, as a layout hash. It does not cover their names.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use pennon_core::{
    DataFile, ExtentKey, ExtentOwner, Fragment, TARGET_EXTENT_BYTES, TableId, strip_key_sequence,
};
use serde::Serialize;
use smallvec::SmallVec;

/// Part of every key. Change it with the row format or with the rows in an extent, so that a disk
/// tier or a peer of another release is not misread.
const ROW_PAGE_FORMAT: &[u8] = b"rows 3";
/// Bounds an extent whose rows are much larger than their compressed form.
const MAX_EXTENT_BITS: u32 = 12;
/// An odd constant with mixed bits, so that the keys of a fragment's extents differ in all bits.
const EXTENT_KEY_STEP: u128 = 0x9E37_79B9_7F4A_7C15_F39C_C060_5CED_C835;

/// An extent and the index of a record in it.
pub type RecordAddress = (ExtentKey, u32);

/// What the pages of fragments depend on in a schema.
pub trait PageKeys: Send + Sync {
    fn get_layout_hash(&self) -> u64;
    /// Whether the fragment's rows are built from the pages of groups of its columns.
    fn is_assembled(&self, fragment: &Fragment) -> bool;
    /// The first key of a fragment that belongs in [`crate::KeySequences`], and has no key runs.
    fn find_first_sequential_key(&self, _: &Fragment) -> Option<i64> {
        None
    }
}

/// A bare layout hash, under which no row is assembled.
impl PageKeys for u64 {
    fn get_layout_hash(&self) -> u64 {
        *self
    }

    fn is_assembled(&self, _: &Fragment) -> bool {
        false
    }
}

/// A power of two that makes an extent of the rows of files with `size_bytes` between half of
/// [`TARGET_EXTENT_BYTES`] and all of it.
fn get_rows_per_extent(size_bytes: u64, row_count: u32) -> u32 {
    let target_row_count = TARGET_EXTENT_BYTES as u64 * u64::from(row_count) / size_bytes.max(1);
    1 << target_row_count.max(1).ilog2().min(MAX_EXTENT_BITS)
}

/// The key of the extent that `identity` describes, which starts with a tag for the kind of extent.
/// The hash is cryptographic, because all tenants share the cache and choose parts of identities.
pub fn compute_extent_key(owner: impl Into<ExtentOwner>, identity: &impl Serialize) -> ExtentKey {
    let encoded = postcard::to_extend(identity, SmallVec::<[u8; 256]>::new());
    let hash = blake3::hash(&encoded.expect("an identity consists of strings and integers"));
    ExtentKey::new(owner.into(), u128::from_le_bytes(hash.as_bytes().as_chunks().0[0]))
}

/// The key of one of a series of extents, whose identity has the hash `first_key`.
#[inline]
pub(crate) fn derive_extent_key(first_key: u128, extent_index: u32) -> ExtentKey {
    move_extent_key(ExtentKey(first_key), extent_index.into())
}

/// The key of the extent that is `distance` after `key` in its series.
#[inline]
pub(crate) fn move_extent_key(key: ExtentKey, distance: i64) -> ExtentKey {
    let hash = key.0.wrapping_add(EXTENT_KEY_STEP.wrapping_mul(distance as u128));
    ExtentKey::new(key.get_owner(), hash)
}

/// Maps the offsets of one fragment to records.
#[derive(Clone, Copy, Debug)]
pub struct PageLayout {
    first_key: [u64; 2],
    extent_bits: u32,
}

impl PageLayout {
    pub fn new(table_id: TableId, layout_hash: u64, files: &[DataFile], row_count: u32) -> Self {
        let files = files.iter().map(|file| (file, &file.lance_metadata));
        Self::from_files(table_id, layout_hash, files, row_count)
    }

    /// As [`Self::new`], with the `lance_metadata` that each file is read with.
    pub fn from_files<'a>(
        table_id: TableId,
        layout_hash: u64,
        files: impl Iterator<Item = (&'a DataFile, &'a Bytes)>,
        row_count: u32,
    ) -> Self {
        let files: SmallVec<[_; 2]> = files
            .map(|(file, lance_metadata)| {
                (file.size_bytes, file.get_identity(), strip_key_sequence(lance_metadata))
            })
            .collect();
        let size_bytes = files.iter().map(|file| file.0).sum();
        let extent_bits = get_rows_per_extent(size_bytes, row_count).ilog2();
        let ExtentKey(hash) = compute_extent_key(
            table_id,
            &(ROW_PAGE_FORMAT, table_id, layout_hash, row_count, &files[..]),
        );
        Self { first_key: [(hash >> 64) as u64, hash as u64], extent_bits }
    }

    pub fn for_fragment(table_id: TableId, layout_hash: u64, fragment: &Fragment) -> Self {
        Self::new(table_id, layout_hash, &fragment.files, fragment.physical_row_count)
    }

    #[inline]
    pub fn get_extent_key(self, extent_index: u32) -> ExtentKey {
        let first_key = u128::from(self.first_key[0]) << 64 | u128::from(self.first_key[1]);
        derive_extent_key(first_key, extent_index)
    }

    #[inline]
    pub fn get_extent_index(self, offset: u32) -> u32 {
        offset >> self.extent_bits
    }

    #[inline]
    pub fn get_record_address(self, offset: u32) -> RecordAddress {
        (self.get_extent_key(self.get_extent_index(offset)), offset & ((1 << self.extent_bits) - 1))
    }

    pub fn count_extents(self, row_count: u32) -> u32 {
        row_count.div_ceil(1 << self.extent_bits)
    }

    pub fn get_extent_offsets(self, extent_index: u32, row_count: u32) -> Range<u32> {
        let start = extent_index << self.extent_bits;
        start..row_count.min(start.saturating_add(1 << self.extent_bits))
    }
}

/// A fragment with the layout of its row pages.
#[derive(Clone)]
pub struct FragmentPages {
    pub fragment: Arc<Fragment>,
    pub layout: PageLayout,
}

impl FragmentPages {
    pub fn new(table_id: TableId, layout_hash: u64, fragment: Arc<Fragment>) -> Self {
        Self { layout: PageLayout::for_fragment(table_id, layout_hash, &fragment), fragment }
    }

    pub fn count_extents(&self) -> u32 {
        self.layout.count_extents(self.fragment.physical_row_count)
    }

    pub fn get_extent_offsets(&self, extent_index: u32) -> Range<u32> {
        self.layout.get_extent_offsets(extent_index, self.fragment.physical_row_count)
    }

    pub fn iter_extent_keys(&self) -> impl Iterator<Item = ExtentKey> + use<> {
        let layout = self.layout;
        (0..self.count_extents()).map(move |extent_index| layout.get_extent_key(extent_index))
    }
}

#[cfg(test)]
mod tests {
    use pennon_core::FileLocation;

    use super::*;

    #[test]
    fn files_whose_ids_collide_have_different_pages() {
        let [first_key, second_key] = ["a.lance", "b.lance"].map(|path| {
            let (id, size_bytes, lance_metadata) = Default::default();
            let location = FileLocation::External { path: path.into() };
            let file = DataFile { id, location, size_bytes, lance_metadata };
            PageLayout::new(TableId(1), 0, &[file], 1).get_extent_key(0)
        });
        assert_ne!(first_key, second_key);
    }
}
