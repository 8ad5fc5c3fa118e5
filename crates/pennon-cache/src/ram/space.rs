//! The bookkeeping of the RAM tier: its entries, their order of eviction and the holes between them.
//! One mutex guards it, and no copy happens under it.
//!
//! Soundness: each byte of a segment is in exactly one of a hole, a [`Reservation`], an entry in
//! the index, or a freed range. A freed range becomes a hole only after its entry has left the
//! index, the segment was renewed there, and every reference to the segment has been dropped.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::sync::atomic::fence;
use std::time::Instant;

use foldhash::fast::RandomState;

use super::index::IndexWriter;
use super::segment::{Entry, Reservation, Segment};
use crate::Extent;
use crate::holes::Holes;
use crate::policy::{EvictionQueues, Position, Queue};

/// The share of the segments that entries may fill. The rest is holes.
const USABLE_SHARE: f64 = 0.94;
/// The segments' worth of large holes that inserts can fill before the reclaim thread has run.
const SPARE_SEGMENT_COUNT: usize = 2;
/// The memory of an entry's position in a hash table that is half full.
const POSITION_BYTES: usize = 2 * (size_of::<(u32, Position)>() + 1);

/// A segment's id in the upper half, and an offset in the lower.
type Address = u64;

fn get_address(segment_id: usize, offset: usize) -> Address {
    (segment_id as u64) << 32 | offset as u64
}

fn get_segment_id(address: Address) -> usize {
    (address >> 32) as usize
}

fn get_entry_range(entry: &Entry) -> Range<Address> {
    let address = get_address(entry.get_segment_id(), entry.get_offset());
    address..address + entry.get_size_bytes() as u64
}

fn sum_sizes(ranges: &[Range<Address>]) -> usize {
    ranges.iter().map(|range| (range.end - range.start) as usize).sum()
}

struct SegmentState {
    segment: Arc<Segment>,
    /// By offset, the entries that are in the index.
    positions: HashMap<u32, Position, RandomState>,
    entry_bytes: usize,
    /// Ranges that readers may still find.
    freed_ranges: Vec<Range<Address>>,
    /// Ranges that only earlier readers hold, and since when.
    draining: Option<(Vec<Range<Address>>, Instant)>,
    /// It holds one large entry, and is unmapped with it.
    is_dedicated: bool,
}

pub(super) struct Space {
    pub index: IndexWriter,
    /// By segment id.
    segments: Vec<Option<SegmentState>>,
    holes: Holes,
    pub queues: EvictionQueues<Address>,
    segment_bytes: usize,
    /// The limit on the bytes of all segments.
    pub limit_bytes: usize,
    /// The bytes of freed ranges that are not yet draining.
    pub freed_bytes: usize,
    pub draining_bytes: usize,
    /// The bytes inserted since the reclaim thread was last signalled.
    unreported_bytes: usize,
}

impl Space {
    pub fn new(index: IndexWriter, segment_bytes: usize, segment_count: usize) -> Self {
        Self {
            index,
            segments: (0..segment_count).map(|_| None).collect(),
            holes: Holes::default(),
            queues: EvictionQueues::new(),
            segment_bytes,
            limit_bytes: 0,
            freed_bytes: 0,
            draining_bytes: 0,
            unreported_bytes: 0,
        }
    }

    /// Entries are evicted above this size.
    pub fn get_capacity_bytes(&self) -> u64 {
        ((self.limit_bytes - SPARE_SEGMENT_COUNT * self.segment_bytes) as f64 * USABLE_SHARE) as u64
    }

    pub fn get_excess_bytes(&self) -> u64 {
        self.queues.get_total_bytes().saturating_sub(self.get_capacity_bytes())
    }

    pub fn get_bookkeeping_bytes(&self) -> usize {
        self.queues.count_entries() * (EvictionQueues::<Address>::ENTRY_BYTES + POSITION_BYTES)
            + self.holes.count_holes() * Holes::HOLE_BYTES
    }

    /// A larger entry gets a dedicated segment.
    pub fn get_max_shared_bytes(&self) -> usize {
        self.segment_bytes / 4
    }

