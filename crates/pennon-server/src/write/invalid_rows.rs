//! Names the row that a conversion has refused. The conversion works on whole columns.

use arrow::{array::RecordBatch, util::display::array_value_to_string};
use pennon_core::{Error, ErrorKind, Result};

use crate::pages::Schemas;

const MAX_KEY_TEXT_BYTES: usize = 256;

/// Returns `convert(rows)`. `first_row_index` is the index of `rows` in the input, if it is known.
pub fn convert_rows<T>(
    schemas: &Schemas,
    rows: &RecordBatch,
    first_row_index: Option<usize>,
    convert: impl Fn(&RecordBatch) -> Result<T>,
) -> Result<T> {
    convert(rows).map_err(|error| {
        // A wrong name or type is no fault of a row.
        if error.kind != ErrorKind::InvalidInput || convert(&rows.slice(0, 0)).is_err() {
            return error;
        }
        let (mut index, mut row_count) = (0, rows.num_rows());
        while row_count > 1 {
            let half_count = row_count / 2;
            match convert(&rows.slice(index, half_count)) {
                Err(_) => row_count = half_count,
                Ok(_) => (index, row_count) = (index + half_count, row_count - half_count),
            }
        }
        let Err(error) = convert(&rows.slice(index, row_count)) else { return error };
        let keys = (schemas.definition.primary_key.as_ref())
            .and_then(|name| rows.column_by_name(name))
            .filter(|keys| keys.is_valid(index));
        let key = keys.and_then(|keys| array_value_to_string(keys, index).ok());
        let row = match (first_row_index, key.filter(|key| key.len() <= MAX_KEY_TEXT_BYTES)) {
            (Some(first_index), Some(key)) => format!("row {}, key {key}", first_index + index),
            (Some(first_index), None) => format!("row {}", first_index + index),
            (None, Some(key)) => format!("key {key}"),
            (None, None) => return error,
        };
        Error { message: format!("{} ({row})", error.message), ..error }
    })
}
