//! Leaving the catalog, as a plain Lance table with the last version and the tags.
//!
//! A lease freezes the table first, so no commit, tag, export or cleanup races with the writes. The
//! catalog removes the table only under that same lease. After a failure or a crash the lease ends,
//! and the table goes on: the catalog has recorded every manifest and file of the attempt, and
//! cleanup deletes them after the next export. A later attempt relies on none of them.
//!
//! The head keeps its fence until the table has left the catalog and the archive, so Lance and
//! Pennon never both accept commits. After a crash at that point, the catalog removes the fence.
//!
//! A store request may arrive late. Those for a key that Lance reuses are conditional. For the
//! creation of a guard, and for a store that ignores the condition of a DELETE, the call also waits
//! for the node's unanswered requests and for the DELETEs of all nodes, and the catalog delays an
//! attempt that follows a change of tags.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use pennon_core::{
    Error, ErrorKind, LeaseId, Result, TableId, Version, ensure, error,
    manifest_fence::remove_fence,
};
use pennon_lance::build_registered_transaction_id;
use pennon_proto::catalog::{Command, LeaseKind};
use pennon_store::Priority;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::{Directory, Exporter, table_export::TableExport, writer::ManifestRole};
use crate::{lance_files::REFS_DIRECTORY, write::Caller};

/// How long a table stays frozen after the crash of the node that deregisters it.
const FREEZE_DURATION_S: u64 = 20;
/// Also the timeout of a renewal, so the work stops before the lease can expire.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(FREEZE_DURATION_S / 3);
const FREEZE_RETRY_DELAY: Duration = Duration::from_secs(1);

struct Deregistration {
    exporter: Arc<Exporter>,
    table_id: TableId,
    lease_id: LeaseId,
    caller: Caller,
}

/// A directory that only the fence of its head and its cleanup guards keep from being a plain Lance table.
struct FencedTable {
    directory: Directory,
    head_version: Version,
    head_timestamp_ms: u64,
    guard_keys: Vec<String>,
}

/// Removes the table from the catalog. A call replaces any earlier one that is still running.
pub async fn deregister_table(
    exporter: &Arc<Exporter>,
    table_id: TableId,
    caller: Caller,
) -> Result<()> {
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
                    return Deregistration { exporter, table_id, lease_id, caller }
                        .run(requested_at)
                        .await;
                }
            }
        }
    };
    background.run(deregister).await
}

impl Deregistration {
    async fn run(&self, lease_requested_at: Instant) -> Result<()> {
        let Self { ref exporter, table_id, lease_id, ref caller } = *self;
        let catalog = &exporter.cluster.catalog;
        let remove = async {
            let table = tokio::select! {
                // A node that resumes after a pause must not send another store request.
                biased;
                error = self.renew_lease(lease_requested_at) => {
                    Err(error.add_context("cannot keep the table frozen"))
                }
                result = self.write_plain_table() => result,
            }?;
            caller.refresh_grants(catalog).await?;
            caller.check_permission(catalog, Some(table_id))?;
            catalog.execute(Command::DeregisterTable { table_id, lease_id }).await.map(|_| table)
        };
        match remove.await {
            Ok(table) => self.unfence_table(table).await.map_err(|cause| {
                error!(
                    OutcomeUnknown,
                    "the table has left the catalog, which will make its directory writable: {cause}"
                )
            }),
            Err(error) => {
                // A lease that is not released expires.
                let _ = catalog.execute(Command::ReleaseLease { table_id, lease_id }).await;
                Err(error)
            }
        }
    }

    async fn unfence_table(&self, table: FencedTable) -> Result<()> {
        let FencedTable { mut directory, head_version, head_timestamp_ms, guard_keys } = table;
        if head_version < Version::FIRST {
            return directory.delete_read_only_manifests(head_version).await;
        }
        directory.store.delete_many(&guard_keys, directory.priority).await?;
        directory.update_manifest(head_version, |file| remove_fence(&file, head_timestamp_ms)).await
    }

