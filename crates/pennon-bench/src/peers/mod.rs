//! The servers that Pennon's fetches are compared with. They hold the same encoded rows, and get
//! the same fetches over the same number of connections.

mod bare_server;
mod client;
mod kind;
mod memcached;
mod resp;

use std::{
    net::{Ipv4Addr, SocketAddr, TcpListener},
    path::{Path, PathBuf},
    process::Stdio,
};

use anyhow::{Context, Result, ensure};
pub use bare_server::serve_rows;
pub use client::PeerClient;
pub use kind::{PeerKind, PeerResources};
pub use resp::Reply as PeerReply;
use tempfile::TempDir;
use tokio::{net::TcpStream, process::Child};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    clock::{get_monotonic_s, sleep_for},
    deployment::{ClusterArguments, drop_cached_pages},
};

const START_TIMEOUT_S: f64 = 20.0;
/// The disk peers read through the page cache, which would otherwise hold all of their files.
const PAGE_CACHE_DROP_INTERVAL_S: f64 = 0.25;

/// Dropping it kills the servers.
pub struct PeerServers {
    pub kind: PeerKind,
    pub addresses: Vec<SocketAddr>,
    processes: Vec<(Child, PathBuf)>,
    _page_cache_task: Option<AbortOnDropHandle<()>>,
    /// Last, so that the servers are killed before their files are deleted.
    directory: TempDir,
}

async fn limit_page_cache(directory: PathBuf) {
    loop {
        sleep_for(PAGE_CACHE_DROP_INTERVAL_S).await;
        let directory = directory.clone();
        tokio::task::spawn_blocking(move || drop_cached_pages(&directory)).await.ok();
    }
}

impl PeerServers {
    pub async fn start(
        kind: PeerKind,
        count: usize,
        resources: &PeerResources,
        arguments: &ClusterArguments,
    ) -> Result<Self> {
        let directory = arguments.create_data_dir()?;
        let spawn_task = || tokio::spawn(limit_page_cache(directory.path().to_owned()));
        let mut servers = Self {
            kind,
            addresses: Vec::new(),
            processes: Vec::new(),
            _page_cache_task: kind.uses_disk().then(spawn_task).map(AbortOnDropHandle::new),
            directory,
        };
        for index in 0..count {
            let address = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?.local_addr()?;
            let data_dir = servers.directory.path().join(index.to_string());
            std::fs::create_dir(&data_dir)?;
            let mut command = kind.build_command(address, &data_dir, resources)?;
            command.args(arguments.peer_arguments.iter().flat_map(|it| it.split_whitespace()));
            command.stdin(Stdio::null()).stdout(Stdio::null()).kill_on_drop(true);
            let mut process = command
                .spawn()
                .with_context(|| format!("cannot run {:?}", command.as_std().get_program()))?;
            let deadline_s = get_monotonic_s() + START_TIMEOUT_S;
            loop {
                sleep_for(0.02).await;
                ensure!(process.try_wait()?.is_none(), "the server for {address} has exited");
                if TcpStream::connect(address).await.is_ok() {
                    break;
                }
                ensure!(get_monotonic_s() < deadline_s, "the server does not listen on {address}");
            }
            servers.addresses.push(address);
            servers.processes.push((process, data_dir));
        }
        Ok(servers)
    }

    /// The id and the data directory of each process.
    pub fn iter_processes(&self) -> impl Iterator<Item = (u32, &Path)> {
        self.processes.iter().filter_map(|(process, path)| Some((process.id()?, path.as_path())))
    }
}
