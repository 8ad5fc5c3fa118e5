//! The lifecycle workload on a chain of clusters, each recovered from the one before.

use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use rand::{random_bool, random_range};

use super::{Scenario, wipe_host};
use crate::cluster::{Cluster, OPERATOR_ID};
use crate::environment::store::ERROR_RATE;
use crate::environment::system::get_elapsed_ms;
use crate::history::count_event;
use crate::workload::lifecycle::{
    LifecycleState, Recovery, UnknownOutcome, force_admission, run_lifecycle,
};

const CLUSTER_TIMEOUT_MS: u64 = 1_000_000;
const CAPTURE_INTERVAL_MS: u64 = 10;
const MAX_IMAGE_COUNT: usize = 32;

pub fn play_history(scenario: Scenario) -> Result<()> {
    let has_faults = matches!(scenario, Scenario::LifecycleFaults);
    let forces_admissions = matches!(scenario, Scenario::Recoveries);
    let cluster = &mut Cluster::new(if has_faults || forces_admissions { 3 } else { 1 });
    let mut state = LifecycleState::default();
    let (survivor_id, mut images) = (cluster.catalog_ids[0], Vec::new());
    let cluster_count = if forces_admissions { 3 } else { random_range(1..=3) };
    for remaining_count in (0..cluster_count).rev() {
        for host_id in cluster.catalog_ids.clone() {
            wipe_host(cluster, host_id);
        }
        let mut recovery = (remaining_count + 1 < cluster_count).then_some(Recovery::Restore);
        if !images.is_empty() && random_bool(0.7) {
            // Half of the disks are recent enough to be ahead of the archive.
            let first_index = if rand::random() { 0 } else { images.len().saturating_sub(8) };
            let image = images.swap_remove(random_range(first_index..images.len()));
            recovery = Some(Recovery::ForcedAdmission { started_at_ms: get_elapsed_ms() });
            cluster.get_host(survivor_id).disk.restore_image(image);
            cluster.start_operator_task(force_admission(OPERATOR_ID, cluster.catalog_ids.clone()));
        }
        images.clear();
        start_voters(cluster);
        cluster.wait_for_admission()?;
        let outcome = Arc::new(Mutex::new(None));
        let (task_outcome, catalog_ids) = (outcome.clone(), cluster.catalog_ids.clone());
        cluster.start_operator_task(async move {
            let result =
                run_lifecycle(OPERATOR_ID, catalog_ids, &mut state, recovery, remaining_count == 0)
                    .await;
            *task_outcome.lock() = Some(result.map(|()| state));
        });
        let faults_end_ms = get_elapsed_ms() + if has_faults { 60_000 } else { 0 };
        *ERROR_RATE.lock() = if has_faults { 0.05 } else { 0.0 };
        while get_elapsed_ms() < faults_end_ms && outcome.lock().is_none() {
            fail_leader(cluster)?;
            let end_ms = get_elapsed_ms() + random_range(1000..6000);
            cluster.wait_until("the next fault", u64::MAX, |_| {
                get_elapsed_ms() > end_ms || outcome.lock().is_some()
            })?;
        }
        *ERROR_RATE.lock() = 0.0;
        let mut captured_at_ms = get_elapsed_ms();
        cluster.wait_until("the operations have ended", CLUSTER_TIMEOUT_MS, |cluster| {
            let is_capture_due = get_elapsed_ms() > captured_at_ms + CAPTURE_INTERVAL_MS;
            if forces_admissions && remaining_count > 0 && is_capture_due {
                captured_at_ms = get_elapsed_ms();
                if images.len() == MAX_IMAGE_COUNT {
                    // The second half is recent, and the first spans the history.
                    let is_kept = random_bool(0.02);
                    let index = MAX_IMAGE_COUNT / 2;
                    images.remove(if is_kept { random_range(0..index) } else { index });
                }
                images.push(cluster.hosts[&survivor_id].disk.capture_image());
            }
            outcome.lock().is_some()
        })?;
        state = match outcome.lock().take().expect("the task has ended") {
            Err(error) if has_faults && error.is::<UnknownOutcome>() => {
                count_event("lifecycle.abandoned_histories");
                return Ok(());
            }
            result => result?,
        };
    }
    Ok(())
}

fn start_voters(cluster: &mut Cluster) {
    for host_id in cluster.catalog_ids.clone() {
        cluster.start_host(host_id);
    }
}

/// A paused leader resumes with its cleanup half done, after another leader has moved on.
fn fail_leader(cluster: &mut Cluster) -> Result<()> {
    let Some((leader_id, _)) = cluster.find_leader() else { return Ok(()) };
    let duration_ms = random_range(500..10_000);
    if rand::random() {
        cluster.set_paused(leader_id, true);
        cluster.run_for(duration_ms)?;
        cluster.resume_host(leader_id, duration_ms);
    } else {
        cluster.cut_power(leader_id);
        cluster.run_for(duration_ms)?;
        start_voters(cluster);
    }
    count_event("lifecycle.leader_faults");
    cluster.wait_for_admission()
}
