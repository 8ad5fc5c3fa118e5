//! The sender of a write. A write can last a day, in which its sender may leave or lose its API key.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use pennon_catalog_client::CatalogClient;
use pennon_core::{ApiKeyHash, Result, TableId, TableName};
use tokio::time::Instant;

/// A commit is not authorized by older grants.
const MAX_GRANT_AGE: Duration = Duration::from_millis(250);

/// Clones share their state. The default has every permission.
#[derive(Clone, Default)]
pub struct Caller(Arc<CallerState>);

#[derive(Default)]
struct CallerState {
    key_hash: Option<ApiKeyHash>,
    /// If the request gave no table id: the name that its table must have at the commit.
    table_name: Option<TableName>,
    /// `None` if there is nothing to check.
    arrived_at: Option<Instant>,
    has_stopped_waiting: AtomicBool,
    has_disconnected: AtomicBool,
}

/// Dropping it records that the caller has disconnected.
#[must_use]
pub struct ConnectionGuard(Caller);

impl Caller {
    /// `key_hash` is `None` for the root key, which cannot be revoked.
    pub(crate) fn new(key_hash: Option<ApiKeyHash>, table_name: Option<TableName>) -> Self {
        Self(Arc::new(CallerState {
            key_hash,
            table_name,
            arrived_at: key_hash.map(|_| Instant::now()),
            ..Default::default()
        }))
    }

    pub(crate) fn get_key_hash(&self) -> Option<ApiKeyHash> {
        self.0.key_hash
    }

    pub(super) fn get_table_name(&self) -> Option<&TableName> {
        self.0.table_name.as_ref()
    }

    /// Hold the result in a future that is dropped when the caller's connection closes.
    pub(crate) fn watch_connection(&self) -> ConnectionGuard {
        ConnectionGuard(self.clone())
    }

    pub(crate) fn record_disconnection(&self) {
        self.0.has_disconnected.store(true, Relaxed);
    }

    pub(super) fn has_disconnected(&self) -> bool {
        self.0.has_disconnected.load(Relaxed)
    }

    /// The caller has timed out or dropped its call, and may repeat it.
    pub(crate) fn record_cancellation(&self) {
        self.0.has_stopped_waiting.store(true, Relaxed);
    }

    pub(super) fn has_stopped_waiting(&self) -> bool {
        self.0.has_stopped_waiting.load(Relaxed)
    }

    /// Afterwards the node knows of each revocation that preceded the request, or is not recent.
    pub(crate) async fn refresh_grants(&self, catalog: &CatalogClient) -> Result<()> {
        let Some(arrived_at) = self.0.arrived_at else { return Ok(()) };
        match catalog.get_last_barrier_sent_at() {
            Some(sent_at) if sent_at >= arrived_at && sent_at.elapsed() < MAX_GRANT_AGE => Ok(()),
            _ => catalog.pass_read_barrier().await,
        }
    }

    /// Fails if the caller, which was authorized at the start of its request, no longer is: its key
    /// has been revoked, or the table has left the key's namespace.
    pub(crate) fn check_permission(
        &self,
        catalog: &CatalogClient,
        table_id: Option<TableId>,
    ) -> Result<()> {
        let Some(key_hash) = &self.0.key_hash else { return Ok(()) };
        catalog.read_metadata(|metadata| metadata.check_write_permission(key_hash, table_id))
    }
}

impl Drop for ConnectionGuard {
    fn drop(&mut self) {
        self.0.record_disconnection();
    }
}
