//! The row ids that may have named other rows before the table had stable ones.
//!
//! An overwrite by Lance 10 or older starts the fragment ids again, and so the addresses, which later
//! become stable row ids. The table's configuration records the end of the earlier addresses, so the
//! record outlives a deregistration. See journal/stable-row-ids.md.

use lance_table::format::pb;
use pennon_core::{REUSED_ROW_ID_END_KEY, TableState};

pub(crate) fn get_reused_row_id_end(manifest: &pb::Manifest) -> u64 {
    let value = manifest.config.get(REUSED_ROW_ID_END_KEY);
    // No row id reaches 2^62, and a client may write any value.
    value.and_then(|value| value.parse().ok()).map_or(0, |end: u64| end.min(1 << 62))
}

/// Never lowers the recorded value.
pub(crate) fn record_reused_row_ids(manifest: &mut pb::Manifest, end_row_id: u64) {
    if end_row_id > get_reused_row_id_end(manifest) {
        manifest.config.insert(REUSED_ROW_ID_END_KEY.into(), end_row_id.to_string());
    }
}

/// Exceeds every row id that `state` or an earlier version has had.
pub(crate) fn compute_row_id_end(state: &TableState) -> u64 {
    (u64::from(state.next_fragment_id.0) << 32).max(state.next_row_id)
}
