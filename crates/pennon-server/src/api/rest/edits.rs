//! Routes that delete rows by a filter or by their age, that erase them, and that add columns.

use axum::{Json, body::Body, http::StatusCode};
use pennon_core::{Permission, RowTtl, error};
use pennon_lance::namespace_models::DeleteFromTableRequest;
use pennon_proto::{catalog::Command, service::WriteOperation};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{
    call::{Call, refuse_branch},
    error::ApiResult,
    json::JsonCall,
    rows::{has_base_version, write_operation},
    write_target::resolve_write_target,
};
use crate::api::purge::poll_purge;
use crate::{jobs::row_expiry::check_ttl, write::MAX_NEW_COLUMNS_BYTES};

pub(super) async fn delete_matching_rows(
    JsonCall(call, request): JsonCall<DeleteFromTableRequest>,
) -> ApiResult<Json<Value>> {
    refuse_branch(request.branch.as_deref())?;
    let table_id =
        resolve_write_target(&call, call.parse_transaction_id()?, has_base_version(&call)).await?;
    let operation = WriteOperation::DeleteWhere(request.predicate);
    let (attempt, result) = write_operation(&call, table_id, operation).await?;
    // The commit has landed, so a failure to count its rows is not an error.
    let row_count = call.services.tables.count_deleted_rows(attempt.table_id, result.version).await;
    Ok(Json(json!({
        "version": result.version,
        "transaction_id": attempt.transaction_id,
        "num_deleted_rows": row_count.ok(),
    })))
}

pub(super) async fn add_null_columns(call: Call, body: Body) -> ApiResult<Json<Value>> {
    let table_id = resolve_write_target(&call, call.parse_transaction_id()?, false).await?;
    let body = call.read_body(body, MAX_NEW_COLUMNS_BYTES).await?;
    let operation = WriteOperation::AddColumns(body.bytes.clone());
    let (attempt, result) = write_operation(&call, table_id, operation).await?;
    Ok(Json(json!({"version": result.version, "transaction_id": attempt.transaction_id})))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct SetTtlRequest {
    column: Option<String>,
    ttl_s: Option<u64>,
}

pub(super) async fn set_ttl(
    JsonCall(call, request): JsonCall<SetTtlRequest>,
) -> ApiResult<Json<Value>> {
    let ttl = match (request.column, request.ttl_s) {
        (Some(column), Some(ttl_s)) => Some(RowTtl { column, ttl_s }),
        (None, None) => None,
        _ => {
            return Err(error!(
                InvalidInput,
                "give both column and ttl_s, or neither to end the expiry of rows"
            )
            .into());
        }
    };
    let check_table = async |table_id| match &ttl {
        Some(ttl) => check_ttl(&call.services.tables, table_id, ttl).await,
        None => Ok(()),
    };
    let build_command = |table_id| Command::SetRowTtl { table_id, ttl: ttl.clone() };
    call.execute_checked_table_command(Permission::Write, check_table, build_command).await?;
    Ok(Json(json!({})))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct PurgeRequest {
    purge_id: Option<u64>,
}

/// Answers 202 with a `purge_id` for the next request if the purge takes longer than a proxy may wait.
pub(super) async fn purge_table(
    JsonCall(call, request): JsonCall<PurgeRequest>,
) -> ApiResult<(StatusCode, Json<Value>)> {
    const MAX_WAIT: std::time::Duration = std::time::Duration::from_secs(20);
    let (table_id, started_at) =
        (call.resolve_table(Permission::Admin).await?.id, std::time::Instant::now());
    // A JSON number holds 53 bits.
    let purge_id = request.purge_id.unwrap_or_else(|| rand::random_range(1..1 << 53));
    while started_at.elapsed() < MAX_WAIT {
        if let Some(report) =
            poll_purge(&call.services, &call.principal, table_id, purge_id).await?
        {
            return Ok((StatusCode::OK, Json(json!(report))));
        }
    }
    Ok((StatusCode::ACCEPTED, Json(json!({"purge_id": purge_id}))))
}
