use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;
use crate::{Quantizer, Query};

const METRICS: [Metric; 3] = [Metric::L2, Metric::Cosine, Metric::Dot];

/// Keeps the entries within a fixed distance, each with whether it is a lower bound.
struct RadiusSink(f32, Vec<(usize, bool)>);

impl CandidateSink for RadiusSink {
    fn get_max_distance(&self) -> f32 {
        self.0
    }

    fn add_entry(&mut self, index: usize, distance: f32, is_lower_bound: bool) {
        self.1.extend((distance <= self.0).then_some((index, is_lower_bound)));
    }
}

/// The entries within `radius`, and the number of vectors that were read. `centroids` has one partition.
fn scan_radius(
    block: &EntryBlock,
    centroids: &Centroids,
    query: &Query,
    indexes: Range<usize>,
    radius: f32,
) -> (Vec<(usize, bool)>, usize) {
    let (mut order, mut sink) = (ProbeOrder::new(centroids, query), RadiusSink(radius, Vec::new()));
    order.sort_probes(1);
    let read_count =
        block.scan_entries(&order, &order.get_probes(0..1)[0], indexes, false, &mut sink);
    (sink.1, read_count)
}

/// Vectors near a subspace of eight dimensions, in a basis that `distribution` names.
fn generate_vectors(distribution: &str, dimension: usize, count: usize) -> Vec<Vec<f32>> {
    let mut generator = StdRng::seed_from_u64(1);
    let mut draw_value = || generator.random_range(-1.0f32..1.0);
    let mut build_axis = |axis: usize| -> Vec<f32> {
        let draw_element = |index: usize| match distribution {
            "sparse" => f32::from(index == axis * 16),
            "skewed" if index < 2 => 20.0 * draw_value(),
            _ => draw_value(),
        };
        (0..dimension).map(draw_element).collect()
    };
    let axes = Vec::from_iter((0..8).map(&mut build_axis));
    let offset = if distribution == "offset" { 30.0 } else { 0.0 };
    let build_vector = |_| {
        let weights = Vec::from_iter(axes.iter().map(|_| draw_value()));
        let sum_axes = |index| -> f32 {
            axes.iter().zip(&weights).map(|(axis, weight)| weight * axis[index]).sum()
        };
        (0..dimension).map(|index: usize| offset + sum_axes(index)).collect()
    };
    (0..count).map(build_vector).collect()
}

#[test]
fn sign_codes_exclude_most_far_entries_and_few_near_ones() {
    const ENTRY_COUNT: usize = 1001;
    const NEAR_COUNT: usize = 10;
    // The table of 1,100 dimensions has sums that exceed 16 bits.
    let cases =
        [("dense", 130), ("dense", 1100), ("sparse", 384), ("skewed", 384), ("offset", 384)];
    for ((distribution, dimension), metric) in cases.iter().flat_map(|it| METRICS.map(|m| (*it, m)))
    {
        let mut queries = Vec::from_iter(
            generate_vectors(distribution, dimension, ENTRY_COUNT + 50)
                .into_iter()
                .map(|vector| Query::new(vector, metric).unwrap()),
        );
        let rows = Vec::from_iter(queries.drain(50..).map(|row| row.index_vector));
        let compute_mean =
            |index| rows.iter().map(|row| row[index]).sum::<f32>() / rows.len() as f32;
        let centroids = Centroids::new((0..dimension).map(compute_mean).collect(), dimension);
        let vectors = Vectors::Floats(rows.concat());
        let mut block = EntryBlock::new(vec![0; ENTRY_COUNT], vectors, dimension);
        block.add_sign_codes(&centroids, metric, [(0, 0..ENTRY_COUNT)].into_iter());
        let (mut found_count, mut read_count) = (0, 0);
        for query in &queries {
            let mut distances =
                Vec::from_iter(rows[37..].iter().map(|it| query.compute_index_distance(it)));
            distances.sort_by(f32::total_cmp);
            let (found, count) =
                scan_radius(&block, &centroids, query, 37..ENTRY_COUNT, distances[NEAR_COUNT - 1]);
            (found_count, read_count) = (found_count + found.len(), read_count + count);
        }
        let case = format!("{distribution}, {dimension}, {metric}: {found_count}, {read_count}");
        assert!(found_count >= queries.len() * NEAR_COUNT - 1, "{case}");
        assert!(read_count < queries.len() * ENTRY_COUNT / 5, "{case}");
    }
}

#[test]
fn saturated_entry_is_a_candidate_until_its_row_is_known_to_be_farther() {
    let quantizer = Quantizer::from_lance_bounds(-1.0..1.0);
    let centroids = Centroids::new(vec![0.0; 2], 2);
    // Entry 1 is at the upper bound, and entry 2 was clamped to it.
    let rows = [[0.5, 0.0], [1.0, 0.0], [9.0, 0.0], [-9.0, 0.0]];
    let codes = vec![191, 127, 255, 127, 255, 127, 0, 127];
    for (metric, radius) in [(Metric::L2, 1.0), (Metric::Dot, -70.0)] {
        let block =
            EntryBlock::new(vec![0; 4], Vectors::from_codes(quantizer, codes.clone(), 2), 2);
        let scan = |vector: [f32; 2]| {
            let query = Query::new(vector.to_vec(), metric).unwrap();
            scan_radius(&block, &centroids, &query, 0..4, radius).0
        };
        assert_eq!(scan([9.0, 0.0]), [(1, true), (2, true)]);
        for (index, row) in rows.iter().enumerate() {
            block.record_clamping_error(index, quantizer.measure_clamping_error(row, metric));
        }
        assert_eq!(scan([9.0, 0.0]), [(2, true)]);
        assert_eq!(scan([-9.0, 0.0]), [(3, true)]);
    }
}
