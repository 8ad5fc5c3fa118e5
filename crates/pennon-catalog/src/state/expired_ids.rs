//! Which transaction ids below the floor may have had an outcome.
//!
//! Catalog time stays ahead once most clocks have been ahead, so a client's own id of the true time
//! starts below the floor. It is safe to accept if no expired id had its timestamp. Issued ids
//! would cover every timestamp, so they are not recorded, and are never accepted below the floor.

use std::ops::Range;

use pennon_core::TransactionId;
use serde::{Deserialize, Serialize};

const MAX_RANGE_COUNT: usize = 64;

/// Sorted, disjoint ranges that cover the timestamps of all expired ids other than issued ones.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct ExpiredIds(#[serde(with = "pennon_core::encoding::packed")] Vec<Range<u64>>);

impl ExpiredIds {
    /// For a state that has no record of the ids below `floor_ms`.
    pub fn from_floor(floor_ms: u64) -> Self {
        Self(Vec::from_iter(std::iter::once(0..floor_ms)))
    }

    pub fn may_contain(&self, id: TransactionId) -> bool {
        id.is_issued() || self.0.iter().any(|range| range.contains(&id.get_timestamp_ms()))
    }

    pub fn record_id(&mut self, id: TransactionId) {
        if self.may_contain(id) {
            return;
        }
        let (ranges, time_ms) = (&mut self.0, id.get_timestamp_ms());
        ranges.insert(ranges.partition_point(|range| range.end <= time_ms), time_ms..time_ms + 1);
        if ranges.len() > MAX_RANGE_COUNT {
            let get_gap_ms = |index: &usize| ranges[*index].start - ranges[index - 1].end;
            let index = (1..ranges.len()).min_by_key(get_gap_ms).expect("there are several ranges");
            ranges[index - 1].end = ranges.remove(index).end;
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn bounded_ranges_cover_every_recorded_id(
            floor_ms in 0..500u64,
            times_ms in prop::collection::vec(0..2000u64, 0..300),
        ) {
            let mut expired_ids = ExpiredIds::from_floor(floor_ms);
            times_ms.iter().for_each(|it| expired_ids.record_id(TransactionId::new(*it, 1)));

            let mut times_ms = (0..floor_ms).chain(times_ms);
            prop_assert!(times_ms.all(|it| expired_ids.may_contain(TransactionId::new(it, 1))));
            prop_assert!(expired_ids.0.len() <= MAX_RANGE_COUNT);
        }
    }
}
