//! Routes that read and write rows.

use std::sync::Arc;

use axum::{
    Json,
    body::{Body, HttpBody},
    http::header::CONTENT_TYPE,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use pennon_core::{
    CommitResult, Error, ErrorKind, KeyList, Permission, RequestDigest, Result, RowId, TableId,
    TableInfo, TableName, TableState, Version, ensure, error,
};
use pennon_lance::namespace_models::{
    CreateTableResponse, InsertIntoTableResponse, MergeInsertIntoTableResponse,
};
use pennon_proto::{
    catalog::UNRESOLVED_TABLE_ID,
    service::{CreateTableRequest, FetchRequest, RowSelector, VersionSelector, WriteOperation},
};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{
    arrow_reply::encode_batches,
    call::{Call, TableReply, build_table_reply, parse_mode},
    error::{ApiResult, add_retry_hint},
    json::JsonCall,
    parameters::TABLE_ID_HEADER,
    repeats::{qualify_repeat_response, qualify_unidentified_response},
    tables::{get_properties, vend_new_table_credentials},
    versions::{get_schemas, read_table_state},
    write_target::{WriteAttempt, resolve_and_parse_write, resolve_write_target},
};
use crate::{
    api::s3::format_table_uri,
    lance_commit,
    pages::Schemas,
    write::{self, Destination, Overwrite, Transaction, WriteMode, WriteOptions},
};

pub(super) async fn create_table(
    call: Call,
    body: Body,
) -> ApiResult<TableReply<CreateTableResponse>> {
    let name = call.get_table_name();
    let mode = parse_mode(
        "mode",
        call.iter_parameter_values("mode").next(),
        &["create", "exist_ok", "overwrite"],
    )?;
    for parameter in ["properties", "storage_options"] {
        if call.iter_parameter_values(parameter).any(|value| value != "{}") {
            return Err(error!(Unsupported, "{parameter} is not supported on this route").into());
        }
    }
    call.services.cluster.catalog.pass_read_barrier().await?;
    call.check_permission(&name.namespace, Permission::Write)?;
    let existing_table = if mode == "create" { None } else { find_existing_table(&call).await? };
    // Only the catalog knows whether a client's transaction id has an outcome.
    let may_be_repeated = call.parse_transaction_id()?.is_some();
    let (info, version) = match (existing_table, mode) {
        (Some((info, head)), "exist_ok") if !may_be_repeated => (info, head.version),
        (old_table, "overwrite") => {
            (overwrite_table(&call, old_table.map(|(_, head)| head), body).await?, Version::FIRST)
        }
        _ => match write_new_table(&call, name, None, body).await {
            Err(error) if error.kind == ErrorKind::AlreadyExists && mode == "exist_ok" => {
                let (info, head) = find_reported_table(&call).await?.ok_or_else(|| {
                    error!(OutcomeUnknown, "the request found an existing table, which has since been dropped, replaced or renamed")
                })?;
                (info, head.version)
            }
            info => (info?, Version::FIRST),
        },
    };
    let storage_options = vend_new_table_credentials(&call, &info, None)?;
    Ok(build_table_reply(
        &info,
        CreateTableResponse {
            location: Some(format_table_uri(&info.location)),
            version: Some(version.0 as i64),
            storage_options,
            properties: get_properties(&info),
            ..Default::default()
        },
    ))
}

/// The table that has the route's name, and its head, unless the call expects another table.
async fn find_existing_table(call: &Call) -> Result<Option<(Arc<TableInfo>, TableState)>> {
    match read_table_state(call, None).await {
        // A declared name has no version.
        Err(Error { kind: ErrorKind::TableNotFound | ErrorKind::VersionNotFound, .. }) => Ok(None),
        table => table.map(Some),
    }
}

/// As [`find_existing_table`], but `None` if an earlier attempt of the call has reported another table.
async fn find_reported_table(call: &Call) -> Result<Option<(Arc<TableInfo>, TableState)>> {
    let table = find_existing_table(call).await?;
    let (Some((info, _)), Some(transaction_id)) = (&table, call.parse_transaction_id()?) else {
        return Ok(table);
    };
    let (id, digest) = (transaction_id.get_reporting_id(), RequestDigest::from_request(&info.id));
    let error = error!(AlreadyExists, "table {} already exists", info.name);
    let catalog = &call.services.cluster.catalog;
    match catalog.reject_with_digest(id, UNRESOLVED_TABLE_ID, digest, error).await {
        Err(error) if error.kind == ErrorKind::AlreadyExists => Ok(table),
        Err(error) if error.kind.is_transient() => Err(error),
        _ => Ok(None),
    }
}

async fn write_new_table(
    call: &Call,
    name: TableName,
    overwrite: Option<Overwrite>,
    body: Body,
) -> Result<Arc<TableInfo>> {
    let request = CreateTableRequest {
        name,
        transaction_id: call.get_transaction_id()?,
        primary_key: call.get_parameter("primary_key")?,
        retention_s: call.get_parameter("retention_s")?,
        data: Bytes::new(),
    };
    let caller = call.principal.create_caller();
    let _connection_guard = caller.watch_connection();
    let transaction =
        Transaction::new(&call.services.cluster.catalog, request.transaction_id, caller, None);
    let (writer, chunks) = (call.services.writer.clone(), body.into_data_stream());
    let expected_table_id = call.expected_table_id;
    let create = async move {
        write::create_table_from_stream(
            &writer,
            &transaction,
            request,
            overwrite,
            expected_table_id,
            chunks,
        )
        .await
        .map_err(|error| add_retry_hint(error, transaction.get_id()))
    };
    Ok(Arc::new(call.services.runtime.background.run(create).await?.info))
}

/// A key that may not drop tables can still create one whose name is free.
async fn overwrite_table(
    call: &Call,
    old_head: Option<TableState>,
    body: Body,
) -> Result<Arc<TableInfo>> {
    let name = call.get_table_name();
    let refusal = call.check_permission(&name.namespace, Permission::Admin).err();
    let old_primary_key = old_head.and_then(|head| head.definition.primary_key.clone());
    let overwrite = Overwrite { old_primary_key, may_replace: refusal.is_none() };
    let result = write_new_table(call, name, Some(overwrite), body).await;
    result.map_err(|error| match error.kind {
        ErrorKind::AlreadyExists => refusal.unwrap_or_else(|| {
            error!(
                PermissionDenied,
                "{error}, and the API key of an earlier attempt with this transaction_id lacked the Admin permission; use a new transaction_id"
            )
        }),
        _ => error,
    })
}

pub(super) async fn insert_rows(
    call: Call,
    body: Body,
) -> ApiResult<Json<InsertIntoTableResponse>> {
    if parse_mode("mode", call.iter_parameter_values("mode").next(), &["append", "overwrite"])?
        == "overwrite"
    {
        return Err(error!(
            Unsupported,
            "mode overwrite is not supported here; overwrite with a Lance client"
        )
        .into());
    }
    let table_id =
        resolve_write_target(&call, call.parse_transaction_id()?, has_base_version(&call)).await?;
    let (attempt, result) = write_body(&call, table_id, WriteMode::Append, body).await?;
    Ok(Json(InsertIntoTableResponse {
        transaction_id: Some(attempt.transaction_id.to_string()),
        num_inserted_rows: Some(result.row_ids.get_row_count().into()),
        version: Some(result.version.0 as i64),
        ..Default::default()
    }))
}

pub(super) async fn merge_rows(
    call: Call,
    body: Body,
) -> ApiResult<Json<MergeInsertIntoTableResponse>> {
    let (table_id, mode) = resolve_and_parse_write(&call, has_base_version(&call), |schemas| {
        parse_merge_mode(&call, schemas.definition.primary_key.as_deref())
    })
    .await?;
    let (attempt, result) = write_body(&call, table_id, mode, body).await?;
    // The commit has landed, so a failure to count its rows is not an error.
    let row_count = call.services.tables.count_deleted_rows(attempt.table_id, result.version).await;
    let updated_row_count = row_count.ok().map(|count| count as i64);
    Ok(Json(MergeInsertIntoTableResponse {
        transaction_id: Some(attempt.transaction_id.to_string()),
        num_updated_rows: updated_row_count,
        num_inserted_rows: updated_row_count
            .map(|count| i64::from(result.row_ids.get_row_count()) - count),
        num_deleted_rows: Some(0),
        version: Some(result.version.0 as i64),
        ..Default::default()
    }))
}

pub(super) async fn increment_rows(call: Call, body: Body) -> ApiResult<Json<Value>> {
    let table_id =
        resolve_write_target(&call, call.parse_transaction_id()?, has_base_version(&call)).await?;
    let (attempt, result) = write_body(&call, table_id, WriteMode::Increment, body).await?;
    Ok(Json(json!({
        "version": result.version,
        "transaction_id": attempt.transaction_id,
        "num_updated_rows": result.row_ids.get_row_count(),
    })))
}

fn parse_merge_mode(call: &Call, primary_key: Option<&str>) -> Result<WriteMode> {
    let columns: Vec<_> = call.iter_parameter_values("on").collect();
    ensure!(
        primary_key.is_some_and(|key| columns == [key]),
        Unsupported,
        "merge_insert must be on the table's primary key, which is {}, not on {columns:?}",
        primary_key.unwrap_or("not declared")
    );
    let has_filter = ["when_matched_update_all_filt", "when_not_matched_by_source_delete_filt"]
        .iter()
        .any(|name| call.iter_parameter_values(name).next().is_some());
    ensure!(
        call.get_flag("when_matched_update_all")? == Some(true)
            && call.get_flag("when_not_matched_by_source_delete")? != Some(true)
            && !has_filter,
        Unsupported,
        "merge_insert supports only an upsert or an update: when_matched_update_all=true, with no filter or deletion"
    );
    let is_upsert = call.get_flag("when_not_matched_insert_all")? == Some(true);
    Ok(if is_upsert { WriteMode::Upsert } else { WriteMode::Update })
}

pub(super) fn has_base_version(call: &Call) -> bool {
    call.iter_parameter_values("base_version").next().is_some()
}

fn build_write_options(call: &Call, table_id: TableId) -> Result<WriteOptions> {
    Ok(WriteOptions {
        table_id,
        writer_id: call.get_parameter("writer_id")?.unwrap_or_else(rand::random),
        base_version: call.get_parameter("base_version")?.map(Version),
    })
}

async fn write_body(
    call: &Call,
    table_id: TableId,
    mode: WriteMode,
    body: Body,
) -> Result<(WriteAttempt, CommitResult)> {
    let options = build_write_options(call, table_id)?;
    let (caller, transaction_id) = (call.create_write_caller(), call.get_transaction_id()?);
    let _connection_guard = caller.watch_connection();
    let transaction =
        Transaction::new(&call.services.cluster.catalog, transaction_id, caller, Some(table_id));
    // A client that does not declare a length is likely to stream many rows.
    let destination = if body.size_hint().upper().is_some() {
        Destination::Primary
    } else {
        Destination::ThisNode
    };
    let (writer, chunks) = (call.services.writer.clone(), body.into_data_stream());
    let write = async move {
        let result =
            write::write_stream(&writer, &transaction, options, mode, chunks, destination).await;
        Result::Ok((result, transaction.get_digest()))
    };
    let (result, digest) = call.services.runtime.background.run(write).await?;
    let mut attempt = WriteAttempt { transaction_id, table_id, digest };
    let result = attempt.resolve_outcome(call, result).await?;
    Ok((attempt, result))
}

/// Keys still need [`convert_keys`].
fn parse_row_selector(row_ids: Option<Vec<RowId>>, keys: Option<&[Value]>) -> Result<RowSelector> {
    let values = match (row_ids, keys) {
        (Some(row_ids), None) => return Ok(RowSelector::RowIds(row_ids)),
        (None, Some(values)) => values,
        _ => return Err(error!(InvalidInput, "give exactly one of row_ids and keys")),
    };
    let mut keys = KeyList::default();
    for value in values {
        match (value.as_str(), value.as_number().and_then(|number| number.as_i128())) {
            (Some(text), _) => keys.push_bytes(text.as_bytes()),
            (_, Some(integer)) => keys.push_integer(integer),
            _ => {
                return Err(error!(
                    InvalidInput,
                    "a key must be an integer or a string, not {value}"
                ));
            }
        }
    }
    Ok(RowSelector::Keys(keys))
}

fn convert_keys(call: &Call, keys: &KeyList, schemas: &Schemas) -> Result<RowSelector> {
    let key_field = schemas.lance.get_primary_key_field();
    let key_field = key_field.ok_or_else(|| {
        error!(InvalidInput, "table {} has no primary key; give row_ids", call.get_table_name())
    })?;
    pennon_rows::convert_json_keys(keys, key_field).map(RowSelector::Keys)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct DeleteRowsRequest {
    row_ids: Option<Vec<RowId>>,
    keys: Option<Vec<Value>>,
}

pub(super) async fn delete_rows(
    JsonCall(mut call, request): JsonCall<DeleteRowsRequest>,
) -> ApiResult<Json<Value>> {
    let rows = parse_row_selector(request.row_ids, request.keys.as_deref())?;
    drop(request.keys);
    let (table_id, rows) = match rows {
        RowSelector::Keys(keys) => {
            resolve_and_parse_write(&call, has_base_version(&call), |schemas| {
                convert_keys(&call, &keys, schemas)
            })
            .await?
        }
        rows => (resolve_write_target(&call, call.parse_transaction_id()?, true).await?, rows),
    };
    call.body_reservation = None;
    let (attempt, result) = write_operation(&call, table_id, WriteOperation::Delete(rows)).await?;
    Ok(Json(json!({"version": result.version, "transaction_id": attempt.transaction_id})))
}

pub(super) async fn write_operation(
    call: &Call,
    table_id: TableId,
    operation: WriteOperation,
) -> Result<(WriteAttempt, CommitResult)> {
    let (options, transaction_id) =
        (build_write_options(call, table_id)?, call.get_transaction_id()?);
    let (request, caller) =
        (options.build_request(transaction_id, operation), call.create_write_caller());
    let result =
        write::write_rows(&call.services.writer, request, 0, Destination::Primary, caller).await;
    let mut attempt = WriteAttempt::new(transaction_id, table_id);
    let result = attempt.resolve_outcome(call, result).await?;
    Ok((attempt, result))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct CommitTransactionRequest {
    transaction_id: Option<pennon_core::TransactionId>,
    transaction: pennon_lance::RowTransaction,
}

pub(super) async fn commit_transaction(
    call: ApiResult<JsonCall<CommitTransactionRequest>>,
) -> Response {
    let JsonCall(call, request) = match call {
        Ok(call) => call,
        Err(error) => return qualify_unidentified_response(error.into_response()).await,
    };
    let (services, transaction_id) = (call.services.clone(), request.transaction_id);
    let principal = call.principal;
    let response = commit_row_transaction(call, request).await.into_response();
    match transaction_id {
        Some(id) => qualify_repeat_response(&services, &principal, id, response).await,
        None => response,
    }
}

async fn commit_row_transaction(
    mut call: Call,
    request: CommitTransactionRequest,
) -> ApiResult<Json<Value>> {
    call.body_reservation = None;
    let transaction_id = request.transaction_id.map_or_else(|| call.get_transaction_id(), Ok)?;
    Box::pin(call.services.cluster.catalog.admit_transaction(transaction_id)).await?;
    // The transaction has a read version, and the fragment ids of that version.
    let table_id = resolve_write_target(&call, Some(transaction_id), true).await?;
    let result = lance_commit::commit_transaction(
        &call.services.committer,
        table_id,
        transaction_id,
        request.transaction,
        call.create_write_caller(),
    )
    .await;
    let result = WriteAttempt::new(transaction_id, table_id).resolve_outcome(&call, result).await?;
    Ok(Json(json!({"version": result.version, "transaction_id": transaction_id})))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct TakeRequest {
    row_ids: Option<Vec<RowId>>,
    keys: Option<Vec<Value>>,
    version: Option<Version>,
    columns: Option<Vec<String>>,
}

pub(super) async fn take_rows(
    JsonCall(call, request): JsonCall<TakeRequest>,
) -> ApiResult<Response> {
    Ok(call
        .read_table_version(request.version, |info| take_from_table(&call, &request, info))
        .await?)
}

async fn take_from_table(
    call: &Call,
    request: &TakeRequest,
    info: Arc<TableInfo>,
) -> Result<Response> {
    call.check_pinned_version(&info, request.version)?;
    let mut rows = parse_row_selector(request.row_ids.clone(), request.keys.as_deref())?;
    if let RowSelector::Keys(keys) = &rows {
        rows = convert_keys(call, keys, &*get_schemas(call, &info, request.version).await?)?;
    }
    let version = request.version.map_or(VersionSelector::Latest, VersionSelector::Pinned);
    let request = FetchRequest {
        table_id: info.id,
        version,
        rows,
        columns: request.columns.clone(),
        known_schema_hash: None,
    };
    // Without a version, `Call::read_table_version` has passed a read barrier to resolve the name.
    let has_passed_barrier = version == VersionSelector::Latest;
    let batches = call.services.fetcher.fetch_batches(request, has_passed_barrier).await?;
    let (version, body) = encode_batches(batches, call.services.runtime.memory.clone()).await?;
    call.services.authorizer.confirm_read(&call.principal, info.id)?;
    let headers = [
        (CONTENT_TYPE.as_str(), "application/vnd.apache.arrow.stream".to_owned()),
        ("x-pennon-version", version.to_string()),
        (TABLE_ID_HEADER, info.id.to_string()),
    ];
    Ok((headers, body).into_response())
}
