//! The objects that a table's head no longer references, until cleanup may delete them.
//!
//! Entries are numbered in the order of their removal. The archive takes full batches of them, so
//! the list costs little memory however long the retention is. An entry only proposes its object:
//! another fragment or version may name it too, which cleanup checks.

use std::collections::BTreeSet;

use imbl::{OrdMap, Vector, ordmap::DiffItem};
use pennon_core::{
    Delta, FragmentId, Operation, Result, SharedObjectId, TableState, Version, error,
};
use serde::{Deserialize, Serialize};

use super::{
    BlockAddress, DeletionMarks,
    chunked_queue::ChunkedQueue,
    deleted_names::DeletedNames,
    stored_object::{StoredObject, iter_fragment_objects, iter_index_objects, iter_objects},
};

/// What cleanup's check has found for an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Verdict {
    Unreachable,
    /// The head, a retained version or the export names it, so it has or gets a later entry.
    Referenced,
    Deferred(Deferral),
}

/// What must happen before an object is checked again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Deferral {
    /// This version loses its pin.
    Pin(Version),
    /// The horizon passes this time.
    Horizon(u64),
    /// The user sets the retention. The object is older than the table's registration.
    UserRetention,
}

/// A lower bound of the versions that hold an object. Only log entries of format version 1 use it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Origin {
    /// No version holds it whose next fragment id is this one or lower.
    Fragment(FragmentId),
    /// A Lance commit added it in this version.
    Version(Version),
    /// The export wrote it, and no version holds it.
    Export,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct GarbageEntry {
    pub object: StoredObject,
    pub(super) origin: Origin,
    pub(super) removed_version: Version,
    removed_at_ms: u64,
}

impl GarbageEntry {
    pub fn is_due(&self, horizon_ms: u64) -> bool {
        self.removed_at_ms < horizon_ms
    }
}

/// Consecutive entries that are stored in the archive.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct GarbageBatch {
    pub address: BlockAddress,
    pub first_index: u64,
    pub end_index: u64,
    removed_at_ms: u64,
    /// The lowest upload epoch of the batch's shared objects.
    pub min_shared_epoch_ms: u64,
}

impl GarbageBatch {
    pub const ENTRY_COUNT: usize = 1024;

    pub fn new(address: BlockAddress, first_index: u64, entries: &[&GarbageEntry]) -> Self {
        let shared_ids = entries.iter().filter_map(|entry| entry.object.get_shared_id());
        Self {
            address,
            first_index,
            end_index: first_index + entries.len() as u64,
            removed_at_ms: entries.iter().map(|entry| entry.removed_at_ms).max().unwrap_or(0),
            min_shared_epoch_ms: shared_ids
                .min()
                .map_or(u64::MAX, SharedObjectId::get_timestamp_ms),
        }
    }

    pub fn is_due(&self, horizon_ms: u64) -> bool {
        self.removed_at_ms < horizon_ms
    }
}

/// What the parent of a delta references in the fragments and indexes that the delta changes.
pub(super) struct TouchedObjects {
    fragment_ids: Vec<FragmentId>,
    objects: Vec<(StoredObject, Origin)>,
    size_bytes: u64,
}

impl TouchedObjects {
    pub fn capture(parent: &TableState, delta: &Delta) -> Self {
        let mut fragment_ids: Vec<_> = delta.iter_touched_fragment_ids().collect();
        fragment_ids.sort_unstable();
        fragment_ids.dedup();
        Self::collect(parent, fragment_ids, delta)
    }

