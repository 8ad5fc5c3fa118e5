//! Checks that a Rewrite has read the fragments that it replaces. Lance relies on version numbers for
//! that, and a compaction's plan may be of a version whose number a restore of the catalog has reused.

use std::collections::HashSet;

use lance_table::format::pb;
use pennon_core::{ErrorKind, FragmentId, Result, TableState};

use super::{TableSource, deletion_files::read_deleted_offsets, fragments::find_message};
use crate::definition::decode_definition;

/// The id of the first of `read_messages` whose live rows or values are not those in `base`.
pub(super) async fn find_changed_fragment(
    base: &TableState,
    base_messages: &[pb::DataFragment],
    read_messages: &[pb::DataFragment],
    source: &dyn TableSource,
) -> Result<Option<u64>> {
    if read_messages.is_empty() {
        return Ok(None);
    }
    let fields = decode_definition(&base.definition)?.fields;
    let field_ids: HashSet<_> = fields.iter().map(|field| field.id).collect();
    let leaf_ids = &field_ids - &fields.iter().map(|field| field.parent_id).collect();
    for read in read_messages {
        let Some(current) = find_message(base_messages, read.id) else { return Ok(Some(read.id)) };
        // Lance needs only the id, and a caller that builds the Rewrite itself may give no more.
        if read.files.is_empty() && read.physical_rows == 0 {
            continue;
        }
        // A Rewrite may follow a Project, which removes the files that hold no remaining leaf.
        if !(has_same_files(current, read, &field_ids)
            && has_same_files(read, current, &leaf_ids)
            && (read.deletion_file == current.deletion_file
                || has_same_deleted_rows(base, read, source).await?))
        {
            return Ok(Some(read.id));
        }
    }
    Ok(None)
}

/// Whether each of `field_ids` that a file of `first` holds is in the same file of `second`.
fn has_same_files(
    first: &pb::DataFragment,
    second: &pb::DataFragment,
    field_ids: &HashSet<i32>,
) -> bool {
    first.files.iter().all(|file| {
        let other_files = second.files.iter().filter(|other| other.path == file.path);
        let other_ids: HashSet<_> = other_files.flat_map(|other| &other.fields).collect();
        file.fields.iter().all(|id| other_ids.contains(id) || !field_ids.contains(id))
    })
}

/// Equal deletions can have different messages: an earlier release gave generated files another id.
async fn has_same_deleted_rows(
    base: &TableState,
    read: &pb::DataFragment,
    source: &dyn TableSource,
) -> Result<bool> {
    let offsets = match &read.deletion_file {
        Some(file) => match read_deleted_offsets(source, read.id, file).await {
            Err(error) if error.kind == ErrorKind::NotFound => return Ok(false),
            // The generated file of an expired version resolves to the deletions of a later one.
            Ok(offsets) if ![0, offsets.len()].contains(&file.num_deleted_rows) => {
                return Ok(false);
            }
            result => result?,
        },
        None => Default::default(),
    };
    let deletions = base.fragments[&FragmentId(read.id as u32)].deletions.as_ref();
    Ok(deletions.map_or(offsets.is_empty(), |deletions| deletions.offsets == offsets))
}
