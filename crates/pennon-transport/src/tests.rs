use std::{
    io,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering},
    },
    task::{Context, Poll, Waker},
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, future::join_all};
use parking_lot::Mutex;
use pennon_core::{ErrorKind, NodeId, Result, ensure, error};
use proptest::{collection::vec, prelude::*};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, duplex},
    net::TcpStream,
    runtime::{Builder, Handle, Runtime},
    sync::Semaphore,
    task::JoinHandle,
};
use tokio_util::sync::CancellationToken;

use super::{frame::FrameReader, send_queue::SendQueue, *};

const ECHO: u8 = 0;
/// Echoes once the test adds a permit to `gate`.
const ECHO_AFTER_GATE: u8 = 1;
const FAIL: u8 = 2;
const SEND_LARGE_REPLY: u8 = 3;
const TIMEOUT: Duration = Duration::from_secs(60);

struct TestHandler {
    gate: Semaphore,
    request_sizes: Mutex<Vec<usize>>,
    executor: OnceLock<Executor>,
}

impl ExecutorSelector for TestHandler {
    fn select_executor(&self, _: u32, _: Option<&()>) -> &Executor {
        self.executor.get_or_init(|| Executor::start(&Handle::current(), || false).unwrap())
    }
}

impl Handler for TestHandler {
    type ConnectionState = ();

    async fn authenticate(&self, peer: RemoteIdentity) -> Result<()> {
        let is_known = match peer {
            RemoteIdentity::ApiKey(api_key) => api_key == "key",
            RemoteIdentity::Node(id) => id == NodeId(7),
        };
        ensure!(is_known, Unauthenticated, "unknown peer");
        Ok(())
    }

    async fn handle(&self, _: &(), method: u8, body: Bytes) -> Result<Body> {
        self.request_sizes.lock().push(body.len());
        match method {
            ECHO_AFTER_GATE => self.gate.acquire().await.unwrap().forget(),
            FAIL => return Err(error!(TableNotFound, "no such table")),
            SEND_LARGE_REPLY => return Ok(vec![build_bytes(1 << 20); 64].into()),
            _ => {}
        }
        Ok(body.into())
    }
}

struct TestServer {
    address: String,
    handler: Arc<TestHandler>,
    shutdown: CancellationToken,
    task: JoinHandle<()>,
}

impl TestServer {
    fn start(address: &str, configure: impl FnOnce(&mut ServerOptions)) -> Self {
        let mut options = ServerOptions::new("secret", None).unwrap();
        options.drain_timeout = TIMEOUT;
        configure(&mut options);
        let listener = bind_listener(address.parse().unwrap()).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (handler, shutdown) = (build_handler(), CancellationToken::new());
        let task =
            tokio::spawn(serve_on_executors(listener, handler.clone(), options, shutdown.clone()));
        Self { address, handler, shutdown, task }
    }

    fn start_default() -> Self {
        Self::start("127.0.0.1:0", |_| {})
    }

    fn build_channel(&self, credential: Credential) -> Channel {
        Channel::new(&self.address, Arc::new(TcpConnector::default()), credential)
    }

    async fn connect(&self) -> Result<Connection> {
        self.build_channel(build_api_key()).get_connection().await
    }
}

fn build_handler() -> Arc<TestHandler> {
    let executor = OnceLock::new();
    Arc::new(TestHandler { gate: Semaphore::new(0), request_sizes: Mutex::default(), executor })
}

fn build_api_key() -> Credential {
    Credential::ApiKey("key".into())
}

fn build_node_credential(secret: &str) -> Credential {
    Credential::Node { id: NodeId(7), cluster_secret: secret.into() }
}

fn build_bytes(size: usize) -> Bytes {
    (0..size).map(|index| ((index + size) % 251) as u8).collect()
}

