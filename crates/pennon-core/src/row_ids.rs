//! The row ids of a fragment, run-length encoded.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::RowId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct RowIdRun {
    first_row_id: u64,
    first_offset: u32,
    row_count: u32,
}

/// The row ids of a fragment's rows in offset order, deleted rows included.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowIdSequence {
    runs: SmallVec<[RowIdRun; 1]>,
    /// Whether some row id is smaller than the one before it.
    is_unsorted: bool,
}

impl RowIdSequence {
    pub fn from_range(row_ids: Range<u64>) -> Self {
        let mut sequence = Self::default();
        sequence.push_range(row_ids);
        sequence
    }

    pub fn push_range(&mut self, row_ids: Range<u64>) {
        if row_ids.is_empty() {
            return;
        }
        let row_count = (row_ids.end - row_ids.start) as u32;
        let first_offset = self.get_row_count();
        if let Some(last_run) = self.runs.last_mut() {
            let next_row_id = last_run.first_row_id + u64::from(last_run.row_count);
            if next_row_id == row_ids.start {
                last_run.row_count += row_count;
                return;
            }
            self.is_unsorted |= row_ids.start < next_row_id;
        }
        self.runs.push(RowIdRun { first_row_id: row_ids.start, first_offset, row_count });
    }

    pub fn push(&mut self, row_id: RowId) {
        self.push_range(row_id.0..row_id.0 + 1);
    }

    pub fn get_row_count(&self) -> u32 {
        self.runs.last().map_or(0, |run| run.first_offset + run.row_count)
    }

    pub fn get_row_id(&self, offset: u32) -> Option<RowId> {
        let index = self.runs.partition_point(|run| run.first_offset + run.row_count <= offset);
        let run = self.runs.get(index)?;
        Some(RowId(run.first_row_id + u64::from(offset - run.first_offset)))
    }

    /// Takes logarithmic time in a sorted sequence, which compaction produces, else linear time.
    pub fn find_offset(&self, RowId(row_id): RowId) -> Option<u32> {
        let find_in_run = |run: &RowIdRun| {
            let distance = row_id.checked_sub(run.first_row_id)?;
            (distance < u64::from(run.row_count)).then(|| run.first_offset + distance as u32)
        };
        if self.is_unsorted {
            return self.runs.iter().find_map(find_in_run);
        }
        let index = self.runs.partition_point(|run| run.first_row_id <= row_id);
        find_in_run(&self.runs[index.checked_sub(1)?])
    }

    pub fn iter_ranges(&self) -> impl ExactSizeIterator<Item = Range<u64>> + Clone {
        self.runs.iter().map(|run| run.first_row_id..run.first_row_id + u64::from(run.row_count))
    }

    pub fn iter(&self) -> impl Iterator<Item = RowId> + Clone {
        self.iter_ranges().flatten().map(RowId)
    }
}

impl FromIterator<RowId> for RowIdSequence {
    fn from_iter<I: IntoIterator<Item = RowId>>(row_ids: I) -> Self {
        let mut sequence = Self::default();
        row_ids.into_iter().for_each(|row_id| sequence.push(row_id));
        sequence.runs.shrink_to_fit();
        sequence
    }
}