    /// A hole that takes an extent of the usual size.
    fn get_large_hole_bytes(&self) -> u64 {
        self.get_max_shared_bytes().min(Extent::TARGET_BYTES / 16 * 17) as u64
    }

    /// How many bytes of large holes are missing for a burst of inserts.
    pub fn get_shortage_bytes(&self) -> usize {
        let mut shortage_bytes = SPARE_SEGMENT_COUNT * self.segment_bytes;
        for hole in self.holes.iter_holes(self.get_large_hole_bytes()) {
            shortage_bytes = shortage_bytes.saturating_sub((hole.end - hole.start) as usize);
            if shortage_bytes == 0 {
                break;
            }
        }
        shortage_bytes
    }

    /// Counts an insert, and returns true after each eighth of a segment.
    pub fn is_reclaim_due(&mut self, inserted_bytes: usize) -> bool {
        self.unreported_bytes += inserted_bytes;
        let is_due = self.unreported_bytes >= self.segment_bytes / 8;
        if is_due {
            self.unreported_bytes = 0;
        }
        is_due
    }

    pub fn has_hole(&self, size_bytes: usize) -> bool {
        self.holes.iter_holes(size_bytes as u64).next().is_some()
    }

    pub fn find_unused_segment_id(&self) -> Option<usize> {
        self.segments.iter().position(Option::is_none)
    }

    /// Adds a segment of the standard size as one hole.
    pub fn add_shared_segment(&mut self, segment: Arc<Segment>) {
        let start = get_address(segment.id, 0);
        self.holes.free_range(start..start + segment.get_size_bytes() as u64);
        self.add_segment(segment, false);
    }

    pub fn add_dedicated_segment(&mut self, segment: Arc<Segment>, bytes: usize) -> Reservation {
        self.add_segment(segment.clone(), true);
        // SAFETY: the segment is new, and has no holes.
        unsafe { Reservation::new(segment, 0, bytes) }
    }

    fn add_segment(&mut self, segment: Arc<Segment>, is_dedicated: bool) {
        self.index.add_segment(segment.clone());
        let id = segment.id;
        self.segments[id] = Some(SegmentState {
            segment,
            positions: HashMap::default(),
            entry_bytes: 0,
            freed_ranges: Vec::new(),
            draining: None,
            is_dedicated,
        });
    }

    /// Takes the best-fitting hole. The caller must publish the written entry.
    pub fn reserve_entry(&mut self, size_bytes: usize) -> Option<Reservation> {
        let address = self.holes.allocate_range(size_bytes as u64, 0)?.start;
        let segment = self.get_state(get_segment_id(address)).segment.clone();
        // SAFETY: the range was a hole: see the module.
        Some(unsafe { Reservation::new(segment, address as u32 as usize, size_bytes) })
    }

    /// Returns whether the entry displaced one with another id from the index.
    pub fn publish_entry(&mut self, entry: &Entry, queue: Queue) -> bool {
        let position = self.queues.create_position(queue, entry.get_size_bytes() as u64);
        let replaced = self.index.insert_entry(entry);
        if let Some(replaced) = &replaced {
            self.account_removal(replaced);
            // A pruned extent is as popular as before, unless it has moved to a lower queue.
            if queue == Queue::Main && replaced.get_id() == entry.get_id() {
                let hit_count = replaced.get_header().hit_count.load(Relaxed);
                entry.get_header().hit_count.fetch_max(hit_count, Relaxed);
            }
        }
        self.account_insertion(entry, position);
        replaced.is_some_and(|replaced| replaced.get_id() != entry.get_id())
    }

    /// Replaces `original` by `copy`, at the same position, unless it has been removed.
    pub fn publish_copy(&mut self, copy: &Entry, original: &Entry) {
        let Some(position) = self.find_position(original) else { return self.free_entry(copy) };
        self.index.insert_entry(copy);
        self.account_removal(original);
        self.account_insertion(copy, position);
    }

    pub fn remove_entry(&mut self, entry: &Entry) {
        if self.index.remove_entry(entry) {
            self.account_removal(entry);
        }
    }

