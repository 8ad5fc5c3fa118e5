//! The primary keys that a Lance client's commit writes.

use std::{
    collections::{HashMap, HashSet},
    ops::Range,
    sync::Arc,
};

use arrow::{array::BooleanArray, compute::filter};
use futures::{
    StreamExt, TryStreamExt,
    future::try_join_all,
    stream::{self, BoxStream},
};
use pennon_core::{
    DeletedRow, FragmentId, FragmentState, KeyList, Result, RowId, TableState, error, format_key,
    limits::MAX_KEY_BYTES,
};
use pennon_rows::{encode_keys, measure_rows};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    TableSource,
    fragments::{FRAGMENT_CONCURRENCY, name_fragment},
};
use crate::key_column::{find_key_column, get_key_field_id};
use crate::{
    LimitedSource, TableSchema, ValueLimit, error::Context, read_fragment, take_fragment_rows,
};

/// The rows of one read of a key column.
const READ_ROW_COUNT: u32 = 1 << 17;
/// The reads in flight hold at most this many rows, or one read.
const MAX_ROW_COUNT_IN_FLIGHT: u64 = 1 << 20;
/// An estimate of a key in flight, decoded and encoded.
const DECODED_KEY_BYTES: u64 = 48;
const KEY_COPY_COUNT: u64 = 2;
const SAMPLE_ROW_COUNT: u64 = 32;
const MIN_SAMPLED_ROW_COUNT: u64 = 16_384;
/// What the lists and maps of a commit that names its rows hold for each row, apart from its key.
pub(super) const LISTED_ROW_BYTES: u64 = 96;

/// The unique keys of the live rows of some fragments.
#[derive(Default)]
pub(super) struct WrittenKeys {
    /// In ascending order.
    pub fragment_ids: Vec<FragmentId>,
    /// Empty if nothing needs them.
    pub keys: KeyList,
}

/// Fails if two live rows of `state` have one primary key, or one has none.
pub async fn check_unique_keys(state: &TableState, source: Arc<dyn TableSource>) -> Result<()> {
    let (base, schema) =
        (TableState::new_uncommitted(state.table_id), TableSchema::new(&state.definition)?);
    read_written_keys(&base, state, &schema, &source, false).await.map(drop)
}

/// Reads the keys of the fragments of `state` whose key column is not the one in `base`. They are
/// only checked, and not kept, if the commit keeps no other row and is not `is_row_level`.
pub(super) async fn read_written_keys(
    base: &TableState,
    state: &TableState,
    schema: &TableSchema,
    source: &Arc<dyn TableSource>,
    is_row_level: bool,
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
                || find_key_column(schema, &old.fragment) == find_key_column(schema, &new.fragment)
        })
    };
    let fragments: Vec<_> = state.fragments.values().filter(|new| !is_kept(new)).collect();
    let keys = match is_row_level || fragments.len() < state.fragments.len() {
        true => read_unique_keys(&fragments, schema, source).await?,
        false => {
            check_fragment_keys(&fragments, schema, source).await.map(|()| KeyList::default())?
        }
    };
    Ok(WrittenKeys {
        fragment_ids: fragments.iter().map(|state| state.fragment.id).collect(),
        keys,
    })
}

/// The source of one read.
fn limit_source(source: &Arc<dyn TableSource>) -> Arc<LimitedSource> {
    let limit = ValueLimit::for_max_row_bytes(source.get_max_row_bytes());
    LimitedSource::with_limit(source.clone(), limit)
}

fn get_key_column(schema: &TableSchema) -> Option<[String; 1]> {
    Some([schema.get_arrow_schema().field(schema.get_primary_key_index()?).name().clone()])
}

