//! Marking the objects that commits and exports have replaced, once their retention has passed.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use pennon_core::{ErrorKind, Result, TableId};
use pennon_store::{Priority, Store};

use super::{
    Cleaner, PASSES_PER_RETENTION, deletion::commit_verdicts, fences::check_modification_times,
    reachability::Candidates,
};
use crate::{
    leader_handle::{run_all, run_concurrently},
    state::{CatalogState, Deferral, GarbageEntry, StoredObject, TableRecord, Verdict},
};

/// Bounds the memory of one check, for each of the tables that are checked concurrently.
const MAX_CHECKED_BATCH_COUNT: usize = 64;

impl Cleaner<'_> {
    pub(super) async fn mark_replaced_files(&self) -> Result<()> {
        let state = self.leader.context.replica.clone_state();
        let mut tasks = Vec::new();
        for (table_id, table) in state.tables.iter() {
            let horizon_ms = state.get_cleanup_horizon_ms(table);
            let spacing_ms = table.retention.get_duration_ms() / PASSES_PER_RETENTION;
            if table.garbage.has_due_entries(horizon_ms.saturating_sub(spacing_ms))
                || table.iter_due_deferred_objects(horizon_ms).next().is_some()
            {
                tasks.push(self.mark_table_files(&state, *table_id, table));
            }
        }
        run_all(tasks).await
    }

    async fn mark_table_files(
        &self,
        state: &CatalogState,
        table_id: TableId,
        table: &TableRecord,
    ) -> Result<()> {
        let (garbage, horizon_ms) = (&table.garbage, state.get_cleanup_horizon_ms(table));
        let due_batches: Vec<_> =
            garbage.batches.iter().take_while(|batch| batch.is_due(horizon_ms)).collect();
        for batches in due_batches.chunks(MAX_CHECKED_BATCH_COUNT) {
            let reads = batches
                .iter()
                .map(|batch| self.reader.read_uncached_block::<Vec<GarbageEntry>>(batch.address));
            let entries = run_concurrently(reads.collect()).await?.into_iter().flatten();
            let candidates = Candidates::new(entries.map(|entry| entry.object));
            self.check_and_mark(state, table_id, candidates, batches[batches.len() - 1].end_index)
                .await?;
        }
        let is_last_batch_due = due_batches.len() == garbage.batches.len();
        let due_entries = garbage
            .pending
            .iter()
            .take_while(|entry| is_last_batch_due && entry.is_due(horizon_ms));
        let mut objects: Vec<_> = due_entries.map(|entry| entry.object.clone()).collect();
        let end_index =
            if is_last_batch_due { garbage.first_pending_index + objects.len() as u64 } else { 0 };
        objects.extend(table.iter_due_deferred_objects(horizon_ms).cloned());
        if objects.is_empty() {
            return Ok(());
        }
        self.check_and_mark(state, table_id, Candidates::new(objects), end_index).await
    }

    async fn check_and_mark(
        &self,
        state: &CatalogState,
        table_id: TableId,
        mut candidates: Candidates,
        end_index: u64,
    ) -> Result<()> {
        let (table, info) = (state.get_table(table_id)?, state.get_table_info(table_id)?);
        add_files_of_rewritten_manifests(&mut candidates, table);
        let candidates = Mutex::new(candidates);
        self.keep_reachable_objects(&candidates, state, table, None).await?;
        let mut candidates = candidates.into_inner();
        if table.retention.protects_registered_files() {
            let store = &self.leader.context.store;
            let retention =
                check_modification_times(store, &info.location, table.retention).await?;
            let mut lookups = Vec::new();
            // The only manifests in a garbage list are those of exports.
            for object in candidates.remaining.iter().filter(|object| {
                object.get_shared_id().is_none()
                    && !object.is_manifest()
                    && !retention.is_later_upload(object)
            }) {
                let key = object.get_key(&info.location);
                lookups.push(async move {
                    Ok((object.clone(), find_modification_time_ms(store, &key).await?))
                });
            }
            let times_ms: Vec<(StoredObject, _)> = run_concurrently(lookups).await?;
            for (object, time_ms) in times_ms {
                if time_ms.is_some_and(|time_ms| retention.precedes_registration(time_ms)) {
                    candidates.keep_object(&object, Verdict::Deferred(Deferral::UserRetention));
                }
            }
        }
        let mut verdicts = candidates.into_verdicts();
        // Most objects of small commits are shared, and need no more than the removal of their entry.
        verdicts.retain(|(object, verdict)| table.garbage.is_changed_by(object, *verdict));
        commit_verdicts(self.leader, table_id, table.get_version(), verdicts, end_index).await
    }
}

/// Each attempt of a deregistration overwrites the manifest of a tagged version, and names new copies
/// in it. The tag no longer keeps the earlier ones, so they are checked again with that manifest.
fn add_files_of_rewritten_manifests(candidates: &mut Candidates, table: &TableRecord) {
    let versions: BTreeSet<_> =
        candidates.remaining.iter().filter_map(StoredObject::get_manifest_version).collect();
    if versions.iter().any(|version| table.pins.contains_key(version)) {
        let pinned_objects = table.garbage.deferred.iter().filter(
            |(_, deferral)| matches!(deferral, Deferral::Pin(version) if versions.contains(version)),
        );
        candidates.remaining.extend(pinned_objects.map(|(object, _)| object.clone()));
    }
}

/// For a directory, the earliest time of its objects. `None` if nothing has the key.
async fn find_modification_time_ms(store: &Store, key: &str) -> Result<Option<u64>> {
    if key.ends_with('/') {
        let objects = store.list(key, Priority::Maintenance).await?;
        return Ok(objects.iter().map(|info| info.modified_at_ms).min());
    }
    match store.head(key, Priority::Maintenance).await {
        Err(error) if error.kind == ErrorKind::NotFound => Ok(None),
        info => Ok(Some(info?.modified_at_ms)),
    }
}
