//! The tables of an earlier cluster's archive, and which of that cluster's objects are this one's.

use pennon_core::stored_format::FormatVersion;
use pennon_core::{
    ClusterMetadata, RecoveryDistance, Result, TableId, TableInfo, TableName, TableState, Version,
    ensure, limits::MAX_NAME_BYTES,
};
use pennon_proto::catalog::{Command, MetadataChange, RENAMED_KEY_SUFFIX};
use serde::{Deserialize, Serialize};

use super::{
    CatalogState, DeregisteredTable, DroppedTable, FormerHeads, Pin, RemovedTable, Retention,
    TableArchive, TableOrigin, TableRecord, TagFiles, expired_ids::ExpiredIds,
};

/// A replaced cluster must not acknowledge a change that the restore lacks. Readers, the revocation
/// of a key and the operation of nodes go on while the store is down.
pub(crate) fn needs_ownership_lease(command: &Command) -> bool {
    !matches!(
        command,
        Command::AcquireLease { .. }
            | Command::RenewLease { .. }
            | Command::ReleaseLease { .. }
            | Command::RevokeApiKey { .. }
            | Command::SetDraining { .. }
            | Command::RemoveCacheNode { .. }
            | Command::AddVoter { .. }
            | Command::RemoveVoter { .. }
            // These two confirm the ownership themselves.
            | Command::Archive
            | Command::Restore
    )
}

/// A table from the archive of an earlier cluster. It gets a new id.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TableImport {
    pub info: TableInfo,
    pub head: TableState,
    pub retention: Retention,
    pub archive: TableArchive,
    pub pins: Vec<Pin>,
    pub dropped_table: Option<DroppedTable>,
    pub tag_files: TagFiles,
    #[serde(default)]
    pub distance: RecoveryDistance,
}

impl TableImport {
    /// A table with no version.
    pub fn new_empty(info: &TableInfo, retention: Retention) -> Self {
        let (archive, pins, dropped_table, tag_files, distance) = Default::default();
        Self {
            info: info.clone(),
            head: TableState::new_uncommitted(info.id),
            retention,
            archive,
            pins,
            dropped_table,
            tag_files,
            distance,
        }
    }
}

/// Everything of an archive object but its tables.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct MetadataImport {
    pub object_id: u64,
    /// Only the namespaces and the API keys.
    pub metadata: ClusterMetadata,
    pub metadata_version: u64,
    /// The archive holds no outcomes, so every transaction id below this may have landed.
    pub transaction_floor_ms: u64,
    pub deregistered_tables: Vec<DeregisteredTable>,
    pub former_heads: FormerHeads,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) enum RestoreStatus {
    #[default]
    NotStarted,
    /// An unfinished restore of format version 2 or 3, which allows changes.
    Importing,
    Finished {
        /// The creation time of the first cluster in the chain of restores.
        owned_since_ms: u64,
        finished_at_ms: u64,
        /// The restored tables have lower ids.
        end_table_id: TableId,
    },
    /// Nothing is changed or archived, so no later restore finds a partial catalog. Tables that are
    /// not imported yet may need any shared object or archive object.
    Running {
        /// The tables from before the restore have lower ids.
        first_table_id: TableId,
        /// The archive object, once it is chosen.
        object_id: Option<u64>,
        /// A second import would bring back the keys that were revoked since the first.
        has_metadata: bool,
    },
}

impl CatalogState {
    pub fn check_not_restoring(&self) -> Result<()> {
        ensure!(
            !matches!(self.restore_status, RestoreStatus::Running { .. }),
            Unavailable,
            "the catalog is being restored; if `pennon restore` was interrupted, repeat it"
        );
        Ok(())
    }

    /// Precedes a leader's first entry, which no earlier release could read. Those releases recorded
    /// no imported table, so a repeat could bring back one that was removed since.
    pub fn check_upgradable(&self) -> Result<()> {
        ensure!(
            !matches!(self.restore_status, RestoreStatus::Importing),
            Unsupported,
            "an earlier release has left a restore unfinished. Start the voters with the release that ran last, repeat `pennon restore` there, and upgrade afterwards"
        );
        Ok(())
    }

