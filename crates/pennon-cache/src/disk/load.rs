//! Detects a sustained queueing delay of the reads that requests wait for.
//!
//! A burst or one stall of the device is queued. Once even the fastest read has been slow for two
//! windows, the queue is limited to what the device completes in `TARGET_DELAY`.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

const WINDOW: Duration = Duration::from_millis(50);
const MIN_SLOW_LATENCY: Duration = Duration::from_millis(10);
const TARGET_DELAY: Duration = Duration::from_millis(30);
/// Enough to saturate a device.
const MIN_PENDING_LIMIT: u64 = 128;
const MAX_PENDING_LIMIT: u64 = 4096;
/// Further reads wait without a buffer. A request that was admitted can add hundreds.
const MAX_STARTED_READ_COUNT: u64 = 1024;

struct Window {
    started_at: Instant,
    completed_count: u64,
    min_latency: Duration,
    was_previous_slow: bool,
}

impl Window {
    fn new(started_at: Instant, was_previous_slow: bool) -> Self {
        Self { started_at, completed_count: 0, min_latency: Duration::MAX, was_previous_slow }
    }
}

pub(super) struct ReadLoad {
    pending_count: AtomicU64,
    pending_limit: AtomicU64,
    start_permits: Semaphore,
    window: Mutex<Window>,
}

/// Counts its reads as pending until it is dropped, also if their caller is cancelled.
pub(super) struct PendingReads<'a> {
    load: &'a ReadLoad,
    read_count: u64,
    started_at: Instant,
}

impl ReadLoad {
    pub fn new(now: Instant) -> Self {
        Self {
            pending_count: 0.into(),
            pending_limit: MAX_PENDING_LIMIT.into(),
            start_permits: Semaphore::new(MAX_STARTED_READ_COUNT as usize),
            window: Mutex::new(Window::new(now, false)),
        }
    }

    pub fn is_overloaded(&self) -> bool {
        self.pending_count.load(Relaxed) >= self.pending_limit.load(Relaxed)
    }

    pub fn add_reads(&self, read_count: u64, now: Instant) -> PendingReads<'_> {
        self.pending_count.fetch_add(read_count, Relaxed);
        PendingReads { load: self, read_count, started_at: now }
    }
}

impl<'a> PendingReads<'a> {
    pub async fn acquire_start_permit(&self) -> Option<SemaphorePermit<'a>> {
        let permit_count = self.read_count.min(MAX_STARTED_READ_COUNT) as u32;
        self.load.start_permits.acquire_many(permit_count).await.ok()
    }

    pub fn complete_reads(self, now: Instant) {
        let mut window = self.load.window.lock();
        window.completed_count += self.read_count;
        window.min_latency = window.min_latency.min(now - self.started_at);
        let (duration, is_slow) = (now - window.started_at, window.min_latency > MIN_SLOW_LATENCY);
        if duration < WINDOW {
            return;
        }
        let pending_limit = if is_slow && window.was_previous_slow {
            (window.completed_count as f64 * TARGET_DELAY.div_duration_f64(duration)) as u64
        } else {
            MAX_PENDING_LIMIT
        };
        let pending_limit = pending_limit.clamp(MIN_PENDING_LIMIT, MAX_PENDING_LIMIT);
        self.load.pending_limit.store(pending_limit, Relaxed);
        *window = Window::new(now, is_slow);
    }
}

impl Drop for PendingReads<'_> {
    fn drop(&mut self) {
        self.load.pending_count.fetch_sub(self.read_count, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    #[test]
    fn only_sustained_delay_limits_the_queue() {
        let started_at = Instant::now();
        let load = ReadLoad::new(started_at);
        let get_time = |time_ms| started_at + Duration::from_millis(time_ms);
        // The device completes 50 reads each millisecond.
        let complete_reads = |times_ms: Range<u64>, latency_ms: u64| {
            for time_ms in times_ms {
                load.add_reads(50, get_time(time_ms - latency_ms))
                    .complete_reads(get_time(time_ms));
            }
        };
        let is_overloaded = |pending_count| {
            let _reads = load.add_reads(pending_count, started_at);
            load.is_overloaded()
        };
        complete_reads(1..101, 1);
        assert!(!is_overloaded(MAX_PENDING_LIMIT - 1) && is_overloaded(MAX_PENDING_LIMIT));

        // One stall, then the reads that were queued during it.
        complete_reads(180..220, 80);
        assert!(!is_overloaded(MAX_PENDING_LIMIT - 1));
        complete_reads(220..400, 1);

        complete_reads(400..600, 20);
        assert!(!is_overloaded(1470) && is_overloaded(1530));

        complete_reads(600..660, 1);
        assert!(!is_overloaded(MAX_PENDING_LIMIT - 1));
    }
}
