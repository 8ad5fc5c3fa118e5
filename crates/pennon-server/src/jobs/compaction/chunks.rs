//! Reads the rows of a merge in chunks of bounded decoded size. A file's size says little about that
//! size, since rows may be compressed a thousandfold.

use std::collections::BTreeMap;

use arrow::array::RecordBatch;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use pennon_core::{ErrorKind, FragmentState, Result, RowId, TableState, Version};
use pennon_store::Priority;

use super::Compactor;
use crate::{
    runtime::{MemoryClass, Reservation},
    tables::Table,
};

/// The rows that are decoded and encoded at a time.
const CHUNK_BYTES: usize = 2 << 20;
/// A chunk is held as rows, as Arrow arrays and as encoded pages.
const CHUNK_COPY_COUNT: usize = 3;
const FIRST_CHUNK_ROW_COUNT: usize = 16;
const MAX_CHUNK_ROW_COUNT: usize = 8192;
const CHUNK_GROWTH_FACTOR: usize = 8;
/// The pages that the encoder has not flushed, and the parts of the upload that are in flight.
const MAX_OUTPUT_BUFFER_BYTES: usize = 56 << 20;
/// A [`SourceRow`], and its row id and lineage in the output.
const ROW_METADATA_BYTES: usize = 64;
/// The sources that are read at a time. It matters only when their rows are not in RAM.
const READ_CONCURRENCY: usize = 32;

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
    table: &'a Table,
    state: &'a TableState,
    sources: &'a [FragmentState],
    memory: Reservation,
    row_count: usize,
    chunk_row_count: usize,
    decoded_bytes: usize,
}

impl<'a> ChunkReader<'a> {
    /// Waits for the memory of a merge whose rows are as large as `estimated_bytes` says.
    pub async fn open(
        compactor: &'a Compactor,
        table: &'a Table,
        state: &'a TableState,
        sources: &'a [FragmentState],
        estimated_bytes: usize,
    ) -> Result<Self> {
        let mut reader = Self {
            compactor,
            table,
            state,
            sources,
            memory: compactor.runtime.memory.create_empty_reservation(MemoryClass::Request),
            row_count: sources.iter().map(|source| source.get_live_row_count() as usize).sum(),
            chunk_row_count: FIRST_CHUNK_ROW_COUNT,
            decoded_bytes: 0,
        };
        reader.reserve_memory(estimated_bytes, estimated_bytes.min(CHUNK_BYTES)).await?;
        Ok(reader)
    }

    /// Removes at least one row from the start of `rows`, unless it is empty, and returns them.
    pub async fn read_chunk(&mut self, rows: &mut &[SourceRow]) -> Result<Option<RecordBatch>> {
        if rows.is_empty() {
            return Ok(None);
        }
        let mut values = loop {
            let chunk = &rows[..self.chunk_row_count.min(rows.len())];
            match self.read_rows(chunk).await {
                Err(error) if error.kind == ErrorKind::LimitExceeded && chunk.len() > 1 => {
                    self.chunk_row_count = chunk.len().div_ceil(CHUNK_GROWTH_FACTOR);
                }
                values => break values?,
            }
        };
        let codec = &self.table.get_schema(&self.state.definition)?.codec;
        let (row_count, size_bytes) = codec.measure_leading_rows(&values, CHUNK_BYTES);
        values.truncate(row_count);
        *rows = &rows[row_count..];
        let max_row_count = MAX_CHUNK_ROW_COUNT.min(CHUNK_GROWTH_FACTOR * self.chunk_row_count);
        self.chunk_row_count =
            (CHUNK_BYTES * row_count / size_bytes.max(1)).clamp(1, max_row_count);
        self.decoded_bytes += size_bytes;
        self.reserve_memory(self.decoded_bytes, size_bytes).await?;
        codec.decode_rows(&values).map(Some)
    }

    async fn reserve_memory(&mut self, output_bytes: usize, chunk_bytes: usize) -> Result<()> {
        // The other half is for the reads, and for writes.
        let max_bytes = self.compactor.runtime.memory.get_max_bytes(MemoryClass::Request) / 2;
        let size_bytes = self.row_count * ROW_METADATA_BYTES
            + output_bytes.min(MAX_OUTPUT_BUFFER_BYTES)
            + CHUNK_COPY_COUNT * chunk_bytes;
        self.memory.resize(size_bytes.min(max_bytes).max(self.memory.get_size_bytes())).await
    }

    async fn read_rows(&self, rows: &[SourceRow]) -> Result<Vec<Bytes>> {
        let mut positions_by_source = BTreeMap::<u32, Vec<usize>>::new();
        for (position, row) in rows.iter().enumerate() {
            positions_by_source.entry(row.source_index).or_default().push(position);
        }
        let mut reads = stream::iter(positions_by_source)
            .map(|(source_index, positions)| async move {
                let fragment = &self.sources[source_index as usize].fragment;
                let offsets: Vec<u32> =
                    positions.iter().map(|&position| rows[position].offset).collect();
                let values = self.compactor.tables.read_rows(
                    self.table,
                    &self.state.definition,
                    fragment,
                    &offsets,
                    Priority::Maintenance,
                );
                values.await.map(|values| positions.into_iter().zip(values))
            })
            .buffer_unordered(READ_CONCURRENCY);
        let (mut values, mut size_bytes) = (vec![Bytes::new(); rows.len()], 0);
        while let Some(source_values) = reads.try_next().await? {
            for (position, value) in source_values {
                size_bytes += value.len();
                values[position] = value;
            }
            pennon_core::ensure!(
                size_bytes <= CHUNK_GROWTH_FACTOR * CHUNK_BYTES || rows.len() == 1,
                LimitExceeded,
                "a chunk of {} rows has over {size_bytes} bytes",
                rows.len()
            );
        }
        Ok(values)
    }
}
