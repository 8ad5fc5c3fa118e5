//! Finds the page of a row id at any of a table's recent versions.
//!
//! The locator holds the location of every row at the head, and an undo log of the locations that
//! rows had before they were replaced or deleted. A compaction changes no value, so it makes no
//! undo entry: its rows stay at their old locations until [`RowLocator::move_rows`] switches them
//! to pages that exist, and both locations are correct meanwhile.

use std::{
    cmp::Reverse,
    collections::{BTreeSet, VecDeque},
    ops::Range,
    sync::Arc,
};

use foldhash::HashMap;
use pennon_core::{
    Delta, Fragment, FragmentId, FragmentState, Operation, RowAddress, RowId, TableId, TableState,
    Version, prefetch_line,
};
use smallvec::SmallVec;

use super::{
    location_map::{BLOCK_ROW_COUNT, Location, LocationMap},
    undo_log::UndoLog,
};
use crate::{FragmentPages, PageKeys, PageLayout, RecordAddress};

/// One entry for each requested row: `None` if the row is absent.
pub type LocatedRows = SmallVec<[Option<(RowId, Location)>; 16]>;

/// An estimate of the memory of a fragment with one file and one run of row ids.
pub const FRAGMENT_BYTES: usize = 512;

/// A fragment is prunable once this share of its rows has expired, as a divisor.
const PRUNING_DIVISOR: u32 = 12;
/// Compaction soon replaces a smaller fragment.
const MIN_PRUNED_FRAGMENT_BYTES: u64 = 64 << 10;

/// The blocks of a smaller fragment stay arrays, in which a lookup has one load less.
const MIN_COMPRESSED_ROW_COUNT: u32 = 1 << 15;

/// A fragment that the head or the undo log refers to.
#[repr(align(64))]
struct Slot {
    layout: PageLayout,
    /// If set, no page has `layout`. See [`PageKeys::is_assembled`].
    is_assembled: bool,
    /// The rows that have this slot at the head, plus one until the compaction that made the
    /// fragment is finished.
    reference_count: u32,
    fragment: Arc<Fragment>,
    created_version: Version,
    /// The slot of the first fragment that this one was compacted into.
    successor: Option<u32>,
    /// Whether the undo log has ever referred to the slot.
    has_replaced_rows: bool,
    /// The rows that have left the undo log since the fragment was last taken for pruning.
    expired_row_count: u32,
}

impl Slot {
    fn get_pages(&self) -> FragmentPages {
        FragmentPages { fragment: self.fragment.clone(), layout: self.layout }
    }

    /// Counts a row that no version reads. Returns the fragment's id if it is prunable.
    fn expire_row(&mut self) -> Option<FragmentId> {
        self.expired_row_count += 1;
        (self.expired_row_count >= self.fragment.physical_row_count / PRUNING_DIVISOR
            && self.fragment.get_size_bytes() >= MIN_PRUNED_FRAGMENT_BYTES)
            .then_some(self.fragment.id)
    }

    fn is_freed_on_retirement(&self) -> bool {
        self.successor.is_some() && !self.has_replaced_rows
    }
}

const _: () = assert!(size_of::<Option<Slot>>() == 64, "a slot must fill one cache line");

pub struct RowLocator {
    table_id: TableId,
    schema_hash: u64,
    page_keys: Arc<dyn PageKeys>,
    version: Version,
    head_locations: LocationMap,
    undo_log: UndoLog<RowId, Option<Location>>,
    /// For each version from the oldest: a bound on all row ids that existed up to that version.
    /// It saves an undo entry for each appended row.
    row_id_limits: VecDeque<u64>,
    slots: Vec<Option<Slot>>,
    free_slots: Vec<u32>,
    slots_by_fragment: HashMap<FragmentId, u32>,
    /// For the first output of an unfinished compaction, the first row id and the slot of each other.
    later_outputs: HashMap<u32, Vec<(RowId, u32)>>,
    /// Slots that only the undo log refers to, after the first version that does not need them.
    unreferenced_slots: VecDeque<(Version, u32)>,
    prunable_fragment_ids: BTreeSet<FragmentId>,
    live_row_count: u64,
}

