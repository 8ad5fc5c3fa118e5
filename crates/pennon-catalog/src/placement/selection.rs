//! Chooses the tables that one step plans, so that its cost does not follow the number of tables.
//!
//! A *major* table is large, hot, sharded or being moved, and every step plans it. The others are
//! planned as a window passes over them, and count only as sums for each node in between. So a
//! node's loss or restart changes a bounded number of placements a second. Clients pass over an
//! unreachable replica, and a node that restarts warms its small tables unasked.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use pennon_core::{NodeId, TableId, TablePlacement};

use super::planner::{SHARD_OVERHEAD_BYTES, UnplannedTables};
use crate::state::CatalogState;

const WINDOW_TABLE_COUNT: usize = 4096;
/// The window over more tables than that, after a step that changed no placement.
const IDLE_WINDOW_TABLE_COUNT: usize = 1024;
/// A table with this share of the bytes or of the fetches of all tables is major.
pub(super) const MAJOR_SHARE: f64 = 1.0 / 2048.0;

/// A table as it was when it was last planned.
struct Summary {
    placement: Arc<TablePlacement>,
    size_bytes: u64,
}

#[derive(Default)]
pub(super) struct TableSelector {
    /// The tables of the last step, each with whether it was major.
    planned_tables: BTreeMap<TableId, bool>,
    /// All other tables that the selector has seen.
    summaries: BTreeMap<TableId, Summary>,
    /// The bytes of the copies of `summaries` on each node, and the part of the first copies.
    node_bytes: BTreeMap<NodeId, (u64, u64)>,
    summarized_bytes: u64,
    /// Of all tables at the last step.
    total_bytes: u64,
    window_start: TableId,
    next_window_start: TableId,
    /// No table with this id or a higher one has been seen.
    next_table_id: TableId,
    /// Whether the last step changed no placement.
    pub is_idle: bool,
}

impl TableSelector {
    /// Returns the tables to plan, ascending, each with its [`super::planner::TableInput::weight`].
    /// Those of `required_ids` are major.
    pub fn select_tables(
        &mut self,
        state: &CatalogState,
        required_ids: &BTreeSet<TableId>,
        advances_window: bool,
    ) -> Vec<(TableId, f64)> {
        if advances_window {
            self.window_start = self.next_window_start;
        }
        let window_ids = self.list_window(state);
        let new_ids = Vec::from_iter(state.tables.range(self.next_table_id..).map(|it| *it.0));
        self.next_table_id = new_ids.last().map_or(self.next_table_id, |id| TableId(id.0 + 1));
        self.total_bytes += new_ids.iter().map(|id| measure_table(state, *id)).sum::<u64>();

        let mut table_ids = Vec::from_iter(std::mem::take(&mut self.planned_tables).into_keys());
        table_ids.extend(new_ids.iter().chain(&window_ids).chain(required_ids));
        table_ids.sort_unstable();
        table_ids.dedup();
        let (mut major_bytes, mut minor_bytes) = (0, 0);
        for table_id in table_ids {
            self.remove_summary(table_id);
            let Some(placement) = state.metadata.placements.get(&table_id) else { continue };
            let size_bytes = measure_table(state, table_id);
            let is_major = self.is_large(size_bytes)
                || required_ids.contains(&table_id)
                || placement.is_sharded()
                || !placement.warming_nodes.is_empty();
            if is_major || window_ids.contains(&table_id) {
                *if is_major { &mut major_bytes } else { &mut minor_bytes } += size_bytes;
                self.planned_tables.insert(table_id, is_major);
            } else {
                let summary = Summary { placement: placement.clone(), size_bytes };
                self.update_sums(&summary, u64::wrapping_add);
                self.summaries.insert(table_id, summary);
            }
        }
        self.total_bytes = major_bytes + minor_bytes + self.summarized_bytes;
        let weight = 1.0 + self.summarized_bytes as f64 / minor_bytes.max(1) as f64;
        let tables = self.planned_tables.iter();
        tables.map(|(id, is_major)| (*id, if *is_major { 1.0 } else { weight })).collect()
    }

    pub fn is_large(&self, size_bytes: u64) -> bool {
        size_bytes as f64 > MAJOR_SHARE * self.total_bytes as f64
    }

    pub fn is_planned(&self, table_id: TableId) -> bool {
        self.planned_tables.contains_key(&table_id)
    }

