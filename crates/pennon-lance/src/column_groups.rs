//! Splits a fragment into groups of columns that do not change with the table's schema.
//!
//! A group is normally one data file with all the fields that it was written with, also those that
//! have since been dropped or replaced. It is read like a table of its own, and a row of the table is
//! assembled from one row of each group. Where Lance would have to merge the values of a column
//! from several files, that column is a group of its own, so Lance's rules are not repeated here.
//! See journal/row-pages-and-schemas.md.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use bytes::Bytes;
use lance_file::format::pb::Field;
use lance_table::format::pb;
use pennon_core::{DataFile, Result, TableDefinition, TableState, strip_key_sequence};
use pennon_rows::SlotSource;
use prost::Message;

use crate::{
    definition::{decode_definition, extract_definition},
    error::Context,
    field_tree::{FieldTree, compute_layout_hash, encode_fields, strip_field},
    fragment::{REPLACED_FIELD_ID, decode_file_message},
};

/// Each group costs a fetch one cache lookup for each row. The later files of a fragment form one.
const MAX_SEPARATE_FILE_COUNT: usize = 6;

pub struct ColumnGroup {
    pub definition: TableDefinition,
    /// Each file's index in the fragment, and the `lance_metadata` to read it with.
    pub files: Vec<(usize, Bytes)>,
}

pub struct ColumnGroups {
    pub groups: Vec<ColumnGroup>,
    /// For each column of the table.
    pub sources: Vec<SlotSource>,
}

/// Extends the `lance_metadata` of a file in which Lance has marked a field as replaced. Lance's own
/// message has no such tags, so they reach no manifest.
#[derive(Message)]
struct OriginalFile {
    #[prost(bytes = "bytes", tag = "1000")]
    lance_metadata: Bytes,
    /// Of its fields. Lance may give the id of a replaced field to another type.
    #[prost(fixed64, tag = "1001")]
    layout_hash: u64,
}

/// The index of each field id in a file's metadata.
type FieldPositions = HashMap<i32, usize>;

fn decode_field_positions(lance_metadata: &Bytes) -> Result<FieldPositions> {
    Ok(decode_file_message(lance_metadata)?.fields.into_iter().zip(0..).collect())
}

fn decode_original_file(file: &DataFile) -> Option<OriginalFile> {
    OriginalFile::decode(file.lance_metadata.clone())
        .ok()
        .filter(|it| !it.lance_metadata.is_empty())
}

fn decode_dropped_fields(definition: &TableDefinition) -> Result<Vec<Field>> {
    let message = pb::Manifest::decode(definition.dropped_fields.clone());
    Ok(message.or_internal("cannot decode the dropped fields")?.fields)
}

/// The columns of the schema with the fields that were dropped from it.
fn build_known_columns(definition: &TableDefinition) -> Result<Vec<FieldTree>> {
    let (fields, mut dropped_fields) =
        (decode_definition(definition)?.fields, decode_dropped_fields(definition)?);
    let parent_ids: HashSet<_> = fields.iter().map(|field| field.parent_id).collect();
    let leaf_ids = &collect_field_ids(&fields) - &parent_ids;
    // A definition of catalog format 3 may keep the children of a field whose id was reused.
    dropped_fields.retain(|field| !leaf_ids.contains(&field.parent_id));
    Ok(FieldTree::build_columns(fields.into_iter().chain(dropped_fields)))
}

fn collect_field_ids(fields: &[Field]) -> HashSet<i32> {
    fields.iter().map(|field| field.id).collect()
}

/// The parts of `trees` that a file holds, in its order.
fn select_stored_fields(trees: &[FieldTree], positions: &FieldPositions) -> Vec<FieldTree> {
    let select_tree = |tree: &FieldTree| match select_stored_fields(&tree.children, positions) {
        // A file lists none of the children of a packed struct.
        children if children.is_empty() => positions.get(&tree.field.id).map(|_| tree.clone()),
        children => Some(FieldTree { field: tree.field.clone(), children }),
    };
    let mut stored_trees: Vec<_> = trees.iter().filter_map(select_tree).collect();
    stored_trees.sort_by_cached_key(|tree| {
        let mut subtrees = std::iter::successors(Some(tree), |tree| tree.children.first());
        subtrees.find_map(|tree| positions.get(&tree.field.id).copied())
    });
    stored_trees
}

/// The metadata and the columns that `file` was written with, as far as they are known.
fn describe_file(known_columns: &[FieldTree], file: &DataFile) -> Result<(Bytes, Vec<FieldTree>)> {
    let select_columns = |lance_metadata: &Bytes| {
        decode_field_positions(lance_metadata).map(|it| select_stored_fields(known_columns, &it))
    };
    if let Some(OriginalFile { lance_metadata, layout_hash }) = decode_original_file(file) {
        let columns = select_columns(&lance_metadata)?;
        if compute_layout_hash(&FieldTree::list_fields(&columns)) == layout_hash {
            return Ok((lance_metadata, columns));
        }
    }
    Ok((strip_key_sequence(&file.lance_metadata), select_columns(&file.lance_metadata)?))
}

