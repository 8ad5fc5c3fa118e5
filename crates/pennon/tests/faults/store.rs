//! Faults of the object store and of local disks.

use std::{fs, path::Path};

use anyhow::Result;
use pennon_bench::history::retry_transient;
use pennon_core::{NodeId, Version};
use pennon_proto::service::VersionSelector::Latest;

use crate::scenario::{COMMIT_COUNT, Scenario};

#[tokio::test]
async fn failed_puts_and_an_outage_lose_nothing() -> Result<()> {
    let scenario = Scenario::start().await?;
    let (local, table) = (&scenario.local, scenario.create_table("outage", 1).await?);
    let primary_id = table.describe(None).await?.placement.shards[0][0];
    scenario.assert_latest_value(&table, 0, Some(1)).await?;

    // Half of the failed writes take effect.
    local.update_store_behavior(|behavior| behavior.error_rate = 0.4).await?;
    scenario.run.wait_for_commits(COMMIT_COUNT).await?;

    // Without the store, cached rows are served and no row is committed.
    local.update_store_behavior(|behavior| behavior.error_rate = 1.0).await?;
    let request = scenario.build_upsert(&table, 0, 2, None);
    let reply = scenario.run.get_direct_client().write_rows(primary_id, &request).await;
    assert!(reply.unwrap_err().kind.is_transient());
    let value = retry_transient(|| scenario.read_value(primary_id, &table, Latest, 0)).await?;
    assert_eq!(value, Some(1));

    local.update_store_behavior(|behavior| behavior.error_rate = 0.0).await?;
    assert_eq!(scenario.write_through(primary_id, &request).await?.version, Version(2));
    scenario.finish().await.map(drop)
}

/// Inverts one byte in every 997 of the second half of each file's used part.
fn corrupt_files(directory: &Path) -> Result<usize> {
    let mut corrupted_count = 0;
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.is_dir() {
            corrupted_count += corrupt_files(&path)?;
            continue;
        }
        let mut bytes = fs::read(&path)?;
        let used_length = bytes.iter().rposition(|&byte| byte != 0).unwrap_or(0);
        if used_length >= 4096 {
            bytes[used_length / 2..used_length]
                .iter_mut()
                .step_by(997)
                .for_each(|byte| *byte = !*byte);
            fs::write(&path, bytes)?;
            corrupted_count += 1;
        }
    }
    Ok(corrupted_count)
}

async fn restart_with_corrupt_files(scenario: &Scenario, node_id: NodeId) -> Result<()> {
    scenario.local.cluster.stop_node(node_id).await?;
    assert!(
        corrupt_files(&scenario.local.get_data_dir(node_id)?)? > 0,
        "node {node_id} has no files"
    );
    scenario.local.cluster.start_node(node_id)?;
    scenario.local.cluster.wait_until_ready().await?;
    scenario.run.wait_for_commits(COMMIT_COUNT).await
}

#[tokio::test]
async fn voter_with_corrupt_log_records_catches_up() -> Result<()> {
    let scenario = Scenario::start().await?;
    let [leader_id, ..] = scenario.find_voters().await?;
    restart_with_corrupt_files(&scenario, leader_id).await?;
    scenario.finish().await.map(drop)
}

#[tokio::test]
async fn cache_nodes_with_corrupt_files_answer_correctly() -> Result<()> {
    let scenario = Scenario::start().await?;
    for &node_id in &scenario.cache_ids {
        restart_with_corrupt_files(&scenario, node_id).await?;
    }
    scenario.finish().await.map(drop)
}
