//! The thread that manages the cache file: it puts extents into holes, evicts, and saves tables.
//! It copies a region only if no hole is large enough although the extents fit.

use std::collections::{BTreeSet, HashSet};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use tokio::sync::{OwnedSemaphorePermit, oneshot};

use super::Shared;
use super::batch::{BATCH_PAGE_COUNT, Batch, BatchExtent, BatchWriter, Source};
use super::device::PageBuffer;
use super::format::{Layout, PAGE_BYTES, RegionTable, TableEntry, count_extent_pages};
use super::index::{Index, Location};
use crate::policy::Queue;
use crate::{Extent, ExtentKey};

/// Small extents start in a hole of this size if there is one, so that they share a write.
const MIN_RUN_PAGE_COUNT: u64 = 32;
/// The share of the regions that extents can fill with no eviction for lack of a large hole.
const USABLE_SHARE: f64 = 0.92;
/// The end of a region that is too short for one more extent of the usual size, on average. It
/// exceeds the margin of `USABLE_SHARE` only in the smallest regions.
const REGION_TAIL_BYTES: usize = Extent::TARGET_BYTES / 16 * 9;
/// A fuller region is copied only to save a live extent, and only within the copy credit.
const SPARSE_UTILIZATION: f64 = 0.7;
/// An extent above this part of a region gets a region emptied for it. Evicting in order until a
/// hole of that size appears could empty much of the tier.
const LARGE_EXTENT_DIVISOR: u64 = 3;
/// The credit grows by each new page, up to this many regions.
const MAX_CREDIT_REGION_COUNT: u64 = 8;
/// A crash loses the extents of at most about this time.
const TABLE_SAVE_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the tables that one interval rewrites because extents were removed or reclassified.
const MAX_TABLE_SAVE_COUNT: usize = 32;
const FULL_DISK_RETRY_INTERVAL: Duration = Duration::from_secs(10);

pub(super) enum Command {
    /// Writes the key's entry if it is still that of the insert `nonce`.
    Write {
        key: ExtentKey,
        nonce: u64,
        permit: OwnedSemaphorePermit,
        is_repair: bool,
    },
    Flush(oneshot::Sender<()>),
    EraseRegion(usize, oneshot::Sender<std::io::Result<()>>),
}

/// The keys that were written to a region. The index says which still are there.
pub(super) type RegionKeys = Vec<ExtentKey>;

/// One of the regions is the spare.
pub(super) fn compute_capacity_bytes(index: &Index, region_count: usize) -> u64 {
    let region_bytes = count_extent_pages(index.region_page_count) as usize * PAGE_BYTES;
    let usable_bytes = (region_bytes as f64 * USABLE_SHARE) as usize;
    (region_count.saturating_sub(1) * usable_bytes.min(region_bytes - REGION_TAIL_BYTES)) as u64
}

pub(super) struct Writer {
    shared: Arc<Shared>,
    /// By region id.
    region_keys: Vec<RegionKeys>,
    /// Regions whose disk space may not be allocated.
    unused_region_ids: Vec<usize>,
    /// An empty region that is no hole, so that any region can be copied.
    spare_region_id: Option<usize>,
    /// Regions with extents that their saved tables lack.
    written_region_ids: BTreeSet<usize>,
    /// The recovered regions whose extents have not been checked by an erasure.
    unverified_region_ids: BTreeSet<usize>,
    next_table_id: usize,
    allocation_failed_at: Option<Instant>,
    copy_credit_page_count: u64,
    /// It is not yet started.
    batch: Batch,
    batch_writer: BatchWriter,
}

impl Writer {
    /// `regions` has `None` for each region without a valid table.
    pub fn new(
        shared: Arc<Shared>,
        batch_writer: BatchWriter,
        regions: Vec<Option<RegionKeys>>,
    ) -> Self {
        let region_size = count_extent_pages(shared.index.region_page_count).into();
        let empty_region = shared.index.holes.lock().allocate_range(region_size, 0);
        Self {
            spare_region_id: empty_region.map(|pages| shared.index.get_region_id(pages.start)),
            shared,
            unused_region_ids: (0..regions.len())
                .rev()
                .filter(|id| regions[*id].is_none())
                .collect(),
            unverified_region_ids: (0..regions.len()).filter(|id| regions[*id].is_some()).collect(),
            region_keys: regions.into_iter().map(Option::unwrap_or_default).collect(),
            written_region_ids: BTreeSet::new(),
            next_table_id: 0,
            allocation_failed_at: None,
            copy_credit_page_count: 0,
            batch: Batch::default(),
            batch_writer,
        }
    }

