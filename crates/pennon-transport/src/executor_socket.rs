//! The socket of a connection that an [`crate::Executor`] runs. It stores no waker, since each of
//! its events wakes the connection's whole task.

use std::{
    io::{self, IoSlice},
    net::{Shutdown, TcpStream},
    os::fd::{AsRawFd, RawFd},
    pin::Pin,
    sync::atomic::{AtomicU8, Ordering::Relaxed},
    task::{Context, Poll, ready},
};

use mio::event::Event;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// The reads and writes of one poll. The thread's other connections then get their turn.
const MAX_OPERATION_COUNT: u8 = 32;

#[derive(Clone, Copy)]
pub(super) struct Readiness(pub u8);

impl Readiness {
    pub const NONE: Self = Self(0);
    const READABLE: u8 = 1;
    const WRITABLE: u8 = 2;
    /// The end of the stream follows the unread bytes, and has no event of its own.
    const CLOSED: u8 = 4;

    pub fn from_event(event: &Event) -> Self {
        if event.is_read_closed() || event.is_write_closed() || event.is_error() {
            return Self(Self::READABLE | Self::WRITABLE | Self::CLOSED);
        }
        Self(
            (u8::from(event.is_readable()) * Self::READABLE)
                | (u8::from(event.is_writable()) * Self::WRITABLE),
        )
    }
}

/// Only the thread that polls the connection uses the atomics.
pub(super) struct ExecutorSocket {
    stream: TcpStream,
    readiness: AtomicU8,
    operation_count: AtomicU8,
}

impl ExecutorSocket {
    /// `stream` must be non-blocking.
    pub fn new(stream: TcpStream) -> Self {
        Self { stream, readiness: 0.into(), operation_count: 0.into() }
    }

    /// `readiness` has the events since the previous call.
    pub fn start_poll(&self, readiness: Readiness) {
        self.readiness.store(self.readiness.load(Relaxed) | readiness.0, Relaxed);
        self.operation_count.store(0, Relaxed);
    }

    fn clear_readiness(&self, direction: u8) {
        self.readiness.store(self.readiness.load(Relaxed) & !direction, Relaxed);
    }

    fn poll_operation(
        &self,
        context: &mut Context<'_>,
        direction: u8,
        operation: impl FnOnce(SockRef<'_>) -> io::Result<usize>,
    ) -> Poll<io::Result<usize>> {
        if self.readiness.load(Relaxed) & direction == 0 {
            return Poll::Pending;
        }
        let operation_count = self.operation_count.load(Relaxed);
        if operation_count == MAX_OPERATION_COUNT {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        self.operation_count.store(operation_count + 1, Relaxed);
        match operation(SockRef::from(&self.stream)) {
            Err(cause) if cause.kind() == io::ErrorKind::WouldBlock => {
                self.clear_readiness(direction);
                Poll::Pending
            }
            result => Poll::Ready(result),
        }
    }
}

impl AsRawFd for ExecutorSocket {
    fn as_raw_fd(&self) -> RawFd {
        self.stream.as_raw_fd()
    }
}

impl AsyncRead for &ExecutorSocket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        // SAFETY: `recv` writes only initialized bytes.
        let unfilled_bytes = unsafe { buffer.unfilled_mut() };
        let receive = |socket: SockRef<'_>| socket.recv(unfilled_bytes);
        let size = ready!(self.poll_operation(context, Readiness::READABLE, receive))?;
        // A short read has emptied the socket, which saves the read that would fail.
        if size < buffer.remaining() && self.readiness.load(Relaxed) & Readiness::CLOSED == 0 {
            self.clear_readiness(Readiness::READABLE * u8::from(size > 0));
        }
        // SAFETY: `recv` has initialized `size` bytes.
        unsafe { buffer.assume_init(size) };
        buffer.advance(size);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for &ExecutorSocket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_operation(context, Readiness::WRITABLE, |socket| socket.send(data))
    }

    /// Unlike `writev`, `sendmsg` skips the kernel's file layer.
    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.poll_operation(context, Readiness::WRITABLE, |socket| socket.send_vectored(slices))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(self.stream.shutdown(Shutdown::Write))
    }
}
