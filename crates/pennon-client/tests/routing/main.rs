//! Routing, failover, hedging and retries, against scripted nodes.

mod fake_cluster;
mod silent_nodes;
mod writes;

use std::{collections::BTreeSet, time::Duration};

use fake_cluster::{FakeCluster, Fault, get_values};
use pennon_client::*;
use pennon_proto::catalog::VersionRange;

async fn fetch_rows(table: &Table, row_ids: &[u64]) -> Result<FetchedRows> {
    let rows = RowSelector::RowIds(row_ids.iter().copied().map(RowId).collect());
    table.fetch(table.select_latest_version(), rows, None).await
}

async fn delete_row(table: &Table) -> Result<CommitResult> {
    table.delete(RowSelector::RowIds(vec![RowId(1)]), None).await
}

async fn wait_until_node_answers(table: &Table, node_id: u64) {
    let wait = async { while fetch_rows(table, &[1]).await.unwrap().node_id != NodeId(node_id) {} };
    tokio::time::timeout(Duration::from_secs(60), wait).await.expect("the node got no fetch");
}

#[tokio::test]
async fn fetches_use_every_replica_and_follow_a_new_placement() {
    let cluster = FakeCluster::start(&[&[1, 2]]);
    let table = cluster.open_table(|_| {}).await;
    wait_until_node_answers(&table, 1).await;
    wait_until_node_answers(&table, 2).await;
    assert_eq!(table.get_client().get_fetch_counts()[&NodeId(3)], 0);
    cluster.place_table(&[&[3]]);
    wait_until_node_answers(&table, 3).await;
}

#[tokio::test]
async fn replica_in_the_client_zone_is_read_unless_it_is_down() {
    for has_disk_tier in [false, true] {
        let mut cluster = FakeCluster::start(&[&[2, 1]]);
        cluster.state.lock().has_disk_tier = has_disk_tier;
        let configure = |options: &mut ClientOptions| {
            (options.hedges_fetches, options.zone) = (false, Some("zone-1".into()));
        };
        let table = cluster.open_table(configure).await;
        for _ in 0..30 {
            assert_eq!(fetch_rows(&table, &[1]).await.unwrap().node_id, NodeId(1));
        }
        cluster.node_guards.remove(&1);
        wait_until_node_answers(&table, 2).await;
    }
}

#[tokio::test]
async fn second_copy_on_disk_is_read_only_when_its_primary_is_busy_or_down() {
    let mut cluster = FakeCluster::start(&[&[2, 1]]);
    cluster.state.lock().has_disk_tier = true;
    let table = cluster.open_table(|options| options.hedges_fetches = false).await;
    for _ in 0..30 {
        assert_eq!(fetch_rows(&table, &[1]).await.unwrap().node_id, NodeId(2));
    }
    let fetches = futures::future::try_join_all((0..300).map(|_| fetch_rows(&table, &[1])));
    assert!(fetches.await.unwrap().iter().any(|rows| rows.node_id == NodeId(1)));
    cluster.node_guards.remove(&2);
    wait_until_node_answers(&table, 1).await;
}

#[tokio::test]
async fn hot_table_is_read_from_every_replica_despite_a_disk_tier() {
    let cluster = FakeCluster::start(&[&[1, 2, 3]]);
    cluster.state.lock().has_disk_tier = true;
    let table = cluster.open_table(|options| options.hedges_fetches = false).await;
    for node_id in 1..=3 {
        wait_until_node_answers(&table, node_id).await;
    }
}

#[tokio::test]
async fn client_with_few_tables_follows_a_move_with_one_request() {
    let cluster = FakeCluster::start(&[&[1]]);
    let table = cluster.open_table(|_| {}).await;
    wait_until_node_answers(&table, 1).await;
    cluster.state.lock().map_request_count = 0;
    cluster.place_table(&[&[2]]);
    wait_until_node_answers(&table, 2).await;
    assert_eq!(cluster.state.lock().map_request_count, 1);
}

#[tokio::test]
async fn batched_fetches_get_their_own_rows() {
    let cluster = FakeCluster::start(&[&[1]]);
    let table = cluster.open_table(|options| options.connections_per_node = 8).await;
    table.get_client().open_connections().await.unwrap();
    let fetch_row = async |row_id| get_values(&fetch_rows(&table, &[row_id]).await.unwrap());
    let row_ids = (0..).step_by(10).take(8 * MAX_READ_BATCH_SIZE);
    let values = futures::future::join_all(row_ids.clone().map(fetch_row)).await;
    assert_eq!(values.concat(), Vec::from_iter(row_ids));
}

