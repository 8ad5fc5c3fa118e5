//! The free ranges of a tier. New entries fill the holes that removed ones leave, so a tier copies
//! entries only if its holes are too small.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// Adjacent holes are merged, so a tier leaves a gap between the addresses of its segments.
#[derive(Default)]
pub(crate) struct Holes {
    ends_by_start: BTreeMap<u64, u64>,
    /// The size and the start of each hole.
    sizes: BTreeSet<(u64, u64)>,
}

impl Holes {
    /// The memory for each hole.
    pub const HOLE_BYTES: usize = 56;

    pub fn count_holes(&self) -> usize {
        self.sizes.len()
    }

    /// # Panics
    /// If `range` overlaps a hole.
    pub fn free_range(&mut self, mut range: Range<u64>) {
        if let Some((&start, &end)) = self.ends_by_start.range(..range.end).next_back() {
            assert!(end <= range.start, "range {range:?} overlaps the hole {start}..{end}");
            if end == range.start {
                self.remove_hole(start..end);
                range.start = start;
            }
        }
        if let Some(&end) = self.ends_by_start.get(&range.end) {
            self.remove_hole(range.end..end);
            range.end = end;
        }
        self.insert_hole(range);
    }

    /// The holes of at least `min_size`, the smallest first.
    pub fn iter_holes(&self, min_size: u64) -> impl Iterator<Item = Range<u64>> {
        self.sizes.range((min_size, 0)..).map(|&(size, start)| start..start + size)
    }

    /// Takes the start of the smallest hole that has at least `size` and `min_hole_size`.
    pub fn allocate_range(&mut self, size: u64, min_hole_size: u64) -> Option<Range<u64>> {
        let hole = self.iter_holes(size.max(min_hole_size)).next()?;
        self.remove_hole(hole.clone());
        self.insert_hole(hole.start + size..hole.end);
        Some(hole.start..hole.start + size)
    }

    /// Does nothing, and returns false, unless all of `range` is free.
    pub fn take_range(&mut self, range: Range<u64>) -> bool {
        let hole = self.ends_by_start.range(..=range.start).next_back();
        let Some((&start, &end)) = hole.filter(|(_, end)| range.end <= **end) else { return false };
        self.remove_hole(start..end);
        self.insert_hole(start..range.start);
        self.insert_hole(range.end..end);
        true
    }

    /// Takes all holes that start in `range`.
    pub fn take_holes(&mut self, range: Range<u64>) -> Vec<Range<u64>> {
        let holes: Vec<_> =
            self.ends_by_start.range(range).map(|(&start, &end)| start..end).collect();
        holes.iter().for_each(|hole| self.remove_hole(hole.clone()));
        holes
    }

    fn insert_hole(&mut self, hole: Range<u64>) {
        if !hole.is_empty() {
            self.ends_by_start.insert(hole.start, hole.end);
            self.sizes.insert((hole.end - hole.start, hole.start));
        }
    }

    fn remove_hole(&mut self, hole: Range<u64>) {
        self.ends_by_start.remove(&hole.start);
        self.sizes.remove(&(hole.end - hole.start, hole.start));
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn holes_are_the_maximal_free_ranges(operations in vec((0..3, 0..200u64, 1..30u64), 0..200)) {
            let (mut holes, mut used_ranges) = (Holes::default(), Vec::<Range<u64>>::new());
            holes.free_range(0..200);
            for (operation, start, size) in operations {
                let is_free = |address: &u64| *address < 200 && !used_ranges.iter().any(|range| range.contains(address));
                let free_addresses: Vec<u64> = (0..200).filter(is_free).collect();
                let runs = free_addresses.chunk_by(|left, right| left + 1 == *right);
                let mut expected: Vec<_> = runs.map(|run| run[0]..run[0] + run.len() as u64).collect();
                expected.sort_by_key(|hole| hole.end - hole.start);
                prop_assert_eq!(&Vec::from_iter(holes.iter_holes(0)), &expected);
                match operation {
                    0 => {
                        let best_fit = expected.iter().find(|hole| hole.end - hole.start >= size);
                        let range = holes.allocate_range(size, 0);
                        prop_assert_eq!(&range, &best_fit.map(|hole| hole.start..hole.start + size));
                        used_ranges.extend(range);
                    }
                    1 => {
                        let is_expected = (start..start + size).all(|address| is_free(&address));
                        prop_assert_eq!(holes.take_range(start..start + size), is_expected);
                        used_ranges.extend(is_expected.then_some(start..start + size));
                    }
                    _ if used_ranges.is_empty() => {}
                    _ => holes.free_range(used_ranges.swap_remove(start as usize % used_ranges.len())),
                }
            }
        }
    }
}
