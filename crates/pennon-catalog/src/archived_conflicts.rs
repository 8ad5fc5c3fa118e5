//! The part of the conflict window that [`crate::history_budget`] has left only in the archive.

use std::{sync::Arc, time::Duration};

use pennon_core::{
    CommitRequest, Delta, Error, ErrorKind, Intent, KeyList, Result, RowId, TableId, Version,
    WriteSummary, check_summaries, ensure, error,
};
use pennon_raft::FileSystem;
use quick_cache::sync::Cache;
use tokio::{
    sync::{Mutex, Semaphore},
    time::timeout,
};
use xxhash_rust::xxh3::Xxh3;

use crate::{
    archive::{ArchiveReader, DecodedCache},
    machine::Replica,
    state::{BlockAddress, MAX_LARGE_DELTA_BYTES},
    threads::run_blocking,
};

/// A permit covers one segment of the archive in memory, so a long check delays no other for long.
const MAX_CONCURRENT_SEGMENT_COUNT: usize = 2;
/// A comparison sorts the hashes of its write.
const MAX_CONCURRENT_COMPARISON_COUNT: usize = 2;
/// It holds the whole conflict window of a table, whose keys take about as much as their hashes.
const SUMMARY_CACHE_BYTES: u64 = MAX_LARGE_DELTA_BYTES as u64;
const MAX_CACHED_CHECK_COUNT: usize = 256;
const QUEUE_TIMEOUT: Duration = Duration::from_secs(2);
/// After a failed read, the checks that waited for it repeat it one at a time.
const LOAD_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) struct ArchivedConflicts {
    replica: Arc<Replica>,
    archive: Arc<ArchiveReader>,
    file_system: Arc<dyn FileSystem>,
    segment_permits: Semaphore,
    comparison_permits: Semaphore,
    /// All checks share one read of each segment.
    segments: DecodedCache<BlockAddress, Arc<[ArchivedCommit]>>,
    /// By table, base version and hash of the write set. A check can outlast the timeout of its
    /// request, and the retry then resumes it.
    checks: Cache<(TableId, Version, u128), Arc<Mutex<CheckedRange>>>,
}

struct ArchivedCommit {
    summary: WriteSummary,
    timestamp_ms: u64,
    write_set_bytes: usize,
    relocation: Option<Arc<Delta>>,
}

impl ArchivedCommit {
    fn new(delta: Delta) -> Self {
        Self {
            summary: WriteSummary::new(&delta),
            timestamp_ms: delta.timestamp_ms,
            write_set_bytes: delta.get_write_set_bytes(),
            relocation: delta.is_relocation().then(|| Arc::new(delta)),
        }
    }

    fn get_size_bytes(&self) -> u64 {
        let relocation_bytes = self.relocation.as_ref().map_or(0, |delta| delta.get_size_bytes());
        (size_of::<Self>() + self.summary.get_heap_bytes() + relocation_bytes) as u64
    }
}

/// The commits after a base version that have been compared with its write.
#[derive(Clone)]
struct CheckedRange {
    last_version: Version,
    size_bytes: usize,
    /// Empty if there is a conflict.
    relocations: Vec<Arc<Delta>>,
    conflict: Option<Error>,
}

fn hash_write_set((keys, row_ids): &(KeyList, Vec<RowId>)) -> u128 {
    let mut hasher = Xxh3::new();
    hasher.update(&keys.len().to_le_bytes());
    for key in keys.iter() {
        hasher.update(&key.len().to_le_bytes());
        hasher.update(key);
    }
    row_ids.iter().for_each(|row_id| hasher.update(&row_id.0.to_le_bytes()));
    hasher.digest128()
}

async fn wait_in_queue<T>(acquire: impl Future<Output = T>) -> Result<T> {
    timeout(QUEUE_TIMEOUT, acquire).await.map_err(|_| {
        error!(Overloaded, "the check of the base version against the archive is not complete")
    })
}

impl ArchivedConflicts {
    pub fn new(
        replica: Arc<Replica>,
        archive: Arc<ArchiveReader>,
        file_system: Arc<dyn FileSystem>,
    ) -> Self {
        Self {
            replica,
            archive,
            file_system,
            segment_permits: Semaphore::new(MAX_CONCURRENT_SEGMENT_COUNT),
            comparison_permits: Semaphore::new(MAX_CONCURRENT_COMPARISON_COUNT),
            segments: DecodedCache::new(SUMMARY_CACHE_BYTES),
            checks: Cache::new(MAX_CACHED_CHECK_COUNT),
        }
    }

    /// As [`pennon_core::TableHistory::check_conflicts`], on the whole conflict window.
    pub async fn check_conflicts(
        &self,
        table_id: TableId,
        base_version: Version,
        write_set: (KeyList, Vec<RowId>),
    ) -> Result<()> {
        let history = self.replica.state.lock().get_table(table_id)?.history.clone();
        let write_set = Arc::new(write_set);
        let held_set = write_set.clone();
        let check = move || history.check_conflicts(base_version, &held_set.0, &held_set.1);
        match run_blocking(&*self.file_system, check).await? {
            Err(error) if error.kind == ErrorKind::Expired => {
                let range = self.check_archive(table_id, base_version, write_set).await?;
                range.map(drop).ok_or(error)
            }
            result => result,
        }
    }

