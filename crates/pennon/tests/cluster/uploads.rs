//! Writes that are larger than one request.

use std::{ops::Range, sync::Arc, time::Duration};

use arrow::array::{ArrayRef, RecordBatch, StringArray, UInt64Array};
use pennon_client::*;
use pennon_proto::service::{UploadRequest, UploadTarget, WriteRequest, method};
use pennon_transport::{Channel, Credential, TcpConnector, encode_message};

use crate::fixture::Fixture;

/// Each row has 100 KB of text.
fn build_rows(keys: Range<u64>, text: &str) -> RecordBatch {
    let texts = StringArray::from_iter_values(
        keys.clone().map(|key| format!("{text:4}{key:06}").repeat(10_000)),
    );
    let ids: ArrayRef = Arc::new(UInt64Array::from_iter_values(keys));
    RecordBatch::try_from_iter([("id", ids), ("text", Arc::new(texts))]).unwrap()
}

async fn assert_row(table: &Table, key: u64, text: &str) {
    let mut keys = KeyList::default();
    keys.push_integer(key);
    let rows = table.fetch(VersionSelector::Latest, RowSelector::Keys(keys), None).await.unwrap();
    assert!(rows.to_record_batch().unwrap().columns() == build_rows(key..key + 1, text).columns());
}

#[tokio::test]
async fn write_larger_than_the_request_limit_lands_as_one_version() {
    // One request may have a quarter of this.
    let fixture = Fixture::start(|options| options.memory_bytes = 256 << 20).await;
    let (client, rows) = (fixture.cluster.connect().await.unwrap(), build_rows(0..800, "old"));
    let (schema, options) =
        (rows.schema(), CreateTableOptions { primary_key: Some("id".into()), retention_s: None });
    let table = client.create_table("large", &schema, &[rows], options).await.unwrap();
    let description = table.describe(Some(Version(1))).await.unwrap();
    assert_eq!(description.row_count, 800);

    let commit = table.upsert(&schema, &[build_rows(700..900, "new")], None).await.unwrap();
    assert_eq!(commit.row_ids.get_row_count(), 200);
    let error = table.append(&schema, &[build_rows(899..1100, "late")]).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::DuplicateKey);
    assert_eq!(table.describe(None).await.unwrap().row_count, 900);
    for (key, text) in [(0, "old"), (699, "old"), (700, "new"), (899, "new")] {
        assert_row(&table, key, text).await;
    }
}

#[tokio::test]
async fn broken_upload_commits_nothing_and_can_be_repeated_under_its_transaction_id() {
    let fixture = Fixture::start(|_| {}).await;
    let table = fixture.create_table("memories").await;
    let batches = [build_rows(1..100, "a"), build_rows(100..200, "a")];
    let rows = encode_rows(&batches[0].schema(), &batches).await.unwrap();
    let transaction_id = table.get_client().create_transaction_id();

    let operation = WriteOperation::Append(Default::default());
    let write = WriteRequest {
        table_id: table.get_id(),
        transaction_id,
        writer_id: 1,
        base_version: None,
        operation,
    };
    let request = UploadRequest {
        upload_id: 0,
        size_bytes: rows.len() as u64,
        target: UploadTarget::Write(write),
    };
    let address = fixture.cluster.get_nodes()[3].rpc_address.to_string();
    let channel = Channel::new(
        address,
        Arc::new(TcpConnector::default()),
        Credential::ApiKey(fixture.cluster.get_api_key().into()),
    );
    let reply = channel
        .get_connection()
        .await
        .unwrap()
        .send(method::START_UPLOAD, encode_message(&request).unwrap())
        .unwrap();
    // The first chunk holds a whole record batch, and the second exceeds the declared size.
    for chunk in [rows.slice(..rows.len() * 3 / 4), rows.clone()] {
        channel
            .call(method::UPLOAD_CHUNK, vec![vec![0; 8].into(), chunk], Duration::from_secs(60))
            .await
            .unwrap();
    }
    assert_eq!(reply.await.unwrap_err().kind, ErrorKind::Unavailable);
    assert_eq!(table.describe(None).await.unwrap().row_count, 1);

    let write = async || {
        table.write(transaction_id, None, WriteOperation::Append(rows.clone())).await.unwrap()
    };
    assert_eq!(write().await, write().await);
    assert_eq!(table.describe(None).await.unwrap().row_count, 200);
    assert_row(&table, 199, "a").await;
}

#[tokio::test]
async fn dropped_uploads_release_their_slots() {
    let fixture = Fixture::start(|_| {}).await;
    let table = fixture.create_table("memories").await;
    let batch = build_rows(1..200, "a");
    let operation = WriteOperation::Upsert(encode_rows(&batch.schema(), &[batch]).await.unwrap());
    let write = || table.write(table.get_client().create_transaction_id(), None, operation.clone());
    write().await.unwrap();
    for _ in 0..100 {
        // The first poll starts the upload and sends one chunk.
        assert!(futures::FutureExt::now_or_never(write()).is_none());
        tokio::task::yield_now().await;
    }
    // A slot that is not released is held for the node's stall timeout of 60 s.
    tokio::time::timeout(Duration::from_secs(45), write()).await.unwrap().unwrap();
}
