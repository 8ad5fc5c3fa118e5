//! The configuration of a catalog node.

use std::{net::SocketAddr, path::PathBuf, time::Duration};

use pennon_core::{NodeId, Result, ensure, error};
use pennon_raft::RaftConfig;
use pennon_store::StoreConfig;
use pennon_transport::{TlsConfig, check_listener_encryption};
use serde::{Deserialize, Serialize};
use tokio::net::lookup_host;

pub(crate) const MEMBER_REQUEST_TIMEOUT: Duration = Duration::from_millis(400);
pub(crate) const DEFAULT_OWNERSHIP_LEASE_MS: u64 = 8000;
/// A lease must outlast the request to the store that grants it.
const MIN_OWNERSHIP_LEASE_MS: u64 = 200;
/// A transaction id must outlast an election, so that its repeat learns the outcome.
const MIN_TRANSACTION_LIFETIME_S: u64 = 2;
/// Two heartbeat intervals of a cache node.
const MIN_NODE_TIMEOUT_MS: u64 = 300;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PeerConfig {
    pub id: NodeId,
    /// The `host:port` at which other nodes reach it.
    pub address: String,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CatalogConfig {
    pub node_id: NodeId,
    /// Nodes of one zone may fail together.
    pub zone: Option<String>,
    pub data_dir: PathBuf,
    /// The `host:port` to listen on.
    pub rpc_address: String,
    /// Every voter with its advertised address, this node included.
    pub peers: Vec<PeerConfig>,
    /// Allows this node to create a cluster, which it does only if the disks of all `peers` are
    /// empty.
    pub create_cluster: bool,
    pub cluster_secret: String,
    /// Is accepted too, during a rotation.
    pub secondary_cluster_secret: Option<String>,
    pub tls: Option<TlsConfig>,
    /// Allows a listener that is not on loopback to serve without TLS.
    pub allow_plaintext: bool,
    pub store: StoreConfig,
    /// How long commits continue after the bucket last confirmed that this cluster owns it. A
    /// restore waits this long for the cluster that it replaces.
    pub ownership_lease_ms: u64,
    /// How long a version stays readable after it is replaced, unless its table sets a retention.
    pub default_retention_s: u64,
    /// How long transaction ids are remembered, and the least length of the conflict window.
    pub transaction_lifetime_s: u64,
    pub archive_interval_ms: u64,
    pub cleanup_interval_ms: u64,
    /// The age at which an object in a table's directory that no commit references is deleted. It
    /// bounds the duration of one upload or index build.
    pub orphan_age_s: u64,
    /// A cache node that sends no heartbeat for this long is marked unreachable.
    pub node_timeout_ms: u64,
    /// How long a cache node is unreachable before its tables are copied to other nodes.
    pub replication_delay_s: u64,
}

impl Default for CatalogConfig {
    fn default() -> Self {
        Self {
            node_id: NodeId(1),
            zone: None,
            data_dir: PathBuf::new(),
            rpc_address: "127.0.0.1:7400".into(),
            peers: Vec::new(),
            create_cluster: false,
            cluster_secret: String::new(),
            secondary_cluster_secret: None,
            tls: None,
            allow_plaintext: false,
            store: StoreConfig::default(),
            ownership_lease_ms: DEFAULT_OWNERSHIP_LEASE_MS,
            default_retention_s: 7 * 24 * 3600,
            transaction_lifetime_s: 120,
            archive_interval_ms: 10_000,
            cleanup_interval_ms: 30_000,
            orphan_age_s: 24 * 3600,
            node_timeout_ms: 900,
            replication_delay_s: 60,
        }
    }
}

impl CatalogConfig {
    pub fn build_raft_config(&self) -> RaftConfig {
        let peers = self.peers.iter().map(|peer| (peer.id, peer.address.clone())).collect();
        RaftConfig {
            create_cluster: self.create_cluster,
            zone: self.zone.clone(),
            ..RaftConfig::new(self.node_id, peers)
        }
    }

    pub(crate) async fn resolve_rpc_address(&self) -> Result<SocketAddr> {
        let address = lookup_host(&self.rpc_address).await.ok().and_then(|mut all| all.next());
        let address = address
            .ok_or_else(|| error!(InvalidInput, "cannot resolve rpc_address as host:port"))?;
        check_listener_encryption("rpc_address", address, self.tls.as_ref(), self.allow_plaintext)?;
        Ok(address)
    }

    pub(crate) fn validate(&self) -> Result<()> {
        ensure!(!self.cluster_secret.is_empty(), InvalidInput, "cluster_secret is not set");
        pennon_core::names::check_zone(self.zone.as_deref())?;
        let node_id = self.node_id;
        let own_entry_count = self.peers.iter().filter(|peer| peer.id == node_id).count();
        ensure!(own_entry_count == 1, InvalidInput, "peers must list node_id {node_id} once");
        for (index, peer) in self.peers.iter().enumerate() {
            ensure!(
                self.peers[..index].iter().all(|it| it.id != peer.id && it.address != peer.address),
                InvalidInput,
                "peers repeats the id {} or the address {}",
                peer.id,
                peer.address
            );
        }
        ensure!(
            self.store.retry_timeout_ms > 0,
            InvalidInput,
            "store.retry_timeout_ms must be at least 1"
        );
        for (name, value, min_value) in [
            ("transaction_lifetime_s", self.transaction_lifetime_s, MIN_TRANSACTION_LIFETIME_S),
            ("archive_interval_ms", self.archive_interval_ms, 1),
            ("cleanup_interval_ms", self.cleanup_interval_ms, 1),
            ("orphan_age_s", self.orphan_age_s, 1),
            ("node_timeout_ms", self.node_timeout_ms, MIN_NODE_TIMEOUT_MS),
            ("ownership_lease_ms", self.ownership_lease_ms, MIN_OWNERSHIP_LEASE_MS),
        ] {
            let max_value = u64::from(u32::MAX);
            ensure!(
                (min_value..=max_value).contains(&value),
                InvalidInput,
                "{name} is {value}, outside the range from {min_value} to {max_value}"
            );
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn listener_off_loopback_needs_tls_or_the_opt_out() {
        let config = CatalogConfig { rpc_address: "[::]:1".into(), ..CatalogConfig::default() };
        let error = config.resolve_rpc_address().await.unwrap_err();
        assert!(error.message.contains("allow_plaintext"), "{error}");
        for config in [
            CatalogConfig { allow_plaintext: true, ..config.clone() },
            CatalogConfig { tls: Some(TlsConfig::default()), ..config },
            CatalogConfig::default(),
        ] {
            config.resolve_rpc_address().await.unwrap();
        }
    }

    #[test]
    fn timeout_below_what_it_must_outlast_is_refused() {
        let peers = vec![PeerConfig { id: NodeId(1), address: "a:1".into() }];
        let valid = CatalogConfig { peers, cluster_secret: "secret".into(), ..Default::default() };
        valid.validate().unwrap();
        for (key, config) in [
            (
                "transaction_lifetime_s",
                CatalogConfig { transaction_lifetime_s: 1, ..valid.clone() },
            ),
            ("node_timeout_ms", CatalogConfig { node_timeout_ms: 150, ..valid.clone() }),
            ("ownership_lease_ms", CatalogConfig { ownership_lease_ms: 100, ..valid.clone() }),
        ] {
            assert!(config.validate().unwrap_err().message.starts_with(key));
        }
    }

    #[test]
    fn repeated_peer_is_refused() {
        for (id, address) in [(2, "c:1"), (3, "b:1")] {
            let peers = [(1, "a:1"), (2, "b:1"), (id, address)]
                .map(|(id, address)| PeerConfig { id: NodeId(id), address: address.into() });
            let (peers, cluster_secret) = (peers.into(), "secret".into());
            let config = CatalogConfig { peers, cluster_secret, ..CatalogConfig::default() };
            assert!(config.validate().unwrap_err().message.contains("peers repeats"));
        }
    }
}
