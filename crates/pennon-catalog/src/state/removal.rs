//! Dropping, deregistering and undropping tables.

use std::sync::Arc;

use pennon_core::{
    Conflict, Error, LeaseId, Result, TableId, TableInfo, TableName, TableState, Version, ensure,
    error, layout::parse_default_table_id,
};
use pennon_proto::catalog::{FeedEvent, LeaseKind, MetadataChange};
use serde::{Deserialize, Serialize};

use super::{CatalogState, Retention, TableRecord};

/// How long after the end of a deregistration's lease one of its store requests may take effect.
/// Its node closes their connections within 14 s of that end.
const LATE_REQUEST_LIFETIME_MS: u64 = 40_000;
/// Bounds the error of an undrop, which is stored as its outcome.
const MAX_LISTED_TABLE_COUNT: usize = 20;

/// The store requests that failed deregistrations of a table may still have in flight.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) enum LateRequests {
    #[default]
    None,
    /// They write and delete the same tags and manifests as a new attempt would.
    ForCurrentTags,
    /// They could undo the work of a new attempt.
    ForEarlierTags { expires_at_ms: u64 },
}

/// A dropped or deregistered table that still holds its shared objects.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RemovedTable {
    pub table: Arc<TableRecord>,
    pub location: String,
    pub removed_at_ms: u64,
    pub is_dropped: bool,
    /// Absent for a table that was deregistered, was never visible, or was dropped in format version 1.
    pub dropped_table: Option<DroppedTable>,
}

/// What an undrop needs besides the table's record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DroppedTable {
    pub info: Arc<TableInfo>,
    pub dropped_at_ms: u64,
    /// The end of the retention.
    pub expires_at_ms: u64,
    /// A later namespace of the same name may belong to someone else.
    pub is_namespace_dropped: bool,
    /// Orders the drops whatever the clocks, also across a restore. 0 before format version 4.
    pub metadata_version: u64,
    /// Whether a table that was dropped later under the name has been deleted.
    pub is_superseded: bool,
}

/// What cleanup needs to remove the fence of a deregistered table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DeregisteredTable {
    /// A restore keeps it, as no request can name the table.
    pub table_id: TableId,
    location: String,
    head_version: Version,
    head_timestamp_ms: u64,
    retention: Retention,
}

impl DroppedTable {
    fn is_kept_as(&self, name: &TableName, clock_ms: u64) -> bool {
        self.info.name == *name && clock_ms < self.expires_at_ms
    }

    fn get_drop_order(&self) -> (u64, u64) {
        (self.metadata_version, self.dropped_at_ms)
    }

    /// Whether an undrop of the name means this table and not `other`. A drop with retention 0 is a
    /// final deletion, which no undrop can mean.
    fn supersedes(&self, other: &Self) -> bool {
        self.info.name == other.info.name
            && self.get_drop_order() > other.get_drop_order()
            && self.expires_at_ms > self.dropped_at_ms
    }
}

impl RemovedTable {
    pub fn from_dropped_table(dropped_table: DroppedTable, table: TableRecord) -> Self {
        Self {
            table: Arc::new(table),
            location: dropped_table.info.location.clone(),
            removed_at_ms: dropped_table.dropped_at_ms,
            is_dropped: true,
            dropped_table: Some(dropped_table),
        }
    }

    fn get_expiry_ms(&self) -> u64 {
        self.dropped_table.as_ref().map_or(self.removed_at_ms, |dropped| dropped.expires_at_ms)
    }
}

impl TableRecord {
    pub fn check_not_frozen(&self) -> Result<()> {
        let is_frozen = self.find_deregistration_lease().is_some();
        ensure!(!is_frozen, Conflict, "the table is being deregistered");
        Ok(())
    }

    /// Passes only if the table has been frozen without a pause since `lease_id` was acquired.
    pub(super) fn check_deregistration_lease(&self, lease_id: LeaseId) -> Result<()> {
        ensure!(
            self.find_deregistration_lease() == Some(lease_id),
            Conflict,
            "the deregistration has timed out, or a later call has replaced it"
        );
        Ok(())
    }

