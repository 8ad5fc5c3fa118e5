//! A map from row id to location that stores consecutive rows in constant space.

use std::ops::Range;

use foldhash::HashMap;
use pennon_core::{RowId, prefetch_line};

const BLOCK_BITS: u32 = 8;
const BLOCK_ROW_COUNT: usize = 1 << BLOCK_BITS;
/// A block with more is an array, which saves the lookup of a replaced row one cache miss.
const MAX_PATCH_COUNT: usize = BLOCK_ROW_COUNT / 2;
/// The array of blocks grows to at most this many elements for each block.
const MAX_DENSE_FACTOR: usize = 2;

/// A row of the fragment in one slot of a [`super::locator::RowLocator`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Location {
    pub slot: u32,
    pub offset: u32,
}

impl Location {
    const ABSENT: Self = Self { slot: u32::MAX, offset: 0 };

    fn advance(self, row_count: usize) -> Self {
        Self { offset: self.offset + row_count as u32, ..self }
    }
}

/// The locations of `BLOCK_ROW_COUNT` consecutive row ids.
enum Block {
    /// Every row is present, at consecutive offsets from this location.
    Run(Location),
    Patched(Box<PatchedRun>),
    Array {
        row_count: u16,
        locations: Box<[Location; BLOCK_ROW_COUNT]>,
    },
}

/// A run in which some rows were replaced or deleted, in one cache line without `patches`.
#[repr(align(64))]
struct PatchedRun {
    first_location: Location,
    /// One bit for each row.
    is_patched: [u64; BLOCK_ROW_COUNT / 64],
    /// The location of each row whose bit is set.
    patches: Vec<Location>,
}

impl PatchedRun {
    #[inline]
    fn has_patch(&self, index: usize) -> bool {
        self.is_patched[index / 64] >> (index % 64) & 1 == 1
    }

    /// The position in `patches` that the row has, or would have.
    #[inline]
    fn find_patch(&self, index: usize) -> usize {
        let earlier_count: u32 =
            self.is_patched[..index / 64].iter().map(|it| it.count_ones()).sum();
        (earlier_count + (self.is_patched[index / 64] & !(u64::MAX << (index % 64))).count_ones())
            as usize
    }

    #[inline]
    fn get_location(&self, index: usize) -> Location {
        match self.has_patch(index) {
            true => self.patches[self.find_patch(index)],
            false => self.first_location.advance(index),
        }
    }

    /// Returns false if there is no room for another patch.
    fn set_location(&mut self, index: usize, location: Location) -> bool {
        let position = self.find_patch(index);
        if self.has_patch(index) {
            self.patches[position] = location;
        } else if self.patches.len() < MAX_PATCH_COUNT {
            // Most blocks of a large table have one or two, and `Vec` would start with four.
            if self.patches.is_empty() {
                self.patches.reserve_exact(2);
            }
            self.patches.insert(position, location);
            self.is_patched[index / 64] |= 1 << (index % 64);
        }
        self.has_patch(index)
    }
}

impl Block {
    #[inline]
    fn get_location(&self, index: usize) -> Location {
        match self {
            Self::Run(first_location) => first_location.advance(index),
            Self::Patched(run) => run.get_location(index),
            Self::Array { locations, .. } => locations[index],
        }
    }

    fn get_heap_bytes(&self) -> usize {
        match self {
            Self::Run(_) => 0,
            Self::Patched(run) => {
                size_of_val(&**run) + run.patches.capacity() * size_of::<Location>()
            }
            Self::Array { locations, .. } => size_of_val(&**locations),
        }
    }

    /// Maps `indexes` to `get_location` of each, which may be [`Location::ABSENT`].
    fn set_locations(
        &mut self,
        mut indexes: Range<usize>,
        get_location: impl Fn(usize) -> Location,
    ) {
        if let Self::Run(first_location) = *self {
            let run =
                PatchedRun { first_location, is_patched: Default::default(), patches: Vec::new() };
            *self = Self::Patched(Box::new(run));
        }
        if let Self::Patched(run) = self {
            let is_refused = |index: &usize| !run.set_location(*index, get_location(*index));
            let Some(first_index) = indexes.clone().find(is_refused) else { return };
            indexes.start = first_index;
            *self = Self::new_array(|index| run.get_location(index));
        }
        let Self::Array { row_count, locations } = self else { unreachable!("converted above") };
        for index in indexes {
            *row_count -= u16::from(locations[index] != Location::ABSENT);
            locations[index] = get_location(index);
            *row_count += u16::from(locations[index] != Location::ABSENT);
        }
    }

