//! Returns upserted rows to the fragments that they came from, in tables of narrow rows.
//!
//! An upsert keeps its row ids, so its rows are scattered over the table. While they are, each takes
//! about 20 bytes in the row ids, the lineage and the locator, on every node of the table. So they
//! are cut at the boundaries of the **bases**, which are the large fragments of nearly consecutive row
//! ids. A base then merges with the **overlays** in its range. See journal/range-merges.md.

use std::{cmp::Reverse, ops::Range};

use pennon_core::{FileLocation, Fragment, FragmentId, RowId, TableState};

use super::chunks::SourceRow;

const MIN_BASE_ROW_COUNT: u32 = 1 << 15;
/// The metadata of wider rows is too small a part of them to be worth their rewrite.
const MAX_BASE_ROW_BYTES: u64 = 64;
/// A fragment with at most this many runs of row ids is a base, however far apart they are.
const MAX_SPARSE_RUN_COUNT: usize = 64;
/// A smaller fragment merges with those of small commits.
const MIN_OVERLAY_ROW_COUNT: u32 = 4096;
const MIN_MEAN_PART_ROW_COUNT: usize = 1 << 14;
/// The ranges form a tree by the prefixes of their first row ids, with this many bits for each level.
const LEVEL_BITS: u32 = 2;
/// This many rows are enough for a part in each child of their range.
pub const MIN_CUT_ROW_COUNT: u32 = (MIN_MEAN_PART_ROW_COUNT as u32) << LEVEL_BITS;
/// The rows that wait at one level of the tree are at most this share of the bases, as a divisor.
const SUBTREE_DIVISOR: u64 = 16;

/// Only fragments of one class merge with each other, and a base with its overlays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RangeClass {
    Unordered,
    Base,
    /// Within the range of this base.
    Overlay(FragmentId),
    /// Within the ranges whose first row ids have `prefix` above the lowest `bit_count` bits.
    Subtree {
        bit_count: u32,
        prefix: u64,
    },
}

/// Divides the row ids of one version at the start and at the end of each base.
#[derive(Default)]
pub struct RowRanges<'a> {
    /// The first row id of each range, ascending from 0, and the narrowest base that spans the range.
    ranges: Vec<(u64, Option<&'a Fragment>)>,
}

impl<'a> RowRanges<'a> {
    pub fn new(table: &'a TableState) -> Self {
        let fragments = table.fragments.values().map(|state| &*state.fragment);
        let mut bases: Vec<_> =
            fragments.filter_map(|it| Some((find_base_span(it)?, it))).collect();
        if bases.is_empty() {
            return Self::default();
        }
        let boundaries = bases.iter().flat_map(|(span, _)| [span.start, span.end]).chain([0]);
        let mut ranges: Vec<_> = boundaries.map(|row_id| (row_id, None)).collect();
        ranges.sort_unstable_by_key(|range| range.0);
        ranges.dedup_by_key(|range| range.0);
        bases.sort_by_key(|(span, _)| Reverse(span.end - span.start));
        for (span, base) in bases {
            let [start, end] =
                [span.start, span.end].map(|id| ranges.partition_point(|it| it.0 < id));
            ranges[start..end].iter_mut().for_each(|range| range.1 = Some(base));
        }
        Self { ranges }
    }

    pub fn classify_fragment(&self, fragment: &Fragment) -> RangeClass {
        if find_base_span(fragment).is_some() {
            return RangeClass::Base;
        }
        match self.find_outer_ranges(fragment) {
            None => RangeClass::Unordered,
            Some([(first, Some(base)), (last, _)]) if first == last => RangeClass::Overlay(base.id),
            Some([(first, _), (last, _)]) => {
                let bit_count =
                    (u64::BITS - (first ^ last).leading_zeros()).next_multiple_of(LEVEL_BITS);
                RangeClass::Subtree { bit_count, prefix: first.unbounded_shr(bit_count) }
            }
        }
    }

