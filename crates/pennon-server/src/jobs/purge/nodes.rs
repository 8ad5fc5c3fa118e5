//! The steps of a purge that every cache node takes, and the retries of all steps.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use pennon_core::{
    Error, NodeId, Result, TableId, Version, ensure, error, layout, stored_format::FormatVersion,
};
use pennon_proto::admin::INCOMPLETE_PURGE_TEXT;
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

/// The nodes that have not taken a step of a purge in the ordinary way.
#[derive(Default)]
pub(super) struct NodeFaults {
    /// They were cut off from the catalog, and have closed the table instead.
    pub isolated_node_ids: BTreeSet<NodeId>,
    /// They may still hold, serve or upload the purged rows.
    pub missed_nodes: BTreeMap<NodeId, Error>,
}

impl NodeFaults {
    pub fn check_none_missed(&self, first_version: Version) -> Result<()> {
        let Some((node_id, cause)) = self.missed_nodes.first_key_value() else { return Ok(()) };
        let node_ids = Vec::from_iter(self.missed_nodes.keys().map(NodeId::to_string)).join(", ");
        Err(error!(
            Unavailable,
            "{INCOMPLETE_PURGE_TEXT}: it could not reach node {node_ids}, which may still hold the rows. It has given up the versions before {first_version}, and erased the rest. Repeat it once each node is back, or is removed with `pennon membership` (node {node_id}: {cause})"
        ))
    }
}

impl Purger {
    /// Sends `request` to each cache node, or `isolated_request` to one that the catalog does not reach.
    /// Returns the replies, and records the other nodes in `faults`.
    pub(super) async fn send_to_nodes<T: DeserializeOwned>(
        self: &Arc<Self>,
        request: &PurgeMessage,
        isolated_request: &PurgeMessage,
        faults: &mut NodeFaults,
    ) -> Result<Vec<T>> {
        let (catalog, missed_nodes) = (&self.cluster.catalog, &faults.missed_nodes);
        let send_to_node = |node_id: NodeId| async move {
            let mut metadata = catalog.watch_metadata();
            let wait_until_down = metadata.wait_for(|it| {
                it.unreachable_nodes.contains(&node_id) || !it.cache_nodes.contains_key(&node_id)
            });
            let send = || self.send_request(node_id, request.clone(), 2 * JOB_TIMEOUT);
            let send_with_retries = async {
                if missed_nodes.contains_key(&node_id) {
                    send().await
                } else {
                    retry_step(send).await
                }
            };
            tokio::select! {
                biased;
                () = async { drop(wait_until_down.await) }, if node_id != self.cluster.info.id => {}
                reply = send_with_retries => return (node_id, false, reply),
            }
            let reply = match catalog.has_cluster_version(FormatVersion::V7) {
                true => self.send_request(node_id, isolated_request.clone(), JOB_TIMEOUT).await,
                false => Err(error!(Unavailable, "the catalog does not reach it")),
            };
            (node_id, true, reply)
        };
        let node_ids = catalog.read_metadata(|it| Vec::from_iter(it.cache_nodes.keys().copied()));
        let results = join_all(Vec::from_iter(node_ids.into_iter().map(send_to_node))).await;
        let mut replies = Vec::new();
        for (node_id, is_isolated, reply) in results {
            match reply {
                Ok(reply) => {
                    replies.push(reply);
                    faults.isolated_node_ids.extend(is_isolated.then_some(node_id));
                }
                Err(error) if is_isolated || error.kind.is_transient() => {
                    faults.missed_nodes.entry(node_id).or_insert(error);
                }
                Err(error) => return Err(error.add_context(format!("cache node {node_id}"))),
            }
        }
        Ok(replies)
    }

    /// Afterwards this node reads no version of the table until it has reached the catalog.
    pub(super) fn close_table(&self, table_id: TableId) -> Result<()> {
        ensure!(
            self.cluster.catalog.read_metadata(|it| it.tables.contains_key(&table_id)),
            Unavailable,
            "it has not heard of table {table_id}, so it may serve an earlier table of that name"
        );
        self.compactor.tables.close_purged_table(table_id);
        Ok(())
    }

    /// As [`Self::wait_for_uploads`]. A job may be waiting for the catalog, so the timeout is short.
    pub(super) async fn close_and_wait_for_uploads(&self, table_id: TableId) -> Result<u64> {
        self.close_table(table_id)?;
        self.committer.index_queue.cancel_builds(table_id);
        self.wait_for_tasks(table_id, WRITE_TIMEOUT).await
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
        self.wait_for_tasks(table_id, JOB_TIMEOUT).await
    }

    /// A PUT that the store has not answered could otherwise write an erased object again.
    pub(super) async fn wait_for_late_puts(&self, table_id: TableId) -> Result<()> {
        let directory = format!("{}/", self.cluster.get_table_info(table_id).await?.location);
        let prefixes = [directory.as_str(), layout::SHARED_OBJECT_PREFIX];
        self.compactor.writer.store.wait_for_late_puts(&prefixes).await;
        Ok(())
    }

    async fn wait_for_tasks(&self, table_id: TableId, job_timeout: Duration) -> Result<u64> {
        self.compactor.writer.record_purge_time();
        let tasks = &self.compactor.runtime.uploading_tasks;
        let have_jobs_ended = tasks.watch_tasks((table_id, UploadingTask::Job));
        wait_until(WRITE_TIMEOUT, tasks.watch_tasks((table_id, UploadingTask::Write))).await;
        let have_puts_ended = self.compactor.writer.shared_uploader.watch_puts();
        ensure!(
            wait_until(job_timeout, || have_jobs_ended() && have_puts_ended()).await,
            Unavailable,
            "a merge, an export or an upload has not ended within {job_timeout:?}"
        );
        Ok(self.cluster.catalog.get_time_ms())
    }
}
