//! Decodes a file of `small_file` that has no null, without the fixed cost of Lance's reader.
//!
//! It does not parse the metadata. It assumes the layout, encodes the resulting rows again, and
//! accepts them only if that gives the same file. Any other file is left to Lance.

use arrow::{
    array::{ArrayData, OffsetSizeTrait, RecordBatch, make_array},
    buffer::Buffer,
    datatypes::{DataType, SchemaRef},
};
use lance_core::datatypes::Schema;

use crate::{
    small_file::{BUFFER_ALIGNMENT, MAX_ROW_COUNT, encode_small_file},
    small_footer::FooterWriter,
};

/// `footer` is that of `schema`, and `output_schema` is its Arrow form.
pub(crate) fn decode_small_file(
    schema: &Schema,
    footer: &FooterWriter,
    output_schema: &SchemaRef,
    file: &[u8],
    row_count: usize,
) -> Option<RecordBatch> {
    if row_count > MAX_ROW_COUNT {
        return None;
    }
    let mut reader = PageReader { file, offset: 0, row_count };
    let columns =
        output_schema.fields().iter().map(|it| reader.read_column(it.data_type()).map(make_array));
    let batch =
        RecordBatch::try_new(output_schema.clone(), columns.collect::<Option<_>>()?).ok()?;
    let expected_file = encode_small_file(schema, footer, &batch).ok()??;
    // The file's copy of the schema is skipped: the order of its metadata differs by process.
    let (data_end, schema_end) = (reader.offset, reader.offset + footer.get_schema_size_bytes());
    let is_equal = file.len() == expected_file.len()
        && file[..data_end] == expected_file[..data_end]
        && file[schema_end..] == expected_file[schema_end..];
    is_equal.then_some(batch)
}

struct PageReader<'a> {
    file: &'a [u8],
    offset: usize,
    row_count: usize,
}

impl<'a> PageReader<'a> {
    fn read_column(&mut self, data_type: &DataType) -> Option<ArrayData> {
        match data_type {
            DataType::Utf8 | DataType::Binary => self.read_variable_values::<i32>(data_type),
            DataType::LargeUtf8 | DataType::LargeBinary => {
                self.read_variable_values::<i64>(data_type)
            }
            DataType::FixedSizeList(element, size) => {
                let element_count = self.row_count.checked_mul(usize::try_from(*size).ok()?)?;
                let elements = self.read_fixed_values(element.data_type(), element_count)?;
                let builder = ArrayData::builder(data_type.clone()).len(self.row_count);
                builder.add_child_data(elements).build().ok()
            }
            _ => self.read_fixed_values(data_type, self.row_count),
        }
    }

    fn read_fixed_values(&mut self, data_type: &DataType, value_count: usize) -> Option<ArrayData> {
        let width = match data_type {
            DataType::FixedSizeBinary(width) => usize::try_from(*width).ok()?,
            _ => data_type.primitive_width()?,
        };
        let values = Buffer::from_slice_ref(self.read_bytes(value_count.checked_mul(width)?)?);
        self.skip_padding();
        ArrayData::builder(data_type.clone()).len(value_count).add_buffer(values).build().ok()
    }

    fn read_variable_values<T: OffsetSizeTrait>(
        &mut self,
        data_type: &DataType,
    ) -> Option<ArrayData> {
        let (mut values, mut offsets) = (Vec::new(), vec![T::usize_as(0)]);
        for _ in 0..self.row_count {
            let mut length = [0; 8];
            length[..size_of::<T>()].copy_from_slice(self.read_bytes(size_of::<T>())?);
            values.extend_from_slice(self.read_bytes(u64::from_le_bytes(length).try_into().ok()?)?);
            offsets.push(T::from_usize(values.len())?);
        }
        self.skip_padding();
        self.read_bytes(offsets.len() * size_of::<u32>())?;
        self.skip_padding();
        let buffers = vec![Buffer::from_vec(offsets), Buffer::from_vec(values)];
        ArrayData::builder(data_type.clone()).len(self.row_count).buffers(buffers).build().ok()
    }

    fn read_bytes(&mut self, size_bytes: usize) -> Option<&'a [u8]> {
        let bytes = self.file.get(self.offset..)?.get(..size_bytes)?;
        self.offset += size_bytes;
        Some(bytes)
    }

    fn skip_padding(&mut self) {
        self.offset = self.offset.next_multiple_of(BUFFER_ALIGNMENT);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::{
        array::{ArrayRef, FixedSizeListArray, Int64Array, LargeBinaryArray, StringArray},
        datatypes::Float32Type,
    };
    use lance_file::version::ConcreteFileVersion;

    use super::*;

    /// Takes a file and its row count.
    type Decoder = Box<dyn Fn(&[u8], usize) -> Option<RecordBatch>>;

    fn encode_rows(texts: [Option<&str>; 3]) -> (RecordBatch, Vec<u8>, Decoder) {
        let vectors = [0.5, 1.5, 2.5].map(|value| Some([Some(value), Some(-value)]));
        let vectors = FixedSizeListArray::from_iter_primitive::<Float32Type, _, _>(vectors, 2);
        let batch = RecordBatch::try_from_iter([
            ("id", Arc::new(Int64Array::from(vec![7, 8, 9])) as ArrayRef),
            ("vector", Arc::new(vectors)),
            ("text", Arc::new(StringArray::from(texts.to_vec()))),
            ("data", Arc::new(LargeBinaryArray::from_vec(vec![b"", &[255; 100], b"x"]))),
        ])
        .unwrap();
        let (schema, output_schema) = (Schema::try_from(&*batch.schema()).unwrap(), batch.schema());
        let footer = FooterWriter::new(ConcreteFileVersion::V2_2, &schema).unwrap();
        let file = encode_small_file(&schema, &footer, &batch).unwrap().unwrap().to_vec();
        let decode_file = move |file: &[u8], row_count| {
            decode_small_file(&schema, &footer, &output_schema, file, row_count)
        };
        (batch, file, Box::new(decode_file))
    }

    #[test]
    fn file_without_nulls_is_decoded_only_with_its_row_count_and_size() {
        let (batch, file, decode_file) = encode_rows([Some("é"), Some(""), Some("text")]);
        assert_eq!(decode_file(&file, 3), Some(batch));
        for row_count in [0, 2, 4, usize::MAX] {
            assert_eq!(decode_file(&file, row_count), None);
        }
        assert!((0..file.len()).all(|size_bytes| decode_file(&file[..size_bytes], 3).is_none()));
    }

    #[test]
    fn file_with_a_null_or_other_column_metadata_is_not_decoded() {
        let (_, file, decode_file) = encode_rows([Some(""), None, Some("")]);
        assert_eq!(decode_file(&file, 3), None);
        let (_, mut file, decode_file) = encode_rows([Some("a"); 3]);
        for index in file.len() - 300..file.len() {
            file[index] ^= 1;
            assert_eq!(decode_file(&file, 3), None);
            file[index] ^= 1;
        }
    }
}
