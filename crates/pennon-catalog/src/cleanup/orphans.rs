//! Marking the old objects in a table's directory that no commit references: the files of failed
//! commits, index builds and exports, and the replaced files of a table from another cluster's archive.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use pennon_core::{Result, TableId};

use super::{
    Cleaner,
    deletion::commit_verdicts,
    directory::{Directory, find_recorded_objects},
    fences::check_modification_times,
    reachability::Candidates,
};
use crate::{
    leader_handle::run_all,
    state::{CatalogState, Retention, StoredObject, TableRecord, Verdict},
};

/// How far the store's clock may be ahead of the commit that added an object.
const STORE_CLOCK_MARGIN_MS: u64 = 3_600_000;

impl Cleaner<'_> {
    /// Visits each table about twice in each orphan age.
    pub(super) async fn mark_orphans(&self) -> Result<()> {
        let config = &self.leader.context.config;
        let state = self.leader.context.replica.clone_state();
        // Random choice needs no cursor that would have to survive a change of leader.
        let probability = config.cleanup_interval_ms as f64 / (config.orphan_age_s * 500) as f64;
        let mut tasks = Vec::new();
        for (table_id, table) in state.tables.iter() {
            if table.added_at_ms < state.floors.upload_ms && rand::random_bool(probability.min(1.0))
            {
                tasks.push(self.mark_table_orphans(&state, *table_id, table));
            }
        }
        run_all(tasks).await
    }

    async fn mark_table_orphans(
        &self,
        state: &CatalogState,
        table_id: TableId,
        table: &TableRecord,
    ) -> Result<()> {
        let store = &self.leader.context.store;
        let location = &state.get_table_info(table_id)?.location;
        let retention = check_modification_times(store, location, table.retention).await?;
        let directory = Directory::list(store, location).await?;
        let end_ms = self.leader.context.convert_to_store_time_ms(state.floors.upload_ms);
        let mut orphans = list_old_objects(state, table, &retention, &directory, end_ms);
        let manifests = directory
            .iter_manifests()
            .filter(|(_, entry)| !retention.precedes_registration(entry.first_modified_at_ms));
        let mut manifests: BTreeSet<_> = manifests.map(|(object, _)| object.clone()).collect();
        // A restore loses the record of the fence, which is Pennon's although it precedes the registration.
        let fences = directory.find_exported_manifests(store, &retention, &manifests).await?;
        orphans.extend(fences.iter().cloned());
        manifests.extend(fences);
        if orphans.is_empty() {
            return Ok(());
        }
        let recorded_objects =
            find_recorded_objects(&self.reader, table, &orphans | &manifests).await?;
        orphans.retain(|object| !recorded_objects.contains(object));

        // An unrecorded manifest may name any earlier object. It is a fork, or an export that was
        // interrupted or is another cluster's. An export is obsolete once a later one is recorded.
        let exported_objects = table.export.iter().flat_map(|export| export.objects.iter());
        let exported_entries = exported_objects
            .filter(|object| object.is_manifest())
            .filter_map(|object| directory.entries.get(object));
        let exported_at_ms = exported_entries.map(|entry| entry.last_modified_at_ms).max();
        let own_manifests =
            directory.find_exported_manifests(store, &retention, &recorded_objects).await?;
        let mut forked_at_ms = None;
        for object in manifests.difference(&recorded_objects) {
            let time_ms = Some(directory.entries[object].last_modified_at_ms);
            if !(orphans.contains(object)
                && own_manifests.contains(object)
                && time_ms < exported_at_ms)
            {
                orphans.remove(object);
                forked_at_ms = forked_at_ms.max(time_ms);
            }
        }
        let get_time_ms = |object: &StoredObject| directory.entries[object].first_modified_at_ms;
        orphans.retain(|object| object.is_manifest() || Some(get_time_ms(object)) > forked_at_ms);

        let Some(first_time_ms) = orphans.iter().map(get_time_ms).min() else { return Ok(()) };
        let scanned_time_range_ms = first_time_ms.saturating_sub(STORE_CLOCK_MARGIN_MS)..u64::MAX;
        let candidates = Mutex::new(Candidates::new(orphans));
        self.keep_reachable_objects(&candidates, state, table, Some(scanned_time_range_ms)).await?;
        if !state.has_expired_imported_versions(table) {
            // No list holds the files that were replaced before a restore, and a copy of the bucket
            // gives them a later time.
            self.keep_reachable_objects(&candidates, state, table, Some(0..table.added_at_ms))
                .await?;
        }
        let candidates = candidates.into_inner();
        if candidates.remaining.is_empty() {
            return Ok(());
        }
        let verdicts =
            candidates.remaining.into_iter().map(|object| (object, Verdict::Unreachable));
        commit_verdicts(self.leader, table_id, table.get_version(), verdicts.collect(), 0).await
    }
}

/// The Lance files that were written after the registration and before the upload floor, which is
/// `end_ms` by the store's clock.
fn list_old_objects(
    state: &CatalogState,
    table: &TableRecord,
    retention: &Retention,
    directory: &Directory,
    end_ms: u64,
) -> BTreeSet<StoredObject> {
    // No list holds the files that were replaced before a restore, so their versions must have expired.
    let start_ms = if state.has_expired_imported_versions(table) { 0 } else { table.added_at_ms };
    let upload_floor_ms = state.floors.upload_ms;
    let entries = directory.entries.iter().filter(|(object, entry)| {
        (object.is_table_file() || object.is_manifest())
            && !matches!(object, StoredObject::Standalone(id) if id.get_timestamp_ms() >= upload_floor_ms)
            && !retention.precedes_registration(entry.first_modified_at_ms)
            && entry.first_modified_at_ms >= start_ms
            && entry.last_modified_at_ms < end_ms
    });
    entries.map(|(object, _)| object.clone()).collect()
}
