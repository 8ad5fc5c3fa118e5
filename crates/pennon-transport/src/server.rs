//! The accepting side: listeners, limits and the handler's contract.

use std::{
    net::SocketAddr,
    pin::Pin,
    sync::{Arc, OnceLock, atomic::Ordering},
    task::{Context, Poll},
    time::Duration,
};

use bytes::Bytes;
use pennon_core::{Error, Result, ensure, error};
use tokio::{
    net::{TcpListener, TcpStream},
    runtime::Handle,
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;
use tokio_util::{
    sync::CancellationToken,
    task::{TaskTracker, task_tracker::TaskTrackerToken},
};

use super::{
    Body, MemoryLimiter, RemoteIdentity, Stream, TlsConfig,
    executor::{Executor, Job},
    executor_socket::ExecutorSocket,
    frame::Reservation,
    handshake::{perform_server_handshake, refuse_handshake},
    migration::{MigratingSocket, MigratingTask, spawn_migrating},
    server_connection::{Shutdown, answer_requests},
    socket::configure_socket,
};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// Connections over the limit that may be waiting for their refusal. Any more are just closed.
const MAX_REFUSED_CONNECTION_COUNT: usize = 64;
/// A smaller request takes nothing from the shared budget, so a fetch touches no shared counter.
const MIN_BUDGETED_REQUEST_BYTES: usize = 16 << 10;

pub trait Handler: Send + Sync + 'static {
    /// What the handler knows about the remote side of one connection.
    type ConnectionState: Send + Sync + 'static;

    fn authenticate(
        &self,
        identity: RemoteIdentity,
    ) -> impl Future<Output = Result<Self::ConnectionState>> + Send;

    /// Is called, and first polled, in the order of the connection's requests.
    ///
    /// The future runs on the connection's task, beside the connection's other requests, and is
    /// dropped if the connection closes. Wrap work that computes for long, or that must run to
    /// its end, in [`run_detached`]. The future is moved to the heap for each request, so box its
    /// large, rare branches.
    fn handle(
        &self,
        state: &Self::ConnectionState,
        method: u8,
        body: Bytes,
    ) -> impl Future<Output = Result<Body>> + Send;

    /// The runtime that a connection of [`serve`] should run on, or `None` for the listener's. It is
    /// asked at each wake-up, and the connection moves with its requests in flight if the answer
    /// changes. `connection_index` counts the accepted connections, and `state` is `None` during the
    /// handshake.
    fn select_runtime<'a>(
        &'a self,
        _connection_index: u32,
        _state: Option<&'a Self::ConnectionState>,
    ) -> Option<&'a Handle> {
        None
    }
}

/// For [`serve_on_executors`].
pub trait ExecutorSelector: Handler {
    /// As [`Handler::select_runtime`].
    fn select_executor(
        &self,
        connection_index: u32,
        state: Option<&Self::ConnectionState>,
    ) -> &Executor;
}

/// Runs `future` on its own task, which continues if the returned future is dropped.
pub fn run_detached<T: Send + 'static>(
    future: impl Future<Output = Result<T>> + Send + 'static,
) -> impl Future<Output = Result<T>> + Send {
    let task = tokio::spawn(future);
    async { task.await.map_err(|cause| error!(OutcomeUnknown, "the handler failed: {cause}"))? }
}

#[derive(Clone)]
pub struct ServerOptions {
    /// A node may prove that it holds any of them.
    pub cluster_secrets: Vec<String>,
    /// Used by [`serve`] only.
    pub tls: Option<TlsAcceptor>,
    /// Used by [`serve`] only.
    pub max_connection_count: usize,
    /// A larger request is refused with `LimitExceeded` as soon as its header arrives.
    pub max_request_bytes: usize,
    /// Covers large requests while they are received or handled, and replies that wait for their
    /// client. A request that does not fit is refused with `Overloaded`.
    pub memory: Arc<dyn MemoryLimiter>,
    /// A connection is closed once a transfer that holds memory has moved no byte for this long.
    pub stall_timeout: Duration,
    /// How long requests in flight may take after the shutdown begins.
    pub drain_timeout: Duration,
}

impl ServerOptions {
    pub fn new(cluster_secret: impl Into<String>, tls: Option<&TlsConfig>) -> Result<Self> {
        Ok(Self {
            cluster_secrets: vec![cluster_secret.into()],
            tls: tls.map(TlsConfig::build_server_config).transpose()?.map(Into::into),
            max_connection_count: 65_536,
            max_request_bytes: 256 << 20,
            memory: Arc::new(Arc::new(Semaphore::new(1 << 30))),
            stall_timeout: Duration::from_secs(30),
            drain_timeout: Duration::from_secs(2),
        })
    }

