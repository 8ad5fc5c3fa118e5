//! Names, API keys and placement.

use crate::prelude::*;

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct TableName {
    namespace: NamespacePath,
    name: String,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct TableInfo {
    id: TableId,
    name: TableName,
    location: String,
    is_created: bool,
    retention_s: u64,
    is_compaction_paused: bool,
    tags: BTreeMap<String, Version>,
    properties: BTreeMap<String, String>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CacheNodeInfo {
    id: NodeId,
    rpc_address: String,
    url: String,
    is_draining: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct TablePlacement {
    shards: Vec<Vec<NodeId>>,
    warming_nodes: Vec<(u32, NodeId)>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Permission {
    Read,
    Write,
    Admin,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Grant {
    namespace: NamespacePath,
    permission: Permission,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ApiKeyInfo {
    name: String,
    grant: Grant,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct NameEpoch {
    number: u64,
    applies_to_indexes: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ClusterMetadata {
    namespaces: BTreeMap<NamespacePath, BTreeMap<String, String>>,
    tables: BTreeMap<TableId, TableInfo>,
    table_ids: BTreeMap<TableName, TableId>,
    cache_nodes: BTreeMap<NodeId, CacheNodeInfo>,
    unreachable_nodes: Vec<NodeId>,
    placements: BTreeMap<TableId, TablePlacement>,
    placement_epoch: u64,
    api_keys: BTreeMap<ApiKeyHash, ApiKeyInfo>,
    #[serde(deserialize_with = "since::<3, _, _>")]
    tables_with_reused_name: Vec<TableId>,
    #[serde(deserialize_with = "since::<4, _, _>")]
    former_head_versions: BTreeMap<TableId, Version>,
    #[serde(deserialize_with = "since::<5, _, _>")]
    name_epochs: BTreeMap<TableId, NameEpoch>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum MetadataChange {
    Namespace(NamespacePath, Option<BTreeMap<String, String>>),
    Table(TableId, Option<TableInfo>),
    CacheNode(NodeId, Option<CacheNodeInfo>),
    Reachability { node_id: NodeId, is_reachable: bool },
    Placement(TableId, Option<TablePlacement>),
    ApiKey(ApiKeyHash, Option<ApiKeyInfo>),
    NameReuse { table_id: TableId, is_reused: bool },
    FormerHead(TableId, Option<Version>),
    NameEpoch(TableId, Option<NameEpoch>),
}
