//! The buffers of reads. Most are runs of pages of one arena, so that a read zeroes nothing and
//! causes no page fault. Each ring registers the start of the arena, whose reads pin no pages.
//!
//! Soundness: a page of the arena is either marked as free or owned by one [`ArenaPages`].

use std::alloc::{Layout, alloc_zeroed, dealloc, handle_alloc_error};
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use parking_lot::Mutex;

use super::device::PageBuffer;
use super::format::PAGE_BYTES;

/// A run lies within one block, whose free pages are the set bits of one word.
const BLOCK_PAGE_COUNT: usize = u64::BITS as usize;
/// In a huge page, a run is one segment of a request to the device.
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Each ring's registration counts against `RLIMIT_MEMLOCK`.
const REGISTERED_BYTES: usize = 2 * HUGE_PAGE_BYTES;
const MAX_ARENA_BYTES: usize = 64 << 20;
/// The arena takes this share of the cache's memory, as a divisor.
const MEMORY_DIVISOR: u64 = 256;

pub(super) struct BufferPool {
    /// With exposed provenance.
    arena_address: usize,
    arena_layout: Layout,
    /// The first fit is taken, so a light load stays in the registered pages and in the CPU's cache.
    free_masks: Mutex<Box<[u64]>>,
}

/// The first `page_count` consecutive set bits. `page_count` is from 1 to 64.
fn find_free_run(free_mask: u64, page_count: usize) -> Option<u64> {
    let starts = (1..page_count).try_fold(free_mask, |starts, shift| {
        (starts != 0).then_some(starts & (free_mask >> shift))
    });
    let starts = starts.filter(|starts| *starts != 0)?;
    Some(u64::MAX >> (BLOCK_PAGE_COUNT - page_count) << starts.trailing_zeros())
}

impl BufferPool {
    pub fn new(memory_bytes: u64) -> Arc<Self> {
        let arena_bytes = ((memory_bytes / MEMORY_DIVISOR) as usize)
            .clamp(REGISTERED_BYTES, MAX_ARENA_BYTES)
            .next_multiple_of(HUGE_PAGE_BYTES);
        let arena_layout = Layout::from_size_align(arena_bytes, HUGE_PAGE_BYTES)
            .expect("HUGE_PAGE_BYTES is a power of two");
        // SAFETY: the layout is not empty.
        let arena = unsafe { alloc_zeroed(arena_layout) };
        if arena.is_null() {
            handle_alloc_error(arena_layout);
        }
        // SAFETY: the range is allocated, and the advice does not change its contents.
        unsafe { libc::madvise(arena.cast(), arena_bytes, libc::MADV_HUGEPAGE) };
        let free_masks = vec![u64::MAX; arena_bytes / PAGE_BYTES / BLOCK_PAGE_COUNT];
        Arc::new(Self {
            arena_address: arena as usize,
            arena_layout,
            free_masks: Mutex::new(free_masks.into()),
        })
    }

    pub fn get_size_bytes(&self) -> usize {
        self.arena_layout.size()
    }

    pub fn get_registered_range(&self) -> libc::iovec {
        libc::iovec { iov_base: self.arena_address as *mut _, iov_len: REGISTERED_BYTES }
    }

    /// No run crosses the end of that range.
    pub fn is_in_registered_range(&self, buffer: &[u8]) -> bool {
        buffer.as_ptr().addr().wrapping_sub(self.arena_address) < REGISTERED_BYTES
    }

    /// The contents are those of an earlier read.
    pub fn take_buffer(self: &Arc<Self>, page_count: usize) -> ReadBuffer {
        match self.take_pages(page_count) {
            Some(pages) => ReadBuffer::Arena(pages),
            None => ReadBuffer::Heap(PageBuffer::new(page_count)),
        }
    }

    fn take_pages(self: &Arc<Self>, page_count: usize) -> Option<ArenaPages> {
        if !(1..=BLOCK_PAGE_COUNT).contains(&page_count) {
            return None;
        }
        let mut free_masks = self.free_masks.lock();
        let (block_index, mask) = (free_masks.iter().enumerate())
            .find_map(|(index, free_mask)| Some((index, find_free_run(*free_mask, page_count)?)))?;
        free_masks[block_index] &= !mask;
        let first_page = block_index * BLOCK_PAGE_COUNT + mask.trailing_zeros() as usize;
        let address = self.arena_address + first_page * PAGE_BYTES;
        Some(ArenaPages { pool: self.clone(), address, mask })
    }
}

impl Drop for BufferPool {
    fn drop(&mut self) {
        // SAFETY: `new` allocated the arena with this layout, and each run in use holds the pool.
        unsafe { dealloc(self.arena_address as *mut u8, self.arena_layout) };
    }
}

pub(super) struct ArenaPages {
    pool: Arc<BufferPool>,
    address: usize,
    /// The bits of its pages in their block.
    mask: u64,
}

impl ArenaPages {
    #[inline]
    fn get_pages(&self) -> *mut [u8] {
        let size_bytes = self.mask.count_ones() as usize * PAGE_BYTES;
        std::ptr::slice_from_raw_parts_mut(self.address as *mut u8, size_bytes)
    }
}

impl Drop for ArenaPages {
    fn drop(&mut self) {
        let block_index = (self.address - self.pool.arena_address) / PAGE_BYTES / BLOCK_PAGE_COUNT;
        self.pool.free_masks.lock()[block_index] |= self.mask;
    }
}

/// Whole pages, whose address does not change when the buffer is moved.
pub(super) enum ReadBuffer {
    Arena(ArenaPages),
    Heap(PageBuffer),
}

impl Deref for ReadBuffer {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match self {
            // SAFETY: the pages are an initialized part of the arena, and `self` owns them.
            Self::Arena(pages) => unsafe { &*pages.get_pages() },
            Self::Heap(buffer) => buffer,
        }
    }
}

impl DerefMut for ReadBuffer {
    #[inline]
    fn deref_mut(&mut self) -> &mut [u8] {
        match self {
            // SAFETY: as in `deref`, and `self` is borrowed exclusively.
            Self::Arena(pages) => unsafe { &mut *pages.get_pages() },
            Self::Heap(buffer) => buffer,
        }
    }
}

impl AsRef<[u8]> for ReadBuffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]

        #[test]
        fn buffers_never_overlap_and_return_their_pages(
            steps in vec((prop_oneof![1..4usize, 1..70usize], any::<u8>()), 0..250),
        ) {
            let (pool, mut buffers) = (BufferPool::new(0), Vec::new());
            for (number, (page_count, choice)) in (0..=u8::MAX).zip(steps) {
                let mut buffer = pool.take_buffer(page_count);
                prop_assert_eq!(buffer.len(), page_count * PAGE_BYTES);
                let is_in_arena = matches!(buffer, ReadBuffer::Arena(_));
                prop_assert_eq!(pool.is_in_registered_range(&buffer), is_in_arena);
                buffer.chunks_mut(PAGE_BYTES).for_each(|page| page[0] = number);
                buffers.push((number, buffer));
                if choice % 3 == 0 {
                    buffers.swap_remove(usize::from(choice) % buffers.len());
                }
            }
            for (number, buffer) in buffers {
                prop_assert!(buffer.chunks(PAGE_BYTES).all(|page| page[0] == number));
            }
            prop_assert!(pool.free_masks.lock().iter().all(|mask| *mask == u64::MAX));
        }
    }
}
