//! What cleanup reads in the manifests of a table's directory.
//!
//! A manifest has a fixed key, and a deletion of that key may take effect late. A deregistration
//! writes the manifest of any tagged version, so cleanup deletes one only when its version has
//! expired and can never be tagged. Until then it keeps the files that the manifest names too.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use parking_lot::Mutex;
use pennon_core::{Result, Version, layout};
use pennon_store::Priority;
use prost::Message;

use super::{Cleaner, deletion::list_keys, reachability::Candidates};
use crate::state::{Deferral, StoredObject, Verdict};

/// The fields of Lance's `Manifest` message that tell who wrote it.
#[derive(Message)]
struct ManifestOrigin {
    #[prost(uint64, tag = "10")]
    writer_feature_flags: u64,
    #[prost(message, optional, tag = "13")]
    writer_version: Option<WriterVersion>,
}

#[derive(Message)]
struct WriterVersion {
    #[prost(string, tag = "1")]
    library: String,
}

/// The fields of Lance's `Manifest` message that name data and deletion files.
#[derive(Message)]
struct ManifestFiles {
    #[prost(message, repeated, tag = "2")]
    fragments: Vec<FragmentFiles>,
}

#[derive(Message)]
struct FragmentFiles {
    #[prost(uint64, tag = "1")]
    id: u64,
    #[prost(message, repeated, tag = "2")]
    files: Vec<DataFilePath>,
    #[prost(bytes = "bytes", tag = "3")]
    deletion_file: Bytes,
}

#[derive(Message)]
struct DataFilePath {
    #[prost(string, tag = "1")]
    path: String,
}

impl Cleaner<'_> {
    /// Keeps the manifests of the versions from `oldest_version` on and of `pinned_versions`, with
    /// their files. `retry` is the verdict for a version that only its retention keeps.
    pub(super) async fn keep_manifests(
        &self,
        candidates: &Mutex<Candidates>,
        location: &str,
        oldest_version: Version,
        pinned_versions: &BTreeSet<Version>,
        retry: Verdict,
    ) -> Result<()> {
        let find_verdict = |object: StoredObject| {
            let version = object.get_manifest_version()?;
            let verdict = match version < oldest_version {
                true => Verdict::Deferred(Deferral::Pin(*pinned_versions.get(&version)?)),
                false => retry,
            };
            Some((object, verdict))
        };
        let mut manifests: BTreeMap<_, _> = {
            let objects = &candidates.lock().remaining;
            // A manifest in the directory names no shared object.
            if objects.last().is_none_or(|object| object.get_shared_id().is_some()) {
                return Ok(());
            }
            objects
                .iter()
                .filter(|object| object.is_manifest())
                .cloned()
                .filter_map(find_verdict)
                .collect()
        };
        // An export's files become candidates no earlier than the expiry of its version.
        if pinned_versions.first().is_some_and(|version| *version < oldest_version) {
            let keys = list_keys(self.leader, &format!("{location}/_versions/")).await?;
            let objects =
                keys.iter().map(|key| StoredObject::from_relative_key(&key[location.len() + 1..]));
            manifests
                .extend(objects.filter_map(find_verdict).filter(|(_, verdict)| *verdict != retry));
        }
        for (manifest, verdict) in manifests {
            let (store, key) = (&self.leader.context.store, manifest.get_key(location));
            let file = store.get_if_present(&key, Priority::Maintenance).await?;
            let mut candidates = candidates.lock();
            for object in file.iter().flat_map(|file| list_manifest_objects(file)).chain([manifest])
            {
                candidates.keep_object(&object, verdict);
            }
        }
        Ok(())
    }
}

/// Whether an export, a registration or a deregistration wrote the manifest `file`.
pub(super) fn is_exported_manifest(file: &[u8]) -> bool {
    decode_manifest::<ManifestOrigin>(file).is_some_and(|origin| {
        origin.writer_feature_flags & layout::EXPORTED_MANIFEST_FLAG != 0
            || origin.writer_version.is_some_and(|writer| writer.library == layout::WRITER_LIBRARY)
    })
}

/// A file that is no manifest names nothing.
fn list_manifest_objects(file: &[u8]) -> Vec<StoredObject> {
    let mut objects = Vec::new();
    for fragment in decode_manifest::<ManifestFiles>(file).unwrap_or_default().fragments {
        let paths = fragment.files.iter().map(|file| format!("data/{}", file.path));
        objects.extend(paths.map(|path| StoredObject::from_relative_key(&path)));
        objects.extend(StoredObject::from_deletion_message(fragment.id, &fragment.deletion_file));
    }
    objects
}

/// A manifest file ends with the offset of its message, which follows its length there.
fn decode_manifest<T: Message + Default>(file: &[u8]) -> Option<T> {
    let (body, footer) = file.split_last_chunk::<16>()?;
    let offset = usize::try_from(u64::from_le_bytes(*footer.first_chunk()?)).ok()?;
    let (length, message) = body.get(offset..)?.split_first_chunk()?;
    T::decode(message.get(..u32::from_le_bytes(*length) as usize)?).ok()
}
