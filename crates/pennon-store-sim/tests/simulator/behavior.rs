//! What the simulator adds to S3, and its files.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use futures::future::join_all;
use object_store::ObjectStoreExt;
use object_store::aws::AmazonS3;
use object_store::multipart::MultipartStore;
use pennon_store_sim::{Behavior, ControlClient, StoreSim};

use crate::start_simulator;

fn measure_segment_bytes(data_dir: &Path) -> u64 {
    let entries = std::fs::read_dir(data_dir.join("objects")).unwrap().map(Result::unwrap);
    let segments = entries.filter(|entry| entry.file_name() != "index");
    segments.map(|entry| 512 * entry.metadata().unwrap().blocks()).sum()
}

async fn read_object(client: &AmazonS3, key: &str) -> Vec<u8> {
    client.get(&key.into()).await.unwrap().bytes().await.unwrap().into()
}

#[tokio::test]
async fn request_takes_at_least_its_latency_and_transfer_time() {
    let (_directory, simulator, client) = start_simulator().await;
    simulator
        .set_behavior(Behavior {
            latency_ms: [40.0, 50.0],
            body_bytes_per_s: 1e6,
            ..Behavior::IDEAL
        })
        .unwrap();
    let started_at = Instant::now();
    client.put(&"key".into(), vec![0; 60_000].into()).await.unwrap();
    client.get(&"key".into()).await.unwrap();
    assert!(started_at.elapsed() >= Duration::from_millis(200));
    let counters = simulator.get_counters();
    assert_eq!((counters.read_bytes, counters.written_bytes), (60_000, 60_000));
}

#[tokio::test]
async fn writes_past_the_rate_limit_get_503_while_reads_pass() {
    let (_directory, simulator, client) = start_simulator().await;
    simulator.set_behavior(Behavior { rate_limit: [1e6, 10.0], ..Behavior::IDEAL }).unwrap();
    let (path, started_at) = ("key".into(), Instant::now());
    let results = join_all((0..100).map(|_| client.put(&path, "data".into()))).await;
    let errors: Vec<_> = results.into_iter().filter_map(Result::err).collect();
    let accepted_count = 100.0 - errors.len() as f64;
    assert!((10.0..=10.0 + 10.0 * started_at.elapsed().as_secs_f64()).contains(&accepted_count));
    assert!(errors.iter().all(|error| error.to_string().contains("SlowDown")));
    assert!(join_all((0..100).map(|_| client.head(&path))).await.iter().all(Result::is_ok));
    let counters = simulator.get_counters();
    assert_eq!((counters.write_count, counters.read_count), (100, 100));
    assert_eq!(
        (counters.throttled_write_count, counters.throttled_read_count),
        (errors.len() as u64, 0)
    );
}

#[tokio::test]
async fn about_half_of_failed_writes_take_effect() {
    let (_directory, simulator, client) = start_simulator().await;
    simulator.set_behavior(Behavior { error_rate: 1.0, ..Behavior::IDEAL }).unwrap();
    for index in 0..400 {
        let error = client.put(&format!("{index}").into(), "data".into()).await.unwrap_err();
        assert!(error.to_string().contains("500"));
    }
    let counters = simulator.get_counters();
    assert_eq!(counters.injected_error_count, 400);
    assert!((130..270).contains(&counters.object_count), "{counters:?}");
}

