//! Schedules that are built to break the restart rule.

use anyhow::Result;
use pennon_raft::method;
use rand::seq::SliceRandom;
use rand::{random_bool, random_range};

use super::wipe_host;
use crate::cluster::{CACHE_IDS, Cluster, OPERATOR_ID};
use crate::environment::HostId;
use crate::environment::disk::DiskImage;
use crate::environment::network::NETWORK;
use crate::history::count_event;
use crate::workload::change_voter;

fn restart_with_empty_disk(cluster: &mut Cluster, host_id: HostId) {
    wipe_host(cluster, host_id);
    cluster.start_host(host_id);
}

/// The commits of a bare majority, of which the leader stops and the others lose their disks as
/// far as a minority may. The rest must not elect a leader without those commits.
pub fn wipe_voter_and_kill_leader(cluster: &mut Cluster) -> Result<()> {
    let voter_ids = cluster.list_voters_from_leader()?;
    let (majority_ids, lagging_ids) = voter_ids.split_at(voter_ids.len() / 2 + 1);
    NETWORK.lock().partition(majority_ids, lagging_ids);
    cluster.run_for(500)?;
    cluster.wait_for_commit()?;
    cluster.kill_host(majority_ids[0]);
    for &host_id in &majority_ids[1..] {
        restart_with_empty_disk(cluster, host_id);
    }
    NETWORK.lock().blocked_links.clear();
    cluster.run_for(6000)
}

/// The voter that helped to depose a paused leader must not give it a quorum again.
pub fn resume_leader_beside_wiped_voter(cluster: &mut Cluster) -> Result<()> {
    let old_leader_id = cluster.list_voters_from_leader()?[0];
    let mut old_side = cluster.list_voters_from_leader()?;
    let new_side = old_side.split_off(old_side.len() / 2);
    old_side.push(CACHE_IDS[0]);
    // This cache node keeps its session with the old leader.
    cluster.set_paused(CACHE_IDS[0], true);
    cluster.set_paused(old_leader_id, true);
    NETWORK.lock().partition(&old_side, &[&new_side[..], &CACHE_IDS[1..]].concat());
    cluster.run_for(2000)?;
    cluster.wait_for_commit()?;

    let new_leader_id = cluster.list_voters_from_leader()?[0];
    let (wiped_ids, mut new_side): (Vec<_>, Vec<_>) =
        new_side.iter().partition(|&&id| id != new_leader_id);
    new_side.extend(&wiped_ids[1..]);
    old_side.push(wiped_ids[0]);
    restart_with_empty_disk(cluster, wiped_ids[0]);
    NETWORK.lock().blocked_links.clear();
    NETWORK.lock().partition(&old_side, &new_side);
    cluster.resume_host(old_leader_id, 0);
    cluster.resume_host(CACHE_IDS[0], 0);
    cluster.run_for(5000)
}

/// A candidate has the vote of a voter that then loses its disk. That voter recovers from the three
/// nodes that have not heard of the campaign, and helps the old leader to commit. The candidate
/// must not win afterwards with the forgotten vote and that of a lagging node.
pub fn wipe_voter_during_campaign(cluster: &mut Cluster) -> Result<()> {
    let voter_ids = cluster.list_voters_from_leader()?;
    let (leader_side, cut_off_ids) = voter_ids.split_at(2);
    let mut network = NETWORK.lock();
    network.partition(leader_side, cut_off_ids);
    let links = cut_off_ids.iter().flat_map(|&from| cut_off_ids.iter().map(move |&to| (from, to)));
    network.held_methods.extend(links.map(|link| (link, method::VOTE)));
    drop(network);
    let mut candidate_id = None;
    cluster.wait_until("a node campaigns", 20_000, |_| {
        candidate_id = NETWORK.lock().find_held_sender();
        candidate_id.is_some()
    })?;
    let candidate_id = candidate_id.unwrap_or_default();
    let other_ids: Vec<_> = cut_off_ids.iter().copied().filter(|&id| id != candidate_id).collect();
    let (wiped_id, lagging_id) = (other_ids[0], other_ids[1]);

    cluster.set_paused(lagging_id, true);
    for link in [(candidate_id, wiped_id), (wiped_id, candidate_id)] {
        NETWORK.lock().held_methods.remove(&(link, method::VOTE));
    }
    cluster.run_for(40)?;
    cluster.set_paused(candidate_id, true);

    let mut network = NETWORK.lock();
    network.blocked_links.clear();
    network.partition(&[candidate_id], &[leader_side, &[wiped_id]].concat());
    network.partition(leader_side, &[lagging_id]);
    drop(network);
    restart_with_empty_disk(cluster, wiped_id);
    cluster.resume_host(lagging_id, 0);
    cluster.run_for(100)?;
    NETWORK.lock().partition(&[wiped_id], &[lagging_id]);
    cluster.set_paused(lagging_id, true);
    cluster.run_for(5000)?;

    let mut network = NETWORK.lock();
    network.blocked_links.clear();
    network.held_methods.clear();
    network.partition(leader_side, cut_off_ids);
    drop(network);
    cluster.resume_host(candidate_id, 0);
    cluster.resume_host(lagging_id, 0);
    cluster.run_for(4000)
}

