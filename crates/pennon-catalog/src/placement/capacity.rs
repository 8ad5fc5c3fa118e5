//! The table bytes that a cache node can hold.
//!
//! The planner measures a table by the files of its head. A node also caches replaced rows that old
//! versions read, the output of running merges, key pages and byte pages, and decoded rows may be
//! larger than their files. All of that is measured as one overhead: the node's live bytes in excess
//! of the shards that are placed on it.

use pennon_core::TableId;
use pennon_proto::catalog::LoadReport;

/// Pages that nobody reads any more stay live until they are evicted, and must not keep every second
/// copy out.
const MAX_OVERHEAD_SHARE: f64 = 0.5;

/// Returns 0 if the node has not reported a capacity.
pub(super) fn compute_table_capacity(
    report: &LoadReport,
    get_table_bytes: impl Fn(TableId) -> u64,
) -> f64 {
    let tables = report.tables.iter();
    let placed_bytes: u64 = tables
        .map(|table| {
            (f64::from(table.placed_share) * get_table_bytes(table.table_id) as f64) as u64
        })
        .sum();
    let overhead_bytes =
        report.live_bytes.saturating_sub(placed_bytes + report.unlisted_bytes) as f64;
    let capacity_bytes = report.capacity_bytes as f64;
    capacity_bytes - overhead_bytes.min(MAX_OVERHEAD_SHARE * capacity_bytes)
}

#[cfg(test)]
mod tests {
    use pennon_proto::catalog::TableLoad;

    use super::*;

    #[test]
    fn live_bytes_beyond_the_placed_shards_take_up_to_half_of_the_capacity() {
        let build_load = |id, placed_share| TableLoad {
            table_id: TableId(id),
            fetches_per_s: 0.0,
            cached_bytes: 0,
            placed_share,
            page_ratios: Default::default(),
        };
        let compute_capacity = |live_bytes| {
            let tables = vec![build_load(1, 0.5), build_load(2, 0.0)];
            let report =
                LoadReport { capacity_bytes: 1000, live_bytes, tables, ..LoadReport::default() };
            compute_table_capacity(&report, |_| 600)
        };
        assert_eq!([0, 300, 450, 1000].map(compute_capacity), [1000.0, 1000.0, 850.0, 500.0]);
    }
}
