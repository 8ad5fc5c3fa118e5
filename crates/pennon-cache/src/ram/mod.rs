//! The RAM tier: entries are copied into large segments that the tier maps itself, so that the
//! resident memory equals the accounted memory whatever the sizes of the entries.

mod index;
mod reclaim;
mod segment;
mod space;

use std::sync::atomic::{AtomicU16, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, mpsc};

use bytes::Bytes;
use parking_lot::Mutex;
use pennon_core::{Result, error};
use tokio::sync::Notify;

use self::index::{Index, IndexWriter};
pub(crate) use self::segment::EntryId;
use self::segment::{CountedMapping, Reservation, Segment, compute_entry_bytes};
use self::space::Space;
use crate::disk::DiskTier;
use crate::policy::Queue;
use crate::recent_evictions::RecentEvictions;
use crate::threads::ThreadSupervisor;
use crate::{CacheStatistics, Extent, ExtentKey};

/// The index has one slot, and the ghost table one fingerprint, for this many bytes of budget.
pub(crate) const BYTES_PER_SLOT: usize = 1024;
const BYTES_PER_GHOST: usize = 4096;
/// However much is reserved, the tier keeps this many segments.
const MIN_SEGMENT_COUNT: usize = 8;
/// A waiting insert is dropped if it has found no room after this many runs of the reclaim thread.
const MAX_RECLAIM_COUNT: u64 = 64;
/// A larger extent that is on the disk only fills unused RAM: one hot record would keep it all.
const MAX_PROMOTED_EXTENT_BYTES: usize = 16 << 10;
/// Leaves a margin for the entries that arrive before the next check.
const MAX_FREE_ROOM_UTILIZATION: f64 = 0.8;
/// The lookups whose cache misses overlap.
const LOOKUP_BATCH_SIZE: usize = 16;

pub(crate) struct RamTier {
    index: Arc<Index>,
    space: Mutex<Space>,
    segment_bytes: usize,
    /// All segments, for as long as any reader holds them.
    mapped_bytes: Arc<AtomicUsize>,
    /// Fingerprints of entries that left probation without a hit. One that returns skips it.
    ghosts: Box<[AtomicU16]>,
    pub recent_evictions: RecentEvictions,
    disk: Option<Arc<DiskTier>>,
    memory_bytes: usize,
    reclaim_signal: mpsc::SyncSender<()>,
    /// The largest entry for which an insert has found no room, until one as large has found some.
    requested_bytes: AtomicUsize,
    room_changed: Notify,
    finished_reclaim_count: AtomicU64,
    copied_bytes: AtomicU64,
    eviction_count: AtomicU64,
}