    fn new_array(get_location: impl FnMut(usize) -> Location) -> Self {
        let locations = Box::new(std::array::from_fn(get_location));
        let row_count = locations.iter().filter(|location| **location != Location::ABSENT).count();
        Self::Array { row_count: row_count as u16, locations }
    }
}

/// Blocks by number. Stable row ids are dense, and an array saves their lookup a dependent load.
#[derive(Default)]
struct Blocks {
    dense: Vec<Option<Block>>,
    /// The blocks whose number was too high for `dense` when they were inserted.
    sparse: HashMap<u64, Block>,
    block_count: usize,
}

impl Blocks {
    #[inline]
    fn get_block(&self, number: u64) -> Option<&Block> {
        self.dense
            .get(number as usize)
            .and_then(Option::as_ref)
            .or_else(|| self.sparse.get(&number))
    }

    fn take_block(&mut self, number: u64) -> Option<Block> {
        let block = self.dense.get_mut(number as usize).and_then(Option::take);
        block.or_else(|| self.sparse.remove(&number)).inspect(|_| self.block_count -= 1)
    }

    /// There must be no block with `number`.
    fn insert_block(&mut self, number: u64, block: Block) {
        self.block_count += 1;
        let index = number as usize;
        if index >= self.dense.len().max(MAX_DENSE_FACTOR * self.block_count) {
            self.sparse.insert(number, block);
            return;
        }
        self.dense.resize_with(self.dense.len().max(index + 1), || None);
        self.dense[index] = Some(block);
    }
}

/// A lookup reads one block, at most one more cache line, and another for a replaced row of a run. A
/// row takes about 0.1 bytes in a run, 0.4 in an edited run and 8 in any other block, and an edit 8 to 16.
#[derive(Default)]
pub struct LocationMap {
    blocks: Blocks,
    heap_bytes: usize,
}

impl LocationMap {
    /// Starts loading what [`Self::get_location`] reads into the CPU cache.
    #[inline]
    pub fn prefetch_locations(&self, row_ids: impl Iterator<Item = RowId> + Clone) {
        for RowId(row_id) in row_ids.clone() {
            prefetch_line(self.blocks.dense.as_ptr().wrapping_add((row_id >> BLOCK_BITS) as usize));
        }
        for RowId(row_id) in row_ids {
            match self.blocks.get_block(row_id >> BLOCK_BITS) {
                Some(Block::Array { locations, .. }) => {
                    prefetch_line(&locations[row_id as usize % BLOCK_ROW_COUNT])
                }
                Some(Block::Patched(run)) => prefetch_line(&**run),
                _ => {}
            }
        }
    }

    /// Starts loading the first blocks, which are all that a small table has.
    #[inline]
    pub fn prefetch_first_blocks(&self) {
        prefetch_line(self.blocks.dense.as_ptr());
    }

    #[inline]
    pub fn get_location(&self, RowId(row_id): RowId) -> Option<Location> {
        let block = self.blocks.get_block(row_id >> BLOCK_BITS)?;
        Some(block.get_location(row_id as usize % BLOCK_ROW_COUNT))
            .filter(|location| *location != Location::ABSENT)
    }

    /// Maps `row_ids` to consecutive offsets from `first_location`.
    pub fn insert_run(&mut self, mut row_ids: Range<u64>, mut first_location: Location) {
        while !row_ids.is_empty() {
            let block_number = row_ids.start >> BLOCK_BITS;
            let start_index = row_ids.start as usize % BLOCK_ROW_COUNT;
            let row_count =
                (row_ids.end - row_ids.start).min((BLOCK_ROW_COUNT - start_index) as u64) as usize;
            if row_count == BLOCK_ROW_COUNT {
                let previous_block = self.blocks.take_block(block_number);
                self.blocks.insert_block(block_number, Block::Run(first_location));
                self.heap_bytes -= previous_block.as_ref().map_or(0, Block::get_heap_bytes);
            } else {
                let get_location = |index| first_location.advance(index - start_index);
                self.set_locations(
                    block_number,
                    start_index..start_index + row_count,
                    get_location,
                );
            }
            row_ids.start += row_count as u64;
            first_location = first_location.advance(row_count);
        }
    }

    pub fn remove_row(&mut self, row_id: RowId) -> Option<Location> {
        let location = self.get_location(row_id)?;
        let index = row_id.0 as usize % BLOCK_ROW_COUNT;
        self.set_locations(row_id.0 >> BLOCK_BITS, index..index + 1, |_| Location::ABSENT);
        Some(location)
    }

