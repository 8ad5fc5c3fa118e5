//! The system allocator, with a cache of freed large blocks.
//!
//! glibc returns such a block to the kernel, and the page faults of the next one cost several times
//! as much as receiving and decoding a reply (journal/python-client.md).
//!
//! Soundness: a cached block came from `System` with its recorded layout, and has no other owner.
//! Every call rounds a layout in the same way. The lock is never waited for, so a fork cannot hang.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    time::Duration,
};

use crate::lock::Mutex;

const MIN_BLOCK_BYTES: usize = 512 << 10;
const MAX_CACHED_BYTES: usize = 128 << 20;
const MAX_BLOCK_COUNT: usize = 32;
const CLEANUP_INTERVAL: Duration = Duration::from_millis(250);
/// The cleanups after which a block is freed.
const MAX_BLOCK_AGE: u8 = 4;

struct Block {
    address: usize,
    layout: Layout,
    age: u8,
}

static BLOCKS: Mutex<[Option<Block>; MAX_BLOCK_COUNT]> =
    Mutex::new([const { None }; MAX_BLOCK_COUNT]);

#[global_allocator]
static ALLOCATOR: CachingAllocator = CachingAllocator;

struct CachingAllocator;

fn is_cacheable(layout: Layout) -> bool {
    (MIN_BLOCK_BYTES..=MAX_CACHED_BYTES).contains(&layout.size())
}

/// Adds up to a quarter, so that replies of similar sizes share blocks.
fn round_layout(layout: Layout) -> Layout {
    if !is_cacheable(layout) {
        return layout;
    }
    let size = layout.size().next_multiple_of(1 << (layout.size().ilog2() - 2));
    Layout::from_size_align(size, layout.align()).unwrap_or(layout)
}

fn take_block(layout: Layout) -> Option<Block> {
    let mut blocks = is_cacheable(layout).then(|| BLOCKS.try_lock())??;
    blocks.iter_mut().find_map(|slot| slot.take_if(|block| block.layout == layout))
}

/// Returns `None` if `block` is not cached.
fn store_block(block: Block) -> Option<()> {
    let mut blocks = is_cacheable(block.layout).then(|| BLOCKS.try_lock())??;
    let cached_bytes: usize = blocks.iter().flatten().map(|it| it.layout.size()).sum();
    let slot = blocks.iter_mut().find(|slot| slot.is_none())?;
    (cached_bytes + block.layout.size() <= MAX_CACHED_BYTES).then(|| *slot = Some(block))
}

/// A new block then takes one page fault for each 2 MiB. The advice is ignored if the kernel refuses it.
#[cfg(target_os = "linux")]
fn request_huge_pages(block: *mut u8, size_bytes: usize) {
    const HUGE_PAGE_BYTES: usize = 2 << 20;
    if size_bytes >= 2 * HUGE_PAGE_BYTES && !block.is_null() {
        let offset = block.addr().wrapping_neg() % HUGE_PAGE_BYTES;
        let length = (size_bytes - offset) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
        // SAFETY: the range lies in the block, and the advice does not change its contents.
        unsafe { libc::madvise(block.add(offset).cast(), length, libc::MADV_HUGEPAGE) };
    }
}

pub async fn run_block_cleanup() {
    loop {
        tokio::time::sleep(CLEANUP_INTERVAL).await;
        release_unused_blocks();
    }
}

fn release_unused_blocks() {
    let Some(mut blocks) = BLOCKS.try_lock() else { return };
    for slot in blocks.iter_mut() {
        slot.iter_mut().for_each(|block| block.age += 1);
        if let Some(Block { address, layout, .. }) = slot.take_if(|it| it.age > MAX_BLOCK_AGE) {
            // SAFETY: see the module's documentation.
            unsafe { System.dealloc(std::ptr::with_exposed_provenance_mut(address), layout) };
        }
    }
}

// SAFETY: see the module's documentation. A rounded layout is at least as large, and as aligned.
unsafe impl GlobalAlloc for CachingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let layout = round_layout(layout);
        match take_block(layout) {
            Some(block) => std::ptr::with_exposed_provenance_mut(block.address),
            None => {
                // SAFETY: the caller's size is not zero.
                let pointer = unsafe { System.alloc(layout) };
                #[cfg(target_os = "linux")]
                request_huge_pages(pointer, layout.size());
                pointer
            }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's size is not zero.
        unsafe { System.alloc_zeroed(round_layout(layout)) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        let layout = round_layout(layout);
        if store_block(Block { address: pointer.expose_provenance(), layout, age: 0 }).is_none() {
            // SAFETY: `pointer` came from `System` with this layout.
            unsafe { System.dealloc(pointer, layout) };
        }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `new_size` is valid for the alignment, and `pointer`
        // came from `System` with the rounded layout.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            System.realloc(pointer, round_layout(layout), round_layout(new_layout).size())
        }
    }
}
