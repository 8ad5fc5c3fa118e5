//! The configuration of a cache node.

use std::{net::SocketAddr, path::PathBuf};

use pennon_core::{NodeId, Result, ensure};
use pennon_store::StoreConfig;
use pennon_transport::{TlsConfig, check_listener_encryption};
use serde::{Deserialize, Serialize};

/// Less than this leaves no room for pages beside the process's own memory.
const MIN_MEMORY_BYTES: u64 = 128 << 20;
/// No node honors a revoked API key for longer.
const MAX_GRANT_AGE_S: u64 = 900;

#[derive(Clone, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CacheConfig {
    /// Unique among the catalog and cache nodes of the cluster.
    pub node_id: NodeId,
    /// Nodes of one zone may fail together.
    pub zone: Option<String>,
    /// The directory of the disk tier.
    pub data_dir: PathBuf,
    /// The listener of the REST API and the S3 gateway.
    pub http_address: SocketAddr,
    /// The listener of the binary transport.
    pub rpc_address: SocketAddr,
    /// The base URL at which clients reach `http_address`. The default is derived from it.
    pub advertised_url: Option<String>,
    /// The `host:port` at which clients and peers reach `rpc_address`. The default is that address.
    pub advertised_rpc_address: Option<String>,
    /// The `host:port` of each catalog node.
    pub catalog_addresses: Vec<String>,
    pub cluster_secret: String,
    /// Is accepted too, during a rotation.
    pub secondary_cluster_secret: Option<String>,
    /// Signs the file names in manifests, which must not change in a rotation. The default is
    /// `cluster_secret`.
    pub file_name_secret: Option<String>,
    /// An API key with the admin permission on the root namespace.
    pub root_api_key: String,
    /// Is accepted too, during a rotation.
    pub secondary_root_api_key: Option<String>,
    /// The budget of the whole process: pages, indexes, histories and buffers.
    pub memory_bytes: u64,
    /// The size of the disk tier. 0 turns it off.
    pub disk_bytes: u64,
    /// The limit on the temporary files of the uploads in progress, which are in `data_dir`, or
    /// else in the system's temporary directory.
    pub upload_spool_bytes: u64,
    /// If false, or if the kernel refuses io_uring, disk reads use `pread`.
    pub use_io_uring: bool,
    /// The most threads that serve clients on `rpc_address`, and the most that serve peers there.
    /// The load decides how many are active. The default is the number of cores.
    pub rpc_threads: Option<usize>,
    /// A busy RPC thread with many connections polls them this often instead of waiting for them,
    /// which saves wake-ups. 0 turns that off.
    pub rpc_poll_interval_us: u64,
    /// The threads that run searches. The default is half the number of cores.
    pub search_threads: Option<usize>,
    /// The share of `memory_bytes` that searches may take from the page cache, mostly for indexes.
    pub search_memory_share: f64,
    /// The most connections to `rpc_address`.
    pub max_connection_count: usize,
    /// How long a replaced version stays in memory. Older ones are read from the catalog.
    pub history_s: u64,
    /// A node with more tables than this keeps the small ones open only while they are used.
    pub max_idle_table_count: usize,
    /// The longest that `/ready` waits for a starting node to warm its tables.
    pub warming_timeout_s: u64,
    /// How long a stopping node serves while its tables move to other nodes.
    pub drain_timeout_s: u64,
    /// How long the credentials that `describe` issues for the S3 gateway are valid.
    pub gateway_credential_lifetime_s: u64,
    /// A table that takes commits without a pause is exported to the bucket this often.
    pub export_interval_s: u64,
    /// The mean rate of the export's store requests. 0 turns the export off.
    pub export_requests_per_s: u32,
    pub store: StoreConfig,
    pub tls: Option<TlsConfig>,
    /// Allows a listener that is not on loopback to serve without TLS.
    pub allow_plaintext: bool,
    /// How long a node that is cut off from the catalog honors the API keys that it last saw.
    pub max_grant_age_s: u64,
}

impl Default for CacheConfig {
    fn default() -> Self {
        Self {
            node_id: NodeId(0),
            zone: None,
            data_dir: PathBuf::new(),
            http_address: ([127, 0, 0, 1], 7500).into(),
            rpc_address: ([127, 0, 0, 1], 7501).into(),
            advertised_url: None,
            advertised_rpc_address: None,
            catalog_addresses: Vec::new(),
            cluster_secret: String::new(),
            secondary_cluster_secret: None,
            file_name_secret: None,
            root_api_key: String::new(),
            secondary_root_api_key: None,
            memory_bytes: 1 << 30,
            disk_bytes: 0,
            upload_spool_bytes: 16 << 30,
            use_io_uring: true,
            rpc_threads: None,
            rpc_poll_interval_us: 1000,
            search_threads: None,
            search_memory_share: 0.25,
            max_connection_count: 65_536,
            history_s: 125,
            max_idle_table_count: 4096,
            warming_timeout_s: 60,
            drain_timeout_s: 0,
            gateway_credential_lifetime_s: 3600,
            export_interval_s: 300,
            export_requests_per_s: 8,
            store: StoreConfig::default(),
            tls: None,
            allow_plaintext: false,
            max_grant_age_s: MAX_GRANT_AGE_S,
        }
    }
}

/// An empty value counts as absent, so that a template can leave it out.
fn list_secrets(primary: &str, secondary: &Option<String>) -> Vec<String> {
    [primary.to_owned()].into_iter().chain(secondary.clone().filter(|it| !it.is_empty())).collect()
}

