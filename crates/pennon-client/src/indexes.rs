//! A table's indexes, and the requests of an indexer.

use std::time::Duration;

use pennon_core::{IndexRequest, IndexSummary, NodeId, Result, error};
use pennon_proto::{admin::AdminRequest, indexing::IndexingRequest, service::method};
use pennon_transport::decode_message;
use serde::de::DeserializeOwned;

use crate::{Client, Table, node::Traffic, request::Request};

const INDEXING_TIMEOUT: Duration = Duration::from_secs(2);

impl Table {
    /// Has the indexer build an index, which then replaces any other of that name. It returns once the
    /// request is committed, with the name, whose default is `<column>_idx`.
    pub async fn create_index(
        &self,
        name: Option<String>,
        request: IndexRequest,
    ) -> Result<String> {
        let name = name.unwrap_or_else(|| request.format_default_name());
        self.change_index(name.clone(), Some(request)).await.map(|()| name)
    }

    /// Removes an index, or the request for one.
    pub async fn drop_index(&self, name: &str) -> Result<()> {
        self.change_index(name.into(), None).await
    }

    async fn change_index(&self, name: String, request: Option<IndexRequest>) -> Result<()> {
        let router = &self.client.router;
        let transaction_id = Some(self.client.start_transaction().await);
        let message =
            AdminRequest::ChangeIndex { table_id: self.get_id(), name, request, transaction_id };
        let result = self
            .send_to_first_shard(Request::new_write(router, method::ADMINISTER, &message)?)
            .await;
        // The reply has no version for a session to record.
        router.require_linearizable_reads();
        result
    }

    /// The indexes of the latest version, sorted by name.
    pub async fn list_indexes(&self) -> Result<Vec<IndexSummary>> {
        let message = AdminRequest::ListIndexes(self.get_id());
        let request = Request::new_read(&self.client.router, method::ADMINISTER, &message)?;
        let indexes = self.send_to_first_shard(request).await;
        self.client.router.require_linearizable_reads();
        indexes
    }
}

impl Client {
    /// The cache nodes that currently answer.
    pub fn list_healthy_nodes(&self) -> Vec<NodeId> {
        self.router.refresh_if_old();
        self.router.nodes.load().values().filter(|it| it.is_healthy()).map(|it| it.id).collect()
    }

    /// Sends `request` once, to one node.
    pub async fn send_indexing_request<T: DeserializeOwned>(
        &self,
        node_id: NodeId,
        request: IndexingRequest,
    ) -> Result<T> {
        let message = AdminRequest::Indexing(request);
        let payload = Request::new_read(&self.router, method::ADMINISTER, &message)?.payload;
        let node = self.router.nodes.load().get(&node_id).cloned();
        let node = node.ok_or_else(|| error!(NotFound, "node {node_id} has left the cluster"))?;
        let reply = tokio::time::timeout(INDEXING_TIMEOUT, node.call(Traffic::Read, payload, None));
        decode_message(&reply.await.map_err(|_| error!(Unavailable, "node {node_id} is silent"))??)
    }
}
