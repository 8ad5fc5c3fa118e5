//! Sequencing, exactly-once, the feed and the read barrier.

use std::{collections::BTreeSet, sync::Arc};

use futures::future::{join, join_all};
use pennon_core::{
    CompactionIntent, DeletedRow, ErrorKind, FileId, FileLocation, Fragment, FragmentId, Intent,
    KeyList, RowAddress, RowId, Version, WriteIntent, error,
};
use pennon_proto::catalog::Command;
use tokio::time::timeout;

use crate::{
    cluster::{Cluster, RecordingSink, TEST_TIMEOUT, wait_until},
    writer::{Writer, parse_name},
};

#[tokio::test]
async fn concurrent_commits_land_unless_they_write_the_same_key() {
    let cluster = Cluster::start(3).await;
    let writer = Writer::connect(&cluster).await;
    let table = writer.create_table("t", None).await;

    let requests = (0..400).map(|index| writer.build_key_append(&table, 1, index / 2));
    let results = join_all(requests.map(|request| writer.client.commit(request))).await;

    let mut versions = BTreeSet::new();
    for pair in results.chunks(2) {
        let ([Ok(winner), Err(error)] | [Err(error), Ok(winner)]) = pair else {
            panic!("{pair:?}")
        };
        assert_eq!(error.conflict.as_ref().unwrap().winning_version, winner.version);
        versions.insert(winner.version.0);
    }
    assert_eq!(versions, (2..202).collect());
}

#[tokio::test]
async fn large_commits_land_and_conflict_beside_small_ones() {
    let cluster = Cluster::start(1).await;
    let writer = Writer::connect(&cluster).await;
    let table = writer.create_table("t", None).await;
    let sink = Arc::new(RecordingSink::default());
    let reader = cluster.connect_client(None, sink.clone()).await;
    reader.subscribe(table.id).await.unwrap();
    let build_large_append = |first_key: u64| {
        let mut request = writer.build_key_append(&table, 1, first_key);
        let Intent::Write(write) = &mut request.intent else { unreachable!() };
        (first_key + 1..first_key + 300_000).for_each(|key| write.written_keys.push_integer(key));
        write.fragments[0].row_count = 300_000;
        request
    };
    let first_request = build_large_append(1_000_000);
    let first_result = writer.client.commit(first_request.clone()).await;

    let requests = [2_000_000, 2_299_999, 3_000_000].map(build_large_append).into_iter();
    let requests = requests.chain((0..20).map(|key| writer.build_key_append(&table, 1, key)));
    let results = join_all(requests.map(|request| writer.client.commit(request))).await;

    let errors = results.iter().filter_map(|result| result.as_ref().err());
    assert_eq!(errors.map(|error| error.kind).collect::<Vec<_>>(), [ErrorKind::Conflict]);
    assert_eq!(writer.client.commit(first_request).await, first_result);
    reader.pass_read_barrier().await.unwrap();
    let head = sink.get_head(table.id).unwrap();
    assert_eq!((head.version, head.count_live_rows()), (Version(24), 900_020));
}

