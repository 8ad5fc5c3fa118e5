//! What the client checks and remembers about its writes.

use std::{sync::Arc, time::Duration};

use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch};
use pennon_client::*;

use crate::{
    delete_row,
    fake_cluster::{FakeCluster, Fault},
};

fn build_batch(names: &[&str], value: i64) -> RecordBatch {
    let values: ArrayRef = Arc::new(Int64Array::from(vec![value]));
    RecordBatch::try_from_iter(names.iter().map(|name| (name, values.clone()))).unwrap()
}

#[tokio::test]
async fn batch_that_differs_from_the_declared_schema_is_not_sent() {
    let cluster = FakeCluster::start(&[&[1]]);
    let (table, batch) = (cluster.open_table(|_| {}).await, build_batch(&["a", "b"], 1));
    let floats: ArrayRef = Arc::new(Float64Array::from(vec![1.0]));
    for other_batch in [
        build_batch(&["b", "a"], 1),
        build_batch(&["a"], 1),
        build_batch(&["a", "b", "c"], 1),
        RecordBatch::try_from_iter([("a", batch.column(0).clone()), ("b", floats)]).unwrap(),
    ] {
        let result = table.append(&batch.schema(), &[batch.clone(), other_batch]).await;
        assert_eq!(result.unwrap_err().kind, ErrorKind::InvalidInput);
    }
    assert!(cluster.state.lock().writes.is_empty());
}

#[tokio::test]
async fn repeat_of_an_unknown_outcome_must_have_the_same_rows() {
    let cluster = FakeCluster::start(&[&[1]]);
    let table = cluster.open_table(|options| options.write_timeout = Duration::from_secs(3)).await;
    let transaction_id = table.get_client().create_transaction_id();
    let append = async |batch: RecordBatch| {
        let rows = encode_rows(&batch.schema(), &[batch]).await.unwrap();
        let result = table.write(transaction_id, None, WriteOperation::Append(rows)).await;
        result.err().map(|error| error.kind)
    };
    (1..=3).for_each(|node_id| cluster.set_fault(node_id, Fault::Slow));
    assert_eq!(append(build_batch(&["a", "b"], 1)).await, Some(ErrorKind::OutcomeUnknown));
    cluster.state.lock().faults.clear();
    assert_eq!(append(build_batch(&["a", "b"], 2)).await, Some(ErrorKind::InvalidInput));
    assert_eq!(append(build_batch(&["b", "a"], 1)).await, None);
}

#[tokio::test]
async fn unlimited_timeouts_are_accepted() {
    let cluster = FakeCluster::start(&[&[1]]);
    let remove_timeouts = |options: &mut ClientOptions| {
        (options.read_timeout, options.write_timeout) = (Duration::MAX, Duration::MAX);
    };
    let table = cluster.open_table(remove_timeouts).await;
    delete_row(&table).await.unwrap();
    let snapshot = table.open_snapshot(None).await.unwrap();
    snapshot.prefetch(PrefetchPlan::default(), Duration::MAX).await.unwrap();
}
