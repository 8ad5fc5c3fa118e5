//! One export of one table: what the catalog has to say, and what it records.

use std::{sync::Arc, time::Duration};

use pennon_core::{
    CommitRequest, Delta, ErrorKind, FileLocation, FragmentState, Result, TableId, TableInfo,
    TableState, Version, ensure, error, manifest_fence::has_fence,
};
use pennon_lance::{
    build_empty_commit, build_registered_transaction_id, generate_placeholder_fence,
    is_read_only_manifest, upgrade_export,
};
use pennon_proto::catalog::{Command, LeaseKind, TableStatus, VersionRange};
use pennon_store::Priority;
use tokio::time::{sleep, timeout};

use super::{
    Directory, Exporter,
    directory::ManifestKinds,
    writer::{CopyIds, ExportWriter, ManifestRole},
};
use crate::{
    cluster::ClusterView,
    runtime::{UploadingTask, UploadingTaskGuard},
    tables::LazyDelta,
};

/// It bounds the duration of one export.
pub const LEASE_DURATION_S: u64 = 900;
const FENCE_RETRY_DELAY: Duration = Duration::from_secs(2);

/// What a node remembers of a table between its exports.
#[derive(Default)]
pub(super) struct ExportProgress {
    /// The last version that this process exported, and its objects.
    last_export: Option<(Version, CopyIds)>,
    manifest_kinds: ManifestKinds,
    /// Whether the directory has a cleanup guard, or needs none.
    is_guarded: bool,
    pub is_forked: bool,
    /// The store requests of the last attempt.
    pub request_count: usize,
}

pub(super) struct TableExport<'a> {
    exporter: &'a Exporter,
    pub info: Arc<TableInfo>,
    pub status: TableStatus,
    pub writer: ExportWriter,
    _task_guard: UploadingTaskGuard,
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
    let directory = &mut export.writer.directory;
    directory.read_listing().await?;
    if !progress.is_guarded && directory.needs_cleanup_guard().await? {
        directory.write_cleanup_guard(table_id).await?;
    }
    progress.is_guarded = true;
    directory.omit_checked_manifests(export.status.exported_version.unwrap_or_default());
    directory.set_kinds(std::mem::take(&mut progress.manifest_kinds));
    let result = async {
        let fork = export.find_fork().await?;
        progress.is_forked = fork.is_some();
        check_no_fork(fork)?;
        let TableStatus { archived_version, exported_version, .. } = export.status;
        let mut version = exported_version.unwrap_or_default();
        if archived_version > version {
            match export.export_version(archived_version).await {
                // The table is being deregistered, or another node has exported a later version.
                Err(error) if error.kind == ErrorKind::Conflict => return Ok(version),
                result => result?,
            }
            version = archived_version;
            progress.last_export = Some((version, std::mem::take(&mut export.writer.copy_ids)));
            metrics::counter!("pennon_exports_total").increment(1);
        }
        export.fence_directory(version).await.map(|()| version)
    };
    let result = result.await;
    let Directory { kinds, request_count, .. } = export.writer.directory;
    (progress.manifest_kinds, progress.request_count) = (kinds, request_count);
    result
}

pub async fn fence_declared_table(exporter: Arc<Exporter>, info: Arc<TableInfo>) {
    let (table_id, interval) = (info.id, exporter.interval);
    let put = move || {
        let (exporter, info) = (exporter.clone(), info.clone());
        async move { put_placeholder(&exporter, &info, Priority::Demand).await }
    };
    write_fence(table_id, interval, put).await
}

/// Occupies the key of version 1 until [`fence_new_table`] replaces it. A late PUT finds that export.
async fn put_placeholder(exporter: &Exporter, info: &TableInfo, priority: Priority) -> Result<()> {
    let Exporter { store, runtime, cluster, .. } = exporter;
    let directory = Directory::new_empty(store, &runtime.memory, &info.location, priority);
    let (key, placeholder) =
        (directory.format_manifest_key(Version::FIRST), generate_placeholder_fence()?);
    match store.put_if_absent(&key, placeholder.clone(), priority).await {
        Err(error) if error.kind == ErrorKind::AlreadyExists => return Ok(()),
        result => result?,
    }
    match cluster.catalog.get_table_status(info.id).await {
        // A deregistration may have looked for the placeholder before this PUT.
        Err(error) if error.kind == ErrorKind::TableNotFound => {
            store
                .delete_if_matching(&info.location, &key, priority, |file| *file == placeholder)
                .await
        }
        result => result.map(drop),
    }
}

/// Exports version 1 of a new table at once, as its fence.
pub async fn fence_new_table(exporter: Arc<Exporter>, table_id: TableId) {
    let (interval, mut is_retry) = (exporter.interval, false);
    let export = move || {
        let (exporter, is_retry) = (exporter.clone(), std::mem::replace(&mut is_retry, true));
        async move { export_first_version(&exporter, table_id, is_retry).await }
    };
    write_fence(table_id, interval, export).await
}

