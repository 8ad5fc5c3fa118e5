//! Caches the rows of a data file that a Lance client uploads, so that its commit causes no miss.
//!
//! The pages have the keys that they get once a manifest names the file. Clients choose file names,
//! so a file is decoded only after the store has confirmed its conditional creation.

use std::{ops::Range, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use pennon_cache::{Admission, Extent, ExtentKey};
use pennon_core::{DataFile, Fragment, Result, TableId, error};
use pennon_index::compute_extent_key;
use pennon_lance::{FileSource, read_file_definition, read_fragment_prefix};
use pennon_store::Priority;

use super::{
    MIN_CACHED_RUN_ROW_COUNT, PageStore, RowFill, RowSource, Schemas, row_extent::RowExtent,
};
use crate::runtime::MemoryClass;

/// The reply to an upload waits this long for its rows. A Lance client's timeout is 30 s.
const FILL_TIMEOUT: Duration = Duration::from_secs(15);
const FILL_CONCURRENCY: usize = 2;
/// The size of the records of a cached part.
const PART_RECORD_BYTES: usize = 64 << 10;
const PART_EXTENT_BYTES: u64 = Extent::TARGET_BYTES as u64;

/// One part of a multipart upload, which the cache holds until the upload is completed.
#[derive(Clone, Copy)]
pub struct UploadPart(u128);

pub enum UploadContents {
    Whole(Bytes),
    Parts(Vec<UploadPart>),
}

impl UploadPart {
    /// `part_id` is the store's, which differs for other contents.
    pub fn new(table_id: TableId, key: &str, upload_id: &str, index: usize, part_id: &str) -> Self {
        Self(
            compute_extent_key(
                table_id,
                &("upload part", table_id, key, upload_id, index, part_id),
            )
            .0,
        )
    }

    fn get_size_key(self) -> ExtentKey {
        ExtentKey(self.0)
    }

    fn get_extent_key(self, extent_index: u64) -> ExtentKey {
        compute_extent_key(
            self.get_size_key().get_owner(),
            &("upload extent", self.0, extent_index),
        )
    }
}

impl PageStore {
    pub async fn cache_upload_part(&self, part: UploadPart, data: Bytes) {
        let size = Extent::from_records(&[(data.len() as u64).to_le_bytes()]);
        self.cache.insert_with_backpressure(part.get_size_key(), size, Admission::Bulk).await;
        for (chunk, extent_index) in data.chunks(PART_EXTENT_BYTES as usize).zip(0..) {
            let extent = Extent::from_chunks(data.slice_ref(chunk), PART_RECORD_BYTES);
            let key = part.get_extent_key(extent_index);
            self.cache.insert_with_backpressure(key, extent, Admission::Bulk).await;
        }
    }

    /// Caches the rows of `file` on the table's replicas. It is best effort, and reads no store.
    pub async fn fill_uploaded_rows(
        self: &Arc<Self>,
        table_id: TableId,
        file: DataFile,
        contents: UploadContents,
    ) {
        let pages = self.clone();
        let fill = self.runtime.background.run(async move {
            let reader = Arc::new(UploadReader::open(pages.clone(), table_id, contents).await);
            if let Err(error) = pages.fill_file_rows(file, reader).await {
                metrics::counter!("pennon_failed_upload_fills_total").increment(1);
                tracing::debug!(%error, "cannot cache the rows of an uploaded file");
            }
            Ok(())
        });
        // The task continues after the timeout.
        tokio::time::timeout(FILL_TIMEOUT, fill).await.ok();
    }

    async fn fill_file_rows(
        self: &Arc<Self>,
        mut file: DataFile,
        reader: Arc<UploadReader>,
    ) -> Result<()> {
        let (definition, physical_row_count) = read_file_definition(&mut file, &*reader).await?;
        let source =
            RowSource { table_id: reader.table_id, schemas: Schemas::new(&definition)?.into() };
        let (id, row_ids, lineage, lance_metadata) = Default::default();
        let files = vec![file];
        let fragment = Fragment { id, physical_row_count, files, row_ids, lineage, lance_metadata };
        let pages = source.get_pages(&Arc::new(fragment));
        let (lance, codec, fragment) =
            (&source.schemas.lance, &source.schemas.codec, &pages.fragment);
        let fill_extent = |extent_index| {
            let (extent, reader) = (RowExtent::from_index(&pages, extent_index), reader.clone());
            async move {
                let (offsets, table_id) = (extent.offsets.clone(), reader.table_id);
                let max_bytes = extent.get_max_bytes().min(4 * Extent::TARGET_BYTES);
                let file_bytes = offsets.len() * super::estimate_row_bytes(fragment);
                let size_bytes = 2 * max_bytes.max(file_bytes);
                let pool @ (class, priority) = (MemoryClass::Load, Priority::Prefetch);
                let mut memory = self.reserve_load(class, size_bytes, priority).await?;
                let read = |files| {
                    read_fragment_prefix(lance, fragment, offsets.clone(), None, max_bytes, files)
                };
                let batch = self.read_within_memory(reader, &mut memory, pool, read);
                let rows = codec.encode_batch(&batch.await?)?;
                // An extent that must be split is left to its first read.
                if rows.get_row_count() == extent.offsets.len() {
                    let fill = RowFill::from_extent(
                        table_id,
                        extent.get_key(),
                        Extent::new(rows.data, rows.offsets),
                    );
                    self.fill_row_pages(fill, true, async {}).await;
                }
                Ok(())
            }
        };
        let extent_indexes = stream::iter(0..pages.count_extents()).map(Ok);
        extent_indexes.try_for_each_concurrent(FILL_CONCURRENCY, fill_extent).await?;
        if physical_row_count >= MIN_CACHED_RUN_ROW_COUNT {
            for run in source.list_key_runs(fragment) {
                let keys = self.decode_key_run(&source, &run, reader.clone()).await?;
                let fill = RowFill::from_extent(source.table_id, run.extent_key, keys);
                self.fill_row_pages(fill, true, async {}).await;
            }
        }
        Ok(())
    }
}

/// Dropping it removes the parts from the cache.
struct UploadReader {
    pages: Arc<PageStore>,
    table_id: TableId,
    whole_file: Option<Bytes>,
    /// Each with its range of the file, up to the first that this node lacks.
    parts: Vec<(UploadPart, Range<u64>)>,
}

impl UploadReader {
    async fn open(pages: Arc<PageStore>, table_id: TableId, contents: UploadContents) -> Self {
        let mut reader = Self { pages, table_id, whole_file: None, parts: Vec::new() };
        let parts = match contents {
            UploadContents::Whole(data) => {
                reader.whole_file = Some(data);
                return reader;
            }
            UploadContents::Parts(parts) => parts,
        };
        let addresses: Vec<_> = parts.iter().map(|part| (part.get_size_key(), 0)).collect();
        let sizes = reader.pages.cache.read_admitted_records(&addresses, Admission::Scan).await;
        let sizes = sizes.into_iter().map_while(|size| size?.first_chunk().copied());
        let mut end = 0;
        for (part, size_bytes) in parts.into_iter().zip(sizes.map(u64::from_le_bytes)) {
            reader.parts.push((part, end..end + size_bytes));
            end += size_bytes;
        }
        reader
    }
}

#[async_trait]
impl FileSource for UploadReader {
    fn get_table_id(&self) -> TableId {
        self.table_id
    }

    async fn read_range(&self, _: &DataFile, range: Range<u64>) -> Result<Bytes> {
        if let Some(data) = self.whole_file.as_ref().filter(|data| range.end <= data.len() as u64) {
            return Ok(data.slice(range.start as usize..range.end as usize));
        }
        let build_error = || error!(NotFound, "range {range:?} of the upload is not cached");
        let (mut addresses, mut slices, mut start) = (Vec::new(), Vec::new(), range.start);
        while start < range.end {
            let part_index = self.parts.partition_point(|part| part.1.end <= start);
            let (part, part_range) = self.parts.get(part_index).ok_or_else(build_error)?;
            let offset = start - part_range.start;
            let record_index = (offset % PART_EXTENT_BYTES) as usize / PART_RECORD_BYTES;
            let skipped_bytes = offset as usize % PART_RECORD_BYTES;
            let size_bytes = (range.end.min(part_range.end) - start)
                .min((PART_RECORD_BYTES - skipped_bytes) as u64);
            addresses.push((part.get_extent_key(offset / PART_EXTENT_BYTES), record_index as u32));
            slices.push(skipped_bytes..skipped_bytes + size_bytes as usize);
            start += size_bytes;
        }
        let records = self.pages.cache.read_admitted_records(&addresses, Admission::Scan).await;
        let mut data = Vec::with_capacity((range.end - range.start) as usize);
        for (record, slice) in records.iter().zip(slices) {
            let bytes = record.as_ref().and_then(|record| record.get(slice));
            data.extend_from_slice(bytes.ok_or_else(build_error)?);
        }
        Ok(data.into())
    }
}

impl Drop for UploadReader {
    fn drop(&mut self) {
        for (part, range) in &self.parts {
            let extent_indexes = 0..(range.end - range.start).div_ceil(PART_EXTENT_BYTES);
            let keys = extent_indexes.map(|extent_index| part.get_extent_key(extent_index));
            keys.chain([part.get_size_key()]).for_each(|key| self.pages.cache.remove(key));
        }
    }
}
