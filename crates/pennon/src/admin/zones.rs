//! What the loss of each zone would cost, on top of the nodes that are down now.

use std::collections::BTreeSet;

use pennon_core::{NodeId, TablePlacement};
use pennon_proto::service::ClusterStatus;
use serde::Serialize;

#[derive(Debug, PartialEq, Serialize)]
pub struct ZoneLoss {
    pub zone: String,
    /// The voters outside the zone that may vote.
    pub remaining_voter_count: usize,
    /// Without a majority, commits and linearizable reads stop.
    pub keeps_majority: bool,
    pub remaining_cache_node_count: usize,
    /// The tables with a shard that would have no replica, and so be read from the store. `None` if
    /// the tables could not be listed.
    pub uncached_table_count: Option<usize>,
}

pub fn list_zone_losses(
    status: &ClusterStatus,
    placements: Option<&[TablePlacement]>,
) -> Vec<ZoneLoss> {
    let voters = || status.catalog_nodes.iter().filter(|node| node.is_voter);
    let zones = voters().map(|node| &node.zone).chain(status.cache_nodes.iter().map(|it| &it.zone));
    let estimate_loss = |zone: &String| {
        let survives = |node_zone: &Option<String>| node_zone.as_ref() != Some(zone);
        let remaining_voter_count =
            voters().filter(|node| node.is_readmitted && survives(&node.zone)).count();
        let nodes = status.cache_nodes.iter().filter(|it| it.is_reachable && survives(&it.zone));
        let remaining_ids: BTreeSet<NodeId> = nodes.map(|node| node.id).collect();
        let is_uncached = |placement: &&TablePlacement| {
            let mut shards = placement.shards.iter();
            shards.any(|replicas| !replicas.iter().any(|id| remaining_ids.contains(id)))
        };
        ZoneLoss {
            zone: zone.clone(),
            remaining_voter_count,
            keeps_majority: 2 * remaining_voter_count > voters().count(),
            remaining_cache_node_count: remaining_ids.len(),
            uncached_table_count: placements.map(|it| it.iter().filter(is_uncached).count()),
        }
    };
    BTreeSet::from_iter(zones.flatten()).into_iter().map(estimate_loss).collect()
}

#[cfg(test)]
mod tests {
    use pennon_proto::service::{CacheNodeStatus, CatalogNodeStatus};

    use super::*;

    #[test]
    fn loss_of_a_zone_adds_to_the_nodes_that_are_down() {
        let mut status = ClusterStatus::default();
        for (id, zone, is_up) in [(1, "a", true), (2, "b", true), (3, "c", false)] {
            let (id, zone) = (NodeId(id), Some(zone.to_owned()));
            status.catalog_nodes.push(CatalogNodeStatus {
                id,
                rpc_address: String::new(),
                is_voter: true,
                is_readmitted: is_up,
                waiting_reason: None,
                zone: zone.clone(),
            });
            let (rpc_address, url, is_draining) = Default::default();
            let node =
                CacheNodeStatus { id, rpc_address, url, is_draining, is_reachable: is_up, zone };
            status.cache_nodes.push(node);
        }
        let placements = [&[1, 2][..], &[1, 3], &[1]]
            .map(|ids| TablePlacement::from_replicas(ids.iter().copied().map(NodeId).collect()));

        let losses = list_zone_losses(&status, Some(&placements));

        let costs = losses.iter().map(|it| (&*it.zone, it.keeps_majority, it.uncached_table_count));
        let expected = [("a", false, Some(2)), ("b", false, Some(0)), ("c", true, Some(0))];
        assert_eq!(Vec::from_iter(costs), expected);
    }
}
