//! The previous values of the entries of a map, by the version that replaced them.

use std::{
    collections::VecDeque,
    hash::{BuildHasher, Hash},
};

use foldhash::{HashMap, fast::FixedState};
use pennon_core::Version;
use smallvec::SmallVec;

/// A log of more changes is split into `SHARD_COUNT` shards. Growing one hash map of half a million
/// keys held the index's lock, and the change feed, for over 100 ms.
const MAX_UNSHARDED_CHANGE_COUNT: usize = 4096;
const SHARD_COUNT: usize = 256;

type Changes<V> = SmallVec<[(Version, V); 1]>;

/// With the map's values at the head, it gives their values at any retained version, so that a
/// version costs only its changes.
pub struct UndoLog<K, V> {
    /// One, or `SHARD_COUNT`.
    shards: SmallVec<[Shard<K, V>; 1]>,
}

impl<K, V> Default for UndoLog<K, V> {
    fn default() -> Self {
        Self { shards: [Shard::default()].into() }
    }
}

impl<K: Copy + Eq + Hash, V: Copy> UndoLog<K, V> {
    /// Records the value that `key` had before `version`. The first record for a version stands.
    pub fn record_change(&mut self, key: K, version: Version, previous_value: V) {
        if matches!(&self.shards[..], [it] if it.expiry_queue.len() == MAX_UNSHARDED_CHANGE_COUNT) {
            self.split_into_shards();
        }
        let index = self.get_shard_index(&key);
        self.shards[index].record_change(key, version, previous_value);
    }

    /// The value of `key` at `version`, if a later version changed it.
    #[inline]
    pub fn get_value(&self, key: &K, version: Version) -> Option<V> {
        let changes = self.get_changes(key);
        changes.get(changes.partition_point(|change| change.0 <= version)).map(|change| change.1)
    }

    /// Each version that changed `key`, oldest first, with the value before it.
    #[inline]
    pub fn get_changes(&self, key: &K) -> &[(Version, V)] {
        self.shards[self.get_shard_index(key)].changes.get(key).map_or(&[], |changes| changes)
    }

    pub fn get_key_count(&self) -> usize {
        self.shards.iter().map(|shard| shard.changes.len()).sum()
    }

    /// Forgets the values that only versions before `oldest_version` had, and passes each to `expire`.
    pub fn truncate_before(&mut self, oldest_version: Version, mut expire: impl FnMut(V)) {
        for shard in &mut self.shards {
            shard.truncate_before(oldest_version, &mut expire);
        }
        if self.shards.iter().all(|shard| shard.expiry_queue.is_empty()) {
            *self = Self::default();
        }
    }

    pub fn get_size_bytes(&self) -> usize {
        let array_bytes = if self.shards.spilled() { size_of_val(&self.shards[..]) } else { 0 };
        array_bytes + self.shards.iter().map(Shard::get_size_bytes).sum::<usize>()
    }

    #[inline]
    fn get_shard_index(&self, key: &K) -> usize {
        match self.shards.len() {
            1 => 0,
            _ => FixedState::default().hash_one(key) as usize % SHARD_COUNT,
        }
    }

    fn split_into_shards(&mut self) {
        let Shard { changes, expiry_queue } = self.shards.remove(0);
        self.shards.resize_with(SHARD_COUNT, Shard::default);
        for (key, key_changes) in changes {
            let index = self.get_shard_index(&key);
            self.shards[index].changes.insert(key, key_changes);
        }
        for (version, key) in expiry_queue {
            let index = self.get_shard_index(&key);
            self.shards[index].expiry_queue.push_back((version, key));
        }
    }
}

struct Shard<K, V> {
    /// Sorted by version.
    changes: HashMap<K, Changes<V>>,
    /// The keys of `changes` in insertion order, for truncation.
    expiry_queue: VecDeque<(Version, K)>,
}

impl<K, V> Default for Shard<K, V> {
    fn default() -> Self {
        Self { changes: HashMap::default(), expiry_queue: VecDeque::new() }
    }
}

impl<K: Copy + Eq + Hash, V: Copy> Shard<K, V> {
    fn record_change(&mut self, key: K, version: Version, previous_value: V) {
        let changes = self.changes.entry(key).or_default();
        if let Err(index) = changes.binary_search_by_key(&version, |change| change.0) {
            changes.insert(index, (version, previous_value));
            self.expiry_queue.push_back((version, key));
        }
    }

    fn truncate_before(&mut self, oldest_version: Version, mut expire: impl FnMut(V)) {
        while let Some((_, key)) = self.expiry_queue.pop_front_if(|entry| entry.0 <= oldest_version)
        {
            if let Some(changes) = self.changes.get_mut(&key) {
                let expired_count = changes.partition_point(|change| change.0 <= oldest_version);
                changes.drain(..expired_count).for_each(|change| expire(change.1));
                if changes.is_empty() {
                    self.changes.remove(&key);
                }
            }
        }
        if self.expiry_queue.len() < self.expiry_queue.capacity() / 4 {
            self.expiry_queue.shrink_to_fit();
            self.changes.shrink_to_fit();
        }
    }

    fn get_size_bytes(&self) -> usize {
        self.changes.capacity() * size_of::<(K, Changes<V>)>()
            + self.expiry_queue.capacity() * size_of::<(Version, K)>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_survive_the_split_into_shards_and_expire_by_version() {
        let (mut log, version_count, key_count) = (UndoLog::default(), 20_000, 7000);
        (1..=version_count).for_each(|it| log.record_change(it % key_count, Version(it), it));
        assert_eq!((log.shards.len(), log.get_key_count()), (SHARD_COUNT, key_count as usize));
        assert!(log.shards.iter().all(|shard| shard.changes.len() < 100));
        for version in 1..=version_count {
            assert_eq!(log.get_value(&(version % key_count), Version(version - 1)), Some(version));
        }
        let mut expired_values = Vec::new();
        log.truncate_before(Version(9000), |value| expired_values.push(value));
        expired_values.sort_unstable();
        assert_eq!(expired_values, Vec::from_iter(1..=9000));
        log.truncate_before(Version(version_count), drop);
        assert_eq!(log.get_size_bytes(), 0);
    }
}
