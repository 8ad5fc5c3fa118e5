//! Reads of a table at one version.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use arrow::datatypes::SchemaRef;
use futures::future::try_join_all;
use pennon_core::{KeyList, NodeId, Result, RowId, Version};
use pennon_proto::service::{
    PrefetchPlan, PrefetchReport, PrefetchRequest, RowSelector, VersionSelector, method,
};

use crate::{
    FetchedRows, Table, fetched_rows::TableSchema, options::MAX_TIMEOUT, request::Request,
};

/// Cheap to clone. It is readable for the table's retention after a newer version is committed.
#[derive(Clone)]
pub struct Snapshot {
    pub(crate) table: Table,
    pub(crate) version: Version,
    pub(crate) schema: Arc<TableSchema>,
}

impl Snapshot {
    pub fn get_table(&self) -> &Table {
        &self.table
    }

    pub fn get_version(&self) -> Version {
        self.version
    }

    pub fn get_schema(&self) -> &SchemaRef {
        self.schema.codec.get_schema()
    }

    /// Reads rows by Lance `_rowid`. `None` selects all columns.
    pub async fn take(
        &self,
        row_ids: Vec<RowId>,
        columns: Option<Vec<String>>,
    ) -> Result<FetchedRows> {
        self.fetch(RowSelector::RowIds(row_ids), columns).await
    }

    /// Reads rows by primary key.
    pub async fn get(&self, keys: KeyList, columns: Option<Vec<String>>) -> Result<FetchedRows> {
        self.fetch(RowSelector::Keys(keys), columns).await
    }

    pub async fn fetch(
        &self,
        rows: RowSelector,
        columns: Option<Vec<String>>,
    ) -> Result<FetchedRows> {
        let version = VersionSelector::Pinned(self.version);
        self.table.fetch_with_schema(version, rows, columns, Some(self.schema.clone())).await
    }

    /// Starts to load the data of `plan`, at this version, on each replica, and waits at most
    /// `wait` for the end. Returns the report of the replica that is furthest behind. Call it again
    /// to follow the progress.
    pub async fn prefetch(&self, plan: PrefetchPlan, wait: Duration) -> Result<PrefetchReport> {
        let (router, table_id) = (&self.table.client.router, self.table.get_id());
        let wait = wait.min(MAX_TIMEOUT);
        let plan = PrefetchPlan { version: Some(self.version), ..plan };
        let message = &PrefetchRequest { table_id, plan, wait_ms: wait.as_millis() as u64 };
        let placement = router.get_placement(&self.table.entry).await?;
        let nodes = router.nodes.load_full();
        let is_healthy = |id: &NodeId| nodes.get(id).is_some_and(|node| node.is_healthy());
        let node_ids: BTreeSet<NodeId> =
            placement.shards.iter().flatten().copied().filter(is_healthy).collect();
        let send = |node_id: Option<NodeId>| async move {
            let request = Request::new_read(router, method::PREFETCH, message)?;
            let (timeout, replicas) = (request.timeout + wait, node_id.as_slice());
            let request = Request { replicas, affinity: table_id.0, timeout, ..request };
            request.send_and_decode::<PrefetchReport>().await
        };
        let reports = try_join_all(node_ids.into_iter().map(Some).map(send)).await?;
        match reports.into_iter().min_by_key(|report| (report.is_complete, report.cached_bytes)) {
            Some(report) => Ok(report),
            None => send(None).await,
        }
    }
}
