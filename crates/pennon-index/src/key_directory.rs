//! A filter over up to 512 key runs that names the runs which may hold a key, in 4 bytes a key.
//!
//! A directory only saves probes of runs. It stays valid when some of its runs leave the table, so
//! all versions share it, and a lookup that finds one of its pages missing probes its runs instead.
//! Each record is a hash bucket of sorted entries: 23 bits of the key's hash, then the run's index.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use pennon_core::{ExtentKey, TableId};
use serde::{Deserialize, Serialize};

use crate::{
    KeyRun, RecordAddress, Records,
    key_run::{KEY_PAGE_FORMAT, select_bucket},
    layout::{compute_extent_key, derive_extent_key},
};

const RUN_INDEX_BITS: u32 = 9;
const MAX_RUN_COUNT: usize = 1 << RUN_INDEX_BITS;
/// One probe in 16,000 then names a run that lacks the key.
const BUCKET_ROW_COUNT: u32 = 512;
const EXTENT_BUCKET_COUNT: u32 = 384;
/// Fewer runs are probed one by one.
const MIN_RUN_COUNT: usize = 8;

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyDirectory {
    first_key: u128,
    row_count: u32,
    run_keys: Vec<u128>,
}

impl KeyDirectory {
    fn new(runs: &[KeyRun]) -> Self {
        assert!(runs.len() <= MAX_RUN_COUNT, "a directory cannot name {} runs", runs.len());
        let run_keys: Vec<_> = runs.iter().map(|run| run.extent_key.0).collect();
        let ExtentKey(first_key) = compute_extent_key(&("key directory", &run_keys));
        let row_count = runs.iter().map(KeyRun::get_row_count).sum();
        Self { first_key, row_count, run_keys }
    }

    /// Where the cache holds the list of a table's directories. Any earlier list is valid too.
    pub fn get_list_key(table_id: TableId) -> ExtentKey {
        compute_extent_key(&(KEY_PAGE_FORMAT, table_id))
    }

    pub fn iter_extent_keys(&self) -> impl Iterator<Item = ExtentKey> + use<> {
        let first_key = self.first_key;
        (0..self.count_buckets().div_ceil(EXTENT_BUCKET_COUNT))
            .map(move |extent_index| derive_extent_key(first_key, extent_index))
    }

    /// The memory of this description, without the pages.
    pub fn get_size_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(self.run_keys.as_slice())
    }

    pub(crate) fn iter_run_keys(&self) -> impl Iterator<Item = ExtentKey> {
        self.run_keys.iter().copied().map(ExtentKey)
    }

    pub(crate) fn count_buckets(&self) -> u32 {
        self.row_count.div_ceil(BUCKET_ROW_COUNT)
    }

    pub(crate) fn get_bucket_address(&self, bucket_index: u32) -> RecordAddress {
        let extent_key = derive_extent_key(self.first_key, bucket_index / EXTENT_BUCKET_COUNT);
        (extent_key, bucket_index % EXTENT_BUCKET_COUNT)
    }

    /// The indexes of the runs that may hold a key with `hash`, given the record of its bucket.
    #[inline]
    pub(crate) fn find_runs(record: &[u8], hash: u64) -> impl Iterator<Item = usize> {
        let (entries, _) = record.as_chunks::<4>();
        let first_entry = encode_entry(hash, 0);
        let start = entries.partition_point(|entry| u32::from_le_bytes(*entry) < first_entry);
        (entries[start..].iter())
            .map(move |entry| (u32::from_le_bytes(*entry) - first_entry) as usize)
            .take_while(|run_index| *run_index < MAX_RUN_COUNT)
    }
}

fn encode_entry(hash: u64, run_index: usize) -> u32 {
    (hash as u32) << RUN_INDEX_BITS | run_index as u32
}

/// A directory to build, and the directories that it makes obsolete.
pub struct DirectoryMerge {
    pub runs: Vec<KeyRun>,
    pub replaced_directories: Vec<Arc<KeyDirectory>>,
}

impl DirectoryMerge {
    /// The next merge for a table that has `live_runs`, of at most `max_row_count` rows. A merge
    /// absorbs each directory that is no larger than its other runs together, so a key is merged a
    /// logarithmic number of times, and few directories are below the largest size.
    pub fn plan<'a>(
        live_runs: impl Iterator<Item = &'a KeyRun> + Clone,
        directories: &[Arc<KeyDirectory>],
        max_row_count: u32,
    ) -> Option<Self> {
        let runs_by_key: HashMap<_, _> =
            live_runs.clone().map(|run| (run.extent_key, run)).collect();
        let count_rows =
            |runs: &[&KeyRun]| runs.iter().map(|run| u64::from(run.get_row_count())).sum::<u64>();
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
            run_count <= MAX_RUN_COUNT && row_count <= max_row_count.into()
        };
        let mut row_count = 0;
        let fitting_runs = (1..).zip(&runs).take_while(|(run_count, run)| {
            row_count += u64::from(run.get_row_count());
            is_fitting(*run_count, row_count)
        });
        runs.truncate(fitting_runs.count().max(MIN_RUN_COUNT));
        groups.sort_by_cached_key(|group| count_rows(&group.1));
        for (directory, group_runs) in groups {
            let (row_count, group_row_count) = (count_rows(&runs), count_rows(&group_runs));
            if group_row_count <= row_count + row_count / 2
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
        let buckets = (0..directory.count_buckets())
            .map(|_| Vec::with_capacity(Self::BUCKET_CAPACITY))
            .collect();
        Self { directory, buckets }
    }

    /// Call it once for each run, with the run's index and all its records.
    pub fn add_run(&mut self, run_index: usize, run: &KeyRun, data: &[u8]) {
        let bucket_count = self.directory.count_buckets();
        for hash in run.decode_keys(data).map(|(key, _)| key.get_hash()) {
            let bucket = &mut self.buckets[select_bucket(hash, bucket_count) as usize];
            bucket.push(encode_entry(hash, run_index));
        }
    }

    /// The directory, and its extents, which are encoded one at a time.
    pub fn finish(self) -> (KeyDirectory, impl Iterator<Item = (ExtentKey, Records)>) {
        let mut buckets = self.buckets.into_iter();
        let extents = self.directory.iter_extent_keys().map(move |extent_key| {
            let (mut data, mut offsets) = (Vec::new(), vec![0]);
            for mut bucket in buckets.by_ref().take(EXTENT_BUCKET_COUNT as usize) {
                bucket.sort_unstable();
                data.extend(bucket.into_iter().flat_map(u32::to_le_bytes));
                offsets.push(data.len() as u32);
            }
            (extent_key, Records { data: data.into(), offsets })
        });
        (self.directory, extents)
    }
}
