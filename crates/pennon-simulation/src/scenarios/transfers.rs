//! Partitions after which a leader that keeps its quorum must pass on its role.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use pennon_core::TableId;
use rand::{random, random_range};

use super::failover::measure_failover;
use crate::cluster::{CACHE_IDS, Cluster};
use crate::environment::HostId;
use crate::environment::network::{MessageFaults, NETWORK};
use crate::environment::store::CUT_OFF_HOSTS;
use crate::environment::system::{convert_to_elapsed_ms, get_elapsed_ms};
use crate::history::{HISTORY, History, Outcome, count_event};
use crate::workload::LAGGING_NODE_MESSAGE;

const ARCHIVE_PREFIX: &str = "_pennon/archive/";
/// Three links between voters, three to the cache nodes and three to the store.
pub const THREE_VOTER_PARTITION_COUNT: u64 = 1 << 9;

pub fn cut_leader_beside_faulty_follower(cluster: &mut Cluster) -> Result<()> {
    let voter_ids = cluster.list_voters_from_leader()?;
    let fault_name = if random() {
        cluster.set_paused(voter_ids[1], true);
        "follower_pause"
    } else {
        NETWORK.lock().partition(&voter_ids[1..2], &voter_ids[2..]);
        "follower_partition"
    };
    cluster.run_for(random_range(0..3000))?;
    NETWORK.lock().partition(&voter_ids[..1], &CACHE_IDS);
    measure_failover(cluster, fault_name)
}

pub fn cut_leader_off_from_successor(cluster: &mut Cluster) -> Result<()> {
    let voter_ids = cluster.list_voters_from_leader()?;
    let (other_ids, successor_ids) = voter_ids.split_at(voter_ids.len() - 1);
    NETWORK.lock().partition(&voter_ids[..1], successor_ids);
    cluster.run_for(random_range(0..3000))?;
    NETWORK.lock().partition(other_ids, &CACHE_IDS);
    measure_failover(cluster, "relay")
}

/// Blocks one direction or both.
fn cut_link(left_ids: &[HostId], right_ids: &[HostId]) {
    match random_range(0..3) {
        0 => NETWORK.lock().block_links(left_ids, right_ids),
        1 => NETWORK.lock().block_links(right_ids, left_ids),
        _ => NETWORK.lock().partition(left_ids, right_ids),
    }
}

fn is_linked(left_id: HostId, right_id: HostId) -> bool {
    let blocked_links = &NETWORK.lock().blocked_links;
    !blocked_links.contains(&(left_id, right_id)) && !blocked_links.contains(&(right_id, left_id))
}

/// If any voter can serve, one such voter must become the leader, commit, and keep the role.
pub fn cut_links(cluster: &mut Cluster, seed: u64) -> Result<()> {
    let voter_ids = cluster.list_voters_from_leader()?;
    let cut_mask = if seed < THREE_VOTER_PARTITION_COUNT { seed } else { random() };
    let mut bits = (0..u64::BITS).map(|index| cut_mask >> index & 1);
    let mut is_next_link_cut = || bits.next() == Some(1);
    for (index, &voter_id) in voter_ids.iter().enumerate() {
        for &peer_id in voter_ids[..index].iter().filter(|_| is_next_link_cut()) {
            cut_link(&[voter_id], &[peer_id]);
        }
        if is_next_link_cut() {
            cut_link(&[voter_id], &CACHE_IDS);
        }
        CUT_OFF_HOSTS.lock().extend(is_next_link_cut().then_some(voter_id));
    }
    let (links, storeless_ids) =
        (NETWORK.lock().blocked_links.clone(), CUT_OFF_HOSTS.lock().clone());
    tracing::warn!(?voter_ids, ?links, ?storeless_ids, "cut links");
    let list_linked_ids = |voter_id| voter_ids.iter().filter(move |&&id| is_linked(voter_id, id));
    let has_quorum = |voter_id| list_linked_ids(voter_id).count() > voter_ids.len() / 2;
    let can_serve = |&voter_id: &HostId| {
        let has_lease = list_linked_ids(voter_id).any(|id| !storeless_ids.contains(id));
        has_quorum(voter_id) && has_lease && is_linked(voter_id, CACHE_IDS[0])
    };
    let (mut leader, mut elected_at_ms) = (cluster.find_leader(), 0);
    let settled_at_ms = get_elapsed_ms() + 20_000;
    cluster.wait_until("the time has passed", u64::MAX, |cluster| {
        if cluster.find_leader() != leader {
            (leader, elected_at_ms) = (cluster.find_leader(), get_elapsed_ms());
        }
        get_elapsed_ms() >= settled_at_ms
    })?;
    // A repeat of an earlier write may have outlived its transaction id.
    let earlier_ids = BTreeSet::from_iter(HISTORY.lock().writes.keys().map(|(id, _)| *id));
    // Two transfers of a leader without the store are less than this far apart.
    cluster.run_for(16_000)?;
    let new_leader = cluster.find_leader();
    ensure!(new_leader == leader, "liveness: leader {new_leader:?} replaced {leader:?}");
    if !voter_ids.iter().any(can_serve) {
        count_event("unservable_partitions");
    } else {
        count_event("servable_partitions");
        cluster.wait_for_commit()?;
        let can_archive =
            |voter_id: &HostId| can_serve(voter_id) && !storeless_ids.contains(voter_id);
        ensure!(
            leader.is_some_and(|(leader_id, _)| can_archive(&leader_id))
                || !voter_ids.iter().any(can_archive),
            "liveness: leader {leader:?} cannot archive, although another voter could"
        );
        let history = HISTORY.lock();
        let mut outcomes =
            history.outcomes.iter().filter(|it| !earlier_ids.contains(&it.transaction_id));
        // If no voter can archive, the second version of a table that an archive may list as only
        // declared waits, since a recovery could reuse the number. Its writes then outlive their ids.
        let is_waiting = |table_id: &TableId| {
            let refusal = format!("version 2 of table {table_id} must wait until");
            let is_refusal =
                |it: &Outcome| it.result.as_ref().is_err_and(|it| it.message.starts_with(&refusal));
            !voter_ids.iter().any(can_archive)
                && may_be_archived_as_declared(&history, *table_id, elected_at_ms)
                && history.outcomes.iter().any(is_refusal)
        };
        let waiting_ids = Vec::from_iter(history.tables.keys().copied().filter(is_waiting));
        let is_archive_wait = |outcome: &Outcome| {
            waiting_ids.iter().any(|id| history.writes.contains_key(&(outcome.transaction_id, *id)))
                && outcome.result.as_ref().is_err_and(|it| {
                    it.message.starts_with("version 2 of table") || it.is_transaction_forgotten()
                })
        };
        let failure = outcomes.find(|it| {
            !is_archive_wait(it)
                && (it.result.as_ref())
                    .is_err_and(|it| it.kind.is_transient() && it.message != LAGGING_NODE_MESSAGE)
        });
        ensure!(failure.is_none(), "liveness: leader {leader:?} did not decide {failure:?}");
    }
    CUT_OFF_HOSTS.lock().clear();
    Ok(())
}