#[tokio::test]
async fn base_version_outlasts_the_deltas_that_a_bulk_load_truncates() {
    let cluster = Cluster::start(1).await;
    let writer = Writer::connect(&cluster).await;
    let (client, table) = (&writer.client, writer.create_table("t", None).await);
    for key in [1, 2] {
        client.commit(writer.build_key_append(&table, 1, key)).await.unwrap();
    }
    let base = writer.get_head(&table).await;
    let build_delete = |write: WriteIntent| {
        let (base_version, resolved_version) = (base.version, base.version);
        writer.build_request(
            &table,
            Intent::Write(WriteIntent { base_version, resolved_version, ..write }),
        )
    };
    let source = &base.fragments[&FragmentId(0)].fragment;
    let compaction = CompactionIntent {
        read_version: base.version,
        source_fragment_ids: vec![source.id],
        fragments: vec![Fragment {
            files: vec![writer.new_file(FileLocation::Standalone)],
            ..(**source).clone()
        }],
    };
    client.commit(writer.build_request(&table, Intent::Compaction(compaction))).await.unwrap();
    let winner = client.commit(writer.build_key_append(&table, 1, 3)).await.unwrap();
    // Each has 30 MB of keys.
    for index in 0..4 {
        let mut written_keys = KeyList::default();
        (0..30_000)
            .for_each(|key| written_keys.push_bytes(format!("{index}{key:1000}").as_bytes()));
        client
            .commit(build_delete(WriteIntent { written_keys, ..Default::default() }))
            .await
            .unwrap();
    }
    writer.execute(Command::Archive).await.unwrap();

    assert_eq!(client.get_status().await.unwrap().backlog.recent_version_count, 2);
    let loser = writer.build_key_append(&table, base.version.0, 3);
    let Intent::Write(write) = &loser.intent else { unreachable!() };
    let check_result =
        client.check_conflicts(table.id, base.version, &write.written_keys, &[]).await;
    for error in [check_result.unwrap_err(), client.commit(loser).await.unwrap_err()] {
        assert_eq!(error.conflict.unwrap().winning_version, winner.version);
    }
    client.commit(writer.build_key_append(&table, base.version.0, 4)).await.unwrap();
    let address = RowAddress { fragment_id: source.id, offset: 0 };
    let deleted_rows = vec![DeletedRow { row_id: RowId(0), address }];
    client.commit(build_delete(WriteIntent { deleted_rows, ..Default::default() })).await.unwrap();
    assert_eq!(writer.get_head(&table).await.count_live_rows(), 3);
}

#[tokio::test]
async fn commit_by_name_never_lands_after_a_rename() {
    let cluster = Cluster::start(3).await;
    let writer = Writer::connect(&cluster).await;
    let (client, table) = (&writer.client, writer.create_table("t", None).await);
    let commit =
        |request| client.commit_with_digest(request, Default::default(), Some(table.name.clone()));
    let first_request = writer.build_key_append(&table, 1, 0);
    let first_result = commit(first_request.clone()).await.unwrap();
    let commit_until_refused = async |writer_index: u64| {
        for key in (writer_index << 32) + 1.. {
            if let Err(error) = commit(writer.build_key_append(&table, 1, key)).await {
                return assert_eq!(error.kind, ErrorKind::TableNotFound);
            }
        }
    };
    let rename = async {
        let new_name = parse_name("renamed");
        writer.execute(Command::RenameTable { table_id: table.id, new_name }).await.unwrap();
        writer.get_head(&table).await.version
    };

    let commits = join_all((0..32).map(commit_until_refused));
    let (version, _) = timeout(TEST_TIMEOUT, join(rename, commits)).await.unwrap();

    assert_eq!(writer.get_head(&table).await.version, version);
    assert_eq!(commit(first_request).await.unwrap(), first_result);
}

#[tokio::test]
async fn transaction_has_one_outcome() {
    let cluster = Cluster::start(1).await;
    let writer = Writer::connect(&cluster).await;
    let (client, table) = (&writer.client, writer.create_table("t", None).await);
    let rejection = error!(DuplicateKey, "key 2 exists");

    let committed = writer.build_key_append(&table, 1, 1);
    let results =
        join_all([client.commit(committed.clone()), client.commit(committed.clone())]).await;
    assert_eq!(results[0].as_ref().unwrap().version, Version(2));
    assert_eq!(results[0], results[1]);

    let rejected = writer.build_key_append(&table, 2, 2);
    assert_eq!(
        client.reject(rejected.transaction_id, table.id, rejection.clone()).await,
        Err(rejection.clone())
    );
    assert_eq!(client.commit(rejected).await, Err(rejection.clone()));
    assert_eq!(writer.get_head(&table).await.version, Version(2));

    writer.execute(Command::DropTable { table_id: table.id }).await.unwrap();
    assert_eq!(client.reject(committed.transaction_id, table.id, rejection).await, results[0]);
}

