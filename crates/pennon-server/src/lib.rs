//! The cache node. Its layers import downward in the order `node`, `api`, `jobs`, `lance_commit`,
//! `lance_files`, `write`, `search`, `fetch`, `tables`, `pages`, `cluster` and `runtime`.

// The proof that a request's future is `Send` passes through the types of Lance's decoder.
#![recursion_limit = "256"]

mod api;
mod cluster;
mod config;
mod fetch;
mod jobs;
mod lance_commit;
mod lance_files;
mod node;
mod pages;
pub mod runtime;
mod search;
mod tables;
#[cfg(test)]
mod test_node;
pub mod write;

pub use api::{
    Services,
    auth::{generate_api_key, hash_api_key},
};
pub use config::CacheConfig;
pub use node::{run, run_with_store};
pub use pages::{CopyOptions, ExtentCopy};
pub use pennon_lance::disable_read_splitting;
pub use runtime::{count_usable_cores, read_resident_bytes};
