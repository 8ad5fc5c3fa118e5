//! Changes to the catalog other than commits.

use std::{collections::BTreeMap, sync::Arc};

use pennon_core::{
    ApiKeyHash, ApiKeyInfo, Delta, Error, LeaseId, NamespacePath, NodeId, RequestDigest, Result,
    RowTtl, TableId, TableInfo, TableName, TableState, Version, error,
};
use serde::{Deserialize, Serialize};

/// Ends the new name of a restored API key whose name a key of the new cluster has.
pub const RENAMED_KEY_SUFFIX: &str = ".restored";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeaseKind {
    /// Retains one version.
    Reader(Version),
    /// Suspends compaction of the table.
    Compaction,
    /// Freezes the table: the catalog refuses commits, renames, changes of tags and exports with
    /// `Conflict`, and cleanup marks none of its files. It ends any earlier lease of this kind.
    Deregistration,
}

/// An existing Lance table. The catalog replaces the table ids in the states and deltas.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Registration {
    pub name: TableName,
    pub location: String,
    /// The tagged versions that are older than `oldest_state`, in ascending order.
    #[serde(with = "pennon_core::state_diffs")]
    pub tagged_states: Vec<TableState>,
    pub oldest_state: TableState,
    /// The consecutive versions after `oldest_state`. Their retention starts at registration.
    pub deltas: Vec<Delta>,
    pub tags: BTreeMap<String, Version>,
    pub properties: BTreeMap<String, String>,
    /// Whether the directory's head was a fence already, so a catalog may have had later versions.
    #[serde(default)]
    pub was_read_only: bool,
}

/// Answered with [`CommandResult::Done`] unless the variant says otherwise.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    /// The parent namespace must exist.
    CreateNamespace {
        path: NamespacePath,
        properties: BTreeMap<String, String>,
    },
    /// The namespace must be empty. Its API keys are revoked.
    DropNamespace {
        path: NamespacePath,
    },
    /// Reserves a name, an id, a location and a placement for `Intent::Create` or a Lance client's
    /// first commit. Answered with [`CommandResult::Table`].
    DeclareTable {
        name: TableName,
        /// `None` selects the cluster's default.
        retention_s: Option<u64>,
        properties: BTreeMap<String, String>,
    },
    /// Cleanup deletes the table's files after its retention. Answered with [`CommandResult::Table`].
    DropTable {
        table_id: TableId,
    },
    RenameTable {
        table_id: TableId,
        new_name: TableName,
    },
    /// Answered with [`CommandResult::Table`]. The head counts as exported.
    #[serde(deserialize_with = "pennon_core::encoding::deserialize_trusted")]
    RegisterTable(Box<Registration>),
    /// Forgets a table and keeps its files. Fails with `Conflict` unless `lease_id` still freezes it.
    DeregisterTable {
        table_id: TableId,
        lease_id: LeaseId,
    },
    CreateTag {
        table_id: TableId,
        tag: String,
        version: Version,
    },
    UpdateTag {
        table_id: TableId,
        tag: String,
        version: Version,
    },
    DeleteTag {
        table_id: TableId,
        tag: String,
    },
    SetRetention {
        table_id: TableId,
        retention_s: u64,
    },
    /// Answered with [`CommandResult::Lease`].
    AcquireLease {
        table_id: TableId,
        kind: LeaseKind,
        duration_s: u64,
    },
    RenewLease {
        table_id: TableId,
        lease_id: LeaseId,
        duration_s: u64,
    },
    ReleaseLease {
        table_id: TableId,
        lease_id: LeaseId,
    },
    /// Pins an archived version, not older than the exported one, as the exported version.
    /// Its objects are `object_keys`, and those that were protected or recorded for `version`.
    /// Cleanup deletes the objects that only earlier versions listed.
    RecordExport {
        table_id: TableId,
        version: Version,
        object_keys: Vec<String>,
    },
    /// The namespace of the grant must exist.
    CreateApiKey {
        hash: ApiKeyHash,
        info: ApiKeyInfo,
    },
    RevokeApiKey {
        name: String,
    },
    /// A draining node's tables move to other nodes, which are warmed first.
    SetDraining {
        node_id: NodeId,
        is_draining: bool,
    },
    /// Forgets a cache node. A node that still runs joins again.
    RemoveCacheNode {
        node_id: NodeId,
    },
    AddVoter {
        node_id: NodeId,
        address: String,
    },
    RemoveVoter {
        node_id: NodeId,
    },
    /// Returns once everything committed before it is in the archive.
    Archive,
    /// Adds the namespaces, tables and API keys of the newest archive that was written before this
    /// cluster was created. Answered with [`CommandResult::Restored`].
    Restore,
    /// Drops the namespace if it exists, and creates it, in one step.
    ReplaceNamespace {
        path: NamespacePath,
        properties: BTreeMap<String, String>,
    },
    /// As `DeclareTable`, under [`TableName::build_staged_name`]. Fails early if `PublishTable`
    /// would. The table inherits the retention and properties of a declaration of `name`.
    StageTable {
        name: TableName,
        retention_s: Option<u64>,
        is_overwrite: bool,
        /// If set, fails unless this table has the name.
        expected_table_id: Option<TableId>,
    },
    /// Gives a staged table with a version its name, and in the same step drops the table that has
    /// the name: any table if `is_overwrite`, else only one without a version. A repeat changes
    /// nothing. Answered with [`CommandResult::Table`].
    PublishTable {
        table_id: TableId,
        is_overwrite: bool,
        /// If set, fails unless this table has the name.
        expected_table_id: Option<TableId>,
    },
    /// Brings back the table that was last dropped under `name`, within its retention. Answered
    /// with [`CommandResult::Table`].
    UndropTable {
        name: TableName,
        /// Needs admin permission on the root namespace. Without it, a table whose namespace was
        /// dropped too is refused, as the new namespace of that name may be someone else's.
        is_cluster_admin: bool,
    },
    /// Keeps `version` and `object_keys` until a later version is exported. It precedes the write of
    /// a manifest, and lists that manifest, its deletion files and its copies of shared files. Fails
    /// with `Expired` if cleanup has marked one, and with `Conflict` if a later version is exported.
    ProtectExportedObjects {
        table_id: TableId,
        version: Version,
        object_keys: Vec<String>,
        /// `None` for a background export.
        deregistration_lease_id: Option<LeaseId>,
    },
    /// As `UndropTable`, for any table that was dropped under `name`.
    UndropTableById {
        name: TableName,
        table_id: TableId,
        is_cluster_admin: bool,
    },
    /// `None` ends the expiry of rows. The cache node that sends it has checked the column.
    SetRowTtl {
        table_id: TableId,
        ttl: Option<RowTtl>,
    },
    /// Raises the cluster version to that of the release that every node runs.
    FinalizeUpgrade,
    /// From now on the table refuses files with an epoch below `upload_floor_ms`, and merges that read
    /// a version below `start_version`. Fails while it has a tag, or a lease of a client.
    StartPurge {
        table_id: TableId,
        start_version: Version,
        upload_floor_ms: u64,
    },
    /// Gives up the versions below `first_version`, which must be exported. The leader then erases what
    /// only they need. Fails with `Conflict` if a Lance commit after `checked_version` may have brought
    /// their files back.
    CommitPurge {
        table_id: TableId,
        checked_version: Version,
        first_version: Version,
        /// That of an earlier `StartPurge`.
        upload_floor_ms: u64,
    },
}

