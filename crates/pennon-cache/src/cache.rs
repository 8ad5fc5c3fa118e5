//! The cache's public operations.

mod admission;
mod erasure;
mod inserts;
mod loads;
mod promotion;
mod record_reads;

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use pennon_core::{Result, ensure, error};

use self::admission::AdmissionFilter;
use self::inserts::Revisions;
pub use self::loads::LoadKind;
use self::loads::{Load, LoadId};
use self::promotion::{Promotions, run_promotions};
pub use self::record_reads::{DiskRead, RecordLookup};
use crate::disk::{DiskTier, ReadPriority};
use crate::policy::Queue;
use crate::ram::{EntryId, RamTier};
use crate::recent_evictions::RecentEvictions;
use crate::threads::ThreadSupervisor;
use crate::{Admission, CacheConfig, CacheStatistics, DelayCounts, Extent, ExtentKey, Lookup};

const MAX_MEMORY_BYTES: u64 = 1 << 44;
/// How often the disk index's growth is taken from the RAM tier.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// An active extent that has no hit in one such period becomes optional.
const AGING_PERIOD: Duration = Duration::from_secs(300);
/// A tier is full once entries that no other node holds take this share of its capacity.
const MIN_FULL_SHARE: f64 = 0.85;

pub struct PageCache {
    ram: Arc<RamTier>,
    disk: Option<Arc<DiskTier>>,
    /// Otherwise the disk may evict what RAM has room for, so RAM does not rely on its copies.
    is_disk_larger: AtomicBool,
    admission_filter: AdmissionFilter,
    promotions: Promotions,
    threads: ThreadSupervisor,
    loads: Mutex<HashMap<LoadId, Load>>,
    revisions: Revisions,
    reserved_bytes: AtomicU64,
    load_count: AtomicU64,
    directory: std::path::PathBuf,
}

/// Ends when the cache is dropped.
async fn run_aging(cache: Weak<PageCache>) {
    loop {
        tokio::time::sleep(AGING_PERIOD).await;
        let Some(cache) = cache.upgrade() else { return };
        tokio::task::spawn_blocking(move || cache.age_active_extents()).await.ok();
    }
}

impl PageCache {
    /// Opens the cache, with what its disk tier held before.
    pub async fn open(config: CacheConfig) -> Result<Arc<Self>> {
        let memory_bytes = config.memory_bytes;
        ensure!(
            memory_bytes <= MAX_MEMORY_BYTES,
            InvalidInput,
            "memory_bytes {memory_bytes} exceeds {MAX_MEMORY_BYTES}"
        );
        let threads = ThreadSupervisor::default();
        let directory = config.directory.clone();
        let disk_threads = threads.clone();
        let disk =
            tokio::task::spawn_blocking(move || DiskTier::open(&config, &disk_threads)).await;
        let disk =
            disk.map_err(|cause| error!(Internal, "cannot open the disk tier: {cause}"))??;
        let ram = RamTier::new(memory_bytes as usize, disk.clone(), &threads)?;
        let (promotions, promoted_keys) = Promotions::new();
        let cache = Arc::new(Self {
            promotions,
            admission_filter: AdmissionFilter::new(if disk.is_some() { memory_bytes } else { 0 }),
            is_disk_larger: false.into(),
            ram,
            disk,
            threads,
            loads: Mutex::default(),
            revisions: Revisions::default(),
            reserved_bytes: 0.into(),
            load_count: 0.into(),
            directory,
        });
        cache.update_memory_limit();
        let weak_cache = Arc::downgrade(&cache);
        tokio::spawn(run_promotions(weak_cache.clone(), promoted_keys));
        tokio::spawn(run_aging(weak_cache.clone()));
        tokio::spawn(async move {
            while weak_cache.upgrade().map(|cache| cache.update_memory_limit()).is_some() {
                tokio::time::sleep(REFRESH_INTERVAL).await;
            }
        });
        Ok(cache)
    }

    /// Returns once one of the cache's threads has panicked. The caller must stop using the cache.
    pub async fn wait_for_failure(&self) -> pennon_core::Error {
        self.threads.wait_for_failure().await
    }

    /// Never waits. Prefer [`Self::get_records`] for several records.
    pub fn get_record(&self, key: ExtentKey, index: u32) -> Lookup {
        self.complete_lookup(key, self.ram.get_record(key, index))
    }

