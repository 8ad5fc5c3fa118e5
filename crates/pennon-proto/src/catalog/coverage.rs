//! How much of its shards a cache node holds.

use pennon_core::{RowId, TableId, encoding::packed};
use serde::{Deserialize, Serialize};

/// A copy that lacks at most this percentage of its shard's bytes is complete. The pages of the newest
/// commit or merge are often in flight.
pub const COVERAGE_TOLERANCE_PERCENT: u8 = 5;

/// The percentage of the bytes of a shard's head that a node has cached. Until the node has warmed the
/// shard it is `None`, unless the node is a replica and has found a gap.
pub type CoveredPercent = Option<u8>;

/// By exception: it omits each table of which the node has all of its shards' rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoverageReport {
    /// That of the placement which the report describes.
    pub placement_epoch: u64,
    /// Each table id is the difference from the previous one, so an entry takes about 4 bytes.
    #[serde(with = "packed")]
    shards: Vec<(u64, RowId, CoveredPercent)>,
}

/// A [`CoverageReport`] for lookups.
#[derive(Debug)]
pub struct NodeCoverage {
    pub placement_epoch: u64,
    shards: Vec<(TableId, RowId, CoveredPercent)>,
}

impl CoverageReport {
    /// `shards` has each by its first row id. Of a table, it has all of the node's shards or none.
    pub fn new(placement_epoch: u64, mut shards: Vec<(TableId, RowId, CoveredPercent)>) -> Self {
        shards.sort();
        let mut previous_id = 0;
        let shards = shards.into_iter().map(|(TableId(id), first_row_id, percent)| {
            (id - std::mem::replace(&mut previous_id, id), first_row_id, percent)
        });
        Self { placement_epoch, shards: shards.collect() }
    }

    pub fn build_index(&self) -> NodeCoverage {
        let mut table_id = 0u64;
        let shards = self.shards.iter().map(|&(difference, first_row_id, percent)| {
            table_id = table_id.wrapping_add(difference);
            (TableId(table_id), first_row_id, percent)
        });
        NodeCoverage { placement_epoch: self.placement_epoch, shards: shards.collect() }
    }
}

impl NodeCoverage {
    /// For a shard that is placed on the node. One that was split off since has its source's figure.
    pub fn get_percent(&self, table_id: TableId, first_row_id: RowId) -> CoveredPercent {
        let end = self.shards.partition_point(|it| (it.0, it.1) <= (table_id, first_row_id));
        self.shards[..end].last().filter(|it| it.0 == table_id).map_or(Some(100), |it| it.2)
    }
}

pub fn is_complete_copy(covered_percent: u8) -> bool {
    covered_percent >= 100 - COVERAGE_TOLERANCE_PERCENT
}

#[cfg(test)]
mod tests {
    use pennon_core::encoding::encode_value;

    use super::*;

    #[test]
    fn omitted_table_is_complete_and_a_split_shard_has_the_figure_of_its_source() {
        let shards = [(9, 50, Some(100)), (9, 0, Some(40)), (7, 0, None)];
        let shards = shards.map(|(id, row_id, percent)| (TableId(id), RowId(row_id), percent));
        let coverage = CoverageReport::new(1, shards.into()).build_index();
        let percents = [(6, 0), (7, 0), (8, 0), (9, 0), (9, 20), (9, 50), (10, 0)]
            .map(|(id, row_id)| coverage.get_percent(TableId(id), RowId(row_id)));
        let expected = [Some(100), None, Some(100), Some(40), Some(40), Some(100), Some(100)];
        assert_eq!(percents, expected);
    }

    #[test]
    fn uncached_table_takes_four_bytes() {
        let shards = (0..10_000).map(|index| (TableId((1 << 50) + 3 * index), RowId(0), Some(0)));
        assert!(encode_value(&CoverageReport::new(1, shards.collect())).unwrap().len() < 40_100);
    }
}
