//! Finds the table and the state of a pinned fetch without waiting for an election.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use pennon_core::{Result, TableHistory, TableId, TableState, Version};
use pennon_proto::service::VersionSelector;

use super::{Table, TableRegistry};

pub(crate) enum FetchTable {
    /// The flag is set if the table's read barrier has passed during the call. For a pinned version,
    /// the table may still be waiting for its subscription.
    Open(Arc<Table>, bool),
    /// Its head is the pinned version, from a follower. It has no subscription and no index, and
    /// serves one fetch.
    Detached(Arc<Table>),
}

impl TableRegistry {
    /// As [`Self::open_table`]. `needs_keys` says that the caller will look up keys.
    pub(crate) async fn open_table_for_fetch(
        self: &Arc<Self>,
        table_id: TableId,
        selector: VersionSelector,
        needs_keys: bool,
    ) -> Result<FetchTable> {
        if let Some(table) = self.get_table(table_id) {
            table.was_opened.store(true, Relaxed);
            return Ok(FetchTable::Open(table, false));
        }
        Box::pin(self.open_closed_table(table_id, selector, needs_keys)).await
    }

    async fn open_closed_table(
        self: &Arc<Self>,
        table_id: TableId,
        selector: VersionSelector,
        needs_keys: bool,
    ) -> Result<FetchTable> {
        let catalog = &self.cluster.catalog;
        let is_listed = catalog.read_metadata(|metadata| metadata.tables.contains_key(&table_id));
        let unpacked = is_listed.then(|| self.unpack_table(table_id)).flatten();
        // The index and the keys are loaded while the subscription is in flight, or has no leader.
        unpacked.iter().for_each(|unpacked| unpacked.table.ensure_index(self, needs_keys));
        let version = match selector {
            VersionSelector::Pinned(version) => version,
            VersionSelector::Latest if is_listed => {
                let barrier = catalog.pass_table_barrier(table_id);
                let (table, ()) = tokio::try_join!(self.open_table(table_id), barrier)?;
                return Ok(FetchTable::Open(table, true));
            }
            _ => return Ok(FetchTable::Open(self.open_table(table_id).await?, false)),
        };
        if let Some(unpacked) = unpacked.filter(|it| version <= it.table.get_version()) {
            metrics::counter!("pennon_unpacked_table_fetches_total").increment(1);
            let table = unpacked.table.clone();
            if unpacked.is_new
                && let Ok(permit) = self.pending_subscriptions.clone().try_acquire_owned()
            {
                let registry = self.clone();
                // After a failure, the next fetch unpacks the table again.
                self.runtime.background.spawn(async move {
                    drop((registry.resume_subscription(&unpacked).await, permit));
                });
            }
            return Ok(FetchTable::Open(table, false));
        }
        tokio::select! {
            biased;
            table = self.open_table(table_id) => Ok(FetchTable::Open(table?, false)),
            state = async { Box::pin(self.wait_for_follower_state(table_id, version)).await } => {
                let table = Table::new(TableHistory::new(state), self.schema_cache.clone());
                // Otherwise the first lookup would schedule the maintenance of its keys.
                table.keys.is_used.store(true, Relaxed);
                Ok(FetchTable::Detached(Arc::new(table)))
            }
        }
    }

    /// The table, which may be detached, and its state at `selector`.
    pub(crate) async fn open_selected_state(
        self: &Arc<Self>,
        table_id: TableId,
        selector: VersionSelector,
    ) -> Result<(Arc<Table>, TableState)> {
        match self.open_table_for_fetch(table_id, selector, false).await? {
            FetchTable::Detached(table) => Ok((table.clone(), table.get_head())),
            FetchTable::Open(table, has_passed_barrier) => {
                let version = match has_passed_barrier {
                    true => table.select_version(selector)?,
                    false => self.resolve_version(&table, selector).await?,
                };
                let state = self.get_pinned_state(&table, version).await?;
                Ok((table, state))
            }
        }
    }

    /// As [`Self::get_table_state`], but the version may have expired.
    pub(super) async fn get_pinned_state(
        &self,
        table: &Table,
        version: Version,
    ) -> Result<TableState> {
        tokio::select! {
            biased;
            state = self.get_table_state(table, version) => state,
            state = self.wait_for_follower_state(table.get_id(), version) => Ok(state),
        }
    }

    /// A follower may not have applied a drop that this node has.
    async fn wait_for_follower_state(&self, table_id: TableId, version: Version) -> TableState {
        let catalog = &self.cluster.catalog;
        let state = catalog.wait_for_follower_state(table_id, version).await;
        if !catalog.read_metadata(|metadata| metadata.tables.contains_key(&table_id)) {
            return std::future::pending().await;
        }
        state
    }
}
