//! The RAM tier's hash index. Readers take no lock and write nothing but a segment's count.
//!
//! A slot holds a hash tag, a segment id and an offset. A reader takes a reference to the segment
//! with that id, then checks that the slot is unchanged and the segment is not retired. The slot
//! then refers to that very segment, as [`IndexWriter`] retires a segment only once no slot does.
//!
//! A reader that only borrows records holds the whole segment table instead, and writes nothing. If
//! the table is still current after it has read its slots, each slot refers to a segment in it.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use arc_swap::ArcSwap;
use foldhash::quality::RandomState;
use smallvec::SmallVec;

use super::segment::{AtomicWords, ENTRY_ALIGNMENT, Entry, EntryId, EntryRef, Segment};
use crate::ExtentKey;
use crate::prefetch_line;

/// Two cache lines. A full bucket displaces one of its entries.
const BUCKET_SLOT_COUNT: usize = 16;
const FIELD_BITS: u32 = 24;
const FIELD_MASK: u64 = (1 << FIELD_BITS) - 1;
const TAG_SHIFT: u32 = 2 * FIELD_BITS;

/// A segment in the table. All copies of the table together hold one reference to it.
#[derive(Clone)]
struct SegmentSlot {
    address: usize,
    #[expect(clippy::redundant_allocation, reason = "the count of the inner `Arc` shows readers")]
    segment: Arc<Arc<Segment>>,
}

pub(super) struct Index {
    slots: AtomicWords,
    /// By segment id. A change replaces the table.
    segments: ArcSwap<Vec<Option<SegmentSlot>>>,
    hasher: RandomState,
}

/// Never 0, which marks an empty slot.
#[inline]
fn get_tag(hash: u64) -> u64 {
    (hash & 0xffff).max(1)
}

fn encode_slot(hash: u64, entry: &Entry) -> u64 {
    let position = (entry.get_offset() / ENTRY_ALIGNMENT) as u64;
    assert!(position <= FIELD_MASK);
    get_tag(hash) << TAG_SHIFT | (entry.get_segment_id() as u64) << FIELD_BITS | position
}

impl Index {
    pub fn get_size_bytes(&self) -> usize {
        size_of_val(self.slots.as_slice())
    }

    #[inline]
    pub fn compute_hash(&self, id: EntryId) -> u64 {
        self.hasher.hash_one(id)
    }

    #[inline]
    fn get_bucket(&self, hash: u64) -> &[AtomicU64; BUCKET_SLOT_COUNT] {
        let (buckets, _) = self.slots.as_slice().as_chunks();
        &buckets[((u128::from(hash) * buckets.len() as u128) >> 64) as usize]
    }

    #[inline]
    pub fn prefetch_bucket(&self, hash: u64) {
        let bucket = self.get_bucket(hash);
        prefetch_line(bucket);
        prefetch_line(&bucket[BUCKET_SLOT_COUNT / 2]);
    }

    /// The entries whose tag matches. This does not touch their memory.
    pub fn iter_candidates(&self, hash: u64) -> impl Iterator<Item = Entry> {
        self.get_bucket(hash)
            .iter()
            .filter_map(move |slot| self.load_slot(slot, Some(get_tag(hash))))
    }

    pub fn find_entry(&self, id: EntryId) -> Option<Entry> {
        self.iter_candidates(self.compute_hash(id)).find(|entry| entry.get_id() == id)
    }

