//! Multiplexed requests and replies over any byte stream.
//!
//! A connection starts with a versioned, authenticated handshake. A request is then a one-byte
//! method and a body, and its reply is a body or an error.
//!
//! - Requests reach the handler in the order in which they were sent. Replies return in any
//!   order, and a large reply is split into frames that interleave with the others.
//! - A call that fails before it is sent gets `Unavailable`. One that loses its connection or
//!   times out gets `OutcomeUnknown`.
//! - An idle connection holds no buffer, and the only clock is tokio's.
//!
//! Method numbers: 0 to 63 for clients, 64 to 95 for cache peers, 96 to 127 for Raft, and 128 and
//! above for the catalog.

mod body;
mod channel;
mod connection;
mod executor;
mod executor_socket;
mod frame;
mod handshake;
mod health;
mod memory;
mod migration;
mod polling;
mod redaction;
mod send_queue;
mod server;
mod server_connection;
mod socket;
mod supervision;
#[cfg(test)]
mod tests;
mod tls;
mod tls_reload;

pub use body::{Body, decode_message, encode_message};
pub use channel::Channel;
pub use connection::{Connection, PendingReply};
pub use executor::Executor;
pub use frame::MAX_MESSAGE_BYTES;
pub use handshake::{Credential, RemoteIdentity, parse_hello_node_id};
pub use health::{Health, HealthMonitor};
pub use memory::{MemoryGuard, MemoryLimiter};
pub use polling::{
    ExpectedResult, expect_result, get_poll_interval, schedule_next_poll, set_poll_interval,
    wait_for_next_poll,
};
pub use redaction::redact_url;
pub use send_queue::FRAME_PAYLOAD_BYTES;
pub use server::{
    ExecutorSelector, Handler, ServerOptions, run_detached, serve, serve_connection,
    serve_on_executors,
};
pub use socket::{
    BoxStream, Connector, SocketObserver, Stream, TcpConnector, bind_listener, connect_socket,
};
pub use supervision::{catch_panic, supervise_task};
pub use tls::{TlsConfig, check_listener_encryption};

/// The wall clock, as messages carry it.
pub fn read_unix_time_ms() -> u64 {
    std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
