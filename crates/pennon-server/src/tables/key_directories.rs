//! The key directories of one table, which all its versions share, and the probes that use them.
//!
//! The list of directories is itself a page of the cache, so a restarted node finds it on its disk.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use foldhash::HashSet;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use pennon_cache::{Admission, Extent, ExtentKey, PageCache};
use pennon_core::{KeySlice, KeySlices, Result, TableId};
use pennon_index::{
    DirectoryBuilder, DirectoryMerge, KeyDirectory, KeyPageReader, KeyRun, RecordAddress, Records,
};

use crate::pages::{LoadOptions, PageStore, RowSource, convert_to_extent};

/// The runs that a directory build loads at a time.
const RUN_LOAD_CONCURRENCY: usize = 16;
/// A probe that started before a directory was replaced ends within this time.
const REMOVAL_DELAY: Duration = Duration::from_secs(5);
/// After the cache has evicted a directory, builds take at most this share of the time, as a divisor.
const REBUILD_TIME_DIVISOR: u32 = 10;
/// The records that a lookup of this many keys reads from the disk are not copied into RAM.
const MIN_SCAN_KEY_COUNT: usize = 4096;

/// A change makes a new list, so equal pointers mean equal contents.
pub(super) type DirectoryList = Arc<Vec<Arc<KeyDirectory>>>;

#[derive(Default)]
pub(super) struct KeyDirectories(Mutex<State>);

#[derive(Default)]
struct State {
    /// `None` until it has been looked for in the cache.
    list: Option<DirectoryList>,
    /// The end of the last build, plus the pause that its duration requires.
    earliest_rebuild_at: Option<Instant>,
    /// Set when a directory is found incomplete.
    rebuild_at: Option<Instant>,
}

impl KeyDirectories {
    pub async fn get_list(&self, cache: &PageCache, table_id: TableId) -> DirectoryList {
        if let Some(list) = &self.0.lock().list {
            return list.clone();
        }
        let extent = cache.get_extent(KeyDirectory::get_list_key(table_id)).await;
        let mut list: Vec<Arc<KeyDirectory>> =
            extent.and_then(|list| postcard::from_bytes(list.get_data()).ok()).unwrap_or_default();
        list.retain(|directory| directory.iter_extent_keys().all(|key| cache.contains(key)));
        self.0.lock().list.get_or_insert_with(|| Arc::new(list)).clone()
    }

    /// Whether a directory was lost, and it is time to replace it.
    pub fn is_rebuild_due(&self) -> bool {
        self.0.lock().rebuild_at.is_some_and(|rebuild_at| rebuild_at <= Instant::now())
    }

    /// Nothing reads the cached list while the node runs, so the cache evicts it in time.
    pub fn load_cached_list(&self, cache: &PageCache, table_id: TableId) {
        // The lock keeps the insert from following a removal of the list.
        let state = self.0.lock();
        let list = state.list.clone().filter(|list| !list.is_empty());
        if let Some(list) = list.filter(|_| !cache.contains(KeyDirectory::get_list_key(table_id))) {
            cache.insert(
                KeyDirectory::get_list_key(table_id),
                encode_list(&list),
                Admission::Normal,
            );
        }
    }

    /// Makes the directories and their runs outlast rows. Without a page of a directory, a lookup reads
    /// each of its runs. Without a run, commits wait for the store.
    pub fn protect_pages(&self, cache: &PageCache) {
        let list = self.0.lock().list.clone();
        for directory in list.iter().flat_map(|list| list.iter()) {
            let keys = directory.iter_extent_keys().chain(directory.iter_run_keys());
            keys.for_each(|key| cache.protect_extent(key));
        }
    }

    /// The next merge of `live_runs`, which are those of `slice`, unless a rebuild is being delayed.
    pub async fn plan_merge(
        &self,
        cache: &PageCache,
        table_id: TableId,
        slice: Option<KeySlice>,
        live_runs: &[KeyRun],
        max_row_count: u32,
    ) -> Option<DirectoryMerge> {
        let mut list = Vec::clone(&*self.get_list(cache, table_id).await);
        list.retain(|directory| directory.get_slice() == slice);
        let mut state = self.0.lock();
        state.rebuild_at.take_if(|rebuild_at| *rebuild_at <= Instant::now());
        let is_delayed = state.rebuild_at.is_some();
        drop(state);
        DirectoryMerge::plan(live_runs.iter(), &list, max_row_count).filter(|_| !is_delayed)
    }

    pub async fn apply_merge(
        &self,
        pages: &Arc<PageStore>,
        source: &RowSource,
        merge: DirectoryMerge,
    ) -> Result<()> {
        let (started_at, cache) = (Instant::now(), &pages.cache);
        let directory = match merge.runs.is_empty() {
            true => None,
            false => Some(Arc::new(build_directory(pages, source, &merge.runs).await?)),
        };
        let list = {
            let mut state = self.0.lock();
            state.earliest_rebuild_at =
                Some(started_at + started_at.elapsed() * REBUILD_TIME_DIVISOR);
            let list = Arc::make_mut(state.list.get_or_insert_default());
            list.retain(|old| !merge.replaced_directories.contains(old));
            list.extend(directory);
            encode_list(list)
        };
        let list_key = KeyDirectory::get_list_key(source.table_id);
        cache.insert_with_backpressure(list_key, list, Admission::Normal).await;
        let cache = cache.clone();
        tokio::spawn(async move {
            tokio::time::sleep(REMOVAL_DELAY).await;
            remove_pages(&cache, &merge.replaced_directories);
        });
        Ok(())
    }

