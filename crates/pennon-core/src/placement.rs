//! The shard map of a table: ranges of row ids, and the cache nodes that hold each.
//!
//! No page's key depends on the map, so a split invalidates none. See journal/shard-function.md.

use std::{ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{
    Fragment, FragmentState, KeySlice, KeySlices, NodeId, RowId, RowIdSequence, TableState,
};

const MIN_SAMPLE_COUNT: usize = 4096;
const SAMPLES_PER_SHARD: usize = 64;

/// Consecutive offsets of a fragment whose rows are in one shard, each with the shard's index.
pub type ShardRuns = SmallVec<[(u32, Range<u32>); 2]>;

/// The bytes that one cached copy of a table takes for each byte of its files. Each is 0 unless a node
/// has measured it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PageRatios {
    pub rows: f32,
    pub keys: f32,
}

impl PageRatios {
    pub fn get_total(self) -> f64 {
        f64::from(self.rows.max(1.0) + self.keys)
    }

    /// The share of the cached bytes that are key pages.
    pub fn get_key_share(self) -> f64 {
        f64::from(self.keys) / self.get_total()
    }

    pub fn merge_maximum(self, other: Self) -> Self {
        Self { rows: self.rows.max(other.rows), keys: self.keys.max(other.keys) }
    }
}

/// The cache nodes that hold a table. It is a performance hint: any node answers correctly.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TablePlacement {
    /// The replicas of each shard, its primary first. Most tables have one shard. The primary of
    /// shard 0 takes the table's writes. Its replicas hold the table's keys, unless the last shards
    /// are those of [`KeySlice`]s.
    pub shards: Vec<Vec<NodeId>>,
    /// Nodes that are loading a shard before they take its traffic, with the shard's index.
    pub warming_nodes: Vec<(u32, NodeId)>,
    /// The first row id of each shard after shard 0, ascending. The last shard has no upper bound.
    /// A placement of format 5 has none, so all its rows are in shard 0.
    #[serde(default)]
    pub split_row_ids: Vec<RowId>,
}

impl TablePlacement {
    /// A table of one shard.
    pub fn from_replicas(replicas: Vec<NodeId>) -> Self {
        Self { shards: vec![replicas], ..Self::default() }
    }

    pub fn is_sharded(&self) -> bool {
        !self.split_row_ids.is_empty()
    }

    #[inline]
    pub fn get_shard_index(&self, row_id: RowId) -> u32 {
        self.split_row_ids.partition_point(|first_row_id| *first_row_id <= row_id) as u32
    }

    /// Whether the table's keys are partitioned.
    #[inline]
    pub fn has_key_shards(&self) -> bool {
        self.split_row_ids.last() >= Some(&KeySlice::FIRST.get_row_id())
    }

    /// The shard that holds the keys of `slice`.
    #[inline]
    pub fn get_key_shard_index(&self, slice: KeySlice) -> u32 {
        if self.has_key_shards() { self.get_shard_index(slice.get_row_id()) } else { 0 }
    }

    /// The shard that has what another map's shard starts with, be that a row or a slice of keys.
    pub fn find_source_shard(&self, first_row_id: RowId) -> u32 {
        let is_slice = first_row_id >= KeySlice::FIRST.get_row_id();
        if is_slice && !self.has_key_shards() { 0 } else { self.get_shard_index(first_row_id) }
    }

    /// Whether the replicas of the shard hold keys.
    pub fn is_key_shard(&self, shard_index: u32) -> bool {
        match self.has_key_shards() {
            true => shard_index >= self.get_key_shard_index(KeySlice::FIRST),
            false => shard_index == 0,
        }
    }

    /// The slices that `node_id` serves or warms.
    pub fn list_key_slices(&self, node_id: NodeId) -> KeySlices {
        let is_held = |slice: &KeySlice| self.is_holder(self.get_key_shard_index(*slice), node_id);
        KeySlice::iter_all().filter(is_held).collect()
    }

    /// Unlike its index, this identifies a shard across splits. `None` if there is no such shard.
    pub fn get_first_row_id(&self, shard_index: u32) -> Option<RowId> {
        match shard_index.checked_sub(1) {
            None => Some(RowId(0)),
            Some(index) => self.split_row_ids.get(index as usize).copied(),
        }
    }

