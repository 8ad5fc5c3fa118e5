//! The fences of the tables that enter and leave the catalog.

use bytes::Bytes;
use pennon_core::{
    Result, TableId, Version,
    cleanup_guard::{GUARD_CONTENTS, format_guard_key, format_guard_prefix, parse_guard_key},
    ensure,
    manifest_fence::{has_fence, read_timestamp_ms, remove_fence},
};
use pennon_proto::catalog::Registration;
use pennon_store::{ObjectInfo, Priority, Store};

use super::{Cleaner, deletion::delete_keys};
use crate::{
    context::Context,
    leader_handle::run_all,
    ownership::claim_bucket,
    state::{RemovedTable, Retention, StoredObject},
};

/// Bounds the delay of a round of cleanup after a change of leader.
const MAX_GUARD_CHECKS_PER_ROUND: usize = 256;

/// The objects in `_versions/`, each with its version if it is a manifest.
pub(super) async fn list_manifests(
    store: &Store,
    location: &str,
    priority: Priority,
) -> Result<Vec<(Option<Version>, ObjectInfo)>> {
    let objects = store.list(&format!("{location}/_versions/"), priority).await?;
    let add_version = |object: ObjectInfo| {
        let relative_key = &object.key[location.len() + 1..];
        (StoredObject::from_relative_key(relative_key).get_manifest_version(), object)
    };
    Ok(objects.into_iter().map(add_version).collect())
}

/// Refuses a registration that lacks a version of its directory. Its node may have paused while
/// another registered the table, committed and deregistered it, which deletes the fences.
///
/// Returns the time of the newest manifest. No file that a manifest names is newer, whatever the
/// skew between the store and the catalog.
pub(crate) async fn check_registration(
    context: &Context,
    registration: &Registration,
) -> Result<u64> {
    let Registration { location, oldest_state, deltas, .. } = registration;
    let head_version = deltas.last().map_or(oldest_state.version, |delta| delta.version);
    let find_last_removal = || {
        let state = context.replica.clone_state();
        let mut removals = state.removed_tables.iter().rev();
        removals.find(|(_, removed)| removed.location == *location).map(|(table_id, _)| *table_id)
    };
    let (store, last_removal) = (&context.store, find_last_removal());
    let manifests = list_manifests(store, location, Priority::Demand).await?;
    for (version, object) in &manifests {
        // The fence of a concurrent registration has the same rows.
        if *version > Some(head_version) {
            let file = store.get_if_present(&object.key, Priority::Demand).await?;
            ensure!(
                file.is_none_or(|file| has_fence(&file)),
                Conflict,
                "{location:?} got a version after {head_version} during the registration; repeat the call"
            );
        }
    }
    ensure!(
        find_last_removal() <= last_removal,
        Conflict,
        "the table at {location:?} left the catalog during the registration; repeat the call"
    );
    Ok(manifests.iter().map(|(_, object)| object.modified_at_ms).max().unwrap_or(0))
}

/// A copy of the bucket resets the modification times that tell which objects a table was registered
/// with. The manifests below its fence show whether that has happened.
pub(super) async fn check_modification_times(
    store: &Store,
    location: &str,
    mut retention: Retention,
) -> Result<Retention> {
    if retention.is_registered() {
        let manifests = list_manifests(store, location, Priority::Maintenance).await?;
        // Format version 1 recorded no fence, but the oldest manifest precedes that registration too.
        let is_registered =
            |version| version < retention.fence_version || retention.fence_version < Version::FIRST;
        let registered_manifests =
            manifests.iter().filter(|(version, _)| version.is_some_and(is_registered));
        let first_time_ms = registered_manifests.map(|(_, object)| object.modified_at_ms).min();
        if first_time_ms.is_some_and(|time_ms| !retention.precedes_registration(time_ms)) {
            retention.distrust_modification_times();
        }
    }
    Ok(retention)
}

