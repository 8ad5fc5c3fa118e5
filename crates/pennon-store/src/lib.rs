//! The object store client: rate control with priorities, retries, hedging and shared uploads.

mod config;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
pub use config::StoreConfig;
use object_store::ObjectStore;
use pennon_core::{Result, SharedObjectId};

/// The order in which waiting requests are sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// A commit or a fetch waits for the request.
    Demand,
    Prefetch,
    Maintenance,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ObjectInfo {
    pub key: String,
    pub size_bytes: u64,
    /// Unix time.
    pub modified_at_ms: u64,
}

/// Requests sent, retries and hedges included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StoreStatistics {
    pub read_count: u64,
    pub write_count: u64,
}

/// A missing object is `NotFound`. An outage is `Unavailable`, after which a write may have
/// taken effect.
pub struct Store;

#[allow(unused_variables)]
impl Store {
    pub fn new(config: StoreConfig) -> Result<Self> {
        todo!()
    }
    /// For tests, over for example `object_store::memory::InMemory`.
    pub fn from_object_store(backend: Arc<dyn ObjectStore>) -> Self {
        todo!()
    }
    /// For tests.
    pub fn new_in_memory() -> Self {
        todo!()
    }
    pub async fn get(&self, key: &str, priority: Priority) -> Result<Bytes> {
        todo!()
    }
    /// The result is shorter than `range` if the object ends inside it.
    pub async fn get_range(
        &self,
        key: &str,
        range: Range<u64>,
        priority: Priority,
    ) -> Result<Bytes> {
        todo!()
    }
    pub async fn head(&self, key: &str, priority: Priority) -> Result<ObjectInfo> {
        todo!()
    }
    /// A delayed attempt may land later, so write each key with one content only.
    pub async fn put(&self, key: &str, data: Bytes, priority: Priority) -> Result<()> {
        todo!()
    }
    /// Fails with `AlreadyExists` if the object exists with other contents.
    pub async fn put_if_absent(&self, key: &str, data: Bytes, priority: Priority) -> Result<()> {
        todo!()
    }
    /// Starts a streaming upload in bounded memory. A small object takes one PUT.
    pub fn start_upload(self: &Arc<Self>, key: &str, priority: Priority) -> Upload {
        todo!()
    }
    /// All objects whose key starts with the string `prefix`, in key order.
    pub async fn list(&self, prefix: &str, priority: Priority) -> Result<Vec<ObjectInfo>> {
        todo!()
    }
    /// The first 1,000 or fewer of them after the key `start_after`. Empty at the end.
    pub async fn list_page(
        &self,
        prefix: &str,
        start_after: Option<&str>,
        priority: Priority,
    ) -> Result<Vec<ObjectInfo>> {
        todo!()
    }
    /// Deletes 1,000 objects with each request. A missing object is not an error.
    pub async fn delete_many(&self, keys: &[String], priority: Priority) -> Result<()> {
        todo!()
    }
    pub fn get_statistics(&self) -> StoreStatistics {
        todo!()
    }
}

/// A streaming upload. Dropping it before `finish` aborts it.
pub struct Upload;

#[allow(unused_variables)]
impl Upload {
    /// Waits while too many parts are in flight.
    pub async fn write(&mut self, data: Bytes) -> Result<()> {
        todo!()
    }
    /// Returns the size of the object, once the store has confirmed it.
    pub async fn finish(self) -> Result<u64> {
        todo!()
    }
}

/// Packs the small files of concurrent commits into one object.
pub struct SharedUploader;

#[allow(unused_variables)]
impl SharedUploader {
    /// Files above this size are better uploaded as objects of their own.
    pub const MAX_FILE_BYTES: usize = 1 << 20;
    /// Must be called inside a Tokio runtime.
    pub fn new(store: Arc<Store>) -> Self {
        todo!()
    }
    /// Returns the object and the offset of `data` in it, once the store has confirmed the object.
    pub async fn upload(&self, data: Bytes) -> Result<(SharedObjectId, u64)> {
        todo!()
    }
}
