//! The leader's own commits, such as the separator of [`crate::archive_lead`].

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use pennon_core::{Change, CommitRequest, ErrorKind, Intent, RequestDigest, Result, TableId};
use tokio::time::{Instant, sleep};

use crate::{archive_lead::is_separator_due, leader_handle::LeaderHandle, sequencer::Request};

const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(20);

/// Call it after a table's first commit, and after one that was refused as `Overloaded`.
pub(crate) async fn commit_separator_if_due(leader: &LeaderHandle, table_id: TableId) {
    if let Some(intent) = build_due_separator(leader, table_id)
        && let Err(error) = commit_own_intent(leader, table_id, intent).await
    {
        tracing::info!(%table_id, %error, "did not commit a separator");
    }
}

/// Submits a commit of the leader itself, which waits briefly if the table needs an archive first.
pub(crate) async fn commit_own_intent(
    leader: &LeaderHandle,
    table_id: TableId,
    intent: Intent,
) -> Result<()> {
    let deadline = Instant::now() + ARCHIVE_TIMEOUT;
    let transaction_id = leader.context.new_transaction_id();
    let requests = Arc::new(vec![CommitRequest { transaction_id, table_id, intent }]);
    loop {
        let request = Request::Commit(requests.clone(), RequestDigest::default(), None, None, None);
        match leader.sequencer.submit_request(request, Duration::ZERO).await {
            Err(error) if error.kind == ErrorKind::Overloaded && Instant::now() < deadline => {
                sleep(RETRY_DELAY).await
            }
            output => return output.map(drop),
        }
    }
}

fn build_due_separator(leader: &LeaderHandle, table_id: TableId) -> Option<Intent> {
    let state = leader.context.replica.state.lock();
    let head = state.get_table(table_id).ok().filter(|it| is_separator_due(it))?.history.get_head();
    let (next_fragment_id, next_row_id) = (head.next_fragment_id, head.next_row_id);
    Some(Intent::Lance {
        parent_version: head.version,
        change: Change { next_fragment_id, next_row_id, ..Change::default() },
        transaction: Bytes::new(),
        is_row_level: true,
    })
}
