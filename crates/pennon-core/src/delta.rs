//! Deltas: commits as the leader resolved them.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    CommitResult, FragmentId, FragmentState, Index, Renumbering, RowAddress, RowId, RowIdSequence,
    TableDefinition, TableId, TransactionId, Version, WrittenKeys,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeletedRow {
    pub row_id: RowId,
    pub address: RowAddress,
}

impl DeletedRow {
    pub(crate) fn has_same_fragment(&self, other: &Self) -> bool {
        self.address.fragment_id == other.address.fragment_id
    }

    pub(crate) fn is_live_in(&self, state: &FragmentState) -> bool {
        let offset = self.address.offset;
        state.fragment.row_ids.get_row_id(offset) == Some(self.row_id) && !state.is_deleted(offset)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    /// Makes version 1, with a definition and possibly fragments.
    Create,
    /// Only adds fragments.
    Append,
    /// Deletes rows and adds fragments. A replaced row keeps its stable row id.
    Upsert,
    /// Only deletes rows.
    Delete,
    /// Replaces fragments by one that holds their live rows with the same ids and values.
    Compaction,
    /// Any commit of a Lance client.
    Lance {
        /// Lance's `Transaction` message exactly as the client wrote it.
        transaction: Bytes,
        /// Whether `deleted_rows`, `written_keys` and fragments with new ids describe every
        /// change to row values and addresses, as they do for a native upsert. If not, the commit
        /// conflicts with every write that was resolved before it, and row indexes are rebuilt.
        is_row_level: bool,
    },
    /// Gives fragments lower ids, before `change` is applied. It changes no value.
    Renumbering(Renumbering),
}

/// The difference between two consecutive versions, applied in field order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Change {
    /// Rows that were live in the parent. A fragment that loses its last live row is removed.
    #[serde(with = "crate::deleted_runs")]
    pub deleted_rows: Vec<DeletedRow>,
    pub removed_fragment_ids: Vec<FragmentId>,
    /// New fragments, and replacements for fragments with the same id.
    pub added_fragments: Vec<FragmentState>,
    pub definition: Option<Arc<TableDefinition>>,
    /// The complete new list.
    pub indices: Option<Arc<Vec<Index>>>,
    pub next_fragment_id: FragmentId,
    pub next_row_id: u64,
    /// In a table with a primary key: the keys of the live rows of the fragments with new ids, in
    /// order, then the keys that the commit deletes, present or absent. Empty for a compaction.
    pub written_keys: WrittenKeys,
    /// Whether the commit changes the schema and brings values that the parent does not show: it
    /// adds a computed column, casts one, or rolls back or overwrites the table with other columns.
    pub is_backfill: bool,
    /// Whether the commit rolls back to a version from before a renumbering, with its indexes.
    pub reverts_renumbering: bool,
    /// Those of a Lance transaction that the leader rebased.
    pub transaction_properties: BTreeMap<String, String>,
    /// The size of the manifest that a Lance client committed, by which it goes on reading that version.
    pub staged_manifest_bytes: u32,
    /// The parent's top-level columns that a Lance client's commit drops, renames, casts or overwrites.
    #[serde(default)]
    pub replaced_column_names: Vec<String>,
    /// The old and the new name of those that it only renames. Empty before cluster version 7.
    #[serde(default)]
    pub renamed_columns: Vec<(String, String)>,
}

/// An estimate of the memory of [`Change::transaction_properties`].
pub fn measure_transaction_properties(properties: &BTreeMap<String, String>) -> usize {
    properties.iter().map(|(key, value)| size_of::<[String; 2]>() + key.len() + value.len()).sum()
}

/// One version of one table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Delta {
    pub table_id: TableId,
    pub version: Version,
    pub transaction_id: TransactionId,
    pub parent_transaction_id: TransactionId,
    /// The leader's Unix time. It never decreases along a table's versions.
    pub timestamp_ms: u64,
    pub operation: Operation,
    pub change: Change,
}

impl Delta {
    pub fn get_commit_result(&self) -> CommitResult {
        let mut row_ids = RowIdSequence::default();
        if matches!(self.operation, Operation::Create | Operation::Append | Operation::Upsert) {
            let fragments = self.change.added_fragments.iter().map(|state| &state.fragment);
            fragments
                .flat_map(|fragment| fragment.row_ids.iter_ranges())
                .for_each(|range| row_ids.push_range(range));
        }
        CommitResult { version: self.version, row_ids }
    }

    /// An estimate of the decoded delta's memory, the same on every node. It takes time proportional
    /// to the number of added fragments.
    pub fn get_size_bytes(&self) -> usize {
        /// Without its lists.
        const DELTA_BYTES: usize = 320;
        let change = &self.change;
        let fragment_bytes =
            change.added_fragments.iter().map(FragmentState::estimate_memory_bytes);
        let operation_bytes = match &self.operation {
            Operation::Lance { transaction, .. } => transaction.len(),
            _ => size_of_val(self.get_fragment_moves()),
        };
        DELTA_BYTES
            + operation_bytes
            + measure_transaction_properties(&change.transaction_properties)
            + fragment_bytes.sum::<usize>()
            + self.get_write_set_bytes()
            + size_of_val(change.removed_fragment_ids.as_slice())
    }

    /// The memory of the keys and the deleted rows, which no state shares.
    pub fn get_write_set_bytes(&self) -> usize {
        self.change.written_keys.get_size_bytes() + size_of_val(self.change.deleted_rows.as_slice())
    }

    /// Whether the commit may have changed rows that `change` does not list.
    pub fn is_table_level(&self) -> bool {
        matches!(
            self.operation,
            Operation::Lance { is_row_level: false, .. }
                | Operation::Renumbering(Renumbering { changes_row_ids: true, .. })
        )
    }

    /// Whether rows get new addresses and keep their values.
    pub fn is_relocation(&self) -> bool {
        matches!(self.operation, Operation::Compaction | Operation::Renumbering(_))
    }

    /// The old and new id of each fragment that a renumbering moves.
    pub fn get_fragment_moves(&self) -> &[(FragmentId, FragmentId)] {
        match &self.operation {
            Operation::Renumbering(renumbering) => &renumbering.moves,
            _ => &[],
        }
    }

    /// The fragments in which the version may differ from its parent, with repeats.
    pub fn iter_touched_fragment_ids(&self) -> impl Iterator<Item = FragmentId> {
        let Change { deleted_rows, removed_fragment_ids, added_fragments, .. } = &self.change;
        let deleted_from_ids = deleted_rows
            .chunk_by(DeletedRow::has_same_fragment)
            .map(|rows| rows[0].address.fragment_id);
        deleted_from_ids
            .chain(removed_fragment_ids.iter().copied())
            .chain(added_fragments.iter().map(|state| state.fragment.id))
            .chain(self.get_fragment_moves().iter().flat_map(|&(old_id, new_id)| [old_id, new_id]))
    }
}
