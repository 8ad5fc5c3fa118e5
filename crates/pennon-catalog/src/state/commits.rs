//! Finding the outcomes of transactions, and applying deltas.

use std::{collections::BTreeMap, sync::Arc};

use foldhash::HashSet;
use pennon_core::{
    ApiKeyHash, CommitRequest, CommitResult, Conflict, Delta, Error, FileLocation, Intent,
    Operation, RequestDigest, Result, RowTtl, TableId, TableName, Version, ensure, error,
    stored_format::FormatVersion,
};
use pennon_proto::catalog::FeedEvent;

use super::{
    CatalogState, Floors, OutcomeKey, Output, Record, TableRecord,
    parallel::MIN_PARALLEL_TABLE_COUNT,
};

/// Tables in one atomic commit.
const MAX_TABLE_COUNT: usize = 1000;

pub(crate) enum CommitLookup {
    /// The table of each request.
    Tables(Vec<Arc<TableRecord>>),
    /// The transaction has committed before.
    Repeat(Vec<CommitResult>),
}

impl CatalogState {
    /// Looks for a repeat before anything that could reject a valid commit.
    pub fn look_up_commit(
        &self,
        requests: &[CommitRequest],
        digest: RequestDigest,
        table_name: Option<&TableName>,
        key_hash: Option<&ApiKeyHash>,
    ) -> Result<CommitLookup> {
        let count = requests.len();
        ensure!(count > 0, InvalidInput, "the commit names no table");
        ensure!(
            count <= MAX_TABLE_COUNT,
            LimitExceeded,
            "the commit names {count} tables, over the limit of {MAX_TABLE_COUNT}"
        );
        let keys = requests.iter().map(|&CommitRequest { transaction_id, table_id, .. }| {
            OutcomeKey { transaction_id, table_id }
        });
        if let Some(results) = self.find_commit_results(keys, digest)? {
            return Ok(CommitLookup::Repeat(results));
        }
        self.check_restore_archived()?;
        let mut tables = Vec::with_capacity(count);
        for (index, &CommitRequest { table_id, .. }) in requests.iter().enumerate() {
            let is_repeated = requests[..index].iter().any(|other| other.table_id == table_id);
            ensure!(!is_repeated, InvalidInput, "the commit names table {table_id} twice");
            if let Some(key_hash) = key_hash {
                self.metadata.check_write_permission(key_hash, Some(table_id))?;
            }
            // A rejection after it is logged would also fail the commits that are resolved against it.
            if let Intent::Write(write) = &requests[index].intent {
                self.check_row_ttl(table_id, &write.transaction_properties)?;
            }
            if let Intent::Compaction(compaction) = &requests[index].intent {
                self.get_table(table_id)?.check_merge_after_purge(compaction)?;
            }
            tables.push(self.get_table(table_id)?.clone());
        }
        if let Some(name) = table_name {
            self.check_name_owner(name, Some(requests[0].table_id))?;
        }
        Ok(CommitLookup::Tables(tables))
    }

    pub(super) fn apply_commit(
        &mut self,
        deltas: &[Arc<Delta>],
        digest: RequestDigest,
    ) -> Result<Output> {
        if let Some(results) = self.find_commit_results(deltas.iter().map(get_key), digest)? {
            return Ok(Output::Commits(results));
        }
        for delta in deltas {
            self.check_delta(self.get_table(delta.table_id)?, delta)?;
            if deltas.len() > 1 {
                self.get_table(delta.table_id)?.history.get_head().clone().apply_delta(delta)?;
            }
        }
        let mut results = Vec::with_capacity(deltas.len());
        for delta in deltas {
            let is_version_1 = self.is_replaying_version_1();
            self.get_table_mut(delta.table_id)?.apply_delta(delta.clone(), is_version_1)?;
            results.push(self.record_applied_delta(delta, digest));
        }
        Ok(Output::Commits(results))
    }

    /// Applies those of many consecutive commits that no earlier one of them can affect, and returns
    /// the index and the output of each. The others, and any that fail, have had no effect.
    pub(super) fn apply_independent_commits(&mut self, records: &[Record]) -> Vec<(usize, Output)> {
        if records.len() < MIN_PARALLEL_TABLE_COUNT {
            return Vec::new();
        }
        let (mut table_ids, mut transaction_ids) = (HashSet::default(), HashSet::default());
        let mut commits = Vec::new();
        for (index, record) in records.iter().enumerate() {
            let Record::Commit(deltas, digest) = record else { break };
            let mut is_independent = true;
            for delta in deltas {
                is_independent &=
                    table_ids.insert(delta.table_id) & transaction_ids.insert(delta.transaction_id);
            }
            if let [delta] = deltas.as_slice()
                && is_independent
                && delta.version > Version::FIRST
                && self.tables.contains_key(&delta.table_id)
            {
                commits.push((index, delta, *digest));
            }
        }
        let table_ids: Vec<_> = commits.iter().map(|(_, delta, _)| delta.table_id).collect();
        let are_applied = self.update_tables(&table_ids, |state, index, table| {
            let (_, delta, digest) = commits[index];
            matches!(state.find_commit_results([get_key(delta)].into_iter(), digest), Ok(None))
                && state.check_delta(table, delta).is_ok()
                && (Arc::make_mut(table).apply_delta(delta.clone(), state.is_replaying_version_1()))
                    .is_ok()
        });
        let applied_commits = commits.into_iter().zip(are_applied).filter(|(_, it)| *it);
        Vec::from_iter(applied_commits.map(|((index, delta, digest), _)| {
            (index, Output::Commits(vec![self.record_applied_delta(delta, digest)]))
        }))
    }

