//! Routes on a table as a whole.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use axum::{Json, http::HeaderMap};
use pennon_core::{ErrorKind, Permission, Result, TableInfo, TableName, TableState, error};
use pennon_lance::{arrow_schema_to_json, convert_to_lancedb_schema, namespace_models::*};
use pennon_proto::{
    catalog::Command,
    service::{PrefetchPlan, PrefetchReport, PrefetchRequest},
};
use serde_json::{Value, json};

use super::{
    call::{Call, TableReply, build_table_reply, parse_mode, parse_version, refuse_branch},
    error::{ApiError, ApiResult},
    json::{EmptyRequest, JsonCall},
    parameters::COMMIT_LOCK_HEADER,
    tags::find_tag,
    versions::{get_schemas, get_table_state, read_table_state},
};
use crate::{
    api::s3::{acquire_commit_lock, format_table_uri, issue_storage_options},
    jobs::{export, register},
};

const DEFAULT_PREFETCH_WAIT_MS: u64 = 10_000;

pub(super) fn get_properties(info: &TableInfo) -> Option<HashMap<String, String>> {
    Some(info.properties.clone().into_iter().collect())
}

fn get_identifier(TableName { namespace, name }: &TableName) -> Option<Vec<String>> {
    Some(namespace.iter().chain([name]).cloned().collect())
}

pub(super) async fn declare_table(
    JsonCall(call, request): JsonCall<DeclareTableRequest>,
) -> ApiResult<TableReply<DeclareTableResponse>> {
    if let Some(location) = request.location {
        return Err(error!(Unsupported, "Pennon chooses the location of a new table; write to {location:?} directly and register it").into());
    }
    let retention_s = call.get_parameter("retention_s")?;
    let properties = BTreeMap::from_iter(request.properties.into_iter().flatten());
    let is_plain = retention_s.is_none()
        && properties.is_empty()
        && call.expected_table_id.is_none()
        && call.parse_transaction_id()?.is_none();
    let command = Command::DeclareTable { name: call.get_table_name(), retention_s, properties };
    let result = match call.expected_table_id {
        Some(_) => call.execute_table_command(Permission::Write, |_| command.clone()).await,
        None => call.execute_command(command).await,
    };
    let info = match result {
        // A Lance client sends nothing when its create fails, so the next one must get the same table.
        // Of two that run at once, only one can commit version 1.
        Err(error) if error.kind == ErrorKind::AlreadyExists && is_plain => {
            let info = call.resolve_table(Permission::Write).await.ok();
            info.filter(|info| !info.is_created && info.properties.is_empty()).ok_or(error)?
        }
        result => result?.into_table()?,
    };
    export::fence_declared_table(call.services.registrar.exporter.clone(), info.clone()).await;
    Ok(build_table_reply(
        &info,
        DeclareTableResponse {
            location: Some(format_table_uri(&info.location)),
            storage_options: vend_new_table_credentials(&call, &info, request.vend_credentials)?,
            properties: get_properties(&info),
            managed_versioning: Some(true),
            ..Default::default()
        },
    ))
}

/// The table exists by now, so the error must not tell the client that nothing changed.
pub(super) fn vend_new_table_credentials(
    call: &Call,
    info: &TableInfo,
    is_requested: Option<bool>,
) -> Result<Option<HashMap<String, String>>> {
    vend_credentials(call, info, is_requested).map_err(|cause| {
        error!(OutcomeUnknown, "the table exists, but its credentials were not issued: {cause}")
    })
}

fn vend_credentials(
    call: &Call,
    info: &TableInfo,
    is_requested: Option<bool>,
) -> Result<Option<HashMap<String, String>>> {
    (is_requested != Some(false))
        .then(|| issue_storage_options(&call.services, &call.principal, info))
        .transpose()
}

pub(super) async fn describe_table(
    headers: HeaderMap,
    JsonCall(call, request): JsonCall<DescribeTableRequest>,
) -> ApiResult<TableReply<DescribeTableResponse>> {
    refuse_branch(request.branch.as_deref())?;
    let needs_lock = headers.contains_key(COMMIT_LOCK_HEADER);
    let reply = call.read_table(|info| build_description(&call, &request, info, needs_lock)).await;
    reply.map_err(ApiError::from_tag_error)
}