/// Two of five voters hold the uncommitted removal of a third, and the other three elect a leader.
/// One of those is wiped. By the uncommitted membership, the two would be enough to readmit it, and
/// the three together a quorum.
pub fn wipe_voter_during_membership_change(cluster: &mut Cluster) -> Result<()> {
    let voter_ids = cluster.list_voters_from_leader()?;
    let (mut old_side, mut new_side) = (voter_ids[..2].to_vec(), voter_ids[2..].to_vec());
    let removed_id = new_side[0];
    NETWORK
        .lock()
        .held_methods
        .extend(new_side.iter().map(|&id| ((old_side[0], id), method::APPEND)));
    cluster.start_operator_task(change_voter(OPERATOR_ID, voter_ids, removed_id, false));
    cluster.run_for(300)?;
    cluster.kill_host(OPERATOR_ID);
    NETWORK.lock().partition(&old_side, &new_side);
    cluster.run_for(2000)?;
    cluster.wait_for_commit()?;

    let new_leader_id = cluster.list_voters_from_leader()?[0];
    let wiped_id = new_side.remove(if new_side[1] == new_leader_id { 2 } else { 1 });
    old_side.extend([wiped_id, CACHE_IDS[0]]);
    restart_with_empty_disk(cluster, wiped_id);
    let mut network = NETWORK.lock();
    network.held_methods.clear();
    network.blocked_links.clear();
    network.partition(&old_side, &new_side);
    drop(network);
    cluster.run_for(8000)
}

/// A leader that appended its own removal would be no voter, so a wiped voter would not require its
/// log. It could then commit with the forgotten acknowledgement and that of a delayed voter, and a
/// lagging voter could win without that commit. The seed selects the step of the removal.
pub fn wipe_voter_during_leader_removal(cluster: &mut Cluster) -> Result<()> {
    let voter_ids = cluster.list_voters_from_leader()?;
    let (leader_id, delayed_id, lagging_id, wiped_id) =
        (voter_ids[0], voter_ids[1], voter_ids[2], voter_ids[3]);
    let hold_appends = |link| NETWORK.lock().held_methods.insert((link, method::APPEND));
    hold_appends((leader_id, delayed_id));
    cluster.start_operator_task(change_voter(OPERATOR_ID, voter_ids.clone(), leader_id, false));
    cluster.run_for(random_range(40..140))?;
    hold_appends((lagging_id, leader_id));
    cluster.run_for(10)?;
    hold_appends((leader_id, lagging_id));
    cluster.run_for(150)?;

    hold_appends((leader_id, wiped_id));
    restart_with_empty_disk(cluster, wiped_id);
    cluster.run_for(100)?;
    NETWORK.lock().held_methods.remove(&((leader_id, delayed_id), method::APPEND));
    cluster.run_for(150)?;
    NETWORK.lock().partition(&[leader_id, delayed_id], &[lagging_id, wiped_id]);
    cluster.run_for(4000)?;

    NETWORK.lock().held_methods.clear();
    NETWORK.lock().blocked_links.clear();
    remove_voter(cluster, leader_id)
}

pub fn run_voter_change(cluster: &mut Cluster, host_id: HostId, is_addition: bool) -> Result<()> {
    let task = change_voter(OPERATOR_ID, cluster.catalog_ids.clone(), host_id, is_addition);
    let status = cluster.start_operator_task(task);
    cluster.wait_until("the voters have changed", 30_000, |_| status.exit_status.lock().is_some())
}

