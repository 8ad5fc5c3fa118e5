//! The bytes of the cache file. Nothing here trusts them.
//!
//! The file is an array of regions. A region holds extents, each a whole number of
//! pages, and a table of them in its last 64th. A page is a checksum, the position of the first record
//! that starts in it, and a payload. The payloads of an extent form a stream of records, each
//! after its length.
//!
//! A page's checksum is seeded with the extent's key, a random nonce of that write, and the page's
//! number in the extent. So an old, torn, misplaced or overwritten page is never accepted, in
//! whatever order writes reached the disk, and the file needs no `fsync`.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::policy::Queue;
use crate::{Extent, ExtentKey};

pub(super) const PAGE_BYTES: usize = 4096;
const CHECKSUM_BYTES: usize = 8;
const PAGE_HEADER_BYTES: usize = CHECKSUM_BYTES + 2;
const PAYLOAD_BYTES: usize = PAGE_BYTES - PAGE_HEADER_BYTES;
const LENGTH_BYTES: usize = 4;

const MAGIC: &[u8; 7] = b"PNNCACH";
pub(super) const FORMAT_VERSION: u8 = 4;
/// A region ends with its table's magic and format version, length and checksum.
const FOOTER_BYTES: usize = 24;
/// A bound on the encoded size of a table's entry, without its layout's words.
const TABLE_ENTRY_BYTES: usize = 19 + 10 + 5 + 5 + 2;
/// Each page for extents pays for this many bytes of its region's table. The table's own pages pay
/// for its fixed part.
const TABLE_BYTES_PER_PAGE: usize = 64;

/// The pages of a region that can hold extents.
pub(super) fn count_extent_pages(region_page_count: u32) -> u32 {
    region_page_count - region_page_count / (PAGE_BYTES / TABLE_BYTES_PER_PAGE) as u32
}

/// The page in which each record starts, in unary: record `i` starts in page `p` if the set bit
/// number `i` is at position `i + p`. A last set bit gives the last page. That is one bit for each
/// record and one for each page.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Layout(Box<[u64]>);

/// Consecutive records, and the pages of their extent that hold them.
#[derive(Clone, Debug)]
pub(super) struct RecordSpan {
    pub pages: Range<u32>,
    /// The earlier records that start in the first page.
    skipped_count: u32,
    record_count: u32,
}

impl RecordSpan {
    /// Adds the records up to the last of `later`, which makes `record_count` in all.
    pub fn extend_to(&mut self, later: &Self, record_count: u32) {
        (self.pages.end, self.record_count) = (later.pages.end, record_count);
    }
}

impl Layout {
    pub fn new(offsets: &[u32]) -> Self {
        let record_count = offsets.len() - 1;
        let get_bit = |index: usize| {
            let position = offsets[index] as usize + index * LENGTH_BYTES;
            index + position.saturating_sub(usize::from(index == record_count)) / PAYLOAD_BYTES
        };
        let mut words = vec![0; get_bit(record_count) / 64 + 1];
        (0..=record_count).map(get_bit).for_each(|bit| words[bit / 64] |= 1 << (bit % 64));
        Self(words.into())
    }

    pub fn prefetch_words(&self) {
        crate::prefetch_line(self.0.as_ptr());
    }

    pub fn get_size_bytes(&self) -> usize {
        size_of_val(&*self.0)
    }

    /// A bound on the bytes that the extent adds to its region's table.
    fn get_table_bytes(&self) -> usize {
        TABLE_ENTRY_BYTES + 10 * self.0.len()
    }

    /// The pages that the extent occupies. With tiny records they are more than it fills, so that
    /// the region's table has room for its layout.
    pub fn get_allocated_page_count(&self) -> u32 {
        self.get_page_count().max(self.get_table_bytes().div_ceil(TABLE_BYTES_PER_PAGE) as u32)
    }

    pub fn get_record_count(&self) -> u32 {
        self.0.iter().map(|word| word.count_ones()).sum::<u32>().saturating_sub(1)
    }

    pub fn get_page_count(&self) -> u32 {
        let record_count = self.get_record_count();
        self.find_set_bit(record_count).map_or(0, |bit| bit - record_count + 1)
    }

    /// `None` if the extent lacks one of the records.
    pub fn locate_records(&self, records: Range<u32>) -> Option<RecordSpan> {
        let (first_bit, end_bit) =
            (self.find_set_bit(records.start)?, self.find_set_bit(records.end)?);
        let is_set = |bit: &u32| self.0[*bit as usize / 64] >> (bit % 64) & 1 == 1;
        Some(RecordSpan {
            pages: first_bit - records.start..end_bit - records.end + 1,
            skipped_count: (0..first_bit).rev().take_while(is_set).count() as u32,
            record_count: records.len() as u32,
        })
    }