/// Whether the table is older than the leader, or an archive object was reserved between the table's
/// declaration and its first version.
fn may_be_archived_as_declared(history: &History, table_id: TableId, elected_at_ms: u64) -> bool {
    let declared_at_ms = history.tables[&table_id].declaration_sent_at_ms;
    let mut acknowledgements = history.iter_acknowledgements().map(|it| it.0);
    let creation = acknowledgements.find(|it| it.table_id == table_id);
    let created_at_ms = creation.map_or(u64::MAX, |it| it.span.end.time_ms);
    // An object's id is a time before its reservation, and its first write follows that.
    let mut object_ids = BTreeSet::new();
    declared_at_ms <= elected_at_ms
        || history.store_writes.iter().any(|write| {
            let object_id = write.key.strip_prefix(ARCHIVE_PREFIX).and_then(|id| id.parse().ok());
            object_id.is_some_and(|object_id| {
                object_ids.insert(object_id)
                    && declared_at_ms <= write.time_ms
                    && convert_to_elapsed_ms(object_id) <= created_at_ms
            })
        })
}

/// Three of five voters lag and have voted in failed elections. Only one of them then reaches a
/// majority, which includes the follower with the longest log. In half of the seeds messages are late
/// and repeated, and the links change at random, so that forwarded entries meet later leaders.
pub fn forward_log_after_failed_election(cluster: &mut Cluster) -> Result<()> {
    let voter_ids = cluster.list_voters_from_leader()?;
    let (current_ids, lagging_ids) = voter_ids.split_at(2);
    let mut network = NETWORK.lock();
    network.partition(current_ids, lagging_ids);
    let links = lagging_ids.iter().flat_map(|&from| lagging_ids.iter().map(move |&to| (from, to)));
    network.held_methods.extend(links.map(|link| (link, pennon_raft::method::VOTE)));
    drop(network);
    let mut candidate_id = None;
    cluster.wait_until("a node campaigns", 20_000, |_| {
        candidate_id = NETWORK.lock().find_held_sender();
        candidate_id.is_some()
    })?;
    let (candidate_ids, supporter_ids): (Vec<_>, Vec<_>) =
        lagging_ids.iter().partition(|&&id| Some(id) == candidate_id);
    cluster.set_paused(current_ids[0], true);
    let mut network = NETWORK.lock();
    network.held_methods.clear();
    network.blocked_links.clear();
    network.partition(&supporter_ids[..1], &voter_ids);
    network.partition(&supporter_ids, current_ids);
    network.partition(&candidate_ids, &current_ids[..1]);
    drop(network);
    if random() {
        return cluster.wait_for_commit();
    }
    NETWORK.lock().faults = MessageFaults { repeat: 0.5, long_delay: 0.2, ..Default::default() };
    for _ in 0..6 {
        cluster.run_for(random_range(0..8000))?;
        NETWORK.lock().blocked_links.retain(|_| random());
        let voter_id = voter_ids[random_range(0..voter_ids.len())];
        cut_link(&[voter_id], &voter_ids[..random_range(0..voter_ids.len())]);
    }
    Ok(())
}
