//! The order in which a tier evicts its entries.
//!
//! Each entry is in one FIFO queue. The lowest queue that exceeds its share gives up its oldest
//! entry, which moves to another queue instead if it was hit. `Probation` and `Main` are S3-FIFO, so
//! entries that are read once never displace those that are read again. The queues below `SecondCopy`
//! are optional: they have no share while the tier holds a second copy.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Admission;

const QUEUE_COUNT: usize = Queue::Main as usize + 1;
/// A queue loses its share once this part of the capacity has been admitted to other queues only.
const IDLE_DIVISOR: u64 = 16;
const SEQUENCE_BITS: u32 = 56;

/// The discriminants are the order of eviction. The disk stores the index of the declaration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Queue {
    Demoted = 0,
    Scan = 1,
    /// Hit while in `Scan` or `Optional`, possibly only by the read that loaded it.
    Scanned = 2,
    SecondCopy = 5,
    Bulk = 6,
    /// As `Probation`, but the first hit is that of the fetch which loaded the entry.
    Trial = 7,
    Probation = 9,
    Unmerged = 10,
    /// Single records in RAM that were loaded, and that the disk lacks. One of them costs a hundred
    /// times more to lose than a record of the next queue.
    Loaded = 11,
    Main = 12,
    Unplaced = 3,
    Optional = 4,
    /// As `Probation`, but an idle entry moves to `Optional`.
    Active = 8,
}

impl From<Admission> for Queue {
    fn from(admission: Admission) -> Self {
        match admission {
            Admission::Scan => Self::Scan,
            Admission::SecondCopy => Self::SecondCopy,
            Admission::Bulk => Self::Bulk,
            Admission::Trial => Self::Trial,
            Admission::Unmerged => Self::Unmerged,
            Admission::Normal => Self::Probation,
            Admission::Protected => Self::Main,
            Admission::Unplaced => Self::Unplaced,
            Admission::Optional => Self::Optional,
            Admission::Active => Self::Active,
        }
    }
}

impl Queue {
    const ALL: [Self; QUEUE_COUNT] = {
        use Queue::*;
        [
            Demoted, Scan, Scanned, Unplaced, Optional, SecondCopy, Bulk, Trial, Active, Probation,
            Unmerged, Loaded, Main,
        ]
    };

    /// The percentage of the capacity that the queue keeps at the expense of higher queues, so
    /// that its new entries have time to be read.
    fn get_share_percent(self) -> u64 {
        match self {
            Self::Demoted | Self::SecondCopy | Self::Main => 0,
            Self::Scan | Self::Scanned => 2,
            Self::Bulk => 5,
            Self::Unplaced | Self::Optional | Self::Trial | Self::Active | Self::Probation => 10,
            Self::Unmerged => 40,
            Self::Loaded => 60,
        }
    }

    /// Whether evicting an entry may cost a fetch a read from the store.
    pub fn has_only_copies(self) -> bool {
        self >= Self::Bulk
    }

    /// Whether an entry is cached for a purpose other than the placement, and not by a scan.
    pub fn is_unplaced(self) -> bool {
        matches!(self, Self::Unplaced | Self::Optional | Self::Active)
    }

    /// The closest queue that every release can read from the disk.
    pub fn get_stored_queue(self) -> Self {
        match self {
            Self::Unplaced | Self::Optional => Self::Scan,
            Self::Active => Self::Scanned,
            queue => queue,
        }
    }

    /// The next queue of an entry of `Active`, at the end of a period with `hit_count` hits.
    pub fn select_aged_queue(hit_count: u8) -> Self {
        if hit_count == 0 { Self::Optional } else { Self::Active }
    }

    /// The next queue and hit count of this queue's oldest entry. `None` evicts it.
    pub fn get_successor(self, hit_count: u8) -> Option<(Self, u8)> {
        match self {
            _ if hit_count == 0 => None,
            Self::Demoted => None,
            Self::Trial if hit_count == 1 => None,
            Self::Scan | Self::Optional => Some((Self::Scanned, 0)),
            Self::Scanned => Some((Self::Active, 0)),
            Self::Unplaced | Self::SecondCopy | Self::Loaded => Some((self, hit_count / 2)),
            Self::Bulk
            | Self::Trial
            | Self::Active
            | Self::Probation
            | Self::Unmerged
            | Self::Main => Some((Self::Main, hit_count / 2)),
        }
    }

    /// Whether an entry of this queue must move for its class to be that of `target`.
    pub fn differs_in_class(self, target: Self) -> bool {
        self != target && (self, target) != (Self::Main, Self::Probation)
    }
}

/// An entry's queue, and its order within that queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Position(u64);

impl Position {
    pub fn get_queue(self) -> Queue {
        Queue::ALL[(self.0 >> SEQUENCE_BITS) as usize]
    }
}

/// `K` is what the tier needs to find an entry.
pub(crate) struct EvictionQueues<K> {
    entries: [BTreeMap<Position, K>; QUEUE_COUNT],
    queue_bytes: [u64; QUEUE_COUNT],
    next_sequence: u64,
    /// The bytes of all entries that were ever admitted, and its value at each queue's last entry.
    admitted_bytes: u64,
    last_entry_admitted_bytes: [u64; QUEUE_COUNT],
}

