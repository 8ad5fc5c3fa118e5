//! Event loops of which only as many are active as the load needs.
//!
//! A few busy threads answer a request with less CPU time than many idle ones: they are woken less
//! often and submit larger batches. See journal/fetch-threads.md.

use std::{
    convert::Infallible,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};

use pennon_core::{Result, error};
use pennon_transport::{Executor, get_poll_interval};

use super::{EventLoop, event_loop::ThreadTimes};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// The weight of one sample in the moving averages, which therefore cover about a second.
const SAMPLE_WEIGHT: f64 = 0.1;
/// A utilization is the share of the time in which a thread has work.
const SATURATED_UTILIZATION: f64 = 0.9;
const MAX_UTILIZATION: f64 = 0.75;
/// The pool shrinks to the count that would have at most this utilization.
const TARGET_UTILIZATION: f64 = 0.65;
/// Busy threads that get less of a core than this are waiting for one. More threads would only
/// lengthen the run queues and shrink the batches, so the pool keeps no more than get this share.
const MIN_CPU_SHARE: f64 = 0.6;
const SAMPLES_BEFORE_SHRINKING: u32 = 20;
/// A polling thread that has no work helps another that has had some for this many poll intervals.
const LATE_POLL_COUNT: u32 = 2;

pub struct ThreadPool {
    name: &'static str,
    initialize: fn(),
    /// A thread starts when it is first active, and then stays.
    threads: Box<[OnceLock<EventLoop>]>,
    executors: Arc<Executors>,
}

/// One for each thread that has started.
struct Executors {
    slots: Box<[OnceLock<Executor>]>,
    active_count: AtomicUsize,
}

impl Executors {
    /// Returns whether it ran a task. A thread that waits for its sockets would seem late while it is
    /// idle, so only polling threads help each other.
    fn help_late_thread(&self, own_index: usize) -> bool {
        let Some(poll_interval) = get_poll_interval() else { return false };
        let active_count = self.active_count.load(Ordering::Acquire);
        let indexes = (own_index + 1..active_count).chain(0..own_index);
        let mut executors = indexes.filter_map(|index| self.slots[index].get());
        own_index < active_count
            && executors.any(|other| other.help_while_late(LATE_POLL_COUNT * poll_interval) > 0)
    }
}

impl ThreadPool {
    /// `initialize` runs on each new thread before any task.
    pub fn start(name: &'static str, max_thread_count: usize, initialize: fn()) -> Result<Self> {
        let threads = (0..max_thread_count).map(|_| OnceLock::new()).collect();
        let slots = (0..max_thread_count).map(|_| OnceLock::new()).collect();
        let executors = Arc::new(Executors { slots, active_count: AtomicUsize::new(0) });
        let pool = Self { name, initialize, threads, executors };
        pool.set_active_count(1)?;
        Ok(pool)
    }

    #[inline]
    pub fn select_executor(&self, connection_index: u32) -> &Executor {
        let Executors { slots, active_count } = &*self.executors;
        let thread_index =
            select_thread(connection_index, active_count.load(Ordering::Acquire) as u32);
        slots[thread_index as usize].get().expect("an active thread has started")
    }

