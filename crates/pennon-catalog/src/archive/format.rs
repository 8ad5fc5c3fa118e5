//! The bytes of an archive object: blocks, of which the last is the [`Trailer`], then the trailer's
//! offset. A block is a magic, a format version, a checksum and a value.

use bytes::Bytes;
use imbl::OrdMap;
use pennon_core::{
    ClusterMetadata, Result, TableId, encoding::append_value, ensure, error,
    stored_format::FormatVersion,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::state::{
    ArchiveUpdate, DeregisteredTable, DroppedTable, FormerHeads, Retention, TableArchive,
    TableUpdate, TagFiles,
};
use crate::stored_value::{StoredValue, ValueKind, decode_stored_value};

pub(crate) const ARCHIVE_PREFIX: &str = "_pennon/archive/";
pub(crate) const FOOTER_BYTES: u64 = 8;
const MAGIC: [u8; 4] = *b"PNAR";
const HEADER_BYTES: usize = 13;

impl StoredValue for super::Checkpoint {
    const KIND: ValueKind = ValueKind::Checkpoint;
}

impl StoredValue for Trailer {
    const KIND: ValueKind = ValueKind::Trailer;
}

/// The log that wrote an object.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub cluster_id: u64,
    pub incarnation: u64,
}

/// What a restore needs from an object.
#[derive(Serialize, Deserialize)]
pub(crate) struct Trailer {
    pub update: ArchiveUpdate,
    pub tables: Vec<TableUpdate>,
    /// Every table's archive before the updates in `tables`.
    pub directory: Option<OrdMap<TableId, TableArchive>>,
    /// Present with a directory, and when it has changed.
    pub metadata: Option<(ClusterMetadata, OrdMap<TableId, Retention>)>,
    /// Valid with `metadata`. Their archives and retentions are listed as those of live tables.
    pub dropped_tables: Vec<DroppedTable>,
    /// Older shared objects and archive objects may be another cluster's. 0 if unknown.
    pub owned_since_ms: u64,
    /// The highest timestamp of a recent transaction id, or 0.
    pub max_transaction_ms: u64,
    /// Those whose directory may still have its fence.
    pub deregistered_tables: Vec<DeregisteredTable>,
    /// Present with a directory, and when it has changed.
    pub former_heads: Option<FormerHeads>,
    /// Valid with `metadata`.
    pub tag_files: OrdMap<TableId, TagFiles>,
    #[serde(default)]
    pub stamp: Option<Stamp>,
    /// If set, the tables, names, retentions and tag files of `metadata` and `tag_files` are those of
    /// these tables alone. All others are as in the previous object.
    #[serde(default)]
    pub changed_table_ids: Option<Vec<TableId>>,
}

pub(crate) fn format_object_key(object_id: u64) -> String {
    format!("{ARCHIVE_PREFIX}{object_id:020}")
}

pub(crate) fn parse_object_id(key: &str) -> Option<u64> {
    key.strip_prefix(ARCHIVE_PREFIX)?.parse().ok()
}

pub(crate) fn encode_block(version: FormatVersion, value: &impl Serialize) -> Bytes {
    let mut block = vec![0; HEADER_BYTES];
    append_value(&mut block, value).expect("an archive block is serializable");
    write_header(version, block)
}

/// A block of format version 1, which every release reads. The type of `value` can never change.
pub(crate) fn encode_untagged_block(value: &impl Serialize) -> Bytes {
    let block = postcard::to_extend(value, vec![0; HEADER_BYTES]);
    write_header(FormatVersion::V1, block.expect("an archive block is serializable"))
}

/// From version 6 on, it also covers the version.
fn compute_checksum(version: FormatVersion, payload: &[u8]) -> [u8; 8] {
    let seed = if version < FormatVersion::V6 { 0 } else { version as u64 };
    xxh3_64_with_seed(payload, seed).to_le_bytes()
}

fn write_header(version: FormatVersion, mut block: Vec<u8>) -> Bytes {
    let (header, payload) = block.split_at_mut(HEADER_BYTES);
    header.copy_from_slice(
        &[&MAGIC[..], &[version as u8], &compute_checksum(version, payload)].concat(),
    );
    block.into()
}

pub(crate) fn decode_block<T: StoredValue>(block: &[u8]) -> Result<T> {
    let (version, payload) = split_block(block)?;
    decode_stored_value(version, payload).map_err(|error| error.add_context("an archive block"))
}

pub(crate) fn decode_untagged_block<T: DeserializeOwned>(block: &[u8]) -> Result<T> {
    match postcard::take_from_bytes(split_block(block)?.1) {
        Ok((value, [])) => Ok(value),
        _ => Err(error!(Internal, "the archive block is malformed")),
    }
}

fn split_block(block: &[u8]) -> Result<(FormatVersion, &[u8])> {
    ensure!(
        block.len() >= HEADER_BYTES && block[..4] == MAGIC,
        Internal,
        "the bytes are not an archive block"
    );
    let (header, payload) = block.split_at(HEADER_BYTES);
    let version = FormatVersion::parse_version("the archive block", header[4])?;
    ensure!(
        header[5..] == compute_checksum(version, payload),
        Internal,
        "the archive block has a wrong checksum"
    );
    Ok((version, payload))
}

#[cfg(test)]
mod tests {
    use pennon_core::{ErrorKind, TableState};
    use proptest::prelude::*;

    use super::*;
    use crate::{archive::Checkpoint, state::GarbageEntry};

    const FORMAT_VERSION: u8 = FormatVersion::CURRENT as u8;

    fn build_block() -> Vec<u8> {
        encode_block(
            FormatVersion::CURRENT,
            &Checkpoint { state: TableState::new_uncommitted(TableId(7)), delta: None },
        )
        .into()
    }

    #[test]
    fn unknown_format_version_is_refused() {
        let mut block = build_block();
        assert_eq!(decode_block::<Checkpoint>(&block).unwrap().state.table_id, TableId(7));
        block[4] = FORMAT_VERSION + 1;
        assert_eq!(decode_block::<Checkpoint>(&block).unwrap_err().kind, ErrorKind::Unsupported);
    }

    proptest! {
        #[test]
        fn damaged_block_is_refused(index: prop::sample::Index, mask in 1..=u8::MAX) {
            let mut block = build_block();
            let index = index.index(block.len());
            prop_assert!(decode_block::<Checkpoint>(&block[..index]).is_err());
            block[index] ^= mask;
            prop_assert!(decode_block::<Checkpoint>(&block).is_err());
        }

        /// Small values are mostly valid lengths and tags, so decoding gets far.
        #[test]
        fn arbitrary_payload_with_a_valid_checksum_never_panics(
            payload in prop::collection::vec(prop_oneof![4 => 0..3u8, 1 => Just(16), 1 => any::<u8>()], 0..400)
        ) {
            let block = [&MAGIC[..], &[FORMAT_VERSION], &compute_checksum(FormatVersion::CURRENT, &payload), &payload].concat();
            let errors = [
                decode_block::<Checkpoint>(&block).err(),
                decode_block::<Trailer>(&block).err(),
                decode_block::<Vec<pennon_core::Delta>>(&block).err(),
                decode_block::<Vec<GarbageEntry>>(&block).err(),
            ];
            prop_assert!(errors.iter().flatten().all(|error| error.message.contains("malformed")));
        }
    }
}
