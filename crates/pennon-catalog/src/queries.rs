//! Reads of one table's retained versions.

use std::{collections::BTreeSet, sync::Arc};

use futures::future::join_all;
use pennon_core::{
    ErrorKind, HistoryPart, Result, TableHistory, TableId, TableInfo, TableState, TransactionId,
    Version, ensure, error,
};
use pennon_proto::catalog::{
    BoundedDelta, PurgeProgress, Query, QueryResult, VersionInfo, VersionRange, method,
};

use crate::{
    archive::ArchiveReader,
    cleanup::find_foreign_ref_of_table,
    config::MEMBER_REQUEST_TIMEOUT,
    context::Context,
    recovery::import::list_unused_locations,
    renumbering::list_dropped_indices,
    state::{Pin, TableRecord},
};

/// A cache node that opens a table gets no more of the keys of a bulk load. It asks for older versions.
const MAX_SENT_LARGE_DELTA_BYTES: usize = 16 << 20;
const MAX_SMALL_HISTORY_BYTES: usize = 16 << 10;

fn is_small_history(history: &TableHistory) -> bool {
    history.get_size_bytes() <= MAX_SMALL_HISTORY_BYTES && history.get_oldest_state().is_small()
}

/// Whether the encoding of `result` costs less than a change of thread.
pub(crate) fn is_small_result(result: &QueryResult) -> bool {
    match result {
        QueryResult::RecentHistory((HistoryPart::Last(history), _)) => is_small_history(history),
        QueryResult::TableState(state) => state.is_small(),
        QueryResult::Delta(BoundedDelta::Loaded(it)) => {
            it.get_size_bytes() <= MAX_SMALL_HISTORY_BYTES
        }
        QueryResult::Versions(infos) => size_of_val(&infos[..]) <= MAX_SMALL_HISTORY_BYTES,
        result => matches!(result, QueryResult::TableStatus(_)),
    }
}

/// One table in one applied state.
pub(crate) struct TableView<'a> {
    reader: &'a ArchiveReader,
    table: Arc<TableRecord>,
    info: Arc<TableInfo>,
    clock_ms: u64,
    /// The start of the conflict window.
    transaction_floor_ms: u64,
}