    /// Maps `row_ids` as [`Self::insert_run`] does, except for `deleted_row_ids`, which keep the
    /// locations that they have. Whole blocks with few such rows then stay runs.
    pub fn insert_run_except(
        &mut self,
        row_ids: Range<u64>,
        first_location: Location,
        deleted_row_ids: impl Iterator<Item = RowId>,
    ) {
        let deleted_rows: Vec<_> = deleted_row_ids.map(|id| (id, self.get_location(id))).collect();
        self.insert_run(row_ids, first_location);
        for (row_id, other_location) in deleted_rows {
            match other_location {
                Some(location) => self.insert_run(row_id.0..row_id.0 + 1, location),
                None => drop(self.remove_row(row_id)),
            }
        }
    }

    pub fn get_size_bytes(&self) -> usize {
        self.blocks.dense.capacity() * size_of::<Option<Block>>()
            + self.blocks.sparse.capacity() * size_of::<(u64, Block)>()
            + self.heap_bytes
    }

    fn set_locations(
        &mut self,
        block_number: u64,
        indexes: Range<usize>,
        get_location: impl Fn(usize) -> Location,
    ) {
        let block = self.blocks.take_block(block_number);
        self.heap_bytes -= block.as_ref().map_or(0, Block::get_heap_bytes);
        let mut block = block.unwrap_or_else(|| Block::new_array(|_| Location::ABSENT));
        block.set_locations(indexes, get_location);
        if !matches!(block, Block::Array { row_count: 0, .. }) {
            self.heap_bytes += block.get_heap_bytes();
            self.blocks.insert_block(block_number, block);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn distant_block_takes_little_memory_and_survives_the_growth_of_the_array() {
        let (mut map, location) = (LocationMap::default(), Location { slot: 1, offset: 0 });
        map.insert_run(1 << 20..(1 << 20) + 256, location);
        map.insert_run(1 << 50..(1 << 50) + 256, location);
        assert!(map.get_size_bytes() < 1024);
        map.insert_run(0..1 << 20, Location { slot: 0, offset: 0 });
        map.insert_run((1 << 20) + 256..1 << 21, Location { slot: 2, offset: 0 });
        for row_id in [1 << 20, 1 << 50] {
            assert_eq!(map.remove_row(RowId(row_id)), Some(location));
            assert_eq!(map.get_location(RowId(row_id)), None);
            assert_eq!(map.get_location(RowId(row_id + 1)), Some(location.advance(1)));
        }
    }

    #[test]
    fn scattered_edit_of_a_run_takes_one_cache_line_and_its_location() {
        let mut map = LocationMap::default();
        map.insert_run(0..1 << 20, Location { slot: 0, offset: 0 });
        let unedited_bytes = map.get_size_bytes();
        for row_id in (0..1 << 20).step_by(1024) {
            map.remove_row(RowId(row_id));
            map.insert_run(row_id + 1..row_id + 2, Location { slot: 1, offset: 7 });
        }
        assert_eq!(map.get_size_bytes() - unedited_bytes, 1024 * (64 + 2 * 8));
        let locations = [1024, 1025, 1026].map(|row_id| map.get_location(RowId(row_id)));
        let expected = [(1, 7), (0, 1026)].map(|(slot, offset)| Some(Location { slot, offset }));
        assert_eq!(locations, [None, expected[0], expected[1]]);
    }

    #[test]
    fn memory_follows_the_edited_rows_and_every_location_is_kept() {
        let (mut map, row_count) = (LocationMap::default(), 1 << 16);
        map.insert_run(0..row_count, Location { slot: 0, offset: 0 });
        let mut expected: Vec<_> =
            (0..row_count as u32).map(|offset| Location { slot: 0, offset }).collect();
        for edit_count in 1..=row_count {
            let row_id = edit_count * 40_503 % row_count;
            expected[row_id as usize] = Location { slot: 1, offset: edit_count as u32 };
            map.insert_run(row_id..row_id + 1, expected[row_id as usize]);
            assert!(map.get_size_bytes() as u64 <= row_count / 2 + 17 * edit_count);
            if edit_count.is_multiple_of(4096) {
                let locations = (0..row_count).map(|row_id| map.get_location(RowId(row_id)));
                assert!(locations.eq(expected.iter().copied().map(Some)));
            }
        }
    }
}