    /// Calls `visit` with the position and the result of each request, in order. The CPU cache
    /// misses of the lookups overlap.
    pub fn get_records(&self, requests: &[(ExtentKey, u32)], mut visit: impl FnMut(usize, Lookup)) {
        self.ram.get_records(requests, |position, record| {
            visit(position, self.complete_lookup(requests[position].0, record))
        });
    }

    /// Reads a whole extent from either tier, in the background. This does not count as a use for eviction.
    pub async fn get_extent(&self, key: ExtentKey) -> Option<Extent> {
        self.read_extent(key, ReadPriority::Background).await
    }

    /// As [`Self::get_extent`], but only from RAM while [`Self::is_disk_overloaded`]. Use it for a caller
    /// that has another source: an extent takes the disk as long as dozens of records.
    pub async fn get_extent_unless_overloaded(&self, key: ExtentKey) -> Option<Extent> {
        match self.is_disk_overloaded() {
            true => self.ram.get_extent(key, false),
            false => self.get_extent(key).await,
        }
    }

    /// Whether reads have queued for the disk for so long that more would only add delay.
    pub fn is_disk_overloaded(&self) -> bool {
        self.disk.as_ref().is_some_and(|disk| disk.is_overloaded())
    }

    /// Counts the waits of requests for the disk.
    pub fn get_read_delays(&self) -> DelayCounts {
        self.disk.as_ref().map(|disk| disk.get_read_delays()).unwrap_or_default()
    }

    /// Whether the disk has stopped completing reads or writes, so that the cache bypasses it.
    pub fn is_disk_stalled(&self) -> bool {
        self.disk.as_ref().is_some_and(|disk| disk.has_stalled_read() || disk.has_stalled_write())
    }

    /// Whether new extents will soon evict those that no other node holds.
    pub fn is_full(&self) -> bool {
        let only_copy_share = match &self.disk {
            Some(disk) => disk.get_only_copy_share(),
            None => self.ram.get_only_copy_share(),
        };
        only_copy_share >= MIN_FULL_SHARE
    }

    /// For about ten seconds, the disk evicts the extent after all unprotected ones of its queue,
    /// however often those are hit. With no disk tier, it counts one hit in RAM.
    pub fn protect_extent(&self, key: ExtentKey) {
        match &self.disk {
            Some(disk) => disk.protect_extent(key),
            None => drop(self.ram.get_record(key, 0)),
        }
    }

    /// Call it when a request needs an extent that is not cached.
    pub fn record_miss(&self, key: ExtentKey) {
        self.get_recent_evictions().record_miss(key, Instant::now());
    }

    /// The share of the last evicted extents that missed within seconds. It is near 1 while the
    /// data in use exceeds the cache.
    pub fn get_refault_share(&self) -> f64 {
        self.get_recent_evictions().get_refault_share()
    }

    /// Whether either tier holds the whole extent.
    pub fn contains(&self, key: ExtentKey) -> bool {
        self.ram.contains_extent(key) || self.is_on_disk(key)
    }

    /// The number of records of an extent that either tier holds whole. It reads none.
    pub fn get_record_count(&self, key: ExtentKey) -> Option<u32> {
        let count_on_disk = || self.disk.as_ref()?.get_record_count(key);
        self.ram.get_record_count(key).or_else(count_on_disk)
    }

    /// About the size of an extent that either tier holds whole. It reads none of it.
    pub fn get_extent_bytes(&self, key: ExtentKey) -> Option<u64> {
        let disk_bytes = self.disk.as_ref().and_then(|disk| disk.get_extent_bytes(key));
        disk_bytes.or_else(|| self.ram.get_extent_bytes(key))
    }

    /// Changes the eviction class of a cached extent, as when a second copy becomes the primary.
    pub fn set_admission(&self, key: ExtentKey, admission: Admission) {
        self.set_queue(key, admission.into());
    }

    /// As [`Self::set_admission`], but only for an extent that is unplaced, optional or active.
    /// Call it for those that the placement asks for.
    pub fn mark_placed(&self, key: ExtentKey, admission: Admission) {
        let disk_queue = self.disk.as_ref().and_then(|disk| disk.get_queue(key));
        if disk_queue.or_else(|| self.ram.get_queue(key)).is_some_and(Queue::is_unplaced) {
            self.set_admission(key, admission);
        }
    }

