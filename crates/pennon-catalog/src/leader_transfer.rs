//! A leader that is slow, or cut off from the cache nodes or the store, passes its role to a voter that is not.
//!
//! Cache nodes contact every voter, often while their heartbeats go unanswered and rarely otherwise. A
//! cluster whose cache nodes are all down keeps its leader.
//!
//! The role passes only to a voter that reaches a quorum and has a higher rank, so it cannot return
//! while the links stay as they are. If the leader has no link to such a voter, the role passes through
//! a relay, which is told the successor. Two majorities share a voter, which reaches a majority of up to five.

use std::{collections::BTreeSet, future::ready, sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use pennon_core::NodeId;
use pennon_proto::catalog::method;
use serde::{Serialize, de::DeserializeOwned};
use tokio::time::sleep;

use crate::{
    config::{DEFAULT_OWNERSHIP_LEASE_MS, MEMBER_REQUEST_TIMEOUT},
    contacts::{Contacts, Link},
    context::Context,
};

const CHECK_INTERVAL: Duration = Duration::from_millis(150);
/// Intervals are counted, not timed, so that a pause of the process is not taken for a partition.
const MAX_SILENT_INTERVAL_COUNT: u32 = 5;
const LATENCY_CHECK_INTERVAL: Duration = Duration::from_millis(40);
/// Covers two of the contacts that a cache node with a session makes with each follower.
const MAX_CONTACT_AGE: Duration = Duration::from_secs(4);
/// The time for a relay's own requests, in addition to the time for which it observes the voters.
const RELAY_CHECK_TIMEOUT: Duration = Duration::from_secs(2);
const CATCH_UP_CHECK_INTERVAL: Duration = Duration::from_millis(50);
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);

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

pub(crate) async fn transfer_leadership_if_needed(context: Arc<Context>) {
    let context = &*context;
    relay_leadership(context).await;
    tokio::join!(
        watch_link(context, Link::CacheNodes),
        watch_link(context, Link::Store),
        watch_latency(context)
    );
}

/// The successor had no link to the previous leader, so it must first catch up.
async fn relay_leadership(context: &Context) {
    let Some(planned_id) = context.relay_plan.take_successor() else { return };
    let find_successor = || context.raft.find_successor(move |id| ready(id == planned_id));
    let search = repeat_search(CATCH_UP_CHECK_INTERVAL, find_successor);
    if let Ok(successor_id) = tokio::time::timeout(CATCH_UP_TIMEOUT, search).await {
        tracing::info!(%successor_id, "relaying the leadership");
        context.raft.transfer_leadership(successor_id).await;
    }
}

/// The successor must have every link that this node has, or it would pass the role back.
async fn watch_latency(context: &Context) {
    let has_own_links = async |node_id| {
        let Some(contacts) = read_contacts(context, node_id).await else { return false };
        let own_contacts = context.contact_log.get_contacts();
        Link::ALL.into_iter().all(|link| {
            let max_age = if link == Link::Store { get_lease(context) } else { MAX_CONTACT_AGE };
            contacts.has_recent_contact(link, max_age)
                || !own_contacts.has_recent_contact(link, max_age)
        })
    };
    loop {
        sleep(LATENCY_CHECK_INTERVAL).await;
        let faster_ids = &context.raft.list_faster_voters();
        let is_eligible = |id| async move { faster_ids.contains(&id) && has_own_links(id).await };
        if !faster_ids.is_empty()
            && let Some(successor_id) = context.raft.find_successor(is_eligible).await
        {
            tracing::warn!(%successor_id, "this node is often late; transferring the leadership");
            metrics::counter!("pennon_catalog_slow_leader_transfers_total").increment(1);
            context.raft.transfer_leadership(successor_id).await;
        }
    }
}

fn get_check_interval(context: &Context, link: Link) -> Duration {
    match link {
        Link::CacheNodes | Link::AnyCacheNode => CHECK_INTERVAL,
        // Each voter reads the marker about four times in a lease.
        Link::Store => get_lease(context) / 8,
    }
}

/// What the successor of a leader without `lost_link` needs. If not even a cache node without the
/// store reaches the leader, a voter that one reaches is better.
fn select_required_link(context: &Context, lost_link: Link) -> Link {
    let max_age = CHECK_INTERVAL * MAX_SILENT_INTERVAL_COUNT;
    let has_contact =
        context.contact_log.get_contacts().has_recent_contact(Link::AnyCacheNode, max_age);
    if lost_link == Link::CacheNodes && !has_contact { Link::AnyCacheNode } else { lost_link }
}

async fn find_successor_as_leader(context: &Context, lost_link: Link) -> Option<NodeId> {
    if lost_link != Link::Store {
        return find_contacted_successor(context, select_required_link(context, lost_link)).await;
    }
    let successor_ids =
        measure_reachability(context).await?.list_successors(context.config.node_id);
    context.raft.find_successor(|id| ready(successor_ids.contains(&id))).await
}

pub(crate) async fn find_successor_as_relay(context: &Context, link: Link) -> Option<NodeId> {
    if link != Link::Store {
        return find_contacted_successor(context, link).await;
    }
    let links = measure_reachability(context).await?;
    context.raft.find_successor(|id| ready(links.get_rank(id) == (true, true))).await
}

/// Returns `relay_id` and its successor, if it has one and is electable itself.
async fn check_relay(
    context: &Context,
    lost_link: Link,
    relay_id: NodeId,
) -> Option<(NodeId, NodeId)> {
    let link = select_required_link(context, lost_link);
    let timeout =
        RELAY_CHECK_TIMEOUT + if link == Link::Store { get_lease(context) } else { Duration::ZERO };
    let successor_id: Option<NodeId> =
        call_voter(context, relay_id, method::CHECK_RELAY, link, timeout).await?;
    let successor_id = successor_id.filter(|id| *id != context.config.node_id)?;
    context.raft.find_successor(|id| ready(id == relay_id)).await?;
    Some((relay_id, successor_id))
}

