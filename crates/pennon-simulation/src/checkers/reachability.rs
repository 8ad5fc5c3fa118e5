//! A model of which objects must exist, for the lifecycle workload. It keeps every version whole,
//! and shares no logic with cleanup.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use bytes::Bytes;
use pennon_core::cleanup_guard::{format_guard_key, parse_guard_key};
use pennon_core::layout::get_object_key;
use pennon_core::{TableId, TableName, TableState, Version};

use super::reuse::AssignedNumbers;
use crate::environment::system::get_elapsed_ms;
use crate::history::HISTORY;

pub struct ModelVersion {
    pub state: TableState,
    pub replaced_at_ms: u64,
    pub expires_at_ms: u64,
}

impl ModelVersion {
    pub fn new_head(state: TableState) -> Self {
        Self { state, replaced_at_ms: u64::MAX, expires_at_ms: u64::MAX }
    }
}

/// A manifest that Pennon wrote into a table's directory.
pub struct ModelManifest {
    /// Its own key, and those of its copies of shared files.
    pub keys: Vec<String>,
    pub is_writable: bool,
}

pub struct ModelTable {
    pub id: TableId,
    /// The id before any restore.
    first_id: TableId,
    pub name: TableName,
    pub location: String,
    pub retention_ms: u64,
    pub is_retention_set: bool,
    pub versions: BTreeMap<Version, ModelVersion>,
    pub tags: BTreeMap<String, Version>,
    /// Each with the time at which it expires.
    pub leases: Vec<(Version, u64)>,
    pub exported_version: Option<Version>,
    /// The keys that the catalog has promised to keep until a later version is exported.
    pub protected_keys: BTreeMap<Version, Vec<String>>,
    pub manifests: BTreeMap<Version, ModelManifest>,
    /// The files that the table's manifests named at its registration.
    pub registered_keys: BTreeSet<String>,
    pub dropped_at_ms: Option<u64>,
    /// The time of the first recovery whose version the model does not include yet.
    pub pending_recovery_at_ms: Option<u64>,
    /// No recovery may lose this version.
    pub archived_version: Version,
    pub assigned_numbers: AssignedNumbers,
}

#[derive(Default)]
pub struct Model {
    pub tables: Vec<ModelTable>,
    /// Objects that Pennon must never delete.
    pub foreign_keys: BTreeSet<String>,
    /// Objects that Pennon may keep, as their table is deregistered or a restore has lost the
    /// record of who owns them.
    pub disowned_keys: BTreeSet<String>,
    /// The name of the file that each Lance `DeletionFile` message stands for.
    pub deletion_file_names: BTreeMap<Bytes, String>,
    /// When the last restore started.
    pub restored_at_ms: u64,
}

impl ModelTable {
    pub fn new(id: TableId, name: TableName, location: String, retention_s: u64) -> Self {
        let (versions, tags, leases, registered_keys, dropped_at_ms) = Default::default();
        Self {
            id,
            first_id: id,
            name,
            location,
            retention_ms: retention_s * 1000,
            is_retention_set: false,
            versions,
            tags,
            leases,
            exported_version: None,
            protected_keys: BTreeMap::new(),
            manifests: BTreeMap::new(),
            registered_keys,
            dropped_at_ms,
            pending_recovery_at_ms: None,
            archived_version: Version(0),
            assigned_numbers: AssignedNumbers::default(),
        }
    }

    pub fn get_head(&self) -> &TableState {
        &self.versions.last_key_value().expect("a table has a version").1.state
    }

    pub fn add_version(&mut self, state: TableState, committed_at_ms: u64) {
        if let Some(parent) = self.versions.values_mut().next_back() {
            (parent.replaced_at_ms, parent.expires_at_ms) =
                (committed_at_ms, committed_at_ms + self.retention_ms);
        }
        self.versions.insert(state.version, ModelVersion::new_head(state));
    }

    /// A longer retention does not bring expired versions back.
    pub fn set_retention(&mut self, retention_s: u64) {
        (self.retention_ms, self.is_retention_set) = (retention_s * 1000, true);
        for version in self.versions.values_mut() {
            let expires_at_ms = version.replaced_at_ms.saturating_add(self.retention_ms);
            let is_expired = version.expires_at_ms <= get_elapsed_ms();
            version.expires_at_ms =
                if is_expired { version.expires_at_ms.min(expires_at_ms) } else { expires_at_ms };
        }
    }

    pub fn record_export(&mut self, version: Version) {
        self.exported_version = Some(version);
        self.protected_keys = self.protected_keys.split_off(&version);
    }

    /// Whether the table is live or can be undropped at `time_ms`.
    pub fn is_kept(&self, time_ms: u64) -> bool {
        self.dropped_at_ms.is_none_or(|dropped_at_ms| time_ms < dropped_at_ms + self.retention_ms)
    }

    pub fn is_readable(&self, version: Version, time_ms: u64) -> bool {
        self.is_kept(time_ms)
            && (time_ms < self.versions[&version].expires_at_ms
                || self.tags.values().any(|tagged_version| *tagged_version == version)
                || self.leases.iter().any(|lease| lease.0 == version && time_ms < lease.1)
                || self.exported_version == Some(version)
                || self.protected_keys.contains_key(&version))
    }

    fn iter_readable_states(&self) -> impl Iterator<Item = &TableState> {
        let states = self.versions.values().map(|version| &version.state);
        states.filter(|state| self.is_readable(state.version, get_elapsed_ms()))
    }
}

