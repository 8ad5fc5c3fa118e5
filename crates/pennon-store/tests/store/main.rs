//! The store client against the simulator.

mod faults;
mod limits;
mod listings_and_deletes;
mod uploads;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use pennon_core::ErrorKind;
use pennon_core::layout::get_shared_object_key;
use pennon_store::Priority::{Demand, Maintenance};
use pennon_store::{SharedUploader, Store, StoreConfig};
use pennon_store_sim::{Behavior, StoreSim};
use tempfile::TempDir;

const UNRELIABLE: Behavior = Behavior { error_rate: 0.3, ..Behavior::IDEAL };
const OUTAGE: Behavior = Behavior { error_rate: 1.0, ..Behavior::IDEAL };

fn build_store_config(simulator: &StoreSim) -> StoreConfig {
    StoreConfig {
        endpoint: simulator.get_endpoint(),
        access_key_id: simulator.get_config().access_key_id.clone(),
        secret_access_key: simulator.get_config().secret_access_key.clone(),
        ..Default::default()
    }
}

async fn start_store(behavior: Behavior, retry_timeout_ms: u64) -> (TempDir, StoreSim, Arc<Store>) {
    let directory = tempfile::tempdir().unwrap();
    let simulator = StoreSim::start_for_test(directory.path(), behavior).await.unwrap();
    let config = StoreConfig { retry_timeout_ms, ..build_store_config(&simulator) };
    (directory, simulator, Arc::new(Store::new(config).unwrap()))
}

async fn wait_until(condition: impl Fn() -> bool) {
    let poll = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), poll).await.unwrap();
}

fn generate_bytes(seed: usize, length: usize) -> Bytes {
    (0..length).map(|index| ((seed + index) % 251) as u8).collect()
}

#[test]
fn configuration_without_an_endpoint_or_keys_is_refused() {
    let get_message = |config| Store::new(config).err().unwrap().message;
    assert!(get_message(StoreConfig::default()).contains("store.endpoint"));
    let config = StoreConfig { endpoint: "http://127.0.0.1:1".into(), ..Default::default() };
    assert!(get_message(config).contains("use_environment_credentials"));
}

#[tokio::test(flavor = "multi_thread")]
async fn operations_agree_in_memory_and_over_an_unreliable_store() {
    let (_directory, _simulator, remote_store) = start_store(UNRELIABLE, 60_000).await;
    for store in [remote_store, Arc::new(Store::new_in_memory())] {
        let keys: Vec<_> = (0..1100).map(|index| format!("table/file-{index:04}")).collect();
        let puts = keys.iter().map(|key| store.put(key, key.clone().into(), Demand));
        assert!(join_all(puts).await.iter().all(Result::is_ok));
        store.put("table/other", Bytes::new(), Demand).await.unwrap();
        assert_eq!(store.get(&keys[7], Demand).await.unwrap(), keys[7]);
        assert_eq!(store.get_range(&keys[7], 6..99, Demand).await.unwrap(), "file-0007");
        assert_eq!(store.head(&keys[7], Demand).await.unwrap().size_bytes, 15);
        let listed = store.list("table/file", Maintenance).await.unwrap();
        assert!(listed.iter().map(|object| &object.key).eq(&keys));
        assert_eq!(store.list_page("table/", Some(&keys[1098]), Demand).await.unwrap().len(), 2);
        store.delete_many(&keys, Maintenance).await.unwrap();
        assert_eq!(store.list("", Maintenance).await.unwrap().len(), 1);
        assert_eq!(store.get(&keys[7], Demand).await.unwrap_err().kind, ErrorKind::NotFound);
    }
}

#[tokio::test]
async fn permanent_errors_are_not_retried() {
    let (_directory, _simulator, store) = start_store(Behavior::IDEAL, 60_000).await;
    store.put("key", "data".into(), Demand).await.unwrap();
    assert_eq!(
        store.get_range("key", 4..8, Maintenance).await.unwrap_err().kind,
        ErrorKind::InvalidInput
    );
    assert_eq!(store.head("absent", Maintenance).await.unwrap_err().kind, ErrorKind::NotFound);
    for key in ["", "/key", "key/", "a/../key", "a//key"] {
        assert_eq!(store.get(key, Demand).await.unwrap_err().kind, ErrorKind::InvalidInput);
    }
    assert_eq!(store.get_statistics().read_count, 2);
}

