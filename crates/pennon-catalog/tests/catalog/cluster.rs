//! A cluster in one process, whose wall clock the test advances.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use pennon_catalog::{CatalogConfig, CatalogNode, Environment, PeerConfig, Threads};
use pennon_catalog_client::{CatalogClient, CatalogClientConfig, FeedSink};
use pennon_core::{CacheNodeInfo, Delta, Error, NodeId, TableHistory, TableId, TableState};
use pennon_proto::catalog::{Clock, build_system_clock};
use pennon_raft::{ChannelNetwork, DiskFileSystem};
use pennon_store::{Priority, Store};
use pennon_transport::{Credential, ServerOptions, TcpConnector, serve};
use tempfile::TempDir;
use tokio::{net::TcpListener, runtime::Runtime};
use tokio_util::sync::CancellationToken;

const CLUSTER_SECRET: &str = "test cluster secret";
pub const TEST_TIMEOUT: Duration = Duration::from_secs(60);

pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    assert!(tokio::time::timeout(TEST_TIMEOUT, poll).await.is_ok(), "timed out: {description}");
}

/// Checks that deltas arrive with no gap or repeat.
#[derive(Default)]
pub struct RecordingSink(Mutex<BTreeMap<TableId, TableState>>);

impl RecordingSink {
    pub fn get_head(&self, table_id: TableId) -> Option<TableState> {
        self.0.lock().get(&table_id).cloned()
    }
}

impl FeedSink for RecordingSink {
    fn install_table(&self, history: TableHistory) {
        self.0.lock().insert(history.get_head().table_id, history.get_head().clone());
    }

    fn apply_delta(&self, delta: Arc<Delta>) {
        self.0.lock().get_mut(&delta.table_id).unwrap().apply_delta(&delta).unwrap();
    }

    fn drop_table(&self, table_id: TableId) {
        self.0.lock().remove(&table_id).unwrap();
    }
}

/// A node has its own runtime, so that dropping it is a crash.
struct RunningNode(Option<Runtime>, Arc<Mutex<Option<Error>>>);

impl Drop for RunningNode {
    fn drop(&mut self) {
        let runtime = self.0.take();
        std::thread::spawn(move || drop(runtime)).join().unwrap();
    }
}

pub struct Cluster {
    nodes: BTreeMap<NodeId, RunningNode>,
    /// Kept open, so that no other test gets the port of a stopped node.
    listeners: BTreeMap<NodeId, std::net::TcpListener>,
    config: CatalogConfig,
    pub directory: TempDir,
    clock_offset_ms: Arc<AtomicU64>,
    pub store: Arc<Store>,
}

impl Cluster {
    pub async fn start(node_count: u64) -> Self {
        Self::start_with(node_count, Arc::new(Store::new_in_memory()), 0, |_| {}).await
    }

