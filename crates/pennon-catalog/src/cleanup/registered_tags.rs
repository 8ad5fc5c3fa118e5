//! The tags of a dropped table that is left as it was registered.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use pennon_core::{
    Result, TableId, Version,
    cleanup_guard::{TAG_MARK_FIELD, format_guard_prefix, format_tag_backup_key, parse_guard_key},
};
use pennon_store::{ObjectInfo, Priority};
use serde_json::{Map, Value};

use super::{Cleaner, fences::list_manifests, manifests::is_exported_manifest};
use crate::{
    leader_handle::{LeaderHandle, run_all, run_concurrently},
    ownership::claim_bucket,
    state::{Record, RemovedTable},
};

type Fields = Map<String, Value>;

fn parse_fields(file: Bytes) -> Option<Fields> {
    serde_json::from_slice(&file).ok()
}

fn find_version(fields: &Fields) -> Option<Version> {
    fields.get("version")?.as_u64().map(Version)
}

fn encode_fields(fields: Fields) -> Bytes {
    Value::Object(fields).to_string().into()
}

/// Precedes a deregistration, which changes the tag files. Those that are older than the
/// registration are the registered ones.
pub(crate) async fn record_registered_tags(leader: &LeaderHandle, table_id: TableId) -> Result<()> {
    let (store, state) = (&leader.context.store, leader.context.replica.clone_state());
    let Some(table) = state.tables.get(&table_id).filter(|it| it.lacks_registered_tags()) else {
        return Ok(());
    };
    let prefix = format!("{}/_refs/tags/", state.get_table_info(table_id)?.location);
    let objects = store.list(&prefix, Priority::Demand).await?;
    let mut reads = Vec::new();
    for ObjectInfo { key, modified_at_ms, .. } in &objects {
        if let Some(name) = key[prefix.len()..].strip_suffix(".json")
            && table.retention.precedes_registration(*modified_at_ms)
        {
            reads.push(async move {
                let file = store.get_if_present(key, Priority::Demand).await?;
                let version = file.and_then(parse_fields).and_then(|it| find_version(&it));
                Ok(version.map(|version| (name.to_owned(), version)))
            });
        }
    }
    let tags = BTreeMap::from_iter(run_concurrently(reads).await?.into_iter().flatten());
    leader.sequencer.submit_record(Record::SetRegisteredTags(table_id, tags)).await.map(drop)
}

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
        // Each restore gives the table a new id. A lower id than its first is that of an earlier table.
        let guard_objects = store.list(&format_guard_prefix(location), priority).await?;
        let backup_ids = guard_objects.iter().filter_map(|it| parse_guard_key(location, &it.key));
        let backup_ids = &BTreeSet::from_iter(
            backup_ids.filter(|id| (table.get_first_table_id()..=table_id).contains(id)),
        );
        // An earlier release deleted tag files without a backup. Once a final deletion has deleted Pennon's
        // manifests, it may be Lance that has deleted a file.
        let mut may_lack_backups = false;
        if !table.has_registered_bucket_tags
            && let Some((_, newest)) = manifests.iter().max_by_key(|(version, _)| *version)
        {
            let file = store.get_if_present(&newest.key, priority).await?;
            may_lack_backups = file.is_some_and(|file| is_exported_manifest(&file));
        }
        let format_key = |name: &String| format!("{prefix}{name}.json");
        let mut updates = Vec::new();
        for (name, &version) in &table.registered_tags {
            let Some((_, manifest)) = manifests.iter().find(|(it, _)| *it == Some(version)) else {
                continue;
            };
            updates.push(async move {
                let mut backup = None;
                for &id in backup_ids {
                    if backup.is_none() {
                        let key = format_tag_backup_key(location, id, name);
                        backup = store.get_if_present(&key, priority).await?;
                    }
                }
                let build_target = || {
                    Fields::from_iter([
                        ("version".into(), version.0.into()),
                        ("manifestSize".into(), manifest.size_bytes.into()),
                    ])
                };
                let restore_fields = |mut fields: Fields| {
                    let stored_version = find_version(&fields)?;
                    if stored_version != version
                        && table.bucket_tags.contains(&(name.clone(), stored_version))
                    {
                        fields.extend(build_target());
                    }
                    fields.remove(TAG_MARK_FIELD);
                    Some(fields)
                };
                let (key, backup_fields) = (format_key(name), backup.and_then(parse_fields));
                let new_fields = (backup_fields.clone().and_then(restore_fields))
                    .or_else(|| may_lack_backups.then(build_target));
                // A late PUT could create a tag that Lance has deleted since.
                if let Some(fields) = new_fields
                    && store.get_if_present(&key, priority).await?.is_none()
                {
                    return store.create_object_once(&key, encode_fields(fields), priority).await;
                }
                let restore_file = |file: Option<Bytes>| {
                    let stored_fields = parse_fields(file?)?;
                    // A deregistration that created the file again wrote only the required fields.
                    let mut fields = backup_fields.clone().unwrap_or_default();
                    fields.extend(stored_fields.clone());
                    restore_fields(fields).filter(|it| *it != stored_fields).map(encode_fields)
                };
                store.update_object(&key, priority, restore_file).await
            });
        }
        run_all(updates).await?;
        Ok(table.registered_tags.keys().map(format_key).collect())
    }
}
