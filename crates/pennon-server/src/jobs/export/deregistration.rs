//! Leaving the catalog, as a plain Lance table with the last version and the tags.
//!
//! A lease freezes the table first, so no commit, tag, export or cleanup races with the writes. The
//! catalog removes the table only under that same lease. After a failure or a crash the lease ends,
//! and the table goes on: the catalog has recorded every manifest and file of the attempt, and
//! cleanup deletes them after the next export. A later attempt relies on none of them.
//!
//! A store request of a failed attempt may arrive late. Its PUTs are conditional, so they replace
//! nothing that a later attempt wrote. Its other requests do harm only if the tags have changed, and
//! then the catalog delays the next attempt until they have expired.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use pennon_core::{Error, ErrorKind, LeaseId, Result, TableId, Version, ensure, error};
use pennon_lance::build_registered_transaction_id;
use pennon_proto::catalog::{Command, LeaseKind};
use pennon_store::Priority;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::{
    Exporter,
    table_export::{TableExport, commit_empty_version},
};

/// How long a table stays frozen after the crash of the node that deregisters it.
const FREEZE_DURATION_S: u64 = 20;
/// Also the timeout of a renewal, so the work stops before the lease can expire.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(FREEZE_DURATION_S / 3);
const FREEZE_RETRY_DELAY: Duration = Duration::from_secs(1);

struct Deregistration {
    exporter: Arc<Exporter>,
    table_id: TableId,
    lease_id: LeaseId,
}

/// Removes the table from the catalog. A call replaces any earlier one that is still running.
pub async fn deregister_table(exporter: &Arc<Exporter>, table_id: TableId) -> Result<()> {
    let (background, exporter) = (&exporter.runtime.background, exporter.clone());
    let deregister = async move {
        let (kind, duration_s) = (LeaseKind::Deregistration, FREEZE_DURATION_S);
        let freeze = Command::AcquireLease { table_id, kind, duration_s };
        loop {
            let requested_at = Instant::now();
            match exporter.cluster.catalog.execute(freeze.clone()).await {
                Err(error) if error.kind == ErrorKind::Conflict => sleep(FREEZE_RETRY_DELAY).await,
                result => {
                    let lease_id = result?.into_lease()?;
                    return Deregistration { exporter, table_id, lease_id }.run(requested_at).await;
                }
            }
        }
    };
    background.run(deregister).await
}

impl Deregistration {
    async fn run(&self, lease_requested_at: Instant) -> Result<()> {
        let Self { ref exporter, table_id, lease_id } = *self;
        let (catalog, mut unfenced_version) = (&exporter.cluster.catalog, None);
        let mut result = tokio::select! {
            // A node that resumes after a pause must not send another store request.
            biased;
            error = self.renew_lease(lease_requested_at) => {
                Err(error.add_context("cannot keep the table frozen"))
            }
            result = self.write_plain_table(&mut unfenced_version) => result,
        };
        if result.is_ok() {
            let remove = Command::DeregisterTable { table_id, lease_id };
            result = catalog.execute(remove).await.map(drop);
        }
        // If either step fails, the lease expires and the background export fences the directory.
        if result.is_err()
            && catalog.execute(Command::ReleaseLease { table_id, lease_id }).await.is_ok()
            && let Some(version) = unfenced_version
        {
            let _ = commit_empty_version(&exporter.cluster, table_id, version).await;
        }
        result
    }

    /// Returns the error of the first renewal that fails.
    async fn renew_lease(&self, mut requested_at: Instant) -> Error {
        let Self { ref exporter, table_id, lease_id } = *self;
        loop {
            sleep_until(requested_at + RENEWAL_INTERVAL).await;
            let deadline = requested_at + 2 * RENEWAL_INTERVAL;
            requested_at = Instant::now();
            let renew = Command::RenewLease { table_id, lease_id, duration_s: FREEZE_DURATION_S };
            match timeout_at(deadline, exporter.cluster.catalog.execute(renew)).await {
                Ok(Ok(_)) => {}
                Ok(Err(cause)) if !cause.kind.is_transient() => return error!(Conflict, "{cause}"),
                _ => return error!(Unavailable, "the catalog does not answer"),
            }
        }
    }

    /// Sets `unfenced_version` before it makes the manifest of the head writable.
    async fn write_plain_table(&self, unfenced_version: &mut Option<Version>) -> Result<()> {
        let catalog = &self.exporter.cluster.catalog;
        // The bucket must not be ahead of the archive.
        catalog.execute(Command::Archive).await?;
        catalog.pass_read_barrier().await?;
        let mut export =
            TableExport::open(&self.exporter, self.table_id, None, Priority::Maintenance).await?;
        export.writer.directory.read_listing().await?;
        export.check_no_fork().await?;
        let (head_version, tags) = (export.status.version, export.info.tags.clone());
        if head_version < Version::FIRST {
            return Ok(());
        }
        let versions: BTreeSet<_> = tags.values().copied().chain([head_version]).collect();
        let stored_keys = export.writer.directory.list_file_keys().await?;
        let mut written_versions = BTreeSet::new();
        for &version in &versions {
            let (state, delta) = export.read_version(version).await?;
            let writer = &mut export.writer;
            if state.transaction_id == build_registered_transaction_id(version)
                && writer.directory.is_complete(version, &stored_keys).await?
            {
                continue;
            }
            let (state, object_keys) = writer.write_objects(state).await?;
            let protect = Command::ProtectExportedObjects {
                table_id: self.table_id,
                version: head_version,
                object_keys,
                deregistration_lease_id: Some(self.lease_id),
            };
            catalog.execute(protect).await?;
            *unfenced_version = (version == head_version).then_some(version);
            writer.write_manifest(&state, delta.as_deref(), false).await?;
            written_versions.insert(version);
        }

        let directory = &mut export.writer.directory;
        directory.read_listing().await?;
        directory.delete_read_only_manifests().await?;
        directory.delete_version_hint().await?;
        for (tag, version) in &tags {
            directory.write_tag(tag, *version, written_versions.contains(version)).await?;
        }
        directory.delete_tags(|name| !tags.contains_key(name)).await?;

        // Manifests and tags have fixed keys, which a delayed write or deletion may have changed.
        let stored_keys = directory.list_file_keys().await?;
        directory.read_listing().await?;
        for &version in &versions {
            ensure!(
                directory.is_complete(version, &stored_keys).await?,
                Conflict,
                "the bucket lacks the manifest or a file of version {version}"
            );
        }
        ensure!(
            directory.list_read_only_manifests().await?.is_empty()
                && directory.read_tags().await?.iter().eq(&tags),
            Conflict,
            "the manifests or the tags in the bucket changed during the deregistration"
        );
        export.check_no_fork().await
    }
}
