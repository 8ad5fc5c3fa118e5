//! The primary keys that a Lance client's commit writes.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use arrow::{
    array::{ArrayRef, BooleanArray},
    compute::filter,
};
use futures::{StreamExt, TryStreamExt, stream};
use lance_table::format::pb;
use pennon_core::{
    DeletedRow, FileId, Fragment, FragmentId, FragmentState, KeyList, Result, RowId, TableState,
    ensure, error, format_key,
};
use pennon_rows::encode_keys;
use prost::Message;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    TableSource,
    fragments::{FRAGMENT_CONCURRENCY, name_fragment},
};
use crate::{TableSchema, error::Context, read_fragment, take_fragment_rows};

/// The limit on the keys that one check holds in memory, at about 30 bytes for an integer key.
const MAX_CHECKED_KEY_COUNT: u64 = 50_000_000;

/// The unique keys of the live rows of some fragments.
#[derive(Default)]
pub(super) struct WrittenKeys {
    /// In ascending order.
    pub fragment_ids: Vec<FragmentId>,
    pub keys: KeyList,
}

/// Fails if two live rows of `state` have one primary key, or one has none.
pub async fn check_unique_keys(state: &TableState, source: Arc<dyn TableSource>) -> Result<()> {
    let (base, schema) =
        (TableState::new_uncommitted(state.table_id), TableSchema::new(&state.definition)?);
    read_written_keys(&base, state, &schema, &source).await.map(drop)
}

/// Reads the keys of the fragments of `state` whose key column is not the one in `base`.
pub(super) async fn read_written_keys(
    base: &TableState,
    state: &TableState,
    schema: &TableSchema,
    source: &Arc<dyn TableSource>,
) -> Result<WrittenKeys> {
    let Some(field_id) = get_key_field_id(schema) else { return Ok(WrittenKeys::default()) };
    let base_field_id = match &base.definition {
        definition if definition.primary_key.is_none() => None,
        definition if definition.schema_hash == state.definition.schema_hash => Some(field_id),
        definition => get_key_field_id(&TableSchema::new(definition)?),
    };
    let is_kept = |new: &FragmentState| {
        let old = base.fragments.get(&new.fragment.id).filter(|_| base_field_id == Some(field_id));
        old.is_some_and(|old| {
            old.fragment == new.fragment
                || find_column(&old.fragment, field_id) == find_column(&new.fragment, field_id)
        })
    };
    let fragments: Vec<_> = state.fragments.values().filter(|new| !is_kept(new)).collect();
    let keys = read_unique_keys(&fragments, schema, source).await?;
    Ok(WrittenKeys {
        fragment_ids: fragments.iter().map(|state| state.fragment.id).collect(),
        keys,
    })
}

fn get_key_field_id(schema: &TableSchema) -> Option<i32> {
    Some(schema.manifest.schema.fields[schema.get_primary_key_index()?].id)
}

fn get_key_column(schema: &TableSchema) -> Option<[String; 1]> {
    Some([schema.get_arrow_schema().field(schema.get_primary_key_index()?).name().clone()])
}

/// The file that holds a field, and the field's column index in it.
fn find_column(fragment: &Fragment, field_id: i32) -> Option<(FileId, Option<i32>)> {
    fragment.files.iter().find_map(|file| {
        let message = pb::DataFile::decode(file.lance_metadata.clone()).ok()?;
        let position = message.fields.iter().position(|id| *id == field_id)?;
        Some((file.id, message.column_indices.get(position).copied()))
    })
}

