//! A delta stays in memory until it is archived, so a large commit waits while too many bytes are not
//! archived.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use parking_lot::Mutex;
use pennon_core::{Result, error};
use pennon_proto::catalog::MAX_ARCHIVE_WAIT;
use tokio::{
    sync::{Notify, OwnedSemaphorePermit, Semaphore, SemaphorePermit},
    time::timeout,
};

/// For each [`CommitSize`]. A request that is larger still is admitted alone.
const MAX_UNARCHIVED_BYTES: usize = 96 << 20;
/// Of the requests that wait for admission. A further one is refused at once.
const MAX_WAITING_BYTES: usize = 256 << 20;
/// Commit requests of this size start an archive before its interval has passed.
const EARLY_ARCHIVE_BYTES: usize = MAX_UNARCHIVED_BYTES / 2;

/// Permits of `size_bytes`, or all `max_bytes` of them.
fn count_permits(size_bytes: usize, max_bytes: usize) -> u32 {
    size_bytes.min(max_bytes) as u32
}

/// Each has its own backlog, so that a bulk load makes no ordinary commit wait.
#[derive(Clone, Copy)]
pub(crate) enum CommitSize {
    Medium,
    Large,
}

pub(crate) struct ArchiveBacklog {
    unarchived_permits: [Arc<Semaphore>; 2],
    waiting_permits: Semaphore,
    repeat_permits: Semaphore,
    /// Those of the commits that have been decided since the last archive started.
    decided_permits: Mutex<Vec<OwnedSemaphorePermit>>,
    /// Of all commit requests that have been decided since then.
    decided_bytes: AtomicUsize,
    needs_archive: Notify,
}

impl Default for ArchiveBacklog {
    fn default() -> Self {
        Self {
            unarchived_permits: std::array::from_fn(|_| {
                Semaphore::new(MAX_UNARCHIVED_BYTES).into()
            }),
            waiting_permits: Semaphore::new(MAX_WAITING_BYTES),
            repeat_permits: Semaphore::new(MAX_UNARCHIVED_BYTES),
            decided_permits: Mutex::default(),
            decided_bytes: AtomicUsize::new(0),
            needs_archive: Notify::new(),
        }
    }
}

impl ArchiveBacklog {
    /// Pass the result to [`Self::record_request`].
    pub async fn admit_request(
        &self,
        size: CommitSize,
        size_bytes: usize,
    ) -> Result<OwnedSemaphorePermit> {
        let permits = &self.unarchived_permits[size as usize];
        let count = count_permits(size_bytes, MAX_UNARCHIVED_BYTES);
        if let Ok(permit) = permits.clone().try_acquire_many_owned(count) {
            return Ok(permit);
        }
        let wait_for_permit = async {
            let waiting_count = count_permits(size_bytes, MAX_WAITING_BYTES);
            let _waiting_permit = self.waiting_permits.try_acquire_many(waiting_count).ok()?;
            if !self.decided_permits.lock().is_empty() {
                self.needs_archive.notify_one();
            }
            permits.clone().acquire_many_owned(count).await.ok()
        };
        timeout(MAX_ARCHIVE_WAIT, wait_for_permit).await.ok().flatten().ok_or_else(|| {
            error!(
                Overloaded,
                "a commit of {size_bytes} bytes must wait until earlier commits are archived"
            )
        })
    }

    /// Bounds the memory of decoded requests whose transaction already has an outcome.
    pub async fn admit_repeat(&self, size_bytes: usize) -> Result<SemaphorePermit<'_>> {
        let acquire =
            self.repeat_permits.acquire_many(count_permits(size_bytes, MAX_UNARCHIVED_BYTES));
        timeout(MAX_ARCHIVE_WAIT, acquire).await.ok().and_then(Result::ok).ok_or_else(|| {
            error!(
                OutcomeUnknown,
                "the repeat of a commit has waited {MAX_ARCHIVE_WAIT:?} behind others"
            )
        })
    }

    /// Follows the decision of each commit request.
    pub fn record_request(&self, size_bytes: usize, permit: Option<OwnedSemaphorePermit>) {
        let mut is_awaited = false;
        if let Some(permit) = permit {
            self.decided_permits.lock().push(permit);
            is_awaited = self.waiting_permits.available_permits() < MAX_WAITING_BYTES;
        }
        let previous_bytes = self.decided_bytes.fetch_add(size_bytes, Relaxed);
        if is_awaited || previous_bytes + size_bytes >= EARLY_ARCHIVE_BYTES {
            self.needs_archive.notify_one();
        }
    }

    pub fn request_archive(&self) {
        self.needs_archive.notify_one();
    }

    /// Returns when an archive should start before its interval has passed.
    pub async fn wait_for_demand(&self) {
        self.needs_archive.notified().await
    }

    /// `archive` must archive everything that is committed when it starts.
    pub async fn run_archive(&self, archive: impl Future<Output = Result<()>>) -> Result<()> {
        let permit_count = self.decided_permits.lock().len();
        self.decided_bytes.store(0, Relaxed);
        archive.await?;
        self.decided_permits.lock().drain(..permit_count);
        Ok(())
    }
}
