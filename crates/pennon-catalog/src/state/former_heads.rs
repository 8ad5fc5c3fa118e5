//! The versions that earlier tables had under a name.
//!
//! A read that gives a name and such a version may mean an earlier table. Unlike a write, it is
//! refused only for a reuse that is on record, so a restore or an upgrade breaks no read.

use imbl::OrdMap;
use pennon_core::{TableId, Version};
use serde::{Deserialize, Serialize};

use super::name_history::MAX_NAME_COUNT;

/// By the hash of a name: the table that left it, or `None` if several did, and their highest version.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct FormerHeads(OrdMap<u64, (Option<TableId>, Version)>);

impl FormerHeads {
    pub fn record_head(&mut self, name_hash: u64, table_id: TableId, version: Version) {
        if self.0.len() >= MAX_NAME_COUNT && !self.0.contains_key(&name_hash) {
            // The neighbor of a hash is an arbitrary name, and the same on every voter.
            let neighbor = self.0.get_next(&name_hash).or_else(|| self.0.get_prev(&name_hash));
            let evicted_hash = *neighbor.expect("the map is full").0;
            self.0.remove(&evicted_hash);
        }
        let (former_id, max_version) = self.0.entry(name_hash).or_insert((Some(table_id), version));
        former_id.take_if(|former_id| *former_id != table_id);
        *max_version = version.max(*max_version);
    }

    /// A bound on the versions that tables other than `table_id` had under the name.
    pub fn find_head(&self, name_hash: u64, table_id: TableId) -> Option<Version> {
        let &(former_id, version) = self.0.get(&name_hash)?;
        (former_id != Some(table_id)).then_some(version)
    }
}
