//! Copies the row pages of a table that this node lacks and other replicas have cached.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use pennon_cache::{Admission, Extent, ExtentKey};
use pennon_core::{ClusterMetadata, NodeId, Result, TablePlacement, encoding::Packed};
use pennon_transport::{decode_message, encode_message};
use rand::seq::SliceRandom;

use super::{
    Placer, ShardIndexes,
    extents::{
        ShardExtent, iter_shard_extents, list_head_pages, list_retained_pages, remap_shards,
    },
};
use crate::{
    cluster::peers::method,
    pages::{CopyOptions, ExtentCopy, ExtentShards, FragmentPages, select_admission},
    tables::Table,
};

/// A shard with this many copies is copied first, and without pacing. Its replicas may be overloaded
/// until the new copies serve. See journal/scale.md.
const HOT_COPY_COUNT: usize = 4;
/// The keys in one request that asks a peer which extents it has.
const MAX_LOOKUP_KEY_COUNT: usize = 1024;
/// Fewer bytes are requested without that question.
const MIN_LOOKUP_BYTES: u64 = 16 * Extent::TARGET_BYTES as u64;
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
    /// See [`CopyOptions::rank`].
    pub rank: u32,
    /// Whether it also copies the fragments that only older versions read, and the rows that cached
    /// extents of several shards lack. Otherwise it is a repair.
    pub is_warming: bool,
}

/// One attempt to copy every missing extent.
struct Pass {
    placement: TablePlacement,
    /// By shard.
    missing_extents: BTreeMap<u32, Vec<ShardExtent>>,
    /// The extents of several shards, of which this node may lack rows.
    partial_extents: Vec<(FragmentPages, ExtentShards)>,
    /// Whether another reachable node may have some of them.
    has_source: bool,
}

