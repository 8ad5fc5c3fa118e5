//! The disk tier: extents in one file, written behind and read by record.
//!
//! Readers take no lock on a region. If it is reused during a read, the checksums fail, and the
//! reader looks the extent up again. A failing disk causes misses, never errors.

mod batch;
mod buffers;
mod device;
mod format;
mod index;
mod load;
mod pacer;
mod pread;
mod reader;
mod recovery;
mod ring;
mod runs;
mod stall;
mod write_queue;
mod writer;

use std::fmt::Display;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::Instant;

use pennon_core::{Result, error};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use self::batch::{BatchWriter, compute_buffer_bytes};
use self::device::Device;
use self::format::PAGE_BYTES;
use self::index::{Index, Location};
use self::load::ReadLoad;
pub(crate) use self::reader::ReadPriority;
use self::reader::Reader;
pub(crate) use self::runs::RecordRun;
pub(crate) use self::write_queue::WritePriority;
use self::write_queue::WriteQueue;
use self::writer::{Command, Writer, compute_capacity_bytes};
use crate::policy::Queue;
use crate::recent_evictions::RecentEvictions;
use crate::threads::ThreadSupervisor;
use crate::{CacheConfig, CacheStatistics, DelayCounts, Extent, ExtentKey};

const FILE_NAME: &str = "pages";
const MIN_REGION_BYTES: u64 = 4 << 20;
const MAX_REGION_BYTES: u64 = 64 << 20;
const MIN_REGION_COUNT: u64 = 8;
/// Further batches of maintenance wait without a buffer, and their wait does not count as a stall.
const MAX_BACKGROUND_BATCH_COUNT: usize = 16;

#[derive(Default)]
struct Counters {
    eviction_count: AtomicU64,
    record_count: AtomicU64,
    read_count: AtomicU64,
    written_bytes: AtomicU64,
    copied_bytes: AtomicU64,
    error_count: AtomicU64,
    skipped_write_count: AtomicU64,
}

/// What readers and the writer's thread both use.
struct Shared {
    device: Arc<Device>,
    index: Index,
    counters: Counters,
    stalls: stall::Stalls,
    last_read: pacer::LastRead,
    recent_evictions: RecentEvictions,
}

impl Shared {
    fn write_pages(&self, first_page: u64, pages: &[u8]) -> std::io::Result<()> {
        if pages.is_empty() {
            return Ok(());
        }
        self.counters.written_bytes.fetch_add(pages.len() as u64, Relaxed);
        self.device
            .write_pages(first_page, pages)
            .inspect_err(|cause| self.report_error("write", cause))
    }

    /// Logs ever more rarely, since a failed disk fails every operation.
    fn report_error(&self, operation: &str, cause: &dyn Display) {
        let error_count = self.counters.error_count.fetch_add(1, Relaxed) + 1;
        if error_count.is_power_of_two() {
            tracing::warn!(%cause, error_count, "cannot {operation} the cache file");
        }
    }
}

pub(crate) struct DiskTier {
    shared: Arc<Shared>,
    reader: Reader,
    load: ReadLoad,
    background_permits: Semaphore,
    /// `write_queue` bounds this queue.
    commands: mpsc::Sender<Command>,
    write_queue: WriteQueue,
    write_buffer_bytes: usize,
    writer_thread: Option<JoinHandle<()>>,
}

