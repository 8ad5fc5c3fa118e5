//! The global allocator, and how long it keeps freed memory.

mod block_cache;
mod large_blocks;
mod system_heap;

use std::time::Duration;

use mimalloc::sys;

#[global_allocator]
static ALLOCATOR: block_cache::CachingAllocator = block_cache::CachingAllocator;

static LARGE_BLOCKS: large_blocks::LargeBlockPool = large_blocks::LargeBlockPool::new();

/// With no purge delay, freed large blocks may keep this share of the budget, as a divisor.
const LARGE_BLOCK_DIVISOR: u64 = 32;

/// How long freed memory is kept, by the least budget that can spare it. A busy node keeps about
/// 500 MB more at a second than at 25 ms, and takes fewer page faults. See
/// `journal/resident-memory.md`.
const PURGE_DELAYS_MS: [(u64, std::ffi::c_long); 2] = [(8 << 30, 2000), (4 << 30, 25)];

/// Under a smaller budget, the partly used pages that each thread keeps would displace the whole cache.
/// See `journal/bugs/small-node-under-misses.md`.
const MIN_PAGE_RETENTION_BUDGET_BYTES: u64 = 512 << 20;
/// Under a smaller budget, mimalloc's partly used pages would take more than the cache can give up.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
const MIN_MIMALLOC_BUDGET_BYTES: u64 = 256 << 20;
/// The allocations that miss mimalloc's fast path between two collections of a thread's free pages.
const COLLECTION_INTERVAL: std::ffi::c_long = 200;

/// Under a small budget, returns freed memory to the kernel at once and in small pages. The page
/// cache maps its own huge pages either way, and `MIMALLOC_*` variables take precedence.
///
/// Call it before the process starts a thread.
pub fn apply_memory_budget(budget_bytes: u64) -> std::io::Result<()> {
    let delay = PURGE_DELAYS_MS.into_iter().find(|(min_bytes, _)| budget_bytes >= *min_bytes);
    if delay.is_none() {
        LARGE_BLOCKS.set_capacity((budget_bytes / LARGE_BLOCK_DIVISOR) as usize);
        #[cfg(target_os = "linux")]
        disable_heap_huge_pages();
    }
    // SAFETY: the values are valid for their options, and no other thread reads those yet.
    unsafe {
        sys::mi_option_set_default(sys::mi_option_allow_thp, delay.is_some().into());
        sys::mi_option_set_default(sys::mi_option_purge_delay, delay.map_or(0, |delay| delay.1));
        if budget_bytes < MIN_PAGE_RETENTION_BUDGET_BYTES {
            sys::mi_option_set_default(sys::mi_option_generic_collect, COLLECTION_INTERVAL);
            sys::mi_option_set_default(sys::mi_option_page_full_retain, 0);
            sys::mi_option_set_default(sys::mi_option_page_reclaim_on_free, -1);
        }
    }
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    if budget_bytes < MIN_MIMALLOC_BUDGET_BYTES {
        system_heap::enable_system_heap()?;
    }
    Ok(())
}

/// mimalloc maps its first arena before `main`, and requests huge pages for it. The first write to a
/// free range would make 2 MiB resident, which mimalloc never returns because it has not used them.
#[cfg(target_os = "linux")]
fn disable_heap_huge_pages() -> Option<()> {
    use nix::libc::{MADV_NOHUGEPAGE, madvise};
    let mappings = std::fs::read_to_string("/proc/self/maps").ok()?;
    let parse_range = |line: &str| {
        let mut addresses = line.split(['-', ' ']).map(|it| usize::from_str_radix(it, 16).ok());
        Some(addresses.next()??..addresses.next()??)
    };
    let heap_address = mappings.as_ptr().addr();
    let arena = mappings.lines().filter_map(parse_range).find(|it| it.contains(&heap_address))?;
    // SAFETY: the range is mapped, and the advice does not change its contents.
    (unsafe { madvise(arena.start as *mut _, arena.len(), MADV_NOHUGEPAGE) } == 0).then_some(())
}

/// Keeps the allocator from stalling a thread for 10 ms or more. See `journal/catalog-threads.md`.
///
/// Call it after [`apply_memory_budget`], before the process starts a thread.
pub fn prevent_stalls() -> std::io::Result<()> {
    /// A thread periodically visits all pages that it owns, which were otherwise most of the heap.
    const MAX_OWNED_PAGES_PER_SIZE: std::ffi::c_long = 16;
    const PURGE_INTERVAL: Duration = Duration::from_secs(10);
    // In some virtual machines, the first write to a huge page takes that long.
    #[cfg(target_os = "linux")]
    let _ = nix::sys::prctl::set_thp_disable(true);
    // SAFETY: the values are valid for their options, and no other thread reads those yet.
    unsafe {
        sys::mi_option_set_default(sys::mi_option_page_max_reclaim, MAX_OWNED_PAGES_PER_SIZE);
        // Whichever thread allocates after this delay would return all free memory to the kernel.
        sys::mi_option_set_default(
            sys::mi_option_purge_delay,
            10 * PURGE_INTERVAL.as_millis() as std::ffi::c_long,
        );
    }
    let purge_periodically = || {
        loop {
            std::thread::sleep(PURGE_INTERVAL);
            // SAFETY: it has no precondition, and any thread may call it.
            unsafe { sys::mi_arenas_purge() };
        }
    };
    std::thread::Builder::new().name("purge".into()).spawn(purge_periodically).map(drop)
}
