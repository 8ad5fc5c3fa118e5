//! Refuses the writes that exceed what the node and the catalog can commit, before any work for them.
//!
//! An upload takes as long at any load, so it does not count. Every other step takes milliseconds
//! unless it queues: for a thread, for memory or for the catalog. The limit on writes in those steps
//! therefore bounds the queueing delay, whichever is the bottleneck. A wait for a contended key delays
//! no other write, so it has a limit of its own.

use std::{collections::hash_map::Entry, sync::Arc};

use foldhash::HashMap;
use parking_lot::Mutex;
use pennon_core::{Result, TableId, error};
use tokio::sync::{Semaphore, SemaphorePermit};

const MAX_QUEUED_WRITE_COUNT: isize = 2048;
/// An overloaded or paused table leaves the rest to the others.
const MAX_TABLE_QUEUED_WRITE_COUNT: isize = MAX_QUEUED_WRITE_COUNT / 2;
/// The retry of a conflict may exceed that limit, because its keys are idle until it runs.
const MAX_TABLE_QUEUED_RETRY_COUNT: isize = MAX_QUEUED_WRITE_COUNT * 5 / 8;
/// Further writes that wait for keys count as queued.
const MAX_KEY_WAITER_COUNT: usize = 4096;

/// The admitted writes less the uploads. A streamed write adds only its uploads.
#[derive(Default)]
struct QueuedCounts {
    total_count: isize,
    /// No count is 0.
    table_counts: HashMap<TableId, isize>,
}

impl QueuedCounts {
    fn add_count(&mut self, table_id: TableId, count: isize) {
        self.total_count += count;
        match self.table_counts.entry(table_id) {
            Entry::Occupied(entry) if *entry.get() == -count => drop(entry.remove()),
            entry => *entry.or_default() += count,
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
    /// Hold the result until the write has its outcome. Fails with `Overloaded`.
    pub fn admit_write(
        &self,
        table_id: TableId,
        is_retry: impl FnOnce() -> bool,
    ) -> Result<CountGuard> {
        let counts = self.counts.lock();
        let (total_count, table_count) =
            (counts.total_count, counts.table_counts.get(&table_id).copied().unwrap_or(0));
        drop(counts);
        let has_table_room = table_count < MAX_TABLE_QUEUED_WRITE_COUNT
            || (table_count < MAX_TABLE_QUEUED_RETRY_COUNT && is_retry());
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

    #[test]
    fn full_table_admits_some_retries_and_a_write_for_each_key_waiter() {
        let (admission, table_id) = (WriteAdmission::default(), TableId(1));
        let _writes = admit_all(&admission, 1);
        let admit_retry = || admission.admit_write(table_id, || true).ok();
        assert_eq!(Vec::from_iter(std::iter::from_fn(admit_retry)).len(), 256);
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
        assert_eq!(writes.each_ref().map(Vec::len), [1024, 1024, 0]);
        let upload = admission.record_upload(TableId(1));
        assert_eq!(admit_all(&admission, 1).len(), 1);
        drop(upload);
        assert_eq!(admit_all(&admission, 1).len(), 0);
        drop(writes);
        let counts = admission.counts.lock();
        assert_eq!((counts.total_count, counts.table_counts.len()), (0, 0));
    }
}
