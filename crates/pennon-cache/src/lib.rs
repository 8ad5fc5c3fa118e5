//! The page cache: RAM and disk tiers under one budget, and miss coalescing. It knows no tables.

mod cache;
mod extent;
mod types;

pub use cache::PageCache;
pub use extent::{Extent, ExtentKey};
pub use types::{Admission, CacheConfig, CacheStatistics, Lookup};
