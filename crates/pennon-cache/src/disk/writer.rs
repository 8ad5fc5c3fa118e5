//! The thread that writes the cache file: it appends extents, reclaims regions and saves tables.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use tokio::sync::{OwnedSemaphorePermit, oneshot};

use super::Shared;
use super::device::PageBuffer;
use super::format::{Layout, PAGE_BYTES, RegionTable, TABLE_BASE_BYTES, TableEntry, encode_extent};
use super::index::Location;
use crate::ExtentKey;
use crate::policy::{EntryUsage, Queue, SegmentUsage, choose_victim};

/// The size of one write. Larger writes delay the reads behind them.
pub(super) const BATCH_PAGE_COUNT: usize = 320;
/// Free regions that only the survivors of a reclaimed region may use.
pub(super) const SPARE_REGION_COUNT: usize = 2;
/// An extent that finds no room after reclaiming this many regions is dropped.
const MAX_RECLAIM_COUNT: usize = 64;
/// A crash loses the extents of at most about this time.
const TABLE_SAVE_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the tables that one interval rewrites because extents were removed.
const MAX_TABLE_SAVE_COUNT: usize = 32;
const FULL_DISK_RETRY_INTERVAL: Duration = Duration::from_secs(10);

pub(super) enum Command {
    /// Writes the key's entry if it is still that of the insert `nonce`.
    Write {
        key: ExtentKey,
        nonce: u64,
        queue: Queue,
        permit: OwnedSemaphorePermit,
    },
    Flush(oneshot::Sender<()>),
}

pub(super) struct Region {
    pub queue: Queue,
    pub sequence: u64,
    /// Every key that was written here. The index says which still are.
    pub keys: Vec<ExtentKey>,
    pub filled_page_count: u32,
    /// A bound on the size of the table.
    pub table_bytes: usize,
}

/// One copy of an extent: queued, or at `first_page`.
struct Source {
    key: ExtentKey,
    nonce: u64,
    first_page: Option<u64>,
    layout: Layout,
    hit_count: u8,
}

pub(super) struct Writer {
    shared: Arc<Shared>,
    /// By region id. `None` is free or was never used.
    regions: Vec<Option<Region>>,
    /// Regions whose disk space is allocated.
    free_region_ids: Vec<usize>,
    /// Regions that may still be holes in the file.
    unused_region_ids: Vec<usize>,
    open_region_ids: [Option<usize>; 3],
    next_sequence: u64,
    next_table_id: usize,
    allocation_failed_at: Option<Instant>,
    /// Consecutive pages of one region that are not yet written, from `batch_first_page`.
    batch: PageBuffer,
    batch_first_page: u64,
    batch_page_count: usize,
    /// The extents in the batch, each with its new first page and its place in the write queue.
    batch_extents: Vec<(Source, u64, Option<OwnedSemaphorePermit>)>,
}

impl Writer {
    pub fn new(shared: Arc<Shared>, regions: Vec<Option<Region>>) -> Self {
        Self {
            shared,
            free_region_ids: Vec::new(),
            unused_region_ids: (0..regions.len())
                .rev()
                .filter(|id| regions[*id].is_none())
                .collect(),
            open_region_ids: [None; 3],
            next_sequence: regions
                .iter()
                .flatten()
                .map(|region| region.sequence.saturating_add(1))
                .max()
                .unwrap_or(0),
            next_table_id: 0,
            regions,
            allocation_failed_at: None,
            batch: PageBuffer::new(BATCH_PAGE_COUNT),
            batch_first_page: 0,
            batch_page_count: 0,
            batch_extents: Vec::new(),
        }
    }

