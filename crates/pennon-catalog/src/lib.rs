//! Commit sequencing, change feed, placement, archive and cleanup.

mod config;

pub use config::{CatalogConfig, PeerConfig};
use pennon_core::Result;
use tokio_util::sync::CancellationToken;

/// Serves a catalog node until `shutdown` is cancelled or its disk fails.
pub async fn run(_config: CatalogConfig, _shutdown: CancellationToken) -> Result<()> {
    todo!()
}
