//! What the page cache and the indexes that point into it have in common.

/// The size of an extent that suits both tiers of the page cache.
pub const TARGET_EXTENT_BYTES: usize = 1 << 20;

/// The content identity of an extent, normally a hash. Two extents with one key must hold
/// interchangeable records: the cache may return either, also after a restart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ExtentKey(pub u128);

/// The highest 32 bits of an [`ExtentKey`], which are a hash of its table's id. They let a purge find
/// every extent of a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ExtentOwner(u32);

impl From<crate::TableId> for ExtentOwner {
    fn from(table_id: crate::TableId) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(&table_id.0.to_le_bytes()) as u32)
    }
}

impl ExtentKey {
    const HASH_BITS: u32 = 96;

    /// Keeps the lowest 96 bits of `hash`.
    #[inline]
    pub fn new(owner: ExtentOwner, hash: u128) -> Self {
        Self(u128::from(owner.0) << Self::HASH_BITS | hash & ((1 << Self::HASH_BITS) - 1))
    }

    #[inline]
    pub fn get_owner(self) -> ExtentOwner {
        ExtentOwner((self.0 >> Self::HASH_BITS) as u32)
    }
}

/// Starts loading the cache line at `address`, which need not be valid.
#[inline]
pub fn prefetch_line<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch has no effect but on the CPU's caches.
    unsafe {
        std::arch::x86_64::_mm_prefetch(address.cast(), std::arch::x86_64::_MM_HINT_T0)
    };
    let _ = address;
}

/// Starts loading all cache lines of `value`, so that the misses of its fields overlap.
#[inline]
pub fn prefetch_value<T>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    (0..size_of::<T>()).step_by(64).for_each(|offset| prefetch_line(start.wrapping_add(offset)));
}

/// Starts loading `bytes` into the L2 cache, which can have more loads in flight than L1.
#[inline]
pub fn prefetch_bytes(bytes: &[u8]) {
    #[cfg(target_arch = "x86_64")]
    for line in bytes.chunks(64) {
        // SAFETY: a prefetch has no effect but on the CPU's caches.
        unsafe {
            std::arch::x86_64::_mm_prefetch(line.as_ptr().cast(), std::arch::x86_64::_MM_HINT_T1)
        };
    }
    let _ = bytes;
}
