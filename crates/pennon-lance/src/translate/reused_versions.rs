//! A restore of the catalog under format version 5 or older reused the numbers of lost versions, so
//! a read version does not show that a commit was prepared before it. Nor does it for a table with
//! an `adoption_incarnation`. These checks apply only to such a table, and in a bucket with the marker
//! of such a restore.

use pennon_core::{FIRST_RECYCLED_FRAGMENT_ID, FragmentId, Index, Result, TableState, ensure};

use super::TableSource;
use crate::index::decode_index_message;

/// A restore that wrote the marker left at least this many fragment ids of each table unused.
const MIN_SKIPPED_FRAGMENT_ID_COUNT: u32 = 1 << 20;

/// Whether a lost version may have had the fragment `id`: it precedes the last gap in the ids.
fn may_precede_restore(state: &TableState, id: FragmentId) -> bool {
    let later_ids = || state.fragments.range(id..).map(|(id, _)| *id);
    let mut gaps = later_ids().zip(later_ids().skip(1).chain([state.next_fragment_id]));
    state.next_fragment_id >= FIRST_RECYCLED_FRAGMENT_ID
        || gaps.any(|(start, end)| end.0 - start.0 >= MIN_SKIPPED_FRAGMENT_ID_COUNT)
}

/// A repack does not name the files that it read, so they may be those of a lost version.
pub(super) async fn check_repacked_fragment(
    base: &TableState,
    id: FragmentId,
    source: &dyn TableSource,
) -> Result<()> {
    ensure!(
        !source.may_repeat_versions(),
        InvalidInput,
        "the table may repeat version numbers that a recovery of the catalog has lost, so the columns of fragment {id} cannot be repacked; rewrite the fragment instead"
    );
    ensure!(
        !may_precede_restore(base, id) || !source.has_restore_marker().await?,
        InvalidInput,
        "fragment {id} precedes a restore of the catalog that reused version numbers, so its columns cannot be repacked; rewrite the fragment instead"
    );
    Ok(())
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
