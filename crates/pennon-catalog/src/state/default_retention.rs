//! Changes of `default_retention_s`.
//!
//! A lower value shortens no table's retention: one voter with a wrong setting would otherwise
//! expire versions when it is elected.

use std::sync::Arc;

use super::CatalogState;

impl CatalogState {
    pub(super) fn set_default_retention(&mut self, retention_s: u64) {
        let previous_s = self.default_retention_s.replace(retention_s);
        let Some(previous_s) = previous_s.filter(|it| *it < retention_s) else { return };
        for (table_id, table) in &self.tables.clone() {
            if table.retention.has_initial_duration(previous_s) {
                let retention = &mut Arc::make_mut(&mut self.tables[table_id]).retention;
                retention.extend_duration(retention_s, self.floors.clock_ms);
                self.update_table_info(*table_id, |info| info.retention_s = retention_s);
            }
        }
    }
}
