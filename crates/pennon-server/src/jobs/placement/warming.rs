//! Copies a table's cached row pages from its other replicas before this node serves it.
//!
//! Tables pass two queues in the order in which they were started: one to subscribe, and one to
//! copy. A table keeps its turn until it is complete, so it serves as early as it can, and one with
//! nothing to copy waits for no other's copy.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use pennon_cache::{Extent, ExtentKey};
use pennon_core::{NodeId, Result, TableId, TablePlacement, TableState, Version};
use pennon_proto::catalog::LoadReport;
use pennon_transport::{decode_message, encode_message};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    Placer, ShardIndexes,
    extents::{ShardExtent, iter_shard_extents, select_admission},
};
use crate::{cluster::peers::method, tables::Table};

/// A request to a peer asks for at least this much.
const BATCH_BYTES: u64 = Extent::TARGET_BYTES as u64 / 2;
/// The batch size of a table with `HOT_COPY_COUNT` copies or more. Its replicas may be overloaded
/// until the new copies serve, and each request then waits in their queue. See journal/scale.md.
const HOT_BATCH_BYTES: u64 = 8 * BATCH_BYTES;
const HOT_COPY_COUNT: usize = 4;
const PEER_TIMEOUT: Duration = Duration::from_secs(2);
/// Without a peer's report, its tables are warmed last.
const LOAD_REPORT_TIMEOUT: Duration = Duration::from_millis(250);
/// A compaction during one pass makes new extents, which the next pass copies.
const MAX_PASS_COUNT: usize = 3;
/// Subscribing to a table and building its indexes cost as much as copying this many bytes.
const TABLE_OVERHEAD_BYTES: f32 = 1e6;

/// Extents by the nodes that may hold them.
type MissingExtents = BTreeMap<Vec<NodeId>, Vec<ShardExtent>>;

/// A node that restarts warms thousands of tables. These bounds keep that from delaying the
/// catalog's read barriers and the peers' fetches.
pub struct WarmingPermits {
    pub subscriptions: Arc<Semaphore>,
    copies: Semaphore,
}

impl Default for WarmingPermits {
    fn default() -> Self {
        Self { subscriptions: Arc::new(Semaphore::new(4)), copies: Semaphore::new(2) }
    }
}

/// The fetches a second that each byte of a table gets on `node_ids`. Warming the highest first
/// takes the most load off those nodes in the least time.
pub async fn measure_priorities(
    placer: &Placer,
    node_ids: BTreeSet<NodeId>,
) -> BTreeMap<TableId, f32> {
    let fetch_report = async |node_id| {
        let peers = &placer.cluster.peers;
        let call = peers.call(node_id, method::GET_LOAD_REPORT, Bytes::new(), LOAD_REPORT_TIMEOUT);
        decode_message::<LoadReport>(&call.await?)
    };
    let reports = join_all(node_ids.into_iter().map(fetch_report)).await;
    let mut priorities = BTreeMap::new();
    for table in reports.into_iter().flatten().flat_map(|report| report.tables) {
        *priorities.entry(table.table_id).or_default() +=
            table.fetches_per_s / (table.cached_bytes as f32 + TABLE_OVERHEAD_BYTES);
    }
    priorities
}

/// Sets `needs_store` if all that remains is a key index over rows that no peer has cached.
pub async fn warm_table(
    placer: &Arc<Placer>,
    table_id: TableId,
    shards: &ShardIndexes,
    subscription_permit: OwnedSemaphorePermit,
    permits: &WarmingPermits,
    needs_store: &AtomicBool,
) -> Result<()> {
    let table = placer.tables.open_table(table_id).await?;
    drop(subscription_permit);
    if table.get_version() >= Version::FIRST {
        table.wait_for_index(table.get_version()).await?;
        let is_complete = copy_table(placer, &table, shards, permits).await;
        if is_key_index_used(placer, &table).await {
            needs_store.store(!is_complete, Ordering::Relaxed);
            placer.tables.prepare_keys(&table).await?;
        }
    }
    table.is_warm.store(true, Ordering::Relaxed);
    Ok(())
}

