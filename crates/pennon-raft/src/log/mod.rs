//! The Raft log: every unpurged entry in memory, over a write-ahead log of segment files.
//!
//! A change is visible at once and is written in order by one task, which syncs all that arrived
//! during its previous sync together. Only saving a vote waits for the disk, so a slow disk never
//! stops heartbeats. After one failed write or sync, nothing is ever reported as durable again.

mod erasure;
mod segments;
mod state;

use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::Duration;

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::type_config::TypeConfigExt;
use openraft::{EntryPayload, LogIdOptionExt, RaftLogReader};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, mpsc};
use tokio::task::JoinSet;
use tokio::time::Instant;

use self::erasure::LogErasure;
pub use self::segments::RecoveryOptions;
use self::segments::SegmentWriter;
use self::state::Checkpoint;
pub use self::state::{LogState, Record};
use crate::FileSystem;
use crate::election_delay::ElectionDelay;
use crate::file_system::run_io;
use crate::types::{Entry, LogId, StoredMembership, Types, Vote};

const MAX_WRITES_PER_SYNC: usize = 1024;

struct Write {
    records: Vec<Record>,
    /// `None` for records that need no sync of their own, and are written with the next change.
    callback: Option<IOFlushed<Types>>,
}

#[derive(Clone, Copy, Default)]
pub struct SyncTiming {
    pub last_duration: Duration,
    /// Set while a sync is in progress.
    started_at: Option<Instant>,
}

impl SyncTiming {
    /// The duration of the last sync, or of the current one if that is longer.
    pub fn estimate_latency(&self) -> Duration {
        self.started_at.map_or(Duration::ZERO, |time| time.elapsed()).max(self.last_duration)
    }
}

#[derive(Clone)]
pub struct Log {
    state: Arc<Mutex<LogState>>,
    appended: Arc<Notify>,
    /// Its entries are also in `state`, so it is bounded by the log's size.
    writes: mpsc::UnboundedSender<Write>,
    sync_timing: Arc<Mutex<SyncTiming>>,
    pub election_delay: ElectionDelay,
    pub erasure: Arc<LogErasure>,
}

impl Log {
    /// Also returns the task that writes, which ends with the first I/O error.
    pub async fn open(
        file_system: Arc<dyn FileSystem>,
        options: RecoveryOptions,
    ) -> io::Result<(Self, impl Future<Output = io::Result<()>>)> {
        let recover =
            move |file_system: &dyn FileSystem| segments::recover_log(file_system, &options);
        let (state, writer) = run_io(&file_system, recover).await?;
        let (writes, receiver) = mpsc::unbounded_channel();
        let sync_timing = Arc::<Mutex<SyncTiming>>::default();
        let log = Self {
            state: Arc::new(Mutex::new(state)),
            appended: Arc::default(),
            writes,
            sync_timing: sync_timing.clone(),
            election_delay: ElectionDelay::default(),
            erasure: Arc::default(),
        };
        let erasure = log.erasure.clone();
        Ok((log, run_writer(file_system, writer, receiver, sync_timing, erasure)))
    }

    pub fn lock_state(&self) -> MutexGuard<'_, LogState> {
        self.state.lock()
    }

    pub fn get_sync_timing(&self) -> SyncTiming {
        *self.sync_timing.lock()
    }

    /// The newest membership among the entries from `first_index` on.
    pub fn find_membership(&self, first_index: u64) -> Option<StoredMembership> {
        self.lock_state().iter_entries(first_index..).rev().find_map(|entry| match &entry.payload {
            EntryPayload::Membership(membership) => {
                Some(StoredMembership::new(Some(entry.log_id), membership.clone()))
            }
            _ => None,
        })
    }

    pub async fn wait_until_contains(&self, log_id: Option<LogId>) {
        loop {
            let appended = self.appended.notified();
            if self.lock_state().contains(log_id) {
                return;
            }
            appended.await;
        }
    }

    pub fn get_cluster_id(&self) -> Option<u64> {
        self.lock_state().checkpoint.cluster_id
    }

    pub fn set_cluster_id(&self, cluster_id: Option<u64>) -> io::Result<()> {
        self.submit(Some(IOFlushed::noop()), |checkpoint| {
            vec![Record::Checkpoint(Checkpoint { cluster_id, ..checkpoint })]
        })
    }

    /// Returns once every earlier change is durable.
    pub async fn flush(&self) -> io::Result<()> {
        let (sender, receiver) = Types::oneshot();
        self.submit(Some(IOFlushed::signal(sender)), |_| Vec::new())?;
        receiver.await.map_err(|_| create_stopped_error())?
    }

    /// Queues the records under the lock, so that the disk gets them in the order of memory.
    fn submit(
        &self,
        callback: Option<IOFlushed<Types>>,
        build_records: impl FnOnce(Checkpoint) -> Vec<Record>,
    ) -> io::Result<()> {
        let mut state = self.lock_state();
        let records = build_records(state.checkpoint);
        records.iter().for_each(|record| state.apply_record(record.clone()));
        self.writes.send(Write { records, callback }).map_err(|_| create_stopped_error())
    }
}

