//! Messages between a client and a cache node.

use bytes::Bytes;
use pennon_core::{
    CacheNodeInfo, ClusterMetadata, FragmentId, KeyList, NodeId, RowId, TableId, TableInfo,
    TableName, TablePlacement, TransactionId, Version,
};
use serde::{Deserialize, Serialize};

pub use crate::fetch_reply::{
    FetchHeader, FetchReply, FetchReplyEncoder, FetchReplySplitter, set_miss_flag,
};

/// The methods that a cache node serves to clients. Every body but [`FetchReply`] has the
/// tagged [`pennon_core::encoding`].
pub mod method {
    /// [`super::FetchRequest`] to [`super::FetchReply`].
    pub const FETCH: u8 = 0;
    /// [`super::WriteRequest`] to [`pennon_core::CommitResult`].
    pub const WRITE: u8 = 1;
    /// [`super::CreateTableRequest`] to [`super::CreatedTable`].
    pub const CREATE_TABLE: u8 = 2;
    /// [`super::DescribeTableRequest`] to [`super::TableDescription`].
    pub const DESCRIBE_TABLE: u8 = 3;
    /// [`super::RoutingMapRequest`] to [`super::RoutingMap`].
    pub const GET_ROUTING_MAP: u8 = 4;
    /// [`super::PrefetchRequest`] to [`super::PrefetchReport`].
    pub const PREFETCH: u8 = 5;
    /// An empty body to an empty body. A node whose heartbeats no catalog leader answers instead
    /// replies with the duration of that outage, as a `u64` of milliseconds.
    pub const PING: u8 = 6;
    /// [`crate::admin::AdminRequest`] to the reply that its variant names.
    pub const ADMINISTER: u8 = 7;
    /// [`super::UploadRequest`] to the reply of its target, once the chunks have arrived.
    pub const START_UPLOAD: u8 = 8;
    /// The upload id, little-endian, and the next bytes of its rows, to an empty body. Send it on
    /// the same connection, after the reply to the previous chunk. After `Overloaded`, repeat it.
    pub const UPLOAD_CHUNK: u8 = 9;
    /// The upload id and a byte count, to `()`, once the node has consumed that many bytes
    /// and is ready for more. A chunk that is sent earlier waits in the node's memory.
    pub const WAIT_FOR_UPLOAD: u8 = 10;
    /// As [`FETCH`], but a miss is refused, so that a hedge does not repeat a load from the store.
    pub const FETCH_CACHED: u8 = 11;
    /// A transaction id to an empty body. The client no longer waits for the writes that it sent
    /// with that id on this connection. They may still land.
    pub const CANCEL_WRITE: u8 = 12;
    /// [`super::CommitTransactionRequest`] to [`pennon_core::CommitResult`].
    pub const COMMIT_TRANSACTION: u8 = 13;
    /// As [`FETCH`] with no columns, but it reads no row: it gives the version, and the row id of
    /// each key. The client then takes those from the nodes of their shards.
    pub const RESOLVE_KEYS: u8 = 14;
    /// [`crate::search::SearchRequest`] to [`crate::search::SearchReply`].
    pub const SEARCH: u8 = 20;
}