/// LanceDB's `db://` client needs the schema in every description, with Lance's names of the types.
pub(super) async fn describe_table_for_lancedb(
    JsonCall(call, request): JsonCall<DescribeTableRequest>,
) -> ApiResult<TableReply<DescribeTableResponse>> {
    refuse_branch(request.branch.as_deref())?;
    let (call, request) = (&call, &request);
    let describe = |info: Arc<TableInfo>| async move {
        let (headers, Json(mut response)) =
            build_description(call, request, info.clone(), false).await?;
        let schemas =
            get_schemas(call, &info, response.version.map(parse_version).transpose()?).await?;
        response.schema = Some(convert_to_lancedb_schema(schemas.lance.get_arrow_schema())?.into());
        Ok((headers, Json(response)))
    };
    call.read_table(describe).await.map_err(ApiError::from_tag_error)
}

async fn build_description(
    call: &Call,
    request: &DescribeTableRequest,
    info: Arc<TableInfo>,
    needs_lock: bool,
) -> Result<TableReply<DescribeTableResponse>> {
    let location = Some(format_table_uri(&info.location));
    let mut response = DescribeTableResponse {
        table: Some(info.name.name.clone()),
        namespace: Some(info.name.namespace.clone()),
        table_uri: location.clone(),
        location,
        storage_options: vend_credentials(call, &info, request.vend_credentials)?,
        properties: get_properties(&info),
        managed_versioning: Some(true),
        is_only_declared: Some(!info.is_created),
        ..Default::default()
    };
    if let Some(options) = response.storage_options.as_ref().filter(|_| needs_lock) {
        call.check_permission(&info.name.namespace, Permission::Write)?;
        acquire_commit_lock(&call.services, info.id, options).await;
    }
    let version = match (request.version, &request.tag) {
        (Some(_), Some(_)) => {
            return Err(error!(InvalidInput, "give either version or tag, not both"));
        }
        (None, Some(tag)) => Some(find_tag(&info, tag)?),
        (version, None) => version.map(parse_version).transpose()?,
    };
    let is_detailed =
        call.get_flag("load_detailed_metadata")?.or(request.load_detailed_metadata) == Some(true);
    if version.is_some() || info.is_created {
        let state = get_table_state(call, &info, version).await?;
        response.version = Some(state.version.0 as i64);
        if is_detailed {
            add_details(call, &state, &mut response).await?;
        }
    }
    Ok(build_table_reply(&info, response))
}

async fn add_details(
    call: &Call,
    state: &TableState,
    response: &mut DescribeTableResponse,
) -> Result<()> {
    let schemas =
        call.services.tables.open_table(state.table_id).await?.get_schema(&state.definition)?;
    let schema = arrow_schema_to_json(schemas.lance.get_arrow_schema())
        .map_err(|cause| error!(Unsupported, "the schema has no JSON form: {cause}"))?;
    let deletions = state.fragments.values().filter_map(|fragment| fragment.deletions.as_ref());
    let deleted_row_count: u64 = deletions.map(|deletions| deletions.offsets.len()).sum();
    response.schema = Some(Box::new(schema));
    response.stats = Some(Box::new(TableBasicStats {
        num_deleted_rows: deleted_row_count.try_into().unwrap_or(i32::MAX),
        num_fragments: state.fragments.len() as i32,
    }));
    Ok(())
}

pub(super) async fn check_table_exists(
    JsonCall(call, request): JsonCall<TableExistsRequest>,
) -> ApiResult<Json<Value>> {
    match request.version.map(parse_version).transpose()? {
        Some(version) => drop(read_table_state(&call, Some(version)).await?),
        None => drop(call.resolve_table(Permission::Read).await?),
    }
    Ok(Json(json!({})))
}

pub(super) async fn count_rows(
    JsonCall(call, request): JsonCall<CountTableRowsRequest>,
) -> ApiResult<Json<u64>> {
    refuse_branch(request.branch.as_deref())?;
    let version = request.version.map(parse_version).transpose()?;
    let (call, predicate) = (&call, &request.predicate);
    let count_live_rows = |info: Arc<TableInfo>| async move {
        let state = get_table_state(call, &info, version).await?;
        call.check_pinned_version(&info, version)?;
        let row_count = match predicate.clone() {
            Some(filter) => {
                call.services.searcher.count_matching_rows(info.id, state.version, filter).await?
            }
            None => state.count_live_rows(),
        };
        call.services.authorizer.confirm_read(&call.principal, info.id)?;
        Ok(row_count)
    };
    Ok(Json(call.read_table_version(version, count_live_rows).await?))
}

