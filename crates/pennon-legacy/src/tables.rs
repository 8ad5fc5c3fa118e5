//! A table's states and deltas.

use crate::prelude::*;

#[derive(Serialize, Deserialize)]
pub(crate) struct DeletedRow {
    row_id: RowId,
    address: RowAddress,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Operation {
    Create,
    Append,
    Upsert,
    Delete,
    Compaction,
    Lance { transaction: Bytes, is_row_level: bool },
    Renumbering(Renumbering),
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Change {
    #[serde(deserialize_with = "deserialize_deleted_runs", serialize_with = "serialize_packed")]
    deleted_rows: Vec<(DeletedRow, u32)>,
    removed_fragment_ids: Vec<FragmentId>,
    added_fragments: Vec<FragmentState>,
    definition: Option<TableDefinition>,
    indices: Option<Vec<Index>>,
    next_fragment_id: FragmentId,
    next_row_id: u64,
    written_keys: WrittenKeys,
    #[serde(deserialize_with = "since::<3, _, _>")]
    is_backfill: bool,
    #[serde(deserialize_with = "since::<3, _, _>")]
    reverts_renumbering: bool,
    #[serde(deserialize_with = "since::<4, _, _>")]
    transaction_properties: BTreeMap<String, String>,
    #[serde(deserialize_with = "since::<4, _, _>")]
    staged_manifest_bytes: u32,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Delta {
    table_id: TableId,
    version: Version,
    transaction_id: TransactionId,
    parent_transaction_id: TransactionId,
    timestamp_ms: u64,
    operation: Operation,
    change: Change,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum FileLocation {
    Standalone,
    Shared { object_id: SharedObjectId, offset: u64 },
    External { path: String },
}

#[derive(Serialize, Deserialize)]
pub(crate) struct DataFile {
    id: FileId,
    location: FileLocation,
    size_bytes: u64,
    lance_metadata: Bytes,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Lineage {
    created_at: VersionSequence,
    last_updated_at: VersionSequence,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Fragment {
    id: FragmentId,
    physical_row_count: u32,
    files: Vec<DataFile>,
    row_ids: RowIdSequence,
    lineage: Lineage,
    lance_metadata: Bytes,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Deletions {
    offsets: Bytes,
    version: Version,
    lance_metadata: Bytes,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct FragmentState {
    fragment: Fragment,
    deletions: Option<Deletions>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Backfill {
    version: Version,
    timestamp_ms: u64,
    #[serde(deserialize_with = "since::<4, _, _>")]
    visible_at_ms: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Renumbering {
    moves: Vec<(FragmentId, FragmentId)>,
    changes_row_ids: bool,
    #[serde(deserialize_with = "since::<3, _, _>")]
    dropped_index_names: Option<Vec<String>>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Numbering {
    first_version: Option<Version>,
    dropped_index_names: Vec<String>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct DeletionRollbacks {
    floor: Version,
    versions: Vec<Version>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct StateDiff {
    pub state: TableState,
    pub removed_fragment_ids: Vec<FragmentId>,
    pub has_same_definition: bool,
    pub has_same_indices: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct TableDefinition {
    lance_manifest: Bytes,
    schema_hash: u64,
    primary_key: Option<String>,
    has_stable_row_ids: bool,
    #[serde(deserialize_with = "since::<3, _, _>")]
    dropped_fields: Bytes,
    #[serde(deserialize_with = "since::<4, _, _>")]
    former_field_names: Vec<(i32, String)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Index {
    uuid: Uuid,
    name: String,
    fragment_ids: Option<Bytes>,
    stores_row_addresses: bool,
    lance_metadata: Bytes,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct TableState {
    table_id: TableId,
    version: Version,
    transaction_id: TransactionId,
    timestamp_ms: u64,
    definition: TableDefinition,
    pub fragments: BTreeMap<FragmentId, FragmentState>,
    indices: Vec<Index>,
    next_fragment_id: FragmentId,
    next_row_id: u64,
    #[serde(deserialize_with = "since::<3, _, _>")]
    numbering: Numbering,
    #[serde(deserialize_with = "since::<4, _, _>")]
    registered_transaction: Option<Vec<u8>>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct TableHistory {
    oldest: TableState,
    conflict_floor: Version,
    deltas: Vec<Delta>,
    #[serde(deserialize_with = "since::<3, _, _>")]
    last_backfill: Option<Backfill>,
    #[serde(deserialize_with = "since::<3, _, _>")]
    truncated_compaction_count: u64,
    #[serde(deserialize_with = "since::<4, _, _>")]
    deletion_rollbacks: Option<DeletionRollbacks>,
}
