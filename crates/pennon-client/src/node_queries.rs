//! Questions that each cache node answers about itself.

use std::time::Duration;

use futures::future::join_all;
use pennon_core::{NodeId, Result, error};
use pennon_proto::{
    admin::{AdminRequest, JobFailure},
    service::method,
};
use pennon_transport::decode_message;
use serde::de::DeserializeOwned;

use crate::{Client, node::Traffic, request::Request};

const STORE_QUERY_TIMEOUT: Duration = Duration::from_secs(1);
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
        if fallback_nodes.is_empty() || self.query_store_link(best_node.id).await {
            return Ok(best_node.url.clone());
        }
        let links = join_all(fallback_nodes.iter().map(|it| self.query_store_link(it.id))).await;
        let index = links.iter().position(|reaches_store| *reaches_store);
        Ok(index.map_or(best_node, |index| &fallback_nodes[index]).url.clone())
    }

    /// Whether the node answers that it reaches the store.
    async fn query_store_link(&self, node_id: NodeId) -> bool {
        let node_ids = [node_id];
        let query = self.query_nodes::<bool>(&node_ids, AdminRequest::CheckStoreLink);
        let result = tokio::time::timeout(STORE_QUERY_TIMEOUT, query).await;
        matches!(result, Ok(Ok(answers)) if answers == [Some(true)])
    }

    /// The background work that keeps failing on the nodes that answer.
    pub async fn list_job_failures(&self) -> Result<Vec<JobFailure>> {
        let node_ids: Vec<NodeId> = self.router.nodes.load().keys().copied().collect();
        let answers = self.query_nodes::<Vec<_>>(&node_ids, AdminRequest::ListJobFailures).await?;
        Ok(answers.into_iter().flatten().flatten().collect())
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
