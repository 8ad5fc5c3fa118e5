//! Stops waiting for a disk that completes nothing, until it does again.

use std::pin::pin;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use tokio::time::timeout;

use super::DiskTier;
use super::reader::{PageRead, ReadPriority};

const STALL_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) struct Stalls {
    /// The counter `written_bytes` when the writer was last found stalled.
    written_bytes: AtomicU64,
    /// The batches of reads that have timed out and are still in the device.
    read_count: AtomicUsize,
}

impl Default for Stalls {
    fn default() -> Self {
        Self { written_bytes: u64::MAX.into(), read_count: 0.into() }
    }
}

impl DiskTier {
    /// Meanwhile, an extent that does not fit the write queue is kept in RAM only.
    pub fn has_stalled_write(&self) -> bool {
        self.shared.stalls.written_bytes.load(Relaxed) == self.get_written_bytes()
    }

    /// Meanwhile, the extents on the disk are misses.
    pub fn has_stalled_read(&self) -> bool {
        self.shared.stalls.read_count.load(Relaxed) > 0
    }

    fn get_written_bytes(&self) -> u64 {
        self.shared.counters.written_bytes.load(Relaxed)
    }

    /// Waits for `future` for as long as the writer makes progress.
    pub(super) async fn wait_for_writer<T>(&self, future: impl Future<Output = T>) -> Option<T> {
        let mut future = pin!(future);
        while !self.has_stalled_write() {
            let written_bytes = self.get_written_bytes();
            if let Ok(output) = timeout(STALL_TIMEOUT, &mut future).await {
                return Some(output);
            }
            if self.get_written_bytes() == written_bytes {
                self.shared.stalls.written_bytes.store(written_bytes, Relaxed);
                self.shared.report_error("write", &"timeout");
            }
        }
        future.now_or_never()
    }

    /// `reads` must not be empty. Returns them in order, or none if they time out or a ring stops.
    pub(super) async fn read_pages(
        &self,
        reads: Vec<PageRead>,
        priority: ReadPriority,
    ) -> Vec<PageRead> {
        let mut reply = self.reader.start_reads(reads, priority);
        if let Ok(reads) = timeout(STALL_TIMEOUT, &mut reply).await {
            return reads.unwrap_or_default();
        }
        let shared = self.shared.clone();
        shared.report_error("read", &"timeout");
        shared.stalls.read_count.fetch_add(1, Relaxed);
        tokio::spawn(reply.map(move |_| shared.stalls.read_count.fetch_sub(1, Relaxed)));
        Vec::new()
    }
}
