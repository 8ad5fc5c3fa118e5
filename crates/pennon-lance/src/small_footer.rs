//! The metadata and the footer of a file whose columns each have one page.
//!
//! Lance's `encode_self_described_batch` converts the schema for every file, and copies the pages
//! into a buffer of a megabyte. Here the parts that depend only on the schema are encoded once:
//! concatenated protobuf messages decode as one.

use std::{
    cell::RefCell,
    collections::{BTreeMap, btree_map::Entry},
};

use arrow::datatypes::DataType;
use bytes::BufMut;
use lance_core::datatypes::Schema;
use lance_encoding::{
    encoder::EncodedColumn,
    format::{EncodingUtils, metadata::PageLayout, pb21},
    repdef::DefinitionInterpretation::{AllValidItem, NullableItem},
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
const MAX_CACHED_ENCODING_COUNT: usize = 512;

thread_local! {
    /// Building and encoding the descriptions of its pages takes half the time of a small file.
    static ENCODINGS: RefCell<BTreeMap<PageFormat, pbfile::Encoding>> =
        const { RefCell::new(BTreeMap::new()) };
}

/// Widths are in bytes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ValueFormat {
    Fixed { width: usize },
    FixedSizeList { width: usize, size: usize },
    Variable { length_bytes: usize },
}

/// A page in Lance's full-zip layout.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct PageFormat {
    pub values: ValueFormat,
    pub row_count: u32,
    pub has_nulls: bool,
}

impl PageFormat {
    fn get_encoding(self) -> Result<pbfile::Encoding> {
        ENCODINGS.with_borrow_mut(|encodings| {
            if encodings.len() == MAX_CACHED_ENCODING_COUNT {
                encodings.clear();
            }
            match encodings.entry(self) {
                Entry::Occupied(entry) => Ok(entry.get().clone()),
                Entry::Vacant(entry) => {
                    let layout = pb21::PageLayout::try_from(self.build_layout());
                    let encoding = build_encoding(&layout.or_internal("cannot encode a page")?)?;
                    Ok(entry.insert(encoding).clone())
                }
            }
        })
    }

    fn build_layout(self) -> PageLayout {
        let build_flat = |width: usize| EncodingUtils::flat(8 * width as u64, None);
        let (width, encoding) = match self.values {
            ValueFormat::Fixed { width } => (width, build_flat(width)),
            ValueFormat::FixedSizeList { width, size } => {
                (width * size, EncodingUtils::fsl(size as u64, false, build_flat(width)))
            }
            ValueFormat::Variable { length_bytes } => {
                (length_bytes, EncodingUtils::variable(build_flat(length_bytes), None))
            }
        };
        let build_layout = match self.values {
            ValueFormat::Variable { .. } => EncodingUtils::variable_full_zip_layout,
            _ => EncodingUtils::fixed_full_zip_layout,
        };
        let (definition_bits, layer) =
            if self.has_nulls { (1, NullableItem) } else { (0, AllValidItem) };
        let count = self.row_count;
        build_layout(0, definition_bits, 8 * width as u32, encoding, &[layer], count, count)
    }
}

/// The only page of a column.
pub(crate) struct Page {
    pub format: PageFormat,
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
        for Page { format, buffers } in pages {
            let (buffer_offsets, buffer_sizes) = buffers.into_iter().unzip();
            let page = pbfile::column_metadata::Page {
                buffer_offsets,
                buffer_sizes,
                encoding: Some(format.get_encoding()?),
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
