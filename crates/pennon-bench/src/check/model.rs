//! What each table must hold at each recent version, according to the acknowledgements.
//!
//! Memory grows with the written ids, and not with the loaded rows.

use std::collections::VecDeque;

use foldhash::{HashMap, HashSet};
use pennon_core::{Version, prefetch_line};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{
    generator::{CommitPlan, Generation, Generator},
    prefetch::{get_address_range, prefetch_range},
    workload::Operation,
};

/// The length of R in `workloads/README.md`.
const RECENT_ROW_COUNT: usize = 256;
/// How long before the watermark an unchecked request can have started: its 30 s timeout, and some slack.
const CHECK_DELAY_S: f64 = 45.0;

/// The most words of a table's filter of written ids.
const MAX_FILTER_WORD_COUNT: u64 = 1 << 16;

/// The final result of a commit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitOutcome {
    pub plan: CommitPlan,
    /// `None` if the writer gave up without learning whether the commit landed.
    pub version: Option<Version>,
    pub finished_s: f64,
}

/// One write of one id, in 8 bytes.
#[derive(Clone, Copy, Debug)]
pub struct RowWrite {
    version: u32,
    /// The generation, shifted left by one bit that is set for a delete.
    tagged_generation: u32,
}

impl RowWrite {
    pub fn get_version(self) -> Version {
        Version(self.version.into())
    }

    /// The generation of the commit, also for a delete.
    pub fn get_generation(self) -> Generation {
        self.tagged_generation >> 1
    }

    pub fn is_delete(self) -> bool {
        self.tagged_generation & 1 == 1
    }
}

#[repr(align(64))]
pub struct TableModel {
    initial_row_count: u64,
    /// Rows are known exactly at this version and later ones.
    pub oldest_version: Version,
    /// The last of `acknowledgements`, which most fetches then need not load.
    last_acknowledgement: (f64, Version),
    /// The writes of each id after loading, by version.
    writes: HashMap<u64, SmallVec<[RowWrite; 2]>>,
    /// The bit of each id with a write is set. Ids share bits, so that it fits the processor's cache.
    written_bits: Vec<u64>,
    /// Ids that a commit with an unknown outcome may have written.
    uncertain_ids: HashSet<u64>,
    /// The times at which the highest acknowledged version rose above `oldest_version`.
    acknowledgements: VecDeque<(f64, Version)>,
    /// Appended and upserted ids, by version.
    recent_ids: VecDeque<(Version, u64)>,
    history_window_s: f64,
}

impl TableModel {
    /// One model for each table, at the version that finished loading it.
    pub fn build_models(generator: &Generator, loaded_versions: &[Version]) -> Vec<Self> {
        let history_window_s = generator.workload.get_max_pin_age_s() + CHECK_DELAY_S;
        let models = (0..).zip(loaded_versions).map(|(table, &loaded_version)| {
            let initial_row_count = generator.get_initial_row_count(table);
            let word_count =
                (initial_row_count / 32).next_power_of_two().min(MAX_FILTER_WORD_COUNT);
            Self {
                initial_row_count,
                oldest_version: loaded_version,
                last_acknowledgement: (f64::NEG_INFINITY, loaded_version),
                writes: HashMap::default(),
                written_bits: vec![0; word_count as usize],
                uncertain_ids: HashSet::default(),
                acknowledgements: VecDeque::new(),
                recent_ids: VecDeque::new(),
                history_window_s,
            }
        });
        models.collect()
    }