/// The version that a read pins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VersionSelector {
    Pinned(Version),
    /// Linearizable: it includes every commit acknowledged before the request was sent.
    Latest,
    /// At least `min_version`, under a read barrier sent in the last 50 ms.
    Session {
        min_version: Version,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RowSelector {
    RowIds(Vec<RowId>),
    Keys(KeyList),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FetchRequest {
    pub table_id: TableId,
    pub version: VersionSelector,
    pub rows: RowSelector,
    /// Top-level column names. `None` selects all.
    pub columns: Option<Vec<String>>,
    /// The reply includes the table's schema unless it has this hash.
    pub known_schema_hash: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteOperation {
    /// The rows as an Arrow IPC stream.
    Append(Bytes),
    /// The rows as an Arrow IPC stream. A column that a row omits keeps its stored value.
    Upsert(Bytes),
    Delete(RowSelector),
    /// As `Upsert`, but a row whose key is absent is skipped.
    Update(Bytes),
    /// As `Delete`, for keys whose encoding omits their unit. The node converts them to the key
    /// type of the version that it resolves them at.
    DeleteTypedKeys {
        keys: KeyList,
        /// An Arrow IPC stream with no rows, whose only field is the type of `keys`.
        key_schema: Bytes,
    },
    /// As `Update`, but each value other than the key is added to the stored one.
    Increment(Bytes),
    /// Deletes the rows that match a SQL condition, as that of a search.
    DeleteWhere(String),
    /// Adds the nullable columns of an Arrow IPC stream with no rows. Their values are null.
    AddColumns(Bytes),
}

/// Answered with a [`pennon_core::CommitResult`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteRequest {
    pub table_id: TableId,
    pub transaction_id: TransactionId,
    /// Random for each client. A writer that lost a conflict has priority on those keys when it
    /// retries.
    pub writer_id: u64,
    /// With a base version, the write is rejected if a later commit wrote one of its rows or
    /// keys. Without one, it applies to whatever the table holds when it lands.
    pub base_version: Option<Version>,
    pub operation: WriteOperation,
}

/// Commits an append, delete or update whose files a Lance client has written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitTransactionRequest {
    pub table_id: TableId,
    pub transaction_id: TransactionId,
    /// The `transaction` of the REST route `commit_transaction`.
    pub transaction_json: Bytes,
}

/// Answered with a [`TableDescription`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CreateTableRequest {
    pub name: TableName,
    pub transaction_id: TransactionId,
    pub primary_key: Option<String>,
    /// `None` selects the cluster's default.
    pub retention_s: Option<u64>,
    /// An Arrow IPC stream with the schema and any number of rows.
    pub data: Bytes,
}

/// The table as its creation left it. It may have been replaced since.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreatedTable {
    pub info: TableInfo,
    pub placement: TablePlacement,
    /// As in [`TableDescription`].
    pub schema: Bytes,
    pub schema_hash: u64,
}

/// A request whose Arrow IPC stream is left empty, and sent in chunks instead.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UploadTarget {
    Write(WriteRequest),
    CreateTable(CreateTableRequest),
}

