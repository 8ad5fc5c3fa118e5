//! Keeps the writer's transfers from delaying the reads of fetches.

use std::io;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

use super::format::PAGE_BYTES;

/// A read waits behind at most one transfer of this size.
const CHUNK_BYTES: usize = 256 << 10;
/// Transfers run at full speed once no fetch has read for this long.
const IDLE_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_PAUSE: Duration = Duration::from_millis(2);
/// The chunks in flight at full speed. A device needs several to reach its rate.
const THREAD_COUNT: usize = 5;

/// While fetches read, it leaves the device to them for as long as each chunk took.
#[derive(Default)]
pub(super) struct Pacer {
    last_read_count: u64,
    last_read_at: Option<Instant>,
    /// The first large transfer starts them. `None` if that failed.
    threads: OnceLock<Option<ThreadPool>>,
}

impl Pacer {
    /// Calls `transfer` with the first page and the bytes of each chunk of `pages`. `read_count`
    /// counts the reads of fetches.
    pub fn transfer_chunks(
        &mut self,
        first_page: u64,
        pages: &mut [u8],
        read_count: &AtomicU64,
        transfer: impl Fn(u64, &mut [u8]) -> io::Result<()> + Sync,
    ) -> io::Result<()> {
        let transfer_chunk = |(index, chunk): (usize, &mut [u8])| {
            transfer(first_page + (index * CHUNK_BYTES / PAGE_BYTES) as u64, chunk)
        };
        if pages.len() > CHUNK_BYTES
            && !self.has_recent_read(read_count)
            && let Some(threads) = self.threads.get_or_init(start_threads)
        {
            let chunks = pages.par_chunks_mut(CHUNK_BYTES).enumerate();
            return threads.install(|| chunks.with_max_len(1).try_for_each(transfer_chunk));
        }
        for chunk in pages.chunks_mut(CHUNK_BYTES).enumerate() {
            let started_at = Instant::now();
            transfer_chunk(chunk)?;
            if self.has_recent_read(read_count) {
                std::thread::sleep(started_at.elapsed().min(MAX_PAUSE));
            }
        }
        Ok(())
    }

    fn has_recent_read(&mut self, read_count: &AtomicU64) -> bool {
        let read_count = read_count.load(Relaxed);
        if std::mem::replace(&mut self.last_read_count, read_count) != read_count {
            self.last_read_at = Some(Instant::now());
        }
        self.last_read_at.is_some_and(|time| time.elapsed() < IDLE_TIMEOUT)
    }
}

fn start_threads() -> Option<ThreadPool> {
    let builder = ThreadPoolBuilder::new().thread_name(|_| "cache-write".into());
    let threads = builder.num_threads(THREAD_COUNT).build();
    threads.inspect_err(|cause| tracing::error!(%cause, "cannot start cache-write")).ok()
}
