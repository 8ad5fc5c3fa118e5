//! Benchmarks of the catalog alone. Each voter is a process with a synced log, and the archive goes
//! to the store simulator. No commit has rows.

mod commits;
mod memory;
mod tables;
mod voters;

use anyhow::Result;
use clap::Parser;
use tokio_util::sync::CancellationToken;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
enum Benchmark {
    /// Open-loop commits, with the feed and read barriers of the given number of cache nodes.
    Commits(commits::Options),
    /// The memory and restart time of one voter that holds the metadata of many rows.
    Memory(memory::Options),
    /// The create rate, memory, idle CPU, restart and failover of voters that hold many small tables.
    Tables(tables::Options),
    #[command(hide = true)]
    Voter { config_json: String },
}

#[tokio::main]
async fn main() -> Result<()> {
    match Benchmark::parse() {
        Benchmark::Commits(options) => commits::run(options).await,
        Benchmark::Memory(options) => memory::run(options).await,
        Benchmark::Tables(options) => tables::run(options).await,
        Benchmark::Voter { config_json } => {
            Ok(pennon_catalog::run(serde_json::from_str(&config_json)?, CancellationToken::new())
                .await?)
        }
    }
}