/// The keys of the live rows of `fragments`, in order. Empty in a table with no primary key.
pub(super) async fn read_unique_keys(
    fragments: &[&FragmentState],
    schema: &TableSchema,
    source: &Arc<dyn TableSource>,
) -> Result<KeyList> {
    if schema.get_primary_key_index().is_none() {
        return Ok(KeyList::default());
    }
    let mut hashes = allocate_hashes(fragments, source).await?;
    let mut keys = KeyList::default();
    let mut batches = stream_live_keys(fragments, schema, source).await?;
    while let Some(batch) = batches.try_next().await? {
        hashes.extend(batch.iter().map(xxh3_64));
        append_keys(&mut keys, &batch, source).await?;
    }
    let repeated_hashes = find_repeated_hashes(hashes);
    check_candidates(&keys, &repeated_hashes, &mut HashSet::new())?;
    Ok(keys)
}

/// Checks as [`read_unique_keys`] does, in 8 bytes a key. A repeated hash costs a second read.
async fn check_fragment_keys(
    fragments: &[&FragmentState],
    schema: &TableSchema,
    source: &Arc<dyn TableSource>,
) -> Result<()> {
    let mut hashes = allocate_hashes(fragments, source).await?;
    let mut batches = stream_live_keys(fragments, schema, source).await?;
    while let Some(batch) = batches.try_next().await? {
        hashes.extend(batch.iter().map(xxh3_64));
    }
    let (repeated_hashes, mut seen_keys) = (find_repeated_hashes(hashes), HashSet::new());
    if !repeated_hashes.is_empty() {
        let mut batches = stream_live_keys(fragments, schema, source).await?;
        while let Some(batch) = batches.try_next().await? {
            check_candidates(&batch, &repeated_hashes, &mut seen_keys)?;
        }
    }
    Ok(())
}

async fn allocate_hashes(
    fragments: &[&FragmentState],
    source: &Arc<dyn TableSource>,
) -> Result<Vec<u64>> {
    let row_count: u64 = fragments.iter().map(|state| u64::from(state.get_live_row_count())).sum();
    let reservation = source.reserve_memory(row_count * size_of::<u64>() as u64).await;
    reservation.map_err(|cause| cause.add_context(format!("cannot check {row_count} keys")))?;
    Ok(Vec::with_capacity(row_count as usize))
}

/// The keys of the live rows of `fragments`, in order. The schema must have a primary key.
async fn stream_live_keys<'a>(
    fragments: &[&'a FragmentState],
    schema: &'a TableSchema,
    source: &'a Arc<dyn TableSource>,
) -> Result<BoxStream<'a, Result<KeyList>>> {
    let read_keys = async move |state: &'a FragmentState, offsets: Range<u32>| {
        let columns = get_key_column(schema);
        let columns = columns.as_ref().map(|columns| &columns[..]);
        let batch =
            read_fragment(schema, &state.fragment, offsets.clone(), columns, limit_source(source));
        let batch =
            batch.await.map_err(|error| name_fragment(state.fragment.id.0.into(), error))?;
        let is_live: BooleanArray = offsets.map(|offset| Some(!state.is_deleted(offset))).collect();
        encode_keys(&filter(batch.column(0), &is_live).or_internal("cannot filter the keys")?)
    };
    // Longer keys are read in proportionally fewer rows.
    let size_factor =
        estimate_key_bytes(fragments, schema, source).await?.div_ceil(DECODED_KEY_BYTES);
    let read_row_count = READ_ROW_COUNT / size_factor as u32;
    let (mut reads, mut max_row_count) = (Vec::new(), 1);
    for state in fragments {
        let row_count = state.fragment.physical_row_count;
        max_row_count = max_row_count.max(u64::from(row_count.min(read_row_count)) * size_factor);
        for start in (0..row_count).step_by(read_row_count as usize) {
            reads
                .push(read_keys(state, start..row_count.min(start.saturating_add(read_row_count))));
        }
    }
    let concurrency = FRAGMENT_CONCURRENCY.min((MAX_ROW_COUNT_IN_FLIGHT / max_row_count) as usize);
    let row_count_in_flight = concurrency.min(reads.len()) as u64 * max_row_count;
    source.reserve_memory(row_count_in_flight * DECODED_KEY_BYTES).await?;
    Ok(stream::iter(reads).buffered(concurrency).boxed())
}

