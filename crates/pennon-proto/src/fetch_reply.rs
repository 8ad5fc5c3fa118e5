//! The reply to a fetch. The decoder copies no row, and the encoder copies only when asked.
//!
//! The layout, little-endian: the version, schema hash and placement epoch (8 bytes each); the
//! size of the schema and the number of entries (4 bytes each); the schema; one entry for each
//! requested row, with its row id (8 bytes) and size (4 bytes); and the rows. The highest bit of
//! the epoch is the miss flag.

use std::cell::Cell;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use pennon_core::{Result, RowId, Version, ensure, error};

use pennon_transport::Body;

const HEADER_BYTES: usize = 32;
const ENTRY_BYTES: usize = 12;
/// The byte of the header that holds the miss flag, and its bit.
const MISS_FLAG_OFFSET: usize = 23;
const MISS_FLAG_MASK: u8 = 0x80;
/// The size in the entry of an absent row.
const ABSENT: u32 = u32::MAX;
/// Copying a smaller part costs less than its slot in a vectored write.
const MIN_UNCOPIED_PART_BYTES: usize = 256;
/// Holds the replies that one connection queues before it writes them.
const BUFFER_BYTES: usize = 768 << 10;

thread_local! {
    /// Reused, so that it stays in the CPU's cache.
    static BUFFER: Cell<BytesMut> = Cell::new(BytesMut::new());
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FetchHeader {
    pub version: Version,
    /// The hash of the table's whole schema at `version`, whatever the projection.
    pub schema_hash: u64,
    /// The whole schema as an Arrow IPC stream, unless the request named its hash.
    pub schema: Option<Bytes>,
    pub placement_epoch: u64,
}

/// Takes the requested rows in request order.
pub struct FetchReplyEncoder {
    /// Everything before the rows.
    prefix: BytesMut,
    entry_count: u32,
    /// The first part is a placeholder for `prefix`.
    parts: Vec<Bytes>,
    /// The unused end of this thread's buffer, after the parts that were copied to it.
    buffer: BytesMut,
    /// Whether `buffer` is one that the thread does not keep.
    has_own_buffer: bool,
}

impl FetchReplyEncoder {
    pub fn new(header: &FetchHeader, expected_row_count: usize) -> Self {
        let schema = header.schema.as_deref().unwrap_or_default();
        let prefix_bytes = HEADER_BYTES + schema.len() + expected_row_count * ENTRY_BYTES;
        let mut buffer = BUFFER.take();
        // Returns to the start of the buffer once the replies in it have been sent.
        if !buffer.try_reclaim(BUFFER_BYTES) && buffer.capacity() < BUFFER_BYTES / 4 {
            buffer = BytesMut::with_capacity(BUFFER_BYTES);
        }
        buffer.reserve(prefix_bytes);
        let row_buffer = buffer.split_off(prefix_bytes);
        let mut prefix = buffer;
        prefix.put_u64_le(header.version.0);
        prefix.put_u64_le(header.schema_hash);
        prefix.put_u64_le(header.placement_epoch);
        prefix.put_u32_le(schema.len() as u32);
        prefix.put_u32_le(0);
        prefix.put_slice(schema);
        let mut parts = Vec::with_capacity(2);
        parts.push(Bytes::new());
        Self { prefix, entry_count: 0, parts, buffer: row_buffer, has_own_buffer: false }
    }

    /// Makes room for copies of `size_bytes`. Call it before the first row.
    #[inline]
    pub fn reserve_copied_bytes(&mut self, size_bytes: usize) {
        if size_bytes <= self.buffer.capacity() {
            return;
        }
        self.has_own_buffer = size_bytes > BUFFER_BYTES;
        let buffer = BytesMut::with_capacity(size_bytes.max(BUFFER_BYTES));
        BUFFER.set(std::mem::replace(&mut self.buffer, buffer));
    }

    pub fn push_absent(&mut self) {
        self.push_entry(RowId(0), ABSENT);
    }

    pub fn push_row(&mut self, row_id: RowId, row: Bytes) {
        self.push_row_parts(row_id, [row]);
    }

    /// Adds a row that is the concatenation of `parts`.
    pub fn push_row_parts(&mut self, row_id: RowId, parts: impl IntoIterator<Item = Bytes>) {
        let mut size = 0;
        for part in parts {
            size += part.len();
            if part.len() < MIN_UNCOPIED_PART_BYTES {
                self.buffer.extend_from_slice(&part);
            } else {
                self.flush_copied_parts();
                self.parts.push(part);
            }
        }
        self.push_entry(row_id, size as u32);
    }

    /// As [`Self::push_row_parts`], with a copy of every part.
    #[inline]
    pub fn copy_row_parts<'a>(&mut self, row_id: RowId, parts: impl IntoIterator<Item = &'a [u8]>) {
        let start = self.buffer.len();
        parts.into_iter().for_each(|part| self.buffer.extend_from_slice(part));
        self.push_entry(row_id, (self.buffer.len() - start) as u32);
    }

    pub fn finish(mut self) -> Body {
        self.flush_copied_parts();
        if !self.has_own_buffer {
            BUFFER.set(self.buffer);
        }
        self.prefix[HEADER_BYTES - 4..HEADER_BYTES]
            .copy_from_slice(&self.entry_count.to_le_bytes());
        self.parts[0] = self.prefix.freeze();
        self.parts.into()
    }

    #[inline]
    fn push_entry(&mut self, row_id: RowId, size: u32) {
        self.prefix.put_u64_le(row_id.0);
        self.prefix.put_u32_le(size);
        self.entry_count += 1;
    }

    fn flush_copied_parts(&mut self) {
        if !self.buffer.is_empty() {
            self.parts.push(self.buffer.split().freeze());
        }
    }
}

