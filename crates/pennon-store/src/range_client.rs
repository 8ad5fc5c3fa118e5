//! Sends ranged GETs on connections with small buffers.
//!
//! A connection of object_store's client keeps a read buffer as large as its recent replies, up to
//! 800 KB, and a node has hundreds. That client has no setting for it, so this one uses hyper directly.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use http::{HeaderValue, Method, header};
use http_body_util::BodyExt;
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::{Client, connect};
use hyper_util::client::proxy::matcher::Matcher;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody,
    HttpResponse, HttpResponseBody, HttpService, ReqwestConnector,
};
use parking_lot::Mutex;
use pennon_transport::TlsConfig;
use tokio::runtime;

pub(crate) const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(15);
/// Allows one lost SYN, and leaves an attempt the time to fail with a cause.
pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_millis(2500);
const READ_BUFFER_BYTES: usize = 32 << 10;
/// For each runtime. A connection takes about 60 KB.
const MAX_IDLE_CONNECTION_COUNT: usize = 128;

type Connector = HttpsConnector<connect::HttpConnector>;

#[derive(Debug)]
pub(crate) struct RangeConnector;

impl HttpConnector for RangeConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let tls_config = (TlsConfig::default().build_client_config())
            .map_err(|error| object_store::Error::Generic { store: "S3", source: error.into() })?;
        let mut tcp_connector = connect::HttpConnector::new();
        tcp_connector.set_nodelay(true);
        tcp_connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
        tcp_connector.enforce_http(false);
        let connector = HttpsConnectorBuilder::new()
            .with_tls_config((*tls_config).clone())
            .https_or_http()
            .enable_http1()
            .wrap_connector(tcp_connector);
        let default_client = ReqwestConnector::default().connect(options)?;
        Ok(HttpClient::new(RangeService {
            connector,
            range_clients: Mutex::default(),
            default_client,
            proxies: Matcher::from_system(),
        }))
    }
}

#[derive(Debug)]
struct RangeService {
    connector: Connector,
    /// The runtime that opens a connection drives it. A request of another would wake both for each read.
    range_clients: Mutex<HashMap<runtime::Id, Arc<Client<Connector, HttpRequestBody>>>>,
    /// For all other requests, and for those that the environment sends through a proxy.
    default_client: HttpClient,
    proxies: Matcher,
}

impl RangeService {
    fn get_range_client(&self) -> Arc<Client<Connector, HttpRequestBody>> {
        let build_client = || {
            let mut builder = Client::builder(TokioExecutor::new());
            builder
                .pool_timer(TokioTimer::new())
                .pool_idle_timeout(POOL_IDLE_TIMEOUT)
                .pool_max_idle_per_host(MAX_IDLE_CONNECTION_COUNT)
                .http1_max_buf_size(READ_BUFFER_BYTES);
            Arc::new(builder.build(self.connector.clone()))
        };
        let runtime_id = runtime::Handle::current().id();
        self.range_clients.lock().entry(runtime_id).or_insert_with(build_client).clone()
    }
}

#[async_trait]
impl HttpService for RangeService {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if request.method() != Method::GET
            || !request.headers().contains_key(header::RANGE)
            || self.proxies.intercept(request.uri()).is_some()
        {
            return self.default_client.execute(request).await;
        }
        request
            .headers_mut()
            .insert(header::USER_AGENT, HeaderValue::from_static("object_store/pennon"));
        let reply = self.get_range_client().request(request.clone()).await;
        let reply = reply.map_err(|cause| HttpError::new(HttpErrorKind::Request, cause))?;
        // hyper follows no redirect.
        if reply.status().is_redirection() && reply.headers().contains_key(header::LOCATION) {
            return self.default_client.execute(request).await;
        }
        let convert_error = |cause| HttpError::new(HttpErrorKind::Interrupted, cause);
        Ok(reply.map(|body| HttpResponseBody::new(body.map_err(convert_error))))
    }
}
