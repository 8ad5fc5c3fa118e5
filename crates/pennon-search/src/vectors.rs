//! The vectors of an index in memory, and the estimates of their distances to a query.
//!
//! A quantized vector is `offset + step * code` in each dimension. The query is quantized over its own
//! range, so an estimate is one integer dot product and terms that are computed in advance.

use std::ops::Range;

use lance_linalg::distance::dot_u8::dot_u8;

use pennon_core::prefetch_bytes;

use crate::{Metric, Query};

const MAX_CODE: f64 = u8::MAX as f64;
/// A row or a centroid has its distance computed unless its estimate exceeds the k-th distance by this
/// multiple of the largest error that an estimate has had so far.
pub const ERROR_MARGIN_FACTOR: f32 = 1.5;

/// Maps 8-bit codes to values.
#[derive(Clone, Copy, Debug)]
pub struct Quantizer {
    offset: f64,
    step: f64,
}

impl Quantizer {
    /// For the codes of Lance's scalar quantizer, which rounds down.
    pub fn from_lance_bounds(bounds: Range<f64>) -> Self {
        let step = (bounds.end - bounds.start) / MAX_CODE;
        Self { offset: bounds.start + step / 2.0, step }
    }

    /// The argument of [`Self::from_lance_bounds`].
    pub(crate) fn get_bounds(&self) -> Range<f32> {
        let start = self.offset - self.step / 2.0;
        start as f32..(start + self.step * MAX_CODE) as f32
    }

    /// The codes of `values` over their own range.
    fn quantize_values(values: &[f32]) -> (Self, Vec<u8>) {
        let extend_range = |(min, max): (f32, f32), value: &f32| (min.min(*value), max.max(*value));
        let finite_values = values.iter().filter(|value| value.is_finite());
        let (min, max) = finite_values.fold((f32::MAX, f32::MIN), extend_range);
        let step = (f64::from(max) - f64::from(min)) / MAX_CODE;
        let scale = (1.0 / step) as f32;
        let codes = values.iter().map(|value| ((value - min) * scale + 0.5) as u8).collect();
        (Self { offset: min.into(), step }, codes)
    }
}

/// They fit for up to [`crate::column::MAX_DIMENSION`] codes.
#[derive(Clone, Copy)]
pub struct CodeSums {
    sum: u32,
    square_sum: u32,
}

impl CodeSums {
    fn new(codes: &[u8]) -> Self {
        let sum = codes.iter().copied().map(u32::from).sum();
        Self { sum, square_sum: dot_u8(codes, codes) }
    }
}

pub(crate) struct QuantizedQuery {
    quantizer: Quantizer,
    codes: Vec<u8>,
    sums: CodeSums,
    value_sum: f64,
}

impl QuantizedQuery {
    pub fn new(vector: &[f32]) -> Self {
        let (quantizer, codes) = Quantizer::quantize_values(vector);
        let value_sum = vector.iter().copied().map(f64::from).sum();
        Self { quantizer, sums: CodeSums::new(&codes), codes, value_sum }
    }

    /// The least and the greatest value.
    pub fn get_bounds(&self) -> Range<f32> {
        let Quantizer { offset, step } = self.quantizer;
        offset as f32..(offset + step * MAX_CODE) as f32
    }

    /// The constant of the distance to a vector with the codes `c`, and the weights of the sum of `c`,
    /// of the sum of its squares, and of its dot product with the query's codes.
    fn compute_weights(&self, metric: Metric, vectors: Quantizer) -> [f64; 4] {
        let (Quantizer { offset, step }, dimension) = (self.quantizer, self.codes.len() as f64);
        if metric == Metric::Dot {
            let constant = 1.0 - vectors.offset * self.value_sum;
            return [constant, -offset * vectors.step, 0.0, -step * vectors.step];
        }
        let shift = offset - vectors.offset;
        let constant = dimension * shift * shift
            + 2.0 * shift * step * f64::from(self.sums.sum)
            + step * step * f64::from(self.sums.square_sum);
        let factor = if metric == Metric::Cosine { 0.5 } else { 1.0 };
        [constant, -2.0 * shift * vectors.step, vectors.step.powi(2), -2.0 * step * vectors.step]
            .map(|weight| weight * factor)
    }
}

/// Consecutive vectors of one dimension.
pub enum Vectors {
    Floats(Vec<f32>),
    Codes { quantizer: Quantizer, codes: Vec<u8>, sums: Vec<CodeSums> },
}

impl Vectors {
    pub fn from_codes(quantizer: Quantizer, codes: Vec<u8>, dimension: usize) -> Self {
        let sums = codes.chunks_exact(dimension).map(CodeSums::new).collect();
        Self::Codes { quantizer, codes, sums }
    }

    pub(crate) fn quantize_floats(values: &[f32], dimension: usize) -> Self {
        let (quantizer, codes) = Quantizer::quantize_values(values);
        Self::from_codes(quantizer, codes, dimension)
    }

