//! The shard map of a table: ranges of row ids, and the cache nodes that hold each.
//!
//! No page's key depends on the map, so a split invalidates none. See journal/shard-function.md.

use std::ops::Range;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::{NodeId, RowId, RowIdSequence};

/// Consecutive offsets of a fragment whose rows are in one shard, each with the shard's index.
pub type ShardRuns = SmallVec<[(u32, Range<u32>); 2]>;

/// The cache nodes that hold a table. It is a performance hint: any node answers correctly.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TablePlacement {
    /// The replicas of each shard, its primary first. Most tables have one shard. The replicas of
    /// shard 0 also hold the table's keys, and its primary takes the table's writes.
    pub shards: Vec<Vec<NodeId>>,
    /// Nodes that are loading a shard before they take its traffic, with the shard's index.
    pub warming_nodes: Vec<(u32, NodeId)>,
    /// The first row id of each shard after shard 0, ascending. The last shard has no upper bound.
    /// A placement of format 5 has none, so all its rows are in shard 0.
    #[serde(deserialize_with = "crate::stored_format::added_in_version_6")]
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
            for (shard_index, offset) in offsets.map(|offset| (find_shard(offset), offset)) {
                match runs.last_mut().filter(|run| run.0 == shard_index) {
                    Some(run) => run.1.end += 1,
                    None => runs.push((shard_index, offset..offset + 1)),
                }
            }
        }
        runs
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

/// A [`TablePlacement`] in a message to a client. Released clients refuse a third field and route
/// by none of `warming_nodes`, so `split_row_ids` are entries of that list with a reserved index.
pub mod client_placement {
    use super::*;

    const SPLIT_INDEX: u32 = u32::MAX;

    #[derive(Serialize, Deserialize)]
    struct Encoding(Vec<Vec<NodeId>>, Vec<(u32, NodeId)>);

    impl From<&TablePlacement> for Encoding {
        fn from(placement: &TablePlacement) -> Self {
            let splits = placement.split_row_ids.iter().map(|id| (SPLIT_INDEX, NodeId(id.0)));
            let entries = placement.warming_nodes.iter().copied().chain(splits);
            Self(placement.shards.clone(), entries.collect())
        }
    }

    impl From<Encoding> for TablePlacement {
        fn from(Encoding(shards, mut warming_nodes): Encoding) -> Self {
            let splits = warming_nodes.extract_if(.., |entry| entry.0 == SPLIT_INDEX);
            let split_row_ids = splits.map(|entry| RowId(entry.1.0)).collect();
            Self { shards, warming_nodes, split_row_ids }
        }
    }

    pub fn serialize<S: Serializer>(value: &TablePlacement, output: S) -> Result<S::Ok, S::Error> {
        Encoding::from(value).serialize(output)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<TablePlacement, D::Error> {
        Encoding::deserialize(input).map(Into::into)
    }

    /// The same for a list of tables with their placements.
    pub mod list {
        use super::*;
        use crate::TableId;

        type Placements = Vec<(TableId, TablePlacement)>;

        pub fn serialize<S: Serializer>(
            values: &[(TableId, TablePlacement)],
            output: S,
        ) -> Result<S::Ok, S::Error> {
            output.collect_seq(values.iter().map(|(id, value)| (id, Encoding::from(value))))
        }

        pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Placements, D::Error> {
            let encodings = Vec::<(TableId, Encoding)>::deserialize(input)?;
            Ok(encodings.into_iter().map(|(id, encoding)| (id, encoding.into())).collect())
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::stored_format::FormatVersion;

    /// The fields of a placement in format 5, and in released clients.
    type ReleasedPlacement = (Vec<Vec<NodeId>>, Vec<(u32, NodeId)>);

    #[test]
    fn warming_copy_is_no_second_copy() {
        let mut placement = TablePlacement::from_replicas(vec![NodeId(1), NodeId(2)]);
        placement.warming_nodes.extend([(0, NodeId(3))]);
        let is_second_copy = [1, 2, 3, 4].map(|id| placement.is_second_copy(0, NodeId(id)));
        assert_eq!(is_second_copy, [false, true, false, true]);
    }

    #[test]
    fn stored_placement_by_blocks_has_all_rows_in_shard_0() {
        let stored: ReleasedPlacement = (vec![vec![NodeId(1)], vec![NodeId(2)]], Vec::new());
        let bytes = postcard::to_stdvec(&stored).unwrap();
        let placement: TablePlacement = FormatVersion::V5.decode_value(&bytes).unwrap();
        assert_eq!(placement.shards, stored.0);
        assert_eq!(placement.get_shard_index(RowId(1 << 20)), 0);
        assert_eq!(placement.get_first_row_id(1), None);
    }

    #[test]
    fn client_encoding_round_trips_and_has_only_the_released_fields() {
        #[derive(Debug, PartialEq, Serialize, Deserialize)]
        struct Message(#[serde(with = "client_placement")] TablePlacement);
        let message = Message(TablePlacement {
            shards: vec![vec![NodeId(1)], vec![NodeId(2)]],
            warming_nodes: vec![(1, NodeId(3))],
            split_row_ids: vec![RowId(3 << 40)],
        });
        let bytes = postcard::to_stdvec(&message).unwrap();
        assert_eq!(postcard::from_bytes::<Message>(&bytes).unwrap(), message);
        let (released, remainder) = postcard::take_from_bytes::<ReleasedPlacement>(&bytes).unwrap();
        assert_eq!((released.0, remainder), (message.0.shards, &[][..]));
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
