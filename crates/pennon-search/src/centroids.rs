//! The centroids of an IVF index, and the order in which a query scans their partitions.

use std::{ops::Range, sync::OnceLock};

use lance_linalg::distance::l2;

use crate::{
    ERROR_MARGIN_FACTOR, Metric, Neighbor, Query, Vectors, rotation::Rotation,
    sign_codes::SignTable,
};

/// Beyond those that are asked for, at least this many centroids have their estimates replaced by distances.
const EXTRA_CANDIDATE_COUNT: usize = 8;

pub struct Centroids {
    values: Vec<f32>,
    /// A quarter of the size, so a thousand centroids of 768 dimensions fit in a core's cache.
    quantized: Vectors,
    mean: Vec<f32>,
    pub(crate) rotation: Rotation,
}

impl Centroids {
    /// `values` has `dimension` values for each partition.
    pub fn new(values: Vec<f32>, dimension: usize) -> Self {
        let (mut mean, weight) = (vec![0.0; dimension], dimension as f32 / values.len() as f32);
        for centroid in values.chunks_exact(dimension) {
            mean.iter_mut().zip(centroid).for_each(|(mean, value)| *mean += weight * value);
        }
        let quantized = Vectors::quantize_floats(&values, dimension);
        Self { values, quantized, mean, rotation: Rotation::new(dimension) }
    }

    pub fn get_partition_count(&self) -> usize {
        self.values.len() / self.mean.len()
    }

    pub fn get_size_bytes(&self) -> usize {
        size_of_val(&self.values[..])
            + self.quantized.get_size_bytes()
            + 3 * size_of_val(&self.mean[..])
    }

    pub(crate) fn get_centroid(&self, partition: u32) -> &[f32] {
        &self.values[partition as usize * self.mean.len()..][..self.mean.len()]
    }

    /// Rotates about the mean of the centroids, so that an offset of all vectors costs no precision.
    pub(crate) fn rotate_point(&self, point: &[f32]) -> Vec<f32> {
        let mut vector = point.iter().zip(&self.mean).map(|(value, mean)| value - mean).collect();
        self.rotation.rotate_vector(&mut vector, &mut Vec::new());
        vector
    }
}

/// A partition, and how its centroid lies to a query.
#[derive(Clone, Copy)]
pub struct Probe {
    pub partition: u32,
    pub(crate) distance: f32,
    /// The Euclidean distance.
    pub(crate) residual_norm: f32,
}

/// The partitions of an index, nearest first. It is sorted only as far as it is read.
pub struct ProbeOrder<'a> {
    centroids: &'a Centroids,
    pub(crate) query: &'a Query,
    /// The first `sorted_count` have their final positions.
    probes: Vec<Probe>,
    sorted_count: usize,
    /// The estimates of the other partitions.
    estimates: Vec<Neighbor<u32>>,
    /// Among `probes`.
    max_estimate_error: f32,
    sign_table: OnceLock<SignTable>,
}

impl<'a> ProbeOrder<'a> {
    pub fn new(centroids: &'a Centroids, query: &'a Query) -> Self {
        let estimator = centroids.quantized.create_estimator(query);
        let estimate_partition =
            |index| Neighbor { distance: estimator.estimate_distance(index), id: index as u32 };
        let estimates = (0..centroids.get_partition_count()).map(estimate_partition).collect();
        let (probes, sorted_count, max_estimate_error, sign_table) = Default::default();
        Self { centroids, query, probes, sorted_count, estimates, max_estimate_error, sign_table }
    }