impl TableCopy<'_> {
    /// `None` if there is something to copy. Otherwise, whether the node has every row page of the head.
    pub async fn check_extents(&self) -> Option<bool> {
        match self.plan_first_pass().await {
            None => Some(true),
            Some(pass) if pass.has_source => None,
            Some(_) => Some(self.plan_head_pass(&BTreeSet::new()).is_none()),
        }
    }

    /// Returns whether the node now has every row page of the head. It fails if a replica that may
    /// have more did not answer.
    pub async fn copy_missing_extents(&self) -> Result<bool> {
        // The partial extents whose rows have been requested.
        let mut requested_keys = BTreeSet::new();
        let (mut next_pass, mut has_copied) = (self.plan_first_pass().await, Ok(false));
        for _ in 0..MAX_PASS_COUNT {
            let Some(pass) = next_pass.take() else { break };
            requested_keys.extend(pass.partial_extents.iter().map(|it| it.1.extent.get_key()));
            has_copied = if pass.has_source { self.run_pass(pass).await } else { Ok(false) };
            next_pass = self.plan_head_pass(&requested_keys);
            if has_copied == Ok(false) {
                break;
            }
        }
        next_pass.map_or(Ok(true), |_| has_copied.and(Ok(false)))
    }

    async fn plan_first_pass(&self) -> Option<Pass> {
        match self.is_warming {
            true => self.plan_pass(&list_retained_pages(self.table).await, &BTreeSet::new()),
            false => self.plan_head_pass(&BTreeSet::new()),
        }
    }

    fn plan_head_pass(&self, requested_keys: &BTreeSet<ExtentKey>) -> Option<Pass> {
        self.plan_pass(&list_head_pages(self.table), requested_keys)
    }

    /// `None` if no extent is missing. The cached ones count as placed from now on.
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
        let (mut missing_extents, mut partial_extents) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        let mut source_shards = BTreeSet::new();
        for (pages, extent) in iter_shard_extents(fragments, &placement, &shards) {
            let key = extent.extent.get_key();
            cache.mark_placed(key, select_admission(extent.is_second_copy(&placement, own_id)));
            if !extent.has_several_shards() {
                for part in ShardExtent::new(pages, extent).list_missing_parts(cache) {
                    missing_extents.entry(part.shard_index).or_default().push(part);
                }
            } else if !requested_keys.contains(&key)
                && (self.placer.pages.is_incomplete(key) || self.is_warming)
            {
                source_shards
                    .extend(extent.runs.iter().map(|it| it.0).filter(|it| shards.contains(it)));
                partial_extents.push((pages.clone(), extent));
            }
        }
        source_shards.extend(missing_extents.keys());
        let has_source = source_shards.iter().any(|&shard_index| {
            !list_sources(&metadata, &placement, shard_index, own_id).is_empty()
        });
        let pass = Pass { placement, missing_extents, partial_extents, has_source };
        (!source_shards.is_empty()).then_some(pass)
    }

    /// Returns whether an extent was copied. It asks all peers before it fails for one.
    async fn run_pass(&self, pass: Pass) -> Result<bool> {
        let (mut has_copied, mut result) = (false, Ok(()));
        for (&shard_index, extents) in &pass.missing_extents {
            result = result.and(self.copy_shard(&pass.placement, shard_index, extents).await);
            has_copied |= extents.iter().any(|it| self.placer.pages.cache.contains(it.key));
        }
        let copy_rows = async |index: usize| {
            let ((pages, extent), page_store) = (&pass.partial_extents[index], &self.placer.pages);
            if !(self.is_warming || page_store.has_repair_room()) {
                return Ok(false);
            }
            let copy = page_store.copy_shard_rows(&pass.placement, pages, extent);
            let size_bytes = copy.await?;
            self.placer.pages.copy_pacer.pace_bytes(size_bytes as u64).await;
            metrics::counter!("pennon_warmed_bytes_total").increment(size_bytes as u64);
            Result::Ok(size_bytes > 0)
        };
        let copies = stream::iter(0..pass.partial_extents.len()).map(copy_rows);
        let copies = copies.buffer_unordered(PARTIAL_COPY_CONCURRENCY).boxed();
        let has_copied_rows = copies.try_collect::<Vec<_>>().await?.contains(&true);
        result.map(|()| has_copied || has_copied_rows)
    }

    /// The sources of a group each send a part at once. What one lacks is then asked of the next.
    async fn copy_shard(
        &self,
        placement: &TablePlacement,
        shard_index: u32,
        extents: &[ShardExtent],
    ) -> Result<()> {
        let (cluster, cache) = (&self.placer.cluster, &self.placer.pages.cache);
        let (metadata, own_id) = (cluster.catalog.get_metadata(), cluster.info.id);
        let options = CopyOptions {
            rank: self.rank,
            is_urgent: self.is_warming
                && placement.iter_holders(shard_index).count() >= HOT_COPY_COUNT
                && metadata.unreachable_nodes.is_empty(),
            is_repair: !self.is_warming,
        };
        let final_admission = select_admission(placement.is_second_copy(shard_index, own_id));
        // A copy that replaces a lost one must not evict the only copy of another shard.
        let is_replacement =
            self.is_warming && is_replacing_lost_copy(&metadata, placement, shard_index);
        let admission = if is_replacement { Admission::SecondCopy } else { final_admission };
        let mut result = Ok(());
        for source_ids in list_sources(&metadata, placement, shard_index, own_id) {
            for round in 0..source_ids.len() {
                let copy_part = async |(position, source_id): (usize, &NodeId)| {
                    let first_index = (position + round) % source_ids.len();
                    let part = extents.iter().skip(first_index).step_by(source_ids.len());
                    let copies = part.filter(|it| !cache.contains(it.key)).map(|it| ExtentCopy {
                        key: it.key,
                        estimated_bytes: it.estimated_bytes,
                        admission,
                    });
                    self.copy_from_node(*source_id, copies.collect(), options).await
                };
                let results = join_all(source_ids.iter().enumerate().map(copy_part)).await;
                result = results.into_iter().fold(result, Result::and);
            }
        }
        if admission != final_admission && result.is_ok() {
            extents.iter().for_each(|extent| cache.set_admission(extent.key, final_admission));
        }
        result
    }

    async fn copy_from_node(
        &self,
        source_id: NodeId,
        copies: Vec<ExtentCopy>,
        options: CopyOptions,
    ) -> Result<()> {
        for copies in copies.chunks(MAX_LOOKUP_KEY_COUNT) {
            let copies = self.select_cached_extents(source_id, copies).await?;
            self.placer.pages.copy_extents(source_id, &copies, options).await?;
        }
        Ok(())
    }

    /// Those of `copies` that `node_id` may have. A table that is cold there then costs one request,
    /// and not one for each batch.
    async fn select_cached_extents(
        &self,
        node_id: NodeId,
        copies: &[ExtentCopy],
    ) -> Result<Vec<ExtentCopy>> {
        if copies.iter().map(|copy| copy.estimated_bytes).sum::<u64>() < MIN_LOOKUP_BYTES {
            return Ok(copies.to_vec());
        }
        let request = encode_message(&Packed(Vec::from_iter(copies.iter().map(|it| it.key.0))))?;
        let reply =
            self.placer.cluster.peers.call(node_id, method::HAS_EXTENTS, request, PEER_TIMEOUT);
        let flags: Vec<bool> = decode_message(&reply.await?)?;
        Ok(copies
            .iter()
            .zip(flags)
            .filter_map(|(it, is_cached)| is_cached.then_some(*it))
            .collect())
    }
}

