//! The size of rows after their conversion, found without converting them. A dictionary, a run, a
//! view or a null can take a byte in the input and megabytes in the table's type.

use std::ops::Range;

use arrow::{
    array::{
        Array, ArrayData, ArrayRef, AsArray, RecordBatch, downcast_dictionary_array,
        downcast_run_array, make_array,
    },
    datatypes::{ArrowNativeType, DataType, Field, Schema},
};

use crate::{
    convert::MAX_JSON_ELEMENT_COUNT,
    lists::{ListRanges, Offsets},
    types::{get_element_field, get_value_type, is_json_field},
};

/// The limit on what decoding one Arrow IPC stream allocates, and on one converted record batch.
pub const MAX_DECODED_BYTES: usize = 1 << 30;
/// What a string, a list or a struct takes in a row beside its contents.
const OFFSET_BYTES: usize = 4;

/// About the bytes that `batch` takes once it is converted to `schema`, with dictionaries
/// expanded as they are in rows. A result above [`MAX_DECODED_BYTES`] is only a lower bound.
pub fn measure_rows(batch: &RecordBatch, schema: &Schema) -> usize {
    build_row_measure(batch, schema)(0..batch.num_rows(), MAX_DECODED_BYTES)
}

/// The number of leading rows of `batch` that [`measure_rows`] puts at `max_bytes` or less, and at
/// least 1 unless `batch` is empty.
pub fn count_rows_within(batch: &RecordBatch, schema: &Schema, max_bytes: usize) -> usize {
    let measure = build_row_measure(batch, schema);
    let (mut row_count, mut remaining_bytes, mut step) = (0, max_bytes, batch.num_rows());
    while step > 0 {
        match remaining_bytes.checked_sub(measure(row_count..row_count + step, remaining_bytes)) {
            Some(bytes) => (row_count, remaining_bytes) = (row_count + step, bytes),
            None => step /= 2,
        }
        step = step.min(batch.num_rows() - row_count);
    }
    row_count.max(1).min(batch.num_rows())
}

/// About the memory that Lance needs to parse the largest JSON value of `batch`, beside its rows.
pub fn measure_json_tree(batch: &RecordBatch, schema: &Schema) -> usize {
    /// Lance builds two trees of a value.
    const BYTES_PER_ELEMENT: usize = 150;
    let fields = schema.fields().iter().filter(|field| contains_json(field));
    let columns = fields.filter_map(|field| batch.column_by_name(field.name()));
    let element_count = columns.map(|column| count_max_json_elements(&column.to_data())).max();
    BYTES_PER_ELEMENT * element_count.unwrap_or(0).min(MAX_JSON_ELEMENT_COUNT)
}

fn contains_json(field: &Field) -> bool {
    match field.data_type() {
        DataType::Struct(fields) => fields.iter().any(|field| contains_json(field)),
        data_type => get_element_field(data_type)
            .map_or_else(|| is_json_field(field), |it| contains_json(it)),
    }
}

/// An upper bound for every string of `data`, at any depth.
fn count_max_json_elements(data: &ArrayData) -> usize {
    let array = make_array(data.clone());
    let small_texts = array.as_string_opt::<i32>().into_iter().flatten();
    let large_texts = array.as_string_opt::<i64>().into_iter().flatten();
    let texts =
        small_texts.chain(large_texts).chain(array.as_string_view_opt().into_iter().flatten());
    let count_elements =
        |text: &str| text.bytes().filter(|it| matches!(it, b',' | b'[' | b'{')).count();
    let child_counts = data.child_data().iter().map(count_max_json_elements);
    texts.flatten().map(count_elements).chain(child_counts).max().unwrap_or(0)
}

/// The bytes of the values in a range. It may stop once they exceed the second parameter, which
/// bounds its time: every value that it visits counts at least one byte.
type Measure = Box<dyn Fn(Range<usize>, usize) -> usize>;

fn build_row_measure(batch: &RecordBatch, schema: &Schema) -> Measure {
    let columns = schema.fields().iter();
    add_measures(
        columns.map(|field| build_measure(batch.column_by_name(field.name()), field.data_type())),
    )
}

fn add_measures(measures: impl Iterator<Item = Measure>) -> Measure {
    let measures: Vec<_> = measures.collect();
    Box::new(move |range, limit| {
        sum_up_to(limit, measures.iter(), |measure, limit| measure(range.clone(), limit))
    })
}

fn sum_up_to<T>(
    limit: usize,
    items: impl Iterator<Item = T>,
    measure_item: impl Fn(T, usize) -> usize,
) -> usize {
    let mut total = 0_usize;
    for item in items {
        total = total.saturating_add(measure_item(item, limit - total));
        if total > limit {
            break;
        }
    }
    total
}

fn build_measure(array: Option<&ArrayRef>, target: &DataType) -> Measure {
    let target = get_value_type(target);
    let null_bytes = measure_null(target);
    let is_fixed_width = target.is_primitive() || *target == DataType::Boolean;
    let array = array.filter(|_| !is_fixed_width);
    match array.and_then(|array| build_content_measure(array, target)) {
        None => Box::new(move |range, _| range.len().saturating_mul(null_bytes)),
        Some(measure) => Box::new(move |range, limit| {
            range.len().saturating_mul(null_bytes).max(measure(range, limit))
        }),
    }
}

