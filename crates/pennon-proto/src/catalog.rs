//! Messages between a cache node and the catalog.

mod barrier;
mod barrier_spacing;
mod command;
mod coverage;
mod feed;
mod identity;
mod new_names;
mod release;
mod shared_rounds;
mod time_estimate;

use std::{collections::BTreeMap, sync::Arc, time::SystemTime};

pub use barrier::*;
pub use barrier_spacing::*;
pub use command::*;
pub use coverage::*;
pub use feed::*;
pub use identity::*;
use pennon_core::{
    CacheNodeInfo, CommitRequest, Delta, Error, HistoryPart, KeyList, NodeId, RequestDigest, RowId,
    TableDefinition, TableId, TableName, TableState, TransactionId, Version,
};
pub use release::Release;
use serde::{Deserialize, Serialize};
pub use shared_rounds::{RoundLane, SharedRounds};
pub use time_estimate::TimeEstimate;

/// The transport methods of a catalog node. Only the leader answers those not marked otherwise.
pub mod method {
    /// Any node. `LeaderProbe` to `LeaderReply`.
    pub const FIND_LEADER: u8 = 128;
    /// `Vec<CommitOperation>` to a `Result<Vec<CommitResult>>` for each. They are independent.
    pub const COMMIT: u8 = 129;
    /// `(TransactionId, Command, CommandOptions)` to `CommandResult`.
    pub const EXECUTE: u8 = 130;
    /// `Query` to `QueryResult`.
    pub const QUERY: u8 = 131;
    /// `Option<u64>`, the metadata version that the node holds, to `SessionId`.
    pub const OPEN_SESSION: u8 = 132;
    /// `SessionPosition` to `FeedBatch`.
    pub const POLL_FEED: u8 = 133;
    /// `ChangeSubscriptions` to `()`.
    pub const CHANGE_SUBSCRIPTIONS: u8 = 134;
    /// `BarrierRequest` to `BarrierReply`.
    pub const READ_BARRIER: u8 = 135;
    /// `Option<Heartbeat>` to `HeartbeatReply`. A client that is no cache node sends `None`.
    pub const HEARTBEAT: u8 = 136;
    /// Any node. `()` to `CatalogStatus`.
    pub const GET_STATUS: u8 = 137;
    /// Any node. `()` to `()`: the operator's override of the restart rule.
    pub const FORCE_ADMISSION: u8 = 138;
    /// The cluster id that the client has verified and its `Option<Heartbeat>`, to catalog time. It
    /// fails with `AlreadyExists` if another running node has the heartbeat's node id.
    pub const JOIN_CLUSTER: u8 = 150;
    /// Any node. A cluster id to the `Duration` that remains of the node's ownership lease.
    pub const GET_OWNERSHIP_LEASE: u8 = 151;
    /// Any node. A cluster id, the node's id and the leader's catalog time, to the node's clocks.
    pub const READ_CLOCKS: u8 = 160;
    /// Any node. A cluster id and the `u128` token that the sender has written, to `BucketTokenReply`.
    pub const FIND_BUCKET_TOKEN: u8 = 152;
    /// The request of `GET_CONTACTS` and the id of the leader's last archive object, to any newer one
    /// that the node finds in the store.
    pub const READ_ARCHIVE_END: u8 = 153;
    /// A cluster id and the node's id, to when the node last had contact with cache nodes and the store.
    pub const GET_CONTACTS: u8 = 161;
    /// Any node. `AppliedStateRequest` to `TableState`.
    pub const GET_APPLIED_STATE: u8 = 162;
    /// As `FORCE_ADMISSION`, with the operator's assertion that no disk was rolled back.
    pub const FORCE_TRUSTED_ADMISSION: u8 = 139;
    /// The request of `GET_CONTACTS` and a link, to the id of an electable voter, if any, that the node
    /// reaches and that has the link.
    pub const CHECK_RELAY: u8 = 163;
    /// The request of `GET_CONTACTS` and the id of a voter, to `()`. If the node is elected next, it
    /// passes the role to that voter.
    pub const PREPARE_RELAY: u8 = 165;
    /// The request of `GET_CONTACTS`, to the node's `Release`.
    pub const GET_RELEASE: u8 = 190;
    /// The request of `GET_CONTACTS` and a log index, to whether the node has erased its log up to it.
    pub const CHECK_LOG_ERASURE: u8 = 191;
}

/// Returns the Unix time in milliseconds. The simulation injects its own.
pub type Clock = Arc<dyn Fn() -> u64 + Send + Sync>;

