//! The cache file, opened for direct I/O.

use std::fs::{File, OpenOptions};
use std::io;
use std::ops::{Deref, DerefMut};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use super::format::PAGE_BYTES;

/// Whole pages at an aligned address, as direct I/O requires.
pub(super) struct PageBuffer {
    allocation: Vec<u8>,
    start: usize,
    page_count: usize,
}

impl PageBuffer {
    pub fn new(page_count: usize) -> Self {
        let allocation = vec![0; (page_count + 1) * PAGE_BYTES - 1];
        let start = allocation.as_ptr().addr().wrapping_neg() % PAGE_BYTES;
        Self { allocation, start, page_count }
    }
}

impl Deref for PageBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.allocation[self.start..][..self.page_count * PAGE_BYTES]
    }
}

impl DerefMut for PageBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.allocation[self.start..][..self.page_count * PAGE_BYTES]
    }
}

pub(super) struct Device {
    pub file: File,
    /// Pages from this one on cannot be allocated or written, as on a full disk.
    #[cfg(test)]
    pub page_limit: std::sync::atomic::AtomicU64,
    /// Reads hang while it is held.
    #[cfg(test)]
    pub read_lock: tokio::sync::Mutex<()>,
}

impl Device {
    /// Opens the file exclusively and sets its size. It stays sparse until regions are used.
    pub fn open(path: &Path, size_bytes: u64) -> io::Result<Self> {
        let open_file = |flags| {
            OpenOptions::new()
                .read(true)
                .write(true)
                .create(true)
                .truncate(false)
                .mode(0o600)
                .custom_flags(flags)
                .open(path)
        };
        let file = open_file(libc::O_DIRECT).or_else(|cause| {
            open_file(0).inspect(|_| tracing::warn!(%cause, path = %path.display(), "the cache file has no direct I/O"))
        })?;
        file.try_lock().map_err(|_| io::Error::other("another cache is using it"))?;
        file.set_len(size_bytes)?;
        Ok(Self {
            file,
            #[cfg(test)]
            page_limit: u64::MAX.into(),
            #[cfg(test)]
            read_lock: Default::default(),
        })
    }

    pub fn read_pages(&self, first_page: u64, pages: &mut [u8]) -> io::Result<()> {
        #[cfg(test)]
        while self.read_lock.try_lock().is_err() {
            std::thread::yield_now();
        }
        self.file.read_exact_at(pages, first_page * PAGE_BYTES as u64)
    }

    pub fn write_pages(&self, first_page: u64, pages: &[u8]) -> io::Result<()> {
        #[cfg(test)]
        self.check_page_limit(first_page)?;
        self.file.write_all_at(pages, first_page * PAGE_BYTES as u64)
    }

    /// Finds a full disk before any write. On ext4 it also keeps writes from locking out reads.
    pub fn allocate_pages(&self, first_page: u64, page_count: u32) -> io::Result<()> {
        #[cfg(test)]
        self.check_page_limit(first_page)?;
        match self.change_allocation(0, first_page, page_count) {
            Err(cause) if cause.raw_os_error() == Some(libc::EOPNOTSUPP) => Ok(()),
            result => result,
        }
    }

    /// Afterwards the pages read as zeros.
    pub fn deallocate_pages(&self, first_page: u64, page_count: u32) -> io::Result<()> {
        let mode = libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE;
        self.change_allocation(mode, first_page, page_count)
    }

    fn change_allocation(&self, mode: i32, first_page: u64, page_count: u32) -> io::Result<()> {
        let (offset, length) =
            (first_page as i64 * PAGE_BYTES as i64, i64::from(page_count) * PAGE_BYTES as i64);
        // SAFETY: the call takes no pointer, and the descriptor is open.
        match unsafe { libc::fallocate(self.file.as_raw_fd(), mode, offset, length) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }

    #[cfg(test)]
    fn check_page_limit(&self, page: u64) -> io::Result<()> {
        let is_allowed = page < self.page_limit.load(std::sync::atomic::Ordering::Relaxed);
        is_allowed.then_some(()).ok_or_else(|| io::ErrorKind::StorageFull.into())
    }
}
