//! A hash of the values of rows. It does not depend on how they are split into record batches, on
//! the order of their columns, on their layout in Arrow, or on the bytes under a null.

use std::ops::Range;

use arrow::{
    array::{Array, ArrayRef, AsArray, RecordBatch, downcast_dictionary_array, downcast_run_array},
    datatypes::{ArrowNativeType, DataType, Fields},
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::lists::ListRanges;

/// Continues the hash `seed` with the rows of `batch`. It takes time proportional to
/// [`crate::measure_rows`] in the batch's own schema.
pub fn hash_rows(batch: &RecordBatch, seed: u64) -> u64 {
    let hash_row = build_struct_hasher(batch.schema_ref().fields(), batch.columns());
    (0..batch.num_rows()).fold(seed, hash_row)
}

/// Continues a hash with the value at an index.
type ValueHasher = Box<dyn Fn(u64, usize) -> u64>;

fn hash_number(seed: u64, number: usize) -> u64 {
    xxh3_64_with_seed(&(number as u64).to_le_bytes(), seed)
}

fn hash_null(seed: u64) -> u64 {
    xxh3_64_with_seed(b"null", !seed)
}

fn build_struct_hasher(fields: &Fields, columns: &[ArrayRef]) -> ValueHasher {
    let mut columns: Vec<_> = fields.iter().map(|field| field.name()).zip(columns).collect();
    columns.sort_by_key(|(name, _)| *name);
    let hashers: Vec<_> = (columns.into_iter())
        .map(|(name, column)| (xxh3_64_with_seed(name.as_bytes(), 0), build_hasher(column)))
        .collect();
    Box::new(move |seed, index| {
        hashers.iter().fold(seed, |seed, (name_hash, hasher)| hasher(seed ^ name_hash, index))
    })
}

fn build_hasher(array: &ArrayRef) -> ValueHasher {
    let hasher = build_valid_value_hasher(array);
    let Some(nulls) = array.nulls().cloned() else { return hasher };
    Box::new(
        move |seed, index| {
            if nulls.is_valid(index) { hasher(seed, index) } else { hash_null(seed) }
        },
    )
}

fn build_valid_value_hasher(array: &ArrayRef) -> ValueHasher {
    use DataType::*;
    macro_rules! build_bytes_hasher {
        ($values:expr) => {{
            let values = $values.clone();
            Box::new(move |seed, index| xxh3_64_with_seed(values.value(index).as_ref(), seed))
        }};
    }
    if let Some(hash_range) = build_primitive_hasher(array) {
        return Box::new(move |seed, index| hash_range(seed, index..index + 1));
    }
    match array.data_type() {
        Boolean => {
            let values = array.as_boolean().values().clone();
            Box::new(move |seed, index| hash_number(seed, values.value(index).into()))
        }
        Utf8 => build_bytes_hasher!(array.as_string::<i32>()),
        LargeUtf8 => build_bytes_hasher!(array.as_string::<i64>()),
        Utf8View => build_bytes_hasher!(array.as_string_view()),
        Binary => build_bytes_hasher!(array.as_binary::<i32>()),
        LargeBinary => build_bytes_hasher!(array.as_binary::<i64>()),
        BinaryView => build_bytes_hasher!(array.as_binary_view()),
        FixedSizeBinary(_) => build_bytes_hasher!(array.as_fixed_size_binary()),
        Struct(fields) => build_struct_hasher(fields, array.as_struct().columns()),
        Dictionary(..) => downcast_dictionary_array!(array => {
            let (keys, hasher) = (array.keys().clone(), build_hasher(array.values()));
            Box::new(move |seed, index| hasher(seed, keys.value(index).as_usize()))
        }, _ => unreachable!("the array is a dictionary")),
        RunEndEncoded(..) => downcast_run_array!(array => {
            let (run_ends, hasher) = (array.run_ends().clone(), build_hasher(array.values()));
            Box::new(move |seed, index| hasher(seed, run_ends.get_physical_index(index)))
        }, _ => unreachable!("the array is run-end encoded")),
        _ => match ListRanges::new(array) {
            Some(lists) => build_list_hasher(lists),
            // The type is `Null`, or a union, which no table accepts.
            None => Box::new(|seed, _| hash_null(seed)),
        },
    }
}

/// Hashes a range of values, with their type, in one call. It ignores nulls.
fn build_primitive_hasher(array: &ArrayRef) -> Option<impl Fn(u64, Range<usize>) -> u64 + use<>> {
    let width = array.data_type().primitive_width()?;
    let type_hash = xxh3_64_with_seed(array.data_type().to_string().as_bytes(), 0);
    let data = array.to_data();
    let bytes = data.buffers()[0].slice(data.offset() * width);
    Some(move |seed: u64, range: Range<usize>| {
        xxh3_64_with_seed(&bytes[range.start * width..range.end * width], seed ^ type_hash)
    })
}

fn build_list_hasher(lists: ListRanges) -> ValueHasher {
    let (hash_element, hash_range) =
        (build_hasher(&lists.elements), build_primitive_hasher(&lists.elements));
    let nulls = lists.elements.nulls().cloned();
    Box::new(move |seed, index| {
        let range = lists.get_range(index);
        let seed = hash_number(seed, range.len());
        let has_nulls =
            || nulls.as_ref().is_some_and(|it| it.slice(range.start, range.len()).null_count() > 0);
        match &hash_range {
            Some(hash_range) if !range.is_empty() && !has_nulls() => hash_range(seed, range),
            _ => range.fold(seed, &hash_element),
        }
    })
}
