//! The configuration of the object store client.

use std::fmt;
use std::sync::Arc;

use object_store::aws::{
    AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, AwsCredentialProvider, Checksum,
};
use object_store::path::Path;
use object_store::{ClientOptions, HeaderMap, RetryConfig};
use pennon_core::{Result, ensure, error};
use serde::{Deserialize, Serialize};

use crate::credentials::RefreshingCredentials;
use crate::range_client::{CONNECT_TIMEOUT, POOL_IDLE_TIMEOUT, RangeConnector};

/// An S3 bucket. Nothing is read from `AWS_*` variables or from a metadata service unless
/// `use_environment_credentials` is set.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StoreConfig {
    /// The base URL, such as `https://s3.us-east-1.amazonaws.com`.
    pub endpoint: String,
    pub bucket: String,
    /// Puts the bucket before the endpoint's host name, and not into the path.
    pub use_virtual_hosted_style: bool,
    /// The directory of the bucket that holds all of the cluster's objects. Empty for its root.
    pub key_prefix: String,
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
            use_virtual_hosted_style: false,
            key_prefix: String::new(),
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
    /// The `s3://` URI that precedes every key, with its last slash.
    pub fn format_root_uri(&self) -> String {
        format!("s3://{}/{}", self.bucket, self.format_key_prefix())
    }

    /// Empty, or with one slash at its end.
    pub(crate) fn format_key_prefix(&self) -> String {
        match self.key_prefix.trim_matches('/') {
            "" => String::new(),
            prefix => format!("{prefix}/"),
        }
    }

    pub(crate) fn parse_key_prefix(&self) -> Result<Path> {
        Path::parse(self.format_key_prefix())
            .map_err(|cause| error!(InvalidInput, "store.key_prefix is invalid: {cause}"))
    }

    pub(crate) fn format_bucket_url(&self) -> String {
        let endpoint = self.endpoint.trim_end_matches('/');
        match self.use_virtual_hosted_style {
            true => endpoint.replacen("://", &format!("://{}.", self.bucket), 1),
            false => format!("{endpoint}/{}", self.bucket),
        }
    }

    /// Checks the settings, and builds the source of credentials that all clients share.
    pub(crate) fn build_credentials(&self) -> Result<AwsCredentialProvider> {
        let endpoint = &self.endpoint;
        // Messages name the endpoint, so it must hold no secret.
        ensure!(
            url::Url::parse(endpoint).is_ok_and(|url| ["http", "https"].contains(&url.scheme()))
                && !endpoint.contains(['@', '?']),
            InvalidInput,
            "store.endpoint must be an http or https URL with no credentials and no query"
        );
        ensure!(
            !self.use_virtual_hosted_style
                || url::Url::parse(&self.format_bucket_url()).is_ok_and(|it| it.domain().is_some()),
            InvalidInput,
            "store.use_virtual_hosted_style needs a host name in store.endpoint, and a store.bucket that can precede it"
        );
        ensure!(
            self.max_concurrent_requests > 0
                && self.shared_files_per_put > 0
                && self.shared_puts_per_s >= 1.0
                && self.cluster_shared_puts_per_s >= 1.0,
            InvalidInput,
            "store.max_concurrent_requests, store.shared_files_per_put, store.shared_puts_per_s and store.cluster_shared_puts_per_s must be at least 1"
        );
        // Without keys, object_store would ask the instance metadata service.
        ensure!(
            self.use_environment_credentials
                || !self.access_key_id.is_empty() && !self.secret_access_key.is_empty(),
            InvalidInput,
            "set store.access_key_id and store.secret_access_key, or store.use_environment_credentials"
        );
        let client = self.finish_client(self.start_client(), HeaderMap::new())?;
        Ok(match self.use_environment_credentials {
            true => Arc::new(RefreshingCredentials::new(client.credentials().clone())),
            false => client.credentials().clone(),
        })
    }

    /// Builds a client that sends each request once and sets no timeout: [`crate::Store`] does both.
    pub(crate) fn build_client(
        &self,
        credentials: &AwsCredentialProvider,
        default_headers: HeaderMap,
    ) -> Result<AmazonS3> {
        self.finish_client(
            self.start_client().with_credentials(credentials.clone()),
            default_headers,
        )
    }

    fn start_client(&self) -> AmazonS3Builder {
        match self.use_environment_credentials {
            true => read_environment_credentials(),
            false => AmazonS3Builder::new()
                .with_access_key_id(&self.access_key_id)
                .with_secret_access_key(&self.secret_access_key),
        }
    }

    fn finish_client(
        &self,
        builder: AmazonS3Builder,
        default_headers: HeaderMap,
    ) -> Result<AmazonS3> {
        builder
            .with_client_options(self.build_client_options().with_default_headers(default_headers))
            .with_http_connector(RangeConnector)
            // With this option, object_store takes the endpoint for the bucket's URL, in either style.
            .with_virtual_hosted_style_request(true)
            .with_endpoint(self.format_bucket_url())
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
            .with_connect_timeout(CONNECT_TIMEOUT)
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

#[cfg(test)]
mod tests {
    use object_store::signer::Signer;

    use super::*;

    #[tokio::test]
    async fn virtual_hosted_style_puts_the_bucket_into_the_host_name() {
        let config = StoreConfig {
            endpoint: "https://s3.example:9000/".into(),
            use_virtual_hosted_style: true,
            access_key_id: "key".into(),
            secret_access_key: "secret".into(),
            ..Default::default()
        };
        let client = config.build_client(&config.build_credentials().unwrap(), HeaderMap::new());
        let (path, lifetime) = ("a/b".into(), std::time::Duration::from_secs(1));
        let url = client.unwrap().signed_url(http::Method::GET, &path, lifetime).await.unwrap();
        assert!(url.as_str().starts_with("https://pennon.s3.example:9000/a/b?"), "{url}");
        let config = StoreConfig { endpoint: "http://127.0.0.1:1".into(), ..config };
        assert!(config.build_credentials().unwrap_err().message.contains("host name"));
    }
}
