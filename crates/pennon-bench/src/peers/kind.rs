//! The peers, and the settings with which each is started.

use std::{net::SocketAddr, path::Path};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tokio::process::Command;

const MAX_CLIENT_COUNT: u64 = 19_000;
const LISTEN_BACKLOG: u64 = 4096;
/// The share of its RAM that a disk peer gets for rows. The rest is for its index and buffers.
const ROW_MEMORY_SHARE: f64 = 0.7;
/// Kvrocks reads the disk on these threads, one read at a time.
const KVROCKS_WORKER_COUNT: u64 = 16;
const MEMCACHED_IO_THREAD_COUNT: u64 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum PeerKind {
    /// `valkey-server` from the PATH, read with MGET
    Valkey,
    /// A server that only gathers rows and sends them
    Bare,
    /// `kvrocks` from the PATH, read with MGET
    Kvrocks,
    /// `memcached` from the PATH, with extstore, read with one get of all keys
    Memcached,
}

/// What one server may use.
pub struct PeerResources {
    pub ram_bytes: u64,
    pub disk_bytes: u64,
}

impl PeerKind {
    pub fn uses_disk(self) -> bool {
        matches!(self, Self::Kvrocks | Self::Memcached)
    }

    /// Valkey and the bare server have one thread, and the most popular table is on one server.
    pub fn count_servers_for_rate(self, fetches_per_s: f64) -> usize {
        let fetches_per_server_s = match self {
            Self::Valkey => 8_000.0,
            Self::Bare => 16_000.0,
            Self::Kvrocks | Self::Memcached => f64::INFINITY,
        };
        (fetches_per_s / fetches_per_server_s).ceil() as usize
    }

    /// `journal/peer-comparison.md` has the measurements behind the settings.
    pub(super) fn build_command(
        self,
        address: SocketAddr,
        data_dir: &Path,
        resources: &PeerResources,
    ) -> Result<Command> {
        let (host, port) = (address.ip(), address.port());
        let row_memory_mib = (resources.ram_bytes as f64 * ROW_MEMORY_SHARE) as u64 >> 20;
        let resp_listener = format!(
            "--bind {host} --port {port} --maxclients {MAX_CLIENT_COUNT} --tcp-backlog {LISTEN_BACKLOG}"
        );
        let (program, arguments) = match self {
            Self::Bare => {
                (std::env::current_exe()?, format!("bench bare-server --address {address}"))
            }
            Self::Valkey => (
                "valkey-server".into(),
                // The two spaces give `--save` an empty value.
                format!(
                    "{resp_listener} --save  --appendonly no --hz 1 \
                     --min-string-size-avoid-copy-reply 1024"
                ),
            ),
            Self::Kvrocks => (
                "kvrocks".into(),
                format!(
                    "{resp_listener} --dir . --workers {KVROCKS_WORKER_COUNT} --rocksdb.compression no \
                     --rocksdb.block_size 4096 --rocksdb.write_options.disable_wal yes \
                     --rocksdb.block_cache_size {row_memory_mib}"
                ),
            ),
            // The user applies only to a server that is started as root.
            Self::Memcached => (
                "memcached".into(),
                format!(
                    "--user root --listen {host} --port {port} --conn-limit {MAX_CLIENT_COUNT} \
                     --listen-backlog {LISTEN_BACKLOG} --disable-evictions --memory-limit {row_memory_mib} \
                     -o ext_path=extstore:{}M,ext_threads={MEMCACHED_IO_THREAD_COUNT},ext_max_sleep=10000,\
                     slab_automove_freeratio=0.1",
                    resources.disk_bytes >> 20
                ),
            ),
        };
        let mut command = Command::new(program);
        command.args(arguments.split(' ')).current_dir(data_dir);
        Ok(command)
    }
}
