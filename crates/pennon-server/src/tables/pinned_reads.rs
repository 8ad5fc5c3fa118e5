//! Finds the table and the state of a pinned fetch without waiting for an election.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use pennon_core::{Result, TableHistory, TableId, TableState, Version};
use pennon_proto::service::VersionSelector;

use super::{Table, TableRegistry};

pub(crate) enum FetchTable {
    Open(Arc<Table>),
    /// Its head is the pinned version, from a follower. It has no subscription and no index, and
    /// serves one fetch.
    Detached(Arc<Table>),
}

impl TableRegistry {
    /// As [`Self::open_table`].
    pub(crate) async fn open_table_for_fetch(
        &self,
        table_id: TableId,
        selector: VersionSelector,
    ) -> Result<FetchTable> {
        let VersionSelector::Pinned(version) = selector else {
            return self.open_table(table_id).await.map(FetchTable::Open);
        };
        tokio::select! {
            biased;
            table = self.open_table(table_id) => table.map(FetchTable::Open),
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
        &self,
        table_id: TableId,
        selector: VersionSelector,
    ) -> Result<(Arc<Table>, TableState)> {
        match self.open_table_for_fetch(table_id, selector).await? {
            FetchTable::Detached(table) => Ok((table.clone(), table.get_head())),
            FetchTable::Open(table) => {
                let version = self.resolve_version(&table, selector).await?;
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
