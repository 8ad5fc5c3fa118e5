//! What the simulator adds to S3, and its files.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use futures::future::join_all;
use object_store::ObjectStoreExt;
use object_store::multipart::MultipartStore;
use pennon_store_sim::{Behavior, ControlClient, StoreSim};

use crate::start_simulator;

fn list_object_files(data_dir: &Path) -> Vec<PathBuf> {
    let list_directory =
        |path: PathBuf| std::fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path());
    list_directory(data_dir.join("objects")).flat_map(list_directory).collect()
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
async fn restart_keeps_objects_and_deletes_what_a_crash_left() {
    let (directory, simulator, client) = start_simulator().await;
    let config = simulator.get_config().clone();
    client.put(&"kept".into(), "old".into()).await.unwrap();
    let old_file = list_object_files(directory.path()).remove(0);
    let old_contents = std::fs::read(&old_file).unwrap();
    client.put(&"kept".into(), "new".into()).await.unwrap();
    client.put(&"deleted".into(), "data".into()).await.unwrap();
    client.delete(&"deleted".into()).await.unwrap();
    assert_eq!(list_object_files(directory.path()).len(), 1);
    let upload_id = client.create_multipart(&"unfinished".into()).await.unwrap();
    client.put_part(&"unfinished".into(), &upload_id, 0, "part".into()).await.unwrap();
    let files: Vec<_> = list_object_files(directory.path())
        .into_iter()
        .map(|path| (std::fs::read(&path).unwrap(), path))
        .collect();
    assert!(
        StoreSim::start(config.clone())
            .await
            .is_err_and(|error| error.message.contains("another simulator"))
    );
    simulator.stop().await;

    // A killed process leaves its staged files, and may leave an overwritten one.
    for (contents, path) in files.into_iter().chain([(old_contents, old_file)]) {
        std::fs::write(path, contents).unwrap();
    }
    let simulator = StoreSim::start_for_test(directory.path(), Behavior::IDEAL).await.unwrap();
    let client = crate::build_client(simulator.get_config());
    assert_eq!(client.get(&"kept".into()).await.unwrap().bytes().await.unwrap(), "new");
    assert_eq!(
        (simulator.get_counters().object_count, simulator.get_counters().stored_bytes),
        (1, 3)
    );
    let [file] = &list_object_files(directory.path())[..] else { panic!("expected one file") };
    simulator.stop().await;

    let mut contents = std::fs::read(file).unwrap();
    contents[7] = 99;
    std::fs::write(file, contents).unwrap();
    assert!(
        StoreSim::start(config).await.is_err_and(|error| error.message.contains("format version"))
    );
}