    /// The base of an overlay.
    pub fn find_base(&self, fragment: &Fragment) -> Option<&'a Fragment> {
        let [(first, base), (last, _)] = self.find_outer_ranges(fragment)?;
        base.filter(|_| first == last && find_base_span(fragment).is_none())
    }

    /// Whether a rewrite of `fragment`, with enough other such rows, would sort or cut it.
    pub fn can_cut(&self, fragment: &Fragment) -> bool {
        let is_in_one_range =
            || self.find_outer_ranges(fragment).is_some_and(|it| it[0].0 == it[1].0);
        !self.ranges.is_empty()
            && is_scattered(fragment)
            && is_narrow(fragment)
            && !is_in_one_range()
    }

    /// Whether the fragments of `class` that can be cut have too many rows to wait for more.
    pub fn is_cut_due(&self, class: RangeClass, row_count: u64) -> bool {
        let RangeClass::Subtree { bit_count, prefix } = class else { return false };
        let ranges = self.ranges.iter().filter(|it| it.0.unbounded_shr(bit_count) == prefix);
        let base_row_counts = ranges.filter_map(|it| Some(u64::from(it.1?.physical_row_count)));
        row_count >= MIN_CUT_ROW_COUNT.into()
            && row_count >= base_row_counts.sum::<u64>() / SUBTREE_DIVISOR
    }

    /// Cuts the sorted `rows` at the lowest level of the tree whose parts are large enough.
    pub fn cut_rows<'b>(&self, rows: &'b [SourceRow]) -> Vec<&'b [SourceRow]> {
        let max_part_count = rows.len() / MIN_MEAN_PART_ROW_COUNT;
        if self.ranges.is_empty() || max_part_count < 2 {
            return vec![rows];
        }
        // The first row id of each range that has rows, and the index of the first of them.
        let (mut starts, mut index) = (Vec::new(), 0);
        while let Some(row) = rows.get(index) {
            let range_index = self.find_range_index(row.row_id);
            starts.push((self.ranges[range_index].0, index));
            let end = self.ranges.get(range_index + 1);
            index = rows.partition_point(|row| end.is_none_or(|end| row.row_id.0 < end.0));
        }
        let mut bit_count = 0;
        while starts.len() > max_part_count {
            bit_count += LEVEL_BITS;
            starts.dedup_by_key(|start| start.0.unbounded_shr(bit_count));
        }
        let ends = starts.iter().skip(1).map(|start| start.1).chain([rows.len()]);
        starts.iter().zip(ends).map(|(start, end)| &rows[start.1..end]).collect()
    }

    /// The ranges of the first and the last row. `None` if `fragment` is unordered.
    fn find_outer_ranges(&self, fragment: &Fragment) -> Option<[(u64, Option<&'a Fragment>); 2]> {
        let is_large = fragment.physical_row_count >= MIN_OVERLAY_ROW_COUNT;
        let span = (is_large && !self.ranges.is_empty()).then(|| find_span(fragment))??;
        Some([span.start, span.end - 1].map(|id| self.ranges[self.find_range_index(RowId(id))]))
    }

    fn find_range_index(&self, row_id: RowId) -> usize {
        self.ranges.partition_point(|range| range.0 <= row_id.0) - 1
    }
}

/// `None` for an unsorted fragment, and for that of a small commit.
fn find_span(Fragment { row_ids, files, .. }: &Fragment) -> Option<Range<u64>> {
    let is_shared = files.iter().any(|file| matches!(file.location, FileLocation::Shared { .. }));
    let last_row_id = row_ids.get_row_id(row_ids.get_row_count().checked_sub(1)?)?;
    (row_ids.is_sorted() && !is_shared).then_some(row_ids.get_row_id(0)?.0..last_row_id.0 + 1)
}

fn find_base_span(fragment: &Fragment) -> Option<Range<u64>> {
    let row_count = fragment.physical_row_count;
    if row_count < MIN_BASE_ROW_COUNT || !is_narrow(fragment) || is_scattered(fragment) {
        return None;
    }
    let has_few_runs = fragment.row_ids.iter_ranges().len() <= MAX_SPARSE_RUN_COUNT;
    find_span(fragment)
        .filter(|span| has_few_runs || span.end - span.start <= 2 * u64::from(row_count))
}

fn is_narrow(fragment: &Fragment) -> bool {
    fragment.get_size_bytes() <= MAX_BASE_ROW_BYTES * u64::from(fragment.physical_row_count)
}

/// No merge of bases is scattered, so their merges and cuts cannot alternate without new writes.
fn is_scattered(fragment: &Fragment) -> bool {
    fragment.row_ids.iter_ranges().len() > fragment.physical_row_count as usize / 2
}
