//! The checked commits that wait on this node for their `version/create`.

use std::{collections::HashMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use pennon_core::{ClusterMetadata, Intent, LeaseId, NameEpoch, Result, TableId, ensure};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use super::{
    handle::{CommitOutcome, Handle, RequestGuard},
    table_source::UPLOAD_CONFIRMATION_LIFETIME_MS,
};
use crate::runtime::{MemoryBudget, MemoryClass, Reservation};

pub(super) const STAGED_COMMIT_LIFETIME: Duration = Duration::from_secs(120);
/// Cleanup refuses commits of an object for longer than this after it has deleted it, so a commit must be
/// sent within this time of the store's confirmation of its files.
pub const MAX_FILE_CHECK_AGE: Duration = Duration::from_secs(300);
/// Commits that their clients have abandoned hold at most this share of the memory of requests.
const MEMORY_DIVISOR: usize = 16;
/// A commit that has not started after this long is evicted if another needs its memory.
const MIN_EVICTION_AGE: Duration = Duration::from_secs(4);
const EVICTION_TIMEOUT: Duration = Duration::from_secs(10);
const EVICTION_INTERVAL: Duration = Duration::from_millis(50);
const ENTRY_BYTES: usize = 1024;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct PreparedCommit {
    pub intent: Intent,
    /// Retains the version that the commit rolls back to. The committer releases it.
    pub lease_id: Option<LeaseId>,
    /// See [`pennon_lance::TranslatedCommit::needs_reload`].
    pub needs_reload: bool,
}

/// The time and the table's name epoch at which the check of a commit began.
#[derive(Clone, Copy)]
pub(super) struct CheckStart {
    pub checked_at: Instant,
    pub table_id: TableId,
    pub name_epoch: NameEpoch,
}

impl CheckStart {
    /// The check may have read the cached contents of a deleted file, and two epochs later the catalog
    /// no longer refuses that file's name. A deletion file has no id from which it could tell the epoch.
    fn check_name_epoch(&self, metadata: &ClusterMetadata) -> Result<()> {
        let number = self.name_epoch.number;
        let valid_numbers = [number, NameEpoch::compute_next_number(self.table_id, number)];
        let epoch = metadata.name_epochs.get(&self.table_id);
        ensure!(
            epoch.is_none_or(|epoch| valid_numbers.contains(&epoch.number)),
            Expired,
            "cleanup has deleted too many files of table {} since the manifest was staged to verify that its file names are unused; repeat the commit",
            self.table_id
        );
        Ok(())
    }
}

struct StagedCommit {
    /// An error is a lost race.
    commit: Result<PreparedCommit>,
    handle: Arc<Handle>,
    check_start: CheckStart,
    staged_at: Instant,
    expires_at: Instant,
    /// Present once the commit has started, so that the commit lock outlasts it.
    request_guard: Option<RequestGuard>,
    reservation: Reservation,
    _expiry_task: AbortOnDropHandle<()>,
}

#[derive(Default)]
pub(super) struct StagedCommits(Arc<Mutex<HashMap<String, StagedCommit>>>);

impl StagedCommits {
    pub async fn insert(
        &self,
        memory: &Arc<MemoryBudget>,
        key: String,
        commit: Result<PreparedCommit>,
        handle: Arc<Handle>,
        check_start: CheckStart,
    ) -> Result<()> {
        let max_bytes = memory.get_max_bytes(MemoryClass::Request) / MEMORY_DIVISOR;
        let deadline = Instant::now() + EVICTION_TIMEOUT;
        while !self.evict_abandoned_commits(max_bytes) {
            ensure!(
                Instant::now() < deadline,
                Overloaded,
                "the node already holds over {max_bytes} bytes of staged commits"
            );
            sleep(EVICTION_INTERVAL).await;
        }
        // The commit is held decoded, and copied when it is sent.
        let encoded_bytes = postcard::experimental::serialized_size(&commit).unwrap_or_default();
        let reservation =
            memory.reserve(MemoryClass::Request, ENTRY_BYTES + 4 * encoded_bytes).await?;
        let check_lifetime =
            MAX_FILE_CHECK_AGE - Duration::from_millis(UPLOAD_CONFIRMATION_LIFETIME_MS);
        let expires_at =
            (Instant::now() + STAGED_COMMIT_LIFETIME).min(check_start.checked_at + check_lifetime);
        let (commits, expiring_key) = (Arc::downgrade(&self.0), key.clone());
        // The task cannot remove the entry before it exists.
        let mut entries = self.0.lock();
        let _expiry_task = AbortOnDropHandle::new(tokio::spawn(async move {
            sleep_until(expires_at).await;
            drop(commits.upgrade().map(|commits| commits.lock().remove(&expiring_key)));
        }));
        let request_guard = None;
        let staged = StagedCommit {
            commit,
            handle,
            check_start,
            staged_at: Instant::now(),
            expires_at,
            request_guard,
            reservation,
            _expiry_task,
        };
        entries.insert(key, staged);
        Ok(())
    }

    /// Evicts the largest first. Returns whether the remaining commits take at most `max_bytes`.
    fn evict_abandoned_commits(&self, max_bytes: usize) -> bool {
        let mut commits = self.0.lock();
        while commits.values().map(|it| it.reservation.get_size_bytes()).sum::<usize>() > max_bytes
        {
            let abandoned_commits = commits.iter().filter(|(_, staged)| {
                staged.request_guard.is_none() && staged.staged_at.elapsed() >= MIN_EVICTION_AGE
            });
            let largest = abandoned_commits.max_by_key(|(_, it)| it.reservation.get_size_bytes());
            let Some(key) = largest.map(|(key, _)| key.clone()) else { return false };
            commits.remove(&key);
        }
        true
    }

    pub fn start_commit(
        &self,
        key: &str,
        metadata: &ClusterMetadata,
    ) -> Result<Option<PreparedCommit>> {
        let mut commits = self.0.lock();
        // After a pause of the process, a request may run before the expiry task.
        let staged = commits.get_mut(key).filter(|staged| staged.expires_at > Instant::now());
        let Some(staged) = staged else { return Ok(None) };
        staged.request_guard = Some(staged.handle.track_activity());
        let commit = staged.commit.clone()?;
        staged.check_start.check_name_epoch(metadata)?;
        Ok(Some(commit))
    }

    pub fn finish_commit(&self, key: &str, outcome: CommitOutcome) {
        let staged = self.0.lock().remove(key);
        staged.inspect(|staged| staged.handle.finish_commit(outcome));
    }
}

#[cfg(test)]
mod tests {
    use pennon_core::{TableId, TableState, TransactionId};

    use super::*;
    use crate::lance_commit::handle::HandleRegistry;

    async fn stage_commit(checked_at: Instant) -> StagedCommits {
        let (commits, handle) = (StagedCommits::default(), HandleRegistry::default());
        let parent = TableState::new_uncommitted(TableId(1));
        let intent = pennon_lance::build_empty_commit(&parent, TransactionId::new(1, 1));
        let (commit, memory) = (
            PreparedCommit { intent, lease_id: None, needs_reload: false },
            MemoryBudget::open_for_test(192 << 20).await,
        );
        let handle = handle.get_handle(1, TableId(1));
        let start = CheckStart { checked_at, table_id: TableId(1), name_epoch: Default::default() };
        commits.insert(&memory, "key".into(), Ok(commit), handle, start).await.unwrap();
        commits
    }

    #[tokio::test(start_paused = true)]
    async fn staged_commit_expires_on_a_node_that_stages_nothing_else() {
        let commits = stage_commit(Instant::now()).await;
        sleep(STAGED_COMMIT_LIFETIME / 2).await;
        assert!(commits.start_commit("key", &Default::default()).unwrap().is_some());
        sleep(STAGED_COMMIT_LIFETIME).await;
        assert!(commits.0.lock().is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn commit_whose_files_were_checked_too_long_ago_never_starts() {
        let checked_at = Instant::now();
        sleep(MAX_FILE_CHECK_AGE).await;
        assert!(
            stage_commit(checked_at)
                .await
                .start_commit("key", &Default::default())
                .unwrap()
                .is_none()
        );
    }
}
