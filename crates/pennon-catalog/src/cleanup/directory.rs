//! The objects under a table's location, and which of them Pennon may regard as its own.

use std::collections::{BTreeMap, BTreeSet};

use pennon_core::Result;
use pennon_store::{Priority, Store};

use super::manifests::is_exported_manifest;
use crate::{
    archive::ArchiveReader,
    leader_handle::run_concurrently,
    state::{GarbageEntry, Retention, StoredObject, TableRecord, list_objects},
};

/// One object, or the objects of one index.
pub(super) struct DirectoryEntry {
    pub keys: Vec<String>,
    pub first_modified_at_ms: u64,
    pub last_modified_at_ms: u64,
    pub size_bytes: u64,
}

pub(super) struct Directory {
    pub entries: BTreeMap<StoredObject, DirectoryEntry>,
}

impl Directory {
    pub async fn list(store: &Store, location: &str) -> Result<Self> {
        let prefix = format!("{location}/");
        let mut entries = BTreeMap::new();
        for info in store.list(&prefix, Priority::Maintenance).await? {
            let Some(relative_key) = info.key.strip_prefix(&prefix) else { continue };
            let entry = entries.entry(StoredObject::from_relative_key(relative_key)).or_insert(
                DirectoryEntry {
                    keys: Vec::new(),
                    first_modified_at_ms: u64::MAX,
                    last_modified_at_ms: 0,
                    size_bytes: 0,
                },
            );
            entry.first_modified_at_ms = entry.first_modified_at_ms.min(info.modified_at_ms);
            entry.last_modified_at_ms = entry.last_modified_at_ms.max(info.modified_at_ms);
            entry.size_bytes += info.size_bytes;
            entry.keys.push(info.key);
        }
        Ok(Self { entries })
    }

    pub fn iter_manifests(&self) -> impl Iterator<Item = (&StoredObject, &DirectoryEntry)> {
        self.entries.iter().filter(|(object, _)| object.is_manifest())
    }

    /// The manifests that Pennon wrote. Of those that precede the
    /// registration only its fence and later versions are: the others may be a user's copy of an export.
    /// `skipped_objects` after the registration are not read.
    pub async fn find_exported_manifests(
        &self,
        store: &Store,
        retention: &Retention,
        skipped_objects: &BTreeSet<StoredObject>,
    ) -> Result<BTreeSet<StoredObject>> {
        let manifests = self.iter_manifests().filter(|(object, entry)| {
            match retention.precedes_registration(entry.last_modified_at_ms) {
                true => retention.is_fence_or_later(object),
                false => !skipped_objects.contains(object),
            }
        });
        let mut reads = Vec::new();
        for (object, entry) in manifests {
            reads.push(async move {
                let file = store.get_if_present(&entry.keys[0], Priority::Maintenance).await?;
                // One that has been deleted since the listing protects nothing.
                Ok(file.is_none_or(|file| is_exported_manifest(&file)).then(|| object.clone()))
            });
        }
        Ok(run_concurrently(reads).await?.into_iter().flatten().collect())
    }
}

/// Those of `objects` that a commit or an export of `table` is recorded to have named.
pub(super) async fn find_recorded_objects(
    reader: &ArchiveReader,
    table: &TableRecord,
    mut objects: BTreeSet<StoredObject>,
) -> Result<BTreeSet<StoredObject>> {
    let mut recorded_objects = BTreeSet::new();
    let exported_objects = table.iter_exported_objects();
    for object in list_objects(table.history.get_head())
        .chain(exported_objects.chain(table.garbage.iter_unspilled_objects()).cloned())
    {
        recorded_objects.extend(objects.take(&object));
    }
    for batch in &table.garbage.batches {
        if objects.is_empty() {
            break;
        }
        let entries: Vec<GarbageEntry> = reader.read_uncached_block(batch.address).await?;
        recorded_objects.extend(entries.iter().filter_map(|entry| objects.take(&entry.object)));
    }
    Ok(recorded_objects)
}
