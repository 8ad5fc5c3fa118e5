//! Loads that concurrent misses share.

use std::collections::hash_map;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::Shared;
use pennon_core::{ErrorKind, Result, error};
use tokio::sync::oneshot;

use super::PageCache;
use crate::disk::ReadPriority;
use crate::policy::Queue;
use crate::ram::EntryId;
use crate::{Admission, Extent, ExtentKey};

pub(super) type Load = Shared<oneshot::Receiver<Result<Extent>>>;

/// Loads of different kinds are not shared, so a caller that must not wait for another node never does.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum LoadKind {
    Local,
    /// It waits for a load on another node.
    Delegated,
}

pub(super) type LoadId = (EntryId, LoadKind);

/// Ends a load when dropped, so that a panic does not leave it registered.
struct LoadRegistration {
    cache: Arc<PageCache>,
    id: LoadId,
}

impl Drop for LoadRegistration {
    fn drop(&mut self) {
        self.cache.loads.lock().remove(&self.id);
    }
}

impl PageCache {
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
        self.get_or_load_with_kind(key, LoadKind::Local, admission, loader).await
    }

    /// As [`Self::get_or_load`], which shares the loads of [`LoadKind::Local`].
    pub async fn get_or_load_with_kind<F>(
        self: &Arc<Self>,
        key: ExtentKey,
        kind: LoadKind,
        admission: Admission,
        loader: impl FnOnce() -> F,
    ) -> Result<Extent>
    where
        F: Future<Output = Result<Extent>> + Send + 'static,
    {
        if let Some(extent) = self.ram.get_extent(key, true) {
            return Ok(extent);
        }
        let start_load = || {
            let (cache, future) = (self.clone(), loader());
            async move {
                // This also finds the result of a load that ended just before this one was registered.
                if let Some(extent) = cache.read_extent(key, ReadPriority::Demand).await {
                    return Ok(extent);
                }
                cache.load_count.fetch_add(1, Relaxed);
                let is_refault = admission == Admission::Optional
                    && cache.get_recent_evictions().contains(key, Instant::now());
                // The extents in use exceed the room that optional ones have.
                let admission = if is_refault { Admission::Active } else { admission };
                let extent = future.await?;
                cache.insert_with_backpressure(key, extent.clone(), admission).await;
                Ok(extent)
            }
        };
        self.share_load((EntryId::for_extent(key), kind), start_load).await
    }

    /// As [`Self::get_or_load`], for a source that may have been created just before the call. Only
    /// a load that started after the call can report that the source does not exist.
    pub async fn get_or_load_recent<F>(
        self: &Arc<Self>,
        key: ExtentKey,
        admission: Admission,
        loader: impl Fn() -> F,
    ) -> Result<Extent>
    where
        F: Future<Output = Result<Extent>> + Send + 'static,
    {
        use ErrorKind::{NotFound, TableNotFound, VersionNotFound};
        let mut is_own_load = false;
        let start_load = || {
            is_own_load = true;
            loader()
        };
        let result = self.get_or_load(key, admission, start_load).await;
        match result.as_ref().map_err(|error| error.kind) {
            // The joined load has ended, so any other started after this call.
            Err(NotFound | TableNotFound | VersionNotFound) if !is_own_load => {
                self.get_or_load(key, admission, loader).await
            }
            _ => result,
        }
    }

    /// As [`Self::get_or_load`], for one record of an extent that is not cached. The record is
    /// cached in RAM only.
    pub async fn get_or_load_record<F>(
        self: &Arc<Self>,
        (key, index): (ExtentKey, u32),
        admission: Admission,
        loader: impl FnOnce() -> F,
    ) -> Result<Bytes>
    where
        F: Future<Output = Result<Bytes>> + Send + 'static,
    {
        let start_load = || {
            let (cache, future) = (self.clone(), loader());
            async move {
                if let Some(record) = cache.ram.get_record(key, index).filter(|it| !it.is_empty()) {
                    return Ok(Extent::from_records(&[record]));
                }
                cache.load_count.fetch_add(1, Relaxed);
                let extent = Extent::from_record(future.await?);
                cache.insert_record((key, index), &extent, admission).await;
                Ok(extent)
            }
        };
        let id = (EntryId::for_record(key, index), LoadKind::Local);
        Ok(self.share_load(id, start_load).await?.get_data().clone())
    }

    /// Caches the one record of `record` in RAM, once there is room.
    pub async fn insert_record(
        &self,
        (key, index): (ExtentKey, u32),
        record: &Extent,
        admission: Admission,
    ) {
        let queue = match admission {
            Admission::Trial | Admission::Normal if self.disk.is_some() => Queue::Loaded,
            admission => admission.into(),
        };
        self.ram.insert_with_backpressure(EntryId::for_record(key, index), record, queue).await;
    }

    /// Whether a load of either kind is running.
    pub fn is_loading(&self, key: ExtentKey) -> bool {
        self.has_load(key, LoadKind::Local) || self.has_load(key, LoadKind::Delegated)
    }

    /// Whether [`Self::get_or_load_with_kind`] would join a load.
    pub fn has_load(&self, key: ExtentKey, kind: LoadKind) -> bool {
        self.loads.lock().contains_key(&(EntryId::for_extent(key), kind))
    }

    async fn share_load<F>(
        self: &Arc<Self>,
        id: LoadId,
        start_load: impl FnOnce() -> F,
    ) -> Result<Extent>
    where
        F: Future<Output = Result<Extent>> + Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        let (load, is_first) = match self.loads.lock().entry(id) {
            hash_map::Entry::Occupied(entry) => (entry.get().clone(), false),
            hash_map::Entry::Vacant(entry) => (entry.insert(receiver.shared()).clone(), true),
        };
        if is_first {
            let (registration, future) =
                (LoadRegistration { cache: self.clone(), id }, start_load());
            tokio::spawn(async move {
                let result = (AssertUnwindSafe(future).catch_unwind().await)
                    .unwrap_or_else(|_| Err(error!(Internal, "the loader of an extent panicked")));
                drop(registration);
                let _ = sender.send(result);
            });
        } else {
            drop(start_load);
        }
        // The task ends with the runtime of the first caller, which may stop before that of this one.
        load.await.map_err(|_| error!(Unavailable, "the loader of an extent was stopped"))?
    }
}
