//! The replicated state.

use crate::prelude::*;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ExpiredIds(#[serde(serialize_with = "serialize_packed")] Vec<Range<u64>>);

#[derive(Serialize, Deserialize)]
pub(crate) struct FormerHead {
    table_id: TableId,
    version: Version,
    commit_hash: Option<u64>,
    other_version: Option<Version>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct FormerHeads {
    heads: BTreeMap<u64, FormerHead>,
    evicted_version: Option<Version>,
    #[serde(deserialize_with = "since::<5, _, _>")]
    initial_names: Option<Vec<(u64, TableId)>>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Floors {
    clock_ms: u64,
    transaction_ms: u64,
    shared_upload_ms: u64,
    upload_ms: u64,
    cleanup_delay_ms: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct CatalogState {
    created_at_ms: u64,
    floors: Floors,
    metadata: ClusterMetadata,
    metadata_version: u64,
    incarnations: BTreeMap<NodeId, u64>,
    tables: BTreeMap<TableId, TableRecord>,
    removed_tables: BTreeMap<TableId, RemovedTable>,
    archive: ArchiveHead,
    outcomes: Outcomes,
    next_table_id: u64,
    tick_cursor: TableId,
    #[serde(deserialize_with = "since::<2, _, _>")]
    log_format_version: FormatVersion,
    #[serde(deserialize_with = "since::<2, _, _>")]
    shared_object_marks: DeletionMarks,
    #[serde(deserialize_with = "since::<2, _, _>")]
    restore_status: RestoreStatus,
    #[serde(deserialize_with = "since::<2, _, _>")]
    renewal_times_ms: BTreeMap<TransactionId, u64>,
    #[serde(deserialize_with = "since::<3, _, _>")]
    name_history: NameHistory,
    #[serde(deserialize_with = "since::<4, _, _>")]
    recovery: RecoveryState,
    #[serde(deserialize_with = "since::<4, _, _>")]
    removed_tick_cursor: TableId,
    #[serde(deserialize_with = "since::<4, _, _>")]
    default_retention_s: Option<u64>,
    #[serde(deserialize_with = "since::<5, _, _>")]
    expired_ids: ExpiredIds,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct NameHistory {
    former_tables: BTreeMap<u64, Option<TableId>>,
    has_overflowed: bool,
    #[serde(deserialize_with = "since::<4, _, _>")]
    former_heads: FormerHeads,
    #[serde(deserialize_with = "since::<4, _, _>")]
    heads_changed_after_version: u64,
    #[serde(deserialize_with = "since::<4, _, _>")]
    imported_table_ids: BTreeMap<TableId, TableId>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RecoveryState {
    earlier_object_id: Option<u64>,
    epoch: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) enum LateRequests {
    #[default]
    None,
    ForCurrentTags,
    ForEarlierTags {
        expires_at_ms: u64,
    },
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RemovedTable {
    table: TableRecord,
    location: String,
    removed_at_ms: u64,
    is_dropped: bool,
    #[serde(deserialize_with = "since::<2, _, _>")]
    dropped_table: Option<DroppedTable>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct DroppedTable {
    info: TableInfo,
    dropped_at_ms: u64,
    expires_at_ms: u64,
    is_namespace_dropped: bool,
    #[serde(deserialize_with = "since::<4, _, _>")]
    metadata_version: u64,
    #[serde(deserialize_with = "since::<4, _, _>")]
    is_superseded: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct DeregisteredTable {
    table_id: TableId,
    location: String,
    head_version: Version,
    head_timestamp_ms: u64,
    retention: Retention,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Retention {
    duration_ms: u64,
    min_horizon_ms: u64,
    changed_at_ms: u64,
    started_at_ms: u64,
    #[serde(deserialize_with = "since::<2, _, _>")]
    manifest_time_ms: u64,
    #[serde(deserialize_with = "since::<2, _, _>")]
    fence_version: Version,
    #[serde(deserialize_with = "since::<4, _, _>")]
    extended_at_ms: u64,
    #[serde(deserialize_with = "since::<4, _, _>")]
    is_inherited: Option<bool>,
    #[serde(deserialize_with = "since::<4, _, _>")]
    max_registered_name_ms: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Pin {
    info: VersionInfo,
    next_fragment_id: FragmentId,
    unnamed_since_ms: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Lease {
    kind: LeaseKind,
    expires_at_ms: u64,
    #[serde(deserialize_with = "since::<2, _, _>")]
    acquired_at_ms: u64,
    #[serde(deserialize_with = "deserialize_api_key_hash")]
    api_key_hash: Option<ApiKeyHash>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Export {
    version: Version,
    objects: Vec<StoredObject>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct TableRecord {
    history: TableHistory,
    size_bytes: u64,
    retention: Retention,
    added_at_ms: u64,
    archive: TableArchive,
    garbage: Garbage,
    pins: BTreeMap<Version, Pin>,
    #[serde(deserialize_with = "deserialize_state_map")]
    unarchived_excerpts: Vec<StateDiff>,
    export: Option<Export>,
    leases: BTreeMap<LeaseId, Lease>,
    #[serde(deserialize_with = "since::<2, _, _>")]
    max_shared_lag_ms: Option<u64>,
    #[serde(deserialize_with = "since::<3, _, _>")]
    bucket_tags: Vec<(String, Version)>,
    #[serde(deserialize_with = "since::<3, _, _>")]
    has_registered_bucket_tags: bool,
    #[serde(deserialize_with = "since::<3, _, _>")]
    protected_objects: BTreeMap<Version, Vec<StoredObject>>,
    #[serde(deserialize_with = "since::<3, _, _>")]
    late_requests: LateRequests,
    #[serde(deserialize_with = "since::<4, _, _>")]
    truncated_pin: Option<Pin>,
    #[serde(deserialize_with = "since::<4, _, _>")]
    registered_tags: BTreeMap<String, Version>,
    #[serde(deserialize_with = "since::<5, _, _>")]
    first_table_id: Option<TableId>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct TagFiles {
    bucket_tags: Vec<(String, Version)>,
    has_registered_bucket_tags: bool,
    registered_tags: BTreeMap<String, Version>,
    late_requests: LateRequests,
    first_table_id: Option<TableId>,
}

/// A state of version 2 has a `bool` in its place, which reads as `V1` or `V2`.
#[derive(Default, Serialize, Deserialize)]
pub(crate) enum FormatVersion {
    #[default]
    V1,
    V2,
    V3,
    V4,
    V5,
}
