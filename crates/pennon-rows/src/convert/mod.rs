//! The one conversion of users' values to a table's types. A value is stored exactly as it was
//! given, or refused with its column's path. Rounding to a narrower float is the one exception.

mod json;
mod nested;
mod scalar;

use std::{panic::AssertUnwindSafe, sync::Arc};

use arrow::{
    array::{
        Array, ArrayRef, AsArray, RecordBatch, RecordBatchOptions, UInt64Array, downcast_run_array,
        new_null_array,
    },
    buffer::NullBuffer,
    compute::{CastOptions, cast, cast_with_options, take},
    datatypes::{DataType, Field, Schema, UInt64Type},
};
pub(crate) use json::MAX_ELEMENT_COUNT as MAX_JSON_ELEMENT_COUNT;
pub use json::MAX_JSON_DEPTH;
use pennon_core::{Result, ensure, error};

use crate::{
    dictionary::build_dictionary,
    keys::{check_key_size, is_key_field},
    measure::{MAX_DECODED_BYTES, measure_rows},
    path::Path,
    types::{self, OmittedFields, get_value_type},
};

/// Converts the columns of `batch`, which `schema` must have, in the order of `schema`. A column
/// that `batch` lacks is `None`. Nulls are allowed at the rows that `omitted_rows` marks as null.
pub(crate) fn convert_columns(
    batch: &RecordBatch,
    schema: &Schema,
    omitted_rows: &[Option<NullBuffer>],
) -> Result<Vec<Option<ArrayRef>>> {
    let columns: Vec<_> =
        schema.fields().iter().map(|field| batch.column_by_name(field.name())).collect();
    types::check_columns(batch.schema_ref(), schema, OmittedFields::Allow)?;
    ensure!(
        measure_rows(batch, schema) <= MAX_DECODED_BYTES,
        LimitExceeded,
        "a record batch of {} rows takes more than {MAX_DECODED_BYTES} bytes in the table's types; send smaller batches",
        batch.num_rows()
    );
    let convert_column = |(index, field): (usize, &Arc<Field>)| {
        let (Some(column), path) = (columns[index], Path::new(field)) else { return Ok(None) };
        let convert = || convert_array(column, field, omitted_rows[index].as_ref(), &path);
        // Arrow's kernels assert on some valid but unusual types, such as extreme decimal scales.
        std::panic::catch_unwind(AssertUnwindSafe(convert))
            .unwrap_or_else(|_| Err(path.build_type_error(column.data_type(), field.data_type())))
            .map(Some)
    };
    schema.fields().iter().enumerate().map(convert_column).collect()
}

pub(crate) fn build_batch(
    schema: Arc<Schema>,
    columns: Vec<ArrayRef>,
    row_count: usize,
) -> Result<RecordBatch> {
    let options = RecordBatchOptions::new().with_row_count(Some(row_count));
    RecordBatch::try_new_with_options(schema, columns, &options)
        .map_err(|error| error!(InvalidInput, "the data does not match the schema: {error}"))
}

/// `array` has passed [`types::check_columns`]. Its values under `parent_nulls` are undefined:
/// they are neither checked nor kept.
fn convert_array(
    array: &ArrayRef,
    field: &Field,
    parent_nulls: Option<&NullBuffer>,
    path: &Path,
) -> Result<ArrayRef> {
    let array = path.add_context(unpack_values(array))?;
    let nulls = NullBuffer::union(array.logical_nulls().as_ref(), parent_nulls);
    let nulls = nulls.filter(|nulls| nulls.null_count() > 0);
    let count_nulls = |nulls: Option<&NullBuffer>| nulls.map_or(0, NullBuffer::null_count);
    if !field.is_nullable() && count_nulls(nulls.as_ref()) > count_nulls(parent_nulls) {
        return Err(path.build_error("is not nullable, but has a null value"));
    }
    if array.data_type().is_null() {
        return Ok(new_null_array(field.data_type(), array.len()));
    }
    let target = get_value_type(field.data_type());
    let values = match target {
        DataType::Struct(fields) => nested::convert_struct(array.as_struct(), fields, nulls, path)?,
        _ if target.is_nested() => nested::convert_list(&array, target, nulls, path)?,
        _ if array.data_type() == target && !target.is_string() => array,
        _ if parent_nulls.is_none() => scalar::convert_values(&array, target, path)?,
        _ => {
            let data = array.to_data().into_builder().nulls(nulls).build();
            let array = arrow::array::make_array(path.add_context(data)?);
            scalar::convert_values(&array, target, path)?
        }
    };
    if types::is_json_field(field) {
        if is_key_field(field) {
            // A lookup applies the limit before the text is normalized, so a write does too.
            let texts = path.add_context(cast(&values, &DataType::LargeBinary))?;
            texts.as_binary::<i64>().iter().flatten().try_for_each(check_key_size)?;
        }
        json::check_values(&values, path)?;
    }
    path.add_context(cast_exactly(&values, field.data_type()))
}

/// Replaces a dictionary or run-end encoding with the values.
fn unpack_values(array: &ArrayRef) -> arrow::error::Result<ArrayRef> {
    match array.data_type() {
        DataType::Dictionary(..) => {
            let dictionary = array.as_any_dictionary();
            if dictionary.values().is_empty() {
                return Ok(new_null_array(get_value_type(array.data_type()), array.len()));
            }
            unpack_values(&take_values(dictionary.values(), dictionary.keys())?)
        }
        DataType::RunEndEncoded(_, values) => {
            unpack_values(&cast_exactly(array, values.data_type())?)
        }
        _ => Ok(array.clone()),
    }
}

/// Arrow's `take` of a run-end array ignores the validity of the indices.
fn take_values(values: &ArrayRef, indices: &dyn Array) -> arrow::error::Result<ArrayRef> {
    downcast_run_array!(values => {
        let indices = cast(indices, &DataType::UInt64)?;
        let find_run = |index: u64| values.get_physical_index(index as usize) as u64;
        let indices = indices.as_primitive::<UInt64Type>().iter();
        take_values(values.values(), &UInt64Array::from_iter(indices.map(|it| it.map(find_run))))
    }, _ => take(values, indices, None))
}

/// Fails where Arrow's default cast gives a null.
pub(crate) fn cast_exactly(array: &ArrayRef, target: &DataType) -> arrow::error::Result<ArrayRef> {
    if array.data_type() == target {
        return Ok(array.clone());
    }
    let options = CastOptions { safe: false, ..Default::default() };
    cast_with_options(array, target, &options).or_else(|error| match target {
        DataType::Dictionary(_, value_type) => {
            let dictionary = build_dictionary(&cast_exactly(array, value_type)?)?;
            cast_with_options(&dictionary, target, &options).or(Err(error))
        }
        _ => Err(error),
    })
}
