//! Cluster status, transaction ids and API keys.

use std::time::Duration;

use axum::Json;
use pennon_core::{ApiKeyInfo, Grant, NamespacePath, Permission};
use pennon_proto::{
    catalog::Command,
    service::{CacheNodeStatus, CatalogNodeStatus, ClusterStatus},
};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::{
    call::Call,
    error::ApiResult,
    json::{EmptyRequest, JsonCall},
};
use crate::api::auth;

/// Set to false, it leaves out the leader and the catalog nodes, which may be slow to answer.
pub(super) const INCLUDE_CATALOG: &str = "include_catalog";
const CATALOG_STATUS_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) async fn get_cluster_status(call: Call) -> ApiResult<Json<ClusterStatus>> {
    let services = &call.services;
    let mut status = ClusterStatus {
        node_id: services.cluster.info.id,
        has_disk_tier: services.config.disk_bytes > 0,
        ..Default::default()
    };
    if call.get_flag(INCLUDE_CATALOG)? != Some(false)
        && let Ok(Ok(catalog)) =
            timeout(CATALOG_STATUS_TIMEOUT, services.cluster.catalog.get_status()).await
    {
        status.leader_id = catalog.leader_id;
        status.catalog_nodes.extend(catalog.members.into_iter().map(|member| CatalogNodeStatus {
            id: member.id,
            rpc_address: member.address,
            is_voter: member.is_voter,
            is_readmitted: member.is_reachable && member.is_admitted,
            waiting_reason: member.waiting_reason,
            zone: member.zone,
        }));
    }
    status.cache_nodes = services.cluster.catalog.read_metadata(CacheNodeStatus::list_nodes);
    // A node that has not reached the catalog lists itself, so that an operator can connect to it.
    if status.cache_nodes.is_empty() {
        status.cache_nodes.push(CacheNodeStatus::new(services.cluster.info.clone(), false));
    }
    Ok(Json(status))
}

pub(super) async fn create_transaction_id(
    JsonCall(call, _): JsonCall<EmptyRequest>,
) -> Json<Value> {
    Json(json!({"transaction_id": call.services.cluster.catalog.new_transaction_id()}))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct CreateApiKeyRequest {
    name: String,
    namespace: NamespacePath,
    permission: Permission,
}

pub(super) async fn create_api_key(
    JsonCall(call, request): JsonCall<CreateApiKeyRequest>,
) -> ApiResult<Json<Value>> {
    let CreateApiKeyRequest { name, namespace, permission } = request;
    let api_key = auth::generate_api_key();
    let info = ApiKeyInfo { name, grant: Grant { namespace, permission } };
    let command = Command::CreateApiKey { hash: auth::hash_api_key(&api_key), info };
    // A repeated transaction id would return a key that was never stored.
    call.services
        .authorizer
        .execute_command(
            &call.principal,
            call.services.cluster.catalog.new_transaction_id(),
            command,
            Default::default(),
        )
        .await?;
    Ok(Json(json!({"api_key": api_key})))
}

pub(super) async fn list_api_keys(
    JsonCall(call, _): JsonCall<EmptyRequest>,
) -> ApiResult<Json<Value>> {
    Ok(Json(json!({"api_keys": call.services.authorizer.list_api_keys( &call.principal).await?})))
}

pub(super) async fn revoke_api_key(
    JsonCall(call, _): JsonCall<EmptyRequest>,
) -> ApiResult<Json<Value>> {
    call.execute_command(Command::RevokeApiKey { name: call.identifier.clone() }).await?;
    Ok(Json(json!({})))
}
