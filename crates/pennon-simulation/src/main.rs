//! A seeded, deterministic simulation of the production catalog, change feed and read barrier.
//!
//! `pennon-simulation random --seeds 10000` runs each seed in a process of its own. A failure
//! prints the command that repeats it; set `RUST_LOG=warn` or `info` to see its faults and events.

mod catalog_server;
mod checkers;
mod cluster;
mod environment;
mod history;
mod runner;
mod scenarios;
mod settings;
mod workload;

use std::process::ExitCode;

use clap::Parser;

use crate::scenarios::Scenario;
use crate::settings::PlantedBug;

#[derive(Parser)]
#[command(about)]
struct Arguments {
    scenario: Scenario,
    /// Runs this one seed, and prints its counters and the hash of its history.
    #[arg(long, conflicts_with_all = ["seeds", "first_seed"])]
    seed: Option<u64>,
    /// The number of seeds to run.
    #[arg(long, default_value_t = 100)]
    seeds: u64,
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// Starts no further seed after this many have failed.
    #[arg(long, default_value_t = 10)]
    max_failures: usize,
    #[arg(long)]
    planted_bug: Option<PlantedBug>,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let has_passed = match arguments.seed {
        Some(seed) => runner::run_seed(&arguments, seed),
        None => runner::run_seeds(&arguments),
    };
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
