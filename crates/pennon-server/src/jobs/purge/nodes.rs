//! The steps of a purge that every cache node takes, and the retries of all steps.

use std::{sync::Arc, time::Duration};

use futures::future::try_join_all;
use pennon_core::{NodeId, Result, TableId, ensure};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};

use super::{PurgeMessage, Purger};
use crate::runtime::UploadingTask;

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A step is repeated until its attempts have failed for this long, which outlasts an election.
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
/// A longer write that has uploaded a file is refused by the upload floor.
const WRITE_TIMEOUT: Duration = Duration::from_secs(20);
/// The longest export.
const JOB_TIMEOUT: Duration = Duration::from_secs(crate::jobs::export::LEASE_DURATION_S);

pub(super) async fn retry_step<T, F: Future<Output = Result<T>>>(
    step: impl Fn() -> F,
) -> Result<T> {
    let mut first_failed_at = None;
    loop {
        match step().await {
            Err(error)
                if error.kind.is_transient()
                    && first_failed_at.get_or_insert_with(Instant::now).elapsed()
                        < RETRY_TIMEOUT =>
            {
                sleep(5 * POLL_INTERVAL).await
            }
            result => return result,
        }
    }
}

/// Returns whether `condition` became true in time.
pub(super) async fn wait_until(timeout: Duration, condition: impl Fn() -> bool) -> bool {
    let deadline = Instant::now() + timeout;
    while !condition() && Instant::now() < deadline {
        sleep(POLL_INTERVAL / 5).await;
    }
    condition()
}

pub(super) struct NodeReplies<T> {
    pub replies: Vec<T>,
    pub down_node_ids: Vec<NodeId>,
}

impl Purger {
    /// Only the catalog decides that a node is down. The failure of any other node fails the purge.
    pub(super) async fn send_to_nodes<T: DeserializeOwned>(
        self: &Arc<Self>,
        request: &PurgeMessage,
    ) -> Result<NodeReplies<T>> {
        let catalog = &self.cluster.catalog;
        let send_to_node = |node_id: NodeId| async move {
            let mut metadata = catalog.watch_metadata();
            let wait_until_down = metadata.wait_for(|it| {
                it.unreachable_nodes.contains(&node_id) || !it.cache_nodes.contains_key(&node_id)
            });
            let send = || self.send_request(node_id, request.clone(), 2 * JOB_TIMEOUT);
            tokio::select! {
                biased;
                () = async { drop(wait_until_down.await) }, if node_id != self.cluster.info.id => Ok((node_id, None)),
                reply = retry_step(send) => reply
                    .map(|reply| (node_id, Some(reply)))
                    .map_err(|error| error.add_context(format!("cache node {node_id}"))),
            }
        };
        let node_ids = catalog.read_metadata(|it| Vec::from_iter(it.cache_nodes.keys().copied()));
        let results = try_join_all(Vec::from_iter(node_ids.into_iter().map(send_to_node))).await?;
        Ok(NodeReplies {
            down_node_ids: results.iter().filter(|it| it.1.is_none()).map(|it| it.0).collect(),
            replies: results.into_iter().filter_map(|it| it.1).collect(),
        })
    }

    /// Afterwards no job of this node has read a version from before the call. Returns the catalog time.
    pub(super) async fn wait_for_uploads(
        &self,
        table_id: TableId,
        cancels_index_builds: bool,
    ) -> Result<u64> {
        self.cluster.catalog.pass_read_barrier().await?;
        if cancels_index_builds {
            self.committer.index_queue.cancel_builds(table_id);
        }
        let tasks = &self.compactor.runtime.uploading_tasks;
        let have_jobs_ended = tasks.watch_tasks((table_id, UploadingTask::Job));
        wait_until(WRITE_TIMEOUT, tasks.watch_tasks((table_id, UploadingTask::Write))).await;
        let have_puts_ended = self.compactor.writer.shared_uploader.watch_puts();
        ensure!(
            wait_until(JOB_TIMEOUT, || have_jobs_ended() && have_puts_ended()).await,
            Unavailable,
            "a merge, an export or an upload has not ended within {JOB_TIMEOUT:?}"
        );
        Ok(self.cluster.catalog.get_time_ms())
    }
}
