//! Staged manifests and their commit.
//!
//! A manifest is checked when it is staged, because a Lance client shows its user the error of
//! that upload but treats every error of `version/create` as a lost race. Only the checked intent
//! is kept, in memory: a node that dies loses a commit that was never acknowledged.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use pennon_core::{
    CommitRequest, Error, ErrorKind, Intent, NodeId, Result, TableId, TableState, Version, ensure,
    error,
};
use pennon_lance::{check_data_replacement, check_overwrite_read_version};
use pennon_transport::run_detached;
use tokio::time::{Instant, sleep};

use super::{
    Handle, LanceCommitter,
    conflict_commit::check_passed_gaps,
    handle::CommitOutcome,
    peer::{PeerRequest, send_request},
    repeats::{check_repeat, derive_transaction_id},
    staged_commits::{CheckStart, PreparedCommit, STAGED_COMMIT_LIFETIME},
    table_source::release_lease,
};
use crate::write::Caller;

/// A Lance client does not repeat `version/create`, so the node waits this long for a leader.
const CATALOG_TIMEOUT: Duration = Duration::from_secs(25);
const CATALOG_RETRY_DELAY: Duration = Duration::from_millis(100);
/// A write that omits columns conflicts with a backfill unless its transaction id is newer, and the
/// clock of an id lags by network delays. So the reply to a backfill waits for this long.
const MAX_CLOCK_LAG: Duration = Duration::from_millis(200);

/// A manifest that a client asks to commit.
#[derive(Clone)]
pub struct StagedManifest {
    pub table_id: TableId,
    pub version: Version,
    /// The gateway key. The caller has checked that it belongs to the table and the version.
    pub key: String,
    /// The node whose gateway received it.
    pub node_id: NodeId,
}

/// What holds for at least one commit of a batch.
#[derive(Default)]
struct BatchSummary {
    is_backfill: bool,
    needs_reload: bool,
}

/// Checks `manifest` and keeps its intent. A lost race is reported by the commit, not here.
/// `keeps_own_manifest` holds for a client that commits by a PUT, whose reply cannot cause a reload.
pub async fn stage_manifest(
    committer: &Arc<LanceCommitter>,
    handle: &Arc<Handle>,
    staged: &StagedManifest,
    manifest: Bytes,
    keeps_own_manifest: bool,
) -> Result<()> {
    let (table_id, checked_at) = (staged.table_id, Instant::now());
    let name_epoch =
        committer.cluster.catalog.read_metadata(|it| it.name_epochs.get(&table_id).copied());
    let check_start =
        CheckStart { checked_at, table_id, name_epoch: name_epoch.unwrap_or_default() };
    let parent_version = Version(staged.version.0.saturating_sub(1));
    let commit = async {
        // After a lost race the client lists only newer versions, so this must not wait for its retry.
        check_passed_gaps(committer, handle, table_id, parent_version, &manifest).await?;
        let commit = prepare_commit(committer, staged, &manifest, keeps_own_manifest).await?;
        if parent_version >= Version::FIRST {
            check_overwrite_read_version(&commit.intent)?;
        }
        let parent = load_table_state(committer, table_id, parent_version);
        let end_version = handle.get_truncation_end_version(parent_version);
        check_data_replacement(&commit.intent, end_version, parent).await?;
        Ok::<_, Error>(commit)
    };
    let commit = commit.await;
    if let Err(error) = &commit
        && error.kind != ErrorKind::Conflict
    {
        handle.finish_commit(CommitOutcome::Refused);
        return Err(error.clone());
    }
    let (memory, key) = (&committer.runtime.memory, staged.key.clone());
    committer.staged_commits.insert(memory, key, commit, handle.clone(), check_start).await
}

pub(super) async fn load_table_state(
    committer: &LanceCommitter,
    table_id: TableId,
    version: Version,
) -> Result<TableState> {
    let table = committer.tables.open_table(table_id).await?;
    committer.tables.get_table_state(&table, version).await
}

/// Has the table's primary check `manifest`, or this node if the primary does not answer.
async fn prepare_commit(
    committer: &Arc<LanceCommitter>,
    &StagedManifest { table_id, version, .. }: &StagedManifest,
    manifest: &Bytes,
    keeps_own_manifest: bool,
) -> Result<PreparedCommit> {
    let manifest = manifest.clone();
    let request = PeerRequest::PrepareCommit { table_id, version, manifest, keeps_own_manifest };
    let send = |node_id| send_request(committer, node_id, request.clone());
    let commit = retry_transient_errors(|| async {
        match send(committer.cluster.find_primary(table_id)).await {
            Err(error) if error.kind.is_transient() => send(committer.cluster.info.id).await,
            reply => reply,
        }
    });
    commit.await?.ok_or_else(|| error!(Internal, "the primary answered a manifest with no intent"))
}

