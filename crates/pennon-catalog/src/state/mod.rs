//! The replicated state and the records that change it.
//!
//! Applying a record is deterministic: it reads no clock and does no I/O. Time enters only through
//! [`Record::Tick`], which moves the committed clock and the floors that derive from it.

mod archive_index;
mod backfills;
mod chunked_queue;
mod commands;
mod commits;
mod default_retention;
mod deleted_names;
mod deletion_marks;
mod expired_ids;
mod exports;
mod former_heads;
mod garbage;
mod import;
mod inheritance;
mod initial_placement;
mod leases;
mod locations;
mod marking;
mod migration;
mod name_fingerprints;
mod name_history;
mod outcomes;
pub(crate) mod parallel;
mod purges;
mod recovery;
mod registration;
mod removal;
mod staging;
mod stored_object;
mod table;
mod table_map;
mod tag_files;
mod version_1_cleanup;

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use imbl::OrdMap;
use pennon_core::{
    ClusterMetadata, CommitResult, Delta, Error, NodeId, RequestDigest, Result, TableId, TableInfo,
    TransactionId, error, stored_format::FormatVersion,
};
use pennon_proto::catalog::{Backlog, Command, CommandResult, FeedEvent, MetadataChange};
use serde::{Deserialize, Serialize};

use self::outcomes::{OutcomeKey, Outcomes};
pub(crate) use self::{
    archive_index::{
        ArchiveHead, ArchiveUpdate, BlockAddress, ClosedSpan, Segment, Span, TableArchive,
        TableUpdate,
    },
    commands::CommandContext,
    commits::CommitLookup,
    deletion_marks::DeletionMarks,
    deletion_marks::MARK_LIFETIME_MS,
    former_heads::FormerHeads,
    garbage::{Deferral, GarbageBatch, GarbageEntry, Verdict},
    import::{MetadataImport, RestoreStatus, TableImport, needs_ownership_lease},
    initial_placement::get_primary_rank,
    marking::TableVerdicts,
    outcomes::COMMAND_SCOPE,
    recovery::RecoveryStep,
    removal::{DeregisteredTable, DroppedTable, RemovedTable},
    stored_object::{StoredObject, has_unknown_deletion_file, iter_objects, list_objects},
    table::{MAX_LARGE_DELTA_BYTES, Pin, Retention, TableOrigin, TableRecord},
    tag_files::TagFiles,
};

