//! The difference between two states.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    sync::Arc,
};

use lance_table::format::pb;
use pennon_core::{
    Change, DeletedRow, FileLocation, FragmentState, Result, RowAddress, TableDefinition,
    TableState, Version, ensure, error,
};
use prost::Message;
use roaring::{RoaringBitmap, RoaringTreemap};

use crate::{definition::decode_definition, fragment::decode_file_message};

/// A commit that writes or deletes more rows lists neither rows nor keys. It then conflicts with
/// every write in flight, but its catalog record stays small.
pub(super) const MAX_ROW_LEVEL_ROW_COUNT: u64 = 100_000;

/// The change from `parent` to `state`, by whole fragments. Rolled-back deletions keep their `version`,
/// because the client keeps reading through its own manifest, which names their file by it.
pub(super) fn compute_change(parent: &TableState, state: &TableState) -> Change {
    let is_changed = |new: &&FragmentState| {
        let old = parent.fragments.get(&new.fragment.id);
        !old.is_some_and(|old| old.fragment == new.fragment && is_same_deletions(old, new))
    };
    let added_fragments = state.fragments.values().filter(is_changed).cloned().collect();
    let removed_ids = parent.fragments.keys().filter(|id| !state.fragments.contains_key(*id));
    Change {
        removed_fragment_ids: removed_ids.copied().collect(),
        added_fragments,
        definition: (parent.definition != state.definition).then(|| state.definition.clone()),
        indices: (parent.indices != state.indices).then(|| state.indices.clone()),
        next_fragment_id: state.next_fragment_id,
        next_row_id: state.next_row_id,
        ..Change::default()
    }
}

