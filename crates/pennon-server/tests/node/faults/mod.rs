//! The real write, fetch and compaction services under seeded faults.
//!
//! A seed fixes the faults and each client's choices, but not the order of threads. Set
//! `PENNON_FAULT_SEED` to run other seeds.

mod disk;
mod history;
mod hosts;
mod injector;
mod workload;

use std::{sync::Arc, time::Duration};

use futures::future::try_join_all;
use pennon_core::{Operation, TableId};
use pennon_server::{Services, write};
use rand::{SeedableRng, rngs::SmallRng, seq::SliceRandom};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use self::{
    hosts::{CACHE_IDS, Hosts},
    injector::{FAULTS, Injector},
    workload::{Client, KEY_COUNT},
};
use crate::cluster::build_create_request;

const CLIENT_COUNT: usize = 12;

/// Injects every kind of fault once, `overlap_count` at a time.
async fn run_seed(seed: u64, overlap_count: usize) {
    let seed = seed
        + std::env::var("PENNON_FAULT_SEED").map_or(0, |seed| 2 * seed.parse::<u64>().unwrap());
    let mut injector =
        Injector { hosts: Hosts::start().await, random: SmallRng::seed_from_u64(seed) };
    let (ready_nodes, history) = (injector.hosts.ready_nodes.clone(), Arc::default());
    let mut create_client = |table_id| Client {
        ready_nodes: ready_nodes.clone(),
        table_id,
        history: Arc::clone(&history),
        random: SmallRng::from_rng(&mut injector.random),
    };
    let mut auditor = create_client(TableId::default());
    let build_request =
        |node: Arc<Services>| async move { Ok(build_create_request(&node, Some("id".into()))) };
    let request = auditor.send_request(build_request).await.unwrap();
    let create_table = |node: Arc<Services>| {
        let request = request.clone();
        async move { write::create_table(&node.writer, request, write::Caller::default()).await }
    };
    let table_id = auditor.send_request(create_table).await.unwrap().info.id;
    auditor.table_id = table_id;

    let stop = CancellationToken::new();
    let start_client = |index| {
        let (mut client, stop) = (create_client(table_id), stop.clone());
        tokio::spawn(async move {
            while !stop.is_cancelled() {
                if index % 2 == 0 {
                    client.write_rows().await
                } else {
                    client.read_random_rows().await
                }
                sleep(Duration::from_millis(10)).await;
            }
        })
    };
    let clients: Vec<_> = (0..CLIENT_COUNT).map(start_client).collect();
    let mut faults = FAULTS;
    faults.shuffle(&mut injector.random);
    for faults in faults.chunks(overlap_count) {
        injector.inject_faults(faults).await;
    }
    let is_compacted = |node: Arc<Services>| async move {
        let table = node.tables.open_table(table_id).await?;
        Ok(table.read_history(|history| {
            let mut deltas = history.iter_deltas_after(history.get_oldest_version());
            deltas.any(|delta| delta.operation == Operation::Compaction)
        }))
    };
    while !auditor.send_request(is_compacted).await.unwrap() {
        sleep(Duration::from_millis(50)).await;
    }
    stop.cancel();
    try_join_all(clients).await.unwrap();

    // Empty caches read every row from the store.
    injector.hosts.stop_nodes(&CACHE_IDS).await;
    CACHE_IDS.into_iter().for_each(|node_id| injector.hosts.start_node(node_id));
    let pins: Vec<_> = (0..10).map(|_| Some(auditor.choose_version(u64::MAX))).collect();
    for pin in [None].into_iter().chain(pins) {
        auditor.read_rows(pin, (0..KEY_COUNT).collect()).await;
    }
    let history = history.lock();
    let counts = (history.commits.len(), history.conflicts.len(), history.reads.len());
    println!("seed {seed}: (commits, conflicts, reads) = {counts:?}");
    assert_eq!(history.find_violation(), None, "seed {seed}");
}

async fn run_seed_with_timeout(seed: u64, overlap_count: usize) {
    let run = timeout(Duration::from_secs(400), run_seed(seed, overlap_count));
    run.await.expect("the cluster did not recover from the faults");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_answer_is_right_through_single_faults() {
    run_seed_with_timeout(0, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_answer_is_right_through_overlapping_faults() {
    run_seed_with_timeout(1, 3).await;
}
