//! One export of one table: what the catalog has to say, and what it records.

use std::{sync::Arc, time::Duration};

use foldhash::HashSet;
use pennon_core::{
    CommitRequest, Delta, ErrorKind, Result, TableId, TableInfo, TableState, Version, error,
};
use pennon_lance::{build_empty_commit, build_registered_transaction_id};
use pennon_proto::catalog::{Command, LeaseKind, TableStatus, VersionRange};
use pennon_store::Priority;
use tokio::time::timeout;

use super::{Directory, Exporter, directory::ManifestKinds, writer::ExportWriter};

/// It bounds the duration of one export.
pub const LEASE_DURATION_S: u64 = 900;

/// What a node remembers of a table between its exports.
#[derive(Default)]
pub(super) struct ExportProgress {
    /// The last version that this process exported, and its objects.
    last_export: Option<(Version, HashSet<String>)>,
    manifest_kinds: ManifestKinds,
    pub is_forked: bool,
    /// The store requests of the last attempt.
    pub request_count: usize,
}

struct TableExport<'a> {
    exporter: &'a Exporter,
    info: Arc<TableInfo>,
    status: TableStatus,
    writer: ExportWriter,
}

/// Exports the newest archived version, and fences a directory that Lance could still write.
/// Returns the exported version.
pub(super) async fn export_archived_version(
    exporter: &Exporter,
    table_id: TableId,
    progress: &mut ExportProgress,
) -> Result<Version> {
    let mut export =
        TableExport::open(exporter, table_id, progress.last_export.as_ref(), Priority::Maintenance)
            .await?;
    export.writer.directory.read_listing().await?;
    export.writer.directory.set_kinds(std::mem::take(&mut progress.manifest_kinds));
    let result = async {
        let fork = export.find_fork().await?;
        progress.is_forked = fork.is_some();
        check_no_fork(fork)?;
        let TableStatus { archived_version, exported_version, .. } = export.status;
        let mut version = exported_version.unwrap_or_default();
        if archived_version > version {
            version = archived_version;
            // After a failure every object is written again: cleanup may have deleted one.
            progress.last_export = None;
            export.export_version(version, true).await?;
            progress.last_export = Some((version, std::mem::take(&mut export.writer.object_keys)));
            metrics::counter!("pennon_exports_total").increment(1);
        }
        export.fence_directory(version).await.map(|()| version)
    };
    let result = result.await;
    let Directory { kinds, request_count, .. } = export.writer.directory;
    (progress.manifest_kinds, progress.request_count) = (kinds, request_count);
    result
}

/// Exports version 1 of a new table at once, as its fence. The table exists whether or not this
/// succeeds, and after a failure the background export fences it.
pub async fn fence_new_table(exporter: Arc<Exporter>, table_id: TableId) {
    let fence = async {
        let mut export = TableExport::open(&exporter, table_id, None, Priority::Demand).await?;
        if export.status.exported_version.is_some() {
            return Ok(());
        }
        export.export_version(Version::FIRST, true).await
    };
    if let Err(error) = fence.await {
        tracing::warn!(%table_id, %error, "a new table has no fence until its next export");
    }
}

/// Exports the newest archived version and the tags as a table that plain Lance can write.
pub async fn export_final_version(exporter: &Exporter, table_id: TableId) -> Result<()> {
    exporter.cluster.catalog.pass_read_barrier().await?;
    let mut export = TableExport::open(exporter, table_id, None, Priority::Maintenance).await?;
    export.writer.directory.read_listing().await?;
    check_no_fork(export.find_fork().await?)?;
    let exported_version = export.status.exported_version.unwrap_or_default();
    let version = export.status.archived_version.max(exported_version);
    let is_unchanged =
        version == exported_version && export.writer.directory.is_writable(version).await?;
    if version >= Version::FIRST && !is_unchanged {
        export.export_version(version, false).await?;
    } else {
        export.write_tags().await?;
    }
    export.writer.delete_read_only_manifests().await
}

fn check_no_fork(fork: Option<String>) -> Result<()> {
    fork.map_or(Ok(()), |cause| Err(error!(InvalidInput, "the table is forked: {cause}")))
}

impl<'a> TableExport<'a> {
    /// Does not list the directory.
    async fn open(
        exporter: &'a Exporter,
        table_id: TableId,
        last_export: Option<&(Version, HashSet<String>)>,
        priority: Priority,
    ) -> Result<Self> {
        let Exporter { cluster, runtime, store, .. } = exporter;
        let status = cluster.catalog.get_table_status(table_id).await?;
        let info = cluster.get_table_info(table_id).await?;
        let directory = Directory::new_empty(store, &runtime.memory, &info.location, priority);
        // Cleanup may have deleted the objects of an export that another node has replaced.
        let last_export =
            last_export.filter(|(version, _)| Some(*version) == status.exported_version);
        let existing_keys = last_export.map(|(_, keys)| keys.clone()).unwrap_or_default();
        let writer =
            ExportWriter::new(directory, cluster.create_file_namer(table_id), existing_keys);
        Ok(Self { exporter, info, status, writer })
    }

