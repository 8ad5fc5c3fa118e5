//! Summaries of write sets. They let a conflict check skip most deltas without reading them.

use std::{ops::Deref, sync::Arc};

use xxhash_rust::xxh3::xxh3_64;

use crate::{Delta, RowId};

/// With more members than this, nearly every bit of a signature would be set anyway.
const MAX_MEMBER_COUNT: usize = 256;

/// The hashes of the members of a write set, or `None` if there are too many to filter.
pub(crate) fn hash_members(
    (key_count, keys): (usize, impl Iterator<Item = impl Deref<Target = [u8]>>),
    row_ids: impl ExactSizeIterator<Item = RowId>,
) -> Option<impl Iterator<Item = u64>> {
    let is_small = key_count + row_ids.len() <= MAX_MEMBER_COUNT;
    let row_hashes = row_ids.map(|row_id| xxh3_64(&row_id.0.to_le_bytes()));
    is_small.then(|| keys.map(|key| xxh3_64(&key)).chain(row_hashes))
}

/// `None` also if the delta conflicts with every write.
pub(crate) fn hash_delta(delta: &Delta) -> Option<impl Iterator<Item = u64>> {
    let row_ids = delta.change.deleted_rows.iter().map(|row| row.row_id);
    let keys = &delta.change.written_keys;
    hash_members((keys.len(), keys.iter()), row_ids).filter(|_| !delta.is_table_level())
}

/// A filter of one hash function over one write set. Disjoint signatures prove disjoint sets.
#[derive(Clone, Copy, Debug)]
pub(crate) struct WriteSignature([u64; 4]);

impl WriteSignature {
    pub const FULL: Self = Self([u64::MAX; 4]);

    pub fn new(hashes: Option<impl Iterator<Item = u64>>) -> Self {
        let Some(hashes) = hashes else { return Self::FULL };
        let mut words = [0; 4];
        hashes.for_each(|hash| words[(hash >> 6) as usize % 4] |= 1 << (hash % 64));
        Self(words)
    }

    pub fn intersects(&self, other: &Self) -> bool {
        self.0.iter().zip(other.0).fold(0, |bits, (left, right)| bits | left & right) != 0
    }
}

/// Finds which of 64 write sets may have a member. A set is a delta, or a block of 64 deltas.
/// Without it, old base versions slow a hot table, which ages them further: see
/// journal/write-path.md.
#[derive(Debug, Default)]
pub(crate) struct WriteIndex {
    /// Sorted. Each has 26 bits of a member's hash, and then the position of its set.
    members: Box<[u32]>,
    /// A bit for the position of each set whose members are not listed.
    unlisted_mask: u64,
}

impl WriteIndex {
    pub const SET_COUNT: u64 = 64;
    const POSITION_MASK: u32 = Self::SET_COUNT as u32 - 1;
    /// Bounds the time to build an index of blocks, which the change feed waits for.
    const MAX_LISTED_BLOCK_MEMBER_COUNT: usize = 2048;

    /// Each delta is at the position of its version.
    pub fn from_deltas(deltas: impl Iterator<Item = Arc<Delta>>) -> Self {
        let (mut members, mut unlisted_mask) = (Vec::new(), 0);
        for delta in deltas {
            let position = ((delta.version.0 - 1) % Self::SET_COUNT) as u32;
            match hash_delta(&delta) {
                Some(hashes) => members.extend(hashes.map(|it| Self::truncate_hash(it) | position)),
                None => unlisted_mask |= 1 << position,
            }
        }
        Self::from_members(members, unlisted_mask)
    }

    /// `blocks` has the position and the index of each.
    pub fn from_blocks<'a>(blocks: impl Iterator<Item = (u32, &'a Self)>) -> Self {
        let (mut members, mut unlisted_mask) = (Vec::new(), 0);
        for (position, block) in blocks {
            if block.unlisted_mask != 0 || block.members.len() > Self::MAX_LISTED_BLOCK_MEMBER_COUNT
            {
                unlisted_mask |= 1 << position;
                continue;
            }
            members.extend(block.members.iter().map(|it| it & !Self::POSITION_MASK | position));
        }
        Self::from_members(members, unlisted_mask)
    }

    /// A bit for the position of each set that may have one of `hashes`.
    pub fn find_sets(&self, hashes: &[u64]) -> u64 {
        let iter_matches = |&hash| {
            let prefix = Self::truncate_hash(hash);
            let members = &self.members[self.members.partition_point(|member| *member < prefix)..];
            members.iter().take_while(move |member| *member & !Self::POSITION_MASK == prefix)
        };
        let matches = hashes.iter().flat_map(iter_matches);
        matches.fold(self.unlisted_mask, |mask, member| mask | 1 << (member & Self::POSITION_MASK))
    }

    pub fn get_size_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.members)
    }

    fn from_members(mut members: Vec<u32>, unlisted_mask: u64) -> Self {
        members.sort_unstable();
        members.dedup();
        Self { members: members.into(), unlisted_mask }
    }

    fn truncate_hash(hash: u64) -> u32 {
        (hash >> 32) as u32 & !Self::POSITION_MASK
    }
}