impl<K: Copy> EvictionQueues<K> {
    /// The memory for each entry: the nodes of a B-tree that is filled in order are half full.
    pub const ENTRY_BYTES: usize = 2 * (size_of::<Position>() + size_of::<K>()) + 4;

    pub fn new() -> Self {
        Self {
            entries: std::array::from_fn(|_| BTreeMap::new()),
            queue_bytes: [0; QUEUE_COUNT],
            next_sequence: 0,
            admitted_bytes: 0,
            last_entry_admitted_bytes: [0; QUEUE_COUNT],
        }
    }

    /// Returns the end of `queue`. `new_bytes` is 0 for an entry that the tier already holds.
    pub fn create_position(&mut self, queue: Queue, new_bytes: u64) -> Position {
        self.next_sequence += 1;
        self.admitted_bytes += new_bytes;
        self.last_entry_admitted_bytes[queue as usize] = self.admitted_bytes;
        Position((queue as u64) << SEQUENCE_BITS | self.next_sequence)
    }

    pub fn insert_entry(&mut self, position: Position, key: K, size_bytes: u64) {
        let queue = position.get_queue() as usize;
        assert!(self.entries[queue].insert(position, key).is_none());
        self.queue_bytes[queue] += size_bytes;
    }

    pub fn remove_entry(&mut self, position: Position, size_bytes: u64) {
        let queue = position.get_queue() as usize;
        assert!(self.entries[queue].remove(&position).is_some());
        self.queue_bytes[queue] -= size_bytes;
    }

    pub fn count_entries(&self) -> usize {
        self.entries.iter().map(BTreeMap::len).sum()
    }

    pub fn get_total_bytes(&self) -> u64 {
        self.sum_bytes(Queue::Demoted)
    }

    /// The bytes of `min_queue` and of the queues above it.
    pub fn sum_bytes(&self, min_queue: Queue) -> u64 {
        self.queue_bytes[min_queue as usize..].iter().sum()
    }

    /// The bytes of all entries but demoted and optional ones.
    pub fn get_live_bytes(&self) -> u64 {
        self.sum_bytes(Queue::SecondCopy)
    }

    /// The share of `capacity_bytes` in the queues that have only copies, and in the optional ones
    /// as far as those cannot displace them.
    pub fn get_only_copy_share(&self, capacity_bytes: u64) -> f64 {
        let get_kept_bytes = |queue: Queue| {
            self.queue_bytes[queue as usize].min(capacity_bytes * queue.get_share_percent() / 100)
        };
        let kept_bytes = get_kept_bytes(Queue::Unplaced) + get_kept_bytes(Queue::Optional);
        (self.sum_bytes(Queue::Bulk) + kept_bytes) as f64 / capacity_bytes as f64
    }

    pub fn get_admitted_bytes(&self) -> u64 {
        self.admitted_bytes
    }

    /// The last position that an entry of `queue` can have now.
    pub fn get_end_position(&self, queue: Queue) -> Position {
        Position((queue as u64) << SEQUENCE_BITS | self.next_sequence)
    }

    /// The oldest entry of the queue of `end`, unless it is after `end`.
    pub fn find_oldest_entry(&self, end: Position) -> Option<(Position, K)> {
        let (position, key) = self.entries[end.get_queue() as usize].first_key_value()?;
        (*position <= end).then_some((*position, *key))
    }

    /// The entry to evict or to move next. Unless `is_lowest_tier`, the entries of
    /// `Queue::SecondCopy` are duplicates of the disk's, and optional queues keep their shares.
    pub fn find_victim(&self, capacity_bytes: u64, is_lowest_tier: bool) -> Option<(Position, K)> {
        let exceeds_share = |queue: &Queue| {
            let idle_bytes = self.admitted_bytes - self.last_entry_admitted_bytes[*queue as usize];
            self.queue_bytes[*queue as usize] * 100 > capacity_bytes * queue.get_share_percent()
                || idle_bytes > capacity_bytes / IDLE_DIVISOR && *queue < Queue::Active
        };
        let has_entries = |queue: &Queue| !self.entries[*queue as usize].is_empty();
        let mut queues = Queue::ALL.into_iter().filter(has_entries);
        let mut queue = queues.clone().find(exceeds_share).or_else(|| queues.next())?;
        if queue == Queue::SecondCopy && is_lowest_tier {
            let optional_queues = Queue::ALL.into_iter().take(queue as usize).filter(has_entries);
            let get_usage = |queue: &Queue| {
                self.queue_bytes[*queue as usize].checked_div(queue.get_share_percent())
            };
            queue = optional_queues.max_by_key(get_usage).unwrap_or(queue);
        }
        let (position, key) = self.entries[queue as usize].first_key_value()?;
        Some((*position, *key))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queues_are_listed_in_order_and_stored_as_the_first_ten_variants() {
        for (index, queue) in Queue::ALL.into_iter().enumerate() {
            assert_eq!(queue as usize, index);
            assert!(postcard::to_stdvec(&queue.get_stored_queue()).unwrap()[0] < 10);
        }
        assert_eq!(postcard::to_stdvec(&[Queue::SecondCopy, Queue::Main]).unwrap(), [3, 9]);
    }
}
