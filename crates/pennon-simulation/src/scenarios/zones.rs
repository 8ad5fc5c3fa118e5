//! Faults of a whole zone. The voters and the cache nodes are assigned to three zones in turn.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use rand::seq::IndexedRandom;
use rand::{random_bool, random_range};

use super::restarts::stop_gracefully;
use super::{end_faults, wipe_host};
use crate::cluster::{CACHE_IDS, Cluster};
use crate::environment::HostId;
use crate::environment::disk::DiskImage;
use crate::environment::network::NETWORK;
use crate::environment::system::get_elapsed_ms;
use crate::history::{HISTORY, count_event};

const ZONE_COUNT: u64 = 3;
const MAX_OUTAGE_MS: u64 = 2000;
const MAX_CATCH_UP_MS: u64 = 5000;

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum ZoneFault {
    Kill,
    PowerLoss,
    /// Each voter returns with an earlier image of its disk, or with an empty one.
    OldDisks,
    Pause,
    Partition,
    InboundCut,
    OutboundCut,
}

fn get_zone(host_id: HostId) -> u64 {
    (host_id % 100 - 1) % ZONE_COUNT
}

/// During each fault the other zones must commit, also after one of their voters has restarted.
pub fn fail_zones(cluster: &mut Cluster) -> Result<()> {
    let mut disk_images = BTreeMap::<HostId, Vec<DiskImage>>::new();
    for _ in 0..4 {
        let voter_ids = cluster.list_voters_from_leader()?;
        for &voter_id in &voter_ids {
            let image = cluster.get_host(voter_id).disk.capture_image();
            disk_images.entry(voter_id).or_insert_with(|| vec![[].into()]).push(image);
        }
        let zone = get_zone(voter_ids[usize::from(random_bool(0.3))]);
        let (inside_ids, outside_ids): (Vec<_>, Vec<_>) =
            voter_ids.iter().chain(&CACHE_IDS).partition(|&&id| get_zone(id) == zone);
        let faults = <ZoneFault as clap::ValueEnum>::value_variants();
        let fault = *faults.choose(&mut rand::rng()).context("no fault")?;
        tracing::warn!(?fault, ?inside_ids, ms = get_elapsed_ms(), "injecting");
        count_event(&format!("faults.{fault:?}"));
        for &host_id in &inside_ids {
            match (fault, disk_images.get(&host_id)) {
                (ZoneFault::OldDisks, Some(images)) => {
                    wipe_host(cluster, host_id);
                    let image = images[random_range(0..images.len())].clone();
                    cluster.get_host(host_id).disk.restore_image(image);
                }
                (ZoneFault::Kill | ZoneFault::OldDisks, _) => cluster.kill_host(host_id),
                (ZoneFault::PowerLoss, _) => cluster.cut_power(host_id),
                (ZoneFault::Pause, _) => cluster.set_paused(host_id, true),
                (ZoneFault::Partition, _) => NETWORK.lock().partition(&[host_id], &outside_ids),
                (ZoneFault::InboundCut, _) => NETWORK.lock().block_links(&outside_ids, &[host_id]),
                (ZoneFault::OutboundCut, _) => NETWORK.lock().block_links(&[host_id], &outside_ids),
            }
        }
        wait_for_commits_outside(cluster, zone)?;
        if random_bool(0.5) {
            let voter_id = outside_ids[random_range(0..2)];
            stop_gracefully(cluster, voter_id)?;
            let image = cluster.get_host(voter_id).disk.capture_image();
            disk_images.entry(voter_id).or_default().push(image);
            cluster.run_for(random_range(0..1500))?;
            cluster.start_host(voter_id);
            cluster.wait_until("the voter has rejoined", 1000, |it| it.is_admitted(voter_id))?;
            count_event("restarts_during_outages");
            cluster.wait_for_commit()?;
        }
        cluster.run_for(random_range(0..3000))?;
        end_faults(cluster);
        cluster.wait_for_admission()?;
        cluster.wait_for_commit()?;
        wait_for_all_replicas(cluster)?;
        cluster.run_for(random_range(0..1500))?;
    }
    Ok(())
}

/// A zone has not recovered while its voters lag, since the next fault needs them for a majority.
fn wait_for_all_replicas(cluster: &mut Cluster) -> Result<()> {
    let list_indexes = |cluster: &Cluster| {
        let get_index = |&host_id: &HostId| cluster.get_node(host_id)?.get_applied_index();
        Vec::from_iter(cluster.catalog_ids.iter().map(get_index))
    };
    let max_index = list_indexes(cluster).into_iter().max().flatten();
    cluster.wait_until("all voters have caught up", MAX_CATCH_UP_MS, |cluster| {
        list_indexes(cluster).into_iter().all(|index| index >= max_index)
    })
}

/// Runs until each cache node outside `zone` has had a commit decided that it sent after this call.
fn wait_for_commits_outside(cluster: &mut Cluster, zone: u64) -> Result<()> {
    let start_ms = get_elapsed_ms();
    cluster.wait_until("the other zones commit", MAX_OUTAGE_MS, |_| {
        let outcomes = &HISTORY.lock().outcomes;
        let recent = outcomes.iter().rev().take_while(|it| it.span.end.time_ms > start_ms);
        let decided = recent.filter(|it| {
            it.span.start.time_ms > start_ms
                && !it.result.as_ref().is_err_and(|error| error.kind.is_transient())
        });
        let mut cache_ids = CACHE_IDS.into_iter().filter(|&id| get_zone(id) != zone);
        cache_ids.all(|host_id| decided.clone().any(|it| it.span.host_id == host_id))
    })?;
    let mut history = HISTORY.lock();
    let max_outage_ms = history.counters.entry("max_outage_ms".into()).or_default();
    *max_outage_ms = (get_elapsed_ms() - start_ms).max(*max_outage_ms);
    Ok(())
}
