//! Reads the rows of a merge in chunks of bounded decoded size. A file's size says little about that
//! size, since rows may be compressed a thousandfold.

use std::sync::Arc;

use arrow::array::RecordBatch;
use bytes::Bytes;
use pennon_cache::Admission;
use pennon_core::{FragmentState, Result, RowId, TableState, Version};

use super::{Compactor, store_rows::StoreRows};
use crate::{
    pages::RowSource,
    runtime::{MemoryClass, Reservation},
    tables::Table,
};

/// The rows that are decoded and encoded at a time.
pub const CHUNK_BYTES: usize = 2 << 20;
/// A chunk is held as rows, as Arrow arrays and as encoded pages.
const CHUNK_COPY_COUNT: usize = 3;
/// The reads of a merge grow from this size, as long as their rows are small.
const FIRST_READ_ROW_COUNT: usize = 16;
const MAX_CHUNK_ROW_COUNT: usize = 8192;
const READ_GROWTH_FACTOR: usize = 8;
/// The pages that the encoder has not flushed, and the parts of the upload that are in flight.
const MAX_OUTPUT_BUFFER_BYTES: usize = 56 << 20;
/// A [`SourceRow`], and its row id and lineage in the output.
const ROW_METADATA_BYTES: usize = 64;
/// One merge holds at most this share of the pool, as a divisor, so that the large ones leave room
/// for the merges of small commits.
const POOL_DIVISOR: usize = 3;

pub struct SourceRow {
    pub row_id: RowId,
    pub source_index: u32,
    pub offset: u32,
    pub created_at: Version,
    pub last_updated_at: Version,
}

/// Holds the memory of one merge.
pub struct ChunkReader<'a> {
    compactor: &'a Compactor,
    table: &'a Arc<Table>,
    source: RowSource,
    fragments: &'a [FragmentState],
    store_rows: StoreRows<'a>,
    memory: Reservation,
    row_count: usize,
    read_row_count: usize,
    estimated_bytes: usize,
    decoded_bytes: usize,
}

impl<'a> ChunkReader<'a> {
    /// Waits for the memory of a merge whose rows are as large as `estimated_bytes` says.
    pub async fn open(
        compactor: &'a Compactor,
        table: &'a Arc<Table>,
        state: &TableState,
        sources: &'a [FragmentState],
        estimated_bytes: usize,
    ) -> Result<Self> {
        let source =
            RowSource { table_id: table.get_id(), schemas: table.get_schema(&state.definition)? };
        let max_bytes = compactor.runtime.memory.get_max_bytes(MemoryClass::Merge) / POOL_DIVISOR;
        let mut reader = Self {
            compactor,
            table,
            fragments: sources,
            store_rows: StoreRows::new(&compactor.pages, source.clone(), sources, max_bytes / 2),
            source,
            memory: compactor.runtime.memory.create_empty_reservation(MemoryClass::Merge),
            row_count: sources.iter().map(|source| source.get_live_row_count() as usize).sum(),
            read_row_count: FIRST_READ_ROW_COUNT,
            estimated_bytes,
            decoded_bytes: 0,
        };
        let size_bytes = reader.compute_required_bytes(estimated_bytes.min(CHUNK_BYTES));
        reader.memory.resize(size_bytes).await?;
        Ok(reader)
    }

    /// Removes at least one row from the start of `rows`, unless it is empty, and returns them.
    pub async fn read_chunk(&mut self, rows: &mut &[SourceRow]) -> Result<Option<RecordBatch>> {
        if rows.is_empty() {
            return Ok(None);
        }
        let (mut values, mut chunk_bytes) = (Vec::new(), 0);
        while chunk_bytes < CHUNK_BYTES && values.len() < MAX_CHUNK_ROW_COUNT && !rows.is_empty() {
            // A row beyond the end of the chunk would be read again.
            let fitting_count = match chunk_bytes {
                0 => rows.len(),
                _ => ((CHUNK_BYTES - chunk_bytes) * values.len()).div_ceil(chunk_bytes),
            };
            let row_count = self.read_row_count.min(fitting_count).min(rows.len());
            let read_values = self.read_leading_rows(&rows[..row_count], &mut values).await?;
            let (row_count, size_bytes) = self
                .source
                .schemas
                .codec
                .measure_leading_rows(&read_values, CHUNK_BYTES - chunk_bytes);
            values.extend(read_values.into_iter().take(row_count));
            *rows = &rows[row_count..];
            chunk_bytes += size_bytes;
            let max_row_count = MAX_CHUNK_ROW_COUNT.min(READ_GROWTH_FACTOR * self.read_row_count);
            self.read_row_count =
                (CHUNK_BYTES * row_count).div_ceil(size_bytes.max(1)).clamp(1, max_row_count);
        }
        self.decoded_bytes += chunk_bytes;
        let size_bytes = self.compute_required_bytes(chunk_bytes);
        if size_bytes > self.memory.get_size_bytes() && self.memory.try_resize(size_bytes).is_err()
        {
            detach_rows(&mut values);
            self.memory.resize(size_bytes).await?;
        }
        self.source.schemas.codec.decode_rows(&values).map(Some)
    }

    fn compute_required_bytes(&self, chunk_bytes: usize) -> usize {
        let size_bytes = self.row_count * ROW_METADATA_BYTES
            + self.decoded_bytes.max(self.estimated_bytes).min(MAX_OUTPUT_BUFFER_BYTES)
            + CHUNK_COPY_COUNT * chunk_bytes
            + self.store_rows.get_size_bytes();
        let max_bytes = self.compactor.runtime.memory.get_max_bytes(MemoryClass::Merge);
        size_bytes.min(max_bytes / POOL_DIVISOR)
    }

    /// Returns at least the first of `rows`. Before it waits for the store, it detaches `held_values`.
    async fn read_leading_rows(
        &mut self,
        rows: &[SourceRow],
        held_values: &mut [Bytes],
    ) -> Result<Vec<Bytes>> {
        let mut values = self.read_cached_rows(rows).await;
        if values.contains(&None) {
            // The pages of a source that was just compacted may not be built yet.
            drop(values);
            detach_rows(held_values);
            self.compactor.tables.wait_for_compacted_pages(self.table).await;
            values = self.read_cached_rows(rows).await;
        }
        if values.contains(&None) {
            values.iter_mut().flatten().for_each(|value| detach_rows(std::slice::from_mut(value)));
            self.store_rows.read_missing_rows(rows, &mut values).await?;
        }
        Ok(values.into_iter().map_while(|value| value).collect())
    }

    async fn read_cached_rows(&self, rows: &[SourceRow]) -> Vec<Option<Bytes>> {
        let reference_rows = |rows: &[SourceRow]| {
            let fragment = &self.fragments[rows[0].source_index as usize].fragment;
            self.source.reference_rows(fragment, rows.iter().map(|row| row.offset))
        };
        let runs = rows.chunk_by(|left, right| left.source_index == right.source_index);
        let references: Vec<_> = runs.flat_map(reference_rows).collect();
        self.compactor.pages.read_cached_rows(&references, Admission::Scan).await
    }
}

/// Copies `values`, which may keep segments of the cache from reuse.
fn detach_rows(values: &mut [Bytes]) {
    values.iter_mut().for_each(|value| *value = Bytes::copy_from_slice(value));
}
