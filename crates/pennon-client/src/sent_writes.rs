//! The transaction ids under which a call of this client may have committed.
//!
//! A failure of a later call with such an id is not the outcome of the write. That holds whether
//! the earlier call is running, was cancelled, got no answer, or got one that its caller never saw.
//! An id that this client has not created may also have been sent by another.

use std::collections::BTreeMap;

use pennon_core::{Error, ErrorKind, TransactionId};

use crate::request::qualify_retry_error;

const MAX_TRANSACTION_COUNT: usize = 65_536;

#[derive(Default)]
struct SentWrite {
    is_own_id: bool,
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

    pub fn record_creation(&mut self, id: TransactionId) {
        self.get_or_insert_write(id).is_own_id = true;
    }

    pub fn is_own_id(&self, id: TransactionId) -> bool {
        self.writes.get(&id).is_some_and(|write| write.is_own_id)
    }

    fn get_or_insert_write(&mut self, id: TransactionId) -> &mut SentWrite {
        if self.writes.len() >= MAX_TRANSACTION_COUNT && !self.writes.contains_key(&id) {
            let evicted_id = self.writes.pop_first().map(|(id, _)| id);
            self.max_evicted_id = self.max_evicted_id.max(evicted_id);
        }
        self.writes.entry(id).or_default()
    }

    /// Returns whether an earlier call with `id` may have committed.
    pub fn record_call(&mut self, id: TransactionId) -> bool {
        let write = self.get_or_insert_write(id);
        write.call_count += 1;
        write.call_count > 1 || Some(id) <= self.max_evicted_id
    }

    /// Returns the error to report. `is_repeat` is the result of [`Self::record_call`].
    pub fn record_failure(&mut self, id: TransactionId, is_repeat: bool, error: Error) -> Error {
        let mut has_other_call = is_repeat;
        if let Some(write) = self.writes.get_mut(&id)
            && error.kind != ErrorKind::OutcomeUnknown
        {
            // The entry may have been evicted and inserted again during the call.
            write.call_count = write.call_count.saturating_sub(1);
            has_other_call |= write.call_count > 0;
        }
        if has_other_call { qualify_retry_error(error) } else { error }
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
