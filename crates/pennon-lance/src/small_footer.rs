//! The metadata and the footer of a file whose columns each have one page.
//!
//! Lance's `encode_self_described_batch` converts the schema for every file, and copies the pages
//! into a buffer of a megabyte. Here the parts that depend only on the schema are encoded once:
//! concatenated protobuf messages decode as one.

use arrow::datatypes::DataType;
use bytes::BufMut;
use lance_core::datatypes::Schema;
use lance_encoding::{
    encoder::EncodedColumn,
    format::{metadata::PageLayout, pb21},
};
use lance_file::{
    datatypes::FieldsWithMeta,
    format::{MAGIC, pb, pbfile},
    version::ConcreteFileVersion,
};
use pennon_core::Result;
use prost::{Message, Name};
use prost_types::Any;

use crate::error::Context;

/// The metadata of one column and its entry in the offset table take at most about this much.
const COLUMN_METADATA_BYTES: usize = 192;
/// The row count, the offset of the descriptor and the footer.
const FIXED_METADATA_BYTES: usize = 64;

/// The only page of a column.
pub(crate) struct Page {
    pub layout: PageLayout,
    /// The offset and the size of each buffer.
    pub buffers: Vec<(u64, u64)>,
}

#[derive(Debug)]
pub(crate) struct FooterWriter {
    /// Lance parses a field's type at each use.
    pub data_types: Vec<DataType>,
    minor_version: u16,
    /// A `FileDescriptor` without its row count.
    descriptor: Vec<u8>,
    /// A `ColumnMetadata` without its pages.
    column_metadata: Vec<u8>,
}

impl FooterWriter {
    /// Returns `None` if `version` has no full-zip layout.
    pub fn new(version: ConcreteFileVersion, schema: &Schema) -> Option<Self> {
        let minor_version = match version {
            ConcreteFileVersion::V2_1 => 1,
            ConcreteFileVersion::V2_2 => 2,
            _ => return None,
        };
        let FieldsWithMeta { fields, metadata } = schema.into();
        let file_schema = Some(pb::Schema { fields: fields.0, metadata });
        let encoding = Some(build_encoding(&EncodedColumn::default().encoding).ok()?);
        Some(Self {
            data_types: schema.fields.iter().map(|field| field.data_type()).collect(),
            minor_version,
            descriptor: pb::FileDescriptor { schema: file_schema, length: 0 }.encode_to_vec(),
            column_metadata: pbfile::ColumnMetadata { encoding, ..Default::default() }
                .encode_to_vec(),
        })
    }

    /// The size of the encoded schema, with which the footer starts.
    pub fn get_schema_size_bytes(&self) -> usize {
        self.descriptor.len()
    }

    pub fn estimate_size_bytes(&self) -> usize {
        self.descriptor.len() + COLUMN_METADATA_BYTES * self.data_types.len() + FIXED_METADATA_BYTES
    }

    /// `file` holds the buffers of `pages`.
    pub fn append_footer(
        &self,
        file: &mut Vec<u8>,
        pages: Vec<Page>,
        row_count: u64,
    ) -> Result<()> {
        let row_count_field = pb::FileDescriptor { schema: None, length: row_count };
        let descriptor_position = append_message(file, &self.descriptor, &row_count_field);
        let columns_offset = file.len();
        let mut column_positions = Vec::with_capacity(pages.len());
        for Page { layout, buffers } in pages {
            let layout = pb21::PageLayout::try_from(layout).or_internal("cannot encode a page")?;
            let (buffer_offsets, buffer_sizes) = buffers.into_iter().unzip();
            let page = pbfile::column_metadata::Page {
                buffer_offsets,
                buffer_sizes,
                encoding: Some(build_encoding(&layout)?),
                length: row_count,
                priority: 0,
            };
            let pages_field = pbfile::ColumnMetadata { pages: vec![page], ..Default::default() };
            column_positions.push(append_message(file, &self.column_metadata, &pages_field));
        }
        let column_table_offset = append_offset_table(file, &column_positions);
        let buffer_table_offset = append_offset_table(file, &[descriptor_position]);
        for offset in [columns_offset, column_table_offset, buffer_table_offset] {
            file.put_u64_le(offset as u64);
        }
        file.put_u32_le(1);
        file.put_u32_le(column_positions.len() as u32);
        file.put_u16_le(2);
        file.put_u16_le(self.minor_version);
        file.put_slice(MAGIC);
        Ok(())
    }
}

fn build_encoding(message: &impl Name) -> Result<pbfile::Encoding> {
    let encoding = Any::from_msg(message).or_internal("cannot encode a page")?.encode_to_vec();
    let location = pbfile::encoding::Location::Direct(pbfile::DirectEncoding { encoding });
    Ok(pbfile::Encoding { location: Some(location) })
}

/// Returns the offset and the size of the message.
fn append_message(
    file: &mut Vec<u8>,
    first_fields: &[u8],
    last_fields: &impl Message,
) -> [usize; 2] {
    let offset = file.len();
    file.put_slice(first_fields);
    last_fields.encode(file).expect("a vector grows");
    [offset, file.len() - offset]
}

/// Returns the offset of the table.
fn append_offset_table(file: &mut Vec<u8>, positions: &[[usize; 2]]) -> usize {
    let offset = file.len();
    positions.as_flattened().iter().for_each(|&number| file.put_u64_le(number as u64));
    offset
}
