//! The rows of a write, as segments of an Arrow IPC stream.
//!
//! A stream is received into temporary files. Memory is reserved for a segment only once all of it
//! has arrived, so a slow or stalled client holds none of it and delays nobody.

mod hashing;
mod rows;
mod segments;
mod spool;
#[cfg(test)]
mod tests;

use std::{fmt::Display, sync::Arc};

use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use pennon_core::{Result, ensure, error};
use pennon_rows::{IpcStreamDecoder, read_ipc_stream};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use self::{hashing::InputHasher, rows::DecodedRows, segments::SegmentReader};
pub use self::{
    rows::RowReader,
    segments::{END_OF_STREAM, SegmentLimits},
    spool::{Spool, SpoolDirectory},
};
use super::{Transaction, Writer};
use crate::runtime::MemoryBudget;

/// An upper estimate of the fields of a write request other than its rows.
const MAX_REQUEST_HEADER_BYTES: usize = 1024;

/// A complete Arrow IPC stream.
pub enum Segment {
    /// The caller has reserved the memory of the stream. A small one is decoded only once.
    Buffered(Bytes, Option<DecodedRows>),
    Spooled(Spool),
}

impl Segment {
    pub fn get_size_bytes(&self) -> usize {
        match self {
            Self::Buffered(data, _) => data.len(),
            Self::Spooled(spool) => spool.get_size_bytes(),
        }
    }

    /// The memory that [`Self::load`] allocates.
    pub fn get_load_bytes(&self) -> usize {
        if matches!(self, Self::Buffered(..)) { 0 } else { self.get_size_bytes() }
    }

    /// The memory that the transport holds for the segment's request.
    pub fn get_message_bytes(&self) -> usize {
        if let Self::Buffered(data, _) = self { MAX_REQUEST_HEADER_BYTES + data.len() } else { 0 }
    }

    /// `None` unless the stream is buffered and small.
    pub fn hash_small_stream(&self, seed: u64) -> Option<u128> {
        let Self::Buffered(data, Some(_)) = self else { return None };
        Some(xxh3_128_with_seed(data, seed))
    }

    fn get_decoded_rows(&self) -> Option<&DecodedRows> {
        if let Self::Buffered(_, rows) = self { rows.as_ref() } else { None }
    }

    pub async fn load(&self) -> Result<Bytes> {
        match self {
            Self::Buffered(data, _) => Ok(data.clone()),
            Self::Spooled(spool) => spool.read_all().await,
        }
    }
}

pub struct Input {
    /// The first message, or all of a buffered stream.
    prefix: Bytes,
    segments: Vec<Segment>,
    /// `None` once the last segment has arrived.
    reader: Option<SegmentReader>,
    /// `None` before [`Self::start_hashing`] and after the last segment.
    hasher: Option<InputHasher>,
    max_total_bytes: u64,
    is_consumed: bool,
}

impl Input {
    pub fn from_buffer(data: Bytes, budget: &Arc<MemoryBudget>) -> Self {
        let segments = vec![Segment::Buffered(data.clone(), DecodedRows::decode(&data, budget))];
        Self {
            prefix: data,
            segments,
            reader: None,
            hasher: None,
            max_total_bytes: u64::MAX,
            is_consumed: false,
        }
    }

    /// Returns once the schema has arrived.
    pub async fn from_stream<E: Display>(
        chunks: impl Stream<Item = Result<Bytes, E>> + Send + 'static,
        directory: &Arc<SpoolDirectory>,
        limits: SegmentLimits,
    ) -> Result<Self> {
        let chunks =
            chunks.map_err(|cause| error!(Unavailable, "cannot receive the rows: {cause}"));
        let mut reader = SegmentReader::new(chunks.boxed(), directory.clone(), limits);
        let (prefix, max_total_bytes) = (reader.receive_schema().await?, directory.get_max_bytes());
        Ok(Self {
            prefix,
            segments: Vec::new(),
            reader: Some(reader),
            hasher: None,
            max_total_bytes,
            is_consumed: false,
        })
    }

    pub fn decode_schema(&self) -> Result<SchemaRef> {
        if let Some(rows) = self.segments.first().and_then(Segment::get_decoded_rows) {
            return Ok(rows.schema.clone());
        }
        let size_bytes = IpcStreamDecoder::measure_message(&self.prefix)?.min(self.prefix.len());
        Ok(read_ipc_stream([&self.prefix[..size_bytes], END_OF_STREAM].concat().into())?.0)
    }

    /// The segments that have arrived.
    pub fn get_segments(&self) -> &[Segment] {
        &self.segments
    }

    /// The segment, if it is the whole input.
    pub fn get_only_segment(&self) -> Option<&Segment> {
        self.segments.first().filter(|_| self.segments.len() == 1 && self.reader.is_none())
    }

    /// Returns false if the last segment had already arrived.
    pub async fn receive_segment(&mut self) -> Result<bool> {
        let Some(reader) = &mut self.reader else { return Ok(false) };
        let first_index = self.segments.len();
        self.segments.extend(reader.receive_segment().await?.map(Segment::Spooled));
        self.reader.take_if(|reader| reader.is_finished());
        self.hash_segments(first_index).await.map(|()| true)
    }

    /// Once the last segment has arrived, the content of `transaction` is the hash of the rows,
    /// seeded with `parameter_hash`. Call it before [`Self::take_segments`].
    pub async fn start_hashing(
        &mut self,
        writer: &Arc<Writer>,
        transaction: &Transaction,
        parameter_hash: u64,
    ) -> Result<()> {
        let (writer, digest) = (writer.clone(), transaction.share_digest());
        self.hasher = Some(InputHasher { writer, digest, hash: parameter_hash.into() });
        self.hash_segments(0).await
    }

    async fn hash_segments(&mut self, first_index: usize) -> Result<()> {
        let is_only_segment = self.get_only_segment().is_some() && !self.is_consumed;
        let Some(hasher) = &mut self.hasher else { return Ok(()) };
        for segment in &self.segments[first_index..] {
            hasher.add_segment(segment, is_only_segment).await?;
        }
        if let Some(hasher) = self.hasher.take_if(|_| self.reader.is_none()) {
            hasher.finish();
        }
        Ok(())
    }

    /// Receives the remaining segments only to hash them.
    pub async fn discard_segments(&mut self) -> Result<()> {
        self.take_segments().try_for_each(|_| std::future::ready(Ok(()))).await
    }

    /// Keeps the whole input, for a write that reads it more than once.
    pub async fn receive_all_segments(&mut self) -> Result<()> {
        while self.receive_segment().await? {
            let sizes = self.segments.iter().map(|segment| segment.get_size_bytes() as u64);
            ensure!(
                sizes.sum::<u64>() <= self.max_total_bytes / 2,
                LimitExceeded,
                "a write that omits columns may take half of upload_spool_bytes, {}; split it",
                self.max_total_bytes
            );
        }
        Ok(())
    }

    /// Whether [`Self::take_segments`] has been called.
    pub fn is_consumed(&self) -> bool {
        self.is_consumed
    }

    /// Yields each segment once, as it arrives.
    pub fn take_segments(&mut self) -> impl Stream<Item = Result<Segment>> + Send {
        self.is_consumed = true;
        stream::try_unfold(self, |input| async move {
            if input.segments.is_empty() {
                input.receive_segment().await?;
            }
            Ok((!input.segments.is_empty()).then(|| (input.segments.remove(0), input)))
        })
    }
}
