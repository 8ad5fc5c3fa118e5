//! Bounds the fetches that wait, so that overload is refused quickly. Misses have their own bound,
//! so that they cannot cause the refusal of a hit.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use pennon_core::{Error, ErrorKind, Result};
use pennon_proto::service::RowSelector;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::{sleep, timeout},
};

use super::count_rows;
use crate::runtime::MemoryBudget;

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
/// The large fetches that may wait in one [`AdmissionQueue`].
const MAX_QUEUED_FETCH_COUNT: usize = 64;
/// The share of the node's memory for the row ids and keys in one queue, as a divisor.
const QUEUE_MEMORY_DIVISOR: usize = 64;
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(10);
const ADMISSION_POLL_INTERVAL: Duration = Duration::from_millis(1);
const FETCH_REFUSAL: &str = "too many fetches are waiting for data";
const MISS_REFUSAL: &str = "too many fetches are waiting for the object store";

/// Two large fetches can exhaust a limit, so others wait here. They poll, because a semaphore would
/// give its waiters the reserve of small fetches.
struct AdmissionQueue {
    slots: Semaphore,
    head_lock: tokio::sync::Mutex<()>,
}

impl AdmissionQueue {
    fn new() -> Self {
        Self { slots: Semaphore::new(MAX_QUEUED_FETCH_COUNT), head_lock: Default::default() }
    }

    fn is_empty(&self) -> bool {
        self.slots.available_permits() == MAX_QUEUED_FETCH_COUNT
    }

    /// `None` if the queue is full, if `memory` has no headroom for other requests, or after
    /// `ADMISSION_TIMEOUT`.
    async fn wait_for_permit<T>(
        &self,
        memory: &MemoryBudget,
        rows: &RowSelector,
        try_acquire: impl Fn() -> Option<T>,
    ) -> Option<T> {
        // A queued fetch keeps the reservation of its request.
        if !memory.has_request_headroom() {
            return None;
        }
        // `answer_large_fetch` holds a second copy.
        let size_bytes = 2 * match rows {
            RowSelector::RowIds(row_ids) => size_of_val(row_ids.as_slice()),
            RowSelector::Keys(keys) => keys.get_size_bytes(),
        };
        let queue_bytes = memory.get_total_bytes() as usize / QUEUE_MEMORY_DIVISOR;
        let slot_count = 1 + size_bytes * MAX_QUEUED_FETCH_COUNT / queue_bytes;
        let _slots = self.slots.try_acquire_many(slot_count as u32).ok()?;
        let acquire = async {
            let _head_guard = self.head_lock.lock().await;
            loop {
                if let Some(permit) = try_acquire() {
                    return permit;
                }
                sleep(ADMISSION_POLL_INTERVAL).await;
            }
        };
        timeout(ADMISSION_TIMEOUT, acquire).await.ok()
    }
}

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
        // A large fetch that polls must not hold the reserve even briefly.
        if row_count > MAX_SMALL_ROW_COUNT
            && self.semaphore.available_permits() < reserved_count + permit_count as usize
        {
            return None;
        }
        self.semaphore.try_acquire_many(permit_count).ok().filter(|_| {
            row_count <= MAX_SMALL_ROW_COUNT || self.semaphore.available_permits() >= reserved_count
        })
    }
}

pub struct FetchLimits {
    waiting_rows: RowLimit,
    missing_rows: RowLimit,
    fetch_queue: AdmissionQueue,
    miss_queue: AdmissionQueue,
    refused_fetches: metrics::Counter,
}

/// The right of one fetch to wait.
pub struct FetchPermit<'a> {
    limits: &'a FetchLimits,
    row_count: usize,
    /// The permit of either limit, and whether it is that of a miss.
    state: Mutex<(SemaphorePermit<'a>, bool)>,
    /// Whether its first permit is of the limit of misses.
    has_miss_permit: bool,
    may_queue: bool,
    must_queue: AtomicBool,
    /// Whether it has waited in the queue of misses, and so is not refused for the delay of loads.
    pub is_admitted: bool,
}

