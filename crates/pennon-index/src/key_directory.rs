//! A filter over whole key runs, or over those of one slice, that names the runs which may hold a key, in 4 bytes a key.
//!
//! A directory only saves probes of runs. It stays valid when some of its runs leave the table, so
//! all versions share it, and a lookup that finds one of its pages missing probes its runs instead.
//! Each record is a hash bucket of sorted entries: 18 to 23 bits of the key's hash, then the run's index.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use pennon_core::{ExtentKey, KeySlice, TableId};
use serde::{Deserialize, Serialize};

use crate::{
    KeyDigest, KeyRun, RecordAddress, Records,
    key_run::{Buckets, KEY_PAGE_FORMAT},
    layout::{compute_extent_key, derive_extent_key},
};

const MIN_RUN_INDEX_BITS: u32 = 9;
const MAX_RUN_COUNT: usize = 1 << 14;
/// The loss of one page costs a rebuild from all runs, which takes about a second for this many keys.
const MAX_KEY_COUNT: u32 = 1 << 24;
/// One probe in 16,000 then names a run that lacks the key, and one in 500 with `MAX_RUN_COUNT`.
const BUCKET_ROW_COUNT: u32 = 512;
const EXTENT_BUCKET_COUNT: u32 = 384;
/// Fewer runs are probed one by one.
const MIN_RUN_COUNT: usize = 4;
/// A merge absorbs each directory of up to this many times its own keys.
const ABSORPTION_FACTOR: u64 = 3;

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyDirectory {
    first_key: u128,
    row_count: u32,
    run_keys: Vec<u128>,
    /// The index of the slice of its runs.
    slice_index: Option<u8>,
    /// The lowest and the highest of its integer keys. A key outside them needs no read, so a table
    /// whose keys ascend reads one directory for a present key, and none for an appended one.
    integer_bounds: (i64, i64),
}

impl KeyDirectory {
    fn new(runs: &[KeyRun]) -> Self {
        assert!(runs.len() <= MAX_RUN_COUNT, "a directory cannot name {} runs", runs.len());
        let run_keys: Vec<_> = runs.iter().map(|run| run.extent_key.0).collect();
        let owner = runs.first().map(|run| run.extent_key).unwrap_or_default().get_owner();
        let ExtentKey(first_key) = compute_extent_key(owner, &("key directory", &run_keys));
        let row_count = runs.iter().map(KeyRun::get_key_count).sum();
        let slice_index = runs.first().and_then(|run| Some(run.slice?.get_index() as u8));
        Self { first_key, row_count, run_keys, slice_index, integer_bounds: (i64::MAX, i64::MIN) }
    }

    /// `None` for a directory of whole runs.
    pub fn get_slice(&self) -> Option<KeySlice> {
        KeySlice::iter_all().nth(self.slice_index?.into())
    }

    #[inline]
    pub(crate) fn may_contain(&self, key: KeyDigest) -> bool {
        let (lowest_key, highest_key) = self.integer_bounds;
        !matches!(key, KeyDigest::Integer(value) if value < lowest_key || value > highest_key)
    }

    /// Where the cache holds the list of a table's directories. Any earlier list is valid too.
    pub fn get_list_key(table_id: TableId) -> ExtentKey {
        compute_extent_key(table_id, &("key directories 2", KEY_PAGE_FORMAT, table_id))
    }

    pub fn iter_extent_keys(&self) -> impl Iterator<Item = ExtentKey> + use<> {
        let first_key = self.first_key;
        (0..self.get_buckets().count.div_ceil(EXTENT_BUCKET_COUNT))
            .map(move |extent_index| derive_extent_key(first_key, extent_index))
    }

