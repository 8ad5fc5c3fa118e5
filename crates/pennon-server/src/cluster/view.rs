//! Names, tables and placement, as this node's copy of the catalog's metadata has them.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use pennon_catalog_client::CatalogClient;
use pennon_core::{
    CacheNodeInfo, ClusterMetadata, Error, FileId, KeySlices, NodeId, Result, RowId, TableId,
    TableInfo, TableName, TablePlacement, error, follow_table_name, layout::FileNamer,
};

use super::peers::Peers;
use crate::CacheConfig;

/// A node repeats the report of its loss of the store several times within this.
const STORE_LOSS_LIFETIME: Duration = Duration::from_secs(15);

pub struct ClusterView {
    /// This node's id and advertised addresses.
    pub info: CacheNodeInfo,
    pub catalog: CatalogClient,
    pub peers: Peers,
    file_name_secret: String,
    /// When each peer last reported that it is cut off from the store.
    store_losses: Mutex<BTreeMap<NodeId, Instant>>,
}

impl ClusterView {
    pub fn new(
        config: &CacheConfig,
        info: CacheNodeInfo,
        catalog: CatalogClient,
    ) -> Result<Arc<Self>> {
        let peers = Peers::new(config, catalog.clone())?;
        let (file_name_secret, store_losses) =
            (config.get_file_name_secret().to_owned(), Mutex::default());
        Ok(Arc::new(Self { info, catalog, peers, file_name_secret, store_losses }))
    }

    /// Linearizable: it passes a read barrier.
    pub async fn resolve_table(&self, name: &TableName) -> Result<Arc<TableInfo>> {
        self.catalog.pass_read_barrier().await?;
        self.find_table(name)
    }

    /// Calls `read` with `info`, and again if that table is removed meanwhile and another has its
    /// name. `read` must have no effect when it fails.
    pub async fn read_named_table<T, F: Future<Output = Result<T>>>(
        &self,
        info: Arc<TableInfo>,
        read: impl Fn(Arc<TableInfo>) -> F,
    ) -> Result<T> {
        let name = &info.name.clone();
        follow_table_name(info, || self.resolve_table(name), |info| info.id, read).await
    }

    /// Reads the node's metadata with no barrier.
    pub fn find_table(&self, name: &TableName) -> Result<Arc<TableInfo>> {
        self.catalog
            .read_metadata(|metadata| metadata.tables.get(metadata.table_ids.get(name)?).cloned())
            .ok_or_else(|| error!(TableNotFound, "table {name} does not exist"))
    }

    /// Passes a read barrier only if the table is not in the node's metadata.
    pub async fn get_table_info(&self, table_id: TableId) -> Result<Arc<TableInfo>> {
        let find_info =
            || self.catalog.read_metadata(|metadata| metadata.tables.get(&table_id).cloned());
        if let Some(info) = find_info() {
            return Ok(info);
        }
        self.catalog.pass_read_barrier().await?;
        find_info().ok_or_else(|| build_not_found_error(table_id))
    }

    /// The table's placement, if it has several shards.
    pub fn find_shard_map(&self, table_id: TableId) -> Option<Arc<TablePlacement>> {
        self.catalog.read_metadata(|metadata| {
            metadata.placements.get(&table_id).filter(|placement| placement.is_sharded()).cloned()
        })
    }

    /// The slices of keys that this node serves or warms. `None` unless the table has key shards.
    pub fn find_key_slices(&self, table_id: TableId) -> Option<KeySlices> {
        let placement = self.find_shard_map(table_id).filter(|it| it.has_key_shards())?;
        Some(placement.list_key_slices(self.info.id))
    }

    /// The reachable replicas of the shard of `row_id`, or of shard 0, the primary first, then the
    /// nodes that are warming the shard.
    pub fn list_replicas(&self, table_id: TableId, row_id: Option<RowId>) -> Vec<NodeId> {
        self.catalog.read_metadata(|metadata| {
            let Some(placement) = metadata.placements.get(&table_id) else { return Vec::new() };
            let shard_index = row_id.map_or(0, |row_id| placement.get_shard_index(row_id));
            let holders = placement.iter_holders(shard_index);
            holders.filter(|node_id| !metadata.unreachable_nodes.contains(node_id)).collect()
        })
    }

