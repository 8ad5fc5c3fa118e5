//! What the translation of one Lance commit may read and hold.

use std::{ops::Range, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use pennon_core::{
    DataFile, ErrorKind, LeaseId, Result, TableId, TableInfo, TableState, Version, error,
    layout::{FileNamer, RESTORE_MARKER_KEY, get_incarnation_key, has_default_location},
};
use pennon_lance::{FileSource, TableSource, build_registered_transaction_id, find_new_file};
use pennon_proto::catalog::{Command, LeaseKind, VersionRange};
use pennon_store::Priority;

use super::LanceCommitter;
use crate::{
    lance_files::{ObjectPath, get_deletion_file},
    runtime::{GrowingReservation, MemoryClass},
    tables::Table,
};

/// For this long, the store's answer to a PUT shows that the object exists. That spares a commit a
/// store request while it holds the commit lock.
pub(super) const UPLOAD_CONFIRMATION_LIFETIME_MS: u64 = 20_000;
const MAX_RECENT_UPLOAD_COUNT: usize = 16_384;
const MAX_RESTORE_TIME_COUNT: usize = 4096;
/// Longer than a commit can take from its check to the catalog's log.
const ROLLBACK_LEASE_DURATION_S: u64 = 900;
/// Exceeds the 1,000 versions of a registered history, and leaves room for older tagged ones.
const MAX_REGISTERED_VERSION_COUNT: usize = 4096;

/// The size of each recent upload through a gateway, and the Unix time at which the store confirmed it.
pub(super) struct RecentUploads(quick_cache::sync::Cache<(TableId, String), (u64, u64)>);

impl Default for RecentUploads {
    fn default() -> Self {
        Self(quick_cache::sync::Cache::new(MAX_RECENT_UPLOAD_COUNT))
    }
}

impl RecentUploads {
    pub fn insert(&self, table_id: TableId, key: String, size_bytes: u64, confirmed_at_ms: u64) {
        self.0.insert((table_id, key), (size_bytes, confirmed_at_ms));
    }

    fn find_size_bytes(&self, table_id: TableId, key: &str, now_ms: u64) -> Option<u64> {
        let (size_bytes, confirmed_at_ms) = self.0.get(&(table_id, key.to_owned()))?;
        let age_ms = now_ms.abs_diff(confirmed_at_ms);
        (age_ms < UPLOAD_CONFIRMATION_LIFETIME_MS).then_some(size_bytes)
    }
}

/// For each table, the modification times of the restore marker and of the object of its
/// `adoption_incarnation`. That of a missing object is 0.
pub(super) struct RestoreTimes(quick_cache::sync::Cache<TableId, (u64, u64)>);

impl Default for RestoreTimes {
    fn default() -> Self {
        Self(quick_cache::sync::Cache::new(MAX_RESTORE_TIME_COUNT))
    }
}

/// A table's files as its gateway serves them. Contents may come from the cache, but only the store
/// says that a file exists, and only the catalog that a version is retained.
pub(super) struct CommitSource {
    pub committer: Arc<LanceCommitter>,
    pub table: Arc<Table>,
    info: Arc<TableInfo>,
    namer: FileNamer,
    accepts_recent_uploads: bool,
    memory: GrowingReservation,
    /// The files that the store was asked about, and that precede `get_restore_time_ms`.
    pre_restore_paths: Mutex<Vec<String>>,
    /// The lease on the version that the commit rolls back to.
    pub lease_id: Mutex<Option<LeaseId>>,
}

impl CommitSource {
    pub async fn open(
        committer: &Arc<LanceCommitter>,
        table: &Arc<Table>,
        accepts_recent_uploads: bool,
    ) -> Result<Arc<Self>> {
        Ok(Arc::new(Self {
            committer: committer.clone(),
            table: table.clone(),
            info: committer.cluster.get_table_info(table.get_id()).await?,
            namer: committer.cluster.create_file_namer(table.get_id()),
            accepts_recent_uploads,
            memory: GrowingReservation::new(&committer.runtime.memory, MemoryClass::Request),
            pre_restore_paths: Mutex::default(),
            lease_id: Mutex::default(),
        }))
    }

    /// Call this after the translation of an edit. One whose new files precede
    /// `get_restore_time_ms` may have read a lost version that is in none of the table's gaps.
    pub fn check_files_follow_restore(&self, base: &TableState) -> Result<()> {
        let paths = self.pre_restore_paths.lock();
        if !paths.is_empty()
            && let Some(path) = find_new_file(base, &self.namer, &paths)?
        {
            return Err(error!(
                InvalidInput,
                "the commit has a file from before the catalog was restored, {path:?}, and has not landed; repeat the edit on the latest version"
            ));
        }
        Ok(())
    }

    /// The table's entry of [`RestoreTimes`].
    async fn get_restore_times_ms(&self) -> Result<(u64, u64)> {
        if has_default_location(&self.info) {
            return Ok((0, 0));
        }
        let read_restore_times = async {
            let adoption_time_ms = match self.info.adoption_incarnation {
                0 => 0,
                number => self.read_modification_time_ms(&get_incarnation_key(number)).await?,
            };
            Ok((self.read_modification_time_ms(RESTORE_MARKER_KEY).await?, adoption_time_ms))
        };
        self.committer.restore_times.0.get_or_insert_async(&self.info.id, read_restore_times).await
    }

    async fn read_modification_time_ms(&self, key: &str) -> Result<u64> {
        match self.committer.pages.read_object_info(key).await {
            Err(error) if error.kind == ErrorKind::NotFound => Ok(0),
            object => object.map(|object| object.modified_at_ms),
        }
    }
}

#[async_trait]
impl FileSource for CommitSource {
    fn get_table_id(&self) -> TableId {
        self.info.id
    }

    async fn read_range(&self, file: &DataFile, range: Range<u64>) -> Result<Bytes> {
        let data = self.committer.pages.read_file(&self.info, file, range, Priority::Demand).await;
        // The errors of the cache name no store key, so this adds the name that the client knows.
        let name_file = || format!("cannot read {:?}", self.namer.format_file_name(file));
        data.map_err(|cause| cause.add_context(name_file()))
    }
}

#[async_trait]
impl TableSource for CommitSource {
    fn get_file_namer(&self) -> &FileNamer {
        &self.namer
    }

    async fn read_object(&self, path: &str) -> Result<Bytes> {
        let key = format!("{}/{path}", self.info.location);
        match ObjectPath::parse(self.info.id, &self.info.location, &key)? {
            ObjectPath::GeneratedDeletionFile(fragment_id, version) => {
                let files = &self.committer.files;
                return get_deletion_file(files, self.info.id, fragment_id, version).await;
            }
            // Each attempt of a commit replaces this file.
            ObjectPath::Transaction => {
                let size_bytes = self.committer.pages.read_object_info(&key).await?.size_bytes;
                self.reserve_memory(size_bytes).await?;
                return self.committer.pages.read_uncached_object(&key, size_bytes).await;
            }
            _ => {}
        }
        let size_bytes = self.get_object_size(path).await?;
        self.reserve_memory(2 * size_bytes).await?;
        let file = self.committer.pages.resolve_object(self.info.id, &key, size_bytes);
        self.committer.pages.read_stored_file(&file, 0..size_bytes, Priority::Demand).await
    }

    async fn get_object_size(&self, path: &str) -> Result<u64> {
        let key = format!("{}/{path}", self.info.location);
        let now_ms = self.committer.cluster.catalog.get_time_ms();
        let recent_size_bytes =
            self.committer.recent_uploads.find_size_bytes(self.info.id, &key, now_ms);
        if let Some(size_bytes) = recent_size_bytes.filter(|_| self.accepts_recent_uploads) {
            return Ok(size_bytes);
        }
        let object = self.committer.pages.read_object_info(&key).await;
        let object = object.map_err(|cause| cause.add_context(format!("cannot read {path:?}")))?;
        if object.modified_at_ms < self.get_restore_time_ms().await? {
            self.reserve_memory((2 * size_of::<String>() + path.len()) as u64).await?;
            self.pre_restore_paths.lock().push(path.to_owned());
        }
        Ok(object.size_bytes)
    }

    async fn retain_table_state(&self, version: Version) -> Result<TableState> {
        let (table_id, kind) = (self.info.id, LeaseKind::Reader(version));
        let acquire =
            Command::AcquireLease { table_id, kind, duration_s: ROLLBACK_LEASE_DURATION_S };
        let lease = self.committer.cluster.catalog.execute(acquire).await;
        let lease = lease.map_err(|cause| match cause.kind {
            // A Lance client would report a 404 as a missing manifest.
            ErrorKind::VersionNotFound => error!(InvalidInput, "cannot restore: {cause}"),
            _ => cause,
        })?;
        *self.lease_id.lock() = Some(lease.into_lease()?);
        self.committer.tables.get_table_state(&self.table, version).await
    }

    async fn find_registration_state(&self, version: Version) -> Result<Option<TableState>> {
        let limit = MAX_REGISTERED_VERSION_COUNT;
        let range = VersionRange { after: Some(version), limit, is_descending: false };
        let infos = self.committer.cluster.catalog.list_versions(self.info.id, range).await?;
        let Some(info) = infos
            .iter()
            .rfind(|it| it.transaction_id == build_registered_transaction_id(it.version))
        else {
            return Ok(None);
        };
        match self.committer.tables.get_table_state(&self.table, info.version).await {
            Err(cause) if cause.kind == ErrorKind::VersionNotFound => Ok(None),
            result => result.map(Some),
        }
    }

    fn get_max_row_bytes(&self) -> usize {
        self.committer.runtime.memory.get_max_row_bytes()
    }

    async fn reserve_memory(&self, size_bytes: u64) -> Result<()> {
        self.memory.grow(size_bytes).await
    }

    async fn release_memory(&self, size_bytes: u64) -> Result<()> {
        self.memory.shrink(size_bytes).await
    }

    async fn get_restore_time_ms(&self) -> Result<u64> {
        let (marker_time_ms, adoption_time_ms) = self.get_restore_times_ms().await?;
        Ok(marker_time_ms.max(adoption_time_ms))
    }

    fn may_repeat_versions(&self) -> bool {
        self.info.may_repeat_versions
    }

    async fn has_restore_marker(&self) -> Result<bool> {
        let (marker_time_ms, _) = self.get_restore_times_ms().await?;
        Ok(marker_time_ms > 0)
    }

    async fn precedes_restore(&self, path: &str) -> Result<bool> {
        let (pages, key) = (&self.committer.pages, format!("{}/{path}", self.info.location));
        let objects = match path.ends_with('/') {
            true => pages.list_first_objects(&key).await?,
            false => vec![pages.read_object_info(&key).await?],
        };
        let restore_time_ms = self.get_restore_time_ms().await?;
        Ok(objects.iter().any(|object| object.modified_at_ms < restore_time_ms))
    }
}

pub(super) async fn release_lease(
    committer: &LanceCommitter,
    table_id: TableId,
    lease_id: Option<LeaseId>,
) {
    if let Some(lease_id) = lease_id {
        // A lease that is not released expires.
        let _ =
            committer.cluster.catalog.execute(Command::ReleaseLease { table_id, lease_id }).await;
    }
}