    /// Sorts the nearest `count` partitions, or all. Those that are sorted keep their positions.
    pub fn sort_probes(&mut self, count: usize) {
        let count = count.min(self.centroids.get_partition_count());
        if count <= self.sorted_count {
            return;
        }
        let added_count = (count + EXTRA_CANDIDATE_COUNT).saturating_sub(self.probes.len());
        let remaining_count = self.estimates.len().saturating_sub(added_count);
        if remaining_count > 0 && added_count > 0 {
            self.estimates.select_nth_unstable_by(remaining_count, |left, right| right.cmp(left));
        }
        let mut candidates = self.estimates.split_off(remaining_count);
        // One far centroid makes all estimates coarse, and then this computes all distances.
        loop {
            self.add_probes(candidates);
            let max_estimate =
                self.probes[count - 1].distance + ERROR_MARGIN_FACTOR * self.max_estimate_error;
            let may_be_nearer =
                |it: &mut Neighbor<u32>| it.distance <= max_estimate || max_estimate.is_nan();
            candidates = self.estimates.extract_if(.., may_be_nearer).collect();
            if candidates.is_empty() {
                break;
            }
        }
        self.sorted_count = count;
    }

    /// Replaces the estimates of `candidates` by distances, and sorts the probes that are not final.
    fn add_probes(&mut self, candidates: Vec<Neighbor<u32>>) {
        for Neighbor { id: partition, distance: estimate } in candidates {
            let centroid = self.centroids.get_centroid(partition);
            let distance = self.query.compute_index_distance(centroid);
            let square_norm = match self.query.metric {
                Metric::L2 => distance,
                Metric::Cosine => 2.0 * distance,
                Metric::Dot => l2(&self.query.index_vector, centroid),
            };
            self.max_estimate_error = self.max_estimate_error.max((estimate - distance).abs());
            self.probes.push(Probe { partition, distance, residual_norm: square_norm.sqrt() });
        }
        self.probes[self.sorted_count..].sort_unstable_by_key(|probe| Neighbor {
            distance: probe.distance,
            id: probe.partition,
        });
    }

    /// The sorted probes at `positions`.
    pub fn get_probes(&self, positions: Range<usize>) -> &[Probe] {
        &self.probes[positions.start.min(self.sorted_count)..positions.end.min(self.sorted_count)]
    }

    pub(crate) fn get_sign_table(&self) -> &SignTable {
        self.sign_table.get_or_init(|| SignTable::new(self.centroids, &self.query.index_vector))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_partitions(order: &mut ProbeOrder, positions: Range<usize>) -> Vec<u32> {
        order.sort_probes(positions.end);
        order.get_probes(positions).iter().map(|probe| probe.partition).collect()
    }

    #[test]
    fn centroids_with_equal_codes_are_ordered_by_their_distances() {
        let centroids = Centroids::new(vec![1000.0, 0.3, 0.1, 0.2, 500.0], 1);
        let query = Query::new(vec![0.0], Metric::L2).unwrap();
        let mut order = ProbeOrder::new(&centroids, &query);
        assert_eq!(list_partitions(&mut order, 0..2), [2, 3]);
        assert_eq!(list_partitions(&mut order, 0..usize::MAX), [2, 3, 1, 4, 0]);
    }

    #[test]
    fn far_centroid_does_not_change_the_order_of_the_others() {
        for (far_value, metric) in
            [1e3, -1e9, 3e38].into_iter().flat_map(|it| [(it, Metric::L2), (it, Metric::Dot)])
        {
            let values = Vec::from_iter(
                (0..100).map(|it| (it * 37 % 100) as f32 / 100.0).chain([far_value]),
            );
            let (centroids, query) =
                (Centroids::new(values.clone(), 1), Query::new(vec![0.503], metric).unwrap());
            let mut expected = Vec::from_iter(0..=100);
            expected.sort_by_key(|&id| Neighbor {
                distance: query.compute_distance(&[values[id as usize]]),
                id,
            });
            assert_eq!(
                list_partitions(&mut ProbeOrder::new(&centroids, &query), 0..4),
                expected[..4]
            );
        }
    }

    #[test]
    fn rounds_list_each_partition_once() {
        let centroids = Centroids::new((0..100).rev().map(|it| it as f32).collect(), 1);
        let query = Query::new(vec![0.0], Metric::L2).unwrap();
        let mut order = ProbeOrder::new(&centroids, &query);
        let rounds = [0..4, 4..8, 8..64, 64..128, 128..256];
        let partitions = rounds.map(|positions| list_partitions(&mut order, positions)).concat();
        assert_eq!(partitions, Vec::from_iter((0..100).rev()));
    }
}