fn get_error_kind<T>(result: Result<T>) -> ErrorKind {
    result.err().expect("the call should fail").kind
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pipelined_requests_arrive_in_order_and_get_their_own_replies() {
    let server = TestServer::start_default();
    let connection = server.connect().await.unwrap();
    let sizes = [0, 1, 3 << 20, 13, 43_000, 600_000, 200, 130_000].repeat(12);
    let replies: Vec<_> = (sizes.iter().zip([ECHO, ECHO_AFTER_GATE, ECHO].iter().cycle()))
        .map(|(&size, &method)| connection.send(method, build_bytes(size)).unwrap())
        .collect();
    assert_eq!(get_error_kind(connection.call(FAIL, Bytes::new()).await), ErrorKind::TableNotFound);
    server.handler.gate.add_permits(sizes.len());
    for (reply, &size) in join_all(replies).await.into_iter().zip(&sizes) {
        assert!(reply.unwrap() == build_bytes(size), "wrong reply of {size} bytes");
    }
    assert_eq!(server.handler.request_sizes.lock()[..sizes.len()], sizes);
}

#[tokio::test]
async fn small_reply_overtakes_large_reply() {
    let server = TestServer::start_default();
    let connection = server.connect().await.unwrap();
    let mut large_reply = connection.send(SEND_LARGE_REPLY, Bytes::new()).unwrap();
    connection.call(ECHO, build_bytes(10)).await.unwrap();
    assert!((&mut large_reply).now_or_never().is_none());
    assert_eq!(large_reply.await.unwrap().len(), 64 << 20);
}

#[tokio::test]
async fn only_valid_credentials_are_accepted() {
    let server = TestServer::start_default();
    let call = async |credential| {
        server.build_channel(credential).call(ECHO, build_bytes(3), TIMEOUT).await
    };
    assert_eq!(call(build_node_credential("secret")).await.unwrap(), build_bytes(3));
    for credential in [build_node_credential("other"), Credential::ApiKey("other".into())] {
        assert_eq!(get_error_kind(call(credential).await), ErrorKind::Unauthenticated);
    }
}

#[tokio::test]
async fn old_version_and_oversized_hello_are_refused_by_name() {
    let server = TestServer::start_default();
    let cases: [(&[u8], _); 4] = [
        (b"PNON\x06\x00\x05\x00\x00\x03key", "the client has protocol version 6"),
        (b"PNON\x09\x00\x12\x00\x01\x07sixteen bytes...", "node 7 has protocol version 9"),
        (b"PNON\x01\x00\xff\xff", "exceeds the limit of 4096"),
        (b"GET / HT", "does not use the Pennon transport"),
    ];
    for (prefix, expected_message) in cases {
        let mut stream = TcpStream::connect(&server.address).await.unwrap();
        stream.write_all(prefix).await.unwrap();
        let mut reply = Vec::new();
        stream.read_to_end(&mut reply).await.unwrap();
        assert!(String::from_utf8_lossy(&reply).contains(expected_message));
    }
}

#[tokio::test]
async fn hello_names_the_node() {
    let (client_stream, mut server_stream) = duplex(1024);
    tokio::spawn(async { Connection::open(client_stream, &build_node_credential("secret")).await });
    let mut hello = Vec::new();
    server_stream.read_buf(&mut hello).await.unwrap();
    assert_eq!(parse_hello_node_id(&hello), Ok(Some(NodeId(7))));
    assert!(parse_hello_node_id(&hello[..hello.len() - 1]).is_err());
}

#[tokio::test]
async fn requests_and_connections_past_a_limit_are_refused_and_others_continue() {
    let server = TestServer::start("127.0.0.1:0", |options| {
        options.max_connection_count = 1;
        options.max_request_bytes = 1 << 20;
        options.memory = Arc::new(Arc::new(Semaphore::new(1 << 20)));
    });
    let connection = server.connect().await.unwrap();
    assert_eq!(get_error_kind(server.connect().await), ErrorKind::Overloaded);
    let echo = async |size| connection.call(ECHO, build_bytes(size)).await;
    assert_eq!(get_error_kind(echo(8 << 20).await), ErrorKind::LimitExceeded);

    let waiting_reply = connection.send(ECHO_AFTER_GATE, build_bytes(900_000)).unwrap();
    assert_eq!(get_error_kind(echo(900_000).await), ErrorKind::Overloaded);
    assert_eq!(echo(100).await.unwrap(), build_bytes(100));
    server.handler.gate.add_permits(1);
    waiting_reply.await.unwrap();
    assert_eq!(echo(900_000).await.unwrap(), build_bytes(900_000));
}

#[tokio::test]
async fn shutdown_finishes_requests_in_flight_and_channel_reconnects() {
    let server = TestServer::start_default();
    let channel = server.build_channel(build_api_key());
    let connection = channel.get_connection().await.unwrap();
    let waiting_reply = connection.send(ECHO_AFTER_GATE, build_bytes(5)).unwrap();
    connection.call(ECHO, Bytes::new()).await.unwrap();

    server.shutdown.cancel();
    assert_eq!(get_error_kind(connection.call(ECHO, Bytes::new()).await), ErrorKind::Unavailable);
    server.handler.gate.add_permits(1);
    assert_eq!(waiting_reply.await.unwrap(), build_bytes(5));
    server.task.await.unwrap();
    assert!(connection.call(ECHO, Bytes::new()).await.unwrap_err().kind.is_transient());

    let _server = TestServer::start(&server.address, |_| {});
    assert_eq!(channel.call(ECHO, build_bytes(6), TIMEOUT).await.unwrap(), build_bytes(6));
}

#[tokio::test]
async fn repeated_timeouts_close_a_silent_connection() {
    let (client_stream, server_stream) = duplex(1024);
    tokio::spawn(async {
        let options = ServerOptions::new("secret", None)?;
        serve_connection(server_stream, &*build_handler(), &options, &CancellationToken::new())
            .await
    });
    let connection = Connection::open(client_stream, &build_api_key()).await.unwrap();
    let waiting_reply = connection.send(ECHO_AFTER_GATE, Bytes::new()).unwrap();
    connection.report_timeout();
    tokio::time::sleep(connection::STALL_TIMEOUT).await;
    connection.call(ECHO, Bytes::new()).await.unwrap();
    connection.report_timeout();
    assert!(!connection.is_closed(), "a reply arrived between the timeouts");
    tokio::time::sleep(connection::STALL_TIMEOUT).await;
    connection.report_timeout();
    assert_eq!(get_error_kind(waiting_reply.await), ErrorKind::OutcomeUnknown);
}

#[tokio::test]
async fn tls_carries_calls_only_for_a_trusted_certificate() {
    let directory = tempfile::tempdir().unwrap();
    let [trusted, untrusted] = ["trusted", "untrusted"].map(|name| {
        let identity = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
        let path = directory.path().join(name);
        std::fs::write(&path, identity.cert.pem() + &identity.signing_key.serialize_pem()).unwrap();
        let path = Some(path);
        TlsConfig { certificate_file: path.clone(), private_key_file: path.clone(), ca_file: path }
    });
    let server = TestServer::start("127.0.0.1:0", |options| {
        *options = ServerOptions::new("secret", Some(&trusted)).unwrap();
    });
    let call = async |tls| {
        let connector = Arc::new(TcpConnector::new(tls).unwrap());
        let channel = Channel::new(&server.address, connector, build_api_key());
        channel.call(ECHO, build_bytes(5 << 20), TIMEOUT).await
    };
    assert!(call(Some(&trusted)).await.unwrap() == build_bytes(5 << 20));
    assert!(call(Some(&untrusted)).await.unwrap_err().message.contains("certificate"));
    assert!(call(None).await.is_err());
}

/// The messages in `bytes`, read at most `read_size` bytes at a time. `None` is a refused one.
fn parse_messages(bytes: &[u8], read_size: usize) -> io::Result<Vec<(u32, Option<Bytes>)>> {
    let admit = |size| {
        ensure!(size < 2 << 20, LimitExceeded, "too large");
        Ok(None)
    };
    let (mut reader, mut messages) = (FrameReader::default(), Vec::new());
    for mut chunk in bytes.chunks(read_size) {
        while !chunk.is_empty() {
            let result = reader.poll_fill(&mut Context::from_waker(Waker::noop()), &mut chunk, 0);
            assert!(matches!(result, Poll::Ready(Ok(true))));
            while let Some(message) = reader.parse_message(admit)? {
                messages.push((message.request_id, message.body.ok()));
            }
        }
    }
    Ok(messages)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]
    #[test]
    fn interleaved_messages_survive_any_read_size(
        part_sizes in vec(vec(prop_oneof![0..40usize, 0..900_000usize], 0..4), 1..20),
        read_size in prop_oneof![7..40usize, 40..300_000usize],
    ) {
        let (mut queue, mut bytes, mut expected) = (SendQueue::default(), Vec::new(), Vec::new());
        for (request_id, sizes) in (0..).zip(part_sizes) {
            let body = Body { parts: sizes.into_iter().map(build_bytes).collect() };
            let size = body.get_size();
            expected.push((request_id, (size < 2 << 20).then(|| body.clone().into_bytes())));
            queue.push_interleaved(request_id, 0, body, size);
        }
        // The queue yields only after it has written at least one frame's bytes.
        let mut sent_size = 0;
        while queue.poll_send(&mut Context::from_waker(Waker::noop()), &mut bytes).is_pending() {
            prop_assert!(bytes.len() >= sent_size + crate::FRAME_PAYLOAD_BYTES);
            sent_size = bytes.len();
        }
        let mut actual = parse_messages(&bytes, read_size).unwrap();
        actual.sort();
        prop_assert!(actual == expected);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]
    /// Mostly zero bytes, so that many inputs hold plausible headers.
    #[test]
    fn arbitrary_bytes_parse_the_same_at_any_read_size(
        bytes in vec(prop_oneof![30 => Just(0u8), 3 => 0u8..6, 1 => any::<u8>()], 1..400),
        read_size in 1..30usize,
    ) {
        let expected = parse_messages(&bytes, bytes.len()).ok();
        prop_assert_eq!(parse_messages(&bytes, read_size).ok(), expected);
    }

    #[test]
    fn arbitrary_hello_gets_a_session_only_with_the_key(message in vec(any::<u8>(), 0..40)) {
        let hello = [b"PNON\x01\x00", &[message.len() as u8, 0][..], &message].concat();
        let mut stream = tokio::io::join(hello.as_slice(), Vec::new());
        let handler = build_handler();
        let secrets = ["secret".to_owned()];
        let handshake = handshake::perform_server_handshake(&mut stream, &*handler, &secrets);
        prop_assert_eq!(handshake.now_or_never().unwrap().is_ok(), message == b"\x00\x03key");
    }
}