impl RowLocator {
    pub fn new(state: &TableState, page_keys: Arc<dyn PageKeys>) -> Self {
        let mut locator = Self {
            table_id: state.table_id,
            schema_hash: state.definition.schema_hash,
            page_keys,
            version: state.version,
            head_locations: LocationMap::default(),
            undo_log: UndoLog::default(),
            row_id_limits: VecDeque::from([0]),
            slots: Vec::new(),
            free_slots: Vec::new(),
            slots_by_fragment: HashMap::default(),
            later_outputs: HashMap::default(),
            unreferenced_slots: VecDeque::new(),
            prunable_fragment_ids: BTreeSet::new(),
            live_row_count: 0,
        };
        // A row of a small fragment then patches a run, instead of starting an array.
        let mut fragments = Vec::from_iter(state.fragments.values());
        fragments.sort_by_key(|it| Reverse(it.fragment.physical_row_count));
        fragments.into_iter().for_each(|fragment| locator.add_fragment(fragment, 0, false));
        locator
    }

    pub fn get_version(&self) -> Version {
        self.version
    }

    pub fn get_oldest_version(&self) -> Version {
        Version(self.version.0 + 1 - self.row_id_limits.len() as u64)
    }

    pub fn get_live_row_count(&self) -> u64 {
        self.live_row_count
    }

    /// No row id at or above the result is present at `version`, which must be retained.
    #[inline]
    pub fn get_row_id_limit(&self, version: Version) -> u64 {
        self.row_id_limits[(version.0 - self.get_oldest_version().0) as usize]
    }

    pub fn get_schema_hash(&self) -> u64 {
        self.schema_hash
    }

    /// Starts the loads of [`Self::locate_rows`] that depend on no row id.
    #[inline]
    pub(crate) fn prefetch_arrays(&self) {
        self.head_locations.prefetch_first_blocks();
        prefetch_line(self.slots.as_ptr());
    }

    /// Overlaps the CPU cache misses of the lookups of `row_ids`.
    #[inline]
    pub(crate) fn prefetch_rows(&self, row_ids: impl Iterator<Item = RowId> + Clone) {
        self.head_locations.prefetch_locations(row_ids);
    }

    /// Locates several rows, with their CPU cache misses overlapped. `None` stays `None`.
    #[inline]
    pub fn locate_rows(
        &self,
        row_ids: impl ExactSizeIterator<Item = Option<RowId>> + Clone,
        version: Version,
    ) -> LocatedRows {
        self.prefetch_rows(row_ids.clone().flatten());
        let mut located_rows = LocatedRows::with_capacity(row_ids.len());
        for row_id in row_ids {
            let row = row_id.and_then(|row_id| Some((row_id, self.locate_row(row_id, version)?)));
            if let Some((_, location)) = row {
                prefetch_line(self.slots.as_ptr().wrapping_add(location.slot as usize));
            }
            located_rows.push(row);
        }
        located_rows
    }

    /// The location of a row at `version`, which must be retained.
    #[inline]
    pub fn locate_row(&self, row_id: RowId, version: Version) -> Option<Location> {
        if version != self.version {
            if row_id.0 >= self.get_row_id_limit(version) {
                return None;
            }
            if let Some(location) = self.undo_log.get_value(&row_id, version) {
                return location;
            }
        }
        self.head_locations.get_location(row_id)
    }

    /// Where the cache holds the row at `location`.
    #[inline]
    pub fn get_record_address(&self, location: Location) -> RecordAddress {
        self.get_slot(location.slot).layout.get_record_address(location.offset)
    }

    /// Whether the row at `location` has several records, or one with other columns than the
    /// schema's, instead of the one at [`Self::get_record_address`].
    #[inline]
    pub fn is_assembled(&self, location: Location) -> bool {
        self.get_slot(location.slot).is_assembled
    }

    pub fn get_fragment(&self, location: Location) -> &Arc<Fragment> {
        &self.get_slot(location.slot).fragment
    }

    /// The address of a row in the table's head, which a compaction changes at once.
    pub fn get_head_address(&self, row_id: RowId) -> Option<RowAddress> {
        let location = self.head_locations.get_location(row_id)?;
        let slot = self.find_final_slot(location.slot, row_id);
        let fragment = &self.get_slot(slot).fragment;
        let offset = if slot == location.slot {
            location.offset
        } else {
            fragment.row_ids.find_offset(row_id)?
        };
        Some(RowAddress { fragment_id: fragment.id, offset })
    }

