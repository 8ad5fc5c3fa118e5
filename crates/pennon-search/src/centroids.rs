//! The centroids of an IVF index.

use crate::{Neighbor, Query, TopK, Vectors};

/// Beyond those that are asked for, this many centroids have their estimates replaced by distances.
const EXTRA_CANDIDATE_COUNT: usize = 8;

pub struct Centroids {
    dimension: usize,
    values: Vec<f32>,
    /// A quarter of the size, so a thousand centroids of 768 dimensions fit in a core's cache.
    quantized: Vectors,
}

impl Centroids {
    /// `values` has `dimension` values for each partition.
    pub fn new(values: Vec<f32>, dimension: usize) -> Self {
        Self { dimension, quantized: Vectors::quantize_floats(&values, dimension), values }
    }

    pub fn get_partition_count(&self) -> usize {
        self.values.len() / self.dimension
    }

    pub fn get_size_bytes(&self) -> usize {
        size_of_val(&self.values[..]) + self.quantized.get_size_bytes()
    }

    /// The indexes of the `count` nearest partitions, or of all, nearest first.
    pub fn find_nearest_partitions(&self, query: &Query, count: usize) -> Vec<u32> {
        let mut candidates = TopK::new(count.saturating_add(EXTRA_CANDIDATE_COUNT));
        self.quantized.estimate_distances(query, 0..self.get_partition_count(), |id, distance| {
            // A partition must not be lost to an overflow.
            let distance = if distance.is_finite() { distance } else { f32::MAX };
            if distance <= candidates.get_max_distance() {
                candidates.insert(Neighbor { distance, id });
            }
        });
        let mut partitions = candidates.into_sorted_neighbors();
        for Neighbor { distance, id } in &mut partitions {
            let centroid = &self.values[*id * self.dimension..][..self.dimension];
            *distance = query.compute_index_distance(centroid);
        }
        partitions.sort_unstable();
        partitions.iter().take(count).map(|partition| partition.id as u32).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Metric;

    #[test]
    fn centroids_with_equal_codes_are_ordered_by_their_distances() {
        let centroids = Centroids::new(vec![1000.0, 0.3, 0.1, 0.2, 500.0], 1);
        let query = Query::new(vec![0.0], Metric::L2).unwrap();
        assert_eq!(centroids.find_nearest_partitions(&query, 2), [2, 3]);
        assert_eq!(centroids.find_nearest_partitions(&query, usize::MAX), [2, 3, 1, 4, 0]);
    }
}
