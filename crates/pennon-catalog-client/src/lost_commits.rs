//! Finding commits that this node has applied and that a forced admission has lost.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future::ready, stream};
use pennon_core::{Error, ErrorKind, Result, error};
use pennon_proto::catalog::{Query, QueryResult, method};
use pennon_transport::Channel;

use crate::replica::Replica;

const MAX_CONCURRENT_QUERY_COUNT: usize = 16;
const QUERY_TIMEOUT: Duration = Duration::from_secs(10);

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
