//! Writes committed objects to the disk steadily, in the background.
//!
//! Left alone, the kernel collects gigabytes of dirty pages and then fills the disk's queue with
//! them, which delays the syncs and reads of every node that shares the disk. Written pages
//! are dropped, so that the page cache does not grow to the size of the store.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::sync::mpsc;

/// The most that is in the disk's queue at a time.
const WRITE_BYTES: u64 = 2 << 20;
/// Files that do not fit in the queue are left to the kernel.
const MAX_QUEUED_FILE_COUNT: usize = 65_536;

/// The thread ends when the returned queue is dropped.
pub(crate) fn start_writeback() -> io::Result<mpsc::SyncSender<PathBuf>> {
    let (queue, paths) = mpsc::sync_channel(MAX_QUEUED_FILE_COUNT);
    // A file may have been deleted meanwhile, and the kernel writes one that fails here.
    let write_files = || paths.into_iter().for_each(|path| drop(write_file(path)));
    std::thread::Builder::new().name("writeback".into()).spawn(write_files)?;
    Ok(queue)
}

fn write_file(path: PathBuf) -> io::Result<()> {
    let file = File::open(path)?;
    let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    for offset in (0..file.metadata()?.len()).step_by(WRITE_BYTES as usize) {
        // SAFETY: the call takes no pointer, and the descriptor is open.
        if unsafe {
            libc::sync_file_range(file.as_raw_fd(), offset as i64, WRITE_BYTES as i64, flags)
        } != 0
        {
            return Err(io::Error::last_os_error());
        }
    }
    // SAFETY: as above.
    unsafe { libc::posix_fadvise(file.as_raw_fd(), 0, 0, libc::POSIX_FADV_DONTNEED) };
    Ok(())
}
