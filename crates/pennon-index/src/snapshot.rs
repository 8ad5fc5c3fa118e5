//! Finds rows in the state of one version, with no index of that version.
//!
//! Row ids are searched in each fragment's row id sequence, and keys in the fragments' key runs,
//! which all versions share. So a read of an old version builds nothing that grows with the rows.

use std::sync::Arc;

use pennon_core::{Fragment, FragmentState, KeyList, Result, RowId, TableState};

use crate::{
    KeyDigest, KeyHit, KeyPageReader, KeySequences, ProbePlan, key_index::merge_hits,
    key_probe::ProbeKey,
};

/// For each requested row that is present: its id, fragment and offset.
pub type SnapshotRows<'a> = Vec<Option<(RowId, (&'a Arc<Fragment>, u32))>>;

pub fn locate_snapshot_row_ids<'a>(state: &'a TableState, row_ids: &[RowId]) -> SnapshotRows<'a> {
    let mut sorted_ids: Vec<(RowId, usize)> = row_ids.iter().copied().zip(0..).collect();
    sorted_ids.sort_unstable();
    let mut rows = vec![None; row_ids.len()];
    for fragment_state in state.fragments.values() {
        let FragmentState { fragment, .. } = fragment_state;
        let mut record_row = |(row_id, index): (RowId, usize), offset: u32| {
            if !fragment_state.is_deleted(offset) {
                rows[index] = Some((row_id, (fragment, offset)));
            }
        };
        let ranges = fragment.row_ids.iter_ranges();
        // The shorter list is searched for in the longer one.
        if fragment.row_ids.is_sorted() && sorted_ids.len() < ranges.len() {
            for &row in &sorted_ids {
                fragment.row_ids.find_offset(row.0).into_iter().for_each(|at| record_row(row, at));
            }
            continue;
        }
        let mut first_offset = 0;
        for range in ranges {
            let start = sorted_ids.partition_point(|row| row.0.0 < range.start);
            for &row in sorted_ids[start..].iter().take_while(|row| row.0.0 < range.end) {
                record_row(row, first_offset + (row.0.0 - range.start) as u32);
            }
            first_offset += (range.end - range.start) as u32;
        }
    }
    rows
}

/// Each fragment of `state` must be in `sequences`, or have its runs in `plan`.
pub async fn locate_snapshot_keys<'a>(
    state: &'a TableState,
    (sequences, plan): (&KeySequences, &ProbePlan),
    encoded_keys: &KeyList,
    reader: &impl KeyPageReader,
) -> Result<SnapshotRows<'a>> {
    let digests: Vec<_> = encoded_keys.iter().map(KeyDigest::new).collect();
    let (mut hits, mut rows) = (Vec::new(), vec![None; digests.len()]);
    for (key_index, &key) in (0..).zip(&digests) {
        hits.extend(sequences.iter_rows(key).filter_map(|(row_id, fragment)| {
            let offset = fragment.row_ids.find_offset(row_id)?;
            Some(KeyHit { key_index, fragment_id: fragment.id, offset })
        }));
    }
    let locate_hit = |hit: &KeyHit| {
        let state = state.fragments.get(&hit.fragment_id)?;
        let row_id = state.fragment.row_ids.get_row_id(hit.offset)?;
        (!state.is_deleted(hit.offset)).then_some((row_id, (&state.fragment, hit.offset)))
    };
    merge_hits(&mut rows, &std::mem::take(&mut hits), locate_hit);
    let mut keys = ProbeKey::sort_keys(&digests);
    keys.retain(|key| rows[key.key_index as usize].is_none());
    plan.probe_keys(reader, &digests, &keys, |_| true, true, &mut hits).await?;
    merge_hits(&mut rows, &hits, locate_hit);
    Ok(rows)
}