/// Sets or clears [`FetchReply::is_miss`] in an encoded reply. A client of protocol version 1 would
/// take the flag for a placement epoch.
pub fn set_miss_flag(body: &mut Body, is_miss: bool) {
    let Some(first_part) = body.parts.first_mut() else { return };
    if first_part.get(MISS_FLAG_OFFSET).is_some_and(|byte| (byte & MISS_FLAG_MASK != 0) != is_miss)
    {
        let mut prefix = first_part.split_to(MISS_FLAG_OFFSET + 1).to_vec();
        prefix[MISS_FLAG_OFFSET] ^= MISS_FLAG_MASK;
        body.parts.insert(0, prefix.into());
    }
}

#[derive(Clone, Debug)]
pub struct FetchReply {
    pub header: FetchHeader,
    /// Whether the fetch waited for a page that was in neither tier of the node's cache.
    pub is_miss: bool,
    /// The entries, then the rows.
    bytes: Bytes,
    entry_count: usize,
}

impl FetchReply {
    pub fn decode(mut bytes: Bytes) -> Result<Self> {
        let size = bytes.len();
        let build_error = || error!(Internal, "a fetch reply of {size} bytes is truncated");
        if size < HEADER_BYTES {
            return Err(build_error());
        }
        let is_miss = bytes[MISS_FLAG_OFFSET] & MISS_FLAG_MASK != 0;
        let (version, schema_hash) = (Version(bytes.get_u64_le()), bytes.get_u64_le());
        let placement_epoch = bytes.get_u64_le() & (u64::MAX >> 1);
        let (schema_size, entry_count) = (bytes.get_u32_le() as usize, bytes.get_u32_le() as usize);
        let row_size = bytes.len().checked_sub(schema_size + entry_count * ENTRY_BYTES);
        let row_size = row_size.ok_or_else(build_error)?;
        // Copied, because clients keep the schema for longer than the reply.
        let schema = (schema_size > 0).then(|| Bytes::copy_from_slice(&bytes[..schema_size]));
        bytes.advance(schema_size);
        let header = FetchHeader { version, schema_hash, schema, placement_epoch };
        let reply = Self { header, is_miss, bytes, entry_count };
        let expected_size: usize = reply.iter_entries().flatten().map(|(_, size)| size).sum();
        ensure!(
            row_size == expected_size,
            Internal,
            "a fetch reply has {row_size} bytes of rows, but its entries name {expected_size}"
        );
        Ok(reply)
    }

