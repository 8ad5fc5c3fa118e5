//! Removing extents so that the cache file no longer holds their bytes.

use std::collections::HashSet;

use pennon_core::Result;

use super::PageCache;
use crate::{ExtentKey, ram::EntryId};

impl PageCache {
    /// Returns once the running loads of the extents that `is_selected` accepts have inserted them.
    pub async fn wait_for_loads(&self, is_selected: impl Fn(ExtentKey) -> bool) {
        let loads = {
            let loads = self.loads.lock();
            Vec::from_iter(
                loads
                    .iter()
                    .filter(|((id, _), _)| is_selected(id.get_key()))
                    .map(|it| it.1.clone()),
            )
        };
        for load in loads {
            drop(load.await);
        }
    }

    /// The extents that `is_selected` accepts, of which either tier holds a record. It blocks for time
    /// proportional to the number of entries.
    pub fn list_keys(&self, is_selected: impl Fn(ExtentKey) -> bool) -> HashSet<ExtentKey> {
        let mut keys = HashSet::new();
        self.ram
            .visit_entries(|id| keys.extend(Some(id.get_key()).filter(|key| is_selected(*key))));
        self.disk.iter().for_each(|disk| keys.extend(disk.list_keys(&is_selected)));
        keys
    }

    /// As [`Self::remove`] for each, also for the single records of an extent that is not cached whole.
    /// It blocks as [`Self::list_keys`] does.
    pub fn remove_all(&self, keys: &HashSet<ExtentKey>) {
        for &key in keys {
            // A promotion that read the new revision before the removal would restore the extent.
            let mut revision = self.revisions.lock_revision(key);
            *revision += 1;
            if let Some(disk) = &self.disk {
                disk.remove_extent(key);
            }
            self.ram.remove_entry(EntryId::for_extent(key));
        }
        self.ram.visit_entries(|id| {
            if keys.contains(&id.get_key()) {
                self.ram.remove_entry(id);
            }
        });
    }

    /// Returns once the cache file holds no byte of an extent that was removed, evicted or moved before the
    /// call. Writes go on between its regions.
    pub async fn erase_free_space(&self) -> Result<()> {
        match &self.disk {
            Some(disk) => disk.erase_free_space().await,
            None => crate::disk::remove_unused_file(&self.directory),
        }
    }
}
