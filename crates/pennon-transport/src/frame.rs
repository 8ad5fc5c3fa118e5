//! The frame format, and the reader that reassembles messages from frames.

use std::{
    cell::{Cell, RefCell},
    io,
    pin::Pin,
    task::{Context, Poll, ready},
};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use pennon_core::{Error, Result};
use tokio::io::AsyncRead;
use tokio_util::io::poll_read_buf;

use super::memory::{MemoryGuard, Progress};

/// The largest body of any request or reply.
pub const MAX_MESSAGE_BYTES: usize = 2 << 30;
/// Messages that may be partly sent on one connection at a time.
pub(super) const MAX_INTERLEAVED_MESSAGE_COUNT: usize = 8;
/// Requests that may await their replies on one connection.
pub(super) const MAX_IN_FLIGHT_COUNT: usize = 16_384;
pub(super) const HEADER_BYTES: usize = 13;
pub(super) const REPLY_OK: u8 = 0;
pub(super) const REPLY_ERROR: u8 = 1;

/// Holds a typical fetch reply, and is below the size at which glibc calls `mmap`.
const READ_BUFFER_BYTES: usize = 120 << 10;
/// A read buffer grows with the replies that are awaited, so that one read takes a batch of them.
const MAX_READ_BUFFER_FACTOR: usize = 4;
/// The read buffers that a thread keeps for reuse, beside the current one.
const MAX_RETIRED_BUFFER_COUNT: usize = 8;
/// A smaller body is copied, so that it does not keep a whole read buffer allocated.
const MIN_SHARED_BODY_BYTES: usize = 16 << 10;

thread_local! {
    /// Shared by the connections of a thread. It is reused once no body refers to it.
    static READ_BUFFER: Cell<BytesMut> = Cell::new(BytesMut::new());
    /// Earlier read buffers that bodies still referred to. The allocator would replace each with
    /// memory that is in no cache of the CPU.
    static RETIRED_BUFFERS: RefCell<Vec<BytesMut>> = const { RefCell::new(Vec::new()) };
}

/// A buffer with room for `awaited_count` typical replies, or for one.
fn take_read_buffer(awaited_count: usize) -> BytesMut {
    let size = awaited_count.div_ceil(2).clamp(1, MAX_READ_BUFFER_FACTOR) * READ_BUFFER_BYTES;
    let mut buffer = READ_BUFFER.take();
    if buffer.try_reclaim(size) || buffer.capacity() >= size / 2 {
        return buffer;
    }
    RETIRED_BUFFERS.with_borrow_mut(|buffers| {
        let index = buffers.iter_mut().rposition(|buffer| buffer.try_reclaim(size));
        let free_buffer = index.map(|index| buffers.remove(index));
        if buffers.len() == MAX_RETIRED_BUFFER_COUNT {
            buffers.remove(0);
        }
        buffers.push(buffer);
        free_buffer.unwrap_or_else(|| BytesMut::with_capacity(size))
    })
}

/// Precedes each frame's payload. The integers are little-endian.
#[derive(Clone, Copy, Debug)]
pub(super) struct Header {
    pub payload_size: u32,
    /// The bytes of the message that follow in later frames.
    pub remaining_size: u32,
    pub request_id: u32,
    /// The method of a request, or `REPLY_OK` or `REPLY_ERROR`.
    pub code: u8,
}

impl Header {
    pub fn encode(self) -> Bytes {
        let mut bytes = Vec::with_capacity(HEADER_BYTES);
        bytes.put_u32_le(self.payload_size);
        bytes.put_u32_le(self.remaining_size);
        bytes.put_u32_le(self.request_id);
        bytes.put_u8(self.code);
        bytes.into()
    }

    fn decode(mut bytes: &[u8]) -> Self {
        Self {
            payload_size: bytes.get_u32_le(),
            remaining_size: bytes.get_u32_le(),
            request_id: bytes.get_u32_le(),
            code: bytes.get_u8(),
        }
    }

    fn get_message_size(self) -> usize {
        self.payload_size as usize + self.remaining_size as usize
    }
}

/// The share of a memory budget that a large message takes.
pub(super) type Reservation = Option<MemoryGuard>;

pub(super) struct Message {
    pub request_id: u32,
    pub code: u8,
    /// An error if the message was refused. The reader discards the bytes of such a message.
    pub body: Result<Bytes>,
    pub reservation: Reservation,
}

struct PartialMessage {
    request_id: u32,
    missing_size: usize,
    /// `None` for a refused message.
    buffer: Option<Vec<u8>>,
    reservation: Reservation,
}

#[derive(Default)]
pub(super) struct FrameReader {
    /// Bytes that were read and not yet parsed.
    input: Bytes,
    header_bytes: [u8; HEADER_BYTES],
    header_size: usize,
    /// The frame being read, with `payload_size` counting down. Its message is the last of
    /// `partial_messages`.
    frame: Option<Header>,
    partial_messages: Vec<PartialMessage>,
}

