//! Deleting objects. A marked object stays marked until the store has confirmed its deletion, so a
//! later round or a later leader repeats what has failed.

use std::{collections::BTreeSet, time::Duration};

use pennon_core::{Result, TableId, Version, error};
use pennon_store::{FailedDelete, Priority};
use tokio::time::{Instant, sleep_until};

use super::find_foreign_ref_of_table;
use crate::{
    leader_handle::{LeaderHandle, run_all, run_concurrently},
    ownership::claim_bucket,
    state::{CatalogState, Record, StoredObject, TableVerdicts, Verdict},
};

/// Bounds the size of one record, and so the time for which applying it delays commits.
pub(super) const MAX_RECORD_OBJECT_COUNT: usize = 2000;
/// While the store refuses deletions, nothing more is marked beyond this many objects.
const MAX_MARKED_OBJECT_COUNT: usize = 1_000_000;
const KEYS_PER_REQUEST: usize = 1000;
/// S3 counts each deleted key against the 3,500 writes a second of a prefix, which commits also need.
const DELETION_INTERVAL_PER_KEY: Duration = Duration::from_micros(500);

pub(super) fn has_room_for_marks(state: &CatalogState) -> bool {
    let marks =
        state.tables.values().map(|table| &table.garbage.marks).chain([&state.shared_object_marks]);
    marks.map(|marks| marks.pending.len()).sum::<usize>() < MAX_MARKED_OBJECT_COUNT
}

/// Commits what a check found at `checked_version`. The last record removes the garbage entries
/// before `end_index`. Fails if a tag or a branch in the bucket may need an unreachable object.
pub(super) async fn commit_verdicts(
    leader: &LeaderHandle,
    table_id: TableId,
    checked_version: Version,
    mut verdicts: Vec<(StoredObject, Verdict)>,
    end_index: u64,
) -> Result<()> {
    if verdicts.iter().any(|(_, verdict)| matches!(verdict, Verdict::Unreachable))
        && let Some(path) = find_foreign_ref_of_table(&leader.context, table_id).await?
    {
        return Err(error!(
            InvalidInput,
            "table {table_id} is forked: {path:?} may need its files"
        ));
    }
    loop {
        let part = verdicts.split_off(verdicts.len().saturating_sub(MAX_RECORD_OBJECT_COUNT));
        let end_index = if verdicts.is_empty() { end_index } else { 0 };
        let record = TableVerdicts { table_id, checked_version, verdicts: part, end_index };
        match leader.sequencer.submit_record(Record::MarkObjects(record)).await {
            Err(error) if error.kind.is_transient() => return Err(error),
            Ok(_) if !verdicts.is_empty() => {}
            // An error means that the table has been removed, or is frozen.
            _ => return Ok(()),
        }
    }
}

/// Deletes every marked object, and commits which are gone.
pub(super) async fn delete_marked_objects(leader: &LeaderHandle) -> Result<()> {
    let state = leader.context.replica.clone_state();
    let mut marked_objects = Vec::new();
    for (table_id, table) in state.tables.iter() {
        let location = &state.get_table_info(*table_id)?.location;
        let objects = table.garbage.marks.pending.iter();
        marked_objects
            .extend(objects.map(|object| (Some(*table_id), object, object.get_key(location))));
    }
    let shared_objects = state.shared_object_marks.pending.iter();
    marked_objects.extend(shared_objects.map(|object| (None, object, object.get_key(""))));
    if marked_objects.is_empty() {
        return Ok(());
    }
    claim_bucket(leader).await?;
    // The keys of all tables share the delete requests.
    let chunks = marked_objects.chunks(KEYS_PER_REQUEST);
    run_all(chunks.map(|objects| delete_and_confirm(leader, objects)).collect()).await
}

/// Each object comes with its table, unless it is shared, and its key.
async fn delete_and_confirm(
    leader: &LeaderHandle,
    objects: &[(Option<TableId>, &StoredObject, String)],
) -> Result<()> {
    let mut key_lists = Vec::new();
    for (_, _, key) in objects {
        key_lists.push(match key.ends_with('/') {
            true => list_keys(leader, key).await?,
            false => vec![key.clone()],
        });
    }
    let failures = try_delete_keys(leader, &key_lists.concat()).await?;
    let failed_keys: BTreeSet<_> = failures.iter().map(|failure| &failure.key).collect();
    let deleted_objects = objects
        .iter()
        .zip(&key_lists)
        .filter(|(_, keys)| !keys.iter().any(|key| failed_keys.contains(key)))
        .map(|((table_id, object, _), _)| (*table_id, StoredObject::clone(object)))
        .collect();
    leader.sequencer.submit_record(Record::ConfirmDeletions(deleted_objects)).await?;
    check_failures(failures)
}

/// For objects that need no mark, and that a later listing finds again if this fails.
pub(super) async fn delete_keys(leader: &LeaderHandle, keys: &[String]) -> Result<()> {
    if !keys.is_empty() {
        claim_bucket(leader).await?;
    }
    let chunks = keys.chunks(KEYS_PER_REQUEST);
    let failures =
        run_concurrently(chunks.map(|keys| try_delete_keys(leader, keys)).collect()).await?;
    check_failures(failures.concat())
}

pub(super) async fn list_keys(leader: &LeaderHandle, prefix: &str) -> Result<Vec<String>> {
    let objects = leader.context.store.list(prefix, Priority::Maintenance).await?;
    Ok(objects.into_iter().map(|object| object.key).collect())
}

async fn try_delete_keys(leader: &LeaderHandle, keys: &[String]) -> Result<Vec<FailedDelete>> {
    let mut next_deletion_at = leader.next_deletion_at.lock().await;
    sleep_until(*next_deletion_at).await;
    *next_deletion_at = Instant::now() + DELETION_INTERVAL_PER_KEY * keys.len() as u32;
    drop(next_deletion_at);
    // A restore may have taken the bucket over during a long backlog.
    leader.context.bucket.check_not_fenced()?;
    leader.context.bucket.wait_for_write_access().await?;
    leader.confirm_leadership().await?;
    let failures = leader.context.store.try_delete_many(keys, Priority::Maintenance).await;
    let deleted_count = keys.len().saturating_sub(failures.len());
    metrics::counter!("pennon_cleanup_deleted_objects_total").increment(deleted_count as u64);
    metrics::counter!("pennon_cleanup_failed_deletions_total").increment(failures.len() as u64);
    Ok(failures)
}

fn check_failures(failures: Vec<FailedDelete>) -> Result<()> {
    failures.into_iter().next().map_or(Ok(()), |failure| Err(failure.error))
}
