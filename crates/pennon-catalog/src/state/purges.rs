//! Giving up a table's old versions at once, so that cleanup may erase their files without its delays.
//!
//! Those delays let requests that have read an old version finish. Here they are refused instead: a tag
//! or a lease by [`Retention::first_version`](super::Retention), a merge by the version that it has read,
//! and a write by the epoch of its files. A rollback holds a lease. The first retained version is
//! exported, and therefore archived, so no restore continues from an earlier one.

use imbl::OrdMap;
use pennon_core::{
    CompactionIntent, Delta, Error, FileLocation, PurgeState, Result, TableId, TableInfo, Version,
    ensure, error, layout, stored_format::FormatVersion,
};
use pennon_proto::catalog::{LeaseKind, MetadataChange};
use serde::{Deserialize, Serialize};

use super::{CatalogState, Floors, TableRecord};

/// Of a table whose purge has ever started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PurgeRecord {
    start_version: Version,
    upload_floor_ms: u64,
    /// The last Lance commit that may have added the files of an old version.
    replacement_version: Version,
    /// The store holds nothing that only earlier versions need.
    pub erased_version: Version,
    /// Why the leader has given up the last purge.
    pub error: Option<Error>,
    /// Earlier shared objects and archive objects have been erased, and need no further scan.
    #[serde(default)]
    scanned_until_ms: u64,
    /// Whether a cache node was down during the last purge, and may yet finish an old upload.
    #[serde(default)]
    has_missed_node: bool,
    /// The commit time and the deleted rows of each recent version that was given up, for the repeat of its write.
    #[serde(default)]
    pub deleted_row_counts: OrdMap<Version, (u64, usize)>,
}

impl PurgeRecord {
    pub(super) fn has_expired_row_counts(&self, floors: &Floors) -> bool {
        self.deleted_row_counts
            .get_max()
            .is_some_and(|(_, (time_ms, _))| *time_ms < floors.transaction_ms)
    }

    pub(super) fn record_delta(&mut self, delta: &Delta) {
        if delta.is_table_level() && !delta.change.added_fragments.is_empty() {
            self.replacement_version = delta.version;
        }
    }
}

impl CatalogState {
    /// Fails if a client needs a version below `end_version`, or has suspended compaction.
    pub fn check_purge(&self, table_id: TableId, end_version: Version) -> Result<()> {
        let (table, info) = (self.get_table(table_id)?, self.get_table_info(table_id)?);
        let name = &info.name;
        table.check_not_frozen()?;
        if let Some((tag, version)) = info.tags.iter().find(|it| *it.1 < end_version) {
            return Err(error!(
                InvalidInput,
                "tag {tag:?} retains version {version} of table {name}; delete the tag, and repeat the purge"
            ));
        }
        for lease in table.leases.values().filter(|lease| !lease.is_revocable) {
            let effect = match lease.kind {
                LeaseKind::Reader(version) if version >= end_version => continue,
                LeaseKind::Reader(version) => format!("retains version {version}"),
                _ => "suspends the compaction".to_owned(),
            };
            let remaining_s = lease.expires_at_ms.saturating_sub(self.floors.clock_ms) / 1000;
            return Err(error!(
                InvalidInput,
                "a lease {effect} of table {name}, for {remaining_s} s unless it is renewed; repeat the purge after it has ended"
            ));
        }
        Ok(())
    }

    /// Fails while an earlier table of the same name has its files, and so perhaps the same rows.
    pub fn check_earlier_tables_deleted(&self, table_id: TableId) -> Result<()> {
        let name = &self.get_table_info(table_id)?.name;
        let dropped_tables = self.iter_dropped_tables().map(|(dropped, _)| dropped);
        let earlier_tables = dropped_tables.filter(|dropped| dropped.info.name == *name);
        let Some(earlier) = earlier_tables.max_by_key(|dropped| dropped.expires_at_ms) else {
            return Ok(());
        };
        let deleted_at_ms = earlier.expires_at_ms.saturating_add(self.floors.cleanup_delay_ms);
        let remaining_s = deleted_at_ms.saturating_sub(self.floors.clock_ms).div_ceil(1000);
        let remedy = match self.floors.clock_ms < earlier.expires_at_ms {
            true => {
                ". To delete it sooner, rename this table, undrop the earlier one with its table_id, set its retention to 0, drop it, and rename this table back"
            }
            false => "",
        };
        Err(error!(
            InvalidInput,
            "the dropped or overwritten table {name} with table_id {} may hold the same rows; repeat the purge after its final deletion, in about {remaining_s} s{remedy}",
            earlier.info.id
        ))
    }

