//! Fragments whose keys ascend with their row ids, as those of a bulk load with a counter do. A key's
//! row id is computed, so they have no resident key, no run and no directory.

use std::sync::Arc;

use pennon_core::{Fragment, FragmentId, RowId};

use crate::KeyDigest;

/// In `fragment`, each key exceeds `first_key` by as much as its row id exceeds `first_row_id`.
struct Sequence {
    first_key: i64,
    last_key: i64,
    /// The highest `last_key` up to this sequence. Those of different fragments may overlap.
    max_last_key: i64,
    first_row_id: u64,
    fragment: Arc<Fragment>,
}

/// Sorted by `first_key`.
#[derive(Default)]
pub struct KeySequences(Vec<Sequence>);

impl KeySequences {
    /// The row ids of `fragment` must be sorted.
    pub fn insert_fragment(&mut self, fragment: &Arc<Fragment>, first_key: i64) {
        let [first_row_id, last_row_id] = [0, fragment.physical_row_count - 1]
            .map(|offset| fragment.row_ids.get_row_id(offset).unwrap_or_default().0);
        let last_key = first_key.saturating_add_unsigned(last_row_id - first_row_id);
        let (index, fragment) = (self.count_started(first_key), fragment.clone());
        let sequence = Sequence { first_key, last_key, max_last_key: 0, first_row_id, fragment };
        self.0.insert(index, sequence);
        self.update_maximums(index);
    }

    pub(crate) fn remove_fragment(&mut self, fragment_id: FragmentId) {
        if let Some(index) = self.0.iter().position(|it| it.fragment.id == fragment_id) {
            self.0.remove(index);
            self.update_maximums(index);
        }
    }

    /// The row id that `key` has in each fragment that may hold it. The fragment may lack that row.
    #[inline]
    pub(crate) fn iter_rows(
        &self,
        key: KeyDigest,
    ) -> impl Iterator<Item = (RowId, &Arc<Fragment>)> {
        let (key, count) = match key {
            KeyDigest::Integer(key) => (key, self.count_started(key)),
            KeyDigest::Hash(_) => (0, 0),
        };
        let sequences = self.0[..count].iter().rev().take_while(move |it| it.max_last_key >= key);
        (sequences.filter(move |it| it.last_key >= key))
            .map(move |it| (RowId(it.first_row_id + key.abs_diff(it.first_key)), &it.fragment))
    }

    pub(crate) fn iter_fragment_ids(&self) -> impl Iterator<Item = FragmentId> {
        self.0.iter().map(|sequence| sequence.fragment.id)
    }

    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn get_size_bytes(&self) -> usize {
        self.0.capacity() * size_of::<Sequence>()
    }

    #[inline]
    fn count_started(&self, key: i64) -> usize {
        self.0.partition_point(|sequence| sequence.first_key <= key)
    }

    fn update_maximums(&mut self, start: usize) {
        let mut max_last_key = self.0[..start].last().map_or(i64::MIN, |it| it.max_last_key);
        for sequence in &mut self.0[start..] {
            max_last_key = max_last_key.max(sequence.last_key);
            sequence.max_last_key = max_last_key;
        }
    }
}