    pub(super) fn admit_request(&self, size: usize) -> Result<Reservation> {
        let limit = self.max_request_bytes;
        ensure!(
            size <= limit,
            LimitExceeded,
            "a request of {size} bytes exceeds the limit of {limit}"
        );
        if size < MIN_BUDGETED_REQUEST_BYTES {
            return Ok(None);
        }
        self.memory.reserve_request(size).map(Some)
    }
}

/// Accepts connections until `shutdown`, and returns once they have drained.
pub async fn serve<H: Handler>(
    listener: TcpListener,
    handler: Arc<H>,
    options: ServerOptions,
    shutdown: CancellationToken,
) {
    let start_connection = |stream: TcpStream, acceptance: Acceptance| {
        let connection = acceptance.create_connection(&handler, ());
        let (shared, stream) = (connection.clone(), MigratingSocket::new(stream));
        let future = Box::pin(async move { acceptance.serve_socket(stream, &shared).await });
        spawn_migrating(ConnectionTask { future, connection });
        Ok(())
    };
    accept_connections(listener, options, shutdown, start_connection).await;
}

/// As [`serve`], but a connection is no task of a runtime.
pub async fn serve_on_executors<H: ExecutorSelector>(
    listener: TcpListener,
    handler: Arc<H>,
    options: ServerOptions,
    shutdown: CancellationToken,
) {
    let start_connection = |stream: TcpStream, acceptance: Acceptance| {
        let connection =
            acceptance.create_connection(&handler, ExecutorSocket::new(stream.into_std()?));
        let (shared, executor) =
            (connection.clone(), handler.select_executor(connection.index, None));
        let future =
            Box::pin(async move { acceptance.serve_socket(&shared.socket, &shared).await });
        executor.spawn_job(Box::new(ConnectionTask { future, connection }));
        Ok(())
    };
    accept_connections(listener, options, shutdown, start_connection).await;
}

