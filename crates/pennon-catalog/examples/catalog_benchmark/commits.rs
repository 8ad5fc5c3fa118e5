//! Commit latency and cost. Each commit upserts the four rows of its table's oldest fragment, so the
//! number of fragments stays constant while history and garbage accumulate.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use hdrhistogram::Histogram;
use parking_lot::Mutex;

use pennon_catalog::CatalogConfig;
use pennon_catalog_client::{CatalogClient, CatalogClientConfig, Timer};
use pennon_core::{
    CommitRequest, DataFile, DeletedRow, FileId, FileLocation, FragmentId, Intent, KeyList,
    NewFragment, NodeId, RowAddress, RowId, SharedObjectId, TableDefinition, TableId, TableName,
    Version, WriteIntent, layout,
};
use pennon_proto::catalog::{Command, build_system_clock};
use pennon_store::{Priority, Store};
use tokio::{
    runtime::{Builder, Handle},
    task::JoinSet,
    time::{Instant, sleep_until},
};

use crate::voters::{Voters, connect_client};

const ROWS_PER_COMMIT: u32 = 4;
const WARMUP: Duration = Duration::from_secs(3);
const WINDOW: Duration = Duration::from_secs(2);
pub const FIRST_CACHE_NODE_ID: u64 = 100;
/// The commits of this interval share an object.
const SHARED_OBJECT_INTERVAL_MS: u64 = 5;

#[derive(clap::Args, Clone)]
pub struct Options {
    /// Measures a running catalog with no table, in place of local voters. Its secret is read from
    /// PENNON_CLUSTER_SECRET.
    #[arg(long, value_delimiter = ',', conflicts_with_all = ["voter_count", "thread_count", "retention_s"])]
    addresses: Vec<String>,
    #[arg(long, default_value_t = 5)]
    voter_count: u64,
    /// The runtime threads of each voter.
    #[arg(long, default_value_t = 8)]
    thread_count: usize,
    #[arg(long, default_value_t = 20)]
    cache_node_count: u64,
    /// The threads among which the cache nodes are divided. Each has its own event loop.
    #[arg(long, default_value_t = 8)]
    cache_thread_count: usize,
    #[arg(long, default_value_t = 24_000)]
    table_count: usize,
    /// In each table.
    #[arg(long, default_value_t = 40)]
    fragment_count: u32,
    #[arg(long, default_value_t = 40_000.0)]
    commits_per_s: f64,
    /// The `latest` fetches of all cache nodes, each of which waits for a read barrier.
    #[arg(long, default_value_t = 0.0)]
    barriers_per_s: f64,
    #[arg(long, default_value_t = 30)]
    duration_s: u64,
    /// Sets the retention and the transaction lifetime, and uploads shared objects for cleanup to delete.
    #[arg(long)]
    retention_s: Option<u64>,
}

pub struct Table {
    id: TableId,
    /// The newest acknowledged version, and each idle fragment with its first row id.
    state: Mutex<(Version, VecDeque<(FragmentId, u64)>)>,
    initial_fragment_count: u32,
}

pub fn build_definition() -> Arc<TableDefinition> {
    let (lance_manifest, primary_key) = (Bytes::from_static(&[0; 200]), Some("id".into()));
    Arc::new(TableDefinition {
        lance_manifest,
        schema_hash: 0,
        primary_key,
        has_stable_row_ids: true,
        dropped_fields: Default::default(),
        former_field_names: Vec::new(),
        reused_row_id_end: 0,
    })
}

fn get_shared_object_id(timestamp_ms: u64) -> SharedObjectId {
    SharedObjectId::new(timestamp_ms - timestamp_ms % SHARED_OBJECT_INTERVAL_MS, 0)
}