/// Leaves room for a million table ids for each second between the creation of two clusters.
pub(crate) const ID_BITS_PER_SECOND: u32 = 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Record {
    Tick(Tick),
    /// Deltas of distinct tables. All apply, or none does.
    Commit(Vec<Arc<Delta>>, RequestDigest),
    Reject {
        transaction_id: TransactionId,
        table_id: TableId,
        digest: RequestDigest,
        error: Error,
    },
    Command {
        transaction_id: TransactionId,
        digest: RequestDigest,
        command: Box<Command>,
        context: CommandContext,
    },
    ImportTable(Box<TableImport>),
    Placement {
        changes: Vec<MetadataChange>,
        incarnations: Vec<(NodeId, u64)>,
    },
    /// Allocates the id of an archive object, so that no two leaders write the same key.
    ReserveArchiveObject,
    /// A part of an archive object's updates. One record for all would delay commits.
    ArchiveTables(Vec<TableUpdate>),
    /// Follows the last part.
    Archive(ArchiveUpdate),
    /// Format version 1 only.
    ReleaseGarbage {
        table_id: TableId,
        first_index: u64,
        spilled_entries: Vec<GarbageEntry>,
    },
    /// Format version 1 only.
    MarkOrphans {
        table_id: TableId,
        objects: Vec<StoredObject>,
    },
    ForgetRemovedTable(TableId),
    /// Marks the unreachable objects of a table for deletion.
    MarkObjects(TableVerdicts),
    MarkSharedObjects(Vec<StoredObject>),
    /// The store has deleted these marked objects. A shared object has no table.
    ConfirmDeletions(Vec<(Option<TableId>, StoredObject)>),
    /// Follows the last import of a restore.
    FinishRestore {
        owned_since_ms: u64,
    },
    RenewTransaction(TransactionId),
    /// Every read that starts after `visible_at_ms` sees these versions.
    DateBackfills {
        backfills: Vec<(TableId, pennon_core::Version)>,
        visible_at_ms: u64,
    },
    Recovery(RecoveryStep),
    /// A new leader's `default_retention_s`.
    SetDefaultRetention(u64),
    /// Makes an archived version the oldest that each of these tables holds in memory.
    TruncateHistories(BTreeMap<TableId, pennon_core::Version>),
    AdmitTransaction(TransactionId),
    /// The tag files that precede the registration of a table that has no record of them.
    SetRegisteredTags(TableId, BTreeMap<String, pennon_core::Version>),
    /// The store holds nothing that the purge gave up, or else the leader has stopped trying.
    FinishPurge(TableId, pennon_core::PurgeState, Option<Error>),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Tick {
    pub now_ms: u64,
    pub transaction_lifetime_ms: u64,
    pub orphan_age_ms: u64,
    /// How many tables, in rotation, have their old deltas, leases and pins expired.
    pub table_count: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Output {
    Done,
    Commits(Vec<CommitResult>),
    Command(CommandResult),
    ArchiveObjectId(u64),
}

/// The committed clock and what derives from it. No field decreases but `cleanup_delay_ms`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Floors {
    pub clock_ms: u64,
    /// Older transaction ids that were not renewed since are refused, and their outcomes forgotten.
    pub transaction_ms: u64,
    /// Commits that add an older shared object are refused.
    pub shared_upload_ms: u64,
    /// Commits that add an older standalone file are refused.
    pub upload_ms: u64,
    /// How long files outlive the last version that could be read. By then the transaction floor
    /// has passed every request that could have read that version, such as a Lance restore.
    pub cleanup_delay_ms: u64,
    /// Until this time, after an outage, clients can renew the leases that they could not renew in it.
    #[serde(default)]
    pub lease_grace_end_ms: u64,
}

/// A clone takes constant time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CatalogState {
    pub created_at_ms: u64,
    pub floors: Floors,
    pub metadata: ClusterMetadata,
    pub metadata_version: u64,
    pub incarnations: OrdMap<NodeId, u64>,
    pub tables: table_map::TableMap,
    pub removed_tables: OrdMap<TableId, RemovedTable>,
    pub archive: ArchiveHead,
    outcomes: Outcomes,
    next_table_id: u64,
    /// The first table of the next tick.
    tick_cursor: TableId,
    /// The highest format version of an applied log entry.
    log_format_version: FormatVersion,
    pub shared_object_marks: DeletionMarks,
    pub restore_status: RestoreStatus,
    /// The time of each slow write's last renewal, which stands in for the timestamp of its id.
    renewal_times_ms: OrdMap<TransactionId, u64>,
    name_history: name_history::NameHistory,
    pub recovery: recovery::RecoveryState,
    /// As `tick_cursor`, among the removed tables.
    removed_tick_cursor: TableId,
    pub default_retention_s: Option<u64>,
    expired_ids: expired_ids::ExpiredIds,
    /// The purges that the leader has yet to carry out in the store.
    #[serde(default)]
    pub pending_purges: OrdMap<TableId, pennon_core::PurgeState>,
    /// Earlier log entries and snapshots may hold the keys of purged rows.
    #[serde(default)]
    pub erased_log_end_index: u64,
    /// The index of the log entry that is being applied.
    #[serde(skip)]
    pub entry_index: u64,
    #[serde(skip)]
    locations: locations::LocationIndex,
    #[serde(skip)]
    events: Vec<FeedEvent>,
    #[serde(skip)]
    metadata_changes: Vec<MetadataChange>,
}

impl CatalogState {
    /// Has the same effect as [`Self::apply_record`] on each record in order.
    pub fn apply_records(&mut self, records: &[Record]) -> Vec<Result<Output>> {
        let is_commit = |record: &Record| matches!(record, Record::Commit(..));
        let mut outputs = Vec::with_capacity(records.len());
        for records in records.chunk_by(|left, right| is_commit(left) && is_commit(right)) {
            let mut early_outputs = self.apply_independent_commits(records).into_iter().peekable();
            for (index, record) in records.iter().enumerate() {
                let early_output = early_outputs.next_if(|(other_index, _)| *other_index == index);
                outputs.push(early_output.map_or_else(|| self.apply_record(record), |it| Ok(it.1)));
            }
        }
        outputs
    }

