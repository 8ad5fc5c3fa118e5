//! What a cluster keeps between starts: its secrets, its ports and the paths of its nodes.

use std::{
    collections::BTreeMap,
    fs,
    io::{ErrorKind, Write},
    net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket},
    ops::Range,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use pennon_core::NodeId;
use rand::distr::{Alphanumeric, SampleString};
use serde::{Deserialize, Serialize};

use crate::ClusterOptions;

const STATE_FORMAT: &str = "pennon-dev 1";
/// Below the ephemeral range, so that no outgoing connection takes the port of a stopped node.
const PORT_RANGE: Range<u16> = 10_000..32_768;
const MAX_PORT_ATTEMPT_COUNT: usize = 1_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    StoreSim,
    Catalog,
    Cache,
}

impl Role {
    pub fn get_subcommand(self) -> &'static str {
        match self {
            Self::StoreSim => "store-sim",
            Self::Catalog => "catalog",
            Self::Cache => "cache",
        }
    }
}

/// One entry of the ready file's `nodes`.
#[derive(Clone, Debug, Serialize)]
pub struct NodeInfo {
    pub role: Role,
    /// The store simulator has id 0. Catalog nodes follow it, and cache nodes follow them.
    pub id: NodeId,
    pub zone: Option<String>,
    /// The process of the last start, which may have exited.
    pub pid: u32,
    pub data_dir: PathBuf,
    /// Starts the node again.
    pub command: Vec<String>,
    /// For a cache node or the store simulator.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub url: Option<String>,
    /// For the store simulator, its S3 listener.
    pub rpc_address: SocketAddr,
    pub metrics_address: SocketAddr,
    pub config_file: PathBuf,
    pub log_file: PathBuf,
    #[serde(skip)]
    pub(crate) http_address: Option<SocketAddr>,
    /// If there are any, they replace all `AWS_*` variables of the node's environment.
    #[serde(skip)]
    pub(crate) credential_variables: Vec<(&'static str, std::ffi::OsString)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ClusterState {
    format: String,
    catalog_node_count: usize,
    /// False until the catalog has served once. Until then its nodes may create a cluster.
    pub is_created: bool,
    pub api_key: String,
    pub cluster_secret: String,
    pub store_secret: String,
    ports: BTreeMap<String, u16>,
    /// A UDP socket on each assigned port number. It keeps another cluster from choosing the port
    /// while the node does not listen on it.
    #[serde(skip)]
    pub port_locks: Vec<UdpSocket>,
}

impl ClusterState {
    pub fn load_or_create(options: &ClusterOptions) -> Result<Self> {
        let path = options.data_dir.join("cluster.json");
        let generate_secret = || Alphanumeric.sample_string(&mut rand::rng(), 32);
        let state: Self = match fs::read(&path) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => Self {
                format: STATE_FORMAT.into(),
                catalog_node_count: options.catalog_node_count,
                is_created: false,
                api_key: generate_secret(),
                cluster_secret: generate_secret(),
                store_secret: generate_secret(),
                ports: BTreeMap::new(),
                port_locks: Vec::new(),
            },
            bytes => serde_json::from_slice(&bytes?)
                .with_context(|| format!("cannot parse {}", path.display()))?,
        };
        let Self { format, catalog_node_count, .. } = &state;
        ensure!(format == STATE_FORMAT, "{} has the unknown format {format:?}", path.display());
        ensure!(
            *catalog_node_count == options.catalog_node_count,
            "{} was created with {catalog_node_count} catalog nodes, not {}",
            options.data_dir.display(),
            options.catalog_node_count
        );
        Ok(state)
    }

    pub fn save(&self, data_dir: &Path) -> Result<()> {
        write_private_file(&data_dir.join("cluster.json"), &serde_json::to_vec_pretty(self)?)
    }

    pub fn plan_nodes(&mut self, options: &ClusterOptions) -> Result<Vec<NodeInfo>> {
        let cache_node_count = options.cache_node_count + options.spare_cache_node_count;
        let list_nodes = |role, node_count| {
            let has_zone = role != Role::StoreSim && options.zone_count > 1;
            let format_zone = move |index| format!("zone-{}", index % options.zone_count + 1);
            (0..node_count).map(move |index: usize| (role, has_zone.then(|| format_zone(index))))
        };
        let nodes = list_nodes(Role::StoreSim, 1)
            .chain(list_nodes(Role::Catalog, options.catalog_node_count))
            .chain(list_nodes(Role::Cache, cache_node_count));
        let plan_node = |((role, zone), id)| self.plan_node(options, role, NodeId(id), zone);
        nodes.zip(0..).map(plan_node).collect()
    }

    fn plan_node(
        &mut self,
        options: &ClusterOptions,
        role: Role,
        id: NodeId,
        zone: Option<String>,
    ) -> Result<NodeInfo> {
        let name = format!("{}-{id}", role.get_subcommand());
        let config_file = options.data_dir.join(format!("{name}.toml"));
        let rpc_address = self.assign_address(format!("{name}-rpc"))?;
        let http_address = (role == Role::Cache)
            .then(|| self.assign_address(format!("{name}-http")))
            .transpose()?;
        let scheme = if options.uses_tls { "https" } else { "http" };
        let format_path = |path: &Path| {
            path.to_str().map(String::from).with_context(|| format!("{path:?} is not UTF-8"))
        };
        Ok(NodeInfo {
            role,
            id,
            zone,
            pid: 0,
            data_dir: options.data_dir.join(&name),
            command: vec![
                format_path(&options.binary)?,
                role.get_subcommand().into(),
                "--config".into(),
                format_path(&config_file)?,
            ],
            url: match role {
                Role::StoreSim => Some(format!("http://{rpc_address}")),
                _ => http_address.map(|address| format!("{scheme}://{address}")),
            },
            rpc_address,
            http_address,
            credential_variables: Vec::new(),
            metrics_address: self.assign_address(format!("{name}-metrics"))?,
            config_file,
            log_file: options.data_dir.join(format!("{name}.log")),
        })
    }

    /// Keeps the listener's last port if it is free.
    fn assign_address(&mut self, listener_name: String) -> Result<SocketAddr> {
        let last_port = self.ports.remove(&listener_name);
        let random_ports = std::iter::repeat_with(|| rand::random_range(PORT_RANGE));
        for port in last_port.into_iter().chain(random_ports).take(MAX_PORT_ATTEMPT_COUNT) {
            let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
            if !self.ports.values().any(|&other| other == port)
                && let Ok(port_lock) = UdpSocket::bind(address)
                && TcpListener::bind(address).is_ok()
            {
                self.port_locks.push(port_lock);
                self.ports.insert(listener_name, port);
                return Ok(address);
            }
        }
        bail!("found no free loopback port in {PORT_RANGE:?}")
    }
}

/// Replaces `path` atomically with a file that only its owner can read.
pub(crate) fn write_private_file(path: &Path, contents: &[u8]) -> Result<()> {
    let write = || -> Result<()> {
        let path = std::path::absolute(path)?;
        let mut file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(&path))?;
        file.write_all(contents)?;
        file.as_file().sync_all()?;
        Ok(file.persist(&path).map(drop)?)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
