//! The placement that a table gets when it is added, before the planner has seen it.

use pennon_core::{ClusterMetadata, NodeId, TableId, TablePlacement};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Gives a new table two nodes, taking the pairs of nodes in turn.
pub(super) fn build_initial_placement(
    table_id: TableId,
    metadata: &ClusterMetadata,
    is_replaying_version_3: bool,
) -> TablePlacement {
    let nodes = metadata.cache_nodes.values();
    let nodes =
        nodes.filter(|node| !node.is_draining && !metadata.unreachable_nodes.contains(&node.id));
    let node_ids: Vec<NodeId> = nodes.map(|node| node.id).collect();
    let node_count = node_ids.len() as u64;
    let mut replicas = Vec::new();
    if let Some(round_number) = table_id.0.checked_div(node_count) {
        // Distances `d` and `node_count - d` give the same pairs, in another order. An even count
        // needs both, since a round at half its distance takes each of its pairs twice.
        let repeats_pairs = node_count.is_multiple_of(2) || is_replaying_version_3;
        let distance_count = if repeats_pairs { node_count - 1 } else { node_count / 2 };
        let distance = 1 + round_number % distance_count.max(1);
        replicas.extend(
            [table_id.0, table_id.0 + distance]
                .map(|index| node_ids[(index % node_count) as usize]),
        );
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