    /// Adjusts the number of active threads, and passes them to `on_sample` after each sample.
    /// Dropping it stops the threads, whose tasks may hold the pool.
    pub async fn follow_load(&self, on_sample: impl Fn(&[&EventLoop])) -> Infallible {
        let _stopper = Stopper(self);
        let gauge = metrics::gauge!("pennon_active_threads", "class" => self.name);
        let mut scaler = Scaler::default();
        loop {
            let active_count = self.executors.active_count.load(Ordering::Relaxed);
            let active_threads = &self.threads[..active_count];
            let threads: Vec<_> = active_threads.iter().filter_map(OnceLock::get).collect();
            gauge.set(threads.len() as f64);
            let started_at = Instant::now();
            let earlier_times: Vec<_> = threads.iter().map(|thread| thread.get_times()).collect();
            tokio::time::sleep(SAMPLE_INTERVAL).await;
            let take_sample = |(thread, earlier): (&&EventLoop, ThreadTimes)| {
                let (times, elapsed) = (thread.get_times(), started_at.elapsed());
                let idle_share = times.idle.saturating_sub(earlier.idle).div_duration_f64(elapsed);
                let utilization = (1.0 - idle_share).max(0.0);
                let cpu_time =
                    times.cpu.zip(earlier.cpu).map(|(now, then)| now.saturating_sub(then));
                let cpu_share = cpu_time.map_or(utilization, |time| time.div_duration_f64(elapsed));
                Sample { utilization, cpu_share }
            };
            let samples: Vec<_> = threads.iter().zip(earlier_times).map(take_sample).collect();
            on_sample(&threads);
            let thread_count = scaler.compute_thread_count(&samples).min(self.threads.len());
            if let Err(error) = self.set_active_count(thread_count) {
                tracing::warn!(%error, "cannot add a thread");
            }
        }
    }

    fn set_active_count(&self, thread_count: usize) -> Result<()> {
        for index in (0..thread_count).filter(|index| self.threads[*index].get().is_none()) {
            self.start_thread(index)?;
        }
        let active_count = &self.executors.active_count;
        if active_count.load(Ordering::Relaxed) != thread_count {
            active_count.store(thread_count, Ordering::Release);
        }
        Ok(())
    }

    fn start_thread(&self, index: usize) -> Result<()> {
        let (thread, executors) =
            (EventLoop::start(self.name, self.initialize)?, self.executors.clone());
        let executor = Executor::start(&thread.handle, move || executors.help_late_thread(index))
            .map_err(|cause| {
            error!(Internal, "cannot start a {} thread: {cause}", self.name)
        })?;
        let _ = (self.threads[index].set(thread), self.executors.slots[index].set(executor));
        Ok(())
    }
}

struct Stopper<'a>(&'a ThreadPool);

impl Drop for Stopper<'_> {
    fn drop(&mut self) {
        self.0.threads.iter().filter_map(OnceLock::get).for_each(EventLoop::stop);
    }
}

/// Spreads consecutive indexes evenly. The `n`th thread takes every `n`th connection of each thread
/// before it, so adding or removing it moves no other connection.
#[inline]
fn select_thread(connection_index: u32, thread_count: u32) -> u32 {
    // `rank` is the connection's index among those of its thread.
    let (mut thread_index, mut rank) = (0, u64::from(connection_index));
    for count in 2..=u64::from(thread_count) {
        let interleaved_index = rank * (count - 1) + thread_index;
        if interleaved_index % count == count - 1 {
            (thread_index, rank) = (count - 1, interleaved_index / count);
        } else {
            rank -= (rank + count - 2 - thread_index) / count;
        }
    }
    thread_index as u32
}

#[derive(Clone, Copy)]
struct Sample {
    utilization: f64,
    cpu_share: f64,
}

#[derive(Default)]
struct Scaler {
    /// The moving average of the sum of the utilizations.
    busy_thread_count: f64,
    /// The moving average of the sum of the CPU shares.
    core_count: f64,
    /// The moving average of the highest utilization. A few connections can load one thread alone.
    peak_utilization: f64,
    oversized_sample_count: u32,
}