#[tokio::test]
async fn rows_of_several_shards_come_from_one_version_in_request_order() {
    let cluster = FakeCluster::start(&[&[1], &[2], &[3]]);
    let table = cluster.open_table(|_| {}).await;
    let row_ids = [1 << 20, 5, 2 << 20, 9, (1 << 20) + 1, 5];
    let rows = fetch_rows(&table, &row_ids).await.unwrap();
    assert_eq!(get_values(&rows), [1 << 20, 5, 2 << 20, (1 << 20) + 1, 5]);
    assert_eq!(rows.get_version(), Version(1));
    let mut requests: Vec<_> =
        cluster.state.lock().fetches.iter().map(|(id, fetch)| (*id, fetch.version)).collect();
    requests.sort_by_key(|request| request.0);
    let pinned = VersionSelector::Pinned(Version(1));
    assert_eq!(requests, [(1, VersionSelector::Latest), (2, pinned), (3, pinned)]);
}

#[tokio::test]
async fn fetch_avoids_a_faulty_replica_and_returns_to_it() {
    let faults = [
        Fault::Paused,
        Fault::Slow,
        Fault::Refusing(ErrorKind::Unavailable),
        Fault::Refusing(ErrorKind::Overloaded),
    ];
    for fault in faults {
        let cluster = FakeCluster::start(&[&[1, 2]]);
        let table = cluster.open_table(|_| {}).await;
        cluster.set_fault(1, fault);
        for _ in 0..30 {
            let rows = fetch_rows(&table, &[4]).await.unwrap();
            assert_eq!((rows.node_id, get_values(&rows)), (NodeId(2), vec![4]));
        }
        cluster.state.lock().faults.clear();
        wait_until_node_answers(&table, 1).await;
    }
}

#[tokio::test]
async fn other_node_answers_when_every_replica_is_down() {
    let mut cluster = FakeCluster::start(&[&[1, 2]]);
    let table = cluster.open_table(|_| {}).await;
    cluster.node_guards.remove(&1);
    cluster.set_fault(2, Fault::Paused);
    wait_until_node_answers(&table, 3).await;
}

#[tokio::test]
async fn overload_is_reported_after_few_retries_and_spares_other_nodes() {
    let cluster = FakeCluster::start(&[&[1, 2]]);
    let table = cluster.open_table(|_| {}).await;
    (1..=2).for_each(|id| cluster.set_fault(id, Fault::Refusing(ErrorKind::Overloaded)));
    let results = futures::future::join_all((0..1000).map(|_| fetch_rows(&table, &[1]))).await;
    assert!(
        results
            .iter()
            .all(|result| result.as_ref().is_err_and(|error| error.kind == ErrorKind::Overloaded))
    );
    let fetches = &cluster.state.lock().fetches;
    assert!(fetches.len() <= 1200, "{} attempts", fetches.len());
    assert!(fetches.iter().all(|(node_id, _)| *node_id != 3));
}

#[tokio::test]
async fn retries_continue_past_the_budget_while_one_replica_is_overloaded() {
    let cluster = FakeCluster::start(&[&[1, 2]]);
    let table = cluster.open_table(|_| {}).await;
    cluster.set_fault(1, Fault::Refusing(ErrorKind::Overloaded));
    while table.get_client().count_extra_attempts().retry_count < 600 {
        let fetches = (0..8).map(|_| fetch_rows(&table, &[1]));
        futures::future::try_join_all(fetches).await.unwrap();
    }
}

#[tokio::test]
async fn overloaded_key_lookup_of_a_sharded_table_is_reported_before_the_timeout() {
    let cluster = FakeCluster::start(&[&[1, 2], &[3]]);
    let table = cluster.open_table(|_| {}).await;
    (1..=2).for_each(|id| cluster.set_fault(id, Fault::Refusing(ErrorKind::Overloaded)));
    let mut keys = KeyList::default();
    keys.push_integer(1);
    let get_key =
        |_| table.fetch(table.select_latest_version(), RowSelector::Keys(keys.clone()), None);
    for result in futures::future::join_all((0..1000).map(get_key)).await {
        assert_eq!(result.err().map(|error| error.kind), Some(ErrorKind::Overloaded));
    }
}