    /// The memory of this description, without the pages.
    pub fn get_size_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(self.run_keys.as_slice())
    }

    pub fn iter_run_keys(&self) -> impl Iterator<Item = ExtentKey> {
        self.run_keys.iter().copied().map(ExtentKey)
    }

    pub(crate) fn get_buckets(&self) -> Buckets {
        let count = self.row_count.div_ceil(BUCKET_ROW_COUNT);
        Buckets { count, is_sliced: self.slice_index.is_some() }
    }

    pub(crate) fn get_bucket_address(&self, bucket_index: u32) -> RecordAddress {
        let extent_key = derive_extent_key(self.first_key, bucket_index / EXTENT_BUCKET_COUNT);
        (extent_key, bucket_index % EXTENT_BUCKET_COUNT)
    }

    /// The indexes of the runs that may hold a key with `hash`, given the record of its bucket.
    #[inline]
    pub(crate) fn find_runs(&self, record: &[u8], hash: u64) -> impl Iterator<Item = usize> {
        let (entries, _) = record.as_chunks::<4>();
        let (first_entry, index_limit) =
            (self.encode_entry(hash, 0), 1 << self.get_run_index_bits());
        let start = entries.partition_point(|entry| u32::from_le_bytes(*entry) < first_entry);
        (entries[start..].iter())
            .map(move |entry| (u32::from_le_bytes(*entry) - first_entry) as usize)
            .take_while(move |run_index| *run_index < index_limit)
    }

    #[inline]
    fn get_run_index_bits(&self) -> u32 {
        self.run_keys.len().next_power_of_two().ilog2().max(MIN_RUN_INDEX_BITS)
    }

    #[inline]
    fn encode_entry(&self, hash: u64, run_index: usize) -> u32 {
        (hash as u32) << self.get_run_index_bits() | run_index as u32
    }
}

/// A directory to build, and the directories that it makes obsolete.
pub struct DirectoryMerge {
    pub runs: Vec<KeyRun>,
    pub replaced_directories: Vec<Arc<KeyDirectory>>,
}

impl DirectoryMerge {
    /// The next merge of at most `max_row_count` keys. `live_runs` and `directories` are the table's
    /// whole ones, or those of one slice. A key is merged a logarithmic number of times, and few
    /// directories are below the largest size.
    pub fn plan<'a>(
        live_runs: impl Iterator<Item = &'a KeyRun> + Clone,
        directories: &[Arc<KeyDirectory>],
        max_row_count: u32,
    ) -> Option<Self> {
        let runs_by_key: HashMap<_, _> =
            live_runs.clone().map(|run| (run.extent_key, run)).collect();
        let count_rows =
            |runs: &[&KeyRun]| runs.iter().map(|run| u64::from(run.get_key_count())).sum::<u64>();
        let mut groups: Vec<(_, Vec<&KeyRun>)> = (directories.iter())
            .map(|directory| {
                let runs = directory.iter_run_keys().filter_map(|key| runs_by_key.get(&key));
                (directory, runs.copied().collect())
            })
            .collect();
        // A directory of mostly dead runs costs more memory than its live runs justify.
        let is_sparse = |(directory, runs): &mut (&Arc<KeyDirectory>, Vec<&KeyRun>)| {
            2 * count_rows(runs) < directory.row_count.into()
        };
        let mut replaced_directories: Vec<_> =
            groups.extract_if(.., is_sparse).map(|group| group.0.clone()).collect();
        let mut covered_keys: HashSet<_> =
            groups.iter().flat_map(|group| &group.1).map(|run| run.extent_key).collect();
        let mut runs: Vec<_> =
            live_runs.filter(|run| covered_keys.insert(run.extent_key)).collect();
        if runs.len() < MIN_RUN_COUNT {
            let merge = Self { runs: Vec::new(), replaced_directories };
            return Some(merge).filter(|merge| !merge.replaced_directories.is_empty());
        }
        let is_fitting = |run_count: usize, row_count: u64| {
            run_count <= MAX_RUN_COUNT && row_count <= max_row_count.min(MAX_KEY_COUNT).into()
        };
        let mut row_count = 0;
        let fitting_runs = (1..).zip(&runs).take_while(|(run_count, run)| {
            row_count += u64::from(run.get_key_count());
            is_fitting(*run_count, row_count)
        });
        runs.truncate(fitting_runs.count().max(MIN_RUN_COUNT));
        groups.sort_by_cached_key(|group| count_rows(&group.1));
        for (directory, group_runs) in groups {
            let (row_count, group_row_count) = (count_rows(&runs), count_rows(&group_runs));
            if group_row_count <= ABSORPTION_FACTOR * row_count
                && is_fitting(runs.len() + group_runs.len(), row_count + group_row_count)
            {
                runs.extend(group_runs);
                replaced_directories.push(directory.clone());
            }
        }
        Some(Self { runs: runs.into_iter().cloned().collect(), replaced_directories })
    }
}

