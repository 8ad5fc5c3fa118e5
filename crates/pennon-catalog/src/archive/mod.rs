//! The archive: every table's deltas and checkpoints, in one large object for each interval.
//!
//! A table's history is a list of spans. A span is a checkpoint and the segments of deltas after
//! it, each a block of some object. The replicated state holds the open span and one pointer for
//! each closed span, so reading any version takes two rounds of store requests.

mod format;
mod reader;
mod restore;
mod writer;

use std::sync::Arc;

use imbl::{OrdMap, Vector};
use pennon_core::{Delta, TableId, TableState, Version};
use serde::{Deserialize, Serialize};

pub(crate) use self::{
    format::{ARCHIVE_PREFIX, BlockAddress, decode_block, encode_block, parse_object_id},
    reader::ArchiveReader,
    restore::restore_catalog,
    writer::archive_state,
};
use crate::state::GarbageBatch;

/// A version with the delta that produced it, if it has one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub state: TableState,
    pub delta: Option<Arc<Delta>>,
}

/// Points to the deltas after the previous segment, or after the span's checkpoint.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Segment {
    address: BlockAddress,
    last_version: Version,
    last_timestamp_ms: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Span {
    checkpoint: BlockAddress,
    first_version: Version,
    segments: Vec<Segment>,
}

impl Span {
    fn get_last_version(&self) -> Version {
        self.segments.last().map_or(self.first_version, |segment| segment.last_version)
    }
}

/// Points to a [`Span`]. The next span's checkpoint is this one's last version.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct ClosedSpan {
    address: BlockAddress,
    first_object_id: u64,
    first_version: Version,
    last_version: Version,
    last_timestamp_ms: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TableArchive {
    closed_spans: Vector<ClosedSpan>,
    open_span: Option<Arc<Span>>,
    /// The checkpoints of pinned versions whose spans have expired.
    excerpts: OrdMap<Version, BlockAddress>,
}

/// What one archive object adds to, and expires from, one table.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TableUpdate {
    pub table_id: TableId,
    pub garbage_batches: Vec<GarbageBatch>,
    expired_span_count: usize,
    closed_span: Option<ClosedSpan>,
    new_span: Option<Span>,
    /// Extends the open span, unless there is a new one.
    segment: Option<Segment>,
    excerpts: Option<OrdMap<Version, BlockAddress>>,
}

impl TableArchive {
    pub fn get_last_version(&self) -> Version {
        self.open_span.as_ref().map_or(Version(0), |span| span.get_last_version())
    }

    pub fn apply_update(&mut self, update: &TableUpdate) {
        for _ in 0..update.expired_span_count {
            self.closed_spans.pop_front();
        }
        self.closed_spans.extend(update.closed_span);
        if let Some(span) = &update.new_span {
            self.open_span = Some(Arc::new(span.clone()));
        } else if let Some(span) = &mut self.open_span {
            Arc::make_mut(span).segments.extend(update.segment);
        }
        if let Some(excerpts) = &update.excerpts {
            self.excerpts = excerpts.clone();
        }
    }

    /// Inclusive ranges of object ids that cover every block of the table.
    pub fn iter_object_ranges(&self) -> impl Iterator<Item = (u64, u64)> {
        let open_blocks = self.open_span.iter().flat_map(|span| {
            span.segments.iter().map(|segment| &segment.address).chain([&span.checkpoint])
        });
        let blocks = open_blocks.chain(self.excerpts.values());
        let closed_range = self.closed_spans.front().zip(self.closed_spans.back());
        blocks.map(|address| (address.object_id, address.object_id)).chain(
            closed_range.map(|(first, last)| (first.first_object_id, last.address.object_id)),
        )
    }
}

/// The newest committed archive object.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ArchiveHead {
    pub reserved_object_id: u64,
    pub last_object_id: Option<u64>,
    /// The newest object that lists every table. A restore reads it and all later ones.
    pub directory_object_id: u64,
    /// Set while a table's archive is not the result of archived updates.
    pub needs_directory: bool,
    object_count_since_directory: u32,
    pub metadata_version: u64,
    /// Everything committed before this time is archived.
    pub clock_ms: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ArchiveUpdate {
    previous_object_id: Option<u64>,
    /// `None` if there was nothing to write.
    object_id: Option<u64>,
    has_directory: bool,
    metadata_version: u64,
    clock_ms: u64,
}

impl ArchiveHead {
    pub fn apply_update(&mut self, update: &ArchiveUpdate) {
        self.metadata_version = update.metadata_version;
        self.clock_ms = self.clock_ms.max(update.clock_ms);
        let Some(object_id) = update.object_id else { return };
        self.last_object_id = Some(object_id);
        self.needs_directory = false;
        self.object_count_since_directory += 1;
        if update.has_directory {
            self.directory_object_id = object_id;
            self.object_count_since_directory = 0;
        }
    }
}
