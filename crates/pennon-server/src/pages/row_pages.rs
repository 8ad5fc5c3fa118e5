//! Reads rows through the cache.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use pennon_cache::{Admission, Extent, ExtentKey};
use pennon_core::{Fragment, Result, TableId, error};
use pennon_store::Priority;

use super::{
    FragmentPages, PageStore, RecordAddress, RowBuffer, Schemas,
    row_extent::{RowExtent, estimate_row_bytes},
};
use crate::runtime::MemoryClass;

/// The extents that one call loads at a time.
const LOAD_CONCURRENCY: usize = 32;
/// The whole rows that one call reads from the cache at a time, by their size in the files.
const CHUNK_BYTES: usize = 2 << 20;
/// A compressed row can be much larger than its estimate.
const MAX_CHUNK_ROW_COUNT: usize = 256;

#[derive(Clone, Copy)]
pub struct LoadOptions {
    pub priority: Priority,
    pub admission: Admission,
}

impl LoadOptions {
    pub const DEMAND: Self = Self { priority: Priority::Demand, admission: Admission::Normal };
    pub const SCAN: Self = Self { priority: Priority::Demand, admission: Admission::Scan };
    pub const PREFETCH: Self = Self { priority: Priority::Prefetch, admission: Admission::Normal };
}

/// What, beside a fragment, determines the values of its rows.
#[derive(Clone)]
pub struct RowSource {
    pub table_id: TableId,
    pub schemas: Arc<Schemas>,
}

impl RowSource {
    pub fn get_pages(&self, fragment: &Arc<Fragment>) -> FragmentPages {
        FragmentPages::new(self.table_id, self.schemas.definition.schema_hash, fragment.clone())
    }

    pub fn reference_rows(
        &self,
        fragment: &Arc<Fragment>,
        offsets: impl Iterator<Item = u32>,
    ) -> Vec<RowReference> {
        let layout = self.get_pages(fragment).layout;
        let reference_row = |offset| RowReference {
            address: layout.get_record_address(offset),
            fragment: fragment.clone(),
            offset,
        };
        offsets.map(reference_row).collect()
    }
}

/// A row's position in the cache and in the store. It needs no lock on an index.
pub struct RowReference {
    pub address: RecordAddress,
    pub fragment: Arc<Fragment>,
    pub offset: u32,
}

/// The rows of one extent that a request lacks.
struct MissingRows {
    pages: FragmentPages,
    extent: RowExtent,
    positions: Vec<usize>,
}

/// The number of leading `references` that are read at a time, and their estimated size.
pub fn measure_chunk(references: &[RowReference]) -> (usize, usize) {
    let (mut row_count, mut size_bytes) = (0, 0);
    while row_count < references.len().min(MAX_CHUNK_ROW_COUNT) && size_bytes < CHUNK_BYTES {
        size_bytes += estimate_row_bytes(&references[row_count].fragment);
        row_count += 1;
    }
    (row_count, size_bytes)
}

impl PageStore {
    /// Reads rows from RAM, the disk, a peer or the store. Their memory is reserved until the first
    /// row is dropped. It fails with `LimitExceeded` if they are larger than a fetch's reply may be.
    pub(crate) async fn load_rows(
        self: &Arc<Self>,
        source: &RowSource,
        references: &[RowReference],
        options: LoadOptions,
    ) -> Result<Vec<Bytes>> {
        let class = match options.priority {
            Priority::Demand => MemoryClass::Reply,
            Priority::Prefetch | Priority::Maintenance => MemoryClass::MergeRows,
        };
        let mut buffer = RowBuffer::new(&self.runtime.memory, class, references.len(), None);
        self.copy_cached_rows(references, &mut buffer, options.admission).await?;
        self.load_missing_rows(source, references, &mut buffer, options).await?;
        let (mut rows, reservation) = buffer.finish();
        if let Some(row) = rows.first_mut() {
            *row = reservation.attach(std::mem::take(row));
        }
        Ok(rows)
    }

