//! The simulator's configuration.

use std::net::SocketAddr;
use std::path::PathBuf;

use pennon_core::{Result, ensure};
use serde::{Deserialize, Serialize};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StoreSimConfig {
    /// Serves S3, in the path style, and the control routes.
    pub address: SocketAddr,
    /// Allows `pennon store-sim` to listen off loopback. It has no TLS.
    pub allow_plaintext: bool,
    pub data_dir: PathBuf,
    /// The `address` of each simulator that holds a share of the bucket, this one's included.
    /// Empty for a single simulator.
    pub members: Vec<SocketAddr>,
    /// The one bucket.
    pub bucket: String,
    pub access_key_id: String,
    /// Required. It also authorizes the control routes.
    pub secret_access_key: String,
    /// Ignores `If-Match` and `If-None-Match` on a PUT, as some S3 imitations do.
    pub ignores_put_conditions: bool,
    /// The behavior at start.
    pub behavior: Behavior,
}

impl Default for StoreSimConfig {
    fn default() -> Self {
        Self {
            address: ([127, 0, 0, 1], 9000).into(),
            allow_plaintext: false,
            data_dir: "store-sim".into(),
            members: Vec::new(),
            bucket: "pennon".into(),
            access_key_id: "pennon".into(),
            secret_access_key: String::new(),
            ignores_put_conditions: false,
            behavior: Behavior::default(),
        }
    }
}

/// The `[store]` section of a workload has these defaults.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Behavior {
    /// Every request waits a uniform time in this range.
    pub latency_ms: [f64; 2],
    /// Reads and writes a second. The excess gets 503.
    pub rate_limit: [f64; 2],
    /// The same for each prefix, which is the first two directories of a key. Each key of a bulk
    /// delete counts as a write. Amazon S3 gives a partition 5,500 and 3,500.
    pub prefix_rate_limit: Option<[f64; 2]>,
    /// How long the temporary credentials that are issued from now on are valid.
    pub credential_lifetime_s: u32,
    /// The share of the requests for temporary credentials that get 500.
    pub credential_error_rate: f64,
    /// The share of requests that get 500. Half of the failed writes take effect.
    pub error_rate: f64,
    /// The share of deletions that fail: with 500, or in a bulk delete inside a reply of 200.
    pub delete_error_rate: f64,
    /// The speed of one request or response body.
    pub body_bytes_per_s: f64,
}

impl Default for Behavior {
    fn default() -> Self {
        Self {
            latency_ms: [40.0, 90.0],
            rate_limit: [22_000.0, 14_000.0],
            error_rate: 0.001,
            body_bytes_per_s: 100e6,
            ..Self::IDEAL
        }
    }
}

impl Behavior {
    /// No latency, limit or error.
    pub const IDEAL: Self = Self {
        latency_ms: [0.0; 2],
        rate_limit: [1e12; 2],
        prefix_rate_limit: None,
        credential_lifetime_s: 3600,
        credential_error_rate: 0.0,
        error_rate: 0.0,
        delete_error_rate: 0.0,
        body_bytes_per_s: 1e15,
    };

    pub fn validate(&self) -> Result<()> {
        let Self { latency_ms, body_bytes_per_s, .. } = *self;
        ensure!(
            0.0 <= latency_ms[0] && latency_ms[0] <= latency_ms[1] && latency_ms[1] <= 3.6e6,
            InvalidInput,
            "latency_ms {latency_ms:?} must be an ascending range from 0 to 3600000"
        );
        let prefix_rates = self.prefix_rate_limit.unwrap_or_default();
        for (name, rates) in [("rate_limit", self.rate_limit), ("prefix_rate_limit", prefix_rates)]
        {
            ensure!(
                rates.iter().all(|rate| rate.is_finite() && *rate >= 0.0),
                InvalidInput,
                "{name} {rates:?} must be finite and not negative"
            );
        }
        for (name, rate) in [
            ("error_rate", self.error_rate),
            ("delete_error_rate", self.delete_error_rate),
            ("credential_error_rate", self.credential_error_rate),
        ] {
            ensure!((0.0..=1.0).contains(&rate), InvalidInput, "{name} {rate} must be from 0 to 1");
        }
        ensure!(
            body_bytes_per_s >= 1.0,
            InvalidInput,
            "body_bytes_per_s {body_bytes_per_s} must be at least 1"
        );
        Ok(())
    }
}
