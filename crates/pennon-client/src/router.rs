//! The cached routing map. It is only a hint, since any node answers any request correctly.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    convert::Infallible,
    hash::Hash,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use arc_swap::{ArcSwap, ArcSwapOption};
use bytes::Bytes;
use parking_lot::Mutex;
use pennon_core::{NodeId, Result, TableId, TablePlacement, ensure};
use pennon_proto::{
    catalog::{TimeEstimate, build_system_clock},
    service::{CacheNodeStatus, RoutingMap, RoutingMapRequest, method},
};
use pennon_transport::{Connector, Credential, Health, TcpConnector};
use smallvec::SmallVec;
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

use crate::{
    ClientOptions,
    bootstrap::SeedUrls,
    fetched_rows::TableSchema,
    node::Node,
    options::MAX_TIMEOUT,
    request::{ReplicaChoice, Request, RetryState},
    sent_writes::SentWrites,
    writer_ids::WriterIds,
};

/// Every client learns of a placement change or a failed node at the same time, so each waits a
/// random share of this before it refreshes. Until then, nodes forward its misrouted fetches.
const MAX_REFRESH_DELAY: Duration = Duration::from_secs(2);
/// The delay ends after this many requests with an outdated map, beside which a refresh is cheap.
const MAX_OUTDATED_REQUEST_COUNT: u64 = 256;
/// The placements of up to this many tables are cheaper to fetch than the list of moved tables.
const MAX_DIRECT_TABLE_COUNT: usize = 32;
/// The placements of one request. Applying 100,000 at once would stall the client's other requests.
const REFRESH_BATCH_SIZE: usize = 1024;
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(100);
/// The reply to a write has no placement epoch, so a writer refreshes a map of this age.
const MAX_MAP_AGE: Duration = Duration::from_secs(1);
const REFRESH_TIMEOUT: Duration = Duration::from_secs(2);
/// A smaller lead of the wall clock over the monotonic clock is ignored.
const MIN_SUSPENSION_MS: u64 = 100;
/// A read leaves its preferred replica once that has this many requests in flight beyond twice
/// those of another one.
const PREFERRED_QUEUE_MARGIN: usize = 64;

pub(crate) type NodeMap = BTreeMap<NodeId, Arc<Node>>;

type WeakMap<K, V> = Mutex<HashMap<K, Weak<V>>>;

/// Returns the live value of `key`, or else inserts the result of `build_value`.
fn get_or_insert<K: Eq + Hash, V, E>(
    map: &WeakMap<K, V>,
    key: K,
    build_value: impl FnOnce(&K) -> Result<Arc<V>, E>,
) -> Result<Arc<V>, E> {
    let mut map = map.lock();
    if let Some(value) = map.get(&key).and_then(Weak::upgrade) {
        return Ok(value);
    }
    if map.len() == map.capacity() {
        map.retain(|_, value| value.strong_count() > 0);
    }
    let value = build_value(&key)?;
    map.insert(key, Arc::downgrade(&value));
    Ok(value)
}

/// What a client remembers about a table while it has a handle to it.
#[derive(Default)]
pub(crate) struct TableEntry {
    pub id: TableId,
    /// `None` until it has been looked up.
    pub placement: ArcSwapOption<TablePlacement>,
    pub schema: ArcSwapOption<TableSchema>,
    /// The highest version read or written, or 0.
    pub seen_version: AtomicU64,
    /// Counts the replies that may have shown a version above `seen_version`.
    pub unknown_version_count: AtomicU64,
    /// One more than `unknown_version_count` at the start of the last linearizable read. It is 0
    /// before the first, when `seen_version` may be below what a dropped handle has seen.
    pub linearized_count: AtomicU64,
    /// Whether the table's id is in `Router::external_table_ids`.
    pub has_external_client: AtomicBool,
    pub writer_ids: WriterIds,
    /// About the mean size of the rows in the last reply that had some, or 0.
    pub row_bytes: AtomicU64,
}

pub(crate) struct Router {
    pub options: ClientOptions,
    pub nodes: ArcSwap<NodeMap>,
    pub retry_state: RetryState,
    pub sent_writes: Mutex<SentWrites>,
    /// See [`crate::Table::register_external_client`]. Such a client can outlive every handle.
    pub external_table_ids: Mutex<HashSet<TableId>>,
    /// Counts the replies that may have shown a drop or an unknown version. Each counts toward the
    /// `unknown_version_count` of every table, because a reply need not name the table.
    pub unknown_state_count: AtomicU64,
    /// Whether the cluster keeps second copies on disk, so that they should not be read.
    pub has_disk_tier: AtomicBool,
    seed_urls: SeedUrls,
    connector: Arc<dyn Connector>,
    tables: WeakMap<TableId, TableEntry>,
    /// Tables share equal placements and schemas, which then stay in the CPU's cache.
    placements: WeakMap<TablePlacement, TablePlacement>,
    schemas: WeakMap<(u64, Bytes), TableSchema>,
    placement_epoch: AtomicU64,
    cluster_time: TimeEstimate,
    is_refreshing: AtomicBool,
    /// The calls of `start_refresh` since the last refresh.
    outdated_request_count: AtomicU64,
    is_refresh_urgent: watch::Sender<bool>,
    refreshed_at: Mutex<Instant>,
}

