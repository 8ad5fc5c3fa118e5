//! The page cache: RAM and disk tiers under one budget, and miss coalescing. It knows no tables.
//!
//! Both tiers put entries into the `holes` of large segments, and evict them in the order of
//! `policy`. The RAM tier holds whole extents, and single records that were read from the disk. The
//! disk tier holds extents.

mod cache;
mod delays;
mod disk;
mod extent;
mod holes;
mod policy;
mod ram;
mod recent_evictions;
mod threads;
mod types;

pub use cache::{DiskRead, LoadKind, PageCache, RecordLookup};
pub use delays::{DelayCounter, DelayCounts};
pub use extent::Extent;
pub use pennon_core::{ExtentKey, prefetch_line};
pub use types::{Admission, CacheConfig, CacheStatistics, Lookup};
