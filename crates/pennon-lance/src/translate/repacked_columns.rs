//! Checks that a repack of columns changes no value. Its plan may be of a version that a restore of
//! the catalog has lost, and its transaction does not name the files that it read.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{TryStreamExt, stream::FuturesUnordered};
use pennon_core::{
    FIRST_RECYCLED_FRAGMENT_ID, Fragment, FragmentState, Result, TableState, ensure,
};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::{
    ParsedManifest, TableSource,
    file_fields::iter_ancestors,
    null_values::{
        BoundedReader, FIRST_READ_ROW_COUNT, READ_BYTES, READ_GROWTH_FACTOR, READ_MEMORY_BYTES,
    },
    permissions::Permissions,
    restored_fragments::find_first_id_after_restore,
};
use crate::{
    TableSchema, definition::decode_definition, error::Context, fragment::decode_file_message,
};

/// Less than the timeouts of a Lance client's request and of a peer's.
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(100);
/// The share of the new files that is compared, and recorded as verified, as one range of rows.
const RANGE_BYTES: u64 = 16 << 20;
const MAX_CONCURRENT_RANGE_COUNT: u64 = 16;
/// Concurrent ranges take at most this share of the memory of requests.
const MEMORY_DIVISOR: u64 = 3;
const CONCURRENT_READ_BYTES: u64 = 2 * READ_MEMORY_BYTES;
/// One read and the result of the other, which fit on a node with the minimum `memory_bytes`.
const SEQUENTIAL_READ_BYTES: u64 = READ_MEMORY_BYTES + READ_BYTES as u64;

struct RepackedRange<'a> {
    old: &'a Fragment,
    new: &'a Fragment,
    column_names: Arc<[String]>,
    offsets: Range<u32>,
    /// Of the inputs of the comparison: the schema, the old and new files, and `offsets`.
    hash: u128,
}

/// Whether the inline transaction of `manifest_file` repacks columns.
pub fn is_repack_manifest(manifest_file: &Bytes) -> bool {
    ParsedManifest::parse(manifest_file)
        .and_then(|manifest| Permissions::from_transaction(&manifest.transaction))
        .is_ok_and(|permissions| permissions.is_repack())
}

/// The id of a fragment whose new files at `repacked_paths` have other values than it has in `base`.
pub(super) async fn find_changed_values(
    base: &TableState,
    state: &TableState,
    schema: &TableSchema,
    repacked_paths: &HashSet<String>,
    source: &Arc<dyn TableSource>,
) -> Result<Option<u64>> {
    let ranges = list_unverified_ranges(base, state, repacked_paths, source.as_ref()).await?;
    if ranges.is_empty() {
        return Ok(None);
    }
    let concurrency = (source.get_max_memory_bytes() / MEMORY_DIVISOR / CONCURRENT_READ_BYTES)
        .min(MAX_CONCURRENT_RANGE_COUNT.min(ranges.len() as u64));
    let reserved_bytes = (concurrency * CONCURRENT_READ_BYTES).max(SEQUENTIAL_READ_BYTES);
    source.reserve_memory(reserved_bytes).await?;
    let deadline = Instant::now() + COMPARISON_TIMEOUT;
    let (mut remaining_ranges, mut comparisons) = (ranges.iter(), FuturesUnordered::new());
    loop {
        while (comparisons.len() as u64) < concurrency.max(1)
            && let Some(range) = remaining_ranges.next()
        {
            comparisons.push(compare_range(range, schema, source, concurrency > 0, deadline));
        }
        match comparisons.try_next().await? {
            Some(None) => {}
            Some(changed_id) => return Ok(changed_id),
            None => return source.release_memory(reserved_bytes).await.map(|()| None),
        }
    }
}

