//! Simulated replacements for the operating system, the network, the disks and the object store.

pub mod disk;
pub mod network;
pub mod process;
pub mod store;
pub mod stream;
pub mod system;

use std::time::Duration;

/// A catalog or cache node. Its address is the same number.
pub type HostId = u64;

pub async fn sleep_ms(duration_ms: u64) {
    tokio::time::sleep(Duration::from_millis(duration_ms)).await;
}