/// The first byte of a `DeletionFile` message that is no valid protobuf.
pub const UNDECODABLE_PREFIX: u8 = 0x0f;

pub fn has_undecodable_file(state: &TableState) -> bool {
    let mut deletions = state.fragments.values().filter_map(|fragment| fragment.deletions.as_ref());
    deletions.any(|deletions| deletions.lance_metadata.first() == Some(&UNDECODABLE_PREFIX))
}

impl Model {
    pub fn list_keys(&self, location: &str, state: &TableState) -> Vec<String> {
        let mut keys: Vec<_> = state
            .indices
            .iter()
            .map(|index| format!("{location}/_indices/{}/index.idx", index.uuid))
            .collect();
        for fragment in state.fragments.values() {
            keys.extend(
                fragment.fragment.files.iter().map(|file| get_object_key(location, file).0),
            );
            let name = fragment
                .deletions
                .as_ref()
                .and_then(|deletions| self.deletion_file_names.get(&deletions.lance_metadata));
            keys.extend(name.map(|name| format!("{location}/_deletions/{name}")));
        }
        keys
    }

    /// The files of a version, and its manifest in the bucket with that manifest's copies.
    fn list_version_keys(&self, table: &ModelTable, version: Version) -> Vec<String> {
        let mut keys = self.list_keys(&table.location, &table.versions[&version].state);
        keys.extend(table.manifests.get(&version).into_iter().flat_map(|it| it.keys.clone()));
        keys
    }

    /// `versions` must stay whole for ever, without shared objects. The rest of the directory,
    /// `stored_keys`, is no longer Pennon's to delete.
    pub fn record_deregistration(
        &mut self,
        table_index: usize,
        versions: &BTreeSet<Version>,
        stored_keys: Vec<String>,
    ) {
        let table = &self.tables[table_index];
        let keys = versions.iter().flat_map(|version| self.list_version_keys(table, *version));
        let keys: Vec<_> = keys.filter(|key| key.starts_with(&table.location)).collect();
        self.foreign_keys.extend(keys);
        self.disowned_keys.extend(stored_keys);
        // No undrop brings it back.
        let table = &mut self.tables[table_index];
        (table.dropped_at_ms, table.retention_ms) = (Some(0), 0);
    }

    /// Each key with the reason for which it is needed now.
    fn list_required_keys(&self) -> BTreeMap<String, String> {
        let mut keys: BTreeMap<_, _> =
            self.foreign_keys.iter().map(|key| (key.clone(), "it is foreign".into())).collect();
        for table in &self.tables {
            let mut add_keys = |added_keys: Vec<String>, reason: &str| {
                keys.extend(
                    added_keys
                        .into_iter()
                        .map(|key| (key, format!("{reason} of table {}", table.name))),
                );
            };
            for state in table.iter_readable_states() {
                let keys = self.list_version_keys(table, state.version);
                add_keys(keys, &format!("it is in version {}", state.version));
            }
            if table.is_kept(get_elapsed_ms()) {
                let keys = table.protected_keys.values().flatten();
                add_keys(keys.cloned().collect(), "it is in an export");
            }
            if !table.is_retention_set {
                add_keys(
                    table.registered_keys.iter().cloned().collect(),
                    "it precedes the registration",
                );
            }
        }
        keys
    }

    pub fn check_nothing_is_lost(&self) -> Result<()> {
        let deletions = list_deletions();
        for (key, reason) in self.list_required_keys() {
            if let Some(time_ms) = deletions.get(&key) {
                anyhow::bail!(
                    "data loss: {key} was deleted at {time_ms} ms, and at {} ms {reason}",
                    get_elapsed_ms()
                );
            }
        }
        Ok(())
    }

    /// `stored_keys` are the data of the bucket, long after the last operation.
    pub fn check_nothing_has_leaked(&self, stored_keys: &[String]) -> Result<()> {
        let required_keys = self.list_required_keys();
        // A deletion file that cannot be decoded may be any one of its table.
        let is_ambiguous = |key: &String| {
            let tables = self
                .tables
                .iter()
                .filter(|table| key.starts_with(&format!("{}/_deletions/", table.location)));
            tables.flat_map(ModelTable::iter_readable_states).any(has_undecodable_file)
        };
        let is_needed_guard = |key: &String| {
            let mut tables = self.tables.iter().filter(|table| table.is_kept(get_elapsed_ms()));
            // A restored table keeps the guard of its earlier id.
            tables.any(|table| {
                parse_guard_key(&table.location, key).is_some_and(|id| {
                    (table.first_id..=table.id).contains(&id)
                        && *key == format_guard_key(&table.location, id)
                })
            })
        };
        let leaked_keys: Vec<_> = stored_keys
            .iter()
            .filter(|key| {
                !required_keys.contains_key(*key)
                    && !self.disowned_keys.contains(*key)
                    && !is_ambiguous(key)
                    && !is_needed_guard(key)
            })
            .collect();
        ensure!(leaked_keys.is_empty(), "leak: nothing needs {leaked_keys:?}");
        Ok(())
    }
}

/// Each deleted key, with the time of its last deletion. Writing a key again does not make it safe,
/// since an earlier attempt at the deletion may still take effect.
pub fn list_deletions() -> BTreeMap<String, u64> {
    let history = HISTORY.lock();
    let deletions = history.store_writes.iter().filter(|write| write.is_deletion);
    deletions.map(|write| (write.key.clone(), write.time_ms)).collect()
}
