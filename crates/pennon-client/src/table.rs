//! Reads of one table, and the versions that the client has seen of it.

use std::sync::{
    Arc,
    atomic::Ordering::{Acquire, Relaxed, Release},
};

use arrow::datatypes::SchemaRef;
use pennon_core::{NodeId, Result, TableId, Version, error};
use pennon_proto::service::{
    DescribeTableRequest, FetchReply, FetchRequest, RowSelector, TableDescription, TableSelector,
    VersionSelector, method,
};

use crate::{
    Client, Consistency, FetchedRows, Snapshot,
    fetched_rows::TableSchema,
    hedging::LargeFetchHedging,
    request::{ReplicaChoice, Request},
    router::TableEntry,
};

/// Cheap to clone.
#[derive(Clone)]
pub struct Table {
    pub(crate) client: Client,
    pub(crate) entry: Arc<TableEntry>,
}

impl Table {
    pub fn get_id(&self) -> TableId {
        self.entry.id
    }

    pub fn get_client(&self) -> &Client {
        &self.client
    }

    /// The schema of the version that was last read, if any was.
    pub fn get_cached_schema(&self) -> Option<SchemaRef> {
        Some(self.entry.schema.load().as_ref()?.codec.get_schema().clone())
    }

    /// By the size of the rows that were last fetched.
    pub fn estimate_reply_bytes(&self, rows: &RowSelector) -> usize {
        let row_count = match rows {
            RowSelector::RowIds(row_ids) => row_ids.len(),
            RowSelector::Keys(keys) => keys.len(),
        };
        row_count.saturating_mul(self.entry.row_bytes.load(Relaxed) as usize)
    }

    fn record_row_size(&self, reply: &FetchReply) {
        // Most fetches write nothing to the shared cache line.
        if let Some(row_bytes) = reply.get_size().checked_div(reply.get_entry_count())
            && self.entry.row_bytes.load(Relaxed).abs_diff(row_bytes as u64) > row_bytes as u64 / 2
        {
            self.entry.row_bytes.store(row_bytes as u64, Relaxed);
        }
    }

    /// The URL of the healthy node that is best for this table's REST and gateway requests.
    pub async fn select_url(&self) -> Result<String> {
        let placement = self.client.router.get_placement(&self.entry).await?;
        self.client.select_url(placement.get_replicas(0)).await
    }

    /// Selects the latest version under the client's [`Consistency`].
    pub fn select_latest_version(&self) -> VersionSelector {
        let is_session = self.client.router.options.consistency == Consistency::Session;
        let knows_seen_version =
            || self.entry.linearized_count.load(Acquire) > self.count_unknown_versions();
        if !(is_session && knows_seen_version()) || self.entry.has_external_client.load(Relaxed) {
            return VersionSelector::Latest;
        }
        VersionSelector::Session { min_version: Version(self.entry.seen_version.load(Relaxed)) }
    }

    /// `None` selects the latest version. That read is linearizable in a session too, because a
    /// change of the name, the tags or the retention has no version that a session could require.
    pub async fn describe(&self, version: Option<Version>) -> Result<TableDescription> {
        let version = version.map_or(VersionSelector::Latest, VersionSelector::Pinned);
        let message = DescribeTableRequest { table: TableSelector::Id(self.get_id()), version };
        let request = Request::new_read(&self.client.router, method::DESCRIBE_TABLE, &message)?;
        let description = self.send_to_first_shard(request).await?;
        self.record_description(&description)?;
        Ok(description)
    }

    /// Pins `version`, or the latest version, with one fetch of no rows.
    pub async fn open_snapshot(&self, version: Option<Version>) -> Result<Snapshot> {
        let version = version.map_or_else(|| self.select_latest_version(), VersionSelector::Pinned);
        let rows = self.fetch(version, RowSelector::RowIds(Vec::new()), None).await?;
        Ok(Snapshot { table: self.clone(), version: rows.get_version(), schema: rows.schema })
    }

    /// Reads rows at one version, which the answer names. `None` selects all columns.
    pub async fn fetch(
        &self,
        version: VersionSelector,
        rows: RowSelector,
        columns: Option<Vec<String>>,
    ) -> Result<FetchedRows> {
        self.fetch_with_schema(version, rows, columns, self.entry.schema.load_full()).await
    }

    pub(crate) async fn send_to_first_shard<T: serde::de::DeserializeOwned>(
        &self,
        request: Request<'_>,
    ) -> Result<T> {
        let placement = self.client.router.get_placement(&self.entry).await?;
        let (replicas, affinity) = (placement.get_replicas(0), self.get_id().0);
        Request { replicas, affinity, ..request }.send_and_decode().await
    }

