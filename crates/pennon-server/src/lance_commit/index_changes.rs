//! The commits that request and drop indexes.

use std::sync::Arc;

use pennon_core::{
    CommitRequest, IndexRequest, RequestDigest, Result, TableId, TransactionId, Version, ensure,
};
use pennon_lance::{
    TableSource, build_empty_commit, build_index_drop_commit, build_index_request_commit,
    build_index_restoration_commit, build_obsolete_request_commit,
};
use pennon_transport::run_detached;

use super::{
    LanceCommitter,
    peer::{PeerRequest, send_request},
    table_source::{CommitSource, release_lease},
};
use crate::tables::Table;

#[derive(Clone)]
pub struct IndexChange {
    pub table_id: TableId,
    pub name: String,
    /// `None` drops the index.
    pub request: Option<IndexRequest>,
    /// The change lands at most once under it. Release 2dfe3a81 sends none.
    pub transaction_id: Option<TransactionId>,
}

/// Has the table's primary commit `change`.
pub async fn change_index(committer: &Arc<LanceCommitter>, change: IndexChange) -> Result<()> {
    let IndexChange { table_id, name, request, transaction_id } = change;
    let request = PeerRequest::ChangeIndex { table_id, name, request, transaction_id };
    let committer = committer.clone();
    let send = async move {
        send_request(&committer, committer.cluster.find_primary(table_id), request).await.map(drop)
    };
    run_detached(send).await
}

pub(super) async fn commit_index_change(
    committer: &LanceCommitter,
    IndexChange { table_id, name, request, transaction_id }: IndexChange,
) -> Result<()> {
    let catalog = &committer.cluster.catalog;
    let id = transaction_id.unwrap_or_else(|| catalog.new_transaction_id());
    let digest = RequestDigest::from_request(&("change_index", &name, &request));
    let commit = async {
        let table = committer.tables.open_table(table_id).await?;
        let build_intent = |id| {
            let head = table.get_head();
            ensure!(
                head.version >= Version::FIRST,
                VersionNotFound,
                "the table has no version yet"
            );
            let intent = match request.clone() {
                Some(request) => build_index_request_commit(&head, id, &name, request)?,
                None => Some(build_index_drop_commit(&head, id, &name)?),
            };
            // A request that changes nothing needs an outcome too, or a delayed copy could land.
            Ok(intent.or_else(|| Some(build_empty_commit(&head, id))))
        };
        committer.commit_request_on_head(&table, Some((id, digest)), build_intent).await
    };
    match commit.await {
        Err(error) if !error.kind.is_transient() => {
            catalog.reject_with_digest(id, table_id, digest, error).await.map(drop)
        }
        result => result.map(drop),
    }
}

/// Removes the obsolete requests of `tables`, and requests the indexes that a renumbering has dropped.
/// The next sweep repeats it after a failure.
pub(super) async fn update_requests(committer: Arc<LanceCommitter>, tables: Vec<Arc<Table>>) {
    for table in tables {
        let update = async {
            let build_intent = |id| build_obsolete_request_commit(&table.get_head(), id);
            // A commit pauses the table's writers, which most tables must not notice.
            while build_intent(TransactionId::default())?.is_some() {
                committer.commit_on_head(&table, build_intent).await?;
            }
            restore_dropped_indexes(&committer, &table).await
        };
        if let Err(error) = update.await {
            tracing::debug!(table_id = %table.get_id(), %error, "cannot update index requests");
        }
    }
}

async fn restore_dropped_indexes(
    committer: &Arc<LanceCommitter>,
    table: &Arc<Table>,
) -> Result<()> {
    let (catalog, table_id) = (&committer.cluster.catalog, table.get_id());
    let numbering = table.get_head().numbering;
    let first_version =
        numbering.first_version.filter(|_| !numbering.dropped_index_names.is_empty());
    let Some(first_version) = first_version else { return Ok(()) };
    let source = CommitSource::open(committer, table, false).await?;
    let restore = async {
        let old_state = source.retain_table_state(Version(first_version.0 - 1)).await?;
        let _pause = committer.pause_commits(table_id).await?;
        catalog.pass_read_barrier().await?;
        // A purge that starts after this query commits a version first, and then finds the segments.
        let (head, transaction_id) = (table.get_head(), catalog.new_transaction_id());
        if old_state.version >= catalog.get_table_status(table_id).await?.purge_floor_version
            && let Some(intent) = build_index_restoration_commit(&old_state, &head, transaction_id)?
        {
            catalog.commit(CommitRequest { transaction_id, table_id, intent }).await?;
        }
        Ok(())
    };
    let result = restore.await;
    let lease_id = *source.lease_id.lock();
    release_lease(committer, table_id, lease_id).await;
    result
}
