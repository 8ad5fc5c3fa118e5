//! Detects a sustained queueing delay of the reads that requests wait for.
//!
//! A burst or one stall of the device is queued. Once even the fastest read has been slow for
//! `SUSTAINED_WINDOW_COUNT` windows, the queue is limited to what the device completes in
//! `TARGET_DELAY`, so that the admitted fetches meet their latency limit. The limit grows after each
//! window in which the device ran out of reads: the refusals were then due to bursts, not to overload.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::DelayCounter;

const WINDOW: Duration = Duration::from_millis(50);
const SUSTAINED_WINDOW_COUNT: u8 = 8;
const MIN_SLOW_LATENCY: Duration = Duration::from_millis(10);
const TARGET_DELAY: Duration = Duration::from_millis(7);
/// A lowered limit changes by this factor after each window.
const LIMIT_FACTOR: f64 = 1.5;
/// Enough to saturate a device.
const MIN_PENDING_LIMIT: u64 = 128;
const MAX_PENDING_LIMIT: u64 = 4096;
/// Further reads wait without a buffer. A request that was admitted can add hundreds.
const MAX_STARTED_READ_COUNT: u64 = 1024;

struct Window {
    started_at: Instant,
    completed_count: u64,
    min_latency: Duration,
    /// Whether a batch has completed while the device's queue was not full.
    has_drained: bool,
    /// The consecutive slow windows before this one, up to `SUSTAINED_WINDOW_COUNT`.
    slow_window_count: u8,
}

impl Window {
    fn new(started_at: Instant, slow_window_count: u8) -> Self {
        let (min_latency, has_drained) = (Duration::MAX, false);
        Self { started_at, completed_count: 0, min_latency, has_drained, slow_window_count }
    }
}

pub(super) struct ReadLoad {
    pending_count: AtomicU64,
    pending_limit: AtomicU64,
    start_permits: Semaphore,
    window: Mutex<Window>,
    /// One for each batch of reads.
    pub delays: DelayCounter,
    latencies: metrics::Histogram,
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
            window: Mutex::new(Window::new(now, 0)),
            delays: DelayCounter::new(),
            latencies: metrics::histogram!("pennon_cache_disk_read_seconds"),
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

    pub fn complete_reads(self, now: Instant, is_device_full: bool) {
        let mut window = self.load.window.lock();
        window.completed_count += self.read_count;
        let (latency, duration) = (now - self.started_at, now - window.started_at);
        self.load.delays.record_delay(latency);
        self.load.latencies.record(latency);
        window.min_latency = window.min_latency.min(latency);
        window.has_drained |= !is_device_full;
        if duration < WINDOW {
            return;
        }
        let slow_window_count = match window.min_latency > MIN_SLOW_LATENCY {
            true => SUSTAINED_WINDOW_COUNT.min(window.slow_window_count + 1),
            false => 0,
        };
        let target = window.completed_count as f64 * TARGET_DELAY.div_duration_f64(duration);
        let limit = match self.load.pending_limit.load(Relaxed) {
            limit if window.has_drained => (limit as f64 * LIMIT_FACTOR) as u64,
            _ if slow_window_count == SUSTAINED_WINDOW_COUNT => target as u64,
            MAX_PENDING_LIMIT => MAX_PENDING_LIMIT,
            limit => target.max(limit as f64 / LIMIT_FACTOR) as u64,
        };
        self.load.pending_limit.store(limit.clamp(MIN_PENDING_LIMIT, MAX_PENDING_LIMIT), Relaxed);
        *window = Window::new(now, slow_window_count);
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
                    .complete_reads(get_time(time_ms), latency_ms > 1);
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

        complete_reads(400..700, 20);
        assert!(!is_overloaded(MAX_PENDING_LIMIT - 1));
        complete_reads(700..900, 20);
        assert!(!is_overloaded(340) && is_overloaded(360));
        complete_reads(900..1500, 7);
        assert!(!is_overloaded(340) && is_overloaded(360));

        complete_reads(1500..1900, 1);
        assert!(!is_overloaded(MAX_PENDING_LIMIT - 1));
    }

    #[test]
    fn slow_callers_do_not_lower_the_limit_of_a_device_with_room() {
        let started_at = Instant::now();
        let load = ReadLoad::new(started_at);
        let get_time = |time_ms| started_at + Duration::from_millis(time_ms);
        for time_ms in 30..1000 {
            load.add_reads(2, get_time(time_ms - 30)).complete_reads(get_time(time_ms), false);
        }
        assert_eq!(load.pending_limit.load(Relaxed), MAX_PENDING_LIMIT);
    }

    #[test]
    fn fast_reads_of_an_idle_ring_do_not_lift_the_limit() {
        let started_at = Instant::now();
        let load = ReadLoad::new(started_at);
        let get_time = |time_ms| started_at + Duration::from_millis(time_ms);
        for time_ms in 30..1000 {
            load.add_reads(20, get_time(time_ms - 30)).complete_reads(get_time(time_ms), true);
            if time_ms > 500 {
                load.add_reads(1, get_time(time_ms - 2)).complete_reads(get_time(time_ms), true);
                let _reads = load.add_reads(700, started_at);
                assert!(load.is_overloaded(), "the limit was lifted at {time_ms} ms");
            }
        }
    }
}
