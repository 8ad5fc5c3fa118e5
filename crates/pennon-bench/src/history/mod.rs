//! `pennon bench history`: a black-box check of the promises under faults.
//!
//! Clients record everything that they send and get. After the run, the record is checked against
//! each promise separately. Tests use [`HistoryRun`] with faults of their own.

mod direct;
mod faults;
mod promises;
mod record;
mod replay;
mod report;
mod rows;
mod run;
mod sessions;
#[cfg(test)]
mod tests;
mod writes;

use std::path::PathBuf;

use anyhow::Result;
use clap::ValueEnum;
pub use direct::DirectClient;
pub use faults::{FaultKind, inject_faults};
use pennon_store_sim::Behavior;
pub use report::HistoryReport;
pub use rows::{SCHEMA, build_batch, parse_row};
pub use run::{HistoryRun, LoadOptions};

use crate::{
    Verdict,
    clock::sleep_for,
    deployment::LocalSettings,
    service::{Credentials, Endpoint},
};
pub use crate::{
    deployment::{ClusterArguments, LocalDeployment},
    service::{encode_batch, retry_transient, select_keys, wait_for_voters},
};

/// A signal stops every thread of a process well within this time.
const SIGNAL_DELAY_S: f64 = 0.05;

#[derive(Debug, clap::Args)]
pub struct HistoryArguments {
    /// Seconds of load and faults, before the audit
    #[arg(long, default_value_t = 60)]
    duration_s: u32,
    /// Seeds the order, targets and lengths of the faults
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The kinds of fault to inject into a local cluster [default: all]
    #[arg(long, value_delimiter = ',', num_args = 0.., conflicts_with = "url")]
    faults: Option<Vec<FaultKind>>,
    /// Writes the report as JSON
    #[arg(long, value_name = "OUT")]
    json: Option<PathBuf>,
    /// URLs of a running cluster's cache nodes. Faults must then be injected from outside, and
    /// must be undone by the end of the run
    #[arg(long, value_delimiter = ',')]
    url: Vec<String>,
    #[command(flatten)]
    credentials: Credentials,
    #[command(flatten)]
    load: LoadOptions,
    #[command(flatten)]
    cluster: ClusterArguments,
}

/// Starts a local cluster that supports every [`FaultKind`]. `binary` defaults to this executable.
pub async fn start_cluster(
    arguments: &ClusterArguments,
    transaction_lifetime_s: u32,
    binary: Option<PathBuf>,
) -> Result<LocalDeployment> {
    let mut arguments = arguments.clone();
    // Maintenance runs often and soon, so that a short run sees archiving, export and cleanup.
    let maintenance_config = [
        "catalog.archive_interval_ms=1000".to_owned(),
        "catalog.cleanup_interval_ms=1000".to_owned(),
        format!("catalog.transaction_lifetime_s={transaction_lifetime_s}"),
        "cache.export_interval_s=5".to_owned(),
    ];
    arguments.config.splice(0..0, maintenance_config);
    let settings = LocalSettings {
        binary,
        catalog_node_count: 3,
        cache_node_count: 3,
        spare_cache_node_count: 0,
        zone_count: 3,
        memory_bytes: 3 * (384 << 20),
        disk_bytes: 3 * (256 << 20),
        store_behavior: Behavior {
            latency_ms: [5.0, 40.0],
            error_rate: 0.01,
            ..Behavior::default()
        },
        has_proxies: true,
    };
    LocalDeployment::start(&arguments, settings).await
}

pub(crate) async fn check_history(arguments: &HistoryArguments) -> Result<Verdict> {
    let local = if arguments.url.is_empty() {
        Some(start_cluster(&arguments.cluster, arguments.load.transaction_lifetime_s, None).await?)
    } else {
        None
    };
    let remote_endpoint =
        Endpoint { urls: arguments.url.clone(), credentials: arguments.credentials.clone() };
    let endpoint = local.as_ref().map_or(&remote_endpoint, |local| &local.endpoint);
    let run = HistoryRun::start(endpoint, arguments.load).await?;
    let end_s = run.get_time_s() + f64::from(arguments.duration_s);
    eprintln!("recording for {} s", arguments.duration_s);
    let mut fault_error = None;
    if let Some(local) = &local {
        let kinds = arguments.faults.as_deref().unwrap_or(FaultKind::value_variants());
        fault_error = inject_faults(&run, local, kinds, arguments.seed, end_s).await.err();
    }
    if fault_error.is_none() {
        sleep_for((end_s - run.get_time_s()).max(0.0)).await;
    }
    eprintln!("auditing");
    let mut report = run.finish(local.as_ref()).await;
    if let Some(error) = fault_error {
        report.service_errors.insert(0, format!("{error:#}"));
        report.passed = false;
    }
    println!("{report}");
    Verdict::save_json(arguments.json.as_deref(), &report, report.passed)
}