/// Commits all of `manifests`, each as exactly the version that it names, or none of them.
/// Returns whether the client should load a committed manifest instead of keeping its own.
pub async fn commit_staged_manifests(
    committer: &Arc<LanceCommitter>,
    manifests: Vec<StagedManifest>,
    caller: Caller,
) -> Result<bool> {
    let committer = committer.clone();
    run_detached(async move {
        let result = match submit_commits(&committer, &manifests, &caller).await {
            Err(error) => {
                check_repeat(&committer, &manifests, error).await.map(|()| BatchSummary::default())
            }
            result => result,
        };
        let finish_commit = |staged: &StagedManifest| {
            let (outcome, label) = match &result {
                Ok(_) => (CommitOutcome::Committed(staged.version), "committed"),
                Err(error) if error.kind == ErrorKind::Conflict => {
                    (CommitOutcome::LostRace, "lost_race")
                }
                Err(_) => (CommitOutcome::Refused, "refused"),
            };
            metrics::counter!("pennon_lance_commits_total", "outcome" => label).increment(1);
            let request = PeerRequest::FinishCommit { key: staged.key.clone(), outcome };
            send_request(&committer, staged.node_id, request)
        };
        join_all(manifests.iter().map(finish_commit)).await;
        let creations =
            manifests.iter().filter(|it| result.is_ok() && it.version == Version::FIRST);
        let fences: Vec<_> =
            creations.map(|it| (committer.writer.fence_new_table)(it.table_id)).collect();
        join_all(fences).await;
        let BatchSummary { is_backfill, needs_reload } = result?;
        if is_backfill {
            sleep(MAX_CLOCK_LAG).await;
        }
        Ok(needs_reload)
    })
    .await
}

async fn submit_commits(
    committer: &Arc<LanceCommitter>,
    manifests: &[StagedManifest],
    caller: &Caller,
) -> Result<BatchSummary> {
    let catalog = &committer.cluster.catalog;
    let commits =
        join_all(manifests.iter().map(|staged| get_prepared_commit(committer, staged))).await;
    // In the repeat of a batch that lost a race, the other tables' manifests are no longer staged.
    let mut errors = commits.iter().filter_map(|commit| commit.as_ref().err());
    if let Some(conflict) = errors.find(|error| error.kind == ErrorKind::Conflict) {
        return Err(conflict.clone());
    }
    let commits = commits.into_iter().collect::<Result<Vec<_>>>()?;
    let needs_reload = commits.iter().any(|commit| commit.needs_reload);
    let (mut requests, mut leases) = (Vec::new(), Vec::new());
    for (staged @ &StagedManifest { table_id, .. }, commit) in manifests.iter().zip(commits) {
        let transaction_id = derive_transaction_id(staged, catalog.get_time_ms());
        requests.push(CommitRequest { transaction_id, table_id, intent: commit.intent });
        leases.push(release_lease(committer, table_id, commit.lease_id));
    }
    let commit = || async {
        caller.refresh_grants(catalog).await?;
        manifests.iter().try_for_each(|it| caller.check_permission(catalog, Some(it.table_id)))?;
        catalog.commit_atomically(requests.clone(), caller.get_key_hash()).await
    };
    let result = match retry_transient_errors(commit).await {
        Err(error) if !error.kind.is_transient() => {
            record_rejection(committer, &requests[0], error).await
        }
        result => result.map(drop),
    };
    if !matches!(&result, Err(error) if error.kind.is_transient()) {
        join_all(leases).await;
    }
    let is_backfill = |request: &CommitRequest| matches!(&request.intent, Intent::Lance { change, .. } if change.is_backfill);
    result.map(|_| BatchSummary { is_backfill: requests.iter().any(is_backfill), needs_reload })
}

/// A delayed copy of the batch could otherwise land after an undrop or a thaw. A batch lands whole,
/// so the outcome of one `request` decides it. Succeeds if such a copy has landed already.
async fn record_rejection(
    committer: &LanceCommitter,
    request: &CommitRequest,
    error: Error,
) -> Result<()> {
    let catalog = &committer.cluster.catalog;
    let reject = || catalog.reject(request.transaction_id, request.table_id, error.clone());
    match retry_transient_errors(reject).await {
        Err(cause) if cause.kind.is_transient() => {
            Err(error!(OutcomeUnknown, "{error}, and that rejection is not recorded: {cause}"))
        }
        outcome => outcome.map(drop),
    }
}

async fn get_prepared_commit(
    committer: &Arc<LanceCommitter>,
    staged: &StagedManifest,
) -> Result<PreparedCommit> {
    let &StagedManifest { table_id, version, ref key, node_id } = staged;
    let request = PeerRequest::GetStagedCommit { key: key.clone() };
    if let Some(commit) = send_request(committer, node_id, request).await? {
        return Ok(commit);
    }
    let head_version = committer.cluster.catalog.get_table_status(table_id).await?.version;
    ensure!(version > head_version, Conflict, "version {version} already exists");
    Err(error!(
        InvalidInput,
        "no manifest was staged at {key:?} through the gateway in the last {STAGED_COMMIT_LIFETIME:?}"
    ))
}

pub(super) async fn retry_transient_errors<T, F: Future<Output = Result<T>>>(
    send: impl Fn() -> F,
) -> Result<T> {
    let deadline = Instant::now() + CATALOG_TIMEOUT;
    let mut unknown_outcome = None;
    loop {
        match send().await {
            Err(error) if error.kind.is_transient() => {
                if Instant::now() >= deadline {
                    return Err(unknown_outcome.unwrap_or(error));
                }
                if error.kind == ErrorKind::OutcomeUnknown {
                    unknown_outcome = Some(error);
                }
            }
            result => return result,
        }
        sleep(CATALOG_RETRY_DELAY).await;
    }
}
