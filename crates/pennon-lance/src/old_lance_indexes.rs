//! Keeps Lance 14 and older from wrong index answers on a table with stable row ids.
//!
//! An edit keeps a row's id, so a segment of row ids can hold a stale entry for a live row. Those
//! releases filter such entries only in part. journal/bugs/row-ids-expose-old-lance.md has the
//! measured behavior of each release, from which the version numbers here come.

use std::collections::BTreeMap;

use pennon_core::{Fragment, FragmentId, Index, Lineage, Result, TableState, Version, ensure};
use roaring::RoaringBitmap;

use crate::{
    index::decode_index_message,
    index_summary::{count_live_rows, is_system_index},
    lineage::lacks_update_versions,
};

/// The oldest major version of Lance that filters the stale entries of one segment among several.
const SCALAR_FILTER_VERSION: u64 = 15;
/// The same for a vector index, or rather the oldest that the fragment guard admits.
const VECTOR_FILTER_VERSION: u64 = 13;
/// The oldest major version of Lance that drops the stale entries of a segment that it extends.
const MERGE_FILTER_VERSION: u64 = 13;

/// The segments of each index that stores stable row ids, by its name.
fn group_segments(state: &TableState) -> BTreeMap<&str, Vec<&Index>> {
    let mut segments = BTreeMap::<_, Vec<_>>::new();
    for index in state.indices.iter() {
        if !index.stores_row_addresses && !is_system_index(&index.name) {
            segments.entry(index.name.as_str()).or_default().push(index);
        }
    }
    segments
}

fn covers_removed_fragment(state: &TableState, segment: &Index) -> bool {
    let is_removed = |id| !state.fragments.contains_key(&FragmentId(id));
    segment.fragment_ids.as_ref().is_none_or(|ids| ids.iter().any(is_removed))
}

/// Whether a row may have been written again after `version`.
fn may_have_edits_after(fragment: &Fragment, version: Version) -> bool {
    let Lineage { created_at, last_updated_at } = &fragment.lineage;
    let is_edit = |(created_at, updated_at)| updated_at > version && created_at != updated_at;
    lacks_update_versions(fragment)
        || (created_at != last_updated_at
            && last_updated_at.iter_runs().any(|(_, updated_at)| updated_at > version)
            && created_at.iter().zip(last_updated_at.iter()).any(is_edit))
}

/// Whether one of `segments` covers a row that was edited after one of `older_segments` was built.
fn covers_edited_row(
    state: &TableState,
    segments: &[&Index],
    older_segments: &[&Index],
) -> Result<bool> {
    if older_segments.is_empty() {
        return Ok(false);
    }
    let mut oldest_version = state.version;
    for segment in older_segments {
        oldest_version =
            oldest_version.min(Version(decode_index_message(segment)?.dataset_version));
    }
    let is_covered = |id: FragmentId| {
        segments.iter().any(|it| it.fragment_ids.as_ref().is_none_or(|ids| ids.contains(id.0)))
    };
    let mut fragments = state.fragments.values().map(|state| &state.fragment);
    Ok(fragments.any(|it| is_covered(it.id) && may_have_edits_after(it, oldest_version)))
}

/// The oldest major version of Lance that searches the index of `segments` correctly, or 0.
fn find_min_index_reader(state: &TableState, segments: &[&Index]) -> Result<u64> {
    let mut has_shared_row = false;
    for (index, segment) in segments.iter().enumerate() {
        let other_segments = [&segments[..index], &segments[index + 1..]].concat();
        has_shared_row = has_shared_row || covers_edited_row(state, &[segment], &other_segments)?;
    }
    if !has_shared_row {
        return Ok(0);
    }
    let details = decode_index_message(segments[0])?.index_details;
    let is_vector = details.is_some_and(|it| it.type_url.ends_with("VectorIndexDetails"));
    Ok(if is_vector { VECTOR_FILTER_VERSION } else { SCALAR_FILTER_VERSION })
}

fn find_min_reader(state: &TableState) -> Result<u64> {
    (group_segments(state).values())
        .try_fold(0, |version, segments| Ok(find_min_index_reader(state, segments)?.max(version)))
}

/// Whether the manifest of `state` needs a reader flag that Lance 14 and older refuse.
pub(crate) fn needs_reader_flag(state: &TableState) -> Result<bool> {
    Ok(find_min_reader(state)? >= SCALAR_FILTER_VERSION)
}

/// Whether Lance 12 and older must fail to decode the manifest of `state`.
pub(crate) fn needs_reader_guard(state: &TableState) -> Result<bool> {
    Ok(find_min_reader(state)? > 0)
}

