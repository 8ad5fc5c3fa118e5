//! Keeps the HTTP connections within a count and a size, by closing those that are idle longest.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::runtime::{MemoryBudget, TrackedMemory};

/// The task and the initial buffers of a connection.
const BASE_CONNECTION_BYTES: usize = 24 << 10;

#[derive(Clone, Copy)]
pub struct ConnectionLimits {
    pub max_count: usize,
    pub max_bytes: usize,
}

pub struct ConnectionTable {
    limits: ConnectionLimits,
    state: Mutex<State>,
}

struct State {
    entries: BTreeMap<u64, Entry>,
    /// The ids of the connections with no request, by the time at which they became idle.
    idle_ids: BTreeMap<u64, u64>,
    /// Counts up, for ids and times.
    clock: u64,
    size_bytes: usize,
    memory: TrackedMemory,
}

struct Entry {
    closing: CancellationToken,
    size_bytes: usize,
    request_count: usize,
    idle_since: u64,
}

/// Dropping it frees the connection's entry.
pub struct Connection {
    table: Arc<ConnectionTable>,
    id: u64,
    /// Once it is cancelled, the socket must be closed.
    pub closing: CancellationToken,
}

/// Keeps a connection from counting as idle.
pub struct RequestGuard(Arc<Connection>);

impl State {
    fn mark_idle(&mut self, id: u64) {
        let Some(entry) = self.entries.get_mut(&id).filter(|entry| entry.request_count == 0) else {
            return;
        };
        self.clock += 1;
        entry.idle_since = self.clock;
        self.idle_ids.insert(self.clock, id);
    }

    fn remove_entry(&mut self, id: u64) {
        let Some(entry) = self.entries.remove(&id) else { return };
        entry.closing.cancel();
        self.idle_ids.remove(&entry.idle_since);
        self.size_bytes -= entry.size_bytes;
        self.memory.set_size_bytes(self.size_bytes);
    }

    fn enforce_limits(&mut self, limits: ConnectionLimits) {
        while (self.entries.len() > limits.max_count || self.size_bytes > limits.max_bytes)
            && let Some((_, id)) = self.idle_ids.pop_first()
        {
            metrics::counter!("pennon_http_evicted_connections_total").increment(1);
            self.remove_entry(id);
        }
        self.memory.set_size_bytes(self.size_bytes);
    }
}

impl ConnectionTable {
    pub fn new(limits: ConnectionLimits, memory: &Arc<MemoryBudget>) -> Arc<Self> {
        let (entries, idle_ids, clock, size_bytes) = Default::default();
        let state = State { entries, idle_ids, clock, size_bytes, memory: memory.track(0) };
        Arc::new(Self { limits, state: Mutex::new(state) })
    }

    /// The new connection is the one to be closed only if every other one has a request.
    pub fn add_connection(self: &Arc<Self>) -> Arc<Connection> {
        let (mut state, closing) = (self.state.lock(), CancellationToken::new());
        state.clock += 1;
        let (id, size_bytes) = (state.clock, BASE_CONNECTION_BYTES);
        let entry = Entry { closing: closing.clone(), size_bytes, request_count: 0, idle_since: 0 };
        state.entries.insert(id, entry);
        state.size_bytes += size_bytes;
        state.mark_idle(id);
        state.enforce_limits(self.limits);
        Arc::new(Connection { table: self.clone(), id, closing })
    }
}

impl Connection {
    pub fn start_request(self: &Arc<Self>) -> RequestGuard {
        let state = &mut *self.table.state.lock();
        if let Some(entry) = state.entries.get_mut(&self.id) {
            entry.request_count += 1;
            state.idle_ids.remove(&entry.idle_since);
        }
        RequestGuard(self.clone())
    }

    /// Whether a request's body must do without a larger buffer, which would only make it faster.
    /// Half of the table then remains for further connections.
    pub fn must_keep_buffer(&self) -> bool {
        let state = self.table.state.lock();
        state.size_bytes > self.table.limits.max_bytes / 2
            && state.entries.get(&self.id).is_some_and(|entry| entry.request_count > 0)
    }

    pub fn add_buffer_bytes(&self, size_bytes: usize) {
        let state = &mut *self.table.state.lock();
        if let Some(entry) = state.entries.get_mut(&self.id) {
            entry.size_bytes += size_bytes;
            state.size_bytes += size_bytes;
            state.enforce_limits(self.table.limits);
        }
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.table.state.lock().remove_entry(self.id);
    }
}

impl Drop for RequestGuard {
    fn drop(&mut self) {
        let mut state = self.0.table.state.lock();
        state.entries.entry(self.0.id).and_modify(|entry| entry.request_count -= 1);
        state.mark_idle(self.0.id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn create_table(max_count: usize, max_bytes: usize) -> Arc<ConnectionTable> {
        let memory = MemoryBudget::open_for_test(192 << 20).await;
        ConnectionTable::new(ConnectionLimits { max_count, max_bytes }, &memory)
    }

    fn list_closed<const N: usize>(connections: [&Arc<Connection>; N]) -> [bool; N] {
        connections.map(|connection| connection.closing.is_cancelled())
    }

    #[tokio::test]
    async fn new_connection_replaces_the_longest_idle_one_and_never_a_busy_one() {
        let table = create_table(3, usize::MAX).await;
        let [busy, reused, unused] = [(); 3].map(|()| table.add_connection());
        let _request = busy.start_request();
        drop(reused.start_request());
        let new = table.add_connection();
        assert_eq!(list_closed([&busy, &reused, &unused, &new]), [false, false, true, false]);

        let _requests = [reused.start_request(), new.start_request()];
        let refused = table.add_connection();
        assert_eq!(list_closed([&busy, &reused, &new, &refused]), [false, false, false, true]);
    }

    #[tokio::test]
    async fn growing_buffer_closes_idle_connections() {
        let table = create_table(100, 3 * BASE_CONNECTION_BYTES).await;
        let [first, second, third] = [(); 3].map(|()| table.add_connection());
        third.add_buffer_bytes(1);
        assert_eq!(list_closed([&first, &second, &third]), [true, false, false]);
    }
}
