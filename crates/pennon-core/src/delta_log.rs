//! Consecutive deltas in little memory. A one-row delta takes seven allocations and five times its
//! encoded size, so small ones are kept encoded. See journal/history-memory.md.

use std::{collections::VecDeque, ops::Range, sync::Arc};

use imbl::Vector;
use serde::{Serialize, Serializer};

use crate::{
    Delta, Operation, Version,
    write_filter::{WriteIndex, WriteSignature, hash_delta},
};

/// A larger delta stays decoded, and shares its fragments with the table's states.
const MAX_ENCODED_DELTA_BYTES: usize = 4096;
/// The reference counts of an `Arc`.
const ARC_HEADER_BYTES: usize = 2 * size_of::<usize>();
/// Most tables have less than one block, so doubling would waste a quarter of the entries.
const ENTRY_GROWTH_COUNT: usize = 8;
const BLOCK_DELTA_COUNT: u64 = WriteIndex::SET_COUNT;
/// A span is a run of blocks with one index.
const SPAN_DELTA_COUNT: u64 = WriteIndex::SET_COUNT * BLOCK_DELTA_COUNT;

#[derive(Clone, Debug)]
enum StoredDelta {
    /// In postcard, which is smaller than the tagged encoding. It never leaves the process.
    Encoded(Arc<[u8]>),
    Decoded(Arc<Delta>),
}

#[derive(Clone, Debug)]
pub(crate) struct Entry {
    delta: StoredDelta,
    pub timestamp_ms: u64,
    pub signature: WriteSignature,
}

impl Entry {
    fn new(delta: Arc<Delta>) -> Self {
        let (timestamp_ms, signature) =
            (delta.timestamp_ms, WriteSignature::new(hash_delta(&delta)));
        let is_small_write =
            matches!(delta.operation, Operation::Append | Operation::Upsert | Operation::Delete)
                && delta.get_size_bytes() <= MAX_ENCODED_DELTA_BYTES;
        let mut buffer = [0; MAX_ENCODED_DELTA_BYTES];
        let delta = match is_small_write.then(|| postcard::to_slice(&delta, &mut buffer)) {
            Some(Ok(bytes)) => StoredDelta::Encoded(Arc::from(&*bytes)),
            _ => StoredDelta::Decoded(delta),
        };
        Self { delta, timestamp_ms, signature }
    }

    pub fn get_delta(&self) -> Arc<Delta> {
        match &self.delta {
            StoredDelta::Decoded(delta) => delta.clone(),
            StoredDelta::Encoded(bytes) => {
                postcard::from_bytes(bytes).expect("this process encoded the delta")
            }
        }
    }

    pub fn find_decoded_delta(&self) -> Option<&Delta> {
        if let StoredDelta::Decoded(delta) = &self.delta { Some(delta) } else { None }
    }

    pub fn is_compaction(&self) -> bool {
        self.find_decoded_delta().is_some_and(|delta| delta.operation == Operation::Compaction)
    }

    /// The size of the entry, and the part of it that is a decoded delta.
    fn measure_bytes(&self) -> (usize, usize) {
        let (encoded_bytes, decoded_bytes) = match &self.delta {
            StoredDelta::Encoded(bytes) => (bytes.len(), 0),
            StoredDelta::Decoded(delta) => (0, delta.get_size_bytes()),
        };
        let overhead_bytes = size_of::<Self>() + ARC_HEADER_BYTES;
        (overhead_bytes + encoded_bytes + decoded_bytes, decoded_bytes)
    }
}

impl Serialize for Entry {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.get_delta().serialize(serializer)
    }
}

/// The held ones of the versions that round up to one multiple of `BLOCK_DELTA_COUNT`.
#[derive(Clone, Debug, Default)]
struct Block {
    entries: VecDeque<Entry>,
    /// Built when the block gets its last version.
    index: Option<Arc<WriteIndex>>,
    /// The index of the span that ends with this block.
    span_index: Option<Arc<WriteIndex>>,
}

impl Block {
    fn measure_index_bytes(&self) -> usize {
        self.index.iter().chain(&self.span_index).map(|index| index.get_size_bytes()).sum()
    }
}

/// A clone takes constant time.
#[derive(Clone, Debug)]
pub(crate) struct DeltaLog {
    /// The version before the first delta.
    base_version: Version,
    blocks: Vector<Arc<Block>>,
    pub size_bytes: usize,
    pub decoded_bytes: usize,
}

impl DeltaLog {
    pub fn new(base_version: Version) -> Self {
        Self { base_version, blocks: Vector::new(), size_bytes: 0, decoded_bytes: 0 }
    }

    /// `delta` must follow the last one.
    pub fn push_back(&mut self, delta: Arc<Delta>) {
        let Version(version) = delta.version;
        if self.blocks.is_empty() || version % BLOCK_DELTA_COUNT == 1 {
            self.blocks.push_back(Arc::default());
        }
        let entry = Entry::new(delta);
        let (size_bytes, decoded_bytes) = entry.measure_bytes();
        self.size_bytes += size_bytes;
        self.decoded_bytes += decoded_bytes;
        let block = self.get_last_block();
        if block.entries.len() == block.entries.capacity() {
            block.entries.reserve_exact(block.entries.len().clamp(1, ENTRY_GROWTH_COUNT));
        }
        block.entries.push_back(entry);
        if version.is_multiple_of(BLOCK_DELTA_COUNT) {
            self.index_last_block(version);
        }
    }

