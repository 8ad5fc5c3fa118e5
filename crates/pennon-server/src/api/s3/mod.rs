//! The S3 gateway: the store of unmodified Lance clients.
//!
//! It has one bucket, whose keys are the store's keys, and credentials cover the directory of one
//! table. Manifests, deletion files and tags are views of the catalog. Every other object is
//! written once and never deleted here, so a cached page is never stale and a client cannot harm
//! a file that a version needs.

mod handle_origin;
mod list;

mod caller;
mod conditions;
mod digests;
mod download;
mod errors;
mod read;
mod service;
mod upload;
mod write;

pub use caller::{acquire_commit_lock, find_handle_id, issue_storage_options, mark_index_worker};
pub use service::GatewayService;

pub const BUCKET: &str = "pennon";

/// The URI of a table's directory for a client that has the gateway as its endpoint.
pub fn format_table_uri(location: &str) -> String {
    format!("s3://{BUCKET}/{location}")
}