impl Scaler {
    /// `samples` has one for each active thread.
    fn compute_thread_count(&mut self, samples: &[Sample]) -> usize {
        let utilizations = || samples.iter().map(|sample| sample.utilization);
        let (thread_count, total) = (samples.len(), utilizations().sum::<f64>());
        let peak = utilizations().fold(0.0, f64::max);
        let core_count: f64 = samples.iter().map(|sample| sample.cpu_share).sum();
        self.busy_thread_count += SAMPLE_WEIGHT * (total - self.busy_thread_count);
        self.core_count += SAMPLE_WEIGHT * (core_count - self.core_count);
        self.peak_utilization += SAMPLE_WEIGHT * (peak - self.peak_utilization);
        // The spare thread can take connections from one that is saturated while the others idle.
        let max_count = (core_count.max(self.core_count) / MIN_CPU_SHARE).round() as usize + 1;
        let oversized_sample_count = std::mem::take(&mut self.oversized_sample_count);
        if thread_count < max_count {
            if total > SATURATED_UTILIZATION * thread_count as f64 {
                return max_count.min(thread_count + thread_count.div_ceil(2));
            }
            if self.busy_thread_count > MAX_UTILIZATION * thread_count as f64
                || self.peak_utilization > SATURATED_UTILIZATION
            {
                self.peak_utilization = MAX_UTILIZATION;
                return thread_count + 1;
            }
        }
        let needed_count = match self.peak_utilization < MAX_UTILIZATION {
            true => (self.busy_thread_count / TARGET_UTILIZATION).ceil() as usize,
            false => thread_count,
        };
        let needed_count = needed_count.clamp(1, max_count);
        if needed_count < thread_count {
            if oversized_sample_count >= SAMPLES_BEFORE_SHRINKING {
                return needed_count;
            }
            self.oversized_sample_count = oversized_sample_count + 1;
        }
        thread_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_are_spread_evenly_and_move_only_to_a_new_thread() {
        for thread_count in 1..=16 {
            let mut connection_counts = vec![0u32; thread_count as usize];
            for index in 0..1000 {
                let thread_index = select_thread(index, thread_count);
                connection_counts[thread_index as usize] += 1;
                let next_thread_index = select_thread(index, thread_count + 1);
                assert!([thread_index, thread_count].contains(&next_thread_index));
            }
            let is_even = |count: &u32| count.abs_diff(1000 / thread_count) <= 3;
            assert!(connection_counts.iter().all(is_even), "{connection_counts:?}");
        }
    }

    fn build_sample(utilization: f64) -> Sample {
        Sample { utilization, cpu_share: utilization }
    }

    #[test]
    fn pool_does_not_grow_while_its_threads_wait_for_a_core() {
        let (mut scaler, sample) = (Scaler::default(), Sample { utilization: 1.0, cpu_share: 0.3 });
        assert!((0..50).all(|_| scaler.compute_thread_count(&[sample; 2]) == 2));
    }

    #[test]
    fn pool_shrinks_to_the_cores_that_it_gets_although_one_thread_has_a_whole_core() {
        let (mut scaler, mut thread_count) = (Scaler::default(), 20);
        for _ in 0..100 {
            let cpu_share = 1.5 / (thread_count - 1) as f64;
            let mut samples = vec![Sample { utilization: 1.0, cpu_share }; thread_count];
            samples[0].cpu_share = 1.0;
            thread_count = scaler.compute_thread_count(&samples);
        }
        assert_eq!(thread_count, 5);
    }

    /// The thread count after each sample, with `loads` in threads, spread evenly.
    fn list_thread_counts(loads: impl Iterator<Item = f64>) -> Vec<usize> {
        let (mut scaler, mut thread_count) = (Scaler::default(), 1);
        let take_sample = |load: f64| {
            let samples = vec![build_sample((load / thread_count as f64).min(1.0)); thread_count];
            thread_count = scaler.compute_thread_count(&samples);
            thread_count
        };
        loads.map(take_sample).collect()
    }

    #[test]
    fn thread_count_follows_a_burst_at_once_and_then_settles() {
        let loads = [3.0, 0.1].into_iter().flat_map(|load| [load; 100]);
        let thread_counts = list_thread_counts(loads);
        assert_eq!(thread_counts[..3], [2, 3, 5]);
        assert_eq!(thread_counts[50..100], [5; 50]);
        assert_eq!(thread_counts[199], 1);
    }

    #[test]
    fn one_thread_that_stays_saturated_adds_threads_and_one_stall_does_not() {
        let mut scaler = Scaler::default();
        let mut sample =
            |utilization| scaler.compute_thread_count(&[utilization, 0.0].map(build_sample));
        assert_eq!([0.5, 1.0, 1.0, 0.5].map(&mut sample), [2; 4]);
        assert!([1.0; 30].map(sample).contains(&3));
    }
}
