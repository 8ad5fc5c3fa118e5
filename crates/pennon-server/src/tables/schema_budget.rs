//! Bounds the memory of the parsed schemas of wide tables that are not in use.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use foldhash::HashMap;
use pennon_core::{TableId, Version};

use super::Table;

/// Large parsed schemas take at most this share of the node's memory while idle, as a divisor.
const NODE_MEMORY_DIVISOR: usize = 32;
/// A smaller parsed schema is kept, as part of the fixed memory of a table.
const MIN_RELEASED_BYTES: usize = 32 << 10;

pub(super) struct SchemaBudget {
    max_bytes: usize,
    round: u64,
    /// For each table with a large schema: its fetch count and version, and when they last changed.
    activities: HashMap<TableId, ((u64, Version), u64)>,
}

impl SchemaBudget {
    pub fn new(memory_bytes: usize) -> Self {
        let max_bytes = memory_bytes / NODE_MEMORY_DIVISOR;
        Self { max_bytes, round: 0, activities: HashMap::default() }
    }

    /// Releases the schemas of the least recently used `tables`, but not of those that were used
    /// since the previous call.
    pub fn release_idle_schemas(&mut self, tables: &[Arc<Table>]) {
        self.round += 1;
        let (previous_activities, mut schemas) = (std::mem::take(&mut self.activities), Vec::new());
        for table in tables {
            for (slot, size_bytes) in table.list_large_schemas(MIN_RELEASED_BYTES) {
                let counters = (table.fetch_count.load(Relaxed), table.get_version());
                let activity = previous_activities.get(&table.get_id());
                let used_round =
                    activity.filter(|it| it.0 == counters).map_or(self.round, |it| it.1);
                self.activities.insert(table.get_id(), (counters, used_round));
                schemas.push((used_round, slot, size_bytes));
            }
        }
        schemas.sort_by_key(|(used_round, ..)| std::cmp::Reverse(*used_round));
        let mut total_bytes = 0;
        for (used_round, slot, size_bytes) in schemas {
            total_bytes += size_bytes;
            if total_bytes > self.max_bytes && used_round < self.round {
                slot.release_parsed_schemas();
            }
        }
    }
}