impl CacheConfig {
    /// The primary one first.
    pub(crate) fn list_cluster_secrets(&self) -> Vec<String> {
        list_secrets(&self.cluster_secret, &self.secondary_cluster_secret)
    }

    /// The primary one first.
    pub(crate) fn list_root_api_keys(&self) -> Vec<String> {
        list_secrets(&self.root_api_key, &self.secondary_root_api_key)
    }

    pub(crate) fn get_file_name_secret(&self) -> &str {
        self.file_name_secret.as_deref().filter(|it| !it.is_empty()).unwrap_or(&self.cluster_secret)
    }

    pub fn validate(&self) -> Result<()> {
        ensure!(self.node_id != NodeId(0), InvalidInput, "node_id must be set, and not to 0");
        ensure!(!self.catalog_addresses.is_empty(), InvalidInput, "catalog_addresses is empty");
        ensure!(self.rpc_threads != Some(0), InvalidInput, "rpc_threads must be at least 1");
        ensure!(self.search_threads != Some(0), InvalidInput, "search_threads must be at least 1");
        ensure!(
            (0.05..=0.4).contains(&self.search_memory_share),
            InvalidInput,
            "search_memory_share is {}, and must be from 0.05 to 0.4",
            self.search_memory_share
        );
        ensure!(!self.cluster_secret.is_empty(), InvalidInput, "cluster_secret is empty");
        ensure!(
            self.list_cluster_secrets().len() == 1
                || self.file_name_secret.as_ref().is_some_and(|secret| !secret.is_empty()),
            InvalidInput,
            "secondary_cluster_secret needs file_name_secret: set it to the present cluster_secret, and keep it after the rotation"
        );
        pennon_core::names::check_zone(self.zone.as_deref())?;
        ensure!(!self.root_api_key.is_empty(), InvalidInput, "root_api_key is empty");
        ensure!(
            self.memory_bytes >= MIN_MEMORY_BYTES,
            InvalidInput,
            "memory_bytes is {}, below the minimum of {MIN_MEMORY_BYTES}",
            self.memory_bytes
        );
        ensure!(
            self.disk_bytes == 0 || !self.data_dir.as_os_str().is_empty(),
            InvalidInput,
            "data_dir must be set when disk_bytes is above 0"
        );
        let max_permit_count = tokio::sync::Semaphore::MAX_PERMITS as u64;
        for (key, value, max_value) in [
            ("max_grant_age_s", self.max_grant_age_s, MAX_GRANT_AGE_S),
            ("max_connection_count", self.max_connection_count as u64, max_permit_count),
            ("gateway_credential_lifetime_s", self.gateway_credential_lifetime_s, u64::MAX),
            ("store.retry_timeout_ms", self.store.retry_timeout_ms, u64::MAX),
        ] {
            ensure!(value > 0, InvalidInput, "{key} must be at least 1");
            ensure!(
                value <= max_value,
                InvalidInput,
                "{key} is {value}, above the maximum of {max_value}"
            );
        }
        for (key, address) in
            [("http_address", self.http_address), ("rpc_address", self.rpc_address)]
        {
            check_listener_encryption(key, address, self.tls.as_ref(), self.allow_plaintext)?;
        }
        if let Some(url) = &self.advertised_url {
            ensure!(
                !url.contains(['@', '?']),
                InvalidInput,
                "advertised_url must have no credentials and no query"
            );
            let scheme = if self.tls.is_some() { "https://" } else { "http" };
            ensure!(
                url.starts_with(scheme),
                InvalidInput,
                "advertised_url must start with {scheme}"
            );
        }
        if let Some(address) = &self.advertised_rpc_address {
            let has_port =
                address.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
            ensure!(
                has_port && !address.contains(['/', '@']),
                InvalidInput,
                "advertised_rpc_address is not host:port"
            );
        }
        for (address, is_advertised, name) in [
            (self.http_address, self.advertised_url.is_some(), "advertised_url"),
            (self.rpc_address, self.advertised_rpc_address.is_some(), "advertised_rpc_address"),
        ] {
            ensure!(
                is_advertised || !address.ip().is_unspecified(),
                InvalidInput,
                "{name} must be set, because other machines cannot connect to {address}"
            );
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_config() -> CacheConfig {
        CacheConfig {
            node_id: NodeId(1),
            catalog_addresses: vec!["catalog:1".into()],
            cluster_secret: "secret".into(),
            root_api_key: "key".into(),
            advertised_url: Some("https://cache:1".into()),
            advertised_rpc_address: Some("cache:2".into()),
            ..CacheConfig::default()
        }
    }

    #[test]
    fn listener_off_loopback_needs_tls_or_the_opt_out() {
        let address = ([0, 0, 0, 0], 1).into();
        for (key, config) in [
            ("http_address", CacheConfig { http_address: address, ..build_config() }),
            ("rpc_address", CacheConfig { rpc_address: address, ..build_config() }),
        ] {
            let message = config.validate().unwrap_err().message;
            assert!(message.starts_with(key) && message.contains("allow_plaintext"), "{message}");
            CacheConfig { allow_plaintext: true, ..config.clone() }.validate().unwrap();
            CacheConfig { tls: Some(TlsConfig::default()), ..config }.validate().unwrap();
        }
    }

    #[test]
    fn grant_age_cannot_exceed_15_minutes() {
        assert_eq!(build_config().max_grant_age_s, 900);
        assert!(CacheConfig { max_grant_age_s: 901, ..build_config() }.validate().is_err());
    }
}
