//! A fixed pseudorandom rotation, in O(n log n) steps.
//!
//! It spreads any vector evenly over the dimensions, so the error of a sign code has one distribution
//! for dense, sparse and skewed data.

use xxhash_rust::xxh3::xxh3_64_with_seed;

/// After one round, sparse vectors are still correlated with each other's signs.
const ROUND_COUNT: usize = 2;
/// Lance's kernels read this many sign bits at a time.
const DIMENSION_ALIGNMENT: usize = 32;

pub(crate) struct Rotation {
    /// For each round and dimension, a random sign times the scale that keeps the norm.
    factors: Vec<f32>,
}

impl Rotation {
    pub fn new(dimension: usize) -> Self {
        let dimension = dimension.next_multiple_of(DIMENSION_ALIGNMENT);
        let scale = 0.5f32.powf(dimension.ilog2() as f32 / 2.0);
        let draw_factor = |seed| if xxh3_64_with_seed(&[], seed) & 1 == 0 { scale } else { -scale };
        Self { factors: (0..(ROUND_COUNT * dimension) as u64).map(draw_factor).collect() }
    }

    /// That of a rotated vector.
    pub fn get_dimension(&self) -> usize {
        self.factors.len() / ROUND_COUNT
    }

    /// Pads `vector` with zeros, and rotates it. `scratch` may have any contents.
    pub fn rotate_vector(&self, vector: &mut Vec<f32>, scratch: &mut Vec<f32>) {
        let dimension = self.get_dimension();
        vector.resize(dimension, 0.0);
        scratch.resize(dimension, 0.0);
        for factors in self.factors.chunks_exact(dimension) {
            vector.iter_mut().zip(factors).for_each(|(value, factor)| *value *= factor);
            // The stages of a Hadamard transform with constant geometry, which any even length allows.
            for _ in 0..dimension.ilog2() {
                let (lower, upper) = vector.split_at(dimension / 2);
                for (pair, (lower, upper)) in
                    scratch.as_chunks_mut().0.iter_mut().zip(lower.iter().zip(upper))
                {
                    *pair = [lower + upper, lower - upper];
                }
                std::mem::swap(vector, scratch);
            }
        }
    }
}