fn remove_voter(cluster: &mut Cluster, host_id: HostId) -> Result<()> {
    run_voter_change(cluster, host_id, false)?;
    cluster.kill_host(host_id);
    cluster.catalog_ids.retain(|&id| id != host_id);
    Ok(())
}

/// Neither the voter's log nor its configuration names a node that still runs.
pub fn restart_voter_with_replaced_peers(cluster: &mut Cluster) -> Result<()> {
    let original_ids = cluster.list_voters_from_leader()?;
    let stopped_id = original_ids[2];
    cluster.kill_host(stopped_id);
    for (&old_id, new_id) in original_ids[..2].iter().zip(4..) {
        cluster.catalog_ids.push(new_id);
        cluster.start_host(new_id);
        run_voter_change(cluster, new_id, true)?;
        remove_voter(cluster, old_id)?;
    }
    let current_ids = std::mem::replace(&mut cluster.catalog_ids, original_ids);
    cluster.start_host(stopped_id);
    cluster.catalog_ids = current_ids;
    Ok(())
}

pub fn cut_all_power(cluster: &mut Cluster) -> Result<()> {
    for _ in 0..3 {
        for host_id in cluster.catalog_ids.clone() {
            cluster.cut_power(host_id);
        }
        for host_id in cluster.catalog_ids.clone() {
            cluster.run_for(random_range(0..200))?;
            cluster.start_host(host_id);
        }
        cluster.wait_for_commit()?;
        cluster.run_for(random_range(0..1000))?;
    }
    Ok(())
}

pub fn stop_gracefully(cluster: &mut Cluster, host_id: HostId) -> Result<()> {
    cluster.get_host(host_id).server.shutdown.cancel();
    cluster.wait_until("the voter has exited", 10_000, |it| it.hosts[&host_id].process.is_none())
}

/// A voter shuts down cleanly, runs again on any disk, and helps a bare majority to commit. It then
/// returns with the disk of the shutdown, and reaches only the voters that lack those commits.
pub fn repeat_clean_shutdown(cluster: &mut Cluster) -> Result<()> {
    for _ in 0..3 {
        let mut other_ids = cluster.list_voters_from_leader()?;
        let voter_id = other_ids.swap_remove(random_range(0..other_ids.len()));
        let earlier_image = cluster.get_host(voter_id).disk.capture_image();
        let cut_random_links = |other_ids: &mut Vec<HostId>| {
            other_ids.shuffle(&mut rand::rng());
            let mut network = NETWORK.lock();
            network.blocked_links.clear();
            network.partition(&[voter_id], &other_ids[..random_range(0..=other_ids.len() / 2)]);
        };
        cut_random_links(&mut other_ids);
        stop_gracefully(cluster, voter_id)?;
        let image = cluster.get_host(voter_id).disk.capture_image();
        if random_bool(0.2) {
            cluster.kill_host(other_ids[0]);
            cluster.start_host(other_ids[0]);
        }

        let next_image = [&image, &image, &earlier_image, &[].into()][random_range(0..4)].clone();
        restart_with_image(cluster, voter_id, next_image);
        cut_random_links(&mut other_ids);
        cluster.run_for(1000)?;
        let (lagging_ids, majority_ids) = other_ids.split_at(other_ids.len() / 2);
        NETWORK.lock().partition(&[majority_ids, &[voter_id]].concat(), lagging_ids);
        cluster.run_for(2500)?;
        count_event(if cluster.is_admitted(voter_id) {
            "admitted_starts"
        } else {
            "waiting_starts"
        });

        restart_with_image(cluster, voter_id, image);
        NETWORK.lock().blocked_links.clear();
        NETWORK.lock().partition(majority_ids, &[lagging_ids, &[voter_id], &CACHE_IDS].concat());
        cluster.run_for(3000)?;
        super::end_faults(cluster);
        cluster.wait_for_admission()?;
        cluster.wait_for_commit()?;
        cluster.run_for(1000)?;
    }
    Ok(())
}

fn restart_with_image(cluster: &mut Cluster, host_id: HostId, image: DiskImage) {
    wipe_host(cluster, host_id);
    cluster.get_host(host_id).disk.restore_image(image);
    cluster.start_host(host_id);
}
