//! Load generator, fault driver and history checker. `docs/benchmarks.md` is its manual.
//!
//! A run has one coordinator ([`run`]), which also does all commits, and any number of
//! single-threaded [`worker`] processes, which do the fetches. [`generator`] defines the data and
//! the traffic, and [`check`] the correctness rules.

mod capacity;
mod check;
mod clock;
mod comparison;
mod deployment;
mod generator;
pub mod history;
mod latency;
mod overload;
mod peers;
mod prefetch;
mod protocol;
mod report;
mod run;
mod service;
mod statistics;
mod table_load;
mod worker;
mod workload;

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, bail};
use tokio::{
    runtime::{Builder, LocalOptions},
    signal::unix::{SignalKind, signal},
    task::LocalSet,
};

/// The subcommands of `pennon bench`.
#[derive(Debug, clap::Subcommand)]
pub enum BenchCommand {
    /// Runs a workload, checks every answer, and exits with 0 only if it passes
    Run(RunArguments),
    /// Finds the highest rate at which a workload passes
    Capacity(capacity::CapacityArguments),
    /// Records what clients send and get while nodes fail, and checks each promise
    History(history::HistoryArguments),
    /// Compares fetches with a bare gather-and-send server, Valkey, Kvrocks or memcached
    Peers(comparison::ComparisonArguments),
    /// Offers twice the capacity, and measures the answered rate and the recovery
    Overload(overload::OverloadArguments),
    /// Fetches an existing table at a fixed rate, and reports at each line of the standard input
    TableLoad(table_load::TableLoadArguments),
    /// Sends fetches for a `bench run --listen` on another machine
    Worker(worker::WorkerArguments),
    /// Serves rows from arrays, for a `bench run --peer bare --peer-address` on another machine
    BareServer {
        #[arg(long)]
        address: SocketAddr,
        /// Allows an address off loopback. The server has no TLS and no authentication
        #[arg(long)]
        allow_plaintext: bool,
    },
}

#[derive(Debug, clap::Args)]
pub struct RunArguments {
    /// Writes the report as an HTML page with charts over time
    #[arg(long, value_name = "OUT")]
    html: Option<PathBuf>,
    /// Lets only the correctness rules decide the exit code
    #[arg(long)]
    correctness_only: bool,
    #[command(flatten)]
    workload: run::WorkloadArguments,
}

/// The result of a subcommand that ran to its end.
enum Verdict {
    Passed,
    Failed,
}

impl Verdict {
    fn save_json(
        path: Option<&Path>,
        report: &impl serde::Serialize,
        has_passed: bool,
    ) -> Result<Self> {
        if let Some(path) = path {
            write_output(path, &serde_json::to_string_pretty(report)?)?;
        }
        Ok(if has_passed { Self::Passed } else { Self::Failed })
    }
}

fn write_output(path: &Path, contents: &str) -> Result<()> {
    std::fs::write(path, contents).with_context(|| format!("cannot write {}", path.display()))
}

/// Runs a subcommand on runtimes of its own. Call it outside any Tokio runtime.
pub fn run_command(command: BenchCommand) -> Result<ExitCode> {
    let is_single_threaded =
        matches!(command, BenchCommand::Worker(_) | BenchCommand::BareServer { .. });
    // After a signal, dropping the subcommand stops its processes and deletes its data.
    let execute_until_signal = async {
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        tokio::select! {
            verdict = tokio::task::spawn_local(execute_command(command)) => verdict?,
            _ = interrupt.recv() => bail!("interrupted"),
            _ = terminate.recv() => bail!("terminated"),
        }
    };
    let verdict = if is_single_threaded {
        let mut builder = Builder::new_current_thread();
        builder.on_thread_park(pennon_transport::wait_for_next_poll);
        builder.enable_all().build_local(LocalOptions::default())?.block_on(execute_until_signal)
    } else {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads((deployment::get_core_count() / 8).max(2));
        let runtime = builder.enable_all().build()?;
        LocalSet::new().block_on(&runtime, execute_until_signal)
    };
    Ok(match verdict? {
        Verdict::Passed => ExitCode::SUCCESS,
        Verdict::Failed => ExitCode::FAILURE,
    })
}

async fn execute_command(command: BenchCommand) -> Result<Verdict> {
    match command {
        BenchCommand::Run(RunArguments { workload, .. })
        | BenchCommand::Capacity(capacity::CapacityArguments { workload, .. })
        | BenchCommand::Peers(comparison::ComparisonArguments { workload, .. })
        | BenchCommand::Overload(overload::OverloadArguments { workload, .. })
            if workload.dry_run =>
        {
            workload.check_workload().map(|()| Verdict::Passed)
        }
        BenchCommand::Run(arguments) => {
            let report = arguments.workload.run_workload().await?;
            println!("{report}");
            if let Some(path) = &arguments.html {
                write_output(path, &report.render_html())?;
            }
            let has_passed =
                if arguments.correctness_only { report.is_correct } else { report.passed };
            Verdict::save_json(arguments.workload.json.as_deref(), &report, has_passed)
        }
        BenchCommand::Capacity(arguments) => capacity::find_capacity(&arguments).await,
        BenchCommand::History(arguments) => history::check_history(&arguments).await,
        BenchCommand::Peers(arguments) => comparison::compare_servers(&arguments).await,
        BenchCommand::Overload(arguments) => overload::measure_overload(&arguments).await,
        BenchCommand::TableLoad(arguments) => table_load::run_table_load(arguments).await,
        BenchCommand::Worker(arguments) => {
            worker::run_worker(arguments).await.map(|()| Verdict::Passed)
        }
        BenchCommand::BareServer { address, allow_plaintext } => {
            anyhow::ensure!(
                address.ip().is_loopback() || allow_plaintext,
                "{address} is not a loopback address: pass --allow-plaintext on a private network"
            );
            peers::serve_rows(address).await.map(|()| Verdict::Passed)
        }
    }
}