    fn record_description(&self, description: &TableDescription) -> Result<()> {
        let placement = self.client.router.intern_placement(description.placement.clone());
        self.entry.placement.store(Some(placement));
        self.record_version(description.version);
        self.client.record_tags(&description.info);
        self.record_schema(description.schema_hash, &description.schema).map(drop)
    }

    pub(crate) fn record_schema(&self, hash: u64, ipc_stream: &[u8]) -> Result<Arc<TableSchema>> {
        let schema = self.client.router.intern_schema(hash, ipc_stream)?;
        self.entry.schema.store(Some(schema.clone()));
        Ok(schema)
    }

    /// Call it before another client of the same session, such as a Lance dataset, gets access to
    /// the table. The versions which that client sees are unknown here, so from then on reads of
    /// the table's latest version are linearizable.
    pub fn register_external_client(&self) {
        self.client.router.external_table_ids.lock().insert(self.get_id());
        self.entry.has_external_client.store(true, Relaxed);
    }

    /// Later reads of the latest version see at least `version`, which must be committed.
    pub fn record_version(&self, version: Version) {
        // Most fetches see no new version, and then write nothing to the shared cache line.
        if version.0 > self.entry.seen_version.load(Relaxed) {
            self.entry.seen_version.fetch_max(version.0, Relaxed);
        }
    }

    /// Reads of the latest version are linearizable until one that starts after this call succeeds.
    pub(crate) fn require_linearizable_read(&self) {
        self.entry.unknown_version_count.fetch_add(1, Relaxed);
    }

    pub(crate) fn count_unknown_versions(&self) -> u64 {
        self.entry.unknown_version_count.load(Relaxed)
            + self.client.router.unknown_state_count.load(Relaxed)
    }

    pub(crate) async fn fetch_with_schema(
        &self,
        version: VersionSelector,
        rows: RowSelector,
        columns: Option<Vec<String>>,
        known_schema: Option<Arc<TableSchema>>,
    ) -> Result<FetchedRows> {
        let unknown_version_count = self.count_unknown_versions();
        let known_schema_hash = known_schema.as_ref().map(|schema| schema.hash);
        let request =
            FetchRequest { table_id: self.get_id(), version, rows, columns, known_schema_hash };
        let placement = self.client.router.get_placement(&self.entry).await?;
        let (reply, node_id) = match placement.is_sharded() {
            true => Box::pin(self.fetch_from_shards(&request, &placement)).await?,
            false => {
                let (replicas, choice) = (placement.get_replicas(0), ReplicaChoice::Default);
                self.send_fetch(method::FETCH, &request, replicas, choice).await?
            }
        };
        let schema = self.record_read(&reply, version, unknown_version_count, known_schema)?;
        Ok(FetchedRows { reply, node_id, schema, columns: request.columns })
    }

    /// Returns the schema of `reply`. `unknown_version_count` is from before the request was sent.
    pub(crate) fn record_read(
        &self,
        reply: &FetchReply,
        version: VersionSelector,
        unknown_version_count: u64,
        known_schema: Option<Arc<TableSchema>>,
    ) -> Result<Arc<TableSchema>> {
        let header = &reply.header;
        self.record_version(header.version);
        if version == VersionSelector::Latest
            && self.entry.linearized_count.load(Relaxed) <= unknown_version_count
        {
            self.entry.linearized_count.fetch_max(unknown_version_count + 1, Release);
        }
        match (known_schema, &header.schema) {
            (Some(schema), _) if schema.hash == header.schema_hash => Ok(schema),
            (_, Some(ipc_stream)) => self.record_schema(header.schema_hash, ipc_stream),
            (_, None) => Err(error!(Internal, "a node sent rows without their schema")),
        }
    }

    pub(crate) async fn send_fetch(
        &self,
        method: u8,
        message: &FetchRequest,
        replicas: &[NodeId],
        replica_choice: ReplicaChoice,
    ) -> Result<(FetchReply, NodeId)> {
        let router = &self.client.router;
        let request = Request::new_read(router, method, message)?;
        let is_large =
            self.estimate_reply_bytes(&message.rows) >= LargeFetchHedging::MIN_REPLY_BYTES;
        let hedging = Some(match message.version {
            _ if is_large => &router.retry_state.large_hedging.0,
            VersionSelector::Latest => &router.retry_state.latest_hedging,
            _ => &router.retry_state.pinned_hedging,
        });
        let (reply, node_id) =
            Request { replicas, replica_choice, affinity: self.get_id().0, hedging, ..request }
                .send()
                .await?;
        let reply = FetchReply::decode(reply)?;
        self.record_row_size(&reply);
        router.observe_epoch(reply.header.placement_epoch);
        Ok((reply, node_id))
    }
}