/// The memory of a key in flight, from a sample of the rows of `fragments` if they are many.
async fn estimate_key_bytes(
    fragments: &[&FragmentState],
    schema: &TableSchema,
    source: &Arc<dyn TableSource>,
) -> Result<u64> {
    let row_count: u64 = fragments.iter().map(|it| u64::from(it.fragment.physical_row_count)).sum();
    let is_integer = schema.get_primary_key_field().is_some_and(|it| it.data_type().is_primitive());
    let columns =
        get_key_column(schema).filter(|_| !is_integer && row_count >= MIN_SAMPLED_ROW_COUNT);
    let Some(columns) = &columns else { return Ok(DECODED_KEY_BYTES) };
    let (step, mut first_offset, mut reads) = (row_count / SAMPLE_ROW_COUNT, 0, Vec::new());
    for state in fragments {
        let end_offset = u64::from(state.fragment.physical_row_count);
        let offsets: Vec<_> =
            (first_offset..end_offset).step_by(step as usize).map(|it| it as u32).collect();
        first_offset = first_offset + step * offsets.len() as u64 - end_offset;
        reads.extend((!offsets.is_empty()).then_some(async move {
            let keys = take_fragment_rows(
                schema,
                &state.fragment,
                &offsets,
                Some(columns),
                limit_source(source),
            );
            let keys =
                keys.await.map_err(|error| name_fragment(state.fragment.id.0.into(), error))?;
            Result::Ok(measure_rows(&keys, keys.schema_ref()) as u64)
        }));
    }
    let mean_bytes = try_join_all(reads).await?.iter().sum::<u64>() / SAMPLE_ROW_COUNT;
    Ok(DECODED_KEY_BYTES.max(KEY_COPY_COUNT * mean_bytes.min(MAX_KEY_BYTES as u64)))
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
        let batch =
            take_fragment_rows(schema, fragment, &offsets, Some(columns), limit_source(source));
        encode_keys(batch.await?.column(0))
    };
    let groups =
        rows.chunk_by(|first, second| first.address.fragment_id == second.address.fragment_id);
    let reads: Vec<_> = groups.map(&read_keys).collect();
    let (mut keys, mut batches) =
        (KeyList::default(), stream::iter(reads).buffered(FRAGMENT_CONCURRENCY));
    while let Some(batch) = batches.try_next().await? {
        append_keys(&mut keys, &batch, source).await?;
    }
    Ok(keys)
}

async fn append_keys(
    keys: &mut KeyList,
    batch: &KeyList,
    source: &Arc<dyn TableSource>,
) -> Result<()> {
    // A vector that grows holds up to twice its length.
    source.reserve_memory(2 * batch.get_size_bytes() as u64).await?;
    keys.append_keys(batch);
    Ok(())
}

/// Sorts hashes, which takes a third of the memory of a set of the keys. The result is sorted.
fn find_repeated_hashes(mut hashes: Vec<u64>) -> Vec<u64> {
    hashes.sort_unstable();
    let groups = hashes.chunk_by(u64::eq).filter(|group| group.len() > 1);
    groups.map(|group| group[0]).collect()
}

/// Fails if one of `keys` that has one of `repeated_hashes` is in `seen_keys`, and adds it.
fn check_candidates(
    keys: &KeyList,
    repeated_hashes: &[u64],
    seen_keys: &mut HashSet<Vec<u8>>,
) -> Result<()> {
    let mut candidates =
        keys.iter().filter(|key| repeated_hashes.binary_search(&xxh3_64(key)).is_ok());
    match candidates.find(|key| !seen_keys.insert(key.to_vec())) {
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
