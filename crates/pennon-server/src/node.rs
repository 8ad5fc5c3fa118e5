//! The state that all parts of a cache node share.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use pennon_cache::PageCache;
use pennon_catalog_client::{CatalogClient, CatalogClientConfig};
use pennon_core::{CacheNodeInfo, Result};
use pennon_store::Store;

use crate::{
    CacheConfig,
    admission::AdmissionControl,
    background::BackgroundRuntime,
    event_loop::EventLoop,
    peers::Peers,
    prefetch::PrefetchState,
    tables::{FeedReceiver, TableRegistry},
};

/// Its methods are in the modules that implement them: `tables`, `fetch`, `pages` and `prefetch`.
pub struct Node {
    pub config: CacheConfig,
    /// The node's id and advertised addresses.
    pub info: CacheNodeInfo,
    pub catalog: CatalogClient,
    pub store: Arc<Store>,
    pub cache: Arc<PageCache>,
    pub peers: Peers,
    /// Run work here if it computes for more than about 100 µs at a time.
    pub background: BackgroundRuntime,
    pub writes: crate::write::WriteState,
    pub stock: crate::stock::StockState,
    pub(crate) tables: TableRegistry,
    pub(crate) body_budget: crate::http::BodyBudget,
    pub(crate) admission: AdmissionControl,
    pub(crate) prefetches: PrefetchState,
    is_ready: AtomicBool,
    /// Runs the change feed and the read barriers, which must not wait behind writes.
    _catalog_thread: EventLoop,
}

impl Node {
    /// Opens the cache and starts connecting to the catalog. It opens no listener.
    pub async fn open(
        config: CacheConfig,
        info: CacheNodeInfo,
        store: Arc<Store>,
    ) -> Result<Arc<Self>> {
        let cache = PageCache::open(pennon_cache::CacheConfig {
            memory_bytes: config.memory_bytes,
            disk_bytes: config.disk_bytes,
            directory: config.data_dir.clone(),
            use_io_uring: config.use_io_uring,
        })
        .await?;
        let feed_receiver = Arc::new(FeedReceiver::default());
        let catalog_config = CatalogClientConfig {
            node: Some(info.clone()),
            tls: config.tls.clone(),
            ..CatalogClientConfig::new(
                config.catalog_addresses.clone(),
                config.cluster_secret.clone(),
            )
        };
        let catalog_thread = EventLoop::start("catalog-client", || {})?;
        let catalog = {
            let _context = catalog_thread.handle.enter();
            CatalogClient::start(catalog_config, feed_receiver.clone())?
        };
        let node = Arc::new(Self {
            peers: Peers::new(&config, catalog.clone())?,
            background: BackgroundRuntime::start()?,
            writes: crate::write::WriteState::new(store.clone(), config.memory_bytes),
            stock: Default::default(),
            tables: TableRegistry::default(),
            body_budget: crate::http::BodyBudget::new(config.memory_bytes),
            admission: AdmissionControl::new(config.memory_bytes),
            prefetches: PrefetchState::default(),
            is_ready: AtomicBool::new(false),
            _catalog_thread: catalog_thread,
            config,
            info,
            catalog,
            store,
            cache,
        });
        feed_receiver.attach_node(&node);

        Ok(node)
    }

    /// The base URL of this node's REST API and S3 gateway.
    pub fn get_url(&self) -> &str {
        &self.info.url
    }

    /// True from the first read barrier until the node starts to stop.
    pub fn is_ready(&self) -> bool {
        self.is_ready.load(Ordering::Relaxed)
    }

    pub(crate) fn set_ready(&self, is_ready: bool) {
        self.is_ready.store(is_ready, Ordering::Relaxed);
        metrics::gauge!("pennon_ready").set(u8::from(is_ready));
    }
}
