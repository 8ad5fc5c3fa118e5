//! The calling side of one connection.
//!
//! A caller writes its request to the stream itself, which saves a task switch. A driver task
//! reads the replies, and writes batched requests and whatever did not fit in the stream.

use std::{
    collections::BTreeMap,
    future::poll_fn,
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    task::{Context, Poll, Waker, ready},
    time::Duration,
};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use pennon_core::{Error, Result, ensure, error};
use serde::{Serialize, de::DeserializeOwned};
use tokio::{sync::oneshot, time::Instant};

use super::{
    Body, BoxStream, Credential, MAX_MESSAGE_BYTES, Stream, decode_message, encode_message,
    frame::{FrameReader, MAX_IN_FLIGHT_COUNT, Message, REPLY_OK},
    handshake::perform_client_handshake,
    send_queue::SendQueue,
};

/// A connection is closed when calls have timed out for this long with no progress in between.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// A socket that has failed is released at a random time within this. A node that dies ends all its
/// connections at once, and releasing 750 sockets would stall the calls to other nodes for 25 ms.
const MAX_RELEASE_DELAY: Duration = Duration::from_secs(1);

/// Clones share the connection, which closes when they and all pending replies are dropped.
pub struct Connection(Arc<Shared>);

/// One allocation, since a process with thousands of connections misses the CPU's cache on each.
struct Shared {
    /// `None` once the connection is closed.
    state: Mutex<Option<State>>,
    is_closed: AtomicBool,
    /// The message count of the send queue. The lock of `state` is held during system calls.
    batched_request_count: AtomicUsize,
    /// The clones of the [`Connection`]. The driver is not one.
    handle_count: AtomicUsize,
}

struct State {
    stream: BoxStream,
    send_queue: SendQueue,
    /// Ordered, so that a simulation sees callers fail in the same order in every run.
    reply_senders: BTreeMap<u32, oneshot::Sender<Result<Bytes>>>,
    next_request_id: u32,
    /// `None` until the driver's first poll.
    driver_waker: Option<Waker>,
    /// The first timeout since bytes were last received, or a blocked write last advanced.
    stalled_since: Option<Instant>,
}

/// The reply to a request that has been queued. Dropping it does not cancel the request.
pub struct PendingReply {
    receiver: oneshot::Receiver<Result<Bytes>>,
    connection: Connection,
}

impl PendingReply {
    pub fn get_connection(&self) -> &Connection {
        &self.connection
    }
}

impl Future for PendingReply {
    type Output = Result<Bytes>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.receiver).poll(context).map(|reply| {
            reply.unwrap_or_else(|_| Err(error!(OutcomeUnknown, "the connection was closed")))
        })
    }
}

impl Connection {
    /// Performs the handshake, with no timeout, and spawns the driver task.
    pub async fn open(stream: impl Stream + 'static, credential: &Credential) -> Result<Self> {
        Self::open_boxed(Box::new(stream), credential).await
    }

    pub(super) async fn open_boxed(mut stream: BoxStream, credential: &Credential) -> Result<Self> {
        perform_client_handshake(&mut stream, credential).await?;
        let state = State {
            stream,
            send_queue: SendQueue::default(),
            reply_senders: BTreeMap::new(),
            next_request_id: 0,
            driver_waker: None,
            stalled_since: None,
        };
        let shared = Arc::new(Shared {
            state: Mutex::new(Some(state)),
            is_closed: false.into(),
            batched_request_count: 0.into(),
            handle_count: 1.into(),
        });
        let mut driver = Driver { shared: shared.clone(), reader: FrameReader::default() };
        tokio::spawn(async move {
            let Err(cause) = poll_fn(|context| driver.poll_stream(context)).await else { return };
            let _stream = driver.shared.close(&cause.to_string());
            drop(driver);
            if cause.kind() != io::ErrorKind::Other {
                tokio::time::sleep(MAX_RELEASE_DELAY.mul_f64(rand::random())).await;
            }
        });
        Ok(Self(shared))
    }

    pub fn is_closed(&self) -> bool {
        self.0.is_closed.load(Ordering::Relaxed)
    }

    /// Fails the calls in flight with `OutcomeUnknown`.
    pub fn close(&self) {
        self.0.close("the caller closed it");
    }

    /// Queues a request before it returns, so the handler sees requests in the order of these
    /// calls. After an error, nothing was sent.
    pub fn send(&self, method: u8, body: impl Into<Body>) -> Result<PendingReply> {
        self.queue_request(method, body.into(), false)
    }

    /// As [`Self::send`], but the driver task writes the request, together with those that other
    /// tasks queue before it runs.
    pub fn send_batched(&self, method: u8, body: impl Into<Body>) -> Result<PendingReply> {
        self.queue_request(method, body.into(), true)
    }

    /// The requests that have been queued since the stream last took all of them.
    pub fn count_batched_requests(&self) -> usize {
        self.0.batched_request_count.load(Ordering::Relaxed)
    }

    /// The requests that have no reply yet, also those whose caller has stopped waiting.
    pub fn count_pending_calls(&self) -> usize {
        self.0.state.lock().as_ref().map_or(0, |state| state.reply_senders.len())
    }

