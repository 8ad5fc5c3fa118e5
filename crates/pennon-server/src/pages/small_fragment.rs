//! The files of a fragment that the Lance reader reads whole. The loads of all its extents share one
//! copy, so the store is read once and only the rows are cached.

use std::{
    ops::Range,
    sync::{Arc, Weak, atomic::AtomicBool},
};

use async_trait::async_trait;
use bytes::Bytes;
use foldhash::HashMap;
use futures::future::try_join_all;
use parking_lot::Mutex;
use pennon_cache::{Admission, ExtentKey};
use pennon_core::{DataFile, FileId, Fragment, Result, TableId, error};
use pennon_lance::{FileSource, encode_file};
use pennon_store::Priority;
use tokio::sync::OnceCell;

use super::{FragmentPages, PageStore, RowSource, StoredFile, UNCOMMITTED_ROW};
use crate::runtime::{MemoryClass, Reservation};

/// The tasks of a load, and its request to the store.
const REQUEST_BYTES: usize = 16 << 10;
const MAX_REBUILT_FILE_BYTES: u64 = 256 << 10;

/// By the key of the fragment's first extent.
#[derive(Default)]
pub(super) struct SmallFragments(Mutex<HashMap<ExtentKey, Weak<SmallFragment>>>);

pub(super) struct SmallFragment {
    table_id: TableId,
    contents: OnceCell<Vec<(FileId, Bytes)>>,
    /// Whether the loads of all extents have been started.
    pub has_started_extents: AtomicBool,
    _memory: Reservation,
}

impl PageStore {
    /// Encodes the only file of `fragment` again, if it is small and all its rows are cached. The
    /// result has the file's size, fields and rows.
    pub async fn rebuild_small_file(
        &self,
        source: &RowSource,
        fragment: &Arc<Fragment>,
    ) -> Option<Bytes> {
        let ([file], row_count) = (&fragment.files[..], fragment.physical_row_count) else {
            return None;
        };
        if file.size_bytes > MAX_REBUILT_FILE_BYTES
            || source.get_pages(fragment).count_extents() > 1
        {
            return None;
        }
        let rows = self
            .read_cached_rows(&source.reference_rows(fragment, 0..row_count), Admission::Scan)
            .await;
        let rows: Vec<_> = rows
            .into_iter()
            .map(|row| row.filter(|row| row != UNCOMMITTED_ROW))
            .collect::<Option<_>>()?;
        // The file may be compressed.
        let size_bytes = rows.iter().map(Bytes::len).sum::<usize>();
        if size_bytes as u64 > 2 * file.size_bytes {
            return None;
        }
        let _memory = self.runtime.memory.try_reserve(MemoryClass::Merge, 2 * size_bytes).ok()?;
        let batch = source.schemas.codec.decode_rows(&rows).ok()?;
        let (data, lance_metadata) = encode_file(&source.schemas.lance, &[batch]).await.ok()?;
        (data.len() as u64 == file.size_bytes && lance_metadata == file.lance_metadata)
            .then_some(data)
    }

    /// Waits for the memory of the files, unless another load holds them.
    pub(super) async fn open_small_fragment(
        &self,
        table_id: TableId,
        pages: &FragmentPages,
        priority: Priority,
    ) -> Result<Arc<SmallFragment>> {
        let (fragments, key) = (&self.small_fragments.0, pages.layout.get_extent_key(0));
        if let Some(fragment) = fragments.lock().get(&key).and_then(Weak::upgrade) {
            return Ok(fragment);
        }
        let size_bytes = REQUEST_BYTES + pages.fragment.get_size_bytes() as usize;
        let _memory = self.reserve_load(MemoryClass::Load, size_bytes, priority).await?;
        let mut fragments = fragments.lock();
        if fragments.len() == fragments.capacity() {
            fragments.retain(|_, fragment| fragment.strong_count() > 0);
        }
        let entry = fragments.entry(key).or_default();
        Ok(entry.upgrade().unwrap_or_else(|| {
            let (contents, has_started_extents) = Default::default();
            let fragment =
                Arc::new(SmallFragment { table_id, contents, has_started_extents, _memory });
            *entry = Arc::downgrade(&fragment);
            fragment
        }))
    }
}

impl SmallFragment {
    /// Call it before using `self` as a [`FileSource`]. Concurrent calls share one read. Returns
    /// whether this call performed it.
    pub async fn read_files(
        &self,
        page_store: &Arc<PageStore>,
        fragment: &Fragment,
        priority: Priority,
    ) -> Result<bool> {
        let mut has_read = false;
        let read_files = || {
            has_read = true;
            async {
                let table = &page_store.cluster.get_table_info(self.table_id).await?;
                try_join_all(fragment.files.iter().map(|data_file| async move {
                    let file = StoredFile::for_data_file(table, data_file);
                    let range = 0..file.size_bytes;
                    let data = match page_store.has_byte_pages(&file, &range) {
                        true => page_store.read_stored_file(&file, range, priority).await?,
                        false => page_store.read_store_range(&file, range, priority).await?,
                    };
                    Ok((data_file.id, data))
                }))
                .await
            }
        };
        self.contents.get_or_try_init(read_files).await?;
        Ok(has_read)
    }
}

#[async_trait]
impl FileSource for SmallFragment {
    fn get_table_id(&self) -> TableId {
        self.table_id
    }

    async fn read_range(&self, file: &DataFile, range: Range<u64>) -> Result<Bytes> {
        let mut contents = self.contents.get().into_iter().flatten();
        let (_, data) = (contents
            .find(|(id, data)| *id == file.id && range.end <= data.len() as u64))
        .ok_or_else(|| error!(Internal, "range {range:?} of file {} was not read", file.id))?;
        Ok(data.slice(range.start as usize..range.end as usize))
    }
}