    /// Stores the rows that are in RAM or on the disk.
    pub(crate) async fn copy_cached_rows(
        &self,
        references: &[RowReference],
        buffer: &mut RowBuffer,
        admission: Admission,
    ) -> Result<()> {
        let mut start = 0;
        while start < references.len() {
            let (row_count, size_bytes) = measure_chunk(&references[start..]);
            // The disk's buffers and the copies.
            buffer.reserve_bytes(2 * size_bytes).await?;
            let rows = self.read_cached_rows(&references[start..][..row_count], admission).await;
            buffer.store_rows(start, rows)?;
            start += row_count;
        }
        Ok(())
    }

    /// The result may refer to cache memory, so do not hold it for long.
    pub(crate) async fn read_cached_rows(
        &self,
        references: &[RowReference],
        admission: Admission,
    ) -> Vec<Option<Bytes>> {
        let addresses: Vec<_> = references.iter().map(|reference| reference.address).collect();
        self.cache.read_admitted_records(&addresses, admission).await
    }

    /// Stores the rows that `buffer` lacks, from a peer or the store.
    pub(crate) async fn load_missing_rows(
        self: &Arc<Self>,
        source: &RowSource,
        references: &[RowReference],
        buffer: &mut RowBuffer,
        options: LoadOptions,
    ) -> Result<()> {
        let mut positions_by_key = BTreeMap::<ExtentKey, Vec<usize>>::new();
        let mut missing_bytes = 0;
        for position in buffer.list_missing_positions() {
            positions_by_key.entry(references[position].address.0).or_default().push(position);
            missing_bytes += estimate_row_bytes(&references[position].fragment);
        }
        // The buffer grows further without waiting.
        buffer
            .reserve_bytes(if buffer.has_projection() { 0 } else { missing_bytes.min(CHUNK_BYTES) })
            .await?;
        let describe_rows = |positions: Vec<usize>| {
            let first = &references[positions[0]];
            let pages = source.get_pages(&first.fragment);
            let extent = RowExtent::from_index(&pages, pages.layout.get_extent_index(first.offset));
            MissingRows { pages, extent, positions }
        };
        let mut queue: Vec<_> = positions_by_key.into_values().map(describe_rows).collect();
        let mut loads = FuturesUnordered::new();
        loop {
            while loads.len() < LOAD_CONCURRENCY
                && let Some(rows) = queue.pop()
            {
                loads.push(self.load_missing_extent(source, references, rows, options));
            }
            let Some(load) = loads.next().await else { return Ok(()) };
            let (MissingRows { pages, extent, mut positions }, rows) = load?;
            if rows.get_record_count() == 0 && extent.offsets.len() > 1 {
                let get_part = |position: &usize| extent.get_part(references[*position].offset);
                positions.sort_unstable_by_key(|position| references[*position].offset);
                let parts = positions
                    .chunk_by(|left, right| get_part(left).offsets == get_part(right).offsets);
                queue.extend(parts.map(|positions| MissingRows {
                    pages: pages.clone(),
                    extent: get_part(&positions[0]),
                    positions: positions.to_vec(),
                }));
                continue;
            }
            for position in positions {
                let offset = references[position].offset;
                let row = rows.get_record(offset - extent.offsets.start).ok_or_else(|| {
                    error!(Internal, "fragment {} has no row {offset}", pages.fragment.id)
                })?;
                buffer.store_row(position, &row)?;
            }
        }
    }

    /// Also returns which extent it loaded: a row that only old versions read may have its own.
    async fn load_missing_extent(
        self: &Arc<Self>,
        source: &RowSource,
        references: &[RowReference],
        missing_rows: MissingRows,
        options: LoadOptions,
    ) -> Result<(MissingRows, Extent)> {
        let MissingRows { pages, extent, positions } = &missing_rows;
        let RowReference { address: (row_key, _), offset, .. } = references[positions[0]];
        let extent_index = pages.layout.get_extent_index(offset);
        let fragment_key = pages.layout.get_extent_key(extent_index);
        if row_key != fragment_key && !self.cache.contains(fragment_key) {
            let replicas = self.list_extent_replicas(source.table_id, pages, extent_index);
            if let Some(rows) = self.cluster.peers.find_extent(&replicas, row_key).await {
                self.cache.insert(row_key, rows.clone(), options.admission);
                let extent = RowExtent::new(row_key, offset..offset + 1);
                return Ok((MissingRows { extent, ..missing_rows }, rows));
            }
        }
        let rows = self.load_extent(source, pages, extent.clone(), options).await?;
        Ok((missing_rows, rows))
    }
}
