//! What a data file says about itself, before a manifest names it.

use bytes::{Buf, Bytes};
use lance_file::{
    format::{MAGIC, pb::FileDescriptor},
    version::ConcreteFileVersion,
};
use lance_table::format::pb;
use pennon_core::{DataFile, Result, TableDefinition, ensure, error};
use prost::Message;

use crate::{FileSource, TableSchema, definition::extract_definition, error::Context};

/// Three offsets, two counts, the version and the magic number.
const FOOTER_BYTES: u64 = 40;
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

pub(crate) async fn read_file_descriptor(
    file: &DataFile,
    source: &dyn FileSource,
) -> Result<(FileDescriptor, ConcreteFileVersion)> {
    let read_bytes = async |offset: u64, size_bytes: u64| -> Result<Bytes> {
        let end = offset.saturating_add(size_bytes);
        ensure!(end <= file.size_bytes, InvalidInput, "the file ends before offset {end}");
        source.read_range(file, offset..end).await
    };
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
    ensure!(size_bytes <= MAX_DESCRIPTOR_BYTES, LimitExceeded, "its schema has {size_bytes} bytes");
    let descriptor = FileDescriptor::decode(read_bytes(offset, size_bytes).await?)
        .or_invalid("cannot decode the file's schema")?;
    Ok((descriptor, version))
}
