//! Messages that wait for the stream, written with vectored writes.

use std::{
    collections::VecDeque,
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
};

use bytes::{Buf, Bytes};
use smallvec::SmallVec;
use tokio::io::AsyncWrite;

use super::{
    Body,
    frame::{HEADER_BYTES, Header, MAX_INTERLEAVED_MESSAGE_COUNT},
};

/// The payload of one frame of an interleaved message. A small reply waits for at most one.
pub const FRAME_PAYLOAD_BYTES: usize = 512 << 10;
/// Linux's `IOV_MAX`.
const MAX_SLICE_COUNT: usize = 1024;
/// Parts of at most this size in all are copied into one `send`. Unlike `writev`, it skips the
/// kernel's file layer, which misses the CPU's cache on a connection that was idle.
const MAX_COPIED_BYTES: usize = 1 << 10;
const MAX_BACKLOG_BYTES: usize = 4 << 20;
const MAX_BACKLOG_MESSAGE_COUNT: usize = 4 * MAX_INTERLEAVED_MESSAGE_COUNT;

struct LargeMessage {
    /// Its `remaining_size` is the size of `parts`.
    header: Header,
    parts: VecDeque<Bytes>,
}

#[derive(Default)]
pub(super) struct SendQueue {
    /// Whole frames in wire order. No part is empty.
    parts: VecDeque<Bytes>,
    size: usize,
    /// The first `MAX_INTERLEAVED_MESSAGE_COUNT` alternate in adding a frame to `parts`.
    large_messages: VecDeque<LargeMessage>,
    /// The messages of one frame that were queued since the queue was last empty.
    message_count: usize,
    needs_flush: bool,
    /// The bytes that were written since the queue was last empty.
    sent_size: usize,
}

impl SendQueue {
    pub fn is_empty(&self) -> bool {
        self.size == 0 && self.large_messages.is_empty() && !self.needs_flush
    }

    /// Whether the remote side reads so slowly that no more of its requests should be taken.
    pub fn is_full(&self) -> bool {
        self.size > MAX_BACKLOG_BYTES || self.large_messages.len() > MAX_BACKLOG_MESSAGE_COUNT
    }

    /// Queues a message as one frame. `size` is that of `body`, at most `MAX_MESSAGE_BYTES`.
    pub fn push_ordered(&mut self, request_id: u32, code: u8, body: Body, size: usize) {
        let header = Header { payload_size: size as u32, remaining_size: 0, request_id, code };
        self.parts.reserve(body.parts.len() + 1);
        self.parts.push_back(header.encode());
        self.parts.extend(body.parts.into_iter().filter(|part| !part.is_empty()));
        self.size += HEADER_BYTES + size;
        self.message_count += 1;
    }

    /// As [`Self::push_ordered`], but later messages may overtake a large one.
    pub fn push_interleaved(&mut self, request_id: u32, code: u8, body: Body, size: usize) {
        if size <= FRAME_PAYLOAD_BYTES {
            return self.push_ordered(request_id, code, body, size);
        }
        let header = Header { payload_size: 0, remaining_size: size as u32, request_id, code };
        self.large_messages.push_back(LargeMessage { header, parts: body.parts.into() });
    }

    /// Writes until the queue is empty or the stream is full. Between the frames of large messages
    /// it yields, so that the thread's other connections wait for at most one.
    pub fn poll_send(
        &mut self,
        context: &mut Context<'_>,
        stream: &mut (impl AsyncWrite + Unpin),
    ) -> Poll<io::Result<()>> {
        let max_sent_size = self.sent_size + FRAME_PAYLOAD_BYTES;
        while self.size > 0 || self.queue_next_frame() {
            if self.sent_size >= max_sent_size && !self.large_messages.is_empty() {
                // Tokio wakes the task after it has polled the sockets.
                ready!(std::pin::pin!(tokio::task::yield_now()).poll(context));
            }
            let size = ready!(self.poll_write(context, Pin::new(&mut *stream)))?;
            if size == 0 {
                return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
            }
            self.advance(size);
        }
        if self.needs_flush {
            ready!(Pin::new(stream).poll_flush(context))?;
            *self = Self::default();
        }
        Poll::Ready(Ok(()))
    }

    fn poll_write(
        &self,
        context: &mut Context<'_>,
        stream: Pin<&mut impl AsyncWrite>,
    ) -> Poll<io::Result<usize>> {
        if self.size <= MAX_COPIED_BYTES {
            let mut bytes = SmallVec::<[u8; MAX_COPIED_BYTES]>::new();
            self.parts.iter().for_each(|part| bytes.extend_from_slice(part));
            return stream.poll_write(context, &bytes);
        }
        let slices: SmallVec<[IoSlice; 32]> =
            self.parts.iter().take(MAX_SLICE_COUNT).map(|part| IoSlice::new(part)).collect();
        stream.poll_write_vectored(context, &slices)
    }

    pub fn get_message_count(&self) -> usize {
        self.message_count
    }

    pub fn get_queued_size(&self) -> usize {
        self.size
    }

    pub fn get_sent_size(&self) -> usize {
        self.sent_size
    }

    /// Replaces the queued parts with one copy. A small part can keep a large buffer allocated.
    pub fn copy_queued_parts(&mut self) {
        let data = self.parts.make_contiguous().concat();
        self.parts.clear();
        self.parts.extend((!data.is_empty()).then(|| data.into()));
    }

    fn advance(&mut self, mut size: usize) {
        self.size -= size;
        self.sent_size += size;
        self.needs_flush = true;
        while let Some(part) = self.parts.front_mut() {
            if size < part.len() {
                return part.advance(size);
            }
            size -= part.len();
            self.parts.pop_front();
        }
    }

    fn queue_next_frame(&mut self) -> bool {
        let Some(mut message) = self.large_messages.pop_front() else { return false };
        let size = FRAME_PAYLOAD_BYTES.min(message.header.remaining_size as usize);
        message.header.payload_size = size as u32;
        message.header.remaining_size -= size as u32;
        self.parts.push_back(message.header.encode());
        self.size += HEADER_BYTES + size;
        let mut missing_size = size;
        while missing_size > 0
            && let Some(mut part) = message.parts.pop_front()
        {
            if part.len() > missing_size {
                message.parts.push_front(part.split_off(missing_size));
            }
            missing_size -= part.len();
            self.parts.extend((!part.is_empty()).then_some(part));
        }
        if message.header.remaining_size > 0 {
            let index = self.large_messages.len().min(MAX_INTERLEAVED_MESSAGE_COUNT - 1);
            self.large_messages.insert(index, message);
        }
        true
    }
}
