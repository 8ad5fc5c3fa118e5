//! Loads pages before they are read: for a query plan, and on open, commit and miss.

mod commits;
mod plan;
#[cfg(test)]
mod tests;

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::{StreamExt, future::join_all, stream};
use parking_lot::Mutex;
use pennon_store::Store;
use pennon_transport::encode_message;

pub use self::commits::warm_commit;
use crate::{
    cluster::ClusterView,
    cluster::peers::method,
    fetch::Fetcher,
    pages::PageStore,
    pages::{LoadOptions, StoredFile},
    runtime::NodeRuntime,
    tables::Table,
    tables::TableRegistry,
};

const LOAD_CONCURRENCY: usize = 16;
/// Opening a table warms at most this share of the cache, as a divisor.
const OPEN_BUDGET_DIVISOR: u64 = 16;

const GATEWAY_READER_REPORT_INTERVAL: Duration = Duration::from_secs(2);
const REPORT_TIMEOUT: Duration = Duration::from_millis(500);
const METADATA_WARMING_INTERVAL: Duration = Duration::from_secs(60);

pub struct Prefetcher {
    cluster: Arc<ClusterView>,
    runtime: Arc<NodeRuntime>,
    store: Arc<Store>,
    pages: Arc<PageStore>,
    tables: Arc<TableRegistry>,
    fetcher: Arc<Fetcher>,
    /// Recent plans, oldest first.
    jobs: Mutex<VecDeque<Arc<plan::Job>>>,
}

impl Prefetcher {
    pub fn new(
        cluster: Arc<ClusterView>,
        runtime: Arc<NodeRuntime>,
        store: Arc<Store>,
        pages: Arc<PageStore>,
        tables: Arc<TableRegistry>,
        fetcher: Arc<Fetcher>,
    ) -> Arc<Self> {
        Arc::new(Self { cluster, runtime, store, pages, tables, fetcher, jobs: Mutex::default() })
    }

    /// Records that a Lance client has opened the table, and tells the table's replicas, since any
    /// of them may become the primary. After a pause it also warms the footers and indexes.
    pub fn record_gateway_reader(self: &Arc<Self>, table: &Arc<Table>) {
        let mut reported_at = table.gateway_reported_at.lock();
        let report_age = reported_at.map_or(Duration::MAX, |reported_at| reported_at.elapsed());
        if report_age < GATEWAY_READER_REPORT_INTERVAL {
            return;
        }
        *reported_at = Some(Instant::now());
        *table.gateway_read_at.lock() = *reported_at;
        let (prefetcher, table) = (self.clone(), table.clone());
        self.runtime.background.spawn(async move {
            let (prefetcher, table_id) = (&prefetcher, table.get_id());
            let report = |node_id| async move {
                let request = encode_message(&table_id)?;
                prefetcher
                    .cluster
                    .peers
                    .call(node_id, method::RECORD_GATEWAY_READER, request, REPORT_TIMEOUT)
                    .await
            };
            let replicas = prefetcher.cluster.list_replicas(table.get_id(), None).into_iter();
            join_all(replicas.filter(|node_id| *node_id != prefetcher.cluster.info.id).map(report))
                .await;
            if report_age >= METADATA_WARMING_INTERVAL {
                warm_metadata(prefetcher, &table).await;
            }
        });
    }
}

/// Loads the byte pages that every query of a table reads: its indexes, then its files' footers.
async fn warm_metadata(prefetcher: &Arc<Prefetcher>, table: &Table) {
    let state = table.get_head();
    let Ok(info) = prefetcher.cluster.get_table_info(state.table_id).await else { return };
    let statistics = prefetcher.pages.cache.get_statistics();
    let capacity_bytes = statistics.memory_capacity_bytes.max(statistics.disk_capacity_bytes);
    let max_extent_count =
        (capacity_bytes / OPEN_BUDGET_DIVISOR / crate::pages::BYTE_EXTENT_BYTES) as usize;
    let mut extents = Vec::new();
    for index in state.indices.iter() {
        for file in plan::list_index_files(prefetcher, &info, index).await.unwrap_or_default() {
            // A registered manifest may record any size.
            let extent_indexes = StoredFile::get_extent_indexes(&(0..file.size_bytes))
                .take(max_extent_count - extents.len());
            extents.extend(extent_indexes.map(|extent_index| (file.clone(), extent_index)));
        }
    }
    for data_file in
        state.fragments.values().flat_map(|fragment_state| &fragment_state.fragment.files)
    {
        let file = prefetcher.pages.resolve_gateway_file(&info, data_file);
        let footer_index = file.size_bytes.saturating_sub(1) / crate::pages::BYTE_EXTENT_BYTES;
        extents.push((file, footer_index));
    }
    extents.truncate(max_extent_count);
    let warm_extent = async |(file, extent_index): (StoredFile, u64)| {
        if !prefetcher.pages.cache.contains(file.get_extent_key(extent_index)) {
            prefetcher
                .pages
                .load_byte_extent(&file, extent_index, LoadOptions::PREFETCH)
                .await
                .ok();
        }
    };
    stream::iter(extents).for_each_concurrent(LOAD_CONCURRENCY, warm_extent).await;
}
