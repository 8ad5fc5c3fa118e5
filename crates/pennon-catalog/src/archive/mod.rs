//! The archive: every table's deltas and checkpoints, in one large object for each interval.
//!
//! A table's history is a list of spans. A span is a checkpoint and the segments of deltas after
//! it, each a block of some object. The replicated state holds the open span and one pointer for
//! each closed span, so reading any version takes two rounds of store requests.

mod catalog;
mod decoded_cache;
mod format;
mod metadata_changes;
mod reader;

use std::sync::Arc;

use pennon_core::{Delta, TableState};
use serde::{Deserialize, Serialize};

pub(crate) use self::{
    catalog::{ArchivedCatalog, find_newest_object_id, load_catalog, read_trailer},
    decoded_cache::DecodedCache,
    format::{
        ARCHIVE_PREFIX, Stamp, Trailer, decode_block, decode_untagged_block, encode_block,
        encode_untagged_block, format_object_key, parse_object_id,
    },
    metadata_changes::{MetadataHashes, add_metadata},
    reader::ArchiveReader,
};

/// A version with the delta that produced it, if it has one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub state: TableState,
    pub delta: Option<Arc<Delta>>,
}
