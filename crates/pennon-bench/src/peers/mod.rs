//! The servers that Pennon's fetches are compared with. They hold the same encoded rows, and get
//! the same fetches over the same number of connections.

mod bare_server;
mod client;
mod resp;

use std::{
    net::{Ipv4Addr, SocketAddr, TcpListener},
    process::Stdio,
};

use anyhow::{Context, Result, ensure};
pub use bare_server::serve_rows;
pub use client::PeerClient;
pub use resp::Reply as PeerReply;
use tokio::{
    net::TcpStream,
    process::{Child, Command},
};

use crate::clock::{get_monotonic_s, sleep_for};

const START_TIMEOUT_S: f64 = 20.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum PeerKind {
    /// `valkey-server` from the PATH, read with MGET
    Valkey,
    /// A server that only gathers rows and sends them
    Bare,
}

impl PeerKind {
    /// Each server has one thread, and the most popular table is on one server.
    pub fn count_servers_for_rate(self, fetches_per_s: f64) -> usize {
        let fetches_per_server_s = if self == Self::Valkey { 8_000.0 } else { 16_000.0 };
        (fetches_per_s / fetches_per_server_s).ceil() as usize
    }

    fn build_command(self, address: SocketAddr) -> Result<Command> {
        let mut command;
        if self == Self::Valkey {
            command = Command::new("valkey-server");
            command.args(["--bind", "127.0.0.1", "--port", &address.port().to_string()]);
            command.args([
                "--save",
                "",
                "--appendonly",
                "no",
                "--maxclients",
                "19000",
                "--tcp-backlog",
                "4096",
            ]);
        } else {
            command = Command::new(std::env::current_exe()?);
            command.args(["bench", "bare-server", "--address", &address.to_string()]);
        }
        command.stdin(Stdio::null()).stdout(Stdio::null()).kill_on_drop(true);
        Ok(command)
    }
}

/// Dropping it kills the servers.
pub struct PeerServers {
    pub addresses: Vec<SocketAddr>,
    processes: Vec<Child>,
}

impl PeerServers {
    pub async fn start(kind: PeerKind, count: usize) -> Result<Self> {
        let mut servers = Self { addresses: Vec::new(), processes: Vec::new() };
        for _ in 0..count {
            let address = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?.local_addr()?;
            let mut command = kind.build_command(address)?;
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
            servers.processes.push(process);
        }
        Ok(servers)
    }

    pub fn iter_pids(&self) -> impl Iterator<Item = u32> {
        self.processes.iter().filter_map(Child::id)
    }
}
