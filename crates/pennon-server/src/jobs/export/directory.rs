//! The manifests and tags that the bucket holds for a table.

use std::{cmp::Ordering, collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use futures::future::try_join_all;
use pennon_core::{
    Result, TableState, Version,
    cleanup_guard::parse_guard_key,
    ensure, error,
    manifest_fence::{has_fence, is_generated_manifest, read_timestamp_ms},
};
use pennon_lance::{
    build_registered_transaction_id, format_manifest_name, is_read_only_manifest,
    list_manifest_files, parse_manifest_name,
};
use pennon_store::{ObjectInfo, Priority, Store};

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
    /// A read-only manifest of an earlier release has none.
    pub has_fence: bool,
    pub timestamp_ms: Option<u64>,
}

impl ManifestKind {
    pub fn from_file(file: &Bytes) -> Self {
        Self {
            is_generated: is_generated_manifest(file),
            is_read_only: is_read_only_manifest(file),
            has_fence: has_fence(file),
            timestamp_ms: read_timestamp_ms(file),
        }
    }

    /// Whether Pennon wrote it for another commit with the version number of `state`, such as the
    /// fence of a registration that failed.
    pub fn is_stale(&self, state: &TableState) -> bool {
        self.is_generated
            && self.timestamp_ms != Some(state.timestamp_ms)
            && state.transaction_id != build_registered_transaction_id(state.version)
    }
}

/// The kinds of manifests that have been read, by version and size. A deregistration replaces a
/// read-only manifest by a shorter one.
pub(super) type ManifestKinds = HashMap<(Version, u64), ManifestKind>;

pub struct StoredKeys {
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
    pub fn new_empty(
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
        format!("{}{tag}{TAG_SUFFIX}", self.format_tag_prefix())
    }

    pub(super) fn format_tag_prefix(&self) -> String {
        format!("{}/{TAGS_DIRECTORY}", self.location)
    }

    /// Omits from the listing the manifests that earlier exports have checked for a fork. A direct
    /// commit follows the newest manifest that its writer saw.
    pub(super) fn omit_checked_manifests(&mut self, exported_version: Version) {
        const RECHECKED_MANIFEST_COUNT: usize = 4;
        let versions = self.manifests.range(..=exported_version).map(|(version, _)| *version);
        if let Some(first_version) = versions.rev().nth(RECHECKED_MANIFEST_COUNT - 1) {
            self.manifests = self.manifests.split_off(&first_version);
        }
    }

    /// Adopts the `kinds` of an earlier listing.
    pub(super) fn set_kinds(&mut self, kinds: ManifestKinds) {
        self.kinds.extend(kinds);
        self.kinds.retain(|(version, _), _| self.manifests.contains_key(version));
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
        let kind = ManifestKind::from_file(&file);
        self.kinds.insert((version, *size_bytes), kind);
        Ok(Some((kind, parse_file(&file)?)))
    }

    /// The keys of the data and deletion files in the directory.
    pub async fn list_file_keys(&self) -> Result<StoredKeys> {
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

    /// The key of a data or deletion file of `version` that is not in `stored_keys`.
    pub async fn find_missing_file(
        &mut self,
        version: Version,
        stored_keys: &StoredKeys,
    ) -> Result<Option<String>> {
        let mut keys = self.read_file_keys(version).await?.into_iter().flat_map(|(_, keys)| keys);
        Ok(keys.find(|key| !stored_keys.keys.contains(key)))
    }

    /// The kind of the manifest of `version`, if all its files are in `stored_keys`.
    pub(super) async fn find_complete_manifest(
        &mut self,
        version: Version,
        stored_keys: &StoredKeys,
    ) -> Result<Option<ManifestKind>> {
        let Some((kind, keys)) = self.read_file_keys(version).await? else { return Ok(None) };
        Ok(keys.iter().all(|key| stored_keys.keys.contains(key)).then_some(kind))
    }

    /// Whether `version` has a writable manifest whose files are all in `stored_keys`.
    pub(super) async fn is_complete(
        &mut self,
        version: Version,
        stored_keys: &StoredKeys,
    ) -> Result<bool> {
        let kind = self.find_complete_manifest(version, stored_keys).await?;
        Ok(kind.is_some_and(|kind| !kind.is_read_only))
    }

    /// Whether the bucket holds `version` as a Lance client or a deregistration wrote it.
    pub(super) async fn is_writable(&mut self, version: Version) -> Result<bool> {
        Ok(self.read_kind(version).await?.is_some_and(|kind| !kind.is_read_only))
    }

    /// Stores what `update` makes of the listed manifest of `version`, if it returns anything.
    pub(super) async fn update_manifest(
        &mut self,
        version: Version,
        update: impl Fn(Bytes) -> Option<Bytes>,
    ) -> Result<()> {
        let Some(ObjectInfo { key, size_bytes, .. }) = self.manifests.get(&version) else {
            return Ok(());
        };
        let _reservation =
            self.memory.reserve(MemoryClass::Request, 2 * *size_bytes as usize).await?;
        self.request_count += 2;
        self.store.update_object(key, self.priority, |file| update(file?)).await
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

    /// The versions of the fences and the background exports. They follow the last foreign manifest.
    pub(super) async fn list_read_only_manifests(&mut self) -> Result<Vec<Version>> {
        let mut versions = Vec::new();
        for version in self.list_versions_descending() {
            match self.read_kind(version).await? {
                Some(kind) if kind.is_read_only => versions.push(version),
                Some(kind) if !kind.is_generated => break,
                _ => {}
            }
        }
        Ok(versions)
    }

    /// Lance's cleanup refuses a directory that has one, and Pennon's may have deleted its files.
    /// Keeps that of `head_version`.
    pub(super) async fn delete_read_only_manifests(&mut self, head_version: Version) -> Result<()> {
        let mut keys = Vec::new();
        for version in self.list_read_only_manifests().await? {
            let key = self.manifests[&version].key.clone();
            match version.cmp(&head_version) {
                Ordering::Less => keys.push(key),
                Ordering::Equal => {}
                // The fence of a failed registration. Lance will reuse its key.
                Ordering::Greater => {
                    self.store
                        .delete_if_matching(
                            &self.location,
                            &key,
                            self.priority,
                            is_read_only_manifest,
                        )
                        .await?
                }
            }
        }
        self.store.delete_many(&keys, self.priority).await
    }

    pub(super) async fn delete_version_hint(&mut self) -> Result<()> {
        let keys = Vec::from_iter(self.version_hint_key.take());
        self.store.delete_many(&keys, self.priority).await
    }

    pub(super) fn list_versions_descending(&self) -> Vec<Version> {
        self.manifests.keys().rev().copied().collect()
    }

    pub(super) async fn list_tag_names(&self) -> Result<Vec<String>> {
        let prefix = self.format_tag_prefix();
        let objects = self.store.list(&prefix, self.priority).await?;
        let names =
            objects.iter().filter_map(|object| object.key[prefix.len()..].strip_suffix(TAG_SUFFIX));
        Ok(names.map(String::from).collect())
    }

    /// Refuses a table with branches, which share files that cleanup would not know to keep.
    pub async fn read_tags(&self) -> Result<BTreeMap<String, Version>> {
        let prefix = format!("{}/{BRANCHES_DIRECTORY}", self.location);
        let branch_files = self.store.list_page(&prefix, None, self.priority).await?;
        ensure!(
            branch_files.iter().all(|file| parse_guard_key(&self.location, &file.key).is_some()),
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
