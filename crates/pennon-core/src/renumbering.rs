//! Recycles fragment ids. Lance's have 32 bits, and a Lance writer takes the id after the highest
//! one in use, so a busy table must move its fragments to lower ids every few days.
//!
//! A renumbering moves each fragment at or above [`FIRST_RECYCLED_FRAGMENT_ID`] to an unused id
//! below it, and allocation restarts there. A fragment therefore moves at most once, and no id names
//! two fragments in consecutive versions. No file is written. An index of row addresses is dropped,
//! because its entries would match the rows of later fragments. See journal/fragment-ids.md.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::{
    Change, Deletions, Fragment, FragmentId, FragmentState, Index, Result, RowAddress, RowId,
    RowIdSequence, TableState, Version, ensure,
};

/// The ids from this one on are used again after each renumbering.
pub const FIRST_RECYCLED_FRAGMENT_ID: FragmentId = FragmentId(1 << 30);
/// A renumbering is due from this next fragment id on, 30 hours before the last id at 5,000 a second.
pub const RENUMBERING_FRAGMENT_ID: FragmentId = FragmentId(u32::MAX - (1 << 29));
/// A renumbering fails a Lance client's index build, so a compaction lease defers it up to this id.
pub const URGENT_RENUMBERING_FRAGMENT_ID: FragmentId = FragmentId(u32::MAX - (1 << 24));

/// Lance's record of the compactions whose index remap was deferred. Its files name fragment ids.
const FRAGMENT_REUSE_INDEX_NAME: &str = "__lance_frag_reuse";
/// The leader plans a renumbering id by id, and a small bitmap can hold billions. An index is dropped
/// if it takes the covered ids that name no fragment past this count.
const MAX_ABSENT_ID_COUNT: u64 = 1 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Renumbering {
    /// The old and the new id of each moved fragment. Both ascend.
    pub moves: Vec<(FragmentId, FragmentId)>,
    /// Whether fragments move in a table whose row ids are row addresses.
    pub changes_row_ids: bool,
    /// `None` in format version 2, whose renumberings kept every index.
    pub dropped_index_names: Option<Vec<String>>,
}

/// What is known about the reuse of a table's fragment ids.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Numbering {
    /// No fragment id has been reused since this version, and no index holds an older address.
    /// `None` while no id is recyclable, or if the table's past is unknown.
    pub first_version: Option<Version>,
    /// The indexes that the last renumbering dropped, and that have not been built again.
    pub dropped_index_names: Vec<String>,
}

impl TableState {
    /// Whether an index could hold an address that has been recycled: in a table that was
    /// registered, rolled back to before a renumbering, or stored in format version 2.
    pub fn has_unknown_numbering(&self) -> bool {
        self.numbering.first_version.is_none()
            && self.next_fragment_id >= FIRST_RECYCLED_FRAGMENT_ID
    }

    /// Whether the fragment ids of `version` may have named other fragments than they do now.
    pub fn is_renumbered_after(&self, version: Version) -> bool {
        self.numbering.first_version.is_some_and(|first_version| version < first_version)
    }

    /// Leaves `count` fragment ids unused, or as many as remain before a renumbering is due.
    pub(crate) fn skip_fragment_ids(&mut self, count: u32) {
        let id = FragmentId(self.next_fragment_id.0.saturating_add(count));
        let next_fragment_id = id.min(RENUMBERING_FRAGMENT_ID).max(self.next_fragment_id);
        self.update_numbering(&Change { next_fragment_id, ..Change::default() });
        self.next_fragment_id = next_fragment_id;
    }

    /// Call it before `change` is applied.
    pub(crate) fn update_numbering(&mut self, change: &Change) {
        if change.reverts_renumbering {
            Arc::make_mut(&mut self.numbering).first_version = None;
        } else if self.next_fragment_id < FIRST_RECYCLED_FRAGMENT_ID
            && change.next_fragment_id >= FIRST_RECYCLED_FRAGMENT_ID
        {
            Arc::make_mut(&mut self.numbering).first_version = Some(Version(0));
        }
        if let Some(indices) = &change.indices {
            let dropped_names = &mut Arc::make_mut(&mut self.numbering).dropped_index_names;
            dropped_names.retain(|name| indices.iter().all(|index| index.name != *name));
        }
    }
}