impl DiskTier {
    /// Blocks while it reads the tables. `None` if `disk_bytes` is too small for a tier.
    pub fn open(config: &CacheConfig, threads: &ThreadSupervisor) -> Result<Option<Arc<Self>>> {
        let disk_bytes = config.disk_bytes;
        if disk_bytes < MIN_REGION_COUNT * MIN_REGION_BYTES {
            if disk_bytes > 0 {
                tracing::warn!(
                    disk_bytes,
                    "the disk tier is off: it needs {} bytes",
                    MIN_REGION_COUNT * MIN_REGION_BYTES
                );
            }
            return Ok(None);
        }
        let region_bytes =
            (disk_bytes / 256).next_power_of_two().clamp(MIN_REGION_BYTES, MAX_REGION_BYTES);
        let (region_count, path) = (disk_bytes / region_bytes, config.directory.join(FILE_NAME));
        let device = std::fs::create_dir_all(&config.directory)
            .and_then(|()| Device::open(&path, region_count * region_bytes))
            .map_err(|cause| {
                error!(InvalidInput, "cannot open the cache file {}: {cause}", path.display())
            })?;
        let index = Index::new(region_count as usize, (region_bytes / PAGE_BYTES as u64) as u32);
        let shared = Arc::new(Shared {
            device: Arc::new(device),
            index,
            counters: Counters::default(),
            stalls: Default::default(),
            last_read: Default::default(),
            recent_evictions: RecentEvictions::new(),
        });
        let batch_writer = BatchWriter::new(shared.clone(), threads.clone(), config.memory_bytes);
        let writer = Writer::new(shared.clone(), batch_writer, recovery::recover_regions(&shared));
        let (commands, receiver) = mpsc::channel();
        let writer_thread = threads.spawn_thread("cache-write", || writer.run_commands(receiver));
        Ok(Some(Arc::new(Self {
            reader: Reader::new(shared.device.clone(), config, threads.clone()),
            load: ReadLoad::new(Instant::now()),
            background_permits: Semaphore::new(MAX_BACKGROUND_BATCH_COUNT),
            shared,
            commands,
            write_queue: WriteQueue::new(config.memory_bytes),
            write_buffer_bytes: compute_buffer_bytes(config.memory_bytes),
            writer_thread: Some(
                writer_thread.map_err(|cause| {
                    error!(Internal, "cannot start the cache's thread: {cause}")
                })?,
            ),
        })))
    }

    pub fn is_overloaded(&self) -> bool {
        self.load.is_overloaded()
    }

    pub fn get_read_delays(&self) -> DelayCounts {
        self.load.delays.get_counts()
    }

    pub fn get_recent_evictions(&self) -> &RecentEvictions {
        &self.shared.recent_evictions
    }

    pub fn get_capacity_bytes(&self) -> u64 {
        compute_capacity_bytes(&self.shared.index, self.shared.index.regions.len())
    }

    pub fn get_only_copy_share(&self) -> f64 {
        self.shared.index.queues.lock().get_only_copy_share(self.get_capacity_bytes())
    }

    pub fn contains_extent(&self, key: ExtentKey) -> bool {
        !self.has_stalled_read() && self.shared.index.claim_entry(key, |_| ()).is_some()
    }

    pub fn get_record_count(&self, key: ExtentKey) -> Option<u32> {
        self.shared.index.claim_entry(key, |entry| count_records(&entry.location))
    }

    pub fn get_extent_bytes(&self, key: ExtentKey) -> Option<u64> {
        self.shared.index.read_entry(key, |entry| match &entry.location {
            Location::Queued(extent) => extent.get_data().len() as u64,
            Location::Stored { layout, .. } => {
                u64::from(layout.get_page_count()) * PAGE_BYTES as u64
            }
        })
    }

    /// `None`, counted as a skipped write, if the write queue is full.
    pub fn try_reserve_write(&self, extent: &Extent) -> Option<OwnedSemaphorePermit> {
        let permit = self.write_queue.try_reserve_write(extent);
        self.shared.counters.skipped_write_count.fetch_add(permit.is_none().into(), Relaxed);
        permit
    }

    pub async fn reserve_write(
        &self,
        extent: &Extent,
        priority: WritePriority,
    ) -> Option<OwnedSemaphorePermit> {
        self.wait_for_writer(self.write_queue.reserve_write(extent, priority)).await?
    }

    /// The extent is readable at once.
    pub fn insert_extent(
        &self,
        key: ExtentKey,
        extent: Extent,
        queue: Queue,
        permit: OwnedSemaphorePermit,
    ) {
        self.enqueue_write(key, extent, queue, permit, false);
    }

    /// With `is_repair`, the extent is dropped unless it fits without the eviction of a live one.
    pub fn enqueue_write(
        &self,
        key: ExtentKey,
        extent: Extent,
        queue: Queue,
        permit: OwnedSemaphorePermit,
        is_repair: bool,
    ) {
        let nonce = rand::random();
        let entry = self.shared.index.create_entry(Location::Queued(extent.into()), nonce, queue);
        self.shared.index.update_entry(key, |_| Some(entry));
        if self.commands.send(Command::Write { key, nonce, permit, is_repair }).is_err() {
            self.shared.index.remove_copy(key, nonce, None);
        }
    }

