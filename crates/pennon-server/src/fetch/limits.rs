//! Bounds the fetches that wait, so that overload is refused quickly. Misses have their own bound,
//! so that they cannot cause the refusal of a hit.

use parking_lot::Mutex;
use pennon_core::{Error, ErrorKind, Result};
use tokio::sync::{Semaphore, SemaphorePermit};

/// One row may wait for the disk or another node for this much of the node's memory.
const BYTES_PER_WAITING_ROW: u64 = 64 << 10;
/// One row may wait for a load for this much. Such a fetch holds only addresses and its task.
const BYTES_PER_MISSING_ROW: u64 = 16 << 10;
const MIN_ROW_COUNT: u64 = 4096;
const MAX_ROW_COUNT: u64 = 524_288;
/// The task of a miss takes as much memory as the addresses of this many rows.
const MIN_MISS_ROW_COUNT: usize = 8;
/// Fetches of up to this many rows have a reserve, so that large ones cannot cause their refusal.
const MAX_SMALL_ROW_COUNT: usize = 128;
/// The size of that reserve, as a divisor of the limit.
const RESERVE_DIVISOR: usize = 4;

struct RowLimit {
    semaphore: Semaphore,
    max_row_count: usize,
}

impl RowLimit {
    fn new(row_count: u64) -> Self {
        let max_row_count = row_count.clamp(MIN_ROW_COUNT, MAX_ROW_COUNT) as usize;
        Self { semaphore: Semaphore::new(max_row_count), max_row_count }
    }

    fn try_acquire(&self, row_count: usize) -> Option<SemaphorePermit<'_>> {
        let reserved_count = self.max_row_count / RESERVE_DIVISOR;
        let permit_count = row_count.clamp(1, (self.max_row_count - reserved_count) / 2) as u32;
        self.semaphore.try_acquire_many(permit_count).ok().filter(|_| {
            row_count <= MAX_SMALL_ROW_COUNT || self.semaphore.available_permits() >= reserved_count
        })
    }
}

pub struct FetchLimits {
    waiting_rows: RowLimit,
    missing_rows: RowLimit,
    refused_fetches: metrics::Counter,
}

/// The right of one fetch to wait.
pub struct FetchPermit<'a> {
    limits: &'a FetchLimits,
    row_count: usize,
    /// The permit of either limit, and whether it is that of a miss.
    state: Mutex<(SemaphorePermit<'a>, bool)>,
}

impl FetchLimits {
    pub fn new(memory_bytes: u64) -> Self {
        Self {
            waiting_rows: RowLimit::new(memory_bytes / BYTES_PER_WAITING_ROW),
            missing_rows: RowLimit::new(memory_bytes / BYTES_PER_MISSING_ROW),
            refused_fetches: metrics::counter!("pennon_refused_fetches_total"),
        }
    }

    /// For a fetch that cannot be answered from RAM.
    pub fn acquire_permit(&self, row_count: usize) -> Result<FetchPermit<'_>> {
        let permit = (self.waiting_rows.try_acquire(row_count))
            .ok_or_else(|| self.refuse_fetch("too many fetches are waiting for data"))?;
        Ok(FetchPermit { limits: self, row_count, state: Mutex::new((permit, false)) })
    }

    /// As [`Self::acquire_permit`]. A large fetch may wait seconds for the memory of its reply, so it
    /// can also use the larger limit of misses.
    pub fn acquire_either_permit(&self, row_count: usize) -> Result<FetchPermit<'_>> {
        let limits = [&self.waiting_rows, &self.missing_rows].into_iter();
        match limits
            .filter(|_| row_count > MAX_SMALL_ROW_COUNT)
            .find_map(|it| it.try_acquire(row_count))
        {
            Some(permit) => {
                Ok(FetchPermit { limits: self, row_count, state: Mutex::new((permit, false)) })
            }
            None => self.acquire_permit(row_count),
        }
    }

    pub fn refuse_fetch(&self, reason: &str) -> Error {
        self.refused_fetches.increment(1);
        Error::new(ErrorKind::Overloaded, reason)
    }
}

impl FetchPermit<'_> {
    /// Call it before waiting for a load. It exchanges the permit for that of a miss.
    pub fn record_miss(&self) -> Result<()> {
        let (limits, mut state) = (self.limits, self.state.lock());
        if !state.1 {
            let permit = (limits.missing_rows.try_acquire(self.row_count.max(MIN_MISS_ROW_COUNT)))
                .ok_or_else(|| {
                    limits.refuse_fetch("too many fetches are waiting for the object store")
                })?;
            *state = (permit, true);
        }
        Ok(())
    }

    pub fn is_miss(&self) -> bool {
        self.state.lock().1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_fetches_leave_permits_for_small_ones() {
        let limits = FetchLimits::new(1 << 30);
        let acquire_permits = |row_count| -> Vec<_> {
            std::iter::from_fn(|| limits.acquire_permit(row_count).ok()).collect()
        };
        let (large_permits, small_permits) = (acquire_permits(20_000), acquire_permits(8));
        assert_eq!((large_permits.len(), small_permits.len()), (2, 512));
    }
}
