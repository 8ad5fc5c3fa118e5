//! Keeps the writer's transfers from delaying the reads of fetches.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::Shared;
use super::format::PAGE_BYTES;

/// A read waits behind at most one transfer of this size.
pub(super) const CHUNK_BYTES: usize = 256 << 10;
/// Transfers run at full speed once no fetch has read for this long.
const IDLE_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_PAUSE: Duration = Duration::from_millis(2);

/// The count of reads that a transfer last saw, and when it had changed.
#[derive(Default)]
pub(super) struct LastRead(Mutex<(u64, Option<Instant>)>);

impl Shared {
    /// Calls `transfer` with the first page and the bytes of each chunk of `pages`. While fetches
    /// read, it leaves the device to them for as long as each chunk took.
    pub fn transfer_chunks(
        &self,
        first_page: u64,
        pages: &mut [u8],
        transfer: impl Fn(u64, &mut [u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let first_pages = (first_page..).step_by(CHUNK_BYTES / PAGE_BYTES);
        for (first_page, chunk) in first_pages.zip(pages.chunks_mut(CHUNK_BYTES)) {
            let started_at = Instant::now();
            transfer(first_page, chunk)?;
            if self.has_recent_read() {
                std::thread::sleep(started_at.elapsed().min(MAX_PAUSE));
            }
        }
        Ok(())
    }

    pub fn has_recent_read(&self) -> bool {
        let (read_count, mut last_read) =
            (self.counters.read_count.load(Relaxed), self.last_read.0.lock());
        if last_read.0 != read_count {
            *last_read = (read_count, Some(Instant::now()));
        }
        last_read.1.is_some_and(|time| time.elapsed() < IDLE_TIMEOUT)
    }
}
