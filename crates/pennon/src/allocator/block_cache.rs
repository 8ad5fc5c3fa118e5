//! A small last-in, first-out cache of freed blocks for each thread, in front of mimalloc.
//!
//! mimalloc reuses a freed block only after all other free blocks of its page. A thread that
//! streams rows has evicted those from the CPU's cache by then, so each allocation is a cache miss.
//! See `journal/fetch-hit-path.md`.
//!
//! Soundness: every small block comes from mimalloc with the full size and alignment of its class,
//! so it fits any layout of that class, and mimalloc lets any thread free it. A block of the
//! system's heap is never cached.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
    ptr::null_mut,
};

use mimalloc::MiMalloc;

use super::{LARGE_BLOCKS, system_heap};

/// The alignment of every class, and the step between their sizes.
const CLASS_STEP_BYTES: usize = 16;
const CLASS_COUNT: usize = 64;
/// Enough for the requests that one read barrier releases. A thread holds at most about 2 MiB.
const MAX_BLOCK_COUNT: usize = 64;

/// For each class, a stack. With links in the blocks, an allocation would wait for its block's line.
struct FreeLists {
    block_counts: [Cell<u8>; CLASS_COUNT],
    blocks: [[Cell<*mut u8>; MAX_BLOCK_COUNT]; CLASS_COUNT],
}

thread_local! {
    static FREE_LISTS: FreeLists = const {
        FreeLists {
            block_counts: [const { Cell::new(0) }; CLASS_COUNT],
            blocks: [const { [const { Cell::new(null_mut()) }; MAX_BLOCK_COUNT] }; CLASS_COUNT],
        }
    };
}

impl FreeLists {
    #[inline]
    fn pop_block(&self, class: usize) -> Option<*mut u8> {
        let index = self.block_counts[class].get().checked_sub(1)?;
        self.block_counts[class].set(index);
        Some(self.blocks[class][usize::from(index)].get())
    }

    /// Returns false if the list is full.
    ///
    /// # Safety
    /// `block` must be an unused block of `class`.
    #[inline]
    unsafe fn push_block(&self, class: usize, block: *mut u8) -> bool {
        let Some(slot) = self.blocks[class].get(usize::from(self.block_counts[class].get())) else {
            return false;
        };
        slot.set(block);
        self.block_counts[class].update(|count| count + 1);
        true
    }
}

impl Drop for FreeLists {
    fn drop(&mut self) {
        for class in 0..CLASS_COUNT {
            while let Some(block) = self.pop_block(class) {
                // SAFETY: the block came from mimalloc with this layout.
                unsafe { MiMalloc.dealloc(block, get_class_layout(class)) }
            }
        }
    }
}

#[inline]
fn find_class(size_bytes: usize, alignment: usize) -> Option<usize> {
    let class = size_bytes.wrapping_sub(1) / CLASS_STEP_BYTES;
    (class < CLASS_COUNT && alignment <= CLASS_STEP_BYTES).then_some(class)
}

#[inline]
fn get_class_layout(class: usize) -> Layout {
    // SAFETY: the alignment is a power of two, and the size is small.
    unsafe { Layout::from_size_align_unchecked((class + 1) * CLASS_STEP_BYTES, CLASS_STEP_BYTES) }
}

pub struct CachingAllocator;

// SAFETY: see the module. Any other block is mimalloc's, with at least its layout's size and alignment.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if system_heap::is_enabled() {
            // SAFETY: the caller's guarantees are those that it needs.
            return unsafe { System.alloc(layout) };
        }
        let class = find_class(layout.size(), layout.align());
        let block = match class {
            Some(class) => FREE_LISTS.try_with(|lists| lists.pop_block(class)).ok().flatten(),
            None => LARGE_BLOCKS.take_block(layout.size(), layout.align()),
        };
        // SAFETY: neither layout is empty.
        block.unwrap_or_else(|| unsafe { MiMalloc.alloc(class.map_or(layout, get_class_layout)) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if system_heap::is_enabled() {
            // SAFETY: the caller's guarantees are those that it needs.
            return unsafe { System.alloc_zeroed(layout) };
        }
        let class = find_class(layout.size(), layout.align());
        if let Some(block) = LARGE_BLOCKS.take_block(layout.size(), layout.align()) {
            // SAFETY: the block has at least this size.
            unsafe { block.write_bytes(0, layout.size()) };
            return block;
        }
        // SAFETY: neither layout is empty.
        unsafe { MiMalloc.alloc_zeroed(class.map_or(layout, get_class_layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if system_heap::owns_block(block) {
            // SAFETY: the caller's guarantees are those that it needs.
            return unsafe { System.dealloc(block, layout) };
        }
        let class = find_class(layout.size(), layout.align());
        // SAFETY: the caller gives up a block that was allocated with this class or this layout.
        unsafe {
            let is_kept = match class {
                Some(class) => {
                    FREE_LISTS.try_with(|lists| lists.push_block(class, block)) == Ok(true)
                }
                None => LARGE_BLOCKS.put_block(block, layout.size()),
            };
            if !is_kept {
                MiMalloc.dealloc(block, class.map_or(layout, get_class_layout));
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        if system_heap::owns_block(block) {
            // SAFETY: the caller's guarantees are those that it needs.
            return unsafe { System.realloc(block, layout, new_size) };
        }
        // SAFETY: the caller guarantees that `block` has `layout`, and that the new layout is valid.
        unsafe {
            match [layout.size(), new_size].map(|size_bytes| find_class(size_bytes, layout.align()))
            {
                [None, None] => MiMalloc.realloc(block, layout, new_size),
                [old_class, new_class] if old_class == new_class => block,
                _ => {
                    let new_block =
                        self.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
                    if !new_block.is_null() {
                        new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                        self.dealloc(block, layout);
                    }
                    new_block
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    /// The test binary runs on this allocator.
    #[test]
    fn contents_survive_resizing_and_a_move_to_another_thread() {
        let build_vectors = || {
            let grow_and_shrink = |length: usize| {
                let mut bytes = Vec::new();
                for index in 0..2 * length {
                    bytes.reserve_exact(1);
                    bytes.push(index as u8);
                }
                bytes.truncate(length);
                bytes.shrink_to_fit();
                bytes
            };
            (0..1100).map(grow_and_shrink).collect::<Vec<_>>()
        };
        for (length, bytes) in
            std::thread::spawn(build_vectors).join().unwrap().into_iter().enumerate()
        {
            assert!(bytes.into_iter().eq((0..length).map(|index| index as u8)));
            assert!(vec![0u8; length].iter().all(|byte| *byte == 0));
        }
    }
}
