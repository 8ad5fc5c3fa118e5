//! Finds the cache nodes from the URL of any of them.

use std::time::Duration;

use futures::future::select_ok;
use pennon_core::{Error, ErrorKind, Result, ensure, error};
use pennon_proto::service::ClusterStatus;
use pennon_transport::redact_url;
use reqwest::{StatusCode, redirect::Policy};
use url::Url;

use crate::ClientOptions;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// The first answer to `GET /v1/cluster` among `urls`.
pub async fn fetch_cluster_status(
    urls: &[impl AsRef<str>],
    options: &ClientOptions,
) -> Result<ClusterStatus> {
    SeedUrls::parse(urls)?.fetch_status(options).await
}

pub(crate) struct SeedUrls {
    urls: Vec<Url>,
    pub uses_tls: bool,
}

impl SeedUrls {
    pub fn parse(urls: &[impl AsRef<str>]) -> Result<Self> {
        let parse_url = |text: &str| {
            let url = Url::parse(&format!("{}/v1/cluster", text.trim_end_matches('/'))).ok();
            let is_valid = |url: &Url| {
                let has_parameters = url.query().or(url.fragment()).is_some();
                matches!(url.scheme(), "http" | "https") && !has_parameters
            };
            url.filter(is_valid).ok_or_else(|| {
                error!(
                    InvalidInput,
                    "url {:?} is not of the form http://host:port or https://host:port",
                    redact_url(text)
                )
            })
        };
        let urls: Vec<Url> =
            urls.iter().map(|url| parse_url(url.as_ref())).collect::<Result<_>>()?;
        let scheme =
            urls.first().ok_or_else(|| error!(InvalidInput, "the list of URLs is empty"))?.scheme();
        ensure!(
            urls.iter().all(|url| url.scheme() == scheme),
            InvalidInput,
            "the URLs mix http and https"
        );
        Ok(Self { uses_tls: scheme == "https", urls })
    }

    /// The status then lists only the cache nodes, and does not wait for a silent catalog node.
    pub fn exclude_catalog(mut self) -> Self {
        self.urls.iter_mut().for_each(|url| url.set_query(Some("include_catalog=false")));
        self
    }

    pub async fn fetch_status(&self, options: &ClientOptions) -> Result<ClusterStatus> {
        let client = build_http_client(options, self.uses_tls, REQUEST_TIMEOUT)?;
        let requests =
            self.urls.iter().map(|url| Box::pin(fetch_from_url(&client, url, &options.api_key)));
        Ok(select_ok(requests).await?.0)
    }
}

pub(crate) fn build_http_client(
    options: &ClientOptions,
    uses_tls: bool,
    timeout: Duration,
) -> Result<reqwest::Client> {
    // A redirect or a proxy would send the API key to an address that was not configured.
    let builder = reqwest::Client::builder().no_proxy().redirect(Policy::none());
    let builder = if uses_tls {
        builder
            .tls_backend_preconfigured((*options.build_tls_config().build_client_config()?).clone())
    } else {
        builder.tls_certs_only([])
    };
    builder.timeout(timeout).build().map_err(convert_http_error)
}

async fn fetch_from_url(
    client: &reqwest::Client,
    url: &Url,
    api_key: &str,
) -> Result<ClusterStatus> {
    let request = client.get(url.clone()).header("x-api-key", api_key);
    let response = request.send().await.map_err(convert_http_error)?;
    let kind = match response.status() {
        StatusCode::OK => return response.json().await.map_err(convert_http_error),
        StatusCode::UNAUTHORIZED => ErrorKind::Unauthenticated,
        StatusCode::FORBIDDEN => ErrorKind::PermissionDenied,
        _ => ErrorKind::Unavailable,
    };
    let status = response.status();
    let body: serde_json::Value = response.json().await.unwrap_or_default();
    let message = body["message"].as_str().unwrap_or("it is not a Pennon cache node");
    Err(Error::new(kind, format!("{} answered {status}: {message}", redact_url(url.as_str()))))
}

pub(crate) fn convert_http_error(mut error: reqwest::Error) -> Error {
    // reqwest has already moved the credentials to a header.
    if let Some(url) = error.url_mut() {
        url.set_query(None);
    }
    let kind = if error.is_builder() { ErrorKind::InvalidInput } else { ErrorKind::Unavailable };
    let causes = std::iter::successors(std::error::Error::source(&error), |cause| cause.source());
    let root_cause = causes.last().map(|cause| format!(": {cause}")).unwrap_or_default();
    Error::new(kind, format!("{error}{root_cause}"))
}
