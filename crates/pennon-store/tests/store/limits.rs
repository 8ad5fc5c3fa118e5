//! The limits of key prefixes, and a cluster's directory in a shared bucket.

use futures::future::try_join_all;

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn throttled_prefix_leaves_the_concurrency_of_another() {
    let behavior =
        Behavior { latency_ms: [20.0; 2], prefix_rate_limit: Some([0.0; 2]), ..Behavior::IDEAL };
    let (_directory, simulator, _) = start_store(behavior, 0).await;
    let config = StoreConfig { max_concurrent_requests: 64, ..build_store_config(&simulator) };
    let store = &Store::new(StoreConfig { retry_timeout_ms: 600_000, ..config }).unwrap();
    let read_table = |key| join_all((0..32).map(move |_| store.get(key, Demand)));
    let read_other_table = async {
        // By then the limit has fallen to one request.
        wait_until(|| simulator.get_counters().throttled_read_count > 300).await;
        // No request is answered from now on, so only a limit of 32 lets all arrive.
        simulator.set_behavior(Behavior { latency_ms: [3.6e6; 2], ..Behavior::IDEAL }).unwrap();
        let read_count = simulator.get_counters().read_count;
        tokio::select! {
            _ = read_table("tables/2.lance/data/file") => panic!("the store has answered"),
            () = wait_until(|| simulator.get_counters().read_count >= read_count + 32) => {}
        }
    };
    tokio::select! {
        _ = read_table("tables/1.lance/data/file") => panic!("the throttled reads have ended"),
        () = read_other_table => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn bulk_delete_repeats_the_keys_that_were_throttled() {
    let (_directory, simulator, store) = start_store(Behavior::IDEAL, 60_000).await;
    let keys = Vec::from_iter((0..250).map(|index| format!("t/d/{index}")));
    // A `Demand` PUT may be hedged, and its losing attempt may land after the deletion.
    try_join_all(keys.iter().map(|key| store.put(key, Bytes::new(), Maintenance))).await.unwrap();
    let behavior = Behavior { prefix_rate_limit: Some([100.0; 2]), ..Behavior::IDEAL };
    simulator.set_behavior(behavior).unwrap();
    store.delete_many(&keys, Maintenance).await.unwrap();
    let counters = simulator.get_counters();
    assert!(counters.object_count == 0 && counters.write_count > 251, "{counters:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn every_operation_stays_under_the_key_prefix() {
    let (_directory, simulator, bucket) = start_store(Behavior::IDEAL, 60_000).await;
    let config = StoreConfig { key_prefix: "team a/1/".into(), ..build_store_config(&simulator) };
    let store = Arc::new(Store::new(config).unwrap());
    let list_keys = async |store: &Store, start_after| {
        let objects = store.list_page("", start_after, Demand).await.unwrap();
        Vec::from_iter(objects.into_iter().map(|object| object.key))
    };
    for key in ["t/a", "team a/10/t/a"] {
        bucket.put(key, "other".into(), Demand).await.unwrap();
        bucket.create_multipart(key, Demand).await.unwrap();
    }
    store.put_if_absent("t/a", "own".into(), Demand).await.unwrap();
    store.create_object_once("t/b/c", "own".into(), Demand).await.unwrap();
    store.create_multipart("t/d", Demand).await.unwrap();
    assert_eq!(store.get_range("t/a", 0..3, Demand).await.unwrap(), "own");
    assert_eq!(list_keys(&store, None).await, ["t/a", "t/b/c"]);
    assert_eq!(list_keys(&store, Some("t/a")).await, ["t/b/c"]);
    assert_eq!(store.list_directories("t/", Demand).await.unwrap(), ["t/b"]);
    // The first listing is of the bucket, and the second of the prefix.
    for _ in 0..2 {
        let uploads = store.list_multipart_uploads("", Demand).await.unwrap();
        assert!(uploads.iter().map(|upload| &upload.key).eq(["t/d"]));
    }
    store.abort_uploads("t/", Demand).await.unwrap();
    store.delete_if_matching("t", "t/a", Demand, |_| true).await.unwrap();
    store.delete_many(&["t/b/c".into()], Demand).await.unwrap();
    assert_eq!(list_keys(&bucket, None).await, ["t/a", "team a/10/t/a"]);
    assert_eq!(bucket.list_multipart_uploads("", Demand).await.unwrap().len(), 2);
}
