//! Reads rows through the cache.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryFutureExt, stream, stream::FuturesUnordered};
use pennon_cache::{Admission, ExtentKey, Lookup};
use pennon_core::{Fragment, Result, TableId, ensure};
use pennon_index::{Location, RowLocator};
use pennon_lance::WHOLE_FILE_BYTES;
use pennon_store::Priority;

use super::{
    FragmentPages, LoadUnit, PageStore, RecordAddress, RowBuffer, Schemas,
    assembly::RowAssembly,
    row_extent::{RowExtent, estimate_row_bytes},
    row_load::LoadPlan,
};

/// The extents of one source that one call loads at a time.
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
    pub const TRIAL: Self = Self { priority: Priority::Demand, admission: Admission::Trial };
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
    /// The pages of whole rows of this schema. See [`Self::list_groups`] for those that are read.
    pub fn get_pages(&self, fragment: &Arc<Fragment>) -> FragmentPages {
        FragmentPages::new(self.table_id, self.schemas.summary.layout_hash, fragment.clone())
    }

    pub fn reference_rows(
        &self,
        fragment: &Arc<Fragment>,
        offsets: impl Iterator<Item = u32>,
    ) -> Vec<RowReference> {
        let pages = self.get_pages(fragment);
        offsets.map(|offset| self.find_records(RowReference::new(&pages, offset))).collect()
    }

    /// `locator` must have the schema of this source.
    pub fn reference_location(&self, locator: &RowLocator, location: Location) -> RowReference {
        let row = RowReference {
            address: locator.get_record_address(location),
            fragment: locator.get_fragment(location).clone(),
            offset: location.offset,
            records: None,
        };
        if locator.is_assembled(location) { self.find_records(row) } else { row }
    }

    fn find_records(&self, mut row: RowReference) -> RowReference {
        if let Some(assembly) = self.schemas.find_assembly(&row.fragment.files) {
            let addresses: Vec<_> =
                assembly.iter_addresses(self.table_id, &row.fragment, row.offset).collect();
            (row.address, row.records) = (addresses[0], Some(Box::new((assembly, addresses))));
        }
        row
    }
}

/// A row's position in the cache and in the store. It needs no lock on an index.
#[derive(Clone)]
pub struct RowReference {
    /// Of its first record.
    pub(super) address: RecordAddress,
    pub fragment: Arc<Fragment>,
    pub offset: u32,
    /// The records of a row that is assembled.
    pub(super) records: Option<Box<(Arc<RowAssembly>, Vec<RecordAddress>)>>,
}

impl RowReference {
    pub(super) fn new(pages: &FragmentPages, offset: u32) -> Self {
        let address = pages.layout.get_record_address(offset);
        Self { address, fragment: pages.fragment.clone(), offset, records: None }
    }

    pub fn get_addresses(&self) -> &[RecordAddress] {
        self.records.as_ref().map_or(std::slice::from_ref(&self.address), |records| &records.1)
    }
}

/// The rows of one extent that a request lacks.
struct MissingRows {
    pages: FragmentPages,
    extent: RowExtent,
    positions: Vec<usize>,
}

/// The number of leading `references` that are read at a time, and their estimated size.
pub fn measure_chunk<'a>(references: impl IntoIterator<Item = &'a RowReference>) -> (usize, usize) {
    let (mut row_count, mut size_bytes) = (0, 0);
    let mut references = references.into_iter().take(MAX_CHUNK_ROW_COUNT);
    while size_bytes < CHUNK_BYTES
        && let Some(row) = references.next()
    {
        size_bytes += estimate_row_bytes(&row.fragment);
        row_count += 1;
    }
    (row_count, size_bytes)
}

/// `rows` has an entry for each address of each of `references`.
pub(super) fn assemble_rows(
    references: &[RowReference],
    rows: Vec<Option<Bytes>>,
) -> Vec<Option<Bytes>> {
    if references.iter().all(|row| row.records.is_none()) {
        return rows;
    }
    let mut records = rows.into_iter();
    let read_row = |row: &RowReference| {
        let Some((assembly, addresses)) = row.records.as_deref() else {
            return records.next()?;
        };
        let row_records: Vec<_> = records.by_ref().take(addresses.len()).flatten().collect();
        // The load of a row reports a record that is malformed.
        (row_records.len() == addresses.len()).then(|| assembly.assemble_row(&row_records).ok())?
    };
    references.iter().map(read_row).collect()
}

