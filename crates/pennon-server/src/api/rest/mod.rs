//! The HTTP listener: the REST API under `/v1/`, the health routes and the S3 gateway.

mod arrow_reply;
mod call;
mod cluster;
mod edits;
mod error;

mod indexes;
mod json;
mod namespaces;
mod parameters;
mod repeats;
mod replacement;
mod rows;
mod search;
mod tables;
mod tags;
mod versions;
mod write_target;

use std::{sync::Arc, time::Instant};

use axum::{
    Extension, Router,
    body::{Body, HttpBody},
    extract::{OriginalUri, Request, State},
    http::{Method, StatusCode, Uri, header::CONTENT_TYPE},
    middleware,
    response::{IntoResponse, Response},
    routing::{MethodRouter, any, delete, get, post},
};

use pennon_core::{Result, error};
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;

use self::{
    call::Authenticated,
    error::ApiError,
    parameters::{KnownParameters, TableRoute},
};
use super::{Services, listener, s3};
use crate::runtime::{MemoryBudget, MemoryClass};

/// A smaller reply counts as a buffer of its connection.
const MIN_RESERVED_REPLY_BYTES: u64 = 64 << 10;

/// Routes of the Lance Namespace specification that need a query engine or branches, or that
/// would bypass retention.
const UNSUPPORTED_TABLE_ROUTES: &[&str] = &[
    "add_columns",
    "alter_columns",
    "analyze_plan",
    "backfill_column",
    "branches/{*rest}",
    "drop_columns",
    "explain_plan",
    "restore",
    "schema_metadata/update",
    "stats",
    "update",
    "update_field_metadata",
    "version/delete",
];

#[derive(Clone)]
struct Service {
    services: Arc<Services>,

    gateway: s3::GatewayService,
}

/// Serves until `shutdown`, and returns once the requests in flight have finished.
pub async fn serve(
    services: Arc<Services>,
    listener: TcpListener,
    shutdown: CancellationToken,
) -> Result<()> {
    let tls = services.config.tls.as_ref().map(|tls| tls.build_server_config()).transpose()?;

    let gateway = s3::GatewayService::new(services.clone());
    let memory = services.runtime.memory.clone();
    let router = build_router(services.clone())
        .layer(middleware::map_response_with_state(memory.clone(), reserve_reply_memory))
        .with_state(Service { services, gateway });
    listener::accept_connections(listener, tls.map(Into::into), router, memory, shutdown).await;
    Ok(())
}

const IDEMPOTENCY: &[&str] = &["transaction_id"];
const PAGING: &[&str] = &["limit", "page_token"];
const CREATION: &[&str] = &["mode", "primary_key", "retention_s", "properties", "storage_options"];
const ROW_WRITE: &[&str] = &["transaction_id", "base_version", "writer_id", "branch"];
/// `timeout` and `use_index` are hints, which do not change the result.
const MERGE: &[&str] = &[
    "on",
    "when_matched_update_all",
    "when_matched_update_all_filt",
    "when_not_matched_insert_all",
    "when_not_matched_by_source_delete",
    "when_not_matched_by_source_delete_filt",
    "timeout",
    "use_index",
];

