//! Dictionary encoding of the types that Arrow's cast does not encode, such as Booleans.

use std::{collections::HashMap, sync::Arc};

use arrow::{
    array::{ArrayRef, DictionaryArray, UInt64Array},
    compute::take,
    error::Result,
    row::{RowConverter, SortField},
};

/// A dictionary of the distinct values of `array`, with keys of 64 bits.
pub(crate) fn build_dictionary(array: &ArrayRef) -> Result<ArrayRef> {
    let converter = RowConverter::new(vec![SortField::new(array.data_type().clone())])?;
    let (values, nulls) =
        (converter.convert_columns(std::slice::from_ref(array))?, array.logical_nulls());
    let (mut keys_by_value, mut first_indices) = (HashMap::new(), Vec::new());
    let assign_key = |index| {
        nulls.as_ref().is_none_or(|nulls| nulls.is_valid(index)).then(|| {
            *keys_by_value.entry(values.row(index)).or_insert_with(|| {
                first_indices.push(index as u64);
                first_indices.len() as u64 - 1
            })
        })
    };
    let keys: UInt64Array = (0..array.len()).map(assign_key).collect();
    let distinct_values = take(array, &UInt64Array::from(first_indices), None)?;
    Ok(Arc::new(DictionaryArray::try_new(keys, distinct_values)?))
}
