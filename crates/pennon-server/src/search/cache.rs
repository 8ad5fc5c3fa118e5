//! The decoded data that searches share, within one budget.

use std::{
    any::Any,
    marker::PhantomData,
    ops::Deref,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use foldhash::HashMap;
use pennon_core::{FragmentId, Result, TableId, TableState, Version};
use quick_cache::{OptionsBuilder, Weighter, sync::Cache};
use uuid::Uuid;

use crate::{
    runtime::{MemoryBudget, TrackedMemory},
    tables::TableRegistry,
};

const ENTRY_OVERHEAD_BYTES: usize = 256;
/// An entry must fit in one shard.
const MIN_SHARD_BYTES: usize = 64 << 20;
const MAX_SHARD_COUNT: usize = 16;
const EXPIRY_INTERVAL: Duration = Duration::from_secs(5);
/// An entry that the table's latest version does not need is dropped once unused for this many intervals.
const OUTDATED_INTERVAL_COUNT: u64 = 2;
/// The same for all entries of a table that has no searches.
const IDLE_INTERVAL_COUNT: u64 = 180;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct CacheKey {
    pub table_id: TableId,
    pub item: Item,
}

/// Each variant has one type of value.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Item {
    RecentVersions,
    /// Of a version that has left the table's history.
    OldState(Version),
    Segment(SegmentId),
    SegmentBlock(SegmentId, u32),
    /// With a hash of the columns.
    FilterColumns(BlockId, u128),
    /// With a hash of the vector column and the model.
    Assignments(BlockId, u128),
    /// With a hash of the centroids.
    Centroids(u128),
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct SegmentId {
    pub uuid: Uuid,
    /// A Lance client chooses the UUID, and could use it again.
    pub metadata_hash: u64,
}

/// Consecutive rows of a fragment.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct BlockId {
    pub fragment_id: FragmentId,
    /// Of the fragment's files and the layout of its rows.
    pub contents_hash: u128,
    pub first_offset: u32,
}

impl Item {
    fn is_needed_by(&self, head: &TableState) -> bool {
        match self {
            Self::RecentVersions => true,
            // The segments hold their centroids.
            Self::OldState(_) | Self::Centroids(_) => false,
            Self::Segment(id) | Self::SegmentBlock(id, _) => {
                head.indices.iter().any(|it| it.uuid == id.uuid)
            }
            Self::FilterColumns(id, _) | Self::Assignments(id, _) => {
                head.fragments.contains_key(&id.fragment_id)
            }
        }
    }
}

struct Entry<T: ?Sized> {
    size_bytes: usize,
    /// The number of the expiry interval.
    last_used: AtomicU64,
    /// An evicted entry counts until its last search has finished.
    _memory: TrackedMemory,
    value: T,
}

type SharedEntry = Arc<Entry<dyn Any + Send + Sync>>;

pub struct Cached<T>(SharedEntry, PhantomData<T>);

impl<T> Clone for Cached<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone(), PhantomData)
    }
}

impl<T: 'static> Deref for Cached<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.0.value.downcast_ref().expect("an item has one type of value")
    }
}

#[derive(Clone)]
struct EntryWeighter;

impl Weighter<CacheKey, SharedEntry> for EntryWeighter {
    fn weight(&self, _: &CacheKey, entry: &SharedEntry) -> u64 {
        entry.size_bytes as u64
    }
}

pub struct SearchCache {
    entries: Cache<CacheKey, SharedEntry, EntryWeighter>,
    pub capacity_bytes: usize,
    /// A larger entry would not be kept.
    pub max_entry_bytes: usize,
    memory: Arc<MemoryBudget>,
    interval_number: AtomicU64,
}

