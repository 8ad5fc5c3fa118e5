//! The store objects that the versions of a table name.

use pennon_core::{
    Change, FileId, FileLocation, FragmentState, Index, SharedObjectId, TableState, Version, layout,
};
use prost::Message;
use serde::{Deserialize, Serialize};

/// A store object, or a directory of them, that a table references.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum StoredObject {
    Shared(SharedObjectId),
    Standalone(FileId),
    /// Relative to the table's location. A trailing slash marks a directory.
    Path(Box<str>),
}

impl StoredObject {
    /// The object, or the index directory, that a key under a table's location belongs to.
    pub fn from_relative_key(key: &str) -> Self {
        let parse_file_id = || {
            let name = key.strip_prefix("data/")?;
            let stem = name.strip_prefix(layout::FILE_NAME_PREFIX)?.strip_suffix(".lance")?;
            let file_id = FileId(stem.parse().ok()?);
            (layout::format_standalone_file_name(file_id) == name).then_some(file_id)
        };
        if let Some(file_id) = parse_file_id() {
            return Self::Standalone(file_id);
        }
        match key.strip_prefix("_indices/").and_then(|path| path.split_once('/')) {
            Some((uuid, _)) => Self::Path(format!("_indices/{uuid}/").into()),
            None => Self::Path(key.into()),
        }
    }

    /// The file that Lance's `DeletionFile` message names. `None` if it is empty or undecodable.
    pub fn from_deletion_message(fragment_id: u64, message: &[u8]) -> Option<Self> {
        let message = Some(message).filter(|bytes| !bytes.is_empty())?;
        let DeletionFileName { file_type, read_version, id } = Message::decode(message).ok()?;
        let extension = ["arrow", "bin"].get(usize::try_from(file_type).ok()?)?;
        Some(Self::Path(format!("_deletions/{fragment_id}-{read_version}-{id}.{extension}").into()))
    }

    pub fn get_key(&self, table_location: &str) -> String {
        match self {
            Self::Shared(object_id) => layout::get_shared_object_key(*object_id),
            Self::Standalone(file_id) => {
                layout::get_standalone_object_key(table_location, *file_id)
            }
            Self::Path(path) => format!("{table_location}/{path}"),
        }
    }

    pub fn get_shared_id(&self) -> Option<SharedObjectId> {
        if let Self::Shared(object_id) = self { Some(*object_id) } else { None }
    }

    /// A data file, a deletion file or an index.
    pub fn is_table_file(&self) -> bool {
        matches!(self, Self::Standalone(_))
            || self.find_name_in("data/").is_some_and(|name| name.ends_with(".lance"))
            || self.is_deletion_file()
            || matches!(self, Self::Path(path) if path.starts_with("_indices/") && path.ends_with('/'))
    }

    pub fn is_deletion_file(&self) -> bool {
        self.find_name_in("_deletions/")
            .is_some_and(|name| name.ends_with(".arrow") || name.ends_with(".bin"))
    }

    pub fn is_manifest(&self) -> bool {
        self.find_name_in("_versions/").is_some_and(|name| name.ends_with(".manifest"))
    }

    /// In either of Lance's naming schemes.
    pub fn get_manifest_version(&self) -> Option<Version> {
        let digits = self.find_name_in("_versions/")?.strip_suffix(".manifest")?;
        let number: u64 = digits.parse().ok()?;
        Some(Version(if digits.len() == 20 { u64::MAX - number } else { number }))
    }

    /// The manifest of a commit that is no version of the table.
    pub fn is_detached_manifest(&self) -> bool {
        self.is_manifest()
            && self.find_name_in("_versions/").is_some_and(|name| name.starts_with('d'))
    }

    /// A manifest, a staged manifest, a transaction file or a tag.
    pub fn is_table_metadata(&self) -> bool {
        [("_versions/", ".manifest"), ("_transactions/", ".txn"), ("_refs/tags/", ".json")]
            .iter()
            .any(|(directory, extension)| {
                self.find_name_in(directory).is_some_and(|name| name.contains(extension))
            })
    }

    /// The object's name, if it is directly in `directory`.
    fn find_name_in(&self, directory: &str) -> Option<&str> {
        let Self::Path(path) = self else { return None };
        path.strip_prefix(directory).filter(|name| !name.contains('/'))
    }
}

/// The fields of Lance's `DeletionFile` message that name the file.
#[derive(Message)]
struct DeletionFileName {
    #[prost(int32, tag = "1")]
    file_type: i32,
    #[prost(uint64, tag = "2")]
    read_version: u64,
    #[prost(uint64, tag = "3")]
    id: u64,
}

pub(super) fn iter_fragment_objects(state: &FragmentState) -> impl Iterator<Item = StoredObject> {
    let data_objects = state.fragment.files.iter().map(|file| match &file.location {
        FileLocation::Standalone => StoredObject::Standalone(file.id),
        FileLocation::Shared { object_id, .. } => StoredObject::Shared(*object_id),
        FileLocation::External { path } => StoredObject::Path(format!("data/{path}").into()),
    });
    data_objects.chain(find_deletion_object(state))
}

fn find_deletion_object(state: &FragmentState) -> Option<StoredObject> {
    let message = &state.deletions.as_ref()?.lance_metadata;
    StoredObject::from_deletion_message(state.fragment.id.0.into(), message)
}

/// Whether the fragment has a Lance client's deletion file whose name cannot be decoded.
pub(crate) fn has_unknown_deletion_file(state: &FragmentState) -> bool {
    state.deletions.as_ref().is_some_and(|deletions| !deletions.lance_metadata.is_empty())
        && find_deletion_object(state).is_none()
}

pub(super) fn iter_index_objects(indices: &[Index]) -> impl Iterator<Item = StoredObject> {
    indices.iter().map(|index| StoredObject::Path(format!("_indices/{}/", index.uuid).into()))
}

pub(crate) fn iter_objects<'a>(
    fragments: impl Iterator<Item = &'a FragmentState>,
    indices: &'a [Index],
) -> impl Iterator<Item = StoredObject> {
    fragments.flat_map(iter_fragment_objects).chain(iter_index_objects(indices))
}

/// The objects of the fragments and indexes that `change` adds.
pub(super) fn iter_added_objects(change: &Change) -> impl Iterator<Item = StoredObject> {
    let indices = change.indices.as_deref().map_or(&[][..], Vec::as_slice);
    iter_objects(change.added_fragments.iter(), indices)
}

/// Every object that `state` references.
pub(crate) fn list_objects(state: &TableState) -> impl Iterator<Item = StoredObject> {
    iter_objects(state.fragments.values(), &state.indices)
}
