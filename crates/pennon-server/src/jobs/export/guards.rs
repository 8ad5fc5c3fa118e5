//! Writing and deleting the cleanup guards (`pennon_core::cleanup_guard`) of a directory.

use pennon_core::{
    Result, TableId,
    cleanup_guard::{GUARD_CONTENTS, format_guard_key, format_guard_prefix},
};

use super::Directory;

impl Directory {
    pub async fn write_cleanup_guard(&mut self, table_id: TableId) -> Result<()> {
        let key = format_guard_key(&self.location, table_id);
        self.request_count += 2;
        self.store.create_missing_object(&key, GUARD_CONTENTS.into(), self.priority).await
    }

    /// Whether Lance 13 can open the oldest manifest. Releases that write no fence precede the others.
    pub(super) async fn needs_cleanup_guard(&mut self) -> Result<bool> {
        let Some(&version) = self.manifests.keys().next() else { return Ok(false) };
        Ok(self.read_kind(version).await?.is_none_or(|kind| !kind.has_fence))
    }

    /// A restored table also has the guards of its earlier ids.
    pub(super) async fn list_cleanup_guard_keys(&self) -> Result<Vec<String>> {
        let objects = self.store.list(&format_guard_prefix(&self.location), self.priority).await?;
        Ok(objects.into_iter().map(|object| object.key).collect())
    }
}
