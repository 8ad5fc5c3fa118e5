//! A dense hash map from a fixed-size key to a row id.
//!
//! A standard hash map doubles, so it takes 19 to 39 bytes for a 16-byte entry and stalls its
//! readers while it rehashes. This one keeps its load factor between 0.68 and 0.85 (19 to 23.5
//! bytes), and rehashes one shard of a few thousand entries at a time (linear hashing).

use std::{
    hash::{BuildHasher, Hash},
    sync::Arc,
};

use foldhash::quality::RandomState;
use pennon_core::RowId;
use smallvec::SmallVec;

/// A shard is split when the mean entry count exceeds this.
const SHARD_ENTRY_COUNT: usize = 4096;
const MAX_LOAD_PERCENT: usize = 85;
const RESIZED_LOAD_PERCENT: usize = 68;
/// Marks an empty bucket. No row has this id: a fragment has fewer than 2^32 rows.
const NO_ROW_ID: RowId = RowId(u64::MAX);

/// Open addressing with linear probing. At least one bucket is empty.
#[derive(Clone)]
struct Shard<K> {
    /// Copied by the first change after a clone.
    buckets: Arc<[(K, RowId)]>,
    entry_count: usize,
}

impl<K: Copy + Default + Eq + Hash> Shard<K> {
    fn with_capacity(entry_count: usize) -> Self {
        let bucket_count = entry_count * 100 / RESIZED_LOAD_PERCENT + 2;
        Self {
            buckets: std::iter::repeat_n((K::default(), NO_ROW_ID), bucket_count).collect(),
            entry_count: 0,
        }
    }

    fn from_entries(entries: &[(K, RowId)], hasher: &RandomState) -> Self {
        let mut shard = Self::with_capacity(entries.len());
        let buckets = Arc::make_mut(&mut shard.buckets);
        for &(key, row_id) in entries {
            buckets[Self::find_bucket(buckets, key, hasher.hash_one(key))] = (key, row_id);
        }
        Self { entry_count: entries.len(), ..shard }
    }

    fn list_entries(&self) -> Vec<(K, RowId)> {
        self.buckets.iter().copied().filter(|entry| entry.1 != NO_ROW_ID).collect()
    }

    /// Uses the high half of the hash. The low half selects the shard.
    #[inline]
    fn get_home_bucket(buckets: &[(K, RowId)], hash: u64) -> usize {
        (((hash >> 32) * buckets.len() as u64) >> 32) as usize
    }

    /// The bucket that holds `key`, or the empty one where it belongs.
    #[inline]
    fn find_bucket(buckets: &[(K, RowId)], key: K, hash: u64) -> usize {
        let mut index = Self::get_home_bucket(buckets, hash);
        while buckets[index].1 != NO_ROW_ID && buckets[index].0 != key {
            index = if index + 1 == buckets.len() { 0 } else { index + 1 };
        }
        index
    }
}

/// A clone shares the shards.
#[derive(Clone)]
pub struct KeyMap<K> {
    /// Inline for a small table, whose lookup then has one dependent load less.
    shards: SmallVec<[Shard<K>; 1]>,
    hasher: RandomState,
    entry_count: usize,
    bucket_count: usize,
}

impl<K: Copy + Default + Eq + Hash> Default for KeyMap<K> {
    fn default() -> Self {
        let shard = Shard::with_capacity(0);
        let bucket_count = shard.buckets.len();
        Self {
            shards: [shard].into(),
            hasher: RandomState::default(),
            entry_count: 0,
            bucket_count,
        }
    }
}

impl<K: Copy + Default + Eq + Hash> KeyMap<K> {
    pub fn get_entry_count(&self) -> usize {
        self.entry_count
    }

