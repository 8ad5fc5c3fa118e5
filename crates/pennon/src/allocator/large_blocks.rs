//! A bounded pool of freed large blocks, for a process whose allocator returns memory at once.
//!
//! Each load and each merge would otherwise take a page fault for every page of its buffers, and
//! interrupt all threads to unmap them. See `journal/resident-memory.md`.

use std::sync::{
    Mutex,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use mimalloc::sys;

const MIN_BLOCK_BYTES: usize = 32 << 10;
const MAX_BLOCK_COUNT: usize = 128;
/// A larger part of the capacity, as a divisor, would displace too many other blocks.
const MAX_BLOCK_DIVISOR: usize = 4;

struct Block {
    pointer: *mut u8,
    size_bytes: usize,
}

/// The oldest block comes first. It never allocates.
struct Blocks(arrayvec::ArrayVec<Block, MAX_BLOCK_COUNT>);

// SAFETY: the pool owns its blocks, and mimalloc lets any thread free them.
unsafe impl Send for Blocks {}

pub(super) struct LargeBlockPool {
    capacity_bytes: AtomicUsize,
    blocks: Mutex<Blocks>,
}

impl LargeBlockPool {
    /// It keeps nothing until it has a capacity.
    pub const fn new() -> Self {
        let blocks = Mutex::new(Blocks(arrayvec::ArrayVec::new_const()));
        Self { capacity_bytes: AtomicUsize::new(0), blocks }
    }

    pub fn set_capacity(&self, capacity_bytes: usize) {
        self.capacity_bytes.store(capacity_bytes, Relaxed);
    }

    #[inline]
    fn is_pooled(&self, size_bytes: usize) -> bool {
        size_bytes >= MIN_BLOCK_BYTES
            && size_bytes <= self.capacity_bytes.load(Relaxed) / MAX_BLOCK_DIVISOR
    }

    /// The newest block that has `size_bytes` and at most a quarter more.
    #[inline]
    pub fn take_block(&self, size_bytes: usize, alignment: usize) -> Option<*mut u8> {
        if !self.is_pooled(size_bytes) {
            return None;
        }
        // A thread must not wait for one of lower priority that was preempted.
        let blocks = &mut self.blocks.try_lock().ok()?.0;
        let sizes = size_bytes..=size_bytes + size_bytes / 4;
        let index = blocks.iter().rposition(|block| {
            sizes.contains(&block.size_bytes) && block.pointer.addr().is_multiple_of(alignment)
        })?;
        Some(blocks.remove(index).pointer)
    }

    /// Returns false if the caller must free the block.
    ///
    /// # Safety
    /// `pointer` must be an unused block of mimalloc, of at least `size_bytes`.
    #[inline]
    pub unsafe fn put_block(&self, pointer: *mut u8, size_bytes: usize) -> bool {
        if !self.is_pooled(size_bytes) {
            return false;
        }
        let Ok(mut guard) = self.blocks.try_lock() else { return false };
        // SAFETY: the block is mimalloc's.
        let size_bytes = unsafe { sys::mi_usable_size(pointer.cast()) };
        let blocks = &mut guard.0;
        let total_bytes = size_bytes + blocks.iter().map(|block| block.size_bytes).sum::<usize>();
        let mut excess_bytes = total_bytes.saturating_sub(self.capacity_bytes.load(Relaxed));
        let mut evicted_blocks = arrayvec::ArrayVec::<_, MAX_BLOCK_COUNT>::new();
        while (excess_bytes > 0 || blocks.is_full())
            && let Some(block) = blocks.pop_at(0)
        {
            excess_bytes = excess_bytes.saturating_sub(block.size_bytes);
            evicted_blocks.push(block.pointer);
        }
        blocks.push(Block { pointer, size_bytes });
        drop(guard);
        // SAFETY: the pool owned these blocks.
        evicted_blocks.into_iter().for_each(|pointer| unsafe { sys::mi_free(pointer.cast()) });
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pool_keeps_the_newest_blocks_within_its_capacity_for_requests_of_similar_size() {
        const BLOCK_BYTES: usize = 1 << 20;
        let pool = LargeBlockPool::new();
        // SAFETY: each block is new, and is freed unless the pool takes it.
        let put_new_block = || unsafe {
            let pointer = sys::mi_malloc(BLOCK_BYTES);
            let is_taken = pool.put_block(pointer.cast(), BLOCK_BYTES);
            is_taken.then_some(pointer.cast::<u8>()).or_else(|| {
                sys::mi_free(pointer);
                None
            })
        };
        assert_eq!(put_new_block(), None);
        pool.set_capacity(BLOCK_BYTES * 19 / 2);
        let pointers: Vec<_> = (0..20).map(|_| put_new_block().unwrap()).collect();
        for (size_bytes, alignment) in
            [(2 * BLOCK_BYTES, 8), (BLOCK_BYTES / 2, 8), (BLOCK_BYTES, 1 << 40)]
        {
            assert_eq!(pool.take_block(size_bytes, alignment), None);
        }
        let taken: Vec<_> = std::iter::from_fn(|| pool.take_block(BLOCK_BYTES, 8)).collect();
        assert!((7..=9).contains(&taken.len()), "{}", taken.len());
        assert!(taken.iter().eq(pointers.iter().rev().take(taken.len())));
    }
}
