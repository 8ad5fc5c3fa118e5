//! Temporary credentials, in the format of a container's credential endpoint.
//!
//! An access key id holds its expiry, and its secret is derived from it, so every member accepts it.

use std::time::Duration;

use chrono::Utc;
use s3s::auth::{S3Auth, SecretKey};
use s3s::{S3Result, s3_error};

use crate::StoreSimConfig;

const TEMPORARY_KEY_PREFIX: &str = "TEMPORARY";

pub(crate) struct Credentials {
    access_key_id: String,
    secret_access_key: String,
}

impl Credentials {
    pub fn new(config: &StoreSimConfig) -> Self {
        let StoreSimConfig { access_key_id, secret_access_key, .. } = config.clone();
        Self { access_key_id, secret_access_key }
    }

    /// Returns JSON.
    pub fn issue_temporary(&self, lifetime: Duration) -> String {
        let expires_at = Utc::now() + lifetime;
        let access_key_id = format!("{TEMPORARY_KEY_PREFIX}{}", expires_at.timestamp_millis());
        let credentials = serde_json::json!({
            "SecretAccessKey": self.derive_secret(&access_key_id),
            "AccessKeyId": access_key_id,
            "Token": "session",
            "Expiration": expires_at.to_rfc3339(),
        });
        credentials.to_string()
    }

    fn derive_secret(&self, access_key_id: &str) -> String {
        let key = blake3::derive_key("pennon store-sim 1", self.secret_access_key.as_bytes());
        blake3::keyed_hash(&key, access_key_id.as_bytes()).to_string()
    }
}

#[async_trait::async_trait]
impl S3Auth for Credentials {
    async fn get_secret_key(&self, access_key_id: &str) -> S3Result<SecretKey> {
        if access_key_id == self.access_key_id {
            return Ok(self.secret_access_key.as_str().into());
        }
        match access_key_id.strip_prefix(TEMPORARY_KEY_PREFIX).and_then(|it| it.parse().ok()) {
            None => Err(s3_error!(InvalidAccessKeyId)),
            Some(expires_at_ms) if Utc::now().timestamp_millis() >= expires_at_ms => {
                Err(s3_error!(ExpiredToken))
            }
            Some(_) => Ok(self.derive_secret(access_key_id).into()),
        }
    }
}
