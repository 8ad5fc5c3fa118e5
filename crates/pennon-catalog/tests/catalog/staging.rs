//! A table takes its name in one step, once it is complete.

use std::sync::Arc;

use pennon_core::{
    Error, ErrorKind, Intent, Result, TableId, TableInfo, TransactionId, WriteIntent,
};
use pennon_proto::catalog::Command;

use crate::{
    cluster::{Cluster, wait_until},
    writer::{Writer, build_definition, parse_name},
};

async fn stage_table(writer: &Writer, name: &str, is_overwrite: bool) -> Result<Arc<TableInfo>> {
    let command = Command::StageTable {
        name: parse_name(name),
        retention_s: None,
        is_overwrite,
        expected_table_id: None,
    };
    let table = writer.execute(command).await?.into_table()?;
    let intent = Intent::Create { definition: build_definition(), write: WriteIntent::default() };
    writer.client.commit(writer.build_request(&table, intent)).await?;
    Ok(table)
}

async fn publish_table(writer: &Writer, table: &TableInfo, is_overwrite: bool) -> Result<TableId> {
    let command =
        Command::PublishTable { table_id: table.id, is_overwrite, expected_table_id: None };
    Ok(writer.execute(command).await?.into_table()?.id)
}

fn find_table_id(writer: &Writer, name: &str) -> Option<TableId> {
    writer.client.get_metadata().table_ids.get(&parse_name(name)).copied()
}

#[tokio::test]
async fn overwrite_replaces_the_table_in_one_step_or_not_at_all() {
    let cluster = Cluster::start(1).await;
    let writer = Writer::connect(&cluster).await;
    let old_table = writer.create_table("t", None).await;
    assert_eq!(stage_table(&writer, "t", false).await.unwrap_err().kind, ErrorKind::AlreadyExists);

    let abandoned_table = stage_table(&writer, "t", true).await.unwrap();
    let new_table = stage_table(&writer, "t", true).await.unwrap();
    assert_eq!(find_table_id(&writer, "t"), Some(old_table.id));
    for _ in 0..2 {
        assert_eq!(publish_table(&writer, &new_table, true).await, Ok(new_table.id));
        assert_eq!(find_table_id(&writer, "t"), Some(new_table.id));
    }
    let error = publish_table(&writer, &abandoned_table, false).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::AlreadyExists);

    cluster.advance_clock(25 * 3600);
    wait_until("the abandoned table to expire", async || {
        writer.client.get_metadata().tables.keys().eq([&new_table.id])
    })
    .await;
}

#[tokio::test]
async fn creation_takes_over_a_declared_name_with_its_retention() {
    let cluster = Cluster::start(1).await;
    let writer = Writer::connect(&cluster).await;
    writer.declare_table("t", Some(77)).await.unwrap();

    let table = stage_table(&writer, "t", false).await.unwrap();
    publish_table(&writer, &table, false).await.unwrap();

    assert_eq!((find_table_id(&writer, "t"), table.retention_s), (Some(table.id), 77));
}

#[tokio::test]
async fn staged_table_does_not_outlive_its_namespace() {
    let cluster = Cluster::start(1).await;
    let writer = Writer::connect(&cluster).await;
    let replace_namespace =
        Command::ReplaceNamespace { path: vec!["a".into()], properties: [].into() };
    writer.execute(replace_namespace.clone()).await.unwrap();
    let table = stage_table(&writer, "a$t", false).await.unwrap();

    writer.execute(replace_namespace).await.unwrap();

    let error = publish_table(&writer, &table, false).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::TableNotFound);
}

#[tokio::test]
async fn create_finds_its_staged_table_and_outcome_while_its_id_is_renewed() {
    let cluster = Cluster::start(1).await;
    let writer = Writer::connect(&cluster).await;
    let stage = async |transaction_id: TransactionId| {
        let command = Command::StageTable {
            name: parse_name("t"),
            retention_s: None,
            is_overwrite: false,
            expected_table_id: None,
        };
        let result = writer.client.execute_once(transaction_id.get_staging_id(), command).await;
        result.unwrap().into_table().unwrap().id
    };
    let transaction_id = writer.new_transaction_id();
    let table_id = stage(transaction_id).await;
    let rejection = Error::new(ErrorKind::InvalidInput, "the outcome of the create");

    for _ in 0..4 {
        cluster.advance_clock(50);
        // A renewal counts from the committed clock, which has followed once this id is too old.
        let expired_at_ms = writer.new_transaction_id().get_timestamp_ms() - 121_000;
        wait_until("the clock is committed", async || {
            let renewal =
                writer.client.renew_transaction(TransactionId::new(expired_at_ms, rand::random()));
            renewal.await.is_err_and(|error| error.kind == ErrorKind::Expired)
        })
        .await;
        writer.client.renew_transaction(transaction_id).await.unwrap();
        assert_eq!(stage(transaction_id).await, table_id);
    }
    let command = Command::PublishTable { table_id, is_overwrite: false, expected_table_id: None };
    let outcome = writer.client.execute_once(transaction_id.get_publishing_id(), command).await;
    assert_eq!(outcome.unwrap_err().message, format!("table {table_id} has no version"));
    for error in [rejection.clone(), Error::new(ErrorKind::Conflict, "a later outcome")] {
        let outcome = writer.client.reject(transaction_id, table_id, error).await;
        assert_eq!(outcome, Err(rejection.clone()));
        cluster.advance_clock(10);
    }

    let old_id = TransactionId::new(transaction_id.get_timestamp_ms() - 3_600_000, 1);
    let error = writer.client.renew_transaction(old_id).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::Expired);
}

#[tokio::test]
async fn overwrite_keeps_a_retention_above_the_default() {
    let cluster = Cluster::start(1).await;
    let writer = Writer::connect(&cluster).await;
    for (name, retention_s, expected_s) in [("long", 9_000_000, 9_000_000), ("short", 1, 604_800)] {
        writer.create_table(name, Some(retention_s)).await;
        assert_eq!(stage_table(&writer, name, true).await.unwrap().retention_s, expected_s);
    }
}