pub fn build_system_clock() -> Clock {
    Arc::new(|| SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64)
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LeaderProbe {
    /// Whether the previous probe lacks its reply. A voter that can only receive counts no contact.
    pub has_lost_reply: bool,
    pub is_cut_off_from_store: bool,
    /// The node delays its reply until it leads in this term or later, for up to [`Self::MAX_WAIT`].
    pub awaited_term: Option<u64>,
}

impl LeaderProbe {
    pub const MAX_WAIT: std::time::Duration = std::time::Duration::from_millis(50);
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderReply {
    /// Set if the answering node takes itself for the leader.
    pub leader_term: Option<u64>,
    /// `None` while the node cannot serve a cache node.
    pub cluster: Option<ClusterIdentity>,
    pub member_addresses: Vec<String>,
}

/// As [`Query::TableState`], from the state that the node has applied.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AppliedStateRequest {
    pub cluster_id: u64,
    /// In another epoch, the version number may mean another commit.
    pub recovery_epoch: u64,
    pub table_id: TableId,
    pub version: Version,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeartbeatReply {
    /// Catalog time.
    pub timestamp_ms: u64,
    /// Every member that the client knows may be replaced during one session.
    pub member_addresses: Vec<String>,
    pub transaction_lifetime_s: u64,
    #[serde(default)]
    pub cluster_version: u8,
}

/// An operation of this size is sent alone, and may wait for the archive for [`MAX_ARCHIVE_WAIT`].
pub const MIN_THROTTLED_COMMIT_BYTES: usize = 16 << 10;
pub const MAX_ARCHIVE_WAIT: std::time::Duration = std::time::Duration::from_secs(20);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum CommitOperation {
    /// Commits to distinct tables. All land in one log entry, or none does.
    /// With a name, it fails with `TableNotFound` unless the first table has that name.
    /// With an API key, it fails unless that key may write the tables when the leader decides it.
    Commit(Vec<CommitRequest>, RequestDigest, Option<TableName>, Option<pennon_core::ApiKeyHash>),
    /// Records a final rejection, unless the transaction already has an outcome.
    Reject { transaction_id: TransactionId, table_id: TableId, digest: RequestDigest, error: Error },
    /// Keeps an id and its outcome for `transaction_lifetime_s` from now. Fails with `Expired` if
    /// the id is already too old.
    Renew(TransactionId),
    /// As `Renew`, but once only, for an id that [`needs_admission`] and cannot have been forgotten.
    /// It does nothing for another id.
    Admit(TransactionId),
}

/// A smaller offset of catalog time is taken for the skew of the clocks.
const MIN_ADMISSION_OFFSET_MS: u64 = 1000;

/// Whether a client's own id is current by the wall clock, and would expire early by a catalog time
/// that is ahead.
pub fn needs_admission(
    id: TransactionId,
    catalog_time_ms: u64,
    wall_time_ms: u64,
    lifetime: std::time::Duration,
) -> bool {
    let lifetime_ms = lifetime.as_millis() as u64;
    !id.is_issued()
        && catalog_time_ms > wall_time_ms + MIN_ADMISSION_OFFSET_MS
        && id.get_timestamp_ms().abs_diff(wall_time_ms) <= lifetime_ms
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    DroppedIndices {},
    /// The first part, and the `transfer_id` of the others.
    RecentHistory {
        table_id: TableId,
    },
    TableState {
        table_id: TableId,
        version: Version,
    },
    Delta {
        table_id: TableId,
        version: Version,
        max_bytes: usize,
    },
    Versions {
        table_id: TableId,
        range: VersionRange,
    },
    TableStatus {
        table_id: TableId,
    },
    /// Fails as [`pennon_core::TableHistory::check_conflicts`] does, on the whole conflict window.
    Conflicts {
        table_id: TableId,
        base_version: Version,
        keys: KeyList,
        row_ids: Vec<RowId>,
    },
    RegistrationCheck {
        name: TableName,
        location: String,
        properties: BTreeMap<String, String>,
    },
    UnfinishedExports {
        table_id: TableId,
    },
    ForeignRef {
        table_id: TableId,
    },
    LandedCommit {
        transaction_id: TransactionId,
    },
    /// Fails as [`pennon_core::TableHistory::check_backfills`] does.
    Backfills {
        table_id: TableId,
        sent_at_ms: u64,
    },
    /// As `TableState`, and also answers for an expired version in the conflict window.
    BaseState {
        table_id: TableId,
        version: Version,
    },
    /// The transaction that made `version` in each live or removed table whose directory has `key`.
    TransactionsAtKey {
        key: String,
        version: Version,
    },
    /// The rows that `version` deleted or replaced, also if it has expired or its table was dropped.
    DeletedRowCount {
        table_id: TableId,
        version: Version,
    },
    /// The default table locations in the bucket that no live or dropped table has.
    UnusedLocations {},
    /// The kind of the error that is the recorded outcome of a write or a command.
    RejectionKind {
        transaction_id: TransactionId,
    },
    /// Whether a write or a command with the id has succeeded, or its outcome may have expired.
    MayHaveLanded {
        transaction_id: TransactionId,
    },
    /// The heads of those of the tables that exist and are [`TableState::is_small`], each as a history
    /// of one version.
    SmallTableHeads {
        table_ids: Vec<TableId>,
    },
    /// Fails with `NotFound` if the transfer has ended.
    HistoryPart {
        transfer_id: u64,
        index: usize,
    },
    /// The tables whose shard 0 is placed on the node, and whose head is from `since_ms` or later.
    ChangedTables {
        node_id: NodeId,
        since_ms: u64,
    },
    /// Fails as [`Command::StartPurge`] would.
    PurgeCheck {
        table_id: TableId,
    },
    PurgeProgress {
        table_id: TableId,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum QueryResult {
    DroppedIndices(Vec<(TableId, String)>),
    RecentHistory((HistoryPart, u64)),
    TableState(TableState),
    Delta(BoundedDelta),
    Versions(Vec<VersionInfo>),
    TableStatus(TableStatus),
    Conflicts(()),
    RegistrationCheck(()),
    UnfinishedExports(Vec<Version>),
    ForeignRef(Option<String>),
    LandedCommit(Option<LandedCommit>),
    Backfills(()),
    BaseState(TableState),
    TransactionsAtKey(Vec<TransactionId>),
    DeletedRowCount(usize),
    UnusedLocations(Vec<String>),
    RejectionKind(Option<pennon_core::ErrorKind>),
    MayHaveLanded(bool),
    SmallTableHeads(Vec<pennon_core::TableHistory>),
    HistoryPart(HistoryPart),
    ChangedTables(Vec<TableId>),
    PurgeCheck(()),
    PurgeProgress(PurgeProgress),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurgeProgress {
    /// The store holds nothing that only earlier versions need.
    pub erased_version: Version,
    /// The catalog nodes whose log or snapshot may still hold the keys of those versions.
    pub pending_node_ids: Vec<NodeId>,
    /// The catalog nodes that do not answer.
    pub silent_node_ids: Vec<NodeId>,
    /// Why the leader has given up the table's last purge.
    pub error: Option<Error>,
}

/// The answer to a read of a delta of at most `max_bytes`, by [`Delta::get_size_bytes`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BoundedDelta {
    Loaded(Arc<Delta>),
    Oversized { size_bytes: usize },
}

impl BoundedDelta {
    pub fn into_delta(self) -> pennon_core::Result<Arc<Delta>> {
        match self {
            Self::Loaded(delta) => Ok(delta),
            Self::Oversized { size_bytes } => Err(pennon_core::error!(
                LimitExceeded,
                "a delta of {size_bytes} bytes exceeds max_bytes"
            )),
        }
    }
}

/// The table of a rejection whose request found none. Every request with its id gets that rejection.
pub const UNRESOLVED_TABLE_ID: TableId = TableId(u64::MAX);

/// Where a recent transaction has committed. The table may have been dropped or renamed since.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LandedCommit {
    pub table_id: TableId,
    /// The table's last name, and its definition at the commit or else its last. `None`
    /// if it was deregistered.
    pub table: Option<(TableName, Arc<TableDefinition>)>,
    /// Set if the outcome is a rejection instead.
    pub rejection_kind: Option<pennon_core::ErrorKind>,
}

/// One page of a table's retained versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionRange {
    /// The page starts after this version in the order of the listing.
    pub after: Option<Version>,
    /// At most [`Self::MAX_LIMIT`] versions are returned. A shorter page is the last one.
    pub limit: usize,
    pub is_descending: bool,
}

impl VersionRange {
    pub const MAX_LIMIT: usize = 100_000;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OperationKind {
    Create,
    Append,
    Upsert,
    Delete,
    Compaction,
    Lance,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionInfo {
    pub version: Version,
    pub transaction_id: TransactionId,
    pub timestamp_ms: u64,
    pub operation: OperationKind,
}

impl From<&Delta> for VersionInfo {
    fn from(delta: &Delta) -> Self {
        use pennon_core::Operation;
        let operation = match delta.operation {
            Operation::Create => OperationKind::Create,
            Operation::Append => OperationKind::Append,
            Operation::Upsert => OperationKind::Upsert,
            Operation::Delete => OperationKind::Delete,
            Operation::Compaction | Operation::Renumbering(_) => OperationKind::Compaction,
            Operation::Lance { .. } => OperationKind::Lance,
        };
        let Delta { version, transaction_id, timestamp_ms, .. } = *delta;
        Self { version, transaction_id, timestamp_ms, operation }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableStatus {
    pub version: Version,
    /// The newest version in the archive, or version 0. Only archived versions may be exported.
    pub archived_version: Version,
    pub exported_version: Option<Version>,
    pub fragment_count: u64,
    /// The size of the data files of the head.
    pub size_bytes: u64,
    /// Files that the head no longer references and that cleanup has not yet released.
    pub garbage_file_count: u64,
    /// Earlier versions may have rows that a purge erases, so no new index may derive from them.
    #[serde(default)]
    pub purge_floor_version: Version,
}

/// The use of one table on one cache node.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableLoad {
    pub table_id: TableId,
    pub fetches_per_s: f32,
    pub cached_bytes: u64,
    /// The share of the table's bytes in the shards that the node serves or warms, less the gaps in
    /// its second copies.
    pub placed_share: f32,
    #[serde(default)]
    pub page_ratios: pennon_core::PageRatios,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LoadReport {
    /// The bytes of row pages that the node can hold: its disk budget, or else its RAM budget.
    pub capacity_bytes: u64,
    /// The bytes of all pages in that tier.
    pub live_bytes: u64,
    pub has_disk_tier: bool,
    /// A node with many tables omits the small ones that had no fetch.
    pub tables: Vec<TableLoad>,
    /// The shards for which the node is in `warming_nodes` and that it has finished loading,
    /// each by its first row id.
    pub warmed_shards: Vec<(TableId, pennon_core::RowId)>,
    /// For each table with several shards, a row id of each of its last fetches. A lookup of keys
    /// counts as row id 0.
    pub fetch_samples: Vec<(TableId, Vec<pennon_core::RowId>)>,
    /// Whether the node is cut off from a store that other cache nodes reach.
    pub is_cut_off_from_store: bool,
    /// The sum of [`TableLoad::cached_bytes`] over the placed tables that `tables` omits.
    #[serde(default)]
    pub unlisted_bytes: u64,
    /// `None` from a node of release 2dfe3a81.
    #[serde(default)]
    pub coverage: Option<CoverageReport>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Heartbeat {
    pub node: CacheNodeInfo,
    /// Differs after each start of the node.
    pub incarnation: u64,
    /// The node's Unix time.
    pub timestamp_ms: u64,
    /// Present when it has changed, and in the first heartbeat of a session.
    pub report: Option<LoadReport>,
    #[serde(default)]
    pub release: Release,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogMemberStatus {
    pub id: NodeId,
    pub address: String,
    pub is_voter: bool,
    pub is_reachable: bool,
    /// Whether the restart rule lets the node vote.
    pub is_admitted: bool,
    /// Why a reachable node is not admitted.
    pub waiting_reason: Option<String>,
    pub applied_index: Option<u64>,
    pub zone: Option<String>,
    /// `None` if the node does not answer.
    #[serde(default)]
    pub release: Option<Release>,
}

/// The catalog as one of its nodes sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogStatus {
    pub leader_id: Option<NodeId>,
    pub term: u64,
    pub members: Vec<CatalogMemberStatus>,
    pub backlog: Backlog,
    /// The last load report of each cache node. Empty unless the leader answered.
    pub cache_nodes: Vec<CacheNodeUsage>,
    #[serde(default)]
    pub cluster_version: u8,
}

/// Totals over all tables.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backlog {
    pub table_count: u64,
    pub fragment_count: u64,
    /// Versions that the catalog holds in memory.
    pub recent_version_count: u64,
    pub unarchived_version_count: u64,
    pub garbage_file_count: u64,
    pub transaction_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CacheNodeUsage {
    pub id: NodeId,
    pub capacity_bytes: u64,
    pub cached_bytes: u64,
    pub fetches_per_s: u64,
    #[serde(default)]
    pub release: Release,
    /// The events of its change feed that it has not applied. `None` without a session.
    #[serde(default)]
    pub lag_event_count: Option<u64>,
    #[serde(default)]
    pub coverage: Option<CoverageReport>,
}
