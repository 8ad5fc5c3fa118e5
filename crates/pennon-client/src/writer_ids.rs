//! The writer ids of the tasks that write to one table through one client.
//!
//! A node gives the position of a rejected write to the next write with its writer id. If tasks
//! shared one id, the winner's next write would take a loser's position, again and again. So a task
//! gets an id of its own once it commits beside other writes. Until then it has the client's, since
//! a retry may run in another task than its first attempt.

use std::{collections::HashMap, hash::BuildHasher};

use parking_lot::Mutex;

use crate::client::generate_id;

/// Tasks end without notice, so all return to the client's id at this count.
const MAX_TASK_COUNT: usize = 4096;

tokio::task_local! {
    static TASK_KEY: u64;
}

/// Runs `future` for the thread or task of another runtime, such as Python's, that `key` identifies.
pub fn run_as_task<F: Future>(key: u64, future: F) -> impl Future<Output = F::Output> {
    TASK_KEY.scope(key, future)
}

#[derive(Default)]
pub(crate) struct WriterIds(Mutex<State>);

#[derive(Default)]
struct State {
    pending_write_count: usize,
    /// By the hash of the task.
    task_writer_ids: HashMap<u64, u64>,
}

/// One pending write.
pub(crate) struct WriterIdGuard<'a> {
    ids: &'a WriterIds,
    task_hash: u64,
    pub writer_id: u64,
}

impl WriterIds {
    pub fn start_write(&self, client_writer_id: u64) -> WriterIdGuard<'_> {
        let task = TASK_KEY
            .try_with(|key| *key)
            .map_err(|_| tokio::task::try_id().ok_or_else(|| std::thread::current().id()));
        let mut state = self.0.lock();
        state.pending_write_count += 1;
        let task_hash = state.task_writer_ids.hasher().hash_one(task);
        let writer_id = state.task_writer_ids.get(&task_hash).copied().unwrap_or(client_writer_id);
        WriterIdGuard { ids: self, task_hash, writer_id }
    }
}

impl WriterIdGuard<'_> {
    pub fn record_commit(&self) {
        let mut state = self.ids.0.lock();
        if state.pending_write_count == 1 || state.task_writer_ids.len() >= MAX_TASK_COUNT {
            state.task_writer_ids.clear();
            state.task_writer_ids.shrink_to_fit();
        } else {
            state.task_writer_ids.entry(self.task_hash).or_insert_with(generate_id);
        }
    }
}

impl Drop for WriterIdGuard<'_> {
    fn drop(&mut self) {
        self.ids.0.lock().pending_write_count -= 1;
    }
}
