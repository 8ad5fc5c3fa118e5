//! The thread that keeps room for inserts. It evicts down to the capacity, turns freed ranges into
//! holes, maps and unmaps segments, and copies entries only if the holes are too small.

use std::cmp::Reverse;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Weak, mpsc};
use std::time::{Duration, Instant};

use parking_lot::MutexGuard;

use super::RamTier;
use super::segment::{CountedMapping, Entry, Segment};
use super::space::Space;
use crate::policy::Queue;

/// How long the thread waits for the readers of freed ranges before it frees others.
const DRAIN_TIMEOUT: Duration = Duration::from_millis(100);
const DRAIN_POLL_INTERVAL: Duration = Duration::from_micros(200);
/// Nothing more is evicted for room while readers hold this part of the tier.
const MAX_DRAINING_DIVISOR: usize = 8;
/// After this many evacuations that gain no room and allow no insert, entries are evicted instead.
const MAX_FUTILE_EVACUATION_COUNT: usize = 8;

pub(super) fn run_reclaims(tier: Weak<RamTier>, signals: mpsc::Receiver<()>) {
    while let (Ok(()), Some(tier)) = (signals.recv(), tier.upgrade()) {
        let mut reclaim = Reclaim {
            tier: &tier,
            max_progress: None,
            futile_evacuation_count: 0,
            last_futile_eviction: None,
        };
        while reclaim.run_step() {
            tier.room_changed.notify_waiters();
        }
        tier.requested_bytes.store(0, Relaxed);
        tier.finished_reclaim_count.fetch_add(1, Relaxed);
        tier.room_changed.notify_waiters();
    }
}

struct Reclaim<'a> {
    tier: &'a RamTier,
    /// The bytes admitted, and the least room missing since then, before any evacuation.
    max_progress: Option<(u64, Reverse<usize>)>,
    futile_evacuation_count: usize,
    /// When an eviction for room last freed mostly ranges of segments that still had readers.
    last_futile_eviction: Option<Instant>,
}

