//! Removing the entries up to an index from the disk, and not only from the log.
//!
//! The writer closes the segment that has such entries, maintenance snapshots and truncates the log past
//! those segments, and the writer then removes them as usual. The target is not stored: the state
//! machine names it again after a restart.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Each index is exclusive.
#[derive(Default)]
pub struct LogErasure {
    pub requested_end_index: AtomicU64,
    /// The log must be truncated up to here before the segments of those entries are obsolete.
    pub segment_end_index: AtomicU64,
    /// No file holds an earlier entry.
    pub erased_end_index: AtomicU64,
}

impl LogErasure {
    /// The last entry that a snapshot and the truncation must reach, while an erasure is in progress.
    pub fn find_required_index(&self) -> Option<u64> {
        let requested_end_index = self.requested_end_index.load(Relaxed);
        (self.erased_end_index.load(Relaxed) < requested_end_index)
            .then(|| self.segment_end_index.load(Relaxed).max(requested_end_index) - 1)
    }
}