fn get_lease(context: &Context) -> Duration {
    Duration::from_millis(context.config.ownership_lease_ms.max(DEFAULT_OWNERSHIP_LEASE_MS))
}

async fn watch_link(context: &Context, link: Link) {
    let peer_name = if link == Link::Store { "the store" } else { "the cache nodes" };
    let check_interval = get_check_interval(context, link);
    let mut silent_interval_count = 0;
    loop {
        let earlier_contacts = context.contact_log.get_contacts();
        let is_silent =
            || !context.contact_log.get_contacts().has_contact_since(&earlier_contacts, link);
        if silent_interval_count < MAX_SILENT_INTERVAL_COUNT {
            sleep(check_interval).await;
            silent_interval_count = if is_silent() { silent_interval_count + 1 } else { 0 };
            continue;
        }
        let check_recovery = || ready((!is_silent()).then_some(()));
        let find_successor = || find_successor_as_leader(context, link);
        let route = tokio::select! {
            biased;
            () = repeat_search(check_interval, check_recovery) => None,
            successor_id = repeat_search(check_interval, find_successor) => Some((successor_id, None)),
            (relay_id, final_id) = wait_for_relay(context, link) => Some((relay_id, Some(final_id))),
        };
        if let Some((successor_id, final_id)) = route.filter(|_| is_silent()) {
            if let Some(final_id) = final_id {
                let call = call_voter::<()>(
                    context,
                    successor_id,
                    method::PREPARE_RELAY,
                    final_id,
                    MEMBER_REQUEST_TIMEOUT,
                );
                if call.await.is_none() {
                    continue;
                }
            }
            tracing::warn!(
                %successor_id,
                "only other voters reach {peer_name}; transferring the leadership"
            );
            context.raft.transfer_leadership(successor_id).await;
        }
        silent_interval_count = 0;
    }
}

/// Starts `search` at most once in each `interval`, until it has a result.
async fn repeat_search<T, F: Future<Output = Option<T>>>(
    interval: Duration,
    search: impl Fn() -> F,
) -> T {
    loop {
        let interval_end = sleep(interval);
        if let Some(result) = search().await {
            return result;
        }
        interval_end.await;
    }
}

/// Each voter is polled independently, so that a silent one delays no check of another.
async fn wait_for_relay(context: &Context, link: Link) -> (NodeId, NodeId) {
    let interval = get_check_interval(context, link);
    // A direct successor is found first, if there is one.
    sleep(interval).await;
    let (mut polled_ids, mut polls) = (BTreeSet::new(), FuturesUnordered::new());
    loop {
        let new_ids = context.list_other_members().into_keys().filter(|id| polled_ids.insert(*id));
        polls.extend(
            new_ids.map(|id| repeat_search(interval, move || check_relay(context, link, id))),
        );
        tokio::select! {
            biased;
            Some(route) = polls.next() => return route,
            () = sleep(interval) => {}
        }
    }
}

/// A voter that cache nodes contact while they search for a leader.
async fn find_contacted_successor(context: &Context, link: Link) -> Option<NodeId> {
    context.raft.find_successor(|id| has_contact_during(context, id, link, CHECK_INTERVAL)).await
}

/// Takes up to a lease. Returns `None` early if no other voter reaches the store.
async fn measure_reachability(context: &Context) -> Option<Reachability> {
    let lease = get_lease(context);
    if list_linked_voters(context, Link::Store, lease / 8).await.is_empty() {
        return None;
    }
    let earlier_contacts = context.contact_log.get_contacts();
    // The delay also lets the leader recover from an outage of all voters later than the others.
    let list_linked_ids = |link| list_linked_voters(context, link, lease * 3 / 4);
    let (mut cache_link_ids, store_link_ids) =
        tokio::join!(list_linked_ids(Link::CacheNodes), list_linked_ids(Link::Store));
    if context.contact_log.get_contacts().has_contact_since(&earlier_contacts, Link::CacheNodes) {
        cache_link_ids.push(context.config.node_id);
    }
    Some(Reachability { cache_link_ids, store_link_ids })
}

async fn list_linked_voters(context: &Context, link: Link, duration: Duration) -> Vec<NodeId> {
    let check_member =
        |id| async move { has_contact_during(context, id, link, duration).await.then_some(id) };
    let checks = context.list_other_members().into_keys().map(check_member);
    join_all(checks).await.into_iter().flatten().collect()
}

async fn has_contact_during(
    context: &Context,
    node_id: NodeId,
    link: Link,
    duration: Duration,
) -> bool {
    let Some(earlier_contacts) = read_contacts(context, node_id).await else { return false };
    sleep(duration).await;
    read_contacts(context, node_id)
        .await
        .is_some_and(|it| it.has_contact_since(&earlier_contacts, link))
}

async fn read_contacts(context: &Context, node_id: NodeId) -> Option<Contacts> {
    call_voter(context, node_id, method::GET_CONTACTS, (), MEMBER_REQUEST_TIMEOUT).await
}

async fn call_voter<T: DeserializeOwned>(
    context: &Context,
    node_id: NodeId,
    method: u8,
    argument: impl Serialize,
    timeout: Duration,
) -> Option<T> {
    let address = context.list_other_members().remove(&node_id)?;
    context.call_member(node_id, &address, method, argument, timeout).await.ok()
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
