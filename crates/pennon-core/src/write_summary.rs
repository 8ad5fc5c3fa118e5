//! What a conflict check needs of a delta, in a form that is searched and not scanned.
//!
//! Keys are compared by their 64-bit hashes. A collision causes a needless conflict, never a missed one.

use std::{cell::OnceCell, ops::Range};

use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Conflict, Delta, KeyList, Result, RowId, Version, decode_integer_key, format_key,
    history::{check_overlap, select_conflict},
};

/// It takes 8 bytes for each deleted row, and for each key that is not part of a run.
pub struct WriteSummary {
    pub version: Version,
    is_table_level: bool,
    key_hashes: Box<[u64]>,
    key_runs: Box<[Range<i128>]>,
    row_ids: Box<[RowId]>,
}

impl WriteSummary {
    pub fn new(delta: &Delta) -> Self {
        let keys = &delta.change.written_keys;
        Self {
            version: delta.version,
            is_table_level: delta.is_table_level(),
            key_hashes: collect_sorted(keys.get_listed_keys().iter().map(xxh3_64)),
            key_runs: keys.iter_runs().collect(),
            row_ids: collect_sorted(delta.change.deleted_rows.iter().map(|row| row.row_id)),
        }
    }

    pub fn get_heap_bytes(&self) -> usize {
        size_of_val(&*self.key_hashes) + size_of_val(&*self.key_runs) + size_of_val(&*self.row_ids)
    }
}

/// As [`crate::TableHistory::check_conflicts`]. `summaries` has the newest first.
pub fn check_summaries<'a>(
    base_version: Version,
    keys: &KeyList,
    row_ids: &[RowId],
    summaries: impl Iterator<Item = &'a WriteSummary>,
) -> Result<()> {
    if keys.is_empty() && row_ids.is_empty() {
        return Ok(());
    }
    let key_hashes = collect_sorted(keys.iter().map(xxh3_64));
    let (row_ids, integer_keys) = (collect_sorted(row_ids.iter().copied()), OnceCell::new());
    let find_key_in_run = |run: &Range<i128>| {
        let values =
            integer_keys.get_or_init(|| collect_sorted(keys.iter().filter_map(decode_integer_key)));
        let value = values.get(values.partition_point(|value| *value < run.start))?;
        run.contains(value).then(|| value.to_string())
    };
    let results = summaries.map(|summary| {
        let key = find_common_value(&key_hashes, &summary.key_hashes)
            .and_then(|hash| keys.iter().find(|key| xxh3_64(key) == hash).map(format_key))
            .or_else(|| summary.key_runs.iter().find_map(find_key_in_run));
        let row_id = find_common_value(&row_ids, &summary.row_ids);
        let overlap = Conflict { winning_version: summary.version, key, row_id };
        check_overlap(overlap, summary.is_table_level, base_version)
    });
    select_conflict(keys, results)
}

fn collect_sorted<T: Ord>(values: impl Iterator<Item = T>) -> Box<[T]> {
    let mut values = Box::<[T]>::from_iter(values);
    values.sort_unstable();
    values
}

/// Both are sorted.
fn find_common_value<T: Copy + Ord>(left: &[T], right: &[T]) -> Option<T> {
    let (smaller, larger) = if left.len() <= right.len() { (left, right) } else { (right, left) };
    smaller.iter().copied().find(|value| larger.binary_search(value).is_ok())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use proptest::prelude::*;

    use super::*;
    use crate::{Change, DeletedRow, Operation, WrittenKeys, history::check_deltas};

    /// Ascending keys, which form a run if there are at least 32 and their step is 1.
    fn generate_write_set() -> impl Strategy<Value = (KeyList, Vec<RowId>)> {
        let row_ids = prop::option::of((0..4u64).prop_map(RowId));
        (-200..200, 0..64usize, 1..3usize, row_ids).prop_map(|(first, count, step, row_id)| {
            let mut keys = KeyList::default();
            (first..).step_by(step).take(count).for_each(|value: i32| keys.push_integer(value));
            (keys, Vec::from_iter(row_id))
        })
    }

    fn build_delta(
        version: u64,
        (keys, row_ids): &(KeyList, Vec<RowId>),
        is_row_level: bool,
    ) -> Delta {
        let rows = row_ids.iter().map(|&row_id| DeletedRow { row_id, address: row_id.into() });
        let (written_keys, deleted_rows) = (WrittenKeys::new(keys), rows.collect());
        Delta {
            table_id: Default::default(),
            version: Version(version),
            transaction_id: Default::default(),
            parent_transaction_id: Default::default(),
            timestamp_ms: 0,
            operation: Operation::Lance { transaction: Default::default(), is_row_level },
            change: Change { written_keys, deleted_rows, ..Change::default() },
        }
    }

    proptest! {
        #[test]
        fn summaries_give_the_conflict_of_their_deltas(
            (keys, row_ids) in generate_write_set(),
            commits in prop::collection::vec((generate_write_set(), prop::bool::weighted(0.95)), 0..6),
        ) {
            let deltas = (2..).zip(&commits).map(|(version, it)| build_delta(version, &it.0, it.1));
            let deltas = Vec::from_iter(deltas.map(Arc::new));
            let summaries = Vec::from_iter(deltas.iter().map(|delta| WriteSummary::new(delta)));
            prop_assume!(!keys.is_empty() || !row_ids.is_empty());

            let [actual, expected] = [
                check_summaries(Version(1), &keys, &row_ids, summaries.iter().rev()),
                check_deltas(Version(1), &keys, &row_ids, || deltas.iter().rev().cloned()),
            ]
            .map(|result| result.map_err(|error| error.conflict.unwrap()))
            .map(|result| result.map_err(|it| (it.winning_version, it.key.is_some(), it.row_id)));

            prop_assert_eq!(actual, expected);
        }
    }
}
