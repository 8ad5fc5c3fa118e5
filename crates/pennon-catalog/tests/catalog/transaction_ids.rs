//! A transaction id belongs to one request.

use pennon_core::{ErrorKind, RequestDigest, Result, Version, error};
use pennon_proto::catalog::Command;

use crate::{
    cluster::Cluster,
    writer::{Writer, parse_name},
};

#[track_caller]
fn assert_refused<T: std::fmt::Debug>(result: Result<T>) {
    let error = result.unwrap_err();
    assert_eq!(error.kind, ErrorKind::InvalidInput, "{error}");
    assert!(error.message.contains("was already used"), "{error}");
}

#[tokio::test]
async fn command_does_not_get_the_outcome_of_another_command() {
    let mut cluster = Cluster::start(1).await;
    let writer = Writer::connect(&cluster).await;
    let transaction_id = writer.new_transaction_id();
    let declare = |name, retention_s| {
        let command =
            Command::DeclareTable { name: parse_name(name), retention_s, properties: [].into() };
        writer.client.execute_once(transaction_id, command)
    };
    let table = declare("a", None).await.unwrap().into_table().unwrap();
    cluster.restart_all_nodes().await;

    assert_refused(declare("b", None).await);
    assert_refused(declare("a", Some(5)).await);
    let drop_command = Command::DropTable { table_id: table.id };
    assert_refused(writer.client.execute_once(transaction_id, drop_command).await);
    let mut request = writer.build_key_append(&*writer.create_table("c", None).await, 1, 1);
    request.transaction_id = transaction_id;
    assert_refused(writer.client.commit(request).await);

    assert_eq!(declare("a", None).await.unwrap().into_table().unwrap(), table);
    assert_eq!(writer.client.get_metadata().tables.len(), 2);
}

#[tokio::test]
async fn commit_does_not_land_again_in_a_recreated_table() {
    let cluster = Cluster::start(1).await;
    let writer = Writer::connect(&cluster).await;
    let dropped_table = writer.create_table("t", None).await;
    let committed = writer.build_key_append(&dropped_table, 1, 1);
    writer.client.commit(committed.clone()).await.unwrap();
    let rejected = writer.build_key_append(&dropped_table, 2, 2);
    let rejection = error!(DuplicateKey, "key 2 exists");
    writer.client.reject(rejected.transaction_id, dropped_table.id, rejection).await.unwrap_err();
    writer.execute(Command::DropTable { table_id: dropped_table.id }).await.unwrap();
    let table = writer.create_table("t", None).await;

    for earlier_request in [committed, rejected] {
        let mut request = writer.build_key_append(&table, 1, 1);
        request.transaction_id = earlier_request.transaction_id;
        assert_refused(writer.client.commit(request).await);
    }
    assert_eq!(writer.get_head(&table).await.version, Version::FIRST);
}

#[tokio::test]
async fn concurrent_commits_of_one_id_land_in_one_table() {
    let cluster = Cluster::start(1).await;
    let writer = Writer::connect(&cluster).await;
    let tables = [writer.create_table("a", None).await, writer.create_table("b", None).await];
    let transaction_id = writer.new_transaction_id();

    let commits = tables.iter().map(|table| {
        let mut request = writer.build_key_append(table, 1, 1);
        request.transaction_id = transaction_id;
        writer.client.commit(request)
    });
    let results = futures::future::join_all(commits).await;

    assert_eq!(results.iter().filter(|result| result.is_ok()).count(), 1, "{results:?}");
}

#[tokio::test]
async fn commit_does_not_get_the_outcome_of_another_operation_or_other_rows() {
    let cluster = Cluster::start(1).await;
    let writer = Writer::connect(&cluster).await;
    let (client, table) = (&writer.client, writer.create_table("t", None).await);
    let request = writer.build_key_append(&table, 1, 1);
    let commit = |digest| client.commit_with_digest(request.clone(), digest, None);
    let reject = |digest| {
        let error = error!(DuplicateKey, "key 1 exists");
        client.reject_with_digest(request.transaction_id, table.id, digest, error)
    };
    let [append, delete] = ["append", "delete"].map(RequestDigest::from_operation);
    let result = commit(append.with_content(1)).await.unwrap();

    for digest in [delete, delete.with_content(1), append.with_content(2)] {
        assert_refused(commit(digest).await);
        assert_refused(reject(digest).await);
    }
    for digest in [append, append.with_content(1)] {
        assert_eq!(commit(digest).await.unwrap(), result);
        assert_eq!(reject(digest).await.unwrap(), result);
    }
}
