//! Keeps the writer's transfers from delaying the reads of fetches.

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use super::format::PAGE_BYTES;

/// A read waits behind at most one transfer of this size.
const CHUNK_BYTES: usize = 256 << 10;
/// Transfers run at full speed once no fetch has read for this long.
const IDLE_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_PAUSE: Duration = Duration::from_millis(2);

/// While fetches read, it leaves the device to them for as long as each chunk took.
#[derive(Default)]
pub(super) struct Pacer {
    last_read_count: u64,
    last_read_at: Option<Instant>,
}

impl Pacer {
    /// Calls `transfer` with the first page and the byte range of each chunk. `read_count` counts
    /// the reads of fetches.
    pub fn transfer_chunks(
        &mut self,
        first_page: u64,
        size_bytes: usize,
        read_count: &AtomicU64,
        mut transfer: impl FnMut(u64, Range<usize>) -> io::Result<()>,
    ) -> io::Result<()> {
        for start in (0..size_bytes).step_by(CHUNK_BYTES) {
            let (started_at, read_count) = (Instant::now(), read_count.load(Relaxed));
            if std::mem::replace(&mut self.last_read_count, read_count) != read_count {
                self.last_read_at = Some(started_at);
            }
            let chunk = start..size_bytes.min(start + CHUNK_BYTES);
            transfer(first_page + (start / PAGE_BYTES) as u64, chunk)?;
            if self.last_read_at.is_some_and(|time| started_at - time < IDLE_TIMEOUT) {
                std::thread::sleep(started_at.elapsed().min(MAX_PAUSE));
            }
        }
        Ok(())
    }
}
