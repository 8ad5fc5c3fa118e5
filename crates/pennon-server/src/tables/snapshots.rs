//! The states of old versions that are being read. A read of one searches the state itself and the
//! key runs that it shares with other versions, so it builds no index.

use std::{
    collections::VecDeque,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use pennon_core::{KeySlice, Result, TableState, Version};
use pennon_index::{FRAGMENT_BYTES, KeySequences, ProbePlan};
use tokio::sync::OnceCell;

use super::key_directories::DirectoryList;
use crate::pages::RowSource;

const MAX_SNAPSHOT_COUNT: usize = 64;
/// The memory of a fragment's entry in a state and in a probe plan.
const ENTRY_BYTES: usize = 128;
/// One run of row ids, with its lineage.
const ROW_ID_RUN_BYTES: usize = 8;

pub(crate) struct Snapshot {
    pub(super) state: TableState,
    size_bytes: usize,
    /// The plan of all runs of `state`, for one list of directories.
    plan: Mutex<Option<(DirectoryList, Arc<ProbePlan>)>>,
    sequences: OnceLock<KeySequences>,
}

impl Snapshot {
    /// Shares with `head` the fragments that both have.
    pub fn new(mut state: TableState, head: &TableState) -> Arc<Self> {
        let mut size_bytes = 0;
        let fragments = state.fragments.iter().map(|(id, old)| {
            let mut old = old.clone();
            match head.fragments.get(id).filter(|new| new.fragment == old.fragment) {
                Some(new) => old.fragment = new.fragment.clone(),
                None => {
                    size_bytes +=
                        FRAGMENT_BYTES + ROW_ID_RUN_BYTES * old.fragment.row_ids.iter_ranges().len()
                }
            }
            let deleted_offsets = old.deletions.as_ref().map(|deletions| &deletions.offsets);
            size_bytes += ENTRY_BYTES + deleted_offsets.map_or(0, |list| list.serialized_size());
            (*id, old)
        });
        state.fragments = fragments.collect();
        Arc::new(Self { state, size_bytes, plan: Mutex::default(), sequences: OnceLock::new() })
    }

    pub(super) fn get_sequences(&self, source: &RowSource) -> &KeySequences {
        self.sequences.get_or_init(|| {
            let mut sequences = KeySequences::default();
            for fragment in self.state.fragments.values().map(|state| &state.fragment) {
                if let Some(first_key) = source.schemas.find_first_sequential_key(fragment) {
                    sequences.insert_fragment(fragment, first_key);
                }
            }
            sequences
        })
    }

    pub(super) fn get_plan(
        &self,
        source: &RowSource,
        directories: DirectoryList,
        slice: Option<KeySlice>,
    ) -> Arc<ProbePlan> {
        if let Some((planned_directories, plan)) = &*self.plan.lock()
            && Arc::ptr_eq(planned_directories, &directories)
            && plan.is_sliced() == slice.is_some()
        {
            return plan.clone();
        }
        let fragments = self.state.fragments.values();
        let runs =
            fragments.flat_map(|state| source.list_slice_runs(&state.fragment, slice)).collect();
        let plan = Arc::new(ProbePlan::new(runs, &directories));
        *self.plan.lock() = Some((directories, plan.clone()));
        plan
    }
}

struct Entry {
    version: Version,
    created_at: Instant,
    snapshot: Arc<OnceCell<Arc<Snapshot>>>,
}

/// One table's snapshots, the most recently used first.
#[derive(Default)]
pub(super) struct SnapshotCache(Mutex<VecDeque<Entry>>);

impl SnapshotCache {
    /// Concurrent readers of one version share one `load`.
    pub async fn get_or_load(
        &self,
        version: Version,
        load: impl Future<Output = Result<Arc<Snapshot>>>,
    ) -> Result<Arc<Snapshot>> {
        let cell =
            {
                let mut entries = self.0.lock();
                let position = entries.iter().position(|entry| entry.version == version);
                let entry =
                    position.and_then(|position| entries.remove(position)).unwrap_or_else(|| {
                        Entry { version, created_at: Instant::now(), snapshot: Arc::default() }
                    });
                entries.push_front(entry);
                entries.truncate(MAX_SNAPSHOT_COUNT);
                entries[0].snapshot.clone()
            };
        cell.get_or_try_init(|| load).await.cloned()
    }

    /// Removes the snapshots that were loaded more than `retention` ago. The catalog then decides
    /// again whether their versions are retained.
    pub fn remove_expired(&self, retention: Duration) {
        let mut entries = self.0.lock();
        entries.retain(|entry| entry.created_at.elapsed() < retention);
        entries.shrink_to_fit();
    }

    pub fn get_size_bytes(&self) -> usize {
        let entries = self.0.lock();
        entries.iter().filter_map(|entry| entry.snapshot.get()).map(|entry| entry.size_bytes).sum()
    }
}
