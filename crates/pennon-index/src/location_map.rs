//! A map from row id to location that stores consecutive rows in constant space.

use std::ops::Range;

use foldhash::HashMap;
use pennon_core::{RowId, prefetch_line};

const BLOCK_BITS: u32 = 8;
pub(crate) const BLOCK_ROW_COUNT: usize = 1 << BLOCK_BITS;
/// A block with more is an array, which saves the lookup of a replaced row one cache miss.
const MAX_PATCH_COUNT: usize = BLOCK_ROW_COUNT / 2;
/// A change of this many consecutive rows makes a block an array at once.
const MIN_UNPATCHED_ROW_COUNT: usize = 16;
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

/// One bit for each row of a block.
#[derive(Clone, Copy, Default, PartialEq)]
struct RowSet([u64; BLOCK_ROW_COUNT / 64]);

impl RowSet {
    #[inline]
    fn contains(&self, index: usize) -> bool {
        self.0[index / 64] >> (index % 64) & 1 == 1
    }

    /// The number of members below `index`.
    #[inline]
    fn count_before(&self, index: usize) -> usize {
        let earlier_count: u32 = self.0[..index / 64].iter().map(|it| it.count_ones()).sum();
        (earlier_count + (self.0[index / 64] & !(u64::MAX << (index % 64))).count_ones()) as usize
    }

    fn insert(&mut self, index: usize) {
        self.0[index / 64] |= 1 << (index % 64);
    }
}

/// A run in which some rows were replaced or deleted, in one cache line without `patches` and `gaps`.
#[repr(align(64))]
struct PatchedRun {
    first_location: Location,
    patched_rows: RowSet,
    /// The location of each of `patched_rows`.
    patches: Box<[Location]>,
    /// The rows that take no offset of the run, because they were elsewhere when it was merged.
    gaps: Option<Box<RowSet>>,
}

impl PatchedRun {
    fn new(first_location: Location) -> Self {
        Self {
            first_location,
            patched_rows: RowSet::default(),
            patches: Box::default(),
            gaps: None,
        }
    }

    /// A run of the rows of `slot` that gives exactly `locations`. `None` if it needs too many patches.
    fn from_locations(locations: &[Location; BLOCK_ROW_COUNT], slot: u32) -> Option<Self> {
        let first_index = locations.iter().position(|location| location.slot == slot)?;
        let (mut run, mut gaps) = (Self::new(locations[first_index]), RowSet::default());
        let (mut next_offset, mut patches) = (run.first_location.offset, Vec::new());
        let mut offsets =
            locations.iter().filter(|it| it.slot == slot).map(|it| it.offset).peekable();
        for (index, &location) in locations.iter().enumerate() {
            // A row that has left the slot keeps its offset in the fragment.
            let is_in_run = match location.slot == slot {
                true => offsets.next().is_some(),
                false => offsets.peek().is_some_and(|offset| *offset > next_offset),
            };
            let run_location = match is_in_run {
                true => Location { slot, offset: next_offset },
                false => Location::ABSENT,
            };
            next_offset += u32::from(is_in_run);
            if !is_in_run {
                gaps.insert(index);
            }
            if location != run_location {
                run.patched_rows.insert(index);
                patches.push(location);
            }
        }
        run.gaps = (gaps != RowSet::default()).then(|| Box::new(gaps));
        (patches.len() <= MAX_PATCH_COUNT).then(|| Self { patches: patches.into(), ..run })
    }

    #[inline]
    fn get_location(&self, index: usize) -> Location {
        match &self.gaps {
            _ if self.patched_rows.contains(index) => {
                self.patches[self.patched_rows.count_before(index)]
            }
            None => self.first_location.advance(index),
            Some(gaps) if gaps.contains(index) => Location::ABSENT,
            Some(gaps) => self.first_location.advance(index - gaps.count_before(index)),
        }
    }

