//! The rows of a write as an Arrow IPC stream, which is kept so that every attempt can send it.

use std::{fs::File, io, ops::Range, os::unix::fs::FileExt, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, RecordBatch},
    datatypes::Schema,
    error::ArrowError,
    ipc::writer::StreamWriter,
};
use bytes::Bytes;
use pennon_core::{Error, Result, error};
use pennon_rows::{IpcStreamDecoder, build_stream_error, check_batch_schema, hash_rows};

use crate::{
    run_computation,
    splitting::{compact_run_lists, copy_dictionaries, split_batch},
};

/// A spooling encoder moves its buffer to a temporary file at this size.
const MAX_BUFFER_BYTES: usize = 32 << 20;

/// An Arrow IPC stream for [`crate::WriteOperation`], with large batches split. Each batch must have
/// the columns of `schema`, with the same order and types.
pub async fn encode_rows(schema: &Schema, batches: &[RecordBatch]) -> Result<Bytes> {
    let (mut encoder, batches) = (RowEncoder::new(schema.clone())?, batches.to_vec());
    let size_bytes = batches.iter().map(measure_batch).sum();
    let encode = move || {
        batches.iter().try_for_each(|batch| encoder.push_batch(batch))?;
        Ok(encoder.finish_stream()?.suffix)
    };
    run_computation(size_bytes, encode).await
}

fn measure_batch(batch: &RecordBatch) -> usize {
    let get_size = |column: &ArrayRef| column.to_data().get_slice_memory_size().unwrap_or(0);
    batch.columns().iter().map(get_size).sum()
}

/// Copies record batches one at a time. Its methods block.
pub struct RowEncoder {
    schema: Schema,
    writer: StreamWriter<Vec<u8>>,
    prefix: Spool,
    is_spooling: bool,
    is_streaming: bool,
}

impl RowEncoder {
    pub fn new(schema: Schema) -> Result<Self> {
        let writer = StreamWriter::try_new(Vec::new(), &schema).map_err(convert_arrow_error)?;
        Ok(Self {
            schema,
            writer,
            prefix: Spool::default(),
            is_spooling: false,
            is_streaming: false,
        })
    }

    /// For a source of any length, which may overwrite a batch's memory once it has been pushed.
    /// A long stream is kept in a temporary file. What that file cannot take stays in memory.
    pub fn enable_streaming(&mut self) {
        (self.is_streaming, self.is_spooling) = (true, true);
    }

    /// Fails with `InvalidInput` unless `batch` has the columns of the encoder's schema.
    pub fn push_batch(&mut self, batch: &RecordBatch) -> Result<()> {
        check_batch_schema(batch.schema_ref(), &self.schema)?;
        let write_part = |part: &RecordBatch| {
            let part = &*compact_run_lists(part)?;
            // The writer keeps each dictionary, and omits the next one if it compares as equal.
            match self.is_streaming {
                true => self.writer.write(&copy_dictionaries(part)?),
                false => self.writer.write(part),
            }
            .map(|()| self.spool_full_buffer())
        };
        split_batch(batch, write_part).map_err(convert_arrow_error)
    }

    fn spool_full_buffer(&mut self) {
        let buffer = self.writer.get_mut();
        if !self.is_spooling || buffer.len() < MAX_BUFFER_BYTES {
            return;
        }
        match self.prefix.append_bytes(buffer) {
            Ok(()) => buffer.clear(),
            Err(error) => {
                tracing::warn!(%error, "cannot write a temporary file; keeping the rows in memory");
                self.is_spooling = false;
            }
        }
    }

    pub fn finish_stream(self) -> Result<EncodedRows> {
        let suffix = self.writer.into_inner().map_err(convert_arrow_error)?.into();
        Ok(EncodedRows { prefix: self.prefix, suffix })
    }
}

fn convert_arrow_error(cause: ArrowError) -> Error {
    error!(InvalidInput, "cannot write an Arrow IPC stream: {cause}")
}

/// Bytes in an unnamed temporary file. An empty spool has no file.
#[derive(Clone, Default)]
pub(crate) struct Spool {
    file: Option<Arc<File>>,
    pub size_bytes: usize,
}

impl Spool {
    fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        let file = match &self.file {
            Some(file) => file,
            None => self.file.insert(Arc::new(tempfile::tempfile()?)),
        };
        file.write_all_at(bytes, self.size_bytes as u64)?;
        self.size_bytes += bytes.len();
        Ok(())
    }
}

/// The result of a [`RowEncoder`]. Cheap to clone.
#[derive(Clone)]
pub struct EncodedRows {
    pub(crate) prefix: Spool,
    pub(crate) suffix: Bytes,
}

impl From<Bytes> for EncodedRows {
    fn from(ipc_stream: Bytes) -> Self {
        Self { prefix: Spool::default(), suffix: ipc_stream }
    }
}

impl EncodedRows {
    pub(crate) fn get_size_bytes(&self) -> usize {
        self.prefix.size_bytes + self.suffix.len()
    }

    /// Blocks if `range` starts in the temporary file.
    pub(crate) fn read_range(&self, range: Range<usize>) -> Result<Bytes> {
        if range.end > self.get_size_bytes() {
            return Err(build_stream_error("it ends inside a message"));
        }
        let [start, end] =
            [range.start, range.end].map(|it| it.saturating_sub(self.prefix.size_bytes));
        let suffix = self.suffix.slice(start..end);
        let Some(file) = self.prefix.file.as_ref().filter(|_| suffix.len() < range.len()) else {
            return Ok(suffix);
        };
        let mut bytes = vec![0; range.len() - suffix.len()];
        file.read_exact_at(&mut bytes, range.start as u64)
            .map_err(|cause| error!(Internal, "cannot read the rows' temporary file: {cause}"))?;
        bytes.extend_from_slice(&suffix);
        Ok(bytes.into())
    }

    /// Folds the [`hash_rows`] of `seed` into 64 bits. It blocks.
    pub(crate) fn compute_hash(&self, seed: u64) -> Result<u64> {
        let (mut decoder, mut offset, mut hash) = (IpcStreamDecoder::default(), 0, seed.into());
        while offset < self.get_size_bytes() {
            let mut message = Bytes::new();
            while let size_bytes = IpcStreamDecoder::measure_message(&message)?
                && size_bytes > message.len()
            {
                message = self.read_range(offset..offset + size_bytes)?;
            }
            offset += message.len();
            let batches = decoder.decode_messages(message)?;
            hash = batches.iter().fold(hash, |hash, batch| hash_rows(batch, hash));
        }
        Ok(hash as u64 ^ (hash >> 64) as u64)
    }
}
