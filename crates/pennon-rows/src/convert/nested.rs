//! Structs, lists and maps. The result holds no value that its rows do not reach.

use std::{ops::Range, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, AsArray, MutableArrayData, NullArray, StructArray, make_array},
    buffer::NullBuffer,
    datatypes::{DataType, FieldRef, Fields},
    error::ArrowError,
};
use pennon_core::Result;

use super::convert_array;
use crate::{
    lists::{ListRanges, build_lists},
    path::Path,
    types::get_element_field,
};

pub(super) fn convert_struct(
    array: &StructArray,
    fields: &Fields,
    nulls: Option<NullBuffer>,
    path: &Path,
) -> Result<ArrayRef> {
    let omitted_values: ArrayRef = Arc::new(NullArray::new(array.len()));
    let children = fields.iter().map(|field| {
        let child = array.column_by_name(field.name()).unwrap_or(&omitted_values);
        convert_array(child, field, nulls.as_ref(), &Path::Field(path, field.name()))
    });
    let children = children.collect::<Result<_>>()?;
    let array = StructArray::try_new_with_length(fields.clone(), children, nulls, array.len());
    Ok(Arc::new(path.add_context(array)?))
}

pub(super) fn convert_list(
    array: &ArrayRef,
    target: &DataType,
    nulls: Option<NullBuffer>,
    path: &Path,
) -> Result<ArrayRef> {
    let (Some(mut lists), Some(field)) = (ListRanges::new(array), get_element_field(target)) else {
        return Err(path.build_type_error(array.data_type(), target));
    };
    if let (DataType::Map(..), DataType::Map(..)) = (array.data_type(), target) {
        lists.elements = path.add_context(rename_entries(lists.elements.as_struct(), field))?;
    }
    let is_null = |index| nulls.as_ref().is_some_and(|nulls| nulls.is_null(index));
    let ranges = (0..array.len()).map(|index| (!is_null(index)).then(|| lists.get_range(index)));
    let lengths = ranges.clone().map(|range| range.map_or(0, |range| range.len()));
    let element_path = Path::Elements(path);
    if let &DataType::FixedSizeList(_, size) = target {
        let length = size as usize;
        if let Some(range) = ranges.clone().flatten().find(|range| range.len() != length) {
            return Err(path.build_error(format_args!(
                "has a list of {} values, but the table has lists of {size}",
                range.len()
            )));
        }
        let elements = match array.data_type() {
            DataType::FixedSizeList(_, source_size) if *source_size == size => {
                let element_nulls = nulls.as_ref().map(|nulls| nulls.expand(length));
                convert_array(&lists.elements, field, element_nulls.as_ref(), &element_path)?
            }
            // A null list is padded after the conversion, because it was measured in the table's type.
            _ => {
                let elements =
                    path.add_context(gather_elements(&lists.elements, ranges.clone(), 0))?;
                let elements = convert_array(&elements, field, None, &element_path)?;
                let ranges = ranges.scan(0, |end, range| {
                    Some(range.map(|_| std::mem::replace(end, *end + length)..*end))
                });
                path.add_context(gather_elements(&elements, ranges, length))?
            }
        };
        return path.add_context(build_lists(target, lengths, elements, nulls.clone()));
    }
    let elements = path.add_context(gather_elements(&lists.elements, ranges, 0))?;
    let elements = convert_array(&elements, field, None, &element_path)?;
    path.add_context(build_lists(target, lengths, elements, nulls.clone()))
}

fn rename_entries(entries: &StructArray, target: &FieldRef) -> Result<ArrayRef, ArrowError> {
    let DataType::Struct(targets) = target.data_type() else {
        return Err(ArrowError::SchemaError("the entries of a map are not structs".into()));
    };
    let (sources, columns, nulls) = entries.clone().into_parts();
    let fields = sources.iter().zip(targets);
    let fields = fields.map(|(source, target)| source.as_ref().clone().with_name(target.name()));
    Ok(Arc::new(StructArray::try_new(fields.collect(), columns, nulls)?))
}

/// The elements in `ranges`, with `null_length` nulls for each `None`. Consecutive ranges are not
/// copied.
fn gather_elements(
    elements: &ArrayRef,
    ranges: impl Iterator<Item = Option<Range<usize>>> + Clone,
    null_length: usize,
) -> Result<ArrayRef, ArrowError> {
    let get_length = |range: &Option<Range<usize>>| range.as_ref().map_or(null_length, Range::len);
    let ranges = ranges.filter(|range| get_length(range) > 0);
    let start = ranges.clone().flatten().next().map_or(0, |range| range.start);
    let append_range = |end, range: Option<Range<usize>>| {
        range.filter(|range| range.start == end).map(|range| range.end)
    };
    if let Some(end) = ranges.clone().try_fold(start, append_range) {
        return Ok(elements.slice(start, end - start));
    }
    let element_count = ranges.clone().map(|range| get_length(&range)).sum();
    let data = elements.to_data();
    let mut output = MutableArrayData::new(vec![&data], null_length > 0, element_count);
    for range in ranges {
        match range {
            Some(range) => output.try_extend(0, range.start, range.end)?,
            None => output.try_extend_nulls(null_length)?,
        }
    }
    Ok(make_array(output.freeze()))
}
