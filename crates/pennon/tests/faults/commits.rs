//! Retries, races and dropped tables, through chosen cache nodes.

use anyhow::Result;
use futures::future::join_all;
use pennon_bench::history::{build_batch, encode_batch, retry_transient, select_keys};
use pennon_core::{ErrorKind, Version};
use pennon_proto::service::{
    VersionSelector::{Latest, Pinned},
    WriteOperation, WriteRequest,
};

use crate::scenario::Scenario;

#[tokio::test]
async fn repeats_through_another_node_and_leader_get_the_first_result() -> Result<()> {
    let scenario = Scenario::start().await?;
    let (local, table) = (&scenario.local, scenario.create_table("repeats", 1).await?);
    let [first_id, second_id, third_id] = scenario.cache_ids[..] else {
        panic!("expected 3 cache nodes")
    };
    let accepted = scenario.build_upsert(&table, 0, 2, Some(Version::FIRST));
    let first_result = scenario.write_through(first_id, &accepted).await?;
    let operation = WriteOperation::Append(encode_batch(build_batch(&[0], 3)));
    let rejected = WriteRequest { operation, ..scenario.build_upsert(&table, 0, 3, None) };
    assert_eq!(
        scenario.write_through(first_id, &rejected).await.unwrap_err().kind,
        ErrorKind::DuplicateKey
    );

    // After this delete, the rejected append would be valid and the accepted upsert a conflict.
    table.delete(select_keys(&[0]), None).await?;
    let [leader_id, ..] = scenario.find_voters().await?;
    local.destroy_node(leader_id).await?;
    local.destroy_node(first_id).await?;

    assert_eq!(scenario.write_through(second_id, &accepted).await?, first_result);
    assert_eq!(
        scenario.write_through(third_id, &rejected).await.unwrap_err().kind,
        ErrorKind::DuplicateKey
    );
    [leader_id, first_id].into_iter().try_for_each(|node_id| local.cluster.start_node(node_id))?;
    scenario.assert_latest_value(&table, 0, None).await?;
    scenario.finish().await.map(drop)
}

#[tokio::test]
async fn nodes_at_different_versions_insert_a_key_once() -> Result<()> {
    let scenario = Scenario::start().await?;
    let table = scenario.create_table("race", 1).await?;
    let build_append = |key, value| {
        let operation = WriteOperation::Append(encode_batch(build_batch(&[key], value)));
        WriteRequest { operation, ..scenario.build_upsert(&table, key, value, None) }
    };
    for (key, &lagging_id) in (1..).zip(&scenario.cache_ids) {
        scenario.assert_latest_value(&table, key, None).await?;
        let requests: Vec<_> = scenario
            .cache_ids
            .iter()
            .map(|&node_id| (node_id, build_append(key, node_id.0)))
            .collect();

        // The paused node gets its request and the winner's commit at the same time.
        scenario.local.cluster.pause_node(lagging_id)?;
        let appends = join_all(
            requests.iter().map(|(node_id, request)| scenario.write_through(*node_id, request)),
        );
        let resume_node = async {
            let result = scenario.run.wait_for_commits(20).await;
            scenario.local.cluster.resume_node(lagging_id).and(result)
        };
        let (results, resumption) = tokio::join!(appends, resume_node);
        resumption?;

        let winners: Vec<_> =
            requests.iter().zip(&results).filter(|(_, result)| result.is_ok()).collect();
        assert_eq!(winners.len(), 1, "{results:?}");
        for error in results.iter().filter_map(|result| result.as_ref().err()) {
            assert!(matches!(error.kind, ErrorKind::DuplicateKey | ErrorKind::Conflict), "{error}");
        }
        scenario.assert_latest_value(&table, key, Some(winners[0].0.0.0)).await?;
    }
    assert_eq!(table.describe(None).await?.row_count, 4);
    scenario.finish().await.map(drop)
}

#[tokio::test]
async fn recreated_table_shares_nothing_with_the_dropped_one() -> Result<()> {
    let scenario = Scenario::start().await?;
    let old_table = scenario.create_table("reused", 1).await?;
    let old_write = scenario.build_upsert(&old_table, 5, 2, None);
    scenario.write_through(scenario.cache_ids[0], &old_write).await?;
    scenario.assert_latest_value(&old_table, 5, Some(2)).await?;

    scenario.client.drop_table("reused").await?;
    let new_table = scenario.create_table("reused", 3).await?;

    for &node_id in &scenario.cache_ids {
        let late_write = scenario.build_upsert(&old_table, 0, 4, None);
        assert_eq!(
            scenario.write_through(node_id, &late_write).await.unwrap_err().kind,
            ErrorKind::TableNotFound
        );
        let late_read =
            retry_transient(|| scenario.read_value(node_id, &old_table, Latest, 0)).await;
        assert_eq!(late_read.unwrap_err().kind, ErrorKind::TableNotFound);
        let first_value =
            retry_transient(|| scenario.read_value(node_id, &new_table, Pinned(Version::FIRST), 0))
                .await?;
        assert_eq!(first_value, Some(3));
    }
    scenario.assert_latest_value(&new_table, 0, Some(3)).await?;
    scenario.assert_latest_value(&new_table, 5, None).await?;
    assert_eq!(scenario.client.open_table("reused").await?.get_id(), new_table.get_id());
    scenario.finish().await.map(drop)
}
