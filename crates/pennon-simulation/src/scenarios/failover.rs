//! The loss of a leader, or of its quorum.

use std::sync::Arc;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rand::random_range;

use crate::cluster::{CACHE_IDS, Cluster, OPERATOR_ID};
use crate::environment::HostId;
use crate::environment::network::NETWORK;
use crate::environment::store::CUT_OFF_HOSTS;
use crate::environment::system::get_elapsed_ms;
use crate::history::{HISTORY, Isolation, get_timestamp};
use crate::workload::run_barrier_loop;

const MAX_FAILOVER_MS: u64 = 2000;
const MAX_EXIT_FAILOVER_MS: u64 = 250;
/// With half of the fetches at `latest`, a longer stall makes 1% of a second's fetches take over 15 ms.
const MAX_HANDOVER_MS: u64 = 35;
const MAX_SILENT_FAILOVER_MS: u64 = 1000;

pub fn run_without_faults(cluster: &mut Cluster) -> Result<()> {
    let leader = cluster.find_leader();
    for _ in 0..5 {
        for host_id in cluster.catalog_ids.clone() {
            let stalled_until_ms = get_elapsed_ms() + random_range(0..2500);
            cluster.get_host(host_id).disk.0.lock().stalled_until_ms = stalled_until_ms;
        }
        cluster.run_for(3000)?;
        ensure!(
            cluster.find_leader() == leader,
            "liveness: a slow disk ended the leadership {leader:?}"
        );
    }
    Ok(())
}

/// Runs until every cache node has had a commit decided by a new leader.
pub fn measure_failover(cluster: &mut Cluster, fault_name: &str) -> Result<()> {
    let start_ms = get_elapsed_ms();
    // Answers that the old leader had already sent arrive within this time.
    let first_new_answer_ms = start_ms + 100;
    cluster.wait_until("commits have resumed on every cache node", MAX_FAILOVER_MS, |_| {
        let outcomes = &HISTORY.lock().outcomes;
        let recent =
            outcomes.iter().rev().take_while(|it| it.span.end.time_ms > first_new_answer_ms);
        let decided =
            recent.filter(|it| !it.result.as_ref().is_err_and(|error| error.kind.is_transient()));
        CACHE_IDS.iter().all(|&host_id| decided.clone().any(|it| it.span.host_id == host_id))
    })?;
    let counter_name = format!("max_failover_ms_after_{fault_name}");
    HISTORY.lock().counters.insert(counter_name, get_elapsed_ms() - start_ms);
    Ok(())
}

pub fn fail_leader(cluster: &mut Cluster) -> Result<()> {
    let voter_ids = cluster.list_voters_from_leader()?;
    let fault_name = ["crash", "pause", "isolation", "graceful_stop"][random_range(0..4)];
    match fault_name {
        "crash" => cluster.kill_host(voter_ids[0]),
        "pause" => cluster.set_paused(voter_ids[0], true),
        "isolation" => NETWORK.lock().partition(&voter_ids[..1], &voter_ids[1..]),
        _ => cluster.get_host(voter_ids[0]).server.shutdown.cancel(),
    }
    measure_failover(cluster, fault_name)?;
    cluster.run_for(500)
}

/// Applies `inject_fault` to the voters, the leader first, while a client passes read barriers in a
/// closed loop. No barrier may fail or take over `max_barrier_ms`.
fn check_barrier_time(
    cluster: &mut Cluster,
    max_barrier_ms: u64,
    inject_fault: impl FnOnce(&mut Cluster, &[HostId]),
) -> Result<()> {
    let spans_ms = Arc::new(Mutex::new(Vec::new()));
    let catalog_ids = cluster.catalog_ids.clone();
    cluster.start_operator_task(run_barrier_loop(OPERATOR_ID, catalog_ids, spans_ms.clone()));
    cluster.run_for(random_range(500..1000))?;
    let voter_ids = cluster.list_voters_from_leader()?;
    spans_ms.lock().clear();
    inject_fault(cluster, &voter_ids);
    measure_failover(cluster, "leader_loss")?;
    let resumed_at_ms = get_elapsed_ms();
    cluster.wait_until("a barrier has passed after the failover", MAX_FAILOVER_MS, |_| {
        spans_ms.lock().last().is_some_and(|&(start_ms, _)| start_ms > resumed_at_ms)
    })?;
    let barrier_ms = spans_ms.lock().iter().map(|(start, end)| end - start).max().unwrap_or(0);
    let counter_names = ["max_barrier_ms", "total_barrier_ms"];
    HISTORY.lock().counters.extend(counter_names.map(|name| (name.to_owned(), barrier_ms)));
    ensure!(barrier_ms <= max_barrier_ms, "liveness: a read barrier took {barrier_ms} ms");
    Ok(())
}

pub fn kill_leader(cluster: &mut Cluster) -> Result<()> {
    check_barrier_time(cluster, MAX_EXIT_FAILOVER_MS, |cluster, ids| cluster.kill_host(ids[0]))
}

