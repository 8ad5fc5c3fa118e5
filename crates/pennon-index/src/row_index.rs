//! The locator and the key index for a range of versions that share a schema.

use std::{collections::VecDeque, ops::Range, sync::Arc};

use pennon_core::{
    Delta, Fragment, FragmentId, FragmentState, KeyBounds, KeyList, Operation, RowId,
    TableDefinition, TableState, Version,
};
use smallvec::SmallVec;

use crate::{
    FragmentPages, KeyDigest, KeyLookup, LocatedRows, PageKeys, PagedFragment, RowLocator,
    StagedKeys,
    key_index::{KeyIndex, count_live_rows, merge_hits},
};

/// The undo entries of this many rows take 10 MB, as the locator of 100 million rows does.
const MAX_UNDO_ROW_COUNT: usize = 1 << 17;
/// The same for a commit of a Lance client that changes over a quarter of the table's rows. Fetches
/// wait for the index's lock meanwhile, and this many rows take a few milliseconds.
const MAX_REWRITTEN_ROW_COUNT: usize = 1 << 13;
/// An index with more resident keys than this does not stage a load.
const MAX_MERGED_KEY_COUNT: usize = 4096;

/// Why an index cannot answer a lookup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IndexGap {
    /// Another index, or the version's state, must answer.
    VersionNotCovered,
    /// A key is not resident, so key runs must be probed.
    KeysNotResident,
    NoPrimaryKey,
}

/// A paged fragment whose keys are being made resident.
pub struct KeyLoad {
    pub fragment: Arc<Fragment>,
    oldest_version: Version,
}

/// A source of a finished compaction.
pub struct RetiredFragment {
    pub pages: FragmentPages,
    /// Whether no version reads it, so that the index has forgotten it.
    pub is_released: bool,
    pub was_paged: bool,
}

pub struct RowIndex {
    locator: RowLocator,
    /// `None` if the table has no primary key.
    keys: Option<KeyIndex>,
    definition: Arc<TableDefinition>,
    /// Compactions whose rows the locator has not moved yet, oldest first.
    pending_compactions: VecDeque<Arc<Delta>>,
}

impl RowIndex {
    pub fn new(state: &TableState, page_keys: Arc<dyn PageKeys>) -> Self {
        let locator = RowLocator::new(state, page_keys);
        Self {
            keys: state.definition.primary_key.as_ref().map(|_| KeyIndex::new(&locator)),
            locator,
            definition: state.definition.clone(),
            pending_compactions: VecDeque::new(),
        }
    }

    #[inline]
    pub fn get_locator(&self) -> &RowLocator {
        &self.locator
    }

    pub fn get_version(&self) -> Version {
        self.locator.get_version()
    }

    pub fn get_definition(&self) -> &TableDefinition {
        &self.definition
    }

    /// Whether an index of a table with `definition` can apply `delta`, instead of being rebuilt.
    pub fn can_apply(definition: &TableDefinition, delta: &Delta) -> bool {
        let change = &delta.change;
        let changes_fragments = !(change.deleted_rows.is_empty()
            && change.removed_fragment_ids.is_empty()
            && change.added_fragments.is_empty());
        change.definition.as_ref().is_none_or(|new| have_same_rows(definition, new))
            && !(delta.is_table_level() && changes_fragments)
            && !matches!(delta.operation, Operation::Renumbering(_))
            && (delta.operation != Operation::Compaction || definition.has_stable_row_ids)
    }

    /// Whether the undo entries for `delta` would cost more than a new index that starts after it.
    pub fn is_too_large(&self, delta: &Delta) -> bool {
        let change = &delta.change;
        let removed_fragments = (change.removed_fragment_ids.iter())
            .filter(|_| delta.operation != Operation::Compaction)
            .filter_map(|&fragment_id| self.locator.find_fragment(fragment_id));
        let removed_row_count: usize =
            removed_fragments.map(|fragment| fragment.physical_row_count as usize).sum();
        let row_count = change.deleted_rows.len() + removed_row_count;
        let max_rewritten_count =
            MAX_REWRITTEN_ROW_COUNT.max(self.locator.get_live_row_count() as usize / 4);
        row_count > MAX_UNDO_ROW_COUNT
            || matches!(delta.operation, Operation::Lance { .. }) && row_count > max_rewritten_count
    }

