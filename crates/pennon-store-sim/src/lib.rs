//! The object store simulator: an S3 service on a local disk, with adjustable latency, rate
//! limits and errors.

mod config;
mod control;

pub use config::{Behavior, StoreSimConfig};
pub use control::{ControlClient, Counters};
use pennon_core::Result;
use tokio_util::sync::CancellationToken;

/// Serves until `shutdown` is cancelled.
pub async fn run(_config: StoreSimConfig, _shutdown: CancellationToken) -> Result<()> {
    todo!()
}

/// A simulator in this process. Dropping it stops it.
pub struct StoreSim;

#[allow(unused_variables)]
impl StoreSim {
    /// Port 0 in `config.address` selects a free port.
    pub async fn start(config: StoreSimConfig) -> Result<Self> {
        todo!()
    }
    /// Starts on a free loopback port, with the default bucket and a random secret key.
    pub async fn start_for_test(data_dir: &std::path::Path, behavior: Behavior) -> Result<Self> {
        todo!()
    }
    /// The configuration, with the bound address.
    pub fn get_config(&self) -> &StoreSimConfig {
        todo!()
    }
    pub fn get_endpoint(&self) -> String {
        todo!()
    }
    pub fn set_behavior(&self, behavior: Behavior) -> Result<()> {
        todo!()
    }
    pub fn get_counters(&self) -> Counters {
        todo!()
    }
}