impl UploadTarget {
    pub fn get_transaction_id(&self) -> TransactionId {
        match self {
            Self::Write(request) => request.transaction_id,
            Self::CreateTable(request) => request.transaction_id,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadRequest {
    /// Unique on the connection.
    pub upload_id: u64,
    pub size_bytes: u64,
    pub target: UploadTarget,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableDescription {
    pub info: TableInfo,
    pub placement: TablePlacement,
    pub version: Version,
    /// An Arrow IPC stream with no rows.
    pub schema: Bytes,
    pub schema_hash: u64,
    pub primary_key: Option<String>,
    pub has_stable_row_ids: bool,
    pub row_count: u64,
    pub fragment_count: u64,
}

/// The data that a query will read. With no fragments, row ids or index, it is the whole table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PrefetchPlan {
    /// `None` selects the latest version.
    pub version: Option<Version>,
    /// `None` selects all columns.
    pub columns: Option<Vec<String>>,
    pub fragment_ids: Option<Vec<FragmentId>>,
    pub row_ids: Option<Vec<RowId>>,
    pub index: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrefetchRequest {
    pub table_id: TableId,
    pub plan: PrefetchPlan,
    /// The node answers when the plan is cached or after this long, and continues in either case.
    /// Repeating the request with the report's version follows its progress.
    pub wait_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrefetchFile {
    /// The file's key in the gateway's bucket.
    pub path: String,
    /// The start and the end of each byte range.
    pub ranges: Vec<(u64, u64)>,
}

/// What a plan resolves to, and how much of it is cached.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrefetchReport {
    pub version: Version,
    pub files: Vec<PrefetchFile>,
    pub total_bytes: u64,
    pub cached_bytes: u64,
    pub is_complete: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TableSelector {
    Name(TableName),
    Id(TableId),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DescribeTableRequest {
    pub table: TableSelector,
    pub version: VersionSelector,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoutingMapRequest {
    pub table_ids: Vec<TableId>,
    /// Asks for the tables whose placement has changed since this placement epoch.
    pub known_epoch: Option<u64>,
}

/// A node answers it from its own metadata, with no read barrier.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoutingMap {
    /// Catalog time, with which a client stamps its transaction ids.
    pub unix_time_ms: u64,
    pub placement_epoch: u64,
    pub cache_nodes: Vec<CacheNodeStatus>,
    /// For those of the requested tables that exist and that the caller may read.
    pub placements: Vec<(TableId, TablePlacement)>,
    /// The readable tables that have moved since `known_epoch`. `None` means that any may have.
    pub moved_table_ids: Option<Vec<TableId>>,
}

impl RoutingMap {
    pub fn new(
        unix_time_ms: u64,
        metadata: &ClusterMetadata,
        table_ids: &[TableId],
        mut moved_table_ids: Option<Vec<TableId>>,
        is_readable: impl Fn(&TableInfo) -> bool,
    ) -> Self {
        let is_readable = |table_id: &TableId| {
            metadata.tables.get(table_id).is_some_and(|info| is_readable(info))
        };
        moved_table_ids.iter_mut().for_each(|table_ids| table_ids.retain(is_readable));
        let get_placement = |table_id: &TableId| {
            Some((*table_id, TablePlacement::clone(metadata.placements.get(table_id)?)))
        };
        Self {
            unix_time_ms,
            placement_epoch: metadata.placement_epoch,
            cache_nodes: CacheNodeStatus::list_nodes(metadata),
            placements: table_ids
                .iter()
                .filter(|id| is_readable(id))
                .filter_map(get_placement)
                .collect(),
            moved_table_ids,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CacheNodeStatus {
    pub id: NodeId,
    pub rpc_address: String,
    pub url: String,
    pub is_draining: bool,
    /// Whether the node reports to the catalog leader.
    pub is_reachable: bool,
    #[serde(default)]
    pub zone: Option<String>,
}

impl CacheNodeStatus {
    pub fn new(info: CacheNodeInfo, is_reachable: bool) -> Self {
        let CacheNodeInfo { id, rpc_address, url, is_draining, zone } = info;
        Self { id, rpc_address, url, is_draining, is_reachable, zone }
    }

    pub fn list_nodes(metadata: &ClusterMetadata) -> Vec<Self> {
        let convert = |info: &CacheNodeInfo| {
            Self::new(info.clone(), !metadata.unreachable_nodes.contains(&info.id))
        };
        metadata.cache_nodes.values().map(convert).collect()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogNodeStatus {
    pub id: NodeId,
    pub rpc_address: String,
    pub is_voter: bool,
    /// Whether the node answers and, if it has restarted, has caught up and may vote again.
    pub is_readmitted: bool,
    /// Why a node that answers is not readmitted.
    #[serde(default)]
    pub waiting_reason: Option<String>,
    /// Also `None` if the node does not answer.
    #[serde(default)]
    pub zone: Option<String>,
}

/// The JSON answer to `GET /v1/cluster`, for any valid API key. Clients start from it, so a node
/// that cannot reach the catalog still answers, with no `leader_id`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub leader_id: Option<NodeId>,
    /// The cache node that answered.
    pub node_id: NodeId,
    /// Whether that node has a disk tier. Clients then read a table from its primary.
    #[serde(default)]
    pub has_disk_tier: bool,
    pub catalog_nodes: Vec<CatalogNodeStatus>,
    pub cache_nodes: Vec<CacheNodeStatus>,
}
