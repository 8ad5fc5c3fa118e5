//! Everything that the catalog keeps for one table besides its [`TableInfo`].

use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use pennon_core::{
    Delta, FileLocation, FragmentId, LeaseId, Operation, RENUMBERING_FRAGMENT_ID, Result,
    TableHistory, TableId, TableInfo, TableState, Version,
};
use pennon_proto::catalog::{LeaseKind, OperationKind, TableStatus, VersionInfo};
use serde::{Deserialize, Serialize};

use super::{
    Floors, StoredObject, TableArchive,
    garbage::{Deferral, Garbage, TouchedObjects},
    removal::LateRequests,
};

/// An idle table keeps the delta of its head, which its manifest needs, if it lists no more rows.
const MAX_KEPT_DELTA_ROW_COUNT: usize = 1024;
/// A bulk load shortens the conflict window of its table to this many bytes of keys and rows.
pub(crate) const MAX_LARGE_DELTA_BYTES: usize = 512 << 20;

/// A version is retained while it is the head or was replaced at or after the horizon.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Retention {
    duration_ms: u64,
    /// Keeps a longer retention from bringing expired versions back.
    min_horizon_ms: u64,
    /// When the user last set the duration, or 0.
    changed_at_ms: u64,
    /// The time of the registration, or 0. Imported versions count as replaced no earlier than this.
    started_at_ms: u64,
    /// The time of the newest manifest at the registration, by the store's clock.
    pub(super) manifest_time_ms: u64,
    /// The version that the registration wrote as its fence, or 0.
    pub fence_version: Version,
    /// When a higher default last extended the duration, or 0.
    extended_at_ms: u64,
    /// Whether the table was created with the default. Format version 3 did not record it.
    pub(super) is_inherited: Option<bool>,
    /// The highest timestamp in the names of the registered files. Another cluster's time may be ahead.
    pub(super) max_registered_name_ms: u64,
    /// The first version that the last purge has kept.
    #[serde(default)]
    pub purged_version: Version,
    /// No earlier version is retained unless it is pinned. It is at least `purged_version`.
    #[serde(default)]
    pub first_version: Version,
}

impl Retention {
    pub fn new(retention_s: u64, started_at_ms: u64) -> Self {
        let duration_ms = retention_s.saturating_mul(1000);
        Self {
            duration_ms,
            min_horizon_ms: 0,
            changed_at_ms: 0,
            started_at_ms,
            manifest_time_ms: 0,
            fence_version: Version(0),
            extended_at_ms: 0,
            is_inherited: Some(true),
            max_registered_name_ms: 0,
            purged_version: Version(0),
            first_version: Version(0),
        }
    }

    pub fn is_registered(&self) -> bool {
        self.started_at_ms > 0
    }

    /// Whether an object with this modification time may have existed before the registration.
    pub fn precedes_registration(&self, modified_at_ms: u64) -> bool {
        self.is_registered() && modified_at_ms <= self.started_at_ms.max(self.manifest_time_ms)
    }

    /// After a copy of the bucket, an object with any modification time may precede the registration.
    pub fn distrust_modification_times(&mut self) {
        self.manifest_time_ms = u64::MAX;
    }

    pub fn is_fence_or_later(&self, manifest: &StoredObject) -> bool {
        self.fence_version >= Version::FIRST
            && manifest.get_manifest_version() >= Some(self.fence_version)
    }

    /// Whether the name of `object` shows that Pennon wrote it after the registration.
    pub fn is_later_upload(&self, object: &StoredObject) -> bool {
        let max_registered_ms = self.started_at_ms.max(self.max_registered_name_ms);
        matches!(object, StoredObject::Standalone(id) if id.get_timestamp_ms() > max_registered_ms)
    }

    /// The files that a table was registered with stay until the user has set its retention, or purged it.
    pub fn protects_registered_files(&self) -> bool {
        self.is_registered() && self.changed_at_ms == 0 && self.purged_version < Version::FIRST
    }

    pub fn get_duration_ms(&self) -> u64 {
        self.duration_ms
    }

    /// The horizon at `time_ms`, or a lower bound of it if the retention has changed since.
    pub fn get_horizon_ms(&self, time_ms: u64) -> u64 {
        let horizon_ms = self.min_horizon_ms.max(time_ms.saturating_sub(self.duration_ms));
        if time_ms < self.changed_at_ms.max(self.extended_at_ms) || horizon_ms <= self.started_at_ms
        {
            0
        } else {
            horizon_ms
        }
    }

