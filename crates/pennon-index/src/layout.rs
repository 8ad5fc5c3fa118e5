//! The cache keys of row pages. Every node derives the same keys from a fragment's metadata.
//!
//! A key covers everything that its rows are decoded from: the files, and the ids and types of the
//! fields, as a layout hash. It does not cover their names.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use pennon_core::{DataFile, ExtentKey, Fragment, TARGET_EXTENT_BYTES, TableId};
use xxhash_rust::xxh3::Xxh3Default;

/// Part of every key. Change it with the row format or with the rows in an extent, so that a disk
/// tier or a peer of another release is not misread.
const ROW_PAGE_FORMAT: &[u8] = b"pennon row pages 2";
/// Bounds an extent whose rows are much larger than their compressed form.
const MAX_EXTENT_BITS: u32 = 12;
/// An odd constant with mixed bits, so that the keys of a fragment's extents differ in all bits.
const EXTENT_KEY_STEP: u128 = 0x9E37_79B9_7F4A_7C15_F39C_C060_5CED_C835;

/// An extent and the index of a record in it.
pub type RecordAddress = (ExtentKey, u32);

/// What the row pages of fragments depend on in a schema.
pub trait PageKeys: Send + Sync {
    fn get_layout_hash(&self) -> u64;
    /// Whether the fragment's rows are built from the pages of groups of its columns.
    fn is_assembled(&self, fragment: &Fragment) -> bool;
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

/// The key of one of a series of extents, whose identity has the hash `first_key`.
#[inline]
pub(crate) fn derive_extent_key(first_key: u128, extent_index: u32) -> ExtentKey {
    ExtentKey(first_key.wrapping_add(EXTENT_KEY_STEP.wrapping_mul(extent_index.into())))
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
        let (mut hasher, mut size_bytes) = (Xxh3Default::new(), 0);
        hasher.update(ROW_PAGE_FORMAT);
        hasher.update(
            [table_id.0, layout_hash, row_count.into()].map(u64::to_le_bytes).as_flattened(),
        );
        for (file, lance_metadata) in files {
            hasher.update(file.id.0.as_bytes());
            let sizes = [file.size_bytes, lance_metadata.len() as u64];
            hasher.update(sizes.map(u64::to_le_bytes).as_flattened());
            hasher.update(lance_metadata);
            size_bytes += file.size_bytes;
        }
        let extent_bits = get_rows_per_extent(size_bytes, row_count).ilog2();
        let hash = hasher.digest128();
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