    pub async fn start_with(
        node_count: u64,
        store: Arc<Store>,
        clock_offset_ms: u64,
        edit_config: impl FnOnce(&mut CatalogConfig),
    ) -> Self {
        let bind = |id| (NodeId(id), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        let listeners: BTreeMap<_, _> = (1..=node_count).map(bind).collect();
        let peers = listeners.iter().map(|(&id, listener)| PeerConfig {
            id,
            address: listener.local_addr().unwrap().to_string(),
        });
        let mut config = CatalogConfig {
            peers: peers.collect(),
            create_cluster: true,
            cluster_secret: CLUSTER_SECRET.into(),
            archive_interval_ms: 50,
            cleanup_interval_ms: 50,
            ownership_lease_ms: 1000,
            ..CatalogConfig::default()
        };
        edit_config(&mut config);
        let (directory, clock_offset_ms) =
            (TempDir::new().unwrap(), Arc::new(clock_offset_ms.into()));
        let mut cluster =
            Self { nodes: BTreeMap::new(), listeners, config, directory, clock_offset_ms, store };
        for id in 1..=node_count {
            cluster.start_node(NodeId(id)).await;
        }
        cluster
    }

    pub async fn start_node(&mut self, node_id: NodeId) {
        let config = CatalogConfig { node_id, ..self.config.clone() };
        let credential = Credential::Node { id: node_id, cluster_secret: CLUSTER_SECRET.into() };
        let mut raft_config = config.build_raft_config();
        raft_config.snapshot_interval_bytes = 4096;
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()
            .unwrap();
        let threads = {
            let _context = runtime.enter();
            Threads::share_current_runtime()
        };
        let environment = Environment {
            clock: self.build_clock(),
            file_system: Arc::new(
                DiskFileSystem::open(&self.directory.path().join(node_id.to_string())).unwrap(),
            ),
            network: Arc::new(ChannelNetwork::new(Arc::new(TcpConnector::default()), credential)),
            store: self.store.clone(),
            raft_config,
            threads,
        };
        let listener = self.listeners[&node_id].try_clone().unwrap();
        listener.set_nonblocking(true).unwrap();
        let failure = Arc::new(Mutex::new(None));
        let failure_slot = failure.clone();
        let start = runtime.spawn(async move {
            let node = CatalogNode::start(config, environment).await.unwrap();
            let watched_node = node.clone();
            tokio::spawn(async move {
                let error = watched_node.wait_for_failure().await;
                *failure_slot.lock() = Some(error);
            });
            let options = ServerOptions::new(CLUSTER_SECRET, None).unwrap();
            tokio::spawn(serve(
                TcpListener::from_std(listener).unwrap(),
                node,
                options,
                CancellationToken::new(),
            ));
        });
        self.nodes.insert(node_id, RunningNode(Some(runtime), failure));
        start.await.unwrap();
    }

    /// The error with which the process would exit. The node goes on serving.
    pub async fn wait_for_failure(&self, node_id: NodeId) -> Error {
        let failure = &self.nodes[&node_id].1;
        wait_until("the failure of a node", async || failure.lock().is_some()).await;
        failure.lock().clone().unwrap()
    }

    pub fn kill_node(&mut self, node_id: NodeId) {
        self.nodes.remove(&node_id).unwrap();
    }

    pub async fn restart_all_nodes(&mut self) {
        self.nodes.clear();
        for node_id in self.listeners.keys().copied().collect::<Vec<_>>() {
            self.start_node(node_id).await;
        }
    }

    pub fn build_clock(&self) -> Clock {
        let (system_clock, offset_ms) = (build_system_clock(), self.clock_offset_ms.clone());
        Arc::new(move || system_clock() + offset_ms.load(Ordering::Relaxed))
    }

    pub fn advance_clock(&self, duration_s: u64) {
        self.clock_offset_ms.fetch_add(duration_s * 1000, Ordering::Relaxed);
    }

    pub fn reset_clock(&self) {
        self.clock_offset_ms.store(0, Ordering::Relaxed);
    }

    pub async fn connect_client(
        &self,
        node_id: Option<NodeId>,
        sink: Arc<dyn FeedSink>,
    ) -> CatalogClient {
        self.connect_client_with_clock(node_id, sink, self.build_clock()).await
    }

    pub fn build_client_config(&self) -> CatalogClientConfig {
        let addresses = self.config.peers.iter().map(|peer| peer.address.clone()).collect();
        CatalogClientConfig::new(addresses, CLUSTER_SECRET.into())
    }

    /// Returns once the client has passed a read barrier.
    pub async fn connect_client_with_clock(
        &self,
        node_id: Option<NodeId>,
        sink: Arc<dyn FeedSink>,
        clock: Clock,
    ) -> CatalogClient {
        let mut config = self.build_client_config();
        config.node = node_id.map(|id| CacheNodeInfo {
            id,
            rpc_address: format!("cache-{id}:1"),
            url: String::new(),
            is_draining: false,
            zone: None,
        });
        (config.barrier_timeout, config.request_timeout) =
            (Duration::from_secs(10), Duration::from_secs(10));
        let connector = Arc::new(TcpConnector::default());
        let client = CatalogClient::start_with_environment(config, sink, connector, clock).unwrap();
        wait_until("a read barrier", async || client.pass_read_barrier().await.is_ok()).await;
        client
    }

    pub async fn list_keys(&self, prefix: &str) -> Vec<String> {
        let objects = self.store.list(prefix, Priority::Demand).await.unwrap();
        objects.into_iter().map(|object| object.key).collect()
    }

    pub async fn has_object(&self, key: &str) -> bool {
        self.store.head(key, Priority::Demand).await.is_ok()
    }

    pub async fn put_object(&self, key: &str) {
        self.store.put(key, "contents".into(), Priority::Demand).await.unwrap();
    }

    pub async fn wait_for_deletion(&self, key: &str) {
        wait_until(&format!("the deletion of {key}"), async || !self.has_object(key).await).await;
    }
}
