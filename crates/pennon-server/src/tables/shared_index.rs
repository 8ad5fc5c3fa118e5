//! A row index, shared by the fetches and the tasks that advance it.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use pennon_core::{Result, TableId, Version};
use pennon_index::{IndexGap, LocatedRows, PagedRuns, RowIndex};
use pennon_proto::service::RowSelector;

use super::{history_budget::MemoryUsage, key_directories::DirectoryList};
use crate::pages::{RowSource, SchemaSlot};

/// How long a thread spins on the index's lock before it does other work instead.
const MAX_SPIN_DURATION: Duration = Duration::from_micros(40);
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(1);
/// After this many attempts, a writer keeps new readers out while it waits, for `WRITE_TIMEOUT`.
const MAX_SPINNING_WRITE_COUNT: usize = 4;
const WRITE_TIMEOUT: Duration = Duration::from_micros(100);

/// Locates rows without waiting.
#[inline]
pub fn locate_rows(
    index: &RowIndex,
    rows: &RowSelector,
    version: Version,
) -> Result<LocatedRows, IndexGap> {
    match rows {
        RowSelector::RowIds(row_ids) => index.locate_row_ids(row_ids, version),
        RowSelector::Keys(keys) => index.locate_keys(keys, version),
    }
}

/// A [`RowIndex`] behind a lock that never blocks a thread for long, so that a bulk change to one
/// table does not delay the fetches of others.
pub struct SharedRowIndex {
    index: RwLock<RowIndex>,
    /// An error if Pennon cannot serve rows of this schema.
    pub schemas: Result<Arc<SchemaSlot>>,
    /// The runs that the last lookup probed, and the directories that it arranged them by.
    paged_runs: Mutex<Option<(DirectoryList, Arc<PagedRuns>)>>,
    /// Held by the task that follows the pending compactions.
    pub compaction_lock: tokio::sync::Mutex<()>,
    /// Maintained once the index is no longer the head's.
    pub(super) last_used_at: Mutex<Instant>,
}

impl SharedRowIndex {
    pub fn new(index: RowIndex, schemas: Result<Arc<SchemaSlot>>) -> Arc<Self> {
        Arc::new(Self {
            index: RwLock::new(index),
            schemas,
            paged_runs: Mutex::default(),
            compaction_lock: Default::default(),
            last_used_at: Mutex::new(Instant::now()),
        })
    }

    pub fn get_row_source(&self, table_id: TableId) -> Result<RowSource> {
        Ok(RowSource {
            table_id,
            schemas: self.schemas.as_ref().map_err(Clone::clone)?.get_schemas().clone(),
        })
    }

    pub(super) fn get_paged_runs(&self, directories: &DirectoryList) -> Option<Arc<PagedRuns>> {
        let entry = self.paged_runs.lock();
        entry
            .as_ref()
            .filter(|entry| Arc::ptr_eq(&entry.0, directories))
            .map(|entry| entry.1.clone())
    }

    pub(super) fn set_paged_runs(&self, directories: DirectoryList, runs: Arc<PagedRuns>) {
        // The previous value is freed outside the lock.
        let _previous_entry = self.paged_runs.lock().replace((directories, runs));
    }

    /// Also frees the runs of an outdated revision.
    pub(super) async fn measure_memory(&self) -> MemoryUsage {
        let measure_index = |index: &RowIndex| {
            let history_bytes = index.get_locator().get_history_bytes();
            (index.get_size_bytes(), history_bytes, index.get_paging_revision())
        };
        let (index_bytes, history_bytes, revision) = self.read(measure_index).await;
        let mut entry = self.paged_runs.lock();
        entry.take_if(|entry| entry.1.get_revision() < revision);
        let run_bytes = entry.as_ref().map_or(0, |entry| entry.1.get_size_bytes());
        MemoryUsage {
            total_bytes: size_of::<Self>() + index_bytes + run_bytes,
            history_bytes,
            fragment_bytes: 0,
        }
    }

    #[inline]
    pub fn try_read(&self) -> Option<RwLockReadGuard<'_, RowIndex>> {
        spin_until_locked(|| self.index.try_read())
    }

    pub fn try_write<T>(&self, write: impl FnOnce(&mut RowIndex) -> T) -> Option<T> {
        spin_until_locked(|| self.index.try_write()).map(|mut index| write(&mut index))
    }

    pub async fn read<T>(&self, read: impl FnOnce(&RowIndex) -> T) -> T {
        if let Some(index) = self.try_read() {
            return read(&index);
        }
        loop {
            tokio::time::sleep(LOCK_RETRY_DELAY).await;
            if let Some(index) = self.index.try_read() {
                return read(&index);
            }
        }
    }

    pub async fn write<T>(&self, write: impl FnOnce(&mut RowIndex) -> T) -> T {
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            if let Some(mut index) = match attempt_count {
                ..=MAX_SPINNING_WRITE_COUNT => spin_until_locked(|| self.index.try_write()),
                _ => self.index.try_write_for(WRITE_TIMEOUT),
            } {
                return write(&mut index);
            }
            tokio::time::sleep(LOCK_RETRY_DELAY).await;
        }
    }
}

/// The lock's own timed wait yields the CPU. On a busy machine a writer then keeps all readers out
/// for another thread's time slice. See journal/fetch-threads.md.
#[inline]
fn spin_until_locked<G>(try_lock: impl Fn() -> Option<G>) -> Option<G> {
    try_lock().or_else(|| {
        let deadline = Instant::now() + MAX_SPIN_DURATION;
        let attempts = std::iter::repeat_with(std::hint::spin_loop);
        attempts.take_while(|()| Instant::now() < deadline).find_map(|()| try_lock())
    })
}