    /// Returns the number of records that the extent had.
    pub fn remove_extent(&self, key: ExtentKey) -> u32 {
        let mut record_count = 0;
        self.shared.index.update_entry(key, |entry| {
            record_count = count_records(&entry?.location);
            None
        });
        record_count
    }

    pub fn get_queue(&self, key: ExtentKey) -> Option<Queue> {
        self.shared.index.read_entry(key, |entry| entry.position.get_queue())
    }

    pub fn age_active_extents(&self) {
        self.shared.index.age_active_entries();
    }

    pub fn set_queue(&self, key: ExtentKey, queue: Queue) {
        self.shared.index.set_queue(key, queue);
    }

    pub fn demote_orphans(&self) -> usize {
        self.shared.index.demote_orphans()
    }

    /// Counts a hit that the RAM tier has served.
    pub fn record_hit(&self, key: ExtentKey) {
        self.shared.index.record_hit(key);
    }

    pub fn protect_extent(&self, key: ExtentKey) {
        self.shared.index.protect_entry(key);
    }

    pub fn list_keys(&self, is_selected: impl Fn(ExtentKey) -> bool) -> Vec<ExtentKey> {
        self.shared.index.list_keys(is_selected)
    }

    pub async fn erase_free_space(&self) -> Result<()> {
        let build_error =
            |cause: &dyn Display| error!(Internal, "cannot erase the cache file: {cause}");
        for id in 0..self.shared.index.regions.len() {
            let (reply, result) = oneshot::channel();
            let _ = self.commands.send(Command::EraseRegion(id, reply));
            let result = self.wait_for_writer(result).await.and_then(Result::ok);
            result.ok_or_else(|| build_error(&"the disk hangs"))?.map_err(|it| build_error(&it))?;
        }
        let device = self.shared.device.clone();
        let result = tokio::task::spawn_blocking(move || device.file.sync_data()).await;
        result.map_err(|it| build_error(&it))?.map_err(|it| build_error(&it))
    }

    pub async fn flush_writes(&self) {
        let (reply, flushed) = oneshot::channel();
        let _ = self.commands.send(Command::Flush(reply));
        self.wait_for_writer(flushed).await;
    }

    /// The memory of the index, and of the write queue and the buffer pool when they are full.
    pub fn get_memory_bytes(&self) -> u64 {
        self.shared.index.get_size_bytes()
            + (self.write_queue.get_max_bytes()
                + self.write_buffer_bytes
                + self.reader.buffers.get_size_bytes()) as u64
    }

    pub fn get_statistics(&self) -> CacheStatistics {
        let Shared { index, counters, .. } = &*self.shared;
        let disk_live_bytes = index.queues.lock().get_live_bytes();
        CacheStatistics {
            memory_used_bytes: self.get_memory_bytes(),
            disk_live_bytes,
            disk_capacity_bytes: self.get_capacity_bytes(),
            disk_index_bytes: index.get_size_bytes(),
            disk_eviction_count: counters.eviction_count.load(Relaxed),
            disk_record_count: counters.record_count.load(Relaxed),
            disk_read_count: counters.read_count.load(Relaxed),
            disk_written_bytes: counters.written_bytes.load(Relaxed),
            disk_copied_bytes: counters.copied_bytes.load(Relaxed),
            disk_error_count: counters.error_count.load(Relaxed),
            disk_skipped_write_count: counters.skipped_write_count.load(Relaxed),
            ..Default::default()
        }
    }
}

/// Removes the file that an earlier run with a disk tier has left, unless another cache is using it.
pub(crate) fn remove_unused_file(directory: &std::path::Path) -> Result<()> {
    let path = directory.join(FILE_NAME);
    let has_whole_regions = |it: std::fs::Metadata| {
        it.is_file() && it.len() > 0 && it.len().is_multiple_of(MIN_REGION_BYTES)
    };
    // A node without a directory must not touch its working directory.
    let is_cache_file =
        !directory.as_os_str().is_empty() && path.metadata().is_ok_and(has_whole_regions);
    if !is_cache_file || !std::fs::File::open(&path).is_ok_and(|file| file.try_lock().is_ok()) {
        return Ok(());
    }
    std::fs::remove_file(&path)
        .map_err(|cause| error!(Internal, "cannot remove {}: {cause}", path.display()))
}