/// How `tree` is made from one of `stored_trees`, whose first has `first_index`. `positions` are the
/// fields that Lance reads from their file. `None` if only Lance can tell.
fn find_slot_source(
    tree: &FieldTree,
    stored_trees: &[FieldTree],
    first_index: usize,
    positions: &FieldPositions,
    is_in_list: bool,
) -> Option<SlotSource> {
    let is_stored = |tree: &FieldTree| tree.contains_id(&|id| positions.contains_key(&id));
    if !is_stored(tree) {
        return (!is_in_list).then_some(SlotSource::Null);
    }
    let index = stored_trees.iter().position(|stored| stored.field.id == tree.field.id)?;
    let (stored_children, index) = (&stored_trees[index].children, first_index + index);
    if !tree.children.iter().any(is_stored) {
        return (*stored_children == tree.children).then_some(SlotSource::Copied { index });
    }
    let is_in_list = is_in_list || tree.field.logical_type != "struct";
    let find_source = |child| find_slot_source(child, stored_children, 0, positions, is_in_list);
    let children: Vec<_> = tree.children.iter().map(find_source).collect::<Option<_>>()?;
    Some(match copies_all_slots(&children, stored_children.len()) {
        true => SlotSource::Copied { index },
        false => SlotSource::Rebuilt { index, children },
    })
}

fn copies_all_slots(sources: &[SlotSource], slot_count: usize) -> bool {
    sources.iter().cloned().eq((0..slot_count).map(|index| SlotSource::Copied { index }))
}

/// `None` if the rows of the table are read from all of `files` at once, with no assembly.
pub fn group_columns(
    definition: &TableDefinition,
    files: &[DataFile],
) -> Result<Option<ColumnGroups>> {
    let manifest = decode_definition(definition)?;
    let columns = FieldTree::build_columns(manifest.fields.iter().cloned());
    let known_columns = build_known_columns(definition)?;
    let positions = files.iter().map(|file| decode_field_positions(&file.lance_metadata));
    let positions = positions.collect::<Result<Vec<_>>>()?;
    let list_holders = |column: &FieldTree| -> Vec<usize> {
        let is_holder =
            |index: &usize| column.contains_id(&|id| positions[*index].contains_key(&id));
        (0..files.len()).filter(is_holder).collect()
    };
    let holders: Vec<_> = columns.iter().map(list_holders).collect();
    let (mut groups, mut slot_count) = (Vec::new(), 0);
    let mut sources: Vec<_> =
        holders.iter().map(|holders| holders.is_empty().then_some(SlotSource::Null)).collect();

    for (file_index, file) in files.iter().enumerate().take(MAX_SEPARATE_FILE_COUNT) {
        let (lance_metadata, stored_columns) = describe_file(&known_columns, file)?;
        let mut is_used = false;
        for index in (0..columns.len()).filter(|&index| holders[index] == [file_index]) {
            let (column, positions) = (&columns[index], &positions[file_index]);
            sources[index] =
                find_slot_source(column, &stored_columns, slot_count, positions, false);
            is_used |= sources[index].is_some();
        }
        if is_used {
            slot_count += stored_columns.len();
            groups.push((stored_columns, vec![(file_index, lance_metadata)]));
        }
    }
    let separate_count = groups.len();
    let (mut other_columns, mut other_file_indexes) = (Vec::new(), HashSet::<usize>::new());
    for index in 0..columns.len() {
        if sources[index].is_none() {
            sources[index] = Some(SlotSource::Copied { index: slot_count + other_columns.len() });
            other_columns.push(columns[index].clone());
            other_file_indexes.extend(&holders[index]);
        }
    }
    if !other_columns.is_empty() {
        let indexes = (0..files.len()).filter(|index| other_file_indexes.contains(index));
        let other_files = indexes.map(|index| (index, files[index].lance_metadata.clone()));
        groups.push((other_columns, other_files.collect()));
    }

    let sources: Vec<_> = sources.into_iter().flatten().collect();
    let is_one_file = matches!((files, &groups[..]), ([file], [(_, group_files)])
        if group_files[0].1 == file.lance_metadata && copies_all_slots(&sources, slot_count));
    if separate_count == 0 || is_one_file {
        return Ok(None);
    }
    let build_group = |(mut columns, files): (Vec<FieldTree>, _)| {
        name_dropped_fields(&mut columns);
        let manifest =
            pb::Manifest { fields: FieldTree::list_fields(&columns), ..manifest.clone() };
        Ok(ColumnGroup { definition: extract_definition(&manifest)?, files })
    };
    let groups = groups.into_iter().map(build_group).collect::<Result<_>>()?;
    Ok(Some(ColumnGroups { groups, sources }))
}