impl PageStore {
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
            if !buffer.reserve_chunk(start, 2 * size_bytes).await? {
                start = 0;
                continue;
            }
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
        let addresses: Vec<_> =
            references.iter().flat_map(RowReference::get_addresses).copied().collect();
        let mut rows = self.cache.read_admitted_records(&addresses, admission).await;
        // A pruned row is an empty record.
        rows.iter_mut().for_each(|row| drop(row.take_if(|row| row.is_empty())));
        assemble_rows(references, rows)
    }

    /// The rows that are in neither tier. It reads none.
    pub(crate) fn list_missing_rows<'a>(
        &self,
        references: &'a [RowReference],
    ) -> Vec<&'a RowReference> {
        let is_missing = |&(key, index): &RecordAddress| {
            !self.cache.contains(key) && self.cache.get_record(key, index) == Lookup::Miss
        };
        references.iter().filter(|row| row.get_addresses().iter().any(is_missing)).collect()
    }

    /// Caches the rows of `references`, and holds none of them.
    pub(crate) async fn cache_rows(
        self: &Arc<Self>,
        source: &RowSource,
        mut references: Vec<RowReference>,
        options: LoadOptions,
        unit: LoadUnit,
    ) -> Result<()> {
        let grouped_rows = source.group_rows(references.iter().enumerate());
        references.retain(|row| row.records.is_none());
        references.sort_unstable_by_key(|row| (row.fragment.id, row.offset));
        references.dedup_by_key(|row| row.address);
        let mut loads = FuturesUnordered::new();
        for (source, records) in grouped_rows.iter().flat_map(|rows| &rows.groups) {
            loads.push(self.cache_group(source, records, options, unit));
        }
        for rows in references.chunk_by(|left, right| left.fragment.id == right.fragment.id) {
            if unit == LoadUnit::SmallTableRows
                && rows[0].fragment.get_size_bytes() <= WHOLE_FILE_BYTES
            {
                loads.push(self.cache_small_fragment_rows(source, rows).boxed());
                continue;
            }
            for rows in rows.chunk_by(|left, right| left.address.0 == right.address.0) {
                let LoadPlan::Extent(permit) = self.plan_load(source, &rows[0], rows.len(), unit)
                else {
                    let load_row = |row| self.load_row(source, row, options).map_ok(drop).boxed();
                    loads.extend(rows.iter().map(load_row));
                    continue;
                };
                let pages = source.get_pages(&rows[0].fragment);
                let index = pages.layout.get_extent_index(rows[0].offset);
                // In probation, it would be evicted by the next loads and not by idle extents.
                let options = match unit {
                    LoadUnit::RowOrExtent => {
                        LoadOptions { admission: Admission::Protected, ..options }
                    }
                    _ => options,
                };
                loads.push(Box::pin(async move {
                    let _permit = permit;
                    self.load_row_extent(source, &pages, index, options).await.map(drop)
                }));
            }
        }
        while loads.next().await.transpose()?.is_some() {}
        Ok(())
    }

    /// Stores the rows that `buffer` lacks, from a peer or the store.
    pub(crate) async fn load_missing_rows(
        self: &Arc<Self>,
        source: &RowSource,
        references: &[RowReference],
        buffer: &mut RowBuffer,
        options: LoadOptions,
        unit: LoadUnit,
    ) -> Result<()> {
        if references.iter().any(|row| row.records.is_some()) {
            self.load_assembled_rows(source, references, buffer, options, unit).await?;
        }
        self.load_missing_records(
            &vec![source; references.len()],
            references,
            buffer,
            options,
            unit,
        )
        .await
    }

    /// As [`Self::load_missing_rows`], if no missing row is assembled. `sources` has that of each
    /// of `references`.
    pub(super) async fn load_missing_records(
        self: &Arc<Self>,
        sources: &[&RowSource],
        references: &[RowReference],
        buffer: &mut RowBuffer,
        options: LoadOptions,
        unit: LoadUnit,
    ) -> Result<()> {
        let concurrency = LOAD_CONCURRENCY
            * sources.chunk_by(|left, right| std::ptr::eq(*left, *right)).count().max(1);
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
        let mut permits = Vec::new();
        let (single_positions, extent_positions): (Vec<_>, Vec<_>) =
            positions_by_key.into_values().partition(|positions| {
                let (source, row) = (sources[positions[0]], &references[positions[0]]);
                let plan = self.plan_load(source, row, positions.len(), unit);
                let LoadPlan::Extent(permit) = plan else { return true };
                permits.extend(permit);
                false
            });
        let load_row = |position: usize| {
            let (pages, source, row) =
                (self.clone(), sources[position].clone(), references[position].clone());
            let load = async move { Ok((position, pages.load_row(&source, &row, options).await?)) };
            self.runtime.load_threads.run_until_dropped(load)
        };
        let mut rows =
            stream::iter(single_positions.concat()).map(load_row).buffer_unordered(concurrency);
        while let Some((position, row)) = buffer.wait_for_load(rows.next()).await.transpose()? {
            buffer.store_row(position, &row)?;
        }
        let describe_rows = |positions: Vec<usize>| {
            let first = &references[positions[0]];
            let pages = sources[positions[0]].get_pages(&first.fragment);
            let extent = RowExtent::from_index(&pages, pages.layout.get_extent_index(first.offset));
            MissingRows { pages, extent, positions }
        };
        let mut queue: Vec<_> = extent_positions.into_iter().map(describe_rows).collect();
        let mut loads = FuturesUnordered::new();
        loop {
            while loads.len() < concurrency
                && let Some(rows) = queue.pop()
            {
                let source = sources[rows.positions[0]];
                loads.push(async move {
                    let load = self.load_extent(source, &rows.pages, rows.extent.clone(), options);
                    load.await.map(|extent| (rows, extent))
                });
            }
            let Some(load) = buffer.wait_for_load(loads.next()).await else { return Ok(()) };
            let (MissingRows { pages, extent, positions }, rows) = load?;
            self.add_loaded_part(sources[positions[0]], &pages, &extent, &rows).await;
            let mut absent_positions = Vec::new();
            for position in positions {
                match rows.get_record(references[position].offset - extent.offsets.start) {
                    Some(row) if !row.is_empty() => buffer.store_row(position, &row)?,
                    _ => absent_positions.push(position),
                }
            }
            // The extent is split or pruned.
            let fragment_id = pages.fragment.id;
            ensure!(
                absent_positions.is_empty() || extent.offsets.len() > 1,
                Internal,
                "fragment {fragment_id} has no row {}",
                extent.offsets.start
            );
            let get_part = |position: &usize| extent.get_part(references[*position].offset);
            absent_positions.sort_unstable_by_key(|position| references[*position].offset);
            let parts = absent_positions
                .chunk_by(|left, right| get_part(left).offsets == get_part(right).offsets);
            queue.extend(parts.map(|positions| MissingRows {
                pages: pages.clone(),
                extent: get_part(&positions[0]),
                positions: positions.to_vec(),
            }));
        }
    }
}