#[tokio::test]
async fn conditional_delete_spares_contents_that_replaced_those_it_read() {
    let (_directory, simulator, store) = start_store(Behavior::IDEAL, 60_000).await;
    let key = "table é+%20&?/tag.json";
    store.replace(key, "first".into(), Demand).await.unwrap();
    simulator.set_behavior(Behavior { delete_error_rate: 1.0, ..Behavior::IDEAL }).unwrap();
    let read_count = std::cell::Cell::new(0);
    let delete = store.delete_if_matching("table", key, Demand, |contents| {
        read_count.set(read_count.get() + 1);
        contents == "first"
    });
    let replace = async {
        // The third read follows a failed DELETE.
        wait_until(|| read_count.get() >= 3).await;
        store.replace(key, "second".into(), Demand).await.unwrap();
        simulator.set_behavior(Behavior::IDEAL).unwrap();
    };
    tokio::join!(delete, replace).0.unwrap();
    assert_eq!(store.get(key, Demand).await.unwrap(), "second");
    store.delete_if_matching("table", key, Demand, |contents| contents == "second").await.unwrap();
    assert_eq!(store.get_if_present(key, Demand).await, Ok(None));
    assert_eq!(store.get_late_write_duration("table"), Duration::ZERO);
    assert_eq!(store.find_open_delete("table", Demand).await, Ok(None));
}

#[tokio::test]
async fn conditional_put_that_failed_but_took_effect_succeeds() {
    let (_directory, simulator, store) = start_store(OUTAGE, 60_000).await;
    let end_outage = async {
        wait_until(|| simulator.get_counters().object_count == 1).await;
        simulator.set_behavior(Behavior::IDEAL).unwrap();
    };
    tokio::join!(store.put_if_absent("key", "first".into(), Demand), end_outage).0.unwrap();
    let error = store.put_if_absent("key", "second".into(), Demand).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::AlreadyExists);
    assert_eq!(store.get("key", Demand).await.unwrap(), "first");
}

#[tokio::test]
async fn outage_is_unavailable_after_few_attempts_and_ends_cleanly() {
    let (_directory, simulator, store) = start_store(OUTAGE, 500).await;
    let uploader = SharedUploader::new(store.clone());
    assert_eq!(store.get("key", Demand).await.unwrap_err().kind, ErrorKind::Unavailable);
    assert!(simulator.get_counters().read_count < 20);
    assert_eq!(
        uploader.upload(Default::default(), "data".into()).await.unwrap_err().kind,
        ErrorKind::Unavailable
    );
    simulator.set_behavior(Behavior::IDEAL).unwrap();
    uploader.upload(Default::default(), "data".into()).await.unwrap();
    simulator.stop().await;
    assert_eq!(store.get("key", Demand).await.unwrap_err().kind, ErrorKind::Unavailable);
}

