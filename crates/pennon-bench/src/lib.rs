//! Load generator, fault driver and history checker.

use std::process::ExitCode;

/// The subcommands of `pennon bench`.
#[derive(Debug, clap::Subcommand)]
pub enum BenchCommand {
    /// Runs a workload
    Run,
}

/// Runs a subcommand on runtimes of its own. Call it outside any Tokio runtime.
pub fn run_command(_command: BenchCommand) -> anyhow::Result<ExitCode> {
    todo!()
}
