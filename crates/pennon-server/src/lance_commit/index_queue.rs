//! The tables whose indexes need work, and the builds that indexers have claimed.
//!
//! All of it derives from the change feed and is lost with the node. That costs only the running builds.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use foldhash::HashMap;
use parking_lot::Mutex;
use pennon_core::{
    CoverageTracker, Delta, IndexSummary, Result, TableId, TableState, Version, error,
};
use pennon_lance::{is_rollback, may_have_indexes, summarize_indexes};
use pennon_proto::indexing::{BUILD_EXPIRY_S, IndexBuildId};
use tokio::time::Instant;

use crate::tables::Table;

/// A table is due this long after its first unindexed write, or after `MAX_UNINDEXED_ROW_COUNT` rows.
const MAX_WRITE_AGE: Duration = Duration::from_secs(10);
const MAX_UNINDEXED_ROW_COUNT: u64 = 512;
/// A sweep finds the tables that this node has opened, or whose primary it has become, with no commit.
const SWEEP_INTERVAL: Duration = Duration::from_secs(15);
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(300);
const MAX_ERROR_BYTES: usize = 1000;
const BUILD_EXPIRY: Duration = Duration::from_secs(BUILD_EXPIRY_S);

/// The failure count and the last message of each failing index, by its name.
pub(super) type IndexErrors = BTreeMap<String, (u32, String)>;

pub(super) fn summarize_with_errors(
    state: &TableState,
    mut errors: IndexErrors,
) -> Result<Vec<IndexSummary>> {
    let mut indexes = summarize_indexes(state)?;
    for index in &mut indexes {
        if let Some((count, message)) = errors.remove(&index.name) {
            (index.failure_count, index.error) = (count, Some(message));
        }
    }
    Ok(indexes)
}

pub struct RunningBuild {
    pub id: IndexBuildId,
    pub base: TableState,
    pub(super) progress: Mutex<BuildProgress>,
}

pub(super) struct BuildProgress {
    pub tracker: CoverageTracker,
    /// The state at the tracker's version.
    pub head: TableState,
    /// The state after the last commit of each index.
    pub committed_states: HashMap<String, TableState>,
    /// The state after the last commit of each index by the table's other build.
    pub overtaking_states: HashMap<String, TableState>,
    pub commit_count: u64,
    /// When `base` needs another reader lease.
    pub lease_due_at: Instant,
}

struct IndexFailure {
    count: u32,
    message: String,
    retry_at: Instant,
}

#[derive(Default)]
struct TableSchedule {
    /// With a build, its expiry.
    due_at: Option<Instant>,
    build: Option<Arc<RunningBuild>>,
    /// A long build of a whole index, which new rows do not wait for, and its expiry.
    rebuild: Option<(Arc<RunningBuild>, Instant)>,
    /// Since the last claim.
    written_row_count: u64,
    /// A version at which another build would achieve nothing.
    current_version: Option<Version>,
    failures: BTreeMap<String, IndexFailure>,
}

#[derive(Default)]
struct State {
    /// The last claim or renewal. It is `None` while there is no indexer, and no table is then tracked.
    requested_at: Option<Instant>,
    swept_at: Option<Instant>,
    schedules: HashMap<TableId, TableSchedule>,
    deadlines: BTreeSet<(Instant, TableId)>,
}

impl State {
    fn set_deadline(&mut self, table_id: TableId, due_at: Option<Instant>) {
        let schedule = self.schedules.entry(table_id).or_default();
        if let Some(old_due_at) = std::mem::replace(&mut schedule.due_at, due_at) {
            self.deadlines.remove(&(old_due_at, table_id));
        }
        self.deadlines.extend(due_at.map(|due_at| (due_at, table_id)));
    }

    fn advance_deadline(&mut self, table_id: TableId, due_at: Instant) {
        let schedule = self.schedules.entry(table_id).or_default();
        if schedule.build.is_none() && schedule.due_at.is_none_or(|old_due_at| due_at < old_due_at)
        {
            self.set_deadline(table_id, Some(due_at));
        }
    }

