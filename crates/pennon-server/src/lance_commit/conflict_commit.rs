//! Stops an edit that may have read a version before an expired one. A conflict commit takes its version, so
//! that Lance redoes it on the latest one. If that fails, the edit is refused.

use bytes::Bytes;
use pennon_core::{CommitRequest, ErrorKind, Result, TableId, Version, ensure, error};
use pennon_lance::{
    ConflictScope, DECODED_MANIFEST_FACTOR, UncheckedEdit, build_conflict_commit,
    estimate_translation_memory_bytes,
};

use super::{
    Handle, LanceCommitter,
    commit::{load_table_state, retry_transient_errors},
    translate::check_retained_versions,
};
use crate::runtime::MemoryClass;

/// Without the commit lock, a conflict commit can lose its race.
const MAX_ATTEMPT_COUNT: usize = 8;

/// Call this before `manifest`, which follows `parent_version`, is translated. Fails with `Conflict`
/// after it has committed a conflict commit, which the node that translates may not have received yet.
pub(super) async fn check_passed_gaps(
    committer: &LanceCommitter,
    handle: &Handle,
    table_id: TableId,
    parent_version: Version,
    manifest: &Bytes,
) -> Result<()> {
    if parent_version < Version::FIRST || !handle.gaps.lock().may_precede(parent_version) {
        return Ok(());
    }
    let Some((scope, read_version)) =
        inspect_edit(committer, table_id, parent_version, manifest).await?
    else {
        return Ok(());
    };
    // An edit that had read a version before a retained conflict commit would have conflicted with it.
    let conflict_commit_version = handle.gaps.lock().find_conflict_commit(scope, parent_version);
    let read_version =
        read_version.max(conflict_commit_version.map(|version| Version(version.0 - 1)));
    if read_version == Some(parent_version) {
        return Ok(());
    }
    let read_version = read_version.unwrap_or_default();
    let check = || check_retained_versions(committer, table_id, read_version, parent_version);
    let refusal = match retry_transient_errors(check).await {
        Err(refusal) if refusal.kind == ErrorKind::InvalidInput => refusal,
        result => return result,
    };
    for _ in 0..MAX_ATTEMPT_COUNT {
        match submit_conflict_commit(committer, table_id, parent_version, scope).await {
            Ok(version) => {
                handle.gaps.lock().record_conflict_commit(scope, version);
                let staged_version = parent_version.get_next();
                return Err(error!(Conflict, "version {staged_version} already exists"));
            }
            Err(error) if error.kind == ErrorKind::Conflict => {}
            Err(_) => break,
        }
    }
    Err(refusal)
}

/// The scope and the read version of the [`UncheckedEdit`] in `manifest`, if it holds one.
async fn inspect_edit(
    committer: &LanceCommitter,
    table_id: TableId,
    parent_version: Version,
    manifest: &Bytes,
) -> Result<Option<(ConflictScope, Option<Version>)>> {
    let (memory, manifest_bytes) =
        (&committer.runtime.memory, manifest.len() * DECODED_MANIFEST_FACTOR);
    let reservation = memory.reserve(MemoryClass::Request, manifest_bytes).await?;
    let Some(scope) = UncheckedEdit::parse(manifest)?.map(|edit| edit.conflict_scope) else {
        return Ok(None);
    };
    // The next reservation waits for the same pool.
    drop(reservation);
    let Ok(parent) = load_table_state(committer, table_id, parent_version).await else {
        return Ok(Some((scope, None)));
    };
    let size_bytes = estimate_translation_memory_bytes(&parent, manifest.len()).max(manifest_bytes);
    let _reservation = memory.reserve(MemoryClass::Request, size_bytes).await?;
    let namer = committer.cluster.create_file_namer(table_id);
    let read_version =
        UncheckedEdit::parse(manifest)?.map(|it| it.find_read_version(&parent, &namer));
    Ok(Some((scope, read_version.transpose()?.flatten())))
}

/// Returns the conflict commit's version. The client lists it also if the edit has lost its race to another.
async fn submit_conflict_commit(
    committer: &LanceCommitter,
    table_id: TableId,
    parent_version: Version,
    scope: ConflictScope,
) -> Result<Version> {
    let catalog = &committer.cluster.catalog;
    let table = committer.tables.open_table(table_id).await?;
    catalog.pass_read_barrier().await?;
    let head = table.get_head();
    ensure!(
        head.version >= parent_version,
        InvalidInput,
        "version {parent_version} does not exist"
    );
    let transaction_id = catalog.new_transaction_id();
    let intent = build_conflict_commit(&head, scope, transaction_id);
    catalog.commit(CommitRequest { transaction_id, table_id, intent }).await?;
    Ok(head.version.get_next())
}