pub(crate) async fn answer_query(context: &Context, query: Query) -> Result<QueryResult> {
    Ok(match query {
        Query::DroppedIndices {} => {
            QueryResult::DroppedIndices(list_dropped_indices(&context.replica.clone_state()))
        }
        Query::RecentHistory { table_id } => {
            let mut history = TableView::new(context, table_id)?.table.history.clone();
            let is_small = is_small_history(&history);
            let split = move || {
                history
                    .truncate_before(history.find_size_limit_version(MAX_SENT_LARGE_DELTA_BYTES));
                history.split_into_parts()
            };
            let parts = if is_small { split() } else { context.run_blocking(split).await? };
            QueryResult::RecentHistory(context.replica.history_transfers.start_transfer(parts)?)
        }
        Query::HistoryPart { transfer_id, index } => QueryResult::HistoryPart(
            context.replica.history_transfers.read_part(transfer_id, index)?,
        ),
        Query::SmallTableHeads { table_ids } => {
            let state = context.replica.clone_state();
            let list_heads = move || {
                let tables = table_ids.iter().filter_map(|table_id| state.tables.get(table_id));
                let heads = tables.filter(|it| it.history.get_head().is_small()).map(|table| {
                    // Unlike `extract_head`, it keeps which versions are equivalent to the head.
                    let mut history = table.history.clone();
                    history.truncate_before(history.get_head().version);
                    history
                });
                QueryResult::SmallTableHeads(heads.collect())
            };
            context.run_blocking(list_heads).await?
        }
        Query::ChangedTables { node_id, since_ms } => {
            let state = context.replica.clone_state();
            let list_tables = move || {
                let is_placed = |table_id: &TableId| {
                    let placement = state.metadata.placements.get(table_id);
                    placement.is_some_and(|it| it.iter_holders(0).any(|id| id == node_id))
                };
                let heads = state.tables.values().map(|table| table.history.get_head());
                let table_ids =
                    heads.filter(|it| it.timestamp_ms >= since_ms).map(|it| it.table_id);
                QueryResult::ChangedTables(table_ids.filter(is_placed).collect())
            };
            context.run_blocking(list_tables).await?
        }
        Query::TableStatus { table_id } => {
            QueryResult::TableStatus(TableView::new(context, table_id)?.table.get_status())
        }
        Query::Conflicts { table_id, base_version, keys, row_ids } => {
            let check =
                context.archived_conflicts.check_conflicts(table_id, base_version, (keys, row_ids));
            QueryResult::Conflicts(check.await?)
        }
        Query::Backfills { table_id, sent_at_ms } => {
            let view = TableView::new(context, table_id)?;
            let history = &view.table.history;
            ensure!(
                history.get_last_backfill().is_none_or(|backfill| backfill.visible_at_ms.is_some()),
                Unavailable,
                "a change of the table's columns is being committed"
            );
            QueryResult::Backfills(history.check_backfills(sent_at_ms)?)
        }
        Query::RegistrationCheck { name, location, properties } => {
            let state = context.replica.clone_state();
            QueryResult::RegistrationCheck(state.check_new_table(&name, &location, &properties)?)
        }
        Query::UnfinishedExports { table_id } => {
            let state = context.replica.state.lock();
            let versions = state.get_table(table_id)?.protected_objects.keys();
            QueryResult::UnfinishedExports(versions.copied().collect())
        }
        Query::PurgeCheck { table_id } => {
            let state = context.replica.clone_state();
            state.check_purge(table_id, Version(u64::MAX))?;
            QueryResult::PurgeCheck(state.check_earlier_tables_deleted(table_id)?)
        }
        Query::PurgeProgress { table_id } => {
            QueryResult::PurgeProgress(Box::pin(read_purge_progress(context, table_id)).await?)
        }
        Query::ForeignRef { table_id } => {
            QueryResult::ForeignRef(find_foreign_ref_of_table(context, table_id).await?)
        }
        Query::LandedCommit { transaction_id } => {
            QueryResult::LandedCommit(context.replica.state.lock().find_commit(transaction_id))
        }
        Query::MayHaveLanded { transaction_id } => {
            QueryResult::MayHaveLanded(context.replica.state.lock().may_have_landed(transaction_id))
        }
        Query::RejectionKind { transaction_id } => QueryResult::RejectionKind(
            context.replica.state.lock().find_rejection_kind(transaction_id),
        ),
        Query::TransactionsAtKey { key, version } => {
            QueryResult::TransactionsAtKey(list_transactions_at_key(context, &key, version).await?)
        }
        Query::DeletedRowCount { table_id, version } => {
            QueryResult::DeletedRowCount(count_deleted_rows(context, table_id, version).await?)
        }
        Query::UnusedLocations {} => {
            QueryResult::UnusedLocations(list_unused_locations(context).await?)
        }
        Query::Versions { table_id, range } => {
            QueryResult::Versions(TableView::new(context, table_id)?.list_versions(range).await?)
        }
        Query::TableState { table_id, version } => {
            QueryResult::TableState(load_retained_state(context, table_id, version).await?)
        }
        Query::BaseState { table_id, version } => QueryResult::BaseState(
            TableView::new(context, table_id)?.load_base_state(version).await?,
        ),
        Query::Delta { table_id, version, max_bytes } => {
            let view = TableView::new(context, table_id)?;
            view.check_retained(version).await?;
            let delta = view.reader.load_delta(&view.table, version).await?;
            let delta = delta.ok_or_else(|| {
                error!(NotFound, "version {version} was registered with no delta")
            })?;
            QueryResult::Delta(match delta.get_size_bytes() {
                size_bytes if size_bytes > max_bytes => BoundedDelta::Oversized { size_bytes },
                _ => BoundedDelta::Loaded(delta),
            })
        }
    })
}

