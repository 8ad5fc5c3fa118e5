//! The log in memory, and the records that change it.

use std::collections::VecDeque;
use std::ops::{Bound, Range, RangeBounds};

use openraft::LogIdOptionExt;
use serde::{Deserialize, Serialize};

use crate::types::{Entry, LogId, Vote, get_entry_bytes};

/// The size of an append request, unless one entry is larger.
const MAX_APPEND_BYTES: u64 = 1 << 20;

/// Everything in the log but its entries. Each segment starts with one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Checkpoint {
    pub node_id: u64,
    /// Random, from the creation of the cluster. Log ids and votes of two clusters can be equal.
    pub cluster_id: Option<u64>,
    pub vote: Option<Vote>,
    pub last_purged: Option<LogId>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Record {
    Entry(Entry),
    Checkpoint(Checkpoint),
    /// Removes the entries from this index on.
    Truncate(u64),
    /// Written at `offset` of segment `segment_number` once all bytes before it are durable.
    Synced {
        segment_number: u64,
        offset: u64,
    },
}

pub struct LogState {
    pub checkpoint: Checkpoint,
    /// Consecutive entries, each with the total size of the entries up to and including it.
    entries: VecDeque<(Entry, u64)>,
}

impl LogState {
    pub fn new(node_id: u64) -> Self {
        let checkpoint = Checkpoint { node_id, cluster_id: None, vote: None, last_purged: None };
        Self { checkpoint, entries: VecDeque::new() }
    }

    pub fn apply_record(&mut self, record: Record) {
        match record {
            Record::Entry(entry) => {
                // Only recovery sees a gap, when it starts in the middle of purged entries.
                if self
                    .entries
                    .back()
                    .is_some_and(|last| last.0.log_id.index + 1 != entry.log_id.index)
                {
                    self.entries.clear();
                }
                let end = self.entries.back().map_or(0, |last| last.1) + get_entry_bytes(&entry);
                self.entries.push_back((entry, end));
            }
            Record::Checkpoint(checkpoint) => {
                self.checkpoint = checkpoint;
                self.entries.drain(..self.count_entries_below(checkpoint.last_purged.next_index()));
            }
            Record::Truncate(index) => self.entries.truncate(self.count_entries_below(index)),
            Record::Synced { .. } => {}
        }
    }

    pub fn get_first_index(&self) -> Option<u64> {
        self.entries.front().map(|first| first.0.log_id.index)
    }

    pub fn get_last_log_id(&self) -> Option<LogId> {
        self.entries.back().map(|last| last.0.log_id).or(self.checkpoint.last_purged)
    }

    /// Whether the log has an entry with `log_id`, or has purged the entry at its index.
    pub fn contains(&self, log_id: Option<LogId>) -> bool {
        let Some(log_id) = log_id else { return true };
        log_id.index < self.checkpoint.last_purged.next_index()
            || self.iter_entries(log_id.index..).next().is_some_and(|entry| entry.log_id == log_id)
    }

    pub fn iter_entries(
        &self,
        indexes: impl RangeBounds<u64>,
    ) -> impl DoubleEndedIterator<Item = &Entry> {
        self.entries.range(self.get_positions(indexes)).map(|(entry, _)| entry)
    }

    /// The first of the entries at `indexes` that fit one append request.
    pub fn read_batch(&self, indexes: Range<u64>) -> Vec<Entry> {
        let mut total_bytes = 0;
        let fits = |entry: &&Entry| {
            let is_first = total_bytes == 0;
            total_bytes += get_entry_bytes(entry);
            is_first || total_bytes <= MAX_APPEND_BYTES
        };
        self.iter_entries(indexes).take_while(fits).cloned().collect()
    }

    pub fn count_bytes(&self, indexes: Range<u64>) -> u64 {
        let positions = self.get_positions(indexes);
        if positions.is_empty() {
            return 0;
        }
        let (first, first_end) = &self.entries[positions.start];
        self.entries[positions.end - 1].1 - first_end + get_entry_bytes(first)
    }

    /// The highest index that can be purged while `retained_bytes` remain up to `last_index`.
    pub fn find_purge_index(&self, last_index: u64, retained_bytes: u64) -> Option<u64> {
        let last_position = self.count_entries_below(last_index + 1).checked_sub(1)?;
        let limit = self.entries[last_position].1.checked_sub(retained_bytes)?;
        let position = self.entries.partition_point(|(_, end)| *end <= limit).checked_sub(1)?;
        Some(self.entries[position].0.log_id.index)
    }

    fn count_entries_below(&self, index: u64) -> usize {
        let count = index.saturating_sub(self.get_first_index().unwrap_or(0));
        count.min(self.entries.len() as u64) as usize
    }

    fn get_positions(&self, indexes: impl RangeBounds<u64>) -> Range<usize> {
        let start = match indexes.start_bound() {
            Bound::Included(&index) => index,
            Bound::Excluded(&index) => index.saturating_add(1),
            Bound::Unbounded => 0,
        };
        let end = match indexes.end_bound() {
            Bound::Included(&index) => index.saturating_add(1),
            Bound::Excluded(&index) => index,
            Bound::Unbounded => u64::MAX,
        };
        self.count_entries_below(start)..self.count_entries_below(end.max(start))
    }
}