impl Router {
    pub async fn connect(seed_urls: SeedUrls, mut options: ClientOptions) -> Result<Arc<Self>> {
        ensure!(
            options.connections_per_node > 0,
            InvalidInput,
            "connections_per_node must be at least 1"
        );
        pennon_core::names::check_zone(options.zone.as_deref())?;
        options.read_timeout = options.read_timeout.min(MAX_TIMEOUT);
        options.write_timeout = options.write_timeout.min(MAX_TIMEOUT);
        let tls = seed_urls.uses_tls.then(|| options.build_tls_config());
        let router = Arc::new(Self {
            connector: Arc::new(
                TcpConnector::new(tls.as_ref())?.with_observer(options.socket_observer.clone()),
            ),
            options,
            seed_urls: seed_urls.exclude_catalog(),
            nodes: ArcSwap::default(),
            retry_state: RetryState::default(),
            sent_writes: Mutex::default(),
            external_table_ids: Mutex::default(),
            unknown_state_count: 0.into(),
            tables: Mutex::default(),
            placements: Mutex::default(),
            schemas: Mutex::default(),
            placement_epoch: 0.into(),
            cluster_time: TimeEstimate::new(build_system_clock()),
            has_disk_tier: false.into(),
            is_refreshing: false.into(),
            outdated_request_count: 0.into(),
            is_refresh_urgent: watch::Sender::new(false),
            refreshed_at: Mutex::new(Instant::now()),
        });
        router.discover_nodes().await?;
        let map = router.fetch_map(Vec::new(), None, router.options.read_timeout).await?;
        router.placement_epoch.store(map.placement_epoch, Relaxed);
        router.install_nodes(&map.cache_nodes);
        Ok(router)
    }

    pub fn get_table_entry(&self, id: TableId) -> Arc<TableEntry> {
        let Ok(entry) = get_or_insert::<_, _, Infallible>(&self.tables, id, |_| {
            let has_external_client = self.external_table_ids.lock().contains(&id).into();
            Ok(Arc::new(TableEntry { id, has_external_client, ..TableEntry::default() }))
        });
        entry
    }

    pub fn intern_placement(&self, placement: TablePlacement) -> Arc<TablePlacement> {
        let build_value = |key: &TablePlacement| Ok::<_, Infallible>(Arc::new(key.clone()));
        let Ok(placement) = get_or_insert(&self.placements, placement, build_value);
        placement
    }

    pub fn intern_schema(&self, hash: u64, ipc_stream: &[u8]) -> Result<Arc<TableSchema>> {
        let key = (hash, Bytes::copy_from_slice(ipc_stream));
        get_or_insert(&self.schemas, key, |key| TableSchema::parse(hash, key.1.clone()))
    }

    pub async fn get_placement(
        self: &Arc<Self>,
        table: &TableEntry,
    ) -> Result<Arc<TablePlacement>> {
        if let Some(placement) = table.placement.load_full() {
            return Ok(placement);
        }
        let mut map =
            Box::pin(self.fetch_map(vec![table.id], None, self.options.read_timeout)).await?;
        self.observe_epoch(map.placement_epoch);
        // A node that does not know the table yet is asked again by the next request.
        let placement = map.placements.pop().map(|(_, placement)| self.intern_placement(placement));
        // So is one that lags: a refresh reloads only tables that move after the router's epoch.
        if map.placement_epoch >= self.placement_epoch.load(Relaxed) {
            table.placement.store(placement.clone());
        }
        Ok(placement.unwrap_or_default())
    }

    /// Whether reads go only to the primary of `replica_ids`. Reading both of two replicas would keep
    /// each hot row in the RAM of two nodes. A hot shard has more than two.
    pub fn is_second_copy_spared(&self, replica_ids: &[NodeId]) -> bool {
        replica_ids.len() == 2 && self.has_disk_tier.load(Relaxed)
    }

