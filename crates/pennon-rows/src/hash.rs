//! A hash of the values of rows. It does not depend on how they are split into record batches, on
//! the order of their columns, on their layout in Arrow, or on the bytes under a null.

use std::{cell::Cell, ops::Range, rc::Rc};

use arrow::{
    array::{Array, ArrayRef, AsArray, RecordBatch, downcast_dictionary_array, downcast_run_array},
    datatypes::{ArrowNativeType, DataType, Fields},
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{lists::ListRanges, types::get_element_field};

/// Continues the hash `seed` with the rows of `batch`. It takes time proportional to
/// [`crate::measure_rows`] in the batch's own schema.
///
/// The low 64 bits are the hash that every release computes, in which the names of nested fields
/// can cancel out. The high 64 bits cover the nesting, and stay those of `seed` without a struct.
pub fn hash_rows(batch: &RecordBatch, seed: u128) -> u128 {
    let fields = batch.schema_ref().fields();
    let has_struct = fields.iter().any(|field| contains_struct(field.data_type()));
    let nesting = NestingHash::new(Cell::new(((seed >> 64) as u64).max(has_struct.into())));
    let hash_row = build_struct_hasher(fields, batch.columns(), &nesting);
    let value_hash = (0..batch.num_rows()).fold(seed as u64, hash_row);
    u128::from(nesting.get()) << 64 | u128::from(value_hash)
}

fn contains_struct(data_type: &DataType) -> bool {
    match data_type {
        DataType::Struct(_) => true,
        DataType::Dictionary(_, value_type) => contains_struct(value_type),
        DataType::RunEndEncoded(_, values) => contains_struct(values.data_type()),
        _ => get_element_field(data_type).is_some_and(|it| contains_struct(it.data_type())),
    }
}

/// Each valid struct continues it, with the hash of the preceding values and its number of fields.
type NestingHash = Rc<Cell<u64>>;

/// Continues a hash with the value at an index.
type ValueHasher = Box<dyn Fn(u64, usize) -> u64>;

fn hash_number(seed: u64, number: usize) -> u64 {
    xxh3_64_with_seed(&(number as u64).to_le_bytes(), seed)
}

fn hash_null(seed: u64) -> u64 {
    xxh3_64_with_seed(b"null", !seed)
}

fn build_struct_hasher(
    fields: &Fields,
    columns: &[ArrayRef],
    nesting: &NestingHash,
) -> ValueHasher {
    let mut columns: Vec<_> = fields.iter().map(|field| field.name()).zip(columns).collect();
    columns.sort_by_key(|(name, _)| *name);
    let hashers: Vec<_> = (columns.into_iter())
        .map(|(name, column)| {
            (xxh3_64_with_seed(name.as_bytes(), 0), build_hasher(column, nesting))
        })
        .collect();
    Box::new(move |seed, index| {
        hashers.iter().fold(seed, |seed, (name_hash, hasher)| hasher(seed ^ name_hash, index))
    })
}

fn build_hasher(array: &ArrayRef, nesting: &NestingHash) -> ValueHasher {
    let hasher = build_valid_value_hasher(array, nesting);
    let Some(nulls) = array.nulls().cloned() else { return hasher };
    Box::new(
        move |seed, index| {
            if nulls.is_valid(index) { hasher(seed, index) } else { hash_null(seed) }
        },
    )
}

fn build_valid_value_hasher(array: &ArrayRef, nesting: &NestingHash) -> ValueHasher {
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
        Struct(fields) => {
            let hasher = build_struct_hasher(fields, array.as_struct().columns(), nesting);
            let (nesting, field_count) = (nesting.clone(), fields.len());
            Box::new(move |seed, index| {
                nesting.set(hash_number(nesting.get() ^ seed, field_count));
                hasher(seed, index)
            })
        }
        Dictionary(..) => downcast_dictionary_array!(array => {
            let (keys, hasher) = (array.keys().clone(), build_hasher(array.values(), nesting));
            Box::new(move |seed, index| hasher(seed, keys.value(index).as_usize()))
        }, _ => unreachable!("the array is a dictionary")),
        RunEndEncoded(..) => downcast_run_array!(array => {
            let (run_ends, hasher) = (array.run_ends().clone(), build_hasher(array.values(), nesting));
            Box::new(move |seed, index| hasher(seed, run_ends.get_physical_index(index)))
        }, _ => unreachable!("the array is run-end encoded")),
        _ => match ListRanges::new(array) {
            Some(lists) => build_list_hasher(lists, nesting),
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

fn build_list_hasher(lists: ListRanges, nesting: &NestingHash) -> ValueHasher {
    let (hash_element, hash_range) =
        (build_hasher(&lists.elements, nesting), build_primitive_hasher(&lists.elements));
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
