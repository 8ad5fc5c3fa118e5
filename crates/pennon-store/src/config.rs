//! The configuration of the object store client.

use std::fmt;

use serde::{Deserialize, Serialize};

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
    /// The PUTs a second that this process aims to spend on commits, duplicates included. A higher
    /// rate lowers commit latency and raises the store's bill.
    pub shared_puts_per_s: f64,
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
            shared_puts_per_s: 200.0,
        }
    }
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
