//! Checks that the files of new fragments hold the fields that their ids mean in the table.
//!
//! Lance gives a new field the id of a dropped one once no file holds it, and a file that was written
//! before the drop may be committed after that.

use std::collections::{HashMap, HashSet};

use futures::{StreamExt, TryStreamExt, stream};
use lance_file::format::pb::Field;
use lance_table::{
    format::{Manifest, pb, storage_contract::validate_column_indices},
    transaction::{Operation, validate_operation},
};
use pennon_core::{DataFile, Fragment, FragmentState, Result, TableDefinition, ensure, error};
use pennon_rows::MAX_TYPE_DEPTH;

use super::{TableSource, fragments::FRAGMENT_CONCURRENCY};
use crate::{
    definition::{decode_definition, has_legacy_format},
    error::Context,
    file_schema::{FileFields, is_legacy_file},
    fragment::decode_file_message,
};

/// A file that was written before more renames than this is refused.
const MAX_FORMER_NAME_COUNT: usize = 1024;

/// The `former_field_names` of `definition`, which follows `base`.
pub(super) fn list_former_field_names(
    base: &TableDefinition,
    definition: &TableDefinition,
) -> Result<Vec<(i32, String)>> {
    let mut former_names = base.former_field_names.clone();
    if base.schema_hash != definition.schema_hash {
        let fields = decode_definition(definition)?.fields.into_iter();
        let names_by_id: HashMap<_, _> = fields.map(|field| (field.id, field.name)).collect();
        let base_fields = decode_definition(base)?.fields.into_iter();
        former_names.extend(base_fields.map(|field| (field.id, field.name)));
        former_names.retain(|(id, name)| names_by_id.get(id).is_some_and(|it| it != name));
        former_names.drain(..former_names.len().saturating_sub(MAX_FORMER_NAME_COUNT));
    }
    Ok(former_names)
}

/// The ids of the fields that the files of `fragments` hold.
pub(crate) fn collect_field_ids<'a>(
    fragments: impl IntoIterator<Item = &'a FragmentState>,
) -> Result<HashSet<i32>> {
    let mut field_ids = HashSet::new();
    for file in fragments.into_iter().flat_map(|state| &state.fragment.files) {
        field_ids.extend(decode_file_message(&file.lance_metadata)?.fields);
    }
    Ok(field_ids)
}

/// Whether `field` of `definition` has `name`, or had it before a rename.
pub(super) fn has_had_name(definition: &TableDefinition, field: &Field, name: &str) -> bool {
    field.name == name
        || definition.former_field_names.iter().any(|it| it.0 == field.id && it.1 == name)
}

/// The field with `id`, and then its ancestors.
pub(super) fn iter_ancestors<'a>(
    fields_by_id: &HashMap<i32, &'a Field>,
    id: i32,
) -> impl Iterator<Item = &'a Field> {
    let get_parent = |field: &&Field| fields_by_id.get(&field.parent_id).copied();
    std::iter::successors(fields_by_id.get(&id).copied(), get_parent)
}

/// Runs the checks of Lance's own commit, which an uncommitted transaction and an old client skip:
/// the files must hold every non-nullable field, and give each leaf a column.
fn validate_fragments(
    definition: &TableDefinition,
    new_fragments: &[&FragmentState],
    source: &dyn TableSource,
) -> Result<()> {
    let mut fragments = Vec::new();
    for FragmentState { fragment, .. } in new_fragments {
        let build_file_message = |file: &DataFile| {
            let path = source.get_file_namer().format_file_name(file);
            Ok(pb::DataFile { path, ..decode_file_message(&file.lance_metadata)? })
        };
        let files = fragment.files.iter().map(build_file_message).collect::<Result<_>>()?;
        fragments.push(pb::DataFragment { id: fragment.id.0.into(), files, ..Default::default() });
    }
    let pb::Manifest { fields, data_format, .. } = decode_definition(definition)?;
    let validate = || {
        let manifest = Manifest::try_from(pb::Manifest {
            fields,
            data_format,
            fragments,
            ..Default::default()
        })?;
        let append = Operation::Append { fragments: manifest.fragments.to_vec() };
        validate_operation(Some(&manifest), &append)?;
        validate_column_indices(&manifest)
    };
    validate().or_invalid("a new fragment does not match the table's schema")
}

/// Also refuses a mix of the legacy file format and later ones, which Lance cannot open.
pub(super) async fn check_file_fields(
    definition: &TableDefinition,
    new_fragments: Vec<&FragmentState>,
    source: &dyn TableSource,
) -> Result<()> {
    let manifest = decode_definition(definition)?;
    let is_legacy_table = has_legacy_format(manifest.data_format.as_ref());
    let fields_by_id: HashMap<_, _> = manifest.fields.iter().map(|it| (it.id, it)).collect();
    let check_file = async |(fragment, file): (&Fragment, &DataFile)| {
        let path = source.get_file_namer().format_file_name(file);
        let message = decode_file_message(&file.lance_metadata)?;
        ensure!(
            is_legacy_file(&message) == is_legacy_table,
            InvalidInput,
            "only one of data file {path:?} and the table has the legacy Lance file format"
        );
        let build_error = |field: &Field| {
            error!(
                InvalidInput,
                "data file {path:?} conflicts with a schema change: its field {} is not {:?} of type {}. Write it again on the latest version",
                field.id,
                field.name,
                field.logical_type
            )
        };
        let file_fields = FileFields::read_from_file(file, &message, source).await?;
        let (mut listed_ids, mut unread_names) = (HashSet::new(), HashSet::new());
        for &(id, file_id) in &file_fields.id_pairs {
            let mut stored_fields = file_fields.iter_ancestors(file_id);
            for field in iter_ancestors(&fields_by_id, id) {
                let is_same_field = |stored: &Field| {
                    has_had_name(definition, field, &stored.name)
                        && stored.logical_type == field.logical_type
                        && (stored.parent_id < 0) == (field.parent_id < 0)
                };
                if !stored_fields.next().is_some_and(is_same_field) {
                    return Err(build_error(field));
                }
                listed_ids.insert(field.id);
            }
            // Only a field that the table lacks is left. The id of its parent is the table's
            // unless the file is mapped.
            let unread_fields =
                stored_fields.take(MAX_TYPE_DEPTH).filter(|stored| match file_id == Some(id) {
                    true => !fields_by_id.contains_key(&stored.id),
                    false => stored.parent_id < 0 && file_id == Some(stored.id),
                });
            unread_names.extend(unread_fields.map(|stored| (stored.parent_id, &stored.name)));
        }
        // A cast gives a field another id, which would leave the file's values unread.
        let is_cast = |field: &&Field| {
            fragment.files.len() == 1
                && unread_names.contains(&(field.parent_id, &field.name))
                && !listed_ids.contains(&field.id)
        };
        manifest.fields.iter().find(is_cast).map_or(Ok(()), |field| Err(build_error(field)))
    };
    let files = new_fragments
        .iter()
        .flat_map(|it| it.fragment.files.iter().map(|file| (&*it.fragment, file)));
    let checks: Vec<_> = files.map(&check_file).collect();
    stream::iter(checks).buffer_unordered(FRAGMENT_CONCURRENCY).try_collect::<()>().await?;
    validate_fragments(definition, &new_fragments, source)
}
