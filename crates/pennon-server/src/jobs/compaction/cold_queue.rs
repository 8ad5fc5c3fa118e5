//! Paces the merges that must read their sources from the store.

use std::{collections::VecDeque, time::Duration};

use pennon_core::TableId;
use tokio::time::Instant;

use super::{
    planner::{CompactionPlan, MIN_SOURCE_COUNT},
    stalled_reads::WaitingTables,
};

/// A cold merge of a few files waits this long, in which a fetch may load its table.
const DELAY: Duration = Duration::from_secs(600);
/// From this many sources on, a table is falling behind its commits, and its merge is not paced.
const MIN_URGENT_SOURCE_COUNT: usize = 256;
const MAX_MERGE_COUNT: usize = 4;
/// Merges that wait for a busy store must leave slots for those whose sources are cached.
const MAX_URGENT_MERGE_COUNT: usize = 6;
/// No cold merge starts while the outputs of those that run have this share of the memory for merges,
/// as a divisor. A merge holds up to four times its output, and must leave memory to cached ones.
const POOL_DIVISOR: u64 = 16;
const BYTES_PER_S: f64 = 16e6;
const SOURCES_PER_S: f64 = 400.0;
/// Unused time is saved up to this, which spans the interval between two rounds of planning.
const MAX_CREDIT: Duration = Duration::from_millis(500);

#[derive(Debug, PartialEq, Eq)]
pub enum Urgency {
    Deferred,
    Paced,
    Immediate,
}

/// `cold_duration` is how long the table has had a cold merge to do.
pub fn get_urgency(plan: &CompactionPlan, cold_duration: Duration) -> Urgency {
    match plan.sources.len() {
        MIN_URGENT_SOURCE_COUNT.. => Urgency::Immediate,
        MIN_SOURCE_COUNT.. => Urgency::Paced,
        _ if plan.reclaims_space || cold_duration >= DELAY => Urgency::Paced,
        _ => Urgency::Deferred,
    }
}

/// The tables that wait for a paced merge, in the order of their arrival.
pub struct ColdQueue {
    table_ids: VecDeque<TableId>,
    pub waiting_tables: WaitingTables,
    /// The running merges that are paced, and those that are not.
    merge_count: usize,
    urgent_count: usize,
    output_bytes: u64,
    max_output_bytes: u64,
    next_start: Instant,
}

impl ColdQueue {
    pub fn new(now: Instant, pool_bytes: u64) -> Self {
        Self {
            table_ids: VecDeque::new(),
            waiting_tables: WaitingTables::default(),
            merge_count: 0,
            urgent_count: 0,
            output_bytes: 0,
            max_output_bytes: pool_bytes / POOL_DIVISOR,
            next_start: now,
        }
    }

    pub fn count_tables(&self) -> usize {
        self.table_ids.len()
    }

    pub fn push_table(&mut self, table_id: TableId) {
        self.table_ids.push_back(table_id);
    }

    /// The next table, if a merge may start.
    pub fn pop_table(&mut self, now: Instant) -> Option<TableId> {
        let table_id = self.has_budget(now).then(|| self.table_ids.pop_front()).flatten();
        // A table that waits only for its turn in time needs no other merge to end.
        let is_blocked = !self.has_budget(self.next_start);
        *self.waiting_tables.lock() =
            [0, 1].map(|index| self.table_ids.get(index).copied().filter(|_| is_blocked));
        table_id
    }

    /// Whether a merge may start without entering the queue.
    pub fn is_idle(&self, now: Instant) -> bool {
        self.table_ids.is_empty() && self.has_budget(now)
    }

    fn has_budget(&self, now: Instant) -> bool {
        self.merge_count < MAX_MERGE_COUNT
            && self.output_bytes <= self.max_output_bytes
            && self.next_start <= now
    }

    pub fn record_start(&mut self, plan: &CompactionPlan, now: Instant) {
        let cost_s = (plan.estimated_bytes as f64 / BYTES_PER_S)
            .max(plan.sources.len() as f64 / SOURCES_PER_S);
        let start = self.next_start.max(now.checked_sub(MAX_CREDIT).unwrap_or(now));
        self.next_start = start + Duration::from_secs_f64(cost_s);
        self.merge_count += 1;
        self.output_bytes += plan.estimated_bytes;
    }

    /// Counts an urgent merge, unless too many are running.
    pub fn try_start_urgent_merge(&mut self, plan: &CompactionPlan) -> bool {
        let is_admitted = self.urgent_count < MAX_URGENT_MERGE_COUNT
            && self.output_bytes <= self.max_output_bytes;
        if is_admitted {
            self.urgent_count += 1;
            self.output_bytes += plan.estimated_bytes;
        }
        is_admitted
    }

    pub fn record_end(&mut self, urgency: Urgency, estimated_bytes: u64) {
        self.output_bytes -= estimated_bytes;
        match urgency {
            Urgency::Immediate => self.urgent_count -= 1,
            Urgency::Paced | Urgency::Deferred => self.merge_count -= 1,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tables_merge_in_turn_at_the_set_rate() {
        let plan = CompactionPlan {
            sources: Vec::new(),
            estimated_bytes: 4_000_000,
            reclaims_space: false,
        };
        let start = Instant::now();
        let (mut queue, mut merge_counts) = (ColdQueue::new(start, 1 << 30), [0; 10]);
        (0..10).for_each(|id| queue.push_table(TableId(id)));
        for now in (0..500).map(|round| start + Duration::from_millis(200 * round)) {
            while let Some(table_id) = queue.pop_table(now) {
                queue.record_start(&plan, now);
                queue.record_end(Urgency::Paced, plan.estimated_bytes);
                merge_counts[table_id.0 as usize] += 1;
                queue.push_table(table_id);
            }
        }
        assert_eq!(merge_counts, [40; 10]);
    }

    #[test]
    fn cold_merges_leave_most_of_the_memory_to_cached_ones() {
        let plan =
            CompactionPlan { sources: Vec::new(), estimated_bytes: 3, reclaims_space: false };
        let now = Instant::now();
        let mut queue = ColdQueue::new(now, 5 * POOL_DIVISOR);
        assert_eq!([0; 3].map(|_| queue.try_start_urgent_merge(&plan)), [true, true, false]);
        assert!(!queue.is_idle(now));
        queue.record_end(Urgency::Immediate, plan.estimated_bytes);
        assert!(queue.is_idle(now));
    }

    #[test]
    fn cold_merge_is_deferred_only_for_a_limited_time() {
        let mut plan =
            CompactionPlan { sources: Vec::new(), estimated_bytes: 1, reclaims_space: false };
        assert_eq!(get_urgency(&plan, DELAY / 2), Urgency::Deferred);
        assert_eq!(get_urgency(&plan, DELAY), Urgency::Paced);
        plan.reclaims_space = true;
        assert_eq!(get_urgency(&plan, Duration::ZERO), Urgency::Paced);
    }
}
