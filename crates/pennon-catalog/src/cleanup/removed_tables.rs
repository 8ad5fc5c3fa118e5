//! Deleting the files of dropped tables whose retention has passed, and forgetting removed tables.
//!
//! These files need no marks: the table can no longer be undropped, and until it is forgotten no
//! other table can have its location. It is not forgotten while a deletion may be in flight.

use bytes::Bytes;
use pennon_core::{Result, TableId, ensure};
use pennon_store::{LATE_WRITE_LIFETIME, Priority};

use super::{
    Cleaner,
    deletion::delete_keys,
    directory::{Directory, find_recorded_objects},
    fences::check_modification_times,
    foreign_refs::find_foreign_ref,
    manifests::is_exported_manifest,
};
use crate::{
    leader_handle::run_all,
    ownership::claim_bucket,
    state::{CatalogState, Record, RemovedTable, StoredObject, TableOrigin},
};

impl Cleaner<'_> {
    pub(super) async fn delete_removed_tables(&self) -> Result<()> {
        let state = self.leader.context.replica.clone_state();
        let mut tasks = Vec::new();
        for (table_id, removed) in state.iter_deletable_tables() {
            tasks.push(self.delete_removed_table(&state, *table_id, removed));
        }
        run_all(tasks).await
    }

    async fn delete_removed_table(
        &self,
        state: &CatalogState,
        table_id: TableId,
        removed: &RemovedTable,
    ) -> Result<()> {
        if removed.is_dropped {
            let location = &removed.location;
            ensure!(
                state.iter_overlapping_tables(location).all(|other_id| other_id == table_id),
                Internal,
                "location {location:?} of dropped table {table_id} overlaps that of another table"
            );
            let store = &self.leader.context.store;
            // It could remove a tag that the final deletion restores, or a file of the location's next table.
            if store.find_open_delete(location, Priority::Maintenance).await?.is_some() {
                return Ok(());
            }
            self.delete_own_keys(state, removed).await?;
            self.delete_cleanup_guards(table_id, location).await?;
            if !store.get_late_write_duration(&format!("{location}/")).is_zero()
                || self.inherited_deletions.contains(&table_id)
                    && self.started_at.elapsed() < LATE_WRITE_LIFETIME
            {
                return Ok(());
            }
        } else {
            // The PUT of a guard or a placeholder may have arrived since the table was unfenced.
            self.unfenced_table_ids.lock().remove(&table_id);
            self.unfence_table(table_id, removed).await?;
        }
        self.leader.sequencer.submit_record(Record::ForgetRemovedTable(table_id)).await.map(drop)
    }

    /// Deletes, without cleanup's delay, the files of the dropped tables that never got their name. No
    /// client has read them, and neither an undrop nor a restore brings them back.
    pub(super) async fn erase_staged_tables(&self) -> Result<()> {
        let (state, store) =
            (&self.leader.context.replica.clone_state(), &self.leader.context.store);
        let mut tasks = Vec::new();
        for (table_id, removed) in &state.removed_tables {
            if removed.is_dropped
                && removed.dropped_table.is_none()
                && removed.table.origin == TableOrigin::Staging
                && state.iter_overlapping_tables(&removed.location).all(|id| id == *table_id)
            {
                tasks.push(async move {
                    let prefix = format!("{}/", removed.location);
                    store.abort_uploads(&prefix, Priority::Maintenance).await?;
                    self.delete_own_keys(state, removed).await
                });
            }
        }
        run_all(tasks).await
    }

    async fn delete_own_keys(&self, state: &CatalogState, removed: &RemovedTable) -> Result<()> {
        // Lance can go on writing a table that is left as it was registered, and then reuses the
        // keys of Pennon's manifests.
        let is_reusable = |key: &String| {
            removed.table.retention.protects_registered_files()
                && StoredObject::from_relative_key(&key[removed.location.len() + 1..]).is_manifest()
        };
        let tag_keys = self.restore_registered_tags(removed).await?;
        let own_keys = self.list_own_keys(state, removed).await?.into_iter();
        let (manifest_keys, keys): (Vec<_>, Vec<_>) =
            own_keys.filter(|key| !tag_keys.contains(key)).partition(is_reusable);
        delete_keys(self.leader, &keys).await?;
        if !manifest_keys.is_empty() {
            claim_bucket(self.leader).await?;
        }
        let mut deletions = Vec::new();
        for key in &manifest_keys {
            let is_own = |file: &Bytes| is_exported_manifest(file);
            deletions.push(self.leader.context.store.delete_if_matching(
                &removed.location,
                key,
                Priority::Maintenance,
                is_own,
            ));
        }
        run_all(deletions).await
    }

    async fn list_own_keys(
        &self,
        state: &CatalogState,
        removed: &RemovedTable,
    ) -> Result<Vec<String>> {
        let store = &self.leader.context.store;
        let retention =
            &check_modification_times(store, &removed.location, removed.table.retention).await?;
        let directory = Directory::list(store, &removed.location).await?;
        let objects = directory.entries.keys().cloned().collect();
        let recorded_objects = find_recorded_objects(&self.reader, &removed.table, objects).await?;
        let own_manifests =
            directory.find_exported_manifests(store, retention, &recorded_objects).await?;
        // The user may have put other files at the location of a registered table since the drop.
        let end_ms = if retention.is_registered() {
            removed.removed_at_ms + state.floors.cleanup_delay_ms
        } else {
            u64::MAX
        };
        let fork = directory.iter_manifests().find(|(object, entry)| {
            let follows_registration = retention.is_fence_or_later(object)
                || !retention.precedes_registration(entry.first_modified_at_ms);
            let is_own = recorded_objects.contains(object) || own_manifests.contains(object);
            // Pennon may have written such a manifest for another table.
            let follows_drop = entry.last_modified_at_ms > end_ms
                && !removed.table.retention.precedes_registration(entry.first_modified_at_ms);
            !object.is_detached_manifest() && (follows_drop || follows_registration && !is_own)
        });
        let info = removed.dropped_table.as_ref().map(|dropped| &*dropped.info);
        let foreign_ref = find_foreign_ref(store, &removed.location, &removed.table, info).await?;
        if let Some(object) = fork.map(|(_, entry)| &entry.keys[0]).or(foreign_ref.as_ref()) {
            tracing::warn!(
                location = removed.location,
                object,
                "keeping the files of a dropped table, as an object of another writer may name them"
            );
            return Ok(Vec::new());
        }
        let entries = directory.entries.into_iter().filter(|(object, entry)| {
            let is_recorded = recorded_objects.contains(object);
            if own_manifests.contains(object) {
                true
            } else if retention.precedes_registration(entry.first_modified_at_ms) {
                is_recorded && (!retention.protects_registered_files() || retention.is_later_upload(object))
            } else {
                matches!(object, StoredObject::Standalone(id) if retention.is_later_upload(object) && id.get_timestamp_ms() <= end_ms)
                    || entry.last_modified_at_ms <= end_ms
                        && (is_recorded || object.is_table_file() || object.is_table_metadata())
            }
        });
        Ok(entries.flat_map(|(_, entry)| entry.keys).collect())
    }
}
