//! Tags and leases: the two ways to retain a version.

use std::sync::Arc;

use axum::Json;
use pennon_core::{LeaseId, Permission, Result, TableId, TableInfo, Version, error};
use pennon_lance::namespace_models::{
    CreateTableTagRequest, DeleteTableTagRequest, GetTableTagVersionRequest,
    GetTableTagVersionResponse, ListTableTagsResponse, TagContents, UpdateTableTagRequest,
};
use pennon_proto::catalog::{Command, LeaseKind};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{
    call::{Call, parse_version, refuse_branch},
    error::{ApiError, ApiResult},
    json::{EmptyRequest, JsonCall},
};
use crate::lance_files::find_tag_file;

pub(super) fn find_tag(info: &TableInfo, tag: &str) -> Result<Version> {
    info.tags
        .get(tag)
        .copied()
        .ok_or_else(|| error!(NotFound, "table {} has no tag {tag:?}", info.name))
}

async fn change_tag(
    call: Call,
    build_command: impl Fn(TableId) -> Command,
) -> ApiResult<Json<Value>> {
    call.execute_table_command(Permission::Write, build_command)
        .await
        .map_err(ApiError::from_tag_error)?;
    Ok(Json(json!({})))
}

pub(super) async fn create_tag(
    JsonCall(call, request): JsonCall<CreateTableTagRequest>,
) -> ApiResult<Json<Value>> {
    refuse_branch(request.branch.as_deref())?;
    let version = parse_version(request.version)?;
    change_tag(call, |table_id| Command::CreateTag { table_id, tag: request.tag.clone(), version })
        .await
}

pub(super) async fn update_tag(
    JsonCall(call, request): JsonCall<UpdateTableTagRequest>,
) -> ApiResult<Json<Value>> {
    refuse_branch(request.branch.as_deref())?;
    let version = parse_version(request.version)?;
    change_tag(call, |table_id| Command::UpdateTag { table_id, tag: request.tag.clone(), version })
        .await
}

pub(super) async fn delete_tag(
    JsonCall(call, request): JsonCall<DeleteTableTagRequest>,
) -> ApiResult<Json<Value>> {
    change_tag(call, |table_id| Command::DeleteTag { table_id, tag: request.tag.clone() }).await
}

pub(super) async fn get_tag_version(
    JsonCall(call, request): JsonCall<GetTableTagVersionRequest>,
) -> ApiResult<Json<GetTableTagVersionResponse>> {
    let info = call.resolve_table(Permission::Read).await?;
    let version = find_tag(&info, &request.tag).map_err(ApiError::from_tag_error)?;
    Ok(Json(GetTableTagVersionResponse::new(version.0 as i64)))
}

pub(super) async fn list_tags(
    JsonCall(call, _): JsonCall<EmptyRequest>,
) -> ApiResult<Json<ListTableTagsResponse>> {
    Ok(Json(call.read_table(|info| list_table_tags(&call, info)).await?))
}

async fn list_table_tags(call: &Call, info: Arc<TableInfo>) -> Result<ListTableTagsResponse> {
    let (tags, page_token) = call.paginate_names(info.tags.keys().cloned())?;
    let mut response = ListTableTagsResponse { page_token, ..Default::default() };
    for tag in tags {
        if let Some(file) = find_tag_file(&call.services.files, &info, &tag).await? {
            let contents = TagContents::new(file.version.0 as i64, file.manifest_size as i64);
            response.tags.insert(tag, contents);
        }
    }
    Ok(response)
}

#[derive(Deserialize)]
#[serde(tag = "kind", rename_all = "lowercase", deny_unknown_fields)]
pub(super) enum AcquireLeaseRequest {
    Reader { version: Version, duration_s: u64 },
    Compaction { duration_s: u64 },
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct RenewLeaseRequest {
    lease_id: LeaseId,
    duration_s: u64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ReleaseLeaseRequest {
    lease_id: LeaseId,
}

async fn change_lease(
    call: Call,
    build_command: impl Fn(TableId) -> Command,
) -> ApiResult<Json<Value>> {
    let lease_id = call.execute_table_command(Permission::Read, build_command).await?.into_lease();
    Ok(Json(lease_id.map_or(json!({}), |lease_id| json!({"lease_id": lease_id}))))
}

pub(super) async fn acquire_lease(
    JsonCall(call, request): JsonCall<AcquireLeaseRequest>,
) -> ApiResult<Json<Value>> {
    let (kind, duration_s) = match request {
        AcquireLeaseRequest::Reader { version, duration_s } => {
            (LeaseKind::Reader(version), duration_s)
        }
        AcquireLeaseRequest::Compaction { duration_s } => (LeaseKind::Compaction, duration_s),
    };
    change_lease(call, |table_id| Command::AcquireLease { table_id, kind, duration_s }).await
}

pub(super) async fn renew_lease(
    JsonCall(call, request): JsonCall<RenewLeaseRequest>,
) -> ApiResult<Json<Value>> {
    let RenewLeaseRequest { lease_id, duration_s } = request;
    change_lease(call, |table_id| Command::RenewLease { table_id, lease_id, duration_s }).await
}

pub(super) async fn release_lease(
    JsonCall(call, request): JsonCall<ReleaseLeaseRequest>,
) -> ApiResult<Json<Value>> {
    change_lease(call, |table_id| Command::ReleaseLease { table_id, lease_id: request.lease_id })
        .await
}
