//! Refuses the writes that exceed what the node and the catalog can commit, before any work for them.
//!
//! An upload takes as long at any load, so it does not count. Every other step takes milliseconds
//! unless it queues: for a thread, for memory or for the catalog. The limit on writes in
//! those steps therefore bounds the queueing delay, whichever is the bottleneck.
//! A wait for a contended key delays no other write, so it has a limit of its own.
//!
//! A wave of writes may exceed its table's limit for a short time. A refusal makes clients send fewer writes
//! for seconds, although the node may have committed the wave before the next one arrives.

use std::{sync::Arc, time::Duration};

use foldhash::HashMap;
use parking_lot::Mutex;
use pennon_core::{Result, TableId, error};
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::Instant,
};

const MAX_QUEUED_WRITE_COUNT: isize = 2048;
/// An overloaded or paused table leaves the rest to the others.
const MAX_TABLE_QUEUED_WRITE_COUNT: isize = MAX_QUEUED_WRITE_COUNT / 2;
/// A table may reach `MAX_WAVE_WRITE_COUNT` for this long after it exceeds its limit, and again once
/// it has fallen to half of the limit.
const MAX_WAVE_DURATION: Duration = Duration::from_millis(250);
const MAX_WAVE_WRITE_COUNT: isize = 4 * MAX_TABLE_QUEUED_WRITE_COUNT;
/// Further writes that wait for keys count as queued.
const MAX_KEY_WAITER_COUNT: usize = 4096;

#[derive(Default)]
struct TableQueue {
    /// The admitted writes less the uploads. A streamed write adds only its uploads.
    count: isize,
    exceeded_at: Option<Instant>,
}

impl TableQueue {
    fn has_room(&mut self, is_retry: impl FnOnce() -> bool) -> bool {
        if self.count < MAX_TABLE_QUEUED_WRITE_COUNT {
            return true;
        }
        let is_wave =
            self.exceeded_at.get_or_insert_with(Instant::now).elapsed() < MAX_WAVE_DURATION;
        self.count < MAX_WAVE_WRITE_COUNT && (is_wave || is_retry())
    }
}

#[derive(Default)]
struct QueuedCounts {
    /// Counts each table up to its limit.
    total_count: isize,
    /// No count is 0.
    tables: HashMap<TableId, TableQueue>,
}

impl QueuedCounts {
    fn add_count(&mut self, table_id: TableId, count: isize) {
        let queue = self.tables.entry(table_id).or_default();
        self.total_count -= queue.count.min(MAX_TABLE_QUEUED_WRITE_COUNT);
        queue.count += count;
        self.total_count += queue.count.min(MAX_TABLE_QUEUED_WRITE_COUNT);
        queue.exceeded_at.take_if(|_| queue.count <= MAX_TABLE_QUEUED_WRITE_COUNT / 2);
        if queue.count == 0 {
            self.tables.remove(&table_id);
        }
    }
}

pub struct WriteAdmission {
    counts: Arc<Mutex<QueuedCounts>>,
    key_waiter_permits: Semaphore,
}

impl Default for WriteAdmission {
    fn default() -> Self {
        Self { counts: Arc::default(), key_waiter_permits: Semaphore::new(MAX_KEY_WAITER_COUNT) }
    }
}

/// Dropping it reverses its change of the counts.
#[must_use]
pub struct CountGuard {
    counts: Arc<Mutex<QueuedCounts>>,
    table_id: TableId,
    count: isize,
}

impl Drop for CountGuard {
    fn drop(&mut self) {
        self.counts.lock().add_count(self.table_id, -self.count);
    }
}

impl WriteAdmission {
    /// Hold the result until the write has its outcome. Fails with `Overloaded`. A write that
    /// `is_retry` of a conflict may exceed its table's limit, because its keys are idle until it runs.
    pub fn admit_write(
        &self,
        table_id: TableId,
        is_retry: impl FnOnce() -> bool,
    ) -> Result<CountGuard> {
        let mut counts = self.counts.lock();
        let (table_count, has_table_room) = counts
            .tables
            .get_mut(&table_id)
            .map_or((0, true), |it| (it.count, it.has_room(is_retry)));
        let total_count = counts.total_count;
        drop(counts);
        if total_count < MAX_QUEUED_WRITE_COUNT && has_table_room {
            return Ok(self.add_count(table_id, 1));
        }
        metrics::counter!("pennon_refused_writes_total").increment(1);
        Err(error!(
            Overloaded,
            "the node has {total_count} queued writes, {table_count} of them to this table"
        ))
    }

    /// Hold the result during an upload.
    pub fn record_upload(&self, table_id: TableId) -> CountGuard {
        self.add_count(table_id, -1)
    }

    /// Hold the result during a wait for keys.
    pub fn record_key_wait(&self, table_id: TableId) -> Option<(CountGuard, SemaphorePermit<'_>)> {
        let permit = self.key_waiter_permits.try_acquire().ok()?;
        Some((self.add_count(table_id, -1), permit))
    }

    fn add_count(&self, table_id: TableId, count: isize) -> CountGuard {
        self.counts.lock().add_count(table_id, count);
        CountGuard { counts: self.counts.clone(), table_id, count }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn admit_all(admission: &WriteAdmission, table_id: u64) -> Vec<CountGuard> {
        std::iter::from_fn(|| admission.admit_write(TableId(table_id), || false).ok()).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn wave_exceeds_the_limit_of_its_table_only_for_a_short_time() {
        let admission = WriteAdmission::default();
        let mut writes = admit_all(&admission, 1);
        assert_eq!(writes.len(), 4096);
        tokio::time::advance(MAX_WAVE_DURATION).await;
        for (queued_count, expected_count) in [(2000, 0), (1000, 24), (512, 3584)] {
            writes.truncate(queued_count);
            assert_eq!(admit_all(&admission, 1).len(), expected_count);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn full_table_admits_a_retry_and_a_write_for_each_key_waiter() {
        let (admission, table_id) = (WriteAdmission::default(), TableId(1));
        let mut writes = admit_all(&admission, 1);
        writes.truncate(1024);
        tokio::time::advance(MAX_WAVE_DURATION).await;
        assert!(admission.admit_write(table_id, || false).is_err());
        assert!(admission.admit_write(table_id, || true).is_ok());
        let wait_and_admit = || {
            let wait = admission.record_key_wait(table_id)?;
            Some((wait, admission.admit_write(table_id, || false).unwrap()))
        };
        assert_eq!(Vec::from_iter(std::iter::from_fn(wait_and_admit)).len(), MAX_KEY_WAITER_COUNT);
    }

    #[test]
    fn overloaded_table_leaves_room_for_another_and_uploads_do_not_count() {
        let admission = WriteAdmission::default();
        let writes = [1, 2, 3].map(|table_id| admit_all(&admission, table_id));
        assert_eq!(writes.each_ref().map(Vec::len), [4096, 1024, 0]);
        let upload = admission.record_upload(TableId(2));
        assert_eq!(admit_all(&admission, 2).len(), 1);
        drop(upload);
        assert_eq!(admit_all(&admission, 2).len(), 0);
        drop(writes);
        let counts = admission.counts.lock();
        assert_eq!((counts.total_count, counts.tables.len()), (0, 0));
    }
}