impl FrameReader {
    /// The partly received messages that hold a reservation, the least recently continued first.
    /// Each comes with its whole size.
    pub fn iter_reserved_messages(&self) -> impl Iterator<Item = (Progress, usize)> {
        let messages = self.partial_messages.iter().filter(|message| message.reservation.is_some());
        messages.map(|message| {
            let size = message.missing_size + message.buffer.as_ref().map_or(0, Vec::len);
            ((message.request_id, message.missing_size), size)
        })
    }

    /// Reads once, and returns false at the end of the stream. Call it only after
    /// [`Self::parse_message`] has returned `None`. `awaited_count` is the number of replies that
    /// may arrive.
    pub fn poll_fill(
        &mut self,
        context: &mut Context<'_>,
        stream: &mut (impl AsyncRead + Unpin),
        awaited_count: usize,
    ) -> Poll<io::Result<bool>> {
        if let Some(frame) = &mut self.frame
            && frame.payload_size as usize >= MIN_SHARED_BODY_BYTES
            && let Some(message) = self.partial_messages.last_mut()
            && let Some(buffer) = &mut message.buffer
        {
            let mut destination = buffer.limit(frame.payload_size as usize);
            let size = ready!(poll_read_buf(Pin::new(stream), context, &mut destination))?;
            frame.payload_size -= size as u32;
            message.missing_size -= size;
            return Poll::Ready(Ok(size > 0));
        }
        let mut buffer = take_read_buffer(awaited_count);
        let result = poll_read_buf(Pin::new(stream), context, &mut buffer);
        if !buffer.is_empty() {
            self.input = buffer.split().freeze();
        }
        READ_BUFFER.set(buffer);
        result.map_ok(|size| size > 0)
    }

    /// Returns the next message in the bytes read so far. `admit` is called with the size of each
    /// message, before any memory is allocated for it.
    pub fn parse_message(
        &mut self,
        admit: impl Fn(usize) -> Result<Reservation>,
    ) -> io::Result<Option<Message>> {
        loop {
            if let Some(message) = self.parse_payload() {
                return Ok(Some(message));
            }
            let Some(header) = self.frame.is_none().then(|| self.parse_header()).flatten() else {
                // Releases the read buffer.
                self.input = Bytes::new();
                return Ok(None);
            };
            if let Some(message) = self.start_frame(header, &admit)? {
                return Ok(Some(message));
            }
        }
    }

    fn parse_header(&mut self) -> Option<Header> {
        let size = self.input.len().min(HEADER_BYTES - self.header_size);
        self.input.copy_to_slice(&mut self.header_bytes[self.header_size..][..size]);
        self.header_size += size;
        (self.header_size == HEADER_BYTES).then(|| {
            self.header_size = 0;
            Header::decode(&self.header_bytes)
        })
    }

    fn start_frame(
        &mut self,
        header: Header,
        admit: impl Fn(usize) -> Result<Reservation>,
    ) -> io::Result<Option<Message>> {
        let Header { request_id, code, .. } = header;
        let size = header.get_message_size();
        let messages = &mut self.partial_messages;
        if let Some(index) = messages.iter().position(|message| message.request_id == request_id) {
            if messages[index].missing_size != size {
                return Err(io::Error::other("a frame disagrees with the size of its message"));
            }
            messages[index..].rotate_left(1);
            self.frame = Some(header);
            return Ok(None);
        }
        // One more than the interleaved messages: a message of one frame may span reads.
        if size > MAX_MESSAGE_BYTES || messages.len() > MAX_INTERLEAVED_MESSAGE_COUNT {
            return Err(io::Error::other("a frame exceeds the limits of the transport"));
        }
        let (buffer, reservation, refusal): (_, _, Option<Error>) = match admit(size) {
            Ok(reservation) if header.remaining_size == 0 && size <= self.input.len() => {
                let body = self.input.split_to(size);
                let is_shared = size >= MIN_SHARED_BODY_BYTES;
                let body = Ok(if is_shared { body } else { Bytes::copy_from_slice(&body) });
                return Ok(Some(Message { request_id, code, body, reservation }));
            }
            Ok(reservation) => (Some(Vec::with_capacity(size)), reservation, None),
            Err(error) => (None, None, Some(error)),
        };
        messages.push(PartialMessage { request_id, missing_size: size, buffer, reservation });
        self.frame = Some(header);
        Ok(refusal.map(|error| Message { request_id, code, body: Err(error), reservation: None }))
    }

    /// Moves input to the current frame's message, and returns the message if that completes it.
    fn parse_payload(&mut self) -> Option<Message> {
        let frame = self.frame.as_mut()?;
        let message = self.partial_messages.last_mut()?;
        let size = self.input.len().min(frame.payload_size as usize);
        if let Some(buffer) = &mut message.buffer {
            buffer.extend_from_slice(&self.input[..size]);
        }
        self.input.advance(size);
        message.missing_size -= size;
        frame.payload_size -= size as u32;
        let Header { request_id, code, .. } =
            self.frame.take_if(|frame| frame.payload_size == 0)?;
        let message = self.partial_messages.pop_if(|message| message.missing_size == 0)?;
        let body = Ok(message.buffer?.into());
        Some(Message { request_id, code, body, reservation: message.reservation })
    }
}
