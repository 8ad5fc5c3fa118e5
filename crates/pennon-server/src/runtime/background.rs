//! Threads of lower priority for work that computes for long: decoding, index builds, page rebuilds.

use std::time::Duration;

use pennon_core::{Result, error};
use tokio::{
    runtime::{Builder, Handle, Runtime},
    task::JoinError,
};
use tokio_util::task::AbortOnDropHandle;

use super::EventLoop;

const NICENESS: i32 = 5;
const MAX_THREAD_COUNT: usize = 8;
/// A larger merge would keep the maintenance thread from its other tasks.
const MAX_SMALL_MERGE_BYTES: u64 = 4 << 20;
/// A small merge waits about ten times, for the store, the catalog and the change feed.
const MAINTENANCE_POLL_INTERVAL: Duration = Duration::from_millis(8);

pub struct BackgroundRuntime {
    handle: Handle,
    maintenance_thread: EventLoop,
    /// `None` only while it is dropped.
    runtime: Option<Runtime>,
}

impl BackgroundRuntime {
    pub fn start(core_count: usize) -> Result<Self> {
        let runtime = Builder::new_multi_thread()
            .worker_threads((core_count / 2).clamp(2, MAX_THREAD_COUNT))
            .thread_name("background")
            .on_thread_start(yield_to_fetches)
            .enable_all()
            .build()
            .map_err(|cause| error!(Internal, "cannot start the background threads: {cause}"))?;
        let maintenance_thread = EventLoop::start("maintenance", || {
            lower_thread_priority();
            pennon_transport::set_poll_interval(MAINTENANCE_POLL_INTERVAL);
        })?;
        Ok(Self { handle: runtime.handle().clone(), maintenance_thread, runtime: Some(runtime) })
    }

    pub fn get_handle(&self) -> &Handle {
        &self.handle
    }

    /// One thread for short, frequent steps whose latency does not matter. It polls at intervals, so
    /// that they share its wake-ups. See journal/compaction.md.
    pub fn get_maintenance_handle(&self) -> &Handle {
        &self.maintenance_thread.handle
    }

    /// Where to merge, or to rebuild the pages of, a fragment of `size_bytes`.
    pub fn select_merge_handle(&self, size_bytes: u64) -> &Handle {
        if size_bytes <= MAX_SMALL_MERGE_BYTES {
            self.get_maintenance_handle()
        } else {
            &self.handle
        }
    }

    /// Starts `future` at once. It continues if the returned future is dropped.
    pub fn run<T, F>(&self, future: F) -> impl Future<Output = Result<T>> + Send + use<T, F>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        join_task(self.handle.spawn(future))
    }

    /// As [`Self::run`], but dropping the returned future cancels `future`.
    pub async fn run_until_dropped<T: Send + 'static>(
        &self,
        future: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        join_task(AbortOnDropHandle::new(self.handle.spawn(future))).await
    }

    pub fn spawn(&self, future: impl Future<Output = ()> + Send + 'static) {
        self.handle.spawn(future);
    }
}

impl Drop for BackgroundRuntime {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

pub(super) async fn join_task<T>(
    task: impl Future<Output = Result<Result<T>, JoinError>>,
) -> Result<T> {
    task.await.map_err(|cause| error!(Internal, "a background task failed: {cause}"))?
}

/// Lets the threads that answer small fetches go before the calling thread.
pub(super) fn yield_to_fetches() {
    lower_thread_priority();
    disable_wakeup_preemption();
}

fn lower_thread_priority() {
    if cfg!(target_os = "linux") {
        // SAFETY: `nice` takes no pointer. On Linux it changes only the calling thread.
        unsafe { libc::nice(NICENESS) };
    }
}

/// Under `SCHED_BATCH`, a thread that wakes up does not preempt one that answers fetches. It keeps
/// its share of the CPU. See journal/miss-isolation.md.
fn disable_wakeup_preemption() {
    #[cfg(target_os = "linux")]
    // SAFETY: zero is a valid `sched_param`, and the call only reads it. It changes only this thread.
    unsafe {
        libc::sched_setscheduler(0, libc::SCHED_BATCH, &std::mem::zeroed());
    }
}
