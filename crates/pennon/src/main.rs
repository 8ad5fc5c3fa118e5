//! The `pennon` command.

/// Like `eprintln!`, but drops the line instead of panicking if standard error is not writable.
macro_rules! print_diagnostic {
    ($($argument:tt)*) => {{
        use std::io::Write;
        writeln!(std::io::stderr(), $($argument)*).ok();
    }};
}

mod admin;
mod allocator;
#[cfg(feature = "dev-tools")]
mod demo;
#[cfg(feature = "dev-tools")]
mod dev;
mod indexer;
mod node;
mod signals;

use std::process::ExitCode;

use anyhow::Result;
use clap::{
    Parser, Subcommand,
    error::{ContextKind, ContextValue, ErrorKind},
};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use pennon_catalog::CatalogConfig;
use pennon_server::CacheConfig;

use crate::node::NodeArguments;

#[derive(Parser)]
#[command(name = "pennon", version, about)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Starts a local cluster, fetches beside commits, kills the leader and prints the latencies
    #[cfg(feature = "dev-tools")]
    Demo,
    /// Runs a local cluster until SIGINT or SIGTERM
    #[cfg(feature = "dev-tools")]
    Dev(dev::DevArguments),
    /// Runs a catalog node
    Catalog(NodeArguments<CatalogConfig>),
    /// Runs a cache node
    Cache(NodeArguments<CacheConfig>),
    /// Builds indexes, and keeps them current
    Indexer(indexer::IndexerArguments),
    /// Runs the object store simulator
    #[cfg(feature = "dev-tools")]
    StoreSim(NodeArguments<pennon_store_sim::StoreSimConfig>),
    /// Runs a workload and checks every answer
    #[command(subcommand)]
    #[cfg(feature = "dev-tools")]
    Bench(Box<pennon_bench::BenchCommand>),
    #[command(flatten)]
    Admin(admin::AdminCommand),
}

/// clap would quote a stray argument, such as PEM text or the second word of an unquoted secret.
fn parse_arguments() -> Arguments {
    Arguments::try_parse().unwrap_or_else(|mut error| {
        let is_flag = |text: &str| {
            text.starts_with("--") && text.chars().all(|it| it == '-' || it.is_ascii_lowercase())
        };
        let argument =
            error.get(ContextKind::InvalidArg).map(ToString::to_string).unwrap_or_default();
        let stray_value_context = match error.kind() {
            ErrorKind::UnknownArgument if !is_flag(&argument) => ContextKind::InvalidArg,
            ErrorKind::InvalidSubcommand => ContextKind::InvalidSubcommand,
            ErrorKind::InvalidValue | ErrorKind::ValueValidation if !argument.starts_with('-') => {
                ContextKind::InvalidValue
            }
            _ => error.exit(),
        };
        error.insert(stray_value_context, ContextValue::String("<hidden>".into()));
        error.remove(ContextKind::Suggested);
        error.exit()
    })
}

fn main() -> ExitCode {
    // SAFETY: no thread has been started.
    unsafe { pennon_server::disable_read_splitting() };
    run_command(parse_arguments().command).unwrap_or_else(|error| {
        print_diagnostic!("error: {error:#}");
        ExitCode::FAILURE
    })
}

fn run_command(command: Command) -> Result<ExitCode> {
    raise_open_file_limit()?;
    match command {
        #[cfg(feature = "dev-tools")]
        Command::Demo => tokio::runtime::Runtime::new()?.block_on(demo::run_demo()),
        #[cfg(feature = "dev-tools")]
        Command::Dev(arguments) => run_on_this_thread(dev::run_cluster(arguments)),
        Command::Catalog(arguments) => node::run_node(arguments),
        Command::Cache(arguments) => node::run_node(arguments),
        Command::Indexer(arguments) => run_on_this_thread(indexer::run_until_signalled(arguments)),
        #[cfg(feature = "dev-tools")]
        Command::StoreSim(arguments) => node::run_node(arguments),
        #[cfg(feature = "dev-tools")]
        Command::Bench(command) => {
            if let Ok(filter) = std::env::var("PENNON_BENCH_LOG") {
                tracing_subscriber::fmt()
                    .with_env_filter(filter)
                    .with_writer(std::io::stderr)
                    .with_ansi(false)
                    .log_internal_errors(false)
                    .init();
            }
            return pennon_bench::run_command(*command);
        }
        Command::Admin(command) => run_on_this_thread(admin::run_command(command)),
    }
    .map(|()| ExitCode::SUCCESS)
}

/// Raises the soft limit to the hard limit. A system that refuses it keeps the soft limit.
fn raise_open_file_limit() -> Result<()> {
    let (_, hard_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, hard_limit, hard_limit).ok();
    Ok(())
}

fn run_on_this_thread(future: impl Future<Output = Result<()>>) -> Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(future)
}
