//! The tables that this node follows: their recent versions, and the indexes that find their rows.

mod index_updates;
mod key_build;
mod key_index;
mod key_map;
mod location_map;
mod locator;
mod registry;
mod row_index;
mod schemas;
mod table;
#[cfg(test)]
mod tests;
mod undo_log;
mod versions;

pub(crate) use location_map::Location;
pub(crate) use locator::ReleasedFragment;
pub(crate) use registry::{FeedReceiver, TableRegistry};
pub(crate) use row_index::{IndexGap, LocatedRows, RowIndex, SharedRowIndex};
pub use schemas::Schemas;
pub use table::Table;
pub(crate) use versions::IndexSelector;
