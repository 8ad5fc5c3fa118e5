//! The index from primary key to row, for the versions of one row locator.
//!
//! Each fragment of the locator is either resident or paged. The key of a row that some version
//! locates in a resident fragment is in RAM. The keys of a paged fragment are in its key runs, and
//! a row that a run names counts only if the locator puts it exactly there. Paging a fragment is
//! thus always correct, and is the answer to everything that RAM cannot follow cheaply. A paged
//! fragment whose keys are a sequence has no runs, and is never probed or made resident.

use std::{collections::BTreeMap, sync::Arc};

use pennon_core::{
    Delta, Fragment, FragmentId, FragmentState, Operation, RowId, Version, WrittenKey,
};
use smallvec::SmallVec;

use crate::{
    KeyDigest, KeyHit, KeySequences, LocatedRows, RowLocator, key_ranges::KeyRanges,
    resident_keys::ResidentKeys,
};

/// The fragments of a larger commit start as paged, so that applying it takes no time for each key.
pub const MAX_INLINE_KEY_COUNT: usize = 1024;
/// Fewer stale keys than this are not worth a sweep.
const MIN_SWEEP_KEY_COUNT: usize = 1024;
const NO_END_VERSION: Version = Version(u64::MAX);

/// A fragment whose keys are not in RAM.
#[derive(Clone, Debug)]
pub struct PagedFragment {
    pub fragment: Arc<Fragment>,
    /// The revision of the index from which lookups probe the fragment. `None` for a compacted
    /// fragment that no row has moved to yet, and for a sequence.
    pub(crate) revision: Option<u64>,
    is_sequence: bool,
    /// No row is located in the fragment from this version on.
    pub(crate) end_version: Version,
}

impl PagedFragment {
    /// Whether the head locates rows in the fragment.
    pub fn is_live(&self) -> bool {
        self.end_version == NO_END_VERSION
    }
}

pub(crate) struct KeyIndex {
    pub resident_keys: ResidentKeys,
    sequences: KeySequences,
    /// Before this version, a row may have had another key than `resident_keys` holds for it.
    pub oldest_version: Version,
    /// From this version on, no row is located in a paged fragment.
    paged_end_version: Version,
    pub paging: Box<PagingState>,
}

/// What a lookup of resident keys does not read.
#[derive(Default)]
pub(crate) struct PagingState {
    pub fragments: BTreeMap<FragmentId, PagedFragment>,
    /// Increases with each change to `fragments`.
    pub revision: u64,
    /// The highest revision of a fragment.
    pub last_added_revision: u64,
    /// Whether compacted fragments are paged even if their sources are resident.
    pub is_paging_compactions: bool,
    /// `is_paging_compactions` does not apply to a smaller fragment.
    pub min_paged_row_count: u32,
    /// `None` unless the index has seen the keys of all rows of the head.
    pub key_ranges: Option<KeyRanges>,
    /// The resident keys after the last sweep.
    swept_key_count: usize,
}

impl KeyIndex {
    /// An index in which every fragment of the head is paged.
    pub fn new(locator: &RowLocator) -> Self {
        let mut index = Self {
            resident_keys: ResidentKeys::default(),
            sequences: KeySequences::default(),
            oldest_version: locator.get_version(),
            paged_end_version: Version(0),
            paging: Box::default(),
        };
        index.page_live_fragments(locator);
        index.paging.key_ranges = (locator.get_live_row_count() == 0).then(KeyRanges::default);
        index
    }

    /// Each step runs over all keys before the next, so that their CPU cache misses overlap.
    #[inline]
    pub fn locate_resident_keys(
        &self,
        keys: &[KeyDigest],
        version: Version,
        locator: &RowLocator,
    ) -> LocatedRows {
        let resident_keys = &self.resident_keys;
        locator.prefetch_arrays();
        resident_keys.prefetch_keys(keys);
        let row_ids: SmallVec<[_; 16]> =
            keys.iter().map(|&key| resident_keys.get_row_id(key)).collect();
        let mut rows = locator.locate_rows(row_ids.iter().copied(), version);
        if !self.sequences.is_empty() {
            self.locate_sequential_keys(keys, version, locator, &mut rows);
        }
        for (row, &key) in rows.iter_mut().zip(keys).filter(|(row, _)| row.is_none()) {
            *row = (resident_keys.iter_displaced_rows(key))
                .find_map(|row_id| Some((row_id, locator.locate_row(row_id, version)?)));
        }
        rows
    }

