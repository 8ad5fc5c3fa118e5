//! Consecutive entries of an index segment, and their scan.

use std::ops::Range;

use crate::{
    Centroids, Metric, Probe, ProbeOrder, Vectors,
    clamping::SaturatedEntries,
    sign_codes::{CHUNK_SIZE, SignCodes},
};

/// In selected entries.
const PREFETCH_DISTANCE: usize = 2;

pub struct EntryBlock {
    pub row_ids: Vec<u64>,
    vectors: Vectors,
    saturated_entries: Option<SaturatedEntries>,
    sign_codes: Option<SignCodes>,
}

/// Receives the entries that a scan finds.
pub trait CandidateSink {
    /// The scan may omit the entries at a greater distance.
    fn get_max_distance(&self) -> f32;
    /// `distance` is an estimate, or with `is_lower_bound` the least that a clamped row can have. An
    /// entry may be added as both.
    fn add_entry(&mut self, index: usize, distance: f32, is_lower_bound: bool);
}

impl EntryBlock {
    pub fn new(row_ids: Vec<u64>, vectors: Vectors, dimension: usize) -> Self {
        let saturated_entries = match &vectors {
            Vectors::Floats(_) => None,
            Vectors::Codes { quantizer, codes, .. } => {
                Some(SaturatedEntries::new(*quantizer, codes, dimension))
            }
        };
        Self { row_ids, vectors, saturated_entries, sign_codes: None }
    }

    /// Makes scans several times faster, and takes as long as some 30 scans without them. `partitions`
    /// has each partition of the block, with the indexes of its entries.
    pub fn add_sign_codes(
        &mut self,
        centroids: &Centroids,
        metric: Metric,
        partitions: impl Iterator<Item = (u32, Range<usize>)>,
    ) {
        let entry_count = self.row_ids.len();
        self.sign_codes =
            Some(SignCodes::new(&self.vectors, entry_count, centroids, metric, partitions));
    }

    pub fn get_size_bytes(&self) -> usize {
        size_of_val(&self.row_ids[..])
            + self.vectors.get_size_bytes()
            + self.saturated_entries.as_ref().map_or(0, SaturatedEntries::get_size_bytes)
            + self.sign_codes.as_ref().map_or(0, SignCodes::get_size_bytes)
    }

    /// Tightens the lower bounds of later scans. `error` is that of the entry's row.
    pub fn record_clamping_error(&self, index: usize, error: f32) {
        self.saturated_entries.iter().for_each(|entries| entries.record_error(index, error));
    }

    /// Scans `indexes`, which must be entries of `probe`, and returns the number of vectors that it has
    /// read. Unless `is_exhaustive`, it may miss an entry that is near the limit of `sink`.
    pub fn scan_entries(
        &self,
        order: &ProbeOrder,
        probe: &Probe,
        indexes: Range<usize>,
        is_exhaustive: bool,
        sink: &mut impl CandidateSink,
    ) -> usize {
        let (query, estimator) = (order.query, self.vectors.create_estimator(order.query));
        if let Some(entries) = &self.saturated_entries {
            for (index, error) in entries.iter_entries(query, indexes.clone()) {
                let distance =
                    query.compute_min_distance(estimator.estimate_distance(index), error);
                sink.add_entry(index, distance, true);
            }
        }
        let Some(sign_codes) = self.sign_codes.as_ref().filter(|_| !is_exhaustive) else {
            for index in indexes.clone() {
                sink.add_entry(index, estimator.estimate_distance(index), false);
            }
            return indexes.len();
        };
        let (table, mut selected) = (order.get_sign_table(), [0; CHUNK_SIZE]);
        let (mut start, mut read_count) = (indexes.start, 0);
        while start < indexes.end {
            let end = indexes.end.min((start + 1).next_multiple_of(CHUNK_SIZE));
            let max_distance = sink.get_max_distance();
            let selected =
                sign_codes.select_entries(table, probe, start..end, max_distance, &mut selected);
            selected.iter().take(PREFETCH_DISTANCE).for_each(|it| estimator.prefetch_vector(*it));
            for (position, &index) in selected.iter().enumerate() {
                if let Some(next_index) = selected.get(position + PREFETCH_DISTANCE) {
                    estimator.prefetch_vector(*next_index);
                }
                sink.add_entry(index, estimator.estimate_distance(index), false);
            }
            (start, read_count) = (end, read_count + selected.len());
        }
        read_count
    }
}

#[cfg(test)]
mod tests;
