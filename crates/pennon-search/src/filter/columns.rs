//! The columns that a filter reads.

use std::{hash::BuildHasher, sync::Arc};

use arrow::{
    array::{
        Array, ArrayRef, AsArray, BooleanArray, BooleanBufferBuilder, RecordBatch, UInt16Array,
    },
    compute::{cast, is_null, kernels::cmp, nullif},
    datatypes::{DataType, Float32Type, Float64Type},
};
use foldhash::quality::FixedState;
use pennon_core::Result;

use super::convert_error;

/// A top-level column, or a field of its structs.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ColumnPath {
    pub column_name: String,
    pub(super) column_index: usize,
    /// The index of the child at each level of structs.
    pub(super) child_indexes: Vec<usize>,
}

impl ColumnPath {
    /// Identifies the path within a schema, also among other paths: it starts with its length.
    pub fn iter_indexes(&self) -> impl Iterator<Item = usize> {
        [self.child_indexes.len(), self.column_index]
            .into_iter()
            .chain(self.child_indexes.iter().copied())
    }

    /// The values in `batch`, which has the top-level column, in the type in which they are compared.
    pub fn extract_values(&self, batch: &RecordBatch) -> Result<ArrayRef> {
        let extract_values = || {
            let mut array = batch.column(batch.schema_ref().index_of(&self.column_name)?).clone();
            for &index in &self.child_indexes {
                array = nullif(array.as_struct().column(index), &is_null(&array)?)?;
            }
            cast(&array, &get_compared_type(array.data_type())).map(normalize_floats)
        };
        extract_values().map_err(convert_error)
    }
}

/// Arrow orders floats by their bits: -0 before 0, and a NaN with the sign bit before all numbers.
pub(super) fn normalize_floats(array: ArrayRef) -> ArrayRef {
    if let Some(floats) = array.as_primitive_opt::<Float32Type>() {
        Arc::new(floats.unary::<_, Float32Type>(|it| if it.is_nan() { f32::NAN } else { it + 0.0 }))
    } else if let Some(floats) = array.as_primitive_opt::<Float64Type>() {
        Arc::new(floats.unary::<_, Float64Type>(|it| if it.is_nan() { f64::NAN } else { it + 0.0 }))
    } else {
        array
    }
}

/// The type in which the values of a column of `data_type` are compared.
pub(super) fn get_compared_type(data_type: &DataType) -> DataType {
    match data_type {
        DataType::Dictionary(_, value_type) => get_compared_type(value_type),
        DataType::Float16 => DataType::Float32,
        DataType::LargeUtf8 | DataType::Utf8View => DataType::Utf8,
        DataType::BinaryView | DataType::FixedSizeBinary(_) => DataType::Binary,
        other => other.clone(),
    }
}

/// The values of one column, prepared for many filters.
pub struct ColumnValues {
    pub(super) array: ArrayRef,
    /// For strings. They are compared many times faster, and most filters select by an id.
    hashes: Option<UInt16Array>,
}

fn hash_text(text: &str) -> u16 {
    FixedState::default().hash_one(text) as u16
}

impl ColumnValues {
    /// `array` has values from [`ColumnPath::extract_values`].
    pub fn new(array: ArrayRef) -> Self {
        let hashes = array.as_string_opt::<i32>().map(|strings| {
            UInt16Array::from_iter_values(
                strings.iter().map(|text| hash_text(text.unwrap_or_default())),
            )
        });
        Self { array, hashes }
    }

    pub fn get_size_bytes(&self) -> usize {
        self.array.get_array_memory_size()
            + self.hashes.as_ref().map_or(0, Array::get_array_memory_size)
    }

    /// Whether each value equals that of `literal`. `None` unless they are strings.
    pub(super) fn find_equal_strings(&self, literal: &dyn Array) -> Option<BooleanArray> {
        let (strings, text) =
            (self.array.as_string_opt::<i32>()?, literal.as_string_opt::<i32>()?.value(0));
        let has_hash =
            cmp::eq(self.hashes.as_ref()?, &UInt16Array::new_scalar(hash_text(text))).ok()?;
        let mut is_equal = BooleanBufferBuilder::new(strings.len());
        is_equal.append_n(strings.len(), false);
        for index in has_hash.values().set_indices() {
            is_equal.set_bit(index, strings.value(index) == text);
        }
        Some(BooleanArray::new(is_equal.finish(), strings.nulls().cloned()))
    }
}
