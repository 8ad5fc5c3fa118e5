//! Moves a connection, with its requests in flight, from one runtime to another.

use std::{
    future::poll_fn,
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll},
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    runtime::{self, Handle},
};

pub(super) trait MigratingTask: Send + 'static {
    /// Is called before each poll. `None` leaves the task where it is.
    fn select_runtime(&self) -> Option<&Handle>;

    fn poll_task(&mut self, context: &mut Context<'_>) -> Poll<()>;
}

/// An idle task costs nothing: it moves when it is next woken.
pub(super) fn spawn_migrating(task: impl MigratingTask) {
    let runtime = task.select_runtime().map_or_else(Handle::current, Handle::clone);
    let (runtime_id, mut slot) = (runtime.id(), Some(task));
    runtime.spawn(poll_fn(move |context| {
        let is_misplaced = |task: &mut _| {
            MigratingTask::select_runtime(task).is_some_and(|runtime| runtime.id() != runtime_id)
        };
        if let Some(task) = slot.take_if(is_misplaced) {
            spawn_migrating(task);
        }
        slot.as_mut().map_or(Poll::Ready(()), |task| task.poll_task(context))
    }));
}

/// A socket that joins the event loop of whichever runtime polls it.
pub(super) struct MigratingSocket {
    /// `None` after a failure to move.
    stream: Option<TcpStream>,
    runtime_id: runtime::Id,
}

impl MigratingSocket {
    /// `stream` belongs to the current runtime.
    pub fn new(stream: TcpStream) -> Self {
        Self { stream: Some(stream), runtime_id: Handle::current().id() }
    }

    fn get_stream(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        let runtime_id = Handle::current().id();
        if let Some(stream) = self.stream.take_if(|_| runtime_id != self.runtime_id) {
            *self = Self::new(TcpStream::from_std(stream.into_std()?)?);
        }
        self.stream.as_mut().map(Pin::new).ok_or_else(|| io::ErrorKind::NotConnected.into())
    }
}

impl AsyncRead for MigratingSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.get_stream()?.poll_read(context, buffer)
    }
}

impl AsyncWrite for MigratingSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.get_stream()?.poll_write(context, data)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.get_stream()?.poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_stream()?.poll_shutdown(context)
    }
}