    /// Returns false if there is no room for another patch.
    fn set_location(&mut self, index: usize, location: Location) -> bool {
        let position = self.patched_rows.count_before(index);
        if self.patched_rows.contains(index) {
            self.patches[position] = location;
        } else if self.patches.len() < MAX_PATCH_COUNT {
            let mut patches = std::mem::take(&mut self.patches).into_vec();
            patches.reserve_exact(1);
            patches.insert(position, location);
            self.patches = patches.into();
            self.patched_rows.insert(index);
        }
        self.patched_rows.contains(index)
    }

    fn get_heap_bytes(&self) -> usize {
        size_of::<Self>()
            + size_of_val(&*self.patches)
            + self.gaps.as_deref().map_or(0, size_of_val)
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
            Self::Patched(run) => run.get_heap_bytes(),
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
            *self = Self::Patched(Box::new(PatchedRun::new(first_location)));
        }
        if let Self::Patched(run) = self {
            // Each patch is an allocation, and a range merge replaces nearly all rows.
            if indexes.len() >= MIN_UNPATCHED_ROW_COUNT {
                *self = Self::new_array(|index| run.get_location(index));
                return self.set_locations(indexes, get_location);
            }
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
/// row takes about 0.1 bytes in a run, 0.4 in an edited run and 8 in any other block, and an edit 8.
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

    /// Turns the array that holds `row_id` into a run of `slot`, if most of its rows are in that slot.
    pub fn compress_block(&mut self, RowId(row_id): RowId, slot: u32) {
        let number = row_id >> BLOCK_BITS;
        let Some(Block::Array { row_count, locations }) = self.blocks.get_block(number) else {
            return;
        };
        // A block of fewer rows must stay an array, which is freed with its last row.
        let is_dense = usize::from(*row_count) > MAX_PATCH_COUNT;
        let Some(run) = is_dense.then(|| PatchedRun::from_locations(locations, slot)).flatten()
        else {
            return;
        };
        let block = match run.gaps.is_none() && run.patches.is_empty() {
            true => Block::Run(run.first_location),
            false => Block::Patched(Box::new(run)),
        };
        self.heap_bytes += block.get_heap_bytes();
        self.heap_bytes -= self.blocks.take_block(number).as_ref().map_or(0, Block::get_heap_bytes);
        self.blocks.insert_block(number, block);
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
    use rand::{RngExt, SeedableRng, rngs::SmallRng};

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
    fn compressed_block_keeps_every_location() {
        let mut random = SmallRng::seed_from_u64(1);
        for _ in 0..2000 {
            let (mut map, mut next_offset) = (LocationMap::default(), random.random_range(0..9));
            let (edit_share, is_sorted) = (random.random::<f64>().powi(2), random.random_bool(0.8));
            let mut expected = [None; BLOCK_ROW_COUNT];
            for (row_id, expected) in (0..).zip(&mut expected) {
                let is_edited = random.random_bool(edit_share);
                let offset = if is_sorted { next_offset } else { random.random_range(0..300) };
                next_offset += u32::from(!is_edited || random.random());
                *expected = (!is_edited || random.random())
                    .then_some(Location { slot: is_edited.into(), offset });
                expected.iter().for_each(|it| map.insert_run(row_id..row_id + 1, *it));
            }
            map.compress_block(RowId(0), 0);
            assert!(!is_sorted || edit_share > 0.3 || map.heap_bytes < 1100);
            for _ in 0..3 {
                assert!((0..).zip(expected).all(|(id, it)| map.get_location(RowId(id)) == it));
                let row_id = random.random_range(0..BLOCK_ROW_COUNT);
                assert_eq!(map.remove_row(RowId(row_id as u64)), expected[row_id].take());
            }
            (0..BLOCK_ROW_COUNT as u64).for_each(|row_id| _ = map.remove_row(RowId(row_id)));
            assert_eq!(map.heap_bytes, 0);
        }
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