impl SearchCache {
    pub fn new(capacity_bytes: usize, memory: Arc<MemoryBudget>) -> Arc<Self> {
        let shard_count =
            1 << (capacity_bytes / MIN_SHARD_BYTES / 4).clamp(1, MAX_SHARD_COUNT).ilog2();
        let options = OptionsBuilder::new()
            .shards(shard_count)
            .weight_capacity(capacity_bytes as u64)
            .estimated_items_capacity((capacity_bytes >> 18).max(1024))
            .build()
            .expect("both capacities are set");
        let entries =
            Cache::with_options(options, EntryWeighter, Default::default(), Default::default());
        let max_entry_bytes = capacity_bytes / shard_count / 2;
        Arc::new(Self {
            entries,
            capacity_bytes,
            max_entry_bytes,
            memory,
            interval_number: 0.into(),
        })
    }

    fn create_entry<T: Any + Send + Sync>(&self, value: T, size_bytes: usize) -> SharedEntry {
        let (size_bytes, last_used) =
            (size_bytes + ENTRY_OVERHEAD_BYTES, self.interval_number.load(Relaxed).into());
        Arc::new(Entry { size_bytes, last_used, _memory: self.memory.track(size_bytes), value })
    }

    fn record_use<T>(&self, entry: SharedEntry) -> Cached<T> {
        let interval_number = self.interval_number.load(Relaxed);
        if entry.last_used.load(Relaxed) != interval_number {
            entry.last_used.store(interval_number, Relaxed);
        }
        Cached(entry, PhantomData)
    }

    pub fn get<T>(&self, key: CacheKey) -> Option<Cached<T>> {
        self.entries.get(&key).map(|entry| self.record_use(entry))
    }

    /// As [`Self::get`], but it does not count as a use.
    pub fn peek<T>(&self, key: CacheKey) -> Option<Cached<T>> {
        self.entries.peek(&key).map(|entry| Cached(entry, PhantomData))
    }

    pub fn remove(&self, key: CacheKey) {
        self.entries.remove(&key);
    }

    /// `load` returns the value and its size. Concurrent callers share one load.
    pub async fn get_or_load<T: Any + Send + Sync>(
        &self,
        key: CacheKey,
        load: impl Future<Output = Result<(T, usize)>>,
    ) -> Result<Cached<T>> {
        if let Some(value) = self.get(key) {
            return Ok(value);
        }
        let load =
            async { load.await.map(|(value, size_bytes)| self.create_entry(value, size_bytes)) };
        Ok(self.record_use(Box::pin(self.entries.get_or_insert_async(&key, load)).await?))
    }

    /// Returns the memory of entries that are no longer needed to the page cache.
    pub async fn run_expiry(self: Arc<Self>, tables: Arc<TableRegistry>) {
        loop {
            tokio::time::sleep(EXPIRY_INTERVAL).await;
            let interval_number = self.interval_number.fetch_add(1, Relaxed);
            let count_idle_intervals =
                |entry: &SharedEntry| interval_number.saturating_sub(entry.last_used.load(Relaxed));
            let find_searched_head = |table_id| {
                let versions =
                    self.entries.peek(&CacheKey { table_id, item: Item::RecentVersions })?;
                let is_searched = count_idle_intervals(&versions) < IDLE_INTERVAL_COUNT;
                tables.get_table(table_id).filter(|_| is_searched).map(|table| table.get_head())
            };
            let mut heads = HashMap::default();
            for (key, entry) in self.entries.iter() {
                // A segment that stands in for another keeps all of its blocks.
                let segment = match key.item {
                    Item::SegmentBlock(id, _) => {
                        self.entries.peek(&CacheKey { item: Item::Segment(id), ..key })
                    }
                    _ => None,
                };
                if count_idle_intervals(&segment.unwrap_or(entry)) >= OUTDATED_INTERVAL_COUNT {
                    let head = heads
                        .entry(key.table_id)
                        .or_insert_with(|| find_searched_head(key.table_id));
                    if !head.as_ref().is_some_and(|head| key.item.is_needed_by(head)) {
                        self.remove(key);
                    }
                }
            }
            metrics::gauge!("pennon_search_cache_bytes").set(self.entries.weight() as f64);
        }
    }
}
