//! The claims and the commits of index builds.
//!
//! An indexer's worker is a Lance client for which the gateway shows the build's base version as the
//! latest. It therefore finds no conflict, and commits "the next" version. The node takes the new
//! segment from that manifest, moves its coverage to the head, and commits it by compare-and-swap.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use pennon_core::{
    CommitRequest, ErrorKind, Index, IndexSummary, Intent, RequestDigest, Result, TableId,
    TableInfo, TableState, TransactionId, Version, ensure, error, stored_format::FormatVersion,
};
use pennon_lance::{BuiltSegment, build_empty_commit, is_index_upkeep, may_have_indexes};
use pennon_proto::{
    catalog::{Command, LeaseKind},
    indexing::IndexBuildId,
};
use pennon_transport::{decode_message, encode_message, run_detached};
use tokio::time::{Instant, sleep, timeout};

use super::{
    LanceCommitter, RunningBuild,
    commit::retry_transient_errors,
    index_changes::update_requests,
    index_queue::{IndexErrors, summarize_with_errors},
    peer::{PeerRequest, send_request},
    table_source::CommitSource,
};
use crate::{cluster::peers::method, tables::Table};

const JOB_NAME: &str = "indexing";
/// While the node's commits are paused, only another node's can win.
const MAX_ATTEMPT_COUNT: usize = 16;
/// The due tables that one claim inspects.
const MAX_CLAIM_TABLE_COUNT: usize = 1024;
const PAUSE_TIMEOUT: Duration = Duration::from_secs(20);
const FEED_TIMEOUT: Duration = Duration::from_secs(5);
const PRELOAD_TIMEOUT: Duration = Duration::from_secs(5);
const ERROR_LISTING_TIMEOUT: Duration = Duration::from_secs(5);
const LEASE_INTERVAL: Duration = Duration::from_secs(30);
const LEASE_DURATION_S: u64 = 75;

impl LanceCommitter {
    /// Starts a build of the table that has been due for longest. `open_handle` returns the id of
    /// the worker's dataset handle, and a value for the result.
    pub fn claim_index_build<T>(
        self: &Arc<Self>,
        open_handle: impl Fn(&TableInfo) -> Result<(u64, T)>,
    ) -> Result<Option<(T, Version, Vec<IndexSummary>)>> {
        let is_primary = |table_id| self.cluster.find_primary(table_id) == self.cluster.info.id;
        if self.index_queue.start_sweep() {
            let mut tables = self.tables.list_open_tables();
            tables.retain(|table| is_primary(table.get_id()));
            let heads = tables.iter().map(|table| table.get_head());
            let versions = heads.filter(may_have_indexes).map(|head| (head.table_id, head.version));
            self.index_queue.sweep_tables(&versions.collect());
            tables.retain(|table| {
                let head = table.get_head();
                (may_have_indexes(&head) || !head.numbering.dropped_index_names.is_empty())
                    && self.find_indexable_table(table.get_id()).is_some()
            });
            self.runtime.background.spawn(update_requests(self.clone(), tables));
        }
        for table_id in
            std::iter::from_fn(|| self.index_queue.pop_table()).take(MAX_CLAIM_TABLE_COUNT)
        {
            let (Some(table), Some(info), true) = (
                self.tables.get_table(table_id),
                self.find_indexable_table(table_id),
                is_primary(table_id),
            ) else {
                continue;
            };
            // Most tables of a sweep need nothing, and a handle for each would evict those of writers.
            if !self.index_queue.check_needs_build(&table.get_head())? {
                continue;
            }
            let (handle_id, value) = open_handle(&info)?;
            if let Some((version, indexes)) = self.index_queue.start_build(&table, handle_id)? {
                return Ok(Some((value, version, indexes)));
            }
        }
        Ok(None)
    }

    /// The indexes of `state`, with the errors of their builds, which only the table's primary has.
    pub async fn list_indexes(&self, state: &TableState) -> Result<Vec<IndexSummary>> {
        let (cluster, node_id) = (&self.cluster, self.cluster.find_primary(state.table_id));
        if node_id == cluster.info.id || !cluster.catalog.has_cluster_version(FormatVersion::V7) {
            return self.index_queue.list_indexes(state);
        }
        let body = encode_message(&PeerRequest::ListIndexErrors(state.table_id))?;
        let reply = cluster.peers.call(node_id, method::LANCE_COMMIT, body, ERROR_LISTING_TIMEOUT);
        // A primary that does not answer is replaced, and the next one has no errors.
        let errors = reply.await.map_or(Ok(IndexErrors::new()), |it| decode_message(&it))?;
        summarize_with_errors(state, errors)
    }

