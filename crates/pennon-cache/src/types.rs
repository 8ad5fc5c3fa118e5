//! The configuration and the results of the cache.

use std::path::PathBuf;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug)]
pub struct CacheConfig {
    /// All memory of the cache: pages, indexes of both tiers and I/O buffers.
    pub memory_bytes: u64,
    /// The size of the cache file. 0 turns the disk tier off.
    pub disk_bytes: u64,
    /// The directory of the cache file. It is created if necessary.
    pub directory: PathBuf,
    /// If false, or if the kernel refuses io_uring, disk reads use `pread` on a thread pool.
    pub use_io_uring: bool,
}

impl Default for CacheConfig {
    fn default() -> Self {
        Self {
            memory_bytes: 256 << 20,
            disk_bytes: 0,
            directory: PathBuf::new(),
            use_io_uring: true,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Lookup {
    /// The record refers to cache memory, and keeps up to 32 MiB of it from reuse until it is
    /// dropped. Copy a record that outlives the request.
    Hit(Bytes),
    /// [`crate::PageCache::read_records`] can read the record.
    OnDisk,
    Miss,
}

/// The eviction class of an extent. docs/cache.md has the order in which a full tier evicts them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Admission {
    /// Probably read once. Such extents displace each other rather than the working set.
    Scan,
    /// Another node holds the primary copy.
    SecondCopy,
    /// The primary copy of a bulk load. It becomes `Normal` once it is read.
    Bulk,
    /// Loaded into a full cache for one fetch. It stays only if another one reads it soon.
    Trial,
    Normal,
    /// It will be read, but perhaps not before a new extent of a full tier is evicted.
    Protected,
    /// The rows of a small commit. Their merge would need a read of the store for each.
    Unmerged,
    /// Rows that are placed on other nodes. They displace no second copy, however often they are read.
    Unplaced,
    /// No placement asks for it. It becomes `Active` once it is read repeatedly.
    Optional,
    /// As `Normal`, but it becomes `Optional` after some minutes without a hit.
    Active,
}

/// Sizes now, and counts since the cache was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CacheStatistics {
    /// The bytes of extents and records in RAM, except those that are evicted before a second copy.
    pub memory_live_bytes: u64,
    /// All memory that the cache holds.
    pub memory_used_bytes: u64,
    /// The most that `memory_live_bytes` can reach without eviction, after the reservation.
    pub memory_capacity_bytes: u64,
    pub memory_eviction_count: u64,
    /// The bytes that were moved to merge holes or to shrink the tier.
    pub memory_copied_bytes: u64,
    /// As `memory_live_bytes`, in whole pages.
    pub disk_live_bytes: u64,
    /// The most that `disk_live_bytes` can reach without eviction.
    pub disk_capacity_bytes: u64,
    /// The memory of the disk tier's index.
    pub disk_index_bytes: u64,
    pub disk_eviction_count: u64,
    /// Records that were requested from the disk.
    pub disk_record_count: u64,
    /// Read requests to the disk for those records.
    pub disk_read_count: u64,
    pub disk_written_bytes: u64,
    /// The part of `disk_written_bytes` that was moved to merge holes.
    pub disk_copied_bytes: u64,
    /// Failed reads and writes, and checksum mismatches.
    pub disk_error_count: u64,
    /// Extents that were kept in RAM only, because the disk was too slow or full.
    pub disk_skipped_write_count: u64,
    /// Loaders that `get_or_load` ran.
    pub load_count: u64,
}

impl CacheStatistics {
    /// The capacity and the live bytes of the tier with the larger capacity.
    pub fn get_larger_tier_bytes(&self) -> (u64, u64) {
        (self.disk_capacity_bytes, self.disk_live_bytes)
            .max((self.memory_capacity_bytes, self.memory_live_bytes))
    }

    /// The live bytes of that tier, as a share of its capacity.
    pub fn get_utilization(&self) -> f64 {
        let (capacity_bytes, live_bytes) = self.get_larger_tier_bytes();
        live_bytes as f64 / capacity_bytes.max(1) as f64
    }
}
