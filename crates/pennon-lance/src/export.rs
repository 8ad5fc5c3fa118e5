//! The data and deletion files that the manifests in a table's directory name.

use bytes::Bytes;
use lance_table::{
    format::{DeletionFile, pb},
    io::deletion::relative_deletion_file_path,
};
use pennon_core::{Deletions, FragmentId, Result, TableId};
use prost::Message;

use crate::{error::Context, fragment::build_deletion_message, translate::ParsedManifest};

/// Gives the generated file of `deletions` the id `file_id`, which makes it an ordinary Lance
/// deletion file. Returns the deletions that name it, and its path in the table's directory.
pub fn rename_deletion_file(
    fragment_id: FragmentId,
    deletions: &Deletions,
    file_id: u64,
) -> Result<(Deletions, String)> {
    let message =
        pb::DeletionFile { id: file_id, ..build_deletion_message(TableId::default(), deletions)? };
    let lance_metadata = message.encode_to_vec().into();
    let path = format_deletion_path(fragment_id.0.into(), message)?;
    Ok((Deletions { lance_metadata, ..deletions.clone() }, path))
}

/// The paths of the data and deletion files that the manifest `file` names.
pub fn list_manifest_files(file: &Bytes) -> Result<Vec<String>> {
    let mut paths = Vec::new();
    for fragment in ParsedManifest::parse(file)?.message.fragments {
        paths.extend(fragment.files.iter().map(|file| format!("data/{}", file.path)));
        if let Some(message) = fragment.deletion_file.filter(|file| file.inline.is_none()) {
            paths.push(format_deletion_path(fragment.id, message)?);
        }
    }
    Ok(paths)
}

pub(crate) fn format_deletion_path(fragment_id: u64, message: pb::DeletionFile) -> Result<String> {
    let file =
        DeletionFile::try_from(message).or_internal("cannot decode a deletion file's name")?;
    Ok(relative_deletion_file_path(fragment_id, &file))
}
