//! What a leader does before it serves, if a forced admission may have lost committed entries.
//!
//! Cleanup and exports act on what the archive holds, so a state that is behind the archive may name
//! deleted files and would reuse exported versions. It is replaced as in a restore. So is a state that
//! may lack commits which were never archived.

use std::time::Duration;

use pennon_core::{
    ErrorKind, Result, error,
    layout::{TABLE_PREFIX, get_default_table_location, parse_default_table_id},
};
use pennon_store::Priority;

use crate::{
    archive::{find_newest_object_id, load_catalog, read_trailer},
    archiver::archive_state,
    context::Context,
    leader_handle::LeaderHandle,
    ownership::{read_ownership, resume_takeover},
    restore::{RestorePlan, find_earlier_object_id},
    state::{CatalogState, RecoveryStep},
};

const RETRY_DELAY: Duration = Duration::from_secs(1);
/// Exceeds the number of objects that a cluster writes between the start of a restore and its exit.
const MAX_FENCED_OBJECT_COUNT: usize = 64;

pub(crate) fn needs_recovery(context: &Context) -> bool {
    context.raft.get_recovery_epoch() > context.replica.state.lock().recovery.epoch
}

/// Repeats the recovery until it succeeds.
pub(crate) async fn run_recovery(leader: &LeaderHandle) {
    while let Err(error) = recover_state(leader).await {
        tracing::error!(%error, "cannot reconcile the log with the archive after a forced admission");
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

async fn recover_state(leader: &LeaderHandle) -> Result<()> {
    let context = &leader.context;
    let (epoch, state) = (context.raft.get_recovery_epoch(), context.replica.clone_state());
    context.bucket.wait_until_shared().await?;
    let is_owner = read_ownership(context).await?.unwrap_or(state.has_claimed_bucket());
    // A restore owns the bucket, and the log has none of its imports. It may lack `StartRestore` too.
    let has_pending_restore = is_owner
        && !state.has_claimed_bucket()
        && (resume_takeover(context).await? || state.check_not_restoring().is_err());
    // Raft skips an epoch unless the operator asserts that an intact majority was not rolled back.
    let may_lack_entries =
        epoch > state.recovery.epoch + 1 || has_lost_table(context, &state).await?;
    if is_owner
        && let Some(object_id) = find_newer_object_id(context, &state).await?
        && !(has_pending_restore && is_earlier_object(context, &state, object_id).await?)
    {
        tracing::warn!(
            object_id,
            "the archive is ahead of the log, so the catalog is restored from it"
        );
        replace_state(leader, object_id).await?;
        // Lost entries may have imported the same object, and assigned the same table ids.
        if has_pending_restore && may_lack_entries {
            replace_table_ids(leader).await?;
        }
    } else {
        let mut object_id = state.get_restored_object_id();
        if object_id.is_none() && has_pending_restore && state.list_restored_tables().is_none() {
            object_id = Some(find_earlier_object_id(context, &state).await?);
        }
        if let Some(object_id) = object_id {
            leader.submit_recovery_step(RecoveryStep::StartRestore).await?;
            RestorePlan::load(context, object_id).await?.import_catalog(leader).await?;
        }
        if is_owner && may_lack_entries {
            replace_table_ids(leader).await?;
        }
    }
    finish_epoch(leader, epoch, is_owner, may_lack_entries).await
}

/// After a possible loss, archives the new table ids before any leader serves them. Another recovery
/// from the same disks would otherwise derive the same ids from the same archive object.
async fn finish_epoch(
    leader: &LeaderHandle,
    epoch: u64,
    is_owner: bool,
    may_lack_names: bool,
) -> Result<()> {
    let submit_step = |epoch, owner_time_ms| {
        let step = RecoveryStep::FinishEpoch { epoch, owner_time_ms, may_lack_names };
        leader.submit_recovery_step(step)
    };
    let state = leader.context.replica.clone_state();
    let mut owner_time_ms = is_owner.then(|| leader.context.get_unix_time_ms());
    if is_owner && (may_lack_names || state.has_unarchived_id_skip()) {
        // With the previous epoch, the step skips the ids and leaves the recovery unfinished.
        submit_step(state.recovery.epoch, owner_time_ms.take()).await?;
        archive_state(leader).await?;
    }
    submit_step(epoch, owner_time_ms).await
}

async fn replace_state(leader: &LeaderHandle, object_id: u64) -> Result<()> {
    let plan =
        RestorePlan::load_for_state(&leader.context, object_id, &CatalogState::default()).await?;
    let clock_ms = plan.catalog.clock_ms;
    leader.submit_recovery_step(RecoveryStep::DiscardState { object_id, clock_ms }).await?;
    plan.import_catalog(leader).await
}

/// Archives the state and restores it. New commits reuse the version numbers, row ids and fragment
/// ids of lost ones, which a client may hold together with a table id.
async fn replace_table_ids(leader: &LeaderHandle) -> Result<()> {
    let replica = &leader.context.replica;
    if replica.clone_state().iter_archived_tables().next().is_none() {
        return Ok(());
    }
    tracing::warn!("the log may lack commits, so every table gets a new id");
    archive_state(leader).await?;
    let object_id = replica.clone_state().archive.last_object_id;
    let object_id = object_id.ok_or_else(|| error!(Internal, "the archive has no object"))?;
    replace_state(leader, object_id).await
}

/// Whether the bucket has the directory of a table id that `state` has not assigned.
async fn has_lost_table(context: &Context, state: &CatalogState) -> Result<bool> {
    let (prefix, next_id) = (format!("{TABLE_PREFIX}/"), state.get_next_table_id());
    let start_key = get_default_table_location(next_id);
    let objects = context.store.list_page(&prefix, Some(&start_key), Priority::Demand).await?;
    Ok(objects.iter().any(|object| parse_default_table_id(&object.key) >= Some(next_id)))
}

/// Whether `object_id` is certainly another cluster's. `state` has assigned no table id.
///
/// No metadata version of a cluster is below its first table id. An object and its predecessor are of
/// one cluster, because a restored cluster's first object has no predecessor.
async fn is_earlier_object(
    context: &Context,
    state: &CatalogState,
    mut object_id: u64,
) -> Result<bool> {
    for _ in 0..MAX_FENCED_OBJECT_COUNT {
        if object_id <= state.get_max_earlier_object_id() {
            return Ok(true);
        }
        let update = match read_trailer(&context.store, object_id).await {
            Ok(trailer) => trailer.update,
            // Cleanup deletes the objects that hold nothing retained.
            Err(error) if error.kind == ErrorKind::NotFound => break,
            Err(error) => return Err(error),
        };
        if update.metadata_version < state.get_next_table_id().0 {
            return Ok(true);
        }
        let Some(previous_id) = update.previous_object_id else { break };
        object_id = previous_id;
    }
    Ok(false)
}

/// The newest archive object, if it holds a change that `state` lacks.
async fn find_newer_object_id(context: &Context, state: &CatalogState) -> Result<Option<u64>> {
    let reserved_id = state.archive.reserved_object_id;
    let newest_id = find_newest_object_id(&context.store, reserved_id..=u64::MAX).await?;
    if newest_id != Some(reserved_id) {
        return Ok(newest_id);
    }
    let known_ids = [
        state.archive.last_object_id,
        state.recovery.earlier_object_id,
        state.get_restored_object_id(),
    ];
    if known_ids.contains(&newest_id) {
        return Ok(None);
    }
    // The object holds the state at some entry after its reservation.
    let catalog = load_catalog(&context.store, reserved_id).await?;
    Ok(catalog.is_ahead_of(state).then_some(reserved_id))
}
