//! A leader that is cut off from the cache nodes or from the store passes its role to a voter that is not.
//!
//! Cache nodes contact every voter, often while their heartbeats go unanswered and rarely otherwise. A
//! cluster whose cache nodes are all down keeps its leader.
//!
//! The role passes only to a voter of a higher rank, so it cannot return while the links stay as they are.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::ready,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use pennon_core::NodeId;
use pennon_proto::catalog::method;
use tokio::time::sleep;

use crate::{config::DEFAULT_OWNERSHIP_LEASE_MS, context::Context};

const CHECK_INTERVAL: Duration = Duration::from_millis(150);
/// Intervals are counted, not timed, so that a pause of the process is not taken for a partition.
const MAX_SILENT_INTERVAL_COUNT: u32 = 5;

/// A counter that each voter has, and that rises while the voter reaches `peer_name`.
struct Link<'a> {
    peer_name: &'static str,
    counter: &'a AtomicU64,
    /// Reads the counter of another voter.
    method: u8,
    check_interval: Duration,
}

/// The nodes, which may include the leader, that were seen to reach each peer.
#[derive(Debug, Default)]
struct Reachability {
    cache_link_ids: Vec<NodeId>,
    store_link_ids: Vec<NodeId>,
}

impl Reachability {
    /// The cache nodes count first, because a leader can commit under the ownership lease of another.
    fn get_rank(&self, node_id: NodeId) -> (bool, bool) {
        (self.cache_link_ids.contains(&node_id), self.store_link_ids.contains(&node_id))
    }

    fn list_successors(&self, leader_id: NodeId) -> BTreeSet<NodeId> {
        let node_ids = self.cache_link_ids.iter().chain(&self.store_link_ids).copied();
        node_ids.filter(|&node_id| self.get_rank(node_id) > self.get_rank(leader_id)).collect()
    }
}

pub(crate) async fn watch_for_isolation(context: Arc<Context>) {
    let cache_link = Link {
        peer_name: "the cache nodes",
        counter: &context.contact_count,
        method: method::GET_CONTACT_COUNT,
        check_interval: CHECK_INTERVAL,
    };
    // Each voter reads the marker about four times in a lease.
    let lease =
        Duration::from_millis(context.config.ownership_lease_ms.max(DEFAULT_OWNERSHIP_LEASE_MS));
    let store_link = Link {
        peer_name: "the store",
        counter: &context.marker_read_count,
        method: method::GET_MARKER_READ_COUNT,
        check_interval: lease / 8,
    };
    // The cache link alone decides the order of two voters that differ in it.
    let omit_store_link =
        |cache_link_ids| ready(Reachability { cache_link_ids, store_link_ids: Vec::new() });
    // The delay also lets the leader recover from an outage of all voters later than the others.
    let add_cache_link = |ids| measure_cache_link(&context, ids, lease * 3 / 4);
    tokio::join!(
        watch_link(&context, cache_link, omit_store_link),
        watch_link(&context, store_link, add_cache_link)
    );
}

/// `measure_reachability` gets the other nodes that have `link` while the leader lacks it.
async fn watch_link<F: Future<Output = Reachability>>(
    context: &Context,
    link: Link<'_>,
    measure_reachability: impl Fn(Vec<NodeId>) -> F,
) {
    let (mut silent_interval_count, mut previous_counts) = (0, BTreeMap::new());
    let mut own_count = link.counter.load(Relaxed);
    loop {
        sleep(link.check_interval).await;
        silent_interval_count = MAX_SILENT_INTERVAL_COUNT.min(silent_interval_count + 1);
        let counts = match silent_interval_count {
            MAX_SILENT_INTERVAL_COUNT => read_contact_counts(context, link.method).await,
            _ => BTreeMap::new(),
        };
        let reachability = measure_reachability(list_risen_counts(&previous_counts, &counts)).await;
        let node_ids = Vec::from_iter(reachability.list_successors(context.config.node_id));
        let current_count = link.counter.load(Relaxed);
        if std::mem::replace(&mut own_count, current_count) != current_count {
            silent_interval_count = 0;
        } else if !node_ids.is_empty() {
            tracing::warn!(
                ?node_ids,
                "only other voters reach {}; transferring the leadership",
                link.peer_name
            );
            context.raft.transfer_leadership(&node_ids).await;
            silent_interval_count = 0;
        }
        previous_counts = counts;
    }
}

/// Returns at once if `store_link_ids` is empty, and otherwise after `duration`.
async fn measure_cache_link(
    context: &Context,
    store_link_ids: Vec<NodeId>,
    duration: Duration,
) -> Reachability {
    if store_link_ids.is_empty() {
        return Reachability::default();
    }
    let read_counts = || async {
        let mut counts = read_contact_counts(context, method::GET_CONTACT_COUNT).await;
        counts.insert(context.config.node_id, context.contact_count.load(Relaxed));
        counts
    };
    let first_counts = read_counts().await;
    sleep(duration).await;
    let cache_link_ids = list_risen_counts(&first_counts, &read_counts().await);
    Reachability { cache_link_ids, store_link_ids }
}

fn list_risen_counts(
    previous_counts: &BTreeMap<NodeId, u64>,
    counts: &BTreeMap<NodeId, u64>,
) -> Vec<NodeId> {
    let has_risen = |id: &NodeId| previous_counts.get(id).is_some_and(|it| *it < counts[id]);
    counts.keys().copied().filter(has_risen).collect()
}

async fn read_contact_counts(context: &Context, method: u8) -> BTreeMap<NodeId, u64> {
    let read_count = async |(node_id, address): (NodeId, String)| {
        Some((node_id, context.read_member_value(node_id, &address, method).await.ok()?))
    };
    join_all(context.list_other_members().into_iter().map(read_count))
        .await
        .into_iter()
        .flatten()
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const VOTER_IDS: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];

    /// Follows every choice of successors, and adds each voter that keeps the role to `final_ids`.
    fn follow_transfers(links: &Reachability, leader_ids: &[NodeId], final_ids: &mut Vec<NodeId>) {
        let leader_id = leader_ids[leader_ids.len() - 1];
        let successor_ids = links.list_successors(leader_id);
        if successor_ids.is_empty() {
            final_ids.push(leader_id);
        }
        for node_id in successor_ids {
            assert!(!leader_ids.contains(&node_id), "{leader_ids:?} is a cycle with {links:?}");
            follow_transfers(links, &[leader_ids, &[node_id]].concat(), final_ids);
        }
    }

    #[test]
    fn transfers_end_at_a_best_connected_voter_for_every_combination_of_links() {
        let select_ids =
            |mask: u32| Vec::from_iter(VOTER_IDS.into_iter().filter(|id| mask >> id.0 & 1 == 1));
        for (cache_mask, store_mask) in (0..64).map(|masks| (masks / 8, masks % 8)) {
            let links = Reachability {
                cache_link_ids: select_ids(cache_mask),
                store_link_ids: select_ids(store_mask),
            };
            let masks = [cache_mask & store_mask, cache_mask, store_mask];
            let best_ids = select_ids(masks.into_iter().find(|mask| *mask != 0).unwrap_or(7));
            for leader_id in VOTER_IDS {
                let mut final_ids = Vec::new();
                follow_transfers(&links, &[leader_id], &mut final_ids);
                assert!(final_ids.iter().all(|id| best_ids.contains(id)), "{links:?}");
                assert_eq!(final_ids == [leader_id], best_ids.contains(&leader_id), "{links:?}");
            }
        }
    }
}