    /// Returns when the tier is dropped.
    pub fn run_commands(mut self, commands: mpsc::Receiver<Command>) {
        let mut saved_at = Instant::now();
        loop {
            let command = commands.try_recv().or_else(|_| {
                self.write_batch();
                commands.recv_timeout(TABLE_SAVE_INTERVAL.saturating_sub(saved_at.elapsed()))
            });
            match command {
                Ok(Command::Write { key, nonce, queue, permit }) => {
                    self.write_queued_extent(key, nonce, queue, permit)
                }
                Ok(Command::Flush(reply)) => {
                    self.save_tables(usize::MAX);
                    let _ = reply.send(());
                }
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
        queue: Queue,
        permit: OwnedSemaphorePermit,
    ) {
        let extent = self.shared.index.read_entry(key, |entry| match &entry.location {
            Location::Queued(extent) if entry.nonce == nonce => Some(extent.clone()),
            _ => None,
        });
        let Some(extent) = extent.flatten() else { return };
        let source = Source {
            key,
            nonce,
            first_page: None,
            layout: Layout::new(extent.get_offsets()),
            hit_count: 0,
        };
        if !self.make_room(queue, &source.layout) {
            return self.drop_extent(&source);
        }
        self.append_extent(queue, source, Some(permit), |pages| {
            encode_extent(&extent, key, nonce, pages);
            Ok(())
        });
    }

    /// Reclaims regions until the extent fits without a spare region.
    fn make_room(&mut self, queue: Queue, layout: &Layout) -> bool {
        if !self.has_room(0, TABLE_BASE_BYTES, layout) {
            return false;
        }
        for _ in 0..MAX_RECLAIM_COUNT {
            if self.find_open_region(queue, layout).is_some()
                || self.allocate_free_regions(SPARE_REGION_COUNT + 1)
            {
                return true;
            }
            if !self.reclaim_region() {
                break;
            }
        }
        !self.free_region_ids.is_empty()
    }

    fn has_room(&self, filled_page_count: u32, table_bytes: usize, layout: &Layout) -> bool {
        let table_page_count = (table_bytes + layout.get_table_bytes()).div_ceil(PAGE_BYTES);
        (filled_page_count + layout.get_page_count()) as usize + table_page_count
            <= self.shared.index.region_page_count as usize
    }

    fn find_open_region(&self, queue: Queue, layout: &Layout) -> Option<usize> {
        let id = self.open_region_ids[queue as usize]?;
        self.regions[id]
            .as_ref()
            .filter(|region| self.has_room(region.filled_page_count, region.table_bytes, layout))
            .map(|_| id)
    }

    /// Grows the file until `free_count` regions are free, if the budget and the disk allow.
    fn allocate_free_regions(&mut self, free_count: usize) -> bool {
        while self.free_region_ids.len() < free_count
            && self
                .allocation_failed_at
                .is_none_or(|failed_at| failed_at.elapsed() > FULL_DISK_RETRY_INTERVAL)
            && let Some(&id) = self.unused_region_ids.last()
        {
            match self
                .shared
                .device
                .allocate_pages(self.get_first_page(id), self.shared.index.region_page_count)
            {
                Ok(()) => self.free_region_ids.extend(self.unused_region_ids.pop()),
                Err(cause) => {
                    self.shared.report_error("allocate", &cause);
                    self.allocation_failed_at = Some(Instant::now());
                }
            }
        }
        self.free_region_ids.len() >= free_count
    }

    fn open_region(&mut self, queue: Queue) -> Option<usize> {
        let id = self.free_region_ids.pop()?;
        self.regions[id] = Some(Region {
            queue,
            sequence: self.next_sequence,
            keys: Vec::new(),
            filled_page_count: 0,
            table_bytes: TABLE_BASE_BYTES,
        });
        self.next_sequence = self.next_sequence.saturating_add(1);
        if let Some(closed_id) = self.open_region_ids[queue as usize].replace(id) {
            self.save_table(closed_id);
        }
        Some(id)
    }

    /// Adds the pages that `fill` produces to the batch, or drops the extent.
    fn append_extent(
        &mut self,
        queue: Queue,
        source: Source,
        permit: Option<OwnedSemaphorePermit>,
        fill: impl FnOnce(&mut [u8]) -> std::io::Result<()>,
    ) {
        let Some(id) =
            self.find_open_region(queue, &source.layout).or_else(|| self.open_region(queue))
        else {
            return self.drop_extent(&source);
        };
        let (region_first_page, page_count) =
            (self.get_first_page(id), source.layout.get_page_count() as usize);
        let region = self.regions[id].as_mut().expect("an open region is in use");
        let first_page = region_first_page + u64::from(region.filled_page_count);
        region.filled_page_count += page_count as u32;
        region.table_bytes += source.layout.get_table_bytes();
        region.keys.push(source.key);
        if first_page != self.batch_first_page + self.batch_page_count as u64
            || self.batch_page_count + page_count > BATCH_PAGE_COUNT
        {
            self.write_batch();
            self.batch_first_page = first_page;
        }
        if page_count * PAGE_BYTES > self.batch.len() {
            self.batch = PageBuffer::new(page_count);
        }
        if let Err(cause) =
            fill(&mut self.batch[self.batch_page_count * PAGE_BYTES..][..page_count * PAGE_BYTES])
        {
            self.shared.report_error("read", &cause);
            return self.drop_extent(&source);
        }
        self.batch_page_count += page_count;
        self.batch_extents.push((source, first_page, permit));
    }

    /// Writes the batch, and only then points the index at it.
    fn write_batch(&mut self) {
        let pages = &self.batch[..self.batch_page_count * PAGE_BYTES];
        let result = self.shared.write_pages(self.batch_first_page, pages);
        self.batch_first_page += std::mem::take(&mut self.batch_page_count) as u64;
        if self.batch.len() > BATCH_PAGE_COUNT * PAGE_BYTES {
            self.batch = PageBuffer::new(BATCH_PAGE_COUNT);
        }
        for (source, first_page, _permit) in std::mem::take(&mut self.batch_extents) {
            if result.is_err() {
                self.drop_extent(&source);
                continue;
            }
            self.shared.index.update_entry(source.key, |mut entry| {
                if let Some(entry) = entry.as_mut().filter(|entry| entry.nonce == source.nonce) {
                    entry.location = Location::Stored { first_page, layout: source.layout };
                    entry.hit_count = source.hit_count.into();
                }
                entry
            });
        }
    }

    fn drop_extent(&self, source: &Source) {
        let counters = &self.shared.counters;
        let counter = if source.first_page.is_some() {
            &counters.eviction_count
        } else {
            &counters.skipped_write_count
        };
        counter.fetch_add(
            self.shared.index.remove_copy(source.key, source.nonce, source.first_page).into(),
            Relaxed,
        );
    }

    /// Frees one region, after copying its survivors. Returns false if none can be reclaimed.
    fn reclaim_region(&mut self) -> bool {
        self.write_batch();
        let shared = self.shared.clone();
        let closed_regions = self
            .regions
            .iter()
            .enumerate()
            .filter(|(id, _)| !self.open_region_ids.contains(&Some(*id)));
        let victim = choose_victim(closed_regions.filter_map(|(id, region)| {
            let region = region.as_ref()?;
            Some(SegmentUsage {
                id,
                is_pinned: false,
                queue: region.queue,
                sequence: region.sequence,
                filled_bytes: u64::from(region.filled_page_count) * PAGE_BYTES as u64,
                retained_bytes: shared.index.regions[id].retained_page_count.load(Relaxed)
                    * PAGE_BYTES as u64,
            })
        }));
        let Some(victim) = victim else { return false };
        let (survivors, dropped) = victim.partition_entries(self.list_extents(victim.segment.id));
        dropped.iter().for_each(|source| self.drop_extent(source));
        for mut source in survivors {
            let old_first_page = source.first_page.expect("a listed extent is stored");
            source.hit_count = victim.age_hit_count(source.hit_count);
            // Checksums do not depend on the position, so pages are copied as they are.
            self.append_extent(victim.get_survivor_queue(), source, None, |pages| {
                shared.device.read_pages(old_first_page, pages)
            });
        }
        // The region has no extents now, so this frees it.
        self.save_table(victim.segment.id);
        true
    }

    fn list_extents(&mut self, id: usize) -> Vec<(Source, EntryUsage)> {
        let (index, Some(region)) = (&self.shared.index, &mut self.regions[id]) else {
            return Vec::new();
        };
        let mut listed_keys = std::collections::HashSet::new();
        let describe_extent = |&key: &ExtentKey| {
            index.read_entry(key, |entry| match &entry.location {
                Location::Stored { first_page, layout }
                    if index.get_region_id(*first_page) == id && listed_keys.insert(key) =>
                {
                    let (hit_count, size_bytes) = (
                        entry.hit_count.load(Relaxed),
                        u64::from(layout.get_page_count()) * PAGE_BYTES as u64,
                    );
                    let source = Source {
                        key,
                        nonce: entry.nonce,
                        first_page: Some(*first_page),
                        layout: layout.clone(),
                        hit_count,
                    };
                    Some((
                        source,
                        EntryUsage { size_bytes, hit_count, is_demoted: entry.is_demoted },
                    ))
                }
                _ => None,
            })?
        };
        let extents: Vec<_> = region.keys.iter().filter_map(describe_extent).collect();
        region.keys = extents.iter().map(|(source, _)| source.key).collect();
        extents
    }

    /// Saves the out-of-date tables of the open regions, and of `max_count` others in turn.
    fn save_tables(&mut self, max_count: usize) {
        self.write_batch();
        let shared = self.shared.clone();
        let is_dirty = |id: &usize| shared.index.regions[*id].is_dirty.load(Relaxed);
        let other_ids = (self.next_table_id..self.regions.len()).chain(0..self.next_table_id);
        for id in self
            .open_region_ids
            .into_iter()
            .flatten()
            .filter(is_dirty)
            .chain(other_ids.filter(is_dirty).take(max_count))
        {
            self.save_table(id);
            self.next_table_id = id;
        }
    }

    /// Frees the region if it is closed and has no extents. Demoted extents are not saved.
    fn save_table(&mut self, id: usize) {
        self.write_batch();
        self.shared.index.regions[id].is_dirty.store(false, Relaxed);
        let (extents, region_page_count) =
            (self.list_extents(id), self.shared.index.region_page_count);
        let Some(Region { queue, sequence, .. }) = self.regions[id] else { return };
        if extents.is_empty() && !self.open_region_ids.contains(&Some(id)) {
            self.regions[id] = None;
            self.free_region_ids.push(id);
        }
        let entries =
            extents.into_iter().filter(|(_, usage)| !usage.is_demoted).filter_map(|(source, _)| {
                let first_page = (source.first_page? - self.get_first_page(id)) as u32;
                Some(TableEntry {
                    key: source.key.0,
                    nonce: source.nonce,
                    first_page,
                    layout: source.layout,
                })
            });
        let table =
            RegionTable { region_page_count, sequence, queue, entries: entries.collect() }.encode();
        let page_count = table.len().div_ceil(PAGE_BYTES);
        let mut pages = PageBuffer::new(page_count);
        pages[page_count * PAGE_BYTES - table.len()..].copy_from_slice(&table);
        // After a failure a restart finds the old table, whose pages are checked like any other.
        let _ = self.shared.write_pages(self.get_first_page(id + 1) - page_count as u64, &pages);
    }

    fn get_first_page(&self, region_id: usize) -> u64 {
        region_id as u64 * u64::from(self.shared.index.region_page_count)
    }
}
