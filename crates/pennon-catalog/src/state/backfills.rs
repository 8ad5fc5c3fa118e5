//! The times at which backfills became visible.
//!
//! A commit's timestamp cannot stand for that time: it precedes the replication, which an election
//! or a slow disk may delay, and it is never below the timestamp of a registered version.

use pennon_core::{TableId, Version};

use super::CatalogState;

impl CatalogState {
    pub fn list_undated_backfills(&self) -> Vec<(TableId, Version)> {
        let live_tables = self.tables.get_unsettled_ids().iter().map(|id| (*id, &self.tables[id]));
        let dropped_tables = self.iter_dropped_tables().map(|(it, table)| (it.info.id, table));
        let backfills = live_tables.chain(dropped_tables).filter_map(|(table_id, table)| {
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
