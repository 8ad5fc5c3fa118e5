//! The versions that earlier tables had under a name.
//!
//! A read that gives a name and such a version may mean an earlier table. The record is complete only
//! for a catalog that has kept it since its creation. In any other, every name counts as reused.

use imbl::{OrdMap, OrdSet};
use pennon_core::{TableId, TableInfo, TableName, TableState, Version};
use pennon_proto::catalog::Registration;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::name_history::{MAX_NAME_COUNT, hash_name};

/// The bound for a table that is known to have had a name, but not up to which version.
pub(super) const UNKNOWN_VERSION: Version = Version(u64::MAX);

/// The last table that left a name.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct FormerHead {
    table_id: TableId,
    version: Version,
    /// [`hash_commit`] of `version`.
    commit_hash: Option<u64>,
    /// The highest version of the other tables that left the name.
    other_version: Option<Version>,
}

/// The archive holds it too.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct FormerHeads {
    /// By the hash of a name.
    heads: OrdMap<u64, FormerHead>,
    /// The highest version of the evicted and lost names. Any name without an entry may be one of them.
    evicted_version: Option<Version>,
    /// For the replay of format 5: the name hash and the id of each table at the end of format 1 or 2.
    initial_names: Option<OrdSet<(u64, TableId)>>,
    #[serde(default)]
    pub(super) is_complete: bool,
}

impl FormerHeads {
    /// From now on, a name has no bound unless its table is one of `tables` and had it already.
    pub(super) fn mark_incomplete<'a>(&mut self, tables: impl Iterator<Item = &'a TableInfo>) {
        self.initial_names = Some(tables.map(|info| (hash_name(&info.name), info.id)).collect());
    }

    pub(super) fn record_head(&mut self, name_hash: u64, location: &str, head: &TableState) {
        let commit_hash = hash_commit(location, head.timestamp_ms);
        self.insert_head(name_hash, head.table_id, head.version, Some(commit_hash));
    }

    /// For a name that a format before version 4 shows as reused.
    pub(super) fn record_unknown_head(&mut self, name_hash: u64) {
        self.insert_head(name_hash, TableId::default(), UNKNOWN_VERSION, None);
    }

    fn insert_head(
        &mut self,
        name_hash: u64,
        table_id: TableId,
        version: Version,
        commit_hash: Option<u64>,
    ) {
        let other_version = self.find_recorded_head(name_hash, table_id);
        if self.heads.len() >= MAX_NAME_COUNT && !self.heads.contains_key(&name_hash) {
            // The neighbor of a hash is an arbitrary name, and the same on every voter.
            let neighbor =
                self.heads.get_next(&name_hash).or_else(|| self.heads.get_prev(&name_hash));
            let (&evicted_hash, head) = neighbor.expect("the map is full");
            self.evicted_version =
                self.evicted_version.max(head.other_version).max(Some(head.version));
            self.heads.remove(&evicted_hash);
        }
        self.heads.insert(name_hash, FormerHead { table_id, version, commit_hash, other_version });
    }

    /// For a recovery that has lost tables or changes of name. Any name may have had `version`.
    pub fn record_lost_head(&mut self, version: Version) {
        self.evicted_version = self.evicted_version.max(Some(version));
        for (name_hash, head) in self.heads.clone() {
            let other_version = head.other_version.max(Some(version));
            self.heads.insert(name_hash, FormerHead { other_version, ..head });
        }
    }

    /// As [`Self::record_lost_head`], for one name.
    pub fn record_lost_name(&mut self, name: &TableName, version: Version) {
        self.insert_head(hash_name(name), TableId::default(), version, None);
    }

    /// `new_ids` has the new id of each restored table, by its old one.
    pub(super) fn replace_table_ids(&mut self, new_ids: &OrdMap<TableId, TableId>) {
        for (name_hash, head) in self.heads.clone() {
            if let Some(&table_id) = new_ids.get(&head.table_id) {
                self.heads.insert(name_hash, FormerHead { table_id, ..head });
            }
        }
        if let Some(names) = &mut self.initial_names {
            let replace_id = |(hash, id): &(u64, TableId)| Some((*hash, *new_ids.get(id)?));
            *names = names.iter().filter_map(replace_id).collect();
        }
    }

    /// A directory that still has the head of the last table has that table's earlier versions
    /// too, so they count as those of `table_id`.
    pub(super) fn record_registration(
        &mut self,
        name_hash: u64,
        table_id: TableId,
        Registration { location, tagged_states, oldest_state, deltas, .. }: &Registration,
    ) {
        let Some(former_head) = self.heads.get_mut(&name_hash) else { return };
        let states = tagged_states.iter().chain([oldest_state]);
        let mut commits = (states.map(|state| (state.version, state.timestamp_ms)))
            .chain(deltas.iter().map(|delta| (delta.version, delta.timestamp_ms)));
        if commits.any(|(version, timestamp_ms)| {
            version == former_head.version
                && Some(hash_commit(location, timestamp_ms)) == former_head.commit_hash
        }) {
            former_head.table_id = table_id;
        }
    }

    /// A bound on the versions that tables other than `table_id` had under the name.
    pub(super) fn find_head(&self, name_hash: u64, table_id: TableId) -> Option<Version> {
        match &self.initial_names {
            Some(names) if !names.contains(&(name_hash, table_id)) => Some(UNKNOWN_VERSION),
            _ => self.find_recorded_head(name_hash, table_id),
        }
    }

    fn find_recorded_head(&self, name_hash: u64, table_id: TableId) -> Option<Version> {
        let Some(head) = self.heads.get(&name_hash) else { return self.evicted_version };
        head.other_version.max((head.table_id != table_id).then_some(head.version))
    }
}

/// Tells a commit from others with its version number, also once it is a manifest. The commits of
/// one log entry share their timestamp. The hash is stored, so it must not change between releases.
fn hash_commit(location: &str, timestamp_ms: u64) -> u64 {
    xxh3_64_with_seed(location.as_bytes(), timestamp_ms)
}
