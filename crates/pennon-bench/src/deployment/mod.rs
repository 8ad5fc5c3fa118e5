//! The servers that a run measures.

mod local;
mod process_usage;
mod sampler;
mod threads;

use std::net::SocketAddr;

pub use local::{ClusterArguments, LocalDeployment, LocalSettings};
pub use process_usage::{
    count_own_sockets, describe_hardware, disable_own_huge_pages, drop_cached_pages,
    get_core_count, raise_own_priority, read_own_cpu_s,
};
pub use sampler::{NodeRole, Sample, Sampler};
pub use threads::ThreadTimes;

use crate::{
    peers::{PeerKind, PeerServers},
    protocol::Target,
    service::Endpoint,
};

pub enum Deployment {
    Local(Box<LocalDeployment>),
    Remote { endpoint: Endpoint, metrics_urls: Vec<String> },
    Peer(PeerServers),
    RemotePeer { kind: PeerKind, addresses: Vec<SocketAddr> },
}

impl Deployment {
    /// `None` for a peer.
    pub fn get_endpoint(&self) -> Option<&Endpoint> {
        match self {
            Self::Local(local) => Some(&local.endpoint),
            Self::Remote { endpoint, .. } => Some(endpoint),
            Self::Peer(_) | Self::RemotePeer { .. } => None,
        }
    }

    pub fn get_local(&self) -> Option<&LocalDeployment> {
        match self {
            Self::Local(local) => Some(local),
            _ => None,
        }
    }

    pub fn get_target(&self) -> Target {
        match self {
            Self::Local(local) => Target::Pennon { urls: local.endpoint.urls.clone() },
            Self::Remote { endpoint, .. } => Target::Pennon { urls: endpoint.urls.clone() },
            Self::Peer(servers) => {
                Target::Peer { kind: servers.kind, addresses: servers.addresses.clone() }
            }
            Self::RemotePeer { kind, addresses } => {
                Target::Peer { kind: *kind, addresses: addresses.clone() }
            }
        }
    }
}
