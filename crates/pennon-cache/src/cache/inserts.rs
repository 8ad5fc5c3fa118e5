//! Inserts of extents into both tiers, and edits of cached ones.
//!
//! An edit is a compare-and-swap: it starts again if the extent was inserted or removed after its
//! read. So nothing holds a lock while it waits for the disk, and no insert waits for an edit.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::OwnedSemaphorePermit;

use super::PageCache;
use crate::disk::{ReadPriority, WritePriority};
use crate::ram::EntryId;
use crate::{Admission, Extent, ExtentKey};

const MIN_WAITING_EXTENT_BYTES: usize = 256 << 10;
/// Extents that share a counter repeat each other's edits.
const REVISION_COUNT: usize = 4096;

/// Counts the inserts and removals of extents. Each holds its counter's lock while it changes the tiers.
pub(super) struct Revisions(Box<[Mutex<u64>]>);

impl Default for Revisions {
    fn default() -> Self {
        Self((0..REVISION_COUNT).map(|_| Mutex::default()).collect())
    }
}

impl Revisions {
    pub fn lock_revision(&self, key: ExtentKey) -> MutexGuard<'_, u64> {
        self.0[key.0 as usize % REVISION_COUNT].lock()
    }
}

impl PageCache {
    /// Copies `extent` into the cache, replacing any with the same key. Never waits: if the disk's
    /// write queue is full, the extent is kept in RAM only, and if RAM has no room, not at all.
    pub fn insert(&self, key: ExtentKey, extent: Extent, admission: Admission) {
        let permit = self.disk.as_ref().and_then(|disk| disk.try_reserve_write(&extent));
        let mut revision = self.revisions.lock_revision(key);
        *revision += 1;
        self.insert_reserved(key, extent, admission, permit);
    }

    /// As [`Self::insert`], but waits for room in the disk's write queue or, without a disk
    /// tier, in RAM. Use it for loads, compaction and warming.
    pub async fn insert_with_backpressure(
        &self,
        key: ExtentKey,
        extent: Extent,
        admission: Admission,
    ) {
        let insert = self.insert_waiting(key, extent, admission, WritePriority::Background);
        self.run_insert(key, None, insert).await;
    }

    /// As [`Self::insert_with_backpressure`], but never behind those inserts, and a small extent
    /// does not wait for the disk at all. Use it for the extents that a commit waits for.
    pub async fn insert_with_priority(&self, key: ExtentKey, extent: Extent, admission: Admission) {
        let insert = self.insert_waiting(key, extent, admission, WritePriority::Foreground);
        self.run_insert(key, None, insert).await;
    }

    /// As [`Self::insert_with_backpressure`], but with a disk tier the extent displaces nothing from
    /// RAM. Use it for copies that no request has asked for.
    pub async fn insert_copy(&self, key: ExtentKey, extent: Extent, admission: Admission) {
        self.insert_unrequested(key, extent, admission, false).await;
    }

    /// As [`Self::insert_copy`], but the disk drops the extent rather than evict a live one for it.
    pub async fn insert_repair(&self, key: ExtentKey, extent: Extent, admission: Admission) {
        self.insert_unrequested(key, extent, admission, true).await;
    }

    async fn insert_unrequested(
        &self,
        key: ExtentKey,
        extent: Extent,
        admission: Admission,
        is_repair: bool,
    ) {
        let insert = async {
            match &self.disk {
                Some(disk)
                    if self.is_disk_larger.load(Relaxed)
                        && (is_repair || !self.ram.has_unused_room()) =>
                {
                    let permit = disk.reserve_write(&extent, WritePriority::Copy).await;
                    if let Some(permit) = permit {
                        disk.enqueue_write(key, extent, admission.into(), permit, is_repair);
                        self.ram.remove_entry(EntryId::for_extent(key));
                    }
                }
                _ => self.insert_waiting(key, extent, admission, WritePriority::Copy).await,
            }
        };
        self.run_insert(key, None, insert).await;
    }

    /// Replaces the extent with the result of `edit`, unless that is `None`. `edit` gets the cached
    /// extent, and runs again if that changes meanwhile. With `is_awaited`, a request waits for the
    /// edit, which then precedes the reads and writes of maintenance. Returns whether it has inserted.
    pub async fn edit_extent(
        &self,
        key: ExtentKey,
        admission: Admission,
        is_awaited: bool,
        edit: impl Fn(Option<Extent>) -> Option<Extent>,
    ) -> bool {
        let (read_priority, write_priority) = match is_awaited {
            true => (ReadPriority::Demand, WritePriority::Foreground),
            false => (ReadPriority::Background, WritePriority::Background),
        };
        loop {
            let revision = *self.revisions.lock_revision(key);
            let Some(extent) = edit(self.read_extent(key, read_priority).await) else {
                return false;
            };
            let insert = self.insert_waiting(key, extent, admission, write_priority);
            if self.run_insert(key, Some(revision), insert).await {
                return true;
            }
        }
    }

    /// `insert` must change the tiers only in its last poll. Returns false, and cancels it, once the
    /// revision of `key` differs from `expected_revision`.
    async fn run_insert(
        &self,
        key: ExtentKey,
        expected_revision: Option<u64>,
        insert: impl Future<Output = ()>,
    ) -> bool {
        let mut insert = pin!(insert);
        let poll_insert = poll_fn(|context| {
            let mut revision = self.revisions.lock_revision(key);
            if expected_revision.is_some_and(|expected| expected != *revision) {
                return Poll::Ready(false);
            }
            std::task::ready!(insert.as_mut().poll(context));
            *revision += 1;
            Poll::Ready(true)
        });
        poll_insert.await
    }

    async fn insert_waiting(
        &self,
        key: ExtentKey,
        extent: Extent,
        admission: Admission,
        priority: WritePriority,
    ) {
        let Some(disk) = &self.disk else {
            let id = EntryId::for_extent(key);
            return self.ram.insert_with_backpressure(id, &extent, admission.into()).await;
        };
        let permit = match priority {
            WritePriority::Foreground if extent.get_data().len() < MIN_WAITING_EXTENT_BYTES => {
                disk.try_reserve_write(&extent)
            }
            _ => disk.reserve_write(&extent, priority).await,
        };
        self.insert_reserved(key, extent, admission, permit);
    }

    fn insert_reserved(
        &self,
        key: ExtentKey,
        extent: Extent,
        admission: Admission,
        permit: Option<OwnedSemaphorePermit>,
    ) {
        let (id, is_on_disk) =
            (EntryId::for_extent(key), permit.is_some() && self.is_disk_larger.load(Relaxed));
        if let (Some(disk), Some(permit)) = (&self.disk, permit) {
            disk.insert_extent(key, extent.clone(), admission.into(), permit);
            // RAM may decline the extent, and an earlier copy there would hide its new records.
            self.ram.remove_entry(id);
        }
        let (offsets, data) = (extent.get_offsets(), extent.get_data());
        self.ram.insert_entry(id, offsets, data, admission.into(), is_on_disk);
    }
}
