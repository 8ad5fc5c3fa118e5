//! Serves `/metrics`, `/health` and `/ready` on a node's `metrics_address`.

use std::{
    net::SocketAddr,
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::{Result, anyhow, ensure};
use axum::{
    Router,
    extract::State,
    http::{HeaderMap, StatusCode, header::AUTHORIZATION},
    routing::get,
};
use futures::{
    FutureExt,
    future::{self, BoxFuture},
};
use hyper_util::{rt::TokioIo, service::TowerToHyperService};
use nix::sys::{
    resource::{UsageWho, getrusage},
    time::TimeValLike,
};
use pennon_core::{Error, error};
use pennon_transport::{BoxStream, TlsConfig, bind_listener, check_listener_encryption};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::Semaphore,
    time::timeout,
};
use tokio_rustls::TlsAcceptor;

use super::{ProcessConfig, Role, recorder::NodeRecorder};

const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_CONNECTION_COUNT: usize = 64;

#[derive(Clone)]
struct Monitor {
    recorder: Arc<NodeRecorder>,
    /// Hashes compare in constant time.
    authorization_hash: Option<blake3::Hash>,
}

/// The result ends only if a task of the listener fails.
pub(super) fn start_listener(
    process: &ProcessConfig,
    role: &impl Role,
) -> Result<BoxFuture<'static, Error>> {
    let Some(address) = process.metrics_address else { return Ok(future::pending().boxed()) };
    let (token, tls) = (process.metrics_token.as_ref().filter(|it| !it.is_empty()), role.get_tls());
    check_address(address, token.is_some(), role)?;
    let tls = tls.map(TlsConfig::build_server_config).transpose()?.map(TlsAcceptor::from);
    let recorder = Arc::new(NodeRecorder::new());
    metrics::set_global_recorder(recorder.clone()).map_err(|cause| anyhow!("{cause}"))?;
    let release = pennon_proto::catalog::Release::get_current();
    metrics::gauge!("pennon_max_cluster_version", "release" => release.name)
        .set(release.max_cluster_version);
    metrics::gauge!("process_start_time_seconds").set(SystemTime::UNIX_EPOCH.elapsed()?);
    let authorization_hash = token.map(|token| blake3::hash(format!("Bearer {token}").as_bytes()));
    let router = Router::new()
        .route("/metrics", get(render_metrics))
        .route("/health", get("ok\n"))
        .route("/ready", get(report_readiness))
        .with_state(Monitor { recorder, authorization_hash });
    let listener = bind_listener(address)?;
    let task = tokio::spawn(accept_connections(listener, tls, router));
    Ok(task.map(|result| error!(Internal, "the metrics listener has stopped: {result:?}")).boxed())
}

fn check_address(address: SocketAddr, has_token: bool, role: &impl Role) -> Result<()> {
    ensure!(
        address.ip().is_loopback() || has_token,
        "metrics_token must be set, because metrics_address {address} is not a loopback address"
    );
    Ok(check_listener_encryption(
        "metrics_address",
        address,
        role.get_tls(),
        role.allows_plaintext(),
    )?)
}

async fn accept_connections(mut listener: TcpListener, tls: Option<TlsAcceptor>, router: Router) {
    let permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
    while let Ok(permit) = permits.clone().acquire_owned().await {
        let (stream, _) = axum::serve::Listener::accept(&mut listener).await;
        let serve =
            timeout(CONNECTION_TIMEOUT, serve_connection(stream, tls.clone(), router.clone()));
        tokio::spawn(async move { (serve.await, permit) });
    }
}

async fn serve_connection(
    stream: TcpStream,
    tls: Option<TlsAcceptor>,
    router: Router,
) -> Result<()> {
    let stream: BoxStream = match tls {
        Some(tls) => Box::new(tls.accept(stream).await?),
        None => Box::new(stream),
    };
    let mut builder = hyper::server::conn::http1::Builder::new();
    Ok(builder
        .keep_alive(false)
        .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router))
        .await?)
}

async fn render_metrics(
    State(monitor): State<Monitor>,
    headers: HeaderMap,
) -> Result<String, StatusCode> {
    let header_hash = headers.get(AUTHORIZATION).map(|header| blake3::hash(header.as_bytes()));
    if monitor.authorization_hash.is_some() && header_hash != monitor.authorization_hash {
        return Err(StatusCode::UNAUTHORIZED);
    }
    if let Ok(usage) = getrusage(UsageWho::RUSAGE_SELF) {
        let cpu_time_us = (usage.user_time() + usage.system_time()).num_microseconds();
        metrics::gauge!("process_cpu_seconds_total").set(cpu_time_us as f64 / 1e6);
    }
    if let Some(size) = pennon_server::read_resident_bytes() {
        metrics::gauge!("process_resident_memory_bytes").set(size as f64);
    }
    Ok(monitor.recorder.render_metrics())
}

async fn report_readiness(State(monitor): State<Monitor>) -> (StatusCode, &'static str) {
    if monitor.recorder.render_scalars().lines().any(|line| line == "pennon_ready 1") {
        (StatusCode::OK, "ready\n")
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, "not ready\n")
    }
}

#[cfg(test)]
mod tests {
    use pennon_catalog::CatalogConfig;

    use super::*;

    #[test]
    fn metrics_listener_off_loopback_needs_tls_or_the_opt_out() {
        let (address, config) = (([0, 0, 0, 0], 1).into(), CatalogConfig::default());
        let error = check_address(address, true, &config).unwrap_err();
        assert!(error.to_string().contains("allow_plaintext"), "{error}");
        check_address(address, true, &CatalogConfig { allow_plaintext: true, ..config }).unwrap();
    }
}
