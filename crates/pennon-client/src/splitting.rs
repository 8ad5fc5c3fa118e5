//! Splits a record batch by size. The node decodes whole batches, and makes its files of them.

use std::borrow::Cow;

use arrow::{
    array::{
        Array, ArrayData, ArrayRef, AsArray, MutableArrayData, RecordBatch, UInt64Array, make_array,
    },
    buffer::{Buffer, NullBuffer},
    compute::take,
    datatypes::DataType,
    error::ArrowError,
};
use arrow_select::dictionary::garbage_collect_any_dictionary;
use pennon_rows::count_rows_within;

const TARGET_BATCH_BYTES: usize = 4 << 20;
/// Values that rows share more often than this are not copied into each part.
const MAX_EXPANSION_FACTOR: usize = 4;

/// Passes consecutive parts of `batch` to `write_part`.
pub(crate) fn split_batch(
    batch: &RecordBatch,
    mut write_part: impl FnMut(&RecordBatch) -> Result<(), ArrowError>,
) -> Result<(), ArrowError> {
    let count_rows =
        |rows: &RecordBatch, max_bytes| count_rows_within(rows, rows.schema_ref(), max_bytes);
    let total_count = batch.num_rows();
    if total_count == 0 {
        return Ok(());
    }
    if batch.get_array_memory_size() <= TARGET_BATCH_BYTES {
        return write_part(batch);
    }
    // A slice of a view array or a dictionary carries all values of the whole array.
    let mut compacted_indices = Vec::new();
    for index in 0..batch.num_columns() {
        let column = batch.project(&[index])?;
        let fields = column.schema_ref().flattened_fields();
        let has_type =
            |is_match: fn(&DataType) -> bool| fields.iter().any(|it| is_match(it.data_type()));
        let has_views = has_type(|it| matches!(it, DataType::Utf8View | DataType::BinaryView));
        if has_views || has_type(|it| matches!(it, DataType::Dictionary(..))) {
            let max_bytes = MAX_EXPANSION_FACTOR * column.get_array_memory_size();
            if count_rows(&column, max_bytes) == total_count {
                compacted_indices.push(index);
            } else if has_views {
                return write_part(batch);
            }
        }
    }
    let (mut offset, mut row_count) = (0, total_count);
    while offset < total_count {
        // Measuring all remaining rows for each part would take quadratic time.
        let candidates = batch.slice(offset, (2 * row_count).min(total_count - offset));
        row_count = count_rows(&candidates, TARGET_BATCH_BYTES);
        let (schema, mut columns, _) = batch.slice(offset, row_count).into_parts();
        for &index in &compacted_indices {
            // Unlike a slice, the result has no elements of other rows' lists.
            let rows =
                take(&columns[index], &UInt64Array::from_iter_values(0..row_count as u64), None)?;
            columns[index] = make_array(remove_unused_values(rows.to_data())?);
        }
        write_part(&RecordBatch::try_new(schema, columns)?)?;
        offset += row_count;
    }
    Ok(())
}

fn remove_unused_values(data: ArrayData) -> Result<ArrayData, ArrowError> {
    Ok(match data.data_type() {
        DataType::Utf8View => make_array(data).as_string_view().gc().into_data(),
        DataType::BinaryView => make_array(data).as_binary_view().gc().into_data(),
        DataType::Dictionary(..) => {
            garbage_collect_any_dictionary(make_array(data).as_any_dictionary())?.to_data()
        }
        _ if data.child_data().is_empty() => data,
        _ => {
            let children = data.child_data().iter().cloned().map(remove_unused_values);
            let children = children.collect::<Result<_, _>>()?;
            data.into_builder().child_data(children).build()?
        }
    })
}

/// Arrow's IPC writer gives an empty slice of a run-end array a run of length 0, which is invalid.
/// Returns `batch` with lists that hold only their own elements, so that the writer slices none.
pub(crate) fn compact_run_lists(batch: &RecordBatch) -> Result<Cow<'_, RecordBatch>, ArrowError> {
    if !batch.columns().iter().any(|column| has_runs(column.data_type())) {
        return Ok(Cow::Borrowed(batch));
    }
    let columns = batch.columns().iter().map(|it| compact_run_data(it.to_data()).map(make_array));
    RecordBatch::try_new(batch.schema(), columns.collect::<Result<_, _>>()?).map(Cow::Owned)
}

fn has_runs(data_type: &DataType) -> bool {
    use DataType::*;
    match data_type {
        RunEndEncoded(..) => true,
        List(field)
        | LargeList(field)
        | ListView(field)
        | LargeListView(field)
        | FixedSizeList(field, _)
        | Map(field, _) => has_runs(field.data_type()),
        Struct(fields) => fields.iter().any(|field| has_runs(field.data_type())),
        Dictionary(_, value_type) => has_runs(value_type),
        _ => false,
    }
}

fn compact_run_data(mut data: ArrayData) -> Result<ArrayData, ArrowError> {
    if !has_runs(data.data_type()) {
        return Ok(data);
    }
    if data.is_empty() {
        return Ok(ArrayData::new_empty(data.data_type()));
    }
    let is_sliced_by_writer = match data.data_type() {
        DataType::List(_) | DataType::LargeList(_) | DataType::Map(..) => true,
        DataType::RunEndEncoded(_, values) => has_runs(values.data_type()),
        _ => false,
    };
    if is_sliced_by_writer {
        let mut copy = MutableArrayData::new(vec![&data], false, data.len());
        copy.try_extend(0, 0, data.len())?;
        data = copy.freeze();
    }
    let children = data.child_data().iter().cloned().map(compact_run_data);
    let children = children.collect::<Result<_, _>>()?;
    data.into_builder().child_data(children).build()
}

/// Returns `batch` with dictionary values that share no memory with it.
pub(crate) fn copy_dictionaries(batch: &RecordBatch) -> Result<RecordBatch, ArrowError> {
    let fields = batch.schema_ref().flattened_fields();
    if !fields.iter().any(|field| matches!(field.data_type(), DataType::Dictionary(..))) {
        return Ok(batch.clone());
    }
    let copy_column =
        |column: &ArrayRef| copy_dictionary_values(column.to_data(), false).map(make_array);
    RecordBatch::try_new(
        batch.schema(),
        batch.columns().iter().map(copy_column).collect::<Result<_, _>>()?,
    )
}

fn copy_dictionary_values(
    mut data: ArrayData,
    is_in_dictionary: bool,
) -> Result<ArrayData, ArrowError> {
    let is_dictionary = matches!(data.data_type(), DataType::Dictionary(..));
    if !is_in_dictionary && data.child_data().is_empty() {
        return Ok(data);
    }
    // Many small batches may share one large dictionary.
    if is_dictionary && data.child_data()[0].len() > data.len() {
        data = remove_unused_values(data)?;
    }
    let copy_child = |child: &ArrayData| {
        copy_dictionary_values(child.clone(), is_in_dictionary || is_dictionary)
    };
    let children = data.child_data().iter().map(copy_child).collect::<Result<_, _>>()?;
    let mut builder = data.clone().into_builder().child_data(children);
    if is_in_dictionary {
        let buffers = data.buffers().iter().map(|buffer| Buffer::from(buffer.as_slice()));
        builder = builder.buffers(buffers.collect()).nulls(data.nulls().map(NullBuffer::from_iter));
    }
    builder.build()
}
