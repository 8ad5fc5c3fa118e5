//! Counts the memory of histories and indexes, and bounds the part that holds past versions.
//!
//! A version that leaves memory early is still readable: through the catalog, like any old version.

use std::time::Duration;

use parking_lot::Mutex;

use crate::runtime::{MemoryBudget, TrackedMemory};

/// Past versions take at most about this share of the node's memory, as a divisor.
const NODE_MEMORY_DIVISOR: usize = 6;
/// The same for the large commits of one table, which are mostly keys.
const TABLE_MEMORY_DIVISOR: usize = 32;
/// Beyond their share, histories grow by at most this share between two measurements, as a divisor.
const GROWTH_DIVISOR: usize = 32;
/// The limits are halved at most this many times, which leaves 2 s of the default `history_s`.
const MAX_HALVING_COUNT: u32 = 6;

/// While the cache is full, versions stay this much longer than pins have needed them.
const PIN_AGE_FACTOR: f64 = 1.5;
const PIN_AGE_MARGIN: Duration = Duration::from_secs(15);
/// The age of the oldest pin counts this much less after each update, so that it halves in a minute.
const PIN_AGE_DECAY: f64 = 0.988;
/// One update at most doubles the age and adds this, so that a single old pin has little effect.
const PIN_AGE_STEP: Duration = Duration::from_secs(5);

/// The memory of one table, or the sum over several.
#[derive(Clone, Copy, Default)]
pub(super) struct MemoryUsage {
    pub total_bytes: usize,
    /// The part that forgetting all past versions would free.
    pub history_bytes: usize,
    /// The part that the fragments of the heads take, as they do on each catalog node.
    pub fragment_bytes: usize,
}

impl std::ops::AddAssign for MemoryUsage {
    fn add_assign(&mut self, other: Self) {
        self.total_bytes += other.total_bytes;
        self.history_bytes += other.history_bytes;
        self.fragment_bytes += other.fragment_bytes;
    }
}

/// What each table may hold of its past versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct HistoryLimits {
    pub retention: Duration,
    /// At most `retention`. It counts from the next write, because a client that pins the version of
    /// the last write does not learn of the compactions after it.
    pub pin_retention: Duration,
    pub max_large_delta_bytes: usize,
}

/// Halves the limits of all tables while their histories are too large, and restores them after.
/// A full cache also shortens the retention to what pins read, which frees the replaced rows.
pub(super) struct HistoryBudget {
    memory_bytes: usize,
    retention: Duration,
    halving_count: u32,
    pin_age: Duration,
    is_cache_full: bool,
}

impl HistoryBudget {
    pub fn new(memory_bytes: usize, retention: Duration) -> Self {
        Self {
            memory_bytes,
            retention,
            halving_count: 0,
            pin_age: Duration::ZERO,
            is_cache_full: false,
        }
    }

    pub fn get_limits(&self) -> HistoryLimits {
        let retention = self.retention / (1 << self.halving_count);
        let pin_retention = match self.is_cache_full {
            true => retention.min(self.pin_age.mul_f64(PIN_AGE_FACTOR) + PIN_AGE_MARGIN),
            false => retention,
        };
        HistoryLimits {
            retention,
            pin_retention,
            max_large_delta_bytes: (self.memory_bytes / TABLE_MEMORY_DIVISOR) >> self.halving_count,
        }
    }

    /// `pin_age` is the longest time for which a version that was read since the last call had been
    /// replaced.
    pub fn update_demand(&mut self, pin_age: Duration, is_cache_full: bool) {
        let pin_age = pin_age.min(2 * self.pin_age + PIN_AGE_STEP).min(self.retention);
        self.pin_age = self.pin_age.mul_f64(PIN_AGE_DECAY).max(pin_age);
        self.is_cache_full = is_cache_full;
    }

    /// `history_bytes` is the size of all histories under the current limits.
    pub fn update_limits(&mut self, history_bytes: usize) {
        let max_bytes = self.memory_bytes / NODE_MEMORY_DIVISOR;
        if history_bytes > max_bytes {
            self.halving_count = MAX_HALVING_COUNT.min(self.halving_count + 1);
        } else if history_bytes < max_bytes / 2 {
            self.halving_count = self.halving_count.saturating_sub(1);
        }
    }
}

