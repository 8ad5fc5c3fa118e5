//! The lower services of a node with one table, and with no catalog, peer or socket.

use std::{io, ops::Range, sync::Arc};

use arrow::{
    array::{AsArray, Int64Array, RecordBatch, StringArray},
    datatypes::{Int64Type, Schema},
};
use futures::future::BoxFuture;
use object_store::memory::InMemory;
use pennon_cache::PageCache;
use pennon_catalog_client::{CatalogClient, CatalogClientConfig, FeedSink};
use pennon_core::*;
use pennon_proto::catalog::build_system_clock;
use pennon_store::{Priority, Store};
use pennon_transport::{BoxStream, Connector};
use tempfile::TempDir;

use crate::{
    CacheConfig,
    cluster::ClusterView,
    fetch::Fetcher,
    pages::{FragmentPages, PageStore, RowSource, Schemas},
    runtime::NodeRuntime,
    tables::{FeedAttachment, FeedReceiver, TableRegistry},
};

pub const NODE_ID: NodeId = NodeId(4);
pub const TABLE_ID: TableId = TableId(7);
const LOCATION: &str = "tables/7.lance";
const MEMORY_BYTES: u64 = 256 << 20;

struct NoNetwork;

impl Connector for NoNetwork {
    fn connect<'a>(&'a self, _: &'a str) -> BoxFuture<'a, io::Result<BoxStream>> {
        Box::pin(std::future::pending())
    }
}

/// Version 1 of the table is one fragment in the store. A row's key and row id are its offset.
pub struct TestNode {
    pub cluster: Arc<ClusterView>,
    pub runtime: Arc<NodeRuntime>,
    pub store: Arc<Store>,
    pub pages: Arc<PageStore>,
    pub tables: Arc<TableRegistry>,
    pub fetcher: Arc<Fetcher>,
    pub source: RowSource,
    pub fragment_pages: FragmentPages,
    _feed: FeedAttachment,
    _directory: TempDir,
}

impl TestNode {
    pub async fn start(texts: &[String]) -> Self {
        let directory = TempDir::new().unwrap();
        let cache_config = pennon_cache::CacheConfig {
            memory_bytes: MEMORY_BYTES,
            disk_bytes: MEMORY_BYTES,
            directory: directory.path().into(),
            use_io_uring: true,
        };
        let cache = PageCache::open(cache_config).await.unwrap();
        let runtime = NodeRuntime::start(MEMORY_BYTES, cache.clone()).unwrap();
        let feed = Arc::new(FeedReceiver::default());
        let config = CatalogClientConfig::new(vec!["catalog".into()], "secret".into());
        let catalog = CatalogClient::start_with_environment(
            config,
            feed.clone(),
            Arc::new(NoNetwork),
            build_system_clock(),
        );
        let (rpc_address, url, is_draining) = Default::default();
        let info = CacheNodeInfo { id: NODE_ID, rpc_address, url, is_draining, zone: None };
        let config = CacheConfig { node_id: NODE_ID, ..Default::default() };
        let cluster = ClusterView::new(&config, info, catalog.unwrap()).unwrap();
        let store = Arc::new(Store::from_object_store(Arc::new(InMemory::new())));
        let pages = PageStore::new(cluster.clone(), runtime.clone(), store.clone(), cache);
        let tables = TableRegistry::new(
            cluster.clone(),
            runtime.clone(),
            pages.clone(),
            Box::new(|_, _| {}),
        );
        let fetcher = Fetcher::new(cluster.clone(), runtime.clone(), pages.clone(), tables.clone());
        let (state, source) = write_table(&store, texts).await;
        let fragment_pages = source.get_pages(&state.fragments[&FragmentId(0)].fragment);
        let _feed = feed.clone().attach_registry(tables.clone());
        feed.install_table(TableHistory::new(state));
        let node = Self {
            cluster,
            runtime,
            store,
            pages,
            tables,
            fetcher,
            source,
            fragment_pages,
            _feed,
            _directory: directory,
        };
        node.place_table(vec![NODE_ID]);
        node
    }