/// The keys of the live rows of `fragments`, in order. Empty in a table with no primary key.
pub(super) async fn read_unique_keys(
    fragments: &[&FragmentState],
    schema: &TableSchema,
    source: &Arc<dyn TableSource>,
) -> Result<KeyList> {
    let Some(columns) = &get_key_column(schema) else { return Ok(KeyList::default()) };
    let row_count: u64 =
        fragments.iter().map(|state| u64::from(state.fragment.physical_row_count)).sum();
    ensure!(
        row_count <= MAX_CHECKED_KEY_COUNT,
        LimitExceeded,
        "checking {row_count} primary keys at once exceeds the limit of {MAX_CHECKED_KEY_COUNT}"
    );
    let read_keys = async |state: &FragmentState| {
        let offsets = 0..state.fragment.physical_row_count;
        let batch =
            read_fragment(schema, &state.fragment, offsets.clone(), Some(columns), source.clone());
        let batch =
            batch.await.map_err(|error| name_fragment(state.fragment.id.0.into(), error))?;
        let is_live: BooleanArray = offsets.map(|offset| Some(!state.is_deleted(offset))).collect();
        filter(batch.column(0), &is_live).or_internal("cannot filter the keys")
    };
    let keys = concatenate_keys(fragments.iter().map(|state| read_keys(state)).collect()).await?;
    check_no_repeated_key(&keys)?;
    Ok(keys)
}

/// The keys of `rows`, which are rows of `state` grouped by fragment.
async fn read_row_keys(
    state: &TableState,
    rows: &[DeletedRow],
    schema: &TableSchema,
    source: &Arc<dyn TableSource>,
) -> Result<KeyList> {
    let Some(columns) = &get_key_column(schema) else { return Ok(KeyList::default()) };
    let read_keys = async |rows: &[DeletedRow]| {
        let fragment = &state.fragments[&rows[0].address.fragment_id].fragment;
        let offsets: Vec<_> = rows.iter().map(|row| row.address.offset).collect();
        let batch = take_fragment_rows(schema, fragment, &offsets, Some(columns), source.clone());
        Ok(batch.await?.column(0).clone())
    };
    let groups =
        rows.chunk_by(|first, second| first.address.fragment_id == second.address.fragment_id);
    concatenate_keys(groups.map(&read_keys).collect()).await
}

async fn concatenate_keys(reads: Vec<impl Future<Output = Result<ArrayRef>>>) -> Result<KeyList> {
    let mut keys = KeyList::default();
    let mut columns = stream::iter(reads).buffered(FRAGMENT_CONCURRENCY);
    while let Some(column) = columns.try_next().await? {
        encode_keys(&column)?.iter().for_each(|key| keys.push_encoded(key));
    }
    Ok(keys)
}

/// Sorts hashes, which takes a third of the memory of a set of the keys.
fn check_no_repeated_key(keys: &KeyList) -> Result<()> {
    let mut hashes: Vec<u64> = keys.iter().map(xxh3_64).collect();
    hashes.sort_unstable();
    let repeated_hashes = hashes.windows(2).filter(|pair| pair[0] == pair[1]).map(|pair| pair[0]);
    let repeated_hashes: Vec<u64> = repeated_hashes.collect();
    let mut seen_keys = HashSet::new();
    let mut candidates =
        keys.iter().filter(|key| repeated_hashes.binary_search(&xxh3_64(key)).is_ok());
    match candidates.find(|key| !seen_keys.insert(*key)) {
        Some(key) => Err(error!(DuplicateKey, "two rows have the primary key {}", format_key(key))),
        None => Ok(()),
    }
}

/// `new_keys`, then the keys of the `deleted_rows` of `parent` that no new row replaces. `None` if a
/// row changes its key, which a native upsert cannot do. `new_row_ids` go with `new_keys`.
pub(super) async fn list_changed_keys(
    parent: &TableState,
    deleted_rows: &[DeletedRow],
    new_keys: &KeyList,
    new_row_ids: Vec<RowId>,
    schema: &TableSchema,
    source: &Arc<dyn TableSource>,
) -> Result<Option<KeyList>> {
    let keys_by_row_id: HashMap<RowId, &[u8]> =
        new_row_ids.into_iter().zip(new_keys.iter()).collect();
    let inserted_keys: HashSet<&[u8]> = new_keys.iter().collect();
    let old_keys = read_row_keys(parent, deleted_rows, schema, source).await?;
    let mut changed_keys = new_keys.clone();
    for (row, old_key) in deleted_rows.iter().zip(old_keys.iter()) {
        if keys_by_row_id.get(&row.row_id).is_some_and(|new_key| *new_key != old_key) {
            return Ok(None);
        }
        if !inserted_keys.contains(old_key) {
            changed_keys.push_encoded(old_key);
        }
    }
    Ok(Some(changed_keys))
}
