//! Listing, describing and creating versions: the managed versioning of Lance clients.

use std::sync::Arc;

use axum::Json;
use pennon_core::{Permission, Result, TableInfo, TableName, TableState, Version, ensure, error};
use pennon_lance::namespace_models::*;
use pennon_proto::catalog::VersionRange;

use super::{
    call::{Call, parse_version, refuse_branch},
    error::ApiResult,
    json::JsonCall,
};
use crate::{
    lance_commit::{
        StagedManifest, commit_staged_manifests, reserve_commit_lock_for_retry,
        select_unmatched_error,
    },
    lance_files::{ObjectPath, get_manifest_key, parse_staging_node_id},
    pages::Schemas,
};

const MAX_BATCH_TABLE_COUNT: usize = 1000;

/// Without `version`, the head as of the caller's last read barrier or later.
pub(super) async fn get_table_state(
    call: &Call,
    info: &TableInfo,
    version: Option<Version>,
) -> Result<TableState> {
    ensure!(
        info.is_created,
        VersionNotFound,
        "table {} is declared and has no version yet",
        info.name
    );
    let table = call.services.tables.open_table(info.id).await?;
    call.services
        .tables
        .get_table_state(&table, version.unwrap_or_else(|| table.get_version()))
        .await
}

/// The table of the route, and its state at `version` or its head.
pub(super) async fn read_table_state(
    call: &Call,
    version: Option<Version>,
) -> Result<(Arc<TableInfo>, TableState)> {
    let read = |info: Arc<TableInfo>| async move {
        get_table_state(call, &info, version).await.map(|state| (info, state))
    };
    call.read_table(read).await
}

/// The schemas at `version`, or at the head.
pub(super) async fn get_schemas(
    call: &Call,
    info: &TableInfo,
    version: Option<Version>,
) -> Result<Arc<Schemas>> {
    if let Some(version) = version.filter(|_| info.is_created) {
        let selector = pennon_proto::service::VersionSelector::Pinned(version);
        let (table, state) = call.services.tables.open_selected_state(info.id, selector).await?;
        return table.get_schema(&state.definition);
    }
    let state = get_table_state(call, info, version).await?;
    call.services.tables.open_table(info.id).await?.get_schema(&state.definition)
}

/// It has no size, which would cost a manifest for each listed version: clients send HEAD.
fn describe_manifest(
    info: &TableInfo,
    version: Version,
    timestamp_ms: Option<u64>,
) -> TableVersion {
    TableVersion {
        timestamp_millis: timestamp_ms.map(|timestamp_ms| timestamp_ms as i64),
        ..TableVersion::new(version.0 as i64, get_manifest_key(info, version))
    }
}

pub(super) async fn describe_version(
    JsonCall(call, request): JsonCall<DescribeTableVersionRequest>,
) -> ApiResult<Json<DescribeTableVersionResponse>> {
    refuse_branch(request.branch.as_deref())?;
    let version = request.version.map(parse_version).transpose()?;
    let (info, state) = read_table_state(&call, version).await?;
    let version = describe_manifest(&info, state.version, Some(state.timestamp_ms));
    Ok(Json(DescribeTableVersionResponse::new(version)))
}

pub(super) async fn list_versions(
    JsonCall(call, request): JsonCall<ListTableVersionsRequest>,
) -> ApiResult<Json<ListTableVersionsResponse>> {
    refuse_branch(request.branch.as_deref())?;
    let page_token = call.get_parameter::<String>("page_token")?.or(request.page_token);
    let after = page_token.filter(|token| !token.is_empty()).map(|token| {
        token
            .parse()
            .map(Version)
            .map_err(|_| error!(InvalidInput, "page_token {token:?} is malformed"))
    });
    let range = VersionRange {
        after: after.transpose()?,
        limit: call.get_page_size(request.limit)?,
        is_descending: call.get_flag("descending")?.or(request.descending).unwrap_or(false),
    };
    let versions = call.read_table(|info| list_manifests(&call, range, info)).await?;
    let page_token = versions.get(range.limit - 1).map(|last| last.version.to_string());
    Ok(Json(ListTableVersionsResponse { versions, page_token, ..Default::default() }))
}

async fn list_manifests(
    call: &Call,
    range: VersionRange,
    info: Arc<TableInfo>,
) -> Result<Vec<TableVersion>> {
    Ok(match range {
        _ if !info.is_created => Vec::new(),
        // Every client that opens the table asks this, so the catalog's leader does not answer it.
        VersionRange { after: None, limit: 1, is_descending: true } => {
            if call.check_permission(&info.name.namespace, Permission::Write).is_ok()
                && reserve_commit_lock_for_retry(&call.services.committer, info.id).await
            {
                call.services.cluster.catalog.pass_read_barrier().await?;
            }
            let head = get_table_state(call, &info, None).await?;
            vec![describe_manifest(&info, head.version, Some(head.timestamp_ms))]
        }
        _ => (call.services.cluster.catalog.list_versions(info.id, range).await?.iter())
            .map(|entry| describe_manifest(&info, entry.version, Some(entry.timestamp_ms)))
            .collect(),
    })
}