    fn record_applied_delta(&mut self, delta: &Arc<Delta>, digest: RequestDigest) -> CommitResult {
        if delta.version == Version::FIRST {
            self.update_table_info(delta.table_id, |info| info.is_created = true);
        }
        // The name of the time column would now select other values.
        if let names @ [_, ..] = delta.change.replaced_column_names.as_slice() {
            let follows_renames = self.get_cluster_version() >= FormatVersion::V7;
            self.update_table_info(delta.table_id, |info| {
                if let Some(mut ttl) = info.row_ttl.take_if(|ttl| names.contains(&ttl.column))
                    && follows_renames
                    && let Some((_, new_name)) =
                        delta.change.renamed_columns.iter().find(|it| it.0 == ttl.column)
                {
                    ttl.column.clone_from(new_name);
                    info.row_ttl = Some(ttl);
                }
            });
        }
        let result = delta.get_commit_result();
        self.outcomes.record_commit(get_key(delta), digest, result.clone());
        self.events.push(FeedEvent::Delta(delta.clone()));
        result
    }

    /// The results of transactions that have all committed, or `None` if none has an outcome.
    fn find_commit_results(
        &self,
        keys: impl ExactSizeIterator<Item = OutcomeKey> + Clone,
        digest: RequestDigest,
    ) -> Result<Option<Vec<CommitResult>>> {
        let transaction_count = keys.len();
        let is_in_request = |table_id| keys.clone().any(|key| key.table_id == table_id);
        let mut results = Vec::new();
        for key in keys.clone() {
            match self.find_outcome(key, digest, is_in_request)? {
                Some(Output::Commits(result)) => results.extend(result),
                Some(_) => {
                    return Err(error!(TableNotFound, "table {} does not exist", key.table_id));
                }
                None => {}
            }
        }
        ensure!(
            results.is_empty() || results.len() == transaction_count,
            InvalidInput,
            "some of the transaction ids belong to an earlier commit"
        );
        Ok((!results.is_empty()).then_some(results))
    }

    fn check_delta(&self, table: &TableRecord, delta: &Delta) -> Result<()> {
        let head = table.history.get_head();
        ensure!(
            head.is_parent_of(delta),
            Unavailable,
            "version {} of table {} was resolved against a stale head",
            delta.version,
            delta.table_id
        );
        self.check_deletion_marks(table, delta)?;
        self.check_row_ttl(delta.table_id, &delta.change.transaction_properties)?;
        table.check_admission(delta, &self.floors)
    }

    /// A delete of expired rows may arrive after its time to live was changed or ended.
    fn check_row_ttl(
        &self,
        table_id: TableId,
        properties: &BTreeMap<String, String>,
    ) -> Result<()> {
        if let Some(property) = properties.get(RowTtl::PROPERTY_NAME) {
            let ttl = self.get_table_info(table_id)?.row_ttl.as_deref();
            ensure!(
                ttl.is_some_and(|ttl| ttl.format_property() == *property),
                InvalidInput,
                "the time to live of table {table_id} is no longer {property}"
            );
        }
        Ok(())
    }
}

fn get_key(delta: &Arc<Delta>) -> OutcomeKey {
    OutcomeKey { transaction_id: delta.transaction_id, table_id: delta.table_id }
}

impl TableRecord {
    /// Checks a delta against the leases, the upload floors and the marks of cleanup.
    pub fn check_admission(&self, delta: &Delta, floors: &Floors) -> Result<()> {
        self.check_not_frozen()?;
        match delta.operation {
            Operation::Lance { .. } => {
                self.check_shared_files_after_purge(delta)?;
                return self.garbage.check_unmarked(delta);
            }
            Operation::Compaction if self.has_compaction_lease() => {
                let conflict =
                    Conflict { winning_version: self.get_version(), key: None, row_id: None };
                return Err(Error::from_conflict(conflict, "a lease suspends compaction"));
            }
            _ => {}
        }
        for file in delta.change.added_fragments.iter().flat_map(|state| &state.fragment.files) {
            let (epoch_ms, floor_ms) = match file.location {
                FileLocation::Standalone => (file.id.get_timestamp_ms(), floors.upload_ms),
                FileLocation::Shared { object_id, .. } => {
                    (object_id.get_timestamp_ms(), floors.shared_upload_ms)
                }
                FileLocation::External { .. } => {
                    self.garbage.check_first_addition(delta)?;
                    return self.garbage.check_unmarked(delta);
                }
            };
            ensure!(
                epoch_ms >= self.get_purge_floor_ms(),
                Expired,
                "the upload of file {} began before a purge of the table; send the write again",
                file.id
            );
            ensure!(
                epoch_ms >= floor_ms,
                Expired,
                "file {} has upload epoch {epoch_ms}, below the upload floor {floor_ms}",
                file.id
            );
        }
        Ok(())
    }
}