async fn list_unverified_ranges<'a>(
    base: &'a TableState,
    state: &'a TableState,
    repacked_paths: &HashSet<String>,
    source: &dyn TableSource,
) -> Result<Vec<RepackedRange<'a>>> {
    let fields = decode_definition(&state.definition)?.fields;
    let fields_by_id: HashMap<_, _> = fields.iter().map(|field| (field.id, field)).collect();
    let find_column_name = |id| Some(iter_ancestors(&fields_by_id, id).last()?.name.clone());
    // A plan of a lost version names no later fragment, unless ids are recycled.
    let end_id = find_first_id_after_restore(base).filter(|id| *id < FIRST_RECYCLED_FRAGMENT_ID);
    let mut ranges = Vec::new();
    for (id, FragmentState { fragment: new, .. }) in &state.fragments {
        let Some(FragmentState { fragment: old, .. }) = base.fragments.get(id) else { continue };
        let (mut names, mut size_bytes) = (BTreeSet::new(), 0);
        for file in &new.files {
            if repacked_paths.contains(&source.get_file_namer().format_file_name(file)) {
                let field_ids = decode_file_message(&file.lance_metadata)?.fields;
                names.extend(field_ids.into_iter().filter_map(find_column_name));
                size_bytes += file.size_bytes;
            }
        }
        if names.is_empty() || end_id.is_some_and(|end_id| *id >= end_id) {
            continue;
        }
        let (row_count, range_count) = (new.physical_row_count, size_bytes / RANGE_BYTES + 1);
        let name_bytes: usize = names.iter().map(|name| size_of::<String>() + name.len()).sum();
        let range_bytes = range_count * 2 * size_of::<RepackedRange>() as u64;
        source.reserve_memory(name_bytes as u64 + range_bytes).await?;
        let column_names: Arc<[String]> = names.into_iter().collect();
        let inputs =
            (state.definition.schema_hash, row_count, &old.files, &new.files, &*column_names);
        let inputs = serde_json::to_vec(&inputs).or_internal("cannot encode data files")?;
        let range_row_count = u64::from(row_count).div_ceil(range_count).max(1) as u32;
        for start in (0..row_count).step_by(range_row_count as usize) {
            let hash = xxh3_128_with_seed(&inputs, start.into());
            if !source.is_repack_verified(hash) {
                let offsets = start..row_count.min(start.saturating_add(range_row_count));
                let column_names = column_names.clone();
                ranges.push(RepackedRange { old, new, column_names, offsets, hash });
            }
        }
    }
    Ok(ranges)
}

/// Returns the fragment's id if a value differs.
async fn compare_range(
    range: &RepackedRange<'_>,
    schema: &TableSchema,
    source: &Arc<dyn TableSource>,
    is_concurrent: bool,
    deadline: Instant,
) -> Result<Option<u64>> {
    let (mut start, mut row_count) = (range.offsets.start, FIRST_READ_ROW_COUNT);
    let mut readers = [range.old, range.new].map(|it| BoundedReader::new(schema, it, source));
    while start < range.offsets.end {
        ensure!(
            Instant::now() < deadline,
            LimitExceeded,
            "the values of a repack are compared after a restore of the catalog, which took over {COMPARISON_TIMEOUT:?}, so it has not landed; commit the same results again to continue, or repack fewer fragments at a time"
        );
        let end = range.offsets.end.min(start.saturating_add(row_count));
        let [old_rows, new_rows] =
            readers.each_mut().map(|reader| reader.read_prefix(start..end, &range.column_names));
        let (old_rows, new_rows) = match is_concurrent {
            true => futures::try_join!(old_rows, new_rows)?,
            false => (old_rows.await?, new_rows.await?),
        };
        let common_count = old_rows.num_rows().min(new_rows.num_rows());
        if old_rows.slice(0, common_count).columns() != new_rows.slice(0, common_count).columns() {
            return Ok(Some(range.new.id.0.into()));
        }
        start += common_count as u32;
        row_count = (common_count as u32).saturating_mul(READ_GROWTH_FACTOR);
    }
    source.record_verified_repack(range.hash);
    Ok(None)
}