    pub fn pop_front(&mut self) -> Option<Entry> {
        let entries = &mut Arc::make_mut(self.blocks.front_mut()?).entries;
        let entry = entries.pop_front()?;
        if entries.is_empty() {
            self.size_bytes -= self.blocks.pop_front()?.measure_index_bytes();
        } else if entries.len() <= entries.capacity() / 4 {
            entries.shrink_to(2 * entries.len());
        }
        self.base_version = self.base_version.get_next();
        let (size_bytes, decoded_bytes) = entry.measure_bytes();
        self.size_bytes -= size_bytes;
        self.decoded_bytes -= decoded_bytes;
        Some(entry)
    }

    pub fn get_entry(&self, version: Version) -> Option<&Entry> {
        let (block, first_version) = self.find_block(version)?;
        block.entries.get((version.0 - first_version) as usize)
    }

    /// The lowest version after which the decoded deltas take at most `max_bytes`.
    pub fn find_size_limit_version(&self, max_bytes: usize) -> Version {
        let (mut version, mut remaining_bytes) = (self.base_version, self.decoded_bytes);
        while remaining_bytes > max_bytes
            && let Some(entry) = self.get_entry(version.get_next())
        {
            remaining_bytes -= entry.measure_bytes().1;
            version = version.get_next();
        }
        version
    }

    /// The entries above `start_version` and up to `end_version`, newest first, without those that
    /// an index shows to have none of `hashes`.
    pub fn iter_candidates<'a>(
        &'a self,
        start_version: Version,
        end_version: Version,
        hashes: Option<&'a [u64]>,
    ) -> impl Iterator<Item = &'a Entry> {
        // Spans, blocks and entries are numbered from 0, so an entry's number is its version less 1.
        let Range { start, end } = start_version.max(self.base_version).0..end_version.0;
        let iter_sets = move |number: u64, index: Option<&WriteIndex>, set_delta_count: u64| {
            let mask = index.zip(hashes).map_or(u64::MAX, |(it, hashes)| it.find_sets(hashes));
            let first_number = number * WriteIndex::SET_COUNT;
            let set_numbers = first_number.max(start / set_delta_count)
                ..(first_number + WriteIndex::SET_COUNT).min(end.div_ceil(set_delta_count));
            let set_numbers = (mask != 0).then_some(set_numbers).into_iter().flatten();
            set_numbers.rev().filter(move |number| mask >> (number - first_number) & 1 != 0)
        };
        let find_last_block = move |number: u64, delta_count: u64| {
            self.find_block(Version((number + 1) * delta_count)).map(|(block, _)| block)
        };
        (start / SPAN_DELTA_COUNT..end.div_ceil(SPAN_DELTA_COUNT))
            .rev()
            .flat_map(move |number| {
                let block = find_last_block(number, SPAN_DELTA_COUNT);
                iter_sets(number, block.and_then(|it| it.span_index.as_deref()), BLOCK_DELTA_COUNT)
            })
            .flat_map(move |number| {
                let block = find_last_block(number, BLOCK_DELTA_COUNT);
                iter_sets(number, block.and_then(|it| it.index.as_deref()), 1)
            })
            .filter_map(|number| self.get_entry(Version(number + 1)))
    }

    /// Indexes the last block, which ends at `version`, and its span if that ends there too.
    fn index_last_block(&mut self, version: u64) {
        let block = self.get_last_block();
        block.index =
            Some(Arc::new(WriteIndex::from_deltas(block.entries.iter().map(Entry::get_delta))));
        if version.is_multiple_of(SPAN_DELTA_COUNT) {
            let positions = (0..WriteIndex::SET_COUNT as u32).rev();
            let indexes = self.blocks.iter().rev().map(|block| block.index.as_deref());
            let indexes = indexes.map(|index| index.expect("a complete block has an index"));
            let span_index = WriteIndex::from_blocks(positions.zip(indexes));
            self.get_last_block().span_index = Some(Arc::new(span_index));
        }
        self.size_bytes += self.get_last_block().measure_index_bytes();
    }

    fn get_last_block(&mut self) -> &mut Block {
        Arc::make_mut(self.blocks.back_mut().expect("a block was added"))
    }

    /// The block of `version`, and the version of its first entry.
    fn find_block(&self, Version(version): Version) -> Option<(&Block, u64)> {
        let Version(base_version) = self.base_version;
        let block_number = (version > base_version).then(|| (version - 1) / BLOCK_DELTA_COUNT)?;
        let block = self.blocks.get((block_number - base_version / BLOCK_DELTA_COUNT) as usize)?;
        Some((block, base_version.max(block_number * BLOCK_DELTA_COUNT) + 1))
    }
}