pub(crate) async fn load_retained_state(
    context: &Context,
    table_id: TableId,
    version: Version,
) -> Result<TableState> {
    let view = TableView::new(context, table_id)?;
    view.check_retained(version).await?;
    let history = view.reader.load_history(&view.table, version).await?;
    let state = match version == history.get_head().version {
        true => history.get_state(version),
        false => context.run_blocking(move || history.get_state(version)).await?,
    };
    Ok(state.expect("the history holds the version"))
}

async fn read_purge_progress(context: &Context, table_id: TableId) -> Result<PurgeProgress> {
    let (record, end_index) = {
        let state = context.replica.state.lock();
        (state.get_table(table_id)?.purge.clone().unwrap_or_default(), state.erased_log_end_index)
    };
    let (erased_version, error) = (record.erased_version, record.error);
    let mut progress = PurgeProgress { erased_version, error, ..Default::default() };
    if !context.raft.erase_log_before(end_index) {
        progress.pending_node_ids.push(context.config.node_id);
    }
    let check_member = |(node_id, address): (_, String)| async move {
        let (method, timeout) = (method::CHECK_LOG_ERASURE, MEMBER_REQUEST_TIMEOUT);
        (node_id, context.call_member(node_id, &address, method, end_index, timeout).await)
    };
    for (node_id, result) in
        join_all(context.list_other_members().into_iter().map(check_member)).await
    {
        match result {
            Ok(true) => {}
            Ok(false) => progress.pending_node_ids.push(node_id),
            Err(_) => progress.silent_node_ids.push(node_id),
        }
    }
    Ok(progress)
}

async fn count_deleted_rows(
    context: &Context,
    table_id: TableId,
    version: Version,
) -> Result<usize> {
    let table = {
        let state = context.replica.state.lock();
        let removed_table = state.removed_tables.get(&table_id).map(|removed| &removed.table);
        state.tables.get(&table_id).or(removed_table).cloned()
    };
    let purge = table.as_ref().and_then(|table| table.purge.as_ref());
    if let Some((_, row_count)) = purge.and_then(|record| record.deleted_row_counts.get(&version)) {
        return Ok(*row_count);
    }
    let delta = match table.filter(|it| (Version::FIRST..=it.get_version()).contains(&version)) {
        Some(table) => context.archive.load_delta(&table, version).await?,
        None => None,
    };
    delta.map(|delta| delta.change.deleted_rows.len()).ok_or_else(|| {
        error!(VersionNotFound, "the table with id {table_id} has no delta of version {version}")
    })
}

async fn list_transactions_at_key(
    context: &Context,
    key: &str,
    version: Version,
) -> Result<Vec<TransactionId>> {
    let state = context.replica.clone_state();
    let tables = state.iter_containing_tables(key.rsplit_once('/').map_or("", |it| it.0));
    let tables = tables.filter(|(_, it)| (Version::FIRST..=it.get_version()).contains(&version));
    let tables = Vec::from_iter(tables.map(|(_, table)| table.clone()));
    drop(state);
    let mut transaction_ids = Vec::new();
    for table in tables {
        match context.archive.load_pin(&table, version).await {
            Err(error) if error.kind == ErrorKind::VersionNotFound => {}
            pin => transaction_ids.push(pin?.info.transaction_id),
        }
    }
    Ok(transaction_ids)
}

impl<'a> TableView<'a> {
    pub fn new(context: &'a Context, table_id: TableId) -> Result<Self> {
        let state = context.replica.state.lock();
        Ok(Self {
            reader: &context.archive,
            table: state.get_table(table_id)?.clone(),
            info: state.get_table_info(table_id)?.clone(),
            clock_ms: state.floors.clock_ms,
            transaction_floor_ms: state.floors.transaction_ms,
        })
    }

    /// The pin of a retained version, and the committed time at which it was retained.
    pub async fn prepare_pin(&self, version: Version) -> Result<(Pin, u64)> {
        self.check_retained(version).await?;
        Ok((self.reader.load_pin(&self.table, version).await?, self.clock_ms))
    }

    /// Only an archived version is exported, and with a short retention the newest may have expired.
    /// Cleanup is never ahead of the archive, so it has kept that version's files.
    pub async fn prepare_export_pin(&self, version: Version) -> Result<(Pin, u64)> {
        if version != self.table.archive.get_last_version() {
            return self.prepare_pin(version).await;
        }
        Ok((self.reader.load_pin(&self.table, version).await?, self.clock_ms))
    }

