//! The request loop of one accepted connection.
//!
//! One task reads, runs the handler's futures and writes. A request that is answered without
//! waiting therefore costs one read and one vectored write, and no spawn or wake-up.

use std::{
    future::poll_fn,
    io,
    pin::{Pin, pin},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    task::{Context, Poll, Waker},
};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use pennon_core::{Result, error, prefetch_value};
use smallvec::SmallVec;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::{
    Body, MAX_MESSAGE_BYTES, ServerOptions, Stream, encode_message,
    frame::{FrameReader, MAX_IN_FLIGHT_COUNT, Message, REPLY_ERROR, REPLY_OK, Reservation},
    memory::{Backlog, StallMonitor},
    send_queue::{FRAME_PAYLOAD_BYTES, SendQueue},
};

/// This many waiting requests are polled on every wake-up. That is cheaper than
/// `FuturesUnordered`, which schedules the task once more after each new future.
const MAX_POLLED_CALL_COUNT: usize = 4;
/// Replies to pipelined requests are written once they reach this size, while still in the CPU
/// cache, and so that the first does not wait for the last.
const SEND_THRESHOLD_BYTES: usize = 256 << 10;
/// Requests that waited can finish all at once. Beyond this, their replies need a reservation.
const MAX_UNRESERVED_BYTES: usize = 2 * SEND_THRESHOLD_BYTES;
/// A smaller reply takes about as much memory as the error that would replace it.
const MIN_DROPPED_REPLY_BYTES: usize = 1 << 10;

/// Reading a token locks it, so the connections of a listener first read a flag that they share.
#[derive(Clone, Default)]
pub(super) struct Shutdown {
    pub token: CancellationToken,
    /// Set before `token` is cancelled.
    pub may_have_begun: Arc<AtomicBool>,
}

pub(super) async fn answer_requests<F: Future<Output = Result<Body>>>(
    stream: impl Stream,
    handle: impl Fn(u8, Bytes) -> F,
    options: &ServerOptions,
    shutdown: &Shutdown,
) -> io::Result<()> {
    let mut connection = ServerConnection {
        stream,
        handle,
        options,
        reader: FrameReader::default(),
        send_queue: SendQueue::default(),
        polled_calls: SmallVec::new(),
        other_calls: None,
        backlog: Backlog::default(),
        request_monitor: None,
        reply_monitor: None,
        is_draining: false,
    };
    // Polling a token locks it, so each connection polls its own.
    let mut cancelled = pin!(shutdown.token.child_token().cancelled_owned());
    let mut registered_waker = Waker::noop().clone();
    let result = poll_fn(|context| {
        // The waker changes only when the connection moves, so most polls need no registration.
        if !registered_waker.will_wake(context.waker())
            || shutdown.may_have_begun.load(Ordering::Acquire)
        {
            if cancelled.poll_unpin(context).is_ready() {
                return Poll::Ready(None);
            }
            registered_waker.clone_from(context.waker());
        }
        connection.poll_requests(context).map(Some)
    });
    if let Some(result) = result.await {
        return result;
    }
    connection.is_draining = true;
    let drain = poll_fn(|context| connection.poll_requests(context));
    Box::pin(timeout(options.drain_timeout, drain)).await?
}

struct Call<F> {
    request_id: u32,
    future: Pin<Box<F>>,
    _reservation: Reservation,
}

impl<F: Future> Future for Call<F> {
    type Output = (u32, F::Output);

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.future.poll_unpin(context).map(|reply| (self.request_id, reply))
    }
}

struct ServerConnection<'a, S, H, F> {
    stream: S,
    handle: H,
    options: &'a ServerOptions,
    reader: FrameReader,
    send_queue: SendQueue,
    polled_calls: SmallVec<[Call<F>; 1]>,
    other_calls: Option<FuturesUnordered<Call<F>>>,
    backlog: Backlog,
    /// Present while a large request is incomplete.
    request_monitor: Option<Box<StallMonitor>>,
    /// Present while replies wait for the client.
    reply_monitor: Option<Box<StallMonitor>>,
    is_draining: bool,
}