    /// Makes the active extents optional that had no hit since the last call. The cache calls it
    /// periodically. It blocks for a time that grows with their number.
    pub fn age_active_extents(&self) {
        self.ram.age_active_entries();
        self.disk.iter().for_each(|disk| disk.age_active_extents());
    }

    /// Marks the extent to be evicted before any other.
    pub fn demote(&self, key: ExtentKey) {
        self.set_queue(key, Queue::Demoted);
    }

    /// Call it once the owner has looked for every extent that it needs, as with [`Self::contains`].
    /// The others that the disk held before the restart then count as a scan's, until it asks for
    /// them. Returns their number.
    pub fn demote_orphans(&self) -> usize {
        self.disk.as_ref().map_or(0, |disk| disk.demote_orphans())
    }

    /// Frees the extent's space, and that of its single records in RAM.
    pub fn remove(&self, key: ExtentKey) {
        let mut revision = self.revisions.lock_revision(key);
        *revision += 1;
        let record_count = self.disk.as_ref().map_or(0, |disk| disk.remove_extent(key));
        self.ram.remove_entry(EntryId::for_extent(key));
        drop(revision);
        self.ram.remove_records(key, record_count);
    }

    /// Sets how much of `memory_bytes` the caller uses for other purposes. The cache shrinks to fit.
    pub fn set_reserved_bytes(&self, reserved_bytes: u64) {
        self.reserved_bytes.store(reserved_bytes, Relaxed);
        self.update_memory_limit();
    }

    /// Whether the RAM tier has shrunk to fit the last [`Self::set_reserved_bytes`].
    pub fn is_within_memory_limit(&self) -> bool {
        self.ram.is_within_limit()
    }

    /// Writes the queued extents and their index to the disk, so that a restart finds them.
    pub async fn flush(&self) {
        OptionFuture::from(self.disk.as_ref().map(|disk| disk.flush_writes())).await;
    }

    pub fn get_statistics(&self) -> CacheStatistics {
        let mut statistics =
            self.disk.as_ref().map(|disk| disk.get_statistics()).unwrap_or_default();
        self.ram.fill_statistics(&mut statistics);
        CacheStatistics { load_count: self.load_count.load(Relaxed), ..statistics }
    }

    fn set_queue(&self, key: ExtentKey, queue: Queue) {
        self.ram.set_queue(key, queue, self.is_disk_larger.load(Relaxed) && self.is_on_disk(key));
        self.disk.iter().for_each(|disk| disk.set_queue(key, queue));
    }

    fn get_recent_evictions(&self) -> &RecentEvictions {
        self.disk.as_ref().map_or(&self.ram.recent_evictions, |disk| disk.get_recent_evictions())
    }

    fn is_on_disk(&self, key: ExtentKey) -> bool {
        self.disk.as_ref().is_some_and(|disk| disk.contains_extent(key))
    }

    #[inline]
    fn complete_lookup(&self, key: ExtentKey, record: Option<Bytes>) -> Lookup {
        match record {
            Some(record) => Lookup::Hit(record),
            None if self.is_on_disk(key) => Lookup::OnDisk,
            None => Lookup::Miss,
        }
    }

    async fn read_extent(&self, key: ExtentKey, priority: ReadPriority) -> Option<Extent> {
        match self.ram.get_extent(key, priority == ReadPriority::Demand) {
            Some(extent) => Some(extent),
            None => self.disk.as_ref()?.read_extent(key, priority).await,
        }
    }

    fn update_memory_limit(&self) {
        let disk_tier_bytes = self
            .disk
            .as_ref()
            .map_or(0, |disk| disk.get_memory_bytes() + self.admission_filter.get_size_bytes());
        self.ram.set_reserved_bytes(
            self.reserved_bytes.load(Relaxed).saturating_add(disk_tier_bytes) as usize,
        );
        let disk_capacity_bytes = self.disk.as_ref().map_or(0, |disk| disk.get_capacity_bytes());
        self.is_disk_larger.store(disk_capacity_bytes >= self.ram.get_capacity_bytes(), Relaxed);
        self.admission_filter.has_free_memory.store(self.ram.has_free_room(), Relaxed);
        self.promotions.has_unused_room.store(self.ram.has_unused_room(), Relaxed);
    }
}
