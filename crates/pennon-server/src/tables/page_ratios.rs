//! Measures how much larger a table is in the cache than in its files, for the catalog's placement.
//! A file of narrow rows takes a few bytes for each, and their row and key pages take about 40.

use std::sync::atomic::Ordering::Relaxed;

use pennon_cache::Admission;
use pennon_core::{PageRatios, TableState, Version};
use pennon_index::RowIndex;

use super::{SharedRowIndex, Table, TableRegistry};

/// A table is measured once its rows or its files could take this much. The limit does not follow the
/// cache's size, since thousands of tables that each take little of it can together overfill it.
const MIN_MEASURED_BYTES: u64 = 1 << 20;
/// The bytes that the cache takes for a row of two integers and its key.
const NARROW_ROW_BYTES: u64 = 40;
/// A table is measured again once its files have changed by this share, as a divisor.
const CHANGE_DIVISOR: u64 = 8;
/// The rows that are tried, at equal intervals of the files' bytes. Few may be on this node.
const CANDIDATE_COUNT: u64 = 1024;
const MIN_SAMPLE_COUNT: usize = 8;
const MAX_SAMPLE_COUNT: usize = 64;
/// A lower ratio is within the error of the samples.
const MIN_ROW_RATIO: f32 = 1.25;
/// The cache stores the length of each record.
const RECORD_OVERHEAD_BYTES: usize = 4;
/// A key's entries in a run and in a directory.
const INTEGER_KEY_BYTES: f32 = 15.0;
const HASHED_KEY_BYTES: f32 = 23.0;

#[derive(Default)]
pub(super) struct MeasuredRatios {
    ratios: PageRatios,
    /// The size of the files when `ratios.rows` was measured.
    file_bytes: u64,
    /// The version that `ratios` are of, and whether they count key pages.
    inputs: Option<(Version, bool)>,
}

impl Table {
    pub(crate) fn get_page_ratios(&self) -> PageRatios {
        self.page_ratios.lock().ratios
    }
}

impl TableRegistry {
    /// Call it about once a second for a table that changes or is read.
    pub(super) async fn measure_page_ratios(&self, table: &Table, index: &SharedRowIndex) {
        // Any other node would find too few rows, and try again every second.
        if !table.is_warm.load(Relaxed) {
            return;
        }
        let has_key_pages = table.keys.get_maintained_slices().is_some()
            || table.has_used_keys() && index.read(RowIndex::is_paging_keys).await;
        let inputs = Some((table.get_version(), has_key_pages));
        if table.page_ratios.lock().inputs == inputs {
            return;
        }
        let head = table.get_head();
        let fragments = head.fragments.values().map(|state| &state.fragment);
        let (file_bytes, row_count) = fragments.fold((0, 0), |(size_bytes, row_count), it| {
            (size_bytes + it.get_size_bytes(), row_count + u64::from(it.physical_row_count))
        });
        let size_bytes = file_bytes.max(row_count * NARROW_ROW_BYTES);
        if size_bytes <= MIN_MEASURED_BYTES {
            *table.page_ratios.lock() = MeasuredRatios { inputs, ..Default::default() };
            return;
        }
        let schemas = table.get_schema(&head.definition).ok().filter(|_| has_key_pages);
        let key_bytes = match schemas.as_ref().and_then(|it| it.lance.get_primary_key_field()) {
            None => 0.0,
            Some(field) if field.data_type().is_integer() => INTEGER_KEY_BYTES,
            Some(_) => HASHED_KEY_BYTES,
        };
        let key_count = index.read(RowIndex::count_listed_keys).await;
        table.page_ratios.lock().ratios.keys =
            key_bytes * key_count as f32 / file_bytes.max(1) as f32;
        let measured_bytes = table.page_ratios.lock().file_bytes;
        if file_bytes.abs_diff(measured_bytes) > measured_bytes / CHANGE_DIVISOR {
            let Some(ratio) = self.sample_row_ratio(table, &head, file_bytes).await else { return };
            let mut measured = table.page_ratios.lock();
            measured.ratios.rows = if ratio < MIN_ROW_RATIO { 1.0 } else { ratio };
            measured.file_bytes = file_bytes;
        }
        table.page_ratios.lock().inputs = inputs;
    }

    /// `None` if too few rows are cached.
    async fn sample_row_ratio(
        &self,
        table: &Table,
        head: &TableState,
        file_bytes: u64,
    ) -> Option<f32> {
        let source = table.get_row_source(&head.definition).ok()?;
        let rows = Vec::from_iter(head.sample_rows(file_bytes as f64 / CANDIDATE_COUNT as f64));
        // The rows of a fragment share the hash of its pages.
        let references = (rows.chunk_by(|left, right| left.0.id == right.0.id))
            .flat_map(|rows| source.reference_rows(rows[0].0, rows.iter().map(|row| row.1)));
        let mut references: Vec<_> = references.collect();
        references.retain(|it| it.get_addresses().iter().all(|it| self.pages.cache.contains(it.0)));
        let step = references.len().div_ceil(MAX_SAMPLE_COUNT).max(1);
        let references: Vec<_> = references.into_iter().step_by(step).collect();
        let rows = self.pages.read_cached_rows(&references, Admission::Scan).await;
        let ratios = references.iter().zip(rows).filter_map(|(reference, row)| {
            let fragment = &reference.fragment;
            let size_bytes = (row?.len() + RECORD_OVERHEAD_BYTES) as f32;
            Some(size_bytes * fragment.physical_row_count as f32 / fragment.get_size_bytes() as f32)
        });
        let ratios: Vec<_> = ratios.collect();
        (ratios.len() >= MIN_SAMPLE_COUNT).then(|| ratios.iter().sum::<f32>() / ratios.len() as f32)
    }
}
