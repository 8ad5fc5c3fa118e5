//! Log records, commands and their outcomes.

use crate::prelude::*;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct CommandContext {
    default_retention_s: u64,
    now_ms: u64,
    lease_id: LeaseId,
    pin: Option<Result<(Pin, u64)>>,
    #[serde(deserialize_with = "since::<2, _, _>")]
    manifest_time_ms: u64,
    #[serde(deserialize_with = "deserialize_api_key_hash")]
    api_key_hash: Option<ApiKeyHash>,
    #[serde(deserialize_with = "since::<4, _, _>")]
    deadline_ms: Option<u64>,
    #[serde(deserialize_with = "since::<4, _, _>")]
    named_table: Option<(TableName, TableId)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct TableImport {
    info: TableInfo,
    head: TableState,
    retention: Retention,
    archive: TableArchive,
    pins: Vec<Pin>,
    #[serde(deserialize_with = "since::<2, _, _>")]
    dropped_table: Option<DroppedTable>,
    #[serde(deserialize_with = "since::<5, _, _>")]
    tag_files: TagFiles,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct MetadataImport {
    object_id: u64,
    metadata: ClusterMetadata,
    metadata_version: u64,
    transaction_floor_ms: u64,
    deregistered_tables: Vec<DeregisteredTable>,
    former_heads: FormerHeads,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) enum RestoreStatus {
    #[default]
    NotStarted,
    Importing,
    Finished {
        owned_since_ms: u64,
        finished_at_ms: u64,
        end_table_id: TableId,
    },
    Running {
        first_table_id: TableId,
        object_id: Option<u64>,
        has_metadata: bool,
    },
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Record {
    Tick(Tick),
    Commit(Vec<Delta>, #[serde(deserialize_with = "since::<2, _, _>")] RequestDigest),
    Reject {
        transaction_id: TransactionId,
        table_id: TableId,
        #[serde(deserialize_with = "since::<2, _, _>")]
        digest: RequestDigest,
        error: Error,
    },
    Command {
        transaction_id: TransactionId,
        #[serde(deserialize_with = "since::<2, _, _>")]
        digest: RequestDigest,
        command: Command,
        context: CommandContext,
    },
    ImportTable(TableImport),
    Placement {
        changes: Vec<MetadataChange>,
        incarnations: Vec<(NodeId, u64)>,
    },
    ReserveArchiveObject,
    ArchiveTables(Vec<TableUpdate>),
    Archive(ArchiveUpdate),
    ReleaseGarbage {
        table_id: TableId,
        first_index: u64,
        spilled_entries: Vec<GarbageEntry>,
    },
    MarkOrphans {
        table_id: TableId,
        objects: Vec<StoredObject>,
    },
    ForgetRemovedTable(TableId),
    MarkObjects(TableVerdicts),
    MarkSharedObjects(Vec<StoredObject>),
    ConfirmDeletions(Vec<(Option<TableId>, StoredObject)>),
    FinishRestore {
        owned_since_ms: u64,
    },
    RenewTransaction(TransactionId),
    DateBackfills {
        backfills: Vec<(TableId, Version)>,
        visible_at_ms: u64,
    },
    Recovery(RecoveryStep),
    SetDefaultRetention(u64),
    TruncateHistories(BTreeMap<TableId, Version>),
    AdmitTransaction(TransactionId),
    SetRegisteredTags(TableId, BTreeMap<String, Version>),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Tick {
    now_ms: u64,
    transaction_lifetime_ms: u64,
    orphan_age_ms: u64,
    table_count: usize,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Output {
    Done,
    Commits(Vec<CommitResult>),
    Command(CommandResult),
    ArchiveObjectId(u64),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Outcome {
    Committed(CommitResult, #[serde(deserialize_with = "since::<2, _, _>")] RequestDigest),
    Other(Result<Output>, #[serde(deserialize_with = "since::<2, _, _>")] RequestDigest),
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Outcomes(BTreeMap<(TransactionId, TableId), Outcome>);

#[derive(Serialize, Deserialize)]
pub(crate) enum RecoveryStep {
    RecordEarlierArchive { object_id: u64 },
    RecordClaim,
    StartRestore,
    ImportMetadata(MetadataImport),
    DiscardState { object_id: u64, clock_ms: u64 },
    FinishEpoch { epoch: u64, owner_time_ms: Option<u64>, may_lack_names: bool },
    AdvanceClock { clock_ms: u64 },
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CommitResult {
    version: Version,
    row_ids: RowIdSequence,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum ErrorKind {
    InvalidInput,
    LimitExceeded,
    NamespaceNotFound,
    TableNotFound,
    ColumnNotFound,
    VersionNotFound,
    NotFound,
    AlreadyExists,
    NamespaceNotEmpty,
    DuplicateKey,
    Conflict,
    Expired,
    Unavailable,
    Overloaded,
    OutcomeUnknown,
    Unauthenticated,
    PermissionDenied,
    Unsupported,
    Internal,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Conflict {
    winning_version: Version,
    key: Option<String>,
    row_id: Option<RowId>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Error {
    kind: ErrorKind,
    message: String,
    conflict: Option<Conflict>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RequestDigest {
    operation_hash: u32,
    command_hash: u32,
    #[serde(deserialize_with = "since::<3, _, _>")]
    content_hash: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum LeaseKind {
    Reader(Version),
    Compaction,
    Deregistration,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Registration {
    name: TableName,
    location: String,
    #[serde(deserialize_with = "deserialize_state_list")]
    tagged_states: Vec<StateDiff>,
    oldest_state: TableState,
    deltas: Vec<Delta>,
    tags: BTreeMap<String, Version>,
    properties: BTreeMap<String, String>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Command {
    CreateNamespace {
        path: NamespacePath,
        properties: BTreeMap<String, String>,
    },
    DropNamespace {
        path: NamespacePath,
    },
    DeclareTable {
        name: TableName,
        retention_s: Option<u64>,
        properties: BTreeMap<String, String>,
    },
    DropTable {
        table_id: TableId,
    },
    RenameTable {
        table_id: TableId,
        new_name: TableName,
    },
    RegisterTable(Registration),
    DeregisterTable {
        table_id: TableId,
        #[serde(deserialize_with = "since::<3, _, _>")]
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
    RecordExport {
        table_id: TableId,
        version: Version,
        object_keys: Vec<String>,
    },
    CreateApiKey {
        hash: ApiKeyHash,
        info: ApiKeyInfo,
    },
    RevokeApiKey {
        name: String,
    },
    SetDraining {
        node_id: NodeId,
        is_draining: bool,
    },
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
    Archive,
    Restore,
    ReplaceNamespace {
        path: NamespacePath,
        properties: BTreeMap<String, String>,
    },
    StageTable {
        name: TableName,
        retention_s: Option<u64>,
        is_overwrite: bool,
        #[serde(deserialize_with = "since::<3, _, _>")]
        expected_table_id: Option<TableId>,
    },
    PublishTable {
        table_id: TableId,
        is_overwrite: bool,
        #[serde(deserialize_with = "since::<3, _, _>")]
        expected_table_id: Option<TableId>,
    },
    UndropTable {
        name: TableName,
        is_cluster_admin: bool,
    },
    ProtectExportedObjects {
        table_id: TableId,
        version: Version,
        object_keys: Vec<String>,
        #[serde(deserialize_with = "since::<3, _, _>")]
        deregistration_lease_id: Option<LeaseId>,
    },
    UndropTableById {
        name: TableName,
        table_id: TableId,
        is_cluster_admin: bool,
    },
}

#[derive(Serialize, Deserialize)]
pub(crate) enum CommandResult {
    Done,
    Table(TableInfo),
    Lease(LeaseId),
    Restored(Vec<(TableName, Version)>),
}
