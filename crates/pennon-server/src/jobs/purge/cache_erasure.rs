//! Removing the pages of purged versions from this node's cache and from its disk.
//!
//! A file in the node's directory holds the last purge that the disk has followed, so a node that was
//! down erases before it serves.

use std::{
    collections::HashSet,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use imbl::ordmap::DiffItem;
use pennon_core::{
    ClusterMetadata, ErrorKind, ExtentKey, ExtentOwner, Result, TableId, TableState, ensure, error,
};
use tokio::time::{Instant, sleep};

use super::nodes::POLL_INTERVAL;
use crate::{CacheConfig, pages::FragmentPages, tables::TableRegistry};

const FILE_NAME: &str = "last-purge";
/// Release 2dfe3a81 wrote none. It may have copied the zeros of an erased file into the pages of a merge.
const RECORD_PREFIX: &str = "2 ";
const JOB_NAME: &str = "cache erasure";
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The maintenance of histories runs once a second.
const TRUNCATION_TIMEOUT: Duration = Duration::from_secs(30);
/// An entry of a hash set, with its spare capacity.
const LISTED_KEY_BYTES: usize = 40;

pub struct CacheEraser {
    tables: Arc<TableRegistry>,
    /// `None` without a disk tier.
    path: Option<PathBuf>,
    /// The [`ClusterMetadata::last_purge_ms`] of the last erasure. It is locked during one.
    erased_purge_ms: tokio::sync::Mutex<u64>,
    /// Whether the disk is known to have only correct pages of the purged tables' live rows.
    has_verified_pages: AtomicBool,
}

impl CacheEraser {
    /// `tables` opens no table until [`Self::erase_missed_purges`] has returned, unless none was missed.
    pub fn new(config: &CacheConfig, tables: Arc<TableRegistry>) -> Arc<Self> {
        let has_disk = tables.pages.cache.get_statistics().disk_capacity_bytes > 0;
        let path = has_disk.then(|| config.data_dir.join(FILE_NAME));
        // A file that is lost or torn only causes another erasure.
        let text = path.as_ref().and_then(|path| std::fs::read_to_string(path).ok());
        let time_ms = text.and_then(|text| text.strip_prefix(RECORD_PREFIX)?.parse().ok());
        let (has_verified_pages, time_ms) = (time_ms.is_some().into(), time_ms.unwrap_or(0));
        *tables.unconfirmed_purge_ms.lock() = has_disk.then_some(time_ms);
        Arc::new(Self { tables, path, erased_purge_ms: time_ms.into(), has_verified_pages })
    }

    /// Returns once it has succeeded.
    pub async fn erase_missed_purges(&self) {
        let failures = &self.tables.runtime.failures;
        while *self.erased_purge_ms.lock().await != self.get_metadata().last_purge_ms {
            if let Err(error) = self.erase_pages(None).await {
                failures.record_failure(JOB_NAME, None, error);
                sleep(RETRY_DELAY).await;
            }
        }
        self.has_verified_pages.store(true, Relaxed);
        *self.tables.unconfirmed_purge_ms.lock() = None;
    }

    /// Follows the purges whose node has failed, or could not reach this one. Runs until it is dropped.
    pub async fn run(self: Arc<Self>) {
        let mut changes = self.tables.cluster.catalog.watch_metadata();
        let refuse_purged_versions = async {
            let mut previous = Arc::<ClusterMetadata>::default();
            loop {
                let metadata = changes.borrow_and_update().clone();
                for item in previous.tables.diff(&metadata.tables) {
                    if let DiffItem::Add(id, info) | DiffItem::Update { new: (id, info), .. } = item
                        && info.purge.is_some()
                    {
                        self.tables.read_table(*id, |table| table.follow_purges(&metadata));
                    }
                }
                previous = metadata;
                sleep(POLL_INTERVAL / 2).await;
                if changes.changed().await.is_err() {
                    return;
                }
            }
        };
        let erase_pages = async {
            let mut changes = self.tables.cluster.catalog.watch_metadata();
            loop {
                let followed_ms = self.get_metadata().last_purge_ms;
                self.erase_missed_purges().await;
                if changes.wait_for(|it| it.last_purge_ms != followed_ms).await.is_err() {
                    return;
                }
            }
        };
        tokio::join!(refuse_purged_versions, erase_pages);
    }

    fn get_metadata(&self) -> Arc<ClusterMetadata> {
        self.tables.cluster.catalog.get_metadata()
    }

    /// Erases `table_id`, and the tables that were purged since the last call.
    pub(super) async fn erase_pages(&self, table_id: Option<TableId>) -> Result<()> {
        let TableRegistry { cluster, runtime, .. } = &*self.tables;
        let mut erased_purge_ms = self.erased_purge_ms.lock().await;
        cluster.catalog.pass_read_barrier().await?;
        let metadata = self.get_metadata();
        // A restore may set the time back.
        let start_ms =
            if *erased_purge_ms <= metadata.last_purge_ms { *erased_purge_ms } else { 0 };
        let purged_infos = metadata.tables.values().filter(|info| {
            Some(info.id) == table_id
                || info.purge.as_ref().is_some_and(|it| it.finished_at_ms > start_ms)
        });
        let purged_ids = Vec::from_iter(purged_infos.map(|info| info.id));
        for &table_id in &purged_ids {
            self.forget_purged_versions(table_id, &metadata).await?;
        }

        let mut keys = self.list_purged_keys(&metadata, &purged_ids).await?;
        let _memory = runtime.memory.track(keys.len() * LISTED_KEY_BYTES);
        let cached_owners =
            HashSet::<ExtentOwner>::from_iter(keys.iter().map(|key| key.get_owner()));
        let cached_ids =
            purged_ids.iter().copied().filter(|id| cached_owners.contains(&(*id).into()));
        let cached_ids = cached_ids.filter(|_| self.has_verified_pages.load(Relaxed));
        for table_id in Vec::from_iter(cached_ids) {
            match self.read_head(table_id).await {
                Err(error) if error.kind == ErrorKind::TableNotFound => {}
                head => self.keep_live_pages(&head?, &mut keys),
            }
        }
        self.erase_keys(keys, &purged_ids).await?;

        // Without the record, as on a full disk, the next start erases again.
        if let Some(path) = &self.path
            && let Err(cause) =
                tokio::fs::write(path, format!("{RECORD_PREFIX}{}", metadata.last_purge_ms)).await
        {
            tracing::warn!(%cause, path = %path.display(), "cannot record the cache erasure");
        }
        *erased_purge_ms = metadata.last_purge_ms;
        Ok(())
    }

    /// Erases every page of a closed table. It needs no catalog.
    pub(super) async fn erase_closed_table(&self, table_id: TableId) -> Result<()> {
        let _guard = self.erased_purge_ms.lock().await;
        let keys = self.list_purged_keys(&self.get_metadata(), &[table_id]).await?;
        let _memory = self.tables.runtime.memory.track(keys.len() * LISTED_KEY_BYTES);
        self.erase_keys(keys, &[table_id]).await
    }

    /// The cached extents of `purged_ids`, and of the tables that were dropped or have got another id in a restore.
    async fn list_purged_keys(
        &self,
        metadata: &Arc<ClusterMetadata>,
        purged_ids: &[TableId],
    ) -> Result<HashSet<ExtentKey>> {
        let (cache, metadata) = (self.tables.pages.cache.clone(), metadata.clone());
        let purged_owners =
            HashSet::<ExtentOwner>::from_iter(purged_ids.iter().map(|id| (*id).into()));
        // The store may have answered a slow load before its erasure.
        cache.wait_for_loads(|key| purged_owners.contains(&key.get_owner())).await;
        run_blocking(move || {
            let owners = metadata.tables.keys().map(|id| ExtentOwner::from(*id));
            let kept_owners =
                HashSet::<_>::from_iter(owners.filter(|it| !purged_owners.contains(it)));
            cache.list_keys(|key| !kept_owners.contains(&key.get_owner()))
        })
        .await
    }

    async fn erase_keys(&self, keys: HashSet<ExtentKey>, purged_ids: &[TableId]) -> Result<()> {
        let cache = self.tables.pages.cache.clone();
        run_blocking(move || cache.remove_all(&keys)).await?;
        for &table_id in purged_ids {
            if let Some(table) = self.tables.get_table(table_id) {
                self.tables.erase_key_directories(&table).await;
            }
        }
        self.tables.pages.cache.erase_free_space().await
    }

    /// Afterwards nothing on this node loads or rebuilds a page of such a version.
    async fn forget_purged_versions(
        &self,
        table_id: TableId,
        metadata: &ClusterMetadata,
    ) -> Result<()> {
        let Some(table) = self.tables.get_table(table_id) else { return Ok(()) };
        table.follow_purges(metadata);
        self.tables.wait_for_compacted_pages(&table).await;
        let deadline = Instant::now() + TRUNCATION_TIMEOUT;
        while table.has_purged_versions().await && table.check_open().is_ok() {
            ensure!(
                Instant::now() < deadline,
                Unavailable,
                "the history of table {table_id} is not truncated"
            );
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    async fn read_head(&self, table_id: TableId) -> Result<TableState> {
        let catalog = &self.tables.cluster.catalog;
        if let Some(table) = self.tables.get_table(table_id) {
            return Ok(table.get_head());
        }
        let version = catalog.get_table_status(table_id).await?.version;
        catalog.get_table_state(table_id, version).await
    }

    /// The files of `head` hold no purged row, so their pages stay, and the table stays warm.
    fn keep_live_pages(&self, head: &TableState, keys: &mut HashSet<ExtentKey>) {
        let Some(Some(source)) = self.tables.create_row_sources(std::slice::from_ref(head)).pop()
        else {
            return;
        };
        // A merge copies cached rows whole, with the values of dropped columns.
        let keeps_rows = head.definition.dropped_fields.is_empty();
        let slices = self.tables.cluster.find_key_slices(head.table_id);
        for fragment in head.fragments.values().map(|state| &state.fragment) {
            let pages = Vec::from_iter(source.iter_pages(fragment).filter(|_| keeps_rows));
            let runs = source
                .list_key_runs(fragment)
                .into_iter()
                .chain(source.list_held_runs(fragment, slices));
            for key in pages
                .iter()
                .flat_map(FragmentPages::iter_extent_keys)
                .chain(runs.map(|it| it.extent_key))
            {
                keys.remove(&key);
            }
        }
    }
}

async fn run_blocking<T: Send + 'static>(task: impl FnOnce() -> T + Send + 'static) -> Result<T> {
    let result = tokio::task::spawn_blocking(task).await;
    result.map_err(|cause| error!(Internal, "a scan of the cache failed: {cause}"))
}
