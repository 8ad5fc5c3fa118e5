//! The row ids of a fragment, run-length encoded. Upserts of scattered rows leave most rows of a
//! compacted fragment in a run of their own, so a run takes three bytes.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::RowId;

/// The start of a run of consecutive row ids, relative to its block. It ends where the next starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[repr(C, packed)]
struct RunStart {
    row_id: u16,
    offset: u8,
}

/// The first of some runs whose starts are close enough to be relative to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Block {
    row_id: u64,
    offset: u32,
    run_index: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Runs {
    blocks: Vec<Block>,
    #[serde(with = "crate::encoding::packed")]
    starts: Vec<RunStart>,
}

/// The row ids of a fragment's rows in offset order, deleted rows included.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowIdSequence {
    /// `None` for at most one run, so the fragment of an append allocates nothing.
    runs: Option<Box<Runs>>,
    /// The row id after the last row's.
    end_row_id: u64,
    row_count: u32,
    /// Whether some row id is smaller than the one before it.
    is_unsorted: bool,
}

impl Runs {
    fn push_start(&mut self, row_id: u64, offset: u32) {
        let relative_start = self.blocks.last().and_then(|block| {
            let row_id = row_id.checked_sub(block.row_id)?.try_into().ok()?;
            Some(RunStart { row_id, offset: (offset - block.offset).try_into().ok()? })
        });
        if relative_start.is_none() {
            self.blocks.push(Block { row_id, offset, run_index: self.starts.len() as u32 });
        }
        self.starts.push(relative_start.unwrap_or_default());
    }

    /// The block and run indexes of the last run for whose first row id and offset `is_reached`
    /// holds. It must hold for a prefix of the runs.
    fn find_run(&self, is_reached: impl Fn(u64, u32) -> bool) -> Option<(usize, usize)> {
        let block_count =
            self.blocks.partition_point(|block| is_reached(block.row_id, block.offset));
        let block = self.blocks[..block_count].last()?;
        let end_index =
            self.blocks.get(block_count).map_or(self.starts.len(), |next| next.run_index as usize);
        let run_count =
            self.starts.get(block.run_index as usize..end_index)?.partition_point(|start| {
                is_reached(
                    block.row_id + u64::from(start.row_id),
                    block.offset + u32::from(start.offset),
                )
            });
        Some((block_count - 1, block.run_index as usize + run_count.checked_sub(1)?))
    }

    fn starts_next_block(&self, block_index: usize, run_index: usize) -> bool {
        self.blocks.get(block_index + 1).is_some_and(|next| next.run_index as usize == run_index)
    }

