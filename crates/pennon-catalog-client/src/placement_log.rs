//! The tables whose placement changed recently, so that a client need not download every one.

use std::collections::VecDeque;

use pennon_core::TableId;

const MAX_CHANGE_COUNT: usize = 1 << 16;

pub(crate) struct PlacementLog {
    /// Every change after this placement epoch is in `changes`.
    floor_epoch: u64,
    /// Each table with the epoch that its change began, oldest first.
    changes: VecDeque<(u64, TableId)>,
}

impl PlacementLog {
    pub fn new(floor_epoch: u64) -> Self {
        Self { floor_epoch, changes: VecDeque::new() }
    }

    pub fn record_change(&mut self, epoch: u64, table_id: TableId) {
        if self.changes.len() == MAX_CHANGE_COUNT
            && let Some((oldest_epoch, _)) = self.changes.pop_front()
        {
            self.floor_epoch = oldest_epoch;
        }
        self.changes.push_back((epoch, table_id));
    }

    /// `None` if the log does not reach back to `known_epoch`.
    pub fn list_changed_tables(&self, known_epoch: u64) -> Option<Vec<TableId>> {
        let start = self.changes.partition_point(|(epoch, _)| *epoch <= known_epoch);
        (known_epoch >= self.floor_epoch)
            .then(|| self.changes.range(start..).map(|(_, table_id)| *table_id).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn log_lists_later_changes_or_reports_that_some_are_missing() {
        let mut log = PlacementLog::new(10);
        log.record_change(11, TableId(1));
        log.record_change(13, TableId(2));
        assert_eq!(log.list_changed_tables(9), None);
        assert_eq!(log.list_changed_tables(10), Some(vec![TableId(1), TableId(2)]));
        assert_eq!(log.list_changed_tables(11), Some(vec![TableId(2)]));
        assert_eq!(log.list_changed_tables(13), Some(Vec::new()));

        (14..).take(MAX_CHANGE_COUNT - 1).for_each(|epoch| log.record_change(epoch, TableId(3)));
        assert_eq!(log.list_changed_tables(10), None);
        assert_eq!(log.list_changed_tables(11).unwrap()[0], TableId(2));
    }
}