    /// `None` if the entry has left the index.
    pub fn find_position(&self, entry: &Entry) -> Option<Position> {
        let state = self.segments[entry.get_segment_id()].as_ref()?;
        let position = state.positions.get(&(entry.get_offset() as u32))?;
        entry.is_in(&state.segment).then_some(*position)
    }

    /// Moves the entry from `old_position` to the end of `queue`.
    pub fn requeue_entry(&mut self, entry: &Entry, old_position: Position, queue: Queue) {
        let (range, position) = (get_entry_range(entry), self.queues.create_position(queue, 0));
        self.queues.remove_entry(old_position, range.end - range.start);
        self.queues.insert_entry(position, range.start, range.end - range.start);
        self.get_state(entry.get_segment_id()).positions.insert(range.start as u32, position);
    }

    /// Evicts the next victim, or moves it if it was hit. Returns it with its queue and hit count,
    /// and whether it was evicted.
    pub fn process_victim(&mut self, is_lowest_tier: bool) -> Option<(Entry, Queue, u8, bool)> {
        let (position, address) =
            self.queues.find_victim(self.get_capacity_bytes(), is_lowest_tier)?;
        let (entry, queue) = (self.get_entry(address), position.get_queue());
        let hit_count = entry.get_header().hit_count.load(Relaxed);
        let successor = queue.get_successor(hit_count);
        match successor {
            Some((queue, hit_count)) => {
                entry.get_header().hit_count.store(hit_count, Relaxed);
                self.requeue_entry(&entry, position, queue);
            }
            None => self.remove_entry(&entry),
        }
        Some((entry, queue, hit_count, successor.is_none()))
    }

    /// Ends the period of the oldest active entry. Returns false if none is left up to `end`.
    pub fn age_entry(&mut self, end: Position) -> bool {
        let Some((position, address)) = self.queues.find_oldest_entry(end) else { return false };
        let entry = self.get_entry(address);
        let queue = Queue::select_aged_queue(entry.get_header().hit_count.swap(0, Relaxed));
        self.requeue_entry(&entry, position, queue);
        true
    }

    /// Hides the freed ranges from new readers.
    pub fn start_draining(&mut self) {
        let mut ids = Vec::new();
        for state in self.segments.iter_mut().flatten() {
            if state.draining.is_none() && !state.freed_ranges.is_empty() {
                let size_bytes = sum_sizes(&state.freed_ranges);
                self.freed_bytes -= size_bytes;
                self.draining_bytes += size_bytes;
                state.draining = Some((std::mem::take(&mut state.freed_ranges), Instant::now()));
                ids.push(state.segment.id);
            }
        }
        if !ids.is_empty() {
            self.index.renew_segments(&ids);
        }
    }

    /// Turns the draining ranges of one segment without readers into holes, if there is one.
    pub fn release_drained_ranges(&mut self) -> bool {
        // This struct and the index each hold one reference.
        let is_drained = |state: &&mut SegmentState| {
            state.draining.is_some() && Arc::strong_count(&state.segment) == 2
        };
        let state = self.segments.iter_mut().flatten().find(is_drained);
        let Some((ranges, _)) = state.and_then(|state| state.draining.take()) else { return false };
        fence(Acquire);
        self.draining_bytes -= sum_sizes(&ranges);
        ranges.into_iter().for_each(|range| self.holes.free_range(range));
        true
    }

    /// When the newest draining ranges were hidden.
    pub fn get_last_drain_start(&self) -> Option<Instant> {
        self.segments.iter().flatten().filter_map(|state| Some(state.draining.as_ref()?.1)).max()
    }

    /// Returns a segment that is one hole. The caller drops it outside the lock.
    pub fn retire_empty_segment(&mut self) -> Option<Arc<Segment>> {
        let hole = self.holes.allocate_range(self.segment_bytes as u64, 0)?;
        Some(self.retire_segment(get_segment_id(hole.start)))
    }

