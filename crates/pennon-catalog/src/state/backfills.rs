//! The times at which backfills became visible.
//!
//! A commit's timestamp cannot stand for that time: it precedes the replication, which an election
//! or a slow disk may delay, and it is never below the timestamp of a registered version.

use pennon_core::{TableId, Version};

use super::CatalogState;

impl CatalogState {
    /// Takes time proportional to the number of tables.
    pub fn list_undated_backfills(&self) -> Vec<(TableId, Version)> {
        let backfills = self.iter_archived_tables().filter_map(|(table_id, table)| {
            let backfill = table.history.get_last_backfill()?;
            backfill.visible_at_ms.is_none().then_some((table_id, backfill.version))
        });
        backfills.collect()
    }

    pub(super) fn date_backfills(&mut self, backfills: &[(TableId, Version)], visible_at_ms: u64) {
        for &(table_id, version) in backfills {
            if let Some(table) = self.find_archived_table_mut(table_id) {
                table.history.date_backfill(version, visible_at_ms);
            }
        }
    }
}
