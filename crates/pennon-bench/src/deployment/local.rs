//! A cluster on this machine, in a temporary directory.

use std::{collections::BTreeSet, fs, path::PathBuf, sync::Arc};

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use pennon_core::NodeId;
use pennon_dev::{ClusterOptions, LocalCluster, NodeInfo, ProxyNetwork};
use pennon_store_sim::{Behavior, ControlClient};
use tempfile::TempDir;

use super::get_core_count;
use crate::{
    service::{Credentials, Endpoint},
    workload::parse_assignment,
};

const LOG_TAIL_LINE_COUNT: usize = 12;

#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Local cluster")]
pub struct ClusterArguments {
    /// Cache nodes [default: cluster.cache_nodes, or enough for the connections and at least 3]
    #[arg(long, value_name = "COUNT")]
    pub cache_nodes: Option<usize>,
    /// Catalog nodes [default: cluster.catalog_nodes, or 3]
    #[arg(long, value_name = "COUNT")]
    pub catalog_nodes: Option<usize>,
    /// Sets a key of every node of a role, as in cache.memory_bytes=1000000000,
    /// cache.worker_threads=4, catalog.worker_threads=2 or store.worker_threads=2
    #[arg(long, value_name = "ROLE.KEY=VALUE")]
    pub config: Vec<String>,
    /// Turns on TLS
    #[arg(long)]
    pub tls: bool,
    /// Gives the nodes store credentials that expire after store.behavior.credential_lifetime_s
    #[arg(long)]
    pub temporary_credentials: bool,
    /// The directory in which the cluster's data is created and then deleted [default: the
    /// system's temporary directory]
    #[arg(long, value_name = "DIR")]
    pub data_dir: Option<PathBuf>,
    /// Copies the nodes' logs and last metrics here
    #[arg(long, value_name = "DIR")]
    pub log_dir: Option<PathBuf>,
    /// Further command-line arguments of each peer server, separated by spaces
    #[arg(long, value_name = "ARGUMENTS", allow_hyphen_values = true)]
    pub peer_arguments: Option<String>,
}

impl ClusterArguments {
    pub fn create_data_dir(&self) -> Result<TempDir> {
        let parent_directory = self.data_dir.clone().unwrap_or_else(std::env::temp_dir);
        fs::create_dir_all(&parent_directory)?;
        Ok(TempDir::with_prefix_in("pennon-bench-", &parent_directory)?)
    }
}

/// What the bench derives for a cluster. [`ClusterArguments`] override it.
pub struct LocalSettings {
    /// The `pennon` binary, if it is not this process's executable.
    pub binary: Option<PathBuf>,
    pub catalog_node_count: usize,
    pub cache_node_count: usize,
    pub spare_cache_node_count: usize,
    pub zone_count: usize,
    /// Totals over the cache nodes, without the spare ones.
    pub memory_bytes: u64,
    pub disk_bytes: u64,
    pub store_behavior: Behavior,
    pub has_proxies: bool,
}

pub struct LocalDeployment {
    pub cluster: LocalCluster,
    pub endpoint: Endpoint,
    pub store: ControlClient,
    network: Arc<Mutex<ProxyNetwork>>,
    log_dir: Option<PathBuf>,
    /// Last, so that the nodes are killed before their files are deleted.
    _directory: TempDir,
}

impl LocalDeployment {
    pub async fn start(arguments: &ClusterArguments, settings: LocalSettings) -> Result<Self> {
        let directory = arguments.create_data_dir()?;
        let cache_node_count = arguments.cache_nodes.unwrap_or(settings.cache_node_count).max(1);
        let mut options = ClusterOptions {
            cache_node_count,
            catalog_node_count: arguments.catalog_nodes.unwrap_or(settings.catalog_node_count),
            spare_cache_node_count: settings.spare_cache_node_count,
            zone_count: settings.zone_count,
            memory_bytes: settings.memory_bytes / cache_node_count as u64,
            disk_bytes: settings.disk_bytes / cache_node_count as u64,
            uses_tls: arguments.tls,
            uses_temporary_credentials: arguments.temporary_credentials,
            ..ClusterOptions::new(directory.path())?
        };
        options.binary = settings.binary.unwrap_or(options.binary);
        // The nodes have the default thread counts. The simulator shares their machine.
        options.store_overrides.set("worker_threads", (get_core_count() / 8).max(2))?;
        options.store_overrides.set("behavior", settings.store_behavior)?;
        for assignment in &arguments.config {
            let (path, value) = parse_assignment(assignment)?;
            match path.split_once('.') {
                Some(("cache", key)) => options.cache_overrides.set(key, value)?,
                Some(("catalog", key)) => options.catalog_overrides.set(key, value)?,
                Some(("store", key)) => options.store_overrides.set(key, value)?,
                _ => bail!("`{path}` does not start with `cache.`, `catalog.` or `store.`"),
            }
        }
        let network = Arc::new(Mutex::new(ProxyNetwork::default()));
        if settings.has_proxies {
            anyhow::ensure!(!arguments.tls, "--tls hides the node ids that a partition needs");
            let network = network.clone();
            options.catalog_proxy =
                Some(Arc::new(move |id, address| Ok(network.lock().add_proxy(id, address)?)));
        }
        let cluster = LocalCluster::start(options).await.context("cannot start the cluster")?;
        let client_options = cluster.build_client_options();
        let credentials =
            Credentials { api_key: Some(client_options.api_key), ca_file: client_options.ca_file };
        Ok(Self {
            endpoint: Endpoint { urls: cluster.get_urls(), credentials },
            store: ControlClient::new(
                &cluster.get_store().endpoint,
                &cluster.get_store().secret_access_key,
            ),
            cluster,
            network,
            log_dir: arguments.log_dir.clone(),
            _directory: directory,
        })
    }

