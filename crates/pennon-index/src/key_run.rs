//! The keys of consecutive rows of a fragment, as one extent of the page cache. A **whole** run has
//! all keys of up to 32,768 rows, and a **sliced** run those of one [`KeySlice`] of up to 2^20 rows.
//!
//! A run depends only on the file that holds the key column. It is therefore valid at every
//! version that has the file, on every node, and after a restart. Each record is a hash bucket of
//! entries: a tag bit, the row's index in the run in 23 bits, and the key's digest.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use pennon_core::{ExtentKey, Fragment, KeySlice, KeySlices, TableId};

use crate::{
    KeyDigest, RecordAddress, compute_extent_key,
    layout::{derive_extent_key, move_extent_key},
};

/// Part of every key. Change it with the format of a run, a directory or a digest.
pub(crate) const KEY_PAGE_FORMAT: &[u8] = b"pennon key pages 1";
/// A run of hashed keys then takes 608 KiB, and covers whole extents of rows.
pub const MAX_RUN_ROW_COUNT: u32 = 1 << 15;
/// The rows of the largest fragment that Pennon writes.
const MAX_SLICED_RUN_ROW_COUNT: u32 = 1 << 20;
/// A bucket then takes under 1 KiB, so most lie within one disk page.
const BUCKET_ROW_COUNT: u32 = 48;
const INTEGER_TAG: u8 = 0;
const HASH_TAG: u8 = 1;
const INTEGER_ENTRY_BYTES: usize = 11;
const HASH_ENTRY_BYTES: usize = 19;

/// The contents of an extent: record `i` is `data[offsets[i]..offsets[i + 1]]`.
#[derive(Clone, Debug)]
pub struct Records {
    pub data: Bytes,
    pub offsets: Vec<u32>,
}

impl Records {
    pub fn get_record(&self, index: u32) -> Option<Bytes> {
        let bounds = self.offsets.get(index as usize..index as usize + 2)?;
        Some(self.data.slice(bounds[0] as usize..bounds[1] as usize))
    }
}

/// Names one run.
#[derive(Clone, Debug)]
pub struct KeyRun {
    pub extent_key: ExtentKey,
    pub fragment: Arc<Fragment>,
    /// The run's rows in `fragment`.
    pub offsets: Range<u32>,
    /// `None` for a whole run.
    pub slice: Option<KeySlice>,
}

impl KeyRun {
    /// The whole runs of a fragment, or those of `slice`. `column_id` identifies the stored values
    /// of its key column.
    pub fn list_for_fragment(
        table_id: TableId,
        column_id: &[u8],
        fragment: &Arc<Fragment>,
        slice: Option<KeySlice>,
    ) -> Vec<Self> {
        let row_count = fragment.physical_row_count;
        let identity = (KEY_PAGE_FORMAT, table_id, row_count, column_id);
        let (ExtentKey(first_key), max_row_count, key_step) = match slice {
            None => (compute_extent_key(table_id, &identity), MAX_RUN_ROW_COUNT, 1),
            Some(_) => (
                compute_extent_key(table_id, &("key slices", identity)),
                MAX_SLICED_RUN_ROW_COUNT,
                KeySlice::COUNT as u32,
            ),
        };
        let slice_index = slice.map_or(0, KeySlice::get_index) as u32;
        let name_run = |start: u32| Self {
            extent_key: derive_extent_key(
                first_key,
                start / max_row_count * key_step + slice_index,
            ),
            fragment: fragment.clone(),
            offsets: start..row_count.min(start.saturating_add(max_row_count)),
            slice,
        };
        (0..row_count).step_by(max_row_count as usize).map(name_run).collect()
    }

    /// The run of `slice` for the rows of this sliced run.
    pub fn select_slice(&self, slice: KeySlice) -> Self {
        let own_slice = self.slice.expect("a whole run has no other slices");
        let distance = slice.get_index() as i64 - own_slice.get_index() as i64;
        let extent_key = move_extent_key(self.extent_key, distance);
        Self { extent_key, slice: Some(slice), ..self.clone() }
    }

    /// An estimate, for a sliced run.
    pub fn get_key_count(&self) -> u32 {
        let slice_count = if self.slice.is_some() { KeySlice::COUNT as u32 } else { 1 };
        (self.offsets.end - self.offsets.start).div_ceil(slice_count)
    }

    pub(crate) fn get_buckets(&self) -> Buckets {
        let count = self.get_key_count().div_ceil(BUCKET_ROW_COUNT);
        Buckets { count, is_sliced: self.slice.is_some() }
    }

    pub(crate) fn get_bucket_address(&self, bucket_index: u32) -> RecordAddress {
        (self.extent_key, bucket_index)
    }

    /// Encodes the keys of the run's rows, each with its offset in the fragment. A row that no
    /// version reads may be left out, and one of another slice must be.
    pub fn encode_keys(&self, keys: impl Iterator<Item = (KeyDigest, u32)>) -> Records {
        let mut entries = Vec::new();
        keys.for_each(|(key, offset)| self.push_entry(&mut entries, key, offset));
        self.sort_entries(&entries)
    }

