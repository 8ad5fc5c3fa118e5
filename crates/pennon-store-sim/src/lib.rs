//! The object store simulator: an S3 service on a local disk, with adjustable latency, rate
//! limits and errors.

mod config;
mod control;
mod credentials;
mod direct_writer;
mod format_1;
mod index_log;
mod members;
mod objects;
mod rate_limits;
mod s3;
mod segments;
mod server;
mod simulation;
mod writeback;

pub use config::{Behavior, StoreSimConfig};
pub use control::{ControlClient, Counters};
use pennon_core::Result;
pub use server::StoreSim;
use tokio_util::sync::CancellationToken;

/// Serves until `shutdown` is cancelled.
pub async fn run(config: StoreSimConfig, shutdown: CancellationToken) -> Result<()> {
    let simulator = StoreSim::start(config).await?;
    tracing::info!(endpoint = simulator.get_endpoint(), "the store simulator is serving");
    metrics::gauge!("pennon_ready").set(1);
    shutdown.cancelled().await;
    simulator.stop().await;
    Ok(())
}
