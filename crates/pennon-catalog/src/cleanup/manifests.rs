//! What cleanup reads in the manifests of a table's directory.
//!
//! A manifest has a fixed key, and a deletion of that key may take effect late. A deregistration
//! writes the manifest of any tagged version, so cleanup deletes one only when its version has
//! expired and can never be tagged. Until then it keeps the files that the manifest names too.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use parking_lot::Mutex;
use pennon_core::{
    Result, Version, layout,
    manifest_fence::{decode_manifest, find_section, is_generated_manifest},
};
use pennon_store::Priority;
use prost::Message;

use super::{Cleaner, deletion::list_keys, reachability::Candidates};
use crate::state::{Deferral, StoredObject, Verdict};

#[derive(Message)]
struct ManifestFlags {
    #[prost(uint64, tag = "10")]
    writer_feature_flags: u64,
}

/// The fields of Lance's `Manifest` message that name files.
#[derive(Message)]
struct ManifestFiles {
    #[prost(message, repeated, tag = "2")]
    fragments: Vec<FragmentFiles>,
    #[prost(uint64, optional, tag = "6")]
    index_section: Option<u64>,
}

#[derive(Message)]
struct IndexSection {
    #[prost(message, repeated, tag = "1")]
    indices: Vec<IndexMetadata>,
}

#[derive(Message)]
struct IndexMetadata {
    #[prost(message, optional, tag = "1")]
    uuid: Option<IndexUuid>,
}

#[derive(Message)]
struct IndexUuid {
    #[prost(bytes = "bytes", tag = "1")]
    uuid: Bytes,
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
        if !may_be_in_manifest(candidates) {
            return Ok(());
        }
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
            objects
                .iter()
                .filter(|object| object.is_manifest())
                .cloned()
                .filter_map(find_verdict)
                .collect()
        };
        // An export's files become candidates no earlier than the expiry of its version.
        if pinned_versions.first().is_some_and(|version| *version < oldest_version) {
            let objects = self.list_version_objects(location).await?.into_iter();
            manifests
                .extend(objects.filter_map(find_verdict).filter(|(_, verdict)| *verdict != retry));
        }
        for (manifest, verdict) in manifests {
            self.keep_manifest(candidates, location, manifest, verdict).await?;
        }
        Ok(())
    }

    /// A restore loses the record of the export, which must stay readable until the next one.
    pub(super) async fn keep_newest_manifest(
        &self,
        candidates: &Mutex<Candidates>,
        location: &str,
        verdict: Verdict,
    ) -> Result<()> {
        if !may_be_in_manifest(candidates) {
            return Ok(());
        }
        let objects = self.list_version_objects(location).await?.into_iter();
        match objects.filter_map(|object| Some((object.get_manifest_version()?, object))).max() {
            Some((_, manifest)) => {
                self.keep_manifest(candidates, location, manifest, verdict).await
            }
            None => Ok(()),
        }
    }

    async fn list_version_objects(&self, location: &str) -> Result<Vec<StoredObject>> {
        let keys = list_keys(self.leader, &format!("{location}/_versions/")).await?;
        Ok(keys
            .iter()
            .map(|key| StoredObject::from_relative_key(&key[location.len() + 1..]))
            .collect())
    }

    async fn keep_manifest(
        &self,
        candidates: &Mutex<Candidates>,
        location: &str,
        manifest: StoredObject,
        verdict: Verdict,
    ) -> Result<()> {
        let (store, key) = (&self.leader.context.store, manifest.get_key(location));
        let file = store.get_if_present(&key, Priority::Maintenance).await?;
        let mut candidates = candidates.lock();
        for object in file.iter().flat_map(|file| list_manifest_objects(file)).chain([manifest]) {
            candidates.keep_object(&object, verdict);
        }
        Ok(())
    }
}

/// A manifest in the directory names no shared object.
fn may_be_in_manifest(candidates: &Mutex<Candidates>) -> bool {
    candidates.lock().remaining.last().is_some_and(|object| object.get_shared_id().is_none())
}

/// Whether an export, a registration or a deregistration wrote the manifest `file`.
pub(super) fn is_exported_manifest(file: &[u8]) -> bool {
    is_generated_manifest(file)
        || decode_manifest::<ManifestFlags>(file)
            .is_some_and(|flags| flags.writer_feature_flags & layout::EXPORTED_MANIFEST_FLAG != 0)
}

/// A file that is no manifest names nothing.
fn list_manifest_objects(file: &[u8]) -> Vec<StoredObject> {
    let mut objects = Vec::new();
    let ManifestFiles { fragments, index_section } = decode_manifest(file).unwrap_or_default();
    let section = index_section.and_then(|offset| find_section(file, offset));
    for index in IndexSection::decode(section.unwrap_or_default()).unwrap_or_default().indices {
        let uuid = index.uuid.and_then(|message| uuid::Uuid::from_slice(&message.uuid).ok());
        objects
            .extend(uuid.map(|uuid| StoredObject::from_relative_key(&format!("_indices/{uuid}/"))));
    }
    for fragment in fragments {
        let paths = fragment.files.iter().map(|file| format!("data/{}", file.path));
        objects.extend(paths.map(|path| StoredObject::from_relative_key(&path)));
        objects.extend(StoredObject::from_deletion_message(fragment.id, &fragment.deletion_file));
    }
    objects
}
