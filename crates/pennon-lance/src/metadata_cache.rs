//! The process's cache of parsed footers and page tables, and of row ids as manifests encode them.
//!
//! Lance's parsed metadata keeps slices of the buffers that it was read from, and Lance's own cache
//! counts only the slices. Here the entries of a fragment are evicted together, and weigh as much
//! as every buffer that they keep alive.

use std::{
    collections::HashMap,
    sync::{Arc, LazyLock, Weak},
};

use async_trait::async_trait;
use bytes::Bytes;
use lance_core::cache::{CacheBackend, CacheCodec, CacheEntry, CacheLoader, InternalCacheKey};
use parking_lot::Mutex;
use pennon_core::{DataFile, FileId, FileLocation, Fragment, TableId};
use quick_cache::{OptionsBuilder, Weighter, sync::Cache};

const DEFAULT_CAPACITY_BYTES: u64 = 64 << 20;
/// The allocations around one entry, which Lance does not count.
const ENTRY_OVERHEAD_BYTES: usize = 256;

type FragmentKey = (TableId, Vec<(FileId, FileLocation)>);
type WeightedFragment = (Arc<Mutex<FragmentEntries>>, u64);

static CACHE: LazyLock<Cache<FragmentKey, WeightedFragment, StoredWeight>> = LazyLock::new(|| {
    // With one shard, one fragment may take the whole capacity.
    let mut options = OptionsBuilder::new();
    options.shards(1).estimated_items_capacity(4096).weight_capacity(DEFAULT_CAPACITY_BYTES);
    let options = options.build().expect("the options are complete");
    Cache::with_options(options, StoredWeight, Default::default(), Default::default())
});

/// Bounds the memory of the metadata of all Lance files in this process.
pub fn set_metadata_cache_capacity(capacity_bytes: u64) {
    CACHE.set_capacity(capacity_bytes);
}

pub fn get_metadata_cache_bytes() -> u64 {
    CACHE.weight()
}

#[derive(Clone)]
struct StoredWeight;

impl Weighter<FragmentKey, WeightedFragment> for StoredWeight {
    fn weight(&self, _: &FragmentKey, (_, size_bytes): &WeightedFragment) -> u64 {
        *size_bytes
    }
}

#[derive(Default)]
struct FragmentEntries {
    entries: HashMap<InternalCacheKey, (CacheEntry, usize)>,
    /// The buffers that were read before an entry was made, and so may be part of it.
    buffers: Vec<Weak<Vec<u8>>>,
    /// Fragments with the same files may differ in their row ids, so the encoding names its fragment.
    encoded_row_ids: Option<(Weak<Fragment>, Bytes)>,
}

/// Every manifest has the row ids of every fragment, and `encode` takes time for each scattered one.
pub(crate) fn get_or_encode_row_ids(
    table_id: TableId,
    fragment: &Arc<Fragment>,
    encode: impl FnOnce() -> Bytes,
) -> Bytes {
    let metadata = FragmentMetadata::open(table_id, &fragment.files);
    let identity = Arc::downgrade(fragment);
    let entry = metadata.fragment.lock().encoded_row_ids.clone();
    entry.filter(|entry| entry.0.ptr_eq(&identity)).map(|entry| entry.1).unwrap_or_else(|| {
        let encoding = encode();
        metadata.fragment.lock().encoded_row_ids = Some((identity, encoding.clone()));
        encoding
    })
}

/// The cache that Lance sees during one read of one fragment.
#[derive(Default)]
pub(crate) struct FragmentMetadata {
    /// `None` if no other read shares the entries.
    key: Option<FragmentKey>,
    fragment: Arc<Mutex<FragmentEntries>>,
    /// The buffers that this read has received since it last made an entry.
    recent_buffers: Mutex<Vec<Weak<Vec<u8>>>>,
}

struct TrackedBuffer(Arc<Vec<u8>>);

impl AsRef<[u8]> for TrackedBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl FragmentMetadata {
    pub fn open(table_id: TableId, files: &[DataFile]) -> Self {
        let key = (table_id, files.iter().map(|file| (file.id, file.location.clone())).collect());
        let fragment = CACHE.get(&key).map(|(fragment, _)| fragment).unwrap_or_default();
        Self { key: Some(key), fragment, recent_buffers: Mutex::default() }
    }

    /// Returns whether `old` was an entry of this read alone.
    pub fn replace_entry(&self, old: CacheEntry, new: CacheEntry) -> bool {
        let mut fragment = self.fragment.lock();
        let mut entries = fragment.entries.values_mut().filter(|_| self.key.is_none());
        entries.find(|entry| Arc::ptr_eq(&entry.0, &old)).map(|entry| entry.0 = new).is_some()
    }

    /// Copies `bytes`, which may be a slice of a much larger allocation.
    pub fn track_buffer(&self, bytes: &[u8]) -> Bytes {
        let buffer = Arc::new(bytes.to_vec());
        self.recent_buffers.lock().push(Arc::downgrade(&buffer));
        Bytes::from_owner(TrackedBuffer(buffer))
    }
}

/// Publishes the entries at their current weight, also after a read that failed or was cancelled.
/// The buffers that the read used only for parsing are gone by now.
impl Drop for FragmentMetadata {
    fn drop(&mut self) {
        let mut fragment = self.fragment.lock();
        fragment.buffers.retain(|buffer| buffer.strong_count() > 0);
        let buffers = fragment.buffers.iter().filter_map(Weak::upgrade);
        let entry_sizes = fragment.entries.values().map(|entry| entry.1 + ENTRY_OVERHEAD_BYTES);
        let row_id_sizes =
            fragment.encoded_row_ids.iter().map(|it| it.1.len() + ENTRY_OVERHEAD_BYTES);
        let size_bytes: usize =
            buffers.map(|buffer| buffer.len()).chain(entry_sizes).chain(row_id_sizes).sum();
        if let Some(key) = self.key.take().filter(|_| size_bytes > 0) {
            CACHE.insert(key, (self.fragment.clone(), size_bytes as u64));
        }
    }
}

impl std::fmt::Debug for FragmentMetadata {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "the metadata of {:?}", self.key)
    }
}

#[async_trait]
impl CacheBackend for FragmentMetadata {
    async fn get(&self, key: &InternalCacheKey, _: Option<CacheCodec>) -> Option<CacheEntry> {
        self.fragment.lock().entries.get(key).map(|(entry, _)| entry.clone())
    }

    async fn insert(
        &self,
        key: &InternalCacheKey,
        entry: CacheEntry,
        size_bytes: usize,
        _: Option<CacheCodec>,
    ) {
        let mut fragment = self.fragment.lock();
        fragment.buffers.append(&mut self.recent_buffers.lock());
        fragment.entries.insert(*key, (entry, size_bytes));
    }

    async fn get_or_insert<'a>(
        &self,
        key: &InternalCacheKey,
        loader: CacheLoader<'a>,
        _: Option<CacheCodec>,
    ) -> lance_core::Result<(CacheEntry, bool)> {
        if let Some(entry) = self.get(key, None).await {
            return Ok((entry, true));
        }
        let (entry, size_bytes) = loader.await?;
        self.insert(key, entry.clone(), size_bytes, None).await;
        Ok((entry, false))
    }

    async fn clear(&self) {
        *self.fragment.lock() = FragmentEntries::default();
    }

    async fn num_entries(&self) -> usize {
        self.fragment.lock().entries.len()
    }

    async fn size_bytes(&self) -> usize {
        self.fragment.lock().entries.values().map(|(_, size_bytes)| size_bytes).sum()
    }
}
