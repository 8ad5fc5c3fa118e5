//! Builds a cache node's services in order, supervises their tasks, and stops without failing a
//! request.

use std::{
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::FutureExt;
use pennon_cache::PageCache;
use pennon_catalog_client::{CatalogClient, CatalogClientConfig};
use pennon_core::{CacheNodeInfo, Result, error};
use pennon_store::Store;
use pennon_transport::bind_listener;
use tokio::{net::TcpListener, task::JoinSet};
use tokio_util::sync::CancellationToken;

use crate::{
    CacheConfig,
    api::{Authorizer, Services, rest, rpc},
    cluster::{BucketGuard, ClusterView, build_cluster_verifier},
    fetch::Fetcher,
    jobs::{
        compaction::{self, Compactor},
        export::{self, Exporter},
        placement::{self, Placer, drain_tables, join_cluster, wait_until_warm},
        prefetch::{Prefetcher, warm_commit},
        purge::{CacheEraser, Purger},
        register::Registrar,
        row_expiry::RowExpiry,
        row_ids::RowIdAssigner,
    },
    lance_commit::{IndexQueue, LanceCommitter, MAX_FILE_CHECK_AGE},
    lance_files::GeneratedFiles,
    pages::PageStore,
    runtime::{EventLoop, NodeRuntime},
    search::Searcher,
    tables::{FeedAttachment, FeedReceiver, TableRegistry},
    write::Writer,
};

/// For this long after a node with a warm disk is ready, clients repeat the fetches that it refuses.
const RESTART_BACKLOG_DURATION: Duration = Duration::from_secs(10);

/// Runs a cache node until `shutdown`. It counts all memory of the process in `memory_bytes`.
pub async fn run(config: CacheConfig, shutdown: CancellationToken) -> Result<()> {
    let store = Arc::new(Store::new(config.store.clone())?);
    store.suspend_writes();
    run_node(config, store, shutdown, true, |_| {}).await
}

/// As [`run`], for a node inside another program. `on_ready` is called once the node serves.
pub async fn run_with_store(
    config: CacheConfig,
    store: Arc<Store>,
    shutdown: CancellationToken,
    on_ready: impl FnOnce(&Arc<Services>),
) -> Result<()> {
    run_node(config, store, shutdown, false, on_ready).await
}

async fn run_node(
    config: CacheConfig,
    store: Arc<Store>,
    shutdown: CancellationToken,
    is_only_node_in_process: bool,
    on_ready: impl FnOnce(&Arc<Services>),
) -> Result<()> {
    config.validate()?;
    // Until the disk is read, clients get a refused connection and not a silent one.
    let cache = PageCache::open(pennon_cache::CacheConfig {
        memory_bytes: config.memory_bytes,
        disk_bytes: config.disk_bytes,
        directory: config.data_dir.clone(),
        use_io_uring: config.use_io_uring,
    })
    .await?;
    let http_listener = bind_listener(config.http_address)?;
    let rpc_listener = bind_listener(config.rpc_address)?;
    let info = build_node_info(&config, get_address(&http_listener)?, get_address(&rpc_listener)?);
    let node = Node::open(config, info, store, cache)?;
    let services = &node.services;
    let Services { config, cluster, runtime, .. } = &**services;
    services.readiness.set_restarting(services.pages.cache.get_statistics().disk_live_bytes > 0);

    let listener_shutdown = CancellationToken::new();
    let rpc_server = rpc::serve(services.clone(), rpc_listener, listener_shutdown.clone());
    let http_server = rest::serve(services.clone(), http_listener, listener_shutdown.clone());
    let control = async {
        let mut tasks = JoinSet::new();
        let memory = runtime.memory.clone();
        let run_budget = move || memory.clone().run(is_only_node_in_process);
        tasks.spawn(runtime.failures.clone().supervise("memory", run_budget));
        let join = async {
            join_cluster(cluster, config.drain_timeout_s).await;
            services.purger.cache_eraser.erase_missed_purges().await;
        };
        if shutdown.run_until_cancelled(join).await.is_some() {
            node.start_jobs(&mut tasks);
            tracing::info!(
                url = cluster.info.url,
                rpc_address = cluster.info.rpc_address,
                "serving"
            );
            on_ready(services);
            let warming = wait_until_warm(&node.placer, config.warming_timeout_s);
            services.readiness.set_ready(shutdown.run_until_cancelled(warming).await.is_some());
            shutdown.run_until_cancelled(tokio::time::sleep(RESTART_BACKLOG_DURATION)).await;
            services.readiness.set_restarting(false);
            shutdown.cancelled().await;
            services.readiness.set_ready(false);
            drain_tables(cluster, config.drain_timeout_s).await;
        }
        listener_shutdown.cancel();
        Ok(tasks)
    };
    let result = tokio::select! {
        result = async { tokio::try_join!(rpc_server, http_server, control) } => result.map(drop),
        failure = cluster.catalog.wait_for_failure() => Err(failure),
        failure = node.bucket_guard.guard_bucket(&cluster.catalog) => Err(failure),
        // A flush could wait for the thread that failed.
        failure = services.pages.cache.wait_for_failure() => return Err(failure),
    };
    services.readiness.set_ready(false);
    services.pages.cache.flush().await;
    result
}

struct Node {
    services: Arc<Services>,
    compactor: Arc<Compactor>,
    exporter: Arc<Exporter>,
    placer: Arc<Placer>,
    bucket_guard: Arc<BucketGuard>,
    _feed: FeedAttachment,
    /// Runs the change feed and the read barriers, which must not wait behind writes.
    _catalog_thread: EventLoop,
}

impl Node {
    /// Starts connecting to the catalog. It opens no listener.
    fn open(
        config: CacheConfig,
        info: CacheNodeInfo,
        store: Arc<Store>,
        cache: Arc<PageCache>,
    ) -> Result<Self> {
        let runtime = NodeRuntime::start(config.memory_bytes, cache.clone())?;
        let feed_receiver = Arc::new(FeedReceiver::default());
        let max_file_check_age =
            MAX_FILE_CHECK_AGE.max(Duration::from_secs(export::LEASE_DURATION_S));
        let bucket_guard = BucketGuard::new(store.clone());
        let catalog_config = CatalogClientConfig {
            node: Some(info.clone()),
            tls: config.tls.clone(),
            verify_cluster: Some(build_cluster_verifier(max_file_check_age, bucket_guard.clone())),
            max_metadata_age: Duration::from_secs(config.max_grant_age_s),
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
        let cluster = ClusterView::new(&config, info, catalog)?;
        let pages = PageStore::new(cluster.clone(), runtime.clone(), store.clone(), cache);
        let index_queue = Arc::<IndexQueue>::default();
        let warming = (cluster.clone(), pages.clone());
        let notified_queue = index_queue.clone();
        let tables = TableRegistry::new(
            cluster.clone(),
            runtime.clone(),
            pages.clone(),
            Box::new(move |table, delta| {
                notified_queue.record_commit(table, delta);
                warm_commit(&warming.0, &warming.1, table, delta);
            }),
        );
        let fetcher = Fetcher::new(cluster.clone(), runtime.clone(), pages.clone(), tables.clone());
        let searcher = Searcher::new(
            &config,
            cluster.clone(),
            runtime.clone(),
            pages.clone(),
            tables.clone(),
            fetcher.clone(),
        );
        let exporter = Arc::new(Exporter {
            cluster: cluster.clone(),
            runtime: runtime.clone(),
            store: store.clone(),
            tables: tables.clone(),
            interval: Duration::from_secs(config.export_interval_s),
            requests_per_s: config.export_requests_per_s,
        });
        let fencing_exporter = exporter.clone();
        let writer = Writer::new(
            &config,
            cluster.clone(),
            runtime.clone(),
            store.clone(),
            pages.clone(),
            tables.clone(),
            fetcher.clone(),
            searcher.clone(),
            Box::new(move |table_id| {
                export::fence_new_table(fencing_exporter.clone(), table_id).boxed()
            }),
        )?;
        let files = Arc::new(GeneratedFiles {
            cluster: cluster.clone(),
            runtime: runtime.clone(),
            pages: pages.clone(),
            tables: tables.clone(),
        });
        let committer = LanceCommitter::new(
            cluster.clone(),
            runtime.clone(),
            pages.clone(),
            tables.clone(),
            writer.clone(),
            files.clone(),
            searcher.clone(),
            index_queue.clone(),
        );
        let compactor = Arc::new(Compactor {
            cluster: cluster.clone(),
            runtime: runtime.clone(),
            store: store.clone(),
            pages: pages.clone(),
            tables: tables.clone(),
            writer: writer.clone(),
            index_queue,
            cache_bytes: config.memory_bytes.max(config.disk_bytes),
        });
        let registrar = Arc::new(Registrar {
            cluster: cluster.clone(),
            runtime: runtime.clone(),
            store: store.clone(),
            exporter: exporter.clone(),
        });
        let placer = Arc::new(Placer {
            cluster: cluster.clone(),
            runtime: runtime.clone(),
            pages: pages.clone(),
            tables: tables.clone(),
            max_idle_table_count: config.max_idle_table_count,
            is_warm: Default::default(),
            is_cut_off_from_store: Default::default(),
        });
        let prefetcher = Prefetcher::new(
            cluster.clone(),
            runtime.clone(),
            store.clone(),
            pages.clone(),
            tables.clone(),
            fetcher.clone(),
        );
        let cache_eraser = CacheEraser::new(&config, tables.clone());
        let purger =
            Purger::new(compactor.clone(), exporter.clone(), committer.clone(), cache_eraser);
        let feed = feed_receiver.attach_registry(tables.clone());
        let services = Arc::new(Services {
            authorizer: Authorizer::new(cluster.clone(), config.list_root_api_keys()),
            readiness: Default::default(),
            started_at: Instant::now(),
            config,
            runtime,
            cluster,
            store,
            pages,
            tables,
            fetcher,
            searcher,
            writer,
            files,
            committer,
            prefetcher,
            purger,
            registrar,
        });
        Ok(Self {
            services,
            compactor,
            exporter,
            placer,
            bucket_guard,
            _feed: feed,
            _catalog_thread: catalog_thread,
        })
    }

    fn start_jobs(&self, tasks: &mut JoinSet<()>) {
        let Services { config, runtime, tables, writer, .. } = &*self.services;
        let history = Duration::from_secs(config.history_s);
        let (background, maintenance) =
            (runtime.background.get_handle(), runtime.background.get_maintenance_handle());
        let mut start_job = |name, handle, run: Box<dyn Fn() -> _ + Send + Sync>| {
            tasks.spawn_on(runtime.failures.clone().supervise(name, run), handle);
        };
        let (tables, writer, placer) = (tables.clone(), writer.clone(), self.placer.clone());
        let (compactor, exporter) = (self.compactor.clone(), self.exporter.clone());
        let pruned_tables = tables.clone();
        start_job(
            "pruning",
            maintenance,
            Box::new(move || pruned_tables.clone().run_pruning().boxed()),
        );
        start_job(
            "history",
            maintenance,
            Box::new(move || tables.clone().run_maintenance(history).boxed()),
        );
        start_job(
            "compaction",
            maintenance,
            Box::new(move || compaction::run(compactor.clone()).boxed()),
        );
        start_job("writer", background, Box::new(move || writer.clone().run_maintenance().boxed()));
        start_job(
            "placement",
            background,
            Box::new(move || placement::run(placer.clone()).boxed()),
        );
        let (placer, services) = (self.placer.clone(), self.services.clone());
        let watch_store_link = move || {
            let (store, writer) = (services.store.clone(), services.writer.clone());
            placement::watch_store_link(placer.clone(), store, writer).boxed()
        };
        start_job("store link", background, Box::new(watch_store_link));
        let Services { cluster, tables, committer, .. } = &*self.services;
        let assigner = Arc::new(RowIdAssigner {
            cluster: cluster.clone(),
            runtime: runtime.clone(),
            tables: tables.clone(),
            committer: committer.clone(),
        });
        start_job("row ids", background, Box::new(move || assigner.clone().run().boxed()));
        let expiry = Arc::new(RowExpiry {
            cluster: cluster.clone(),
            runtime: runtime.clone(),
            tables: tables.clone(),
            writer: self.services.writer.clone(),
        });
        start_job("row expiry", background, Box::new(move || expiry.clone().run().boxed()));
        let eraser = self.services.purger.cache_eraser.clone();
        start_job("cache erasure", background, Box::new(move || eraser.clone().run().boxed()));
        start_job("export", background, Box::new(move || export::run(exporter.clone()).boxed()));
    }
}

fn get_address(listener: &TcpListener) -> Result<SocketAddr> {
    listener.local_addr().map_err(|cause| error!(Internal, "the listener has no address: {cause}"))
}

fn build_node_info(config: &CacheConfig, http: SocketAddr, rpc: SocketAddr) -> CacheNodeInfo {
    let scheme = if config.tls.is_some() { "https" } else { "http" };
    let url = config.advertised_url.as_deref().map(|url| url.trim_end_matches('/').to_owned());
    CacheNodeInfo {
        id: config.node_id,
        rpc_address: config.advertised_rpc_address.clone().unwrap_or_else(|| rpc.to_string()),
        url: url.unwrap_or_else(|| format!("{scheme}://{http}")),
        is_draining: false,
        zone: config.zone.clone(),
    }
}