pub(super) async fn drop_table(
    JsonCall(call, _): JsonCall<EmptyRequest>,
) -> ApiResult<Json<DropTableResponse>> {
    let drop_table = |table_id| Command::DropTable { table_id };
    let result = call.execute_table_command(Permission::Admin, drop_table).await?;
    let location = result.into_table().ok().map(|info| format_table_uri(&info.location));
    let id = get_identifier(&call.get_table_name());
    Ok(Json(DropTableResponse { id, location, ..Default::default() }))
}

pub(super) async fn rename_table(
    JsonCall(call, request): JsonCall<RenameTableRequest>,
) -> ApiResult<Json<RenameTableResponse>> {
    let namespace = request.new_namespace_id.unwrap_or_else(|| call.get_table_name().namespace);
    let new_name = TableName { namespace, name: request.new_table_name };
    let rename_table = |table_id| Command::RenameTable { table_id, new_name: new_name.clone() };
    call.execute_table_command(Permission::Admin, rename_table).await?;
    Ok(Json(RenameTableResponse::default()))
}

pub(super) async fn register_table(
    JsonCall(call, request): JsonCall<RegisterTableRequest>,
) -> ApiResult<TableReply<RegisterTableResponse>> {
    // A location outside the catalog belongs to no namespace, so no lesser key may claim it.
    call.services.cluster.catalog.pass_read_barrier().await?;
    call.check_permission(&[], Permission::Admin)?;
    call.check_expected_table().await?;
    if parse_mode("mode", request.mode.as_deref(), &["create", "overwrite"])? == "overwrite" {
        return Err(error!(
            Unsupported,
            "mode overwrite is not supported; deregister the table first"
        )
        .into());
    }
    let uri = call.services.config.store.format_root_uri();
    let location = match request.location.strip_prefix(&uri) {
        Some(location) => location,
        None if request.location.contains("://") => {
            let location = &request.location;
            return Err(error!(InvalidInput, "location {location:?} is not under {uri}").into());
        }
        None => &request.location,
    };
    let properties = request.properties.into_iter().flatten().collect();
    let info = register::register_table(
        &call.services.registrar,
        call.get_table_name(),
        location.trim_end_matches('/'),
        call.get_parameter("primary_key")?,
        properties,
    )
    .await;
    call.log_change("register_table", &format!("{} at {location}", call.get_table_name()), &info);
    let info = info?;
    Ok(build_table_reply(
        &info,
        RegisterTableResponse {
            location: Some(format_table_uri(&info.location)),
            properties: get_properties(&info),
            ..Default::default()
        },
    ))
}

pub(super) async fn deregister_table(
    JsonCall(call, _): JsonCall<EmptyRequest>,
) -> ApiResult<Json<DeregisterTableResponse>> {
    let info = call.resolve_table(Permission::Admin).await?;
    let result = export::deregister_table(
        &call.services.registrar.exporter,
        info.id,
        call.principal.create_caller(),
    )
    .await;
    call.log_change("deregister_table", &info.name.to_string(), &result);
    result?;
    Ok(Json(DeregisterTableResponse {
        id: get_identifier(&info.name),
        // The gateway no longer serves the table, so this is its location in the store.
        location: Some(call.services.config.store.format_root_uri() + &info.location),
        properties: get_properties(&info),
        ..Default::default()
    }))
}

pub(super) async fn prefetch_table(
    JsonCall(call, plan): JsonCall<PrefetchPlan>,
) -> ApiResult<Json<PrefetchReport>> {
    let wait_ms = call.get_parameter("wait_ms")?.unwrap_or(DEFAULT_PREFETCH_WAIT_MS);
    let prefetch = |info: Arc<TableInfo>| {
        let request = PrefetchRequest { table_id: info.id, plan: plan.clone(), wait_ms };
        call.services.prefetcher.prefetch(request)
    };
    Ok(Json(call.read_table(prefetch).await?))
}