    /// Calls `read` with the record of each request, from a whole extent or, with
    /// `has_single_records`, from an entry of its own, and with the positions of the absent ones.
    /// Each step runs over all requests and prefetches for the next, so that their CPU cache misses
    /// overlap. A prefetch that misses the TLB blocks retirement, so prefetches have loops of their
    /// own, which are short enough for the CPU to start them all.
    #[inline]
    pub fn borrow_records<T>(
        &self,
        requests: &[(ExtentKey, u32)],
        has_single_records: bool,
        is_hit: bool,
        read: impl FnOnce(&[&[u8]], &[usize]) -> T,
    ) -> T {
        let mut hashes = SmallVec::<[_; 16]>::with_capacity(requests.len());
        for &(key, index) in requests {
            let record_hash =
                has_single_records.then(|| self.compute_hash(EntryId::for_record(key, index)));
            hashes.push((self.compute_hash(EntryId::for_extent(key)), record_hash));
        }
        for &(extent_hash, record_hash) in &hashes {
            match record_hash {
                // An insert takes the first empty slot, and whole extents leave most slots empty.
                None => prefetch_line(self.get_bucket(extent_hash)),
                Some(hash) => [extent_hash, hash].into_iter().for_each(|h| self.prefetch_bucket(h)),
            }
        }
        // For each request, the first entry whose tag matches, and the record's position in it.
        let mut candidates = SmallVec::<[_; 16]>::with_capacity(requests.len());
        let _segments = loop {
            let segments = self.segments.load();
            let find_address = |hash| self.iter_addresses(&segments, hash).next();
            for (&(_, index), &(extent_hash, record_hash)) in requests.iter().zip(&hashes) {
                let in_extent = find_address(extent_hash).map(|address| (address, index));
                candidates.push(in_extent.or_else(|| Some((find_address(record_hash?)?, 0))));
            }
            for &(address, position) in candidates.iter().flatten() {
                EntryRef::prefetch_record(address, position);
            }
            if Arc::ptr_eq(&segments, &self.segments.load()) {
                break segments;
            }
            candidates.clear();
        };
        let mut records = SmallVec::<[&[u8]; 16]>::with_capacity(requests.len());
        let mut absent_positions = SmallVec::<[_; 16]>::new();
        // Holds the entries that were not the first with their tag.
        let mut other_entries = Vec::new();
        for (&(key, index), candidate) in requests.iter().zip(&candidates) {
            let ids = [(EntryId::for_extent(key), index), (EntryId::for_record(key, index), 0)];
            let entry = candidate.and_then(|(address, _)| {
                // SAFETY: the slot was stored from an `Entry` of a segment that `_segments` holds
                // until the end of this function: see the module.
                let entry = unsafe { EntryRef::from_address(address) };
                if let Some(&(_, position)) = ids.iter().find(|id| id.0 == entry.get_id()) {
                    return Some((entry, position));
                }
                let (entry, position) = ids
                    .iter()
                    .find_map(|&(id, position)| Some((self.find_entry(id)?, position)))?;
                let address = entry.get_address();
                other_entries.push(entry);
                // SAFETY: `other_entries` holds the entry until the end of this function.
                Some((unsafe { EntryRef::from_address(address) }, position))
            });
            let record = entry.and_then(|(entry, position)| {
                if is_hit {
                    entry.record_hit();
                }
                entry.get_record(position)
            });
            if record.is_none() {
                absent_positions.push(records.len());
            }
            records.push(record.unwrap_or_default());
        }
        // A typical record ends in another page than it starts in.
        for record in records.iter().filter(|record| !record.is_empty()) {
            prefetch_line(record.as_ptr());
            prefetch_line(&record[record.len() - 1]);
        }
        read(&records, &absent_positions)
    }

    /// The addresses of the entries whose tag matches. They are valid only if `segments` is still
    /// the current table afterwards.
    #[inline]
    fn iter_addresses(
        &self,
        segments: &[Option<SegmentSlot>],
        hash: u64,
    ) -> impl Iterator<Item = usize> {
        let values = self.get_bucket(hash).iter().map(|slot| slot.load(SeqCst));
        values.filter(move |value| value >> TAG_SHIFT == get_tag(hash)).filter_map(|value| {
            let segment = segments.get((value >> FIELD_BITS & FIELD_MASK) as usize)?.as_ref()?;
            Some(segment.address + (value & FIELD_MASK) as usize * ENTRY_ALIGNMENT)
        })
    }

    fn get_segment(&self, id: usize) -> Option<Arc<Segment>> {
        Some(Arc::clone(&self.segments.load().get(id)?.as_ref()?.segment))
    }

    /// Repeats only when a writer has changed the slot meanwhile.
    #[inline]
    fn load_slot(&self, slot: &AtomicU64, tag: Option<u64>) -> Option<Entry> {
        loop {
            let value = slot.load(SeqCst);
            if tag.map_or(value == 0, |tag| value >> TAG_SHIFT != tag) {
                return None;
            }
            if let Some(segment) = self.get_segment((value >> FIELD_BITS & FIELD_MASK) as usize)
                && slot.load(SeqCst) == value
                && !segment.is_retired.load(SeqCst)
            {
                // SAFETY: the slot was stored from an `Entry` of this segment: see the module.
                return Some(unsafe {
                    Entry::from_offset(segment, (value & FIELD_MASK) as usize * ENTRY_ALIGNMENT)
                });
            }
        }
    }
}

/// The only means of changing an index.
pub(super) struct IndexWriter {
    pub index: Arc<Index>,
    /// For each segment id, the slots that refer to it.
    slot_counts: Vec<u32>,
}

impl IndexWriter {
    pub fn new(slot_count: usize, segment_count: usize) -> Option<Self> {
        assert!(segment_count as u64 <= FIELD_MASK);
        let index = Index {
            slots: AtomicWords::new(slot_count.max(1).next_multiple_of(BUCKET_SLOT_COUNT))?,
            segments: ArcSwap::default(),
            hasher: RandomState::default(),
        };
        Some(Self { index: Arc::new(index), slot_counts: vec![0; segment_count] })
    }

    /// The share of the slots that are in use.
    pub fn get_load_factor(&self) -> f64 {
        let used_count: u64 = self.slot_counts.iter().copied().map(u64::from).sum();
        used_count as f64 / self.index.slots.as_slice().len() as f64
    }

    pub fn add_segment(&mut self, segment: Arc<Segment>) {
        let (id, address) = (segment.id, segment.address);
        assert!(
            self.replace_segment(id, Some(SegmentSlot { address, segment: Arc::new(segment) }))
                .is_none()
        );
    }