    /// Whether the user has chosen no duration. Without a record of that, the duration must be one
    /// of `known_defaults_s`.
    pub(super) fn follows_default(&self, known_defaults_s: &[u64]) -> bool {
        let is_default = known_defaults_s.contains(&(self.duration_ms / 1000));
        self.changed_at_ms == 0 && self.is_inherited.unwrap_or(is_default)
    }

    /// As [`Self::set_duration`], but it does not count as the user's choice.
    pub(super) fn extend_duration(&mut self, retention_s: u64, clock_ms: u64) {
        let changed_at_ms = self.changed_at_ms;
        self.set_duration(retention_s, clock_ms);
        (self.changed_at_ms, self.extended_at_ms) = (changed_at_ms, clock_ms);
    }

    pub(super) fn give_up_versions(&mut self, first_version: Version, purged_version: Version) {
        if purged_version > self.purged_version {
            (self.first_version, self.purged_version) = (first_version, purged_version);
        }
    }

    pub fn set_duration(&mut self, retention_s: u64, clock_ms: u64) {
        self.min_horizon_ms = self.get_horizon_ms(clock_ms);
        self.duration_ms = retention_s.saturating_mul(1000);
        self.changed_at_ms = clock_ms;
    }
}

/// Keeps the files and the archived state of a version that a tag, a lease or the export names,
/// and for the cleanup delay afterwards.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Pin {
    pub info: VersionInfo,
    /// The version holds no fragment with this id or a higher one.
    pub next_fragment_id: FragmentId,
    unnamed_since_ms: Option<u64>,
}

impl Pin {
    pub fn from_delta(delta: &Delta) -> Self {
        let next_fragment_id = delta.change.next_fragment_id;
        Self { info: delta.into(), next_fragment_id, unnamed_since_ms: None }
    }

