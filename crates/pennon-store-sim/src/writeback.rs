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
use std::time::Duration;

/// The most that is in the disk's queue at a time.
const WRITE_BYTES: u64 = 2 << 20;
const MAX_OPEN_FILE_COUNT: usize = 64;
/// Files that do not fit in the queue are left to the kernel.
const MAX_QUEUED_FILE_COUNT: usize = 65_536;
/// Files that are committed within this time share one wake-up and one wait for the disk.
const BATCH_DELAY: Duration = Duration::from_millis(20);

/// The thread ends when the returned queue is dropped.
pub(crate) fn start_writeback() -> io::Result<mpsc::SyncSender<PathBuf>> {
    let (queue, paths) = mpsc::sync_channel::<PathBuf>(MAX_QUEUED_FILE_COUNT);
    let write_files = move || {
        let mut batch = Batch::default();
        while let Ok(first_path) = paths.recv() {
            std::thread::sleep(BATCH_DELAY);
            // A file may have been deleted meanwhile, and the kernel writes one that fails here.
            for path in std::iter::once(first_path).chain(paths.try_iter()) {
                let _ = File::open(path).and_then(|file| batch.write_file(file));
            }
            batch.wait_for_disk();
        }
    };
    std::thread::Builder::new().name("writeback".into()).spawn(write_files)?;
    Ok(queue)
}

/// The writes that are in the disk's queue.
#[derive(Default)]
struct Batch {
    files: Vec<File>,
    queued_bytes: u64,
}

impl Batch {
    fn write_file(&mut self, file: File) -> io::Result<()> {
        let size_bytes = file.metadata()?.len();
        if self.queued_bytes + size_bytes > WRITE_BYTES || self.files.len() == MAX_OPEN_FILE_COUNT {
            self.wait_for_disk();
        }
        for offset in (0..size_bytes).step_by(WRITE_BYTES as usize) {
            let is_last = offset + WRITE_BYTES >= size_bytes;
            let wait_flag = if is_last { 0 } else { libc::SYNC_FILE_RANGE_WAIT_AFTER };
            sync_range(&file, offset, WRITE_BYTES, libc::SYNC_FILE_RANGE_WRITE | wait_flag);
        }
        self.queued_bytes += size_bytes;
        self.files.push(file);
        Ok(())
    }

    fn wait_for_disk(&mut self) {
        // The last write probably ends last, so the others need no further wait.
        for file in self.files.drain(..).rev() {
            sync_range(&file, 0, 0, libc::SYNC_FILE_RANGE_WAIT_AFTER);
            // SAFETY: the call takes no pointer, and the descriptor is open.
            unsafe { libc::posix_fadvise(file.as_raw_fd(), 0, 0, libc::POSIX_FADV_DONTNEED) };
        }
        self.queued_bytes = 0;
    }
}

/// A `size_bytes` of 0 means the rest of the file.
fn sync_range(file: &File, offset: u64, size_bytes: u64, flags: libc::c_uint) {
    // SAFETY: the call takes no pointer, and the descriptor is open.
    unsafe { libc::sync_file_range(file.as_raw_fd(), offset as i64, size_bytes as i64, flags) };
}
