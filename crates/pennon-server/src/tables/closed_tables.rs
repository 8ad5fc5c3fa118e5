//! What the node knows of the placed tables that it keeps open only while they are used.

use std::collections::BTreeSet;

use foldhash::HashSet;
use parking_lot::Mutex;
use pennon_core::TableId;

#[derive(Default)]
pub struct ClosedTables {
    /// Their pages are cached, so they are warm as soon as they open.
    warm_ids: Mutex<HashSet<TableId>>,
    /// They had a commit while they were closed.
    changed_ids: Mutex<BTreeSet<TableId>>,
}

impl ClosedTables {
    pub fn is_warm(&self, table_id: TableId) -> bool {
        self.warm_ids.lock().contains(&table_id)
    }

    pub fn set_warm(&self, table_id: TableId, is_warm: bool) {
        match is_warm {
            true => self.warm_ids.lock().insert(table_id),
            false => self.warm_ids.lock().remove(&table_id),
        };
    }

    pub fn clear_warm_tables(&self) {
        self.warm_ids.lock().clear();
    }

    pub(super) fn record_change(&self, table_id: TableId) {
        self.changed_ids.lock().insert(table_id);
    }

    pub fn take_changed_tables(&self) -> BTreeSet<TableId> {
        std::mem::take(&mut self.changed_ids.lock())
    }
}
