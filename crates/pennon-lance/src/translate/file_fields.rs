//! Checks that the files of new fragments hold the fields that their ids mean in the table.
//!
//! Lance gives a new field the id of a dropped one once no file holds it, and a file that was written
//! before the drop may be committed after that.

use std::collections::{HashMap, HashSet};

use futures::{StreamExt, TryStreamExt, stream};
use lance_file::{format::pb::Field, version::ConcreteFileVersion};
use lance_table::{
    format::{Manifest, pb, storage_contract::validate_column_indices},
    transaction::{Operation, validate_operation},
};
use pennon_core::{DataFile, Fragment, FragmentState, Result, TableDefinition, ensure};

use super::{TableSource, fragments::FRAGMENT_CONCURRENCY};
use crate::{
    definition::decode_definition, error::Context, file_schema::read_file_descriptor,
    flags::parse_file_version, fragment::decode_file_message,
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

/// Whether the ids in a file's own schema are those of `message`. A caller that maps the file's
/// columns to fields itself may have written it with other ids.
pub(super) fn has_table_field_ids(message: &pb::DataFile, file_fields: &[Field]) -> bool {
    let mut file_ids = file_fields.iter().map(|field| field.id);
    let column_indexes = message.column_indices.iter().filter(|index| **index >= 0);
    column_indexes.zip(0..).all(|(index, expected)| *index == expected)
        && message.fields.iter().all(|id| *id < 0 || file_ids.any(|file_id| file_id == *id))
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
    let legacy_format = ConcreteFileVersion::V1.to_manifest_string();
    let is_legacy_table = manifest.data_format.is_some_and(|it| it.version == legacy_format);
    let fields_by_id: HashMap<_, _> = manifest.fields.iter().map(|it| (it.id, it)).collect();
    let check_file = async |(fragment, file): (&Fragment, &DataFile)| {
        let path = source.get_file_namer().format_file_name(file);
        let message = decode_file_message(&file.lance_metadata)?;
        let is_legacy_file = parse_file_version(&message) == Some(ConcreteFileVersion::V1);
        ensure!(
            is_legacy_file == is_legacy_table,
            InvalidInput,
            "only one of data file {path:?} and the table has the legacy Lance file format"
        );
        if is_legacy_file {
            return Ok(());
        }
        let file_fields =
            read_file_descriptor(file, source).await?.0.schema.unwrap_or_default().fields;
        let has_table_ids = has_table_field_ids(&message, &file_fields);
        let get_ids = |field: &Field| has_table_ids.then_some((field.id, field.parent_id));
        let stored_fields: HashSet<_> =
            file_fields.iter().map(|it| (get_ids(it), &it.name, &it.logical_type)).collect();
        let is_stored = |field: &Field| {
            let former_names = definition.former_field_names.iter().filter(|it| it.0 == field.id);
            let mut names = std::iter::once(&field.name).chain(former_names.map(|it| &it.1));
            names.any(|name| stored_fields.contains(&(get_ids(field), name, &field.logical_type)))
        };
        // A file lists only its leaves.
        let listed_fields = message.fields.iter().flat_map(|id| iter_ancestors(&fields_by_id, *id));
        // A cast gives a field another id, which would leave the file's values unread.
        let unread_names: HashSet<_> = (file_fields.iter())
            .filter(|field| has_table_ids && !fields_by_id.contains_key(&field.id))
            .map(|field| (field.parent_id, &field.name))
            .collect();
        let cast_fields = manifest.fields.iter().filter(|field| {
            fragment.files.len() == 1 && unread_names.contains(&(field.parent_id, &field.name))
        });
        for field in listed_fields.chain(cast_fields) {
            ensure!(
                is_stored(field),
                InvalidInput,
                "data file {path:?} conflicts with a schema change: its field {} is not {:?} of type {}. Write it again on the latest version",
                field.id,
                field.name,
                field.logical_type
            );
        }
        Ok(())
    };
    let files = new_fragments
        .iter()
        .flat_map(|it| it.fragment.files.iter().map(|file| (&*it.fragment, file)));
    let checks: Vec<_> = files.map(&check_file).collect();
    stream::iter(checks).buffer_unordered(FRAGMENT_CONCURRENCY).try_collect::<()>().await?;
    validate_fragments(definition, &new_fragments, source)
}