    /// Sets those of `rows` that are `None` and in a sequence.
    fn locate_sequential_keys(
        &self,
        keys: &[KeyDigest],
        version: Version,
        locator: &RowLocator,
        rows: &mut LocatedRows,
    ) {
        let find_row_id = |(row, key): (&Option<_>, &KeyDigest)| {
            row.is_none().then(|| self.sequences.iter_rows(*key).next())?.map(|it| it.0)
        };
        let row_ids: SmallVec<[_; 16]> = rows.iter().zip(keys).map(find_row_id).collect();
        locator.prefetch_rows(row_ids.iter().copied().flatten());
        for (row, &key) in rows.iter_mut().zip(keys).filter(|(row, _)| row.is_none()) {
            *row = self.sequences.iter_rows(key).find_map(|(row_id, fragment)| {
                let location = locator.locate_row(row_id, version)?;
                Arc::ptr_eq(locator.get_fragment(location), fragment).then_some((row_id, location))
            });
        }
    }

    /// The rows of the head whose keys are not in a sequence.
    pub fn count_listed_keys(&self, locator: &RowLocator) -> usize {
        let counts = self.sequences.iter_fragment_ids().map(|id| locator.count_located_rows(id));
        locator.get_live_row_count().saturating_sub(counts.map(u64::from).sum()) as usize
    }

    /// Whether a key that is not resident is absent at `version`.
    #[inline]
    pub fn is_resident_at(&self, version: Version) -> bool {
        version >= self.paged_end_version
    }

    /// Applies a delta that `locator` has applied and whose parent it retains.
    pub fn apply_delta(&mut self, delta: &Delta, locator: &RowLocator) {
        let change = &delta.change;
        if delta.operation == Operation::Compaction {
            let has_paged_source = change.removed_fragment_ids.iter().any(|id| self.is_paged(*id));
            for FragmentState { fragment, .. } in &change.added_fragments {
                let is_large = fragment.physical_row_count >= self.paging.min_paged_row_count;
                if has_paged_source
                    || is_large && self.paging.is_paging_compactions
                    || locator.find_first_sequential_key(fragment).is_some()
                {
                    self.page_fragment(fragment, false, locator);
                }
            }
            return;
        }
        let new_fragments = locator.iter_new_fragments(delta);
        let row_count = count_live_rows(new_fragments.clone());
        let has_keys = change.written_keys.len() >= row_count;
        let is_bounded =
            has_keys && change.written_keys.get_listed_keys().len() <= MAX_INLINE_KEY_COUNT;
        match &mut self.paging.key_ranges {
            Some(ranges) if is_bounded => ranges.add_keys(&change.written_keys),
            ranges => *ranges = None,
        }
        let iter_new_rows = || {
            let rows = new_fragments.clone().flat_map(FragmentState::iter_live_rows);
            change.written_keys.iter().zip(rows.map(|row| row.1))
        };
        // A Lance client can give a row another key and keep its row id.
        let parent_row_id_limit = locator.get_row_id_limit(Version(delta.version.0 - 1));
        let is_rekeyed = |(key, row_id): (WrittenKey, RowId)| {
            row_id.0 < parent_row_id_limit
                && self.resident_keys.get_row_id(KeyDigest::new(&key)) != Some(row_id)
        };
        if matches!(delta.operation, Operation::Lance { .. })
            && (!has_keys || iter_new_rows().any(is_rekeyed))
        {
            self.resident_keys = ResidentKeys::default();
            self.oldest_version = delta.version;
            self.page_live_fragments(locator);
        } else if has_keys && row_count <= MAX_INLINE_KEY_COUNT {
            for (key, row_id) in iter_new_rows() {
                self.resident_keys.insert_key(KeyDigest::new(&key), row_id, locator);
            }
        } else {
            new_fragments.for_each(|state| self.page_fragment(&state.fragment, true, locator));
        }
    }

    /// Call it before rows move to a compacted fragment.
    pub fn publish_fragment(&mut self, fragment_id: FragmentId, locator: &RowLocator) {
        if let Some(paged) = self.paging.fragments.get(&fragment_id) {
            self.page_fragment(&paged.fragment.clone(), true, locator);
        }
    }

    /// Pages every fragment of the head. The next sweep frees their keys.
    pub fn page_live_fragments(&mut self, locator: &RowLocator) {
        locator
            .iter_live_fragments()
            .for_each(|fragment| self.page_fragment(fragment, true, locator));
        self.paging.swept_key_count = 0;
    }

    /// Pages one fragment of the head, which must be no source or output of a pending compaction.
    pub fn page_live_fragment(&mut self, fragment: &Arc<Fragment>, locator: &RowLocator) {
        self.page_fragment(fragment, true, locator);
        self.paging.swept_key_count = 0;
    }

