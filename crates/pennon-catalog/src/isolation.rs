//! A leader that is cut off from the cache nodes or from the store passes its role to a voter that is not.
//!
//! Cache nodes contact every voter, often while their heartbeats go unanswered and rarely otherwise. A
//! cluster whose cache nodes are all down keeps its leader.
//!
//! The role passes only to a voter that reaches a quorum and has a higher rank, so it cannot return
//! while the links stay as they are. If cache nodes reach only voters that the leader does not, it
//! passes through a relay. Two majorities share a voter, which reaches a majority of up to five.

use std::{
    collections::BTreeSet,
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
    let context = &*context;
    // Each voter reads the marker about four times in a lease.
    let lease =
        Duration::from_millis(context.config.ownership_lease_ms.max(DEFAULT_OWNERSHIP_LEASE_MS));
    tokio::join!(
        watch_link(context, "the cache nodes", &context.contact_count, CHECK_INTERVAL, || {
            find_successor_or_relay(context)
        }),
        watch_link(context, "the store", &context.marker_read_count, lease / 8, || {
            find_successor_by_rank(context, lease)
        })
    );
}

/// `counter` rises while this voter reaches `peer_name`.
async fn watch_link<F: Future<Output = Option<NodeId>>>(
    context: &Context,
    peer_name: &str,
    counter: &AtomicU64,
    check_interval: Duration,
    find_successor: impl Fn() -> F,
) {
    let (mut silent_interval_count, mut own_count) = (0, counter.load(Relaxed));
    loop {
        let needs_successor = silent_interval_count == MAX_SILENT_INTERVAL_COUNT;
        let interval_end = sleep(check_interval);
        let successor_id = if needs_successor { find_successor().await } else { None };
        interval_end.await;
        silent_interval_count = MAX_SILENT_INTERVAL_COUNT.min(silent_interval_count + 1);
        let current_count = counter.load(Relaxed);
        if std::mem::replace(&mut own_count, current_count) != current_count {
            silent_interval_count = 0;
        } else if let Some(successor_id) = successor_id {
            tracing::warn!(
                %successor_id,
                "only other voters reach {peer_name}; transferring the leadership"
            );
            context.raft.transfer_leadership(successor_id).await;
            silent_interval_count = 0;
        }
    }
}

/// A voter that cache nodes contact while they search for a leader.
pub(crate) async fn find_contacted_successor(context: &Context) -> Option<NodeId> {
    let is_contacted = |id| has_count_risen(context, id, method::GET_CONTACT_COUNT, CHECK_INTERVAL);
    context.raft.find_successor(is_contacted).await
}

async fn find_successor_or_relay(context: &Context) -> Option<NodeId> {
    let is_relay =
        |id| async move { read_value(context, id, method::CHECK_RELAY).await == Some(1) };
    match find_contacted_successor(context).await {
        None => context.raft.find_successor(is_relay).await,
        successor_id => successor_id,
    }
}

/// For a leader that does not reach the store.
async fn find_successor_by_rank(context: &Context, lease: Duration) -> Option<NodeId> {
    let store_link_ids = list_risen_counts(context, method::GET_MARKER_READ_COUNT, lease / 8).await;
    if store_link_ids.is_empty() {
        return None;
    }
    let (own_id, own_count) = (context.config.node_id, context.contact_count.load(Relaxed));
    // The delay also lets the leader recover from an outage of all voters later than the others.
    let list_linked_ids = |method| list_risen_counts(context, method, lease * 3 / 4);
    let (mut cache_link_ids, store_link_ids) = tokio::join!(
        list_linked_ids(method::GET_CONTACT_COUNT),
        list_linked_ids(method::GET_MARKER_READ_COUNT)
    );
    cache_link_ids.extend((context.contact_count.load(Relaxed) > own_count).then_some(own_id));
    let successor_ids = Reachability { cache_link_ids, store_link_ids }.list_successors(own_id);
    context.raft.find_successor(|id| ready(successor_ids.contains(&id))).await
}

async fn list_risen_counts(context: &Context, method: u8, duration: Duration) -> Vec<NodeId> {
    let check_member =
        |id| async move { has_count_risen(context, id, method, duration).await.then_some(id) };
    let checks = context.list_other_members().into_keys().map(check_member);
    join_all(checks).await.into_iter().flatten().collect()
}

async fn has_count_risen(
    context: &Context,
    node_id: NodeId,
    method: u8,
    duration: Duration,
) -> bool {
    let Some(first_count) = read_value(context, node_id, method).await else { return false };
    sleep(duration).await;
    read_value(context, node_id, method).await > Some(first_count)
}

async fn read_value(context: &Context, node_id: NodeId, method: u8) -> Option<u64> {
    let address = context.list_other_members().remove(&node_id)?;
    context.read_member_value(node_id, &address, method).await.ok()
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