    /// Their holders could not renew the leases while the table was dropped.
    fn extend_leases(&mut self, duration_ms: u64) {
        for (lease_id, mut lease) in self.leases.clone() {
            if lease.kind != LeaseKind::Deregistration {
                lease.expires_at_ms += duration_ms;
                self.leases.insert(lease_id, lease);
            }
        }
    }

    fn find_deregistration_lease(&self) -> Option<LeaseId> {
        let lease = self.leases.iter().find(|(_, lease)| lease.kind == LeaseKind::Deregistration);
        lease.map(|(lease_id, _)| *lease_id)
    }
}

impl CatalogState {
    /// Precedes a new deregistration lease. The holder of an earlier one may have crashed.
    pub(super) fn prepare_freeze(&mut self, table_id: TableId) -> Result<()> {
        let tags = self.get_table_info(table_id)?.tags.clone();
        let clock_ms = self.floors.clock_ms;
        let table = self.get_table_mut(table_id)?;
        if let LateRequests::ForEarlierTags { expires_at_ms } = table.late_requests {
            ensure!(
                clock_ms >= expires_at_ms,
                Conflict,
                "the tags have changed since a failed deregistration, whose store requests may take effect for another {} ms",
                expires_at_ms - clock_ms
            );
        }
        table.late_requests = LateRequests::ForCurrentTags;
        // An attempt that fails leaves their files in the bucket.
        table.bucket_tags.extend(tags);
        if let Some(lease_id) = table.find_deregistration_lease() {
            table.leases.remove(&lease_id);
        }
        let info = self.get_table_info(table_id)?;
        // The archive must learn of `bucket_tags`, also if compaction is already paused.
        if !info.is_compaction_paused || !self.is_replaying_version_4() {
            let info = TableInfo { is_compaction_paused: true, ..TableInfo::clone(info) };
            self.change_metadata(MetadataChange::Table(table_id, Some(info.into())));
        }
        Ok(())
    }

    /// Precedes each change of a table's tags.
    pub(super) fn prepare_tag_change(&mut self, table_id: TableId) -> Result<()> {
        let expires_at_ms = self.floors.clock_ms + LATE_REQUEST_LIFETIME_MS;
        let table = self.get_table_mut(table_id)?;
        table.check_not_frozen()?;
        if matches!(table.late_requests, LateRequests::ForCurrentTags) {
            table.late_requests = LateRequests::ForEarlierTags { expires_at_ms };
        }
        Ok(())
    }

    pub(super) fn deregister_table(&mut self, table_id: TableId, lease_id: LeaseId) -> Result<()> {
        let table = self.get_table(table_id)?;
        let (version, export) = (table.get_version(), table.export.as_ref());
        if !self.is_replaying_version_2() {
            table.check_deregistration_lease(lease_id)?;
        } else if export.map(|export| export.version).unwrap_or_default() != version {
            let conflict = Conflict { winning_version: version, key: None, row_id: None };
            return Err(Error::from_conflict(
                conflict,
                format!("version {version} is not exported"),
            ));
        }
        self.remove_table(table_id, false)
    }

    pub(super) fn remove_table(&mut self, table_id: TableId, is_dropped: bool) -> Result<()> {
        let info = self.get_table_info(table_id)?.clone();
        if let Some(table) = self.tables.remove(&table_id) {
            let (location, removed_at_ms) = (info.location.clone(), self.floors.clock_ms);
            let is_kept = is_dropped
                && info.is_created
                && !info.name.is_staged()
                && !self.is_replaying_version_1();
            let dropped_table = is_kept.then(|| DroppedTable {
                info,
                dropped_at_ms: removed_at_ms,
                expires_at_ms: removed_at_ms.saturating_add(table.retention.get_duration_ms()),
                is_namespace_dropped: false,
                is_superseded: false,
                metadata_version: if self.is_replaying_version_3() {
                    0
                } else {
                    self.metadata_version
                },
            });
            self.removed_tables.insert(
                table_id,
                RemovedTable { table, location, removed_at_ms, is_dropped, dropped_table },
            );
        }
        self.change_metadata(MetadataChange::Table(table_id, None));
        self.change_metadata(MetadataChange::Placement(table_id, None));
        self.publish_name_epoch(table_id);
        self.events.push(FeedEvent::DropTable(table_id));
        Ok(())
    }

