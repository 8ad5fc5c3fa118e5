//! `pennon indexer`, and the indexer of `pennon dev`.

use std::{num::NonZeroUsize, path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use pennon_indexer::{DEFAULT_BUILD_TIMEOUT_S, DEFAULT_WORKER_COUNT, IndexerOptions, check_python};
use tracing_subscriber::EnvFilter;

use crate::{admin::Target, signals::watch_shutdown_signals};

#[derive(clap::Args)]
pub struct WorkerArguments {
    /// The Python interpreter, with pylance 15, that builds the indexes
    #[arg(long, env = "PENNON_PYTHON", default_value = "python3")]
    python: PathBuf,
    /// The most tables that are indexed at a time, each by one Python process
    #[arg(long, env = "PENNON_INDEX_WORKERS")]
    #[arg(default_value_t = NonZeroUsize::new(DEFAULT_WORKER_COUNT).expect("it is positive"))]
    index_workers: NonZeroUsize,
    /// A longer index build is killed, and later repeated
    #[arg(long, env = "PENNON_BUILD_TIMEOUT_S", default_value_t = DEFAULT_BUILD_TIMEOUT_S)]
    build_timeout_s: u64,
}

#[derive(clap::Args)]
pub struct IndexerArguments {
    #[command(flatten)]
    workers: WorkerArguments,
    #[arg(long, env = "PENNON_LOG_FILTER", default_value = "info")]
    log_filter: String,
    #[command(flatten)]
    target: Target,
}

pub async fn run_until_signalled(arguments: IndexerArguments) -> Result<()> {
    let filter = EnvFilter::try_new(&arguments.log_filter).context("invalid log_filter")?;
    let logger = tracing_subscriber::fmt().log_internal_errors(false).with_ansi(false);
    logger.with_env_filter(filter).with_writer(std::io::stderr).init();
    let indexer = run_indexer(&arguments.target, &arguments.workers);
    watch_shutdown_signals()?.run_until_cancelled(indexer).await.unwrap_or(Ok(()))
}

/// Returns only with an error.
pub async fn run_indexer(target: &Target, arguments: &WorkerArguments) -> Result<()> {
    check_python(&arguments.python).await?;
    let client = target.connect().await?;
    let options = IndexerOptions {
        api_key: target.api_key.clone().unwrap_or_default(),
        ca_file: target.ca_file.clone(),
        python: arguments.python.clone(),
        worker_count: arguments.index_workers.get(),
        build_timeout: Duration::from_secs(arguments.build_timeout_s),
    };
    pennon_indexer::run_indexer(client, options).await
}
