//! Resolves version selectors, and finds the state of a version.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use pennon_catalog_client::CatalogClient;
use pennon_core::{ErrorKind, KeyList, Result, RowId, TableId, TableState, Version, ensure};
use pennon_index::RowIndex;
use pennon_proto::{
    catalog::BoundedDelta,
    service::{TableDescription, VersionSelector},
};
use tokio::sync::OnceCell;

use super::{SharedRowIndex, Table, TableRegistry};
use crate::{
    cluster::confirm_drop,
    runtime::{InStage, Stage},
};

/// A session read needs a read barrier that was sent this recently.
const MAX_SESSION_STALENESS: Duration = Duration::from_millis(50);
/// A larger delta is loaded from the catalog only after its memory is reserved.
const MAX_UNRESERVED_DELTA_BYTES: usize = 1 << 20;

type StateQuery = OnceCell<Result<TableState>>;

/// The catalog queries in flight for one table's old versions. Concurrent readers share one.
#[derive(Default)]
pub(super) struct StateQueries(Mutex<BTreeMap<Version, Weak<StateQuery>>>);

impl StateQueries {
    fn join_query(&self, version: Version) -> Arc<StateQuery> {
        let mut queries = self.0.lock();
        queries.get(&version).and_then(Weak::upgrade).unwrap_or_else(|| {
            queries.retain(|_, query| query.strong_count() > 0);
            let query = Arc::default();
            queries.insert(version, Arc::downgrade(&query));
            query
        })
    }
}

/// The commit that made a version. A large one is not loaded until its memory is reserved.
pub struct LazyDelta<'a> {
    catalog: &'a CatalogClient,
    table_id: TableId,
    version: Version,
    delta: Option<BoundedDelta>,
}

impl<'a> LazyDelta<'a> {
    /// As [`TableRegistry::open_delta`], but it does not open the table on this node.
    pub async fn open_in_catalog(
        catalog: &'a CatalogClient,
        table_id: TableId,
        version: Version,
    ) -> Result<Self> {
        let mut lazy_delta = Self { catalog, table_id, version, delta: None };
        lazy_delta.delta = lazy_delta.query_delta(MAX_UNRESERVED_DELTA_BYTES).await?;
        Ok(lazy_delta)
    }

    async fn query_delta(&self, max_bytes: usize) -> Result<Option<BoundedDelta>> {
        match self.catalog.get_bounded_delta(self.table_id, self.version, max_bytes).await {
            Err(error)
                if matches!(error.kind, ErrorKind::VersionNotFound | ErrorKind::NotFound) =>
            {
                Ok(None)
            }
            delta => delta.map(Some),
        }
    }

    pub fn find_loaded_delta(&self) -> Option<&pennon_core::Delta> {
        if let Some(BoundedDelta::Loaded(delta)) = &self.delta { Some(delta) } else { None }
    }

    /// The memory to reserve before [`Self::load_delta`]: the catalog's reply and the decoded delta.
    pub fn estimate_load_bytes(&self) -> usize {
        if let Some(BoundedDelta::Oversized { size_bytes }) = self.delta {
            2 * size_bytes
        } else {
            0
        }
    }

    /// `None` if the version has expired, or is the oldest of a registered table.
    pub async fn load_delta(self) -> Result<Option<Arc<pennon_core::Delta>>> {
        let delta = match self.delta {
            Some(BoundedDelta::Oversized { .. }) => self.query_delta(usize::MAX).await?,
            delta => delta,
        };
        delta.map(BoundedDelta::into_delta).transpose()
    }
}

impl TableRegistry {
    /// Whether a read of a table that the node holds at `head_version` must pass a read barrier.
    #[inline]
    pub(crate) fn needs_read_barrier(
        &self,
        selector: VersionSelector,
        head_version: Version,
    ) -> bool {
        match selector {
            VersionSelector::Latest => true,
            VersionSelector::Pinned(version) => version > head_version,
            VersionSelector::Session { min_version } => {
                let sent_at = self.cluster.catalog.get_last_barrier_sent_at();
                min_version.max(Version::FIRST) > head_version
                    || sent_at.is_none_or(|sent_at| sent_at.elapsed() > MAX_SESSION_STALENESS)
            }
        }
    }

    /// The result is committed, but a pinned version may no longer be retained.
    pub async fn resolve_version(
        &self,
        table: &Table,
        selector: VersionSelector,
    ) -> Result<Version> {
        if self.needs_read_barrier(selector, table.get_version()) {
            self.cluster.catalog.pass_read_barrier().in_stage(Stage::Barrier).await?;
        }
        match table.select_version(selector) {
            Err(error) => Err(confirm_drop(&self.cluster.catalog, table.get_id(), error).await),
            version => version,
        }
    }

    /// Afterwards this node holds `version` or a later one. It is no pin, so `version` need not be retained.
    pub async fn wait_for_version(&self, table: &Table, version: Version) -> Result<()> {
        if table.check_open().is_err() || !(Version::FIRST..=table.get_version()).contains(&version)
        {
            self.resolve_version(table, VersionSelector::Pinned(version)).await?;
        }
        Ok(())
    }

