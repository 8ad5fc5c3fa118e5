//! Voters that are late but never silent for an election timeout.

use anyhow::{Result, ensure};
use rand::random_range;

use crate::cluster::Cluster;
use crate::environment::HostId;
use crate::environment::network::NETWORK;
use crate::environment::system::get_elapsed_ms;
use crate::history::HISTORY;

const PERIOD_MS: u64 = 100;
const MAX_TRANSFER_MS: u64 = 1500;

/// Pauses `host_ids` for `stop_ms` of one period.
fn run_slow_period(cluster: &mut Cluster, host_ids: &[HostId], stop_ms: u64) -> Result<()> {
    let start_ms = get_elapsed_ms();
    host_ids.iter().for_each(|&host_id| cluster.set_paused(host_id, true));
    cluster.run_for(stop_ms)?;
    let paused_ms = get_elapsed_ms() - start_ms;
    host_ids.iter().for_each(|&host_id| cluster.resume_host(host_id, paused_ms));
    cluster.run_for(PERIOD_MS.saturating_sub(paused_ms))
}

/// The leader is stopped for part of each period, or its links have 20 ms of extra delay. It must
/// give way, and no further transfer may follow.
pub fn slow_down_leader(cluster: &mut Cluster) -> Result<()> {
    let (old_leader_id, start_ms) = (cluster.list_voters_from_leader()?[0], get_elapsed_ms());
    let stop_ms = [0, 30, 80][random_range(0..3)];
    if stop_ms == 0 {
        NETWORK.lock().extra_delays_ms.insert(old_leader_id, 10);
    }
    while cluster.find_leader().is_none_or(|(leader_id, _)| leader_id == old_leader_id) {
        let waited_ms = get_elapsed_ms() - start_ms;
        ensure!(
            waited_ms < MAX_TRANSFER_MS,
            "liveness: the slow leader leads after {waited_ms} ms"
        );
        run_slow_period(cluster, &[old_leader_id], stop_ms)?;
    }
    let counter_name = format!("max_transfer_ms_with_stops_of_{stop_ms}_ms");
    HISTORY.lock().counters.insert(counter_name, get_elapsed_ms() - start_ms);
    let leader = cluster.find_leader();
    for _ in 0..100 {
        run_slow_period(cluster, &[old_leader_id], stop_ms)?;
    }
    ensure!(cluster.find_leader() == leader, "liveness: a slow follower replaced {leader:?}");
    Ok(())
}

/// All voters are stopped together, and then each at random. Whoever leads is finally stopped more.
pub fn slow_down_all_voters(cluster: &mut Cluster) -> Result<()> {
    let (voter_ids, mut leader) = (cluster.list_voters_from_leader()?, cluster.find_leader());
    for _ in 0..50 {
        run_slow_period(cluster, &voter_ids, random_range(0..90))?;
    }
    for _ in 0..150 {
        let mut stopped_ids = voter_ids.clone();
        stopped_ids.retain(|_| rand::random_bool(0.3));
        run_slow_period(cluster, &stopped_ids, random_range(0..60))?;
    }
    ensure!(cluster.find_leader() == leader, "liveness: an even load replaced {leader:?}");
    let mut transfer_count = 0;
    for _ in 0..600 {
        let leader_ids = Vec::from_iter(leader.map(|(leader_id, _)| leader_id));
        run_slow_period(cluster, &leader_ids, 30)?;
        transfer_count += u64::from(cluster.find_leader() > leader);
        leader = leader.max(cluster.find_leader());
    }
    HISTORY.lock().counters.insert("max_transfer_count".into(), transfer_count);
    ensure!(transfer_count <= 12, "liveness: {transfer_count} transfers in a minute");
    Ok(())
}