    /// Whether a Lance client gave a new fragment an id that the index holds for another one.
    pub fn reuses_fragment_id(&self, delta: &Delta) -> bool {
        let mut fragments = delta.change.added_fragments.iter().map(|state| &state.fragment);
        matches!(delta.operation, Operation::Lance { .. })
            && fragments.any(|fragment| self.locator.is_id_reused(fragment))
    }

    /// Advances to the next version. [`Self::can_apply`] must hold, and [`Self::reuses_fragment_id`] not.
    pub fn apply_delta(&mut self, delta: &Arc<Delta>) {
        self.advance_version(delta, true);
    }

    /// As [`Self::apply_delta`] and then [`Self::truncate_before`] the new version, but it allocates
    /// no undo entries.
    pub fn apply_delta_and_truncate(&mut self, delta: &Arc<Delta>) -> Vec<FragmentPages> {
        self.advance_version(delta, false);
        self.truncate_before(delta.version)
    }

    fn advance_version(&mut self, delta: &Arc<Delta>, records_undo: bool) {
        self.locator.advance_version(delta, records_undo);
        if delta.operation == Operation::Compaction {
            self.pending_compactions.push_back(delta.clone());
        }
        if let Some(keys) = &mut self.keys {
            keys.apply_delta(delta, &self.locator);
        }
    }

    /// Forgets the versions before `oldest_version`, and the fragments that only they read.
    pub fn truncate_before(&mut self, oldest_version: Version) -> Vec<FragmentPages> {
        let fragments = self.locator.truncate_before(oldest_version);
        if let Some(keys) = &mut self.keys {
            fragments.iter().for_each(|old| keys.remove_paged_fragment(old.fragment.id));
            keys.truncate(&self.locator);
        }
        fragments
    }

    pub fn get_size_bytes(&self) -> usize {
        self.locator.get_size_bytes() + self.keys.as_ref().map_or(0, KeyIndex::get_size_bytes)
    }
}

/// Lookups.
impl RowIndex {
    #[inline]
    pub fn is_covering(&self, version: Version, needs_keys: bool) -> bool {
        (self.locator.get_oldest_version()..=self.get_version()).contains(&version)
            && !(needs_keys && self.keys.as_ref().is_some_and(|keys| version < keys.oldest_version))
    }

    #[inline]
    pub fn locate_row_ids(
        &self,
        row_ids: &[RowId],
        version: Version,
    ) -> Result<LocatedRows, IndexGap> {
        if !self.is_covering(version, false) {
            return Err(IndexGap::VersionNotCovered);
        }
        Ok(self.locator.locate_rows(row_ids.iter().copied().map(Some), version))
    }

    /// Locates keys from RAM alone. It allocates nothing for up to 16 keys.
    #[inline]
    pub fn locate_keys(
        &self,
        encoded_keys: &KeyList,
        version: Version,
    ) -> Result<LocatedRows, IndexGap> {
        let keys = self.get_key_index(version)?;
        let digests: SmallVec<[_; 16]> = encoded_keys.iter().map(KeyDigest::new).collect();
        let rows = keys.locate_resident_keys(&digests, version, &self.locator);
        if !keys.is_resident_at(version) && rows.contains(&None) {
            return Err(IndexGap::KeysNotResident);
        }
        Ok(rows)
    }

    /// True only if the head has no key within `bounds`. It reads no key.
    pub fn excludes_keys(&self, bounds: KeyBounds) -> bool {
        let ranges = self.keys.as_ref().and_then(|keys| keys.paging.key_ranges.as_ref());
        ranges.is_some_and(|ranges| !ranges.intersects(bounds))
    }

