//! Archive blocks, and their index.

use crate::prelude::*;

#[derive(Serialize, Deserialize)]
pub(crate) struct Trailer {
    update: ArchiveUpdate,
    tables: Vec<TableUpdate>,
    directory: Option<BTreeMap<TableId, TableArchive>>,
    metadata: Option<(ClusterMetadata, BTreeMap<TableId, Retention>)>,
    #[serde(deserialize_with = "since::<2, _, _>")]
    dropped_tables: Vec<DroppedTable>,
    #[serde(deserialize_with = "since::<2, _, _>")]
    owned_since_ms: u64,
    #[serde(deserialize_with = "since::<4, _, _>")]
    max_transaction_ms: u64,
    #[serde(deserialize_with = "since::<4, _, _>")]
    deregistered_tables: Vec<DeregisteredTable>,
    #[serde(deserialize_with = "since::<4, _, _>")]
    former_heads: Option<FormerHeads>,
    #[serde(deserialize_with = "since::<5, _, _>")]
    tag_files: BTreeMap<TableId, TagFiles>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    state: TableState,
    delta: Option<Delta>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct BlockAddress {
    object_id: u64,
    offset: u64,
    size_bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Segment {
    address: BlockAddress,
    last_version: Version,
    last_timestamp_ms: u64,
    #[serde(deserialize_with = "since::<4, _, _>")]
    info_bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Span {
    checkpoint: BlockAddress,
    first_version: Version,
    segments: Vec<Segment>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ClosedSpan {
    address: BlockAddress,
    first_object_id: u64,
    first_version: Version,
    last_version: Version,
    last_timestamp_ms: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct TableArchive {
    closed_spans: Vec<ClosedSpan>,
    open_span: Option<Span>,
    excerpts: BTreeMap<Version, BlockAddress>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct TableUpdate {
    table_id: TableId,
    garbage_batches: Vec<GarbageBatch>,
    expired_span_count: usize,
    closed_span: Option<ClosedSpan>,
    new_span: Option<Span>,
    segment: Option<Segment>,
    excerpts: Option<BTreeMap<Version, BlockAddress>>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ArchiveHead {
    reserved_object_id: u64,
    last_object_id: Option<u64>,
    directory_object_id: u64,
    needs_directory: bool,
    object_count_since_directory: u32,
    metadata_version: u64,
    clock_ms: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ArchiveUpdate {
    previous_object_id: Option<u64>,
    object_id: Option<u64>,
    has_directory: bool,
    metadata_version: u64,
    clock_ms: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum OperationKind {
    Create,
    Append,
    Upsert,
    Delete,
    Compaction,
    Lance,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct VersionInfo {
    version: Version,
    transaction_id: TransactionId,
    timestamp_ms: u64,
    operation: OperationKind,
}
