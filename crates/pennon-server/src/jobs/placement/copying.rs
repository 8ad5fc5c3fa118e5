//! Copies the row pages of a table that this node lacks and other replicas have cached.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use pennon_cache::{Extent, ExtentKey};
use pennon_core::{NodeId, Result, TablePlacement, error};
use pennon_transport::{decode_message, encode_message};
use tokio::sync::Semaphore;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    Placer, ShardIndexes,
    extents::{
        ShardExtent, iter_shard_extents, list_head_pages, list_retained_pages, select_admission,
    },
    pacing::measure_pause,
};
use crate::{cluster::peers::method, pages::FragmentPages, tables::Table};

/// A request to a peer asks for at least this much.
const BATCH_BYTES: u64 = Extent::TARGET_BYTES as u64 / 2;
/// The batch size of a table with `HOT_COPY_COUNT` copies or more. Its replicas may be overloaded
/// until the new copies serve, and each request then waits in their queue. See journal/scale.md.
const HOT_BATCH_BYTES: u64 = 8 * BATCH_BYTES;
const HOT_COPY_COUNT: usize = 4;
/// A pause extends a batch to at most this duration. A slower batch has mostly waited, as for a core.
const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(40);
/// The keys in one request that asks a peer which extents it has.
const MAX_LOOKUP_KEY_COUNT: usize = 1024;
pub const PEER_TIMEOUT: Duration = Duration::from_secs(2);
/// A compaction during one pass makes new extents, which the next pass copies. So does each of the
/// up to three levels of a split extent.
const MAX_PASS_COUNT: usize = 5;

pub struct TableCopy<'a> {
    pub placer: &'a Placer,
    pub table: &'a Table,
    pub shards: &'a ShardIndexes,
    /// Whether it also copies the fragments that only older versions read.
    pub includes_old_versions: bool,
    /// The copy stops once the node's live bytes reach this share of its capacity.
    pub max_utilization: f64,
}

/// One attempt to copy every missing extent.
struct Pass {
    placement: TablePlacement,
    missing_extents: Vec<ShardExtent>,
    /// The other reachable replicas, in the order in which they are asked.
    holder_ids: Vec<NodeId>,
}

