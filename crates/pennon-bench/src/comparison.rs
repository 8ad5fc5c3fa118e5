//! `pennon bench peers`: Pennon and its peers under the same fetches.

use anyhow::Result;
use serde::Serialize;

use crate::{
    Verdict, deployment::get_core_count, peers::PeerKind, report::Report, run::WorkloadArguments,
};

/// The saturated runs have this many connections, and single-threaded servers.
const SATURATED_CONNECTION_COUNT: u64 = 96;
const SATURATED_SERVER_COUNT: usize = 3;
/// With fewer fetches in flight, a server would idle while they wait for a read barrier.
const SATURATED_DEPTH: u64 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
enum Mode {
    /// A closed loop on 96 connections to 3 single-threaded servers
    Saturated,
    /// The workload's rate and connections
    OpenLoop,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
enum Server {
    Bare,
    Valkey,
    Kvrocks,
    Memcached,
    /// Pennon, by key
    Get,
    /// Pennon, by row id
    Take,
}

impl Server {
    fn get_peer_kind(self) -> Option<PeerKind> {
        match self {
            Self::Bare => Some(PeerKind::Bare),
            Self::Valkey => Some(PeerKind::Valkey),
            Self::Kvrocks => Some(PeerKind::Kvrocks),
            Self::Memcached => Some(PeerKind::Memcached),
            Self::Get | Self::Take => None,
        }
    }
}

#[derive(Debug, clap::Args)]
pub struct ComparisonArguments {
    #[arg(long, value_delimiter = ',', default_value = "saturated,open-loop")]
    modes: Vec<Mode>,
    #[arg(long, value_delimiter = ',', default_value = "bare,valkey,get")]
    servers: Vec<Server>,
    /// Runs of each server in each mode, alternating
    #[arg(long, default_value_t = 1)]
    repeats: usize,
    #[command(flatten)]
    pub workload: WorkloadArguments,
}

#[derive(Serialize)]
struct Row {
    mode: Mode,
    server: Server,
    report: Report,
}

/// The arguments that all servers share in one mode.
fn configure_mode(comparison: &ComparisonArguments, mode: Mode) -> Result<WorkloadArguments> {
    let assignments = ["write.rate=0", "event=[]", "read.columns=all"].map(String::from);
    let mut arguments = comparison.workload.add_assignments(assignments);
    if mode == Mode::Saturated {
        arguments.assignments.push(format!("read.connections={SATURATED_CONNECTION_COUNT}"));
        arguments.read_options.saturate.get_or_insert(SATURATED_DEPTH);
        arguments.workers.get_or_insert((get_core_count() / 4).clamp(1, 8));
        arguments.cluster.cache_nodes.get_or_insert(SATURATED_SERVER_COUNT);
        let thread_counts = ["cache.worker_threads=1", "cache.rpc_threads=1"];
        arguments.cluster.config.splice(..0, thread_counts.map(String::from));
    }
    // With equally many servers, equally many fetches share a write.
    let workload = arguments.read_source()?.parse_workload()?;
    let peers = comparison.servers.iter().filter_map(|server| server.get_peer_kind());
    arguments.cluster.cache_nodes = Some(arguments.count_servers(&workload, peers));
    Ok(arguments)
}

/// Compares the median fetches a CPU-second of `get` with that of each peer.
fn print_ratios(rows: &[Row], mode: Mode, servers: &[Server]) {
    let find_median = |server| {
        let rows = rows.iter().filter(|row| (row.mode, row.server) == (mode, server));
        let mut values = Vec::from_iter(rows.map(|row| row.report.fetches_per_cpu_s));
        values.sort_by(f64::total_cmp);
        values.get(values.len() / 2).copied()
    };
    for &peer in servers.iter().filter(|server| server.get_peer_kind().is_some()) {
        if let Some((own_median, peer_median)) = find_median(Server::Get).zip(find_median(peer)) {
            let ratio = own_median / peer_median;
            println!("{mode:?}: get answers {ratio:.2} times the fetches a CPU-second of {peer:?}");
        }
    }
}

pub async fn compare_servers(arguments: &ComparisonArguments) -> Result<Verdict> {
    let mut rows = Vec::new();
    for &mode in &arguments.modes {
        let mut run_arguments = configure_mode(arguments, mode)?;
        for &server in (0..arguments.repeats).flat_map(|_| &arguments.servers) {
            eprintln!("{server:?}, {mode:?}");
            run_arguments.peer = server.get_peer_kind();
            run_arguments.read_options.take = server == Server::Take;
            let report = run_arguments.run_workload().await?;
            eprintln!("{report}");
            rows.push(Row { mode, server, report });
        }
    }
    println!(
        "| Mode | Server | Processes | Connections | Fetches/s | p50 ms | p99 ms | Cores | Fetches/CPU-s | Client us/fetch | RAM MB |"
    );
    println!("|---|---|---|---|---|---|---|---|---|---|---|");
    for Row { mode, server, report } in &rows {
        println!(
            "| {mode:?} | {server:?} | {} | {} | {:.0} | {:.2} | {:.2} | {:.2} | {:.0} | {:.1} | {} |",
            report.topology.cache_node_count,
            report.fetches.connection_count,
            report.fetches_per_s,
            report.fetches.requests.latency.p50_ms,
            report.fetch_p99_ms,
            report.resources.service_cores,
            report.fetches_per_cpu_s,
            report.resources.client_cpu_us_per_fetch,
            report.resources.peak_ram_bytes.unwrap_or(0) / 1_000_000
        );
    }
    arguments.modes.iter().for_each(|&mode| print_ratios(&rows, mode, &arguments.servers));
    let is_correct = rows.iter().all(|row| row.report.is_correct);
    println!(
        "{} runs, {}",
        rows.len(),
        if is_correct { "every answer correct" } else { "NOT all correct" }
    );
    Verdict::save_json(arguments.workload.json.as_deref(), &rows, is_correct)
}