/// Uploads the shared object of each interval, and prints how far cleanup is behind.
async fn upload_shared_objects(store: Store, client: CatalogClient) -> Result<()> {
    let clock = build_system_clock();
    let mut next_epoch_ms = clock();
    loop {
        sleep_until(Instant::now() + Duration::from_secs(20)).await;
        let epochs_ms = (next_epoch_ms..clock()).step_by(SHARED_OBJECT_INTERVAL_MS as usize);
        next_epoch_ms = clock();
        let keys: Vec<_> = epochs_ms
            .map(|epoch_ms| layout::get_shared_object_key(get_shared_object_id(epoch_ms)))
            .collect();
        let uploads: Vec<_> =
            keys.iter().map(|key| store.put(key, Bytes::new(), Priority::Demand)).collect();
        stream::iter(uploads).buffered(256).try_collect::<()>().await?;
        let object_count = store.list("_pennon/shared/", Priority::Demand).await?.len();
        let garbage_count = client.get_status().await?.backlog.garbage_file_count;
        println!("{object_count} shared objects, {garbage_count} files that await cleanup");
    }
}

pub fn build_files(timestamp_ms: u64) -> Vec<DataFile> {
    let location =
        FileLocation::Shared { object_id: get_shared_object_id(timestamp_ms), offset: 50_000 };
    let id = FileId::new(timestamp_ms, rand::random());
    vec![DataFile {
        id,
        location,
        size_bytes: 17_000,
        lance_metadata: Bytes::from_static(&[1; 16]),
    }]
}

/// A row's key is its row id.
fn build_write(timestamp_ms: u64, first_row_id: u64, fragment_count: u32) -> WriteIntent {
    let mut written_keys = KeyList::default();
    (first_row_id..)
        .take((fragment_count * ROWS_PER_COMMIT) as usize)
        .for_each(|key| written_keys.push_integer(key));
    let build_fragment =
        |_| NewFragment { files: build_files(timestamp_ms), row_count: ROWS_PER_COMMIT };
    WriteIntent {
        fragments: (0..fragment_count).map(build_fragment).collect(),
        written_keys,
        ..WriteIntent::default()
    }
}

pub async fn create_table(
    client: &CatalogClient,
    index: usize,
    fragment_count: u32,
) -> Result<Table> {
    let name = TableName { namespace: Vec::new(), name: format!("table-{index}") };
    let command = Command::DeclareTable { name, retention_s: None, properties: Default::default() };
    let id = client.execute(command).await?.into_table()?.id;
    let transaction_id = client.new_transaction_id();
    let write = build_write(transaction_id.get_timestamp_ms(), 0, fragment_count);
    let intent = Intent::Create { definition: build_definition(), write };
    client.commit(CommitRequest { transaction_id, table_id: id, intent }).await?;
    let fragments = (0..fragment_count).map(|id| (FragmentId(id), u64::from(id * ROWS_PER_COMMIT)));
    Ok(Table {
        id,
        state: Mutex::new((Version::FIRST, fragments.collect())),
        initial_fragment_count: fragment_count,
    })
}

async fn replace_oldest_fragment(client: &CatalogClient, table: &Table) -> Result<()> {
    let (version, (fragment_id, first_row_id)) = {
        let mut state = table.state.lock();
        (state.0, state.1.pop_front().context("every fragment of a table has a commit in flight")?)
    };
    let build_row = |offset| {
        (
            offset,
            DeletedRow {
                row_id: RowId(first_row_id + u64::from(offset)),
                address: RowAddress { fragment_id, offset },
            },
        )
    };
    let transaction_id = client.new_transaction_id();
    let write = WriteIntent {
        base_version: version,
        resolved_version: version,
        replaced_rows: (0..ROWS_PER_COMMIT).map(build_row).collect(),
        ..build_write(transaction_id.get_timestamp_ms(), first_row_id, 1)
    };
    let result = client
        .commit(CommitRequest { transaction_id, table_id: table.id, intent: Intent::Write(write) })
        .await?;
    ensure!(
        result.row_ids.get_row_id(0) == Some(RowId(first_row_id)),
        "a replaced row changed its id"
    );
    let mut state = table.state.lock();
    state.0 = state.0.max(result.version);
    state.1.push_back((
        FragmentId(table.initial_fragment_count + result.version.0 as u32 - 2),
        first_row_id,
    ));
    Ok(())
}

