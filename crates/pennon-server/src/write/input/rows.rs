//! Decodes a segment, and requires the memory of each message before it does.

use std::collections::VecDeque;

use arrow::{
    array::RecordBatch,
    datatypes::{Schema, SchemaRef},
};
use bytes::Bytes;
use pennon_core::Result;
use pennon_rows::{IpcStreamDecoder, count_rows_within};

use super::Segment;
use crate::write::memory::WorkingMemory;

/// A segment that decodes to more than this is decoded one message at a time.
const MAX_SINGLE_PASS_BYTES: usize = 1 << 20;

pub struct RowReader {
    messages: Bytes,
    load_bytes: usize,
    decoder: IpcStreamDecoder,
    /// What the previous message allocated. The caller may still hold its last rows.
    previous_decoded_bytes: usize,
    /// None is empty.
    batches: VecDeque<RecordBatch>,
}

impl RowReader {
    pub async fn open(segment: &Segment, memory: &mut WorkingMemory) -> Result<Self> {
        let load_bytes = segment.get_load_bytes();
        memory.require_input(load_bytes)?;
        let (decoder, previous_decoded_bytes, batches) = Default::default();
        let messages = segment.load().await?;
        Ok(Self { messages, load_bytes, decoder, previous_decoded_bytes, batches })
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
        let batch = batch.slice(0, batch.num_rows().min(max_row_count));
        Ok(Some(batch.slice(0, count_rows_within(&batch, schema, max_bytes))))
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
        if self.batches.is_empty() {
            self.decoder.finish()?;
        }
        Ok(self.batches.front())
    }

    fn decode_messages(&mut self, memory: &mut WorkingMemory) -> Result<()> {
        let is_small = |size_bytes: &usize| *size_bytes <= MAX_SINGLE_PASS_BYTES;
        let mut size_bytes = self.messages.len();
        let is_single_pass = is_small(&size_bytes) && self.decoder.get_schema().is_none();
        let decoded_bytes = is_single_pass.then(|| self.decoder.measure_decoding(&self.messages));
        let decoded_bytes = match decoded_bytes.and_then(Result::ok).filter(is_small) {
            Some(decoded_bytes) => decoded_bytes,
            None => {
                size_bytes = size_bytes.min(IpcStreamDecoder::measure_message(&self.messages)?);
                self.decoder.measure_decoding(&self.messages[..size_bytes])?
            }
        };
        let previous_bytes = std::mem::replace(&mut self.previous_decoded_bytes, decoded_bytes);
        // The end-of-stream marker allocates nothing, whatever the decoder holds.
        if size_bytes > super::END_OF_STREAM.len() {
            memory.require_input(self.load_bytes + previous_bytes + decoded_bytes)?;
        }
        let batches = self.decoder.decode_messages(self.messages.split_to(size_bytes))?;
        self.batches.extend(batches.into_iter().filter(|batch| batch.num_rows() > 0));
        Ok(())
    }
}
