//! `pennon demo`: the main job on a local cluster, with a leader failure.

mod rows;

use std::{
    io::IsTerminal,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use indicatif::{ProgressBar, ProgressStyle};
use pennon_client::{CreateTableOptions, RowId, RowSelector, Table, VersionSelector};
use pennon_dev::{ClusterOptions, LocalCluster};
use pennon_store::{Priority, Store};
use tokio::time::{Instant, interval, sleep};
use tokio_util::sync::CancellationToken;

use self::rows::{ROW_BYTES, build_row_range, build_rows};
use crate::signals::watch_shutdown_signals;

const BATCH_ROW_COUNT: u64 = 1_000;
const BATCH_COUNT: u64 = 20;
const FETCH_ROW_COUNT: usize = 10;
const COMMIT_ROW_COUNT: u64 = 4;
const READER_COUNT: usize = 8;
const WRITER_COUNT: usize = 8;
/// Each reader's pause between fetches.
const FETCH_INTERVAL: Duration = Duration::from_millis(5);
const PHASE_DURATION_S: u64 = 4;
const STORE_SAMPLE_COUNT: u64 = 20;

/// Sorted by [`print_latencies`].
type Latencies = Vec<Duration>;

pub async fn run_demo() -> Result<()> {
    let shutdown = watch_shutdown_signals()?;
    shutdown.run_until_cancelled(run_steps()).await.context("the demo was interrupted")?
}

async fn run_steps() -> Result<()> {
    let directory = tempfile::Builder::new().prefix("pennon-demo-").tempdir()?;
    let progress =
        start_step("Starting 3 catalog nodes, 3 cache nodes and a simulated object store", 1);
    let cluster = LocalCluster::start(ClusterOptions::new(directory.path())?).await?;
    progress.finish_and_clear();
    let (table, row_ids) = load_table(&cluster).await?;
    let (store_reads, store_writes) = measure_store(&cluster).await?;

    let traffic = Traffic { table, row_ids, next_id: (BATCH_COUNT * BATCH_ROW_COUNT).into() };
    let (fetches, commits) = traffic.run_phase("Fetching beside commits", async { Ok(()) }).await?;
    let leader_id = cluster.find_leader().await?;
    let kill_leader = async {
        sleep(Duration::from_secs(1)).await;
        cluster.kill_node(leader_id).await
    };
    let description =
        format!("Killing the catalog leader, node {leader_id}, under the same traffic");
    let (failover_fetches, failover_commits) = traffic.run_phase(&description, kill_leader).await?;
    let new_leader_id = cluster.find_leader().await?;
    let description = traffic.table.describe(None).await?;
    let expected_row_count = traffic.next_id.load(Relaxed);
    ensure!(
        description.row_count == expected_row_count,
        "the table has {} rows, but {expected_row_count} were committed",
        description.row_count
    );

    println!("\n{:42}{:>8}{:>11}{:>11}{:>11}", "", "count", "p50", "p99", "max");
    print_latencies("Read 10 rows from the store, in parallel", store_reads);
    print_latencies("Fetch 10 rows through Pennon", fetches);
    print_latencies("  while the leader is killed", failover_fetches);
    print_latencies("Write one object to the store", store_writes);
    print_latencies("Commit 4 rows through Pennon", commits);
    print_latencies("  while the leader is killed", failover_commits);
    println!(
        "\nNode {new_leader_id} is the new leader. No request failed, and every fetched row was correct."
    );
    println!("Version {} has all {expected_row_count} committed rows.", description.version);
    cluster.stop().await
}

/// Prints `description`, and shows a progress bar if the output is a terminal.
fn start_step(description: &str, step_count: u64) -> ProgressBar {
    println!("{description}");
    if !std::io::stderr().is_terminal() {
        return ProgressBar::hidden();
    }
    let style = ProgressStyle::with_template("{spinner} {bar:40} {elapsed}")
        .expect("the template is valid");
    let progress = ProgressBar::new(step_count).with_style(style);
    progress.enable_steady_tick(Duration::from_millis(100));
    progress
}

/// Returns the table and the row id of each loaded id.
async fn load_table(cluster: &LocalCluster) -> Result<(Table, Vec<RowId>)> {
    let row_count = BATCH_COUNT * BATCH_ROW_COUNT;
    let progress = start_step(
        &format!("Loading {row_count} rows, each with 768 floats and a text"),
        BATCH_COUNT,
    );
    let options = CreateTableOptions { primary_key: Some("id".into()), retention_s: None };
    let schema = build_rows(&[])?.schema();
    let table = cluster.connect().await?.create_table("memories", &schema, &[], options).await?;
    let mut row_ids = Vec::new();
    for first_id in (0..row_count).step_by(BATCH_ROW_COUNT as usize) {
        let batch = build_row_range(first_id..first_id + BATCH_ROW_COUNT)?;
        row_ids.extend(table.append(&schema, &[batch]).await?.row_ids.iter());
        progress.inc(1);
    }
    progress.finish_and_clear();
    Ok((table, row_ids))
}

/// Times the least that a reader and a writer without Pennon must do.
async fn measure_store(cluster: &LocalCluster) -> Result<(Latencies, Latencies)> {
    let progress =
        start_step("Timing the store itself, at 40 to 90 ms a request", STORE_SAMPLE_COUNT);
    let store = Store::new(serde_json::from_value(serde_json::to_value(cluster.get_store())?)?)?;
    let (mut reads, mut writes) = (Vec::new(), Vec::new());
    for index in 0..STORE_SAMPLE_COUNT {
        let (key, started_at) = (format!("demo/{index}"), Instant::now());
        store
            .put(&key, vec![0; FETCH_ROW_COUNT * ROW_BYTES as usize].into(), Priority::Demand)
            .await?;
        writes.push(started_at.elapsed());
        let read_row =
            |row| store.get_range(&key, row * ROW_BYTES..(row + 1) * ROW_BYTES, Priority::Demand);
        let started_at = Instant::now();
        try_join_all((0..FETCH_ROW_COUNT as u64).map(read_row)).await?;
        reads.push(started_at.elapsed());
        progress.inc(1);
    }
    progress.finish_and_clear();
    Ok((reads, writes))
}

struct Traffic {
    table: Table,
    row_ids: Vec<RowId>,
    next_id: AtomicU64,
}

impl Traffic {
    /// Returns the latencies of the fetches and of the commits.
    async fn run_phase(
        &self,
        description: &str,
        fault: impl Future<Output = Result<()>>,
    ) -> Result<(Latencies, Latencies)> {
        let (progress, stop) =
            (start_step(description, PHASE_DURATION_S), CancellationToken::new());
        let count_seconds = async {
            for _ in 0..PHASE_DURATION_S {
                sleep(Duration::from_secs(1)).await;
                progress.inc(1);
            }
            stop.cancel();
            Ok(())
        };
        let version = VersionSelector::Pinned(self.table.open_snapshot(None).await?.get_version());
        let readers = try_join_all((0..READER_COUNT).map(|_| self.run_reader(version, &stop)));
        let writers = try_join_all((0..WRITER_COUNT).map(|_| self.run_writer(&stop)));
        let (fetches, commits, (), ()) = tokio::try_join!(readers, writers, fault, count_seconds)?;
        progress.finish_and_clear();
        Ok((fetches.concat(), commits.concat()))
    }

    async fn run_reader(
        &self,
        version: VersionSelector,
        stop: &CancellationToken,
    ) -> Result<Latencies> {
        let (mut latencies, mut ticks) = (Vec::new(), interval(FETCH_INTERVAL));
        while stop.run_until_cancelled(ticks.tick()).await.is_some() {
            let ids =
                [(); FETCH_ROW_COUNT].map(|()| rand::random_range(0..self.row_ids.len() as u64));
            let row_ids = RowSelector::RowIds(ids.map(|id| self.row_ids[id as usize]).into());
            let started_at = Instant::now();
            let rows = self.table.fetch(version, row_ids, None).await?.to_record_batch()?;
            latencies.push(started_at.elapsed());
            ensure!(
                rows.columns() == build_rows(&ids)?.columns(),
                "the fetch of ids {ids:?} returned other rows"
            );
        }
        Ok(latencies)
    }

    async fn run_writer(&self, stop: &CancellationToken) -> Result<Latencies> {
        let mut latencies = Vec::new();
        while !stop.is_cancelled() {
            let first_id = self.next_id.fetch_add(COMMIT_ROW_COUNT, Relaxed);
            let batch = build_row_range(first_id..first_id + COMMIT_ROW_COUNT)?;
            let started_at = Instant::now();
            self.table.append(&batch.schema(), &[batch]).await?;
            latencies.push(started_at.elapsed());
        }
        Ok(latencies)
    }
}

fn print_latencies(label: &str, mut latencies: Latencies) {
    latencies.sort_unstable();
    let format_percentile = |percent: usize| {
        let latency = latencies.get((latencies.len() * percent).div_ceil(100).saturating_sub(1));
        format!("{:8.2} ms", latency.map_or(f64::NAN, |latency| latency.as_secs_f64() * 1e3))
    };
    println!("{label:42}{:>8}{}", latencies.len(), [50, 99, 100].map(format_percentile).concat());
}
