//! A history in its encoded form, which takes about a tenth of the memory.

use std::sync::Arc;

use super::TableHistory;
use crate::{
    Delta, Result, TableDefinition, TableState, TransactionId, Version,
    encoding::{append_value, encode_value, take_value},
    error,
};

pub struct PackedHistory {
    /// That of the oldest state. Tables with equal definitions may share it.
    pub definition: Arc<TableDefinition>,
    /// The oldest state as a history with an empty definition, then each delta.
    bytes: Vec<u8>,
    head_version: Version,
    head_transaction_id: TransactionId,
    delta_count: u32,
}

impl PackedHistory {
    pub fn new(history: &TableHistory) -> Self {
        let TableHistory { oldest, conflict_floor, truncated_compaction_count, .. } = history;
        let definition = TableState::new_uncommitted(oldest.table_id).definition;
        let base = TableHistory {
            conflict_floor: *conflict_floor,
            truncated_compaction_count: *truncated_compaction_count,
            ..history.replace_versions(TableState { definition, ..oldest.clone() })
        };
        let mut bytes = encode_value(&base).expect("a history is serializable");
        let deltas = history.list_serializable_deltas(Version(0));
        for delta in &deltas {
            append_value(&mut bytes, delta).expect("a delta is serializable");
        }
        bytes.shrink_to_fit();
        Self {
            definition: oldest.definition.clone(),
            bytes,
            head_version: history.head.version,
            head_transaction_id: history.head.transaction_id,
            delta_count: deltas.len() as u32,
        }
    }

    pub fn get_head_version(&self) -> Version {
        self.head_version
    }

    pub fn get_delta_count(&self) -> usize {
        self.delta_count as usize
    }

    /// Without the definition.
    pub fn get_size_bytes(&self) -> usize {
        size_of::<Self>() + self.bytes.capacity()
    }

    /// Does nothing unless the head is the parent of `delta`.
    pub fn append_delta(&mut self, delta: &Delta) {
        if (delta.version, delta.parent_transaction_id)
            == (self.head_version.get_next(), self.head_transaction_id)
        {
            append_value(&mut self.bytes, delta).expect("a delta is serializable");
            self.bytes.shrink_to_fit();
            (self.head_version, self.head_transaction_id) = (delta.version, delta.transaction_id);
            self.delta_count += 1;
        }
    }

    pub fn unpack(&self) -> Result<TableHistory> {
        let convert_error = |cause| error!(Internal, "cannot decode a packed history: {cause}");
        let (mut history, mut bytes) =
            take_value::<TableHistory>(&self.bytes).map_err(convert_error)?;
        history.oldest.definition = self.definition.clone();
        history.head.definition = self.definition.clone();
        // These already cover the deltas that the history had when it was packed.
        let (backfill, rollbacks) = (history.last_backfill, history.deletion_rollbacks.clone());
        let recorded_version = rollbacks.versions.last().copied();
        while !bytes.is_empty() {
            let delta: Delta;
            (delta, bytes) = take_value(bytes).map_err(convert_error)?;
            let version = delta.version;
            history.apply_delta(Arc::new(delta))?;
            if backfill.is_some_and(|it| version <= it.version) {
                history.last_backfill = backfill;
            }
            if Some(version) <= recorded_version {
                history.deletion_rollbacks = rollbacks.clone();
            }
        }
        Ok(history)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{TableId, history::parts::tests::append_row};

    #[test]
    fn packed_history_takes_only_the_next_delta_and_unpacks_unchanged() {
        let mut state = TableState::new_uncommitted(TableId(1));
        Arc::make_mut(&mut state.definition).lance_manifest = vec![7; 10_000].into();
        let mut history = TableHistory::new(state);
        (0..5).for_each(|_| drop(append_row(&mut history)));
        history.truncate_before(Version(2));
        let mut packed = PackedHistory::new(&history);
        assert!(packed.get_size_bytes() < 2000, "it does not hold the definition");

        let [next_delta, last_delta] = [(); 2].map(|()| append_row(&mut history));
        let forked_delta =
            Delta { parent_transaction_id: TransactionId::new(99, 1), ..Delta::clone(&next_delta) };
        packed.append_delta(&last_delta);
        packed.append_delta(&forked_delta);
        assert_eq!(packed.get_head_version(), Version(5));
        [&next_delta, &next_delta, &last_delta].into_iter().for_each(|it| packed.append_delta(it));
        let unpacked = packed.unpack().unwrap();
        assert_eq!((unpacked.get_head(), packed.get_delta_count()), (history.get_head(), 5));
        assert!(encode_value(&unpacked).unwrap() == encode_value(&history).unwrap());
    }
}
