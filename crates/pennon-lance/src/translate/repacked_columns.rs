//! Checks that a repack of columns changes no value. Its plan may be of a version that a restore of
//! the catalog has lost, and its transaction does not name the files that it read.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
};

use pennon_core::{ErrorKind, FragmentState, Result, TableState};
use xxhash_rust::xxh3::Xxh3;

use super::{
    TableSource,
    file_fields::iter_ancestors,
    null_values::{FIRST_READ_ROW_COUNT, READ_BYTES, READ_GROWTH_FACTOR, READ_MEMORY_BYTES},
};
use crate::{
    TableSchema, definition::decode_definition, error::Context, fragment::decode_file_message,
    read_fragment_prefix,
};

/// More comparisons, of up to [`READ_BYTES`] each, could outlast the client's timeout.
const MAX_COMPARISON_COUNT: usize = 128;
const CONCURRENT_READ_BYTES: u64 = 2 * READ_MEMORY_BYTES;
/// One read and the result of the other, which fit on a node with the minimum `memory_bytes`.
const SEQUENTIAL_READ_BYTES: u64 = READ_MEMORY_BYTES + READ_BYTES as u64;

/// The id of the first fragment whose new files in `state` have other values than it has in `base`.
pub(super) async fn find_changed_values(
    base: &TableState,
    state: &TableState,
    schema: &TableSchema,
    source: &Arc<dyn TableSource>,
) -> Result<Option<u64>> {
    // A retry that repeated the comparison would lose its version to another writer again.
    let repack_hash = compute_repack_hash(base, state)?;
    if source.is_repack_verified(repack_hash) {
        return Ok(None);
    }
    let (is_concurrent, reserved_bytes) = match source.reserve_memory(CONCURRENT_READ_BYTES).await {
        Err(error) if error.kind == ErrorKind::LimitExceeded => {
            source.reserve_memory(SEQUENTIAL_READ_BYTES).await?;
            (false, SEQUENTIAL_READ_BYTES)
        }
        result => result.map(|()| (true, CONCURRENT_READ_BYTES))?,
    };
    let changed_id = compare_fragments(base, state, schema, source, is_concurrent).await?;
    source.release_memory(reserved_bytes).await?;
    if changed_id.is_none() {
        source.record_verified_repack(repack_hash);
    }
    Ok(changed_id)
}

/// Hashes the inputs of the comparison: the schema, and the old and new files of each changed fragment.
fn compute_repack_hash(base: &TableState, state: &TableState) -> Result<u128> {
    let mut hasher = Xxh3::with_seed(state.definition.schema_hash);
    for (id, FragmentState { fragment: new, .. }) in &state.fragments {
        let Some(FragmentState { fragment: old, .. }) = base.fragments.get(id) else { continue };
        if old.files != new.files {
            let inputs = (new.physical_row_count, &old.files, &new.files);
            hasher.update(&serde_json::to_vec(&inputs).or_internal("cannot encode data files")?);
        }
    }
    Ok(hasher.digest128())
}

async fn compare_fragments(
    base: &TableState,
    state: &TableState,
    schema: &TableSchema,
    source: &Arc<dyn TableSource>,
    is_concurrent: bool,
) -> Result<Option<u64>> {
    let fields = decode_definition(&state.definition)?.fields;
    let fields_by_id: HashMap<_, _> = fields.iter().map(|field| (field.id, field)).collect();
    let find_column_name = |id| Some(iter_ancestors(&fields_by_id, id).last()?.name.clone());
    let mut comparison_count = 0;
    for (id, FragmentState { fragment: new, .. }) in &state.fragments {
        let Some(FragmentState { fragment: old, .. }) = base.fragments.get(id) else { continue };
        let mut names = BTreeSet::new();
        for file in new.files.iter().filter(|file| old.files.iter().all(|it| it.id != file.id)) {
            let field_ids = decode_file_message(&file.lance_metadata)?.fields;
            names.extend(field_ids.into_iter().filter_map(find_column_name));
        }
        let names = Vec::from_iter(names);
        let (mut start, mut row_count) = (0, FIRST_READ_ROW_COUNT);
        while !names.is_empty() && start < new.physical_row_count {
            if comparison_count == MAX_COMPARISON_COUNT {
                return Ok(None);
            }
            comparison_count += 1;
            let end = new.physical_row_count.min(start.saturating_add(row_count));
            let [old_rows, new_rows] = [old, new].map(|fragment| {
                read_fragment_prefix(
                    schema,
                    fragment,
                    start..end,
                    Some(&names),
                    READ_BYTES,
                    source.clone(),
                )
            });
            let (old_rows, new_rows) = match is_concurrent {
                true => futures::try_join!(old_rows, new_rows)?,
                false => (old_rows.await?, new_rows.await?),
            };
            let common_count = old_rows.num_rows().min(new_rows.num_rows());
            if old_rows.slice(0, common_count).columns()
                != new_rows.slice(0, common_count).columns()
            {
                return Ok(Some(id.0.into()));
            }
            start += common_count as u32;
            row_count = (common_count as u32).saturating_mul(READ_GROWTH_FACTOR);
        }
    }
    Ok(None)
}
