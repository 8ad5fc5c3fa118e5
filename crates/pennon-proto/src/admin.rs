//! The messages of [`crate::service::method::ADMINISTER`].

use pennon_core::{
    ErrorKind, NamespacePath, NodeId, TableId, TableInfo, TableName, TablePlacement, TransactionId,
};
use serde::{Deserialize, Serialize};

use crate::catalog::{Command, VersionRange};

/// Each variant names the type of its reply.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AdminRequest {
    /// [`crate::catalog::CommandResult`]. Commands that only nodes may issue are refused.
    Execute { transaction_id: TransactionId, command: Command },
    /// [`TableSummary`]. The node does not open the table.
    ResolveTable(TableName),
    /// `Vec<TableSummary>`: the readable tables in and below a namespace.
    ListTables(NamespacePath),
    /// `Vec<VersionInfo>`.
    ListVersions { table_id: TableId, range: VersionRange },
    /// [`crate::catalog::TableStatus`].
    GetTableStatus(TableId),
    /// `u64`: the bytes of the table that the answering node caches.
    GetCachedBytes(TableId),
    /// `Vec<ApiKeyInfo>`.
    ListApiKeys,
    /// [`crate::catalog::CatalogStatus`].
    GetCatalogStatus,
    /// `()`. Overrides the restart rule on a catalog node.
    ForceAdmission(NodeId),
    /// `Vec<JobFailure>`: the answering node's, for the tables that the API key may read.
    ListJobFailures,
    /// `Vec<DroppedIndex>`, for the tables that the API key may read.
    ListDroppedIndices,
    /// As `Execute`, but fails with `TableNotFound` unless the table still has the name.
    ExecuteOnNamedTable {
        transaction_id: TransactionId,
        command: Command,
        table: (TableName, TableId),
    },
    /// `Option<Bytes>`: the table's schema at the transaction's commit, as an Arrow IPC stream, if
    /// that outcome is remembered.
    FindCommit { table_id: TableId, transaction_id: TransactionId },
    /// As `ForceAdmission`, with the operator's assertion that no disk was rolled back.
    ForceTrustedAdmission(NodeId),
    /// `bool`: false if the answering node's requests to the store fail.
    CheckStoreLink,
    /// `bool`: true if the store answers a new read, and the answering node's writes do not fail.
    ProbeStoreLink,
    /// `bool`: true if the recorded outcome of the transaction is a rejection of `kind`.
    CheckRejection { transaction_id: TransactionId, kind: ErrorKind },
    /// `Vec<String>`. See [`crate::catalog::Query::UnusedLocations`].
    ListUnusedLocations,
    /// `bool`: whether a write that was refused for its key or its size may have landed. A node refuses
    /// a large message by its header, without the id, so this makes that refusal the id's outcome.
    ConfirmRefusal(TransactionId),
    /// `()`. Records `request` for the indexer, or drops the index if it is `None`.
    ChangeIndex {
        table_id: TableId,
        name: String,
        request: Option<pennon_core::IndexRequest>,
        #[serde(default)]
        transaction_id: Option<TransactionId>,
    },
    /// `Vec<IndexSummary>`, of the latest version.
    ListIndexes(TableId),
    /// See its variants.
    Indexing(crate::indexing::IndexingRequest),
    /// [`NodeActivity`], over the next second.
    MeasureActivity,
    /// `Option<PurgeReport>`: `None` while the purge runs. The first request with `purge_id` starts it,
    /// and it stops when no repeat has asked for it for a minute.
    Purge { table_id: TableId, purge_id: u64 },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableSummary {
    pub info: TableInfo,
    pub placement: TablePlacement,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurgeReport {
    /// Every earlier version is gone.
    pub first_retained_version: pennon_core::Version,
    /// The first and the last of the versions that were readable before the call and no longer are.
    pub expired_versions: Option<(pennon_core::Version, pennon_core::Version)>,
    /// The cache nodes that were cut off from the catalog. They have closed the table and erased its pages.
    pub down_node_ids: Vec<NodeId>,
}

/// The start of the message of a purge that has missed a node. Only a new call can complete it.
pub const INCOMPLETE_PURGE_TEXT: &str = "the purge is incomplete";

/// Background work of a cache node that keeps failing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobFailure {
    pub node_id: NodeId,
    pub job: String,
    /// `None` if the job's own task failed, and was restarted.
    pub table: Option<String>,
    /// Since the last success.
    pub failure_count: u64,
    pub message: String,
}

/// An index that a renumbering of fragment ids dropped, and that has not been built again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DroppedIndex {
    pub table: String,
    pub index: String,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ActivityRates {
    pub fetches_per_s: u64,
    /// Fetches with a row in neither tier, refused ones included.
    pub misses_per_s: u64,
    pub commits_per_s: u64,
}

impl ActivityRates {
    /// In fetches. A miss or a commit takes roughly the CPU time of 20.
    pub fn estimate_cost(&self) -> u64 {
        self.fetches_per_s + 20 * (self.misses_per_s + self.commits_per_s)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableActivity {
    pub id: TableId,
    pub name: String,
    pub rates: ActivityRates,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeActivity {
    pub fetches_per_s: u64,
    pub misses_per_s: u64,
    /// Of the disk tier, or of RAM if there is none.
    pub cached_bytes: u64,
    pub capacity_bytes: u64,
    /// The busiest first.
    pub tables: Vec<TableActivity>,
    #[serde(default)]
    pub uptime_s: u64,
    /// The bytes that the node has copied from its peers since its start.
    #[serde(default)]
    pub copied_bytes: u64,
    /// The share of the fetches' disk reads that took over 5 ms.
    #[serde(default)]
    pub slow_disk_percent: u64,
    /// The key prefixes that the store throttles. A table's directory is given by the table's name.
    #[serde(default)]
    pub throttled_prefixes: Vec<String>,
}

impl NodeActivity {
    pub const MAX_TABLE_COUNT: usize = 1000;
}
