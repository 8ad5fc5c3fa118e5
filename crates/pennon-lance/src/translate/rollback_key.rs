//! The primary key in a rollback to a version from before the registration, which may have declared it.

use std::sync::Arc;

use lance_file::format::pb::Field;
use pennon_core::{Result, TableDefinition, TableState};

use super::file_fields::{has_had_name, shares_data_file};
use crate::definition::{declare_primary_key, decode_definition, extract_definition};

/// Declares the primary key of `parent` in `target`, if that has its column and declares no key.
/// Returns whether it has declared the key. The caller must check the keys.
pub(super) fn declare_parent_key(parent: &TableState, target: &mut TableState) -> Result<bool> {
    let (Some(key_name), None) = (&parent.definition.primary_key, &target.definition.primary_key)
    else {
        return Ok(false);
    };
    let parent_fields = decode_definition(&parent.definition)?.fields;
    let has_key_name = |field: &&Field| field.parent_id < 0 && field.name == *key_name;
    let Some(key) = parent_fields.iter().find(has_key_name) else { return Ok(false) };
    let has_same_field_ids = shares_data_file(target, parent);
    let is_key_field = |field: &&Field| {
        (field.id, field.parent_id) == (key.id, key.parent_id)
            && (has_same_field_ids || has_had_name(&parent.definition, key, &field.name))
    };
    let mut manifest = decode_definition(&target.definition)?;
    let fields = || manifest.fields.iter();
    let Some(field) = fields().find(is_key_field).or_else(|| fields().find(has_key_name)) else {
        return Ok(false);
    };
    let column_name = field.name.clone();
    declare_primary_key(&mut manifest, &column_name)?;
    let TableDefinition { lance_manifest, schema_hash, primary_key, .. } =
        extract_definition(&manifest)?;
    target.definition = Arc::new(TableDefinition {
        lance_manifest,
        schema_hash,
        primary_key,
        ..TableDefinition::clone(&target.definition)
    });
    Ok(true)
}