    /// For the oldest version of a registered table, which has no delta.
    pub fn from_state(state: &TableState) -> Self {
        let TableState { version, transaction_id, timestamp_ms, next_fragment_id, .. } = *state;
        let info =
            VersionInfo { version, transaction_id, timestamp_ms, operation: OperationKind::Lance };
        Self { info, next_fragment_id, unnamed_since_ms: None }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Lease {
    pub kind: LeaseKind,
    pub expires_at_ms: u64,
    pub acquired_at_ms: u64,
    /// The key that acquired it. `None` for the root key or a node.
    pub api_key_hash: Option<pennon_core::ApiKeyHash>,
    /// Whether a purge may end it.
    #[serde(default)]
    pub is_revocable: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Export {
    pub version: Version,
    pub objects: Arc<[StoredObject]>,
}

/// How a table that is not registered gets its first version. See [`crate::archive_lead`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum TableOrigin {
    /// It has its name first, so an archive object may list it with no version.
    #[default]
    Declaration,
    /// It has a version before it has its name.
    Staging,
    /// A recovery has found it with no version, and may have lost a version 1.
    RestoredDeclaration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TableRecord {
    /// The conflict window, and every version that is not archived.
    pub history: TableHistory,
    /// The size of the data files of the head.
    pub size_bytes: u64,
    pub retention: Retention,
    /// Cleanup never deletes an unreferenced object that is older.
    pub added_at_ms: u64,
    pub archive: TableArchive,
    pub garbage: Garbage,
    /// A map allocates 16 entries at once.
    pub pins: OrdMap<Version, Arc<Pin>>,
    /// The tagged versions from before a registered table's history, until they are archived.
    #[serde(with = "pennon_core::state_diffs::by_version")]
    pub unarchived_excerpts: OrdMap<Version, TableState>,
    pub export: Option<Export>,
    pub(super) leases: OrdMap<LeaseId, Lease>,
    /// The longest time from the epoch of a shared object to a native write that added it. `None`
    /// if the table has commits of format version 1.
    pub max_shared_lag_ms: Option<u64>,
    /// The tag files that the bucket may hold without being a fork, also once the catalog's tags
    /// have changed.
    pub bucket_tags: OrdSet<(String, Version)>,
    /// Whether the record of the registered tags is complete: `bucket_tags` includes them, and each
    /// deleted file has a backup. It is not after the restore of an archive before format version 5,
    /// or a failed deregistration under format version 3.
    pub has_registered_bucket_tags: bool,
    /// The sorted objects that are protected for each version and not yet part of `export`.
    pub protected_objects: OrdMap<Version, Arc<[StoredObject]>>,
    pub(super) late_requests: LateRequests,
    /// The pin of the newest truncated delta, so that a lease on an idle table needs no archive.
    truncated_pin: Option<Pin>,
    /// The tags that the table was registered with.
    pub registered_tags: OrdMap<String, Version>,
    /// Set by a restore. The key of a tag's backup holds this id or a later one.
    pub(super) first_table_id: Option<TableId>,
    #[serde(default)]
    pub origin: TableOrigin,
    #[serde(default)]
    pub purge: Option<Box<super::purges::PurgeRecord>>,
}

impl TableRecord {
    pub fn new(state: TableState, retention: Retention, added_at_ms: u64) -> Self {
        Self {
            size_bytes: state.fragments.values().map(|state| state.fragment.get_size_bytes()).sum(),
            history: TableHistory::new(state),
            retention,
            added_at_ms,
            archive: TableArchive::default(),
            garbage: Garbage::default(),
            pins: OrdMap::new(),
            unarchived_excerpts: OrdMap::new(),
            export: None,
            leases: OrdMap::new(),
            max_shared_lag_ms: Some(0),
            bucket_tags: OrdSet::new(),
            has_registered_bucket_tags: false,
            registered_tags: OrdMap::new(),
            protected_objects: OrdMap::new(),
            late_requests: LateRequests::None,
            truncated_pin: None,
            first_table_id: None,
            origin: TableOrigin::default(),
            purge: None,
        }
    }

    pub fn get_version(&self) -> Version {
        self.history.get_head().version
    }

    pub fn get_status(&self) -> TableStatus {
        TableStatus {
            version: self.get_version(),
            archived_version: self.archive.get_last_version(),
            exported_version: self.export.as_ref().map(|export| export.version),
            fragment_count: self.history.get_head().fragments.len() as u64,
            size_bytes: self.size_bytes,
            garbage_file_count: self.garbage.count_entries(),
            purge_floor_version: self.get_purge_start_version().max(self.retention.purged_version),
        }
    }

    /// Whether a tag, a reader lease or the export names `version`.
    pub fn is_named(&self, info: &TableInfo, version: Version) -> bool {
        self.export.as_ref().is_some_and(|export| export.version == version)
            || self.protected_objects.contains_key(&version)
            || info.tags.values().any(|tagged_version| *tagged_version == version)
            || self.leases.values().any(|lease| lease.kind == LeaseKind::Reader(version))
    }

    /// The versions that a tag, a reader lease or the export names, with repeats.
    pub fn iter_named_versions(&self, info: &TableInfo) -> impl Iterator<Item = Version> {
        let leased_versions = self.leases.values().filter_map(|lease| match lease.kind {
            LeaseKind::Reader(version) => Some(version),
            LeaseKind::Compaction | LeaseKind::Deregistration => None,
        });
        let exported_version = self.export.as_ref().map(|export| export.version);
        let exported_versions = self.protected_objects.keys().copied().chain(exported_version);
        info.tags.values().copied().chain(leased_versions).chain(exported_versions)
    }

    /// Whether a lease suspends compaction.
    pub(super) fn has_compaction_lease(&self) -> bool {
        self.leases.values().any(|lease| !matches!(lease.kind, LeaseKind::Reader(_)))
    }

    /// Fails, and changes nothing, unless the head is the parent of `delta`.
    pub(super) fn apply_delta(&mut self, delta: Arc<Delta>, is_version_1: bool) -> Result<()> {
        let touched_objects = TouchedObjects::capture(self.history.get_head(), &delta);
        self.history.apply_delta(delta.clone())?;
        self.purge.iter_mut().for_each(|record| record.record_delta(&delta));
        let size_change = self.garbage.record_delta(
            touched_objects,
            self.history.get_head(),
            &delta,
            is_version_1,
        );
        self.size_bytes = self.size_bytes.saturating_add_signed(size_change);
        if let Some(max_lag_ms) = &mut self.max_shared_lag_ms
            && matches!(
                delta.operation,
                Operation::Create | Operation::Append | Operation::Upsert | Operation::Compaction
            )
        {
            for file in delta.change.added_fragments.iter().flat_map(|state| &state.fragment.files)
            {
                if let FileLocation::Shared { object_id, .. } = file.location {
                    *max_lag_ms = delta
                        .timestamp_ms
                        .saturating_sub(object_id.get_timestamp_ms())
                        .max(*max_lag_ms);
                }
            }
        }
        Ok(())
    }

    /// The deferred objects whose reason to be kept has ended.
    pub fn iter_due_deferred_objects(
        &self,
        horizon_ms: u64,
    ) -> impl Iterator<Item = &StoredObject> {
        let is_due = move |deferral: &Deferral| match deferral {
            Deferral::Pin(version) => !self.pins.contains_key(version),
            Deferral::Horizon(time_ms) => *time_ms < horizon_ms,
            Deferral::UserRetention => !self.retention.protects_registered_files(),
        };
        // A check at horizon 0 would take expired versions for retained ones.
        let objects = self.garbage.deferred.iter().take_while(move |_| horizon_ms > 0);
        objects.filter(move |(_, deferral)| is_due(deferral)).map(|(object, _)| object)
    }

    fn list_unnamed_pins(&self, info: &TableInfo) -> Vec<(Version, Pin)> {
        let mut named_versions = Vec::from_iter(self.iter_named_versions(info));
        named_versions.sort_unstable();
        let pins =
            self.pins.iter().filter(|(version, _)| named_versions.binary_search(version).is_err());
        pins.map(|(version, pin)| (*version, **pin)).collect()
    }

    pub(super) fn has_expiring_entries(&self, info: &TableInfo, floors: &Floors) -> bool {
        self.find_truncation_version(floors).is_some()
            || self.leases.values().any(|lease| lease.is_expired(floors))
            || !self.list_unnamed_pins(info).is_empty()
            || self.purge.as_ref().is_some_and(|it| it.has_expired_row_counts(floors))
            || self.garbage.has_orphan_marks()
            || self.garbage.marks.has_expired_marks(floors)
    }

    /// Whether no tick and no renumbering will change the table before another record does.
    pub(super) fn is_settled(&self, info: &TableInfo) -> bool {
        let final_floors =
            Floors { clock_ms: u64::MAX, transaction_ms: u64::MAX, ..Floors::default() };
        let head = self.history.get_head();
        !info.name.is_staged()
            && self.archive.get_last_version() >= head.version
            && self.leases.is_empty()
            && !self.needs_new_archive()
            && self.history.get_last_backfill().is_none_or(|it| it.visible_at_ms.is_some())
            && !self.has_expiring_entries(info, &final_floors)
            && head.next_fragment_id < RENUMBERING_FRAGMENT_ID
            && !head.has_unknown_numbering()
    }

    pub(super) fn expire_entries(
        &mut self,
        info: &TableInfo,
        floors: &Floors,
        cleanup_time_ms: u64,
    ) {
        if let Some(version) = self.find_truncation_version(floors) {
            self.truncate_history(version);
        }
        for (lease_id, lease) in self.leases.clone() {
            if lease.is_expired(floors) {
                self.leases.remove(&lease_id);
            }
        }
        for (version, mut pin) in self.list_unnamed_pins(info) {
            if *pin.unnamed_since_ms.get_or_insert(floors.clock_ms) < cleanup_time_ms {
                self.pins.remove(&version);
            } else {
                self.pins.insert(version, pin.into());
            }
        }
        if let Some(record) = self.purge.as_mut().filter(|it| it.has_expired_row_counts(floors)) {
            record.deleted_row_counts = OrdMap::new();
        }
        self.garbage.expire_orphan_marks(floors.upload_ms);
        self.garbage.marks.remove_expired_marks(floors);
        self.free_empty_maps();
    }

    /// A map keeps its last node, and each export uses these two.
    pub(super) fn free_empty_maps(&mut self) {
        if self.leases.is_empty() {
            self.leases = OrdMap::new();
        }
        if self.protected_objects.is_empty() {
            self.protected_objects = OrdMap::new();
        }
    }

    pub(super) fn truncate_history(&mut self, version: Version) {
        self.truncated_pin = self.history.get_delta(version).map(|delta| Pin::from_delta(&delta));
        self.history.truncate_before(version);
    }

    /// A new pin of a version whose delta may have been truncated, unless that takes the archive.
    pub fn find_known_pin(&self, version: Version) -> Option<Pin> {
        let pin = self.truncated_pin.filter(|pin| pin.info.version == version);
        pin.or_else(|| Some(Pin { unnamed_since_ms: None, ..**self.pins.get(&version)? }))
    }

    /// The newest archived version that is older than the conflict window, unless it is already the
    /// oldest version.
    pub(super) fn find_truncation_version(&self, floors: &Floors) -> Option<Version> {
        let history = &self.history;
        let mut version = history
            .find_version_before(floors.transaction_ms)
            .max(history.find_size_limit_version(MAX_LARGE_DELTA_BYTES))
            .min(self.archive.get_last_version());
        if version == self.get_version()
            && history.get_delta(version).is_some_and(|delta| {
                delta.change.written_keys.len() + delta.change.deleted_rows.len()
                    <= MAX_KEPT_DELTA_ROW_COUNT
            })
        {
            version.0 -= 1;
        }
        (version > history.get_oldest_version() && !self.needs_new_archive()).then_some(version)
    }
}
