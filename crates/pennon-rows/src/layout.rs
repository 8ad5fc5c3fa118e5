//! How the values of an Arrow type are laid out in a row.

use arrow::datatypes::DataType;
use pennon_core::{Result, error};

use crate::measure::measure_null;

/// The length prefix of a null value of variable size.
pub(crate) const NULL_LENGTH: u32 = u32::MAX;

/// The bytes of a value, or `None` for null.
pub(crate) type Value<'a> = Option<&'a [u8]>;

#[derive(Clone, Debug)]
pub(crate) struct Layout {
    /// The type in the table's schema.
    pub data_type: DataType,
    /// The type that values are cast to for encoding. For most types it equals `data_type`.
    pub stored_type: DataType,
    pub shape: Shape,
}

#[derive(Clone, Debug)]
pub(crate) enum Shape {
    Fixed { width: usize },
    Bytes,
    List { element: Box<Layout>, fixed_size: Option<usize> },
    Struct { children: Vec<Layout> },
}

impl Layout {
    pub fn new(data_type: &DataType) -> Result<Self> {
        use DataType::*;
        let build_list = |element: &DataType, fixed_size| {
            Self::new(element).map(|element| Shape::List { element: element.into(), fixed_size })
        };
        let build_cast = |stored_type: &DataType| {
            Self::new(stored_type).map(|layout| Self { data_type: data_type.clone(), ..layout })
        };
        let shape = match data_type {
            Boolean => return build_cast(&UInt8),
            Utf8View => return build_cast(&LargeUtf8),
            BinaryView => return build_cast(&LargeBinary),
            Dictionary(_, value_type) => return build_cast(value_type),
            Null => Shape::Fixed { width: 0 },
            FixedSizeBinary(width @ 0..) => Shape::Fixed { width: *width as usize },
            Utf8 | LargeUtf8 | Binary | LargeBinary => Shape::Bytes,
            List(field) | LargeList(field) | Map(field, _) => build_list(field.data_type(), None)?,
            FixedSizeList(field, size @ 0..) => {
                build_list(field.data_type(), Some(*size as usize))?
            }
            Struct(fields) => {
                let children = fields.iter().map(|field| Self::new(field.data_type()));
                Shape::Struct { children: children.collect::<Result<_>>()? }
            }
            _ => Shape::Fixed {
                width: data_type.primitive_width().ok_or_else(|| {
                    error!(InvalidInput, "the Arrow type {data_type} is not supported")
                })?,
            },
        };
        Ok(Self { data_type: data_type.clone(), stored_type: data_type.clone(), shape })
    }

    /// The width of this type as a packed list element, or `None` if its elements are slots.
    pub fn get_packed_width(&self) -> Option<usize> {
        match self.shape {
            Shape::Fixed { width } if width > 0 => Some(width),
            _ => None,
        }
    }

    /// About the bytes that `value` takes in an Arrow array. A malformed part counts as null.
    pub fn measure_decoded_value(&self, value: Value) -> usize {
        let Some(mut input) = value else { return measure_null(&self.stored_type) };
        let size_bytes = match &self.shape {
            Shape::Struct { children } => measure_decoded_slots(children, input),
            Shape::List { element, fixed_size } if element.get_packed_width().is_none() => {
                if fixed_size.is_none() {
                    split_u32(&mut input);
                }
                let elements = std::iter::from_fn(|| element.split_slot(&mut input));
                elements.map(|it| element.measure_decoded_value(it)).fold(0, usize::saturating_add)
            }
            _ => 0,
        };
        size_bytes.max(value.map_or(0, <[u8]>::len))
    }

    /// Removes one slot from the front of `input`. Returns `None` if `input` is malformed.
    #[inline]
    pub fn split_slot<'a>(&self, input: &mut &'a [u8]) -> Option<Value<'a>> {
        let length = match self.shape {
            Shape::Fixed { width } => match input.split_off_first()? {
                0 => return Some(None),
                1 => width,
                _ => return None,
            },
            _ => match split_u32(input)? {
                NULL_LENGTH => return Some(None),
                length => length as usize,
            },
        };
        input.split_off(..length).map(Some)
    }
}

/// The sum of [`Layout::measure_decoded_value`] over the slots in `input`, one for each layout.
pub(crate) fn measure_decoded_slots(layouts: &[Layout], mut input: &[u8]) -> usize {
    (layouts.iter())
        .map(|layout| layout.measure_decoded_value(layout.split_slot(&mut input).flatten()))
        .fold(0, usize::saturating_add)
}

/// Removes a `u32` from the front of `input`.
#[inline]
pub(crate) fn split_u32(input: &mut &[u8]) -> Option<u32> {
    let (prefix, remainder) = input.split_first_chunk()?;
    *input = remainder;
    Some(u32::from_le_bytes(*prefix))
}
