//! Allocates from glibc instead of mimalloc, in a process with a very small budget.
//!
//! mimalloc keeps a page for each size and thread until all of its blocks are free, which takes a third
//! of such a budget. glibc is slower, but joins free blocks and returns any free range to the kernel.
//! See `journal/bugs/smallest-node-exceeds-memory.md`.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use mimalloc::sys;

static IS_ENABLED: AtomicBool = AtomicBool::new(false);

/// Call it before the process starts a thread.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
pub(super) fn enable_system_heap() -> std::io::Result<()> {
    use nix::libc::{M_ARENA_MAX, M_MMAP_THRESHOLD, malloc_trim, mallopt};
    const ARENA_COUNT: i32 = 2;
    /// glibc otherwise raises it to the size of the largest block that was freed.
    const MIN_MAPPED_BLOCK_BYTES: i32 = 128 << 10;
    const TRIM_INTERVAL: std::time::Duration = std::time::Duration::from_millis(100);
    // SAFETY: the values are valid for their parameters.
    unsafe {
        mallopt(M_ARENA_MAX, ARENA_COUNT);
        mallopt(M_MMAP_THRESHOLD, MIN_MAPPED_BLOCK_BYTES);
    }
    IS_ENABLED.store(true, Relaxed);
    let trim_periodically = || {
        loop {
            std::thread::sleep(TRIM_INTERVAL);
            // SAFETY: it has no precondition, and any thread may call it.
            unsafe { malloc_trim(0) };
        }
    };
    std::thread::Builder::new().name("trim".into()).spawn(trim_periodically).map(drop)
}

#[inline]
pub(super) fn is_enabled() -> bool {
    IS_ENABLED.load(Relaxed)
}

/// Whether `block` is the system's. Those from before the heap was enabled are mimalloc's.
#[inline]
pub(super) fn owns_block(block: *mut u8) -> bool {
    // SAFETY: it accepts any pointer.
    is_enabled() && !unsafe { sys::mi_any_heap_contains(block.cast()) }
}
