//! Questions that each cache node answers about itself.

use std::time::Duration;

use futures::{
    StreamExt,
    future::{join_all, ready},
    stream::FuturesOrdered,
};
use pennon_core::{NodeId, Result, error};
use pennon_proto::{
    admin::{AdminRequest, JobFailure},
    service::method,
};
use pennon_transport::decode_message;
use serde::de::DeserializeOwned;

use crate::{Client, node::Traffic, request::Request};

const STORE_QUERY_TIMEOUT: Duration = Duration::from_secs(1);
/// Longer than the node waits for its probe.
const STORE_PROBE_TIMEOUT: Duration = Duration::from_secs(11);
const MAX_FALLBACK_NODE_COUNT: usize = 8;

impl Client {
    /// The URL of a node for the REST API and the S3 gateway. It prefers one that reaches the store,
    /// and among those `replicas`.
    pub(crate) async fn select_url(&self, replicas: &[NodeId]) -> Result<String> {
        let mut nodes = Vec::from_iter(self.router.nodes.load().values().cloned());
        let get_rank =
            |id| replicas.iter().position(|&replica| replica == id).unwrap_or(usize::MAX);
        nodes.sort_by_cached_key(|node| (!node.is_healthy(), get_rank(node.id)));
        nodes.truncate(1 + MAX_FALLBACK_NODE_COUNT);
        let (best_node, fallback_nodes) =
            nodes.split_first().ok_or_else(|| error!(Unavailable, "no cache node is known"))?;
        let check =
            self.query_store_link(best_node.id, AdminRequest::CheckStoreLink, STORE_QUERY_TIMEOUT);
        if fallback_nodes.is_empty() || check.await {
            return Ok(best_node.url.clone());
        }
        // An idle node may not have noticed the same outage, and lacks the table's cached files.
        let probes = fallback_nodes.iter().map(|node| async {
            let probe =
                self.query_store_link(node.id, AdminRequest::ProbeStoreLink, STORE_PROBE_TIMEOUT);
            probe.await.then(|| node.url.clone())
        });
        let mut urls = FuturesOrdered::from_iter(probes).filter_map(ready);
        Ok(urls.next().await.unwrap_or_else(|| best_node.url.clone()))
    }

    /// Whether the node answers that it reaches the store.
    async fn query_store_link(
        &self,
        node_id: NodeId,
        request: AdminRequest,
        timeout: Duration,
    ) -> bool {
        let node_ids = [node_id];
        let query = self.query_nodes::<bool>(&node_ids, request);
        let result = tokio::time::timeout(timeout, query).await;
        matches!(result, Ok(Ok(answers)) if answers == [Some(true)])
    }

    /// The background work that keeps failing on the nodes that answer.
    pub async fn list_job_failures(&self) -> Result<Vec<JobFailure>> {
        let node_ids: Vec<NodeId> = self.router.nodes.load().keys().copied().collect();
        let answers = self.query_nodes::<Vec<_>>(&node_ids, AdminRequest::ListJobFailures).await?;
        Ok(answers.into_iter().flatten().flatten().collect())
    }

    /// Takes a second. A node that does not answer has `None`. It needs an administrator of the cluster.
    pub async fn measure_activity(
        &self,
    ) -> Result<Vec<(NodeId, Option<pennon_proto::admin::NodeActivity>)>> {
        // The refusal of a key would otherwise look like silent nodes.
        if let Err(error) = self.get_catalog_status().await
            && !error.kind.is_transient()
        {
            return Err(error);
        }
        let mut node_ids: Vec<NodeId> = self.router.nodes.load().keys().copied().collect();
        node_ids.sort_unstable();
        let answers = self.query_nodes(&node_ids, AdminRequest::MeasureActivity).await?;
        Ok(node_ids.into_iter().zip(answers).collect())
    }

    /// The answer of each of `node_ids`, or `None` if it gives none.
    pub(crate) async fn query_nodes<T: DeserializeOwned>(
        &self,
        node_ids: &[NodeId],
        request: AdminRequest,
    ) -> Result<Vec<Option<T>>> {
        let request = &Request::new_read(&self.router, method::ADMINISTER, &request)?;
        let nodes = &self.router.nodes.load_full();
        let query_node = |node_id| async move {
            let node = nodes.get(node_id).filter(|node| node.is_healthy())?;
            let reply = node.clone().call(Traffic::Read, request.payload.clone(), None);
            decode_message(&tokio::time::timeout(request.timeout, reply).await.ok()?.ok()?).ok()
        };
        Ok(join_all(node_ids.iter().map(query_node)).await)
    }
}
