//! The memory of the RAM tier: mappings, the segments in them, and the entries in segments.
//!
//! Soundness: a range of a segment is written only through its [`Reservation`], and is immutable
//! (atomics aside) from then until `Space` has found it without readers. Every reader holds the
//! segment's `Arc`.

use std::marker::PhantomData;
use std::ptr::NonNull;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64, AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;

use crate::prefetch_line;
use crate::{Extent, ExtentKey};

pub(super) const ENTRY_ALIGNMENT: usize = align_of::<Header>();
/// Hits are counted up to here, so that a hot entry's header is not written again.
const MAX_HIT_COUNT: u8 = 7;
const MIN_PAGE_BYTES: usize = 4096;

/// Zeroed anonymous memory, in huge pages where the kernel allows.
struct Mapping {
    address: NonNull<u8>,
    size_bytes: usize,
}

// SAFETY: a mapping owns plain memory, and gives no unsynchronized access to it.
unsafe impl Send for Mapping {}
// SAFETY: as above.
unsafe impl Sync for Mapping {}

impl Mapping {
    fn new(size_bytes: usize) -> Option<Self> {
        let (protection, flags) =
            (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
        // SAFETY: a new anonymous mapping aliases nothing, and stays zeroed.
        unsafe {
            let address = libc::mmap(std::ptr::null_mut(), size_bytes, protection, flags, -1, 0);
            if address == libc::MAP_FAILED {
                return None;
            }
            libc::madvise(address, size_bytes, libc::MADV_HUGEPAGE);
            Some(Self { address: NonNull::new(address.cast())?, size_bytes })
        }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: this is the range that `new` mapped, and nothing borrows it.
        unsafe { libc::munmap(self.address.as_ptr().cast(), self.size_bytes) };
    }
}

/// An array of atomics, initially 0, that takes memory only where it is written.
pub(super) struct AtomicWords(Mapping);

impl AtomicWords {
    pub fn new(word_count: usize) -> Option<Self> {
        Mapping::new(word_count * 8).map(Self)
    }

    pub fn as_slice(&self) -> &[AtomicU64] {
        // SAFETY: the mapping is aligned and initialized, and is only accessed through this slice.
        unsafe { std::slice::from_raw_parts(self.0.address.as_ptr().cast(), self.0.size_bytes / 8) }
    }
}

/// A mapping that counts in a total for as long as it exists.
pub(super) struct CountedMapping {
    mapping: Mapping,
    total_bytes: Arc<AtomicUsize>,
}

impl CountedMapping {
    pub fn new(size_bytes: usize, total_bytes: Arc<AtomicUsize>) -> Option<Self> {
        let mapping = Mapping::new(size_bytes)?;
        total_bytes.fetch_add(size_bytes, Relaxed);
        Some(Self { mapping, total_bytes })
    }

    /// `MADV_POPULATE_WRITE` would block every `mmap` of the process meanwhile.
    pub fn touch_pages(&mut self) {
        for offset in (0..self.mapping.size_bytes).step_by(MIN_PAGE_BYTES) {
            // SAFETY: the offset is inside the mapping, which is borrowed exclusively.
            unsafe { self.mapping.address.add(offset).write_volatile(0) };
        }
    }
}

impl Drop for CountedMapping {
    fn drop(&mut self) {
        self.total_bytes.fetch_sub(self.mapping.size_bytes, Relaxed);
    }
}

pub(super) struct Segment {
    pub id: usize,
    /// The mapping's address, with exposed provenance.
    pub address: usize,
    /// Set when the index no longer refers to the segment, before its id is reused.
    pub is_retired: AtomicBool,
    memory: CountedMapping,
}

impl Segment {
    pub fn new(id: usize, memory: CountedMapping) -> Arc<Self> {
        let address = memory.mapping.address.as_ptr() as usize;
        Arc::new(Self { id, address, is_retired: false.into(), memory })
    }

