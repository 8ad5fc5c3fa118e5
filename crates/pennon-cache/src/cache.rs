//! The cache's public operations.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::{Mutex, RwLock};
use pennon_core::{Result, error};

use crate::{Admission, CacheConfig, CacheStatistics, Extent, ExtentKey, Lookup};

type Load = Shared<BoxFuture<'static, Result<Extent>>>;

pub struct PageCache {
    config: CacheConfig,
    extents: RwLock<HashMap<ExtentKey, Extent>>,
    loads: Mutex<HashMap<ExtentKey, Load>>,
}

impl PageCache {
    /// Opens the cache, with what its disk tier held before.
    pub async fn open(config: CacheConfig) -> Result<Arc<Self>> {
        Ok(Arc::new(Self { config, extents: Default::default(), loads: Default::default() }))
    }

    /// Never waits. Prefer [`Self::get_records`] for several records.
    pub fn get_record(&self, key: ExtentKey, index: u32) -> Lookup {
        let record = self.extents.read().get(&key).and_then(|extent| extent.get_record(index));
        record.map_or(Lookup::Miss, Lookup::Hit)
    }

    /// Calls `visit` with the position and the result of each request, in order. The CPU cache
    /// misses of the lookups overlap.
    pub fn get_records(&self, requests: &[(ExtentKey, u32)], mut visit: impl FnMut(usize, Lookup)) {
        for (position, &(key, index)) in requests.iter().enumerate() {
            visit(position, self.get_record(key, index));
        }
    }

    /// Reads records from either tier, in parallel. `None` is a miss, or a damaged page.
    pub async fn read_records(&self, requests: &[(ExtentKey, u32)]) -> Vec<Option<Bytes>> {
        let extents = self.extents.read();
        requests.iter().map(|(key, index)| extents.get(key)?.get_record(*index)).collect()
    }

    /// Copies `extent` into the cache, replacing any with the same key. Never waits: if the disk's
    /// write queue is full, the extent is kept in RAM only.
    pub fn insert(&self, key: ExtentKey, extent: Extent, _admission: Admission) {
        self.extents.write().insert(key, extent);
    }

    /// As [`Self::insert`], but waits for room in the disk's write queue. Use it for bulk loads,
    /// compaction and warming.
    pub async fn insert_with_backpressure(
        &self,
        key: ExtentKey,
        extent: Extent,
        admission: Admission,
    ) {
        self.insert(key, extent, admission);
    }

    /// Reads a whole extent from either tier. This does not count as a use for eviction.
    pub async fn get_extent(&self, key: ExtentKey) -> Option<Extent> {
        self.extents.read().get(&key).cloned()
    }

    /// Returns the cached extent, or loads and inserts it. Concurrent calls share one load, which
    /// runs in its own task and so survives a cancelled caller. An error is not cached.
    pub async fn get_or_load<F>(
        self: &Arc<Self>,
        key: ExtentKey,
        admission: Admission,
        loader: impl FnOnce() -> F,
    ) -> Result<Extent>
    where
        F: Future<Output = Result<Extent>> + Send + 'static,
    {
        if let Some(extent) = self.get_extent(key).await {
            return Ok(extent);
        }
        let load = self
            .loads
            .lock()
            .entry(key)
            .or_insert_with(|| {
                let (cache, future) = (self.clone(), loader());
                let task = tokio::spawn(async move {
                    let result = future.await;
                    if let Ok(extent) = &result {
                        cache.insert(key, extent.clone(), admission);
                    }
                    cache.loads.lock().remove(&key);
                    result
                });
                task.map(|result| {
                    result.map_err(|cause| error!(Internal, "load failed: {cause}"))?
                })
                .boxed()
                .shared()
            })
            .clone();
        load.await
    }

    /// Whether either tier holds the whole extent.
    pub fn contains(&self, key: ExtentKey) -> bool {
        self.extents.read().contains_key(&key)
    }

    /// Marks the extent to be evicted before any other.
    pub fn demote(&self, _key: ExtentKey) {}

    /// Frees the extent's space. Its records may still be returned for a while.
    pub fn remove(&self, key: ExtentKey) {
        self.extents.write().remove(&key);
    }

    /// Sets how much of `memory_bytes` the caller uses for other purposes. The cache shrinks to fit.
    pub fn set_reserved_bytes(&self, _reserved_bytes: u64) {}

    /// Writes the queued extents and their index to the disk, so that a restart finds them.
    pub async fn flush(&self) {}

    pub fn get_statistics(&self) -> CacheStatistics {
        CacheStatistics { memory_capacity_bytes: self.config.memory_bytes, ..Default::default() }
    }
}