/// Refuses the commit from `parent` to `state` if the Lance release that has written it would then
/// search an index wrongly, or may have left stale entries in a new segment.
pub(crate) fn check_old_writer(
    parent: &TableState,
    state: &TableState,
    writer_version: u64,
) -> Result<()> {
    if writer_version >= SCALAR_FILTER_VERSION {
        return Ok(());
    }
    let parent_segments = group_segments(parent);
    for (name, segments) in group_segments(state) {
        let old_segments = parent_segments.get(name).map_or(&[][..], Vec::as_slice);
        let has_segment = |all: &[&Index], one: &Index| all.iter().any(|it| it.uuid == one.uuid);
        let is_extended = segments.iter().any(|it| !has_segment(old_segments, it));
        // A rebuild cannot be told from a merge.
        let merged_segments: Vec<_> =
            old_segments.iter().copied().filter(|it| !has_segment(&segments, it)).collect();
        let has_stale_entries = is_extended
            && (writer_version < find_min_index_reader(parent, &merged_segments)?
                || writer_version < MERGE_FILTER_VERSION
                    && (merged_segments.iter().any(|it| covers_removed_fragment(parent, it))
                        || covers_edited_row(state, &segments, &merged_segments)?));
        ensure!(
            !has_stale_entries && writer_version >= find_min_index_reader(state, &segments)?,
            Unsupported,
            "Lance {writer_version} would return stale rows from index {name:?} after this commit, because the table has stable row ids and edited or deleted rows. The commit has not landed. Use Lance 15 or later, or drop the index and create it again"
        );
    }
    Ok(())
}

/// Refuses an edit by Lance 14 or older that makes a segment cover rows for which it has no entries. Their
/// compaction moves the coverage of every segment of a type or version that they do not know.
pub(crate) fn check_moved_coverage(
    parent: &TableState,
    state: &TableState,
    writer_version: u64,
) -> Result<()> {
    if writer_version >= SCALAR_FILTER_VERSION || !state.definition.has_stable_row_ids {
        return Ok(());
    }
    for new in state.indices.iter().filter(|index| !is_system_index(&index.name)) {
        let old = parent.indices.iter().find(|old| old.uuid == new.uuid);
        let old_ids = old.and_then(|old| old.fragment_ids.as_ref());
        let Some((old_ids, new_ids)) = old_ids.zip(new.fragment_ids.as_ref()) else { continue };
        let is_removed = |id: &u32| !state.fragments.contains_key(&FragmentId(*id));
        let live_ids = parent.fragments.keys().map(|id| id.0);
        let source_ids = live_ids.filter(|id| old_ids.contains(*id)).filter(is_removed).collect();
        let max_row_count =
            if new.stores_row_addresses { 0 } else { count_live_rows(parent, &source_ids) };
        ensure!(
            count_live_rows(state, &(new_ids - old_ids)) <= max_row_count,
            Unsupported,
            "Lance {writer_version} has made index {:?} cover rows that it lacks, because the table has stable row ids. The commit has not landed. Use Lance 15 or later, or drop the index first",
            new.name
        );
    }
    Ok(())
}

/// Refuses a rollback to `state` by Lance 13 or older. A session of Lance 10 would then use the segments of newer
/// index versions, which it ignores when it opens a table, and read their addresses as row ids.
pub(crate) fn check_old_rollback(state: &TableState) -> Result<()> {
    ensure!(
        !state.definition.has_stable_row_ids
            || state.indices.iter().all(|index| !index.stores_row_addresses),
        Unsupported,
        "Lance 13 and older may misread an index of row addresses after this restore, because the table has stable row ids. The commit has not landed. Use Lance 15 or later"
    );
    Ok(())
}

/// Lance 14 and older filter a segment's entries of deleted rows only if it covers a fragment that has
/// deletions or is removed, and a client's compaction from `parent` to `state` can leave it with neither.
///
/// Returns the segments of `parent`, in which each such one also covers an unused fragment id, and
/// the next fragment id after those. `None` if the commit leaves no such segment.
pub(crate) fn cover_unused_fragment_ids(
    parent: &TableState,
    state: &TableState,
) -> Option<(Vec<Index>, FragmentId)> {
    let is_compacted = |ids: &RoaringBitmap| {
        ids.iter().map(FragmentId).any(|id| {
            !state.fragments.contains_key(&id)
                && parent.fragments.get(&id).is_some_and(|it| it.deletions.is_some())
        })
    };
    let loses_filter = |old: &Index| {
        let new = state.indices.iter().find(|new| new.uuid == old.uuid);
        !old.stores_row_addresses
            && !covers_removed_fragment(parent, old)
            && old.fragment_ids.as_ref().is_some_and(is_compacted)
            && new.is_some_and(|new| !covers_removed_fragment(state, new))
    };
    let (mut indices, mut next_id) = (Vec::clone(&parent.indices), parent.next_fragment_id);
    for index in indices.iter_mut().filter(|index| loses_filter(index)) {
        index.fragment_ids.as_mut()?.insert(next_id.0);
        next_id.0 = next_id.0.checked_add(1)?;
    }
    (next_id > parent.next_fragment_id).then_some((indices, next_id))
}
