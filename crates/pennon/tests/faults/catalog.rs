//! Faults of the catalog.

use std::{collections::BTreeSet, time::Duration};

use anyhow::Result;
use futures::future::try_join_all;
use pennon_bench::history::{FaultKind, inject_faults};
use pennon_core::Version;
use pennon_dev::Role;
use pennon_proto::service::VersionSelector::{Latest, Pinned};
use tokio::time::{sleep, timeout};

use crate::scenario::{COMMIT_COUNT, ELECTION_WINDOW, Scenario};

const PAUSE: Duration = Duration::from_secs(10);
/// Only tells a refusal from a request that hangs.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(60);

#[tokio::test]
async fn resumed_leader_acknowledges_and_answers_nothing_stale() -> Result<()> {
    let scenario = Scenario::start().await?;
    let (cluster, [leader_id, ..]) = (&scenario.local.cluster, scenario.find_voters().await?);

    // Clients move to the new leader while the old one is still paused.
    cluster.pause_node(leader_id)?;
    tokio::join!(sleep(PAUSE), scenario.run.wait_for_commits(COMMIT_COUNT)).1?;
    assert_ne!(cluster.find_leader().await?, leader_id);

    cluster.resume_node(leader_id)?;
    scenario.find_voters().await?;
    scenario.finish().await.map(drop)
}

#[tokio::test]
async fn minority_refuses_commits_and_latest_but_serves_held_versions() -> Result<()> {
    let scenario = Scenario::start().await?;
    let (table, [leader_id, ..]) =
        (scenario.create_table("held", 1).await?, scenario.find_voters().await?);
    scenario.assert_latest_value(&table, 0, Some(1)).await?;
    let placement = table.describe(None).await?.placement;

    // Every cache node is left with only the leader.
    scenario.local.set_partition(scenario.cache_ids.iter().copied().chain([leader_id]).collect());
    let request = scenario.build_upsert(&table, 0, 2, None);
    let (scenario, table, request) = (&scenario, &table, &request);
    let checks = placement.shards[0].iter().map(|&node_id| async move {
        let (commit, latest) = tokio::join!(
            timeout(REFUSAL_TIMEOUT, scenario.direct.write_rows(node_id, request)),
            timeout(REFUSAL_TIMEOUT, scenario.read_value(node_id, table, Latest, 0))
        );
        assert!(commit?.unwrap_err().kind.is_transient());
        assert!(latest?.unwrap_err().kind.is_transient());
        assert_eq!(scenario.read_value(node_id, table, Pinned(Version::FIRST), 0).await?, Some(1));
        anyhow::Ok(())
    });
    scenario.run.hold_fault(FaultKind::PauseMajority, &[], try_join_all(checks)).await?;

    // The refused commit lands once when it is repeated.
    scenario.local.set_partition(BTreeSet::new());
    assert_eq!(scenario.write_through(scenario.cache_ids[0], request).await?.version, Version(2));
    scenario.finish().await.map(drop)
}

#[tokio::test]
async fn wiped_and_lagging_voters_wait_for_the_leader_that_holds_the_commits() -> Result<()> {
    let scenario = Scenario::start().await?;
    let (local, [leader_id, lagging_id, wiped_id]) =
        (&scenario.local, scenario.find_voters().await?);

    // Only the leader and the voter that is then wiped hold these commits.
    local.cluster.pause_node(lagging_id)?;
    local.set_partition(BTreeSet::from([lagging_id]));
    scenario.run.wait_for_commits(COMMIT_COUNT).await?;
    local.destroy_node(wiped_id).await?;
    local.cluster.kill_node(leader_id).await?;

    // The other two are a majority that must not elect a leader.
    local.cluster.start_node(wiped_id)?;
    local.cluster.resume_node(lagging_id)?;
    local.set_partition(BTreeSet::new());
    scenario
        .run
        .hold_fault(FaultKind::PauseMajority, &[leader_id, wiped_id], sleep(ELECTION_WINDOW))
        .await;

    local.cluster.start_node(leader_id)?;
    scenario.finish().await.map(drop)
}

#[tokio::test]
async fn wiped_voter_gives_a_resumed_old_leader_no_majority() -> Result<()> {
    let scenario = Scenario::start().await?;
    let (local, [old_leader_id, follower_ids @ ..]) =
        (&scenario.local, scenario.find_voters().await?);
    local.cluster.pause_node(old_leader_id)?;
    local.set_partition(BTreeSet::from([old_leader_id]));
    scenario.run.wait_for_commits(COMMIT_COUNT).await?;
    let new_leader_id = local.cluster.find_leader().await?;
    let wiped_id = follower_ids[usize::from(follower_ids[0] == new_leader_id)];

    // The old leader reaches only the voter that has forgotten the new term.
    local.destroy_node(wiped_id).await?;
    local.set_partition(BTreeSet::from([new_leader_id]));
    local.cluster.start_node(wiped_id)?;
    local.cluster.resume_node(old_leader_id)?;
    scenario
        .run
        .hold_fault(FaultKind::PauseMajority, &[new_leader_id, wiped_id], sleep(ELECTION_WINDOW))
        .await;

    local.set_partition(BTreeSet::new());
    scenario.finish().await.map(drop)
}

#[tokio::test]
async fn killing_every_process_loses_no_commit() -> Result<()> {
    let scenario = Scenario::start().await?;
    let cluster = &scenario.local.cluster;
    let node_ids = [Role::StoreSim, Role::Catalog, Role::Cache]
        .map(|role| cluster.get_node_ids(role))
        .concat();
    try_join_all(node_ids.iter().map(|&node_id| cluster.kill_node(node_id))).await?;
    node_ids.iter().try_for_each(|&node_id| cluster.start_node(node_id))?;
    scenario.finish().await.map(drop)
}

#[tokio::test]
async fn compaction_and_cleanup_keep_retained_versions_across_leader_faults() -> Result<()> {
    // Cleanup deletes a file twice this many seconds after its last version has expired.
    let scenario = Scenario::start_with_transaction_lifetime(8).await?;
    let kinds = [
        FaultKind::KillLeader,
        FaultKind::PauseLeader,
        FaultKind::IsolateLeader,
        FaultKind::WipeCache,
    ];
    inject_faults(&scenario.run, &scenario.local, &kinds, 1, scenario.run.get_time_s() + 45.0)
        .await?;
    let report = scenario.finish().await?;
    assert!(report.compaction_count > 0 && report.expired_read_count > 0, "{report}");
    assert!(report.deleted_object_count > Some(0), "{report}");
    Ok(())
}