    pub fn get_unplanned_tables(&self, node_id: NodeId, load: f64) -> UnplannedTables {
        let (bytes, first_copy_bytes) = self.node_bytes.get(&node_id).copied().unwrap_or_default();
        UnplannedTables { bytes: bytes as f64, first_copy_bytes: first_copy_bytes as f64, load }
    }

    /// The tables from `window_start` on, continued at the lowest id. It also forgets the dropped
    /// tables between them.
    fn list_window(&mut self, state: &CatalogState) -> BTreeSet<TableId> {
        let start = self.window_start;
        let tables = state.tables.range(start..).chain(state.tables.range(..start));
        let mut table_ids = tables.map(|(table_id, _)| *table_id);
        let is_narrow = self.is_idle && state.tables.len() > WINDOW_TABLE_COUNT;
        let table_count = if is_narrow { IDLE_WINDOW_TABLE_COUNT } else { WINDOW_TABLE_COUNT };
        let window_ids = table_ids.by_ref().take(table_count).collect();
        let end = table_ids.next().unwrap_or(start);
        self.next_window_start = end;
        let ranges = match start < end {
            true => [start..end, end..end],
            false => [start..TableId(u64::MAX), TableId(0)..end],
        };
        let summaries = ranges.into_iter().flat_map(|range| self.summaries.range(range));
        Vec::from_iter(summaries.map(|it| *it.0))
            .into_iter()
            .for_each(|id| self.remove_summary(id));
        window_ids
    }

    fn remove_summary(&mut self, table_id: TableId) {
        if let Some(summary) = self.summaries.remove(&table_id) {
            self.update_sums(&summary, u64::wrapping_sub);
        }
    }

    fn update_sums(&mut self, summary: &Summary, update: fn(u64, u64) -> u64) {
        self.summarized_bytes = update(self.summarized_bytes, summary.size_bytes);
        for (index, node_id) in summary.placement.get_replicas(0).iter().enumerate() {
            let (bytes, first_copy_bytes) = self.node_bytes.entry(*node_id).or_default();
            *bytes = update(*bytes, summary.size_bytes);
            if index == 0 {
                *first_copy_bytes = update(*first_copy_bytes, summary.size_bytes);
            }
        }
    }
}

fn measure_table(state: &CatalogState, table_id: TableId) -> u64 {
    state.tables.get(&table_id).map_or(0, |table| table.size_bytes) + SHARD_OVERHEAD_BYTES as u64
}

#[cfg(test)]
mod tests {
    use pennon_core::TableState;

    use super::*;
    use crate::state::{Retention, TableRecord};

    #[test]
    fn steps_are_bounded_account_for_every_table_and_reach_each_in_turn() {
        let (mut state, mut selector) = (CatalogState::default(), TableSelector::default());
        let (large_id, hot_id, node_id) = (TableId(5), TableId(9000), NodeId(1));
        for table_id in (0..10_000).map(TableId) {
            let head = TableState::new_uncommitted(table_id);
            let mut table = TableRecord::new(head, Retention::new(0, 0), 0);
            table.size_bytes = if table_id == large_id { 1 << 30 } else { 1000 };
            state.tables.insert(table_id, Arc::new(table));
            let placement = TablePlacement::from_replicas(vec![node_id]);
            state.metadata.placements.insert(table_id, Arc::new(placement));
        }
        let mut seen_ids = BTreeSet::new();
        for step_number in 0..6 {
            if step_number == 3 {
                assert_eq!(seen_ids.len(), 10_000);
                for table_id in (100..1100).map(TableId) {
                    state.tables.remove(&table_id);
                    state.metadata.placements.remove(&table_id);
                }
            }
            let tables =
                BTreeMap::from_iter(selector.select_tables(&state, &[hot_id].into(), true));
            assert!(tables.len() <= WINDOW_TABLE_COUNT + 2);
            assert_eq!([tables[&large_id], tables[&hot_id]], [1.0, 1.0]);
            seen_ids.extend(tables.keys().copied());
            if !matches!(step_number, 3 | 4) {
                let unplanned_count = (state.tables.len() - tables.len()) as f64;
                let unplanned_bytes = selector.get_unplanned_tables(node_id, 0.0).bytes;
                assert_eq!(unplanned_bytes, unplanned_count * (1000.0 + SHARD_OVERHEAD_BYTES));
            }
        }
    }
}