    pub fn apply_record(&mut self, record: &Record) -> Result<Output> {
        match record {
            Record::Tick(tick) => self.apply_tick(tick),
            Record::Commit(deltas, digest) => return self.apply_commit(deltas, *digest),
            Record::Reject { transaction_id, table_id, digest, error } => {
                let reject = |_: &mut Self| Err(error.clone());
                return self.apply_once(*transaction_id, *table_id, *digest, reject);
            }
            Record::RenewTransaction(transaction_id) => {
                return self
                    .renew_transaction(*transaction_id)
                    .map(|()| Output::Commits(Vec::new()));
            }
            Record::AdmitTransaction(id) => {
                return self.admit_transaction(*id).map(|()| Output::Commits(Vec::new()));
            }
            Record::Command { transaction_id, digest, command, context } => {
                self.check_allowed_during_restore(command)?;
                context.check_deadline(self.floors.clock_ms)?;
                return self.apply_once(*transaction_id, COMMAND_SCOPE, *digest, |state| {
                    state.apply_command(command, context).map(Output::Command)
                });
            }
            Record::DateBackfills { backfills, visible_at_ms } => {
                self.date_backfills(backfills, *visible_at_ms)
            }
            Record::SetRegisteredTags(id, tags) => self.record_registered_tags(*id, tags),
            Record::FinishPurge(id, purge, error) => self.finish_purge(*id, *purge, error.clone()),
            Record::Recovery(step) => self.apply_recovery_step(step),
            Record::SetDefaultRetention(retention_s) => self.set_default_retention(*retention_s),
            Record::TruncateHistories(versions) => {
                for (&table_id, &version) in versions {
                    let table = self.find_archived_table_mut(table_id);
                    if let Some(table) = table.filter(|it| {
                        it.history.get_oldest_version() < version && !it.needs_new_archive()
                    }) {
                        table.truncate_history(version);
                    }
                }
            }
            Record::ImportTable(import) => self.import_table(TableImport::clone(import))?,
            Record::Placement { changes, incarnations } => {
                self.incarnations.extend(incarnations.iter().copied());
                changes.iter().for_each(|change| self.apply_placement_change(change.clone()));
            }
            Record::ReserveArchiveObject => {
                let object_id = self.floors.clock_ms.max(self.archive.reserved_object_id + 1);
                self.archive.reserved_object_id = object_id;
                return Ok(Output::ArchiveObjectId(object_id));
            }
            Record::ArchiveTables(updates) => self.apply_table_updates(updates),
            Record::Archive(update) => self.archive.apply_update(update),
            Record::ReleaseGarbage { table_id, first_index, spilled_entries } => {
                self.replay_release(*table_id, *first_index, spilled_entries)?
            }
            Record::MarkOrphans { table_id, objects } => {
                self.replay_orphan_marks(*table_id, objects)?
            }
            Record::ForgetRemovedTable(table_id) => self.forget_removed_table(*table_id),
            Record::MarkObjects(verdicts) => self.mark_objects(verdicts)?,
            Record::MarkSharedObjects(objects) => self.mark_shared_objects(objects),
            Record::ConfirmDeletions(objects) => self.confirm_deletions(objects),
            Record::FinishRestore { owned_since_ms } => self.finish_restore(*owned_since_ms),
        }
        Ok(Output::Done)
    }

    /// The feed events of the records applied since the last call.
    pub fn take_events(&mut self) -> Vec<FeedEvent> {
        if !self.metadata_changes.is_empty() {
            let changes = std::mem::take(&mut self.metadata_changes).into();
            self.events
                .push(FeedEvent::MetadataChanges { version: self.metadata_version, changes });
        }
        std::mem::take(&mut self.events)
    }

    pub fn get_table(&self, table_id: TableId) -> Result<&Arc<TableRecord>> {
        self.tables.get(&table_id).ok_or_else(|| build_table_not_found(table_id))
    }

