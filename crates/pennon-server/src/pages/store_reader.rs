//! Decodes rows from the store, reading each byte about once.

use std::{ops::Range, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use pennon_cache::{Admission, Extent};
use pennon_core::{DataFile, Fragment, Result, TableId, TableInfo};
use pennon_lance::FileSource;
use pennon_store::Priority;

use super::{PageStore, RowSource, StoredFile};

/// Reads up to this size are cached, because every extent of a file repeats those of its metadata.
const MAX_CACHED_READ_BYTES: u64 = 64 << 10;

impl PageStore {
    /// For one read of the rows at `offsets`.
    pub(crate) async fn open_range_reader(
        self: &Arc<Self>,
        source: &RowSource,
        fragment: &Fragment,
        offsets: &Range<u32>,
        priority: Priority,
    ) -> Result<Arc<dyn FileSource>> {
        let is_whole_fragment = *offsets == (0..fragment.physical_row_count);
        self.open_store_reader(source.table_id, is_whole_fragment, priority).await
    }

    pub(super) async fn open_store_reader(
        self: &Arc<Self>,
        table_id: TableId,
        is_read_once: bool,
        priority: Priority,
    ) -> Result<Arc<dyn FileSource>> {
        let (page_store, table) = (self.clone(), self.cluster.get_table_info(table_id).await?);
        Ok(Arc::new(StoreReader { page_store, table, priority, is_read_once }))
    }
}

struct StoreReader {
    page_store: Arc<PageStore>,
    table: Arc<TableInfo>,
    priority: Priority,
    /// Whether only shared ranges are worth caching, because no other read repeats the others.
    is_read_once: bool,
}

impl StoreReader {
    async fn read_cached_range(
        &self,
        file: StoredFile,
        range: Range<u64>,
        admission: Admission,
    ) -> Result<Bytes> {
        let key = file.get_range_key(&range, "exact range");
        let (page_store, priority) = (self.page_store.clone(), self.priority);
        let start_load = || async move {
            page_store.read_store_range(&file, range, priority).await.map(Extent::from_record)
        };
        Ok(self.page_store.cache.get_or_load(key, admission, start_load).await?.get_data().clone())
    }
}

#[async_trait]
impl FileSource for StoreReader {
    fn get_table_id(&self) -> TableId {
        self.table.id
    }

    async fn read_range(&self, data_file: &DataFile, range: Range<u64>) -> Result<Bytes> {
        let (page_store, priority) = (&self.page_store, self.priority);
        let file = StoredFile::for_data_file(&self.table, data_file);
        if page_store.has_byte_pages(&file, &range) {
            return page_store.read_stored_file(&file, range, priority).await;
        }
        // The Lance reader reads a small file whole, for each of its extents.
        let is_repeated =
            range.end - range.start <= MAX_CACHED_READ_BYTES || range == (0..file.size_bytes);
        if is_repeated && !self.is_read_once {
            return self.read_cached_range(file, range, Admission::Scan).await;
        }
        page_store.read_store_range(&file, range, priority).await
    }

    async fn read_shared_range(&self, data_file: &DataFile, range: Range<u64>) -> Result<Bytes> {
        let file = StoredFile::for_data_file(&self.table, data_file);
        self.read_cached_range(file, range, Admission::Normal).await
    }
}