    /// Omits the builds that have expired.
    fn iter_builds(&self, table_id: TableId) -> impl Iterator<Item = &Arc<RunningBuild>> {
        self.schedules.get(&table_id).into_iter().flat_map(|schedule| {
            let build = schedule.build.iter().filter(|_| schedule.due_at > Some(Instant::now()));
            build.chain(schedule.find_rebuild())
        })
    }

    fn get_build(&self, id: IndexBuildId) -> Result<Arc<RunningBuild>> {
        let build = self.iter_builds(id.table_id).find(|build| build.id == id).cloned();
        build.ok_or_else(|| error!(NotFound, "the index build of table {} has ended", id.table_id))
    }
}

#[derive(Default)]
pub struct IndexQueue(Mutex<State>);

impl IndexQueue {
    /// Call this on the change feed's thread, after `delta` has become the head of `table`.
    pub fn record_commit(&self, table: &Table, delta: &Delta) {
        let (mut state, table_id, now) = (self.0.lock(), delta.table_id, Instant::now());
        let Some(requested_at) = state.requested_at else { return };
        if now > requested_at + 2 * SWEEP_INTERVAL {
            *state = State::default();
            return;
        }
        let (head, has_definition) = (table.get_head(), delta.change.definition.is_some());
        for build in state.iter_builds(table_id) {
            let mut progress = build.progress.lock();
            // A segment would keep the undone values under live row ids, and Lance 14 would match them.
            // A tracker that misses a delta refuses the build's commit.
            if !is_rollback(delta) {
                progress.tracker.apply_delta(delta);
            }
            progress.head = head.clone();
        }
        if head.indices.is_empty() && !(has_definition && may_have_indexes(&head)) {
            return;
        }
        let schedule = state.schedules.entry(table_id).or_default();
        if !delta.is_relocation() {
            let fragments = delta.change.added_fragments.iter();
            schedule.written_row_count +=
                fragments.map(|it| u64::from(it.fragment.physical_row_count)).sum::<u64>();
        }
        if has_definition {
            // It may be a new request, which waits neither for rows nor for an earlier failure.
            schedule.written_row_count += MAX_UNINDEXED_ROW_COUNT;
            schedule.failures.values_mut().for_each(|failure| failure.retry_at = now);
        }
        let due_at = schedule.compute_deadline(now);
        state.advance_deadline(table_id, due_at);
    }

    /// Whether the caller must call [`Self::sweep_tables`].
    pub(super) fn start_sweep(&self) -> bool {
        let (mut state, now) = (self.0.lock(), Instant::now());
        state.requested_at = Some(now);
        let is_due = state.swept_at.is_none_or(|swept_at| now >= swept_at + SWEEP_INTERVAL);
        state.swept_at = state.swept_at.filter(|_| !is_due).or(Some(now));
        is_due
    }

    /// `versions` has the head of each indexed table whose primary this node is.
    pub(super) fn sweep_tables(&self, versions: &HashMap<TableId, Version>) {
        let (mut state, now) = (self.0.lock(), Instant::now());
        state.schedules.retain(|id, it| versions.contains_key(id) || it.due_at.is_some());
        for (&table_id, &version) in versions {
            let schedule = state.schedules.entry(table_id).or_default();
            if schedule.due_at.is_none() && schedule.current_version != Some(version) {
                state.advance_deadline(table_id, now);
            }
        }
    }

    /// Removes the table that has been due for longest, and its expired build.
    pub(super) fn pop_table(&self) -> Option<TableId> {
        let mut state = self.0.lock();
        let &(_, table_id) = state.deadlines.first().filter(|it| it.0 <= Instant::now())?;
        state.set_deadline(table_id, None);
        state.schedules.get_mut(&table_id)?.build = None;
        Some(table_id)
    }

