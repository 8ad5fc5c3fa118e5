//! The times and contents of fetches and commits.

use std::{ops::Range, sync::Arc};

use pennon_core::prefetch_line;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Generation, Generator, random::HashState};
use crate::workload::{Action, Columns, Operation, VersionChoice};

/// Ranks below this are a table's contended ids.
const CONTENDED_ID_COUNT: u64 = 32;
/// Ids in one fetch of a scan or of the preload.
pub const SCAN_FETCH_ROW_COUNT: u64 = 256;
/// The share of fetches of which every byte is checked.
const FULL_CHECK_SHARE: f64 = 0.01;

pub type IdList = SmallVec<[u64; 12]>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stream {
    Fetches = 1,
    Commits = 2,
}

#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    pub index: u64,
    pub scheduled_s: f64,
    /// The agent or the writer.
    pub client: u64,
}

/// The arrivals of one stream, until the end of the measured period.
pub struct Arrivals {
    generator: Arc<Generator>,
    stream: Stream,
    next_index: u64,
    time_s: f64,
}

impl Arrivals {
    pub fn new(generator: Arc<Generator>, stream: Stream) -> Self {
        Self { generator, stream, next_index: 0, time_s: 0.0 }
    }
}

impl Iterator for Arrivals {
    type Item = Arrival;

    fn next(&mut self) -> Option<Arrival> {
        let workload = &self.generator.workload;
        let (read, write) = (&workload.read, &workload.write);
        let (mut rate, action, burst_ms, client_count) = match self.stream {
            Stream::Fetches => (read.rate, Action::ReadRate, read.burst_ms, read.connections),
            Stream::Commits => (write.rate, Action::WriteRate, write.burst_ms, write.writers),
        };
        while let Some(event) = workload.find_active_event(action, self.time_s) {
            if event.value > 0.0 {
                rate *= event.value;
                break;
            }
            self.time_s = workload.get_event_interval(event).end;
        }
        let hash = self.generator.hash_request(self.stream, self.next_index);
        self.time_s -= (1.0 - hash.draw_uniform(0)).ln() / rate;
        let mut scheduled_s = self.time_s;
        if burst_ms > 0.0 {
            scheduled_s = (scheduled_s * 1e3 / burst_ms).ceil() * burst_ms / 1e3;
        }
        let index = self.next_index;
        self.next_index += 1;
        (scheduled_s < workload.get_end_s()).then(|| Arrival {
            index,
            scheduled_s,
            client: hash.draw_integer(1) % client_count,
        })
    }
}

/// The parts of a fetch that do not depend on the service's answers.
#[derive(Clone, Copy, Debug)]
pub struct FetchPlan {
    hash: HashState,
    pub scheduled_s: f64,
    pub agent: u64,
    pub table: u32,
    pub columns: Columns,
    /// `None` asks for the latest version.
    pub pin_age_s: Option<f64>,
    pub is_fully_checked: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CommitPlan {
    pub index: u64,
    pub table: u32,
    pub operation: Operation,
    pub ids: IdList,
}

impl CommitPlan {
    pub fn get_generation(&self) -> Generation {
        Generation::try_from(self.index + 1).expect("a run has fewer than 2^32 commits")
    }
}

impl Generator {
    fn hash_request(&self, stream: Stream, index: u64) -> HashState {
        self.stream_hashes[stream as usize - 1].add_argument(index)
    }

    fn choose_table(&self, stream: Stream, hash: HashState, scheduled_s: f64) -> u32 {
        let hot_table_share = match stream {
            Stream::Fetches => self.workload.read.hot_table_share,
            Stream::Commits => self.workload.write.hot_table_share,
        };
        if hash.draw_uniform(2) < hot_table_share {
            return 0;
        }
        let shift = self.workload.find_active_event(Action::ShiftTables, scheduled_s);
        let rank = self.table_popularity[stream as usize - 1].get_rank(hash.draw_uniform(3));
        ((rank + shift.map_or(0, |event| event.value as u64)) % self.tables.len() as u64) as u32
    }

