//! The requests that cache nodes send each other on behalf of Lance clients.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use pennon_core::{Index, IndexRequest, NodeId, Result, TableId, TransactionId, Version, error};
use pennon_transport::{Body, decode_message, encode_message};
use serde::{Deserialize, Serialize};

use super::{
    LanceCommitter,
    handle::{CommitOutcome, is_index_file},
    index_changes::{IndexChange, commit_index_change},
    lock_queue::LockRequest,
    staged_commits::PreparedCommit,
    translate::prepare_staged_manifest,
};
use crate::cluster::{ClusterView, peers::method};

/// Longer than any wait for a commit lock.
const PEER_TIMEOUT: Duration = Duration::from_secs(150);
/// A Lance client fails a schema change, an index build or its own compaction if fragments were
/// rewritten meanwhile, so compaction yields for this long after each sign of a Lance writer.
const COMPACTION_DELAY: Duration = Duration::from_secs(20);

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum PeerRequest {
    /// With the node whose gateway asks.
    AcquireLock(LockRequest, NodeId),
    ReleaseLock {
        lock_id: u64,
    },
    /// The size saves the primary a store request when it checks the commit.
    RecordUpload {
        table_id: TableId,
        key: String,
        size_bytes: u64,
        /// The Unix time of the store's answer.
        confirmed_at_ms: u64,
    },
    /// Answered with the checked intent. The primary has the key index.
    PrepareCommit {
        table_id: TableId,
        version: Version,
        manifest: Bytes,
        /// As in [`pennon_lance::translate_manifest`].
        #[serde(default)]
        keeps_own_manifest: bool,
    },
    /// Answered with the intent of a manifest that was staged on the receiver.
    GetStagedCommit {
        key: String,
    },
    FinishCommit {
        key: String,
        outcome: CommitOutcome,
    },
    /// See [`super::change_index`].
    ChangeIndex {
        table_id: TableId,
        name: String,
        request: Option<IndexRequest>,
        #[serde(default)]
        transaction_id: Option<TransactionId>,
    },
    /// See [`crate::search::Searcher::preload_segment`].
    PreloadSegment {
        table_id: TableId,
        segment: Index,
    },
    /// Answered with the receiver's `IndexErrors`. It needs cluster version 7.
    ListIndexErrors(TableId),
}

pub async fn handle_peer_request(committer: &Arc<LanceCommitter>, body: Bytes) -> Result<Body> {
    match decode_message(&body)? {
        PeerRequest::ListIndexErrors(table_id) => {
            encode_message(&committer.index_queue.list_errors(table_id))
        }
        request => encode_message(&execute_request(committer, request).await?),
    }
}

async fn execute_request(
    committer: &Arc<LanceCommitter>,
    request: PeerRequest,
) -> Result<Option<PreparedCommit>> {
    match request {
        PeerRequest::AcquireLock(request, node_id) => {
            committer.writer.delay_compaction(request.table_id, COMPACTION_DELAY);
            let pause_commits = committer.writer.pause_commits(request.table_id);
            let acquire_lock = committer.lock_queues.acquire_lock(request, pause_commits);
            // Only that gateway would end the lock before its time limit.
            run_while_reachable(committer, node_id, acquire_lock).await?;
        }
        PeerRequest::ReleaseLock { lock_id } => committer.lock_queues.release_lock(lock_id),
        PeerRequest::RecordUpload { table_id, key, size_bytes, confirmed_at_ms } => {
            committer.pages.record_object_size(table_id, &key, size_bytes);
            // The indexer's builds follow compactions.
            if !is_index_file(&key) || committer.index_queue.list_builds(table_id).is_empty() {
                committer.writer.delay_compaction(table_id, COMPACTION_DELAY);
            }
            committer.recent_uploads.insert(table_id, key, size_bytes, confirmed_at_ms);
        }
        PeerRequest::PrepareCommit { table_id, version, manifest, keeps_own_manifest } => {
            committer.writer.delay_compaction(table_id, COMPACTION_DELAY);
            return prepare_staged_manifest(
                committer,
                table_id,
                version,
                manifest,
                keeps_own_manifest,
            )
            .await
            .map(Some);
        }
        PeerRequest::GetStagedCommit { key } => {
            let metadata = committer.cluster.catalog.get_metadata();
            return committer.staged_commits.start_commit(&key, &metadata);
        }
        PeerRequest::ChangeIndex { table_id, name, request, transaction_id } => {
            let change = IndexChange { table_id, name, request, transaction_id };
            Box::pin(commit_index_change(committer, change)).await?;
        }
        PeerRequest::ListIndexErrors(_) => {
            return Err(error!(Internal, "the reply to ListIndexErrors is not a commit"));
        }
        PeerRequest::PreloadSegment { table_id, segment } => {
            committer.searcher.preload_segment(table_id, segment).await?
        }
        PeerRequest::FinishCommit { key, outcome } => {
            committer.staged_commits.finish_commit(&key, outcome)
        }
    }
    Ok(None)
}

/// Gives up as soon as the catalog reports `node_id` as unreachable.
pub(super) async fn send_request(
    committer: &Arc<LanceCommitter>,
    node_id: NodeId,
    request: PeerRequest,
) -> Result<Option<PreparedCommit>> {
    if node_id == committer.cluster.info.id {
        return execute_request(committer, request).await;
    }
    let body = encode_message(&request)?;
    let call = committer.cluster.peers.call(node_id, method::LANCE_COMMIT, body, PEER_TIMEOUT);
    decode_message(&run_while_reachable(committer, node_id, call).await?)
}

async fn run_while_reachable<T>(
    committer: &LanceCommitter,
    node_id: NodeId,
    task: impl Future<Output = Result<T>>,
) -> Result<T> {
    let ClusterView { info, peers, .. } = &*committer.cluster;
    tokio::select! {
        result = task => result,
        error = peers.wait_until_unreachable(node_id), if node_id != info.id => Err(error),
    }
}