    fn replace_segment(&mut self, id: usize, slot: Option<SegmentSlot>) -> Option<SegmentSlot> {
        let mut segments = Vec::clone(&self.index.segments.load());
        segments.resize(segments.len().max(id + 1), None);
        let previous_slot = std::mem::replace(&mut segments[id], slot);
        self.index.segments.store(Arc::new(segments));
        previous_slot
    }

    /// Afterwards, each reader that may have seen a slot's earlier value shows in the reference
    /// counts of these segments: an earlier table holds a reference of its own.
    pub fn renew_segments(&mut self, ids: &[usize]) {
        let mut segments = Vec::clone(&self.index.segments.load());
        for &id in ids {
            let slot = segments[id].as_mut().expect("a renewed segment is in the table");
            slot.segment = Arc::new(Arc::clone(&slot.segment));
        }
        self.index.segments.store(Arc::new(segments));
    }

    /// Does nothing, and returns false, if a slot refers to the segment.
    pub fn try_retire_segment(&mut self, id: usize) -> bool {
        let is_empty = self.slot_counts[id] == 0;
        if is_empty && let Some(slot) = self.replace_segment(id, None) {
            slot.segment.is_retired.store(true, SeqCst);
        }
        is_empty
    }

    /// Returns the entry that had the same id, or the one displaced from a full bucket.
    pub fn insert_entry(&mut self, entry: &Entry) -> Option<Entry> {
        let (index, id) = (&*self.index, entry.get_id());
        assert!(
            index.get_segment(entry.get_segment_id()).is_some_and(|segment| entry.is_in(&segment))
        );
        let hash = index.compute_hash(id);
        let bucket = index.get_bucket(hash);
        let has_same_id = |slot: &&AtomicU64| {
            index.load_slot(slot, Some(get_tag(hash))).is_some_and(|other| other.get_id() == id)
        };
        // A single record is also on the disk, and a small entry is the least to lose.
        let get_value = |slot: &&AtomicU64| {
            index.load_slot(slot, None).map(|other| {
                let hit_count = other.get_header().hit_count.load(SeqCst);
                (other.get_id().is_whole_extent(), hit_count, other.get_size_bytes())
            })
        };
        let slot = (bucket.iter().find(has_same_id))
            .or_else(|| bucket.iter().find(|slot| slot.load(SeqCst) == 0))
            .or_else(|| bucket.iter().min_by_key(get_value))
            .expect("a bucket has slots");
        let replaced = index.load_slot(slot, None);
        slot.store(encode_slot(hash, entry), SeqCst);
        self.slot_counts[entry.get_segment_id()] += 1;
        replaced.inspect(|replaced| self.slot_counts[replaced.get_segment_id()] -= 1)
    }

    pub fn remove_entry(&mut self, entry: &Entry) -> bool {
        let is_removed = self.find_slot(entry).map(|slot| slot.store(0, SeqCst)).is_some();
        self.slot_counts[entry.get_segment_id()] -= u32::from(is_removed);
        is_removed
    }

    fn find_slot(&self, entry: &Entry) -> Option<&AtomicU64> {
        let hash = self.index.compute_hash(entry.get_id());
        let value = encode_slot(hash, entry);
        self.index
            .get_bucket(hash)
            .iter()
            .find(|slot| slot.load(SeqCst) == value)
            .filter(|_| !entry.is_retired())
    }
}

#[cfg(test)]
mod tests {
    use super::super::segment::{CountedMapping, Reservation, compute_entry_bytes};
    use super::*;

    #[test]
    fn entries_with_one_tag_in_one_bucket_are_told_apart() {
        let mut writer = IndexWriter::new(BUCKET_SLOT_COUNT, 1).unwrap();
        let index = writer.index.clone();
        let segment = Segment::new(0, CountedMapping::new(4096, Arc::default()).unwrap());
        writer.add_segment(segment.clone());
        let has_tag = |key: &_| get_tag(index.compute_hash(EntryId::for_extent(*key))) == 7;
        let keys: Vec<_> = (0..).map(ExtentKey).filter(has_tag).take(4).collect();
        let ids = [keys[0], keys[1]].map(EntryId::for_extent);
        let size_bytes = compute_entry_bytes(2, 1);
        for (number, id) in ids.into_iter().chain([EntryId::for_record(keys[2], 0)]).enumerate() {
            // SAFETY: each range of the new segment is reserved once.
            let range =
                unsafe { Reservation::new(segment.clone(), number * size_bytes, size_bytes) };
            writer.insert_entry(&range.write_entry(id, &[0, 1], &[number as u8], 0));
        }
        let requests: Vec<_> = keys.iter().map(|&key| (key, 0)).collect();
        index.borrow_records(&requests, true, true, |records, absent_positions| {
            assert_eq!(records, [&[0][..], &[1], &[2], &[]]);
            assert_eq!(absent_positions, [3]);
        });
    }
}
