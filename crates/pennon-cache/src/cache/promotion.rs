//! Fills unused RAM with the whole extents of the narrow records that requests read from the disk.
//!
//! The index limits how many single records RAM holds, so narrow ones cannot fill it. Without
//! promotion, RAM that a restart or a bulk write has emptied would stay unused.

use std::sync::Weak;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use super::PageCache;
use crate::ExtentKey;
use crate::policy::Queue;
use crate::ram::{BYTES_PER_SLOT, EntryId};

/// Further requests are dropped. The most frequently read extents are the likeliest to be queued.
const MAX_QUEUED_EXTENT_COUNT: usize = 64;

pub(super) struct Promotions {
    sender: mpsc::Sender<ExtentKey>,
    /// Whether a new entry would evict nothing from RAM, as of the last change of the memory limit.
    pub has_unused_room: AtomicBool,
}

impl Promotions {
    pub fn new() -> (Self, mpsc::Receiver<ExtentKey>) {
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_EXTENT_COUNT);
        (Self { sender, has_unused_room: false.into() }, receiver)
    }

    /// Call it when a request has read a record of `record_bytes` from the disk.
    pub fn record_read(&self, key: ExtentKey, record_bytes: usize) {
        if record_bytes < BYTES_PER_SLOT / 2 && self.has_unused_room.load(Relaxed) {
            self.sender.try_send(key).ok();
        }
    }
}

/// Reads one extent at a time, for at most half of the time. Ends when the cache is dropped.
pub(super) async fn run_promotions(cache: Weak<PageCache>, mut keys: mpsc::Receiver<ExtentKey>) {
    while let Some(key) = keys.recv().await {
        let started_at = Instant::now();
        let Some(cache) = cache.upgrade() else { return };
        let has_read = cache.promote_extent(key).await;
        drop(cache);
        if has_read {
            sleep(started_at.elapsed()).await;
        }
    }
}

impl PageCache {
    /// Returns whether it has read the disk.
    async fn promote_extent(&self, key: ExtentKey) -> bool {
        let revision = *self.revisions.lock_revision(key);
        if self.ram.contains_extent(key) || !self.ram.has_unused_room() || self.is_disk_overloaded()
        {
            return false;
        }
        let Some(extent) = self.get_extent(key).await else { return true };
        // After an insert or a removal, this copy would hide new records or restore removed ones.
        let current_revision = self.revisions.lock_revision(key);
        if *current_revision == revision {
            let (id, is_on_disk) = (EntryId::for_extent(key), self.is_disk_larger.load(Relaxed));
            let (offsets, data) = (extent.get_offsets(), extent.get_data());
            self.ram.insert_entry(id, offsets, data, Queue::Probation, is_on_disk);
        }
        true
    }
}
