//! Threads for many short tasks that wait for the store: small writes, and loads of single rows.
//!
//! A task stays on one thread. A busy thread polls at intervals, so it takes all tasks of an interval
//! in one pass, and writes share its fills and its catalog call. See journal/commit-groups.md and
//! journal/row-loads.md.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use pennon_core::Result;
use pennon_transport::{run_detached, set_poll_interval};
use tokio::{runtime::Handle, sync::Notify};
use tokio_util::task::AbortOnDropHandle;

use super::{EventLoop, background::join_task};

const CORES_PER_THREAD: usize = 4;
const MAX_THREAD_COUNT: usize = 8;
/// A thread takes this many concurrent tasks before the next thread gets any, so that the groups
/// stay large and the number of active threads follows the load.
const TARGET_TASK_COUNT: usize = 160;
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// The poll interval is at most this fraction of a task's duration, as a divisor. A task waits for
/// about three polls.
const POLL_INTERVAL_DIVISOR: u32 = 24;
/// With fewer tasks in a `RATE_INTERVAL`, most polls would find no work.
const MIN_POLLED_TASK_COUNT: u32 = 20;
const RATE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
struct ThreadLoad {
    running_count: AtomicUsize,
    /// The tasks that have finished in this `RATE_INTERVAL`, and the sum of their durations.
    finished_count: AtomicU32,
    finished_duration_us: AtomicU64,
    has_finished_task: Notify,
}

/// Counts as a running task until it is dropped.
struct RunningTask {
    load: Arc<ThreadLoad>,
    started_at: Instant,
}

impl Drop for RunningTask {
    fn drop(&mut self) {
        let Self { load, started_at } = self;
        load.running_count.fetch_sub(1, Relaxed);
        if load.finished_count.fetch_add(1, Relaxed) == 0 {
            load.has_finished_task.notify_one();
        }
        load.finished_duration_us.fetch_add(started_at.elapsed().as_micros() as u64, Relaxed);
    }
}

pub struct PolledThreads {
    threads: Vec<(EventLoop, Arc<ThreadLoad>)>,
    target_task_count: usize,
}

impl PolledThreads {
    /// `initialize` runs on each thread before any task.
    pub fn start(name: &str, core_count: usize, initialize: fn()) -> Result<Self> {
        let thread_count = core_count.div_ceil(CORES_PER_THREAD).clamp(2, MAX_THREAD_COUNT);
        let Self { threads, .. } = Self::start_unpolled(name, thread_count, initialize)?;
        for (thread, load) in &threads {
            thread.handle.spawn(adapt_polling(load.clone()));
        }
        Ok(Self { threads, target_task_count: TARGET_TASK_COUNT })
    }

    /// For tasks that mostly compute. Each goes to the first idle thread, whose CPU caches are warm,
    /// and wakes no other.
    pub fn start_unpolled(name: &str, thread_count: usize, initialize: fn()) -> Result<Self> {
        let start_thread = |_| Ok((EventLoop::start(name, initialize)?, Arc::default()));
        let threads = (0..thread_count).map(start_thread).collect::<Result<_>>()?;
        Ok(Self { threads, target_task_count: 1 })
    }

    /// The thread that is active at any load.
    pub fn get_first_handle(&self) -> &Handle {
        &self.threads[0].0.handle
    }

    /// Starts `task` at once. It continues if the returned future is dropped.
    pub fn run_task<T, F>(&self, task: F) -> impl Future<Output = Result<T>> + Send + use<T, F>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let (handle, task) = self.assign_thread(task);
        let _context = handle.enter();
        run_detached(task)
    }

    /// As [`Self::run_task`], but dropping the returned future cancels `task`.
    pub async fn run_until_dropped<T: Send + 'static>(
        &self,
        task: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let (handle, task) = self.assign_thread(task);
        join_task(AbortOnDropHandle::new(handle.spawn(task))).await
    }

    /// The returned future counts as a load of the thread.
    fn assign_thread<F: Future>(
        &self,
        task: F,
    ) -> (&Handle, impl Future<Output = F::Output> + use<F>) {
        // Of several equal minima, the first is returned.
        let get_rank =
            |load: &ThreadLoad| load.running_count.load(Relaxed).max(self.target_task_count - 1);
        let threads = self.threads.iter();
        let (thread, load) = threads.min_by_key(|it| get_rank(&it.1)).expect("there is a thread");
        load.running_count.fetch_add(1, Relaxed);
        let running_task = RunningTask { load: load.clone(), started_at: Instant::now() };
        let task = async move {
            let _running_task = running_task;
            task.await
        };
        (&thread.handle, task)
    }
}

async fn adapt_polling(load: Arc<ThreadLoad>) {
    loop {
        tokio::time::sleep(RATE_INTERVAL).await;
        let total_duration = Duration::from_micros(load.finished_duration_us.swap(0, Relaxed));
        let task_count = load.finished_count.swap(0, Relaxed);
        set_poll_interval(compute_poll_interval(task_count, total_duration));
        if task_count == 0 {
            // Most threads of a node are idle, and each wake-up costs as much as a fetch.
            load.has_finished_task.notified().await;
        }
    }
}

/// Zero turns polling off.
fn compute_poll_interval(task_count: u32, total_duration: Duration) -> Duration {
    match task_count {
        ..MIN_POLLED_TASK_COUNT => Duration::ZERO,
        _ => MAX_POLL_INTERVAL.min(total_duration / task_count / POLL_INTERVAL_DIVISOR),
    }
}

#[cfg(test)]
mod tests {
    use std::thread::ThreadId;

    use futures::future::try_join_all;
    use tokio::sync::Semaphore;

    use super::*;

    #[tokio::test]
    async fn second_thread_gets_only_the_tasks_that_exceed_the_target_of_the_first() {
        let (threads, gate) =
            (PolledThreads::start("test", 32, || {}).unwrap(), Arc::new(Semaphore::new(0)));
        let start_task = |_| {
            let gate = gate.clone();
            threads.run_task(async move {
                drop(gate.acquire().await);
                Ok(std::thread::current().id())
            })
        };
        let tasks: Vec<_> = (0..=TARGET_TASK_COUNT).map(start_task).collect();
        gate.close();
        let thread_ids = try_join_all(tasks).await.unwrap();
        let group_sizes: Vec<_> = thread_ids.chunk_by(ThreadId::eq).map(<[_]>::len).collect();
        assert_eq!(group_sizes, [TARGET_TASK_COUNT, 1]);
        assert_eq!(start_task(0).await, Ok(thread_ids[0]));
    }

    #[test]
    fn rare_or_fast_tasks_wait_little_for_polls() {
        let compute_interval = |task_count, duration_ms| {
            compute_poll_interval(task_count, task_count * Duration::from_millis(duration_ms))
        };
        assert_eq!(compute_interval(10, 70), Duration::ZERO);
        assert!(compute_interval(50, 2) < Duration::from_micros(200));
        assert_eq!(compute_interval(150, 100), MAX_POLL_INTERVAL);
    }
}
