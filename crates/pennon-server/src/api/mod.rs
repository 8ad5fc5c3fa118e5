//! The protocols of a cache node. They authorize and translate requests, and hold no other logic.

mod admin;
pub mod auth;
mod authorize;
mod body;
mod client_stream;
mod connections;
mod indexing;
mod listener;
mod peer;
mod repeats;
mod request_decoding;
pub mod rest;
pub mod rpc;
mod running_writes;
mod s3;
mod transfer;
mod upload;

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use pennon_store::Store;

pub use self::authorize::Authorizer;
use crate::{
    CacheConfig,
    cluster::ClusterView,
    fetch::Fetcher,
    jobs::{prefetch::Prefetcher, register::Registrar},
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
    pub registrar: Arc<Registrar>,
    pub authorizer: Authorizer,
    pub readiness: Readiness,
}

/// True from the end of the first warming until the node starts to stop.
#[derive(Default)]
pub struct Readiness(AtomicBool);

impl Readiness {
    pub fn is_ready(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    pub fn set_ready(&self, is_ready: bool) {
        self.0.store(is_ready, Ordering::Relaxed);
        metrics::gauge!("pennon_ready").set(u8::from(is_ready));
    }
}