    /// The healthiest of `replica_ids` that is neither down nor in `excluded_ids`. By default it is
    /// one in the client's zone.
    pub fn select_replica<'a>(
        &self,
        nodes: &'a NodeMap,
        replica_ids: &[NodeId],
        choice: ReplicaChoice,
        excluded_ids: &[NodeId],
    ) -> Option<&'a Arc<Node>> {
        let ids = replica_ids.iter().filter(|id| !excluded_ids.contains(id));
        let replicas = ids.filter_map(|id| nodes.get(id)).map(|node| (node, node.get_health()));
        let replicas: SmallVec<[_; 4]> = replicas.filter(|it| it.1 < Health::Down).collect();
        let list_replicas = |max_health: Health| {
            replicas.iter().filter(move |replica| replica.1 <= max_health).map(|replica| replica.0)
        };
        let best_health = replicas.iter().map(|replica| replica.1).min()?;
        let mut best_replicas = list_replicas(best_health);
        let estimate_cost = |node: &&Arc<Node>| (node.estimate_read_cost(), rand::random::<u32>());
        let preferred_node = match choice {
            ReplicaChoice::Primary => return list_replicas(Health::Stalled).next(),
            ReplicaChoice::First => return best_replicas.next(),
            ReplicaChoice::Default => {
                let local_replicas = best_replicas.clone().filter(|node| node.is_in_client_zone);
                let primary = best_replicas.clone().next();
                (local_replicas.min_by_key(estimate_cost))
                    .or(primary.filter(|_| self.is_second_copy_spared(replica_ids)))
            }
            ReplicaChoice::LeastBusy => None,
        };
        // A slow replica still takes the load that would overwhelm the others.
        let usable_replicas = list_replicas(best_health.max(Health::Slow));
        let has_short_queue = |node: &&Arc<Node>| {
            let count = node.get_in_flight_count();
            (usable_replicas.clone())
                .all(|it| count <= 2 * it.get_in_flight_count() + PREFERRED_QUEUE_MARGIN)
        };
        (preferred_node.or_else(|| best_replicas.min_by_key(estimate_cost)))
            .filter(has_short_queue)
            .or_else(|| usable_replicas.min_by_key(estimate_cost))
    }

    /// The monotonic clock stops while the host is suspended, so a lead of the wall clock counts.
    pub fn estimate_cluster_time_ms(&self) -> u64 {
        self.cluster_time.get_time_ms() + self.find_suspension_ms().unwrap_or(0)
    }

    fn find_suspension_ms(&self) -> Option<u64> {
        Some(self.cluster_time.get_wall_clock_lead_ms()).filter(|ms| *ms >= MIN_SUSPENSION_MS)
    }

    /// Asks a node for the time if the local clocks disagree: a suspension of the host looks the
    /// same as a wall clock that was set forward.
    pub async fn synchronize_time(self: &Arc<Self>) {
        if self.find_suspension_ms().is_some()
            && let Err(error) = Box::pin(self.fetch_map(Vec::new(), None, REFRESH_TIMEOUT)).await
        {
            tracing::debug!(%error, "cannot read the cluster's time");
        }
    }

    /// The next latest read of each table is linearizable.
    pub fn require_linearizable_reads(&self) {
        self.unknown_state_count.fetch_add(1, Relaxed);
    }

    pub fn observe_epoch(self: &Arc<Self>, placement_epoch: u64) {
        if placement_epoch > self.placement_epoch.load(Relaxed) {
            self.start_refresh();
        }
    }

    pub fn refresh_if_old(self: &Arc<Self>) {
        if self.refreshed_at.lock().elapsed() > MAX_MAP_AGE {
            self.start_refresh();
        }
    }

    /// Refreshes the map within `MAX_REFRESH_DELAY`, or at once if no node is healthy.
    pub fn start_refresh(self: &Arc<Self>) {
        if self.outdated_request_count.fetch_add(1, Relaxed) == MAX_OUTDATED_REQUEST_COUNT
            || !self.nodes.load().values().any(|node| node.is_healthy())
        {
            self.is_refresh_urgent.send_replace(true);
        }
        if self.is_refreshing.load(Relaxed) || self.is_refreshing.swap(true, Relaxed) {
            return;
        }
        let (router, mut is_urgent) = (Arc::downgrade(self), self.is_refresh_urgent.subscribe());
        tokio::spawn(async move {
            let delay = MAX_REFRESH_DELAY.mul_f64(rand::random());
            // A timeout is the usual case.
            let _ = timeout(delay, is_urgent.wait_for(|is_urgent| *is_urgent)).await;
            let Some(router) = router.upgrade() else { return };
            if let Err(error) = router.refresh_map().await {
                tracing::debug!(%error, "cannot refresh the routing map");
                // Every node may have a new address. The next failed request repeats this.
                let _ = router.discover_nodes().await;
            }
            *router.refreshed_at.lock() = Instant::now();
            router.is_refresh_urgent.send_replace(false);
            router.outdated_request_count.store(0, Relaxed);
            tokio::time::sleep(MIN_REFRESH_INTERVAL).await;
            router.is_refreshing.store(false, Relaxed);
        });
    }

    async fn discover_nodes(&self) -> Result<()> {
        let status = self.seed_urls.fetch_status(&self.options).await?;
        ensure!(
            !status.cache_nodes.is_empty(),
            Unavailable,
            "no cache node has joined the cluster"
        );
        self.has_disk_tier.store(status.has_disk_tier, Relaxed);
        self.install_nodes(&status.cache_nodes);
        Ok(())
    }

    async fn refresh_map(self: &Arc<Self>) -> Result<()> {
        let known_epoch = self.placement_epoch.load(Relaxed);
        let (mut table_ids, mut epoch) = (None, None);
        if self.tables.lock().len() > MAX_DIRECT_TABLE_COUNT {
            let changes = self.fetch_map(Vec::new(), Some(known_epoch), REFRESH_TIMEOUT).await?;
            if changes.placement_epoch <= known_epoch {
                return Ok(());
            }
            (table_ids, epoch) = (changes.moved_table_ids, Some(changes.placement_epoch));
        }
        let (mut remaining_ids, mut refreshed_ids) =
            (self.list_open_ids(table_ids.as_deref()), HashSet::new());
        loop {
            let batch_ids =
                remaining_ids.split_off(remaining_ids.len().saturating_sub(REFRESH_BATCH_SIZE));
            let tables = self.find_table_entries(Some(&batch_ids));
            let mut map = self.fetch_map(batch_ids, None, REFRESH_TIMEOUT).await?;
            // The node that answered may not have seen the changes yet.
            if map.placement_epoch < epoch.unwrap_or(known_epoch + 1) {
                return Ok(());
            }
            let min_epoch = *epoch.get_or_insert(map.placement_epoch);
            self.install_nodes(&map.cache_nodes);
            for (table_id, placement) in map.placements.drain(..) {
                let Some(table) = tables.get(&table_id) else { continue };
                table.placement.store(Some(self.intern_placement(placement)));
            }
            refreshed_ids.extend(tables.into_keys());
            if remaining_ids.is_empty() {
                self.placement_epoch.store(min_epoch, Relaxed);
                break;
            }
        }
        // A table that was opened during the requests is looked up again.
        let mut new_ids = self.list_open_ids(table_ids.as_deref());
        new_ids.retain(|table_id| !refreshed_ids.contains(table_id));
        self.find_table_entries(Some(&new_ids)).values().for_each(|it| it.placement.store(None));
        Ok(())
    }

    /// The ids that may have a handle: all of them, or those of `table_ids`.
    fn list_open_ids(&self, table_ids: Option<&[TableId]>) -> Vec<TableId> {
        let tables = self.tables.lock();
        match table_ids {
            Some(table_ids) => {
                table_ids.iter().copied().filter(|id| tables.contains_key(id)).collect()
            }
            None => tables.keys().copied().collect(),
        }
    }

    /// The tables with a handle: all of them, or those of `table_ids`.
    pub fn find_table_entries(
        &self,
        table_ids: Option<&[TableId]>,
    ) -> HashMap<TableId, Arc<TableEntry>> {
        let tables = self.tables.lock();
        let find_entry = |id: &TableId| Some((*id, tables.get(id)?.upgrade()?));
        match table_ids {
            Some(table_ids) => table_ids.iter().filter_map(find_entry).collect(),
            None => tables.keys().filter_map(find_entry).collect(),
        }
    }

    async fn fetch_map(
        self: &Arc<Self>,
        table_ids: Vec<TableId>,
        known_epoch: Option<u64>,
        timeout: Duration,
    ) -> Result<RoutingMap> {
        let message = RoutingMapRequest { table_ids, known_epoch };
        let request = Request::new_read(self, method::GET_ROUTING_MAP, &message)?;
        let sent_at = Instant::now();
        let map: RoutingMap = Request { timeout, ..request }.send_and_decode().await?;
        self.cluster_time.record_reply(sent_at, map.unix_time_ms);
        Ok(map)
    }

    /// Keeps the connections of each node whose address is unchanged.
    fn install_nodes(&self, statuses: &[CacheNodeStatus]) {
        let old_nodes = self.nodes.load();
        let credential = Credential::ApiKey(self.options.api_key.clone());
        let get_node = |status: &CacheNodeStatus| {
            let node = match old_nodes.get(&status.id) {
                Some(node)
                    if node.get_address() == status.rpc_address
                        && node.url == status.url
                        && node.zone == status.zone =>
                {
                    node.clone()
                }
                _ => Arc::new(Node::new(status, &self.options, &self.connector, &credential)),
            };
            node.set_reachable(status.is_reachable);
            (status.id, node)
        };
        if !statuses.is_empty() {
            self.nodes.store(Arc::new(statuses.iter().map(get_node).collect()));
        }
    }
}
