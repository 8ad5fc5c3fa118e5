//! Reads lists of structs whose fields are in several files.
//!
//! When Lance casts or adds such a field, it writes a placeholder for each deleted row, whose length
//! differs from that of the list in the older file. Lance's reader refuses to merge the two, and a
//! page holds deleted rows too. So each file is read alone, and merged here by Lance's rules.

use std::sync::Arc;

use arrow::{
    array::{
        Array, ArrayRef, AsArray, GenericListArray, OffsetSizeTrait, RecordBatch, StructArray,
        UInt64Array, new_null_array,
    },
    buffer::{NullBuffer, OffsetBuffer},
    compute::{concat_batches, is_null, nullif, take},
    datatypes::{DataType, FieldRef, Schema as ArrowSchema},
    error::{ArrowError, Result},
};
use lance_core::datatypes::{Field, Schema};
use lance_table::format::{DataFile, Fragment};
use lance_table_runtime::FileFragment;

/// Each file of `fragment` as a fragment, with its part of `projection`. `None` if no list is split.
pub(crate) fn split_projection(
    fragment: &FileFragment,
    projection: &Schema,
) -> Option<Vec<(FileFragment, Schema)>> {
    let files = &fragment.metadata().files;
    let is_split_list = |field: &Field| {
        let is_holder = |file: &&DataFile| !select_fields(&field.children, file).is_empty();
        files.iter().filter(is_holder).count() > 1
            && matches!(field.data_type(), DataType::List(_) | DataType::LargeList(_))
    };
    let build_part = |file: &DataFile| {
        let fields = Some(select_fields(&projection.fields, file)).filter(|it| !it.is_empty())?;
        let metadata = Fragment { files: vec![file.clone()], ..fragment.metadata().clone() };
        let part = FileFragment::new(Arc::new(fragment.table().clone()), metadata);
        Some((part, Schema { fields, metadata: Default::default() }))
    };
    (files.len() > 1 && projection.fields_pre_order().any(is_split_list))
        .then(|| files.iter().filter_map(build_part).collect())
}

/// The parts of `fields` whose values `file` holds.
fn select_fields(fields: &[Field], file: &DataFile) -> Vec<Field> {
    let select_field = |field: &Field| {
        if (field.is_leaf() || field.is_packed_struct()) && file.fields.contains(&field.id) {
            return Some(field.clone());
        }
        let children = select_fields(&field.children, file);
        (!children.is_empty()).then(|| Field { children, ..field.clone() })
    };
    fields.iter().filter_map(select_field).collect()
}

/// The leading rows that were read from all files. `file_batches` has the batches of each file.
pub(crate) fn merge_file_batches(
    projection: &Schema,
    file_batches: &[Vec<RecordBatch>],
) -> Result<RecordBatch> {
    let join_batches = |batches: &Vec<RecordBatch>| match batches.first() {
        Some(batch) => concat_batches(batch.schema_ref(), batches).map(StructArray::from),
        None => Err(ArrowError::ComputeError("Lance read no rows".into())),
    };
    let parts = file_batches.iter().map(join_batches).collect::<Result<Vec<_>>>()?;
    let row_count = parts.iter().map(Array::len).min().unwrap_or(0);
    let parts: Vec<_> = parts.iter().map(|part| Array::slice(part, 0, row_count)).collect();
    let row_type = DataType::Struct(ArrowSchema::from(projection).fields);
    Ok(merge_parts(&row_type, &parts, row_count)?.as_struct().into())
}

/// Each of `parts` has `length` values with some of the leaf fields of `data_type`. A struct or a
/// list is null if it is null in all parts.
fn merge_parts(data_type: &DataType, parts: &[ArrayRef], length: usize) -> Result<ArrayRef> {
    let merge_nulls = || {
        let is_valid = |index| parts.iter().any(|part| part.is_valid(index));
        Some((0..length).map(is_valid).collect::<NullBuffer>())
    };
    match (data_type, parts) {
        (_, []) => Ok(new_null_array(data_type, length)),
        (_, [part]) if part.data_type() == data_type => Ok(part.clone()),
        (DataType::Struct(fields), _) => {
            let merge_children = |field: &FieldRef| {
                let get_child = |part: &ArrayRef| {
                    let child = part.as_struct().column_by_name(field.name())?;
                    Some(is_null(part).and_then(|parent_nulls| nullif(child, &parent_nulls)))
                };
                let children = parts.iter().filter_map(get_child).collect::<Result<Vec<_>>>()?;
                merge_parts(field.data_type(), &children, length)
            };
            let children = fields.iter().map(merge_children).collect::<Result<_>>()?;
            Ok(Arc::new(StructArray::try_new(fields.clone(), children, merge_nulls())?))
        }
        (DataType::List(element), _) => merge_lists::<i32>(element, parts, merge_nulls()),
        (DataType::LargeList(element), _) => merge_lists::<i64>(element, parts, merge_nulls()),
        (_, [part, ..]) => Ok(part.clone()),
    }
}

/// A list has its length in the first part in which it is not null. A part with another length
/// contributes nulls.
fn merge_lists<T: OffsetSizeTrait>(
    element: &FieldRef,
    parts: &[ArrayRef],
    nulls: Option<NullBuffer>,
) -> Result<ArrayRef> {
    let get_range = |part: &ArrayRef, index: usize| {
        let offsets = part.as_list::<T>().value_offsets();
        part.is_valid(index).then(|| offsets[index].as_usize()..offsets[index + 1].as_usize())
    };
    let get_length =
        |index| parts.iter().find_map(|part| get_range(part, index)).map_or(0, |range| range.len());
    let lengths: Vec<_> = (0..parts[0].len()).map(get_length).collect();
    let align_elements = |part: &ArrayRef| {
        let indices = lengths.iter().enumerate().flat_map(|(index, &length)| {
            let range = get_range(part, index).filter(|range| range.len() == length);
            (0..length).map(move |offset| Some((range.as_ref()?.start + offset) as u64))
        });
        take(part.as_list::<T>().values(), &indices.collect::<UInt64Array>(), None)
    };
    // Arrow cannot take nulls from every empty array.
    let holders = parts.iter().filter(|part| !part.as_list::<T>().values().is_empty());
    let elements = holders.map(align_elements).collect::<Result<Vec<_>>>()?;
    let elements = merge_parts(element.data_type(), &elements, lengths.iter().sum())?;
    let offsets = OffsetBuffer::<T>::from_lengths(lengths);
    Ok(Arc::new(GenericListArray::try_new(element.clone(), offsets, elements, nulls)?))
}
