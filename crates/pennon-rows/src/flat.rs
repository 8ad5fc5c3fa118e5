//! Decodes rows without nested values into Arrow's buffers, all in one allocation.
//!
//! For a few rows, building arrow-rs arrays and exporting them costs more than copying the values
//! (journal/python-client.md).

use arrow::{buffer::MutableBuffer, datatypes::DataType};
use smallvec::SmallVec;

use crate::{
    RowCodec,
    layout::{Layout, Shape, Value},
};

const ALIGNMENT: usize = 64;

/// The start of each of a column's buffers in [`FlatBatch::get_bytes`].
#[derive(Clone, Copy, Default)]
pub struct FlatColumn {
    pub null_count: usize,
    pub validity_start: Option<usize>,
    /// Of a string or binary column.
    pub offsets_start: Option<usize>,
    pub values_start: usize,
    /// Of a fixed-size list, whose values are those of its child array. None of them is null.
    pub list_size: Option<usize>,
}

/// Each column is a valid Arrow array of its codec's type, with `row_count` values.
pub struct FlatBatch {
    buffer: MutableBuffer,
    columns: SmallVec<[FlatColumn; 8]>,
    row_count: usize,
}

/// The width of a value, or 0 if it varies. `None` for a type that is not flat.
fn find_flat_width(layout: &Layout) -> Option<usize> {
    use DataType::*;
    let find_stored_width =
        |it: &Layout| it.get_packed_width().filter(|_| it.data_type == it.stored_type);
    match (&layout.shape, &layout.data_type) {
        (_, Boolean) => Some(1),
        (_, Utf8 | LargeUtf8 | Binary | LargeBinary) => Some(0),
        (Shape::List { element, fixed_size: Some(size @ 1..) }, FixedSizeList(..)) => {
            Some(size * find_stored_width(element)?)
        }
        _ => find_stored_width(layout),
    }
}

impl FlatBatch {
    pub fn get_bytes(&self) -> &[u8] {
        &self.buffer
    }

    pub fn get_columns(&self) -> &[FlatColumn] {
        &self.columns
    }

    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    /// Adds a column of type `UInt64`. Panics unless it has a value for each row.
    pub fn push_integer_column(&mut self, values: impl Iterator<Item = u64>) {
        let values_start = self.start_buffer();
        values.for_each(|value| self.buffer.push(value));
        assert_eq!(self.buffer.len() - values_start, self.row_count * size_of::<u64>());
        self.columns.push(FlatColumn { values_start, ..FlatColumn::default() });
    }

    fn start_buffer(&mut self) -> usize {
        self.buffer.resize(self.buffer.len().next_multiple_of(ALIGNMENT), 0);
        self.buffer.len()
    }

    fn write_bitmap(&mut self, values: &[Value], is_set: impl Fn(&Value) -> bool) -> usize {
        let start = self.start_buffer();
        for chunk in values.chunks(8) {
            self.buffer.push(chunk.iter().rfold(0_u8, |bits, it| bits << 1 | u8::from(is_set(it))));
        }
        start
    }

    fn write_offsets(&mut self, data_type: &DataType, values: &[Value]) -> Option<usize> {
        let is_large = matches!(data_type, DataType::LargeUtf8 | DataType::LargeBinary);
        let (start, is_string, mut offset) = (self.start_buffer(), data_type.is_string(), 0);
        for value in [&None].into_iter().chain(values).map(|value| value.unwrap_or_default()) {
            offset += value.len();
            if is_string && !value.is_ascii() {
                str::from_utf8(value).ok()?;
            }
            match is_large {
                true => self.buffer.push(offset as i64),
                false => self.buffer.push(i32::try_from(offset).ok()?),
            }
        }
        Some(start)
    }

    fn write_column(&mut self, layout: &Layout, width: usize, values: &[Value]) -> Option<()> {
        let null_count = values.iter().filter(|value| value.is_none()).count();
        let validity_start = (null_count > 0).then(|| self.write_bitmap(values, |it| it.is_some()));
        let mut column = FlatColumn { null_count, validity_start, ..FlatColumn::default() };
        if width == 0 {
            column.offsets_start = Some(self.write_offsets(&layout.data_type, values)?);
        } else if values.iter().flatten().any(|value| value.len() != width) {
            return None;
        }
        if let Shape::List { fixed_size, .. } = layout.shape {
            column.list_size = fixed_size;
        }
        if matches!(layout.data_type, DataType::Boolean) {
            column.values_start =
                self.write_bitmap(values, |value| value.is_some_and(|it| it != [0]));
        } else {
            column.values_start = self.start_buffer();
            for value in values {
                match value {
                    Some(bytes) => self.buffer.extend_from_slice(bytes),
                    None => self.buffer.extend_zeros(width),
                }
            }
        }
        self.columns.push(column);
        Some(())
    }
}

impl RowCodec {
    /// `None` for a type that is not flat, a null in a list, or a malformed row. [`Self::decode_rows`]
    /// decodes or refuses those.
    pub fn decode_flat_rows<'a>(&self, rows: impl Iterator<Item = &'a [u8]>) -> Option<FlatBatch> {
        let widths: SmallVec<[usize; 16]> =
            self.columns.iter().map(find_flat_width).collect::<Option<_>>()?;
        let mut rows: SmallVec<[&[u8]; 16]> = rows.collect();
        // With room for wider offsets, and for the row ids.
        let spare_bytes = (widths.len() + 2) * (3 * ALIGNMENT + 4 * rows.len());
        let buffer =
            MutableBuffer::new(rows.iter().map(|row| row.len()).sum::<usize>() + spare_bytes);
        let mut batch = FlatBatch { buffer, columns: SmallVec::new(), row_count: rows.len() };
        for (layout, width) in self.columns.iter().zip(widths) {
            let values = rows.iter_mut().map(|row| layout.split_slot(row));
            batch.write_column(layout, width, &values.collect::<Option<SmallVec<[_; 16]>>>()?)?;
        }
        rows.iter().all(|row| row.is_empty()).then_some(batch)
    }
}
