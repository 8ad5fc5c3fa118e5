//! Messages between a client and a cache node.

use bytes::Bytes;
use pennon_core::{
    FragmentId, KeyList, RowId, TableId, TableInfo, TableName, TablePlacement, TransactionId,
    Version,
};
use serde::{Deserialize, Serialize};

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
    /// The rows as an Arrow IPC stream.
    Upsert(Bytes),
    Delete(RowSelector),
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