    /// Whether the store may hold rows of the table, or of an earlier one of its name, under another id
    /// or location, or from before it was added. A restore gives a table another id and time.
    pub fn has_earlier_identity(&self, info: &TableInfo) -> bool {
        !layout::has_default_location(info) || self.may_reuse_name(info.id)
    }

    pub fn may_reuse_name(&self, table_id: TableId) -> bool {
        self.metadata.former_head_versions.contains_key(&table_id)
    }

    /// The time before which the table's purge need not scan. See [`Self::migrate_purge_scans`].
    pub fn get_purge_scan_ms(&self, info: &TableInfo) -> u64 {
        let is_reliable =
            self.get_cluster_version() >= FormatVersion::V7 || !self.has_earlier_identity(info);
        let record = self.tables.get(&info.id).and_then(|table| table.purge.as_ref());
        record.filter(|_| is_reliable).map_or(0, |record| record.scanned_until_ms)
    }

    /// Makes the table's next purge scan the whole store again.
    pub(super) fn reset_purge_scan(&mut self, table_id: TableId) {
        if self.tables.get(&table_id).is_some_and(|table| table.purge.is_some())
            && let Ok(table) = self.get_table_mut(table_id)
        {
            table.purge.iter_mut().for_each(|record| record.scanned_until_ms = 0);
        }
    }

    /// The purges of format version 6 skipped some objects of the tables with an earlier identity.
    pub(super) fn migrate_purge_scans(&mut self) {
        let infos = self.metadata.tables.values().filter(|info| self.has_earlier_identity(info));
        for table_id in Vec::from_iter(infos.map(|info| info.id)) {
            self.reset_purge_scan(table_id);
        }
    }

    pub(super) fn start_purge(
        &mut self,
        table_id: TableId,
        start_version: Version,
        upload_floor_ms: u64,
    ) -> Result<()> {
        self.check_purge(table_id, Version(u64::MAX))?;
        let has_missed_node = !self.metadata.unreachable_nodes.is_empty();
        let is_pending = self.pending_purges.contains_key(&table_id);
        let record = self.get_table_mut(table_id)?.purge.get_or_insert_default();
        record.has_missed_node = has_missed_node || is_pending && record.has_missed_node;
        record.start_version = record.start_version.max(start_version);
        record.upload_floor_ms = record.upload_floor_ms.max(upload_floor_ms);
        Ok(())
    }