    pub fn get_size_bytes(&self) -> usize {
        match self {
            Self::Floats(values) => size_of_val(&values[..]),
            Self::Codes { codes, sums, .. } => codes.len() + size_of_val(&sums[..]),
        }
    }

    /// The vectors must have the query's dimension, and be those of an index with its metric.
    pub(crate) fn create_estimator<'a>(&'a self, query: &'a Query) -> Estimator<'a> {
        let weights = match self {
            Self::Floats(_) => [0.0; 4],
            Self::Codes { quantizer, .. } => {
                query.quantized.compute_weights(query.metric, *quantizer)
            }
        };
        Estimator { vectors: self, query, weights }
    }

    /// Replaces the contents of `residual` by the vector at `index`, less `origin`.
    pub(crate) fn decode_residual(&self, index: usize, origin: &[f32], residual: &mut Vec<f32>) {
        residual.clear();
        match self {
            Self::Floats(values) => {
                let values = &values[index * origin.len()..];
                residual.extend(values.iter().zip(origin).map(|(value, origin)| value - origin));
            }
            Self::Codes { quantizer, codes, .. } => {
                let (offset, step) = (quantizer.offset as f32, quantizer.step as f32);
                let codes = codes[index * origin.len()..].iter().zip(origin);
                residual
                    .extend(codes.map(|(code, origin)| offset - origin + step * f32::from(*code)));
            }
        }
    }
}

pub(crate) struct Estimator<'a> {
    vectors: &'a Vectors,
    query: &'a Query,
    weights: [f64; 4],
}

impl Estimator<'_> {
    /// The CPU does not prefetch the vectors that sign codes select, since they are scattered.
    pub fn prefetch_vector(&self, index: usize) {
        let dimension = self.query.index_vector.len();
        if let Vectors::Codes { codes, .. } = self.vectors {
            prefetch_bytes(&codes[index * dimension..][..dimension]);
        }
    }

    #[inline]
    pub fn estimate_distance(&self, index: usize) -> f32 {
        let dimension = self.query.index_vector.len();
        let value_range = index * dimension..(index + 1) * dimension;
        match self.vectors {
            Vectors::Floats(values) => self.query.compute_index_distance(&values[value_range]),
            Vectors::Codes { codes, sums, .. } => {
                let [constant, sum_weight, square_weight, product_weight] = self.weights;
                let product = dot_u8(&codes[value_range], &self.query.quantized.codes);
                let distance = constant
                    + sum_weight * f64::from(sums[index].sum)
                    + square_weight * f64::from(sums[index].square_sum)
                    + product_weight * f64::from(product);
                // One huge value in the quantizer's range overflows the estimates of all vectors.
                if distance.is_nan() {
                    f32::MAX
                } else {
                    (distance as f32).clamp(f32::MIN, f32::MAX)
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    const DIMENSION: usize = 100;

    #[test]
    fn estimates_from_lance_codes_are_close_to_the_distances() {
        let mut generator = StdRng::seed_from_u64(1);
        let cases =
            [(Metric::L2, 0.0), (Metric::L2, 1000.0), (Metric::Dot, 0.5), (Metric::Cosine, 0.5)];
        for (metric, center) in cases {
            let mut create_query = || {
                let vector = (0..DIMENSION).map(|_| center + generator.random_range(-1.0..1.0));
                Query::new(vector.collect(), metric).unwrap()
            };
            let query = create_query();
            let values: Vec<f32> = (0..50).flat_map(|_| create_query().index_vector).collect();
            let min = f64::from(values.iter().copied().fold(f32::MAX, f32::min));
            let max = f64::from(values.iter().copied().fold(f32::MIN, f32::max));
            let encode_value =
                |value: &f32| ((f64::from(*value) - min) * 255.0 / (max - min)) as u8;
            let codes = values.iter().map(encode_value).collect();
            let quantized =
                Vectors::from_codes(Quantizer::from_lance_bounds(min..max), codes, DIMENSION);
            for vectors in [quantized, Vectors::Floats(values.clone())] {
                let estimator = vectors.create_estimator(&query);
                for (index, vector) in values.chunks_exact(DIMENSION).enumerate() {
                    let (estimate, expected) =
                        (estimator.estimate_distance(index), query.compute_distance(vector));
                    assert!(
                        (estimate / expected - 1.0).abs() < 0.01,
                        "{metric}: {estimate}, {expected}"
                    );
                }
            }
        }
    }

    #[test]
    fn constant_vectors_have_exact_estimates() {
        let query = Query::new(vec![2.0; 4], Metric::L2).unwrap();
        let vectors = Vectors::quantize_floats(&[5.0; 4], 4);
        assert_eq!(vectors.create_estimator(&query).estimate_distance(0), 36.0);
    }
}
