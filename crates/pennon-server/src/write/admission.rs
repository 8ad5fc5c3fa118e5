//! Refuses the writes that exceed what the node and the catalog can commit, before any work for them.
//!
//! An upload takes as long at any load, so it does not count. Every other step takes milliseconds
//! unless it queues: for a thread, for memory, for keys or for the catalog. The limit on writes in
//! those steps therefore bounds the queueing delay, whichever is the bottleneck.

use std::{collections::hash_map::Entry, sync::Arc};

use foldhash::HashMap;
use parking_lot::Mutex;
use pennon_core::{Result, TableId, error};

const MAX_QUEUED_WRITE_COUNT: isize = 2048;
/// An overloaded or paused table leaves the rest to the others.
const MAX_TABLE_QUEUED_WRITE_COUNT: isize = MAX_QUEUED_WRITE_COUNT / 2;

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
        let counts = self.0.lock();
        let (total_count, table_count) =
            (counts.total_count, counts.table_counts.get(&table_id).copied().unwrap_or(0));
        drop(counts);
        if total_count < MAX_QUEUED_WRITE_COUNT && table_count < MAX_TABLE_QUEUED_WRITE_COUNT {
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
        let counts = admission.0.lock();
        assert_eq!((counts.total_count, counts.table_counts.len()), (0, 0));
    }
}