    /// Outcomes must be applied in order of `finished_s`. Their versions may be in any order.
    /// Answers after `watermark_s` are unchecked, so their history stays however long a commit holds it.
    pub fn apply_outcome(&mut self, outcome: &CommitOutcome, watermark_s: f64) {
        let plan = &outcome.plan;
        let Some(version) = outcome.version else {
            self.uncertain_ids.extend(&plan.ids);
            return;
        };
        self.truncate_history(watermark_s.min(outcome.finished_s) - self.history_window_s);
        if version > self.get_highest_version() {
            self.last_acknowledgement = (outcome.finished_s, version);
            self.acknowledgements.push_back(self.last_acknowledgement);
        }
        let write = RowWrite {
            version: version.0.try_into().expect("a table has fewer than 2^32 versions in a run"),
            tagged_generation: plan.get_generation() << 1
                | u32::from(plan.operation == Operation::Delete),
        };
        for &id in &plan.ids {
            let word_index = self.get_word_index(id);
            self.written_bits[word_index] |= 1 << (id % 64);
            let writes = self.writes.entry(id).or_default();
            let old_count = writes.partition_point(|old| old.get_version() <= self.oldest_version);
            writes.drain(..old_count.saturating_sub(1));
            writes.insert(writes.partition_point(|old| old.version <= write.version), write);
            if !write.is_delete() {
                self.recent_ids.insert(self.count_recent_ids(version), (version, id));
            }
        }
    }

    fn truncate_history(&mut self, horizon_s: f64) {
        while let Some((_, version)) = self.acknowledgements.pop_front_if(|old| old.0 < horizon_s) {
            self.oldest_version = version;
        }
        while self.recent_ids.get(RECENT_ROW_COUNT).is_some_and(|id| id.0 <= self.oldest_version) {
            self.recent_ids.pop_front();
        }
    }

    fn count_recent_ids(&self, max_version: Version) -> usize {
        if max_version >= self.get_highest_version() {
            return self.recent_ids.len();
        }
        self.recent_ids.partition_point(|(version, _)| *version <= max_version)
    }

    /// A function from a hash to `R[hash % len(R)]`, for the commits up to `max_version`.
    pub fn select_recent_ids(&self, max_version: Version) -> impl Fn(u64) -> Option<u64> {
        let end = self.count_recent_ids(max_version);
        move |hash| {
            let age = hash.checked_rem(end.min(RECENT_ROW_COUNT) as u64)?;
            Some(self.recent_ids[end - 1 - age as usize].1)
        }
    }

    pub fn get_highest_version(&self) -> Version {
        self.last_acknowledgement.1
    }

    /// The highest version acknowledged by `time_s`, which must be inside the history window.
    pub fn get_highest_version_at(&self, time_s: f64) -> Version {
        if self.last_acknowledgement.0 <= time_s {
            return self.get_highest_version();
        }
        let count = self.acknowledgements.partition_point(|(at_s, _)| *at_s <= time_s);
        count.checked_sub(1).map_or(self.oldest_version, |index| self.acknowledgements[index].1)
    }

    pub fn prefetch_header(&self) {
        prefetch_range(get_address_range(self));
    }

    fn get_word_index(&self, id: u64) -> usize {
        (id / 64) as usize & (self.written_bits.len() - 1)
    }

    pub fn prefetch_writes(&self, id: u64) {
        prefetch_line(&self.written_bits[self.get_word_index(id)]);
    }

    pub fn get_writes(&self, id: u64) -> &[RowWrite] {
        if self.written_bits[self.get_word_index(id)] >> (id % 64) & 1 == 0 {
            return &[];
        }
        self.writes.get(&id).map_or(&[], |writes| writes)
    }

    /// The generation of the row at `version`, or `None` if it is absent.
    pub fn get_generation(&self, id: u64, version: Version) -> Option<Generation> {
        match self.get_writes(id).iter().rfind(|write| write.get_version() <= version) {
            Some(write) => (!write.is_delete()).then(|| write.get_generation()),
            None => (id < self.initial_row_count).then_some(0),
        }
    }

    pub fn is_uncertain(&self, id: u64) -> bool {
        !self.uncertain_ids.is_empty() && self.uncertain_ids.contains(&id)
    }

    pub fn count_uncertain_ids(&self) -> u64 {
        self.uncertain_ids.len() as u64
    }

    pub fn count_live_rows(&self, version: Version) -> u64 {
        self.writes.keys().fold(self.initial_row_count, |count, &id| {
            count + u64::from(self.get_generation(id, version).is_some())
                - u64::from(id < self.initial_row_count)
        })
    }
}
