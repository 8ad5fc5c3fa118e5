//! The versions at which a table's fragments got back the generated deletion files of older ones.
//!
//! A *rollback* is Lance's `Restore` operation. A *restore* is always that of the catalog.

use serde::{Deserialize, Serialize};

use crate::{Delta, FragmentState, Operation, TableState, Version};

const MAX_ROLLBACK_COUNT: usize = 256;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DeletionRollbacks {
    /// Rollbacks up to this version are not recorded.
    pub floor: Version,
    /// In ascending order.
    pub versions: Vec<Version>,
}

impl DeletionRollbacks {
    /// Whether `delta`, which follows `parent`, is such a rollback.
    pub(crate) fn is_rollback(parent: &TableState, delta: &Delta) -> bool {
        let get_version = |state: &FragmentState| {
            state.deletions.as_ref().filter(|it| it.lance_metadata.is_empty()).map(|it| it.version)
        };
        let is_rolled_back = |new: &FragmentState| {
            get_version(new).is_some_and(|version| version < delta.version)
                && get_version(new) != parent.fragments.get(&new.fragment.id).and_then(get_version)
        };
        matches!(delta.operation, Operation::Lance { .. })
            && delta.change.added_fragments.iter().any(is_rolled_back)
    }

    pub(crate) fn record_rollback(&mut self, version: Version) {
        if self.versions.len() == MAX_ROLLBACK_COUNT {
            self.floor = self.versions.remove(0);
        }
        self.versions.push(version);
    }
}
