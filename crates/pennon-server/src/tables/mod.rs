//! The tables that this node follows: their recent versions, and the indexes that find their rows.

mod address_hints;
mod closed_tables;
mod compacted_pages;
mod history_budget;
mod index_updates;
mod key_budget;
mod key_directories;
mod key_residency;
mod key_shards;
mod lookup;
mod maintenance;
mod page_ratios;
mod pinned_reads;
mod pruning;
mod registry;
mod schema_budget;
mod shared_index;
mod snapshots;
mod table;
#[cfg(test)]
mod tests;
mod versions;

pub(crate) use compacted_pages::estimate_merge_work_bytes;
pub(crate) use lookup::ReferencedRows;
pub(crate) use pinned_reads::FetchTable;
pub(crate) use registry::{FeedAttachment, FeedReceiver, TableRegistry};
pub(crate) use shared_index::{SharedRowIndex, locate_rows};
pub use table::Table;
pub(crate) use versions::LazyDelta;