/// The value of [`Change::is_backfill`]: the schema changes, and a data file is new or holds a field
/// that the parent's schema lacks. Dropping or renaming a column, or adding a null one, does neither.
pub(super) fn is_backfill(parent: &TableState, state: &TableState) -> Result<bool> {
    if parent.version < Version::FIRST
        || parent.definition.schema_hash == state.definition.schema_hash
    {
        return Ok(false);
    }
    let list_field_ids = |state: &TableState| -> Result<HashSet<i32>> {
        Ok(decode_definition(&state.definition)?.fields.iter().map(|field| field.id).collect())
    };
    let added_field_ids = &list_field_ids(state)? - &list_field_ids(parent)?;
    for (fragment_id, new) in &state.fragments {
        let old_files =
            parent.fragments.get(fragment_id).map_or(&[][..], |old| &old.fragment.files);
        for file in &new.fragment.files {
            let message = pb::DataFile::decode(file.lance_metadata.clone()).map_err(|cause| {
                error!(Internal, "cannot decode data file {}: {cause}", file.id)
            })?;
            if old_files.iter().all(|old_file| old_file.id != file.id)
                || message.fields.iter().any(|field_id| added_field_ids.contains(field_id))
            {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// The value of [`Change::replaced_column_names`]. A cast gives a column another field id, and an
/// overwrite assigns the ids again.
pub(super) fn list_replaced_columns(
    parent: &TableState,
    state: &TableState,
    is_overwrite: bool,
) -> Result<Vec<String>> {
    if !is_overwrite && parent.definition.schema_hash == state.definition.schema_hash {
        return Ok(Vec::new());
    }
    let kept_columns =
        if is_overwrite { BTreeSet::new() } else { list_columns(&state.definition)? };
    Ok(list_columns(&parent.definition)?
        .difference(&kept_columns)
        .map(|column| column.0.clone())
        .collect())
}

/// The value of [`Change::renamed_columns`], for a commit that is no overwrite. Lance reuses the id of
/// a dropped field, but only once no data file holds it. So the files identify a column.
pub(super) fn list_renamed_columns(
    parent: &TableState,
    state: &TableState,
    is_rollback: bool,
) -> Result<Vec<(String, String)>> {
    if parent.definition.schema_hash == state.definition.schema_hash {
        return Ok(Vec::new());
    }
    let columns = list_columns(&state.definition)?.into_iter();
    let mut new_names: HashMap<_, _> =
        columns.map(|(name, id, logical_type)| ((id, logical_type), name)).collect();
    let find_new_name = |(old_name, id, logical_type): (String, i32, String)| {
        let new_name = new_names.remove(&(id, logical_type))?;
        (old_name != new_name).then_some((id, (old_name, new_name)))
    };
    let mut renames: Vec<_> =
        list_columns(&parent.definition)?.into_iter().filter_map(find_new_name).collect();
    if !renames.is_empty() {
        let (kept_field_ids, written_field_ids) = partition_stored_field_ids(parent, state)?;
        // Any number of drops and overwrites may lie between a rollback and its target.
        renames.retain(|(id, _)| match is_rollback {
            true => kept_field_ids.contains(id),
            false => !written_field_ids.contains(id),
        });
    }
    Ok(renames.into_iter().map(|(_, names)| names).collect())
}

/// Whether one data file holds `field_id` in both states, which proves that it is the same column.
pub fn is_field_file_shared(left: &TableState, right: &TableState, field_id: i32) -> Result<bool> {
    Ok(partition_stored_field_ids(left, right)?.0.contains(&field_id))
}

/// The field ids that a data file of `state` holds: first where it also holds them in `parent`, then
/// where it does not. An id can be in both sets.
pub(super) fn partition_stored_field_ids(
    parent: &TableState,
    state: &TableState,
) -> Result<(HashSet<i32>, HashSet<i32>)> {
    let (mut kept_ids, mut written_ids) = (HashSet::new(), HashSet::new());
    for (fragment_id, new) in &state.fragments {
        let old_files =
            parent.fragments.get(fragment_id).map_or(&[][..], |old| &old.fragment.files);
        for file in &new.fragment.files {
            let mut old_ids = HashSet::<i32>::new();
            for old in old_files.iter().filter(|old| old.get_identity() == file.get_identity()) {
                old_ids.extend(decode_file_message(&old.lance_metadata)?.fields);
            }
            for id in decode_file_message(&file.lance_metadata)?.fields {
                if old_ids.contains(&id) { &mut kept_ids } else { &mut written_ids }.insert(id);
            }
        }
    }
    Ok((kept_ids, written_ids))
}

/// The name, the field id and the type of each top-level column.
pub fn list_columns(definition: &TableDefinition) -> Result<BTreeSet<(String, i32, String)>> {
    let fields = decode_definition(definition)?.fields.into_iter();
    let columns = fields.filter(|field| field.parent_id < 0);
    Ok(columns.map(|field| (field.name, field.id, field.logical_type)).collect())
}

fn is_same_deletions(old: &FragmentState, new: &FragmentState) -> bool {
    match (&old.deletions, &new.deletions) {
        (Some(old), Some(new)) => Arc::ptr_eq(old, new) || old == new,
        (old, new) => old.is_none() && new.is_none(),
    }
}

/// The offsets that are live in `old` and deleted in `new`. With no `new`, all the live offsets.
pub(super) fn find_deleted_offsets(
    old: &FragmentState,
    new: Option<&RoaringBitmap>,
) -> RoaringBitmap {
    let mut offsets = new.cloned().unwrap_or_else(|| {
        let mut all_offsets = RoaringBitmap::new();
        all_offsets.insert_range(0..old.fragment.physical_row_count);
        all_offsets
    });
    if let Some(deletions) = &old.deletions {
        offsets -= &deletions.offsets;
    }
    offsets
}

/// `offsets` must be within the fragment.
pub(super) fn iter_rows(
    state: &FragmentState,
    offsets: RoaringBitmap,
) -> impl Iterator<Item = DeletedRow> {
    let fragment = &state.fragment;
    offsets.into_iter().filter_map(|offset| {
        let address = RowAddress { fragment_id: fragment.id, offset };
        Some(DeletedRow { row_id: fragment.row_ids.get_row_id(offset)?, address })
    })
}

/// The rows of `parent` that `change` deletes or moves, in the fragments that it changes.
fn iter_released_rows(parent: &TableState, change: &Change) -> impl Iterator<Item = DeletedRow> {
    let removed = change.removed_fragment_ids.iter().map(|id| (&parent.fragments[id], None));
    let replaced = change.added_fragments.iter().filter_map(|new| {
        let old = parent.fragments.get(&new.fragment.id)?;
        if old.fragment.row_ids != new.fragment.row_ids {
            return Some((old, None));
        }
        Some((old, Some(&new.deletions.as_ref()?.offsets)))
    });
    removed.chain(replaced).flat_map(|(old, new)| iter_rows(old, find_deleted_offsets(old, new)))
}

/// The rows that `change` deletes, in address order for each fragment. `None` if the change is not
/// just a few deleted rows and new fragments.
pub(super) fn list_deleted_rows(
    parent: &TableState,
    state: &TableState,
    change: &Change,
) -> Option<Vec<DeletedRow>> {
    let mut new_row_count = 0;
    for new in &change.added_fragments {
        match parent.fragments.get(&new.fragment.id) {
            Some(old) if old.fragment != new.fragment => return None,
            Some(_) => {}
            None => new_row_count += u64::from(new.fragment.physical_row_count),
        }
    }
    let has_keys = state.definition.primary_key.is_some();
    if parent.definition.schema_hash != state.definition.schema_hash
        || has_keys && new_row_count > MAX_ROW_LEVEL_ROW_COUNT
    {
        return None;
    }
    let max_row_count = MAX_ROW_LEVEL_ROW_COUNT as usize;
    let rows: Vec<_> = iter_released_rows(parent, change).take(max_row_count + 1).collect();
    (rows.len() <= max_row_count).then_some(rows)
}

/// Checks that each new row has an unused id, or that of a row which the commit deletes.
pub(super) fn check_row_ids(
    parent: &TableState,
    state: &TableState,
    change: &Change,
) -> Result<()> {
    let (mut row_ids, mut row_count) = (RoaringTreemap::new(), 0);
    for new in &change.added_fragments {
        let old = parent.fragments.get(&new.fragment.id);
        if old.is_some_and(|old| old.fragment.row_ids == new.fragment.row_ids) {
            continue;
        }
        row_count += u64::from(new.get_live_row_count());
        match new.deletions {
            Some(_) => row_ids.extend(new.iter_live_rows().map(|(_, row_id)| row_id.0)),
            None => new.fragment.row_ids.iter_ranges().for_each(|range| {
                row_ids.insert_range(range);
            }),
        }
    }
    ensure!(row_ids.len() == row_count, InvalidInput, "two new rows have the same row id");
    row_ids.remove_range(parent.next_row_id..state.next_row_id);
    if !row_ids.is_empty() {
        iter_released_rows(parent, change).for_each(|row| {
            row_ids.remove(row.row_id.0);
        });
    }
    ensure!(
        row_ids.is_empty(),
        InvalidInput,
        "a new row has the id {}, which is neither newly assigned nor that of a row that the commit replaces",
        row_ids.min().unwrap_or_default()
    );
    Ok(())
}

/// Cleanup deletes a file after its fragment is removed, so no two fragments may share one.
pub(super) fn check_distinct_files<'a>(
    fragments: impl Iterator<Item = &'a FragmentState>,
) -> Result<()> {
    let mut paths = HashSet::new();
    for file in fragments.flat_map(|state| &state.fragment.files) {
        if let FileLocation::External { path } = &file.location {
            ensure!(paths.insert(path), InvalidInput, "data file {path:?} is in the table twice");
        }
    }
    Ok(())
}
