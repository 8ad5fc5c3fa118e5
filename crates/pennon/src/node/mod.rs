//! Runs one node: its runtime, logging, metrics and shutdown.

mod logging;
mod monitoring;
mod recorder;
mod settings;

use std::{net::SocketAddr, time::Duration};

use anyhow::Result;
use pennon_catalog::CatalogConfig;
use pennon_server::CacheConfig;
use pennon_transport::TlsConfig;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
pub use settings::NodeArguments;
use tokio_util::sync::CancellationToken;

use crate::signals::watch_shutdown_signals;

/// s3s logs every 404 as an error, and openraft and Lance log routine events as information.
/// openraft reports an unreachable voter once from its heartbeats, and at each retry from elsewhere.
const DEFAULT_LOG_FILTER: &str =
    "warn,pennon=info,s3s=off,openraft=error,openraft::core::heartbeat=warn";
/// How long blocking tasks may delay the exit after the node has stopped.
const RUNTIME_SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);

/// The configuration of one kind of node.
pub trait Role: Default + Serialize + DeserializeOwned {
    /// Whether a panic in any task ends the process.
    const ABORTS_ON_PANIC: bool = false;
    /// Whether short stalls matter more than TLB misses and the prompt return of freed memory.
    const PREVENTS_ALLOCATOR_STALLS: bool = false;
    /// Limits the default number of worker threads, which is the number of cores.
    const MAX_DEFAULT_WORKER_COUNT: usize = usize::MAX;

    /// The memory that the process must stay within.
    fn get_memory_budget_bytes(&self) -> u64 {
        u64::MAX
    }

    fn get_tls(&self) -> Option<&TlsConfig>;
    fn allows_plaintext(&self) -> bool;
    async fn run(self, shutdown: CancellationToken) -> pennon_core::Result<()>;
}

impl Role for CatalogConfig {
    // A voter that has lost a task could keep its leadership and decide nothing.
    const ABORTS_ON_PANIC: bool = true;
    // Every linearizable read of the cluster waits for a stalled leader.
    const PREVENTS_ALLOCATOR_STALLS: bool = true;
    const MAX_DEFAULT_WORKER_COUNT: usize = 8;

    fn get_tls(&self) -> Option<&TlsConfig> {
        self.tls.as_ref()
    }

    fn allows_plaintext(&self) -> bool {
        self.allow_plaintext
    }

    async fn run(self, shutdown: CancellationToken) -> pennon_core::Result<()> {
        pennon_catalog::run(self, shutdown).await
    }
}

impl Role for CacheConfig {
    fn get_memory_budget_bytes(&self) -> u64 {
        self.memory_bytes
    }

    fn get_tls(&self) -> Option<&TlsConfig> {
        self.tls.as_ref()
    }

    fn allows_plaintext(&self) -> bool {
        self.allow_plaintext
    }

    async fn run(self, shutdown: CancellationToken) -> pennon_core::Result<()> {
        pennon_server::run(self, shutdown).await
    }
}

#[cfg(feature = "dev-tools")]
impl Role for pennon_store_sim::StoreSimConfig {
    fn get_tls(&self) -> Option<&TlsConfig> {
        None
    }

    fn allows_plaintext(&self) -> bool {
        self.allow_plaintext
    }

    async fn run(self, shutdown: CancellationToken) -> pennon_core::Result<()> {
        pennon_core::ensure!(
            self.address.ip().is_loopback() || self.allow_plaintext,
            InvalidInput,
            "address {} is not a loopback address, and the simulator has no TLS: set allow_plaintext",
            self.address
        );
        pennon_store_sim::run(self, shutdown).await
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum LogFormat {
    #[default]
    Text,
    Json,
}

/// The keys that every role's configuration has beside its own.
#[derive(Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct ProcessConfig {
    /// 0 selects the role's default.
    worker_threads: u16,
    metrics_address: Option<SocketAddr>,
    /// The bearer token of `/metrics`. Required unless `metrics_address` is a loopback address.
    metrics_token: Option<String>,
    log_filter: String,
    log_format: LogFormat,
}

impl Default for ProcessConfig {
    fn default() -> Self {
        Self {
            worker_threads: 0,
            metrics_address: None,
            metrics_token: None,
            log_filter: DEFAULT_LOG_FILTER.into(),
            log_format: LogFormat::Text,
        }
    }
}

pub fn run_node<R: Role>(arguments: NodeArguments<R>) -> Result<()> {
    let (process, config) = arguments.load_config()?;
    if arguments.prints_config {
        return settings::print_config(&process, &config);
    }
    crate::allocator::apply_memory_budget(config.get_memory_budget_bytes())?;
    if R::PREVENTS_ALLOCATOR_STALLS {
        crate::allocator::prevent_stalls()?;
    }
    logging::initialize_logging(&process, R::ABORTS_ON_PANIC)?;
    let core_count = pennon_server::count_usable_cores(config.get_memory_budget_bytes());
    let worker_count = match process.worker_threads {
        0 => core_count.min(R::MAX_DEFAULT_WORKER_COUNT),
        count => count.into(),
    };
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(worker_count)
        .enable_all()
        .build()?;
    let result = runtime.block_on(async {
        let monitor = monitoring::start_listener(&process, &config)?;
        tokio::select! {
            result = config.run(watch_shutdown_signals()?) => Ok(result?),
            failure = monitor => Err(failure.into()),
        }
    });
    runtime.shutdown_timeout(RUNTIME_SHUTDOWN_TIMEOUT);
    logging::close_log();
    result
}
