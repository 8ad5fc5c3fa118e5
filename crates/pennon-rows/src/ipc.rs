//! Arrow IPC streams from untrusted sources. What a message will allocate is known from its header,
//! and is checked before Arrow's decoder sees the message.

use std::{
    cell::RefCell,
    collections::{HashMap, VecDeque},
    io::Read,
    panic::catch_unwind,
};

use arrow::{
    array::{ArrayRef, RecordBatch},
    buffer::Buffer,
    datatypes::{Schema, SchemaRef},
    error::ArrowError,
    ipc::{
        CompressionType, Message, MessageHeader, Type,
        convert::fb_to_schema,
        reader::{read_dictionary, read_record_batch},
        root_as_message_with_opts,
        writer::StreamWriter,
    },
};
use bytes::{Buf, Bytes};
use flatbuffers::{InvalidFlatbuffer, VerifierOptions};
use pennon_core::{Error, Result, ensure, error};
use smallvec::SmallVec;

use crate::{
    MAX_DECODED_BYTES, MAX_TYPE_DEPTH,
    layout::split_u32,
    string_views::{build_binary_schema, measure_views},
};

/// The limit on the header of a message, which holds the schema or the layout of a batch.
const MAX_HEADER_BYTES: usize = 8 << 20;
/// A header may refer to one of its strings or tables many times, and each reference is copied.
const MAX_HEADER_EXPANSION: usize = 8;
/// The limit on the length of an array that has no buffers, such as one of type `Null`.
const MAX_BUFFERLESS_LENGTH: u64 = 1 << 20;
const CONTINUATION_MARKER: u32 = u32::MAX;
/// The bounds of [`RECENT_SCHEMAS`].
const MAX_RECENT_SCHEMA_COUNT: usize = 8;
const MAX_RECENT_SCHEMA_BYTES: usize = 4096;

struct RecentSchema {
    message: Box<[u8]>,
    schema: SchemaRef,
    has_wide_type: bool,
}

thread_local! {
    /// The schema takes a third of the time to decode a few rows, and most streams repeat one.
    static RECENT_SCHEMAS: RefCell<VecDeque<RecentSchema>> = const { RefCell::new(VecDeque::new()) };
}

/// Parses and validates untrusted input. The arrays share the memory of `stream` where aligned.
pub fn read_ipc_stream(stream: Bytes) -> Result<(SchemaRef, Vec<RecordBatch>)> {
    let mut decoder = IpcStreamDecoder::default();
    let batches = decoder.decode_messages(stream)?;
    Ok((decoder.finish()?, batches))
}

