//! The steps of a purge, in order. Nothing is lost before `CommitPurge`, and the catalog finishes the
//! erasure of the store after it, whatever becomes of this node.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use pennon_core::{
    ErrorKind, FileId, FileLocation, Fragment, NodeId, Result, TableId, TableState, Version,
    ensure, error, stored_format::FormatVersion,
};
use pennon_lance::build_empty_commit;
use pennon_proto::{
    admin::PurgeReport,
    catalog::{Command, VersionRange},
    service::VersionSelector,
};
use tokio::time::{Instant, sleep};

use super::{
    PurgeMessage, Purger, RunningPurge,
    nodes::{NodeFaults, POLL_INTERVAL, retry_step},
};
use crate::{
    jobs::{compaction::rewrite_files, export::export_table_now, row_ids::assign_row_ids},
    tables::Table,
};

/// A Lance commit that replaces the table's files starts the purge again.
const MAX_ATTEMPT_COUNT: usize = 3;
/// The reads and writes that have pinned an earlier version get at least this long to finish.
const GRACE_PERIOD: Duration = Duration::from_secs(2);
/// Covers the differences between the nodes' estimates of catalog time.
const EPOCH_MARGIN: Duration = Duration::from_millis(200);
/// A catalog node counts as down once it has not answered for this long.
const MAX_SILENCE: Duration = Duration::from_secs(3);
/// For the snapshots of the catalog nodes, after the store is erased.
const LOG_ERASURE_TIMEOUT: Duration = Duration::from_secs(300);

impl Purger {
    pub(super) async fn purge_table(
        self: &Arc<Self>,
        table_id: TableId,
        purge: &RunningPurge,
    ) -> Result<PurgeReport> {
        let catalog = &self.cluster.catalog;
        let range = VersionRange { after: None, limit: 1, is_descending: false };
        let oldest_versions = retry_step(|| catalog.list_versions(table_id, range)).await?;
        let (mut attempt_count, mut faults) = (1, NodeFaults::default());
        let first_version = loop {
            match self.give_up_versions(table_id, purge, &mut faults).await {
                Err(error)
                    if error.kind == ErrorKind::Conflict && attempt_count < MAX_ATTEMPT_COUNT =>
                {
                    attempt_count += 1
                }
                result => break result?,
            }
        };
        // The periodic archive does the same, later.
        let _ = catalog.execute(Command::Archive).await;
        for node_id in self.wait_for_catalog(table_id, first_version).await? {
            faults
                .missed_nodes
                .insert(node_id, error!(Unavailable, "the catalog node does not answer"));
        }
        // Until the first round has ended, a node can still copy an old page from another.
        let (request, isolated_request) =
            (PurgeMessage::EraseCache(table_id), PurgeMessage::CloseAndEraseCache(table_id));
        for _ in 0..2 {
            self.send_to_nodes::<()>(&request, &isolated_request, &mut faults).await?;
        }
        faults.check_none_missed(first_version)?;
        let oldest_version = oldest_versions.first().map(|info| info.version);
        Ok(PurgeReport {
            first_retained_version: first_version,
            expired_versions: oldest_version.map(|version| (version, Version(first_version.0 - 1))),
            down_node_ids: faults.isolated_node_ids.into_iter().collect(),
        })
    }

    /// Commits a version that has no deleted row, and gives up the earlier ones. Returns that version.
    async fn give_up_versions(
        self: &Arc<Self>,
        table_id: TableId,
        purge: &RunningPurge,
        faults: &mut NodeFaults,
    ) -> Result<Version> {
        let (catalog, tables) = (&self.cluster.catalog, &self.compactor.tables);
        retry_step(|| catalog.check_purge(table_id)).await?;
        let _permit = self.rewrite_permits.acquire().await;
        let table = &retry_step(|| tables.open_table(table_id)).await?;
        let start_version =
            retry_step(|| tables.resolve_version(table, VersionSelector::Latest)).await?;
        self.check_indexer(table).await?;
        // Only then can its fragments be merged.
        retry_step(|| assign_row_ids(&self.cluster, &self.committer, table)).await?;

        // Whatever has read an earlier version names its files before the floor.
        let upload_floor_ms =
            self.drain_uploads(table_id, true, faults).await? + EPOCH_MARGIN.as_millis() as u64;
        sleep(2 * EPOCH_MARGIN).await;
        // The writes in flight commit before the floor would refuse them.
        self.drain_uploads(table_id, false, faults).await?;
        retry_step(|| {
            catalog.execute(Command::StartPurge { table_id, start_version, upload_floor_ms })
        })
        .await?;

        // It follows the merges that the leader had accepted, and its delta has no key.
        let commit_empty_version = || {
            self.committer
                .commit_on_head(table, |id| Ok(Some(build_empty_commit(&table.get_head(), id))))
        };
        retry_step(commit_empty_version).await?;
        let checked_state = self.read_head(table).await?;
        let (checked_version, file_ids) =
            (checked_state.version, list_stale_files(table, &checked_state, upload_floor_ms)?);
        drop(checked_state);
        retry_step(|| rewrite_files(&self.compactor, table, &file_ids)).await?;
        let first_version = self.rebuild_indexes(table, start_version).await?;

        let grace_end = Instant::now() + GRACE_PERIOD;
        retry_step(|| self.export_version(table_id, first_version)).await?;
        // An earlier export may still be copying files.
        self.drain_uploads(table_id, false, faults).await?;
        if catalog.has_cluster_version(FormatVersion::V7) {
            let request = PurgeMessage::WaitForLatePuts(table_id);
            self.send_to_nodes::<()>(&request, &request, faults).await?;
        }
        // The client may have moved to another node, whose report calls the later versions retained. The
        // polls that a pause of this node has delayed arrive before the grace period ends.
        while *purge.polled_at.lock() < grace_end.into_std() {
            sleep(POLL_INTERVAL / 5).await;
        }
        let commit =
            Command::CommitPurge { table_id, checked_version, first_version, upload_floor_ms };
        retry_step(|| catalog.execute(commit.clone())).await.map(|_| first_version)
    }