impl FetchLimits {
    pub fn new(memory_bytes: u64) -> Self {
        Self {
            waiting_rows: RowLimit::new(memory_bytes / BYTES_PER_WAITING_ROW),
            missing_rows: RowLimit::new(memory_bytes / BYTES_PER_MISSING_ROW),
            fetch_queue: AdmissionQueue::new(),
            miss_queue: AdmissionQueue::new(),
            refused_fetches: metrics::counter!("pennon_refused_fetches_total"),
        }
    }

    pub fn is_half_used(&self) -> bool {
        self.waiting_rows.semaphore.available_permits() < self.waiting_rows.max_row_count / 2
    }

    /// For a fetch that cannot be answered from RAM.
    pub fn acquire_permit(&self, row_count: usize) -> Result<FetchPermit<'_>> {
        let permit = self.waiting_rows.try_acquire(row_count);
        Ok(self.build_permit(row_count, permit.ok_or_else(|| self.refuse_fetch(FETCH_REFUSAL))?))
    }

    /// As [`Self::acquire_permit`]. A large fetch may wait seconds for the memory of its reply, so it
    /// can also use the larger limit of misses. With `may_queue`, it waits for either.
    pub async fn acquire_either_permit(
        &self,
        memory: &MemoryBudget,
        rows: &RowSelector,
        may_queue: bool,
    ) -> Result<FetchPermit<'_>> {
        let row_count = count_rows(rows);
        if row_count <= MAX_SMALL_ROW_COUNT {
            return self.acquire_permit(row_count);
        }
        let try_acquire = || {
            let limits = [(&self.waiting_rows, false), (&self.missing_rows, true)];
            limits.into_iter().find_map(|(limit, has_miss_permit)| {
                let permit = self.build_permit(row_count, limit.try_acquire(row_count)?);
                Some(FetchPermit { has_miss_permit, may_queue, ..permit })
            })
        };
        let permit = match self.fetch_queue.is_empty().then(try_acquire).flatten() {
            None if may_queue => {
                Box::pin(self.fetch_queue.wait_for_permit(memory, rows, try_acquire)).await
            }
            permit => permit,
        };
        permit.ok_or_else(|| self.refuse_fetch(FETCH_REFUSAL))
    }

    /// Waits until a miss of `rows` is within the limit and `can_load` returns true.
    pub async fn wait_for_miss_permit(
        &self,
        memory: &MemoryBudget,
        rows: &RowSelector,
        can_load: impl Fn() -> bool,
    ) -> Result<FetchPermit<'_>> {
        let try_acquire = || can_load().then(|| self.missing_rows.try_acquire(count_rows(rows)))?;
        let permit = self.miss_queue.wait_for_permit(memory, rows, try_acquire).await;
        let permit = permit.ok_or_else(|| self.refuse_fetch(MISS_REFUSAL))?;
        let permit = self.build_permit(count_rows(rows), permit);
        Ok(FetchPermit { has_miss_permit: true, is_admitted: true, ..permit })
    }

    fn build_permit<'a>(
        &'a self,
        row_count: usize,
        permit: SemaphorePermit<'a>,
    ) -> FetchPermit<'a> {
        FetchPermit {
            limits: self,
            row_count,
            state: Mutex::new((permit, false)),
            has_miss_permit: false,
            may_queue: false,
            must_queue: false.into(),
            is_admitted: false,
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
        if !state.1 && !self.has_miss_permit {
            state.0 = (limits.missing_rows.try_acquire(self.row_count.max(MIN_MISS_ROW_COUNT)))
                .filter(|_| !self.may_queue || limits.miss_queue.is_empty())
                .ok_or_else(|| self.refuse_miss(MISS_REFUSAL))?;
        }
        state.1 = true;
        Ok(())
    }

    pub fn refuse_miss(&self, reason: &str) -> Error {
        if !self.may_queue {
            return self.limits.refuse_fetch(reason);
        }
        self.must_queue.store(true, Relaxed);
        Error::new(ErrorKind::Overloaded, reason)
    }

    /// Whether to repeat the fetch after [`FetchLimits::wait_for_miss_permit`].
    pub fn must_queue(&self) -> bool {
        self.must_queue.load(Relaxed)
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
