//! One bit for each dimension of an index entry, which spares a scan most of the entries' vectors.
//!
//! The method is RaBitQ (Gao and Long, SIGMOD 2024). An entry is its centroid plus a residual `r`, and
//! `b` holds the signs of the rotated `r`. For the query's residual `y`, the product `y·r` is estimated as
//! `(y·b) |r|² / (r·b)`. The error of `y·b` in that term is normal, with a deviation of `0.6 |y|`. A scan
//! skips an entry if its distance is too large even with [`MAX_ERROR_DEVIATIONS`] in its favor.

use std::ops::Range;

use lance_linalg::{
    distance::dot,
    simd::dist_table::{BATCH_SIZE, PERM0_INVERSE, sum_4bit_dist_table_u32},
};

use crate::{Centroids, Metric, Probe, Vectors};

/// A row at the very limit of a search is skipped with a probability of 0.13%, and a nearer one with less.
const MAX_ERROR_DEVIATIONS: f32 = 3.0;
/// The square root of 1 - 2/π.
const RELATIVE_DEVIATION: f32 = 0.603;
/// The entries whose bounds are computed at a time.
pub(crate) const CHUNK_SIZE: usize = 4 * BATCH_SIZE;

/// The dot products of a query with the 16 sign patterns of every four dimensions, in 8 bits.
pub(crate) struct SignTable {
    values: Vec<u8>,
    step: f32,
    /// The product for a sum of 0.
    min_product: f32,
    rounding_deviation: f32,
}

impl SignTable {
    pub fn new(centroids: &Centroids, vector: &[f32]) -> Self {
        let rotated = centroids.rotate_point(vector);
        let groups = rotated.as_chunks::<4>().0;
        let sum_magnitudes = |group: &[f32; 4]| group.iter().map(|it| it.abs()).sum::<f32>();
        let max_product = groups.iter().map(sum_magnitudes).fold(f32::MIN_POSITIVE, f32::max);
        let step = 2.0 * max_product / f32::from(u8::MAX);
        let (mut values, center) = (vec![0; 16 * groups.len()], f32::from(u8::MAX) / 2.0 + 0.5);
        for ([a, b, c, d], products) in groups.iter().zip(values.as_chunks_mut::<16>().0) {
            let lower = [-a - b, a - b, b - a, a + b];
            let upper = [-c - d, c - d, d - c, c + d];
            for (pattern, product) in products.iter_mut().enumerate() {
                *product = ((lower[pattern % 4] + upper[pattern / 4]) / step + center) as u8;
            }
        }
        let group_count = groups.len() as f32;
        let rounding_deviation = step * (group_count / 12.0).sqrt();
        Self { values, step, min_product: -max_product * group_count, rounding_deviation }
    }
}

pub(crate) struct SignCodes {
    /// In the layout of Lance's kernel: for each batch and code byte, a byte for each entry.
    codes: Vec<u8>,
    code_bytes: usize,
    /// An entry's distance is about that of its centroid, plus `offset`, plus `scale` times the product
    /// of the query and its signs. No scale is positive.
    offsets: Vec<f32>,
    scales: Vec<f32>,
}

impl SignCodes {
    /// `partitions` has each partition that `vectors` has entries of, with their indexes.
    pub fn new(
        vectors: &Vectors,
        entry_count: usize,
        centroids: &Centroids,
        metric: Metric,
        partitions: impl Iterator<Item = (u32, Range<usize>)>,
    ) -> Self {
        let code_bytes = centroids.rotation.get_dimension() / 8;
        let mut codes = vec![0; entry_count.next_multiple_of(BATCH_SIZE) * code_bytes];
        let (mut offsets, mut scales) = (vec![f32::NAN; entry_count], vec![0.0; entry_count]);
        let (mut residual, mut scratch) = (Vec::new(), Vec::new());
        for (partition, indexes) in partitions {
            let centroid = centroids.get_centroid(partition);
            let rotated_centroid = centroids.rotate_point(centroid);
            for index in indexes {
                vectors.decode_residual(index, centroid, &mut residual);
                let square_norm = dot(&residual, &residual);
                let (constant, factor) = match metric {
                    Metric::L2 => (square_norm, 2.0),
                    Metric::Cosine => (square_norm / 2.0, 1.0),
                    Metric::Dot => (-dot(&residual, centroid), 1.0),
                };
                centroids.rotation.rotate_vector(&mut residual, &mut scratch);
                let signs = &mut scratch;
                signs.iter_mut().zip(&residual).for_each(|(sign, it)| *sign = 1f32.copysign(*it));
                let scale = factor * square_norm / dot(&residual, signs).max(f32::MIN_POSITIVE);
                offsets[index] = constant + scale * dot(&rotated_centroid, signs);
                scales[index] = -scale;
                let batch_start = index / BATCH_SIZE * BATCH_SIZE * code_bytes;
                write_signs(&residual, index % BATCH_SIZE, &mut codes[batch_start..]);
            }
        }
        Self { codes, code_bytes, offsets, scales }
    }

    pub fn get_size_bytes(&self) -> usize {
        self.codes.len() + size_of_val(&self.offsets[..]) + size_of_val(&self.scales[..])
    }

    /// Lists those of `indexes` whose distances may be at most `max_distance`. They must be entries of
    /// `probe`, and must not cross a multiple of [`CHUNK_SIZE`].
    pub fn select_entries<'a>(
        &self,
        table: &SignTable,
        probe: &Probe,
        indexes: Range<usize>,
        max_distance: f32,
        selected: &'a mut [usize; CHUNK_SIZE],
    ) -> &'a [usize] {
        let first_index = indexes.start / BATCH_SIZE * BATCH_SIZE;
        let summed_count = indexes.end.next_multiple_of(BATCH_SIZE) - first_index;
        let (codes, mut sums) = (&self.codes[first_index * self.code_bytes..], [0; CHUNK_SIZE]);
        sum_4bit_dist_table_u32(summed_count, self.code_bytes, codes, &table.values, &mut sums);
        let deviation = RELATIVE_DEVIATION * probe.residual_norm + table.rounding_deviation;
        let base_product = table.min_product + MAX_ERROR_DEVIATIONS * deviation;
        let terms = self.offsets[indexes.clone()].iter().zip(&self.scales[indexes.clone()]);
        let sums = &sums[indexes.start - first_index..];
        let mut selected_count = 0;
        for (index, ((offset, scale), sum)) in indexes.zip(terms.zip(sums)) {
            let max_product = base_product + table.step * *sum as f32;
            let min_distance = probe.distance + offset + scale * max_product;
            // An overflow excludes no entry.
            let is_excluded = (min_distance > max_distance) & (min_distance < f32::INFINITY);
            selected[selected_count % CHUNK_SIZE] = index;
            selected_count += usize::from(!is_excluded);
        }
        &selected[..selected_count]
    }
}

/// Sets the bits of the entry at `position` of `batch`, for the positive values of `vector`.
fn write_signs(vector: &[f32], position: usize, batch: &mut [u8]) {
    let (byte_index, shift) = (PERM0_INVERSE[position % 16], position / 16 * 4);
    for (group, bytes) in vector.as_chunks::<4>().0.iter().zip(batch.as_chunks_mut::<16>().0) {
        let get_bit = |index: usize| u8::from(group[index].is_sign_positive()) << index;
        bytes[byte_index] |= (get_bit(0) | get_bit(1) | get_bit(2) | get_bit(3)) << shift;
    }
}