    /// Removes the directories of other slices than `slices`. `None` keeps those of whole runs.
    pub async fn retain_slices(
        &self,
        cache: &PageCache,
        table_id: TableId,
        slices: Option<KeySlices>,
    ) {
        let is_lost = |directory: &mut Arc<KeyDirectory>| match directory.get_slice() {
            Some(slice) => !slices.is_some_and(|slices| slices.contains(slice)),
            None => slices.is_some(),
        };
        self.get_list(cache, table_id).await;
        let lost_directories: Vec<_> = {
            let mut state = self.0.lock();
            Arc::make_mut(state.list.get_or_insert_default()).extract_if(.., is_lost).collect()
        };
        remove_pages(cache, &lost_directories);
    }

    /// The runs that a directory covers.
    pub fn list_covered_runs(&self) -> HashSet<ExtentKey> {
        let list = self.0.lock().list.clone().unwrap_or_default();
        list.iter().flat_map(|directory| directory.iter_run_keys()).collect()
    }

    /// Removes all directories, with their pages.
    pub fn clear(&self, cache: &PageCache, table_id: TableId) {
        let list = self.0.lock().list.replace(DirectoryList::default());
        if let Some(list) = list.filter(|list| !list.is_empty()) {
            remove_pages(cache, &list);
            cache.remove(KeyDirectory::get_list_key(table_id));
        }
    }

    /// As [`Self::clear`], and makes a rebuild due.
    pub fn invalidate(&self, cache: &PageCache, table_id: TableId) {
        self.clear(cache, table_id);
        self.0.lock().rebuild_at = Some(Instant::now());
    }

    pub fn get_size_bytes(&self) -> usize {
        let state = self.0.lock();
        state.list.iter().flat_map(|list| list.iter()).map(|entry| entry.get_size_bytes()).sum()
    }

    fn remove_incomplete(&self, cache: &PageCache, directory: &Arc<KeyDirectory>) {
        let mut state = self.0.lock();
        let Some(list) = state.list.as_mut().filter(|list| list.contains(directory)) else {
            return;
        };
        Arc::make_mut(list).retain(|other| other != directory);
        let rebuild_at = state.earliest_rebuild_at.unwrap_or_else(Instant::now);
        state.rebuild_at.get_or_insert(rebuild_at);
        drop(state);
        metrics::counter!("pennon_evicted_key_directories_total").increment(1);
        remove_pages(cache, std::slice::from_ref(directory));
    }
}

async fn build_directory(
    pages: &Arc<PageStore>,
    source: &RowSource,
    runs: &[KeyRun],
) -> Result<KeyDirectory> {
    let mut builder = DirectoryBuilder::new(runs);
    // A lookup may be waiting for the same load, so the priority is a lookup's.
    let load_run = |index: usize| async move {
        pages.load_key_run(source, &runs[index], LoadOptions::DEMAND).await.map(|run| (index, run))
    };
    let mut loads =
        stream::iter(0..runs.len()).map(load_run).buffer_unordered(RUN_LOAD_CONCURRENCY);
    while let Some((index, extent)) = loads.try_next().await? {
        builder.add_run(index, &runs[index], extent.get_data());
        tokio::task::yield_now().await;
    }
    let (directory, extents) = builder.finish();
    for (key, records) in extents {
        let extent = convert_to_extent(records);
        pages.cache.insert_with_backpressure(key, extent, Admission::Protected).await;
        pages.cache.protect_extent(key);
        tokio::task::yield_now().await;
    }
    metrics::counter!("pennon_key_directory_builds_total").increment(1);
    Ok(directory)
}

fn encode_list(list: &[Arc<KeyDirectory>]) -> Extent {
    Extent::from_records(&[postcard::to_stdvec(list).expect("integers can be encoded")])
}

fn remove_pages(cache: &PageCache, directories: &[Arc<KeyDirectory>]) {
    let keys = directories.iter().flat_map(|directory| directory.iter_extent_keys());
    keys.for_each(|key| cache.remove(key));
}

/// Reads the key pages of one table for one lookup.
pub(super) struct CachedKeyPages<'a> {
    pub pages: &'a Arc<PageStore>,
    pub source: &'a RowSource,
    pub directories: &'a KeyDirectories,
    pub key_count: usize,
}

impl KeyPageReader for CachedKeyPages<'_> {
    async fn read_records(&self, addresses: &[RecordAddress]) -> Vec<Option<Bytes>> {
        if self.key_count < MIN_SCAN_KEY_COUNT {
            return self.pages.cache.read_records(addresses).await;
        }
        tokio::task::yield_now().await;
        self.pages.cache.read_admitted_records(addresses, Admission::Scan).await
    }

    async fn load_run(&self, run: &KeyRun) -> Result<Records> {
        let extent = self.pages.load_key_run(self.source, run, LoadOptions::DEMAND).await?;
        Ok(Records { data: extent.get_data().clone(), offsets: extent.get_offsets().to_vec() })
    }

    fn report_incomplete_directory(&self, directory: &Arc<KeyDirectory>) {
        self.directories.remove_incomplete(&self.pages.cache, directory);
    }
}