    /// The files of a version outlast its retention by longer than the conflict window.
    async fn load_base_state(&self, version: Version) -> Result<TableState> {
        if let Some(state) = self.table.history.get_state(version) {
            return Ok(state);
        }
        let horizon_ms = self.get_horizon_ms().min(self.transaction_floor_ms);
        self.check_retained_since(version, horizon_ms).await.map_err(|error| match error.kind {
            ErrorKind::VersionNotFound => error!(Expired, "the read version has expired: {error}"),
            _ => error,
        })?;
        let history = self.reader.load_history(&self.table, version).await?;
        Ok(history.get_state(version).expect("the history holds the version"))
    }

    fn get_horizon_ms(&self) -> u64 {
        self.table.retention.get_horizon_ms(self.clock_ms)
    }

    /// Whether the deltas in memory show that `version` and all later ones are retained.
    fn is_recent(&self, version: Version) -> bool {
        let successor = self.table.history.get_timestamp_ms(version.get_next());
        version == self.table.get_version()
            || successor.is_some_and(|timestamp_ms| timestamp_ms >= self.get_horizon_ms())
    }

    async fn check_retained(&self, version: Version) -> Result<()> {
        self.check_retained_since(version, self.get_horizon_ms()).await
    }

    /// `horizon_ms` is at most the horizon of the table's retention.
    async fn check_retained_since(&self, version: Version, horizon_ms: u64) -> Result<()> {
        let (name, head_version) = (&self.info.name, self.table.get_version());
        ensure!(
            (Version::FIRST..=head_version).contains(&version),
            VersionNotFound,
            "version {version} of table {name} does not exist: the latest is {head_version}"
        );
        ensure!(
            !self.table.history.get_head().is_lost_version(version),
            VersionNotFound,
            "version {version} of table {name} does not exist: a recovery of the catalog has skipped it, and any commit with that number is lost"
        );
        if self.is_recent(version) || self.table.is_named(&self.info, version) {
            return Ok(());
        }
        let oldest_version =
            self.reader.find_oldest_retained_version(&self.table, horizon_ms).await?;
        ensure!(
            version >= oldest_version,
            VersionNotFound,
            "version {version} of table {name} is past its retention: the oldest retained is {oldest_version}"
        );
        Ok(())
    }

    async fn list_versions(&self, range: VersionRange) -> Result<Vec<VersionInfo>> {
        let limit = range.limit.min(VersionRange::MAX_LIMIT);
        let head = self.table.history.get_head();
        let (first, last) = match range.after {
            None => (Version::FIRST, head.version),
            Some(after) if range.is_descending => {
                (Version::FIRST, Version(after.0.saturating_sub(1)).min(head.version))
            }
            Some(after) => (Version(after.0.saturating_add(1)), head.version),
        };
        let page_first = match range.is_descending {
            true => head.iter_versions(first..=last).rev().take(limit).last(),
            false => head.iter_versions(first..=last).take(limit).next(),
        };
        let Some(mut retained_first) = page_first else { return Ok(Vec::new()) };
        if !self.is_recent(retained_first) {
            let oldest_version =
                self.reader.find_oldest_retained_version(&self.table, self.get_horizon_ms());
            retained_first = retained_first.max(oldest_version.await?);
        }
        let is_listed =
            |version: &Version| (first..=last).contains(version) && *version < retained_first;
        let named_versions: BTreeSet<_> =
            self.table.iter_named_versions(&self.info).filter(is_listed).collect();
        let mut infos: Vec<_> = named_versions
            .iter()
            .filter_map(|version| Some(self.table.pins.get(version)?.info))
            .collect();
        let page_last = head.iter_versions(retained_first..=last).take(limit).last();
        for versions in head.split_at_gaps(retained_first..=page_last.unwrap_or_default()) {
            infos.extend(self.reader.load_version_infos(&self.table, versions).await?);
        }
        if range.is_descending {
            infos.reverse();
        }
        infos.truncate(limit);
        Ok(infos)
    }
}
