//! The global allocator, and how long it keeps freed memory.

mod block_cache;

use mimalloc::sys;

#[global_allocator]
static ALLOCATOR: block_cache::CachingAllocator = block_cache::CachingAllocator;

/// With its defaults, mimalloc holds several hundred MB after a burst of large buffers. Below
/// this budget that is too much to take from the page cache. See `journal/resident-memory.md`.
const MIN_DEFAULT_BUDGET_BYTES: u64 = 4 << 30;
/// Under a larger budget. The default of a second keeps about 500 MB more on a busy node.
const PURGE_DELAY_MS: std::ffi::c_long = 25;

/// Under a small budget, returns freed memory to the kernel at once and in small pages. The page
/// cache maps its own huge pages either way, and `MIMALLOC_*` variables take precedence.
///
/// Call it before the process starts a thread.
pub fn apply_memory_budget(budget_bytes: u64) {
    if budget_bytes < MIN_DEFAULT_BUDGET_BYTES {
        for option in [sys::mi_option_allow_thp, sys::mi_option_purge_delay] {
            // SAFETY: 0 is valid for both options, and no other thread reads them yet.
            unsafe { sys::mi_option_set_default(option, 0) }
        }
    } else {
        // SAFETY: as above.
        unsafe { sys::mi_option_set_default(sys::mi_option_purge_delay, PURGE_DELAY_MS) }
    }
}
