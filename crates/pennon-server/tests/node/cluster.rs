//! One catalog node and three cache nodes in this process, over a store in memory.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use arrow::{
    array::{AsArray, Int64Array, RecordBatch, StringArray},
    datatypes::Int64Type,
};
use bytes::Bytes;
use object_store::memory::InMemory;
use pennon_catalog::{CatalogConfig, PeerConfig};
use pennon_core::{KeyList, NodeId, Result, TableId, TableName, TablePlacement, Version};
use pennon_proto::service::*;
use pennon_server::{CacheConfig, Services, write};
use pennon_store::Store;
use pennon_transport::bind_listener;
use tempfile::TempDir;
use tokio::{sync::oneshot, task::JoinHandle};
use tokio_util::sync::{CancellationToken, DropGuard};

pub const NODE_IDS: [NodeId; 3] = [NodeId(2), NodeId(3), NodeId(4)];
pub const CLUSTER_SECRET: &str = "the cluster secret of the tests";

/// The text of each key.
pub type Rows = BTreeMap<i64, String>;

struct RunningNode {
    node: Arc<Services>,
    task: JoinHandle<Result<()>>,
    shutdown: DropGuard,
    /// The reads that verified the bucket.
    startup_read_count: u64,
}

pub struct Cluster {
    config: CacheConfig,
    backend: Arc<InMemory>,
    nodes: BTreeMap<NodeId, RunningNode>,
    _catalog_shutdown: DropGuard,
    _directory: TempDir,
}

impl Cluster {
    pub async fn start() -> Self {
        Self::start_with_config(CacheConfig::default()).await
    }

    pub async fn start_with_config(config: CacheConfig) -> Self {
        let (directory, backend) = (TempDir::new().unwrap(), Arc::new(InMemory::new()));
        let any_address = ([127, 0, 0, 1], 0).into();
        let listener = bind_listener(any_address).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let catalog_config = CatalogConfig {
            data_dir: directory.path().into(),
            peers: vec![PeerConfig { id: NodeId(1), address: address.clone() }],
            create_cluster: true,
            cluster_secret: CLUSTER_SECRET.into(),
            // A stall of the test process must not move tables.
            node_timeout_ms: 600_000,
            ..Default::default()
        };
        let (store, shutdown) =
            (Arc::new(Store::from_object_store(backend.clone())), CancellationToken::new());
        tokio::spawn(pennon_catalog::run_with_store(
            catalog_config,
            listener,
            store,
            shutdown.clone(),
        ));
        let config = CacheConfig {
            http_address: any_address,
            rpc_address: any_address,
            catalog_addresses: vec![address],
            cluster_secret: CLUSTER_SECRET.into(),
            root_api_key: "the root API key of the tests".into(),
            rpc_threads: Some(1),
            ..config
        };
        let (nodes, _catalog_shutdown) = (BTreeMap::new(), shutdown.drop_guard());
        let mut cluster = Self { config, backend, nodes, _catalog_shutdown, _directory: directory };
        cluster.restart_nodes(&NODE_IDS).await;
        cluster
    }

    /// Stops the nodes, then starts them with empty caches.
    pub async fn restart_nodes(&mut self, node_ids: &[NodeId]) {
        for RunningNode { node, task, shutdown, .. } in
            node_ids.iter().filter_map(|id| self.nodes.remove(id))
        {
            drop((node, shutdown));
            task.await.unwrap().unwrap();
        }
        for &node_id in node_ids {
            let config = CacheConfig { node_id, ..self.config.clone() };
            let store = Arc::new(Store::from_object_store(self.backend.clone()));
            let ((sender, receiver), shutdown) = (oneshot::channel(), CancellationToken::new());
            let on_ready = |node: &Arc<Services>| drop(sender.send(node.clone()));
            let task = tokio::spawn(pennon_server::run_with_store(
                config,
                store,
                shutdown.clone(),
                on_ready,
            ));
            let node = receiver.await.unwrap();
            let (shutdown, startup_read_count) =
                (shutdown.drop_guard(), node.store.get_statistics().read_count);
            self.nodes.insert(node_id, RunningNode { node, task, shutdown, startup_read_count });
        }
        let knows_all_nodes = |node: &Arc<Services>| {
            node.cluster
                .catalog
                .get_metadata()
                .cache_nodes
                .values()
                .eq(self.iter_nodes().map(|node| &node.cluster.info))
        };
        wait_until(|| self.iter_nodes().all(knows_all_nodes)).await;
    }

