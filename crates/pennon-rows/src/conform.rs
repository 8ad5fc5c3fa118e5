//! Converts a user's record batch to a table's schema.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, RecordBatch, RecordBatchOptions},
    compute::{CastOptions, cast_with_options},
    datatypes::{DataType, Field, Schema},
};
use pennon_core::{Result, ensure, error};

use crate::MAX_DECOMPRESSED_BYTES;

/// Orders the columns of `batch` as in `schema`, and casts between equivalent types.
///
/// Every column must be present. Strings, binary values and lists convert between their Arrow
/// encodings, integers convert if every value fits, and numbers convert to floating point.
pub fn conform_batch(batch: &RecordBatch, schema: &Schema) -> Result<RecordBatch> {
    let input_fields = batch.schema_ref().fields();
    for (index, field) in input_fields.iter().enumerate() {
        let name = field.name();
        ensure!(
            schema.fields().find(name).is_some(),
            InvalidInput,
            "column {name:?} is not in the table's schema"
        );
        let is_repeated = input_fields[..index].iter().any(|other| other.name() == name);
        ensure!(!is_repeated, InvalidInput, "column {name:?} is repeated");
    }
    let columns = schema.fields().iter().map(|field| {
        let column = batch.column_by_name(field.name());
        let column =
            column.ok_or_else(|| error!(InvalidInput, "column {:?} is missing", field.name()))?;
        conform_column(column, field)
    });
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    let columns = columns.collect::<Result<_>>()?;
    RecordBatch::try_new_with_options(Arc::new(schema.clone()), columns, &options)
        .map_err(|error| error!(InvalidInput, "the data does not match the schema: {error}"))
}

fn conform_column(column: &ArrayRef, field: &Field) -> Result<ArrayRef> {
    let (name, source_type, target_type) = (field.name(), column.data_type(), field.data_type());
    ensure!(
        field.is_nullable() || column.logical_null_count() == 0,
        InvalidInput,
        "column {name:?} is not nullable, but has a null value"
    );
    if source_type == target_type {
        return Ok(column.clone());
    }
    let describe_mismatch =
        || format!("column {name:?} has type {source_type}, but the table has {target_type}");
    ensure!(is_convertible(source_type, target_type), InvalidInput, "{}", describe_mismatch());
    // A null takes no bytes in the input, but its full width in a fixed-size list.
    let min_bytes = compute_fixed_width(target_type).saturating_mul(column.len() as u64);
    ensure!(
        min_bytes <= MAX_DECOMPRESSED_BYTES,
        LimitExceeded,
        "column {name:?} takes more than {MAX_DECOMPRESSED_BYTES} bytes as {target_type}; send smaller batches"
    );
    let cast_array = |array: &ArrayRef, data_type| {
        cast_with_options(array, data_type, &CastOptions { safe: false, ..Default::default() })
            .map_err(|error| error!(InvalidInput, "{}: {error}", describe_mismatch()))
    };
    let converted = cast_array(column, target_type)?;
    let may_lose_precision = source_type.is_temporal() || source_type.is_decimal();
    ensure!(
        !may_lose_precision || &cast_array(&converted, source_type)? == column,
        InvalidInput,
        "{}, and the conversion would lose precision",
        describe_mismatch()
    );
    Ok(converted)
}

/// The bytes that every value of the type takes in Arrow, even a null.
fn compute_fixed_width(data_type: &DataType) -> u64 {
    match data_type {
        DataType::FixedSizeBinary(width) => *width as u64,
        DataType::FixedSizeList(field, size) => {
            compute_fixed_width(field.data_type()).saturating_mul(*size as u64)
        }
        DataType::Struct(fields) => fields
            .iter()
            .map(|field| compute_fixed_width(field.data_type()))
            .fold(0, u64::saturating_add),
        _ => data_type.primitive_width().unwrap_or(1) as u64,
    }
}

fn get_element_type(data_type: &DataType) -> Option<&DataType> {
    use DataType::*;
    match data_type {
        List(field) | LargeList(field) | ListView(field) | LargeListView(field) => {
            Some(field.data_type())
        }
        FixedSizeList(field, _) => Some(field.data_type()),
        _ => None,
    }
}

fn is_convertible(source: &DataType, target: &DataType) -> bool {
    use DataType::*;
    if let (Some(source), Some(target)) = (get_element_type(source), get_element_type(target)) {
        return is_convertible(source, target);
    }
    match (source, target) {
        (Null, _) => true,
        (Dictionary(_, source), _) => is_convertible(source, target),
        (_, Dictionary(_, target)) => is_convertible(source, target),
        (Utf8 | LargeUtf8 | Utf8View, Utf8 | LargeUtf8 | Utf8View) => true,
        (
            Binary | LargeBinary | BinaryView | FixedSizeBinary(_),
            Binary | LargeBinary | BinaryView | FixedSizeBinary(_),
        ) => true,
        (Timestamp(_, source_zone), Timestamp(_, target_zone)) => {
            source_zone.is_some() == target_zone.is_some()
        }
        (Duration(_), Duration(_)) | (Date32 | Date64, Date32 | Date64) => true,
        (Time32(_) | Time64(_), Time32(_) | Time64(_)) => true,
        (Map(source, _), Map(target, _)) => match (source.data_type(), target.data_type()) {
            (Struct(source), Struct(target)) => source
                .iter()
                .zip(target)
                .all(|(source, target)| is_convertible(source.data_type(), target.data_type())),
            _ => false,
        },
        (Struct(source), Struct(target)) => {
            source.len() == target.len()
                && target.iter().all(|target| {
                    source.find(target.name()).is_some_and(|(_, source)| {
                        is_convertible(source.data_type(), target.data_type())
                    })
                })
        }
        _ if source.is_integer() => target.is_integer() || target.is_floating(),
        _ if source.is_floating() => target.is_floating(),
        _ if source.is_decimal() => target.is_decimal(),
        _ => source == target,
    }
}
