//! Arrow IPC streams.

use std::panic::catch_unwind;

use arrow::{
    array::RecordBatch,
    buffer::Buffer,
    datatypes::{Schema, SchemaRef},
    error::ArrowError,
    ipc::{reader::StreamDecoder, root_as_message, writer::StreamWriter},
};
use bytes::Bytes;
use pennon_core::{Result, ensure, error};

use crate::layout::split_u32;

/// The limit on the size of the compressed buffers of one stream, after decompression.
pub const MAX_DECOMPRESSED_BYTES: u64 = 1 << 30;
/// The limit on the length of an array that has no buffers, such as one of type `Null`.
const MAX_BUFFERLESS_LENGTH: u64 = 1 << 16;

/// Parses and validates untrusted input. The arrays share the memory of `stream` where aligned.
pub fn read_ipc_stream(stream: Bytes) -> Result<(SchemaRef, Vec<RecordBatch>)> {
    let mut decoder = IpcStreamDecoder::default();
    let batches = decoder.decode_messages(stream)?;
    Ok((decoder.finish()?, batches))
}

/// As [`read_ipc_stream`], for a stream that arrives in pieces.
#[derive(Default)]
pub struct IpcStreamDecoder(StreamDecoder);

impl IpcStreamDecoder {
    /// The size of the message that `prefix` starts with. A result above the length of `prefix`
    /// is a lower bound.
    pub fn measure_message(prefix: &[u8]) -> Result<usize> {
        let mut remainder = prefix;
        let Some(header_length) = split_header_length(&mut remainder) else {
            return Ok(prefix.len() + 1);
        };
        let header_end = prefix.len() - remainder.len() + header_length;
        match remainder.get(..header_length) {
            None | Some([]) => Ok(header_end),
            Some(header) => {
                let message = root_as_message(header).map_err(build_stream_error)?;
                Ok(header_end.saturating_add(message.bodyLength() as usize))
            }
        }
    }

    /// `messages` must end at the end of a message.
    pub fn decode_messages(&mut self, messages: Bytes) -> Result<Vec<RecordBatch>> {
        check_declared_sizes(&messages)?;
        let decode = || {
            let (mut buffer, mut batches) = (Buffer::from(messages), Vec::new());
            while !buffer.is_empty() {
                batches.extend(self.0.decode(&mut buffer)?);
            }
            Ok(batches)
        };
        // Arrow's decoder panics on some malformed schemas and buffer ranges.
        catch_unwind(std::panic::AssertUnwindSafe(decode))
            .unwrap_or_else(|_| Err(ArrowError::IpcError("a message is malformed".into())))
            .map_err(build_stream_error)
    }

    /// Known once the message after the schema has been decoded.
    pub fn get_schema(&self) -> Option<SchemaRef> {
        self.0.schema()
    }

    /// Checks that the stream is complete.
    pub fn finish(&mut self) -> Result<SchemaRef> {
        self.0.finish().map_err(build_stream_error)?;
        self.get_schema().ok_or_else(|| build_stream_error("it has no schema"))
    }
}

fn build_stream_error(cause: impl std::fmt::Display) -> pennon_core::Error {
    error!(InvalidInput, "the data is not a valid Arrow IPC stream: {cause}")
}

/// Refuses a small stream that declares large arrays, before anything is allocated for them.
/// Malformed messages are left to the decoder, which stops at the first one.
fn check_declared_sizes(mut stream: &[u8]) -> Result<()> {
    let mut total_decompressed_bytes = 0_u64;
    while let Some((batch, body)) = split_message(&mut stream) {
        let Some(batch) = batch else { continue };
        let mut decompressed_bytes = 0_u64;
        for buffer in batch.compression().and(batch.buffers()).into_iter().flatten() {
            let prefix = body.get(buffer.offset() as usize..).and_then(<[u8]>::first_chunk);
            if let Some(prefix) = prefix.filter(|_| buffer.length() != 0) {
                let length = i64::from_le_bytes(*prefix).max(0);
                decompressed_bytes = decompressed_bytes.saturating_add(length as u64);
            }
        }
        total_decompressed_bytes = total_decompressed_bytes.saturating_add(decompressed_bytes);
        ensure!(
            total_decompressed_bytes <= MAX_DECOMPRESSED_BYTES,
            LimitExceeded,
            "the Arrow IPC stream decompresses to more than {MAX_DECOMPRESSED_BYTES} bytes"
        );
        let max_length = 8 * (body.len() as u64 + decompressed_bytes) + MAX_BUFFERLESS_LENGTH;
        let node_lengths = batch.nodes().into_iter().flatten().map(|node| node.length());
        ensure!(
            node_lengths.chain([batch.length()]).all(|length| length as u64 <= max_length),
            InvalidInput,
            "the Arrow IPC stream declares more values than a message of {} bytes can hold",
            body.len()
        );
    }
    Ok(())
}

/// Removes one message from `stream`. Returns its record batch header, if any, and its body.
fn split_message<'a>(
    stream: &mut &'a [u8],
) -> Option<(Option<arrow::ipc::RecordBatch<'a>>, &'a [u8])> {
    let header_length = split_header_length(stream)?;
    let message = root_as_message(stream.split_off(..header_length)?).ok()?;
    let body = stream.split_off(..message.bodyLength() as usize)?;
    let dictionary_batch = || message.header_as_dictionary_batch()?.data();
    Some((message.header_as_record_batch().or_else(dictionary_batch), body))
}

fn split_header_length(stream: &mut &[u8]) -> Option<usize> {
    const CONTINUATION_MARKER: u32 = u32::MAX;
    match split_u32(stream)? {
        CONTINUATION_MARKER => Some(split_u32(stream)? as usize),
        length => Some(length as usize),
    }
}

/// With no batches, the stream holds only the schema.
pub fn write_ipc_stream(schema: &Schema, batches: &[RecordBatch]) -> Result<Bytes> {
    let write_stream = || {
        let mut writer = StreamWriter::try_new(Vec::new(), schema)?;
        batches.iter().try_for_each(|batch| writer.write(batch))?;
        writer.into_inner()
    };
    write_stream()
        .map(Bytes::from)
        .map_err(|error| error!(InvalidInput, "cannot write an Arrow IPC stream: {error}"))
}
