//! What a catalog client is started with.

use std::{sync::Arc, time::Duration};

use futures::future::BoxFuture;
use pennon_core::{CacheNodeInfo, Delta, Result, TableHistory, TableId};
use pennon_proto::catalog::ClusterIdentity;
use pennon_transport::TlsConfig;

/// Decides whether this node may follow a leader. See [`CatalogClientConfig::verify_cluster`].
pub type ClusterVerifier =
    Arc<dyn Fn(ClusterIdentity) -> BoxFuture<'static, Result<()>> + Send + Sync>;

#[derive(Clone)]
pub struct CatalogClientConfig {
    /// The RPC addresses of some catalog nodes. The client learns the leader's from them.
    pub addresses: Vec<String>,
    pub cluster_secret: String,
    pub tls: Option<TlsConfig>,
    /// The cache node that the client registers and sends heartbeats for. `None` for a tool.
    pub node: Option<CacheNodeInfo>,
    /// Is called before the first session, and when a leader has another bucket or other settings.
    /// A final error stops a client that has had no session. Otherwise that leader is not followed.
    pub verify_cluster: Option<ClusterVerifier>,
    /// The age at which [`crate::CatalogClient::check_metadata_age`] fails.
    pub max_metadata_age: Duration,
    /// How long a read barrier or a subscription waits for a leader.
    pub barrier_timeout: Duration,
    /// How long a commit, a command or a query is retried.
    pub request_timeout: Duration,
}

impl CatalogClientConfig {
    pub fn new(addresses: Vec<String>, cluster_secret: String) -> Self {
        Self {
            addresses,
            cluster_secret,
            tls: None,
            node: None,
            verify_cluster: None,
            max_metadata_age: Duration::from_secs(900),
            barrier_timeout: Duration::from_secs(3),
            request_timeout: Duration::from_secs(5),
        }
    }
}

/// Receives the changes of subscribed tables, in commit order, from one task. A read barrier waits
/// for these calls, so they must not block.
pub trait FeedSink: Send + Sync + 'static {
    /// Starts a subscription. The head is version 0 if the table is only declared. It is called
    /// again, with a newer head, if the subscriber has fallen behind the catalog's recent deltas.
    fn install_table(&self, history: TableHistory);
    /// The next version of an installed table, with no gap or repeat.
    fn apply_delta(&self, delta: Arc<Delta>);
    /// An installed table was dropped or deregistered. The subscription has ended.
    fn drop_table(&self, table_id: TableId);
    /// A table that is not installed has a new version, whose delta is included unless it is large.
    /// Such calls concern the tables that are placed on this node, and may be lost or repeated.
    fn record_change(&self, _table_id: TableId, _delta: Option<&Delta>) {}
}

/// For a client that subscribes to no table.
impl FeedSink for () {
    fn install_table(&self, _: TableHistory) {}
    fn apply_delta(&self, _: Arc<Delta>) {}
    fn drop_table(&self, _: TableId) {}
}
