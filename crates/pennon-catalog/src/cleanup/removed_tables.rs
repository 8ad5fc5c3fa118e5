//! Deleting the files of dropped tables whose retention has passed, and forgetting removed tables.
//!
//! These files need no marks: the table can no longer be undropped, and until it is forgotten no
//! other table can have its location.

use pennon_core::{Result, TableId, ensure};

use super::{
    Cleaner,
    deletion::delete_keys,
    directory::{Directory, find_recorded_objects},
    foreign_refs::find_foreign_ref,
};
use crate::{
    leader_handle::run_all,
    state::{CatalogState, Record, RemovedTable, StoredObject},
};

impl Cleaner<'_> {
    pub(super) async fn purge_removed_tables(&self) -> Result<()> {
        let state = self.leader.context.replica.clone_state();
        let mut tasks = Vec::new();
        for (table_id, removed) in state.iter_purgeable_tables() {
            tasks.push(self.purge_table(&state, *table_id, removed));
        }
        run_all(tasks).await
    }

    async fn purge_table(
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
            delete_keys(self.leader, &self.list_own_keys(state, removed).await?).await?;
        }
        self.leader.sequencer.submit_record(Record::ForgetRemovedTable(table_id)).await.map(drop)
    }

    async fn list_own_keys(
        &self,
        state: &CatalogState,
        removed: &RemovedTable,
    ) -> Result<Vec<String>> {
        let (store, retention) = (&self.leader.context.store, &removed.table.retention);
        let directory = Directory::list(store, &removed.location).await?;
        let objects = directory.entries.keys().cloned().collect();
        let recorded_objects = find_recorded_objects(&self.reader, &removed.table, objects).await?;
        let own_manifests =
            directory.find_exported_manifests(store, retention, &recorded_objects).await?;
        let fork = directory.iter_manifests().find(|(object, entry)| {
            !retention.precedes_registration(entry.first_modified_at_ms)
                && !object.is_detached_manifest()
                && !recorded_objects.contains(object)
                && !own_manifests.contains(object)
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
        // The user may have put other files at the location of a registered table since the drop.
        let end_ms = if retention.is_registered() {
            removed.removed_at_ms + state.floors.cleanup_delay_ms
        } else {
            u64::MAX
        };
        let entries = directory.entries.into_iter().filter(|(object, entry)| {
            let is_recorded = recorded_objects.contains(object);
            if own_manifests.contains(object) {
                true
            } else if retention.precedes_registration(entry.first_modified_at_ms) {
                is_recorded && !retention.protects_registered_files()
            } else {
                matches!(object, StoredObject::Standalone(_))
                    || entry.last_modified_at_ms <= end_ms
                        && (is_recorded || object.is_table_file() || object.is_table_metadata())
            }
        });
        Ok(entries.flat_map(|(_, entry)| entry.keys).collect())
    }
}
