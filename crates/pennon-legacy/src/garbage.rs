//! The state of cleanup.

use crate::prelude::*;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct DeletedNames {
    chosen_names: Vec<u64>,
    #[serde(deserialize_with = "since::<4, _, _>")]
    random_names: [Vec<u64>; 2],
    #[serde(deserialize_with = "since::<5, _, _>")]
    epoch: Option<NameEpoch>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct DeletionMarks {
    pending: Vec<StoredObject>,
    deleted_at_ms: BTreeMap<StoredObject, u64>,
    confirmations: Vec<(u64, Vec<StoredObject>)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Verdict {
    Unreachable,
    Referenced,
    Deferred(Deferral),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Deferral {
    Pin(Version),
    Horizon(u64),
    UserRetention,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Origin {
    Fragment(FragmentId),
    Version(Version),
    Export,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GarbageEntry {
    object: StoredObject,
    origin: Origin,
    removed_version: Version,
    removed_at_ms: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GarbageBatch {
    address: BlockAddress,
    first_index: u64,
    end_index: u64,
    removed_at_ms: u64,
    min_shared_epoch_ms: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Garbage {
    held: Vec<GarbageEntry>,
    batches: Vec<GarbageBatch>,
    pending: Vec<GarbageEntry>,
    first_pending_index: u64,
    added_versions: BTreeMap<StoredObject, Version>,
    marked_orphans: BTreeMap<StoredObject, u64>,
    #[serde(deserialize_with = "since::<2, _, _>")]
    deferred: BTreeMap<StoredObject, Deferral>,
    #[serde(deserialize_with = "since::<2, _, _>")]
    marks: DeletionMarks,
    #[serde(deserialize_with = "since::<3, _, _>")]
    deleted_names: DeletedNames,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct TableVerdicts {
    table_id: TableId,
    checked_version: Version,
    verdicts: Vec<(StoredObject, Verdict)>,
    end_index: u64,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum StoredObject {
    Shared(SharedObjectId),
    Standalone(FileId),
    Path(String),
}