    /// The primary first.
    pub fn get_replicas(&self, shard_index: u32) -> &[NodeId] {
        self.shards.get(shard_index as usize).map_or(&[], Vec::as_slice)
    }

    /// The replicas of a shard, the primary first, then the nodes that are warming it.
    pub fn iter_holders(&self, shard_index: u32) -> impl Iterator<Item = NodeId> {
        let warming_nodes = self.warming_nodes.iter().filter(move |entry| entry.0 == shard_index);
        self.get_replicas(shard_index).iter().copied().chain(warming_nodes.map(|entry| entry.1))
    }

    /// Whether `node_id` serves or warms the shard.
    pub fn is_holder(&self, shard_index: u32, node_id: NodeId) -> bool {
        self.iter_holders(shard_index).any(|id| id == node_id)
    }

    /// Whether the copy of a shard on `node_id` is only needed once its primary fails. The copies
    /// of a shard with more than two replicas are needed for its load. A warming node may
    /// replace the primary, so its copy must be whole until it is a replica.
    pub fn is_second_copy(&self, shard_index: u32, node_id: NodeId) -> bool {
        let replicas = self.get_replicas(shard_index);
        let is_primary = replicas.first().is_none_or(|primary| *primary == node_id);
        replicas.len() <= 2 && !is_primary && !self.warming_nodes.contains(&(shard_index, node_id))
    }

    /// The node that takes the table's writes.
    pub fn get_primary(&self) -> Option<NodeId> {
        self.get_replicas(0).first().copied()
    }

    /// Partitions `offsets` of a fragment with `row_ids` by shard. It visits each row only if they
    /// are unsorted, or in several shards.
    pub fn list_shard_runs(&self, row_ids: &RowIdSequence, offsets: Range<u32>) -> ShardRuns {
        let find_shard =
            |offset| row_ids.get_row_id(offset).map_or(0, |row_id| self.get_shard_index(row_id));
        let mut runs = ShardRuns::new();
        if !self.is_sharded() || offsets.is_empty() {
            runs.push((0, offsets));
        } else if row_ids.is_sorted() && find_shard(offsets.start) == find_shard(offsets.end - 1) {
            runs.push((find_shard(offsets.start), offsets));
        } else {
            let mut rows = row_ids.iter_offsets(offsets.clone());
            for offset in offsets {
                let shard_index = rows.next().map_or(0, |row| self.get_shard_index(row.1));
                match runs.last_mut().filter(|run| run.0 == shard_index) {
                    Some(run) => run.1.end += 1,
                    None => runs.push((shard_index, offset..offset + 1)),
                }
            }
        }
        runs
    }

    /// The ids of the rows at equal intervals of the bytes of the files of `head`, ascending. A shard's
    /// share of them estimates its share of those bytes. It reads no other row id.
    pub fn sample_row_ids(&self, head: &TableState) -> Vec<RowId> {
        let sample_count = MIN_SAMPLE_COUNT.max(SAMPLES_PER_SHARD * self.shards.len());
        let total_bytes: u64 = head.fragments.values().map(|it| it.fragment.get_size_bytes()).sum();
        let rows = head.sample_rows(total_bytes as f64 / sample_count as f64);
        let mut row_ids: Vec<_> =
            rows.filter_map(|(fragment, offset)| fragment.row_ids.get_row_id(offset)).collect();
        row_ids.sort_unstable();
        row_ids
    }

    /// The share of a table's cached bytes that is in the shards that are `is_selected`.
    pub fn estimate_share(
        &self,
        head: &TableState,
        key_share: f64,
        is_selected: impl Fn(u32) -> bool,
    ) -> f64 {
        let row_ids = self.sample_row_ids(head);
        let row_count = row_ids.iter().filter(|id| is_selected(self.get_shard_index(**id))).count();
        let slices = KeySlice::iter_all().filter(|it| is_selected(self.get_key_shard_index(*it)));
        (1.0 - key_share) * row_count as f64 / row_ids.len().max(1) as f64
            + key_share * slices.count() as f64 / KeySlice::COUNT as f64
    }

