//! The disk tier's index in memory: about 250 bytes for an extent of 1 MiB.

use std::collections::HashMap;
use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use foldhash::fast::RandomState;
use parking_lot::{Mutex, RwLock};
use smallvec::SmallVec;

use super::format::{Layout, PAGE_BYTES, count_extent_pages};
use crate::holes::Holes;
use crate::policy::{EvictionQueues, Position, Queue};
use crate::{Extent, ExtentKey, prefetch_line};

/// Small shards keep the pause of a growing hash table short.
const SHARD_COUNT: usize = 256;
const MAX_PREFETCH_COUNT: usize = 16;
const PROTECTION_DURATION_S: u32 = 10;
/// The allocator's rounding of a layout, the key in its region's list with spare capacity, and the
/// key in its queue.
const STORED_OVERHEAD_BYTES: usize =
    16 + 2 * size_of::<ExtentKey>() + EvictionQueues::<ExtentKey>::ENTRY_BYTES;

pub(super) enum Location {
    /// In the write queue.
    Queued(Arc<Extent>),
    Stored {
        first_page: u64,
        layout: Layout,
    },
}

/// Whether anything has asked for an extent that a restart has recovered.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Claim {
    Claimed,
    Pending,
    /// Its entry was moved to [`Queue::Scan`].
    Overdue,
}

pub(super) struct Entry {
    pub location: Location,
    /// Seeds the checksums. It identifies one insert, wherever its pages are moved.
    pub nonce: u64,
    pub hit_count: AtomicU8,
    pub claim: Claim,
    /// In seconds since the index was created.
    pub protected_until_s: AtomicU32,
    /// It is in the queues only while the extent is stored.
    pub position: Position,
}

impl Entry {
    fn get_allocated_pages(&self) -> Option<Range<u64>> {
        let Location::Stored { first_page, layout } = &self.location else { return None };
        Some(*first_page..first_page + u64::from(layout.get_allocated_page_count()))
    }

    pub fn get_first_page(&self) -> Option<u64> {
        match self.location {
            Location::Queued(_) => None,
            Location::Stored { first_page, .. } => Some(first_page),
        }
    }
}

#[derive(Default)]
pub(super) struct RegionUsage {
    pub used_page_count: AtomicU64,
    /// Whether the region's table on the disk is out of date.
    pub is_dirty: AtomicBool,
    /// Whether its free pages are known to be zero.
    pub is_erased: AtomicBool,
}

type Shard = RwLock<HashMap<ExtentKey, Entry, RandomState>>;

pub(super) struct Index {
    shards: Box<[Shard]>,
    hasher: RandomState,
    pub region_page_count: u32,
    pub regions: Box<[RegionUsage]>,
    /// Both are locked after a shard, and neither while the other is held.
    pub queues: Mutex<EvictionQueues<ExtentKey>>,
    /// In pages. They are reused at once: a late reader fails its checksum.
    pub holes: Mutex<Holes>,
    layout_bytes: AtomicU64,
    created_at: Instant,
}

impl Index {
    pub fn new(region_count: usize, region_page_count: u32) -> Self {
        Self {
            shards: (0..SHARD_COUNT).map(|_| Shard::default()).collect(),
            hasher: RandomState::default(),
            region_page_count,
            regions: (0..region_count).map(|_| RegionUsage::default()).collect(),
            queues: Mutex::new(EvictionQueues::new()),
            holes: Mutex::default(),
            layout_bytes: 0.into(),
            created_at: Instant::now(),
        }
    }

    pub fn get_region_id(&self, page: u64) -> usize {
        (page / u64::from(self.region_page_count)) as usize
    }

    /// The pages of the region that can hold extents.
    pub fn get_extent_pages(&self, region_id: usize) -> Range<u64> {
        let first_page = region_id as u64 * u64::from(self.region_page_count);
        first_page..first_page + u64::from(count_extent_pages(self.region_page_count))
    }

    /// Returns an entry at the end of `queue`.
    pub fn create_entry(&self, location: Location, nonce: u64, queue: Queue) -> Entry {
        let new_bytes = match &location {
            Location::Queued(extent) => extent.get_data().len() as u64,
            Location::Stored { .. } => 0,
        };
        let position = self.queues.lock().create_position(queue, new_bytes);
        let (hit_count, protected_until_s) = Default::default();
        Entry { location, nonce, hit_count, claim: Claim::Claimed, protected_until_s, position }
    }

    fn get_age_s(&self) -> u32 {
        self.created_at.elapsed().as_secs() as u32
    }

    /// As [`Self::read_entry`], and the entry no longer counts as an orphan.
    pub fn claim_entry<T>(&self, key: ExtentKey, read: impl FnOnce(&Entry) -> T) -> Option<T> {
        let (result, claim) = self.read_entry(key, |entry| (read(entry), entry.claim))?;
        if claim != Claim::Claimed {
            self.update_entry(key, |entry| {
                let mut entry = entry?;
                if entry.claim == Claim::Overdue && entry.position.get_queue() == Queue::Scan {
                    entry.position = self.queues.lock().create_position(Queue::Probation, 0);
                }
                Some(Entry { claim: Claim::Claimed, ..entry })
            });
        }
        Some(result)
    }

