//! The live tables, with an index of those that periodic work must visit.
//!
//! A table is *settled* while the passing of time cannot change it. The index is derived, and may
//! list settled tables too. So it is in no snapshot, and replicas need not agree on it.

use std::{ops::Deref, sync::Arc};

use imbl::{OrdMap, OrdSet};
use pennon_core::TableId;
use pennon_proto::catalog::Backlog;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::TableRecord;

type Records = OrdMap<TableId, Arc<TableRecord>>;

/// Every mutable access makes the table unsettled. A clone takes constant time.
#[derive(Clone, Debug, Default)]
pub(crate) struct TableMap {
    records: Records,
    unsettled_ids: OrdSet<TableId>,
    /// Of all other tables.
    settled_backlog: Backlog,
}

impl Deref for TableMap {
    type Target = Records;

    fn deref(&self) -> &Records {
        &self.records
    }
}

impl TableMap {
    pub fn insert(&mut self, table_id: TableId, table: Arc<TableRecord>) {
        self.mark_unsettled(table_id);
        self.records.insert(table_id, table);
        self.unsettled_ids.insert(table_id);
    }

    pub fn remove(&mut self, table_id: &TableId) -> Option<Arc<TableRecord>> {
        self.mark_unsettled(*table_id);
        self.unsettled_ids.remove(table_id);
        self.records.remove(table_id)
    }

    pub fn get_mut(&mut self, table_id: &TableId) -> Option<&mut Arc<TableRecord>> {
        self.mark_unsettled(*table_id);
        self.records.get_mut(table_id)
    }

    /// Leaves the index unchanged: see [`Self::measure_settled_table`] and [`Self::record_update`].
    pub(super) fn replace_record(
        &mut self,
        table_id: &TableId,
        table: Arc<TableRecord>,
    ) -> Arc<TableRecord> {
        std::mem::replace(self.records.get_mut(table_id).expect("the table exists"), table)
    }

    /// The part of `table` in the backlog of the settled tables, if it is one.
    pub(super) fn measure_settled_table(
        &self,
        table_id: TableId,
        table: &TableRecord,
    ) -> Option<Backlog> {
        (!self.unsettled_ids.contains(&table_id)).then(|| measure_backlog(table))
    }

    /// Makes a settled table unsettled. `backlog` is from before its update.
    pub(super) fn record_update(&mut self, table_id: TableId, backlog: Backlog) {
        self.unsettled_ids.insert(table_id);
        update_backlog(&mut self.settled_backlog, backlog, u64::wrapping_sub);
    }

    pub fn get_unsettled_ids(&self) -> &OrdSet<TableId> {
        &self.unsettled_ids
    }

    pub(super) fn mark_unsettled(&mut self, table_id: TableId) {
        if !self.unsettled_ids.contains(&table_id)
            && let Some(table) = self.records.get(&table_id)
        {
            self.record_update(table_id, measure_backlog(table));
        }
    }

    pub(super) fn mark_settled(&mut self, table_id: TableId) {
        if self.unsettled_ids.remove(&table_id).is_some() {
            let backlog = measure_backlog(&self.records[&table_id]);
            update_backlog(&mut self.settled_backlog, backlog, u64::wrapping_add);
        }
    }

    /// Takes time proportional to the number of unsettled tables.
    pub(super) fn compute_backlog(&self) -> Backlog {
        let mut backlog = self.settled_backlog;
        for table_id in &self.unsettled_ids {
            update_backlog(
                &mut backlog,
                measure_backlog(&self.records[table_id]),
                u64::wrapping_add,
            );
        }
        backlog
    }
}

fn measure_backlog(table: &TableRecord) -> Backlog {
    let (status, oldest_version) = (table.get_status(), table.history.get_oldest_version());
    Backlog {
        table_count: 1,
        fragment_count: status.fragment_count,
        recent_version_count: status.version.0 - oldest_version.0,
        unarchived_version_count: status.version.0 - status.archived_version.max(oldest_version).0,
        garbage_file_count: status.garbage_file_count,
        ..Backlog::default()
    }
}

fn update_backlog(backlog: &mut Backlog, part: Backlog, update: fn(u64, u64) -> u64) {
    for (total, count) in [
        (&mut backlog.table_count, part.table_count),
        (&mut backlog.fragment_count, part.fragment_count),
        (&mut backlog.recent_version_count, part.recent_version_count),
        (&mut backlog.unarchived_version_count, part.unarchived_version_count),
        (&mut backlog.garbage_file_count, part.garbage_file_count),
    ] {
        *total = update(*total, count);
    }
}

impl Serialize for TableMap {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.records.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for TableMap {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let records = Records::deserialize(deserializer)?;
        let unsettled_ids = records.keys().copied().collect();
        Ok(Self { records, unsettled_ids, settled_backlog: Backlog::default() })
    }
}