    pub fn get_size_bytes(&self) -> usize {
        self.memory.mapping.size_bytes
    }
}

/// Names a whole extent, or one record of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct EntryId {
    key: ExtentKey,
    record_index: u32,
}

impl EntryId {
    pub fn for_extent(key: ExtentKey) -> Self {
        Self { key, record_index: u32::MAX }
    }

    /// No extent has a record at `u32::MAX`, nor at the index that replaces it here.
    pub fn for_record(key: ExtentKey, record_index: u32) -> Self {
        Self { key, record_index: record_index.min(u32::MAX - 1) }
    }

    pub fn get_key(self) -> ExtentKey {
        self.key
    }

    pub fn is_whole_extent(self) -> bool {
        self == Self::for_extent(self.key)
    }
}

/// Followed by the offsets of the records, then by their bytes.
#[repr(C, align(16))]
pub(super) struct Header {
    key: ExtentKey,
    record_index: u32,
    offset_count: u32,
    data_bytes: u32,
    pub hit_count: AtomicU8,
}

pub(super) fn compute_entry_bytes(offset_count: usize, data_bytes: usize) -> usize {
    (size_of::<Header>() + offset_count * 4 + data_bytes).next_multiple_of(ENTRY_ALIGNMENT)
}

/// The exclusive right to write a range of a segment.
pub(super) struct Reservation {
    segment: Arc<Segment>,
    offset: usize,
    size_bytes: usize,
}

impl Reservation {
    /// # Safety
    /// No reader and no other reservation may use the range.
    pub unsafe fn new(segment: Arc<Segment>, offset: usize, size_bytes: usize) -> Self {
        assert!(offset.is_multiple_of(ENTRY_ALIGNMENT));
        assert!(offset + size_bytes <= segment.get_size_bytes());
        Self { segment, offset, size_bytes }
    }

    pub fn write_entry(self, id: EntryId, offsets: &[u32], data: &[u8], hit_count: u8) -> Entry {
        assert_eq!(compute_entry_bytes(offsets.len(), data.len()), self.size_bytes);
        let header = Header {
            key: id.key,
            record_index: id.record_index,
            offset_count: offsets.len().try_into().expect("an extent has under 2^32 records"),
            data_bytes: data.len().try_into().expect("an extent is under 4 GiB"),
            hit_count: hit_count.into(),
        };
        let entry = Entry { segment: self.segment, offset: self.offset };
        let header_address = entry.get_address() as *mut Header;
        // SAFETY: the reserved range is aligned, has the asserted size, and has no other user.
        unsafe {
            header_address.write(header);
            let offsets_address = header_address.add(1).cast::<u32>();
            offsets_address.copy_from_nonoverlapping(offsets.as_ptr(), offsets.len());
            offsets_address
                .add(offsets.len())
                .cast::<u8>()
                .copy_from_nonoverlapping(data.as_ptr(), data.len());
        }
        entry
    }
}

/// A completely written entry. It keeps its segment's freed ranges from reuse.
#[derive(Clone)]
pub(super) struct Entry {
    segment: Arc<Segment>,
    offset: usize,
}

impl Entry {
    /// # Safety
    /// `offset` must be that of an `Entry` in this segment, whose writing happened before the call.
    pub unsafe fn from_offset(segment: Arc<Segment>, offset: usize) -> Self {
        Self { segment, offset }
    }

    pub fn get_segment_id(&self) -> usize {
        self.segment.id
    }

    pub fn is_in(&self, segment: &Arc<Segment>) -> bool {
        Arc::ptr_eq(&self.segment, segment)
    }

    pub fn is_retired(&self) -> bool {
        self.segment.is_retired.load(Relaxed)
    }

    pub fn get_offset(&self) -> usize {
        self.offset
    }

    pub fn get_address(&self) -> usize {
        self.segment.address + self.offset
    }

