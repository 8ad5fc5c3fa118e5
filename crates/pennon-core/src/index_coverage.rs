//! Moves the coverage of an index segment from the version that its build read to the head.
//!
//! A segment may cover a fragment only if it holds the current value of each live row there. A native
//! write puts every new value into a new fragment, so it changes no coverage, although an upsert keeps
//! the row id. Only a compaction and a commit that replaces a fragment under its id need attention.

use roaring::RoaringBitmap;

use crate::{Delta, Operation, Result, TableState, Version, ensure};

enum FragmentChange {
    Compaction { source_ids: RoaringBitmap, output_ids: RoaringBitmap },
    Replacement(RoaringBitmap),
}

/// What has happened to the fragments of one version.
pub struct CoverageTracker {
    /// The version of the last delta, or `None` after a missed delta or a renumbering.
    version: Option<Version>,
    held_ids: RoaringBitmap,
    changes: Vec<FragmentChange>,
}

impl CoverageTracker {
    pub fn new(base: &TableState) -> Self {
        let held_ids = base.fragments.keys().map(|id| id.0).collect();
        Self { version: Some(base.version), held_ids, changes: Vec::new() }
    }

    pub fn get_version(&self) -> Option<Version> {
        self.version
    }

    /// The fragments of the base version and their compacted successors. A compaction that merges
    /// one with any other fragment costs the build its coverage.
    pub fn get_held_fragment_ids(&self) -> &RoaringBitmap {
        &self.held_ids
    }

    /// Ignores a delta that is not after the current version.
    pub fn apply_delta(&mut self, delta: &Delta) {
        let Some(version) = self.version.filter(|version| *version < delta.version) else { return };
        self.version = Some(delta.version).filter(|next| *next == version.get_next());
        let added_ids = delta.change.added_fragments.iter().map(|state| state.fragment.id.0);
        match delta.operation {
            Operation::Compaction => {
                let source_ids: RoaringBitmap =
                    delta.change.removed_fragment_ids.iter().map(|id| id.0).collect();
                if source_ids.is_subset(&self.held_ids) {
                    let output_ids: RoaringBitmap = added_ids.collect();
                    self.held_ids |= &output_ids;
                    self.changes.push(FragmentChange::Compaction { source_ids, output_ids });
                }
            }
            Operation::Lance { is_row_level: false, .. } => {
                self.changes.push(FragmentChange::Replacement(added_ids.collect()));
            }
            Operation::Renumbering(_) => self.version = None,
            _ => {}
        }
    }

    /// The coverage at `head` of a segment that covers `fragment_ids` at the base version. It keeps
    /// the ids of removed fragments, by which Lance knows that the segment has outdated entries.
    pub fn move_coverage(
        &self,
        head: &TableState,
        mut fragment_ids: RoaringBitmap,
        stores_row_addresses: bool,
    ) -> Result<RoaringBitmap> {
        ensure!(
            self.version == Some(head.version),
            Conflict,
            "the fragments of the index build were not tracked up to version {}",
            head.version
        );
        for change in &self.changes {
            match change {
                FragmentChange::Compaction { source_ids, output_ids } => {
                    if !stores_row_addresses && source_ids.is_subset(&fragment_ids) {
                        fragment_ids |= output_ids;
                    }
                }
                FragmentChange::Replacement(replaced_ids) => fragment_ids -= replaced_ids,
            }
        }
        Ok(fragment_ids)
    }
}