    pub fn place_table(&self, replicas: Vec<NodeId>) {
        let info = TableInfo {
            id: TABLE_ID,
            name: TableName::parse_identifier("memories", TableName::DELIMITER),
            location: LOCATION.into(),
            is_created: true,
            retention_s: 3600,
            is_compaction_paused: false,
            adoption_incarnation: 0,
            may_repeat_versions: false,
            row_ttl: None,
            tracks_row_id_reuse: true,
            purge: None,
            tags: Default::default(),
            properties: Default::default(),
        };
        let mut metadata = ClusterMetadata::clone(&self.cluster.catalog.get_metadata());
        metadata.tables.insert(TABLE_ID, Arc::new(info));
        let placement = TablePlacement::from_replicas(replicas);
        metadata.placements.insert(TABLE_ID, Arc::new(placement));
        metadata.placement_epoch += 1;
        self.cluster.catalog.replace_metadata(metadata);
    }

    /// Returns once every row page of the table is cached.
    pub async fn wait_until_cached(&self) {
        let wait = async {
            while !self.fragment_pages.iter_extent_keys().all(|key| self.pages.cache.contains(key))
            {
                tokio::task::yield_now().await;
            }
        };
        tokio::time::timeout(std::time::Duration::from_secs(60), wait).await.unwrap();
    }

    pub fn count_store_reads(&self) -> u64 {
        self.store.get_statistics().read_count
    }
}

async fn write_table(store: &Store, texts: &[String]) -> (TableState, RowSource) {
    let batch = RecordBatch::try_from_iter([
        ("id", Arc::new(Int64Array::from_iter_values(0..texts.len() as i64)) as _),
        ("text", Arc::new(StringArray::from_iter_values(texts)) as _),
    ]);
    let batch = batch.unwrap();
    let compression = [("lance-encoding:compression".to_owned(), "zstd".to_owned())];
    let text_field = batch.schema().field(1).clone().with_metadata(compression.into());
    let schema = Schema::new(vec![batch.schema().field(0).clone(), text_field]);
    let definition = Arc::new(pennon_lance::build_definition(&schema, Some("id")).unwrap());
    let schemas = Arc::new(Schemas::new(&definition).unwrap());
    let batch = schemas.lance.conform_batch(&batch).unwrap();
    let (data, lance_metadata) = pennon_lance::encode_file(&schemas.lance, &[batch]).await.unwrap();
    let (id, location) = (FileId(uuid::Uuid::now_v7()), FileLocation::Standalone);
    let file = DataFile { id, location, size_bytes: data.len() as u64, lance_metadata };
    store
        .put(&layout::get_standalone_object_key(LOCATION, id), data, Priority::Demand)
        .await
        .unwrap();
    let fragment = Arc::new(Fragment {
        id: FragmentId(0),
        physical_row_count: texts.len() as u32,
        files: vec![file],
        row_ids: RowIdSequence::from_range(0..texts.len() as u64),
        lineage: Lineage::default(),
        lance_metadata: Default::default(),
    });
    let mut state = TableState {
        version: Version::FIRST,
        definition,
        next_fragment_id: FragmentId(1),
        next_row_id: texts.len() as u64,
        ..TableState::new_uncommitted(TABLE_ID)
    };
    state.fragments.insert(fragment.id, FragmentState { fragment, deletions: None });
    (state, RowSource { table_id: TABLE_ID, schemas })
}

/// Texts that do not compress.
pub fn generate_texts(row_count: usize, text_bytes: usize) -> Vec<String> {
    let generate_text =
        |_| rand::random_iter::<u8>().take(text_bytes).map(|byte| char::from(byte >> 1)).collect();
    (0..row_count).map(generate_text).collect()
}

/// Checks that `batch` has the rows with `keys`, in that order.
pub fn check_rows(batch: &RecordBatch, texts: &[String], keys: impl IntoIterator<Item = i64>) {
    let keys: Vec<_> = keys.into_iter().collect();
    assert_eq!(batch["id"].as_primitive::<Int64Type>().values(), &keys[..]);
    let expected_texts = keys.iter().map(|&key| Some(texts[key as usize].as_str()));
    assert!(batch["text"].as_string::<i32>().iter().eq(expected_texts));
}

pub fn select_row_ids(row_ids: Range<u64>) -> pennon_proto::service::RowSelector {
    pennon_proto::service::RowSelector::RowIds(row_ids.map(RowId).collect())
}
