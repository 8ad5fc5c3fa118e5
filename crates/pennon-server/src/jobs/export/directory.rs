//! The manifests and tags that the bucket holds for a table.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use futures::future::try_join_all;
use pennon_core::{Result, Version, ensure, error};
use pennon_lance::{
    format_manifest_name, is_generated_manifest, is_read_only_manifest, list_manifest_files,
    parse_manifest_name,
};
use pennon_store::{ObjectInfo, Priority, Store};
use serde_json::{Map, Value};

use crate::{
    lance_files::{
        TAG_SUFFIX, TAGS_DIRECTORY, TagFile, VERSIONS_DIRECTORY, VIRTUAL_FILE_DIRECTORIES,
    },
    runtime::{MemoryBudget, MemoryClass, Reservation},
};

const VERSION_HINT_NAME: &str = "latest_version_hint.json";
/// The memory of a file's name in a set.
const KEY_BYTES: usize = 128;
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

pub(super) struct StoredKeys {
    keys: HashSet<String>,
    reservation: Reservation,
}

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
        self.manifests.clear();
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
        let object = self.manifests.get(&version);
        if let Some(kind) = object.and_then(|object| self.kinds.get(&(version, object.size_bytes)))
        {
            return Ok(Some(*kind));
        }
        Ok(self.read_manifest(version, |_| Ok(())).await?.map(|(kind, ())| kind))
    }

    /// The kind of the manifest of `version`, and the keys of its data and deletion files.
    pub(super) async fn read_file_keys(
        &mut self,
        version: Version,
    ) -> Result<Option<(ManifestKind, Vec<String>)>> {
        let location = self.location.clone();
        let list_keys = |file: &Bytes| {
            Ok(list_manifest_files(file)?.iter().map(|path| format!("{location}/{path}")).collect())
        };
        self.read_manifest(version, list_keys).await
    }

    async fn read_manifest<T>(
        &mut self,
        version: Version,
        parse_file: impl FnOnce(&Bytes) -> Result<T>,
    ) -> Result<Option<(ManifestKind, T)>> {
        let Some(ObjectInfo { key, size_bytes, .. }) = self.manifests.get(&version) else {
            return Ok(None);
        };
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
        Ok(Some((kind, parse_file(&file)?)))
    }

    /// The keys of the data and deletion files in the directory.
    pub(super) async fn list_file_keys(&self) -> Result<StoredKeys> {
        let mut stored_keys = StoredKeys {
            keys: HashSet::default(),
            reservation: self.memory.create_empty_reservation(MemoryClass::Request),
        };
        for directory in VIRTUAL_FILE_DIRECTORIES {
            let (prefix, mut start_after) = (format!("{}/{directory}", self.location), None);
            loop {
                let page =
                    self.store.list_page(&prefix, start_after.as_deref(), self.priority).await?;
                let Some(last_object) = page.last() else { break };
                start_after = Some(last_object.key.clone());
                let key_count = stored_keys.keys.len() + page.len();
                stored_keys.reservation.resize(key_count * (prefix.len() + KEY_BYTES)).await?;
                stored_keys.keys.extend(page.into_iter().map(|object| object.key));
            }
        }
        Ok(stored_keys)
    }

    /// Whether `version` has a writable manifest whose files are all in `stored_keys`.
    pub(super) async fn is_complete(
        &mut self,
        version: Version,
        stored_keys: &StoredKeys,
    ) -> Result<bool> {
        Ok(self.read_file_keys(version).await?.is_some_and(|(kind, keys)| {
            !kind.is_read_only && keys.iter().all(|key| stored_keys.keys.contains(key))
        }))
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

    /// The keys of the fences and the background exports. They follow the last foreign manifest.
    pub(super) async fn list_read_only_manifests(&mut self) -> Result<Vec<String>> {
        let mut keys = Vec::new();
        for version in self.list_versions_descending() {
            match self.read_kind(version).await? {
                Some(kind) if kind.is_read_only => keys.push(self.manifests[&version].key.clone()),
                Some(kind) if !kind.is_generated => break,
                _ => {}
            }
        }
        Ok(keys)
    }

    /// Lance's cleanup refuses a directory that has one, and Pennon's may have deleted its files.
    pub(super) async fn delete_read_only_manifests(&mut self) -> Result<()> {
        let keys = self.list_read_only_manifests().await?;
        self.store.delete_many(&keys, self.priority).await
    }

    pub(super) async fn delete_version_hint(&mut self) -> Result<()> {
        let keys = Vec::from_iter(self.version_hint_key.take());
        self.store.delete_many(&keys, self.priority).await
    }

    /// Keeps the other fields of an existing tag, and does not write one that is up to date.
    pub(super) async fn write_tag(
        &self,
        tag: &str,
        version: Version,
        is_new_manifest: bool,
    ) -> Result<()> {
        let key = self.format_tag_key(tag);
        let manifest_size = self.manifests.get(&version).map_or(0, |object| object.size_bytes);
        let file = self.store.get_if_present(&key, self.priority).await?;
        let mut fields: Map<_, _> =
            file.and_then(|file| serde_json::from_slice(&file).ok()).unwrap_or_default();
        let previous_version = fields.insert("version".into(), version.0.into());
        let previous_size = fields.insert("manifestSize".into(), manifest_size.into());
        if previous_version == Some(version.0.into())
            && (!is_new_manifest || previous_size == Some(manifest_size.into()))
        {
            return Ok(());
        }
        fields.insert("branch".into(), Value::Null);
        self.store.replace(&key, Value::Object(fields).to_string().into(), self.priority).await
    }

    pub(super) async fn delete_tags(&self, is_deleted: impl Fn(&String) -> bool) -> Result<()> {
        let names = self.list_tag_names().await?.into_iter().filter(is_deleted);
        let keys: Vec<_> = names.map(|name| self.format_tag_key(&name)).collect();
        self.store.delete_many(&keys, self.priority).await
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
