//! `pennon bench table-load`: open-loop fetches of an existing table, which another program changes
//! meanwhile. Each line of the standard input ends a phase, whose results are printed as JSON.
//!
//! The table's first column must be an `int64` primary key: the row's number times `--key-multiplier`.

use std::{cell::Cell, collections::BTreeMap, rc::Rc, sync::Arc};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use pennon_client::{Client, ClientOptions, FetchedRows};
use pennon_core::{RowId, Version};
use pennon_proto::service::{RowSelector, VersionSelector};
use tokio::{runtime::Builder, sync::Semaphore, task::LocalSet};

use crate::{
    Verdict,
    clock::{PreciseTimer, RunClock, get_monotonic_s},
    latency::Latencies,
    service::select_keys,
};

const FETCH_ROW_COUNT: usize = 10;
/// A pinned fetch reads the version that was the latest up to this long ago.
const PIN_LIFETIME_S: f64 = 1.0;
/// The arrivals of this interval are sent together. Their latency counts from their arrival.
const SEND_INTERVAL_S: f64 = 250e-6;
/// For each thread. A backlog of replies would take fresh memory faster than the kernel provides it.
const MAX_IN_FLIGHT_COUNT: usize = 512;

#[derive(Clone, Debug, clap::Args)]
pub struct TableLoadArguments {
    #[arg(long)]
    url: String,
    #[arg(long, env = "PENNON_API_KEY", hide_env_values = true)]
    api_key: String,
    #[arg(long)]
    table: String,
    /// Fetches read rows from 0 to below this, uniformly
    #[arg(long)]
    row_count: u64,
    /// Divides the rows into equal blocks, and gives the position of each among the row numbers
    #[arg(long, value_delimiter = ',', default_value = "0")]
    block_indexes: Vec<u64>,
    /// The key of a row is its number times this, wrapping. A large odd value scatters the keys
    #[arg(long, default_value_t = 1)]
    key_multiplier: u64,
    /// Fetches a second: half by key, and half at a pinned version
    #[arg(long, default_value_t = 50_000.0)]
    rate: f64,
    #[arg(long, default_value_t = 2)]
    threads: usize,
}

#[derive(Default)]
struct Phase {
    /// By the second of the arrival.
    latencies: BTreeMap<u64, Latencies>,
    miss_count: u64,
    wrong_count: u64,
    last_error: Option<String>,
}

pub async fn run_table_load(arguments: TableLoadArguments) -> Result<Verdict> {
    let TableLoadArguments { rate, row_count, threads, .. } = arguments;
    ensure!(
        rate > 0.0 && row_count > 0 && threads > 0,
        "rate, row_count and threads must be positive"
    );
    ensure!(
        row_count.is_multiple_of(arguments.block_indexes.len() as u64),
        "row_count {row_count} is no multiple of the number of block_indexes"
    );
    let (phase, clock) = (Arc::new(Mutex::default()), RunClock { origin_s: get_monotonic_s() });
    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    for _ in 0..threads {
        let (arguments, phase, sender) = (arguments.clone(), phase.clone(), sender.clone());
        let runtime = Builder::new_current_thread().enable_all().build()?;
        std::thread::spawn(move || {
            let result = LocalSet::new().block_on(&runtime, send_fetches(arguments, clock, phase));
            sender.send(result.map(|()| false)).ok();
        });
    }
    std::thread::spawn(move || {
        let phase_ends = std::io::stdin().lines().map(|line| Ok(line.map(|_| true)?));
        phase_ends.chain([Ok(false)]).try_for_each(|event| sender.send(event)).ok();
    });
    let mut is_correct = true;
    while receiver.recv().await.context("all threads have stopped")?? {
        let Phase { latencies, miss_count, wrong_count, last_error } =
            std::mem::take(&mut *phase.lock());
        let p99s_ms = latencies.values().map(|latencies| latencies.get_quantile_ms(0.99));
        let report = serde_json::json!({
            "latency": Latencies::merge_all(latencies.values()).summarize_latencies(),
            "worst_second_p99_ms": p99s_ms.fold(0.0, f64::max),
            "miss_count": miss_count, "wrong_count": wrong_count, "last_error": last_error,
        });
        println!("{report}");
        is_correct &= wrong_count == 0;
    }
    Ok(if is_correct { Verdict::Passed } else { Verdict::Failed })
}

/// Runs until it fails.
async fn send_fetches(
    arguments: TableLoadArguments,
    clock: RunClock,
    phase: Arc<Mutex<Phase>>,
) -> Result<()> {
    let client = Client::connect(&[&arguments.url], ClientOptions::new(arguments.api_key)).await?;
    let table = Rc::new(client.open_table(&arguments.table).await?);
    let mut pinned_version = table.open_snapshot(None).await?.get_version();
    let latest_version: Rc<Cell<Version>> = Rc::new(pinned_version.into());
    let (timer, interval_s) = (PreciseTimer::new()?, arguments.threads as f64 / arguments.rate);
    let (mut arrival_s, mut pinned_at_s) = (clock.get_time_s(), 0.0);
    let block_row_count = arguments.row_count / arguments.block_indexes.len() as u64;
    let permits = Arc::new(Semaphore::new(MAX_IN_FLIGHT_COUNT));
    loop {
        if arrival_s > clock.get_time_s() {
            timer.sleep_until(clock, arrival_s + SEND_INTERVAL_S).await?;
        }
        let permit = permits.clone().acquire_owned().await?;
        if arrival_s > pinned_at_s + PIN_LIFETIME_S {
            (pinned_version, pinned_at_s) = (latest_version.get(), arrival_s);
        }
        let ids: [u64; FETCH_ROW_COUNT] =
            std::array::from_fn(|_| rand::random_range(0..arguments.row_count));
        let keys = ids.map(|id| {
            let first_number =
                arguments.block_indexes[(id / block_row_count) as usize] * block_row_count;
            (first_number + id % block_row_count).wrapping_mul(arguments.key_multiplier)
        });
        let version = match rand::random() {
            true => VersionSelector::Pinned(pinned_version),
            false => VersionSelector::Latest,
        };
        let (table, phase, latest_version) = (table.clone(), phase.clone(), latest_version.clone());
        tokio::task::spawn_local(async move {
            let result = table.fetch(version, select_rows(&ids, &keys), None).await;
            drop(permit);
            let (mut latency_s, mut phase) = (clock.get_time_s() - arrival_s, phase.lock());
            match result {
                Ok(rows) => {
                    latest_version.set(latest_version.get().max(rows.get_version()));
                    phase.miss_count += u64::from(rows.is_miss());
                    phase.wrong_count += u64::from(!has_ids(&rows, &keys));
                }
                Err(error) => (latency_s, phase.last_error) = (f64::INFINITY, Some(error.message)),
            }
            phase.latencies.entry(arrival_s as u64).or_default().record_latency(latency_s);
        });
        arrival_s -= interval_s * (1.0 - rand::random::<f64>()).ln();
    }
}

fn select_rows(ids: &[u64], keys: &[u64]) -> RowSelector {
    if rand::random() {
        return RowSelector::RowIds(ids.iter().copied().map(RowId).collect());
    }
    select_keys(keys)
}

fn has_ids(rows: &FetchedRows, expected_ids: &[u64]) -> bool {
    let read_id = |row: &[u8]| {
        Some(u64::from_le_bytes(*rows.get_table_codec().get_column(row, 0)?.as_array()?))
    };
    let ids = rows.reply.iter_rows().map(|row| read_id(row?.1));
    ids.eq(expected_ids.iter().copied().map(Some))
}
