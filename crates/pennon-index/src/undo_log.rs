//! The previous values of the entries of a map, by the version that replaced them.

use std::{collections::VecDeque, hash::Hash};

use foldhash::HashMap;
use pennon_core::Version;
use smallvec::SmallVec;

type Changes<V> = SmallVec<[(Version, V); 1]>;

/// With the map's values at the head, it gives their values at any retained version, so that a
/// version costs only its changes.
pub struct UndoLog<K, V> {
    /// Sorted by version.
    changes: HashMap<K, Changes<V>>,
    /// The keys of `changes` in insertion order, for truncation.
    expiry_queue: VecDeque<(Version, K)>,
}

impl<K, V> Default for UndoLog<K, V> {
    fn default() -> Self {
        Self { changes: HashMap::default(), expiry_queue: VecDeque::new() }
    }
}

impl<K: Copy + Eq + Hash, V: Copy> UndoLog<K, V> {
    /// Records the value that `key` had before `version`. The first record for a version stands.
    pub fn record_change(&mut self, key: K, version: Version, previous_value: V) {
        let changes = self.changes.entry(key).or_default();
        if let Err(index) = changes.binary_search_by_key(&version, |change| change.0) {
            changes.insert(index, (version, previous_value));
            self.expiry_queue.push_back((version, key));
        }
    }

    /// The value of `key` at `version`, if a later version changed it.
    #[inline]
    pub fn get_value(&self, key: &K, version: Version) -> Option<V> {
        let changes = self.changes.get(key)?;
        changes.get(changes.partition_point(|change| change.0 <= version)).map(|change| change.1)
    }

    /// Each version that changed `key`, oldest first, with the value before it.
    pub fn get_changes(&self, key: &K) -> &[(Version, V)] {
        self.changes.get(key).map_or(&[], |changes| changes)
    }

    pub fn get_key_count(&self) -> usize {
        self.changes.len()
    }

    /// Forgets the values that only versions before `oldest_version` had, and passes each to `expire`.
    pub fn truncate_before(&mut self, oldest_version: Version, mut expire: impl FnMut(V)) {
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

    pub fn get_size_bytes(&self) -> usize {
        self.changes.capacity() * size_of::<(K, Changes<V>)>()
            + self.expiry_queue.capacity() * size_of::<(Version, K)>()
    }
}