    fn get_start(&self, block_index: usize, run_index: usize) -> Option<(u64, u32)> {
        let (block, start) = (self.blocks.get(block_index)?, self.starts.get(run_index)?);
        Some((block.row_id + u64::from(start.row_id), block.offset + u32::from(start.offset)))
    }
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
        if self.row_count > 0 && row_ids.start != self.end_row_id {
            self.is_unsorted |= row_ids.start < self.end_row_id;
            let runs = self.runs.get_or_insert_with(|| {
                let row_id = self.end_row_id - u64::from(self.row_count);
                let blocks = vec![Block { row_id, offset: 0, run_index: 0 }];
                Box::new(Runs { blocks, starts: vec![RunStart::default()] })
            });
            runs.push_start(row_ids.start, self.row_count);
        }
        self.row_count += (row_ids.end - row_ids.start) as u32;
        self.end_row_id = row_ids.end;
    }

    pub fn push(&mut self, row_id: RowId) {
        self.push_range(row_id.0..row_id.0 + 1);
    }

    pub fn get_row_count(&self) -> u32 {
        self.row_count
    }

    pub fn get_heap_bytes(&self) -> usize {
        self.runs.as_deref().map_or(0, |runs| {
            size_of::<Runs>() + size_of_val(&runs.blocks[..]) + size_of_val(&runs.starts[..])
        })
    }

    /// Whether the row ids ascend, which makes [`Self::find_offset`] fast.
    pub fn is_sorted(&self) -> bool {
        !self.is_unsorted
    }

    pub fn get_row_id(&self, offset: u32) -> Option<RowId> {
        let (first_row_id, offsets) = self.find_run(|_, first_offset| first_offset <= offset)?;
        offsets.contains(&offset).then(|| RowId(first_row_id + u64::from(offset - offsets.start)))
    }

    /// Takes logarithmic time in a sorted sequence, which compaction produces, else linear time.
    pub fn find_offset(&self, RowId(row_id): RowId) -> Option<u32> {
        let find_in_run = |(first_row_id, offsets): (u64, Range<u32>)| {
            let distance = row_id.checked_sub(first_row_id)?;
            (distance < offsets.len() as u64).then(|| offsets.start + distance as u32)
        };
        if self.is_unsorted {
            return self.iter_runs().find_map(find_in_run);
        }
        find_in_run(self.find_run(|first_row_id, _| first_row_id <= row_id)?)
    }

    pub fn iter_ranges(&self) -> impl ExactSizeIterator<Item = Range<u64>> + Clone {
        self.iter_runs()
            .map(|(first_row_id, offsets)| first_row_id..first_row_id + offsets.len() as u64)
    }

    pub fn iter(&self) -> impl Iterator<Item = RowId> + Clone {
        self.iter_ranges().flatten().map(RowId)
    }

    /// Those of `offsets` that the sequence has, each with its row id. It searches only for the first.
    pub fn iter_offsets(&self, offsets: Range<u32>) -> impl Iterator<Item = (u32, RowId)> {
        let Range { start, end } = offsets;
        let first_run = self.runs.as_ref().and_then(|it| it.find_run(|_, offset| offset <= start));
        let runs = self.iter_runs_from(first_run.unwrap_or_default());
        runs.take_while(move |run| run.1.start < end).flat_map(move |(first_row_id, run)| {
            let get_row = move |at| (at, RowId(first_row_id + u64::from(at - run.start)));
            (run.start.max(start)..run.end.min(end)).map(get_row)
        })
    }

    fn find_run(&self, is_reached: impl Fn(u64, u32) -> bool) -> Option<(u64, Range<u32>)> {
        let (block_index, run_index) =
            self.runs.as_ref().map_or(Some((0, 0)), |runs| runs.find_run(is_reached))?;
        Some(self.get_run(block_index, run_index))
    }

    fn iter_runs(&self) -> impl ExactSizeIterator<Item = (u64, Range<u32>)> + Clone {
        self.iter_runs_from((0, 0))
    }

    fn iter_runs_from(
        &self,
        (mut block_index, first_run_index): (usize, usize),
    ) -> impl ExactSizeIterator<Item = (u64, Range<u32>)> + Clone {
        let run_count =
            self.runs.as_ref().map_or(usize::from(self.row_count > 0), |runs| runs.starts.len());
        (first_run_index..run_count).map(move |run_index| {
            let is_first = self
                .runs
                .as_ref()
                .is_some_and(|runs| runs.starts_next_block(block_index, run_index));
            block_index += usize::from(is_first);
            self.get_run(block_index, run_index)
        })
    }

    /// The first row id and the offsets of a run.
    fn get_run(&self, block_index: usize, run_index: usize) -> (u64, Range<u32>) {
        let Some(runs) = &self.runs else {
            return (self.end_row_id.wrapping_sub(self.row_count.into()), 0..self.row_count);
        };
        let (first_row_id, first_offset) =
            runs.get_start(block_index, run_index).unwrap_or_default();
        let next_block_index =
            block_index + usize::from(runs.starts_next_block(block_index, run_index + 1));
        let next_start = runs.get_start(next_block_index, run_index + 1);
        (first_row_id, first_offset..next_start.map_or(self.row_count, |(_, offset)| offset))
    }
}

impl FromIterator<RowId> for RowIdSequence {
    fn from_iter<I: IntoIterator<Item = RowId>>(row_ids: I) -> Self {
        let mut sequence = Self::default();
        row_ids.into_iter().for_each(|row_id| sequence.push(row_id));
        if let Some(runs) = &mut sequence.runs {
            runs.starts.shrink_to_fit();
        }
        sequence
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// Gaps around 2^16 and lengths around 2^8 start new blocks.
        #[test]
        fn sequence_agrees_with_a_list_of_row_ids(
            runs in prop::collection::vec(
                (prop_oneof![0..4u64, 65_530..65_540u64], prop_oneof![4 => 0..4u64, 1 => 250..260u64]),
                0..40
            ),
            rotation in prop_oneof![Just(0), 0..40usize],
        ) {
            let mut next_row_id = 0;
            let build_range = |&(gap, length): &(u64, u64)| {
                next_row_id += gap + length;
                next_row_id - length..next_row_id
            };
            let mut ranges: Vec<_> = runs.iter().map(build_range).collect();
            ranges.rotate_left(rotation.min(runs.len()));
            let mut sequence = RowIdSequence::default();
            ranges.iter().for_each(|range| sequence.push_range(range.clone()));
            let expected: Vec<_> = ranges.iter().cloned().flatten().map(RowId).collect();

            prop_assert!(sequence.iter().eq(expected.iter().copied()));
            prop_assert_eq!(sequence.get_row_id(expected.len() as u32), None);
            let row_count = expected.len() as u32;
            for offsets in [0..row_count + 1, row_count / 3..row_count / 2, row_count..row_count + 9] {
                let rows = (0..).zip(expected.iter().copied()).filter(|it| offsets.contains(&it.0));
                prop_assert!(sequence.iter_offsets(offsets.clone()).eq(rows));
            }
            let edges = ranges.iter().flat_map(|range| [range.start.saturating_sub(1), range.start, range.end.saturating_sub(1), range.end]);
            for row_id in edges.map(RowId) {
                let offset = expected.iter().position(|id| *id == row_id).map(|offset| offset as u32);
                prop_assert_eq!(sequence.find_offset(row_id), offset);
                prop_assert!(offset.is_none_or(|offset| sequence.get_row_id(offset) == Some(row_id)));
            }
        }
    }
}