impl Cleaner<'_> {
    /// Writes the cleanup guard of each table that can be undropped and needs one. An earlier
    /// release wrote none, and a dropped table has no export that would.
    pub(super) async fn guard_dropped_tables(&self) -> Result<()> {
        let state = self.leader.context.replica.clone_state();
        self.guarded_table_ids.lock().retain(|id| state.removed_tables.contains_key(id));
        let mut tasks = Vec::new();
        for (dropped, _) in state.iter_dropped_tables() {
            if state.floors.clock_ms < dropped.expires_at_ms
                && !self.guarded_table_ids.lock().contains(&dropped.info.id)
            {
                tasks.push(self.guard_table(dropped.info.id, &dropped.info.location));
            }
        }
        tasks.truncate(MAX_GUARD_CHECKS_PER_ROUND);
        run_all(tasks).await
    }

    async fn guard_table(&self, table_id: TableId, location: &str) -> Result<()> {
        let (store, priority) = (&self.leader.context.store, Priority::Maintenance);
        let manifests = list_manifests(store, location, priority).await?;
        let keys =
            manifests.iter().filter_map(|(version, object)| Some(((*version)?, &object.key)));
        if let Some((_, oldest_key)) = keys.min()
            && !has_fence(&store.get(oldest_key, priority).await?)
        {
            claim_bucket(self.leader).await?;
            let key = format_guard_key(location, table_id);
            store.create_missing_object(&key, GUARD_CONTENTS.into(), priority).await?;
        }
        self.guarded_table_ids.lock().insert(table_id);
        Ok(())
    }

    /// Finishes the deregistrations whose node has failed after the table left the catalog.
    pub(super) async fn unfence_deregistered_tables(&self) -> Result<()> {
        let state = self.leader.context.replica.clone_state();
        self.unfenced_table_ids.lock().retain(|id| state.removed_tables.contains_key(id));
        let mut tasks = Vec::new();
        for (table_id, removed) in &state.removed_tables {
            // Until the archive has the removal, a restore takes the table back.
            if !removed.is_dropped && removed.removed_at_ms < state.archive.clock_ms {
                tasks.push(self.unfence_table(*table_id, removed));
            }
        }
        run_all(tasks).await
    }

    pub(super) async fn unfence_table(
        &self,
        table_id: TableId,
        removed: &RemovedTable,
    ) -> Result<()> {
        if self.unfenced_table_ids.lock().contains(&table_id) {
            return Ok(());
        }
        self.delete_cleanup_guards(table_id, &removed.location).await?;
        let (store, head) = (&self.leader.context.store, removed.table.history.get_head());
        let manifests = list_manifests(store, &removed.location, Priority::Maintenance).await?;
        let find_manifest = |version| manifests.iter().find(|(it, _)| *it == Some(version));
        if let Some((_, object)) = find_manifest(head.version) {
            let unfence = |file: Option<Bytes>| remove_fence(&file?, head.timestamp_ms);
            store.update_object(&object.key, Priority::Maintenance, unfence).await?;
        }
        // The placeholder of a declared table has no timestamp. Its PUT may also have arrived after
        // the deregistration deleted the export of version 1.
        if let Some((_, object)) = find_manifest(Version::FIRST) {
            let is_placeholder =
                |file: &Bytes| has_fence(file) && read_timestamp_ms(file).is_none();
            store
                .delete_if_matching(
                    &removed.location,
                    &object.key,
                    Priority::Maintenance,
                    is_placeholder,
                )
                .await?;
        }
        self.unfenced_table_ids.lock().insert(table_id);
        Ok(())
    }

    /// Keeps that of a table that has been registered at `location` since, which has a higher id.
    pub(super) async fn delete_cleanup_guards(
        &self,
        table_id: TableId,
        location: &str,
    ) -> Result<()> {
        let (store, prefix) = (&self.leader.context.store, format_guard_prefix(location));
        let objects = store.list(&prefix, Priority::Maintenance).await?;
        let mut keys: Vec<_> = objects.into_iter().map(|object| object.key).collect();
        keys.retain(|key| parse_guard_key(location, key).is_some_and(|id| id <= table_id));
        delete_keys(self.leader, &keys).await
    }
}
