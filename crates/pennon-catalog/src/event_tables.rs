//! The tables of a feed session's last events, so that a fetch of another table need not wait for them.

use std::collections::VecDeque;

use pennon_core::TableId;
use pennon_proto::catalog::FeedEvent;

/// A node that is further behind waits for all its events. It bounds the size of a barrier's reply.
const MAX_EVENT_COUNT: usize = 1024;

#[derive(Default)]
pub(crate) struct EventTables {
    /// One for each event since the last that may concern any table.
    table_ids: VecDeque<TableId>,
    /// All events of the session.
    event_count: u64,
}

impl EventTables {
    pub fn record_event(&mut self, event: &FeedEvent) {
        self.event_count += 1;
        let table_id = match event {
            FeedEvent::Delta(delta) => delta.table_id,
            FeedEvent::CaughtUp { table_id, .. }
            | FeedEvent::DropTable(table_id)
            | FeedEvent::InstallTable(table_id, _)
            | FeedEvent::TableChanged(table_id, _) => *table_id,
            FeedEvent::Metadata { .. } | FeedEvent::MetadataChanges { .. } => {
                return self.table_ids.clear();
            }
        };
        if self.table_ids.len() == MAX_EVENT_COUNT {
            self.table_ids.pop_front();
        }
        self.table_ids.push_back(table_id);
    }

    pub fn get_event_count(&self) -> u64 {
        self.event_count
    }

    /// The tables of the last `event_count` events, with repeats. `None` if they may concern any.
    pub fn list_tables(&self, event_count: u64) -> Option<Vec<TableId>> {
        let start = (self.table_ids.len() as u64).checked_sub(event_count)?;
        Some(self.table_ids.range(start as usize..).copied().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tables_are_listed_only_back_to_a_metadata_change_or_the_limit() {
        let mut tables = EventTables::default();
        tables.record_event(&FeedEvent::DropTable(TableId(1)));
        tables.record_event(&FeedEvent::MetadataChanges { version: 1, changes: [].into() });
        tables.record_event(&FeedEvent::DropTable(TableId(2)));
        let lists = [0, 1, 2].map(|event_count| tables.list_tables(event_count));
        assert_eq!(lists, [Some(Vec::new()), Some(vec![TableId(2)]), None]);

        (0..MAX_EVENT_COUNT).for_each(|_| tables.record_event(&FeedEvent::DropTable(TableId(3))));
        let event_count = MAX_EVENT_COUNT as u64;
        assert_eq!(tables.list_tables(event_count), Some(vec![TableId(3); MAX_EVENT_COUNT]));
        assert_eq!(tables.list_tables(event_count + 1), None);
    }
}