/// The most bytes that [`read_ipc_stream`] allocates for `stream`, found without decoding it.
/// Dictionaries, runs and views expand later: see [`crate::measure_rows`].
pub fn measure_ipc_messages(stream: &[u8]) -> Result<usize> {
    IpcStreamDecoder::default().measure_decoding(stream)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IpcMessageKind {
    Schema,
    Dictionary {
        id: i64,
        is_delta: bool,
    },
    /// Also a kind that the decoder refuses.
    RecordBatch,
    EndOfStream,
}

/// The size and the kind of the message that `prefix` starts with. Until `prefix` holds its whole
/// header, the kind is `None` and the size is a lower bound that does not exceed the header.
pub fn describe_ipc_message(prefix: &[u8]) -> Result<(usize, Option<IpcMessageKind>)> {
    let (size_bytes, header) = parse_message(prefix)?;
    let Some(header) = header else {
        return Ok((
            size_bytes,
            (size_bytes <= prefix.len()).then_some(IpcMessageKind::EndOfStream),
        ));
    };
    let kind = match header.header_as_dictionary_batch() {
        Some(batch) => IpcMessageKind::Dictionary { id: batch.id(), is_delta: batch.isDelta() },
        None if header.header_as_schema().is_some() => IpcMessageKind::Schema,
        None => IpcMessageKind::RecordBatch,
    };
    Ok((size_bytes, Some(kind)))
}

/// As [`read_ipc_stream`], for a stream that arrives in pieces.
#[derive(Default)]
pub struct IpcStreamDecoder {
    schema: Option<SchemaRef>,
    dictionaries: HashMap<i64, ArrayRef>,
    /// Decodes each message first, with binary views for string views, if the schema has any.
    view_decoder: Option<Box<Self>>,
    is_finished: bool,
    state: StreamState,
}

/// What earlier messages mean for the size of later ones.
#[derive(Clone, Default)]
struct StreamState {
    /// The size of the current dictionary of each id, which the decoder keeps until the stream ends.
    dictionary_bytes: HashMap<i64, usize>,
    /// Whether a type of the schema needs an alignment of 16 bytes. Others need at most 8.
    has_wide_type: bool,
    /// Whether a message so far had compressed buffers.
    has_compression: bool,
}

impl IpcStreamDecoder {
    /// The size of the message that `prefix` starts with. A result above the length of `prefix`
    /// is a lower bound.
    pub fn measure_message(prefix: &[u8]) -> Result<usize> {
        Ok(parse_message(prefix)?.0)
    }

    /// The most bytes that the decoder and its result hold, beside `messages`, once
    /// [`Self::decode_messages`] has decoded them.
    pub fn measure_decoding(&self, messages: &[u8]) -> Result<usize> {
        measure_messages(&parse_messages(messages)?, &mut self.state.clone())
    }

    /// `messages` must end at the end of a message.
    pub fn decode_messages(&mut self, messages: Bytes) -> Result<Vec<RecordBatch>> {
        self.decode_within(messages, usize::MAX).map(|(batches, _)| batches)
    }

    /// As [`Self::decode_messages`], and returns what [`Self::measure_decoding`] would. If that
    /// exceeds `max_bytes`, it fails with `LimitExceeded` before it allocates.
    pub fn decode_within(
        &mut self,
        mut stream: Bytes,
        max_bytes: usize,
    ) -> Result<(Vec<RecordBatch>, usize)> {
        if self.schema.is_none() && !self.is_finished {
            self.skip_recent_schema(&mut stream);
        }
        let stream = Buffer::from(stream);
        let messages = parse_messages(&stream)?;
        let decoded_bytes = measure_messages(&messages, &mut self.state)?;
        ensure!(
            decoded_bytes <= max_bytes,
            LimitExceeded,
            "the Arrow IPC stream decodes to more than {max_bytes} bytes"
        );
        if self.state.has_compression {
            messages.iter().flatten().try_for_each(check_lz4_buffers)?;
        }
        let decode = || {
            let mut batches = Vec::new();
            for message in &messages {
                message
                    .as_ref()
                    .map_or(Ok(()), |message| self.check_string_views(&stream, message))?;
                let batch = self.decode_message(&stream, message.as_ref());
                batches.extend(batch.map_err(build_stream_error)?);
            }
            Ok((batches, decoded_bytes))
        };
        // Arrow's decoder panics on some malformed schemas.
        catch_unwind(std::panic::AssertUnwindSafe(decode))
            .unwrap_or_else(|_| Err(build_stream_error("a message is malformed")))
    }

    fn check_string_views(&mut self, stream: &Buffer, message: &WholeMessage) -> Result<()> {
        if self.state.has_wide_type && self.view_decoder.is_none() {
            let schema = self.schema.as_deref().and_then(build_binary_schema);
            self.view_decoder = schema.is_some().then(|| Self { schema, ..Self::default() }.into());
        }
        let Some(decoder) = &mut self.view_decoder else { return Ok(()) };
        let batch = decoder.decode_message(stream, Some(message)).map_err(build_stream_error)?;
        let dictionary = message.header.header_as_dictionary_batch();
        let dictionary = dictionary.and_then(|it| decoder.dictionaries.get(&it.id()));
        let arrays = batch.iter().flat_map(RecordBatch::columns).chain(dictionary);
        let size_bytes: usize = arrays.map(|array| measure_views(&array.to_data())).sum();
        ensure!(
            size_bytes <= MAX_DECODED_BYTES,
            LimitExceeded,
            "the views of an Arrow IPC message refer to {size_bytes} bytes, and the limit is {MAX_DECODED_BYTES}; send smaller batches"
        );
        Ok(())
    }

    fn skip_recent_schema(&mut self, stream: &mut Bytes) {
        RECENT_SCHEMAS.with_borrow(|entries| {
            if let Some(entry) = entries.iter().find(|entry| stream.starts_with(&entry.message)) {
                stream.advance(entry.message.len());
                self.schema = Some(entry.schema.clone());
                self.state.has_wide_type = entry.has_wide_type;
            }
        });
    }

    /// `message` is a part of `stream`, or `None` for the end-of-stream marker.
    fn decode_message(
        &mut self,
        stream: &Buffer,
        message: Option<&WholeMessage>,
    ) -> Result<Option<RecordBatch>, ArrowError> {
        let build_error = |cause: &str| ArrowError::IpcError(cause.into());
        if std::mem::replace(&mut self.is_finished, message.is_none()) {
            return Err(build_error("a message follows the end of the stream"));
        }
        let Some(&WholeMessage { header, bytes, body, .. }) = message else { return Ok(None) };
        let body =
            stream.slice_with_length(body.as_ptr().addr() - stream.as_ptr().addr(), body.len());
        let (version, dictionaries) = (header.version(), &mut self.dictionaries);
        match &self.schema {
            _ if header.header_type() == MessageHeader::NONE => Ok(None),
            None if let Some(schema) = header.header_as_schema() => {
                self.schema = Some(decode_schema(schema, bytes));
                Ok(None)
            }
            None => Err(build_error("it does not start with a schema")),
            Some(schema) if let Some(batch) = header.header_as_record_batch() => {
                read_record_batch(&body, batch, schema.clone(), dictionaries, None, &version)
                    .map(Some)
            }
            Some(schema) if let Some(batch) = header.header_as_dictionary_batch() => {
                read_dictionary(&body, batch, schema, dictionaries, &version).map(|()| None)
            }
            Some(_) => Err(build_error("a message is neither a record batch nor a dictionary")),
        }
    }

    pub fn get_schema(&self) -> Option<SchemaRef> {
        self.schema.clone()
    }

    /// Checks that the stream is complete.
    pub fn finish(&self) -> Result<SchemaRef> {
        self.get_schema().ok_or_else(|| build_stream_error("it has no schema"))
    }
}

/// `message` is the whole message whose header is `header`.
fn decode_schema(header: arrow::ipc::Schema, message: &[u8]) -> SchemaRef {
    let schema = SchemaRef::new(fb_to_schema(header));
    if message.len() <= MAX_RECENT_SCHEMA_BYTES {
        let (message, has_wide_type) = (message.into(), has_wide_column(header));
        RECENT_SCHEMAS.with_borrow_mut(|entries| {
            entries.truncate(MAX_RECENT_SCHEMA_COUNT - 1);
            entries.push_front(RecentSchema { message, schema: schema.clone(), has_wide_type });
        });
    }
    schema
}

pub fn build_stream_error(cause: impl std::fmt::Display) -> Error {
    error!(InvalidInput, "the data is not a valid Arrow IPC stream: {cause}")
}

/// Returns the size of the message that `prefix` starts with, or a lower bound, and its header if
/// that is complete. The end-of-stream marker has no header.
fn parse_message(prefix: &[u8]) -> Result<(usize, Option<Message<'_>>)> {
    let mut remainder = prefix;
    let header_length = match split_u32(&mut remainder) {
        Some(CONTINUATION_MARKER) => split_u32(&mut remainder),
        length => length,
    };
    let Some(header_length) = header_length.map(|length| length as usize) else {
        return Ok((prefix.len() + 1, None));
    };
    if header_length > MAX_HEADER_BYTES {
        ensure!(
            !prefix.starts_with(&CONTINUATION_MARKER.to_le_bytes()),
            LimitExceeded,
            "an Arrow IPC header has {header_length} bytes, and the limit is {MAX_HEADER_BYTES}"
        );
        return Err(build_stream_error(match prefix {
            [b'A', b'R', b'R', b'O', ..] => "it is an Arrow file; write the streaming format",
            [b'P', b'A', b'R', b'1', ..] => "it is a Parquet file",
            _ if prefix[..4].is_ascii() => "it is text, such as JSON or CSV",
            _ => "a message does not start with the marker 0xFFFFFFFF",
        }));
    }
    let header_end = prefix.len() - remainder.len() + header_length;
    let Some(header @ [_, ..]) = remainder.get(..header_length) else {
        return Ok((header_end, None));
    };
    let options = VerifierOptions {
        max_apparent_size: MAX_HEADER_EXPANSION * header_length,
        ..Default::default()
    };
    // The verifier's limit of 64 levels also bounds the recursion of Arrow's decoder.
    let message = root_as_message_with_opts(&options, header).map_err(|cause| match cause {
        InvalidFlatbuffer::DepthLimitReached => {
            error!(InvalidInput, "a column is nested more than {MAX_TYPE_DEPTH} levels deep")
        }
        cause => build_stream_error(cause.to_string().trim_end()),
    })?;
    let body_length = usize::try_from(message.bodyLength())
        .map_err(|_| build_stream_error("a message has a negative length"))?;
    Ok((header_end + body_length, Some(message)))
}

struct WholeMessage<'a> {
    header: Message<'a>,
    /// The header of a record batch or of a dictionary's values.
    batch: Option<arrow::ipc::RecordBatch<'a>>,
    bytes: &'a [u8],
    body: &'a [u8],
}