    /// As [`summarize_indexes`], with the failures that this node knows.
    pub fn list_indexes(&self, state: &TableState) -> Result<Vec<IndexSummary>> {
        summarize_with_errors(state, self.list_errors(state.table_id))
    }

    pub(super) fn list_errors(&self, table_id: TableId) -> IndexErrors {
        let state = self.0.lock();
        let failures = state.schedules.get(&table_id).into_iter().flat_map(|it| &it.failures);
        failures.map(|(name, it)| (name.clone(), (it.count, it.message.clone()))).collect()
    }

    /// If no index of `head` needs a build, later sweeps skip that version.
    pub(super) fn check_needs_build(&self, head: &TableState) -> Result<bool> {
        let needs_build = summarize_indexes(head)?.iter().any(IndexSummary::needs_build);
        let mut state = self.0.lock();
        let schedule = state.schedules.entry(head.table_id).or_default();
        if !needs_build {
            schedule.current_version = Some(head.version);
            schedule.failures.clear();
        }
        Ok(schedule.current_version != Some(head.version))
    }

    /// Starts a build of the head of `table`, if an index needs one. Returns those indexes too.
    pub(super) fn start_build(
        &self,
        table: &Table,
        handle_id: u64,
    ) -> Result<Option<(Version, Vec<IndexSummary>)>> {
        let (mut state, table_id, now) = (self.0.lock(), table.get_id(), Instant::now());
        // Under the lock, so that the tracker gets every later delta.
        let base = table.get_head();
        let schedule = state.schedules.entry(table_id).or_default();
        if schedule.build.is_some() {
            return Ok(None);
        }
        let progress = Mutex::new(BuildProgress {
            tracker: CoverageTracker::new(&base),
            head: base.clone(),
            committed_states: HashMap::default(),
            overtaking_states: HashMap::default(),
            commit_count: 0,
            lease_due_at: now + BUILD_EXPIRY,
        });
        let id = IndexBuildId { table_id, handle_id };
        schedule.build = Some(Arc::new(RunningBuild { id, base: base.clone(), progress }));
        schedule.written_row_count = 0;
        state.set_deadline(table_id, Some(now + BUILD_EXPIRY));
        drop(state);

        let mut indexes = self.list_indexes(&base)?;
        let has_rebuild = self.has_rebuild(table_id);
        indexes.retain(|index| index.needs_build() && !(has_rebuild && index.request.is_some()));
        if let Some(TableSchedule { failures, .. }) = self.0.lock().schedules.get_mut(&table_id) {
            failures.retain(|name, _| indexes.iter().any(|index| index.name == *name));
            indexes.retain(|index| failures.get(&index.name).is_none_or(|it| it.retry_at <= now));
        }
        if indexes.is_empty() {
            return self.finish_build(id, &BTreeMap::new()).map(|()| None);
        }
        Ok(Some((base.version, indexes)))
    }

    /// At most two: one of them is then a rebuild.
    pub fn list_builds(&self, table_id: TableId) -> Vec<Arc<RunningBuild>> {
        self.0.lock().iter_builds(table_id).cloned().collect()
    }

    pub(super) fn is_rebuild(&self, id: IndexBuildId) -> bool {
        let state = self.0.lock();
        state
            .schedules
            .get(&id.table_id)
            .and_then(|it| it.find_rebuild())
            .is_some_and(|it| it.id == id)
    }

    /// Their commits are then refused, and their indexers stop them.
    pub fn cancel_builds(&self, table_id: TableId) {
        let mut state = self.0.lock();
        if let Some(schedule) = state.schedules.get_mut(&table_id)
            && (schedule.build.take().is_some() | schedule.rebuild.take().is_some())
        {
            state.set_deadline(table_id, Some(Instant::now()));
        }
    }

    /// Whether an indexer has asked this node for work within `max_age`.
    pub fn has_indexer(&self, max_age: Duration) -> bool {
        self.0.lock().requested_at.is_some_and(|requested_at| requested_at.elapsed() < max_age)
    }