    fn find_set_bit(&self, mut rank: u32) -> Option<u32> {
        for (word_index, &word) in (0..).zip(&self.0) {
            match rank.checked_sub(word.count_ones()) {
                Some(remaining) => rank = remaining,
                None => {
                    return Some(
                        word_index * 64
                            + (0..rank).fold(word, |word, _| word & (word - 1)).trailing_zeros(),
                    );
                }
            }
        }
        None
    }
}

fn compute_page_checksum(
    page: &[u8],
    key: ExtentKey,
    nonce: u64,
    page_number: u32,
) -> [u8; CHECKSUM_BYTES] {
    let seed = xxh3_64_with_seed(&key.0.to_le_bytes(), nonce).wrapping_add(page_number.into());
    (crc_fast::crc64_nvme(&page[CHECKSUM_BYTES..]) ^ seed).to_le_bytes()
}

/// Splits `length` bytes at a position of the record stream into ranges of the pages.
fn iter_payload_ranges(mut position: usize, length: usize) -> impl Iterator<Item = Range<usize>> {
    let end = position + length;
    std::iter::from_fn(move || {
        let length = (PAYLOAD_BYTES - position % PAYLOAD_BYTES).min(end - position);
        let start =
            position / PAYLOAD_BYTES * PAGE_BYTES + PAGE_HEADER_BYTES + position % PAYLOAD_BYTES;
        position += length;
        (length > 0).then_some(start..start + length)
    })
}

/// `pages` must have the page count of the extent's layout.
pub(super) fn encode_extent(extent: &Extent, key: ExtentKey, nonce: u64, pages: &mut [u8]) {
    pages.chunks_mut(PAGE_BYTES).for_each(|page| page[..PAGE_HEADER_BYTES].fill(0xff));
    let last_page_start = pages.len() - PAGE_BYTES;
    pages[last_page_start + PAGE_HEADER_BYTES..].fill(0);
    let mut position = 0;
    for record in extent.iter_records() {
        let first_record =
            &mut pages[position / PAYLOAD_BYTES * PAGE_BYTES..][CHECKSUM_BYTES..PAGE_HEADER_BYTES];
        if first_record == [0xff; 2] {
            first_record.copy_from_slice(&((position % PAYLOAD_BYTES) as u16).to_le_bytes());
        }
        for mut source in [&(record.len() as u32).to_le_bytes(), record] {
            for range in iter_payload_ranges(position, source.len()) {
                position += range.len();
                let (head, tail) = source.split_at(range.len());
                pages[range].copy_from_slice(head);
                source = tail;
            }
        }
    }
    for (page_number, page) in (0..).zip(pages.chunks_mut(PAGE_BYTES)) {
        let checksum = compute_page_checksum(page, key, nonce, page_number);
        page[..CHECKSUM_BYTES].copy_from_slice(&checksum);
    }
}

/// Whether `pages`, from `first_page_number` of an extent on, are those that were written.
pub(super) fn are_pages_intact(
    pages: &[u8],
    key: ExtentKey,
    nonce: u64,
    first_page_number: u32,
) -> bool {
    (first_page_number..).zip(pages.chunks(PAGE_BYTES)).all(|(page_number, page)| {
        page[..CHECKSUM_BYTES] == compute_page_checksum(page, key, nonce, page_number)
    })
}

/// The start of each record, then the end of the last.
pub(super) type RecordOffsets = SmallVec<[u32; 2]>;