impl RamTier {
    pub fn new(
        memory_bytes: usize,
        disk: Option<Arc<DiskTier>>,
        threads: &ThreadSupervisor,
    ) -> Result<Arc<Self>> {
        let segment_bytes = (memory_bytes / 256).next_power_of_two().clamp(128 << 10, 32 << 20);
        // A segment of one entry has over a quarter of the standard size.
        let segment_count = 4 * (memory_bytes / segment_bytes + 2 * MIN_SEGMENT_COUNT);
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
            space: Mutex::new(Space::new(index, segment_bytes, segment_count)),
            segment_bytes,
            mapped_bytes: Arc::default(),
            ghosts: (0..=ghost_count).map(|_| AtomicU16::new(0)).collect(),
            recent_evictions: RecentEvictions::new(),
            disk,
            memory_bytes,
            reclaim_signal,
            requested_bytes: 0.into(),
            room_changed: Notify::new(),
            finished_reclaim_count: 0.into(),
            copied_bytes: 0.into(),
            eviction_count: 0.into(),
        });
        tier.set_reserved_bytes(0);
        let weak_tier = Arc::downgrade(&tier);
        let thread =
            threads.spawn_thread("cache-reclaim", || reclaim::run_reclaims(weak_tier, signals));
        thread.map_err(|cause| error!(Internal, "cannot start the cache's thread: {cause}"))?;
        Ok(tier)
    }

    /// The memory outside segments.
    fn get_overhead_bytes(&self, space: &Space) -> usize {
        self.index.get_size_bytes() + size_of_val(&*self.ghosts) + space.get_bookkeeping_bytes()
    }

    pub fn set_reserved_bytes(&self, reserved_bytes: usize) {
        let mut space = self.space.lock();
        // An evacuation may exceed the limit by one segment, and the bookkeeping may grow.
        let own_bytes = self.get_overhead_bytes(&space) + 2 * self.segment_bytes;
        let limit_bytes =
            self.memory_bytes.saturating_sub(reserved_bytes.saturating_add(own_bytes));
        space.limit_bytes = limit_bytes.max(MIN_SEGMENT_COUNT * self.segment_bytes);
        let _ = self.reclaim_signal.try_send(());
    }

    pub fn is_within_limit(&self) -> bool {
        self.mapped_bytes.load(Relaxed) <= self.space.lock().limit_bytes + self.segment_bytes
    }

    /// Whether a new entry would evict at most a duplicate of what the disk holds, and displace
    /// nothing from the index.
    pub fn has_free_room(&self) -> bool {
        let load_factor = self.space.lock().index.get_load_factor();
        self.get_only_copy_share().max(load_factor) < MAX_FREE_ROOM_UTILIZATION
    }

    pub fn get_capacity_bytes(&self) -> u64 {
        self.space.lock().get_capacity_bytes()
    }

    /// Whether a new entry would evict nothing that is live.
    pub fn has_unused_room(&self) -> bool {
        let space = self.space.lock();
        (space.queues.get_live_bytes() as f64)
            < MAX_FREE_ROOM_UTILIZATION * space.get_capacity_bytes() as f64
    }

    pub fn get_only_copy_share(&self) -> f64 {
        let space = self.space.lock();
        space.queues.get_only_copy_share(space.get_capacity_bytes())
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

    /// Calls `read` with a record for each request, and with the positions of those that are absent
    /// and therefore empty.
    #[inline]
    pub fn borrow_records<T>(
        &self,
        requests: &[(ExtentKey, u32)],
        read: impl FnOnce(&[&[u8]], &[usize]) -> T,
    ) -> T {
        self.index.borrow_records(requests, self.disk.is_some(), true, read)
    }

    /// Borrows records without counting hits. `None` if one is absent.
    pub fn peek_records<T>(
        &self,
        requests: &[(ExtentKey, u32)],
        read: impl FnOnce(&[&[u8]]) -> T,
    ) -> Option<T> {
        self.index.borrow_records(requests, true, false, |records, absent_positions| {
            absent_positions.is_empty().then(|| read(records))
        })
    }

    pub fn get_extent(&self, key: ExtentKey, is_hit: bool) -> Option<Extent> {
        let entry = self.index.find_entry(EntryId::for_extent(key))?;
        if is_hit {
            entry.borrow_entry().record_hit();
        }
        Some(entry.into_extent())
    }

    pub fn get_record_count(&self, key: ExtentKey) -> Option<u32> {
        Some(
            self.index
                .find_entry(EntryId::for_extent(key))?
                .get_contents()
                .0
                .len()
                .saturating_sub(1) as u32,
        )
    }

    pub fn get_extent_bytes(&self, key: ExtentKey) -> Option<u64> {
        Some(self.index.find_entry(EntryId::for_extent(key))?.get_size_bytes() as u64)
    }

    pub fn contains_extent(&self, key: ExtentKey) -> bool {
        self.index.find_entry(EntryId::for_extent(key)).is_some()
    }

    /// Never waits or reclaims: without room, the entry is dropped. `offsets` start at 0 and end at
    /// the length of `data`.
    pub fn insert_entry(
        &self,
        id: EntryId,
        offsets: &[u32],
        data: &[u8],
        queue: Queue,
        is_on_disk: bool,
    ) {
        if !self.try_insert_entry(id, offsets, data, queue, is_on_disk) {
            self.eviction_count.fetch_add(1, Relaxed);
        }
    }

    /// Inserts an entry that no disk holds, once the reclaim thread has made room.
    pub async fn insert_with_backpressure(&self, id: EntryId, extent: &Extent, queue: Queue) {
        let (offsets, data) = (extent.get_offsets(), extent.get_data());
        let max_reclaim_count = self.finished_reclaim_count.load(Relaxed) + MAX_RECLAIM_COUNT;
        while self.finished_reclaim_count.load(Relaxed) < max_reclaim_count {
            let room_changed = self.room_changed.notified();
            if self.try_insert_entry(id, offsets, data, queue, false) {
                return;
            }
            room_changed.await;
        }
        self.eviction_count.fetch_add(1, Relaxed);
    }

    /// Returns false if the entry belongs in RAM, and there is no room for it yet.
    fn try_insert_entry(
        &self,
        id: EntryId,
        offsets: &[u32],
        data: &[u8],
        queue: Queue,
        is_on_disk: bool,
    ) -> bool {
        if is_on_disk && queue == Queue::SecondCopy {
            return true;
        }
        let size_bytes = compute_entry_bytes(offsets.len(), data.len());
        let is_duplicate = is_on_disk && is_large_extent(id, size_bytes);
        let (ghost, fingerprint) = self.find_ghost(id);
        // The disk's queue decides whether the node keeps the extent.
        let queue = if is_on_disk && queue.is_unplaced() { Queue::Probation } else { queue };
        let queue = match queue {
            _ if is_duplicate => queue.min(Queue::SecondCopy),
            Queue::Unmerged | Queue::Main if is_on_disk => Queue::Probation,
            Queue::Probation if ghost.load(Relaxed) == fingerprint => Queue::Main,
            _ => queue,
        };
        let mut space = self.space.lock();
        let is_full = space.queues.sum_bytes(Queue::Bulk) + self.segment_bytes as u64
            > space.get_capacity_bytes();
        if is_duplicate && is_full || size_bytes > self.segment_bytes.max(space.limit_bytes / 4) {
            return true;
        }
        let Some(reservation) = self.reserve_entry(&mut space, size_bytes) else {
            self.requested_bytes.fetch_max(size_bytes, Relaxed);
            let _ = self.reclaim_signal.try_send(());
            return false;
        };
        drop(space);
        let entry = reservation.write_entry(id, offsets, data, 0);
        let mut space = self.space.lock();
        if space.publish_entry(&entry, queue) {
            self.eviction_count.fetch_add(1, Relaxed);
        }
        if self.requested_bytes.load(Relaxed) <= size_bytes {
            self.requested_bytes.store(0, Relaxed);
        }
        if space.is_reclaim_due(size_bytes) {
            let _ = self.reclaim_signal.try_send(());
        }
        true
    }

    /// Maps a segment only if the reclaim thread has fallen behind, or for a very large entry.
    fn reserve_entry(&self, space: &mut Space, size_bytes: usize) -> Option<Reservation> {
        let is_shared = size_bytes <= space.get_max_shared_bytes();
        if is_shared && let Some(reservation) = space.reserve_entry(size_bytes) {
            return Some(reservation);
        }
        let segment_bytes = if is_shared { self.segment_bytes } else { size_bytes };
        if self.mapped_bytes.load(Relaxed) + segment_bytes > space.limit_bytes {
            return None;
        }
        let mapping = CountedMapping::new(segment_bytes, self.mapped_bytes.clone())?;
        let segment = Segment::new(space.find_unused_segment_id()?, mapping);
        if is_shared {
            space.add_shared_segment(segment);
            space.reserve_entry(size_bytes)
        } else {
            Some(space.add_dedicated_segment(segment, size_bytes))
        }
    }

    /// It holds no lock during `visit`, and may miss an entry that is being moved.
    pub fn visit_entries(&self, visit: impl FnMut(EntryId)) {
        let list_ids = |segment_id| self.space.lock().list_entry_ids(segment_id);
        (0..).map_while(list_ids).flatten().for_each(visit);
    }

    pub fn remove_entry(&self, id: EntryId) {
        // The last reference to a dedicated segment unmaps it, so this one outlives the lock.
        let Some(_entry) = self.index.find_entry(id) else { return };
        let mut space = self.space.lock();
        // An evacuation may have moved the entry meanwhile.
        self.index.find_entry(id).iter().for_each(|entry| space.remove_entry(entry));
    }

    /// Removes the single records of an extent. Few exist, so the time is that of the index's misses.
    pub fn remove_records(&self, key: ExtentKey, record_count: u32) {
        for start in (0..record_count).step_by(LOOKUP_BATCH_SIZE) {
            let indexes = (start..record_count).take(LOOKUP_BATCH_SIZE);
            let ids = indexes.map(|index| EntryId::for_record(key, index));
            ids.clone().for_each(|id| self.index.prefetch_bucket(self.index.compute_hash(id)));
            ids.for_each(|id| self.remove_entry(id));
        }
    }

    pub fn get_queue(&self, key: ExtentKey) -> Option<Queue> {
        let entry = self.index.find_entry(EntryId::for_extent(key))?;
        Some(self.space.lock().find_position(&entry)?.get_queue())
    }

    pub fn age_active_entries(&self) {
        let end = self.space.lock().queues.get_end_position(Queue::Active);
        while self.space.lock().age_entry(end) {}
    }

    pub fn set_queue(&self, key: ExtentKey, mut queue: Queue, is_on_disk: bool) {
        let Some(entry) = self.index.find_entry(EntryId::for_extent(key)) else { return };
        if is_on_disk {
            let is_large = is_large_extent(entry.get_id(), entry.get_size_bytes());
            queue = queue.min(if is_large { Queue::SecondCopy } else { Queue::Probation });
        }
        let mut space = self.space.lock();
        // An evacuation may have moved the entry meanwhile.
        if let Some(entry) = self.index.find_entry(entry.get_id())
            && let Some(position) = space.find_position(&entry)
            && position.get_queue().differs_in_class(queue)
        {
            space.requeue_entry(&entry, position, queue);
        }
    }

    pub fn fill_statistics(&self, statistics: &mut CacheStatistics) {
        let space = self.space.lock();
        statistics.memory_live_bytes = space.queues.get_live_bytes();
        statistics.memory_used_bytes +=
            (self.mapped_bytes.load(Relaxed) + self.get_overhead_bytes(&space)) as u64;
        statistics.memory_capacity_bytes = space.get_capacity_bytes();
        statistics.memory_eviction_count = self.eviction_count.load(Relaxed);
        statistics.memory_copied_bytes = self.copied_bytes.load(Relaxed);
    }

    fn find_ghost(&self, id: EntryId) -> (&AtomicU16, u16) {
        let hash = self.index.compute_hash(id);
        (&self.ghosts[(hash >> 16) as usize % self.ghosts.len()], (hash as u16).max(1))
    }
}

fn is_large_extent(id: EntryId, size_bytes: usize) -> bool {
    id.is_whole_extent() && size_bytes > MAX_PROMOTED_EXTENT_BYTES
}
