//! Decodes a segment, and requires the memory of each message before it does.

use std::{collections::VecDeque, sync::Arc};

use arrow::{
    array::RecordBatch,
    datatypes::{Schema, SchemaRef},
};
use bytes::Bytes;
use pennon_core::Result;
use pennon_rows::{IpcStreamDecoder, count_rows_within};

use super::Segment;
use crate::{
    runtime::{MemoryBudget, TrackedMemory},
    write::{memory::WorkingMemory, staging::MAX_INLINE_BYTES},
};

/// A segment that decodes to more than this is decoded one message at a time.
const MAX_SINGLE_PASS_BYTES: usize = 1 << 20;
/// [`DecodedRows`] take at most this many times their stream, so the limits on messages bound them.
const MAX_SHARED_EXPANSION: usize = 2;

/// The record batches of a small stream, which every step of its write shares.
pub struct DecodedRows {
    pub(super) schema: SchemaRef,
    batches: Vec<RecordBatch>,
    _memory: TrackedMemory,
}

impl DecodedRows {
    /// Returns `None` if `stream` is large, expands or is invalid. [`RowReader`] then decodes it
    /// under a reservation, and reports the error.
    pub(super) fn decode(stream: &Bytes, budget: &Arc<MemoryBudget>) -> Option<Self> {
        let mut decoder = IpcStreamDecoder::default();
        let max_bytes = MAX_SHARED_EXPANSION * stream.len();
        let (mut batches, decoded_bytes) = (stream.len() <= MAX_INLINE_BYTES)
            .then(|| decoder.decode_within(stream.clone(), max_bytes).ok())??;
        let _memory = budget.track(decoded_bytes);
        batches.retain(|batch| batch.num_rows() > 0);
        Some(Self { schema: decoder.finish().ok()?, batches, _memory })
    }
}

pub struct RowReader {
    messages: Bytes,
    load_bytes: usize,
    /// `None` if the segment has [`DecodedRows`].
    decoder: Option<IpcStreamDecoder>,
    /// What the previous message allocated. The caller may still hold its last rows.
    previous_decoded_bytes: usize,
    /// None is empty.
    batches: VecDeque<RecordBatch>,
}

impl RowReader {
    pub async fn open(segment: &Segment, memory: &mut WorkingMemory) -> Result<Self> {
        let load_bytes = segment.get_load_bytes();
        memory.require_input(load_bytes)?;
        let (messages, decoder, batches) = match segment.get_decoded_rows() {
            Some(rows) => (Bytes::new(), None, rows.batches.clone().into()),
            None => (segment.load().await?, Some(IpcStreamDecoder::default()), VecDeque::new()),
        };
        Ok(Self { messages, load_bytes, decoder, previous_decoded_bytes: 0, batches })
    }

    /// The next rows, which take at most `max_bytes` in `schema` unless one row takes more. They
    /// are returned again until [`Self::skip_rows`] is called.
    pub fn peek_rows(
        &mut self,
        schema: &Schema,
        max_bytes: usize,
        max_row_count: usize,
        memory: &mut WorkingMemory,
    ) -> Result<Option<RecordBatch>> {
        let Some(batch) = self.peek_batch(memory)? else { return Ok(None) };
        let batch = truncate_batch(batch.clone(), max_row_count);
        let row_count = count_rows_within(&batch, schema, max_bytes);
        Ok(Some(truncate_batch(batch, row_count)))
    }

    /// The schema of the next rows, or `None` after the last.
    pub fn peek_schema(&mut self, memory: &mut WorkingMemory) -> Result<Option<SchemaRef>> {
        Ok(self.peek_batch(memory)?.map(RecordBatch::schema))
    }

    pub fn skip_rows(&mut self, row_count: usize) {
        if let Some(batch) = self.batches.pop_front().filter(|it| it.num_rows() > row_count) {
            self.batches.push_front(batch.slice(row_count, batch.num_rows() - row_count));
        }
    }

    fn peek_batch(&mut self, memory: &mut WorkingMemory) -> Result<Option<&RecordBatch>> {
        while self.batches.is_empty() && !self.messages.is_empty() {
            self.decode_messages(memory)?;
        }
        if let Some(decoder) = self.decoder.as_ref().filter(|_| self.batches.is_empty()) {
            decoder.finish()?;
        }
        Ok(self.batches.front())
    }

    fn decode_messages(&mut self, memory: &mut WorkingMemory) -> Result<()> {
        let decoder = self.decoder.get_or_insert_default();
        let is_small = |size_bytes: &usize| *size_bytes <= MAX_SINGLE_PASS_BYTES;
        let mut size_bytes = self.messages.len();
        let is_single_pass = is_small(&size_bytes) && decoder.get_schema().is_none();
        let decoded_bytes = is_single_pass.then(|| decoder.measure_decoding(&self.messages));
        let decoded_bytes = match decoded_bytes.and_then(Result::ok).filter(is_small) {
            Some(decoded_bytes) => decoded_bytes,
            None => {
                size_bytes = size_bytes.min(IpcStreamDecoder::measure_message(&self.messages)?);
                decoder.measure_decoding(&self.messages[..size_bytes])?
            }
        };
        let previous_bytes = std::mem::replace(&mut self.previous_decoded_bytes, decoded_bytes);
        // The end-of-stream marker allocates nothing, whatever the decoder holds.
        if size_bytes > super::END_OF_STREAM.len() {
            memory.require_input(self.load_bytes + previous_bytes + decoded_bytes)?;
        }
        let batches = decoder.decode_messages(self.messages.split_to(size_bytes))?;
        self.batches.extend(batches.into_iter().filter(|batch| batch.num_rows() > 0));
        Ok(())
    }
}

/// A slice allocates for each column, so a batch that is short enough is returned as it is.
fn truncate_batch(batch: RecordBatch, max_row_count: usize) -> RecordBatch {
    if batch.num_rows() <= max_row_count { batch } else { batch.slice(0, max_row_count) }
}
