//! The keys of up to 32,768 consecutive rows of a fragment, as one extent of the page cache.
//!
//! A run depends only on the file that holds the key column. It is therefore valid at every
//! version that has the file, on every node, and after a restart. Each record is a hash bucket of
//! entries: a tag byte, the row's index in the run, and the key's digest.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use pennon_core::{ExtentKey, Fragment, TableId};

use crate::{KeyDigest, RecordAddress, compute_extent_key};

/// Part of every key. Change it with the format of a run, a directory or a digest.
pub(crate) const KEY_PAGE_FORMAT: &[u8] = b"pennon key pages 1";
/// A run of hashed keys then takes 608 KiB, and covers whole extents of rows.
pub const MAX_RUN_ROW_COUNT: u32 = 1 << 15;
/// A bucket then takes under 1 KiB, so most lie within one disk page.
const BUCKET_ROW_COUNT: u32 = 48;
const INTEGER_TAG: u8 = 0;
const HASH_TAG: u8 = 1;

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
}

impl KeyRun {
    /// The runs of a fragment. `column_id` identifies the stored values of its key column.
    pub fn list_for_fragment(
        table_id: TableId,
        column_id: &[u8],
        fragment: &Arc<Fragment>,
    ) -> Vec<Self> {
        let row_count = fragment.physical_row_count;
        let ExtentKey(first_key) =
            compute_extent_key(&(KEY_PAGE_FORMAT, table_id, row_count, column_id));
        let name_run = |start: u32| Self {
            extent_key: crate::layout::derive_extent_key(first_key, start / MAX_RUN_ROW_COUNT),
            fragment: fragment.clone(),
            offsets: start..row_count.min(start.saturating_add(MAX_RUN_ROW_COUNT)),
        };
        (0..row_count).step_by(MAX_RUN_ROW_COUNT as usize).map(name_run).collect()
    }

    pub fn get_row_count(&self) -> u32 {
        self.offsets.end - self.offsets.start
    }

    pub(crate) fn count_buckets(&self) -> u32 {
        self.get_row_count().div_ceil(BUCKET_ROW_COUNT)
    }

    pub(crate) fn get_bucket_address(&self, bucket_index: u32) -> RecordAddress {
        (self.extent_key, bucket_index)
    }

    /// Encodes the keys of the run's rows, each with its offset in the fragment. A row that no
    /// version reads may be left out.
    pub fn encode_keys(&self, keys: impl Iterator<Item = (KeyDigest, u32)>) -> Records {
        let bucket_count = self.count_buckets();
        let mut entries: Vec<_> = keys
            .map(|(key, offset)| (select_bucket(key.get_hash(), bucket_count), offset, key))
            .collect();
        entries.sort_unstable_by_key(|entry| (entry.0, entry.1));
        let (mut data, mut offsets) = (Vec::with_capacity(19 * entries.len()), vec![0]);
        let mut entries = entries.into_iter().peekable();
        for bucket_index in 0..bucket_count {
            while let Some((_, offset, key)) = entries.next_if(|entry| entry.0 == bucket_index) {
                assert!(self.offsets.contains(&offset), "offset {offset} is outside the run");
                let (tag, words) = match &key {
                    KeyDigest::Integer(value) => (INTEGER_TAG, &[*value as u64][..]),
                    KeyDigest::Hash(words) => (HASH_TAG, &words[..]),
                };
                data.push(tag);
                data.extend(((offset - self.offsets.start) as u16).to_le_bytes());
                words.iter().for_each(|word| data.extend(word.to_le_bytes()));
            }
            offsets.push(data.len() as u32);
        }
        Records { data: data.into(), offsets }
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
            let key = match tag {
                INTEGER_TAG => KeyDigest::Integer(read_word()? as i64),
                _ => KeyDigest::Hash([read_word()?, read_word()?]),
            };
            Some((key, first_offset + u32::from(u16::from_le_bytes([low_byte, high_byte]))))
        })
    }
}

/// Never decreases with `hash`, so keys in hash order visit each bucket once.
#[inline]
pub(crate) fn select_bucket(hash: u64, bucket_count: u32) -> u32 {
    (((hash >> 32) * u64::from(bucket_count)) >> 32) as u32
}