    /// Moves the recovered entries that nothing has claimed to [`Queue::Scan`]. Returns their number.
    pub fn demote_orphans(&self) -> usize {
        let is_orphan = |entry: &Entry| {
            entry.claim == Claim::Pending && entry.position.get_queue() > Queue::Scanned
        };
        let demote_shard = |shard: &Shard| {
            let keys =
                Vec::from_iter(shard.read().iter().filter(|it| is_orphan(it.1)).map(|it| *it.0));
            for &key in &keys {
                self.update_entry(key, |entry| match entry? {
                    entry if is_orphan(&entry) => {
                        let position = self.queues.lock().create_position(Queue::Scan, 0);
                        Some(Entry { position, claim: Claim::Overdue, ..entry })
                    }
                    entry => Some(entry),
                });
            }
            keys.len()
        };
        self.shards.iter().map(demote_shard).sum()
    }

    pub fn protect_entry(&self, key: ExtentKey) {
        let end_s = self.get_age_s() + PROTECTION_DURATION_S;
        self.claim_entry(key, |entry| entry.protected_until_s.store(end_s, Relaxed));
    }

    pub fn is_protected(&self, key: ExtentKey) -> bool {
        let end_s = self.read_entry(key, |entry| entry.protected_until_s.load(Relaxed));
        end_s.is_some_and(|end_s| end_s > self.get_age_s())
    }

    pub fn record_hit(&self, key: ExtentKey) {
        self.read_entry(key, |entry| entry.hit_count.fetch_max(1, Relaxed));
    }

    /// Moves the key's entry to the end of `queue`, unless it has that class.
    pub fn set_queue(&self, key: ExtentKey, queue: Queue) {
        if self.read_entry(key, |entry| entry.position.get_queue().differs_in_class(queue))
            == Some(true)
        {
            let position = self.queues.lock().create_position(queue, 0);
            self.update_entry(key, |entry| Some(Entry { position, ..entry? }));
        }
    }

    pub fn age_active_entries(&self) {
        let end = self.queues.lock().get_end_position(Queue::Active);
        for (position, key) in std::iter::from_fn(|| self.queues.lock().find_oldest_entry(end)) {
            self.update_entry(key, |entry| match entry? {
                entry if entry.position != position => Some(entry),
                entry => {
                    let queue = Queue::select_aged_queue(entry.hit_count.swap(0, Relaxed));
                    Some(Entry { position: self.queues.lock().create_position(queue, 0), ..entry })
                }
            });
        }
    }

    /// Evicts the entry that the queues gave as their victim, or moves it if it was hit. Returns
    /// its size if it was evicted.
    pub fn process_victim(&self, key: ExtentKey, position: Position) -> Option<u64> {
        let mut evicted_pages = None;
        self.update_entry(key, |entry| match entry? {
            entry if entry.position != position => Some(entry),
            entry => {
                let successor = position.get_queue().get_successor(entry.hit_count.load(Relaxed));
                evicted_pages = entry.get_allocated_pages().filter(|_| successor.is_none());
                let (queue, hit_count) = successor?;
                let position = self.queues.lock().create_position(queue, 0);
                Some(Entry { position, hit_count: hit_count.into(), ..entry })
            }
        });
        evicted_pages.map(|pages| (pages.end - pages.start) * PAGE_BYTES as u64)
    }

    /// Starts loading the entries of the first `keys` into the CPU's cache. Taking a lock waits for
    /// earlier loads, so all locks are taken first. None is waited for, so that cannot deadlock.
    pub fn prefetch_entries(&self, keys: impl Iterator<Item = ExtentKey>) {
        let shards: SmallVec<[_; MAX_PREFETCH_COUNT]> =
            keys.take(MAX_PREFETCH_COUNT).map(|key| (self.get_shard(key), key)).collect();
        shards.iter().for_each(|(shard, _)| prefetch_line(*shard));
        let guards: SmallVec<[_; MAX_PREFETCH_COUNT]> =
            shards.iter().filter_map(|(shard, key)| Some((shard.try_read()?, key))).collect();
        for entry in guards.iter().filter_map(|(shard, key)| shard.get(key)) {
            if let Location::Stored { layout, .. } = &entry.location {
                layout.prefetch_words();
            }
        }
    }

    pub fn read_entry<T>(&self, key: ExtentKey, read: impl FnOnce(&Entry) -> T) -> Option<T> {
        self.get_shard(key).read().get(&key).map(read)
    }

    /// Atomically replaces the key's entry, or its absence, by what `update` returns. Pages that
    /// the entry no longer occupies become a hole.
    pub fn update_entry(
        &self,
        key: ExtentKey,
        update: impl FnOnce(Option<Entry>) -> Option<Entry>,
    ) {
        let mut shard = self.get_shard(key).write();
        let old_entry = shard.remove(&key).inspect(|entry| self.account_entry(key, entry, false));
        let mut freed_pages = old_entry.as_ref().and_then(Entry::get_allocated_pages);
        if let Some(entry) = update(old_entry) {
            freed_pages.take_if(|pages| Some(pages.start) == entry.get_first_page());
            self.account_entry(key, &entry, true);
            shard.insert(key, entry);
        }
        freed_pages.into_iter().for_each(|pages| self.free_written_pages(pages));
    }