    pub fn get_table_info(&self, table_id: TableId) -> Result<&Arc<TableInfo>> {
        self.metadata.tables.get(&table_id).ok_or_else(|| build_table_not_found(table_id))
    }

    /// Whether the cluster has used or skipped a table id, which it does only as the bucket's owner.
    pub fn has_claimed_bucket(&self) -> bool {
        self.next_table_id > self.get_first_table_id()
    }

    /// What was unreachable at this time may be deleted. It is never ahead of the archive.
    pub fn get_cleanup_time_ms(&self) -> u64 {
        self.archive.clock_ms.saturating_sub(self.floors.cleanup_delay_ms)
    }

    /// The files and archived deltas of versions replaced before this time may be deleted.
    pub fn get_cleanup_horizon_ms(&self, table: &TableRecord) -> u64 {
        table.retention.get_horizon_ms(self.get_cleanup_time_ms())
    }

    pub fn get_backlog(&self) -> Backlog {
        Backlog { transaction_count: self.outcomes.len() as u64, ..self.tables.compute_backlog() }
    }

    fn get_first_table_id(&self) -> u64 {
        compute_table_id_range(self.created_at_ms).start.0
    }

    fn get_table_mut(&mut self, table_id: TableId) -> Result<&mut TableRecord> {
        let table = self.tables.get_mut(&table_id);
        table.map(Arc::make_mut).ok_or_else(|| build_table_not_found(table_id))
    }

    fn change_metadata(&mut self, change: MetadataChange) {
        if let MetadataChange::Table(table_id, info) = &change {
            self.tables.mark_unsettled(*table_id);
            if self.log_format_version >= FormatVersion::V3 {
                self.track_table_name(*table_id, info.as_deref());
            }
        }
        self.metadata_version += 1;
        change.clone().apply_to(&mut self.metadata);
        self.metadata_changes.push(change);
    }

    fn update_table_info(&mut self, table_id: TableId, update: impl FnOnce(&mut TableInfo)) {
        let Some(previous_info) = self.metadata.tables.get(&table_id) else { return };
        let mut info = TableInfo::clone(previous_info);
        update(&mut info);
        if info != **previous_info {
            self.change_metadata(MetadataChange::Table(table_id, Some(Arc::new(info))));
        }
    }

    fn apply_once(
        &mut self,
        transaction_id: TransactionId,
        table_id: TableId,
        digest: RequestDigest,
        apply: impl FnOnce(&mut Self) -> Result<Output>,
    ) -> Result<Output> {
        let key = OutcomeKey { transaction_id, table_id };
        if let Some(output) = self.find_outcome(key, digest, |_| false)? {
            return Ok(output);
        }
        let result = apply(self);
        self.outcomes.record_result(key, digest, result.clone());
        result
    }

    fn apply_tick(&mut self, tick: &Tick) {
        if self.created_at_ms == 0 {
            // Numbers that derive from the creation time do not repeat those of an earlier cluster
            // on the same bucket, whose ids are in object keys and on the disks of cache nodes.
            self.created_at_ms = tick.now_ms.max(1);
            self.next_table_id = self.get_first_table_id();
            self.metadata_version = self.next_table_id;
            self.archive.metadata_version = self.metadata_version;
        }
        self.grant_lease_grace(tick.now_ms);
        let floors = &mut self.floors;
        floors.clock_ms = floors.clock_ms.max(tick.now_ms);
        floors.cleanup_delay_ms = 2 * tick.transaction_lifetime_ms;
        for (floor_ms, age_ms) in [
            (&mut floors.transaction_ms, tick.transaction_lifetime_ms),
            (&mut floors.shared_upload_ms, 2 * tick.transaction_lifetime_ms),
            (&mut floors.upload_ms, tick.orphan_age_ms),
        ] {
            *floor_ms = tick.now_ms.saturating_sub(age_ms).max(*floor_ms);
        }
        self.remove_expired_outcomes();

        self.shared_object_marks.remove_expired_marks(&self.floors);

        if !self.is_replaying_version_3() {
            let cursor = &mut self.removed_tick_cursor;
            for table_id in advance_cursor(&self.removed_tables, cursor, tick.table_count) {
                self.truncate_dropped_history(table_id);
            }
        }

        let visited_ids = advance_cursor(&self.tables, &mut self.tick_cursor, tick.table_count);
        let (Some(first_id), Some(last_id)) = (visited_ids.first(), visited_ids.last()) else {
            return;
        };
        let unsettled_ids = self.tables.get_unsettled_ids().range(*first_id..=*last_id);
        let mut table_ids = Vec::from_iter(unsettled_ids.copied());
        table_ids.retain(|id| !self.expire_staged_table(*id) && self.check_expiring_entries(*id));
        let changed_pauses = self.update_tables(&table_ids, |state, index, table| {
            state.expire_table_entries(table_ids[index], table)
        });
        for (table_id, is_paused) in table_ids.into_iter().zip(changed_pauses) {
            if let Some(is_paused) = is_paused {
                self.update_table_info(table_id, |info| info.is_compaction_paused = is_paused);
            }
        }
    }

