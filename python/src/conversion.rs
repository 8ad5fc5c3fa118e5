//! The conversions of `pennon_rows` that cannot be left to the server: of keys, which are sent
//! encoded, and of a new table's rows, whose schema defines the table.

use std::sync::Arc;

use arrow::{array::RecordBatch, datatypes::Schema};
use pennon_client::RowSelector;
use pennon_core::{KeyList, Result, RowId, error};
use pennon_rows::{build_table_schema, conform_batch, count_rows_within, encode_keys};
use pyo3::{
    prelude::*,
    types::{PyBool, PyList},
};

use crate::{
    arrow_capsules::{ArrowBatch, import_schema, import_table},
    call::convert_error,
};

/// The rows that are converted at a time.
const BATCH_BYTES: usize = 64 << 20;

#[pyclass(frozen)]
pub struct Keys(KeyList);

/// `keys` is an Arrow table with one column. Without `key_field`, only the server checks them.
#[pyfunction]
pub fn convert_keys(
    keys: &Bound<'_, PyAny>,
    key_field: Option<Bound<'_, PyAny>>,
) -> PyResult<Keys> {
    let key_field = key_field.as_ref().map(import_schema).transpose()?;
    let mut all_keys = KeyList::default();
    let (schema, batches) = import_table(keys)?;
    for column in batches.iter().flat_map(RecordBatch::columns) {
        let keys = match &key_field {
            Some(key_field) => pennon_rows::convert_keys(column, schema.field(0), key_field),
            None => encode_keys(column),
        };
        all_keys.append_keys(&keys.map_err(convert_error)?);
    }
    Ok(Keys(all_keys))
}

/// `rows` is [`Keys`] or a list of row ids.
pub fn import_row_selector(rows: &Bound<'_, PyAny>) -> PyResult<RowSelector> {
    let Ok(row_ids) = rows.cast::<PyList>() else {
        return Ok(RowSelector::Keys(rows.cast::<Keys>()?.get().0.clone()));
    };
    let convert_row_id = |item: Bound<'_, PyAny>| {
        let row_id = item.extract().ok().filter(|_| !item.is_instance_of::<PyBool>());
        row_id.map(RowId).ok_or_else(|| {
            convert_error(error!(
                InvalidInput,
                "row id {item:?} is not an integer from 0 to 2**64 - 1"
            ))
        })
    };
    row_ids.iter().map(convert_row_id).collect::<PyResult<_>>().map(RowSelector::RowIds)
}

/// The rows of a new table with `schema`, in at least one batch.
#[pyfunction]
pub fn convert_table(
    table: &Bound<'_, PyAny>,
    schema: &Bound<'_, PyAny>,
) -> PyResult<Vec<ArrowBatch>> {
    let (source_schema, batches) = import_table(table)?;
    let schema: Schema = import_schema(schema)?;
    let convert = || -> Result<_> {
        let schema = Arc::new(build_table_schema(&schema)?);
        let empty_batch = conform_batch(&RecordBatch::new_empty(source_schema), &schema)?;
        let mut converted_batches = vec![ArrowBatch(empty_batch)];
        for mut batch in batches {
            while let row_count @ 1.. = count_rows_within(&batch, &schema, BATCH_BYTES) {
                let converted_batch = conform_batch(&batch.slice(0, row_count), &schema)?;
                converted_batches.push(ArrowBatch(converted_batch));
                batch = batch.slice(row_count, batch.num_rows() - row_count);
            }
        }
        Ok(converted_batches)
    };
    table.py().detach(convert).map_err(convert_error)
}
