//! Where a fragment stores its primary key.

use lance_table::format::pb;
use pennon_core::{FileId, Fragment};
use prost::Message;

use crate::TableSchema;

type FileIdentity<'a> = (FileId, Option<&'a str>);

pub(crate) fn get_key_field_id(schema: &TableSchema) -> Option<i32> {
    Some(schema.manifest.schema.fields[schema.get_primary_key_index()?].id)
}

/// The file that holds the primary key, and the key's field id and column index in that file.
/// Fragments with the same result have the same keys, whatever their other columns and names.
pub fn find_key_column<'a>(
    schema: &TableSchema,
    fragment: &'a Fragment,
) -> Option<(FileIdentity<'a>, i32, Option<i32>)> {
    let field_id = get_key_field_id(schema)?;
    fragment.files.iter().find_map(|file| {
        let message = pb::DataFile::decode(file.lance_metadata.clone()).ok()?;
        let position = message.fields.iter().position(|id| *id == field_id)?;
        Some((file.get_identity(), field_id, message.column_indices.get(position).copied()))
    })
}
