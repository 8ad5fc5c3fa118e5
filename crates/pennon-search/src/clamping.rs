//! Bounds the distances of the entries whose values Lance's scalar quantizer may have clamped.
//!
//! The quantizer keeps the range that it was trained on, so the lowest and the highest code stand for
//! any value beyond it. The row of such an entry can be much nearer than its estimate. Only the row
//! tells by how much, so the entry is a candidate of every scan until a search has read it.

use std::{
    ops::Range,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
};

use lance_linalg::distance::norm_l2;

use crate::{Metric, Quantizer, Query};

struct SaturatedEntry {
    index: u32,
    /// The bits of the result of [`Quantizer::measure_clamping_error`], or of infinity.
    error_bits: AtomicU32,
}

/// The entries of a block that have an extreme code, by index.
pub(crate) struct SaturatedEntries {
    quantizer: Quantizer,
    /// Those with the lowest code, and those with the highest.
    lists: [Vec<SaturatedEntry>; 2],
}

impl Quantizer {
    /// The Euclidean distance by which the quantizer clamps a row's `vector`.
    pub fn measure_clamping_error(&self, vector: &[f32], metric: Metric) -> f32 {
        let scale = if metric == Metric::Cosine { norm_l2(vector) } else { 1.0 };
        let Range { start, end } = self.get_bounds();
        let (min, max) = (start * scale, end * scale);
        if !vector.iter().fold(false, |is_clamped, it| is_clamped | (*it < min) | (*it > max)) {
            return 0.0;
        }
        let square_excess = |value: &f32| (value - value.max(min).min(max)).powi(2);
        vector.iter().map(square_excess).sum::<f32>().sqrt() / scale
    }
}

impl SaturatedEntries {
    pub fn new(quantizer: Quantizer, codes: &[u8], dimension: usize) -> Self {
        let bounds = quantizer.get_bounds();
        // A quantizer with an empty range gives every value the lowest code.
        let extreme_codes = [0, if bounds.is_empty() { 0 } else { u8::MAX }];
        let list_entries = |code: u8| {
            let entries = (0..).zip(codes.chunks_exact(dimension));
            let error_bits = f32::INFINITY.to_bits();
            (entries.filter(|(_, codes)| codes.contains(&code)))
                .map(|(index, _)| SaturatedEntry { index, error_bits: error_bits.into() })
                .collect()
        };
        Self { quantizer, lists: extreme_codes.map(list_entries) }
    }

    pub fn get_size_bytes(&self) -> usize {
        self.lists.iter().map(|list| list.capacity() * size_of::<SaturatedEntry>()).sum()
    }

    /// Those of `indexes` whose rows may be nearer to `query` than their codes, with their clamping errors.
    pub fn iter_entries(
        &self,
        query: &Query,
        indexes: Range<usize>,
    ) -> impl Iterator<Item = (usize, f32)> {
        // A value beyond a bound is nearer only if the query points, or lies, beyond that bound too.
        let limits =
            if query.metric == Metric::Dot { 0.0..0.0 } else { self.quantizer.get_bounds() };
        let values = query.quantized.get_bounds();
        let may_be_nearer = [values.start < limits.start, values.end > limits.end];
        let lists =
            self.lists.iter().zip(may_be_nearer).filter(|(_, may_be_nearer)| *may_be_nearer);
        let slice_list = move |(list, _): (_, bool)| {
            let list: &Vec<SaturatedEntry> = list;
            let find_position = |index| list.partition_point(|it| (it.index as usize) < index);
            &list[find_position(indexes.start)..find_position(indexes.end)]
        };
        (lists.flat_map(slice_list))
            .map(|entry| (entry.index as usize, f32::from_bits(entry.error_bits.load(Relaxed))))
            .filter(|(_, error)| *error > 0.0)
    }

    pub fn record_error(&self, index: usize, error: f32) {
        for list in &self.lists {
            if let Ok(position) = list.binary_search_by_key(&index, |it| it.index as usize) {
                list[position].error_bits.store(error.to_bits(), Relaxed);
            }
        }
    }
}

impl Query {
    /// The least distance of a vector within the Euclidean distance `radius` of one at `distance`.
    pub(crate) fn compute_min_distance(&self, distance: f32, radius: f32) -> f32 {
        let shorten = |square: f32| (square.max(0.0).sqrt() - radius).max(0.0).powi(2);
        match self.metric {
            Metric::L2 => shorten(distance),
            Metric::Cosine => shorten(2.0 * distance) / 2.0,
            Metric::Dot => (distance - self.norm * radius).max(f32::MIN),
        }
    }
}