/// What a cache node adds to a command. None of it tells a request from its repeat but `alias`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CommandOptions {
    /// See [`RequestDigest::with_alias`].
    pub alias: Option<RequestDigest>,
    /// The command fails with `TableNotFound` unless this table has this name.
    pub named_table: Option<(TableName, TableId)>,
    /// If set, the command is not applied. This becomes its outcome, unless it already has one.
    pub refusal: Option<Error>,
    /// The API key that sent the command. `None` for the root key or a node.
    pub api_key_hash: Option<ApiKeyHash>,
    /// The catalog time after which this copy of the command has no effect.
    pub deadline_ms: Option<u64>,
    /// The preconditions of a `PublishTable`.
    pub inheritance: Option<Inheritance>,
    /// For a lease of a background job, which a purge may end.
    #[serde(default)]
    pub is_revocable: bool,
}

/// What a create has left to the table that it replaces. The state machine derives those settings
/// from the table that has the name at the publication.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Inheritance {
    /// Whether neither the request nor its schema names a primary key.
    pub inherits_key: bool,
    /// As in `StageTable`.
    pub retention_s: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CommandResult {
    Done,
    Table(Arc<TableInfo>),
    Lease(LeaseId),
    /// Each table with the version that it was restored to.
    Restored(Vec<(TableName, Version)>),
}

impl CommandResult {
    pub fn into_table(self) -> Result<Arc<TableInfo>> {
        let Self::Table(info) = self else {
            return Err(error!(InvalidInput, "the transaction id belongs to another command"));
        };
        Ok(info)
    }

    pub fn into_lease(self) -> Result<LeaseId> {
        let Self::Lease(lease_id) = self else {
            return Err(error!(InvalidInput, "the transaction id belongs to another command"));
        };
        Ok(lease_id)
    }
}
