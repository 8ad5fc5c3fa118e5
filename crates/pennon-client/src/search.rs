//! Vector searches.

use arrow::array::RecordBatch;
use pennon_core::Result;
use pennon_proto::{
    search::{SearchQuery, SearchReply, SearchRequest},
    service::{VersionSelector, method},
};

use crate::{FetchedRows, Snapshot, Table, request::Request};

/// The answer to a search, nearest first.
pub struct FoundRows {
    pub rows: FetchedRows,
    pub distances: Vec<f32>,
}

impl FoundRows {
    /// The requested columns, `_rowid` and `_distance`.
    pub fn to_record_batch(&self) -> Result<RecordBatch> {
        pennon_rows::append_distances(self.rows.to_record_batch_with_row_ids()?, &self.distances)
    }
}

impl Table {
    /// Finds the nearest rows of one version, which the answer names, in one request.
    pub async fn search(&self, version: VersionSelector, query: SearchQuery) -> Result<FoundRows> {
        let (router, table_id) = (&self.client.router, self.get_id());
        let (unknown_version_count, known_schema) =
            (self.count_unknown_versions(), self.entry.schema.load_full());
        let known_schema_hash = known_schema.as_ref().map(|schema| schema.hash);
        let message = SearchRequest { table_id, version, query, known_schema_hash, offset: 0 };
        let placement = router.get_placement(&self.entry).await?;
        let request = Request::new_read(router, method::SEARCH, &message)?;
        let request =
            Request { replicas: placement.get_replicas(0), affinity: table_id.0, ..request };
        let (reply, node_id) = request.send().await?;
        let SearchReply { distances, rows: reply } = SearchReply::decode(reply)?;
        router.observe_epoch(reply.header.placement_epoch);
        let schema = self.record_read(&reply, version, unknown_version_count, known_schema)?;
        let rows = FetchedRows { reply, node_id, schema, columns: message.query.columns };
        Ok(FoundRows { rows, distances })
    }
}

impl Snapshot {
    /// Finds the nearest rows in one request.
    pub async fn search(&self, query: SearchQuery) -> Result<FoundRows> {
        self.table.search(VersionSelector::Pinned(self.version), query).await
    }
}
