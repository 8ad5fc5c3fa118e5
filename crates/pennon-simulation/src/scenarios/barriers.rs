//! Schedules that are built to get a stale `latest` read through a read barrier.
//!
//! A leader and one cache node are suspended together, and resume with no time elapsed. Both then
//! take the old leader for the current one, so only the other voters can stop a read.

use anyhow::Result;
use rand::{random_bool, random_range};

use super::restarts::run_voter_change;
use super::wipe_host;
use crate::cluster::{CACHE_IDS, Cluster};
use crate::environment::HostId;
use crate::environment::network::NETWORK;

const READER_ID: HostId = CACHE_IDS[0];

/// Returns once a later leader has acknowledged commits, with the old one still suspended.
fn replace_leader(cluster: &mut Cluster, leader_id: HostId) -> Result<()> {
    cluster.set_paused(READER_ID, true);
    cluster.set_paused(leader_id, true);
    let mut other_ids = cluster.catalog_ids.clone();
    other_ids.retain(|&id| id != leader_id);
    NETWORK.lock().partition(&[leader_id], &other_ids);
    cluster.run_for(2000)?;
    cluster.wait_for_commit()?;
    cluster.run_for(500)
}

fn resume_reads(cluster: &mut Cluster, leader_id: HostId) -> Result<()> {
    cluster.resume_host(leader_id, 0);
    cluster.resume_host(READER_ID, 0);
    cluster.run_for(2000)
}

/// Up to a minority of the voters has meanwhile restarted, on an empty disk or on one that holds the
/// old leader's vote. With the old leader they would be a quorum.
pub fn read_from_deposed_leader(cluster: &mut Cluster) -> Result<()> {
    let voter_ids = cluster.list_voters_from_leader()?;
    let (leader_id, follower_ids) = (voter_ids[0], &voter_ids[1..]);
    let (restarted_ids, intact_ids) = follower_ids.split_at(random_range(0..=voter_ids.len() / 2));
    let images: Vec<_> =
        restarted_ids.iter().map(|&id| cluster.get_host(id).disk.capture_image()).collect();
    replace_leader(cluster, leader_id)?;
    if random_bool(0.7) {
        NETWORK.lock().partition(restarted_ids, intact_ids);
    }
    for (&host_id, image) in restarted_ids.iter().zip(images) {
        wipe_host(cluster, host_id);
        if random_bool(0.7) {
            cluster.get_host(host_id).disk.restore_image(image);
        }
        cluster.start_host(host_id);
        if random_bool(0.5) {
            let is_to_leader =
                |link: &_| [(leader_id, host_id), (host_id, leader_id)].contains(link);
            NETWORK.lock().blocked_links.retain(|link| !is_to_leader(link));
        }
    }
    cluster.run_for(random_range(0..300))?;
    resume_reads(cluster, leader_id)
}

/// The voters that the cache node knows have been removed, and still run with the old leader's vote.
pub fn read_with_removed_voters(cluster: &mut Cluster) -> Result<()> {
    let original_ids = cluster.list_voters_from_leader()?;
    cluster.set_paused(READER_ID, true);
    for (&old_id, new_id) in original_ids[1..].iter().zip(4..) {
        cluster.catalog_ids.push(new_id);
        cluster.start_host(new_id);
        run_voter_change(cluster, new_id, true)?;
        run_voter_change(cluster, old_id, false)?;
        cluster.catalog_ids.retain(|&id| id != old_id);
    }
    // The replies to their pre-votes would give the removed voters the new leader's vote.
    let voter_ids = cluster.list_voters_from_leader()?;
    NETWORK.lock().partition(&original_ids[1..], &voter_ids[1..]);
    replace_leader(cluster, voter_ids[0])?;
    resume_reads(cluster, voter_ids[0])
}
