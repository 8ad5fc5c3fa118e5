//! Rows to Arrow arrays, one column at a time, with one allocation for each Arrow buffer.

use std::sync::Arc;

use arrow::{
    array::{
        ArrayData, ArrayRef, GenericByteArray, NullArray, NullBufferBuilder, StructArray,
        make_array,
    },
    buffer::{MutableBuffer, NullBuffer},
    datatypes::{BinaryType, ByteArrayType, DataType, LargeBinaryType, LargeUtf8Type, Utf8Type},
    error::{ArrowError, Result},
};

use crate::{
    convert::cast_exactly,
    layout::{Layout, Shape, Value, split_u32},
    lists::{build_lists, build_offsets},
};

fn build_malformed_error() -> ArrowError {
    ArrowError::ParseError("a value has the wrong length".into())
}

/// Decodes values that each hold one slot for every layout in `children`.
pub(crate) fn decode_children(children: &[Layout], values: &[Value]) -> Result<Vec<ArrayRef>> {
    let mut remainders = values.to_vec();
    let mut child_values = Vec::with_capacity(values.len());
    let mut arrays = Vec::with_capacity(children.len());
    for child in children {
        child_values.clear();
        for remainder in &mut remainders {
            child_values.push(match remainder {
                Some(input) => child.split_slot(input).ok_or_else(build_malformed_error)?,
                None => None,
            });
        }
        arrays.push(decode_array(child, &child_values)?);
    }
    let is_consumed = remainders.iter().flatten().all(|remainder| remainder.is_empty());
    is_consumed.then_some(arrays).ok_or_else(build_malformed_error)
}

fn decode_array(layout: &Layout, values: &[Value]) -> Result<ArrayRef> {
    let mut nulls = NullBufferBuilder::new(values.len());
    values.iter().for_each(|value| nulls.append(value.is_some()));
    let nulls = nulls.finish();
    let array: ArrayRef = match (&layout.shape, &layout.stored_type) {
        (_, DataType::Null) => Arc::new(NullArray::new(values.len())),
        (&Shape::Fixed { width }, _) => {
            let mut data = MutableBuffer::with_capacity(values.len() * width);
            for value in values {
                match value {
                    Some(bytes) => data.extend_from_slice(bytes),
                    None => data.extend_zeros(width),
                }
            }
            build_fixed_array(layout, values.len(), data, nulls)?
        }
        (_, DataType::Utf8) => decode_bytes::<Utf8Type>(values, nulls)?,
        (_, DataType::LargeUtf8) => decode_bytes::<LargeUtf8Type>(values, nulls)?,
        (_, DataType::Binary) => decode_bytes::<BinaryType>(values, nulls)?,
        (_, DataType::LargeBinary) => decode_bytes::<LargeBinaryType>(values, nulls)?,
        (Shape::Struct { children }, DataType::Struct(fields)) => {
            let arrays = decode_children(children, values)?;
            Arc::new(StructArray::try_new_with_length(fields.clone(), arrays, nulls, values.len())?)
        }
        (Shape::List { element, fixed_size }, list_type) => {
            decode_list(list_type, element, *fixed_size, values, nulls)?
        }
        (shape, data_type) => unreachable!("{data_type} does not have the shape {shape:?}"),
    };
    restore_type(layout, array)
}

fn restore_type(layout: &Layout, array: ArrayRef) -> Result<ArrayRef> {
    if std::mem::discriminant(&layout.data_type) == std::mem::discriminant(&layout.stored_type) {
        return Ok(array);
    }
    cast_exactly(&array, &layout.data_type)
}

fn build_fixed_array(
    layout: &Layout,
    length: usize,
    data: MutableBuffer,
    nulls: Option<NullBuffer>,
) -> Result<ArrayRef> {
    let builder = ArrayData::builder(layout.stored_type.clone());
    builder.len(length).add_buffer(data.into()).nulls(nulls).build().map(make_array)
}

fn decode_bytes<T: ByteArrayType>(values: &[Value], nulls: Option<NullBuffer>) -> Result<ArrayRef> {
    let lengths = values.iter().map(|value| value.map_or(0, <[u8]>::len));
    let offsets = build_offsets(lengths.clone())?;
    let mut data = Vec::with_capacity(lengths.sum());
    values.iter().flatten().for_each(|bytes| data.extend_from_slice(bytes));
    Ok(Arc::new(GenericByteArray::<T>::try_new(offsets, data.into(), nulls)?))
}

fn decode_list(
    list_type: &DataType,
    element: &Layout,
    fixed_size: Option<usize>,
    values: &[Value],
    nulls: Option<NullBuffer>,
) -> Result<ArrayRef> {
    let mut lists = Vec::with_capacity(values.len());
    for mut value in values.iter().copied() {
        let element_count = match (fixed_size, &mut value) {
            (Some(size), _) => size,
            (None, Some(bytes)) => split_u32(bytes).ok_or_else(build_malformed_error)? as usize,
            (None, None) => 0,
        };
        // Every element takes at least one byte, which bounds the allocations below.
        if value.is_some_and(|bytes| {
            bytes.len() / element.get_packed_width().unwrap_or(1) < element_count
        }) {
            return Err(build_malformed_error());
        }
        lists.push((element_count, value));
    }
    let elements = match element.get_packed_width() {
        Some(width) => decode_packed_elements(element, width, &lists)?,
        None => decode_slot_elements(element, &lists)?,
    };
    build_lists(list_type, lists.iter().map(|list| list.0), elements, nulls)
}

/// `lists` holds the element count and the encoded elements of each list.
fn decode_packed_elements(
    element: &Layout,
    width: usize,
    lists: &[(usize, Value)],
) -> Result<ArrayRef> {
    let total_count: usize = lists.iter().map(|list| list.0).sum();
    let mut data = MutableBuffer::with_capacity(total_count * width);
    let mut nulls = NullBufferBuilder::new(total_count);
    for &(element_count, value) in lists {
        let (bytes, validity) =
            value.map_or((&[][..], &[][..]), |bytes| bytes.split_at(element_count * width));
        data.extend_from_slice(bytes);
        data.extend_zeros(element_count * width - bytes.len());
        if validity.is_empty() {
            nulls.append_n_non_nulls(element_count);
        } else if validity.len() == element_count {
            validity.iter().for_each(|&is_valid| nulls.append(is_valid != 0));
        } else {
            return Err(build_malformed_error());
        }
    }
    restore_type(element, build_fixed_array(element, total_count, data, nulls.finish())?)
}

fn decode_slot_elements(element: &Layout, lists: &[(usize, Value)]) -> Result<ArrayRef> {
    let mut values = Vec::with_capacity(lists.iter().map(|list| list.0).sum());
    for &(element_count, value) in lists {
        let Some(mut input) = value else {
            values.resize(values.len() + element_count, None);
            continue;
        };
        for _ in 0..element_count {
            values.push(element.split_slot(&mut input).ok_or_else(build_malformed_error)?);
        }
        if !input.is_empty() {
            return Err(build_malformed_error());
        }
    }
    decode_array(element, &values)
}
