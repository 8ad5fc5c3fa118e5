//! The buffers of reads. Small ones are slots of one arena, which each ring registers with the
//! kernel, so that a read pins no pages.
//!
//! Soundness: a slot is either in the free list or owned by one [`ReadBuffer`].

use std::alloc::{Layout, alloc_zeroed, dealloc, handle_alloc_error};
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use parking_lot::Mutex;

use super::device::PageBuffer;
use super::format::PAGE_BYTES;

/// A record of up to 8 KB spans at most this many pages.
const SLOT_PAGE_COUNT: usize = 3;
pub(super) const SLOT_BYTES: usize = SLOT_PAGE_COUNT * PAGE_BYTES;
/// In a huge page, a slot is one segment of a request to the device.
const HUGE_PAGE_BYTES: usize = 2 << 20;
pub(super) const ARENA_BYTES: usize = 2 * HUGE_PAGE_BYTES;
const ARENA_LAYOUT: Layout = match Layout::from_size_align(ARENA_BYTES, HUGE_PAGE_BYTES) {
    Ok(layout) => layout,
    Err(_) => panic!("HUGE_PAGE_BYTES is not a power of two"),
};

pub(super) struct BufferPool {
    /// With exposed provenance.
    arena_address: usize,
    /// Last in, first out.
    free_offsets: Mutex<Vec<usize>>,
}

impl BufferPool {
    pub fn new() -> Arc<Self> {
        // SAFETY: the layout is not empty.
        let arena = unsafe { alloc_zeroed(ARENA_LAYOUT) };
        if arena.is_null() {
            handle_alloc_error(ARENA_LAYOUT);
        }
        // SAFETY: the range is allocated, and the advice does not change its contents.
        unsafe { libc::madvise(arena.cast(), ARENA_BYTES, libc::MADV_HUGEPAGE) };
        let offsets = (0..ARENA_BYTES / SLOT_BYTES).rev().map(|slot| slot * SLOT_BYTES);
        Arc::new(Self {
            arena_address: arena as usize,
            free_offsets: Mutex::new(offsets.collect()),
        })
    }

    pub fn get_arena(&self) -> libc::iovec {
        libc::iovec { iov_base: self.arena_address as *mut _, iov_len: ARENA_BYTES }
    }

    /// The contents are those of an earlier read.
    pub fn take_buffer(self: &Arc<Self>, page_count: usize) -> ReadBuffer {
        let offset = (page_count <= SLOT_PAGE_COUNT).then(|| self.free_offsets.lock().pop());
        match offset.flatten() {
            Some(offset) => ReadBuffer::Slot(Slot { pool: self.clone(), offset, page_count }),
            None => ReadBuffer::Heap(PageBuffer::new(page_count)),
        }
    }
}

impl Drop for BufferPool {
    fn drop(&mut self) {
        // SAFETY: `new` allocated the arena with this layout, and each slot in use holds the pool.
        unsafe { dealloc(self.arena_address as *mut u8, ARENA_LAYOUT) };
    }
}

pub(super) struct Slot {
    pool: Arc<BufferPool>,
    offset: usize,
    page_count: usize,
}

impl Slot {
    fn get_pages(&self) -> *mut [u8] {
        let address = self.pool.arena_address + self.offset;
        std::ptr::slice_from_raw_parts_mut(address as *mut u8, self.page_count * PAGE_BYTES)
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.pool.free_offsets.lock().push(self.offset);
    }
}

/// Whole pages, whose address does not change when the buffer is moved.
pub(super) enum ReadBuffer {
    Slot(Slot),
    Heap(PageBuffer),
}

impl Deref for ReadBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            // SAFETY: the slot is an initialized part of the arena, and `self` owns it.
            Self::Slot(slot) => unsafe { &*slot.get_pages() },
            Self::Heap(buffer) => buffer,
        }
    }
}

impl DerefMut for ReadBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        match self {
            // SAFETY: as in `deref`, and `self` is borrowed exclusively.
            Self::Slot(slot) => unsafe { &mut *slot.get_pages() },
            Self::Heap(buffer) => buffer,
        }
    }
}

impl AsRef<[u8]> for ReadBuffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}
