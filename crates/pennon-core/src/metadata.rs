//! Catalog metadata that every cache node holds: names, placement and API keys.

use std::{fmt, sync::Arc};

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{NodeId, TableId, TablePlacement, Version, layout::FILE_NAME_PREFIX};

/// The components of a namespace's name. The root namespace has none.
pub type NamespacePath = Vec<String>;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TableName {
    pub namespace: NamespacePath,
    pub name: String,
}

impl TableName {
    /// Separates components in an identifier, as in the Lance Namespace REST API.
    pub const DELIMITER: &str = "$";

    /// Splits an identifier such as `tenant$memories`.
    pub fn parse_identifier(identifier: &str, delimiter: &str) -> Self {
        let mut namespace: Vec<String> = identifier.split(delimiter).map(String::from).collect();
        let name = namespace.pop().unwrap_or_default();
        Self { namespace, name }
    }

    /// The name of a table that is being created as `self`. No valid name has the delimiter.
    #[must_use]
    pub fn build_staged_name(&self, table_id: TableId) -> Self {
        Self { name: format!("{}{}{table_id}", self.name, Self::DELIMITER), ..self.clone() }
    }

    /// The inverse of [`Self::build_staged_name`].
    pub fn parse_staged_name(&self) -> Option<Self> {
        let (name, _) = self.name.split_once(Self::DELIMITER)?;
        Some(Self { namespace: self.namespace.clone(), name: name.to_owned() })
    }

    /// Whether the table is still being created. Clients do not see it.
    pub fn is_staged(&self) -> bool {
        self.name.contains(Self::DELIMITER)
    }
}

impl fmt::Display for TableName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for component in &self.namespace {
            write!(formatter, "{component}{}", Self::DELIMITER)?;
        }
        formatter.write_str(&self.name)
    }
}

/// The properties of a table that are not versioned.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableInfo {
    pub id: TableId,
    pub name: TableName,
    /// The key prefix of the table's Lance directory in the bucket, with no trailing slash.
    pub location: String,
    /// False from the declaration of the table until its first commit.
    pub is_created: bool,
    /// How long a version stays readable after it is replaced.
    pub retention_s: u64,
    /// True while a compaction lease is held. The leader then rejects compactions.
    pub is_compaction_paused: bool,
    pub tags: OrdMap<String, Version>,
    pub properties: OrdMap<String, String>,
    /// The incarnation in which the table was registered, or was imported with no version, or 0. Its
    /// `version_gaps` do not show what that recovery or an earlier one has lost at `location`.
    #[serde(default)]
    pub adoption_incarnation: u64,
    /// Whether the table may also use the version numbers and fragment ids of those lost commits.
    #[serde(default)]
    pub may_repeat_versions: bool,
    #[serde(default)]
    pub row_ttl: Option<Box<RowTtl>>,
    /// Whether [`crate::TableDefinition::reused_row_id_end`] has been kept since the table's creation
    /// or registration. Format version 5 did not keep it.
    #[serde(default)]
    pub tracks_row_id_reuse: bool,
    #[serde(default)]
    pub purge: Option<Box<PurgeState>>,
}

/// What the purges of a table have given up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurgeState {
    /// No earlier version can be read.
    pub first_version: Version,
    /// No retained version has a file in a shared object with an earlier upload epoch.
    pub upload_floor_ms: u64,
    /// The value of [`ClusterMetadata::last_purge_ms`] after the table's last purge, or 0.
    pub finished_at_ms: u64,
}

/// The table's primary deletes each row `ttl_s` after the time in its `column`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowTtl {
    pub column: String,
    pub ttl_s: u64,
}

impl RowTtl {
    /// The transaction property of a commit that deletes expired rows. The catalog applies such a
    /// commit only while the value is that of the table's time to live.
    pub const PROPERTY_NAME: &str = "pennon:row-ttl";

    pub fn format_property(&self) -> String {
        format!("{} s after {}", self.ttl_s, self.column)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CacheNodeInfo {
    pub id: NodeId,
    /// `host:port` of the binary transport.
    pub rpc_address: String,
    /// The base URL of the REST API and the S3 gateway.
    pub url: String,
    pub is_draining: bool,
    /// Nodes of one zone may fail together.
    #[serde(default)]
    pub zone: Option<String>,
}

/// Each permission includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Permission {
    Read,
    Write,
    Admin,
}

/// A permission on a namespace and everything below it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub namespace: NamespacePath,
    pub permission: Permission,
}

impl Grant {
    pub fn is_allowed(&self, namespace: &[String], permission: Permission) -> bool {
        permission <= self.permission && namespace.starts_with(&self.namespace)
    }
}

