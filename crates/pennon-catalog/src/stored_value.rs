//! Decodes the catalog's stored values in any format version. Nothing else imports the converter.

use std::{borrow::Cow, sync::Arc};

use pennon_core::{
    Delta, Result, TableId, encoding::decode_value, error, stored_format::FormatVersion,
};
pub(crate) use pennon_legacy::ValueKind;
use pennon_legacy::convert_value;
use pennon_proto::catalog::VersionInfo;
use serde::de::DeserializeOwned;

use crate::state::{CatalogState, GarbageEntry, Record, Span, TableRecord};

/// A frame of a snapshot, or the value of an archive block.
pub(crate) trait StoredValue: DeserializeOwned {
    const KIND: ValueKind;
}

macro_rules! implement_stored_value {
    ($($kind:ident: $type:ty),* $(,)?) => {$(
        impl StoredValue for $type {
            const KIND: ValueKind = ValueKind::$kind;
        }
    )*};
}

implement_stored_value! {
    SnapshotHead: (CatalogState, usize),
    SnapshotTable: (TableId, Arc<TableRecord>),
    Deltas: Vec<Delta>,
    GarbageEntries: Vec<GarbageEntry>,
    Span: Arc<Span>,
    VersionInfos: Vec<VersionInfo>,
}

pub(crate) fn decode_stored_value<T: StoredValue>(
    version: FormatVersion,
    bytes: &[u8],
) -> Result<T> {
    decode_value(&convert_bytes(T::KIND, version, bytes)?).map_err(describe_error)
}

/// Decodes the concatenated records of a log entry.
pub(crate) fn decode_records(version: FormatVersion, bytes: &[u8]) -> Result<Vec<Record>> {
    let bytes = convert_bytes(ValueKind::LogRecords, version, bytes)?;
    let (mut remainder, mut records) = (&*bytes, Vec::new());
    while !remainder.is_empty() {
        let record;
        (record, remainder) =
            pennon_core::encoding::take_value(remainder).map_err(describe_error)?;
        records.push(record);
    }
    Ok(records)
}

fn convert_bytes(kind: ValueKind, version: FormatVersion, bytes: &[u8]) -> Result<Cow<'_, [u8]>> {
    match version as u8 {
        version @ ..=pennon_legacy::LAST_VERSION => {
            convert_value(kind, version, bytes).map(Cow::Owned).map_err(describe_error)
        }
        _ => Ok(Cow::Borrowed(bytes)),
    }
}

fn describe_error(cause: impl std::fmt::Display) -> pennon_core::Error {
    error!(Internal, "the value is malformed: {cause}")
}