    /// A compaction lease suspends the indexer too, whose commits would conflict with its holder's.
    fn find_indexable_table(&self, table_id: TableId) -> Option<Arc<TableInfo>> {
        let info = self.cluster.catalog.read_metadata(|it| it.tables.get(&table_id).cloned());
        info.filter(|info| !info.is_compaction_paused && !info.name.is_staged())
    }

    /// Also keeps the base version of a long build readable.
    pub async fn renew_index_build(&self, id: IndexBuildId, is_rebuild: bool) -> Result<()> {
        let build = self.index_queue.renew_build(id, is_rebuild)?;
        ensure!(
            self.cluster.find_primary(id.table_id) == self.cluster.info.id,
            NotFound,
            "table {} has another primary",
            id.table_id
        );
        let needs_lease = {
            let (mut progress, now) = (build.progress.lock(), Instant::now());
            let is_due = progress.lease_due_at <= now;
            progress.lease_due_at =
                if is_due { now + LEASE_INTERVAL } else { progress.lease_due_at };
            is_due
        };
        if needs_lease {
            let (table_id, kind) = (id.table_id, LeaseKind::Reader(build.base.version));
            let command = Command::AcquireLease { table_id, kind, duration_s: LEASE_DURATION_S };
            self.cluster.catalog.acquire_revocable_lease(command).await?;
        }
        Ok(())
    }

    pub async fn finish_index_build(
        &self,
        id: IndexBuildId,
        mut errors: BTreeMap<String, String>,
    ) -> Result<()> {
        if self.find_indexable_table(id.table_id).is_none() {
            errors.values_mut().for_each(|message| *message = "a lease suspends indexing".into());
        }
        self.index_queue.finish_build(id, &errors)?;
        let result = errors.first_key_value().map_or(Ok(()), |(name, message)| {
            Err(error!(Unavailable, "cannot build index {name:?}: {message:.1000}"))
        });
        self.runtime.failures.run_table_job(JOB_NAME, id.table_id, async { result }).await.ok();
        Ok(())
    }

    /// The node's other commits to the table wait until the result is dropped.
    pub(super) async fn pause_commits(&self, table_id: TableId) -> Result<impl Sized> {
        let pause = timeout(PAUSE_TIMEOUT, self.writer.pause_commits(table_id)).await;
        pause.map_err(|_| error!(Unavailable, "table {table_id} is locked"))
    }

    /// Commits the result of `build_intent`, which must be based on the head, while the node's other
    /// commits wait. Returns the new version.
    pub async fn commit_on_head(
        &self,
        table: &Table,
        build_intent: impl Fn(TransactionId) -> Result<Option<Intent>>,
    ) -> Result<Option<Version>> {
        self.commit_request_on_head(table, None, build_intent).await
    }

    /// As [`Self::commit_on_head`]. With `identity`, a repeat of the request gets its first outcome.
    pub(super) async fn commit_request_on_head(
        &self,
        table: &Table,
        identity: Option<(TransactionId, RequestDigest)>,
        build_intent: impl Fn(TransactionId) -> Result<Option<Intent>>,
    ) -> Result<Option<Version>> {
        let (catalog, table_id) = (&self.cluster.catalog, table.get_id());
        let _pause = self.pause_commits(table_id).await?;
        for _ in 0..MAX_ATTEMPT_COUNT {
            catalog.pass_read_barrier().await?;
            let (transaction_id, digest) =
                identity.unwrap_or_else(|| (catalog.new_transaction_id(), Default::default()));
            let Some(intent) = build_intent(transaction_id)? else { return Ok(None) };
            let request = CommitRequest { transaction_id, table_id, intent };
            let commit = || catalog.commit_with_digest(request.clone(), digest, None);
            match retry_transient_errors(commit).await {
                Err(error) if error.kind == ErrorKind::Conflict => {}
                result => return result.map(|result| Some(result.version)),
            }
        }
        Err(error!(Conflict, "other commits won {MAX_ATTEMPT_COUNT} attempts to commit"))
    }
}

