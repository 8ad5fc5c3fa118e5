//! Cleanup's records of format version 1. They are only replayed, and must give the state that the
//! voters of that version had, whose snapshots are at other log indexes.

use std::sync::Arc;

use imbl::OrdMap;
use pennon_core::{Delta, Result, TableId, Version, error};

use super::{
    CatalogState, Deferral, GarbageEntry, Pin, StoredObject, TableRecord,
    garbage::{Garbage, Origin},
    stored_object::iter_added_objects,
};

impl CatalogState {
    pub(super) fn replay_release(
        &mut self,
        table_id: TableId,
        first_index: u64,
        spilled_entries: &[GarbageEntry],
    ) -> Result<()> {
        let horizon_ms = self.get_cleanup_horizon_ms(self.get_table(table_id)?);
        let TableRecord { garbage, pins, .. } = self.get_table_mut(table_id)?;
        garbage.release_entries(horizon_ms, pins, first_index, spilled_entries);
        Ok(())
    }

    pub(super) fn replay_orphan_marks(
        &mut self,
        table_id: TableId,
        objects: &[StoredObject],
    ) -> Result<()> {
        let clock_ms = self.floors.clock_ms;
        let garbage = &mut self.get_table_mut(table_id)?.garbage;
        let orphans = objects.iter().filter(|object| !garbage.added_versions.contains_key(*object));
        garbage.marked_orphans.extend(orphans.map(|object| (object.clone(), clock_ms)));
        Ok(())
    }
}

impl GarbageEntry {
    fn is_pinned(&self, pins: &OrdMap<Version, Arc<Pin>>) -> bool {
        // Both bounds grow with the version, so the newest pin before the removal decides.
        let newest_pin = pins.range(..self.removed_version).next_back();
        newest_pin.is_some_and(|(version, pin)| match self.origin {
            Origin::Fragment(fragment_id) => fragment_id < pin.next_fragment_id,
            Origin::Version(added_version) => added_version <= *version,
            Origin::Export => false,
        })
    }
}

impl Garbage {
    /// The held entries are checked in the next round. The marked orphans were deleted, or are
    /// found again by a listing.
    pub(super) fn migrate_from_version_1(&mut self, clock_ms: u64) {
        let held_objects = std::mem::take(&mut self.held).into_iter().map(|entry| entry.object);
        self.deferred.extend(held_objects.map(|object| (object, Deferral::Horizon(0))));
        let orphans = std::mem::take(&mut self.marked_orphans);
        if !orphans.is_empty() {
            self.marks.confirm_deletions(orphans.keys().cloned().collect(), clock_ms);
        }
    }

    /// Removes the due entries that no pin holds.
    /// `spilled_entries` are those of whole batches, from `first_index` on.
    fn release_entries(
        &mut self,
        horizon_ms: u64,
        pins: &OrdMap<Version, Arc<Pin>>,
        first_index: u64,
        spilled_entries: &[GarbageEntry],
    ) {
        let mut due_entries: Vec<_> = std::mem::take(&mut self.held).into_iter().collect();
        while let Some(batch) = self.batches.front().filter(|batch| batch.is_due(horizon_ms))
            && let Some(start) = batch.first_index.checked_sub(first_index)
            && let Some(entries) =
                spilled_entries.get(start as usize..(batch.end_index - first_index) as usize)
        {
            due_entries.extend_from_slice(entries);
            self.batches.pop_front();
        }
        while self.batches.is_empty()
            && self.pending.front().is_some_and(|entry| entry.is_due(horizon_ms))
        {
            due_entries.extend(self.pending.pop_front());
            self.first_pending_index += 1;
        }

        for entry in due_entries {
            if entry.is_pinned(pins) {
                self.held.push_back(entry);
            } else if self
                .added_versions
                .get(&entry.object)
                .is_some_and(|version| entry.origin == Origin::Version(*version))
            {
                self.added_versions.remove(&entry.object);
            }
        }
    }

    pub(super) fn has_orphan_marks(&self) -> bool {
        !self.marked_orphans.is_empty()
    }

    pub(super) fn expire_orphan_marks(&mut self, floor_ms: u64) {
        for (object, marked_at_ms) in self.marked_orphans.clone() {
            if marked_at_ms < floor_ms {
                self.marked_orphans.remove(&object);
            }
        }
    }

    /// A Lance client's file names carry no upload epoch, so the marks stand in for the floor.
    pub(super) fn check_unmarked(&self, delta: &Delta) -> Result<()> {
        if !self.has_orphan_marks() {
            return Ok(());
        }
        let mut objects = iter_added_objects(&delta.change);
        match objects.find(|object| self.marked_orphans.contains_key(object)) {
            Some(object) => Err(error!(
                Expired,
                "{} was deleted as an orphan before the commit",
                object.get_key(".")
            )),
            None => Ok(()),
        }
    }
}
