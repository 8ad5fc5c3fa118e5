//! The socket of an HTTP client. It counts the read buffer, and fails a write that the client does
//! not accept in time.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use pennon_transport::BoxStream;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    time::{Instant, Sleep, sleep},
};

use super::{
    connections::Connection,
    transfer::{CHECK_INTERVAL, TransferProgress},
};
use crate::runtime::{MemoryBudget, MemoryClass};

/// The limit on a request's headers, and on each of the server's two buffers.
pub const MAX_BUFFER_BYTES: usize = 128 << 10;
/// The read buffer starts with this size, and doubles.
const MIN_BUFFER_BYTES: usize = 8 << 10;

pub struct ClientStream {
    stream: BoxStream,
    connection: Arc<Connection>,
    memory: Arc<MemoryBudget>,
    /// The bytes read since the last write, which bound the contents of the read buffer.
    request_bytes: usize,
    buffer_bytes: usize,
    progress: TransferProgress,
    /// While a write is blocked: when the wait was last recorded, and the next check.
    blocked_write: Option<(Instant, Pin<Box<Sleep>>)>,
}

impl ClientStream {
    pub fn new(stream: BoxStream, connection: Arc<Connection>, memory: Arc<MemoryBudget>) -> Self {
        let (request_bytes, progress, blocked_write) = Default::default();
        let buffer_bytes = MIN_BUFFER_BYTES;
        Self { stream, connection, memory, request_bytes, buffer_bytes, progress, blocked_write }
    }

    /// Records the result of a write, and replaces a wait that is too long with an error.
    fn monitor_write(
        &mut self,
        context: &mut Context<'_>,
        result: Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        if let Poll::Ready(result) = result {
            if let Some((blocked_at, _)) = self.blocked_write.take() {
                self.progress.record_wait(blocked_at.elapsed());
            }
            self.request_bytes = 0;
            return Poll::Ready(
                result.inspect(|size_bytes| self.progress.record_bytes(*size_bytes)),
            );
        }
        loop {
            let is_contended = self.memory.is_contended(MemoryClass::Reply);
            self.progress.check_progress(is_contended).map_err(io::Error::other)?;
            let start_wait = || (Instant::now(), Box::pin(sleep(CHECK_INTERVAL)));
            let (blocked_at, timer) = self.blocked_write.get_or_insert_with(start_wait);
            ready!(timer.as_mut().poll(context));
            self.progress.record_wait(blocked_at.elapsed());
            self.blocked_write = None;
        }
    }
}

impl AsyncRead for ClientStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.buffer_bytes < 2 * MAX_BUFFER_BYTES && self.connection.must_keep_buffer() {
            // hyper enlarges its buffer only after a read that fills it.
            let mut part = ReadBuf::new(
                buffer.initialize_unfilled_to(buffer.remaining().min(MIN_BUFFER_BYTES - 1)),
            );
            ready!(Pin::new(&mut self.stream).poll_read(context, &mut part))?;
            let size_bytes = part.filled().len();
            buffer.advance(size_bytes);
            return Poll::Ready(Ok(()));
        }
        let filled_bytes = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        self.request_bytes += buffer.filled().len() - filled_bytes;
        let buffer_bytes = 2 * self.request_bytes.min(MAX_BUFFER_BYTES).next_power_of_two();
        if buffer_bytes > self.buffer_bytes {
            self.connection.add_buffer_bytes(buffer_bytes - self.buffer_bytes);
            self.buffer_bytes = buffer_bytes;
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for ClientStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(data)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut self.stream).poll_write_vectored(context, slices);
        self.monitor_write(context, result)
    }

    /// Otherwise the server would copy each reply into its own buffer, which no budget counts.
    fn is_write_vectored(&self) -> bool {
        true
    }

    /// A TLS stream can block here, with all bytes accepted.
    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        match Pin::new(&mut self.stream).poll_flush(context) {
            Poll::Pending => self.monitor_write(context, Poll::Pending).map_ok(drop),
            result => {
                self.blocked_write = None;
                result
            }
        }
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        match Pin::new(&mut self.stream).poll_shutdown(context) {
            Poll::Pending => self.monitor_write(context, Poll::Pending).map_ok(drop),
            result => result,
        }
    }
}