/// Reads each run once, so the runs need not be cached at the same time.
pub struct DirectoryBuilder {
    directory: KeyDirectory,
    buckets: Vec<Vec<u32>>,
}

impl DirectoryBuilder {
    /// Four standard deviations above the mean, so that few buckets grow.
    const BUCKET_CAPACITY: usize = BUCKET_ROW_COUNT as usize + 96;

    /// The memory of a builder, for each row of its runs.
    pub const BYTES_PER_ROW: usize = 5;

    pub fn new(runs: &[KeyRun]) -> Self {
        let directory = KeyDirectory::new(runs);
        let buckets = (0..directory.get_buckets().count)
            .map(|_| Vec::with_capacity(Self::BUCKET_CAPACITY))
            .collect();
        Self { directory, buckets }
    }

    /// Call it once for each run, with the run's index and all its records.
    pub fn add_run(&mut self, run_index: usize, run: &KeyRun, data: &[u8]) {
        let (buckets, directory) = (self.directory.get_buckets(), &mut self.directory);
        for (key, _) in run.decode_keys(data) {
            let hash = key.get_hash();
            let bucket = &mut self.buckets[buckets.select_bucket(hash) as usize];
            bucket.push(directory.encode_entry(hash, run_index));
            if let KeyDigest::Integer(value) = key {
                let (lowest_key, highest_key) = directory.integer_bounds;
                directory.integer_bounds = (lowest_key.min(value), highest_key.max(value));
            }
        }
    }

    /// The directory, and its extents, which are encoded one at a time.
    pub fn finish(self) -> (KeyDirectory, impl Iterator<Item = (ExtentKey, Records)>) {
        let mut buckets = self.buckets.into_iter();
        let extents = self.directory.iter_extent_keys().map(move |extent_key| {
            let (mut data, mut offsets) = (Vec::new(), vec![0]);
            for bucket in buckets.by_ref().take(EXTENT_BUCKET_COUNT as usize) {
                let start = data.len();
                data.resize(start + size_of_val(&bucket[..]), 0);
                sort_entries(&bucket, data[start..].as_chunks_mut().0);
                offsets.push(data.len() as u32);
            }
            (extent_key, Records { data: data.into(), offsets })
        });
        (self.directory, extents)
    }
}

/// The highest bits of `entries` are uniform. So a counting sort by them leaves each entry close to
/// its position, and an insertion sort takes linear time.
fn sort_entries(entries: &[u32], output: &mut [[u8; 4]]) {
    const PREFIX_BITS: u32 = 10;
    /// More entries with one prefix are repeats of one key, or were chosen to collide.
    const MAX_PREFIX_COUNT: u32 = 32;
    let get_prefix = |entry: u32| (entry >> (u32::BITS - PREFIX_BITS)) as usize;
    let mut positions = [0; 1 << PREFIX_BITS];
    for &entry in entries {
        positions[get_prefix(entry)] += 1;
    }
    let (mut end, mut max_count) = (0, 0);
    for position in &mut positions {
        max_count = max_count.max(*position);
        end += std::mem::replace(position, end);
    }
    for &entry in entries {
        let position = &mut positions[get_prefix(entry)];
        output[*position as usize] = entry.to_le_bytes();
        *position += 1;
    }
    if max_count > MAX_PREFIX_COUNT {
        return output.sort_unstable_by_key(|entry| u32::from_le_bytes(*entry));
    }
    for mut index in 1..output.len() {
        while index > 0 && u32::from_le_bytes(output[index - 1]) > u32::from_le_bytes(output[index])
        {
            output.swap(index - 1, index);
            index -= 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn uniform_and_colliding_entries_are_sorted() {
        for (count, mask) in [(0, 0), (1, u32::MAX), (600, u32::MAX), (600, 0x0040_00FF)] {
            let build_entry = |it: u32| xxhash_rust::xxh3::xxh3_64(&it.to_le_bytes()) as u32 & mask;
            let mut entries = Vec::from_iter((0..count).map(build_entry));
            let mut output = vec![[0; 4]; entries.len()];
            sort_entries(&entries, &mut output);
            entries.sort_unstable();
            assert!(output.into_iter().map(u32::from_le_bytes).eq(entries));
        }
    }
}
