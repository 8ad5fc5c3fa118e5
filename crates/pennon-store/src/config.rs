//! The configuration of the object store client.

use std::fmt;

use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::{ClientOptions, HeaderMap, RetryConfig};
use pennon_core::{Result, ensure, error};
use serde::{Deserialize, Serialize};

use crate::range_client::{POOL_IDLE_TIMEOUT, RangeConnector};

/// An S3 bucket. Nothing is read from `AWS_*` variables or from a metadata service unless
/// `use_environment_credentials` is set.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StoreConfig {
    /// The base URL, such as `https://s3.us-east-1.amazonaws.com`. Requests use the path style.
    pub endpoint: String,
    pub bucket: String,
    pub region: String,
    pub access_key_id: String,
    pub secret_access_key: String,
    /// Takes credentials from the `AWS_*` variables, or else from the instance metadata service.
    pub use_environment_credentials: bool,
    /// The most reads, and the most writes, that this process has in flight.
    pub max_concurrent_requests: usize,
    /// How long an operation is retried before it fails with `Unavailable`.
    pub retry_timeout_ms: u64,
    /// The PUTs a second that this process may spend on commits, duplicates included. It sends
    /// more only to keep up one PUT for `shared_files_per_put` commits.
    pub shared_puts_per_s: f64,
    /// The same for all cache nodes together. Each may spend an equal share.
    pub cluster_shared_puts_per_s: f64,
    /// This many waiting files are uploaded at once, whatever `shared_puts_per_s` allows.
    pub shared_files_per_put: usize,
    /// Sends each commit's file in two PUTs and uses the first that the store confirms. This
    /// lowers latency and masks errors, and doubles the bytes of small files in the store.
    pub duplicate_shared_files: bool,
}

impl Default for StoreConfig {
    fn default() -> Self {
        Self {
            endpoint: String::new(),
            bucket: "pennon".into(),
            region: "us-east-1".into(),
            access_key_id: String::new(),
            secret_access_key: String::new(),
            use_environment_credentials: false,
            max_concurrent_requests: 512,
            retry_timeout_ms: 10_000,
            shared_puts_per_s: 90.0,
            cluster_shared_puts_per_s: 600.0,
            shared_files_per_put: 7,
            duplicate_shared_files: true,
        }
    }
}

impl StoreConfig {
    /// Builds a client that sends each request once and sets no timeout: [`crate::Store`] does both.
    pub(crate) fn build_client(&self, default_headers: HeaderMap) -> Result<AmazonS3> {
        let endpoint = &self.endpoint;
        // Messages name the endpoint, so it must hold no secret.
        ensure!(
            url::Url::parse(endpoint).is_ok_and(|url| ["http", "https"].contains(&url.scheme()))
                && !endpoint.contains(['@', '?']),
            InvalidInput,
            "store.endpoint must be an http or https URL with no credentials and no query"
        );
        ensure!(
            self.max_concurrent_requests > 0
                && self.shared_files_per_put > 0
                && self.shared_puts_per_s >= 1.0
                && self.cluster_shared_puts_per_s >= 1.0,
            InvalidInput,
            "store.max_concurrent_requests, store.shared_files_per_put, store.shared_puts_per_s and store.cluster_shared_puts_per_s must be at least 1"
        );
        let builder = if self.use_environment_credentials {
            read_environment_credentials()
        } else {
            // Without keys, object_store would ask the instance metadata service.
            ensure!(
                !self.access_key_id.is_empty() && !self.secret_access_key.is_empty(),
                InvalidInput,
                "set store.access_key_id and store.secret_access_key, or store.use_environment_credentials"
            );
            AmazonS3Builder::new()
                .with_access_key_id(&self.access_key_id)
                .with_secret_access_key(&self.secret_access_key)
        };
        builder
            .with_client_options(self.build_client_options().with_default_headers(default_headers))
            .with_http_connector(RangeConnector)
            .with_endpoint(endpoint)
            .with_bucket_name(&self.bucket)
            .with_region(&self.region)
            .with_unsigned_payload(true)
            .with_checksum_algorithm(Checksum::CRC64NVME)
            .with_retry(RetryConfig { max_retries: 0, ..Default::default() })
            .build()
            .map_err(|cause| {
                // object_store quotes a value that it cannot parse.
                let cause = cause.to_string();
                let cause = cause.split(['"', '\'']).next().unwrap_or_default();
                error!(InvalidInput, "invalid store settings or AWS_* variables: {cause}")
            })
    }

    pub(crate) fn build_client_options(&self) -> ClientOptions {
        ClientOptions::new()
            .with_allow_http(self.endpoint.starts_with("http:"))
            .with_timeout_disabled()
            .with_pool_idle_timeout(POOL_IDLE_TIMEOUT)
    }
}

/// Reads the variables that authorize requests. Others would override `store.endpoint`, or change
/// the addressing and the conditions of requests.
fn read_environment_credentials() -> AmazonS3Builder {
    use AmazonS3ConfigKey::*;
    let variables = std::env::vars_os().filter_map(|(name, value)| {
        let name = name.to_str().filter(|name| name.starts_with("AWS_"))?;
        Some((name.to_ascii_lowercase().parse().ok()?, value.into_string().ok()?))
    });
    variables.fold(AmazonS3Builder::new(), |builder, (key, value)| match key {
        AccessKeyId
        | SecretAccessKey
        | Token
        | ImdsV1Fallback
        | MetadataEndpoint
        | ContainerCredentialsRelativeUri
        | ContainerCredentialsFullUri
        | ContainerAuthorizationTokenFile
        | WebIdentityTokenFile
        | RoleArn
        | RoleSessionName
        | StsEndpoint
        | RequestPayer
        | Encryption(_) => builder.with_config(key, value),
        _ => builder,
    })
}

impl fmt::Debug for StoreConfig {
    /// Omits the secret key.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = formatter.debug_struct("StoreConfig");
        fields
            .field("endpoint", &self.endpoint)
            .field("bucket", &self.bucket)
            .finish_non_exhaustive()
    }
}