    /// Until the restored cluster's first archive object, another restore may assign the same table ids.
    pub fn check_restore_archived(&self) -> Result<()> {
        if let RestoreStatus::Finished { end_table_id, .. } = self.restore_status {
            ensure!(
                self.archive.last_object_id.is_some()
                    || end_table_id.0 <= self.get_first_table_id(),
                Unavailable,
                "the restored catalog is not archived yet"
            );
        }
        self.check_not_restoring()
    }

    /// A table from before the restore may have to give up its name.
    pub(super) fn check_allowed_during_restore(&self, command: &Command) -> Result<()> {
        let RestoreStatus::Running { first_table_id, .. } = self.restore_status else {
            return Ok(());
        };
        match command {
            Command::DropTable { table_id, .. } | Command::RenameTable { table_id, .. }
                if *table_id < first_table_id =>
            {
                Ok(())
            }
            _ if !needs_ownership_lease(command) => Ok(()),
            _ => self.check_not_restoring(),
        }
    }

    /// The archive object of the running restore, once it is chosen.
    pub fn get_restored_object_id(&self) -> Option<u64> {
        let RestoreStatus::Running { object_id, .. } = self.restore_status else { return None };
        object_id
    }

    pub(super) fn start_restore(&mut self, object_id: Option<u64>) {
        if let RestoreStatus::NotStarted | RestoreStatus::Importing = self.restore_status {
            self.restore_status = RestoreStatus::Running {
                first_table_id: TableId(self.next_table_id),
                object_id,
                has_metadata: matches!(self.restore_status, RestoreStatus::Importing),
            };
        }
    }

    pub(super) fn import_metadata(&mut self, import: &MetadataImport) {
        let RestoreStatus::Running { object_id, has_metadata, .. } = &mut self.restore_status
        else {
            return;
        };
        *object_id = Some(import.object_id);
        let is_repeat = std::mem::replace(has_metadata, true);
        self.skip_object_ids(import.object_id);
        self.skip_table_ids(import.metadata_version);
        if is_repeat {
            return;
        }
        self.floors.transaction_ms = self.floors.transaction_ms.max(import.transaction_floor_ms);
        self.expired_ids = ExpiredIds::from_floor(self.floors.transaction_ms);
        if self.log_format_version >= FormatVersion::V5 {
            // A renewed id would stay current, although the outcome of its archived commit is unknown.
            self.renewal_times_ms.clear();
        }
        self.import_former_heads(import.former_heads.clone());
        for table in &import.deregistered_tables {
            self.import_deregistered_table(table.clone());
        }
        for (path, properties) in import.metadata.namespaces.clone() {
            let new_properties = self.metadata.namespaces.get(&path).cloned().unwrap_or_default();
            let properties = properties.into_iter().chain(new_properties).collect();
            self.change_metadata(MetadataChange::Namespace(path, Some(properties)));
        }
        for (hash, mut info) in import.metadata.api_keys.clone() {
            if import.metadata.has_namespace(&info.grant.namespace)
                && !self.metadata.api_keys.contains_key(&hash)
            {
                info.name = self.choose_key_name(&info.name);
                self.change_metadata(MetadataChange::ApiKey(hash, Some(info)));
            }
        }
    }

    /// `name`, unless a key that was created before the restore has it.
    fn choose_key_name(&self, name: &str) -> String {
        let new_names = (1..).map(|number: u64| {
            let suffix = format!(".{number}{RENAMED_KEY_SUFFIX}");
            format!("{}{suffix}", &name[..name.floor_char_boundary(MAX_NAME_BYTES - suffix.len())])
        });
        let mut names = std::iter::once(name.to_owned()).chain(new_names);
        names.find(|name| self.find_api_key(name).is_none()).expect("the names are unbounded")
    }

