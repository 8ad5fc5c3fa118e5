//! Adds amounts to the numeric columns of stored rows.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, RecordBatch},
    compute::{
        cast, is_null,
        kernels::{numeric::add, zip::zip},
    },
    datatypes::{DataType, Decimal128Type, Decimal256Type, Field, Float64Type, Schema},
    util::display::array_value_to_string,
};
use pennon_core::{Result, format_key};

use crate::{
    PartialBatch,
    convert::{build_batch, cast_exactly},
    encode_keys, is_key_field,
    path::Path,
    types::get_value_type,
};

/// Holds the sum of any two 64-bit integers.
const INTEGER_SUM_TYPE: DataType = DataType::Decimal128(21, 0);

/// `rows` are in the table's schema, and `amounts` are a user's rows with the same keys. A stored
/// null counts as 0. An amount that is null or omitted leaves the stored value as it is.
pub fn add_amounts(rows: &RecordBatch, amounts: &RecordBatch) -> Result<RecordBatch> {
    let fields = rows.schema_ref().fields();
    let is_incremented =
        |field: &Field| !is_key_field(field) && amounts.column_by_name(field.name()).is_some();
    let mut amount_fields = Vec::new();
    for field in fields.iter() {
        amount_fields.push(match is_incremented(field) {
            true => Arc::new(Field::new(field.name(), select_amount_type(field)?, true)),
            false => field.clone(),
        });
    }
    let converted = PartialBatch::new(amounts, &Schema::new(amount_fields))?;
    let mut columns = rows.columns().to_vec();
    for (index, field) in fields.iter().enumerate().filter(|(_, field)| is_incremented(field)) {
        let (path, amounts) = (Path::new(field), converted.get_batch().column(index));
        let sums = path.add_context(add_column(&columns[index], amounts))?;
        if let Some(row_index) = path.add_context(find_overflow(amounts, &sums))? {
            let key_index = fields.iter().position(|field| is_key_field(field)).unwrap_or_default();
            let keys = encode_keys(&rows.column(key_index).slice(row_index, 1))?;
            return Err(path.build_error(format_args!(
                "of the row with key {} would not be a finite {} after an increment by {}",
                keys.iter().map(format_key).collect::<String>(),
                field.data_type(),
                array_value_to_string(amounts, row_index).unwrap_or_default()
            )));
        }
        columns[index] = path.add_context(cast_exactly(&sums, field.data_type()))?;
    }
    build_batch(rows.schema(), columns, rows.num_rows())
}

/// An amount may be negative, and may exceed the range of a narrow column.
fn select_amount_type(field: &Field) -> Result<DataType> {
    let refuse_type = |type_name: &dyn std::fmt::Display| {
        Path::new(field).build_error(format_args!(
            "has type {type_name}, but only a number can be incremented; set it with an update"
        ))
    };
    if let Some(extension_name) = field.extension_type_name() {
        return Err(refuse_type(&extension_name));
    }
    match get_value_type(field.data_type()) {
        data_type if data_type.is_integer() => Ok(DataType::Int64),
        data_type if data_type.is_floating() => Ok(DataType::Float64),
        data_type if data_type.is_decimal() => Ok(data_type.clone()),
        data_type => Err(refuse_type(data_type)),
    }
}

/// The sums in the value type of `stored`. One that the type cannot hold is null or infinite.
fn add_column(stored: &ArrayRef, amounts: &ArrayRef) -> arrow::error::Result<ArrayRef> {
    let value_type = get_value_type(stored.data_type());
    let sum_type = if value_type.is_integer() { &INTEGER_SUM_TYPE } else { amounts.data_type() };
    let stored = cast(stored, value_type)?;
    let (wide_stored, wide_amounts) = (cast(&stored, sum_type)?, cast(amounts, sum_type)?);
    let sums = cast(&add(&wide_stored, &wide_amounts)?, value_type)?;
    let sums = zip(&is_null(&stored)?, &cast(&wide_amounts, value_type)?, &sums)?;
    let sums: ArrayRef = match value_type {
        // The sum of two decimals of the widest precision keeps that type, whatever its digits.
        DataType::Decimal128(precision, _) => {
            let sums = sums.as_primitive::<Decimal128Type>();
            Arc::new(sums.null_if_overflow_precision(*precision).with_data_type(value_type.clone()))
        }
        DataType::Decimal256(precision, _) => {
            let sums = sums.as_primitive::<Decimal256Type>();
            Arc::new(sums.null_if_overflow_precision(*precision).with_data_type(value_type.clone()))
        }
        _ => sums,
    };
    zip(&is_null(amounts)?, &stored, &sums)
}

/// The first row that has an amount, and whose sum is null or not finite.
fn find_overflow(amounts: &ArrayRef, sums: &ArrayRef) -> arrow::error::Result<Option<usize>> {
    let floats = sums.data_type().is_floating().then(|| cast(sums, &DataType::Float64));
    let floats = floats.transpose()?;
    let is_finite = |index| {
        floats.as_ref().is_none_or(|it| it.as_primitive::<Float64Type>().value(index).is_finite())
    };
    let is_valid = |index| sums.is_valid(index) && is_finite(index);
    Ok((0..sums.len()).find(|&index| amounts.is_valid(index) && !is_valid(index)))
}
