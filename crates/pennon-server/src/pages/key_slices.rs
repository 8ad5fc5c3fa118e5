//! The sliced key runs of a table with key shards. A node caches those of its own slices.
//!
//! A missing one is copied from another holder of its slice, or else cut from the whole runs of its
//! rows, together with the node's other slices of those rows.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use bytes::Bytes;
use foldhash::HashMap;
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use parking_lot::Mutex;
use pennon_cache::{Admission, Extent, ExtentKey};
use pennon_core::{Fragment, KeySlice, KeySlices, NodeId, Result, TablePlacement};
use pennon_index::{KeyDigest, KeyRun};
use pennon_store::Priority;
use tokio::sync::{OnceCell, OwnedSemaphorePermit, Semaphore};

use super::{KeyEntries, PageStore, RowSource, convert_to_extent, key_pages::select_run_keys};

/// The keys of a smaller fragment are usually resident, so it is written with a whole run.
pub const MIN_SLICED_ROW_COUNT: u32 = 8192;
/// The whole runs that one build loads at a time.
const RUN_LOAD_CONCURRENCY: usize = 8;
/// The memory of a row while its runs are cut: its entries in a whole run and in its slice.
const SLICING_BYTES_PER_ROW: usize = 40;

/// The ranges of rows whose whole runs are in memory at a time. It bounds that memory.
const MAX_SLICING_COUNT: usize = 4;

/// The builds of different slices of the same rows share one load of their whole runs.
pub(super) struct SlicingLocks {
    /// By the key of the first slice's run.
    whole_runs: Mutex<HashMap<ExtentKey, Weak<OnceCell<WholeRuns>>>>,
    permits: Arc<Semaphore>,
}

impl Default for SlicingLocks {
    fn default() -> Self {
        Self { whole_runs: Mutex::default(), permits: Arc::new(Semaphore::new(MAX_SLICING_COUNT)) }
    }
}

impl SlicingLocks {
    fn share_whole_runs(&self, run: &KeyRun) -> Arc<OnceCell<WholeRuns>> {
        let mut cells = self.whole_runs.lock();
        if cells.len() == cells.capacity() {
            cells.retain(|_, cell| cell.strong_count() > 0);
        }
        let entry = cells.entry(run.select_slice(KeySlice::FIRST).extent_key).or_default();
        let cell = entry.upgrade().unwrap_or_default();
        *entry = Arc::downgrade(&cell);
        cell
    }
}

struct WholeRuns {
    runs: Vec<(KeyRun, Bytes)>,
    _permit: OwnedSemaphorePermit,
}

impl WholeRuns {
    fn iter_keys(&self) -> impl Iterator<Item = (KeyDigest, u32)> {
        (0..self.runs.len()).flat_map(|index| self.runs[index].0.decode_keys(&self.runs[index].1))
    }
}

impl RowSource {
    /// The runs of each of `slices`, or else the whole ones.
    pub fn list_held_runs(
        &self,
        fragment: &Arc<Fragment>,
        slices: Option<KeySlices>,
    ) -> Vec<KeyRun> {
        let Some(slices) = slices else { return self.list_key_runs(fragment) };
        let runs = self.list_slice_runs(fragment, Some(KeySlice::FIRST));
        slices.iter().flat_map(|it| runs.iter().map(move |run| run.select_slice(it))).collect()
    }
}

impl PageStore {
    /// Caches the runs of `slices` for the rows of the sliced `run`, which have `keys`.
    pub(crate) async fn insert_sliced_runs(
        &self,
        run: &KeyRun,
        slices: KeySlices,
        keys: impl Iterator<Item = (KeyDigest, u32)>,
    ) {
        let is_missing = |it: &KeySlice| !self.cache.contains(run.select_slice(*it).extent_key);
        let _memory = self.runtime.memory.track(run.offsets.len() * SLICING_BYTES_PER_ROW);
        for (run, records) in run.encode_slices(slices.iter().filter(is_missing).collect(), keys) {
            let extent = convert_to_extent(records);
            self.cache.insert_with_backpressure(run.extent_key, extent, Admission::Normal).await;
            tokio::task::yield_now().await;
        }
    }

