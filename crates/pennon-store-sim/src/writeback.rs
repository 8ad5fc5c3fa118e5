//! Writes extents from the page cache to the disk steadily, in the background.
//!
//! Left alone, the kernel collects gigabytes of dirty pages and then fills the disk's queue with
//! them, which delays the syncs and reads of every node that shares the disk. Written pages
//! are dropped, so that the page cache does not grow to the size of the store.

use std::io;
use std::os::fd::AsRawFd;
use std::sync::{Arc, Weak, mpsc};
use std::time::Duration;

use crate::segments::{Extent, ExtentAddress};

/// The most that is in the disk's queue at a time.
const WRITE_BYTES: u64 = 2 << 20;
/// Extents that do not fit in the queue are left to the kernel.
const MAX_QUEUED_EXTENT_COUNT: usize = 65_536;
/// Extents that are written within this time share one wake-up and one wait for the disk.
const BATCH_DELAY: Duration = Duration::from_millis(20);

/// The thread ends when the returned queue is dropped.
pub(crate) fn start_writeback() -> io::Result<mpsc::SyncSender<Weak<Extent>>> {
    let (queue, extents) = mpsc::sync_channel::<Weak<Extent>>(MAX_QUEUED_EXTENT_COUNT);
    let write_extents = move || {
        let (mut batch, mut queued_bytes) = (Vec::new(), 0);
        while let Ok(first_extent) = extents.recv() {
            std::thread::sleep(BATCH_DELAY);
            for extent in std::iter::once(first_extent).chain(extents.try_iter()) {
                let Some(extent) = extent.upgrade() else { continue };
                if queued_bytes + extent.address.size_bytes > WRITE_BYTES {
                    wait_for_disk(&mut batch);
                    queued_bytes = 0;
                }
                sync_extent(&extent, libc::SYNC_FILE_RANGE_WRITE);
                queued_bytes += extent.address.size_bytes;
                batch.push(extent);
            }
            wait_for_disk(&mut batch);
            queued_bytes = 0;
        }
    };
    std::thread::Builder::new().name("writeback".into()).spawn(write_extents)?;
    Ok(queue)
}

fn wait_for_disk(batch: &mut Vec<Arc<Extent>>) {
    // The last write probably ends last, so the others need no further wait.
    for extent in batch.drain(..).rev() {
        sync_extent(&extent, libc::SYNC_FILE_RANGE_WAIT_AFTER);
        // From the start of the file, since a page of the cache can span several extents.
        let (descriptor, end) = (extent.segment.file.as_raw_fd(), extent.address.get_aligned_end());
        // SAFETY: the call takes no pointer, and the descriptor is open.
        unsafe { libc::posix_fadvise(descriptor, 0, end as i64, libc::POSIX_FADV_DONTNEED) };
    }
}

fn sync_extent(extent: &Extent, flags: libc::c_uint) {
    let ExtentAddress { offset, size_bytes, .. } = extent.address;
    let descriptor = extent.segment.file.as_raw_fd();
    // SAFETY: the call takes no pointer, and the descriptor is open.
    unsafe { libc::sync_file_range(descriptor, offset as i64, size_bytes as i64, flags) };
}