impl<S, H, F> ServerConnection<'_, S, H, F>
where
    S: Stream,
    H: Fn(u8, Bytes) -> F,
    F: Future<Output = Result<Body>>,
{
    fn poll_requests(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_polled_calls(context);
        // Tokio's cooperative budget bounds this loop.
        loop {
            let is_input_parsed = self.start_calls(context)?;
            self.poll_other_calls(context);
            let is_sent = self.send_queue.poll_send(context, &mut self.stream)?.is_ready();
            if is_sent {
                self.reply_monitor = None;
            }
            let is_reserved =
                self.backlog.resize(self.send_queue.get_queued_size(), &*self.options.memory);
            if self.send_queue.is_full() || !is_reserved {
                return self.poll_stall(context).map(Err);
            }
            if !is_input_parsed {
                continue;
            }
            match self.reader.poll_fill(context, &mut self.stream, 0)? {
                Poll::Ready(true) => {}
                Poll::Pending if !(self.is_draining && is_sent && self.count_calls() == 0) => {
                    return self.poll_stall(context).map(Err);
                }
                _ => return Poll::Ready(Ok(())),
            }
        }
    }

    /// Resolves once a transfer that holds memory of the shared budget has stalled.
    fn poll_stall(&mut self, context: &mut Context<'_>) -> Poll<io::Error> {
        let (stall_timeout, memory) = (self.options.stall_timeout, &*self.options.memory);
        let mut poll_monitor = |monitor: &mut Option<Box<StallMonitor>>,
                                progress,
                                is_contended: &dyn Fn() -> bool| {
            let Some(progress) = progress else {
                *monitor = None;
                return Ok(false);
            };
            let monitor =
                monitor.get_or_insert_with(|| Box::new(StallMonitor::new(progress, stall_timeout)));
            let mut has_waited = false;
            while monitor.poll_interval(context, progress, stall_timeout, is_contended)?.is_ready()
            {
                has_waited = true;
            }
            io::Result::Ok(has_waited)
        };
        let request_progress = self.reader.iter_reserved_messages().next().map(|it| it.0);
        let is_request_contended = || {
            self.reader
                .iter_reserved_messages()
                .any(|(_, size)| memory.is_request_memory_contended(size))
        };
        let reply_progress =
            (!self.send_queue.is_empty()).then(|| (0, self.send_queue.get_sent_size()));
        let has_waited =
            poll_monitor(&mut self.request_monitor, request_progress, &is_request_contended)
                .and_then(|_| {
                    poll_monitor(&mut self.reply_monitor, reply_progress, &|| memory.is_contended())
                });
        match has_waited {
            Ok(true) => self.send_queue.copy_queued_parts(),
            Ok(false) => {}
            Err(error) => return Poll::Ready(error),
        }
        Poll::Pending
    }

    fn count_calls(&self) -> usize {
        self.polled_calls.len() + self.other_calls.as_ref().map_or(0, FuturesUnordered::len)
    }

    /// Returns false if it stopped early so that the queued replies can be written.
    fn start_calls(&mut self, context: &mut Context<'_>) -> io::Result<bool> {
        let max_queued_size = self.send_queue.get_queued_size() + SEND_THRESHOLD_BYTES;
        while !self.send_queue.is_full() && self.send_queue.get_queued_size() < max_queued_size {
            match self.reader.parse_message(|size| self.options.admit_request(size))? {
                Some(message) => self.start_call(context, message),
                None => return Ok(true),
            }
        }
        Ok(false)
    }

    fn start_call(&mut self, context: &mut Context<'_>, message: Message) {
        let Message { request_id, code, body, reservation } = message;
        let reply = match body {
            Err(error) => Err(error),
            Ok(_) if self.is_draining => Err(error!(Unavailable, "the node is shutting down")),
            Ok(_) if self.count_calls() >= MAX_IN_FLIGHT_COUNT => Err(error!(
                Overloaded,
                "the connection has {MAX_IN_FLIGHT_COUNT} requests in flight"
            )),
            Ok(body) => {
                let mut future = Box::pin((self.handle)(code, body));
                let Poll::Ready(reply) = future.poll_unpin(context) else {
                    return self.add_call(Call { request_id, future, _reservation: reservation });
                };
                reply
            }
        };
        queue_reply(&mut self.send_queue, &mut self.backlog, self.options, request_id, reply);
    }

    fn add_call(&mut self, call: Call<F>) {
        if self.polled_calls.len() < MAX_POLLED_CALL_COUNT {
            self.polled_calls.push(call);
        } else {
            self.other_calls.get_or_insert_default().push(call);
        }
    }

    fn poll_polled_calls(&mut self, context: &mut Context<'_>) {
        self.polled_calls.iter().for_each(|call| prefetch_value(&*call.future));
        self.polled_calls.retain_mut(|call| {
            let Poll::Ready((request_id, reply)) = call.poll_unpin(context) else { return true };
            queue_reply(&mut self.send_queue, &mut self.backlog, self.options, request_id, reply);
            false
        });
    }

    fn poll_other_calls(&mut self, context: &mut Context<'_>) {
        while let Some(calls) = &mut self.other_calls {
            match calls.poll_next_unpin(context) {
                Poll::Ready(Some((id, reply))) => {
                    queue_reply(&mut self.send_queue, &mut self.backlog, self.options, id, reply)
                }
                Poll::Ready(None) => self.other_calls = None,
                Poll::Pending => return,
            }
        }
    }
}

fn queue_reply(
    send_queue: &mut SendQueue,
    backlog: &mut Backlog,
    options: &ServerOptions,
    request_id: u32,
    reply: Result<Body>,
) {
    let error = match reply.map(|body| (body.get_size(), body)) {
        // The handler accounts for a reply of several frames.
        Ok((size, _))
            if (MIN_DROPPED_REPLY_BYTES..=FRAME_PAYLOAD_BYTES).contains(&size)
                && send_queue.get_queued_size() > MAX_UNRESERVED_BYTES
                && !backlog.resize(send_queue.get_queued_size() + size, &*options.memory) =>
        {
            error!(OutcomeUnknown, "no memory for a reply of {size} bytes behind the unread ones")
        }
        Ok((size, body)) if size <= MAX_MESSAGE_BYTES => {
            return send_queue.push_interleaved(request_id, REPLY_OK, body, size);
        }
        Ok((size, _)) => {
            error!(
                LimitExceeded,
                "a reply of {size} bytes exceeds the limit of {MAX_MESSAGE_BYTES}"
            )
        }
        Err(error) => error,
    };
    let body = encode_message(&error).expect("every Error can be encoded");
    let size = body.get_size();
    send_queue.push_interleaved(request_id, REPLY_ERROR, body, size);
}
