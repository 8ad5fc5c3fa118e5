//! The cache node's reads, on a cluster inside the test process.

mod cluster;
mod commit_groups;
mod extent_copies;
mod faults;
mod limits;
mod overload;
mod silent_peer;

use std::{collections::BTreeMap, sync::Arc};

use cluster::*;
use futures::future::try_join_all;
use pennon_core::{
    ErrorKind, RowId, TableId, Version, layout::SHARED_OBJECT_PREFIX, limits::MAX_FETCH_ROW_COUNT,
};
use pennon_proto::{
    catalog::Command,
    service::{
        FetchRequest, PrefetchPlan, PrefetchRequest, RowSelector,
        VersionSelector::{Latest, Pinned, Session},
        WriteOperation,
    },
};
use pennon_server::{CacheConfig, Services};
use pennon_store::Priority;

const KEY_COUNT: i64 = 400;
const TEXT_BYTES: usize = 2000;

/// Commits small appends, upserts and deletes until the table has been compacted, and returns the
/// rows of each of those versions.
async fn write_history(cluster: &Cluster, table_id: TableId) -> BTreeMap<Version, Rows> {
    let (mut versions, mut rows) = (BTreeMap::new(), Rows::new());
    for step in 0..KEY_COUNT / 8 {
        let mut written_rows = generate_rows(8 * step..8 * step + 8, TEXT_BYTES);
        written_rows.extend(generate_rows([step / 2], TEXT_BYTES));
        let version =
            cluster.commit(table_id, WriteOperation::Upsert(encode_rows(&written_rows))).await;
        rows.extend(written_rows);
        versions.insert(version, rows.clone());
        if step % 5 == 4 {
            let version = cluster
                .commit(table_id, WriteOperation::Delete(select_keys([step / 2, 3 * step])))
                .await;
            rows.retain(|key, _| ![step / 2, 3 * step].contains(key));
            versions.insert(version, rows.clone());
        }
    }
    for node_id in cluster.list_replicas(table_id) {
        let table = cluster.get_node(node_id).tables.open_table(table_id).await.unwrap();
        wait_until(|| table.get_head().fragments.len() < 32).await;
    }
    versions
}