    pub fn get_size(&self) -> usize {
        self.bytes.len()
    }

    /// The number of requested rows, absent ones included.
    pub fn get_entry_count(&self) -> usize {
        self.entry_count
    }

    /// The id and the encoded row for each requested row, or `None` if it is absent.
    pub fn iter_rows(&self) -> impl ExactSizeIterator<Item = Option<(RowId, &[u8])>> {
        let mut rows = &self.bytes[self.entry_count * ENTRY_BYTES..];
        self.iter_entries().map(move |entry| {
            let (row_id, size) = entry?;
            Some((row_id, rows.split_off(..size)?))
        })
    }

    /// A row from [`Self::iter_rows`] as `Bytes` that share the reply's memory.
    pub fn share_row(&self, row: &[u8]) -> Bytes {
        self.bytes.slice_ref(row)
    }

    fn iter_entries(&self) -> impl ExactSizeIterator<Item = Option<(RowId, usize)>> {
        self.bytes.chunks_exact(ENTRY_BYTES).take(self.entry_count).map(|mut entry| {
            let (row_id, size) = (RowId(entry.get_u64_le()), entry.get_u32_le());
            (size != ABSENT).then_some((row_id, size as usize))
        })
    }
}

/// Copies an encoded reply into smaller ones, in order. A reply with no entry gives one.
pub struct FetchReplySplitter {
    /// Kept whole, since one of them may own the memory of all.
    parts: Vec<Bytes>,
    /// The index of the next part to read, and the offset in it.
    position: (usize, usize),
    /// The fixed fields and the schema.
    header: Vec<u8>,
    /// The entries that remain. `None` after the last reply.
    entries: Option<Bytes>,
    max_row_bytes: usize,
    max_entry_count: usize,
}

impl FetchReplySplitter {
    /// Each reply ends with the row that reaches `max_row_bytes`.
    pub fn new(Body { parts }: Body, max_row_bytes: usize, max_entry_count: usize) -> Result<Self> {
        let (position, header, entries) = Default::default();
        let mut splitter =
            Self { parts, position, header, entries, max_row_bytes, max_entry_count };
        let (mut header, mut entries) = (Vec::new(), Vec::new());
        splitter.copy_bytes(HEADER_BYTES, &mut header)?;
        let mut sizes = &header[HEADER_BYTES - 8..];
        let (schema_size, entry_count) = (sizes.get_u32_le() as usize, sizes.get_u32_le() as usize);
        splitter.copy_bytes(schema_size, &mut header)?;
        splitter.copy_bytes(entry_count * ENTRY_BYTES, &mut entries)?;
        Ok(Self { header, entries: Some(entries.into()), ..splitter })
    }

    fn copy_bytes(&mut self, size_bytes: usize, output: &mut Vec<u8>) -> Result<()> {
        let end = output.len() + size_bytes;
        output.reserve(size_bytes);
        while output.len() < end {
            let (index, offset) = self.position;
            let part = self
                .parts
                .get(index)
                .ok_or_else(|| error!(Internal, "a fetch reply is truncated"))?;
            let part_end = part.len().min(offset + end - output.len());
            output.extend_from_slice(&part[offset..part_end]);
            self.position = if part_end == part.len() { (index + 1, 0) } else { (index, part_end) };
        }
        Ok(())
    }
}

impl Iterator for FetchReplySplitter {
    type Item = Result<FetchReply>;

