//! The connection that carries a client's writes to one node.
//!
//! It can go silent while the node answers on others, as when a NAT or a firewall loses its state.
//! So a slow write pings on it. The ping waits behind earlier requests, which a slow link may take
//! long to carry, so its timeout grows with their size.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use pennon_core::TransactionId;
use pennon_proto::service::method;
use pennon_transport::{Channel, encode_message};
use tokio::time::{sleep, timeout};

/// No less than the time for which `Connection::report_timeout` tolerates a stall.
const MIN_PING_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_LINK_BYTES_PER_S: usize = 16 << 10;
/// The socket buffers hold no more. Writing further bytes to them counts as progress.
const MAX_LINK_BYTES: usize = 4 << 20;
const MIN_PING_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct WriteChannel {
    pub channel: Channel,
    /// The most bytes that the pending attempts can have on the link.
    pending_bytes: AtomicUsize,
    is_probing: AtomicBool,
}

/// One attempt on a [`WriteChannel`].
pub(crate) struct PendingWrite {
    pub channel: Arc<WriteChannel>,
    size_bytes: usize,
    /// If it is present at the drop, the node is told to cancel the write.
    pub transaction_id: Option<TransactionId>,
}

impl WriteChannel {
    pub fn new(channel: Channel) -> Arc<Self> {
        Arc::new(Self { channel, pending_bytes: 0.into(), is_probing: false.into() })
    }

    /// Call it before the attempt is sent.
    pub fn register_write(
        self: &Arc<Self>,
        size_bytes: usize,
        transaction_id: Option<TransactionId>,
    ) -> PendingWrite {
        // A ping that precedes a large write has a short timeout.
        if size_bytes > MIN_LINK_BYTES_PER_S && self.pending_bytes.load(Relaxed) == 0 {
            self.start_probe();
        }
        self.pending_bytes.fetch_add(size_bytes, Relaxed);
        PendingWrite { channel: self.clone(), size_bytes, transaction_id }
    }

    /// Closes the connection unless it answers a ping or makes other progress.
    pub fn start_probe(self: &Arc<Self>) {
        let Some(connection) = self.channel.get_open_connection() else { return };
        if self.is_probing.swap(true, Relaxed) {
            return;
        }
        let transfer_s =
            self.pending_bytes.load(Relaxed).min(MAX_LINK_BYTES) / MIN_LINK_BYTES_PER_S;
        let ping_timeout = MIN_PING_TIMEOUT + Duration::from_secs(transfer_s as u64);
        let (channel, reply) = (self.clone(), connection.send(method::PING, Bytes::new()));
        tokio::spawn(async move {
            if let Ok(mut reply) = reply {
                // The first report only starts the measurement of the stall.
                connection.report_timeout();
                while timeout(ping_timeout, &mut reply).await.is_err() {
                    connection.report_timeout();
                }
            }
            sleep(MIN_PING_INTERVAL).await;
            channel.is_probing.store(false, Relaxed);
        });
    }
}

impl Drop for PendingWrite {
    fn drop(&mut self) {
        self.channel.pending_bytes.fetch_sub(self.size_bytes, Relaxed);
        if let Some(transaction_id) = self.transaction_id
            && let Some(connection) = self.channel.channel.get_open_connection()
            && let Ok(body) = encode_message(&transaction_id)
        {
            // The node also cancels the writes of a connection that has closed.
            let _ = connection.send(method::CANCEL_WRITE, body);
        }
    }
}
