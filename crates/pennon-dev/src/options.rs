//! The settings of a local cluster.

use std::{net::SocketAddr, path::PathBuf, sync::Arc};

use anyhow::{Context, Result};
use pennon_core::NodeId;
use toml::{Table, Value};

/// Gets a catalog node's id and listening address, and returns the address to advertise for it.
pub type CatalogProxy = Arc<dyn Fn(NodeId, SocketAddr) -> Result<SocketAddr> + Send + Sync>;

/// Keys of a role's configuration file that replace the generated ones.
#[derive(Clone, Debug, Default)]
pub struct ConfigOverrides(pub Table);

impl ConfigOverrides {
    /// A dot in `key` selects a section, as in `store.max_concurrent_requests`.
    pub fn set(&mut self, key: &str, value: impl serde::Serialize) -> Result<()> {
        let value = Value::try_from(value).with_context(|| format!("invalid value for {key}"))?;
        let wrap = |value, name: &str| Value::Table(Table::from_iter([(name.to_owned(), value)]));
        if let Value::Table(table) = key.rsplit('.').fold(value, wrap) {
            merge_tables(&mut self.0, table);
        }
        Ok(())
    }
}

pub(crate) fn merge_tables(target: &mut Table, source: Table) {
    for (key, value) in source {
        match (target.get_mut(&key), value) {
            (Some(Value::Table(section)), Value::Table(value)) => merge_tables(section, value),
            (_, value) => drop(target.insert(key, value)),
        }
    }
}

#[derive(Clone)]
pub struct ClusterOptions {
    /// The `pennon` binary.
    pub binary: PathBuf,
    /// Holds each node's data, configuration file and log. A second start on it keeps the data.
    pub data_dir: PathBuf,
    /// Removed at the start, and written atomically once the cluster serves.
    pub ready_file: Option<PathBuf>,
    /// Cannot change between starts on one `data_dir`.
    pub catalog_node_count: usize,
    pub cache_node_count: usize,
    /// Further cache nodes, which do not run until `LocalCluster::add_cache_node`.
    pub spare_cache_node_count: usize,
    /// Above 1, the nodes of each role are assigned to `zone-1`, `zone-2` and so on in turn.
    pub zone_count: usize,
    /// The budgets of each cache node.
    pub memory_bytes: u64,
    pub disk_bytes: u64,
    /// Such as `worker_threads` or `default_retention_s`.
    pub catalog_overrides: ConfigOverrides,
    pub cache_overrides: ConfigOverrides,
    /// Such as `behavior`.
    pub store_overrides: ConfigOverrides,
    pub catalog_proxy: Option<CatalogProxy>,
    /// Generates a self-signed certificate, and turns on TLS on the catalog and cache nodes.
    pub uses_tls: bool,
    /// Gives the nodes the simulator's expiring credentials. A node's `command` then needs their variables.
    pub uses_temporary_credentials: bool,
}

impl ClusterOptions {
    /// Runs the nodes from the current executable.
    pub fn new(data_dir: impl Into<PathBuf>) -> Result<Self> {
        Ok(Self {
            binary: std::env::current_exe().context("cannot find the current executable")?,
            data_dir: data_dir.into(),
            ready_file: None,
            catalog_node_count: 3,
            cache_node_count: 3,
            spare_cache_node_count: 0,
            zone_count: 1,
            memory_bytes: 1 << 30,
            disk_bytes: 0,
            catalog_overrides: ConfigOverrides::default(),
            cache_overrides: ConfigOverrides::default(),
            store_overrides: ConfigOverrides::default(),
            catalog_proxy: None,
            uses_tls: false,
            uses_temporary_credentials: false,
        })
    }
}