impl Reclaim<'_> {
    /// Returns false once the tier has room, or nothing more can be done for it.
    fn run_step(&mut self) -> bool {
        let (tier, segment_bytes) = (self.tier, self.tier.segment_bytes);
        let excess_bytes = tier.space.lock().get_excess_bytes();
        self.evict_entries(excess_bytes.min(segment_bytes as u64));
        while tier.space.lock().release_drained_ranges() {}
        let mut space = tier.space.lock();
        let (requested_bytes, mapped_bytes) =
            (tier.requested_bytes.load(Relaxed), tier.mapped_bytes.load(Relaxed));
        let (dedicated_bytes, shared_bytes) = match requested_bytes > space.get_max_shared_bytes() {
            true => (requested_bytes, 0),
            false => (0, if space.has_hole(requested_bytes) { 0 } else { requested_bytes }),
        };
        let needed_bytes = mapped_bytes + dedicated_bytes;
        let overrun_bytes = needed_bytes.saturating_sub(space.limit_bytes);
        // An idle cache holds no memory.
        let shortage_bytes =
            if mapped_bytes == 0 { 0 } else { space.get_shortage_bytes() }.max(shared_bytes);
        let deficit_bytes = overrun_bytes + shortage_bytes;
        if deficit_bytes == 0 {
            if space.freed_bytes >= segment_bytes {
                space.start_draining();
            }
            return space.get_excess_bytes() > 0;
        }
        if overrun_bytes > 0
            && let Some(segment) = space.retire_empty_segment()
        {
            drop(space);
            drop(segment);
            return true;
        }
        let can_grow = needed_bytes + segment_bytes <= space.limit_bytes;
        // A trickle of freed ranges is not worth a wait, and must not keep the thread from the rest.
        let is_worth_draining = space.freed_bytes + space.draining_bytes >= segment_bytes / 4;
        if is_worth_draining {
            space.start_draining();
        }
        let wait_start = space.get_last_drain_start().max(self.last_futile_eviction);
        let is_draining =
            is_worth_draining && wait_start.is_some_and(|time| time.elapsed() < DRAIN_TIMEOUT);
        let is_pinned = space.draining_bytes > space.limit_bytes / MAX_DRAINING_DIVISOR;
        if is_draining && space.release_drained_ranges() {
            return true;
        } else if can_grow {
            return self.add_segment(space);
        }
        // Inserts keep adding a small excess, which must not keep the thread from an evacuation.
        let has_excess = space.get_excess_bytes() > segment_bytes as u64;
        drop(space);
        if has_excess {
            true
        } else if is_draining {
            std::thread::sleep(DRAIN_POLL_INTERVAL);
            true
        } else {
            !is_pinned
                && (self.evacuate_segment(deficit_bytes, overrun_bytes > 0)
                    || self.evict_for_room())
        }
    }

    /// Evicts below the capacity. While readers hold every segment that gains nothing, so the next
    /// step waits for them: without that wait, the whole tier would be evicted.
    fn evict_for_room(&mut self) -> bool {
        let tier = self.tier;
        let measure_blocked_bytes = || {
            let mut space = tier.space.lock();
            space.start_draining();
            space.freed_bytes
        };
        let blocked_bytes = measure_blocked_bytes();
        let has_evicted = self.evict_entries(tier.segment_bytes as u64 / 2);
        if measure_blocked_bytes() >= blocked_bytes + tier.segment_bytes / 4 {
            self.last_futile_eviction = Some(Instant::now());
        }
        has_evicted
    }

    /// The pages are touched here, so that no insert waits for the kernel to zero them.
    fn add_segment(&self, space: MutexGuard<Space>) -> bool {
        let tier = self.tier;
        let mapping = CountedMapping::new(tier.segment_bytes, tier.mapped_bytes.clone());
        drop(space);
        let Some(mut mapping) = mapping else { return false };
        mapping.touch_pages();
        let mut space = tier.space.lock();
        let id = space.find_unused_segment_id();
        id.map(|id| space.add_shared_segment(Segment::new(id, mapping))).is_some()
    }

    /// Returns false if the tier has no entries.
    fn evict_entries(&self, target_bytes: u64) -> bool {
        let (tier, mut evicted_bytes) = (self.tier, 0);
        while evicted_bytes < target_bytes {
            let victim = tier.space.lock().process_victim(tier.disk.is_none());
            let Some((entry, queue, hit_count, is_evicted)) = victim else { break };
            if let Some(disk) = tier.disk.as_ref().filter(|_| hit_count > 0) {
                disk.record_hit(entry.get_id().get_key());
            }
            if is_evicted {
                evicted_bytes += entry.get_size_bytes() as u64;
                tier.eviction_count.fetch_add((queue != Queue::Demoted).into(), Relaxed);
                if queue != Queue::Demoted {
                    let (key, size_bytes) =
                        (entry.get_id().get_key(), entry.get_size_bytes() as u64);
                    tier.recent_evictions.record_eviction(key, size_bytes, Instant::now());
                }
                if queue == Queue::Probation {
                    let (ghost, fingerprint) = tier.find_ghost(entry.get_id());
                    ghost.store(fingerprint, Relaxed);
                }
            }
        }
        evicted_bytes > 0
    }

    /// Moves the entries of one segment into the holes of others. Returns false if that is futile.
    fn evacuate_segment(&mut self, deficit_bytes: usize, is_shrinking: bool) -> bool {
        let tier = self.tier;
        let mut space = tier.space.lock();
        let progress = (space.queues.get_admitted_bytes(), Reverse(deficit_bytes));
        if Some(progress) > self.max_progress {
            (self.max_progress, self.futile_evacuation_count) = (Some(progress), 0);
        } else if self.futile_evacuation_count == MAX_FUTILE_EVACUATION_COUNT {
            return false;
        }
        self.futile_evacuation_count += 1;
        // One segment beyond the limit takes the entries that fit no hole. The evacuated one is
        // unmapped in exchange, which a reader could prevent.
        let mut may_add_segment =
            tier.mapped_bytes.load(Relaxed) <= space.limit_bytes || space.draining_bytes == 0;
        let Some(mut entries) = space.start_evacuation(is_shrinking) else { return false };
        drop(space);
        entries.sort_by_cached_key(|entry| Reverse(entry.get_size_bytes()));
        for entry in &entries {
            if !self.move_entry(entry)
                && std::mem::take(&mut may_add_segment)
                && self.add_segment(tier.space.lock())
            {
                self.move_entry(entry);
            }
        }
        true
    }

    /// Returns false if no hole fits.
    fn move_entry(&self, entry: &Entry) -> bool {
        let tier = self.tier;
        let reservation = tier.space.lock().reserve_entry(entry.get_size_bytes());
        let Some(reservation) = reservation else { return false };
        let ((offsets, data), hit_count) = (entry.get_contents(), &entry.get_header().hit_count);
        let copy = reservation.write_entry(entry.get_id(), offsets, data, hit_count.load(Relaxed));
        tier.space.lock().publish_copy(&copy, entry);
        tier.copied_bytes.fetch_add(entry.get_size_bytes() as u64, Relaxed);
        true
    }
}
