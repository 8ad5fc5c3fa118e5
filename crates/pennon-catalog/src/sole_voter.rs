//! The comparison of a sole voter's log with the archive. No peer can tell that voter that its disk
//! was rolled back, and a log that was truncated after its sync looks like a torn write.

use pennon_core::{Result, error};

use crate::{
    archive::{find_newest_object_id, load_catalog},
    context::{Context, MEMBER_REQUEST_TIMEOUT},
    forced_recovery::needs_recovery,
};

/// Precedes the node's first ownership lease, so it delays changes and no read. If the archive is
/// ahead of the log, it fences the node.
pub(crate) async fn check_sole_voter_log(context: &Context) -> Result<()> {
    context.bucket.check_not_fenced()?;
    if !matches!(context.raft.get_voters()[..], [(id, _)] if id == context.config.node_id) {
        return Ok(());
    }
    // A ready leader has applied its whole log.
    let mut leadership = context.raft.watch_leadership();
    let wait = leadership.wait_for(|leadership| leadership.ready_term.is_some());
    if !tokio::time::timeout(MEMBER_REQUEST_TIMEOUT, wait).await.is_ok_and(|it| it.is_ok()) {
        return Err(error!(Unavailable, "the voter has not applied its log yet"));
    }
    if needs_recovery(context) {
        return Ok(());
    }
    match is_archive_ahead(context).await {
        Ok(false) => {}
        Ok(true) => context.bucket.set_fence(&error!(
            InvalidInput,
            "the log in data_dir lacks changes that the archive holds. Create the cluster again with an empty data_dir, and run `pennon restore`"
        )),
        Err(error) if error.kind.is_transient() => return Err(error),
        // A damaged archive must not stop a voter whose log may be the only intact copy.
        Err(error) => tracing::warn!(%error, "cannot compare the log with the archive"),
    }
    context.bucket.check_not_fenced()
}

async fn is_archive_ahead(context: &Context) -> Result<bool> {
    let state = context.replica.clone_state();
    let min_id = state.archive.reserved_object_id.max(state.get_max_earlier_object_id() + 1);
    let object_id = find_newest_object_id(&context.store, min_id..=u64::MAX).await?;
    let Some(object_id) = object_id.filter(|id| Some(*id) != state.archive.last_object_id) else {
        return Ok(false);
    };
    let catalog = load_catalog(&context.store, object_id).await?;
    // No metadata version of a cluster is below its first table id. The log may lack a whole restore.
    let follows_own_restore = state.list_restored_tables().is_none()
        && state.check_not_restoring().is_ok()
        && catalog.metadata_version >= state.get_next_table_id().0;
    let is_own_object = follows_own_restore
        || catalog.owned_since_ms == state.created_at_ms
        || state.tables.keys().any(|table_id| catalog.tables.contains_key(table_id));
    // An object's reservation is logged before its upload. Placements advance `metadata_version`
    // without a lease, so `is_ahead_of` alone can miss a lost change.
    let is_unreserved = object_id > state.archive.reserved_object_id;
    Ok(is_own_object && (is_unreserved || catalog.is_ahead_of(&state)))
}
