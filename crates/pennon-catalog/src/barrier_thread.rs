//! Serves the connections that carry only read barriers on a thread of their own.
//!
//! A worker that runs a long task, such as deciding a batch of commits, leaves the shared runtime's
//! sockets unpolled meanwhile. Every `latest` read of the cluster would wait for that.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use bytes::Bytes;
use pennon_core::{Result, error};
use pennon_proto::catalog::method::READ_BARRIER;
use pennon_raft::method::CONFIRM_LEADER;
use pennon_transport::{Body, Handler, RemoteIdentity};
use tokio::runtime::{Builder, Handle};
use tokio_util::sync::CancellationToken;

use crate::CatalogNode;

pub(crate) struct BarrierRouter {
    node: Arc<CatalogNode>,
    barrier_runtime: Handle,
    shared_runtime: Handle,
}

#[derive(Default)]
pub(crate) struct RoutedConnection {
    state: Arc<()>,
    has_barriers: AtomicBool,
    has_other_requests: AtomicBool,
}

impl BarrierRouter {
    /// The thread runs until `stop` is cancelled.
    pub fn start(node: Arc<CatalogNode>, stop: CancellationToken) -> Result<Self> {
        let convert_error = |cause| error!(Internal, "cannot start the barrier thread: {cause}");
        let runtime = Builder::new_current_thread().enable_all().build().map_err(convert_error)?;
        let barrier_runtime = runtime.handle().clone();
        let run = move || runtime.block_on(stop.cancelled());
        std::thread::Builder::new().name("barrier".into()).spawn(run).map_err(convert_error)?;
        Ok(Self { node, barrier_runtime, shared_runtime: Handle::current() })
    }
}

impl Handler for BarrierRouter {
    type ConnectionState = RoutedConnection;

    async fn authenticate(&self, identity: RemoteIdentity) -> Result<RoutedConnection> {
        let state = self.node.authenticate(identity).await?;
        Ok(RoutedConnection { state, ..Default::default() })
    }

    async fn handle(&self, connection: &RoutedConnection, method: u8, body: Bytes) -> Result<Body> {
        let flag = match method {
            READ_BARRIER | CONFIRM_LEADER => &connection.has_barriers,
            _ => &connection.has_other_requests,
        };
        flag.store(true, Ordering::Relaxed);
        self.node.handle(&connection.state, method, body).await
    }

    fn select_runtime(&self, _: u32, connection: Option<&RoutedConnection>) -> Option<&Handle> {
        let has_only_barriers = connection.is_some_and(|connection| {
            connection.has_barriers.load(Ordering::Relaxed)
                && !connection.has_other_requests.load(Ordering::Relaxed)
        });
        Some(if has_only_barriers { &self.barrier_runtime } else { &self.shared_runtime })
    }

    fn get_unix_time_ms(&self) -> u64 {
        self.node.get_unix_time_ms()
    }
}
