//! Writes that build on the rows of commits that were in flight when they were staged.
//!
//! Such a write lands only if, for each of those keys, the last commit that wrote the key is the
//! attempt that it names. A transaction id alone would not do: another attempt of the same
//! transaction, with other values, may be the one that landed. See journal/queued-edits.md.

use serde::{Deserialize, Serialize};

use crate::{
    DeletedRow, Delta, FileId, KeyList, Result, RowAddress, TableHistory, TransactionId, Version,
    WriteIntent, error, format_key,
    resolve::{build_conflict, follow_relocations},
};

/// One attempt of an earlier write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Predecessor {
    pub transaction_id: TransactionId,
    /// Its first file. `None` if it found all its keys absent, and so has no row.
    pub file_id: Option<FileId>,
    /// A version from before its commit.
    pub read_version: Version,
    /// The indexes in [`WriteIntent::written_keys`] of the keys that were read from it.
    pub key_indexes: Vec<u32>,
}

impl Predecessor {
    fn is_committed_by(&self, delta: &Delta) -> bool {
        let mut files = delta.change.added_fragments.iter().flat_map(|it| &it.fragment.files);
        delta.transaction_id == self.transaction_id && files.next().map(|it| it.id) == self.file_id
    }
}

/// Returns the keys of `write` that it read from no predecessor. It adds the rows that the others
/// have in the head to `replaced_rows`, each after the index of its key.
pub(crate) fn resolve_predecessors(
    history: &TableHistory,
    write: &WriteIntent,
    replaced_rows: &mut Vec<(u32, DeletedRow)>,
) -> Result<KeyList> {
    let mut other_keys: Vec<_> = write.written_keys.iter().map(Some).collect();
    for predecessor in &write.predecessors {
        let take_key = |index: &u32| other_keys.get_mut(*index as usize)?.take();
        let keys: Option<KeyList> = predecessor.key_indexes.iter().map(take_key).collect();
        let keys = keys.ok_or_else(|| {
            error!(InvalidInput, "key_indexes of a predecessor are repeated or out of range")
        })?;
        let delta = find_last_commit(history, predecessor, &keys)?;
        let (mut indexes, mut rows) = (Vec::new(), Vec::new());
        for (&index, key) in predecessor.key_indexes.iter().zip(keys.iter()) {
            let position = delta.change.written_keys.iter().position(|other| *other == *key);
            let position = position.ok_or_else(|| {
                error!(
                    InvalidInput,
                    "version {} did not write key {}",
                    delta.version,
                    format_key(key)
                )
            })?;
            if let Some(row) = find_added_row(&delta, position as u32) {
                indexes.push(index);
                rows.push(row);
            }
        }
        follow_relocations(history, delta.version, &mut rows)?;
        replaced_rows.extend(indexes.into_iter().zip(rows));
    }
    Ok(other_keys.into_iter().flatten().collect())
}

/// Fails with `Conflict` unless the last commit that wrote one of `keys` is `predecessor`.
fn find_last_commit(
    history: &TableHistory,
    predecessor: &Predecessor,
    keys: &KeyList,
) -> Result<std::sync::Arc<Delta>> {
    let Err(error) = history.check_conflicts(predecessor.read_version, keys, &[]) else {
        let id = predecessor.transaction_id;
        let message = format!("the write builds on transaction {id}, which has not committed");
        return Err(build_conflict(history.get_head().version, message));
    };
    let delta = error.conflict.as_ref().and_then(|it| history.get_delta(it.winning_version));
    delta.filter(|delta| predecessor.is_committed_by(delta)).ok_or(error)
}

/// `None` if `delta` adds no more than `row_index` rows.
fn find_added_row(delta: &Delta, row_index: u32) -> Option<DeletedRow> {
    let mut offset = row_index;
    for fragment in delta.change.added_fragments.iter().map(|state| &state.fragment) {
        if let Some(row_id) = fragment.row_ids.get_row_id(offset) {
            let address = RowAddress { fragment_id: fragment.id, offset };
            return Some(DeletedRow { row_id, address });
        }
        offset -= fragment.physical_row_count;
    }
    None
}
