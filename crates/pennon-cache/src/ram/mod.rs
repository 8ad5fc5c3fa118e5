//! The RAM tier: entries are copied into large segments that the tier maps itself, so that the
//! resident memory equals the accounted memory whatever the sizes of the entries.

mod index;
mod log;
mod segment;

use std::sync::atomic::{AtomicU16, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use pennon_core::{Result, error};

use self::index::{Index, IndexWriter};
use self::log::Log;
pub(crate) use self::segment::EntryId;
use self::segment::{Entry, Segment, SegmentPool, compute_entry_bytes};
use crate::disk::DiskTier;
use crate::policy::{EntryUsage, Queue, USABLE_SHARE};
use crate::threads::ThreadSupervisor;
use crate::{Admission, CacheStatistics, Extent, ExtentKey};

/// The index has one slot, and the ghost table one fingerprint, for this many bytes of budget.
const BYTES_PER_SLOT: usize = 1024;
const BYTES_PER_GHOST: usize = 4096;
/// The background thread keeps this many segments free, so that an insert rarely reclaims one.
const FREE_SEGMENT_COUNT: usize = 2;
/// However much is reserved, the tier keeps this many segments.
const MIN_SEGMENT_COUNT: usize = 8;
/// An insert that finds no room after reclaiming this many segments is dropped.
const MAX_RECLAIM_COUNT: usize = 64;
/// How long a reclaim waits for readers to release the segment of the previous one.
const RELEASE_TIMEOUT: Duration = Duration::from_millis(100);
/// A larger extent that is on the disk is never promoted whole: one hot record would keep it all.
const MAX_PROMOTED_EXTENT_BYTES: usize = 16 << 10;
/// The lookups whose cache misses overlap.
const LOOKUP_BATCH_SIZE: usize = 16;

pub(crate) struct RamTier {
    index: Arc<Index>,
    log: Mutex<Log>,
    pool: Arc<SegmentPool>,
    /// Fingerprints of entries that left probation without a hit. One that returns skips it.
    ghosts: Box<[AtomicU16]>,
    disk: Option<Arc<DiskTier>>,
    memory_bytes: usize,
    reclaim_signal: mpsc::SyncSender<()>,
    /// Held during a reclaim. It names the segment of the last one.
    reclaim_lock: Mutex<Weak<Segment>>,
    eviction_count: AtomicU64,
}

impl RamTier {
    pub fn new(
        memory_bytes: usize,
        disk: Option<Arc<DiskTier>>,
        threads: &ThreadSupervisor,
    ) -> Result<Arc<Self>> {
        let pool =
            SegmentPool::new((memory_bytes / 192).next_power_of_two().clamp(128 << 10, 32 << 20));
        // A segment of one entry has over a quarter of the standard size.
        let segment_count = 4 * (memory_bytes / pool.segment_bytes + 2 * MIN_SEGMENT_COUNT);
        let index = IndexWriter::new((memory_bytes / BYTES_PER_SLOT).max(4096), segment_count)
            .ok_or_else(|| {
                error!(InvalidInput, "cannot map the index for memory_bytes {memory_bytes}")
            })?;
        let (reclaim_signal, signals) = mpsc::sync_channel(1);
        let ghost_count = if disk.is_some() {
            memory_bytes / BYTES_PER_GHOST
        } else {
            memory_bytes / Extent::TARGET_BYTES * 4
        };
        let tier = Arc::new(Self {
            index: index.index.clone(),
            log: Mutex::new(Log::new(index, pool.clone(), segment_count)),
            pool,
            ghosts: (0..=ghost_count).map(|_| AtomicU16::new(0)).collect(),
            disk,
            memory_bytes,
            reclaim_signal,
            reclaim_lock: Mutex::default(),
            eviction_count: 0.into(),
        });
        tier.set_reserved_bytes(0);
        let weak_tier = Arc::downgrade(&tier);
        let reclaim_segments = move || {
            while let (Ok(()), Some(tier)) = (signals.recv(), weak_tier.upgrade()) {
                while !tier.pool.prepare_free_segments(tier.get_free_segment_target())
                    && tier.reclaim_segment()
                {}
            }
        };
        let thread = threads.spawn_thread("cache-reclaim", reclaim_segments);
        thread.map_err(|cause| error!(Internal, "cannot start the cache's thread: {cause}"))?;
        Ok(tier)
    }

    fn get_free_segment_target(&self) -> usize {
        // An idle cache holds no memory.
        if self.pool.get_mapped_bytes() == 0 { 0 } else { FREE_SEGMENT_COUNT }
    }

    /// The memory outside segments. The log lists each entry in 16 bytes, which is budgeted for
    /// entries of 4 KiB.
    fn get_overhead_bytes(&self) -> usize {
        self.index.get_size_bytes() + size_of_val(&*self.ghosts) + self.memory_bytes / 256
    }

    pub fn set_reserved_bytes(&self, reserved_bytes: usize) {
        // Survivors may exceed the limit by one segment, and a reader may hold their old one.
        let unavailable_bytes =
            reserved_bytes.saturating_add(self.get_overhead_bytes() + 2 * self.pool.segment_bytes);
        let limit_bytes = self.memory_bytes.saturating_sub(unavailable_bytes);
        self.pool.set_limit_bytes(limit_bytes.max(MIN_SEGMENT_COUNT * self.pool.segment_bytes));
        let _ = self.reclaim_signal.try_send(());
    }

    pub fn is_within_limit(&self) -> bool {
        self.pool.is_within_limit()
    }

    pub fn get_record(&self, key: ExtentKey, index: u32) -> Option<Bytes> {
        let whole = self.index.find_entry(EntryId::for_extent(key)).map(|entry| (entry, index));
        let single = || Some((self.index.find_entry(EntryId::for_record(key, index))?, 0));
        let (entry, position) = whole.or_else(single)?;
        entry.borrow_entry().record_hit();
        entry.into_record(position)
    }

    pub fn get_records(
        &self,
        requests: &[(ExtentKey, u32)],
        mut visit: impl FnMut(usize, Option<Bytes>),
    ) {
        for (batch_index, batch) in requests.chunks(LOOKUP_BATCH_SIZE).enumerate() {
            for &(key, index) in batch {
                self.index.prefetch_bucket(self.index.compute_hash(EntryId::for_extent(key)));
                if self.disk.is_some() {
                    self.index
                        .prefetch_bucket(self.index.compute_hash(EntryId::for_record(key, index)));
                }
            }
            for (offset, &(key, index)) in batch.iter().enumerate() {
                visit(batch_index * LOOKUP_BATCH_SIZE + offset, self.get_record(key, index));
            }
        }
    }

    #[inline]
    pub fn borrow_records<T>(
        &self,
        requests: &[(ExtentKey, u32)],
        read: impl FnOnce(&[&[u8]]) -> T,
    ) -> Option<T> {
        self.index.borrow_records(requests, self.disk.is_some(), read)
    }

    pub fn get_extent(&self, key: ExtentKey, is_hit: bool) -> Option<Extent> {
        let entry = self.index.find_entry(EntryId::for_extent(key))?;
        if is_hit {
            entry.borrow_entry().record_hit();
        }
        Some(entry.into_extent())
    }

    pub fn contains_extent(&self, key: ExtentKey) -> bool {
        self.index.find_entry(EntryId::for_extent(key)).is_some()
    }

    /// `offsets` start at 0 and end at the length of `data`. An entry that is also on the disk is
    /// skipped if there is no room, so that the caller does not wait for a reclaim.
    pub fn insert_entry(
        &self,
        id: EntryId,
        offsets: &[u32],
        data: &[u8],
        mut queue: Queue,
        is_on_disk: bool,
    ) {
        let size_bytes = compute_entry_bytes(offsets.len(), data.len());
        if size_bytes > self.pool.segment_bytes && size_bytes > self.pool.get_limit_bytes() / 4 {
            return;
        }
        let (ghost, fingerprint) = self.find_ghost(id);
        if queue == Queue::Probation && ghost.load(Relaxed) == fingerprint {
            queue = Queue::Main;
        }
        for _ in 0..MAX_RECLAIM_COUNT {
            let reserved = self.log.lock().reserve_entry(queue, size_bytes, false);
            if let Some((reservation, is_new_segment)) = reserved {
                let entry = reservation.write_entry(id, offsets, data, 0);
                self.log.lock().publish_entry(entry, None);
                if is_new_segment {
                    let _ = self.reclaim_signal.try_send(());
                }
                return;
            }
            if is_on_disk {
                let _ = self.reclaim_signal.try_send(());
                return;
            }
            self.reclaim_segment();
        }
        self.eviction_count.fetch_add(1, Relaxed);
    }

    pub fn remove_extent(&self, key: ExtentKey) {
        let mut log = self.log.lock();
        if let Some(entry) = self.index.find_entry(EntryId::for_extent(key)) {
            log.remove_entry(&entry);
        }
    }

    /// An entry with a hit survives the eviction of its segment.
    pub fn set_admission(&self, key: ExtentKey, admission: Admission) {
        if let Some(entry) = self.index.find_entry(EntryId::for_extent(key)) {
            entry.get_header().hit_count.store((admission == Admission::Normal).into(), Relaxed);
        }
    }

    pub fn demote_extent(&self, key: ExtentKey) {
        let mut log = self.log.lock();
        if let Some(entry) = self.index.find_entry(EntryId::for_extent(key)) {
            log.demote_entry(&entry);
        }
    }

    pub fn fill_statistics(&self, statistics: &mut CacheStatistics) {
        let spare_bytes = (FREE_SEGMENT_COUNT + 1) * self.pool.segment_bytes;
        statistics.memory_live_bytes = self.log.lock().live_bytes;
        statistics.memory_used_bytes +=
            (self.pool.get_mapped_bytes() + self.get_overhead_bytes()) as u64;
        statistics.memory_capacity_bytes =
            ((self.pool.get_limit_bytes() - spare_bytes) as f64 * USABLE_SHARE) as u64;
        statistics.memory_eviction_count = self.eviction_count.load(Relaxed);
    }

    fn find_ghost(&self, id: EntryId) -> (&AtomicU16, u16) {
        let hash = self.index.compute_hash(id);
        (&self.ghosts[(hash >> 16) as usize % self.ghosts.len()], (hash as u16).max(1))
    }

    fn is_promotable(&self, entry: &Entry) -> bool {
        let is_on_disk = |key| self.disk.as_ref().is_some_and(|disk| disk.contains_extent(key));
        entry.get_size_bytes() <= MAX_PROMOTED_EXTENT_BYTES
            || !entry.get_id().get_extent_key().is_some_and(is_on_disk)
    }

    /// Empties one segment, or waits for the thread that is doing so. Returns false if none can be reclaimed.
    fn reclaim_segment(&self) -> bool {
        // One thread reclaims at a time, so that copies exceed the limit by one segment.
        let Some(mut last_segment) = self.reclaim_lock.try_lock() else {
            drop(self.reclaim_lock.lock());
            return true;
        };
        // A preempted reader may still hold the last segment. Reclaiming more meanwhile would evict
        // and allocate without freeing anything. The caller then checks again whether it has room.
        if last_segment.strong_count() > 0 {
            let deadline = Instant::now() + RELEASE_TIMEOUT;
            while last_segment.strong_count() > 0 && Instant::now() < deadline {
                std::thread::sleep(Duration::from_micros(100));
            }
            *last_segment = Weak::new();
            return true;
        }
        let Some((victim, entries, segment)) = self.log.lock().start_reclaim() else {
            return false;
        };
        *last_segment = segment;
        let describe_entry = |entry: Entry| {
            let header = entry.get_header();
            let usage = EntryUsage {
                size_bytes: entry.get_size_bytes() as u64,
                hit_count: if self.is_promotable(&entry) {
                    header.hit_count.load(Relaxed)
                } else {
                    0
                },
                // Removed entries are demoted too.
                is_demoted: header.is_demoted.load(Relaxed),
            };
            (entry, usage)
        };
        let (survivors, dropped) =
            victim.partition_entries(entries.into_iter().map(describe_entry).collect());
        for entry in &survivors {
            let reserved = self.log.lock().reserve_entry(
                victim.get_survivor_queue(),
                entry.get_size_bytes(),
                true,
            );
            if let Some((reservation, _)) = reserved {
                let (offsets, data) = entry.get_contents();
                let hit_count = victim.age_hit_count(entry.get_header().hit_count.load(Relaxed));
                let copy = reservation.write_entry(entry.get_id(), offsets, data, hit_count);
                self.log.lock().publish_entry(copy, Some(entry));
            }
        }
        // A survivor is still in the index here only if it could not be copied.
        for entry in dropped.iter().chain(&survivors) {
            let is_demoted = entry.get_header().is_demoted.load(Relaxed);
            if self.log.lock().remove_entry(entry) && !is_demoted {
                self.eviction_count.fetch_add(1, Relaxed);
                if victim.segment.queue == Queue::Probation && self.is_promotable(entry) {
                    let (ghost, fingerprint) = self.find_ghost(entry.get_id());
                    ghost.store(fingerprint, Relaxed);
                }
            }
        }
        true
    }
}
