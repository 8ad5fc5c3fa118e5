//! Counts the waits of fetches, so that background work can yield to them.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// A longer wait takes a large part of a fetch's latency limit.
const MAX_FAST_DELAY: Duration = Duration::from_millis(5);

/// Each count only grows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DelayCounts {
    pub total_count: u64,
    pub slow_count: u64,
}

#[derive(Default)]
pub struct DelayCounter {
    total_count: AtomicU64,
    slow_count: AtomicU64,
}

impl DelayCounter {
    pub const fn new() -> Self {
        Self { total_count: AtomicU64::new(0), slow_count: AtomicU64::new(0) }
    }

    pub fn record_delay(&self, delay: Duration) {
        self.total_count.fetch_add(1, Relaxed);
        if delay > MAX_FAST_DELAY {
            self.slow_count.fetch_add(1, Relaxed);
        }
    }

    pub fn get_counts(&self) -> DelayCounts {
        DelayCounts {
            total_count: self.total_count.load(Relaxed),
            slow_count: self.slow_count.load(Relaxed),
        }
    }
}
