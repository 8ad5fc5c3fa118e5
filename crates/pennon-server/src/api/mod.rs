//! The protocols of a cache node. They authorize and translate requests, and hold no other logic.

mod activity;
mod admin;
pub mod auth;
mod authorize;
mod body;
mod client_stream;
mod connections;
mod indexing;
mod listener;
mod peer;
mod purge;
mod repeats;
mod request_decoding;
pub mod rest;
pub mod rpc;
mod running_writes;
mod s3;
mod transfer;
mod upload;

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Instant,
};

use pennon_core::Error;
use pennon_store::Store;

pub use self::authorize::Authorizer;
use crate::{
    CacheConfig,
    cluster::ClusterView,
    fetch::Fetcher,
    jobs::{prefetch::Prefetcher, purge::Purger, register::Registrar},
    lance_commit::LanceCommitter,
    lance_files::GeneratedFiles,
    pages::PageStore,
    runtime::NodeRuntime,
    search::Searcher,
    tables::TableRegistry,
    write::Writer,
};

/// What the protocols call. No layer below `api` can reach it.
pub struct Services {
    pub config: CacheConfig,
    pub runtime: Arc<NodeRuntime>,
    pub cluster: Arc<ClusterView>,
    pub store: Arc<Store>,
    pub pages: Arc<PageStore>,
    pub tables: Arc<TableRegistry>,
    pub fetcher: Arc<Fetcher>,
    pub searcher: Arc<Searcher>,
    pub writer: Arc<Writer>,
    pub files: Arc<GeneratedFiles>,
    pub committer: Arc<LanceCommitter>,
    pub prefetcher: Arc<Prefetcher>,
    pub purger: Arc<Purger>,
    pub registrar: Arc<Registrar>,
    pub authorizer: Authorizer,
    pub readiness: Readiness,
    pub started_at: Instant,
}

#[derive(Default)]
pub struct Readiness {
    /// True from the end of the first warming until the node starts to stop.
    is_ready: AtomicBool,
    /// True from a start with a warm disk until the backlog of its outage has had time to clear.
    is_restarting: AtomicBool,
}

impl Readiness {
    pub fn is_ready(&self) -> bool {
        self.is_ready.load(Ordering::Relaxed)
    }

    pub fn set_ready(&self, is_ready: bool) {
        self.is_ready.store(is_ready, Ordering::Relaxed);
        metrics::gauge!("pennon_ready").set(u8::from(is_ready));
    }

    pub(crate) fn set_restarting(&self, is_restarting: bool) {
        self.is_restarting.store(is_restarting, Ordering::Relaxed);
    }

    /// Tells the client of a node that is restarting to repeat a refused fetch.
    fn qualify_refusal(&self, error: Error) -> Error {
        if self.is_restarting.load(Ordering::Relaxed) {
            error.attribute_to_restart()
        } else {
            error
        }
    }
}
