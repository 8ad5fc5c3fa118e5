//! The versions that earlier tables had under a name.
//!
//! A read that gives a name and such a version may mean an earlier table. Unlike a write, it is
//! refused only for a reuse that is on record, so a restore or an upgrade breaks no read.

use imbl::OrdMap;
use pennon_core::{TableId, TableState, Version};
use pennon_proto::catalog::Registration;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::name_history::MAX_NAME_COUNT;

/// The last table that left a name.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct FormerHead {
    table_id: TableId,
    version: Version,
    /// [`hash_commit`] of `version`.
    commit_hash: u64,
    /// The highest version of the other tables that left the name.
    other_version: Option<Version>,
}

/// By the hash of a name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct FormerHeads(OrdMap<u64, FormerHead>);

impl FormerHeads {
    pub fn record_head(&mut self, name_hash: u64, location: &str, head: &TableState) {
        if self.0.len() >= MAX_NAME_COUNT && !self.0.contains_key(&name_hash) {
            // The neighbor of a hash is an arbitrary name, and the same on every voter.
            let neighbor = self.0.get_next(&name_hash).or_else(|| self.0.get_prev(&name_hash));
            let evicted_hash = *neighbor.expect("the map is full").0;
            self.0.remove(&evicted_hash);
        }
        let TableState { table_id, version, timestamp_ms, .. } = *head;
        let commit_hash = hash_commit(location, timestamp_ms);
        let other_version = self.find_head(name_hash, table_id);
        self.0.insert(name_hash, FormerHead { table_id, version, commit_hash, other_version });
    }

    /// A directory that still has the head of the last table has that table's earlier versions
    /// too, so they count as those of `table_id`.
    pub fn record_registration(
        &mut self,
        name_hash: u64,
        table_id: TableId,
        Registration { location, tagged_states, oldest_state, deltas, .. }: &Registration,
    ) {
        let Some(former_head) = self.0.get_mut(&name_hash) else { return };
        let states = tagged_states.iter().chain([oldest_state]);
        let mut commits = (states.map(|state| (state.version, state.timestamp_ms)))
            .chain(deltas.iter().map(|delta| (delta.version, delta.timestamp_ms)));
        if commits.any(|(version, timestamp_ms)| {
            version == former_head.version
                && hash_commit(location, timestamp_ms) == former_head.commit_hash
        }) {
            former_head.table_id = table_id;
        }
    }

    /// A bound on the versions that tables other than `table_id` had under the name.
    pub fn find_head(&self, name_hash: u64, table_id: TableId) -> Option<Version> {
        let head = self.0.get(&name_hash)?;
        head.other_version.max((head.table_id != table_id).then_some(head.version))
    }
}

/// Tells a commit from others with its version number, also once it is a manifest. The commits of
/// one log entry share their timestamp. The hash is stored, so it must not change between releases.
fn hash_commit(location: &str, timestamp_ms: u64) -> u64 {
    xxh3_64_with_seed(location.as_bytes(), timestamp_ms)
}