/// Commits the new segment in `manifest`, which the worker of `build` wrote.
pub async fn commit_built_segment(
    committer: &Arc<LanceCommitter>,
    build: Arc<RunningBuild>,
    manifest: Bytes,
) -> Result<()> {
    let committer = committer.clone();
    let commit = async move {
        let table = committer.tables.open_table(build.id.table_id).await?;
        let source = CommitSource::open(&committer, &table, true).await?;
        let segment = BuiltSegment::parse(&build.base, &manifest, source.as_ref()).await?;
        preload_segment(&committer, table.get_id(), &segment.segment).await;
        let name = segment.get_index_name();
        let is_rebuild = segment.is_complete && committer.index_queue.is_rebuild(build.id);
        let build_intent = |transaction_id| {
            let is_indexable = committer.find_indexable_table(table.get_id()).is_some();
            ensure!(is_indexable, Conflict, "a lease suspends indexing");
            let progress = build.progress.lock();
            // A rebuild also replaces the segments that the other build has added meanwhile.
            let overtaking_state = progress.overtaking_states.get(name).filter(|_| is_rebuild);
            let expected =
                overtaking_state.or(progress.committed_states.get(name)).unwrap_or(&build.base);
            segment
                .build_commit(expected, &progress.head, &progress.tracker, transaction_id)
                .map(Some)
        };
        let Some(version) = committer.commit_on_head(&table, build_intent).await? else {
            return Ok(());
        };
        let state = wait_for_state(&committer, &table, &build, version).await?;
        for other in committer.index_queue.list_builds(build.id.table_id) {
            let mut progress = other.progress.lock();
            let other_state = progress.overtaking_states.get(name).unwrap_or(&other.base);
            // Otherwise a client has changed the index, which the other build must not undo.
            if other.id != build.id && (is_same_index(other_state, &build.base, name) || is_rebuild)
            {
                progress.overtaking_states.insert(name.to_owned(), state.clone());
            }
        }
        let mut progress = build.progress.lock();
        progress.committed_states.insert(name.to_owned(), state);
        progress.commit_count += 1;
        metrics::counter!("pennon_index_commits_total").increment(1);
        Ok(())
    };
    // Lance would answer a conflict with further attempts on the same base version.
    run_detached(commit).await.map_err(|error| match error.kind {
        ErrorKind::Conflict => error!(InvalidInput, "{}", error.message),
        _ => error,
    })
}

/// Lets the nodes that search the table load `segment` before its commit. Compaction then merges the
/// fragments of the replaced segments at once, and those segments could not stand in for the outputs.
async fn preload_segment(committer: &Arc<LanceCommitter>, table_id: TableId, segment: &Index) {
    let send_to_node = |node_id| {
        let request = PeerRequest::PreloadSegment { table_id, segment: segment.clone() };
        Box::pin(send_request(committer, node_id, request))
    };
    let node_ids = committer.cluster.list_replicas(table_id, None);
    // A node that fails or is late loads the segment at its first use.
    timeout(PRELOAD_TIMEOUT, join_all(node_ids.into_iter().map(send_to_node))).await.ok();
}

fn is_same_index(left: &TableState, right: &TableState, name: &str) -> bool {
    let [left, right] = [left, right]
        .map(|state| state.indices.iter().filter(|it| it.name == name).map(|it| it.uuid));
    left.eq(right)
}

/// The state at `version`, once the tracker of `build` has reached it.
async fn wait_for_state(
    committer: &LanceCommitter,
    table: &Arc<Table>,
    build: &RunningBuild,
    version: Version,
) -> Result<TableState> {
    let deadline = Instant::now() + FEED_TIMEOUT;
    while build.progress.lock().head.version < version {
        ensure!(Instant::now() < deadline, Conflict, "the build has not seen version {version}");
        sleep(Duration::from_millis(1)).await;
    }
    committer.tables.get_table_state(table, version).await
}

/// A listing cannot omit the head, so this commits an empty version if the head is a compaction or an
/// indexer's commit. The caller holds the commit lock. Returns the head's version.
pub(super) async fn hide_head_upkeep(
    committer: &LanceCommitter,
    table_id: TableId,
) -> Result<Version> {
    let (catalog, table) =
        (&committer.cluster.catalog, committer.tables.open_table(table_id).await?);
    catalog.pass_read_barrier().await?;
    let head = table.get_head();
    let delta = table.read_history(|history| history.get_delta(head.version));
    if delta.is_some_and(|delta| !delta.is_relocation() && !is_index_upkeep(&delta)) {
        return Ok(head.version);
    }
    let transaction_id = catalog.new_transaction_id();
    let intent = build_empty_commit(&head, transaction_id);
    let version = catalog.commit(CommitRequest { transaction_id, table_id, intent }).await?.version;
    catalog.pass_read_barrier().await?;
    Ok(version)
}