/// Returns `None` if every value takes as much as a null, or if the conversion refuses the type.
fn build_content_measure(array: &ArrayRef, target: &DataType) -> Option<Measure> {
    use DataType::*;
    let build_bytes_measure = |offsets: Offsets| -> Option<Measure> {
        Some(Box::new(move |range, _| {
            OFFSET_BYTES * range.len() + offsets.get_covered_range(range).unwrap_or_default().len()
        }))
    };
    match (array.data_type(), target) {
        (Dictionary(..), _) => downcast_dictionary_array!(array => {
            let keys = array.keys().clone();
            let get_index = move |index| keys.is_valid(index).then(|| keys.value(index).as_usize());
            Some(build_indirect_measure(array.values(), target, get_index))
        }, _ => None),
        (RunEndEncoded(..), _) => downcast_run_array!(array => {
            let run_ends = array.run_ends().clone();
            let get_index = move |index| Some(run_ends.get_physical_index(index));
            Some(build_indirect_measure(array.values(), target, get_index))
        }, _ => None),
        (Utf8, _) => build_bytes_measure(Offsets::Small(array.as_string().offsets().clone())),
        (LargeUtf8, _) => build_bytes_measure(Offsets::Large(array.as_string().offsets().clone())),
        (Binary, _) => build_bytes_measure(Offsets::Small(array.as_binary().offsets().clone())),
        (LargeBinary, _) => {
            build_bytes_measure(Offsets::Large(array.as_binary().offsets().clone()))
        }
        (&FixedSizeBinary(width), _) => build_bytes_measure(Offsets::Stride(width as usize)),
        (Utf8View | BinaryView, _) => {
            let views = match array.as_string_view_opt() {
                Some(strings) => strings.views().clone(),
                None => array.as_binary_view().views().clone(),
            };
            // The low 32 bits of a view are its length.
            let measure_view = |view: &u128| OFFSET_BYTES + *view as u32 as usize;
            Some(Box::new(move |range, _| views[range].iter().map(measure_view).sum()))
        }
        (Struct(_), Struct(fields)) => {
            let measure = add_measures(fields.iter().map(|field| {
                build_measure(array.as_struct().column_by_name(field.name()), field.data_type())
            }));
            Some(Box::new(move |range, limit| {
                (OFFSET_BYTES * range.len()).saturating_add(measure(range, limit))
            }))
        }
        _ => build_list_measure(array, target),
    }
}

/// For an array whose values are indices into `values`, or null.
fn build_indirect_measure(
    values: &ArrayRef,
    target: &DataType,
    get_index: impl Fn(usize) -> Option<usize> + 'static,
) -> Measure {
    let (measure, null_bytes) = (build_measure(Some(values), target), measure_null(target));
    // The values are unpacked in their own type before they are converted.
    let unpacked_bytes = measure_null(get_value_type(values.data_type()));
    Box::new(move |range, limit| {
        sum_up_to(limit, range.map(&get_index), |index, limit| {
            index.map_or(null_bytes, |index| measure(index..index + 1, limit)).max(unpacked_bytes)
        })
    })
}

fn build_list_measure(array: &ArrayRef, target: &DataType) -> Option<Measure> {
    let ListRanges { elements, offsets } = ListRanges::new(array)?;
    let measure = match (array.data_type(), target, get_element_field(target)?.data_type()) {
        (DataType::Map(..), DataType::Map(..), DataType::Struct(fields)) => {
            let columns = elements.as_struct().columns().iter().zip(fields);
            add_measures(
                columns.map(|(column, field)| build_measure(Some(column), field.data_type())),
            )
        }
        (_, _, element_type) => build_measure(Some(&elements), element_type),
    };
    Some(Box::new(move |range, limit| match offsets.get_covered_range(range.clone()) {
        Some(elements) => measure(elements, limit).saturating_add(OFFSET_BYTES * range.len()),
        None => sum_up_to(limit, range, |index, limit| {
            measure(offsets.get_range(index), limit).saturating_add(OFFSET_BYTES)
        }),
    }))
}

/// The bytes that every value of the type takes in Arrow, even a null. It is at least 1.
pub(crate) fn measure_null(data_type: &DataType) -> usize {
    let size_bytes = match data_type {
        DataType::Null | DataType::Boolean => 1,
        DataType::FixedSizeBinary(width) => *width as usize,
        DataType::FixedSizeList(field, size) => {
            measure_null(field.data_type()).saturating_mul(*size as usize)
        }
        DataType::Struct(fields) => fields
            .iter()
            .map(|field| measure_null(field.data_type()))
            .fold(0, usize::saturating_add),
        _ => data_type.primitive_width().unwrap_or(OFFSET_BYTES),
    };
    size_bytes.max(1)
}
