//! Marking the shared objects that no table references, whether all have let go or none ever
//! committed. Mark and sweep needs no reference count for each of the objects in the retention.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use pennon_core::{Result, SharedObjectId, layout};
use pennon_store::Priority;

use super::{
    Cleaner, PASSES_PER_RETENTION, deletion::MAX_RECORD_OBJECT_COUNT, reachability::Candidates,
};
use crate::{
    archive::ArchiveReader,
    leader_handle::{LeaderHandle, run_concurrently},
    state::{CatalogState, GarbageEntry, Record, StoredObject, list_objects},
};

const MAX_CANDIDATE_COUNT: usize = 1_000_000;

impl Cleaner<'_> {
    pub(super) async fn mark_shared_objects(&mut self) -> Result<()> {
        let state = self.leader.context.replica.clone_state();
        let Some(start_ms) = state.get_shared_object_start_ms() else { return Ok(()) };
        let retentions = state.tables.values().map(|table| table.retention.get_duration_ms());
        let min_retention_ms = retentions.min().unwrap_or(0);
        if self.shared_object_cursor.is_none()
            && state.get_cleanup_time_ms()
                < self.shared_pass_finished_at_ms + min_retention_ms / PASSES_PER_RETENTION
        {
            return Ok(());
        }
        // No native commit after `state` can add an object below its floor. A younger object than
        // the shortest retention is nearly always referenced, so it is not worth listing.
        let end_ms = state
            .floors
            .shared_upload_ms
            .min(state.get_cleanup_time_ms().saturating_sub(min_retention_ms));
        let start_id = self.shared_object_cursor.unwrap_or(SharedObjectId::new(start_ms, 0));
        let mut object_ids = list_candidates(self.leader, start_id, end_ms).await?;
        let cursor = object_ids.last().copied().filter(|_| object_ids.len() >= MAX_CANDIDATE_COUNT);
        remove_recorded_objects(&self.reader, &state, &mut object_ids).await?;
        let objects = self.find_unreachable_objects(&state, object_ids).await?;
        for objects in objects.chunks(MAX_RECORD_OBJECT_COUNT) {
            self.leader
                .sequencer
                .submit_record(Record::MarkSharedObjects(objects.to_vec()))
                .await?;
        }
        self.shared_object_cursor = cursor;
        // A removed table that is about to be deleted frees objects, which need not wait for the spacing.
        if state.iter_deletable_tables().next().is_none() {
            self.shared_pass_finished_at_ms = state.get_cleanup_time_ms();
        }
        Ok(())
    }

    async fn find_unreachable_objects(
        &self,
        state: &CatalogState,
        object_ids: BTreeSet<SharedObjectId>,
    ) -> Result<Vec<StoredObject>> {
        let Some((&first_id, &last_id)) = object_ids.first().zip(object_ids.last()) else {
            return Ok(Vec::new());
        };
        // The upload floor keeps a native commit within the cleanup delay of its object's epoch.
        let max_lag_ms = 2 * state.floors.cleanup_delay_ms;
        let start_ms = first_id.get_timestamp_ms().saturating_sub(max_lag_ms);
        let candidates =
            Mutex::new(Candidates::new(object_ids.into_iter().map(StoredObject::Shared)));
        let mut checks = Vec::new();
        for table in state.iter_referencing_tables() {
            let end_ms =
                last_id.get_timestamp_ms() + table.max_shared_lag_ms.unwrap_or(max_lag_ms) + 1;
            checks.push(self.keep_reachable_objects(
                &candidates,
                state,
                table,
                Some(start_ms..end_ms),
            ));
        }
        run_concurrently(checks).await?;
        Ok(candidates.into_inner().remaining.into_iter().collect())
    }
}

async fn list_candidates(
    leader: &LeaderHandle,
    start_id: SharedObjectId,
    end_ms: u64,
) -> Result<BTreeSet<SharedObjectId>> {
    let prefix = format!("{}/", layout::SHARED_OBJECT_PREFIX);
    let mut start_after = layout::get_shared_object_key(start_id);
    let mut candidates = BTreeSet::new();
    while start_id.get_timestamp_ms() < end_ms && candidates.len() < MAX_CANDIDATE_COUNT {
        let page = leader
            .context
            .store
            .list_page(&prefix, Some(&start_after), Priority::Maintenance)
            .await?;
        let Some(last_object) = page.last() else { break };
        start_after = last_object.key.clone();
        for id in page.iter().filter_map(|object| object.key.strip_prefix(&prefix)?.parse().ok()) {
            if SharedObjectId(id).get_timestamp_ms() >= end_ms {
                return Ok(candidates);
            }
            candidates.insert(SharedObjectId(id));
        }
    }
    Ok(candidates)
}

/// Removes those in the heads and the garbage lists.
async fn remove_recorded_objects(
    reader: &ArchiveReader,
    state: &CatalogState,
    candidates: &mut BTreeSet<SharedObjectId>,
) -> Result<()> {
    const BATCHES_PER_STEP: usize = 256;
    let Some(max_epoch_ms) = candidates.last().map(|id| id.get_timestamp_ms()) else {
        return Ok(());
    };
    let mut batch_addresses = Vec::new();
    for table in state.iter_referencing_tables().collect::<Vec<_>>() {
        let objects = list_objects(table.history.get_head())
            .chain(table.garbage.iter_unspilled_objects().cloned());
        for id in objects.filter_map(|object| object.get_shared_id()) {
            candidates.remove(&id);
        }
        let batches =
            table.garbage.batches.iter().filter(|batch| batch.min_shared_epoch_ms <= max_epoch_ms);
        batch_addresses.extend(batches.map(|batch| batch.address));
        tokio::task::yield_now().await;
    }
    for addresses in batch_addresses.chunks(BATCHES_PER_STEP) {
        let reads = addresses
            .iter()
            .map(|address| reader.read_uncached_block::<Vec<GarbageEntry>>(*address))
            .collect();
        for id in run_concurrently(reads)
            .await?
            .iter()
            .flatten()
            .filter_map(|entry| entry.object.get_shared_id())
        {
            candidates.remove(&id);
        }
    }
    Ok(())
}