#[tokio::test]
async fn stalled_request_releases_its_memory() {
    let mut options = ServerOptions::new("secret", None).unwrap();
    options.stall_timeout = Duration::from_millis(20);
    let (budget_bytes, budget) = (4 << 20, Arc::new(Semaphore::new(4 << 20)));
    options.memory = Arc::new(budget.clone());
    let (mut client, server) = duplex(1 << 10);
    let header =
        frame::Header { payload_size: 1 << 20, remaining_size: 0, request_id: 1, code: ECHO };
    client.write_all(&header.encode()).await.unwrap();

    let handle = |_, body: Bytes| async { Ok(body.into()) };
    let shutdown = server_connection::Shutdown::default();
    let mut answer =
        Box::pin(server_connection::answer_requests(server, handle, &options, &shutdown));
    assert!(futures::poll!(&mut answer).is_pending());
    assert_eq!(budget.available_permits(), budget_bytes - (1 << 20));
    assert_eq!(answer.await.unwrap_err().kind(), io::ErrorKind::TimedOut);
    assert_eq!(budget.available_permits(), budget_bytes);
}

#[tokio::test]
async fn unread_replies_stay_within_the_budget_and_lose_it_when_it_is_exhausted() {
    const BUDGET_BYTES: usize = 2 << 20;
    const REPLY_BYTES: usize = 100_000;
    let budget = Arc::new(Semaphore::new(BUDGET_BYTES));
    let mut options = ServerOptions::new("secret", None).unwrap();
    (options.memory, options.stall_timeout) = (Arc::new(budget.clone()), Duration::MAX);
    let (mut client, server) = duplex(64 << 10);
    for request_id in 0..1000 {
        let header = frame::Header { payload_size: 0, remaining_size: 0, request_id, code: ECHO };
        client.write_all(&header.encode()).await.unwrap();
    }
    // Each queued reply holds a reference to `data`.
    let (data, gate) = (Arc::<[u8]>::from(vec![0; REPLY_BYTES]), CancellationToken::new());
    let handle = |_, _| async {
        gate.cancelled().await;
        Ok(Bytes::from_owner(data.clone()).into())
    };
    let shutdown = server_connection::Shutdown::default();
    let answer = server_connection::answer_requests(server, handle, &options, &shutdown);
    let mut answer = Box::pin(tokio::task::unconstrained(answer));
    assert!(futures::poll!(&mut answer).is_pending());
    gate.cancel();
    assert!(futures::poll!(&mut answer).is_pending());
    assert!((10..=BUDGET_BYTES / REPLY_BYTES + 1).contains(&Arc::strong_count(&data)));
    let _other_work = budget.clone().try_acquire_many_owned(budget.available_permits() as u32);
    assert_eq!(answer.await.unwrap_err().kind(), io::ErrorKind::TimedOut);
    assert_eq!(Arc::strong_count(&data), 1);
}

