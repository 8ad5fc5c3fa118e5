//! The manifests and tags that the bucket holds for a table.

use std::{collections::BTreeMap, sync::Arc};

use foldhash::HashMap;
use futures::future::try_join_all;
use pennon_core::{Result, Version, ensure, error};
use pennon_lance::{
    format_manifest_name, is_generated_manifest, is_read_only_manifest, parse_manifest_name,
};
use pennon_store::{ObjectInfo, Priority, Store};

use crate::{
    lance_files::{TAG_SUFFIX, TAGS_DIRECTORY, TagFile, VERSIONS_DIRECTORY},
    runtime::{MemoryBudget, MemoryClass},
};

const VERSION_HINT_NAME: &str = "latest_version_hint.json";
const BRANCHES_DIRECTORY: &str = "_refs/branches/";

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct ManifestKind {
    /// Whether Pennon wrote it from a version of the catalog.
    pub is_generated: bool,
    pub is_read_only: bool,
}

/// The kinds of manifests that have been read, by version and size. A deregistration replaces a
/// read-only manifest by a shorter one.
pub(super) type ManifestKinds = HashMap<(Version, u64), ManifestKind>;

pub struct Directory {
    pub(super) store: Arc<Store>,
    pub(super) memory: Arc<MemoryBudget>,
    pub(super) location: String,
    pub(super) priority: Priority,
    pub manifests: BTreeMap<Version, ObjectInfo>,
    /// Lance probes upward from its version hint, and would stop at the first gap.
    pub(super) version_hint_key: Option<String>,
    pub(super) kinds: ManifestKinds,
    /// The store requests that have been made for this directory.
    pub(super) request_count: usize,
}

impl Directory {
    /// The directory of a new table, which needs no listing: a manifest is put only if it is absent.
    pub(super) fn new_empty(
        store: &Arc<Store>,
        memory: &Arc<MemoryBudget>,
        location: &str,
        priority: Priority,
    ) -> Self {
        Self {
            store: store.clone(),
            memory: memory.clone(),
            location: location.to_owned(),
            priority,
            manifests: BTreeMap::new(),
            version_hint_key: None,
            kinds: ManifestKinds::default(),
            request_count: 0,
        }
    }

    pub async fn list(
        store: &Arc<Store>,
        memory: &Arc<MemoryBudget>,
        location: &str,
        priority: Priority,
    ) -> Result<Self> {
        let mut directory = Self::new_empty(store, memory, location, priority);
        directory.read_listing().await.map(|()| directory)
    }

    pub(super) async fn read_listing(&mut self) -> Result<()> {
        let prefix = format!("{}/{VERSIONS_DIRECTORY}", self.location);
        self.request_count += 1;
        for object in self.store.list(&prefix, self.priority).await? {
            let name = &object.key[prefix.len()..];
            if let Some(version) = parse_manifest_name(name).filter(|it| *it >= Version::FIRST) {
                self.manifests.insert(version, object);
            } else if name == VERSION_HINT_NAME {
                self.version_hint_key = Some(object.key);
            }
        }
        Ok(())
    }

    pub fn get_newest_version(&self) -> Option<Version> {
        self.manifests.last_key_value().map(|(version, _)| *version)
    }

    /// Lance refuses a directory that mixes its two naming schemes.
    pub fn format_manifest_key(&self, version: Version) -> String {
        let has_v1_names = (self.manifests.iter())
            .any(|(version, object)| !object.key.ends_with(&format_manifest_name(*version)));
        let name = if has_v1_names {
            format!("{version}.manifest")
        } else {
            format_manifest_name(version)
        };
        format!("{}/{VERSIONS_DIRECTORY}{name}", self.location)
    }

    pub(super) fn format_tag_key(&self, tag: &str) -> String {
        format!("{}/{TAGS_DIRECTORY}{tag}{TAG_SUFFIX}", self.location)
    }

    /// Adopts the `kinds` of an earlier listing.
    pub(super) fn set_kinds(&mut self, mut kinds: ManifestKinds) {
        kinds.retain(|(version, _), _| self.manifests.contains_key(version));
        self.kinds = kinds;
    }

    /// `None` if the bucket has no manifest of `version`. Cleanup may just have deleted it.
    pub(super) async fn read_kind(&mut self, version: Version) -> Result<Option<ManifestKind>> {
        let Some(ObjectInfo { key, size_bytes, .. }) = self.manifests.get(&version) else {
            return Ok(None);
        };
        if let Some(kind) = self.kinds.get(&(version, *size_bytes)) {
            return Ok(Some(*kind));
        }
        let decoded_bytes = *size_bytes as usize * pennon_lance::DECODED_MANIFEST_FACTOR;
        let _reservation = self.memory.reserve(MemoryClass::Request, decoded_bytes).await?;
        self.request_count += 1;
        let Some(file) = self.store.get_if_present(key, self.priority).await? else {
            return Ok(None);
        };
        let (is_generated, is_read_only) =
            (is_generated_manifest(&file), is_read_only_manifest(&file));
        let kind = ManifestKind { is_generated, is_read_only };
        self.kinds.insert((version, *size_bytes), kind);
        Ok(Some(kind))
    }

    /// Whether the bucket holds `version` as a Lance client or a deregistration wrote it.
    pub(super) async fn is_writable(&mut self, version: Version) -> Result<bool> {
        Ok(self.read_kind(version).await?.is_some_and(|kind| !kind.is_read_only))
    }

    /// The newest version whose manifest Pennon did not generate. Unless the table was registered
    /// with that version, a writer has committed it straight to the bucket.
    pub(super) async fn find_foreign_version(&mut self) -> Result<Option<Version>> {
        for version in self.list_versions_descending() {
            if self.read_kind(version).await?.is_some_and(|kind| !kind.is_generated) {
                return Ok(Some(version));
            }
        }
        Ok(None)
    }

    pub(super) fn list_versions_descending(&self) -> Vec<Version> {
        self.manifests.keys().rev().copied().collect()
    }

    pub(super) async fn list_tag_names(&self) -> Result<Vec<String>> {
        let prefix = format!("{}/{TAGS_DIRECTORY}", self.location);
        let objects = self.store.list(&prefix, self.priority).await?;
        let names =
            objects.iter().filter_map(|object| object.key[prefix.len()..].strip_suffix(TAG_SUFFIX));
        Ok(names.map(String::from).collect())
    }

    /// Refuses a table with branches, which share files that cleanup would not know to keep.
    pub async fn read_tags(&self) -> Result<BTreeMap<String, Version>> {
        let prefix = format!("{}/{BRANCHES_DIRECTORY}", self.location);
        ensure!(
            self.store.list_page(&prefix, None, self.priority).await?.is_empty(),
            Unsupported,
            "the table has branches, which are not supported"
        );
        let read_tag = async |name: String| {
            let file = self.store.get(&self.format_tag_key(&name), self.priority).await?;
            let TagFile { version, .. } = serde_json::from_slice(&file).map_err(|cause| {
                error!(InvalidInput, "the file of tag {name:?} is malformed: {cause}")
            })?;
            Result::Ok((name, version))
        };
        let reads: Vec<_> = self.list_tag_names().await?.into_iter().map(&read_tag).collect();
        Ok(try_join_all(reads).await?.into_iter().collect())
    }
}