    fn next(&mut self) -> Option<Self::Item> {
        let mut entries = self.entries.take()?;
        let (mut entry_count, mut row_bytes) = (0, 0);
        for entry in entries.chunks_exact(ENTRY_BYTES).take(self.max_entry_count) {
            let size = (&entry[8..]).get_u32_le();
            entry_count += 1;
            row_bytes += if size == ABSENT { 0 } else { size as usize };
            if row_bytes >= self.max_row_bytes {
                break;
            }
        }
        let mut bytes = [&self.header[..], &entries.split_to(entry_count * ENTRY_BYTES)].concat();
        (&mut bytes[HEADER_BYTES - 4..]).put_u32_le(entry_count as u32);
        self.entries = Some(entries).filter(|entries| !entries.is_empty());
        Some(self.copy_bytes(row_bytes, &mut bytes).and_then(|()| FetchReply::decode(bytes.into())))
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, option, prelude::*};

    use super::*;

    #[test]
    fn thread_keeps_no_buffer_of_a_large_reply() {
        for size_bytes in [100, BUFFER_BYTES, 100, 4 * BUFFER_BYTES, 100] {
            let row = vec![size_bytes as u8; size_bytes];
            let mut encoder = FetchReplyEncoder::new(&FetchHeader::default(), 1);
            encoder.reserve_copied_bytes(size_bytes);
            encoder.copy_row_parts(RowId(7), [&row[..]]);
            let reply = FetchReply::decode(encoder.finish().into_bytes()).unwrap();
            assert!(reply.iter_rows().eq([Some((RowId(7), &row[..]))]));
            assert!(!BUFFER.take().try_reclaim(BUFFER_BYTES + 1));
        }
    }

    proptest! {
        #[test]
        fn reply_round_trips_and_any_truncation_is_refused(
            rows in vec(option::of((any::<u64>(), vec(vec(any::<u8>(), 0..400), 0..3))), 0..8),
            schema in option::of(vec(any::<u8>(), 1..20)),
            is_miss in any::<bool>(),
            truncated_size in any::<prop::sample::Index>(),
        ) {
            let schema = schema.map(Bytes::from);
            let header = FetchHeader { version: Version(7), schema_hash: 8, schema, placement_epoch: 9 };
            let mut encoder = FetchReplyEncoder::new(&header, 3);
            for row in rows.clone() {
                match row {
                    Some((id, parts)) => encoder.push_row_parts(RowId(id), parts.into_iter().map(Bytes::from)),
                    None => encoder.push_absent(),
                }
            }
            let mut body = encoder.finish();
            set_miss_flag(&mut body, is_miss);
            let pieces: Vec<_> = FetchReplySplitter::new(body.parts.clone().into(), 500, 3).unwrap().map(Result::unwrap).collect();
            let bytes = body.into_bytes();
            let reply = FetchReply::decode(bytes.clone()).unwrap();
            prop_assert_eq!((&reply.header, reply.is_miss), (&header, is_miss));
            let mut body = Body::from(bytes.clone());
            set_miss_flag(&mut body, false);
            prop_assert_eq!(&body.into_bytes()[16..24], 9u64.to_le_bytes());
            prop_assert_eq!(&pieces[0].header, &header);
            prop_assert!(pieces.iter().all(|piece| piece.get_entry_count() <= 3));
            prop_assert!(pieces.iter().flat_map(FetchReply::iter_rows).eq(reply.iter_rows()));
            let actual: Vec<_> = reply.iter_rows().map(|row| row.map(|(id, row)| (id.0, row.to_vec()))).collect();
            let expected: Vec<_> = rows.into_iter().map(|row| row.map(|(id, parts)| (id, parts.concat()))).collect();
            prop_assert_eq!(actual, expected);
            prop_assert!(FetchReply::decode(bytes.slice(..truncated_size.index(bytes.len()))).is_err());
        }

        #[test]
        fn arbitrary_bytes_decode_consistently_or_fail(
            bytes in vec(prop_oneof![9 => Just(0u8), 2 => 0u8..4, 1 => any::<u8>()], 0..80),
        ) {
            if let Ok(reply) = FetchReply::decode(bytes.into()) {
                prop_assert_eq!(reply.iter_rows().count(), reply.get_entry_count());
            }
        }
    }
}