#[tokio::test]
async fn refused_writes_queue_in_the_client_and_land_after_the_overload() {
    let cluster = FakeCluster::start(&[&[1]]);
    let table = cluster.open_table(|options| options.write_timeout = Duration::from_secs(2)).await;
    cluster.set_fault(1, Fault::Refusing(ErrorKind::Overloaded));
    delete_row(&table).await.unwrap_err();
    cluster.state.lock().writes.clear();
    futures::future::join_all((0..1000).map(|_| delete_row(&table))).await;
    let attempt_count = cluster.state.lock().writes.len();
    assert!((1..1000).contains(&attempt_count), "{attempt_count} attempts");
    cluster.state.lock().faults.clear();
    futures::future::try_join_all((0..100).map(|_| delete_row(&table))).await.unwrap();
}

#[tokio::test]
async fn hedges_continue_past_the_budget_while_one_replica_stalls() {
    let cluster = FakeCluster::start(&[&[1, 2]]);
    let table = cluster.open_table(|_| {}).await;
    cluster.set_fault(1, Fault::Slow);
    while table.get_client().count_extra_attempts().hedge_count < 600 {
        let fetches = (0..8).map(|_| fetch_rows(&table, &[1]));
        futures::future::try_join_all(fetches).await.unwrap();
    }
}

#[tokio::test]
async fn large_fetch_is_not_hedged_at_the_delay_of_a_small_one() {
    let cluster = FakeCluster::start(&[&[1, 2]]);
    let table = cluster.open_table(|_| {}).await;
    fetch_rows(&table, &[1]).await.unwrap();
    cluster.set_fault(1, Fault::Slow);
    cluster.set_fault(2, Fault::Slow);
    let row_ids = Vec::from_iter(0..120_000);
    let hedge_count = table.get_client().count_extra_attempts().hedge_count;
    let mut fetch = Box::pin(fetch_rows(&table, &row_ids));
    // Timers fire in order, so this one precedes the hedge however late both are.
    let timer = tokio::time::sleep(std::time::Duration::from_millis(50));
    tokio::select! { biased; () = timer => {}, _ = &mut fetch => panic!("a slow node answered") }
    assert_eq!(table.get_client().count_extra_attempts().hedge_count, hedge_count);
}

#[tokio::test]
async fn only_a_late_hedge_makes_the_other_replica_load_rows() {
    let cluster = FakeCluster::start(&[&[1, 2]]);
    let table = cluster.open_table(|_| {}).await;
    cluster.set_fault(1, Fault::Slow);
    cluster.set_fault(2, Fault::Cold);
    let fetches = futures::future::try_join_all((0..40).map(|_| fetch_rows(&table, &[1])));
    assert!(fetches.await.unwrap().iter().all(|rows| rows.node_id == NodeId(2)));
    let state = cluster.state.lock();
    let slow_count = state.fetches.iter().filter(|(node_id, _)| *node_id == 1).count();
    assert!((1..=slow_count).contains(&state.refused_hedge_count), "{slow_count} slow fetches");
}

#[tokio::test]
async fn write_moves_from_a_paused_primary_under_one_transaction_id() {
    let cluster = FakeCluster::start(&[&[1, 2]]);
    let table = cluster.open_table(|_| {}).await;
    delete_row(&table).await.unwrap();
    cluster.set_fault(1, Fault::Paused);
    delete_row(&table).await.unwrap();
    let (node_ids, transaction_ids): (Vec<_>, BTreeSet<_>) =
        cluster.state.lock().writes.iter().copied().unzip();
    assert_eq!((node_ids, transaction_ids.len()), (vec![1, 1, 2], 2));
}

#[tokio::test]
async fn write_is_reported_as_rejected_only_if_no_attempt_can_have_landed() {
    use ErrorKind::*;
    let cases = [
        ([Fault::Refusing(Unavailable); 3], Unavailable),
        ([Fault::Refusing(Conflict); 3], Conflict),
        ([Fault::Slow; 3], OutcomeUnknown),
        ([OutcomeUnknown, Unavailable, Unavailable].map(Fault::Refusing), OutcomeUnknown),
        ([OutcomeUnknown, Unauthenticated, Unauthenticated].map(Fault::Refusing), OutcomeUnknown),
    ];
    let run_case = async |(faults, expected_kind): ([Fault; 3], ErrorKind)| {
        let cluster = FakeCluster::start(&[&[1, 2]]);
        let table =
            cluster.open_table(|options| options.write_timeout = Duration::from_secs(2)).await;
        (1..).zip(faults).for_each(|(node_id, fault)| cluster.set_fault(node_id, fault));
        assert_eq!(delete_row(&table).await.unwrap_err().kind, expected_kind);
    };
    futures::future::join_all(cases.map(run_case)).await;
}

