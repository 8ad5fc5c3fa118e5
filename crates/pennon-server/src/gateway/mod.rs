//! The S3 gateway: the store of unmodified Lance clients.
//!
//! It has one bucket, whose keys are the store's keys, and credentials cover the directory of one
//! table. Manifests, deletion files and tags are views of the catalog. Every other object is
//! written once and never deleted here, so a cached page is never stale and a client cannot harm
//! a file that a version needs.

mod generated;
mod list;
mod path;
mod read;
mod service;
mod session;
mod write;

pub use generated::{TagFile, get_deletion_file, get_manifest, get_manifest_key};
pub use path::{ObjectPath, TAG_SUFFIX, TAGS_DIRECTORY, VERSIONS_DIRECTORY, parse_staging_node_id};
pub use service::build_service;
pub use session::issue_storage_options;

pub const BUCKET: &str = "pennon";

/// The URI of a table's directory for a client that has the gateway as its endpoint.
pub fn format_table_uri(location: &str) -> String {
    format!("s3://{BUCKET}/{location}")
}
