//! The bookkeeping of the RAM tier's segments. One mutex guards it, and no copy happens under it.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use super::index::IndexWriter;
use super::segment::{Entry, Reservation, Segment, SegmentPool};
use crate::policy::{Queue, SegmentUsage, Victim, choose_victim};

struct SegmentState {
    segment: Arc<Segment>,
    queue: Queue,
    sequence: u64,
    /// Every entry that was ever inserted.
    entries: Vec<Entry>,
    retained_bytes: u64,
    /// Reservations that are being written.
    writer_count: u32,
    is_open: bool,
    is_reclaiming: bool,
}

pub(super) struct Log {
    index: IndexWriter,
    pool: Arc<SegmentPool>,
    /// By segment id.
    segments: Vec<Option<SegmentState>>,
    /// For each queue, the segment that takes its entries.
    open_segment_ids: [Option<usize>; 3],
    next_sequence: u64,
    pub live_bytes: u64,
}

impl Log {
    pub fn new(index: IndexWriter, pool: Arc<SegmentPool>, segment_count: usize) -> Self {
        let segments = (0..segment_count).map(|_| None).collect();
        Self { index, pool, segments, open_segment_ids: [None; 3], next_sequence: 0, live_bytes: 0 }
    }

    /// The caller must pass the written entry to `publish_entry`. Also returns whether a segment
    /// was taken from the pool. A survivor's copy may exceed the limit, as its original is about to
    /// be freed, and new entries must not use that room.
    pub fn reserve_entry(
        &mut self,
        queue: Queue,
        size_bytes: usize,
        is_survivor: bool,
    ) -> Option<(Reservation, bool)> {
        if !is_survivor && self.pool.is_over_limit() {
            return None;
        }
        // An entry that would leave a long tail in a shared segment gets a segment of its own.
        let is_shared = size_bytes <= self.pool.segment_bytes / 4;
        if is_shared && let Some(id) = self.open_segment_ids[queue as usize] {
            let state = self.get_state(id);
            if let Some(reservation) = state.segment.reserve_entry(size_bytes) {
                state.writer_count += 1;
                return Some((reservation, false));
            }
            self.close_segment(id);
        }
        let id = self.segments.iter().position(Option::is_none)?;
        let segment_bytes =
            if is_shared { self.pool.segment_bytes } else { size_bytes.next_multiple_of(4096) };
        let segment = self.pool.allocate_segment(id, segment_bytes, is_survivor)?;
        let reservation = segment.reserve_entry(size_bytes)?;
        self.index.add_segment(segment.clone());
        self.next_sequence += 1;
        self.segments[id] = Some(SegmentState {
            segment,
            queue,
            sequence: self.next_sequence,
            entries: Vec::new(),
            retained_bytes: 0,
            writer_count: 1,
            is_open: is_shared,
            is_reclaiming: false,
        });
        if is_shared {
            self.open_segment_ids[queue as usize] = Some(id);
        }
        Some((reservation, true))
    }

    /// A copy of `original` is inserted only if the original is still in the index and retained.
    pub fn publish_entry(&mut self, entry: Entry, original: Option<&Entry>) {
        let id = entry.get_segment_id();
        let is_retained = |original: &Entry| {
            self.index.contains_entry(original) && !original.get_header().is_demoted.load(Relaxed)
        };
        if original.is_none_or(is_retained) {
            let (replaced, size_bytes) =
                (self.index.insert_entry(&entry), entry.get_size_bytes() as u64);
            self.live_bytes += size_bytes;
            let state = self.get_state(id);
            state.retained_bytes += size_bytes;
            state.entries.push(entry);
            if let Some(replaced) = replaced {
                self.account_removal(&replaced);
            }
        }
        self.get_state(id).writer_count -= 1;
        self.retire_if_empty(id);
    }

    pub fn remove_entry(&mut self, entry: &Entry) -> bool {
        let is_removed = self.index.remove_entry(entry);
        if is_removed {
            self.account_removal(entry);
        }
        is_removed
    }

    /// `entry` must be in the index.
    pub fn demote_entry(&mut self, entry: &Entry) {
        if !entry.get_header().is_demoted.swap(true, Relaxed) {
            self.get_state(entry.get_segment_id()).retained_bytes -= entry.get_size_bytes() as u64;
        }
    }

    /// Chooses a segment, and returns every entry that it ever held. It is retired when the caller
    /// has replaced or removed them all.
    pub fn start_reclaim(&mut self) -> Option<(Victim, Vec<Entry>, Weak<Segment>)> {
        let states =
            self.segments.iter().flatten().filter(|state| !(state.is_open || state.is_reclaiming));
        let victim = choose_victim(states.map(|state| SegmentUsage {
            id: state.segment.id,
            queue: state.queue,
            sequence: state.sequence,
            filled_bytes: state.segment.get_filled_bytes() as u64,
            retained_bytes: state.retained_bytes,
            // The log, the index and each listed entry hold a reference. A writer holds one more.
            is_pinned: state.writer_count > 0
                || Arc::strong_count(&state.segment) > 2 + state.entries.len(),
        }))?;
        let state = self.get_state(victim.segment.id);
        state.is_reclaiming = true;
        Some((victim, std::mem::take(&mut state.entries), Arc::downgrade(&state.segment)))
    }

    fn account_removal(&mut self, entry: &Entry) {
        self.demote_entry(entry);
        self.live_bytes -= entry.get_size_bytes() as u64;
        self.retire_if_empty(entry.get_segment_id());
    }

    fn close_segment(&mut self, id: usize) {
        let state = self.get_state(id);
        state.is_open = false;
        if state.queue == Queue::Scan {
            // The hits so far are those of the scan that loaded the entries.
            state.entries.iter().for_each(|entry| entry.get_header().hit_count.store(0, Relaxed));
        }
        let queue = state.queue;
        self.open_segment_ids[queue as usize] = None;
        self.retire_if_empty(id);
    }

    fn retire_if_empty(&mut self, id: usize) {
        let state = self.get_state(id);
        if !state.is_open && state.writer_count == 0 && self.index.try_retire_segment(id) {
            self.segments[id] = None;
        }
    }

    fn get_state(&mut self, id: usize) -> &mut SegmentState {
        self.segments[id].as_mut().expect("a segment with entries or writers is not retired")
    }
}