impl<'a> WholeMessage<'a> {
    fn get_compression(&self) -> Option<CompressionType> {
        Some(self.batch?.compression()?.codec())
    }

    /// Each buffer, and its size after decompression if it is compressed.
    fn iter_buffers(&self) -> impl Iterator<Item = Result<(&'a [u8], Option<usize>)>> {
        let buffers = self.batch.and_then(|batch| batch.buffers()).into_iter().flatten();
        buffers.filter(|buffer| buffer.length() != 0).map(|buffer| {
            let bytes = (self.body.get(buffer.offset() as usize..))
                .and_then(|bytes| bytes.get(..buffer.length() as usize))
                .ok_or_else(|| build_stream_error("a buffer is outside its message"))?;
            // A negative size marks a buffer that was left uncompressed.
            Ok(match self.get_compression().and(bytes.split_first_chunk()) {
                Some((size, bytes)) => (bytes, usize::try_from(i64::from_le_bytes(*size)).ok()),
                None => (bytes, None),
            })
        })
    }
}

/// An end-of-stream marker is `None`, and at most one message after it is parsed.
fn parse_messages(mut stream: &[u8]) -> Result<SmallVec<[Option<WholeMessage<'_>>; 4]>> {
    let mut messages = SmallVec::new();
    while !stream.is_empty() && !matches!(messages[..], [.., None, _]) {
        let (size_bytes, header) = parse_message(stream)?;
        let bytes = stream.split_off(..size_bytes);
        let bytes = bytes.ok_or_else(|| build_stream_error("it ends inside a message"))?;
        messages.push(header.map(|header| {
            let dictionary_batch = || header.header_as_dictionary_batch()?.data();
            let batch = header.header_as_record_batch().or_else(dictionary_batch);
            let body = &bytes[size_bytes - header.bodyLength() as usize..];
            WholeMessage { header, batch, bytes, body }
        }));
    }
    Ok(messages)
}