    /// Chooses the segment whose evacuation yields the most large holes or, to shrink the tier,
    /// the sparsest one whose entries fit elsewhere. Its holes take no entries until its ranges
    /// have drained. Returns its entries.
    pub fn start_evacuation(&mut self, is_shrinking: bool) -> Option<Vec<Entry>> {
        let mut large_hole_bytes = vec![0; self.segments.len()];
        for hole in self.holes.iter_holes(self.get_large_hole_bytes()) {
            large_hole_bytes[get_segment_id(hole.start)] += (hole.end - hole.start) as usize;
        }
        let total_hole_bytes: usize = large_hole_bytes.iter().sum();
        let compute_gain = |state: &SegmentState| {
            let own_hole_bytes = large_hole_bytes[state.segment.id];
            let is_fitting = state.entry_bytes <= total_hole_bytes - own_hole_bytes;
            // The copies leave a tail of about one entry unused.
            let lost_bytes = if is_shrinking && is_fitting {
                0
            } else {
                own_hole_bytes + state.entry_bytes.checked_div(state.positions.len())?
            };
            let gain = (self.segment_bytes - state.entry_bytes).checked_sub(lost_bytes)?;
            (gain > self.segment_bytes / 32).then_some((gain, state.segment.id))
        };
        let is_candidate = |state: &&SegmentState| {
            !state.is_dedicated && state.draining.is_none() && !state.positions.is_empty()
        };
        let candidates = self.segments.iter().flatten().filter(is_candidate);
        let (_, id) = candidates.filter_map(compute_gain).max()?;
        let holes = self.holes.take_holes(get_address(id, 0)..get_address(id + 1, 0));
        self.freed_bytes += sum_sizes(&holes);
        let state = self.get_state(id);
        state.freed_ranges.extend(holes);
        let offsets: Vec<u32> = state.positions.keys().copied().collect();
        let get_entry = |offset| self.get_entry(get_address(id, offset as usize));
        Some(offsets.into_iter().map(get_entry).collect())
    }

    /// The entries of one segment. `None` if no segment can have the id.
    pub fn list_entry_ids(&mut self, segment_id: usize) -> Option<Vec<super::EntryId>> {
        let state = self.segments.get(segment_id)?.as_ref();
        let offsets = Vec::from_iter(state.into_iter().flat_map(|it| it.positions.keys().copied()));
        let get_id = |offset| self.get_entry(get_address(segment_id, offset as usize)).get_id();
        Some(offsets.into_iter().map(get_id).collect())
    }

    /// `address` must come from the queues or from a segment's positions.
    fn get_entry(&mut self, address: Address) -> Entry {
        let segment = self.get_state(get_segment_id(address)).segment.clone();
        // SAFETY: both hold the addresses of published entries only.
        unsafe { Entry::from_offset(segment, address as u32 as usize) }
    }

    fn account_insertion(&mut self, entry: &Entry, position: Position) {
        let range = get_entry_range(entry);
        self.queues.insert_entry(position, range.start, range.end - range.start);
        let state = self.get_state(entry.get_segment_id());
        state.positions.insert(range.start as u32, position);
        state.entry_bytes += entry.get_size_bytes();
    }

    fn account_removal(&mut self, entry: &Entry) {
        let state = self.get_state(entry.get_segment_id());
        let position = state.positions.remove(&(entry.get_offset() as u32));
        state.entry_bytes -= entry.get_size_bytes();
        if state.positions.len() * 4 < state.positions.capacity() {
            state.positions.shrink_to_fit();
        }
        let position = position.expect("an entry in the index has a position");
        self.queues.remove_entry(position, entry.get_size_bytes() as u64);
        self.free_entry(entry);
    }

    fn free_entry(&mut self, entry: &Entry) {
        let state = self.get_state(entry.get_segment_id());
        if state.is_dedicated {
            self.retire_segment(entry.get_segment_id());
        } else {
            state.freed_ranges.push(get_entry_range(entry));
            self.freed_bytes += entry.get_size_bytes();
        }
    }

    fn retire_segment(&mut self, id: usize) -> Arc<Segment> {
        assert!(self.index.try_retire_segment(id));
        self.segments[id].take().expect("a segment is retired once").segment
    }

    fn get_state(&mut self, id: usize) -> &mut SegmentState {
        self.segments[id].as_mut().expect("a segment with entries or holes is not retired")
    }
}