    pub fn is_reachable(&self, node_id: NodeId) -> bool {
        self.catalog.read_metadata(|metadata| !metadata.unreachable_nodes.contains(&node_id))
    }

    /// Whether `node_id` holds the shard of `row_id`, or shard 0, only for a failure of its primary.
    pub fn is_second_copy(
        &self,
        table_id: TableId,
        row_id: Option<RowId>,
        node_id: NodeId,
    ) -> bool {
        self.catalog.read_metadata(|metadata| {
            metadata.placements.get(&table_id).is_some_and(|placement| {
                let shard_index = row_id.map_or(0, |row_id| placement.get_shard_index(row_id));
                placement.is_second_copy(shard_index, node_id)
            })
        })
    }

    /// The node that takes the table's writes. This node stands in for an unreachable primary.
    pub fn find_primary(&self, table_id: TableId) -> NodeId {
        self.catalog.read_metadata(|metadata| self.select_primary(metadata, table_id))
    }

    /// Returns once [`Self::find_primary`] is not `node_id`.
    pub(crate) async fn wait_for_other_primary(&self, table_id: TableId, node_id: NodeId) {
        let mut metadata = self.catalog.watch_metadata();
        drop(metadata.wait_for(|it| self.select_primary(it, table_id) != node_id).await);
    }

    fn select_primary(&self, metadata: &ClusterMetadata, table_id: TableId) -> NodeId {
        let primary = metadata.placements.get(&table_id).and_then(|it| it.get_primary());
        primary.filter(|id| !metadata.unreachable_nodes.contains(id)).unwrap_or(self.info.id)
    }

    pub(crate) fn record_store_loss(&self, node_id: NodeId) {
        let mut losses = self.store_losses.lock();
        losses.retain(|_, reported_at| reported_at.elapsed() < STORE_LOSS_LIFETIME);
        losses.insert(node_id, Instant::now());
    }

    /// Whether this node compacts and exports a shard with `replicas`. That is the first one that
    /// reaches the store, or else any node that has the table open. It is safe if several do.
    pub(crate) fn runs_jobs_of(&self, replicas: &[NodeId]) -> bool {
        let losses = self.store_losses.lock();
        let has_store =
            |id: &&NodeId| losses.get(id).is_none_or(|it| it.elapsed() >= STORE_LOSS_LIFETIME);
        replicas.iter().find(has_store).map_or(!replicas.is_empty(), |id| *id == self.info.id)
    }

    /// A new id whose upload epoch is the catalog's time.
    pub fn create_file_id(&self) -> FileId {
        FileId(self.catalog.new_transaction_id().0)
    }

    pub fn create_file_namer(&self, table_id: TableId) -> FileNamer {
        let epoch = self.catalog.read_metadata(|it| it.name_epochs.get(&table_id).copied());
        FileNamer::new(&self.file_name_secret, table_id)
            .with_name_epoch(epoch.unwrap_or_default().number)
    }
}

/// The error to report for a request on `table_id`. A drop that the feed has delivered counts only
/// if the table is still absent after a read barrier.
pub async fn confirm_drop(catalog: &CatalogClient, table_id: TableId, error: Error) -> Error {
    if !error.is_from_feed {
        return error;
    }
    match Box::pin(catalog.pass_read_barrier()).await {
        Ok(()) if catalog.read_metadata(|metadata| metadata.tables.contains_key(&table_id)) => {
            error!(Unavailable, "table {table_id} was dropped and undropped; repeat the request")
        }
        Ok(()) => Error { is_from_feed: false, ..error },
        Err(cause) => cause,
    }
}

pub fn build_not_found_error(table_id: TableId) -> Error {
    error!(TableNotFound, "the table with id {table_id} does not exist")
}
