//! The commits of Lance clients as intents, checked against the table's primary keys.
//!
//! Keys are looked up at the intent's parent or base, or later. The leader refuses the intent if a
//! commit after that parent or base wrote one of them, so no race can leave two rows with a key.

use std::sync::Arc;

use bytes::Bytes;
use pennon_core::{
    CommitRequest, CommitResult, Conflict, Error, ErrorKind, Intent, KeyList, Result, TableId,
    TableState, TransactionId, Version, ensure, stored_format::FormatVersion,
};
use pennon_lance::{
    RowTransaction, TranslatedCommit, find_index_source_version, translate_manifest,
    translate_row_transaction,
};
use pennon_proto::catalog::VersionRange;
use pennon_proto::service::{RowSelector, VersionSelector};

use super::{
    LanceCommitter,
    commit::retry_transient_errors,
    rollback_ttl::mark_replaced_ttl_column,
    staged_commits::PreparedCommit,
    table_source::{CommitSource, release_lease},
};
use crate::write::{Caller, Transaction};

/// An append reads nothing, so it is checked again after a commit that wrote one of its keys.
const MAX_APPEND_ATTEMPT_COUNT: usize = 3;

/// Translates the manifest that a Lance client staged as `version`. Fails with `Conflict` if that
/// version exists.
pub(super) async fn prepare_staged_manifest(
    committer: &Arc<LanceCommitter>,
    table_id: TableId,
    version: Version,
    manifest: Bytes,
    keeps_own_manifest: bool,
) -> Result<PreparedCommit> {
    let table = committer.tables.open_table(table_id).await?;
    if table.get_version().get_next() < version {
        committer.cluster.catalog.pass_read_barrier().await?;
    }
    let parent = table.get_head();
    check_next_version(parent.version, version)?;
    let source = CommitSource::open(committer, &table, true).await?;
    let prepare = async move {
        let translate = async {
            let mut commit =
                translate_manifest(&parent, manifest, keeps_own_manifest, source.clone()).await?;
            let catalog = &source.committer.cluster.catalog;
            // This node's copy of the cluster version lags by a heartbeat.
            if let Intent::Lance { change, .. } = &mut commit.intent
                && !change.renamed_columns.is_empty()
                && !catalog.has_cluster_version(FormatVersion::V7)
                && catalog.get_status().await?.cluster_version < FormatVersion::V7 as u8
            {
                change.renamed_columns.clear();
            }
            if let (Some(target_version), Intent::Lance { change, .. }) =
                (commit.rollback_version, &mut commit.intent)
            {
                Box::pin(mark_replaced_ttl_column(&source, &parent, target_version, change))
                    .await?;
            }
            if commit.is_edit {
                source.check_files_follow_restore(&parent)?;
            }
            if let Some(read_version) = commit.dependency_version.filter(|it| *it < parent.version)
            {
                check_retained_versions(&source.committer, table_id, read_version, parent.version)
                    .await?;
            }
            if let Some(version) = find_index_source_version(&parent, &commit.intent)? {
                // The versions that a purge retains have no erased row in any segment, so the
                // segments of a rollback count as built from the first of those.
                let purge = catalog.read_metadata(|it| it.tables.get(&table_id)?.purge.clone());
                let version = (purge.map(|purge| purge.first_version))
                    .filter(|first| commit.rollback_version.is_some_and(|it| it >= *first))
                    .map_or(version, |first| first.max(version));
                check_index_source(&source.committer, table_id, version).await?;
            }
            if let Some(correction) = commit.index_correction.take() {
                let transaction_id = catalog.new_transaction_id();
                let intent = correction.build_commit(&parent, transaction_id)?;
                catalog.commit(CommitRequest { transaction_id, table_id, intent }).await?;
                check_next_version(version, version)?;
            }
            let mut key_check = check_new_keys(&source, &commit).await;
            // Lance redoes a `merge_insert` only if the schema of its own handle declares the key.
            if let Err(Error { kind: ErrorKind::DuplicateKey, message, .. }) = &mut key_check {
                message.push_str(
                    "; to replace that row, open the latest version and use merge_insert",
                );
            }
            check_next_version(table.get_version(), version).and(key_check).map(|()| commit)
        };
        let commit = translate.await;
        let lease_id = *source.lease_id.lock();
        if commit.is_err() {
            release_lease(&source.committer, table_id, lease_id).await;
        }
        let TranslatedCommit { intent, needs_reload, .. } = commit?;
        Ok(PreparedCommit { intent, lease_id, needs_reload })
    };
    committer.runtime.background.run(prepare).await
}

/// Fails if an index that was built from `version` may hold rows that a purge erases. A purge that
/// starts after this call commits a version first, and then builds each index again.
pub async fn check_index_source(
    committer: &LanceCommitter,
    table_id: TableId,
    version: Version,
) -> Result<()> {
    let status = retry_transient_errors(|| committer.cluster.catalog.get_table_status(table_id));
    ensure!(
        version >= status.await?.purge_floor_version,
        Expired,
        "the index was built from version {version}, which precedes a purge; build it on the latest version"
    );
    Ok(())
}

