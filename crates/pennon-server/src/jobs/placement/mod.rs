//! Follows the catalog's placement: subscribes to this node's tables, warms them, releases the
//! others and reports the load.
//!
//! Placement affects only speed. A node that is not a warm replica forwards a fetch to one that
//! is, and answers it itself if there is none.

mod copying;
mod coverage;
mod extents;
mod follower;
mod heat;
mod membership;
mod missed_changes;
mod placed_table;
mod repair;
mod small_checks;
mod small_tables;
mod store_link;
#[cfg(test)]
mod tests;
mod usage;
mod warmer;
mod warming;

use std::{collections::BTreeSet, sync::Arc};

use parking_lot::Mutex;
use pennon_core::{NodeId, TablePlacement};
use tokio::sync::watch;

pub use self::{
    membership::{drain_tables, join_cluster, wait_until_warm},
    store_link::{MAX_STORE_LATENCY, PROBE_TIMEOUT, probe_store, watch_store_link},
};
use crate::{cluster::ClusterView, pages::PageStore, runtime::NodeRuntime, tables::TableRegistry};

type ShardIndexes = BTreeSet<u32>;
/// Some shards of a map, which may have been replaced since.
type ShardSet = (Arc<TablePlacement>, ShardIndexes);

pub struct Placer {
    pub cluster: Arc<ClusterView>,
    pub runtime: Arc<NodeRuntime>,
    pub pages: Arc<PageStore>,
    pub tables: Arc<TableRegistry>,
    /// See [`crate::CacheConfig::max_idle_table_count`].
    pub max_idle_table_count: usize,
    /// Set once, when the node first holds all that its disk and its peers can give it.
    pub is_warm: watch::Sender<bool>,
    /// Whether this node is cut off from a store that its peers reach.
    pub is_cut_off_from_store: Mutex<bool>,
}

impl Placer {
    /// The capacity and the live bytes of the node's larger cache tier.
    fn measure_cache(&self) -> (u64, u64) {
        self.pages.cache.get_statistics().get_larger_tier_bytes()
    }
}

/// The shards that `node_id` serves or warms.
fn list_placed_shards(placement: &TablePlacement, node_id: NodeId) -> ShardIndexes {
    let shards = (0..).zip(&placement.shards).take(1 + placement.split_row_ids.len());
    let served = shards.filter(|shard| shard.1.contains(&node_id)).map(|shard| shard.0);
    let warming = placement.warming_nodes.iter().filter(|entry| entry.1 == node_id);
    served.chain(warming.map(|entry| entry.0)).collect()
}

/// Whether `node_id` serves or warms a shard.
fn is_placed(placement: &TablePlacement, node_id: NodeId) -> bool {
    let shard_count = placement.shards.len().min(1 + placement.split_row_ids.len());
    placement.shards[..shard_count].iter().any(|replicas| replicas.contains(&node_id))
        || placement.warming_nodes.iter().any(|entry| entry.1 == node_id)
}

pub async fn run(placer: Arc<Placer>) {
    tokio::join!(
        follower::run_follower(placer.clone()),
        repair::run_repairs(&placer),
        missed_changes::find_missed_changes(&placer)
    );
}
