//! Answers vector searches at one version, on threads of their own.
//!
//! An index only proposes row ids. Each distance in an answer is computed from a row that is live at
//! the pinned version, and every live row is either covered by one index segment (`plan`) or read
//! from the row pages (`uncovered_rows`). So cached data can cost recall, but never give an old row.

mod cache;
mod fragment_blocks;
mod matching_rows;
mod nearest_rows;
mod pinned_table;
mod plan;
mod ranking;
mod scan;
mod segment;
mod selection;
mod uncovered_rows;

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use foldhash::HashSet;
use futures::FutureExt;
use parking_lot::Mutex;
use pennon_core::{ErrorKind, NodeId, Result, RowId, TableId, Version, ensure, error};
use pennon_proto::{
    search::{SearchQuery, SearchReply, SearchRequest},
    service::{FetchRequest, RowSelector, VersionSelector, method},
};
use pennon_search::{ENGINE_ADVICE, Filter, Query, VectorColumn};
use pennon_transport::{Body, encode_message};
use tokio::{sync::Semaphore, time::timeout};

pub use self::matching_rows::{Condition, MatchingRows};
use self::{
    cache::{CacheKey, SearchCache},
    nearest_rows::{NearestRows, encode_hit_rows},
    pinned_table::PinnedTable,
    plan::Plan,
    selection::{Matches, Selection},
};
use crate::{
    CacheConfig,
    cluster::{ClusterView, confirm_drop},
    fetch::Fetcher,
    pages::PageStore,
    runtime::{
        InStage, LowPriorityThreads, NodeRuntime, PolledThreads, RequestKind, RequestTrace, Stage,
        count_usable_cores, rpc_threads, set_low_priority,
    },
    tables::TableRegistry,
};

const MAX_K: u32 = 10_000;
/// Below all other threads of the node.
const NICENESS: i32 = 10;
/// Some running searches wait for loads.
const RUNNING_COUNT_PER_THREAD: usize = 4;
/// A bound on the rows and the candidates that one running search or one load holds.
const RUNNING_SEARCH_BYTES: usize = 3 << 20;
/// The running searches, and the loads, each take at most this share of the search memory, as a
/// divisor. The cache has the remainder.
const WORKING_MEMORY_DIVISOR: usize = 8;
const MAX_LOAD_COUNT: usize = 32;
const MAX_QUEUED_COUNT: usize = 4096;
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(250);
const SEARCH_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_BACKGROUND_LOAD_COUNT: usize = 1024;

/// The rows that a search has found.
pub struct SearchHits {
    /// Reads them, nearest first, at the version of the search.
    pub fetch: FetchRequest,
    pub distances: Vec<f32>,
    /// With the requested columns, if the search has kept them.
    rows: Option<Vec<(RowId, Bytes)>>,
}

struct SearchThreads {
    searches: PolledThreads,
    /// They load segments and assign rows, which takes milliseconds at a time.
    loads: LowPriorityThreads,
}

pub struct Searcher {
    cluster: Arc<ClusterView>,
    runtime: Arc<NodeRuntime>,
    pages: Arc<PageStore>,
    tables: Arc<TableRegistry>,
    fetcher: Arc<Fetcher>,
    cache: Arc<SearchCache>,
    thread_count: usize,
    /// The first search starts them.
    threads: OnceLock<Result<SearchThreads>>,
    queued_searches: Semaphore,
    running_searches: Semaphore,
    /// The loads of index entries, the reads ahead of rows, and the assignments of rows to partitions.
    running_loads: Semaphore,
    background_load_keys: Mutex<HashSet<CacheKey>>,
}

impl Searcher {
    pub fn new(
        config: &CacheConfig,
        cluster: Arc<ClusterView>,
        runtime: Arc<NodeRuntime>,
        pages: Arc<PageStore>,
        tables: Arc<TableRegistry>,
        fetcher: Arc<Fetcher>,
    ) -> Arc<Self> {
        let thread_count = config
            .search_threads
            .unwrap_or_else(|| count_usable_cores(config.memory_bytes).div_ceil(2));
        let memory_bytes =
            (runtime.memory.get_usable_bytes() as f64 * config.search_memory_share) as usize;
        let working_bytes = memory_bytes / WORKING_MEMORY_DIVISOR;
        let working_count = working_bytes.div_ceil(RUNNING_SEARCH_BYTES);
        Arc::new(Self {
            cache: SearchCache::new(memory_bytes - 2 * working_bytes, runtime.memory.clone()),
            thread_count,
            threads: OnceLock::new(),
            queued_searches: Semaphore::new(MAX_QUEUED_COUNT),
            running_searches: Semaphore::new(
                working_count.min(thread_count * RUNNING_COUNT_PER_THREAD),
            ),
            running_loads: Semaphore::new(working_count.min(MAX_LOAD_COUNT)),
            background_load_keys: Mutex::default(),
            cluster,
            runtime,
            pages,
            tables,
            fetcher,
        })
    }