    pub fn borrow_entry(&self) -> EntryRef<'_> {
        // SAFETY: the entry is written, and `self` keeps the segment mapped.
        unsafe { EntryRef::from_address(self.get_address()) }
    }

    pub fn get_header(&self) -> &Header {
        self.borrow_entry().get_header()
    }

    pub fn get_contents(&self) -> (&[u32], &[u8]) {
        self.borrow_entry().get_contents()
    }

    pub fn get_id(&self) -> EntryId {
        self.borrow_entry().get_id()
    }

    pub fn get_size_bytes(&self) -> usize {
        compute_entry_bytes(
            self.get_header().offset_count as usize,
            self.get_header().data_bytes as usize,
        )
    }

    pub fn into_record(self, position: u32) -> Option<Bytes> {
        let bounds = self.get_contents().0.get(position as usize..position as usize + 2)?;
        let (start, end) = (bounds[0], bounds[1]);
        Some(Bytes::from_owner(EntrySlice { entry: self, start, end }))
    }

    pub fn into_extent(self) -> Extent {
        let (offsets, end) = (self.get_contents().0.to_vec(), self.get_header().data_bytes);
        Extent::new(Bytes::from_owner(EntrySlice { entry: self, start: 0, end }), offsets)
    }
}

/// A completely written entry whose segment something else keeps mapped for `'a`.
#[derive(Clone, Copy)]
pub(super) struct EntryRef<'a> {
    header: *const Header,
    lifetime: PhantomData<&'a Segment>,
}

impl<'a> EntryRef<'a> {
    /// # Safety
    /// `address` must be that of an entry whose writing happened before the call, in a segment that
    /// lives for `'a`.
    pub unsafe fn from_address(address: usize) -> Self {
        Self { header: address as *const Header, lifetime: PhantomData }
    }

    /// Starts loading what `get_id` and `get_record` read, for an entry at `address`.
    #[inline]
    pub fn prefetch_record(address: usize, position: u32) {
        let header = address as *const Header;
        prefetch_line(header);
        prefetch_line(header.wrapping_add(1).cast::<u32>().wrapping_add(position as usize));
    }

    #[inline]
    pub fn get_header(self) -> &'a Header {
        // SAFETY: `write_entry` wrote the header, and the segment is mapped for `'a`.
        unsafe { &*self.header }
    }

    #[inline]
    pub fn get_contents(self) -> (&'a [u32], &'a [u8]) {
        let (offset_count, data_bytes) =
            (self.get_header().offset_count as usize, self.get_header().data_bytes as usize);
        // SAFETY: `write_entry` wrote both arrays at these addresses and with these lengths.
        unsafe {
            let offsets = self.header.add(1).cast::<u32>();
            let data = offsets.add(offset_count).cast::<u8>();
            (
                std::slice::from_raw_parts(offsets, offset_count),
                std::slice::from_raw_parts(data, data_bytes),
            )
        }
    }

    #[inline]
    pub fn get_id(self) -> EntryId {
        EntryId { key: self.get_header().key, record_index: self.get_header().record_index }
    }

    #[inline]
    pub fn get_record(self, position: u32) -> Option<&'a [u8]> {
        let (offsets, data) = self.get_contents();
        let bounds = offsets.get(position as usize..position as usize + 2)?;
        data.get(bounds[0] as usize..bounds[1] as usize)
    }

    /// Concurrent hits may count as one.
    #[inline]
    pub fn record_hit(self) {
        let hit_count = self.get_header().hit_count.load(Relaxed);
        if hit_count < MAX_HIT_COUNT {
            self.get_header().hit_count.store(hit_count + 1, Relaxed);
        }
    }
}

struct EntrySlice {
    entry: Entry,
    start: u32,
    end: u32,
}

impl AsRef<[u8]> for EntrySlice {
    fn as_ref(&self) -> &[u8] {
        &self.entry.get_contents().1[self.start as usize..self.end as usize]
    }
}
