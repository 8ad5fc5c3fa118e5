//! Recognizes the schema changes that a write to other columns does not depend on.

use std::collections::HashSet;

use arrow::datatypes::Schema;
use lance_table::format::pb;
use pennon_core::{Change, DataFile, FragmentState, Result, TableState};
use prost::Message;

use crate::{definition::decode_definition, field_tree::FieldTree};

/// Whether `change` keeps every row of `parent`, the values of every field that remains, and the
/// columns that `input` names. It may drop or rename other columns, or add null ones.
pub fn is_unrelated_schema_change(
    parent: &TableState,
    change: &Change,
    input: &Schema,
) -> Result<bool> {
    let Some(definition) = &change.definition else { return Ok(false) };
    if change.is_backfill
        || !change.deleted_rows.is_empty()
        || !change.removed_fragment_ids.is_empty()
        || definition.primary_key != parent.definition.primary_key
        || definition.has_stable_row_ids != parent.definition.has_stable_row_ids
    {
        return Ok(false);
    }
    let fields = decode_definition(definition)?.fields;
    let field_ids: HashSet<_> = fields.iter().map(|field| field.id).collect();
    let has_live_field = |file: &&DataFile| {
        (pb::DataFile::decode(file.lance_metadata.clone()).ok())
            .is_none_or(|message| message.fields.iter().any(|id| field_ids.contains(id)))
    };
    let has_same_values = |new: &FragmentState| {
        parent.fragments.get(&new.fragment.id).is_some_and(|old| {
            let [old_files, new_files] =
                [old, new].map(|it| it.fragment.files.iter().filter(has_live_field));
            let [old_offsets, new_offsets] =
                [old, new].map(|it| it.deletions.as_ref().map(|deletions| &deletions.offsets));
            old.fragment.row_ids == new.fragment.row_ids
                && old_offsets == new_offsets
                && old_files.eq(new_files)
        })
    };
    let new_columns = FieldTree::build_columns(fields);
    let old_columns = FieldTree::build_columns(decode_definition(&parent.definition)?.fields);
    let input_names: HashSet<_> = input.fields().iter().map(|field| field.name()).collect();
    let mut written_columns = old_columns.iter().filter(|it| input_names.contains(&it.field.name));
    Ok(written_columns.all(|column| new_columns.contains(column))
        && change.added_fragments.iter().all(has_same_values))
}