    /// Returns when the tier is dropped.
    pub fn run_commands(mut self, commands: mpsc::Receiver<Command>) {
        let mut saved_at = Instant::now();
        loop {
            let command = commands.try_recv().or_else(|_| {
                self.start_batch();
                commands.recv_timeout(TABLE_SAVE_INTERVAL.saturating_sub(saved_at.elapsed()))
            });
            match command {
                Ok(Command::Write { key, nonce, permit, is_repair }) => {
                    self.write_queued_extent(key, nonce, permit, is_repair)
                }
                Ok(Command::Flush(reply)) => {
                    self.save_tables(usize::MAX);
                    let _ = reply.send(());
                }
                Ok(Command::EraseRegion(id, reply)) => drop(reply.send(self.erase_region(id))),
                Err(mpsc::RecvTimeoutError::Timeout) => {}
                Err(mpsc::RecvTimeoutError::Disconnected) => return,
            }
            if saved_at.elapsed() >= TABLE_SAVE_INTERVAL {
                self.save_tables(MAX_TABLE_SAVE_COUNT);
                saved_at = Instant::now();
            }
        }
    }

    fn write_queued_extent(
        &mut self,
        key: ExtentKey,
        nonce: u64,
        permit: OwnedSemaphorePermit,
        is_repair: bool,
    ) {
        let queued = self.shared.index.read_entry(key, |entry| match &entry.location {
            Location::Queued(extent) if entry.nonce == nonce => {
                Some((extent.clone(), entry.position.get_queue()))
            }
            _ => None,
        });
        let Some((extent, queue)) = queued.flatten() else { return };
        let source =
            Source { key, nonce, first_page: None, layout: Layout::new(extent.get_offsets()) };
        let page_count = source.layout.get_allocated_page_count().into();
        let Some(pages) = self.make_room(queue, page_count, is_repair) else {
            return source.drop_extent(&self.shared);
        };
        let max_credit = MAX_CREDIT_REGION_COUNT * u64::from(self.shared.index.region_page_count);
        self.copy_credit_page_count = max_credit.min(self.copy_credit_page_count + page_count);
        self.append_extent(BatchExtent { source, pages, queued: Some((extent, permit)) });
    }

    /// Allocates pages for an extent of `queue`. It grows the file first, and then evicts or copies.
    fn make_room(&mut self, queue: Queue, page_count: u64, is_repair: bool) -> Option<Range<u64>> {
        let shared = self.shared.clone();
        let (index, mut has_copied) = (&shared.index, false);
        if page_count > count_extent_pages(index.region_page_count).into() {
            return None;
        }
        // The consecutive protected victims. If one recurs, its queue has only protected extents.
        let mut skipped_keys = HashSet::new();
        loop {
            if let Some(pages) = self.allocate_pages(page_count) {
                return Some(pages);
            } else if self.grow_file() {
                continue;
            }
            let region_count = self.region_keys.len() - self.unused_region_ids.len();
            let capacity_bytes = compute_capacity_bytes(index, region_count);
            let queues = index.queues.lock();
            let is_fitting = queues.get_total_bytes() <= capacity_bytes;
            let (position, key) = queues.find_victim(capacity_bytes, true)?;
            drop(queues);
            if !index.is_protected(key) {
                skipped_keys.clear();
            } else if skipped_keys.insert(key) {
                index.record_hit(key);
                index.process_victim(key, position);
                continue;
            }
            let victim_queue = position.get_queue();
            let is_victim_live = victim_queue >= Queue::SecondCopy;
            let is_outranked = match queue {
                _ if is_repair => is_victim_live,
                // A small optional extent may still take its share from only copies.
                Queue::Scan | Queue::Scanned | Queue::Unplaced | Queue::Optional
                    if !self.is_large(page_count) =>
                {
                    victim_queue == Queue::SecondCopy
                }
                _ => !queue.has_only_copies() && queue < victim_queue && is_victim_live,
            };
            if is_outranked && self.is_large(page_count) {
                return None;
            } else if is_fitting
                && !has_copied
                && victim_queue != Queue::Demoted
                && self.merge_holes(page_count, is_victim_live)
            {
                has_copied = true;
            } else if is_outranked {
                return None;
            } else if let Some(size_bytes) = index.process_victim(key, position)
                && victim_queue != Queue::Demoted
            {
                shared.counters.eviction_count.fetch_add(1, Relaxed);
                shared.recent_evictions.record_eviction(key, size_bytes, Instant::now());
            }
        }
    }

    fn allocate_pages(&self, page_count: u64) -> Option<Range<u64>> {
        let mut holes = self.shared.index.holes.lock();
        let batch_end = self.batch.get_end_page();
        let next_pages = batch_end..batch_end + page_count;
        if page_count < MIN_RUN_PAGE_COUNT && holes.take_range(next_pages.clone()) {
            return Some(next_pages);
        }
        let pages = holes.allocate_range(page_count, MIN_RUN_PAGE_COUNT);
        pages.or_else(|| holes.allocate_range(page_count, 0))
    }