    /// Whether `location` is the row at `offset` of the fragment.
    pub(crate) fn is_at(&self, location: Location, fragment_id: FragmentId, offset: u32) -> bool {
        location.offset == offset && self.get_fragment(location).id == fragment_id
    }

    /// The locations of a row at the retained versions from `oldest_version` on.
    pub(crate) fn iter_locations(
        &self,
        row_id: RowId,
        oldest_version: Version,
    ) -> impl Iterator<Item = Location> {
        let changes = self.undo_log.get_changes(&row_id).iter();
        let old_locations = changes.filter(move |change| change.0 > oldest_version);
        (self.head_locations.get_location(row_id).into_iter())
            .chain(old_locations.filter_map(|change| change.1))
    }

    /// The fragments that an applied delta created, without those whose metadata it replaced.
    pub(crate) fn iter_new_fragments<'a>(
        &self,
        delta: &'a Delta,
    ) -> impl Iterator<Item = &'a FragmentState> + Clone {
        delta.change.added_fragments.iter().filter(|state| {
            (self.slots_by_fragment.get(&state.fragment.id))
                .is_some_and(|&slot| self.get_slot(slot).created_version == delta.version)
        })
    }

    /// The fragments in which the head locates rows, or will once compactions are followed.
    pub(crate) fn iter_live_fragments(&self) -> impl Iterator<Item = &Arc<Fragment>> {
        let slots = self.slots.iter().flatten().filter(|slot| slot.reference_count > 0);
        slots.map(|slot| &slot.fragment)
    }

    /// Whether the head locates rows in the fragment, and no compaction is to move them.
    pub(crate) fn is_settled(&self, fragment_id: FragmentId) -> bool {
        let slot = self.slots_by_fragment.get(&fragment_id).map(|&slot| self.get_slot(slot));
        slot.is_some_and(|slot| slot.reference_count > 0 && slot.successor.is_none())
    }

    pub(crate) fn find_first_sequential_key(&self, fragment: &Fragment) -> Option<i64> {
        self.page_keys.find_first_sequential_key(fragment)
    }

    /// The rows that the head locates in the fragment, and one more while rows move to it.
    pub(crate) fn count_located_rows(&self, fragment_id: FragmentId) -> u32 {
        self.slots_by_fragment.get(&fragment_id).map_or(0, |&it| self.get_slot(it).reference_count)
    }

    pub(crate) fn is_live(&self, fragment_id: FragmentId) -> bool {
        self.count_located_rows(fragment_id) > 0
    }

    /// Whether `fragment` has the id of one that left the head, and that older versions still read.
    pub(crate) fn is_id_reused(&self, fragment: &Arc<Fragment>) -> bool {
        let slot = self.slots_by_fragment.get(&fragment.id).map(|&slot| self.get_slot(slot));
        slot.is_some_and(|slot| {
            slot.reference_count == 0 || slot.successor.is_some() || slot.fragment != *fragment
        })
    }

    /// The rows that were replaced or deleted after the oldest version.
    pub(crate) fn count_changed_rows(&self) -> usize {
        self.undo_log.get_key_count()
    }

    /// Advances to the next version. `delta` must describe its change row by row, and a
    /// compaction must preserve row ids.
    pub fn apply_delta(&mut self, delta: &Delta) {
        self.advance_version(delta, true);
    }

    /// As [`Self::apply_delta`]. Without `records_undo`, the caller must truncate all earlier
    /// versions before the next lookup.
    pub(crate) fn advance_version(&mut self, delta: &Delta, records_undo: bool) {
        assert_eq!(delta.version, self.version.get_next(), "deltas must be applied in order");
        let row_id_limit = self.get_row_id_limit(self.version);
        self.row_id_limits.push_back(row_id_limit);
        self.version = delta.version;
        let change = &delta.change;
        if delta.operation == Operation::Compaction {
            let [state, later_states @ ..] = &change.added_fragments[..] else { return };
            let successor = self.allocate_slot(&state.fragment, 1);
            for FragmentState { fragment, .. } in later_states {
                let first_row_id = fragment.row_ids.get_row_id(0).unwrap_or_default();
                let slot = self.allocate_slot(fragment, 1);
                self.later_outputs.entry(successor).or_default().push((first_row_id, slot));
            }
            for fragment_id in &change.removed_fragment_ids {
                if let Some(&slot) = self.slots_by_fragment.get(fragment_id)
                    && self.get_slot(slot).reference_count > 0
                {
                    self.get_slot_mut(slot).successor = Some(successor);
                }
            }
            return;
        }
        change.deleted_rows.iter().for_each(|row| self.delete_row(row.row_id, records_undo));
        change.removed_fragment_ids.iter().for_each(|&id| self.remove_fragment(id, records_undo));
        for state in &change.added_fragments {
            if !self.slots_by_fragment.contains_key(&state.fragment.id) {
                self.add_fragment(state, row_id_limit, records_undo);
            }
        }
    }

    /// Switches the rows at `offsets` of a compacted fragment from its sources to the fragment.
    /// Compactions must be processed in version order.
    pub fn move_rows(&mut self, fragment: &Fragment, offsets: Range<u32>) {
        let Some(&slot) = self.slots_by_fragment.get(&fragment.id) else { return };
        // Consecutive rows are inserted together, which keeps whole blocks in constant space.
        let mut run = (0..0, 0);
        for (offset, row_id) in fragment.row_ids.iter_offsets(offsets.clone()) {
            let Some(location) = self.head_locations.get_location(row_id) else { continue };
            if self.find_successor(location.slot, row_id) != Some(slot) {
                continue;
            }
            self.get_slot_mut(slot).reference_count += 1;
            self.remove_reference(location.slot);
            let (row_ids, first_offset) = &mut run;
            let run_length = (row_ids.end - row_ids.start) as u32;
            if row_ids.end == row_id.0 && *first_offset + run_length == offset {
                row_ids.end += 1;
            } else {
                let (row_ids, offset) =
                    std::mem::replace(&mut run, (row_id.0..row_id.0 + 1, offset));
                self.head_locations.insert_run(row_ids, Location { slot, offset });
            }
        }
        self.head_locations.insert_run(run.0, Location { slot, offset: run.1 });
        self.compress_blocks(fragment, slot, offsets);
    }

    /// Compresses the blocks that end within `offsets` of a large fragment, and have most of their rows there.
    fn compress_blocks(&mut self, fragment: &Fragment, slot: u32, offsets: Range<u32>) {
        const STEP: u32 = BLOCK_ROW_COUNT as u32 / 2;
        let row_ids = &fragment.row_ids;
        if fragment.physical_row_count < MIN_COMPRESSED_ROW_COUNT || !row_ids.is_sorted() {
            return;
        }
        let find_block = |offset| Some(row_ids.get_row_id(offset)?.0 / BLOCK_ROW_COUNT as u64);
        let end = offsets.end.min(fragment.physical_row_count);
        let (open_block, mut last_block) = (find_block(end), None);
        for offset in (offsets.start.saturating_sub(2 * STEP)..end).step_by(STEP as usize) {
            let block = find_block(offset);
            if let Some(number) = block.filter(|_| block != last_block && block != open_block) {
                self.head_locations.compress_block(RowId(number * BLOCK_ROW_COUNT as u64), slot);
            }
            last_block = block;
        }
    }

    /// Call it once for each compacted fragment, after [`Self::move_rows`] has covered all outputs of
    /// its compaction.
    pub fn finish_compaction(&mut self, fragment_id: FragmentId) {
        if let Some(&slot) = self.slots_by_fragment.get(&fragment_id) {
            self.later_outputs.remove(&slot);
            self.remove_reference(slot);
        }
    }

    pub fn find_fragment(&self, fragment_id: FragmentId) -> Option<&Arc<Fragment>> {
        Some(&self.get_slot(*self.slots_by_fragment.get(&fragment_id)?).fragment)
    }

    /// The fragments of the head, and those that only older versions read.
    pub fn iter_pages(&self) -> impl Iterator<Item = FragmentPages> {
        self.slots.iter().flatten().map(Slot::get_pages)
    }

    pub(crate) fn find_pages(&self, fragment_id: FragmentId) -> Option<FragmentPages> {
        Some(self.get_slot(*self.slots_by_fragment.get(&fragment_id)?).get_pages())
    }

    /// Those of a fragment's `offsets` that a retained version reads.
    pub fn list_read_offsets(&self, fragment: &Fragment, offsets: Range<u32>) -> Vec<u32> {
        let Some(&slot) = self.slots_by_fragment.get(&fragment.id) else { return Vec::new() };
        // The undo log is much larger than the CPU's caches.
        let has_old_rows = self.get_slot(slot).has_replaced_rows;
        let is_read = |&(offset, row_id): &(u32, RowId)| {
            let location = Location { slot, offset };
            self.head_locations.get_location(row_id) == Some(location)
                || has_old_rows && self.iter_locations(row_id, Version(0)).any(|it| it == location)
        };
        fragment.row_ids.iter_offsets(offsets).filter(is_read).map(|row| row.0).collect()
    }

    /// Forgets a compacted source at once if no version reads it, and then returns true.
    pub(crate) fn retire_fragment(&mut self, fragment_id: FragmentId) -> bool {
        let Some(&index) = self.slots_by_fragment.get(&fragment_id) else { return false };
        let slot = self.get_slot(index);
        let is_freed = slot.reference_count == 0 && slot.is_freed_on_retirement();
        if is_freed {
            self.free_slot(index);
        }
        is_freed
    }

    pub fn has_prunable_fragment(&self) -> bool {
        !self.prunable_fragment_ids.is_empty()
    }

    pub(crate) fn take_prunable_fragment(&mut self) -> Option<FragmentPages> {
        let index = self.slots_by_fragment[&self.prunable_fragment_ids.pop_first()?];
        self.get_slot_mut(index).expired_row_count = 0;
        Some(self.get_slot(index).get_pages())
    }

    /// Forgets the versions before `oldest_version`, and returns the fragments that only they read.
    pub fn truncate_before(&mut self, oldest_version: Version) -> Vec<FragmentPages> {
        let oldest_version = oldest_version.clamp(self.get_oldest_version(), self.version);
        self.row_id_limits.drain(..(oldest_version.0 - self.get_oldest_version().0) as usize);
        self.undo_log.truncate_before(oldest_version, |location| {
            let Some(slot) = location.and_then(|it| self.slots[it.slot as usize].as_mut()) else {
                return;
            };
            self.prunable_fragment_ids.extend(slot.expire_row());
        });
        let mut released_fragments = Vec::new();
        while let Some((_, index)) =
            self.unreferenced_slots.pop_front_if(|entry| entry.0 <= oldest_version)
        {
            released_fragments.push(self.free_slot(index).get_pages());
        }
        if self.row_id_limits.len() < self.row_id_limits.capacity() / 4 {
            self.row_id_limits.shrink_to_fit();
            self.unreferenced_slots.shrink_to_fit();
        }
        released_fragments
    }

    /// Without the fragments of the head, which the table's state holds too.
    pub fn get_size_bytes(&self) -> usize {
        self.head_locations.get_size_bytes()
            + self.get_history_bytes()
            + self.slots.capacity() * size_of::<Option<Slot>>()
            + self.slots_by_fragment.capacity() * size_of::<(FragmentId, u32)>()
    }

    /// The part of [`Self::get_size_bytes`] that only past versions need.
    pub fn get_history_bytes(&self) -> usize {
        self.undo_log.get_size_bytes()
            + self.row_id_limits.capacity() * size_of::<u64>()
            + self.unreferenced_slots.capacity() * size_of::<(Version, u32)>()
            + self.unreferenced_slots.len() * FRAGMENT_BYTES
    }

    #[inline]
    fn get_slot(&self, slot: u32) -> &Slot {
        self.slots[slot as usize].as_ref().expect("a referenced slot is allocated")
    }

    fn get_slot_mut(&mut self, slot: u32) -> &mut Slot {
        self.slots[slot as usize].as_mut().expect("a referenced slot is allocated")
    }

    /// The slot into which the row `row_id` of `slot` was compacted.
    fn find_successor(&self, slot: u32, row_id: RowId) -> Option<u32> {
        let first_slot = self.get_slot(slot).successor?;
        let outputs = self.later_outputs.get(&first_slot).map_or(&[][..], Vec::as_slice);
        let reached_outputs = &outputs[..outputs.partition_point(|output| output.0 <= row_id)];
        Some(reached_outputs.last().map_or(first_slot, |output| output.1))
    }

    fn find_final_slot(&self, mut slot: u32, row_id: RowId) -> u32 {
        while let Some(successor) = self.find_successor(slot, row_id) {
            slot = successor;
        }
        slot
    }

    fn allocate_slot(&mut self, fragment: &Arc<Fragment>, reference_count: u32) -> u32 {
        let index = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() as u32 - 1
        });
        self.slots[index as usize] = Some(Slot {
            layout: PageLayout::for_fragment(
                self.table_id,
                self.page_keys.get_layout_hash(),
                fragment,
            ),
            is_assembled: self.page_keys.is_assembled(fragment),
            reference_count,
            fragment: fragment.clone(),
            created_version: self.version,
            successor: None,
            has_replaced_rows: false,
            expired_row_count: 0,
        });
        self.slots_by_fragment.insert(fragment.id, index);
        index
    }

    fn free_slot(&mut self, index: u32) -> Slot {
        let slot = self.slots[index as usize].take().expect("a slot is released once");
        self.slots_by_fragment.remove(&slot.fragment.id);
        self.prunable_fragment_ids.remove(&slot.fragment.id);
        self.free_slots.push(index);
        slot
    }

    fn remove_reference(&mut self, index: u32) {
        let slot = self.get_slot_mut(index);
        slot.reference_count -= 1;
        if slot.reference_count == 0 && !slot.is_freed_on_retirement() {
            self.unreferenced_slots.push_back((self.version, index));
        }
    }

    fn delete_row(&mut self, row_id: RowId, records_undo: bool) {
        if let Some(location) = self.head_locations.remove_row(row_id) {
            if records_undo {
                self.undo_log.record_change(row_id, self.version, Some(location));
            } else {
                let prunable_id = self.get_slot_mut(location.slot).expire_row();
                self.prunable_fragment_ids.extend(prunable_id);
            }
            self.get_slot_mut(location.slot).has_replaced_rows = true;
            self.remove_reference(location.slot);
            self.live_row_count -= 1;
        }
    }

    fn remove_fragment(&mut self, fragment_id: FragmentId, records_undo: bool) {
        let Some(&slot) = self.slots_by_fragment.get(&fragment_id) else { return };
        let fragment = self.get_slot(slot).fragment.clone();
        for row_id in fragment.row_ids.iter() {
            let location = self.head_locations.get_location(row_id);
            if location.is_some_and(|location| self.find_final_slot(location.slot, row_id) == slot)
            {
                self.delete_row(row_id, records_undo);
            }
        }
    }

    /// Row ids below `parent_row_id_limit` may have existed before, and get undo entries.
    fn add_fragment(
        &mut self,
        state: &FragmentState,
        parent_row_id_limit: u64,
        records_undo: bool,
    ) {
        let row_count = state.get_live_row_count();
        let slot = self.allocate_slot(&state.fragment, row_count + 1);
        self.remove_reference(slot);
        self.live_row_count += u64::from(row_count);
        let mut deleted_offsets =
            state.deletions.iter().flat_map(|deletions| &deletions.offsets).peekable();
        let mut offset = 0;
        for row_ids in state.fragment.row_ids.iter_ranges() {
            let old_row_ids = row_ids.start..row_ids.end.min(parent_row_id_limit);
            for (row_id, _) in old_row_ids.zip(offset..).filter(|row| !state.is_deleted(row.1)) {
                self.delete_row(RowId(row_id), records_undo);
                if records_undo {
                    self.undo_log.record_change(RowId(row_id), self.version, None);
                }
            }
            let row_id_limit = self.row_id_limits.back_mut().expect("the head is retained");
            *row_id_limit = row_ids.end.max(*row_id_limit);
            let end_offset = offset + (row_ids.end - row_ids.start) as u32;
            let deleted_row_ids =
                std::iter::from_fn(|| deleted_offsets.next_if(|&next| next < end_offset)).map(
                    |deleted_offset| RowId(row_ids.start + u64::from(deleted_offset - offset)),
                );
            let first_location = Location { slot, offset };
            self.head_locations.insert_run_except(row_ids.clone(), first_location, deleted_row_ids);
            offset = end_offset;
        }
        self.compress_blocks(&state.fragment, slot, 0..offset);
    }
}