#[tokio::test]
async fn repeat_of_an_unknown_outcome_is_not_reported_as_a_definite_failure() {
    use ErrorKind::*;
    let cluster = FakeCluster::start(&[&[1]]);
    let table =
        cluster.open_table(|options| options.write_timeout = Duration::from_millis(300)).await;
    let transaction_id = table.get_client().create_transaction_id();
    for (kind, expected_kind) in [
        (PermissionDenied, PermissionDenied),
        (OutcomeUnknown, OutcomeUnknown),
        (Unavailable, OutcomeUnknown),
        (PermissionDenied, OutcomeUnknown),
        (Conflict, Conflict),
    ] {
        (1..=3).for_each(|node_id| cluster.set_fault(node_id, Fault::Refusing(kind)));
        let operation = WriteOperation::Delete(RowSelector::RowIds(Vec::new()));
        let error = table.write(transaction_id, None, operation).await.unwrap_err();
        assert_eq!(error.kind, expected_kind, "after {kind:?}");
    }
}

#[tokio::test]
async fn session_with_an_external_client_reads_linearizably() {
    let cluster = FakeCluster::start(&[&[2]]);
    let table = cluster.open_table(|options| options.consistency = Consistency::Session).await;
    table.register_external_client();
    let (client, table_id) = (table.get_client().clone(), table.get_id());
    drop(table);
    let table = client.get_table(table_id);
    fetch_rows(&table, &[1]).await.unwrap();
    assert_eq!(table.select_latest_version(), VersionSelector::Latest);
}

#[tokio::test]
async fn session_read_names_the_highest_version_seen() {
    let cluster = FakeCluster::start(&[&[2]]);
    let table = cluster.open_table(|options| options.consistency = Consistency::Session).await;
    assert_eq!(table.select_latest_version(), VersionSelector::Latest);
    fetch_rows(&table, &[1]).await.unwrap();
    assert_eq!(table.select_latest_version(), VersionSelector::Session { min_version: Version(2) });
    delete_row(&table).await.unwrap();
    table.open_snapshot(Some(Version(1))).await.unwrap();
    assert_eq!(
        table.select_latest_version(),
        VersionSelector::Session { min_version: Version(100) }
    );
    let range = VersionRange { after: None, limit: 1, is_descending: true };
    let min_version = table.list_versions(range).await.unwrap()[0].version;
    assert_eq!(table.select_latest_version(), VersionSelector::Session { min_version });
}

#[tokio::test]
async fn every_read_connection_can_be_opened_up_front() {
    let cluster = FakeCluster::start(&[&[1]]);
    let table = cluster.open_table(|options| options.connections_per_node = 20).await;
    table.get_client().open_connections().await.unwrap();
    assert_eq!(cluster.state.lock().connection_count, 60);
}

#[tokio::test]
async fn transaction_ids_follow_the_cluster_clock() {
    let cluster = FakeCluster::start(&[&[1]]);
    cluster.state.lock().map.unix_time_ms = 1_000_000;
    let table = cluster.open_table(|_| {}).await;
    let get_timestamp_ms = || table.get_client().create_transaction_id().get_timestamp_ms();
    assert!((1_000_000..2_000_000).contains(&get_timestamp_ms()));
    cluster.state.lock().map.unix_time_ms = 5_000_000;
    delete_row(&table).await.unwrap();
    assert!((5_000_000..6_000_000).contains(&get_timestamp_ms()));
}

#[tokio::test]
async fn slow_replicas_get_few_hedges() {
    let cluster = FakeCluster::start(&[&[1, 2]]);
    let table = cluster.open_table(|options| options.read_timeout = Duration::from_secs(1)).await;
    (1..=2).for_each(|id| cluster.set_fault(id, Fault::Slow));
    futures::future::join_all((0..1000).map(|_| fetch_rows(&table, &[1]))).await;
    let attempt_count = cluster.state.lock().fetches.len();
    assert!(attempt_count <= 1200, "{attempt_count} attempts");
}