/// The latencies in microseconds of each `WINDOW`, and the number of operations with the warm-up's.
type LoadResult = (Vec<Histogram<u64>>, u64);

/// Starts operations at Poisson times. A latency counts from the scheduled time.
async fn generate_load<F: Future<Output = Result<()>> + Send + 'static>(
    rate_per_s: f64,
    period: std::ops::Range<Instant>,
    start_operation: impl Fn() -> F,
) -> Result<LoadResult> {
    let window_count = (period.end - period.start).div_duration_f64(WINDOW).ceil() as usize;
    let (mut latencies, mut operation_count) = (vec![Histogram::new(2)?; window_count], 0);
    let mut tasks = JoinSet::new();
    let (mut scheduled_at, timer) = (Instant::now(), Timer::create_precise());
    let mut is_running = rate_per_s > 0.0;
    while is_running || !tasks.is_empty() {
        if is_running {
            if scheduled_at > Instant::now() {
                timer.sleep_until(scheduled_at).await;
            }
            let operation = start_operation();
            tasks.spawn(
                async move { operation.await.map(|()| (scheduled_at, scheduled_at.elapsed())) },
            );
            scheduled_at +=
                Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / rate_per_s);
            is_running = scheduled_at < period.end;
        }
        while let Some(result) =
            if is_running { tasks.try_join_next() } else { tasks.join_next().await }
        {
            let (scheduled_at, latency) = result??;
            operation_count += 1;
            if period.contains(&scheduled_at) {
                let window_index = (scheduled_at - period.start).as_secs() / WINDOW.as_secs();
                latencies[window_index as usize].record(latency.as_micros() as u64)?;
            }
        }
    }
    Ok((latencies, operation_count))
}

/// Prints the latencies, and returns the number of operations.
async fn report_load(
    name: &str,
    tasks: JoinSet<Result<LoadResult>>,
    duration_s: u64,
) -> Result<u64> {
    let (mut total, mut total_count) = (Histogram::<u64>::new(2)?, 0);
    let mut windows = Vec::new();
    for result in tasks.join_all().await {
        let (latencies, operation_count) = result?;
        windows.resize(latencies.len(), Histogram::new_from(&total));
        for (window, latencies) in windows.iter_mut().zip(latencies) {
            window.add(&latencies)?;
            total.add(latencies)?;
        }
        total_count += operation_count;
    }
    let [p50, p99, p999, max] =
        [0.5, 0.99, 0.999, 1.0].map(|quantile| total.value_at_quantile(quantile) as f64 / 1e3);
    println!(
        "{} {name}/s: p50 {p50:.1} ms, p99 {p99:.1} ms, p99.9 {p999:.1} ms, max {max:.1} ms",
        total.len() / duration_s
    );
    let p99s_ms: Vec<_> = windows.iter().map(|it| it.value_at_quantile(0.99) / 1000).collect();
    println!("  p99 of each {WINDOW:?}, in ms: {p99s_ms:?}");
    Ok(total_count)
}

/// The thread runs until the process exits.
fn start_event_loop() -> Result<Handle> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let handle = runtime.handle().clone();
    let run = move || runtime.block_on(std::future::pending::<()>());
    std::thread::Builder::new().name("cache-nodes".into()).spawn(run)?;
    Ok(handle)
}

