//! Work that no client waits for, or that is not a fetch or a write.

pub mod compaction;
pub mod export;
pub mod placement;
pub mod prefetch;
pub mod purge;
pub mod register;
pub mod row_expiry;
pub mod row_ids;
