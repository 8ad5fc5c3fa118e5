//! The transaction ids under which a call of this client may have committed.
//!
//! The catalog cannot compare a repeat with a request that never reached it, so the client does.

use std::collections::BTreeMap;

use pennon_core::TransactionId;

const MAX_TRANSACTION_COUNT: usize = 65_536;

#[derive(Default)]
struct SentWrite {
    /// The calls that have not failed for certain.
    call_count: usize,
    /// The hash of the first call's request, once its outcome was reported as unknown.
    request_hash: Option<u64>,
}

#[derive(Default)]
pub(crate) struct SentWrites {
    writes: BTreeMap<TransactionId, SentWrite>,
    /// Any id up to this one may have been sent.
    max_evicted_id: Option<TransactionId>,
}

impl SentWrites {
    pub fn get_request_hash(&self, id: TransactionId) -> Option<u64> {
        self.writes.get(&id)?.request_hash
    }

    pub fn set_request_hash(&mut self, id: TransactionId, hash: u64) {
        self.writes.entry(id).and_modify(|write| write.request_hash = Some(hash));
    }

    /// Returns whether an earlier call with `id` may have committed.
    pub fn record_call(&mut self, id: TransactionId) -> bool {
        if self.writes.len() >= MAX_TRANSACTION_COUNT && !self.writes.contains_key(&id) {
            let evicted_id = self.writes.pop_first().map(|(id, _)| id);
            self.max_evicted_id = self.max_evicted_id.max(evicted_id);
        }
        let write = self.writes.entry(id).or_default();
        write.call_count += 1;
        write.call_count > 1 || Some(id) <= self.max_evicted_id
    }

    /// Whether a call with `id` is in flight or may have committed.
    pub fn may_commit(&self, id: TransactionId) -> bool {
        self.writes.get(&id).is_some_and(|it| it.call_count > 0) || Some(id) <= self.max_evicted_id
    }

    /// For a call whose own attempts cannot commit.
    pub fn record_failure(&mut self, id: TransactionId) {
        // The entry may have been evicted and inserted again during the call.
        self.writes.entry(id).and_modify(|it| it.call_count = it.call_count.saturating_sub(1));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn evicted_id_still_counts_as_sent() {
        let mut writes = SentWrites::default();
        for timestamp_ms in 0..=MAX_TRANSACTION_COUNT as u64 {
            assert!(!writes.record_call(TransactionId::new(timestamp_ms, 0)));
        }
        assert_eq!(writes.writes.len(), MAX_TRANSACTION_COUNT);
        assert!(writes.record_call(TransactionId::new(0, 0)));
    }
}
