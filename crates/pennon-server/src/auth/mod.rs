//! API keys and their grants.
//!
//! A key is compared only through its BLAKE3 hash, so the time of a comparison says nothing about
//! the key. A [`Principal`] holds no grant: each check reads the current metadata, so revoking a
//! key also stops its open connections and its gateway credentials.

mod commands;
mod credentials;

pub use commands::{execute_command, list_api_keys};
pub use credentials::GatewayCredentials;
use pennon_core::{ApiKeyHash, ClusterMetadata, Grant, Permission, Result, TableName};
use pennon_core::{ensure, error};

use crate::Node;

const API_KEY_PREFIX: &str = "pennon_";

/// The holder of an API key that was valid when it was presented.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Principal {
    key_hash: ApiKeyHash,
    is_root: bool,
}

impl Principal {
    /// Fails if the key has been revoked.
    pub fn get_grant<'a>(&self, metadata: &'a ClusterMetadata) -> Result<&'a Grant> {
        static ROOT_GRANT: Grant = Grant { namespace: Vec::new(), permission: Permission::Admin };
        if self.is_root {
            return Ok(&ROOT_GRANT);
        }
        let info = metadata.api_keys.get(&self.key_hash);
        Ok(&info.ok_or_else(|| error!(Unauthenticated, "the API key is unknown or revoked"))?.grant)
    }

    pub fn check_permission(
        &self,
        metadata: &ClusterMetadata,
        namespace: &[String],
        permission: Permission,
    ) -> Result<()> {
        ensure!(
            self.get_grant(metadata)?.is_allowed(namespace, permission),
            PermissionDenied,
            "the API key lacks the {permission:?} permission on {}",
            format_namespace(namespace)
        );
        Ok(())
    }
}

pub fn format_namespace(namespace: &[String]) -> String {
    match namespace {
        [] => "the root namespace".into(),
        _ => format!("namespace {:?}", namespace.join(TableName::DELIMITER)),
    }
}

pub fn hash_api_key(api_key: &str) -> ApiKeyHash {
    blake3::hash(api_key.as_bytes()).into()
}

pub fn generate_api_key() -> String {
    format!("{API_KEY_PREFIX}{}", hex::encode(rand::random::<[u8; 24]>()))
}

pub async fn authenticate(node: &Node, api_key: &str) -> Result<Principal> {
    ensure!(!api_key.is_empty(), Unauthenticated, "the request has no API key");
    let key_hash = hash_api_key(api_key);
    // `blake3::Hash` compares in constant time.
    let is_root = blake3::Hash::from(key_hash) == hash_api_key(&node.config.root_api_key);
    let principal = Principal { key_hash, is_root };
    let check_key =
        || node.catalog.read_metadata(|metadata| principal.get_grant(metadata).map(drop));
    if check_key().is_err() && api_key.starts_with(API_KEY_PREFIX) {
        // Another node may have just created the key.
        node.catalog.pass_read_barrier().await?;
    }
    check_key().map(|()| principal)
}