/// Whether a node is unreachable, and the shard has one reachable replica.
fn is_replacing_lost_copy(
    metadata: &ClusterMetadata,
    placement: &TablePlacement,
    shard_index: u32,
) -> bool {
    let replicas = placement.get_replicas(shard_index).iter();
    let mut reachable_ids = replicas.filter(|id| !metadata.unreachable_nodes.contains(*id));
    let is_serving = |id| metadata.cache_nodes.get(id).is_some_and(|info| !info.is_draining);
    !metadata.unreachable_nodes.is_empty()
        && reachable_ids.next().is_some_and(is_serving)
        && reachable_ids.next().is_none()
}

/// The groups of reachable nodes to ask for a shard's pages, in order: its replicas in the zone of
/// `own_id`, its other replicas, and those of shard 0, which have the uploads of Lance clients.
fn list_sources(
    metadata: &ClusterMetadata,
    placement: &TablePlacement,
    shard_index: u32,
    own_id: NodeId,
) -> Vec<Vec<NodeId>> {
    let get_zone = |id: &NodeId| metadata.cache_nodes.get(id)?.zone.as_ref();
    let is_source = |id: &NodeId| *id != own_id && !metadata.unreachable_nodes.contains(id);
    let replicas = placement.get_replicas(shard_index);
    let (near_ids, far_ids) =
        replicas.iter().partition(|id| get_zone(id).is_some() && get_zone(id) == get_zone(&own_id));
    let writer_ids = placement.get_replicas(0).iter().filter(|id| !replicas.contains(id));
    let mut groups: Vec<Vec<NodeId>> = vec![near_ids, far_ids, writer_ids.copied().collect()];
    for group in &mut groups {
        group.retain(is_source);
        // The first source gets all of a table with one extent.
        group.shuffle(&mut rand::rng());
    }
    groups.retain(|group| !group.is_empty());
    groups
}

#[cfg(test)]
mod tests {
    use pennon_core::{CacheNodeInfo, RowId};

    use super::*;

    /// Nodes 1 to 6, in three zones in turn.
    fn build_metadata() -> ClusterMetadata {
        let mut metadata = ClusterMetadata::default();
        for id in (1..=6).map(NodeId) {
            let (rpc_address, url, is_draining) = Default::default();
            let zone = Some(format!("zone-{}", id.0 % 3));
            let info = CacheNodeInfo { id, rpc_address, url, is_draining, zone };
            metadata.cache_nodes.insert(id, info);
        }
        metadata
    }

    #[test]
    fn sources_in_the_own_zone_come_first_and_unreachable_ones_are_omitted() {
        let mut metadata = build_metadata();
        metadata.unreachable_nodes.insert(NodeId(3));
        let shards =
            [&[6, 4][..], &[2, 3, 4, 1]].map(|ids| ids.iter().copied().map(NodeId).collect());
        let placement = TablePlacement {
            shards: shards.into(),
            warming_nodes: vec![],
            split_row_ids: vec![RowId(9)],
        };
        let expected = [4, 2, 6].map(|id| vec![NodeId(id)]);
        assert_eq!(list_sources(&metadata, &placement, 1, NodeId(1)), expected);
    }

    #[test]
    fn only_a_second_copy_during_a_loss_is_a_replacement() {
        let mut metadata = build_metadata();
        let is_replacement = |metadata: &_, ids: &[u64]| {
            let placement =
                TablePlacement::from_replicas(ids.iter().copied().map(NodeId).collect());
            is_replacing_lost_copy(metadata, &placement, 0)
        };
        assert!(!is_replacement(&metadata, &[1]));
        metadata.unreachable_nodes.insert(NodeId(3));
        let replicas = [&[1][..], &[1, 3], &[1, 2], &[3]];
        assert_eq!(replicas.map(|ids| is_replacement(&metadata, ids)), [true, true, false, false]);
    }
}