fn count_records(location: &Location) -> u32 {
    match location {
        Location::Queued(extent) => extent.get_record_count(),
        Location::Stored { layout, .. } => layout.get_record_count(),
    }
}

impl Drop for DiskTier {
    /// Waits for the queued writes, then unlocks the file for the next cache.
    fn drop(&mut self) {
        self.commands = mpsc::channel().0;
        if self.has_stalled_write() {
            return;
        }
        let _ = self.writer_thread.take().map(JoinHandle::join);
        let _ = self.shared.device.file.unlock();
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    async fn insert_extents(disk: &DiskTier, numbers: Range<u8>) {
        for number in numbers {
            let extent = Extent::from_chunks(vec![number; 900_000].into(), 5000);
            let permit = disk.reserve_write(&extent, WritePriority::Background).await.unwrap();
            disk.insert_extent(ExtentKey(number.into()), extent, Queue::Probation, permit);
        }
        disk.flush_writes().await;
    }

    async fn is_readable(disk: &DiskTier, number: u8) -> bool {
        let extent = disk.read_extent(ExtentKey(number.into()), ReadPriority::Background).await;
        extent.inspect(|extent| assert!(extent.get_data() == &vec![number; 900_000])).is_some()
    }

    fn open_tier() -> (tempfile::TempDir, Arc<DiskTier>) {
        let directory = tempfile::tempdir().unwrap();
        let config = CacheConfig {
            disk_bytes: 256 << 20,
            directory: directory.path().into(),
            ..Default::default()
        };
        let disk = DiskTier::open(&config, &ThreadSupervisor::default()).unwrap().unwrap();
        (directory, disk)
    }

    #[tokio::test]
    async fn extents_are_misses_while_a_read_hangs() {
        let (_directory, disk) = open_tier();
        insert_extents(&disk, 0..2).await;
        let guard = disk.shared.device.read_lock.lock().await;
        assert!(!is_readable(&disk, 0).await);
        assert!(!disk.contains_extent(ExtentKey(1)) && !is_readable(&disk, 1).await);
        drop(guard);
        while disk.has_stalled_read() {
            tokio::task::yield_now().await;
        }
        assert!(is_readable(&disk, 0).await && is_readable(&disk, 1).await);
    }

    #[tokio::test]
    async fn protected_extent_outlasts_those_that_are_read_and_cannot_block_the_tier() {
        let (_directory, disk) = open_tier();
        disk.shared.device.page_limit.store((32 << 20) / PAGE_BYTES as u64, Relaxed);
        for number in 0..60 {
            insert_extents(&disk, number..number + 1).await;
            disk.protect_extent(ExtentKey(0));
            disk.record_hit(ExtentKey(0));
            for key in (1..=number.into()).map(ExtentKey) {
                disk.shared.index.read_entry(key, |entry| entry.hit_count.store(8, Relaxed));
            }
        }
        assert!(disk.get_statistics().disk_eviction_count > 0 && is_readable(&disk, 0).await);
        for number in 60..120 {
            (0..number.into()).for_each(|key| disk.protect_extent(ExtentKey(key)));
            insert_extents(&disk, number..number + 1).await;
            assert!(is_readable(&disk, number).await);
        }
    }

    #[tokio::test]
    async fn full_disk_shrinks_the_tier_and_failed_writes_are_skipped() {
        let (_directory, disk) = open_tier();
        disk.shared.device.page_limit.store((32 << 20) / PAGE_BYTES as u64, Relaxed);
        insert_extents(&disk, 0..100).await;
        let statistics = disk.get_statistics();
        assert!(statistics.disk_error_count > 0 && statistics.disk_live_bytes < 32 << 20);
        assert_eq!(statistics.disk_skipped_write_count, 0);
        assert!(
            !is_readable(&disk, 0).await
                && is_readable(&disk, 90).await
                && is_readable(&disk, 99).await
        );

        disk.shared.device.page_limit.store(0, Relaxed);
        insert_extents(&disk, 100..102).await;
        assert_eq!(disk.get_statistics().disk_skipped_write_count, 2);
        assert!(!disk.contains_extent(ExtentKey(100)) && is_readable(&disk, 99).await);
    }
}
