//! The partition of a large table's primary keys by hash.
//!
//! Each slice of the hashes has a reserved row id, so the shard map places, splits and warms the
//! slices as it does rows. See journal/key-shards.md.

use crate::RowId;

/// One of [`KeySlice::COUNT`] equal ranges of key hashes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct KeySlice(u8);

impl KeySlice {
    pub const BITS: u32 = 6;
    pub const COUNT: usize = 1 << Self::BITS;
    pub const FIRST: Self = Self(0);
    /// No row has an id from here on: it is the first address of a fragment id that is never assigned.
    const FIRST_ROW_ID: u64 = (u32::MAX as u64) << 32;

    #[inline]
    pub fn from_hash(hash: u64) -> Self {
        Self((hash >> (u64::BITS - Self::BITS)) as u8)
    }

    pub fn iter_all() -> impl ExactSizeIterator<Item = Self> + Clone {
        (0..Self::COUNT as u8).map(Self)
    }

    #[inline]
    pub fn get_index(self) -> usize {
        self.0.into()
    }

    /// The position of the slice in a shard map.
    #[inline]
    pub fn get_row_id(self) -> RowId {
        RowId(Self::FIRST_ROW_ID + u64::from(self.0))
    }
}

/// A set of slices.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct KeySlices(u64);

impl KeySlices {
    #[inline]
    pub fn contains(self, slice: KeySlice) -> bool {
        self.0 >> slice.0 & 1 == 1
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter(self) -> impl Iterator<Item = KeySlice> + Clone {
        KeySlice::iter_all().filter(move |slice| self.contains(*slice))
    }
}

impl FromIterator<KeySlice> for KeySlices {
    fn from_iter<I: IntoIterator<Item = KeySlice>>(slices: I) -> Self {
        Self(slices.into_iter().fold(0, |bits, slice| bits | 1 << slice.0))
    }
}
