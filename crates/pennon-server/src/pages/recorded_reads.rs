//! Keeps what one decoding has read, so that its repeat with more memory reads no byte again.

use std::{ops::Range, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use pennon_core::{DataFile, FileId, Result, TableId};
use pennon_lance::FileSource;

pub(super) struct RecordedReads {
    source: Arc<dyn FileSource>,
    reads: Mutex<HashMap<(FileId, Range<u64>), Bytes>>,
}

impl RecordedReads {
    pub fn new(source: Arc<dyn FileSource>) -> Arc<Self> {
        Arc::new(Self { source, reads: Mutex::default() })
    }
}

#[async_trait]
impl FileSource for RecordedReads {
    fn get_table_id(&self) -> TableId {
        self.source.get_table_id()
    }

    fn release_buffers(&self) {
        self.reads.lock().clear();
    }

    async fn read_range(&self, file: &DataFile, range: Range<u64>) -> Result<Bytes> {
        let key = (file.id, range.clone());
        if let Some(data) = self.reads.lock().get(&key) {
            return Ok(data.clone());
        }
        let data = self.source.read_range(file, range).await?;
        self.reads.lock().insert(key, data.clone());
        Ok(data)
    }

    async fn read_streamed_range(&self, file: &DataFile, range: Range<u64>) -> Result<Bytes> {
        self.source.read_streamed_range(file, range).await
    }
}
