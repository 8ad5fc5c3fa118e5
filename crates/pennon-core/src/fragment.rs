//! Fragments and their files.

use std::sync::Arc;

use bytes::Bytes;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::{FileId, FragmentId, RowId, RowIdSequence, SharedObjectId, Version, VersionSequence};

/// Where the bytes of a data file are stored.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FileLocation {
    /// Written by Pennon as the object `<table location>/data/<file id>.lance`.
    Standalone,
    /// Written by Pennon as a range of a shared object.
    Shared { object_id: SharedObjectId, offset: u64 },
    /// Written by a Lance client as the object `<table location>/data/<path>`.
    External { path: String },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DataFile {
    pub id: FileId,
    pub location: FileLocation,
    pub size_bytes: u64,
    /// Lance's `DataFile` message without its path and size: field ids, column indices and the
    /// file format version.
    pub lance_metadata: Bytes,
}

/// The tag and the length of the protobuf field that may end [`DataFile::lance_metadata`], to record
/// that the file's keys are a sequence.
pub const KEY_SEQUENCE_HEADER: [u8; 3] = [0xD2, 0x3E, 16];

/// `lance_metadata` without that field, on which no row depends.
pub fn strip_key_sequence(lance_metadata: &Bytes) -> Bytes {
    let field_bytes = KEY_SEQUENCE_HEADER.len() + usize::from(KEY_SEQUENCE_HEADER[2]);
    let start = lance_metadata.len().checked_sub(field_bytes);
    let start = start.filter(|start| lance_metadata[*start..].starts_with(&KEY_SEQUENCE_HEADER));
    lance_metadata.slice(..start.unwrap_or(lance_metadata.len()))
}

impl DataFile {
    /// Distinguishes the files of a table in caches. The id of an external file holds its name
    /// epoch and a hash of its path that a client could make collide, so the path is included.
    pub fn get_identity(&self) -> (FileId, Option<&str>) {
        match &self.location {
            FileLocation::External { path } => (self.id, Some(path)),
            _ => (self.id, None),
        }
    }
}

/// The version at which each row was created and last updated.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    pub created_at: VersionSequence,
    /// Empty if it is long and the fragment's files have it.
    pub last_updated_at: VersionSequence,
}

/// The part of a fragment that a delete does not change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fragment {
    pub id: FragmentId,
    pub physical_row_count: u32,
    pub files: Vec<DataFile>,
    /// In a table without stable row ids, these are the row addresses.
    pub row_ids: RowIdSequence,
    /// Empty in a table without stable row ids.
    pub lineage: Lineage,
    /// A Lance `DataFragment` message that names the per-row sequences which `files` hold in hidden
    /// columns, and which manifests therefore leave out. Usually empty.
    pub lance_metadata: Bytes,
}

impl Fragment {
    pub fn get_size_bytes(&self) -> u64 {
        self.files.iter().map(|file| file.size_bytes).sum()
    }
}

/// The deleted rows of a fragment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Deletions {
    pub offsets: RoaringBitmap,
    /// The version that last changed `offsets`. It names the generated deletion file.
    pub version: Version,
    /// Lance's `DeletionFile` message, while a file from a Lance client holds exactly `offsets`.
    /// Otherwise empty.
    pub lance_metadata: Bytes,
}

/// A fragment at one version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FragmentState {
    pub fragment: Arc<Fragment>,
    pub deletions: Option<Arc<Deletions>>,
}

impl FragmentState {
    pub fn estimate_memory_bytes(&self) -> usize {
        /// One run of row ids, with its lineage.
        const ROW_ID_RUN_BYTES: usize = 8;
        /// A fragment with one file, without its lists.
        const FRAGMENT_BYTES: usize = 320;
        let deleted_count = self.deletions.as_ref().map_or(0, |deletions| deletions.offsets.len());
        FRAGMENT_BYTES
            + self.fragment.row_ids.iter_ranges().len() * ROW_ID_RUN_BYTES
            + deleted_count as usize / 8
    }

    /// The memory of the row ids, the lineage and the deletions.
    pub fn measure_sequence_bytes(&self) -> usize {
        let Fragment { row_ids, lineage, .. } = &*self.fragment;
        row_ids.get_heap_bytes()
            + lineage.created_at.get_heap_bytes()
            + lineage.last_updated_at.get_heap_bytes()
            + self.deletions.as_ref().map_or(0, |deletions| deletions.offsets.serialized_size())
    }

    pub fn is_deleted(&self, offset: u32) -> bool {
        self.deletions.as_ref().is_some_and(|deletions| deletions.offsets.contains(offset))
    }

    pub fn get_live_row_count(&self) -> u32 {
        let deleted_count = self.deletions.as_ref().map_or(0, |deletions| deletions.offsets.len());
        self.fragment.physical_row_count - deleted_count as u32
    }

    /// The offset and row id of each row that is not deleted.
    pub fn iter_live_rows(&self) -> impl Iterator<Item = (u32, RowId)> {
        (0..).zip(self.fragment.row_ids.iter()).filter(|(offset, _)| !self.is_deleted(*offset))
    }
}