    /// Whether the table has entries that expire now. If none ever will, it becomes settled.
    fn check_expiring_entries(&mut self, table_id: TableId) -> bool {
        let (table, Some(info)) = (&self.tables[&table_id], self.metadata.tables.get(&table_id))
        else {
            return false;
        };
        if table.has_expiring_entries(info, &self.floors) {
            return true;
        }
        if table.is_settled(info) {
            self.tables.mark_settled(table_id);
        }
        false
    }

    /// Drops a table's old deltas, expired leases and unused pins. Returns whether its compaction is
    /// paused, if that has changed.
    fn expire_table_entries(
        &self,
        table_id: TableId,
        table: &mut Arc<TableRecord>,
    ) -> Option<bool> {
        let info = self.metadata.tables.get(&table_id)?;
        Arc::make_mut(table).expire_entries(info, &self.floors, self.get_cleanup_time_ms());
        Some(table.has_compaction_lease()).filter(|it| *it != info.is_compaction_paused)
    }

    /// The planner works from an older state, so a change may name a table that is gone.
    fn apply_placement_change(&mut self, mut change: MetadataChange) {
        match &mut change {
            MetadataChange::Placement(table_id, _) if !self.tables.contains_key(table_id) => return,
            MetadataChange::CacheNode(node_id, Some(info)) => {
                let known_info = self.metadata.cache_nodes.get(node_id);
                info.is_draining = known_info.is_some_and(|known_info| known_info.is_draining);
            }
            _ => {}
        }
        self.change_metadata(change);
    }

    fn apply_table_updates(&mut self, updates: &[TableUpdate]) {
        // If the leader fails before the last part, the next object must list every table.
        self.archive.needs_directory = true;
        for update in updates {
            if let Some(table) = self.find_archived_table_mut(update.table_id) {
                table.archive.apply_update(update);
                table.unarchived_excerpts.clear();
                update.garbage_batches.iter().for_each(|batch| table.garbage.add_batch(batch));
            }
        }
    }
}

/// The ids that only a cluster with this creation time assigns.
pub(crate) fn compute_table_id_range(created_at_ms: u64) -> Range<TableId> {
    let time_s = created_at_ms / 1000 + 1;
    TableId(time_s << ID_BITS_PER_SECOND)..TableId((time_s + 1) << ID_BITS_PER_SECOND)
}

/// Returns up to `table_count` ids from `cursor` on, and moves it past them, or back to the start.
fn advance_cursor<T>(
    tables: &OrdMap<TableId, T>,
    cursor: &mut TableId,
    table_count: usize,
) -> Vec<TableId> {
    let table_ids = tables.range(*cursor..).map(|(table_id, _)| *table_id);
    let mut table_ids: Vec<TableId> = table_ids.take(table_count + 1).collect();
    let has_more_tables = table_ids.len() > table_count;
    *cursor = table_ids.pop_if(|_| has_more_tables).unwrap_or_default();
    table_ids
}

fn build_table_not_found(table_id: TableId) -> Error {
    error!(TableNotFound, "table {table_id} does not exist")
}