/// Returns whether this node now has every row page of `shards`.
async fn copy_table(
    placer: &Placer,
    table: &Table,
    shards: &ShardIndexes,
    permits: &WarmingPermits,
) -> bool {
    let list_missing = || {
        let metadata = placer.cluster.catalog.get_metadata();
        let placement = metadata.placements.get(&table.get_id())?.clone();
        let extents = list_missing_extents(placer, &table.get_head(), &placement, shards);
        (!extents.is_empty()).then_some((placement, extents))
    };
    match list_missing() {
        None => return true,
        Some((_, extents)) if extents.keys().all(Vec::is_empty) => return false,
        Some(_) => {}
    }
    let _permit = permits.copies.acquire().await;
    for _ in 0..MAX_PASS_COUNT {
        let Some((placement, extents)) = list_missing() else { return true };
        let is_hot = placer.cluster.list_replicas(table.get_id(), None).len() >= HOT_COPY_COUNT;
        let min_batch_bytes = if is_hot { HOT_BATCH_BYTES } else { BATCH_BYTES };
        if !copy_extents(placer, &placement, extents, min_batch_bytes).await {
            break;
        }
    }
    false
}

fn list_missing_extents(
    placer: &Placer,
    state: &TableState,
    placement: &TablePlacement,
    shards: &ShardIndexes,
) -> MissingExtents {
    let (own_id, metadata) = (placer.cluster.info.id, placer.cluster.catalog.get_metadata());
    let list_holders = |shard_index: &u32| {
        // After a split, the replicas of other shards may hold the extent.
        let mut node_ids: Vec<_> = placement.shards.iter().flatten().copied().collect();
        node_ids.retain(|id| *id != own_id && !metadata.unreachable_nodes.contains(id));
        node_ids.sort_by_key(|id| {
            let replicas = placement.shards.get(*shard_index as usize);
            // Nodes that warm the same table start with different replicas.
            let rank = xxh3_64_with_seed(&id.0.to_le_bytes(), own_id.0);
            (!replicas.is_some_and(|replicas| replicas.contains(id)), rank)
        });
        node_ids.dedup();
        (*shard_index, node_ids)
    };
    let holders: BTreeMap<u32, Vec<NodeId>> = shards.iter().map(list_holders).collect();
    let mut missing_extents = MissingExtents::new();
    for extent in iter_shard_extents(state, placement, shards) {
        if !placer.pages.cache.contains(extent.key) {
            missing_extents.entry(holders[&extent.shard_index].clone()).or_default().push(extent);
        }
    }
    missing_extents
}

/// Returns whether another pass may find more: an extent was copied, or a peer did not answer.
async fn copy_extents(
    placer: &Placer,
    placement: &TablePlacement,
    missing_extents: MissingExtents,
    min_batch_bytes: u64,
) -> bool {
    let (cluster, mut may_find_more) = (&placer.cluster, false);
    for (mut node_ids, extents) in missing_extents {
        let mut extents = extents.into_iter().peekable();
        while extents.peek().is_some() {
            let (mut shard_indexes, mut batch_bytes) = (BTreeMap::<ExtentKey, u32>::new(), 0);
            while let Some(extent) = extents.next_if(|_| batch_bytes < min_batch_bytes) {
                shard_indexes.insert(extent.key, extent.shard_index);
                batch_bytes += extent.estimated_bytes;
            }
            for node_id in node_ids.clone() {
                let keys: Vec<_> = shard_indexes.keys().copied().collect();
                let Ok(copies) = cluster.peers.get_extents(node_id, &keys, PEER_TIMEOUT).await
                else {
                    node_ids.retain(|id| *id != node_id);
                    may_find_more = true;
                    continue;
                };
                for (key, extent) in copies {
                    let Some(shard_index) = shard_indexes.remove(&key) else { continue };
                    metrics::counter!("pennon_warmed_bytes_total")
                        .increment(extent.get_data().len() as u64);
                    let admission = select_admission(
                        placement.is_second_copy(shard_index as usize, cluster.info.id),
                    );
                    placer.pages.cache.insert_with_backpressure(key, extent, admission).await;
                    may_find_more = true;
                }
                if shard_indexes.is_empty() {
                    break;
                }
            }
        }
    }
    may_find_more
}

/// Whether another replica has a key index, and this node should build one before it serves.
async fn is_key_index_used(placer: &Placer, table: &Table) -> bool {
    if table.get_head().definition.primary_key.is_none() {
        return false;
    }
    for node_id in placer
        .cluster
        .list_replicas(table.get_id(), None)
        .into_iter()
        .filter(|id| *id != placer.cluster.info.id)
    {
        let ask = async {
            let request = encode_message(&table.get_id())?;
            decode_message(
                &placer
                    .cluster
                    .peers
                    .call(node_id, method::HAS_KEY_INDEX, request, PEER_TIMEOUT)
                    .await?,
            )
        };
        if ask.await == Ok(true) {
            return true;
        }
    }
    false
}
