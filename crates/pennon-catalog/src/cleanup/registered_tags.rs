//! The tags of a dropped table that is left as it was registered.

use std::collections::BTreeSet;

use bytes::Bytes;
use pennon_core::{Result, Version};
use pennon_store::Priority;
use serde_json::{Map, Value};

use super::{Cleaner, fences::list_manifests};
use crate::{leader_handle::run_all, ownership::claim_bucket, state::RemovedTable};

impl Cleaner<'_> {
    /// Moves back the tags that a failed deregistration has moved. Returns the keys of all tags of
    /// the registration.
    pub(super) async fn restore_registered_tags(
        &self,
        removed: &RemovedTable,
    ) -> Result<BTreeSet<String>> {
        let RemovedTable { location, table, .. } = removed;
        if !table.retention.protects_registered_files() || table.registered_tags.is_empty() {
            return Ok(BTreeSet::new());
        }
        let (store, priority) = (&self.leader.context.store, Priority::Maintenance);
        let manifests = list_manifests(store, location, priority).await?;
        claim_bucket(self.leader).await?;
        let format_key = |name: &String| format!("{location}/_refs/tags/{name}.json");
        let mut updates = Vec::new();
        for (name, &version) in &table.registered_tags {
            let manifest = manifests.iter().find(|(it, _)| *it == Some(version));
            let move_back = move |file: Option<Bytes>| {
                let mut fields: Map<String, Value> = serde_json::from_slice(&file?).ok()?;
                let moved_version =
                    Version(fields.insert("version".into(), version.0.into())?.as_u64()?);
                fields.insert("manifestSize".into(), manifest?.1.size_bytes.into());
                let is_moved = moved_version != version
                    && table.bucket_tags.contains(&(name.clone(), moved_version));
                is_moved.then(|| Value::Object(fields).to_string().into())
            };
            updates.push(async move {
                store.update_object(&format_key(name), priority, move_back).await
            });
        }
        run_all(updates).await?;
        Ok(table.registered_tags.keys().map(format_key).collect())
    }
}