/// The BLAKE3 hash of an API key. The catalog does not store the key.
pub type ApiKeyHash = [u8; 32];
/// Gateway credentials name their API key by it, so no two keys may share one.
pub type ApiKeyHashPrefix = [u8; 12];

pub fn get_api_key_hash_prefix(hash: &ApiKeyHash) -> ApiKeyHashPrefix {
    std::array::from_fn(|index| hash[index])
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ApiKeyInfo {
    pub name: String,
    pub grant: Grant,
}

/// Advances whenever a table forgets names of deleted files, which a client may then commit with
/// other contents. Caches identify a client's file by its name and an epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NameEpoch {
    pub number: u64,
    /// False while the table has forgotten no name of an index.
    pub applies_to_indexes: bool,
}

impl NameEpoch {
    /// The numbers after 0 start at a hash of `table_id`. A restore gives the table a new id and epoch 0,
    /// and must not repeat a number that the ids of its files hold.
    pub fn compute_next_number(table_id: TableId, number: u64) -> u64 {
        1 + if number == 0 { xxh3_64(&table_id.0.to_le_bytes()) / 2 } else { number }
    }
}

/// A clone takes constant time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMetadata {
    /// The properties of each namespace but the root.
    pub namespaces: OrdMap<NamespacePath, OrdMap<String, String>>,
    pub tables: OrdMap<TableId, Arc<TableInfo>>,
    pub table_ids: OrdMap<TableName, TableId>,
    pub cache_nodes: OrdMap<NodeId, CacheNodeInfo>,
    /// The cache nodes that have stopped reporting to the leader.
    pub unreachable_nodes: OrdSet<NodeId>,
    pub placements: OrdMap<TableId, Arc<TablePlacement>>,
    /// Grows with every change to `cache_nodes`, `unreachable_nodes` or `placements`.
    pub placement_epoch: u64,
    pub api_keys: OrdMap<ApiKeyHash, ApiKeyInfo>,
    /// The tables whose name has meant, or may have meant, another table. It is no field of
    /// [`TableInfo`], whose encoding released clients read.
    pub tables_with_reused_name: OrdSet<TableId>,
    /// For each table, the highest version that another table is known to have had under its name.
    pub former_head_versions: OrdMap<TableId, Version>,
    /// Of the tables whose epoch has advanced.
    pub name_epochs: OrdMap<TableId, NameEpoch>,
    /// Rises whenever the catalog has finished a purge in the store. Each cache node then erases its pages.
    #[serde(default)]
    pub last_purge_ms: u64,
}

impl ClusterMetadata {
    /// The number of the [`NameEpoch`] under which the object `key` of a table is cached now.
    pub fn get_object_name_epoch(&self, table_id: TableId, key: &str) -> u64 {
        let Some(epoch) = self.name_epochs.get(&table_id) else { return 0 };
        let path = self.tables.get(&table_id).and_then(|info| key.strip_prefix(&info.location));
        match path.and_then(|path| path.strip_prefix('/')?.split_once('/')) {
            Some(("data", name)) if name.starts_with(FILE_NAME_PREFIX) => 0,
            Some(("_indices", _)) if !epoch.applies_to_indexes => 0,
            _ => epoch.number,
        }
    }

    /// Fails if a key that was authorized at the start of its write no longer is.
    pub fn check_write_permission(
        &self,
        key_hash: &ApiKeyHash,
        table_id: Option<TableId>,
    ) -> crate::Result<()> {
        let key = self.api_keys.get(key_hash).ok_or_else(|| {
            crate::error!(Unauthenticated, "the API key was revoked during the request")
        })?;
        // The catalog answers a write to a dropped table, which may be a repeat.
        if let Some(info) = table_id.and_then(|table_id| self.tables.get(&table_id)) {
            crate::ensure!(
                key.grant.is_allowed(&info.name.namespace, Permission::Write),
                PermissionDenied,
                "table {} left the API key's namespace during the request",
                info.id
            );
        }
        Ok(())
    }

    pub fn find_api_key_hash(&self, prefix: &ApiKeyHashPrefix) -> Option<ApiKeyHash> {
        let mut lower_bound = ApiKeyHash::default();
        lower_bound[..prefix.len()].copy_from_slice(prefix);
        let (hash, _) = self.api_keys.get_next(&lower_bound)?;
        hash.starts_with(prefix).then_some(*hash)
    }

    pub fn has_namespace(&self, path: &[String]) -> bool {
        path.is_empty() || self.namespaces.contains_key(path)
    }

    /// Whether `name` means `table_id`, and has never meant another table with a version.
    pub fn is_name_unambiguous(&self, name: &TableName, table_id: TableId) -> bool {
        self.table_ids.get(name) == Some(&table_id)
            && !self.tables_with_reused_name.contains(&table_id)
    }
}
