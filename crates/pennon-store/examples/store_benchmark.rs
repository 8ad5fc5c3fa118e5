//! Measures commit uploads, and the simulator's own capacity, with the simulator in this process.
//!
//! `cargo run --release -p pennon-store --example store_benchmark -- [uploads|capacity]`

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use pennon_store::{Priority, SharedUploader, Store, StoreConfig};
use pennon_store_sim::{Behavior, StoreSim};
use tokio::time::{Instant, sleep_until};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const DURATION: Duration = Duration::from_secs(5);
/// The mean file of a commit in the sample workloads.
const FILE_BYTES: usize = 19_000;

#[tokio::main(worker_threads = 8)]
async fn main() {
    match std::env::args().nth(1).as_deref() {
        Some("capacity") => measure_capacity().await,
        _ => {
            for (node_count, commits_per_s) in [(3, 20.0), (3, 400.0), (3, 4000.0), (6, 4000.0)] {
                for mode in ["one PUT each", "shared", "shared, duplicated"] {
                    measure_uploads(node_count, commits_per_s, mode).await;
                }
            }
        }
    }
}

fn build_store(simulator: &StoreSim, duplicate_shared_files: bool) -> Arc<Store> {
    let config = StoreConfig {
        endpoint: simulator.get_endpoint(),
        access_key_id: simulator.get_config().access_key_id.clone(),
        secret_access_key: simulator.get_config().secret_access_key.clone(),
        duplicate_shared_files,
        ..Default::default()
    };
    Arc::new(Store::new(config).unwrap())
}

/// Uploads files at Poisson times, spread evenly over the nodes.
async fn measure_uploads(node_count: usize, commits_per_s: f64, mode: &'static str) {
    let directory = tempfile::tempdir().unwrap();
    let behavior = Behavior { error_rate: 0.005, ..Default::default() };
    let simulator = StoreSim::start_for_test(directory.path(), behavior).await.unwrap();
    let stores = (0..node_count).map(|_| build_store(&simulator, mode == "shared, duplicated"));
    let nodes: Vec<_> =
        stores.map(|store| Arc::new((SharedUploader::new(store.clone()), store))).collect();
    let (data, mut scheduled_at, mut tasks) =
        (Bytes::from(vec![1; FILE_BYTES]), Instant::now(), Vec::new());
    for index in 0..(commits_per_s * DURATION.as_secs_f64()).max(200.0) as usize {
        scheduled_at +=
            Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / commits_per_s);
        sleep_until(scheduled_at).await;
        let (node, data) = (nodes[rand::random_range(0..node_count)].clone(), data.clone());
        tasks.push(tokio::spawn(async move {
            let started_at = Instant::now();
            match mode {
                "one PUT each" => {
                    node.1.put(&index.to_string(), data, Priority::Demand).await.unwrap()
                }
                _ => drop(node.0.upload(Default::default(), data).await.unwrap()),
            }
            started_at.elapsed().as_secs_f64() * 1e3
        }));
    }
    let mut latencies_ms: Vec<f64> =
        join_all(tasks).await.into_iter().map(Result::unwrap).collect();
    latencies_ms.sort_by(f64::total_cmp);
    let (count, counters) = (latencies_ms.len(), simulator.get_counters());
    println!(
        "{node_count} nodes, {commits_per_s}/s, {mode}: mean {:.1} ms, p99 {:.1} ms, p99.9 {:.1} ms, {:.3} PUTs a commit, {:.2}x bytes stored",
        latencies_ms.iter().sum::<f64>() / count as f64,
        latencies_ms[count * 99 / 100],
        latencies_ms[count * 999 / 1000],
        counters.write_count as f64 / count as f64,
        counters.stored_bytes as f64 / (count * FILE_BYTES) as f64,
    );
    simulator.stop().await;
}

/// Runs closed loops with the default latency and no rate limit.
async fn measure_capacity() {
    let directory = tempfile::tempdir().unwrap();
    let behavior = Behavior { rate_limit: Behavior::IDEAL.rate_limit, ..Default::default() };
    let simulator = StoreSim::start_for_test(directory.path(), behavior).await.unwrap();
    let stores: Vec<_> = (0..8).map(|_| build_store(&simulator, false)).collect();
    for (operation, size_bytes, concurrency, key_count) in
        [("PUT", FILE_BYTES, 2000, 100), ("GET", FILE_BYTES, 3000, 1), ("PUT", 16 << 20, 40, 1)]
    {
        let (data, deadline) = (Bytes::from(vec![1; size_bytes]), Instant::now() + DURATION);
        let tasks = (0..concurrency).map(|index| {
            let (store, data) = (stores[index % stores.len()].clone(), data.clone());
            tokio::spawn(async move {
                let mut request_count = 0u32;
                while Instant::now() < deadline {
                    match operation {
                        "PUT" => store
                            .put(
                                &format!("{index}/{}", request_count % key_count),
                                data.clone(),
                                Priority::Demand,
                            )
                            .await
                            .unwrap(),
                        _ => drop(
                            store
                                .get(&format!("{}/0", index % 2000), Priority::Demand)
                                .await
                                .unwrap(),
                        ),
                    }
                    request_count += u32::from(Instant::now() < deadline);
                }
                request_count
            })
        });
        let request_count: u32 = join_all(tasks).await.into_iter().map(Result::unwrap).sum();
        let rate = f64::from(request_count) / DURATION.as_secs_f64();
        println!(
            "{operation} of {size_bytes} bytes: {rate:.0}/s, {:.0} MB/s",
            rate * size_bytes as f64 / 1e6
        );
    }
}
