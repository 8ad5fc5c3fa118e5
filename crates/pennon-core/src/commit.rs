//! Commit requests: what a writer intends, before the leader rebases it.

use std::{borrow::Cow, collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Change, DataFile, DeletedRow, Fragment, FragmentId, KeyList, Predecessor, RowId, RowIdSequence,
    TableDefinition, TableId, TransactionId, Version, WrittenKeys,
};

/// A data file that becomes one fragment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewFragment {
    pub files: Vec<DataFile>,
    pub row_count: u32,
}

/// An append, upsert or delete.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteIntent {
    /// The commit conflicts with later commits that wrote one of its rows or keys.
    pub base_version: Version,
    /// The version at which keys and row ids were resolved to the addresses below. It is not
    /// older than `base_version`.
    pub resolved_version: Version,
    /// The schema that the files were written with.
    pub schema_hash: u64,
    pub fragments: Vec<NewFragment>,
    /// Each row that an upsert replaces, after the index of its replacement among the new rows.
    /// Sorted by that index.
    #[serde(with = "crate::encoding::packed")]
    pub replaced_rows: Vec<(u32, DeletedRow)>,
    #[serde(with = "crate::encoding::packed")]
    pub deleted_rows: Vec<DeletedRow>,
    /// The row ids that a delete names and that were not live. They must still be absent.
    pub absent_row_ids: Vec<RowId>,
    /// The table's `next_row_id` before the lookup of `absent_row_ids`.
    pub resolved_next_row_id: u64,
    /// As [`Change::written_keys`].
    pub written_keys: KeyList,
    /// For a write that may omit columns, the catalog time at which it started. It conflicts with
    /// a backfill that was not visible by then.
    pub omits_columns_since_ms: Option<u64>,
    /// As [`Change::transaction_properties`].
    pub transaction_properties: BTreeMap<String, String>,
    /// `base_version` does not apply to their keys, and `replaced_rows` omits their rows.
    #[serde(default)]
    pub predecessors: Vec<Predecessor>,
    /// Replaces `written_keys` after [`Self::compress_keys`].
    #[serde(default)]
    pub appended_key_runs: Option<WrittenKeys>,
}

impl WriteIntent {
    /// A bulk append of consecutive integer keys then costs the leader nothing for each key.
    pub fn compress_keys(&mut self) {
        const MIN_KEY_COUNT: usize = 4096;
        let is_append = self.replaced_rows.is_empty()
            && self.deleted_rows.is_empty()
            && self.predecessors.is_empty();
        if is_append && !self.fragments.is_empty() && self.written_keys.len() >= MIN_KEY_COUNT {
            self.appended_key_runs = WrittenKeys::find_runs(&self.written_keys);
            if self.appended_key_runs.is_some() {
                self.written_keys = KeyList::default();
            }
        }
    }

    /// The written keys, whether or not they are compressed.
    pub fn list_keys(&self) -> Cow<'_, KeyList> {
        let Some(runs) = &self.appended_key_runs else { return Cow::Borrowed(&self.written_keys) };
        let mut keys = KeyList::with_capacity(runs.len());
        runs.iter().for_each(|key| keys.push_encoded(&key));
        Cow::Owned(keys)
    }
}

/// Replaces fragments by others that hold the rows that were live in them at `read_version`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CompactionIntent {
    pub read_version: Version,
    pub source_fragment_ids: Vec<FragmentId>,
    /// Their rows are sorted by row id, within each and across them. The leader assigns their ids.
    pub fragments: Vec<Fragment>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Intent {
    /// Version 1 of a declared table. Only the fragments and keys of `write` are used.
    Create {
        definition: Arc<TableDefinition>,
        write: WriteIntent,
    },
    Write(WriteIntent),
    Compaction(CompactionIntent),
    /// The commit of a Lance client: compare-and-swap on `parent_version`, with no rebase. The
    /// other fields are those of [`crate::Operation::Lance`].
    Lance {
        parent_version: Version,
        change: Change,
        transaction: Bytes,
        is_row_level: bool,
    },
    /// Recycles the table's fragment ids. The leader sends it when they are about to run out.
    Renumbering,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CommitRequest {
    pub transaction_id: TransactionId,
    pub table_id: TableId,
    pub intent: Intent,
}

/// An acknowledged commit. A repeat of its transaction id gets the same result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitResult {
    pub version: Version,
    /// The ids of the appended or upserted rows, in input order.
    pub row_ids: RowIdSequence,
}
