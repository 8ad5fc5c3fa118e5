//! The change feed. A session is an ordered queue of events on the leader for one cache node.

use std::sync::Arc;

use imbl::OrdMap;
use pennon_core::{
    ApiKeyHash, ApiKeyInfo, CacheNodeInfo, ClusterMetadata, Delta, HistoryPart, NameEpoch,
    NamespacePath, NodeId, TableId, TableInfo, TablePlacement, Version,
};
use serde::{Deserialize, Serialize};

/// Random, so that no leader takes another's session for its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SessionId(pub u64);

/// The first `event_count` events of a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionPosition {
    pub session_id: SessionId,
    pub event_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeSubscriptions {
    pub session_id: SessionId,
    /// The number of earlier changes in the session. The leader ends a session that has lost one.
    pub change_count: u64,
    /// Each with the newest version that the subscriber holds.
    pub added_tables: Vec<(TableId, Version)>,
    pub removed_tables: Vec<TableId>,
    /// As `added_tables`, for those that the node installed in an earlier session. They get no `CaughtUp`.
    #[serde(default, with = "pennon_core::encoding::packed")]
    pub renewed_tables: Vec<(TableId, Version)>,
    /// The newest commit that the node has seen. The leader answers `Conflict` if its log lacks it.
    #[serde(default)]
    pub last_commit: Option<(TableId, Version, pennon_core::TransactionId)>,
}

/// The events after the polled position. It is empty if none
/// arrived within [`Self::MAX_WAIT_MS`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FeedBatch {
    pub events: Vec<FeedEvent>,
}

impl FeedBatch {
    pub const MAX_WAIT_MS: u64 = 1000;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FeedEvent {
    Metadata {
        version: u64,
        metadata: Box<ClusterMetadata>,
    },
    MetadataChanges {
        version: u64,
        changes: Arc<[MetadataChange]>,
    },
    /// Replaces the history of a subscriber that is behind the oldest recent version. The parts of
    /// one history are consecutive events.
    InstallTable(TableId, HistoryPart),
    /// The earlier events have brought a new subscription up to the head.
    CaughtUp {
        table_id: TableId,
        /// That of the `ChangeSubscriptions` which this event answers.
        change_count: u64,
    },
    Delta(Arc<Delta>),
    /// The table does not exist. The subscription has ended.
    DropTable(TableId),
    /// A hint: a table that is placed on the node, and that it does not subscribe to, has a new version.
    /// It has the delta unless that is large.
    TableChanged(TableId, Option<Arc<Delta>>),
}

/// Sets one entry of [`ClusterMetadata`], or removes it if the value is `None`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MetadataChange {
    Namespace(NamespacePath, Option<OrdMap<String, String>>),
    Table(TableId, Option<Arc<TableInfo>>),
    CacheNode(NodeId, Option<CacheNodeInfo>),
    Reachability { node_id: NodeId, is_reachable: bool },
    Placement(TableId, Option<Arc<TablePlacement>>),
    ApiKey(ApiKeyHash, Option<ApiKeyInfo>),
    NameReuse { table_id: TableId, is_reused: bool },
    FormerHead(TableId, Option<Version>),
    NameEpoch(TableId, Option<NameEpoch>),
    LastPurge(u64),
}

impl MetadataChange {
    pub fn apply_to(self, metadata: &mut ClusterMetadata) {
        if matches!(self, Self::CacheNode(..) | Self::Reachability { .. } | Self::Placement(..)) {
            metadata.placement_epoch += 1;
        }
        match self {
            Self::Namespace(path, value) => set_entry(&mut metadata.namespaces, path, value),
            Self::Table(table_id, info) => {
                if let Some(previous_info) = metadata.tables.get(&table_id) {
                    metadata.table_ids.remove(&previous_info.name);
                }
                if let Some(info) = &info {
                    metadata.table_ids.insert(info.name.clone(), table_id);
                }
                set_entry(&mut metadata.tables, table_id, info);
            }
            Self::CacheNode(node_id, info) => set_entry(&mut metadata.cache_nodes, node_id, info),
            Self::Reachability { node_id, is_reachable: true } => {
                metadata.unreachable_nodes.remove(&node_id);
            }
            Self::Reachability { node_id, is_reachable: false } => {
                metadata.unreachable_nodes.insert(node_id);
            }
            Self::Placement(table_id, value) => {
                set_entry(&mut metadata.placements, table_id, value)
            }
            Self::FormerHead(table_id, version) => {
                set_entry(&mut metadata.former_head_versions, table_id, version)
            }
            Self::NameEpoch(table_id, epoch) => {
                set_entry(&mut metadata.name_epochs, table_id, epoch)
            }
            Self::LastPurge(time_ms) => metadata.last_purge_ms = time_ms,
            Self::ApiKey(hash, info) => set_entry(&mut metadata.api_keys, hash, info),
            Self::NameReuse { table_id, is_reused: true } => {
                metadata.tables_with_reused_name.insert(table_id);
            }
            Self::NameReuse { table_id, is_reused: false } => {
                metadata.tables_with_reused_name.remove(&table_id);
            }
        }
    }
}

fn set_entry<K: Ord + Clone, V: Clone>(map: &mut OrdMap<K, V>, key: K, value: Option<V>) {
    match value {
        Some(value) => map.insert(key, value),
        None => map.remove(&key),
    };
}