    fn collect(state: &TableState, fragment_ids: Vec<FragmentId>, delta: &Delta) -> Self {
        let (mut objects, mut size_bytes) = (Vec::new(), 0);
        for fragment in fragment_ids.iter().filter_map(|id| state.fragments.get(id)) {
            let origin = Origin::Fragment(fragment.fragment.id);
            objects.extend(iter_fragment_objects(fragment).map(|object| (object, origin)));
            size_bytes += fragment.fragment.get_size_bytes();
        }
        if delta.change.indices.is_some() {
            let origin = Origin::Version(Version(0));
            objects.extend(iter_index_objects(&state.indices).map(|object| (object, origin)));
        }
        objects.sort_by(|left, right| left.0.cmp(&right.0));
        Self { fragment_ids, objects, size_bytes }
    }

    /// A shared object stands for a different file in each fragment.
    fn contains(&self, object: &StoredObject, origin: Origin) -> bool {
        let start = self.objects.partition_point(|(other, _)| other < object);
        let mut matches = self.objects[start..].iter().take_while(|(other, _)| other == object);
        matches.any(|(_, other_origin)| object.get_shared_id().is_none() || *other_origin == origin)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Garbage {
    /// Format version 1 only: entries past their retention that a pin holds.
    pub(super) held: Vector<GarbageEntry>,
    pub batches: Vector<GarbageBatch>,
    /// The entries after the batches, the first with index `first_pending_index`.
    pub pending: ChunkedQueue<GarbageEntry>,
    pub first_pending_index: u64,
    /// The last version in which a Lance client added each object, until it is unreachable.
    pub added_versions: OrdMap<StoredObject, Version>,
    /// Format version 1 only: orphans that cleanup has marked, with the time of the mark.
    pub(super) marked_orphans: OrdMap<StoredObject, u64>,
    /// Objects past their retention that a check has kept.
    pub deferred: OrdMap<StoredObject, Deferral>,
    pub marks: DeletionMarks,
    pub(super) deleted_names: DeletedNames,
}

impl Garbage {
    pub fn count_entries(&self) -> u64 {
        let first_index =
            self.batches.front().map_or(self.first_pending_index, |batch| batch.first_index);
        let unspilled_count = self.pending.len() + self.deferred.len();
        self.first_pending_index - first_index + unspilled_count as u64
    }

    /// The objects that await deletion and are not in a batch.
    pub fn iter_unspilled_objects(&self) -> impl Iterator<Item = &StoredObject> {
        self.pending
            .iter()
            .map(|entry| &entry.object)
            .chain(self.deferred.keys())
            .chain(&self.marks.pending)
    }

    /// Returns the change in the size of the head's data files.
    pub(super) fn record_delta(
        &mut self,
        mut before: TouchedObjects,
        head: &TableState,
        delta: &Delta,
        is_version_1: bool,
    ) -> i64 {
        let after = TouchedObjects::collect(head, std::mem::take(&mut before.fragment_ids), delta);
        for (object, origin) in &before.objects {
            if !after.contains(object, *origin) {
                let added_version = self.added_versions.get(object).copied();
                self.pending.push_back(GarbageEntry {
                    object: object.clone(),
                    origin: added_version.map_or(*origin, Origin::Version),
                    removed_version: delta.version,
                    removed_at_ms: delta.timestamp_ms,
                });
            }
        }
        let is_lance_commit = matches!(delta.operation, Operation::Lance { .. });
        for (object, origin) in &after.objects {
            let may_have_entry = match object {
                StoredObject::Shared(_) => is_lance_commit && !is_version_1,
                StoredObject::Standalone(_) => is_lance_commit,
                // A rebased transaction of a Lance client is a native commit of its files.
                StoredObject::Path(_) => true,
            };
            if may_have_entry && !before.contains(object, *origin) {
                self.added_versions.insert(object.clone(), delta.version);
            }
        }
        after.size_bytes as i64 - before.size_bytes as i64
    }

    /// Adds the objects that were removed at unknown versions between `state` and `successor`.
    pub(super) fn record_gap(&mut self, state: &TableState, successor: &TableState) {
        // The fragments of one version share no object, so only those that differ are compared.
        let (mut old_fragments, mut new_fragments) = (Vec::new(), Vec::new());
        for item in state.fragments.diff(&successor.fragments) {
            if let DiffItem::Remove(_, fragment) | DiffItem::Update { old: (_, fragment), .. } =
                item
            {
                old_fragments.push(fragment);
            }
            if let DiffItem::Add(_, fragment) | DiffItem::Update { new: (_, fragment), .. } = item {
                new_fragments.push(fragment);
            }
        }
        let kept_objects: BTreeSet<_> =
            iter_objects(new_fragments.into_iter(), &successor.indices).collect();
        let old_objects = iter_objects(old_fragments.into_iter(), &state.indices);
        for object in old_objects.filter(|object| !kept_objects.contains(object)) {
            let (removed_version, removed_at_ms) = (successor.version, successor.timestamp_ms);
            let origin = Origin::Version(Version(0));
            self.pending.push_back(GarbageEntry { object, origin, removed_version, removed_at_ms });
        }
    }

    pub(super) fn add_exported_object(
        &mut self,
        object: StoredObject,
        removed_version: Version,
        removed_at_ms: u64,
    ) {
        self.pending.push_back(GarbageEntry {
            object,
            origin: Origin::Export,
            removed_version,
            removed_at_ms,
        });
    }

    /// Replaces pending entries by their archived batch, unless cleanup has released some of them.
    pub(super) fn add_batch(&mut self, batch: &GarbageBatch) {
        let entry_count = (batch.end_index - batch.first_index) as usize;
        if batch.first_index == self.first_pending_index && entry_count <= self.pending.len() {
            (0..entry_count).for_each(|_| drop(self.pending.pop_front()));
            self.first_pending_index = batch.end_index;
            self.batches.push_back(*batch);
        }
    }

    pub fn has_due_entries(&self, horizon_ms: u64) -> bool {
        match (self.batches.front(), self.pending.front()) {
            (Some(batch), _) => batch.is_due(horizon_ms),
            (None, entry) => entry.is_some_and(|entry| entry.is_due(horizon_ms)),
        }
    }

    /// Whether [`Self::apply_verdict`] would have an effect.
    pub fn is_changed_by(&self, object: &StoredObject, verdict: Verdict) -> bool {
        self.deferred.contains_key(object)
            || match verdict {
                Verdict::Unreachable => {
                    object.get_shared_id().is_none() || self.added_versions.contains_key(object)
                }
                Verdict::Referenced => false,
                Verdict::Deferred(_) => true,
            }
    }

    pub(super) fn apply_verdict(&mut self, object: &StoredObject, verdict: Verdict) {
        self.deferred.remove(object);
        match verdict {
            Verdict::Unreachable => {
                self.added_versions.remove(object);
                // The sweep of shared objects finds those that their last table has released.
                if object.get_shared_id().is_none() {
                    self.marks.pending.insert(object.clone());
                }
            }
            Verdict::Referenced => {}
            Verdict::Deferred(deferral) => drop(self.deferred.insert(object.clone(), deferral)),
        }
    }

    /// A batch that the archive has made of these and later entries stays, and is checked again.
    pub(super) fn remove_entries_before(&mut self, end_index: u64) {
        while self.batches.front().is_some_and(|batch| batch.end_index <= end_index) {
            self.batches.pop_front();
        }
        while self.first_pending_index < end_index && self.pending.pop_front().is_some() {
            self.first_pending_index += 1;
        }
    }

    /// Two copies of a rebased transaction would put a file into two fragments, and the removal of
    /// either would release it.
    pub(super) fn check_first_addition(&self, delta: &Delta) -> Result<()> {
        for object in delta.change.added_fragments.iter().flat_map(iter_fragment_objects) {
            if let Some(version) = self.added_versions.get(&object) {
                let key = object.get_key(".");
                return Err(error!(
                    InvalidInput,
                    "{key} was already committed in version {version}"
                ));
            }
        }
        Ok(())
    }
}
