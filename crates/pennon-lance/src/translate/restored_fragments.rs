//! Which fragments a plan can name if a restore of the catalog has lost its version, and the check
//! that a new index does not derive from such a plan.

use std::collections::HashMap;

use futures::future::try_join_all;
use lance_table::format::pb;
use pennon_core::{
    FIRST_RECYCLED_FRAGMENT_ID, FileLocation, FragmentId, FragmentState, Index,
    MIN_SKIPPED_FRAGMENT_ID_COUNT, Result, TableState, ensure,
};

use super::{TableSource, file_fields::iter_ancestors, files::CHECK_CONCURRENCY};
use crate::{
    definition::decode_definition,
    fragment::decode_file_message,
    index::{build_index_message, decode_index_message},
};

/// An id from which on every fragment of `state` was added after the last restore. A restore skips
/// ids, so this is the end of the last gap of that size. `None` if there is no such gap.
pub(super) fn find_first_id_after_restore(state: &TableState) -> Option<FragmentId> {
    let ids = || state.fragments.keys().rev().copied();
    let mut gaps =
        ids().chain([FragmentId(0)]).zip([state.next_fragment_id].into_iter().chain(ids()));
    let gap = gaps.find(|(start, end)| end.0 - start.0 >= MIN_SKIPPED_FRAGMENT_ID_COUNT);
    // A renumbering moves fragments of any age to the ids just below the recycled ones.
    gap.map(|(_, end)| match state.next_fragment_id >= FIRST_RECYCLED_FRAGMENT_ID {
        true => end.max(FIRST_RECYCLED_FRAGMENT_ID),
        false => end,
    })
}

/// Checks the index segments that `state` has and `base` lacks.
pub(super) async fn check_new_segments(
    base: &TableState,
    state: &TableState,
    source: &dyn TableSource,
) -> Result<()> {
    for index in state.indices.iter().filter(|index| !has_segment(base, index)) {
        if source.get_restore_time_ms().await? == 0 {
            break;
        }
        let message = decode_index_message(index)?;
        // The times of the files that a segment lists are checked together with their sizes.
        ensure!(
            !message.files.is_empty() || !source.precedes_restore(&format_directory(index)).await?,
            InvalidInput,
            "index {:?} has a file from before the catalog was restored, and has not landed; build it again",
            index.name
        );
        check_merged_coverage(base, state, index, &message, source).await?;
    }
    Ok(())
}

/// A plan holds the coverage that its source segments had at its version. If a column was updated
/// after a restore, a plan of a lost version merges the old values, and covers that fragment again.
async fn check_merged_coverage(
    base: &TableState,
    state: &TableState,
    index: &Index,
    message: &pb::IndexMetadata,
    source: &dyn TableSource,
) -> Result<()> {
    let (Some(first_id), Some(covered_ids)) =
        (find_first_id_after_restore(base), &index.fragment_ids)
    else {
        return Ok(());
    };
    let replaced_segments: Vec<_> = (base.indices.iter())
        .filter(|old| old.name == index.name && !has_segment(state, old))
        .collect();
    if replaced_segments.is_empty()
        || covered_ids.range_cardinality(first_id.0..state.next_fragment_id.0) > 0
    {
        return Ok(());
    }
    // A merged vector segment has the version of its oldest source, so a later one is a rebuild.
    if message.index_details.as_ref().is_some_and(|it| it.type_url.ends_with("VectorIndexDetails"))
    {
        let sources = replaced_segments.iter().map(|old| build_index_message(base, old));
        let sources = sources.collect::<Result<Vec<_>>>()?;
        if sources.iter().all(|old| old.dataset_version < message.dataset_version) {
            return Ok(());
        }
    }
    let was_covered = |id: u32| {
        let mut bitmaps = replaced_segments.iter().map(|old| old.fragment_ids.as_ref());
        bitmaps.any(|ids| ids.is_none_or(|ids| ids.contains(id)))
    };
    let fields = decode_definition(&state.definition)?.fields;
    let fields_by_id: HashMap<_, _> = fields.iter().map(|field| (field.id, field)).collect();
    let is_indexed = |id: &i32| {
        iter_ancestors(&fields_by_id, *id)
            .any(|it| message.fields.contains(&it.id) || message.covering_fields.contains(&it.id))
    };
    let mut column_paths = Vec::new();
    for (id, FragmentState { fragment, .. }) in &base.fragments {
        if !covered_ids.contains(id.0) || was_covered(id.0) {
            continue;
        }
        for file in &fragment.files {
            // Only Lance clients replace the columns of a fragment.
            if matches!(file.location, FileLocation::External { .. })
                && decode_file_message(&file.lance_metadata)?.fields.iter().any(is_indexed)
            {
                column_paths
                    .push(format!("data/{}", source.get_file_namer().format_file_name(file)));
            }
        }
    }
    // Lance requires that the table has the segments which a plan replaces.
    let directories: Vec<_> = replaced_segments.into_iter().map(format_directory).collect();
    if column_paths.is_empty() || !do_all_precede_restore(&directories, source).await? {
        return Ok(());
    }
    ensure!(
        do_all_precede_restore(&column_paths, source).await?,
        InvalidInput,
        "a column of index {:?} was updated after the catalog was restored, so the new segment may hold old values, and has not landed; call optimize_indices(num_indices_to_merge=0) first, or drop the index and build it again",
        index.name
    );
    Ok(())
}

async fn do_all_precede_restore(paths: &[String], source: &dyn TableSource) -> Result<bool> {
    for paths in paths.chunks(CHECK_CONCURRENCY) {
        let checks: Vec<_> = paths.iter().map(|path| source.precedes_restore(path)).collect();
        if try_join_all(checks).await?.contains(&false) {
            return Ok(false);
        }
    }
    Ok(true)
}

fn has_segment(state: &TableState, index: &Index) -> bool {
    state.indices.iter().any(|other| other.uuid == index.uuid)
}

fn format_directory(index: &Index) -> String {
    format!("_indices/{}/", index.uuid)
}