    /// Returns the error of the first renewal that fails.
    async fn renew_lease(&self, mut requested_at: Instant) -> Error {
        let Self { ref exporter, table_id, lease_id, .. } = *self;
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

    async fn write_plain_table(&self) -> Result<FencedTable> {
        let catalog = &self.exporter.cluster.catalog;
        // The bucket must not be ahead of the archive.
        catalog.execute(Command::Archive).await?;
        catalog.pass_read_barrier().await?;
        let mut export =
            TableExport::open(&self.exporter, self.table_id, None, Priority::Maintenance).await?;
        let directory = &mut export.writer.directory;
        directory.store.wait_for_open_deletes(&directory.location, directory.priority).await?;
        directory.read_listing().await?;
        export.check_no_fork().await?;
        let (head_version, tags) = (export.status.version, export.info.tags.clone());
        if head_version < Version::FIRST {
            let (directory, guard_keys) = (export.writer.directory, Vec::new());
            return Ok(FencedTable { directory, head_version, head_timestamp_ms: 0, guard_keys });
        }
        // The PUT of an unfinished export may yet arrive, and must find its key occupied.
        let unfinished_exports = catalog.list_unfinished_exports(self.table_id).await?;
        let versions: BTreeSet<_> =
            tags.values().copied().chain(unfinished_exports).chain([head_version]).collect();
        let stored_keys = export.writer.directory.list_file_keys().await?;
        // The table outlives a failed attempt, and Lance 13 can open that attempt's writable manifests.
        if versions.len() > 1 {
            export.writer.directory.write_cleanup_guard(self.table_id).await?;
        }
        // It would lead Lance to a writable manifest below the head.
        export.writer.directory.delete_version_hint().await?;
        let (mut written_versions, mut head_timestamp_ms) = (BTreeSet::new(), 0);
        // The head is first, so that the newest manifest is always a fence.
        for &version in versions.iter().rev() {
            let (state, delta) = export.read_version(version).await?;
            let (writer, mut role) = (&mut export.writer, ManifestRole::Writable);
            if version == head_version {
                (role, head_timestamp_ms) = (ManifestRole::FinalHead, state.timestamp_ms);
            }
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
            writer.write_manifest(&state, Some(delta), role).await?;
            written_versions.insert(version);
        }

        let directory = &mut export.writer.directory;
        directory.read_listing().await?;
        directory.delete_read_only_manifests(head_version).await?;
        directory.store.abort_uploads(&directory.format_tag_prefix(), directory.priority).await?;
        for (tag, version) in &tags {
            directory.write_tag(tag, *version, written_versions.contains(version)).await?;
        }
        directory.delete_tags(self.table_id, |name| !tags.contains_key(name)).await?;
        directory.store.wait_for_open_deletes(&directory.location, directory.priority).await?;
        let refs_prefix = format!("{}/{REFS_DIRECTORY}", directory.location);
        sleep(directory.store.get_late_write_duration(&refs_prefix)).await;

        // Manifests and tags have fixed keys, which a delayed write or deletion may have changed.
        let stored_keys = directory.list_file_keys().await?;
        directory.read_listing().await?;
        // The head of a table that format version 1 registered may have stayed as it was.
        let fenced_version = written_versions.get(&head_version);
        for &version in &versions {
            ensure!(
                directory
                    .find_complete_manifest(version, &stored_keys)
                    .await?
                    .is_some_and(|kind| kind.is_read_only == (Some(&version) == fenced_version)),
                Conflict,
                "the bucket lacks the manifest or a file of version {version}"
            );
        }
        ensure!(
            directory.list_read_only_manifests().await?.iter().eq(fenced_version)
                && directory.read_tags().await?.iter().eq(&tags),
            Conflict,
            "the manifests or the tags in the bucket changed during the deregistration"
        );
        export.check_no_fork().await?;
        let directory = export.writer.directory;
        let guard_keys = directory.list_cleanup_guard_keys().await?;
        Ok(FencedTable { directory, head_version, head_timestamp_ms, guard_keys })
    }
}
