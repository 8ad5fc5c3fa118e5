//! Ranges that contain every integer key of a table. A bulk append of keys outside them needs no lookup.

use pennon_core::{KeyBounds, WrittenKeys};

/// Concurrent appends of ascending keys commit out of order, and leave a gap for each that is in flight.
const MAX_RANGE_COUNT: usize = 128;

/// Ascending and disjoint.
#[derive(Default)]
pub(crate) struct KeyRanges(Vec<KeyBounds>);

impl KeyRanges {
    pub fn add_keys(&mut self, keys: &WrittenKeys) {
        let Some(mut bounds) = keys.find_integer_bounds() else { return };
        let ranges = &mut self.0;
        let start = ranges.partition_point(|it| it.highest.saturating_add(1) < bounds.lowest);
        let end = ranges.partition_point(|it| it.lowest.saturating_sub(1) <= bounds.highest);
        bounds = ranges[start..end].iter().copied().fold(bounds, KeyBounds::join);
        ranges.splice(start..end, [bounds]);
        if ranges.len() > MAX_RANGE_COUNT {
            let get_gap = |index: &usize| ranges[*index].lowest.abs_diff(ranges[index - 1].highest);
            let index = (1..ranges.len()).min_by_key(get_gap).expect("there are two ranges");
            ranges[index - 1].highest = ranges.remove(index).highest;
        }
    }

    pub fn intersects(&self, bounds: KeyBounds) -> bool {
        self.0.iter().any(|range| range.intersects(bounds))
    }

    pub fn get_size_bytes(&self) -> usize {
        self.0.capacity() * size_of::<KeyBounds>()
    }
}

#[cfg(test)]
mod tests {
    use pennon_core::KeyList;

    use super::*;

    fn add_values(ranges: &mut KeyRanges, values: impl Iterator<Item = i128>) {
        let mut keys = KeyList::default();
        values.for_each(|value| keys.push_integer(value));
        ranges.add_keys(&WrittenKeys::new(&keys));
    }

    fn contains(ranges: &KeyRanges, value: i128) -> bool {
        ranges.intersects(KeyBounds { lowest: value, highest: value })
    }

    #[test]
    fn blocks_in_any_order_leave_exactly_their_gaps() {
        let mut ranges = KeyRanges::default();
        let block_indexes = Vec::from_iter((0..200).map(|index| index * 77 % 200));
        for (count, block_index) in (1..).zip(&block_indexes) {
            add_values(&mut ranges, 100 * block_index..100 * (block_index + 1));
            for value in (-100..20_100).step_by(33) {
                let is_added = block_indexes[..count].contains(&i128::div_euclid(value, 100));
                assert_eq!(contains(&ranges, value), is_added, "{value} after {count} blocks");
            }
        }
        assert_eq!(ranges.0.len(), 1);
    }

    #[test]
    fn scattered_keys_stay_contained_in_a_bounded_number_of_ranges() {
        let values = (0..1000_i64).map(|it| it.wrapping_mul(0x1E37_79B9_7F4A_7C15).into());
        let (values, mut ranges) = (values.chain([i128::MIN, i128::MAX]), KeyRanges::default());
        values.clone().for_each(|value| add_values(&mut ranges, [value].into_iter()));
        assert_eq!(ranges.0.len(), MAX_RANGE_COUNT);
        assert!(values.into_iter().all(|value| contains(&ranges, value)));
    }
}
