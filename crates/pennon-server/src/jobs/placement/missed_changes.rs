//! Finds the small tables that had a commit while this node had no session with the catalog.
//!
//! The node has got neither their deltas nor, if it was paused or cut off, their pages. The sweep of
//! the small tables would take minutes to reach them all.

use std::time::Duration;

use tokio::time::sleep;

use super::Placer;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A commit is published up to about this long after its timestamp.
const TIMESTAMP_MARGIN: Duration = Duration::from_secs(1);

pub async fn find_missed_changes(placer: &Placer) {
    let (catalog, closed_tables) = (&placer.cluster.catalog, &placer.tables.closed_tables);
    // The catalog time up to which the current session has delivered every change.
    let read_delivered_time_ms = || {
        let age = catalog.get_last_barrier_sent_at().map_or(Duration::ZERO, |time| time.elapsed());
        catalog.get_time_ms().saturating_sub((age + TIMESTAMP_MARGIN).as_millis() as u64)
    };
    let (mut since_ms, mut checked_session_id) =
        (read_delivered_time_ms(), catalog.get_session_id());
    loop {
        sleep(POLL_INTERVAL).await;
        let delivered_time_ms = read_delivered_time_ms();
        let Some(session_id) = catalog.get_session_id() else { continue };
        if checked_session_id != Some(session_id) && closed_tables.has_warm_tables() {
            let table_ids = catalog.list_changed_tables(placer.cluster.info.id, since_ms).await;
            let Ok(table_ids) = table_ids else { continue };
            metrics::counter!("pennon_missed_table_changes_total")
                .increment(table_ids.len() as u64);
            table_ids.into_iter().for_each(|table_id| closed_tables.record_change(table_id, None));
        }
        (since_ms, checked_session_id) = (delivered_time_ms, Some(session_id));
    }
}
