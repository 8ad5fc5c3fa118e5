//! `pennon bench peers`: Pennon, Valkey and the bare server under the same fetches.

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
    /// Pennon, by key
    Get,
    /// Pennon, by row id
    Take,
}

#[derive(Debug, clap::Args)]
pub struct ComparisonArguments {
    #[arg(long, value_delimiter = ',', default_value = "saturated,open-loop")]
    modes: Vec<Mode>,
    #[arg(long, value_delimiter = ',', default_value = "bare,valkey,get,take")]
    servers: Vec<Server>,
    /// Runs of each server in each mode, alternating
    #[arg(long, default_value_t = 1)]
    repeats: usize,
    #[command(flatten)]
    workload: WorkloadArguments,
}

#[derive(Serialize)]
struct Row {
    mode: Mode,
    server: Server,
    report: Report,
}

fn configure_run(base: &WorkloadArguments, mode: Mode, server: Server) -> WorkloadArguments {
    let mut arguments =
        base.add_assignments(["write.rate=0", "event=[]", "read.columns=all"].map(String::from));
    match server {
        Server::Bare => arguments.peer = Some(PeerKind::Bare),
        Server::Valkey => arguments.peer = Some(PeerKind::Valkey),
        Server::Get | Server::Take => arguments.read_options.take = server == Server::Take,
    }
    if mode == Mode::Saturated {
        arguments.assignments.push(format!("read.connections={SATURATED_CONNECTION_COUNT}"));
        arguments.read_options.saturate.get_or_insert(SATURATED_DEPTH);
        arguments.workers.get_or_insert((get_core_count() / 4).clamp(1, 8));
        arguments.cluster.cache_nodes.get_or_insert(SATURATED_SERVER_COUNT);
        let thread_counts = ["cache.worker_threads=1", "cache.rpc_threads=1"];
        arguments.cluster.config.splice(..0, thread_counts.map(String::from));
    }
    arguments
}

pub async fn compare_servers(arguments: &ComparisonArguments) -> Result<Verdict> {
    let mut rows = Vec::new();
    for &mode in &arguments.modes {
        for &server in (0..arguments.repeats).flat_map(|_| &arguments.servers) {
            eprintln!("{server:?}, {mode:?}");
            let report = configure_run(&arguments.workload, mode, server).run_workload().await?;
            eprintln!("{report}");
            rows.push(Row { mode, server, report });
        }
    }
    println!(
        "| Mode | Server | Connections | Fetches/s | p50 ms | p99 ms | Cores | Fetches/CPU-s | Client us/fetch |"
    );
    println!("|---|---|---|---|---|---|---|---|---|");
    for Row { mode, server, report } in &rows {
        println!(
            "| {mode:?} | {server:?} | {} | {:.0} | {:.2} | {:.2} | {:.2} | {:.0} | {:.1} |",
            report.fetches.connection_count,
            report.fetches_per_s,
            report.fetches.requests.latency.p50_ms,
            report.fetch_p99_ms,
            report.resources.service_cores,
            report.fetches_per_cpu_s,
            report.resources.client_cpu_us_per_fetch
        );
    }
    let is_correct = rows.iter().all(|row| row.report.is_correct);
    println!(
        "{} runs, {}",
        rows.len(),
        if is_correct { "every answer correct" } else { "NOT all correct" }
    );
    Verdict::save_json(arguments.workload.json.as_deref(), &rows, is_correct)
}
