//! Encodes several states of one table, each as its difference from the previous one.
//!
//! A table can have 1,000 tagged versions that share nearly all their fragments. The decoded states
//! share them too.

use imbl::{OrdMap, ordmap::DiffItem};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{FragmentId, TableState, Version};

#[derive(Serialize, Deserialize)]
struct StateDiff {
    /// Without the fragments, the definition and the indexes that are unchanged.
    state: TableState,
    removed_fragment_ids: Vec<FragmentId>,
    has_same_definition: bool,
    has_same_indices: bool,
}

impl StateDiff {
    fn compute_diff(previous: Option<&TableState>, next: &TableState) -> Self {
        let empty = TableState::new_uncommitted(next.table_id);
        let previous = previous.unwrap_or(&empty);
        let mut state = TableState { fragments: OrdMap::new(), ..next.clone() };
        let mut removed_fragment_ids = Vec::new();
        for item in previous.fragments.diff(&next.fragments) {
            match item {
                DiffItem::Add(id, fragment) | DiffItem::Update { new: (id, fragment), .. } => {
                    state.fragments.insert(*id, fragment.clone());
                }
                DiffItem::Remove(id, _) => removed_fragment_ids.push(*id),
            }
        }
        let has_same_definition = previous.definition == next.definition;
        if has_same_definition {
            state.definition = empty.definition.clone();
        }
        let has_same_indices = previous.indices == next.indices;
        if has_same_indices {
            state.indices = empty.indices.clone();
        }
        Self { state, removed_fragment_ids, has_same_definition, has_same_indices }
    }

    fn apply_diff(self, previous: Option<&TableState>) -> TableState {
        let mut state = self.state;
        let mut base =
            previous.cloned().unwrap_or_else(|| TableState::new_uncommitted(state.table_id));
        for fragment_id in &self.removed_fragment_ids {
            base.fragments.remove(fragment_id);
        }
        base.fragments.extend(state.fragments);
        state.fragments = base.fragments;
        if self.has_same_definition {
            state.definition = base.definition;
        }
        if self.has_same_indices {
            state.indices = base.indices;
        }
        state
    }
}

pub fn serialize<S: Serializer>(states: &[TableState], serializer: S) -> Result<S::Ok, S::Error> {
    let compute_diff =
        |index: usize| StateDiff::compute_diff(states[..index].last(), &states[index]);
    serializer.collect_seq((0..states.len()).map(compute_diff))
}

pub fn deserialize<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<TableState>, D::Error> {
    let mut states = Vec::new();
    for diff in Vec::<StateDiff>::deserialize(deserializer)? {
        states.push(diff.apply_diff(states.last()));
    }
    Ok(states)
}

/// The same encoding for a map from each version to its state.
pub mod by_version {
    use super::*;

    type States = OrdMap<Version, TableState>;

    pub fn serialize<S: Serializer>(states: &States, serializer: S) -> Result<S::Ok, S::Error> {
        super::serialize(&Vec::from_iter(states.values().cloned()), serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<States, D::Error> {
        Ok(super::deserialize(deserializer)?
            .into_iter()
            .map(|state| (state.version, state))
            .collect())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::{
        Fragment, FragmentState, TableId,
        encoding::{decode_value, encode_value},
    };

    #[derive(Serialize, Deserialize)]
    struct States(#[serde(with = "super")] Vec<TableState>);

    fn set_fragment(state: &mut TableState, id: u32, physical_row_count: u32) {
        let (id, (files, row_ids, lineage, lance_metadata)) = (FragmentId(id), Default::default());
        let fragment = Fragment { id, physical_row_count, files, row_ids, lineage, lance_metadata };
        state.fragments.insert(id, FragmentState { fragment: Arc::new(fragment), deletions: None });
    }

    #[test]
    fn states_decode_whole_from_their_differences() {
        let mut state = TableState::new_uncommitted(TableId(1));
        (0..3000).for_each(|id| set_fragment(&mut state, id, 0));
        let change_state = |number: u32| {
            state.version.0 += 1;
            set_fragment(&mut state, 3000 + number, 0);
            set_fragment(&mut state, number * 1237 % 3000, number);
            (0..number % 20)
                .for_each(|it| drop(state.fragments.remove(&FragmentId(number * 29 + it))));
            Arc::make_mut(&mut state.definition).schema_hash = (number / 10 % 2).into();
            state.clone()
        };
        let states: Vec<_> = (0..100).map(change_state).collect();
        let whole_bytes = encode_value(&states).unwrap();

        let diff_bytes = encode_value(&States(states)).unwrap();

        assert!(diff_bytes.len() < whole_bytes.len() / 20);
        let States(states) = decode_value(&diff_bytes).unwrap();
        assert!(encode_value(&states).unwrap() == whole_bytes);
    }
}