    pub fn free_written_pages(&self, pages: Range<u64>) {
        self.regions[self.get_region_id(pages.start)].is_erased.store(false, Relaxed);
        self.holes.lock().free_range(pages);
    }

    pub fn list_keys(&self, is_selected: impl Fn(ExtentKey) -> bool) -> Vec<ExtentKey> {
        let list_shard = |shard: &Shard| {
            Vec::from_iter(shard.read().keys().copied().filter(|key| is_selected(*key)))
        };
        self.shards.iter().flat_map(list_shard).collect()
    }

    /// Removes the entry if it is still that of the insert `nonce`, at `first_page` or queued.
    pub fn remove_copy(&self, key: ExtentKey, nonce: u64, first_page: Option<u64>) -> bool {
        let mut removed = None;
        self.update_entry(key, |mut entry| {
            removed =
                entry.take_if(|entry| entry.nonce == nonce && entry.get_first_page() == first_page);
            entry
        });
        removed.is_some()
    }

    pub fn get_size_bytes(&self) -> u64 {
        // A hash table keeps an eighth of its slots empty, and has a control byte for each.
        let slot_count: usize =
            self.shards.iter().map(|shard| shard.read().capacity() * 8 / 7).sum();
        let table_bytes = slot_count * (size_of::<(ExtentKey, Entry)>() + 1);
        let hole_bytes = self.holes.lock().count_holes() * Holes::HOLE_BYTES;
        (table_bytes + hole_bytes + 128 * self.regions.len()) as u64
            + self.layout_bytes.load(Relaxed)
    }

    fn account_entry(&self, key: ExtentKey, entry: &Entry, is_added: bool) {
        let Location::Stored { first_page, layout } = &entry.location else { return };
        let region = &self.regions[self.get_region_id(*first_page)];
        let page_count = u64::from(layout.get_allocated_page_count());
        let size_bytes = page_count * PAGE_BYTES as u64;
        let apply = if is_added {
            self.queues.lock().insert_entry(entry.position, key, size_bytes);
            AtomicU64::fetch_add
        } else {
            self.queues.lock().remove_entry(entry.position, size_bytes);
            AtomicU64::fetch_sub
        };
        let layout_bytes = (layout.get_size_bytes() + STORED_OVERHEAD_BYTES) as u64;
        apply(&self.layout_bytes, layout_bytes, Relaxed);
        apply(&region.used_page_count, page_count, Relaxed);
        region.is_dirty.store(true, Relaxed);
    }

    fn get_shard(&self, key: ExtentKey) -> &Shard {
        &self.shards[self.hasher.hash_one(key) as usize % SHARD_COUNT]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_resident_bytes() -> u64 {
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
        line.trim_end_matches("kB").trim().parse::<u64>().unwrap() * 1024
    }

    /// Returns the index's own estimate and the growth of the process, as shares of the data.
    fn measure_index(cached_bytes: u64, row_bytes: u32) -> (f64, f64) {
        let offsets: Vec<u32> =
            (0..=Extent::TARGET_BYTES as u32).step_by(row_bytes as usize).collect();
        let (layout, resident_before) = (Layout::new(&offsets), get_resident_bytes());
        let extent_count = cached_bytes / u64::from(offsets[offsets.len() - 1]);
        let (page_count, region_page_count) =
            (u64::from(layout.get_page_count()), (64 << 20) / PAGE_BYTES as u32);
        let index = Index::new(
            (extent_count * page_count).div_ceil(region_page_count.into()) as usize,
            region_page_count,
        );
        let mut region_keys = vec![Vec::new(); index.regions.len()];
        for number in 0..extent_count {
            let (key, first_page) = (ExtentKey(number.into()), number * page_count);
            index.update_entry(key, |_| {
                let location = Location::Stored { first_page, layout: layout.clone() };
                Some(index.create_entry(location, number, Queue::Probation))
            });
            region_keys[index.get_region_id(first_page)].push(key);
        }
        let growth_bytes = get_resident_bytes().saturating_sub(resident_before);
        (
            index.get_size_bytes() as f64 / cached_bytes as f64,
            growth_bytes as f64 / cached_bytes as f64,
        )
    }

    #[test]
    fn index_takes_under_a_quarter_percent_of_7_tb() {
        // The smaller index is first, as the next one reuses its memory.
        for (cached_bytes, row_bytes) in [(50_000_000_000, 100), (7_000_000_000_000, 4291)] {
            let (estimate, growth) = measure_index(cached_bytes, row_bytes);
            println!(
                "{cached_bytes} bytes in rows of {row_bytes}: estimate {:.4}%, resident {:.4}%",
                estimate * 100.0,
                growth * 100.0
            );
            // The memory of concurrent tests would dominate the growth for the smaller index.
            assert!(estimate <= 0.0025 && (growth <= 0.0025 || row_bytes == 100));
        }
    }
}
