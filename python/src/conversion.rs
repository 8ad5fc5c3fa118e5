//! Keys and row ids. Keys are sent encoded, so their conversion cannot be left to the server.

use arrow::{
    array::RecordBatch,
    datatypes::{DataType, Field, Schema},
};
use pennon_client::{RowSelector, WriteOperation};
use pennon_core::{KeyList, Result, RowId, error};
use pennon_rows::{check_keys, encode_keys, is_key_field, read_ipc_stream, write_ipc_stream};
use pyo3::{
    prelude::*,
    types::{PyBytes, PyInt, PyList, PyString},
};

use crate::{
    arrow_import::{import_field, import_table},
    call::convert_error,
};

#[pyclass(frozen)]
pub struct Keys {
    encoded: KeyList,
    tick_keys: Option<TickKeys>,
}

/// Dates, timestamps or periods, as they were given. Their encoding holds no unit, so it names other
/// rows if the cached key type has been replaced.
#[derive(Clone)]
pub struct TickKeys(Vec<RecordBatch>);

impl TickKeys {
    /// Leaves the conversion to the server, which has the current key type.
    pub fn build_delete(&self) -> Result<WriteOperation> {
        let keys = encode_batches(&self.0, None)?;
        let Some(batch) = self.0.first().filter(|_| !keys.is_empty()) else {
            return Ok(WriteOperation::Delete(RowSelector::Keys(keys)));
        };
        let key_schema = write_ipc_stream(batch.schema_ref(), &[])?;
        Ok(WriteOperation::DeleteTypedKeys { keys, key_schema })
    }

    pub fn convert_for_schema(&self, schema: &Schema) -> Result<RowSelector> {
        let key_field = schema.fields().iter().find(|field| is_key_field(field));
        encode_batches(&self.0, key_field.map(AsRef::as_ref)).map(RowSelector::Keys)
    }
}

fn encode_batches(batches: &[RecordBatch], key_field: Option<&Field>) -> Result<KeyList> {
    let mut keys = KeyList::default();
    for batch in batches {
        let (column, field) = (batch.column(0), batch.schema_ref().field(0));
        keys.append_keys(&match key_field {
            Some(key_field) => pennon_rows::convert_keys(column, field, key_field)?,
            None => encode_keys(column)?,
        });
    }
    Ok(keys)
}

/// `keys` is an Arrow table with one column. Without `key_field`, only the server checks them.
#[pyfunction]
pub fn convert_keys(
    keys: &Bound<'_, PyAny>,
    key_field: Option<Bound<'_, PyAny>>,
) -> PyResult<Keys> {
    let key_field: Option<Field> = key_field.as_ref().map(import_field).transpose()?;
    let (schema, batches) = import_table(keys)?;
    let encoded = encode_batches(&batches, key_field.as_ref()).map_err(convert_error)?;
    let has_unit = schema.fields().iter().map(AsRef::as_ref).chain(&key_field).any(|field| {
        field.data_type().is_temporal()
            || field.extension_type_metadata().is_some_and(|text| !text.is_empty())
    });
    // The request outlives this call, so it must not share Python's buffers.
    let copy_keys = || Ok(TickKeys(read_ipc_stream(write_ipc_stream(&schema, &batches)?)?.1));
    Ok(Keys { encoded, tick_keys: has_unit.then(copy_keys).transpose().map_err(convert_error)? })
}

/// Encodes a list of `int`, `str` or `bytes` values of the key type, without an Arrow array. `None`
/// for all other input, which [`convert_keys`] converts or refuses.
pub fn convert_plain_keys(keys: &Bound<'_, PyAny>, schema: &Schema) -> Option<RowSelector> {
    let keys = keys.cast_exact::<PyList>().ok()?;
    let field = schema.fields().iter().find(|field| is_key_field(field))?;
    if field.extension_type_name().is_some() {
        return None;
    }
    let mut encoded = KeyList::with_capacity(keys.len());
    for key in keys {
        match field.data_type() {
            DataType::Utf8 | DataType::LargeUtf8 => {
                encoded.push_bytes(key.cast_exact::<PyString>().ok()?.to_str().ok()?.as_bytes());
            }
            DataType::Binary | DataType::LargeBinary | DataType::FixedSizeBinary(_) => {
                encoded.push_bytes(key.cast_exact::<PyBytes>().ok()?.as_bytes());
            }
            key_type if key_type.is_integer() => {
                encoded.push_integer(key.cast_exact::<PyInt>().ok()?.extract::<i64>().ok()?);
            }
            _ => return None,
        }
    }
    check_keys(&encoded, field).ok().map(|()| RowSelector::Keys(encoded))
}

/// `rows` is [`Keys`] or a list of row ids.
pub fn get_tick_keys(rows: &Bound<'_, PyAny>) -> Option<TickKeys> {
    rows.cast::<Keys>().ok()?.get().tick_keys.clone()
}

/// `rows` is [`Keys`] or a list of row ids.
pub fn import_row_selector(rows: &Bound<'_, PyAny>) -> PyResult<RowSelector> {
    let Ok(row_ids) = rows.cast::<PyList>() else {
        return Ok(RowSelector::Keys(rows.cast::<Keys>()?.get().encoded.clone()));
    };
    let convert_row_id = |item: Bound<'_, PyAny>| {
        // NumPy 1 converts its Booleans to integers too.
        let is_boolean = !item.is_exact_instance_of::<PyInt>() && item.extract::<bool>().is_ok();
        let row_id = item.extract().ok().filter(|_| !is_boolean);
        row_id.map(RowId).ok_or_else(|| {
            convert_error(error!(
                InvalidInput,
                "row id {item:?} is not an integer from 0 to 2**64 - 1"
            ))
        })
    };
    row_ids.iter().map(convert_row_id).collect::<PyResult<_>>().map(RowSelector::RowIds)
}
