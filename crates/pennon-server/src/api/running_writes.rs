//! The writes that a `CANCEL_WRITE` request can cancel.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use pennon_core::TransactionId;

use crate::write::Caller;

/// The number tells apart the requests that share an id.
type WriteKey = (TransactionId, u64);

#[derive(Default)]
pub struct RunningWrites(Mutex<BTreeMap<WriteKey, Caller>>);

/// Dropping it records that the write's caller has disconnected.
pub struct RunningWrite<'a> {
    writes: &'a RunningWrites,
    key: WriteKey,
}

impl RunningWrites {
    /// Call it before the first await of a request, because the next request may cancel it.
    pub fn register_write(&self, id: TransactionId, caller: Caller) -> (RunningWrite<'_>, Caller) {
        let mut callers = self.0.lock();
        let last_key = callers.range((id, 0)..=(id, u64::MAX)).next_back().map(|(key, _)| key);
        let key = (id, last_key.map_or(0, |key| key.1 + 1));
        callers.insert(key, caller.clone());
        (RunningWrite { writes: self, key }, caller)
    }

    pub fn list_callers(&self, id: TransactionId) -> Vec<Caller> {
        self.0.lock().range((id, 0)..=(id, u64::MAX)).map(|(_, caller)| caller.clone()).collect()
    }
}

impl Drop for RunningWrite<'_> {
    fn drop(&mut self) {
        self.writes.0.lock().remove(&self.key).inspect(Caller::record_disconnection);
    }
}
