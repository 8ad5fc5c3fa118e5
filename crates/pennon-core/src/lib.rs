//! Ids, errors, table state, deltas and conflict rules. This crate does no I/O, reads no clock
//! and does not import Lance: Lance metadata that Pennon does not interpret is kept as bytes.

mod commit;
mod deleted_runs;
mod delta;
mod delta_log;
mod error;
mod extent;
mod fragment;
mod history;
mod ids;
mod keys;
pub mod layout;
pub mod limits;
pub mod manifest_fence;
mod metadata;
pub mod names;
mod renumbering;
mod replacement;
mod request_digest;
mod resolve;
mod restores;
mod row_ids;
pub mod state_diffs;
pub mod stored_format;
mod table;
mod version_sequence;
mod write_filter;
mod written_keys;

pub use commit::*;
pub use delta::*;
pub use error::*;
pub use extent::*;
pub use fragment::*;
pub use history::*;
pub use ids::*;
pub use keys::*;
pub use metadata::*;
pub use renumbering::*;
pub use replacement::*;
pub use request_digest::*;
pub use resolve::*;
pub use restores::DeletionRestores;
pub use row_ids::*;
pub use table::*;
pub use version_sequence::*;
pub use written_keys::{WrittenKey, WrittenKeys};