    /// Adds one region, if the budget and the disk allow. The first is the spare.
    fn grow_file(&mut self) -> bool {
        let Shared { index, device, .. } = &*self.shared;
        let Some(&id) = self.unused_region_ids.last() else { return false };
        if self.allocation_failed_at.is_some_and(|time| time.elapsed() < FULL_DISK_RETRY_INTERVAL) {
            return false;
        }
        let pages = index.get_extent_pages(id);
        if let Err(cause) = device.allocate_pages(pages.start, index.region_page_count) {
            self.shared.report_error("allocate", &cause);
            self.allocation_failed_at = Some(Instant::now());
            return false;
        }
        self.unused_region_ids.pop();
        match self.spare_region_id {
            Some(_) => index.holes.lock().free_range(pages),
            None => self.spare_region_id = Some(id),
        }
        true
    }

    fn is_large(&self, page_count: u64) -> bool {
        page_count > u64::from(self.shared.index.region_page_count) / LARGE_EXTENT_DIVISOR
    }

    /// Returns the number of its pages that are in use, and its id.
    fn find_sparsest_region(&self) -> Option<(u64, usize)> {
        let regions = self.shared.index.regions.iter();
        let used_counts = regions.map(|usage| usage.used_page_count.load(Relaxed));
        used_counts.zip(0..).filter(|(count, _)| *count > 0).min()
    }

    /// Makes a hole of `page_count` from the sparsest region. Returns false if that is not worth
    /// its writes.
    fn merge_holes(&mut self, page_count: u64, saves_live_extent: bool) -> bool {
        let Some((used_count, id)) = self.find_sparsest_region() else { return false };
        let total_count = u64::from(count_extent_pages(self.shared.index.region_page_count));
        let is_sparse = (used_count as f64) < SPARSE_UTILIZATION * total_count as f64;
        let is_affordable = saves_live_extent && used_count <= self.copy_credit_page_count;
        if used_count + page_count <= total_count && (is_sparse || is_affordable) {
            let spare_id = self.spare_region_id.take();
            self.empty_region(id, spare_id);
            let index = &self.shared.index;
            let is_empty = index.holes.lock().take_range(index.get_extent_pages(id));
            self.spare_region_id = is_empty.then_some(id);
        } else if self.is_large(page_count) {
            self.empty_region(id, None);
        } else {
            return false;
        }
        true
    }

    /// Moves the region's extents into other holes, and into the region `spare_id`. Those that fit
    /// nowhere are evicted.
    fn empty_region(&mut self, id: usize, spare_id: Option<usize>) {
        self.finish_batches();
        let (shared, entries) = (self.shared.clone(), self.list_extents(id));
        let (index, region_pages) = (&shared.index, shared.index.get_extent_pages(id));
        let mut holes = index.holes.lock();
        let own_holes = holes.take_holes(region_pages.clone());
        if let Some(spare_id) = spare_id {
            holes.free_range(index.get_extent_pages(spare_id));
        }
        let allocate_pages = |entry: &TableEntry| {
            holes.allocate_range(entry.layout.get_allocated_page_count().into(), 0)
        };
        let destinations: Vec<_> = entries.iter().map(allocate_pages).collect();
        own_holes.into_iter().for_each(|hole| holes.free_range(hole));
        drop(holes);
        for (entry, pages) in entries.into_iter().zip(destinations) {
            let first_page = region_pages.start + u64::from(entry.first_page);
            let TableEntry { key, nonce, layout, .. } = entry;
            let source =
                Source { key: ExtentKey(key), nonce, first_page: Some(first_page), layout };
            let Some(pages) = pages else {
                source.drop_extent(&shared);
                continue;
            };
            let page_count = pages.end - pages.start;
            self.copy_credit_page_count = self.copy_credit_page_count.saturating_sub(page_count);
            shared.counters.copied_bytes.fetch_add(page_count * PAGE_BYTES as u64, Relaxed);
            self.append_extent(BatchExtent { source, pages, queued: None });
        }
        self.written_region_ids.insert(id);
        self.save_tables(0);
    }

    fn append_extent(&mut self, extent: BatchExtent) {
        let page_count = extent.source.layout.get_page_count() as usize;
        if extent.pages.start != self.batch.get_end_page()
            || self.batch.page_count + page_count > BATCH_PAGE_COUNT
        {
            self.start_batch();
            self.batch.first_page = extent.pages.start;
        }
        self.batch.page_count += page_count;
        self.batch.extents.push(extent);
    }

    fn start_batch(&mut self) {
        let next_batch = Batch { first_page: self.batch.get_end_page(), ..Batch::default() };
        self.batch_writer.start_batch(std::mem::replace(&mut self.batch, next_batch));
    }