    /// Locates keys from RAM and from the runs that `lookup` has probed. After
    /// [`IndexGap::KeysNotResident`], probe the fragments of [`Self::list_paged_fragments`].
    pub fn continue_lookup(
        &self,
        lookup: &mut KeyLookup,
        version: Version,
    ) -> Result<LocatedRows, IndexGap> {
        let (keys, locator) = (self.get_key_index(version)?, &self.locator);
        let mut rows = keys.locate_resident_keys(&lookup.digests, version, locator);
        merge_hits(&mut rows, &lookup.hits, |hit| {
            let row_id = locator.find_fragment(hit.fragment_id)?.row_ids.get_row_id(hit.offset)?;
            let location = locator.locate_row(row_id, version)?;
            locator.is_at(location, hit.fragment_id, hit.offset).then_some((row_id, location))
        });
        let is_found = rows.iter().map(Option::is_some);
        if !keys.is_resident_at(version)
            && lookup.select_pending_keys(is_found, keys.paging.last_added_revision)
        {
            return Err(IndexGap::KeysNotResident);
        }
        Ok(rows)
    }

    /// Increases whenever the result of [`Self::list_paged_fragments`] changes.
    pub fn get_paging_revision(&self) -> u64 {
        self.keys.as_ref().map_or(0, |keys| keys.paging.revision)
    }

    /// The paging revision, and the fragments that a lookup may have to probe.
    pub fn list_paged_fragments(&self) -> (u64, Vec<PagedFragment>) {
        (self.get_paging_revision(), self.iter_paged_fragments().cloned().collect())
    }

    fn iter_paged_fragments(&self) -> impl Iterator<Item = &PagedFragment> {
        let fragments = self.keys.iter().flat_map(|keys| keys.paging.fragments.values());
        fragments.filter(|paged| paged.revision.is_some())
    }

    #[inline]
    fn get_key_index(&self, version: Version) -> Result<&KeyIndex, IndexGap> {
        if !self.is_covering(version, true) {
            return Err(IndexGap::VersionNotCovered);
        }
        self.keys.as_ref().ok_or(IndexGap::NoPrimaryKey)
    }
}

/// Compactions, which one task follows in version order.
impl RowIndex {
    pub fn get_pending_compaction(&self) -> Option<&Arc<Delta>> {
        self.pending_compactions.front()
    }

    /// Switches the rows at `offsets` of the pending compaction's fragment to that fragment.
    pub fn move_rows(&mut self, fragment: &Fragment, offsets: Range<u32>) {
        self.keys.iter_mut().for_each(|keys| keys.publish_fragment(fragment.id, &self.locator));
        self.locator.move_rows(fragment, offsets);
    }

    /// Ends the pending compaction, after [`Self::move_rows`] has covered its fragment.
    pub fn finish_compaction(&mut self) {
        let Some(delta) = self.pending_compactions.pop_front() else { return };
        for state in &delta.change.added_fragments {
            self.locator.finish_compaction(state.fragment.id);
        }
        self.keys.iter_mut().for_each(|keys| keys.update_end_versions(&self.locator));
    }

    /// Call it for each source of a finished compaction. `None` if the index has released it.
    pub fn retire_fragment(&mut self, fragment_id: FragmentId) -> Option<RetiredFragment> {
        let (pages, was_paged) =
            (self.locator.find_pages(fragment_id)?, self.is_paged(fragment_id));
        let is_released = self.locator.retire_fragment(fragment_id);
        if let Some(keys) = self.keys.as_mut().filter(|_| is_released) {
            keys.remove_paged_fragment(fragment_id);
        }
        Some(RetiredFragment { pages, is_released, was_paged })
    }

    /// A fragment in which many rows have expired since it was last returned. One that is still
    /// waiting for [`Self::move_rows`] is dropped, because the locator does not list its rows yet.
    pub fn take_prunable_fragment(&mut self) -> Option<FragmentPages> {
        self.locator.take_prunable_fragment().filter(|pages| !self.is_pending(pages.fragment.id))
    }

    /// Whether the fragment is the output of a pending compaction.
    pub fn is_pending(&self, fragment_id: FragmentId) -> bool {
        (self.pending_compactions.iter().flat_map(|delta| &delta.change.added_fragments))
            .any(|state| state.fragment.id == fragment_id)
    }

    /// Moves the rows of all pending compactions, whether or not their pages exist.
    pub fn skip_pending_compactions(&mut self) {
        while let Some(delta) = self.get_pending_compaction().cloned() {
            for state in &delta.change.added_fragments {
                self.move_rows(&state.fragment, 0..state.fragment.physical_row_count);
            }
            self.finish_compaction();
            for &fragment_id in &delta.change.removed_fragment_ids {
                self.retire_fragment(fragment_id);
            }
        }
    }
}

