//! The rows of a read-modify-write, and their combination with the stored rows.

use arrow::{
    array::{BooleanArray, RecordBatch},
    compute::filter_record_batch,
};
use pennon_core::{KeyList, Result, error};
use pennon_rows::{PartialBatch, add_amounts, encode_keys};

use super::{WriteMode, commit::get_key_field, invalid_rows::convert_rows};
use crate::pages::Schemas;

pub struct GivenRows<'a> {
    mode: WriteMode,
    schemas: &'a Schemas,
    key_name: &'a str,
    rows: RecordBatch,
    /// The values that replace stored ones. For an increment, those are only the keys.
    partial: PartialBatch,
    pub keys: KeyList,
}

impl<'a> GivenRows<'a> {
    pub fn new(mode: WriteMode, schemas: &'a Schemas, rows: RecordBatch) -> Result<Self> {
        let key_name = get_key_field(schemas, "an upsert")?.name();
        let conform = |rows: &RecordBatch| conform_replacements(mode, schemas, key_name, rows);
        let partial = convert_rows(schemas, &rows, None, conform)?;
        let keys = encode_keys(&partial.get_batch()[key_name])?;
        Ok(Self { mode, schemas, key_name, rows, partial, keys })
    }

    /// The columns to read from the stored rows.
    pub fn list_stored_columns(&self) -> Vec<String> {
        let schema = self.schemas.lance.get_arrow_schema();
        let indexes = self.partial.list_omitted_columns().into_iter();
        let names = indexes.map(|index| schema.field(index).name().as_str());
        names.chain([self.key_name]).map(String::from).collect()
    }

    /// Whether the write leaves out the row of a key that is absent.
    pub fn skips_absent_keys(&self) -> bool {
        self.mode != WriteMode::Upsert
    }

    /// Returns whole rows. `stored_rows` has a row for each key that `is_present`.
    pub fn merge_stored_rows(
        &self,
        is_present: &[bool],
        stored_rows: &RecordBatch,
    ) -> Result<RecordBatch> {
        let mut next_indices = 0..;
        let mut stored_indices: Vec<_> =
            is_present.iter().map(|is_present| is_present.then(|| next_indices.next())?).collect();
        let (mut rows, mut partial, filtered_rows) = (&self.rows, &self.partial, &mut None);
        if self.skips_absent_keys() && is_present.contains(&false) {
            let present_rows = filter_record_batch(rows, &BooleanArray::from(is_present.to_vec()))
                .map_err(|cause| {
                    error!(Internal, "cannot skip the rows of absent keys: {cause}")
                })?;
            let values =
                conform_replacements(self.mode, self.schemas, self.key_name, &present_rows)?;
            let (present_rows, values) = filtered_rows.insert((present_rows, values));
            (rows, partial) = (present_rows, values);
            stored_indices.retain(Option::is_some);
        }
        let merged_rows = partial.merge_stored_rows(stored_rows, &stored_indices)?;
        match self.mode {
            WriteMode::Increment => add_amounts(&merged_rows, rows),
            _ => Ok(merged_rows),
        }
    }

    /// The keys that have no row after the write.
    pub fn iter_skipped_keys(&self, is_present: &[bool]) -> impl Iterator<Item = &[u8]> {
        let keys = self.keys.iter().zip(is_present);
        keys.filter(|(_, is_present)| self.skips_absent_keys() && !**is_present).map(|it| it.0)
    }
}

fn conform_replacements(
    mode: WriteMode,
    schemas: &Schemas,
    key_name: &str,
    rows: &RecordBatch,
) -> Result<PartialBatch> {
    match mode {
        WriteMode::Increment => schemas.lance.conform_partial_batch(&select_key(rows, key_name)?),
        _ => schemas.lance.conform_partial_batch(rows),
    }
}

/// The column `key_name` of a user's rows.
pub fn select_key(rows: &RecordBatch, key_name: &str) -> Result<RecordBatch> {
    (rows.schema_ref().index_of(key_name))
        .and_then(|index| rows.project(&[index]))
        .map_err(|_| error!(InvalidInput, "the primary key column {key_name:?} is missing"))
}
