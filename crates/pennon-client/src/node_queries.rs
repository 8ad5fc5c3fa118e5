//! Questions that each cache node answers about itself.

use futures::future::join_all;
use pennon_core::{NodeId, Result};
use pennon_proto::{
    admin::{AdminRequest, JobFailure},
    service::method,
};
use pennon_transport::decode_message;
use serde::de::DeserializeOwned;

use crate::{Client, node::Traffic, request::Request};

impl Client {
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
