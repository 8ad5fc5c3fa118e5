//! The threads that run small writes.
//!
//! A write stays on one thread from its decoding to its outcome. A busy thread polls at intervals,
//! so it takes all writes of an interval in one pass, and they share its fills and its catalog call.
//! See journal/commit-groups.md.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use pennon_core::Result;
use pennon_transport::{run_detached, set_poll_interval};
use tokio::runtime::Handle;

use crate::runtime::EventLoop;

const CORES_PER_THREAD: usize = 4;
const MAX_THREAD_COUNT: usize = 8;
/// A thread takes this many concurrent writes before the next thread gets any, so that the groups
/// stay large and the number of active threads follows the load.
const TARGET_WRITE_COUNT: usize = 160;
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// The poll interval is at most this fraction of a write's duration, as a divisor. A write waits for
/// about three polls.
const POLL_INTERVAL_DIVISOR: u32 = 24;
/// With fewer writes in a `RATE_INTERVAL`, most polls would find no work.
const MIN_POLLED_WRITE_COUNT: u32 = 20;
const RATE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
struct ThreadLoad {
    running_count: AtomicUsize,
    /// The writes that have finished in this `RATE_INTERVAL`, and the sum of their durations.
    finished_count: AtomicU32,
    finished_duration_us: AtomicU64,
}

/// Counts as a running write until it is dropped.
struct RunningWrite {
    load: Arc<ThreadLoad>,
    started_at: Instant,
}

impl Drop for RunningWrite {
    fn drop(&mut self) {
        let Self { load, started_at } = self;
        load.running_count.fetch_sub(1, Relaxed);
        load.finished_count.fetch_add(1, Relaxed);
        load.finished_duration_us.fetch_add(started_at.elapsed().as_micros() as u64, Relaxed);
    }
}

pub struct CommitThreads(Vec<(EventLoop, Arc<ThreadLoad>)>);

impl CommitThreads {
    pub fn start() -> Result<Self> {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let thread_count = core_count.div_ceil(CORES_PER_THREAD).clamp(2, MAX_THREAD_COUNT);
        let start_thread = |_| {
            let (thread, load) = (EventLoop::start("commit", || {})?, Arc::<ThreadLoad>::default());
            thread.handle.spawn(adapt_polling(load.clone()));
            Ok((thread, load))
        };
        (0..thread_count).map(start_thread).collect::<Result<_>>().map(Self)
    }

    /// The thread that is active at any load.
    pub fn get_first_handle(&self) -> &Handle {
        &self.0[0].0.handle
    }

    /// Starts `write` at once. It continues if the returned future is dropped.
    pub fn run_write<T, F>(&self, write: F) -> impl Future<Output = Result<T>> + Send + use<T, F>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        // Of several equal minima, the first is returned.
        let get_rank =
            |load: &ThreadLoad| load.running_count.load(Relaxed).max(TARGET_WRITE_COUNT - 1);
        let threads = self.0.iter();
        let (thread, load) = threads.min_by_key(|it| get_rank(&it.1)).expect("there is a thread");
        load.running_count.fetch_add(1, Relaxed);
        let running_write = RunningWrite { load: load.clone(), started_at: Instant::now() };
        let _context = thread.handle.enter();
        run_detached(async move {
            let _running_write = running_write;
            write.await
        })
    }
}

async fn adapt_polling(load: Arc<ThreadLoad>) {
    loop {
        tokio::time::sleep(RATE_INTERVAL).await;
        let total_duration = Duration::from_micros(load.finished_duration_us.swap(0, Relaxed));
        let write_count = load.finished_count.swap(0, Relaxed);
        set_poll_interval(compute_poll_interval(write_count, total_duration));
    }
}

/// Zero turns polling off.
fn compute_poll_interval(write_count: u32, total_duration: Duration) -> Duration {
    match write_count {
        ..MIN_POLLED_WRITE_COUNT => Duration::ZERO,
        _ => MAX_POLL_INTERVAL.min(total_duration / write_count / POLL_INTERVAL_DIVISOR),
    }
}

#[cfg(test)]
mod tests {
    use std::thread::ThreadId;

    use futures::future::try_join_all;
    use tokio::sync::Semaphore;

    use super::*;

    #[tokio::test]
    async fn second_thread_gets_only_the_writes_that_exceed_the_target_of_the_first() {
        let (threads, gate) = (CommitThreads::start().unwrap(), Arc::new(Semaphore::new(0)));
        let start_write = |_| {
            let gate = gate.clone();
            threads.run_write(async move {
                drop(gate.acquire().await);
                Ok(std::thread::current().id())
            })
        };
        let writes: Vec<_> = (0..=TARGET_WRITE_COUNT).map(start_write).collect();
        gate.close();
        let thread_ids = try_join_all(writes).await.unwrap();
        let group_sizes: Vec<_> = thread_ids.chunk_by(ThreadId::eq).map(<[_]>::len).collect();
        assert_eq!(group_sizes, [TARGET_WRITE_COUNT, 1]);
        assert_eq!(start_write(0).await, Ok(thread_ids[0]));
    }

    #[test]
    fn rare_or_fast_writes_wait_little_for_polls() {
        let compute_interval = |write_count, duration_ms| {
            compute_poll_interval(write_count, write_count * Duration::from_millis(duration_ms))
        };
        assert_eq!(compute_interval(10, 70), Duration::ZERO);
        assert!(compute_interval(50, 2) < Duration::from_micros(200));
        assert_eq!(compute_interval(150, 100), MAX_POLL_INTERVAL);
    }
}