    /// Describes what a Lance client wrote straight to the bucket, and how to resolve it.
    async fn find_fork(&mut self) -> Result<Option<String>> {
        if let Some(version) = self.find_forked_version().await? {
            return Ok(Some(format!(
                "a writer committed version {version} straight to the bucket, and Pennon does not have its changes. Copy them into the table, then delete that manifest and the later ones from _versions/"
            )));
        }
        self.writer.directory.request_count += 1;
        let path = self.exporter.cluster.catalog.find_foreign_ref(self.info.id).await?;
        Ok(path.map(|path| format!(
            "a writer put {path} straight into the bucket, and cleanup has stopped to keep its files. Delete that tag or branch, or create the same tag through Pennon"
        )))
    }

    async fn find_forked_version(&mut self) -> Result<Option<Version>> {
        let Some(version) = self.writer.directory.find_foreign_version().await? else {
            return Ok(None);
        };
        let after = Some(Version(version.0 - 1));
        let range = VersionRange { after, limit: 1, is_descending: false };
        let versions = self.exporter.cluster.catalog.list_versions(self.info.id, range).await?;
        let is_registered = match versions.first() {
            Some(info) if info.version == version => {
                info.transaction_id == build_registered_transaction_id(version)
            }
            // It has expired. A table from the archive of another cluster has no exported version.
            _ => version <= self.status.exported_version.unwrap_or(self.status.version),
        };
        Ok((!is_registered).then_some(version))
    }

    /// For a table of an earlier release, or one whose deregistration was interrupted.
    async fn fence_directory(&mut self, exported_version: Version) -> Result<()> {
        let (cluster, directory) = (&self.exporter.cluster, &mut self.writer.directory);
        // A deregistration pauses compaction before it writes its manifest.
        let is_last_manifest = exported_version == self.status.version;
        if !is_last_manifest
            || !directory.is_writable(exported_version).await?
            || cluster.resolve_table(&self.info.name).await?.is_compaction_paused
        {
            return Ok(());
        }
        // The export of this version will be the fence.
        let (table_id, transaction_id) = (self.info.id, cluster.catalog.new_transaction_id());
        let head = cluster.catalog.get_table_state(table_id, exported_version).await?;
        let intent = build_empty_commit(&head, transaction_id);
        match cluster.catalog.commit(CommitRequest { transaction_id, table_id, intent }).await {
            Err(error) if error.kind != ErrorKind::Conflict => Err(error),
            _ => Ok(()),
        }
    }

    /// Writes `version` and pins it.
    async fn export_version(&mut self, version: Version, is_read_only: bool) -> Result<()> {
        let (catalog, table_id) = (&self.exporter.cluster.catalog, self.info.id);
        let kind = LeaseKind::Reader(version);
        let acquire = Command::AcquireLease { table_id, kind, duration_s: LEASE_DURATION_S };
        let lease_id = catalog.execute(acquire).await?.into_lease()?;
        let export = async {
            if !is_read_only {
                // The catalog refuses the record of an object that was deleted since the lease.
                self.write_tags().await?;
            }
            let (state, delta) = self.write_objects(version).await?;
            // Lance reads a manifest as soon as it exists, even if `RecordExport` then fails.
            let object_keys = self.writer.list_new_keys();
            if !object_keys.is_empty() {
                catalog
                    .execute(Command::ProtectExportedObjects { table_id, version, object_keys })
                    .await?;
            }
            self.writer.publish_version(&state, delta.as_deref(), is_read_only).await?;
            let object_keys = self.writer.object_keys.iter().cloned().collect();
            catalog.execute(Command::RecordExport { table_id, version, object_keys }).await
        };
        let result = timeout(Duration::from_secs(LEASE_DURATION_S), export).await;
        // A lease that is not released expires.
        let _ = catalog.execute(Command::ReleaseLease { table_id, lease_id }).await;
        let result = result.map_err(|_| {
            error!(Unavailable, "the export of version {version} took over {LEASE_DURATION_S} s")
        });
        result?.map(drop)
    }

    /// Returns the state and the delta for the manifest of `version`.
    async fn write_objects(
        &mut self,
        version: Version,
    ) -> Result<(TableState, Option<Arc<Delta>>)> {
        let state = self.exporter.cluster.catalog.get_table_state(self.info.id, version).await?;
        let delta = match self.exporter.cluster.catalog.get_delta(self.info.id, version).await {
            // The oldest version of a registered table has none.
            Err(error) if error.kind == ErrorKind::NotFound => None,
            delta => Some(delta?),
        };
        Ok((self.writer.write_objects(state).await?, delta))
    }

    /// Makes the bucket's tags those of the catalog, with their versions.
    async fn write_tags(&mut self) -> Result<()> {
        let tags = self.info.tags.clone();
        for (tag, &version) in &tags {
            let manifest_bytes = match self.writer.directory.is_writable(version).await? {
                true => self.writer.directory.manifests[&version].size_bytes,
                false => {
                    let (state, delta) = self.write_objects(version).await?;
                    self.writer.publish_version(&state, delta.as_deref(), false).await?
                }
            };
            self.writer.write_tag(tag, version, manifest_bytes).await?;
        }
        self.writer.delete_tags(|name| !tags.contains_key(name)).await
    }
}