#[tokio::test]
async fn stalled_read_is_hedged() {
    let (_directory, simulator, store) = start_store(Behavior::IDEAL, 0).await;
    store.put("key", "data".into(), Demand).await.unwrap();
    simulator.set_behavior(Behavior { latency_ms: [600_000.0; 2], ..Behavior::IDEAL }).unwrap();
    let end_stall = async {
        wait_until(|| simulator.get_counters().read_count > 0).await;
        simulator.set_behavior(Behavior::IDEAL).unwrap();
    };
    // Retries are off, so only a hedge can answer. The long range delays it by half a second.
    assert_eq!(
        tokio::join!(store.get_range("key", 0..25_000_000, Demand), end_stall).0.unwrap(),
        "data"
    );
    assert_eq!(store.get_statistics().read_count, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn throttled_store_serves_every_request_with_few_refusals() {
    let behavior =
        Behavior { latency_ms: [20.0, 30.0], rate_limit: [1e6, 500.0], ..Behavior::IDEAL };
    let (_directory, simulator, store) = start_store(behavior, 60_000).await;
    let results = join_all((0..2000).map(|_| store.put("key", "data".into(), Demand))).await;
    assert!(results.iter().all(Result::is_ok));
    // Without the limiter, the store refuses about 10,000.
    assert!(
        simulator.get_counters().throttled_write_count < 3000,
        "{:?}",
        simulator.get_counters()
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn streaming_upload_survives_errors_and_a_dropped_one_leaves_no_object() {
    let (_directory, _simulator, store) = start_store(UNRELIABLE, 60_000).await;
    for length in [0, 100, 8 << 20, (16 << 20) + 1, 45_000_000] {
        let (key, data) = (format!("{length}"), generate_bytes(1, length));
        let mut upload = store.start_upload(&key, Maintenance);
        for chunk in data.chunks(3_000_001) {
            upload.write(data.slice_ref(chunk)).await.unwrap();
        }
        assert_eq!(upload.finish().await.unwrap(), length as u64);
        assert!(store.get(&key, Maintenance).await.unwrap() == data);
    }
    store.start_upload("dropped", Demand).write(generate_bytes(0, 9 << 20)).await.unwrap();
    assert_eq!(store.head("dropped", Demand).await.unwrap_err().kind, ErrorKind::NotFound);
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_files_share_puts_and_are_readable_where_reported() {
    let behavior = Behavior { latency_ms: [5.0, 40.0], error_rate: 0.1, ..Behavior::IDEAL };
    let (_directory, _simulator, store) = start_store(behavior, 60_000).await;
    let uploader = SharedUploader::new(store.clone());
    let run_writer = async |writer: usize| {
        for commit in 0..10 {
            let data = generate_bytes(writer * 10 + commit, 100 + writer * 7);
            let (object_id, offset) =
                uploader.upload(Default::default(), data.clone()).await.unwrap();
            let (key, range) =
                (get_shared_object_key(object_id), offset..offset + data.len() as u64);
            assert_eq!(store.get_range(&key, range, Demand).await.unwrap(), data);
        }
    };
    join_all((0..200).map(run_writer)).await;
    assert!(store.get_statistics().write_count < 1000, "{:?}", store.get_statistics());
}

#[tokio::test(start_paused = true)]
async fn callers_that_wait_for_a_put_are_woken_together_and_share_it() {
    let uploader = SharedUploader::new(Arc::new(Store::new_in_memory()));
    let run_writer = async |writer_index: u64| {
        tokio::time::sleep(Duration::from_millis(writer_index)).await;
        uploader.wait_for_next_put(4).await;
        let woken_at = tokio::time::Instant::now();
        let (object_id, _) = uploader.upload(Default::default(), "data".into()).await.unwrap();
        assert_eq!(woken_at.elapsed(), Duration::ZERO);
        (woken_at, object_id)
    };
    let results = join_all((0..24).map(run_writer)).await;
    let group_sizes: Vec<_> = results.chunk_by(PartialEq::eq).map(<[_]>::len).collect();
    // The first writers spend the initial tokens.
    assert_eq!(group_sizes, [1, 1, 1, 7, 7, 7]);
}

#[tokio::test]
async fn multipart_completion_does_not_replace_an_object() {
    let (_directory, _simulator, store) = start_store(Behavior::IDEAL, 60_000).await;
    let mut results = Vec::new();
    for data in ["first", "second"] {
        let upload_id = store.create_multipart("key", Demand).await.unwrap();
        let etag = store.put_part("key", &upload_id, 0, data, Demand).await.unwrap();
        let result = store.complete_multipart("key", &upload_id, vec![etag], Demand).await;
        results.push(result.map_err(|error| error.kind));
    }
    assert_eq!(results, [Ok(()), Err(ErrorKind::AlreadyExists)]);
    assert_eq!(store.get("key", Demand).await.unwrap(), "first");
}