    pub(super) fn import_table(&mut self, import: TableImport) -> Result<()> {
        self.check_location(&import.info.location)?;
        let id = TableId(self.next_table_id);
        self.name_history.imported_table_ids.insert(import.info.id, id);
        let mut head = TableState { table_id: id, ..import.head };
        if !self.is_replaying_version_5() {
            head.resume_after_recovery(import.distance, self.floors.clock_ms);
        }
        let mut table = TableRecord::new(head, import.retention, self.floors.clock_ms);
        table.archive = import.archive;
        table.import_tag_files(import.tag_files);
        table.pins = import
            .pins
            .into_iter()
            .map(|pin| (pin.info.version, std::sync::Arc::new(pin)))
            .collect();
        self.archive.needs_directory = true;
        if !self.is_replaying_version_1() && self.is_replaying_version_3() {
            self.restore_status = RestoreStatus::Importing;
        }
        self.import_purge(&import.info);
        let mut info = TableInfo { id, is_compaction_paused: false, ..import.info };
        if table.get_version() < Version::FIRST {
            info.adoption_incarnation = self.recovery.incarnation;
            info.may_repeat_versions = self.recovery.incarnation > 0;
            if info.may_repeat_versions {
                table.origin = TableOrigin::RestoredDeclaration;
            }
        }
        let Some(dropped_table) = import.dropped_table else {
            return self.add_table(info, table).map(drop);
        };
        self.next_table_id += 1;
        self.locations.insert(&info.location, id);
        let dropped_table = DroppedTable { info: info.into(), ..dropped_table };
        self.removed_tables.insert(id, RemovedTable::from_dropped_table(dropped_table, table));
        Ok(())
    }

    pub(super) fn finish_restore(&mut self, owned_since_ms: u64) {
        let owned_since_ms = owned_since_ms.min(self.created_at_ms);
        self.archive.needs_directory = true;
        self.restore_status = RestoreStatus::Finished {
            owned_since_ms,
            finished_at_ms: self.floors.clock_ms,
            end_table_id: TableId(self.next_table_id),
        };
        self.finish_name_import();
        if let Some(retention_s) = self.default_retention_s {
            self.set_default_retention(retention_s);
        }
    }

    /// The live tables of a finished restore, with the last version of each that has survived.
    pub fn list_restored_tables(&self) -> Option<Vec<(TableName, Version)>> {
        let RestoreStatus::Finished { end_table_id, .. } = self.restore_status else { return None };
        let table_ids = self.metadata.table_ids.iter().filter(|(_, id)| **id < end_table_id);
        let get_version = |id| {
            let head = self.tables[id].history.get_head();
            head.version_gaps.last().map_or(head.version, |gap| gap.previous_version)
        };
        Some(table_ids.map(|(name, id)| (name.clone(), get_version(id))).collect())
    }

    /// Shared objects and archive objects from before this time may be another cluster's. `None`
    /// while a restore is unfinished.
    pub fn get_ownership_start_ms(&self) -> Option<u64> {
        match self.restore_status {
            RestoreStatus::NotStarted => Some(self.created_at_ms),
            RestoreStatus::Importing | RestoreStatus::Running { .. } => None,
            RestoreStatus::Finished { owned_since_ms, .. } => Some(owned_since_ms),
        }
    }

    /// The epoch from which shared objects are swept. The garbage lists of an earlier cluster are
    /// lost, so its objects wait until every version that it replaced has expired.
    pub fn get_shared_object_start_ms(&self) -> Option<u64> {
        if let RestoreStatus::Finished { finished_at_ms, .. } = self.restore_status
            && self.iter_referencing_tables().any(|table| {
                table.added_at_ms <= finished_at_ms && !self.has_expired_imported_versions(table)
            })
        {
            return Some(finished_at_ms);
        }
        self.get_ownership_start_ms()
    }

    /// Whether every version that was replaced before this cluster added `table` has expired.
    pub fn has_expired_imported_versions(&self, table: &TableRecord) -> bool {
        self.get_cleanup_horizon_ms(table) > table.added_at_ms
    }
}