    /// Returns an encoded [`SearchReply`]. The caller must have checked the permission.
    pub async fn answer_search(
        self: &Arc<Self>,
        request: SearchRequest,
        is_from_peer: bool,
    ) -> Result<Body> {
        let build_reply = async |fetcher: Arc<Fetcher>, hits: SearchHits| {
            let rows = encode_hit_rows(&fetcher, &hits).await?;
            Ok(SearchReply::encode(&hits.distances, rows))
        };
        match is_from_peer {
            true => self.run_local_search(request, build_reply).await,
            false => self.run_search(request, build_reply).await,
        }
    }

    /// Runs the search on a replica of the table if one answers, and `build_reply` on a search thread.
    pub async fn run_search<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        self: &Arc<Self>,
        request: SearchRequest,
        build_reply: impl FnOnce(Arc<Fetcher>, SearchHits) -> F + Send + 'static,
    ) -> Result<T> {
        let replicas = self.cluster.list_replicas(request.table_id, None);
        if !replicas.contains(&self.cluster.info.id)
            && let Some(hits) = Box::pin(self.forward_search(&replicas, &request)).await
        {
            let reply = Box::pin(build_reply(self.fetcher.clone(), hits?));
            return self.get_threads()?.searches.run_until_dropped(reply).await;
        }
        self.run_local_search(request, build_reply).await
    }

    /// Spares this node the table's index. `None` means that it must search by itself.
    async fn forward_search(
        &self,
        replicas: &[NodeId],
        request: &SearchRequest,
    ) -> Option<Result<SearchHits>> {
        let mut message = request.clone();
        let columns = message.query.columns.replace(Vec::new());
        let SearchRequest { table_id, known_schema_hash, .. } = *request;
        let convert_reply = |SearchReply { distances, rows }| {
            let version = VersionSelector::Pinned(rows.header.version);
            let rows = RowSelector::RowIds(rows.iter_rows().flatten().map(|row| row.0).collect());
            SearchHits {
                fetch: FetchRequest { table_id, version, rows, columns, known_schema_hash },
                distances,
                rows: None,
            }
        };
        for &node_id in replicas {
            let body = encode_message(&message).ok()?;
            match self.cluster.peers.call(node_id, method::SEARCH, body, SEARCH_TIMEOUT).await {
                Err(error) if error.kind.is_transient() && error.kind != ErrorKind::Overloaded => {}
                reply => return Some(reply.and_then(SearchReply::decode).map(convert_reply)),
            }
        }
        None
    }

    async fn run_local_search<T: Send + 'static, F: Future<Output = Result<T>> + Send>(
        self: &Arc<Self>,
        request: SearchRequest,
        build_reply: impl FnOnce(Arc<Fetcher>, SearchHits) -> F + Send + 'static,
    ) -> Result<T> {
        let SearchRequest { table_id, version, query, known_schema_hash, offset } = request;
        let size_bytes =
            size_of_val(&query.vector[..]) + query.filter.as_ref().map_or(0, String::len);
        let _memory = self.runtime.memory.track(size_bytes);
        let search = move |table: Arc<PinnedTable>| async move {
            let nearest_rows = match find_nearest_rows(&table, &query, offset).await {
                Err(error) if error.kind == ErrorKind::NotFound => {
                    return Err(table.explain_missing_file(error).await);
                }
                rows => rows?,
            };
            let (version, columns) = (VersionSelector::Pinned(table.state.version), query.columns);
            let hits = nearest_rows.into_hits(|rows| FetchRequest {
                table_id,
                version,
                rows,
                columns,
                known_schema_hash,
            });
            build_reply(table.searcher.fetcher.clone(), hits).await
        };
        let trace = RequestTrace::start(RequestKind::Search, table_id, &self.cluster.catalog);
        trace.run(self.run_on_table(table_id, version, search)).await
    }

    /// The live rows that match `filter`. The caller must have checked that `version` is retained.
    pub async fn count_matching_rows(
        self: &Arc<Self>,
        table_id: TableId,
        version: Version,
        filter: String,
    ) -> Result<u64> {
        let count_rows = |table: Arc<PinnedTable>| async move {
            let filter = Filter::parse(&filter, table.source.schemas.codec.get_schema())?;
            Ok(Matches::find(&table, &filter).await?.row_count)
        };
        self.run_on_table(table_id, VersionSelector::Pinned(version), count_rows).await
    }

    /// Runs `read` on a search thread, unless the node has too much to do.
    async fn run_on_table<T: Send + 'static, F: Future<Output = Result<T>> + Send>(
        self: &Arc<Self>,
        table_id: TableId,
        version: VersionSelector,
        read: impl FnOnce(Arc<PinnedTable>) -> F + Send + 'static,
    ) -> Result<T> {
        let refuse = |requests: &str| {
            metrics::counter!("pennon_refused_searches_total").increment(1);
            error!(Overloaded, "the node has more {requests} than it can answer")
        };
        if rpc_threads::is_thread_overloaded() {
            return Err(refuse("fetches"));
        }
        let _queue_permit = self.queued_searches.try_acquire().map_err(|_| refuse("searches"))?;
        let table = self.tables.open_table(table_id).in_stage(Stage::Index).await?;
        if self.tables.needs_read_barrier(version, table.get_version()) {
            rpc_threads::pass_table_barrier(&self.cluster.catalog, table_id)
                .in_stage(Stage::Barrier)
                .await?;
        }
        let permit = timeout(MAX_QUEUEING_DELAY, self.running_searches.acquire())
            .in_stage(Stage::Queue)
            .await;
        let (_permit, searcher) = (permit.map_err(|_| refuse("searches"))?, self.clone());
        let read = FutureExt::boxed(async move {
            let version = table.select_version(version)?;
            read(PinnedTable::open(searcher, table, version).await?).await
        });
        match timeout(SEARCH_TIMEOUT, self.get_threads()?.searches.run_until_dropped(read))
            .in_stage(Stage::Scan)
            .await
        {
            Ok(Err(error)) => Err(confirm_drop(&self.cluster.catalog, table_id, error).await),
            Ok(reply) => reply,
            Err(_) => Err(error!(
                Unavailable,
                "the search has not finished in {SEARCH_TIMEOUT:?}; repeat it, or {ENGINE_ADVICE}"
            )),
        }
    }

    fn get_threads(&self) -> Result<&SearchThreads> {
        let start_threads = || {
            let searches = PolledThreads::start_unpolled("search", self.thread_count, || {
                set_low_priority(NICENESS)
            })?;
            let loads =
                LowPriorityThreads::start("search-load", self.thread_count.div_ceil(2), NICENESS)?;
            loads.handle.spawn(self.cache.clone().run_expiry(self.tables.clone()));
            Ok(SearchThreads { searches, loads })
        };
        self.threads.get_or_init(start_threads).as_ref().map_err(Clone::clone)
    }

    /// Runs the load that `create_load` returns, unless one with `key` is running. A failed one is
    /// repeated by the next search that lacks its result.
    fn start_background_load<F: Future<Output = Result<()>> + Send + 'static>(
        self: &Arc<Self>,
        key: CacheKey,
        create_load: impl FnOnce() -> F,
    ) {
        let Ok(threads) = self.get_threads() else { return };
        let mut keys = self.background_load_keys.lock();
        if keys.len() >= MAX_BACKGROUND_LOAD_COUNT || !keys.insert(key) {
            return;
        }
        drop(keys);
        let key_guard = scopeguard::guard(self.clone(), move |searcher| {
            searcher.background_load_keys.lock().remove(&key);
        });
        let load = create_load();
        threads.loads.handle.spawn(async move {
            let _key_guard = key_guard;
            if let Ok(Err(error)) = timeout(SEARCH_TIMEOUT, load).await {
                tracing::debug!(table_id = %key.table_id, %error, "cannot load data for searches");
            }
        });
    }
}