    /// Caches the runs of a new fragment with `keys` on the holders of their slices.
    pub(super) async fn fill_sliced_runs(
        &self,
        placement: &TablePlacement,
        source: &RowSource,
        fragment: &Arc<Fragment>,
        keys: &KeyEntries,
    ) {
        for run in source.list_slice_runs(fragment, Some(KeySlice::FIRST)) {
            let _memory = self.runtime.memory.track(run.offsets.len() * SLICING_BYTES_PER_ROW);
            let mut extents_by_node = BTreeMap::<NodeId, Vec<_>>::new();
            let runs =
                run.encode_slices(KeySlice::iter_all().collect(), select_run_keys(&run, keys));
            for (slice, (run, records)) in KeySlice::iter_all().zip(runs) {
                let extent = (run.extent_key, convert_to_extent(records));
                let holders = placement.iter_holders(placement.get_key_shard_index(slice));
                for node_id in holders.filter(|id| self.cluster.is_reachable(*id)) {
                    extents_by_node.entry(node_id).or_default().push(extent.clone());
                }
                tokio::task::yield_now().await;
            }
            let fills = extents_by_node.iter();
            join_all(fills.map(|(id, it)| self.send_extents(*id, it, Admission::Normal))).await;
        }
    }

    pub(super) async fn build_sliced_run(
        self: &Arc<Self>,
        source: &RowSource,
        run: &KeyRun,
        priority: Priority,
    ) -> Result<Extent> {
        let holders =
            self.cluster.list_replicas(source.table_id, run.slice.map(KeySlice::get_row_id));
        if let Some(extent) = self.cluster.peers.find_extent(&holders, run.extent_key).await {
            return Ok(extent);
        }
        // A build that has ended during the call to the holders may have cached it.
        if let Some(extent) = self.cache.get_extent(run.extent_key).await {
            return Ok(extent);
        }
        let cell = self.slicing_locks.share_whole_runs(run);
        let whole_runs =
            cell.get_or_try_init(|| self.slice_whole_runs(source, run, priority)).await?;
        let keys = whole_runs.iter_keys().filter(|entry| Some(entry.0.get_slice()) == run.slice);
        Ok(match self.cache.get_extent(run.extent_key).await {
            Some(extent) => extent,
            None => convert_to_extent(run.encode_keys(keys)),
        })
    }

    /// Loads the whole runs of the rows of `run`, and caches this node's other slices of them.
    async fn slice_whole_runs(
        self: &Arc<Self>,
        source: &RowSource,
        run: &KeyRun,
        priority: Priority,
    ) -> Result<WholeRuns> {
        let permit = self.slicing_locks.permits.clone().acquire_owned().await;
        let _permit = permit.expect("the semaphore is never closed");
        let mut whole_runs = source.list_key_runs(&run.fragment);
        whole_runs.retain(|whole_run| run.offsets.contains(&whole_run.offsets.start));
        let load_run = |index: usize| {
            let whole_run = &whole_runs[index];
            async move {
                match self.cache.get_extent(whole_run.extent_key).await {
                    // It would keep a segment of the cache from the reuse that an insert waits for.
                    Some(extent) => Ok(extent.get_data().to_vec().into()),
                    None => (self.build_key_run(source, whole_run, priority).await)
                        .map(|extent| extent.get_data().clone()),
                }
            }
        };
        let loads = stream::iter(0..whole_runs.len()).map(load_run).buffered(RUN_LOAD_CONCURRENCY);
        let buffers: Vec<Bytes> = loads.boxed().try_collect().await?;
        let whole_runs = WholeRuns { runs: whole_runs.into_iter().zip(buffers).collect(), _permit };
        let slices = self.cluster.find_key_slices(source.table_id).unwrap_or_default();
        let other_slices = slices.iter().filter(|slice| Some(*slice) != run.slice).collect();
        self.insert_sliced_runs(run, other_slices, whole_runs.iter_keys()).await;
        Ok(whole_runs)
    }
}
