//! Row ids, lineage and keys.

use crate::prelude::*;

#[derive(Serialize, Deserialize)]
pub(crate) struct RowAddress {
    fragment_id: FragmentId,
    offset: u32,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct KeyList {
    bytes: Bytes,
    lengths: Vec<u32>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RunStart {
    row_id: u16,
    offset: u8,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Block {
    row_id: u64,
    offset: u32,
    run_index: u32,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Runs {
    blocks: Vec<Block>,
    #[serde(serialize_with = "serialize_packed")]
    starts: Vec<RunStart>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RowIdSequence {
    runs: Option<Runs>,
    end_row_id: u64,
    row_count: u32,
    is_unsorted: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RunEnd {
    byte_position: u32,
    row_offset: u32,
    version: Version,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct EncodedRuns {
    bytes: Bytes,
    block_starts: Vec<RunEnd>,
    end: RunEnd,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct VersionSequence {
    earlier_runs: Option<EncodedRuns>,
    last_version: Version,
    row_count: u32,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct WrittenKeys {
    list: KeyList,
    #[serde(deserialize_with = "since::<3, _, _>")]
    runs: Vec<(i64, u32)>,
}