fn has_wide_column(schema: arrow::ipc::Schema) -> bool {
    schema.fields().into_iter().flatten().any(has_wide_type)
}

fn has_wide_type(field: arrow::ipc::Field) -> bool {
    matches!(field.type_type(), Type::Decimal | Type::Utf8View | Type::BinaryView)
        || field.children().into_iter().flatten().any(has_wide_type)
}

fn measure_messages(messages: &[Option<WholeMessage>], state: &mut StreamState) -> Result<usize> {
    let mut total_bytes: usize = state.dictionary_bytes.values().sum();
    for message in messages.iter().flatten() {
        if let Some(schema) = message.header.header_as_schema() {
            state.has_wide_type = has_wide_column(schema);
        }
        let Some(batch) = message.batch else { continue };
        state.has_compression |= message.get_compression().is_some();
        // Arrow copies a buffer that is not aligned for its type.
        let alignment = if state.has_wide_type { 16 } else { 8 };
        let (mut allocated_bytes, mut decoded_bytes) = (0_usize, 0_usize);
        for buffer in message.iter_buffers() {
            let (bytes, decompressed_bytes) = buffer?;
            let size_bytes = decompressed_bytes.unwrap_or(bytes.len());
            decoded_bytes = decoded_bytes.saturating_add(size_bytes);
            if decompressed_bytes.is_some() || bytes.as_ptr().addr() % alignment != 0 {
                allocated_bytes = allocated_bytes.saturating_add(size_bytes);
            }
        }
        if let Some(dictionary) = message.header.header_as_dictionary_batch() {
            let size_bytes = state.dictionary_bytes.entry(dictionary.id()).or_default();
            let old_bytes = if dictionary.isDelta() { *size_bytes } else { 0 };
            *size_bytes = decoded_bytes.saturating_add(old_bytes);
            // A delta makes a new array of the whole dictionary.
            if dictionary.isDelta() {
                allocated_bytes = allocated_bytes.saturating_add(*size_bytes);
            }
        }
        total_bytes = total_bytes.saturating_add(allocated_bytes);
        // Buffers may overlap, and Arrow validates each one.
        ensure!(
            total_bytes.max(decoded_bytes) <= MAX_DECODED_BYTES,
            LimitExceeded,
            "the Arrow IPC stream decodes to more than {MAX_DECODED_BYTES} bytes"
        );
        let max_length = 8 * decoded_bytes as u64 + MAX_BUFFERLESS_LENGTH;
        let node_lengths = batch.nodes().into_iter().flatten().map(|node| node.length());
        ensure!(
            node_lengths.chain([batch.length()]).all(|length| length as u64 <= max_length),
            InvalidInput,
            "the Arrow IPC stream declares more values than a message of {} bytes can hold",
            message.body.len()
        );
    }
    Ok(total_bytes)
}

/// Arrow decompresses an LZ4 buffer to its end, whatever size it declares.
fn check_lz4_buffers(message: &WholeMessage) -> Result<()> {
    let codec = message.get_compression();
    for buffer in message.iter_buffers().take_while(|_| codec == Some(CompressionType::LZ4_FRAME)) {
        let (bytes, Some(size_bytes @ 1..)) = buffer? else { continue };
        let mut decoder = lz4_flex::frame::FrameDecoder::new(bytes).take(size_bytes as u64 + 1);
        if std::io::copy(&mut decoder, &mut std::io::sink()).ok() != Some(size_bytes as u64) {
            return Err(build_stream_error("a compressed buffer does not have its declared size"));
        }
    }
    Ok(())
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