    pub(super) fn commit_purge(
        &mut self,
        table_id: TableId,
        checked_version: Version,
        first_version: Version,
        upload_floor_ms: u64,
    ) -> Result<()> {
        self.check_purge(table_id, first_version)?;
        let is_version_7 = self.get_cluster_version() >= FormatVersion::V7;
        let transaction_floor_ms = self.floors.transaction_ms;
        let table = self.get_table_mut(table_id)?;
        let status = table.get_status();
        let record = table.purge.as_mut().filter(|it| it.upload_floor_ms >= upload_floor_ms);
        let record = record.ok_or_else(|| error!(InvalidInput, "the purge has not started"))?;
        ensure!(
            record.replacement_version <= checked_version,
            Conflict,
            "version {} has replaced the table's files during the purge; repeat the purge",
            record.replacement_version
        );
        ensure!(
            Some(first_version) <= status.exported_version
                && first_version <= status.archived_version,
            InvalidInput,
            "version {first_version} is not exported"
        );
        record.error = None;
        if is_version_7 {
            let deltas = table.history.iter_deltas_after(Version(0));
            let counts =
                deltas.map(|it| (it.version, (it.timestamp_ms, it.change.deleted_rows.len())));
            let counts = record
                .deleted_row_counts
                .clone()
                .into_iter()
                .chain(counts.take_while(|it| it.0 < first_version));
            record.deleted_row_counts =
                counts.filter(|(_, (time_ms, _))| *time_ms >= transaction_floor_ms).collect();
        }
        table.expire_versions_before(first_version);
        let retained_version = match is_version_7 {
            true => first_version,
            false => table.history.get_oldest_version(),
        };
        table.retention.give_up_versions(retained_version, first_version);

        let mut purge =
            self.get_table_info(table_id)?.purge.as_deref().copied().unwrap_or_default();
        purge.first_version = purge.first_version.max(first_version);
        purge.upload_floor_ms = purge.upload_floor_ms.max(upload_floor_ms);
        self.update_table_info(table_id, |info| info.purge = Some(purge.into()));
        self.pending_purges.insert(table_id, purge);
        self.erase_logged_keys(table_id);
        if is_version_7 {
            self.drop_staged_tables(table_id, upload_floor_ms)?;
        }
        self.truncate_deregistered_histories(table_id)
    }

    /// A creation or overwrite of the table's name that began before `upload_floor_ms` may have uploaded
    /// the same rows. Once it cannot be published, the leader may delete its files.
    fn drop_staged_tables(&mut self, table_id: TableId, upload_floor_ms: u64) -> Result<()> {
        let name = &self.get_table_info(table_id)?.name;
        let staged_tables = (self.metadata.table_ids.range(name.build_staged_name(TableId(0))..))
            .take_while(|(other, _)| other.parse_staged_name().as_ref() == Some(name));
        for staged_id in Vec::from_iter(staged_tables.map(|(_, id)| *id)) {
            if self.tables.get(&staged_id).is_some_and(|it| it.added_at_ms < upload_floor_ms) {
                self.outcomes.redact_rejections(staged_id);
                self.remove_table(staged_id, true)?;
            }
        }
        Ok(())
    }

    /// The directory may have left the catalog and come back. Its earlier record lasts for some minutes.
    fn truncate_deregistered_histories(&mut self, table_id: TableId) -> Result<()> {
        let location = self.get_table_info(table_id)?.location.clone();
        for (removed_id, removed) in &self.removed_tables.clone() {
            if removed.location == location && !removed.is_dropped {
                let table = std::sync::Arc::make_mut(&mut self.removed_tables[removed_id].table);
                table.truncate_history(table.get_version());
                self.outcomes.redact_rejections(*removed_id);
            }
        }
        Ok(())
    }

    /// Does nothing if a later purge of the table is pending.
    pub(super) fn finish_purge(
        &mut self,
        table_id: TableId,
        purge: PurgeState,
        error: Option<Error>,
    ) {
        if self.pending_purges.get(&table_id) != Some(&purge) {
            return;
        }
        self.pending_purges.remove(&table_id);
        let are_nodes_up = self.metadata.unreachable_nodes.is_empty();
        // A request that a running node has given up may take effect late too.
        let settled_until_ms = purge.upload_floor_ms.saturating_sub(self.floors.cleanup_delay_ms);
        if let Some(record) = self.get_table_mut(table_id).ok().and_then(|it| it.purge.as_mut()) {
            if error.is_none() {
                record.erased_version = purge.first_version;
                if are_nodes_up && !record.has_missed_node {
                    record.scanned_until_ms = settled_until_ms;
                }
            }
            record.error = error;
        }
        let finished_at_ms = self.floors.clock_ms.max(self.metadata.last_purge_ms + 1);
        let purge = PurgeState { finished_at_ms, ..purge };
        self.update_table_info(table_id, |info| info.purge = Some(purge.into()));
        self.record_purge_time(finished_at_ms);
    }

    /// A forced admission may continue the log of a node that has missed the table's purge.
    pub(super) fn import_purge(&mut self, info: &TableInfo) {
        if let Some(purge) = &info.purge {
            self.record_purge_time(purge.finished_at_ms);
            self.erase_logged_keys(info.id);
        }
    }

