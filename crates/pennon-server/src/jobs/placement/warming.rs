//! Prepares a table before this node serves it: its subscription, row pages and indexes.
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
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{FutureExt, future::join_all};
use pennon_core::{NodeId, Result, TableId, Version};
use pennon_proto::catalog::LoadReport;
use pennon_transport::{decode_message, encode_message};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::sleep,
};

use super::{
    Placer, ShardSet,
    copying::{PEER_TIMEOUT, TableCopy},
    pacing::measure_pause,
};
use crate::{cluster::peers::method, tables::Table};

/// Without a peer's report, its tables are warmed last.
const LOAD_REPORT_TIMEOUT: Duration = Duration::from_millis(250);
/// The caller repeats a failed warming at once.
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// Subscribing to a table and building its indexes cost as much as copying this many bytes.
const TABLE_OVERHEAD_BYTES: f32 = 1e6;

/// A node that restarts warms thousands of tables. These bounds keep that from delaying the
/// catalog's read barriers and the peers' fetches.
pub struct WarmingPermits {
    pub subscriptions: Arc<Semaphore>,
    pub copies: Semaphore,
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
    (placement, shards): &ShardSet,
    subscription_permit: OwnedSemaphorePermit,
    permits: &WarmingPermits,
    needs_store: &AtomicBool,
) -> Result<()> {
    let started_at = Instant::now();
    let table = placer.tables.open_table(table_id).await?;
    if table.get_version() >= Version::FIRST {
        table.wait_for_index(table.get_version()).await?;
        // The pause delays the next table, and not this one.
        let pause = measure_pause(started_at.elapsed());
        match pause.is_zero() {
            true => drop(subscription_permit),
            false => drop(tokio::spawn(sleep(pause).map(|()| drop(subscription_permit)))),
        }
        let copy = TableCopy {
            placer,
            table: &table,
            placement,
            shards,
            is_warming: true,
            max_utilization: f64::INFINITY,
        };
        let is_complete = match copy.copy_missing_extents(&permits.copies).await {
            Ok(is_complete) => is_complete,
            Err(error) => return sleep(RETRY_DELAY).map(|()| Err(error)).await,
        };
        if shards.contains(&0) && is_key_index_used(placer, &table).await {
            needs_store.store(!is_complete, Ordering::Relaxed);
            placer.tables.prepare_keys(&table).await?;
        }
    }
    table.is_warm.store(true, Ordering::Relaxed);
    Ok(())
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
