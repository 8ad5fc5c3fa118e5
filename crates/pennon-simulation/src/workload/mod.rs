//! A simulated cache node: the production catalog client, with a model in place of Lance files.

mod administration;
pub mod lifecycle;
mod reads;
mod writes;

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::FutureExt;
use parking_lot::Mutex;
use pennon_catalog_client::{CatalogClient, CatalogClientConfig, FeedSink};
use pennon_core::{
    CacheNodeInfo, Delta, ErrorKind, NodeId, Result, SharedObjectId, TableHistory, TableId,
    TableInfo, error,
};
use pennon_proto::catalog::build_system_clock;
use pennon_store::Store;
use rand::random_range;
use rand::seq::IteratorRandom;

pub use self::administration::change_voter;
pub use self::writes::{LAGGING_NODE_MESSAGE, build_stale_delta};
use crate::environment::network::Interface;
use crate::environment::store::connect_to_store;
use crate::environment::{HostId, sleep_ms};
use crate::history::{FeedEvent, HISTORY, Span, Timestamp, get_timestamp};
use crate::settings::{CLUSTER_SECRET, has_planted_bug};

#[derive(Default)]
struct Tables(Mutex<BTreeMap<TableId, TableHistory>>);

impl FeedSink for Tables {
    fn install_table(&self, history: TableHistory) {
        let head = history.get_head().clone();
        let previous = self.0.lock().insert(head.table_id, history);
        HISTORY.lock().feed_events.push(FeedEvent {
            table_id: head.table_id,
            previous_version: previous.map(|history| history.get_head().version),
            version: head.version,
            transaction_id: head.transaction_id,
            is_delta: false,
        });
    }

    fn apply_delta(&self, delta: Arc<Delta>) {
        let mut tables = self.0.lock();
        let history = tables.get_mut(&delta.table_id);
        HISTORY.lock().feed_events.push(FeedEvent {
            table_id: delta.table_id,
            previous_version: history.as_ref().map(|history| history.get_head().version),
            version: delta.version,
            transaction_id: delta.transaction_id,
            is_delta: true,
        });
        // The checkers report a delta that does not apply.
        let _ = history.map(|history| history.apply_delta(delta));
    }

    fn drop_table(&self, table_id: TableId) {
        self.0.lock().remove(&table_id);
    }
}

pub struct CacheNode {
    host_id: HostId,
    catalog: CatalogClient,
    store: Arc<Store>,
    tables: Arc<Tables>,
    /// The object that the next small file may join.
    shared_object_id: Mutex<SharedObjectId>,
}

impl CacheNode {
    fn start(host_id: HostId, catalog_ids: &[HostId], is_registered: bool) -> Arc<Self> {
        let addresses = catalog_ids.iter().map(HostId::to_string).collect();
        let (rpc_address, url) = (host_id.to_string(), format!("http://{host_id}"));
        let node =
            CacheNodeInfo { id: NodeId(host_id), rpc_address, url, is_draining: false, zone: None };
        let config = CatalogClientConfig {
            node: is_registered.then_some(node),
            ..CatalogClientConfig::new(addresses, CLUSTER_SECRET.into())
        };
        let tables = Arc::new(Tables::default());
        let (interface, clock) = (Interface::new(host_id), build_system_clock());
        let catalog =
            CatalogClient::start_with_environment(config, tables.clone(), interface, clock);
        let (catalog, store) = (catalog.expect("a valid configuration"), connect_to_store(host_id));
        Arc::new(Self { host_id, catalog, store, tables, shared_object_id: Mutex::default() })
    }

    fn end_span(&self, start: Timestamp) -> Span {
        Span { host_id: self.host_id, start, end: get_timestamp() }
    }

    /// A table from this node's metadata, which may be stale.
    fn choose_table(&self) -> Option<Arc<TableInfo>> {
        let metadata = self.catalog.get_metadata();
        let info = metadata.tables.values().choose(&mut rand::rng())?.clone();
        HISTORY.lock().tables.entry(info.id).or_default().location = info.location.clone();
        Some(info)
    }

    async fn open_table(&self, table_id: TableId) -> Result<TableHistory> {
        self.catalog.subscribe(table_id).await?;
        let history = self.tables.0.lock().get(&table_id).cloned();
        history.ok_or_else(|| error!(Unavailable, "the subscription to table {table_id} has ended"))
    }
}

/// Starts operations at random, in an open loop.
pub async fn run_cache_node(host_id: HostId, catalog_ids: Vec<HostId>) {
    let mut node = CacheNode::start(host_id, &catalog_ids, true);
    loop {
        sleep_ms(random_range(0..80)).await;
        // A node that has seen a lost commit exits. It is started again, so that the checkers run.
        let failure = node.catalog.wait_for_failure().now_or_never();
        if let Some(cause) = failure.filter(|it| it.kind == ErrorKind::Conflict) {
            assert!(has_planted_bug(), "durability: {cause}");
            node = CacheNode::start(host_id, &catalog_ids, true);
        }
        let node = node.clone();
        match random_range(0..100) {
            0..40 => tokio::spawn(writes::write_rows(node)),
            40..50 => tokio::spawn(writes::retry_transaction(node)),
            50..56 => tokio::spawn(writes::compact_table(node)),
            56..85 => tokio::spawn(reads::read_latest_version(node)),
            85..93 => tokio::spawn(reads::read_old_version(node)),
            93..96 => tokio::spawn(administration::pin_version(node)),
            96..99 => tokio::spawn(administration::create_table(node)),
            _ => tokio::spawn(administration::close_or_drop_table(node)),
        };
    }
}

/// Passes one read barrier after another, and appends the start and end time of each to `spans_ms`.
/// Stops at the first error.
pub async fn run_barrier_loop(
    host_id: HostId,
    catalog_ids: Vec<HostId>,
    spans_ms: Arc<Mutex<Vec<(u64, u64)>>>,
) {
    let node = CacheNode::start(host_id, &catalog_ids, false);
    let mut start_ms = get_timestamp().time_ms;
    while node.catalog.pass_read_barrier().await.is_ok() {
        let end_ms = get_timestamp().time_ms;
        spans_ms.lock().push((std::mem::replace(&mut start_ms, end_ms), end_ms));
    }
}

/// Reads every table through a new client, and records the result as final.
pub async fn run_audit(host_id: HostId, catalog_ids: Vec<HostId>) {
    let node = CacheNode::start(host_id, &catalog_ids, false);
    while reads::read_all_tables(&node).await.is_err() {
        sleep_ms(100).await;
    }
}
