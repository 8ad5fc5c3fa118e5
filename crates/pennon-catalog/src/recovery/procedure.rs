//! The recovery, which `pennon restore` or a forced admission starts.
//!
//! It takes an incarnation, imports one archive object under new table ids, and archives the result
//! before the first commit. The repeat of an interrupted recovery takes another incarnation.

use std::time::Duration;

use pennon_core::{
    Result, TableName, Version, ensure, error,
    layout::{TABLE_PREFIX, get_default_table_location, parse_default_table_id},
};
use pennon_store::Priority;

use super::import::RestorePlan;
use crate::{
    archive::{ARCHIVE_PREFIX, decode_untagged_block, find_newest_object_id},
    archiver::{archive_state, log_reserved_object},
    context::Context,
    incarnation::{find_missed_object_id, record_earlier_archive, take_incarnation},
    leader_handle::LeaderHandle,
    ownership::{Owner, read_owner, take_over_bucket},
    state::{CatalogState, RecoveryStep},
};

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Returns each table with its version. A repeat skips what has been restored. The caller holds the
/// leader's archive lock.
pub(crate) async fn restore_catalog(leader: &LeaderHandle) -> Result<Vec<(TableName, Version)>> {
    let context = &leader.context;
    context.bucket.wait_until_shared().await?;
    // The earlier archive may be deleted by now, and so may the tables that were dropped since.
    if context.replica.clone_state().list_restored_tables().is_none() {
        import_catalog(leader, prepare_restore(leader).await?).await?;
    }
    archive_state(leader).await?;
    Ok(context.replica.clone_state().list_restored_tables().unwrap_or_default())
}

/// Takes the bucket over, and reads the last archive object of the earlier cluster. A cluster that
/// still runs writes that object when it notices the takeover.
async fn prepare_restore(leader: &LeaderHandle) -> Result<RestorePlan> {
    let context = &leader.context;
    if !context.has_claimed_bucket() {
        record_earlier_archive(leader).await?;
    }
    let state = context.replica.clone_state();
    if let Some(object_id) = state.get_restored_object_id() {
        return RestorePlan::load(context, object_id, &state).await;
    }
    let object_id = find_earlier_object_id(context, &state).await?;
    ensure!(
        object_id <= state.get_max_earlier_object_id() || read_owner(context).await?.is_own(),
        InvalidInput,
        "another cluster has written to {ARCHIVE_PREFIX} since this one was created. Stop that cluster, and create this one again"
    );
    // An archive that cannot be restored must not cost a running cluster its bucket.
    let plan = RestorePlan::load(context, object_id, &state).await?;
    leader.submit_recovery_step(RecoveryStep::StartRestore).await?;
    take_over_bucket(leader).await?;
    match find_earlier_object_id(context, &state).await? {
        last_id if last_id == object_id => Ok(plan),
        last_id => {
            drop(plan);
            RestorePlan::load(context, last_id, &context.replica.clone_state()).await
        }
    }
}

async fn find_earlier_object_id(context: &Context, state: &CatalogState) -> Result<u64> {
    // A restore that started in format version 2 or 3 has recorded its choice in the bucket.
    let record_key = format!("_pennon/restores/{}", context.get_cluster_id()?);
    if let Some(record) = context.store.get_if_present(&record_key, Priority::Demand).await? {
        return decode_untagged_block(&record);
    }
    let max_id =
        if state.has_claimed_bucket() { state.get_max_earlier_object_id() } else { u64::MAX };
    let object_id = find_newest_object_id(&context.store, 0..=max_id).await?.ok_or_else(|| {
        error!(
            NotFound,
            "the store has no object under {ARCHIVE_PREFIX} from before this cluster was created"
        )
    })?;
    ensure!(
        !state.has_claimed_bucket(),
        InvalidInput,
        "this cluster is in use, so it cannot be restored from the archive of the bucket's earlier owner"
    );
    Ok(object_id)
}

async fn import_catalog(leader: &LeaderHandle, plan: RestorePlan) -> Result<()> {
    let logged_number = leader.context.replica.state.lock().recovery.incarnation;
    let archived_number = plan.catalog.incarnation.unwrap_or(0);
    let number = take_incarnation(leader, logged_number.max(archived_number)).await?;
    plan.import_catalog(leader, number).await
}

