//! The data and the traffic of a workload, as pure functions of its seed.

mod random;
mod requests;
mod rows;

use std::ops::Range;

use arrow::datatypes::SchemaRef;
pub use random::HashState;
use random::Zipf;
pub use requests::*;
pub use rows::*;

use crate::workload::Workload;

const MIN_TABLE_ROW_COUNT: u64 = 64;

pub struct Generator {
    pub workload: Workload,
    pub schema: SchemaRef,
    tables: Vec<TableShape>,
    /// `h(S)` and the table distribution of each [`Stream`].
    stream_hashes: [HashState; 2],
    table_popularity: [Zipf; 2],
}

#[repr(align(64))]
struct TableShape {
    row_count: u64,
    id_offset: u64,
    row_popularity: Zipf,
    /// `h(3, t)`.
    row_hash: HashState,
    /// `h(5, t)`.
    text_length_hash: HashState,
}

impl TableShape {
    fn get_id(&self, rank: u64) -> u64 {
        rank.wrapping_mul(2_654_435_761).wrapping_add(self.id_offset) % self.row_count
    }
}

impl Generator {
    pub fn new(workload: Workload) -> Self {
        let seed = HashState(workload.seed);
        let tables =
            (0..).zip(compute_table_sizes(&workload)).map(|(table, row_count)| TableShape {
                row_count,
                id_offset: seed.add_argument(4).draw_integer(table) % row_count,
                row_popularity: Zipf::new(row_count, workload.read.row_skew),
                row_hash: seed.add_argument(3).add_argument(table),
                text_length_hash: seed.add_argument(5).add_argument(table),
            });
        Self {
            schema: build_schema(workload.data.vector_dims),
            tables: tables.collect(),
            stream_hashes: [1, 2].map(|stream| seed.add_argument(stream)),
            table_popularity: [workload.read.table_skew, workload.write.table_skew]
                .map(|skew| Zipf::new(workload.data.tables.into(), skew)),
            workload,
        }
    }

    pub fn get_initial_row_count(&self, table: u32) -> u64 {
        self.tables[table as usize].row_count
    }

    /// The share of the fetches that go to tables of at least `min_row_count` initial rows.
    pub fn estimate_fetch_share(&self, min_row_count: u64) -> f64 {
        const QUANTILE_COUNT: u32 = 1000;
        let is_large =
            |table: u64| f64::from(self.tables[table as usize].row_count >= min_row_count);
        let quantiles = (0..QUANTILE_COUNT).map(|it| f64::from(it) / f64::from(QUANTILE_COUNT));
        let count: f64 = quantiles.map(|it| is_large(self.table_popularity[0].get_rank(it))).sum();
        let hot_share = self.workload.read.hot_table_share;
        hot_share * is_large(0) + (1.0 - hot_share) * count / f64::from(QUANTILE_COUNT)
    }

    /// The table's initial ids in consecutive ranges of at most `max_id_count`.
    pub fn split_initial_ids(
        &self,
        table: u32,
        max_id_count: u64,
    ) -> impl Iterator<Item = Range<u64>> + Clone + use<> {
        let row_count = self.get_initial_row_count(table);
        let starts = (0..row_count).step_by(max_id_count as usize);
        starts.map(move |start| start..row_count.min(start + max_id_count))
    }
}

fn compute_table_sizes(workload: &Workload) -> Vec<u64> {
    let data = &workload.data;
    let weights: Vec<f64> =
        (1..=data.tables).map(|rank| f64::from(rank).powf(-data.size_skew)).collect();
    let total_weight: f64 = weights.iter().sum();
    let spare_rows = (data.rows - MIN_TABLE_ROW_COUNT * u64::from(data.tables)) as f64;
    let mut sizes: Vec<u64> = weights
        .iter()
        .map(|weight| MIN_TABLE_ROW_COUNT + (spare_rows * weight / total_weight) as u64)
        .collect();
    sizes[0] = data.rows - sizes[1..].iter().sum::<u64>();
    sizes
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::{array::AsArray, datatypes::Float32Type};

    use super::*;
    use crate::workload::{Operation, WorkloadSource};

    fn build_generator(text: &str) -> Arc<Generator> {
        Arc::new(Generator::new(WorkloadSource(text.into()).parse_workload().unwrap()))
    }

    #[test]
    fn hash_and_table_sizes_match_the_test_vectors() {
        let hash = HashState(1).add_argument(1).add_argument(2).draw_integer(3);
        assert_eq!(hash, 0xD01F_0FA5_32C0_E4A0);
        let generator = build_generator("");
        let sizes = [0, 1, 2399].map(|table| generator.get_initial_row_count(table));
        assert_eq!(sizes, [45169, 25280, 150]);
    }

    #[test]
    fn first_row_matches_the_test_vector() {
        let batch = build_generator("").build_batch(0, &[0], 0);
        let vector = batch["vector"].as_fixed_size_list().value(0);
        assert!((vector.as_primitive::<Float32Type>().value(0) - 0.341_577_9).abs() < 1e-7);
        let text = batch["text"].as_string::<i32>().value(0);
        assert_eq!((text.len(), &text[..8]), (232, "coigmabm"));
    }

    #[test]
    fn first_fetch_matches_the_test_vector() {
        let generator = build_generator("");
        let arrival = Arrivals::new(generator.clone(), Stream::Fetches).next().unwrap();
        assert!((arrival.scheduled_s - 0.000_149_323).abs() < 1e-9);
        let plan = generator.plan_fetch(arrival);
        assert_eq!((arrival.client, plan.table, plan.pin_age_s), (24, 11, None));
        let expected_ids = [3479, 1595, 3827, 1346, 850, 5067, 5974, 4577, 4447, 1470];
        assert_eq!(generator.choose_ids(&plan, |_| None)[..], expected_ids);
    }

    #[test]
    fn first_commit_matches_the_test_vector() {
        let generator = build_generator("");
        let arrival = Arrivals::new(generator.clone(), Stream::Commits).next().unwrap();
        assert!((arrival.scheduled_s - 0.020_010_592).abs() < 1e-9);
        let plan = CommitPlanner::new(generator).plan_commit(0, arrival.scheduled_s);
        assert_eq!(
            (arrival.client, plan.table, plan.operation, plan.ids.len()),
            (269, 1495, Operation::Append, 1)
        );
    }

    #[test]
    fn edges_agree_with_the_bytes_for_every_length() {
        let generator = build_generator("[data]\nvector_dims = 3\ntext_bytes = [[[0, 40], 1]]");
        for value in (0..500).flat_map(|id| generator.get_row(1, id, 2)) {
            let mut bytes = Vec::new();
            value.append_bytes(&mut bytes);
            assert_eq!(value.get_edges(), read_edges(&bytes), "length {}", value.length);
        }
    }

    #[test]
    fn rate_events_and_bursts_shape_the_arrivals() {
        let generator = build_generator(
            "warmup_s = 0\nduration_s = 30\n[read]\nburst_ms = 500\n\
             [[event]]\nat_s = 10\nduration_s = 10\naction = \"read_rate\"\nvalue = 0\n\
             [[event]]\nat_s = 20\naction = \"read_rate\"\nvalue = 3",
        );
        let mut counts = [0u32; 30];
        for arrival in Arrivals::new(generator, Stream::Fetches) {
            assert_eq!(arrival.scheduled_s % 0.5, 0.0);
            counts[arrival.scheduled_s as usize] += 1;
        }
        assert!(counts[5].abs_diff(1000) < 150 && counts[25].abs_diff(3000) < 300, "{counts:?}");
        assert_eq!(counts[15], 0);
    }
}