async fn check_versions(
    node: &Arc<Services>,
    table_id: TableId,
    versions: &BTreeMap<Version, Rows>,
) {
    for (&version, expected_rows) in versions.iter().rev() {
        for rows in [select_keys(0..KEY_COUNT), RowSelector::RowIds((0..1000).map(RowId).collect())]
        {
            let rows = fetch_rows(node, table_id, Pinned(version), rows).await.unwrap();
            assert!(rows == *expected_rows, "node {} at version {version}", node.cluster.info.id);
        }
    }
    let (&min_version, expected_rows) = versions.last_key_value().unwrap();
    for selector in [Latest, Session { min_version }] {
        assert!(
            fetch_rows(node, table_id, selector, select_keys(0..KEY_COUNT)).await.unwrap()
                == *expected_rows
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commits_and_compaction_cause_no_store_read_and_no_second_copy() {
    let cluster = Cluster::start().await;
    let table_id = cluster.create_table().await;
    let versions = write_history(&cluster, table_id).await;
    for node_id in cluster.list_replicas(table_id) {
        let (cache, written_bytes) =
            (&cluster.get_node(node_id).pages.cache, KEY_COUNT as u64 / 8 * 9 * TEXT_BYTES as u64);
        wait_until(|| cache.get_statistics().memory_live_bytes < written_bytes * 11 / 10).await;
    }
    for node in cluster.iter_nodes() {
        check_versions(node, table_id, &versions).await;
        assert_eq!(
            node.pages.cache.get_statistics().load_count,
            0,
            "node {} missed",
            node.cluster.info.id
        );
    }
    assert_eq!(cluster.count_store_reads(), 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restarted_replica_warms_from_its_peer_and_serves_recent_pins() {
    let mut cluster = Cluster::start().await;
    let table_id = cluster.create_table().await;
    let versions = write_history(&cluster, table_id).await;
    let node_id = cluster.list_replicas(table_id)[1];
    cluster.restart_nodes(&[node_id]).await;
    wait_until(|| cluster.list_replicas(table_id).contains(&node_id)).await;

    let node = cluster.get_node(node_id);
    let live_bytes = (versions.values().last().unwrap().len() * TEXT_BYTES) as u64;
    assert!(node.pages.cache.get_statistics().memory_live_bytes >= live_bytes);
    check_versions(node, table_id, &versions).await;
    assert_eq!(cluster.count_store_reads(), 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn versions_that_left_memory_are_read_through_the_catalog() {
    let mut cluster = Cluster::start().await;
    let table_id = cluster.create_table().await;
    let versions = write_history(&cluster, table_id).await;
    cluster.set_history_s(0);
    cluster.restart_nodes(&NODE_IDS).await;
    let node = cluster.get_node(cluster.list_replicas(table_id)[0]);
    let table = node.tables.open_table(table_id).await.unwrap();
    wait_until(|| table.get_history().get_oldest_version() == table.get_version()).await;
    check_versions(node, table_id, &versions).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn identical_misses_on_all_nodes_read_the_store_once() {
    let mut cluster = Cluster::start().await;
    let table_id = cluster.create_table().await;
    let rows = generate_rows(0..100, TEXT_BYTES);
    cluster.commit(table_id, WriteOperation::Append(encode_rows(&rows))).await;
    cluster.restart_nodes(&NODE_IDS).await;
    for node in cluster.iter_nodes() {
        let is_settled =
            || node.cluster.catalog.get_metadata().placements[&table_id].warming_nodes.is_empty();
        wait_until(is_settled).await;
    }

    let nodes = cluster.iter_nodes().flat_map(|node| [node; 50]);
    let fetches = nodes.map(|node| fetch_rows(node, table_id, Latest, select_keys(0..100)));
    assert!(try_join_all(fetches).await.unwrap().iter().all(|fetched_rows| *fetched_rows == rows));
    assert_eq!(cluster.count_store_reads(), 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn recreated_table_shares_nothing_with_the_dropped_one() {
    let cluster = Cluster::start().await;
    let old_id = cluster.create_table().await;
    let version =
        cluster.commit(old_id, WriteOperation::Append(encode_rows(&generate_rows(0..4, 10)))).await;
    let catalog = &cluster.get_node(NODE_IDS[0]).cluster.catalog;
    catalog.execute(Command::DropTable { table_id: old_id }).await.unwrap();
    let (new_id, rows) = (cluster.create_table().await, generate_rows(2..6, 10));
    assert_eq!(cluster.commit(new_id, WriteOperation::Append(encode_rows(&rows))).await, version);
    for node in cluster.iter_nodes() {
        for selector in [Latest, Pinned(version)] {
            assert_eq!(fetch_rows(node, new_id, selector, select_keys(0..6)).await.unwrap(), rows);
            let error = fetch_rows(node, old_id, selector, select_keys(0..6)).await.unwrap_err();
            assert_eq!(error.kind, ErrorKind::TableNotFound);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bad_fetch_gets_an_error_that_names_the_cause() {
    let cluster = Cluster::start().await;
    let table_id = cluster.create_table().await;
    let valid = build_request(table_id, Latest, select_keys([1]));
    let too_many_rows = select_keys(0..=MAX_FETCH_ROW_COUNT as i64);
    for (request, kind, cause) in [
        (
            FetchRequest { version: Pinned(Version(0)), ..valid.clone() },
            ErrorKind::VersionNotFound,
            "version 0",
        ),
        (
            FetchRequest { version: Pinned(Version(9)), ..valid.clone() },
            ErrorKind::VersionNotFound,
            "version 9",
        ),
        (
            FetchRequest { columns: Some(vec!["age".into()]), ..valid.clone() },
            ErrorKind::ColumnNotFound,
            "age",
        ),
        (FetchRequest { table_id: TableId(7), ..valid.clone() }, ErrorKind::TableNotFound, "id 7"),
        (FetchRequest { rows: too_many_rows, ..valid.clone() }, ErrorKind::LimitExceeded, "65537"),
    ] {
        for node in cluster.iter_nodes() {
            let error = node.fetcher.fetch(&request).await.map(drop).unwrap_err();
            assert!(error.kind == kind && error.message.contains(cause), "{error:?}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn prefetched_ranges_are_read_on_any_node_with_no_store_request() {
    let cluster = Cluster::start().await;
    let table_id = cluster.create_table().await;
    cluster
        .commit(table_id, WriteOperation::Append(encode_rows(&generate_rows(0..2500, TEXT_BYTES))))
        .await;
    let node = cluster.get_node(NODE_IDS[0]);
    let prefetch = |columns: &[&str]| {
        let plan = PrefetchPlan {
            columns: Some(columns.iter().map(|name| name.to_string()).collect()),
            ..Default::default()
        };
        node.prefetcher.prefetch(PrefetchRequest { table_id, plan, wait_ms: 60_000 })
    };
    let (key_report, report) =
        (prefetch(&["id"]).await.unwrap(), prefetch(&["id", "text"]).await.unwrap());
    assert!(report.is_complete && report.cached_bytes == report.total_bytes);
    assert!(key_report.total_bytes < report.total_bytes / 10);
    assert_eq!(prefetch(&["age"]).await.unwrap_err().kind, ErrorKind::ColumnNotFound);

    let (info, table) = (
        node.cluster.get_table_info(table_id).await.unwrap(),
        node.tables.open_table(table_id).await.unwrap(),
    );
    let file = table.get_head().fragments.values().next().unwrap().fragment.files[0].clone();
    let expected_data = node.store.get(&report.files[0].path, Priority::Demand).await.unwrap();
    let read_count = cluster.count_store_reads();
    for node in cluster.iter_nodes() {
        for &(start, end) in &report.files[0].ranges {
            for range in [start..end, start + 1..end.min(start + 40_000)] {
                let data = node
                    .pages
                    .read_file(&info, &file, range.clone(), Priority::Demand)
                    .await
                    .unwrap();
                assert!(data == expected_data[range.start as usize..range.end as usize]);
            }
        }
    }
    assert_eq!(cluster.count_store_reads(), read_count);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stopping_node_hands_its_tables_over_and_rejoins() {
    let mut cluster =
        Cluster::start_with_config(CacheConfig { drain_timeout_s: 60, ..Default::default() }).await;
    let (table_id, rows) = (cluster.create_table().await, generate_rows(0..100, TEXT_BYTES));
    cluster.commit(table_id, WriteOperation::Append(encode_rows(&rows))).await;
    // Both original replicas lose their caches, so only a handover keeps the rows cached.
    for node_id in cluster.list_replicas(table_id) {
        cluster.restart_nodes(&[node_id]).await;
    }
    for node in cluster.iter_nodes() {
        assert!(fetch_rows(node, table_id, Latest, select_keys(0..100)).await.unwrap() == rows);
    }
    assert_eq!(cluster.count_store_reads(), 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn any_node_answers_a_take_across_the_shards_of_a_large_table() {
    const BATCH_ROW_COUNT: i64 = 100_000;
    let cluster =
        Cluster::start_with_config(CacheConfig { memory_bytes: 224 << 20, ..Default::default() })
            .await;
    let table_id = cluster.create_table_with_key(None).await;
    let mut sampled_rows = Rows::new();
    for start in (0..22).map(|index| index * BATCH_ROW_COUNT) {
        let mut rows = generate_rows(start..start + BATCH_ROW_COUNT, 24);
        cluster.commit(table_id, WriteOperation::Append(encode_rows(&rows))).await;
        sampled_rows.extend(rows.pop_last());
    }
    let is_split = || {
        let placement = cluster.get_placement(table_id);
        placement.warming_nodes.is_empty()
            && placement.shards.iter().any(|shard| *shard != placement.shards[0])
    };
    wait_until(is_split).await;
    for node in cluster.iter_nodes() {
        let row_ids =
            RowSelector::RowIds(sampled_rows.keys().map(|&key| RowId(key as u64)).collect());
        assert_eq!(fetch_rows(node, table_id, Latest, row_ids).await.unwrap(), sampled_rows);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lost_data_file_is_reported_without_its_store_key() {
    let mut cluster = Cluster::start().await;
    let table_id = cluster.create_table().await;
    cluster.commit(table_id, WriteOperation::Append(encode_rows(&generate_rows(0..4, 10)))).await;
    cluster.restart_nodes(&NODE_IDS).await;
    let node = cluster.get_node(NODE_IDS[0]);
    let objects = node.store.list(SHARED_OBJECT_PREFIX, Priority::Demand).await.unwrap();
    let keys: Vec<_> = objects.into_iter().map(|object| object.key).collect();
    node.store.delete_many(&keys, Priority::Demand).await.unwrap();
    let error = fetch_rows(node, table_id, Latest, select_keys(0..4)).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::Internal);
    assert_eq!(error.message, "a data file of version 2 is missing from the object store");
}
