//! What a data file says about itself, before a manifest names it.

use std::collections::HashMap;

use bytes::{Buf, Bytes};
use lance_core::datatypes::Schema;
use lance_file::{
    datatypes::Fields,
    format::{
        MAGIC,
        pb::{Field, FileDescriptor, Metadata},
    },
    version::ConcreteFileVersion,
    versions::data_file_columns,
};
use lance_table::format::pb;
use pennon_core::{DataFile, Result, TableDefinition, ensure, error};
use prost::Message;

use crate::{
    FileSource, TableSchema, definition::extract_definition, error::Context,
    flags::parse_file_version,
};

/// Three offsets, two counts, the version and the magic number.
const FOOTER_BYTES: u64 = 40;
/// One offset, the version and the magic number.
const LEGACY_FOOTER_BYTES: u64 = 16;
const MAX_DESCRIPTOR_BYTES: u64 = 4 << 20;

/// The definition of a table that has only the columns of `file`, and the file's row count. It sets
/// the `lance_metadata` that a Lance client gives such a file. The legacy format is not supported.
pub async fn read_file_definition(
    file: &mut DataFile,
    source: &dyn FileSource,
) -> Result<(TableDefinition, u32)> {
    let (descriptor, version) = read_file_descriptor(file, source).await?;
    let data_format = pb::manifest::DataStorageFormat {
        file_format: "lance".into(),
        version: version.to_manifest_string().into(),
    };
    let definition = extract_definition(&pb::Manifest {
        fields: descriptor.schema.unwrap_or_default().fields,
        data_format: Some(data_format),
        ..Default::default()
    })?;
    file.lance_metadata = TableSchema::new(&definition)?.get_file_metadata().clone();
    Ok((definition, descriptor.length.try_into().or_invalid("the file has too many rows")?))
}

async fn read_file_bytes(
    file: &DataFile,
    offset: u64,
    size_bytes: u64,
    source: &dyn FileSource,
) -> Result<Bytes> {
    let end = offset.saturating_add(size_bytes);
    ensure!(end <= file.size_bytes, InvalidInput, "the file ends before offset {end}");
    ensure!(size_bytes <= MAX_DESCRIPTOR_BYTES, LimitExceeded, "its schema has {size_bytes} bytes");
    source.read_range(file, offset..end).await
}

/// The schema of a data file, and the fields of it that Lance reads for those of the table.
pub(crate) struct FileFields {
    pub fields_by_id: HashMap<i32, Field>,
    /// The id of a field in the table, and in the file unless that lacks its column. The two may
    /// differ if the writer of the commit mapped the columns itself.
    pub id_pairs: Vec<(i32, Option<i32>)>,
}

impl FileFields {
    /// `message` is the decoded `lance_metadata` of `file`.
    pub async fn read_from_file(
        file: &DataFile,
        message: &pb::DataFile,
        source: &dyn FileSource,
    ) -> Result<Self> {
        let table_ids = message.fields.iter().copied();
        let (fields, mut id_pairs): (_, Vec<_>) = if is_legacy_file(message) {
            let fields = read_legacy_fields(file, source).await?;
            // The page table starts at the file's lowest id, which Lance takes for the message's first.
            let min_id = fields.iter().map(|field| field.id).min();
            let find_file_id = |id: i32| min_id?.checked_add(id.checked_sub(message.fields[0])?);
            (fields, table_ids.map(|id| (id, find_file_id(id))).collect())
        } else {
            let (descriptor, version) = read_file_descriptor(file, source).await?;
            let fields = Fields(descriptor.schema.unwrap_or_default().fields);
            let schema = Schema::try_from(&fields).or_invalid("cannot parse the file's schema")?;
            let (file_ids, column_indexes) = data_file_columns(version, &schema);
            let ids_by_column: HashMap<_, _> = column_indexes.into_iter().zip(file_ids).collect();
            let columns = table_ids.zip(&message.column_indices).filter(|it| *it.1 >= 0);
            (fields.0, columns.map(|(id, index)| (id, ids_by_column.get(index).copied())).collect())
        };
        id_pairs.retain(|(table_id, _)| *table_id >= 0);
        Ok(Self { fields_by_id: fields.into_iter().map(|it| (it.id, it)).collect(), id_pairs })
    }

    /// The field with `file_id`, and then its ancestors.
    pub fn iter_ancestors(&self, file_id: Option<i32>) -> impl Iterator<Item = &Field> {
        let first_field = file_id.and_then(|id| self.fields_by_id.get(&id));
        std::iter::successors(first_field, |field| self.fields_by_id.get(&field.parent_id))
    }
}

pub(crate) fn is_legacy_file(message: &pb::DataFile) -> bool {
    parse_file_version(message) == Some(ConcreteFileVersion::V1)
}

/// The footer locates the metadata, and that locates a manifest with only the file's schema.
async fn read_legacy_fields(file: &DataFile, source: &dyn FileSource) -> Result<Vec<Field>> {
    let read_message = async |offset: u64| {
        let size_bytes = read_file_bytes(file, offset, 4, source).await?.get_u32_le();
        read_file_bytes(file, offset + 4, size_bytes.into(), source).await
    };
    let footer_offset = file.size_bytes.saturating_sub(LEGACY_FOOTER_BYTES);
    let mut footer = read_file_bytes(file, footer_offset, LEGACY_FOOTER_BYTES, source).await?;
    let metadata = Metadata::decode(read_message(footer.get_u64_le()).await?)
        .or_invalid("cannot decode the file's metadata")?;
    ensure!(metadata.manifest_position > 0, InvalidInput, "the file does not hold its schema");
    let manifest = pb::Manifest::decode(read_message(metadata.manifest_position).await?);
    Ok(manifest.or_invalid("cannot decode the file's schema")?.fields)
}

async fn read_file_descriptor(
    file: &DataFile,
    source: &dyn FileSource,
) -> Result<(FileDescriptor, ConcreteFileVersion)> {
    let read_bytes = |offset, size_bytes| read_file_bytes(file, offset, size_bytes, source);
    let footer = read_bytes(file.size_bytes.saturating_sub(FOOTER_BYTES), FOOTER_BYTES).await?;
    ensure!(footer.ends_with(MAGIC), InvalidInput, "the file is not a Lance file");
    let (buffer_table_offset, mut numbers) = ((&footer[16..]).get_u64_le(), &footer[32..]);
    let version = match (numbers.get_u16_le(), numbers.get_u16_le()) {
        (0, 3) | (2, 0) => ConcreteFileVersion::V2_0,
        (2, 1) => ConcreteFileVersion::V2_1,
        (2, 2) => ConcreteFileVersion::V2_2,
        (2, 3) => ConcreteFileVersion::V2_3,
        (major, minor) => return Err(error!(Unsupported, "the file has version {major}.{minor}")),
    };
    // The first global buffer is the descriptor.
    let mut entry = read_bytes(buffer_table_offset, 16).await?;
    let (offset, size_bytes) = (entry.get_u64_le(), entry.get_u64_le());
    let descriptor = FileDescriptor::decode(read_bytes(offset, size_bytes).await?)
        .or_invalid("cannot decode the file's schema")?;
    Ok((descriptor, version))
}