    pub fn plan_fetch(&self, arrival: Arrival) -> FetchPlan {
        let read = &self.workload.read;
        let hash = self.hash_request(Stream::Fetches, arrival.index);
        let version_hash = hash.add_argument(6);
        let table = self.choose_table(Stream::Fetches, hash, arrival.scheduled_s);
        prefetch_line(&self.tables[table as usize]);
        FetchPlan {
            hash,
            scheduled_s: arrival.scheduled_s,
            agent: arrival.client,
            table,
            columns: read.columns.pick_entry(hash.add_argument(5).draw_uniform(0)),
            pin_age_s: match read.version.pick_entry(version_hash.draw_uniform(0)) {
                VersionChoice::Latest => None,
                VersionChoice::Age(range) => Some(version_hash.draw_from_range(range) as f64),
            },
            is_fully_checked: hash.draw_uniform(10) < FULL_CHECK_SHARE,
        }
    }

    /// `get_recent_id` returns `R[hash % len(R)]`, or `None` if R is empty.
    pub fn choose_ids(
        &self,
        plan: &FetchPlan,
        get_recent_id: impl Fn(u64) -> Option<u64>,
    ) -> IdList {
        let read = &self.workload.read;
        let table = &self.tables[plan.table as usize];
        let id_count = plan.hash.add_argument(4).pick_integer(&read.k).min(table.row_count);
        let drift = (read.drift_rate * plan.scheduled_s * table.row_count as f64) as u64;
        let [recent_hash, recent_index_hash, rank_hash] =
            [7, 8, 9].map(|argument| plan.hash.add_argument(argument));
        let draw_ranked_id = |position| {
            let rank = table.row_popularity.get_rank(rank_hash.draw_uniform(position));
            table.get_id((rank + drift) % table.row_count)
        };
        // The candidates do not depend on each other, so the CPU overlaps their cache misses.
        let candidates = (0..id_count).map(|position| {
            (recent_hash.draw_uniform(position) < read.recent_share)
                .then(|| get_recent_id(recent_index_hash.draw_integer(position)))
                .flatten()
                .unwrap_or_else(|| draw_ranked_id(position))
        });
        let mut ids: IdList = candidates.collect();
        for position in 1..ids.len() {
            let (earlier_ids, [id, ..]) = ids.split_at_mut(position) else { break };
            if earlier_ids.contains(id) {
                *id = draw_ranked_id(position as u64);
                while earlier_ids.contains(id) {
                    *id = (*id + 1) % table.row_count;
                }
            }
        }
        ids
    }

    /// The initial ids in ranges of [`SCAN_FETCH_ROW_COUNT`], from the last table to table 0.
    pub fn iter_scan_ranges(&self) -> impl Iterator<Item = (u32, Range<u64>)> + Clone {
        (0..self.tables.len() as u32).rev().flat_map(|table| {
            self.split_initial_ids(table, SCAN_FETCH_ROW_COUNT).map(move |ids| (table, ids))
        })
    }
}

/// Assigns ids to commits, which must be planned in index order.
pub struct CommitPlanner {
    generator: Arc<Generator>,
    appended_counts: Vec<u64>,
    edited_counts: Vec<u64>,
}

impl CommitPlanner {
    pub fn new(generator: Arc<Generator>) -> Self {
        let counts = vec![0; generator.tables.len()];
        Self { generator, appended_counts: counts.clone(), edited_counts: counts }
    }

    pub fn plan_commit(&mut self, index: u64, scheduled_s: f64) -> CommitPlan {
        let write = &self.generator.workload.write;
        let hash = self.generator.hash_request(Stream::Commits, index);
        let table = self.generator.choose_table(Stream::Commits, hash, scheduled_s);
        let shape = &self.generator.tables[table as usize];
        let operation = write.mix.pick_entry(hash.add_argument(4).draw_uniform(0));
        let row_count = hash.add_argument(5).pick_integer(&write.rows_per_commit);
        let advance_counter = |counter: &mut u64, count: u64| {
            *counter += count;
            *counter - count..*counter
        };
        let mut ids: IdList = if operation == Operation::Append {
            advance_counter(&mut self.appended_counts[table as usize], row_count)
                .map(|count| shape.row_count + count)
                .collect()
        } else {
            let rank_count = shape.row_count - CONTENDED_ID_COUNT;
            advance_counter(&mut self.edited_counts[table as usize], row_count.min(rank_count))
                .map(|count| count.wrapping_mul(2_246_822_519) % rank_count)
                .map(|rank| shape.get_id(CONTENDED_ID_COUNT + rank))
                .collect()
        };
        if operation == Operation::Upsert && hash.draw_uniform(6) < write.key_overlap {
            ids[0] = shape.get_id(hash.draw_integer(7) % CONTENDED_ID_COUNT);
        }
        CommitPlan { index, table, operation, ids }
    }
}
