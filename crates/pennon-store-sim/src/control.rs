//! The client of the control routes, which change the behavior and read the counters.

use pennon_core::{Result, error};
use serde::{Deserialize, Serialize};

use crate::Behavior;

/// No S3 bucket name starts with an underscore.
pub(crate) const BEHAVIOR_PATH: &str = "/_control/behavior";
pub(crate) const CREDENTIALS_PATH: &str = "/_control/credentials";
pub(crate) const COUNTERS_PATH: &str = "/_control/counters";

/// Counts since the simulator started, refused and failed requests included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// GET, HEAD and LIST requests.
    pub read_count: u64,
    /// All other requests.
    pub write_count: u64,
    /// Body bytes sent in answer to reads.
    pub read_bytes: u64,
    /// Body bytes received with writes.
    pub written_bytes: u64,
    /// Reads that got 503.
    pub throttled_read_count: u64,
    /// Writes that got 503.
    pub throttled_write_count: u64,
    /// Requests that got an injected 500.
    pub injected_error_count: u64,
    /// Objects that existed when a request deleted them.
    pub deleted_object_count: u64,
    /// The objects that exist now.
    pub object_count: u64,
    /// The size of those objects.
    pub stored_bytes: u64,
}

#[derive(Clone)]
pub struct ControlClient {
    client: reqwest::Client,
    endpoint: String,
    secret_access_key: String,
}

impl ControlClient {
    pub fn new(endpoint: &str, secret_access_key: &str) -> Self {
        let builder =
            reqwest::Client::builder().no_proxy().timeout(std::time::Duration::from_secs(10));
        Self {
            client: builder.build().expect("the TLS backend must initialize"),
            endpoint: endpoint.trim_end_matches('/').into(),
            secret_access_key: secret_access_key.into(),
        }
    }

    pub async fn get_behavior(&self) -> Result<Behavior> {
        self.send_request(self.client.get(format!("{}{BEHAVIOR_PATH}", self.endpoint))).await
    }

    pub async fn set_behavior(&self, behavior: Behavior) -> Result<()> {
        behavior.validate()?;
        let request = self.client.put(format!("{}{BEHAVIOR_PATH}", self.endpoint)).json(&behavior);
        self.send_request::<Behavior>(request).await.map(drop)
    }

    pub async fn get_counters(&self) -> Result<Counters> {
        self.send_request(self.client.get(format!("{}{COUNTERS_PATH}", self.endpoint))).await
    }

    async fn send_request<T: serde::de::DeserializeOwned>(
        &self,
        request: reqwest::RequestBuilder,
    ) -> Result<T> {
        let request = request.bearer_auth(&self.secret_access_key);
        let result = async { request.send().await?.error_for_status()?.json().await }.await;
        result.map_err(|cause| error!(Unavailable, "store simulator at {}: {cause}", self.endpoint))
    }
}