async fn accept_connections(
    listener: TcpListener,
    options: ServerOptions,
    shutdown: CancellationToken,
    start_connection: impl Fn(TcpStream, Acceptance) -> std::io::Result<()>,
) {
    let options = Arc::new(options);
    let connection_permits = Arc::new(Semaphore::new(options.max_connection_count));
    let refusal_permits = Arc::new(Semaphore::new(MAX_REFUSED_CONNECTION_COUNT));
    let tasks = TaskTracker::new();
    let drain = Shutdown::default();
    // It also runs if this future is dropped.
    let drain_guard = scopeguard::guard((), |()| {
        drain.may_have_begun.store(true, Ordering::Release);
        drain.token.cancel();
    });
    let mut connection_index = 0u32;
    while let Some(accepted) = shutdown.run_until_cancelled(listener.accept()).await {
        let (stream, remote_address) = match accepted {
            Ok(accepted) => accepted,
            Err(cause) => {
                tracing::warn!(%cause, "cannot accept a connection");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let permit = connection_permits.clone().try_acquire_owned();
        let is_admitted = permit.is_ok();
        let Ok(permit) = permit.or_else(|_| refusal_permits.clone().try_acquire_owned()) else {
            continue;
        };
        let acceptance = Acceptance {
            connection_index,
            remote_address,
            is_admitted,
            options: options.clone(),
            shutdown: drain.clone(),
            _permit: permit,
            _task_token: tasks.token(),
        };
        if let Err(cause) =
            configure_socket(&stream).and_then(|()| start_connection(stream, acceptance))
        {
            tracing::debug!(%remote_address, %cause, "cannot set up a connection");
        }
        connection_index = connection_index.wrapping_add(1);
    }
    drop((listener, drain_guard));
    tasks.close();
    tasks.wait().await;
}

/// What the listener gives to a connection, which counts as open until this is dropped.
struct Acceptance {
    connection_index: u32,
    remote_address: SocketAddr,
    is_admitted: bool,
    options: Arc<ServerOptions>,
    shutdown: Shutdown,
    _permit: OwnedSemaphorePermit,
    _task_token: TaskTrackerToken,
}

impl Acceptance {
    fn create_connection<H: Handler, S>(
        &self,
        handler: &Arc<H>,
        socket: S,
    ) -> Arc<AcceptedConnection<H, S>> {
        let (handler, index) = (handler.clone(), self.connection_index);
        Arc::new(AcceptedConnection { handler, index, socket, state: OnceLock::new() })
    }

    async fn serve_socket<H: Handler, S>(
        &self,
        stream: impl Stream,
        connection: &AcceptedConnection<H, S>,
    ) {
        let Self { remote_address, is_admitted, options, shutdown, .. } = self;
        let result = match &options.tls {
            None => serve_or_refuse(stream, *is_admitted, connection, options, shutdown).await,
            Some(tls) => {
                let convert_error =
                    |cause| error!(Unavailable, "cannot set up the connection: {cause}");
                // Boxed, so that a connection without TLS does not pay for the size of its state.
                let accept =
                    || async { tls.accept(stream).await.map(Box::new).map_err(convert_error) };
                match run_handshake(accept, shutdown).await {
                    Ok(stream) => {
                        serve_or_refuse(stream, *is_admitted, connection, options, shutdown).await
                    }
                    Err(error) => Err(error),
                }
            }
        };
        if let Err(error) = result {
            tracing::debug!(%remote_address, %error, "closed a connection");
        }
    }
}

/// `S` is the socket, or `()` if the connection's future owns it.
struct AcceptedConnection<H: Handler, S> {
    handler: Arc<H>,
    index: u32,
    socket: S,
    /// Set by the handshake.
    state: OnceLock<H::ConnectionState>,
}

struct ConnectionTask<H: Handler, S, F> {
    future: Pin<Box<F>>,
    connection: Arc<AcceptedConnection<H, S>>,
}

impl<H: Handler, F: Future<Output = ()> + Send + 'static> MigratingTask
    for ConnectionTask<H, (), F>
{
    fn select_runtime(&self) -> Option<&Handle> {
        let AcceptedConnection { handler, index, state, .. } = &*self.connection;
        handler.select_runtime(*index, state.get())
    }

    fn poll_task(&mut self, context: &mut Context<'_>) -> Poll<()> {
        self.future.as_mut().poll(context)
    }
}

impl<H: ExecutorSelector, F: Future<Output = ()> + Send + 'static> Job
    for ConnectionTask<H, ExecutorSocket, F>
{
    fn get_socket(&self) -> Option<&ExecutorSocket> {
        Some(&self.connection.socket)
    }

    fn select_executor(&self) -> Option<&Executor> {
        let AcceptedConnection { handler, index, state, .. } = &*self.connection;
        Some(handler.select_executor(*index, state.get()))
    }

    fn list_memory_ranges(&self) -> [(usize, usize); 2] {
        [
            ((&raw const *self.future).addr(), size_of::<F>()),
            (Arc::as_ptr(&self.connection).addr(), size_of_val(&*self.connection)),
        ]
    }

    fn poll_job(&mut self, context: &mut Context<'_>) -> Poll<()> {
        self.future.as_mut().poll(context)
    }
}

async fn serve_or_refuse<H: Handler, S>(
    mut stream: impl Stream,
    is_admitted: bool,
    connection: &AcceptedConnection<H, S>,
    options: &ServerOptions,
    shutdown: &Shutdown,
) -> Result<()> {
    if is_admitted {
        let AcceptedConnection { handler, state, .. } = connection;
        return serve_stream(stream, &**handler, state, options, shutdown).await;
    }
    let limit = options.max_connection_count;
    let error: Error = error!(Overloaded, "the node is at its limit of {limit} connections");
    run_handshake(|| async { Err(refuse_handshake(&mut stream, error).await) }, shutdown).await
}

/// Serves one stream until the remote side closes it, or until it has drained after `shutdown`.
pub async fn serve_connection<H: Handler>(
    stream: impl Stream,
    handler: &H,
    options: &ServerOptions,
    shutdown: &CancellationToken,
) -> Result<()> {
    let shutdown = Shutdown { token: shutdown.clone(), may_have_begun: Arc::new(true.into()) };
    serve_stream(stream, handler, &OnceLock::new(), options, &shutdown).await
}

async fn serve_stream<H: Handler>(
    mut stream: impl Stream,
    handler: &H,
    state_slot: &OnceLock<H::ConnectionState>,
    options: &ServerOptions,
    shutdown: &Shutdown,
) -> Result<()> {
    let secrets = &options.cluster_secrets;
    let state =
        run_handshake(|| perform_server_handshake(&mut stream, handler, secrets), shutdown).await?;
    let state = state_slot.get_or_init(|| state);
    let handle = |method, body| handler.handle(state, method, body);
    answer_requests(stream, handle, options, shutdown)
        .await
        .map_err(|cause| error!(Unavailable, "the connection failed: {cause}"))
}

/// Builds the handshake's future on the heap, so that an idle connection does not hold its state.
async fn run_handshake<T, F: Future<Output = Result<T>>>(
    start_handshake: impl FnOnce() -> F,
    shutdown: &Shutdown,
) -> Result<T> {
    Box::pin(shutdown.token.run_until_cancelled(timeout(HANDSHAKE_TIMEOUT, start_handshake())))
        .await
        .ok_or_else(|| error!(Unavailable, "the node is shutting down"))?
        .map_err(|_| error!(Unavailable, "no handshake within {HANDSHAKE_TIMEOUT:?}"))?
}
