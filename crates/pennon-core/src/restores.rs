//! The versions at which a table's fragments got back the generated deletion files of older ones.

use serde::{Deserialize, Serialize};

use crate::{Delta, FragmentState, Operation, TableState, Version};

const MAX_RESTORE_COUNT: usize = 256;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DeletionRestores {
    /// Restores up to this version are not recorded.
    pub floor: Version,
    /// In ascending order.
    pub versions: Vec<Version>,
}

impl DeletionRestores {
    /// Whether `delta`, which follows `parent`, is such a restore.
    pub(crate) fn is_restore(parent: &TableState, delta: &Delta) -> bool {
        let get_version = |state: &FragmentState| {
            state.deletions.as_ref().filter(|it| it.lance_metadata.is_empty()).map(|it| it.version)
        };
        let is_restored = |new: &FragmentState| {
            get_version(new).is_some_and(|version| version < delta.version)
                && get_version(new) != parent.fragments.get(&new.fragment.id).and_then(get_version)
        };
        matches!(delta.operation, Operation::Lance { .. })
            && delta.change.added_fragments.iter().any(is_restored)
    }

    pub(crate) fn record_restore(&mut self, version: Version) {
        if self.versions.len() == MAX_RESTORE_COUNT {
            self.floor = self.versions.remove(0);
        }
        self.versions.push(version);
    }
}
