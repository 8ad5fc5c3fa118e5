//! Which fragments a plan can name if a restore of the catalog has lost its version, and the check
//! that a new index was not built before the restore.

use pennon_core::{
    FIRST_RECYCLED_FRAGMENT_ID, FragmentId, Index, MIN_SKIPPED_FRAGMENT_ID_COUNT, Result,
    TableState, ensure,
};

use super::TableSource;
use crate::index::decode_index_message;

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
    }
    Ok(())
}

fn has_segment(state: &TableState, index: &Index) -> bool {
    state.indices.iter().any(|other| other.uuid == index.uuid)
}

fn format_directory(index: &Index) -> String {
    format!("_indices/{}/", index.uuid)
}
