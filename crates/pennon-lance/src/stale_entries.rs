//! Tracks the segments that hold entries of a fragment which they no longer cover.
//!
//! A Lance commit that replaces a column of a fragment, as a partial `merge_insert` does, removes the
//! fragment from the coverage of a segment, and leaves its entries. A later segment then has the same
//! addresses. Lance 15 confuses the two in the cases of [`Hazard`]. See journal/stale-index-entries.md.
//!
//! A segment's [`EntryState`] is a last field of its stored `IndexMetadata` message. No manifest has it,
//! so it is `Unknown` for a segment of a registered table, or one that an earlier release has committed.

use std::sync::Arc;

use pennon_core::{FragmentId, Index, Result, TableState};
use prost::Message;
use roaring::RoaringBitmap;

use crate::{error::Context, index::decode_index_message, index_summary::count_live_rows};

#[derive(Clone, Copy, PartialEq)]
enum Hazard {
    /// A merge keeps the stale entries of its sources, and covers their fragments.
    Merge,
    /// A search masks the entries of each segment by the coverage of all segments.
    Search,
}

/// The worst is the lowest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, prost::Enumeration)]
#[repr(i32)]
pub(crate) enum EntryState {
    /// A search may find stale entries.
    Unknown = 0,
    /// It may have stale entries, but only of fragments that it does not cover.
    Uncovered = 1,
    Current = 2,
}

#[derive(Message)]
struct MetadataExtension {
    #[prost(enumeration = "EntryState", tag = "500000000")]
    entry_state: i32,
}

fn find_hazard(segment: &Index) -> Result<Option<Hazard>> {
    let details = decode_index_message(segment)?.index_details.unwrap_or_default();
    Ok(match details.type_url.rsplit('.').next() {
        Some("LabelListIndexDetails" | "ZoneMapIndexDetails") => Some(Hazard::Merge),
        Some("InvertedIndexDetails") if segment.stores_row_addresses => Some(Hazard::Search),
        _ => None,
    })
}

pub(crate) fn get_entry_state(segment: &Index) -> Result<EntryState> {
    let extension = MetadataExtension::decode(&segment.lance_metadata[..]);
    Ok(extension.or_internal("cannot decode an index's metadata")?.entry_state())
}

/// `segment` must come from a manifest. One without a hazard stays as it is.
pub(crate) fn set_entry_state(segment: &mut Index, state: EntryState) -> Result<()> {
    if find_hazard(segment)?.is_some() {
        // Protobuf merges concatenated messages.
        let suffix = MetadataExtension { entry_state: state.into() }.encode_to_vec();
        segment.lance_metadata = [&segment.lance_metadata[..], &suffix].concat().into();
    }
    Ok(())
}

/// Whether another segment must not cover a further fragment while this one exists.
pub(crate) fn has_unmasked_entries(segment: &Index) -> Result<bool> {
    Ok(find_hazard(segment)? == Some(Hazard::Search)
        && get_entry_state(segment)? < EntryState::Current)
}

/// Whether a search of index `name` may find stale entries.
pub(crate) fn needs_repair(state: &TableState, name: &str) -> Result<bool> {
    let segments: Vec<_> = state.indices.iter().filter(|index| index.name == name).collect();
    for segment in &segments {
        let is_exposed = |hazard| hazard == Hazard::Merge || segments.len() > 1;
        if get_entry_state(segment)? == EntryState::Unknown
            && find_hazard(segment)?.is_some_and(is_exposed)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The state that `segment` gets from the segments of `base`, of which `kept_segments` stay, or `None`
/// if it exposes stale entries. `is_source` tells whether it may have the entries of a removed segment.
pub(crate) fn inherit_entry_state(
    base: &TableState,
    kept_segments: &[Index],
    segment: &Index,
    is_source: impl Fn(&Index) -> bool,
) -> Result<Option<EntryState>> {
    let Some(hazard) = find_hazard(segment)? else { return Ok(Some(EntryState::Current)) };
    let mut source_states = Vec::new();
    for old in base.indices.iter().filter(|old| old.name == segment.name) {
        let state = get_entry_state(old)?;
        if kept_segments.iter().any(|kept| kept.uuid == old.uuid) {
            if hazard == Hazard::Search && state == EntryState::Uncovered {
                return Ok(None);
            }
        } else if is_source(old)
            && find_hazard(old)?.is_some()
            && old.fragment_ids.as_ref().is_none_or(|ids| count_live_rows(base, ids) > 0)
        {
            source_states.push(state);
        }
    }
    let state = source_states.iter().copied().min().unwrap_or(EntryState::Current);
    let is_merge = hazard == Hazard::Merge && source_states.len() > 1;
    Ok((!is_merge || state == EntryState::Current).then_some(state))
}

/// `entry_state`, after a segment has lost its coverage of `fragment_ids`.
pub(crate) fn remove_coverage(
    entry_state: EntryState,
    state: &TableState,
    fragment_ids: &RoaringBitmap,
) -> EntryState {
    match state.fragments.keys().any(|FragmentId(id)| fragment_ids.contains(*id)) {
        true => entry_state.min(EntryState::Uncovered),
        false => entry_state,
    }
}

/// Sets the state of each segment of a client's commit from `base` to `state`.
pub(crate) fn update_entry_states(base: &TableState, state: &mut TableState) -> Result<()> {
    let get_coverage = |segment: &Index| segment.fragment_ids.clone().unwrap_or_default();
    let mut segments = Vec::clone(&state.indices);
    for segment in &mut segments {
        if find_hazard(segment)?.is_none() {
            continue;
        }
        let (entry_state, lost_ids) = match base.indices.iter().find(|it| it.uuid == segment.uuid) {
            Some(old) => (get_entry_state(old)?, get_coverage(old) - get_coverage(segment)),
            // Lance may have removed coverage when it rebased the commit.
            None => {
                let mut uncovered_ids = state.fragments.keys().map(|id| id.0).collect();
                for other in state.indices.iter().filter(|other| other.name == segment.name) {
                    uncovered_ids -= get_coverage(other);
                }
                let entry_state = inherit_entry_state(base, &state.indices, segment, |_| true)?;
                (entry_state.unwrap_or(EntryState::Unknown), uncovered_ids)
            }
        };
        set_entry_state(segment, remove_coverage(entry_state, state, &lost_ids))?;
    }
    state.indices = Arc::new(segments);
    Ok(())
}