    #[inline]
    fn push_entry(&self, entries: &mut Vec<u8>, key: KeyDigest, offset: u32) {
        assert!(self.offsets.contains(&offset), "offset {offset} is outside the run");
        let (tag, words, length) = match key {
            KeyDigest::Integer(value) => (INTEGER_TAG, [value as u64, 0], INTEGER_ENTRY_BYTES),
            KeyDigest::Hash(words) => (HASH_TAG, words, HASH_ENTRY_BYTES),
        };
        let [low_byte, middle_byte, high_byte, _] = (offset - self.offsets.start).to_le_bytes();
        let end = entries.len() + length;
        // Copies of constant length need no call.
        entries.extend_from_slice(&[tag | high_byte << 1, low_byte, middle_byte]);
        entries.extend_from_slice(&words[0].to_le_bytes());
        entries.extend_from_slice(&words[1].to_le_bytes());
        entries.truncate(end);
    }

    /// A counting sort by bucket.
    fn sort_entries(&self, mut entries: &[u8]) -> Records {
        let buckets = self.get_buckets();
        let mut offsets = vec![0; buckets.count as usize + 1];
        let mut bucket_indexes = Vec::with_capacity(entries.len() / INTEGER_ENTRY_BYTES);
        for (key, _) in self.decode_keys(entries) {
            let bucket_index = buckets.select_bucket(key.get_hash());
            offsets[bucket_index as usize + 1] += match key {
                KeyDigest::Integer(_) => INTEGER_ENTRY_BYTES as u32,
                KeyDigest::Hash(_) => HASH_ENTRY_BYTES as u32,
            };
            bucket_indexes.push(bucket_index);
        }
        (1..offsets.len()).for_each(|index| offsets[index] += offsets[index - 1]);
        let (mut data, mut positions) = (vec![0; entries.len()], offsets.clone());
        for bucket_index in bucket_indexes {
            let position = &mut positions[bucket_index as usize];
            let output = &mut data[*position as usize..];
            let length = match entries[0] & 1 {
                INTEGER_TAG => copy_entry::<INTEGER_ENTRY_BYTES>(entries, output),
                _ => copy_entry::<HASH_ENTRY_BYTES>(entries, output),
            };
            *position += length as u32;
            entries = &entries[length..];
        }
        Records { data: data.into(), offsets }
    }

    /// Encodes the runs of `slices` for the rows of this sliced run, one at a time.
    pub fn encode_slices(
        &self,
        slices: KeySlices,
        keys: impl Iterator<Item = (KeyDigest, u32)>,
    ) -> impl Iterator<Item = (Self, Records)> + Send {
        let mut groups = vec![Vec::new(); KeySlice::COUNT];
        let capacity_bytes = self.get_key_count() as usize * (INTEGER_ENTRY_BYTES + 1);
        slices.iter().for_each(|slice| groups[slice.get_index()].reserve(capacity_bytes));
        for (key, offset) in keys {
            let slice = key.get_slice();
            if slices.contains(slice) {
                self.push_entry(&mut groups[slice.get_index()], key, offset);
            }
        }
        slices.iter().map(move |slice| {
            let run = self.select_slice(slice);
            let records = run.sort_entries(&std::mem::take(&mut groups[slice.get_index()]));
            (run, records)
        })
    }

    /// The key and the fragment offset of each entry of `data`, which is one or more records.
    pub fn decode_keys<'a>(
        &self,
        mut data: &'a [u8],
    ) -> impl Iterator<Item = (KeyDigest, u32)> + use<'a> {
        let first_offset = self.offsets.start;
        std::iter::from_fn(move || {
            let (&[tag, low_byte, high_byte], remainder) = data.split_first_chunk()?;
            data = remainder;
            let mut read_word = || {
                let word;
                (word, data) = data.split_first_chunk()?;
                Some(u64::from_le_bytes(*word))
            };
            let key = match tag & 1 {
                INTEGER_TAG => KeyDigest::Integer(read_word()? as i64),
                _ => KeyDigest::Hash([read_word()?, read_word()?]),
            };
            Some((key, first_offset + u32::from_le_bytes([low_byte, high_byte, tag >> 1, 0])))
        })
    }
}

/// Returns `LENGTH`.
#[inline]
fn copy_entry<const LENGTH: usize>(entries: &[u8], output: &mut [u8]) -> usize {
    output[..LENGTH].copy_from_slice(&entries[..LENGTH]);
    LENGTH
}

/// The hash buckets of a run or a directory.
#[derive(Clone, Copy)]
pub(crate) struct Buckets {
    pub count: u32,
    /// Whether they divide the hashes of one slice.
    pub is_sliced: bool,
}

impl Buckets {
    /// Never decreases with `hash`, so keys in hash order visit each bucket once.
    #[inline]
    pub fn select_bucket(self, hash: u64) -> u32 {
        let hash = if self.is_sliced { hash << KeySlice::BITS } else { hash };
        (((hash >> 32) * u64::from(self.count)) >> 32) as u32
    }
}
