//! Requests to other Raft nodes.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use pennon_core::Result;
use pennon_transport::{Channel, Connector, Credential};

/// The transport methods that `RaftNode::handle_request` answers.
pub const RAFT_METHODS: RangeInclusive<u8> = 96..=127;

type PendingCall = BoxFuture<'static, Result<Bytes>>;

/// Delivers a request to `RaftNode::handle_request` of the node at `address`. It may lose, delay,
/// reorder or repeat requests, and it fails after `timeout`.
pub trait Network: Send + Sync + 'static {
    fn call(&self, address: &str, method: u8, body: Bytes, timeout: Duration) -> PendingCall;

    /// Succeeds while a connection to `address` is open, and otherwise opens one. An attempt
    /// continues after the future is dropped, and a later call gets its result.
    fn connect(&self, address: &str) -> BoxFuture<'static, Result<()>>;

    /// As [`Self::call`], for log entries and snapshots. Their transfer delays no other request.
    fn call_bulk(&self, address: &str, method: u8, body: Bytes, timeout: Duration) -> PendingCall {
        self.call(address, method, body, timeout)
    }
}

/// Two transport connections to each address, of which one carries the bulk requests.
pub struct ChannelNetwork {
    connector: Arc<dyn Connector>,
    credential: Credential,
    channels: Mutex<BTreeMap<(String, bool), Channel>>,
}

impl ChannelNetwork {
    pub fn new(connector: Arc<dyn Connector>, credential: Credential) -> Self {
        Self { connector, credential, channels: Mutex::default() }
    }

    fn get_channel(&self, address: &str, is_bulk: bool) -> Channel {
        let create_channel =
            || Channel::new(address, self.connector.clone(), self.credential.clone());
        self.channels.lock().entry((address.into(), is_bulk)).or_insert_with(create_channel).clone()
    }
}

impl Network for ChannelNetwork {
    fn connect(&self, address: &str) -> BoxFuture<'static, Result<()>> {
        let channel = self.get_channel(address, false);
        Box::pin(async move { channel.get_connection().await.map(drop) })
    }

    fn call(&self, address: &str, method: u8, body: Bytes, timeout: Duration) -> PendingCall {
        let channel = self.get_channel(address, false);
        Box::pin(async move { channel.call(method, body, timeout).await })
    }

    fn call_bulk(&self, address: &str, method: u8, body: Bytes, timeout: Duration) -> PendingCall {
        let channel = self.get_channel(address, true);
        Box::pin(async move { channel.call(method, body, timeout).await })
    }
}