    pub(super) async fn read_head(&self, table: &Table) -> Result<TableState> {
        retry_step(|| self.compactor.tables.resolve_version(table, VersionSelector::Latest))
            .await?;
        Ok(table.get_head())
    }

    /// Waits for the uploads that run on any node. Returns the latest of the nodes' times after that.
    async fn drain_uploads(
        self: &Arc<Self>,
        table_id: TableId,
        cancels_index_builds: bool,
        faults: &mut NodeFaults,
    ) -> Result<u64> {
        let request = PurgeMessage::WaitForUploads { table_id, cancels_index_builds };
        let isolated_request = PurgeMessage::CloseAndWaitForUploads(table_id);
        // A node that is missed here may finish an old upload after the scan, although it is back by the end.
        let times_ms = self.send_to_nodes::<u64>(&request, &isolated_request, faults).await?;
        Ok(times_ms.into_iter().fold(self.cluster.catalog.get_time_ms(), u64::max))
    }

    async fn export_version(&self, table_id: TableId, version: Version) -> Result<()> {
        self.cluster.catalog.execute(Command::Archive).await?;
        let result = export_table_now(&self.exporter, table_id).await;
        // Another export may have overtaken this one, which then fails.
        if self.cluster.catalog.get_table_status(table_id).await?.exported_version >= Some(version)
        {
            return Ok(());
        }
        match result {
            Err(error) if error.kind != ErrorKind::AlreadyExists => Err(error),
            // Another export has written the manifest, which the next attempt records.
            _ => Err(error!(Unavailable, "version {version} is not exported")),
        }
    }

    /// Waits until the store and the logs are erased. Returns the catalog nodes that are down.
    async fn wait_for_catalog(
        &self,
        table_id: TableId,
        first_version: Version,
    ) -> Result<Vec<NodeId>> {
        let (mut erased_at, mut silence) = (None, (Vec::new(), Instant::now()));
        loop {
            let progress = retry_step(|| self.cluster.catalog.get_purge_progress(table_id)).await?;
            if progress.silent_node_ids != silence.0 {
                silence = (progress.silent_node_ids, Instant::now());
            }
            if progress.erased_version < first_version {
                progress.error.map_or(Ok(()), Err)?;
            } else if progress.pending_node_ids.is_empty()
                && (silence.0.is_empty() || silence.1.elapsed() >= MAX_SILENCE)
            {
                return Ok(silence.0);
            } else {
                ensure!(
                    erased_at.get_or_insert_with(Instant::now).elapsed() < LOG_ERASURE_TIMEOUT,
                    Internal,
                    "catalog nodes {:?} have not erased their logs within {LOG_ERASURE_TIMEOUT:?}",
                    progress.pending_node_ids
                );
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}

/// The files that may hold more than the live rows' values, and those that the catalog is about to erase.
fn list_stale_files(
    table: &Table,
    state: &TableState,
    upload_floor_ms: u64,
) -> Result<BTreeSet<FileId>> {
    let schemas = table.get_schema(&state.definition)?;
    let is_in_old_object = |fragment: &Fragment| {
        fragment.files.iter().any(|file| {
            matches!(file.location, FileLocation::Shared { object_id, .. } if object_id.get_timestamp_ms() < upload_floor_ms)
        })
    };
    let stale_fragments = state.fragments.values().filter(|it| {
        it.deletions.is_some()
            || is_in_old_object(&it.fragment)
            || schemas.lance.may_hold_unused_values(&it.fragment)
    });
    Ok(stale_fragments.flat_map(|it| &it.fragment.files).map(|file| file.id).collect())
}