    /// Applies to the nodes that start afterwards.
    pub fn set_history_s(&mut self, history_s: u64) {
        self.config.history_s = history_s;
    }

    pub fn get_node(&self, node_id: NodeId) -> &Arc<Services> {
        &self.nodes[&node_id].node
    }

    pub fn iter_nodes(&self) -> impl Iterator<Item = &Arc<Services>> {
        self.nodes.values().map(|running_node| &running_node.node)
    }

    /// The primary first.
    pub fn list_replicas(&self, table_id: TableId) -> Vec<NodeId> {
        self.get_placement(table_id).shards[0].clone()
    }

    pub fn get_placement(&self, table_id: TableId) -> Arc<TablePlacement> {
        self.get_node(NODE_IDS[0]).cluster.catalog.get_metadata().placements[&table_id].clone()
    }

    pub fn count_store_reads(&self) -> u64 {
        let count_reads =
            |it: &RunningNode| it.node.store.get_statistics().read_count - it.startup_read_count;
        self.nodes.values().map(count_reads).sum()
    }

    /// Creates the table `memories` with no rows, and waits until its replicas follow it.
    pub async fn create_table(&self) -> TableId {
        self.create_table_with_key(Some("id".into())).await
    }

    pub async fn create_table_with_key(&self, primary_key: Option<String>) -> TableId {
        let node = self.get_node(NODE_IDS[0]);
        let request = build_create_request(node, primary_key);
        let table_id = write::create_table(&node.writer, request, write::Caller::default())
            .await
            .unwrap()
            .info
            .id;
        for node in self.iter_nodes() {
            node.tables.describe_table(table_id, VersionSelector::Latest).await.unwrap();
        }
        table_id
    }

    pub async fn commit(&self, table_id: TableId, operation: WriteOperation) -> Version {
        let node = self.get_node(self.list_replicas(table_id)[0]);
        let transaction_id = node.cluster.catalog.new_transaction_id();
        let request =
            WriteRequest { table_id, transaction_id, writer_id: 1, base_version: None, operation };
        write::write_rows(
            &node.writer,
            request,
            0,
            write::Destination::ThisNode,
            write::Caller::default(),
        )
        .await
        .unwrap()
        .version
    }
}

pub async fn wait_until(mut condition: impl FnMut() -> bool) {
    let wait = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait).await.expect("the condition never held");
}

/// Rows whose text is random, so that their files are about as large as their pages.
pub fn generate_rows(keys: impl IntoIterator<Item = i64>, text_bytes: usize) -> Rows {
    let generate_text =
        || rand::random_iter::<u8>().take(text_bytes).map(|byte| char::from(byte >> 1)).collect();
    keys.into_iter().map(|key| (key, generate_text())).collect()
}

pub fn encode_rows(rows: &Rows) -> Bytes {
    let batch = RecordBatch::try_from_iter([
        ("id", Arc::new(Int64Array::from_iter_values(rows.keys().copied())) as _),
        ("text", Arc::new(StringArray::from_iter_values(rows.values())) as _),
    ]);
    let batch = batch.unwrap();
    pennon_rows::write_ipc_stream(&batch.schema(), &[batch]).unwrap()
}

pub fn select_keys(keys: impl IntoIterator<Item = i64>) -> RowSelector {
    let mut list = KeyList::default();
    keys.into_iter().for_each(|key| list.push_integer(key));
    RowSelector::Keys(list)
}

pub fn build_request(
    table_id: TableId,
    version: VersionSelector,
    rows: RowSelector,
) -> FetchRequest {
    FetchRequest { table_id, version, rows, columns: None, known_schema_hash: None }
}

pub async fn fetch_rows(
    node: &Arc<Services>,
    table_id: TableId,
    version: VersionSelector,
    rows: RowSelector,
) -> Result<Rows> {
    let batch =
        node.fetcher.fetch(&build_request(table_id, version, rows)).await?.to_record_batch()?;
    Ok(decode_rows(&batch))
}

pub fn decode_rows(batch: &RecordBatch) -> Rows {
    let keys = batch["id"].as_primitive::<Int64Type>().values().iter().copied();
    keys.zip(batch["text"].as_string::<i32>().iter().flatten().map(String::from)).collect()
}

/// For the table `memories`, with no rows.
pub fn build_create_request(node: &Services, primary_key: Option<String>) -> CreateTableRequest {
    CreateTableRequest {
        name: TableName { namespace: Vec::new(), name: "memories".into() },
        transaction_id: node.cluster.catalog.new_transaction_id(),
        primary_key,
        retention_s: None,
        data: encode_rows(&Rows::new()),
    }
}
