//! Reads the rows of a merge in chunks of bounded decoded size. A file's size says little about that
//! size, since rows may be compressed a thousandfold.

use std::{sync::Arc, time::Duration};

use arrow::array::RecordBatch;
use bytes::Bytes;
use pennon_cache::Admission;
use pennon_core::{FragmentState, Result, RowId, TableState, Version};
use pennon_store::Priority;

use super::{planner::MAX_OUTPUT_ROW_COUNT, row_ranges::MIN_CUT_ROW_COUNT, store_rows::StoreRows};
use crate::{
    pages::{LoadOptions, LoadUnit, RowReference, RowSource, Schemas},
    runtime::{MemoryBudget, MemoryClass, Reservation},
    tables::{Table, TableRegistry},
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
/// A [`SourceRow`], and its row id, lineage and key in the output.
const ROW_METADATA_BYTES: usize = 96;
/// One merge holds at most this share of the pool, as a divisor, so that the large ones leave room
/// for the merges of small commits.
const POOL_DIVISOR: usize = 3;
/// With a lower limit on its rows, a merge of upserted rows would be too small to be cut into ranges.
const MIN_ROW_LIMIT: u64 = 2 * MIN_CUT_ROW_COUNT as u64;
const PEER_BUILD_DELAY: Duration = Duration::from_millis(250);

/// The most rows that a merge joins, so that their metadata fits the pool of merges.
pub fn count_fitting_rows(budget: &MemoryBudget) -> u64 {
    let row_count = budget.get_max_bytes(MemoryClass::Merge) / ROW_METADATA_BYTES;
    (row_count as u64).clamp(MIN_ROW_LIMIT, MAX_OUTPUT_ROW_COUNT)
}

pub struct SourceRow {
    pub row_id: RowId,
    pub source_index: u32,
    pub offset: u32,
    pub created_at: Version,
    pub last_updated_at: Version,
}

/// Holds the memory of one merge.
pub struct ChunkReader<'a> {
    tables: &'a Arc<TableRegistry>,
    table: &'a Arc<Table>,
    source: RowSource,
    fragments: &'a [FragmentState],
    store_rows: StoreRows<'a>,
    memory: Reservation,
    row_count: usize,
    read_row_count: usize,
    estimated_bytes: usize,
    decoded_bytes: usize,
    has_waited_for_peers: bool,
}

impl<'a> ChunkReader<'a> {
    /// Waits for the memory of a merge whose rows are as large as `estimated_bytes` says.
    pub async fn open(
        tables: &'a Arc<TableRegistry>,
        table: &'a Arc<Table>,
        state: &TableState,
        sources: &'a [FragmentState],
        estimated_bytes: usize,
    ) -> Result<Self> {
        let source =
            RowSource { table_id: table.get_id(), schemas: table.get_schema(&state.definition)? };
        let max_bytes = tables.runtime.memory.get_max_bytes(MemoryClass::Merge) / POOL_DIVISOR;
        let mut reader = Self {
            tables,
            table,
            fragments: sources,
            store_rows: StoreRows::new(
                &tables.pages,
                &tables.runtime.memory,
                source.clone(),
                sources,
                max_bytes / 2,
            ),
            source,
            memory: tables.runtime.memory.create_empty_reservation(MemoryClass::Merge),
            row_count: sources.iter().map(|source| source.get_live_row_count() as usize).sum(),
            read_row_count: FIRST_READ_ROW_COUNT,
            estimated_bytes,
            decoded_bytes: 0,
            has_waited_for_peers: false,
        };
        let size_bytes = reader.compute_required_bytes(estimated_bytes.min(CHUNK_BYTES));
        reader.memory.resize(size_bytes).await?;
        Ok(reader)
    }

