//! The contents of a table at every version, rebuilt from the writes that are known to have landed.

use std::collections::{BTreeMap, HashMap, HashSet};

use pennon_core::{RowId, Version};
use pennon_proto::catalog::OperationKind;

use super::record::{TableRecord, Write};
use crate::workload::Operation;

/// One write of one key.
#[derive(Clone, Copy, Debug)]
pub struct KeyWrite {
    pub version: Version,
    /// `None` for a delete.
    pub value: Option<u64>,
    /// `None` for a delete, and for a write that only the version list shows.
    pub row_id: Option<RowId>,
}

pub struct Replay<'a> {
    /// The write that each version holds, by its acknowledgement or else by the version list.
    pub landed_writes: BTreeMap<Version, &'a Write>,
    key_writes: HashMap<u64, Vec<KeyWrite>>,
    /// The keys of writes that may be at a version that expired before it was listed.
    uncertain_keys: HashSet<u64>,
    pub unknown_write_count: u64,
}

impl<'a> Replay<'a> {
    pub fn new(record: &'a TableRecord) -> Self {
        let listed_entries = record.listed_versions.values().flatten();
        let listed_versions: HashMap<_, _> =
            listed_entries.map(|info| (info.transaction_id, info.version)).collect();
        let (mut landed_writes, mut unknown_writes) = (BTreeMap::new(), Vec::new());
        for write in &record.writes {
            let version = write.find_acknowledgement().map(|(_, result)| result.version);
            match version.or(listed_versions.get(&write.transaction_id).copied()) {
                Some(version) => drop(landed_writes.insert(version, write)),
                None if write.find_rejection().is_none() => unknown_writes.push(write),
                None => {}
            }
        }
        let mut key_writes: HashMap<u64, Vec<KeyWrite>> = HashMap::new();
        for (&version, write) in &landed_writes {
            let value = (write.operation != Operation::Delete).then_some(write.value);
            let row_ids = write
                .find_acknowledgement()
                .map(|(_, result)| &result.row_ids)
                .filter(|_| value.is_some());
            for (offset, &key) in (0..).zip(&write.keys) {
                let row_id = row_ids.and_then(|row_ids| row_ids.get_row_id(offset));
                key_writes.entry(key).or_default().push(KeyWrite { version, value, row_id });
            }
        }
        let is_known = |version| {
            landed_writes.contains_key(&version) || record.listed_versions.contains_key(&version)
        };
        let head_version = record.final_state.map(|(version, _)| version);
        let is_complete = head_version
            .is_some_and(|head_version| (2..=head_version.0).map(Version).all(is_known));
        let uncertain_keys = unknown_writes
            .iter()
            .filter(|_| !is_complete)
            .flat_map(|write| write.keys.clone())
            .collect();
        Self {
            landed_writes,
            key_writes,
            uncertain_keys,
            unknown_write_count: unknown_writes.len() as u64,
        }
    }

    pub fn get_key_writes(&self, key: u64) -> &[KeyWrite] {
        self.key_writes.get(&key).map_or(&[], Vec::as_slice)
    }

    /// The writes of `key` after `version`.
    pub fn get_later_writes(&self, key: u64, version: Version) -> &[KeyWrite] {
        let writes = self.get_key_writes(key);
        &writes[writes.partition_point(|write| write.version <= version)..]
    }

    /// The write that produced the live row of `key` at `version`.
    pub fn find_row(&self, key: u64, version: Version) -> Option<KeyWrite> {
        let writes = self.get_key_writes(key);
        let earlier_count = writes.len() - self.get_later_writes(key, version).len();
        writes[..earlier_count].last().copied().filter(|write| write.value.is_some())
    }

    pub fn is_uncertain(&self, key: u64) -> bool {
        self.uncertain_keys.contains(&key)
    }

    pub fn count_uncertain_keys(&self) -> u64 {
        self.uncertain_keys.len() as u64
    }

    pub fn count_live_rows(&self, version: Version) -> u64 {
        self.key_writes.keys().filter(|&&key| self.find_row(key, version).is_some()).count() as u64
    }
}

pub fn count_compactions(record: &TableRecord) -> u64 {
    let entries = record.listed_versions.values().flatten();
    entries.filter(|info| info.operation == OperationKind::Compaction).count() as u64
}

/// The highest version that any answer had named by each time.
pub struct Observations(Vec<(f64, Version)>);

impl Observations {
    pub fn new(mut observations: Vec<(f64, Version)>) -> Self {
        observations.sort_by(|first, second| first.0.total_cmp(&second.0));
        let mut highest_version = Version::FIRST;
        observations.retain(|&(_, version)| {
            let is_higher = version > highest_version;
            highest_version = highest_version.max(version);
            is_higher
        });
        Self(observations)
    }

    pub fn get_highest_version_before(&self, time_s: f64) -> Version {
        let count = self.0.partition_point(|(observed_s, _)| *observed_s < time_s);
        self.0[..count].last().map_or(Version::FIRST, |(_, version)| *version)
    }
}
