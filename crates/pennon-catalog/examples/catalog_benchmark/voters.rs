//! The voter processes and the store simulator.

use std::{net::TcpListener, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use pennon_catalog::{CatalogConfig, PeerConfig};
use pennon_catalog_client::{CatalogClient, CatalogClientConfig};
use pennon_core::{CacheNodeInfo, NodeId};
use pennon_store::{Store, StoreConfig};
use pennon_store_sim::{Behavior, StoreSim};
use tempfile::TempDir;
use tokio::process::{Child, Command};

const CLUSTER_SECRET: &str = "benchmark cluster secret";

const CLOCK_TICKS_PER_S: f64 = 100.0;

pub struct Voters {
    processes: Vec<Child>,
    thread_count: usize,
    config: CatalogConfig,
    directory: TempDir,
    _store: StoreSim,
}

impl Voters {
    pub async fn start(
        voter_count: u64,
        thread_count: usize,
        config: CatalogConfig,
    ) -> Result<Self> {
        let directory = TempDir::new()?;
        let store =
            StoreSim::start_for_test(&directory.path().join("store"), Behavior::default()).await?;
        let listeners = (0..voter_count)
            .map(|_| TcpListener::bind("127.0.0.1:0"))
            .collect::<Result<Vec<_>, _>>()?;
        let mut peers = Vec::new();
        for (id, listener) in (1..).zip(listeners) {
            peers.push(PeerConfig { id: NodeId(id), address: listener.local_addr()?.to_string() });
        }
        let store_config = StoreConfig {
            endpoint: store.get_endpoint(),
            access_key_id: store.get_config().access_key_id.clone(),
            secret_access_key: store.get_config().secret_access_key.clone(),
            ..StoreConfig::default()
        };
        let config = CatalogConfig {
            peers,
            store: store_config,
            create_cluster: true,
            cluster_secret: CLUSTER_SECRET.into(),
            ..config
        };
        let mut voters =
            Self { processes: Vec::new(), thread_count, config, directory, _store: store };
        voters.restart().await?;
        Ok(voters)
    }

    pub fn connect_store(&self) -> Result<Store> {
        Ok(Store::new(self.config.store.clone())?)
    }

    /// Kills every voter, and starts it on its disk.
    pub async fn restart(&mut self) -> Result<()> {
        for mut process in self.processes.drain(..) {
            process.kill().await?;
        }
        for PeerConfig { id, address } in &self.config.peers {
            let data_dir = self.directory.path().join(id.to_string());
            let config = CatalogConfig {
                node_id: *id,
                rpc_address: address.clone(),
                data_dir,
                ..self.config.clone()
            };
            let mut command = Command::new(std::env::current_exe()?);
            command.arg("voter").arg(serde_json::to_string(&config)?);
            self.processes.push(
                command
                    .env("TOKIO_WORKER_THREADS", self.thread_count.to_string())
                    // As in `pennon catalog`, which also returns freed memory every 10 s.
                    .env("MIMALLOC_ALLOW_THP", "0")
                    .env("MIMALLOC_PAGE_MAX_RECLAIM", "16")
                    .env("MIMALLOC_PURGE_DELAY", "-1")
                    .kill_on_drop(true)
                    .spawn()?,
            );
        }
        Ok(())
    }

    /// It does not wait for the exit, which takes longer than a failover.
    pub fn kill_voter(&mut self, node_id: NodeId) -> Result<()> {
        Ok(self.processes[node_id.0 as usize - 1].start_kill()?)
    }

    pub fn measure_disk_gb(&self, node_id: NodeId) -> Result<f64> {
        let (mut paths, mut size_bytes) =
            (vec![self.directory.path().join(node_id.to_string())], 0);
        while let Some(path) = paths.pop() {
            size_bytes += path.metadata()?.len();
            paths.extend(path.read_dir().into_iter().flatten().flatten().map(|it| it.path()));
        }
        Ok(size_bytes as f64 / 1e9)
    }

    pub fn get_client_config(&self) -> CatalogClientConfig {
        let addresses = self.config.peers.iter().map(|peer| peer.address.clone()).collect();
        CatalogClientConfig::new(addresses, CLUSTER_SECRET.into())
    }

    pub fn read_cpu_seconds(&self, node_id: NodeId) -> Result<f64> {
        let text = self.read_process_file(node_id, "stat")?;
        let times = text.rsplit(") ").next().unwrap_or_default().split(' ').skip(11).take(2);
        Ok(times.map(str::parse::<f64>).sum::<Result<f64, _>>()? / CLOCK_TICKS_PER_S)
    }

    pub fn read_peak_memory_gb(&self, node_id: NodeId) -> Result<f64> {
        let text = self.read_process_file(node_id, "status")?;
        let value = text.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
        Ok(value.context("no VmHWM")?.trim().parse::<f64>()? * 1024.0 / 1e9)
    }

    fn read_process_file(&self, node_id: NodeId, name: &str) -> Result<String> {
        let process_id =
            self.processes[node_id.0 as usize - 1].id().context("the voter has exited")?;
        Ok(std::fs::read_to_string(format!("/proc/{process_id}/{name}"))?)
    }
}

/// Returns once the client has passed a read barrier.
pub async fn connect_client(
    mut config: CatalogClientConfig,
    node_id: Option<NodeId>,
) -> Result<CatalogClient> {
    config.node = node_id.map(|id| CacheNodeInfo {
        id,
        rpc_address: String::new(),
        url: String::new(),
        is_draining: false,
        zone: None,
    });
    (config.barrier_timeout, config.request_timeout) =
        (Duration::from_secs(300), Duration::from_secs(60));
    let client = CatalogClient::start(config, Arc::new(()))?;
    client.pass_read_barrier().await?;
    Ok(client)
}