    /// Brings back the table that was last dropped under `name`, or else `table_id`, with its id.
    pub(super) fn undrop_table(
        &mut self,
        name: &TableName,
        table_id: Option<TableId>,
        is_cluster_admin: bool,
    ) -> Result<Arc<TableInfo>> {
        let dropped_tables = self.iter_dropped_tables().filter(|(dropped, _)| {
            dropped.is_kept_as(name, self.floors.clock_ms)
                && table_id.is_none_or(|table_id| table_id == dropped.info.id)
        });
        let (dropped, table) =
            dropped_tables
                .max_by_key(|(dropped, _)| dropped.get_drop_order())
                .ok_or_else(|| self.build_undrop_error(name, table_id, is_cluster_admin))?;
        ensure!(
            is_cluster_admin || !dropped.is_namespace_dropped,
            PermissionDenied,
            "the namespace of table {name} was dropped too, so undropping it needs admin permission on the root namespace"
        );
        let is_superseded = dropped.is_superseded
            || self.iter_dropped_tables().any(|(later, _)| later.supersedes(dropped));
        ensure!(
            !is_superseded || table_id.is_some() || self.is_replaying_version_3(),
            TableNotFound,
            "the table that was last dropped as {name} is past its retention; to undrop the earlier table of that name, give its table_id {}",
            dropped.info.id
        );
        self.check_new_table_name(name)?;
        let (info, mut table) = (dropped.info.clone(), table.clone());
        if !self.is_replaying_version_3() {
            let dropped_for_ms = self.floors.clock_ms.saturating_sub(dropped.dropped_at_ms);
            Arc::make_mut(&mut table).extend_leases(dropped_for_ms);
        }
        self.removed_tables.remove(&info.id);
        self.activate_table(info.clone(), table);
        Ok(info)
    }

    /// Lists the ids that an undrop of `name` accepts, because a restore replaces them. A location
    /// keeps the first id of its table, so the table whose location has `table_id` comes first.
    fn build_undrop_error(
        &self,
        name: &TableName,
        table_id: Option<TableId>,
        is_cluster_admin: bool,
    ) -> Error {
        let mut candidates = Vec::from_iter(
            self.iter_dropped_tables().map(|(dropped, _)| dropped).filter(|dropped| {
                dropped.is_kept_as(name, self.floors.clock_ms)
                    && (is_cluster_admin || !dropped.is_namespace_dropped)
            }),
        );
        candidates.sort_by_cached_key(|dropped| {
            (parse_default_table_id(&dropped.info.location) == table_id, dropped.get_drop_order())
        });
        let infos =
            candidates.iter().rev().take(MAX_LISTED_TABLE_COUNT).map(|dropped| &dropped.info);
        let descriptions =
            Vec::from_iter(infos.map(|info| format!("table_id {} at {}", info.id, info.location)));
        let id = table_id.map(|id| format!(" with id {id}")).unwrap_or_default();
        let hint = match descriptions.is_empty() {
            true => String::new(),
            false => format!(
                "; a restore or a forced admission replaces ids, and these tables of that name can be undropped: {}",
                descriptions.join(", ")
            ),
        };
        error!(TableNotFound, "no table {name}{id} was dropped within its retention{hint}")
    }

    /// Drops the archived deltas that are older than the conflict window, as for a live table.
    pub(super) fn truncate_dropped_history(&mut self, table_id: TableId) {
        let version = self.removed_tables[&table_id].table.find_truncation_version(&self.floors);
        if let Some(version) = version
            && let Some(table) = self.find_archived_table_mut(table_id)
        {
            table.truncate_history(version);
        }
    }

    pub(super) fn record_dropped_namespace(&mut self, path: &[String]) {
        self.update_dropped_tables(
            |dropped| dropped.info.name.namespace == path,
            |dropped| dropped.is_namespace_dropped = true,
        );
    }

