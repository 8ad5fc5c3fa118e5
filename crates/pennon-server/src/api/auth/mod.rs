//! API keys and their grants.
//!
//! A key is compared only through its BLAKE3 hash, so the time of a comparison says nothing about
//! the key. A [`Principal`] holds no grant: each check reads the current metadata, so revoking a
//! key also stops its open connections and its gateway credentials.

mod credentials;

pub use credentials::GatewayCredentials;
use pennon_core::{ApiKeyHash, ClusterMetadata, Grant, Permission, Result, TableName};
use pennon_core::{ensure, error};

use crate::write::Caller;

pub const API_KEY_PREFIX: &str = "pennon_";

/// The holder of an API key that was valid when it was presented.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Principal {
    key_hash: ApiKeyHash,
    is_root: bool,
}

impl Principal {
    /// The key may be unknown: [`Self::get_grant`] checks it.
    pub fn new(api_key: &str, root_api_keys: &[String]) -> Self {
        let key_hash = hash_api_key(api_key);
        // `blake3::Hash` compares in constant time.
        let is_same = |root_key: &String| blake3::Hash::from(key_hash) == hash_api_key(root_key);
        Self { key_hash, is_root: root_api_keys.iter().any(is_same) }
    }

    pub fn is_root(&self) -> bool {
        self.is_root
    }

    /// Lets a write that has been authorized check the key again.
    pub fn create_caller(&self) -> Caller {
        Caller::new(self.get_catalog_key_hash(), None)
    }

    /// `None` for the root key, which is not in the catalog.
    pub fn get_catalog_key_hash(&self) -> Option<ApiKeyHash> {
        (!self.is_root).then_some(self.key_hash)
    }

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
