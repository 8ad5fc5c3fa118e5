//! The cache node: fetch, write, prefetch, compaction, REST and the S3 gateway.

mod admin;
mod admission;
pub mod auth;
mod background;
pub mod compaction;
mod config;
mod event_loop;
mod export;
mod fetch;
mod gateway;
pub mod http;
mod lifecycle;
mod maintenance;
mod memory_budget;
mod node;
pub mod pages;
pub mod peers;
mod placement;
mod prefetch;
mod register;
mod rpc;
mod rpc_threads;
pub mod stock;
pub mod tables;
mod translate;
mod upload;
pub mod write;

pub use background::BackgroundRuntime;
pub use config::CacheConfig;
pub use fetch::FetchedRows;
pub use lifecycle::{run, run_with_store};
pub use memory_budget::read_resident_bytes;
pub use node::Node;
pub use tables::{Schemas, Table};

fn get_unix_time_ms() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
