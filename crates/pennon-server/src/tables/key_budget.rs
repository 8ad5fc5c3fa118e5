//! Divides the node's memory for resident keys among its tables.
//!
//! Loading a table's keys costs as much as thousands of paged lookups. So a table in use loses its
//! keys only to one that repays their load. See journal/key-sequences.md.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use pennon_core::{NodeId, TablePlacement};
use pennon_index::DirectoryBuilder;

use crate::pages::MIN_CACHED_RUN_ROW_COUNT;

/// The most that a resident key takes: a 128-bit digest and a row id, at the lowest load factor.
pub(super) const RESIDENT_KEY_BYTES: usize = 36;
/// Resident keys take at most these shares of the node's memory, as divisors.
const NODE_MEMORY_DIVISOR: usize = 4;
const TABLE_MEMORY_DIVISOR: usize = 16;
/// A table with several shards may take this many times as much. A node has the keys of few such
/// tables, and the lookup is a hop of its own, whose disk reads would precede those of the rows.
const SHARDED_TABLE_FACTOR: usize = 3;
/// Bounds the time that one table's keys take to load, to about a second.
const MAX_RESIDENT_ROW_COUNT: usize = 1 << 22;
/// A directory that is being built takes at most this share of the node's memory, as a divisor.
const DIRECTORY_MEMORY_DIVISOR: usize = 24;
/// A smaller table frees too little to be worth the pages of its runs.
const MIN_EVICTED_BYTES: usize = MIN_CACHED_RUN_ROW_COUNT as usize * RESIDENT_KEY_BYTES;
/// A table replaces only those with at most this share of its requests for each byte, as a divisor.
const REPLACEMENT_DIVISOR: f64 = 4.0;
/// A key loads in 0.5 µs and a resident lookup saves 100 µs, so this rate repays a load in a minute.
const MIN_REPLACING_REQUESTS_PER_BYTE_S: f64 = 0.5 / 100.0 / 60.0 / RESIDENT_KEY_BYTES as f64;
/// One round admits no further table once those that are loading have this size.
const MAX_LOADING_BYTES: usize = MAX_RESIDENT_ROW_COUNT * RESIDENT_KEY_BYTES;

pub(super) struct KeyBudget {
    max_bytes: usize,
    max_table_row_count: usize,
    pub max_directory_row_count: u32,
    /// As of the last round, plus the tables that were admitted since.
    used_bytes: AtomicUsize,
    pub directory_build_lock: tokio::sync::Mutex<()>,
}

/// What one table has and asks for.
#[derive(Clone, Copy, Default)]
pub(super) struct KeyDemand {
    /// Counts the keys that are being loaded, and not those that are being freed.
    pub held_bytes: usize,
    pub is_loading: bool,
    /// What a table whose keys are paged and looked up needs to make them resident, or 0.
    pub requested_bytes: usize,
    /// Fetches and commits. It is 0 for an idle table.
    pub requests_per_s: f64,
}

/// Indexes of tables.
#[derive(Default)]
pub(super) struct KeyAllocation {
    pub evicted_indexes: Vec<usize>,
    pub admitted_indexes: Vec<usize>,
}

impl KeyBudget {
    pub fn new(memory_bytes: usize) -> Self {
        let directory_row_count =
            memory_bytes / DIRECTORY_MEMORY_DIVISOR / DirectoryBuilder::BYTES_PER_ROW;
        Self {
            max_bytes: memory_bytes / NODE_MEMORY_DIVISOR,
            max_table_row_count: memory_bytes / TABLE_MEMORY_DIVISOR / RESIDENT_KEY_BYTES,
            max_directory_row_count: directory_row_count.try_into().unwrap_or(u32::MAX),
            used_bytes: AtomicUsize::new(0),
            directory_build_lock: Default::default(),
        }
    }

    /// A table with more listed keys is paged, however much room the node has.
    pub fn get_max_key_count(&self, shard_map: Option<&TablePlacement>, own_id: NodeId) -> usize {
        let key_count = match shard_map {
            None => self.max_table_row_count,
            Some(placement) if placement.has_key_shards() || !placement.is_holder(0, own_id) => 0,
            Some(_) => SHARDED_TABLE_FACTOR * self.max_table_row_count,
        };
        key_count.min(MAX_RESIDENT_ROW_COUNT)
    }

    /// Whether paged tables may keep the keys of their small fragments resident.
    pub fn has_room(&self) -> bool {
        self.used_bytes.load(Relaxed) <= self.max_bytes
    }

    /// Admits a table that has never been paged, between two rounds.
    pub fn try_reserve(&self, size_bytes: usize) -> bool {
        let add_bytes = |used: usize| Some(used + size_bytes).filter(|it| *it <= self.max_bytes);
        self.used_bytes.fetch_update(Relaxed, Relaxed, add_bytes).is_ok()
    }

