//! Sends the read barriers of one session.
//!
//! They have a connection of their own, where they wait behind no commit and no feed batch. The
//! session's connection is the fallback, so the loss of the other costs only time.

use std::{
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use pennon_core::Result;
use pennon_proto::catalog::{BarrierReply, SessionId, method};
use pennon_transport::{Channel, Connection};
use tokio::time::timeout;

/// After this long, a barrier is repeated on the session's connection.
const OWN_CONNECTION_TIMEOUT: Duration = Duration::from_millis(300);

pub(crate) struct BarrierSender {
    session_id: SessionId,
    session_connection: Connection,
    leader_channel: Channel,
    /// The subscription changes that the leader is known to have received. A barrier that overtook
    /// a change would end the session, so it follows any others on the session's connection.
    received_change_count: AtomicU64,
}

impl BarrierSender {
    pub fn new(
        session_id: SessionId,
        session_connection: Connection,
        leader_channel: Channel,
    ) -> Self {
        let received_change_count = AtomicU64::new(0);
        Self { session_id, session_connection, leader_channel, received_change_count }
    }

    /// `change_count` is the number of subscription changes that the session has queued.
    pub async fn send_barrier(&self, change_count: u64) -> Result<BarrierReply> {
        let request = (self.session_id, change_count);
        if change_count <= self.received_change_count.load(Ordering::Relaxed)
            && let Some(connection) = self.leader_channel.get_connection_or_start_connecting()
        {
            let call = connection.call_message(method::READ_BARRIER, &request);
            match timeout(OWN_CONNECTION_TIMEOUT, call).await {
                Ok(Ok(reply)) => return Ok(reply),
                Ok(Err(_)) => {}
                Err(_) => connection.close(),
            }
        }
        let reply = self.session_connection.call_message(method::READ_BARRIER, &request).await?;
        self.received_change_count.fetch_max(change_count, Ordering::Relaxed);
        Ok(reply)
    }
}