    /// Takes over the resident keys of `parent`, whose head has the same keys in the same rows.
    pub fn inherit_keys(&mut self, parent: &Self, locator: &RowLocator) {
        self.resident_keys = parent.resident_keys.clone();
        self.paging.fragments.retain(|&id, paged| paged.is_sequence || parent.is_paged(id));
        self.paging.is_paging_compactions = parent.paging.is_paging_compactions;
        self.paging.swept_key_count = parent.paging.swept_key_count;
        self.update_end_versions(locator);
    }

    pub fn remove_paged_fragment(&mut self, fragment_id: FragmentId) {
        if let Some(paged) = self.paging.fragments.remove(&fragment_id) {
            self.paging.revision += 1;
            if paged.is_sequence {
                self.sequences.remove_fragment(fragment_id);
            }
        }
    }

    /// Records which paged fragments have lost their last row, so that lookups skip them.
    pub fn update_end_versions(&mut self, locator: &RowLocator) {
        let paging = &mut *self.paging;
        for (&fragment_id, paged) in &mut paging.fragments {
            if paged.is_live() && !locator.is_live(fragment_id) {
                paged.end_version = locator.get_version();
                paging.revision += 1;
            }
        }
        let probed_fragments = paging.fragments.values().filter(|paged| paged.revision.is_some());
        self.paged_end_version =
            probed_fragments.map(|paged| paged.end_version).max().unwrap_or_default();
    }

    pub fn truncate(&mut self, locator: &RowLocator) {
        self.resident_keys.truncate(locator);
        self.update_end_versions(locator);
    }

    /// Whether many resident keys may belong to rows that are paged or that no version has.
    pub fn needs_sweep(&self, locator: &RowLocator) -> bool {
        let mut needed_count = self.count_listed_keys(locator) + locator.count_changed_rows();
        if self.paging.is_paging_compactions {
            needed_count = needed_count.min(self.paging.swept_key_count);
        }
        self.resident_keys.get_key_count() > 2 * needed_count + MIN_SWEEP_KEY_COUNT
    }

    /// Returns false once `shard_index` is past the last shard.
    pub fn sweep_shard(&mut self, shard_index: usize, locator: &RowLocator) -> bool {
        let fragments = &self.paging.fragments;
        let has_shard = self.resident_keys.sweep_shard(shard_index, |row_id| {
            (locator.iter_locations(row_id, Version(0)))
                .any(|location| !fragments.contains_key(&locator.get_fragment(location).id))
        });
        if !has_shard {
            self.paging.swept_key_count = self.resident_keys.get_key_count();
        }
        has_shard
    }

    pub fn get_resident_bytes(&self) -> usize {
        self.resident_keys.get_size_bytes()
    }

    pub fn get_size_bytes(&self) -> usize {
        self.get_resident_bytes()
            + self.sequences.get_size_bytes()
            + size_of::<PagingState>()
            + self.paging.key_ranges.as_ref().map_or(0, KeyRanges::get_size_bytes)
            + self.paging.fragments.len() * 2 * size_of::<(FragmentId, PagedFragment)>()
    }

    fn is_paged(&self, fragment_id: FragmentId) -> bool {
        self.paging.fragments.contains_key(&fragment_id)
    }

    fn page_fragment(&mut self, fragment: &Arc<Fragment>, has_rows: bool, locator: &RowLocator) {
        let paging = &mut *self.paging;
        let paged = paging.fragments.entry(fragment.id).or_insert_with(|| {
            let first_key = locator.find_first_sequential_key(fragment);
            if let Some(first_key) = first_key {
                self.sequences.insert_fragment(fragment, first_key);
            }
            let (fragment, is_sequence) = (fragment.clone(), first_key.is_some());
            PagedFragment { fragment, revision: None, is_sequence, end_version: NO_END_VERSION }
        });
        if has_rows && paged.revision.is_none() && !paged.is_sequence {
            paging.revision += 1;
            paging.last_added_revision = paging.revision;
            paged.revision = Some(paging.revision);
            self.paged_end_version = NO_END_VERSION;
        }
    }
}

/// Sets `rows[hit.key_index]` to the row that `locate_hit` accepts, or to the one with the higher
/// row id if a Lance client has written the key twice.
pub(crate) fn merge_hits<L>(
    rows: &mut [Option<(RowId, L)>],
    hits: &[KeyHit],
    locate_hit: impl Fn(&KeyHit) -> Option<(RowId, L)>,
) {
    for hit in hits {
        let row = &mut rows[hit.key_index as usize];
        if let Some(found_row) = locate_hit(hit)
            && row.as_ref().is_none_or(|row| row.0 < found_row.0)
        {
            *row = Some(found_row);
        }
    }
}

pub(crate) fn count_live_rows<'a>(fragments: impl Iterator<Item = &'a FragmentState>) -> usize {
    fragments.map(|state| state.get_live_row_count() as usize).sum()
}