impl TableCopy<'_> {
    /// Returns whether the node now has every row page of the head. It holds one of `permits` from
    /// its first request to its last. It fails if a replica that may have more did not answer.
    pub async fn copy_missing_extents(&self, permits: &Semaphore) -> Result<bool> {
        let plan_first_pass = async || match self.includes_old_versions {
            true => self.plan_pass(&list_retained_pages(self.table).await),
            false => self.plan_pass(&list_head_pages(self.table)),
        };
        let plan_head_pass = || self.plan_pass(&list_head_pages(self.table));
        match plan_first_pass().await {
            None => return Ok(true),
            Some(pass) if pass.holder_ids.is_empty() => return Ok(plan_head_pass().is_none()),
            Some(_) => {}
        }
        let _permit = permits.acquire().await;
        let (mut next_pass, mut has_copied) = (plan_first_pass().await, Ok(false));
        for _ in 0..MAX_PASS_COUNT {
            let Some(pass) = next_pass.take() else { break };
            has_copied = self.run_pass(pass).await;
            next_pass = plan_head_pass();
            if has_copied == Ok(false) {
                break;
            }
        }
        next_pass.map_or(Ok(true), |_| has_copied.and(Ok(false)))
    }

    /// `None` if no extent is missing.
    fn plan_pass(&self, fragments: &[FragmentPages]) -> Option<Pass> {
        let (cluster, cache) = (&self.placer.cluster, &self.placer.pages.cache);
        let (metadata, own_id) = (cluster.catalog.get_metadata(), cluster.info.id);
        let placement = TablePlacement::clone(metadata.placements.get(&self.table.get_id())?);
        // A repair may outlast the table's placement on this node.
        let is_warming = placement.warming_nodes.iter().any(|entry| entry.1 == own_id);
        if !is_warming && !placement.shards.iter().flatten().any(|id| *id == own_id) {
            return None;
        }
        let missing_extents: Vec<_> = iter_shard_extents(fragments, &placement, self.shards)
            .flat_map(|extent| extent.list_missing_parts(cache))
            .collect();
        // After a split, the replicas of other shards may hold an extent.
        let mut holder_ids = placement.shards.concat();
        holder_ids.retain(|id| *id != own_id && !metadata.unreachable_nodes.contains(id));
        // Nodes that warm the same table start with different replicas.
        holder_ids.sort_by_key(|id| xxh3_64_with_seed(&id.0.to_le_bytes(), own_id.0));
        holder_ids.dedup();
        (!missing_extents.is_empty()).then_some(Pass { placement, missing_extents, holder_ids })
    }

    /// Returns whether an extent was copied. It asks all peers before it fails for one.
    async fn run_pass(&self, mut pass: Pass) -> Result<bool> {
        let (initial_count, mut result) = (pass.missing_extents.len(), Ok(()));
        for &node_id in &pass.holder_ids {
            for extents in pass.missing_extents.chunks(MAX_LOOKUP_KEY_COUNT) {
                if let Err(cause) = self.copy_from_node(node_id, &pass.placement, extents).await {
                    result =
                        Err(error!(Unavailable, "cannot copy pages from node {node_id}: {cause}"));
                    break;
                }
            }
            pass.missing_extents.retain(|extent| !self.placer.pages.cache.contains(extent.key));
        }
        result.map(|()| pass.missing_extents.len() < initial_count)
    }

    async fn copy_from_node(
        &self,
        node_id: NodeId,
        placement: &TablePlacement,
        extents: &[ShardExtent],
    ) -> Result<()> {
        let (cluster, cache) = (&self.placer.cluster, &self.placer.pages.cache);
        let is_hot = cluster.list_replicas(self.table.get_id(), None).len() >= HOT_COPY_COUNT;
        let min_batch_bytes = if is_hot { HOT_BATCH_BYTES } else { BATCH_BYTES };
        let mut extents =
            self.select_cached_extents(node_id, extents).await?.into_iter().peekable();
        while extents.peek().is_some() && self.placer.has_room(self.max_utilization) {
            let (mut shard_indexes, mut batch_bytes) = (BTreeMap::<ExtentKey, u32>::new(), 0);
            while let Some(extent) = extents.next_if(|_| batch_bytes < min_batch_bytes) {
                shard_indexes.insert(extent.key, extent.shard_index);
                batch_bytes += extent.estimated_bytes;
            }
            let started_at = Instant::now();
            let keys: Vec<_> = shard_indexes.keys().copied().collect();
            for (key, extent) in cluster.peers.get_extents(node_id, &keys, PEER_TIMEOUT).await? {
                let Some(&shard_index) = shard_indexes.get(&key) else { continue };
                metrics::counter!("pennon_warmed_bytes_total")
                    .increment(extent.get_data().len() as u64);
                let is_second_copy =
                    placement.is_second_copy(shard_index as usize, cluster.info.id);
                cache.insert_with_backpressure(key, extent, select_admission(is_second_copy)).await;
            }
            let duration = started_at.elapsed();
            let pause = measure_pause(duration).min(MAX_BATCH_INTERVAL.saturating_sub(duration));
            // The copies of a hot table are the remedy for the contention.
            if !is_hot && !pause.is_zero() {
                tokio::time::sleep(pause).await;
            }
        }
        Ok(())
    }

    /// Those of `extents` that `node_id` may have. A table that is cold there then costs one request,
    /// and not one for each batch.
    async fn select_cached_extents<'e>(
        &self,
        node_id: NodeId,
        extents: &'e [ShardExtent],
    ) -> Result<Vec<&'e ShardExtent>> {
        if extents.iter().map(|extent| extent.estimated_bytes).sum::<u64>() <= 2 * BATCH_BYTES {
            return Ok(extents.iter().collect());
        }
        let request = encode_message(&extents.iter().map(|it| it.key.0).collect::<Vec<_>>())?;
        let reply =
            self.placer.cluster.peers.call(node_id, method::HAS_EXTENTS, request, PEER_TIMEOUT);
        let flags: Vec<bool> = decode_message(&reply.await?)?;
        Ok(extents
            .iter()
            .zip(flags)
            .filter_map(|(it, is_cached)| is_cached.then_some(it))
            .collect())
    }
}