/// Answers with the index of the runtime that finished the request, and then its body.
struct MovingHandler {
    runtimes: [Handle; 2],
    executors: [Executor; 2],
    runtime_index: AtomicUsize,
    gate: Semaphore,
}

impl Handler for MovingHandler {
    type ConnectionState = ();

    async fn authenticate(&self, _: RemoteIdentity) -> Result<()> {
        Ok(())
    }

    async fn handle(&self, _: &(), method: u8, body: Bytes) -> Result<Body> {
        if method == ECHO_AFTER_GATE {
            self.gate.acquire().await.unwrap().forget();
        }
        let runtime_id = Handle::current().id();
        let index = self.runtimes.iter().position(|runtime| runtime.id() == runtime_id).unwrap();
        Ok(vec![Bytes::from(vec![index as u8]), body].into())
    }

    fn select_runtime<'a>(&'a self, _: u32, _: Option<&'a ()>) -> Option<&'a Handle> {
        Some(&self.runtimes[self.runtime_index.load(Ordering::SeqCst)])
    }
}

impl ExecutorSelector for MovingHandler {
    fn select_executor(&self, _: u32, _: Option<&()>) -> &Executor {
        &self.executors[self.runtime_index.load(Ordering::SeqCst)]
    }
}

struct MovingServer {
    runtimes: [Runtime; 2],
    handler: Arc<MovingHandler>,
    shutdown: CancellationToken,
    server: JoinHandle<()>,
    connection: Connection,
}