    pub fn get_size_bytes(&self) -> usize {
        self.bucket_count * size_of::<(K, RowId)>() + self.shards.capacity() * size_of::<Shard<K>>()
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = (K, RowId)> {
        self.shards.iter().flat_map(Shard::list_entries)
    }

    /// The addresses to prefetch for a lookup of `key`. A probe sequence often continues into the
    /// next cache line.
    #[inline]
    pub fn get_probe_addresses(&self, key: K) -> [*const u8; 2] {
        let hash = self.hasher.hash_one(key);
        let shard = &self.shards[self.get_shard_index(hash)];
        let bucket =
            shard.buckets.as_ptr().wrapping_add(Shard::get_home_bucket(&shard.buckets, hash));
        [bucket.cast(), bucket.wrapping_add(3).cast()]
    }

    #[inline]
    pub fn get_row_id(&self, key: K) -> Option<RowId> {
        let hash = self.hasher.hash_one(key);
        let shard = &self.shards[self.get_shard_index(hash)];
        Some(shard.buckets[Shard::find_bucket(&shard.buckets, key, hash)].1)
            .filter(|row_id| *row_id != NO_ROW_ID)
    }

    /// Returns the previous row id of `key`.
    pub fn insert_key(&mut self, key: K, row_id: RowId) -> Option<RowId> {
        let hash = self.hasher.hash_one(key);
        let shard_index = self.get_shard_index(hash);
        let shard = &mut self.shards[shard_index];
        let index = Shard::find_bucket(&shard.buckets, key, hash);
        let (_, previous_row_id) = shard.buckets[index];
        if previous_row_id != row_id {
            Arc::make_mut(&mut shard.buckets)[index] = (key, row_id);
        }
        if previous_row_id != NO_ROW_ID {
            return Some(previous_row_id);
        }
        shard.entry_count += 1;
        self.entry_count += 1;
        if shard.entry_count * 100 > shard.buckets.len() * MAX_LOAD_PERCENT {
            self.resize_shard(shard_index);
        }
        if self.entry_count > self.shards.len() * SHARD_ENTRY_COUNT {
            self.split_next_shard();
        }
        None
    }

    /// Removes the entries of one shard whose row id is not `is_needed`. Returns false if there is
    /// no such shard. A split only moves entries to a new last shard, so ascending calls miss none.
    pub fn retain_in_shard(
        &mut self,
        shard_index: usize,
        is_needed: impl Fn(RowId) -> bool,
    ) -> bool {
        let Some(shard) = self.shards.get(shard_index) else { return false };
        let mut entries = shard.list_entries();
        entries.retain(|entry| is_needed(entry.1));
        if entries.len() < shard.entry_count {
            self.entry_count -= shard.entry_count - entries.len();
            self.replace_shard(shard_index, &entries);
        }
        true
    }

    #[inline]
    fn get_shard_index(&self, hash: u64) -> usize {
        let mask = self.shards.len().next_power_of_two() - 1;
        let index = hash as usize & mask;
        if index < self.shards.len() { index } else { index & (mask >> 1) }
    }

    fn resize_shard(&mut self, shard_index: usize) {
        self.replace_shard(shard_index, &self.shards[shard_index].list_entries());
    }

    fn replace_shard(&mut self, shard_index: usize, entries: &[(K, RowId)]) {
        let shard = Shard::from_entries(entries, &self.hasher);
        self.bucket_count += shard.buckets.len();
        self.bucket_count -= std::mem::replace(&mut self.shards[shard_index], shard).buckets.len();
    }

    fn split_next_shard(&mut self) {
        let new_index = self.shards.len();
        let old_index = new_index - (new_index + 1).next_power_of_two() / 2;
        self.shards.push(Shard { buckets: Arc::default(), entry_count: 0 });
        let (moved_entries, kept_entries): (Vec<_>, Vec<_>) = self.shards[old_index]
            .list_entries()
            .into_iter()
            .partition(|entry| self.get_shard_index(self.hasher.hash_one(entry.0)) == new_index);
        self.replace_shard(old_index, &kept_entries);
        self.replace_shard(new_index, &moved_entries);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use rand::{RngExt, SeedableRng, rngs::SmallRng};

    use super::*;

    #[test]
    fn key_map_agrees_with_standard_hash_map() {
        let mut random = SmallRng::seed_from_u64(1);
        let (mut map, mut expected) = (KeyMap::<u64>::default(), HashMap::new());
        for step in 0..400_000 {
            let key = random.random_range(0..50_000);
            assert_eq!(map.insert_key(key, RowId(step)), expected.insert(key, RowId(step)));
            if step % 150_000 == 149_999 {
                let is_needed = |row_id: RowId| row_id.0.is_multiple_of(5);
                (0..).find(|&shard_index| !map.retain_in_shard(shard_index, is_needed));
                expected.retain(|_, row_id| is_needed(*row_id));
            }
        }
        assert_eq!(map.get_entry_count(), expected.len());
        assert!((0..50_000).all(|key| map.get_row_id(key) == expected.get(&key).copied()));
    }

    #[test]
    fn integer_key_takes_at_most_24_bytes_at_every_size() {
        let mut map = KeyMap::<u64>::default();
        for key in 1..=1_000_000 {
            map.insert_key(key, RowId(key));
            assert!(key < 256 || map.get_size_bytes() as u64 <= 24 * key, "{key} keys");
        }
    }
}
