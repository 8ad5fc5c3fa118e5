//! Starts, stops and disturbs the nodes of a local cluster.

use std::{
    fs::{self, File},
    io::ErrorKind,
    path::{Path, PathBuf},
    process::{Child, ExitStatus},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use parking_lot::Mutex;
use pennon_client::{Client, ClientOptions, fetch_cluster_status};
use pennon_core::NodeId;
use serde::Serialize;
use tokio::{
    net::TcpStream,
    time::{Instant, sleep, timeout},
};

use crate::{
    ClusterOptions, NodeInfo, Role,
    layout::{ClusterState, write_private_file},
    node_config::{create_certificate, create_credential_variables, write_config_files},
    paced_deletion::delete_directory,
    process::{read_log_tail, spawn_node},
};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const READY_TIMEOUT: Duration = Duration::from_secs(120);
/// A node that has not exited this long after SIGTERM gets SIGKILL.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Serialize)]
pub struct StoreAccess {
    pub endpoint: String,
    pub bucket: String,
    pub region: String,
    pub access_key_id: String,
    pub secret_access_key: String,
}

#[derive(Clone, Serialize)]
pub struct ReadyFile {
    pub url: String,
    pub api_key: String,
    pub store: StoreAccess,
    /// The certificate to trust, if the cluster uses TLS.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ca_file: Option<PathBuf>,
    pub nodes: Vec<NodeInfo>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Membership {
    /// The node has never run.
    Spare,
    Member,
    /// The node has stopped for good.
    Retired,
}

struct NodeProcess {
    info: NodeInfo,
    membership: Membership,
    /// `None` once the process has been reaped, after which its id may be reused.
    child: Option<Child>,
}

/// Dropping it kills every node. On Linux, so does the death of this process.
pub struct LocalCluster {
    nodes: Vec<Mutex<NodeProcess>>,
    api_key: String,
    store: StoreAccess,
    ca_file: Option<PathBuf>,
    _directory_lock: File,
    _port_locks: Vec<std::net::UdpSocket>,
}

impl LocalCluster {
    /// Returns once every node serves.
    pub async fn start(mut options: ClusterOptions) -> Result<Self> {
        ensure!(
            (1..=9).contains(&options.catalog_node_count),
            "the number of catalog nodes must be from 1 to 9"
        );
        ensure!(
            options.cache_node_count > 0
                && options.cache_node_count.saturating_add(options.spare_cache_node_count) <= 256,
            "the number of cache nodes must be from 1 to 256"
        );
        ensure!(options.zone_count > 0, "the number of zones must be at least 1");
        options.data_dir = std::path::absolute(&options.data_dir)?;
        let directory_lock = lock_directory(&options.data_dir)?;
        if let Some(path) = options.ready_file.as_ref().filter(|path| path.exists()) {
            fs::remove_file(path).with_context(|| format!("cannot remove {}", path.display()))?;
        }
        let mut state = ClusterState::load_or_create(&options)?;
        let mut nodes = state.plan_nodes(&options)?;
        // The ready file lists the simulator last.
        nodes.rotate_left(1);
        state.save(&options.data_dir)?;
        let store = StoreAccess {
            endpoint: nodes.last().and_then(|node| node.url.clone()).unwrap_or_default(),
            bucket: "pennon".into(),
            region: "us-east-1".into(),
            access_key_id: "pennon".into(),
            secret_access_key: state.store_secret.clone(),
        };
        let ca_file =
            options.uses_tls.then(|| create_certificate(&options.data_dir)).transpose()?;
        write_config_files(&options, &state, &nodes, &store, ca_file.as_deref())?;
        if options.uses_temporary_credentials {
            let variables = create_credential_variables(&options.data_dir, &store)?;
            nodes.iter_mut().for_each(|node| node.credential_variables.clone_from(&variables));
        }
        let max_member_id = NodeId((options.catalog_node_count + options.cache_node_count) as u64);
        let create_process = |info: NodeInfo| {
            let membership =
                if info.id > max_member_id { Membership::Spare } else { Membership::Member };
            Mutex::new(NodeProcess { info, membership, child: None })
        };
        let cluster = Self {
            nodes: nodes.into_iter().map(create_process).collect(),
            api_key: state.api_key.clone(),
            store,
            ca_file,
            _directory_lock: directory_lock,
            _port_locks: std::mem::take(&mut state.port_locks),
        };
        cluster.start_role(Role::StoreSim, &[]).await?;
        cluster
            .start_role(Role::Catalog, if state.is_created { &[] } else { &["--create-cluster"] })
            .await?;
        cluster.start_role(Role::Cache, &[]).await?;
        cluster.wait_until_ready().await?;
        state.is_created = true;
        state.save(&options.data_dir)?;
        if let Some(path) = &options.ready_file {
            write_private_file(path, &serde_json::to_vec_pretty(&cluster.build_ready_file())?)?;
        }
        Ok(cluster)
    }

    pub fn get_api_key(&self) -> &str {
        &self.api_key
    }

    pub fn get_store(&self) -> &StoreAccess {
        &self.store
    }

    /// Every node that has run, retired ones included.
    pub fn get_nodes(&self) -> Vec<NodeInfo> {
        self.list_nodes(|membership| membership != Membership::Spare)
    }

    /// The nodes that belong to the cluster, whether they run or not.
    pub fn get_members(&self) -> Vec<NodeInfo> {
        self.list_nodes(|membership| membership == Membership::Member)
    }

    fn list_nodes(&self, is_listed: impl Fn(Membership) -> bool) -> Vec<NodeInfo> {
        let nodes = self.nodes.iter().map(Mutex::lock);
        nodes.filter(|node| is_listed(node.membership)).map(|node| node.info.clone()).collect()
    }

    pub fn get_node_ids(&self, role: Role) -> Vec<NodeId> {
        self.get_members().iter().filter(|node| node.role == role).map(|node| node.id).collect()
    }

    /// The catalog and cache nodes in the zone of node `id`.
    pub fn list_zone_nodes(&self, id: NodeId) -> Vec<NodeId> {
        let mut nodes = self.get_members();
        let zone = nodes.iter().find(|node| node.id == id).and_then(|node| node.zone.clone());
        nodes.retain(|node| node.role != Role::StoreSim && node.zone == zone);
        nodes.iter().map(|node| node.id).collect()
    }

    /// The URL of each cache node.
    pub fn get_urls(&self) -> Vec<String> {
        self.get_members()
            .into_iter()
            .filter(|node| node.role == Role::Cache)
            .filter_map(|node| node.url)
            .collect()
    }

    pub fn build_client_options(&self) -> ClientOptions {
        ClientOptions { ca_file: self.ca_file.clone(), ..ClientOptions::new(&self.api_key) }
    }

    pub async fn connect(&self) -> Result<Client> {
        Ok(Client::connect(&self.get_urls(), self.build_client_options()).await?)
    }

    pub fn build_ready_file(&self) -> ReadyFile {
        ReadyFile {
            url: self.get_urls().swap_remove(0),
            api_key: self.api_key.clone(),
            store: self.store.clone(),
            ca_file: self.ca_file.clone(),
            nodes: self.get_nodes(),
        }
    }

    /// Waits until a leader exists, every voter is readmitted, and every cache node serves. Fails
    /// if a node exits meanwhile.
    pub async fn wait_until_ready(&self) -> Result<()> {
        let options = &self.build_client_options();
        let cache_node_ids = &self.get_node_ids(Role::Cache);
        let check_node = |url: String| async move {
            let status = fetch_cluster_status(&[&url], options).await?;
            ensure!(status.leader_id.is_some(), "{url} knows no catalog leader");
            let waiting_voter = status.catalog_nodes.iter().find(|node| !node.is_readmitted);
            ensure!(waiting_voter.is_none(), "a catalog node is not readmitted: {waiting_voter:?}");
            for id in cache_node_ids {
                let is_serving =
                    status.cache_nodes.iter().any(|node| node.id == *id && node.is_reachable);
                ensure!(is_serving, "cache node {id} has not joined, according to {url}");
            }
            Ok(())
        };
        self.wait_until(|| try_join_all(self.get_urls().into_iter().map(check_node)))
            .await
            .map(drop)
    }

    /// Waits until a catalog leader exists.
    pub async fn find_leader(&self) -> Result<NodeId> {
        let (urls, options) = (self.get_urls(), self.build_client_options());
        let find = || async {
            fetch_cluster_status(&urls, &options)
                .await?
                .leader_id
                .context("the catalog has no leader")
        };
        self.wait_until(find).await
    }

    /// Sends SIGKILL and waits for the exit.
    pub async fn kill_node(&self, id: NodeId) -> Result<()> {
        self.send_signal(id, Signal::SIGKILL)?;
        self.wait_for_exit(id).await
    }

    /// Sends SIGTERM and waits for the exit.
    pub async fn stop_node(&self, id: NodeId) -> Result<()> {
        self.send_signal(id, Signal::SIGTERM)?;
        self.resume_node(id)?;
        match timeout(STOP_TIMEOUT, self.wait_for_exit(id)).await {
            Ok(result) => result,
            Err(_) => self.kill_node(id).await,
        }
    }

    pub fn pause_node(&self, id: NodeId) -> Result<()> {
        self.send_signal(id, Signal::SIGSTOP)
    }

    pub fn resume_node(&self, id: NodeId) -> Result<()> {
        self.send_signal(id, Signal::SIGCONT)
    }

    /// Deletes the data directory of a node that is not running.
    pub async fn wipe_node(&self, id: NodeId) -> Result<()> {
        let data_dir = {
            let mut node = self.get_process(id)?.lock();
            node.reap()?;
            ensure!(node.child.is_none(), "node {id} is running");
            node.info.data_dir.clone()
        };
        let directory = data_dir.clone();
        match tokio::task::spawn_blocking(move || delete_directory(&directory)).await? {
            Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(()),
            result => result.with_context(|| format!("cannot delete {}", data_dir.display())),
        }
    }

    /// Starts a node that is not running, and does not wait until it serves.
    pub fn start_node(&self, id: NodeId) -> Result<()> {
        self.get_process(id)?.lock().start(&[])
    }

    /// Starts the next spare cache node, and does not wait until it serves.
    pub fn add_cache_node(&self) -> Result<NodeId> {
        let mut nodes = self.nodes.iter().map(Mutex::lock);
        let node = nodes.find(|node| node.membership == Membership::Spare);
        let mut node = node.context("no spare cache node is left")?;
        node.start(&[])?;
        node.membership = Membership::Member;
        Ok(node.info.id)
    }

    /// Stops a node for good, so that no other method waits for it.
    pub async fn retire_node(&self, id: NodeId) -> Result<()> {
        self.get_process(id)?.lock().membership = Membership::Retired;
        self.stop_node(id).await
    }

    /// The nodes that have exited since the last call, other than through this type's methods.
    pub fn reap_exited_nodes(&self) -> Result<Vec<(NodeInfo, ExitStatus)>> {
        let reap = |node: &Mutex<NodeProcess>| {
            let mut node = node.lock();
            node.reap().map(|status| status.map(|status| (node.info.clone(), status))).transpose()
        };
        self.nodes.iter().filter_map(reap).collect()
    }

    /// Stops the cache nodes, then the catalog, then the store simulator.
    pub async fn stop(&self) -> Result<()> {
        for role in [Role::Cache, Role::Catalog, Role::StoreSim] {
            try_join_all(self.get_node_ids(role).into_iter().map(|id| self.stop_node(id))).await?;
        }
        Ok(())
    }

    async fn start_role(&self, role: Role, extra_arguments: &[&str]) -> Result<()> {
        for id in self.get_node_ids(role) {
            self.get_process(id)?.lock().start(extra_arguments)?;
        }
        if role == Role::StoreSim {
            let address = self.store.endpoint.trim_start_matches("http://");
            self.wait_until(|| async { Ok(TcpStream::connect(address).await?) }).await?;
        }
        Ok(())
    }

    /// Repeats `check` until it succeeds. Fails after 120 s, or if a node exits meanwhile.
    pub async fn wait_until<T, F: Future<Output = Result<T>>>(
        &self,
        check: impl Fn() -> F,
    ) -> Result<T> {
        let deadline = Instant::now() + READY_TIMEOUT;
        loop {
            let result = check().await;
            if let Some((node, status)) = self.reap_exited_nodes()?.pop() {
                let (role, log) = (node.role.get_subcommand(), read_log_tail(&node));
                bail!("{role} node {} exited ({status}); its log ends with:\n{log}", node.id);
            }
            if result.is_ok() || Instant::now() > deadline {
                return result
                    .with_context(|| format!("the cluster is not ready after {READY_TIMEOUT:?}"));
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    fn get_process(&self, id: NodeId) -> Result<&Mutex<NodeProcess>> {
        self.nodes
            .iter()
            .find(|node| node.lock().info.id == id)
            .with_context(|| format!("node {id} does not exist"))
    }

    fn send_signal(&self, id: NodeId, signal: Signal) -> Result<()> {
        if let Some(child) = &self.get_process(id)?.lock().child {
            kill(Pid::from_raw(child.id() as i32), signal)?;
        }
        Ok(())
    }

    async fn wait_for_exit(&self, id: NodeId) -> Result<()> {
        let process = self.get_process(id)?;
        while process.lock().is_running()? {
            sleep(Duration::from_millis(2)).await;
        }
        Ok(())
    }
}

impl NodeProcess {
    fn start(&mut self, extra_arguments: &[&str]) -> Result<()> {
        ensure!(!self.is_running()?, "node {} is running", self.info.id);
        self.info.pid = self.child.insert(spawn_node(&self.info, extra_arguments)?).id();
        Ok(())
    }

    fn is_running(&mut self) -> Result<bool> {
        self.reap()?;
        Ok(self.child.is_some())
    }

    fn reap(&mut self) -> Result<Option<ExitStatus>> {
        let status = self.child.as_mut().map(Child::try_wait).transpose()?.flatten();
        self.child.take_if(|_| status.is_some());
        Ok(status)
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        if let Some(child) = &mut self.child {
            // Both fail only if the process is already gone.
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

fn lock_directory(data_dir: &Path) -> Result<File> {
    let name = data_dir.display();
    fs::create_dir_all(data_dir).with_context(|| format!("cannot create {name}"))?;
    let directory = File::open(data_dir)?;
    directory.try_lock().with_context(|| format!("another cluster is running on {name}"))?;
    Ok(directory)
}
