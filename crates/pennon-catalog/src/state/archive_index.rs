//! Where the archive holds each table's history. [`crate::archive`] reads and writes the blocks.

use std::sync::Arc;

use imbl::{OrdMap, Vector};
use pennon_core::{TableId, Version};
use serde::{Deserialize, Serialize};

use super::{GarbageBatch, ID_BITS_PER_SECOND};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct BlockAddress {
    pub object_id: u64,
    pub offset: u64,
    pub size_bytes: u64,
}

/// Points to the deltas after the previous segment, or after the span's checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Segment {
    pub address: BlockAddress,
    pub last_version: Version,
    pub last_timestamp_ms: u64,
    /// The size of the next block if that lists the `VersionInfo` of each delta, or 0.
    pub info_bytes: u64,
}

impl Segment {
    pub fn find_info_address(&self) -> Option<BlockAddress> {
        let (offset, size_bytes) = (self.address.offset + self.address.size_bytes, self.info_bytes);
        (size_bytes > 0).then_some(BlockAddress { offset, size_bytes, ..self.address })
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Span {
    pub checkpoint: BlockAddress,
    pub first_version: Version,
    pub segments: Vec<Segment>,
}

impl Span {
    pub fn get_last_version(&self) -> Version {
        self.segments.last().map_or(self.first_version, |segment| segment.last_version)
    }
}

/// Points to a [`Span`]. The next span's checkpoint is this one's last version, or the version after
/// a gap. `last_timestamp_ms` is the time of that checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ClosedSpan {
    pub address: BlockAddress,
    pub first_object_id: u64,
    pub first_version: Version,
    pub last_version: Version,
    pub last_timestamp_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct TableArchive {
    pub closed_spans: Vector<ClosedSpan>,
    pub open_span: Option<Arc<Span>>,
    /// The checkpoints of pinned versions whose spans have expired.
    pub excerpts: OrdMap<Version, BlockAddress>,
    /// That of [`super::Retention`] when the archive last started again.
    #[serde(default)]
    pub purged_version: Version,
    /// No block of an earlier object is needed, except batches of garbage.
    #[serde(default)]
    pub first_object_id: u64,
}

/// What one archive object adds to, and expires from, one table.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TableUpdate {
    pub table_id: TableId,
    pub garbage_batches: Vec<GarbageBatch>,
    pub expired_span_count: usize,
    pub closed_span: Option<ClosedSpan>,
    pub new_span: Option<Span>,
    /// Extends the open span, unless there is a new one.
    pub segment: Option<Segment>,
    pub excerpts: Option<OrdMap<Version, BlockAddress>>,
    /// If set, `new_span` and `excerpts` replace everything.
    #[serde(default)]
    pub purged_version: Option<Version>,
}

impl TableUpdate {
    /// The blocks with deltas or checkpoints. Earlier updates may name some of them too.
    pub fn iter_history_blocks(&self) -> impl Iterator<Item = BlockAddress> {
        let span_segments = self.new_span.iter().flat_map(|span| &span.segments);
        (span_segments.chain(&self.segment).map(|segment| segment.address))
            .chain(self.new_span.iter().map(|span| span.checkpoint))
            .chain(self.excerpts.iter().flat_map(|excerpts| excerpts.values().copied()))
    }
}

impl TableArchive {
    pub fn get_last_version(&self) -> Version {
        self.open_span.as_ref().map_or(Version(0), |span| span.get_last_version())
    }

    /// The first version of the span that follows `span_count` closed ones.
    pub fn find_span_start(&self, span_count: usize) -> Option<Version> {
        let closed_version = self.closed_spans.get(span_count).map(|span| span.first_version);
        closed_version.or(self.open_span.as_ref().map(|span| span.first_version))
    }

    pub fn apply_update(&mut self, update: &TableUpdate) {
        if let Some((purged_version, span)) = update.purged_version.zip(update.new_span.as_ref()) {
            let first_object_id = span.checkpoint.object_id;
            *self = Self { purged_version, first_object_id, ..Self::default() };
        }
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
    pub object_count_since_directory: u32,
    pub metadata_version: u64,
    /// Everything committed before this time is archived.
    pub clock_ms: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ArchiveUpdate {
    pub previous_object_id: Option<u64>,
    /// `None` if there was nothing to write.
    pub object_id: Option<u64>,
    pub has_directory: bool,
    pub metadata_version: u64,
    pub clock_ms: u64,
}

impl ArchiveUpdate {
    /// An upper bound of the time at which the archiving cluster was created.
    pub fn get_max_creation_time_ms(&self) -> u64 {
        (self.metadata_version >> ID_BITS_PER_SECOND) * 1000
    }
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