#[tokio::test]
async fn forgotten_transaction_and_old_upload_never_land() {
    let cluster = Cluster::start(1).await;
    let writer = Writer::connect(&cluster).await;
    let (client, table) = (&writer.client, writer.create_table("t", None).await);
    let request = writer.build_key_append(&table, 1, 1);
    client.commit(request.clone()).await.unwrap();
    let old_shared_file = writer.new_file(writer.new_shared_location());
    let mut old_standalone_file = writer.new_file(FileLocation::Standalone);
    old_standalone_file.id = FileId::new(1, 1);

    cluster.advance_clock(300);
    wait_until("the floor", async || {
        client.get_status().await.unwrap().backlog.transaction_count == 0
    })
    .await;

    for file in [old_shared_file, old_standalone_file] {
        let error =
            client.commit(writer.build_append(&table, Version(2), 2, file)).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Expired, "{error}");
    }
    assert_eq!(client.commit(request).await.unwrap_err().kind, ErrorKind::OutcomeUnknown);
    assert_eq!(writer.get_head(&table).await.version, Version(2));
}

#[tokio::test]
async fn multi_table_commit_lands_entirely_or_not_at_all() {
    let cluster = Cluster::start(1).await;
    let writer = Writer::connect(&cluster).await;
    let (first, second) =
        (writer.create_table("a", None).await, writer.create_table("b", None).await);
    let client = &writer.client;
    client.commit(writer.build_key_append(&second, 1, 7)).await.unwrap();

    for (other, expected_kind) in
        [(&second, ErrorKind::Conflict), (&first, ErrorKind::InvalidInput)]
    {
        let requests =
            vec![writer.build_key_append(&first, 1, 1), writer.build_key_append(other, 1, 7)];
        assert_eq!(client.commit_atomically(requests, None).await.unwrap_err().kind, expected_kind);
    }

    let requests =
        vec![writer.build_key_append(&first, 1, 1), writer.build_key_append(&second, 1, 8)];
    let results = client.commit_atomically(requests.clone(), None).await.unwrap();
    assert_eq!([results[0].version, results[1].version], [Version(2), Version(3)]);
    assert_eq!(client.commit_atomically(requests, None).await.unwrap(), results);
}

#[tokio::test]
async fn barrier_delivers_every_acknowledged_commit_across_leaders_and_restarts() {
    let mut cluster = Cluster::start(3).await;
    let writer = Writer::connect(&cluster).await;
    let table = writer.create_table("t", None).await;
    let sink = Arc::new(RecordingSink::default());
    let reader = cluster.connect_client(None, sink.clone()).await;
    reader.subscribe(table.id).await.unwrap();
    let first_request = writer.build_key_append(&table, 1, 0);
    let first_result = writer.client.commit(first_request.clone()).await;

    for key in 1..90 {
        if key == 30 {
            cluster.kill_node(reader.get_status().await.unwrap().leader_id.unwrap());
        } else if key == 60 {
            cluster.restart_all_nodes().await;
        }
        let result = writer.client.commit(writer.build_key_append(&table, 1, key)).await.unwrap();
        assert_eq!(result.version, Version(key + 2));
        reader.pass_read_barrier().await.unwrap();
        assert_eq!(sink.get_head(table.id).unwrap().version, result.version);
    }
    assert_eq!(writer.client.commit(first_request).await, first_result);

    writer.execute(Command::DropTable { table_id: table.id }).await.unwrap();
    reader.pass_read_barrier().await.unwrap();
    assert_eq!(sink.get_head(table.id), None);
    assert!(reader.get_metadata().tables.is_empty());
    assert_eq!(reader.subscribe(table.id).await.unwrap_err().kind, ErrorKind::TableNotFound);
}

#[tokio::test]
async fn subscription_during_commits_misses_no_version() {
    let cluster = Cluster::start(1).await;
    let writer = Writer::connect(&cluster).await;
    let table = writer.create_table("t", None).await;
    let sink = Arc::new(RecordingSink::default());
    let reader = cluster.connect_client(None, sink.clone()).await;

    for round in 0..50 {
        let commits = (0..10).map(|index| {
            writer.client.commit(writer.build_key_append(&table, 1, round * 10 + index))
        });
        reader.unsubscribe(table.id);
        let (_, subscriptions) = tokio::join!(
            join_all(commits),
            join_all([reader.subscribe(table.id), reader.subscribe(table.id)])
        );
        assert_eq!(subscriptions, [Ok(()), Ok(())]);
        reader.pass_read_barrier().await.unwrap();
        assert_eq!(sink.get_head(table.id), Some(writer.get_head(&table).await));
    }
}
