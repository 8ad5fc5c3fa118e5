//! Credentials for the S3 gateway. No node stores them.
//!
//! The access key id states the claims in clear. The secret key is a MAC of the claims and of the
//! API key's hash under the cluster secret, so changing a claim invalidates every signature. The id
//! ends in a short hash of the secret key, which tells a node which of two rotating secrets made it.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use pennon_core::{
    ApiKeyHashPrefix, ClusterMetadata, Permission, Result, TableId, ensure, error,
    get_api_key_hash_prefix,
};
use serde::{Deserialize, Serialize};

use super::{Principal, hash_api_key};
use crate::CacheConfig;

/// The magic and the format version.
const ACCESS_KEY_PREFIX: &str = "PENNON1";
const HINT_SEPARATOR: char = '.';

fn compute_hint(secret_key: &str) -> String {
    hex::encode(&blake3::hash(secret_key.as_bytes()).as_bytes()[..4])
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayCredentials {
    pub table_id: TableId,
    pub permission: Permission,
    /// Unix time.
    pub expires_at_ms: u64,
    /// Random. It identifies the dataset handle of a request that lacks the issued `user_agent`.
    pub handle_id: u64,
    /// The start of the API key's hash. `None` for the root key, whose hash could be guessed.
    key_hash_prefix: Option<ApiKeyHashPrefix>,
}

impl GatewayCredentials {
    pub fn new(
        principal: &Principal,
        table_id: TableId,
        permission: Permission,
        expires_at_ms: u64,
    ) -> Self {
        let key_hash_prefix =
            (!principal.is_root).then(|| get_api_key_hash_prefix(&principal.key_hash));
        Self { table_id, permission, expires_at_ms, handle_id: rand::random(), key_hash_prefix }
    }

    fn encode_claims(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("fixed-size claims must encode")
    }

    pub fn format_access_key_id(&self, secret_key: &str) -> String {
        let claims = BASE64_URL_SAFE_NO_PAD.encode(self.encode_claims());
        format!("{ACCESS_KEY_PREFIX}{claims}{HINT_SEPARATOR}{}", compute_hint(secret_key))
    }

    /// The secret key that was issued with `access_key_id`, which holds these claims of `principal`.
    /// If no current secret has made it, this is a key that fails the signature.
    pub fn find_secret_key(
        &self,
        access_key_id: &str,
        principal: &Principal,
        config: &CacheConfig,
    ) -> String {
        let create_root = |key: &String| Principal { key_hash: hash_api_key(key), is_root: true };
        let principals = match principal.is_root {
            true => config.list_root_api_keys().iter().map(create_root).collect(),
            false => vec![*principal],
        };
        let secrets = config.list_cluster_secrets();
        let mut secret_keys = principals.iter().flat_map(|principal| {
            secrets.iter().map(move |secret| self.derive_secret_key(principal, secret))
        });
        let secret_key = secret_keys.find(|key| access_key_id.ends_with(&compute_hint(key)));
        secret_key.unwrap_or_else(|| self.derive_secret_key(principal, &config.cluster_secret))
    }

    /// The claims are unverified until a signature matches [`Self::derive_secret_key`].
    pub fn parse_access_key_id(access_key_id: &str) -> Result<Self> {
        let parse = || {
            let encoded_claims =
                access_key_id.strip_prefix(ACCESS_KEY_PREFIX)?.split(HINT_SEPARATOR).next()?;
            postcard::from_bytes(&BASE64_URL_SAFE_NO_PAD.decode(encoded_claims).ok()?).ok()
        };
        parse().ok_or_else(|| {
            error!(Unauthenticated, "the access key id does not come from a table's describe route")
        })
    }

    /// The API key that the credentials were issued to, unless either is no longer valid.
    pub fn find_principal(
        &self,
        metadata: &ClusterMetadata,
        root_api_key: &str,
        now_ms: u64,
    ) -> Result<Principal> {
        ensure!(
            now_ms < self.expires_at_ms,
            Unauthenticated,
            "the gateway credentials have expired; describe the table again"
        );
        let Some(prefix) = self.key_hash_prefix else {
            return Ok(Principal { key_hash: hash_api_key(root_api_key), is_root: true });
        };
        let key_hash = metadata.find_api_key_hash(&prefix).ok_or_else(|| {
            error!(Unauthenticated, "the API key of the gateway credentials is revoked")
        })?;
        Ok(Principal { key_hash, is_root: false })
    }

    pub fn derive_secret_key(&self, principal: &Principal, cluster_secret: &str) -> String {
        let mut hasher = blake3::Hasher::new_derive_key("pennon gateway secret key 1");
        hasher.update(&principal.key_hash).update(&self.encode_claims());
        hasher.update(cluster_secret.as_bytes()).finalize().to_string()
    }
}

#[cfg(test)]
mod tests {
    use pennon_core::{ApiKeyInfo, Grant};

    use super::*;

    fn create_key(metadata: &mut ClusterMetadata, name: &str) -> Principal {
        let grant = Grant { namespace: vec![name.into()], permission: Permission::Write };
        metadata.api_keys.insert(hash_api_key(name), ApiKeyInfo { name: name.into(), grant });
        Principal { key_hash: hash_api_key(name), is_root: false }
    }

    #[test]
    fn credentials_stop_working_at_expiry_and_at_revocation() {
        let mut metadata = ClusterMetadata::default();
        let principals: Vec<_> = ["a", "b", "c"].map(|name| create_key(&mut metadata, name)).into();
        for principal in principals {
            let issued = GatewayCredentials::new(&principal, TableId(7), Permission::Read, 1000);
            let parsed =
                GatewayCredentials::parse_access_key_id(&issued.format_access_key_id("secret"))
                    .unwrap();
            assert_eq!(parsed, issued);
            assert_eq!(parsed.find_principal(&metadata, "root", 999), Ok(principal));
            assert!(parsed.find_principal(&metadata, "root", 1000).is_err());
            metadata.api_keys.remove(&principal.key_hash);
            assert!(parsed.find_principal(&metadata, "root", 999).is_err());
        }
    }

    #[test]
    fn every_claim_changes_the_secret_key() {
        let principal = create_key(&mut ClusterMetadata::default(), "a");
        let issued = GatewayCredentials::new(&principal, TableId(7), Permission::Read, 1000);
        let secret_key = issued.derive_secret_key(&principal, "secret");
        for changed in [
            GatewayCredentials { table_id: TableId(8), ..issued },
            GatewayCredentials { permission: Permission::Write, ..issued },
            GatewayCredentials { expires_at_ms: 2000, ..issued },
            GatewayCredentials { key_hash_prefix: None, ..issued },
        ] {
            assert_ne!(changed.derive_secret_key(&principal, "secret"), secret_key);
        }
        assert_ne!(issued.derive_secret_key(&principal, "other"), secret_key);
    }
}
