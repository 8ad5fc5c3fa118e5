//! The feed events that a read barrier has found to be outstanding.
//!
//! A fetch may ignore those of other tables. It reads one table and the metadata, and the leader
//! names no tables while a change of the metadata is outstanding.

use std::sync::Arc;

use pennon_core::TableId;
use tokio::time::Instant;

use crate::session::Session;

/// `None` if the node has applied everything that was committed before the round began.
pub type BarrierOutcome = Option<Arc<FeedLag>>;

pub struct FeedLag {
    pub(crate) session: Arc<Session>,
    pub(crate) event_count: u64,
    /// Sorted. `None` if the events may concern any table.
    pub(crate) table_ids: Option<Vec<TableId>>,
    pub(crate) sent_at: Instant,
}

impl FeedLag {
    pub fn concerns_table(&self, table_id: TableId) -> bool {
        self.table_ids.as_ref().is_none_or(|ids| ids.binary_search(&table_id).is_ok())
    }

    /// Returns false if the session ends first.
    pub(crate) async fn wait_until_applied(&self) -> bool {
        let mut applied_count = self.session.applied_event_count.subscribe();
        // The session holds the sender, so the wait cannot fail.
        let wait =
            async { applied_count.wait_for(|count| *count >= self.event_count).await.is_ok() };
        self.session.closed.run_until_cancelled(wait).await == Some(true)
    }
}
