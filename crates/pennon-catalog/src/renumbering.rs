//! The leader's job that recycles the fragment ids of a table before they run out.

use std::{sync::Arc, time::Duration};

use pennon_core::{Intent, RENUMBERING_FRAGMENT_ID, TableId, URGENT_RENUMBERING_FRAGMENT_ID};

use crate::{leader_handle::LeaderHandle, separator::commit_own_intent, state::CatalogState};

const SCAN_INTERVAL: Duration = Duration::from_secs(2);

/// Runs until it is dropped.
pub(crate) async fn run_renumbering(leader: Arc<LeaderHandle>) {
    loop {
        tokio::time::sleep(SCAN_INTERVAL).await;
        let state = leader.context.replica.clone_state();
        let table_ids = state.tables.get_unsettled_ids().iter().copied();
        let due_ids: Vec<_> = table_ids.filter(|id| is_renumbering_due(&state, *id)).collect();
        drop(state);
        for table_id in due_ids {
            renumber_if_due(&leader, table_id).await;
        }
    }
}

/// Call it after a registration or a Lance commit, which can skip to the last ids at once. After a
/// failure the next scan tries again.
pub(crate) async fn renumber_if_due(leader: &LeaderHandle, table_id: TableId) {
    if !is_renumbering_due(&leader.context.replica.state.lock(), table_id) {
        return;
    }
    match commit_own_intent(leader, table_id, Intent::Renumbering).await {
        Ok(()) => {
            metrics::counter!("pennon_catalog_renumberings_total").increment(1);
            tracing::info!(%table_id, "recycled the table's fragment ids");
        }
        Err(error) => tracing::info!(%table_id, %error, "did not recycle the table's fragment ids"),
    }
}

/// The indexes that renumberings have dropped. Takes time proportional to the number of tables.
pub(crate) fn list_dropped_indices(state: &CatalogState) -> Vec<(TableId, String)> {
    let dropped_indices = state.tables.iter().flat_map(|(table_id, table)| {
        let names = &table.history.get_head().numbering.dropped_index_names;
        names.iter().map(|name| (*table_id, name.clone()))
    });
    dropped_indices.collect()
}

fn is_renumbering_due(state: &CatalogState, table_id: TableId) -> bool {
    let Ok(table) = state.get_table(table_id) else { return false };
    let head = table.history.get_head();
    let next_fragment_id = head.next_fragment_id;
    head.has_unknown_numbering()
        || next_fragment_id >= URGENT_RENUMBERING_FRAGMENT_ID
        || next_fragment_id >= RENUMBERING_FRAGMENT_ID
            && state.get_table_info(table_id).is_ok_and(|info| !info.is_compaction_paused)
}
