//! The map in RAM from primary key to row id.
//!
//! It may name rows that are absent at a version: the locator decides that. So a commit only adds
//! entries, and an upsert that keeps its row id changes nothing. A row that lost its key to another
//! row stays in a side table for as long as a version reads it.

use std::collections::VecDeque;

use foldhash::HashMap;
use pennon_core::{RowId, Version, prefetch_line};
use smallvec::SmallVec;

use crate::{KeyDigest, RowLocator, key_map::KeyMap};

#[derive(Clone, Default)]
pub(crate) struct ResidentKeys {
    integer_keys: KeyMap<i64>,
    hashed_keys: KeyMap<[u64; 2]>,
    displaced_rows: Option<Box<DisplacedRows>>,
}

#[derive(Clone, Default)]
struct DisplacedRows {
    /// In the order of `expiry_queue`.
    row_ids: HashMap<KeyDigest, VecDeque<RowId>>,
    expiry_queue: VecDeque<(Version, KeyDigest)>,
}

/// Keys that are collected outside an index, so that its lock is not held for each of them.
#[derive(Default)]
pub struct StagedKeys {
    keys: ResidentKeys,
    /// The other rows of keys that several rows have had.
    duplicates: Vec<(KeyDigest, RowId)>,
}

impl StagedKeys {
    pub fn add_keys(&mut self, keys: &[(KeyDigest, RowId)]) {
        for &(key, row_id) in keys {
            let other_row_id = self.keys.replace_row_id(key, row_id).filter(|id| *id != row_id);
            self.duplicates.extend(other_row_id.map(|row_id| (key, row_id)));
        }
    }
}

impl ResidentKeys {
    /// Takes time for each key that `self` has, and none for those of `staged`.
    pub fn merge_keys(&mut self, staged: StagedKeys, locator: &RowLocator) {
        let displaced_rows = self.displaced_rows.take();
        let previous = std::mem::replace(self, Self { displaced_rows, ..staged.keys });
        let integers =
            previous.integer_keys.iter_entries().map(|it| (KeyDigest::Integer(it.0), it.1));
        let hashes = previous.hashed_keys.iter_entries().map(|it| (KeyDigest::Hash(it.0), it.1));
        for (key, row_id) in integers.chain(hashes).chain(staged.duplicates) {
            self.insert_key(key, row_id, locator);
        }
    }

    /// Starts loading the buckets of `keys` into the CPU cache. The prefetches have a loop of their
    /// own, so that their TLB misses overlap.
    #[inline]
    pub fn prefetch_keys(&self, keys: &[KeyDigest]) {
        let get_addresses = |key: &KeyDigest| match *key {
            KeyDigest::Integer(value) => self.integer_keys.get_probe_addresses(value),
            KeyDigest::Hash(hash) => self.hashed_keys.get_probe_addresses(hash),
        };
        let addresses: SmallVec<[_; 16]> = keys.iter().map(get_addresses).collect();
        addresses.as_flattened().iter().for_each(|&address| prefetch_line(address));
    }

    /// The row that most probably has `key`.
    #[inline]
    pub fn get_row_id(&self, key: KeyDigest) -> Option<RowId> {
        match key {
            KeyDigest::Integer(value) => self.integer_keys.get_row_id(value),
            KeyDigest::Hash(hash) => self.hashed_keys.get_row_id(hash),
        }
    }

    /// The other rows that have had `key`, the most recently displaced first.
    pub fn iter_displaced_rows(&self, key: KeyDigest) -> impl Iterator<Item = RowId> {
        let row_ids = self.displaced_rows.as_ref().and_then(|rows| rows.row_ids.get(&key));
        row_ids.into_iter().flatten().rev().copied()
    }

    pub fn insert_key(&mut self, key: KeyDigest, row_id: RowId, locator: &RowLocator) {
        let Some(other_row_id) = self.replace_row_id(key, row_id).filter(|id| *id != row_id) else {
            return;
        };
        // A Lance client can write a key twice. The higher row id then wins, as it does in runs.
        let get_rank = |id| (locator.locate_row(id, locator.get_version()).is_some(), id);
        let mut displaced_row_id = other_row_id;
        if get_rank(other_row_id) > get_rank(row_id) {
            self.replace_row_id(key, other_row_id);
            displaced_row_id = row_id;
        }
        self.displace_row(key, displaced_row_id, locator);
    }

    /// Removes the keys of one shard whose rows are not `is_needed`. Returns false if `shard_index`
    /// is past the last shard.
    pub fn sweep_shard(&mut self, shard_index: usize, is_needed: impl Fn(RowId) -> bool) -> bool {
        self.integer_keys.retain_in_shard(shard_index, &is_needed)
            | self.hashed_keys.retain_in_shard(shard_index, &is_needed)
    }

    /// Forgets the displaced rows that `locator` no longer has at any version.
    pub fn truncate(&mut self, locator: &RowLocator) {
        let oldest_version = locator.get_oldest_version();
        while let Some(rows) = &mut self.displaced_rows
            && let Some((_, key)) = rows.expiry_queue.pop_front_if(|next| next.0 <= oldest_version)
        {
            let row_ids = rows.row_ids.get_mut(&key).expect("a queued key has a displaced row");
            let row_id = row_ids.pop_front().expect("a queued key has a displaced row");
            if row_ids.is_empty() {
                rows.row_ids.remove(&key);
            }
            self.displace_row(key, row_id, locator);
        }
        self.displaced_rows.take_if(|rows| rows.expiry_queue.is_empty());
    }

    pub fn get_key_count(&self) -> usize {
        self.integer_keys.get_entry_count() + self.hashed_keys.get_entry_count()
    }

    pub fn get_size_bytes(&self) -> usize {
        let displaced_bytes = self.displaced_rows.as_ref().map_or(0, |rows| {
            rows.row_ids.capacity() * size_of::<(KeyDigest, VecDeque<RowId>)>()
                + rows.expiry_queue.capacity() * size_of::<(Version, KeyDigest, [RowId; 4])>()
        });
        self.integer_keys.get_size_bytes() + self.hashed_keys.get_size_bytes() + displaced_bytes
    }

    fn replace_row_id(&mut self, key: KeyDigest, row_id: RowId) -> Option<RowId> {
        match key {
            KeyDigest::Integer(value) => self.integer_keys.insert_key(value, row_id),
            KeyDigest::Hash(hash) => self.hashed_keys.insert_key(hash, row_id),
        }
    }

    fn displace_row(&mut self, key: KeyDigest, row_id: RowId, locator: &RowLocator) {
        if locator.iter_locations(row_id, Version(0)).next().is_none() {
            return;
        }
        // A live row is checked again once a later version is the oldest.
        let is_live = locator.locate_row(row_id, locator.get_version()).is_some();
        let expiry_version = Version(locator.get_version().0 + u64::from(is_live));
        let rows = self.displaced_rows.get_or_insert_default();
        rows.row_ids.entry(key).or_default().push_back(row_id);
        rows.expiry_queue.push_back((expiry_version, key));
    }
}
