//! Copies the row pages of a table that this node lacks and other replicas have cached.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

use futures::{StreamExt, TryStreamExt, stream};
use pennon_cache::{Extent, ExtentKey};
use pennon_core::{NodeId, Result, TablePlacement, encoding::Packed, error};
use pennon_store::Priority;
use pennon_transport::{decode_message, encode_message};
use tokio::sync::Semaphore;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    Placer, ShardIndexes,
    extents::{
        ShardExtent, iter_shard_extents, list_head_pages, list_retained_pages, remap_shards,
    },
    pacing::measure_pause,
};
use crate::{
    cluster::peers::method,
    pages::{ExtentShards, FragmentPages, select_admission},
    tables::Table,
};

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
const PARTIAL_COPY_CONCURRENCY: usize = 4;

pub struct TableCopy<'a> {
    pub placer: &'a Placer,
    pub table: &'a Table,
    /// The map that `shards` are indexes of.
    pub placement: &'a TablePlacement,
    pub shards: &'a ShardIndexes,
    /// Whether it also copies the fragments that only older versions read, and the rows that cached
    /// extents of several shards lack.
    pub is_warming: bool,
    /// The copy stops once the node's live bytes reach this share of its capacity.
    pub max_utilization: f64,
}

/// One attempt to copy every missing extent.
struct Pass {
    placement: TablePlacement,
    missing_extents: Vec<ShardExtent>,
    /// The extents of several shards, each with those of its shards that this node may lack.
    partial_extents: Vec<(FragmentPages, ExtentShards, Vec<u32>)>,
    /// The other reachable replicas, in the order in which they are asked.
    holder_ids: Vec<NodeId>,
}

impl TableCopy<'_> {
    /// Returns whether the node now has every row page of the head. It holds one of `permits` from
    /// its first request to its last. It fails if a replica that may have more did not answer.
    pub async fn copy_missing_extents(&self, permits: &Semaphore) -> Result<bool> {
        // The partial extents whose rows have been requested.
        let mut requested_keys = BTreeSet::new();
        let plan_first_pass = async || match self.is_warming {
            true => self.plan_pass(&list_retained_pages(self.table).await, &BTreeSet::new()),
            false => self.plan_pass(&list_head_pages(self.table), &BTreeSet::new()),
        };
        let plan_head_pass = |keys: &_| self.plan_pass(&list_head_pages(self.table), keys);
        match plan_first_pass().await {
            None => return Ok(true),
            Some(pass) if pass.holder_ids.is_empty() => {
                return Ok(plan_head_pass(&requested_keys).is_none());
            }
            Some(_) => {}
        }
        let _permit = permits.acquire().await;
        let (mut next_pass, mut has_copied) = (plan_first_pass().await, Ok(false));
        for _ in 0..MAX_PASS_COUNT {
            let Some(pass) = next_pass.take() else { break };
            requested_keys.extend(pass.partial_extents.iter().map(|it| it.1.extent.get_key()));
            has_copied = self.run_pass(pass).await;
            next_pass = plan_head_pass(&requested_keys);
            if has_copied == Ok(false) {
                break;
            }
        }
        next_pass.map_or(Ok(true), |_| has_copied.and(Ok(false)))
    }

    /// `None` if no extent is missing.
    fn plan_pass(
        &self,
        fragments: &[FragmentPages],
        requested_keys: &BTreeSet<ExtentKey>,
    ) -> Option<Pass> {
        let (cluster, cache) = (&self.placer.cluster, &self.placer.pages.cache);
        let (metadata, own_id) = (cluster.catalog.get_metadata(), cluster.info.id);
        let placement = TablePlacement::clone(metadata.placements.get(&self.table.get_id())?);
        let mut shards = remap_shards(self.placement, self.shards, &placement);
        // A copy may outlast a shard's placement on this node.
        shards.retain(|shard_index| placement.is_holder(*shard_index, own_id));
        let (mut missing_extents, mut partial_extents) = (Vec::new(), Vec::new());
        // The nodes of shard 0 have the uploads of Lance clients.
        let mut source_shards = BTreeSet::from([0]);
        for (pages, extent) in iter_shard_extents(fragments, &placement, &shards) {
            let key = extent.extent.get_key();
            if !extent.has_several_shards() {
                missing_extents.extend(ShardExtent::new(pages, extent).list_missing_parts(cache));
            } else if !requested_keys.contains(&key) && (self.is_warming || !cache.contains(key)) {
                let mut shard_indexes = extent.list_shards();
                shard_indexes.retain(|shard_index| shards.contains(shard_index));
                source_shards.extend(&shard_indexes);
                partial_extents.push((pages.clone(), extent, shard_indexes));
            }
        }
        source_shards.extend(missing_extents.iter().map(|extent| extent.shard_index));
        let replicas = source_shards.iter().flat_map(|index| placement.get_replicas(*index));
        let mut holder_ids: Vec<_> = replicas.copied().collect();
        holder_ids.retain(|id| *id != own_id && !metadata.unreachable_nodes.contains(id));
        // Nodes that warm the same table start with different replicas.
        holder_ids.sort_by_key(|id| xxh3_64_with_seed(&id.0.to_le_bytes(), own_id.0));
        holder_ids.dedup();
        (!missing_extents.is_empty() || !partial_extents.is_empty()).then_some(Pass {
            placement,
            missing_extents,
            partial_extents,
            holder_ids,
        })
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
        let copy_rows = async |index: usize| {
            let (pages, extent, shard_indexes) = &pass.partial_extents[index];
            let mut size_bytes = 0;
            for &index in
                shard_indexes.iter().filter(|_| self.placer.has_room(self.max_utilization))
            {
                let (page_store, priority) = (&self.placer.pages, Priority::Prefetch);
                size_bytes += page_store
                    .copy_shard_rows(&pass.placement, pages, extent, index, priority)
                    .await?;
            }
            metrics::counter!("pennon_warmed_bytes_total").increment(size_bytes as u64);
            Result::Ok(size_bytes > 0)
        };
        let copies = stream::iter(0..pass.partial_extents.len()).map(copy_rows);
        let copies = copies.buffer_unordered(PARTIAL_COPY_CONCURRENCY).boxed();
        let has_copied_rows = copies.try_collect::<Vec<_>>().await?.contains(&true);
        result.map(|()| has_copied_rows || pass.missing_extents.len() < initial_count)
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
                let is_second_copy = placement.is_second_copy(shard_index, cluster.info.id);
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
        let request = encode_message(&Packed(Vec::from_iter(extents.iter().map(|it| it.key.0))))?;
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
