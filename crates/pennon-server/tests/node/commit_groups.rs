//! Concurrent writes, and more of them than a node can commit.

use std::{collections::BTreeSet, pin::pin, sync::Arc};

use futures::{StreamExt, future::join_all, poll, stream::FuturesUnordered};
use pennon_core::{CommitResult, ErrorKind, Result, TableId, Version};
use pennon_proto::service::{RowSelector, VersionSelector::Latest, WriteOperation, WriteRequest};
use pennon_server::{Services, write};

use crate::cluster::*;

async fn append_row(node: &Arc<Services>, table_id: TableId, key: i64) -> Result<CommitResult> {
    let operation = WriteOperation::Append(encode_rows(&generate_rows([key], 10)));
    send_write(node, table_id, None, operation).await
}

async fn send_write(
    node: &Arc<Services>,
    table_id: TableId,
    base_version: Option<Version>,
    operation: WriteOperation,
) -> Result<CommitResult> {
    let transaction_id = node.cluster.catalog.new_transaction_id();
    let request = WriteRequest { table_id, transaction_id, writer_id: 1, base_version, operation };
    write::write_rows(
        &node.writer,
        request,
        0,
        write::Destination::ThisNode,
        write::Caller::default(),
    )
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn each_commit_of_a_group_has_its_own_outcome_version_and_fragment() {
    let cluster = Cluster::start().await;
    let table_id = cluster.create_table().await;
    // Each key is appended through two nodes, so the catalog rejects commits within groups.
    let nodes = [NODE_IDS[0], NODE_IDS[1]].map(|node_id| cluster.get_node(node_id));
    let appends = (0..200).map(|index| append_row(nodes[index % 2], table_id, index as i64 / 2));
    let mut versions = BTreeSet::new();
    for (key, outcomes) in join_all(appends).await.chunks(2).enumerate() {
        let ([Ok(result), Err(error)] | [Err(error), Ok(result)]) = outcomes else {
            panic!("key {key} has the outcomes {outcomes:?}");
        };
        assert_eq!(error.kind, ErrorKind::DuplicateKey);
        assert!(versions.insert(result.version));
        let delta = nodes[0].cluster.catalog.get_delta(table_id, result.version).await.unwrap();
        let keys: Vec<_> = delta.change.written_keys.iter().collect();
        assert_eq!(
            RowSelector::Keys(keys.iter().map(|key| &**key).collect()),
            select_keys([key as i64])
        );
        assert_eq!(delta.change.added_fragments.len(), 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn stalled_table_refuses_the_excess_and_commits_every_admitted_write() {
    let cluster = Cluster::start().await;
    let table_id = cluster.create_table().await;
    let node = cluster.get_node(cluster.list_replicas(table_id)[0]);
    let pause = node.writer.pause_commits(table_id).await;
    let (mut appends, mut key) = (FuturesUnordered::new(), 0);
    let refusal = loop {
        appends.push(append_row(node, table_id, key));
        if let std::task::Poll::Ready(outcome) = poll!(appends.next()) {
            break outcome.unwrap().unwrap_err();
        }
        key += 1;
        tokio::task::yield_now().await;
    };
    assert!(refusal.kind == ErrorKind::Overloaded && refusal.message.contains("queued writes"));
    drop(pause);
    let outcomes: Vec<_> = appends.collect().await;
    let landed_count = outcomes.iter().flatten().count();
    assert!(outcomes.iter().filter_map(|it| it.as_ref().err()).all(|it| it.kind == refusal.kind));
    let rows = fetch_rows(node, table_id, Latest, select_keys(0..=key)).await.unwrap();
    assert!(landed_count >= 1024 && rows.len() == landed_count);
}

#[tokio::test(flavor = "multi_thread")]
async fn write_whose_caller_left_before_its_submission_does_not_land() {
    let cluster = Cluster::start().await;
    let table_id = cluster.create_table().await;
    let node = cluster.get_node(cluster.list_replicas(table_id)[0]);
    // The first write holds the key from before its upload, so the second cannot be submitted.
    let pause = node.writer.pause_commits(table_id).await;
    let write_count = node.store.get_statistics().write_count;
    let rows = generate_rows([1], 10);
    let upsert_rows = |rows: &Rows, base_version| {
        send_write(node, table_id, base_version, WriteOperation::Upsert(encode_rows(rows)))
    };
    let mut first_write = pin!(upsert_rows(&rows, Some(Version::FIRST)));
    assert!(poll!(&mut first_write).is_pending());
    wait_until(|| node.store.get_statistics().write_count > write_count).await;
    let mut second_write = Box::pin(upsert_rows(&generate_rows([1, 2], 10), None));
    assert!(poll!(&mut second_write).is_pending());
    drop((second_write, pause));
    assert_eq!(first_write.await.unwrap().version, Version(2));
    // A write that had survived would have taken this version.
    assert_eq!(upsert_rows(&rows, None).await.unwrap().version, Version(3));
    assert_eq!(fetch_rows(node, table_id, Latest, select_keys([1, 2])).await.unwrap(), rows);
}
