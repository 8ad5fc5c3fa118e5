//! The fetch rates that the planner acts on.
//!
//! A copy or a move costs its bytes, and repays them only if the load outlasts it. So a sudden rise
//! of a table's rate, a *surge*, counts only once it has cost as much as the copy. A scan of one table
//! after another never does. See journal/placement.md.

use std::collections::BTreeMap;

use pennon_core::TableId;

/// The weight of the newest second.
const SMOOTHING_WEIGHT: f64 = 0.2;
/// A lower smoothed rate is forgotten.
const MIN_SMOOTHED_LOAD: f64 = 0.05;
/// A surge exceeds this multiple of the smoothed rate by `MIN_SURGE_LOAD` fetches a second.
const SURGE_FACTOR: f64 = 2.0;
const MIN_SURGE_LOAD: f64 = 500.0;
/// A surge counts after one fetch for this many rows. At 10 rows a fetch it has read the table twice.
const ROW_COUNT_PER_SURGE_FETCH: f64 = 5.0;
/// It also counts after a second for this many bytes, which is twice the time of the slowest copy.
const BYTES_PER_SURGE_S: u64 = 16_000_000;
/// A larger table has shards, of which only the hot ones are copied.
const MAX_SURGE_DURATION_S: u64 = 30;

#[derive(Clone, Copy, Default)]
pub(super) struct TableSize {
    /// Of one cached copy.
    pub size_bytes: u64,
    pub row_count: u64,
}

#[derive(Default)]
struct TableLoad {
    fetches_per_s: f64,
    /// Both are 0 outside a surge.
    surge_duration_s: u64,
    surge_fetch_count: f64,
}

impl TableLoad {
    fn record_second(&mut self, fetch_count: f64, measure_table: impl FnOnce() -> TableSize) {
        if fetch_count > SURGE_FACTOR * self.fetches_per_s + MIN_SURGE_LOAD {
            self.surge_duration_s += 1;
            self.surge_fetch_count += fetch_count;
            let TableSize { size_bytes, row_count } = measure_table();
            let min_duration_s = size_bytes.div_ceil(BYTES_PER_SURGE_S).min(MAX_SURGE_DURATION_S);
            if self.surge_duration_s <= min_duration_s
                && self.surge_fetch_count * ROW_COUNT_PER_SURGE_FETCH < row_count as f64
            {
                return;
            }
        } else {
            (self.surge_duration_s, self.surge_fetch_count) = (0, 0.0);
        }
        self.fetches_per_s += SMOOTHING_WEIGHT * (fetch_count - self.fetches_per_s);
    }
}

/// Only tables with recent fetches have an entry.
#[derive(Default)]
pub(super) struct TableLoads(BTreeMap<TableId, TableLoad>);

impl TableLoads {
    /// `measure_table` is called only for a table with a surge.
    pub fn record_second(
        &mut self,
        fetch_counts: BTreeMap<TableId, f64>,
        measure_table: impl Fn(TableId) -> Option<TableSize>,
    ) {
        for (table_id, _) in fetch_counts.iter().filter(|it| *it.1 > 0.0) {
            self.0.entry(*table_id).or_default();
        }
        self.0.retain(|table_id, load| {
            let fetch_count = fetch_counts.get(table_id).copied().unwrap_or_default();
            load.record_second(fetch_count, || measure_table(*table_id).unwrap_or_default());
            load.fetches_per_s >= MIN_SMOOTHED_LOAD || load.surge_duration_s > 0
        });
    }

    /// Takes each of `loads` that exceeds its table's smoothed rate as that rate.
    pub fn raise_loads(&mut self, loads: impl Iterator<Item = (TableId, f64)>) {
        for (table_id, fetches_per_s) in loads.filter(|it| it.1 >= MIN_SMOOTHED_LOAD) {
            let load = self.0.entry(table_id).or_default();
            load.fetches_per_s = load.fetches_per_s.max(fetches_per_s);
        }
    }

    pub fn get_load(&self, table_id: TableId) -> f64 {
        self.0.get(&table_id).map_or(0.0, |load| load.fetches_per_s)
    }

    /// Whether the table's rate has risen, which [`Self::get_load`] may not show yet.
    pub fn has_surge(&self, table_id: TableId) -> bool {
        self.0.get(&table_id).is_some_and(|load| load.surge_duration_s > 0)
    }

    pub fn iter_loads(&self) -> impl Iterator<Item = (TableId, f64)> {
        self.0.iter().map(|(table_id, load)| (*table_id, load.fetches_per_s))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first of `duration_s` seconds after which a table of 4 KB rows has a load.
    fn find_first_loaded_s(row_count: u64, fetches_per_s: f64, duration_s: u64) -> Option<u64> {
        let (mut loads, table_id) = (TableLoads::default(), TableId(1));
        let size = TableSize { size_bytes: row_count * 4000, row_count };
        let first_loaded_s = (1..=duration_s).find(|_| {
            loads.record_second([(table_id, fetches_per_s)].into(), |_| Some(size));
            loads.get_load(table_id) > 0.0
        });
        loads.record_second(BTreeMap::new(), |_| Some(size));
        assert_eq!(loads.iter_loads().count(), first_loaded_s.iter().count());
        first_loaded_s
    }

    #[test]
    fn scan_of_a_table_is_no_load() {
        for rows_per_fetch in [10.0, 100.0] {
            assert_eq!(find_first_loaded_s(1_000_000, 200_000.0 / rows_per_fetch, 5), None);
        }
    }

    #[test]
    fn surge_counts_once_it_has_cost_as_much_as_a_copy() {
        assert_eq!(find_first_loaded_s(100_000, 50_000.0, 60), Some(1));
        assert_eq!(find_first_loaded_s(1_000_000, 50_000.0, 60), Some(4));
        assert_eq!(find_first_loaded_s(40_000, 1000.0, 60), Some(8));
        assert_eq!(find_first_loaded_s(500_000_000, 50_000.0, 60), Some(31));
        assert_eq!(find_first_loaded_s(500_000_000, 400.0, 60), Some(1));
    }
}
