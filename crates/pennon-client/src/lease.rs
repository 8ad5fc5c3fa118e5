//! Leases that renew themselves.

use std::time::Duration;

use pennon_core::{Error, ErrorKind, LeaseId, Result};
use pennon_proto::catalog::{Command, LeaseKind};
use tokio_util::task::AbortOnDropHandle;

use crate::{Snapshot, Table};

/// How long a lease outlives a holder that has died.
const LEASE_DURATION_S: u64 = 120;
const RENEWAL_INTERVAL: Duration = Duration::from_secs(20);

/// It is renewed until it is released. If it is dropped instead, it expires within two minutes.
pub struct Lease {
    table: Table,
    id: LeaseId,
    renewal: AbortOnDropHandle<Error>,
}

impl Lease {
    async fn acquire(table: &Table, kind: LeaseKind) -> Result<Self> {
        let command =
            Command::AcquireLease { table_id: table.get_id(), kind, duration_s: LEASE_DURATION_S };
        let id = table.client.execute(command).await?.into_lease()?;
        let renewal = AbortOnDropHandle::new(tokio::spawn(renew_lease(table.clone(), id)));
        Ok(Self { table: table.clone(), id, renewal })
    }

    /// Fails if the lease was lost before this call.
    pub async fn release(self) -> Result<()> {
        self.renewal.abort();
        if let Ok(error) = self.renewal.await {
            return Err(error);
        }
        let command = Command::ReleaseLease { table_id: self.table.get_id(), lease_id: self.id };
        self.table.client.execute(command).await.map(drop)
    }
}

/// Returns only if the lease is lost.
async fn renew_lease(table: Table, lease_id: LeaseId) -> Error {
    loop {
        tokio::time::sleep(RENEWAL_INTERVAL).await;
        let command = Command::RenewLease {
            table_id: table.get_id(),
            lease_id,
            duration_s: LEASE_DURATION_S,
        };
        // The table may be undropped, or renamed back into the API key's namespace.
        if let Err(error) = table.client.execute(command).await
            && !error.kind.is_transient()
            && !matches!(error.kind, ErrorKind::TableNotFound | ErrorKind::PermissionDenied)
        {
            return error;
        }
    }
}

impl Table {
    /// Suspends compaction, which would conflict with a long operation of a stock Lance client.
    pub async fn pause_compaction(&self) -> Result<Lease> {
        Lease::acquire(self, LeaseKind::Compaction).await
    }
}

impl Snapshot {
    /// Keeps this version readable beyond the table's retention.
    pub async fn retain_version(&self) -> Result<Lease> {
        Lease::acquire(&self.table, LeaseKind::Reader(self.version)).await
    }
}
