//! The primary key in a rollback to a version from before the registration, which may have declared it.

use std::sync::Arc;

use lance_file::format::pb::Field;
use pennon_core::{Result, TableDefinition, TableState};

use super::{TableSource, change::partition_stored_field_ids, file_fields::has_had_name};
use crate::definition::{declare_primary_key, decode_definition, extract_definition};

/// Declares the primary key of `parent`, or else that of the registration, in `target`, if that has its
/// column and declares no key. Returns whether it has declared a key. The caller must check the keys.
pub(super) async fn declare_inherited_key(
    parent: &TableState,
    target: &mut TableState,
    source: &dyn TableSource,
) -> Result<bool> {
    if target.definition.primary_key.is_some() {
        return Ok(false);
    }
    if copy_primary_key(parent, target)? {
        return Ok(true);
    }
    // An earlier rollback may have removed the key of `parent`, or the former names of its column.
    let registration = source.find_registration_state(target.version).await?;
    registration.map_or(Ok(false), |state| copy_primary_key(&state, target))
}

fn copy_primary_key(origin: &TableState, target: &mut TableState) -> Result<bool> {
    let Some(key_name) = &origin.definition.primary_key else { return Ok(false) };
    let origin_fields = decode_definition(&origin.definition)?.fields;
    let has_key_name = |field: &&Field| field.parent_id < 0 && field.name == *key_name;
    let Some(key) = origin_fields.iter().find(has_key_name) else { return Ok(false) };
    // Lance reuses the id of a dropped field, but only once no data file holds it.
    let (kept_field_ids, _) = partition_stored_field_ids(origin, target)?;
    let is_key_field = |field: &&Field| {
        (field.id, field.parent_id) == (key.id, key.parent_id)
            && (kept_field_ids.contains(&key.id)
                || has_had_name(&origin.definition, key, &field.name))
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
