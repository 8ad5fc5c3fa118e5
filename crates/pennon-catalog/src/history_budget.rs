//! Bounds the memory of the keys and deleted rows of recent commits, over all tables.
//!
//! [`crate::archive_backlog`] bounds the deltas that are not archived. Archived deltas beyond a budget
//! are truncated, and [`crate::archived_conflicts`] keeps them in the conflict window.

use std::collections::BTreeMap;

use pennon_core::{Result, TableId, Version};

use crate::{
    leader_handle::LeaderHandle,
    state::{CatalogState, Record},
};

/// The budgets for archived deltas, each after the least size of those that it counts. Bulk loads
/// have their own, so that they truncate no table that has only ordinary commits.
const ARCHIVED_BUDGETS: [(usize, usize); 2] = [(256 << 10, 64 << 20), (1, 256 << 20)];

/// Follows each archive.
pub(crate) async fn truncate_histories(leader: &LeaderHandle) -> Result<()> {
    let state = leader.context.replica.clone_state();
    leader.context.archived_conflicts.remove_expired_segments(state.floors.transaction_ms);
    // A settled table holds at most the small delta of its head.
    if state.tables.get_unsettled_ids().is_empty() && state.removed_tables.is_empty() {
        return Ok(());
    }
    let versions = leader.context.run_blocking(move || plan_truncation(&state)).await?;
    if !versions.is_empty() {
        leader.sequencer.submit_record(Record::TruncateHistories(versions)).await?;
    }
    Ok(())
}

/// The new oldest version of each table that has deltas beyond a budget. The newest deltas stay.
fn plan_truncation(state: &CatalogState) -> BTreeMap<TableId, Version> {
    let mut deltas = Vec::new();
    for (table_id, table) in state.iter_archived_tables() {
        let archived_version = table.archive.get_last_version();
        let archived_deltas =
            table.history.iter_large_deltas().take_while(|it| it.version <= archived_version);
        deltas.extend(
            archived_deltas
                .map(|it| (it.timestamp_ms, it.version, table_id, it.get_write_set_bytes())),
        );
    }
    deltas.sort_unstable();
    let (mut versions, mut used_bytes) = (BTreeMap::new(), [0; ARCHIVED_BUDGETS.len()]);
    for (_, version, table_id, size_bytes) in deltas.into_iter().rev() {
        let index = ARCHIVED_BUDGETS.iter().position(|(min_bytes, _)| size_bytes >= *min_bytes);
        let Some(index) = index.filter(|_| !versions.contains_key(&table_id)) else { continue };
        if used_bytes[index] + size_bytes > ARCHIVED_BUDGETS[index].1 {
            versions.insert(table_id, version);
        } else {
            used_bytes[index] += size_bytes;
        }
    }
    versions
}
