//! The tags of a dropped table that is left as it was registered.

use std::collections::BTreeSet;

use bytes::Bytes;
use pennon_core::{
    Result, Version,
    cleanup_guard::{TAG_MARK_FIELD, format_tag_backup_key},
};
use pennon_store::Priority;
use serde_json::{Map, Value};

use super::{Cleaner, fences::list_manifests};
use crate::{leader_handle::run_all, ownership::claim_bucket, state::RemovedTable};

impl Cleaner<'_> {
    /// Undoes a failed deregistration's changes of the registered tags, and cancels its requests
    /// that are in flight. Returns the keys of all tags of the registration.
    pub(super) async fn restore_registered_tags(
        &self,
        removed: &RemovedTable,
    ) -> Result<BTreeSet<String>> {
        let RemovedTable { location, table, .. } = removed;
        let (store, priority) = (&self.leader.context.store, Priority::Maintenance);
        if table.bucket_tags.is_empty() {
            return Ok(BTreeSet::new());
        }
        claim_bucket(self.leader).await?;
        let (prefix, table_id) =
            (format!("{location}/_refs/tags/"), table.history.get_head().table_id);
        store.abort_uploads(&prefix, priority).await?;
        if !table.retention.protects_registered_files() {
            return Ok(BTreeSet::new());
        }
        let manifests = &list_manifests(store, location, priority).await?;
        let format_key = |name: &String| format!("{prefix}{name}.json");
        let mut updates = Vec::new();
        for (name, &version) in &table.registered_tags {
            updates.push(async move {
                let backup_key = format_tag_backup_key(location, table_id, name);
                let backup = store.get_if_present(&backup_key, priority).await?;
                let restore_file = |file: Option<Bytes>| {
                    let (_, manifest) = manifests.iter().find(|(it, _)| *it == Some(version))?;
                    let mut fields: Map<String, Value> =
                        serde_json::from_slice(file.as_ref().or(backup.as_ref())?).ok()?;
                    let stored_version = Version(fields.get("version")?.as_u64()?);
                    let is_moved = stored_version != version
                        && table.bucket_tags.contains(&(name.clone(), stored_version));
                    if is_moved {
                        fields.insert("version".into(), version.0.into());
                        fields.insert("manifestSize".into(), manifest.size_bytes.into());
                    }
                    let is_marked = fields.remove(TAG_MARK_FIELD).is_some();
                    (is_moved || is_marked || file.is_none())
                        .then(|| Value::Object(fields).to_string().into())
                };
                store.update_object(&format_key(name), priority, restore_file).await
            });
        }
        run_all(updates).await?;
        Ok(table.registered_tags.keys().map(format_key).collect())
    }
}