pub(super) async fn create_version(
    JsonCall(call, request): JsonCall<CreateTableVersionRequest>,
) -> ApiResult<Json<CreateTableVersionResponse>> {
    let (mut versions, needs_reload) =
        commit_versions(&call, vec![(call.get_table_name(), request)]).await?;
    // The field is optional. Without it, Lance reads the version back, and continues with that manifest.
    let version = versions.pop().filter(|_| !needs_reload).map(Box::new);
    Ok(Json(CreateTableVersionResponse { version, ..Default::default() }))
}

pub(super) async fn create_versions(
    JsonCall(call, request): JsonCall<BatchCreateTableVersionsRequest>,
) -> ApiResult<Json<BatchCreateTableVersionsResponse>> {
    let convert_entry =
        |CreateTableVersionEntry {
             id, version, branch, manifest_path, e_tag, metadata, ..
         }| {
            (
                parse_table_name(id),
                CreateTableVersionRequest {
                    version,
                    branch,
                    manifest_path,
                    e_tag,
                    metadata,
                    ..Default::default()
                },
            )
        };
    let (versions, _) =
        commit_versions(&call, request.entries.into_iter().map(convert_entry).collect()).await?;
    Ok(Json(BatchCreateTableVersionsResponse::new(versions)))
}

pub(super) async fn commit_tables(
    JsonCall(call, request): JsonCall<BatchCommitTablesRequest>,
) -> ApiResult<Json<BatchCommitTablesResponse>> {
    let convert_operation = |operation| match operation {
        CommitTableOperation {
            create_table_version: Some(mut request),
            declare_table: None,
            delete_table_versions: None,
            deregister_table: None,
        } => Ok((parse_table_name(request.id.take().unwrap_or_default()), *request)),
        _ => {
            Err(error!(Unsupported, "each operation of a batch must be create_table_version alone"))
        }
    };
    let requests = request.operations.into_iter().map(convert_operation).collect::<Result<_>>()?;
    let (versions, _) = commit_versions(&call, requests).await?;
    let results = versions.into_iter().map(|version| {
        let response =
            CreateTableVersionResponse { version: Some(Box::new(version)), ..Default::default() };
        CommitTableResult { create_table_version: Some(Box::new(response)), ..Default::default() }
    });
    Ok(Json(BatchCommitTablesResponse::new(results.collect())))
}

fn parse_table_name(mut components: Vec<String>) -> TableName {
    let name = components.pop().unwrap_or_default();
    TableName { namespace: components, name }
}

/// Also returns the result of [`commit_staged_manifests`].
async fn commit_versions(
    call: &Call,
    requests: Vec<(TableName, CreateTableVersionRequest)>,
) -> Result<(Vec<TableVersion>, bool)> {
    let table_count = requests.len();
    ensure!(table_count > 0, InvalidInput, "the batch is empty");
    ensure!(
        table_count <= MAX_BATCH_TABLE_COUNT,
        LimitExceeded,
        "a batch of {table_count} tables exceeds the limit of {MAX_BATCH_TABLE_COUNT}"
    );
    ensure!(
        requests.iter().all(|(_, request)| request.metadata.iter().flatten().next().is_none()),
        Unsupported,
        "the metadata of a version is not supported"
    );
    let caller = call.principal.create_caller();
    caller.refresh_grants(&call.services.cluster.catalog).await?;
    // The name only has to match the table id in the manifest's path, so a stale one is harmless.
    if requests.iter().any(|(name, _)| call.find_table(name, Permission::Write).is_err()) {
        call.services.cluster.catalog.pass_read_barrier().await?;
    }
    let (mut manifests, mut versions) = (Vec::<StagedManifest>::new(), Vec::new());
    for (name, request) in requests {
        refuse_branch(request.branch.as_deref())?;
        let (key, version) = (request.manifest_path, parse_version(request.version)?);
        let table = call
            .find_table(&name, Permission::Write)
            .and_then(|info| Ok((ObjectPath::parse(info.id, &info.location, &key)?, info)));
        let (path, info) = match table {
            Err(refusal) if call.services.authorizer.has_write_grant(&call.principal) => {
                let committer = &call.services.committer;
                return Err(select_unmatched_error(committer, &key, version, refusal).await);
            }
            table => table?,
        };
        ensure!(
            path == ObjectPath::StagedManifest(version),
            InvalidInput,
            "manifest_path {key:?} is not a staged manifest of version {version}"
        );
        ensure!(
            manifests.iter().all(|manifest| manifest.table_id != info.id),
            InvalidInput,
            "the batch names table {name} twice"
        );
        let node_id = request
            .e_tag
            .as_deref()
            .and_then(parse_staging_node_id)
            .unwrap_or(call.services.cluster.info.id);
        manifests.push(StagedManifest { table_id: info.id, version, key, node_id });
        versions.push(describe_manifest(&info, version, None));
    }
    let needs_reload = commit_staged_manifests(&call.services.committer, manifests, caller).await?;
    Ok((versions, needs_reload))
}