    /// Afterwards `region_keys` has every stored extent.
    fn finish_batches(&mut self) {
        self.start_batch();
        for (key, first_page) in self.batch_writer.finish_batches() {
            let id = self.shared.index.get_region_id(first_page);
            self.region_keys[id].push(key);
            self.written_region_ids.insert(id);
        }
    }

    fn list_extents(&mut self, id: usize) -> Vec<TableEntry> {
        let (index, mut listed_keys) = (&self.shared.index, HashSet::new());
        let describe_extent = |&key: &ExtentKey| {
            index.read_entry(key, |entry| match &entry.location {
                Location::Stored { first_page, layout }
                    if index.get_region_id(*first_page) == id && listed_keys.insert(key) =>
                {
                    Some(TableEntry {
                        key: key.0,
                        nonce: entry.nonce,
                        first_page: (first_page - index.get_extent_pages(id).start) as u32,
                        layout: layout.clone(),
                        queue: entry.position.get_queue().get_stored_queue(),
                        hit_count: entry.hit_count.load(Relaxed),
                    })
                }
                _ => None,
            })?
        };
        let entries: Vec<_> = self.region_keys[id].iter().filter_map(describe_extent).collect();
        self.region_keys[id] = entries.iter().map(|entry| ExtentKey(entry.key)).collect();
        entries
    }

    /// Deallocates all of the region but the pages of its extents. Only this thread fills a hole.
    fn erase_region(&mut self, id: usize) -> std::io::Result<()> {
        self.finish_batches();
        let shared = self.shared.clone();
        let Shared { index, device, .. } = &*shared;
        if self.unverified_region_ids.remove(&id) {
            self.drop_damaged_extents(id);
        }
        if index.regions[id].is_erased.swap(true, Relaxed) {
            return Ok(());
        }
        let (first_page, page_count) = (index.get_extent_pages(id).start, index.region_page_count);
        let get_pages =
            |it: TableEntry| (it.first_page, it.first_page + it.layout.get_page_count());
        let mut extents = Vec::from_iter(self.list_extents(id).into_iter().map(get_pages));
        extents.sort_unstable();
        let ends = [0].into_iter().chain(extents.iter().map(|it| it.1));
        let result = (ends.zip(extents.iter().map(|it| it.0).chain([page_count])))
            .filter(|(start, end)| start < end)
            .try_for_each(|(start, end)| {
                device.deallocate_pages(first_page + u64::from(start), end - start)
            });
        // The list descends.
        if self.unused_region_ids.binary_search_by(|other| id.cmp(other)).is_err() {
            // After a failure, the writes allocate the pages.
            let _ = device.allocate_pages(first_page, page_count);
            self.save_table(id);
        }
        result.inspect_err(|_| index.regions[id].is_erased.store(false, Relaxed))
    }

    /// The pages of such an extent may hold the bytes of any other.
    fn drop_damaged_extents(&mut self, id: usize) {
        let region_first_page = self.shared.index.get_extent_pages(id).start;
        for TableEntry { key, nonce, first_page, layout, .. } in self.list_extents(id) {
            let mut buffer = PageBuffer::new(layout.get_page_count() as usize);
            let first_page = Some(region_first_page + u64::from(first_page));
            let source = Source { key: ExtentKey(key), nonce, first_page, layout };
            if !source.read_pages(&self.shared, &mut buffer) {
                source.drop_extent(&self.shared);
            }
        }
    }

    /// Saves the tables of the regions with new extents, and `max_count` other out-of-date ones in
    /// turn.
    fn save_tables(&mut self, max_count: usize) {
        self.finish_batches();
        std::mem::take(&mut self.written_region_ids).into_iter().for_each(|id| self.save_table(id));
        let shared = self.shared.clone();
        let is_dirty = |id: &usize| shared.index.regions[*id].is_dirty.load(Relaxed);
        let ids = (self.next_table_id..self.region_keys.len()).chain(0..self.next_table_id);
        for id in ids.filter(is_dirty).take(max_count) {
            self.save_table(id);
            self.next_table_id = id + 1;
        }
    }

    /// Demoted extents are not saved.
    fn save_table(&mut self, id: usize) {
        self.shared.index.regions[id].is_dirty.store(false, Relaxed);
        let (mut entries, region_page_count) =
            (self.list_extents(id), self.shared.index.region_page_count);
        entries.retain(|entry| entry.queue != Queue::Demoted);
        let table = RegionTable { region_page_count, entries }.encode();
        let page_count = table.len().div_ceil(PAGE_BYTES);
        let mut pages = PageBuffer::new(page_count);
        pages[page_count * PAGE_BYTES - table.len()..].copy_from_slice(&table);
        let first_page = self.shared.index.get_extent_pages(id + 1).start - page_count as u64;
        // After a failure a restart finds the old table, whose pages are checked like any other.
        let _ = self.shared.write_pages(first_page, &pages);
    }
}