    pub fn has_rebuild(&self, table_id: TableId) -> bool {
        self.0.lock().schedules.get(&table_id).is_some_and(|it| it.find_rebuild().is_some())
    }

    pub(super) fn renew_build(
        &self,
        id: IndexBuildId,
        is_rebuild: bool,
    ) -> Result<Arc<RunningBuild>> {
        let (mut state, now) = (self.0.lock(), Instant::now());
        let build = state.get_build(id)?;
        state.requested_at = Some(now);
        let schedule = state.schedules.entry(id.table_id).or_default();
        match schedule.find_rebuild().map(|rebuild| rebuild.id) {
            Some(rebuild_id) if rebuild_id == id => {
                schedule.rebuild = Some((build.clone(), now + BUILD_EXPIRY));
            }
            None if is_rebuild => {
                (schedule.build, schedule.rebuild) =
                    (None, Some((build.clone(), now + BUILD_EXPIRY)));
                state.set_deadline(id.table_id, Some(now));
            }
            _ => state.set_deadline(id.table_id, Some(now + BUILD_EXPIRY)),
        }
        Ok(build)
    }

    pub(super) fn finish_build(
        &self,
        id: IndexBuildId,
        errors: &BTreeMap<String, String>,
    ) -> Result<()> {
        let (mut state, now) = (self.0.lock(), Instant::now());
        let build = state.get_build(id)?;
        let progress = build.progress.lock();
        let schedule = state.schedules.entry(id.table_id).or_default();
        schedule.build.take_if(|build| build.id == id);
        schedule.rebuild.take_if(|(build, expires_at)| build.id == id || *expires_at <= now);
        let is_last_build = schedule.build.is_none() && schedule.rebuild.is_none();
        let failures = &mut schedule.failures;
        failures.retain(|name, _| {
            errors.contains_key(name) || !progress.committed_states.contains_key(name)
        });
        for (name, message) in
            errors.iter().filter(|it| !progress.overtaking_states.contains_key(it.0))
        {
            let count = failures.get(name).map_or(1, |failure| failure.count.saturating_add(1));
            let message = message[..message.floor_char_boundary(MAX_ERROR_BYTES)].to_owned();
            let retry_at = now + MAX_RETRY_DELAY.min(Duration::from_secs(1 << count.min(16)));
            failures.insert(name.clone(), IndexFailure { count, message, retry_at });
        }
        let retry_at =
            failures.values().map(|failure| failure.retry_at.max(now + MIN_RETRY_DELAY)).min();
        // Lance builds no index on too few rows, so unindexed rows alone must not repeat a build.
        let is_unchanged = progress.head.version.0 == build.base.version.0 + progress.commit_count;
        schedule.current_version =
            (is_unchanged && is_last_build && retry_at.is_none()).then_some(progress.head.version);
        let due_at = (!is_unchanged).then(|| schedule.compute_deadline(now));
        if schedule.build.is_none() {
            state.set_deadline(id.table_id, due_at.into_iter().chain(retry_at).min());
        }
        Ok(())
    }
}

impl TableSchedule {
    fn find_rebuild(&self) -> Option<&Arc<RunningBuild>> {
        self.rebuild.as_ref().filter(|it| it.1 > Instant::now()).map(|(build, _)| build)
    }

    fn compute_deadline(&self, now: Instant) -> Instant {
        match self.written_row_count {
            MAX_UNINDEXED_ROW_COUNT.. => now,
            _ => now + MAX_WRITE_AGE,
        }
    }
}

impl RunningBuild {
    /// The fragments that compaction must merge only with each other.
    pub fn create_hold_predicate(&self) -> impl Fn(u32) -> bool + use<> {
        let held_ids = self.progress.lock().tracker.get_held_fragment_ids().clone();
        move |fragment_id| held_ids.contains(fragment_id)
    }
}
