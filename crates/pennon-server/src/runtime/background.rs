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

/// A runtime whose threads yield to those that answer fetches. Any thread may drop it.
pub struct LowPriorityThreads {
    pub handle: Handle,
    /// `None` only while it is dropped.
    runtime: Option<Runtime>,
}

impl LowPriorityThreads {
    pub fn start(name: &str, thread_count: usize, niceness: i32) -> Result<Self> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(thread_count)
            .thread_name(name)
            .on_thread_start(move || set_low_priority(niceness))
            .enable_all()
            .build()
            .map_err(|cause| error!(Internal, "cannot start the {name} threads: {cause}"))?;
        Ok(Self { handle: runtime.handle().clone(), runtime: Some(runtime) })
    }

    /// Dropping the returned future cancels `future`.
    pub async fn run_until_dropped<T: Send + 'static>(
        &self,
        future: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        join_task(AbortOnDropHandle::new(self.handle.spawn(future))).await
    }
}

impl Drop for LowPriorityThreads {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

pub struct BackgroundRuntime {
    threads: LowPriorityThreads,
    maintenance_thread: EventLoop,
}

impl BackgroundRuntime {
    pub fn start(core_count: usize) -> Result<Self> {
        let thread_count = (core_count / 2).clamp(2, MAX_THREAD_COUNT);
        let threads = LowPriorityThreads::start("background", thread_count, NICENESS)?;
        let maintenance_thread = EventLoop::start("maintenance", || {
            lower_thread_priority(NICENESS);
            pennon_transport::set_poll_interval(MAINTENANCE_POLL_INTERVAL);
        })?;
        Ok(Self { threads, maintenance_thread })
    }

    pub fn get_handle(&self) -> &Handle {
        &self.threads.handle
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
            &self.threads.handle
        }
    }

    /// Starts `future` at once. It continues if the returned future is dropped.
    pub fn run<T, F>(&self, future: F) -> impl Future<Output = Result<T>> + Send + use<T, F>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        join_task(self.threads.handle.spawn(future))
    }

    /// As [`Self::run`], but dropping the returned future cancels `future`.
    pub async fn run_until_dropped<T: Send + 'static>(
        &self,
        future: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        self.threads.run_until_dropped(future).await
    }

    pub fn spawn(&self, future: impl Future<Output = ()> + Send + 'static) {
        self.threads.handle.spawn(future);
    }
}

pub(super) async fn join_task<T>(
    task: impl Future<Output = Result<Result<T>, JoinError>>,
) -> Result<T> {
    task.await.map_err(|cause| error!(Internal, "a background task failed: {cause}"))?
}

/// Lets the threads that answer small fetches go before the calling thread.
pub(super) fn yield_to_fetches() {
    set_low_priority(NICENESS);
}

pub fn set_low_priority(niceness: i32) {
    lower_thread_priority(niceness);
    disable_wakeup_preemption();
}

fn lower_thread_priority(niceness: i32) {
    if cfg!(target_os = "linux") {
        // SAFETY: `nice` takes no pointer. On Linux it changes only the calling thread.
        unsafe { libc::nice(niceness) };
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