pub fn shut_down_leader(cluster: &mut Cluster) -> Result<()> {
    check_barrier_time(cluster, MAX_HANDOVER_MS, |cluster, voter_ids| {
        // The successor waits briefly for a silent voter, and the old leader must serve meanwhile.
        cluster.set_paused(voter_ids[1], voter_ids.len() > 3 && rand::random());
        cluster.get_host(voter_ids[0]).server.shutdown.cancel();
    })
}

pub fn silence_leader(cluster: &mut Cluster) -> Result<()> {
    check_barrier_time(cluster, MAX_SILENT_FAILOVER_MS, |cluster, voter_ids| {
        if rand::random() {
            cluster.set_paused(voter_ids[0], true);
        } else {
            NETWORK.lock().partition(&voter_ids[..1], &voter_ids[1..]);
        }
    })
}

pub fn stall_all_hosts(cluster: &mut Cluster) -> Result<()> {
    let leader_id = cluster.list_voters_from_leader()?[0];
    let host_ids = Vec::from_iter(cluster.hosts.keys().copied());
    for _ in 0..4 {
        let (stall_ms, leader_delay_ms) = (random_range(500..3000), random_range(0..300));
        host_ids.iter().for_each(|&host_id| cluster.set_paused(host_id, true));
        cluster.run_for(stall_ms)?;
        for &host_id in host_ids.iter().filter(|&&host_id| host_id != leader_id) {
            cluster.resume_host(host_id, stall_ms);
        }
        cluster.run_for(leader_delay_ms)?;
        cluster.resume_host(leader_id, stall_ms + leader_delay_ms);
        cluster.run_for(1500)?;
        let new_leader_id = cluster.list_voters_from_leader()?[0];
        ensure!(
            new_leader_id == leader_id,
            "liveness: a stall of {stall_ms} ms replaced leader {leader_id} by {new_leader_id}"
        );
    }
    Ok(())
}

pub fn pause_leader(cluster: &mut Cluster) -> Result<()> {
    // Cleanup has work to do by then.
    cluster.run_for(12_000)?;
    let leader_id = cluster.list_voters_from_leader()?[0];
    let paused_at_ms = get_elapsed_ms();
    cluster.set_paused(leader_id, true);
    measure_failover(cluster, "pause")?;
    cluster.run_for(paused_at_ms + 10_000 - get_elapsed_ms())?;
    // A suspended virtual machine does not see the time that has passed.
    cluster.resume_host(leader_id, if rand::random() { 10_000 } else { 0 });
    let (new_leader, resumed_at_ms) = (cluster.find_leader(), get_elapsed_ms());
    cluster.run_for(3000)?;
    ensure!(cluster.find_leader() == new_leader, "liveness: the resumed leader caused an election");
    // A request that it had started for a committed record may finish, and `cleanup` checks it.
    let history = HISTORY.lock();
    let mut writes = history.store_writes.iter();
    let late_write = writes.find(|it| it.host_id == leader_id && it.time_ms > resumed_at_ms + 200);
    ensure!(
        late_write.is_none(),
        "minority: the deposed leader wrote to the store: {late_write:?}"
    );
    Ok(())
}

pub fn isolate_minority(cluster: &mut Cluster) -> Result<()> {
    let voter_ids = cluster.list_voters_from_leader()?;
    let (minority_ids, majority_ids) = voter_ids.split_at(voter_ids.len() / 2);
    let host_ids = CACHE_IDS[..1].to_vec();
    NETWORK.lock().partition(&[minority_ids, &host_ids].concat(), majority_ids);
    let start = get_timestamp();
    cluster.run_for(8000)?;
    cluster.wait_for_commit()?;
    let end = get_timestamp();
    HISTORY.lock().isolations.push(Isolation { host_ids, start, end });
    Ok(())
}

/// The leader commits under the leases of other voters, and stops once none has a lease.
pub fn cut_voters_off_from_store(cluster: &mut Cluster) -> Result<()> {
    let lease_ms = pennon_catalog::CatalogConfig::default().ownership_lease_ms;
    let voter_ids = cluster.list_voters_from_leader()?;
    CUT_OFF_HOSTS.lock().insert(voter_ids[0]);
    cluster.run_for(lease_ms + 2000)?;
    cluster.wait_for_commit()?;

    CUT_OFF_HOSTS.lock().extend(voter_ids);
    // An answer that is on its way when the last lease ends arrives within the margin.
    let expired_at_ms = get_elapsed_ms() + lease_ms + 300;
    cluster.run_for(lease_ms + 4000)?;
    CUT_OFF_HOSTS.lock().clear();
    let history = HISTORY.lock();
    let mut outcomes = history.outcomes.iter();
    let late_outcome = outcomes.find(|it| it.result.is_ok() && it.span.end.time_ms > expired_at_ms);
    ensure!(late_outcome.is_none(), "durability: acknowledged with no lease: {late_outcome:?}");
    Ok(())
}