    /// Cuts the links between `node_ids` and the other nodes, if a catalog node is at one end. An
    /// empty set heals the network.
    pub fn set_partition(&self, node_ids: BTreeSet<NodeId>) {
        self.network.lock().set_partition(node_ids);
    }

    /// As [`Self::set_partition`], for only the bytes to `node_ids` or only those from them.
    pub fn cut_one_direction(&self, node_ids: BTreeSet<NodeId>, is_inbound: bool) {
        self.network.lock().block_links(move |source, target| {
            [source, target].map(|id| node_ids.contains(&id)) == [!is_inbound, is_inbound]
        });
    }

    pub fn get_data_dir(&self, node_id: NodeId) -> Result<PathBuf> {
        let node = self.cluster.get_nodes().into_iter().find(|node| node.id == node_id);
        Ok(node.with_context(|| format!("node {node_id} does not exist"))?.data_dir)
    }

    /// Kills a node and deletes its disk.
    pub async fn destroy_node(&self, node_id: NodeId) -> Result<()> {
        self.cluster.kill_node(node_id).await?;
        self.cluster.wipe_node(node_id).await
    }

    /// Waits until the node's `/ready` answers 200.
    pub async fn wait_until_node_is_ready(&self, node: &NodeInfo) -> Result<()> {
        let client = super::sampler::build_http_client()?;
        let url = format!("http://{}/ready", node.metrics_address);
        let check = async || Ok(super::sampler::download_text(&client, &url).await?);
        self.cluster.wait_until(check).await.map(drop)
    }

    pub async fn update_store_behavior(&self, update: impl FnOnce(&mut Behavior)) -> Result<()> {
        let mut behavior = self.store.get_behavior().await?;
        update(&mut behavior);
        Ok(self.store.set_behavior(behavior).await?)
    }

    /// A description of each node that has exited by itself, and of each panic in a log.
    pub fn list_crashes(&self) -> Result<Vec<String>> {
        let read_log = |path: &PathBuf| {
            String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).into_owned()
        };
        let mut crashes = Vec::new();
        for (node, status) in self.cluster.reap_exited_nodes()? {
            let log = read_log(&node.log_file);
            let lines: Vec<_> = log.lines().collect();
            let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n");
            crashes.push(format!("node {} exited ({status}); its log ends with:\n{tail}", node.id));
        }
        for node in self.cluster.get_nodes() {
            let log = read_log(&node.log_file);
            let panic: Vec<_> =
                log.lines().skip_while(|line| !line.contains("panicked at")).take(2).collect();
            if !panic.is_empty() {
                crashes.push(format!("node {} panicked: {}", node.id, panic.join(" ")));
            }
        }
        Ok(crashes)
    }

    /// Adds the crashes to the error of a run that could not finish.
    pub fn explain_error(&self, error: anyhow::Error) -> anyhow::Error {
        self.list_crashes().into_iter().flatten().fold(error, |error, crash| error.context(crash))
    }

    /// Writes each node's metrics to the log directory, if there is one.
    pub async fn save_metrics(&self) -> Result<()> {
        let Some(log_dir) = &self.log_dir else { return Ok(()) };
        fs::create_dir_all(log_dir)?;
        let client = super::sampler::build_http_client()?;
        for node in self.cluster.get_nodes() {
            let url = format!("http://{}/metrics", node.metrics_address);
            if let Ok(text) = super::sampler::download_text(&client, &url).await {
                fs::write(
                    log_dir.join(format!("{}-{}.metrics", node.role.get_subcommand(), node.id)),
                    text,
                )?;
            }
        }
        Ok(())
    }
}

impl Drop for LocalDeployment {
    fn drop(&mut self) {
        let Some(log_dir) = &self.log_dir else { return };
        for node in self.cluster.get_nodes() {
            let path = log_dir.join(format!("{}-{}.log", node.role.get_subcommand(), node.id));
            if let Err(error) =
                fs::create_dir_all(log_dir).and_then(|()| fs::copy(&node.log_file, &path))
            {
                eprintln!("cannot write {}: {error}", path.display());
            }
        }
    }
}
