//! Encodes a small file of flat columns on the calling thread.
//!
//! Lance's writer hands each column to its thread pool up to three times, which is nearly all the
//! cost of a small commit's file (journal/file-encoding.md). Here every column is one uncompressed
//! page in Lance's full-zip layout.

use arrow::{
    array::{Array, ArrayRef, AsArray, GenericByteArray, RecordBatch},
    buffer::Buffer,
    datatypes::{ByteArrayType, DataType},
};
use bytes::Bytes;
use lance_core::datatypes::Schema;
use pennon_core::Result;

use crate::small_footer::{FooterWriter, Page, PageFormat, ValueFormat};

/// Beyond either limit, Lance's compression of narrow columns is worth its fixed cost.
pub(crate) const MAX_ROW_COUNT: usize = 1024;
const MAX_DATA_BYTES: usize = 2 << 20;
/// Lance's reader requires this alignment of every buffer.
pub(crate) const BUFFER_ALIGNMENT: usize = 64;

/// Returns `None` if the batch is not small and flat. `footer` is that of `schema`.
pub(crate) fn encode_small_file(
    schema: &Schema,
    footer: &FooterWriter,
    batch: &RecordBatch,
) -> Result<Option<Bytes>> {
    let data_bytes = measure_batch(batch).unwrap_or(usize::MAX);
    let mut columns = schema.fields.iter().zip(&footer.data_types).zip(batch.columns());
    let has_expected_columns = schema.fields.len() == batch.num_columns()
        && columns.all(|((field, data_type), column)| {
            data_type.equals_datatype(column.data_type())
                && (field.nullable || column.null_count() == 0)
        });
    if !(1..=MAX_ROW_COUNT).contains(&batch.num_rows())
        || data_bytes > MAX_DATA_BYTES
        || !has_expected_columns
    {
        return Ok(None);
    }
    let overhead_bytes = batch.num_columns() * (2 * BUFFER_ALIGNMENT + 9 * batch.num_rows() + 4);
    let mut data = Vec::with_capacity(data_bytes + overhead_bytes + footer.estimate_size_bytes());
    let mut pages = Vec::with_capacity(batch.num_columns());
    for column in batch.columns() {
        let mut page = PageWriter { data: &mut data, column, buffers: Vec::new() };
        let Some(values) = page.write_column() else { return Ok(None) };
        let (row_count, has_nulls) = (column.len() as u32, column.null_count() > 0);
        let format = PageFormat { values, row_count, has_nulls };
        pages.push(Page { format, buffers: page.buffers });
    }
    footer.append_footer(&mut data, pages, batch.num_rows() as u64)?;
    // A cache would keep the spare capacity allocated.
    data.shrink_to_fit();
    Ok(Some(data.into()))
}

/// The size of the values of `batch` in bytes, without the parts of its buffers that it skips.
pub(crate) fn measure_batch(batch: &RecordBatch) -> Option<usize> {
    batch.columns().iter().map(|column| column.to_data().get_slice_memory_size().ok()).sum()
}

/// Appends the buffers of one page. If the column has nulls, each value follows a byte that is 1
/// for null.
struct PageWriter<'a> {
    data: &'a mut Vec<u8>,
    column: &'a ArrayRef,
    /// The offset and size of each buffer.
    buffers: Vec<(u64, u64)>,
}

impl PageWriter<'_> {
    /// Returns `None` for a type that needs more than one flat page.
    fn write_column(&mut self) -> Option<ValueFormat> {
        let column = self.column;
        match column.data_type() {
            DataType::Utf8 => self.write_variable_values(column.as_string::<i32>()),
            DataType::Binary => self.write_variable_values(column.as_binary::<i32>()),
            DataType::LargeUtf8 => self.write_variable_values(column.as_string::<i64>()),
            DataType::LargeBinary => self.write_variable_values(column.as_binary::<i64>()),
            &DataType::FixedSizeList(_, size @ 1..) => {
                let elements = column.as_fixed_size_list().values();
                let (values, width) =
                    get_fixed_values(elements).filter(|_| elements.null_count() == 0)?;
                self.write_fixed_values(&values, width * size as usize);
                Some(ValueFormat::FixedSizeList { width, size: size as usize })
            }
            _ => {
                let (values, width) = get_fixed_values(column)?;
                self.write_fixed_values(&values, width);
                Some(ValueFormat::Fixed { width })
            }
        }
    }

    fn write_fixed_values(&mut self, values: &[u8], width: usize) {
        let (start, row_count) = (self.data.len(), self.column.len());
        for (index, value) in values.chunks_exact(width).take(row_count).enumerate() {
            self.write_null_marker(index);
            self.data.extend_from_slice(value);
        }
        self.finish_buffer(start);
    }

    /// Each value follows its length. A second buffer holds the offset of each row, and the end.
    fn write_variable_values<T: ByteArrayType>(
        &mut self,
        array: &GenericByteArray<T>,
    ) -> Option<ValueFormat> {
        let (start, length_bytes) = (self.data.len(), size_of::<T::Offset>());
        let mut row_offsets = Vec::with_capacity(array.len() + 1);
        row_offsets.push(0_u32);
        for (index, value) in array.iter().enumerate() {
            self.write_null_marker(index);
            if let Some(value) = value {
                let value: &[u8] = value.as_ref();
                self.data.extend_from_slice(&(value.len() as u64).to_le_bytes()[..length_bytes]);
                self.data.extend_from_slice(value);
            }
            row_offsets.push(u32::try_from(self.data.len() - start).ok()?);
        }
        self.finish_buffer(start);
        let start = self.data.len();
        self.data.extend(row_offsets.into_iter().flat_map(u32::to_le_bytes));
        self.finish_buffer(start);
        Some(ValueFormat::Variable { length_bytes })
    }

    fn write_null_marker(&mut self, index: usize) {
        if self.column.null_count() > 0 {
            self.data.push(self.column.is_null(index).into());
        }
    }

    fn finish_buffer(&mut self, start: usize) {
        self.buffers.push((start as u64, (self.data.len() - start) as u64));
        self.data.resize(self.data.len().next_multiple_of(BUFFER_ALIGNMENT), 0);
    }
}

/// The values of a primitive or fixed-size binary array, and their width in bytes.
fn get_fixed_values(array: &ArrayRef) -> Option<(Buffer, usize)> {
    let width = match array.data_type() {
        &DataType::FixedSizeBinary(width @ 1..) => width as usize,
        data_type => data_type.primitive_width()?,
    };
    let data = array.to_data();
    Some((data.buffers().first()?.slice(data.offset() * width), width))
}