impl Renumbering {
    /// The renumbering of `head`, and the rest of its change. If ids are left but the numbering is
    /// unknown, it only drops indexes.
    pub(crate) fn plan(head: &TableState) -> Result<(Self, Change)> {
        let is_exhausted = head.next_fragment_id >= RENUMBERING_FRAGMENT_ID;
        ensure!(
            is_exhausted || head.has_unknown_numbering(),
            InvalidInput,
            "the next fragment id of table {} is {}, so no renumbering is due",
            head.table_id,
            head.next_fragment_id
        );
        let (mut indices, dropped_index_names) = partition_indices(head);
        let mut renumbering = Self {
            moves: if is_exhausted { Self::plan_moves(head, &indices)? } else { Vec::new() },
            changes_row_ids: false,
            dropped_index_names: Some(dropped_index_names),
        };
        for ids in indices.iter_mut().flat_map(|index| &mut index.fragment_ids) {
            let get_new_id = |id| renumbering.find_new_id(FragmentId(id)).map_or(id, |new| new.0);
            *ids = ids.iter().map(get_new_id).collect();
        }
        renumbering.moves.retain(|(old_id, _)| head.fragments.contains_key(old_id));
        renumbering.changes_row_ids =
            !head.definition.has_stable_row_ids && !renumbering.moves.is_empty();
        let change = Change {
            indices: (indices != *head.indices).then(|| Arc::new(indices)),
            next_fragment_id: match is_exhausted {
                true => FIRST_RECYCLED_FRAGMENT_ID,
                false => head.next_fragment_id,
            },
            next_row_id: head.next_row_id,
            ..Change::default()
        };
        Ok((renumbering, change))
    }

    fn plan_moves(
        head: &TableState,
        kept_indices: &[Index],
    ) -> Result<Vec<(FragmentId, FragmentId)>> {
        let first_recycled_id = FIRST_RECYCLED_FRAGMENT_ID.0;
        // An index may cover removed fragments, which tells Lance to filter its results.
        let mut used_ids: RoaringBitmap = head.fragments.keys().map(|id| id.0).collect();
        kept_indices.iter().flat_map(|index| &index.fragment_ids).for_each(|ids| used_ids |= ids);
        let old_ids = used_ids.range(first_recycled_id..).map(FragmentId);
        let unused_ids = (0..first_recycled_id).rev().filter(|id| !used_ids.contains(*id));
        let mut moves: Vec<_> = old_ids.rev().zip(unused_ids.map(FragmentId)).collect();
        ensure!(
            moves.len() as u64 == used_ids.range_cardinality(first_recycled_id..),
            LimitExceeded,
            "table {} uses more than {first_recycled_id} fragment ids at one time",
            head.table_id
        );
        moves.reverse();
        Ok(moves)
    }

    pub fn find_new_id(&self, old_id: FragmentId) -> Option<FragmentId> {
        let index = self.moves.binary_search_by_key(&old_id, |(old_id, _)| *old_id).ok()?;
        Some(self.moves[index].1)
    }

    /// Moves the fragments of `state`, which becomes `version`.
    pub(crate) fn apply_to(&self, state: &mut TableState, version: Version) {
        state.numbering = Arc::new(Numbering {
            first_version: self.dropped_index_names.is_some().then_some(version),
            dropped_index_names: self.dropped_index_names.clone().unwrap_or_default(),
        });
        for &(old_id, id) in &self.moves {
            let Some(old) = state.fragments.remove(&old_id) else { continue };
            let mut fragment = Fragment { id, ..Arc::unwrap_or_clone(old.fragment) };
            if self.changes_row_ids {
                let RowId(first_row_id) = RowAddress { fragment_id: id, offset: 0 }.into();
                let end_row_id = first_row_id + u64::from(fragment.physical_row_count);
                fragment.row_ids = RowIdSequence::from_range(first_row_id..end_row_id);
            }
            // The name of a deletion file holds the fragment id, so the file is now a generated one.
            let deletions = old.deletions.map(|deletions| {
                let offsets = Arc::unwrap_or_clone(deletions).offsets;
                Arc::new(Deletions { offsets, version, lance_metadata: Bytes::new() })
            });
            state.fragments.insert(id, FragmentState { fragment: Arc::new(fragment), deletions });
        }
    }
}

/// The indexes that outlive a renumbering, and the names of the others. One that is kept stores
/// stable row ids, and has a known coverage that can be moved to the new fragment ids.
fn partition_indices(head: &TableState) -> (Vec<Index>, Vec<String>) {
    let (indices, mut remaining_id_count) = (&head.indices, MAX_ABSENT_ID_COUNT);
    let mut try_count_ids = |ids: &RoaringBitmap| {
        let absent_id_count = ids.len().saturating_sub(head.fragments.len() as u64);
        remaining_id_count.checked_sub(absent_id_count).map(|it| remaining_id_count = it).is_some()
    };
    // Lance would translate recycled ids through it, and without it all coverage is outdated.
    let has_reuse_index = indices.iter().any(|index| index.name == FRAGMENT_REUSE_INDEX_NAME);
    let (kept_indices, dropped_indices): (Vec<_>, Vec<_>) =
        indices.iter().cloned().partition(|index| {
            !index.stores_row_addresses
                && !has_reuse_index
                && index.fragment_ids.as_ref().is_some_and(&mut try_count_ids)
        });
    let mut names: BTreeSet<_> = dropped_indices.into_iter().map(|index| index.name).collect();
    names.remove(FRAGMENT_REUSE_INDEX_NAME);
    (kept_indices, names.into_iter().collect())
}
