//! A local cluster of separate processes, for `pennon dev`, the demo, the bench and tests.

mod cluster;
mod layout;
mod node_config;
mod options;
mod paced_deletion;
mod process;
mod proxy;

pub use cluster::{LocalCluster, ReadyFile, StoreAccess};
pub use layout::{NodeInfo, Role};
pub use options::{CatalogProxy, ClusterOptions, ConfigOverrides};
pub use proxy::ProxyNetwork;
