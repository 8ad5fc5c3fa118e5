//! Records in a file's metadata that its keys ascend with its row ids, so that they need no index.

use arrow::array::RecordBatch;
use bytes::Bytes;
use pennon_core::{Fragment, KEY_SEQUENCE_HEADER, decode_integer_key};
use pennon_rows::encode_keys;
use prost::Message;

use crate::{TableSchema, find_key_column, key_column::get_key_field_id};

/// The keys of a smaller fragment take little memory.
pub const MIN_SEQUENCE_ROW_COUNT: u32 = 8192;

/// Extends the `lance_metadata` of a file. Lance's own message has no such tag, so it reaches no
/// manifest, and a client's change to the file's fields removes it.
#[derive(Message)]
struct KeySequence {
    /// The first key, its field id and the number of runs of the row ids that were checked.
    #[prost(bytes = "bytes", tag = "1002")]
    fields: Bytes,
}

/// Checks the keys of one new file.
pub struct KeySequenceCheck<I> {
    /// The row ids, or any numbers at the same distances, of the rows that were not added yet.
    row_ids: I,
    /// Of the first row.
    first_key_and_row_id: Option<(i64, u64)>,
    is_sequence: bool,
}

impl<I: Iterator<Item = u64>> KeySequenceCheck<I> {
    pub fn new(row_ids: I, row_count: u32) -> Self {
        Self {
            row_ids,
            first_key_and_row_id: None,
            is_sequence: row_count >= MIN_SEQUENCE_ROW_COUNT,
        }
    }

    /// `rows` are the file's next rows, with all columns of `schema`.
    pub fn add_rows(&mut self, schema: &TableSchema, rows: &RecordBatch) {
        // Other keys mostly fail in the first slice.
        const SLICE_ROW_COUNT: usize = 1024;
        let Some(index) = schema.get_primary_key_index().filter(|_| self.is_sequence) else {
            return;
        };
        self.is_sequence = (0..rows.num_rows()).step_by(SLICE_ROW_COUNT).all(|start| {
            let keys =
                rows.column(index).slice(start, SLICE_ROW_COUNT.min(rows.num_rows() - start));
            encode_keys(&keys)
                .is_ok_and(|keys| keys.iter().all(|key| self.add_key(key) == Some(true)))
        });
    }

    fn add_key(&mut self, key: &[u8]) -> Option<bool> {
        let (key, row_id) = (i64::try_from(decode_integer_key(key)?).ok()?, self.row_ids.next()?);
        let (first_key, first_row_id) = *self.first_key_and_row_id.get_or_insert((key, row_id));
        Some(first_key.checked_add_unsigned(row_id.checked_sub(first_row_id)?)? == key)
    }

    /// Returns the metadata of the file. `run_count` is that of the row ids that were checked.
    pub fn mark_file(self, schema: &TableSchema, lance_metadata: Bytes, run_count: usize) -> Bytes {
        let first_row = self.first_key_and_row_id.filter(|_| self.is_sequence);
        let Some(((first_key, _), field_id)) = first_row.zip(get_key_field_id(schema)) else {
            return lance_metadata;
        };
        let fields =
            [&first_key.to_le_bytes()[..], &encode_conditions(field_id, run_count)].concat();
        [&lance_metadata[..], &KEY_SEQUENCE_HEADER, &fields].concat().into()
    }
}

/// The key of the first row, if each other key exceeds it by as much as its row id does.
pub fn find_first_sequential_key(schema: &TableSchema, fragment: &Fragment) -> Option<i64> {
    if !fragment.row_ids.is_sorted() {
        return None;
    }
    let (identity, field_id, _) = find_key_column(schema, fragment)?;
    let file = fragment.files.iter().find(|file| file.get_identity() == identity)?;
    let sequence = KeySequence::decode(file.lance_metadata.clone()).ok()?;
    let (first_key, conditions) = sequence.fields.split_first_chunk()?;
    // The commit of an upsert may have given consecutive keys any row ids.
    let run_count = fragment.row_ids.iter_ranges().len();
    (conditions == encode_conditions(field_id, run_count)).then(|| i64::from_le_bytes(*first_key))
}

fn encode_conditions(field_id: i32, run_count: usize) -> Vec<u8> {
    [field_id.to_le_bytes(), (run_count as u32).to_le_bytes()].concat()
}