fn create_stopped_error() -> io::Error {
    io::Error::other("the log writer has stopped")
}

async fn run_writer(
    file_system: Arc<dyn FileSystem>,
    mut writer: SegmentWriter,
    mut receiver: mpsc::UnboundedReceiver<Write>,
    sync_timing: Arc<Mutex<SyncTiming>>,
    erasure: Arc<LogErasure>,
) -> io::Result<()> {
    let sync_seconds = metrics::histogram!("pennon_raft_log_sync_seconds");
    let (mut writes, mut removals) = (Vec::new(), JoinSet::new());
    let mut has_failed_removal = false;
    while receiver.recv_many(&mut writes, MAX_WRITES_PER_SYNC).await > 0 {
        if writes.iter().all(|write| write.callback.is_none()) {
            continue;
        }
        let started_at = Instant::now();
        sync_timing.lock().started_at = Some(started_at);
        let obsolete_names;
        let end_index = erasure.requested_end_index.load(Relaxed);
        (writer, writes, obsolete_names) = run_io(&file_system, move |file_system| {
            let records = writes.iter().flat_map(|write| &write.records);
            let obsolete_names = writer.write_records(file_system, records, end_index)?;
            Ok((writer, writes, obsolete_names))
        })
        .await?;
        sync_seconds.record(started_at.elapsed());
        *sync_timing.lock() = SyncTiming { last_duration: started_at.elapsed(), started_at: None };
        let callbacks = writes.drain(..).filter_map(|write| write.callback);
        callbacks.for_each(|callback| callback.io_completed(Ok(())));
        while let Some(is_removed) = removals.try_join_next() {
            has_failed_removal |= !is_removed.unwrap_or(false);
        }
        if !obsolete_names.is_empty() {
            removals.spawn(remove_files(file_system.clone(), obsolete_names));
        }
        if erasure.erased_end_index.load(Relaxed) < end_index {
            match writer.find_segment_end(end_index) {
                Some(index) => erasure.segment_end_index.store(index, Relaxed),
                // Only a restart removes a segment whose removal has failed.
                None if !removals.is_empty() || has_failed_removal => {}
                None => erasure.erased_end_index.store(end_index, Relaxed),
            }
        }
    }
    removals.join_all().await;
    Ok(())
}

/// Returns whether it has succeeded.
async fn remove_files(file_system: Arc<dyn FileSystem>, names: Vec<String>) -> bool {
    let remove = move |file_system: &dyn FileSystem| {
        names.iter().try_for_each(|name| file_system.remove_file(name))
    };
    let result = run_io(&file_system, remove).await;
    result
        .inspect_err(|error| tracing::warn!(%error, "cannot remove an obsolete log segment"))
        .is_ok()
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        Ok(self.lock_state().iter_entries(range).cloned().collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        Ok(self.lock_state().read_batch(start..end))
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.lock_state().checkpoint.vote)
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<openraft::LogState<Types>> {
        let state = self.lock_state();
        let last_purged_log_id = state.checkpoint.last_purged;
        Ok(openraft::LogState { last_purged_log_id, last_log_id: state.get_last_log_id() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let saved_vote = self.lock_state().checkpoint.vote;
        self.submit(None, |checkpoint| {
            vec![Record::Checkpoint(Checkpoint { vote: Some(*vote), ..checkpoint })]
        })?;
        // Leader ids are totally ordered, so the durable vote refuses the same other leaders.
        if vote.committed && saved_vote == Some(Vote { committed: false, ..*vote }) {
            return Ok(());
        }
        let started_at = Instant::now();
        self.flush().await.inspect(|()| self.election_delay.record_step(started_at))
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        self.submit(Some(callback), |_| entries.into_iter().map(Record::Entry).collect())?;
        self.appended.notify_waiters();
        Ok(())
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        self.submit(Some(IOFlushed::noop()), |_| vec![Record::Truncate(last_log_id.next_index())])
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        self.submit(Some(IOFlushed::noop()), |checkpoint| {
            vec![Record::Checkpoint(Checkpoint { last_purged: Some(log_id), ..checkpoint })]
        })
    }
}
