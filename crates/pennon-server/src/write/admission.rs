//! Refuses the writes that exceed what the node and the catalog can commit, before any work for them.
//!
//! An upload takes as long at any load, so it does not count. Every other step takes milliseconds
//! unless it queues: for a thread, for memory, for keys or for the catalog. The limit on writes in
//! those steps therefore bounds the queueing delay, whichever is the bottleneck.
//!
//! A wave of writes may exceed its table's limit for a short time. A refusal makes clients send fewer writes
//! for seconds, although the node may have committed the wave before the next one arrives.

use std::{sync::Arc, time::Duration};

use foldhash::HashMap;
use parking_lot::Mutex;
use pennon_core::{Result, TableId, error};
use tokio::time::Instant;

const MAX_QUEUED_WRITE_COUNT: isize = 2048;
/// An overloaded or paused table leaves the rest to the others.
const MAX_TABLE_QUEUED_WRITE_COUNT: isize = MAX_QUEUED_WRITE_COUNT / 2;
/// A table may reach `MAX_WAVE_WRITE_COUNT` for this long after it exceeds its limit, and again once
/// it has fallen to half of the limit.
const MAX_WAVE_DURATION: Duration = Duration::from_millis(250);
const MAX_WAVE_WRITE_COUNT: isize = 4 * MAX_TABLE_QUEUED_WRITE_COUNT;

#[derive(Default)]
struct TableQueue {
    /// The admitted writes less the uploads. A streamed write adds only its uploads.
    count: isize,
    exceeded_at: Option<Instant>,
}

impl TableQueue {
    fn has_room(&mut self) -> bool {
        self.count < MAX_TABLE_QUEUED_WRITE_COUNT
            || (self.exceeded_at.get_or_insert_with(Instant::now).elapsed() < MAX_WAVE_DURATION
                && self.count < MAX_WAVE_WRITE_COUNT)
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

#[derive(Default)]
pub struct WriteAdmission(Arc<Mutex<QueuedCounts>>);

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
    pub fn admit_write(&self, table_id: TableId) -> Result<CountGuard> {
        let mut counts = self.0.lock();
        let (table_count, has_table_room) =
            counts.tables.get_mut(&table_id).map_or((0, true), |it| (it.count, it.has_room()));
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

    fn add_count(&self, table_id: TableId, count: isize) -> CountGuard {
        self.0.lock().add_count(table_id, count);
        CountGuard { counts: self.0.clone(), table_id, count }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn admit_all(admission: &WriteAdmission, table_id: u64) -> Vec<CountGuard> {
        std::iter::from_fn(|| admission.admit_write(TableId(table_id)).ok()).collect()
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
        let counts = admission.0.lock();
        assert_eq!((counts.total_count, counts.tables.len()), (0, 0));
    }
}