async fn find_nearest_rows(
    table: &Arc<PinnedTable>,
    request: &SearchQuery,
    offset: u32,
) -> Result<NearestRows> {
    let SearchQuery { vector, k, nprobes, .. } = request;
    ensure!(
        *k >= offset.max(1) && *nprobes != Some(0),
        InvalidInput,
        "k and nprobes must be at least 1"
    );
    ensure!(*k <= MAX_K, LimitExceeded, "k is {k}, over the limit of {MAX_K}; {ENGINE_ADVICE}");
    let schemas = &table.source.schemas;
    let projection = request.columns.as_deref().map(|columns| schemas.get_projection(columns));
    let mut nearest_rows = NearestRows::new(*k as usize, offset as usize, projection.transpose()?);
    let schema = schemas.codec.get_schema();
    let column = VectorColumn::find_in_schema(schema, request.column.as_deref(), vector.len())?;
    let filter = request.filter.as_deref().map(|text| Filter::parse(text, schema)).transpose()?;
    let metric = request.metric.as_deref().map(str::parse).transpose()?;
    let segments = pennon_lance::list_vector_segments(&table.state, &schemas.lance, column.index)?;
    let metric = match metric {
        Some(metric) => metric,
        None => plan::find_default_metric(table, column, &segments).await?,
    };
    let query = Query::new(vector.clone(), metric)?;
    let selection = Selection::new(table, filter.as_ref()).await?;
    let plan = match request.is_exact || selection.is_cheaper_than_index(column) {
        true => Plan::new_exact(&table.state),
        false => Plan::new(table, column, metric, &segments).await?,
    };
    let plan_name = if plan.segments.is_empty() { "exact" } else { "index" };
    metrics::counter!("pennon_searches_total", "plan" => plan_name).increment(1);
    let mut nprobes = nprobes.map(|count| count as usize);
    if (1..*k).contains(&offset) && !plan.segments.is_empty() {
        // More probes than the first page had would find nearer rows, which move its rows to this one.
        let mut first_page = NearestRows::new((k - offset) as usize, 0, None);
        let rank =
            ranking::rank_rows(table, column, &query, &selection, &plan, nprobes, &mut first_page);
        nprobes = Some(Box::pin(rank).await?);
    }
    ranking::rank_rows(table, column, &query, &selection, &plan, nprobes, &mut nearest_rows)
        .await?;
    Ok(nearest_rows)
}