async fn start_moving_server(uses_executors: bool) -> MovingServer {
    let runtimes = [(); 2]
        .map(|()| Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap());
    let handler = Arc::new(MovingHandler {
        runtimes: runtimes.each_ref().map(|runtime| runtime.handle().clone()),
        executors: runtimes.each_ref().map(|it| Executor::start(it.handle(), || false).unwrap()),
        runtime_index: AtomicUsize::new(0),
        gate: Semaphore::new(0),
    });
    let listener = bind_listener("127.0.0.1:0".parse().unwrap()).unwrap();
    let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let (options, shutdown) =
        (ServerOptions::new("secret", None).unwrap(), CancellationToken::new());
    let server = match uses_executors {
        true => {
            tokio::spawn(serve_on_executors(listener, handler.clone(), options, shutdown.clone()))
        }
        false => tokio::spawn(serve(listener, handler.clone(), options, shutdown.clone())),
    };
    let connection = Connection::open(stream, &build_api_key()).await.unwrap();
    MovingServer { runtimes, handler, shutdown, server, connection }
}

#[tokio::test]
async fn another_thread_answers_the_requests_of_a_blocked_executor() {
    let MovingServer { runtimes, handler, connection, .. } = start_moving_server(true).await;
    let (blocked_sender, blocked) = tokio::sync::oneshot::channel();
    let (release, released) = std::sync::mpsc::channel::<()>();
    runtimes[0].spawn(async move { blocked_sender.send(()).map(|()| released.recv()) });
    blocked.await.unwrap();
    let executor = handler.executors[0].clone();
    assert_eq!(executor.help_while_late(TIMEOUT * 100), 0);
    let helper = runtimes[1].spawn(async move {
        loop {
            executor.help_while_late(Duration::ZERO);
            tokio::task::yield_now().await;
        }
    });

    let gated_reply = connection.send(ECHO_AFTER_GATE, build_bytes(8 << 20)).unwrap();
    assert_eq!(connection.call(ECHO, Bytes::new()).await.unwrap(), [1][..]);
    handler.gate.add_permits(1);
    assert_eq!(gated_reply.await.unwrap(), [&[1], &build_bytes(8 << 20)[..]].concat());

    helper.abort();
    assert!(helper.await.is_err());
    drop(release);
    assert_eq!(connection.call(ECHO, Bytes::new()).await.unwrap(), [0][..]);
    runtimes.into_iter().for_each(Runtime::shutdown_background);
}

#[tokio::test]
async fn connection_moves_between_runtimes_with_its_requests_and_still_drains() {
    move_connection_and_drain(start_moving_server(false).await).await;
}

#[tokio::test]
async fn connection_moves_between_executors_with_its_requests_and_still_drains() {
    move_connection_and_drain(start_moving_server(true).await).await;
}

async fn move_connection_and_drain(server: MovingServer) {
    let MovingServer { runtimes, handler, shutdown, server, connection } = server;
    let send_gated = |size| connection.send(ECHO_AFTER_GATE, build_bytes(size)).unwrap();
    let gated_replies: Vec<_> = (0..10).map(send_gated).collect();
    for index in [0, 1, 0, 1] {
        let large_reply = connection.send(ECHO, build_bytes(8 << 20)).unwrap();
        handler.runtime_index.store(index, Ordering::SeqCst);
        assert_eq!(large_reply.await.unwrap().slice(1..), build_bytes(8 << 20));
        while connection.call(ECHO, Bytes::new()).await.unwrap()[0] != index as u8 {}
    }
    handler.gate.add_permits(gated_replies.len());
    for (size, reply) in join_all(gated_replies).await.into_iter().enumerate() {
        assert_eq!(reply.unwrap(), [&[1], &build_bytes(size)[..]].concat());
    }

    let [first_runtime, second_runtime] = runtimes;
    first_runtime.shutdown_background();
    assert_eq!(connection.call(ECHO, Bytes::new()).await.unwrap()[0], 1);
    shutdown.cancel();
    tokio::time::timeout(TIMEOUT, server).await.unwrap().unwrap();
    second_runtime.shutdown_background();
}