    fn queue_request(&self, method: u8, body: Body, is_batched: bool) -> Result<PendingReply> {
        let size = body.get_size();
        ensure!(
            size <= MAX_MESSAGE_BYTES,
            LimitExceeded,
            "a request of {size} bytes exceeds the limit of {MAX_MESSAGE_BYTES}"
        );
        let (sender, receiver) = oneshot::channel();
        let mut guard = self.0.state.lock();
        let state =
            guard.as_mut().ok_or_else(|| error!(Unavailable, "the connection is closed"))?;
        let request_id = state.register_call(sender)?;
        let was_idle = state.send_queue.is_empty();
        state.send_queue.push_ordered(request_id, method, body, size);
        let mut result = Poll::Pending;
        // If the stream is full, it wakes the driver when it has room.
        if was_idle && let Some(waker) = &state.driver_waker {
            if is_batched {
                waker.wake_by_ref();
            } else {
                result =
                    state.send_queue.poll_send(&mut Context::from_waker(waker), &mut state.stream);
            }
        }
        self.0.publish_batch_size(state);
        drop(guard);
        if let Poll::Ready(Err(cause)) = result {
            self.0.close(&cause.to_string());
        }
        Ok(PendingReply { receiver, connection: self.clone() })
    }

    /// Has no timeout.
    pub async fn call(&self, method: u8, body: impl Into<Body>) -> Result<Bytes> {
        self.send(method, body)?.await
    }

    /// As [`Self::call`], with encoded bodies.
    pub async fn call_message<T: DeserializeOwned>(
        &self,
        method: u8,
        request: &(impl Serialize + ?Sized),
    ) -> Result<T> {
        decode_message(&self.call(method, encode_message(request)?).await?)
    }

    /// Records that a call timed out. A peer that loses power or is partitioned does not close
    /// its connections, so repeated timeouts with no progress close this one.
    pub fn report_timeout(&self) {
        let is_stalled = self.0.state.lock().as_mut().is_some_and(|state| {
            state.stalled_since.get_or_insert_with(Instant::now).elapsed() >= STALL_TIMEOUT
        });
        if is_stalled {
            self.0.close("the remote side stopped answering");
        }
    }
}

impl Clone for Connection {
    fn clone(&self) -> Self {
        self.0.handle_count.fetch_add(1, Ordering::Relaxed);
        Self(self.0.clone())
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        if self.0.handle_count.fetch_sub(1, Ordering::Relaxed) == 1 {
            self.0.close("the caller dropped it");
        }
    }
}

impl Shared {
    fn publish_batch_size(&self, state: &State) {
        self.batched_request_count.store(state.send_queue.get_message_count(), Ordering::Relaxed);
    }

    /// The first call returns the stream.
    fn close(&self, cause: &str) -> Option<BoxStream> {
        self.is_closed.store(true, Ordering::Relaxed);
        let state = self.state.lock().take()?;
        self.batched_request_count.store(0, Ordering::Relaxed);
        for sender in state.reply_senders.into_values() {
            let _ = sender.send(Err(error!(OutcomeUnknown, "the connection was closed: {cause}")));
        }
        if let Some(waker) = state.driver_waker {
            waker.wake();
        }
        Some(state.stream)
    }
}

impl State {
    fn register_call(&mut self, sender: oneshot::Sender<Result<Bytes>>) -> Result<u32> {
        ensure!(
            self.reply_senders.len() < MAX_IN_FLIGHT_COUNT,
            Overloaded,
            "the connection has {MAX_IN_FLIGHT_COUNT} requests in flight"
        );
        // After the ids wrap around, a long call may still hold one.
        while self.reply_senders.contains_key(&self.next_request_id) {
            self.next_request_id = self.next_request_id.wrapping_add(1);
        }
        let request_id = self.next_request_id;
        self.next_request_id = request_id.wrapping_add(1);
        self.reply_senders.insert(request_id, sender);
        Ok(request_id)
    }
}

struct Driver {
    shared: Arc<Shared>,
    reader: FrameReader,
}

impl Driver {
    fn poll_stream(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut guard = self.shared.state.lock();
        // Tokio's cooperative budget bounds this loop.
        while let Some(state) = guard.as_mut() {
            if !state.driver_waker.as_ref().is_some_and(|waker| waker.will_wake(context.waker())) {
                state.driver_waker = Some(context.waker().clone());
            }
            let queued_size = state.send_queue.get_queued_size();
            let _ = state.send_queue.poll_send(context, &mut state.stream)?;
            if state.send_queue.get_queued_size() < queued_size {
                state.stalled_since = None;
            }
            self.shared.publish_batch_size(state);
            let awaited_count = state.reply_senders.len();
            if !ready!(self.reader.poll_fill(context, &mut state.stream, awaited_count))? {
                return Poll::Ready(Err(io::Error::new(
                    io::ErrorKind::UnexpectedEof,
                    "the remote side closed it",
                )));
            }
            state.stalled_since = None;
            while let Some(message) = self.reader.parse_message(|_| Ok(None))? {
                let sender = state.reply_senders.remove(&message.request_id);
                let sender = sender.ok_or_else(|| io::Error::other("a reply has no request"))?;
                // The caller may have stopped waiting.
                let _ = sender.send(decode_reply(message));
            }
            MutexGuard::bump(&mut guard);
        }
        Poll::Ready(Ok(()))
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.shared.close("its runtime stopped");
    }
}

fn decode_reply(message: Message) -> Result<Bytes> {
    let body = message.body?;
    if message.code == REPLY_OK { Ok(body) } else { Err(decode_message::<Error>(&body)?) }
}