    pub fn get_schemas(&self) -> Arc<Schemas> {
        self.source.schemas.clone()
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
        let max_bytes = self.tables.runtime.memory.get_max_bytes(MemoryClass::Merge);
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
            self.tables.wait_for_compacted_pages(self.table).await;
            values = self.read_cached_rows(rows).await;
        }
        let shard_map = self.tables.cluster.find_shard_map(self.source.table_id);
        if values.contains(&None) && shard_map.is_some() && !self.has_waited_for_peers {
            // Other nodes may build those pages later than this one.
            self.has_waited_for_peers = true;
            drop(values);
            tokio::time::sleep(PEER_BUILD_DELAY).await;
            values = self.read_cached_rows(rows).await;
        }
        if values.contains(&None) && self.store_rows.is_wasteful() {
            drop(values);
            self.cache_missing_rows(rows).await;
            values = self.read_cached_rows(rows).await;
        }
        if values.contains(&None) {
            values.iter_mut().flatten().for_each(|value| detach_rows(std::slice::from_mut(value)));
            self.store_rows.read_missing_rows(rows, &mut values).await?;
        }
        Ok(values.into_iter().map_while(|value| value).collect())
    }

    /// Uses the cache as the buffer of sources that are read in random order.
    async fn cache_missing_rows(&self, rows: &[SourceRow]) {
        let (pages, references) = (&self.tables.pages, self.reference_rows(rows));
        let missing_rows = pages.list_missing_rows(&references).into_iter().cloned().collect();
        let options = LoadOptions { priority: Priority::Maintenance, admission: Admission::Bulk };
        if let Err(error) =
            pages.cache_rows(&self.source, missing_rows, options, LoadUnit::Extent).await
        {
            tracing::debug!(%error, "cannot cache the sources of a merge");
        }
    }

    async fn read_cached_rows(&self, rows: &[SourceRow]) -> Vec<Option<Bytes>> {
        let (pages, references) = (&self.tables.pages, self.reference_rows(rows));
        let mut values = pages.read_cached_rows(&references, Admission::Scan).await;
        if let Some(placement) = self.tables.cluster.find_shard_map(self.source.table_id) {
            pages
                .read_rows_from_peers(&placement, &references, &mut values, Priority::Maintenance)
                .await;
        }
        values
    }

    fn reference_rows(&self, rows: &[SourceRow]) -> Vec<RowReference> {
        let reference_rows = |rows: &[SourceRow]| {
            let fragment = &self.fragments[rows[0].source_index as usize].fragment;
            self.source.reference_rows(fragment, rows.iter().map(|row| row.offset))
        };
        let runs = rows.chunk_by(|left, right| left.source_index == right.source_index);
        runs.flat_map(reference_rows).collect()
    }
}

/// Copies `values`, which may keep segments of the cache from reuse.
fn detach_rows(values: &mut [Bytes]) {
    values.iter_mut().for_each(|value| *value = Bytes::copy_from_slice(value));
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_node::*;

    const ROW_COUNT: u32 = 6000;

    /// Reads the rows of an uncached fragment in the order of `offsets`.
    async fn read_cold_rows(offsets: Vec<u32>) -> TestNode {
        let texts = generate_texts(ROW_COUNT as usize, 4000);
        let node = TestNode::start(&texts).await;
        let table = node.tables.get_table(TABLE_ID).unwrap();
        let state = table.get_head();
        let sources: Vec<_> = state.fragments.values().cloned().collect();
        let build_row = |&offset: &u32| SourceRow {
            row_id: RowId(offset.into()),
            source_index: 0,
            offset,
            created_at: Version::FIRST,
            last_updated_at: Version::FIRST,
        };
        let rows: Vec<_> = offsets.iter().map(build_row).collect();
        let mut reader =
            ChunkReader::open(&node.tables, &table, &state, &sources, 0).await.unwrap();
        let (mut remaining_rows, mut keys) = (&rows[..], offsets.into_iter().map(i64::from));
        while let Some(batch) = reader.read_chunk(&mut remaining_rows).await.unwrap() {
            check_rows(&batch, &texts, keys.by_ref().take(batch.num_rows()));
        }
        assert_eq!(keys.next(), None);
        drop(reader);
        node
    }

    #[tokio::test]
    async fn cold_merge_in_file_order_caches_no_row() {
        let node = read_cold_rows((0..ROW_COUNT).collect()).await;
        assert!(!node.fragment_pages.iter_extent_keys().any(|key| node.pages.cache.contains(key)));
    }

    #[tokio::test]
    async fn cold_merge_in_random_order_reads_each_extent_about_once() {
        let node =
            read_cold_rows((0..ROW_COUNT).map(|index| index * 2287 % ROW_COUNT).collect()).await;
        let read_count = node.count_store_reads();
        assert!(read_count < 4 * u64::from(node.fragment_pages.count_extents()), "{read_count}");
    }
}
