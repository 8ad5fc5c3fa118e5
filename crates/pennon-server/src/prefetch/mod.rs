//! Loads pages before they are read: for a query plan, and on open, commit and miss.

mod plan;

use std::{
    collections::VecDeque,
    sync::{Arc, atomic::Ordering},
};

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use pennon_cache::Admission;
use pennon_core::{Delta, Operation, Result};
use pennon_store::Priority;
use tokio::sync::Semaphore;

use crate::{
    Node, Table,
    pages::{FragmentPages, LoadOptions, RowSource, StoredFile},
};

/// Unrequested prefetch tasks in flight. Further ones are skipped.
const MAX_TASK_COUNT: usize = 256;
/// A miss loads the other extents of its aligned group of this many.
const NEIGHBOUR_GROUP_EXTENT_COUNT: u32 = 8;
const LOAD_CONCURRENCY: usize = 16;
/// Opening a table warms at most this share of the cache, as a divisor.
const OPEN_BUDGET_DIVISOR: u64 = 16;

pub struct PrefetchState {
    task_permits: Arc<Semaphore>,
    /// Recent plans, oldest first.
    jobs: Mutex<VecDeque<Arc<plan::Job>>>,
}

impl Default for PrefetchState {
    fn default() -> Self {
        Self { task_permits: Arc::new(Semaphore::new(MAX_TASK_COUNT)), jobs: Mutex::default() }
    }
}

fn spawn_prefetch(node: &Node, prefetch: impl Future<Output = Result<()>> + Send + 'static) {
    let Ok(permit) = node.prefetches.task_permits.clone().try_acquire_owned() else {
        return metrics::counter!("pennon_skipped_prefetches_total").increment(1);
    };
    node.background.spawn(async move {
        if let Err(error) = prefetch.await {
            tracing::debug!(%error, "a prefetch failed");
        }
        drop(permit);
    });
}

/// After a miss, loads the extents around it, unless that would evict others or delay other misses.
pub fn warm_neighbours(
    node: &Arc<Node>,
    source: &RowSource,
    pages: &FragmentPages,
    extent_index: u32,
) {
    if node.admission.extent_loads.available_permits() < 4 * NEIGHBOUR_GROUP_EXTENT_COUNT as usize {
        return;
    }
    let statistics = node.cache.get_statistics();
    let has_free_space = statistics.memory_live_bytes < statistics.memory_capacity_bytes / 4 * 3
        || statistics.disk_live_bytes < statistics.disk_capacity_bytes / 4 * 3;
    let start = extent_index - extent_index % NEIGHBOUR_GROUP_EXTENT_COUNT;
    for neighbour_index in start..pages.count_extents().min(start + NEIGHBOUR_GROUP_EXTENT_COUNT) {
        let key = pages.layout.get_extent_key(neighbour_index);
        if has_free_space && neighbour_index != extent_index && !node.cache.contains(key) {
            let (owned_node, source, pages) = (node.clone(), source.clone(), pages.clone());
            spawn_prefetch(node, async move {
                owned_node
                    .load_row_extent(&source, &pages, neighbour_index, LoadOptions::PREFETCH)
                    .await
                    .map(drop)
            });
        }
    }
}

/// Loads the row pages of a commit that no fill has brought to this replica: from the writer for
/// a native commit, and from the store for a Lance client's commit to a table that is fetched.
pub fn warm_commit(node: &Arc<Node>, table: &Arc<Table>, delta: &Arc<Delta>) {
    let is_native = match delta.operation {
        Operation::Create | Operation::Append | Operation::Upsert => true,
        Operation::Lance { .. } if table.fetch_count.load(Ordering::Relaxed) > 0 => false,
        _ => return,
    };
    let definition = table.read_history(|history| history.get_head().definition.clone());
    let is_missing =
        |pages: &FragmentPages| pages.iter_extent_keys().any(|key| !node.cache.contains(key));
    let missing_fragments: Vec<_> = (delta.change.added_fragments.iter())
        .map(|state| {
            FragmentPages::new(delta.table_id, definition.schema_hash, state.fragment.clone())
        })
        .filter(is_missing)
        .collect();
    if missing_fragments.is_empty() {
        return;
    }
    let (owned_node, table) = (node.clone(), table.clone());
    spawn_prefetch(node, async move {
        let (node, table_id) = (&owned_node, table.get_id());
        let source = RowSource { table_id, schemas: table.get_schema(&definition)? };
        for pages in missing_fragments {
            let warm_extent = async |extent_index| {
                let key = pages.layout.get_extent_key(extent_index);
                let mut holders = node.list_extent_replicas(table_id, &pages, extent_index);
                if !holders.contains(&node.info.id) || node.cache.contains(key) {
                    return;
                }
                if !is_native {
                    let options =
                        LoadOptions { priority: Priority::Prefetch, admission: Admission::Scan };
                    node.load_row_extent(&source, &pages, extent_index, options).await.ok();
                    return;
                }
                holders.extend(
                    node.list_replicas(table_id, None).first().filter(|id| !holders.contains(id)),
                );
                if let Some(extent) = node.peers.find_extent(&holders, key).await {
                    node.cache.insert_with_backpressure(key, extent, Admission::Normal).await;
                }
            };
            stream::iter(0..pages.count_extents())
                .for_each_concurrent(LOAD_CONCURRENCY, warm_extent)
                .await;
        }
        Ok(())
    });
}

/// Loads the byte pages that every query of a table reads: its indexes, then its files' footers.
pub async fn warm_metadata(node: &Arc<Node>, table: &Table) {
    let state = table.get_head();
    let Ok(info) = node.get_table_info(state.table_id).await else { return };
    let mut extents = Vec::new();
    for index in state.indices.iter() {
        for file in plan::list_index_files(node, &info, index).await.unwrap_or_default() {
            let extent_indexes = StoredFile::get_extent_indexes(&(0..file.size_bytes));
            extents.extend(extent_indexes.map(|extent_index| (file.clone(), extent_index)));
        }
    }
    for data_file in
        state.fragments.values().flat_map(|fragment_state| &fragment_state.fragment.files)
    {
        let file = StoredFile::for_data_file(&info.location, data_file);
        let footer_index = file.size_bytes.saturating_sub(1) / crate::pages::BYTE_EXTENT_BYTES;
        extents.push((file, footer_index));
    }
    let statistics = node.cache.get_statistics();
    let capacity_bytes = statistics.memory_capacity_bytes.max(statistics.disk_capacity_bytes);
    extents.truncate(
        (capacity_bytes / OPEN_BUDGET_DIVISOR / crate::pages::BYTE_EXTENT_BYTES) as usize,
    );
    let warm_extent = async |(file, extent_index): (StoredFile, u64)| {
        if !node.cache.contains(file.get_extent_key(extent_index)) {
            node.load_byte_extent(&file, extent_index, LoadOptions::PREFETCH).await.ok();
        }
    };
    stream::iter(extents).for_each_concurrent(LOAD_CONCURRENCY, warm_extent).await;
}