/// Makes the records of `span` contiguous in `pages` and returns their offsets there, unless
/// `pages` are not those that were written.
pub(super) fn decode_records(
    pages: &mut [u8],
    key: ExtentKey,
    nonce: u64,
    span: &RecordSpan,
) -> Option<RecordOffsets> {
    if pages.len() != span.pages.len() * PAGE_BYTES
        || !are_pages_intact(pages, key, nonce, span.pages.start)
    {
        return None;
    }
    let mut position =
        usize::from(u16::from_le_bytes(*pages.get(CHECKSUM_BYTES..)?.first_chunk()?));
    let (mut offsets, mut end) = (RecordOffsets::new(), None);
    for index in 0..span.skipped_count + span.record_count {
        let mut length = [0; LENGTH_BYTES];
        for (byte, offset) in
            length.iter_mut().zip(iter_payload_ranges(position, LENGTH_BYTES).flatten())
        {
            *byte = *pages.get(offset)?;
        }
        let (start, length) = (position + LENGTH_BYTES, u32::from_le_bytes(length) as usize);
        position = Some(start + length).filter(|end| *end <= span.pages.len() * PAYLOAD_BYTES)?;
        if index < span.skipped_count {
            continue;
        }
        // Bytes move only towards the start, over headers and lengths that have been read.
        let mut ranges = iter_payload_ranges(start, length).peekable();
        let end = end.get_or_insert_with(|| ranges.peek().map_or(0, |range| range.start));
        offsets.push(*end as u32);
        for range in ranges {
            if range.start != *end {
                pages.copy_within(range.clone(), *end);
            }
            *end += range.len();
        }
    }
    offsets.push(end.unwrap_or(0) as u32);
    Some(offsets)
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct TableEntry {
    pub key: u128,
    pub nonce: u64,
    /// Counted from the start of the region.
    pub first_page: u32,
    pub layout: Layout,
    pub queue: Queue,
    pub hit_count: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RegionTable {
    pub region_page_count: u32,
    pub entries: Vec<TableEntry>,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum TableError {
    /// The table needs this many bytes from the end of the region.
    Incomplete(usize),
    UnknownVersion(u8),
    /// The region is unused or damaged, or was written for another region size.
    Invalid,
}

impl RegionTable {
    /// The bytes that end the region.
    pub fn encode(&self) -> Vec<u8> {
        let body = postcard::to_stdvec(self).expect("encoding to a vector cannot fail");
        [
            &body,
            &MAGIC[..],
            &[FORMAT_VERSION],
            &(body.len() as u64).to_le_bytes(),
            &xxh3_64(&body).to_le_bytes(),
        ]
        .concat()
    }

    /// `tail` is the end of a region of `region_page_count` pages.
    pub fn decode(tail: &[u8], region_page_count: u32) -> Result<Self, TableError> {
        let (before_footer, footer) =
            tail.split_last_chunk::<FOOTER_BYTES>().ok_or(TableError::Invalid)?;
        let [[magic @ .., version], length, checksum] = footer.as_chunks::<8>().0 else {
            return Err(TableError::Invalid);
        };
        let length = u64::from_le_bytes(*length);
        if magic != MAGIC {
            return Err(TableError::Invalid);
        } else if *version != FORMAT_VERSION {
            return Err(TableError::UnknownVersion(*version));
        } else if length > (region_page_count as usize * PAGE_BYTES - FOOTER_BYTES) as u64 {
            return Err(TableError::Invalid);
        }
        let start = before_footer.len().checked_sub(length as usize);
        let body = &before_footer
            [start.ok_or(TableError::Incomplete(length as usize + FOOTER_BYTES))?..];
        let table = (xxh3_64(body).to_le_bytes() == *checksum)
            .then(|| postcard::from_bytes::<Self>(body).ok());
        let is_inside = |entry: &TableEntry| {
            let page_count = entry.layout.get_page_count();
            page_count > 0 && entry.first_page.saturating_add(page_count) <= region_page_count
        };
        let is_valid = |table: &Self| {
            table.region_page_count == region_page_count && table.entries.iter().all(is_inside)
        };
        table.flatten().filter(is_valid).ok_or(TableError::Invalid)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;

    const KEY: ExtentKey = ExtentKey(7);

    /// Lengths around the size of a page put records and their lengths on page boundaries.
    fn generate_records() -> impl Strategy<Value = Vec<Vec<u8>>> {
        let length = prop_oneof![
            0..4usize,
            0..200usize,
            PAYLOAD_BYTES - 10..PAYLOAD_BYTES + 2,
            0..20_000usize
        ];
        let record = (length, any::<u8>()).prop_map(|(length, seed)| {
            (0..length).map(|index| (index % 251) as u8 ^ seed).collect()
        });
        vec(record, 0..80)
    }

    fn encode_records(records: &[Vec<u8>], nonce: u64) -> (Layout, Vec<u8>) {
        let extent = Extent::from_records(records);
        let layout = Layout::new(extent.get_offsets());
        let mut pages = vec![0xaa; layout.get_page_count() as usize * PAGE_BYTES];
        encode_extent(&extent, KEY, nonce, &mut pages);
        (layout, pages)
    }

    fn decode_range(layout: &Layout, pages: &[u8], records: Range<u32>) -> Option<Extent> {
        let span = layout.locate_records(records)?;
        let pages = pages
            .get(span.pages.start as usize * PAGE_BYTES..span.pages.end as usize * PAGE_BYTES)?;
        let mut pages = pages.to_vec();
        let offsets = decode_records(&mut pages, KEY, 1, &span)?;
        Some(Extent::new(pages.into(), offsets.into_vec()))
    }

    proptest! {
        #[test]
        fn each_record_is_decoded_from_its_own_pages(records in generate_records()) {
            let (layout, pages) = encode_records(&records, 1);
            let record_count = records.len() as u32;
            prop_assert_eq!(layout.get_record_count(), record_count);
            prop_assert_eq!(decode_range(&layout, &pages, 0..record_count), Some(Extent::from_records(&records)));
            prop_assert!(layout.locate_records(record_count..record_count + 1).is_none());
            for (index, record) in (0..).zip(&records) {
                prop_assert_eq!(decode_range(&layout, &pages, index..index + 1), Some(Extent::from_records(&[record])));
                let page_count = layout.locate_records(index..index + 1).unwrap().pages.len();
                prop_assert!(page_count <= (record.len() + LENGTH_BYTES) / PAYLOAD_BYTES + 2);
            }
        }

        #[test]
        fn damaged_old_or_moved_page_is_refused(records in generate_records(), position: Index, damage in 0..3) {
            let (layout, mut pages) = encode_records(&records, 1);
            let position = position.index(pages.len());
            let page = position / PAGE_BYTES * PAGE_BYTES..(position / PAGE_BYTES + 1) * PAGE_BYTES;
            match damage {
                0 if page.start > 0 => pages.copy_within(..PAGE_BYTES, page.start),
                1 => pages[page.clone()].copy_from_slice(&encode_records(&records, 2).1[page]),
                _ => pages[position] ^= 0x10,
            }
            prop_assert_eq!(decode_range(&layout, &pages, 0..records.len() as u32), None);
        }

        #[test]
        fn arbitrary_pages_with_valid_checksums_do_not_panic(
            words in vec(any::<u64>(), 0..3),
            edits in vec((any::<Index>(), any::<u8>()), 0..200),
            records in (0..70u32, 0..5u32),
        ) {
            let layout = Layout(words.into());
            let mut pages = vec![0; layout.get_page_count().max(1) as usize * PAGE_BYTES];
            for (page_number, page) in (0..).zip(pages.chunks_mut(PAGE_BYTES)) {
                edits.iter().skip(page_number as usize).take(3).for_each(|(position, byte)| page[position.index(40)] = *byte);
                let checksum = compute_page_checksum(page, KEY, 1, page_number);
                page[..CHECKSUM_BYTES].copy_from_slice(&checksum);
            }
            let extent = decode_range(&layout, &pages, records.0..records.0 + records.1);
            prop_assert!(extent.is_none_or(|extent| extent.get_record_count() == records.1));
        }

        #[test]
        fn changed_table_is_refused_or_stays_inside_its_region(records in generate_records(), position: Index, byte in 1..=255u8) {
            let entry = TableEntry { key: u128::MAX, nonce: u64::MAX, first_page: 3, layout: encode_records(&records, 1).0, queue: Queue::Main, hit_count: u8::MAX };
            let max_bytes = FOOTER_BYTES + 10 + entry.layout.get_table_bytes();
            let table = RegionTable { region_page_count: 1024, entries: vec![entry] };
            let mut tail = table.encode();
            prop_assert!(tail.len() <= max_bytes);
            prop_assert_eq!(RegionTable::decode(&tail, 1024), Ok(table));
            prop_assert_eq!(RegionTable::decode(&tail, 2048), Err(TableError::Invalid));
            prop_assert_eq!(RegionTable::decode(&tail[1..], 1024), Err(TableError::Incomplete(tail.len())));
            let position = position.index(tail.len());
            tail[position] ^= byte;
            prop_assert!(RegionTable::decode(&tail, 1024).is_err());
            // With a matching checksum, the change reaches the parser.
            let (body, footer) = tail.split_last_chunk_mut::<FOOTER_BYTES>().unwrap();
            footer[16..].copy_from_slice(&xxh3_64(body).to_le_bytes());
            for entry in RegionTable::decode(&tail, 1024).into_iter().flat_map(|table| table.entries) {
                prop_assert!(entry.first_page + entry.layout.get_page_count() <= 1024);
            }
        }
    }
}