/// Precedes a leader's first answer after a forced admission. Repeats until it succeeds.
pub(crate) async fn recover_forced_log(leader: &LeaderHandle) {
    let mut taken_number = 0;
    while let Err(error) = reconcile_forced_log(leader, &mut taken_number).await {
        tracing::error!(%error, "cannot reconcile the log with the archive after a forced admission");
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

/// `taken_number` is the incarnation that an earlier attempt has taken for the log, or 0.
async fn reconcile_forced_log(leader: &LeaderHandle, taken_number: &mut u64) -> Result<()> {
    let context = &leader.context;
    let (epoch, state) = (context.raft.get_recovery_epoch(), context.replica.clone_state());
    let finish_epoch = |epoch, skips_ids: bool, may_lack_names| {
        let owner_time_ms = skips_ids.then(|| context.get_catalog_time_ms());
        let step = RecoveryStep::FinishEpoch { epoch, owner_time_ms, may_lack_names };
        leader.submit_recovery_step(step)
    };
    context.bucket.wait_until_shared().await?;
    let owner = read_owner(context).await?;
    if !owner.is_own() && (owner == Owner::Other || !state.has_claimed_bucket()) {
        return finish_epoch(epoch, false, false).await;
    }
    if let Some(object_id) = find_missed_object_id(context, owner == Owner::Takeover).await? {
        tracing::warn!(object_id, "the log is behind the archive, so it is restored from that");
        import_catalog(leader, discard_state(leader, object_id).await?).await?;
    } else if state.get_restored_object_id().is_some() || owner.has_pending_restore(&state) {
        // A lost log that finished this restore has archived nothing, so it has no commit.
        import_catalog(leader, prepare_restore(leader).await?).await?;
    } else {
        log_reserved_object(leader).await?;
        if *taken_number <= state.recovery.incarnation {
            *taken_number = take_incarnation(leader, state.recovery.incarnation).await?;
        }
        let number = *taken_number;
        // Raft skips an epoch unless the operator asserts that an intact majority was not rolled back.
        let is_lossless = epoch == state.recovery.epoch + 1
            && number == state.recovery.incarnation + 1
            && !has_lost_table(context, &state).await?;
        if is_lossless || state.iter_archived_tables().next().is_none() {
            leader.submit_recovery_step(RecoveryStep::StartIncarnation { number }).await?;
        } else {
            tracing::warn!("the log may lack commits, so every table gets a new id");
            archive_state(leader).await?;
            let object_id = context.replica.state.lock().archive.last_object_id;
            let object_id = object_id.ok_or_else(|| error!(Internal, "the archive is empty"))?;
            discard_state(leader, object_id).await?.import_catalog(leader, number).await?;
        }
        if is_lossless {
            return finish_epoch(epoch, true, false).await;
        }
    }
    // With the previous epoch, the step skips the table ids and leaves the recovery unfinished.
    finish_epoch(state.recovery.epoch, true, true).await?;
    archive_state(leader).await?;
    finish_epoch(epoch, false, false).await
}

/// Starts a restore from this cluster's own archive.
async fn discard_state(leader: &LeaderHandle, object_id: u64) -> Result<RestorePlan> {
    let plan = RestorePlan::load(&leader.context, object_id, &CatalogState::default()).await?;
    let clock_ms = plan.catalog.clock_ms;
    leader.submit_recovery_step(RecoveryStep::DiscardState { object_id, clock_ms }).await?;
    Ok(plan)
}

/// Whether the bucket has the directory of a table id that `state` has not assigned.
async fn has_lost_table(context: &Context, state: &CatalogState) -> Result<bool> {
    let (prefix, next_id) = (format!("{TABLE_PREFIX}/"), state.get_next_table_id());
    let start_key = get_default_table_location(next_id);
    let objects = context.store.list_page(&prefix, Some(&start_key), Priority::Demand).await?;
    Ok(objects.iter().any(|object| parse_default_table_id(&object.key) >= Some(next_id)))
}
