//! What the gateway knows about each dataset handle with write credentials, and when it gives one
//! the commit lock.
//!
//! A commit and `versions()` send the same listing, so only a handle that has uploaded a file or
//! lost a race gets the lock there. A client that finds a conflict by itself sleeps, asks for the
//! latest version and redoes its work. Its lock ends during the sleep, so that other writers
//! continue, and starts again at that request. A pickled handle asks by a listing. Any other asks
//! the namespace, in a request that does not name the handle, so the lock is reserved for whichever
//! retrying handle next uses the gateway.

use std::{
    collections::{HashMap, HashSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use pennon_core::{TableId, Version};
use pennon_lance::IvfFiles;
use pennon_transport::run_detached;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::{
    LanceCommitter, RunningBuild, TruncatedListing,
    commit_lock::{Activity, CommitLock, Holder},
    gaps::{GaplessListing, PassedGaps},
    index_builds::hide_head_upkeep,
    lock_queue::LockRequest,
    peer::{PeerRequest, send_request},
    truncated_listing::{
        CATCH_UP_VERSIONS_PER_S, MAX_CATCH_UP_VERSION_COUNT, MIN_CATCH_UP_VERSION_COUNT,
    },
};

const MAX_HANDLE_COUNT: usize = 16_384;
const MAX_UNCOMMITTED_KEY_COUNT: usize = 4096;
const MAX_COMPLETED_UPLOAD_COUNT: usize = 16;
const MAX_TRANSACTION_KEY_COUNT: usize = 64;
/// After this long in the queue a writer proceeds without a commit lock.
const LOCK_WAIT_TIMEOUT: Duration = Duration::from_secs(120);
/// Doubles with each failed attempt, as does the time limit, so that a slow writer lands too.
const BASE_IDLE_TIMEOUT: Duration = Duration::from_millis(250);
const BASE_LOCK_DURATION: Duration = Duration::from_secs(2);
const MAX_LOCK_DURATION: Duration = Duration::from_secs(8);
/// Lance's own retry timeout.
const RETRY_WINDOW: Duration = Duration::from_secs(30);
/// The most that a reservation delays a request that is in fact a reader's.
const RESERVATION_WAIT_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a reserved commit lock waits for a retrying handle.
const CLAIM_TIMEOUT: Duration = Duration::from_millis(60);
/// A read of a data file after this long without one starts another operation of the client.
const MAX_DATA_READ_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum CommitOutcome {
    Committed(Version),
    LostRace,
    Refused,
}

/// The progress of the completion of a multipart upload.
#[derive(Default)]
pub struct UploadCompletion {
    /// When an attempt last found no object at the key, and sent the completion to the store.
    pub sent_at: Option<Instant>,
    /// Whether the store has created the object.
    pub is_stored: bool,
    /// Present once the gateway has succeeded too.
    pub e_tag: Option<String>,
}

pub struct HandleRegistry {
    /// Eviction costs a writer one lost race or one conflict commit.
    handles: quick_cache::sync::Cache<(TableId, u64), Arc<Handle>>,
    retries: Mutex<HashMap<TableId, TableRetries>>,
}

#[derive(Default)]
struct TableRetries {
    /// The handles whose commit lock ended without a commit, with the end of their retry window.
    deadlines: HashMap<u64, Instant>,
    reserved_lock: Option<Arc<CommitLock>>,
}

impl Default for HandleRegistry {
    fn default() -> Self {
        Self { handles: quick_cache::sync::Cache::new(MAX_HANDLE_COUNT), retries: Mutex::default() }
    }
}

impl HandleRegistry {
    pub fn get_handle(&self, handle_id: u64, table_id: TableId) -> Arc<Handle> {
        let create_handle = || {
            let (activity, state, gaps, lock_request_lock) = Default::default();
            let handle =
                Handle { id: handle_id, table_id, activity, state, gaps, lock_request_lock };
            Ok::<_, std::convert::Infallible>(Arc::new(handle))
        };
        let Ok(handle) = self.handles.get_or_insert_with(&(table_id, handle_id), create_handle);
        handle
    }

    /// Returns the id of a handle that has sent no request yet.
    pub fn create_handle(&self, table_id: TableId) -> u64 {
        let handle_id = rand::random();
        self.get_handle(handle_id, table_id).gaps.lock().mark_complete();
        handle_id
    }

    fn is_retrying(&self, handle: &Handle) -> bool {
        let retries = self.retries.lock();
        let deadline =
            retries.get(&handle.table_id).and_then(|table| table.deadlines.get(&handle.id));
        deadline.is_some_and(|deadline| *deadline > Instant::now())
    }

    fn is_reservation_needed(&self, table_id: TableId) -> bool {
        let mut retries = self.retries.lock();
        let now = Instant::now();
        retries.retain(|_, table| {
            table.deadlines.retain(|_, deadline| *deadline > now);
            !table.deadlines.is_empty()
        });
        retries
            .get(&table_id)
            .is_some_and(|table| table.reserved_lock.as_ref().is_none_or(|lock| !lock.is_active()))
    }
}

pub struct Handle {
    id: u64,
    table_id: TableId,
    activity: Arc<Mutex<Activity>>,
    state: Mutex<HandleState>,
    pub(super) gaps: Mutex<PassedGaps>,
    /// Threads that share the handle share one commit lock.
    lock_request_lock: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct IndexUpload {
    has_vector_index: bool,
}

#[derive(Default)]
struct HandleState {
    needs_lock: bool,
    lock: Option<Arc<CommitLock>>,
    /// Since the last commit.
    failed_attempt_count: u32,
    uncommitted_keys: HashSet<String>,
    /// The hashes of the keys of the last transaction files that the handle has stored.
    transaction_keys: VecDeque<blake3::Hash>,
    /// The recent completions of multipart uploads, by the hash of their requests.
    upload_completions: VecDeque<(blake3::Hash, Arc<tokio::sync::Mutex<UploadCompletion>>)>,
    known_version: Option<Version>,
    /// The newest version that the client has opened, read or committed.
    newest_version: Option<Version>,
    /// Present if the last uncommitted upload is an index file. Earlier files of other kinds are those
    /// of an operation that has failed, or was committed by other means.
    index_upload: Option<IndexUpload>,
    /// That at the first attempt to commit an index. After a lost race, Lance opens the winner's manifest
    /// only to see whose it is.
    index_base_version: Option<Version>,
    /// Whether the handle has begun a commit since its last commit lock ended.
    has_begun_commit: bool,
    /// Since the last commit.
    has_uploaded_deletions: bool,
    /// The first and the last read of a data file by the client's current operation.
    data_read_times: Option<(Instant, Instant)>,
    manifest_read_count: u64,
    /// No listing has omitted this version or a later one.
    truncation_end_version: Version,
}

impl HandleState {
    fn set_known_version(&mut self, version: Version) {
        self.known_version = Some(version);
        self.newest_version = self.newest_version.max(Some(version));
    }

    /// Lance 15 redoes an edit after any gap, so an edit may catch up for as long as its work took.
    /// It refuses a drop or a rename of a column after a gap, and those upload no file.
    fn compute_catch_up_version_count(&self) -> u64 {
        if self.uncommitted_keys.is_empty() {
            return MAX_CATCH_UP_VERSION_COUNT;
        }
        let duration = self.data_read_times.map_or(Duration::ZERO, |(first, _)| first.elapsed());
        match (self.has_uploaded_deletions, self.failed_attempt_count) {
            (false, _) => MIN_CATCH_UP_VERSION_COUNT,
            (true, 0) => ((duration.as_secs_f64() * CATCH_UP_VERSIONS_PER_S) as u64)
                .clamp(MIN_CATCH_UP_VERSION_COUNT, MAX_CATCH_UP_VERSION_COUNT),
            (true, _) => MAX_CATCH_UP_VERSION_COUNT,
        }
    }
}

pub fn is_index_file(key: &str) -> bool {
    key.contains("/_indices/")
}

/// Keeps the commit lock of a handle alive during one request.
pub struct RequestGuard(Arc<Mutex<Activity>>);

impl Drop for RequestGuard {
    fn drop(&mut self) {
        let mut activity = self.0.lock();
        activity.request_count_in_flight -= 1;
        activity.last_request_at = Instant::now();
    }
}

impl Handle {
    pub fn start_request(self: &Arc<Self>, committer: &Arc<LanceCommitter>) -> RequestGuard {
        let guard = self.track_activity();
        if self.state.lock().failed_attempt_count > 0 {
            self.claim_reserved_lock(committer);
        }
        guard
    }

    /// The build whose worker this handle is.
    pub fn find_index_build(&self, committer: &LanceCommitter) -> Option<Arc<RunningBuild>> {
        committer
            .index_queue
            .list_builds(self.table_id)
            .into_iter()
            .find(|it| it.id.handle_id == self.id)
    }

    pub(super) fn track_activity(&self) -> RequestGuard {
        self.activity.lock().request_count_in_flight += 1;
        RequestGuard(self.activity.clone())
    }

    /// The version that the client last opened or committed. Its next commit reads all after it.
    pub fn get_known_version(&self) -> Option<Version> {
        self.state.lock().known_version
    }

    pub fn set_known_version(&self, version: Version) {
        self.state.lock().set_known_version(version);
    }

    /// The client has read no later version through this handle.
    pub fn get_newest_version(&self) -> Option<Version> {
        self.state.lock().newest_version
    }

    /// No listing before a commit on `parent_version` has omitted this version or a later one.
    pub(super) fn get_truncation_end_version(&self, parent_version: Version) -> Version {
        let head_version = self.gaps.lock().get_unrecorded_head_version(parent_version);
        let end_version = Version(head_version.0.saturating_sub(MIN_CATCH_UP_VERSION_COUNT));
        self.state.lock().truncation_end_version.max(end_version)
    }

    pub fn record_manifest_read(&self, version: Version) {
        let mut state = self.state.lock();
        state.manifest_read_count += 1;
        state.newest_version = state.newest_version.max(Some(version));
    }

    pub fn record_data_read(&self) {
        let (times, now) = (&mut self.state.lock().data_read_times, Instant::now());
        let recent_times = times.filter(|(_, last)| now - *last < MAX_DATA_READ_INTERVAL);
        *times = Some((recent_times.map_or(now, |(first, _)| first), now));
    }

    pub fn record_upload(&self, committer: &Arc<LanceCommitter>, key: &str, size_bytes: u64) {
        let mut state = self.state.lock();
        state.needs_lock = true;
        state.has_uploaded_deletions |= key.rsplit('/').nth(1) == Some("_deletions");
        if key.rsplit('/').nth(1) == Some("_transactions") {
            let hash = blake3::hash(key.as_bytes());
            state.transaction_keys.retain(|other_hash| *other_hash != hash);
            state.transaction_keys.truncate(MAX_TRANSACTION_KEY_COUNT - 1);
            state.transaction_keys.push_front(hash);
        } else if is_index_file(key) {
            state.index_upload.get_or_insert_default().has_vector_index |=
                key.ends_with(IvfFiles::MODEL_FILE_NAME);
        } else {
            state.index_upload = None;
        }
        if state.uncommitted_keys.len() < MAX_UNCOMMITTED_KEY_COUNT {
            state.uncommitted_keys.insert(key.to_owned());
        }
        let (committer, table_id) = (committer.clone(), self.table_id);
        let (key, confirmed_at_ms) = (key.to_owned(), committer.cluster.catalog.get_time_ms());
        let request = PeerRequest::RecordUpload { table_id, key, size_bytes, confirmed_at_ms };
        tokio::spawn(async move {
            send_request(&committer, committer.cluster.find_primary(table_id), request).await
        });
    }

    pub fn get_upload_completion(
        &self,
        completion_id: blake3::Hash,
    ) -> Arc<tokio::sync::Mutex<UploadCompletion>> {
        let completions = &mut self.state.lock().upload_completions;
        if let Some((_, completion)) = completions.iter().find(|(id, _)| *id == completion_id) {
            return completion.clone();
        }
        completions.truncate(MAX_COMPLETED_UPLOAD_COUNT - 1);
        completions.push_front((completion_id, Arc::default()));
        completions[0].1.clone()
    }

    pub fn has_uploaded_transaction(&self, key: &str) -> bool {
        self.state.lock().transaction_keys.contains(&blake3::hash(key.as_bytes()))
    }

    pub fn has_uncommitted_uploads(&self) -> bool {
        !self.state.lock().uncommitted_keys.is_empty()
    }

    pub fn has_uncommitted_upload(&self, key: &str) -> bool {
        self.state.lock().uncommitted_keys.contains(key)
    }

    /// Call this before the first page of a listing of versions. It waits for the commit lock if the
    /// handle is about to commit, or to redo a commit. Without the lock, the commit is still safe.
    pub async fn start_listing(
        self: &Arc<Self>,
        committer: &Arc<LanceCommitter>,
    ) -> Option<TruncatedListing> {
        let is_commit = std::mem::take(&mut self.state.lock().needs_lock);
        if is_commit || committer.handles.is_retrying(self) {
            self.wait_for_commit_lock(committer).await;
        }
        if is_commit
            && let Some(truncated_listing) = self.truncate_for_index_commit(committer).await
        {
            return Some(truncated_listing);
        }
        let mut state = self.state.lock();
        state.has_begun_commit |= is_commit;
        let head_version = committer.tables.get_table(self.table_id)?.get_version();
        let lag = state.known_version.map(|version| head_version.0.saturating_sub(version.0));
        let version_count = match (lag, state.compute_catch_up_version_count()) {
            (Some(lag), version_count) if lag <= version_count => return None,
            (Some(_), _) => MIN_CATCH_UP_VERSION_COUNT,
            // The handle was evicted, or the node has restarted.
            (None, version_count) => version_count,
        };
        let known_version = state.known_version.unwrap_or_default();
        is_commit
            .then(|| TruncatedListing::new(known_version, version_count, state.manifest_read_count))
    }

    /// Lance refuses to commit an index after a compaction of its fragments, although the index would
    /// only not cover their successors. So a handle that has just uploaded an index sees no compaction.
    ///
    /// Nor does it see the indexer's commits, whose segments the translation resolves. The exception is
    /// a vector index: Lance panics instead of writing a manifest in which two of its segments overlap.
    async fn truncate_for_index_commit(
        &self,
        committer: &LanceCommitter,
    ) -> Option<TruncatedListing> {
        let (known_version, omits_upkeep) = {
            let state = &mut *self.state.lock();
            let omits_upkeep = !state.index_upload.as_ref()?.has_vector_index;
            let known_version = state.known_version?;
            (
                known_version.min(*state.index_base_version.get_or_insert(known_version)),
                omits_upkeep,
            )
        };
        let table = committer.tables.get_table(self.table_id)?;
        let history = table.get_history();
        let may_conflict = history.iter_relocations_after(known_version).next().is_some()
            || (history.get_state(known_version))
                .is_none_or(|known| omits_upkeep && known.indices != history.get_head().indices);
        if !may_conflict {
            return None;
        }
        let head_version = hide_head_upkeep(committer, self.table_id).await.ok()?;
        let mut state = self.state.lock();
        state.has_begun_commit = true;
        state.truncation_end_version = state.truncation_end_version.max(head_version);
        Some(TruncatedListing::omit_compactions(known_version, head_version, omits_upkeep))
    }

    pub fn record_first_page(&self, listing: GaplessListing) {
        self.gaps.lock().start_listing(listing);
    }

    pub fn record_passed_gap(&self, listing: GaplessListing) {
        self.gaps.lock().insert(listing);
    }

    /// Call this before each further page of a truncated listing, which follows `last_version`.
    pub fn continue_listing(
        &self,
        truncated_listing: &mut TruncatedListing,
        last_version: Version,
        head_version: Version,
    ) {
        let mut state = self.state.lock();
        truncated_listing.start_if_committing(
            last_version,
            head_version,
            state.manifest_read_count,
        );
        state.truncation_end_version =
            state.truncation_end_version.max(truncated_listing.end_version.unwrap_or_default());
    }

    pub async fn wait_for_commit_lock(self: &Arc<Self>, committer: &Arc<LanceCommitter>) {
        let (handle, committer) = (self.clone(), committer.clone());
        let acquire_lock = async move {
            let _lock = handle.lock_request_lock.lock().await;
            let failed_attempt_count = {
                let state = handle.state.lock();
                if state.lock.as_ref().is_some_and(|lock| lock.is_active()) {
                    return Ok(());
                }
                state.failed_attempt_count
            };
            let request =
                build_lock_request(handle.table_id, failed_attempt_count, LOCK_WAIT_TIMEOUT);
            let lock =
                CommitLock::acquire(committer.clone(), request, handle.build_holder()).await?;
            handle.hold_lock(&committer, lock);
            Ok(())
        };
        if let Err(error) = run_detached(acquire_lock).await {
            tracing::debug!(table_id = %self.table_id, %error, "a Lance writer has no commit lock");
        }
    }

    pub(super) fn finish_commit(&self, outcome: CommitOutcome) {
        let mut state = self.state.lock();
        match outcome {
            CommitOutcome::LostRace => {
                state.needs_lock = true;
                state.failed_attempt_count += 1;
                return;
            }
            CommitOutcome::Committed(version) => {
                state.set_known_version(version);
                state.uncommitted_keys = HashSet::new();
            }
            CommitOutcome::Refused => {}
        }
        (state.failed_attempt_count, state.has_begun_commit) = (0, false);
        (state.has_uploaded_deletions, state.data_read_times) = (false, None);
        (state.index_base_version, state.index_upload) = (None, None);
        state.lock.take().inspect(|lock| lock.end());
    }

    fn build_holder(&self) -> Holder {
        let idle_timeout = BASE_IDLE_TIMEOUT * (1 << self.state.lock().failed_attempt_count.min(4));
        Holder { activity: self.activity.clone(), idle_timeout }
    }

    /// Stores `lock`, and marks the handle as retrying if the commit lock ends without a commit.
    fn hold_lock(self: &Arc<Self>, committer: &Arc<LanceCommitter>, lock: Arc<CommitLock>) {
        self.state.lock().lock.replace(lock.clone()).inspect(|previous| previous.end());
        self.end_retry_window(committer);
        let (handle, committer) = (self.clone(), committer.clone());
        tokio::spawn(async move {
            lock.wait_until_ended().await;
            let mut state = handle.state.lock();
            // A handle that has given up and only reads must not keep pausing the other writers.
            if state.lock.take_if(|held_lock| Arc::ptr_eq(held_lock, &lock)).is_some()
                && std::mem::take(&mut state.has_begun_commit)
            {
                state.failed_attempt_count += 1;
                let mut retries = committer.handles.retries.lock();
                let deadlines = &mut retries.entry(handle.table_id).or_default().deadlines;
                deadlines.insert(handle.id, Instant::now() + RETRY_WINDOW);
            }
        });
    }

    fn end_retry_window(&self, committer: &LanceCommitter) {
        if let Some(table) = committer.handles.retries.lock().get_mut(&self.table_id) {
            table.deadlines.remove(&self.id);
        }
    }

    fn claim_reserved_lock(self: &Arc<Self>, committer: &Arc<LanceCommitter>) {
        let reserved_lock = (committer.handles.retries.lock().get_mut(&self.table_id))
            .filter(|table| table.deadlines.contains_key(&self.id))
            .and_then(|table| table.reserved_lock.take());
        if let Some(lock) = reserved_lock.filter(|lock| lock.is_active()) {
            lock.set_holder(self.build_holder());
            self.hold_lock(committer, lock);
        }
    }
}

/// Call this before telling a client with write permission the latest version of a table.
/// Returns whether it waited for other writers, which makes an earlier read barrier out of date.
pub async fn reserve_commit_lock_for_retry(
    committer: &Arc<LanceCommitter>,
    table_id: TableId,
) -> bool {
    if !committer.handles.is_reservation_needed(table_id) {
        return false;
    }
    let committer = committer.clone();
    let reserve_lock = async move {
        let request = build_lock_request(table_id, u32::MAX, RESERVATION_WAIT_TIMEOUT);
        let activity = Arc::<Mutex<Activity>>::default();
        let holder = Holder { activity: activity.clone(), idle_timeout: CLAIM_TIMEOUT };
        let lock = CommitLock::acquire(committer.clone(), request, holder).await?;
        activity.lock().last_request_at = Instant::now();
        committer.handles.retries.lock().entry(table_id).or_default().reserved_lock = Some(lock);
        Ok(())
    };
    if let Err(error) = run_detached(reserve_lock).await {
        tracing::debug!(%table_id, %error, "no commit lock is reserved for a Lance writer's retry");
    }
    true
}

fn build_lock_request(
    table_id: TableId,
    failed_attempt_count: u32,
    wait_timeout: Duration,
) -> LockRequest {
    let max_duration = BASE_LOCK_DURATION * (1 << failed_attempt_count.min(4));
    LockRequest {
        table_id,
        lock_id: rand::random(),
        is_retry: failed_attempt_count > 0,
        wait_timeout,
        max_duration: max_duration.min(MAX_LOCK_DURATION),
    }
}