/// The table exists whether or not `attempt` succeeds, so a failure is repeated in the background
/// for `retry_duration`, by when the first regular export is due.
async fn write_fence<F: Future<Output = Result<()>> + Send>(
    table_id: TableId,
    retry_duration: Duration,
    mut attempt: impl FnMut() -> F + Send + 'static,
) {
    let Err(error) = attempt().await else { return };
    tracing::warn!(%table_id, %error, "a new table has no fence yet");
    tokio::spawn(timeout(retry_duration, async move {
        let mut result = Err(error);
        while result.is_err_and(|error| error.is_from_store || error.kind.is_transient()) {
            sleep(FENCE_RETRY_DELAY).await;
            result = attempt().await;
        }
    }));
}

async fn export_first_version(
    exporter: &Exporter,
    table_id: TableId,
    is_retry: bool,
) -> Result<()> {
    let (mut export, delta) = tokio::try_join!(
        TableExport::open(exporter, table_id, None, Priority::Demand),
        LazyDelta::open_in_catalog(&exporter.cluster.catalog, table_id, Version::FIRST),
    )?;
    if export.status.exported_version.is_some() {
        return Ok(());
    }
    if is_retry {
        export.writer.directory.read_listing().await?;
    }
    let result = match delta.find_loaded_delta().and_then(build_standalone_state) {
        // The export reads no file, so it needs no lease.
        Some(state) => export.write_export(state, delta).await,
        None => export.export_version(Version::FIRST).await,
    };
    match result {
        // The table was declared. Only a listed placeholder is replaced.
        Err(error) if error.kind == ErrorKind::AlreadyExists => {
            export = TableExport::open(exporter, table_id, None, Priority::Demand).await?;
            export.writer.directory.read_listing().await?;
            export.export_version(Version::FIRST).await
        }
        result => result,
    }
}

/// The state after a table's first `delta`, if plain Lance can read all its files as they are.
fn build_standalone_state(delta: &Delta) -> Option<TableState> {
    let mut state = TableState::new_uncommitted(delta.table_id);
    state.apply_delta(delta).ok()?;
    let is_standalone = |state: &FragmentState| {
        state.deletions.is_none()
            && state.fragment.files.iter().all(|file| file.location == FileLocation::Standalone)
    };
    state.fragments.values().all(is_standalone).then_some(state)
}

/// Commits a version after `head_version` that changes nothing. Its export will be the fence.
async fn commit_empty_version(
    cluster: &ClusterView,
    table_id: TableId,
    head_version: Version,
) -> Result<()> {
    let transaction_id = cluster.catalog.new_transaction_id();
    let head = cluster.catalog.get_table_state(table_id, head_version).await?;
    let intent = build_empty_commit(&head, transaction_id);
    match cluster.catalog.commit(CommitRequest { transaction_id, table_id, intent }).await {
        // Another commit has landed, or the table is frozen.
        Err(error) if error.kind != ErrorKind::Conflict => Err(error),
        _ => Ok(()),
    }
}

fn check_no_fork(fork: Option<String>) -> Result<()> {
    fork.map_or(Ok(()), |cause| Err(error!(InvalidInput, "the table is forked: {cause}")))
}

impl<'a> TableExport<'a> {
    /// Does not list the directory.
    pub async fn open(
        exporter: &'a Exporter,
        table_id: TableId,
        last_export: Option<&(Version, CopyIds)>,
        priority: Priority,
    ) -> Result<Self> {
        let Exporter { cluster, runtime, store, .. } = exporter;
        let task_guard = runtime.uploading_tasks.start_task((table_id, UploadingTask::Job));
        let status = cluster.catalog.get_table_status(table_id).await?;
        let info = cluster.get_table_info(table_id).await?;
        let directory = Directory::new_empty(store, &runtime.memory, &info.location, priority);
        // Cleanup may have deleted the objects of an export that another node has replaced.
        let last_export =
            last_export.filter(|(version, _)| Some(*version) == status.exported_version);
        let reusable_ids = last_export.map(|(_, copy_ids)| copy_ids.clone()).unwrap_or_default();
        let writer =
            ExportWriter::new(directory, cluster.create_file_namer(table_id), reusable_ids);
        Ok(Self { exporter, info, status, writer, _task_guard: task_guard })
    }

