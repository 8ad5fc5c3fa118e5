//! The bytes of an archive object: blocks, of which the last is the [`Trailer`], then the trailer's
//! offset. A block is a magic, a format version, a checksum and a postcard value.

use bytes::Bytes;
use imbl::OrdMap;
use pennon_core::{
    ClusterMetadata, Result, TableId, ensure, error,
    stored_format::{FormatVersion, added_in_version_2},
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64;

use crate::state::{
    ArchiveUpdate, DeregisteredTable, DroppedTable, FormerHeads, Retention, TableArchive,
    TableUpdate, TagFiles,
};

pub(crate) const ARCHIVE_PREFIX: &str = "_pennon/archive/";
pub(crate) const FOOTER_BYTES: u64 = 8;
const MAGIC: [u8; 4] = *b"PNAR";
const HEADER_BYTES: usize = 13;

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
    #[serde(deserialize_with = "added_in_version_2")]
    pub dropped_tables: Vec<DroppedTable>,
    /// Older shared objects and archive objects may be another cluster's. 0 if unknown.
    #[serde(deserialize_with = "added_in_version_2")]
    pub owned_since_ms: u64,
    /// The highest timestamp of a recent transaction id, or 0.
    #[serde(deserialize_with = "pennon_core::stored_format::added_in_version_4")]
    pub max_transaction_ms: u64,
    /// Those whose directory may still have its fence.
    #[serde(deserialize_with = "pennon_core::stored_format::added_in_version_4")]
    pub deregistered_tables: Vec<DeregisteredTable>,
    /// Present with a directory, and when it has changed.
    #[serde(deserialize_with = "pennon_core::stored_format::added_in_version_4")]
    pub former_heads: Option<FormerHeads>,
    /// Valid with `metadata`.
    #[serde(deserialize_with = "pennon_core::stored_format::added_in_version_5")]
    pub tag_files: OrdMap<TableId, TagFiles>,
    #[serde(deserialize_with = "pennon_core::stored_format::added_in_version_6")]
    pub stamp: Option<Stamp>,
}

pub(crate) fn format_object_key(object_id: u64) -> String {
    format!("{ARCHIVE_PREFIX}{object_id:020}")
}

pub(crate) fn parse_object_id(key: &str) -> Option<u64> {
    key.strip_prefix(ARCHIVE_PREFIX)?.parse().ok()
}

pub(crate) fn encode_block(value: &impl Serialize) -> Bytes {
    encode_versioned_block(FormatVersion::CURRENT, value)
}

/// The encoding of `value` must not have changed since `version`.
pub(crate) fn encode_versioned_block(version: FormatVersion, value: &impl Serialize) -> Bytes {
    let header = [&MAGIC[..], &[version as u8], &[0; 8]].concat();
    let mut block = postcard::to_extend(value, header).expect("an archive block is serializable");
    let checksum = xxh3_64(&block[HEADER_BYTES..]);
    block[HEADER_BYTES - 8..HEADER_BYTES].copy_from_slice(&checksum.to_le_bytes());
    block.into()
}

pub(crate) fn decode_block<T: DeserializeOwned>(block: &[u8]) -> Result<T> {
    ensure!(
        block.len() >= HEADER_BYTES && block[..4] == MAGIC,
        Internal,
        "the bytes are not an archive block"
    );
    let (header, payload) = block.split_at(HEADER_BYTES);
    let version = FormatVersion::parse_version("the archive block", header[4])?;
    ensure!(
        header[5..] == xxh3_64(payload).to_le_bytes(),
        Internal,
        "the archive block has a wrong checksum"
    );
    let (value, remaining_bytes) = version
        .take_value(payload)
        .map_err(|cause| error!(Internal, "the archive block is malformed: {cause}"))?;
    // The checksum does not cover the version, and an older one reads fewer fields.
    ensure!(
        remaining_bytes.is_empty(),
        Internal,
        "the archive block is malformed: bytes follow its value"
    );
    Ok(value)
}

#[cfg(test)]
mod tests {
    use pennon_core::{ErrorKind, TableState};
    use proptest::prelude::*;

    use super::*;
    use crate::{archive::Checkpoint, state::GarbageEntry};

    const FORMAT_VERSION: u8 = FormatVersion::CURRENT as u8;

    fn build_block() -> Vec<u8> {
        encode_block(&Checkpoint { state: TableState::new_uncommitted(TableId(7)), delta: None })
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
            let block = [&MAGIC[..], &[FORMAT_VERSION], &xxh3_64(&payload).to_le_bytes(), &payload].concat();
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