#[tokio::test]
async fn control_routes_need_the_secret_and_a_valid_behavior() {
    let (_directory, simulator, client) = start_simulator().await;
    let (endpoint, secret) = (simulator.get_endpoint(), &simulator.get_config().secret_access_key);
    let failing = Behavior { error_rate: 1.0, ..Behavior::IDEAL };
    assert!(ControlClient::new(&endpoint, "wrong").set_behavior(failing).await.is_err());
    let request =
        reqwest::Client::new().put(format!("{endpoint}/_control/behavior")).bearer_auth(secret);
    let response = request.body(r#"{"latency_ms": [9, 1]}"#).send().await.unwrap();
    assert_eq!(response.status(), 400);
    assert!(response.text().await.unwrap().contains("latency_ms"));
    let control = ControlClient::new(&endpoint, secret);
    assert_eq!(control.get_behavior().await.unwrap(), Behavior::IDEAL);
    control.set_behavior(failing).await.unwrap();
    assert!(client.head(&"key".into()).await.unwrap_err().to_string().contains("500"));
    assert_eq!(control.get_counters().await.unwrap().read_count, 1);
}

#[tokio::test]
async fn concurrent_objects_keep_their_contents_and_free_their_space_when_deleted() {
    // The latency selects direct writes.
    for latency_ms in [0.0, 20.0] {
        let (directory, simulator, client) = start_simulator().await;
        simulator
            .set_behavior(Behavior { latency_ms: [latency_ms; 2], ..Behavior::IDEAL })
            .unwrap();
        let sizes = [0, 1, 4095, 4096, 4097, 70_000, 3_000_001, 2];
        let build_contents =
            |size: usize| Vec::from_iter((0..size).map(|it| ((it + size) % 251) as u8));
        let put_object = async |size: usize| {
            client.put(&size.to_string().into(), build_contents(size).into()).await.unwrap()
        };
        join_all(sizes.map(put_object)).await;
        client.copy(&"3000001".into(), &"copy".into()).await.unwrap();
        for size in sizes {
            assert!(
                read_object(&client, &size.to_string()).await == build_contents(size),
                "{size}"
            );
            client.delete(&size.to_string().into()).await.unwrap();
        }
        let range = client.get_range(&"copy".into(), 5..2_900_000).await.unwrap();
        assert!(range == build_contents(3_000_001)[5..2_900_000]);
        client.delete(&"copy".into()).await.unwrap();
        // The background writeback may still hold an extent.
        let deadline = Instant::now() + Duration::from_secs(60);
        while measure_segment_bytes(directory.path()) > 0 {
            assert!(Instant::now() < deadline, "the deleted objects still take space");
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
}

#[tokio::test]
async fn restart_keeps_objects_and_deletes_what_a_crash_left() {
    let (directory, simulator, client) = start_simulator().await;
    let config = simulator.get_config().clone();
    let upload_id = client.create_multipart(&"unfinished".into()).await.unwrap();
    for (part_index, contents) in ["old", "new"].into_iter().enumerate() {
        let part = vec![1; 1 << 20].into();
        client.put_part(&"unfinished".into(), &upload_id, part_index, part).await.unwrap();
        client.put(&"kept".into(), contents.into()).await.unwrap();
    }
    client.copy(&"kept".into(), &"copy".into()).await.unwrap();
    client.put(&"deleted".into(), "data".into()).await.unwrap();
    client.delete(&"deleted".into()).await.unwrap();
    let error = StoreSim::start(config).await.err().unwrap();
    assert!(error.message.contains("another simulator"));

    // A killed process leaves the files as they are now, and may leave a part of a line.
    let crashed_directory = tempfile::tempdir().unwrap();
    let (data_dir, objects_dir) =
        (crashed_directory.path(), crashed_directory.path().join("objects"));
    std::fs::create_dir(&objects_dir).unwrap();
    for entry in std::fs::read_dir(directory.path().join("objects")).unwrap().map(Result::unwrap) {
        let suffix: &[u8] = if entry.file_name() == "index" { b"[\"kept\",null]" } else { b"" };
        let contents = [&std::fs::read(entry.path()).unwrap(), suffix].concat();
        std::fs::write(objects_dir.join(entry.file_name()), contents).unwrap();
    }
    for expected_keys in [&["copy", "kept"][..], &["kept"]] {
        let simulator = StoreSim::start_for_test(data_dir, Behavior::IDEAL).await.unwrap();
        let (client, counters) =
            (crate::build_client(simulator.get_config()), simulator.get_counters());
        for key in expected_keys {
            assert_eq!(read_object(&client, key).await, b"new");
        }
        let expected_count = expected_keys.len() as u64;
        assert_eq!(
            (counters.object_count, counters.stored_bytes),
            (expected_count, 3 * expected_count)
        );
        assert!(measure_segment_bytes(data_dir) < 100_000);
        client.delete(&"copy".into()).await.unwrap();
        simulator.stop().await;
    }

    std::fs::write(objects_dir.join("index"), "pennon store-sim index, format version 99\n")
        .unwrap();
    let error = StoreSim::start_for_test(data_dir, Behavior::IDEAL).await.err().unwrap();
    assert!(error.message.contains("format version"));
    assert!(measure_segment_bytes(data_dir) > 0);
}

#[tokio::test]
async fn objects_of_format_1_are_imported_without_overwritten_and_uncommitted_ones() {
    let directory = tempfile::tempdir().unwrap();
    let (magic, key) = (b"PNNOBJ\0\x01", b"key");
    for (id, magic, modified_at_ns, contents) in
        [(1, magic, 20u64, "new"), (2, magic, 10, "old"), (3, &[0; 8], 30, "staged")]
    {
        let stripe_directory = directory.path().join(format!("objects/{id:02x}"));
        std::fs::create_dir_all(&stripe_directory).unwrap();
        let header = [*magic, modified_at_ns.to_le_bytes(), 3u64.to_le_bytes()];
        let file = [header.as_flattened(), key, contents.as_bytes()].concat();
        std::fs::write(stripe_directory.join(format!("{id:016x}")), file).unwrap();
    }
    for _ in 0..2 {
        let simulator = StoreSim::start_for_test(directory.path(), Behavior::IDEAL).await.unwrap();
        assert_eq!(read_object(&crate::build_client(simulator.get_config()), "key").await, b"new");
        assert!(!directory.path().join("objects/01").exists());
        simulator.stop().await;
    }
}
