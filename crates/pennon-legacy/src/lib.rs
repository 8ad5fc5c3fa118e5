//! Converts the catalog's stored values of format versions 1 to 5, which are untagged postcard.
//!
//! The types here are the layouts of release 37f4610, and import nothing from the other crates, so
//! no change to today's types can change how old bytes are read. The output is CBOR that names each
//! field and variant. Today's types decode it by those names: they ignore a field that they have
//! dropped, and give a field that they have added its `#[serde(default)]`. For a renamed or
//! restructured one, change the *serialization* of its type here, and never its deserialization.
//!
//! A value is converted each time that it is read, and no stored byte is rewritten, so an
//! interrupted upgrade has nothing to repair.

#![allow(clippy::large_enum_variant, reason = "a value lives only until it is encoded")]

mod archive;
mod garbage;
mod metadata;
mod records;
mod rows;
mod state;
mod tables;
mod versions;

use serde::de::DeserializeOwned;

use crate::prelude::*;

mod prelude {
    pub(crate) use std::{collections::BTreeMap, ops::Range};

    pub(crate) use serde::{Deserialize, Deserializer, Serialize, Serializer};
    pub(crate) use serde_bytes::ByteBuf as Bytes;

    pub(crate) use crate::{
        archive::*, garbage::*, metadata::*, records::*, rows::*, state::*, tables::*, versions::*,
    };

    pub(crate) type Result<T, E = Error> = std::result::Result<T, E>;
    pub(crate) type ApiKeyHash = [u8; 32];
    pub(crate) type FileId = Uuid;
    pub(crate) type FragmentId = u32;
    pub(crate) type LeaseId = u64;
    pub(crate) type NamespacePath = Vec<String>;
    pub(crate) type NodeId = u64;
    pub(crate) type RowId = u64;
    pub(crate) type SharedObjectId = Uuid;
    pub(crate) type TableId = u64;
    pub(crate) type TransactionId = Uuid;
    pub(crate) type Uuid = Bytes;
    pub(crate) type Version = u64;

    /// Writes a field as today's `encoding::packed` does.
    pub(crate) fn serialize_packed<S: Serializer>(
        value: &impl Serialize,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&postcard::to_stdvec(value).map_err(serde::ser::Error::custom)?)
    }
}

/// The newest format version that needs a conversion.
pub const LAST_VERSION: u8 = 5;

/// What some stored bytes hold.
#[derive(Clone, Copy, Debug)]
pub enum ValueKind {
    /// The concatenated records of a log entry. They are concatenated in the output too.
    LogRecords,
    /// The first frame of a snapshot: the state without its tables, and their count.
    SnapshotHead,
    /// A later frame of a snapshot: a table's id and its record.
    SnapshotTable,
    Checkpoint,
    Deltas,
    GarbageEntries,
    Span,
    Trailer,
    VersionInfos,
}

#[derive(Debug, thiserror::Error)]
pub enum ConversionError {
    #[error(transparent)]
    Decoding(#[from] postcard::Error),
    #[error(transparent)]
    Encoding(#[from] serde_cbor_2::Error),
    #[error("{0} bytes follow the value")]
    TrailingBytes(usize),
}

/// Converts `bytes`, which hold exactly one `kind` in format `version`.
pub fn convert_value(
    kind: ValueKind,
    version: u8,
    mut bytes: &[u8],
) -> Result<Vec<u8>, ConversionError> {
    let convert = match kind {
        ValueKind::LogRecords => convert_next::<Record>,
        ValueKind::SnapshotHead => convert_next::<(CatalogState, usize)>,
        ValueKind::SnapshotTable => convert_next::<(TableId, TableRecord)>,
        ValueKind::Checkpoint => convert_next::<Checkpoint>,
        ValueKind::Deltas => convert_next::<Vec<Delta>>,
        ValueKind::GarbageEntries => convert_next::<Vec<GarbageEntry>>,
        ValueKind::Span => convert_next::<Span>,
        ValueKind::Trailer => convert_next::<Trailer>,
        ValueKind::VersionInfos => convert_next::<Vec<VersionInfo>>,
    };
    set_decoded_version(version);
    let mut output = Vec::new();
    if matches!(kind, ValueKind::LogRecords) {
        while !bytes.is_empty() {
            bytes = convert(bytes, &mut output)?;
        }
    } else {
        bytes = convert(bytes, &mut output)?;
    }
    if bytes.is_empty() { Ok(output) } else { Err(ConversionError::TrailingBytes(bytes.len())) }
}

/// Appends the first value of `bytes` to `output`, and returns the bytes after it.
fn convert_next<'a, T: Serialize + DeserializeOwned>(
    bytes: &'a [u8],
    output: &mut Vec<u8>,
) -> Result<&'a [u8], ConversionError> {
    let (value, remainder) = postcard::take_from_bytes::<T>(bytes)?;
    serde_cbor_2::to_writer(output, &value)?;
    Ok(remainder)
}
