//! Ids, errors, table state, deltas and conflict rules. This crate does no I/O, reads no clock
//! and does not import Lance: Lance metadata that Pennon does not interpret is kept as bytes.

mod commit;
mod delta;
mod error;
mod fragment;
mod ids;
mod keys;
pub mod limits;
mod metadata;
mod row_ids;
mod table;

pub use commit::*;
pub use delta::*;
pub use error::*;
pub use fragment::*;
pub use ids::*;
pub use keys::*;
pub use metadata::*;
pub use row_ids::*;
pub use table::*;