/// Fails if a version between `read_version` and `parent_version` has expired.
pub(super) async fn check_retained_versions(
    committer: &LanceCommitter,
    table_id: TableId,
    read_version: Version,
    parent_version: Version,
) -> Result<()> {
    /// Versions expire oldest first, and only tags and leases keep any among the expired ones.
    const MAX_CHECKED_VERSION_COUNT: usize = 1000;
    let head = committer.tables.open_table(table_id).await?.get_head();
    let expected_versions = head.iter_versions(read_version.get_next()..=parent_version);
    let expected_versions = Vec::from_iter(expected_versions.take(MAX_CHECKED_VERSION_COUNT));
    let limit = expected_versions.len();
    let range = VersionRange { after: Some(read_version), limit, is_descending: false };
    let versions = committer.cluster.catalog.list_versions(table_id, range).await?;
    ensure!(
        !head.is_lost_version(read_version)
            && versions.iter().map(|info| info.version).eq(expected_versions),
        InvalidInput,
        "the commit may conflict with a version that has expired since it read the table, and has not landed; repeat it on the latest version"
    );
    Ok(())
}

fn check_next_version(head_version: Version, version: Version) -> Result<()> {
    if version <= head_version {
        let conflict = Conflict { winning_version: version, key: None, row_id: None };
        return Err(Error::from_conflict(conflict, format!("version {version} already exists")));
    }
    ensure!(
        version == head_version.get_next(),
        InvalidInput,
        "version {version} does not follow the latest version, {head_version}"
    );
    Ok(())
}

/// Commits an uncommitted transaction of a Lance client as a native write: the leader rebases it,
/// and it conflicts only with commits that wrote one of its rows or keys.
pub async fn commit_transaction(
    committer: &Arc<LanceCommitter>,
    table_id: TableId,
    transaction_id: TransactionId,
    transaction: RowTransaction,
    caller: Caller,
) -> Result<CommitResult> {
    let _connection_guard = caller.watch_connection();
    let (background, committer) = (&committer.runtime.background, committer.clone());
    let commit = async move {
        let write =
            Transaction::new(&committer.cluster.catalog, transaction_id, caller, Some(table_id));
        write.set_operation("commit");
        write.set_content(transaction.compute_hash());
        let attempt = || {
            Box::pin(write.supervise(submit_transaction(
                &committer,
                table_id,
                &write,
                &transaction,
            )))
        };
        let mut outcome = attempt().await;
        for _ in 1..MAX_APPEND_ATTEMPT_COUNT {
            if transaction.is_append()
                && matches!(&outcome, Err(error) if error.kind == ErrorKind::Conflict)
            {
                outcome = attempt().await;
            }
        }
        write.run(table_id, async { outcome }).await
    };
    background.run(commit).await
}

async fn submit_transaction(
    committer: &Arc<LanceCommitter>,
    table_id: TableId,
    write: &Transaction,
    transaction: &RowTransaction,
) -> Result<CommitResult> {
    write.start_attempt()?;
    let table = committer.tables.open_table(table_id).await?;
    let mut base = committer.tables.get_base_state(&table, transaction.read_version).await?;
    if transaction.is_append() {
        committer.tables.resolve_version(&table, VersionSelector::Latest).await?;
        // The files have the schema that was read, and the leader compares it with the head's.
        base = TableState { definition: base.definition, ..table.get_head() };
    }
    let source = CommitSource::open(committer, &table, false).await?;
    let commit = translate_row_transaction(&base, transaction, source.clone()).await?;
    if commit.is_edit {
        source.check_files_follow_restore(&base)?;
    }
    match check_new_keys(&source, &commit).await {
        // A key that a concurrent commit wrote is a conflict, not a duplicate.
        Err(duplicate) if duplicate.kind == ErrorKind::DuplicateKey => {
            committer.tables.check_conflicts(&table, base.version, &commit.new_keys, &[]).await?;
            return Err(duplicate);
        }
        result => result?,
    }
    let request = CommitRequest { transaction_id: write.get_id(), table_id, intent: commit.intent };
    committer.writer.submit_commit(&table, request, Some(write)).await
}

/// Looks up the new keys at the head, which may be later than the commit's parent or base.
async fn check_new_keys(source: &CommitSource, commit: &TranslatedCommit) -> Result<()> {
    let lookup_key_count =
        source.committer.tables.get_lookup_row_count(&source.table, commit.new_keys.len());
    let mut remaining_keys = commit.new_keys.iter();
    while remaining_keys.len() > 0 {
        let keys: KeyList = remaining_keys.by_ref().take(lookup_key_count).collect();
        let selector = RowSelector::Keys(keys.clone());
        let (_, rows) = source.committer.tables.resolve_rows(&source.table, &selector).await?;
        commit.check_existing_rows(&keys, &rows)?;
    }
    Ok(())
}