    /// Each node then takes a snapshot, and removes the earlier entries from its disk.
    fn erase_logged_keys(&mut self, table_id: TableId) {
        self.outcomes.redact_rejections(table_id);
        self.erased_log_end_index = self.entry_index + 1;
    }

    fn record_purge_time(&mut self, finished_at_ms: u64) {
        if finished_at_ms > self.metadata.last_purge_ms {
            self.change_metadata(MetadataChange::LastPurge(finished_at_ms));
        }
    }
}

impl TableRecord {
    fn expire_versions_before(&mut self, version: Version) {
        let is_kept = |kind| !matches!(kind, LeaseKind::Reader(leased) if leased < version);
        self.leases = self.leases.clone().into_iter().filter(|it| is_kept(it.1.kind)).collect();
        self.pins = self.pins.clone().into_iter().filter(|it| it.0 >= version).collect();
        self.unarchived_excerpts.clear();
        if self.history.get_oldest_version() < version {
            self.truncate_history(version);
        }
    }

    /// Whether the archive still has the blocks of versions that a purge has given up. The history in
    /// memory must then stay whole.
    pub fn needs_new_archive(&self) -> bool {
        self.archive.purged_version < self.retention.purged_version
    }

    /// The output of an earlier merge may hold rows that were deleted before the purge.
    pub(super) fn check_merge_after_purge(&self, compaction: &CompactionIntent) -> Result<()> {
        ensure!(
            self.purge.as_ref().is_none_or(|it| compaction.read_version >= it.start_version),
            Expired,
            "the compaction read version {}, which precedes a purge",
            compaction.read_version
        );
        Ok(())
    }

    pub(super) fn get_purge_start_version(&self) -> Version {
        self.purge.as_ref().map(|record| record.start_version).unwrap_or_default()
    }

    pub(super) fn get_purge_floor_ms(&self) -> u64 {
        self.purge.as_ref().map_or(0, |record| record.upload_floor_ms)
    }

    /// An erased range has no deletion mark, so a Lance commit may name an old one only where the head does.
    pub(super) fn check_shared_files_after_purge(&self, delta: &Delta) -> Result<()> {
        let floor_ms = self.get_purge_floor_ms();
        for fragment in delta.change.added_fragments.iter().map(|state| &state.fragment) {
            let head_fragment = self.history.get_head().fragments.get(&fragment.id);
            let head_files = head_fragment.map_or(&[][..], |state| &state.fragment.files);
            for file in &fragment.files {
                ensure!(
                    !matches!(file.location, FileLocation::Shared { object_id, .. } if object_id.get_timestamp_ms() < floor_ms)
                        || head_files.iter().any(|it| it.location == file.location),
                    Expired,
                    "file {} belongs to a version from before a purge",
                    file.id
                );
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use pennon_core::TableName;

    use super::*;

    #[test]
    fn scan_of_format_version_6_is_repeated_for_a_table_with_an_earlier_identity() {
        let mut state = CatalogState::default();
        state.start_entry(FormatVersion::V6);
        let mut infos = ["original", "restored"].map(|identifier| {
            let name = TableName::parse_identifier(identifier, TableName::DELIMITER);
            let info = state.declare_table(&name, 60, &[].into()).unwrap();
            let record = PurgeRecord { scanned_until_ms: 7, ..PurgeRecord::default() };
            state.get_table_mut(info.id).unwrap().purge = Some(record.into());
            state.metadata.former_head_versions.remove(&info.id);
            TableInfo::clone(&info)
        });
        infos[1].location = layout::get_default_table_location(TableId(u64::MAX));
        state.metadata.tables.insert(infos[1].id, infos[1].clone().into());

        for version in [FormatVersion::V6, FormatVersion::V7] {
            state.start_entry(version);
            assert_eq!(infos.each_ref().map(|info| state.get_purge_scan_ms(info)), [7, 0]);
        }
    }
}
