//! GET and HEAD.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use pennon_core::{
    DataFile, ErrorKind, FileId, FileLocation, Result, TableHistory, Version, error,
};
use pennon_store::Priority;

use super::caller::Caller;
use crate::{
    api::Services,
    lance_files::{ObjectPath, find_tag_file, get_deletion_file, get_manifest},
    pages::{LoadOptions, StoredFile},
    tables::Table,
};

/// How far [`find_new_file_size`] looks back, in fragments and in versions.
const NEW_FILE_WINDOW: usize = 256;

#[derive(Clone)]
enum Contents {
    Generated(Bytes),
    Stored(StoredFile),
}

#[derive(Clone)]
pub(super) struct Object {
    services: Arc<Services>,
    contents: Contents,
    load_options: LoadOptions,
    pub size_bytes: u64,
    pub e_tag: String,
}

impl Object {
    pub async fn open(caller: &Caller, key: &str) -> Result<Self> {
        let Caller { services, info, .. } = caller;
        let from_bytes = |bytes: Bytes| (bytes.len() as u64, Contents::Generated(bytes));
        let open_stored = || async {
            let size_bytes = services.pages.get_object_size(info.id, key).await?;
            let file = services.pages.resolve_object(info.id, key, size_bytes);
            Result::Ok((size_bytes, Contents::Stored(file)))
        };
        // A file system client lists a directory only after a 404 for its key, with or without a slash.
        let directory = key.strip_suffix('/');
        if directory.unwrap_or(key) == info.location
            || directory.is_some_and(|key| caller.parse_path(key).is_ok())
        {
            return Err(error!(NotFound, "{key:?} does not exist"));
        }
        let mut tagged_version = None;
        let (size_bytes, contents) = match caller.parse_path(key)? {
            ObjectPath::Manifest(version) => {
                let manifest = get_manifest(&services.files, info.id, version).await?;
                services
                    .prefetcher
                    .record_gateway_reader(&services.tables.open_table(info.id).await?);
                from_bytes(manifest)
            }
            ObjectPath::Tag(tag) => {
                let info = caller.read_current_info().await?;
                let file = find_tag_file(&services.files, &info, tag).await?;
                let file = file.ok_or_else(|| error!(NotFound, "tag {tag:?} does not exist"))?;
                tagged_version = Some(file.version);
                from_bytes(file.encode_json())
            }
            ObjectPath::StagedManifest(_) | ObjectPath::Reserved => {
                return Err(error!(NotFound, "{key:?} does not exist"));
            }
            ObjectPath::GeneratedDeletionFile(fragment_id, version) => {
                match get_deletion_file(&services.files, info.id, fragment_id, version).await {
                    // A table that was deregistered and registered again names exported files.
                    Err(error) if error.kind == ErrorKind::NotFound => open_stored().await?,
                    file => from_bytes(file?),
                }
            }
            ObjectPath::GeneratedDataFile(name) => {
                let namer = services.cluster.create_file_namer(info.id);
                let (id, location, size_bytes) = namer.parse_stored_file_name(name)?;
                let find_size = |table: &Arc<Table>| {
                    let is_standalone = location == FileLocation::Standalone;
                    is_standalone.then(|| table.read_history(|it| find_new_file_size(it, id)))?
                };
                match size_bytes.or_else(|| services.tables.read_table(info.id, find_size)?) {
                    Some(size_bytes) => {
                        // The cache may still hold its bytes.
                        let floor_ms = info.purge.as_ref().map_or(0, |it| it.upload_floor_ms);
                        pennon_core::ensure!(
                            !matches!(location, FileLocation::Shared { object_id, .. } if object_id.get_timestamp_ms() < floor_ms),
                            NotFound,
                            "a purge has erased {name:?}"
                        );
                        let file =
                            DataFile { id, location, size_bytes, lance_metadata: Bytes::new() };
                        (size_bytes, Contents::Stored(StoredFile::for_data_file(info, &file)))
                    }
                    None => open_stored().await?,
                }
            }
            ObjectPath::Transaction | ObjectPath::ClientFile | ObjectPath::ReadOnlyFile => {
                open_stored().await?
            }
        };
        caller.confirm_access()?;
        let e_tag =
            compute_e_tag(caller, key, tagged_version.map_or(size_bytes, |version| version.0));
        Ok(Self {
            services: services.clone(),
            contents,
            load_options: LoadOptions::for_range(&(0..size_bytes), Priority::Demand),
            size_bytes,
            e_tag,
        })
    }

    /// Sets the range of the whole request, which decides whether its parts are cached as a scan's.
    pub fn with_requested_range(self, range: &Range<u64>) -> Self {
        Self { load_options: LoadOptions::for_range(range, Priority::Demand), ..self }
    }

    pub fn is_in_memory(&self) -> bool {
        matches!(self.contents, Contents::Generated(_))
    }

    /// `range` must be within the object.
    pub async fn read_range(self, range: Range<u64>) -> Result<Bytes> {
        match &self.contents {
            Contents::Generated(bytes) => Ok(bytes.slice(range.start as usize..range.end as usize)),

            Contents::Stored(file) => {
                self.services.pages.read_stored_range(file, range, self.load_options).await
            }
        }
    }
}

/// The size of a standalone file of the newest fragments, or of a merge output that the next merge has
/// just replaced. A search reads each of them, and would otherwise wait for a HEAD to the store.
fn find_new_file_size(history: &TableHistory, file_id: FileId) -> Option<u64> {
    let head = history.get_head();
    let start_version = Version(head.version.0.saturating_sub(NEW_FILE_WINDOW as u64));
    let outputs =
        history.iter_relocations_after(start_version).flat_map(|it| &it.change.added_fragments);
    let fragments = head.fragments.values().rev().take(NEW_FILE_WINDOW).chain(outputs);
    let mut files = fragments.flat_map(|state| &state.fragment.files);
    let file = files.find(|it| it.id == file_id && it.location == FileLocation::Standalone)?;
    Some(file.size_bytes)
}

/// `revision` is the version of a tag, or the size of any other object. A client may reuse the name
/// of a deleted file in a later name epoch, so the ETag of its file includes the epoch.
pub(super) fn compute_e_tag(caller: &Caller, key: &str, revision: u64) -> String {
    let (catalog, table_id) = (&caller.services.cluster.catalog, caller.info.id);
    let name_epoch = match caller.parse_path(key) {
        Ok(ObjectPath::ClientFile) => {
            catalog.read_metadata(|metadata| metadata.get_object_name_epoch(table_id, key))
        }
        _ => 0,
    };
    let mut hasher = blake3::Hasher::new();
    hasher.update(format!("{table_id} {key}").as_bytes());
    if name_epoch != 0 {
        hasher.update(format!("\n{name_epoch}").as_bytes());
    }
    let hash = hasher.finalize();
    format!("{:.16}-{revision}", hash.to_hex().as_str())
}