    /// Call it after `request` has failed with `Expired`. Fails if an archived commit conflicts with
    /// it. Returns whether it now depends on no such commit, and is worth another attempt.
    pub async fn advance_write(&self, request: &mut CommitRequest) -> Result<bool> {
        let Intent::Write(write) = &mut request.intent else { return Ok(false) };
        let base_version = write.base_version.min(write.resolved_version);
        let write_set = Arc::new((write.list_keys().into_owned(), write.list_row_ids()));
        let range = self.check_archive(request.table_id, base_version, write_set).await?;
        Ok(range
            .inspect(|range| write.advance_to(range.last_version, &range.relocations))
            .is_some())
    }

    /// Frees the segments that have left the conflict window, which starts at `floor_ms`.
    pub fn remove_expired_segments(&self, floor_ms: u64) {
        self.segments
            .retain_values(|commits| commits.last().is_some_and(|it| it.timestamp_ms >= floor_ms));
    }

    async fn load_segment(&self, address: BlockAddress) -> Result<Arc<[ArchivedCommit]>> {
        let load = async {
            let _permit = wait_in_queue(self.segment_permits.acquire()).await?;
            let deltas: Vec<Delta> = self.archive.read_uncached_block(address).await?;
            let summarize = || Arc::<[_]>::from_iter(deltas.into_iter().map(ArchivedCommit::new));
            let commits = run_blocking(&*self.file_system, summarize).await?;
            let size_bytes = commits.iter().map(ArchivedCommit::get_size_bytes).sum();
            Ok((commits, size_bytes))
        };
        timeout(LOAD_TIMEOUT, self.segments.get_or_load(address, load))
            .await
            .map_err(|_| error!(Unavailable, "the archive was not read within {LOAD_TIMEOUT:?}"))?
    }

    /// Checks the truncated commits after `base_version`. `None` if there are none, or if they are not
    /// all in the conflict window.
    async fn check_archive(
        &self,
        table_id: TableId,
        base_version: Version,
        write_set: Arc<(KeyList, Vec<RowId>)>,
    ) -> Result<Option<CheckedRange>> {
        let read_table = || {
            let state = self.replica.state.lock();
            let table = state.get_table(table_id)?;
            let (oldest, floor_ms) =
                (table.history.get_oldest_state(), state.floors.transaction_ms);
            let first_version = oldest.skip_version_gaps(base_version);
            let is_in_window = first_version < oldest.version && oldest.timestamp_ms >= floor_ms;
            let archive = is_in_window.then(|| table.archive.clone());
            Result::Ok(archive.map(|archive| (archive, first_version, oldest.version, floor_ms)))
        };
        let Some((archive, first_version, last_version, floor_ms)) = read_table()? else {
            return Ok(None);
        };
        let hashed_set = write_set.clone();
        let hash = run_blocking(&*self.file_system, move || hash_write_set(&hashed_set)).await?;
        let cache_key = (table_id, base_version, hash);
        let shared_range = self.checks.get_or_insert_with(&cache_key, || {
            let (last_version, relocations) = (first_version, Vec::new());
            let range = CheckedRange { last_version, size_bytes: 0, relocations, conflict: None };
            Result::Ok(Arc::new(Mutex::new(range)))
        })?;
        let mut range = wait_in_queue(shared_range.lock()).await?;
        while range.last_version < last_version {
            let version = range.last_version;
            let Some(address) = self.archive.find_segment(&archive, version.get_next()).await?
            else {
                return Ok(None);
            };
            let segment = self.load_segment(address).await?;
            let count_up_to = |version| segment.partition_point(|it| it.summary.version <= version);
            let indexes = count_up_to(version)..count_up_to(last_version);
            let commits = &segment[indexes.clone()];
            let Some(last_commit) = commits.last() else { return Ok(None) };
            let checked_version = last_commit.summary.version;
            if commits.iter().any(|it| it.timestamp_ms < floor_ms && it.relocation.is_none()) {
                return Ok(None);
            }
            let size_bytes =
                range.size_bytes + commits.iter().map(|it| it.write_set_bytes).sum::<usize>();
            ensure!(
                size_bytes <= MAX_LARGE_DELTA_BYTES,
                Expired,
                "over {MAX_LARGE_DELTA_BYTES} bytes of keys and row ids follow base version {base_version}"
            );
            let relocations = Vec::from_iter(commits.iter().filter_map(|it| it.relocation.clone()));
            let write_set = write_set.clone();
            let check = move || {
                let summaries = segment[indexes].iter().rev().map(|commit| &commit.summary);
                check_summaries(base_version, &write_set.0, &write_set.1, summaries)
            };
            let _permit = wait_in_queue(self.comparison_permits.acquire()).await?;
            let conflict =
                run_blocking(&*self.file_system, check).await?.err().or(range.conflict.take());
            match conflict {
                Some(_) => range.relocations.clear(),
                None => range.relocations.extend(relocations),
            }
            (range.last_version, range.size_bytes) = (checked_version, size_bytes);
            range.conflict = conflict;
        }
        // They can be large, and a write that has no conflict needs no retry.
        if !range.relocations.is_empty() {
            self.checks.remove(&cache_key);
        }
        range.conflict.clone().map_or_else(|| Ok(Some(range.clone())), Err)
    }
}
