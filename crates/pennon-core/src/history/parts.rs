//! Splits a history into messages of bounded size, and joins them again.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::TableHistory;
use crate::{Delta, FragmentState, Result, TableState, Version};

/// Only a single fragment or delta makes a part larger.
pub const MAX_HISTORY_PART_BYTES: usize = 1 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum HistoryPart {
    /// Of the oldest state.
    Fragments(Vec<FragmentState>),
    Deltas(Vec<Arc<Delta>>),
    /// All that the earlier parts lack. A small history has no other part.
    Last(Box<TableHistory>),
}

impl HistoryPart {
    pub fn get_size_bytes(&self) -> usize {
        match self {
            Self::Fragments(states) => {
                states.iter().map(FragmentState::estimate_memory_bytes).sum()
            }
            Self::Deltas(deltas) => deltas.iter().map(|delta| delta.get_size_bytes()).sum(),
            Self::Last(history) => history.measure_message_bytes(),
        }
    }
}

impl TableHistory {
    /// An estimate, in time proportional to the number of fragments.
    pub fn measure_message_bytes(&self) -> usize {
        let fragments = self.oldest.fragments.values();
        self.get_size_bytes() + fragments.map(FragmentState::estimate_memory_bytes).sum::<usize>()
    }

    /// As `self` in what outlasts the deltas, with `state` as its only version.
    pub(super) fn replace_versions(&self, state: TableState) -> Self {
        let (last_backfill, deletion_rollbacks) =
            (self.last_backfill, self.deletion_rollbacks.clone());
        Self { last_backfill, deletion_rollbacks, ..Self::new(state) }
    }

    /// The head alone. It takes constant time.
    pub fn extract_head(&self) -> Self {
        self.replace_versions(self.head.clone())
    }

    /// Unless the history is small, it decodes every delta.
    pub fn split_into_parts(self) -> Vec<HistoryPart> {
        if self.measure_message_bytes() <= MAX_HISTORY_PART_BYTES {
            return vec![HistoryPart::Last(Box::new(self))];
        }
        let fragments = self.oldest.fragments.values().cloned();
        let fragments = group_items(fragments, FragmentState::estimate_memory_bytes);
        let deltas = group_items(self.iter_deltas_after(Version(0)), |it| it.get_size_bytes());
        let state = TableState { fragments: Default::default(), ..self.oldest.clone() };
        let Self { conflict_floor, truncated_compaction_count, .. } = self;
        let last =
            Self { conflict_floor, truncated_compaction_count, ..self.replace_versions(state) };
        (fragments.into_iter().map(HistoryPart::Fragments))
            .chain(deltas.into_iter().map(HistoryPart::Deltas))
            .chain([HistoryPart::Last(Box::new(last))])
            .collect()
    }
}

fn group_items<T>(items: impl Iterator<Item = T>, measure: impl Fn(&T) -> usize) -> Vec<Vec<T>> {
    let (mut groups, mut group_bytes) = (Vec::<Vec<T>>::new(), 0);
    for item in items {
        let size_bytes = measure(&item);
        group_bytes += size_bytes;
        match groups.last_mut().filter(|_| group_bytes <= MAX_HISTORY_PART_BYTES) {
            Some(group) => group.push(item),
            None => {
                groups.push(vec![item]);
                group_bytes = size_bytes;
            }
        }
    }
    groups
}

/// Takes the parts of one history after another, in order.
#[derive(Default)]
pub struct HistoryAssembler {
    fragments: Vec<FragmentState>,
    deltas: Vec<Arc<Delta>>,
}

impl HistoryAssembler {
    /// Returns the history with its last part.
    pub fn add_part(&mut self, part: HistoryPart) -> Result<Option<Box<TableHistory>>> {
        match part {
            HistoryPart::Fragments(fragments) => self.fragments.extend(fragments),
            HistoryPart::Deltas(deltas) => self.deltas.extend(deltas),
            HistoryPart::Last(last) if self.fragments.is_empty() && self.deltas.is_empty() => {
                return Ok(Some(last));
            }
            HistoryPart::Last(last) => {
                let Self { fragments, deltas } = std::mem::take(self);
                let fragments = fragments.into_iter().map(|it| (it.fragment.id, it)).collect();
                let mut history = TableHistory::new(TableState { fragments, ..last.oldest });
                deltas.into_iter().try_for_each(|delta| history.apply_delta(delta))?;
                return Ok(Some(Box::new(TableHistory {
                    conflict_floor: last.conflict_floor,
                    truncated_compaction_count: last.truncated_compaction_count,
                    last_backfill: last.last_backfill,
                    deletion_rollbacks: last.deletion_rollbacks,
                    ..history
                })));
            }
        }
        Ok(None)
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
    use crate::{
        CommitRequest, DataFile, FileId, FileLocation, Intent, NewFragment, TableId, TransactionId,
        WriteIntent, encoding::encode_value, resolve_commit,
    };

    pub fn append_row(history: &mut TableHistory) -> Arc<Delta> {
        let TableState { table_id, version, definition, .. } = history.get_head().clone();
        let number = version.get_next().0;
        let (id, location) = (FileId::new(number, 1), FileLocation::Standalone);
        let file = DataFile { id, location, size_bytes: 1, lance_metadata: Default::default() };
        let fragments = vec![NewFragment { files: vec![file], row_count: 1 }];
        let (base_version, resolved_version) = (version, version);
        let write =
            WriteIntent { fragments, base_version, resolved_version, ..WriteIntent::default() };
        let intent =
            if number == 1 { Intent::Create { definition, write } } else { Intent::Write(write) };
        let request =
            CommitRequest { transaction_id: TransactionId::new(number, 1), table_id, intent };
        let delta = Arc::new(resolve_commit(history, &request, number).unwrap());
        history.apply_delta(delta.clone()).unwrap();
        delta
    }

    #[test]
    fn large_history_travels_in_bounded_parts_and_arrives_unchanged() {
        let mut history = TableHistory::new(TableState::new_uncommitted(TableId(1)));
        (0..12_000).for_each(|_| drop(append_row(&mut history)));
        history.truncate_before(Version(7000));
        let (mut parts, mut assembler) =
            (history.clone().split_into_parts(), HistoryAssembler::default());
        assert!(
            parts.len() > 5 && parts.iter().all(|it| it.get_size_bytes() <= MAX_HISTORY_PART_BYTES)
        );
        let last_part = parts.pop().unwrap();
        assert!(parts.into_iter().all(|part| assembler.add_part(part).unwrap().is_none()));
        let assembled = assembler.add_part(last_part).unwrap().unwrap();
        assert_eq!(assembled.get_head(), history.get_head());
        assert!(encode_value(&assembled).unwrap() == encode_value(&history).unwrap());
    }
}