    /// The shard that has all of `row_ids`, if there is one.
    pub fn find_only_shard(&self, row_ids: &RowIdSequence) -> Option<u32> {
        let shard_index = row_ids.get_row_id(0).map_or(0, |row_id| self.get_shard_index(row_id));
        let is_in_shard = |row_id| self.get_shard_index(row_id) == shard_index;
        let has_all_rows = match row_ids.is_sorted() || !self.is_sharded() {
            true => row_ids
                .get_row_id(row_ids.get_row_count().saturating_sub(1))
                .is_none_or(is_in_shard),
            false => (row_ids.iter_ranges())
                .all(|range| is_in_shard(RowId(range.start)) && is_in_shard(RowId(range.end - 1))),
        };
        has_all_rows.then_some(shard_index)
    }
}

impl TableState {
    /// The fragment and the offset of a row for each `step_bytes` of the files.
    pub fn sample_rows(&self, step_bytes: f64) -> impl Iterator<Item = (&Arc<Fragment>, u32)> {
        let (step_bytes, mut end_bytes) = (step_bytes.max(1.0), 0.0);
        self.fragments.values().flat_map(move |FragmentState { fragment, .. }| {
            let (start_bytes, size_bytes) = (end_bytes, fragment.get_size_bytes() as f64);
            end_bytes += size_bytes;
            let [start, end] =
                [start_bytes, end_bytes].map(|it| (it / step_bytes - 0.5).ceil() as u64);
            (start..end).map(move |number| {
                let share = ((number as f64 + 0.5) * step_bytes - start_bytes) / size_bytes;
                let offset = (share * f64::from(fragment.physical_row_count)) as u32;
                (fragment, offset.min(fragment.physical_row_count.saturating_sub(1)))
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn warming_copy_is_no_second_copy() {
        let mut placement = TablePlacement::from_replicas(vec![NodeId(1), NodeId(2)]);
        placement.warming_nodes.extend([(0, NodeId(3))]);
        let is_second_copy = [1, 2, 3, 4].map(|id| placement.is_second_copy(0, NodeId(id)));
        assert_eq!(is_second_copy, [false, true, false, true]);
    }

    #[test]
    fn stored_placement_by_blocks_has_all_rows_in_shard_0() {
        let shards = vec![vec![NodeId(1)], vec![NodeId(2)]];
        let placement = TablePlacement { shards, ..TablePlacement::default() };
        assert_eq!(placement.get_shard_index(RowId(1 << 20)), 0);
        assert_eq!(placement.get_first_row_id(1), None);
    }

    /// Dense ids, row addresses, and ids after a recovery.
    fn generate_row_id() -> impl Strategy<Value = u64> {
        (prop_oneof![Just(0), Just(7 << 32), Just(3 << 40)], 1..40u64).prop_map(|(a, b)| a + b)
    }

    proptest! {
        #[test]
        fn shard_runs_agree_with_a_scan_of_the_split_row_ids(
            splits in prop::collection::btree_set(generate_row_id(), 0..6),
            mut row_ids in prop::collection::vec(generate_row_id(), 1..30),
            is_sorted: bool,
            start in 0..30u32,
        ) {
            if is_sorted {
                row_ids.sort_unstable();
                row_ids.dedup();
            }
            let split_row_ids = splits.iter().copied().map(RowId).collect();
            let placement = TablePlacement { split_row_ids, ..TablePlacement::default() };
            let count_splits = |id: &u64| splits.iter().filter(|split| *split <= id).count() as u32;
            let expected: Vec<u32> = row_ids.iter().map(count_splits).collect();
            let sequence: RowIdSequence = row_ids.iter().copied().map(RowId).collect();

            let offsets = start % row_ids.len() as u32..row_ids.len() as u32;
            let runs = placement.list_shard_runs(&sequence, offsets.clone());
            prop_assert!(runs.windows(2).all(|pair| pair[0].0 != pair[1].0));
            let rows = runs.into_iter().flat_map(|(shard, run)| run.map(move |it| (it, shard)));
            prop_assert!(rows.eq(offsets.map(|offset| (offset, expected[offset as usize]))));
            let only_shard = Some(expected[0]).filter(|first| expected.iter().all(|it| it == first));
            prop_assert_eq!(placement.find_only_shard(&sequence), only_shard);
        }
    }
}
