//! Changes of `default_retention_s`.
//!
//! A lower value shortens no table's retention: one voter with a wrong setting would otherwise
//! expire versions when it is elected.

use std::sync::Arc;

use pennon_core::{Result, TableId};
use pennon_proto::catalog::MetadataChange;

use super::CatalogState;

/// The default of the releases that wrote format versions 1 to 3.
const VERSION_3_DEFAULT_RETENTION_S: u64 = 7 * 24 * 3600;

impl CatalogState {
    pub(super) fn set_default_retention(&mut self, retention_s: u64) {
        let previous_s = self.default_retention_s.replace(retention_s).unwrap_or(retention_s);
        let known_defaults_s = [previous_s, retention_s, VERSION_3_DEFAULT_RETENTION_S];
        let tables = self.iter_archived_tables().map(|(id, table)| (id, table.retention));
        let tables = tables.filter(|(_, retention)| retention.follows_default(&known_defaults_s));
        for (table_id, mut retention) in Vec::from_iter(tables) {
            let is_extended = retention.get_duration_ms() / 1000 < retention_s
                && self.extend_table_info(table_id, retention_s);
            if is_extended {
                retention.extend_duration(retention_s, self.floors.clock_ms);
            }
            if (retention.is_inherited.replace(true).is_none() || is_extended)
                && let Some(table) = self.find_archived_table_mut(table_id)
            {
                table.retention = retention;
            }
        }
    }

    /// Returns false for a dropped table that has expired.
    fn extend_table_info(&mut self, table_id: TableId, retention_s: u64) -> bool {
        let removed = self.removed_tables.get_mut(&table_id);
        let Some(dropped) = removed.and_then(|removed| removed.dropped_table.as_mut()) else {
            self.update_table_info(table_id, |info| info.retention_s = retention_s);
            return true;
        };
        if dropped.expires_at_ms <= self.floors.clock_ms {
            return false;
        }
        dropped.expires_at_ms =
            dropped.dropped_at_ms.saturating_add(retention_s.saturating_mul(1000));
        Arc::make_mut(&mut dropped.info).retention_s = retention_s;
        // The next archive object then lists the dropped tables again.
        self.change_metadata(MetadataChange::Table(table_id, None));
        true
    }

    /// Records that the creator of a new table has chosen its retention.
    pub(super) fn record_chosen_retention(&mut self, table_id: TableId) -> Result<()> {
        self.get_table_mut(table_id)?.retention.is_inherited = Some(false);
        Ok(())
    }

    /// A voter that has replayed a creation must not know more than one that has read a snapshot.
    pub(super) fn reset_retention_origins(&mut self) {
        for table_id in Vec::from_iter(self.iter_archived_tables().map(|(id, _)| id)) {
            if let Some(table) = self.find_archived_table_mut(table_id) {
                table.retention.is_inherited = None;
            }
        }
    }
}
