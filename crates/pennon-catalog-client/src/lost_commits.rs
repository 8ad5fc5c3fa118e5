//! Finding commits that this node has applied and that the catalog has lost.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future::ready, stream};
use pennon_core::{
    Delta, Error, ErrorKind, Result, TableId, TableState, TransactionId, Version, error,
};
use pennon_proto::catalog::{Query, QueryResult, method};
use pennon_transport::Channel;

use crate::replica::Replica;

const MAX_CONCURRENT_QUERY_COUNT: usize = 16;
const QUERY_TIMEOUT: Duration = Duration::from_secs(10);

/// The newest commit that this node has seen. A log that has it also has all earlier ones, so each
/// session starts with a check of it alone.
#[derive(Default)]
pub(crate) struct LastCommit {
    timestamp_ms: u64,
    pub commit: Option<(TableId, Version, TransactionId)>,
}

impl LastCommit {
    pub fn record_delta(&mut self, delta: &Delta) {
        self.record_commit(
            delta.timestamp_ms,
            (delta.table_id, delta.version, delta.transaction_id),
        )
    }

    pub fn record_head(&mut self, head: &TableState) {
        self.record_commit(head.timestamp_ms, (head.table_id, head.version, head.transaction_id))
    }

    fn record_commit(&mut self, timestamp_ms: u64, commit: (TableId, Version, TransactionId)) {
        if timestamp_ms >= self.timestamp_ms && commit.1 >= Version::FIRST {
            *self = Self { timestamp_ms, commit: Some(commit) };
        }
    }
}

/// Returns the reason why this node must stop, if `leader` lacks the head of a subscribed table.
pub(crate) async fn find_lost_commit(replica: &Replica, leader: &Channel) -> Result<Option<Error>> {
    let mut checks = Vec::new();
    for (table_id, (version, transaction_id)) in replica.list_heads() {
        checks.push(async move {
            let query = Query::BaseState { table_id, version };
            let is_lost = match leader.call_message(method::QUERY, &query, QUERY_TIMEOUT).await {
                Ok(QueryResult::BaseState(state)) => state.transaction_id != transaction_id,
                Ok(_) => return Err(error!(Internal, "the catalog answered another query")),
                // The feed ends that subscription, and no later table gets the id.
                Err(error) if error.kind == ErrorKind::TableNotFound => false,
                Err(error) if error.kind == ErrorKind::Expired => true,
                Err(error) => return Err(error),
            };
            Ok(is_lost.then(|| {
                error!(
                    Internal,
                    "this node holds version {version} of table {table_id}, which the catalog lacks after a forced admission; start this node again"
                )
            }))
        });
    }
    let results = stream::iter(checks).buffer_unordered(MAX_CONCURRENT_QUERY_COUNT);
    results.try_filter_map(|cause| ready(Ok(cause))).try_next().await
}
