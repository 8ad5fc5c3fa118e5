//! Requests to other Raft nodes.

use std::ops::RangeInclusive;

use bytes::Bytes;
use futures::future::BoxFuture;
use pennon_core::Result;

/// The transport methods that `RaftNode::handle_request` answers.
pub const RAFT_METHODS: RangeInclusive<u8> = 96..=127;

/// Delivers a request to `RaftNode::handle_request` of the node at `address`. It may lose, delay,
/// reorder or repeat requests. The caller sets the timeout.
pub trait Network: Send + Sync + 'static {
    fn call(&self, address: &str, method: u8, body: Bytes) -> BoxFuture<'static, Result<Bytes>>;
}
