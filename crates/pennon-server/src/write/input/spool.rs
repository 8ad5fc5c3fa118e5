//! Temporary files for received bytes, so that a write holds no memory while it waits for its client.

use std::{
    fs::File,
    ops::Range,
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use pennon_core::{Error, ErrorKind, Result, ensure, error};

use crate::runtime::{FailureLog, MemoryBudget, TrackedMemory};

/// A smaller spool has no file, and a larger one writes at least this much at a time.
pub(super) const MAX_BUFFER_BYTES: usize = 64 << 10;

/// The disk space that the spools of one node share.
pub struct SpoolDirectory {
    path: PathBuf,
    max_bytes: u64,
    used_bytes: AtomicU64,
    memory: Arc<MemoryBudget>,
    failures: Arc<FailureLog>,
}

impl SpoolDirectory {
    pub fn new(
        path: PathBuf,
        max_bytes: u64,
        memory: Arc<MemoryBudget>,
        failures: Arc<FailureLog>,
    ) -> Arc<Self> {
        Arc::new(Self { path, max_bytes, used_bytes: 0.into(), memory, failures })
    }

    pub fn get_max_bytes(&self) -> u64 {
        self.max_bytes
    }

    pub fn track_memory(&self) -> TrackedMemory {
        self.memory.track(0)
    }

    pub fn create_spool(self: &Arc<Self>) -> Spool {
        let (directory, buffer_memory) = (self.clone(), self.track_memory());
        Spool { directory, file: None, file_bytes: 0, buffer: Vec::new(), buffer_memory }
    }
}

/// An append-only sequence of bytes. Its file has no name, so a crash leaves nothing behind.
pub struct Spool {
    directory: Arc<SpoolDirectory>,
    file: Option<Arc<File>>,
    file_bytes: usize,
    /// The bytes after those of the file.
    buffer: Vec<u8>,
    buffer_memory: TrackedMemory,
}

impl Spool {
    pub fn get_size_bytes(&self) -> usize {
        self.file_bytes + self.buffer.len()
    }

    /// After an error, the spool must be dropped.
    pub async fn append(&mut self, data: Bytes) -> Result<()> {
        let added_bytes = self.buffer.len() + data.len();
        if added_bytes <= MAX_BUFFER_BYTES {
            self.buffer.extend_from_slice(&data);
            self.buffer_memory.set_size_bytes(self.buffer.capacity());
            return Ok(());
        }
        let (directory, offset) = (self.directory.clone(), self.file_bytes);
        let (file, buffer) = (self.file.take(), std::mem::take(&mut self.buffer));
        self.file_bytes += added_bytes;
        let used_bytes = directory.used_bytes.fetch_add(added_bytes as u64, Relaxed);
        ensure!(
            used_bytes + added_bytes as u64 <= directory.max_bytes,
            Overloaded,
            "the uploads in progress take all of upload_spool_bytes, {}",
            directory.max_bytes
        );
        let write = move || {
            let file = match file {
                Some(file) => file,
                None => {
                    std::fs::create_dir_all(&directory.path)?;
                    Arc::new(tempfile::tempfile_in(&directory.path)?)
                }
            };
            file.write_all_at(&buffer, offset as u64)?;
            file.write_all_at(&data, (offset + buffer.len()) as u64).map(|()| file)
        };
        self.file = Some(self.run_file_operation(write).await?);
        self.buffer_memory.set_size_bytes(0);
        Ok(())
    }

    /// The caller must have reserved the memory of the result.
    pub async fn read(&self, range: Range<usize>) -> Result<Bytes> {
        self.read_ranges(vec![range]).await
    }

    /// As [`Self::read`], for the concatenation of `ranges`.
    pub async fn read_ranges(&self, ranges: Vec<Range<usize>>) -> Result<Bytes> {
        let mut data = Vec::with_capacity(ranges.iter().map(Range::len).sum());
        let mut file_reads = Vec::new();
        for range in ranges {
            let file_range = range.start.min(self.file_bytes)..range.end.min(self.file_bytes);
            file_reads.push((data.len()..data.len() + file_range.len(), file_range.start as u64));
            data.resize(data.len() + file_range.len(), 0);
            let [start, end] =
                [range.start, range.end].map(|it| it.saturating_sub(self.file_bytes));
            data.extend_from_slice(&self.buffer[start..end]);
        }
        let Some(file) = self.file.clone() else { return Ok(data.into()) };
        let read = move || {
            for (range, offset) in file_reads {
                file.read_exact_at(&mut data[range], offset)?;
            }
            Ok(data.into())
        };
        self.run_file_operation(read).await
    }

    pub async fn read_all(&self) -> Result<Bytes> {
        self.read(0..self.get_size_bytes()).await
    }

    /// Its errors are transient, because another node can take the write.
    async fn run_file_operation<T: Send + 'static>(
        &self,
        operation: impl FnOnce() -> std::io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let result = tokio::task::spawn_blocking(operation).await;
        result.unwrap_or_else(|cause| Err(cause.into())).map_err(|cause| {
            let path = self.directory.path.display();
            let error = error!(Internal, "cannot use a temporary file in {path}: {cause}");
            self.directory.failures.record_failure("upload_spool", None, error.clone());
            Error { kind: ErrorKind::Unavailable, ..error }
        })
    }
}

impl Drop for Spool {
    fn drop(&mut self) {
        self.directory.used_bytes.fetch_sub(self.file_bytes as u64, Relaxed);
    }
}
