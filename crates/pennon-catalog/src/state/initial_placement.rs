//! The placement that a table gets when it is added, before the planner has seen it.

use pennon_core::{ClusterMetadata, NodeId, TableId, TablePlacement};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Gives a new table two nodes, taking the pairs of nodes in turn. They are in different zones if
/// there are several.
pub(super) fn build_initial_placement(
    table_id: TableId,
    metadata: &ClusterMetadata,
    is_replaying_version_3: bool,
) -> TablePlacement {
    let nodes = metadata.cache_nodes.values();
    let nodes =
        nodes.filter(|node| !node.is_draining && !metadata.unreachable_nodes.contains(&node.id));
    let nodes: Vec<_> = nodes.collect();
    let node_count = nodes.len() as u64;
    let mut replicas = Vec::new();
    if let Some(round_number) = table_id.0.checked_div(node_count) {
        // Distances `d` and `node_count - d` give the same pairs, in another order. An even count
        // needs both, since a round at half its distance takes each of its pairs twice.
        let repeats_pairs = node_count.is_multiple_of(2) || is_replaying_version_3;
        let distance_count = if repeats_pairs { node_count - 1 } else { node_count / 2 };
        let distance = 1 + round_number % distance_count.max(1);
        let get_node = |distance| nodes[((table_id.0 + distance) % node_count) as usize];
        let zone = &get_node(0).zone;
        let other_zones: Vec<_> = (1..node_count)
            .map(get_node)
            .filter(|node| zone.is_some() && node.zone != *zone)
            .collect();
        let other_node = match round_number.checked_rem(other_zones.len() as u64) {
            Some(index) => other_zones[index as usize],
            None => get_node(distance),
        };
        replicas.extend([get_node(0).id, other_node.id]);
        replicas.dedup();
        replicas.sort_by_key(|node_id| get_primary_rank(table_id, *node_id));
    }
    TablePlacement::from_replicas(replicas)
}

/// The serving replica of lowest rank is the primary. A hash spreads the primaries evenly, and
/// gives a node that returns the same tables again.
pub(crate) fn get_primary_rank(table_id: TableId, node_id: NodeId) -> u64 {
    xxh3_64_with_seed(&table_id.0.to_le_bytes(), node_id.0)
}

#[cfg(test)]
mod tests {
    use pennon_core::CacheNodeInfo;

    use super::*;

    #[test]
    fn new_tables_are_spread_evenly_with_their_copies_in_different_zones() {
        for zones in ["abcabc", "aabbcc", "aaabbb", "aaa"].map(str::as_bytes) {
            let mut metadata = ClusterMetadata::default();
            for (id, zone) in (0..).map(NodeId).zip(zones) {
                let (rpc_address, url, is_draining) = Default::default();
                let zone = Some(zone.to_string());
                metadata
                    .cache_nodes
                    .insert(id, CacheNodeInfo { id, rpc_address, url, is_draining, zone });
            }
            let mut table_counts = vec![0; zones.len()];
            for table_id in (0..72).map(TableId) {
                let placement = build_initial_placement(table_id, &metadata, false);
                let [left, right] = [0, 1].map(|index| placement.shards[0][index].0 as usize);
                assert!(zones[left] != zones[right] || zones == b"aaa", "{placement:?}");
                [left, right].into_iter().for_each(|index| table_counts[index] += 1);
            }
            assert!(
                table_counts.iter().all(|count| *count == 144 / zones.len()),
                "{table_counts:?}"
            );
        }
    }
}