/// The share of the node's [`MemoryBudget`] that all tables take.
pub(super) struct TableMemory {
    budget_bytes: usize,
    estimate: Mutex<(UsageEstimate, TrackedMemory)>,
}

/// The last measurement, with the large changes since.
#[derive(Default)]
struct UsageEstimate {
    usage: MemoryUsage,
    /// The part of `usage.history_bytes` that was added since the measurement.
    added_history_bytes: usize,
}

impl UsageEstimate {
    fn add_history_bytes(&mut self, size_bytes: usize) {
        self.usage +=
            MemoryUsage { total_bytes: size_bytes, history_bytes: size_bytes, fragment_bytes: 0 };
        self.added_history_bytes += size_bytes;
    }
}

impl TableMemory {
    pub fn new(budget: &std::sync::Arc<MemoryBudget>) -> Self {
        let estimate = Mutex::new((UsageEstimate::default(), budget.track(0)));
        Self { budget_bytes: budget.get_table_budget_bytes(), estimate }
    }

    pub fn set_measured_usage(&self, usage: MemoryUsage) {
        self.update_estimate(|it| *it = UsageEstimate { usage, added_history_bytes: 0 });
    }

    /// Counts a large allocation until the next measurement includes it.
    pub fn add_bytes(&self, added_bytes: usize) {
        self.update_estimate(|it| it.usage.total_bytes += added_bytes);
    }

    /// As [`Self::add_bytes`], for an allocation that only past versions need.
    pub fn add_history_bytes(&self, added_bytes: usize) {
        self.update_estimate(|it| it.add_history_bytes(added_bytes));
    }

    /// As [`Self::add_history_bytes`]. It adds nothing and returns false if the histories would
    /// exceed their share, and grow too fast for [`HistoryBudget`] to bound them.
    pub fn try_add_history_bytes(&self, added_bytes: usize) -> bool {
        self.update_estimate(|it| {
            let has_room = it.added_history_bytes + added_bytes
                <= self.budget_bytes / GROWTH_DIVISOR
                || it.usage.history_bytes + added_bytes <= self.budget_bytes / NODE_MEMORY_DIVISOR;
            if has_room {
                it.add_history_bytes(added_bytes);
            }
            has_room
        })
    }

    /// Returns freed memory to the node. The histories regain room only with the next measurement.
    pub fn remove_bytes(&self, freed_bytes: usize) {
        self.update_estimate(|it| {
            it.usage.total_bytes = it.usage.total_bytes.saturating_sub(freed_bytes);
        });
    }

    fn update_estimate<T>(&self, update: impl FnOnce(&mut UsageEstimate) -> T) -> T {
        let (estimate, memory) = &mut *self.estimate.lock();
        let result = update(estimate);
        memory.set_size_bytes(estimate.usage.total_bytes);
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_cache_keeps_the_versions_that_pins_read() {
        let mut budget = HistoryBudget::new(600 << 20, Duration::from_secs(125));
        for (pin_age_s, update_count, is_cache_full, expected_s) in [
            (0, 1, false, 125),
            (0, 1, true, 15),
            (u64::MAX, 1, true, 22),
            (20, 2, true, 45),
            (u64::MAX, 2, true, 125),
            (0, 600, true, 15),
        ] {
            for _ in 0..update_count {
                budget.update_demand(Duration::from_secs(pin_age_s), is_cache_full);
            }
            assert_eq!(budget.get_limits().pin_retention.as_secs(), expected_s);
        }
    }

    #[test]
    fn retention_settles_where_histories_fit_and_recovers_when_commits_stop() {
        let (memory_bytes, retention) = (600 << 20, Duration::from_secs(128));
        let mut budget = HistoryBudget::new(memory_bytes, retention);
        for (bytes_per_s, expected_s) in [(0, 128), (5 << 20, 16), (1 << 30, 2), (1 << 19, 128)] {
            for _ in 0..10 {
                budget
                    .update_limits(budget.get_limits().retention.as_secs() as usize * bytes_per_s);
            }
            assert_eq!(budget.get_limits().retention.as_secs(), expected_s);
        }
    }
}