pub async fn run(options: Options) -> Result<()> {
    let mut config = CatalogConfig::default();
    if let Some(retention_s) = options.retention_s {
        (config.default_retention_s, config.transaction_lifetime_s) = (retention_s, retention_s);
    }
    let (voters, client_config) = if options.addresses.is_empty() {
        let voters = Voters::start(options.voter_count, options.thread_count, config).await?;
        let client_config = voters.get_client_config();
        (Some(voters), client_config)
    } else {
        let secret = std::env::var("PENNON_CLUSTER_SECRET").context("PENNON_CLUSTER_SECRET")?;
        (None, CatalogClientConfig::new(options.addresses.clone(), secret))
    };
    let connect_client = |node_id| connect_client(client_config.clone(), node_id);
    let administrator = connect_client(None).await?;
    let creations = stream::iter(0..options.table_count)
        .map(|index| create_table(&administrator, index, options.fragment_count));
    let tables: Arc<Vec<Table>> = Arc::new(creations.buffered(256).try_collect().await?);
    let node_ids = (FIRST_CACHE_NODE_ID..).take(options.cache_node_count as usize);
    let threads: Vec<_> =
        (0..options.cache_thread_count).map(|_| start_event_loop()).collect::<Result<_>>()?;
    let connections = (node_ids.zip(threads.iter().cycle()))
        .map(|(id, thread)| thread.spawn(connect_client(Some(NodeId(id)))));
    let clients: Vec<_> = try_join_all(connections).await?.into_iter().collect::<Result<_>>()?;
    let subscriptions = tables.iter().enumerate().flat_map(|(index, table)| {
        [index, index + 1].map(|index| clients[index % clients.len()].subscribe(table.id))
    });
    stream::iter(subscriptions).buffered(256).try_collect::<()>().await?;

    let start = Instant::now() + WARMUP;
    let period = start..start + Duration::from_secs(options.duration_s);
    let (mut commit_tasks, mut barrier_tasks) = (JoinSet::new(), JoinSet::new());
    let client_count = clients.len() as f64;
    for (index, (client, thread)) in clients.iter().zip(threads.iter().cycle()).enumerate() {
        let (reader, read_tables, node_count) = (client.clone(), tables.clone(), clients.len());
        let (tables, client) = (tables.clone(), client.clone());
        let start_commit = move || {
            let (client, tables) = (client.clone(), tables.clone());
            async move {
                replace_oldest_fragment(&client, &tables[rand::random_range(0..tables.len())]).await
            }
        };
        let start_barrier = move || {
            // One of the node's tables, if it has any.
            let rank = rand::random_range(0..(read_tables.len() / node_count).max(1));
            let table_id = read_tables[(rank * node_count + index) % read_tables.len()].id;
            let reader = reader.clone();
            async move { Ok(reader.pass_table_barrier(table_id).await?) }
        };
        let [commits_per_s, barriers_per_s] =
            [options.commits_per_s, options.barriers_per_s].map(|rate| rate / client_count);
        commit_tasks.spawn_on(generate_load(commits_per_s, period.clone(), start_commit), thread);
        let barriers = generate_load(barriers_per_s, period.clone(), start_barrier);
        barrier_tasks.spawn_on(barriers, thread);
    }
    let mut upload_tasks = JoinSet::new();
    if let Some(voters) = voters.as_ref().filter(|_| options.retention_s.is_some()) {
        upload_tasks.spawn(upload_shared_objects(voters.connect_store()?, administrator.clone()));
    }
    let status = administrator.get_status().await?;
    let leader_id = status.leader_id.context("no leader")?;
    sleep_until(period.start).await;
    let read_cpu_seconds = || voters.as_ref().map_or(Ok(0.0), |it| it.read_cpu_seconds(leader_id));
    let initial_cpu_s = read_cpu_seconds()?;
    let commit_count = report_load("commits", commit_tasks, options.duration_s).await?;
    let leader_cores = (read_cpu_seconds()? - initial_cpu_s) / period.start.elapsed().as_secs_f64();
    report_load("barriers", barrier_tasks, options.duration_s).await?;

    upload_tasks.try_join_next().transpose()?.transpose()?;
    let version_count: u64 = tables.iter().map(|table| table.state.lock().0.0 - 1).sum();
    ensure!(version_count == commit_count, "{commit_count} commits made {version_count} versions");
    println!("{} elections", administrator.get_status().await?.term - status.term);
    if let Some(voters) = voters {
        println!(
            "leader: {leader_cores:.2} cores, {:.1} us of CPU a commit, peak memory {:.2} GB",
            leader_cores * 1e6 / options.commits_per_s,
            voters.read_peak_memory_gb(leader_id)?,
        );
    }
    Ok(())
}
