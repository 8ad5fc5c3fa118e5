//! Namespaces, and the listing of tables.

use std::{collections::HashMap, sync::Arc};

use axum::Json;
use pennon_core::{
    ClusterMetadata, ErrorKind, Permission, Result, TableInfo, TableName, ensure, error,
};
use pennon_lance::namespace_models::{
    CreateNamespaceRequest, CreateNamespaceResponse, DescribeNamespaceResponse,
    DropNamespaceRequest, DropNamespaceResponse, ListNamespacesResponse, ListTablesResponse,
};
use pennon_proto::catalog::Command;

use super::{
    call::{Call, parse_mode},
    error::{ApiError, ApiResult},
    json::{EmptyRequest, JsonCall},
};
use crate::api::auth::format_namespace;

/// The current metadata, if the caller may read `namespace` and it exists.
async fn open_namespace(call: &Call, namespace: &[String]) -> Result<Arc<ClusterMetadata>> {
    call.services.cluster.catalog.pass_read_barrier().await?;
    call.check_permission(namespace, Permission::Read)?;
    let metadata = call.services.cluster.catalog.get_metadata();
    ensure!(
        namespace.is_empty() || metadata.namespaces.contains_key(namespace),
        NamespaceNotFound,
        "{} does not exist",
        format_namespace(namespace)
    );
    Ok(metadata)
}

async fn read_properties(call: &Call) -> Result<Option<HashMap<String, String>>> {
    let namespace = call.get_namespace();
    let properties = open_namespace(call, &namespace).await?.namespaces.get(&namespace).cloned();
    Ok(Some(properties.into_iter().flatten().collect()))
}

pub(super) async fn create_namespace(
    JsonCall(call, request): JsonCall<CreateNamespaceRequest>,
) -> ApiResult<Json<CreateNamespaceResponse>> {
    let mode = parse_mode("mode", request.mode.as_deref(), &["create", "exist_ok", "overwrite"])?;
    let path = call.get_namespace();
    let properties = request.properties.clone().into_iter().flatten().collect();
    let command = match mode {
        "overwrite" => Command::ReplaceNamespace { path, properties },
        _ => Command::CreateNamespace { path, properties },
    };
    // Nothing that can fail may follow a command that has landed.
    let properties = match call.execute_command(command).await {
        Ok(_) => Some(request.properties.unwrap_or_default()),
        Err(error) if error.kind == ErrorKind::AlreadyExists && mode == "exist_ok" => {
            match read_properties(&call).await {
                // It existed at the time of the command.
                Err(error) if error.kind == ErrorKind::NamespaceNotFound => None,
                properties => properties?,
            }
        }
        Err(error) => return Err(ApiError::from_namespace_error(error)),
    };
    Ok(Json(CreateNamespaceResponse { properties, ..Default::default() }))
}

pub(super) async fn describe_namespace(
    JsonCall(call, _): JsonCall<EmptyRequest>,
) -> ApiResult<Json<DescribeNamespaceResponse>> {
    let properties = read_properties(&call).await?;
    Ok(Json(DescribeNamespaceResponse { properties, ..Default::default() }))
}

pub(super) async fn drop_namespace(
    JsonCall(call, request): JsonCall<DropNamespaceRequest>,
) -> ApiResult<Json<DropNamespaceResponse>> {
    let mode = parse_mode("mode", request.mode.as_deref(), &["fail", "skip"])?;
    if parse_mode("behavior", request.behavior.as_deref(), &["restrict", "cascade"])? == "cascade" {
        return Err(error!(
            Unsupported,
            "behavior cascade is not supported; drop the contents first"
        )
        .into());
    }
    match call.execute_command(Command::DropNamespace { path: call.get_namespace() }).await {
        Err(error) if error.kind == ErrorKind::NamespaceNotFound && mode == "skip" => {}
        result => drop(result?),
    }
    Ok(Json(DropNamespaceResponse::default()))
}

pub(super) async fn list_namespaces(
    JsonCall(call, _): JsonCall<EmptyRequest>,
) -> ApiResult<Json<ListNamespacesResponse>> {
    let parent = call.get_namespace();
    let metadata = open_namespace(&call, &parent).await?;
    let names = metadata.namespaces.keys().filter_map(|path| {
        let (name, path_parent) = path.split_last()?;
        (path_parent == parent).then(|| name.clone())
    });
    let (namespaces, page_token) = call.paginate_names(names)?;
    Ok(Json(ListNamespacesResponse { namespaces, page_token, ..Default::default() }))
}

pub(super) async fn list_tables(
    JsonCall(call, _): JsonCall<EmptyRequest>,
) -> ApiResult<Json<ListTablesResponse>> {
    let namespace = call.get_namespace();
    let metadata = open_namespace(&call, &namespace).await?;
    build_table_page(&call, &metadata, |info| {
        Ok((info.name.namespace == namespace).then(|| info.name.name.clone()))
    })
}

/// Lists the full identifier of every table that the caller may read.
pub(super) async fn list_all_tables(
    JsonCall(call, _): JsonCall<EmptyRequest>,
) -> ApiResult<Json<ListTablesResponse>> {
    call.services.cluster.catalog.pass_read_barrier().await?;
    let metadata = call.services.cluster.catalog.get_metadata();
    let grant = call.principal.get_grant(&metadata)?;
    let delimiter = call.get_delimiter();
    build_table_page(&call, &metadata, |TableInfo { name, .. }| {
        if !grant.is_allowed(&name.namespace, Permission::Read) {
            return Ok(None);
        }
        let identifier =
            [&name.namespace[..], std::slice::from_ref(&name.name)].concat().join(delimiter);
        ensure!(
            TableName::parse_identifier(&identifier, delimiter) == *name,
            InvalidInput,
            "the name of table {name} contains the delimiter {delimiter:?}"
        );
        Ok(Some(identifier))
    })
}

fn build_table_page(
    call: &Call,
    metadata: &ClusterMetadata,
    select_name: impl Fn(&TableInfo) -> Result<Option<String>>,
) -> ApiResult<Json<ListTablesResponse>> {
    let includes_declared = call.get_flag("include_declared")?.unwrap_or(true);
    let infos = metadata
        .tables
        .values()
        .filter(|info| (info.is_created || includes_declared) && !info.name.is_staged());
    let names: Vec<_> =
        infos.filter_map(|info| select_name(info).transpose()).collect::<Result<_>>()?;
    let (tables, page_token) = call.paginate_names(names)?;
    Ok(Json(ListTablesResponse { tables, page_token, ..Default::default() }))
}