/// A route refuses every other query parameter.
fn accept_parameters(
    route: MethodRouter<Service>,
    groups: &[&[&'static str]],
) -> MethodRouter<Service> {
    route.route_layer(Extension(KnownParameters(groups.concat().into())))
}

fn build_router(services: Arc<Services>) -> Router<Service> {
    let manifest_layer = middleware::map_response(repeats::qualify_unidentified_response);
    let namespace_routes = Router::new()
        .route("/create", accept_parameters(post(namespaces::create_namespace), &[IDEMPOTENCY]))
        .route("/describe", post(namespaces::describe_namespace))
        .route("/drop", accept_parameters(post(namespaces::drop_namespace), &[IDEMPOTENCY]))
        .route("/exists", post(namespaces::describe_namespace))
        .route("/list", accept_parameters(get(namespaces::list_namespaces), &[PAGING]))
        .route(
            "/table/list",
            accept_parameters(get(namespaces::list_tables), &[PAGING, &["include_declared"]]),
        );
    let mut table_routes = Router::new()
        .route(
            "/declare",
            accept_parameters(post(tables::declare_table), &[IDEMPOTENCY, &["retention_s"]]),
        )
        .route(
            "/describe",
            accept_parameters(
                post(tables::describe_table),
                &[&["with_table_uri", "load_detailed_metadata", "check_declared"]],
            ),
        )
        .route("/exists", post(tables::check_table_exists))
        .route("/drop", accept_parameters(post(tables::drop_table), &[IDEMPOTENCY]))
        .route("/rename", accept_parameters(post(tables::rename_table), &[IDEMPOTENCY]))
        .route("/register", accept_parameters(post(tables::register_table), &[&["primary_key"]]))
        .route("/deregister", post(tables::deregister_table))
        .route("/count_rows", post(tables::count_rows))
        .route("/prefetch", accept_parameters(post(tables::prefetch_table), &[&["wait_ms"]]))
        .route("/create", accept_parameters(post(rows::create_table), &[IDEMPOTENCY, CREATION]))
        .route("/insert", accept_parameters(post(rows::insert_rows), &[ROW_WRITE, &["mode"]]))
        .route("/merge_insert", accept_parameters(post(rows::merge_rows), &[ROW_WRITE, MERGE]))
        .route("/delete", accept_parameters(post(edits::delete_matching_rows), &[ROW_WRITE]))
        .route("/purge", accept_parameters(post(edits::purge_table), &[]))
        .route("/set_ttl", accept_parameters(post(edits::set_ttl), &[IDEMPOTENCY]))
        .route(
            "/add_null_columns",
            accept_parameters(post(edits::add_null_columns), &[IDEMPOTENCY]),
        )
        .route("/increment", accept_parameters(post(rows::increment_rows), &[ROW_WRITE]))
        .route("/delete_rows", accept_parameters(post(rows::delete_rows), &[ROW_WRITE]))
        .route(
            "/commit_transaction",
            accept_parameters(post(rows::commit_transaction), &[IDEMPOTENCY]),
        )
        .route("/take", post(rows::take_rows))
        .route("/query", post(search::query_table))
        // LanceDB's `db://` client ends its paths with a slash.
        .route("/count_rows/", post(tables::count_rows))
        .route("/delete/", accept_parameters(post(edits::delete_matching_rows), &[ROW_WRITE]))
        .route("/describe/", post(tables::describe_table_for_lancedb))
        .route("/query/", post(search::query_table))
        .route(
            "/version/create",
            post(versions::create_version).route_layer(manifest_layer.clone()),
        )
        .route("/version/describe", post(versions::describe_version))
        .route(
            "/version/list",
            accept_parameters(post(versions::list_versions), &[PAGING, &["descending", "branch"]]),
        )
        .route("/create_index", accept_parameters(post(indexes::create_index), &[IDEMPOTENCY]))
        .route(
            "/create_scalar_index",
            accept_parameters(post(indexes::create_index), &[IDEMPOTENCY]),
        )
        .route("/index/list", accept_parameters(post(indexes::list_indexes), &[PAGING]))
        .route("/index/{index_name}/stats", post(indexes::describe_index_stats))
        .route(
            "/index/{index_name}/drop",
            accept_parameters(post(indexes::drop_index), &[IDEMPOTENCY, &["branch"]]),
        )
        .route("/tags/create", accept_parameters(post(tags::create_tag), &[IDEMPOTENCY]))
        .route("/tags/update", accept_parameters(post(tags::update_tag), &[IDEMPOTENCY]))
        .route("/tags/delete", accept_parameters(post(tags::delete_tag), &[IDEMPOTENCY]))
        .route("/tags/version", post(tags::get_tag_version))
        .route(
            "/tags/list",
            accept_parameters(post(tags::list_tags).get(tags::list_tags), &[PAGING]),
        )
        .route("/lease/acquire", accept_parameters(post(tags::acquire_lease), &[IDEMPOTENCY]))
        .route("/lease/renew", accept_parameters(post(tags::renew_lease), &[IDEMPOTENCY]))
        .route("/lease/release", accept_parameters(post(tags::release_lease), &[IDEMPOTENCY]));
    for route in UNSUPPORTED_TABLE_ROUTES {
        table_routes = table_routes.route(&format!("/{route}"), any(refuse_unsupported_route));
    }
    let table_routes =
        table_routes.route_layer(middleware::from_fn(replacement::report_replaced_table));
    Router::new()
        .route("/health", get("ok\n"))
        .route("/ready", get(check_ready))
        .route(
            "/v1/cluster",
            accept_parameters(get(cluster::get_cluster_status), &[&[cluster::INCLUDE_CATALOG]]),
        )
        .route("/v1/transaction-id", post(cluster::create_transaction_id))
        .route("/v1/api-keys", get(cluster::list_api_keys).post(cluster::create_api_key))
        .route(
            "/v1/api-keys/{id}",
            accept_parameters(delete(cluster::revoke_api_key), &[IDEMPOTENCY]),
        )
        .route(
            "/v1/table",
            accept_parameters(get(namespaces::list_all_tables), &[PAGING, &["include_declared"]]),
        )
        .route(
            "/v1/table/batch-commit",
            post(versions::commit_tables).route_layer(manifest_layer.clone()),
        )
        .route(
            "/v1/table/version/batch-create",
            post(versions::create_versions).route_layer(manifest_layer),
        )
        .nest("/v1/namespace/{id}", namespace_routes)
        .nest("/v1/table/{id}", table_routes.route_layer(Extension(TableRoute)))
        .route_layer(middleware::map_response_with_state(
            services,
            repeats::qualify_possible_repeat,
        ))
        .route("/v1/transaction/{*rest}", any(refuse_unsupported_route))
        .route("/v1/materialized_view/{*rest}", any(refuse_unsupported_route))
        .route(&format!("/{}", s3::BUCKET), any(call_gateway))
        .route(&format!("/{}/", s3::BUCKET), any(call_gateway))
        .route(&format!("/{}/{{*key}}", s3::BUCKET), any(call_gateway))
        .method_not_allowed_fallback(refuse_unknown_route)
        .fallback(refuse_unknown_route)
        .layer(middleware::map_response(adapt_status_for_lancedb))
        .layer(middleware::from_fn(log_request))
}

/// LanceDB's `db://` client reports every 404 as a missing table, without the message. Only its
/// `checkout` takes that of `describe` for a missing version.
async fn adapt_status_for_lancedb(uri: Uri, mut response: Response) -> Response {
    use pennon_core::{Error, ErrorKind::*};
    if let Some(Error { kind: kind @ (ColumnNotFound | VersionNotFound | NotFound), .. }) =
        response.extensions().get()
        && uri.path().starts_with("/v1/table/")
        && uri.path().ends_with('/')
        && !(*kind == VersionNotFound && uri.path().ends_with("/describe/"))
    {
        *response.status_mut() = StatusCode::BAD_REQUEST;
    }
    response
}

/// The query string is left out, since it can hold a signature.
async fn log_request(request: Request, next: middleware::Next) -> Response {
    let (method, uri, started_at) =
        (request.method().clone(), request.uri().clone(), Instant::now());
    let response = next.run(request).await;
    let (status, duration) = (response.status().as_u16(), started_at.elapsed());
    tracing::debug!(%method, path = uri.path(), status, ?duration, "answered a request");
    response
}

async fn check_ready(State(service): State<Service>) -> (StatusCode, &'static str) {
    match service.services.readiness.is_ready() {
        true => (StatusCode::OK, "ok\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "not ready\n"),
    }
}

async fn call_gateway(State(service): State<Service>, request: Request) -> Response {
    service.gateway.answer_request(request).await.map_err(ApiError::from).into_response()
}

/// A large listing holds memory until the client has read it. Rows and files reserve their own.
async fn reserve_reply_memory(
    State(memory): State<Arc<MemoryBudget>>,
    response: Response,
) -> Response {
    let is_text = |value: &[u8]| value.ends_with(b"/json") || value.ends_with(b"/xml");
    let size_bytes = response.body().size_hint().exact().unwrap_or(0);
    if size_bytes < MIN_RESERVED_REPLY_BYTES
        || !response.headers().get(CONTENT_TYPE).is_some_and(|value| is_text(value.as_bytes()))
    {
        return response;
    }
    let (parts, body) = response.into_parts();
    let data = axum::body::to_bytes(body, usize::MAX).await.unwrap_or_default();
    // The request has taken effect, so a refusal must not replace its reply.
    let data = match memory.reserve(MemoryClass::Reply, data.len()).await {
        Ok(reservation) => reservation.attach(data),
        Err(_) => data,
    };
    Response::from_parts(parts, Body::from(data))
}

async fn refuse_unsupported_route(uri: OriginalUri, _: Authenticated) -> ApiError {
    error!(
        Unsupported,
        "{} is not supported: Pennon has no query engine and no branches, and removes versions by retention; open the table with a Lance client for queries and schema changes",
        uri.path()
    )
    .into()
}

async fn refuse_unknown_route(method: Method, OriginalUri(uri): OriginalUri) -> ApiError {
    error!(NotFound, "there is no route {method} {}", uri.path()).into()
}