/// Which keys are resident. One task at a time loads or sweeps keys, in short steps.
impl RowIndex {
    pub fn is_paged(&self, fragment_id: FragmentId) -> bool {
        self.keys.as_ref().is_some_and(|keys| keys.paging.fragments.contains_key(&fragment_id))
    }

    /// Whether lookups at the head read no key run.
    pub fn has_all_keys_resident(&self) -> bool {
        self.keys.as_ref().is_none_or(|keys| keys.is_resident_at(self.get_version()))
    }

    /// The rows of the head whose keys take memory or pages. It takes time for each sequence.
    pub fn count_listed_keys(&self) -> usize {
        self.keys.as_ref().map_or(0, |keys| keys.count_listed_keys(&self.locator))
    }

    pub fn get_resident_key_bytes(&self) -> usize {
        self.keys.as_ref().map_or(0, KeyIndex::get_resident_bytes)
    }

    pub fn get_resident_key_count(&self) -> usize {
        self.keys.as_ref().map_or(0, |keys| keys.resident_keys.get_key_count())
    }

    /// The new fragments of an applied delta, whose live rows' keys start its `written_keys`.
    /// Empty if the index cannot tell which fragments those are.
    pub fn list_keyed_fragments<'a>(&self, delta: &'a Delta) -> Vec<&'a FragmentState> {
        let (locator, added_fragments) = (&self.locator, &delta.change.added_fragments);
        let is_held = |state: &FragmentState| locator.find_fragment(state.fragment.id).is_some();
        let has_parent = delta.version > locator.get_oldest_version();
        let adds_only_new_fragments =
            matches!(delta.operation, Operation::Create | Operation::Append | Operation::Upsert);
        let is_known = self.keys.is_some()
            && !delta.is_table_level()
            && (has_parent || adds_only_new_fragments)
            && self.is_covering(delta.version, false)
            && added_fragments.iter().all(is_held);
        let fragments = locator.iter_new_fragments(delta);
        let has_keys = delta.change.written_keys.len() >= count_live_rows(fragments.clone());
        if is_known && has_keys { fragments.collect() } else { Vec::new() }
    }

    /// Whether only the keys of recent small commits are to be resident.
    pub fn is_paging_keys(&self) -> bool {
        self.keys.as_ref().is_some_and(|keys| keys.paging.is_paging_compactions)
    }

    /// Pages the fragments of the head and of later compactions. A sweep then frees their keys.
    pub fn start_paging_keys(&mut self) {
        if let Some(keys) = &mut self.keys {
            keys.paging.is_paging_compactions = true;
            keys.page_live_fragments(&self.locator);
        }
    }

    /// While keys are paged, a smaller output of resident fragments stays resident.
    pub fn set_min_paged_row_count(&mut self, row_count: u32) {
        self.keys.iter_mut().for_each(|keys| keys.paging.min_paged_row_count = row_count);
    }

    /// The resident fragments of the head that [`Self::page_fragment`] accepts.
    pub fn list_resident_fragments(&self) -> Vec<Arc<Fragment>> {
        let fragments = self.locator.iter_live_fragments();
        fragments.filter(|it| !self.is_paged(it.id) && self.is_pageable(it.id)).cloned().collect()
    }

    /// Pages one fragment, unless a pending compaction moves rows from or to it: the keys of that
    /// compaction's resident outputs must survive the next sweep.
    pub fn page_fragment(&mut self, fragment: &Arc<Fragment>) {
        if self.locator.find_fragment(fragment.id).is_some_and(|it| Arc::ptr_eq(it, fragment))
            && self.is_pageable(fragment.id)
            && let Some(keys) = &mut self.keys
        {
            keys.page_live_fragment(fragment, &self.locator);
        }
    }

    fn is_pageable(&self, fragment_id: FragmentId) -> bool {
        self.locator.is_settled(fragment_id) && !self.is_pending(fragment_id)
    }

    pub fn stop_paging_keys(&mut self) {
        self.keys.iter_mut().for_each(|keys| keys.paging.is_paging_compactions = false);
    }

    /// The paged fragments of the head that no more rows will move to.
    pub fn list_key_loads(&self) -> Vec<KeyLoad> {
        let Some(keys) = &self.keys else { return Vec::new() };
        (self.iter_paged_fragments())
            .filter(|paged| paged.is_live() && !self.is_pending(paged.fragment.id))
            .map(|paged| KeyLoad {
                fragment: paged.fragment.clone(),
                oldest_version: keys.oldest_version,
            })
            .collect()
    }

    /// Call it on a new index. The head of `parent` must have the same fragments, with the same live
    /// rows and keys. It takes time for each shard of keys, not for each key.
    pub fn inherit_keys(&mut self, parent: &Self) {
        if let Some((keys, parent_keys)) = self.keys.as_mut().zip(parent.keys.as_ref()) {
            keys.inherit_keys(parent_keys, &self.locator);
        }
    }

    /// Takes keys of the load's fragment with their offsets, and returns those that a version reads,
    /// with their row ids.
    pub fn select_keys(
        &self,
        load: &KeyLoad,
        entries: &[(KeyDigest, u32)],
    ) -> Vec<(KeyDigest, RowId)> {
        let (Some(keys), locator) = (&self.keys, &self.locator) else { return Vec::new() };
        let select_key = |&(key, offset): &(KeyDigest, u32)| {
            let row_id = load.fragment.row_ids.get_row_id(offset)?;
            (locator.iter_locations(row_id, keys.oldest_version))
                .any(|location| locator.is_at(location, load.fragment.id, offset))
                .then_some((key, row_id))
        };
        entries.iter().filter_map(select_key).collect()
    }

    /// Makes some keys of the load's fragment resident, each given with its offset.
    pub fn load_keys(&mut self, load: &KeyLoad, entries: &[(KeyDigest, u32)]) {
        let entries = self.select_keys(load, entries);
        let Some(keys) = &mut self.keys else { return };
        for (key, row_id) in entries {
            keys.resident_keys.insert_key(key, row_id, &self.locator);
        }
    }

    /// `None` if [`Self::load_staged_keys`] would take long.
    pub fn start_staging_keys(&self) -> Option<StagedKeys> {
        let key_count = self.keys.as_ref()?.resident_keys.get_key_count();
        (key_count <= MAX_MERGED_KEY_COUNT).then(StagedKeys::default)
    }

    /// As [`Self::load_keys`], for all results of [`Self::select_keys`] for `loads` at once.
    pub fn load_staged_keys(&mut self, loads: &[KeyLoad], staged: StagedKeys) {
        // Otherwise a row may have had another key since it was selected.
        if let Some(keys) = &mut self.keys
            && loads.iter().all(|load| load.oldest_version == keys.oldest_version)
        {
            keys.resident_keys.merge_keys(staged, &self.locator);
        }
    }

    /// Call it once [`Self::load_keys`] has had all keys of the fragments, with no sweep since. A
    /// fragment stays paged if a commit has meanwhile discarded the resident keys.
    pub fn finish_key_loads(&mut self, loads: &[KeyLoad]) {
        let Some(keys) = &mut self.keys else { return };
        let oldest_version = keys.oldest_version;
        for load in loads.iter().filter(|load| load.oldest_version == oldest_version) {
            keys.remove_paged_fragment(load.fragment.id);
        }
        keys.update_end_versions(&self.locator);
    }

    pub fn needs_key_sweep(&self) -> bool {
        self.keys.as_ref().is_some_and(|keys| keys.needs_sweep(&self.locator))
    }

    /// Frees the resident keys of one shard that no lookup needs. Call it with increasing
    /// `shard_index` from 0, until it returns false.
    pub fn sweep_keys(&mut self, shard_index: usize) -> bool {
        self.keys.as_mut().is_some_and(|keys| keys.sweep_shard(shard_index, &self.locator))
    }
}

/// Whether rows, row ids and keys mean the same under both definitions.
pub fn have_same_rows(left: &TableDefinition, right: &TableDefinition) -> bool {
    left.schema_hash == right.schema_hash
        && left.dropped_fields == right.dropped_fields
        && left.primary_key == right.primary_key
        && left.has_stable_row_ids == right.has_stable_row_ids
        && left.reused_row_id_end == right.reused_row_id_end
}