fn is_list_type(logical_type: &str) -> bool {
    logical_type.trim_start_matches("large_").starts_with("list")
}

/// A dropped field has no name, since a later field may have taken it.
fn name_dropped_fields(trees: &mut [FieldTree]) {
    let names: HashSet<_> = trees.iter().map(|tree| tree.field.name.clone()).collect();
    for FieldTree { field, children } in trees {
        if field.name.is_empty() {
            field.name = format!("dropped_{}", field.id);
            while names.contains(&field.name) {
                field.name.push('_');
            }
        }
        // Lance's legacy reader gives every element of a list this name and nullability.
        if let ([element], true) = (&mut children[..], is_list_type(&field.logical_type))
            && element.field.name.is_empty()
        {
            (element.field.name, element.field.nullable) = ("item".into(), true);
        }
        name_dropped_fields(children);
    }
}

/// Records in `state` what [`group_columns`] needs to know of the fields that its files still hold,
/// and that a Lance client has dropped or replaced since `base`.
pub(crate) fn keep_stored_fields(base: &TableState, state: &mut TableState) -> Result<()> {
    let known_columns = build_known_columns(&base.definition)?;
    for (fragment_id, mut new) in state.fragments.clone() {
        let old = base.fragments.get(&fragment_id).map(|old| &old.fragment);
        let Some(old) = old.filter(|old| !Arc::ptr_eq(old, &new.fragment)) else { continue };
        for file in &mut Arc::make_mut(&mut new.fragment).files {
            let Some(old_file) = old.files.iter().find(|old_file| old_file.id == file.id) else {
                continue;
            };
            let (lance_metadata, columns) = describe_file(&known_columns, old_file)?;
            let message = decode_file_message(&file.lance_metadata)?;
            if has_only_replaced_fields(decode_file_message(&lance_metadata)?, &message) {
                let layout_hash = compute_layout_hash(&FieldTree::list_fields(&columns));
                let original = OriginalFile { lance_metadata, layout_hash }.encode_to_vec();
                file.lance_metadata = [message.encode_to_vec(), original].concat().into();
            }
        }
        state.fragments.insert(fragment_id, new);
    }
    Arc::make_mut(&mut state.definition).dropped_fields =
        match base.definition.schema_hash == state.definition.schema_hash {
            true => base.definition.dropped_fields.clone(),
            false => encode_dropped_fields(&known_columns, base, state)?,
        };
    Ok(())
}

/// Whether `new` is `original` with one or more of its fields marked as replaced.
fn has_only_replaced_fields(mut original: pb::DataFile, new: &pb::DataFile) -> bool {
    let is_changed = original != *new;
    for (original_id, &new_id) in original.fields.iter_mut().zip(&new.fields) {
        if new_id == REPLACED_FIELD_ID {
            *original_id = new_id;
        }
    }
    is_changed && original == *new
}

/// The parts of the `known_columns` of `base` that the schema of `state` lacks and its files hold.
fn encode_dropped_fields(
    known_columns: &[FieldTree],
    base: &TableState,
    state: &TableState,
) -> Result<Bytes> {
    let files = state.fragments.values().flat_map(|state| &state.fragment.files);
    let get_metadata = |file: &DataFile| {
        decode_original_file(file).map_or(file.lance_metadata.clone(), |it| it.lance_metadata)
    };
    let mut stored_ids = HashSet::new();
    for lance_metadata in files.map(get_metadata).collect::<HashSet<_>>() {
        stored_ids.extend(decode_field_positions(&lance_metadata)?.into_keys());
    }
    let live_ids = collect_field_ids(&decode_definition(&state.definition)?.fields);
    let base_ids = collect_field_ids(&decode_definition(&base.definition)?.fields);
    let (mut trees, mut fields) = (known_columns.iter().collect::<Vec<_>>(), Vec::new());
    while let Some(tree) = trees.pop() {
        // A new field may have the id of a dropped one, but has none of its children.
        if live_ids.contains(&tree.field.id) && base_ids.contains(&tree.field.id) {
            trees.extend(&tree.children);
        } else if tree.contains_id(&|id| stored_ids.contains(&id))
            && !tree.contains_id(&|id| live_ids.contains(&id))
        {
            fields
                .extend(FieldTree::list_fields(std::slice::from_ref(tree)).iter().map(strip_field));
        }
    }
    Ok(encode_fields(fields).into())
}