    pub async fn check_no_fork(&mut self) -> Result<()> {
        check_no_fork(self.find_fork().await?)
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
            "a writer put {path} straight into the bucket, and cleanup has stopped to keep its files. Delete that file, or create the same tag through Pennon"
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
            // It has expired.
            _ if let Some(exported_version) = self.status.exported_version => {
                version <= exported_version
            }
            _ if version > self.status.version => false,
            // A recovery leaves no exported version.
            _ => {
                let catalog = &self.exporter.cluster.catalog;
                let head = catalog.get_table_state(self.info.id, self.status.version).await?;
                !head.is_lost_version(version)
            }
        };
        Ok((!is_registered).then_some(version))
    }

    /// For a table of an earlier release.
    async fn fence_directory(&mut self, exported_version: Version) -> Result<()> {
        let directory = &mut self.writer.directory;
        let Some(newest_version) = directory.get_newest_version() else {
            if self.status.version < Version::FIRST && !self.info.name.is_staged() {
                directory.request_count += 1;
                put_placeholder(self.exporter, &self.info, directory.priority).await?;
            }
            return Ok(());
        };
        if exported_version != self.status.version || newest_version < exported_version {
            return Ok(());
        }
        if directory.is_writable(newest_version).await? {
            commit_empty_version(&self.exporter.cluster, self.info.id, exported_version).await?;
        } else if directory.read_kind(newest_version).await?.is_some_and(|kind| !kind.has_fence) {
            let upgrade = |file| {
                let is_outdated = is_read_only_manifest(&file) && !has_fence(&file);
                upgrade_export(&file).ok().filter(|_| is_outdated)
            };
            directory.update_manifest(newest_version, upgrade).await?;
        }
        Ok(())
    }

    /// Writes the read-only manifest of `version` and pins it.
    async fn export_version(&mut self, version: Version) -> Result<()> {
        let (catalog, table_id) = (&self.exporter.cluster.catalog, self.info.id);
        let kind = LeaseKind::Reader(version);
        let acquire = Command::AcquireLease { table_id, kind, duration_s: LEASE_DURATION_S };
        let lease_id = match catalog.acquire_revocable_lease(acquire.clone()).await {
            // With a short retention, only the export can still pin the archived version.
            Err(error) if error.kind == ErrorKind::VersionNotFound => {
                self.protect_objects(version, Vec::new()).await?;
                catalog.acquire_revocable_lease(acquire).await?.into_lease()?
            }
            result => result?.into_lease()?,
        };
        let result = match self.read_version(version).await {
            Ok((state, delta)) => self.write_export(state, delta).await,
            Err(error) => Err(error),
        };
        // A lease that is not released expires.
        let _ = catalog.execute(Command::ReleaseLease { table_id, lease_id }).await;
        result
    }

    /// Writes the objects and the read-only manifest of `state`, and records them in the catalog.
    async fn write_export(&mut self, state: TableState, delta: LazyDelta<'_>) -> Result<()> {
        let (catalog, table_id, version) =
            (&self.exporter.cluster.catalog, self.info.id, state.version);
        let export = async {
            let mut object_keys = Vec::new();
            if let Some(exported_keys) = self.writer.find_exported_keys(&state).await? {
                object_keys = exported_keys;
            } else {
                let tables = &self.exporter.tables;
                let source = tables
                    .get_table(table_id)
                    .and_then(|table| table.get_row_source(&state.definition).ok());
                self.writer.cached_rows = source.map(|source| (tables.pages.clone(), source));
                let (state, object_keys) = self.writer.write_objects(state).await?;
                self.protect_objects(version, object_keys).await?;
                self.writer.write_manifest(&state, Some(delta), ManifestRole::Export).await?;
            }
            self.writer.directory.delete_version_hint().await?;
            // A deregistration occupies the key of an export that is not recorded.
            let key = self.writer.directory.format_manifest_key(version);
            ensure!(
                self.exporter.store.get_late_write_duration(&key).is_zero(),
                Unavailable,
                "the store has not answered an earlier PUT of {key:?}"
            );
            catalog.execute(Command::RecordExport { table_id, version, object_keys }).await
        };
        let result = timeout(Duration::from_secs(LEASE_DURATION_S), export).await.map_err(|_| {
            error!(Unavailable, "the export of version {version} took over {LEASE_DURATION_S} s")
        });
        result?.map(drop)
    }

    /// It also pins `version`, until a later one is recorded as exported.
    async fn protect_objects(&self, version: Version, object_keys: Vec<String>) -> Result<()> {
        let (table_id, deregistration_lease_id) = (self.info.id, None);
        let command = Command::ProtectExportedObjects {
            table_id,
            version,
            object_keys,
            deregistration_lease_id,
        };
        self.exporter.cluster.catalog.execute(command).await.map(drop)
    }

    /// Returns the state and the delta for the manifest of `version`.
    pub async fn read_version(&self, version: Version) -> Result<(TableState, LazyDelta<'a>)> {
        let (catalog, table_id) = (&self.exporter.cluster.catalog, self.info.id);
        let state = catalog.get_table_state(table_id, version).await?;
        Ok((state, LazyDelta::open_in_catalog(catalog, table_id, version).await?))
    }
}