    /// One round. Evictions stop below the limit and admissions below that, so they do not alternate.
    pub fn allocate_memory(&self, tables: &[KeyDemand]) -> KeyAllocation {
        let rank_tables = |get_bytes: fn(&KeyDemand) -> usize, min_bytes| {
            let indexes = (0..tables.len()).filter(|index| get_bytes(&tables[*index]) > min_bytes);
            let measure_use = |it: &KeyDemand| it.requests_per_s / get_bytes(it) as f64;
            let mut ranks = Vec::from_iter(indexes.map(|it| (it, measure_use(&tables[it]))));
            ranks.sort_by(|left, right| right.1.total_cmp(&left.1));
            ranks
        };
        let mut used_bytes: usize = tables.iter().map(|table| table.held_bytes).sum();
        let (mut allocation, candidates) =
            (KeyAllocation::default(), rank_tables(|it| it.requested_bytes, 0));
        let is_over_limit = used_bytes > self.max_bytes;
        let mut victims = match is_over_limit || !candidates.is_empty() {
            true => rank_tables(|it| it.held_bytes, MIN_EVICTED_BYTES),
            false => Vec::new(),
        };
        while is_over_limit
            && used_bytes > self.max_bytes / 8 * 7
            && let Some((index, _)) = victims.pop()
        {
            used_bytes -= tables[index].held_bytes;
            allocation.evicted_indexes.push(index);
        }
        let loading_tables = tables.iter().filter(|table| table.is_loading);
        let mut loading_bytes: usize = loading_tables.map(|table| table.held_bytes).sum();
        for (index, usage) in candidates.into_iter().filter(|_| !is_over_limit) {
            let size_bytes = tables[index].requested_bytes;
            let excess_bytes = (used_bytes + size_bytes).saturating_sub(self.max_bytes / 4 * 3);
            let is_replaceable = |&(victim_index, victim_usage): &(usize, f64)| {
                let is_repaid = usage >= MIN_REPLACING_REQUESTS_PER_BYTE_S
                    && victim_usage <= usage / REPLACEMENT_DIVISOR;
                tables[victim_index].requested_bytes == 0 && (victim_usage == 0.0 || is_repaid)
            };
            let (needed_bytes, mut freed_bytes) = (excess_bytes.min(size_bytes), 0);
            let mut replaced_indexes = Vec::new();
            for victim in victims.iter().rev().filter(|victim| is_replaceable(victim)) {
                if freed_bytes >= needed_bytes {
                    break;
                }
                freed_bytes += tables[victim.0].held_bytes;
                replaced_indexes.push(victim.0);
            }
            if freed_bytes < needed_bytes || loading_bytes >= MAX_LOADING_BYTES {
                break;
            }
            if !replaced_indexes.is_empty() {
                victims.retain(|victim| !replaced_indexes.contains(&victim.0));
            }
            used_bytes = used_bytes + size_bytes - freed_bytes;
            loading_bytes += size_bytes;
            allocation.evicted_indexes.extend(replaced_indexes);
            allocation.admitted_indexes.push(index);
        }
        self.used_bytes.store(used_bytes, Relaxed);
        allocation
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::SmallRng};

    use super::*;

    const TABLE_BYTES: usize = 36 << 20;

    /// Returns the number of admissions.
    fn run_rounds(budget: &KeyBudget, tables: &mut [KeyDemand], rates: &[f64]) -> usize {
        let (mut random, mut admission_count) = (SmallRng::seed_from_u64(1), 0);
        for _ in 0..200 {
            for (table, rate) in tables.iter_mut().zip(rates) {
                table.requests_per_s = rate * random.random_range(0.6..1.6);
                table.requested_bytes = usize::from(*rate > 0.0) * (TABLE_BYTES - table.held_bytes);
            }
            let allocation = budget.allocate_memory(tables);
            allocation.evicted_indexes.iter().for_each(|&index| tables[index].held_bytes = 0);
            allocation.admitted_indexes.iter().for_each(|&it| tables[it].held_bytes = TABLE_BYTES);
            admission_count += allocation.admitted_indexes.len();
            assert!(tables.iter().map(|it| it.held_bytes).sum::<usize>() <= budget.max_bytes);
        }
        admission_count
    }

    #[test]
    fn tables_in_use_replace_only_idle_or_much_colder_ones() {
        let budget = KeyBudget::new(NODE_MEMORY_DIVISOR * 40 * TABLE_BYTES);
        let mut tables = [KeyDemand { held_bytes: TABLE_BYTES, ..Default::default() }; 300];
        let mut rates = [500.0; 300];
        assert_eq!(run_rounds(&budget, &mut tables, &rates), 0);

        let paged_indexes = Vec::from_iter((0..300).filter(|it| tables[*it].held_bytes == 0));
        assert_eq!(paged_indexes.len(), 265);
        paged_indexes[..3].iter().for_each(|&index| rates[index] = 10_000.0);
        assert_eq!(run_rounds(&budget, &mut tables, &rates), 3);
        assert!(paged_indexes[..3].iter().all(|index| tables[*index].held_bytes > 0));

        // A rare lookup repays no load, unless the other table is idle.
        let select_rate = |it: &KeyDemand, rate| if it.held_bytes > 0 { rate } else { 1.0 };
        for (resident_rate, expected_count) in [(0.01, 0), (0.0, 35)] {
            let rates = tables.map(|table| select_rate(&table, resident_rate));
            assert_eq!(run_rounds(&budget, &mut tables, &rates), expected_count);
        }
    }
}
