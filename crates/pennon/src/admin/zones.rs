//! What the loss of each zone would cost, on top of the nodes that are down now.

use std::collections::{BTreeMap, BTreeSet};

use pennon_core::{NodeId, TableId, TablePlacement};
use pennon_proto::{
    catalog::{CacheNodeUsage, is_complete_copy},
    service::ClusterStatus,
};
use serde::Serialize;

#[derive(Debug, PartialEq, Serialize)]
pub struct ZoneLoss {
    pub zone: String,
    /// The voters outside the zone that may vote.
    pub remaining_voter_count: usize,
    /// Without a majority, commits and linearizable reads stop.
    pub keeps_majority: bool,
    pub remaining_cache_node_count: usize,
    /// The tables with a shard that would have no complete replica, and so be read from the store. `None` if
    /// the tables could not be listed.
    pub uncached_table_count: Option<usize>,
}

/// A replica that no report of `usages` has measured counts for being listed.
pub fn list_zone_losses(
    status: &ClusterStatus,
    placements: Option<&[(TableId, TablePlacement)]>,
    usages: &[CacheNodeUsage],
) -> Vec<ZoneLoss> {
    let coverages =
        usages.iter().filter_map(|it| Some((it.id, it.coverage.as_ref()?.build_index())));
    let coverages = BTreeMap::from_iter(coverages);
    let voters = || status.catalog_nodes.iter().filter(|node| node.is_voter);
    let zones = voters().map(|node| &node.zone).chain(status.cache_nodes.iter().map(|it| &it.zone));
    let estimate_loss = |zone: &String| {
        let survives = |node_zone: &Option<String>| node_zone.as_ref() != Some(zone);
        let remaining_voter_count =
            voters().filter(|node| node.is_readmitted && survives(&node.zone)).count();
        let nodes = status.cache_nodes.iter().filter(|it| it.is_reachable && survives(&it.zone));
        let remaining_ids: BTreeSet<NodeId> = nodes.map(|node| node.id).collect();
        let is_uncached = |(table_id, placement): &&(TableId, TablePlacement)| {
            (0..).zip(&placement.shards).any(|(shard_index, replicas)| {
                let first_row_id = placement.get_first_row_id(shard_index).unwrap_or_default();
                let get_percent = |id| coverages.get(id)?.get_percent(*table_id, first_row_id);
                let mut node_ids = replicas.iter().filter(|id| remaining_ids.contains(id));
                !node_ids.any(|id| get_percent(id).is_none_or(is_complete_copy))
            })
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
    use pennon_core::RowId;
    use pennon_proto::{
        catalog::CoverageReport,
        service::{CacheNodeStatus, CatalogNodeStatus},
    };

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
        let placements = Vec::from_iter((0..).map(TableId).zip(placements));

        let losses = list_zone_losses(&status, Some(&placements), &[]);

        let costs = losses.iter().map(|it| (&*it.zone, it.keeps_majority, it.uncached_table_count));
        let expected = [("a", false, Some(2)), ("b", false, Some(0)), ("c", true, Some(0))];
        assert_eq!(Vec::from_iter(costs), expected);

        let usage = CacheNodeUsage {
            id: NodeId(2),
            capacity_bytes: 0,
            cached_bytes: 0,
            fetches_per_s: 0,
            release: Default::default(),
            lag_event_count: None,
            coverage: Some(CoverageReport::new(0, vec![(TableId(0), RowId(0), Some(80))])),
        };
        let losses = list_zone_losses(&status, Some(&placements), &[usage]);
        assert_eq!(losses[0].uncached_table_count, Some(3));
    }
}