    /// Any retained version: a recent one from memory, an older one from the catalog.
    pub async fn get_table_state(&self, table: &Table, version: Version) -> Result<TableState> {
        self.wait_for_version(table, version).await?;
        table.check_not_purged(version)?;
        match table.get_history().get_state(version) {
            Some(state) => Ok(state),
            None => {
                let query = || self.cluster.catalog.get_table_state(table.get_id(), version);
                table.state_queries.join_query(version).get_or_init(query).await.clone()
            }
        }
    }

    /// As [`Self::get_table_state`], for the version that a write has read. It need not be retained.
    pub async fn get_base_state(&self, table: &Table, version: Version) -> Result<TableState> {
        self.wait_for_version(table, version).await?;
        let result = table.check_not_purged(version);
        result.map_err(|cause| {
            pennon_core::error!(Expired, "the read version has expired: {cause}")
        })?;
        match table.get_history().get_state(version) {
            Some(state) => Ok(state),
            None => self.cluster.catalog.get_base_state(table.get_id(), version).await,
        }
    }

    /// As [`pennon_core::TableHistory::check_conflicts`], for at least the versions up to this node's
    /// head. The catalog decides if this node has truncated one of them.
    pub async fn check_conflicts(
        &self,
        table: &Table,
        base_version: Version,
        keys: &KeyList,
        row_ids: &[RowId],
    ) -> Result<()> {
        match table.get_history().check_conflicts(base_version, keys, row_ids) {
            Err(error) if error.kind == ErrorKind::Expired => {
                let catalog = &self.cluster.catalog;
                Box::pin(catalog.check_conflicts(table.get_id(), base_version, keys, row_ids)).await
            }
            result => result,
        }
    }

    /// Asks the catalog unless this node holds the delta of `version`.
    pub async fn open_delta(&self, table_id: TableId, version: Version) -> Result<LazyDelta<'_>> {
        let (table, catalog) = (self.open_table(table_id).await?, &self.cluster.catalog);
        match table.read_history(|history| history.get_delta(version)).map(BoundedDelta::Loaded) {
            None => LazyDelta::open_in_catalog(catalog, table_id, version).await,
            delta => Ok(LazyDelta { catalog, table_id, version, delta }),
        }
    }

    /// The rows that `version` deleted or replaced, also if it has expired or its table was dropped.
    pub async fn count_deleted_rows(&self, table_id: TableId, version: Version) -> Result<usize> {
        let table = self.get_table(table_id);
        match table.and_then(|table| table.read_history(|history| history.get_delta(version))) {
            Some(delta) => Ok(delta.change.deleted_rows.len()),
            None => self.cluster.catalog.count_deleted_rows(table_id, version).await,
        }
    }

    pub async fn describe_table(
        self: &Arc<Self>,
        table_id: TableId,
        selector: VersionSelector,
    ) -> Result<TableDescription> {
        let (table, state) = self.open_selected_state(table_id, selector).await?;
        let info = self.cluster.get_table_info(table_id).await?;
        let placement = self
            .cluster
            .catalog
            .read_metadata(|metadata| metadata.placements.get(&table_id).cloned());
        Ok(TableDescription {
            info: Arc::unwrap_or_clone(info),
            placement: Arc::unwrap_or_clone(placement.unwrap_or_default()),
            version: state.version,
            schema: table.get_schema(&state.definition)?.ipc.clone(),
            schema_hash: state.definition.schema_hash,
            primary_key: state.definition.primary_key.clone(),
            has_stable_row_ids: state.definition.has_stable_row_ids,
            row_count: state.count_live_rows(),
            fragment_count: state.fragments.len() as u64,
        })
    }
}

impl Table {
    /// Call it after the read barrier, if the selector needs one.
    #[inline]
    pub(crate) fn select_version(&self, selector: VersionSelector) -> Result<Version> {
        let (table_id, head_version) = (self.get_id(), self.get_version());
        self.check_open()?;
        ensure!(
            head_version >= Version::FIRST,
            TableNotFound,
            "the table with id {table_id} is declared but has no version yet"
        );
        let version = match selector {
            VersionSelector::Latest => head_version,
            VersionSelector::Pinned(version) => version,
            VersionSelector::Session { min_version } => min_version.max(head_version),
        };
        ensure!(
            (Version::FIRST..=head_version).contains(&version),
            VersionNotFound,
            "version {version} of the table with id {table_id} does not exist; the latest is {head_version}"
        );
        if version < head_version {
            self.check_not_purged(version)?;
            // Few fetches write this.
            if version.0 < self.lowest_pin.load(Relaxed) {
                self.lowest_pin.fetch_min(version.0, Relaxed);
            }
        }
        Ok(version)
    }

    /// The head's index, once it has reached `version`.
    pub(crate) async fn wait_for_index(&self, version: Version) -> Result<Arc<SharedRowIndex>> {
        loop {
            let changed = self.changed.notified();
            if let Some(index) = self.head_index.load_full()
                && index.read(RowIndex::get_version).await >= version
            {
                return Ok(index);
            }
            self.check_open()?;
            if let Some(error) = self.index_error.load_full() {
                return Err(Arc::unwrap_or_clone(error));
            }
            changed.await;
        }
    }
}
