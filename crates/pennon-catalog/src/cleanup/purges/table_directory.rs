//! Deleting every Lance file in a table's directory that no retained version names.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use pennon_core::{Error, Result, error};
use pennon_store::Priority;

use super::PendingPurge;
use crate::{
    cleanup::{
        Cleaner,
        deletion::{commit_verdicts, delete_keys, delete_marked_objects},
        directory::{Directory, find_recorded_objects},
        foreign_refs::find_foreign_ref_of_table,
        reachability::Candidates,
    },
    state::{StoredObject, Verdict},
};

/// The last pass must find nothing.
const MAX_PASS_COUNT: usize = 4;

/// The result of one listing of the directory.
enum Pass {
    Deleted,
    /// With the key of an old object among the data files that is not in Lance's layout.
    Finished(Option<String>),
}

pub(super) fn build_unknown_file_error(key: &str) -> Error {
    error!(
        InvalidInput,
        "{key:?} is no file of a retained version, and may hold rows of the table. The purge has erased the rest. Delete the object or move it out of the table's directory, and repeat the purge"
    )
}

/// The data file that a blob file belongs to. Lance stores large blobs as `data/<file stem>/<id>.blob`.
fn find_blob_data_file(object: &StoredObject) -> Option<StoredObject> {
    let StoredObject::Path(path) = object else { return None };
    let (stem, _) = path.strip_prefix("data/")?.strip_suffix(".blob")?.split_once('/')?;
    Some(StoredObject::from_relative_key(&format!("data/{stem}.lance")))
}

impl Cleaner<'_> {
    /// Returns the key of an object that it can neither keep nor delete.
    pub(super) async fn erase_directory(&self, purge: &PendingPurge) -> Result<Option<String>> {
        let (store, location) = (&self.leader.context.store, &purge.info.location);
        if let Some(path) = find_foreign_ref_of_table(&self.leader.context, purge.info.id).await? {
            return Err(error!(InvalidInput, "the table is forked: {path:?} may need its files"));
        }
        let mut end_ms = None;
        for _ in 0..MAX_PASS_COUNT {
            if let Pass::Finished(unknown_key) =
                self.delete_unreachable_files(purge, &mut end_ms).await?
            {
                let prefix = format!("{location}/");
                for upload in store.list_multipart_uploads(&prefix, Priority::Maintenance).await? {
                    if Some(upload.started_at_ms) <= end_ms {
                        store
                            .abort_multipart(&upload.key, &upload.upload_id, Priority::Maintenance)
                            .await?;
                    }
                }
                return Ok(unknown_key);
            }
        }
        Err(error!(Unavailable, "{location:?} still has old files after {MAX_PASS_COUNT} passes"))
    }

    /// Of the files that Lance clients name, those that are newer than
    /// `end_ms` may be about to be committed. It is the store's time of the first retained manifest.
    async fn delete_unreachable_files(
        &self,
        purge: &PendingPurge,
        end_ms: &mut Option<u64>,
    ) -> Result<Pass> {
        let (context, table_id) = (&self.leader.context, purge.info.id);
        let directory = Directory::list(&context.store, &purge.info.location).await?;
        let state = context.replica.clone_state();
        let table = state.get_table(table_id)?;
        let first_version = purge.state.first_version;

        let recorded_objects =
            find_recorded_objects(&self.reader, table, directory.entries.keys().cloned().collect())
                .await?;
        let retained_manifests = directory.iter_manifests().filter(|(object, _)| {
            object.get_manifest_version() >= Some(first_version)
                && recorded_objects.contains(object)
        });
        *end_ms = end_ms.or(retained_manifests.map(|(_, entry)| entry.last_modified_at_ms).min());
        let end_ms = end_ms.ok_or_else(|| error!(Unavailable, "the table's export is missing"))?;

        let (mut files, mut unmarked_keys) = (BTreeSet::new(), Vec::new());
        let mut other_data_objects = BTreeSet::new();
        for (object, entry) in &directory.entries {
            let is_old = match object {
                StoredObject::Standalone(id) => {
                    id.get_timestamp_ms() < purge.state.upload_floor_ms
                        || table.retention.precedes_registration(entry.first_modified_at_ms)
                }
                _ => entry.first_modified_at_ms <= end_ms,
            };
            if let Some(version) = object.get_manifest_version() {
                files.extend((version < first_version).then(|| object.clone()));
            } else if object.is_table_metadata() {
                // A transaction file or a staged manifest may quote the predicate of a delete.
                let is_tag = entry.keys[0][purge.info.location.len()..].starts_with("/_refs/");
                unmarked_keys.extend(entry.keys.iter().filter(|_| is_old && !is_tag).cloned());
            } else if recorded_objects.contains(object) || is_old && object.is_table_file() {
                files.insert(object.clone());
            } else if is_old
                && entry.size_bytes > 0
                && matches!(object, StoredObject::Path(path) if path.starts_with("data/"))
            {
                other_data_objects.insert(object);
            }
        }
        let candidates = Mutex::new(Candidates::new(files));
        self.keep_reachable_objects(&candidates, &state, table, Some(0..u64::MAX)).await?;
        let mut files = candidates.into_inner().remaining;
        // A busy table replaces files all the time, and cleanup deletes those of later versions.
        files.retain(|object| directory.entries[object].first_modified_at_ms <= end_ms
            || object.is_manifest()
            || matches!(object, StoredObject::Standalone(id) if id.get_timestamp_ms() < purge.state.upload_floor_ms));
        let is_unused_blob = |object: &&StoredObject| {
            find_blob_data_file(object)
                .is_some_and(|file| files.contains(&file) || !directory.entries.contains_key(&file))
        };
        let blobs = other_data_objects.extract_if(.., is_unused_blob);
        unmarked_keys.extend(blobs.flat_map(|object| directory.entries[object].keys.clone()));
        if files.is_empty() && unmarked_keys.is_empty() {
            let unknown_object = other_data_objects.first();
            return Ok(Pass::Finished(unknown_object.map(|it| it.get_key(&purge.info.location))));
        }
        table.check_not_frozen()?;
        let verdicts = files.into_iter().map(|object| (object, Verdict::Unreachable)).collect();
        commit_verdicts(self.leader, table_id, table.get_version(), verdicts, 0).await?;
        delete_marked_objects(self.leader).await?;
        delete_keys(self.leader, &unmarked_keys).await.map(|()| Pass::Deleted)
    }
}