    pub(super) fn forget_removed_table(&mut self, table_id: TableId) {
        let removed = self.removed_tables.remove(&table_id);
        removed.iter().for_each(|removed| self.locations.remove(&removed.location, table_id));
        let Some(deleted) = removed.and_then(|removed| removed.dropped_table) else { return };
        if !self.is_replaying_version_3() {
            self.update_dropped_tables(
                |dropped| deleted.supersedes(dropped),
                |dropped| dropped.is_superseded = true,
            );
        }
        // The next archive object then omits it, so that a restore does not delete it again.
        self.change_metadata(MetadataChange::Table(table_id, None));
    }

    fn update_dropped_tables(
        &mut self,
        is_selected: impl Fn(&DroppedTable) -> bool,
        update: impl Fn(&mut DroppedTable),
    ) {
        let dropped_tables = self.iter_dropped_tables().filter(|(dropped, _)| is_selected(dropped));
        for table_id in dropped_tables.map(|(dropped, _)| dropped.info.id).collect::<Vec<_>>() {
            self.removed_tables[&table_id].dropped_table.iter_mut().for_each(&update);
        }
    }

    pub fn iter_dropped_tables(&self) -> impl Iterator<Item = (&DroppedTable, &Arc<TableRecord>)> {
        self.removed_tables
            .values()
            .filter_map(|removed| Some((removed.dropped_table.as_ref()?, &removed.table)))
    }

    /// Cleanup forgets a deregistered table only once its fence is gone.
    pub fn list_deregistered_tables(&self) -> Vec<DeregisteredTable> {
        let removed_tables = self.removed_tables.values().filter(|removed| !removed.is_dropped);
        Vec::from_iter(removed_tables.map(|RemovedTable { table, location, .. }| {
            let head = table.history.get_head();
            DeregisteredTable {
                table_id: head.table_id,
                location: location.clone(),
                head_version: head.version,
                head_timestamp_ms: head.timestamp_ms,
                retention: table.retention,
            }
        }))
    }

    pub(super) fn import_deregistered_table(&mut self, import: DeregisteredTable) {
        let DeregisteredTable { table_id, location, retention, .. } = import;
        let head = TableState {
            version: import.head_version,
            timestamp_ms: import.head_timestamp_ms,
            ..TableState::new_uncommitted(table_id)
        };
        self.locations.insert(&location, table_id);
        let removed_at_ms = self.floors.clock_ms;
        let table = Arc::new(TableRecord::new(head, retention, removed_at_ms));
        let removed =
            RemovedTable { table, location, removed_at_ms, is_dropped: false, dropped_table: None };
        self.removed_tables.insert(table_id, removed);
    }

    pub fn iter_deletable_tables(&self) -> impl Iterator<Item = (&TableId, &RemovedTable)> {
        self.removed_tables
            .iter()
            .filter(|(_, removed)| removed.get_expiry_ms() < self.get_cleanup_time_ms())
    }

    /// The live tables, and the dropped ones that a restore brings back.
    pub fn iter_archived_tables(&self) -> impl Iterator<Item = (TableId, &Arc<TableRecord>)> {
        let dropped_tables =
            self.iter_dropped_tables().map(|(dropped, table)| (dropped.info.id, table));
        self.tables.iter().map(|(table_id, table)| (*table_id, table)).chain(dropped_tables)
    }

    /// The live tables, and the removed ones that an undrop or a running query could still read.
    pub fn iter_referencing_tables(&self) -> impl Iterator<Item = &TableRecord> {
        let removed_tables = self.removed_tables.values().map(|removed| &removed.table);
        self.tables.values().chain(removed_tables).map(|table| &**table)
    }

    /// The info of a live or a dropped table.
    pub fn find_table_info(&self, table_id: TableId) -> Option<&Arc<TableInfo>> {
        let find_dropped_info =
            || Some(&self.removed_tables.get(&table_id)?.dropped_table.as_ref()?.info);
        self.metadata.tables.get(&table_id).or_else(find_dropped_info)
    }

    /// The record of a live or a dropped table.
    pub(super) fn find_archived_table_mut(
        &mut self,
        table_id: TableId,
    ) -> Option<&mut TableRecord> {
        let table = match self.tables.get_mut(&table_id) {
            Some(table) => table,
            None => {
                &mut self
                    .removed_tables
                    .get_mut(&table_id)
                    .filter(|removed| removed.dropped_table.is_some())?
                    .table
            }
        };
        Some(Arc::make_mut(table))
    }
}
